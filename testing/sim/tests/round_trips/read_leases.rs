//! The rules of read leases whose races the seeds seldom line up, by their numbers in docs/design/read-leases.md.

use std::sync::mpsc::channel;

use sixfold_fs::inode::Kind;
use sixfold_fs::ops::SetAttrs;
use sixfold_fs::{Client, Locking};
use sixfold_protocol::InodeId;
use sixfold_protocol::timing::{LEASE_AFTER, LEASE_MAX};

use crate::lockstep::{Lockstep, NAME, ROUND};

async fn chmod(client: Client, inode: InodeId, mode: u16) {
    client.set_attrs(inode, SetAttrs { mode: Some(mode), ..SetAttrs::default() }).await.unwrap();
}

/// Rule 2. A log entry may outlive its lock term, and so may a read that waits for that entry. Nobody would recall a
/// lease that came with the answer.
#[test]
fn a_read_that_is_answered_after_the_lock_has_left_the_home_gets_no_lease() {
    let mut world = Lockstep::new(Locking::Home);
    let dir = world.create_kind(InodeId::ROOT, "dir".into(), Kind::Directory);
    let neighbour = world.create_kind(dir, "neighbour".into(), Kind::File);
    for inode in [dir, neighbour] {
        world.call(1, |client, _| chmod(client, inode, 0o755));
    }
    world.pass(LEASE_MAX);

    // The lookup waits for the first `chmod` to commit, and by then the home has given the lock up for the second.
    // Just after such a handoff, rule 9 would withhold the lease anyway. So the commit must be slow.
    let ([reader, writer, ..], (answer, answered)) = (world.clients.clone(), channel());
    world.disks_hang = true;
    reader.spawn(chmod(reader.clone(), dir, 0o750));
    world.round();
    reader.clone().spawn(async move { answer.send(reader.entry(dir, &NAME).await).unwrap() });
    world.round();
    writer.advise_lock(dir);
    writer.spawn(chmod(writer.clone(), dir, 0o700));
    world.pass(LEASE_AFTER + 10 * ROUND);
    assert!(answered.try_recv().is_err());
    world.disks_hang = false;
    world.pass(10 * ROUND);
    assert_eq!(answered.try_recv(), Ok(Ok(None)));
    assert!(writer.is_ours(dir));

    // So late a lease would come suspended. Another lease from the same home brings the renewal that revives it.
    world.call(0, async move |client, _| client.stat(neighbour).await).0.unwrap();
    let seen = world.call(0, async move |client, _| client.permissions(dir).await).0.unwrap();
    assert_eq!(seen.mode, 0o700);
}
