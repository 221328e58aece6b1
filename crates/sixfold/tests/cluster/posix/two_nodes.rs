//! Programs that have opened one file by different names see the same size and the same pages.

use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::path::Path;

use rustix::fs::{FallocateFlags, copy_file_range, fallocate};
use rustix::io::ioctl_fionread;

use super::mappings::{contents, map, shared_file};
use super::programs::{ADD_TAKE, Sqlite};
use super::stale_ends::BlindMount;
use super::{may_switch_user, shell, together};
use crate::support::Cluster;

/// Opens `file` on `mount` before and after another machine has given it that name.
fn open_twice(cluster: &Cluster, mount: &Path) -> [File; 2] {
    [("file", "old"), ("old", "file")].map(|(from, to)| {
        fs::rename(cluster.path(1, from), cluster.path(1, to)).unwrap();
        File::options().read(true).write(true).open(mount.join(to)).unwrap()
    })
}

#[test]
fn a_change_by_a_files_new_name_reaches_those_who_opened_it_by_the_old() {
    if !may_switch_user() {
        return;
    }
    let (cluster, ..) = shared_file(b"aaa");
    let blind = BlindMount::new(&cluster);
    let [old, new] = open_twice(&cluster, &blind.0);
    let [mut by_old, mut by_new] = [&old, &new].map(map);
    assert_eq!(by_old[0], b'a');
    by_new[0] = b'B';
    by_new.flush().unwrap();
    by_old[0] = b'a';
    by_old.flush().unwrap();
    assert_eq!(contents(&cluster), b"aaa", "the store was dropped");

    let size = || ioctl_fionread(&old).unwrap();
    new.write_all_at(b"more", 3).unwrap();
    assert_eq!(size(), 7);
    copy_file_range(&new, Some(&mut 0), &new, Some(&mut 7), 2).unwrap();
    assert_eq!(size(), 9);
    fallocate(&new, FallocateFlags::empty(), 0, 20).unwrap();
    assert_eq!(size(), 20);
    new.set_len(1).unwrap();
    assert_eq!(size(), 1);
}

#[test]
fn stores_and_writes_by_two_names_at_once_are_all_kept() {
    if !may_switch_user() {
        return;
    }
    const ROUNDS: usize = 50;
    let (cluster, ..) = shared_file(&[0; 4 * ROUNDS]);
    let blind = BlindMount::new(&cluster);
    let files = open_twice(&cluster, &blind.0);
    together(4, |index| {
        let (file, mut map) = (&files[index % 2], map(&files[index % 2]));
        for offset in index * ROUNDS..(index + 1) * ROUNDS {
            if index < 2 {
                map[offset] = 1;
                map.flush().unwrap();
            } else {
                file.write_all_at(&[1], offset as u64).unwrap();
            }
        }
    });
    assert_eq!(contents(&cluster), [1; 4 * ROUNDS]);
}

#[test]
fn sqlite_in_wal_mode_loses_no_commit_when_it_is_opened_by_another_path() {
    if !may_switch_user() {
        return;
    }
    let cluster = Cluster::up("--sets 1");
    let blind = BlindMount::new(&cluster);
    fs::create_dir(blind.0.join("old")).unwrap();
    let mut first = Sqlite::open_in(&blind.0.join("old"));
    first.run("pragma journal_mode = wal; create table takes (number);");
    shell(&blind.0, "ls -l old");
    shell(&cluster.path(1, ""), "mv old new; cp -al new linked");
    let mut programs = [first, Sqlite::open_in(&blind.0.join("new"))];
    for count in 1..=10 {
        assert_eq!(programs[count % 2].run(ADD_TAKE), count.to_string());
    }
    assert_eq!(Sqlite::open_in(&blind.0.join("linked")).run(ADD_TAKE), "11");
    assert_eq!(programs[0].run(ADD_TAKE), "12");
}
