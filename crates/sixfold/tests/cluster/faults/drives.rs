//! A drive that is lost, hangs, comes back old or is drained costs no error, and only what was on it.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;

use rustix::process::Signal;
use sixfold_disk::LoopDisk;
use sixfold_protocol::{ServerId, VolumeId};
use sixfold_store::{FolderBay, Identity};

use super::load::{BUSY, Load};
use super::{cluster_for_load, revive};
use crate::support::{BASE_PORT, Cluster, Node, PROGRAM, Ran, eventually, noise, sixfold};

const FILE_BYTES: usize = 96 << 20;

fn bay(cluster: &Cluster, server: usize, number: usize) -> PathBuf {
    cluster.dir.join(format!("server/{server}/drives/{number}"))
}

fn kibibytes_in(folder: &Path) -> usize {
    let counted = Command::new("du").arg("-skL").arg(folder).output().unwrap().stdout;
    String::from_utf8(counted).unwrap().split_whitespace().next().unwrap().parse().unwrap()
}

/// A restart spares the file its rest on flash.
fn write_and_move(cluster: &Cluster, seed: u64) {
    let on_drives = |server| kibibytes_in(&bay(cluster, server, 0).with_file_name(""));
    let before = Vec::from_iter((0..6).map(on_drives));
    fs::write(cluster.path(0, &seed.to_string()), noise(seed, FILE_BYTES)).unwrap();
    cluster.dev("down").succeeded();
    cluster.dev("up").succeeded();
    eventually("the file has moved", || {
        let in_store = |server, name| kibibytes_in(&cluster.data(server).join("sixfold-store").join(name));
        let has_left =
            |server| in_store(server, "") < in_store(server, "wal-0") + in_store(server, "wal-1") + 4096;
        (0..6).all(|server| on_drives(server) > before[server] + FILE_BYTES / 4096 && has_left(server))
    });
}

/// Nothing can be read without server 0.
fn check_server_0(cluster: &Cluster, mut load: Load, seeds: &[u64]) {
    load.await_progress(&BUSY);
    load.stop();
    cluster.tool("heal --wait 120").succeeded();
    cluster.tool("status").succeeded();
    cluster.kill([1, 2].map(Node::Server));
    load.check();
    for seed in seeds {
        assert!(fs::read(cluster.path(1, &seed.to_string())).unwrap() == noise(*seed, FILE_BYTES));
    }
}

fn await_status(cluster: &Cluster, words: &str) {
    eventually(words, || cluster.tool("status").text().contains(words));
}

#[test]
fn a_lost_drive_is_replaced_while_its_server_goes_on_voting() {
    let cluster = cluster_for_load("--drives 2");
    write_and_move(&cluster, 1);
    let (load, lost) = (Load::start(&cluster), bay(&cluster, 0, 0));
    fs::remove_dir_all(&lost).and_then(|()| fs::create_dir(&lost)).unwrap();
    await_status(&cluster, "drive 0 of server 0: missing");
    cluster.tool("status").failed_with(&["set 0 is healing"]);
    assert!(fs::read(cluster.path(2, "1")).unwrap() == noise(1, FILE_BYTES));
    assert_eq!(fs::read_dir(&lost).unwrap().count(), 0);

    sixfold("drive add --data {} {}", &[&cluster.data(0), &lost]).succeeded();
    sixfold("drive add --data {} {}", &[&cluster.data(1), &lost]).failed_with(&["a drive of server 0"]);
    check_server_0(&cluster, load, &[1]);
}

#[test]
fn an_old_copy_of_a_drive_is_filled_in() {
    let cluster = cluster_for_load("--drives 1");
    let (drive, copy) = (bay(&cluster, 0, 0), cluster.dir.join("copy"));
    write_and_move(&cluster, 1);
    Ran::new(Command::new("cp").arg("-a").args([&drive, &copy])).succeeded();
    write_and_move(&cluster, 2);
    let load = Load::start(&cluster);
    cluster.kill([Node::Server(0)]);
    fs::remove_dir_all(&drive).and_then(|()| fs::rename(&copy, &drive)).unwrap();
    revive(&cluster);
    check_server_0(&cluster, load, &[1, 2]);
}

#[test]
fn a_drained_drive_can_be_removed() {
    let cluster = cluster_for_load("--drives 2");
    write_and_move(&cluster, 1);
    let load = Load::start(&cluster);
    sixfold("drive drain {}", &[&bay(&cluster, 0, 1)]).succeeded();
    await_status(&cluster, "drive 1 of server 0: drained");
    fs::remove_dir_all(bay(&cluster, 0, 1)).unwrap();
    check_server_0(&cluster, load, &[1]);
    assert!(!cluster.log(Node::Server(0)).contains("will be rebuilt"));
}

#[test]
fn a_server_whose_files_lie_on_drives_does_not_start_without_them() {
    let cluster = Cluster::up("--sets 1 --mounts 1 --drives 1");
    write_and_move(&cluster, 1);
    cluster.dev("down").succeeded();
    sixfold("server --id 0 --volume {} --data {}", &[&cluster.volume_file(), &cluster.data(0)])
        .failed_with(&["it needs --drives"]);
}

#[test]
fn the_bare_mount_point_of_a_drive_is_refused() {
    let Some(disk) = LoopDisk::ext4(&[]) else { return };
    let (cluster, bare) = (Cluster::up("--sets 1 --mounts 0"), disk.top().join("bare"));
    fs::create_dir(&bare).unwrap();
    sixfold("drive add --data {} {}", &[&cluster.data(0), &bare]).failed_with(&["nothing is mounted on"]);
    fs::remove_dir(bare).unwrap();
    sixfold("drive add --data {} {}", &[&cluster.data(0), &disk.top()]).succeeded();
}

#[test]
fn root_drains_a_drive_that_belongs_to_the_servers_user() {
    if !rustix::process::geteuid().is_root() {
        return eprintln!("skipped: only root can give a folder away");
    }
    let top = tempfile::tempdir().unwrap();
    let (program, old) = (top.path().join("sixfold"), top.path().join("old"));
    Ran::new(Command::new("cp").arg(PROGRAM).arg(&program)).succeeded();
    fs::create_dir(&old).unwrap();
    FolderBay::format(&old, Identity { volume: VolumeId(1), server: ServerId(0) }, None).unwrap();
    Ran::new(Command::new("chown").args(["-R", "4242:4242"]).arg(&old)).succeeded();
    Ran::new(Command::new("chmod").arg("755").arg(top.path()).arg(&program)).succeeded();
    Ran::new(Command::new(program).args(["drive", "drain"]).arg(&old)).succeeded();
    assert!(fs::read_dir(old).unwrap().all(|drive| drive.unwrap().path().join("draining").exists()));
}

#[test]
fn a_drive_that_loses_its_power_keeps_all_that_has_left_the_flash() {
    let Some(disk) = LoopDisk::ext4(&[]) else { return };
    let cluster = Cluster::planned();
    fs::create_dir_all(bay(&cluster, 0, 0).with_file_name("")).unwrap();
    std::os::unix::fs::symlink(disk.top(), bay(&cluster, 0, 0)).unwrap();
    cluster
        .dev(&format!("up --sets 1 --mounts 4 --drives 1 --host {} --base-port {BASE_PORT}", cluster.host))
        .succeeded();
    write_and_move(&cluster, 1);
    cluster.kill([Node::Server(0)]);
    disk.cut_power();
    disk.reboot();
    revive(&cluster);
    assert!(!cluster.log(Node::Server(0)).contains("will be rebuilt"));

    let load = Load::start(&cluster);
    disk.cut_power();
    assert!(fs::read(cluster.path(2, "1")).unwrap() == noise(1, FILE_BYTES));
    disk.reboot();
    check_server_0(&cluster, load, &[1]);
}

/// The drive is a mount of another volume, whose process is paused. So every system call on it hangs.
#[test]
fn a_drive_that_hangs_holds_no_call_up() {
    let cluster = Cluster::planned();
    let beneath = cluster.neighbour("--sets 1 --mounts 1");
    fs::create_dir_all(bay(&cluster, 0, 1)).unwrap();
    std::os::unix::fs::symlink(beneath.path(0, ""), bay(&cluster, 0, 0)).unwrap();
    let flags = format!("--sets 1 --mounts 4 --drives 1 --host {} --base-port {BASE_PORT}", cluster.host);
    cluster.dev(&format!("up {flags}")).succeeded();
    write_and_move(&cluster, 1);
    assert!(kibibytes_in(&bay(&cluster, 0, 0)) > 0);

    let load = Load::start(&cluster);
    beneath.pause(Node::Client(0));
    assert!(fs::read(cluster.path(2, "1")).unwrap() == noise(1, FILE_BYTES));
    await_status(&cluster, "drive 0 of server 0: missing or not answering");
    load.await_progress(&BUSY);
    beneath.signal(Node::Client(0), Signal::CONT);
    check_server_0(&cluster, load, &[1]);
    assert!(!cluster.log(Node::Server(0)).contains("will be rebuilt"));
}

#[test]
fn a_backup_opens_with_its_drives_and_leaves_them_as_they_are() {
    let cluster = Cluster::up("--sets 1 --mounts 1 --drives 2");
    write_and_move(&cluster, 1);
    cluster.dev("down").succeeded();
    let listing =
        || Ran::new(Command::new("ls").arg("-lsR").arg(bay(&cluster, 0, 0).with_file_name(""))).succeeded();
    let (before, opened) = (listing(), cluster.dir.join("opened"));
    let folders =
        Vec::from_iter([opened.clone()].into_iter().chain((0..4).map(|server| cluster.data(server))));
    sixfold("backup open --dir {} {} {} {} {}", &Vec::from_iter(folders.iter().map(PathBuf::as_path)))
        .succeeded();
    let read = fs::read(opened.join("mnt/0/1"));
    sixfold("backup close --dir {}", &[&opened]).succeeded();
    assert!(read.unwrap() == noise(1, FILE_BYTES) && listing() == before);
}

/// It runs the guide's commands, with folders for its mounts.
#[test]
fn the_guide_makes_a_drive_of_a_data_folder_adds_two_and_drains_the_first() {
    let cluster = cluster_for_load("");
    fs::write(cluster.path(0, "1"), noise(1, FILE_BYTES)).unwrap();
    let (load, guide) = (Load::start(&cluster), include_str!("../../../../../docs/drives.md"));
    let follow = |verb: &str| {
        let start = format!("sixfold drive {verb} ");
        let line = guide.lines().find(|line| line.starts_with(&start)).unwrap();
        let (data, rack) = (cluster.data(0), bay(&cluster, 0, 0).with_file_name(""));
        let line = line
            .replace("/var/lib/sixfold", data.to_str().unwrap())
            .replace("/srv/sixfold/", rack.to_str().unwrap());
        sixfold(&line["sixfold ".len()..], &[]).succeeded();
    };
    cluster.kill([Node::Server(0)]);
    (0..2).for_each(|number| fs::create_dir_all(bay(&cluster, 0, number)).unwrap());
    let old = bay(&cluster, 0, 0).with_file_name("old");
    fs::rename(cluster.data(0), &old).and_then(|()| fs::create_dir(cluster.data(0))).unwrap();
    eventually("the server has let go of its folder", || sixfold_store::FolderDisk::identify(&old).is_ok());
    follow("convert");
    follow("add");
    revive(&cluster);
    await_status(&cluster, "drive old of server 0: holds");
    follow("drain");
    await_status(&cluster, "drive old of server 0: drained");
    fs::remove_dir_all(old).unwrap();
    check_server_0(&cluster, load, &[1]);
    assert!(!cluster.log(Node::Server(0)).contains("rebuil"));
}
