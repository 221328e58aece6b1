//! File locks cost no call that the promises say will work.

use std::fs::{self, File};
use std::thread::sleep;
use std::time::Duration;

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
