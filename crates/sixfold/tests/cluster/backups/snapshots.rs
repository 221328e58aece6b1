//! Folders from different moments keep each snapshot that four of them have, and list no other.

use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::process::Command;

use super::open_telling;
use crate::support::{Cluster, Ran, eventually, noise};

const NAMES: [&str; 4] = ["deleted", "overwritten", "twice", "untouched"];

fn original(name: &str) -> Vec<u8> {
    noise(name.len() as u64, 50_000)
}

/// Copies all the servers' folders at one moment.
fn moment(cluster: &Cluster, name: &str) -> Vec<PathBuf> {
    cluster.tool("heal --wait 60").succeeded();
    cluster.tool("fsck").succeeded();
    cluster.dev("down").succeeded();
    let top = cluster.dir.join(name);
    Ran::new(Command::new("cp").arg("-a").arg(cluster.dir.join("server")).arg(&top)).succeeded();
    cluster.dev("up").succeeded();
    Vec::from_iter((0..fs::read_dir(&top).unwrap().count()).map(|it| top.join(format!("{it}/data"))))
}

/// Takes each server's folder from the moment that its digit names.
fn mix(moments: &[Vec<PathBuf>], digits: &str) -> Vec<PathBuf> {
    digits.bytes().enumerate().map(|(server, it)| moments[usize::from(it - b'0')][server].clone()).collect()
}

fn named_snapshots(mount: &Path) -> Vec<String> {
    let names = fs::read_dir(mount.join(".snapshots")).unwrap().map(|it| it.unwrap().file_name());
    let mut names = Vec::from_iter(names.map(|it| it.into_string().unwrap()));
    names.retain(|name| ["first", "second"].contains(&name.as_str()));
    names.sort();
    names
}

#[test]
fn folders_from_any_moments_spoil_no_snapshot_that_four_of_them_have() {
    let cluster = Cluster::up("--sets 1 --mounts 1");
    cluster.tool("snapshot schedule off").succeeded();
    let overwrite = |name, at| {
        File::options().write(true).open(cluster.path(0, name)).unwrap().write_all_at(&[1; 4096], at).unwrap()
    };
    NAMES.iter().for_each(|name| fs::write(cluster.path(0, name), original(name)).unwrap());
    cluster.tool("snapshot create first").succeeded();
    let mut moments = vec![moment(&cluster, "0")];
    fs::remove_file(cluster.path(0, "deleted")).unwrap();
    ["overwritten", "twice"].into_iter().for_each(|name| overwrite(name, 0));
    cluster.tool("snapshot create second").succeeded();
    moments.push(moment(&cluster, "1"));
    overwrite("twice", 8192);
    moments.push(moment(&cluster, "2"));
    cluster.tool("snapshot delete first").succeeded();
    moments.push(moment(&cluster, "3"));

    for (digits, snapshots) in [
        ("000222", &["first"][..]),
        ("001122", &["first", "second"]),
        ("000033", &["first"]),
        ("001133", &["first", "second"]),
        ("111222", &["first", "second"]),
        ("0122", &["first"]),
        ("000333", &[]),
    ] {
        let (_opened, mount, said) = open_telling(&cluster, &mix(&moments, digits));
        assert_eq!(named_snapshots(&mount), snapshots, "{digits}: {said}");
        assert!(!said.contains("\n/.snapshots/"), "{digits}: {said}");
        for (snapshot, name) in snapshots.iter().flat_map(|it| NAMES.map(|name| (*it, name))) {
            let mut expected = Some(original(name)).filter(|_| (snapshot, name) != ("second", "deleted"));
            if snapshot == "second" && name != "untouched" {
                expected.iter_mut().for_each(|bytes| bytes[..4096].fill(1));
            }
            let read = fs::read(mount.join(format!(".snapshots/{snapshot}/{name}")));
            assert!(read.ok() == expected, "{digits}: {snapshot}/{name}: {said}");
        }
    }
}

#[test]
fn a_snapshot_that_a_set_lacks_is_named() {
    let (cluster, [_, late]) = crate::restores::two_sets_with("--mounts 1");
    cluster.tool("snapshot schedule off").succeeded();
    fs::write(late.join("frame"), "text").unwrap();
    let before = moment(&cluster, "0");
    eventually("the snapshot is taken", || cluster.tool("snapshot create first").output.status.success());
    let moments = [before, moment(&cluster, "1")];
    let said = open_telling(&cluster, &mix(&moments, "111111000000")).2;
    assert!(said.contains("/.snapshots/first has files on set 1") && said.contains("not whole"), "{said}");
}
