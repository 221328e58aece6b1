//! A revocation or an eviction that has reported success holds, and no credential can pass for another.

use std::collections::HashSet;
use std::fs;
use std::process::Command;

use rustix::process::Signal;
use sixfold_cluster::{Access, Connection, Credential, Options, Volume};
use sixfold_protocol::ServerId;

use crate::support::{Cluster, Node, Ran};

fn in_folder(cluster: &Cluster, script: &str) {
    Ran::new(Command::new("sh").args(["-ec", script]).current_dir(&cluster.dir)).succeeded();
}

fn holder_of(cluster: &Cluster, name: &str) -> Access {
    let volume = Volume::load(&cluster.volume_file()).unwrap();
    Access::new(volume, Credential::load(&cluster.credential(name)).unwrap()).unwrap()
}

fn evict_first_mount(cluster: &Cluster) {
    let (host, pid) =
        (fs::read_to_string("/proc/sys/kernel/hostname").unwrap(), cluster.pid(Node::Client(0)));
    cluster.tool(&format!("evict {}:{}", host.trim(), pid.unwrap().as_raw_nonzero())).succeeded();
}

fn is_served(holder: &Access) -> bool {
    (0..6).any(|server| holder.offer(ServerId(server)).is_ok())
}

#[test]
fn a_first_credential_is_revoked_although_its_file_has_been_moved_away() {
    let cluster = Cluster::up("--sets 1 --mounts 0");
    let first = holder_of(&cluster, "client");
    fs::remove_file(cluster.credential("client")).unwrap();
    cluster.tool("credential issue client").succeeded();
    cluster.tool("credential revoke client").succeeded();
    assert!(!is_served(&first));
}

#[test]
fn a_restored_folder_revokes_what_has_been_issued_since_its_backup() {
    let cluster = Cluster::up("--sets 1 --mounts 0");
    cluster.tool("credential issue farm").succeeded();
    in_folder(&cluster, "mkdir backup; cp -a volume.toml credentials backup");
    for command in ["revoke farm", "issue farm", "issue review", "issue other"] {
        cluster.tool(&format!("credential {command}")).succeeded();
    }
    let [farm, review, other] = ["farm", "review", "other"].map(|name| holder_of(&cluster, name));
    in_folder(&cluster, "rm -r credentials; cp -a backup/* .");
    assert!(cluster.tool("credential list").succeeded().contains("review (good, but not in this folder)"));
    cluster.tool("credential revoke farm").succeeded();
    assert!(!is_served(&farm));
    cluster.tool("credential revoke review").succeeded();
    assert!(!is_served(&review) && is_served(&other));
}

#[test]
fn a_credential_whose_file_has_been_renamed_goes_by_its_new_name() {
    let cluster = Cluster::up("--sets 1 --mounts 0");
    cluster.tool("credential issue farm").succeeded();
    fs::rename(cluster.credential("farm"), cluster.credential("old")).unwrap();
    cluster.tool("credential issue farm").succeeded();
    cluster.tool("credential revoke farm").succeeded();
    assert_eq!(["farm", "old"].map(|name| is_served(&holder_of(&cluster, name))), [false, true]);
}

/// The mount's connections end before it is evicted, so it is told nothing until it runs again.
#[test]
fn an_evicted_mount_that_has_heard_nothing_stays_out_after_restarts_and_new_disks() {
    let cluster = Cluster::up("--sets 1 --mounts 2");
    fs::write(cluster.path(0, "file"), "before").unwrap();
    let start = || {
        cluster.dev("start --servers").succeeded();
        cluster.tool("heal --wait 120").succeeded();
    };
    cluster.pause(Node::Client(0));
    // Server 5 must still know the mount's name, and its own pause does not count as the mount's silence.
    cluster.pause(Node::Server(5));
    cluster.kill((0..5).map(Node::Server));
    cluster.dev("start --servers").succeeded();
    fs::write(cluster.path(1, "other"), "the five are serving").unwrap();
    cluster.signal(Node::Server(5), Signal::CONT);
    evict_first_mount(&cluster);

    cluster.kill((0..6).map(Node::Server));
    start();
    for server in 0..5 {
        cluster.kill([Node::Server(server)]);
        fs::remove_dir_all(cluster.data(server)).unwrap();
        start();
    }
    cluster.signal(Node::Client(0), Signal::CONT);
    fs::write(cluster.path(0, "file"), "after").unwrap_err();
    assert!(cluster.log(Node::Client(0)).contains("an administrator has evicted it"));
    assert_eq!(fs::read_to_string(cluster.path(1, "file")).unwrap(), "before");
}

/// At random, 2,000 would leave each further one a chance of 3% to share its 16 bits.
#[test]
fn no_credential_is_issued_with_the_client_ids_of_another() {
    let place = Cluster::planned();
    let addresses = Vec::from_iter((1..=6).map(|port| format!("{}:{port}", place.host)));
    place.tool(&format!("volume create {}", addresses.join(" "))).succeeded();
    let volume = Volume::load(&place.volume_file()).unwrap();
    let authority = sixfold_cluster::Authority::load(volume.id(), &place.credential("authority")).unwrap();
    let first_client = |name: &str| holder_of(&place, name).principal().client_id(0);
    let mut taken = HashSet::new();
    for name in (0..2000).map(|number| format!("old-{number}")) {
        let text = authority.issue(sixfold_protocol::access::Role::Client);
        sixfold_cluster::replace_file(&place.credential(&name), &text, 0o600).unwrap();
        taken.insert(first_client(&name));
    }
    for name in (0..100).map(|number| format!("new-{number}")) {
        place.tool(&format!("credential issue {name}")).succeeded();
        assert!(taken.insert(first_client(&name)), "{name} can end another credential's sessions");
    }
}

#[test]
fn an_edit_of_the_volume_file_is_handed_to_no_server() {
    let cluster = Cluster::up("--sets 1 --mounts 0");
    let text = fs::read_to_string(cluster.volume_file()).unwrap();
    fs::write(cluster.volume_file(), text.replace(":27405", ":27406")).unwrap();
    for command in ["volume show", "credential issue farm", "credential revoke client"] {
        cluster.tool(command).failed_with(&["has been edited"]);
    }
    fs::write(cluster.volume_file(), text).unwrap();
    assert_eq!(cluster.tool("volume show").succeeded().matches("has version 1").count(), 6);
}

#[test]
fn a_mount_with_an_open_file_can_be_evicted_while_two_servers_are_down() {
    let cluster = Cluster::up("--sets 1 --mounts 1");
    let _open = fs::File::create(cluster.path(0, "file")).unwrap();
    cluster.kill([4, 5].map(Node::Server));
    evict_first_mount(&cluster);
    fs::read(cluster.path(0, "file")).unwrap_err();
}

#[test]
fn a_server_whose_kept_description_is_damaged_takes_its_peers() {
    let cluster = Cluster::up("--sets 1 --mounts 0");
    let (installed, thief) = (fs::read(cluster.volume_file()).unwrap(), holder_of(&cluster, "client"));
    cluster.tool("credential revoke client").succeeded();
    cluster.kill([Node::Server(3)]);
    let (kept, id) = (cluster.data(3).join("sixfold-volume.toml"), thief.principal().credential);
    let damaged = fs::read_to_string(&kept).unwrap().replace(&id.to_string(), &format!("{:016x}", id.0 ^ 1));
    fs::write(kept, damaged).and_then(|()| fs::write(cluster.volume_file(), installed)).unwrap();
    cluster.dev("start --servers").succeeded();
    cluster.tool("heal --wait 60").succeeded();
    assert!(!is_served(&thief));
}

#[test]
#[ignore = "known issue: restored-set-forgets-revocations"]
fn a_restored_set_serves_no_revoked_credential_while_the_other_sets_are_down() {
    let cluster = Cluster::up("--sets 2 --mounts 0");
    let thief = holder_of(&cluster, "client");
    cluster.dev("down").succeeded();
    in_folder(&cluster, "mkdir backup; cp -a volume.toml server/[0-5] backup");
    cluster.dev("start --servers").succeeded();
    cluster.tool("heal --wait 120").succeeded();
    cluster.tool("credential revoke client").succeeded();
    cluster.kill((0..6).map(Node::Server));
    (6..12).for_each(|server| cluster.pause(Node::Server(server)));
    in_folder(&cluster, "rm -r server/[0-5]; mv backup/[0-5] server; mv backup/volume.toml .");
    cluster.dev("start --servers").succeeded();
    let reads = |_| Connection::open(&thief, Options::default()).is_ok();
    let has_read = (0..6).any(reads);
    cluster.kill((6..12).map(Node::Server));
    assert!(!has_read, "the revoked credential has read the top directory");
}
