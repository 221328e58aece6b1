//! After the restore of one set of two, the tree is mended and no file is lost.

use std::fs;
use std::os::unix::fs::{MetadataExt, PermissionsExt};
use std::path::{Path, PathBuf};
use std::process::Command;

use sixfold_protocol::{InodeId, SetId};

use crate::support::{Cluster, Ran};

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

#[test]
fn names_that_a_restore_brings_back_are_mended() {
    let (cluster, [new, old]) = two_sets();
    fs::create_dir(old.join("dir")).unwrap();
    ["file", "dir/file"].iter().for_each(|name| fs::write(old.join(name), "text").unwrap());
    back_up(&cluster);
    ["file", "dir"].iter().for_each(|name| fs::rename(old.join(name), new.join(name)).unwrap());
    restore(&cluster, &[1]);

    cluster.tool("fsck --repair").succeeded();
    assert!(!old.join("file").exists());
    assert_eq!(new.join("file").metadata().unwrap().nlink(), 1);
    assert_eq!([old, new].iter().filter(|dir| dir.join("dir/file").exists()).count(), 1);
}

#[test]
fn a_link_that_a_restore_leaves_uncounted_keeps_its_file() {
    let (cluster, [here, there]) = two_sets();
    fs::write(here.join("file"), "text").unwrap();
    back_up(&cluster);
    fs::hard_link(here.join("file"), there.join("link")).unwrap();
    restore(&cluster, &[0]);
    fs::remove_file(there.join("link")).unwrap();
    assert_eq!(here.join("file").metadata().unwrap().nlink(), 1);
}

#[test]
fn sets_that_go_back_together_need_no_repair() {
    let (cluster, [here, there]) = two_sets();
    fs::write(here.join("file"), "text").unwrap();
    back_up(&cluster);
    fs::rename(here.join("file"), there.join("file")).unwrap();
    restore(&cluster, &[0, 1]);
    cluster.tool("fsck").succeeded();
    fs::rename(here.join("file"), there.join("file")).unwrap();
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
    restore(&cluster, &[1]);
    cluster.tool("fsck --repair").succeeded();
    assert_eq!((deal.exists(), here.join("shot").exists()), (false, true));
}
