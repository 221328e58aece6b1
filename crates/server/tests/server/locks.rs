//! Which polite requests count as a fight.

use std::time::Duration;

use sixfold_proto::machine::{Event, LinkId, Machine};
use sixfold_proto::message::{InodeReply, InodeRequest, Mode, Reply, Request};

use crate::rig::{Rig, lock};

/// How many of ten polite requests that arrive together are turned away.
fn turned_away(rig: &mut Rig, mode: Mode) -> usize {
    (10..20).for_each(|client| drop(rig.hello(client, client)));
    for client in 10..20 {
        let mut request = lock(client);
        if let Request::Inode(_, InodeRequest::Lock(lock)) = &mut request {
            (lock.mode, lock.polite) = (mode, true);
        }
        rig.server.handle(Event::Request(LinkId(client), request));
    }
    let replies = rig.pass(Duration::ZERO);
    replies.iter().filter(|(_, reply)| matches!(reply, Reply::Inode(_, InodeReply::Hot(_)))).count()
}

#[test]
fn a_crowd_of_readers_is_no_fight_even_behind_a_writer() {
    assert_eq!(turned_away(&mut Rig::new(), Mode::Shared), 0);
    let mut rig = Rig::new();
    rig.hello(1, 1);
    rig.send(1, lock(1));
    assert_eq!(turned_away(&mut rig, Mode::Shared), 0);
}

#[test]
fn a_crowd_of_writers_is_a_fight() {
    assert_eq!(turned_away(&mut Rig::new(), Mode::Exclusive), 7);
}
