//! What `status` tells an operator to do ends the trouble.

use std::fs;

use crate::support::{Cluster, Node, eventually};

#[test]
fn status_asks_for_the_salvage_that_a_folder_from_before_another_waits_for() {
    let cluster = Cluster::up("--sets 1 --mounts 1");
    fs::write(cluster.path(0, "file"), "text").unwrap();
    cluster.tool("heal --wait 120").succeeded();
    cluster.kill((0..3).map(Node::Server));
    let mislaid = |server| cluster.data(server).with_extension("mislaid");
    (0..3).for_each(|server| fs::rename(cluster.data(server), mislaid(server)).unwrap());
    cluster.dev("start --servers").succeeded();
    let says = |words| String::from_utf8_lossy(&cluster.tool("status").output.stdout).contains(words);
    eventually("the set has stopped", || says("is stopped"));
    cluster.tool("heal --salvage 0 --force --wait 120").succeeded();

    cluster.kill([Node::Server(0)]);
    fs::remove_dir_all(cluster.data(0)).and_then(|()| fs::rename(mislaid(0), cluster.data(0))).unwrap();
    cluster.dev("start --servers").succeeded();
    eventually("status asks for a salvage", || says("heal --salvage 0 --keep 1,2,3,4,5"));
    cluster.tool("heal --salvage 0 --keep 1,2,3,4,5 --force --wait 120").succeeded();
}
