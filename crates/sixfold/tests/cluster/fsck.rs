//! `fsck` passes a sound volume, and finds each kind of fault that is planted in one.

use std::fs::{self, File};
use std::os::unix::fs::MetadataExt;
use std::process::Command;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread;

use serde_json::Value;
use sixfold_cluster::{Connection, Options};
use sixfold_fs::inode::{self, Decider, Intent, Kind};
use sixfold_fs::item::DirEntry;
use sixfold_fs::ops::{Ballot, Edit, Link, Move, SetName, Unlink, Vote};
use sixfold_protocol::access::Role;
use sixfold_protocol::{InodeId, OpId, SetId, WallTime};

use crate::support::{Cluster, Node, Ran};

/// Makes halves of transactions, as no honest client would.
pub(crate) struct Vandal(Connection);

impl Vandal {
    pub(crate) fn new(cluster: &Cluster) -> Self {
        Self(Connection::open(&cluster.access(Role::Admin), Options::default()).unwrap())
    }

    /// A client may only begin transactions in its own name.
    fn tx(&self) -> OpId {
        OpId { client: self.0.client().id(), counter: 1 }
    }

    pub(crate) fn intend_to_link(&self, inode: InodeId, decider: InodeId) {
        self.vote(inode, Link.into(), decider, None);
    }

    fn vote(&self, inode: InodeId, edit: Edit, decider: InodeId, decides: Option<Vec<InodeId>>) {
        let deciders = vec![Decider { inode: decider, role: inode::Role::Directory, seen: u64::MAX }];
        let intent =
            Intent { tx: self.tx(), slot: 0, rank: 0, deciders, edits: vec![edit], time: WallTime(0) };
        let (client, vote) = (self.0.client().clone(), Vote { decides, ..Vote::new(intent) });
        assert_eq!(self.0.block_on(async move { client.apply(inode, vote).await }), Ok(Ballot::Voted));
    }

    fn edit(&self, inode: InodeId, edit: impl Into<Edit>) {
        self.vote(inode, edit.into(), inode, Some(Vec::new()));
    }

    fn point(&self, dir: InodeId, name: &'static str, from: Option<InodeId>, to: Option<InodeId>) {
        let entry = |inode: InodeId| DirEntry {
            inode,
            kind: if inode.is_directory() { Kind::Directory } else { Kind::File },
        };
        self.edit(dir, SetName { name: name.into(), from: from.map(entry), to: to.map(entry) });
    }
}

/// Makes a directory if the name ends in a slash, and otherwise a file.
fn make(cluster: &Cluster, name: &str) -> InodeId {
    let path = cluster.path(0, name);
    if name.ends_with('/') { fs::create_dir(&path) } else { fs::write(&path, name) }.unwrap();
    InodeId(path.metadata().unwrap().ino())
}

fn report(cluster: &Cluster, flags: &str) -> Value {
    let output = cluster.tool(&format!("fsck --json {flags}")).output;
    let report: Value = serde_json::from_slice(&output.stdout).expect("a report");
    assert_eq!(report["clean"], output.status.success());
    report
}

#[test]
fn a_name_cannot_steer_the_administrators_terminal() {
    let cluster = Cluster::up("--sets 1 --mounts 1");
    let (dir, vandal) = (make(&cluster, "\x1b[2J/"), Vandal::new(&cluster));
    vandal.point(dir, "\x1b[H", None, Some(InodeId::new(1, SetId(99), false)));
    cluster.tool("fsck --wait 0").failed_with(&["/?[2J", "?[H"]);
}

/// A restore of one set leaves names that lead nowhere, and a faulty writer can leave some that do not decode.
#[test]
fn a_name_that_leads_nowhere_can_be_removed_on_a_mount() {
    let cluster = Cluster::up("--sets 1 --mounts 1");
    let (dir, vandal) = (make(&cluster, "dir/"), Vandal::new(&cluster));
    let path = |name: &str| cluster.path(0, &format!("dir/{name}"));
    vandal.point(dir, "file", None, Some(InodeId::new(7, SetId(0), false)));
    vandal.point(dir, "subdirectory", None, Some(InodeId::new(8, SetId(0), true)));
    vandal.point(dir, "undecodable", None, Some(InodeId::VOLUME));
    for name in ["file", "subdirectory", "undecodable"] {
        let errors = [path(name).metadata().err(), fs::remove_dir(path("undecodable/below")).err()];
        let is_honest = |error: &_| matches!(error, Some(libc::EIO | libc::ESTALE));
        assert!(errors.iter().all(|it| is_honest(&it.as_ref().unwrap().raw_os_error())), "{errors:?}");
    }
    vandal.point(dir, "tree", None, Some(InodeId::new(9, SetId(0), true)));
    for name in ["file/below", "tree/below"] {
        assert_eq!(fs::remove_file(path(name)).unwrap_err().raw_os_error(), Some(libc::ESTALE));
    }
    Ran::new(Command::new("rm").arg("-rf").arg(path("tree"))).succeeded();
    fs::remove_file(path("file")).unwrap();
    ["subdirectory", "undecodable", ""].iter().for_each(|name| fs::remove_dir(path(name)).unwrap());
    assert_eq!(report(&cluster, "")["clean"], true);
}

#[test]
#[ignore = "known issue: partial-restore"]
fn a_file_outlasts_a_name_that_it_did_not_count() {
    let cluster = Cluster::up("--sets 1 --mounts 1");
    let (file, vandal) = (make(&cluster, "new"), Vandal::new(&cluster));
    vandal.point(InodeId::ROOT, "old", None, Some(file));
    fs::remove_file(cluster.path(0, "old")).unwrap();
    let links = cluster.path(0, "new").metadata().map(|it| it.nlink());
    assert!(matches!(links, Ok(1)), "a file that has a name is being deleted: {links:?}");
}

#[test]
#[ignore = "known issue: partial-restore"]
fn a_directory_is_left_with_one_name_once_link_counts_are_raised() {
    let cluster = Cluster::up("--sets 1 --mounts 1");
    let ([inbox, dir], vandal) = (["inbox/", "new/"].map(|name| make(&cluster, name)), Vandal::new(&cluster));
    vandal.point(inbox, "old", None, Some(dir));
    cluster.tool("fsck --raise-link-counts");
    assert!(!cluster.path(0, "inbox/old").exists(), "a second name leads to a live directory");
}

/// A restore of one set brings back the old name of a file that has been moved, and that lives on another set.
#[test]
fn a_file_outlasts_a_name_that_it_did_not_count_once_its_count_is_raised() {
    let cluster = Cluster::up("--sets 1 --mounts 1");
    let (file, vandal) = (make(&cluster, "new"), Vandal::new(&cluster));
    let links = || cluster.path(0, "new").metadata().unwrap().nlink();
    vandal.point(InodeId::ROOT, "old", None, Some(file));
    cluster.tool("fsck").failed_with(&["counts 1 links, but has 2", "--raise-link-counts"]);
    assert_eq!(links(), 1);
    assert_eq!(report(&cluster, "--raise-link-counts")["clean"], true);
    assert_eq!(links(), 2);
    fs::remove_file(cluster.path(0, "old")).unwrap();
    assert_eq!(links(), 1);
    assert_eq!(report(&cluster, "")["clean"], true);
}

#[test]
fn every_planted_fault_is_reported_and_nothing_else() {
    let cluster = Cluster::up("--mounts 1");
    let names =
        ["orphan", "extra", "outer/", "outer/inner/", "stray/", "home/", "intended", "leaked/", "sound"];
    let [orphan, extra, outer, inner, stray, home, intended, leaked, _] =
        names.map(|name| make(&cluster, name));
    assert_eq!(report(&cluster, "")["files"], 4);

    // The servers cannot tidy up a transaction that involves a set which does not exist.
    let (vandal, nowhere) = (Vandal::new(&cluster), InodeId::new(1, SetId(99), false));
    vandal.point(InodeId::ROOT, "orphan", Some(orphan), None);
    vandal.edit(extra, Link);
    vandal.point(InodeId::ROOT, "outer", Some(outer), None);
    vandal.point(inner, "outer", None, Some(outer));
    vandal.edit(stray, Move(home));
    vandal.point(home, "dangling", None, Some(nowhere));
    vandal.intend_to_link(intended, nowhere);
    vandal.point(InodeId::ROOT, "leaked", Some(leaked), None);
    vandal.vote(leaked, Unlink.into(), leaked, Some(vec![nowhere]));

    let report = report(&cluster, "--wait 15");
    let problems = report["problems"].as_array().unwrap().iter();
    let mut found: Vec<_> = problems
        .map(|one| (one["kind"].as_str().unwrap(), InodeId(one["inode"].as_u64().unwrap())))
        .collect();
    let mut planted = [
        ("orphan", orphan),
        ("wrong-link-count", extra),
        ("loop", outer),
        ("loop", inner),
        ("wrong-parent", stray),
        ("dangling-name", home),
        ("leftover-intent", intended),
        ("leftover-commit", leaked),
        ("leaked-space", leaked),
    ];
    found.sort();
    planted.sort();
    assert_eq!(found, planted);
    cluster.tool("fsck --wait 0").failed_with(&["(/extra) counts 2 links, but has 1", "not clean"]);
}

#[test]
fn what_is_on_its_way_out_is_waited_for_and_an_open_file_is_no_leak() {
    let cluster = Cluster::up("--sets 1 --mounts 1");
    let [file, _, _] = ["file", "open", "deleted"].map(|name| make(&cluster, name));
    let _open = File::open(cluster.path(0, "open")).unwrap();
    ["open", "deleted"].iter().for_each(|name| fs::remove_file(cluster.path(0, name)).unwrap());
    Vandal::new(&cluster).intend_to_link(file, InodeId::ROOT);

    let report = report(&cluster, "");
    assert_eq!((&report["clean"], &report["files"]), (&true.into(), &1.into()), "{report}");
    assert!(report["open_without_name"].as_u64().unwrap() >= 1);

    cluster.kill([Node::Server(3)]);
    cluster.tool("fsck").failed_with(&["needs every server", "server 3"]);
}

#[test]
fn renames_under_way_are_no_fault_and_hide_none() {
    let cluster = Cluster::up("--mounts 1");
    let [_, _, _, extra, surplus] =
        ["a/", "b/", "a/moved/", "a/extra", "a/surplus"].map(|name| make(&cluster, name));
    let (ended, [here, there]) =
        (AtomicBool::new(false), ["a/moved", "b/moved"].map(|to| cluster.path(0, to)));
    let (sound, left_behind, faulty) = thread::scope(|scope| {
        scope.spawn(|| {
            while !ended.load(Ordering::Relaxed) {
                fs::rename(&here, &there).and_then(|()| fs::rename(&there, &here)).unwrap();
            }
        });
        let checks = scope.spawn(|| {
            let sound = cluster.tool("fsck");
            // A client that vanishes leaves its last log entry prepared, until the servers settle it.
            Vandal::new(&cluster).edit(surplus, Link);
            let left_behind = cluster.tool("fsck --wait 15");
            let vandal = Vandal::new(&cluster);
            vandal.edit(surplus, Unlink);
            vandal.edit(extra, Link);
            (sound, left_behind, cluster.tool("fsck --wait 2"))
        });
        let checks = checks.join();
        ended.store(true, Ordering::Relaxed);
        checks.unwrap()
    });
    sound.succeeded();
    left_behind.failed_with(&["(/a/surplus) counts 2 links"]);
    faulty.failed_with(&["(/a/extra) counts 2 links"]);
}
