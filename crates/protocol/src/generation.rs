//! Generation numbers, by which a set tells that one of its stores has gone back in time.
//!
//! A store that is an old copy of itself is consistent, so nothing in it shows what it has lost. Each store
//! therefore counts its changes, and each of its peers remembers the newest count that it has been told. A
//! store whose history lacks a generation that a peer remembers has lost data.

use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::admission::{Leftover, Standing, Timelines};
use crate::chronicle::Chronicle;
pub use crate::progress::Synced;
use crate::relay::Signer;
use crate::salvage::{Plan, Step};
use crate::{BootId, OpId, SET_SIZE, ServerId};

/// One moment in the life of a store.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
pub struct Generation {
    /// How often the server's store has been rebuilt from its peers. A rebuild supersedes all before it.
    pub rebuilds: u64,
    /// The run of the server. An old copy that is started counts on from where it was copied, so the number
    /// alone would soon pass for a later state of the original.
    pub boot: BootId,
    /// Rises a few times a second while the store changes, and carries on across runs.
    pub number: u64,
    /// If this is the last generation of a run that has ended, the number of the run's last WAL batch. Two copies of a
    /// store that were taken within one generation differ in this.
    pub ended_at: Option<u64>,
}

impl Generation {
    /// How far its run had come when it ended, if it has.
    fn end(&self) -> Option<Synced> {
        Some(Synced { boot: self.boot, batches: self.ended_at? })
    }
}

/// The generations that a store has passed through.
#[derive(Clone, Debug, Default, PartialEq, Eq, Deserialize)]
pub struct History {
    /// The last generation of each of the latest runs since the last rebuild, oldest first.
    pub runs: Vec<Generation>,
    /// Runs that ended at or before this number are no longer listed.
    pub unlisted_through: u64,
    /// Its server's signature, in a greeting and in a peer's memory of that greeting.
    pub signature: Option<Bytes>,
}

impl History {
    /// The most runs that are listed. The six histories of a superblock must fit in its slot on disk.
    pub const RUNS_MAX: usize = 16;

    /// The longest signature. It has its server's certificate in it.
    pub const SIGNATURE_BYTES_MAX: usize = 768;

    /// The same history, with the signature of `server`, whose key `signer` has.
    pub fn signed(&self, server: ServerId, signer: &dyn Signer) -> Self {
        Self { signature: Some(signer.sign(&self.statement(server)).into()), ..self.clone() }
    }

    /// Whether `server` has said that its store had this history. It may have been given another credential
    /// since.
    pub fn is_signed_by(&self, server: ServerId, signer: &dyn Signer) -> bool {
        self.signature.as_ref().is_some_and(|it| signer.was_signed_by(server, &self.statement(server), it))
    }

    /// Signatures outlive releases, so this is neither the disk's layout nor the wire's.
    fn statement(&self, server: ServerId) -> Vec<u8> {
        let mut text = format!("sixfold history of server {server} after {}", self.unlisted_through);
        for Generation { rebuilds, boot, number, ended_at } in &self.runs {
            let end = ended_at.map_or("running".into(), |batch| batch.to_string());
            text += &format!("\n{rebuilds} {} {number} {end}", boot.0);
        }
        text.into_bytes()
    }

    /// The newest generation, unless the store has never changed.
    pub fn latest(&self) -> Option<Generation> {
        self.runs.last().copied()
    }

    /// How often the store has been rebuilt.
    pub fn rebuilds(&self) -> u64 {
        self.latest().map_or(0, |latest| latest.rebuilds)
    }

    /// Whether the store has all that it had at `generation`, or has since been rebuilt.
    pub fn includes(&self, generation: Generation) -> bool {
        let Generation { rebuilds, boot, number, ended_at: _ } = generation;
        let listed = self.runs.iter().any(|run| run.boot == boot && run.number >= number);
        rebuilds < self.rebuilds()
            || rebuilds == self.rebuilds() && (listed || number <= self.unlisted_through)
    }

    /// Whether the store has all that it had at the end of the history that a peer `remembers`.
    pub fn is_current(&self, remembers: &Self) -> bool {
        remembers.latest().is_none_or(|latest| self.includes(latest) && !self.has_ended_sooner(latest))
    }

    /// Whether this is a copy from within the last generation of a run, which the original went on with.
    fn has_ended_sooner(&self, last: Generation) -> bool {
        last.ended_at.is_some_and(|batches| self.cuts_short(Synced { boot: last.boot, batches }))
    }

    /// Whether the history has that run, and shows it to have ended before it had come so far.
    fn cuts_short(&self, synced: Synced) -> bool {
        self.runs.iter().filter_map(Generation::end).any(|end| end.falls_short_of(synced))
    }

    /// Whether each of the two histories has changes that the other lacks. An old copy only lacks changes. But if an
    /// old copy has served in place of its original, then the original has diverged from what the peers remember.
    pub fn has_diverged(&self, remembered: &Self) -> bool {
        let Some(own) = self.latest().filter(|own| own.rebuilds == remembered.rebuilds()) else {
            return false;
        };
        let ended_sooner = |run: &Generation| {
            (run.boot, run.number) == (own.boot, own.number)
                && run.ended_at.is_some()
                && run.ended_at < own.ended_at
        };
        !self.is_current(remembered)
            && (!remembered.includes(own) || remembered.runs.iter().any(ended_sooner))
    }

    /// Whether the history that a peer has `remembered` is that of another folder, which has served in this store's
    /// place or was rebuilt in it. This store may then have changes that the other folder never had.
    pub fn was_replaced(&self, remembered: &Self) -> bool {
        self.has_diverged(remembered) || self.latest().is_some_and(|own| own.rebuilds < remembered.rebuilds())
    }

    /// The number of the WAL batch at which a run ended, if it is listed.
    pub fn end_of(&self, boot: BootId) -> Option<u64> {
        self.runs.iter().find(|run| run.boot == boot)?.ended_at
    }

    /// Notes where the last run's write-ahead log ended, unless an earlier start has done so.
    pub fn end_run(&mut self, wal_batch: u64) {
        if let Some(last) = self.runs.last_mut() {
            last.ended_at.get_or_insert(wal_batch);
        }
    }

    /// Begins the next generation. If `rebuilds` is higher than before, it begins a new history.
    pub fn advance(&mut self, boot: BootId, rebuilds: u64) {
        if rebuilds > self.rebuilds() {
            *self = Self::default();
        }
        let rebuilds = rebuilds.max(self.rebuilds());
        let number = self.latest().map_or(0, |latest| latest.number) + 1;
        self.runs.pop_if(|run| run.boot == boot);
        self.runs.push(Generation { rebuilds, boot, number, ended_at: None });
        if self.runs.len() > Self::RUNS_MAX {
            self.unlisted_through = self.runs.remove(0).number;
        }
    }
}

/// Why a store lacks data that its server has acknowledged.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[serde(rename_all = "kebab-case")]
#[expect(missing_docs, reason = "each variant's message is its documentation")]
pub enum Loss {
    #[error("it was formatted empty")]
    Empty,
    #[error("it is older than its peers remember")]
    Old,
    #[error("it was found damaged")]
    Damaged,
    #[error("another folder has served in its place, and each has changes that the other lacks")]
    Diverged,
    #[error("a salvage has rejected it, and has not finished")]
    Rejected,
}

/// What a store knows of itself and of the rest of its set.
#[derive(Clone, Debug, Default, PartialEq, Eq, Deserialize)]
pub struct Superblock {
    /// Set from when the store is known to have lost data until it has caught up. With none, it is **intact**.
    pub loss: Option<Loss>,
    /// The store's own generations.
    pub history: History,
    /// By slot, the newest history with which each peer is known to have voted.
    pub peers: [History; SET_SIZE],
    /// The last anti-entropy pass that the store finished while it was intact, unless it may have lost data since.
    /// Peers are not told.
    pub last_pass: Option<Pass>,
    /// By slot, runs of peers that an anti-entropy pass has found not to be behind this store. Whatever three of them lack
    /// has reached the store since. Peers are not told.
    pub matched_runs: [Option<BootId>; SET_SIZE],
    /// By slot, the peers that remembered a later state of this very folder when it was last found old. Peers are not told.
    pub outlived_by: [bool; SET_SIZE],
    /// All that the store has heard of its set's restarts and repairs.
    pub chronicle: Arc<Chronicle>,
    /// By slot, that server's signature of its stints in the chronicle.
    pub stint_signatures: [Option<Bytes>; SET_SIZE],
    /// How often the set has gone back, and has been mended.
    pub timelines: Timelines,
    /// What the last mend has left to do.
    pub leftover: Leftover,
    /// The last salvage that an administrator has asked of this store, and how far it has come here.
    pub salvage: Option<(Step, Plan)>,
    /// How often the set has stopped for a commit that only some stores have.
    pub disputes: Disputes,
    /// The dispute since which this store has held a commit that no operator has decided about. Peers are not told.
    pub held_since: Option<u64>,
}

impl Superblock {
    /// The salvage that all six servers have begun, and that this one has yet to finish.
    pub fn salvage_under_way(&self) -> Option<(Step, Plan)> {
        self.salvage.filter(|(step, _)| !matches!(step, Step::Agreed | Step::Done))
    }
}

/// An anti-entropy pass that has finished. The store then had all that its peers had, whatever it had lost before.
#[derive(Clone, Debug, PartialEq, Eq, Deserialize)]
pub struct Pass {
    /// The store's own generation at the time.
    pub own: Generation,
    /// By slot, the generation of each peer that the pass relied on.
    pub witnesses: [Option<Generation>; SET_SIZE],
}

/// What the servers of a set tell each other when they start, and whenever any of it changes.
#[derive(Clone, Debug, PartialEq, Eq, Deserialize)]
pub struct Greeting {
    /// The run of the server that is speaking.
    pub boot: BootId,
    /// Whether it grants locks and accepts log entries.
    pub votes: bool,
    /// How far its write-ahead log has come, as in [`Synced`].
    pub batches: u64,
    /// Its history is one that it has synced, so that a power cut cannot make it look old.
    pub superblock: Superblock,
    /// How its store compares with what the other sets know of it.
    pub standing: Standing,
    /// The clients that it knows to have been evicted, in order.
    pub evicted: Vec<crate::ClientId>,
}

/// A set stops for a **dispute** when a store has a commit that its peers lack, and stays so until an operator ends that.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Deserialize)]
pub struct Disputes {
    /// The number of the latest dispute.
    pub begun: u64,
    /// That of the latest which an operator has ended.
    pub ended: u64,
}

impl Disputes {
    /// The number of the dispute for which the set has stopped.
    pub fn open(self) -> Option<u64> {
        (self.ended < self.begun).then_some(self.begun)
    }
}

impl Greeting {
    /// The most evictions that a set can remember.
    pub const EVICTED_MAX: usize = 65_536;
}

/// What a server tells its clients, so that they can notice if its store, or a peer's, has gone back in time.
#[derive(Clone, Debug, PartialEq, Eq, Deserialize)]
pub struct Lineage {
    /// The run of the server that is speaking.
    pub boot: BootId,
    /// Its chronicle, once that has what its peers know.
    pub chronicle: Option<Arc<Chronicle>>,
    /// The chronicle on its disk has this run, so no power cut can make the set forget that.
    pub is_stored: bool,
    /// At the start of a session: no count of batches that this run remembers having told the client is higher. A client
    /// that knows better has found a virtual machine that was reverted with its memory.
    pub told_max: Option<u64>,
    /// The client's [receipts](crate::ledger) in the order of their lanes, if the store is known to be intact.
    pub receipts: Option<Vec<OpId>>,
    /// Those that the client has [borrowed](crate::message::Hello::borrowed), and that the store lacks although it seems intact.
    pub lacked_borrowed: Vec<OpId>,
}

#[cfg(test)]
mod tests {
    use super::*;

    fn after(history: &History, boot: u32, changes: usize) -> History {
        let mut history = history.clone();
        (0..changes).for_each(|_| history.advance(BootId(boot), 0));
        history
    }

    #[test]
    fn an_old_copy_never_passes_for_its_original_however_long_it_runs() {
        let copy = after(&History::default(), 1, 3);
        let original = after(&after(&copy, 1, 2), 2, 2);
        let remembered = original.latest().unwrap();
        assert!(original.includes(remembered) && original.includes(copy.latest().unwrap()));
        assert!(!copy.includes(remembered));
        assert!(!after(&copy, 3, 100).includes(remembered));
        assert!(!History::default().includes(remembered));
    }

    /// Every memory that a server has on disk would fail its check if this changed.
    #[test]
    fn the_signed_statement_is_as_it_always_was() {
        let history = after(&ended(&after(&History::default(), 1, 3), 10), 2, 1);
        assert_eq!(
            history.statement(ServerId(7)),
            b"sixfold history of server 7 after 0\n0 1 3 10\n0 2 4 running"
        );
    }

    fn ended(history: &History, wal_batch: u64) -> History {
        let mut history = history.clone();
        history.end_run(wal_batch);
        history
    }

    #[test]
    fn an_original_has_diverged_from_a_copy_that_served_in_its_place_and_a_mere_copy_has_not() {
        let running = after(&History::default(), 1, 3);
        let (copy, original) = (ended(&running, 10), ended(&running, 11));
        assert!(!copy.has_diverged(&after(&original, 2, 1)));
        assert!(!copy.has_diverged(&after(&running, 1, 1)));
        assert!(!copy.has_diverged(&after(&copy, 2, 1)));
        assert!(original.has_diverged(&after(&copy, 2, 1)));
        assert!(after(&original, 3, 1).has_diverged(&after(&after(&copy, 2, 9), 4, 9)));
    }

    #[test]
    fn a_peer_that_was_away_for_many_restarts_or_for_a_rebuild_accuses_nobody() {
        let first = after(&History::default(), 0, 1);
        let restarted = (1..1000).fold(first.clone(), |history, boot| after(&history, boot, 1));
        assert!(restarted.includes(first.latest().unwrap()));
        assert_eq!(restarted.runs.len(), History::RUNS_MAX);

        let mut rebuilt = History::default();
        rebuilt.advance(BootId(7), 1);
        assert!(rebuilt.includes(restarted.latest().unwrap()));
        assert!(!restarted.includes(rebuilt.latest().unwrap()));
    }
}
