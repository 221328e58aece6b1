//! A client that cannot commit its unlock must not keep others out, however many servers still hear it.
//!
//! No fault in the seeds lasts as long as the promised bound, so these tests cut a client off for good.

use std::ops::Range;
use std::time::Duration;

use fastrand::Rng;
use sixfold_fs::inode::{FileLock, FileLockOwner, Kind};
use sixfold_fs::{Client, Error, HardWait, NewInode, Open, Result};
use sixfold_protocol::timing::LEASE_MAX;
use sixfold_protocol::{InodeId, SET_SIZE, WRITE_QUORUM};

use crate::fault::some_of_set;
use crate::harness::{Farm, new};
use crate::plan::Plan;
use crate::world::NodeId;

const KEPT_OUT_MAX: Duration = Duration::from_secs(10);
const HOLDER: NodeId = SET_SIZE;
const WAITER: NodeId = SET_SIZE + 1;

struct LockedFile {
    farm: Farm,
    file: InodeId,
    /// Servers stop looking at a locked file while its holder has it open.
    _open: Option<Open>,
}

fn owner(client: &Client) -> FileLockOwner {
    FileLockOwner { client: client.id(), token: 1, flock: false }
}

impl LockedFile {
    /// A file whose first 20 bytes `HOLDER` has locked.
    fn new(seed: u64) -> Self {
        let mut farm =
            Farm { patience: 6 * KEPT_OUT_MAX, ..Farm::starting(Rng::with_seed(seed).fork(), Plan::calm) };
        assert_eq!([farm.idle_mount(), farm.idle_mount()], [HOLDER, WAITER]);
        farm.pass(2 * LEASE_MAX);
        let file = farm.create(HOLDER, InodeId::ROOT, "file", NewInode { mode: 0, ..new(Kind::File) });
        let mut locked = Self { farm, file, _open: None };
        locked._open = locked.farm.world.client(HOLDER).map(|client| client.open(locked.file));
        assert_eq!(locked.try_lock(HOLDER, 0..20), Ok(true));
        let held_for = Duration::from_millis(locked.farm.rng.u64(..20_000));
        locked.farm.pass(held_for);
        locked
    }

    fn try_lock(&mut self, node: NodeId, bytes: Range<u64>) -> Result<bool> {
        let file = self.file;
        self.farm.answer(node, async move |client| {
            let lock = FileLock { owner: owner(&client), bytes, exclusive: true, pid: 0, serial: 0 };
            Ok(client.try_file_lock(file, lock).await?.is_none())
        })
    }

    /// Cuts `HOLDER` off from some servers, and returns the pairs of nodes that are blocked.
    fn cut_holder(&mut self, servers: usize) -> Vec<(NodeId, NodeId)> {
        let servers = some_of_set(self.farm.rng.usize(..SET_SIZE), servers, &mut self.farm.rng);
        let pairs: Vec<_> = servers.iter().flat_map(|&server| [(HOLDER, server), (server, HOLDER)]).collect();
        self.farm.world.network.block(&pairs);
        pairs
    }

    /// Has `HOLDER` unlock some bytes, and demands that `WAITER` gets bytes 10 to 20 in time.
    fn hand_over(&mut self, bytes: Range<u64>, case: &str) {
        let began = self.farm.world.now();
        let file = self.file;
        self.farm.start(HOLDER, async move |client| client.free_file_lock(file, owner(&client), bytes).await);
        loop {
            let is_taken = self.try_lock(WAITER, 10..20) == Ok(true);
            assert!(self.farm.world.now() - began < KEPT_OUT_MAX, "the waiter is kept out: {case}");
            if is_taken {
                return;
            }
            self.farm.pass(Duration::from_millis(32));
        }
    }
}

#[test]
fn a_client_that_cannot_commit_its_unlock_keeps_nobody_out_for_ten_seconds() {
    for seed in 0..100 {
        let (mut locked, servers) = (LockedFile::new(seed), 2 + seed as usize % 5);
        locked.cut_holder(servers);
        locked.farm.pass(Duration::from_millis(40 * seed));
        locked.hand_over(0..u64::MAX, &format!("seed {seed}, cut from {servers}"));
    }
}

#[test]
fn a_client_that_cannot_commit_a_partial_unlock_keeps_the_rest_unless_it_is_silent() {
    for seed in 0..100 {
        let (mut locked, servers) = (LockedFile::new(seed), 2 + seed as usize % 5);
        let cut = locked.cut_holder(servers);
        // Until the holder has noticed the cut, it may yet get its unlock committed by forwarding it to a home.
        locked.farm.pass(LEASE_MAX + Duration::from_millis(20 * seed));
        locked.hand_over(10..20, &format!("seed {seed}, cut from {servers}"));
        locked.farm.pass(KEPT_OUT_MAX);
        let is_silent = servers >= WRITE_QUORUM;
        assert_eq!(locked.try_lock(WAITER, 0..10), Ok(is_silent), "seed {seed}, cut from {servers}");
        locked.farm.world.network.unblock(&cut);
        locked.farm.pass(KEPT_OUT_MAX);
        let file = locked.file;
        let write = async move |client: Client| client.write(file, 0, "late".into()).await;
        let refusal = locked.farm.answer(HOLDER, write).err();
        assert_eq!(refusal, is_silent.then_some(Error::FileLockLost(file)), "seed {seed}");
    }
}

/// Two paused servers leave the outcome unknown. The set then works again, while the holder stays cut from most of it.
#[test]
fn a_lock_call_that_an_outage_fails_costs_its_owner_no_other_lock_and_leaves_no_new_one() {
    let mut unknown = 0;
    for seed in 0..60 {
        let mut locked = LockedFile::new(seed);
        (0..2).for_each(|server| locked.farm.world.pause(server));
        let outcome = locked.try_lock(HOLDER, [10, 20][seed as usize % 2]..30);
        let cut = locked.cut_holder(4);
        (0..2).for_each(|server| locked.farm.world.resume(server));
        unknown += u32::from(outcome.as_ref().is_err_and(Error::is_unknown));
        locked.farm.pass(KEPT_OUT_MAX);
        assert_eq!(locked.try_lock(WAITER, 0..20), Ok(false), "seed {seed}");
        locked.farm.world.network.unblock(&cut);
        locked.farm.pass(KEPT_OUT_MAX);
        assert_eq!(locked.try_lock(WAITER, 20..30), Ok(outcome.is_err()), "seed {seed}");
        assert_eq!(locked.try_lock(HOLDER, 40..50), Ok(true), "seed {seed}");
    }
    assert!(unknown > 10, "only {unknown} calls were cut short");
}

#[test]
fn a_client_that_four_servers_hear_keeps_the_locks_that_it_has_not_unlocked() {
    let mut locked = LockedFile::new(0);
    let unlocked = locked.file;
    let kept = locked.farm.create(HOLDER, InodeId::ROOT, "other", NewInode { mode: 0, ..new(Kind::File) });
    locked.file = kept;
    assert_eq!(locked.try_lock(HOLDER, 0..20), Ok(true));
    locked.cut_holder(2);
    locked.file = unlocked;
    locked.hand_over(0..u64::MAX, "one file of two");
    locked.file = kept;
    locked.farm.pass(2 * KEPT_OUT_MAX);
    assert_eq!(locked.try_lock(WAITER, 0..20), Ok(false));
}

#[test]
fn an_unlock_is_not_held_up_by_its_owners_hard_wait_for_another_range() {
    for seed in 0..12 {
        let mut locked = LockedFile::new(seed);
        locked.cut_holder(2 + seed as usize % 3);
        locked.farm.pass(Duration::from_millis(300 * seed));
        let file = locked.file;
        let _further = locked.farm.start(HOLDER, async move |client| {
            let lock = FileLock { owner: owner(&client), bytes: 30..40, exclusive: true, pid: 0, serial: 0 };
            HardWait::default().around(Box::pin(client.try_file_lock(file, lock))).await
        });
        locked.farm.pass(Duration::from_millis(100));
        locked.hand_over(10..20, &format!("seed {seed}"));
        assert_eq!(locked.try_lock(WAITER, 0..10), Ok(false), "seed {seed}");
    }
}
