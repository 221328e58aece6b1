//! A lost file lock cuts its mount off until it is let go, also across a remount.

use std::io::{BufRead, BufReader, Write};
use std::os::unix::fs::{FileExt, MetadataExt};
use std::os::unix::process::ExitStatusExt;
use std::path::Path;
use std::process::{Child, ChildStdout, Command, Stdio};
use std::sync::Barrier;
use std::time::{Duration, Instant};
use std::{fs, thread};

use memmap2::MmapMut;
use nix::fcntl::{FcntlArg, fcntl};
use rustix::fs::{FlockOperation, flock};
use rustix::mount::{UnmountFlags, unmount};
use rustix::process::Signal;
use sixfold_protocol::InodeId;
use sixfold_protocol::timing::{FORWARD_OVER_AFTER, OUTAGE_GRACE};

use super::extra_mount::ExtraMount;
use super::file_locks::{range, try_range};
use super::programs::{ADD_TAKE, Sqlite};
use super::stale_ends::BlindMount;
use super::unlinked::wait_until_deleted;
use super::{may_switch_user, open_named, shell, together};
use crate::support::{Cluster, Node, eventually};

pub(super) const TRY: FlockOperation = FlockOperation::NonBlockingLockExclusive;
/// Puts a mount on the machine of a cluster's first.
pub(super) const BESIDE_MOUNT_0: [&str; 2] = ["--machine", "dev-0"];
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
const LOOKS: [&str; 4] = ["grep --quiet theirs data", "read -n 1 -u 7", "ls > /dev/null", "test -e data"];

/// A shell on mount 0 that runs one line after another.
pub(super) struct Script(Child, BufReader<ChildStdout>);

impl Script {
    pub(super) fn start(cluster: &Cluster, launch: &str) -> Self {
        let mut shell = Command::new("bash");
        shell.args(["-c", launch]).current_dir(cluster.path(0, "")).stderr(Stdio::null());
        let mut child = shell.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap();
        let output = BufReader::new(child.stdout.take().unwrap());
        Self(child, output)
    }

    /// A Python program that maps `file` and then runs `setup`. For each line, it stores into the mapping and calls `msync`.
    /// The lines `keep` and `sync` each do only one of the two.
    pub(super) fn mapping(cluster: &Cluster, file: &str, setup: &str) -> Self {
        let program = format!(
            "import ctypes, fcntl, mmap, os, sys
libc, data = ctypes.CDLL(None), os.open('{file}', os.O_RDWR)
pages = mmap.mmap(data, 0)
{setup}
for line in sys.stdin:
    if not line.startswith('sync'): pages[0] += 1
    print(0 if line.startswith('keep') else -libc.msync(ctypes.byref(ctypes.c_char.from_buffer(pages)), 1, {}), flush=True)",
            libc::MS_SYNC
        );
        let mut script = Self::start(cluster, &format!("exec python3 -c \"{program}\""));
        assert!(script.succeeds("store"));
        script
    }

    /// A Python program that runs `setup`, and then one line after another.
    pub(super) fn python(cluster: &Cluster, setup: &str) -> Self {
        let program = format!(
            "import ctypes, fcntl, mmap, os, sys
def mapped(name): return mmap.mmap(os.open(name, os.O_RDWR), 0)
def locked(name): lock = os.open(name, os.O_RDWR | os.O_CREAT); fcntl.flock(lock, fcntl.LOCK_EX); return lock
def change(): os.utime('.')
def fork_idler():
    wait, end = os.pipe()
    if not os.fork(): os.close(end); os.read(wait, 1); os._exit(0)
{setup}
for line in sys.stdin:
    try: exec(line.rpartition(';')[0]); print(0, flush=True)
    except OSError: print(1, flush=True)"
        );
        let mut script = Self::start(cluster, &format!("exec python3 -c \"{program}\""));
        assert!(script.succeeds("change()"));
        script
    }

    pub(super) fn id(&self) -> u32 {
        self.0.id()
    }

    pub(super) fn succeeds(&mut self, line: &str) -> bool {
        writeln!(self.0.stdin.as_ref().unwrap(), "{line}; echo $?").unwrap();
        let mut status = String::new();
        self.1.read_line(&mut status).unwrap();
        // A store that is refused may end its program with `SIGBUS`.
        !status.is_empty() && status.trim().parse::<u8>().unwrap() == 0
    }
}

impl Drop for Script {
    fn drop(&mut self) {
        _ = self.0.wait();
    }
}

/// Pauses mount 0 until mount 1 has had each of these locks.
pub(super) fn lose(cluster: &Cluster, locks: &[&str], meanwhile: impl FnOnce()) {
    cluster.pause(Node::Client(0));
    for name in locks {
        eventually("the lock is free", || flock(open_named(cluster, 1, name), TRY).is_ok());
    }
    meanwhile();
    cluster.signal(Node::Client(0), Signal::CONT);
}

#[test]
fn a_mount_changes_and_shows_nothing_until_every_lost_lock_is_let_go() {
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
        assert!(script.succeeds("exec 8>> data 7< data; echo before >&8"));
    }
    lose(&cluster, &["shell", "parent", "daemon"], || fs::write(cluster.path(1, "data"), "theirs").unwrap());

    for (who, script) in [&mut opener, &mut child, &mut daemon, &mut bystander].into_iter().enumerate() {
        CHANGES.iter().chain(&LOOKS).for_each(|line| assert!(!script.succeeds(line), "{who}: {line}"));
    }
    assert_eq!(shell(&cluster.path(1, ""), "echo *; cat data"), "daemon data draft parent shell\ntheirs");
    let log = cluster.log(Node::Client(0));
    assert!(log.contains(r#"write of "/data" failed: the file lock"#), "{log}");

    assert!(!opener.succeeds("flock --unlock 9"), "the unlock does not report the loss");
    drop(child);
    assert!(!bystander.succeeds("echo ours > data"));
    assert!(daemon.succeeds("exec 9>&-; grep --quiet theirs data"));
    LOOKS.iter().chain(&CHANGES).for_each(|line| assert!(bystander.succeeds(line), "{line}"));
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

#[test]
fn a_lost_lock_on_a_removed_file_is_not_taken_for_news_of_another_file() {
    let cluster = Cluster::up("--sets 1");
    let mut script = Script::start(&cluster, "exec 9> removed; flock 9; touch data; exec bash");
    let mut witness = Script::start(&cluster, "exec flock witness bash");
    assert!(script.succeeds("true") && witness.succeeds("true"));
    let removed = InodeId(cluster.path(0, "removed").metadata().unwrap().ino());
    let rival = open_named(&cluster, 1, "removed");
    assert!(script.succeeds("rm removed"));
    lose(&cluster, &["witness"], || {
        rival.lock().unwrap();
        drop(rival);
        wait_until_deleted(&cluster, removed);
    });
    drop(witness);
    assert!(script.succeeds("rm --force data 2>&1 | grep --quiet Input/output"));
    assert!(script.succeeds("mkdir folder 2>&1 | grep --quiet Input/output"));
    assert!(script.succeeds("exec 9>&-; rm data && mkdir folder"));
}

const AS_WORKER: &str = "if os.fork(): os.wait(); os._exit(0)";
const AS_DAEMON: &str = "if os.fork(): os._exit(0)";

fn take_lock(name: &str) -> String {
    format!("fcntl.flock(os.open('{name}', os.O_RDWR | os.O_CREAT), fcntl.LOCK_EX)")
}

#[test]
fn a_lost_lock_stops_the_stores_into_a_mapping_that_its_holder_has_inherited() {
    let cluster = Cluster::up("--sets 1");
    let mut scripts = [("worker", AS_WORKER), ("daemon", AS_DAEMON)].map(|(name, fork)| {
        fs::write(cluster.path(0, name), "before").unwrap();
        (name, Script::mapping(&cluster, name, &format!("{fork}\n{}", take_lock(&format!("{name}.lock")))))
    });
    lose(&cluster, &["worker.lock", "daemon.lock"], || {
        for (name, _) in &scripts {
            open_named(&cluster, 1, name).write_all_at(b"theirs", 0).unwrap();
        }
    });
    for (name, script) in &mut scripts {
        assert!(!script.succeeds("store"), "{name}");
        assert_eq!(fs::read(cluster.path(1, name)).unwrap(), b"theirs");
    }
}

#[test]
fn a_lost_lock_stops_the_stores_into_an_inherited_mapping_on_a_mount_that_may_not_trace_its_holder() {
    if !may_switch_user() {
        return;
    }
    let cluster = Cluster::up("--sets 1");
    let pid_file = cluster.dir.join("pid");
    let mut command = super::unprivileged::blindfolded("sh");
    command.args(["-c", r#"echo $$ > "$0"; exec "$@""#]).arg(&pid_file);
    let mount = BlindMount::under(command, &cluster, "user");
    let signal = |name| shell(&cluster.dir, &format!("kill -{name} $(cat pid)"));
    let [data, other, own, lock] = ["data", "other", "own", "lock"].map(|name| {
        fs::write(cluster.path(1, name), "before").unwrap();
        mount.0.join(name).display().to_string()
    });
    let mut worker = Script::mapping(&cluster, &data, &format!("{AS_WORKER}\n{}", take_lock(&lock)));
    let mut stranger = Script::mapping(&cluster, &other, "");
    // This one's child has a lock too, but runs another program, which ends with its parent.
    let job = format!(
        "import subprocess
job = subprocess.Popen(['flock', '{lock}2', 'sh', '-c', 'echo; exec cat'], stdin=-1, stdout=-1)
job.stdout.readline()"
    );
    let mut launcher = Script::mapping(&cluster, &own, &job);
    assert!(stranger.succeeds("keep") && launcher.succeeds("keep"));
    signal("STOP");
    eventually("the lock is free", || flock(open_named(&cluster, 1, "lock"), TRY).is_ok());
    open_named(&cluster, 1, "data").write_all_at(b"theirs", 0).unwrap();
    signal("CONT");
    assert!(!worker.succeeds("store"), "the next holder's data is overwritten");
    assert_eq!(fs::read(cluster.path(1, "data")).unwrap(), b"theirs");
    assert!(stranger.succeeds("sync"), "a process without the lock is stopped");
    assert!(launcher.succeeds("sync"), "a program without a lock has lost its stores");
    assert_eq!(shell(&cluster.path(1, ""), "cat other own"), "deforedefore");
}

#[test]
fn a_lost_lock_costs_an_unrelated_daemon_none_of_its_stores() {
    let cluster = Cluster::up("--sets 1");
    fs::write(cluster.path(0, "mapped"), "0").unwrap();
    let mut daemon = Script::mapping(&cluster, "mapped", AS_DAEMON);
    fs::write(cluster.path(0, "closed"), "0").unwrap();
    let mut tidy_daemon = Script::mapping(&cluster, "closed", &format!("os.closerange(3, 99)\n{AS_DAEMON}"));
    // The job ends when the shell does.
    let mut supervisor =
        Script::start(&cluster, "exec 9> lock; flock 9; exec 7> >(cat); exec 9>&-; exec bash");
    assert!(supervisor.succeeds("true") && daemon.succeeds("keep") && tidy_daemon.succeeds("keep"));
    lose(&cluster, &["lock"], || {});
    let outcomes =
        [daemon.succeeds("sync"), tidy_daemon.succeeds("sync"), supervisor.succeeds("echo ours > data")];
    assert_eq!(outcomes, [true, true, false], "a process without the lock is stopped");
    assert_eq!(fs::read(cluster.path(1, "mapped")).unwrap(), b"2");
}

#[test]
fn a_write_to_sqlites_log_does_not_fail_because_another_owner_unlocks_the_database() {
    let cluster = Cluster::up("--sets 1");
    let [database, log] = ["db", "db-wal"].map(|name| open_named(&cluster, 0, name));
    let start = Barrier::new(2);
    let failures = together(2, |thread| {
        let round = |round: &u64| {
            assert!(thread == 1 || try_range(&database, libc::F_WRLCK, 1 << 30, 2));
            start.wait();
            if thread == 1 {
                return log.write_all_at(b"frame", 0).is_err();
            }
            thread::sleep(Duration::from_micros(round * 5));
            !try_range(&database, libc::F_UNLCK, 0, 0)
        };
        (0..100).filter(round).count()
    });
    assert_eq!(failures, [0, 0]);
}

#[test]
fn sqlite_that_is_paused_while_it_waits_for_its_turn_commits_into_no_removed_log() {
    let cluster = Cluster::up("--sets 1");
    let [mut waiter, mut user] = [0, 1].map(|mount| Sqlite::open_in(&cluster.path(mount, "")));
    assert_eq!(user.run("pragma journal_mode = wal; create table takes (number);"), "wal");
    let answer = thread::scope(|scope| {
        let answer = scope.spawn(move || waiter.run(ADD_TAKE));
        thread::sleep(Duration::from_secs(1));
        cluster.pause(Node::Client(0));
        thread::sleep(Duration::from_secs(12));
        drop(user);
        cluster.signal(Node::Client(0), Signal::CONT);
        answer.join().unwrap()
    });
    let count = Sqlite::open_in(&cluster.path(1, "")).run("select count(*) from takes;");
    assert!(answer != "1" || count == "1", "a confirmed commit is lost: {count}");
}

#[test]
fn a_lost_lock_stops_an_orphan_that_works_for_its_holder() {
    let cluster = Cluster::up("--sets 1");
    let mut orphan = Script::start(&cluster, "exec 9> lock 7<&0; flock 9; (bash <&7 &) | cat; true");
    assert!(orphan.succeeds("true"));
    let mut rival = Script::start(&cluster, "exec 9> lock; exec bash");
    assert!(rival.succeeds("! flock --nonblock 9"));
    let mut daemon = Script::start(&cluster, "exec 9> daemon; flock 9; bash <&0 &");
    assert!(daemon.succeeds("true"));
    let mut on_another_mount = Script::start(&cluster, "exec 8< ../1/daemon 9< ../1/lock; exec bash");
    assert!(on_another_mount.succeeds("true"));
    lose(&cluster, &["lock", "daemon"], || fs::write(cluster.path(1, "data"), "theirs").unwrap());
    assert!(!orphan.succeeds("echo ours > data"), "the next holder's data is overwritten");
    drop((orphan, daemon));
    eventually("the mount works", || rival.succeeds("touch other"));
}

#[test]
fn a_lost_lock_lasts_as_long_as_a_mapping_or_a_socket_keeps_its_file() {
    let cluster = Cluster::up("--sets 1");
    let setup = "import socket
libc, lock = ctypes.CDLL(None), locked('mapped')
libc.mmap.restype = ctypes.c_void_p
page = ctypes.c_void_p(libc.mmap(None, 1, mmap.PROT_READ, mmap.MAP_SHARED, lock, None)); os.close(lock)";
    let mut program = Script::python(&cluster, setup);
    lose(&cluster, &["mapped"], || {});
    assert!(!program.succeeds("change()") && program.succeeds("libc.munmap(page, 1); change()"));

    let send = "ends, lock = socket.socketpair(), locked('sent'); socket.send_fds(ends[0], [b'.'], [lock])";
    assert!(program.succeeds(send) && program.succeeds("os.close(lock)"));
    lose(&cluster, &["sent"], || {});
    assert!(!program.succeeds("change()") && program.succeeds("ends[1].close(); change()"));
}

#[test]
fn a_silent_machine_keeps_the_locks_that_nobody_asks_for() {
    let cluster = Cluster::up("--sets 1 --mounts 3");
    let [ours, sharer, witness] = [0, 1, 2].map(|mount| open_named(&cluster, mount, "input"));
    flock(&ours, FlockOperation::LockShared).unwrap();
    assert!(try_range(&ours, libc::F_WRLCK, 0, 10) && try_range(&witness, libc::F_WRLCK, 10, 10));
    cluster.pause(Node::Client(0));
    thread::sleep(Duration::from_secs(2));
    cluster.kill([Node::Client(2)]);
    eventually("the dead machine's lock is free", || try_range(&sharer, libc::F_WRLCK, 10, 10));
    flock(&sharer, FlockOperation::NonBlockingLockShared).unwrap();
    cluster.signal(Node::Client(0), Signal::CONT);

    // The mount takes its locks up again, although none of its programs makes a call.
    let count_holders = || cluster.tool("locks /input").succeeded().matches(" holds ").count();
    let before = Instant::now();
    eventually("the locks are renewed", || count_holders() >= 4 && before.elapsed() > Duration::from_secs(3));
    assert!(!try_range(&sharer, libc::F_WRLCK, 0, 10) && flock(&sharer, TRY).is_err());
    fs::write(cluster.path(0, "output"), "ours").unwrap();
    flock(&ours, FlockOperation::Unlock).unwrap();
}

#[test]
fn a_lock_that_another_machine_was_told_is_free_is_lost() {
    let cluster = Cluster::up("--sets 1");
    let [ours, theirs] = [0, 1].map(|mount| open_named(&cluster, mount, "lock"));
    assert!(try_range(&ours, libc::F_WRLCK, 0, 0));
    cluster.pause(Node::Client(0));
    eventually("the lock is free", || {
        let mut found = range(libc::F_WRLCK, 0, 0);
        fcntl(&theirs, FcntlArg::F_GETLK(&mut found)).unwrap();
        i32::from(found.l_type) == libc::F_UNLCK
    });
    cluster.signal(Node::Client(0), Signal::CONT);
    assert!(fs::write(cluster.path(0, "data"), "ours").is_err());
}

/// Two holders of locks in a directory, and then two programs that have the same files open without a lock.
fn holders_and_others(cluster: &Cluster, directory: &Path) -> [Script; 4] {
    let setups = [
        "locked('whole')",
        "fcntl.lockf(os.open('ranged', os.O_RDWR | os.O_CREAT), fcntl.LOCK_EX); fork_idler()",
        "file = open('whole')",
        "file = open('ranged')",
    ];
    setups.map(|setup| Script::python(cluster, &format!("os.chdir('{}'); {setup}", directory.display())))
}

fn take_both_locks(cluster: &Cluster) {
    eventually("the lock is free", || flock(open_named(cluster, 1, "whole"), TRY).is_ok());
    eventually("the range is free", || try_range(&open_named(cluster, 1, "ranged"), libc::F_WRLCK, 0, 0));
}

#[test]
fn the_log_and_the_status_name_just_the_processes_that_must_let_go() {
    if !may_switch_user() {
        return;
    }
    let cluster = Cluster::up("--sets 1");
    let mut programs = holders_and_others(&cluster, &cluster.path(0, ""));
    lose(&cluster, &[], || take_both_locks(&cluster));
    let names = programs.each_ref().map(|program| format!("process {} (", program.0.id()));
    let named_in = |text: String| names.each_ref().map(|name| text.contains(name));
    let status = || cluster.tool("status").succeeded();
    eventually("the status names them", || named_in(status()) == [true, true, false, false]);
    assert_eq!(status().matches("process ").count(), 2);
    assert_eq!(named_in(cluster.log(Node::Client(0))), [true, true, false, false]);

    assert!(programs.iter_mut().all(|program| program.succeeds("pass") && !program.succeeds("change()")));
    assert!(programs[..2].iter_mut().all(|holder| holder.succeeds("os.close(3)")));
    assert!(programs[2].succeeds("change()"));
    eventually("the status names nobody", || !status().contains("process "));
}

#[test]
fn a_mount_that_may_kill_ends_just_the_holders_and_works_again() {
    if !may_switch_user() {
        return;
    }
    let cluster = Cluster::up("--sets 1");
    let mut command = Command::new("sh");
    command.args(["-c", r#"echo $$ > "$0"; exec "$@" --kill-on-lost-lock"#]).arg(cluster.dir.join("pid"));
    let mount = BlindMount::under(command, &cluster, "render");
    let [mut first, mut second, mut third, mut fourth] = holders_and_others(&cluster, &mount.0);
    // A large holder shows no files for a while before it has closed them.
    assert!(first.succeeds("scene = [b'x' * 65536 + bytes(it % 2) for it in range(65536)]"));
    assert!(
        third.succeeds("os.truncate('whole', 1); pages = mmap.mmap(file.fileno(), 0, prot=mmap.PROT_READ)")
    );
    shell(&cluster.dir, "kill -STOP $(cat pid)");
    take_both_locks(&cluster);
    shell(&cluster.dir, "kill -CONT $(cat pid)");
    for holder in [&mut first, &mut second] {
        eventually("the holder has ended", || holder.0.try_wait().unwrap().is_some());
        assert_eq!(holder.0.wait().unwrap().signal(), Some(libc::SIGKILL));
    }
    assert!(third.succeeds("change()") && fourth.succeeds("change()"));
}

/// A lock's mount dies, and one that may kill follows it. Gives whether that works once the holder has let go, although a stranger has
/// opened the locked file by this `redirection`.
fn successor_works_beside_a_stranger(redirection: &str) -> bool {
    let cluster = Cluster::up("--sets 1");
    let mut holder = Script::start(&cluster, "exec 9> lock; flock 9; exec bash");
    assert!(holder.succeeds("true"));
    let mut stranger = Script::start(&cluster, &format!("exec bash {redirection} lock"));
    assert!(stranger.succeeds("true"));
    cluster.kill([Node::Client(0)]);
    let mount = ExtraMount::start(&cluster, &[&BESIDE_MOUNT_0[..], &["--kill-on-lost-lock"]].concat());
    let works = || fs::write(mount.path.join("data"), "").is_ok();
    assert!(!works(), "the next holder's data is overwritten");
    assert!(
        [&mut holder, &mut stranger].map(|it| it.0.try_wait().unwrap()) == [None; 2],
        "a program is killed"
    );
    assert!(holder.succeeds("exec 9>&-"));
    let has_worked = works();
    assert!(stranger.succeeds("exec 8>&-") && works());
    has_worked
}

#[test]
fn a_successor_waits_for_no_program_that_has_opened_a_locked_file_in_another_way() {
    assert!(successor_works_beside_a_stranger("8<"), "a stranger keeps the mount cut off");
}

#[test]
fn a_successor_kills_no_program_that_has_opened_a_locked_file_in_the_same_way() {
    successor_works_beside_a_stranger("8>");
}

#[test]
#[ignore = "known issue: dead-mounts-lock-stops-its-machine"]
fn a_successor_waits_for_no_program_that_has_opened_a_locked_file_in_the_same_way() {
    assert!(successor_works_beside_a_stranger("8>"), "a stranger keeps the mount cut off");
}

#[test]
fn a_lost_lock_stops_the_stores_of_a_daemon_whose_first_thread_has_exited() {
    let cluster = Cluster::up("--sets 1");
    fs::write(cluster.path(0, "data"), "0").unwrap();
    let setup = format!(
        "import threading, time
lock = locked('lock')
{AS_DAEMON}
pages = mapped('data')
def store():
    while 'zombie' not in open('/proc/self/status').read(): time.sleep(0.01)
    print(0, flush=True); sys.stdin.readline(); pages[0] += 1
    try: pages.flush(); print(0, flush=True)
    except OSError: print(1, flush=True)
    finally: os._exit(0)
def leave(): threading.Thread(target=store).start(); ctypes.CDLL(None).syscall({}, 0)",
        libc::SYS_exit
    );
    let mut daemon = Script::python(&cluster, &setup);
    assert!(daemon.succeeds("leave()"));
    lose(&cluster, &["lock"], || fs::write(cluster.path(1, "data"), "theirs").unwrap());
    assert!(!daemon.succeeds("store"), "the next holder's data is overwritten");
    assert_eq!(fs::read(cluster.path(1, "data")).unwrap(), b"theirs");
}

/// A commit of stores would also drop their pages, and the next access would be a major fault.
#[test]
fn a_command_that_closes_its_scripts_lock_leaves_the_mappings_of_others_alone() {
    let cluster = Cluster::up("--sets 1");
    fs::write(cluster.path(0, "data"), "0").unwrap();
    let mut script = Script::start(&cluster, "exec 9> lock; flock 9; exec bash");
    let program = "import mmap, os, resource
pages = mmap.mmap(os.open('data', os.O_RDWR), 0)
def faults(): return resource.getrusage(resource.RUSAGE_SELF).ru_majflt
def is_dropped(close):
    pages[0] += 1; close(); before = faults(); pages[0]
    return faults() > before
def in_child(start):
    if not os.fork(): start(); os.close(9); os._exit(0)
    os.wait()
def as_stranger():
    os.closerange(3, 9); wait, end = os.pipe()
    if os.fork(): os.close(9); os.write(end, b'.'); os.wait(); os._exit(0)
    os.read(wait, 1)
exit(any(all(is_dropped(lambda: in_child(start)) for _ in range(20)) for start in (as_stranger, os.getpid)))";
    assert!(script.succeeds(&format!("python3 -c \"{program}\"")));
}

#[test]
fn a_mount_that_is_told_to_stop_keeps_its_file_locks_while_a_forwarded_change_could_still_start() {
    let cluster = Cluster::up("--sets 1");
    // Servers that have just started free nobody's locks.
    thread::sleep(Duration::from_secs(8));
    let _holder = Script::python(&cluster, "locked('lock')");
    let (next, began) = (open_named(&cluster, 1, "lock"), Instant::now());
    cluster.signal(Node::Client(0), Signal::TERM);
    eventually("the lock is free", || flock(&next, TRY).is_ok());
    assert!(began.elapsed() > FORWARD_OVER_AFTER, "the lock was free after {:?}", began.elapsed());
}

/// The file stays open a second time, so only the kernel's report of the last `close` tells that its lock has gone.
#[test]
fn a_program_goes_on_as_soon_as_it_has_closed_its_lost_locks_however_many_they_are() {
    let cluster = Cluster::up("--sets 1");
    let setup =
        "locks = [locked(f'lock{n}') for n in range(100)]; again = [open(f'lock{n}') for n in range(100)]";
    let mut program = Script::python(&cluster, setup);
    lose(&cluster, &["lock0", "lock99"], || {});
    assert!(!program.succeeds("change()"));
    assert!(program.succeeds("os.closerange(locks[0], locks[-1] + 1); change()"));
}

#[test]
fn a_lost_lock_stops_the_stores_into_a_mapping_that_was_inherited_without_its_descriptor() {
    let cluster = Cluster::up("--sets 1");
    fs::write(cluster.path(0, "data"), "before").unwrap();
    let setup = format!("os.closerange(3, 99)\n{AS_WORKER}\n{}", take_lock("lock"));
    let mut worker = Script::mapping(&cluster, "data", &setup);
    lose(&cluster, &["lock"], || fs::write(cluster.path(1, "data"), "theirs").unwrap());
    assert!(!worker.succeeds("store"), "the next holder's data is overwritten");
}

/// A program maps `data`, and runs `setup`, which takes the lock. Once that is lost, it stores into the mapping and runs `end`.
///
/// Python's own mappings keep a descriptor.
fn assert_stores_are_refused(setup: &str, end: &str) {
    let cluster = Cluster::up("--sets 1");
    fs::write(cluster.path(0, "data"), "before").unwrap();
    let setup = format!(
        "import time
libc, data = ctypes.CDLL(None), os.open('data', os.O_RDWR)
libc.mmap.restype = ctypes.c_void_p
pages = ctypes.c_void_p(libc.mmap(None, ctypes.c_size_t(6), 3, mmap.MAP_SHARED, data, ctypes.c_long(0)))
def sync(): libc.msync(pages, ctypes.c_size_t(6), {})
def become_worker():
    {AS_WORKER}
def become_daemon():
    parent = os.getpid()
    {AS_DAEMON}
    while os.getppid() == parent: time.sleep(0.01)
{setup}",
        libc::MS_SYNC
    );
    let mut program = Script::python(&cluster, &setup);
    lose(&cluster, &["lock"], || fs::write(cluster.path(1, "data"), "theirs").unwrap());
    let has_ended = program.succeeds(&format!("ctypes.memmove(pages, b'stale!', 6); {end}"));
    assert!(has_ended || program.1.fill_buf().unwrap().is_empty(), "only `SIGBUS` can refuse a store");
    let data = fs::read_to_string(cluster.path(1, "data")).unwrap();
    assert_eq!(data, "theirs", "the next holder's data is overwritten");
}

#[test]
fn a_lost_lock_stops_the_stores_of_a_worker_that_then_closes_the_inherited_file() {
    assert_stores_are_refused("become_worker(); locked('lock')", "libc.close(data)");
}

#[test]
fn a_lost_lock_stops_the_stores_of_a_daemon_that_then_closes_the_inherited_file() {
    assert_stores_are_refused("become_daemon(); locked('lock')", "libc.close(data)");
}

#[test]
fn a_lost_lock_stops_the_stores_of_a_daemon_that_has_inherited_only_the_mapping() {
    assert_stores_are_refused("os.close(data); become_daemon(); locked('lock')", "sync()");
}

#[test]
fn a_lost_lock_stops_the_stores_of_a_daemon_that_has_inherited_lock_and_mapping_from_two_processes() {
    assert_stores_are_refused("become_daemon(); locked('lock'); become_daemon()", "sync()");
}

#[test]
fn an_unlock_fails_if_the_stores_under_its_lock_are_refused() {
    let cluster = Cluster::up("--sets 1");
    fs::write(cluster.path(0, "data"), "0").unwrap();
    let mut program = Script::python(&cluster, "lock, pages = locked('data'), mapped('data'); pages[0]");
    lose(&cluster, &["data"], || {});
    assert!(!program.succeeds("pages[0] += 1; fcntl.flock(lock, fcntl.LOCK_UN)"), "the loss is not reported");
}

#[test]
fn a_parent_that_has_lost_its_lock_is_told_although_its_child_has_had_the_kernels_report() {
    let cluster = Cluster::up("--sets 1");
    fs::write(cluster.path(0, "data"), "0").unwrap();
    let setup = "pages, (wait, end) = mapped('data'), os.pipe()
if not os.fork():
    os.close(end); os.read(wait, 1)
    try: pages.flush()
    finally: os._exit(0)
locked('lock')";
    let mut parent = Script::python(&cluster, setup);
    assert!(parent.succeeds("pages[0] += 1"));
    lose(&cluster, &["lock"], || open_named(&cluster, 1, "data").write_all_at(b"9", 0).unwrap());
    assert!(parent.succeeds("os.close(end); os.wait()"));
    assert!(!parent.succeeds("pages.flush()"), "the loss is not reported");
}

#[test]
fn a_lost_lock_costs_a_process_that_has_left_it_to_a_child_none_of_its_stores() {
    let cluster = Cluster::up("--sets 1");
    fs::write(cluster.path(0, "mapped"), "0").unwrap();
    // The child ends when its parent does.
    let setup = "lock, (wait, end) = os.open('lock', os.O_RDWR | os.O_CREAT), os.pipe()
fcntl.flock(lock, fcntl.LOCK_EX)
if not os.fork(): os.close(end); os.read(wait, 1); os._exit(0)
os.close(lock)";
    let mut parent = Script::mapping(&cluster, "mapped", setup);
    assert!(parent.succeeds("keep"));
    lose(&cluster, &["lock"], || {});
    assert!(parent.succeeds("sync"), "a process without the lock is stopped");
    assert_eq!(fs::read(cluster.path(1, "mapped")).unwrap(), b"2");
}

#[test]
fn a_mapping_goes_on_under_a_lost_lock_only_if_its_file_has_not_changed() {
    let cluster = Cluster::up("--sets 1");
    let [mut library, mut data] = ["library", "data"].map(|name| {
        fs::write(cluster.path(1, name), "before").unwrap();
        Script::python(&cluster, &format!("pages = mmap.mmap(os.open('{name}', 0), 0, prot=mmap.PROT_READ)"))
    });
    let mut holder = Script::python(&cluster, "locked('lock')");
    assert!(data.succeeds("pages[0]"));
    thread::sleep(Duration::from_secs(3));
    lose(&cluster, &["lock"], || open_named(&cluster, 1, "data").write_all_at(b"theirs", 0).unwrap());
    assert!(!holder.succeeds("change()"));
    assert!(library.succeeds("assert pages[:] == b'before'"), "a program without the lock is killed");
    assert!(!data.succeeds("pages[0]"), "the file has changed under a lock");
}

#[test]
fn a_holder_cannot_store_into_a_file_once_the_next_holder_has_read_it() {
    let cluster = Cluster::up("--sets 1");
    fs::write(cluster.path(0, "data"), "0").unwrap();
    let mut holder = Script::mapping(&cluster, "data", &take_lock("lock"));
    lose(&cluster, &["lock"], || {});
    assert_eq!(fs::read(cluster.path(1, "data")).unwrap(), b"1");
    assert!(!holder.succeeds("store"));
    assert_eq!(fs::read(cluster.path(1, "data")).unwrap(), b"1");
}

#[test]
fn a_program_that_has_lost_its_lock_does_not_read_the_next_holders_changes() {
    let cluster = Cluster::up("--sets 1");
    fs::write(cluster.path(0, "data"), "before").unwrap();
    let mut reader = Script::python(&cluster, "data = locked('data')");
    lose(&cluster, &["data"], || fs::write(cluster.path(1, "data"), "theirs").unwrap());
    assert!(!reader.succeeds("os.pread(data, 6, 0)"), "the file has changed under a lock");
}

#[test]
fn a_lost_lock_of_any_kind_stops_reads_until_it_is_let_go() {
    let cluster = Cluster::up("--sets 1");
    shell(&cluster.path(0, ""), "echo before | tee ranged wrapped orphaned");
    let mut ranged =
        Script::python(&cluster, "data = os.open('ranged', os.O_RDWR); fcntl.lockf(data, fcntl.LOCK_SH)");
    let launches = ["exec flock --close wrapped bash", "exec 9< orphaned; flock 9; bash <&0 &", "exec bash"];
    let [mut child, mut daemon, mut bystander] = launches.map(|it| Script::start(&cluster, it));
    assert!(child.succeeds("grep -q . wrapped") && daemon.succeeds("true"));
    cluster.pause(Node::Client(0));
    eventually("the range is free", || try_range(&open_named(&cluster, 1, "ranged"), libc::F_WRLCK, 0, 1));
    lose(&cluster, &["wrapped", "orphaned"], || {});

    assert!(!ranged.succeeds("os.read(os.open('ranged', os.O_RDONLY), 1)"));
    assert!(!child.succeeds("grep -q . wrapped") && !daemon.succeeds("grep -q . <&9"));
    drop(child);
    assert!(daemon.succeeds("exec 9<&-") && !bystander.succeeds("grep -q . wrapped"));
    assert!(!ranged.succeeds("fcntl.lockf(data, fcntl.LOCK_UN)") && ranged.succeeds("os.read(data, 1)"));
    assert!(bystander.succeeds("grep -q . ranged && grep -q . wrapped && grep -q . orphaned"));
}

#[test]
fn a_program_that_has_lost_its_lock_does_not_read_the_next_holders_changes_to_another_file() {
    let cluster = Cluster::up("--sets 1");
    let mut reader = Script::python(&cluster, "locked('lock')");
    lose(&cluster, &["lock"], || fs::write(cluster.path(1, "data"), "theirs").unwrap());
    assert!(!reader.succeeds("open('data').read()"), "the file has changed under a lock");
}

#[test]
fn a_lock_that_is_lost_with_its_mount_stops_its_program_on_the_next_mount() {
    let cluster = Cluster::up("--sets 1");
    let mut script = Script::start(&cluster, "exec 9> lock; flock 9; exec bash");
    assert!(script.succeeds("true"));
    cluster.crash_and_remount(0);
    eventually("the lock is free", || flock(open_named(&cluster, 1, "lock"), TRY).is_ok());
    fs::write(cluster.path(1, "data"), "theirs").unwrap();
    let change = format!("echo ours > {:?}", cluster.path(0, "data"));
    assert!(!script.succeeds(&change), "the next holder's data is overwritten");
    fs::write(cluster.path(1, "data"), "theirs").unwrap();
    assert!(script.succeeds(&format!("exec 9>&-; {change}")));
}

/// A pipe in `/proc` makes the search as slow as it can be on a crowded machine.
#[test]
fn a_program_that_has_let_go_is_not_refused_because_a_stranger_holds_up_the_search() {
    if !may_switch_user() {
        return;
    }
    let cluster = Cluster::up("--sets 1");
    let mut script = Script::start(&cluster, "exec 9> lock; flock 9; exec bash");
    let stranger = Script::start(&cluster, "exec bash");
    assert!(script.succeeds("true"));
    cluster.crash_and_remount(0);
    let maps = format!("/proc/{}/maps", stranger.0.id());
    shell(&cluster.dir, &format!("mkfifo pipe; mount --bind pipe {maps}"));
    let change = format!("exec 9>&-; echo ours > {:?}", cluster.path(0, "data"));
    thread::scope(|scope| {
        let has_changed = scope.spawn(|| script.succeeds(&change));
        thread::sleep(OUTAGE_GRACE + Duration::from_secs(2));
        shell(&cluster.dir, &format!("exec 9<> pipe; umount --lazy {maps}"));
        assert!(has_changed.join().unwrap(), "the mount is cut off for a lock that has been let go");
    });
}

#[test]
fn new_mounts_are_cut_off_until_nobody_has_a_locked_file_of_the_dead_one() {
    let cluster = Cluster::up("--sets 1");
    let mut ranged = Script::python(&cluster, "lock = open('ranged', 'w'); fcntl.lockf(lock, fcntl.LOCK_EX)");
    let launches = [
        "exec 9> held; flock 9; exec bash",
        "exec flock --close wrapped bash",
        "exec 9> held; flock --nonblock 9; exec bash",
        "exec 9> freed; flock 9; flock --unlock 9; exec bash",
        "exec 9> plain; exec bash",
    ];
    let [mut opener, mut child, mut refused, mut unlocked, mut idle] = launches.map(|launch| {
        let mut script = Script::start(&cluster, launch);
        assert!(script.succeeds("true"));
        script
    });
    let data = cluster.path(0, "data");
    let (change, python_change) = (format!("echo ours > {data:?}"), format!("open({data:?}, 'w').close()"));
    for _ in 0..2 {
        cluster.crash_and_remount(0);
        assert!(!idle.succeeds(&change));
        assert!(!opener.succeeds(&change) && !child.succeeds(&change) && !ranged.succeeds(&python_change));
    }
    assert!(cluster.log(Node::Client(0)).contains(&format!("process {} (", opener.0.id())));
    drop((child, ranged));
    assert!(refused.succeeds("exec 9>&-") && !idle.succeeds(&change));
    assert!(opener.succeeds(&format!("exec 9>&-; {change}")));
    assert!(unlocked.succeeds(&change) && idle.succeeds(&change));
}

#[test]
fn a_mount_that_follows_a_detached_one_waits_for_its_locks_and_that_one_grants_no_more() {
    if !may_switch_user() {
        return;
    }
    let cluster = Cluster::up("--sets 1");
    let (at, data) = (cluster.dir.join("twice"), cluster.dir.join("twice/data"));
    let old = BlindMount::under(Command::new("env"), &cluster, "twice");
    let mut script =
        Script::start(&cluster, &format!("cd {at:?}; exec 8> later 9> lock; flock 9; exec bash"));
    assert!(script.succeeds("true"));
    drop(old);
    let new = BlindMount::under(Command::new("env"), &cluster, "twice");
    assert!(script.succeeds("echo ours > data") && !script.succeeds("flock 8"));
    assert!(fs::write(&data, "ours").is_err());
    assert!(script.succeeds("flock --unlock 9"));
    eventually("the new mount works", || fs::write(&data, "ours").is_ok());
    drop((script, new));
    eventually("no list is left", || fs::read_dir(&at).unwrap().next().is_none());
}

/// The new mount gets the dead one's id in `/proc`, unless another test takes it first.
#[test]
fn a_file_that_is_opened_anew_does_not_pass_for_one_of_a_dead_mount() {
    let unique_id = rustix::fs::StatxFlags::from_bits_retain(libc::STATX_MNT_ID_UNIQUE);
    let root = rustix::fs::statx(rustix::fs::CWD, "/", rustix::fs::AtFlags::empty(), unique_id).unwrap();
    if root.stx_mask & unique_id.bits() == 0 {
        return eprintln!("skipped: this kernel has no unique mount ids");
    }
    let cluster = Cluster::up("--sets 1");
    let (lock, data) = (cluster.path(0, "lock"), cluster.path(1, "data"));
    let mut script = Script::start(&cluster, "cd /; exec bash");
    for _ in 0..3 {
        assert!(script.succeeds(&format!("exec 9> {lock:?}; flock --shared 9")));
        cluster.kill([Node::Client(0)]);
        cluster.crash_and_remount(1);
        assert!(script.succeeds("exec 9>&-"));
        unmount(cluster.path(0, ""), UnmountFlags::DETACH).unwrap();
        cluster.dev("start --mount 0").succeeded();
        assert!(
            script.succeeds(&format!("exec 9< {lock:?}; echo ours > {data:?}")),
            "a new file passes for lost"
        );
    }
}

#[test]
fn a_lock_that_is_lost_with_its_mount_stops_the_daemon_that_has_inherited_it() {
    let cluster = Cluster::up("--sets 1");
    let mut daemon = Script::start(&cluster, "exec 9> lock; flock 9; bash <&0 &");
    assert!(daemon.succeeds("true"));
    let input = daemon.0.stdin.take();
    daemon.0.wait().unwrap();
    daemon.0.stdin = input;
    cluster.crash_and_remount(0);
    eventually("the lock is free", || flock(open_named(&cluster, 1, "lock"), TRY).is_ok());
    let change = format!("echo ours > {:?}", cluster.path(0, "data"));
    assert!(!daemon.succeeds(&change), "the next holder's data is overwritten");
}

#[test]
fn a_new_mount_waits_for_a_thread_with_descriptors_of_its_own_and_not_for_a_waiter() {
    let cluster = Cluster::up("--sets 1");
    let theirs = open_named(&cluster, 1, "wanted");
    flock(&theirs, TRY).unwrap();
    let mut waiter = Script::start(&cluster, "exec 9> wanted; flock 9; exec bash");
    eventually("it waits", || cluster.tool("locks /wanted").succeeded().contains("has waited"));
    let setup = format!(
        "import threading
ready, end = threading.Event(), threading.Event()
def hold(): assert ctypes.CDLL(None).unshare({}) == 0; locked('lock'); ready.set(); end.wait()
threading.Thread(target=hold, daemon=True).start(); ready.wait()",
        libc::CLONE_FILES
    );
    let mut holder = Script::python(&cluster, &setup);
    cluster.crash_and_remount(0);
    let change = format!("echo ours > {:?}", cluster.path(0, "data"));
    assert!(!waiter.succeeds(&change), "the next holder's data is overwritten");
    assert!(holder.succeeds("end.set()"));
    eventually("the mount works", || waiter.succeeds(&change));
}

#[test]
fn a_lock_that_is_lost_with_its_mount_stops_a_new_mount_on_any_directory() {
    let cluster = Cluster::up("--sets 1");
    let mut script = Script::start(&cluster, "exec 9> lock; flock 9; exec bash");
    assert!(script.succeeds("true"));
    let change = |mount: &ExtraMount| format!("echo ours > {:?}", mount.path.join("data"));
    assert!(
        script.succeeds(&change(&ExtraMount::start(&cluster, &BESIDE_MOUNT_0))),
        "a lock that stands stops a mount"
    );
    cluster.kill([Node::Client(0)]);
    let elsewhere = ExtraMount::start(&cluster, &BESIDE_MOUNT_0);
    assert!(!script.succeeds(&change(&elsewhere)), "the next holder's data is overwritten");
    assert!(script.succeeds("exec 9>&-"));
    eventually("the mount works", || script.succeeds(&change(&elsewhere)));
}

#[test]
fn a_new_mount_waits_for_a_locked_file_that_is_inside_a_socket() {
    let cluster = Cluster::up("--sets 1");
    let setup = "import socket
os.setpgid(0, 0)
ends, lock = socket.socketpair(), locked('sent'); socket.send_fds(ends[0], [b'.'], [lock]); os.close(lock)";
    let mut program = Script::python(&cluster, setup);
    cluster.crash_and_remount(0);
    let change = format!("open({:?}, 'w').close()", cluster.path(0, "data"));
    assert!(!program.succeeds(&change), "the next holder's data is overwritten");
    assert!(program.succeeds("ends[1].close()"));
    eventually("the mount works", || program.succeeds(&change));
}

#[test]
fn a_new_mount_waits_for_a_locked_file_that_is_on_its_way_to_another_job() {
    let cluster = Cluster::up("--sets 1");
    let address = format!("\\0{}", cluster.dir.display());
    let bind = "import socket; os.setpgid(0, 0); end = socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM)";
    let mut receiver = Script::python(&cluster, &format!("{bind}; end.bind('{address}')"));
    let send = format!("{bind}; end.connect('{address}'); socket.send_fds(end, [b'.'], [locked('sent')])");
    drop(Script::python(&cluster, &send));
    cluster.crash_and_remount(0);
    let change = format!("open({:?}, 'w').close()", cluster.path(0, "data"));
    assert!(!receiver.succeeds(&change), "the next holder's data is overwritten");
    assert!(receiver.succeeds("end.close()"));
    eventually("the mount works", || receiver.succeeds(&change));
}

/// Each list names a file that a program has mapped on a live mount.
#[test]
fn roots_mount_believes_no_list_of_locks_that_a_user_could_have_made_or_that_names_a_live_mount() {
    if !may_switch_user() {
        return;
    }
    let cluster = Cluster::up("--sets 1");
    fs::write(cluster.path(0, "data"), "0").unwrap();
    let mut bystander = Script::mapping(&cluster, "data", "");
    let forge = format!(
        r#"mkdir --mode 777 open; data={data:?}
        volume=$(findmnt --noheadings --output source --target "$data"); boot=$(cat /proc/sys/kernel/random/boot_id)
        for n in 1 2 3 4; do
            list[n]=open/.sixfold-locks.$boot.${{volume#*:}}.$(stat --format %d.%i open).$n.$(mountpoint --fs-devno "${{data%/*}}" | tr : .)
            python3 -c "import struct, sys; sys.stdout.buffer.write(struct.pack('Q8xQ40x', $(stat --format %i "$data"), 4321))" > "${{list[n]}}"
        done
        chown 65534 "${{list[1]}}"; chmod 666 "${{list[2]}}"; ln "${{list[3]}}" twin"#,
        data = cluster.path(0, "data")
    );
    shell(&cluster.dir, &forge);
    let mut is_unharmed = || {
        let mut command = Command::new("sh");
        command.args(["-c", r#"exec "$0" "$@" --kill-on-lost-lock"#]);
        let mount = BlindMount::under(command, &cluster, "open");
        fs::read(mount.0.join("data")).is_ok() && bystander.0.try_wait().unwrap().is_none()
    };
    assert!(is_unharmed(), "a live mount passes for a dead one");
    shell(&cluster.dir, &format!("rm -r open twin; {forge}; rm \"${{list[4]}}\""));
    cluster.kill([Node::Client(0)]);
    assert!(is_unharmed(), "a user's list is believed");
}
