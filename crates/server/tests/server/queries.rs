//! What a server tells others of its copies would survive a power cut.

use std::sync::Arc;

use sixfold_proto::Stamp;
use sixfold_proto::message::{InodeRequest, Request, Want};
use sixfold_proto::query::{Answer, BUCKETS, Query, bucket_of};
use sixfold_proto::record::Record;

use crate::rig::{INODE, Rig, answers, barrier, granted, lock, record};

const WRITER: u64 = 1;

fn append(rig: &mut Rig, record: Record, saved: Stamp) {
    rig.send(WRITER, Request::Inode(INODE, InodeRequest::Append { record: Arc::new(record), saved }));
}

#[test]
fn no_answer_shows_a_record_before_it_is_synced() {
    let stamp = barrier(None).stamp;
    for query in [
        Query::Compare(vec![0; BUCKETS]),
        Query::Inventory(vec![bucket_of(INODE)]),
        Query::Inspect(vec![INODE]),
        Query::Barrier(INODE),
        Query::Copy(INODE, stamp, Want::Extents(0)),
        Query::Copy(INODE, stamp, Want::Cells(0..1)),
    ] {
        let mut rig = Rig::new();
        rig.hello(WRITER, WRITER);
        let grant = granted(&rig.send(WRITER, lock(WRITER)));
        append(&mut rig, barrier(grant), Stamp::ZERO);
        let request = Request::Query(0, query);
        assert_eq!(answers(rig.send(WRITER, request.clone())), []);
        let held_back = answers(rig.sync());
        assert!(held_back.len() == 1 && held_back != [Answer::Unable], "{held_back:?}");
        assert_eq!(answers(rig.send(WRITER, request)), held_back);
    }
}

#[test]
fn later_records_neither_show_in_an_answer_nor_delay_it() {
    let mut rig = Rig::new();
    rig.hello(WRITER, WRITER);
    let grant = granted(&rig.send(WRITER, lock(WRITER)));
    let first = record(Stamp::ZERO, grant);
    append(&mut rig, first.clone(), Stamp::ZERO);
    assert_eq!(answers(rig.send(WRITER, Request::Query(0, Query::Inspect(vec![INODE])))), []);

    let replies = rig.sync_while(|rig| append(rig, record(first.stamp, grant), Stamp::ZERO));
    let [Answer::Inspected(copies)] = &answers(replies)[..] else { panic!("no answer") };
    assert_eq!(copies[0].standing.last, first.stamp);
}

#[test]
fn a_sweep_is_not_over_before_what_it_compared_is_synced() {
    let mut rig = Rig::new();
    rig.hello(WRITER, WRITER);
    // The record is learned, so no acknowledgement waits for its sync.
    let missed = record(Stamp::ZERO, None);
    append(&mut rig, missed.clone(), missed.stamp);
    for peer in 1..=5 {
        rig.answer(peer, |query| matches!(query, Query::Compare(_)).then_some(Answer::Buckets(Vec::new())));
    }
    assert_eq!(rig.server.health().swept, 0);
    rig.sync();
    assert_eq!(rig.server.health().swept, 1);
}
