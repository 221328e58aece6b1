//! Beyond the fault budget a set stops, says why, and destroys nothing.

use std::fs;
use std::io::Write;
use std::os::unix::fs::{MetadataExt, PermissionsExt};
use std::path::PathBuf;
use std::process::{Command, Stdio};
use std::time::Duration;

use rustix::io::Errno;
use sixfold_cluster::{Connection, Options};
use sixfold_protocol::access::Role;
use sixfold_protocol::{InodeId, ServerId};

use crate::fsck::Vandal;
use crate::support::{BASE_PORT, Cluster, Node, PROGRAM, Ran, eventually, noise, sixfold};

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
    copy_folders_and_go_on(&cluster, servers);
    cluster
}

fn copy_folders_and_go_on(cluster: &Cluster, servers: &[usize]) {
    cluster.dev("down").succeeded();
    for &server in servers {
        let folders = [cluster.data(server), shelf(cluster, server, "old")];
        Ran::new(Command::new("cp").arg("-a").args(folders)).succeeded();
    }
    cluster.dev("up").succeeded();
    write_files(cluster, "new");
    // By then the servers have told each other of these changes.
    std::thread::sleep(Duration::from_secs(2));
    cluster.tool("heal --wait 120").succeeded();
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
    cluster.tool("heal --salvage 0 --force --wait 120").succeeded();
    eventually("the loss is named", || {
        String::from_utf8_lossy(&cluster.tool("status").output.stdout).contains("restore or delete the files")
    });
    assert_eq!(fs::metadata(cluster.path(0, "new0")).unwrap().len(), 30_000);
    (0..FILES).for_each(|seed| fs::remove_file(cluster.path(0, &format!("new{seed}"))).unwrap());
    eventually("nothing is left to rebuild", || cluster.tool("status").output.status.success());
    assert_files(&cluster, &["old"]);
}

#[test]
fn sendfile_from_a_lost_stripe_fails_on_a_hard_mount_too() {
    let cluster = cluster_with_old_copies(&[0, 1, 2]);
    fs::write(cluster.path(0, "large"), noise(0, 300_000)).unwrap();
    std::thread::sleep(Duration::from_secs(2));
    swap(&cluster, &[0, 1, 2], "lost", "old");
    await_stop(&cluster);
    cluster.tool("heal --salvage 0 --force --wait 120").succeeded();
    // A server may have the file in its cache.
    cluster.dev("down").succeeded();
    cluster.dev("up --hard").succeeded();
    let (file, (_piped, pipe)) =
        (fs::File::open(cluster.path(0, "large")).unwrap(), std::io::pipe().unwrap());
    let (report, sent) = std::sync::mpsc::channel();
    std::thread::spawn(move || report.send(rustix::fs::sendfile(pipe, file, None, 1)));
    assert_eq!(sent.recv_timeout(Duration::from_secs(180)), Ok(Err(Errno::IO)));
}

#[test]
fn stores_into_a_mapping_outlast_a_stop_for_lost_data() {
    let cluster = Cluster::up("--sets 1 --mounts 2");
    fs::write(cluster.path(0, "file"), "old").unwrap();
    // A child of this process would wait for the stores as it closed its copy of the file.
    let program = "import mmap, os, sys
pages = mmap.mmap(os.open(sys.argv[1], os.O_RDWR), 0)
pages[:] = b'new'; print(flush=True); sys.stdin.read(); pages.flush()";
    let mut python = Command::new("python3");
    python.args(["-c", program]).arg(cluster.path(0, "file")).stdin(Stdio::piped()).stdout(Stdio::piped());
    let mut mapper = python.spawn().unwrap();
    std::io::Read::read_exact(mapper.stdout.as_mut().unwrap(), &mut [0]).unwrap();
    std::thread::sleep(Duration::from_secs(2));
    swap(&cluster, &[0, 1, 2], "right", "none");
    drop(mapper.stdin.take());
    std::thread::sleep(ANTI_ENTROPY_PASS);
    swap(&cluster, &[0, 1, 2], "wrong", "right");
    assert!(mapper.wait().unwrap().success(), "msync has failed");
    assert_eq!(fs::read(cluster.path(1, "file")).unwrap(), b"new");
}

#[test]
fn the_logs_name_every_file_that_a_salvage_leaves_unreadable() {
    let cluster = cluster_with_old_copies(&[0, 1, 2]);
    let inodes = Vec::from_iter((0..400).map(|seed| {
        let path = cluster.path(0, &format!("many{seed}"));
        fs::write(&path, noise(seed, 30_000)).unwrap();
        rustix::fs::stat(path).unwrap().st_ino.to_string()
    }));
    swap(&cluster, &[0, 1, 2], "lost", "old");
    await_stop(&cluster);
    cluster.tool("heal --salvage 0 --force --wait 120").succeeded();
    eventually("all are named", || {
        let logs = String::from_iter((0..6).map(|server| cluster.log(Node::Server(server))));
        let list = String::from_iter(logs.lines().filter(|line| line.contains("too few fragments")));
        inodes.iter().all(|inode| list.contains(inode))
    });
}

/// The old files can be decoded only if the fragments in the three old copies still count.
fn assert_old_files_survive_a_salvage(cluster: &Cluster) {
    swap(cluster, &[0, 1, 2], "lost", "old");
    await_stop(cluster);
    cluster.tool("heal --salvage 0 --force --wait 120").succeeded();
    (0..FILES).for_each(|seed| fs::remove_file(cluster.path(0, &format!("new{seed}"))).unwrap());
    eventually("nothing is left to rebuild", || cluster.tool("status").output.status.success());
    assert_files(cluster, &["old"]);
}

#[test]
fn a_salvage_can_use_the_last_writes_in_folders_that_were_copied_after_a_crash() {
    let cluster = Cluster::up("--sets 1 --mounts 1");
    write_files(&cluster, "old");
    cluster.kill((0..6).map(Node::Server));
    copy_folders_and_go_on(&cluster, &[0, 1, 2]);
    // Garbage collection settles the entries that the crash left prepared.
    std::thread::sleep(ANTI_ENTROPY_PASS);
    assert_old_files_survive_a_salvage(&cluster);
}

#[test]
fn a_salvage_can_use_what_homes_wrote_just_before_the_servers_were_stopped_and_copied() {
    let cluster = Cluster::up("--sets 1 --mounts 2");
    let names = || (0..FILES).map(|seed| format!("old{seed}"));
    // A mount's first write to another mount's file goes through the file's home.
    names().for_each(|name| fs::write(cluster.path(1, &name), "").unwrap());
    for (seed, name) in (0..).zip(names()) {
        let mut file = fs::OpenOptions::new().write(true).open(cluster.path(0, &name)).unwrap();
        file.write_all(&noise(seed, 30_000)).unwrap();
    }
    copy_folders_and_go_on(&cluster, &[0, 1, 2]);
    // The copies are now behind, and a repair keeps only the stripes that they know to be committed.
    for name in names() {
        fs::set_permissions(cluster.path(0, &name), fs::Permissions::from_mode(0o600)).unwrap();
    }
    assert_old_files_survive_a_salvage(&cluster);
}

#[test]
fn a_second_salvage_does_not_bring_back_what_the_first_found_deleted() {
    let (cluster, old) = (Cluster::up("--sets 1 --mounts 1"), [0, 1, 2, 3]);
    fs::write(cluster.path(0, "file"), "text").unwrap();
    copy_folders_and_go_on(&cluster, &old);
    let files = Vec::from_iter(fs::read_dir(cluster.path(0, "")).unwrap().map(|entry| {
        let path = entry.unwrap().path();
        (InodeId(path.metadata().unwrap().ino()), path)
    }));
    files.iter().for_each(|(_, path)| fs::remove_file(path).unwrap());
    let vandal = Vandal::new(&cluster);
    eventually("the tombstones are erased", || {
        files.iter().all(|(file, _)| [4, 5].iter().all(|&it| vandal.finds_no_trace(ServerId(it), *file)))
    });
    drop(vandal);
    swap(&cluster, &old, "lost", "old");
    await_stop(&cluster);
    cluster.tool("heal --salvage 0 --force --wait 120").succeeded();
    // Two empty stores would catch up by themselves, but the third stops the set.
    swap(&cluster, &[3, 4, 5], "gone", "none");
    await_stop(&cluster);
    cluster.tool("heal --salvage 0 --force --wait 120").succeeded();
    assert!(cluster.tool("fsck").succeeded().contains("Files: 0,"));
}

/// Only server 5 knows of the deletion, and it has erased its tombstone.
#[test]
fn a_deleted_file_that_a_salvage_brings_back_gets_a_name_and_can_be_removed() {
    let (cluster, old) = (Cluster::up("--sets 1 --mounts 1"), [0, 1, 2, 3, 4]);
    fs::write(cluster.path(0, "file"), "text").unwrap();
    let file = InodeId(cluster.path(0, "file").metadata().unwrap().ino());
    let found = cluster.path(0, &format!("lost+found/{file}"));
    cluster.dev("down").succeeded();
    for server in old {
        Ran::new(Command::new("cp").arg("-a").args([cluster.data(server), shelf(&cluster, server, "old")]))
            .succeeded();
    }
    cluster.dev("up").succeeded();
    fs::remove_file(cluster.path(0, "file")).unwrap();
    let vandal = Vandal::new(&cluster);
    eventually("the tombstone is erased", || vandal.finds_no_trace(ServerId(5), file));
    drop(vandal);
    swap(&cluster, &old, "lost", "old");
    await_stop(&cluster);
    cluster.tool("heal --salvage 0 --force --wait 120").succeeded();
    cluster.tool("fsck").succeeded();

    cluster.crash_and_remount(0);
    assert_eq!(fs::read(&found).unwrap(), b"text");
    fs::remove_file(found).unwrap();
    assert!(cluster.tool("fsck").succeeded().contains("Files: 0,"));
}

#[test]
fn a_forecast_says_so_if_the_set_would_be_empty_after_a_backup_was_copied_over_it() {
    let cluster = cluster_with_old_copies(&[0, 1, 2, 3, 4, 5]);
    cluster.dev("down").succeeded();
    for server in 0..6 {
        let backup = shelf(&cluster, server, "old").join(".");
        Ran::new(Command::new("cp").arg("-a").args([backup, cluster.data(server)])).succeeded();
    }
    cluster.dev("start --servers");
    await_stop(&cluster);
    cluster.tool("heal --salvage 0").failed_with(&[
        "sixfold-damaged.N",
        "cannot be counted",
        "would be EMPTY",
    ]);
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

/// Takes each server's last salvage back, as the manual says.
fn put_kept_copies_back(cluster: &Cluster) {
    cluster.kill((0..6).map(Node::Server));
    for data in (0..6).map(|server| cluster.data(server)) {
        let kept = |number: usize| data.join(format!("sixfold-kept.{number}"));
        let last = (1..10).rfind(|&number| kept(number).exists()).unwrap();
        fs::create_dir(kept(last + 1)).unwrap();
        fs::rename(data.join("sixfold-store"), kept(last + 1).join("sixfold-store")).unwrap();
        fs::rename(kept(last).join("sixfold-store"), data.join("sixfold-store")).unwrap();
        fs::remove_dir(kept(last)).unwrap();
    }
    cluster.dev("start --servers").succeeded();
    await_stop(cluster);
}

fn await_stop(cluster: &Cluster) {
    eventually("the set stops", || {
        String::from_utf8_lossy(&cluster.tool("status").output.stdout).contains("is stopped")
    });
}

/// Asks for a salvage as a script would, without `--force`. Returns how many inodes would stay whole, lose writes, and
/// be erased. Besides the files, those can be inodes that a mount had prepared for its next create.
fn forecast(cluster: &Cluster, flags: &str) -> [u64; 3] {
    let ran = cluster.tool(&format!("heal --salvage 0 {flags}"));
    let text = String::from_utf8(ran.output.stderr.clone()).unwrap();
    eprintln!("{text}");
    ran.failed_with(&["nothing has been changed", "--force"]);
    ["have them: ", "unreadable: ", "erased: "].map(|label| {
        let count = text.split_once(label).unwrap().1.split([' ', '.']).next().unwrap();
        if count == "none" { 0 } else { count.parse().unwrap() }
    })
}

#[test]
fn a_forecast_does_not_count_on_the_fragments_of_damaged_stores() {
    let cluster = Cluster::up("--sets 1 --mounts 1");
    for seed in 0..FILES {
        fs::write(cluster.path(0, &seed.to_string()), noise(seed, 200_000)).unwrap();
    }
    cluster.dev("down").succeeded();
    cluster.dev("up").succeeded();
    cluster.kill([0, 1, 2].map(Node::Server));
    for entry in (0..3).flat_map(|server| cluster.data(server).join("sixfold-store").read_dir().unwrap()) {
        let entry = entry.unwrap();
        if entry.file_name().to_string_lossy().starts_with("extents-") {
            fs::remove_file(entry.path()).unwrap();
        }
    }
    cluster.dev("start --servers").succeeded();
    await_stop(&cluster);
    assert!(matches!(forecast(&cluster, ""), [_, FILES, _]));
}

/// A set that has been salvaged to a state without the `new` files. Its right folders are put aside as `right`.
fn cluster_salvaged_without_its_right_folders() -> Cluster {
    let cluster = cluster_with_old_copies(&[0, 1, 2, 3]);
    swap(&cluster, &[0, 1, 2, 3], "right", "old");
    await_stop(&cluster);
    swap(&cluster, &[4, 5], "right", "none");
    cluster.tool("heal --salvage 0 --force --wait 120").succeeded();
    assert_files(&cluster, &["old"]);
    cluster
}

#[test]
fn a_second_salvage_does_not_choose_a_side_and_brings_back_what_four_right_folders_hold() {
    let cluster = cluster_salvaged_without_its_right_folders();
    fs::write(cluster.path(0, "later"), "written after the first salvage").unwrap();
    swap(&cluster, &[0, 1, 2, 3], "salvaged", "right");
    await_stop(&cluster);
    cluster.tool("heal --salvage 0 --force").failed_with(&[
        "Nothing has been changed",
        "--keep 0,1,2,3\n",
        "--keep 4,5",
    ]);
    // One of the new files has had its id taken by the later file.
    assert!(matches!(forecast(&cluster, "--keep 4,5"), [_, _, (19..)]));
    assert!(matches!(forecast(&cluster, "--keep 0,1,2,3"), [(41..), 0, _]));
    cluster.tool("heal --salvage 0 --keep 0,1,2,3 --force --wait 120").succeeded();
    assert_files(&cluster, &["old", "new"]);
}

#[test]
fn what_a_salvage_of_the_wrong_side_takes_for_deleted_comes_back_from_the_kept_copies() {
    let cluster = cluster_salvaged_without_its_right_folders();
    swap(&cluster, &[0, 1, 2], "salvaged", "right");
    await_stop(&cluster);
    cluster.tool("heal --salvage 0 --keep 3,4,5 --force --wait 120").succeeded();
    assert_files(&cluster, &["old"]);
    write_files(&cluster, "later");

    // Three folders alone cannot decode the new files. The fourth fragment has to come out of a kept copy.
    put_kept_copies_back(&cluster);
    swap(&cluster, &[3, 4, 5], "salvaged", "right");
    await_stop(&cluster);
    assert!(matches!(forecast(&cluster, "--keep 3,4,5"), [(41..), 0, _]));
    cluster.tool("heal --salvage 0 --keep 3,4,5 --force --wait 120").succeeded();
    assert_files(&cluster, &["old", "new"]);
}

fn is_there(cluster: &Cluster, inode: InodeId) -> bool {
    let connection = Connection::open(&cluster.access(Role::Client), Options::default()).unwrap();
    let client = connection.client().clone();
    connection.block_on(async move { client.stat(inode).await.is_ok() })
}

/// A cluster whose first four servers have the new files only in their kept copies, and one of those that somebody has looked for.
fn cluster_salvaged_on_the_wrong_side() -> (Cluster, InodeId) {
    let cluster = cluster_salvaged_without_its_right_folders();
    swap(&cluster, &[0, 1, 2, 3], "salvaged", "right");
    await_stop(&cluster);
    let said = cluster.tool("heal --salvage 0 --keep 4,5 --force --wait 120");
    let forecast = String::from_utf8_lossy(&said.output.stderr).into_owned();
    said.succeeded();
    let named = forecast.split_once("and erased").unwrap().1.split_once("by inode number: ").unwrap().1;
    let lost = InodeId(named.split(',').next().unwrap().parse().unwrap());
    assert!(!is_there(&cluster, lost));
    (cluster, lost)
}

#[test]
fn what_a_salvage_has_rejected_stays_until_an_operator_removes_it() {
    let (cluster, _) = cluster_salvaged_on_the_wrong_side();
    let says = |words| String::from_utf8_lossy(&cluster.tool("status").output.stdout).contains(words);
    cluster.tool("heal --give-up 0 --force --wait 120").succeeded();
    assert!(says("sixfold-kept.1 on servers 0, 1, 2, 3, 4, 5 and sixfold-kept.2 on servers 4, 5"));
    for (server, number) in (0..6).map(|server| (server, 1)).chain([(4, 2), (5, 2)]) {
        fs::remove_dir_all(cluster.data(server).join(format!("sixfold-kept.{number}"))).unwrap();
    }
    eventually("no copy is named", || !says("sixfold-kept"));
    assert_files(&cluster, &["old"]);
}

#[test]
fn a_forecast_names_the_later_write_that_it_overwrites() {
    let cluster = cluster_with_old_copies(&[0, 1, 2]);
    let inode = fs::metadata(cluster.path(0, "old0")).unwrap().ino();
    fs::write(cluster.path(0, "old0"), "right").unwrap();
    cluster.tool("heal --wait 120").succeeded();
    swap(&cluster, &[0, 1, 2], "right", "old");
    await_stop(&cluster);
    let said = cluster.tool("heal --salvage 0 --keep 0,1,2");
    let said = String::from_utf8_lossy(&said.output.stderr);
    let line = said.lines().find(|line| line.contains("is overwritten")).expect(&said);
    assert!(line.split([' ', ',', ')']).any(|word| word == inode.to_string()), "{said}");
}

#[test]
fn files_show_again_after_a_salvage_is_taken_back_at_the_second_try() {
    let (cluster, lost) = cluster_salvaged_on_the_wrong_side();
    put_kept_copies_back(&cluster);
    cluster.tool("heal --salvage 0 --keep 0,1,2,3 --force --wait 0");
    std::thread::sleep(Duration::from_secs(3));
    cluster.tool("heal --salvage 0 --keep 0,1,2,3 --force --wait 30");
    assert!(is_there(&cluster, lost), "a file that has come back still shows as deleted");
    assert_files(&cluster, &["old", "new"]);
}

#[test]
fn a_salvage_of_the_wrong_side_can_be_taken_back_only_with_the_kept_copies() {
    let (cluster, lost) = cluster_salvaged_on_the_wrong_side();
    // The same command may be run again.
    cluster.tool("heal --salvage 0 --keep 4,5 --force").succeeded();
    cluster
        .tool("heal --salvage 0 --keep 0,1,2,3 --force")
        .failed_with(&["nothing has been changed", "sixfold-kept.N"]);
    cluster.tool("heal --give-up 0 --force --wait 120").succeeded();
    put_kept_copies_back(&cluster);
    cluster.tool("heal --salvage 0 --keep 0,1,2,3 --force --wait 120").succeeded();
    assert!(is_there(&cluster, lost), "a file that has come back still shows as deleted");
    assert_files(&cluster, &["old", "new"]);
}

#[test]
fn a_salvage_asks_first_and_does_only_what_was_agreed_to() {
    let cluster = cluster_with_old_copies(&[0, 1, 2]);
    swap(&cluster, &[0, 1, 2], "right", "old");
    await_stop(&cluster);
    assert!(matches!(forecast(&cluster, ""), [(21..), (20..), _]));
    // If the three old folders were the right ones, their lack of the new files would mean that those had been deleted.
    assert!(matches!(forecast(&cluster, "--right-folders"), [(21..), 0, (20..)]));

    // Runs the command on a terminal, and gives the answer once the question has appeared and `meanwhile` has run.
    let on_a_terminal = |answer: &str, meanwhile: &dyn Fn()| {
        let screen = cluster.dir.join(format!("screen-{}", fastrand::u64(..)));
        let line =
            format!("{PROGRAM} heal --salvage 0 --wait 120 --volume {}", cluster.volume_file().display());
        let mut command = Command::new("script");
        command.args(["--quiet", "--return", "--flush", "--command", &line]).arg(&screen);
        let mut child = command.stdin(Stdio::piped()).stdout(Stdio::null()).spawn().unwrap();
        eventually("it asks", || fs::read_to_string(&screen).is_ok_and(|text| text.contains("[y/N]")));
        meanwhile();
        let mut keyboard = child.stdin.take().unwrap();
        writeln!(keyboard, "{answer}").unwrap();
        (child.wait().unwrap().success(), fs::read_to_string(&screen).unwrap())
    };
    let (is_done, screen) = on_a_terminal("", &|| ());
    assert!(!is_done && screen.contains("nothing has been changed"), "{screen}");
    let (is_done, screen) = on_a_terminal("y", &|| {
        swap(&cluster, &[0], "old", "none");
        await_stop(&cluster);
    });
    assert!(!is_done && screen.contains("has changed since"), "{screen}");
    assert!((0..6).all(|server| !cluster.log(Node::Server(server)).contains("salvaging")));

    let (is_done, screen) = on_a_terminal("y", &|| ());
    assert!(is_done && screen.contains("Some files cannot be rebuilt"), "{screen}");
}

#[test]
fn a_salvage_goes_on_without_a_copy_only_if_it_is_told_to() {
    let cluster = cluster_with_old_copies(&[0, 1, 2]);
    swap(&cluster, &[0, 1, 2], "right", "old");
    await_stop(&cluster);
    // A file that is larger than the disk has the store's copy refused for lack of room.
    let large = fs::File::create(cluster.data(4).join("sixfold-store/large")).unwrap();
    large.set_len(1 << 43).unwrap();
    let words = ["server 4 cannot keep a copy", "No space left", "--no-copy"];
    cluster.tool("heal --salvage 0 --force --wait 120").failed_with(&words);
    assert!((0..6).all(|server| !cluster.log(Node::Server(server)).contains("salvaging")));
    cluster.tool("heal --salvage 0 --force --no-copy --wait 120").succeeded();
    assert!(
        !cluster.data(4).join("sixfold-kept.1").exists() && !cluster.data(5).join("sixfold-kept.2").exists()
    );
    (0..FILES).for_each(|seed| fs::remove_file(cluster.path(0, &format!("new{seed}"))).unwrap());
    eventually("nothing is left to rebuild", || cluster.tool("status").output.status.success());
    assert_files(&cluster, &["old"]);
}
