//! Two machines shorten one file at once, while its last page is being read into the page cache.

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::thread;
use std::time::Duration;

use rustix::fs::{MemfdFlags, memfd_create, sendfile};
use rustix::io::retry_on_intr;

use super::mappings::starved;
use super::stale_ends::BlindMount;
use super::{may_switch_user, open};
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
#[ignore = "known issue: racing-truncations"]
fn a_hidden_callers_sendfile_sends_no_zeroes_while_two_machines_shorten_the_file() {
    if may_switch_user() {
        let cluster = Cluster::up("--sets 1");
        assert_sendfile_sends_no_zeroes(&cluster, &BlindMount::new(&cluster).0);
    }
}
