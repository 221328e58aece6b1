//! Which polite requests count as a fight.

use std::time::Duration;

use sixfold_proto::machine::{Event, LinkId, Machine};
use sixfold_proto::message::{InodeReply, InodeRequest, Mode, Reply, Request};

use crate::bench::{Bench, lock};

/// How many of ten polite requests that arrive together are turned away.
fn turned_away(bench: &mut Bench, mode: Mode) -> usize {
    (10..20).for_each(|client| drop(bench.hello(client, client)));
    for client in 10..20 {
        let mut request = lock(client);
        if let Request::Inode(_, InodeRequest::Lock(lock)) = &mut request {
            (lock.mode, lock.polite) = (mode, true);
        }
        bench.server.handle(Event::Request(LinkId(client), request));
    }
    let replies = bench.pass(Duration::ZERO);
    replies.iter().filter(|(_, reply)| matches!(reply, Reply::Inode(_, InodeReply::Hot(_)))).count()
}

#[test]
fn a_crowd_of_readers_is_no_fight_even_behind_a_writer() {
    assert_eq!(turned_away(&mut Bench::new(), Mode::Shared), 0);
    let mut bench = Bench::new();
    bench.hello(1, 1);
    bench.send(1, lock(1));
    assert_eq!(turned_away(&mut bench, Mode::Shared), 0);
}

#[test]
fn a_crowd_of_writers_is() {
    assert_eq!(turned_away(&mut Bench::new(), Mode::Exclusive), 7);
}
