//! A disk that goes bad under a running server costs that server's copy, and nothing more.

use std::fs::{self, File};
use std::io::{BufRead, BufReader};
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::process::{Child, Command, Stdio};
use std::thread;
use std::time::Duration;

use rustix::process::Signal;

use crate::posix::may_switch_user;
use crate::support::{Cluster, Node, eventually, noise};

const FILES: u64 = 50;

fn write_files(cluster: &Cluster, prefix: &str) {
    for seed in 0..FILES {
        fs::write(cluster.path(0, &format!("{prefix}{seed}")), noise(seed, 10_000)).unwrap();
    }
}

/// Reads from four servers that include server 0, with nothing cached.
fn assert_server_0_has_its_share(cluster: &Cluster, prefixes: &[&str]) {
    cluster.tool("heal --wait 120").succeeded();
    cluster.kill([1, 2].map(Node::Server));
    cluster.crash_and_remount(0);
    for (prefix, seed) in prefixes.iter().flat_map(|prefix| (0..FILES).map(move |seed| (prefix, seed))) {
        let name = format!("{prefix}{seed}");
        assert!(fs::read(cluster.path(0, &name)).unwrap() == noise(seed, 10_000), "file {name}");
    }
}

/// Overwrites every file in place, so that open descriptors see it too.
pub(crate) fn scribble(folder: &Path) {
    for path in folder.read_dir().unwrap().map(|entry| entry.unwrap().path()) {
        if path.is_dir() {
            scribble(&path);
        } else {
            let file = File::options().write(true).open(path).unwrap();
            file.write_all_at(&noise(0, file.metadata().unwrap().len() as usize), 0).unwrap();
        }
    }
}

#[test]
fn a_server_that_finds_its_index_damaged_starts_afresh_and_heals() {
    let cluster = Cluster::up("--sets 1 --mounts 1");
    write_files(&cluster, "");
    // A restart moves everything from the WAL to the index.
    cluster.dev("down").succeeded();
    cluster.dev("up").succeeded();

    let pid = cluster.pid(Node::Server(0));
    cluster.pause(Node::Server(0));
    scribble(&cluster.data(0).join("sixfold-store/index"));
    cluster.signal(Node::Server(0), Signal::CONT);
    // So small a table may be wholly cached. But each pause brings a checkpoint, and after a few of those
    // the index merges its files, which it reads from the disk. The first files are not written again, so that
    // only healing can bring them back.
    eventually("the damage is found", || {
        write_files(&cluster, "later-");
        thread::sleep(sixfold_store::Options::default().idle * 3 / 2);
        cluster.log(Node::Server(0)).contains("starting afresh")
    });
    assert_server_0_has_its_share(&cluster, &["", "later-"]);
    assert_eq!(cluster.pid(Node::Server(0)), pid);
}

#[test]
fn heal_waits_until_a_lost_extent_store_has_been_rebuilt() {
    let cluster = Cluster::up("--sets 1 --mounts 1");
    write_files(&cluster, "");
    cluster.dev("down").succeeded();
    cluster.dev("up").succeeded();
    cluster.kill([Node::Server(0)]);
    for entry in cluster.data(0).join("sixfold-store").read_dir().unwrap().map(|entry| entry.unwrap()) {
        if entry.file_name().to_string_lossy().starts_with("extents-") {
            fs::remove_file(entry.path()).unwrap();
        }
    }
    cluster.dev("up").succeeded();
    assert_server_0_has_its_share(&cluster, &[""]);
    // In so small a store, the scrub alone would be quick enough.
    assert!(cluster.log(Node::Server(0)).contains("fragments have been verified"));
}

#[test]
fn a_server_that_cannot_write_stops_and_says_why() {
    let cluster = Cluster::up("--sets 1 --mounts 1");
    fs::remove_dir_all(cluster.data(0)).unwrap();
    write_files(&cluster, "");
    eventually("the server stops", || cluster.pid(Node::Server(0)).is_none());
    assert!(cluster.log(Node::Server(0)).contains("disk error"));

    cluster.dev("start --servers").succeeded();
    assert_server_0_has_its_share(&cluster, &[""]);
}

/// With another server down, every write needs server 0. Only one sync fails, so a second try would seem to succeed.
#[test]
fn a_write_whose_sync_fails_is_not_acknowledged_and_the_store_is_kept() {
    if !may_switch_user() {
        return;
    }
    let cluster = Cluster::up("--sets 1 --mounts 1");
    cluster.tool("heal --wait 120").succeeded();
    cluster.kill([Node::Server(5)]);
    write_files(&cluster, "");
    let file = File::create(cluster.path(0, "file")).unwrap();

    let pid = cluster.pid(Node::Server(0)).unwrap().as_raw_nonzero().to_string();
    let failing_sync = ["-f", "--inject=fsync,fdatasync:error=EIO:when=1", "--output=/dev/null", "-p", &pid];
    let mut strace = Command::new("strace").args(failing_sync).stderr(Stdio::piped()).spawn().unwrap();
    let mut messages = BufReader::new(strace.stderr.take().unwrap()).lines();
    assert!(messages.next().unwrap().unwrap().contains("attached"));
    file.write_all_at(b"text", 0).unwrap_err();
    eventually("the server stops", || strace.try_wait().unwrap().is_some());
    assert!(cluster.log(Node::Server(0)).contains("Input/output error"));

    drop(file);
    cluster.dev("start --servers").succeeded();
    assert_server_0_has_its_share(&cluster, &[""]);
    assert_eq!(cluster.data(0).read_dir().unwrap().count(), 1, "the store has been set aside");
}

/// Until the tracer is killed. It needs its messages to stay open.
pub(crate) fn hang_syncs(cluster: &Cluster, server: usize) -> (Child, impl Sized + use<>) {
    inject(cluster, server, "--inject=fsync,fdatasync:delay_enter=100s")
}

/// The server's calls meet this fault until the child is killed.
pub(crate) fn inject(cluster: &Cluster, server: usize, fault: &str) -> (Child, impl Sized + use<>) {
    let pid = cluster.pid(Node::Server(server)).unwrap().as_raw_nonzero().to_string();
    let flags = ["-f", fault, "--output=/dev/null", "-p", &pid];
    let mut strace = Command::new("strace").args(flags).stderr(Stdio::piped()).spawn().unwrap();
    let mut messages = BufReader::new(strace.stderr.take().unwrap()).lines();
    assert!(messages.next().unwrap().unwrap().contains("attached"));
    (strace, messages)
}

#[test]
fn status_notices_hung_disks_in_an_idle_set() {
    if !may_switch_user() {
        return;
    }
    let cluster = Cluster::up("--sets 1 --mounts 1");
    cluster.tool("heal --wait 120").succeeded();
    thread::sleep(Duration::from_secs(3));
    let hung = [0, 1].map(|server| hang_syncs(&cluster, server));
    let status = cluster.tool("status");
    for (mut strace, _messages) in hung {
        strace.kill().and_then(|()| strace.wait()).unwrap();
    }
    assert!(!status.output.status.success(), "a set that cannot write is called healthy");
    status.failed_with(&["is read-only", "check the disk of servers 0, 1"]);
}

#[test]
fn status_calls_a_set_with_two_hung_disks_read_only() {
    if !may_switch_user() {
        return;
    }
    let cluster = Cluster::up("--sets 1 --mounts 1");
    cluster.tool("heal --wait 120").succeeded();
    let hung = [0, 1].map(|server| hang_syncs(&cluster, server));
    let path = cluster.path(0, "file");
    let writer = thread::spawn(move || fs::write(path, "text"));
    eventually("the write reaches the disks", || !cluster.tool("status").output.status.success());
    let status = cluster.tool("status");
    for (mut strace, _messages) in hung {
        strace.kill().and_then(|()| strace.wait()).unwrap();
    }
    _ = writer.join().unwrap();
    status.failed_with(&["is read-only", "its disk hangs", "check the disk of servers 0, 1"]);
    eventually("the set is healthy", || cluster.tool("status").output.status.success());
}
