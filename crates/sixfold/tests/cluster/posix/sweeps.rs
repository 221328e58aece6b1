//! A mount that falls silent has lost its pages before another machine's change returns, however many it has been asked for.

use std::fs::File;
use std::io::{BufRead, BufReader, Write};
use std::os::unix::fs::FileExt;
use std::path::PathBuf;
use std::process::{Command, Stdio};
use std::thread::{self, sleep};
use std::time::{Duration, Instant};

use memmap2::{Advice, Mmap, MmapOptions};
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::mount::{UnmountFlags, unmount};
use rustix::process::{
    PidfdFlags, Resource, Rlimit, Signal, kill_process, pidfd_open, prlimit, test_kill_process,
};

use super::mappings::map;
use super::turnstile::is_cached;
use super::{open, together};
use crate::lifetime::children;
use crate::support::{Cluster, Node, eventually};

/// Gives a file of zeroes on mount 1, and a mapping of it on mount 0 that has room for one more page.
fn map_to_read(cluster: &Cluster, size: usize) -> (File, Mmap) {
    let writer = open(cluster, 1);
    writer.set_len(size as u64).unwrap();
    let file = File::open(cluster.path(0, "file")).unwrap();
    // SAFETY: only the kernel touches the pages.
    let mapping = unsafe { MmapOptions::new().len(size + 4096).map(&file) }.unwrap();
    mapping.advise_range(Advice::PopulateRead, 0, size).unwrap();
    (writer, mapping)
}

fn cached_bytes(mapping: &[u8]) -> usize {
    let page = rustix::param::page_size();
    let mut states = vec![0; mapping.len().div_ceil(page)];
    // SAFETY: the pages are mapped, and there is room for their states.
    assert_eq!(unsafe { libc::mincore(mapping.as_ptr() as _, mapping.len(), states.as_mut_ptr()) }, 0);
    page * states.into_iter().filter(|state| state & 1 == 1).count()
}

#[test]
fn a_mount_keeps_no_more_pages_than_it_can_drop_while_its_servers_restart() {
    let cluster = Cluster::up("--sets 1");
    let (writer, mapping) = map_to_read(&cluster, 2200 << 20);
    assert!(cached_bytes(&mapping) <= 2 << 30, "the mount has no limit");
    cluster.pause(Node::Client(0));
    cluster.kill((0..6).map(Node::Server));
    (0..6).for_each(|server| cluster.start_server(server));
    let left = writer.write_all_at(&[1], 0).map(|()| cached_bytes(&mapping));
    cluster.signal(Node::Client(0), Signal::CONT);
    assert_eq!(left.unwrap(), 0, "a page is stale");
}

/// One instruction can need two pages at once. A read-only credential reaches its limit sooner.
#[test]
fn a_mount_that_is_full_of_small_files_keeps_the_pages_of_a_large_one() {
    let cluster = Cluster::up("--sets 1");
    std::fs::copy(cluster.credential("read-only"), cluster.credential("client")).unwrap();
    cluster.crash_and_remount(0);
    let map_small = |name: String| {
        std::fs::write(cluster.path(1, &name), "x").unwrap();
        // SAFETY: only the kernel touches the page.
        let mapping = unsafe { Mmap::map(&File::open(cluster.path(0, &name)).unwrap()) }.unwrap();
        mapping.advise(Advice::PopulateRead).map(|()| mapping).unwrap()
    };
    let _small = together(10, |folder| {
        std::fs::create_dir(cluster.path(1, &folder.to_string())).unwrap();
        Vec::from_iter((0..210).map(|file| map_small(format!("{folder}/{file}"))))
    });
    let (_, large) = map_to_read(&cluster, 4 << 20);
    large.advise_range(Advice::PopulateRead, 0, 4 << 20).unwrap();
    assert_eq!(cached_bytes(&large), 4 << 20, "its page-ins drop each other's pages");
}

#[test]
fn a_mapper_that_is_paused_for_a_second_can_load_what_was_appended_meanwhile() {
    let cluster = Cluster::up("--sets 1");
    let (writer, mapping) = map_to_read(&cluster, 4096);
    cluster.pause(Node::Client(0));
    let paused_at = Instant::now();
    thread::scope(|scope| {
        scope.spawn(|| {
            writer.write_all_at(&[1], 4096).unwrap();
            let (took, loaded) = (paused_at.elapsed(), mapping.advise_range(Advice::PopulateRead, 4096, 1));
            // A busy machine can make the pause longer, which is the known issue `short-cut-kills-a-mapper`.
            assert!(loaded.is_ok() || took > Duration::from_millis(1100), "a load would get SIGBUS");
        });
        sleep(Duration::from_secs(1));
        cluster.signal(Node::Client(0), Signal::CONT);
    });
}

#[test]
fn a_paused_mount_keeps_no_page_of_a_writable_mapping_once_its_lease_has_ended() {
    let cluster = Cluster::up("--sets 1");
    let [here, there] = [0, 1].map(|mount| open(&cluster, mount));
    here.set_len(1 << 20).unwrap();
    let mut mapping = map(&here);
    mapping.advise(Advice::PopulateRead).unwrap();
    mapping[0] = 1;
    cluster.pause(Node::Client(0));
    let left = there.write_all_at(&[2], 1 << 19).map(|()| cached_bytes(&mapping[1 << 16..]));
    cluster.signal(Node::Client(0), Signal::CONT);
    assert_eq!(left.unwrap(), 0, "a page is stale");
    assert!(mapping.flush().is_err() || std::fs::read(cluster.path(1, "file")).unwrap()[0] == 1);
}

#[test]
fn stores_outlast_such_a_pause_if_nobody_else_uses_their_file() {
    let cluster = Cluster::up("--sets 1");
    // This process is halted in the pause. A child that had the file would wait for the mount as it closed that.
    let (pause, mount) = (sixfold_protocol::timing::OPEN_REF_LEASE, cluster.pid(Node::Client(0)).unwrap());
    let script = format!("cat; sleep {}; kill -CONT {mount}", pause.as_secs_f32());
    let mut resumer = Command::new("sh").args(["-c", &script]).stdin(Stdio::piped()).spawn().unwrap();
    let here = open(&cluster, 0);
    here.set_len(8 << 20).unwrap();
    let mut mapping = map(&here);
    mapping.fill(1);
    cluster.pause(Node::Client(0));
    // This closes its input first.
    assert!(resumer.wait().unwrap().success());
    mapping.flush().unwrap();
    assert!(std::fs::read(cluster.path(1, "file")).unwrap() == vec![1; 8 << 20]);
}

/// The mapping's descriptor is closed, as a library's is.
fn assert_a_forced_unmount_leaves_no_page(before: impl FnOnce(&Cluster)) {
    let cluster = Cluster::up("--sets 1");
    let (writer, mapping) = map_to_read(&cluster, 4096);
    before(&cluster);
    _ = unmount(cluster.path(0, ""), UnmountFlags::FORCE);
    writer.write_all_at(&[1], 0).unwrap();
    assert!(!is_cached(&mapping[0]), "a page is stale");
}

#[test]
fn a_forced_unmount_leaves_no_page() {
    assert_a_forced_unmount_leaves_no_page(|_| {});
}

#[test]
fn no_page_of_an_open_file_outlasts_a_forced_unmount() {
    let mut _file = None;
    assert_a_forced_unmount_leaves_no_page(|cluster| {
        _file = Some(File::open(cluster.path(0, "file")).unwrap())
    });
}

#[test]
fn a_forced_unmount_of_a_paused_mount_leaves_no_page() {
    assert_a_forced_unmount_leaves_no_page(|cluster| cluster.pause(Node::Client(0)));
}

/// Runs a program that maps `file` after some `steps`. Once the `fault` has struck and another machine has changed the file, gives
/// whether that program could load its page without a request. One that has been killed says nothing.
fn has_page_after(cluster: &Cluster, steps: &str, fault: impl FnOnce()) -> String {
    let script = format!(
        "import ctypes, fcntl, mmap, os, signal
def load(name):
    file = os.open(name, os.O_RDONLY)
    pages = mmap.mmap(file, 0, mmap.MAP_PRIVATE)
    return pages[0], os.close(file), pages
{steps}
pages, state = load('file')[2], ctypes.create_string_buffer(1)
print(flush=True), input()
assert ctypes.CDLL(None).mincore(ctypes.byref(ctypes.c_char.from_buffer(pages)), ctypes.c_size_t(1), state) == 0
print(state.raw[0] & 1 == 1, flush=True)"
    );
    let writer = open(cluster, 1);
    writer.set_len(4096).unwrap();
    let mut python = Command::new("python3");
    python.args(["-Ic", &script]).current_dir(cluster.path(0, ""));
    let mut mapper = python.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap();
    let mut lines = BufReader::new(mapper.stdout.take().unwrap()).lines().map(Result::unwrap);
    lines.next().unwrap();
    fault();
    let written = writer.write_all_at(&[1], 0);
    _ = mapper.stdin.take().unwrap().write_all(b"\n");
    let answer = lines.next().unwrap_or_default();
    _ = cluster.pid(Node::Client(0)).map(|mount| kill_process(mount, Signal::CONT));
    mapper.wait().unwrap();
    written.map(|()| answer).unwrap()
}

/// The program ignores the signal that asks it to give up its lease.
fn has_leased_page_after_a_forced_unmount() -> String {
    let cluster = Cluster::up("--sets 1");
    let steps = "signal.signal(signal.SIGIO, signal.SIG_IGN)
own = os.open('file', os.O_RDONLY)
if open('/proc/sys/fs/leases-enable').read() != '0\\n': fcntl.fcntl(own, fcntl.F_SETLEASE, fcntl.F_WRLCK)
os.open = lambda *_: os.dup(own)";
    has_page_after(&cluster, steps, || _ = unmount(cluster.path(0, ""), UnmountFlags::FORCE))
}

#[test]
fn a_forced_unmount_leaves_no_page_of_a_file_under_a_write_lease() {
    assert_ne!(has_leased_page_after_a_forced_unmount(), "True", "a page is stale");
}

#[test]
#[ignore = "known issue: abort-kills-a-mapper"]
fn a_program_with_a_write_lease_outlives_a_forced_unmount() {
    assert_ne!(has_leased_page_after_a_forced_unmount(), "", "it has been killed");
}

fn has_page_beyond_the_keepers_limit_after(fault: impl FnOnce(&Cluster)) -> String {
    let cluster = Cluster::up("--sets 1");
    let keeper = children(cluster.pid(Node::Client(0)).unwrap())[0];
    prlimit(Some(keeper), Resource::Nofile, Rlimit { current: Some(256), maximum: Some(256) }).unwrap();
    (0..256).for_each(|name| std::fs::write(cluster.path(0, &name.to_string()), "x").unwrap());
    has_page_after(&cluster, "others = [load(str(name)) for name in range(256)]", || fault(&cluster))
}

#[test]
fn a_paused_mount_keeps_no_page_of_more_files_than_its_keeper_may_open() {
    assert_eq!(has_page_beyond_the_keepers_limit_after(|it| it.pause(Node::Client(0))), "False");
}

#[test]
fn a_forced_unmount_leaves_no_page_of_more_files_than_the_keeper_may_open() {
    let force = |cluster: &Cluster| _ = unmount(cluster.path(0, ""), UnmountFlags::FORCE);
    assert_ne!(has_page_beyond_the_keepers_limit_after(force), "True", "a page is stale");
}

/// What the files of a mount's keeper lead to.
fn files_of_keeper(cluster: &Cluster) -> Vec<PathBuf> {
    let keepers = children(cluster.pid(Node::Client(0)).unwrap()).into_iter();
    let links = keepers.flat_map(|it| std::fs::read_dir(format!("/proc/{it}/fd"))).flatten().flatten();
    links.filter_map(|link| link.path().read_link().ok()).collect()
}

#[test]
fn a_forced_unmount_leaves_no_page_after_the_fd_keeper_has_been_replaced() {
    assert_a_forced_unmount_leaves_no_page(|cluster| {
        let has_spare = || files_of_keeper(cluster).contains(&"/file".into());
        eventually("the keeper has the file", has_spare);
        let keeper = children(cluster.pid(Node::Client(0)).unwrap())[0];
        kill_process(keeper, Signal::KILL).unwrap();
        eventually("another keeper has the file", || test_kill_process(keeper).is_err() && has_spare());
    });
}

#[test]
fn a_plain_unmount_ends_the_mount_and_its_keeper_straight_after_a_mapping() {
    let cluster = Cluster::up("--sets 1");
    let mount = cluster.pid(Node::Client(0)).unwrap();
    let processes = [mount, children(mount)[0]].map(|it| pidfd_open(it, PidfdFlags::empty()).unwrap());
    (0..100).for_each(|_| drop(map_to_read(&cluster, 4096)));
    unmount(cluster.path(0, ""), UnmountFlags::empty()).unwrap();
    for process in processes {
        let has_ended =
            || poll(&mut [PollFd::new(&process, PollFlags::IN)], Some(&Timespec::default())) == Ok(1);
        eventually("the process ends", has_ended);
    }
}
