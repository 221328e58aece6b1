//! An append leaves the position where it ended.

use std::fs::{self, File};
use std::io::{Seek, Write};
use std::os::unix::fs::FileExt;
use std::thread;
use std::time::Duration;

use rustix::process::Signal;

use super::together;
use crate::support::{Cluster, Node};

fn appender(cluster: &Cluster, mount: usize, name: &str) -> File {
    File::options().append(true).create(true).open(cluster.path(mount, name)).unwrap()
}

#[test]
#[ignore = "known issue: append-position-after-a-pause"]
fn an_append_that_begins_on_a_paused_mount_leaves_the_right_position() {
    let cluster = Cluster::up("--sets 1");
    let [mut first, mut second] = [0, 1].map(|mount| appender(&cluster, mount, "log"));
    thread::sleep(Duration::from_secs(1));
    cluster.pause(Node::Client(1));
    first.write_all(&[1; 5000]).unwrap();
    thread::scope(|scope| {
        scope.spawn(|| second.write_all(&[2; 10]).unwrap());
        thread::sleep(Duration::from_secs(1));
        cluster.signal(Node::Client(1), Signal::CONT);
    });
    assert_eq!(first.metadata().unwrap().len(), 5010);
    assert_eq!(second.stream_position().unwrap(), 5010, "a wrong position");
}

#[test]
#[ignore = "known issue: append-position-beside-a-write"]
fn an_append_beside_another_machines_extension_leaves_the_right_position() {
    let cluster = Cluster::up("--sets 1");
    for name in (0..200).map(|number| number.to_string()) {
        let mut log = appender(&cluster, 0, &name);
        log.write_all(&[1; 1000]).unwrap();
        let other = File::options().write(true).open(cluster.path(1, &name)).unwrap();
        thread::scope(|scope| {
            scope.spawn(|| other.write_all_at(&[1; 100], 9000).unwrap());
            log.write_all(&[2; 10]).unwrap();
        });
        let last = fs::read(cluster.path(1, &name)).unwrap().iter().rposition(|&byte| byte == 2).unwrap();
        assert_eq!(log.stream_position().unwrap(), last as u64 + 1, "a wrong position");
    }
}

#[test]
#[ignore = "known issue: append-position-beside-a-write"]
fn appends_that_overlap_each_leave_the_position_where_they_end() {
    let cluster = Cluster::up("--sets 1");
    let record = |mount: usize, number: usize| format!("{mount} {number:3}\n");
    let positions = together(2, |mount| {
        let mut log = appender(&cluster, mount, "log");
        Vec::from_iter((0..200).map(|number| {
            log.write_all(record(mount, number).as_bytes()).unwrap();
            log.stream_position().unwrap() as usize
        }))
    });
    let log = fs::read_to_string(cluster.path(0, "log")).unwrap();
    for (mount, positions) in positions.iter().enumerate() {
        for (number, &position) in positions.iter().enumerate() {
            assert!(log[..position].ends_with(&record(mount, number)), "a wrong position");
        }
    }
}
