//! Garbage collection settles a log entry whose writer has died, whatever a peer that has lost data shows.

use sixfold_protocol::Version;
use sixfold_protocol::entry::ReplicaState;
use sixfold_protocol::message::{InodeRequest, Request};
use sixfold_protocol::query::Query;
use sixfold_protocol::timing::GC_ROUND;

use crate::rig::{INODE, PEERS_BOOT, Rig, entry, granted, lock};

const WRITER: u64 = 1;

#[test]
fn a_prepared_entry_is_settled_though_only_a_peer_that_does_not_vote_has_heard_of_its_commit() {
    let mut rig = Rig::new();
    rig.hello(WRITER, WRITER);
    let entry = entry(Version::ZERO, granted(&rig.send(WRITER, lock(WRITER))));
    let prepared = ReplicaState { last: entry.version, ..ReplicaState::default() };
    let append = InodeRequest::Append { committed: Version::ZERO, entry: entry.into() };
    rig.send(WRITER, Request::Inode(INODE, append));
    rig.sync();

    let is_inspecting = |_| {
        rig.pass(GC_ROUND);
        rig.asked.iter().any(|(.., query)| *query == Query::Inspect(vec![INODE]))
    };
    assert!((0..100).any(is_inspecting));
    assert!(rig.locks_asked.is_empty());
    (1..=4).for_each(|peer| rig.show(peer, INODE, prepared, Some(PEERS_BOOT)));
    rig.show(5, INODE, ReplicaState { committed: prepared.last, ..prepared }, None);
    assert!(rig.locks_asked.contains(&INODE));
}
