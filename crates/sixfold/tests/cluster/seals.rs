//! `sixfold seal`, and what kernels then keep.

use std::fs::{self, File};
use std::io::{ErrorKind, Read, Write};
use std::os::unix::fs::{FileExt, MetadataExt, PermissionsExt, symlink};
use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::Command;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::mpsc;
use std::thread;
use std::time::Duration;

use rustix::fs::{AtFlags, Dir, Mode, OFlags, openat, statat};
use rustix::process::Signal;
use sixfold_fuse::orders::Order;

use crate::support::{Cluster, Node, Ran, noise, sixfold};

fn make_tree(top: &Path) {
    fs::create_dir_all(top.join("lib/deep")).unwrap();
    fs::write(top.join("lib/deep/data"), noise(1, 300_000)).unwrap();
    fs::write(top.join("lib/twin"), "twin").unwrap();
    fs::hard_link(top.join("lib/twin"), top.join("twin")).unwrap();
    fs::copy("/bin/echo", top.join("echo")).unwrap();
    symlink("deep/data", top.join("lib/link")).unwrap();
}

/// All that a program can see of a tree.
fn describe(top: &Path) -> String {
    let script =
        "find . -mindepth 1 -printf '%p %y %i %n %m %s %T@ %C@ %l\\n' -type f -exec cksum {} + | sort";
    Ran::new(Command::new("sh").args(["-c", script]).current_dir(top)).succeeded()
}

#[test]
fn a_sealed_tree_looks_the_same_refuses_every_change_and_is_moved_and_removed_whole() {
    let cluster = Cluster::up("--mounts 3");
    let top = |mount| cluster.path(mount, "top");
    make_tree(&top(0));
    let before = describe(&top(1));
    let (inside, mut opened) =
        (File::open(top(1).join("lib")).unwrap(), File::open(top(1).join("echo")).unwrap());
    sixfold("seal {}", &[&top(0)]).succeeded();
    sixfold("seal {}", &[&top(2)]).succeeded();
    for mount in [0, 1, 2, 0, 1, 2] {
        assert_eq!(describe(&top(mount)), before);
        assert_eq!(Ran::new(Command::new(top(mount).join("echo")).arg("runs")).succeeded(), "runs\n");
        let at = |name| top(mount).join(name);
        for (index, outcome) in [
            fs::write(at("lib/deep/data"), ""),
            fs::write(at("twin"), ""),
            fs::write(at("lib/new"), ""),
            fs::create_dir(at("new")),
            fs::remove_file(at("lib/link")),
            fs::remove_dir_all(at("lib")),
            fs::rename(at("lib/deep/data"), cluster.path(mount, "outside")),
            fs::rename(at("lib"), at("other")),
            fs::hard_link(at("twin"), cluster.path(mount, "outside")),
            fs::set_permissions(at("lib/deep/data"), PermissionsExt::from_mode(0o600)),
            fs::set_permissions(at("lib"), PermissionsExt::from_mode(0o700)),
            File::open(at("lib/deep/data")).unwrap().lock(),
        ]
        .into_iter()
        .enumerate()
        {
            assert_eq!(outcome.unwrap_err().raw_os_error(), Some(libc::EPERM), "change {index}");
        }
    }
    let path_of =
        |file: &File| fs::read_link(format!("/proc/self/fd/{}", std::os::fd::AsRawFd::as_raw_fd(file)));
    assert_eq!(
        [&inside, &opened].map(|file| path_of(file).unwrap()),
        ["lib", "echo"].map(|it| top(1).join(it))
    );

    fs::create_dir(cluster.path(0, "releases")).unwrap();
    fs::rename(top(0), cluster.path(0, "releases/1")).unwrap();
    assert!(!top(1).join("lib/deep/data").exists());
    assert_eq!(describe(&cluster.path(1, "releases/1")), before);

    let mut kept = File::open(cluster.path(2, "releases/1/lib/deep/data")).unwrap();
    sixfold("seal --remove {}", &[&cluster.path(0, "releases/1/lib")]).failed_with(&["as a whole"]);
    sixfold("seal --remove {}", &[&cluster.path(0, "releases/1")]).succeeded();
    for mount in 0..3 {
        let gone = fs::metadata(cluster.path(mount, "releases/1/lib/deep/data"));
        assert_eq!(gone.unwrap_err().kind(), ErrorKind::NotFound);
    }
    thread::sleep(sixfold_protocol::timing::FREED_WITHIN);
    rustix::fs::fadvise(&kept, 0, None, rustix::fs::Advice::DontNeed).unwrap();
    let (mut data, mut program) = (Vec::new(), Vec::new());
    kept.read_to_end(&mut data).and(opened.read_to_end(&mut program)).unwrap();
    assert!(data == noise(1, 300_000) && program == fs::read("/bin/echo").unwrap());
    drop((inside, kept, opened));
    cluster.tool("fsck").succeeded();
}

#[test]
fn a_kernel_keeps_a_sealed_tree_and_asks_its_mount_nothing() {
    let cluster = Cluster::up("--sets 1");
    make_tree(&cluster.path(0, "top"));
    describe(&cluster.path(1, "top"));
    sixfold("seal {}", &[&cluster.path(0, "top")]).succeeded();
    let lib = File::open(cluster.path(1, "top/lib")).unwrap();
    let mut listing = Dir::new(openat(&lib, "deep", OFlags::DIRECTORY, Mode::empty()).unwrap()).unwrap();
    let mut look = move || {
        listing.rewind();
        let sizes = ["deep/data", "link", "deep/none"].map(|path| statat(&lib, path, AtFlags::empty()).ok());
        (sizes.map(|stat| stat.map(|it| it.st_size)), listing.by_ref().count())
    };
    let expected = ([Some(300_000), Some(300_000), None], 3);
    // The first look may void what an older one has left.
    assert_eq!([look(), look()], [expected; 2]);
    cluster.pause(Node::Client(1));
    let (answer, answered) = mpsc::channel();
    thread::spawn(move || answer.send(look()));
    let seen = answered.recv_timeout(Duration::from_secs(5));
    cluster.signal(Node::Client(1), Signal::CONT);
    assert_eq!(seen, Ok(expected));
}

#[test]
fn a_tree_that_cannot_be_sealed_is_left_as_it_was() {
    let cluster = Cluster::up("--sets 1");
    let (top, seal) = (cluster.path(0, "top"), || sixfold("seal {}", &[&cluster.path(0, "top")]));
    make_tree(&top);
    for mount in [0, 1] {
        let _writer = File::options().append(true).open(cluster.path(mount, "top/lib/deep/data")).unwrap();
        thread::sleep(sixfold_protocol::timing::COVER_USED_FOR);
        seal().failed_with(&["lib/deep/data", "open for writing"]);
    }
    fs::hard_link(top.join("echo"), cluster.path(0, "outside")).unwrap();
    seal().failed_with(&["echo", "outside the tree"]);
    fs::remove_file(cluster.path(0, "outside")).unwrap();
    sixfold("seal {}", &[&cluster.path(0, "")]).failed_with(&["top of the volume"]);
    sixfold("seal {}", &[&std::env::temp_dir()]).failed_with(&["not on a Sixfold mount"]);
    sixfold("seal --remove {}", &[&top]).failed_with(&["not sealed"]);

    let program = cluster.path(1, "sixfold");
    Ran::new(Command::new("cp").arg(crate::support::PROGRAM).arg(&program)).succeeded();
    let as_stranger =
        |words: &[&str]| Ran::new(Command::new(&program).args(words).arg(&top).uid(4242).gid(4242));
    as_stranger(&["seal"]).failed_with(&["owner"]);
    fs::write(top.join("still-free"), "").unwrap();
    seal().succeeded();
    fs::set_permissions(cluster.path(0, ""), PermissionsExt::from_mode(0o777)).unwrap();
    as_stranger(&["seal", "--remove"]).failed_with(&["owner"]);
    assert_eq!(fs::metadata(top.join("twin")).unwrap().nlink(), 2);
}

#[test]
fn a_lock_or_a_new_writer_on_another_machine_refuses_a_seal_whole() {
    let cluster = Cluster::up("--sets 1");
    let (top, far) = (cluster.path(0, "top"), cluster.path(1, "top/lib/deep/data"));
    make_tree(&top);
    let reader = File::open(&far).unwrap();
    reader.lock_shared().unwrap();
    sixfold("seal {}", &[&top]).failed_with(&["lib/deep/data"]);
    reader.unlock().unwrap();
    drop(reader);
    ["new", "lib/new", "twin"].into_iter().for_each(|name| fs::write(top.join(name), "").unwrap());

    // The open of a quiet file rests on a lease at first, so the order is given at once.
    let tree = cluster.path(0, "quiet");
    fs::create_dir(&tree).and_then(|()| fs::write(tree.join("file"), "text")).unwrap();
    thread::sleep(Duration::from_secs(3));
    let (tree, far) = (File::open(tree).unwrap(), cluster.path(1, "quiet/file"));
    fs::metadata(&far).unwrap();
    let mut writer = File::options().write(true).open(far).unwrap();
    assert!(Order::Seal.give(&tree).unwrap().unwrap_err().contains("open for writing"));
    writer.write_all(b"more").unwrap();
}

#[test]
fn a_refusal_names_nothing_in_a_folder_that_is_closed_to_its_caller() {
    let cluster = Cluster::up("--sets 1 --mounts 1");
    let (top, program) = (cluster.path(0, "top"), cluster.path(0, "sixfold"));
    let script = "cp $0 sixfold; mkdir -p top/closed; touch top/closed/secret; chown 4242 top top/closed; chmod 0 top/closed";
    Ran::new(
        Command::new("sh").args(["-ec", script, crate::support::PROGRAM]).current_dir(cluster.path(0, "")),
    )
    .succeeded();
    for words in [&["seal"][..], &["policy", "--write-behind", "on"]] {
        let ran = Ran::new(Command::new(&program).args(words).arg(&top).uid(4242).gid(4242));
        assert!(!ran.text().contains("secret"), "{}", ran.text());
        ran.failed_with(&["closed", "owner"]);
    }
}

#[test]
fn a_sealed_tree_shows_its_quota_and_is_copied_whole_by_mv() {
    let cluster = Cluster::up("--sets 1 --mounts 1");
    let (work, top) = (cluster.path(0, "work"), cluster.path(0, "work/top"));
    make_tree(&top);
    sixfold("quota --bytes 1GiB {}", &[&work]).succeeded();
    sixfold("seal {}", &[&top]).succeeded();
    assert!(sixfold("quota {}", &[&top.join("echo")]).succeeded().contains("of 1.1 GB"));
    let space = rustix::fs::statvfs(top.join("echo")).unwrap();
    assert_eq!(space.f_blocks * space.f_frsize, 1 << 30);
    Ran::new(Command::new("mv").arg(&top).arg(cluster.path(0, ""))).failed_with(&[]);
    assert_eq!(fs::read(cluster.path(0, "top/lib/deep/data")).unwrap(), noise(1, 300_000));
}

#[test]
fn pages_of_sealed_files_and_snapshots_wait_out_an_outage() {
    let cluster = Cluster::up("--sets 1");
    make_tree(&cluster.path(0, "top"));
    sixfold("seal {}", &[&cluster.path(0, "top")]).succeeded();
    cluster.tool("snapshot create a").succeeded();
    let files = ["top", ".snapshots/a/top"]
        .map(|top| File::open(cluster.path(1, top).join("lib/deep/data")).unwrap());
    cluster.kill((0..3).map(Node::Server));
    let readers = files.map(|file| {
        let mut last = [0];
        thread::spawn(move || file.read_exact_at(&mut last, 299_999).map(|()| last[0]))
    });
    thread::sleep(4 * sixfold_protocol::timing::OUTAGE_GRACE);
    cluster.dev("start --servers").succeeded();
    assert_eq!(readers.map(|reader| reader.join().unwrap().unwrap()), [noise(1, 300_000)[299_999]; 2]);
}

#[test]
#[ignore = "known issue: stale-sealed-tree"]
fn a_program_inside_a_removed_tree_finds_nothing_there() {
    let cluster = Cluster::up("--sets 1");
    make_tree(&cluster.path(0, "top"));
    sixfold("seal {}", &[&cluster.path(0, "top")]).succeeded();
    let lib = File::open(cluster.path(1, "top/lib")).unwrap();
    let is_found = || statat(&lib, "deep/data", AtFlags::empty()).is_ok();
    assert!(is_found() && is_found());
    sixfold("seal --remove {}", &[&cluster.path(0, "top")]).succeeded();
    assert!(!is_found(), "the removed file is still shown");
}

/// Mount 0 seals and removes, mount 1 keeps changing the tree, and mount 2 keeps looking at it. Mount 3 is the witness.
#[test]
fn no_kernel_keeps_anything_stale_through_kills_and_pauses() {
    let cluster = &Cluster::up("--sets 1 --mounts 4");
    for round in 0..4 {
        let (mut rng, is_over) = (fastrand::Rng::with_seed(round), &AtomicBool::new(false));
        let top = move |mount| cluster.path(mount, &format!("top-{round}"));
        let any =
            move |mount, rng: &mut fastrand::Rng| top(mount).join(format!("{}/{}", rng.u8(..8), rng.u8(..6)));
        (0..8).for_each(|dir| fs::create_dir_all(top(0).join(dir.to_string())).unwrap());
        (0..40).for_each(|file| fs::write(any(0, &mut rng), noise(file, 5000)).unwrap());
        thread::scope(|scope| {
            let (mut changes, mut looks) = (rng.fork(), rng.fork());
            scope.spawn(move || {
                while !is_over.load(Ordering::Relaxed) {
                    let (one, other) = (any(1, &mut changes), any(1, &mut changes));
                    _ = match changes.u8(..20) {
                        0 => fs::write(one, noise(changes.u64(..), changes.usize(..9000))),
                        1 => fs::remove_file(one),
                        2..8 => {
                            fs::set_permissions(one, PermissionsExt::from_mode(0o600 | changes.u32(..0o100)))
                        }
                        _ => fs::rename(one, other),
                    };
                    thread::sleep(Duration::from_millis(20));
                }
            });
            scope.spawn(move || {
                while !is_over.load(Ordering::Relaxed) {
                    let path = any(2, &mut looks);
                    _ = (fs::read(&path), fs::read_dir(path.parent().unwrap()).map(Iterator::count));
                }
            });
            let sealer = scope.spawn(move || sixfold("seal {}", &[&top(0)]));
            thread::sleep(Duration::from_millis(rng.u64(20..150)));
            match round {
                0 => cluster.crash_and_remount(0),
                1 => {
                    cluster.kill((0..6).map(Node::Server));
                    cluster.dev("start --servers").succeeded();
                }
                _ => {
                    cluster.pause(Node::Client(round as usize - 1));
                    thread::sleep(Duration::from_secs(3));
                    cluster.signal(Node::Client(round as usize - 1), Signal::CONT);
                }
            }
            sealer.join().unwrap();
            let is_sealed = (0..30).any(|_| sixfold("seal {}", &[&top(0)]).output.status.success());
            is_over.store(true, Ordering::Relaxed);
            assert!(is_sealed, "round {round}");
        });
        let witnessed = describe(&top(3));
        (0..3).for_each(|mount| assert_eq!(describe(&top(mount)), witnessed, "round {round}"));

        // The mount is paused throughout the removal, and has its kernel's copy when it wakes.
        cluster.pause(Node::Client(2));
        sixfold("seal --remove {}", &[&top(0)]).succeeded();
        cluster.signal(Node::Client(2), Signal::CONT);
        assert!((0..100).all(|_| fs::metadata(any(2, &mut rng)).is_err()));
    }
}
