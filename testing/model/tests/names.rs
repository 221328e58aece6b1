//! The model of transactions keeps its promises in every scenario, and breaks one as soon as any rule is weakened.

use sixfold_model::names::Call::*;
use sixfold_model::names::Faults::{Death, LostAnswers, LostResolves, Timeouts};
use sixfold_model::names::Flaw::*;
use sixfold_model::names::Id::*;
use sixfold_model::names::Question::{Lookup, Stat};
use sixfold_model::names::scenarios::*;
use sixfold_model::names::{
    AT_MOST_ONCE, Call, Faults, Flaw, LEASE_IS_CURRENT, LINEARIZABLE, LINK_HAS_NAME, NAME_HAS_LINK, NO_LOOP,
    Names, Program, Read, doubt, pointers,
};
use sixfold_model::search::{NO_DEADLOCK, NO_LIVELOCK, Promise, search};

fn hold(title: &str, scenarios: &[Names]) {
    println!("{title}: {} states in {} scenarios", search_each(scenarios).unwrap(), scenarios.len());
}

/// The scenario must hold by the right rules, so that the flaw alone is to blame.
#[track_caller]
fn breaks(flaw: Flaw, scenario: Names, promise: Promise) {
    scenario.search().unwrap();
    let flawed = Names { flaw: Some(flaw), ..scenario };
    let counterexample = flawed.search().expect_err(&format!("{flawed:?} should break: {promise}"));
    println!("{flawed:?}\n{counterexample:?}");
    assert_eq!(counterexample.promise, promise, "{flaw:?}");
}

fn without_faults(programs: impl IntoIterator<Item = impl Into<Program>>) -> Names {
    scenario(programs, Faults::None)
}

#[test]
fn any_two_calls_are_atomic_and_end() {
    for faults in [Faults::None, Death] {
        hold(&format!("two calls, {faults:?}"), &combinations(&every_program(), 2, faults));
    }
}

/// The other tests choose their calls by hand, and so could leave out the pair that matters.
#[test]
fn every_pair_of_changes_and_every_three_moves_are_atomic_and_end() {
    for faults in [Faults::None, Timeouts] {
        hold(&format!("two changes, {faults:?}"), &combinations(&every_change_of_names(), 2, faults));
    }
    hold("three moves", &combinations(&every_directory_move(), 3, Faults::None));
}

#[test]
fn moves_make_no_loop_although_their_walks_reach_only_four_servers() {
    let moves = Vec::from_iter(every_directory_move().into_iter().map(with_four_servers));
    hold("two moves, timeouts", &combinations(&moves, 2, Timeouts));
    hold("three moves", &combinations(&moves, 3, Faults::None));
}

#[test]
fn three_calls_that_contend_are_atomic_and_end() {
    hold("on files", &combinations(&on_files(), 3, Faults::None));
    hold("on directories", &combinations(&on_directories(), 3, Faults::None));
    for faults in [Faults::None, Death] {
        hold(&format!("on a popular name, {faults:?}"), &combinations(&on_a_popular_name(), 3, faults));
        hold(&format!("on a new inode, {faults:?}"), &on_a_new_inode(2, faults));
    }
}

#[test]
fn three_calls_end_although_they_earmark_their_names() {
    hold("with earmarks", &combinations(&with_earmarks(), 3, Faults::None));
}

#[test]
fn calls_are_atomic_whoever_finishes_them() {
    hold("two calls, timeouts", &combinations(&every_program(), 2, Timeouts));
    hold("three on a new inode, timeouts", &on_a_new_inode(2, Timeouts));
}

#[test]
fn calls_are_atomic_though_answers_and_resolves_are_lost() {
    hold("one call", &combinations(&every_program(), 1, LostResolves));
    hold("two on files", &combinations(&on_files(), 2, LostResolves));
    hold("two on a new inode", &on_a_new_inode(1, LostResolves));
    hold("two on directories", &combinations(&on_directories(), 2, LostAnswers));
    hold("two on a popular name", &combinations(&on_a_popular_name(), 2, LostAnswers));
}

#[test]
fn a_read_gives_an_answer_that_was_true_during_the_read() {
    hold("a read that waits", &with_reads(2, Death, Read::Waiting));
    hold("a read that passes intents", &with_reads(2, Death, Read::Passing));
}

#[test]
fn every_rule_about_finishing_is_needed() {
    let create = |faults| scenario([Create(c(Q))], faults);
    breaks(NoFinishers, create(Death), NO_DEADLOCK);
    breaks(OneDeciderIsEnough, create(Death), LINK_HAS_NAME);
    breaks(NoAbortWatermark, create(Timeouts), NAME_HAS_LINK);
    breaks(BirthInAnyTerm, create(Timeouts), LINK_HAS_NAME);
    breaks(DropsInDoubt, create(LostAnswers), LINK_HAS_NAME);
    breaks(TrustsSecondDecider, scenario([Create(c(Q)), Unlink(c(Q))], LostAnswers), LINEARIZABLE);
    breaks(PruningLeavesNoMark, create(LostAnswers), LINEARIZABLE);
}

#[test]
fn every_rule_about_records_is_needed() {
    breaks(ForgetsAtOnce, scenario([Create(c(Q))], Timeouts), NAME_HAS_LINK);
    breaks(ForgetsBeforeResolvesCommit, scenario([Create(c(Q))], LostResolves), NAME_HAS_LINK);
    breaks(DeletesDirectoryWithRecords, scenario([Rmdir(a(R)), Rmdir(c(Root))], Timeouts), LINK_HAS_NAME);
    breaks(NewInodeShowsNoVote, scenario([Create(c(Q))], Death), LINK_HAS_NAME);
    breaks(VictimShowsNoVote, scenario([Unlink(b(P))], Death), NAME_HAS_LINK);
    breaks(UnbornVictimShowsVote, scenario([Create(c(Q)), Unlink(c(Q))], Death), LINK_HAS_NAME);
    breaks(VictimKeepsNoRecord, scenario([Unlink(a(P))], Death), NAME_HAS_LINK);
    breaks(
        RecordCommitsAnyIntent,
        scenario([errand(hinted(Unlink(b(P)), Some(F), None))], Death),
        NAME_HAS_LINK,
    );
}

#[test]
fn every_conflict_between_edits_is_needed() {
    for (flaw, calls) in [
        (LinkPassesLostLink, [Link(G, c(Q)), Unlink(b(P))]),
        (LostLinkPassesLink, [Link(G, c(Q)), Unlink(b(P))]),
        (NamePassesRemoval, [Create(a(S)), Rmdir(a(R))]),
        (RemovalPassesName, [Create(a(S)), Rmdir(a(R))]),
        (ChmodPassesIntents, [Unlink(a(P)), Chmod(P)]),
    ] {
        breaks(flaw, without_faults(calls), LINEARIZABLE);
    }
}

#[test]
fn every_rule_about_ranks_is_needed() {
    breaks(AlwaysWaits, without_faults([Rename(b(P), b(Q)), Rename(b(Q), b(P))]), NO_DEADLOCK);
    breaks(NeverWaits, without_faults([Rename(b(P), b(Q)), Rename(b(Q), b(P))]), NO_LIVELOCK);
    breaks(RetriesAtOnce, without_faults([Create(c(Q)), Link(G, c(Q))]), NO_LIVELOCK);
    let crossing = [Rename(a(Root), a(S)), Rename(a(Root), a(S)), Rename(c(Root), d(P))];
    breaks(RanksRiseForEver, without_faults(crossing), NO_LIVELOCK);
    breaks(RemovalHoldsNothing, without_faults([Rmdir(a(R)), Rename(a(R), d(Root))]), NO_DEADLOCK);
    breaks(PauseHasARank, without_faults([Chmod(S), Rename(b(P), a(S)), Exchange(b(P), a(R))]), NO_DEADLOCK);
}

#[test]
fn every_rule_about_the_queue_is_needed() {
    let onto = |source| errand(Rename(source, b(P)));
    let away = errand(Rename(b(P), b(Q)));
    for (flaw, programs, promise) in [
        (QueuesBeforeSourceVotes, [onto(c(P)), onto(a(Q)), onto(a(Q))], NO_DEADLOCK),
        (AwaitsOutcomeAhead, [onto(c(P)), onto(b(Q)), away], NO_DEADLOCK),
        (AwaitsEmptyQueue, [onto(a(P)), onto(a(Q)), errand(Rename(b(P), a(Q)))], NO_DEADLOCK),
        (
            LinkHasARank,
            [errand(hinted(Unlink(b(P)), Some(F), None)), onto(b(Q)), Link(G, b(Q)).into()],
            NO_DEADLOCK,
        ),
        (FallsWithItsLine, [onto(a(Q)), away, onto(b(Q))], NO_LIVELOCK),
        (PassesNobodyOver, [onto(c(P)), onto(b(Q)), Rename(c(P), b(Q)).into()], NO_LIVELOCK),
        (StaysFirstForEver, [onto(c(P)), onto(c(P)), onto(a(P))], NO_LIVELOCK),
        (TrustsForecast, [onto(c(P)), onto(c(P)), onto(a(P))], LINEARIZABLE),
    ] {
        breaks(flaw, without_faults(programs), promise);
    }
}

#[test]
fn errands_are_atomic_and_end_beside_each_other_and_beside_eager_holders() {
    for menu in [on_files(), on_directories()] {
        let menu = [errands(menu.clone()), menu].concat();
        for faults in [Faults::None, Death, Timeouts] {
            hold(&format!("two calls, {faults:?}"), &combinations(&menu, 2, faults));
        }
    }
}

#[test]
fn a_call_whose_home_is_lost_takes_effect_once() {
    for menu in [on_files(), on_directories()] {
        hold("a death", &with_closes(&menu, &errands(menu.clone()), Death));
        hold("timeouts", &with_closes(&menu, &[], Timeouts));
    }
    hold("every fault", &with_closes(&on_files(), &[], LostResolves));
}

#[test]
fn every_rule_about_errands_is_needed() {
    let (rename, create) = (twice(Rename(b(P), c(Q)), Some(1)), twice(Create(c(Q)), None));
    breaks(DecidesUnderOwnId, scenario(rename, Death), AT_MOST_ONCE);
    breaks(RunsRequestInDoubt, scenario(rename, Death), AT_MOST_ONCE);
    breaks(IgnoresDeadline, scenario(create, Timeouts), AT_MOST_ONCE);
    let undone = [create[0], create[1], Unlink(c(Q)).into()];
    breaks(CloseOnlyLooks, scenario(undone, Timeouts), AT_MOST_ONCE);
    breaks(HeedsClosedErrand, scenario(rename, Timeouts), AT_MOST_ONCE);
    breaks(ErrandGoesOnInDoubt, scenario([rename[0]], LostAnswers), NAME_HAS_LINK);
}

#[test]
fn every_rule_about_earmarks_is_needed() {
    let exchange = |one, other, found, moved| Program {
        earmarks: true,
        ..hinted(Exchange(one, other), Some(found), Some(moved))
    };
    let (there, aside) = (exchange(b(P), b(Q), H, F), exchange(b(P), a(R), S, F));
    breaks(EarmarkRefusesAnyRank, without_faults([there, aside]), NO_DEADLOCK);
    breaks(VoteWaitsForEarmark, without_faults([Rename(b(Q), b(P)).into(), there]), NO_DEADLOCK);
}

#[test]
fn every_rule_about_directory_moves_is_needed() {
    const P_INTO_S: Call = Rename(a(Root), a(S));
    const R_INTO_P: Call = Rename(c(Root), d(P));
    const S_OUT_OF_R: Call = Rename(a(R), d(Root));
    for (flaw, calls, promise) in [
        (WalksBeforeVoting, &[P_INTO_S, R_INTO_P][..], NO_LOOP),
        (WalkPassesMoves, &[P_INTO_S, R_INTO_P], NO_LOOP),
        (WalkAlwaysWaits, &[P_INTO_S, R_INTO_P], NO_DEADLOCK),
        (OnePathIsEnough, &[S_OUT_OF_R, P_INTO_S, R_INTO_P], LINEARIZABLE),
        (RemovedAncestorIsAnError, &[Rmdir(c(Root)), S_OUT_OF_R, P_INTO_S], LINEARIZABLE),
        (WalkPassesRemovals, &[Rmdir(a(R)), Rmdir(c(Root)), P_INTO_S], NO_LIVELOCK),
    ] {
        breaks(flaw, without_faults(calls.iter().copied()), promise);
    }
    breaks(WalkReadsPast, without_faults([P_INTO_S, R_INTO_P].map(with_four_servers)), NO_LOOP);
}

#[test]
fn every_rule_about_reads_is_needed() {
    let up_and_down = [Mkdir(b(R)), Rmdir(a(R))];
    for (flaw, calls, read) in [
        (ReadPassesAllIntents, [Link(G, c(Q)), Unlink(c(Q))], Read::Waiting(Lookup(c(Q)))),
        (StatTrustsStoredCount, up_and_down, Read::Waiting(Stat(R))),
        (ReadsPastOnce, up_and_down, Read::Passing(Stat(R))),
    ] {
        breaks(flaw, Names { read: Some(read), ..without_faults(calls) }, LINEARIZABLE);
    }
}

#[test]
fn every_rule_about_leases_is_needed() {
    for (flaw, program) in [
        (VoteKeepsNameLease, Create(c(Q)).into()),
        (VoteKeepsNameLease, errand(Rename(b(Q), b(P)))),
        (VoteKeepsAttributeLease, Link(G, c(Q)).into()),
        (LeasesNameUnderIntent, Create(c(Q)).into()),
        (LeasesAttributesUnderIntent, Link(G, c(Q)).into()),
    ] {
        breaks(flaw, without_faults([program]), LEASE_IS_CURRENT);
    }
}

#[test]
fn pointers_follow_names_and_no_stale_name_takes_its_file_along() {
    use pointers::Flaw::*;
    use pointers::{POINTERS_MATCH, Pointers, TRUE_NAME_KEEPS_FILE, TRUE_NAME_MOVES};
    println!("{} states", search(&Pointers { calls: 4, restores: true, flaw: None }).unwrap());
    for (flaw, promise) in [
        (RemovalIgnoresStamp, TRUE_NAME_KEEPS_FILE),
        (StaleNameIsRenamed, TRUE_NAME_KEEPS_FILE),
        (UnresolvedRenameIsIgnored, TRUE_NAME_MOVES),
        (LastResolveWins, POINTERS_MATCH),
        (RemovalKeepsRenames, POINTERS_MATCH),
        (RenamePassesLink, TRUE_NAME_MOVES),
    ] {
        let flawed = Pointers { calls: 3, restores: promise == TRUE_NAME_KEEPS_FILE, flaw: Some(flaw) };
        assert_eq!(search(&flawed).map_err(|found| found.promise), Err(promise), "{flaw:?}");
    }
}

#[test]
fn a_stat_in_doubt_shows_nothing_that_is_taken_back() {
    use doubt::Flaw::*;
    use doubt::{Doubt, NOTHING_TAKEN_BACK, RETURNED_CALL_SHOWS};
    search(&Doubt(None)).unwrap();
    for flaw in [Guesses, ShowsVerdict, DefersResolve] {
        assert_eq!(search(&Doubt(Some(flaw))).unwrap_err().promise, NOTHING_TAKEN_BACK, "{flaw:?}");
    }
    assert_eq!(search(&Doubt(Some(ReturnsEarly))).unwrap_err().promise, RETURNED_CALL_SHOWS);
}
