//! Waits for locks, and for servers, and what ends them.

use std::fs;
use std::io::{Read, Write};
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::process::{Child, Command, Stdio};
use std::thread;
use std::time::{Duration, Instant};

use rustix::fs::{FlockOperation, flock};
use rustix::process::Signal;
use sixfold_protocol::InodeId;

use super::extra_mount::ExtraMount;
use super::stale_ends::BlindMount;
use super::unlinked::wait_until_deleted;
use super::{may_switch_user, open_named, shell};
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

/// Runs a Python program with a path for its argument, and waits for its first line.
fn start_python(program: &str, path: &Path) -> Child {
    let mut python = Command::new("python3");
    python.args(["-uc", &format!("import fcntl, mmap, os, signal, sys, time\n{program}")]).arg(path);
    let mut child = python.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap();
    child.stdout.as_mut().unwrap().read_exact(&mut [0]).unwrap();
    child
}

fn ends_within(child: &mut Child, seconds: u64) -> bool {
    let began = Instant::now();
    while child.try_wait().unwrap().is_none() && began.elapsed().as_secs() < seconds {
        thread::sleep(Duration::from_millis(50));
    }
    child.try_wait().unwrap().is_some()
}

/// Kills two servers, and has a program go on that waits for its input to end.
fn go_on_in_an_outage(cluster: &Cluster, program: &mut Child) {
    cluster.tool("heal --wait 120").succeeded();
    cluster.kill([0, 1].map(Node::Server));
    thread::sleep(Duration::from_secs(1));
    drop(program.stdin.take());
}

#[test]
fn a_routine_signal_fails_no_call_of_a_program_that_proc_hides_from_a_hard_mount() {
    if !may_switch_user() {
        return;
    }
    let cluster = Cluster::up("--sets 1 --mounts 1");
    let program = "import ctypes; print(); sys.stdin.read(); signal.signal(signal.SIGCHLD, lambda *_: None)
if not os.fork(): time.sleep(1); os._exit(0)
exit(ctypes.CDLL(None).mkdir(sys.argv[1].encode(), 0o755))";
    let (mut program, mut command) =
        (start_python(program, &cluster.dir.join("hard/new")), Command::new("sh"));
    let hide = format!("mount -t tmpfs none /proc/{}", program.id());
    command.args(["-c", r#"exec "$0" "$@" --hard"#]);
    let _mount = BlindMount::under(command, &cluster, "hard");
    shell(&cluster.dir, &hide);
    go_on_in_an_outage(&cluster, &mut program);
    assert!(!ends_within(&mut program, 4), "the call has failed");
    cluster.dev("start --servers").succeeded();
    assert!(program.wait().unwrap().success());
}

#[test]
#[ignore = "known issue: unkillable-hard-wait"]
fn a_program_that_waits_behind_another_on_a_hard_mount_can_be_killed() {
    let cluster = Cluster::up("--sets 1 --mounts 1");
    let hard = ExtraMount::start(&cluster, &["--hard"]);
    let append = "log = open(sys.argv[1], 'ab', 0); print(); sys.stdin.read(); log.write(b'x')";
    let [mut first, mut second] = [0, 1].map(|_| start_python(append, &hard.path.join("log")));
    go_on_in_an_outage(&cluster, &mut first);
    thread::sleep(Duration::from_secs(1));
    drop(second.stdin.take());
    thread::sleep(Duration::from_secs(1));
    second.kill().unwrap();
    let has_ended = ends_within(&mut second, 5);
    cluster.dev("start --servers").succeeded();
    _ = (first.wait(), second.wait());
    assert!(has_ended, "it outlives SIGKILL");
}

#[test]
fn one_of_two_programs_that_wait_for_each_others_ranges_is_refused() {
    let cluster = Cluster::up("--sets 1");
    let mut programs = [0, 1].map(|own| {
        let lock = |byte| format!("fcntl.lockf(file, fcntl.LOCK_EX, 1, {byte})");
        let program = format!(
            "file = open(sys.argv[1], 'a'); {}; print(); sys.stdin.read(); {}",
            lock(own),
            lock(1 - own)
        );
        start_python(&program, &cluster.path(own, "file"))
    });
    programs.iter_mut().for_each(|program| drop(program.stdin.take()));
    let has_ended = ends_within(&mut programs[0], 5);
    programs.iter_mut().for_each(|program| _ = program.kill().and_then(|()| program.wait()));
    assert!(has_ended, "both still wait");
}

#[test]
fn a_lock_on_a_removed_file_that_nobody_has_asked_for_outlasts_a_silence() {
    let cluster = Cluster::up("--sets 1");
    let file = open_named(&cluster, 0, "file");
    let inode = InodeId(file.metadata().unwrap().ino());
    flock(&file, FlockOperation::LockShared).unwrap();
    fs::remove_file(cluster.path(1, "file")).unwrap();
    cluster.signal(Node::Client(0), Signal::STOP);
    wait_until_deleted(&cluster, inode);
    cluster.signal(Node::Client(0), Signal::CONT);
    assert!(fs::write(cluster.path(0, "other"), "").is_ok(), "the mount is cut off");
}

/// Each call is on its way when two servers are paused, and so may land whatever the mount does.
#[test]
fn no_signal_fails_an_unlock_or_a_conversion_that_has_begun() {
    let cluster = Cluster::up("--sets 1 --mounts 1");
    let hard = ExtraMount::start(&cluster, &["--hard"]);
    let start = |(number, how)| {
        let program = format!(
            "import ctypes; file = open(sys.argv[1], 'w'); fcntl.flock(file, fcntl.LOCK_EX); print(); input()
signal.signal(signal.SIGALRM, lambda *_: None); signal.alarm(1)
print(ctypes.CDLL(None).flock(file.fileno(), fcntl.{how})); sys.stdin.read()"
        );
        start_python(&program, &hard.path.join(format!("{number}")))
    };
    let mut programs = Vec::from_iter(["LOCK_SH", "LOCK_UN"].repeat(4).into_iter().enumerate().map(start));
    cluster.tool("heal --wait 120").succeeded();
    (0..2).for_each(|server| cluster.signal(Node::Server(server), Signal::STOP));
    programs.iter_mut().for_each(|program| writeln!(program.stdin.as_ref().unwrap()).unwrap());
    thread::sleep(Duration::from_secs(8));
    (0..2).for_each(|server| cluster.signal(Node::Server(server), Signal::CONT));
    for (number, mut program) in programs.into_iter().enumerate() {
        let mut result = [0];
        program.stdout.as_mut().unwrap().read_exact(&mut result).unwrap();
        cluster.tool("heal --wait 120").succeeded();
        let shared =
            flock(open_named(&cluster, 0, &number.to_string()), FlockOperation::NonBlockingLockShared);
        assert_eq!(shared.is_ok(), result == *b"0", "call {number} has failed and landed");
        program.wait().unwrap();
    }
}

#[test]
fn just_one_of_three_programs_in_a_circle_of_files_is_refused() {
    let cluster = Cluster::up("");
    let mut programs = [0, 1, 2].map(|own| {
        let lock = |name| format!("fcntl.lockf(os.open('{name}', os.O_RDWR | os.O_CREAT), fcntl.LOCK_EX)");
        let (first, second) = (lock(own), lock((own + 1) % 3));
        let program = format!(
            "os.chdir(sys.argv[1]); {first}; print(); sys.stdin.read()\ntry: {second}\nexcept OSError as error: sys.exit(error.errno)"
        );
        start_python(&program, &cluster.path(own % 2, ""))
    });
    // A chain is no deadlock, however long it lasts.
    programs[..2].iter_mut().for_each(|program| drop(program.stdin.take()));
    assert!(!ends_within(&mut programs[0], 3) && !ends_within(&mut programs[1], 0));
    drop(programs[2].stdin.take());
    let mut codes = programs.map(|mut program| {
        if !ends_within(&mut program, 20) {
            program.kill().unwrap();
        }
        program.wait().unwrap().code()
    });
    codes.sort();
    assert_eq!(codes, [0, 0, libc::EDEADLK].map(Some));
}
