//! How much work a client may have begun on the inodes of one home, and which work begins next.
//!
//! The [window](super::window) limits only forwarded calls. But a call under the client's own lock costs every server
//! messages too, and the steps of a transaction must not wait, because others wait for its intents. So calls and whole
//! transactions first take a place at a **gate**. An overload then queues here, where it costs the servers nothing, nobody
//! else waits for it, and no deadline runs.
//!
//! A gate starts narrow, because a crowd can silence a server before any pong has shown a queue. Each quick pong doubles a
//! gate at which work waits, so work that waits for another client holds up no other.

use std::collections::VecDeque;
use std::time::Duration;

use futures::channel::oneshot::{self, Receiver, Sender};
use hashlink::LinkedHashMap;
use sixfold_protocol::hash::KeyedHasher;
use sixfold_protocol::message::Mode;
use sixfold_protocol::{InodeId, Instant, LogError};

/// The width of a gate that nothing has waited at lately.
const WIDTH_AT_REST: usize = 4;
/// A gate whose places have all been held for this long widens, unless its home is overloaded.
const GATE_STUCK_AFTER: Duration = Duration::from_millis(500);

/// What waiting work is told: that it has a place, or why it must fail. If nothing, it must choose a gate again.
pub(crate) type GateVerdict = Result<(), LogError>;

/// A call or a transaction that wants a place.
#[derive(Clone, Copy)]
pub(crate) struct Work {
    pub(crate) inode: InodeId,
    pub(crate) mode: Mode,
    pub(crate) began: Instant,
}

/// The reads of one inode that wait, or its writes, with the time at which each began.
type Line = VecDeque<(Instant, Sender<GateVerdict>)>;

/// What a pong says of the load on the servers.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Load {
    Light,
    Moderate,
    /// There is a long queue, but on this client's link.
    Congested,
    Excessive,
}

/// A pause between two calls to an overloaded home. Each pong that shows the home idle halves it. So a crowd comes back
/// twice as fast with each round of pings, until there is a queue again or nobody rests.
#[derive(Clone, Copy)]
pub(crate) struct Rest {
    began: Instant,
    lasts: Duration,
    /// The gate's count of those pongs when the rest began.
    idle_pongs: u64,
}

pub(super) struct Gate {
    /// How many places there are.
    width: usize,
    taken: usize,
    /// The places that rest after their work.
    resting: Vec<Rest>,
    /// How many pongs have shown the home idle.
    idle_pongs: u64,
    /// The lines take turns, so that a flood of calls holds up no other inode, and a flood of reads no write.
    waiting: LinkedHashMap<(InodeId, Mode), Line, KeyedHasher>,
    /// A ping has been sent to find out whether the gate may widen, and no pong has widened it since.
    is_probing: bool,
    /// When a place was last given back, or taken without a wait.
    moved_at: Instant,
}

impl Default for Gate {
    fn default() -> Self {
        let (resting, waiting, moved_at) = Default::default();
        Self { width: WIDTH_AT_REST, taken: 0, resting, idle_pongs: 0, waiting, is_probing: false, moved_at }
    }
}

impl Gate {
    /// Takes a place. If there is none, returns where the verdict will arrive.
    pub(super) fn enter(&mut self, Work { inode, mode, began }: Work) -> Option<Receiver<GateVerdict>> {
        if self.waiting.is_empty() && self.has_room() {
            self.taken += 1;
            self.moved_at = self.moved_at.max(began);
            return None;
        }
        let (sender, verdict) = oneshot::channel();
        // The entry API would move the line to the back.
        match self.waiting.get_mut(&(inode, mode)) {
            Some(line) => line.push_back((began, sender)),
            None => _ = self.waiting.insert((inode, mode), Line::from([(began, sender)])),
        }
        Some(verdict)
    }

    /// Gives a place back, which stays empty while it rests.
    pub(super) fn leave(&mut self, now: Instant, rest: Duration) {
        self.taken -= 1;
        self.moved_at = now;
        self.resting.extend((!rest.is_zero()).then_some(self.begin_rest(rest, now)));
    }

    pub(super) fn begin_rest(&self, lasts: Duration, now: Instant) -> Rest {
        Rest { began: now, lasts, idle_pongs: self.idle_pongs }
    }

    pub(super) fn goes_on(&self, rest: Rest, now: Instant) -> bool {
        rest.goes_on(self.idle_pongs, now)
    }

    pub(super) fn note_idle(&mut self) {
        self.idle_pongs += 1;
    }

    /// Gives the free places to the work that waits.
    pub(super) fn let_in(&mut self, now: Instant) {
        self.resting.retain(|rest| rest.goes_on(self.idle_pongs, now));
        while self.has_room()
            && let Some((key, mut line)) = self.waiting.pop_front()
        {
            self.taken += usize::from(line.pop_front().is_some_and(|(_, next)| next.send(Ok(())).is_ok()));
            self.waiting.extend((!line.is_empty()).then_some((key, line)));
        }
    }

    pub(super) fn has_waiting(&self) -> bool {
        !self.waiting.is_empty()
    }

    pub(super) fn is_stuck(&self, now: Instant) -> bool {
        self.has_waiting() && now - self.moved_at >= GATE_STUCK_AFTER
    }

    /// Fails the waiting work for which there is an `error`, given its mode and the time at which it began.
    pub(super) fn fail(&mut self, error: impl Fn(Mode, Instant) -> Option<LogError>) {
        self.waiting.retain(|(_, mode), line| {
            while let Some(error) = line.front().and_then(|(began, _)| error(*mode, *began))
                && let Some((_, first)) = line.pop_front()
            {
                // Work that has gone away needs no answer.
                _ = first.send(Err(error));
            }
            !line.is_empty()
        });
    }

    /// Has the work that waits choose a gate again.
    pub(super) fn turn_away(&mut self) {
        self.waiting.clear();
    }

    /// Whether to ping the home now, rather than wait for the usual pings.
    pub(super) fn begin_probe(&mut self) -> bool {
        !self.waiting.is_empty() && !std::mem::replace(&mut self.is_probing, true)
    }

    pub(super) fn adjust(&mut self, load: Load) {
        self.is_probing &= load != Load::Light;
        self.width = match load {
            Load::Light if self.waiting.is_empty() => self.width.min(2 * self.taken).max(WIDTH_AT_REST),
            Load::Light => self.width.saturating_mul(2),
            Load::Moderate => self.width,
            Load::Congested => (self.width.min(self.taken) / 2).max(WIDTH_AT_REST),
            Load::Excessive => (self.width.min(self.taken) / 2).max(1),
        };
    }

    fn has_room(&self) -> bool {
        self.taken + self.resting.len() < self.width
    }
}

impl Rest {
    fn goes_on(&self, idle_pongs: u64, now: Instant) -> bool {
        (now - self.began).as_nanos() < self.lasts.as_nanos() >> (idle_pongs - self.idle_pongs).min(64)
    }
}
