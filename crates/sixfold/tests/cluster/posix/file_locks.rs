//! `flock` and `fcntl` locks across machines.

use std::fs::{self, File, Permissions};
use std::io::Write;
use std::os::unix::fs::{FileExt, MetadataExt, PermissionsExt};
use std::process::Command;
use std::thread;
use std::time::Duration;

use memmap2::MmapMut;
use nix::fcntl::{FcntlArg, fcntl};
use nix::libc::{self, F_RDLCK, F_UNLCK, F_WRLCK};
use rustix::fs::{FallocateFlags, FlockOperation, XattrFlags, fallocate, fcntl_lock, flock, fsetxattr};
use rustix::io::Errno;
use rustix::process::Signal;
use sixfold_protocol::InodeId;
use sixfold_protocol::timing::OPEN_REF_LEASE;

use super::{errno, open, shell, together};
use crate::support::{Cluster, Node, eventually};

type Lock = fn(&File, FlockOperation) -> Result<(), Errno>;
const BOTH_KINDS: [Lock; 2] = [|file, how| flock(file, how), |file, how| fcntl_lock(file, how)];
const TRY: FlockOperation = FlockOperation::NonBlockingLockExclusive;

fn open_to_append(cluster: &Cluster, mount: usize) -> File {
    File::options().append(true).create(true).open(cluster.path(mount, "file")).unwrap()
}

pub(super) fn range(kind: i32, start: i64, length: i64) -> libc::flock {
    libc::flock { l_type: kind as i16, l_whence: 0, l_start: start, l_len: length, l_pid: 0 }
}

pub(super) fn try_range(file: &File, kind: i32, start: i64, length: i64) -> bool {
    let result = fcntl(file, FcntlArg::F_SETLK(&range(kind, start, length)));
    assert!(matches!(result, Ok(_) | Err(nix::Error::EAGAIN)), "{result:?}");
    result.is_ok()
}

#[test]
fn a_counter_under_a_lock_loses_no_increment() {
    let cluster = Cluster::up("--sets 1 --mounts 4");
    for lock in BOTH_KINDS {
        fs::write(cluster.path(0, "file"), [0]).unwrap();
        together(4, |mount| {
            let (file, mut count) = (open(&cluster, mount), [0]);
            for _ in 0..50 {
                lock(&file, FlockOperation::LockExclusive).unwrap();
                file.read_exact_at(&mut count, 0).unwrap();
                file.write_all_at(&[count[0] + 1], 0).unwrap();
                lock(&file, FlockOperation::Unlock).unwrap();
            }
        });
        assert_eq!(fs::read(cluster.path(0, "file")).unwrap(), [200]);
    }
}

#[test]
fn ranges_conflict_only_where_they_overlap_and_never_with_flock() {
    let cluster = Cluster::up("--sets 1");
    let (ours, theirs) = (open(&cluster, 0), open(&cluster, 1));
    assert!(try_range(&ours, F_WRLCK, 10, 20) && try_range(&ours, F_RDLCK, 100, 0));
    assert!(try_range(&ours, F_UNLCK, 15, 5));
    assert!(try_range(&theirs, F_WRLCK, 0, 10) && try_range(&theirs, F_WRLCK, 15, 5));
    assert!(!try_range(&theirs, F_RDLCK, 29, 1) && try_range(&theirs, F_RDLCK, 30, 0));
    flock(&theirs, TRY).unwrap();

    let mut conflict = range(F_WRLCK, 1 << 40, 1);
    fcntl(&theirs, FcntlArg::F_GETLK(&mut conflict)).unwrap();
    assert_eq!((i32::from(conflict.l_type), conflict.l_start, conflict.l_len), (F_RDLCK, 100, 0));
}

#[test]
#[ignore = "known issue: local-locks"]
fn two_machines_do_not_both_lock_a_directory() {
    let cluster = Cluster::up("--sets 1");
    let tops = [0, 1].map(|mount| File::open(cluster.path(mount, "")).unwrap());
    assert!(tops.iter().any(|top| flock(top, TRY).is_err()), "both have the lock");
}

/// Since Linux 6.5, that is what `F_OFD_GETLK` does with `F_UNLCK`.
#[test]
fn an_open_file_that_asks_for_its_own_locks_is_shown_no_others() {
    let cluster = Cluster::up("--sets 1");
    let (ours, theirs) = (open(&cluster, 0), open(&cluster, 1));
    assert!(try_range(&theirs, F_WRLCK, 0, 5));
    let own = || {
        let mut found = range(F_UNLCK, 0, 12);
        fcntl(&ours, FcntlArg::F_OFD_GETLK(&mut found)).unwrap();
        (i32::from(found.l_type), found.l_start, found.l_len)
    };
    assert_eq!(own().0, F_UNLCK);
    fcntl(&ours, FcntlArg::F_OFD_SETLK(&range(F_RDLCK, 10, 20))).unwrap();
    fcntl(&ours, FcntlArg::F_OFD_SETLK(&range(F_WRLCK, 10, 5))).unwrap();
    assert_eq!(own(), (F_WRLCK, 10, 5));
}

#[test]
fn closing_a_file_frees_its_locks() {
    let cluster = Cluster::up("--sets 1");
    let theirs = open(&cluster, 1);
    let of_open_file: Lock = |file, _| {
        fcntl(file, FcntlArg::F_OFD_SETLK(&range(F_WRLCK, 0, 0))).map(drop).map_err(|_| Errno::AGAIN)
    };
    for (ours, probe) in [(BOTH_KINDS[0], 0), (BOTH_KINDS[1], 1), (of_open_file, 1)] {
        let file = open_to_append(&cluster, 0);
        ours(&file, TRY).unwrap();
        assert_eq!(BOTH_KINDS[probe](&theirs, TRY), Err(Errno::AGAIN));
        drop(file);
        eventually("the lock is free", || BOTH_KINDS[probe](&theirs, TRY).is_ok());
        BOTH_KINDS[probe](&theirs, FlockOperation::Unlock).unwrap();
    }

    // Any close by the process frees its `fcntl` locks before it returns, and leaves a `flock` alone.
    let file = open(&cluster, 0);
    BOTH_KINDS.iter().for_each(|lock| lock(&file, TRY).unwrap());
    drop(File::open(cluster.path(0, "file")).unwrap());
    assert_eq!(BOTH_KINDS.map(|lock| lock(&theirs, TRY)), [Err(Errno::AGAIN), Ok(())]);
}

#[test]
fn on_its_own_machine_a_lock_is_free_as_soon_as_its_holder_has_exited() {
    let cluster = Cluster::up("--sets 1 --mounts 1");
    shell(&cluster.path(0, ""), "for round in {1..200}; do flock --nonblock file true; done");
}

#[test]
fn a_signal_ends_a_wait_and_leaves_no_lock_behind() {
    let cluster = Cluster::up("--sets 1");
    let held = open(&cluster, 0);
    flock(&held, TRY).unwrap();
    // With a timeout, `flock` sends itself a signal, and then exits with the code that it was given.
    let mut command = Command::new("flock");
    command.args(["--timeout", "0.5", "--conflict-exit-code", "42"]).arg(cluster.path(1, "file")).arg("true");
    let mut waiter = command.spawn().unwrap();
    eventually("the wait ends", || waiter.try_wait().unwrap().is_some());
    assert_eq!(waiter.wait().unwrap().code(), Some(42));

    flock(&held, FlockOperation::Unlock).unwrap();
    thread::sleep(Duration::from_millis(200));
    flock(&held, TRY).unwrap();
}

/// Waits until `sixfold locks` shows that `count` programs wait for the file.
fn await_waiters(cluster: &Cluster, count: usize) {
    eventually("the program has joined the queue", || {
        let report: serde_json::Value =
            serde_json::from_str(&cluster.tool("locks --json /file").succeeded()).unwrap();
        report["file_lock_waits"].as_array().unwrap().len() == count
    });
}

#[test]
fn waiters_are_served_in_order_although_their_home_dies_and_one_of_them_is_killed() {
    let cluster = Cluster::up("--sets 1 --mounts 4");
    let held = open(&cluster, 0);
    flock(&held, FlockOperation::LockExclusive).unwrap();
    let mut waiters = Vec::from_iter((0..6).map(|number| {
        let (file, mode) = (cluster.path(number % 4, "file"), if number % 2 == 0 { "-x" } else { "-s" });
        let script = format!("printf {number} >> {}", file.display());
        let waiter = Command::new("flock").arg(mode).arg(file).args(["-c", &script]).spawn().unwrap();
        await_waiters(&cluster, number + 1);
        waiter
    }));
    waiters[5].kill().and_then(|()| waiters[5].wait()).unwrap();
    let home = InodeId(held.metadata().unwrap().ino()).group().homes()[0];
    cluster.kill([Node::Server(home)]);
    flock(&held, FlockOperation::Unlock).unwrap();
    assert!(waiters[..5].iter_mut().all(|waiter| waiter.wait().unwrap().success()));
    assert_eq!(fs::read_to_string(cluster.path(0, "file")).unwrap(), "01234");
    eventually("no lock is left", || flock(&held, TRY).is_ok());
}

#[test]
fn a_waiting_writer_blocks_no_holder_and_no_reader_for_ever() {
    let cluster = Cluster::up("--sets 1 --mounts 3");
    let [holder, writer, reader] = [0, 1, 2].map(|mount| open(&cluster, mount));
    let wait = |file: &File, kind, start| fcntl(file, FcntlArg::F_SETLKW(&range(kind, start, 10))).unwrap();
    wait(&holder, F_RDLCK, 0);
    thread::scope(|scope| {
        let writing = scope.spawn(|| wait(&writer, F_WRLCK, 0));
        await_waiters(&cluster, 1);
        // A call that does not wait may be refused only by a lock that is held.
        assert!(try_range(&reader, F_RDLCK, 0, 10) && try_range(&reader, F_UNLCK, 0, 10));
        // The holder waits for the reader here, as a script may for its child.
        wait(&reader, F_RDLCK, 0);
        wait(&reader, F_UNLCK, 0);
        wait(&holder, F_WRLCK, 5);
        wait(&holder, F_WRLCK, 0);
        assert!(!writing.is_finished() && try_range(&holder, F_UNLCK, 0, 0));
    });
    assert!(!try_range(&holder, F_RDLCK, 0, 1));
}

#[test]
fn locks_last_as_long_as_their_machine_and_no_longer() {
    let cluster = Cluster::up("--sets 1");
    let (ours, theirs) = (open(&cluster, 0), open(&cluster, 1));
    BOTH_KINDS.iter().for_each(|lock| lock(&ours, TRY).unwrap());
    thread::sleep(2 * OPEN_REF_LEASE);
    assert_eq!(BOTH_KINDS.map(|lock| lock(&theirs, TRY)), [Err(Errno::AGAIN); 2]);

    cluster.kill([Node::Client(0)]);
    eventually("the locks are free", || BOTH_KINDS.iter().all(|lock| lock(&theirs, TRY).is_ok()));
}

#[test]
fn a_machine_that_lost_its_lock_cannot_write_until_it_starts_afresh() {
    let cluster = Cluster::up("--sets 1");
    let (mut ours, mut theirs) = (open_to_append(&cluster, 0), open_to_append(&cluster, 1));
    flock(&ours, TRY).unwrap();
    ours.write_all(b"first ").unwrap();

    cluster.signal(Node::Client(0), Signal::STOP);
    eventually("the lock is free", || flock(&theirs, TRY).is_ok());
    theirs.write_all(b"second ").unwrap();
    cluster.signal(Node::Client(0), Signal::CONT);
    for _ in 0..2 {
        assert_eq!(errno(ours.write(b"unguarded ")), Errno::IO);
    }
    let log = cluster.log(Node::Client(0));
    assert!(log.contains(r#"write of "/file" failed: the file lock"#), "{log}");

    flock(&theirs, FlockOperation::Unlock).unwrap();
    assert_eq!(flock(&ours, FlockOperation::Unlock), Err(Errno::IO));
    flock(&ours, TRY).unwrap();
    ours.write_all(b"third").unwrap();
    assert_eq!(fs::read_to_string(cluster.path(1, "file")).unwrap(), "first second third");
}

/// Pauses mount 0 until mount 1 has taken the first ten bytes from it, and written to them.
fn lose_first_range(cluster: &Cluster, theirs: &File) {
    cluster.pause(Node::Client(0));
    eventually("the lock is free", || try_range(theirs, F_WRLCK, 0, 10));
    theirs.write_all_at(b"theirs", 0).unwrap();
}

#[test]
fn a_machine_that_lost_its_locks_cannot_change_the_file_while_it_unlocks_some() {
    let cluster = Cluster::up("--sets 1");
    let (ours, theirs) = (open(&cluster, 0), open(&cluster, 1));
    assert!(try_range(&ours, F_WRLCK, 0, 10) && try_range(&ours, F_WRLCK, 20, 10));
    ours.write_all_at(b"before", 0).unwrap();
    lose_first_range(&cluster, &theirs);
    // The pauses only put the two requests into the kernel's queue in this order.
    let written = thread::scope(|scope| {
        scope.spawn(|| fcntl(&ours, FcntlArg::F_SETLK(&range(F_UNLCK, 20, 10))));
        thread::sleep(Duration::from_millis(200));
        let writer = scope.spawn(|| ours.write_at(b"ours", 0));
        thread::sleep(Duration::from_millis(200));
        cluster.signal(Node::Client(0), Signal::CONT);
        writer.join().unwrap()
    });
    assert_eq!(errno(written), Errno::IO);

    let mode = || Permissions::from_mode(0o600);
    assert_eq!(fcntl(&ours, FcntlArg::F_SETLK(&range(F_WRLCK, 40, 10))), Err(nix::Error::EIO));
    assert_eq!(errno(ours.set_len(0)), Errno::IO);
    assert_eq!(errno(ours.set_permissions(mode())), Errno::IO);
    assert_eq!(fallocate(&ours, FallocateFlags::ZERO_RANGE, 0, 10), Err(Errno::IO));
    assert_eq!(fsetxattr(&ours, "user.note", b"ours", XattrFlags::empty()), Err(Errno::IO));
    assert_eq!(rustix::fs::copy_file_range(&ours, Some(&mut 4), &ours, Some(&mut 0), 2), Err(Errno::IO));
    shell(&cluster.path(1, ""), "if echo ours >> ../0/file || : > ../0/file; then exit 1; fi");
    let [file, other] = ["file", "other"].map(|name| cluster.path(0, name));
    assert_eq!(errno(fs::remove_file(&file)), Errno::IO);
    assert_eq!(errno(fs::rename(&file, &other)), Errno::IO);
    assert_eq!(errno(fs::hard_link(&file, &other)), Errno::IO);
    assert_eq!(errno(fs::write(&other, "ours").and_then(|()| fs::rename(&other, &file))), Errno::IO);
    assert_eq!(fs::read(cluster.path(1, "file")).unwrap(), b"theirs");

    // Once it has unlocked its last range, the program no longer believes that it holds anything.
    assert_eq!(fcntl(&ours, FcntlArg::F_SETLK(&range(F_UNLCK, 0, 10))), Err(nix::Error::EIO));
    ours.set_permissions(mode()).unwrap();
}

#[test]
fn pages_that_were_changed_under_a_lost_lock_are_not_written_back_after_the_unlock() {
    let cluster = Cluster::up("--sets 1");
    let (ours, theirs) = (open(&cluster, 0), open(&cluster, 1));
    ours.write_all_at(b"before", 0).unwrap();
    assert!(try_range(&ours, F_WRLCK, 0, 10));
    // SAFETY: the mapping is only written to, and the file never shrinks.
    let mut map = unsafe { MmapMut::map_mut(&ours) }.unwrap();
    map.copy_from_slice(b"mapped");
    lose_first_range(&cluster, &theirs);
    cluster.signal(Node::Client(0), Signal::CONT);
    assert_eq!(fcntl(&ours, FcntlArg::F_SETLK(&range(F_UNLCK, 0, 0))), Err(nix::Error::EIO));
    _ = map.flush();
    drop((map, ours));
    assert_eq!(fs::read(cluster.path(1, "file")).unwrap(), b"theirs");

    // SAFETY: as above.
    let mut map = unsafe { MmapMut::map_mut(&open(&cluster, 0)) }.unwrap();
    map.copy_from_slice(b"afresh");
    map.flush().unwrap();
    assert_eq!(fs::read(cluster.path(1, "file")).unwrap(), b"afresh");
}

#[test]
fn a_close_frees_the_locks_of_its_process_while_a_child_shares_the_open_file() {
    let cluster = Cluster::up("--sets 1");
    let theirs = open(&cluster, 1);
    for (kind, writes) in [(F_WRLCK, true), (F_RDLCK, false)] {
        let ours = File::options().read(!writes).write(writes).open(cluster.path(0, "file")).unwrap();
        let mut child = Command::new("sleep").arg("60").stdin(ours.try_clone().unwrap()).spawn().unwrap();
        assert!(try_range(&ours, kind, 0, 0) && !try_range(&theirs, F_WRLCK, 0, 0));
        flock(&ours, TRY).unwrap();
        drop(ours);
        // A `flock` belongs to the open file, which the child still has.
        let tries = BOTH_KINDS.map(|lock| lock(&theirs, TRY));
        child.kill().and_then(|()| child.wait()).unwrap();
        assert_eq!(tries, [Err(Errno::AGAIN), Ok(())]);
        eventually("the child's exit frees the flock", || flock(&theirs, TRY).is_ok());
        BOTH_KINDS.iter().for_each(|lock| lock(&theirs, FlockOperation::Unlock).unwrap());
    }
}

#[test]
fn a_flock_that_cannot_be_converted_is_given_up_as_on_a_local_disk() {
    let cluster = Cluster::up("--sets 1");
    let readers = [open(&cluster, 0), open(&cluster, 1)];
    readers.iter().for_each(|file| flock(file, FlockOperation::LockShared).unwrap());
    assert_eq!(readers.each_ref().map(|file| flock(file, TRY)), [Err(Errno::AGAIN), Ok(())]);
}

#[test]
fn a_test_for_a_lock_gives_the_lowest_conflict() {
    let cluster = Cluster::up("--sets 1");
    let (ours, theirs) = (open(&cluster, 0), open(&cluster, 1));
    assert!([50, 10, 30].iter().all(|&start| try_range(&ours, F_WRLCK, start, 5)));
    let mut conflict = range(F_RDLCK, 0, 0);
    fcntl(&theirs, FcntlArg::F_GETLK(&mut conflict)).unwrap();
    assert_eq!((conflict.l_start, conflict.l_len), (10, 5));
}

#[test]
fn neither_unlocking_nor_converting_splits_locks_beyond_the_limit() {
    const OWNERS: usize = 128;
    const RANGES_EACH: i64 = 4096 / OWNERS as i64;
    let cluster = Cluster::up("--sets 1");
    let set = |file: &File, kind, start, length| {
        fcntl(file, FcntlArg::F_OFD_SETLK(&range(kind, start, length))).map(drop)
    };
    // Many owners work at once, so that their unlocks share log entries.
    let files = together(OWNERS, |index| {
        let (file, start) = (open(&cluster, 0), 1000 * index as i64);
        set(&file, F_WRLCK, start, 900).unwrap();
        (1..RANGES_EACH).for_each(|gap| set(&file, F_UNLCK, start + 2 * gap - 1, 1).unwrap());
        file
    });
    for (kind, start) in [(F_UNLCK, 500), (F_RDLCK, 500), (F_WRLCK, 950)] {
        assert_eq!(set(&files[0], kind, start, 1), Err(nix::Error::ENOLCK));
    }
    let theirs = open(&cluster, 1);
    assert!(!try_range(&theirs, F_RDLCK, 500, 1), "a refusal changes nothing");
    // Whatever makes the list no longer still works.
    for (kind, start, length) in [(F_UNLCK, 899, 1), (F_WRLCK, 899, 10), (F_RDLCK, 0, 1)] {
        set(&files[0], kind, start, length).unwrap();
    }
    drop(files);
    eventually("closing frees them all", || try_range(&theirs, F_WRLCK, 0, 0));
}

#[test]
fn another_machine_finds_a_lock_free_as_soon_as_its_holders_close_has_returned() {
    let cluster = Cluster::up("--sets 1");
    // In this process, a child that another test is starting could share the descriptor.
    let program = "import fcntl, os, struct
whole = struct.pack('hhqqi4x', fcntl.F_WRLCK, 0, 0, 0, 0)
def flock(file): fcntl.flock(file, fcntl.LOCK_EX | fcntl.LOCK_NB)
def ranged(file): fcntl.fcntl(file, fcntl.F_OFD_SETLK, whole)
def tested(file): assert fcntl.fcntl(file, fcntl.F_OFD_GETLK, whole)[0] == fcntl.F_UNLCK; ranged(file)
for lock in flock, ranged, tested:
    for file in [os.open(f'../{turn % 2}/{lock.__name__}', os.O_RDWR | os.O_CREAT) for turn in range(200)]:
        lock(file); os.close(file)";
    shell(&cluster.path(0, ""), &format!("python3 -c \"{program}\""));
}
