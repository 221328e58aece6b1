//! A request that waits long is explained in the log, once, and a quick one is not.

use std::cell::RefCell;
use std::io;
use std::time::Duration;

use sixfold_protocol::entry::LogEntry;
use sixfold_protocol::message::{InodeRequest, Lease, Request, Want};
use sixfold_protocol::timing::LEASE_MAX;
use sixfold_protocol::{FRAGMENT, Version};

use crate::rig::{INODE, Rig, entry, granted, lock};

const QUICK: Duration = Duration::from_millis(100);
const SLOW: Duration = Duration::from_millis(600);

thread_local!(static LOG: RefCell<Vec<u8>> = const { RefCell::new(Vec::new()) });

/// Keeps what each test's thread logs apart.
struct ThreadLog;

impl io::Write for ThreadLog {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        LOG.with_borrow_mut(|log| log.write(bytes))
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

fn logging_rig() -> Rig {
    _ = tracing_subscriber::fmt().with_writer(|| ThreadLog).try_init();
    Rig::new()
}

/// The lines about slow requests since the last call.
fn slow_lines() -> Vec<String> {
    let log = String::from_utf8(LOG.take()).unwrap();
    log.lines().filter(|line| line.contains("slow ")).map(String::from).collect()
}

#[track_caller]
fn assert_one_line_with(parts: &[&str]) {
    let lines = slow_lines();
    assert!(lines.len() == 1 && parts.iter().all(|part| lines[0].contains(part)), "{lines:#?}");
}

fn append(rig: &mut Rig, link: u64, entry: LogEntry) {
    rig.send(
        link,
        Request::Inode(INODE, InodeRequest::Append { entry: entry.into(), committed: Version::ZERO }),
    );
}

#[test]
fn a_slow_lock_names_its_holder_and_says_that_it_was_recalled_and_is_silent() {
    let mut rig = logging_rig();
    rig.hello(1, 1);
    rig.hello(2, 2);
    rig.send(1, lock(1));
    rig.pass(QUICK);
    rig.send(2, lock(2));
    rig.pass(QUICK);
    assert_eq!(slow_lines(), [""; 0]);

    rig.pass(SLOW);
    assert_one_line_with(&[
        r#"slow lock: "mount 2""#,
        "has waited 700.0ms",
        r#""mount 1""#,
        "has held it (exclusive) for 800.0ms, was recalled 700.0ms ago, and was last heard 800.0ms ago",
    ]);
    rig.pass(SLOW);
    assert_eq!(slow_lines(), [""; 0]);
}

#[test]
fn a_stuck_disk_explains_the_entry_the_lock_behind_it_and_the_sync() {
    let mut rig = logging_rig();
    rig.hello(1, 1);
    rig.hello(2, 2);
    let grant = granted(&rig.send(1, lock(1)));
    append(&mut rig, 1, entry(Version::ZERO, grant));
    rig.send(1, Request::Inode(INODE, InodeRequest::Release { confirm: false }));
    rig.sync_while(|rig| {
        rig.pass(SLOW);
        assert_one_line_with(&["slow log entry", r#""mount 1""#, "waited 600.0ms", "for the disk to sync"]);
        rig.send(2, lock(2));
        rig.pass(SLOW);
        assert_one_line_with(&[r#"slow lock: "mount 2""#, "not synced yet"]);
    });
    assert_one_line_with(&["slow sync", "1.2s"]);
}

#[test]
fn an_entry_that_came_early_says_that_it_waits_for_its_predecessor() {
    let mut rig = logging_rig();
    rig.hello(1, 1);
    let grant = granted(&rig.send(1, lock(1)));
    let first = entry(Version::ZERO, grant);
    append(&mut rig, 1, entry(first.version, grant));
    rig.pass(SLOW);
    assert_one_line_with(&[
        "slow log entry",
        r#""mount 1""#,
        &format!("its predecessor {:?}", first.version),
    ]);
}

#[test]
fn a_slow_read_names_its_reader() {
    let mut rig = logging_rig();
    rig.hello(1, 1);
    let mut large = entry(Version::ZERO, granted(&rig.send(1, lock(1))));
    large.change.runs.insert(0, vec![7; 256 * FRAGMENT].into());
    let at = large.version;
    append(&mut rig, 1, large);
    rig.send(1, Request::Inode(INODE, InodeRequest::Committed(at)));
    (0..4).for_each(|_| _ = rig.sync());
    assert_eq!(slow_lines(), [""; 0]);

    rig.send(1, Request::Inode(INODE, InodeRequest::Fetch { serial: 1, at, want: Want::Fragments(0..256) }));
    rig.sync_while(|rig| _ = rig.pass(SLOW));
    assert_one_line_with(&["slow read", r#""mount 1""#, "600.0ms"]);
}

#[test]
fn a_flood_of_slow_waits_is_logged_at_a_bounded_rate_and_counted() {
    let mut rig = logging_rig();
    rig.hello(1, 1);
    rig.hello(2, 2);
    let mut wait_once = || {
        for client in [1, 2] {
            rig.send(client, Request::Ping(Lease { lasts: LEASE_MAX, ..Lease::default() }));
            rig.send(client, Request::Inode(INODE, InodeRequest::Release { confirm: false }));
        }
        rig.send(1, lock(1));
        rig.send(2, lock(2));
        rig.pass(SLOW);
    };
    // The first 17 fall within ten seconds.
    (0..17).for_each(|_| wait_once());
    assert_eq!(slow_lines().len(), 10);
    wait_once();
    assert_one_line_with(&["slow lock", "skipped=7"]);
}
