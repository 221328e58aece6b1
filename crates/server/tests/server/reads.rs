//! What a server does with reads that its disk does not get to.

use std::time::Duration;

use sixfold_fs::item::Family;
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

#[test]
fn only_two_pages_of_an_inode_are_read_at_a_time_and_none_for_a_session_that_has_ended() {
    let mut rig = Rig::new();
    rig.hello(1, 1);
    let mut entry = entry(Version::ZERO, granted(&rig.send(1, lock(1))));
    let (keys, at) = (Family::Target.keys(), entry.version);
    entry.change.items.insert(keys.start.clone(), Some("target".into()));
    rig.send(1, Request::Inode(INODE, InodeRequest::Append { entry: entry.into(), committed: at }));
    // A checkpoint moves the item to the index.
    (0..10).for_each(|_| drop((rig.sync(), rig.pass(Duration::from_secs(1)))));

    let fetch = Request::Inode(INODE, InodeRequest::Fetch { serial: 0, at, want: Want::Items(keys) });
    for link in [2, 3] {
        rig.hello(link, link);
        (0..5).for_each(|_| drop(rig.send(link, fetch.clone())));
    }
    rig.send(2, Request::Goodbye);
    assert_eq!([(); 5].map(|()| fetched(&rig.sync())[1]), [2, 2, 2, 1, 0]);
}
