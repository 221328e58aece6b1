//! What a lost file lock does to the other files that its program changes.

use std::fs;
use std::io::{BufRead, BufReader, Write};
use std::os::unix::fs::FileExt;
use std::process::{Child, ChildStdout, Command, Stdio};

use memmap2::MmapMut;
use rustix::fs::{FlockOperation, flock};
use rustix::process::Signal;

use super::{open_named, shell};
use crate::support::{Cluster, Node, eventually};

const TRY: FlockOperation = FlockOperation::NonBlockingLockExclusive;
const CHANGES: [&str; 10] = [
    "echo ours >&8",
    "echo ours >> data",
    ": > data",
    "truncate --size 1 data",
    "chmod 600 data",
    "mv draft data",
    "ln data twin",
    "rm data",
    ": > new",
    "mkdir folder",
];

/// A shell on mount 0 that runs one line after another.
struct Script(Child, BufReader<ChildStdout>);

impl Script {
    fn start(cluster: &Cluster, launch: &str) -> Self {
        let mut shell = Command::new("bash");
        shell.args(["-c", launch]).current_dir(cluster.path(0, "")).stderr(Stdio::null());
        let mut child = shell.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap();
        let output = BufReader::new(child.stdout.take().unwrap());
        Self(child, output)
    }

    fn succeeds(&mut self, line: &str) -> bool {
        writeln!(self.0.stdin.as_ref().unwrap(), "{line}; echo $?").unwrap();
        let mut status = String::new();
        self.1.read_line(&mut status).unwrap();
        status.trim().parse::<u8>().unwrap() == 0
    }
}

impl Drop for Script {
    fn drop(&mut self) {
        _ = self.0.wait();
    }
}

/// Pauses mount 0 until mount 1 has had each of these locks.
fn lose(cluster: &Cluster, locks: &[&str], meanwhile: impl FnOnce()) {
    cluster.pause(Node::Client(0));
    for name in locks {
        eventually("the lock is free", || flock(open_named(cluster, 1, name), TRY).is_ok());
    }
    meanwhile();
    cluster.signal(Node::Client(0), Signal::CONT);
}

#[test]
fn a_script_that_has_lost_its_lock_changes_nothing_until_it_lets_go_and_others_go_on() {
    let cluster = Cluster::up("");
    shell(&cluster.path(0, ""), "touch data draft");
    let launches = [
        "exec 9> shell; flock 9; exec bash",
        "exec flock --close parent bash",
        // The lock passes to an orphan.
        "exec 9> daemon; flock 9; bash <&0 &",
        "exec bash",
    ];
    let [mut opener, mut child, mut daemon, mut bystander] = launches.map(|it| Script::start(&cluster, it));
    for script in [&mut opener, &mut child, &mut daemon, &mut bystander] {
        assert!(script.succeeds("exec 8>> data; echo before >&8"));
    }
    lose(&cluster, &["shell", "parent", "daemon"], || fs::write(cluster.path(1, "data"), "theirs").unwrap());

    for (who, script) in [("opener", &mut opener), ("child", &mut child), ("daemon", &mut daemon)] {
        CHANGES.iter().for_each(|change| assert!(!script.succeeds(change), "{who}: {change}"));
        assert!(script.succeeds("grep --quiet theirs data"));
    }
    assert_eq!(shell(&cluster.path(1, ""), "echo *; cat data"), "daemon data draft parent shell\ntheirs");
    let log = cluster.log(Node::Client(0));
    assert!(log.contains(r#"write of "/data" failed: the file lock"#), "{log}");

    assert!(bystander.succeeds("exec 7< shell"));
    CHANGES.iter().for_each(|change| assert!(bystander.succeeds(change), "{change}"));
    assert!(opener.succeeds("flock --unlock 9 && echo ours > data"));
    assert!(daemon.succeeds("exec 9>&-; echo ours > data"));
    assert!(!child.succeeds("echo ours > data"));
}

#[test]
fn stores_that_were_made_under_a_lost_lock_on_another_file_are_never_committed() {
    let cluster = Cluster::up("--sets 1");
    let [lock, data, spare] = ["lock", "data", "spare"].map(|name| open_named(&cluster, 0, name));
    data.write_all_at(b"before", 0).unwrap();
    flock(&lock, TRY).unwrap();
    // SAFETY: the mapping is only written to, and the file never shrinks.
    let mut map = unsafe { MmapMut::map_mut(&data) }.unwrap();
    map.copy_from_slice(b"mapped");
    lose(&cluster, &["lock"], || open_named(&cluster, 1, "data").write_all_at(b"theirs", 0).unwrap());
    drop(lock);
    // A child that another test is starting may share the descriptor for a moment.
    eventually("the program has let go", || spare.write_all_at(b"ours", 0).is_ok());
    flock(open_named(&cluster, 0, "lock"), FlockOperation::LockExclusive).unwrap();
    _ = map.flush();
    drop((map, data));
    assert_eq!(fs::read(cluster.path(1, "data")).unwrap(), b"theirs");
}
