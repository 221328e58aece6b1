//! The mounts of a volume on one machine share the fate of each other's file locks.

use std::os::unix::fs::{FileExt, MetadataExt};
use std::process::Command;
use std::time::{Duration, Instant};
use std::{fs, thread};

use rustix::fs::flock;
use rustix::process::Signal;

use super::extra_mount::ExtraMount;
use super::lost_locks::{BESIDE_MOUNT_0, Script, TRY, lose};
use super::{open_named, shell};
use crate::support::{Cluster, Node, PROGRAM, eventually};

/// Longer than any lock of a silent mount is sure to stand.
const SILENCE: Duration = Duration::from_secs(8);

/// The extra mount and mount 0 are on one machine, and mount 1 is on another.
fn two_machines() -> (ExtraMount, Cluster) {
    let cluster = Cluster::up("--sets 1");
    fs::write(cluster.path(1, "data"), "before").unwrap();
    (ExtraMount::start(&cluster, &BESIDE_MOUNT_0), cluster)
}

fn holder(cluster: &Cluster, launch: &str) -> Script {
    let mut script = Script::start(cluster, launch);
    assert!(script.succeeds("true"));
    script
}

fn write_as_next_holder(cluster: &Cluster) {
    eventually("the lock is free", || flock(open_named(cluster, 1, "lock"), TRY).is_ok());
    open_named(cluster, 1, "data").write_all_at(b"theirs", 0).unwrap();
}

fn assert_is_cut_off(cluster: &Cluster, second: &ExtraMount, script: &mut Script) {
    let data = second.path.join("data");
    assert!(!script.succeeds(&format!("echo ours > {data:?}")), "the next holder's data is overwritten");
    assert!(fs::read(data).is_err(), "the next holder's data is shown");
    assert_eq!(fs::read(cluster.path(1, "data")).unwrap(), b"theirs");
}

fn assert_works_throughout(second: &ExtraMount, time: Duration) {
    let (began, data) = (Instant::now(), second.path.join("data"));
    while began.elapsed() < time {
        fs::write(&data, "ours").unwrap();
        assert_eq!(fs::read(&data).unwrap(), b"ours");
        thread::sleep(Duration::from_millis(50));
    }
}

#[test]
fn a_lock_that_a_live_mount_has_lost_stops_its_program_on_another_mount() {
    let (second, cluster) = &two_machines();
    let mut script = holder(cluster, "exec 9> lock; flock 9; exec bash");
    lose(cluster, &["lock"], || write_as_next_holder(cluster));
    assert_is_cut_off(cluster, second, &mut script);
    assert!(script.succeeds(&format!("exec 9>&-; echo ours > {:?}", second.path.join("data"))));
}

#[test]
fn a_paused_mounts_lock_stops_the_writes_to_a_file_that_is_open_on_another() {
    let (second, cluster) = &two_machines();
    let _script = holder(cluster, "exec 9> lock; flock 9; exec bash");
    let data = fs::File::options().write(true).open(second.path.join("data")).unwrap();
    lose(cluster, &["lock"], || {
        write_as_next_holder(cluster);
        assert!(data.write_all_at(b"ours", 0).is_err(), "the next holder's data is overwritten");
    });
    assert_eq!(fs::read(cluster.path(1, "data")).unwrap(), b"theirs");
}

#[test]
fn a_lock_that_is_lost_with_its_mount_stops_a_helper_on_a_mount_that_was_running() {
    let (second, cluster) = &two_machines();
    let mut script = holder(cluster, "exec flock --close lock bash");
    cluster.kill([Node::Client(0)]);
    write_as_next_holder(cluster);
    assert_is_cut_off(cluster, second, &mut script);
}

#[test]
fn a_lock_that_is_lost_with_its_mount_stops_its_program_on_a_mount_that_was_running() {
    let (second, cluster) = &two_machines();
    let mut script = holder(cluster, "exec 9> lock; flock 9; exec bash");
    let [other, data] = ["other", "data"].map(|name| second.path.join(name));
    cluster.kill([Node::Client(0)]);
    assert!(script.succeeds(&format!("exec 8> {other:?}; flock 8")));
    write_as_next_holder(cluster);
    assert_is_cut_off(cluster, second, &mut script);
    let name = format!("process {} (", script.id());
    eventually("the status names the holder", || cluster.tool("status").succeeded().contains(&name));
    let lock = second.path.join("lock");
    assert!(script.succeeds(&format!("exec 9>&-; (flock 7; echo ours > {data:?}) 7< {lock:?}")));
}

#[test]
fn a_dead_mounts_lock_stops_stores_on_another_but_no_load_from_a_file_that_has_stayed() {
    let (second, cluster) = &two_machines();
    fs::write(cluster.path(1, "library"), "before").unwrap();
    let [data, library] = ["data", "library"].map(|name| second.path.join(name).display().to_string());
    let _script = holder(cluster, "exec 9> lock; flock 9; exec bash");
    let mut storer = Script::mapping(cluster, &data, "");
    let mut loader = Script::python(
        cluster,
        &format!("pages = mmap.mmap(os.open('{library}', 0), 0, prot=mmap.PROT_READ)"),
    );
    thread::sleep(Duration::from_secs(3));
    cluster.kill([Node::Client(0)]);
    write_as_next_holder(cluster);
    let began = Instant::now();
    assert!(loader.succeeds("assert pages[:] == b'before'"), "a program without the lock is killed");
    assert!(began.elapsed() < Duration::from_secs(4), "each load waits for the lock's holder");
    assert!(!storer.succeeds("store"), "the next holder's data is overwritten");
    assert_eq!(fs::read(cluster.path(1, "data")).unwrap(), b"theirs");
}

/// It cannot see that the holder is still there, so it must not tell the others that it has gone.
#[test]
fn a_mount_in_a_container_frees_no_other_from_a_dead_ones_lock() {
    let (second, cluster) = &two_machines();
    let mut container = Command::new("unshare");
    container.args(["--pid", "--fork", "--mount", "--mount-proc", "--kill-child", PROGRAM]);
    let apart = ExtraMount::by(container, cluster, &BESIDE_MOUNT_0);
    let mut script = holder(cluster, "exec 9> lock; flock 9; exec bash");
    cluster.kill([Node::Client(0)]);
    write_as_next_holder(cluster);
    assert_is_cut_off(cluster, second, &mut script);
    apart.kill();
}

#[test]
fn a_lock_that_stands_stops_no_other_mount() {
    let (second, cluster) = &two_machines();
    let _script = holder(cluster, "exec 9> lock; flock 9; exec bash");
    assert_works_throughout(second, SILENCE);
    cluster.kill([Node::Server(0)]);
    assert_works_throughout(second, SILENCE);
}

#[test]
fn a_mount_that_has_just_unlocked_may_pause_or_die_and_stops_no_other() {
    let (second, cluster) = &two_machines();
    shell(&cluster.path(0, ""), "exec 9> lock; flock 9; flock --unlock 9");
    cluster.pause(Node::Client(0));
    assert_works_throughout(second, SILENCE);
    cluster.kill([Node::Client(0)]);
    assert_works_throughout(second, SILENCE);
}

#[test]
fn a_mount_that_ends_together_with_its_locks_holder_stops_no_other() {
    let (second, cluster) = &two_machines();
    let script = holder(cluster, "exec 9> lock; flock 9; exec bash");
    cluster.signal(Node::Client(0), Signal::TERM);
    drop(script);
    assert_works_throughout(second, SILENCE);
}

#[test]
fn only_root_can_reach_the_page_that_mounts_share() {
    let _mounts = &two_machines();
    let folder = fs::symlink_metadata("/run/sixfold-fates").unwrap();
    assert_eq!((folder.uid(), folder.mode() & 0o777), (0, 0o700));
}
