//! The seeds that every change must pass.

use rayon::prelude::*;
use sixfold_sim::{Detail, Runs, Summary, simulate, simulate_all};

/// `journal/bugs/checks/bugs-found.md` says what went wrong with each.
const REGRESSIONS: &[&[u64]] = &[
    // These failed as they are.
    &[58578, 71659, 97744, 216183, 217720, 7212885, 339511, 382307, 1010181, 3678, 3301742],
    &[41004640, 41045527, 41057065, 42020232, 42156161, 51067694, 60020085, 20823, 9610869, 1285],
    &[17345, 26585, 34268, 71404, 76721, 204856, 21733, 89684, 7054, 12659, 93516, 714067],
    &[5000313, 5001112, 1175, 1295, 1374, 1615, 1871, 2013, 922, 968],
    // These failed when a fix was taken out again, or with a planted bug that the batch missed.
    &[87, 1005, 1157, 1279, 2500, 2728, 5568, 5902, 7003, 7067, 28372, 31138],
    // These failed without the standby connection.
    &[204, 1674, 3105],
    // This failed before a creator took its new inode's lock.
    &[703, 37810, 61914, 88938],
    // These failed before plans were drawn as they are now.
    &[19, 54, 140, 296, 401, 1053, 1093, 2212, 3304, 4388, 7509, 9515, 16465, 25822, 28219, 47592, 76763],
];

/// A batch that stopped reaching one of these would pass for the wrong reason.
const RARE_PATHS: &[&str] = &[
    "attack.allowed",
    "attack.ignored",
    "attack.refused",
    "calls.crashed",
    "calls.crashed_with_a_forward",
    "calls.denied",
    "calls.fenced",
    "calls.locks_unknown",
    "calls.owed_among_faults",
    "calls.unknown",
    "calls.unlocked_after_loss",
    "calls.waits_interrupted",
    "client.recovery_entries_adopted",
    "client.leased_reads",
    "client.forwards_late",
    "client.locks_advised",
    "client.renewals",
    "client.reads_past_intents",
    "client.forwards_failed",
    "client.repeats_stopped",
    "client.tails_dropped",
    "client.recoveries_on_four",
    "client.recoveries_undecided",
    "client.transactions_aborted",
    "client.transactions_queued",
    "client.transactions_retried",
    "client.victims_changed",
    "disk.empty",
    "disk.rollback",
    "leases.failovers",
    "leases.follow_ups",
    "leases.given_item",
    "leases.given_stable",
    "leases.given_whole",
    "leases.homes_declining",
    "leases.recalled_item",
    "leases.recalled_stable",
    "leases.recalled_whole",
    "leases.recalls_run_out",
    "leases.recalls_skipped",
    "leases.renewals_refused",
    "leases.revived",
    "mishaps.ToHome(Pause)",
    "mishaps.ToReader(Pause)",
    "server.recovery_entries_learned",
    "server.repairs_bridged",
    "server.revocations",
    "server.tickets_refused",
    "store.checkpoints",
    "world.brief_cuts",
    "world.contended_names",
    "world.contests",
    "world.lease_costs",
    "world.lock_queues",
    "world.long_outages",
];

#[test]
fn promises_hold_on_a_fixed_batch_that_reaches_the_rare_paths() {
    let summary = simulate_all(0..1000, Runs::Drawn, 10);
    assert!(summary.failures.is_empty(), "{:#?}", summary.failures);
    assert_reached(&summary, RARE_PATHS);
}

fn assert_reached(summary: &Summary, paths: &[&str]) {
    for path in paths {
        assert!(
            summary.times.counts().any(|(name, times)| name == *path && times > 0),
            "{path} was not reached"
        );
    }
}

#[test]
fn promises_hold_while_crowds_change_a_few_directories_amid_all_the_faults() {
    let summary = simulate_all(0..150, Runs::Crowds, 10);
    assert!(summary.failures.is_empty(), "{:#?}", summary.failures);
    assert_reached(
        &summary,
        &["calls.crashed_with_a_forward", "client.repeats_stopped", "world.lone_holders"],
    );
}

#[test]
fn promises_hold_while_servers_limp() {
    let summary = simulate_all(0..100, Runs::Limps, 10);
    assert!(summary.failures.is_empty(), "{:#?}", summary.failures);
    assert_reached(&summary, &["server.lag_reports", "server.surrenders"]);
}

#[test]
fn promises_hold_while_the_level_is_raised_amid_faults() {
    let summary = simulate_all(0..60, Runs::Upgrades, 10);
    assert!(summary.failures.is_empty(), "{:#?}", summary.failures);
    assert_reached(&summary, &["upgrade.entries_tagged", "upgrade.old_client_served", "disk.empty"]);
}

#[test]
fn snapshots_among_faults_are_each_one_instant_and_never_change() {
    let summary = simulate_all(0..150, Runs::Snapshots, 10);
    assert!(summary.failures.is_empty(), "{:#?}", summary.failures);
    assert_reached(
        &summary,
        &["snapshots.deleted", "snapshots.failed", "server.entries_cut_off", "disk.empty"],
    );
}

#[test]
fn a_long_life_within_the_fault_budget_costs_no_mend_and_hides_no_restore() {
    let summary = simulate_all(0..100, Runs::Lives, 10);
    assert!(summary.failures.is_empty(), "{:#?}", summary.failures);
    assert_reached(&summary, &["disk.empty", "disk.lostextents", "disk.lostsyncs", "disk.rollback"]);
}

#[test]
fn promises_hold_while_drives_fail() {
    let summary = simulate_all(0..150, Runs::Drives, 10);
    assert!(summary.failures.is_empty(), "{:#?}", summary.failures);
    assert_reached(
        &summary,
        &[
            "disk.lostdrive",
            "disk.replaceddrive",
            "disk.olddrive",
            "disk.empty",
            "store.moved_bytes",
            "server.repaired_fragments",
        ],
    );
}

#[test]
fn seeds_that_once_failed_pass() {
    REGRESSIONS.concat().into_par_iter().for_each(|seed| {
        assert_eq!(simulate(seed, Runs::Drawn, Detail::Silent).verdict, Ok(()), "seed {seed}");
    });
}

#[test]
fn no_mount_refuses_a_set_in_which_only_one_disk_has_lost_syncs() {
    for seed in [2581, 7300236] {
        assert_eq!(simulate(seed, Runs::Drawn, Detail::Silent).verdict, Ok(()), "seed {seed}");
    }
}

#[test]
fn a_seed_replays_exactly() {
    let reports = || (0..40).map(|seed| simulate(seed, Runs::Drawn, Detail::Silent)).collect::<Vec<_>>();
    let first = reports();
    // Another thread has other keys for its hash maps, and other addresses.
    assert_eq!(first, std::thread::spawn(reports).join().unwrap());
    assert_ne!(first[0].fingerprint, first[1].fingerprint);
}

#[test]
fn no_change_of_names_waits_a_whole_second_for_a_dead_mounts_intent() {
    for seed in [693017, 693220] {
        assert_eq!(simulate(seed, Runs::Crowds, Detail::Silent).verdict, Ok(()), "seed {seed}");
    }
}
