//! What a seed tries.
//!
//! Each seed picks a few faults and a few kinds of call and leaves the rest out, since a run that has
//! everything at once rarely gets deep into anything.

use fastrand::Rng;
use sixfold_fs::{Locking, Rename};
use sixfold_protocol::ServerId;
use sixfold_protocol::access::Role;

use crate::check::Service;
use crate::dice::Dice;
use crate::fault::Fault;
use crate::workload::{Contention, Move};
use crate::world::{Bait, Damage};

#[derive(Clone, Debug)]
pub(crate) struct Plan {
    pub(crate) scenario: Scenario,
    /// The scenario of a second run with the same plan. So it takes no seed away from the first, which is owed more.
    pub(crate) sequel: Option<Scenario>,
    /// The kinds of message at which a storm aims some of its faults.
    pub(crate) baits: Vec<Bait>,
    pub(crate) sets: usize,
    /// The mode of each client.
    pub(crate) lockings: Vec<Locking>,
    pub(crate) tasks_per_client: usize,
    /// Only the first client changes anything, so what it leaves in doubt stays so for long.
    pub(crate) sole_writer: bool,
    pub(crate) shared_files: usize,
    /// What the tasks do. One that is listed twice is done twice as often.
    pub(crate) moves: Vec<Move>,
    /// Calls and faults come in bursts, so that the faults fall among the calls.
    pub(crate) bursts: u32,
    pub(crate) burst_calls: u32,
    pub(crate) peeks_per_second: u32,
    /// How old the copy is, roughly, that a disk is rolled back to.
    pub(crate) bursts_per_backup: u32,
    pub(crate) cache_bytes: usize,
    pub(crate) network_micros: u64,
    pub(crate) disk_micros: u64,
    /// Steady clocks differ in rate by as much as the protocol allows, instead of by as much as NTP does.
    pub(crate) clocks_drift: bool,
    /// How many drives each server has beside its flash.
    pub(crate) drives: u64,
}

#[derive(Clone, Debug, PartialEq)]
pub(crate) enum Scenario {
    /// No faults, and one call at a time from any client: a plain comparison with the reference.
    Sequential,
    /// No faults.
    Calm,
    /// One server is lost, and comes back.
    LostServer,
    /// The same, and meanwhile a connection to another server dies.
    LostServerAndConnection,
    /// One server is lost, and stays away until the others have tidied up after every client.
    LongOutage,
    /// One client is lost in the middle of a write.
    LostHolder,
    /// Two servers of a set are lost in the middle of a write, and perhaps the writer too.
    LostPair,
    /// No faults, but the holder of a credential with this role does its worst.
    Attack(Role),
    /// Several servers of a set run on empty or old data folders. The script says when.
    WrongFolders,
    /// Faults that are aimed at a reader and its home. The script says which.
    LeaseFaults,
    /// These faults, again and again.
    Storm(Vec<Fault>),
}

impl Plan {
    pub(crate) fn draw(rng: &mut Rng) -> Self {
        // These have dice of their own, so that most seeds keep the plans that they had before.
        let mut dice = rng.clone().fork();
        let (nests, reads_permissions) = (dice.one_in(32), dice.one_in(8));
        let (last_words, sole_writer) = (dice.fork().one_in(32), !dice.one_in(4));
        let mut plan = Self::draw_plain(rng);
        if plan.scenario == Scenario::LostServer && dice.one_in(4) {
            plan.sequel = Some(Scenario::LostServerAndConnection);
        }
        if plan.scenario == Scenario::LostServer && plan.sequel.is_none() && dice.fork().bool() {
            plan.sequel = Some(Scenario::LongOutage);
        }
        if matches!(plan.scenario, Scenario::Calm | Scenario::LostHolder | Scenario::LostPair) {
            let roles = [Role::ReadOnly, Role::Client, Role::Client, Role::Admin, Role::Server(ServerId(0))];
            plan.sequel.get_or_insert(Scenario::Attack(dice.fork().pick(&roles)));
        }
        if nests {
            plan.shared_files = plan.shared_files.max(2);
            plan.moves.extend(vec![Move::Nest; plan.moves.len()]);
        }
        if reads_permissions {
            // The stable part is leased by itself only while the directory keeps changing.
            plan.lockings.fill(Locking::Home);
            let others = plan.moves.len();
            plan.moves.extend(
                [
                    (Move::Permissions, 2 * others),
                    (Move::Create, others / 2),
                    (Move::Rename(Rename::Replace), others),
                    (Move::SetGroup, 1),
                ]
                .into_iter()
                .flat_map(|(it, times)| vec![it; times]),
            );
        }
        if last_words && let Scenario::Storm(faults) = &mut plan.scenario {
            // A late log entry shows only if somebody reads the file without it, and looks again before anybody
            // writes.
            faults.extend(vec![Fault::LastWords; faults.len()]);
            plan.baits.extend(vec![Bait::LogEntry; plan.baits.len()]);
            plan.peeks_per_second = 15;
            plan.sole_writer |= sole_writer;
        }
        plan
    }

    /// The plan of a run about read leases. Its first two clients use them, and the others may take the lock instead.
    pub(crate) fn for_leases(scenario: Scenario, rng: &mut Rng) -> Self {
        let others = (0..rng.usize(..=2)).map(|_| rng.pick(&[Locking::Eager, Locking::Home]));
        let lockings = [Locking::Home; 2].into_iter().chain(others).collect();
        // A lease goes with its inode, so a cache too small for the few inodes would keep none.
        let cache_bytes = if scenario == Scenario::Calm || !rng.one_in(8) { 64 << 20 } else { 16 << 10 };
        Self {
            scenario,
            sets: 1,
            lockings,
            tasks_per_client: 4,
            shared_files: 1,
            cache_bytes,
            clocks_drift: !rng.one_in(4),
            ..Self::draw_plain(rng)
        }
    }

    /// The plan of a run in which three to forty clients fight over two names.
    pub(crate) fn for_popular_names(rng: &mut Rng) -> Self {
        let drawn = Self::draw_plain(rng);
        let of_clients =
            [Fault::Crash, Fault::Pause, Fault::Isolate, Fault::BreakConnections, Fault::PatchyNetwork];
        let scenario = match rng.u32(..6) {
            0 | 1 => Scenario::Calm,
            2 if drawn.scenario != Scenario::Sequential => drawn.scenario.clone(),
            _ => Scenario::Storm((0..rng.usize(1..=2)).map(|_| rng.pick(&of_clients)).collect()),
        };
        let mut moves = vec![Contention::Publish; rng.usize(1..6)];
        moves.push(Contention::Look);
        moves.extend((0..rng.scale(1..16)).map(|_| rng.pick(Contention::ALL)));
        match scenario {
            Scenario::Calm if rng.one_in(3) => moves.extend([Contention::FileLock; 2]),
            Scenario::Storm(_) if rng.one_in(3) => moves.push(Contention::Prune),
            _ => {}
        }
        let mut moves = Vec::from_iter(moves.into_iter().map(Move::Contend));
        moves.extend(vec![Move::Nest; rng.pick(&[0, 0, 1, moves.len()])]);
        let modes: Vec<Locking> = (0..rng.usize(1..=3)).map(|_| rng.pick(LOCKINGS)).collect();
        let clients = if rng.one_in(8) { rng.usize(9..=40) } else { rng.usize(3..9) };
        Self {
            scenario,
            baits: vec![
                Bait::Forward,
                Bait::Forward,
                Bait::Forwarded,
                Bait::LogEntry,
                Bait::LogEntry,
                Bait::Lock,
            ],
            lockings: (0..clients).map(|_| rng.pick(&modes)).collect(),
            sole_writer: false,
            shared_files: rng.usize(2..=3),
            moves,
            bursts: 6,
            burst_calls: 40,
            network_micros: rng.scale(100..500),
            disk_micros: rng.scale(100..1_000),
            ..drawn
        }
    }

    /// The plan of a run in which all the clients replace one name at once.
    pub(crate) fn for_crowd_of_replacers(rng: &mut Rng) -> Self {
        let modes: Vec<Locking> = (0..rng.usize(1..=3)).map(|_| rng.pick(LOCKINGS)).collect();
        Self {
            scenario: if rng.bool() { Scenario::Calm } else { Scenario::Storm(Fault::LOSSES.into()) },
            lockings: (0..rng.scale(3..41)).map(|_| rng.pick(&modes)).collect(),
            ..Self::for_popular_names(rng)
        }
    }

    /// The plan of a run in which crowds change a few directories through their homes, while any fault may strike, most often
    /// between the steps of a change.
    pub(crate) fn for_busy_directories(rng: &mut Rng) -> Self {
        let mut plan = Self::for_popular_names(rng);
        let mut faults = Vec::from_iter((0..rng.scale(1..6)).map(|_| rng.pick(Fault::ALL)));
        faults.extend([rng.pick(Fault::LOSSES), rng.pick(&[Fault::Crash, Fault::Pause, Fault::LastWords])]);
        plan.moves.retain(|it| *it != Move::Contend(Contention::FileLock));
        plan.moves.extend((0..rng.usize(..6)).map(|_| Move::Contend(rng.pick(Contention::OF_A_FARM))));
        let eager = rng.pick(&[0, 0, 1, 2]);
        for (client, locking) in plan.lockings.iter_mut().enumerate() {
            *locking = if client < eager { Locking::Eager } else { Locking::Home };
        }
        Self { scenario: Scenario::Storm(faults), sets: rng.usize(1..=2), bursts: 3, ..plan }
    }

    /// The plan of a run in which servers limp or are missed by some clients, and something else may go wrong too.
    pub(crate) fn for_limps(rng: &mut Rng) -> Self {
        let limps = [Fault::BadLink, Fault::MissedServers, Fault::SlowDisk];
        let mut faults = Vec::from_iter((0..3).map(|_| rng.pick(&limps)));
        faults.extend(rng.bool().then(|| rng.pick(Fault::ALL)));
        let (scenario, peeks_per_second, clocks_drift) = (Scenario::Storm(faults), 15, rng.bool());
        Self { scenario, peeks_per_second, clocks_drift, ..Self::draw_plain(rng) }
    }

    /// The plan of a run in which files move to drives, and those fail among other things.
    pub(crate) fn for_drives(rng: &mut Rng) -> Self {
        let mut faults = Vec::from_iter((0..rng.usize(1..4)).map(|_| rng.pick(Fault::OF_DRIVES)));
        faults.extend((0..rng.usize(..4)).map(|_| rng.pick(Fault::ALL)));
        let mut plan =
            Self { scenario: Scenario::Storm(faults), drives: rng.u64(1..=3), ..Self::draw_plain(rng) };
        plan.moves.extend(Move::ON_FILES);
        // A client that has a file in its cache reads no drive.
        Self { peeks_per_second: 15, cache_bytes: rng.pick(&[16 << 10, 16 << 10, 64 << 20]), ..plan }
    }

    pub(crate) fn has_popular_names(&self) -> bool {
        matches!(self.moves[..], [Move::Contend(_), ..])
    }

    /// The same faults, while ordinary users change names and root changes who may.
    pub(crate) fn with_users(mut self) -> Self {
        let of_root = [Move::Create, Move::Create, Move::Mkdir, Move::Lookup, Move::List];
        self.moves = [&of_root[..], &[Move::SetMode; 3], &[Move::AsUser; 12]].concat();
        self
    }

    /// The plan of one more run, in which programs also take file locks on the shared files. It is a run of its own,
    /// so that it takes no seed away from the others.
    pub(crate) fn with_file_locks(&self, rng: &mut Rng) -> Option<Self> {
        rng.one_in(6).then(|| self.on_a_locked_file(rng))
    }

    /// The same, with programs that also wait for their locks.
    pub(crate) fn with_lock_waits(&self, rng: &mut Rng) -> Self {
        let mut plan = self.on_a_locked_file(rng);
        plan.moves.extend(vec![Move::WaitForFileLock; rng.usize(2..6)]);
        plan
    }

    fn on_a_locked_file(&self, rng: &mut Rng) -> Self {
        let mut moves = vec![Move::Overwrite, Move::ReadAll, Move::SetXattr];
        moves.extend((0..3).map(|_| rng.pick(Move::ON_FILES)));
        moves.extend(vec![Move::FileLock; rng.usize(3..12)]);
        // A lock is lost only by a client that lives through a long fault, which few storms have.
        let scenario = match rng.u32(..6) {
            0 | 1 => Scenario::Storm(vec![Fault::Pause, Fault::Isolate, Fault::PatchyNetwork]),
            2 => Scenario::Storm(vec![Fault::TwoDown, Fault::BreakConnections]),
            _ => self.scenario.clone(),
        };
        Self {
            scenario,
            sequel: None,
            moves,
            sole_writer: false,
            shared_files: 1,
            tasks_per_client: 3,
            ..self.clone()
        }
    }

    pub(crate) fn has_file_locks(&self) -> bool {
        self.moves.contains(&Move::FileLock)
    }

    fn draw_plain(rng: &mut Rng) -> Self {
        let mut baits: Vec<Bait> = (0..rng.scale(1..8)).map(|_| rng.pick(Bait::ALL)).collect();
        let scenario = match rng.u32(..24) {
            0 => Scenario::Sequential,
            1 => Scenario::Calm,
            2 | 3 => Scenario::LostServer,
            4 => Scenario::LostHolder,
            5 => Scenario::LostPair,
            6..12 => {
                let (faults, bait) = rng.pick(AIMED);
                baits = vec![bait];
                Scenario::Storm(faults.to_vec())
            }
            _ => Scenario::Storm((0..rng.scale(1..10)).map(|_| rng.pick(Fault::ALL)).collect()),
        };
        let families: &[&[Move]] = match rng.u32(..5) {
            _ if scenario == Scenario::Sequential => &[Move::ON_FILES, Move::ON_NAMES],
            0 | 1 => &[Move::ON_FILES],
            2 | 3 => &[Move::ON_NAMES],
            _ => &[Move::ON_FILES, Move::ON_NAMES],
        };
        let mut moves = Vec::new();
        for family in families {
            // The first two are always in: something to change, and something to see it by.
            moves.extend(&family[..2]);
            moves.extend((0..rng.scale(2..24)).map(|_| rng.pick(family)));
        }
        if moves.iter().filter(|it| **it == Move::Unlink).count() >= 2 {
            moves.extend(Move::CLEARING.repeat(3));
        }
        if scenario.has(Fault::ClockJump) {
            moves.extend([Move::Prune; 2]);
        }
        let modes: Vec<Locking> = (0..rng.usize(1..=3)).map(|_| rng.pick(LOCKINGS)).collect();
        let (bursts, burst_calls) = rng.pick(&[(4, 60), (8, 25), (16, 10), (24, 5)]);
        let peeks_per_second = if scenario == Scenario::Sequential { 0 } else { rng.pick(&[0, 5, 15]) };
        Self {
            scenario,
            sequel: None,
            baits,
            peeks_per_second,
            sole_writer: rng.one_in(4),
            sets: if rng.one_in(4) { 2 } else { 1 },
            lockings: (0..rng.usize(2..=4)).map(|_| rng.pick(&modes)).collect(),
            tasks_per_client: rng.usize(1..=3),
            shared_files: rng.scale(1..4) as usize,
            moves,
            bursts,
            burst_calls,
            bursts_per_backup: rng.pick(&[2, bursts]),
            cache_bytes: rng.pick(&[16 << 10, 64 << 20]),
            network_micros: rng.scale(100..2_000),
            disk_micros: rng.scale(100..4_000),
            clocks_drift: false,
            drives: 0,
        }
    }
}

/// Storms that chance would seldom put together. Planted bugs showed the need for each.
const AIMED: &[(&[Fault], Bait)] = &[
    (&[Fault::Ambush], Bait::News),
    (&[Fault::UnseenRestart], Bait::News),
    (&[Fault::Isolate, Fault::Crash], Bait::LogEntry),
    (&[Fault::Isolate, Fault::Crash], Bait::Forward),
    (&[Fault::Pause, Fault::ClockJump], Bait::LogEntry),
    (&[Fault::Crash, Fault::TwoDown, Fault::Forget(Damage::LostSyncs)], Bait::RecoveryEntry),
];

const LOCKINGS: &[Locking] = &[Locking::PerOp, Locking::Eager, Locking::Home, Locking::Home];

impl Scenario {
    pub(crate) fn has(&self, fault: Fault) -> bool {
        matches!(self, Self::Storm(faults) if faults.contains(&fault))
    }

    /// What a client is owed, unless it is itself the one that is lost.
    pub(crate) fn service(&self) -> Service {
        match self {
            Self::Sequential | Self::Calm | Self::LostServer | Self::LongOutage => Service::PROMPT,
            Self::LostServerAndConnection => Service::REDIALLED,
            Self::LostHolder | Self::Attack(_) => Service::DELAYED,
            Self::LostPair => Service::READ_ONLY,
            Self::LeaseFaults | Self::Storm(_) => Service::TIED,
            Self::WrongFolders => Service::BOUNDED,
        }
    }

    /// Whether such a client stays in touch, and so keeps the unlinked files that it has open.
    pub(crate) fn keeps_open_refs(&self) -> bool {
        !matches!(self, Self::WrongFolders | Self::LeaseFaults)
            && !matches!(self, Self::Storm(faults) if faults.iter().any(|fault| fault.silences_clients()))
    }
}
