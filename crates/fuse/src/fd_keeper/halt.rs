//! **Halts** the programs that map some files, while a sweep of those files is late.
//!
//! Their threads are stopped by `ptrace`, and not by a signal. The kernel lets them go on when the tracing thread ends, so
//! none stays stopped even if the keeper is killed. Their parents see nothing, and one that its user has stopped stays so.
//! A program that cannot be traced, as under a debugger, is killed.

use std::collections::HashSet;
use std::fs::File;
use std::mem::MaybeUninit;
use std::ptr::null_mut;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, mpsc};
use std::thread;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use rustix::fs::{Dir, Mode, OFlags, openat};
use rustix::process::{Pid, Signal, getppid, kill_process};

use super::watch::{Watch, read_proc};
use crate::mount_point::Device;

const LOOK_EVERY: Duration = Duration::from_millis(50);
/// One thread's wait for the mount can keep a process's mappings from being read, while its others run. After this long, the
/// process is halted until they can be.
const UNREAD_MAX: Duration = Duration::from_millis(400);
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
    proc: &'static File,
    /// As `maps` shows them.
    device: String,
    numbers: HashSet<u64>,
    traced: Mutex<HashSet<Pid>>,
    is_over: AtomicBool,
}

impl Halt {
    /// `numbers` has every number that the kernel may show for the files.
    pub(super) fn new(
        watch: &'static Watch,
        proc: &'static File,
        device: Device,
        numbers: HashSet<u64>,
    ) -> Self {
        let (device, (traced, is_over)) = (format!("{:02x}:{:02x}", device.0, device.1), Default::default());
        let shared = Arc::new(Shared { watch, proc, device, numbers, traced, is_over });
        // The sweep needs the keeper and the mount.
        let seen = HashSet::from_iter([rustix::process::getpid()].into_iter().chain(getppid()));
        Self { shared, seen, looked_at: None }
    }

    /// Must be called all the time, since a program may have forked just before it was stopped.
    pub(super) fn keep_up(&mut self) {
        if self.looked_at.is_some_and(|at| at.elapsed() < LOOK_EVERY) {
            return;
        }
        for process in self.shared.list(".") {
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
    fn hold_if_mapper(self: Arc<Self>, process: Pid) {
        let (own, (report, reported)) = (self.clone(), mpsc::channel());
        let reader = thread::Builder::new().spawn(move || _ = report.send(own.is_mapper(process)));
        let mut is_mapper = match reader {
            Ok(_) => reported.recv_timeout(UNREAD_MAX).ok(),
            Err(_) => Some(self.is_mapper(process)),
        };
        let (mut stopped, mut refusals) = (HashSet::new(), 0);
        while is_mapper != Some(false) && !self.is_over.load(Ordering::Relaxed) {
            let mut others = self.list(&format!("{process}/task"));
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

    /// A process's first thread may have ended, and then shows no mappings.
    fn is_mapper(&self, process: Pid) -> bool {
        let maps_of =
            |thread| read_proc(Some(self.proc), &format!("{thread}/maps")).filter(|it| !it.is_empty());
        let is_of_files = |line: &str| {
            let mut words = line.split(' ').skip(3);
            words.next() == Some(&self.device)
                && words.next().and_then(|it| it.parse().ok()).is_some_and(|it| self.numbers.contains(&it))
        };
        let threads = self.list(&format!("{process}/task"));
        threads.into_iter().find_map(maps_of).is_some_and(|maps| maps.lines().any(is_of_files))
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
        let status = read_proc(Some(self.proc), &format!("{thread}/status")).unwrap_or_default();
        let field = |name| status.lines().find_map(|line| Some(line.strip_prefix(name)?.trim()));
        let tracer = field("TracerPid:").and_then(|it| it.parse().ok());
        field("VmSize:").is_some() && !tracer.is_some_and(|it| self.watch.is_keeper(it))
    }

    fn list(&self, dir: &str) -> Vec<Pid> {
        let entries = openat(self.proc, dir, OFlags::CLOEXEC, Mode::empty()).and_then(Dir::new);
        let number =
            |entry: rustix::fs::DirEntry| Pid::from_raw(entry.file_name().to_str().ok()?.parse().ok()?);
        entries.into_iter().flatten().map_while(Result::ok).filter_map(number).collect()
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
