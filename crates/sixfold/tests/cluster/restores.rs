//! After the restore of one set of two, no name is removed until the tree has been mended.

use std::fs;
use std::io::ErrorKind;
use std::os::unix::fs::{MetadataExt, PermissionsExt};
use std::path::{Path, PathBuf};
use std::process::Command;

use rustix::process::Signal;
use sixfold_cluster::{Connection, Options};
use sixfold_fs::ops::{TallyStep, UpdateTally};
use sixfold_fs::{Error, Tally};
use sixfold_protocol::access::Role;
use sixfold_protocol::timing::OPEN_REF_LEASE;
use sixfold_protocol::{InodeId, SetId};

use crate::support::{Cluster, Node, Ran, eventually};

/// A cluster with a directory on each of its two sets.
fn two_sets() -> (Cluster, [PathBuf; 2]) {
    two_sets_with("--mounts 1")
}

fn two_sets_with(flags: &str) -> (Cluster, [PathBuf; 2]) {
    let cluster = Cluster::up(&format!("--sets 2 {flags}"));
    let dirs = [0, 1].map(|set| make_dir(&cluster.path(0, ""), set));
    (cluster, dirs)
}

fn make_dir(parent: &Path, set: u16) -> PathBuf {
    let is_in_set = |dir: &PathBuf| {
        fs::create_dir(dir).is_ok() && InodeId(dir.metadata().unwrap().ino()).set() == SetId(set)
    };
    (0..1000).map(|count| parent.join(count.to_string())).find(is_in_set).unwrap()
}

fn back_up(cluster: &Cluster) {
    cluster.dev("down").succeeded();
    for folder in (0..12).map(|server| cluster.data(server)) {
        Ran::new(Command::new("cp").arg("-a").args([&folder, &folder.with_extension("backup")])).succeeded();
    }
    cluster.dev("up").succeeded();
}

fn restore(cluster: &Cluster, sets: &[usize]) {
    cluster.dev("down").succeeded();
    for folder in sets.iter().flat_map(|set| 6 * set..6 * set + 6).map(|server| cluster.data(server)) {
        fs::remove_dir_all(&folder).unwrap();
        fs::rename(folder.with_extension("backup"), folder).unwrap();
    }
    cluster.dev("up").succeeded();
}

fn update_tally(cluster: &Cluster, set: u16, step: TallyStep) -> Result<Tally, Error> {
    let connection = Connection::open(&cluster.access(Role::Client), Options::default()).unwrap();
    let (client, update) =
        (connection.client().clone(), UpdateTally { peer: SetId(1 - set), step, theirs: Tally::default() });
    let tally = connection.block_on(async move { client.apply(InodeId::counter(SetId(set)), update).await });
    connection.close();
    tally
}

fn await_tallies(cluster: &Cluster) {
    let has_heard = |set| update_tally(cluster, set, TallyStep::Look).is_ok_and(|tally| tally.heard > 0);
    eventually("each set has heard of the change", || has_heard(0) && has_heard(1));
}

/// A mount waits only so long for its first look at the tallies, so a file that does not matter goes first.
fn await_removals(cluster: &Cluster, are_refused: bool) {
    eventually("the mount has heeded the tallies", || {
        fs::write(cluster.path(0, "probe"), "").unwrap();
        fs::remove_file(cluster.path(0, "probe")).is_err() == are_refused
    });
}

#[test]
fn names_that_a_restore_brings_back_cannot_be_removed_until_they_are_mended() {
    let (cluster, [new, old]) = two_sets();
    fs::create_dir(old.join("dir")).unwrap();
    ["file", "dir/file"].iter().for_each(|name| fs::write(old.join(name), "text").unwrap());
    back_up(&cluster);
    ["file", "dir"].iter().for_each(|name| fs::rename(old.join(name), new.join(name)).unwrap());
    await_tallies(&cluster);
    restore(&cluster, &[1]);

    await_removals(&cluster, true);
    // A change across the sets must not wipe out the sign of the restore.
    fs::hard_link(old.join("file"), new.join("link")).unwrap();
    cluster.tool("fsck").failed_with(&["set 1 has gone back in time and set 0 has not"]);
    let refusals = [
        fs::remove_file(old.join("file")),
        fs::remove_dir_all(old.join("dir")),
        fs::rename(cluster.path(0, "probe"), new.join("file")),
    ];
    assert_eq!(refusals.map(|it| it.unwrap_err().kind()), [ErrorKind::PermissionDenied; 3]);
    assert_eq!(update_tally(&cluster, 1, TallyStep::Resume), Err(Error::NotPermitted));

    cluster.tool("fsck --repair").succeeded();
    await_removals(&cluster, false);
    [old.join("file"), new.join("link")].iter().for_each(|name| fs::remove_file(name).unwrap());
    assert_eq!(new.join("file").metadata().unwrap().nlink(), 1);
    assert_eq!([old, new].iter().filter(|dir| dir.join("dir/file").exists()).count(), 1);
}

#[test]
fn a_link_that_a_restore_leaves_uncounted_keeps_its_file() {
    let (cluster, [here, there]) = two_sets();
    fs::write(here.join("file"), "text").unwrap();
    back_up(&cluster);
    fs::hard_link(here.join("file"), there.join("link")).unwrap();
    await_tallies(&cluster);
    restore(&cluster, &[0]);
    await_removals(&cluster, true);
    assert_eq!(fs::remove_file(there.join("link")).unwrap_err().kind(), ErrorKind::PermissionDenied);
}

#[test]
fn sets_that_go_back_together_need_no_repair() {
    let (cluster, [here, there]) = two_sets();
    fs::write(here.join("file"), "text").unwrap();
    back_up(&cluster);
    fs::rename(here.join("file"), there.join("file")).unwrap();
    await_tallies(&cluster);
    restore(&cluster, &[0, 1]);
    cluster.tool("fsck").succeeded();
    fs::rename(here.join("file"), there.join("file")).unwrap();
    await_tallies(&cluster);
    fs::remove_file(there.join("file")).unwrap();
}

#[test]
fn a_directory_that_a_restore_has_taken_may_have_been_private_and_one_that_was_deleted_hides_nothing() {
    let (cluster, [here, there]) = two_sets();
    let (deal, deleted) = (make_dir(&there, 0), make_dir(&there, 0));
    let staging = make_dir(&deleted, 1);
    let shot = make_dir(&staging, 1);
    back_up(&cluster);
    let vault = make_dir(&here, 1);
    fs::set_permissions(&vault, PermissionsExt::from_mode(0o700)).unwrap();
    fs::rename(&deal, make_dir(&vault, 0).join("deal")).unwrap();
    fs::rename(shot, here.join("shot")).unwrap();
    fs::remove_dir_all(deleted).unwrap();
    await_tallies(&cluster);
    restore(&cluster, &[1]);
    // Names that lead nowhere are left, so the volume is not clean.
    cluster.tool("fsck --repair").failed_with(&["dangling-name"]);
    assert_eq!((deal.exists(), here.join("shot").exists()), (false, true));
}

#[test]
fn a_mount_learns_of_the_repair_before_it_next_removes_a_name() {
    let (cluster, [here, there]) = two_sets();
    fs::write(there.join("file"), "text").unwrap();
    fs::write(here.join("spare"), "").unwrap();
    back_up(&cluster);
    fs::hard_link(there.join("file"), here.join("link")).unwrap();
    await_tallies(&cluster);
    restore(&cluster, &[1]);
    await_removals(&cluster, true);
    cluster.tool("fsck --repair").succeeded();
    eventually("the mount has learnt of it", || cluster.log(Node::Client(0)).contains("agree again"));
    cluster.kill([6, 7].map(Node::Server));
    assert_ne!(fs::remove_file(here.join("spare")).map_err(|it| it.kind()), Err(ErrorKind::PermissionDenied));
}

#[test]
fn a_mount_that_has_slept_through_a_backup_and_its_restore_compares_the_sets_again() {
    let (cluster, [here, there]) = two_sets_with("--mounts 2");
    let on_mount_1 = |dir: &PathBuf| cluster.path(1, dir.file_name().unwrap().to_str().unwrap());
    let with_set_1_stopped = |change: &dyn Fn(PathBuf)| {
        cluster.kill((6..12).map(Node::Server));
        (6..12).for_each(|server| change(cluster.data(server)));
        cluster.dev("start --servers").succeeded();
    };
    fs::write(there.join("file"), "text").unwrap();
    await_removals(&cluster, false);
    cluster.pause(Node::Client(0));
    std::thread::sleep(OPEN_REF_LEASE);
    with_set_1_stopped(&|folder| {
        Ran::new(Command::new("cp").arg("-a").args([&folder, &folder.with_extension("backup")])).succeeded();
    });
    cluster.crash_and_remount(1);
    fs::rename(on_mount_1(&there).join("file"), on_mount_1(&here).join("file")).unwrap();
    await_tallies(&cluster);
    with_set_1_stopped(&|folder| {
        fs::remove_dir_all(&folder).unwrap();
        fs::rename(folder.with_extension("backup"), folder).unwrap();
    });
    cluster.signal(Node::Client(0), Signal::CONT);
    await_removals(&cluster, true);
}
