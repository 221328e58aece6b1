//! A storm during which the volume goes from one level to the next.
//!
//! Every node is restarted with the new release, and some are put back on the way. The administrator then
//! raises the floor and the level, as `sixfold upgrade --force` does, while one client is still old. Besides
//! all that any run must keep, nothing of the new level may be sent before it begins, and the old client may
//! get no answer afterwards.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use fastrand::Rng;
use sixfold_fs::Locking;
use sixfold_protocol::level::{FLOOR_SETTLES_IN, Level, Stage};
use sixfold_protocol::{InodeId, SET_SIZE, WRITE_QUORUM};

use super::Run;
use super::bursts::Cue;
use crate::dice::Dice;
use crate::fault::{Fault, Remedy};
use crate::plan::{Plan, Scenario};
use crate::trace::Detail;
use crate::world::NodeId;
use crate::{Report, Verdict};

/// Faults go on for this many of the administrator's tries, and then end so that one can succeed.
const STORMY_TRIES: u32 = 8;

pub(crate) fn run_upgrade(seed: u64, detail: Detail) -> Report {
    let mut rng = Rng::with_seed(seed.rotate_left(56)).fork();
    let scenario = Scenario::Storm((0..rng.usize(1..=4)).map(|_| rng.pick(Fault::ALL)).collect());
    let drawn = Plan::draw(&mut rng);
    let plan = Plan { scenario, sequel: None, bursts: 4, burst_calls: drawn.burst_calls.min(12), ..drawn };
    Run::new(plan, rng, detail).follow_script(Run::play_upgrade)
}

/// The client that nobody upgrades, and how many of its calls have been answered.
struct Straggler {
    node: NodeId,
    answers: Arc<AtomicU64>,
}

impl Run {
    fn play_upgrade(&mut self) -> Verdict {
        self.world.begin_upgrade();
        self.set_up()?;
        let mut installs = Vec::from_iter((0..self.world.nodes()).map(|node| (node, Level::NEWEST)));
        self.rng.shuffle(&mut installs);
        for _ in 0..2 {
            let node = self.rng.usize(..self.world.nodes());
            installs.extend([(node, Level::FIRST), (node, Level::NEWEST)]);
        }
        let node = self.world.add_node(None, self.rng.pick(&[Locking::Eager, Locking::Home]));
        let before = Straggler { node, answers: Arc::default() };
        for (node, release) in installs {
            self.endure(&before, true)?;
            self.world.install(node, release);
            self.cues.book(self.world.now() + self.rng.millis(1..300), Cue::Remedy(Remedy::Start(node)));
            // A server that has started answers nobody for a lease, and few operators would restart two at once.
            if node < self.world.servers() && !self.rng.one_in(4) {
                self.pass(FLOOR_SETTLES_IN)?;
            }
        }
        self.hand_out(Stage { level: Level::FIRST, floor: Level::NEWEST }, &before)?;
        self.pass(FLOOR_SETTLES_IN)?;
        let after = Straggler { node, answers: Arc::default() };
        self.hand_out(Stage::at(Level::NEWEST), &after)?;
        self.endure(&after, true)?;
        self.run_bursts()?;

        self.world.tally.add("upgrade.old_client_served", before.answers.load(Relaxed));
        if after.answers.load(Relaxed) > 0 {
            return Err("a client of the old release has been served after the new level had begun".into());
        }
        if self.world.tally.count("upgrade.entries_ahead_of_the_level") > 0 {
            return Err("a log entry of the new level has been sent before that level had begun".into());
        }
        self.world.install(node, Level::NEWEST);
        self.world.start(node);
        self.check_progress()?;
        self.check_healing()?;
        self.check_durability()
    }

    /// Offers `stage` to one server after another, until five of each set have saved it.
    fn hand_out(&mut self, stage: Stage, straggler: &Straggler) -> Verdict {
        for tries in 0.. {
            let server = self.rng.usize(..self.world.servers());
            self.world.offer_stage(server, stage);
            let have_saved =
                Vec::from_iter((0..self.world.servers()).map(|it| self.world.saved_stage(it) == stage));
            if have_saved.chunks(SET_SIZE).all(|set| set.iter().filter(|has| **has).count() >= WRITE_QUORUM) {
                break;
            }
            self.endure(straggler, tries < STORMY_TRIES)?;
        }
        Ok(())
    }

    /// Begins a burst, and returns at any time from amid its calls to long after them.
    fn endure(&mut self, straggler: &Straggler, is_stormy: bool) -> Verdict {
        self.hand_out_calls();
        if is_stormy && self.rng.one_in(3) {
            self.plan_faults(false);
        }
        if let Some(client) = self.world.client(straggler.node) {
            let answers = straggler.answers.clone();
            client.clone().spawn(async move {
                let is_answered = client.stat(InodeId::ROOT).await.is_ok();
                answers.fetch_add(is_answered.into(), Relaxed);
            });
        }
        let gap = self.rng.millis(1..1_500);
        self.plan_peeks(gap);
        self.pass(gap)
    }
}
