//! A home that its clients still reach must not hold them up, whatever is or was wrong between it and its peers.
//!
//! The seeds set no limit on calls during a partition, so these tests time every call on one busy file.

use std::sync::mpsc::Receiver;
use std::time::Duration;

use fastrand::Rng;
use sixfold_fs::inode::Kind;
use sixfold_fs::{NewInode, Result};
use sixfold_protocol::timing::{LEASE_AFTER, LEASE_MAX, LOCK_MOVE_PAYS_AFTER};
use sixfold_protocol::{InodeId, SET_SIZE};

use crate::harness::Farm;
use crate::plan::Plan;
use crate::world::{NodeId, Stop};

const READER: NodeId = SET_SIZE;
const WRITERS: [NodeId; 2] = [SET_SIZE + 1, SET_SIZE + 2];
const EVERYBODY: [NodeId; 3] = [READER, WRITERS[0], WRITERS[1]];
const STEP: Duration = Duration::from_millis(5);

struct BusyFile {
    farm: Farm,
    file: InodeId,
    /// Each client's call that is under way, and when it began.
    calls: [Option<(Receiver<Result<()>>, Duration)>; 3],
    slowest: Duration,
}

impl BusyFile {
    fn new(seed: u64) -> Self {
        let mut farm = Farm::starting(Rng::with_seed(seed).fork(), Plan::calm);
        assert_eq!(EVERYBODY.map(|_| farm.idle_mount()), EVERYBODY);
        let mut shared =
            Self { farm, file: InodeId::ROOT, calls: Default::default(), slowest: Duration::ZERO };
        shared.run(&[], 2 * LEASE_MAX);
        let answered = shared.farm.start(WRITERS[1], async |client| {
            let new = NewInode { kind: Kind::File, mode: 0, uid: 0, gid: 0, device: 0, target: "".into() };
            client.create(InodeId::ROOT, "file".into(), new).await
        });
        shared.run(&[], LEASE_AFTER);
        shared.file = answered.try_recv().unwrap().unwrap().0;
        // Two writers leave the lock with the home.
        shared.run(&EVERYBODY, Duration::from_millis(200));
        shared
    }

    fn home(&self) -> NodeId {
        self.file.group().homes()[0]
    }

    /// Cuts the links between the home and this many of its peers, in both directions.
    fn cut_home_off_from(&mut self, count: usize) {
        let (home, mut peers) = (self.home(), self.file.group().homes()[1..].to_vec());
        self.farm.rng.shuffle(&mut peers);
        let cut = Vec::from_iter(peers[..count].iter().flat_map(|&peer| [(home, peer), (peer, home)]));
        self.farm.world.network.block(&cut);
    }

    /// Lets `time` pass, in which the `busy` clients keep making calls. Every call must succeed.
    fn run(&mut self, busy: &[NodeId], time: Duration) {
        for _ in 0..time.as_millis() / STEP.as_millis() {
            let now = self.farm.world.now();
            for (node, call) in (READER..).zip(&mut self.calls) {
                if let Some((answered, began)) = call {
                    self.slowest = self.slowest.max(now - *began);
                    if answered.try_recv().map(Result::unwrap).is_ok() {
                        *call = None;
                    }
                } else if busy.contains(&node) && self.farm.rng.bool() {
                    let file = self.file;
                    let answered = self.farm.start(node, async move |client| match node {
                        READER => client.stat(file).await.map(drop),
                        _ => client.write(file, 0, "data".into()).await.map(drop),
                    });
                    *call = Some((answered, now));
                }
            }
            while self.farm.world.step(now + STEP) {}
        }
    }
}

#[test]
fn a_home_that_is_cut_off_from_two_peers_leaves_its_work_to_the_next() {
    for seed in 0..40 {
        let mut shared = BusyFile::new(seed);
        shared.cut_home_off_from(2);
        shared.run(&EVERYBODY, Duration::from_secs(6));
        assert!(shared.slowest < Duration::from_secs(2), "seed {seed}: a call took {:?}", shared.slowest);
    }
}

/// The home has not yet given up on its two peers when a read makes it recover, so the recovery entry is on four servers.
/// Each of the two reaches only three of those, which is too few to learn it from.
#[test]
fn a_recovery_by_a_home_that_is_cut_off_from_two_peers_holds_no_write_up() {
    let mut staged = 0;
    for seed in 0..45 {
        let mut shared = BusyFile::new(seed);
        // A lone writer takes the lock, and dies before it has announced its last commit.
        shared.run(&WRITERS[..1], 2 * LEASE_AFTER);
        if !shared.farm.world.client(WRITERS[0]).unwrap().is_ours(shared.file) {
            // The lock has moved once already while the shared was set, so the home waits longer.
            shared.run(&WRITERS[..1], LOCK_MOVE_PAYS_AFTER);
        }
        shared.farm.world.stop(WRITERS[0], Stop::Crash);
        shared.calls = Default::default();
        shared.run(&[], Duration::from_millis(1500 + 10 * seed));
        shared.cut_home_off_from(2);
        shared.run(&[READER], Duration::from_millis(500));
        shared.run(&[READER, WRITERS[1]], Duration::from_secs(6));
        // Now and then the home gives up first, and the next one recovers.
        let recoveries = shared.farm.world.server(shared.home()).stats().client.log.recoveries_on_four;
        assert!(recoveries <= 1, "seed {seed}: {recoveries} recoveries");
        assert!(shared.slowest < Duration::from_secs(1), "seed {seed}: a call took {:?}", shared.slowest);
        staged += recoveries;
    }
    assert!(staged >= 40, "only {staged} runs had a recovery on four servers");
}

#[test]
fn a_home_that_hears_too_few_peers_holds_calls_up_for_under_a_second() {
    for seed in 0..40 {
        let mut shared = BusyFile::new(seed);
        shared.run(&EVERYBODY, Duration::from_millis(5 * seed));
        shared.cut_home_off_from(2 + seed as usize % 4);
        shared.run(&EVERYBODY, Duration::from_secs(6));
        assert!(shared.slowest < Duration::from_secs(1), "seed {seed}: a call took {:?}", shared.slowest);
    }
}

/// The pongs that a pause or a partition has held up must not lengthen the home's own leases.
#[test]
fn the_work_of_a_home_that_is_lost_just_after_a_hiccup_moves_within_a_second() {
    for seed in 0..40 {
        let mut shared = BusyFile::new(seed);
        shared.run(&[], Duration::from_millis(100));
        let home = shared.home();
        let cut = Vec::from_iter((0..SET_SIZE).filter(|&peer| peer != home).map(|peer| (peer, home)));
        let is_paused = seed % 2 == 0;
        if is_paused {
            shared.farm.world.pause(home)
        } else {
            shared.farm.world.network.block(&cut)
        }
        shared.run(&[], Duration::from_millis(2000));
        if is_paused {
            shared.farm.world.resume(home)
        } else {
            shared.farm.world.network.unblock(&cut)
        }
        shared.run(&[], Duration::from_millis(500));
        shared.run(&EVERYBODY, Duration::from_millis(200 + 50 * seed));
        shared.farm.world.pause(home);
        shared.run(&EVERYBODY, Duration::from_secs(3));
        assert!(shared.slowest < Duration::from_secs(1), "seed {seed}: a call took {:?}", shared.slowest);
    }
}

/// The pongs that a partition has held up are no sign of a slow set, and must not lengthen the read leases.
#[test]
fn a_lost_reader_holds_a_write_up_for_under_a_second_just_after_its_home_was_cut_off() {
    for seed in 0..40 {
        let mut shared = BusyFile::new(seed);
        // The calls that are under way end first.
        shared.run(&[], Duration::from_millis(100));
        let home = shared.home();
        let cut = Vec::from_iter((0..SET_SIZE).filter(|&peer| peer != home).map(|peer| (peer, home)));
        shared.farm.world.network.block(&cut);
        shared.run(&[], Duration::from_millis(2000));
        shared.farm.world.network.unblock(&cut);
        shared.run(&[], Duration::from_millis(500));
        shared.run(&[READER], Duration::from_millis(700 + 20 * seed));
        shared.run(&[], Duration::from_millis(50));
        shared.farm.world.pause(READER);
        shared.run(&WRITERS[..1], Duration::from_secs(3));
        assert!(shared.slowest < Duration::from_secs(1), "seed {seed}: a call took {:?}", shared.slowest);
    }
}

/// With the home gone, the late pongs of one other server set the latency, and so every timeout.
#[test]
fn a_read_waits_for_no_renewal_from_a_home_that_its_client_has_given_up() {
    for seed in 0..40 {
        let mut shared = BusyFile::new(seed);
        shared.run(&[READER], 2 * LEASE_AFTER);
        let cut = [(shared.file.group().homes()[SET_SIZE - 1], READER)];
        shared.farm.world.network.block(&cut);
        shared.run(&[READER], Duration::from_secs(2));
        shared.farm.world.network.unblock(&cut);
        shared.run(&[READER], Duration::from_millis(300 + 10 * seed));
        shared.farm.world.pause(shared.home());
        shared.run(&[READER], Duration::from_secs(4));
        assert!(shared.slowest < Duration::from_secs(1), "seed {seed}: a call took {:?}", shared.slowest);
    }
}
