//! File locks cost no call that the promises say will work.

use std::fs::{self, File};
use std::thread::sleep;
use std::time::Duration;

use rustix::process::Signal;

use crate::support::{Cluster, Node};

#[test]
#[ignore = "known issue: databases-unreadable-with-two-down"]
fn a_reader_gets_its_shared_lock_with_two_servers_down() {
    let cluster = Cluster::up("--sets 1");
    fs::write(cluster.path(0, "cache"), "7").unwrap();
    cluster.tool("heal --wait 60").succeeded();
    sleep(Duration::from_secs(3));
    cluster.kill([0, 1].map(Node::Server));
    assert_eq!(fs::read(cluster.path(1, "cache")).unwrap(), b"7");
    File::open(cluster.path(1, "cache")).unwrap().lock_shared().expect("a shared lock");
}

#[test]
#[ignore = "known issue: lock-lost-with-no-rival"]
fn a_pause_under_a_lock_on_a_replaced_file_leaves_the_mount_working() {
    let cluster = Cluster::up("--sets 1");
    let scene = File::create(cluster.path(0, "scene")).unwrap();
    scene.lock_shared().unwrap();
    fs::write(cluster.path(1, "new"), "").unwrap();
    fs::rename(cluster.path(1, "new"), cluster.path(1, "scene")).unwrap();
    cluster.pause(Node::Client(0));
    sleep(Duration::from_secs(12));
    cluster.signal(Node::Client(0), Signal::CONT);
    sleep(Duration::from_secs(10));
    fs::write(cluster.path(0, "notes"), "").expect("a bystander's call");
}
