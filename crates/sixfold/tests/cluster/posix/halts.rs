//! A program whose pages cannot be dropped in time is halted until they are gone, and no longer.

use std::fs::{self, File};
use std::io::{BufRead, BufReader, Write};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::process::{Child, ChildStdout, Command, Stdio};
use std::thread::sleep;
use std::time::{Duration, Instant};

use rustix::process::{Pid, Signal, kill_process};
use sixfold_protocol::timing::OPEN_REF_LEASE;

use super::open;
use super::stale_ends::BlindMount;
use crate::lifetime::children;
use crate::support::{Cluster, Node, eventually, unshare};

/// Stores into every other page. When it is asked, a second thread says how many of the rest it could load without a request.
const MAPPER: &str = "import ctypes, mmap, os, sys, threading
pages, states = mmap.mmap(os.open(sys.argv[1], os.O_RDWR), 0), ctypes.create_string_buffer(4096)
pages[::8192] = b'1' * 2048
def count():
    print(flush=True), input()
    at = ctypes.byref(ctypes.c_char.from_buffer(pages))
    assert ctypes.CDLL(None).mincore(at, ctypes.c_size_t(len(pages)), states) == 0
    print(sum(state & 1 for state in states.raw[1::2]), flush=True), os._exit(0)
threading.Thread(target=count).start()";

/// A program on mount 0 that has stores in more pages than a keeper has threads.
struct Mapper {
    process: Child,
    output: BufReader<ChildStdout>,
    path: PathBuf,
    /// The same file on mount 1.
    there: File,
}

impl Mapper {
    fn start(cluster: &Cluster) -> Self {
        Self::under(Command::new("env"), cluster, &cluster.path(0, ""))
    }

    fn under(mut python: Command, cluster: &Cluster, mount: &Path) -> Self {
        let there = open(cluster, 1);
        there.set_len(16 << 20).unwrap();
        python.args(["python3", "-c", MAPPER]).arg(mount.join("file"));
        let mut process = python.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap();
        let mut output = BufReader::new(process.stdout.take().unwrap());
        output.read_line(&mut String::new()).unwrap();
        Self { process, output, path: mount.join("file"), there }
    }

    fn halted(cluster: &Cluster) -> Self {
        let mapper = Self::start(cluster);
        cluster.pause(Node::Client(0));
        eventually("the mapper is halted", || mapper.state() == 't');
        mapper
    }

    fn state(&self) -> char {
        state_of(Pid::from_child(&self.process))
    }

    fn ask(&mut self) {
        // It may have been killed.
        _ = self.process.stdin.as_ref().unwrap().write_all(b"\n");
    }

    /// The question comes once another machine has changed the file, and a second before the mount runs again.
    fn answer_after_a_pause(&mut self, cluster: &Cluster) -> String {
        self.answer_after_a_pause_of(cluster.pid(Node::Client(0)).unwrap())
    }

    fn answer_after_a_pause_of(&mut self, mount: Pid) -> String {
        kill_process(mount, Signal::STOP).unwrap();
        eventually("the mount stops", || state_of(mount) == 'T');
        let written = self.there.write_all_at(&[2], 0);
        self.ask();
        sleep(Duration::from_secs(1));
        kill_process(mount, Signal::CONT).unwrap();
        written.unwrap();
        self.answer()
    }

    fn answer(&mut self) -> String {
        let mut line = String::new();
        self.output.read_line(&mut line).unwrap();
        line
    }
}

fn state_of(process: Pid) -> char {
    let line = fs::read_to_string(format!("/proc/{process}/stat")).unwrap();
    line.rsplit_once(") ").unwrap().1.chars().next().unwrap()
}

impl Drop for Mapper {
    fn drop(&mut self) {
        _ = self.process.kill();
    }
}

#[test]
fn a_paused_mount_shows_no_page_between_thousands_with_stores() {
    let cluster = Cluster::up("--sets 1");
    assert_eq!(Mapper::start(&cluster).answer_after_a_pause(&cluster), "0\n", "a page is stale");
}

#[test]
fn a_halted_program_goes_on_without_its_pages_when_its_mount_is_killed() {
    let cluster = Cluster::up("--sets 1");
    let mut mapper = Mapper::halted(&cluster);
    mapper.ask();
    cluster.signal(Node::Client(0), Signal::KILL);
    assert_eq!(mapper.answer(), "0\n", "a page is stale");
}

#[test]
fn a_halted_program_goes_on_when_the_fd_keeper_is_killed() {
    let cluster = Cluster::up("--sets 1");
    let mapper = Mapper::halted(&cluster);
    let keeper = children(cluster.pid(Node::Client(0)).unwrap())[0];
    kill_process(keeper, Signal::KILL).unwrap();
    eventually("the mapper goes on", || mapper.state() == 'S');
    cluster.signal(Node::Client(0), Signal::CONT);
}

#[test]
fn a_halted_program_goes_on_with_its_mount_although_the_fd_keeper_has_been_stopped() {
    let cluster = Cluster::up("--sets 1");
    let mapper = Mapper::halted(&cluster);
    let keeper = children(cluster.pid(Node::Client(0)).unwrap())[0];
    kill_process(keeper, Signal::STOP).unwrap();
    eventually("the keeper stops", || state_of(keeper) == 'T');
    cluster.signal(Node::Client(0), Signal::CONT);
    eventually("the mapper goes on", || mapper.state() == 'S');
}

#[test]
fn a_mount_that_runs_without_its_servers_shows_no_page_and_keeps_thousands_with_stores() {
    let cluster = Cluster::up("--sets 1");
    let mut mapper = Mapper::start(&cluster);
    (0..6).for_each(|server| cluster.pause(Node::Server(server)));
    sleep(OPEN_REF_LEASE);
    mapper.ask();
    sleep(Duration::from_secs(1));
    (0..6).for_each(|server| cluster.signal(Node::Server(server), Signal::CONT));
    assert_eq!(mapper.answer(), "0\n", "a page is stale");
    mapper.process.wait().unwrap();
    let saved = fs::read(cluster.path(1, "file")).unwrap();
    assert!(saved.iter().step_by(8192).all(|byte| *byte == b'1'), "a store is lost");
}

/// Also gives the mount's process.
fn mount_under(mut command: Command, cluster: &Cluster) -> (BlindMount, Pid) {
    let note = cluster.dir.join("number");
    command.args(["sh", "-c", r#"read own rest </proc/self/stat; echo $own >"$0"; exec "$@""#]).arg(&note);
    let mount = BlindMount::under(command, cluster, "apart");
    (mount, Pid::from_raw(fs::read_to_string(note).unwrap().trim().parse().unwrap()).unwrap())
}

/// Mounts under a `command`, and gives what a mapper answers after a pause. `enter` leads that one to the mount's process.
fn answer_on_a_mount_under(command: Command, enter: impl FnOnce(Pid) -> Command) -> String {
    let cluster = Cluster::up("--sets 1");
    let (mount, process) = mount_under(command, &cluster);
    Mapper::under(enter(process), &cluster, &mount.0).answer_after_a_pause_of(process)
}

fn enter(mount: Pid) -> Command {
    let mut command = Command::new("nsenter");
    command.args(["--pid", "--target", &mount.to_string()]);
    command
}

#[test]
fn a_paused_mount_shows_no_page_although_its_proc_is_of_another_namespace() {
    assert_eq!(answer_on_a_mount_under(unshare("--pid --fork"), enter), "0\n", "a page is stale");
}

#[test]
fn a_paused_mount_shows_no_page_to_a_program_that_it_may_not_trace() {
    let answer = answer_on_a_mount_under(super::unprivileged::blindfolded("env"), |_| Command::new("env"));
    assert!(["", "0\n"].contains(&&*answer), "a page is stale");
}

/// The program is handed the file from inside, and maps it. It then starts the usual mapper there, and answers in its place.
#[test]
fn a_paused_mount_shows_no_page_to_a_program_outside_its_namespace() {
    const OUTSIDER: &str = "import ctypes, mmap, os, socket, subprocess, sys
enter, (ours, theirs) = ['nsenter', '--pid', '--target', sys.argv[1]], socket.socketpair()
send = 'import os, socket, sys; socket.send_fds(socket.socket(fileno=0), [bytes(1)], [os.open(sys.argv[1], os.O_RDWR)])'
subprocess.run(enter + ['python3', '-c', send, sys.argv[-1]], stdin=theirs, check=True)
pages, states = mmap.mmap(socket.recv_fds(ours, 1, 1)[1][0], 16 << 20), ctypes.create_string_buffer(4096)
insider = subprocess.Popen(enter + sys.argv[2:], stdin=subprocess.PIPE, stdout=subprocess.PIPE)
insider.stdout.readline(), print(flush=True), input()
assert ctypes.CDLL(None).mincore(ctypes.byref(ctypes.c_char.from_buffer(pages)), ctypes.c_size_t(len(pages)), states) == 0
print(sum(state & 1 for state in states.raw[1::2]), flush=True), insider.communicate(b'\\n')";
    let stay_outside = |mount: Pid| {
        let mut command = Command::new("python3");
        command.args(["-c", OUTSIDER, &mount.to_string()]);
        command
    };
    assert_eq!(answer_on_a_mount_under(unshare("--pid --fork"), stay_outside), "0\n", "a page is stale");
}

/// The chain begins shortly before the lease lapses, and each of its processes ends as soon as it has forked.
/// They share their memory and files, so that none waits for the mount as it ends, and only a few exist at once.
#[test]
fn a_paused_mount_shows_no_page_to_a_program_that_keeps_forking_and_exiting() {
    const CHAIN: &str = r#"#define _GNU_SOURCE
#include <fcntl.h>
#include <poll.h>
#include <sched.h>
#include <signal.h>
#include <stdio.h>
#include <sys/mman.h>
#include <sys/wait.h>
#include <unistd.h>
static char *pages, stacks[8192][1 << 15];
static int links, left;
static int run(void *unused) {
    usleep(300);
    while (!poll(&(struct pollfd){0, POLLIN}, 1, links < 8000 ? 0 : -1))
        if (clone(run, stacks[++links + 1], CLONE_VM | CLONE_FILES | CLONE_PARENT, 0) > 0) return 0;
    unsigned char states[4096];
    mincore(pages, 16 << 20, states);
    for (int page = 1; page < 4096; page += 2) left += states[page] & 1;
    return dprintf(1, "%d\n", left);
}
int main(int count, char **words) {
    pages = mmap(0, 16 << 20, PROT_READ | PROT_WRITE, MAP_SHARED, open(words[count - 1], O_RDWR), 0);
    for (int page = 0; page < 4096; page += 2) pages[page << 12] = '1';
    write(1, "\n", 1);
    sleep(4);
    signal(SIGCHLD, SIG_IGN);
    clone(run, stacks[1], CLONE_VM | CLONE_FILES | SIGCHLD, 0);
    wait(0);
}"#;
    let cluster = Cluster::up("--sets 1");
    fs::write(cluster.dir.join("chain.c"), CHAIN).unwrap();
    assert!(
        Command::new("cc")
            .args(["-o", "chain", "chain.c"])
            .current_dir(&cluster.dir)
            .status()
            .unwrap()
            .success()
    );
    let chain = Command::new(cluster.dir.join("chain"));
    let answer = Mapper::under(chain, &cluster, &cluster.path(0, "")).answer_after_a_pause(&cluster);
    assert_eq!(answer, "0\n", "a page is stale");
}

/// A mount in a PID namespace of its own, and its process.
fn blind_mount(cluster: &Cluster) -> (BlindMount, Pid) {
    mount_under(unshare("--pid --fork"), cluster)
}

/// Nobody else uses the file during the pause.
fn assert_stores_outlast_a_pause(cluster: &Cluster, mut mapper: Mapper, mount: Pid) {
    kill_process(mount, Signal::STOP).unwrap();
    let began = Instant::now();
    // Strangers come and go all the while.
    while began.elapsed() < OPEN_REF_LEASE {
        Command::new("sleep").arg("0.002").status().unwrap();
    }
    kill_process(mount, Signal::CONT).unwrap();
    mapper.ask();
    mapper.process.wait().unwrap();
    // Another machine that came before the stores are saved could end the lease, which has lapsed.
    assert!(
        enter(mount).arg("sync").arg(&mapper.path).status().unwrap().success(),
        "the mount has been aborted"
    );
    let saved = fs::read(cluster.path(1, "file")).unwrap();
    assert!(saved.iter().step_by(8192).all(|byte| *byte == b'1'), "a store is lost");
}

#[test]
fn a_halt_on_a_busy_machine_loses_no_store() {
    let cluster = Cluster::up("--sets 1");
    assert_stores_outlast_a_pause(&cluster, Mapper::start(&cluster), cluster.pid(Node::Client(0)).unwrap());
}

#[test]
fn a_blind_mount_keeps_thousands_of_stores_over_a_pause() {
    let cluster = Cluster::up("--sets 1");
    let (mount, process) = blind_mount(&cluster);
    assert_stores_outlast_a_pause(&cluster, Mapper::under(enter(process), &cluster, &mount.0), process);
}

#[test]
fn a_paused_mount_shows_no_page_to_a_program_that_it_may_neither_trace_nor_kill() {
    let cluster = Cluster::up("--sets 1");
    let (mount, process) = mount_under(super::unprivileged::handcuffed("env"), &cluster);
    let mut mapper = Mapper::under(Command::new("env"), &cluster, &mount.0);
    assert_eq!(mapper.answer_after_a_pause_of(process), "0\n", "a page is stale");
}

#[test]
fn a_blind_mount_serves_many_mappers_and_deleted_files_but_no_page_without_a_spare() {
    const SCRIPT: &str = "import fcntl, mmap, os, signal
def fill(name):
    file = os.open(name, os.O_RDWR)
    os.unlink(name)
    data, pages = os.urandom(int(name)), mmap.mmap(file, 0)
    pages[:] = data
    assert pages[:] == data and pages.flush() is None
for name in filter(str.isdigit, os.listdir()):
    if os.fork() == 0: fill(name), os._exit(0)
assert [os.wait()[1] for _ in range(4)] == [0] * 4
signal.signal(signal.SIGIO, signal.SIG_IGN)
file = os.open('leased', os.O_RDONLY)
if open('/proc/sys/fs/leases-enable').read() != '0\\n':
    fcntl.fcntl(file, fcntl.F_SETLEASE, fcntl.F_WRLCK)
    if os.fork() == 0: mmap.mmap(file, 0, mmap.MAP_PRIVATE)[0], os._exit(0)
    assert os.WTERMSIG(os.wait()[1]) == signal.SIGBUS, 'a page has no spare'";
    let cluster = Cluster::up("--sets 1");
    for size in [4 << 20, 3 << 20, 1 << 20, 5000_u64] {
        File::create(cluster.path(1, &size.to_string())).unwrap().set_len(size).unwrap();
    }
    fs::write(cluster.path(1, "leased"), "x").unwrap();
    let (mount, process) = blind_mount(&cluster);
    let script = format!("import os; os.chdir({:?})\n{SCRIPT}", mount.0);
    assert!(enter(process).args(["python3", "-Ic", &script]).status().unwrap().success());
}

#[test]
fn a_program_that_was_stopped_before_a_halt_is_still_stopped_after_it() {
    let cluster = Cluster::up("--sets 1");
    let mapper = Mapper::start(&cluster);
    kill_process(Pid::from_child(&mapper.process), Signal::STOP).unwrap();
    cluster.pause(Node::Client(0));
    eventually("the mapper is halted", || mapper.state() == 't');
    cluster.signal(Node::Client(0), Signal::CONT);
    eventually("the halt ends", || mapper.state() == 'T');
    sleep(Duration::from_secs(1));
    assert_eq!(mapper.state(), 'T');
}

/// What a mapper that has a tracer answers, once its mount has been paused for longer than its lease.
fn answer_under_a_tracer() -> String {
    let cluster = Cluster::up("--sets 1");
    let mut mapper = Mapper::start(&cluster);
    // SAFETY: the request takes no pointer.
    assert_eq!(unsafe { libc::ptrace(libc::PTRACE_SEIZE, mapper.process.id(), 0_usize, 0_usize) }, 0);
    mapper.answer_after_a_pause(&cluster)
}

#[test]
fn a_program_that_cannot_be_halted_sees_no_old_page_either() {
    assert!(["", "0\n"].contains(&&*answer_under_a_tracer()), "a page is stale");
}

#[test]
#[ignore = "known issue: traced-mapper-is-killed"]
fn a_traced_program_outlives_a_pause_of_its_mount() {
    assert_ne!(answer_under_a_tracer(), "", "it has been killed");
}
