//! A backup is called whole only if all its data can be read, wherever that lies.

use std::fs::{self, File};
use std::os::unix::fs::{FileExt, MetadataExt, symlink};
use std::path::{Path, PathBuf};
use std::process::Command;

use super::open_telling;
use crate::support::{Cluster, Ran, eventually, noise};

const FILES: [&str; 3] = ["stays", "deleted", "in-snapshot"];
const FILE_BYTES: usize = 2 << 20;

fn bytes_of(name: &str) -> Vec<u8> {
    noise(name.len() as u64, FILE_BYTES)
}

fn segments(folder: &Path) -> Vec<PathBuf> {
    let mut find = Command::new("find");
    // The index's files come and go meanwhile, so it may fail.
    let found = find.arg(folder).args(["-name", "extents-*"]).output().unwrap().stdout;
    String::from_utf8(found).unwrap().lines().map(PathBuf::from).collect()
}

/// Waits until each server's `part` has about so many files' fragments.
fn await_files_in(cluster: &Cluster, part: &str, files: usize) {
    eventually(&format!("{part} has {files} files"), || {
        (0..6).all(|server| {
            let segments = segments(&cluster.data(server).with_file_name(part));
            let blocks: u64 = segments.iter().flat_map(|it| it.metadata()).map(|it| it.blocks()).sum();
            (blocks as usize * 512 + FILE_BYTES / 8) / (FILE_BYTES / 4) == files
        })
    });
}

/// Copies that part of each stopped server.
fn copy(cluster: &Cluster, part: &str, name: &str, flags: &[&str]) -> Vec<PathBuf> {
    Vec::from_iter((0..6).map(|server| {
        let (from, to) =
            (cluster.data(server).with_file_name(part), cluster.dir.join(format!("{name}-{server}")));
        fs::create_dir(&to).unwrap();
        Ran::new(Command::new("cp").arg("-a").args(flags).arg(from).arg(&to)).succeeded();
        to.join(part)
    }))
}

/// The files must be named if, and only if, they are `lost`. The others must read rightly.
#[track_caller]
fn check(cluster: &Cluster, folders: &[PathBuf], drives: &[PathBuf], lost: &[&str]) {
    for (server, folder) in folders.iter().enumerate() {
        _ = fs::remove_file(folder.with_file_name("drives"));
        drives.get(server).inspect(|drives| symlink(drives, folder.with_file_name("drives")).unwrap());
    }
    let (_opened, mount, said) = open_telling(cluster, folders);
    assert_eq!(said.contains("not whole"), !lost.is_empty(), "{said}");
    for name in FILES {
        let path = if name == "in-snapshot" { format!(".snapshots/night/{name}") } else { name.into() };
        assert_eq!(said.contains(&format!("\n/{path} (inode")), lost.contains(&name), "{name}: {said}");
        assert!(lost.contains(&name) || fs::read(mount.join(path)).unwrap() == bytes_of(name));
    }
}

#[test]
fn drives_that_are_absent_older_or_newer_cost_just_the_files_that_are_named() {
    let cluster = Cluster::up("--sets 1 --mounts 1 --drives 1");
    cluster.tool("snapshot schedule off").succeeded();
    fs::write(cluster.path(0, "in-snapshot"), bytes_of("in-snapshot")).unwrap();
    cluster.tool("snapshot create night").succeeded();
    let older = copy(&cluster, "drives", "older", &[]);
    FILES[..2].iter().for_each(|name| fs::write(cluster.path(0, name), bytes_of(name)).unwrap());
    fs::remove_file(cluster.path(0, "in-snapshot")).unwrap();
    // A restart spares the files their rest on flash.
    ["down", "up"].iter().for_each(|step| drop(cluster.dev(step).succeeded()));
    await_files_in(&cluster, "data", 0);
    cluster.dev("down").succeeded();
    let [folders, right] = ["data", "drives"].map(|part| copy(&cluster, part, part, &[]));
    cluster.dev("up").succeeded();
    fs::remove_file(cluster.path(0, "deleted")).unwrap();
    cluster.tool("snapshot delete night").succeeded();
    await_files_in(&cluster, "drives", 1);
    cluster.dev("down").succeeded();
    let newer = copy(&cluster, "drives", "newer", &["--sparse=never"]);

    check(&cluster, &folders, &[], &FILES);
    check(&cluster, &folders, &right[..3], &FILES);
    check(&cluster, &folders, &newer, &FILES[1..]);
    check(&cluster, &folders, &[&older[..3], &right[3..]].concat(), &FILES);
    check(&cluster, &folders, &[&older[..1], &right[1..5], &newer[5..]].concat(), &[]);
}

#[test]
fn a_stripe_that_has_rotted_in_three_folders_is_found() {
    let cluster = Cluster::up("--sets 1 --mounts 1");
    fs::write(cluster.path(0, "frame"), bytes_of("frame")).unwrap();
    // A start moves all that is in the WAL to the index.
    ["down", "up", "down"].iter().for_each(|step| drop(cluster.dev(step).succeeded()));
    let folders = Vec::from_iter((0..6).map(|server| cluster.data(server)));
    for (server, folder) in folders.iter().enumerate().take(3) {
        for segment in segments(folder) {
            File::options().write(true).open(segment).unwrap().write_all_at(&[7; 65536], 100_000).unwrap();
        }
        let said = open_telling(&cluster, &folders).2;
        assert_eq!(said.contains("\n/frame (inode") && said.contains("not whole"), server == 2, "{said}");
    }
}
