//! Beyond the fault budget a set stops, says why, and destroys nothing.

use std::fs;
use std::path::PathBuf;
use std::process::Command;
use std::time::Duration;

use rustix::io::Errno;

use crate::support::{BASE_PORT, Cluster, Node, Ran, eventually, noise, sixfold};

const FILES: u64 = 20;
/// Longer than the servers take to compare their stores, and to act on what they find.
const ANTI_ENTROPY_PASS: Duration = Duration::from_secs(13);

fn write_files(cluster: &Cluster, prefix: &str) {
    for seed in 0..FILES {
        fs::write(cluster.path(0, &format!("{prefix}{seed}")), noise(seed, 30_000)).unwrap();
    }
}

/// Reads through a mount that has nothing cached.
fn assert_files(cluster: &Cluster, prefixes: &[&str]) {
    cluster.crash_and_remount(0);
    for (prefix, seed) in prefixes.iter().flat_map(|prefix| (0..FILES).map(move |seed| (prefix, seed))) {
        let name = format!("{prefix}{seed}");
        assert!(fs::read(cluster.path(0, &name)).unwrap() == noise(seed, 30_000), "file {name}");
    }
    cluster.tool("status").succeeded();
    cluster.tool("fsck").succeeded();
}

fn shelf(cluster: &Cluster, server: usize, label: &str) -> PathBuf {
    cluster.data(server).with_extension(label)
}

/// Restarts servers on the folders that were put aside as `next`, or on none, and puts their own aside as `own`.
fn swap(cluster: &Cluster, servers: &[usize], own: &str, next: &str) {
    cluster.kill(servers.iter().copied().map(Node::Server));
    for &server in servers {
        fs::rename(cluster.data(server), shelf(cluster, server, own)).unwrap();
        if shelf(cluster, server, next).exists() {
            fs::rename(shelf(cluster, server, next), cluster.data(server)).unwrap();
        }
    }
    cluster.dev("start --servers").succeeded();
}

/// A cluster with files named `old` and `new`, and copies of these servers' folders from between the two.
fn cluster_with_old_copies(servers: &[usize]) -> Cluster {
    let cluster = Cluster::up("--sets 1 --mounts 1");
    write_files(&cluster, "old");
    cluster.dev("down").succeeded();
    for &server in servers {
        let folders = [cluster.data(server), shelf(&cluster, server, "old")];
        Ran::new(Command::new("cp").arg("-a").args(folders)).succeeded();
    }
    cluster.dev("up").succeeded();
    write_files(&cluster, "new");
    // By then the servers have told each other of these changes.
    std::thread::sleep(Duration::from_secs(2));
    cluster.tool("heal --wait 120").succeeded();
    cluster
}

fn assert_stopped(cluster: &Cluster) {
    std::thread::sleep(ANTI_ENTROPY_PASS);
    cluster.tool("status").failed_with(&["is stopped", "put their newest data folders back", "--salvage 0"]);
    let error = fs::metadata(cluster.path(0, "new0")).unwrap_err();
    assert_eq!(Errno::from_io_error(&error), Some(Errno::IO));
    assert!(cluster.log(Node::Client(0)).contains("have lost data"));
}

/// `olds` of the `servers` get old folders, and the rest empty ones.
fn stops_until_the_right_folders_are_back(servers: &[usize], olds: usize) {
    let cluster = cluster_with_old_copies(&servers[..olds]);
    swap(&cluster, servers, "right", "old");
    assert_stopped(&cluster);
    swap(&cluster, servers, "wrong", "right");
    cluster.tool("heal --wait 120").succeeded();
    assert_files(&cluster, &["old", "new"]);
}

#[test]
fn three_empty_folders_destroy_nothing() {
    stops_until_the_right_folders_are_back(&[0, 1, 2], 0);
}

#[test]
fn three_old_folders_destroy_nothing() {
    stops_until_the_right_folders_are_back(&[1, 3, 5], 3);
}

#[test]
fn four_old_folders_and_an_empty_one_do_not_outvote_the_sixth() {
    stops_until_the_right_folders_are_back(&[0, 1, 2, 3, 4], 4);
}

#[test]
fn six_empty_folders_do_not_pass_for_an_empty_volume() {
    stops_until_the_right_folders_are_back(&[0, 1, 2, 3, 4, 5], 0);
}

#[test]
fn two_empty_folders_beside_a_server_that_was_down_destroy_nothing() {
    let cluster = Cluster::up("--sets 1 --mounts 1");
    cluster.kill([Node::Server(5)]);
    write_files(&cluster, "new");
    swap(&cluster, &[0, 1], "right", "none");
    std::thread::sleep(ANTI_ENTROPY_PASS);
    cluster.tool("status").failed_with(&["is read-only", "servers 0, 1", "newest data folders"]);
    swap(&cluster, &[0, 1], "wrong", "right");
    cluster.tool("heal --wait 120").succeeded();
    assert_files(&cluster, &["new"]);
}

#[test]
fn a_salvage_keeps_all_that_is_on_four_servers_and_names_the_rest() {
    let cluster = cluster_with_old_copies(&[0, 1, 2]);
    swap(&cluster, &[0, 1, 2], "lost", "old");
    assert_stopped(&cluster);
    cluster.tool("heal --salvage 0 --wait 120").succeeded();
    eventually("the loss is named", || {
        String::from_utf8_lossy(&cluster.tool("status").output.stdout).contains("restore or delete the files")
    });
    assert_eq!(fs::metadata(cluster.path(0, "new0")).unwrap().len(), 30_000);
    (0..FILES).for_each(|seed| fs::remove_file(cluster.path(0, &format!("new{seed}"))).unwrap());
    eventually("nothing is left to rebuild", || cluster.tool("status").output.status.success());
    assert_files(&cluster, &["old"]);
}

#[test]
fn a_server_refuses_an_empty_folder_and_leaves_it_empty() {
    let cluster = Cluster::up("--sets 1 --mounts 0");
    cluster.kill([Node::Server(0)]);
    // A killed process loses its command line before it closes its sockets.
    eventually("the port is free", || std::net::TcpListener::bind((cluster.host, BASE_PORT)).is_ok());
    let (empty, missing) = (shelf(&cluster, 0, "empty"), shelf(&cluster, 0, "missing"));
    fs::create_dir(&empty).unwrap();
    for folder in [&empty, &missing] {
        sixfold("server --id 0 --volume {} --data {}", &[&cluster.volume_file(), folder]).failed_with(&[
            "holds no store",
            "Is its disk mounted?",
            "--format",
        ]);
    }
    assert_eq!((fs::read_dir(&empty).unwrap().count(), missing.exists()), (0, false));
}

#[test]
fn a_store_that_heal_has_called_healed_is_intact_after_a_crash() {
    let cluster = Cluster::up("--sets 1 --mounts 1");
    write_files(&cluster, "new");
    swap(&cluster, &[0], "lost", "none");
    cluster.tool("heal --wait 120").succeeded();
    cluster.kill((0..6).map(Node::Server));
    fs::remove_dir_all(cluster.data(1)).unwrap();
    let logged = cluster.log(Node::Server(0)).len();
    cluster.dev("start --servers").succeeded();
    cluster.tool("heal --wait 120").succeeded();
    let log = &cluster.log(Node::Server(0))[logged..];
    assert!(!log.contains("formatted empty"), "{log}");
    assert_files(&cluster, &["new"]);
}
