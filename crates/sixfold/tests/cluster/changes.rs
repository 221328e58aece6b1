//! A volume is set up as the guide says, and changes while it is in use.

use std::fs;
use std::path::Path;

use sixfold_net::Volume;
use sixfold_proto::access::Role;

use crate::support::{Cluster, Node, PROGRAM, Ran, eventually, sixfold, unshare};

#[test]
fn the_deployment_guide_works_as_written_and_no_client_sees_an_error() {
    let (place, here) = (Cluster::planned(), Path::new(env!("CARGO_MANIFEST_DIR")));
    let mut command = unshare("--mount --net --pid --mount-proc --kill-child timeout 800");
    command.arg(here.join("tests/cluster/guide.sh")).arg(here.join("../..")).arg(PROGRAM).arg(&place.dir);
    println!("{}", Ran::new(&mut command).succeeded());
}

#[test]
fn servers_of_a_set_that_share_a_host_are_warned_of() {
    let place = Cluster::planned();
    let create = || place.tool("volume create a b c d:1 d:2 e g h i d j k");
    let warnings = String::from_utf8(create().output.stderr).unwrap();
    assert_eq!(warnings.lines().count(), 1, "{warnings}");
    assert!(warnings.contains("servers 3, 4 share the host d"), "{warnings}");

    let before = fs::read(place.credential("authority")).unwrap();
    create().failed_with(&["exists already"]);
    assert_eq!(fs::read(place.credential("authority")).unwrap(), before);
}

#[test]
fn a_change_that_would_hurt_clients_is_refused() {
    let cluster = Cluster::up("--sets 1 --mounts 1");
    cluster.tool("volume replace 2 elsewhere").failed_with(&["server 2 is still running"]);
    let absent: Vec<_> = (1..=6).map(|port| format!("{}:{port}", cluster.host)).collect();
    cluster.tool(&format!("volume add-set {}", absent.join(" "))).succeeded();
    cluster.tool("volume open").failed_with(&["server 6 is not ready"]);
    (0..50).for_each(|name| fs::write(cluster.path(0, &name.to_string()), "text").unwrap());
}

#[test]
fn a_set_that_was_away_hears_of_a_change_and_remembers_it() {
    let cluster = Cluster::up("--sets 2 --mounts 0");
    let old = fs::read(cluster.volume_file()).unwrap();
    cluster.kill((6..12).map(Node::Server));
    cluster.tool("credential revoke client").failed_with(&["too few servers of set 1"]);
    fs::write(cluster.volume_file(), old).unwrap();
    cluster.dev("start --servers").succeeded();
    let kept = |server| Volume::load(&cluster.data(server).join("sixfold-volume.toml"));
    eventually("set 1 hears", || (6..12).all(|server| kept(server).is_ok()));

    cluster.dev("down").succeeded();
    cluster.dev("start --servers").succeeded();
    let line = format!(
        "mount --server {} --credential {{}} /nowhere",
        cluster.access(Role::Admin).volume().addresses()[7]
    );
    sixfold(&line, &[&cluster.credential("client")]).failed_with(&["is revoked"]);
}
