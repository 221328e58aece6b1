//! What a client remembers of a set's stores, so that it notices if they go back in time.
//!
//! The stores check each other, but a peer's memory lags by a moment, and a peer that is down remembers nothing aloud. A
//! client that has been acknowledged knows exactly how far each write-ahead log had come. If too many stores lack that,
//! the client stops using the set. It accuses nobody, so a hostile client gains no say.

use sixfold_protocol::generation::{Generation, History, Lineage, Loss, Synced};
use sixfold_protocol::machine::Action;
use sixfold_protocol::message::{Forwarded, InodeReply, Reply};
use sixfold_protocol::{BootId, FORGETFUL_MAX, Instant, LogError, SET_SIZE, ServerId, SetId, WRITE_QUORUM};

use super::{Sessions, State};

/// Of any so many stores, at least one had each acknowledged write.
const HOLDERS_MIN: usize = SET_SIZE - WRITE_QUORUM + 1;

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
    /// If the store has caught up since it went back: what will replace `seen`, and the runs of its peers at the time.
    caught_up: Option<(Seen, [Option<BootId>; SET_SIZE])>,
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

    pub(super) fn note_synced(&mut self, server: ServerId, reply: &Reply) {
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
        let (set, rollbacks) = (server.set(), &mut self.rollbacks[usize::from(server.set().0)]);
        rollbacks.handle_lineage(server.slot(), lineage);
        let is_rolled_back = !rollbacks.is_sound();
        if is_rolled_back == self[server].is_rolled_back {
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
        // The client may be unable to reach a store that has gone back, and which serves it through a home.
        for (store, remembered) in self.stores.iter_mut().zip(&lineage.superblock.peers) {
            if self.is_watching && store.seen.is_some_and(|seen| seen.is_cut_short_in(remembered)) {
                store.lack.get_or_insert(Lack::Unnoticed);
            }
        }
        if self.lacking().count() > lacking {
            self.stores.iter_mut().for_each(|store| store.is_heard = false);
        }
        self.note_heard(slot);
    }

    /// Stores that have gone back together may have caught up with each other, and the client meets them one at a time.
    /// So none is forgiven until all but one of the servers have shown how their stores stand.
    fn note_heard(&mut self, slot: usize) {
        self.stores[slot].is_heard = true;
        while self.stores.iter().filter(|store| store.is_heard).count() >= WRITE_QUORUM
            && let Some((slot, seen)) = (0..SET_SIZE).find_map(|slot| Some((slot, self.forgivable(slot)?)))
        {
            self.stores[slot] =
                Store { seen: Some(seen), is_heard: self.stores[slot].is_heard, ..Store::default() };
        }
    }

    /// What a store has now, if it has caught up from peers that had all that this client has seen. Losses that came one
    /// after another are within the fault budget, even if the client hears of them together.
    fn forgivable(&self, slot: usize) -> Option<Seen> {
        let (seen, beside) = self.stores[slot].caught_up?;
        let went_back_later = |peer: usize| {
            beside[peer].is_none() || beside[peer] == self.stores[peer].seen.map(|seen| seen.synced.boot)
        };
        (self.is_sound() || self.lacking().all(went_back_later)).then_some(seen)
    }

    /// Whether every acknowledged write is still on some store, and the set will not take it for one that never was.
    fn is_sound(&self) -> bool {
        let (lacking, mut lacks) = (self.lacking().count(), self.stores.iter().map(|store| store.lack));
        lacking <= FORGETFUL_MAX
            || SET_SIZE - lacking >= HOLDERS_MIN && lacks.all(|lack| lack != Some(Lack::Unnoticed))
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
        (self.lack, self.caught_up) = (lack, lack.and(Some(shown).zip(lineage.caught_up_beside)));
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
            && !self.is_cut_short_in(history)
    }

    /// Whether the history has the run that was seen, and shows it to have ended sooner.
    fn is_cut_short_in(&self, history: &History) -> bool {
        let Synced { boot, batches } = self.synced;
        history.runs.iter().any(|run| run.boot == boot && run.ended_at.is_some_and(|end| end < batches))
    }
}
