//! Volumes that earlier programs wrote still open. `tests/volumes` has one for each version of the disk format.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt::Display;
use std::fs::{self, File};
use std::io::{Read, Write};
use std::net::TcpListener;
use std::os::unix::fs::{FileExt, FileTypeExt, MetadataExt, PermissionsExt, symlink};
use std::os::unix::net::UnixDatagram;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::sync::Arc;
use std::thread;
use std::time::{Duration, SystemTime};

use rustix::fs::{CWD, FileType, Mode, XattrFlags, getxattr, mknodat, setxattr};
use sixfold_cluster::{Authority, Volume, replace_file};
use sixfold_protocol::access::Role;
use sixfold_protocol::admission::Marks;
use sixfold_protocol::entry::{Change, LogEntry, Redundancy};
use sixfold_protocol::ledger::LedgerPage;
use sixfold_protocol::metadata::{Life, Metadata};
use sixfold_protocol::{FRAGMENT, InodeId, SET_SIZE, ServerId, SetId, Version};
use sixfold_store::{Disk, FORMAT, FolderDisk, Identity, Options, Store, WalRecord};

use crate::fsck::Vandal;
use crate::support::{BASE_PORT, Cluster, Node, PROGRAM, Ran, eventually, sixfold};

mod from_11;
mod from_7;

/// The first format from which every later one must migrate.
const OLDEST_FORMAT: u32 = 7;
/// One tree was checkpointed, and the other was only in the WAL when the servers were killed.
const TREES: [&str; 2] = ["checkpointed", "logged"];
const FAR: u64 = 1 << 33;
const MTIME: Duration = Duration::new(1_700_000_000, 123_456_789);

fn archive(format: impl Display) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join(format!("tests/volumes/{format}.tar.xz"))
}

/// Bytes that compress well, yet differ from stripe to stripe and from fragment to fragment.
fn pattern(length: usize) -> Vec<u8> {
    (0..length).map(|at| (at % 251) as u8).collect()
}

/// Makes one of everything. Stored volumes never change, so [`check_tree`] may check what is added here only for
/// the formats that have it.
pub(crate) fn make_tree(top: &Path) {
    fs::create_dir_all(top.join("a/b")).unwrap();
    fs::write(top.join("bulk"), pattern(200_000)).unwrap();
    File::options().write(true).open(top.join("bulk")).unwrap().write_all_at(b"patch", 70_000).unwrap();
    File::create(top.join("sparse")).unwrap().write_all_at(b"end", FAR).unwrap();
    fs::write(top.join("draft"), "small").unwrap();
    fs::rename(top.join("draft"), top.join("a/b/small")).unwrap();
    fs::hard_link(top.join("a/b/small"), top.join("link")).unwrap();
    symlink("a/b/small", top.join("symlink")).unwrap();
    mknodat(CWD, top.join("fifo"), FileType::Fifo, Mode::RUSR, 0).unwrap();
    setxattr(top.join("link"), "user.take", b"12", XattrFlags::CREATE).unwrap();
    fs::set_permissions(top.join("link"), PermissionsExt::from_mode(0o604)).unwrap();
    File::open(top.join("link")).unwrap().set_modified(SystemTime::UNIX_EPOCH + MTIME).unwrap();
    fs::write(top.join("deleted"), pattern(5000)).unwrap();
    fs::remove_file(top.join("deleted")).unwrap();
}

pub(crate) fn check_tree(top: &Path) {
    let names: BTreeSet<_> = fs::read_dir(top).unwrap().map(|entry| entry.unwrap().file_name()).collect();
    assert_eq!(Vec::from_iter(names), ["a", "bulk", "fifo", "link", "sparse", "symlink"]);
    let mut bulk = pattern(200_000);
    bulk[70_000..][..5].copy_from_slice(b"patch");
    assert!(fs::read(top.join("bulk")).unwrap() == bulk);
    let mut end = [1; 8];
    assert_eq!(File::open(top.join("sparse")).unwrap().read_at(&mut end, FAR - 2).unwrap(), 5);
    assert_eq!(&end[..5], b"\0\0end");
    assert_eq!(fs::read_link(top.join("symlink")).unwrap(), Path::new("a/b/small"));
    assert_eq!(fs::read(top.join("symlink")).unwrap(), b"small");
    let [small, link, fifo] = ["a/b/small", "link", "fifo"].map(|name| top.join(name).metadata().unwrap());
    assert_eq!((link.ino(), link.nlink(), link.mode() & 0o7777), (small.ino(), 2, 0o604));
    assert_eq!(link.modified().unwrap(), SystemTime::UNIX_EPOCH + MTIME);
    assert!(fifo.file_type().is_fifo());
    let mut value = [0; 2];
    assert_eq!((getxattr(top.join("link"), "user.take", &mut value), &value), (Ok(2), b"12"));
}

/// Unpacks a stored volume at the cluster's address, and issues credentials for it, since no key is stored.
fn unpack(format: impl Display) -> Cluster {
    let cluster = Cluster::planned();
    Ran::new(Command::new("tar").arg("-xoJf").arg(archive(format)).arg("-C").arg(&cluster.dir)).succeeded();
    let volume = Volume::load(&cluster.volume_file()).unwrap();
    let authority = Authority::generate(volume.id());
    let addresses =
        Vec::from_iter(volume.servers().map(|it| format!("{}:{}", cluster.host, BASE_PORT + it.0)));
    authority.sign(volume.with_addresses(&addresses).unwrap()).save(&cluster.volume_file()).unwrap();
    fs::create_dir(cluster.dir.join("credentials")).unwrap();
    for role in
        [Role::Admin, Role::Client, Role::ReadOnly].into_iter().chain(volume.servers().map(Role::Server))
    {
        replace_file(&cluster.credential(&role.to_string()), &authority.issue(role), 0o600).unwrap();
    }
    cluster
}

fn identity(cluster: &Cluster, server: u16) -> Identity {
    Identity { volume: Volume::load(&cluster.volume_file()).unwrap().id(), server: ServerId(server) }
}

/// The stored volume of format 7 has a full WAL.
fn trusting() -> Options {
    Options { replay_old_wal: true, ..Options::default() }
}

fn open_store(cluster: &Cluster, server: u16) -> Store {
    let disk = FolderDisk::open(cluster.data(server.into())).unwrap();
    Store::open(disk, identity(cluster, server), trusting()).unwrap()
}

/// The first byte of each key in a server's index, which says what kind of row it is.
fn row_kinds(cluster: &Cluster, server: usize) -> Vec<u8> {
    let index = FolderDisk::open(cluster.data(server)).unwrap().open_index().unwrap();
    index.scan(vec![0]..vec![u8::MAX]).map(|row| row.unwrap().0[0]).collect()
}

fn contents(folder: &Path) -> BTreeMap<PathBuf, Vec<u8>> {
    let paths = fs::read_dir(folder).unwrap().map(|entry| entry.unwrap().path());
    let read = |path: PathBuf| match path.is_dir() {
        true => contents(&path).into_iter().chain([(path, Vec::new())]).collect(),
        false => vec![(path.clone(), fs::read(path).unwrap())],
    };
    paths.flat_map(read).collect()
}

#[test]
fn a_stored_volume_of_each_format_is_served_in_full_and_takes_new_writes() {
    for format in OLDEST_FORMAT..=FORMAT {
        assert!(archive(format).exists(), "store a volume of format {format}, as docs/contributing.md says");
        let cluster = unpack(format);
        // A store that took an old encoding for damage would start empty, and its peers would hide that.
        for server in 0..SET_SIZE as u16 {
            assert_eq!(
                open_store(&cluster, server).superblock().loss,
                None,
                "format {format}, server {server}"
            );
        }
        cluster.dev(&format!("up --host {} --base-port {BASE_PORT} --mounts 1", cluster.host)).succeeded();
        TREES.iter().for_each(|tree| check_tree(&cluster.path(0, tree)));
        let locked = File::open(cluster.path(0, "locked")).unwrap();
        eventually("the dead client's lock is freed", || locked.try_lock().is_ok());
        drop(locked);
        make_tree(&cluster.path(0, "new"));
        check_tree(&cluster.path(0, "new"));
        cluster.tool("heal --wait 120").succeeded();
        eventually("every inode lists its names", || {
            cluster.tool("fsck --json").succeeded().contains(r#""unlisted_names": 0"#)
        });

        // With two servers gone, the parity fragments are decoded too.
        cluster.kill([1, 2].map(Node::Server));
        cluster.crash_and_remount(0);
        TREES.iter().for_each(|tree| check_tree(&cluster.path(0, tree)));
    }
}

/// Release 0.1.0 made this volume. It moved `file` and `dir` from `old` on set 1 to `new` on set 0, and linked `linked`
/// there. Set 1 then got its folders from before that, and no server has run since.
#[test]
fn sets_of_format_9_from_different_times_are_mended_before_they_serve() {
    let cluster = unpack("9-restored");
    cluster.dev(&format!("up --host {} --base-port {BASE_PORT} --mounts 1", cluster.host)).succeeded();
    let [old, new] = ["old", "new"].map(|dir| cluster.path(0, dir));
    eventually("the sets serve", || fs::remove_file(old.join("linked")).is_ok());
    // Old names have no stamps, so either of a directory's may be kept.
    let kept = Vec::from_iter([&old, &new].into_iter().filter(|parent| parent.join("dir").exists()));
    assert_eq!(kept.len(), 1, "{kept:?}");
    fs::remove_file(old.join("file")).unwrap();
    for file in [new.join("linked"), new.join("file"), kept[0].join("dir/file")] {
        assert_eq!((file.metadata().unwrap().nlink(), fs::read(&file).unwrap()), (1, "text".into()));
    }
    cluster.tool("heal --wait 60").succeeded();
    cluster.tool("fsck").succeeded();
}

/// The last release of format 10 made this volume. A salvage rejected servers 4 and 5, which have asides of each kind and the file
/// `rejected` in quarantine. The first five then went back to before `disputed` was overwritten, and server 5 has that aside.
#[test]
fn a_volume_of_format_10_with_a_dispute_stays_stopped_and_keeps_its_asides_until_an_operator_decides() {
    for decision in ["--give-up 0", "--salvage 0 --keep 0,1,2,3,4"] {
        let cluster = unpack("10-disputed");
        let count_asides = || [0, 4, 5].map(|server| open_store(&cluster, server).asides().len());
        let asides = count_asides();
        assert!(asides.iter().all(|count| *count > 0), "{asides:?}");
        let up = |mounts| {
            cluster.dev(&format!("up --host {} --base-port {BASE_PORT} --mounts {mounts}", cluster.host))
        };
        up(0);
        cluster.tool("heal --wait 60").failed_with(&["disputed"]);
        cluster.tool("status").failed_with(&["set 0: stopped", "quarantine on server"]);
        cluster.dev("down").succeeded();
        assert_eq!(count_asides(), asides);

        up(0);
        cluster.tool(&format!("heal {decision} --force --wait 120")).succeeded();
        up(1).succeeded();
        for (name, bytes) in [("disputed", "old"), ("kept", "kept"), ("dir/a", "a"), ("dir/b", "b")] {
            assert_eq!(fs::read_to_string(cluster.path(0, name)).unwrap(), bytes);
        }
        assert!(fs::read(cluster.path(0, "bulk")).unwrap() == pattern(200_000));
        assert!(cluster.tool("fsck").succeeded().contains("Files: 5,"));
        cluster.tool("heal --give-up 0 --force --wait 120").succeeded();
        eventually("nothing is left aside", || !cluster.tool("status").succeeded().contains("quarantine"));
    }
}

#[test]
fn a_backup_of_an_older_format_is_noticed_over_the_store_that_has_been_migrated() {
    for format in OLDEST_FORMAT..FORMAT {
        let cluster = unpack(format);
        let backup = contents(&cluster.data(0));
        assert_eq!(open_store(&cluster, 0).superblock().loss, None);
        for (path, bytes) in backup.iter().filter(|(path, _)| !path.is_dir()) {
            fs::write(path, bytes).unwrap();
        }
        let loss = open_store(&cluster, 0).superblock().loss;
        assert!(loss.is_some(), "a folder from two times has opened, format {format}");
        assert!(cluster.data(0).join("sixfold-damaged.1").exists());
    }
}

#[test]
fn a_backup_that_was_copied_over_a_store_of_format_9_is_noticed_by_the_migration() {
    let cluster = unpack(9);
    for (server, allowed, is_noticed) in [(1, 9_u64, false), (2, 8, true)] {
        let (data, commits) = (cluster.data(server.into()), Some(9_u64.to_le_bytes().to_vec().into()));
        let index = FolderDisk::open(&data).unwrap().open_index();
        index.unwrap().commit([(vec![u8::MAX; 2], commits)].into()).unwrap();
        let note = [allowed, !allowed].map(u64::to_le_bytes);
        fs::write(data.join("sixfold-store/index/last-commit"), note.as_flattened()).unwrap();
        assert_eq!(open_store(&cluster, server).superblock().loss.is_some(), is_noticed);
        assert_eq!(data.join("sixfold-damaged.1").exists(), is_noticed);
    }
}

fn server_command(cluster: &Cluster, id: usize, flags: &[&str]) -> Command {
    let mut server = Command::new(PROGRAM);
    server.args(["server", "--id", &id.to_string()]).args(flags).arg("--volume").arg(cluster.volume_file());
    server.arg("--data").arg(cluster.data(id)).stdout(Stdio::piped()).stderr(Stdio::piped());
    server
}

/// Runs a server until it has failed or is ready.
fn try_server(cluster: &Cluster, id: usize, flags: &[&str]) -> Result<(), String> {
    let mut server = server_command(cluster, id, flags).spawn().unwrap();
    let is_ready = server.stdout.as_mut().unwrap().read(&mut [0]).unwrap() > 0;
    server.kill().unwrap();
    let complaint = String::from_utf8(server.wait_with_output().unwrap().stderr).unwrap();
    if is_ready { Ok(()) } else { Err(complaint) }
}

#[test]
fn a_server_among_peers_of_an_earlier_protocol_leaves_its_disk_alone_and_says_what_to_do() {
    let cluster = unpack(10);
    let (before, old_peer) = (contents(&cluster.data(0)), TcpListener::bind((cluster.host, BASE_PORT + 4)));
    let greeting = thread::spawn(move || {
        let (mut socket, _) = old_peer.unwrap().accept().unwrap();
        socket.write_all(b"sixfold\n\x14\0\0\0").unwrap();
        _ = socket.read_to_end(&mut Vec::new());
    });
    let refusal = try_server(&cluster, 0, &[]).unwrap_err();
    assert!(refusal.contains("runs on server 4") && refusal.contains("stop every server"), "{refusal}");
    assert!(contents(&cluster.data(0)) == before);
    greeting.join().unwrap();
    try_server(&cluster, 0, &[]).unwrap();
    assert_eq!(Identity::of_folder(&cluster.data(0)).unwrap().unwrap().0, FORMAT);
}

#[test]
fn a_server_tells_systemd_that_it_is_ready_only_once_its_store_is_open() {
    let (cluster, name) = (unpack(7), format!("sixfold-test-{}", fastrand::u64(..)));
    let path = std::env::temp_dir().join(name);
    let systemd = UnixDatagram::bind(&path).unwrap();
    let server = |id: usize| {
        let mut server = server_command(&cluster, id, &["--metrics="]);
        server.env("NOTIFY_SOCKET", &path).spawn().unwrap()
    };
    let (mut news, has_refused) = ([0; 64], !server(5).wait().unwrap().success());
    systemd.set_nonblocking(true).unwrap();
    assert!(has_refused && systemd.recv(&mut news).is_err());

    let mut running = server(0);
    systemd.set_nonblocking(false).and(systemd.set_read_timeout(Some(Duration::from_secs(60)))).unwrap();
    let (heard, format) = (systemd.recv(&mut news), Identity::of_folder(&cluster.data(0)));
    running.kill().and(running.wait()).and(fs::remove_file(&path)).unwrap();
    assert_eq!((&news[..heard.unwrap()], format.unwrap().unwrap().0), (&b"READY=1\n"[..], FORMAT));
}

#[test]
fn a_folder_of_an_older_format_is_refused_clearly_and_left_alone() {
    for format in 4..OLDEST_FORMAT {
        let cluster = unpack(format);
        let before = contents(&cluster.data(0));
        for flag in ["", "--format", "--format=new"] {
            let line = format!(
                "server --id 0 --listen {}:{BASE_PORT} --volume {{}} --data {{}} {flag}",
                cluster.host
            );
            let ran = sixfold(&line, &[&cluster.volume_file(), &cluster.data(0)]);
            let format = format!("has format {format}");
            ran.failed_with(&[&format, "left as it is", "copy its files to a new volume"]);
            assert!(contents(&cluster.data(0)) == before, "{format}, with {flag:?}");
        }
    }
}

#[test]
#[ignore = "run once for each new format, as docs/contributing.md says"]
fn store_a_volume_of_this_format() {
    assert!(!archive(FORMAT).exists(), "a stored volume is never replaced");
    let cluster = Cluster::up("--sets 1 --mounts 1");
    make_tree(&cluster.path(0, TREES[0]));
    cluster.dev("down").succeeded();
    cluster.dev("up --mounts 1").succeeded();
    make_tree(&cluster.path(0, TREES[1]));
    // A lock and an intent that their clients will never finish with.
    let locked = File::create(cluster.path(0, "locked")).unwrap();
    locked.lock().unwrap();
    let vandal = Vandal::new(&cluster);
    vandal.intend_to_link(InodeId(locked.metadata().unwrap().ino()), InodeId::ROOT);
    cluster.kill((0..SET_SIZE).map(Node::Server).chain([Node::Client(0)]));

    // A killed process loses its command line before its locks.
    (0..SET_SIZE).for_each(|server| File::open(cluster.data(server)).unwrap().lock().unwrap());
    add_rare_rows(&mut open_store(&cluster, 0));
    drop(open_store(&cluster, 0));
    assert_eq!(
        BTreeSet::from_iter(row_kinds(&cluster, 0)),
        (1..=14).chain(20..=21).collect(),
        "every kind of row"
    );
    let mut tar = Command::new("tar");
    tar.args(["--owner=0", "--group=0", "--numeric-owner", "-cJf"])
        .arg(archive(FORMAT))
        .arg("-C")
        .arg(&cluster.dir);
    Ran::new(tar.arg("volume.toml").args((0..SET_SIZE).map(|server| format!("server/{server}/data"))))
        .succeeded();

    let rows_before_replay = row_kinds(&cluster, 5).len();
    drop(open_store(&cluster, 5));
    assert!(row_kinds(&cluster, 5).len() > rows_before_replay, "the WAL had nothing to replay");
}

/// Logs a tombstone, a copy in quarantine and a prepared entry with bulk fragments, on inodes that nobody uses.
/// It adds the marks of a set that does not exist.
fn add_rare_rows(store: &mut Store) {
    let [gone, quarantined, prepared] =
        [1, 2, 3].map(|number| InodeId::new((1 << 40) + number, SetId(0), false));
    let version = Version { seq: 1, ..Version::ZERO };
    let change =
        Change { runs: [(0, pattern(32 * FRAGMENT).into())].into_iter().collect(), ..Change::default() };
    let entry =
        LogEntry { version, prev: Version::ZERO, members: [None; 6], change, redundancy: Redundancy::None };
    let marks = [(SetId(1), Marks { timeline: 1, ..Marks::default() })].into();
    let tombstone = |version| WalRecord::Whole(version, Metadata { life: Life::Gone, ..Metadata::default() });
    for (inode, record) in [
        // A young tombstone gets its rows only if it changes.
        (gone, tombstone(version)),
        (gone, tombstone(Version { seq: 2, ..version })),
        (quarantined, WalRecord::Quarantine),
        (InodeId::VOLUME, WalRecord::Note(LedgerPage { marks, ..LedgerPage::default() })),
        (prepared, WalRecord::Accept(Arc::new(entry))),
    ] {
        store.log(inode, record).unwrap();
    }
    while let Some(job) = store.poll_job() {
        store.handle_done(job.run()).unwrap();
    }
}

#[test]
fn a_backup_in_any_released_format_opens() {
    for (format, flags) in [(7, &["--replay-old-wal"][..]), (8, &[]), (9, &[]), (10, &[]), (11, &[])] {
        let stored = unpack(format);
        let servers = Volume::load(&stored.volume_file()).unwrap().addresses().len();
        let (folders, dir) =
            (Vec::from_iter((0..servers).map(|it| stored.data(it))), stored.dir.join("opened"));
        let _opened = crate::backups::Opened::new(dir.clone(), flags, &folders);
        for tree in TREES {
            check_tree(&dir.join("mnt/0").join(tree));
        }
    }
}
