//! A store keeps what its peers have no trace of, and stops believing them if that is too much.

use sixfold_protocol::entry::{LogEntry, ReplicaState};
use sixfold_protocol::message::{InodeRequest, Request};
use sixfold_protocol::metadata::Metadata;
use sixfold_protocol::query::Query;
use sixfold_protocol::timing::REPAIR_RETRY_AFTER;
use sixfold_protocol::{BootId, InodeId, SetId, Version};

use crate::rig::{INODE, PEERS_BOOT, Rig, entry, granted, lock, recovery_entry};

const WRITER: u64 = 1;

/// Commits a log entry on a new inode, and has all five peers answer that they have never heard of that inode.
fn be_contradicted(rig: &mut Rig, number: u64, voter: Option<BootId>) {
    let (inode, entry) = (InodeId::new(number, SetId(0), true), entry(Version::ZERO, None));
    rig.send(
        WRITER,
        Request::Inode(inode, InodeRequest::Append { committed: entry.version, entry: entry.into() }),
    );
    rig.send(WRITER, Request::Inode(inode, InodeRequest::CatchUp));
    (1..=5).for_each(|peer| rig.show(peer, inode, ReplicaState::default(), voter));
}

fn rig() -> Rig {
    let mut rig = Rig::new();
    rig.hello(WRITER, WRITER);
    rig
}

#[test]
fn an_intact_store_quarantines_a_thousand_inodes_at_most_and_erases_none() {
    let mut rig = rig();
    (1..=1005).for_each(|number| be_contradicted(&mut rig, number, Some(PEERS_BOOT)));
    let health = rig.server.health();
    assert_eq!((health.quarantined, health.inodes), (1000, 1005));
}

#[test]
fn peers_that_do_not_vote_or_have_restarted_unchecked_are_no_evidence() {
    let mut rig = rig();
    be_contradicted(&mut rig, 1, None);
    be_contradicted(&mut rig, 2, Some(BootId(PEERS_BOOT.0 + 1)));
    let health = rig.server.health();
    assert_eq!((health.quarantined, health.inodes), (0, 2));
}

#[test]
fn a_copy_in_quarantine_is_overwritten_only_once_the_peers_have_committed_something() {
    let (mut rig, inode) = (rig(), InodeId::new(1, SetId(0), true));
    be_contradicted(&mut rig, 1, Some(PEERS_BOOT));
    let last = Version { seq: 2, ..Version::ZERO };
    for (committed, is_repaired) in [(Version::ZERO, false), (last, true)] {
        rig.asked.clear();
        rig.send(WRITER, Request::Inode(inode, InodeRequest::CatchUp));
        let theirs = ReplicaState { committed, last, ..ReplicaState::default() };
        (1..=4).for_each(|peer| rig.show(peer, inode, theirs, Some(PEERS_BOOT)));
        assert_eq!(rig.asked.iter().any(|(.., query)| matches!(query, Query::Copy(..))), is_repaired);
        assert_eq!(rig.server.health().quarantined, (!is_repaired).into());
        rig.pass(REPAIR_RETRY_AFTER);
    }
}

/// A server that has prepared a recovery entry in epoch 9, with this metadata.
fn rig_with_prepared(metadata: Metadata) -> Rig {
    let mut rig = rig();
    let mut entry = recovery_entry(granted(&rig.send(WRITER, lock(WRITER))));
    entry.change.metadata = metadata;
    let entry = LogEntry { version: Version { epoch: 9, ..entry.version }, ..entry }.into();
    rig.send(WRITER, Request::Inode(INODE, InodeRequest::Append { committed: Version::ZERO, entry }));
    rig
}

#[test]
fn a_deletion_that_is_decided_replaces_a_stale_copy_of_a_higher_version() {
    let mut rig = rig_with_prepared(Metadata::initial(INODE));
    rig.send(WRITER, Request::Inode(INODE, InodeRequest::CatchUp));
    let last = Version { epoch: 2, seq: 1, ..Version::ZERO };
    let theirs = ReplicaState { last, recovery_entry: true, promised: 2, ..ReplicaState::default() };
    (1..=4).for_each(|peer| rig.show_with(peer, INODE, theirs, Some(PEERS_BOOT), Metadata::deleted()));
    assert_eq!(rig.server.stats().replica.store.held.tombstones, 1);
}

#[test]
fn a_prepared_deletion_stays_out_of_quarantine_whatever_a_stale_copy_has_committed() {
    let mut rig = rig_with_prepared(Metadata::deleted());
    rig.send(WRITER, Request::Inode(INODE, InodeRequest::Committed(Version { seq: 1, ..Version::ZERO })));
    rig.send(WRITER, Request::Inode(INODE, InodeRequest::CatchUp));
    (1..=4).for_each(|peer| rig.show(peer, INODE, ReplicaState::default(), Some(PEERS_BOOT)));
    assert_eq!(rig.server.health().quarantined, 0);
}
