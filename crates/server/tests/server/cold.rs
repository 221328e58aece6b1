//! A server reads its index in jobs, and serves everybody else meanwhile.

use std::time::Duration;

use sixfold_protocol::entry::LogEntry;
use sixfold_protocol::inventory::Scope;
use sixfold_protocol::item::Key;
use sixfold_protocol::machine::LinkId;
use sixfold_protocol::message::{BulkFetch, InodeReply, InodeRequest, Reply, Request, Want};
use sixfold_protocol::query::{Answer, Query, bucket_of};
use sixfold_protocol::{ClientId, FRAGMENT, InodeId, SetId, Version};
use sixfold_server::Limits;

use crate::rig::{INODE, Replies, Rig, entry, granted, lock};

const WRITER: u64 = 1;

fn append(entry: LogEntry, committed: Version) -> Request {
    Request::Inode(INODE, InodeRequest::Append { entry: entry.into(), committed })
}

/// Runs jobs until there are none.
fn settle(rig: &mut Rig) -> Replies {
    (0..8).flat_map(|_| rig.sync()).collect()
}

/// A server that has an inode only in its index, and that inode's next entry, under a grant that still stands.
fn cold_rig(limits: Limits) -> (Rig, LogEntry) {
    let mut rig = Rig::forgetful(limits);
    rig.hello(WRITER, WRITER);
    let grant = granted(&[rig.send_cold(WRITER, lock(WRITER)), settle(&mut rig)].concat());
    let mut first = entry(Version::ZERO, grant);
    first.change.runs.insert(0, vec![7; FRAGMENT].into());
    first.change.items.insert(Key(vec![1, 2].into()), Some("value".into()));
    rig.send(WRITER, append(first.clone(), Version::ZERO));
    rig.send(WRITER, Request::Inode(INODE, InodeRequest::Committed(first.version)));
    for number in 1..=20 {
        rig.pass(Duration::from_millis(200));
        let others = (0..8).map(|other| InodeId::new(8 * number + other, SetId(0), false)).collect();
        rig.send(WRITER, Request::Query(0, Query::Inspect(others)));
        settle(&mut rig);
    }
    (rig, entry(first.version, grant))
}

#[test]
fn no_request_about_a_cold_inode_reads_the_index_outside_a_job() {
    let at = entry(Version::ZERO, None).version;
    let fetch = |want| Request::Inode(INODE, InodeRequest::Fetch { serial: 1, at, want });
    let bulk = BulkFetch { client: ClientId(WRITER), inode: INODE, serial: 1, at, stripes: 0..1 };
    let scope = Scope::of_bucket(bucket_of(INODE));
    let queries = [
        Query::Inspect(vec![INODE]),
        Query::Inventory(scope.clone()),
        Query::Holdings(scope),
        Query::Copy(INODE, at, Want::Items(Key::all())),
    ];
    let fetches = [Want::Items(Key::all()), Want::Extents(0), Want::Fragments(0..1)].map(fetch);
    let others = [Request::BulkFetch(bulk), append(cold_rig(Limits::default()).1, at)];
    for request in queries.map(|query| Request::Query(1, query)).into_iter().chain(fetches).chain(others) {
        let (mut rig, _) = cold_rig(Limits::default());
        let before = rig.rows_read_outside_jobs();
        assert_eq!(rig.send(WRITER, request.clone()), [], "{request:?} found its inode in memory");
        let replies = settle(&mut rig);
        let [(_, reply)] = &replies[..] else { panic!("{request:?} got {replies:?}") };
        assert!(!matches!(
            reply,
            Reply::Answer(_, Answer::Unable) | Reply::Inode(_, InodeReply::Fetched(_, None))
        ));
        assert_eq!(rig.rows_read_outside_jobs(), before, "{request:?}");
    }
}

/// With little room, the second entry finds none, and the server reads the row itself.
#[test]
fn a_release_does_not_overtake_the_entries_that_wait_for_their_inodes_row() {
    for parked_bytes in [1 << 20, 4 * FRAGMENT] {
        let (mut rig, first) = cold_rig(Limits { parked_bytes, ..Limits::default() });
        let mut second = entry(first.version, first.members[0]);
        second.change.runs.insert(0, vec![7; 8 * FRAGMENT].into());
        let versions = [first.version, second.version];
        let mut replies = rig.send(WRITER, append(first.clone(), first.prev));
        replies.extend(rig.send(WRITER, append(second, first.prev)));
        replies.extend(rig.send(WRITER, Request::Inode(INODE, InodeRequest::Release { confirm: false })));
        replies.extend(settle(&mut rig));
        let accepted = replies.iter().map(|reply| match reply {
            (LinkId(WRITER), Reply::Inode(INODE, InodeReply::Accepted(version, ..))) => *version,
            other => panic!("{other:?}"),
        });
        assert_eq!(Vec::from_iter(accepted), versions);
    }
}
