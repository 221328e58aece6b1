//! What a client does about servers that have a queue: it holds its work back at their [gates](super::gate), and does not
//! take them for dead.

use std::time::Duration;

use futures::channel::oneshot::Receiver;
use sixfold_protocol::message::{Mode, Participation, Request};
use sixfold_protocol::timing::{LEADER_TICK, PEAK_FADES_IN, QUEUE_MAX, QUICK_PING};
use sixfold_protocol::{InodeId, Instant, SET_SIZE, ServerId, SetId, WRITE_QUORUM};

use super::gate::{GateVerdict, Load, Rest, Work};
use super::write_credit::WriteCredit;
use super::{Class, Session, Sessions, State};

/// A mount leaves out a ping if it has sent one within this time that is still unanswered.
const PING_SKIPPED_WITHIN: Duration = Duration::from_millis(1500);
/// A server that was overloaded when it was last heard is taken to be working through its queue for this long.
const SWAMPED_MAX: Duration = Duration::from_secs(15);

impl Session {
    /// Whether a pong has shown a queue at the server, or at most of its set, in the seconds before `at`.
    pub(super) fn was_overloaded(&self, at: Instant) -> bool {
        self.overloaded_at.is_some_and(|overloaded_at| at - overloaded_at < PEAK_FADES_IN)
    }

    /// Until when a queue may explain the server's silence.
    pub(super) fn swamped_until(&self) -> Instant {
        let heard_at = self.liveness.heard_at();
        if self.was_overloaded(heard_at) { heard_at + SWAMPED_MAX } else { heard_at }
    }

    pub(super) fn is_swamped(&self, now: Instant) -> bool {
        let is_late = self.liveness.is_suspect() || self.is_starting();
        matches!(self.state, State::Opening | State::Open) && is_late && now < self.swamped_until()
    }

    /// Whether the server has yet to say welcome, or to hear from its peers. Under a crowd of hellos each takes many turns.
    fn is_starting(&self) -> bool {
        self.state == State::Opening || self.participation == Participation::Starting
    }
}

impl Sessions {
    /// The server at whose gate new work on an inode must wait, if any.
    ///
    /// The clients inside servers run work that has passed a gate already, or that others wait for.
    pub(crate) fn gate_of(&mut self, inode: InodeId, now: Instant) -> Option<ServerId> {
        self.need(inode.set(), now);
        let homes = self.homes(inode).map(|slot| inode.set().server(slot));
        let home = homes.into_iter().find(|&home| self.takes_calls(home, now)).unwrap_or(homes[0]);
        self.config.host.is_none().then_some(home)
    }

    /// Takes a place at a gate. If there is none, returns where the verdict will arrive.
    pub(crate) fn enter_gate(&mut self, home: ServerId, work: Work) -> Option<Receiver<GateVerdict>> {
        self.get(home).gate.enter(work)
    }

    pub(crate) fn leave_gate(&mut self, home: ServerId, now: Instant) {
        let rest = self.rest(home, now);
        self.get(home).gate.leave(now, rest);
    }

    /// Lets work begin as far as there is room. Returns when to look again, if any is left waiting.
    pub(crate) fn run_gates(&mut self, now: Instant) -> Option<Instant> {
        self.servers().for_each(|home| self.run_gate(home, now));
        self.sessions.iter().any(|it| it.gate.has_waiting()).then_some(now + LEADER_TICK)
    }

    /// A gate does not open because its servers are silent, or the whole crowd would be upon them when they came back.
    fn run_gate(&mut self, home: ServerId, now: Instant) {
        let set = home.set();
        if self[home].gate.has_waiting() {
            let mut gate = std::mem::take(&mut self.get(home).gate);
            gate.fail(|mode, began| self.outage(set, mode, began, now));
            if !self.takes_calls(home, now) && set.servers().any(|other| self.takes_calls(other, now)) {
                gate.turn_away();
            }
            self.get(home).gate = gate;
            // Work that began now would wait out the outage a second time.
            if self.is_hopeless(set, Mode::Shared, now) {
                return;
            }
        }
        let session = self.get(home);
        session.gate.let_in(now);
        if !session.was_overloaded(now) && session.gate.begin_probe() {
            self.ping(home, now);
        }
    }

    /// The longest that the pings of a client inside a server have lately been queued, at the fifth quickest of its set.
    /// A queue at that server itself delays them all.
    pub(crate) fn queue_at_host(&self, now: Instant) -> Duration {
        let Some(host) = self.config.host else { return Duration::ZERO };
        let mut queues: [Duration; SET_SIZE] = std::array::from_fn(|slot| {
            let session = &self[host.set().server(slot)];
            let unanswered_for = now - session.unanswered_since().unwrap_or(now);
            session.serial().map_or(Duration::ZERO, |_| session.latency.peak_queue(unanswered_for, now))
        });
        queues.sort_unstable();
        queues[WRITE_QUORUM - 1]
    }

    /// Notes what a server's pong has shown of the load, and the queue that it has `reported`.
    pub(super) fn note_load(&mut self, server: ServerId, reported: Duration, now: Instant) {
        // A client inside a server has no link of its own.
        let reported = if self.config.host.is_some() { Duration::MAX } else { reported };
        self.get(server).latency.note_reported(reported);
        let (set, latency) = (server.set(), &self[server].latency);
        // Work that waits for silent servers puts no load on the others, whose quick pongs then prove nothing.
        let is_working = self.has_quorum(set, Mode::Exclusive)
            || self.has_quorum(set, Mode::Shared) && self.count_swamped(set, now) == 0;
        // Work that holds its places for this long, at a server with little queue, is waiting for something else.
        let is_stuck = latency.last_load() <= QUEUE_MAX && self[server].gate.is_stuck(now);
        let is_idle = latency.last_load() < QUICK_PING;
        // A stream fills the link whatever the gate does, and has its own credit.
        let is_link_free = latency.last_queue() <= QUEUE_MAX || self.is_streaming(set);
        let may_widen = is_idle && is_link_free || latency.is_steady() || is_stuck;
        // A server that is starting counts in no latency of its set, and cannot tell of its queue.
        let is_awaited = self[server].is_starting() && !self.has_quorum(set, Mode::Exclusive);
        let starts_slowly = is_awaited && latency.is_overloaded() && !latency.is_steady();
        let load = if starts_slowly || self.latency(set).is_overloaded_at(latency) {
            self.get(server).overloaded_at = Some(now);
            Load::Excessive
        } else if !is_working || self[server].was_overloaded(now) {
            Load::Moderate
        } else if may_widen {
            Load::Light
        } else if self.latency(set).is_congested_at(latency) {
            Load::Congested
        } else {
            Load::Moderate
        };
        let gate = &mut self.get(server).gate;
        gate.adjust(load);
        if is_idle && is_working && load != Load::Excessive {
            gate.note_idle();
        }
    }

    /// Begins the rest of a call that `home` has handed back as late.
    pub(crate) fn begin_rest(&self, home: ServerId, now: Instant) -> Rest {
        self[home].gate.begin_rest(self.rest(home, now), now)
    }

    pub(crate) fn is_resting(&self, home: ServerId, rest: Rest, now: Instant) -> bool {
        self[home].gate.goes_on(rest, now)
    }

    /// How long to wait before a home is given more, after it has answered. That is nothing unless it has a queue.
    fn rest(&self, home: ServerId, now: Instant) -> Duration {
        if !self[home].was_overloaded(now) {
            return Duration::ZERO;
        }
        let rest = self.latency(home.set()).rest(&self[home].latency, now);
        // Without chance, the clients that one turn of a server has answered would all come back together.
        let chance = InodeId(self.config.id.0 ^ now.0).scatter() % 1024;
        rest * (512 + chance as u32) / 1024
    }

    /// Sends the usual ping. If a mount's last one is unanswered and may be in a queue, it only gives a sign of life, which
    /// keeps its open files and needs no answer. The pings of a large crowd could otherwise keep an overload going by themselves.
    pub(crate) fn keep_alive(&mut self, server: ServerId, now: Instant) {
        let Session { pinged_at, arrived_through, clocks, .. } = self[server];
        let is_unanswered = pinged_at > arrived_through && now - pinged_at < PING_SKIPPED_WITHIN;
        let may_be_queued = clocks.is_none() || self[server].was_overloaded(now);
        if self.config.host.is_none() && is_unanswered && may_be_queued {
            self.send(server, Request::References { serial: None, references: Vec::new() });
        } else {
            self.ping(server, now);
        }
    }

    /// Whether a set's servers or disks are slow, but working.
    pub(crate) fn is_busy(&self, set: SetId, now: Instant) -> bool {
        self.working(set) >= WRITE_QUORUM && self.latency(set).is_slow(now)
    }

    /// Whether any of a set's servers has lately had a queue.
    pub(crate) fn has_overloaded_server(&self, set: SetId, now: Instant) -> bool {
        let mut sessions = set.servers().filter_map(|server| self.sessions.get(usize::from(server.0)));
        sessions.any(|session| session.was_overloaded(now) || session.is_swamped(now))
    }

    /// How many of a set's servers are silent or starting, but probably only working through a queue.
    pub(crate) fn count_swamped(&self, set: SetId, now: Instant) -> usize {
        set.servers().filter(|&server| self[server].is_swamped(now)).count()
    }

    /// Whether a server's home would be given calls, now or as soon as it has answered this client's first hello.
    fn takes_calls(&self, home: ServerId, now: Instant) -> bool {
        let session = &self[home];
        (session.is_answering() || session.is_opening() && session.serial == 1)
            && !self.passes_over(home, now)
    }

    fn is_streaming(&self, set: SetId) -> bool {
        self.write_credit.get(&(set, Class::Stream)).is_some_and(WriteCredit::is_in_use)
            || self.answering(set).any(|session| session.credit.is_in_use(Class::Stream))
    }
}
