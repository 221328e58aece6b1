//! No write that is meant for the volume goes to the folder beneath it while its mount waits, stops or restarts.

use std::fs::{self, File};
use std::io::{BufRead, BufReader};
use std::os::unix::fs::MetadataExt;
use std::os::unix::process::ExitStatusExt;
use std::path::Path;
use std::process::{Child, Command, Stdio};
use std::thread;
use std::time::Duration;

use rustix::process::{Pid, Signal, kill_process};
use sixfold_protocol::{InodeId, SET_SIZE};

use crate::lifetime::{mount_command, start_mount, stop_mount};
use crate::posix::may_switch_user;
use crate::support::{Cluster, Node, Ran, eventually};

/// Returns once the mount has said that it waits.
fn begin_waiting(command: &mut Command) -> Child {
    let mut mount = command.arg("--hard").stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap();
    let mut log = BufReader::new(mount.stderr.take().unwrap()).lines().map_while(Result::ok);
    assert!(log.any(|line| line.contains("waiting for the servers")), "the mount has given up");
    thread::spawn(|| log.count());
    mount
}

fn comes_up(mount: &mut Child) -> bool {
    BufReader::new(mount.stdout.take().unwrap()).read_line(&mut String::new()).unwrap() > 0
}

fn mounts_on(at: &Path) -> usize {
    fs::read_to_string("/proc/mounts").unwrap().matches(&format!(" {} ", at.display())).count()
}

#[track_caller]
fn assert_shut(at: &Path) {
    let error = fs::write(at.join("frame"), "lost").expect_err("a write went to the bare folder");
    assert!(matches!(error.raw_os_error(), Some(libc::ENOTCONN | libc::ECONNABORTED)), "{error}");
}

fn restart(is_busy: bool, flag: Option<&str>) {
    if !may_switch_user() {
        return;
    }
    let cluster = Cluster::up("--sets 1 --mounts 0");
    let at = cluster.dir.join("studio");
    let mut mount = start_mount(mount_command(&cluster, &at).args(flag));
    let log = Some(File::create(at.join("log")).unwrap()).filter(|_| is_busy);
    kill_process(Pid::from_child(&mount), Signal::TERM).unwrap();
    let ended = mount.wait().unwrap();
    assert!(if flag.is_some() { ended.signal() == Some(libc::SIGTERM) } else { ended.success() }, "{ended}");
    assert_shut(&at);
    drop(log);

    let mut mount = start_mount(&mut mount_command(&cluster, &at));
    assert!(at.join("log").exists());
    stop_mount(&mut mount);
    // Before Linux 6.5 the dead mount stays beneath the new one.
    sixfold_fuse::clear_dead_mount(&at).unwrap();
    assert_eq!(fs::read_dir(&at).unwrap().count(), 0);
}

#[test]
fn a_mount_that_is_stopped_while_in_use_keeps_its_folder_shut_for_the_next() {
    restart(true, None);
}

/// A job that saves by path has nothing open between two frames.
#[test]
fn the_service_keeps_its_folder_shut_through_a_restart_even_if_nothing_is_open() {
    let unit = include_str!("../../../../packaging/sixfold-mount@.service");
    let command = unit.lines().find(|line| line.starts_with("ExecStart=")).unwrap();
    restart(false, command.split(' ').find(|word| word.starts_with("--")));
}

/// systemd takes these signals and a status of 0 for a clean end, after which `Restart=on-failure` does nothing.
#[test]
fn the_service_ends_in_a_way_that_restarts_it_whoever_sends_the_signal() {
    let unit = include_str!("../../../../packaging/sixfold-mount@.service");
    let restarting = unit.lines().find_map(|line| line.strip_prefix("RestartForceExitStatus=")).unwrap_or("");
    let cluster = Cluster::up("--sets 1 --mounts 0");
    let at = cluster.dir.join("studio");
    for (signal, name) in [(Signal::TERM, "SIGTERM"), (Signal::INT, "SIGINT"), (Signal::HUP, "SIGHUP")] {
        let mut mount = start_mount(mount_command(&cluster, &at).arg("--stay-in-place"));
        kill_process(Pid::from_child(&mount), signal).unwrap();
        assert_eq!(mount.wait().unwrap().signal(), Some(signal.as_raw()));
        assert!(restarting.contains(name), "{name}");
    }
    sixfold_fuse::clear_dead_mount(&at).unwrap();
}

#[test]
fn the_service_keeps_its_folder_shut_if_it_is_stopped_while_it_waits() {
    let cluster = Cluster::up("--sets 1 --mounts 0");
    cluster.kill((0..SET_SIZE).map(Node::Server));
    let at = cluster.dir.join("studio");
    let mut mount = begin_waiting(mount_command(&cluster, &at).arg("--stay-in-place"));
    eventually("the folder is covered", || mounts_on(&at) == 1);
    kill_process(Pid::from_child(&mount), Signal::TERM).unwrap();
    mount.wait().unwrap();
    assert_shut(&at);
    sixfold_fuse::clear_dead_mount(&at).unwrap();
}

#[test]
fn the_service_keeps_its_folder_shut_if_it_fails_at_once() {
    let cluster = Cluster::planned();
    let at = cluster.dir.join("studio");
    let mut service = mount_command(&cluster, &at);
    service.arg("--stay-in-place").env("SIXFOLD_WAIT_FOR_SERVERS", u32::MAX.to_string());
    Ran::new(&mut service).failed_with(&["volume.toml"]);
    assert_shut(&at);
    sixfold_fuse::clear_dead_mount(&at).unwrap();
}

#[test]
fn the_mount_of_a_subfolder_waits_for_the_set_that_has_it() {
    let cluster = Cluster::up("--sets 2 --mounts 1");
    let is_apart = |name: &String| {
        fs::create_dir(cluster.path(0, name)).unwrap();
        InodeId(fs::metadata(cluster.path(0, name)).unwrap().ino()).set() != InodeId::ROOT.set()
    };
    let folder = (0..100).map(|number| format!("show-{number}")).find(is_apart).unwrap();
    fs::write(cluster.path(0, &folder).join("shot"), "saved").unwrap();
    cluster.kill((SET_SIZE..2 * SET_SIZE).map(Node::Server));

    let at = cluster.dir.join("show");
    let mut mount = begin_waiting(mount_command(&cluster, &at).args(["--subfolder", &folder]));
    eventually("the folder is covered", || mounts_on(&at) == 1);
    assert_shut(&at);
    cluster.dev("start --servers").succeeded();
    assert!(comes_up(&mut mount));
    assert_eq!(fs::read(at.join("shot")).unwrap(), b"saved");
    stop_mount(&mut mount);
    sixfold_fuse::clear_dead_mount(&at).unwrap();
}

#[test]
fn a_mount_waits_beside_servers_that_are_behind_or_have_a_new_disk() {
    for has_new_disk in [false, true] {
        let cluster = Cluster::up("--sets 1 --mounts 1");
        cluster.tool("heal --wait 60").succeeded();
        cluster.kill([Node::Server(0)]);
        fs::write(cluster.path(0, "shot"), "saved").unwrap();
        cluster.kill((1..SET_SIZE).map(Node::Server).chain([Node::Client(0)]));
        if has_new_disk {
            fs::remove_dir_all(cluster.data(0)).unwrap();
        }
        for server in 0..if has_new_disk { 3 } else { 4 } {
            cluster.start_server(server);
        }
        let at = cluster.dir.join("studio");
        let mut mount = begin_waiting(&mut mount_command(&cluster, &at));
        thread::sleep(Duration::from_secs(15));
        cluster.dev("start --servers").succeeded();
        assert!(comes_up(&mut mount), "the mount has given up");
        assert_eq!(fs::read(at.join("shot")).unwrap(), b"saved");
        stop_mount(&mut mount);
        sixfold_fuse::clear_dead_mount(&at).unwrap();
    }
}

/// Mounts that all wait on one folder, for a set that is down.
fn waiting<const COUNT: usize>(cluster: &Cluster, at: &Path) -> [Child; COUNT] {
    cluster.kill((0..SET_SIZE).map(Node::Server));
    [(); COUNT].map(|()| {
        let mount = begin_waiting(&mut mount_command(cluster, at));
        eventually("the folder is covered", || mounts_on(at) == 1);
        mount
    })
}

#[test]
fn a_folder_stays_shut_until_the_last_waiting_mount_gives_up() {
    let cluster = Cluster::up("--sets 1 --mounts 0");
    let at = cluster.dir.join("studio");
    for mut mount in waiting::<2>(&cluster, &at) {
        assert_shut(&at);
        kill_process(Pid::from_child(&mount), Signal::TERM).unwrap();
        assert_eq!(mount.wait().unwrap().code(), Some(1));
    }
    assert_eq!(fs::read_dir(&at).unwrap().count(), 0);
}

#[test]
fn of_several_mounts_that_wait_on_one_folder_exactly_one_gets_it() {
    if !may_switch_user() {
        return;
    }
    let cluster = Cluster::up("--sets 1 --mounts 0");
    let at = cluster.dir.join("studio");
    let mut mounts = Vec::from(waiting::<4>(&cluster, &at));
    // One comes only when the race is over.
    let late = Pid::from_child(&mounts[3]);
    kill_process(late, Signal::STOP).unwrap();
    cluster.dev("start --servers").succeeded();
    thread::sleep(Duration::from_secs(4));
    kill_process(late, Signal::CONT).unwrap();

    mounts.retain_mut(comes_up);
    assert_eq!(mounts.len(), 1);
    fs::write(at.join("frame"), "saved").unwrap();
    stop_mount(&mut mounts[0]);
    sixfold_fuse::clear_dead_mount(&at).unwrap();
    assert_eq!(fs::read_dir(&at).unwrap().count(), 0);
}
