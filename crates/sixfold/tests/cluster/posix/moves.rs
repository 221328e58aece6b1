//! Names that another machine moves, while this machine's kernel remembers where they were.

use std::fs::{self, File};
use std::io::Read;
use std::os::fd::AsRawFd;
use std::os::unix::fs::MetadataExt;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::{Duration, Instant};
use std::{hint, thread};

use memmap2::MmapMut;
use rustix::fs::{
    AtFlags, CWD, Dir, FlockOperation, Mode, OFlags, RenameFlags, flock, mkdir, openat, rename, renameat,
    renameat_with, rmdir, statat,
};
use rustix::io::Errno;
use rustix::thread::{CpuSet, sched_getcpu, sched_setaffinity};

use super::{shell, together};
use crate::support::Cluster;

const MOUNTS: usize = 4;

fn cluster(script: &str) -> Cluster {
    let cluster = Cluster::up(&format!("--sets 1 --mounts {MOUNTS}"));
    shell(&cluster.path(0, ""), script);
    cluster
}

/// Has every mount claim one file or directory by a rename, and give it back at once. Gives the number of wrong
/// answers: a claim can fail only because the name is missing, and its winner can always give it back.
fn wrong_claims(cluster: &Cluster, [free, taken]: [&str; 2], flags: RenameFlags, count: u64) -> u64 {
    let (claims, wrong) = (AtomicU64::new(0), AtomicU64::new(0));
    together(MOUNTS, |mount| {
        let (free, taken) = (cluster.path(mount, free), cluster.path(mount, taken));
        while claims.load(Ordering::Relaxed) < count {
            let claim = renameat_with(CWD, &free, CWD, &taken, flags);
            if claim != Err(Errno::NOENT) {
                claims.fetch_add(1, Ordering::Relaxed);
                wrong
                    .fetch_add(claim.and_then(|()| rename(&taken, &free)).is_err().into(), Ordering::Relaxed);
            }
        }
    });
    wrong.into_inner()
}

#[test]
fn a_claim_by_rename_has_one_winner_although_it_is_given_back_at_once() {
    let cluster = cluster("mkdir dir from to from/dir; touch file from/file");
    let wrong = |names, count| wrong_claims(&cluster, names, RenameFlags::empty(), count);
    let of_files = [["file", "my-file"], ["from/file", "to/file"]].map(|names| wrong(names, 500));
    let of_dirs = [["dir", "my-dir"], ["from/dir", "to/dir"]].map(|names| wrong(names, 100));
    assert_eq!([of_files, of_dirs], [[0; 2]; 2]);
}

#[test]
fn a_rename_that_may_not_replace_is_not_refused_for_its_own_source() {
    let cluster = cluster("mkdir dir; touch file");
    let names = [["file", "my-file"], ["dir", "my-dir"]];
    assert_eq!(names.map(|names| wrong_claims(&cluster, names, RenameFlags::NOREPLACE, 100)), [0; 2]);
}

#[test]
fn every_exchange_that_succeeds_has_happened() {
    let cluster = cluster("touch a b");
    let number = || fs::metadata(cluster.path(0, "a")).unwrap().ino();
    let is_odd = |_: &usize| {
        let before = number();
        together(MOUNTS, |mount| {
            let [a, b] = ["a", "b"].map(|name| cluster.path(mount, name));
            (0..6).for_each(|_| renameat_with(CWD, &a, CWD, &b, RenameFlags::EXCHANGE).unwrap());
        });
        number() != before
    };
    assert_eq!((0..40).filter(is_odd).count(), 0, "an even number of exchanges left the names swapped");
}

#[test]
fn a_rename_between_hard_links_leaves_both_and_they_still_share_their_pages() {
    let cluster = cluster("echo x > a; ln a b");
    let map = |name| {
        let file = File::options().read(true).write(true).open(cluster.path(1, name)).unwrap();
        // SAFETY: nothing truncates the file.
        unsafe { MmapMut::map_mut(&file) }.unwrap()
    };
    let mut first = map("a");
    rename(cluster.path(1, "a"), cluster.path(1, "b")).unwrap();
    assert_eq!(fs::metadata(cluster.path(1, "a")).unwrap().nlink(), 2);
    let second = map("b");
    assert_eq!(second[0], b'x');
    first[0] = b'y';
    assert_eq!(second[0], b'y');
}

#[test]
fn a_moved_directory_shows_the_same_names_through_a_descriptor_and_through_its_path() {
    let cluster = cluster("mkdir -p old/current old/next; echo 1 > old/current/file; echo 2 > old/next/file");
    let held = File::open(cluster.path(0, "old")).unwrap();
    let read_through_descriptor = || {
        let mut text = String::new();
        let file = openat(&held, "current/file", OFlags::RDONLY, Mode::empty()).unwrap();
        File::from(file).read_to_string(&mut text).unwrap();
        text
    };
    rename(cluster.path(1, "old"), cluster.path(1, "new")).unwrap();
    for _ in 0..2 {
        // Long enough for a cache of busy directories to take these up.
        let began = Instant::now();
        while began.elapsed() < Duration::from_millis(1500) {
            fs::read(cluster.path(0, "new/current/file")).unwrap();
            read_through_descriptor();
        }
        let [current, next] = ["new/current", "new/next"].map(|name| cluster.path(0, name));
        renameat_with(CWD, &current, CWD, &next, RenameFlags::EXCHANGE).unwrap();
        assert_eq!(read_through_descriptor(), fs::read_to_string(current.join("file")).unwrap());
    }
}

#[test]
fn a_moved_directory_has_one_exclusive_lock_and_its_descriptor_follows_it() {
    let cluster = cluster("mkdir -p from/a to");
    let held = File::open(cluster.path(0, "from/a")).unwrap();
    flock(&held, FlockOperation::LockExclusive).unwrap();
    // The last move is this machine's own, of a directory that its kernel has somewhere else.
    for (moves, path) in [
        (&[(1, "from/a", "from/b")][..], "from/b"),
        (&[(1, "from/b", "to/c")], "to/c"),
        (&[(1, "to/c", "from/d"), (0, "from/d", "e")], "e"),
    ] {
        for &(mount, from, to) in moves {
            rename(cluster.path(mount, from), cluster.path(mount, to)).unwrap();
        }
        let rival = File::open(cluster.path(0, path)).unwrap();
        assert_eq!(
            flock(rival, FlockOperation::NonBlockingLockExclusive),
            Err(Errno::WOULDBLOCK),
            "at {path}"
        );
        let shown = fs::read_link(format!("/proc/self/fd/{}", held.as_raw_fd())).unwrap();
        assert_eq!(shown, cluster.path(0, path).canonicalize().unwrap());
    }
}

/// The kernel cannot follow a directory to a new parent while any of its threads is in a rename.
#[test]
fn a_moved_directory_is_found_and_never_locked_twice_while_this_machine_is_busy_renaming() {
    let cluster = cluster("mkdir -p 0/shot/inner 1 2 left right; touch left/file");
    let held = File::open(cluster.path(0, "0/shot")).unwrap();
    flock(&held, FlockOperation::LockExclusive).unwrap();
    let done = AtomicBool::new(false);
    let follow = |step: usize| {
        let path = |mount, step: usize| cluster.path(mount, &format!("{}/shot", step % 3));
        rename(path(1, step), path(1, step + 1))?;
        rustix::fs::stat(path(0, step + 1).join("inner"))?;
        let rival = rustix::fs::open(path(0, step + 1), OFlags::RDONLY, Mode::empty());
        match rival.and_then(|rival| flock(rival, FlockOperation::NonBlockingLockExclusive)) {
            Err(Errno::WOULDBLOCK | Errno::STALE) => Ok(false),
            locked => locked.map(|()| true),
        }
    };
    thread::scope(|scope| {
        scope.spawn(|| {
            let [left, right] = ["left/file", "right/file"].map(|name| cluster.path(0, name));
            while !done.load(Ordering::Relaxed) {
                rename(&left, &right).and_then(|()| rename(&right, &left)).unwrap();
            }
        });
        // A new thread for each, since one that has just failed to follow a move does not try again.
        let outcomes: Vec<_> =
            (0..100).map(|step| scope.spawn(move || follow(step)).join().unwrap()).collect();
        done.store(true, Ordering::Relaxed);
        assert_eq!(outcomes.into_iter().filter(|outcome| *outcome != Ok(false)).collect::<Vec<_>>(), []);
    });
}

#[test]
fn a_rename_is_not_taken_for_a_loop_because_of_where_a_directory_used_to_be() {
    let cluster = cluster("mkdir -p a/inner b/inner/file c/inner");
    let top = File::open(cluster.path(0, "")).unwrap();
    let [a, b, c] = ["a/inner", "b/inner", "c/inner"].map(|name| File::open(cluster.path(0, name)).unwrap());
    shell(&cluster.path(1, ""), "mv a/inner was-in-a; mv b/inner was-in-b");
    assert_eq!(renameat(&top, "a", &a, "a"), Ok(()));
    assert_eq!(renameat(&b, "file", &top, "b"), Ok(()));
    assert_eq!(renameat(&top, "c", &c, "c"), Err(Errno::INVAL));
    let tree = shell(&cluster.path(1, ""), "echo * */*");
    assert_eq!(tree, "b c was-in-a was-in-b c/inner was-in-a/a\n");
}

/// The kernel takes the directory that it found for the one that was removed.
#[test]
fn an_open_directory_outlives_the_removal_of_another_that_took_its_name() {
    let cluster = cluster("mkdir name; touch name/file");
    let (held, done) = (File::open(cluster.path(0, "name")).unwrap(), AtomicBool::new(false));
    together(2, |mount| {
        let [name, aside, empty] = ["name", "aside", "empty"].map(|name| cluster.path(mount, name));
        if mount == 1 {
            let swap_out_and_back = |_| {
                mkdir(&aside, Mode::RWXU)?;
                renameat_with(CWD, &aside, CWD, &name, RenameFlags::EXCHANGE)?;
                rename(&aside, &name)
            };
            let swapped = (0..100).try_for_each(swap_out_and_back);
            done.store(true, Ordering::Relaxed);
            swapped.unwrap();
        }
        while !done.load(Ordering::Relaxed) {
            _ = rmdir(&name);
            _ = mkdir(&empty, Mode::RWXU);
            _ = rename(&empty, &name);
        }
    });
    assert_eq!(statat(&held, "file", AtFlags::empty()).map(drop), Ok(()));
    assert_eq!(Dir::read_from(&held).unwrap().count(), 3);
}

/// A thread of the lowest priority wakes long after its lookup was answered, and the kernel files the answer then.
#[test]
fn a_thread_that_wakes_late_brings_no_replaced_directory_back() {
    const ROUNDS: usize = 24;
    let cluster =
        cluster(&format!("for round in $(seq {ROUNDS}); do mkdir current-$round next-$round; done"));
    let sees_old = |round: usize| {
        let path = |name| cluster.path(1, &format!("{name}-{round}"));
        let top = File::open(cluster.path(0, "")).unwrap();
        let number = || statat(&top, format!("current-{round}"), AtFlags::empty()).unwrap().st_ino;
        let (old, done, mut core) = (number(), AtomicBool::new(false), CpuSet::new());
        core.set(sched_getcpu());
        let on_core = |policy, work: &dyn Fn()| {
            sched_setaffinity(None, &core).unwrap();
            // SAFETY: the parameters outlive the call.
            unsafe { libc::sched_setscheduler(0, policy, &libc::sched_param { sched_priority: 0 }) };
            while !done.load(Ordering::Relaxed) {
                work();
            }
        };
        thread::scope(|scope| {
            scope.spawn(|| on_core(libc::SCHED_IDLE, &|| _ = number()));
            thread::sleep(Duration::from_millis(1300));
            scope.spawn(|| on_core(libc::SCHED_OTHER, &hint::spin_loop));
            thread::sleep(Duration::from_millis(500));
            let swapped = renameat_with(CWD, path("current"), CWD, path("next"), RenameFlags::EXCHANGE);
            done.store(true, Ordering::Relaxed);
            swapped.unwrap();
        });
        number() == old
    };
    assert_eq!(together(ROUNDS, |round| sees_old(round + 1)), [false; ROUNDS]);
}
