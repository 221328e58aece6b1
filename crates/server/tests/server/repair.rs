//! Writers may be waiting for a laggard to be their fifth server, so it waits for no peer that it
//! can do without.

use sixfold_proto::head::Head;
use sixfold_proto::item::Page;
use sixfold_proto::message::{Data, InodeRequest, Request, Want};
use sixfold_proto::query::{Answer, Inspected, Query};
use sixfold_proto::record::Standing;
use sixfold_proto::{ServerId, Stamp, TenureId};

use crate::rig::{INODE, PEERS_BOOT, Rig, answers, barrier};

const HOLDER: u64 = 1;
const MISSED: Stamp = Stamp { epoch: 0, seq: 1, tenure: TenureId(1) };

fn at(stamp: Stamp) -> Standing {
    Standing { saved: stamp, last: stamp, ..Standing::default() }
}

fn holding_barrier() -> Standing {
    Standing { last: barrier(None).stamp, barrier: true, promised: 1, ..Standing::default() }
}

/// Tells the server to catch up, and has these peers say where they stand, in this order.
fn prompt(rig: &mut Rig, peers: &[(u16, Standing)]) {
    rig.hello(HOLDER, HOLDER);
    rig.send(HOLDER, Request::Inode(INODE, InodeRequest::CatchUp));
    for &(peer, standing) in peers {
        let head = Head::initial(INODE);
        let barrier_head = standing.barrier.then(|| head.clone());
        let copy = Inspected {
            voter: Some(PEERS_BOOT),
            standing,
            head,
            barrier_head,
            pinned: false,
            absent: Vec::new(),
            given_up: Vec::new(),
        };
        rig.answer(peer, |query| {
            matches!(query, Query::Inspect(_)).then(|| Answer::Inspected(vec![copy.clone()]))
        });
    }
}

/// Answers every request for the barrier, and for the contents of an inode that is empty.
fn supply(rig: &mut Rig) {
    let supplied = |query: &Query| match query {
        Query::Barrier(_) => Some(Answer::Barrier(barrier(None).into())),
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

fn synced_standing(rig: &mut Rig) -> Standing {
    rig.sync();
    let replies = rig.send(HOLDER, Request::Query(0, Query::Inspect(vec![INODE])));
    let [Answer::Inspected(copies)] = &answers(replies)[..] else { panic!("no answer") };
    copies[0].standing
}

#[test]
fn a_repair_goes_on_once_four_peers_agree() {
    let mut rig = Rig::new();
    prompt(&mut rig, &[1, 2, 3, 4].map(|peer| (peer, at(MISSED))));
    supply(&mut rig);
    assert_eq!(synced_standing(&mut rig), at(MISSED));
}

#[test]
fn a_repair_waits_for_a_fifth_peer_that_may_have_the_fourth_copy() {
    let (mut rig, held) = (Rig::new(), holding_barrier());
    prompt(&mut rig, &[(1, at(Stamp::ZERO)), (2, held), (3, held), (4, held), (5, held)]);
    supply(&mut rig);
    assert_eq!(synced_standing(&mut rig).saved, held.last);
}

#[test]
fn a_repair_does_not_wait_for_a_peer_that_has_just_restarted() {
    let mut rig = Rig::with_starting_peer(Some(ServerId(5)));
    // A record is on its way, so the other four do not agree.
    let ahead = Standing { last: Stamp { seq: 2, ..MISSED }, ..at(MISSED) };
    prompt(&mut rig, &[(1, ahead), (2, at(MISSED)), (3, at(MISSED)), (4, at(MISSED))]);
    supply(&mut rig);
    assert_eq!(synced_standing(&mut rig), at(MISSED));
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

/// If it did, the server would make itself partial, although the version before the barrier may need it.
#[test]
fn a_partial_copy_does_not_show_that_a_barrier_is_saved() {
    let (mut rig, held) = (Rig::new(), holding_barrier());
    let partial = Standing { partial: true, ..at(held.last) };
    prompt(&mut rig, &[(1, partial), (2, held), (3, held), (4, held), (5, held)]);
    assert!(!synced_standing(&mut rig).partial);
    supply(&mut rig);
    assert_eq!(synced_standing(&mut rig).saved, held.last);
    assert_eq!(rig.server.stats().barriers_learned, 1);
}
