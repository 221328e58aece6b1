//! What a server does with reads that its disk does not get to.

use sixfold_proto::message::{InodeReply, InodeRequest, Reply, Request, Want};
use sixfold_proto::{CELL, Stamp};

use crate::rig::{INODE, Replies, Rig, granted, lock, record};

/// How many fetches were refused, and how many served.
fn fetched(replies: &Replies) -> [usize; 2] {
    let is = |reply: &Reply, served| matches!(reply, Reply::Inode(_, InodeReply::Fetched(_, data)) if data.is_some() == served);
    [false, true].map(|served| replies.iter().filter(|(_, reply)| is(reply, served)).count())
}

#[test]
fn reads_do_not_pile_up_without_end_behind_a_slow_disk() {
    let mut rig = Rig::new();
    rig.hello(1, 1);
    let mut record = record(Stamp::ZERO, granted(&rig.send(1, lock(1))));
    record.change.runs.insert(0, vec![7; 64 * CELL].into());
    let at = record.stamp;
    rig.send(1, Request::Inode(INODE, InodeRequest::Append { record: record.into(), saved: at }));
    (0..3).for_each(|_| drop(rig.sync()));

    let fetch = || Request::Inode(INODE, InodeRequest::Fetch { serial: 0, at, want: Want::Cells(0..1) });
    let [refused, _] = fetched(&(0..20_000).flat_map(|_| rig.send(1, fetch())).collect());
    assert!(refused > 0);
    assert_eq!(fetched(&rig.sync()), [0, 20_000 - refused]);
    rig.send(1, fetch());
    assert_eq!(fetched(&rig.sync()), [0, 1]);
}
