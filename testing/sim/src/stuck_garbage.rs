//! An inode that cannot be settled, for a while or for ever, must cost the other inodes nothing.
//!
//! Garbage collection tries such an inode again and again. No fault in the seeds lasts long enough to show what the tries
//! add up to.

mod backups;
mod degraded;

use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use fastrand::Rng;
use sixfold_fs::inode::{self, Attrs, Decider, FileLock, FileLockOwner, InodeState, Intent, Kind, Life};
use sixfold_fs::ops::{Birth, Edit, Move, PauseNames};
use sixfold_fs::{Client, Error, Locking, NewInode};
use sixfold_protocol::access::Role;
use sixfold_protocol::timing::LEASE_MAX;
use sixfold_protocol::{ClientId, InodeId, OpId, SET_SIZE, SetId, WallTime};

use crate::harness::{Farm, on_cases};
use crate::hostile::Attacker;
use crate::plan::Plan;
use crate::world::{NodeId, Stop};

/// The longest that a file lock may outlast its client.
const KEPT_OUT_MAX: Duration = Duration::from_secs(10);
const MORTAL: NodeId = SET_SIZE;
const SURVIVOR: NodeId = SET_SIZE + 1;

/// One set with two clients, `MORTAL` and `SURVIVOR`.
struct Pair {
    farm: Farm,
}

impl Pair {
    fn new(seed: u64) -> Self {
        let farm =
            Farm { patience: 12 * KEPT_OUT_MAX, ..Farm::starting(Rng::with_seed(seed).fork(), Plan::calm) };
        let mut pair = Self { farm };
        [MORTAL, SURVIVOR].iter().for_each(|_| _ = pair.farm.world.add_node(None, Locking::Eager));
        pair.farm.pass(2 * LEASE_MAX);
        pair
    }

    fn create(&mut self, name: &'static str) -> InodeId {
        let new = NewInode { kind: Kind::File, mode: 0, uid: 0, gid: 0, device: 0, target: "".into() };
        self.farm
            .answer(MORTAL, async move |client| client.create(InodeId::ROOT, name.into(), new).await)
            .unwrap()
            .0
    }

    fn try_lock(&mut self, node: NodeId, file: InodeId) -> bool {
        self.farm.answer(node, async move |client| {
            let owner = FileLockOwner { client: client.id(), token: 1, flock: false };
            let lock = FileLock { owner, bytes: 0..1, exclusive: true, pid: 0, serial: 0 };
            client.try_file_lock(file, lock).await.unwrap().is_none()
        })
    }

    /// Gives four servers one history of an inode and two another, so that no write to it ever finds five.
    fn ruin(&mut self, inode: InodeId) {
        for (term, slots) in [(1, 0..4), (2, 4..SET_SIZE)] {
            self.plant(inode, term, slots, &linked(Vec::new()));
        }
    }

    fn plant(&mut self, inode: InodeId, term: u64, slots: Range<usize>, state: &InodeState) {
        self.farm.world.attack_with(Role::Client, |attacker, _| attacker.plant(inode, term, slots, state));
    }

    /// Has `MORTAL` die with a lock on a file, and with another file open that has no name. Both must be cleared away.
    fn assert_collection_goes_on(&mut self, locked: InodeId) {
        let orphan = self.create("orphan");
        let _open =
            self.farm.world.client(MORTAL).map(|client| [locked, orphan].map(|file| client.open(file)));
        self.farm.answer(MORTAL, async |client| client.unlink(InodeId::ROOT, "orphan".into()).await).unwrap();
        assert!(self.try_lock(MORTAL, locked));
        self.farm.pass(Duration::from_secs(1));
        self.farm.world.stop(MORTAL, Stop::Crash);
        self.farm.pass(KEPT_OUT_MAX);
        assert!(self.try_lock(SURVIVOR, locked), "a dead client's lock has not been freed");
        self.farm.pass(KEPT_OUT_MAX);
        let stat = self.farm.answer(SURVIVOR, async move |client| client.stat(orphan).await);
        assert!(matches!(stat, Err(Error::Gone(_))), "the orphan is still there: {stat:?}");
    }
}

fn attackers(number: u64) -> InodeId {
    let inode = InodeId::new((1 << 41) + number, SetId(0), false);
    assert!(Attacker::owns(inode));
    inode
}

/// A file that has a name, so that garbage collection keeps it.
fn linked(intents: Vec<Intent>) -> InodeState {
    let attrs = Attrs { links: 1, ..Attrs::new(Kind::File, 0o777, WallTime(0)) };
    InodeState { life: Life::Alive(attrs), intents, ..InodeState::default() }
}

fn intents(count: u64, decider: InodeId, edit: &Edit) -> Vec<Intent> {
    let intent = |counter| Intent {
        tx: OpId { client: ClientId(1), counter },
        slot: 0,
        rank: 0,
        deciders: vec![Decider { inode: decider, role: inode::Role::Directory, seen: 0 }],
        edits: vec![edit.clone()],
        time: WallTime(0),
        mtime: None,
        patience_ms: 0,
        laid_at: None,
        host: None,
    };
    (0..count).map(intent).collect()
}

/// Leaves intents that name a ruined inode as their decider, and after a while has a client die.
fn wait_for_a_ruined_inode(inodes: u64, intents_each: u64, time: Duration) {
    let (mut pair, ruined) = (Pair::new(0), attackers(0));
    let locked = pair.create("locked");
    pair.ruin(ruined);
    let state = linked(intents(intents_each, ruined, &Move(InodeId::ROOT).into()));
    (1..=inodes).for_each(|number| pair.plant(attackers(number), 1, 0..SET_SIZE, &state));
    pair.farm.pass(time);
    pair.assert_collection_goes_on(locked);
}

#[test]
fn an_inode_with_many_intents_that_wait_for_a_ruined_inode_holds_up_no_other_garbage() {
    wait_for_a_ruined_inode(1, 500, Duration::from_secs(150));
}

#[test]
fn many_inodes_that_wait_for_a_ruined_inode_hold_up_no_other_garbage() {
    wait_for_a_ruined_inode(500, 1, Duration::from_secs(10));
}

/// With three copies on each side, no repair ever ends the wait.
#[test]
fn many_inodes_that_wait_for_good_hold_up_no_other_garbage() {
    let (mut pair, decider) = (Pair::new(0), attackers(0));
    let locked = pair.create("locked");
    for (term, slots) in [(1, 0..3), (2, 3..SET_SIZE)] {
        pair.plant(decider, term, slots, &linked(Vec::new()));
    }
    let state = linked(intents(1, decider, &Move(InodeId::ROOT).into()));
    (1..=500).for_each(|number| pair.plant(attackers(number), 1, 0..SET_SIZE, &state));
    pair.farm.pass(Duration::from_secs(10));
    pair.assert_collection_goes_on(locked);
}

/// The decider's two odd copies are repaired after some seconds, which ends the wait of all six collectors at once.
#[test]
fn intents_whose_decider_answers_late_are_not_resolved_by_all_servers_at_once() {
    const INODES: u64 = 200;
    on_cases(8, |seed| {
        let (mut pair, decider) = (Pair::new(seed), attackers(0));
        // The odd copies would be disputed, and not repaired, until a pass has given all five peers their alibis.
        pair.farm.pass(Duration::from_secs(10));
        pair.ruin(decider);
        let state = linked(intents(1, decider, &Move(InodeId::ROOT).into()));
        (1..=INODES).for_each(|number| pair.plant(attackers(number), 1, 0..SET_SIZE, &state));
        pair.farm.pass(Duration::from_secs(30));
        let held = pair.farm.world.server(0).stats().replica.store.held;
        match (pair.farm.of_homes().terms, held.unsettled_bytes) {
            (terms, 0) if terms < 3 * INODES => Ok(()),
            (terms, left) => Err(format!("{terms} locks were taken, and {left} bytes are unsettled")),
        }
    });
}

#[test]
fn a_dead_clients_lock_is_freed_on_a_file_whose_intents_wait_for_a_ruined_inode() {
    let (mut pair, ruined, locked) = (Pair::new(0), attackers(0), attackers(1));
    pair.ruin(ruined);
    pair.plant(locked, 1, 0..SET_SIZE, &linked(intents(100, ruined, &PauseNames.into())));
    pair.farm.pass(Duration::from_secs(5));
    pair.assert_collection_goes_on(locked);
}

/// Peers answer about only as many inodes as fit in half a message.
#[test]
fn inodes_with_huge_metadata_do_not_hide_those_that_are_inspected_after_them() {
    let mut pair = Pair::new(0);
    let birth = Birth {
        lists: Default::default(),
        attrs: Attrs::new(Kind::Symlink, 0, WallTime(0)),
        target: vec![1; 4000].into(),
        pointer: None,
    }
    .into();
    let huge = linked(intents(300, InodeId::new(1, SetId(7), false), &birth));
    let nameless = Attrs { links: 0, ..Attrs::new(Kind::File, 0, WallTime(0)) };
    let orphan = InodeState { life: Life::Alive(nameless), ..InodeState::default() };
    // After a restart, inodes of one group are due in the same round, in the order of their ids.
    let inodes = (0..).map(attackers).filter(|inode| inode.group() == attackers(0).group());
    let inodes: Vec<InodeId> = inodes.take(16).collect();
    let (&last, others) = inodes.split_last().unwrap();
    for &inode in others {
        pair.plant(inode, 1, 0..SET_SIZE, &huge);
        pair.farm.pass(Duration::from_millis(200));
    }
    pair.plant(last, 1, 0..SET_SIZE, &orphan);
    pair.farm.pass(Duration::from_secs(1));
    (0..SET_SIZE).for_each(|server| pair.farm.world.stop(server, Stop::Crash));
    (0..SET_SIZE).for_each(|server| pair.farm.world.start(server));
    pair.farm.pass(KEPT_OUT_MAX);
    pair.farm.pass(KEPT_OUT_MAX);
    let stat = pair.farm.answer(SURVIVOR, async move |client| client.stat(last).await);
    assert!(matches!(stat, Err(Error::Gone(_))), "the orphan is still there: {stat:?}");
}

#[test]
fn recoveries_that_fail_for_want_of_room_pile_nothing_up_and_leave_the_file_usable() {
    const BYTES: usize = 64 << 10;
    for (seed, full) in [(0, 2), (1, 2), (2, 3), (3, 3)] {
        let mut pair = Pair::new(seed);
        let file = pair.create("file");
        let write =
            move |byte| async move |client: Client| client.write(file, 0, vec![byte; BYTES].into()).await;
        // The store's reserve is a share of the disk's size.
        for offset in (0..16).map(|mib| mib << 20) {
            let fill = async move |client: Client| client.write(file, offset, vec![1; 1 << 20].into()).await;
            pair.farm.answer(MORTAL, fill).unwrap();
        }
        pair.farm.pass(KEPT_OUT_MAX);
        // The servers notice that they are full, and the writer does not hear of it.
        let pairs: Vec<_> = (0..full).map(|server| (server, MORTAL)).collect();
        pair.farm.world.network.block(&pairs);
        (0..full).for_each(|server| pair.farm.world.drive(server).overfill());
        pair.farm.pass(Duration::from_millis(120));
        let client = pair.farm.world.client(MORTAL).unwrap();
        client.clone().spawn(async move { _ = write(2)(client).await });
        pair.farm.pass(Duration::from_millis(100));
        pair.farm.world.stop(MORTAL, Stop::Crash);

        pair.farm.pass(Duration::from_secs(120));
        let stats = (0..SET_SIZE).map(|server| pair.farm.world.server(server).stats());
        let (recoveries, held) = stats.fold((0, 0), |(recoveries, held), stats| {
            (recoveries + stats.client.log.recoveries, stats.replica.store.held.unsettled_bytes.max(held))
        });
        assert!(recoveries > 10, "seed {seed}: only {recoveries} recoveries were tried");
        assert!(held < 3 * BYTES as u64, "seed {seed}: {recoveries} recoveries have left {held} bytes");

        (0..full).for_each(|server| pair.farm.world.drive(server).fix());
        pair.farm.pass(KEPT_OUT_MAX);
        let read = move |client: Client| async move { client.read(file, 0, BYTES).await };
        let seen: Bytes = pair.farm.answer(SURVIVOR, read).unwrap();
        assert!(seen == vec![1; BYTES] || seen == vec![2; BYTES], "seed {seed}");
        pair.farm.answer(SURVIVOR, write(3)).unwrap();
    }
}
