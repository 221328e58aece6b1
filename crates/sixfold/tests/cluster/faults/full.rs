//! Full disks refuse new data, lose none of the old, and still let files be deleted.

use std::fs::{self, File};
use std::io::{ErrorKind, Read, Write};
use std::process::Command;

use memmap2::MmapMut;

use crate::posix::edits::store;
use crate::posix::programs::Sqlite;
use crate::support::{Cluster, Node, PROGRAM, Ran, eventually, noise, sixfold};

const PIECE: usize = 1 << 19;
const PIECES_PER_FILE: u64 = 16;

/// Gives each server a small disk of its own, in a mount namespace that ends with the servers.
fn cluster_on_small_disks() -> Cluster {
    let cluster = Cluster::up("--sets 1 --mounts 0");
    cluster.kill((0..6).map(Node::Server));
    // The empty disks are to be the volume's first, and not replacements.
    fs::write(cluster.dir.join("new"), "").unwrap();
    let mut command = Command::new("unshare");
    if !rustix::process::geteuid().is_root() {
        command.arg("--map-root-user");
    }
    let script = r#"for data in "$1"/server/*/data; do mount -t tmpfs -o size=64m none "$data"; done
                    exec "$0" dev start --servers --dir "$1""#;
    Ran::new(command.args(["--mount", "sh", "-ec", script, PROGRAM]).arg(&cluster.dir)).succeeded();
    cluster.dev("up").succeeded();
    cluster
}

/// Appends a numbered piece to the file where it belongs.
fn write_piece(cluster: &Cluster, piece: u64) -> std::io::Result<()> {
    let path = cluster.path(0, &(piece / PIECES_PER_FILE).to_string());
    File::options().create(true).append(true).open(path)?.write_all(&noise(piece, PIECE))
}

fn assert_holds(cluster: &Cluster, pieces: std::ops::Range<u64>) {
    for pieces in pieces.collect::<Vec<_>>().chunks(PIECES_PER_FILE as usize) {
        let name = (pieces[0] / PIECES_PER_FILE).to_string();
        let expected: Vec<_> = pieces.iter().flat_map(|&piece| noise(piece, PIECE)).collect();
        assert!(fs::read(cluster.path(1, &name)).unwrap() == expected, "file {name}");
    }
}

#[test]
fn full_disks_give_enospc_and_deleting_makes_room() {
    const DELETED: u64 = 8;
    let cluster = cluster_on_small_disks();
    let failure = (0..1000).find_map(|piece| Some((piece, write_piece(&cluster, piece).err()?)));
    let (committed, error) = failure.expect("the disks never filled");
    assert_eq!(error.kind(), ErrorKind::StorageFull);
    assert!(committed > DELETED * PIECES_PER_FILE, "full after only {committed} pieces");
    assert_holds(&cluster, 0..committed);

    (0..DELETED).for_each(|file| fs::remove_file(cluster.path(0, &file.to_string())).unwrap());
    let end = committed + DELETED * PIECES_PER_FILE / 2;
    for piece in committed..end {
        eventually("there is room", || {
            write_piece(&cluster, piece)
                .map_err(|error| assert_eq!(error.kind(), ErrorKind::StorageFull))
                .is_ok()
        });
    }
    assert_holds(&cluster, DELETED * PIECES_PER_FILE..end);
}

/// Each loop writes several times what the disks hold, and keeps a small part of it.
#[test]
fn only_live_data_fills_the_disks() {
    let cluster = cluster_on_small_disks();
    let (path, piece) = (cluster.path(0, "file"), noise(0, PIECE));
    let write_file = |file: File, pieces| (0..pieces).for_each(|_| (&file).write_all(&piece).unwrap());
    write_file(File::create(&path).unwrap(), 32);
    (0..40).for_each(|_| write_file(File::options().write(true).open(&path).unwrap(), 32));
    // Two of these files do not fit, so each needs the room of the one before.
    for _ in 0..2 {
        write_file(File::create(&path).unwrap(), 240);
    }
    for _ in 0..2 {
        fs::remove_file(&path).unwrap();
        write_file(File::create(&path).unwrap(), 240);
    }
}

#[test]
fn status_calls_a_full_set_full() {
    let cluster = cluster_on_small_disks();
    fill(&cluster);
    cluster.tool("status").failed_with(&["set 0: full", "delete some files"]);
}

fn fill(cluster: &Cluster) {
    assert!((0..1000).any(|piece| write_piece(cluster, piece).is_err()));
}

#[test]
fn a_full_disk_keeps_a_store_that_was_set_aside_as_damaged() {
    let cluster = cluster_on_small_disks();
    let server = cluster.pid(Node::Server(0)).unwrap();
    let aside = format!("/proc/{server}/root{}/sixfold-damaged.1", cluster.data(0).display());
    fs::create_dir(&aside).and_then(|()| fs::write(format!("{aside}/wal"), "a last copy")).unwrap();
    fill(&cluster);
    cluster.tool("status").failed_with(&["set 0: full"]);
    std::thread::sleep(std::time::Duration::from_secs(3));
    assert_eq!(fs::read_to_string(format!("{aside}/wal")).unwrap(), "a last copy");
}

/// A new file of so many bytes, which are all a hole.
fn map_hole(cluster: &Cluster, name: &str, bytes: u64) -> MmapMut {
    let file = File::options().read(true).write(true).create_new(true).open(cluster.path(0, name)).unwrap();
    file.set_len(bytes).unwrap();
    // SAFETY: any bytes will do, and the file never shrinks.
    unsafe { MmapMut::map_mut(&file) }.unwrap()
}

/// Stores into page after page until a fault fails. Each store before that must be saved.
fn assert_stores_end_with_the_room(cluster: &Cluster, mut pages: MmapMut) {
    let stored = pages.chunks_mut(4096).position(|page| store(&mut page[0]).is_err());
    let stored = stored.expect("no store was refused");
    drop(pages);
    let (file, mut saved) = (File::open(cluster.path(1, "mapped")).unwrap(), Vec::new());
    file.take((stored as u64 + 1) * 4096).read_to_end(&mut saved).unwrap();
    assert_eq!(saved.chunks(4096).position(|page| page[0] == 0), Some(stored), "a store is lost");
}

#[test]
fn a_full_set_refuses_a_store_that_it_could_not_save() {
    let cluster = cluster_on_small_disks();
    let pages = map_hole(&cluster, "mapped", 32 << 20);
    fill(&cluster);
    assert_stores_end_with_the_room(&cluster, pages);
}

#[test]
fn so_does_one_that_the_stores_have_filled() {
    let cluster = cluster_on_small_disks();
    assert_stores_end_with_the_room(&cluster, map_hole(&cluster, "mapped", 300 << 20));
}

/// Another mount has not seen the stores.
#[test]
fn a_quota_refuses_stores_into_holes_and_lets_loads_go_on() {
    let cluster = Cluster::up("--sets 1 --mounts 2");
    sixfold("quota --bytes 8MiB {}", &[&cluster.path(0, "")]).succeeded();
    let only_loaded = map_hole(&cluster, "loaded", 4 << 20);
    assert_stores_end_with_the_room(&cluster, map_hole(&cluster, "mapped", 1 << 30));
    let file = File::options().read(true).write(true).open(cluster.path(1, "mapped")).unwrap();
    // SAFETY: as in `map_hole`.
    let mut again = unsafe { MmapMut::map_mut(&file) }.unwrap();
    assert!(again.last_mut().map(store).unwrap().is_err() && store(&mut again[0]).is_ok());
    assert!(only_loaded.iter().all(|byte| *byte == 0));
}

/// Each of SQLite's readers stores into the index of its log.
#[test]
fn loads_and_sqlites_reads_go_on_in_a_full_set() {
    let cluster = cluster_on_small_disks();
    let pages = map_hole(&cluster, "mapped", 16 << 20);
    let mut users = [0, 1].map(|mount| Sqlite::open_in(&cluster.path(mount, "")));
    users[0].run("pragma journal_mode = wal; create table takes (number); insert into takes values (7);");
    fill(&cluster);
    assert!(pages.iter().all(|byte| *byte == 0));
    for user in [1, 0, 1, 0] {
        assert_eq!(users[user].run("select * from takes;"), "7");
    }
}
