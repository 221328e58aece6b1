//! The kernel drops an answer that is overtaken before its caller wakes, and checks by what it had before.

use std::fs::File;
use std::os::unix::fs::{MetadataExt, chown, fchown};
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, SystemTime};
use std::{hint, thread};

use rustix::fs::{AtFlags, Mode, OFlags, fchmod, flistxattr, mkdirat, openat, statat};
use rustix::io::Errno;
use rustix::process::{Signal, Uid, geteuid};
use rustix::thread::{CpuSet, sched_getcpu, sched_setaffinity, set_thread_uid};

use super::{may_switch_user, open, shell};
use crate::support::{Cluster, Node, eventually};

const ROUNDS: u64 = 300;
const NOBODY: u32 = 65534;

/// Root passes every check, so it gives the directory away, and this thread becomes its owner.
fn become_ordinary_owner(dir: &File) {
    if geteuid().is_root() {
        fchown(dir, Some(NOBODY), None).unwrap();
        set_thread_uid(Uid::from_raw(NOBODY)).unwrap();
    }
}

/// Runs `work` on a core that it must share with a busy thread, so that it wakes late from each call.
fn waking_late<T>(work: impl FnOnce() -> T) -> T {
    let (mut core, done) = (CpuSet::new(), AtomicBool::new(false));
    core.set(sched_getcpu());
    sched_setaffinity(None, &core).unwrap();
    thread::scope(|scope| {
        scope.spawn(|| {
            while !done.load(Ordering::Relaxed) {
                hint::spin_loop();
            }
        });
        // A batch thread never displaces another when it wakes.
        // SAFETY: the parameters outlive the call.
        unsafe { libc::sched_setscheduler(0, libc::SCHED_BATCH, &libc::sched_param { sched_priority: 0 }) };
        let outcome = work();
        done.store(true, Ordering::Relaxed);
        outcome
    })
}

/// One mount locks a new directory, and then touches it just as the other tries to look inside.
fn is_kept_out(tops: &[File; 2], round: u64) -> bool {
    let name = round.to_string();
    mkdirat(&tops[0], &name, Mode::RWXU).unwrap();
    let [changed, tried] =
        tops.each_ref().map(|top| File::from(openat(top, &name, OFlags::RDONLY, Mode::empty()).unwrap()));
    fchmod(&changed, Mode::empty()).unwrap();
    // This gets the mount the lock, but tells its kernel nothing.
    flistxattr(&tried, &mut [0u8; 64]).unwrap();
    thread::sleep(Duration::from_millis(5));
    thread::scope(|scope| {
        let found = scope.spawn(|| waking_late(|| statat(&tried, "absent", AtFlags::empty()).err()));
        thread::sleep(Duration::from_micros(round * 10));
        changed.set_modified(SystemTime::now()).unwrap();
        found.join().unwrap() == Some(Errno::ACCESS)
    })
}

#[test]
fn a_chmod_binds_a_check_that_wakes_late() {
    let cluster = Cluster::up("--sets 1");
    let tops = [0, 1].map(|mount| File::open(cluster.path(mount, "")).unwrap());
    let count_let_in = move || {
        become_ordinary_owner(&tops[0]);
        (0..ROUNDS).filter(|&round| !is_kept_out(&tops, round)).count()
    };
    assert_eq!(thread::spawn(count_let_in).join().unwrap(), 0, "of {ROUNDS} checks, this many passed");
}

/// Has `give` change the owner or group of an inode, and then an ordinary user in group 0 change its mode through `held`.
fn change_mode_after(give: impl FnOnce() + Send, held: &File, mode: Mode) -> Result<(), Errno> {
    let change = || {
        give();
        set_thread_uid(Uid::from_raw(NOBODY)).unwrap();
        fchmod(held, mode)
    };
    thread::scope(|scope| scope.spawn(change).join().unwrap())
}

#[test]
fn a_new_owner_may_change_the_mode_through_an_older_descriptor() {
    if !may_switch_user() {
        return;
    }
    let cluster = Cluster::up("--sets 1");
    shell(&cluster.path(1, ""), "touch file log; mkdir dir; mkfifo fifo");
    for (name, flags) in [
        ("file", OFlags::RDWR),
        ("log", OFlags::WRONLY | OFlags::APPEND),
        ("dir", OFlags::RDONLY),
        ("fifo", OFlags::RDWR),
    ] {
        let held = File::from(rustix::fs::open(cluster.path(0, name), flags, Mode::empty()).unwrap());
        let give = || chown(cluster.path(1, name), Some(NOBODY), None).unwrap();
        assert_eq!(change_mode_after(give, &held, Mode::RUSR), Ok(()), "{name}");
    }
}

#[test]
fn a_member_of_a_files_new_group_may_set_its_group_id_bit_through_an_older_descriptor() {
    if !may_switch_user() {
        return;
    }
    let cluster = Cluster::up("--sets 1");
    let held = open(&cluster, 0);
    fchown(&held, Some(NOBODY), Some(NOBODY)).unwrap();
    let give = || chown(cluster.path(1, "file"), None, Some(0)).unwrap();
    assert_eq!(change_mode_after(give, &held, Mode::SGID | Mode::RWXG), Ok(()));
    assert_eq!(cluster.path(1, "file").metadata().unwrap().mode() & 0o7777, 0o2070);
}

#[test]
fn a_new_owner_is_refused_only_while_the_mount_is_paused() {
    if !may_switch_user() {
        return;
    }
    let cluster = Cluster::up("--sets 1");
    let held = open(&cluster, 0);
    cluster.pause(Node::Client(0));
    chown(cluster.path(1, "file"), Some(NOBODY), None).unwrap();
    let changed = thread::scope(|scope| {
        scope
            .spawn(|| (thread::sleep(Duration::from_secs(1)), cluster.signal(Node::Client(0), Signal::CONT)));
        change_mode_after(|| (), &held, Mode::RUSR)
    });
    assert_eq!(changed, Err(Errno::PERM), "docs/limits.md says that the kernel answers this by itself");
    eventually("the kernel has the new owner", || change_mode_after(|| (), &held, Mode::RUSR).is_ok());
}

/// Gives the result of a `chmod` just after another machine's `chgrp`. At the latest, its repeat must set the whole mode.
fn change_mode_after_a_missed_group() -> Result<(), Errno> {
    let cluster = Cluster::up("--sets 1");
    let held = open(&cluster, 0);
    fchown(&held, Some(NOBODY), Some(NOBODY)).unwrap();
    cluster.pause(Node::Client(0));
    chown(cluster.path(1, "file"), None, Some(0)).unwrap();
    let change = || change_mode_after(|| (), &held, Mode::SGID | Mode::RWXG);
    let changed = thread::scope(|scope| {
        scope
            .spawn(|| (thread::sleep(Duration::from_secs(1)), cluster.signal(Node::Client(0), Signal::CONT)));
        change()
    });
    if let Err(errno) = changed {
        assert_eq!((errno, change()), (Errno::STALE, Ok(())));
    }
    assert_eq!(cluster.path(1, "file").metadata().unwrap().mode() & 0o7777, 0o2070);
    changed
}

#[test]
fn a_chmod_that_the_kernel_has_judged_by_an_old_group_is_refused() {
    if may_switch_user() {
        assert_eq!(change_mode_after_a_missed_group(), Err(Errno::STALE));
    }
}

#[test]
#[ignore = "known issue: racing-names-refused"]
fn a_chmod_just_after_another_machines_chgrp_succeeds() {
    assert_eq!(change_mode_after_a_missed_group(), Ok(()), "a chmod");
}

#[test]
fn a_stranger_may_not_chown_a_set_group_id_file_to_nobody_new() {
    let cluster = Cluster::up("--sets 1 --mounts 1");
    let file = open(&cluster, 0);
    let results = [0o2644, 0o2755, 0o4755].map(|mode| {
        fchmod(&file, Mode::from_raw_mode(mode)).unwrap();
        super::together(1, |_| {
            rustix::thread::set_thread_groups(&[]).unwrap();
            rustix::thread::set_thread_gid(rustix::process::Gid::from_raw(NOBODY)).unwrap();
            set_thread_uid(Uid::from_raw(NOBODY)).unwrap();
            (rustix::fs::fchown(&file, None, None), file.metadata().unwrap().mode() & 0o7777 == mode)
        })[0]
    });
    assert_eq!(results, [(Err(Errno::PERM), true); 3], "a stranger's chown");
}

#[test]
#[ignore = "known issue: new-owner-refused"]
fn a_new_owner_may_change_the_group_through_a_descriptor_that_only_holds_the_file() {
    let cluster = Cluster::up("--sets 1");
    drop(open(&cluster, 1));
    let held = super::in_use::hold(&cluster.path(0, "file"));
    chown(cluster.path(1, "file"), Some(NOBODY), None).unwrap();
    super::together(1, |_| {
        set_thread_uid(Uid::from_raw(NOBODY)).unwrap();
        let group = Some(rustix::process::Gid::ROOT);
        assert_eq!(
            rustix::fs::chownat(&held, "", None, group, AtFlags::EMPTY_PATH),
            Ok(()),
            "the owner's call"
        );
    });
}
