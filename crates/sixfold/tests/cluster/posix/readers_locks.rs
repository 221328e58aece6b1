//! File locks on a mount with a read-only credential.

use std::fs::{self, File};
use std::io::Read;

use rustix::fs::FlockOperation::{LockExclusive, LockShared, NonBlockingLockExclusive};
use rustix::fs::flock;
use rustix::io::Errno;

use super::extra_mount::ExtraMount;
use super::{errno, open, shell};
use crate::support::{Cluster, eventually};

fn mount_read_only(cluster: &Cluster) -> ExtraMount {
    ExtraMount::start(cluster, &["--credential", cluster.credential("read-only").to_str().unwrap()])
}

#[test]
fn sqlite_reads_whole_transactions_with_a_read_only_credential() {
    let cluster = Cluster::up("--sets 1 --mounts 1");
    let reader = mount_read_only(&cluster);
    let run =
        |dir, flags: &str, sql: &str| shell(dir, &format!("sqlite3 {flags} db '.timeout 60000' '{sql}'"));
    let top = cluster.path(0, "");
    run(&top, "", "create table a(n); create table b(n); insert into a values (0); insert into b values (0)");
    let transfers = "begin immediate; update a set n = n + 1; update b set n = n - 1; commit;".repeat(30);
    let read = |sql: &str| run(&reader.path, "-readonly", sql);
    std::thread::scope(|scope| {
        let writer = scope.spawn(|| run(&top, "", &transfers));
        while !writer.is_finished() {
            assert_eq!(read("select a.n + b.n from a, b"), "0\n");
        }
    });
    assert_eq!(read("select n from a"), "30\n");
}

#[test]
fn a_reader_that_keeps_a_writer_waiting_loses_its_lock_and_is_told() {
    let cluster = Cluster::up("--sets 1 --mounts 1");
    let (writer, mount) = (open(&cluster, 0), mount_read_only(&cluster));
    let mut reader = File::open(mount.path.join("file")).unwrap();
    assert_eq!([LockExclusive, LockShared].map(|how| flock(&reader, how)), [Err(Errno::PERM), Ok(())]);
    assert_eq!(flock(&writer, NonBlockingLockExclusive), Err(Errno::AGAIN));
    shell(&cluster.path(0, ""), "flock --wait 60 file sh -c 'echo new > file'");
    assert_eq!(errno(reader.read(&mut [0; 4])), Errno::NOLCK);
    fs::write(cluster.path(0, "other"), "plate").unwrap();
    assert_eq!(errno(fs::read(mount.path.join("other"))), Errno::IO, "the lock may guard any file");
    let bystander = format!("setsid --wait flock --shared {0:?} cat {0:?}", mount.path.join("other"));
    assert_eq!(shell(&cluster.dir, &bystander), "plate");
    drop(reader);
    eventually("the mount works again", || fs::read(mount.path.join("file")).is_ok_and(|it| it == b"new\n"));
}
