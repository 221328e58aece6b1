//! What a client remembers of a set's stores, so that it notices if they go back in time.
//!
//! The stores check each other, but a peer's memory lags by a moment, and a peer that is down remembers nothing aloud. A
//! client that has been acknowledged knows exactly how far each write-ahead log had come. If too many stores lacked that at
//! once, the client stops using the set. It accuses nobody, so a hostile client gains no say.
//!
//! Losses that came in turn are within the fault budget, though the client may hear of them all at once. The set's
//! [`Chronicle`] must prove that they did. If it no longer reaches back far enough, the servers are asked for the rest.
//! Whatever neither can prove counts against the set.
//!
//! A virtual machine that is reverted with its memory does not restart, so the chronicle has nothing on it unless its peers
//! notice. But it has forgotten what it told this client, and the receipts that this client has [borrowed](super::borrowed).

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;

use sixfold_protocol::chronicle::{Chronicle, Spell, Stint};
use sixfold_protocol::generation::{Lineage, Loss, Synced};
use sixfold_protocol::machine::Action;
use sixfold_protocol::message::{InodeReply, Participation, Reply, Request};
use sixfold_protocol::progress::{Progress, SetProgress};
use sixfold_protocol::{BootId, Instant, LogError, OpId, SET_SIZE, ServerId, SetId, WRITE_QUORUM};

use super::borrowed::Borrowed;
use super::receipts::Receipts;
use super::{Sessions, State};

/// How many runs and stints a client remembers of one store.
const REMEMBERED_MAX: usize = 8 * Chronicle::STINTS_MAX;

#[derive(Default)]
pub(super) struct Rollbacks {
    pub(super) receipts: Receipts,
    stores: [Store; SET_SIZE],
    /// By slot, the chronicle that each server has last shown.
    shown: [Option<Arc<Chronicle>>; SET_SIZE],
    /// The slots of the stores that may have lost an acknowledged write between them.
    lacking: BTreeSet<usize>,
    /// The slots of the servers that have been reverted with their memory at the same time as another. That is never undone.
    reverted: BTreeSet<usize>,
    /// Until the client has had an answer about an inode, there is nothing that a later one could contradict.
    is_watching: bool,
}

#[derive(Default)]
struct Store {
    /// What the store's own server has last said.
    synced: Option<Synced>,
    /// What it or a home has last said.
    latest: Option<Synced>,
    progress: Option<Progress>,
    /// How far each run is known to have come, in the order in which the client heard of them.
    runs: Vec<Synced>,
    /// The keys of the stints that the client has accepted, in that order.
    accepted: Vec<(u32, BootId)>,
    /// The runs that the store's own chronicle is known to have had on disk.
    stored: Vec<BootId>,
    /// Stints that the chronicle has dropped, each under the key of the one that followed it.
    earlier: BTreeMap<(u32, BootId), Stint>,
    /// The number of its latest stint, by its own server's last word.
    stint: u32,
    /// The slot of another server that has been found reverted since this one last told its count.
    reverted_peer: Option<usize>,
    borrowed: Borrowed,
}

struct Lack {
    spell: Spell,
    /// The store has not voted, or the set knew of the loss and allowed for it.
    is_harmless: bool,
    /// The client has yet to accept its last stint.
    is_news: bool,
}

impl Sessions {
    /// What a home passes on of its own set.
    pub(crate) fn progress(&self) -> SetProgress {
        let rollbacks = self.config.host.and_then(|host| self.rollbacks.get(usize::from(host.set().0)));
        rollbacks.map(|it| it.stores.each_ref().map(|store| store.progress)).unwrap_or_default()
    }

    /// By slot, how far this client knows the stores of a set to have come. No answer that this client has had from the set rests on more.
    pub(crate) fn positions(&self, set: SetId) -> [Option<Synced>; SET_SIZE] {
        let rollbacks = self.rollbacks.get(usize::from(set.0));
        rollbacks.map(|it| it.stores.each_ref().map(|store| store.latest)).unwrap_or_default()
    }

    /// By slot, the runs of a set's servers, as far as their present connections have told them.
    pub(crate) fn boots(&self, set: SetId) -> [Option<BootId>; SET_SIZE] {
        std::array::from_fn(|slot| self[set.server(slot)].boot)
    }

    pub(super) fn note_synced(&mut self, server: ServerId, reply: &Reply, now: Instant) {
        let (boot, is_hosted) = (self[server].boot, self.config.host.is_some());
        let votes = self[server].participation == Participation::Voting;
        let rollbacks = &mut self.rollbacks[usize::from(server.set().0)];
        // A server's own clients go by its peering. Nobody could mount them again.
        rollbacks.is_watching |= matches!(reply, Reply::Inode(..)) && !is_hosted;
        match (reply, boot) {
            // No answer rests on such a server, and its run may end before any store has a record of it.
            (Reply::Pong { .. }, _) if !votes => {}
            (
                &Reply::Pong { batches, .. } | &Reply::Inode(_, InodeReply::Accepted(_, batches, _)),
                Some(boot),
            ) => {
                let store = &mut rollbacks.stores[server.slot()];
                (store.synced, store.reverted_peer) = (Some(Synced { boot, batches }), None);
                if let Reply::Pong { progress: Some(progress), .. } = *reply {
                    store.note_progress(progress, is_hosted);
                }
                rollbacks.note_synced(server.slot(), Synced { boot, batches });
            }
            _ => return,
        }
        self.review_rollbacks(server.set(), now);
    }

    pub(super) fn handle_progress(&mut self, set: SetId, progress: &SetProgress, now: Instant) {
        let rollbacks = &mut self.rollbacks[usize::from(set.0)];
        for (slot, progress) in (0..SET_SIZE).filter_map(|slot| Some((slot, progress[slot]?))) {
            rollbacks.stores[slot].note_progress(progress, self.config.host.is_some());
            rollbacks.note_synced(slot, progress.synced);
        }
        self.review_rollbacks(set, now);
    }

    pub(super) fn handle_lineage(&mut self, server: ServerId, lineage: &Lineage, now: Instant) {
        self.get(server).boot = Some(lineage.boot);
        // A server's own clients get no news, and only pass on how far each store has come.
        if let Some(chronicle) = lineage.chronicle.as_ref().filter(|_| self.config.host.is_none()) {
            let rollbacks = &mut self.rollbacks[usize::from(server.set().0)];
            rollbacks.check_memory(server.slot(), lineage, chronicle);
            rollbacks.receipts.note_shown(server.slot(), lineage.receipts.as_deref());
            rollbacks.stores[server.slot()].note_lineage(lineage);
            rollbacks.handle_chronicle(server.slot(), chronicle);
            (0..SET_SIZE).for_each(|slot| self.ask_for_stints(server, slot));
            self.doubt_if_lacking(server, now);
            self.review_rollbacks(server.set(), now);
        }
    }

    /// Asks a server for what its chronicle has dropped of a slot, if the client refuses the set for want of that.
    fn ask_for_stints(&mut self, server: ServerId, slot: usize) {
        let rollbacks = &self.rollbacks[usize::from(server.set().0)];
        if let Some(chronicle) = rollbacks.shown[server.slot()].as_ref()
            && rollbacks.lacking.contains(&slot)
            && let (_, Some(back_from)) = rollbacks.stores[slot].reach_back(&chronicle.stints[slot])
        {
            self.act(Action::Send(server, Request::Stints { slot: slot as u16, back_from }));
        }
    }

    pub(super) fn handle_stints(&mut self, server: ServerId, slot: usize, stints: &[Stint], now: Instant) {
        let rollbacks = &mut self.rollbacks[usize::from(server.set().0)];
        if let Some(store) = rollbacks.stores.get_mut(slot).filter(|_| stints.len() > 1)
            && let Some(chronicle) = rollbacks.shown[server.slot()].clone()
        {
            store.earlier.extend(stints.windows(2).map(|pair| (pair[0].key(), pair[1])));
            rollbacks.handle_chronicle(server.slot(), &chronicle);
            self.ask_for_stints(server, slot);
            self.review_rollbacks(server.set(), now);
        }
    }

    fn review_rollbacks(&mut self, set: SetId, now: Instant) {
        self.review_doubts(set, now);
        let is_rolled_back = !self.rollbacks[usize::from(set.0)].lacking.is_empty();
        if is_rolled_back == self[set.server(0)].is_rolled_back {
            return;
        }
        match is_rolled_back {
            true => tracing::error!("{}", self.rollback(set)),
            false => tracing::warn!(%set, "the set has all that this client has seen again"),
        }
        for server in set.servers() {
            self.get(server).is_rolled_back = is_rolled_back;
            // The set may have forgotten this client's advisory locks, so they are in doubt as after a silence.
            self.get(server).presence = Default::default();
            // Only the end of a session voids its grants and read leases, and the answers that are on their way.
            if is_rolled_back && self[server].state == State::Open {
                self.act(Action::Disconnect(server));
                self.handle_lost(server, now);
            }
        }
        self.note_change(set, now);
    }

    pub(crate) fn is_rolled_back(&self, server: ServerId) -> bool {
        self[server].is_rolled_back
    }

    pub(super) fn rollback(&self, set: SetId) -> LogError {
        let lacking = &self.rollbacks[usize::from(set.0)].lacking;
        LogError::RolledBack { set, servers: lacking.iter().map(|&slot| set.server(slot)).collect() }
    }
}

impl Rollbacks {
    /// Gives the borrowed receipts that the hello must name.
    pub(super) fn note_calling(&mut self, slot: usize) -> Vec<OpId> {
        self.receipts.note_calling(slot);
        self.stores[slot].borrowed.ask()
    }

    /// A client that was paused may read an acknowledgement only after the news that its sender has restarted.
    fn note_synced(&mut self, slot: usize, synced: Synced) {
        let store = &mut self.stores[slot];
        if store.note_synced(synced) && store.accepted.last().is_some_and(|(_, boot)| *boot != synced.boot) {
            self.judge();
        }
    }

    /// One reverted server at a time is within the fault budget. So is one whose peers have noticed, and begun a new stint.
    fn check_memory(&mut self, slot: usize, lineage: &Lineage, chronicle: &Chronicle) {
        let (store, stint) = (&mut self.stores[slot], chronicle.latest()[slot]);
        let is_unnoticed = std::mem::replace(&mut store.stint, stint) >= stint;
        let remembered = lineage.told_max.map(|batches| Synced { boot: lineage.boot, batches });
        let has_forgotten =
            remembered.zip(store.synced).is_some_and(|(theirs, ours)| theirs.falls_short_of(ours));
        let lacks_borrowed = store.borrowed.is_forgotten(&lineage.lacked_borrowed, &chronicle.stints[slot]);
        if self.is_watching && (is_unnoticed && has_forgotten || lacks_borrowed) {
            self.receipts.is_suspect[slot] = true;
            self.reverted.extend(store.reverted_peer.into_iter().flat_map(|peer| [peer, slot]));
            let others = (0..SET_SIZE).filter(|&other| other != slot);
            others.for_each(|other| self.stores[other].reverted_peer = Some(slot));
        }
    }

    fn handle_chronicle(&mut self, slot: usize, chronicle: &Arc<Chronicle>) {
        if !self.is_watching {
            self.shown = Default::default();
            self.stores.iter_mut().for_each(|store| store.runs.clear());
        }
        self.shown[slot] = Some(chronicle.clone());
        self.judge();
        if !self.lacking.is_empty() {
            return;
        }
        // What a server showed before it went down must not outlast the client's memory of having accepted it.
        self.shown.iter_mut().for_each(|shown| _ = shown.take_if(|shown| chronicle.has_outgrown(shown)));
        // A store that still lacks data may yet turn out to have company, or to get its right folder back.
        let lacks = self.lacks(chronicle);
        for (slot, store) in self.stores.iter_mut().enumerate() {
            if !(self.is_watching
                && lacks.iter().any(|lack| lack.spell.slot == slot && lack.spell.until.is_none()))
            {
                store.accept(&chronicle.stints[slot]);
            }
        }
    }

    fn judge(&mut self) {
        let shown = self.shown.iter().flatten().filter(|_| self.is_watching);
        self.lacking = shown.flat_map(|chronicle| overdrawn(&self.lacks(chronicle))).collect();
        self.lacking.extend(&self.reverted);
        self.lacking.extend(self.receipts.overdrawn());
    }

    fn lacks(&self, chronicle: &Chronicle) -> Vec<Lack> {
        (0..SET_SIZE).flat_map(|slot| self.stores[slot].lacks(slot, &chronicle.stints[slot])).collect()
    }
}

fn remember<T: PartialEq>(memory: &mut Vec<T>, item: T) {
    if !memory.contains(&item) {
        memory.drain(..memory.len().saturating_sub(REMEMBERED_MAX));
        memory.push(item);
    }
}

/// The slots of the stores whose lacks, taken together, may have cost an acknowledged write.
fn overdrawn(lacks: &[Lack]) -> BTreeSet<usize> {
    let mut slots = BTreeSet::new();
    for lack in lacks {
        let together = BTreeSet::from_iter(
            lacks.iter().map(|it| it.spell).filter(|it| it.overlaps(&lack.spell)).map(|it| it.slot),
        );
        // A recovery allows for only one store that has forgotten an entry and does not say so. Stores that do say so
        // wait for their right folders, and lose nothing unless a salvage leaves none that had the write.
        let is_salvaged = lack.is_news && lack.spell.until.is_some() && together.len() + 1 >= WRITE_QUORUM;
        if is_salvaged || !lack.is_harmless && !together.is_empty() {
            slots.extend(together.into_iter().chain([lack.spell.slot]));
        }
    }
    slots
}

impl Store {
    /// Returns whether this is news.
    fn note_synced(&mut self, synced: Synced) -> bool {
        if !self.latest.is_some_and(|latest| synced.falls_short_of(latest)) {
            self.latest = Some(synced);
        }
        if let Some(run) = self.runs.iter_mut().rfind(|run| run.boot == synced.boot) {
            let before = run.batches;
            run.batches = before.max(synced.batches);
            return run.batches > before;
        }
        remember(&mut self.runs, synced);
        true
    }

    fn note_progress(&mut self, progress: Progress, is_hosted: bool) {
        if is_hosted { self.progress = Some(progress) } else { self.borrowed.note(progress) }
    }

    fn note_lineage(&mut self, lineage: &Lineage) {
        if lineage.is_stored {
            remember(&mut self.stored, lineage.boot);
        }
    }

    fn batches_of(&self, boot: BootId) -> u64 {
        self.runs.iter().rfind(|run| run.boot == boot).map_or(0, |run| run.batches)
    }

    /// The index of the first of the stints that come after all that the client has accepted.
    fn first_new(&self, stints: &[Stint]) -> usize {
        stints.iter().rposition(|stint| self.accepted.contains(&stint.key())).map_or(0, |index| index + 1)
    }

    fn accept(&mut self, stints: &[Stint]) {
        stints.iter().for_each(|stint| remember(&mut self.accepted, stint.key()));
    }

    /// The first stint of the last run that the client has seen at work, if `stints` do not go on from there. They have
    /// then either branched off before it, or no longer reach back to it.
    fn missing_from(&self, stints: &[Stint], first_new: usize) -> Option<(u32, BootId)> {
        let (_, boot) = self.accepted.iter().rfind(|(_, boot)| self.batches_of(*boot) > 0)?;
        let first = *self.accepted.iter().find(|(_, other)| other == boot)?;
        // A power cut just after a start can leave that run in no superblock. The next then takes its number.
        let batches = self.batches_of(*boot);
        let is_successor = |next: &Stint| {
            next.number == first.0 && next.started_at >= batches && !self.stored.contains(boot)
        };
        let goes_on = stints[..first_new].last().is_some_and(|last| last.number >= first.0)
            || stints.get(first_new).is_some_and(is_successor);
        (!goes_on).then_some(first)
    }

    /// Puts earlier stints before these, back to the last run that the client has seen at work. If it knows too few, it
    /// also gives the number of the earliest.
    fn reach_back(&self, stints: &[Stint]) -> (Vec<Stint>, Option<u32>) {
        let wanted = self.missing_from(stints, self.first_new(stints)).map_or(u32::MAX, |(number, _)| number);
        let mut all = VecDeque::from(stints.to_vec());
        while let Some(first) = all.front().copied().filter(|first| first.number > wanted) {
            let Some(before) = self.earlier.get(&first.key()) else {
                return (all.into(), Some(first.number));
            };
            all.push_front(*before);
        }
        (all.into(), None)
    }

    fn lacks(&self, slot: usize, stints: &[Stint]) -> Vec<Lack> {
        let stints = &self.reach_back(stints).0;
        let first_new = self.first_new(stints);
        let missing = self.missing_from(stints, first_new);
        let (mut lacks, mut open, mut batches) = (Vec::new(), None::<Lack>, 0);
        for (index, stint) in stints.iter().enumerate() {
            let missing = missing.filter(|_| index == first_new);
            let since =
                missing.map_or(stint.number, |(number, _)| stint.number.min(number.saturating_add(1)));
            batches = batches.max(missing.map_or(0, |(_, boot)| self.batches_of(boot)));
            let is_start = index == 0 || stints[index - 1].boot != stint.boot;
            let is_short = missing.is_some() || is_start && stint.resumed_at < batches;
            // A store is old or has diverged only by a peer's word, and that may be about another folder.
            if is_short || matches!(stint.loss, Some(Loss::Empty | Loss::Damaged | Loss::Rejected)) {
                let spell = Spell { slot, since, until: None };
                let lack = open.get_or_insert(Lack { spell, is_harmless: true, is_news: true });
                lack.is_harmless &= (stint.loss.is_some() || !stint.has_voted) && since == stint.number;
            } else if is_start && batches > 0 {
                // The right folder is back, and its stand-in has done no harm.
                open.take_if(|lack| lack.is_harmless);
            }
            if let Some(lack) = open.take_if(|_| stint.caught_up.is_some()) {
                let spell = Spell { until: stint.caught_up, ..lack.spell };
                lacks.push(Lack { spell, is_news: index >= first_new, ..lack });
                batches = stint.resumed_at;
            }
            if open.is_none() && !stint.is_provisional() {
                batches = batches.max(self.batches_of(stint.boot));
            }
        }
        lacks.extend(open);
        lacks
    }
}
