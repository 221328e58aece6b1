//! Many threads on three mounts mix mappings, direct reads into them, truncations, holes, copies, `io_uring` and signals
//! on the same files. Every call must return in time, and none may fail for good unless a local disk's could.
//!
//! A hang often takes a few kinds of call in quick turns, and hides among the others. So most mixes have only a few.

mod calls;
mod programs;

use std::env;
use std::path::PathBuf;
use std::time::Duration;

use fastrand::Rng;
use rustix::mount::{UnmountFlags, unmount};

use self::calls::{Call, Mix};
use crate::asynchronous_io::{Interface, has_rings};
use crate::support::Cluster;

/// The mount gives some waits up after 10 s, which must not pass for a busy machine.
const CALL_MAX: Duration = Duration::from_secs(9);

fn check(seconds_each: u64, mixes: impl IntoIterator<Item = Mix>) {
    check_within(CALL_MAX, seconds_each, mixes);
}

fn check_within(limit: Duration, seconds_each: u64, mixes: impl IntoIterator<Item = Mix>) {
    let needs_option =
        |mix: &Mix| !mix.meets_refusals && (mix.is_hidden || mix.interfaces.contains(&Some(Interface::Ring)));
    let (hidden, shown): (Vec<_>, _) = mixes.into_iter().partition(needs_option);
    for (mixes, option) in [(shown, ""), (hidden, "--io-uring")].iter().filter(|it| !it.0.is_empty()) {
        let cluster = Cluster::up(&format!("--sets 1 --mounts 3 {option}"));
        let views = [0, 1, 2].map(|mount| cluster.path(mount, ""));
        for mix in mixes {
            conclude(programs::run(mix, &views, Duration::from_secs(seconds_each), limit), &views);
        }
    }
}

fn conclude(outcome: Result<String, String>, mounts: &[PathBuf]) {
    match outcome {
        Ok(summary) => println!("{summary}"),
        Err(report) => {
            // No signal ends a call that hangs.
            mounts.iter().for_each(|mount| _ = unmount(mount, UnmountFlags::FORCE));
            panic!("{report}");
        }
    }
}

fn plain(calls: &[Call]) -> Mix {
    let (has_long_calls, is_hidden, has_signals, meets_refusals) = Default::default();
    Mix {
        calls: calls.into(),
        interfaces: vec![None],
        files: 1,
        has_long_calls,
        is_hidden,
        has_signals,
        meets_refusals,
    }
}

fn all_interfaces() -> Vec<Option<Interface>> {
    vec![Some(Interface::Native), has_rings().then_some(Interface::Ring), None]
}

#[test]
fn every_call_returns_beside_all_the_others() {
    let all = Mix { has_signals: true, ..plain(&Call::ALL) };
    let asynchronous = Mix { interfaces: all_interfaces(), ..all.clone() };
    check(5, [Mix { files: 2, ..all }, Mix { is_hidden: true, ..asynchronous.clone() }, asynchronous]);
}

#[test]
fn so_it_does_on_mounts_that_refuse_hidden_calls() {
    let all =
        Mix { interfaces: all_interfaces(), has_signals: true, meets_refusals: true, ..plain(&Call::ALL) };
    check(5, [Mix { is_hidden: true, ..all.clone() }, all]);
}

/// `MIXES` asks for more of them.
#[test]
fn every_call_returns_beside_a_few_others() {
    let mix = |seed| {
        let (mut rng, mut calls, mut interfaces) = (Rng::with_seed(seed), Call::ALL, all_interfaces());
        rng.shuffle(&mut calls);
        rng.shuffle(&mut interfaces);
        interfaces.truncate(rng.usize(1..=3));
        let (files, has_long_calls, is_hidden, has_signals) =
            (rng.usize(1..=2), rng.bool(), rng.bool(), rng.bool());
        let calls = calls[..rng.usize(2..=6)].to_vec();
        // Writes from another file's mapping have the tests below.
        let files = if calls.contains(&Call::WriteFromMapping) { 1 } else { files };
        Mix { interfaces, files, has_long_calls, is_hidden, has_signals, ..plain(&calls) }
    };
    check(2, (0..env::var("MIXES").map_or(15, |count| count.parse().unwrap())).map(mix));
}

#[test]
fn asynchronous_reads_into_a_mapping_return_while_its_pages_are_dropped() {
    check(
        15,
        [Mix {
            interfaces: all_interfaces(),
            is_hidden: true,
            ..plain(&[Call::ReadIntoMapping, Call::Store])
        }],
    );
}

#[test]
fn hidden_changes_of_attributes_return_beside_appends_and_truncations() {
    check(
        20,
        [Mix { is_hidden: true, ..plain(&[Call::Touch, Call::SetXattr, Call::Append, Call::Truncate]) }],
    );
}

#[test]
fn hidden_writes_from_mappings_of_each_others_files_return() {
    let short =
        Mix { files: 2, is_hidden: true, interfaces: all_interfaces(), ..plain(&[Call::WriteFromMapping]) };
    check(10, [short]);
}

#[test]
fn a_rings_writes_from_mappings_of_another_volume_return() {
    let first = Cluster::up("--sets 1 --io-uring");
    let second = first.neighbour("--sets 1 --io-uring");
    let on_both = |name| [0, 1].map(|mount| vec![first.path(mount, name), second.path(mount, name)]);
    let mix = Mix { files: 2, interfaces: vec![Some(Interface::Ring)], ..plain(&[Call::WriteFromMapping]) };
    conclude(
        programs::run_on(&mix, &on_both("file"), Duration::from_secs(20), CALL_MAX),
        &on_both("").concat(),
    );
}

#[test]
fn a_long_write_gets_its_turn_beside_stores_on_other_machines() {
    check_within(
        Duration::from_secs(3),
        40,
        [Mix { has_long_calls: true, ..plain(&[Call::Store, Call::Write]) }],
    );
}

#[test]
#[ignore = "known issue: ring-append-stall"]
fn hidden_truncations_hold_up_no_write_from_a_mapping_of_another_file() {
    let mix = Mix { files: 2, is_hidden: true, ..plain(&[Call::Truncate, Call::WriteFromMapping]) };
    check_within(Duration::from_secs(4), 40, [mix]);
}

#[test]
#[ignore = "known issue: ring-append-stall"]
fn hidden_writes_from_mappings_of_each_others_files_take_under_a_second() {
    let mix = Mix { files: 2, is_hidden: true, ..plain(&[Call::Truncate, Call::WriteFromMapping]) };
    check_within(Duration::from_secs(1), 40, [Mix { interfaces: all_interfaces(), ..mix }]);
}

#[test]
#[ignore = "known issue: slow-turns-on-busy-cores"]
fn loads_and_a_rings_appends_get_their_turn_beside_truncations() {
    let mix = plain(&[Call::Load, Call::Append, Call::Truncate, Call::Stat]);
    check_within(Duration::from_secs(2), 40, [Mix { interfaces: vec![Some(Interface::Ring)], ..mix }]);
}
