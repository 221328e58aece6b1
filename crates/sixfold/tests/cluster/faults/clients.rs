//! A client that dies or stalls with a lock holds the others up only until its lease ends.

use std::fs::{self, File};
use std::io::Write;
use std::thread;
use std::time::Instant;

use rustix::process::Signal;
use sixfold_protocol::SET_SIZE;
use sixfold_protocol::timing::FORWARD_OVER_AFTER;

use super::cluster_for_load;
use super::excuses::Fault;
use super::load::{BUSY, Load};
use crate::support::{Cluster, Node};

/// Under eager locking alone, the clients themselves hold every lock.
const MODES: [&str; 2] = ["--locking eager", "--locking home"];

#[test]
fn the_others_carry_on_as_clients_are_killed() {
    for mode in MODES {
        let cluster = cluster_for_load(mode);
        let load = Load::start(&cluster);
        for victim in [0, 1] {
            load.kill_mount(victim);
            load.await_progress(&BUSY[victim + 1..]);
        }
        load.check();
    }
}

#[test]
fn no_call_fails_while_each_client_in_turn_is_paused() {
    for mode in MODES {
        let cluster = cluster_for_load(mode);
        let load = Load::start(&cluster);
        for victim in BUSY {
            load.during(Fault::PausedMount(victim), || {
                cluster.signal(Node::Client(victim), Signal::STOP);
                load.await_progress(&BUSY.into_iter().filter(|&mount| mount != victim).collect::<Vec<_>>());
                cluster.signal(Node::Client(victim), Signal::CONT);
            });
            load.await_progress(&BUSY);
        }
        load.check();
    }
}

#[test]
fn a_holder_that_wakes_after_its_lease_trusts_nothing_that_it_had_cached() {
    let cluster = Cluster::up("--sets 1");
    let open = |mount| File::options().create(true).append(true).open(cluster.path(mount, "log")).unwrap();
    let mut sleeper = open(0);
    sleeper.write_all(b"before ").unwrap();
    assert_eq!(fs::read_to_string(cluster.path(0, "log")).unwrap(), "before ");
    assert!(!cluster.path(0, "new").try_exists().unwrap());

    cluster.signal(Node::Client(0), Signal::STOP);
    open(1).write_all(b"during ").unwrap();
    fs::write(cluster.path(1, "new"), "").unwrap();
    cluster.signal(Node::Client(0), Signal::CONT);

    assert_eq!(sleeper.metadata().unwrap().len(), 14);
    assert!(cluster.path(0, "new").try_exists().unwrap());
    sleeper.write_all(b"after").unwrap();
    assert_eq!(fs::read_to_string(cluster.path(1, "log")).unwrap(), "before during after");
}

/// The simulator shows that nothing lands later than this.
#[test]
fn a_call_on_a_killed_mount_fails_only_once_it_can_no_longer_take_effect() {
    let cluster = Cluster::up("--sets 1");
    let mut log = File::create(cluster.path(0, "log")).unwrap();
    cluster.pause(Node::Client(0));
    let writer = thread::spawn(move || log.write_all(b"line").map_err(|_| Instant::now()));
    let killed_at = Instant::now();
    cluster.kill([Node::Client(0)]);
    assert!(writer.join().unwrap().unwrap_err() - killed_at >= FORWARD_OVER_AFTER);
}

/// Its servers are paused, so the write is surely sent, unanswered, and able to land.
#[test]
fn a_call_on_a_mount_that_is_told_to_stop_fails_no_sooner() {
    let cluster = Cluster::up("--sets 1");
    let mut log = File::create(cluster.path(0, "log")).unwrap();
    (0..SET_SIZE).for_each(|server| cluster.pause(Node::Server(server)));
    let writer = thread::spawn(move || log.write_all(b"line").map_err(|_| Instant::now()));
    let told_at = Instant::now();
    cluster.signal(Node::Client(0), Signal::TERM);
    let failed_at = writer.join().unwrap().unwrap_err();
    (0..SET_SIZE).for_each(|server| cluster.signal(Node::Server(server), Signal::CONT));
    assert!(failed_at - told_at >= FORWARD_OVER_AFTER);
}
