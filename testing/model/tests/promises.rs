//! Each model keeps its promises in every state, and breaks one as soon as any rule is weakened.

use std::fmt::Debug;

use sixfold_model::admission::{self, Admission};
use sixfold_model::audit::{self, Audit};
use sixfold_model::entries::{self, LogEntries};
use sixfold_model::forward::{self, Forward};
use sixfold_model::holds::{self, Holds};
use sixfold_model::leases::{self, Leases};
use sixfold_model::lives::{self, Lives};
use sixfold_model::notices::{self, Notices};
use sixfold_model::pages::{self, Pages};
use sixfold_model::queue::{self, Queue};
use sixfold_model::read_leases::{self, ReadLeases};
use sixfold_model::rounds::{self, Rounds};
use sixfold_model::search::{Model, NO_DEADLOCK, Promise, search};
use sixfold_model::spared_leases::{self, SparedLeases};
use sixfold_protocol::message::Mode::{Exclusive, Shared};

fn holds(model: impl Model + Debug) {
    match search(&model) {
        Ok(states) => println!("{model:?} holds in {states} states"),
        Err(counterexample) => panic!("{model:?}\n{counterexample:?}"),
    }
}

fn breaks(model: impl Model + Debug, promise: Promise) {
    let counterexample = search(&model).expect_err(&format!("{model:?} should break: {promise}"));
    println!("{model:?}\n{counterexample:?}");
    assert_eq!(counterexample.promise, promise);
}

const NO_FAULT: LogEntries =
    LogEntries { writes: 1, varied: false, recoveries: 1, early_promises: 0, rollback: false, flaw: None };
const LOST_DISK: LogEntries = LogEntries { varied: true, early_promises: 5, rollback: true, ..NO_FAULT };
const TWO_WRITES: LogEntries = LogEntries { writes: 2, ..NO_FAULT };
const TWO_RECOVERIES: LogEntries = LogEntries { recoveries: 2, early_promises: 5, ..NO_FAULT };

#[test]
fn committed_entries_and_reads_survive_a_lost_disk() {
    holds(LOST_DISK);
    holds(LogEntries { writes: 2, recoveries: 0, ..LOST_DISK });
}

#[test]
fn pipelined_and_forked_entries_end_on_one_chain() {
    holds(LogEntries { rollback: true, ..TWO_WRITES });
}

#[test]
fn overlapping_recoveries_agree() {
    holds(TWO_RECOVERIES);
}

#[test]
fn every_rule_about_entries_is_needed() {
    use entries::Flaw::*;
    use entries::{DECIDABLE, DECODABLE, ONE_CHAIN, READS_STAND};
    for (flaw, bounds, promise) in [
        (CommitOnFour, LOST_DISK, ONE_CHAIN),
        (NoFencing, NO_FAULT, READS_STAND),
        (RecoveryEntryDiscardsPrepared, TWO_RECOVERIES, DECODABLE),
        (AdoptedEntryIsLost, TWO_RECOVERIES, DECODABLE),
        (LearningDropsRecoveryEntry, TWO_WRITES, DECODABLE),
        (RepairToUncommittedRecoveryEntry, LOST_DISK, DECODABLE),
        (InSyncIgnoresPromise, LOST_DISK, READS_STAND),
        (ReadUndecided, LOST_DISK, READS_STAND),
        (TrustNobody, LOST_DISK, DECIDABLE),
        (KeepOnTwo, NO_FAULT, READS_STAND),
        (NeverWait, LOST_DISK, ONE_CHAIN),
        (TrustRestartedServer, LOST_DISK, ONE_CHAIN),
        (AdoptOldestRecoveryEntry, TWO_RECOVERIES, ONE_CHAIN),
        (PromiseEpochTwice, TWO_RECOVERIES, ONE_CHAIN),
        (PromiseUnderLateGrants, LOST_DISK, READS_STAND),
    ] {
        breaks(LogEntries { flaw: Some(flaw), ..bounds }, promise);
    }
}

#[test]
fn old_disks_neither_revive_nor_delete_an_inode() {
    holds(Lives { recoveries: 2, flaw: None });
}

#[test]
fn every_rule_about_deleted_inodes_is_needed() {
    use lives::Flaw::*;
    use lives::{CAN_BE_READ, STAYS_ALIVE, STAYS_DELETED};
    for (flaw, promise) in [
        (RecoverBlankLogs, STAYS_ALIVE),
        (RetryBirth, STAYS_ALIVE),
        (AdoptLoneBirth, STAYS_DELETED),
        (KeepPreparedCopy, STAYS_DELETED),
        (TrustOnePeer, STAYS_DELETED),
        (QuarantineAsPartial, CAN_BE_READ),
    ] {
        breaks(Lives { recoveries: 2, flaw: Some(flaw) }, promise);
    }
}

#[test]
fn no_cache_outlives_another_clients_write() {
    holds(Leases { flaw: None });
}

#[test]
fn every_rule_about_leases_is_needed() {
    use leases::Flaw::*;
    for flaw in [RevokeWithinLease, WelcomeAtOnce, JoinAfterLapse] {
        breaks(Leases { flaw: Some(flaw) }, leases::CACHE_IS_CURRENT);
    }
}

#[test]
fn no_writer_gets_past_an_unrecorded_lock_and_every_rule_for_that_is_needed() {
    use sixfold_model::unrecorded_locks::Flaw::*;
    use sixfold_model::unrecorded_locks::{READER_IS_TOLD, UnrecordedLocks, WRITER_STAYS_OUT};
    for forgets in [false, true] {
        holds(UnrecordedLocks { forgets, flaw: None });
    }
    for flaw in [WriterOnlyAsks, ThreeAnswers, LooksFirst, DropsFlagFirst] {
        breaks(UnrecordedLocks { forgets: false, flaw: Some(flaw) }, WRITER_STAYS_OUT);
    }
    for flaw in [TrustsFlag, TrustsRecord] {
        breaks(UnrecordedLocks { forgets: true, flaw: Some(flaw) }, READER_IS_TOLD);
    }
}

const ONE_MOUNT: ReadLeases = ReadLeases { mounts: 1, in_flight: 4, faults: Some(2), flaw: None };

#[test]
fn no_read_lease_outlives_a_write() {
    holds(ONE_MOUNT);
    holds(ReadLeases { mounts: 2, in_flight: 2, faults: Some(0), flaw: None });
}

#[test]
fn a_lease_that_outlasts_its_mounts_writes_stays_true_and_every_rule_for_that_is_needed() {
    use spared_leases::Flaw::*;
    holds(SparedLeases(None));
    for flaw in
        [SparesNewerLease, SparesForEarlierWrite, ReadsPastOwnWrite, LeavesCopyUnresolved, SparesForAll]
    {
        breaks(SparedLeases(Some(flaw)), read_leases::LEASE_IS_CURRENT);
    }
    breaks(SparedLeases(Some(AnswersUnderCover)), spared_leases::COVER_HOLDS);
}

#[test]
fn every_rule_about_read_leases_is_needed() {
    use read_leases::Flaw::*;
    for flaw in [
        FixedLength,
        ThirdLatest,
        LeasesUnderThree,
        KeepsEarlierDeadline,
        RenewalOvertakes,
        LeasesOutliveSession,
        RenewsBeforeRecall,
        LeasesOutliveTerm,
        UnnumberedRecalls,
        ClosingEndsLeases,
        WritesDuringRecall,
        ReleasesWithoutQuorum,
        NewSessionFrees,
        RestartDoesNotWait,
        DriveDoesNotWait,
    ] {
        breaks(ReadLeases { flaw: Some(flaw), ..ONE_MOUNT }, read_leases::LEASE_IS_CURRENT);
    }
}

#[test]
fn everybody_who_reaches_a_quorum_gets_the_lock() {
    for mix in 0..8 {
        let modes = [1, 2, 4].map(|bit| if mix & bit == 0 { Exclusive } else { Shared });
        for down in 0..=2 {
            for mortal in [None, Some(0), Some(1), Some(2)] {
                holds(Queue { modes, down, mortal, flaw: None });
            }
        }
    }
}

#[test]
fn every_rule_about_the_queue_is_needed() {
    use queue::Flaw::*;
    for (flaw, down) in [(NeverYield, 0), (RecallOnce, 0), (GrantOmitsWaiter, 0), (NeverGiveUp, 2)] {
        breaks(
            Queue { modes: [Exclusive, Exclusive, Shared], down, mortal: None, flaw: Some(flaw) },
            NO_DEADLOCK,
        );
    }
}

#[test]
fn a_forwarded_write_happens_at_most_once_and_stays_as_first_seen() {
    holds(Forward { homes: 3, flaw: None });
}

#[test]
fn every_rule_about_forwarding_is_needed() {
    use forward::Flaw::*;
    use forward::{ANSWER_IS_TRUE, AT_MOST_ONCE, READ_IS_FINAL};
    for (flaw, promise) in [
        (OnlyRetriesConsultCache, AT_MOST_ONCE),
        (ConfirmErases, ANSWER_IS_TRUE),
        (NoLowWaterMark, AT_MOST_ONCE),
        (RetryNamesNewerEntry, AT_MOST_ONCE),
        (RefusalLeavesNoCachedReply, ANSWER_IS_TRUE),
        (HeedEarlierCopy, ANSWER_IS_TRUE),
        (FailBeforeDeadline, READ_IS_FINAL),
        (ReadPastEntryInFlight, READ_IS_FINAL),
        (ReadWithoutLease, READ_IS_FINAL),
    ] {
        breaks(Forward { homes: 2, flaw: Some(flaw) }, promise);
    }
}

#[test]
fn a_mapped_file_is_one_memory_under_truncations_recalls_and_silences() {
    for may_store in [[true, true], [true, false], [false, false]] {
        holds(Pages { may_store, events: 5, flaw: None });
    }
}

#[test]
fn every_rule_about_pages_is_needed() {
    use pages::Flaw::*;
    use pages::{COHERENT, NO_FALSE_ZEROES, REPORTED, SAVED};
    for (flaw, promise) in [
        (StoreUnderSharedLease, SAVED),
        (FreeBeforeSaving, SAVED),
        (NoFencing, SAVED),
        (SurviveRefusal, REPORTED),
        (ServeOvertakenRead, COHERENT),
        (OwnWriteKeepsPage, COHERENT),
        (DropWaitingPage, NO_DEADLOCK),
        (TruncateAfterRecall, NO_DEADLOCK),
        (NoticeDropsLeasedPage, NO_DEADLOCK),
        (ConfirmAfterCut, NO_DEADLOCK),
        (RaiseBeforeCut, COHERENT),
        (KeepCutPage, COHERENT),
        (ServeUnderLargerSize, NO_FALSE_ZEROES),
        (ServeUnderSmallerSize, COHERENT),
    ] {
        breaks(Pages { may_store: [true, false], events: 5, flaw: Some(flaw) }, promise);
    }
}

#[test]
fn a_holder_has_each_change_before_it_is_shown_or_knows_that_it_may_not() {
    holds(Notices { flaw: None });
}

#[test]
fn every_rule_about_notices_is_needed() {
    use notices::Flaw::*;
    for flaw in [
        StandOnTwo,
        ClearOnThree,
        DropWhileVouching,
        OneTimeoutWillDo,
        AnswerAtOnce,
        NoRepeat,
        AnnounceBeforeNotice,
        ReadOvertakes,
        CountWithoutReading,
    ] {
        breaks(Notices { flaw: Some(flaw) }, notices::COPY_IS_CURRENT);
    }
}

#[test]
fn notices_and_reads_that_pass_writes_stay_in_order_across_leaders() {
    holds(Rounds { flaw: None });
}

#[test]
fn every_rule_about_rounds_is_needed() {
    use rounds::Flaw::*;
    use rounds::{NO_FALSE_SIZE, NO_READ_GOES_BACK};
    for (flaw, promise) in [
        (NoticeBeforeFive, NO_FALSE_SIZE),
        (ReadPassesNotice, NO_READ_GOES_BACK),
        (ReadBehindRoundSeesAll, notices::COPY_IS_CURRENT),
        (CommitBeyondRound, notices::COPY_IS_CURRENT),
        (ReadBeforeRepeat, NO_READ_GOES_BACK),
        (TakeLateNotice, notices::COPY_IS_CURRENT),
    ] {
        breaks(Rounds { flaw: Some(flaw) }, promise);
    }
}

#[test]
fn holds_keep_positions_true_beside_truncations_and_never_deadlock() {
    holds(Holds { events: 6, flaw: None });
}

#[test]
fn every_rule_about_holds_is_needed() {
    use holds::Flaw::*;
    use holds::{NO_EARLY_END, POSITION_IS_TRUE};
    for (flaw, promise) in [
        (AuthorDoesNotRaise, NO_EARLY_END),
        (CountQueuedHold, POSITION_IS_TRUE),
        (RivalIsNoHold, NO_DEADLOCK),
        (LeaseBeforeHolds, NO_DEADLOCK),
        (NoFencing, POSITION_IS_TRUE),
        (OpenWithoutHold, POSITION_IS_TRUE),
        (EndBeforeCuts, NO_DEADLOCK),
        (LeaderLetsWritesPass, NO_DEADLOCK),
        (RefusedWriteKeepsPages, NO_DEADLOCK),
        (NeverUrgent, NO_DEADLOCK),
        (UrgentIsExact, POSITION_IS_TRUE),
        (FailedRivalIsExact, POSITION_IS_TRUE),
    ] {
        breaks(Holds { events: 4, flaw: Some(flaw) }, promise);
    }
}

const RESTORES: Admission = Admission { moves: 2, starts: 2, lies: true, flaw: None };

#[test]
fn a_set_is_mended_if_it_has_gone_back_and_only_then() {
    holds(RESTORES);
}

#[test]
fn every_rule_of_admission_is_needed() {
    use admission::Flaw::*;
    for flaw in [NoHearsay, AnswerEndsLaterHearsay, BelievesAnyWord, MendsUnannounced, IgnoresRuns] {
        breaks(Admission { flaw: Some(flaw), ..RESTORES }, admission::ADMITTED_SETS_AGREE);
    }
    breaks(Admission { flaw: Some(RunningSetHeedsHearsay), ..RESTORES }, admission::NO_NEEDLESS_MEND);
}

const REVERTS: Audit = Audit { audits: 5, has_mount: false, flaw: None };

#[test]
fn a_revert_at_any_moment_costs_no_moved_file() {
    holds(REVERTS);
    holds(Audit { has_mount: true, ..REVERTS });
}

#[test]
fn every_rule_of_audits_is_needed() {
    use audit::Flaw::*;
    for flaw in [CountsWrites, ShowsDebtsOnce, ForgetsWithoutDebt, TrustsLaterSession] {
        breaks(Audit { flaw: Some(flaw), ..REVERTS }, audit::LOSS_IS_FOUND);
    }
    for flaw in [HeedsEarlierAudit, MendsNoOrphan] {
        breaks(Audit { flaw: Some(flaw), ..REVERTS }, audit::MOVED_FILE_STAYS);
    }
    for flaw in [OpensOnEarlierAudit, ServesBeforeMend] {
        breaks(Audit { flaw: Some(flaw), has_mount: true, ..REVERTS }, audit::OLD_NAME_IS_HIDDEN);
    }
}

#[test]
fn write_behind_keeps_its_promises_and_every_rule_for_that_is_needed() {
    use sixfold_model::behind::Flaw::*;
    use sixfold_model::behind::{
        Behind, CLOSE_SAVES_ALL, KEEPS_LATER_WRITES, LEAVES_A_PREFIX, LOSES_ONLY_IN_SILENCE, READS_SEE_ALL,
    };
    holds(Behind { writes: 5, flaw: None });
    for (flaw, promise) in [
        (AnswersUnlocked, READS_SEE_ALL),
        (ReleasesUnsaved, READS_SEE_ALL),
        (IgnoresCount, LEAVES_A_PREFIX),
        (IgnoresRival, KEEPS_LATER_WRITES),
        (GivesUp, LOSES_ONLY_IN_SILENCE),
        (RefusesRepeat, LOSES_ONLY_IN_SILENCE),
        (WritesOnAfterLoss, LEAVES_A_PREFIX),
        (ClosesAtOnce, CLOSE_SAVES_ALL),
        (ForgetsLoss, CLOSE_SAVES_ALL),
    ] {
        breaks(Behind { writes: 3, flaw: Some(flaw) }, promise);
    }
}
