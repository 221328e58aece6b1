//! A set that has lost nothing serves, whatever has become of another.

use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::thread::{self, sleep};
use std::time::Duration;
use std::{fs, io};

use rustix::process::{Signal, kill_process};

use crate::disks::hang_syncs;
use crate::restores::{make_dir, two_sets_with};
use crate::support::{Cluster, Node, noise};

const SECOND: Duration = Duration::from_secs(1);

#[test]
fn mkdir_works_just_after_another_set_has_fallen_silent() {
    let (cluster, [dir, _]) = two_sets_with("--mounts 1");
    sleep(2 * SECOND);
    (6..12).for_each(|server| cluster.pause(Node::Server(server)));
    (0..20).for_each(|name| fs::create_dir(dir.join(name.to_string())).expect("a mkdir on the sound set"));
}

#[test]
fn mkdir_works_while_two_disks_of_another_set_hang() {
    let (cluster, [dir, _]) = two_sets_with("--mounts 1");
    let hung = [6, 7].map(|server| hang_syncs(&cluster, server));
    sleep(15 * SECOND);
    let made = (0..20).try_for_each(|name| fs::create_dir(dir.join(name.to_string())));
    for (mut strace, _messages) in hung {
        strace.kill().and_then(|()| strace.wait()).unwrap();
    }
    made.expect("a mkdir on the sound set");
}

#[test]
fn a_folder_can_be_listed_although_another_set_went_down_during_a_mkdir_in_it() {
    list_after_an_outage_during(|path| fs::create_dir(path).and_then(|()| fs::remove_dir(path)));
    list_after_an_outage_during(|path| fs::create_dir(path));
}

/// Hung disks keep the deciding vote under way until the servers are killed.
#[test]
#[ignore = "known issue: listing-fails-while-another-set-is-down"]
fn a_folder_can_be_listed_although_another_set_went_down_during_a_move_there() {
    let (cluster, [folder, far]) = two_sets_with("--mounts 2");
    fs::write(folder.join("frame"), "").unwrap();
    let hung = [6, 7].map(|server| hang_syncs(&cluster, server));
    thread::scope(|scope| {
        scope.spawn(|| fs::rename(folder.join("frame"), far.join("frame")).unwrap_err());
        sleep(SECOND / 2);
        for server in 6..12 {
            kill_process(cluster.pid(Node::Server(server)).unwrap(), Signal::KILL).unwrap();
        }
        for (mut strace, _messages) in hung {
            strace.kill().and_then(|()| strace.wait()).unwrap();
        }
    });
    list_elsewhere_in_a_while(&cluster, &[folder]);
}

/// Repeats a `change` of new names on the first set, until the second is killed.
fn list_after_an_outage_during(change: fn(&Path) -> io::Result<()>) {
    let (cluster, [dir, _]) = two_sets_with("--mounts 2");
    let folders = [(); 48].map(|()| make_dir(&dir, 0));
    let is_down = &AtomicBool::new(false);
    thread::scope(|scope| {
        for folder in &folders {
            let mut names = (0..).take_while(|_| !is_down.load(Relaxed));
            scope.spawn(move || names.try_for_each(|name: u32| change(&folder.join(name.to_string()))));
        }
        sleep(SECOND);
        cluster.kill((6..12).map(Node::Server));
        is_down.store(true, Relaxed);
    });
    list_elsewhere_in_a_while(&cluster, &folders);
}

fn list_elsewhere_in_a_while(cluster: &Cluster, folders: &[PathBuf]) {
    sleep(10 * SECOND);
    for folder in folders {
        let elsewhere = cluster.path(1, "").join(folder.strip_prefix(cluster.path(0, "")).unwrap());
        let listed = fs::read_dir(&elsewhere).and_then(|mut names| names.try_for_each(|it| it.map(drop)));
        listed
            .and_then(|()| fs::File::open(elsewhere)?.set_modified(std::time::UNIX_EPOCH))
            .expect("a listing on the sound set");
    }
}

#[test]
#[ignore = "known issue: one-sets-outage-stops-all-renames"]
fn a_move_that_waits_for_one_set_holds_up_none_on_another() {
    let (cluster, sources) = two_sets_with("--mounts 1 --hard");
    let targets = [0, 1].map(|set| make_dir(&cluster.path(0, ""), set));
    sources.iter().for_each(|dir| fs::write(dir.join("file"), "").unwrap());
    sleep(3 * SECOND);
    cluster.kill([6, 7].map(Node::Server));
    sleep(3 * SECOND);
    let move_in = |set: usize| fs::rename(sources[set].join("file"), targets[set].join("file")).unwrap();
    let was_in_time = thread::scope(|scope| {
        scope.spawn(|| move_in(1));
        sleep(2 * SECOND);
        let sound = scope.spawn(|| move_in(0));
        sleep(10 * SECOND);
        let is_finished = sound.is_finished();
        cluster.dev("start --servers").succeeded();
        is_finished
    });
    assert!(was_in_time, "a move on the sound set has waited for the other");
}

#[test]
fn a_set_whose_damage_was_healed_serves_after_a_restart() {
    let (cluster, [_, dir]) = two_sets_with("--mounts 1");
    fs::write(dir.join("frame"), noise(1, 1 << 20)).unwrap();
    // Every store makes its last checkpoint.
    sleep(16 * SECOND);
    for server in [6, 7] {
        cluster.kill([Node::Server(server)]);
        fs::remove_file(cluster.data(server).join("sixfold-store/extents-00000000")).unwrap();
        cluster.dev("start --servers").succeeded();
        cluster.tool("heal --wait 60").succeeded();
    }
    sleep(3 * SECOND);
    cluster.kill((0..12).map(Node::Server));
    (2..12).for_each(|server| cluster.start_server(server));
    sleep(15 * SECOND);
    assert!(fs::read(dir.join("frame")).expect("a read on the sound set") == noise(1, 1 << 20));
}

#[test]
fn a_set_whose_disks_were_replaced_in_turn_is_not_mended() {
    let (cluster, [first, second]) = two_sets_with("--mounts 1 --hard");
    let keep_moving = |mut paths: [PathBuf; 2]| {
        fs::write(&paths[0], "x").unwrap();
        thread::spawn(move || {
            while fs::rename(&paths[0], &paths[1]).is_ok() {
                paths.reverse();
                sleep(SECOND / 200);
            }
        });
    };
    keep_moving([first.join("a"), second.join("a")]);
    keep_moving([second.join("b"), first.join("b")]);
    sleep(8 * SECOND);
    let revive = || {
        cluster.dev("start --servers").succeeded();
        cluster.tool("heal --wait 60").succeeded();
    };
    for server in [6, 7] {
        cluster.kill([Node::Server(server)]);
        fs::remove_dir_all(cluster.data(server)).unwrap();
        revive();
    }
    for _ in 0..4 {
        cluster.kill((0..12).map(Node::Server));
        revive();
    }
    let has_mended = (0..12).any(|server| cluster.log(Node::Server(server)).contains("admission=Mending"));
    assert!(!has_mended, "a sound set has shut its mounts out");
}
