//! Programs that write and read through several mounts while a test does its damage. Every call is kept.

use std::cell::RefCell;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::sync::{Arc, Mutex};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};
use std::{io, panic};

use rustix::io::Errno;

use super::excuses::{self, Fault, MOUNT_DIED, Spell};
use super::history::{self, Call, Outcome};
use super::subject::{Kind, Reader, Subject, Writer};
use crate::support::{Cluster, Node, eventually};

/// The mounts that carry the load. Each writes its own subjects, and reads those of the next.
pub(super) const BUSY: [usize; 3] = [0, 1, 2];
/// The mount that is used only to look at what the others have left.
pub(super) const COLD: usize = BUSY.len();
/// Between two calls of one program, so that a small machine has time for the servers.
const REST: Duration = Duration::from_millis(10);

pub(super) struct Load<'a> {
    cluster: &'a Cluster,
    calls: Arc<Mutex<Vec<Call>>>,
    stopping: Arc<AtomicBool>,
    /// The mount on which no program is to run.
    resting: Arc<AtomicUsize>,
    /// Each with its mount.
    programs: Vec<(usize, JoinHandle<()>)>,
    spells: RefCell<Vec<Spell>>,
}

impl<'a> Load<'a> {
    /// Returns once every program is at work.
    pub(super) fn start(cluster: &'a Cluster) -> Self {
        let (calls, stopping, programs, spells) = Default::default();
        let resting = Arc::new(COLD.into());
        let mut load = Self { cluster, calls, stopping, resting, programs, spells };
        for subject in Subject::all(BUSY.len()) {
            load.keep_writing(subject, Writer::create(subject, &cluster.path(subject.writer, "")), 0);
            load.keep_reading(subject);
        }
        load.await_progress(&BUSY);
        load
    }

    /// Runs `work`, which brings a fault about, and returns once that can cost no new call anything.
    pub(super) fn during(&self, fault: Fault, work: impl FnOnce()) {
        let began = Instant::now();
        work();
        self.spells.borrow_mut().push((fault, began..Instant::now()));
    }

    /// Kills a mount, and waits until its programs have found out.
    pub(super) fn kill_mount(&self, mount: usize) {
        self.kill_mounts(&[mount], []);
    }

    /// The same for several mounts, with which `others` die.
    pub(super) fn kill_mounts(&self, mounts: &[usize], others: impl IntoIterator<Item = Node>) {
        let began = Instant::now();
        self.cluster.kill(mounts.iter().copied().map(Node::Client).chain(others));
        let has_ended =
            |(mount, program): &(_, JoinHandle<()>)| !mounts.contains(mount) || program.is_finished();
        eventually("their programs end", || self.programs.iter().all(has_ended));
        self.spells
            .borrow_mut()
            .extend(mounts.iter().map(|&it| (Fault::DeadMount(it), began..Instant::now())));
    }

    /// Ends the programs on one mount for the time of `work`, as an operator does who takes a machine off the farm.
    pub(super) fn without(&mut self, mount: usize, work: impl FnOnce()) {
        self.resting.store(mount, Ordering::SeqCst);
        for (_, program) in self.programs.extract_if(.., |(theirs, _)| *theirs == mount) {
            eventually("the call returns", || program.is_finished());
            program.join().unwrap_or_else(|e| panic::resume_unwind(e));
        }
        work();
        self.resting.store(COLD, Ordering::SeqCst);
        for subject in Subject::all(BUSY.len()) {
            if subject.writer == mount {
                let is_its_write = |call: &&Call| call.subject == subject && call.is_write();
                let version = self.calls.lock().unwrap().iter().filter(is_its_write).count() as u64;
                self.keep_writing(subject, Writer::open(subject, &self.cluster.path(mount, "")), version);
            } else if reader_of(subject) == mount {
                self.keep_reading(subject);
            }
        }
    }

    fn keep_writing(&mut self, subject: Subject, writer: Writer, mut version: u64) {
        self.repeat(subject.writer, subject, move || {
            version += 1;
            Outcome::Wrote(version, writer.write(version).map_err(errno))
        });
    }

    fn keep_reading(&mut self, subject: Subject) {
        let mut reader = Reader::open(subject, &self.cluster.path(reader_of(subject), "")).unwrap();
        self.repeat(reader_of(subject), subject, move || Outcome::Read(reader.read().map_err(errno)));
    }

    /// Waits until every program on these mounts has had several more calls succeed.
    #[track_caller]
    pub(super) fn await_progress(&self, mounts: &[usize]) {
        let since = Instant::now();
        let has_progressed = |mount, kind, is_write| {
            let calls = self.calls_since(since).into_iter().filter(|call| call.error().is_none());
            calls
                .filter(|call| (call.mount, call.subject.kind, call.is_write()) == (mount, kind, is_write))
                .count()
                >= 10
        };
        for (&mount, Subject { kind, .. }) in mounts.iter().flat_map(|m| Subject::all(1).map(move |s| (m, s)))
        {
            eventually(&format!("mount {mount} writes and reads {kind:?}"), || {
                has_progressed(mount, kind, true) && has_progressed(mount, kind, false)
            });
        }
    }

    /// Waits until a write of every subject has failed, and demands that none begun from now on succeeds.
    pub(super) fn await_refusals(&self) {
        let since = Instant::now();
        let writes = || self.calls_since(since).into_iter().filter(Call::is_write);
        for subject in Subject::all(BUSY.len()) {
            eventually(&format!("{subject:?} is refused"), || writes().any(|call| call.subject == subject));
        }
        assert_eq!(writes().find(|call| call.error().is_none()).map(|call| call.subject), None);
    }

    /// Reads every subject through the cold mount.
    pub(super) fn read_cold(&self) -> Vec<(Subject, Result<Reader, Errno>)> {
        let read = |subject| {
            let began = Instant::now();
            let read = Reader::open(subject, &self.cluster.path(COLD, ""))
                .and_then(|mut reader| Ok((reader.read()?, reader)))
                .map_err(errno);
            let outcome = Outcome::Read(read.as_ref().map(|(version, _)| *version).map_err(|error| *error));
            self.calls.lock().unwrap().push(Call {
                mount: COLD,
                subject,
                began,
                ended: Instant::now(),
                outcome,
            });
            (subject, read.map(|(_, reader)| reader))
        };
        Subject::all(BUSY.len()).map(read).collect()
    }

    pub(super) fn stop(&mut self) {
        self.stopping.store(true, Ordering::SeqCst);
        eventually("every call returns", || self.programs.iter().all(|(_, it)| it.is_finished()));
        self.programs
            .drain(..)
            .for_each(|(_, program)| program.join().unwrap_or_else(|e| panic::resume_unwind(e)));
    }

    /// Ends the load, reads what it has left through a new mount, and checks the whole history.
    pub(super) fn check(mut self) {
        self.stop();
        self.cluster.crash_and_remount(COLD);
        let readers = self.read_cold();
        let calls = self.calls.lock().unwrap();
        history::check(&calls).unwrap();
        for (subject, reader) in readers {
            let reader = reader.unwrap_or_else(|error| panic!("{subject:?} cannot be read: {error}"));
            if subject.kind == Kind::Append {
                history::check_log(&calls, subject, &reader.appended).unwrap();
            }
        }
        println!(
            "The slowest of {} calls took {:?}.",
            calls.len(),
            calls.iter().map(Call::took).max().unwrap()
        );
        let breaches =
            Vec::from_iter(calls.iter().filter_map(|it| excuses::check(it, &self.spells.borrow()).err()));
        assert!(breaches.is_empty(), "{}\nThe faults were {:?}", breaches.join("\n"), self.spells.borrow());
    }

    fn calls_since(&self, since: Instant) -> Vec<Call> {
        self.calls.lock().unwrap().iter().filter(|call| call.began >= since).copied().collect()
    }

    /// Starts a program, which lasts as long as the load and its mount.
    fn repeat(&mut self, mount: usize, subject: Subject, mut call: impl FnMut() -> Outcome + Send + 'static) {
        let (calls, stopping, resting) = (self.calls.clone(), self.stopping.clone(), self.resting.clone());
        let program = thread::spawn(move || {
            while !stopping.load(Ordering::SeqCst) && resting.load(Ordering::SeqCst) != mount {
                let (began, outcome) = (Instant::now(), call());
                let call = Call { mount, subject, began, ended: Instant::now(), outcome };
                calls.lock().unwrap().push(call);
                if call.error().is_some_and(|error| MOUNT_DIED.contains(&error)) {
                    break;
                }
                thread::sleep(REST);
            }
        });
        self.programs.push((mount, program));
    }
}

impl Drop for Load<'_> {
    /// Does not wait, since a test that has failed may have left a mount paused.
    fn drop(&mut self) {
        self.stopping.store(true, Ordering::SeqCst);
    }
}

fn reader_of(subject: Subject) -> usize {
    (subject.writer + 1) % BUSY.len()
}

fn errno(error: io::Error) -> Errno {
    Errno::from_io_error(&error).unwrap_or_else(|| panic!("{error}"))
}
