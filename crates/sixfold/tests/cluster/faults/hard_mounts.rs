//! On a hard mount, programs wait for the servers, and can still be stopped.

use std::io::{BufRead, BufReader, Read, Write};
use std::os::unix::process::ExitStatusExt;
use std::path::Path;
use std::process::{Child, Command, Stdio};
use std::time::Duration;
use std::{fs, thread};

use rustix::process::{Pid, Signal, kill_process};

use super::cluster_for_load;
use super::excuses::Fault;
use super::load::{BUSY, Load};
use crate::support::{Cluster, Node, eventually};

/// Any other mount has failed its calls by then.
const LONG_OUTAGE: Duration = Duration::from_secs(9);

#[test]
fn no_call_on_a_hard_mount_fails_or_happens_twice_in_a_long_outage() {
    let cluster = cluster_for_load("--hard");
    let load = Load::start(&cluster);
    sit_out_a_long_outage(&cluster, &load);
    load.check();
}

pub(super) fn sit_out_a_long_outage(cluster: &Cluster, load: &Load) {
    load.during(Fault::HardOutage, || {
        (0..3).for_each(|server| cluster.signal(Node::Server(server), Signal::STOP));
        cluster.kill((3..6).map(Node::Server));
        thread::sleep(LONG_OUTAGE);
        (0..3).for_each(|server| cluster.signal(Node::Server(server), Signal::CONT));
        cluster.dev("start --servers").succeeded();
    });
    load.await_progress(&BUSY);
}

/// A program that has a file open, and makes one append once its input ends. It handles `SIGINT` and `SIGCHLD`,
/// and exits with the append's error number.
fn appender(cluster: &Cluster, name: &str) -> Child {
    let script = "import ctypes, os, signal, sys
for handled in signal.SIGINT, signal.SIGCHLD: signal.signal(handled, lambda *_: None)
file, libc = os.open(sys.argv[1], os.O_WRONLY | os.O_CREAT | os.O_APPEND), ctypes.CDLL(None, use_errno=True)
print(flush=True)
sys.stdin.read()
os.close(1)
os._exit(0 if libc.write(file, b'line', 4) == 4 else ctypes.get_errno())";
    start_python(script, &cluster.path(0, name))
}

/// Returns once the script has printed a line.
fn start_python(script: &str, path: &Path) -> Child {
    let mut python = Command::new("python3");
    python.args(["-c", script]).arg(path).stdin(Stdio::piped()).stdout(Stdio::piped());
    let mut child = python.spawn().unwrap();
    BufReader::new(child.stdout.as_mut().unwrap()).read_line(&mut String::new()).unwrap();
    child
}

fn begin_append(appender: &mut Child) {
    appender.stdin.take().unwrap().flush().unwrap();
    appender.stdout.take().unwrap().read_to_end(&mut Vec::new()).unwrap();
    let (call, write) = (format!("/proc/{}/syscall", appender.id()), format!("{} ", libc::SYS_write));
    eventually("the append begins", || fs::read_to_string(&call).unwrap().starts_with(&write));
}

#[test]
fn a_signal_ends_a_wait_on_a_hard_mount_unless_it_is_routine() {
    let cluster = Cluster::up("--sets 1 --hard");
    let names = ["undisturbed", "interrupted", "killed"];
    let mut appenders = names.map(|name| appender(&cluster, name));
    cluster.kill((0..6).map(Node::Server));
    eventually("the mount notices", || cluster.log(Node::Client(0)).matches("lost the session").count() >= 6);
    for appender in &mut appenders {
        begin_append(appender);
        kill_process(Pid::from_child(appender), Signal::CHILD).unwrap();
    }
    let [undisturbed, interrupted, killed] = &mut appenders;
    for (appender, signal) in [(&mut *interrupted, Signal::INT), (&mut *killed, Signal::TERM)] {
        kill_process(Pid::from_child(appender), signal).unwrap();
        eventually("the program ends", || appender.try_wait().unwrap().is_some());
    }
    cluster.dev("start --servers").succeeded();
    eventually("the last append ends", || undisturbed.try_wait().unwrap().is_some());
    assert_eq!(undisturbed.wait().unwrap().code(), Some(0));
    assert_eq!(interrupted.wait().unwrap().code(), Some(libc::EINTR));
    assert_eq!(killed.wait().unwrap().signal(), Some(libc::SIGTERM));
    assert_eq!(names.map(|name| fs::read_to_string(cluster.path(1, name)).unwrap()), ["line", "", ""]);
}

/// The append waits for the page lease of a machine that is paused.
#[test]
fn no_handled_signal_ends_a_wait_while_the_servers_are_there() {
    let cluster = Cluster::up("--sets 1 --hard --locking eager");
    fs::write(cluster.path(1, "file"), "first ").unwrap();
    let mut appender = appender(&cluster, "file");
    let script = "import mmap, os, sys
mapping = mmap.mmap(os.open(sys.argv[1], os.O_RDWR), 0)
print(mapping[0], flush=True)
sys.stdin.read()";
    let mut mapper = start_python(script, &cluster.path(1, "file"));
    cluster.pause(Node::Client(1));
    begin_append(&mut appender);
    kill_process(Pid::from_child(&appender), Signal::INT).unwrap();
    let code = appender.wait().unwrap().code();
    cluster.signal(Node::Client(1), Signal::CONT);
    mapper.wait().unwrap();
    assert_eq!(code, Some(0), "the append has failed");
    assert_eq!(fs::read_to_string(cluster.path(0, "file")).unwrap(), "first line");
}
