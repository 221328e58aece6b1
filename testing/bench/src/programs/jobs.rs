//! Jobs, whose tasks start together on 5 to 40 clients, share a log for a few seconds, and end together.
//!
//! The tasks race to make the job's directory and its log, and then to rename a file to the one name `leader`.
//! The last to end removes everything. No task waits for another, and each works out the same timetable from the
//! seed, so the races and their checks work across machines.

use std::io::ErrorKind;
use std::ops::{Range, RangeInclusive};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use rand::Rng;
use rand::rngs::SmallRng;
use rustix::fs::OFlags;

use super::content::Salt;
use super::hot::{Habit, HotFile, Spec};
use super::log::Log;
use super::{Done, Program, files};
use crate::fs;
use crate::kind::Kind;
use crate::site::View;

pub(crate) const KINDS: &[Kind] = &[Kind::TaskStart, Kind::JobAppend, Kind::TaskEnd];

const TASKS: RangeInclusive<u32> = 5..=40;
const LINES_PER_TASK: u32 = 30;
const JOB_LENGTH: Duration = Duration::from_secs(3);
const DONE: &str = "done-";

/// When the jobs of one group of clients run, and where.
#[derive(Clone)]
pub(crate) struct Timetable {
    pub(crate) clients: Range<u32>,
    /// From the start of one job to the start of the next.
    pub(crate) period: Duration,
    /// The share of a period that passes before the first job.
    pub(crate) phase: f64,
    pub(crate) seed: Salt,
}

#[derive(Clone, Copy)]
struct Job {
    number: u32,
    tasks: u32,
}

/// Runs one client's tasks, one after another.
pub(crate) struct Worker {
    view: View,
    /// Its path is the directory of the group's jobs.
    spec: Spec,
    jobs: Box<dyn Iterator<Item = Job> + Send>,
    task: Option<Task>,
}

struct Task {
    job: Job,
    log: Arc<Log>,
    writer: Box<dyn Program>,
    leads: bool,
}

impl Timetable {
    /// What `client` does, and when, for ever.
    pub(crate) fn steps(&self, client: u32) -> impl Iterator<Item = (Duration, Kind)> + Send + use<> {
        let Self { period, phase, seed, .. } = *self;
        let length = JOB_LENGTH.min(period.mul_f64(0.6));
        self.jobs(client).flat_map(move |job| {
            let start = period.mul_f64(f64::from(job.number) + phase);
            let mut random = seed.with(job.number).with(client).stream();
            let lines = (0..LINES_PER_TASK).map(move |line| {
                let share = (f64::from(line) + random.random::<f64>()) / f64::from(LINES_PER_TASK);
                (start + length.mul_f64(share), Kind::JobAppend)
            });
            [(start, Kind::TaskStart)].into_iter().chain(lines).chain([(start + length, Kind::TaskEnd)])
        })
    }

    /// When `client` takes its turns at its group's files: as each task starts and ends, like all the job's others.
    pub(crate) fn turns(&self, client: u32) -> impl Iterator<Item = (Duration, Kind)> + Send + use<> {
        self.steps(client).filter_map(|(due, kind)| match kind {
            Kind::TaskStart => Some((due, Kind::FlockTurn)),
            Kind::TaskEnd => Some((due, Kind::LockFileTurn)),
            _ => None,
        })
    }

    /// The jobs in which `client` has a task.
    fn jobs(&self, client: u32) -> impl Iterator<Item = Job> + Send + use<> {
        let (seed, size, place) = (self.seed, self.clients.len() as u32, client - self.clients.start);
        (0..).filter_map(move |number| {
            let mut random = seed.with(number).stream();
            let (tasks, turn) = (random.random_range(TASKS).min(size), random.random_range(0..size));
            ((place + turn) % size < tasks).then_some(Job { number, tasks })
        })
    }
}

impl Worker {
    pub(crate) fn new(view: View, spec: Spec, timetable: &Timetable) -> Self {
        Self { jobs: Box::new(timetable.jobs(view.client)), view, spec, task: None }
    }

    /// Within the run's directory.
    fn directory(&self, job: Job) -> PathBuf {
        self.spec.path.join(format!("job-{}", job.number))
    }

    fn log(&self, job: Job, directory: &Path) -> Arc<Log> {
        let (path, salt) = (directory.join("log"), self.spec.salt.with(job.number));
        Arc::new(Log::new(Spec { path, salt, ..self.spec.clone() }))
    }

    fn name(&self) -> String {
        format!("task-{}", self.view.client)
    }

    fn start(&mut self) -> Result<()> {
        let job = self.jobs.next().context("the timetable has ended")?;
        let (log, directory) =
            (self.log(job, &self.directory(job)), self.view.root.join(self.directory(job)));
        fs::create_dir_all(&directory)?;
        let created = files::open(&directory.join("log"), OFlags::CREATE)?;
        let writer = log.clone().writer(self.view.root.clone(), self.view.client, Habit::KEEPS_OPEN)?;
        files::close(created)?;

        let claim = directory.join(self.name());
        files::create(&claim, self.name().as_bytes())?;
        let leads = match fs::rename_with(&claim, &directory.join("leader"), false) {
            Err(error) if error.kind() == ErrorKind::AlreadyExists => false,
            outcome => outcome.map(|()| true)?,
        };
        self.task = Some(Task { job, log, writer: Box::new(writer), leads });
        Ok(())
    }

    /// A second winner would have replaced the first one's file, and a winner told otherwise would find its own.
    fn check(&self, task: &Task, root: &Path) -> Result<()> {
        let path = root.join(self.directory(task.job)).join("leader");
        let (leader, me) = (String::from_utf8(fs::read(&path)?)?, self.name());
        let outcome = if task.leads { "won" } else { "lost" };
        let is_right = leader.starts_with("task-") && (leader == me) == task.leads;
        ensure!(is_right, "{me} {outcome} the race for {}, which holds {leader:?}", path.display());
        task.log.clone().count_lines(root).map(drop)
    }

    fn end(&mut self) -> Result<Kind> {
        let task = self.task.take().context("no task is running")?;
        self.check(&task, &self.view.root)?;
        let Task { job, writer, leads, .. } = task;
        drop(writer);
        let directory = self.view.root.join(self.directory(job));
        let done = directory.join(DONE.to_owned() + &self.name());
        if leads {
            files::create(&done, &[])?
        } else {
            fs::rename(directory.join(self.name()), done)?
        }

        // Several tasks may see that all are done. Only the one that moves the directory away removes it.
        let removed = self.spec.path.join(format!("removed-{}-by-{}", job.number, self.name()));
        let claim = || -> std::io::Result<bool> {
            let names = fs::list(&directory)?;
            let ended =
                names.iter().filter(|(name, _)| name.to_string_lossy().starts_with(DONE)).count() as u32;
            Ok(ended == job.tasks && fs::rename(&directory, self.view.root.join(&removed)).map(|()| true)?)
        };
        match claim() {
            Ok(true) => self.remove(job, &removed).map(|()| Kind::JobRemoval),
            Err(error) if error.kind() != ErrorKind::NotFound => Err(error.into()),
            _ => Ok(Kind::TaskEnd),
        }
    }

    fn remove(&self, job: Job, directory: &Path) -> Result<()> {
        let (lines, written) =
            (self.log(job, directory).count_lines(&self.view.root)?, job.tasks * LINES_PER_TASK);
        ensure!(lines == written, "the log in {} has {lines} of {written} lines", directory.display());
        Ok(fs::remove_dir_all(self.view.root.join(directory))?)
    }
}

impl Program for Worker {
    fn operate(&mut self, kind: Kind, random: &mut SmallRng) -> Result<Done> {
        match kind {
            Kind::TaskStart => self.start().map(|()| kind.into()),
            Kind::TaskEnd => self.end().map(Done::from),
            _ => self.task.as_mut().context("no task is running")?.writer.operate(kind, random),
        }
    }

    fn audit(self: Box<Self>) -> Result<()> {
        self.task.as_ref().map_or(Ok(()), |task| self.check(task, &self.view.witness))
    }
}

#[cfg(test)]
mod tests {
    use std::fs;

    use super::super::testing::{Scratch, assert_caught};
    use super::*;

    /// Runs a job of two tasks. `spoil` is given its directory after the first task has ended.
    fn run_job(spoil: fn(&Path)) -> Result<()> {
        let (scratch, mut random) = (Scratch::new(), Scratch::SALT.stream());
        let timetable = Timetable { clients: 0..2, period: JOB_LENGTH, phase: 0.0, seed: Scratch::SALT };
        let mut workers = [1, 0].map(|client| Worker::new(scratch.view(client), scratch.spec(), &timetable));
        for worker in &mut workers {
            for (_, kind) in timetable.steps(worker.view.client).take_while(|step| step.1 != Kind::TaskEnd) {
                worker.operate(kind, &mut random)?;
            }
        }
        let jobs = scratch.root().join(scratch.spec().path);
        assert_eq!(workers[1].end()?, Kind::TaskEnd);
        spoil(&jobs.join("job-0"));
        assert_eq!(workers[0].end()?, Kind::JobRemoval);
        files::expect_names(&jobs, |_| true, [])
    }

    #[test]
    fn a_second_winner_or_another_tasks_lost_lines_are_caught() {
        run_job(|_| ()).unwrap();
        assert_caught(run_job(|job| fs::write(job.join("leader"), "task-0").unwrap()), "won the race");
        let keep_only_the_first_tasks_lines = |job: &Path| {
            let (bytes, mut end) = (fs::read(job.join("log")).unwrap(), 0);
            for _ in 0..LINES_PER_TASK {
                end += super::super::content::Record::peek(&bytes[end..]).unwrap().length as usize;
            }
            fs::write(job.join("log"), &bytes[..end]).unwrap();
        };
        assert_caught(run_job(keep_only_the_first_tasks_lines), "30 of 60 lines");
    }
}
