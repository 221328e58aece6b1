//! A volume that release 0.3.0 made, with two drives for each server, snapshots, a quota, a seal and write-behind.
//!
//! `holes/cut` had a byte in every other stripe, and was truncated and made long again. A checkpoint deleted as many of its rows as
//! one may, while the snapshot `second` was taken and the file was written to. The servers were killed as the next was due.
//! To keep the archive small, the ends of the WAL files, which only earlier runs had written, have been zeroed.

use std::fs::{self, File};
use std::io::ErrorKind;
use std::os::unix::fs::FileExt;
use std::path::Path;

use super::{open_store, pattern, row_kinds, unpack};
use crate::backups::Opened;
use crate::support::{BASE_PORT, Node, sixfold};

const NAME: &str = "11-features";
/// How many bytes `holes/cut` had, and the distance between them.
const MARKS: u64 = 100_300;
const STEP: u64 = 8192;
const LATER_AT: u64 = 100_200 * STEP + 1;

fn shifted(length: usize, by: usize) -> Vec<u8> {
    pattern(length + by).split_off(by)
}

fn check_all(mount: &Path) {
    for (top, moment) in [(".snapshots/first", 1), (".snapshots/second", 2), ("", 3)] {
        let read = |name| fs::read(mount.join(top).join(name)).ok();
        let (mut large, mut log) = (pattern(600_000), shifted(20_000, 3));
        if moment > 1 {
            large[70_000..][..5].copy_from_slice(b"patch");
        }
        if moment > 2 {
            log.extend(b"more");
        }
        assert!(read("show/large") == Some(large) && read("behind/log") == Some(log), "{top}");
        assert!(read("show/deleted") == (moment == 1).then(|| shifted(400_000, 1)), "{top}");
        assert!(read("sealed/lib/tool") == Some(shifted(9000, 2)), "{top}");
        assert_eq!(read("show/small").unwrap(), if moment == 1 { &b"FIRST"[..] } else { b"second" });
        if moment > 1 {
            check_cut(&mount.join(top), moment > 2);
        }
    }
    assert_eq!(fs::read_dir(mount.join(".snapshots")).unwrap().count(), 2);
}

/// None of the bytes that it had may show.
fn check_cut(top: &Path, has_later: bool) {
    let (cut, from) = (File::open(top.join("holes/cut")).unwrap(), (MARKS - 400) * STEP);
    let (mut head, mut end) = ([1; 5], vec![1; (MARKS * STEP - from) as usize]);
    cut.read_exact_at(&mut head, 0).and_then(|()| cut.read_exact_at(&mut end, from)).unwrap();
    let mut expected = vec![0; end.len()];
    if has_later {
        expected[(LATER_AT - from) as usize..][..5].copy_from_slice(b"later");
    }
    assert!(&head == b"head\0" && end == expected, "{}", top.display());
    assert_eq!(cut.metadata().unwrap().len(), MARKS * STEP);
}

#[test]
fn the_stored_volume_has_rows_that_await_deletion() {
    let cluster = unpack(NAME);
    let spans = |server| row_kinds(&cluster, server).into_iter().filter(|kind| *kind == 7).count();
    let counts = [0, 1, 2, 3, 4, 5].map(spans);
    assert!(counts.iter().all(|count| *count > 290), "{counts:?}");
    (0..6).for_each(|server| assert_eq!(open_store(&cluster, server).superblock().loss, None));
}

#[test]
fn it_is_served_with_its_snapshots_drives_quota_seal_and_policy() {
    let cluster = unpack(NAME);
    let up =
        || cluster.dev(&format!("up --host {} --base-port {BASE_PORT} --mounts 1", cluster.host)).succeeded();
    let ask = |line, name| sixfold(line, &[&cluster.path(0, name)]).succeeded();
    up();
    check_all(&cluster.path(0, ""));
    assert!(ask("quota {}", "show").contains("606.2 kB of 10.0 MB, 3 of 20 files"));
    assert!(ask("policy {}", "behind/log").contains("write-behind on"));
    let refusal = fs::write(cluster.path(0, "sealed/lib/new"), "").unwrap_err();
    assert_eq!(refusal.kind(), ErrorKind::PermissionDenied);
    for line in ["heal --wait 120", "status", "fsck", "fsck --snapshot first", "fsck --snapshot second"] {
        cluster.tool(line).succeeded();
    }

    // The index alone now has it all. With two servers gone, the parity fragments are decoded too.
    cluster.dev("down").succeeded();
    up();
    cluster.kill([0, 1].map(Node::Server));
    cluster.crash_and_remount(0);
    check_all(&cluster.path(0, ""));
}

#[test]
fn it_opens_whole_as_a_backup() {
    let stored = unpack(NAME);
    for servers in [0..6, 2..6] {
        let dir = stored.dir.join("opened");
        let _opened = Opened::new(dir.clone(), &[], &Vec::from_iter(servers.map(|it| stored.data(it))));
        check_all(&dir.join("mnt/0"));
    }
}
