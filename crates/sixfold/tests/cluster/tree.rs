//! What one mount writes, any other reads, whatever has happened to the servers since.

use std::collections::BTreeMap;
use std::fs::{self, File, Permissions};
use std::os::unix::fs::{MetadataExt, PermissionsExt, symlink};
use std::path::{Path, PathBuf};
use std::process::Command;

use crate::support::{Cluster, Node, Ran, noise};

/// Either side of a fragment, a stripe and the largest single write.
const SIZES: [usize; 12] =
    [0, 1, 1023, 1024, 1025, 4095, 4096, 4097, 70_001, 1 << 20, (1 << 20) + 1, 3_333_333];

/// Makes a tree on the local disk, and copies it in through mount 0.
pub(crate) fn copy_tree_in(cluster: &Cluster) {
    let original = cluster.dir.join("original");
    for shot in 0..SIZES.len() {
        let dir = original.join(format!("show/scene {}/shot-{shot}", shot % 3));
        fs::create_dir_all(dir.join("empty")).unwrap();
        for (index, &size) in SIZES[..=shot].iter().enumerate() {
            let file = dir.join(format!("främe.{index}"));
            fs::write(&file, noise((100 * shot + index) as u64, size)).unwrap();
            fs::set_permissions(&file, Permissions::from_mode(0o600 + index as u32)).unwrap();
        }
        symlink("främe.0", dir.join("first")).unwrap();
    }
    (0..700).for_each(|index| drop(File::create(original.join(format!("show/take-{index}"))).unwrap()));
    Ran::new(Command::new("cp").arg("-a").arg(original).arg(cluster.path(0, "tree"))).succeeded();
}

/// Each path's mode, time of last change, and contents.
pub(crate) fn describe(root: &Path) -> BTreeMap<PathBuf, (u32, i64, i64, Vec<u8>)> {
    let (mut found, mut unvisited) = (BTreeMap::new(), vec![root.to_owned()]);
    while let Some(path) = unvisited.pop() {
        let facts = path.symlink_metadata().unwrap_or_else(|error| panic!("{}: {error}", path.display()));
        let contents = if facts.is_dir() {
            unvisited.extend(path.read_dir().unwrap().map(|entry| entry.unwrap().path()));
            Vec::new()
        } else if facts.is_symlink() {
            path.read_link().unwrap().into_os_string().into_encoded_bytes()
        } else {
            fs::read(&path).unwrap_or_else(|error| panic!("{}: {error}", path.display()))
        };
        let name = path.strip_prefix(root).unwrap().to_owned();
        let earlier = found.insert(name, (facts.mode(), facts.mtime(), facts.mtime_nsec(), contents));
        assert!(earlier.is_none(), "{} is listed twice", path.display());
    }
    found
}

#[track_caller]
fn assert_tree_is_whole(cluster: &Cluster, mount: usize) {
    let (original, copy) = (describe(&cluster.dir.join("original")), describe(&cluster.path(mount, "tree")));
    let differing: Vec<_> = original
        .keys()
        .chain(copy.keys())
        .filter(|&path| original.get(path) != copy.get(path))
        .take(10)
        .collect();
    assert!(differing.is_empty(), "through mount {mount}, these differ: {differing:?}");
}

#[test]
fn a_tree_reads_back_through_another_mount_and_after_a_restart() {
    let cluster = Cluster::up("");
    copy_tree_in(&cluster);
    assert_tree_is_whole(&cluster, 1);

    cluster.dev("down").succeeded();
    assert!(!cluster.path(1, "tree").exists());
    cluster.dev("up").succeeded();
    assert_tree_is_whole(&cluster, 1);
}

#[test]
fn a_tree_survives_the_death_of_every_process() {
    let cluster = Cluster::up("");
    copy_tree_in(&cluster);
    cluster.kill((0..12).map(Node::Server).chain((0..2).map(Node::Client)));
    cluster.dev("up").succeeded();
    assert_tree_is_whole(&cluster, 1);
}

#[test]
fn with_two_servers_of_each_set_down_reads_work_and_writes_are_refused() {
    let cluster = Cluster::up("");
    copy_tree_in(&cluster);
    cluster.tool("heal --wait 120").succeeded();
    cluster.kill([0, 3, 7, 8].map(Node::Server));
    assert_tree_is_whole(&cluster, 1);

    fs::write(cluster.path(1, "tree/show/take-0"), "refused").unwrap_err();
    fs::create_dir(cluster.path(1, "tree/refused")).unwrap_err();
    assert!(cluster.log(Node::Client(1)).contains("a change needs 5 of its 6 servers"));
    cluster.crash_and_remount(0);
    assert_tree_is_whole(&cluster, 0);
}

#[test]
fn servers_that_missed_a_tree_or_lost_their_disks_heal_well_enough_to_serve_it() {
    let cluster = Cluster::up("");
    cluster.kill([1, 6].map(Node::Server));
    fs::remove_dir_all(cluster.data(6)).unwrap();
    copy_tree_in(&cluster);
    assert_tree_is_whole(&cluster, 1);

    cluster.dev("start --servers").succeeded();
    cluster.tool("heal --wait 120").succeeded();
    cluster.kill([2, 5, 9, 10].map(Node::Server));
    cluster.crash_and_remount(1);
    assert_tree_is_whole(&cluster, 1);
}

#[test]
fn a_large_file_takes_about_one_and_a_half_times_its_size() {
    const SIZE: usize = 256 << 20;
    let cluster = Cluster::up("--sets 1 --mounts 1");
    let used = || {
        cluster.dev("down").succeeded();
        [&["-s", "-B1"][..], &["-s", "-B1", "--exclude=wal-?"]].map(|flags| {
            let line = Ran::new(Command::new("du").args(flags).arg(cluster.dir.join("server"))).succeeded();
            line.split('\t').next().unwrap().parse::<f64>().unwrap()
        })
    };
    let before = used();
    cluster.dev("up").succeeded();
    fs::write(cluster.path(0, "large"), noise(1, SIZE)).unwrap();
    cluster.tool("heal --wait 120").succeeded();
    let after = used();
    let [with_wal, ratio] = [0, 1].map(|measure| (after[measure] - before[measure]) / SIZE as f64);
    assert!((1.4..1.7).contains(&ratio), "it takes {ratio} times its size");
    // The ring, one more copy of the data, has passed through the WAL. Its files keep their length, up to a fixed limit.
    assert!(with_wal - 1.0 < 1.7, "with the WAL it takes {with_wal} times its size");
}
