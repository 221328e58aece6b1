//! A mount checks a hot directory's permissions without asking anybody. Programs must not be able to tell.

use std::fs::{self, File};
use std::io::Write;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::thread;

use rustix::fs::{AtFlags, StatxFlags, statx};

use super::{AS_NOBODY, may_switch_user, shell, together};
use crate::support::Cluster;

/// Runs `work` while mounts 2 and 3 keep `dir` and `dir/log` hot.
fn while_hot(cluster: &Cluster, work: impl FnOnce()) {
    shell(&cluster.path(0, ""), "mkdir -m 777 dir; install -m 666 /dev/null dir/log; touch dir/{2,3}");
    let done = AtomicBool::new(false);
    thread::scope(|scope| {
        for mount in [2, 3] {
            let (dir, done) = (cluster.path(mount, "dir"), &done);
            scope.spawn(move || {
                let mut names = [dir.join(mount.to_string()), dir.join(format!("{mount}.moved"))];
                while !done.load(Ordering::Relaxed) {
                    append(&dir.join("log"));
                    fs::rename(&names[0], &names[1]).unwrap();
                    names.reverse();
                }
            });
        }
        let outcome = std::panic::catch_unwind(std::panic::AssertUnwindSafe(work));
        done.store(true, Ordering::Relaxed);
        outcome.unwrap();
    });
}

fn append(path: &Path) {
    File::options().append(true).open(path).unwrap().write_all(b"line\n").unwrap();
}

#[test]
fn a_change_of_a_hot_inodes_permissions_binds_every_mount_at_once() {
    if !may_switch_user() {
        return;
    }
    for change in ["chmod 600 dir/log", "chmod 700 dir"] {
        let cluster = Cluster::up("--sets 1 --mounts 4");
        let try_to_append = |times| {
            let script = format!("for _ in $(seq {times}); do echo line >> dir/log || echo denied; done");
            shell(&cluster.path(1, ""), &format!("{AS_NOBODY} sh -c '{script}'"))
        };
        while_hot(&cluster, || {
            assert_eq!(try_to_append(300), "");
            shell(&cluster.path(0, ""), change);
            assert_eq!(try_to_append(1), "denied\n", "after {change}");
        });
    }
}

#[test]
fn a_stat_of_a_hot_inode_is_never_stale() {
    let cluster = Cluster::up("--sets 1 --mounts 4");
    let look = |mount, path| fs::metadata(cluster.path(mount, path)).unwrap();
    while_hot(&cluster, || {
        for _ in 0..300 {
            let (size, time) = (look(0, "dir/log").len(), look(0, "dir").modified().unwrap());
            assert!(look(1, "dir/log").len() >= size);
            assert!(look(1, "dir").modified().unwrap() >= time);
            // This is what earns the permission leases.
            append(&cluster.path(1, "dir/log"));
        }
    });
}

#[test]
fn files_that_a_crowd_reads_through_homes_are_never_stale() {
    const MOUNTS: usize = 10;
    let cluster = Cluster::up(&format!("--sets 1 --mounts {MOUNTS}"));
    fs::create_dir(cluster.path(0, "dir")).unwrap();
    let path = |mount, file: usize| cluster.path(mount, &format!("dir/{file}"));
    (0..20).for_each(|file| fs::write(path(0, file), "x").unwrap());
    for (file, size) in (0..20).flat_map(|file| (2..6).map(move |size| (file, size))) {
        together(MOUNTS, |mount| assert_eq!(fs::metadata(path(mount, file)).unwrap().len(), size - 1));
        File::options().append(true).open(path(file % MOUNTS, file)).unwrap().write_all(b"x").unwrap();
    }
}

/// The kernel cuts its page cache to any size that it is given, and with it the stores into a mapping.
#[test]
fn a_stat_of_a_hot_file_never_takes_back_another_threads_growth() {
    const STEPS: u64 = 1500;
    let cluster = Cluster::up("--sets 1 --mounts 4");
    let path = |mount| cluster.path(mount, "file");
    let here = File::create(path(0)).unwrap();
    let (committed, shrunk) = (AtomicU64::new(0), AtomicU64::new(0));
    let kernels_size = || {
        statx(&here, "", AtFlags::EMPTY_PATH | AtFlags::STATX_DONT_SYNC, StatxFlags::SIZE).unwrap().stx_size
    };
    together(8, |role| {
        while let size @ ..STEPS = committed.load(Ordering::SeqCst) {
            match role {
                0 => {
                    here.write_all_at(b"x", size).unwrap();
                    committed.store(size + 1, Ordering::SeqCst);
                }
                1..4 => File::options().write(true).open(path(role)).unwrap().write_all(b"x").unwrap(),
                4 => _ = shrunk.fetch_add((kernels_size() < size).into(), Ordering::SeqCst),
                _ => _ = fs::metadata(path(0)).unwrap(),
            }
        }
    });
    assert_eq!(shrunk.into_inner(), 0);
}
