//! A server that comes back catches up by itself, whatever is on its disk, and copies only what it lacks.
//!
//! Each test ends by killing two other servers, so that nothing can be read without the one that healed.

use std::fs::{self, File};
use std::io::Write;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::process::Command;

use rustix::process::Signal;

use super::load::{BUSY, Load};
use super::{cluster_for_load, revive};
use crate::support::{Cluster, Node, Ran, eventually, noise};

const PATIENT: usize = 0;
const MIB: usize = 1 << 20;

fn lean_on_patient(cluster: &Cluster) {
    cluster.kill([1, 2].map(Node::Server));
}

/// Heals while the load keeps every file changing.
fn heal_and_check(cluster: &Cluster, mut load: Load) {
    revive(cluster);
    load.await_progress(&BUSY);
    load.stop();
    cluster.tool("heal --wait 120").succeeded();
    lean_on_patient(cluster);
    load.check();
}

#[test]
fn an_empty_disk_is_filled_while_files_keep_changing() {
    let cluster = cluster_for_load("");
    fs::write(cluster.path(0, "quiet"), noise(1, 8 * MIB)).unwrap();
    let load = Load::start(&cluster);
    cluster.kill([Node::Server(PATIENT)]);
    fs::remove_dir_all(cluster.data(PATIENT)).unwrap();
    heal_and_check(&cluster, load);
    assert!(fs::read(cluster.path(1, "quiet")).unwrap() == noise(1, 8 * MIB));
}

#[test]
fn an_old_disk_brings_back_nothing_old() {
    let cluster = cluster_for_load("");
    let (data, copy) = (cluster.data(PATIENT), cluster.dir.join("copy"));
    fs::write(cluster.path(0, "changed"), noise(1, MIB)).unwrap();
    fs::create_dir_all(cluster.path(0, "deleted/inner")).unwrap();
    let load = Load::start(&cluster);
    cluster.kill([Node::Server(PATIENT)]);
    Ran::new(Command::new("cp").arg("-a").args([&data, &copy])).succeeded();
    revive(&cluster);

    fs::write(cluster.path(0, "changed"), noise(2, MIB / 2)).unwrap();
    fs::remove_dir_all(cluster.path(0, "deleted")).unwrap();
    load.await_progress(&BUSY);
    cluster.kill([Node::Server(PATIENT)]);
    fs::remove_dir_all(&data).and_then(|()| fs::rename(&copy, &data)).unwrap();
    heal_and_check(&cluster, load);
    assert!(fs::read(cluster.path(1, "changed")).unwrap() == noise(2, MIB / 2));
    assert!(!cluster.path(1, "deleted").try_exists().unwrap());
}

/// A cluster with one file, of which a server that is down has many damaged fragments.
fn cluster_with_flipped_bits() -> Cluster {
    let cluster = Cluster::up("--sets 1 --mounts 1");
    fs::write(cluster.path(0, "file"), noise(1, MIB)).unwrap();
    // A restart moves everything out of the log.
    cluster.dev("down").succeeded();
    cluster.dev("up").succeeded();
    cluster.tool("heal --wait 120").succeeded();
    cluster.kill([Node::Server(PATIENT)]);
    flip_bits(&cluster.data(PATIENT).join("sixfold-store/extents-00000000"));
    cluster
}

fn flip_bits(path: &Path) {
    let mut bytes = fs::read(path).unwrap();
    bytes.iter_mut().step_by(5_000).for_each(|byte| *byte ^= 4);
    fs::write(path, bytes).unwrap();
}

#[test]
fn flipped_bits_are_never_served() {
    let cluster = cluster_with_flipped_bits();
    // With three sound servers the damage cannot be repaired, so the only right answer is an error.
    lean_on_patient(&cluster);
    cluster.dev("start --servers").succeeded();
    [1, 2].into_iter().for_each(|server| cluster.signal(Node::Server(server), Signal::STOP));
    let error = fs::read(cluster.path(0, "file")).map(drop).unwrap_err();
    assert_eq!(rustix::io::Errno::from_io_error(&error), Some(rustix::io::Errno::IO));

    cluster.signal(Node::Server(1), Signal::CONT);
    eventually("a fourth sound server helps", || match fs::read(cluster.path(0, "file")) {
        Ok(bytes) => {
            assert!(bytes == noise(1, MIB));
            true
        }
        Err(_) => false,
    });
}

#[test]
fn the_scrub_repairs_flipped_bits_that_nobody_reads() {
    let cluster = cluster_with_flipped_bits();
    revive(&cluster);
    eventually("the scrub finds them", || {
        cluster.log(Node::Server(PATIENT)).contains("failed their checksums")
    });
    eventually("they are repaired", || cluster.tool("status").output.status.success());
    lean_on_patient(&cluster);
    assert!(fs::read(cluster.path(0, "file")).unwrap() == noise(1, MIB));
}

/// What the patient has copied from the others since it started.
fn repaired_bytes(cluster: &Cluster) -> usize {
    let status: serde_json::Value =
        serde_json::from_slice(&cluster.tool("status --json").output.stdout).unwrap();
    status["sets"][0]["servers"][PATIENT]["health"]["repaired_bytes"].as_u64().unwrap() as usize
}

#[test]
fn one_missed_write_to_a_large_file_copies_little() {
    let cluster = Cluster::up("--sets 1");
    let mut contents = noise(1, 64 * MIB);
    // A server that is killed may not have noted that its last entry is committed, and then copies that one too.
    let (most, last_stripe) = contents.split_at(64 * MIB - 4096);
    fs::write(cluster.path(0, "large"), most).unwrap();
    File::options().append(true).open(cluster.path(0, "large")).unwrap().write_all(last_stripe).unwrap();
    cluster.tool("heal --wait 120").succeeded();

    cluster.kill([Node::Server(PATIENT)]);
    let missed = 40 * MIB + 123..40 * MIB + 223;
    contents[missed.clone()].fill(7);
    let file = File::options().write(true).open(cluster.path(0, "large")).unwrap();
    file.write_all_at(&contents[missed.clone()], missed.start as u64).unwrap();
    revive(&cluster);
    let copied = repaired_bytes(&cluster);
    assert!((1..MIB / 16).contains(&copied), "{copied} bytes were copied");
    lean_on_patient(&cluster);
    assert!(fs::read(cluster.path(1, "large")).unwrap() == contents);
}

#[test]
fn holes_stay_holes() {
    const FAR: u64 = 1 << 40;
    let cluster = Cluster::up("--sets 1");
    cluster.kill([Node::Server(PATIENT)]);
    let file = File::create(cluster.path(0, "sparse")).unwrap();
    [0, FAR].into_iter().for_each(|offset| file.write_all_at(b"island", offset).unwrap());
    revive(&cluster);
    let copied = repaired_bytes(&cluster);
    assert!((1..MIB / 16).contains(&copied), "{copied} bytes were copied");

    lean_on_patient(&cluster);
    let mut shore = [1; 10];
    File::open(cluster.path(1, "sparse")).unwrap().read_exact_at(&mut shore, FAR - 4).unwrap();
    assert_eq!(&shore, b"\0\0\0\0island");
}
