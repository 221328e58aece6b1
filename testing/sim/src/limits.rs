//! What an ordinary user can make very large, with no fault.

use std::collections::BTreeSet;
use std::future::pending;
use std::ops::Range;

use bytes::Bytes;
use sixfold_fs::inode::{Decider, FileLock, FileLockOwner, Kind, Role};
use sixfold_fs::ops::{Decide, HasVoted};
use sixfold_fs::{Client, Error, Rename, Unlocked};
use sixfold_protocol::SET_SIZE;

use crate::harness::{Farm, ROOT, SECOND, new};
use crate::plan::Plan;
use crate::world::Flaw;

#[test]
fn a_move_into_a_deep_tree_ends_and_is_refused_beyond_the_limit() {
    let mut farm = Farm::slower(0);
    let (maker, mover) = (farm.idle_mount(), farm.idle_mount());
    let deepest = (0..4096).fold(ROOT, |dir, _| farm.create(maker, dir, "d", new(Kind::Directory)));
    let too_deep = farm.create(maker, deepest, "d", new(Kind::Directory));
    farm.create(maker, ROOT, "moved", new(Kind::Directory));
    for (into, expected) in [(too_deep, Err(Error::NameTooLong)), (deepest, Ok(()))] {
        let moved = farm.answer(mover, async move |client| {
            client.rename(ROOT, "moved".into(), into, "moved".into(), Rename::Replace).await
        });
        assert_eq!(moved, expected);
        farm.pass(SECOND);
    }
}

/// The network is so slow, and the cache so small, that garbage collection aborts an attempt that walks up step by step.
#[test]
fn a_move_into_a_deep_tree_commits_over_a_slow_network() {
    let mut farm =
        Farm::slower_with(0, |plan| Plan { network_micros: 20_000, cache_bytes: 16 << 10, ..plan });
    let mount = farm.idle_mount();
    let deepest = (0..400).fold(ROOT, |dir, _| farm.create(mount, dir, "d", new(Kind::Directory)));
    farm.create(mount, ROOT, "moved", new(Kind::Directory));
    let rename = farm.start(mount, async move |client| {
        client.rename(ROOT, "moved".into(), deepest, "moved".into(), Rename::Replace).await
    });
    assert_eq!(farm.wait(rename, 1000 * SECOND), Some(Ok(())));
}

/// Another client keeps raising the decider's abort watermark, several times in each round trip.
#[test]
fn a_call_whose_every_attempt_is_aborted_ends_at_its_deadline() {
    let mut farm = Farm::slower_with(0, |plan| Plan { network_micros: 100, ..plan });
    let [mount, rival] = [(); 2].map(|()| farm.idle_mount());
    let target = farm.create(mount, ROOT, "target", new(Kind::Directory));
    farm.create(mount, ROOT, "moved", new(Kind::Directory));
    for node in (0..SET_SIZE).chain([mount, rival]) {
        farm.world.network.set_flaw(node, Some(Flaw::Delay(SECOND / 50)));
    }
    // They wait for no answer, or they would come in bunches, and an attempt could slip through between two of those.
    let _aborts = farm.repeat(rival, SECOND / 100, move |client| async move {
        let decider = Decider { inode: target, role: Role::Directory, seen: u64::MAX };
        let (question, asker) =
            (HasVoted { tx: client.new_id(), slot: 0, decider, asker: ROOT }, client.clone());
        client.spawn(async move { _ = asker.apply(target, Decide(question)).await });
        Ok(())
    });
    farm.pass(SECOND);
    let rename = farm.start(mount, async move |client| {
        client.rename(ROOT, "moved".into(), target, "moved".into(), Rename::Replace).await
    });
    assert_eq!(farm.wait(rename, 1000 * SECOND), Some(Err(Error::TooManyRetries(target))));
}

fn lock_of(client: &Client, token: u64, bytes: Range<u64>) -> FileLock {
    let owner = FileLockOwner { client: client.id(), token, flock: false };
    FileLock { owner, bytes, exclusive: true, pid: 0, serial: 0 }
}

/// The record's key, as another owner is told of it, after each of the holder's calls.
#[test]
fn an_owner_that_keeps_locking_and_unlocking_seldom_gets_a_new_key() {
    let mut farm = Farm::slower(0);
    let mount = farm.idle_mount();
    let file = farm.create(mount, ROOT, "file", new(Kind::File));
    let keys = farm.answer(mount, async move |client| {
        let (held, flipped) = (lock_of(&client, 1, 0..1), lock_of(&client, 1, 5..6));
        client.try_file_lock(file, held).await.unwrap();
        let mut keys = BTreeSet::new();
        for _ in 0..100 {
            client.try_file_lock(file, flipped.clone()).await.unwrap();
            client.free_file_lock(file, flipped.owner, flipped.bytes.clone()).await.unwrap();
            keys.insert(client.test_file_lock(file, lock_of(&client, 2, 0..1)).await.unwrap().unwrap().id());
        }
        keys
    });
    assert!(keys.len() <= 4, "200 calls have used {} keys", keys.len());
}

/// The unlock is so slow that the client gives its serial up.
#[test]
fn the_rest_of_an_owners_locks_outlive_an_unlock_that_waits_for_paused_servers() {
    let mut farm = Farm::slower(0);
    let mount = farm.idle_mount();
    let file = farm.create(mount, ROOT, "file", new(Kind::File));
    let lock = lock_of(&farm.world.client(mount).unwrap(), 1, 0..2);
    let owner = lock.owner;
    for lock in vec![lock; 10] {
        farm.answer(mount, async move |client| client.try_file_lock(file, lock).await).unwrap();
    }
    (0..SET_SIZE).for_each(|server| farm.world.pause(server));
    let unlock = farm.start(mount, async move |client| client.free_file_lock(file, owner, 0..1).await);
    farm.pass(5 * SECOND / 2);
    (0..SET_SIZE).for_each(|server| farm.world.resume(server));
    assert_eq!(farm.wait(unlock, 10 * SECOND), Some(Ok(Unlocked::Cleanly)));
    farm.pass(20 * SECOND);
    farm.answer(mount, async move |client| client.write(file, 1, "still locked".into()).await).unwrap();
}

/// Decoding a record allocates, so the allocations show how many are decoded. The simulator runs on one thread.
#[test]
fn idle_waiters_for_a_file_lock_cost_in_proportion_to_their_number() {
    let [few, many] = [100, 800].map(|waiters| {
        let mut farm = Farm::slower(0);
        let (holder, waiter) = (farm.idle_mount(), farm.idle_mount());
        let file = farm.create(holder, ROOT, "file", new(Kind::File));
        farm.answer(holder, async move |client| client.try_file_lock(file, lock_of(&client, 0, 0..1)).await)
            .unwrap();
        for token in 0..waiters {
            farm.start(waiter, async move |client| {
                client.wait_for_file_lock(file, lock_of(&client, token, 0..1), pending::<()>()).await
            });
        }
        farm.pass(5 * SECOND);
        allocation_counter::measure(|| farm.pass(4 * SECOND)).count_total
    });
    assert!(many < 8 * few, "eight times the waiters make {many} allocations in place of {few}");
}

/// The hash multiplies the first eight bytes, xored with a public constant, by the next eight.
fn colliding_name(number: usize) -> Bytes {
    [&b"\xb8\xfe\x6c\x39\x23\xa4\x4b\xbe"[..], format!("{number:08}-frame-of-a-shot").as_bytes()]
        .concat()
        .into()
}

/// The lister takes only a part of each page, as the kernel does, and may remove what it has seen, as `rm -r` does.
#[test]
fn a_listing_shows_every_name_of_many_that_have_the_same_position() {
    let mut farm = Farm::slower(0);
    let (maker, lister) = (farm.idle_mount(), farm.idle_mount());
    let others = (0..50).map(|number| Bytes::from(number.to_string()));
    let names = BTreeSet::from_iter((0..600).map(colliding_name).chain(others));
    for name in names.clone() {
        farm.answer(maker, async move |client| client.create(ROOT, name, new(Kind::File)).await).unwrap();
    }
    for (taken, removes) in [(usize::MAX, false), (7, false), (100, true)] {
        let mut seen = farm.answer(lister, async move |client| {
            let (mut seen, mut after) = (Vec::new(), 0);
            while let page = client.list(ROOT, after).await.unwrap()
                && !page.is_empty()
            {
                for line in page.into_iter().take(taken) {
                    if removes {
                        client.unlink(ROOT, line.name.clone()).await.unwrap();
                    }
                    after = line.position;
                    seen.push(line.name);
                }
            }
            seen
        });
        seen.sort();
        assert!(seen.iter().eq(&names), "{} of {} names were listed", seen.len(), names.len());
    }
}

#[test]
#[ignore = "known issue: colliding-offsets"]
fn an_offset_among_names_that_have_the_same_position_outlasts_many_listings() {
    let mut farm = Farm::slower(0);
    let mount = farm.idle_mount();
    let resumed = farm.answer(mount, async |client| {
        for name in (0..250).map(colliding_name) {
            client.create(ROOT, name, new(Kind::File)).await.unwrap();
        }
        let offset = client.list(ROOT, 0).await.unwrap()[0].position;
        for _ in 0..300 {
            client.list(ROOT, 0).await.unwrap();
        }
        client.list(ROOT, offset).await.map(drop)
    });
    resumed.expect("the offset is forgotten");
}
