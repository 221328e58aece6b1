//! **Halts** the programs that map some files, while a sweep of those files is late.
//!
//! Their threads are stopped by `ptrace`, and not by a signal. The kernel lets them go on when the tracing thread ends, so
//! none stays stopped even if the keeper is killed. Their parents see nothing, and one that its user has stopped stays so.
//! A program that cannot be traced, as under a debugger, is killed.

use std::collections::HashSet;
use std::io::ErrorKind;
use std::mem::MaybeUninit;
use std::ptr::null_mut;
use std::sync::atomic::{AtomicBool, AtomicU32, Ordering};
use std::sync::{Arc, mpsc};
use std::thread;
use std::time::Duration;

use parking_lot::Mutex;
use rustix::process::{Pid, Signal, kill_process};

use super::census::{Census, Visit};
use super::life::run_first;
use super::mappers::{Mappers, UNREAD_MAX, unless_ended};
use super::watch::{Watch, try_read_proc};

const LOOK_EVERY: Duration = Duration::from_millis(50);
/// A thread that another tracer is just leaving cannot be stopped for a moment.
const REFUSALS_MAX: u32 = 2;
/// These find a program, the children that it had before it was stopped, and theirs. A later mapper is outrunning the census.
const PLAIN_LISTINGS: u32 = 3;

/// The programs go on when this is dropped.
pub(super) struct Halt(Arc<Shared>);

struct Shared {
    watch: &'static Watch,
    mappers: Mappers,
    traced: Mutex<HashSet<Pid>>,
    listings: AtomicU32,
    /// A program has been met that may have got away.
    has_missed: AtomicBool,
    is_complete: AtomicBool,
    is_over: AtomicBool,
}

#[derive(PartialEq)]
enum Verdict {
    Mapper,
    Stranger,
    Hidden,
}

impl Halt {
    pub(super) fn start(watch: &'static Watch, mappers: Mappers) -> Option<Self> {
        let (traced, listings, has_missed, is_complete, is_over) = Default::default();
        let halt =
            Self(Arc::new(Shared { watch, mappers, traced, listings, has_missed, is_complete, is_over }));
        let shared = halt.0.clone();
        thread::Builder::new().name("halter".into()).spawn(move || shared.keep_up()).ok().map(|_| halt)
    }

    /// Strangers that come and go can keep a census from completing, so that alone is no failure.
    pub(super) fn has_failed(&self) -> bool {
        self.0.has_missed.load(Ordering::Relaxed) && !self.0.is_complete.load(Ordering::Relaxed)
    }
}

impl Drop for Halt {
    fn drop(&mut self) {
        self.0.is_over.store(true, Ordering::Relaxed);
    }
}

impl Shared {
    fn goes_on(&self) -> bool {
        !self.is_over.load(Ordering::Relaxed)
    }

    /// Looks again and again, since a thread finishes the fork in which it is stopped.
    fn keep_up(self: Arc<Self>) {
        // Busy programs must not outrun the census. Its threads inherit this.
        run_first();
        let (mut census, own) = (Census::new(self.mappers.proc), self.clone());
        let hold = move |process, visit| own.hold_if_mapper(process, visit);
        let lists_again = || {
            self.listings.fetch_add(1, Ordering::Relaxed);
            self.goes_on()
        };
        let mut take = || census.take(2 * UNREAD_MAX, lists_again, hold.clone());
        self.is_complete.store(take(), Ordering::Relaxed);
        while self.goes_on() {
            self.traced.lock().retain(|thread| !pass_on_end(*thread));
            thread::sleep(LOOK_EVERY);
            take();
        }
    }

    /// A process whose mappings are slow to be read is halted until they have been. One whose mappings are denied is left
    /// alone, and its visit never ends.
    fn hold_if_mapper(self: Arc<Self>, process: Pid, visit: Visit) {
        let (own, (report, reported)) = (self.clone(), mpsc::channel());
        let reader = thread::Builder::new().spawn(move || _ = report.send(own.judge(process)));
        let mut verdict = match reader {
            Ok(_) => reported.recv_timeout(UNREAD_MAX).ok(),
            Err(_) => Some(self.judge(process)),
        };
        let is_late = self.listings.load(Ordering::Relaxed) > PLAIN_LISTINGS;
        self.has_missed.fetch_or(is_late && verdict == Some(Verdict::Mapper), Ordering::Relaxed);
        let (mut visit, mut stopped, mut refusals) = (Some(visit), HashSet::new(), 0);
        while verdict != Some(Verdict::Stranger) && self.goes_on() {
            let is_halted = verdict != Some(Verdict::Hidden) && self.stop_all(process, &mut stopped);
            refusals = if is_halted { 0 } else { refusals + 1 };
            let must_die = refusals >= REFUSALS_MAX && verdict == Some(Verdict::Mapper);
            if is_halted || must_die && kill_process(process, Signal::KILL).is_ok() {
                visit.take();
            } else if refusals >= REFUSALS_MAX {
                self.has_missed.store(true, Ordering::Relaxed);
            }
            thread::sleep(LOOK_EVERY);
            verdict = verdict.or_else(|| reported.try_recv().ok());
        }
    }

    fn judge(&self, process: Pid) -> Verdict {
        loop {
            match self.mappers.include(process) {
                Ok(true) => return Verdict::Mapper,
                // Some machines hide their first process from everybody, and none can do without it.
                Err(error) if error.kind() == ErrorKind::PermissionDenied && !process.is_init() => {
                    return Verdict::Hidden;
                }
                // The keeper may be out of descriptors for a moment.
                Err(_) if self.goes_on() && !process.is_init() => thread::sleep(LOOK_EVERY),
                _ => return Verdict::Stranger,
            }
        }
    }

    /// Returns whether no thread runs any more. One that has ended meanwhile may have started another.
    fn stop_all(&self, process: Pid, stopped: &mut HashSet<Pid>) -> bool {
        let mut met = stopped.clone();
        loop {
            let Ok(mut others) = self.mappers.threads(process) else { return false };
            others.retain(|thread| met.insert(*thread));
            if others.is_empty() {
                return true;
            }
            stopped.extend(others.extract_if(.., |thread| self.stop(*thread)));
            if others.into_iter().any(|thread| self.runs_free(thread)) {
                return false;
            }
        }
    }

    /// If this succeeds, the thread runs no more of its own code.
    fn stop(&self, thread: Pid) -> bool {
        // SAFETY: neither request takes a pointer.
        let trace = |request| unsafe {
            libc::ptrace(request, thread.as_raw_pid(), null_mut::<u8>(), null_mut::<u8>())
        };
        let is_seized = trace(libc::PTRACE_SEIZE) == 0;
        if is_seized {
            trace(libc::PTRACE_INTERRUPT);
            self.traced.lock().insert(thread);
        }
        is_seized
    }

    /// Whether a thread has not ended, and no other sweep of this keeper has stopped it.
    fn runs_free(&self, thread: Pid) -> bool {
        let Ok(status) = unless_ended(try_read_proc(self.mappers.proc, &format!("{thread}/status"))) else {
            return true;
        };
        let field = |name| status.lines().find_map(|line| Some(line.strip_prefix(name)?.trim()));
        let tracer = field("TracerPid:").and_then(|it| it.parse().ok());
        field("VmSize:").is_some() && !tracer.is_some_and(|it| self.watch.is_keeper(it))
    }
}

/// A parent hears of a traced thread's end only after its tracer has. Returns whether the thread is no longer traced.
fn pass_on_end(thread: Pid) -> bool {
    let wait = |how| {
        let mut info = MaybeUninit::<libc::siginfo_t>::zeroed();
        let (number, how) = (thread.as_raw_pid() as u32, libc::WEXITED | libc::WNOHANG | libc::__WALL | how);
        // SAFETY: there is room for the answer, for which zeroes are valid.
        unsafe {
            (libc::waitid(libc::P_PID, number, info.as_mut_ptr(), how) == 0)
                .then(|| info.assume_init().si_code)
        }
    };
    // To take the news of a stop would swallow the signal that has caused it.
    match wait(libc::WNOWAIT) {
        Some(libc::CLD_EXITED | libc::CLD_KILLED | libc::CLD_DUMPED) => wait(0).is_some(),
        news => news.is_none(),
    }
}
