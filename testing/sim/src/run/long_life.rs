//! Years of a volume in a few minutes: one mishap after another, each of them healed before the next.
//!
//! What one set knows of another can be as old as the last time that it ran, or was busy. So the first set is
//! often down or idle while the second lives on. No set and no mount may conclude that a set has gone back,
//! until one really does.

use std::ops::Range;
use std::time::Duration;

use fastrand::Rng;
use sixfold_fs::Rename;
use sixfold_fs::inode::Kind;
use sixfold_protocol::admission::Admission;
use sixfold_protocol::{SET_SIZE, SetId};

use super::Run;
use crate::call::{Call, Handle, Place};
use crate::check::Service;
use crate::dice::Dice;
use crate::fault::{Fault, Remedy};
use crate::plan::{Plan, Scenario};
use crate::trace::Detail;
use crate::workload::Move;
use crate::world::{Damage, NodeId, Stop};
use crate::{Report, Verdict};

const WITNESSES: Range<NodeId> = 0..SET_SIZE;
const SUFFERERS: Range<NodeId> = SET_SIZE..2 * SET_SIZE;
const DAMAGES: &[Damage] = &[Damage::Rollback, Damage::LostSyncs, Damage::Empty, Damage::LostExtents];
const HEALING_MAX: Duration = Duration::from_secs(90);
const POLL: Duration = Duration::from_millis(50);

pub(crate) fn run_long_life(seed: u64, detail: Detail) -> Report {
    let mut rng = Rng::with_seed(seed.rotate_left(8)).fork();
    let plan = Plan {
        scenario: Scenario::Storm(vec![Fault::Forget(Damage::LostSyncs), Fault::Pause]),
        sequel: None,
        sets: 2,
        shared_files: 3,
        moves: [Move::ON_NAMES, &Move::ON_FILES[..2]].concat(),
        burst_calls: 10,
        ..Plan::draw(&mut rng)
    };
    Run::new(plan, rng, detail).follow_script(Run::play_long_life)
}

impl Run {
    fn play_long_life(&mut self) -> Verdict {
        self.set_up()?;
        let dirs = [self.make_dir_in(SetId(0))?, self.make_dir_in(SetId(1))?];
        let mut asleep = Vec::new();
        for _ in 0..16 {
            match self.rng.u32(..12) {
                0..4 => self.suffer_and_heal(SUFFERERS)?,
                4 => self.suffer_and_heal(WITNESSES)?,
                5 | 6 => self.stop_all(WITNESSES),
                7 => self.restart_again_and_again(0..self.world.servers())?,
                8 => self.restart_again_and_again(SUFFERERS)?,
                9 => (0..self.world.servers()).for_each(|server| self.world.drive(server).back_up()),
                10 if asleep.is_empty() => {
                    let client = self.rng.usize(self.world.servers()..self.world.nodes());
                    asleep = Fault::Pause.strike(client, &mut self.world, &mut self.rng);
                }
                10 => asleep.drain(..).for_each(|remedy: Remedy| remedy.apply(&mut self.world)),
                _ => self.work_a_while()?,
            }
        }
        asleep.into_iter().for_each(|remedy| remedy.apply(&mut self.world));
        self.heal(0..self.world.servers())?;
        self.run_until(|run| run.history.is_idle().then_some(()))?;
        self.check_progress()?;
        self.check_healing()?;
        self.check_nothing_was_mended()?;
        self.check_restore_is_noticed(dirs)
    }

    fn make_dir_in(&mut self, set: SetId) -> Result<Handle, String> {
        for letter in (128 + 64 * set.0 as u8..=u8::MAX).take(64) {
            let dir = self.create(Place { dir: Handle::ROOT, letter }, Kind::Directory)?;
            if dir.inode.set() == set {
                return self.create(Place { dir, letter: b'Z' }, Kind::File).map(|_| dir);
            }
        }
        Err(format!("no directory lands in set {set}"))
    }

    /// Returns at any time from amid the calls to long after them.
    fn work_a_while(&mut self) -> Verdict {
        if !self.rng.one_in(3) {
            self.hand_out_calls();
        }
        let wait = self.rng.millis(1..5_000);
        self.pass(wait)
    }

    fn stop_all(&mut self, servers: Range<NodeId>) {
        let how = self.rng.pick(&[Stop::Crash, Stop::PowerCut]);
        servers.for_each(|server| self.world.stop(server, how));
    }

    /// Some runs end before they have greeted anybody, and some just as they begin to vote.
    fn restart_again_and_again(&mut self, servers: Range<NodeId>) -> Verdict {
        for _ in 0..self.rng.usize(1..4) {
            self.work_a_while()?;
            self.stop_all(servers.clone());
            for server in servers.clone() {
                self.world.start(server);
                let wait = if self.rng.one_in(4) { self.rng.millis(1..3_000) } else { Duration::ZERO };
                self.pass(wait)?;
            }
        }
        Ok(())
    }

    fn suffer_and_heal(&mut self, set: Range<NodeId>) -> Verdict {
        self.heal(set.clone())?;
        self.work_a_while()?;
        let server = self.rng.usize(set.clone());
        self.world.damage(server, self.rng.pick(DAMAGES));
        self.world.stop(server, Stop::PowerCut);
        if self.rng.one_in(3) {
            self.stop_all(set.clone());
        }
        if self.rng.one_in(4) {
            self.restart_again_and_again(set.clone())?;
        }
        self.heal(set)
    }

    /// Starts the servers, and waits as `sixfold heal` does.
    fn heal(&mut self, servers: Range<NodeId>) -> Verdict {
        servers.clone().for_each(|server| self.world.start(server));
        let deadline = self.world.now() + HEALING_MAX;
        while let Some(server) = servers.clone().find(|&it| !self.world.server(it).health().is_in_sync()) {
            if self.world.now() > deadline {
                return Err(format!(
                    "node {server} has not healed: {:?}",
                    self.world.server(server).health()
                ));
            }
            self.pass(POLL)?;
        }
        Ok(())
    }

    /// A file moves out of a set, the power fails at once, and that set goes back to before the move.
    fn check_restore_is_noticed(&mut self, [to, from]: [Handle; 2]) -> Verdict {
        let backup = Vec::from_iter(SUFFERERS.map(|server| self.world.drive(server).disk.snapshot()));
        if self.rng.bool() {
            self.stop_all(SUFFERERS);
            self.heal(SUFFERERS)?;
        }
        let (from, to) = (Place { dir: from, letter: b'Z' }, Place { dir: to, letter: b'W' });
        self.world.start(self.tasks[0].node);
        self.probe(self.tasks[0].node, Call::Rename(from, to, Rename::Replace), Service::DELAYED)?;
        self.stop_all(0..self.world.nodes());
        SUFFERERS.zip(&backup).for_each(|(server, folder)| self.world.drive(server).disk.restore(folder));
        (0..self.world.servers()).for_each(|server| self.world.start(server));
        let deadline = self.world.now() + HEALING_MAX;
        loop {
            self.pass(POLL)?;
            let admissions = Vec::from_iter(SUFFERERS.map(|it| self.world.server(it).health().admission));
            if admissions.contains(&Admission::Mending) {
                return Ok(());
            } else if admissions.contains(&Admission::Admitted) || self.world.now() > deadline {
                return Err(format!("a set has not noticed its restore: {admissions:?}"));
            }
        }
    }
}
