//! Garbage collection and deleted inodes, with a disk that is old or hangs.

use std::time::Duration;

use bytes::Bytes;
use fastrand::Rng;
use sixfold_fs::inode::{FileLock, FileLockOwner, Kind};
use sixfold_fs::ops::Seize;
use sixfold_fs::{Client, Error, Rename};
use sixfold_protocol::{InodeId, SET_SIZE};

use super::KEPT_OUT_MAX;
use crate::harness::{Farm, ROOT, SECOND, new};
use crate::plan::Plan;
use crate::world::{Damage, NodeId, Stop};

impl Farm {
    /// A farm with no clients but those that the test adds.
    pub(super) fn without_clients(seed: u64) -> Self {
        Self::slower_with(seed, |plan| Plan { lockings: Vec::new(), ..plan })
    }

    /// Two servers stop during a `mkdir`, and server 0 is backed up before they return. Server 1 is backed up once the
    /// directory has been used. Gives the directory long after its removal, unless the `mkdir` came to nothing.
    fn with_removed_directory(seed: u64) -> Option<(Self, NodeId, InodeId)> {
        let (mut farm, mut rng) = (Self::without_clients(seed), Rng::with_seed(seed));
        let [maker, other] = [(); 2].map(|()| farm.idle_mount());
        let top = farm.create(maker, ROOT, "top", new(Kind::Directory));
        farm.create(other, ROOT, "saved", new(Kind::File));
        let mkdir =
            farm.start(maker, async move |it| it.create(top, "job".into(), new(Kind::Directory)).await);
        farm.pass(Duration::from_micros(rng.u64(..8_000)));
        [4, 5].into_iter().for_each(|server| farm.world.stop(server, Stop::Crash));
        _ = farm.wait(mkdir, 200 * SECOND).expect("the call ends");
        _ = farm.answer(other, async move |client| client.lookup(top, "job".into()).await);
        farm.pass(SECOND);
        farm.world.drive(0).back_up();
        [4, 5].into_iter().for_each(|server| farm.world.start(server));
        farm.pass(15 * SECOND);

        let (job, _) = farm.answer(other, async move |client| client.lookup(top, "job".into()).await).ok()?;
        // As after two more crashes of its writers.
        for _ in 0..2 {
            farm.answer(other, async move |client| client.apply(job, Seize { recover: true }).await).unwrap();
        }
        farm.pass(2 * SECOND);
        farm.world.drive(1).back_up();
        farm.answer(other, async move |client| client.rmdir(top, "job".into()).await).unwrap();
        farm.pass(30 * SECOND);
        assert_eq!(farm.answer(other, async move |client| client.stat(job).await), Err(Error::Gone(job)));
        Some((farm, other, job))
    }

    /// Has one server go back to its backup, and says whether it heals within a minute.
    pub(super) fn restore_server(&mut self, server: NodeId) -> bool {
        self.world.damage(server, Damage::Rollback);
        self.world.stop(server, Stop::Crash);
        self.world.start(server);
        self.heals(server)
    }

    pub(super) fn heals(&mut self, server: NodeId) -> bool {
        (0..600).any(|_| {
            self.pass(SECOND / 10);
            self.world.server(server).health().is_in_sync()
        })
    }

    /// Like `restore`, but it gives garbage collection a minute, after which the whole set must be in sync.
    fn restore_and_settle(&mut self, server: NodeId) -> bool {
        self.restore_server(server);
        self.pass(60 * SECOND);
        (0..SET_SIZE).all(|server| self.world.server(server).health().is_in_sync())
    }
}

#[test]
fn one_old_disk_does_not_bring_a_removed_directory_back() {
    let takes_a_file = |&seed: &u64| {
        let Some((mut farm, node, job)) = Farm::with_removed_directory(seed) else { return false };
        assert!(farm.restore_and_settle(0));
        // What `mv /saved .` does in a shell that has stayed in the removed directory.
        let saved = || "saved".into();
        farm.answer(node, async move |it| it.rename(ROOT, saved(), job, saved(), Rename::Replace).await)
            .is_ok()
    };
    let seeds = Vec::from_iter((0..20).filter(takes_a_file));
    assert!(seeds.is_empty(), "a file has been moved into a removed directory under the seeds {seeds:?}");
}

#[test]
fn a_second_old_disk_heals_after_the_first_has() {
    let never_heals = |&seed: &u64| {
        let Some((mut farm, ..)) = Farm::with_removed_directory(seed) else { return false };
        assert!(farm.restore_and_settle(0));
        !farm.restore_and_settle(1)
    };
    let seeds = Vec::from_iter((0..20).filter(never_heals));
    assert!(seeds.is_empty(), "server 1 has not healed under the seeds {seeds:?}");
}

/// How long a dead machine keeps a lock that it took after one disk had hung. The file had been left alone for a
/// while. Meanwhile another machine deletes a file every second, if `deletes`.
fn time_kept_out(seed: u64, deletes: bool) -> Duration {
    let mut farm = Farm::without_clients(seed);
    let [mortal, survivor] = [(); 2].map(|()| farm.idle_mount());
    let file = farm.create(survivor, ROOT, "file", new(Kind::File));
    let names = || (0..60).map(|count| Bytes::from(format!("{count}")));
    for name in names() {
        farm.answer(survivor, async move |client| client.create(ROOT, name, new(Kind::File)).await).unwrap();
        farm.pass(SECOND / 10);
    }
    farm.pass(10 * SECOND);
    farm.world.drive(seed as usize % SET_SIZE).slow_down(1000 * SECOND);
    farm.start(survivor, async move |client| {
        for name in names().filter(|_| deletes) {
            client.unlink(ROOT, name).await.unwrap();
            client.sleep(SECOND).await;
        }
    });
    let lock = async move |client: Client| {
        let owner = FileLockOwner { client: client.id(), token: 1, flock: true };
        let lock = FileLock { owner, bytes: 0..u64::MAX, exclusive: true, pid: 0, serial: 0 };
        (
            client.open(file),
            client.wait_for_file_lock(file, lock, std::future::pending::<()>()).await.unwrap(),
        )
    };
    let _held = farm.answer(mortal, lock);
    farm.pass(5 * SECOND + SECOND * seed as u32);
    farm.world.stop(mortal, Stop::PowerCut);
    let died_at = farm.world.now();
    farm.answer(survivor, lock);
    farm.world.now() - died_at
}

#[test]
fn a_dead_machine_loses_its_lock_in_time_while_one_disk_hangs() {
    let times = [false, true].map(|deletes| Vec::from_iter((0..6).map(|seed| time_kept_out(seed, deletes))));
    let in_time = times.iter().flatten().all(|time| *time <= KEPT_OUT_MAX);
    assert!(in_time, "alone, and beside deletions: {times:.1?}");
}
