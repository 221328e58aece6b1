//! The models of snapshots keep their promises in every state, and break one as soon as any rule is weakened.

use std::fmt::Debug;

use sixfold_model::search::{Model, Promise, search};
use sixfold_model::snapshots::cut::{self, Cut};
use sixfold_model::snapshots::kept::{self, Kept};
use sixfold_model::snapshots::names::Role::{self, Directory, NewInode, Victim, Voter};
use sixfold_model::snapshots::names::{self, Names};

/// Requires the search to find this promise broken, or none.
fn finds(model: impl Model + Debug, broken: Option<Promise>) {
    let found = search(&model);
    println!("{model:?}: {found:?}");
    assert_eq!(found.err().map(|counterexample| counterexample.promise), broken, "{model:?}");
}

#[test]
fn a_cut_is_one_instant_on_all_sets() {
    finds(Cut(None), None);
}

#[test]
fn every_rule_of_the_cut_is_needed() {
    use cut::Flaw::*;
    for flaw in [
        NoBarrier,
        SetsInTurn,
        TrustsFirstRound,
        CountsFour,
        ClosesAgain,
        AcceptsFutureEra,
        ClosedAcceptsNewEra,
    ] {
        finds(Cut(Some(flaw)), Some(cut::IN_ORDER));
    }
    for flaw in [AcceptsOldEra, EraIsNotSynced, NewDiskDoesNotAsk] {
        finds(Cut(Some(flaw)), Some(cut::NOTHING_LATE));
    }
}

#[test]
fn a_snapshot_never_changes_through_recoveries_repairs_and_lost_disks() {
    finds(Kept { entries: 2, flaw: None, only: None }, None);
}

#[test]
fn every_rule_about_kept_versions_is_needed() {
    use kept::Flaw::*;
    use kept::{HEALED, NOTHING_MISSING, UNCHANGING};
    for (flaw, promise) in [
        (TailSpansEras, HEALED),
        (RecoveryTakesNewEra, NOTHING_MISSING),
        (KeepsForKnownCuts, HEALED),
        (TimeoutKeepsNothing, HEALED),
        (RepairCopiesHead, HEALED),
        (RepairKeepsStaleHead, HEALED),
        (TombstoneWins, HEALED),
        (OverlooksPreparedEntries, NOTHING_MISSING),
        (AnswersEarly, UNCHANGING),
        (ReadsOnThree, UNCHANGING),
        (BelievesMounts, UNCHANGING),
    ] {
        finds(Kept { entries: 2, flaw: Some(flaw), only: Some(promise) }, Some(promise));
    }
}

const CREATE: &[Role] = &[Directory, NewInode];
const RENAME: &[Role] = &[Directory, Voter, Voter];

#[test]
fn a_snapshot_has_no_half_of_a_call_on_names() {
    for roles in
        [CREATE, &[Directory, Victim], &[Directory, Voter], RENAME, &[Directory, Voter, Voter, Voter]]
    {
        finds(Names { roles, flaw: None }, None);
    }
}

#[test]
fn every_rule_about_intents_in_snapshots_is_needed() {
    use names::Flaw::*;
    for flaw in [DropsIntents, AppliesIntents, AsksLiveDeciders, DropsVoteSlots, SetsInTurn] {
        finds(Names { roles: RENAME, flaw: Some(flaw) }, Some(names::ATOMIC));
    }
    finds(Names { roles: CREATE, flaw: Some(DropsIntents) }, Some(names::RETURNED_STANDS));
}
