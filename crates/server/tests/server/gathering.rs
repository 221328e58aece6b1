//! When a sync waits for more records, and that it does not wait for long.

use std::sync::Arc;
use std::time::Duration;

use sixfold_proto::machine::Machine;
use sixfold_proto::message::{InodeRequest, Request};
use sixfold_proto::{InodeId, SetId, Stamp};
use sixfold_server::Job;

use crate::rig::{Rig, granted, lock, record};

/// A new client writes to an inode of its own.
fn write(rig: &mut Rig, client: u64) {
    let (inode, Request::Inode(_, lock)) = (InodeId::new(100 + client, SetId(0), false), lock(client)) else {
        unreachable!("a lock is about an inode")
    };
    rig.hello(client, client);
    let record = Arc::new(record(Stamp::ZERO, granted(&rig.send(client, Request::Inode(inode, lock)))));
    rig.send(client, Request::Inode(inode, InodeRequest::Append { record, saved: Stamp::ZERO }));
}

fn next_sync(rig: &mut Rig) -> Option<Job> {
    std::iter::from_fn(|| rig.server.poll_job()).find(Job::is_urgent)
}

/// Has `writers` share one sync, and one more write during it.
fn just_synced(writers: u64) -> Rig {
    let mut rig = Rig::new();
    (1..=writers).for_each(|client| write(&mut rig, client));
    let sync = next_sync(&mut rig).unwrap();
    write(&mut rig, 0);
    rig.server.handle_done(sync.run());
    rig.pass(Duration::ZERO);
    rig
}

#[test]
fn a_few_writers_never_wait_for_a_sync_to_begin() {
    assert!(next_sync(&mut just_synced(8)).is_some());
}

#[test]
fn among_many_writers_a_sync_waits_and_the_server_wakes_for_it() {
    let mut rig = just_synced(100);
    assert!(next_sync(&mut rig).is_none());
    let wait = rig.server.run(&mut Vec::new()) - rig.now();
    assert!(wait < Duration::from_millis(2), "{wait:?}");
    rig.pass(wait);
    assert!(next_sync(&mut rig).is_some());
}
