//! An append leaves the position where it ended.

use std::fs::{self, File};
use std::io::{Seek, Write};
use std::os::unix::fs::FileExt;
use std::process::Command;
use std::thread;
use std::time::Duration;

use rustix::process::{Pid, Signal, kill_process};

use super::together;
use crate::support::{Cluster, Node, eventually};

fn appender(cluster: &Cluster, mount: usize, name: &str) -> File {
    File::options().append(true).create(true).open(cluster.path(mount, name)).unwrap()
}

#[test]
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
fn appends_that_overlap_each_leave_the_position_where_they_end() {
    let cluster = Cluster::up("--sets 1 --mounts 3");
    let record = |thread: usize, number: usize| format!("{thread} {number:3}\n");
    let positions = together(6, |thread| {
        let mut log = appender(&cluster, thread % 3, "log");
        Vec::from_iter((0..200).map(|number| {
            log.write_all(record(thread, number).as_bytes()).unwrap();
            log.stream_position().unwrap() as usize
        }))
    });
    let log = fs::read_to_string(cluster.path(0, "log")).unwrap();
    for (thread, positions) in positions.iter().enumerate() {
        for (number, &position) in positions.iter().enumerate() {
            assert!(log[..position].ends_with(&record(thread, number)), "a wrong position");
        }
    }
}

#[test]
fn threads_that_share_an_open_file_leave_it_where_their_last_append_ends() {
    let cluster = Cluster::up("--sets 1");
    let logs = [0, 1].map(|mount| appender(&cluster, mount, "log"));
    for _ in 0..100 {
        together(6, |thread| (&logs[thread % 2]).write_all(&[thread as u8 % 2]).unwrap());
        let last = fs::read(cluster.path(0, "log")).unwrap().iter().rposition(|&byte| byte == 0).unwrap();
        assert_eq!((&logs[0]).stream_position().unwrap(), last as u64 + 1, "a wrong position");
    }
}

/// Runs `work` while another machine keeps appending to the log.
fn beside_appends(cluster: &Cluster, work: impl FnOnce() + Send) {
    let mut log = appender(cluster, 1, "log");
    thread::scope(|scope| {
        let work = scope.spawn(work);
        while !work.is_finished() {
            log.write_all(b"-").unwrap();
        }
    });
}

/// Real-time signals are queued, and each one that is delivered writes a byte to the pipe.
#[test]
fn a_program_whose_position_is_moved_loses_no_signal() {
    const PROGRAM: &str = "import os, signal, sys, time
log, (taken, note) = os.open(sys.argv[1], os.O_WRONLY | os.O_APPEND), os.pipe2(os.O_NONBLOCK)
signal.signal(signal.SIGRTMIN, lambda *_: None); signal.set_wakeup_fd(note)
if not os.fork():
    for _ in range(2000): os.kill(os.getppid(), signal.SIGRTMIN); time.sleep(0.001)
    os._exit(0)
while not os.waitpid(-1, os.WNOHANG)[0]: os.write(log, b'+')
assert len(os.read(taken, 9999)) == 2000";
    let cluster = Cluster::up("--sets 1");
    let mut python = Command::new("python3");
    python.args(["-c", PROGRAM]).arg(cluster.path(0, "log"));
    beside_appends(&cluster, || assert!(python.status().unwrap().success()));
}

#[test]
fn such_a_program_can_be_stopped_and_killed() {
    let cluster = Cluster::up("--sets 1");
    beside_appends(&cluster, || {
        for round in 0..40 {
            let log = appender(&cluster, 0, "log");
            let mut program =
                Command::new("sh").args(["-c", "while echo; do :; done"]).stdout(log).spawn().unwrap();
            let (pid, state) = (Pid::from_child(&program), format!("/proc/{}/stat", program.id()));
            let pause = || thread::sleep(Duration::from_micros(20_000 + 100 * round));
            pause();
            kill_process(pid, Signal::STOP).unwrap();
            eventually("it has stopped", || fs::read_to_string(&state).unwrap().contains(") T"));
            kill_process(pid, Signal::CONT).unwrap();
            pause();
            assert!(program.try_wait().unwrap().is_none(), "an append has failed");
            program.kill().unwrap();
            eventually("it has ended", || program.try_wait().unwrap().is_some());
        }
    });
}
