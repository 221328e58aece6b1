//! Runs a round: starts its processes, pauses some of them and a mount, and has each trial's history judged.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, Permissions};
use std::io::BufReader;
use std::os::fd::OwnedFd;
use std::os::unix::fs::{MetadataExt, PermissionsExt};
use std::os::unix::net::UnixStream;
use std::path::PathBuf;
use std::process::{Child, Command, Stdio};
use std::sync::LazyLock;
use std::time::Duration;
use std::{env, thread};

use rustix::process::{Pid, Signal, kill_process};
use sixfold_protocol::InodeId;

use crate::call::*;
use crate::model::{BEHIND_AFTER, Tree};
use crate::plan::{MOUNTS, Pause, Round, Trial, tester};
use crate::witness;
use crate::worker::{Channel, Identity, Phrase, Race, Script, now, pin_to, sleep_until};

/// After this much silence a mount may have fallen behind, lost its leases, and lost its file locks. The last is
/// the documented 6 s, less the time for which the mount may already have been quiet when it was paused.
const SILENCES: [(Time, Call); 3] = [
    (BEHIND_AFTER, Call::FallBehind),
    (2000 * MILLISECOND, Call::LoseLeases),
    (5000 * MILLISECOND, Call::LoseLocks),
];
/// How many threads keep the core of the niced processes busy.
const BUSY_THREADS: usize = 6;
/// No call waits longer for a silent machine, or for anything else but a file lock.
const LONGEST_WAIT: Time = 10_000 * MILLISECOND;
/// The time in which an operation that cannot be served must fail. It applies on a mount that may have lost a file lock.
const LONGEST_REFUSAL: Time = 20_000 * MILLISECOND;
/// This only turns a hang into a failure.
const PATIENCE: Duration = Duration::from_secs(90);

pub(crate) fn hard_links_are_protected() -> bool {
    static SETTING: LazyLock<bool> =
        LazyLock::new(|| fs::read_to_string("/proc/sys/fs/protected_hardlinks").unwrap().trim() == "1");
    *SETTING
}

/// The file system under test.
pub(crate) enum Subject {
    /// The folder of a dev cluster that has at least `MOUNTS` mounts.
    Cluster(PathBuf),
    /// A local directory, which plays every mount.
    Local(PathBuf),
}

impl Subject {
    fn root(&self, mount: u8) -> PathBuf {
        match self {
            Self::Cluster(dir) => dir.join(format!("mnt/{mount}")),
            Self::Local(dir) => dir.clone(),
        }
    }

    fn mount_process(&self, mount: u8) -> Option<Pid> {
        let Self::Cluster(dir) = self else { return None };
        Pid::from_raw(
            fs::read_to_string(dir.join(format!("client/{mount}/pid"))).unwrap().trim().parse().unwrap(),
        )
    }
}

/// What one trial came to.
pub(crate) struct Verdict {
    pub(crate) history: Vec<Record>,
    pub(crate) witness: Option<String>,
}

/// Runs `meanwhile` beside the race, and gives it the time at which the race starts.
pub(crate) fn run(subject: &Subject, round: &Round, meanwhile: impl FnOnce(Time) + Send) -> Vec<Verdict> {
    let mut stages = side_by_side(round.trials.iter(), |trial| Stage::prepare(subject, trial, round.home));
    let (start, core) = (now() + 20 * MILLISECOND, some_core());
    let spans: Vec<_> = round.spans.iter().map(|(from, to)| (start + from, start + to)).collect();
    let has_niced = round.trials.iter().flat_map(|trial| &trial.processes).any(|process| process.is_niced);
    let silences = thread::scope(|scope| {
        for _ in 0..if has_niced { BUSY_THREADS } else { 0 } {
            scope.spawn(|| {
                pin_to(core);
                while now() < spans[spans.len() - 1].1 {}
            });
        }
        let silences = scope.spawn(|| round.mount_pause.map(|pause| pause_mount(subject, pause, start)));
        scope.spawn(|| meanwhile(start));
        side_by_side(stages.iter_mut(), |stage| stage.race(start, &spans, core));
        silences.join().unwrap().unwrap_or_default()
    });
    side_by_side(stages.iter_mut(), Stage::close_all);
    // The trials share their mounts, so one trial's lost lock fails the others' calls too.
    let silence = silences.iter().find(|record| record.call == Call::LoseLocks);
    let cuts = Vec::from_iter(stages.iter().map(|stage| cut_off_by(&stage.history, silence?)));
    side_by_side(stages.into_iter().enumerate(), |(own, stage)| {
        let others =
            cuts.iter().enumerate().filter(|(other, _)| *other != own).filter_map(|(_, cut)| cut.clone());
        stage.finish(&Vec::from_iter(silences.iter().cloned().chain(others.max_by_key(|cut| cut.end))))
    })
}

/// From a mount's `silence`, until the locks that a trial had asked for by its end have all been let go.
fn cut_off_by(history: &[Record], silence: &Record) -> Option<Record> {
    let mut records = Vec::from_iter(history.iter().filter(|it| it.caller.mount == silence.caller.mount));
    records.sort_by_key(|record| record.start);
    // The locked bytes, by process, file, the description that owns them if any, and whether they are a `flock`'s.
    let (mut held, mut end) = (BTreeMap::<(u8, u64, Option<u32>, bool), BTreeSet<u8>>::new(), None);
    for record in records {
        let (process, before) = (record.caller.process, held.len());
        if let Call::Lock(_, request) | Call::LockWait(_, request) = &record.call {
            let (file, is_flock) = (record.used[0], request.api == LockApi::Flock);
            let owner =
                (process, file.number, (request.api != LockApi::Fcntl).then_some(file.serial), is_flock);
            let (own, bytes) =
                (held.entry(owner).or_default(), if is_flock { 0..1 } else { request.bytes.clone() });
            if request.mode == LockMode::Unlock {
                own.retain(|byte| !bytes.contains(byte));
            } else if record.outcome == Outcome::Done && (record.start <= silence.end || !own.is_empty()) {
                own.extend(bytes);
            }
        }
        held.retain(|&(holder, number, description, _), bytes| {
            let is_closed = match description {
                None => matches!(record.call, Call::Close(_)) && record.used[0].number == number,
                Some(serial) => record.released.iter().any(|it| it.serial == serial),
            };
            !(bytes.is_empty() || holder == process && is_closed)
        });
        if held.len() < before && record.end >= silence.start {
            end = end.max(Some(record.end.max(silence.end)));
        }
    }
    assert!(held.is_empty(), "every file has been closed");
    Some(Record { call: Call::CutOff, end: end?, ..silence.clone() })
}

fn side_by_side<T: Send, U: Send>(items: impl Iterator<Item = T>, work: impl Fn(T) -> U + Sync) -> Vec<U> {
    thread::scope(|scope| {
        let threads: Vec<_> = items.map(|item| scope.spawn(|| work(item))).collect();
        threads.into_iter().map(|thread| thread.join().unwrap()).collect()
    })
}

fn some_core() -> usize {
    let allowed = rustix::thread::sched_getaffinity(None).unwrap();
    let cores: Vec<_> = (0..rustix::thread::CpuSet::MAX_CPU).filter(|&core| allowed.is_set(core)).collect();
    fastrand::choice(cores).unwrap()
}

/// Gives the times between which the process may have been stopped.
fn pause_process(process: Pid, pause: Pause, start: Time) -> (Time, Time) {
    sleep_until(start + pause.from);
    let stopped = now();
    kill_process(process, Signal::STOP).unwrap();
    sleep_until(start + pause.to);
    kill_process(process, Signal::CONT).unwrap();
    (stopped, now())
}

/// Gives a record for each thing that the mount may have lost.
fn pause_mount(subject: &Subject, pause: Pause, start: Time) -> Vec<Record> {
    let Some(process) = subject.mount_process(pause.victim) else { return Vec::new() };
    let (stopped, end) = pause_process(process, pause, start);
    let caller = Caller { process: 0, mount: pause.victim, user: tester() };
    let record = |(silence, call)| {
        let (used, released) = (Vec::new(), Vec::new());
        Record { caller, call, used, released, outcome: Outcome::Done, start: stopped + silence, end }
    };
    SILENCES.into_iter().map(record).filter(|record| record.start < record.end).collect()
}

/// The test's end of a worker process.
struct Worker {
    process: Child,
    channel: Channel,
}

impl Worker {
    fn start(identity: &Identity) -> Self {
        let (ours, theirs) = UnixStream::pair().unwrap();
        ours.set_read_timeout(Some(PATIENCE)).unwrap();
        let mut command = Command::new(env::current_exe().unwrap());
        command.args(["--exact", "worker", "--ignored", "--nocapture"]).env(crate::WORKER, "");
        let process = command.stdin(OwnedFd::from(theirs)).stdout(Stdio::null()).spawn().unwrap();
        let mut channel = Channel(BufReader::new(ours));
        channel.send(identity);
        Self { process, channel }
    }

    fn records(&mut self) -> Vec<Record> {
        match self.channel.receive() {
            Err(error) if error.kind() == std::io::ErrorKind::WouldBlock => {
                panic!("a worker has stalled for {PATIENCE:?}")
            }
            records => records.expect("a worker has died"),
        }
    }

    fn run(&mut self, phrases: Vec<Phrase>) -> Vec<Record> {
        self.channel.send(&Script::Once(phrases));
        self.records()
    }
}

impl Drop for Worker {
    fn drop(&mut self) {
        _ = self.process.kill();
        // A process that is stuck in a call ends only when its mount does.
        if !thread::panicking() {
            _ = self.process.wait();
        }
    }
}

/// A trial that is under way.
struct Stage<'a> {
    trial: &'a Trial,
    top: PathBuf,
    empty: Tree,
    /// One for each of the trial's processes.
    racers: Vec<Worker>,
    /// One on each mount, run by the tester. They build the tree, and read all of it at the end.
    auditors: Vec<Worker>,
    history: Vec<Record>,
    /// Each pause of one of the processes: its number, and when it stopped and went on.
    pauses: Vec<(u8, Time, Time)>,
}

impl<'a> Stage<'a> {
    fn prepare(subject: &Subject, trial: &'a Trial, home: Option<u8>) -> Self {
        let name = format!("trial-{:016x}", fastrand::u64(..));
        let top = subject.root(0).join(&name);
        fs::create_dir(&top).unwrap();
        let first_home = || InodeId(top.metadata().unwrap().ino()).group().homes()[0];
        while matches!(subject, Subject::Cluster(_))
            && home.is_some_and(|home| first_home() != usize::from(home))
        {
            fs::remove_dir(&top).unwrap();
            fs::create_dir(&top).unwrap();
        }
        fs::set_permissions(&top, Permissions::from_mode(0o777)).unwrap();
        let empty = Tree::new(top.metadata().unwrap().ino(), tester());
        let callers = trial.processes.iter().map(|process| (process.mount, process.user));
        let callers = callers.chain((0..MOUNTS).map(|mount| (mount, tester())));
        let start = |((mount, user), process)| {
            let is_local = matches!(subject, Subject::Local(_));
            let caller = Caller { process, mount: if is_local { 0 } else { mount }, user };
            let top = subject.root(mount).join(&name);
            let Trial { scale, rings, .. } = *trial;
            Worker::start(&Identity { caller, mutex: is_local.then(|| top.clone()), top, scale, rings })
        };
        let mut racers: Vec<_> = callers.zip(1..).map(start).collect();
        let mut auditors = racers.split_off(trial.processes.len());
        let builder = &mut auditors[trial.seed as usize % usize::from(MOUNTS)];
        let mut history = builder.run(trial.building.clone());
        for (racer, process) in racers.iter_mut().zip(&trial.processes) {
            history.extend(racer.run(process.opening.clone()));
        }
        history.extend(builder.run(trial.upset.iter().cloned().collect()));
        Self { trial, top, empty, racers, auditors, history, pauses: Vec::new() }
    }

    fn race(&mut self, start: Time, spans: &[(Time, Time)], core: usize) {
        let socket = |index| format!("{}-{index}", self.top.file_name().unwrap().display());
        let late_callers = self.trial.processes.iter().zip(0..).filter(|(process, _)| process.is_late);
        let sockets: Vec<_> = late_callers.map(|(_, index)| socket(index)).collect();
        for ((racer, process), seed) in self.racers.iter_mut().zip(&self.trial.processes).zip(0..) {
            let (habit, niced_on) = (process.habit.clone(), process.is_niced.then_some(core));
            let listens_on = process.is_late.then(|| socket(seed));
            // Only the changes that follow the quiet start are worth telling.
            let tells = if process.habit.delay > 0 { sockets.clone() } else { Vec::new() };
            let race = Race {
                habit,
                spans: spans.to_vec(),
                seed: self.trial.seed ^ seed,
                niced_on,
                listens_on,
                tells,
            };
            racer.channel.send(&Script::Race(race));
        }
        self.pauses = side_by_side(self.trial.pauses.iter(), |pause| {
            let process = Pid::from_child(&self.racers[usize::from(pause.victim)].process);
            let (stopped, end) = pause_process(process, *pause, start);
            (pause.victim + 1, stopped, end)
        });
        self.history.extend(self.racers.iter_mut().flat_map(Worker::records));
    }

    fn close_all(&mut self) {
        let closing: Vec<_> =
            (DIR..SLOTS.len()).map(Call::Close).chain([Call::Reap]).map(|it| vec![it]).collect();
        self.history.extend(self.racers.iter_mut().flat_map(|racer| racer.run(closing.clone())));
    }

    /// A call's time counts from its start, or from the end of a pause of its own process or mount.
    fn check_times(&self, silences: &[Record]) -> Result<(), String> {
        let wait = |call: &Record| {
            let own =
                self.pauses.iter().filter(|pause| pause.0 == call.caller.process).map(|it| (it.1, it.2));
            let is_here = |it: &&Record| it.call == Call::FallBehind && it.caller.mount == call.caller.mount;
            let pauses = own.chain(silences.iter().filter(is_here).map(|it| (it.start, it.end)));
            let resumed = pauses.filter(|(from, _)| *from < call.end).map(|(_, to)| to);
            call.end.saturating_sub(resumed.fold(call.start, Time::max))
        };
        let timed =
            self.history.iter().filter(|it| !matches!(it.call, Call::LockWait(..) | Call::AwaitUnlocked(_)));
        let has_lost_locks = |call: &Record| {
            silences.iter().any(|it| it.call == Call::LoseLocks && it.caller.mount == call.caller.mount)
        };
        let limit = |call: &Record| if has_lost_locks(call) { LONGEST_REFUSAL } else { LONGEST_WAIT };
        match timed.filter(|call| wait(call) > limit(call)).max_by_key(|call| wait(call)) {
            Some(call) => Err(format!("a call has waited {} ms: {call}\n", wait(call) / MILLISECOND)),
            None => Ok(()),
        }
    }

    fn finish(mut self, silences: &[Record]) -> Verdict {
        self.history.extend(self.auditors.iter_mut().flat_map(|auditor| audit(auditor, &[])));
        let timing = self.check_times(silences);
        self.history.extend_from_slice(silences);
        self.history.sort_by_key(|record| record.start);
        let origin = self.history[0].start;
        for record in &mut self.history {
            (record.start, record.end) = (record.start - origin, record.end - origin);
        }
        drop((self.racers, self.auditors));
        let removal =
            fs::remove_dir_all(&self.top).map_err(|error| format!("the tree cannot be removed: {error}"));
        Verdict {
            witness: witness::judge(&self.empty, &self.history).and(timing).and(removal).err(),
            history: self.history,
        }
    }
}

/// Reads everything in a directory and below it, and checks that no lock is left.
fn audit(auditor: &mut Worker, directory: &[Name]) -> Vec<Record> {
    let (mut records, slot) = (Vec::new(), FILES.start);
    for name in 0..NAMES.len() as Name {
        let path = Path { from: TOP, names: [directory, &[name]].concat() };
        let open = Call::Open(path.clone(), Access::Read, Opening::Existing, slot);
        records.extend(auditor.run(vec![vec![Call::Lstat(path.clone())]]));
        match records[records.len() - 1].outcome {
            Outcome::Attributes(Attributes { kind: Kind::File, .. }) => records.extend(auditor.run(vec![
                vec![open, Call::Pread(slot), Call::AwaitUnlocked(slot)],
                vec![Call::Close(slot)],
            ])),
            Outcome::Attributes(Attributes { kind: Kind::Directory, .. }) => {
                records.extend(auditor.run(vec![vec![open, Call::Readdir(slot), Call::Close(slot)]]));
                records.extend(audit(auditor, &path.names));
            }
            _ => {}
        }
    }
    records
}
