//! A server that has just started, or has been cut off, may lack a revocation, and so serves nobody until enough peers have told it theirs.

use std::time::Duration;

use sixfold_fs::ops::{self, SetAttrs};
use sixfold_protocol::machine::{Event, LinkId, Machine};
use sixfold_protocol::message::{BulkFetch, Forward, InodeReply, InodeRequest, Lease, Reply, Request, Want};
use sixfold_protocol::query::{Answer, Query};
use sixfold_protocol::relay::{Finding, Question, Subject};
use sixfold_protocol::timing::{LEASE_MAX, REVOCATIONS_KNOWN_FOR};
use sixfold_protocol::{BootId, ClientId, Instant, OpId, ServerId, Version};

use crate::rig::{INODE, Rig, access, answers, entry, granted, lock};

/// Checks that a caller is refused while two peers have greeted the server, and served once a third has.
#[track_caller]
fn assert_needs_three_peers(is_served: impl Fn(&mut Rig) -> bool) {
    let mut rig = Rig::with_starting_peers([3, 4, 5].map(ServerId));
    rig.hello(1, 1);
    assert!(!is_served(&mut rig), "two peers may both have missed the revocation");
    rig.server.handle(Event::Reply(ServerId(3), Reply::Welcome));
    (0..10).for_each(|_| drop(rig.pass(Duration::from_millis(100))));
    assert!(is_served(&mut rig));
}

/// Checks that a running server serves a caller while it hears two peers, and not while it hears one.
#[track_caller]
fn assert_needs_two_peers_in_touch(is_served: impl Fn(&mut Rig) -> bool) {
    for (silent, is_expected) in [(3..6, true), (2..6, false)] {
        let mut rig = Rig::new();
        rig.silent.extend(silent.clone().map(ServerId));
        (0..10 * REVOCATIONS_KNOWN_FOR.as_secs() + 10)
            .for_each(|_| drop(rig.pass(Duration::from_millis(100))));
        rig.hello(1, 1);
        assert_eq!(is_served(&mut rig), is_expected, "servers {silent:?} are silent");
    }
}

#[track_caller]
fn assert_needs_peers(is_served: impl Fn(&mut Rig) -> bool) {
    assert_needs_three_peers(&is_served);
    assert_needs_two_peers_in_touch(is_served);
}

fn is_answered(rig: &mut Rig, query: Query) -> bool {
    let mut replies = rig.send(1, Request::Query(0, query));
    replies.extend((0..3).flat_map(|_| rig.sync()));
    answers(replies).iter().any(|answer| *answer != Answer::Unable)
}

#[test]
fn a_server_that_may_lack_a_revocation_hands_out_no_data() {
    let (inode, serial, at) = (INODE, 0, Version::ZERO);
    for request in [
        Request::Inode(inode, InodeRequest::Fetch { serial, at, want: Want::Extents(0) }),
        Request::BulkFetch(BulkFetch { client: ClientId(1), inode, serial, at, stripes: 0..1 }),
    ] {
        assert_needs_peers(|rig| {
            let mut replies = [rig.send(1, request.clone()), rig.sync()].into_iter().flatten();
            replies.any(|(_, reply)| matches!(reply, Reply::Inode(_, InodeReply::Fetched(_, Some(_)))))
        });
    }
}

#[test]
fn a_server_that_may_lack_a_revocation_relays_no_repair() {
    for subject in [Subject::State, Subject::Data(Version::ZERO, Want::Extents(0))] {
        let attest = InodeRequest::Attest(0, Box::new(Question { boot: BootId(2), serial: 0, subject }));
        assert_needs_peers(|rig| {
            let mut replies =
                [rig.send(1, Request::Inode(INODE, attest.clone())), rig.sync()].into_iter().flatten();
            replies.any(|(_, reply)| matches!(reply, Reply::Inode(_, InodeReply::Attested(_, Some(_)))))
        });
    }
}

#[test]
fn a_server_that_may_lack_a_revocation_tells_its_health_but_shows_no_inode_and_evicts_nobody() {
    for query in [
        Query::Inspect(vec![INODE]),
        Query::Copy(INODE, Version::ZERO, Want::Extents(0)),
        Query::Evict(ClientId(2)),
    ] {
        assert_needs_peers(|rig| is_answered(rig, Query::Health) && is_answered(rig, query.clone()));
    }
}

#[test]
fn a_server_that_may_lack_a_revocation_keeps_no_forwarded_change_for_when_its_peers_are_back() {
    let forward = Forward {
        serial: 1,
        id: OpId { client: ClientId(1), counter: 1 },
        op: ops::Request::new(SetAttrs::default(), Default::default()).encode(),
        in_doubt: false,
        confirmed: 0,
        is_clean: false,
        seen: None,
        start_by: Instant(u64::MAX),
        lease_from: None,
        reaches_five: true,
        park_for: Duration::ZERO,
        due_at: Default::default(),
        receipt: None,
    };
    assert_needs_peers(|rig| {
        let request = Request::Inode(INODE, InodeRequest::Forward(forward.clone().into()));
        rig.home.handle(Event::Request(LinkId(1), request));
        rig.home.unanswered_bytes() > 0
    });
}

#[test]
fn a_server_that_is_cut_off_grants_no_lock_and_takes_no_log_entry() {
    assert_needs_two_peers_in_touch(|rig| granted(&rig.send(1, lock(1))).is_some());
    assert_needs_two_peers_in_touch(|rig| {
        let (entry, before) = (entry(Version::ZERO, None), rig.server.stats().replica.store.records);
        rig.send(
            1,
            Request::Inode(INODE, InodeRequest::Append { committed: entry.version, entry: entry.into() }),
        );
        rig.server.stats().replica.store.records > before
    });
}

#[test]
fn a_server_grants_no_lock_once_it_has_been_cut_off_for_as_long_as_a_revocation_takes() {
    let mut rig = Rig::new();
    rig.silent = (1..6).map(ServerId).collect();
    (0..100).for_each(|_| drop(rig.pass(Duration::from_millis(100))));
    rig.hello(1, 1);
    assert!(granted(&rig.send(1, lock(1))).is_none(), "a credential that may be revoked has been served");
}

/// The server stands still, as if paused, and then reads the answers that have waited in its sockets.
#[test]
fn a_pong_is_news_of_revocations_only_as_of_its_ping() {
    let mut rig = Rig::new();
    let ping = Request::Ping(Lease { from: rig.now(), lasts: LEASE_MAX });
    rig.silent = (1..6).map(ServerId).collect();
    rig.pass(REVOCATIONS_KNOWN_FOR);
    let peers = std::mem::take(&mut rig.silent);
    for &peer in &peers {
        rig.play_peer(peer, ping.clone());
    }
    rig.silent = peers;
    rig.pass(Duration::ZERO);
    rig.hello(1, 1);
    assert!(granted(&rig.send(1, lock(1))).is_none(), "a credential that may be revoked has been served");
}

#[test]
fn a_server_that_was_cut_off_serves_again_when_its_peers_are_back() {
    let mut rig = Rig::new();
    for silent in [1..6, 0..0] {
        rig.silent = silent.map(ServerId).collect();
        (0..3 * REVOCATIONS_KNOWN_FOR.as_secs()).for_each(|_| drop(rig.pass(Duration::from_millis(500))));
    }
    rig.hello(1, 1);
    assert!(granted(&rig.send(1, lock(1))).is_some());
}

/// The server has heard no peer for too long. A client answers for so many `peers`, and may `spoil` their answers.
fn serves_after_roll_call(
    peers: u16,
    version: u64,
    votes: bool,
    spoil: fn(&mut Question, &mut ServerId),
) -> bool {
    let mut rig = Rig::new();
    rig.silent = (1..6).map(ServerId).collect();
    (0..3 * REVOCATIONS_KNOWN_FOR.as_secs()).for_each(|_| drop(rig.pass(Duration::from_millis(500))));
    rig.hello(1, 1);
    for (_, reply) in rig.pass(Duration::from_millis(900)) {
        if let Reply::Inode(inode, InodeReply::Relay(server, mut question)) = reply
            && server.0 <= peers
        {
            let (serial, mut signer) = (question.serial, server);
            spoil(&mut question, &mut signer);
            let finding = Finding::Revocations { server, version, votes };
            let signed = question.answer(inode, finding, &access(&rig.authority, signer));
            rig.send(1, Request::Inode(inode, InodeRequest::Relayed(serial, Some(signed))));
        }
    }
    granted(&rig.send(1, lock(1))).is_some()
}

#[test]
fn a_server_that_is_cut_off_serves_on_the_signed_word_of_enough_peers_with_no_newer_description() {
    let honest = |_: &mut Question, _: &mut ServerId| ();
    assert!(serves_after_roll_call(2, 1, true, honest) && serves_after_roll_call(3, 1, false, honest));
    assert!(!serves_after_roll_call(1, 1, true, honest) && !serves_after_roll_call(2, 1, false, honest));
    assert!(!serves_after_roll_call(5, 2, true, honest), "the peers know of a revocation");
    assert!(!serves_after_roll_call(5, 1, true, |question, _| question.serial ^= 1), "the answers are old");
    assert!(
        !serves_after_roll_call(5, 1, true, |_, signer| *signer = ServerId(1)),
        "one peer speaks for all"
    );
}
