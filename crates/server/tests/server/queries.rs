//! What a server tells others of its copies would survive a power cut.

use std::sync::Arc;

use sixfold_protocol::Version;
use sixfold_protocol::entry::LogEntry;
use sixfold_protocol::inventory::Scope;
use sixfold_protocol::message::{InodeRequest, Request, Want};
use sixfold_protocol::query::{Answer, BUCKETS, Query, bucket_of};
use sixfold_protocol::timing::ADVANCE_EVERY;

use crate::rig::{INODE, Rig, answers, entry, granted, lock, recovery_entry};

const WRITER: u64 = 1;

fn append(rig: &mut Rig, entry: LogEntry, committed: Version) {
    rig.send(WRITER, Request::Inode(INODE, InodeRequest::Append { entry: Arc::new(entry), committed }));
}

#[test]
fn no_answer_shows_an_entry_before_it_is_synced() {
    let version = recovery_entry(None).version;
    for query in [
        Query::Compare(vec![0; BUCKETS]),
        Query::Inventory(Scope::of_bucket(bucket_of(INODE))),
        Query::Inspect(vec![INODE]),
        Query::RecoveryEntry(INODE),
        Query::Copy(INODE, version, Want::Extents(0)),
        Query::Copy(INODE, version, Want::Fragments(0..1)),
    ] {
        let mut rig = Rig::new();
        rig.hello(WRITER, WRITER);
        let grant = granted(&rig.send(WRITER, lock(WRITER)));
        append(&mut rig, recovery_entry(grant), Version::ZERO);
        let request = Request::Query(0, query);
        assert_eq!(answers(rig.send(WRITER, request.clone())), []);
        let held_back = answers(rig.sync());
        assert!(held_back.len() == 1 && held_back != [Answer::Unable], "{held_back:?}");
        assert_eq!(answers([rig.send(WRITER, request), rig.sync()].concat()), held_back);
    }
}

#[test]
fn later_entries_neither_show_in_an_answer_nor_delay_it() {
    let mut rig = Rig::new();
    rig.hello(WRITER, WRITER);
    let grant = granted(&rig.send(WRITER, lock(WRITER)));
    let first = entry(Version::ZERO, grant);
    append(&mut rig, first.clone(), Version::ZERO);
    assert_eq!(answers(rig.send(WRITER, Request::Query(0, Query::Inspect(vec![INODE])))), []);

    let replies = rig.sync_while(|rig| append(rig, entry(first.version, grant), Version::ZERO));
    let [Answer::Inspected(copies)] = &answers(replies)[..] else { panic!("no answer") };
    assert_eq!(copies[0].replica_state.last, first.version);
}

#[test]
fn an_anti_entropy_pass_is_not_over_before_what_it_compared_is_synced() {
    let mut rig = Rig::new();
    rig.hello(WRITER, WRITER);
    // The log entry is learned, so no acknowledgement waits for its sync.
    let missed = entry(Version::ZERO, None);
    append(&mut rig, missed.clone(), missed.version);
    for peer in 1..=5 {
        rig.answer(peer, |query| matches!(query, Query::Compare(_)).then_some(Answer::Buckets(Vec::new())));
    }
    // The chronicle shows the end of a pass at once. Its operator is told only when that is on disk too.
    rig.hello_from_peer(2);
    let has_ended = |rig: &mut Rig| {
        rig.pass(ADVANCE_EVERY);
        let answers = answers(rig.send(2, Request::Query(1, Query::Superblock)));
        let [Answer::Greeting(greeting)] = &answers[..] else { panic!("no answer") };
        greeting.superblock.chronicle.stints[0].last().unwrap().caught_up.is_some()
    };
    assert!(!has_ended(&mut rig) && rig.server.health().finished_pass == 0);
    rig.sync();
    assert!(has_ended(&mut rig) && rig.server.health().finished_pass == 0);
    for _ in 0..2 {
        rig.pass(ADVANCE_EVERY);
        rig.sync();
    }
    assert_eq!(rig.server.health().finished_pass, 1);
}
