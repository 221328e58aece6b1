//! A mount ends when it is stopped or killed, whatever it is doing, and takes no other mount with it.

use std::fs::{self, DirEntry, File};
use std::io::{BufRead, BufReader, IoSliceMut, Write};
use std::mem::MaybeUninit;
use std::num::NonZero;
use std::os::fd::OwnedFd;
use std::os::unix::net::UnixDatagram;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::sync::Arc;
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::fs::{Advice, fadvise};
use rustix::mount::{MountFlags, UnmountFlags, mount, unmount};
use rustix::net::{RecvAncillaryBuffer, RecvAncillaryMessage, RecvFlags, recvmsg};
use rustix::process::{Pid, PidfdFlags, Signal, kill_process, pidfd_open};
use sixfold_protocol::access::Role;
use sixfold_protocol::timing::{FORWARD_OVER_AFTER, LEASE_MAX};
use sixfold_protocol::{SET_SIZE, ServerId};

use crate::posix::may_switch_user;
use crate::support::{Cluster, Node, PROGRAM, Ran, eventually, noise};

fn mount_again(cluster: &Cluster, at: &Path) -> Child {
    start_mount(&mut mount_command(cluster, at))
}

fn stop(cluster: &Cluster, mount: usize) {
    cluster.signal(Node::Client(mount), Signal::TERM);
    eventually("the mount's process ends", || cluster.pid(Node::Client(mount)).is_none());
}

#[test]
fn stopping_a_mount_that_was_taken_off_spares_its_successor() {
    if !may_switch_user() {
        return;
    }
    let cluster = Cluster::up("--sets 1");
    let _open = File::create(cluster.path(0, "frame")).unwrap();
    unmount(cluster.path(0, ""), UnmountFlags::DETACH).unwrap();
    let mut successor = mount_again(&cluster, &cluster.path(0, ""));
    stop(&cluster, 0);
    fs::write(cluster.path(0, "result"), "saved").unwrap();
    kill_process(Pid::from_child(&successor), Signal::TERM).unwrap();
    assert!(successor.wait().unwrap().success());
    assert_eq!(fs::read_to_string(cluster.path(1, "result")).unwrap(), "saved");
}

#[test]
fn stopping_a_mount_spares_another_that_covers_it() {
    if !may_switch_user() {
        return;
    }
    let cluster = Cluster::up("--sets 1 --mounts 1");
    mount("tmpfs", cluster.path(0, ""), "tmpfs", MountFlags::empty(), None).unwrap();
    fs::write(cluster.path(0, "scratch"), "kept").unwrap();
    stop(&cluster, 0);
    assert_eq!(fs::read_to_string(cluster.path(0, "scratch")).unwrap(), "kept");
    unmount(cluster.path(0, ""), UnmountFlags::DETACH).unwrap();
}

/// Whether a thread, given by its folder in `/proc`, stays in a notification to the kernel that waits for a page.
fn is_stuck(thread: &Path) -> bool {
    let has = |file, text| fs::read_to_string(thread.join(file)).is_ok_and(|it| it.contains(text));
    let waits = || has("stat", "notifier) D ") && (has("wchan", "folio") || has("wchan", "page"));
    waits()
        && (0..3).all(|_| {
            thread::sleep(Duration::from_millis(50));
            waits()
        })
}

fn signal_servers(cluster: &Cluster, signal: Signal) {
    (0..SET_SIZE).for_each(|server| cluster.signal(Node::Server(server), signal));
}

/// The folders in `/proc` of those of a process's threads that have this name.
pub(crate) fn threads_named(process: Pid, name: &str) -> Vec<PathBuf> {
    let threads = fs::read_dir(format!("/proc/{}/task", process.as_raw_nonzero())).unwrap();
    let has_name = |it: &PathBuf| fs::read_to_string(it.join("comm")).is_ok_and(|it| it.trim() == name);
    threads.flatten().map(|thread| thread.path()).filter(has_name).collect()
}

/// Runs `work` while the mount's thread that reads the kernel's requests is stopped, and its others go on. It may kill the mount.
pub(crate) fn with_requests_unread(cluster: &Cluster, work: impl FnOnce()) {
    let reader = &threads_named(cluster.pid(Node::Client(0)).unwrap(), "fuser-0")[0];
    let reader: i32 = reader.file_name().unwrap().to_str().unwrap().parse().unwrap();
    // SAFETY: none of these requests has an address.
    let trace = |request| unsafe { libc::ptrace(request, reader, 0_usize, 0_usize) } == 0;
    // SAFETY: no status is asked for.
    let wait = || unsafe { libc::waitpid(reader, std::ptr::null_mut(), libc::__WALL) } == reader;
    assert!(trace(libc::PTRACE_SEIZE) && trace(libc::PTRACE_INTERRUPT) && wait());
    work();
    assert!(trace(libc::PTRACE_DETACH) || wait());
}

/// A mount that loses touch drops the pages that it has served, which waits for one that the kernel has just begun to read
/// again. With the servers paused and its leases over, the mount cannot answer that read.
///
/// That read comes after `reads_ahead` others. Leaves the servers paused, and returns the threads that are in those calls.
fn catch_mount_waiting(cluster: &Cluster, reads_ahead: u64) -> Vec<JoinHandle<()>> {
    let [file, other] = ["file", "other"].map(|name| {
        fs::write(cluster.path(1, name), noise(1, 1 << 20)).unwrap();
        Arc::new(File::open(cluster.path(0, name)).unwrap())
    });
    let read_page = |file: &Arc<File>, page: u64| {
        let file = file.clone();
        thread::spawn(move || _ = fadvise(file, page << 13, NonZero::new(1), Advice::WillNeed))
    };
    read_page(&file, 0).join().unwrap();
    fadvise(&file, 0, None, Advice::DontNeed).unwrap();
    let threads = format!("/proc/{}/task", cluster.pid(Node::Client(0)).unwrap().as_raw_nonzero());
    let (mut calls, mut stuck) = (Vec::new(), None);
    with_requests_unread(cluster, || {
        calls.extend((0..reads_ahead).map(|page| read_page(&other, page)));
        thread::sleep(Duration::from_millis(100));
        calls.push(read_page(&file, 0));
        thread::sleep(Duration::from_millis(100));
        (0..SET_SIZE).for_each(|server| cluster.pause(Node::Server(server)));
        thread::sleep(LEASE_MAX);
        eventually("the mount is caught waiting", || {
            stuck = fs::read_dir(&threads).unwrap().flatten().map(|it| it.path()).find(|it| is_stuck(it));
            stuck.is_some()
        });
    });
    // The mount has read the earlier requests once it has answered this one.
    drop(file.try_clone());
    let stuck = stuck.unwrap();
    assert!(is_stuck(&stuck), "the notifier has gone on to {:?}", fs::read_to_string(stuck.join("stack")));
    calls
}

/// Whether all the threads of a process end within so many seconds.
pub(crate) fn ends_within(process: &OwnedFd, seconds: i64) -> bool {
    poll(&mut [PollFd::new(process, PollFlags::IN)], Some(&Timespec { tv_sec: seconds, tv_nsec: 0 })) == Ok(1)
}

#[test]
fn a_mount_ends_even_while_it_waits_for_a_page_that_it_has_yet_to_read() {
    if !may_switch_user() {
        return;
    }
    for signal in [Signal::KILL, Signal::TERM] {
        let cluster = Cluster::up("--sets 1 --locking eager");
        let stats = catch_mount_waiting(&cluster, 0);
        let process = pidfd_open(cluster.pid(Node::Client(0)).unwrap(), PidfdFlags::empty()).unwrap();
        cluster.signal(Node::Client(0), signal);
        eventually("the calls end", || stats.iter().all(JoinHandle::is_finished));
        eventually("all the mount's threads end", || ends_within(&process, 0));
        signal_servers(&cluster, Signal::CONT);
    }
}

pub(crate) fn children(parent: Pid) -> Vec<Pid> {
    let line = format!("\nPPid:\t{}\n", parent.as_raw_nonzero());
    let child = |process: DirEntry| {
        fs::read_to_string(process.path().join("status")).ok().filter(|status| status.contains(&line))?;
        Pid::from_raw(process.file_name().to_str()?.parse().ok()?)
    };
    fs::read_dir("/proc").unwrap().flatten().filter_map(child).collect()
}

/// The kill of a control group, or the end of a container, spares no process.
fn kill_with_fd_keeper(reads_ahead: u64) {
    if !may_switch_user() {
        return;
    }
    let cluster = Cluster::up("--sets 1 --locking eager");
    let mount = cluster.pid(Node::Client(0)).unwrap();
    let process = pidfd_open(mount, PidfdFlags::empty()).unwrap();
    let [keeper] = children(mount)[..] else { panic!("the mount has no child but its fd keeper") };
    catch_mount_waiting(&cluster, reads_ahead);
    _ = [keeper, mount].map(|it| kill_process(it, Signal::KILL));
    let has_ended = ends_within(&process, 10);

    // This aborts the connection, which frees the mount's last thread and its callers.
    _ = unmount(cluster.path(0, ""), UnmountFlags::FORCE | UnmountFlags::DETACH);
    signal_servers(&cluster, Signal::CONT);
    eventually("`umount -f` ends the mount", || ends_within(&process, 0));
    assert!(has_ended, "a mount that was killed together with its fd keeper hung until `umount -f`");
}

#[test]
fn a_mount_ends_even_if_its_fd_keeper_is_killed_with_it() {
    kill_with_fd_keeper(0);
}

/// By default the kernel would hold a read back while 16 others are under way, and the mount would die without seeing it.
#[test]
fn a_mount_that_is_killed_with_its_fd_keeper_waits_for_no_read_that_it_never_saw() {
    kill_with_fd_keeper(16);
}

/// The servers are paused, so the write is sent, unanswered, and able to land.
///
/// The socket stands in for systemd's store: the descriptors that were sent to it stay open until it is closed.
#[test]
fn a_call_on_a_mount_that_is_killed_with_its_fd_keeper_waits_while_systemd_has_the_device() {
    let cluster = Cluster::up("--sets 1 --mounts 1");
    let (at, socket) = (cluster.dir.join("service"), cluster.dir.join("notify"));
    let store = UnixDatagram::bind(&socket).unwrap();
    let mut mount = start_mount(mount_command(&cluster, &at).env("NOTIFY_SOCKET", &socket));
    let mut parked = Vec::new();
    for name in ["FDNAME=fuse-device", "FDNAME=fuse-abort"] {
        let (mut text, mut space) = ([0; 100], [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(1))]);
        let mut files = RecvAncillaryBuffer::new(&mut space);
        recvmsg(&store, &mut [IoSliceMut::new(&mut text)], &mut files, RecvFlags::CMSG_CLOEXEC).unwrap();
        let Some(RecvAncillaryMessage::ScmRights(files)) = files.drain().next() else { break };
        assert!(["FDSTORE=1", name].iter().all(|line| String::from_utf8_lossy(&text).contains(line)));
        parked.extend(files);
    }
    // systemd starts the service again at once, and passes it the store. This process can start nothing
    // while it has a file of the dead mount, so the successor is made ready now.
    let (mut restart, names) = (Command::new("sh"), ["fuse-device", "fuse-abort"][..parked.len()].join(":"));
    restart.env("LISTEN_FDS", parked.len().to_string()).env("LISTEN_FDNAMES", names).stdin(parked.remove(0));
    restart.stderr(parked.pop().map_or(Stdio::null(), Stdio::from)).stdout(Stdio::null());
    restart.args([
        "-c",
        r#"exec 3<&0 4>&2 </dev/null 2>/dev/null; kill -STOP $$; LISTEN_PID=$$ exec "$0" "$@""#,
        PROGRAM,
    ]);
    let mut successor = restart.args(mount_command(&cluster, &at).get_args()).spawn().unwrap();
    drop(restart);
    let [keeper] = children(Pid::from_child(&mount))[..] else {
        panic!("the mount has no child but its fd keeper")
    };
    let mut log = File::create(at.join("log")).unwrap();
    signal_servers(&cluster, Signal::STOP);
    let writer = thread::spawn(move || log.write_all(b"line").map_err(|_| Instant::now()));
    thread::sleep(Duration::from_millis(200));
    let killed_at = Instant::now();
    _ = [keeper, Pid::from_child(&mount)].map(|it| kill_process(it, Signal::KILL));
    mount.wait().unwrap();

    kill_process(Pid::from_child(&successor), Signal::CONT).unwrap();
    let failed_at = writer.join().unwrap().unwrap_err();
    signal_servers(&cluster, Signal::CONT);
    eventually("the next mount works", || at.join("log").exists());
    stop_mount(&mut successor);
    assert!(failed_at - killed_at >= FORWARD_OVER_AFTER, "a write has failed while it could still land");
}

pub(crate) fn mount_command(cluster: &Cluster, at: &Path) -> Command {
    _ = fs::create_dir(at);
    let mut command = Command::new(PROGRAM);
    command.args(["mount", "--volume"]).arg(cluster.volume_file()).arg(at);
    command
}

/// Returns once the mount works.
pub(crate) fn start_mount(command: &mut Command) -> Child {
    let mut mount = command.stdout(Stdio::piped()).stderr(Stdio::null()).spawn().unwrap();
    assert_ne!(BufReader::new(mount.stdout.take().unwrap()).read_line(&mut String::new()).unwrap(), 0);
    mount
}

pub(crate) fn stop_mount(mount: &mut Child) {
    kill_process(Pid::from_child(mount), Signal::TERM).unwrap();
    assert!(mount.wait().unwrap().success());
}

#[test]
fn a_mount_that_starts_before_its_servers_waits_for_them() {
    let cluster = Cluster::up("--sets 1 --mounts 1");
    fs::write(cluster.path(0, "file"), "saved").unwrap();
    cluster.kill((0..6).map(Node::Server));
    let places = ["by-file", "by-name"].map(|name| cluster.dir.join(name));
    let mut commands = places.each_ref().map(|at| mount_command(&cluster, at));
    let address = cluster.access(Role::Client).volume().address(ServerId(0)).unwrap().to_owned();
    commands[1] = Command::new(PROGRAM);
    commands[1]
        .args(["mount", "--server", &address, "--credential"])
        .arg(cluster.credential("client"))
        .arg(&places[1]);
    Ran::new(mount_command(&cluster, &places[0]).arg("--wait-for-servers=0")).failed_with(&["top directory"]);

    let mounts = commands.map(|mut command| thread::spawn(move || start_mount(&mut command)));
    thread::sleep(Duration::from_secs(12));
    cluster.dev("start --servers").succeeded();
    for (mount, at) in mounts.into_iter().zip(places) {
        let (mut mount, found) = (mount.join().unwrap(), fs::read(at.join("file")));
        stop_mount(&mut mount);
        assert_eq!(found.unwrap(), b"saved");
    }
}

#[test]
fn nothing_is_written_to_the_bare_folder_while_a_mount_waits_for_its_servers() {
    let cluster = Cluster::up("--sets 1 --mounts 0");
    cluster.kill((0..6).map(Node::Server));
    let at = cluster.dir.join("early");
    let begin_waiting = || {
        let mount =
            mount_command(&cluster, &at).stdout(Stdio::piped()).stderr(Stdio::null()).spawn().unwrap();
        eventually("the folder is covered", || fs::read_dir(&at).is_err());
        assert_eq!(fs::write(at.join("frame"), "lost").unwrap_err().raw_os_error(), Some(libc::ENOTCONN));
        mount
    };
    let mut stopped = begin_waiting();
    kill_process(Pid::from_child(&stopped), Signal::TERM).unwrap();
    assert_eq!(stopped.wait().unwrap().code(), Some(1));
    assert_eq!(fs::read_dir(&at).unwrap().count(), 0);

    let mut mount = begin_waiting();
    cluster.dev("start --servers").succeeded();
    BufReader::new(mount.stdout.take().unwrap()).read_line(&mut String::new()).unwrap();
    let written = fs::write(at.join("frame"), "saved");
    stop_mount(&mut mount);
    written.unwrap();
    // Before Linux 6.5 the cover stays beneath the mount.
    sixfold_fuse::clear_dead_mount(&at).unwrap();
    assert_eq!(fs::read_dir(&at).unwrap().count(), 0);
}

/// A time namespace gives the mount a clock that its servers do not share.
#[test]
fn a_virtual_machine_asks_for_the_time_at_each_call_unless_its_clock_can_be_trusted() {
    if !may_switch_user() {
        return;
    }
    let cluster = Cluster::up("--sets 1 --mounts 1");
    let cases = [("0", None, false), ("1000", None, is_guest()), ("1000", Some("--trust-clock"), false)];
    for (offset, flag, must_ask) in cases {
        let (at, mut command) = (cluster.dir.join("guest"), Command::new("unshare"));
        command.args(["--time", "--boottime", offset, PROGRAM]).args(mount_command(&cluster, &at).get_args());
        let mut mount = start_mount(command.arg("--locking=eager").args(flag));
        let mut file = File::create(at.join("file")).unwrap();
        file.write_all(b"saved").unwrap();
        (0..SET_SIZE).for_each(|server| cluster.pause(Node::Server(server)));
        let stat = thread::spawn(move || (file.metadata().unwrap().len(), Instant::now()));
        thread::sleep(Duration::from_secs(2));
        let resumed_at = Instant::now();
        signal_servers(&cluster, Signal::CONT);
        let (size, answered_at) = stat.join().unwrap();
        stop_mount(&mut mount);
        assert_eq!((size, answered_at > resumed_at), (5, must_ask), "{offset} {flag:?}");
    }
}

#[test]
fn so_does_a_server_and_it_serves_all_the_same() {
    let cluster = Cluster::up("--sets 1 --mounts 2");
    let log = cluster.dir.join("guest.log");
    cluster.kill([Node::Server(0)]);
    for (flag, must_ask) in [(None, is_guest()), (Some("--trust-clock"), false)] {
        let mut command = Command::new("unshare");
        command.args(["--time", "--boottime", "1000", PROGRAM, "server", "--id", "0", "--volume"]);
        command.arg(cluster.volume_file()).arg("--data").arg(cluster.data(0)).args(flag);
        let mut server = command.stdout(Stdio::null()).stderr(File::create(&log).unwrap()).spawn().unwrap();
        cluster.tool("heal --wait 120").succeeded();
        for number in 0..30 {
            let folder = format!("{flag:?} {number}");
            fs::create_dir(cluster.path(0, &folder)).unwrap();
            assert_eq!(fs::read_dir(cluster.path(1, &folder)).unwrap().count(), 0);
        }
        server.kill().and_then(|()| server.wait()).unwrap();
        assert_eq!(fs::read_to_string(&log).unwrap().contains("--trust-clock"), must_ask, "{flag:?}");
    }
}

fn is_guest() -> bool {
    !cfg!(target_arch = "x86_64") || fs::read_to_string("/proc/cpuinfo").unwrap().contains("hypervisor")
}
