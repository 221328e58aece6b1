//! Several machines shorten one file at once, while its last page is being read into the page cache.

use std::fs::File;
use std::io::Write;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::thread;
use std::time::{Duration, Instant};

use rustix::fs::{MemfdFlags, memfd_create, sendfile};
use rustix::io::{Errno, retry_on_intr};

use super::mappings::{map, starved};
use super::stale_ends::BlindMount;
use super::{may_switch_user, open, together};
use crate::support::Cluster;

/// The truncation here is slow to wake. It gives the kernel its size after the other has cut the file further, and then waits
/// for the page that `sendfile` is reading. Until it has that page, the kernel takes no smaller size.
fn assert_sendfile_sends_no_zeroes(cluster: &Cluster, mount: &Path) {
    let there = open(cluster, 1);
    let wait_for_size = |size| while there.read_at(&mut [0; 3000], 0).unwrap() != size {};
    for round in 0..20 {
        there.write_all_at(&[b'x'; 3000], 0).unwrap();
        let target = File::options().write(true).open(mount.join("file")).unwrap();
        let source = File::open(mount.join("file")).unwrap();
        let sink = File::from(memfd_create("sink", MemfdFlags::empty()).unwrap());
        let length = thread::scope(|scope| {
            scope.spawn(|| starved(|| target.set_len(2000).unwrap()));
            wait_for_size(2000);
            thread::sleep(Duration::from_millis(round));
            scope.spawn(|| there.set_len(1000).unwrap());
            wait_for_size(1000);
            retry_on_intr(|| sendfile(&sink, &source, Some(&mut 0), 4096)).unwrap()
        });
        let mut sent = vec![0; length];
        sink.read_exact_at(&mut sent, 0).unwrap();
        assert!(!sent.contains(&0), "sendfile has sent zeroes");
    }
}

#[test]
fn sendfile_sends_no_zeroes_while_two_machines_shorten_the_file() {
    let cluster = Cluster::up("--sets 1");
    assert_sendfile_sends_no_zeroes(&cluster, &cluster.path(0, ""));
}

/// Nothing tells the mount whether this read is for `sendfile`, which may fail, or for a mapping, which must not.
#[test]
fn a_hidden_callers_sendfile_sends_no_zeroes_while_two_machines_shorten_the_file() {
    if may_switch_user() {
        let cluster = Cluster::up("--sets 1");
        assert_sendfile_sends_no_zeroes(&cluster, &BlindMount::new(&cluster).0);
    }
}

/// An append here that follows the truncation waits for the page that is being read, just as a truncation here does.
#[test]
fn sendfile_is_not_interrupted_while_another_machine_shortens_the_file() {
    let (cluster, began) = (Cluster::up("--sets 1"), Instant::now());
    together(32, |index| {
        let (name, role) = ((index / 4).to_string(), index % 4);
        let path = cluster.path(usize::from(role == 0), &name);
        File::options().append(true).create(true).open(&path).unwrap();
        let mut file = File::options().read(role > 1).write(role == 0).append(role == 1).open(path).unwrap();
        let sink = memfd_create("sink", MemfdFlags::empty()).unwrap();
        while began.elapsed() < Duration::from_secs(8) {
            match role {
                0 => [9000, 5000, 100].into_iter().for_each(|size| file.set_len(size).unwrap()),
                1 => file.write_all(b"a").unwrap(),
                _ => {
                    let sent = sendfile(&sink, &file, Some(&mut 0), 9000);
                    assert_ne!(sent, Err(Errno::INTR), "sendfile has been interrupted");
                    thread::sleep(Duration::from_millis(1));
                }
            }
        }
    });
}

#[test]
#[ignore = "known issue: slow-turns-on-busy-cores"]
fn truncations_of_a_mapped_file_stall_no_call() {
    truncate_a_mapped_file(Duration::from_secs(1));
}

/// A look at the kernel's size must not wait for the page that is being read.
#[test]
fn truncations_of_a_mapped_file_close_no_circle_of_waits() {
    truncate_a_mapped_file(Duration::from_secs(5));
}

fn truncate_a_mapped_file(limit: Duration) {
    let cluster = Cluster::up("--sets 1 --mounts 3");
    open(&cluster, 0).write_all_at(&[0; 8192], 0).unwrap();
    let began = Instant::now();
    together(12, |index| {
        let file = open(&cluster, index / 4);
        let mut map = map(&file);
        for round in (0_u64..).take_while(|_| began.elapsed() < Duration::from_secs(10)) {
            let call_began = Instant::now();
            map[index] = round as u8;
            match index % 4 {
                0 => thread::sleep(Duration::from_millis(1)),
                1 => map.flush().unwrap(),
                2 => file.write_all_at(b"x", 100).unwrap(),
                _ => file.set_len(8192 + (round + index as u64) * 3571 % 9000).unwrap(),
            }
            assert!(call_began.elapsed() < limit, "a call on a mapped file has stalled");
        }
    });
}
