//! What a server does with reads that its disk does not get to.

use sixfold_protocol::message::{InodeReply, InodeRequest, Reply, Request, Want};
use sixfold_protocol::{FRAGMENT, Version};

use crate::rig::{INODE, Replies, Rig, entry, granted, lock};

/// How many fetches were refused, and how many served.
fn fetched(replies: &Replies) -> [usize; 2] {
    let is = |reply: &Reply, served| matches!(reply, Reply::Inode(_, InodeReply::Fetched(_, data)) if data.is_some() == served);
    [false, true].map(|served| replies.iter().filter(|(_, reply)| is(reply, served)).count())
}

#[test]
fn reads_do_not_pile_up_without_end_behind_a_slow_disk() {
    let mut rig = Rig::new();
    rig.hello(1, 1);
    let mut entry = entry(Version::ZERO, granted(&rig.send(1, lock(1))));
    entry.change.runs.insert(0, vec![7; 64 * FRAGMENT].into());
    let at = entry.version;
    rig.send(1, Request::Inode(INODE, InodeRequest::Append { entry: entry.into(), committed: at }));
    (0..3).for_each(|_| drop(rig.sync()));

    let fetch = || Request::Inode(INODE, InodeRequest::Fetch { serial: 0, at, want: Want::Fragments(0..1) });
    let [refused, _] = fetched(&(0..20_000).flat_map(|_| rig.send(1, fetch())).collect());
    assert!(refused > 0);
    assert_eq!(fetched(&rig.sync()), [0, 20_000 - refused]);
    rig.send(1, fetch());
    assert_eq!(fetched(&rig.sync()), [0, 1]);
}
