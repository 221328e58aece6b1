//! Many threads on three mounts mix mappings, direct reads into them, truncations, holes, copies, `io_uring` and signals
//! on the same files. Every call must return in time, and none may fail for good unless a local disk's could.
//!
//! A hang often takes a few kinds of call in quick turns, and hides among the others. So most mixes have only a few.

mod calls;
mod programs;

use std::env;
use std::time::Duration;

use fastrand::Rng;
use rustix::mount::{UnmountFlags, unmount};

use self::calls::{Call, Mix};
use crate::asynchronous_io::Interface;
use crate::support::Cluster;

/// The mount gives some waits up after 10 s, which must not pass for a busy machine.
const CALL_MAX: Duration = Duration::from_secs(9);

fn check(seconds_each: u64, mixes: impl IntoIterator<Item = Mix>) {
    let cluster = Cluster::up("--sets 1 --mounts 3");
    let views = [0, 1, 2].map(|mount| cluster.path(mount, ""));
    for mix in mixes {
        match programs::run(&mix, &views, Duration::from_secs(seconds_each), CALL_MAX) {
            Ok(summary) => println!("{summary}"),
            Err(report) => {
                // No signal ends a call that hangs.
                views.iter().for_each(|view| _ = unmount(view, UnmountFlags::FORCE));
                panic!("{report}");
            }
        }
    }
}

fn plain(calls: &[Call]) -> Mix {
    let (has_long_calls, is_hidden, has_signals) = Default::default();
    Mix { calls: calls.into(), interfaces: vec![None], files: 1, has_long_calls, is_hidden, has_signals }
}

fn all_interfaces() -> Vec<Option<Interface>> {
    Interface::all().into_iter().map(Some).chain([None]).collect()
}

#[test]
fn every_call_returns_beside_all_the_others() {
    let all = Mix { interfaces: all_interfaces(), files: 2, has_signals: true, ..plain(&Call::ALL) };
    check(10, [all.clone(), Mix { is_hidden: true, ..all }]);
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
        Mix {
            calls: calls[..rng.usize(2..=6)].into(),
            interfaces,
            files,
            has_long_calls,
            is_hidden,
            has_signals,
        }
    };
    check(2, (0..env::var("MIXES").map_or(15, |count| count.parse().unwrap())).map(mix));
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
