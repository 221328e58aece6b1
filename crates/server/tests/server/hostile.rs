//! What a server does about requests that are well formed, and wrong only beside what it knows.

use std::time::Duration;

use sixfold_proto::message::{InodeReply, InodeRequest, Reply, Request};
use sixfold_proto::query::{Answer, Query};
use sixfold_proto::record::{Record, Standing};
use sixfold_proto::validate::STEP_MAX;
use sixfold_proto::{CELL, InodeId, SetId, Stamp};
use sixfold_server::Limits;

use crate::rig::{INODE, Replies, Rig, answers, barrier, granted, lock, record};

const HONEST: u64 = 1;
/// A client of another credential.
const HOSTILE: u64 = 1 << 48;

fn rig() -> Rig {
    let mut rig = Rig::with_limits(Limits::tiny());
    [HONEST, HOSTILE].into_iter().for_each(|client| drop(rig.hello(client, client)));
    rig
}

fn append(record: Record, saved: Stamp) -> Request {
    Request::Inode(INODE, InodeRequest::Append { record: record.into(), saved })
}

fn lock_on(number: usize) -> Request {
    let Request::Inode(_, request) = lock(HOSTILE) else { unreachable!() };
    Request::Inode(InodeId::new(1 + number as u64, SetId(0), false), request)
}

fn standing(rig: &mut Rig) -> Standing {
    rig.sync();
    let answers = answers(rig.send(HONEST, Request::Query(0, Query::Inspect(vec![INODE]))));
    let [Answer::Inspected(copies)] = &answers[..] else { panic!("{answers:?}") };
    copies[0].standing
}

fn refusal(replies: &Replies) -> Option<&str> {
    replies
        .iter()
        .find_map(|(_, reply)| if let Reply::Rejected(reason) = reply { Some(&**reason) } else { None })
}

fn is_promised(replies: &Replies) -> bool {
    replies.iter().any(|(_, reply)| matches!(reply, Reply::Inode(_, InodeReply::Promised(..))))
}

#[test]
fn nobody_writes_or_prepares_under_another_sessions_grant() {
    let mut rig = rig();
    let grant = granted(&rig.send(HONEST, lock(HONEST))).unwrap();
    rig.send(HOSTILE, append(record(Stamp::ZERO, Some(grant)), Stamp::ZERO));
    rig.send(HOSTILE, Request::Inode(INODE, InodeRequest::Prepare { grant, epoch: 5 }));
    assert_eq!(standing(&mut rig), Standing::default());
}

#[test]
fn one_message_cannot_use_up_an_inodes_epochs() {
    let mut rig = rig();
    let grant = granted(&rig.send(HOSTILE, lock(HOSTILE))).unwrap();
    let prepare = |epoch| Request::Inode(INODE, InodeRequest::Prepare { grant, epoch });
    rig.send(HOSTILE, prepare(u64::MAX));
    assert!(!is_promised(&rig.sync()));
    let stamp = Stamp { epoch: u64::MAX, ..barrier(None).stamp };
    rig.send(HOSTILE, append(Record { stamp, ..barrier(Some(grant)) }, stamp));
    assert_eq!(standing(&mut rig), Standing { promised: STEP_MAX, ..Standing::default() });

    rig.send(HOSTILE, prepare(STEP_MAX + 1));
    assert!(is_promised(&rig.sync()));
}

#[test]
fn a_barrier_cannot_leap_by_building_on_a_version_that_never_was() {
    let mut rig = rig();
    let first = barrier(None);
    rig.send(HOSTILE, append(first.clone(), first.stamp));
    // Stamps are ordered by their epochs first, so this one seems older than the saved one.
    let prev = Stamp { epoch: 0, seq: u64::MAX - 1, ..Stamp::ZERO };
    let stamp = Stamp { epoch: 2, seq: u64::MAX, ..Stamp::ZERO };
    rig.send(HOSTILE, append(Record { stamp, prev, ..first.clone() }, stamp));
    assert_eq!(standing(&mut rig).saved, first.stamp);
}

#[test]
fn news_of_a_stamp_that_never_existed_holds_an_inode_up_only_for_a_while() {
    let mut rig = rig();
    rig.send(HOSTILE, Request::Inode(INODE, InodeRequest::Saved(Stamp { epoch: u64::MAX, ..Stamp::ZERO })));
    rig.pass(Duration::from_secs(4));
    let record = record(Stamp::ZERO, granted(&rig.send(HONEST, lock(HONEST))));
    rig.send(HONEST, append(record.clone(), Stamp::ZERO));
    assert_eq!(standing(&mut rig).last, record.stamp);
}

#[test]
fn a_credential_that_has_too_many_locks_is_told_so_and_keeps_no_other_out() {
    let (mut rig, limit) = (rig(), Limits::tiny().locks);
    // Locks that have been given back do not count.
    for _ in 0..2 * limit {
        assert!(granted(&rig.send(HOSTILE, lock(HOSTILE))).is_some());
        rig.send(HOSTILE, Request::Inode(INODE, InodeRequest::Release { confirm: false }));
    }
    assert!((0..limit).all(|number| granted(&rig.send(HOSTILE, lock_on(number))).is_some()));
    // Another id is no way round it.
    rig.hello(2, HOSTILE + 1);
    let replies = rig.send(2, lock_on(limit));
    assert!(refusal(&replies).is_some_and(|reason| reason.contains("more than 400 locks")), "{replies:?}");
    assert!(granted(&rig.send(HONEST, lock(HONEST))).is_some());
}

#[test]
fn promises_on_inodes_that_do_not_exist_take_only_so_many_rows() {
    let (mut rig, limit) = (rig(), Limits::tiny().bare_promises);
    for number in 0..4 * limit {
        let Request::Inode(inode, _) = lock_on(number) else { unreachable!() };
        let grant = granted(&rig.send(HOSTILE, lock_on(number))).unwrap();
        rig.send(HOSTILE, Request::Inode(inode, InodeRequest::Prepare { grant, epoch: 1 }));
    }
    assert_eq!(rig.server.health().inodes, limit as u64);
}

#[test]
fn records_that_never_settle_take_only_so_much_memory() {
    let mut rig = Rig::with_limits(Limits { unsettled_bytes: 1 << 20, ..Limits::tiny() });
    rig.hello(HOSTILE, HOSTILE);
    let mut send = |number, saved: bool| {
        let Request::Inode(inode, _) = lock_on(number) else { unreachable!() };
        let mut record = record(Stamp::ZERO, granted(&rig.send(HOSTILE, lock_on(number))));
        record.change.runs.insert(0, vec![7; 100 * CELL].into());
        let saved = if saved { record.stamp } else { Stamp::ZERO };
        rig.send(HOSTILE, Request::Inode(inode, InodeRequest::Append { record: record.into(), saved }));
        rig.sync();
        rig.server.health().inodes
    };
    // Records that are saved take no room.
    assert_eq!((0..50).map(|number| send(number, true)).max(), Some(50));
    assert_eq!((50..100).map(|number| send(number, false)).max(), Some(61));
}
