//! Threads that make one drive's system calls, so that a drive which hangs takes no other thread with it.
//!
//! They also share the drive's time. Rebuilding and the scrub have one call running at most, which is enough to keep an idle
//! drive busy. Clients have the other three threads, so their calls never queue behind those, and never starve them.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::mpsc::{self, RecvTimeoutError};
use std::time::{Duration, Instant};
use std::{io, thread};

use parking_lot::Mutex;

use super::AWAY;

/// Enough for a drive to put its seeks in order.
const THREADS_MAX: usize = 4;
/// Each caller waits for its call, so only those that have been given up can add up to this many.
const WAITING_MAX: usize = 128;
/// A thread that has had nothing to do for this long ends.
const IDLE_MAX: Duration = Duration::from_secs(5);

/// Which queue a call waits in.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Turn {
    Next,
    Spare,
}

type Call = Box<dyn FnOnce() + Send>;

#[derive(Default)]
pub(super) struct WatchedThreads(Arc<Shared>);

#[derive(Default)]
struct Shared {
    state: Mutex<State>,
    has_work: parking_lot::Condvar,
}

#[derive(Default)]
struct State {
    /// By turn.
    waiting: [VecDeque<Call>; 2],
    is_spare_running: bool,
    /// When each running call began, oldest first.
    running: Vec<Instant>,
    threads: usize,
}

impl State {
    fn next_turn(&self) -> Option<Turn> {
        let has_call = |turn: &Turn| !self.waiting[*turn as usize].is_empty();
        [Turn::Spare, Turn::Next].into_iter().skip(self.is_spare_running.into()).find(has_call)
    }

    /// How much longer to wait, unless some call has been running for all of the `patience`. Time in the queue does not
    /// count, since a drive that is only busy must still be read.
    fn time_left(&self, patience: Duration) -> io::Result<Duration> {
        let longest = self.running.first().map_or(Duration::ZERO, Instant::elapsed);
        patience.checked_sub(longest).ok_or_else(hangs)
    }
}

impl WatchedThreads {
    pub(super) fn call<T: Send + 'static>(
        &self,
        patience: Duration,
        work: impl FnOnce() -> io::Result<T> + Send + 'static,
    ) -> io::Result<T> {
        self.call_in(Turn::Next, patience, work)
    }

    /// A call that has been given up may still take effect later. It can use no descriptor of its caller's.
    pub(super) fn call_in<T: Send + 'static>(
        &self,
        turn: Turn,
        patience: Duration,
        work: impl FnOnce() -> io::Result<T> + Send + 'static,
    ) -> io::Result<T> {
        let ((answer, answered), mut state) = (mpsc::sync_channel(1), self.0.state.lock());
        let mut time_left = state.time_left(patience)?;
        if state.waiting[turn as usize].len() == WAITING_MAX {
            return Err(hangs());
        }
        if state.threads < THREADS_MAX.min(state.running.len() + state.waiting.iter().flatten().count() + 1) {
            let shared = self.0.clone();
            match thread::Builder::new().name("drive".into()).spawn(move || shared.serve()) {
                Ok(_) => state.threads += 1,
                Err(error) if state.threads == 0 => return Err(io::Error::new(AWAY, error)),
                Err(_) => {}
            }
        }
        state.waiting[turn as usize].push_back(Box::new(move || drop(answer.send(work()))));
        drop(state);
        self.0.has_work.notify_one();
        loop {
            match answered.recv_timeout(time_left) {
                Ok(result) => return result,
                Err(RecvTimeoutError::Timeout) => time_left = self.0.state.lock().time_left(patience)?,
                Err(RecvTimeoutError::Disconnected) => return Err(hangs()),
            }
        }
    }
}

impl Shared {
    fn serve(&self) {
        // A thread that hangs outlives even `SIGKILL`, and must not keep the server's port and folder from its next process.
        // SAFETY: the descriptors are closed for this thread alone, whose calls open all that they use.
        unsafe {
            libc::syscall(libc::SYS_close_range, libc::STDERR_FILENO + 1, u32::MAX, libc::CLOSE_RANGE_UNSHARE)
        };
        let mut state = self.state.lock();
        loop {
            if let Some(turn) = state.next_turn()
                && let Some(work) = state.waiting[turn as usize].pop_front()
            {
                let began = Instant::now();
                state.is_spare_running |= turn == Turn::Spare;
                state.running.push(began);
                parking_lot::MutexGuard::unlocked(&mut state, work);
                state.running.extract_if(.., |at| *at == began).next();
                state.is_spare_running &= turn != Turn::Spare;
            } else if self.has_work.wait_for(&mut state, IDLE_MAX).timed_out() && state.next_turn().is_none()
            {
                state.threads -= 1;
                return;
            }
        }
    }
}

fn hangs() -> io::Error {
    io::Error::new(AWAY, "the drive does not answer")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn one_stuck_call_is_given_up_and_later_ones_are_refused_until_it_ends() {
        let (threads, (release, released)) = (WatchedThreads::default(), mpsc::channel::<()>());
        let patience = Duration::from_millis(50);
        assert_eq!(threads.call(patience, move || Ok(released.recv())).unwrap_err().kind(), AWAY);
        let refused = threads.call(patience, || -> io::Result<()> { panic!("it was not refused") });
        assert_eq!(refused.unwrap_err().kind(), AWAY);
        assert_eq!(threads.0.state.lock().waiting.iter().flatten().count(), 0);
        drop(release);
        while !threads.0.state.lock().running.is_empty() {
            thread::yield_now();
        }
        assert_eq!(threads.call(Duration::from_secs(60), || Ok(7)).unwrap(), 7);
    }

    #[test]
    fn a_call_that_hangs_holds_none_of_the_servers_descriptors() {
        let file = tempfile::tempfile().unwrap();
        let path = format!("/proc/thread-self/fd/{}", std::os::fd::AsRawFd::as_raw_fd(&file));
        assert!(std::fs::symlink_metadata(&path).is_ok());
        let found = WatchedThreads::default().call(IDLE_MAX * 60, move || std::fs::symlink_metadata(path));
        assert_eq!(found.unwrap_err().kind(), io::ErrorKind::NotFound);
    }

    #[test]
    fn a_client_passes_any_number_of_calls_in_spare_time() {
        let (threads, gate, patience) = (WatchedThreads::default(), Arc::new(Mutex::new(0)), IDLE_MAX * 60);
        let closed = gate.lock();
        thread::scope(|scope| {
            for _ in 0..2 * THREADS_MAX {
                let (threads, gate) = (&threads, gate.clone());
                let pass = move || Ok(*gate.lock());
                scope.spawn(move || threads.call_in(Turn::Spare, patience, pass).unwrap());
            }
            let counts = |state: &State| (state.running.len(), state.waiting[Turn::Spare as usize].len());
            while counts(&threads.0.state.lock()) != (1, 2 * THREADS_MAX - 1) {
                thread::yield_now();
            }
            assert_eq!(threads.call(patience, || Ok(7)).unwrap(), 7);
            drop(closed);
        });
    }
}
