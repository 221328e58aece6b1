//! A program changes other files under a file lock. None of its changes may land once another machine has that lock.

use std::future::pending;
use std::sync::mpsc::Receiver;
use std::time::Duration;

use fastrand::Rng;
use sixfold_fs::inode::{FileLock, FileLockOwner, Kind};
use sixfold_fs::{Client, Error, Locking, Open, Rename, Result};
use sixfold_protocol::{InodeId, SET_SIZE, SetId};

use crate::fault::Fault;
use crate::harness::{Farm, ROOT, SECOND, new};
use crate::plan::Plan;
use crate::world::{NodeId, Stop};

fn fenced_if(is_fenced: bool, client: Client) -> Client {
    if is_fenced { client.fenced() } else { client }
}

fn lock(client: &Client) -> FileLock {
    let owner = FileLockOwner { client: client.id(), token: 1, flock: true };
    FileLock { owner, bytes: 0..u64::MAX, exclusive: true, pid: 0, serial: 0 }
}

/// A machine that holds the lock on a file.
struct Holder {
    node: NodeId,
    locked: InodeId,
    _open: Open,
}

impl Holder {
    fn new(farm: &mut Farm, seed: u64) -> Self {
        let node =
            farm.world.add_node(None, [Locking::Home, Locking::Eager, Locking::PerOp][seed as usize % 3]);
        let locked = farm.create(node, ROOT, "lock", new(Kind::File));
        let take = async move |client: Client| client.try_file_lock(locked, lock(&client)).await;
        assert_eq!(farm.answer(node, take), Ok(None));
        Self { node, locked, _open: farm.world.client(node).unwrap().open(locked) }
    }

    /// Makes every kind of change in a new directory, until one fails.
    fn keep_changing(&self, farm: &mut Farm, name: &'static str, is_guarded: bool) -> Changes {
        let dir = farm.create(self.node, ROOT, name, new(Kind::Directory));
        let journal = farm.create(self.node, dir, "journal", new(Kind::File));
        let failure = farm.start(self.node, async move |client| {
            let client = fenced_if(is_guarded, client);
            loop {
                let round = async {
                    client.append(journal, "x".into()).await?;
                    client.create(dir, "draft".into(), new(Kind::File)).await?;
                    client.append(journal, "x".into()).await?;
                    client.rename(dir, "draft".into(), dir, "final".into(), Rename::Replace).await?;
                    client.unlink(dir, "final".into()).await
                };
                match round.await {
                    Ok(()) => client.sleep(SECOND / 10).await,
                    Err(error) => return error,
                }
            }
        });
        Changes { dir, journal, failure }
    }
}

struct Changes {
    dir: InodeId,
    journal: InodeId,
    failure: Receiver<Error>,
}

async fn look(client: &Client, dir: InodeId, journal: InodeId) -> Result<(String, u64)> {
    Ok((format!("{:?}", client.list(dir, 0).await?), client.stat(journal).await?.size))
}

#[test]
fn no_change_lands_under_the_next_holder_wherever_a_pause_or_a_cut_finds_it() {
    let mut losses = 0;
    for seed in 0..90 {
        let (mut farm, mut rng) = (Farm::slower(seed), Rng::with_seed(seed).fork());
        let (holder, next) = (Holder::new(&mut farm, seed), farm.idle_mount());
        farm.pass(Duration::from_millis(rng.u64(..3000)));
        let Changes { dir, journal, failure } = holder.keep_changing(&mut farm, "guarded", true);
        let bystander = holder.keep_changing(&mut farm, "other", false);
        let locked = holder.locked;
        let found = farm.start(next, async move |client| {
            assert_eq!(client.wait_for_file_lock(locked, lock(&client), pending::<()>()).await, Ok(true));
            look(&client, dir, journal).await
        });
        farm.pass(Duration::from_micros(rng.u64(..40_000)));

        // A cut just before a pause leaves calls that have begun, but have reached no server.
        let faults =
            [&[Fault::Pause][..], &[Fault::Isolate], &[Fault::Isolate, Fault::Pause]][seed as usize / 3 % 3];
        let mut remedies = Vec::new();
        for fault in faults {
            remedies.extend(fault.strike(holder.node, &mut farm.world, &mut rng));
            farm.pass(SECOND / 4);
        }
        // The servers decide to revoke at about this time, so the holder often comes back just before or after.
        farm.pass(Duration::from_millis(rng.u64(5500..10_500)));
        remedies.into_iter().for_each(|remedy| remedy.apply(&mut farm.world));
        farm.pass(6 * SECOND);
        if let Ok(found) = found.try_recv() {
            losses += 1;
            let now = farm.answer(next, async move |client| look(&client, dir, journal).await);
            assert_eq!(now.unwrap(), found.unwrap(), "seed {seed}");
            assert!(failure.try_recv().is_ok(), "seed {seed}");
        } else if faults == [Fault::Pause] {
            assert_eq!(failure.try_recv().ok(), None, "seed {seed}: the lock still stands");
        }
        if faults == [Fault::Pause] {
            assert_eq!(bystander.failure.try_recv().ok(), None, "seed {seed}");
        }
    }
    assert!((20..85).contains(&losses), "both outcomes must be tried, but {losses} runs lost the lock");
}

#[test]
fn a_holder_goes_on_through_a_short_pause_and_a_slow_restart_of_every_server() {
    for seed in 0..3 {
        let mut farm = Farm::slower(seed);
        let holder = Holder::new(&mut farm, seed);
        let Changes { journal, failure, .. } = holder.keep_changing(&mut farm, "guarded", true);
        farm.pass(SECOND);
        farm.world.pause(holder.node);
        farm.pass(11 * SECOND / 2);
        farm.world.resume(holder.node);
        for server in 0..SET_SIZE {
            farm.pass(8 * SECOND);
            farm.world.stop(server, Stop::Crash);
            for _ in 0..4 {
                let mut size = |time| {
                    farm.pass(time);
                    farm.answer(holder.node, async move |client| client.stat(journal).await).unwrap().size
                };
                assert!(size(Duration::ZERO) < size(2 * SECOND), "seed {seed}: the changes stall");
            }
            farm.world.start(server);
        }
        assert_eq!(failure.try_recv().ok(), None, "seed {seed}");
    }
}

/// A new file in the second set.
fn file_in_another_set(farm: &mut Farm, node: NodeId) -> InodeId {
    let mkdir = |name: u32| {
        let mkdir = async move |client: Client| {
            client.create(ROOT, name.to_string().into(), new(Kind::Directory)).await
        };
        farm.answer(node, mkdir).unwrap().0
    };
    let dir = (0..).map(mkdir).find(|dir| dir.set() == SetId(1)).unwrap();
    farm.create(node, dir, "journal", new(Kind::File))
}

/// The lock could get no new serial in a set that is read-only, and needs none.
#[test]
fn a_holder_that_has_had_to_reconnect_changes_other_sets_while_its_locks_set_is_read_only() {
    for seed in 0..3 {
        let mut farm = Farm::slower_with(seed, |plan| Plan { sets: 2, ..plan });
        let Holder { node, _open, .. } = Holder::new(&mut farm, seed);
        let journal = file_in_another_set(&mut farm, node);
        farm.world.network.break_calls(node, &[0, 1, 2, 3], true);
        [4, 5].into_iter().for_each(|server| farm.world.stop(server, Stop::Crash));
        farm.pass(10 * SECOND);
        let appended = farm
            .answer(node, async move |client| client.fenced().append(journal, "x".into()).await.map(drop));
        assert_eq!(appended, Ok(()), "seed {seed}");
    }
}

/// As when SQLite's database and journal are in two sets. The journal's lock still stands, and so is no fence.
#[test]
fn a_holder_that_is_cut_off_from_one_locks_set_cannot_change_a_file_that_it_has_locked_in_another() {
    let mut farm = Farm::slower_with(0, |plan| Plan { sets: 2, ..plan });
    let (Holder { node, locked, _open }, next) = (Holder::new(&mut farm, 0), farm.idle_mount());
    let journal = file_in_another_set(&mut farm, node);
    let _journal_open = farm.world.client(node).unwrap().open(journal);
    assert_eq!(
        farm.answer(node, async move |client| client.try_file_lock(journal, lock(&client)).await),
        Ok(None)
    );

    let cut = Vec::from_iter((0..SET_SIZE).flat_map(|server| [(node, server), (server, node)]));
    farm.world.network.block(&cut);
    farm.pass(12 * SECOND);
    assert_eq!(
        farm.answer(next, async move |client| client.try_file_lock(locked, lock(&client)).await),
        Ok(None)
    );
    farm.world.network.unblock(&cut);
    farm.pass(5 * SECOND);
    let mut append = |is_guarded| {
        farm.answer(node, async move |client| {
            fenced_if(is_guarded, client).append(journal, "x".into()).await.map(drop)
        })
    };
    assert_eq!((append(true), append(false)), (Err(Error::FileLockLost(locked)), Ok(())));
}

/// The holder reaches four servers of each set, so it is never silent, and can commit nothing by itself.
#[test]
fn a_slow_unlock_frees_its_bytes_and_leaves_the_rest_to_guard_a_change_that_is_under_way() {
    for seed in 0..6 {
        let mut farm = Farm::slower_with(seed, |plan| Plan { sets: 2, ..plan });
        let (Holder { node, locked, _open }, next) = (Holder::new(&mut farm, seed), farm.idle_mount());
        let journal = file_in_another_set(&mut farm, node);
        farm.pass(8 * SECOND);
        let cut = [0, 1, SET_SIZE, SET_SIZE + 1].map(|server| [(node, server), (server, node)]).concat();
        farm.world.network.block(&cut);
        farm.start(node, async move |client| client.free_file_lock(locked, lock(&client).owner, 0..1).await);
        farm.pass(19 * SECOND / 10);
        let appended =
            farm.start(node, async move |client| client.fenced().append(journal, "x".into()).await);
        let freed = farm.start(next, async move |client| {
            while client.try_file_lock(locked, FileLock { bytes: 0..1, ..lock(&client) }).await != Ok(None) {
                client.sleep(SECOND / 50).await;
            }
        });
        let rest = farm.start(next, async move |client| {
            client.wait_for_file_lock(locked, lock(&client), pending::<()>()).await
        });
        farm.wait(freed, 8 * SECOND).expect("the byte is free within 10 s of the unlock");
        farm.pass(10 * SECOND);
        farm.world.network.unblock(&cut);
        let appended = farm.wait(appended, 20 * SECOND).expect("the call ends");
        let size = async move |client: Client| client.stat(journal).await.unwrap().size;
        let found = farm.answer(next, size);
        let is_unknown = appended.as_ref().is_err_and(Error::is_unknown);
        assert!(
            is_unknown || found == u64::from(appended.is_ok()),
            "seed {seed}: {appended:?} left {found} bytes"
        );
        assert_eq!(farm.wait(rest, 10 * SECOND), None, "seed {seed}: a live holder has lost its lock");
        farm.call(node, async move |client| {
            client.free_file_lock(locked, lock(&client).owner, 0..u64::MAX).await
        });
        farm.pass(10 * SECOND);
        let holds = async move |client: Client| client.holds_file_lock_at(locked, 1);
        assert!(farm.answer(next, holds), "seed {seed}: the waiter has not got the rest");
        assert_eq!(farm.answer(next, size), found, "seed {seed}: a change has landed under the next holder");
    }
}

#[test]
fn no_change_lands_under_the_next_holder_after_the_holders_clocks_stood_still() {
    for seed in 0..30 {
        let (mut scene, mut rng) = (Farm::slower(seed), Rng::with_seed(seed).fork());
        let (holder, next) = (Holder::new(&mut scene, seed), scene.idle_mount());
        scene.client(holder.node).doubt_clock();
        scene.pass(8 * SECOND);
        let Changes { dir, journal, failure } = holder.keep_changing(&mut scene, "guarded", true);
        scene.pass(Duration::from_micros(rng.u64(..40_000)));
        scene.world.pause(holder.node);
        scene.pass([12, 50][seed as usize % 2] * SECOND);
        let locked = holder.locked;
        let found = scene.answer(next, async move |client| {
            assert_eq!(client.try_file_lock(locked, lock(&client)).await, Ok(None));
            look(&client, dir, journal).await
        });
        scene.world.thaw(holder.node);
        scene.pass(20 * SECOND);
        assert_eq!(
            scene.answer(next, async move |client| look(&client, dir, journal).await),
            found,
            "seed {seed}"
        );
        assert!(failure.try_recv().is_ok(), "seed {seed}");
    }
}

#[test]
fn a_holder_goes_on_after_a_long_cut_and_a_failed_unlock_if_nobody_has_asked_for_its_lock() {
    for seed in 0..6 {
        let mut scene = Farm::slower(seed);
        let (holder, next) = (Holder::new(&mut scene, seed), scene.idle_mount());
        let Holder { node, locked, .. } = holder;
        let cut = Vec::from_iter((0..SET_SIZE).flat_map(|server| [(node, server), (server, node)]));
        scene.world.network.block(&cut);
        let unlock =
            async move |client: Client| client.free_file_lock(locked, lock(&client).owner, 0..1).await;
        assert!(scene.answer(node, unlock).is_err());
        scene.pass(60 * SECOND);
        scene.world.network.unblock(&cut);
        scene.pass(10 * SECOND);

        let Changes { failure, .. } = holder.keep_changing(&mut scene, "guarded", true);
        scene.pass(20 * SECOND);
        assert_eq!(failure.try_recv().ok(), None, "seed {seed}");
        let are_free = [0..1, 1..2].map(|bytes| {
            scene.answer(next, async move |client| {
                client.try_file_lock(locked, FileLock { bytes, ..lock(&client) }).await == Ok(None)
            })
        });
        assert_eq!(are_free, [true, false], "seed {seed}");
    }
}
