//! Busy directories, between which clients move job files as a render queue does.
//!
//! Every rename must succeed, unless it loses a race. Another mount must see it at once. A name that is
//! replaced by rename must never be missing or stale. In the end every name must be where its last
//! rename put it, and nowhere else.

use std::io::ErrorKind;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Result, ensure};
use parking_lot::Mutex;
use rand::Rng;
use rand::rngs::SmallRng;

use super::content::Salt;
use super::race::{Baton, Race};
use super::{Done, Program, files, keys};
use crate::Part;
use crate::fs;
use crate::kind::{Kind, Mix};
use crate::site::View;

/// Every other `Replace` only writes the draft, so nine operations in ten are renames.
pub(crate) const MIX: Mix =
    &[(Kind::Rename, 80), (Kind::Replace, 10), (Kind::RaceWon, 4), (Kind::MoveDirectory, 1), (Kind::Look, 5)];

const QUEUES: usize = 32;
/// A client's last job is a folder with a file inside, and those before it are files.
const FOLDER: usize = 4;
const JOB_BYTES: usize = 300;

/// What the clients of one part know about a group of queue directories.
pub(crate) struct Queues {
    path: PathBuf,
    salt: Salt,
    /// Begins each name that this part makes.
    prefix: String,
    members: Mutex<Vec<Member>>,
    race: Mutex<Race>,
}

/// One client's names, as its acknowledged operations left them.
#[derive(Clone, Copy)]
struct Member {
    client: u32,
    /// The queue that each job is in.
    jobs: [usize; FOLDER + 1],
    status_version: u32,
    /// The queue in which the next version of the status file is ready.
    draft: Option<usize>,
}

/// A queue, and a name in it that lacks the part's prefix.
type Entry = (usize, String);

#[derive(Clone)]
pub(crate) struct Mover {
    queues: Arc<Queues>,
    view: View,
    me: Member,
    index: usize,
    /// The job that moved last, and the queue that it left.
    last_move: (usize, usize),
}

impl Member {
    fn job(&self, job: usize, queue: usize) -> Entry {
        (queue, format!("client-{}.job-{job}", self.client))
    }

    fn status(&self) -> Entry {
        (self.client as usize % QUEUES, format!("client-{}.status", self.client))
    }

    fn draft(&self, queue: usize) -> Entry {
        (queue, format!("client-{}.draft", self.client))
    }

    fn entries(&self) -> impl Iterator<Item = Entry> {
        let jobs = self.jobs.iter().enumerate().map(|(job, &queue)| self.job(job, queue));
        jobs.chain([self.status()]).chain(self.draft.map(|queue| self.draft(queue)))
    }
}

fn baton(Baton { lap, holder }: Baton) -> Entry {
    (lap as usize % 3, format!("baton-{lap}-{holder}"))
}

/// The size tells the version, so that one stat can check a name while it is being replaced.
fn status_size(version: u32) -> usize {
    100 + version as usize % 1000
}

impl Queues {
    pub(crate) fn new(path: PathBuf, salt: Salt, part: Part) -> Self {
        Self {
            path,
            salt,
            prefix: format!("part-{}.", part.index),
            members: Mutex::default(),
            race: Mutex::default(),
        }
    }

    pub(crate) fn create(&self, root: &Path) -> Result<()> {
        (0..QUEUES).try_for_each(|queue| Ok(fs::create_dir_all(self.directory(root, queue))?))
    }

    pub(crate) fn audit(&self, root: &Path) -> Result<()> {
        let mut entries: Vec<Entry> = self.members.lock().iter().flat_map(Member::entries).collect();
        entries.push(baton(self.race.lock().baton));
        (0..QUEUES).try_for_each(|queue| {
            let here =
                entries.iter().filter(|entry| entry.0 == queue).map(|entry| self.prefix.clone() + &entry.1);
            files::expect_names(&self.directory(root, queue), |name| name.starts_with(&self.prefix), here)
        })
    }

    fn directory(&self, root: &Path, queue: usize) -> PathBuf {
        root.join(&self.path).join(format!("stage-{}/queue-{queue}", queue % 4))
    }

    fn locate(&self, root: &Path, (queue, name): Entry) -> PathBuf {
        self.directory(root, queue).join(self.prefix.clone() + &name)
    }
}

impl Mover {
    /// Joins the group. The names are as `create` leaves them.
    pub(crate) fn new(queues: Arc<Queues>, view: View) -> Self {
        let jobs = std::array::from_fn(|job| (view.client as usize + job) % QUEUES);
        let me = Member { client: view.client, jobs, status_version: 0, draft: None };
        queues.members.lock().push(me);
        let index = queues.members.lock().len() - 1;
        Self { queues, view, me, index, last_move: (0, jobs[1]) }
    }

    pub(crate) fn create(&self) -> Result<()> {
        for job in 0..=FOLDER {
            let (path, contents) = self.job_file(&self.view.root, job);
            files::create_deep(&path, &contents)?;
        }
        if self.index == 0 {
            files::create_deep(&self.path(baton(Baton::default())), &[])?;
        }
        files::create_deep(&self.path(self.me.status()), &self.status_contents(0))
    }

    fn path(&self, entry: Entry) -> PathBuf {
        self.queues.locate(&self.view.root, entry)
    }

    fn job_file(&self, root: &Path, job: usize) -> (PathBuf, Vec<u8>) {
        let path = self.queues.locate(root, self.me.job(job, self.me.jobs[job]));
        let contents = self.queues.salt.with(self.me.client).with(job as u32).bytes(JOB_BYTES);
        (if job == FOLDER { path.join("job") } else { path }, contents)
    }

    fn status_contents(&self, version: u32) -> Vec<u8> {
        self.queues.salt.with(self.me.client).with(!version).bytes(status_size(version))
    }

    fn move_job(&mut self, job: usize, random: &mut SmallRng) -> Result<()> {
        let from = self.me.jobs[job];
        let to = other_queue(from, random);
        fs::rename(self.path(self.me.job(job, from)), self.path(self.me.job(job, to)))?;
        self.me.jobs[job] = to;
        self.last_move = (job, from);
        Ok(())
    }

    fn replace_status(&mut self, random: &mut SmallRng) -> Result<Kind> {
        if let Some(queue) = self.me.draft.take() {
            fs::rename(self.path(self.me.draft(queue)), self.path(self.me.status()))?;
            self.me.status_version += 1;
            return Ok(Kind::Replace);
        }
        let queue = *self.me.draft.insert(other_queue(self.me.status().0, random));
        files::create(&self.path(self.me.draft(queue)), &self.status_contents(self.me.status_version + 1))?;
        Ok(Kind::Create)
    }

    fn race(&self) -> Result<Kind> {
        let (current, claimed) = self.queues.race.lock().enter(self.me.client);
        let won = match fs::rename(self.path(baton(current)), self.path(baton(claimed))) {
            Err(error) if error.kind() == ErrorKind::NotFound => false,
            outcome => outcome.map(|()| true)?,
        };
        self.queues.race.lock().report(claimed, won)?;
        Ok(if won { Kind::RaceWon } else { Kind::RaceLost })
    }

    /// Stats a status file, which its owner may be replacing at this moment.
    fn look_at_status(&self, random: &mut SmallRng) -> Result<()> {
        let index = keys::zipf(random, self.queues.members.lock().len());
        let member = || self.queues.members.lock()[index];
        let before = member();
        let path = self.path(before.status());
        let size = fs::stat(&path)?.size as usize;
        let mut possible = before.status_version..=member().status_version + 1;
        ensure!(possible.any(|version| status_size(version) == size), "{} is stale", path.display());
        Ok(())
    }

    fn look_at_last_move(&self) -> Result<()> {
        let (job, left) = self.last_move;
        files::expect_absent(&self.queues.locate(&self.view.witness, self.me.job(job, left)))?;
        files::expect_stat(&self.job_file(&self.view.witness, job).0, JOB_BYTES)
    }
}

fn other_queue(queue: usize, random: &mut SmallRng) -> usize {
    loop {
        let other = keys::zipf(random, QUEUES);
        if other != queue {
            return other;
        }
    }
}

impl Program for Mover {
    fn operate(&mut self, mut kind: Kind, random: &mut SmallRng) -> Result<Done> {
        match kind {
            Kind::Rename => self.move_job(random.random_range(0..FOLDER), random)?,
            Kind::MoveDirectory => self.move_job(FOLDER, random)?,
            Kind::Replace => kind = self.replace_status(random)?,
            Kind::RaceWon => kind = self.race()?,
            _ if random.random() => self.look_at_status(random)?,
            _ => self.look_at_last_move()?,
        }
        self.queues.members.lock()[self.index] = self.me;
        Ok(kind.into())
    }

    fn audit(self: Box<Self>) -> Result<()> {
        for job in 0..=FOLDER {
            let (path, contents) = self.job_file(&self.view.witness, job);
            files::expect_file(&path, &contents)?;
        }
        let status = self.queues.locate(&self.view.witness, self.me.status());
        files::expect_file(&status, &self.status_contents(self.me.status_version))
    }
}

#[cfg(test)]
mod tests {
    use std::fs;

    use super::super::testing::{Scratch, assert_caught};
    use super::*;

    fn busy_mover(scratch: &Scratch) -> Box<Mover> {
        let queues = Arc::new(Queues::new("queues".into(), Scratch::SALT, Scratch::PART));
        queues.create(&scratch.root()).unwrap();
        let mut mover = Box::new(Mover::new(queues, scratch.view(0)));
        mover.create().unwrap();
        MIX.iter().for_each(|&(kind, _)| scratch.repeat(&mut *mover, kind).unwrap());
        mover.queues.audit(&scratch.root()).unwrap();
        mover
    }

    #[test]
    fn a_moved_name_that_is_there_twice_or_not_at_all_is_caught() {
        let scratch = Scratch::new();
        let mut mover = busy_mover(&scratch);
        let (job, left) = mover.last_move;
        let (old, new) =
            (mover.path(mover.me.job(job, left)), mover.path(mover.me.job(job, mover.me.jobs[job])));
        fs::write(&old, "").unwrap();
        assert_caught(scratch.repeat(&mut *mover, Kind::Look), "should not exist");
        assert_caught(mover.queues.audit(&scratch.root()), "stray");
        fs::remove_file(old).unwrap();
        fs::remove_dir_all(new).unwrap();
        assert_caught(scratch.repeat(&mut *mover, Kind::Look), "No such file");
        assert_caught(mover.queues.audit(&scratch.root()), "lacks");
    }

    #[test]
    fn a_replaced_name_that_shows_the_old_file_is_caught() {
        let scratch = Scratch::new();
        let mut mover = busy_mover(&scratch);
        fs::write(mover.path(mover.me.status()), mover.status_contents(mover.me.status_version - 1)).unwrap();
        assert_caught(scratch.repeat(&mut *mover, Kind::Look), "stale");
        assert_caught(mover.audit(), "size");
    }
}
