//! A store keeps what its peers have no trace of, and stops believing them if that is too much.

use sixfold_protocol::entry::ReplicaState;
use sixfold_protocol::message::{InodeRequest, Request};
use sixfold_protocol::metadata::Metadata;
use sixfold_protocol::query::{Answer, Inspected, Query};
use sixfold_protocol::{BootId, InodeId, SetId, Version};

use crate::rig::{PEERS_BOOT, Rig, entry};

const WRITER: u64 = 1;

/// Commits a log entry on a new inode, and has all five peers answer that they have never heard of that inode.
fn be_contradicted(rig: &mut Rig, number: u64, voter: Option<BootId>) {
    let (inode, entry) = (InodeId::new(number, SetId(0), true), entry(Version::ZERO, None));
    rig.send(
        WRITER,
        Request::Inode(inode, InodeRequest::Append { committed: entry.version, entry: entry.into() }),
    );
    rig.send(WRITER, Request::Inode(inode, InodeRequest::CatchUp));
    let nothing = Inspected {
        replica_state: ReplicaState::default(),
        voter,
        metadata: Metadata::initial(inode),
        recovery_entry_metadata: None,
        referenced: false,
        absent: Vec::new(),
        given_up: Vec::new(),
    };
    for peer in 1..=5 {
        rig.answer(peer, |query| {
            (*query == Query::Inspect(vec![inode])).then(|| Answer::Inspected(vec![nothing.clone()]))
        });
    }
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
