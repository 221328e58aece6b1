//! How far a client can bend the queue.

use std::time::Duration;

use sixfold_protocol::machine::{Event, LinkId, Machine};
use sixfold_protocol::message::{InodeReply, InodeRequest, Lease, Mode, Reply, Request, Surrender};
use sixfold_protocol::query::Query;
use sixfold_protocol::timing::{DEAF_MAX, LEASE_MAX, REPLICA_TICK, SHUN_FOR, WRITERS_FIRST_FOR};
use sixfold_protocol::{ClientId, Instant, Ticket};

use crate::rig::{INODE, Replies, Rig, granted, lock};

/// What the server's ticket clock shows, by a ping that also renews the lease on `link`.
fn ticket_now(rig: &mut Rig, link: u64) -> Option<Ticket> {
    let replies = rig.send(link, Request::Ping(Lease { lasts: LEASE_MAX, ..Lease::default() }));
    replies
        .iter()
        .find_map(|(_, reply)| if let Reply::Pong { ticket, .. } = reply { Some(*ticket) } else { None })
}

fn lock_with(client: u64, ticket: Ticket) -> Request {
    let mut request = lock(client);
    if let Request::Inode(_, InodeRequest::Lock(lock)) = &mut request {
        lock.ticket = ticket;
    }
    request
}

fn shared_lock(client: u64) -> Request {
    let mut request = lock(client);
    if let Request::Inode(_, InodeRequest::Lock(lock)) = &mut request {
        lock.mode = Mode::Shared;
    }
    request
}

/// Lets time pass while the sessions on links 1 and 2 keep their leases.
fn keep_alive(rig: &mut Rig, time: Duration) -> Replies {
    const STEP: Duration = Duration::from_millis(100);
    let step = |_| {
        (1..=2).for_each(|link| _ = ticket_now(rig, link));
        rig.pass(STEP)
    };
    (0..time.as_millis() / STEP.as_millis()).flat_map(step).collect()
}

#[test]
fn a_read_only_client_gets_no_grant_between_two_tries_of_a_writer() {
    let mut rig = Rig::new();
    rig.hello(1, 1);
    rig.hello_as(2, 2, true);
    let is_refused =
        |replies: Replies| matches!(replies[..], [(LinkId(2), Reply::Inode(_, InodeReply::WritersFirst(_)))]);
    let grant = granted(&rig.send(2, shared_lock(2))).unwrap();
    keep_alive(&mut rig, LEASE_MAX);
    rig.send(1, lock(1));
    // To yield is no way to stay in the queue.
    assert!(granted(&rig.send(2, Request::Inode(INODE, InodeRequest::Yield(grant)))).is_some());
    keep_alive(&mut rig, 3 * WRITERS_FIRST_FOR);
    assert!(is_refused(rig.send(2, shared_lock(2))));
    assert_eq!(granted(&rig.send(1, Request::Inode(INODE, InodeRequest::Release { confirm: false }))), None);
    keep_alive(&mut rig, SHUN_FOR);
    assert!(is_refused(rig.send(2, shared_lock(2))));
    keep_alive(&mut rig, 2 * WRITERS_FIRST_FOR);
    assert!(granted(&rig.send(2, shared_lock(2))).is_some());
}

#[test]
fn a_read_only_client_that_ignores_a_recall_loses_the_lock_within_three_seconds() {
    let mut rig = Rig::new();
    rig.hello(1, 1);
    rig.hello_as(2, 2, true);
    assert!(granted(&rig.send(2, shared_lock(2))).is_some());
    keep_alive(&mut rig, LEASE_MAX);
    assert_eq!(granted(&rig.send(1, lock(1))), None);
    assert!(granted(&keep_alive(&mut rig, Duration::from_secs(3))).is_some());
}

#[test]
fn no_ticket_that_a_client_sends_moves_the_ticket_clock() {
    let mut rig = Rig::new();
    rig.hello(1, 1);
    let before = ticket_now(&mut rig, 1);
    rig.send(1, lock_with(1, Ticket(u64::MAX)));
    assert_eq!(ticket_now(&mut rig, 1), before);
}

#[test]
fn a_client_that_has_asked_long_ago_is_not_made_to_yield_to_a_false_ticket() {
    let mut rig = Rig::new();
    (1..=2).for_each(|client| drop(rig.hello(client, client)));
    let ticket = ticket_now(&mut rig, 1).unwrap();
    assert!(granted(&rig.send(1, lock_with(1, ticket))).is_some());
    rig.pass(Duration::from_millis(100));
    let replies = rig.send(2, lock_with(2, Ticket(0)));
    assert!(
        matches!(replies[..], [(LinkId(2), Reply::Inode(_, InodeReply::TicketTooOld(..)))]),
        "{replies:?}"
    );
}

#[test]
fn a_holder_that_answers_every_recall_with_a_yield_loses_the_lock() {
    const STEP: Duration = Duration::from_millis(500);
    let mut rig = Rig::new();
    (1..=2).for_each(|client| drop(rig.hello(client, client)));
    let mut grant = granted(&rig.send(1, lock(1))).unwrap();
    rig.send(2, lock(2));
    for _ in 0..(DEAF_MAX + 2 * LEASE_MAX).div_duration_f32(STEP) as u32 {
        (1..=2).for_each(|link| _ = ticket_now(&mut rig, link));
        let mut replies = rig.send(1, Request::Inode(INODE, InodeRequest::Yield(grant)));
        grant = granted(&replies).unwrap_or(grant);
        replies.extend(rig.pass(STEP));
        replies.retain(|(link, _)| *link == LinkId(2));
        if granted(&replies).is_some() {
            return;
        }
    }
    panic!("the waiter never got the lock");
}

/// Readers that yield together would each seem to yield to the one before, and all get their grants straight back.
#[test]
fn readers_that_answer_every_recall_by_yielding_together_hold_no_writer_up() {
    const WRITER: u64 = 21;
    let mut rig = Rig::new();
    (1..=WRITER).for_each(|client| drop(rig.hello(client, client)));
    let grants =
        Vec::from_iter((1..WRITER).map(|reader| granted(&rig.send(reader, shared_lock(reader))).unwrap()));
    assert_eq!(granted(&rig.send(WRITER, lock(WRITER))), None);
    for (reader, grant) in (1..).zip(grants) {
        rig.server.handle(Event::Request(LinkId(reader), Request::Inode(INODE, InodeRequest::Yield(grant))));
    }
    let mut replies = rig.pass(Duration::ZERO);
    replies.retain(|(link, _)| *link == LinkId(WRITER));
    assert!(granted(&replies).is_some());
}

/// A surrender takes a detour through a peer, so the client may have asked for a new lease before it arrives.
/// Nobody but a peer is believed.
#[test]
fn a_surrender_ends_only_the_leases_that_were_asked_for_before_it() {
    let mut rig = Rig::new();
    (1..=3).for_each(|client| drop(rig.hello(client, client)));
    rig.send(1, Request::Ping(Lease { from: Instant(10), lasts: LEASE_MAX }));
    assert!(granted(&rig.send(1, lock(1))).is_some());
    rig.send(2, lock(2));
    rig.hello_from_peer(4);
    for (link, before, is_ended) in [(4, 10, false), (3, 11, false), (4, 11, true)] {
        let surrender = Surrender { client: ClientId(1), before: Instant(before) };
        rig.send(link, Request::Query(0, Query::Surrender(surrender)));
        assert_eq!(granted(&rig.pass(REPLICA_TICK)).is_some(), is_ended);
    }
}

#[test]
fn a_cold_inode_is_read_in_a_job_while_other_locks_are_granted() {
    let mut rig = Rig::with_all_numbers_used();
    rig.sync();
    rig.hello(1, 1);
    let Request::Inode(_, asked) = lock(1) else { unreachable!() };
    let cold = Request::Inode(sixfold_protocol::InodeId(INODE.0 + (1 << 30)), asked);
    assert_eq!(granted(&rig.send_cold(1, cold)), None);
    let after_the_job = rig.sync_while(|rig| assert!(granted(&rig.send(1, lock(1))).is_some()));
    assert!(granted(&after_the_job).is_some());
}

#[test]
fn the_lock_of_a_new_inode_waits_for_no_job() {
    let mut rig = Rig::new();
    rig.sync();
    rig.hello(1, 1);
    let Request::Inode(_, asked) = lock(1) else { unreachable!() };
    let new = Request::Inode(sixfold_protocol::InodeId(INODE.0 + (1 << 30)), asked);
    assert!(granted(&rig.send_cold(1, new)).is_some());
}
