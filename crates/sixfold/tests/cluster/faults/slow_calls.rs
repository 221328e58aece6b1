//! A call that takes long says in the log where its time went.

use std::fs::File;
use std::io::Write;
use std::os::unix::fs::MetadataExt;
use std::thread;
use std::time::Duration;

use rustix::process::Signal;
use serde_json::Value;

use super::cluster_for_load;
use super::load::{BUSY, Load};
use crate::support::{Cluster, Node, eventually};

/// Longer than a slow call, and shorter than an outage that fails one.
const PAUSE: Duration = Duration::from_millis(2500);
const PAUSED: [Node; 2] = [Node::Server(1), Node::Server(4)];

fn await_line(cluster: &Cluster, nodes: &[Node], phrases: &[&str]) {
    let matches = |line: &str| line.contains("slow request") && phrases.iter().all(|it| line.contains(it));
    eventually(&format!("a slow request with {phrases:?}"), || {
        nodes.iter().any(|&node| cluster.log(node).lines().any(matches))
    });
}

fn pause_two_servers(cluster: &Cluster, meanwhile: impl FnOnce() + Send) {
    PAUSED.into_iter().for_each(|server| cluster.pause(server));
    thread::scope(|scope| {
        scope.spawn(meanwhile);
        thread::sleep(PAUSE);
        PAUSED.into_iter().for_each(|server| cluster.signal(server, Signal::CONT));
    });
}

/// Mount 0 must hold the lock of `file`.
fn assert_a_write_names_the_paused_servers(cluster: &Cluster, mut file: File) {
    let inode = format!("inode={} ", file.metadata().unwrap().ino());
    pause_two_servers(cluster, || file.write_all(b"second").unwrap());
    await_line(cluster, &[Node::Client(0)], &[&inode, "done after", "servers [1, 4]"]);
}

#[test]
fn a_write_names_the_paused_servers_that_it_waited_for() {
    let cluster = Cluster::up("--sets 1 --locking eager");
    let mut file = File::create(cluster.path(0, "file")).unwrap();
    file.write_all(b"first").unwrap();
    assert_a_write_names_the_paused_servers(&cluster, file);
}

#[test]
fn a_write_names_the_paused_servers_once_its_mount_has_taken_the_lock_from_the_home() {
    let cluster = Cluster::up("--sets 1");
    // The mount that creates a file would have its lock from the start.
    File::create(cluster.path(1, "file")).unwrap();
    let mut file = File::options().write(true).open(cluster.path(0, "file")).unwrap();
    eventually("the writing mount holds the lock", || {
        (0..5).for_each(|_| file.write_all(b"first").unwrap());
        let locks: Value = serde_json::from_str(&cluster.tool("locks --json /file").succeeded()).unwrap();
        let claim = &locks["claims"][0];
        claim["held"] == true && claim["exclusive"] == true && claim["home"] == false
    });
    assert_a_write_names_the_paused_servers(&cluster, file);
}

#[test]
fn a_call_says_that_it_waited_for_the_lock_of_a_paused_holder() {
    let cluster = Cluster::up("--sets 1 --locking eager");
    let mut held = File::create(cluster.path(0, "file")).unwrap();
    let mut wanted = File::options().write(true).open(cluster.path(1, "file")).unwrap();
    held.write_all(b"first").unwrap();
    let inode = format!("inode={} ", held.metadata().unwrap().ino());
    cluster.pause(Node::Client(0));
    wanted.write_all(b"second").unwrap();
    cluster.signal(Node::Client(0), Signal::CONT);
    await_line(
        &cluster,
        &[Node::Client(1)],
        &[&inode, "waiting for the lock from servers [0, 1, 2, 3, 4, 5]"],
    );
}

#[test]
fn under_load_both_the_mounts_and_the_homes_explain_a_stall() {
    let cluster = cluster_for_load("--locking home");
    let load = Load::start(&cluster);
    load.await_progress(&BUSY);
    pause_two_servers(&cluster, || ());
    load.await_progress(&BUSY);
    await_line(&cluster, &BUSY.map(Node::Client), &["forwarded to"]);
    await_line(&cluster, &[0, 2, 3, 5].map(Node::Server), &["not yet synced by servers [1, 4]"]);
    load.check();
}
