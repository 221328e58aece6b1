//! From one level to the next, with no stop. This program plays both releases.

use std::fs;
use std::path::Path;
use std::process::Command;

use rustix::process::Signal;
use sixfold_cluster::{Connection, Volume};
use sixfold_protocol::InodeId;
use sixfold_protocol::access::Role;
use sixfold_protocol::level::{Level, Stage};
use sixfold_protocol::query::{Answer, Query};

use super::load::{BUSY, COLD, Load};
use crate::support::{BASE_PORT, Cluster, Node, PROGRAM, Ran, eventually};

const OLD: Level = Level(Level::NEWEST.0 - 1);
const NEW: Level = Level::NEWEST;

fn run_as(release: Level, line: &str, path: &Path) -> Ran {
    Ran::new(
        Command::new(PROGRAM).env("SIXFOLD_TRIAL_LEVEL", release.to_string()).args(line.split(' ')).arg(path),
    )
}

fn dev_as(release: Level, cluster: &Cluster, line: &str) -> Ran {
    run_as(release, &format!("dev {line} --dir"), &cluster.dir)
}

fn tool(cluster: &Cluster, line: &str) -> Ran {
    run_as(NEW, &format!("{line} --volume"), &cluster.volume_file())
}

fn revive(cluster: &Cluster) {
    dev_as(NEW, cluster, "start --servers").succeeded();
    tool(cluster, "heal --wait 120").succeeded();
}

fn old_cluster(mounts: usize) -> Cluster {
    let cluster = Cluster::planned();
    let line = format!("up --host {} --base-port {BASE_PORT} --sets 1 --mounts {mounts}", cluster.host);
    dev_as(OLD, &cluster, &line).succeeded();
    cluster
}

fn stop(cluster: &Cluster, node: Node) {
    cluster.signal(node, Signal::TERM);
    eventually("the node ends", || cluster.pid(node).is_none());
}

fn restart_as(release: Level, cluster: &Cluster, node: Node) {
    stop(cluster, node);
    match node {
        Node::Client(mount) => dev_as(release, cluster, &format!("start --mount {mount}")).succeeded(),
        Node::Server(_) => {
            dev_as(release, cluster, "start --servers").succeeded();
            tool(cluster, "heal --wait 120").succeeded()
        }
    };
}

fn stage(cluster: &Cluster) -> Stage {
    Volume::load(&cluster.volume_file()).unwrap().signed_stage()
}

/// The level that server 0 has stored with the top directory, which the load keeps changing.
fn stored_level(cluster: &Cluster) -> Level {
    let connection = Connection::open(&cluster.access(Role::Admin), <_>::default()).unwrap();
    let (client, top) = (connection.client().clone(), InodeId::ROOT);
    let answer =
        connection.block_on(async move { client.ask(top.set().server(0), Query::Inspect(vec![top])).await });
    connection.close();
    let Ok(Answer::Inspected(inspected)) = answer else { panic!("{answer:?}") };
    inspected[0].metadata.tag.level
}

#[test]
fn no_call_fails_while_the_nodes_are_upgraded_in_turn_one_is_put_back_and_the_level_is_raised() {
    let cluster = old_cluster(COLD + 1);
    let mut load = Load::start(&cluster);
    for (server, release) in (0..6).map(|server| (server, NEW)).chain([(2, OLD)]) {
        restart_as(release, &cluster, Node::Server(server));
        load.await_progress(&BUSY);
    }
    tool(&cluster, "upgrade --force").failed_with(&["server 2 at", "is too old", "restart server 2 with"]);
    restart_as(NEW, &cluster, Node::Server(2));
    for mount in BUSY {
        tool(&cluster, "upgrade")
            .failed_with(&[&format!("mnt/{mount} is too old"), "nothing has been changed"]);
        load.without(mount, || restart_as(NEW, &cluster, Node::Client(mount)));
        load.await_progress(&BUSY);
    }
    tool(&cluster, "upgrade --check").failed_with(&[&format!("mnt/{COLD} is too old")]);
    restart_as(NEW, &cluster, Node::Client(COLD));
    tool(&cluster, "upgrade --check").succeeded();
    assert_eq!((stage(&cluster), stored_level(&cluster)), (Stage::at(OLD), OLD));

    tool(&cluster, "upgrade").succeeded();
    load.await_progress(&BUSY);
    assert_eq!((stage(&cluster), stored_level(&cluster)), (Stage::at(NEW), NEW));
    tool(&cluster, "upgrade").succeeded();
    load.check();
    tool(&cluster, "fsck").succeeded();
}

#[test]
fn old_nodes_that_an_upgrade_has_left_behind_change_nothing_and_say_why() {
    let cluster = old_cluster(2);
    let old_volume_file = fs::read(cluster.volume_file()).unwrap();
    fs::write(cluster.path(1, "file"), "before").unwrap();
    (0..6).for_each(|server| stop(&cluster, Node::Server(server)));
    revive(&cluster);
    restart_as(NEW, &cluster, Node::Client(0));
    assert_eq!(fs::read(cluster.path(1, "file")).unwrap(), b"before");
    stop(&cluster, Node::Server(5));
    tool(&cluster, "upgrade").failed_with(&["server 5 at", "mnt/1 is too old", "--force"]);
    tool(&cluster, "upgrade --force").succeeded();

    fs::write(cluster.path(0, "file"), "after").unwrap();
    fs::read(cluster.path(1, "file")).unwrap_err();
    fs::write(cluster.path(1, "file"), "by the old mount").unwrap_err();
    assert!(cluster.log(Node::Client(1)).contains("install a newer one"));

    // Server 5 has missed the upgrade, and learns of it from its peers.
    fs::write(cluster.volume_file(), old_volume_file).unwrap();
    dev_as(OLD, &cluster, "start --servers");
    eventually("the old server ends", || cluster.pid(Node::Server(5)).is_none());
    assert!(cluster.log(Node::Server(5)).lines().last().unwrap().contains("install a newer one"));
    dev_as(OLD, &cluster, "start --servers").failed_with(&["needs level", "install a newer one"]);

    revive(&cluster);
    restart_as(NEW, &cluster, Node::Client(1));
    assert_eq!(fs::read(cluster.path(1, "file")).unwrap(), b"after");
}
