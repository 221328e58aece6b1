//! As few threads as keep up, for work that could use several.
//!
//! The work is divided among **stations**. Each has its own sockets and state, and one thread at a time takes a **turn**
//! at it. A worker looks at all sockets with one system call, and then **sweeps** the stations that are due. A station
//! that has work for another only marks that one as due. So one thread carries a batch all the way, nobody is woken on
//! the way, and nobody waits for a station: whoever has it will find the mark.
//!
//! A worker whose sweep was long calls another. A watchdog does the same for one that is blocked, or has lost its core.
//! A worker that finds nothing to do while another watches the sockets goes back to rest.
//!
//! A wake-up, a packet and a sync each cost more than the work that a small message brings. So a crew that has long been
//! woken more often than twice in the network's round trip keeps to that [pace](crate::pace), and lets its work **gather**.

use std::io::{self, ErrorKind};
use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::sync::atomic::{AtomicU32, AtomicU64};
use std::sync::{Arc, OnceLock};
use std::thread;
use std::time::Duration;

use mio::{Events, Poll, Registry, Token, Waker};
use parking_lot::{Condvar, Mutex};
use sixfold_machine::LinkId;
use sixfold_machine::{Clock, Instant};

use crate::SystemClock;
use crate::pace::Pace;
use crate::readiness::{self, Ready};
use crate::timing::{GATHER_MAX, LONG_SWEEP, WATCH_EVERY_MAX, WATCH_EVERY_MIN};

/// The bits of a token above these name its station. In a crew with one station they may be anything.
pub(crate) const STATION_SHIFT: u32 = 48;
/// A server's two machines are the first stations of its crew.
pub(crate) const FIRST_IO_STATION: usize = 2;

/// The index of the I/O station that admitted this link, if one did.
pub(crate) fn admitted_by(link: LinkId) -> Option<usize> {
    ((link.0 >> STATION_SHIFT) as usize).checked_sub(FIRST_IO_STATION)
}
const WAKER: Token = Token(usize::MAX);
/// The most sockets that one look reports.
const EVENTS_MAX: usize = 64;
/// Enough for a finished sync to reach the replica, then the home, and then a client's socket.
const HELPERS_SWEEPS: usize = 3;

// The flags have a bit for each station that is due, one for each that is taken, and two more.
const STATIONS_MAX: usize = 8;
const ALL_DUE: u32 = (1 << STATIONS_MAX) - 1;
/// A worker waits for the sockets with no timeout, and has not been woken.
const ASLEEP: u32 = 1 << (2 * STATIONS_MAX);
const STOPPED: u32 = ASLEEP << 1;

/// Takes a turn at a station, given what is ready of its sockets. Returns whether it needs another at once.
type Turn = Box<dyn Fn(usize, &Ready) -> bool + Send + Sync>;

pub(crate) struct Crew {
    /// Whoever has this locked watches the sockets. Nobody waits for it.
    poll: Mutex<(Poll, Events, Pace)>,
    /// The nanoseconds between two looks at that pace.
    gap: AtomicU64,
    registry: Registry,
    waker: Waker,
    stations: Vec<Station>,
    turn: OnceLock<Turn>,
    /// One word, so that whoever marks a station and whoever leaves it or falls asleep cannot miss each other.
    flags: AtomicU32,
    looked_at: AtomicU64,
    /// Whether a resting worker is wanted.
    is_called: Mutex<bool>,
    call: Condvar,
}

#[derive(Default)]
struct Station {
    /// Since the last turn began.
    reported: Mutex<Ready>,
    /// For the turn under way.
    taken: Mutex<Ready>,
}

/// The stations that are due and free.
fn waiting(flags: u32) -> u32 {
    flags & !(flags >> STATIONS_MAX) & ALL_DUE
}

impl Crew {
    pub(crate) fn new(stations: usize) -> io::Result<Arc<Self>> {
        assert!((1..=STATIONS_MAX).contains(&stations));
        let poll = Poll::new()?;
        Ok(Arc::new(Self {
            registry: poll.registry().try_clone()?,
            waker: Waker::new(poll.registry(), WAKER)?,
            poll: Mutex::new((poll, Events::with_capacity(EVENTS_MAX * stations), Pace::default())),
            gap: AtomicU64::new(0),
            stations: (0..stations).map(|_| Station::default()).collect(),
            turn: OnceLock::new(),
            flags: AtomicU32::new(0),
            looked_at: AtomicU64::new(0),
            is_called: Mutex::new(true),
            call: Condvar::new(),
        }))
    }

    /// Starts a worker for each station, so that one is left however many others are blocked.
    pub(crate) fn start(
        self: &Arc<Self>,
        name: &str,
        turn: impl Fn(usize, &Ready) -> bool + Send + Sync + 'static,
    ) -> io::Result<()> {
        assert!(self.turn.set(Box::new(turn)).is_ok(), "a crew starts once");
        let spawn = |name: &str, run: fn(&Self)| {
            let crew = self.clone();
            thread::Builder::new().name(name.into()).spawn(move || run(&crew)).map(drop)
        };
        self.stations.iter().try_for_each(|_| spawn(name, Self::work))?;
        if self.stations.len() > 1 { spawn("watchdog", Self::watch) } else { Ok(()) }
    }

    /// Sets the pace. Until then there is none.
    pub(crate) fn note_round_trip(&self, round_trip: Duration) {
        self.gap.store(GATHER_MAX.min(round_trip / 2).as_nanos() as u64, Relaxed);
    }

    fn gap(&self) -> Duration {
        Duration::from_nanos(self.gap.load(Relaxed))
    }

    pub(crate) fn registry(&self) -> &Registry {
        &self.registry
    }

    /// Makes a station due. Outside a turn of this crew, [`wake`](Self::wake) or [`help`](Self::help) must follow.
    pub(crate) fn mark(&self, station: usize) {
        self.flags.fetch_or(1 << station, SeqCst);
    }

    /// Makes sure that a worker comes to the stations that are due.
    pub(crate) fn wake(&self) {
        let rouse = |flags| (waiting(flags) != 0 && flags & ASLEEP != 0).then_some(flags & !ASLEEP);
        if self.flags.fetch_update(SeqCst, SeqCst, rouse).is_ok() {
            self.waker.wake().expect("a valid eventfd does not fail");
        }
    }

    /// The same, but this thread does the work if a worker would have to be woken for it.
    pub(crate) fn help(&self) {
        if self.flags.load(SeqCst) & ASLEEP != 0 {
            (0..HELPERS_SWEEPS).for_each(|_| self.sweep());
        }
        self.wake();
    }

    /// Has the threads end, without waiting for that.
    pub(crate) fn stop(&self) {
        self.flags.fetch_or(STOPPED, SeqCst);
        _ = self.waker.wake();
        *self.is_called.lock() = true;
        self.call.notify_all();
    }

    fn is_stopped(&self) -> bool {
        self.flags.load(SeqCst) & STOPPED != 0
    }

    fn has_work(&self) -> bool {
        waiting(self.flags.load(SeqCst)) != 0
    }

    fn work(&self) {
        while !self.is_stopped() {
            self.rest();
            while !self.is_stopped() && (self.look() || self.has_work()) {
                let began = SystemClock.now();
                self.sweep();
                if self.has_work() && SystemClock.now() - began >= LONG_SWEEP + self.gap() {
                    self.reinforce();
                }
            }
        }
    }

    fn rest(&self) {
        let mut is_called = self.is_called.lock();
        self.call.wait_while(&mut is_called, |is_called| !*is_called && !self.is_stopped());
        *is_called = false;
    }

    /// Marks the stations whose sockets are ready, and waits for one if none is due. Returns false if another worker is at it.
    fn look(&self) -> bool {
        let Some(mut watching) = self.poll.try_lock() else { return false };
        let (poll, events, pace) = &mut *watching;
        match pace.pause(SystemClock.now()) {
            Duration::ZERO => {}
            _ if self.has_work() => return true,
            pause => thread::sleep(pause),
        }
        let sleep = |flags| (waiting(flags) == 0 && flags & STOPPED == 0).then_some(flags | ASLEEP);
        let timeout = self.flags.fetch_update(SeqCst, SeqCst, sleep).err().map(|_| Duration::ZERO);
        match poll.poll(events, timeout) {
            Err(error) if error.kind() == ErrorKind::Interrupted => events.clear(),
            polled => polled.expect("a valid epoll descriptor does not fail"),
        }
        let now = SystemClock.now();
        self.looked_at.store(now.0, Relaxed);
        // A look that had no room for all the sockets is repeated at once.
        if (1..events.capacity()).contains(&events.iter().count()) {
            pace.note(self.gap(), now);
        }
        self.flags.fetch_and(!ASLEEP, SeqCst);
        for event in events.iter().filter(|event| event.token() != WAKER) {
            let station = (event.token().0 >> STATION_SHIFT).min(self.stations.len() - 1);
            readiness::note(&mut self.stations[station].reported.lock(), event);
            self.mark(station);
        }
        true
    }

    /// Takes a turn at each station that is due and free, from the last to the first.
    fn sweep(&self) {
        let Some(turn) = self.turn.get() else { return };
        for (index, station) in self.stations.iter().enumerate().rev() {
            let (due, taken) = (1 << index, 1 << (index + STATIONS_MAX));
            let take = |flags| (waiting(flags) & due != 0).then_some(flags & !due | taken);
            if self.flags.fetch_update(SeqCst, SeqCst, take).is_ok() {
                let mut ready = station.taken.lock();
                std::mem::swap(&mut *ready, &mut station.reported.lock());
                if turn(index, &ready) {
                    self.mark(index);
                }
                ready.clear();
                drop(ready);
                self.flags.fetch_and(!taken, SeqCst);
            }
        }
    }

    /// Puts one more worker to work.
    fn reinforce(&self) {
        if self.poll.is_locked() {
            self.wake();
        } else if self.stations.len() > 1 {
            *self.is_called.lock() = true;
            self.call.notify_one();
        }
    }

    /// Checks often while the crew is busy, and seldom while it is found asleep.
    fn watch(&self) {
        let mut pause = WATCH_EVERY_MAX;
        while !self.is_stopped() {
            thread::sleep(pause);
            let is_asleep = self.flags.load(SeqCst) & ASLEEP != 0;
            let patience = WATCH_EVERY_MIN + 2 * self.gap();
            pause = if is_asleep { WATCH_EVERY_MAX.min(2 * pause) } else { patience };
            if SystemClock.now() - Instant(self.looked_at.load(Relaxed)) >= patience {
                self.reinforce();
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Barrier;
    use std::sync::mpsc::channel;

    use mio::Interest;
    use mio::net::UnixDatagram;

    use super::*;
    use crate::pace::BURST;

    const PATIENCE: Duration = Duration::from_secs(60);

    /// Each turn passes the work on to the station before.
    #[test]
    fn one_thread_carries_light_work_through_every_station() {
        let (crew, (ended, turns)) = (Crew::new(4).unwrap(), channel());
        let own = crew.clone();
        let turn = move |station: usize, _: &Ready| {
            station.checked_sub(1).into_iter().for_each(|next| own.mark(next));
            ended.send(thread::current().id()).is_err()
        };
        crew.start("test", turn).unwrap();
        let is_handed_over = |_: &usize| {
            crew.mark(3);
            crew.wake();
            let threads = [(); 4].map(|()| turns.recv_timeout(PATIENCE).unwrap());
            threads != [threads[0]; 4]
        };
        // A worker that loses its core is rightly helped.
        assert!((0..1000).filter(is_handed_over).count() < 250);
        crew.stop();
    }

    #[test]
    fn a_flood_of_packets_takes_two_turns_in_a_round_trip() {
        let (crew, (ended, turns)) = (Crew::new(1).unwrap(), channel());
        let (sender, mut receiver) = UnixDatagram::pair().unwrap();
        crew.registry().register(&mut receiver, Token(0), Interest::READABLE).unwrap();
        crew.note_round_trip(2 * GATHER_MAX);
        let turn = move |_, _: &Ready| {
            ended.send(std::iter::from_fn(|| receiver.recv(&mut [0]).ok()).count()).is_err()
        };
        crew.start("test", turn).unwrap();
        let (began, rounds) = (SystemClock.now(), 200);
        // Without a pace each would take a few microseconds.
        for _ in 0..rounds {
            sender.send(&[7]).unwrap();
            while turns.recv_timeout(PATIENCE).unwrap() == 0 {}
        }
        assert!(SystemClock.now() - began >= (rounds - BURST) * GATHER_MAX);
        crew.stop();
    }

    #[test]
    fn blocked_stations_hold_up_no_other() {
        let (crew, all_in_turns, (ended, turns)) = (Crew::new(6).unwrap(), Barrier::new(6), channel());
        crew.start("test", move |_, _| ended.send(all_in_turns.wait()).is_err()).unwrap();
        for _ in 0..3 {
            (0..6).for_each(|station| crew.mark(station));
            crew.wake();
            (0..6).for_each(|_| _ = turns.recv_timeout(PATIENCE).unwrap());
        }
        crew.stop();
    }

    #[test]
    fn no_mark_is_lost_and_no_station_has_two_turns_at_once() {
        for stations in [1, 3] {
            let (crew, inboxes) =
                (Crew::new(stations).unwrap(), Arc::new([(); 3].map(|()| Mutex::new(Vec::new()))));
            let (own, in_turn) = (inboxes.clone(), [(); 3].map(|()| Mutex::new(())));
            let turn = move |station: usize, _: &Ready| {
                let _alone = in_turn[station].try_lock().expect("another thread has the station");
                let answers: Vec<std::sync::mpsc::Sender<()>> = std::mem::take(&mut own[station].lock());
                answers.into_iter().any(|answer| answer.send(()).is_err())
            };
            crew.start("test", turn).unwrap();
            let ask = |caller: usize, round: usize| {
                let (station, (answer, answered)) = ((caller + round) % stations, channel());
                inboxes[station].lock().push(answer);
                crew.mark(station);
                if caller < 2 {
                    crew.wake()
                } else {
                    crew.help()
                }
                answered.recv_timeout(PATIENCE).unwrap();
            };
            thread::scope(|scope| {
                (0..4).for_each(|caller| _ = scope.spawn(move || (0..2000).for_each(|it| ask(caller, it))));
            });
            crew.stop();
        }
    }
}
