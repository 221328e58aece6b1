//! Mapped files that a lock on another file guards, and those that nothing guards.

use std::fs::{self, File};
use std::os::unix::fs::FileExt;

use memmap2::Mmap;
use nix::fcntl::{FcntlArg, fcntl};
use nix::libc::{F_RDLCK, F_WRLCK};
use rustix::fs::{FlockOperation, fcntl_lock};
use rustix::process::Signal;

use super::file_locks::{range, try_range};
use super::mappings::{contents, map, shared_file};
use super::{errno, open_named, together};
use crate::support::{Cluster, Node, eventually};

/// Two machines count in one mapped byte, each time inside `guard`.
fn assert_counts_right(guard: impl Fn(File, &mut dyn FnMut()) + Sync) {
    let (cluster, here, there) = shared_file(&[0]);
    together(2, |mount| {
        let mut counter = map([&here, &there][mount]);
        (0..50).for_each(|_| guard(open_named(&cluster, mount, "lock"), &mut || counter[0] += 1));
    });
    assert_eq!(contents(&cluster), [100]);
}

#[test]
fn a_counter_in_a_mapping_counts_right_under_a_lock_on_another_file() {
    assert_counts_right(|lock, count| {
        lock.lock().unwrap();
        count();
        lock.unlock().unwrap();
    });
}

#[test]
fn a_counter_in_a_mapping_counts_right_under_a_flock_that_a_close_frees() {
    assert_counts_right(|lock, count| {
        lock.lock().unwrap();
        count();
    });
}

#[test]
fn a_counter_in_a_mapping_counts_right_under_a_record_lock_that_a_close_frees() {
    assert_counts_right(|lock, count| {
        fcntl_lock(&lock, FlockOperation::LockExclusive).unwrap();
        count();
    });
}

#[test]
fn a_lock_on_another_file_makes_a_read_only_mapping_current_even_after_a_pause() {
    let (cluster, _, there) = shared_file(b"old");
    let (file, lock) = (File::open(cluster.path(0, "file")).unwrap(), open_named(&cluster, 0, "lock"));
    // SAFETY: any bytes will do.
    let view = unsafe { Mmap::map(&file) }.unwrap();
    for text in [b"one", b"two"] {
        std::hint::black_box(view[0]);
        cluster.pause(Node::Client(0));
        there.write_all_at(text, 0).unwrap();
        cluster.signal(Node::Client(0), Signal::CONT);
        lock.lock_shared().unwrap();
        assert_eq!(&view[..], text);
        lock.unlock().unwrap();
    }
}

/// There are more of these than the kernel has background requests.
#[test]
fn many_locks_that_are_closed_at_once_beside_stores_all_come_free() {
    let (cluster, here, _) = shared_file(&[0; 40]);
    let open_all = || Vec::from_iter((0..40).map(|name| open_named(&cluster, 0, &name.to_string())));
    let (locks, again, mut map) = (open_all(), open_all(), map(&here));
    locks.iter().for_each(|lock| lock.lock().unwrap());
    map.fill(1);
    drop(locks);
    again.iter().for_each(|lock| lock.lock().unwrap());
    assert_eq!(contents(&cluster), [1; 40]);
}

/// Takes the locks that `mdb_env_open` does, and gives the table of readers and the data.
fn open_lmdb(cluster: &Cluster, mount: usize) -> nix::Result<[File; 2]> {
    let table = open_named(cluster, mount, "lock.mdb");
    let share = || fcntl(&table, FcntlArg::F_SETLKW(&range(F_RDLCK, 0, 1)));
    let is_first = try_range(&table, F_WRLCK, 0, 1);
    if is_first {
        table.set_len(8192).unwrap();
        map(&table)[..4].copy_from_slice(&0xBEEF_C0DE_u32.to_ne_bytes());
    } else {
        share()?;
    }
    let data = open_named(cluster, mount, "data.mdb");
    share()?;
    Ok([table, data])
}

#[test]
fn lmdb_works_on_one_machine_at_a_time() {
    let cluster = Cluster::up("--sets 1");
    let open = open_lmdb(&cluster, 0).unwrap();
    assert_eq!(open_lmdb(&cluster, 1).err(), Some(nix::Error::ENOLCK));
    drop(open);
    eventually("the other machine can open the database", || open_lmdb(&cluster, 1).is_ok());
}

#[test]
fn lmdb_cannot_commit_after_another_machine_has_taken_over() {
    let cluster = Cluster::up("--sets 1");
    let [_table, data] = open_lmdb(&cluster, 0).unwrap();
    cluster.pause(Node::Client(0));
    eventually("the other machine can open the database", || open_lmdb(&cluster, 1).is_ok());
    cluster.signal(Node::Client(0), Signal::CONT);
    assert_eq!(errno(data.write_at(b"commit", 0)), rustix::io::Errno::IO);
}

#[test]
fn machines_share_a_lock_on_the_first_byte_of_any_other_file() {
    let cluster = Cluster::up("--sets 1");
    fs::write(cluster.path(0, "lock.mdb"), "plain").unwrap();
    let files = [0, 1].map(|mount| open_named(&cluster, mount, "lock.mdb"));
    assert!(files.iter().all(|file| try_range(file, F_RDLCK, 0, 1)));
}
