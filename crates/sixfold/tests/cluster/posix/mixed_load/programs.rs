//! The load's processes, and the watch on their calls.

use std::fmt::Write;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::path::PathBuf;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicBool, AtomicI32, AtomicU64};
use std::time::{Duration, Instant};
use std::{fs, mem, ptr, thread};

use fastrand::Rng;
use rustix::io::Errno;

use super::calls::{Caller, Mix, Step, patch_page};
use crate::posix::hidden_callers::hide_own_calls;

const PROGRAMS_PER_MOUNT: usize = 2;
const THREADS_PER_PROGRAM: usize = 3;

/// What a thread shows to the watch, in memory that their processes share.
struct Slot {
    thread: AtomicI32,
    /// When its call began, in microseconds of the run, or 0 between calls.
    began: AtomicU64,
    /// What that call was drawn from.
    seed: AtomicU64,
    calls: AtomicU64,
    slowest: AtomicU64,
    error: AtomicI32,
    must_stop: AtomicBool,
}

struct Program<'a> {
    mix: &'a Mix,
    paths: &'a [PathBuf],
    started: Instant,
    slots: &'a [Slot; THREADS_PER_PROGRAM],
    process: Option<i32>,
    is_killed: bool,
}

/// Runs the mix on new files in a folder, of which each mount has one of the `views`. Says how that went. It is an error
/// if a call takes longer than `limit`, or fails as it [may not](Step::may_fail_with).
pub(super) fn run(mix: &Mix, views: &[PathBuf], lasts: Duration, limit: Duration) -> Result<String, String> {
    let names = Vec::from_iter((0..mix.files).map(|_| fastrand::u32(..).to_string()));
    let paths = Vec::from_iter(views.iter().map(|view| Vec::from_iter(names.iter().map(|it| view.join(it)))));
    run_on(mix, &paths, lasts, limit)
}

/// The same for files of which each machine has one list of `paths`.
pub(super) fn run_on(
    mix: &Mix,
    paths: &[Vec<PathBuf>],
    lasts: Duration,
    limit: Duration,
) -> Result<String, String> {
    paths[0].iter().for_each(|path| fs::write(path, vec![1; 1_300_000]).unwrap());
    let started = Instant::now();
    let new = |paths| Program { mix, paths, started, slots: shared_slots(), process: None, is_killed: false };
    let mut programs = Vec::from_iter(paths.iter().flat_map(|it| [&it[..]; PROGRAMS_PER_MOUNT]).map(new));
    programs.iter_mut().for_each(Program::start);
    while programs.iter().any(|program| program.process.is_some()) {
        thread::sleep(Duration::from_millis(10));
        let is_over = started.elapsed() >= lasts;
        if let Err(fault) = programs.iter_mut().try_for_each(|program| program.watch(is_over, limit)) {
            return Err(format!(
                "{fault}, in {mix:?}\n{}",
                String::from_iter(programs.iter().map(Program::report))
            ));
        }
    }
    paths[0].iter().for_each(|path| fs::remove_file(path).unwrap());
    let slots = || programs.iter().flat_map(|program| program.slots);
    let calls: u64 = slots().map(|slot| slot.calls.load(SeqCst)).sum();
    let slowest = Duration::from_micros(slots().map(|slot| slot.slowest.load(SeqCst)).max().unwrap());
    Ok(format!("the slowest of {calls} calls took {slowest:.2?}, in {mix:?}"))
}

impl Program<'_> {
    fn now(&self) -> u64 {
        self.started.elapsed().as_micros() as u64
    }

    fn start(&mut self) {
        self.slots.iter().for_each(|slot| slot.thread.store(0, SeqCst));
        // SAFETY: the child takes no lock but the allocator's, which `fork` leaves free.
        match unsafe { libc::fork() } {
            -1 => panic!("cannot fork"),
            // SAFETY: it must not return into the test.
            0 => unsafe { libc::_exit(catch_unwind(AssertUnwindSafe(|| self.main())).is_err().into()) },
            process => (self.process, self.is_killed) = (Some(process), false),
        }
    }

    fn main(&self) {
        extern "C" fn ignore(_: i32, _: &libc::siginfo_t, _: usize) {}
        handle(libc::SIGBUS, patch_page);
        handle(libc::SIGUSR1, ignore);
        thread::scope(|scope| {
            for slot in self.slots {
                let work =
                    move || slot.error.store(self.work(slot).err().map_or(0, Errno::raw_os_error), SeqCst);
                scope.spawn(move || {
                    self.mix.is_hidden.then(hide_own_calls);
                    work()
                });
            }
        });
    }

    fn work(&self, slot: &Slot) -> Result<(), Errno> {
        slot.began.store(self.now(), SeqCst);
        let (mut caller, mut rng) = (Caller::new(self.mix, self.paths)?, Rng::with_seed(self.now()));
        slot.thread.store(rustix::thread::gettid().as_raw_nonzero().get(), SeqCst);
        while !slot.must_stop.load(SeqCst) {
            let (seed, began) = (rng.u64(..), self.now());
            slot.began.store(began, SeqCst);
            slot.seed.store(seed, SeqCst);
            let step = Step::draw(self.mix, seed);
            caller.take(step).or_else(|error| if step.may_fail_with(error) { Ok(()) } else { Err(error) })?;
            slot.calls.fetch_add(1, SeqCst);
            slot.slowest.fetch_max(self.now() - began, SeqCst);
        }
        slot.thread.store(0, SeqCst);
        slot.began.store(self.now(), SeqCst);
        drop(caller);
        slot.began.store(0, SeqCst);
        Ok(())
    }

    fn waited(&self, slot: &Slot) -> Duration {
        let began = slot.began.load(SeqCst);
        Duration::from_micros(if began == 0 { 0 } else { self.now() - began })
    }

    fn doing(&self, slot: &Slot) -> String {
        match slot.thread.load(SeqCst) {
            0 => "opening or closing the files".into(),
            _ => format!("{:?}", Step::draw(self.mix, slot.seed.load(SeqCst))),
        }
    }

    /// A killed program's calls count as under way until it is gone.
    fn watch(&mut self, is_over: bool, limit: Duration) -> Result<(), String> {
        let (Some(process), mut status) = (self.process, 0) else { return Ok(()) };
        // SAFETY: the kernel writes one number.
        self.process.take_if(|_| unsafe { libc::waitpid(process, &raw mut status, libc::WNOHANG) } != 0);
        for slot in self.slots {
            slot.must_stop.store(is_over, SeqCst);
            if let error @ 1.. = slot.error.load(SeqCst) {
                return Err(format!(
                    "{} has failed with {}",
                    self.doing(slot),
                    Errno::from_raw_os_error(error)
                ));
            } else if self.waited(slot) > limit {
                return Err(format!("{} has taken over {limit:?}", self.doing(slot)));
            }
        }
        if self.process.is_none() {
            assert!(self.is_killed || status == 0, "a program has ended with the status {status}");
            self.slots.iter().for_each(|slot| slot.began.store(0, SeqCst));
            if !is_over {
                self.start();
            }
        } else if self.mix.has_signals && !is_over {
            self.signal(process);
        }
        Ok(())
    }

    fn signal(&mut self, process: i32) {
        self.is_killed |= fastrand::u8(..200) == 0;
        let thread = fastrand::choice(self.slots).unwrap().thread.load(SeqCst);
        let (thread, signal) =
            if self.is_killed { (process, libc::SIGKILL) } else { (thread, libc::SIGUSR1) };
        // SAFETY: this takes no pointer.
        unsafe { libc::syscall(libc::SYS_tgkill, process, thread, signal) };
    }

    /// Each thread's call, and for root where in the kernel it is.
    fn report(&self) -> String {
        let mut text = format!("process {:?}, on {:?}:\n", self.process, self.paths);
        for slot in self.slots {
            let thread = slot.thread.load(SeqCst);
            let stack = fs::read_to_string(format!("/proc/{thread}/stack")).unwrap_or_default();
            let stack =
                Vec::from_iter(stack.lines().filter_map(|line| line.split([' ', '+']).nth(1))).join(" ");
            writeln!(text, "  {thread} for {:.1?}: {}\n    {stack}", self.waited(slot), self.doing(slot))
                .unwrap();
        }
        text
    }
}

impl Drop for Program<'_> {
    fn drop(&mut self) {
        if let Some(process) = self.process {
            self.is_killed = true;
            self.signal(process);
        }
    }
}

fn shared_slots() -> &'static [Slot; THREADS_PER_PROGRAM] {
    let (size, rights) = (size_of::<[Slot; THREADS_PER_PROGRAM]>(), libc::PROT_READ | libc::PROT_WRITE);
    // SAFETY: without `MAP_FIXED`, this replaces nothing.
    let memory =
        unsafe { libc::mmap(ptr::null_mut(), size, rights, libc::MAP_SHARED | libc::MAP_ANONYMOUS, -1, 0) };
    assert_ne!(memory, libc::MAP_FAILED);
    // SAFETY: a slot may be all zeroes, and the memory is never unmapped.
    unsafe { &*memory.cast() }
}

fn handle(signal: i32, handler: extern "C" fn(i32, &libc::siginfo_t, usize)) {
    // SAFETY: an action may be all zeroes, and the handler takes what `SA_SIGINFO` gives it.
    unsafe {
        let action =
            libc::sigaction { sa_sigaction: handler as usize, sa_flags: libc::SA_SIGINFO, ..mem::zeroed() };
        libc::sigaction(signal, &raw const action, ptr::null_mut());
    }
}
