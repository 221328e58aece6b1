//! The promises hold on mounts that have all the options of a render node together.

use std::os::unix::fs::MetadataExt;

use rustix::process::Signal;

use super::excuses::Fault;
use super::hard_mounts::sit_out_a_long_outage;
use super::load::{BUSY, COLD, Load};
use super::revive;
use crate::support::{Cluster, Node};

#[test]
fn no_call_on_a_render_node_fails_while_servers_and_other_nodes_do() {
    let cluster = Cluster::of_render_nodes(COLD + 1);
    let load = Load::start(&cluster);
    assert_eq!(cluster.path(0, "log").metadata().unwrap().uid(), 65534);
    cluster.kill([Node::Server(0)]);
    load.await_progress(&BUSY);
    revive(&cluster);
    load.during(Fault::PausedMount(0), || {
        cluster.signal(Node::Client(0), Signal::STOP);
        load.await_progress(&BUSY[1..]);
        cluster.signal(Node::Client(0), Signal::CONT);
    });
    sit_out_a_long_outage(&cluster, &load);
    load.kill_mount(0);
    load.await_progress(&BUSY[1..]);
    load.check();
}
