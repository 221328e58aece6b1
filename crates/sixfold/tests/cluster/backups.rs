//! Copies of the servers' folders are started, or opened, beside the live volume.

use std::fs::{self, File};
use std::io::{self, BufRead, BufReader, ErrorKind, Seek, SeekFrom, Write};
use std::net::{Ipv4Addr, Shutdown, TcpListener, TcpStream};
use std::ops::Range;
use std::os::unix::fs::{FileExt, MetadataExt, PermissionsExt};
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU16, Ordering};
use std::sync::mpsc::{self, Receiver};
use std::thread;
use std::time::Duration;

use rustix::process::{Pid, Signal, kill_process};
use sixfold_protocol::generation::Superblock;
use sixfold_protocol::{InodeId, SetId};
use sixfold_store::{FolderDisk, Options, Store};

use crate::support::{BASE_PORT, Cluster, Node, PROGRAM, Ran, eventually, noise, sixfold};

mod drives;
mod guides;
mod snapshots;

const SHOTS: u64 = 12;

/// A live cluster in which each shot has been overwritten since the folders that are returned were copied.
fn backed_up(sets: usize) -> (Cluster, Vec<PathBuf>) {
    let cluster = Cluster::up(&format!("--sets {sets} --mounts 1"));
    for shot in 0..SHOTS {
        fs::create_dir(cluster.path(0, &shot.to_string())).unwrap();
        fs::write(cluster.path(0, &format!("{shot}/frame")), noise(shot, 100_000)).unwrap();
    }
    // Each folder then holds a description that is newer than any first one, with the live addresses.
    cluster.tool("credential revoke read-only").succeeded();
    cluster.dev("down").succeeded();
    let copies = Vec::from_iter((0..6 * sets).map(|server| cluster.dir.join(format!("copy {server}"))));
    for (server, copy) in copies.iter().enumerate() {
        Ran::new(Command::new("cp").arg("-a").arg(cluster.data(server)).arg(copy)).succeeded();
    }
    cluster.dev("up --mounts 1").succeeded();
    for shot in 0..SHOTS {
        fs::write(cluster.path(0, &format!("{shot}/frame")), "newer").unwrap();
    }
    (cluster, copies)
}

#[track_caller]
fn assert_is_unharmed(cluster: &Cluster) {
    assert_eq!(fs::read(cluster.path(0, "0/frame")).unwrap(), b"newer");
    fs::write(cluster.path(0, "later"), "work").unwrap();
    cluster.tool("heal --wait 60").succeeded();
    cluster.tool("status").succeeded();
    for server in 0..6 {
        let log = cluster.log(Node::Server(server));
        assert!(!log.contains("has lost data") && !log.contains("counts for nothing"), "{log}");
    }
}

fn checksums(folders: &[PathBuf]) -> String {
    Ran::new(Command::new("find").args(folders).args(["-type", "f", "-exec", "cksum", "{}", "+"])).succeeded()
}

/// Starts a copy as the live server was started, but at another port.
fn claimant(cluster: &Cluster, server: usize, copy: &Path) -> Command {
    server_at(cluster, server, copy, BASE_PORT + 100 + server as u16)
}

fn server_at(cluster: &Cluster, server: usize, copy: &Path, port: u16) -> Command {
    let mut command = Command::new(PROGRAM);
    command.args(["server", &format!("--id={server}"), &format!("--listen={}:{port}", cluster.host)]);
    command.arg("--volume").arg(cluster.volume_file()).arg("--data").arg(copy);
    command
}

struct Running(Child);

impl Drop for Running {
    fn drop(&mut self) {
        self.0.kill().and_then(|()| self.0.wait()).unwrap();
    }
}

pub(crate) struct Opened(PathBuf);

impl Opened {
    pub(crate) fn new(dir: PathBuf, flags: &[&str], folders: &[PathBuf]) -> Self {
        open(&dir, flags, folders).succeeded();
        Self(dir)
    }

    #[track_caller]
    fn assert_has_old_shots(&self) {
        for shot in 0..SHOTS {
            assert!(fs::read(self.0.join(format!("mnt/0/{shot}/frame"))).unwrap() == noise(shot, 100_000));
        }
    }
}

impl Drop for Opened {
    fn drop(&mut self) {
        sixfold("backup close --dir {}", &[&self.0]).succeeded();
    }
}

fn open(dir: &Path, flags: &[&str], folders: &[PathBuf]) -> Ran {
    Ran::new(Command::new(PROGRAM).args(["backup", "open", "--dir"]).arg(dir).args(flags).args(folders))
}

#[test]
fn a_second_claimant_is_refused_and_told_why() {
    let (cluster, copies) = backed_up(1);
    let before = checksums(&copies);
    for (server, copy) in copies.iter().enumerate() {
        let reason = format!("server {server} is running already, at {}", cluster.host);
        Ran::new(&mut claimant(&cluster, server, copy)).failed_with(&[&reason, "sixfold backup open"]);
    }
    assert_eq!(checksums(&copies), before);
    assert_is_unharmed(&cluster);
}

#[test]
fn copies_that_started_while_the_live_servers_were_down_take_no_part() {
    let (cluster, copies) = backed_up(1);
    cluster.dev("down").succeeded();
    let log = |server| cluster.dir.join(format!("copy-{server}.log"));
    let _running = Vec::from_iter(copies.iter().enumerate().map(|(server, copy)| {
        let log = File::create(log(server)).unwrap();
        Running(claimant(&cluster, server, copy).stdout(Stdio::null()).stderr(log).spawn().unwrap())
    }));
    let all_say = |words| (0..6).all(|server| fs::read_to_string(log(server)).unwrap().contains(words));
    eventually("the copies run", || all_say("serving"));
    cluster.dev("up --mounts 1").succeeded();
    eventually("the copies say why they wait", || {
        fs::write(cluster.path(0, "busy"), "work").unwrap();
        all_say("no other server has called this one")
    });
    assert_is_unharmed(&cluster);
}

/// Passes each connection to `address` on to the port that is in `port` then. Gives the connections.
fn forward(address: (Ipv4Addr, u16), port: Arc<AtomicU16>) -> Receiver<TcpStream> {
    eventually("the port is free", || TcpListener::bind(address).is_ok());
    let (listener, (note, connections)) = (TcpListener::bind(address).unwrap(), mpsc::channel());
    thread::spawn(move || {
        for near in listener.incoming().flatten() {
            let Ok(far) = TcpStream::connect((address.0, port.load(Ordering::Relaxed))) else { continue };
            _ = note.send(near.try_clone().unwrap());
            for ends in [[&near, &far], [&far, &near]] {
                let [mut from, mut to] = ends.map(|end| end.try_clone().unwrap());
                to.set_nodelay(true).unwrap();
                thread::spawn(move || (io::copy(&mut from, &mut to), to.shutdown(Shutdown::Both)));
            }
        }
    });
    connections
}

#[test]
#[ignore = "known issue: two-processes-one-server"]
fn a_server_whose_address_has_moved_to_another_process_takes_no_more_part() {
    let (cluster, copies) = backed_up(1);
    cluster.kill([Node::Server(0)]);
    let port = Arc::new(AtomicU16::new(0));
    let connections = forward((cluster.host, BASE_PORT), port.clone());
    let log = |port| cluster.dir.join(format!("{port}.log"));
    let start = |folder: &Path, own_port| {
        port.store(own_port, Ordering::Relaxed);
        connections.try_iter().for_each(|it| _ = it.shutdown(Shutdown::Both));
        let (mut command, log) =
            (server_at(&cluster, 0, folder, own_port), File::create(log(own_port)).unwrap());
        Running(command.stdout(Stdio::null()).stderr(log).spawn().unwrap())
    };
    let work = |folder: &str| {
        for file in 0..200 {
            fs::write(cluster.path(0, &format!("{folder}/{file}")), noise(file, 20_000)).unwrap();
            thread::sleep(Duration::from_millis(20));
        }
    };
    let _old = start(&cluster.data(0), BASE_PORT + 100);
    cluster.tool("heal --wait 60").succeeded();
    let _new = start(&copies[0], BASE_PORT + 101);
    work("0");
    let losses = || fs::read_to_string(log(BASE_PORT + 101)).unwrap().matches("counts for nothing").count();
    let (has_healed, before) = (cluster.tool("heal --wait 20").output.status.success(), losses());
    work("1");
    assert!(has_healed && losses() == before, "the new process keeps being taken for an old one");
}

#[test]
fn a_backup_opens_beside_the_live_volume_and_changes_neither() {
    let (cluster, mut copies) = backed_up(2);
    copies.reverse();
    let (before, dir) = (checksums(&copies), cluster.dir.join("opened"));
    let opened = Opened::new(dir.clone(), &[], &copies);
    opened.assert_has_old_shots();
    assert_eq!(fs::write(dir.join("mnt/0/new"), "").unwrap_err().kind(), ErrorKind::ReadOnlyFilesystem);
    open(&dir, &[], &copies).failed_with(&["open there already"]);
    assert_is_unharmed(&cluster);
    fs::copy(dir.join("mnt/0/0/frame"), dir.join("rescued")).unwrap();
    drop(opened);
    assert_eq!(Vec::from_iter(fs::read_dir(&dir).unwrap().map(|it| it.unwrap().file_name())), ["rescued"]);
    assert_eq!(checksums(&copies), before);
}

#[test]
fn closing_a_backup_spares_what_was_copied_out_under_its_own_folders_names() {
    let (cluster, copies) = backed_up(1);
    let opened = Opened::new(cluster.dir.join("opened"), &[], &copies[..4]);
    let rescued = ["client", "server/2024/data", "credentials", "mnt"]
        .map(|name| opened.0.join(name).join("rescued.pem"));
    for path in &rescued {
        fs::create_dir_all(path.parent().unwrap()).unwrap();
        fs::copy(opened.0.join("mnt/0/0/frame"), path).unwrap();
    }
    drop(opened);
    for path in &rescued {
        assert!(fs::read(path).unwrap() == noise(0, 100_000));
        assert_eq!(fs::read_dir(path.parent().unwrap()).unwrap().count(), 1);
    }
}

/// A backup in which set 1 was copied later than set 0, with work between.
fn backed_up_in_turn() -> (Cluster, Vec<PathBuf>) {
    let (cluster, mut copies) = backed_up(2);
    (0..SHOTS).for_each(|shot| fs::create_dir(cluster.path(0, &format!("later-{shot}"))).unwrap());
    thread::sleep(Duration::from_secs(5));
    cluster.dev("down").succeeded();
    (6..12).for_each(|server| copies[server] = cluster.data(server));
    (cluster, copies)
}

#[test]
fn four_folders_of_each_set_open_although_the_sets_were_copied_in_turn() {
    let (cluster, copies) = backed_up_in_turn();
    let (_opened, mount, _) = open_telling(&cluster, &[&copies[..4], &copies[6..10]].concat());
    for shot in 0..SHOTS {
        let frame = mount.join(format!("{shot}/frame"));
        let is_early = InodeId(frame.metadata().unwrap().ino()).set() == SetId(0);
        assert!(fs::read(frame).unwrap() == if is_early { noise(shot, 100_000) } else { b"newer".into() });
    }
}

/// Copies these servers' folders as they are now, into the places of `copies`.
fn copy_now(cluster: &Cluster, servers: Range<usize>, copies: &[PathBuf]) {
    servers.clone().for_each(|server| cluster.pause(Node::Server(server)));
    for server in servers.clone() {
        _ = fs::remove_dir_all(&copies[server]);
        Ran::new(Command::new("cp").arg("-a").arg(cluster.data(server)).arg(&copies[server])).succeeded();
    }
    servers.for_each(|server| cluster.signal(Node::Server(server), Signal::CONT));
}

/// Also gives what the command has said. It must report success if, and only if, it finds the backup whole.
fn open_telling(cluster: &Cluster, folders: &[PathBuf]) -> (Opened, PathBuf, String) {
    let dir = cluster.dir.join("opened");
    let (ran, opened) = (open(&dir, &[], folders), Opened(dir.clone()));
    let said = String::from_utf8_lossy(&ran.output.stdout).into_owned();
    match said.contains("not whole") {
        true => ran.failed_with(&["is open, but not all of it can be read"]),
        false => drop(ran.succeeded()),
    }
    (opened, dir.join("mnt/0"), said)
}

#[test]
fn a_file_that_moved_between_the_copies_of_two_sets_gets_its_name_or_is_named_as_missing() {
    let (cluster, [early, late]) = crate::restores::two_sets_with("--mounts 1");
    let copies = Vec::from_iter((0..12).map(|server| cluster.dir.join(format!("copy-{server}"))));
    fs::write(late.join("frame"), "text").unwrap();
    cluster.tool("heal --wait 60").succeeded();
    copy_now(&cluster, 0..6, &copies);
    fs::rename(late.join("frame"), early.join("frame")).unwrap();
    let inode = early.join("frame").metadata().unwrap().ino();
    // By then the sets have asked each other how far they are.
    thread::sleep(Duration::from_secs(5));
    fs::write(late.join("other"), "").unwrap();
    thread::sleep(Duration::from_secs(5));
    copy_now(&cluster, 6..12, &copies);

    let (opened, _, said) = open_telling(&cluster, &copies[2..10]);
    assert!(said.contains(&format!("inode {inode} has no name")) && said.contains("not whole"), "{said}");
    drop(opened);
    let (_opened, mount, said) = open_telling(&cluster, &copies);
    let read = fs::read_to_string(mount.join(early.file_name().unwrap()).join("frame"));
    assert!(read.is_ok_and(|text| text == "text") && said.contains("every file"), "{said}");
}

#[test]
fn folders_from_two_moments_give_what_four_of_them_have_and_name_the_rest() {
    let (cluster, mut copies) = backed_up(1);
    fs::create_dir_all(cluster.path(0, "0/archive/2026")).unwrap();
    // Until a folder has synced the news of a commit, it has the version before too.
    cluster.tool("fsck").succeeded();
    cluster.dev("down").succeeded();
    for later in [5, 4] {
        copies[later] = cluster.data(later);
        let (opened, _, said) = open_telling(&cluster, &copies);
        opened.assert_has_old_shots();
        assert!(said.contains("every file"), "{said}");
    }
    copies[3] = cluster.data(3);
    let (_opened, mount, said) = open_telling(&cluster, &copies);
    assert_eq!(said.matches("cannot be read in full").count() as u64, SHOTS, "{said}");
    assert!((0..SHOTS).all(|shot| said.contains(&format!("\n/{shot}/frame (inode"))), "{said}");
    assert_eq!(fs::read_dir(mount.join("0")).unwrap().count(), 2);
    assert!(mount.join("0/archive/2026").is_dir());
}

/// Each overwrite takes new addresses, so the stores get more segments than are copied.
#[test]
fn folders_that_are_opened_in_place_are_not_changed() {
    let cluster = Cluster::up("--sets 1 --mounts 1");
    let (large, piece) = (cluster.path(0, "large"), noise(0, 1 << 20));
    fs::write(cluster.path(0, "kept"), &piece).unwrap();
    fs::write(cluster.path(0, "frame"), &piece).unwrap();
    let mut file = File::create(&large).unwrap();
    for _ in 0..2100 {
        file.write_all_at(&piece, 0).unwrap();
        file.seek(SeekFrom::End(0)).and_then(|_| file.write_all(&piece[..4096])).unwrap();
    }
    cluster.tool("heal --wait 120").succeeded();
    let copies = Vec::from_iter((0..4).map(|server| cluster.dir.join(format!("copy-{server}"))));
    copy_now(&cluster, 0..3, &copies);
    fs::write(cluster.path(0, "frame"), "newer").unwrap();
    cluster.tool("heal --wait 120").succeeded();
    copy_now(&cluster, 3..4, &copies);
    let before = checksums(&copies);
    let opened = Opened::new(cluster.dir.join("opened"), &["--in-place"], &copies);
    assert!(fs::read(opened.0.join("mnt/0/kept")).unwrap() == piece);
    let segment = "sixfold-store/extents-00000000";
    let read_from = opened.0.join("server/0/data").join(segment).canonicalize().unwrap();
    assert_eq!(read_from, copies[0].join(segment).canonicalize().unwrap());
    drop(opened);
    assert_eq!(checksums(&copies), before);
}

#[test]
fn a_folder_with_a_flipped_bit_in_its_index_is_left_out() {
    let cluster = Cluster::up("--sets 1 --mounts 1");
    (0..600).for_each(|name| fs::write(cluster.path(0, &name.to_string()), noise(name, 5000)).unwrap());
    // A start moves all that is in the WAL to the index.
    for step in ["down", "up --mounts 1", "down"] {
        cluster.dev(step).succeeded();
    }
    let tables = fs::read_dir(cluster.data(2).join("sixfold-store/index/tables")).unwrap();
    let table = tables.flatten().max_by_key(|it| it.metadata().unwrap().len()).unwrap().path();
    let (sound, folders) = (fs::read(&table).unwrap(), Vec::from_iter((0..6).map(|it| cluster.data(it))));
    for quarter in [1, 2] {
        let mut bytes = sound.clone();
        bytes[sound.len() / 4 * quarter] ^= 1;
        fs::write(&table, bytes).unwrap();
        let (_opened, mount, _) = open_telling(&cluster, &folders);
        assert!((0..600).all(|name| fs::read(mount.join(name.to_string())).unwrap() == noise(name, 5000)));
    }
}

#[test]
fn a_lock_in_a_closed_backup_does_not_cut_off_the_live_volume() {
    let (cluster, copies) = backed_up(1);
    let opened = Opened::new(cluster.dir.join("opened"), &[], &copies);
    let reader = File::open(opened.0.join("mnt/0/0/frame")).unwrap();
    reader.lock_shared().unwrap();
    drop(opened);
    cluster.crash_and_remount(0);
    assert_is_unharmed(&cluster);
}

#[test]
fn the_check_of_a_backup_outlasts_a_stall_of_its_servers() {
    let cluster = Cluster::up("--sets 1 --mounts 1");
    (0..500).for_each(|name| fs::create_dir(cluster.path(0, &name.to_string())).unwrap());
    cluster.dev("down").succeeded();
    let (opened, mut command) = (Opened(cluster.dir.join("opened")), Command::new(PROGRAM));
    command.args(["backup", "open", "--dir"]).arg(&opened.0).args((0..4).map(|it| cluster.data(it)));
    let mut opening = command.stdout(Stdio::piped()).spawn().unwrap();
    let mut lines = BufReader::new(opening.stdout.take().unwrap()).lines();
    assert!(lines.next().unwrap().unwrap().contains("is mounted"));
    let pid = fs::read_to_string(opened.0.join("server/0/pid")).unwrap();
    let pid = Pid::from_raw(pid.trim().parse().unwrap()).unwrap();
    kill_process(pid, Signal::STOP).unwrap();
    thread::sleep(Duration::from_secs(15));
    kill_process(pid, Signal::CONT).unwrap();
    let said = String::from_iter(lines.map(Result::unwrap));
    assert!(opening.wait().unwrap().success() && said.contains("every file"), "{said}");
}

#[test]
fn a_late_folder_that_is_damaged_keeps_nobody_from_the_rest() {
    let (cluster, copies) = backed_up(1);
    fs::write(cluster.path(0, "late"), noise(0, 1 << 20)).unwrap();
    cluster.tool("heal --wait 60").succeeded();
    copy_now(&cluster, 5..6, &copies);
    fs::write(copies[5].join("sixfold-store/superblock"), noise(1, 8192)).unwrap();
    let (opened, _, said) = open_telling(&cluster, &copies);
    // By then a server on that folder would have compared it with the others.
    thread::sleep(Duration::from_secs(3));
    opened.assert_has_old_shots();
    assert!(said.contains("every file"), "{said}");
}

/// Four folders agree on the old directory, but no four on the file or on the new one, which are therefore the newest.
#[test]
fn a_backup_of_one_set_gives_a_file_that_moved_between_its_copies_one_name() {
    let cluster = Cluster::up("--sets 1 --mounts 1");
    let [old, new] = ["old", "new"].map(|dir| cluster.path(0, dir));
    [&old, &new].iter().for_each(|dir| fs::create_dir(dir).unwrap());
    fs::write(old.join("frame"), "frame").unwrap();
    let copies = Vec::from_iter((0..6).map(|server| cluster.dir.join(format!("copy {server}"))));
    let copy = |servers: Range<usize>| {
        cluster.tool("heal --wait 60").succeeded();
        cluster.dev("down").succeeded();
        for server in servers {
            Ran::new(Command::new("cp").arg("-a").arg(cluster.data(server)).arg(&copies[server])).succeeded();
        }
        cluster.dev("up").succeeded();
    };
    copy(0..2);
    for path in [&new, &old.join("frame")] {
        fs::set_permissions(path, PermissionsExt::from_mode(0o700)).unwrap();
    }
    copy(2..4);
    fs::rename(old.join("frame"), new.join("frame")).unwrap();
    copy(4..6);
    let opened = Opened::new(cluster.dir.join("opened"), &[], &copies);
    let read = |dir| fs::read_to_string(opened.0.join(format!("mnt/0/{dir}/frame"))).ok();
    assert_eq!(["old", "new"].map(read), [None, Some("frame".into())]);
}

#[test]
fn a_backup_from_during_a_dispute_shows_what_the_other_folders_have() {
    let (cluster, copies) = backed_up(1);
    cluster.tool("heal --wait 60").succeeded();
    cluster.dev("down").succeeded();
    for (server, copy) in copies.iter().enumerate().take(5) {
        fs::remove_dir_all(cluster.data(server))
            .and_then(|()| fs::rename(copy, cluster.data(server)))
            .unwrap();
    }
    // The sixth does not remember them as newer, as if they had gone back by only a moment.
    let identity = FolderDisk::identify(&cluster.data(5)).unwrap();
    let mut store =
        Store::open(FolderDisk::open(cluster.data(5)).unwrap(), identity, Options::default()).unwrap();
    store.write_superblock(&Superblock { peers: Default::default(), ..store.superblock().clone() });
    while let Some(job) = store.poll_job() {
        store.handle_done(job.run()).unwrap();
    }
    drop(store);
    cluster.dev("start --servers").succeeded();
    eventually("it disputes a version", || {
        String::from_utf8_lossy(&cluster.tool("status").output.stdout).contains("is disputed")
    });
    cluster.dev("down").succeeded();
    let folders = Vec::from_iter((0..6).map(|server| cluster.data(server)));
    open_telling(&cluster, &folders).0.assert_has_old_shots();
}

#[test]
fn four_folders_from_under_load_give_every_file_that_they_do_not_name() {
    let (cluster, copies) = backed_up(1);
    for shot in 0..SHOTS {
        fs::write(cluster.path(0, &format!("{shot}/saved")), noise(shot, 9000)).unwrap();
    }
    let is_done = AtomicBool::new(false);
    thread::scope(|scope| {
        for shot in 0..SHOTS {
            let (dir, is_done) = (cluster.path(0, &shot.to_string()), &is_done);
            scope.spawn(move || {
                while !is_done.load(Ordering::Relaxed) {
                    _ = fs::write(dir.join("new"), noise(shot, 9000))
                        .and_then(|()| fs::rename(dir.join("new"), dir.join("saved")));
                }
            });
        }
        // As when a loop stops the servers: the others go on for a moment without the first.
        thread::sleep(Duration::from_secs(2));
        cluster.kill([Node::Server(0)]);
        thread::sleep(Duration::from_secs(3));
        copy_now(&cluster, 1..6, &copies);
        is_done.store(true, Ordering::Relaxed);
    });
    for folders in [&copies[2..], &[&[cluster.data(0)], &copies[1..4]].concat()] {
        let (_opened, mount, said) = open_telling(&cluster, folders);
        for shot in 0..SHOTS {
            assert_eq!(fs::read(mount.join(format!("{shot}/frame"))).unwrap(), b"newer");
            let names_it = |line: &str| {
                line.starts_with(&format!("/{shot}/saved "))
                    || line.starts_with(&format!("/{shot} ")) && line.contains("\"saved\"")
            };
            if said.lines().any(names_it) {
                continue;
            }
            let read = fs::read(mount.join(format!("{shot}/saved")));
            assert!(read.is_ok_and(|bytes| bytes == noise(shot, 9000)), "{shot}: {said}");
        }
    }
}

#[test]
fn a_backup_of_the_first_set_gives_its_own_files_and_errors_for_the_rest() {
    let (cluster, copies) = backed_up(2);
    let (_opened, mount, said) = open_telling(&cluster, &copies[..6]);
    let is_on_first_set =
        |name: &String| InodeId(cluster.path(0, name).metadata().unwrap().ino()).set() == SetId(0);
    for shot in 0..SHOTS {
        let names = [shot.to_string(), format!("{shot}/frame")];
        let read = fs::read(mount.join(&names[1]));
        assert!(read.is_ok() || said.contains("not whole"), "{said}");
        let expected = if names.iter().all(is_on_first_set) { Ok(true) } else { Err(Some(libc::EIO)) };
        assert_eq!(read.map(|bytes| bytes == noise(shot, 100_000)).map_err(|it| it.raw_os_error()), expected);
    }
    assert_is_unharmed(&cluster);
}

#[test]
fn four_folders_of_a_set_open_in_place_and_outlast_the_closing() {
    let (cluster, copies) = backed_up(1);
    for _ in 0..2 {
        Opened::new(cluster.dir.join("opened"), &["--in-place"], &copies[1..5]).assert_has_old_shots();
    }
    sixfold("backup close --dir {}", &[&cluster.dir.join("opened")]).succeeded();
    assert_is_unharmed(&cluster);
}

#[test]
fn what_is_no_backup_is_refused_and_left_alone() {
    let (cluster, copies) = backed_up(1);
    let (dir, before) = (cluster.dir.join("opened"), checksums(&copies));
    let with = |odd: PathBuf| [&copies[..5], &[odd]].concat();
    open(&dir, &[], &copies[..3]).failed_with(&["3 of these folders belong to set 0"]);
    open(&dir, &[], &with(copies[0].clone())).failed_with(&["both belong to server 0"]);
    open(&dir, &["--in-place"], &with(cluster.data(5))).failed_with(&["server/5/data", "in use"]);
    open(&dir, &[], &with(cluster.dir.join("credentials"))).failed_with(&["credentials as a backup"]);
    open(&copies[0].join("inner"), &[], &copies).failed_with(&["outside the backup"]);
    open(&cluster.dir, &[], &copies).failed_with(&["is not empty"]);
    sixfold("backup close --dir {}", &[&cluster.dir]).failed_with(&["no backup is open"]);
    assert!(!dir.exists() && checksums(&copies) == before);
    assert_is_unharmed(&cluster);
}
