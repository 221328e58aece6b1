//! A client credential may ruin any inode. It "cannot make a server or a mount crash", nor stop the rest of the volume.

use std::fs;
use std::os::unix::fs::MetadataExt;
use std::sync::Arc;
use std::thread;
use std::time::{Duration, Instant};

use sixfold_fs::InodeState;
use sixfold_fs::inode::{Attrs, Kind, Life, TxRecord};
use sixfold_fs::item::DirEntry;
use sixfold_fs::ops::SetAttrs;
use sixfold_protocol::access::Role;
use sixfold_protocol::entry::{Change, LogEntry, Redundancy};
use sixfold_protocol::item::Key;
use sixfold_protocol::message::{Data, InodeReply, InodeRequest, Want};
use sixfold_protocol::{InodeId, OpId, SET_SIZE, SetId, TermId, Version, WallTime, wire};

use crate::peer::{Peer, keep_writing, peak_memory};
use crate::support::{Cluster, Node};

fn file_state() -> InodeState {
    InodeState { life: Life::Alive(Attrs::new(Kind::File, 0o644, WallTime(0))), ..InodeState::default() }
}

#[test]
fn a_false_cached_reply_crashes_no_mount() {
    let cluster = Cluster::up("--sets 1 --mounts 1");
    fs::write(cluster.path(0, "a"), "").unwrap();
    let file = DirEntry::new(InodeId(fs::metadata(cluster.path(0, "a")).unwrap().ino()), Kind::File);
    thread::sleep(Duration::from_secs(1));

    // The directory's reply cache shows the mount's id.
    let writer = Peer::open(&cluster.access(Role::Client));
    let [grant, ..] = writer.acquire(InodeId::ROOT);
    let (at, want) = (grant.replica_state.last, Want::Items(Key::family(Key::REPLY_CACHE)));
    writer.send(0, InodeId::ROOT, [InodeRequest::Fetch { serial: 1, at, want }]);
    let (_, InodeReply::Fetched(_, Some(Data::Items(page)))) = writer.reply() else { panic!("no page") };

    // For each of the mount's next 2,000 operations: `Ok(Output::Ballot(Ballot::Queued(Some(file))))`, in CBOR.
    let answer = [&[0x82, 0, 0x82, 10, 0x81, 0x82, 1, 0x81][..], &wire::encode(&file)].concat();
    let mut replies = vec![0x83, 1, 0, 0x99, 0x07, 0xd0];
    for counter in 0..2000_u16 {
        replies.extend(
            [&[0x82, 0x19][..], &counter.to_be_bytes(), &[0x40 + answer.len() as u8], &answer].concat(),
        );
    }
    let items = page.items.into_iter().map(|(key, _)| (key, Some(replies.clone().into()))).collect();
    writer.commit(InodeId::ROOT, at, Change { metadata: grant.metadata, items, ..Change::default() });
    // Any write makes the home read the reply cache.
    writer.send(0, InodeId::ROOT, [writer.forward(1, SetAttrs::default())]);
    writer.reply();

    let renamed = fs::rename(cluster.path(0, "a"), cluster.path(0, "b"));
    assert!(cluster.pid(Node::Client(0)).is_some(), "the mount has died, and the rename gave {renamed:?}");
}

/// Garbage collection makes a call for each inode that each record names, and must not make them all at once.
#[test]
fn an_inode_with_many_transaction_records_neither_swells_nor_freezes_the_servers() {
    let cluster = Cluster::up("--sets 1 --mounts 1");
    let writer = Peer::open(&cluster.access(Role::Client));
    let record =
        |counter| TxRecord { tx: OpId { client: Default::default(), counter }, others: vec![InodeId(4); 16] };
    let tx_records = (0..6000).map(record).collect();
    let metadata = InodeState { tx_records, ..file_state() }.encode();
    println!("the metadata has {} KiB", metadata.state.len() >> 10);
    writer.commit(
        InodeId::new(1 << 40, SetId(0), false),
        Version::ZERO,
        Change { metadata, ..Change::default() },
    );
    drop(writer);

    let mut harm = Vec::new();
    for when in ["at first", "after a restart"] {
        let (slowest, errors) = keep_writing(&cluster, "file", 25);
        let peaks = Vec::from_iter((0..SET_SIZE).map(|server| peak_memory(&cluster, server)));
        println!("{when}: peaks of {peaks:?} MiB, slowest write {slowest:.1?}, errors {errors:?}");
        harm.push(
            !errors.is_empty() || slowest > Duration::from_secs(5) || peaks.iter().any(|peak| *peak > 200),
        );
        cluster.kill((0..SET_SIZE).map(Node::Server));
        cluster.dev("start --servers").succeeded();
    }
    assert_eq!(harm, [false; 2]);
}

/// A recovery adds each server's fragments to the stripes that it adopts, which would make a message of over 32 MiB.
#[test]
fn a_large_recovery_entry_ends_no_session() {
    let cluster = Cluster::up("--sets 1 --mounts 1");
    let (writer, inode) = (Peer::open(&cluster.access(Role::Client)), InodeId::new(1 << 40, SetId(0), false));
    let entry = LogEntry {
        version: Version { epoch: 1, seq: 1, term: TermId(1) },
        prev: Version::ZERO,
        members: writer.acquire(inode).map(|grant| Some(grant.id)),
        change: Change { metadata: file_state().encode(), ..Change::default() },
        redundancy: Redundancy::Whole([(0, vec![7; 28 << 20].into())].into_iter().collect()),
    };
    let append = InodeRequest::Append { entry: Arc::new(entry), committed: Version::ZERO };
    (0..3).for_each(|server| writer.send(server, inode, [append.clone()]));
    writer.release(inode);
    drop(writer);

    let (slowest, errors) = keep_writing(&cluster, "file", 30);
    let logs = (0..SET_SIZE).map(|server| cluster.log(Node::Server(server))).collect::<String>();
    let lost = logs.matches("lost the session").count();
    let peaks = Vec::from_iter((0..SET_SIZE).map(|server| peak_memory(&cluster, server)));
    println!("{lost} sessions lost, peaks of {peaks:?} MiB, slowest write {slowest:.1?}, errors {errors:?}");
    println!("{:?}", cluster.tool("status").output);
    assert!(lost == 0 && errors.is_empty());
}

/// The walk up from `ruined` meets an inode that does not exist, and must not take that for a race.
#[test]
fn a_directory_with_a_false_parent_stops_no_other_rename() {
    let cluster = Cluster::up("--sets 1 --mounts 1");
    ["ruined", "moved", "one", "other"]
        .iter()
        .for_each(|name| fs::create_dir(cluster.path(0, name)).unwrap());
    fs::write(cluster.path(0, "one/file"), "").unwrap();
    let inode = InodeId(fs::metadata(cluster.path(0, "ruined")).unwrap().ino());
    thread::sleep(Duration::from_secs(1));

    let writer = Peer::open(&cluster.access(Role::Client));
    let [grant, ..] = writer.acquire(inode);
    let mut state = InodeState::decode(inode, &grant.metadata).unwrap();
    let parent = InodeId::new(1 << 40, SetId(0), true);
    state.life = Life::Alive(Attrs { parent, ..state.attrs().unwrap() });
    writer.commit(inode, grant.replica_state.last, Change { metadata: state.encode(), ..Change::default() });
    drop(writer);

    let renames = [("moved", "ruined/moved"), ("one/file", "other/file")].map(|(from, to)| {
        let (from, to) = (cluster.path(0, from), cluster.path(0, to));
        thread::sleep(Duration::from_secs(1));
        thread::spawn(move || println!("{:?}", fs::rename(from, to)))
    });
    let (began, have_ended) = (Instant::now(), || renames.each_ref().map(|rename| rename.is_finished()));
    while have_ended() != [true; 2] && began.elapsed() < Duration::from_secs(30) {
        thread::sleep(Duration::from_millis(100));
    }
    let have_ended = have_ended();
    cluster.kill([Node::Client(0)]);
    assert_eq!(have_ended, [true; 2], "the rename into the ruined directory, and an unrelated one");
}
