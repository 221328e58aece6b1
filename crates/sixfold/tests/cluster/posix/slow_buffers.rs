//! The mount reads its callers' memory, which can take any time to fault in.

use std::fs::{self, File};
use std::io::{self, ErrorKind, IoSlice, Write};
use std::os::unix::fs::FileExt;
use std::thread;
use std::time::{Duration, Instant};

use memmap2::Mmap;
use rustix::process::Signal;
use sixfold_protocol::STRIPE;

use super::mappings::map;
use super::open_named;
use crate::support::{Cluster, Node, noise};

/// More than a request holds.
const BUFFERS: usize = 300;

/// Pauses the second mount during the `calls`, and gives them a mapping of one of its files.
fn with_slow_memory<T>(cluster: &Cluster, calls: impl FnOnce(&[u8]) -> T) -> T {
    fs::write(cluster.path(0, "slow"), "slow").unwrap();
    // SAFETY: nothing changes the file.
    let slow = unsafe { Mmap::map(&File::open(cluster.path(1, "slow")).unwrap()) }.unwrap();
    cluster.pause(Node::Client(1));
    let outcome = calls(&slow);
    cluster.signal(Node::Client(1), Signal::CONT);
    outcome
}

/// The kernel sends the first piece without touching the `slow` memory.
fn write_then(mut file: &File, quick: &[u8], slow: &[u8]) -> io::Result<usize> {
    file.write_vectored(&Vec::from_iter(quick.chunks(quick.len() / BUFFERS).chain([slow]).map(IoSlice::new)))
}

#[test]
fn a_slow_buffer_ends_its_write_at_an_edge_and_fails_no_other() {
    let (cluster, quick, large) = (Cluster::up("--sets 1"), noise(1, 100 * BUFFERS), noise(2, 3 << 20));
    let path = |number: usize| cluster.path(0, &number.to_string());
    let write = |number: usize, slow: &[u8]| {
        let mut file = File::options().write(true).append(number % 2 == 1).create(true).open(path(number))?;
        file.write_all(b"old.")?;
        write_then(&file, &quick, slow)
    };
    let (counts, bystander) = with_slow_memory(&cluster, |slow| {
        thread::scope(|scope| {
            let writers = Vec::from_iter((0..40).map(|number| scope.spawn(move || write(number, slow))));
            thread::sleep(Duration::from_secs(2));
            let bystander = open_named(&cluster, 0, "bystander").write(&large[1..]);
            (Vec::from_iter(writers.into_iter().map(|writer| writer.join().unwrap())), bystander)
        })
    });
    assert_eq!(bystander.unwrap(), large.len() - 1);
    for (number, count) in counts.into_iter().enumerate() {
        let (count, found) = (count.unwrap(), fs::read(path(number)).unwrap());
        assert!(count > 0 && found.len() % STRIPE == 0, "{count} bytes are written");
        assert!(found == [b"old.", &quick[..count]].concat(), "the count is wrong");
    }
}

#[test]
fn a_read_into_a_mapping_is_not_lost_while_every_reader_of_memory_waits() {
    let cluster = Cluster::up("--sets 1 --mounts 3");
    let (source, target) = (open_named(&cluster, 0, "source"), open_named(&cluster, 0, "target"));
    source.write_all_at(b"new.", 0).and_then(|()| target.write_all_at(b"old.", 0)).unwrap();
    let files = Vec::from_iter((0..520).map(|number| open_named(&cluster, 0, &number.to_string())));
    let (mut mapping, elsewhere) = (map(&target), || fs::read(cluster.path(2, "target")).unwrap());
    let read = with_slow_memory(&cluster, |slow| {
        thread::scope(|scope| {
            for file in &files {
                scope.spawn(|| write_then(file, &[0; BUFFERS], slow));
            }
        });
        thread::scope(|scope| {
            // This takes the pinned page out of the cache.
            scope.spawn(|| {
                thread::sleep(Duration::from_secs(1));
                map(&target)
            });
            source.read_at(&mut mapping, 0)
        })
    });
    match read {
        Err(error) => assert_eq!((error.kind(), elsewhere()), (ErrorKind::Interrupted, b"old.".into())),
        Ok(_) => assert_eq!((&mapping[..], elsewhere()), (&b"new."[..], b"new.".into())),
    }
}

#[test]
#[ignore = "known issue: slow-buffer"]
fn a_write_waits_for_its_buffer_however_long_that_takes() {
    let cluster = Cluster::up("--sets 1");
    let (file, quick) = (open_named(&cluster, 0, "file"), noise(1, 100 * BUFFERS));
    let count = with_slow_memory(&cluster, |slow| {
        thread::scope(|scope| {
            let writer = scope.spawn(|| write_then(&file, &quick, slow));
            let began = Instant::now();
            while !writer.is_finished() && began.elapsed() < Duration::from_secs(30) {
                thread::sleep(Duration::from_millis(100));
            }
            cluster.signal(Node::Client(1), Signal::CONT);
            writer.join().unwrap()
        })
    });
    assert_eq!(count.ok(), Some(quick.len() + 4), "the write ends early");
}
