//! Snapshots through the commands and the mounts.

mod restores;

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::Write;
use std::os::unix::fs::{FileExt, MetadataExt, PermissionsExt};
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::SeqCst};
use std::{io, thread};

use rustix::fs::{XattrFlags, getxattr, setxattr};
use rustix::io::Errno;
use serde_json::Value;

use crate::support::{Cluster, Node, Ran, eventually, noise};
use crate::tree::{copy_tree_in, describe};

fn errno<T>(result: io::Result<T>) -> Option<Errno> {
    Errno::from_io_error(&result.err()?)
}

fn own_bytes(cluster: &Cluster) -> Vec<u64> {
    let listing: Value = serde_json::from_str(&cluster.tool("snapshot list --json").succeeded()).unwrap();
    listing["snapshots"].as_array().unwrap().iter().map(|it| it["own_bytes"].as_u64().unwrap()).collect()
}

#[test]
fn a_tree_that_was_removed_is_read_on_another_mount_and_restored() {
    let cluster = Cluster::up("--sets 2 --mounts 2");
    copy_tree_in(&cluster);
    let (tree, frame) = (cluster.path(0, "tree"), "show/scene 2/shot-11/främe.11");
    fs::hard_link(tree.join(frame), tree.join("twin")).unwrap();
    setxattr(tree.join(frame), "user.note", b"final", XattrFlags::empty()).unwrap();
    File::create(tree.join("sparse")).unwrap().write_all_at(b"end", 30 << 20).unwrap();
    let before = describe(&tree);

    cluster.tool("snapshot create monday").succeeded();
    cluster.tool("snapshot create monday").failed_with(&["already"]);
    fs::remove_dir_all(&tree).unwrap();
    let kept = cluster.path(1, ".snapshots/monday/tree");
    assert!(describe(&kept) == before);
    assert_eq!(fs::read_dir(cluster.path(1, "")).unwrap().count(), 0, "`.snapshots` is in no listing");
    eventually("the snapshot holds the data alone", || own_bytes(&cluster)[0] > 8 << 20);

    cluster.tool("snapshot restore monday /tree").succeeded();
    for top in [&kept, &tree] {
        let (mut note, files) = ([0; 5], [frame, "twin"].map(|name| top.join(name).metadata().unwrap()));
        getxattr(top.join(frame), "user.note", &mut note).unwrap();
        assert_eq!((&note, files[0].ino(), files[0].nlink()), (b"final", files[1].ino(), 2));
    }
    assert!(describe(&tree) == before);
    assert!(cluster.tool("snapshot restore monday /tree").succeeded().starts_with("Restored 0 "));
    cluster.tool("fsck").succeeded();

    cluster.tool("snapshot delete monday").succeeded();
    assert_eq!(errno(kept.metadata()), Some(Errno::NOENT));
    cluster.tool("snapshot delete monday").failed_with(&["no snapshot"]);
    cluster.tool("heal --wait 60").succeeded();
    cluster.tool("fsck").succeeded();
}

#[test]
fn nothing_changes_a_snapshot_and_it_keeps_its_permissions() {
    let cluster = Cluster::up("--sets 1 --mounts 1");
    let (live, kept) = (cluster.path(0, ""), cluster.path(0, ".snapshots/a"));
    for (name, mode) in [("open", 0o644), ("secret", 0o600)] {
        fs::write(live.join(name), "old").unwrap();
        fs::set_permissions(live.join(name), PermissionsExt::from_mode(mode)).unwrap();
    }
    cluster.tool("snapshot create a").succeeded();
    fs::write(live.join("open"), "new!").unwrap();

    let file = kept.join("open");
    let refusals = [
        errno(fs::write(&file, "x")),
        errno(fs::write(kept.join("other"), "x")),
        errno(fs::remove_file(&file)),
        errno(fs::set_permissions(&file, PermissionsExt::from_mode(0o777))),
        errno(fs::rename(&file, live.join("moved"))),
        errno(fs::rename(live.join("open"), &file)),
        errno(fs::create_dir(live.join(".snapshots/b"))),
        errno(fs::remove_dir(&kept)),
        setxattr(&file, "user.note", b"x", XattrFlags::empty()).err(),
    ];
    assert_eq!(refusals, [Some(Errno::ROFS); 9]);
    assert_eq!(errno(fs::rename(live.join(".snapshots"), live.join("moved"))), Some(Errno::NOENT));
    assert_eq!(errno(fs::hard_link(&file, live.join("link"))), Some(Errno::XDEV));
    fs::copy(&file, live.join("copy")).unwrap();
    assert_eq!([&file, &live.join("copy")].map(|it| fs::read_to_string(it).unwrap()), ["old", "old"]);

    let reads = |name| {
        let script = format!("exec setpriv --reuid 1000 --regid 1000 --clear-groups cat {name}");
        Ran::new(Command::new("sh").args(["-c", &script]).current_dir(&kept)).output.status.success()
    };
    assert!(reads("open") && !reads("secret"));
}

#[test]
fn two_snapshots_are_compared_and_the_schedule_takes_more() {
    let cluster = Cluster::up("--sets 1 --mounts 1");
    let at = |name| cluster.path(0, name);
    fs::create_dir_all(at("show/shot")).unwrap();
    ["show/same", "show/edited", "show/shot/frame"]
        .into_iter()
        .for_each(|it| fs::write(at(it), noise(1, 9000)).unwrap());
    cluster.tool("snapshot create a").succeeded();
    File::options().write(true).open(at("show/edited")).unwrap().write_all_at(b"x", 5000).unwrap();
    fs::rename(at("show/shot"), at("show/take")).unwrap();
    cluster.tool("snapshot create b").succeeded();
    let expected =
        "M /show\nM /show/edited\n- /show/shot\n+ /show/take\n- /show/shot/frame\n+ /show/take/frame\n";
    assert_eq!(cluster.tool("snapshot diff a b").succeeded(), expected);
    eventually("the first holds one stripe alone", || own_bytes(&cluster) == [4096, 0]);

    assert!(cluster.tool("snapshot list").succeeded().contains("The schedule is off."));
    cluster.tool("snapshot schedule 1").succeeded();
    let names =
        || fs::read_dir(at(".snapshots")).unwrap().map(|it| it.unwrap().file_name().into_string().unwrap());
    eventually("the servers take one", || names().any(|name| name.starts_with("auto-")));
}

/// Calls of which each begins when the one before has returned, on the other mount.
struct Chain {
    name: String,
    /// So many have returned. One more may have begun.
    returned: AtomicUsize,
}

/// Each file's contents, by its path.
type Files = BTreeMap<PathBuf, Vec<u8>>;

const ROOMS: usize = 4;

enum Step {
    Create(PathBuf),
    Append(Vec<u8>),
    Move(PathBuf, PathBuf),
    Remove(PathBuf),
}

fn in_room(round: usize, name: impl AsRef<Path>) -> PathBuf {
    Path::new(&(round % ROOMS).to_string()).join(name)
}

fn step(count: usize) -> Step {
    let round = count / 5;
    match count % 5 {
        0 => Step::Create(in_room(round, format!("{round}.new"))),
        1 => Step::Append(noise(round as u64, 700)),
        2 => Step::Move(in_room(round, "box"), in_room(round + 1, "box")),
        3 => Step::Move(in_room(round, format!("{round}.new")), in_room(round + 2, (round + 1).to_string())),
        _ => Step::Remove(in_room(round + 1, round.to_string())),
    }
}

fn first_files() -> Files {
    ["log", "0/box/inside", "1/0"].map(|path| (path.into(), Vec::new())).into()
}

impl Step {
    fn run(self, top: &Path) -> io::Result<()> {
        match self {
            Self::Create(path) => File::create_new(top.join(path)).map(drop),
            Self::Append(bytes) => File::options().append(true).open(top.join("log"))?.write_all(&bytes),
            Self::Move(from, to) => fs::rename(top.join(from), top.join(to)),
            Self::Remove(path) => fs::remove_file(top.join(path)),
        }
    }

    fn apply(self, files: &mut Files) {
        match self {
            Self::Create(path) => _ = files.insert(path, Vec::new()),
            Self::Append(bytes) => files.get_mut(Path::new("log")).unwrap().extend(bytes),
            Self::Move(from, to) => {
                let (old, contents) = files.extract_if(.., |path, _| path.starts_with(&from)).next().unwrap();
                files.insert(
                    to.components().chain(old.strip_prefix(from).unwrap().components()).collect(),
                    contents,
                );
            }
            Self::Remove(path) => _ = files.remove(&path),
        }
    }
}

/// Also requires every link count to fit the tree.
fn files_in(top: &Path) -> Files {
    let all = describe(top);
    let is_dir = |mode: u32| mode & libc::S_IFMT == libc::S_IFDIR;
    for (path, (mode, ..)) in &all {
        let below = all.iter().filter(|(it, (mode, ..))| it.parent() == Some(path) && is_dir(*mode)).count();
        let links = if is_dir(*mode) { 2 + below as u64 } else { 1 };
        assert_eq!(top.join(path).metadata().unwrap().nlink(), links, "{}", top.join(path).display());
    }
    all.into_iter()
        .filter(|(_, (mode, ..))| !is_dir(*mode))
        .map(|(path, (.., bytes))| (path, bytes))
        .collect()
}

#[test]
fn snapshots_among_renames_and_failing_servers_match_the_clients_record_also_after_healing() {
    let cluster = Cluster::up("--sets 2 --mounts 2");
    let chains = [0, 1, 2, 3].map(|it| Chain { name: format!("chain-{it}"), returned: AtomicUsize::new(0) });
    for top in chains.iter().map(|chain| cluster.path(0, &chain.name)) {
        (0..ROOMS).for_each(|room| fs::create_dir_all(top.join(room.to_string())).unwrap());
        fs::create_dir(top.join("0/box")).unwrap();
        first_files().keys().for_each(|path| fs::write(top.join(path), "").unwrap());
    }
    let (is_over, mut record) = (AtomicBool::new(false), Vec::new());
    let counts = || chains.each_ref().map(|chain| chain.returned.load(SeqCst));
    thread::scope(|scope| {
        for chain in &chains {
            scope.spawn(|| {
                for count in (0..).take_while(|_| !is_over.load(SeqCst)) {
                    step(count).run(&cluster.path(count % 2, &chain.name)).unwrap();
                    chain.returned.store(count + 1, SeqCst);
                }
            });
        }
        let mut take = || {
            let earlier = counts();
            eventually("the load goes on", || {
                counts().iter().zip(earlier).all(|(now, then)| *now > then + 5)
            });
            let before = counts();
            cluster.tool(&format!("snapshot create {}", record.len())).succeeded();
            record.push((before, counts()));
        };
        let faults = std::panic::catch_unwind(std::panic::AssertUnwindSafe(|| {
            for slot in 0..6 {
                take();
                cluster.kill([Node::Server(slot), Node::Server(11 - slot)]);
                (0..3).for_each(|_| take());
                if slot % 3 == 1 {
                    fs::remove_dir_all(cluster.data(slot)).unwrap();
                }
                [slot, 11 - slot].into_iter().for_each(|server| cluster.start_server(server));
                take();
                cluster.tool("heal --wait 60").succeeded();
            }
        }));
        is_over.store(true, SeqCst);
        faults.unwrap();
    });
    (0..record.len())
        .step_by(4)
        .for_each(|it| _ = cluster.tool(&format!("snapshot delete {it}")).succeeded());
    cluster.tool("heal --wait 60").succeeded();
    cluster.tool("fsck").succeeded();

    // Two of the four that are left of set 0 have lost their disks.
    cluster.kill([0, 2, 6, 9].map(Node::Server));
    for (number, (before, after)) in record.iter().enumerate().filter(|(number, _)| number % 4 != 0) {
        cluster.tool(&format!("fsck --snapshot {number}")).succeeded();
        for (index, chain) in chains.iter().enumerate() {
            let seen = files_in(&cluster.path(number % 2, &format!(".snapshots/{number}/{}", chain.name)));
            let mut files = first_files();
            let fits = (0..=after[index] + 1).any(|count| {
                let fits = count >= before[index] && files == seen;
                step(count).apply(&mut files);
                fits
            });
            assert!(
                fits,
                "snapshot {number} of {} between {before:?} and {after:?} has {:?}",
                chain.name,
                seen.keys()
            );
        }
    }
}
