//! A short run in which programs queue for one file's locks, and must be served in order and without delay.
//!
//! In the storms a wait is soon interrupted, or random calls would deadlock. Here programs wait as long as it takes. In each
//! round one holds a lock while the others join the queue one by one, so their order is known. Then a fault may strike, the
//! first unlocks, and each of the others appends a byte under its lock and unlocks in turn.

use std::ops::Range;
use std::sync::mpsc::{Receiver, Sender, channel};
use std::time::Duration;

use futures::channel::oneshot;
use sixfold_fs::inode::{FileLock, FileLockOwner, Kind};
use sixfold_fs::{Client, Error, Locking, NewInode, Unlocked};
use sixfold_protocol::timing::{LEASE_MAX, PARKED_MAX, surely_within};
use sixfold_protocol::{InodeId, SET_SIZE};

use super::Run;
use crate::Verdict;
use crate::dice::Dice;
use crate::fault::{Fault, Remedy, some_of_set};
use crate::world::NodeId;

const CLIENTS: usize = 6;
const ROUNDS: usize = 3;
const BYTES: Range<u64> = 0..2;
/// Time for one call, or for a lock to be handed on, when nothing is amiss.
const CALL_MAX: Duration = Duration::from_millis(250);
/// The longest that a client which is lost may keep the others out.
const KEPT_OUT_MAX: Duration = Duration::from_secs(10);

#[derive(Clone, Copy, Debug, PartialEq)]
enum Mishap {
    None,
    ToHome(Fault),
    ToClient(Fault),
    /// A waiter still reaches a few servers, so it is never taken for gone. A holder in that state would rightly keep its lock.
    ClientReaches(usize),
    /// The first holder unlocks only once a reader behind a waiting writer has its lock, as when it waits for its child.
    NestedReader,
    /// The first holder makes its shared lock exclusive, although a writer waits.
    Upgrade,
}

impl Mishap {
    fn strikes_a_client(self) -> bool {
        matches!(self, Self::ToClient(_) | Self::ClientReaches(_))
    }
}

#[derive(Debug, PartialEq)]
enum Step {
    Waited(Result<bool, Error>),
    Appended(Result<u64, Error>),
    Unlocking,
    Unlocked(Result<Unlocked, Error>),
}

/// One request for a lock, and all that has come of it.
struct Program {
    node: NodeId,
    lock: FileLock,
    is_struck: bool,
    /// Dropping these interrupts the wait, and ends the hold.
    interrupt: Option<oneshot::Sender<()>>,
    hold: Option<oneshot::Sender<()>>,
    steps: Vec<(Duration, Step)>,
}

impl Program {
    fn time_of(&self, step: &Step) -> Option<Duration> {
        self.steps.iter().find(|(_, taken)| taken == step).map(|(time, _)| *time)
    }

    fn granted_at(&self) -> Option<Duration> {
        self.time_of(&Step::Waited(Ok(true)))
    }

    fn has_ended(&self) -> bool {
        matches!(self.steps.last(), Some((_, Step::Unlocked(_) | Step::Waited(Ok(false) | Err(_)))))
    }

    fn conflicts_with(&self, other: &Self) -> bool {
        let (ours, theirs) = (&self.lock, &other.lock);
        let overlaps = ours.bytes.start < theirs.bytes.end && theirs.bytes.start < ours.bytes.end;
        ours.owner != theirs.owner && overlaps && (ours.exclusive || theirs.exclusive)
    }

    fn appended_at(&self) -> Option<u64> {
        self.steps
            .iter()
            .find_map(|(_, step)| if let Step::Appended(Ok(offset)) = step { Some(*offset) } else { None })
    }
}

struct Round {
    file: InodeId,
    /// In the order of their requests.
    programs: Vec<Program>,
    reporter: Sender<(usize, Step)>,
    steps: Receiver<(usize, Step)>,
}

async fn run_program(
    (client, file, lock): (Client, InodeId, FileLock),
    [interrupt, hold]: [oneshot::Receiver<()>; 2],
    report: impl Fn(Step),
) {
    let _open = client.open(file);
    let waited = client.wait_for_file_lock(file, lock.clone(), interrupt).await;
    report(Step::Waited(waited.clone()));
    if waited == Ok(true) {
        _ = hold.await;
        report(Step::Appended(client.append(file, "x".into()).await));
        report(Step::Unlocking);
        report(Step::Unlocked(client.free_file_lock(file, lock.owner, lock.bytes).await));
    }
}

impl Run {
    pub(super) fn play_lock_queue(&mut self) -> Verdict {
        // A client that takes the inode's lock parks its own waits, and must be recalled for every unlock.
        let others = self.rng.pick(&[Locking::Home, Locking::Home, Locking::Home, Locking::Eager]);
        self.plan.lockings = (0..CLIENTS).map(|_| self.rng.pick(&[Locking::Home, others])).collect();
        self.set_up()?;
        self.pass(LEASE_MAX)?;
        for round in 0..ROUNDS {
            let (fault, servers) = (self.rng.pick(Fault::LOSSES), self.rng.usize(1..=3));
            let mishap = self.rng.pick(&[
                Mishap::None,
                Mishap::ToHome(fault),
                Mishap::ToClient(fault),
                Mishap::ClientReaches(servers),
                Mishap::NestedReader,
                Mishap::Upgrade,
            ]);
            self.world.note(format_args!("a queue for a file lock, with {mishap:?}"));
            self.play_queue(round, mishap).map_err(|failure| format!("with {mishap:?}, {failure}"))?;
        }
        self.world.tally.add("world.lock_queues", 1);
        Ok(())
    }

    fn play_queue(&mut self, number: usize, mishap: Mishap) -> Verdict {
        let (reporter, steps) = channel();
        let round =
            &mut Round { file: self.create_file_to_lock(number)?, programs: Vec::new(), reporter, steps };
        let first_reads = matches!(mishap, Mishap::NestedReader | Mishap::Upgrade);
        let is_exclusive = !first_reads && self.rng.bool();
        self.ask_for_lock(round, None, BYTES, is_exclusive)?;
        self.ask_for_lock(round, None, BYTES, true)?;
        match mishap {
            Mishap::NestedReader => self.ask_past_the_queue(round, None, false, PARKED_MAX + 2 * CALL_MAX)?,
            Mishap::Upgrade => {
                self.ask_past_the_queue(round, Some(0), true, CALL_MAX)?;
                // The thread that upgraded the first byte has unlocked it since.
                round.programs[0].lock.bytes.start = 1;
            }
            _ => {}
        }
        // A reader that only waiters keep out goes ahead in the end, so a queue stays for long only behind a writer.
        let stays_for = if is_exclusive { self.rng.millis(1..30_000) } else { Duration::ZERO };
        for _ in 0..self.rng.usize(1..=4) {
            let bytes = [BYTES, BYTES, 0..1, 1..2][self.rng.usize(..4)].clone();
            let exclusive = self.rng.bool() || !is_exclusive && mishap != Mishap::None;
            self.ask_for_lock(round, None, bytes, exclusive)?;
        }
        self.watch_queue(round, stays_for, |_| false)?;
        if self.rng.bool() {
            self.interrupt_one(round, mishap)?;
        }
        let (remedies, stall_max) = self.strike_queue(round, mishap);
        let struck_at = self.world.now();
        let pause = self.rng.millis(1..if is_exclusive { 8_000 } else { 2 });
        self.watch_queue(round, pause, |_| false)?;

        (0..round.programs.len()).for_each(|index| self.wake(round, index, |program| program.hold = None));
        let moves_at = self.world.now().max(struck_at + stall_max);
        let drains_in = CALL_MAX * round.programs.len() as u32;
        let has_moved = |round: &Round| round.programs[1].is_struck || !round.programs[1].steps.is_empty();
        let moves = self.watch_queue(round, moves_at + CALL_MAX - self.world.now(), has_moved)?;
        let has_drained = |round: &Round| round.programs.iter().all(|it| it.is_struck || it.has_ended());
        let mut in_time =
            moves && self.watch_queue(round, moves_at + drains_in - self.world.now(), has_drained)?;
        // A waiter that still reaches the home may have heard of its lock. Then the bound counts from its unlock.
        let unlocks =
            round.programs.iter().filter(|it| it.is_struck).filter_map(|it| it.time_of(&Step::Unlocking));
        if let Some(unlock) = unlocks.max().filter(|_| moves && matches!(mishap, Mishap::ClientReaches(_))) {
            let left = (unlock + KEPT_OUT_MAX + drains_in).saturating_sub(self.world.now());
            in_time = self.watch_queue(round, left, has_drained)?;
        }
        remedies.into_iter().for_each(|remedy| remedy.apply(&mut self.world));
        if !in_time {
            return Err(format!(
                "the queue, which could move at {moves_at:?}, is slow: {}",
                round.describe()
            ));
        }
        self.watch_queue(round, if stall_max.is_zero() { CALL_MAX } else { KEPT_OUT_MAX }, |_| false)?;
        round
            .check(if mishap.strikes_a_client() {
                struck_at + surely_within(PARKED_MAX)
            } else {
                Duration::MAX
            })
            .map_err(|failure| format!("{failure}: {}", round.describe()))?;
        self.ask_past_the_queue(round, None, true, CALL_MAX)
    }

    fn create_file_to_lock(&mut self, number: usize) -> Result<InodeId, String> {
        let (client, (answer, answered)) =
            (self.world.client(SET_SIZE).expect("every fault is over"), channel());
        let new = NewInode { kind: Kind::File, mode: 0, uid: 0, gid: 0, device: 0, target: "".into() };
        client.clone().spawn(async move {
            _ = answer.send(client.create(InodeId::ROOT, format!("queue {number}").into(), new).await);
        });
        let created = self.run_until(|_| answered.try_recv().ok())?;
        created.map(|(file, _)| file).map_err(|error| format!("a create failed: {error}"))
    }

    /// Starts a program, or another thread of an earlier one, and gives it time to join the queue.
    fn ask_for_lock(
        &mut self,
        round: &mut Round,
        thread_of: Option<usize>,
        bytes: Range<u64>,
        exclusive: bool,
    ) -> Verdict {
        let index = round.programs.len();
        let node =
            thread_of.map_or(SET_SIZE + self.rng.usize(..CLIENTS), |earlier| round.programs[earlier].node);
        let client = self.world.client(node).expect("every fault is over");
        let owner =
            FileLockOwner { client: client.id(), token: thread_of.unwrap_or(index) as u64, flock: false };
        let lock = FileLock { owner, bytes, exclusive, pid: 0, serial: 0 };
        self.world.note(format_args!("program {index} on node {node} asks for {lock:?}"));
        let ((interrupt, interrupted), (hold, released)) = (oneshot::channel(), oneshot::channel());
        let (what, steps) = ((client.clone(), round.file, lock.clone()), round.reporter.clone());
        client.spawn(run_program(what, [interrupted, released], move |step| _ = steps.send((index, step))));
        let (interrupt, hold, steps) = (Some(interrupt), Some(hold), Vec::new());
        round.programs.push(Program { node, lock, is_struck: false, interrupt, hold, steps });
        self.watch_queue(round, CALL_MAX, |round| round.programs[index].granted_at().is_some()).map(drop)
    }

    /// Demands that a request is granted in time, whoever waits. It then has no place among the others.
    fn ask_past_the_queue(
        &mut self,
        round: &mut Round,
        thread_of: Option<usize>,
        exclusive: bool,
        within: Duration,
    ) -> Verdict {
        let index = round.programs.len();
        self.ask_for_lock(round, thread_of, 0..1, exclusive)?;
        if !self
            .watch_queue(round, within - CALL_MAX, |round| round.programs[index].granted_at().is_some())?
        {
            return Err(format!("the last request is kept waiting: {}", round.describe()));
        }
        self.wake(round, index, |program| program.hold = None);
        self.watch_queue(round, KEPT_OUT_MAX, |round| round.programs[index].has_ended())?;
        round.programs.pop();
        Ok(())
    }

    /// The second program may be all that keeps the others behind a reader, so it is spared unless nothing else is to happen.
    fn interrupt_one(&mut self, round: &mut Round, mishap: Mishap) -> Verdict {
        let index = self.rng.usize(if mishap == Mishap::None { 1 } else { 2 }..round.programs.len());
        self.wake(round, index, |program| program.interrupt = None);
        // Sometimes the unlock races with the interrupt.
        if self.rng.bool()
            && !self.watch_queue(round, CALL_MAX, |round| !round.programs[index].steps.is_empty())?
        {
            return Err(format!("an interrupt has not ended a wait: {}", round.describe()));
        }
        Ok(())
    }

    /// Signals a program. Its client runs only after it has been asked for.
    fn wake(&mut self, round: &mut Round, index: usize, signal: fn(&mut Program)) {
        signal(&mut round.programs[index]);
        self.world.client(round.programs[index].node);
    }

    /// Returns what ends the mishap, and for how long it may stall the queue.
    fn strike_queue(&mut self, round: &mut Round, mishap: Mishap) -> (Vec<Remedy>, Duration) {
        let victim = round.programs[self.rng.usize(..round.programs.len())].node;
        let remedies = match mishap {
            Mishap::None | Mishap::NestedReader | Mishap::Upgrade => return (Vec::new(), Duration::ZERO),
            Mishap::ClientReaches(_) if victim == round.programs[0].node => {
                return (Vec::new(), Duration::ZERO);
            }
            Mishap::ToHome(fault) => {
                let remedies = fault.strike(round.file.group().homes()[0], &mut self.world, &mut self.rng);
                return (remedies, Duration::from_secs(1));
            }
            Mishap::ToClient(fault) => fault.strike(victim, &mut self.world, &mut self.rng),
            Mishap::ClientReaches(count) => {
                let lost = some_of_set(self.rng.usize(..SET_SIZE), SET_SIZE - count, &mut self.rng);
                let pairs =
                    Vec::from_iter(lost.into_iter().flat_map(|server| [(victim, server), (server, victim)]));
                self.world.network.block(&pairs);
                vec![Remedy::Unblock(pairs)]
            }
        };
        round.programs.iter_mut().for_each(|program| program.is_struck = program.node == victim);
        (remedies, KEPT_OUT_MAX)
    }

    /// Notes the programs' steps for some time, or until the wait `is_over`. Returns whether it is.
    fn watch_queue(
        &mut self,
        round: &mut Round,
        time: Duration,
        is_over: impl Fn(&Round) -> bool,
    ) -> Result<bool, String> {
        let end = self.world.now() + time;
        self.cues.book(end, super::Cue::Nothing);
        self.run_until(|run| {
            for (index, step) in round.steps.try_iter() {
                run.world.note(format_args!("program {index}: {step:?}"));
                round.programs[index].steps.push((run.world.now(), step));
            }
            (is_over(round) || run.world.now() >= end).then(|| is_over(round))
        })
    }
}

impl Round {
    /// From `stalled_at` on, a lost holder may have kept a waiter where it is for so long that others may pass that waiter.
    fn check(&self, stalled_at: Duration) -> Verdict {
        for (index, program) in self.programs.iter().enumerate() {
            let is_served = match Vec::from_iter(program.steps.iter().map(|(_, step)| step))[..] {
                [Step::Waited(Ok(false))] => program.interrupt.is_none(),
                [_, Step::Appended(Ok(_)), _, Step::Unlocked(Ok(Unlocked::Cleanly))] => true,
                _ => program.is_struck,
            };
            if !is_served {
                return Err(format!("program {index} has failed"));
            }
            for earlier in self.programs[..index].iter().filter(|earlier| earlier.conflicts_with(program)) {
                let Some((theirs, ours)) = earlier.granted_at().zip(program.granted_at()) else { continue };
                let [first, second] = if theirs <= ours { [earlier, program] } else { [program, earlier] };
                // A program that was struck may lose its place, or hear of its lock only when it has lost that.
                // One that is interrupted goes ahead if it can.
                if theirs > ours && !earlier.is_struck && program.interrupt.is_some() && ours < stalled_at {
                    return Err(format!("program {index} has gone ahead of an earlier one"));
                }
                if !first.is_struck
                    && !second.is_struck
                    && first.time_of(&Step::Unlocking) > second.granted_at()
                {
                    return Err(format!("program {index} has shared its lock with an earlier one"));
                }
                let appends = first.appended_at().zip(second.appended_at());
                if appends.is_some_and(|(first, second)| first > second) {
                    return Err(format!("program {index} and an earlier one have written out of turn"));
                }
            }
        }
        Ok(())
    }

    fn describe(&self) -> String {
        let describe = |Program { node, lock, is_struck, steps, .. }: &Program| {
            format!(
                "\n  node {node}, {:?}, exclusive: {}, struck: {is_struck}: {steps:.3?}",
                lock.bytes, lock.exclusive
            )
        };
        self.programs.iter().map(describe).collect()
    }
}
