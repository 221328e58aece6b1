//! An evicted client may not have heard, so the server must treat it as it would any silent one.

use sixfold_protocol::machine::LinkId;
use sixfold_protocol::message::{BulkFetch, InodeReply, Lease, Reply, Request};
use sixfold_protocol::query::Query;
use sixfold_protocol::timing::LEASE_MAX;
use sixfold_protocol::{ClientId, Version};

use crate::rig::{INODE, Replies, Rig, granted, lock};

const STUCK: u64 = 1;
const WAITER: u64 = 2;

fn grants(replies: &Replies) -> bool {
    granted(replies).is_some()
}

#[test]
fn an_evicted_holder_keeps_its_grant_for_its_lease_and_gets_no_new_session() {
    let mut rig = Rig::new();
    rig.hello(STUCK, STUCK);
    rig.hello(WAITER, WAITER);
    assert!(grants(&rig.send(STUCK, lock(STUCK))));
    assert!(!grants(&rig.send(WAITER, lock(WAITER))));

    let replies = rig.send(WAITER, Request::Query(0, Query::Evict(ClientId(STUCK))));
    assert!(replies.contains(&(LinkId(STUCK), Reply::Evicted)) && !grants(&replies));
    assert_eq!(rig.hello(3, STUCK), [(LinkId(3), Reply::Evicted)]);
    assert!(!grants(&rig.pass(LEASE_MAX)));
    assert!(
        !rig.send(STUCK, Request::Ping(Lease::default()))
            .iter()
            .any(|(_, to)| matches!(to, Reply::Pong { .. }))
    );
    assert!(grants(&rig.pass(LEASE_MAX / 4)));
}

#[test]
fn a_bulk_fetch_needs_no_session_but_a_client_that_is_not_evicted() {
    let (mut rig, bulk) = (Rig::new(), LinkId(7));
    rig.hello(WAITER, WAITER);
    let fetch =
        BulkFetch { client: ClientId(STUCK), inode: INODE, serial: 1, at: Version::ZERO, stripes: 0..1 };
    let replies = [rig.send(bulk.0, Request::BulkFetch(fetch.clone())), rig.sync()].concat();
    assert!(matches!(replies[..], [(_, Reply::Inode(_, InodeReply::Fetched(1, Some(_))))]), "{replies:?}");
    rig.send(WAITER, Request::Query(0, Query::Evict(ClientId(STUCK))));
    assert_eq!(rig.send(bulk.0, Request::BulkFetch(fetch)), [(bulk, Reply::Evicted)]);
}
