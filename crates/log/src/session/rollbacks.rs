//! What a client remembers of a set's stores, so that it notices if they go back in time.
//!
//! The stores check each other, but a peer's memory lags by a moment, and a peer that is down remembers nothing aloud. A
//! client that has been acknowledged knows exactly how far each write-ahead log had come. If too many stores lack that,
//! the client stops using the set. It accuses nobody, so a hostile client gains no say.
//!
//! Losses that came in turn are within the fault budget, though the client may hear of them all at once, or never hear
//! that one has ended. So it goes by what the servers say of each other: whether two stores lacked data at the same time.

use sixfold_protocol::generation::{Company, Generation, Lineage, Loss, Synced};
use sixfold_protocol::machine::Action;
use sixfold_protocol::message::{Forwarded, InodeReply, Reply};
use sixfold_protocol::{
    BootId, FORGETFUL_MAX, Instant, LogError, READ_QUORUM, SET_SIZE, ServerId, SetId, WRITE_QUORUM,
};

use super::{Sessions, State};

/// Of any so many stores, at least one had each acknowledged write.
const HOLDERS_MIN: usize = SET_SIZE - WRITE_QUORUM + 1;
/// A store's peers notice that it has gone back, unless it has been down since. A set catches up with only so many down.
const UNNOTICED_IN_TURN_MAX: usize = SET_SIZE - READ_QUORUM + 1;

#[derive(Default)]
pub(super) struct Rollbacks {
    stores: [Store; SET_SIZE],
    /// Until the client has had an answer about an inode, there is nothing that a later one could contradict.
    is_watching: bool,
}

#[derive(Default)]
struct Store {
    /// How far the store had come. This stands still while the store lacks it, since the right folder may yet return.
    seen: Option<Seen>,
    lack: Option<Lack>,
    /// If the store has caught up since it went back, what will replace `seen`.
    caught_up: Option<Seen>,
    /// The run in which the store lacked data together with more of its peers than the set allows for.
    overdrawn_in: Option<BootId>,
    /// Its server has spoken since a store was last found to have gone back.
    is_heard: bool,
}

#[derive(Clone, Copy)]
struct Seen {
    synced: Synced,
    generation: Option<Generation>,
}

/// How a store lacks what the client has seen it have.
#[derive(Clone, Copy, PartialEq)]
enum Lack {
    /// It passes for intact.
    Unnoticed,
    /// Its set knows of the loss, and allows for it.
    Noticed,
    /// A salvage has overwritten it, which its history does not show.
    Rejected,
}

impl Sessions {
    /// By slot, how far this client knows the stores of a set to have come.
    pub(crate) fn synced(&self, set: SetId) -> [Option<Synced>; SET_SIZE] {
        self.rollbacks[usize::from(set.0)].synced()
    }

    /// By slot, the runs of a set's servers, as far as their present connections have told them.
    pub(crate) fn boots(&self, set: SetId) -> [Option<BootId>; SET_SIZE] {
        std::array::from_fn(|slot| self[set.server(slot)].boot)
    }

    pub(super) fn note_synced(&mut self, server: ServerId, reply: &Reply, now: Instant) {
        let (boot, is_hosted) = (self[server].boot, self.config.host.is_some());
        let rollbacks = &mut self.rollbacks[usize::from(server.set().0)];
        // A server's own clients go by its peering. Nobody could mount them again.
        if matches!(reply, Reply::Inode(..)) && !is_hosted {
            rollbacks.begin_watching();
        }
        match (reply, boot) {
            (
                &Reply::Pong { batches, .. } | &Reply::Inode(_, InodeReply::Accepted(_, batches)),
                Some(boot),
            ) => {
                rollbacks.note_synced(server.slot(), Synced { boot, batches });
                rollbacks.note_heard(server.slot());
                self.review_rollbacks(server.set(), now);
            }
            (Reply::Inode(_, InodeReply::Forwarded(_, Forwarded::Done { synced, .. })), _) => {
                let known = (0..SET_SIZE).filter_map(|slot| Some((slot, synced[slot]?)));
                known.for_each(|(slot, synced)| rollbacks.note_synced(slot, synced));
            }
            _ => {}
        }
    }

    pub(super) fn handle_lineage(&mut self, server: ServerId, lineage: &Lineage, now: Instant) {
        self.get(server).boot = Some(lineage.boot);
        self.rollbacks[usize::from(server.set().0)].handle_lineage(server.slot(), lineage);
        self.review_rollbacks(server.set(), now);
    }

    fn review_rollbacks(&mut self, set: SetId, now: Instant) {
        let is_rolled_back = !self.rollbacks[usize::from(set.0)].is_sound();
        if is_rolled_back == self[set.server(0)].is_rolled_back {
            return;
        }
        match is_rolled_back {
            true => tracing::error!("{}", self.rollback(set)),
            false => tracing::warn!(%set, "the set has all that this client has seen again"),
        }
        for server in set.servers() {
            self.get(server).is_rolled_back = is_rolled_back;
            // Only the end of a session voids its grants and read leases, and the answers that are on their way.
            if is_rolled_back && self[server].state == State::Open {
                self.act(Action::Disconnect(server));
                self.handle_lost(server, now);
            }
        }
        self.note_change(set, now);
    }

    pub(super) fn rollback(&self, set: SetId) -> LogError {
        let servers = self.rollbacks[usize::from(set.0)].lacking().map(|slot| set.server(slot)).collect();
        LogError::RolledBack { set, servers }
    }
}

impl Rollbacks {
    fn begin_watching(&mut self) {
        self.is_watching = true;
    }

    fn synced(&self) -> [Option<Synced>; SET_SIZE] {
        self.stores.each_ref().map(|store| Some(store.seen?.synced))
    }

    /// News of another run than the one that the client has seen is ignored, since that run's history is unknown.
    fn note_synced(&mut self, slot: usize, synced: Synced) {
        if let Some(seen) = self.stores[slot].seen.as_mut().filter(|seen| seen.synced.boot == synced.boot) {
            seen.synced.batches = seen.synced.batches.max(synced.batches);
        }
    }

    fn handle_lineage(&mut self, slot: usize, lineage: &Lineage) {
        let lacking = self.lacking().count();
        self.stores[slot].judge(lineage, self.is_watching);
        let is_overdrawn = self.is_overdrawn(&lineage.company);
        let store = &mut self.stores[slot];
        // Within a run, a server may take back what it has said: its peers may have noticed the loss after all.
        let earlier = store.overdrawn_in.filter(|&boot| boot != lineage.boot);
        store.overdrawn_in = store.lack.and(earlier.or(is_overdrawn.then_some(lineage.boot)));
        // The client may be unable to reach a store that has gone back, and which serves it through a home.
        for (store, remembered) in self.stores.iter_mut().zip(&lineage.superblock.peers) {
            if self.is_watching && store.seen.is_some_and(|seen| remembered.cuts_short(seen.synced)) {
                store.lack.get_or_insert(Lack::Unnoticed);
            }
        }
        if self.lacking().count() > lacking {
            self.stores.iter_mut().for_each(|store| store.is_heard = false);
        }
        self.note_heard(slot);
    }

    /// Whether the stores that lacked data at one time may have lost an acknowledged write between them.
    fn is_overdrawn(&self, company: &Company) -> bool {
        let is_short = |slot: &usize| {
            let both = company.resumed_from[*slot].zip(self.stores[*slot].seen);
            both.is_some_and(|(resumed_from, seen)| resumed_from.falls_short_of(seen.synced))
        };
        let unnoticed = (0..SET_SIZE).filter(is_short).count();
        let allowed = if unnoticed > 0 { FORGETFUL_MAX } else { SET_SIZE - HOLDERS_MIN };
        company.losses.saturating_add(unnoticed as u64) > allowed as u64
    }

    /// Stores that have gone back together may have caught up with each other, and the client meets them one at a time.
    /// So none is forgiven until all but one of the servers have shown how their stores stand.
    fn note_heard(&mut self, slot: usize) {
        self.stores[slot].is_heard = true;
        if self.has_heard_enough() && self.is_sound() {
            for store in &mut self.stores {
                if let Some(seen) = store.caught_up.take() {
                    (store.seen, store.lack) = (Some(seen), None);
                }
            }
        }
    }

    fn has_heard_enough(&self) -> bool {
        self.stores.iter().filter(|store| store.is_heard).count() >= WRITE_QUORUM
    }

    /// Whether every acknowledged write is still on some store, and the set will not take it for one that never was.
    fn is_sound(&self) -> bool {
        let unnoticed = self.stores.iter().filter(|store| store.lack == Some(Lack::Unnoticed)).count();
        let allowed = if self.has_heard_enough() { UNNOTICED_IN_TURN_MAX } else { FORGETFUL_MAX };
        unnoticed <= allowed && self.stores.iter().all(|store| store.overdrawn_in.is_none())
    }

    /// The slots of the stores that have gone back.
    fn lacking(&self) -> impl Iterator<Item = usize> {
        (0..SET_SIZE).filter(|&slot| self.stores[slot].lack.is_some())
    }
}

impl Store {
    fn judge(&mut self, lineage: &Lineage, is_watching: bool) {
        let (loss, history) = (lineage.superblock.loss, &lineage.superblock.history);
        let synced = Synced { boot: lineage.boot, batches: lineage.batches_at_start };
        let shown = Seen { synced, generation: history.latest() };
        let lack = match self.seen.filter(|_| is_watching) {
            None => None,
            Some(_) if loss == Some(Loss::Rejected) || self.lack == Some(Lack::Rejected) => {
                Some(Lack::Rejected)
            }
            // A client that was away may have missed any number of repairs, each within the fault budget.
            Some(seen) if history.rebuilds() > seen.rebuilds() => self.lack.and(Some(Lack::Noticed)),
            Some(seen) if seen.is_held_by(lineage) => None,
            Some(_) if loss.is_some() => Some(Lack::Noticed),
            Some(_) => self.lack.or(Some(Lack::Unnoticed)),
        };
        (self.lack, self.caught_up) = (lack, lack.and(lineage.is_caught_up.then_some(shown)));
        if lack.is_none() {
            let of_this_run = self.seen.map(|seen| seen.synced).filter(|seen| seen.boot == lineage.boot);
            self.seen = Some(Seen { synced: of_this_run.unwrap_or(synced), ..shown });
        }
    }
}

impl Seen {
    fn rebuilds(&self) -> u64 {
        self.generation.map_or(0, |generation| generation.rebuilds)
    }

    fn is_held_by(&self, lineage: &Lineage) -> bool {
        let history = &lineage.superblock.history;
        // A run that has changed the store for only a moment is in no history, but the next began where it ended.
        (lineage.boot == self.synced.boot || lineage.batches_at_start >= self.synced.batches)
            && self.generation.is_none_or(|generation| history.includes(generation))
            && !history.cuts_short(self.synced)
    }
}
