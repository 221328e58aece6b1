//! Writers may be waiting for a laggard to be their fifth server, so it waits for no peer that it
//! can do without.

use sixfold_protocol::entry::ReplicaState;
use sixfold_protocol::item::Page;
use sixfold_protocol::message::{Data, InodeRequest, Request, Want};
use sixfold_protocol::query::{Answer, Query};
use sixfold_protocol::{ServerId, TermId, Version};

use crate::rig::{INODE, PEERS_BOOT, Rig, answers, recovery_entry};

const HOLDER: u64 = 1;
const MISSED: Version = Version { epoch: 0, seq: 1, term: TermId(1) };

fn at(version: Version) -> ReplicaState {
    ReplicaState { committed: version, last: version, ..ReplicaState::default() }
}

fn holding_recovery_entry() -> ReplicaState {
    ReplicaState {
        last: recovery_entry(None).version,
        recovery_entry: true,
        promised: 1,
        ..ReplicaState::default()
    }
}

/// Tells the server to catch up, and has these peers say where they stand, in this order.
fn prompt(rig: &mut Rig, peers: &[(u16, ReplicaState)]) {
    rig.hello(HOLDER, HOLDER);
    rig.send(HOLDER, Request::Inode(INODE, InodeRequest::CatchUp));
    for &(peer, replica_state) in peers {
        rig.show(peer, INODE, replica_state, Some(PEERS_BOOT));
    }
}

/// Answers every request for the recovery entry, and for the contents of an inode that is empty.
fn supply(rig: &mut Rig) {
    let supplied = |query: &Query| match query {
        Query::RecoveryEntry(_) => Some(Answer::RecoveryEntry(recovery_entry(None).into())),
        Query::Copy(_, at, Want::Items(keys)) => {
            Some(Answer::Copied(*at, Data::Items(Page { items: Vec::new(), end: keys.end.clone() })))
        }
        Query::Copy(_, at, _) => Some(Answer::Copied(*at, Data::Extents(Vec::new(), u64::MAX))),
        _ => None,
    };
    while let Some(&(peer, ..)) = rig.asked.iter().find(|(.., query)| supplied(query).is_some()) {
        rig.answer(peer.0, supplied);
    }
}

fn synced_replica_state(rig: &mut Rig) -> ReplicaState {
    rig.sync();
    let replies = rig.send(HOLDER, Request::Query(0, Query::Inspect(vec![INODE])));
    let [Answer::Inspected(copies)] = &answers(replies)[..] else { panic!("no answer") };
    copies[0].replica_state
}

#[test]
fn a_repair_goes_on_once_four_peers_agree() {
    let mut rig = Rig::new();
    prompt(&mut rig, &[1, 2, 3, 4].map(|peer| (peer, at(MISSED))));
    supply(&mut rig);
    assert_eq!(synced_replica_state(&mut rig), at(MISSED));
}

#[test]
fn a_repair_waits_for_a_fifth_peer_that_may_have_the_fourth_copy() {
    let (mut rig, held) = (Rig::new(), holding_recovery_entry());
    prompt(&mut rig, &[(1, at(Version::ZERO)), (2, held), (3, held), (4, held), (5, held)]);
    supply(&mut rig);
    assert_eq!(synced_replica_state(&mut rig).committed, held.last);
}

#[test]
fn a_repair_does_not_wait_for_a_peer_that_has_just_restarted() {
    let mut rig = Rig::with_starting_peers([ServerId(5)]);
    // A log entry is on its way, so the other four do not agree.
    let ahead = ReplicaState { last: Version { seq: 2, ..MISSED }, ..at(MISSED) };
    prompt(&mut rig, &[(1, ahead), (2, at(MISSED)), (3, at(MISSED)), (4, at(MISSED))]);
    supply(&mut rig);
    assert_eq!(synced_replica_state(&mut rig), at(MISSED));
}

#[test]
fn a_repaired_inode_counts_as_behind_until_it_is_synced() {
    let mut rig = Rig::new();
    prompt(&mut rig, &[1, 2, 3, 4].map(|peer| (peer, at(MISSED))));
    supply(&mut rig);
    let health = rig.server.health();
    assert_eq!((health.repaired_inodes, health.behind), (1, 1));
    rig.sync();
    assert_eq!(rig.server.health().behind, 0);
}

/// If it did, the server would make itself partial, although the version before the recovery entry may need it.
#[test]
fn a_partial_copy_does_not_show_that_a_recovery_entry_is_committed() {
    let (mut rig, held) = (Rig::new(), holding_recovery_entry());
    let partial = ReplicaState { partial: true, ..at(held.last) };
    prompt(&mut rig, &[(1, partial), (2, held), (3, held), (4, held), (5, held)]);
    assert!(!synced_replica_state(&mut rig).partial);
    supply(&mut rig);
    assert_eq!(synced_replica_state(&mut rig).committed, held.last);
    assert_eq!(rig.server.stats().replica.recovery_entries_learned, 1);
}
