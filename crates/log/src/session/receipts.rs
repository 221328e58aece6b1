//! Checking that a set still has the last writes that it acknowledged to this client.
//!
//! Each server shows the client its [receipts](sixfold_protocol::ledger) when a session begins, and no session
//! outlasts a restart or a revert. One server may have missed a write, and one may have lost it. If a third
//! lacks it, the set has gone back.

use std::collections::{BTreeMap, BTreeSet};

use sixfold_protocol::ledger::{LACKING_MAX, is_covered};
use sixfold_protocol::{Instant, OpId, SET_SIZE, ServerId, SetId};

use super::Sessions;

/// What a client knows of its receipts in one set.
#[derive(Default)]
pub(super) struct Receipts {
    /// How many sessions have opened.
    pub(super) opened: u64,
    /// By lane, the last write that was acknowledged.
    acknowledged: BTreeMap<u16, OpId>,
    /// The same for a client inside a server, which refuses no set, and only passes receipts on.
    unchecked: BTreeMap<u16, OpId>,
    /// By slot, those writes as they were when the client last called the server.
    expected: [Vec<OpId>; SET_SIZE],
    /// By slot, those that the store lacked when it was last seen intact.
    lacked: [Option<BTreeSet<u64>>; SET_SIZE],
    /// By slot, whether the server has been found reverted, and no other has been found sound since.
    pub(super) is_suspect: [bool; SET_SIZE],
}

impl Receipts {
    pub(super) fn note_calling(&mut self, slot: usize) {
        self.expected[slot] = self.acknowledged.values().copied().collect();
    }

    pub(super) fn note_shown(&mut self, slot: usize, receipts: Option<&[OpId]>) {
        self.lacked[slot] = receipts.map(|receipts| {
            let lacked = self.expected[slot].iter().filter(|write| !is_covered(**write, receipts));
            lacked.map(|write| write.counter).collect()
        });
    }

    /// The slots of the stores that lack a write which too many lack.
    pub(super) fn overdrawn(&self) -> BTreeSet<usize> {
        let lacking = |write| (0..SET_SIZE).filter(move |&slot| self.has(slot, write) == Some(false));
        let writes = self.lacked.iter().flatten().flatten().copied();
        writes.filter(|&write| lacking(write).count() > LACKING_MAX).flat_map(lacking).collect()
    }

    fn has(&self, slot: usize, write: u64) -> Option<bool> {
        Some(!self.lacked[slot].as_ref()?.contains(&write))
    }
}

impl Sessions {
    /// Notes a write of this client's that has been committed with a receipt.
    pub(crate) fn note_acknowledged(&mut self, set: SetId, write: OpId) {
        let Receipts { acknowledged, unchecked, .. } = &mut self.rollbacks[usize::from(set.0)].receipts;
        if self.config.host.is_none() { acknowledged } else { unchecked }.insert(write.lane().1, write);
    }

    /// How many sessions this client has begun with the servers of a set.
    pub(crate) fn count_begun(&self, set: SetId) -> u64 {
        set.servers().map(|server| self[server].serial).sum()
    }

    /// How many of those have opened.
    pub(crate) fn count_opened(&self, set: SetId) -> u64 {
        self.rollbacks.get(usize::from(set.0)).map_or(0, |it| it.receipts.opened)
    }

    /// The last write in each lane that a set has acknowledged.
    pub(crate) fn receipts(&self, set: SetId) -> impl Iterator<Item = OpId> {
        self.rollbacks
            .get(usize::from(set.0))
            .into_iter()
            .flat_map(|it| it.receipts.acknowledged.values().chain(it.receipts.unchecked.values()).copied())
    }

    /// Doubts a server that has just shown that it lacks a write, or has been reverted. It may be the first of a reverted set to
    /// answer, and its home would then read old bytes, or raise the others' receipts before they were shown.
    pub(super) fn doubt_if_lacking(&mut self, server: ServerId, now: Instant) {
        self.judge_doubt(server);
        if self[server].is_doubted {
            for other in server.set().servers().filter(|other| *other != server) {
                self.ping(other, now);
            }
        }
        self.note_change(server.set(), now);
    }

    pub(super) fn review_doubts(&mut self, set: SetId, now: Instant) {
        for server in set.servers() {
            if self[server].is_doubted && !self.judge_doubt(server) {
                self.note_change(set, now);
            }
        }
    }

    /// Returns whether the server is doubted from now on.
    fn judge_doubt(&mut self, server: ServerId) -> bool {
        let is_doubted = !self.is_borne_out(server);
        self.get(server).is_doubted = is_doubted;
        self.rollbacks[usize::from(server.set().0)].receipts.is_suspect[server.slot()] &= is_doubted;
        is_doubted
    }

    /// Whether each write that a server lacks is on another, whose session has outlasted the call to this one. If the server
    /// has been reverted, such another must not have been.
    fn is_borne_out(&self, server: ServerId) -> bool {
        let receipts = &self.rollbacks[usize::from(server.set().0)].receipts;
        let has_outlasted = |other: &ServerId| {
            self[*other].serial().is_some() && self[*other].arrived_through >= self[server].connected_at
        };
        let witnesses = || server.set().servers().filter(has_outlasted).map(ServerId::slot);
        let is_sound = |slot: usize| !receipts.is_suspect[slot] && receipts.lacked[slot].is_some();
        let mut lacked = receipts.lacked[server.slot()].iter().flatten();
        lacked.all(|&write| witnesses().any(|other| receipts.has(other, write) == Some(true)))
            && (!receipts.is_suspect[server.slot()] || witnesses().any(is_sound))
    }
}
