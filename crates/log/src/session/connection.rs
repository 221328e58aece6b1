//! Opening and closing the connection to each server, what is sent on it, and what its replies say.

use std::time::Duration;

use sixfold_protocol::entry::Batch;
use sixfold_protocol::machine::{Action, LinkId};
use sixfold_protocol::message::{Hello, InodeReply, InodeRequest, Reply, Request};
use sixfold_protocol::timing::{HANGS_AFTER, QUEUE_MAX, RECONNECT_AFTER, SUSPECT_MORE_AFTER};
use sixfold_protocol::validate::Invalid;
use sixfold_protocol::{InodeId, Instant, SET_SIZE, ServerId, SetId};

use super::{Class, Session, Sessions, State};
use crate::Config;
use crate::outgoing::{Header, Outgoing};

/// The pause after two rejections in a row, so that a farm with a revoked credential does not keep the servers busy.
const REAPPLY_AFTER: Duration = Duration::from_secs(5);

impl Sessions {
    /// Connects to a set at its first use, so that a client pays only for the sets that it touches.
    ///
    /// An inode's id can name a new set before this client hears of the set, whose servers seem down until then.
    pub(crate) fn need(&mut self, set: SetId, now: Instant) {
        self.grow(usize::from(set.0) + 1);
        if self[set.server(0)].state == State::Unused {
            set.servers().for_each(|server| self.connect(server, now));
            // A first connection gets as long as an open one, before its server counts as down.
            self.short_since[usize::from(set.0)] = [Some(now + SUSPECT_MORE_AFTER.least()); 2];
            self.note_change(set, now);
        }
    }

    /// Sends a request if the session is open. A session that has ended has voided the request anyway.
    pub(crate) fn send(&mut self, server: ServerId, request: Request) {
        if self[server].state == State::Open {
            self.act(Action::Send(server, request));
        }
    }

    pub(crate) fn send_about(&mut self, inode: InodeId, slot: usize, request: InodeRequest) {
        // A change that was under way during a stop must find its permit expired before it gets a new lock.
        if self.stopped_clock.needs_checks() && matches!(request, InodeRequest::Lock { .. }) {
            self.ping(inode.set().server(slot), self.running.end);
        }
        self.send(inode.set().server(slot), Request::Inode(inode, request));
    }

    pub(crate) fn send_to_all(&mut self, inode: InodeId, request: InodeRequest) {
        (0..SET_SIZE).for_each(|slot| self.send_about(inode, slot, request.clone()));
    }

    /// Sends each server its share of a log entry, as far as their sessions are open.
    pub(crate) fn send_entry(&mut self, header: Header, batch: Batch) {
        for share in Outgoing::shares(header, batch) {
            if share.server().is_some_and(|server| self[server].state == State::Open) {
                self.outbox.push(share);
            }
        }
    }

    /// Answers a remote caller.
    pub(crate) fn reply(&mut self, link: LinkId, reply: Reply) {
        self.act(Action::Reply(link, reply));
    }

    /// Empties the outbox into `outgoing`, and returns when [`run`](Self::run) is next due.
    pub(crate) fn flush(&mut self, outgoing: &mut Vec<Outgoing>) -> Instant {
        outgoing.append(&mut self.outbox);
        self.wake_at
    }

    /// Notes a message, which shows that the server is alive. Returns it if it concerns others too.
    pub(crate) fn handle_reply(&mut self, server: ServerId, reply: Reply, now: Instant) -> Option<Reply> {
        // A stream's fragments may have come on the bulk connection, while the session's own is dead.
        if let Reply::Inode(_, InodeReply::Fetched(serial, _) | InodeReply::Attested(serial, _)) = reply
            && self.get(server).credit.refund(serial) == Some(Class::Stream)
        {
            return Some(reply);
        }
        if reply != Reply::Receiving || !self.is_slow_alone(server, now) {
            self.handle_heard(server, now);
        }
        self.note_synced(server, &reply, now);
        let doubts_our_clock = self.stopped_clock.is_doubted_by(server);
        let session = self.get(server);
        match reply {
            Reply::Receiving => session.receiving_at = Some(now),
            Reply::Progress(progress) => self.handle_progress(server.set(), &progress, now),
            Reply::Lineage(lineage) => self.handle_lineage(server, &lineage, now),
            Reply::Stints(slot, stints) => self.handle_stints(server, slot.into(), &stints, now),
            Reply::Inode(_, InodeReply::Leased(ref lease)) => {
                self.handle_renewal(server, lease.renewal, now);
                return Some(reply);
            }
            Reply::Renewal(renewal) => self.handle_renewal(server, renewal, now),
            Reply::Inode(..) | Reply::Answer(..) | Reply::Referenced(_) => return Some(reply),
            Reply::Welcome => {
                (session.state, session.rejected) = (State::Open, None);
                self.rollbacks[usize::from(server.set().0)].receipts.opened += 1;
                self.review_doubts(server.set(), now);
                self.note_change(server.set(), now);
                return Some(reply);
            }
            Reply::Pong {
                lease,
                clock,
                ticket,
                disk_time,
                sync_age,
                batches: _,
                queue,
                vouches_for: _,
                lacks_peers,
                progress: _,
                home_queue,
                missed,
            } => {
                let was_leased = session.is_leased(now);
                session.arrived_through = lease.from.min(now);
                if !session.is_rolled_back {
                    session.presence.note_pong(session.arrived_through, now);
                }
                (session.is_lease_refused, session.lacks_peers) = (lease.lasts.is_zero(), lacks_peers);
                if session.releases.note_pong(session.arrived_through) {
                    session.lease_until = session.lease_until.max(session.arrived_through + lease.lasts);
                }
                (session.ticket_clock, session.disk_hangs) = (Some((ticket, now)), sync_age >= HANGS_AFTER);
                (session.sync_age, session.disk_time, session.home_queue) = (sync_age, disk_time, home_queue);
                session.delay = (now - lease.from).saturating_add(disk_time.max(sync_age));
                if session.their_time(now) < Some(clock + missed) && !doubts_our_clock {
                    session.clocks = Some((clock + missed, now));
                }
                // The calls that have waited for this session would otherwise all go at once, with no queue measured yet.
                if session.latency.round_trip().is_zero() && now - lease.from > QUEUE_MAX {
                    session.window.close_down();
                }
                let is_spike = session.latency.note(now - lease.from, disk_time, now);
                session.window.adjust(&session.latency);
                self.note_load(server, queue, now);
                self.measure_link(server, lease.from);
                if is_spike {
                    self.ping(server, now);
                }
                self.changed |= !was_leased && self[server].is_leased(now);
                return Some(reply);
            }
            Reply::Space(space) => {
                session.space = Some(space);
                self.review_exhaustion(server.set(), now);
            }
            Reply::Participation(participation) => {
                session.participation = participation;
                self.note_change(server.set(), now);
            }
            Reply::Admission(admission) => {
                session.admission = admission;
                self.get(server).keeps_us_out = !admission.serves(self[server].does_upkeep);
                self.note_change(server.set(), now);
            }
            Reply::HandsOver(heirs) => (session.heirs, self.changed) = (heirs, true),
            Reply::Quotas(overdrawn) => session.note_overdrawn(overdrawn, now),
            Reply::Eras(eras) => (session.era, session.last_snapshot) = (eras.newest, eras.last_snapshot()),
            Reply::Lagging(peer) => {
                session.lagging = peer;
                self.note_change(server.set(), now);
            }
            Reply::Rejected(reason) => self.handle_rejected(server, reason, now),
            Reply::Evicted => self.handle_evicted(server, now),
        }
        None
    }

    /// On the word of two servers the client calls none again. Others may be new, or restored from before the eviction.
    fn handle_evicted(&mut self, server: ServerId, now: Instant) {
        self.evicted_by.insert(server);
        self.close_for_good(server, now);
        for other in (0..self.rollbacks.len() as u16).flat_map(|set| SetId(set).servers()) {
            if self.is_evicted() && self[other].state != State::Unused {
                self.close_for_good(other, now);
            }
        }
    }

    fn is_evicted(&self) -> bool {
        self.evicted_by.len() > 1
    }

    fn close_for_good(&mut self, server: ServerId, now: Instant) {
        self.handle_rejected(server, "an administrator has evicted it; mount the volume again".into(), now);
        self.get(server).state = State::Closed { retry_at: Instant(u64::MAX) };
    }

    fn handle_rejected(&mut self, server: ServerId, reason: String, now: Instant) {
        self.act(Action::Disconnect(server));
        self.handle_lost(server, now);
        match self.get(server).rejected.replace(reason.clone()) {
            None => tracing::error!(%server, reason, "a server turned this client away"),
            Some(_) => self.get(server).state = State::Closed { retry_at: now + REAPPLY_AFTER },
        }
    }

    /// Ends the session, because later replies would make no sense without the one that is dropped.
    pub(crate) fn handle_invalid(&mut self, server: ServerId, invalid: &Invalid, now: Instant) {
        tracing::error!(%server, %invalid, "a server sent an invalid reply");
        self.act(Action::Disconnect(server));
        self.handle_lost(server, now);
    }

    pub(crate) fn redial_if_silent(&mut self, server: ServerId, silence: Duration, now: Instant) {
        match self[server].unanswered_since() {
            _ if self[server].state != State::Open => {}
            None => self.ping(server, now),
            Some(since) if now - since >= silence => {
                self.act(Action::Disconnect(server));
                self.handle_lost(server, now);
                self.get(server).state = State::Closed { retry_at: now };
            }
            Some(_) => {}
        }
    }

    pub(crate) fn handle_lost(&mut self, server: ServerId, now: Instant) {
        if self[server].state == State::Open {
            tracing::warn!(%server, "lost the session with a server");
        }
        let session = self.get(server);
        if session.state == State::Opening {
            session.failed_call = Some(session.connected_at);
        }
        // The time for which an open connection was being checked counts towards the pause.
        let checked_since = session.liveness.note_closed().filter(|_| session.state == State::Open);
        session.state = State::Closed { retry_at: checked_since.unwrap_or(now) + RECONNECT_AFTER };
        // What was queued for the old connection must not go out on a new one.
        self.outbox.retain(|outgoing| outgoing.server() != Some(server));
        // The set may now need a server that is silent.
        self.wake_at = now;
        self.note_change(server.set(), now);
    }

    pub(super) fn connect(&mut self, server: ServerId, now: Instant) {
        if self.is_evicted() {
            return self.close_for_good(server, now);
        }
        let Session {
            serial,
            failed_call,
            rejected,
            space,
            window,
            gate,
            is_rolled_back,
            releases,
            presence,
            ..
        } = std::mem::take(self.get(server));
        let serial = serial + 1;
        *self.get(server) = Session {
            state: State::Opening,
            serial,
            connected_at: now,
            failed_call,
            rejected,
            space,
            is_rolled_back,
            releases,
            presence,
            window: window.for_next_session(),
            gate,
            ..Session::default()
        };
        let Config { volume, id: client, host, is_home, read_only, .. } = self.config;
        let (name, release) = (self.config.name.clone(), self.config.release);
        let borrowed = self.rollbacks[usize::from(server.set().0)].note_calling(server.slot());
        let hello =
            Hello { volume, server, client, serial, host, read_only, name, release, borrowed, is_home };
        self.get(server).does_upkeep = hello.does_upkeep();
        self.act(Action::Connect(server));
        self.act(Action::Send(server, Request::Hello(hello)));
        self.ping(server, now);
    }

    pub(crate) fn has_outgoing(&self) -> bool {
        !self.outbox.is_empty()
    }

    pub(super) fn act(&mut self, action: Action) {
        self.outbox.push(Outgoing::Ready(action));
    }
}
