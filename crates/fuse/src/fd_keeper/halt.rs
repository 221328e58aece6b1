//! **Halts** the programs that map some files, while a sweep of those files is late.
//!
//! Their threads are stopped by `ptrace`, and not by a signal. The kernel lets them go on when the tracing thread ends, so
//! none stays stopped even if the keeper is killed. Their parents see nothing, and one that its user has stopped stays so.
//! A program that cannot be traced, as under a debugger, is killed.

use std::collections::HashSet;
use std::mem::MaybeUninit;
use std::ptr::null_mut;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, mpsc};
use std::thread;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use rustix::process::{Pid, Signal, kill_process};

use super::mappers::{Mappers, UNREAD_MAX, own_processes};
use super::watch::{Watch, read_proc};

const LOOK_EVERY: Duration = Duration::from_millis(50);
/// A thread that another tracer is just leaving cannot be stopped for a moment.
const REFUSALS_MAX: u32 = 2;

/// The programs go on when this is dropped.
pub(super) struct Halt {
    shared: Arc<Shared>,
    seen: HashSet<Pid>,
    looked_at: Option<Instant>,
}

struct Shared {
    watch: &'static Watch,
    mappers: Mappers,
    traced: Mutex<HashSet<Pid>>,
    is_over: AtomicBool,
}

impl Halt {
    pub(super) fn new(watch: &'static Watch, mappers: Mappers) -> Self {
        let (traced, is_over) = Default::default();
        let shared = Arc::new(Shared { watch, mappers, traced, is_over });
        Self { shared, seen: own_processes(), looked_at: None }
    }

    /// Must be called all the time, since a program may have forked just before it was stopped.
    pub(super) fn keep_up(&mut self) {
        if self.looked_at.is_some_and(|at| at.elapsed() < LOOK_EVERY) {
            return;
        }
        for process in self.shared.mappers.list(".") {
            let shared = self.shared.clone();
            let hold =
                || thread::Builder::new().name("halter".into()).spawn(move || shared.hold_if_mapper(process));
            if !self.seen.contains(&process) && hold().is_ok() {
                self.seen.insert(process);
            }
        }
        self.shared.traced.lock().retain(|thread| !pass_on_end(*thread));
        self.looked_at = Some(Instant::now());
    }
}

impl Drop for Halt {
    fn drop(&mut self) {
        self.shared.is_over.store(true, Ordering::Relaxed);
    }
}

impl Shared {
    /// A process whose mappings are slow to be read is halted until they have been.
    fn hold_if_mapper(self: Arc<Self>, process: Pid) {
        let (own, (report, reported)) = (self.clone(), mpsc::channel());
        let reader = thread::Builder::new().spawn(move || _ = report.send(own.mappers.include(process)));
        let mut is_mapper = match reader {
            Ok(_) => reported.recv_timeout(UNREAD_MAX).ok(),
            Err(_) => Some(self.mappers.include(process)),
        };
        let (mut stopped, mut refusals) = (HashSet::new(), 0);
        while is_mapper != Some(false) && !self.is_over.load(Ordering::Relaxed) {
            let mut others = self.mappers.list(&format!("{process}/task"));
            others.retain(|thread| !stopped.contains(thread));
            stopped.extend(others.extract_if(.., |thread| self.stop(*thread)));
            refusals = if others.into_iter().any(|thread| self.runs_free(thread)) { refusals + 1 } else { 0 };
            if refusals >= REFUSALS_MAX && is_mapper == Some(true) {
                _ = kill_process(process, Signal::KILL);
            }
            thread::sleep(LOOK_EVERY);
            is_mapper = is_mapper.or_else(|| reported.try_recv().ok());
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
        let status = read_proc(Some(self.mappers.proc), &format!("{thread}/status")).unwrap_or_default();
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
