//! Lock calls that an outage overtakes.

use std::process::{Command, Stdio};
use std::thread;
use std::time::{Duration, Instant};

use rustix::fs::{FlockOperation, flock};

use super::extra_mount::ExtraMount;
use super::open_named;
use crate::support::{Cluster, Node, eventually};

const TRY: FlockOperation = FlockOperation::NonBlockingLockExclusive;

#[test]
fn a_signal_ends_a_wait_for_a_lock_in_an_outage() {
    const WAIT: &str = "import fcntl, os, signal, sys, threading
def leave(*_): os._exit(0)
number, file = getattr(signal, sys.argv[2]), open(sys.argv[1])
signal.signal(number, leave)
threading.Timer(2, signal.pthread_kill, [threading.get_ident(), number]).start()
fcntl.flock(file, fcntl.LOCK_EX); os._exit(1)";
    let cluster = Cluster::up("--sets 1");
    let hard = ExtraMount::start(&cluster, &["--hard"]);
    let held = open_named(&cluster, 1, "lock");
    flock(&held, TRY).unwrap();
    cluster.tool("heal --wait 120").succeeded();
    let start = || {
        let cases = [(&hard.path, "SIGALRM"), (&hard.path, "SIGCHLD"), (&cluster.path(0, ""), "SIGALRM")];
        cases.map(|(top, signal)| {
            let mut python = Command::new("python3");
            python.args(["-c", WAIT]).arg(top.join("lock")).arg(signal).stdin(Stdio::null()).spawn().unwrap()
        })
    };
    let queued = start();
    thread::sleep(Duration::from_secs(1));
    cluster.kill([0, 1].map(Node::Server));
    let (mut waiters, began) = (Vec::from_iter(queued.into_iter().chain(start())), Instant::now());
    let mut ends =
        || Vec::from_iter(waiters.iter_mut().map(|it| it.try_wait().unwrap().map(|it| it.success())));
    while ends().contains(&None) && began.elapsed() < Duration::from_secs(20) {
        thread::sleep(Duration::from_millis(100));
    }
    let ends = ends();
    waiters.iter_mut().for_each(|waiter| _ = waiter.kill().and_then(|()| waiter.wait()));
    assert_eq!(ends, [Some(true); 6]);

    cluster.dev("start --servers").succeeded();
    drop(held);
    eventually("no wait has left a lock", || flock(open_named(&cluster, 1, "lock"), TRY).is_ok());
}
