//! What file locks cost, and what their queue does in one exact order of events.

use std::ops::Range;
use std::sync::mpsc::{self, Receiver};

use futures::future::pending;
use sixfold_fs::inode::{FileLock, FileLockOwner};
use sixfold_fs::ops::RevokeFileLocks;
use sixfold_fs::{Client, Locking, Rename, Result};
use sixfold_protocol::InodeId;
use sixfold_protocol::timing::{LEASE_MAX, PARKED_MAX, UNLOCK_WITHIN, WAIT_MAX};
use sixfold_server::Limits;

use crate::lockstep::{Lockstep, NAME, ROUND};

const ALL: Range<u64> = 0..u64::MAX;

fn lock(client: &Client, program: u64, bytes: Range<u64>) -> FileLock {
    let owner = FileLockOwner { client: client.id(), token: program, flock: false };
    FileLock { owner, bytes, exclusive: true, pid: 0, serial: 0 }
}

fn wait(world: &mut Lockstep, client: usize, program: u64, bytes: Range<u64>) -> Receiver<Result<bool>> {
    let (client, file, (answer, answered)) = (world.clients[client].clone(), world.file, mpsc::channel());
    client.clone().spawn(async move {
        _ = answer
            .send(client.wait_for_file_lock(file, lock(&client, program, bytes), pending::<()>()).await);
    });
    answered
}

async fn unlock(client: Client, file: InodeId, program: u64) {
    client.free_file_lock(file, lock(&client, program, ALL).owner, ALL).await.unwrap();
}

/// A world in which the file is at its home, both clients have written to it, and program 0 of client 0 has locked it.
fn locked(limits: Limits) -> Lockstep {
    let mut world = Lockstep::with_limits(Locking::Home, limits);
    (0..4).for_each(|turn| drop(world.write((turn + 1) % 2, 0, 1)));
    let first = wait(&mut world, 0, 0, ALL);
    world.pass(5 * ROUND);
    assert_eq!(first.try_recv(), Ok(Ok(true)));
    world.write(1, 0, 1);
    world
}

/// Lets `rounds` pass, and counts the clients' requests, the homes' log entries and the syncs in series.
fn cost(world: &mut Lockstep, rounds: u32) -> (usize, u64, usize) {
    let (entries, syncs) = (world.of_homes().entries, world.syncs_in_series);
    let requests = (0..rounds).map(|_| world.round().len()).sum();
    (requests, world.of_homes().entries - entries, world.syncs_in_series - syncs)
}

#[test]
fn a_lock_that_is_free_costs_one_request_and_one_sync() {
    let mut world = locked(Limits::default());
    world.call(0, |client, file| unlock(client, file, 0));
    let granted = wait(&mut world, 1, 0, ALL);
    assert_eq!(cost(&mut world, 10), (1, 1, 1));
    assert_eq!(granted.try_recv(), Ok(Ok(true)));
}

#[test]
fn one_request_and_one_sync_free_a_lock_and_hand_it_to_each_waiter_in_turn() {
    let mut world = locked(Limits::default());
    let waiters = Vec::from_iter((1..20).map(|program| {
        let granted = wait(&mut world, program as usize % 2, program, ALL);
        assert_eq!(cost(&mut world, 5), (2, 1, 1), "one request joins the queue, and one is parked");
        granted
    }));
    for (holder, next) in (0..).zip(&waiters) {
        let (client, file) = (world.clients[holder as usize % 2].clone(), world.file);
        client.spawn(unlock(client.clone(), file, holder));
        // The answers reach the programs in the second round.
        assert_eq!(cost(&mut world, 2), (1, 1, 1));
        assert_eq!(next.try_recv(), Ok(Ok(true)));
        assert!(waiters.iter().all(|other| other.try_recv().is_err()));
        assert_eq!(cost(&mut world, 5), (0, 0, 0));
    }
}

#[test]
fn a_waiter_renews_its_request_every_two_seconds_for_longer_than_any_call_may_take() {
    let mut world = locked(Limits::default());
    let granted = wait(&mut world, 1, 0, ALL);
    world.pass(5 * ROUND);
    world.round_takes = 10 * ROUND;
    let time = WAIT_MAX + PARKED_MAX;
    let (requests, entries, _) = cost(&mut world, time.div_duration_f32(10 * ROUND) as u32);
    assert!(requests as f32 <= time.div_duration_f32(PARKED_MAX) && entries == 0, "{requests}, {entries}");
    world.call(0, |client, file| unlock(client, file, 0));
    world.pass(2 * ROUND);
    assert_eq!(granted.try_recv(), Ok(Ok(true)));
}

/// The failure of its read would tell it too, but so late that garbage collection could miss the promised ten seconds.
#[test]
fn a_waiter_that_reaches_too_few_servers_gives_its_place_up_before_its_call_fails() {
    let mut world = locked(Limits::default());
    let granted = wait(&mut world, 1, 0, ALL);
    world.pass(5 * ROUND);
    world.reachable = 0;
    let has_given_up = |world: &Lockstep| world.clients[1].with_held_locks(|held| held.has_dropped(1));
    world.pass(PARKED_MAX);
    assert!(!has_given_up(&world));
    world.pass(UNLOCK_WITHIN.least());
    assert!(has_given_up(&world) && granted.try_recv().is_err());
}

#[test]
fn a_log_entry_carries_only_the_locks_that_it_changes() {
    let mut world = Lockstep::new(Locking::Eager);
    let mut bytes_with = |programs: Range<u64>| {
        let last = programs.end - 1;
        programs.for_each(|program| drop(wait(&mut world, 0, program, program / 2..program / 2 + 1)));
        world.pass(10 * ROUND);
        // This write lets the reply cache forget the locks.
        world.write(0, 0, 1);
        world.write(0, 0, 1);
        let of_write = world.last_entry_bytes;
        world.call(0, move |client, file| unlock(client, file, last - 1));
        [of_write, world.last_entry_bytes]
    };
    let (few, many) = (bytes_with(0..2), bytes_with(2..1000));
    // Larger numbers take a few more bytes.
    assert!(many[0] < few[0] + 50 && many[1] < few[1] + 50, "{few:?}, {many:?}");
}

#[test]
fn waiters_cannot_use_up_the_memory_that_their_unlocker_needs_at_the_home() {
    let mut world = locked(Limits { forward_bytes: 40_000, ..Limits::default() });
    let join = |program| (wait(&mut world, program as usize % 2, program, ALL), world.pass(5 * ROUND)).0;
    let waiters = Vec::from_iter((1..20).map(join));
    assert_eq!(world.call(0, |client, file| unlock(client, file, 0)).1.len(), 2);
    assert_eq!(waiters[0].try_recv(), Ok(Ok(true)));
}

#[test]
fn an_owner_that_waits_can_unlock_meanwhile_and_ends_up_with_what_it_was_told() {
    let mut world = Lockstep::new(Locking::Home);
    let _holders = [wait(&mut world, 0, 0, 0..1), wait(&mut world, 1, 0, 1..3)];
    world.pass(20 * ROUND);
    let granted = wait(&mut world, 1, 0, 0..1);
    world.pass(20 * ROUND);
    let free =
        async |client: Client, file| client.free_file_lock(file, lock(&client, 0, ALL).owner, 2..3).await;
    world.call(1, free).0.unwrap();
    world.call(0, |client, file| unlock(client, file, 0));
    world.pass(20 * ROUND);
    assert_eq!(granted.try_recv(), Ok(Ok(true)));
    let held = |world: &mut Lockstep| {
        let test = async |client: Client, file| client.test_file_lock(file, lock(&client, 0, ALL)).await;
        world.call(0, test).0.unwrap().map(|lock| lock.bytes)
    };
    assert_eq!(held(&mut world), Some(0..2));
    world.call(1, |client, file| unlock(client, file, 0));
    assert_eq!(held(&mut world), None);
}

#[test]
fn a_rename_that_began_under_a_lost_lock_does_not_land_under_the_waiter_that_gets_it() {
    const ROOT: InodeId = InodeId::ROOT;
    let mut world = Lockstep::new(Locking::Eager);
    world.pass(LEASE_MAX);
    let _holder = wait(&mut world, 1, 0, ALL);
    world.pass(20 * ROUND);
    let granted = wait(&mut world, 0, 0, ALL);
    world.pass(20 * ROUND);
    world.call(1, async |client, file| client.append(file, "x".into()).await).0.unwrap();

    // The rename finds that its lock stands, and is then held up before its commit.
    let (client, (answer, answered)) = (world.clients[1].clone(), mpsc::channel());
    let rename = async move { client.rename(ROOT, NAME, ROOT, "moved".into(), Rename::Replace).await };
    (world.delayed, world.delayed_inode) = (Some(Vec::new()), Some(ROOT));
    world.clients[1].spawn(async move { answer.send(rename.await).unwrap() });
    world.pass(20 * ROUND);
    let revoke = async |client: Client, file| {
        let lost = client.test_file_lock(file, lock(&client, 0, ALL)).await?.expect("client 1 has the lock");
        client.apply(file, RevokeFileLocks([lost.id()].into())).await
    };
    world.call(0, revoke).0.unwrap();
    world.pass(LEASE_MAX);
    assert_eq!(answered.try_recv().ok(), None);
    let early_grant = granted.try_recv().ok();
    world.end_delay();
    world.pass(5 * LEASE_MAX);
    assert!(
        early_grant.is_none() || answered.try_recv().unwrap().is_err(),
        "the file has moved under its next holder"
    );
    assert_eq!(early_grant.or(granted.try_recv().ok()), Some(Ok(true)));
}
