//! Rounds in which every mount first gets read leases on a tree, and the tree is then changed during a fault.
//!
//! A stale copy shows only if a mount looks at the very thing that has changed, before it hears of the change. So all
//! the readers of a trial make the same few calls, and some of them start at the moment when a change returns.

use fastrand::Rng;

use super::{
    MODES, MOUNTS, NAMING, OWNING, Pause, Process, ROOT, Round, Swarm, Trial, USERS, Verb, few, tester,
};
use crate::call::*;
use crate::worker::Habit;

const TRIALS: usize = 42;
/// Nothing changes for this long, because a home leases only what has not changed for a second.
const QUIET: Time = 1300 * MILLISECOND;
/// The race goes on for this long after its fault.
const AFTERMATH: Time = 400 * MILLISECOND;
/// With these, a file of `HEAD` bytes is just too large to come with its lease, or nearly the largest atomic read.
const LARGE_SCALES: [usize; 2] = [48 << 10, 250 << 10];

#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum Fault {
    PausedMount,
    /// The mount is paused again and again, each time for much less than a lease lasts.
    StutteringMount,
    PausedServer,
    /// The server is started again when the fault ends.
    KilledServer,
}

/// The seeds take these in turn. Each fault lasts for some milliseconds in its range. A read lease has 0.3 to 0.6 s
/// left, and up to 2 s on a busy machine.
pub(crate) const FAULTS: [(Fault, std::ops::Range<Time>); 6] = [
    (Fault::PausedMount, 2200..2400),
    (Fault::PausedServer, 900..1500),
    (Fault::StutteringMount, 2000..2400),
    (Fault::KilledServer, 0..1200),
    (Fault::PausedMount, 700..1200),
    (Fault::PausedMount, 50..300),
];

/// What a trial changes.
#[derive(Clone, Copy, PartialEq)]
enum Topic {
    Names,
    Permissions,
    SmallData,
    LargeData,
    Xattrs,
}

impl Round {
    /// Also gives the fault, with its victim and its times. The round itself brings about only a paused mount.
    pub(crate) fn draw_for_leases(seed: u64, has_xattrs: bool) -> (Self, Fault, Pause) {
        let mut rng = Rng::with_seed(seed);
        let (fault, lengths) = FAULTS[seed as usize % FAULTS.len()].clone();
        let (mount, server) = (rng.u8(..MOUNTS), rng.u8(..6));
        let home = matches!(fault, Fault::PausedServer | Fault::KilledServer).then_some(server);
        let pause =
            Pause { victim: home.unwrap_or(mount), from: QUIET, to: QUIET + rng.u64(lengths) * MILLISECOND };
        let mut topics = vec![
            Topic::Names,
            Topic::Names,
            Topic::Permissions,
            Topic::Permissions,
            Topic::SmallData,
            Topic::LargeData,
        ];
        topics.extend(has_xattrs.then_some(Topic::Xattrs));
        let trial = |&topic| {
            Swarm::about(rng.fork(), topic, pause.to - pause.from + AFTERMATH, mount).lease_trial(topic)
        };
        let trials = topics.iter().cycle().take(TRIALS).map(trial).collect();
        let mount_pause = (fault == Fault::PausedMount).then_some(pause);
        (Self { trials, spans: vec![(0, pause.to + AFTERMATH)], mount_pause, home }, fault, pause)
    }
}

impl Swarm {
    fn about(mut rng: Rng, topic: Topic, length: Time, busiest: u8) -> Self {
        let has_users = tester() == ROOT && topic == Topic::Permissions;
        let depth = rng.usize(..=1);
        let mut swarm = Self {
            length,
            has_long_pause: false,
            busiest,
            starts_quietly: false,
            verbs: Vec::new(),
            users: if has_users {
                [vec![ROOT], few(&mut rng, &USERS[1..], 2)].concat()
            } else {
                vec![tester()]
            },
            modes: match topic {
                Topic::Permissions if has_users => [vec![0o777, 0o000], few(&mut rng, &MODES, 1)].concat(),
                Topic::Permissions => vec![0o777, 0o770, 0o755, 0o700],
                _ => vec![0o777],
            },
            lock_apis: Vec::new(),
            places: Vec::new(),
            depth,
            width: if topic == Topic::Names { 2 } else { 1 },
            focus: rng.usize(1..=depth + 1),
            directory: Vec::new(),
            rng,
        };
        swarm.grow(&[]);
        swarm
    }

    fn lease_trial(mut self, topic: Topic) -> Trial {
        use Verb::*;
        let (changes, looks): (&[Verb], &[Verb]) = match topic {
            Topic::Names => (NAMING, &[Stat, Stat, Open, Readdir, Readlink]),
            Topic::Permissions => (OWNING, &[Stat, Open, Access]),
            Topic::SmallData => (&[Pwrite, Append, Truncate], &[Stat, Pread, PreadByte, Sendfile]),
            Topic::LargeData => (&[Pwrite, Pwrite, Truncate], &[Stat, PreadByte, PreadByte, Pread]),
            Topic::Xattrs => (&[SetXattr], &[GetXattr]),
        };
        let scale = if topic == Topic::LargeData { self.pick(&LARGE_SCALES) } else { 1 };
        let mut building: Vec<_> =
            self.places.clone().into_iter().map(|(names, kind)| self.build(names, kind)).collect();
        if topic == Topic::LargeData {
            let (file, slot) = (Path { from: TOP, names: vec![0; self.depth + 1] }, FILES.start);
            let open = Call::Open(file, crate::call::Access::Write, Opening::Existing, slot);
            building.push(vec![open, Call::Truncate(slot, HEAD as u8), Call::Close(slot)]);
        }

        // Root would get the same answers under any permissions.
        let user = self.users[self.users.len() - 1];
        let (mut processes, reader) = (Vec::new(), Process { user, ..self.process_of(looks, 0) });
        // The busiest mount is the one that may be paused. Each of its late callers then leaves one call in the kernel.
        for (place, is_late) in
            [(0, false), (1, false), (2, false), (0, true), (0, true), (1, true), (2, true)]
        {
            let rest = self.pick(&[10, 40, 40, 1000]) * MILLISECOND;
            let habit = Habit { rest: if scale > 1 { 4 * rest } else { rest }, ..reader.habit.clone() };
            processes.push(Process {
                mount: (self.busiest + place) % MOUNTS,
                is_late,
                habit,
                ..reader.clone()
            });
        }
        for place in [1, self.pick(&[0, 1, 2])].into_iter().take(self.pick(&[1, 1, 2])) {
            // Some changes are under way when the fault begins.
            let within = self.pick(&[40 * MILLISECOND, self.length - AFTERMATH, self.length - AFTERMATH]);
            let delay = QUIET - 20 * MILLISECOND + self.rng.u64(..=within);
            let mut writer = self.process_of(changes, delay);
            writer.habit.rest = self.pick(&[20, 100, 400]) * MILLISECOND;
            processes.push(Process { mount: (self.busiest + place) % MOUNTS, user: tester(), ..writer });
        }
        if matches!(topic, Topic::Names | Topic::Permissions) && self.rng.bool() {
            processes.push(self.bystander(&reader));
        }
        // The kernel's own check can hide a mount's stale permission, but not its stale refusal.
        let upset =
            (self.users.len() > 1 && self.rng.bool()).then(|| vec![Call::Chmod(self.any_path(), 0o000)]);
        Trial {
            building,
            upset,
            pauses: Vec::new(),
            processes,
            scale,
            rings: Rings::Unused,
            seed: self.rng.u64(..),
        }
    }

    fn process_of(&mut self, verbs: &[Verb], delay: Time) -> Process {
        self.verbs = vec![few(&mut self.rng, verbs, 4)];
        let process = self.process();
        Process { habit: Habit { delay, ..process.habit }, ..process }
    }

    /// A process that keeps changing something else in the same directories and file, from the start. The readers
    /// then get leases only on parts of those inodes.
    fn bystander(&mut self, like: &Process) -> Process {
        let unused = NAMES.len() as Name - 1;
        let beside = |depth| Path { from: TOP, names: [vec![0; depth], vec![unused]].concat() };
        let come_and_go = |path: Path| [Call::Symlink(path.clone(), 0), Call::Unlink(path)];
        let phrase = (0..=self.depth).map(beside).flat_map(come_and_go).chain([Call::Append(FILES.start)]);
        let habit = Habit {
            phrases: vec![phrase.collect()],
            ignores_failures: true,
            rest: 200 * MILLISECOND,
            delay: 0,
        };
        Process { mount: (self.busiest + 2) % MOUNTS, user: tester(), habit, ..like.clone() }
    }
}
