//! `scripts/guard-test` ends a test that hangs, says where, and leaves nothing of it.

use std::io::{BufRead, BufReader, Write, read_to_string};
use std::path::Path;
use std::process::{Command, Stdio};
use std::time::Duration;
use std::{env, fs, thread};

use rustix::process::{Pid, Signal, kill_process};
use sixfold_protocol::SET_SIZE;

use crate::posix::may_switch_user;
use crate::support::{Cluster, Node, Ran};

const GUARD: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../scripts/guard-test");

/// The mount has read the write's request, so no signal ends the writer.
#[test]
#[ignore = "it never ends, and is run by the test of the guard"]
fn hang_on_purpose() {
    let cluster = Cluster::up("--sets 1 --mounts 1");
    let mut file = fs::File::create(cluster.path(0, "log")).unwrap();
    (0..SET_SIZE).for_each(|server| cluster.pause(Node::Server(server)));
    let _writer = thread::spawn(move || file.write_all(b"line"));
    thread::sleep(Duration::from_millis(500));
    cluster.pause(Node::Client(0));
    println!("\nhanging in {}", cluster.dir.display());
    loop {
        thread::park();
    }
}

#[test]
fn a_hung_test_fails_with_its_stacks_and_logs_and_leaves_nothing() {
    if !may_switch_user() {
        return;
    }
    let mut command = Command::new(GUARD);
    command.arg(env::current_exe().unwrap()).args(["--ignored", "--nocapture", "guard::hang_on_purpose"]);
    let mut guard = command.stdout(Stdio::piped()).spawn().unwrap();
    let mut output = BufReader::new(guard.stdout.take().unwrap());
    let dir = (&mut output).lines().find_map(|line| Some(line.ok()?.strip_prefix("hanging in ")?.to_owned()));
    kill_process(Pid::from_child(&guard), Signal::TERM).unwrap();
    let (report, status, dir) = (read_to_string(output).unwrap(), guard.wait().unwrap(), dir.unwrap());

    assert_eq!(status.code(), Some(1));
    for words in ["request_wait_answer", "client/0/log", "mounted"] {
        assert!(report.contains(words), "expected {words:?} in: {report}");
    }
    let names_cluster = |path: &Path| fs::read_to_string(path).is_ok_and(|text| text.contains(&dir));
    assert!(!names_cluster("/proc/mounts".as_ref()));
    for node in ["client/0", "server/0"] {
        let pid = fs::read_to_string(format!("{dir}/{node}/pid")).unwrap();
        assert!(!names_cluster(format!("/proc/{}/cmdline", pid.trim()).as_ref()), "{node} still runs");
    }
    fs::remove_dir_all(&dir).unwrap();
}

#[test]
fn the_guard_passes_on_what_a_test_prints_and_how_it_ends() {
    let guarded = |script| Ran::new(Command::new(GUARD).args(["sh", "-c", script]));
    assert_eq!(guarded("sleep 1000 & echo out; echo error >&2").succeeded(), "out\nerror\n");
    assert_eq!(guarded("exit 101").output.status.code(), Some(101));
    guarded("kill -ABRT $$").failed_with(&["SIGABRT"]);
}
