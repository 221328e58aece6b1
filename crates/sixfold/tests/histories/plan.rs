//! What a seed draws: a round of trials that run side by side, and a pause of one mount.
//!
//! This is swarm testing. Each trial enables only a few kinds of call, on a few names, modes and users, and each of
//! its processes repeats a few phrases. A trial thus meets its few races many times, and trials differ widely.

mod leases;

use fastrand::Rng;

pub(crate) use self::leases::{FAULTS, Fault};
use crate::call::*;
use crate::worker::{Habit, Phrase};

pub(crate) const MOUNTS: u8 = 3;

const ROOT: User = User { uid: 0, groups: [0, 0] };
const USERS: [User; 4] = [
    ROOT,
    User { uid: 1001, groups: [1001, 2000] },
    User { uid: 1002, groups: [1002, 2000] },
    User { uid: 1003, groups: [1003, 1003] },
];
const MODES: [u32; 9] = [0o1777, 0o600, 0o770, 0o755, 0o733, 0o700, 0o666, 0o570, 0o077];

/// The user who runs the test. Only root can act as others.
pub(crate) fn tester() -> User {
    User { uid: rustix::process::geteuid().as_raw(), groups: [rustix::process::getegid().as_raw(); 2] }
}

/// Times count from the start of the race.
pub(crate) struct Round {
    pub(crate) trials: Vec<Trial>,
    /// When the processes make their calls.
    pub(crate) spans: Vec<(Time, Time)>,
    pub(crate) mount_pause: Option<Pause>,
    /// The server that must be the home of every trial's top directory, and so of the files in it.
    pub(crate) home: Option<u8>,
}

#[derive(Clone, Copy, Debug)]
pub(crate) struct Pause {
    /// A mount, a server or a process.
    pub(crate) victim: u8,
    pub(crate) from: Time,
    pub(crate) to: Time,
}

/// A few processes that race in a directory of their own.
#[derive(Debug)]
pub(crate) struct Trial {
    /// The calls that make the first tree.
    pub(crate) building: Vec<Phrase>,
    /// A change to make once the descriptors are open, for example so that they are not where their paths were.
    pub(crate) upset: Option<Phrase>,
    pub(crate) processes: Vec<Process>,
    pub(crate) pauses: Vec<Pause>,
    /// How many bytes of a real file stand for each byte of the model's.
    pub(crate) scale: usize,
    pub(crate) rings: Rings,
    pub(crate) seed: u64,
}

#[derive(Clone, Debug)]
pub(crate) struct Process {
    pub(crate) mount: u8,
    pub(crate) user: User,
    pub(crate) is_niced: bool,
    /// Whether it starts each phrase at the moment when another process's change has returned.
    pub(crate) is_late: bool,
    /// The descriptors that it opens before the race.
    pub(crate) opening: Vec<Phrase>,
    pub(crate) habit: Habit,
}

impl Round {
    /// A long pause takes seconds, so the seeds that have one are evenly spaced, and run more trials at once.
    pub(crate) fn draw(seed: u64, may_be_long: bool) -> Self {
        let mut rng = Rng::with_seed(seed);
        let ms = |count: u64| count * MILLISECOND;
        let (victim, from) = (rng.u8(..MOUNTS), rng.u64(ms(40)..ms(120)));
        let (count, spans, pause_end) = match seed % 24 {
            4 if may_be_long => (48, vec![(0, ms(150)), (ms(8000), ms(8600))], Some(ms(8400))),
            12 if may_be_long => (12, vec![(0, ms(150)), (ms(2400), ms(3000))], Some(ms(2800))),
            place => {
                let (count, length) = if place % 4 == 2 { (32, ms(2100)) } else { (12, ms(400)) };
                (count, vec![(0, length)], (rng.u8(..4) == 0).then(|| from + rng.u64(..length)))
            }
        };
        let trials = (0..count).map(|_| Swarm::draw(rng.fork(), &spans, victim).trial()).collect();
        Self { trials, spans, mount_pause: pause_end.map(|to| Pause { victim, from, to }), home: None }
    }

    /// A round in which every trial has stores and copies. Few trials of the others have either, on a file that is long enough.
    pub(crate) fn draw_for_bytes(seed: u64) -> Self {
        use Verb::{Append, CopyRange, Pread, Pwrite, Sendfile, Store, Truncate};
        let (mut rng, spans) = (Rng::with_seed(seed), vec![(0, 400 * MILLISECOND)]);
        let trial = |_| {
            let writing = [vec![Append], few(&mut rng, &[Pwrite, Truncate], 2)].concat();
            let verbs = vec![vec![Store], vec![CopyRange], writing, vec![Pread, Sendfile]];
            Swarm { verbs, ..Swarm::draw(rng.fork(), &spans, 0) }.trial()
        };
        Self { trials: (0..12).map(trial).collect(), spans, mount_pause: None, home: None }
    }
}

/// A kind of phrase.
#[derive(Clone, Copy, PartialEq)]
enum Verb {
    Create,
    Mkdir,
    Symlink,
    Link,
    Unlink,
    Rmdir,
    Rename(Renaming),
    Chmod,
    Chown,
    Chgrp,
    Pwrite,
    Append,
    Truncate,
    Store,
    CopyRange,
    SetXattr,
    Lock,
    Unlock,
    GetLock,
    Reopen,
    Fork,
    Stat,
    Open,
    Access,
    Readdir,
    Readlink,
    Pread,
    PreadByte,
    Sendfile,
    GetXattr,
}

const NAMING: &[Verb] = &[
    Verb::Create,
    Verb::Mkdir,
    Verb::Symlink,
    Verb::Link,
    Verb::Unlink,
    Verb::Rmdir,
    Verb::Rename(Renaming::Replace),
    Verb::Rename(Renaming::NoReplace),
    Verb::Rename(Renaming::Exchange),
];
const OWNING: &[Verb] = &[Verb::Chmod, Verb::Chmod, Verb::Chown, Verb::Chgrp];
const WRITING: &[Verb] = &[Verb::Pwrite, Verb::Append, Verb::Append, Verb::Truncate];
const MAPPING: &[Verb] = &[Verb::Store, Verb::Store, Verb::CopyRange];
const LOCKING: &[Verb] = &[Verb::Lock, Verb::Unlock, Verb::Unlock, Verb::GetLock, Verb::Reopen, Verb::Fork];
const LOOKING: &[Verb] =
    &[Verb::Stat, Verb::Stat, Verb::Open, Verb::Access, Verb::Readdir, Verb::Pread, Verb::Sendfile];

/// The few things from which one trial is drawn.
struct Swarm {
    rng: Rng,
    /// The length of the race's last span.
    length: Time,
    has_long_pause: bool,
    /// The mount that has most of the processes, and that the round may pause.
    busiest: u8,
    /// Whether the tree stays as it is for the first two thirds of the race, so that caches settle.
    starts_quietly: bool,
    /// The enabled verbs, by family.
    verbs: Vec<Vec<Verb>>,
    users: Vec<User>,
    modes: Vec<u32>,
    lock_apis: Vec<LockApi>,
    /// The first tree. Its first name leads to a file through `depth` directories, each with that first name.
    places: Vec<(Vec<Name>, Kind)>,
    depth: usize,
    /// How many names are in use. A second is needed only if names change.
    width: Name,
    /// How many names long the path is on which most changes fall.
    focus: usize,
    /// The directory that the process being drawn holds open.
    directory: Vec<Name>,
}

impl Swarm {
    fn draw(mut rng: Rng, spans: &[(Time, Time)], busiest: u8) -> Self {
        let (has_long_pause, (from, to)) = (spans.len() > 1, spans[spans.len() - 1]);
        let starts_quietly = !has_long_pause && to - from > 1000 * MILLISECOND;
        // Slow rounds are dear, so they favour what only they can show: lost file locks, and stale names.
        let percents = match (has_long_pause, starts_quietly) {
            (true, _) => [20, 10, 90, 90, 20],
            (_, true) => [85, 25, 10, 35, 100],
            _ => [50, 45, 30, 30, 80],
        };
        let [names, owns, writes, locks, looks] = percents.map(|percent| rng.u8(..100) < percent);
        let names = names || !(owns || writes || locks);
        let families =
            [(names, NAMING), (owns, OWNING), (writes, WRITING), (locks, LOCKING), (looks, LOOKING)];
        let families = families.into_iter().filter(|(is_enabled, _)| *is_enabled);
        let mut verbs: Vec<_> = families.map(|(_, family)| few(&mut rng, family, 3)).collect();
        verbs.extend(locks.then(|| vec![Verb::Lock, Verb::Lock, Verb::Unlock]));
        verbs.extend((looks && (names || owns)).then(|| vec![Verb::Stat, Verb::Open]));
        rng.shuffle(&mut verbs);
        // These draw from a copy, so that they change no trial which has none. After a long pause a store can fail with a
        // lost lock, and the kernel would report that to any call on the file.
        let mut side = rng.clone().fork();
        if writes && !has_long_pause && side.bool() {
            verbs.extend([few(&mut side, MAPPING, 2), vec![Verb::Pread, Verb::Sendfile]]);
        }
        let has_users = tester() == ROOT && (owns || rng.u8(..4) == 0);
        let depth = rng.choice(if names { [0, 0, 0, 1, 1] } else { [0, 0, 0, 0, 1] }).unwrap();
        let depth = depth + usize::from(starts_quietly || rng.u8(..8) == 0);
        let mut swarm = Self {
            length: to - from,
            has_long_pause,
            busiest,
            starts_quietly,
            verbs,
            users: if has_users {
                [vec![ROOT], few(&mut rng, &USERS[1..], 3)].concat()
            } else {
                vec![tester()]
            },
            modes: if has_users { [vec![0o777], few(&mut rng, &MODES, 2)].concat() } else { vec![0o777] },
            lock_apis: few(&mut rng, &[LockApi::Flock, LockApi::Fcntl, LockApi::Fcntl, LockApi::Ofd], 2),
            places: Vec::new(),
            depth,
            width: if names { 2 } else { 1 } + u8::from(rng.u8(..6) == 0),
            focus: rng.usize(1..=depth + 1),
            directory: Vec::new(),
            rng,
        };
        if swarm.focus <= depth && !has_long_pause && swarm.rng.bool() {
            // The focus is a directory, and only `flock` can lock one.
            swarm.lock_apis = vec![LockApi::Flock];
        }
        swarm.grow(&[]);
        swarm
    }

    fn pick<T: Clone>(&mut self, choices: &[T]) -> T {
        choices[self.rng.usize(..choices.len())].clone()
    }

    fn one_in(&mut self, count: u8) -> bool {
        self.rng.u8(..count) == 0
    }

    fn grow(&mut self, directory: &[Name]) {
        let usual = if directory.len() < self.depth { Kind::Directory } else { Kind::File };
        let others =
            [None, None, None, None, Some(usual), Some(usual), Some(Kind::File), Some(Kind::Symlink)];
        for name in 0..self.width {
            let Some(kind) = (if name == 0 { Some(usual) } else { self.pick(&others) }) else { continue };
            let path = [directory, &[name]].concat();
            self.places.push((path.clone(), kind));
            if kind == Kind::Directory {
                self.grow(&path);
            }
        }
    }

    fn trial(mut self) -> Trial {
        let building = self.places.clone().into_iter().map(|(names, kind)| self.build(names, kind)).collect();
        let (count, has_niced) = (self.rng.usize(5..=9), self.starts_quietly || self.one_in(8));
        let mut processes = Vec::new();
        while processes.len() < count {
            // Each family of verbs gets a process in turn. Its copies, on one mount or several, make dense races.
            self.verbs.rotate_left(1);
            let (process, stride) = (self.process(), self.pick(&[0, 1, 1]));
            for copy in 0..self.pick(&[1, 1, 2, 3]) {
                let mount = (process.mount + copy * stride) % MOUNTS;
                processes.push(Process { mount, is_niced: has_niced && self.one_in(3), ..process.clone() });
            }
        }
        processes.truncate(count.max(self.verbs.len() + 2));
        if !self.has_long_pause && !self.starts_quietly && self.one_in(2) {
            // The kernel treats a file differently while a write to it is under way.
            self.verbs = vec![vec![self.pick(&[Verb::Pwrite, Verb::Append])]];
            let writer = Process { mount: self.busiest, user: tester(), ..self.process() };
            processes.extend(vec![Process { habit: Habit { rest: 0, ..writer.habit }, ..writer }; 3]);
        }
        let pauses = (0..self.pick(&[0, 0, 1, 3])).map(|_| {
            let (victim, from) = (self.rng.u8(..processes.len() as u8), self.rng.u64(..self.length));
            Pause { victim, from, to: from + self.rng.u64(..self.length / 2) }
        });
        let pauses = pauses.collect();
        let upset = (self.width > 1 && self.one_in(3)).then(|| {
            let [from, to] = [0, 1].map(|name| Path { from: TOP, names: vec![name] });
            vec![Call::Rename(from, to, self.pick(&[Renaming::Replace, Renaming::Exchange]))]
        });
        Trial { building, upset, pauses, processes, scale: 1, rings: Rings::Unused, seed: self.rng.u64(..) }
    }

    fn build(&mut self, names: Vec<Name>, kind: Kind) -> Phrase {
        let (path, owner, slot) = (Path { from: TOP, names }, self.user(), FILES.start);
        let mode = if self.one_in(4) { self.mode() } else { 0o777 };
        let mut phrase = match kind {
            Kind::File => vec![Call::Open(path.clone(), Access::Write, Opening::Exclusive(mode), slot)],
            Kind::Directory => vec![Call::Mkdir(path.clone(), mode)],
            Kind::Symlink => return vec![Call::Symlink(path, 0)],
        };
        phrase.extend([Call::Chown(path.clone(), owner.uid), Call::Chgrp(path, owner.groups[1])]);
        phrase.extend([Call::Append(slot), Call::Close(slot)]);
        phrase
    }

    fn process(&mut self) -> Process {
        let mut opening = Vec::new();
        self.directory = vec![0; self.rng.usize(self.depth.min(1)..=self.depth)];
        if self.depth > 0 {
            let path = Path { from: TOP, names: self.directory.clone() };
            opening.push(vec![Call::Open(path, Access::Read, Opening::Existing, DIR)]);
        }
        for slot in FILES {
            let access = if slot == FILES.start { Access::ReadWrite } else { self.access() };
            let path = self.route(vec![0; self.depth + 1]);
            opening.push(vec![Call::Open(path, access, Opening::Existing, slot)]);
        }
        let mount = (self.busiest + self.pick(&[0, 0, 0, 1, 1, 2])) % MOUNTS;
        if LOCKING.contains(&self.verbs[0][0]) && mount == self.busiest {
            opening.push(self.calls(Verb::Lock).0);
        }
        let is_mixed = self.one_in(4);
        let only_looks = !is_mixed && LOOKING.contains(&self.verbs[0][0]);
        let count = if only_looks { self.pick(&[2, 4, 8]) } else { self.pick(&[1, 2, 2, 3, 5]) };
        let habit = Habit {
            phrases: (0..count).map(|_| self.phrase(is_mixed)).collect(),
            ignores_failures: self.one_in(3),
            rest: match () {
                () if self.has_long_pause => self.length / self.pick(&[1000, 200, 50]),
                () if only_looks && self.starts_quietly => self.length / 200,
                () if only_looks => self.length / self.pick(&[1000, 200]),
                () => self.length / self.pick(&[Time::MAX, 1000, 200, 50, 10]),
            },
            delay: if self.starts_quietly && !only_looks { self.length * 2 / 3 } else { 0 },
        };
        Process { mount, user: self.user(), is_niced: false, is_late: false, opening, habit }
    }

    /// One or two verbs. A verb that changes something is often followed by its reverse, so that it can succeed again.
    fn phrase(&mut self, is_mixed: bool) -> Phrase {
        let (mut phrase, mut reverses) = (Vec::new(), Vec::new());
        for _ in 0..self.pick(&[1, 1, 2]) {
            let family = if is_mixed { self.pick(&self.verbs.clone()) } else { self.verbs[0].clone() };
            let verb = self.pick(&family);
            let (calls, reverse) = self.calls(verb);
            phrase.extend(calls);
            reverses.extend(reverse.filter(|_| !self.one_in(3)));
        }
        phrase.extend(reverses.into_iter().rev());
        phrase
    }

    /// The calls of one verb, and a call that may undo them.
    fn calls(&mut self, verb: Verb) -> (Vec<Call>, Option<Call>) {
        let length = if self.one_in(4) { self.rng.usize(1..=self.depth + 1) } else { self.focus };
        let (path, slot) = (self.path(length), self.slot());
        let other = if self.one_in(4) { self.any_path() } else { beside(&path) };
        let (call, reverse) = match verb {
            Verb::Create => {
                let openings = [Opening::Create(self.mode()), Opening::Exclusive(self.mode())];
                (
                    Call::Open(path.clone(), self.access(), self.pick(&openings), slot),
                    Some(Call::Unlink(path)),
                )
            }
            Verb::Mkdir => (Call::Mkdir(path.clone(), self.mode()), Some(Call::Rmdir(path))),
            Verb::Symlink => (Call::Symlink(path.clone(), self.rng.u8(..2)), Some(Call::Unlink(path))),
            Verb::Link => {
                let source = self.file();
                let target = if self.one_in(4) { other } else { beside(&source) };
                let reverse = Call::Unlink(self.pick(&[target.clone(), source.clone()]));
                (Call::Link(source, target), Some(reverse))
            }
            Verb::Unlink => {
                let path = if self.one_in(4) { path } else { self.file() };
                let remakes = [Call::Link(beside(&path), path.clone()), self.create(&path, slot)];
                (Call::Unlink(path), Some(self.pick(&remakes)))
            }
            Verb::Rmdir => (Call::Rmdir(path.clone()), Some(Call::Mkdir(path, self.mode()))),
            Verb::Rename(how) => {
                let reverse = match how {
                    Renaming::Replace if self.one_in(3) => self.create(&path, slot),
                    _ => Call::Rename(other.clone(), path.clone(), how),
                };
                (Call::Rename(path, other, how), Some(reverse))
            }
            Verb::Chmod => {
                let subject = self.subject();
                (Call::Chmod(subject.clone(), self.mode()), Some(Call::Chmod(subject, self.mode())))
            }
            Verb::Chown => {
                let subject = self.subject();
                (Call::Chown(subject.clone(), self.user().uid), Some(Call::Chown(subject, self.user().uid)))
            }
            Verb::Chgrp => (Call::Chgrp(self.subject(), self.user().groups[self.rng.usize(..2)]), None),
            Verb::Pwrite => (Call::Pwrite(slot, self.pick(&[0, 0, 2]), self.rng.u8(..)), None),
            Verb::Store => (Call::Store(slot, self.rng.u8(..COPIED), self.rng.u8(..)), None),
            Verb::CopyRange => (Call::CopyRange(slot, self.rng.u8(..COPIED)), None),
            Verb::Append => (Call::Append(slot), None),
            Verb::Truncate if self.one_in(3) => {
                (Call::Open(self.file(), Access::Write, Opening::Truncate, slot), None)
            }
            Verb::Truncate => (Call::Truncate(slot, self.rng.u8(..=HEAD as u8)), None),
            Verb::SetXattr => (Call::SetXattr(slot, Some(self.rng.u8(..))), Some(Call::SetXattr(slot, None))),
            Verb::Lock => {
                let request = self.lock_request();
                let slot = if request.api == LockApi::Flock && self.focus <= self.depth { DIR } else { slot };
                let bytes = if self.one_in(3) { self.bytes() } else { request.bytes.clone() };
                let unlock = Call::Lock(slot, LockRequest { mode: LockMode::Unlock, bytes, ..request });
                let reopening = self.one_in(3).then(|| self.reopen(slot));
                let lock =
                    if self.one_in(5) { Call::LockWait(slot, request) } else { Call::Lock(slot, request) };
                return (reopening.into_iter().chain([lock]).collect(), Some(unlock));
            }
            Verb::Unlock => {
                (Call::Lock(slot, LockRequest { mode: LockMode::Unlock, ..self.lock_request() }), None)
            }
            Verb::GetLock => {
                let api = self.pick(&[LockApi::Fcntl, LockApi::Ofd]);
                (Call::GetLock(slot, LockRequest { api, ..self.lock_request() }), None)
            }
            Verb::Reopen if self.depth > 0 && self.one_in(4) => (self.reopen(DIR), None),
            Verb::Reopen => (self.reopen(slot), None),
            Verb::Fork => (Call::Fork, Some(Call::Reap)),
            Verb::Stat if self.one_in(4) => (Call::Lstat(self.any_path()), None),
            Verb::Stat => (Call::Stat(self.subject()), None),
            Verb::Open => {
                (Call::Open(self.any_path(), self.access(), Opening::Existing, FILES.end - 1), None)
            }
            Verb::Access => (Call::Access(self.any_path(), self.access()), None),
            Verb::Readdir => (Call::Readdir(self.pick(&[TOP, DIR])), None),
            Verb::Readlink => (Call::Readlink(self.any_path()), None),
            Verb::GetXattr => (Call::GetXattr(slot), None),
            Verb::PreadByte => (Call::PreadByte(slot, self.rng.u8(..HEAD as u8)), None),
            Verb::Pread if self.rng.bool() => (Call::Pread(slot), None),
            Verb::Pread | Verb::Sendfile => {
                let slot = FILES.end - 1;
                let read = if verb == Verb::Pread { Call::Pread(slot) } else { Call::Sendfile(slot) };
                return (vec![Call::Open(self.file(), Access::Read, Opening::Existing, slot), read], None);
            }
        };
        (vec![call], reverse)
    }

    fn create(&mut self, path: &Path, slot: Slot) -> Call {
        Call::Open(path.clone(), Access::ReadWrite, Opening::Create(self.mode()), slot)
    }

    fn reopen(&mut self, slot: Slot) -> Call {
        if slot == DIR {
            Call::Open(self.path(self.directory.len()), Access::Read, Opening::Existing, DIR)
        } else {
            Call::Open(self.file(), self.access(), Opening::Existing, slot)
        }
    }

    /// A path to a place that is this many names below the top. The first name is the likeliest at each step.
    fn path(&mut self, length: usize) -> Path {
        let names = (0..length).map(|_| if self.one_in(3) { 0 } else { self.rng.u8(..self.width) }).collect();
        self.route(names)
    }

    /// A path to where files are likely to be.
    fn file(&mut self) -> Path {
        self.path(self.depth + 1)
    }

    fn any_path(&mut self) -> Path {
        let length = self.rng.usize(1..=self.depth + 1);
        self.path(length)
    }

    /// A place is reached from the top, or from the directory that the process holds open.
    fn route(&mut self, names: Vec<Name>) -> Path {
        match names.strip_prefix(&self.directory[..]) {
            Some(rest) if !rest.is_empty() && self.depth > 0 && self.rng.bool() => {
                Path { from: DIR, names: rest.to_vec() }
            }
            _ => Path { from: TOP, names },
        }
    }

    /// A path or a descriptor.
    fn subject(&mut self) -> Path {
        match self.rng.u8(..6) {
            0 if !self.directory.is_empty() => Path::of(DIR),
            0 | 1 => Path::of(self.slot()),
            _ => self.any_path(),
        }
    }

    fn slot(&mut self) -> Slot {
        self.pick(&[FILES.start, FILES.start, FILES.end - 1])
    }

    fn access(&mut self) -> Access {
        self.pick(&[Access::Read, Access::Write, Access::ReadWrite])
    }

    fn user(&mut self) -> User {
        self.users[self.rng.usize(..self.users.len())]
    }

    fn mode(&mut self) -> u32 {
        self.modes[self.rng.usize(..self.modes.len())]
    }

    fn bytes(&mut self) -> std::ops::Range<u8> {
        let start = self.rng.u8(..HEAD as u8);
        let end = self.rng.u8(start + 1..=HEAD as u8);
        self.pick(&[0..HEAD as u8, start..start + 1, start..end, start..end])
    }

    fn lock_request(&mut self) -> LockRequest {
        let (api, bytes) = (self.pick(&self.lock_apis.clone()), self.bytes());
        let mode = self.pick(&[LockMode::Shared, LockMode::Exclusive, LockMode::Exclusive]);
        LockRequest { api, mode, bytes }
    }
}

/// Another name in the same directory.
fn beside(path: &Path) -> Path {
    let mut other = path.clone();
    other.names.last_mut().into_iter().for_each(|last| *last = u8::from(*last == 0));
    other
}

/// Between one and `most` draws from `all`.
fn few<T: Copy>(rng: &mut Rng, all: &[T], most: usize) -> Vec<T> {
    (0..rng.usize(1..=most)).map(|_| all[rng.usize(..all.len())]).collect()
}
