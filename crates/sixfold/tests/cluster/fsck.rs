//! `fsck` passes a sound volume, and finds each kind of fault that is planted in one.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::os::unix::fs::{MetadataExt, PermissionsExt};
use std::process::Command;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread;

use serde_json::Value;
use sixfold_cluster::{Connection, Options};
use sixfold_fs::inode::{self, Decider, Intent, Kind};
use sixfold_fs::item::DirEntry;
use sixfold_fs::ops::{Edit, Link, Move, Repoint, SetAttrs, SetName, Unlink, Vote};
use sixfold_fs::pointer::Pointer;
use sixfold_protocol::access::Role;
use sixfold_protocol::query::{Answer, Query};
use sixfold_protocol::{InodeId, OpId, ServerId, SetId, Version, WallTime};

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
        self.vote(inode, Link::default().into(), decider, None);
    }

    /// Whether a server has not even a tombstone of an inode.
    pub(crate) fn finds_no_trace(&self, server: ServerId, inode: InodeId) -> bool {
        let client = self.0.client().clone();
        let answer = self.0.block_on(async move { client.ask(server, Query::Inspect(vec![inode])).await });
        matches!(answer, Ok(Answer::Inspected(copies)) if copies[0].replica_state.last == Version::ZERO)
    }

    fn vote(&self, inode: InodeId, edit: Edit, decider: InodeId, decides: Option<Vec<InodeId>>) {
        let deciders = vec![Decider { inode: decider, role: inode::Role::Directory, seen: u64::MAX }];
        let intent = Intent {
            tx: self.tx(),
            slot: 0,
            rank: 0,
            deciders,
            edits: vec![edit],
            time: WallTime(0),
            mtime: None,
            patience_ms: 0,
            laid_at: None,
            host: None,
        };
        let (client, vote) = (self.0.client().clone(), Vote { decides, ..Vote::new(intent) });
        assert_eq!(self.0.block_on(async move { client.apply(inode, vote).await }), Ok(()));
    }

    fn edit(&self, inode: InodeId, edit: impl Into<Edit>) {
        self.vote(inode, edit.into(), inode, Some(Vec::new()));
    }

    fn entry(&self, dir: InodeId, name: &'static str) -> Option<DirEntry> {
        let client = self.0.client().clone();
        self.0.block_on(async move { client.entry(dir, &name.into()).await }).unwrap()
    }

    /// Points a name elsewhere. The entry that it makes is of a link that the inode has never heard of.
    fn point(&self, dir: InodeId, name: &'static str, from: Option<InodeId>, to: Option<InodeId>) {
        let entry = |inode: InodeId| {
            DirEntry::new(inode, if inode.is_directory() { Kind::Directory } else { Kind::File })
        };
        let present = self.entry(dir, name);
        assert_eq!(present.map(|entry| entry.inode), from);
        self.edit(dir, SetName { name: name.into(), from: present, to: to.map(entry) });
    }

    /// Renames in the top directory, and puts the old entry back as a restore would.
    fn half_undo_rename(&self, cluster: &Cluster, from: &'static str, to: &str) {
        let entry = self.entry(InodeId::ROOT, from);
        fs::rename(cluster.path(0, from), cluster.path(0, to)).unwrap();
        self.edit(InodeId::ROOT, SetName { name: from.into(), from: None, to: entry });
    }

    /// Moves a directory from the top into one that is inside it.
    fn make_loop(&self, name: &'static str, dir: InodeId) {
        let entry = self.entry(InodeId::ROOT, name).unwrap();
        let [from, to] = [InodeId::ROOT, dir].map(|dir| Pointer::to(dir, &name.into(), entry));
        self.point(InodeId::ROOT, name, Some(entry.inode), None);
        self.edit(dir, SetName { name: name.into(), from: None, to: Some(entry) });
        self.edit(entry.inode, Repoint { from: Some(from), to, adds_link: false });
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
#[ignore = "known issue: unremovable-names"]
fn a_hidden_caller_can_remove_a_name_that_leads_nowhere() {
    let cluster = Cluster::up("--sets 1 --mounts 1");
    Vandal::new(&cluster).point(InodeId::ROOT, "file", None, Some(InodeId::new(7, SetId(0), false)));
    crate::posix::hidden_callers::hide_own_calls();
    fs::remove_file(cluster.path(0, "file")).expect("a removal");
}

#[test]
fn a_file_outlasts_a_name_that_it_did_not_count() {
    let cluster = Cluster::up("--sets 1 --mounts 1");
    let (file, vandal) = (make(&cluster, "new"), Vandal::new(&cluster));
    vandal.point(InodeId::ROOT, "old", None, Some(file));
    fs::remove_file(cluster.path(0, "old")).unwrap();
    let links = cluster.path(0, "new").metadata().map(|it| it.nlink());
    assert!(matches!(links, Ok(1)), "a file that has a name is being deleted: {links:?}");
}

#[test]
fn a_name_from_before_a_rename_cannot_be_renamed_and_is_removed_or_replaced_without_its_file() {
    let cluster = Cluster::up("--sets 1 --mounts 1");
    let (vandal, path) = (Vandal::new(&cluster), |name| cluster.path(0, name));
    for (old, new) in [("removed", "one"), ("replaced", "other")] {
        make(&cluster, old);
        vandal.half_undo_rename(&cluster, old, new);
    }
    assert_eq!(fs::rename(path("removed"), path("fork")).unwrap_err().raw_os_error(), Some(libc::ESTALE));
    fs::remove_file(path("removed")).unwrap();
    make(&cluster, "draft");
    fs::rename(path("draft"), path("replaced")).unwrap();
    assert_eq!(["one", "other"].map(|name| path(name).metadata().unwrap().nlink()), [1, 1]);
    let report = report(&cluster, "");
    assert_eq!((&report["clean"], &report["files"]), (&true.into(), &3.into()), "{report}");
}

#[test]
fn a_directory_is_left_with_one_name_once_link_counts_are_raised() {
    let cluster = Cluster::up("--sets 1 --mounts 1");
    let ([inbox, dir], vandal) = (["inbox/", "new/"].map(|name| make(&cluster, name)), Vandal::new(&cluster));
    vandal.point(inbox, "old", None, Some(dir));
    cluster.tool("fsck --raise-link-counts");
    assert!(!cluster.path(0, "inbox/old").exists(), "a second name leads to a live directory");
}

/// The path of each file below the top of the volume, with what it holds.
fn files_below(cluster: &Cluster, dir: &str) -> BTreeMap<String, String> {
    let mut files = BTreeMap::new();
    for entry in fs::read_dir(cluster.path(0, dir)).unwrap().map(Result::unwrap) {
        let path = format!("{dir}{}", entry.file_name().to_string_lossy());
        match entry.file_type().unwrap().is_dir() {
            true => files.extend(files_below(cluster, &format!("{path}/"))),
            false => _ = files.insert(path, fs::read_to_string(entry.path()).unwrap()),
        }
    }
    files
}

#[test]
fn a_repair_leaves_each_directory_one_name_and_every_file_within_reach() {
    let cluster = Cluster::up("--mounts 1");
    let dirs = ["inbox/", "twice/", "twice/below/", "stray/", "lost/", "lost/back/", "ring/", "ring/link/"];
    let [inbox, twice, below, stray, lost, back, ring, link] = dirs.map(|name| make(&cluster, name));
    dirs.iter().for_each(|dir| _ = make(&cluster, &format!("{dir}file")));
    let (orphan, vandal) = (make(&cluster, "orphan"), Vandal::new(&cluster));
    vandal.point(inbox, "old", None, Some(twice));
    vandal.point(below, "above", None, Some(twice));
    vandal.edit(stray, Move(inbox));
    // A directory keeps the name that it lists, although that is out of reach.
    vandal.point(InodeId::ROOT, "lost", Some(lost), None);
    vandal.point(inbox, "back", None, Some(back));
    vandal.point(InodeId::ROOT, "ring", Some(ring), None);
    vandal.point(link, "ring", None, Some(ring));
    vandal.edit(ring, Move(link));
    vandal.point(InodeId::ROOT, "orphan", Some(orphan), None);
    vandal.edit(orphan, Link::default());

    assert_eq!(report(&cluster, "--repair")["clean"], true);
    let (first, second) = if ring < link { ("ring/", "link/") } else { ("ring/link/", "ring/") };
    let other = if ring < link { "ring/link/" } else { "ring/" };
    let expected = [
        ("inbox/file".into(), "inbox/file".into()),
        (format!("lost+found/{lost}/back/file"), "lost/back/file".into()),
        ("twice/file".into(), "twice/file".into()),
        ("twice/below/file".into(), "twice/below/file".into()),
        ("stray/file".into(), "stray/file".into()),
        (format!("lost+found/{lost}/file"), "lost/file".into()),
        (format!("lost+found/{}/file", ring.min(link)), format!("{first}file")),
        (format!("lost+found/{}/{second}file", ring.min(link)), format!("{other}file")),
        (format!("lost+found/{orphan}"), "orphan".into()),
        (format!("lost+found/{orphan}.2"), "orphan".into()),
    ];
    assert_eq!(files_below(&cluster, ""), expected.into());
    assert_eq!(cluster.path(0, "lost+found").metadata().unwrap().mode() & 0o777, 0o700);
    fs::remove_dir_all(cluster.path(0, "lost+found")).unwrap();
    let report = report(&cluster, "");
    assert_eq!((&report["clean"], &report["files"]), (&true.into(), &4.into()), "{report}");
}

/// The right folders can turn up after a salvage, and bring back the names that a repair has had to replace.
#[test]
fn a_name_that_turns_up_replaces_the_one_in_lost_and_found() {
    let cluster = Cluster::up("--sets 1 --mounts 1");
    let [show, shot, take, _] =
        ["show/", "show/shot/", "show/shot/take/", "show/shot/take/file"].map(|name| make(&cluster, name));
    let vandal = Vandal::new(&cluster);
    vandal.point(show, "shot", Some(shot), None);
    vandal.point(shot, "take", Some(take), None);
    assert_eq!(report(&cluster, "--repair")["clean"], true);
    vandal.point(show, "shot", None, Some(shot));
    vandal.point(shot, "take", None, Some(take));
    assert_eq!(report(&cluster, "--repair")["clean"], true);
    assert_eq!(Vec::from_iter(files_below(&cluster, "").into_keys()), ["show/shot/take/file"]);
}

#[test]
fn a_repair_takes_nothing_out_of_a_private_directory_that_is_lost() {
    let cluster = Cluster::up("--sets 1 --mounts 1");
    let [private, deal, pay, _] = ["private/", "private/deal/", "private/deal/pay/", "private/deal/pay/file"]
        .map(|name| make(&cluster, name));
    fs::set_permissions(cluster.path(0, "private"), std::os::unix::fs::PermissionsExt::from_mode(0o700))
        .unwrap();
    let vandal = Vandal::new(&cluster);
    vandal.point(InodeId::ROOT, "private", Some(private), None);
    vandal.point(InodeId::ROOT, "deal", None, Some(deal));
    vandal.point(InodeId::ROOT, "pay", None, Some(pay));
    assert_eq!(report(&cluster, "--repair")["clean"], true);
    let paths = Vec::from_iter(files_below(&cluster, "").into_keys());
    assert_eq!(paths, [format!("lost+found/{private}/deal/pay/file")]);
}

/// A directory was moved out of another, which was then removed. That one has come back, with its entry.
#[test]
fn a_repair_hides_nothing_in_a_lost_directory_however_private_that_is() {
    let cluster = Cluster::up("--sets 1 --mounts 1");
    let vandal = Vandal::new(&cluster);
    for (top, modes) in [("a", [0o770, 0o770]), ("b", [0o700, 0o700]), ("c", [0o700, 0o770])] {
        let [dir, old, ..] = ["/", "/old/", "/old/shot/", "/old/shot/file", "/new/"]
            .map(|name| make(&cluster, &format!("{top}{name}")));
        let path = |name| cluster.path(0, &format!("{top}/{name}"));
        for (name, mode) in ["old", "new"].into_iter().zip(modes) {
            fs::set_permissions(path(name), PermissionsExt::from_mode(mode)).unwrap();
        }
        let entry = vandal.entry(old, "shot");
        fs::rename(path("old/shot"), path("new/shot")).unwrap();
        vandal.edit(old, SetName { name: "shot".into(), from: None, to: entry });
        vandal.point(dir, "old", Some(old), None);
    }
    assert_eq!(report(&cluster, "--repair")["clean"], true);
    let stays = ["a", "b", "c"].map(|top| cluster.path(0, &format!("{top}/new/shot/file")).exists());
    assert_eq!(stays, [true; 3]);
}

#[test]
fn a_second_repair_passes_over_the_names_that_the_first_has_made() {
    let cluster = Cluster::up("--sets 1 --mounts 1");
    let (file, vandal) = (make(&cluster, "file"), Vandal::new(&cluster));
    vandal.edit(file, Link::default());
    assert_eq!(report(&cluster, "--repair")["clean"], true);
    vandal.point(InodeId::ROOT, "file", Some(file), None);
    assert_eq!(report(&cluster, "--repair")["clean"], true);
}

#[test]
fn a_file_that_has_lost_one_of_its_names_can_be_deleted_after_a_repair() {
    let cluster = Cluster::up("--sets 1 --mounts 1");
    let (file, vandal) = (make(&cluster, "file"), Vandal::new(&cluster));
    vandal.edit(file, Link::default());
    assert_eq!(report(&cluster, "--repair")["clean"], true);
    for name in ["file", &format!("lost+found/{file}.2")] {
        fs::remove_file(cluster.path(0, name)).unwrap();
    }
    let report = report(&cluster, "");
    assert_eq!((&report["clean"], &report["files"]), (&true.into(), &0.into()), "{report}");
}

#[test]
fn an_orphan_is_not_put_where_others_can_see_it_nor_while_it_may_have_a_name() {
    let cluster = Cluster::up("--sets 1 --mounts 1");
    let [open, dir, file] = ["lost+found/", "dir/", "dir/file"].map(|name| make(&cluster, name));
    let (vandal, found) = (Vandal::new(&cluster), cluster.path(0, &format!("lost+found/{file}")));
    cluster.tool("fsck").succeeded();
    vandal.point(dir, "undecodable", None, Some(InodeId::VOLUME));
    fs::set_permissions(cluster.path(0, "lost+found"), PermissionsExt::from_mode(0o700)).unwrap();
    let give_to_root = SetAttrs { uid: Some(0), ..SetAttrs::default() };
    let client = vandal.0.client().clone();
    vandal.0.block_on(async move { client.apply(open, give_to_root).await }).unwrap();
    cluster.tool("fsck --repair --wait 0").failed_with(&["cannot be listed"]);
    assert!(!found.exists());

    fs::remove_dir(cluster.path(0, "dir/undecodable")).unwrap();
    vandal.point(dir, "file", Some(file), None);
    fs::set_permissions(cluster.path(0, "lost+found"), PermissionsExt::from_mode(0o755)).unwrap();
    cluster.tool("fsck --repair").succeeded();
    assert!(!found.exists());
    let other = cluster.path(0, "lost+found.2");
    assert_eq!(other.metadata().map(|it| (it.uid(), it.mode() & 0o777)).unwrap(), (0, 0o700));
    assert!(other.join(file.to_string()).exists());
}

#[test]
fn a_repair_replaces_a_lost_and_found_that_leads_nowhere() {
    let cluster = Cluster::up("--sets 1 --mounts 1");
    let (file, vandal) = (make(&cluster, "file"), Vandal::new(&cluster));
    vandal.point(InodeId::ROOT, "lost+found", None, Some(InodeId::new(8, SetId(0), true)));
    vandal.point(InodeId::ROOT, "file", Some(file), None);
    assert_eq!(report(&cluster, "--repair")["clean"], true);
    assert_eq!(files_below(&cluster, ""), [(format!("lost+found/{file}"), "file".into())].into());
}

/// A name that is moving can show twice in a pass, or not at all.
#[test]
fn a_repair_mends_what_is_wrong_and_nothing_else_while_names_move() {
    let cluster = Cluster::up("--mounts 1");
    let [file, ..] = ["new", "a/", "b/", "a/file", "a/dir/"].map(|name| make(&cluster, name));
    Vandal::new(&cluster).point(InodeId::ROOT, "old", None, Some(file));
    cluster.tool("fsck").failed_with(&["counts 1 links, but has 2"]);
    let repairs = thread::scope(|scope| {
        let repairs = scope.spawn(|| [(); 5].map(|()| cluster.tool("fsck --repair")));
        while !repairs.is_finished() {
            for (from, to) in
                [("a/file", "b/file"), ("a/dir", "b/dir"), ("b/file", "a/file"), ("b/dir", "a/dir")]
            {
                fs::rename(cluster.path(0, from), cluster.path(0, to)).unwrap();
            }
        }
        repairs.join().unwrap()
    });
    let count_steps = |repair: Ran| {
        let steps = String::from_utf8_lossy(&repair.output.stderr).matches("sixfold: inode").count();
        repair.succeeded();
        steps
    };
    assert_eq!(repairs.map(count_steps), [1, 0, 0, 0, 0]);
    assert_eq!(cluster.path(0, "new").metadata().unwrap().nlink(), 2);
    assert_eq!(Vec::from_iter(files_below(&cluster, "").into_keys()), ["a/file", "new", "old"]);
}

/// A restore of one set brings back the old name of a file that has been moved, and that lives on another set.
#[test]
fn a_file_outlasts_a_name_that_it_did_not_count_once_its_count_is_raised() {
    let cluster = Cluster::up("--sets 1 --mounts 1");
    let (file, vandal) = (make(&cluster, "new"), Vandal::new(&cluster));
    let links = || cluster.path(0, "new").metadata().unwrap().nlink();
    vandal.point(InodeId::ROOT, "old", None, Some(file));
    cluster.tool("fsck").failed_with(&["counts 1 links, but has 2", "--repair"]);
    assert_eq!(links(), 1);
    assert_eq!(report(&cluster, "--repair")["clean"], true);
    assert_eq!(links(), 2);
    fs::remove_file(cluster.path(0, "old")).unwrap();
    assert_eq!(links(), 1);
    assert_eq!(report(&cluster, "")["clean"], true);
}

#[test]
fn every_planted_fault_is_reported_and_nothing_else() {
    let cluster = Cluster::up("--mounts 1");
    let names = [
        "orphan",
        "extra",
        "outer/",
        "outer/inner/",
        "stray/",
        "home/",
        "intended",
        "leaked/",
        "old",
        "sound",
    ];
    let [orphan, extra, outer, inner, stray, home, intended, leaked, moved, _] =
        names.map(|name| make(&cluster, name));
    assert_eq!(report(&cluster, "")["files"], 5);

    // The servers cannot tidy up a transaction that involves a set which does not exist.
    let (vandal, nowhere) = (Vandal::new(&cluster), InodeId::new(1, SetId(99), false));
    vandal.point(InodeId::ROOT, "orphan", Some(orphan), None);
    vandal.edit(extra, Link::default());
    vandal.make_loop("outer", inner);
    vandal.half_undo_rename(&cluster, "old", "new");
    vandal.edit(stray, Move(home));
    vandal.point(home, "dangling", None, Some(nowhere));
    vandal.intend_to_link(intended, nowhere);
    let stamp = vandal.entry(InodeId::ROOT, "leaked").map(|entry| entry.stamp);
    vandal.point(InodeId::ROOT, "leaked", Some(leaked), None);
    vandal.vote(leaked, Unlink { stamp, dir: None }.into(), leaked, Some(vec![nowhere]));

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
        ("stale-name", moved),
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
            Vandal::new(&cluster).edit(surplus, Link::default());
            let left_behind = cluster.tool("fsck --wait 15");
            let vandal = Vandal::new(&cluster);
            vandal.edit(surplus, Unlink::default());
            vandal.edit(extra, Link::default());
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

#[test]
fn a_snapshot_keeps_the_faults_that_the_tree_had() {
    let cluster = Cluster::up("--sets 1 --mounts 1");
    let ([file, dir], vandal) = (["file", "dir/"].map(|name| make(&cluster, name)), Vandal::new(&cluster));
    cluster.tool("snapshot create sound").succeeded();
    vandal.point(dir, "twin", None, Some(file));
    vandal.point(dir, "self", None, Some(dir));
    vandal.point(dir, "nothing", None, Some(InodeId::new(1 << 41, SetId(0), false)));
    cluster.tool("snapshot create hurt").succeeded();
    assert_eq!(report(&cluster, "--snapshot sound")["clean"], true);
    cluster.tool("fsck --snapshot hurt").failed_with(&["wrong-link-count", "wrong-parent", "dangling-name"]);
}
