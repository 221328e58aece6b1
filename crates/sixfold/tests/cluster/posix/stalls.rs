//! Calls that wait for a refresh of the kernel's attributes which cannot come.

use std::fs::{self, File, Permissions};
use std::io::Write;
use std::os::unix::fs::{FileExt, PermissionsExt};
use std::process::Command;
use std::time::{Duration, Instant};

use rustix::fs::{FallocateFlags, XattrFlags, fallocate, fsetxattr};

use super::stale_ends::BlindMount;
use super::{may_switch_user, shell, together};
use crate::support::{Cluster, Node, eventually};

/// Such a wait takes 0.4 s or more. A busy machine can hold up a call as long, so the tests count the stalls.
fn stalls(call: impl FnOnce()) -> bool {
    let began = Instant::now();
    call();
    began.elapsed() >= Duration::from_millis(350)
}

#[test]
fn hidden_callers_extend_a_file_through_two_links_without_a_stall() {
    if !may_switch_user() {
        return;
    }
    let cluster = Cluster::up("--sets 1");
    let blind = BlindMount::new(&cluster);
    shell(&blind.0, "touch 0; ln 0 1");
    let files =
        ["0", "1"].map(|name| File::options().read(true).write(true).open(blind.0.join(name)).unwrap());
    for truncates in [false, true] {
        let stalled = together(2, |index| {
            let extend = |size| {
                if truncates {
                    files[index].set_len(size % 5).unwrap();
                }
                fallocate(&files[index], FallocateFlags::empty(), 0, size).unwrap();
            };
            let sizes = (8192 + index as u64..).step_by(2).take(300);
            sizes.filter(|&size| stalls(|| extend(size))).nth(15).is_some()
        });
        assert_eq!(stalled, [false; 2], "the calls have waited for refreshes");
    }
}

#[test]
fn a_moved_mount_runs_a_program_that_was_once_longer_without_a_stall() {
    if !may_switch_user() {
        return;
    }
    let cluster = Cluster::up("--sets 1");
    let mut mount = BlindMount::under(Command::new("env"), &cluster, "old");
    shell(&cluster.dir, "mkdir 'new place'; mount --bind old 'new place'; umount --lazy old");
    mount.0 = cluster.dir.join("new place");
    shell(&mount.0, "cp /bin/bash program; ./program -c true");
    fs::write(cluster.path(1, "program"), fs::read("/bin/true").unwrap()).unwrap();
    let prompt = (0..24).filter(|_| !stalls(|| _ = shell(&mount.0, "./program")));
    assert_eq!(prompt.take(4).count(), 4, "the runs have waited for refreshes");
}

/// A contended truncation waits for about eight syncs in a row, which on a busy disk take as long as a stall.
#[test]
fn a_notice_waits_for_no_call_that_has_the_inodes_lock() {
    let (cluster, mut stalled_pairs) = (Cluster::in_memory("--sets 1"), Vec::new());
    let beside = |first| ["write", "punch", "link", "xattr", "cut"].map(|second| [first, second]);
    for pair in ["append", "cut"].into_iter().flat_map(beside).chain([["chmod", "cut"]]) {
        let name = pair.concat();
        fs::write(cluster.path(0, &name), [1; 9000]).unwrap();
        let stalled = together(2, |mount| {
            let [path, linked, moved] = [&name, "linked", "moved"].map(|name| cluster.path(mount, name));
            let file =
                File::options().read(true).write(true).append(pair[mount] == "append").open(&path).unwrap();
            let hole = FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE;
            let call = |round: u64| match pair[mount] {
                "append" => (&file).write_all(&[1; 50]),
                "write" => file.write_all_at(&[1; 50], 0),
                "cut" => file.write_all_at(&[1; 9000], 0).and_then(|()| file.set_len(round + 1)),
                "punch" => Ok(fallocate(&file, hole, round, 50)?),
                "xattr" => Ok(fsetxattr(&file, "user.round", &round.to_le_bytes(), XattrFlags::empty())?),
                "chmod" => file.set_permissions(Permissions::from_mode([0o600, 0o644][round as usize % 2])),
                _ => {
                    fs::hard_link(&path, &linked)?;
                    fs::rename(&linked, &moved)?;
                    fs::remove_file(&moved)
                }
            };
            (0..200).filter(|&round| stalls(|| call(round).unwrap())).nth(4).is_some()
        });
        if stalled.contains(&true) {
            stalled_pairs.push(pair);
        }
    }
    assert!(stalled_pairs.is_empty(), "these calls have held each other up: {stalled_pairs:?}");
}

#[test]
#[ignore = "known issue: restart-stalls-opening-a-binary"]
fn a_program_that_nobody_runs_can_be_opened_to_write_soon_after_a_restart() {
    let cluster = Cluster::up("--sets 1");
    fs::copy("/bin/true", cluster.path(1, "file")).unwrap();
    cluster.kill((0..6).map(Node::Server));
    (0..6).for_each(|server| cluster.start_server(server));
    eventually("the set serves", || fs::write(cluster.path(0, "other"), "x").is_ok());
    let began = Instant::now();
    super::open(&cluster, 0);
    assert!(began.elapsed().as_secs() < 1, "the open has waited");
}
