//! One round of Paxos about the log entries that an earlier holder left uncommitted.
//!
//! The holder collects promises for a new epoch, lets [`decide`] choose what to keep, and writes that as one recovery
//! entry. Once four servers have the entry it is decided, because every later recovery will meet a copy and adopt it.
//!
//! Only the grants that stood at the start take part. A grant that arrives later may have had another holder in between.

use sixfold_protocol::message::{InodeRequest, Mode, Promise};
use sixfold_protocol::metadata::Life;
use sixfold_protocol::timing::{PROMISES_GRACE, STALL_MAX};
use sixfold_protocol::{GrantId, InodeId, Instant, READ_QUORUM, SET_SIZE, Version, unless_planted};

use super::grants::{Grants, Members, count};
use super::lock::{Ending, Failed, Progress};
use crate::context::Context;
use crate::outgoing::Header;
use crate::recovery::{Promises, Verdict, decide};
use crate::slow::Wait;

pub(super) struct Recovery {
    epoch: u64,
    /// The highest `seq` of this term. Even if that entry is dropped, no other may get its [stripe version](Version::stripe_version).
    seq_used: u64,
    members: Members,
    /// The promises so far. `None` once the recovery entry has been sent.
    promises: Option<Box<Promises>>,
    /// The members that have said that they cannot promise.
    has_refused: [bool; SET_SIZE],
    /// When the requests for promises, or else the recovery entry, went out.
    sent_at: Instant,
    /// The last moment at which that is known to have been on its way.
    in_transit_at: Instant,
}

impl Recovery {
    /// Asks for promises, in an epoch above any that the grants show.
    pub(super) fn begin(
        cx: &mut Context,
        inode: InodeId,
        grants: &Grants,
        seq_used: u64,
    ) -> Result<Self, Failed> {
        assert_eq!(grants.mode(), Mode::Exclusive, "a recovery must fence readers too");
        let epochs = grants.held().map(|(_, held)| held.state.promised.max(held.state.last.epoch));
        let epoch = epochs.fold(grants.start().epoch, u64::max).saturating_add(1);
        let mut members = [None; SET_SIZE];
        for (slot, held) in grants.leased(cx).filter(|(_, held)| !held.state.partial) {
            members[slot] = Some(held.id);
        }
        if count(&members) < READ_QUORUM {
            for (slot, _) in grants.held().filter(|(_, held)| held.state.partial) {
                cx.sessions.send_about(inode, slot, InodeRequest::CatchUp);
            }
            return Err(Failed);
        }
        for (slot, grant) in (0..SET_SIZE).filter_map(|slot| Some((slot, members[slot]?))) {
            cx.sessions.send_about(inode, slot, InodeRequest::RequestPromise { grant, epoch });
        }
        Ok(Self {
            epoch,
            seq_used,
            members,
            promises: Some(Box::default()),
            has_refused: [false; SET_SIZE],
            sent_at: cx.now,
            in_transit_at: cx.now,
        })
    }

    pub(super) fn members(&self) -> Members {
        self.members
    }

    pub(super) fn handle_promise(&mut self, slot: usize, grant: GrantId, promise: Promise) {
        if let Some(promises) = self.promises.as_mut().filter(|_| self.members[slot] == Some(grant)) {
            promises[slot] = Some(promise);
        }
    }

    pub(super) fn handle_refusal(&mut self, slot: usize, grant: GrantId) {
        self.has_refused[slot] |= self.members[slot] == Some(grant);
    }

    pub(super) fn advance(&mut self, cx: &mut Context, inode: InodeId, grants: &Grants) -> Progress {
        self.in_transit_at = self.in_transit_at.max(cx.sessions.in_transit_at(inode.set(), self.sent_at));
        let is_stalled = cx.is_overdue(STALL_MAX, inode, self.in_transit_at);
        let Some(promises) = &self.promises else {
            let may_accept = (grants.answering(cx))
                .filter(|(slot, held)| self.members[*slot] == Some(held.id) || grants.is_in_sync(*slot));
            return match grants.count_in_sync() {
                READ_QUORUM.. => Progress::Recovered,
                _ if is_stalled || may_accept.count() < READ_QUORUM => Progress::Ended(Ending::Fail),
                _ => Progress::Waiting,
            };
        };
        let is_awaited = |(slot, _): (usize, _)| {
            self.members[slot].is_some() && promises[slot].is_none() && !self.has_refused[slot]
        };
        let expects_more = !is_stalled && grants.answering(cx).any(is_awaited);
        let expects_soon = grants.answering(cx).any(|grant| is_awaited(grant) && !cx.is_slow(inode, grant.0));
        if expects_more && expects_soon && cx.now - self.sent_at < PROMISES_GRACE {
            return Progress::Waiting;
        }
        match decide(inode, promises) {
            // An entry that fewer than four can accept would never be decided, and only take up room on the servers.
            Some(verdict) if verdict.acceptors(promises) >= READ_QUORUM => {
                cx.stats.recoveries_on_four += u64::from(count(promises) == READ_QUORUM);
                self.propose(cx, inode, grants, verdict)
            }
            _ if expects_more => Progress::Waiting,
            verdict => {
                cx.stats.recoveries_undecided += 1;
                if let Some(verdict) = verdict {
                    cx.sessions.send_to_all(inode, InodeRequest::Committed(verdict.base));
                }
                Progress::Ended(Ending::Undecided)
            }
        }
    }

    /// Sends the recovery entry. Each share carries the whole data, so that any one copy can be adopted.
    fn propose(&mut self, cx: &mut Context, inode: InodeId, grants: &Grants, verdict: Verdict) -> Progress {
        let Verdict { base, prev, tip, mut batch, adopted, drops } = verdict;
        batch.metadata.is_recovered = batch.metadata.life == Life::Alive;
        // An entry that keeps anything has the era of that, and a deletion keeps its own.
        let is_new = tip == base && (base == Version::ZERO || batch.metadata.life != Life::Gone);
        if unless_planted!(is_new && !adopted, "snapshot-recover-into-the-present-era", true) {
            batch.metadata.tag.enter(cx.sessions.era(inode.set()), base);
        }
        // Servers take a receipt only from its client or from a home.
        if cx.config.host.is_none() {
            batch.receipts.retain(|receipt| receipt.client == cx.config.id);
            batch.debts.retain(|(_, debt)| debt.client == cx.config.id);
        }
        cx.stats.recoveries += 1;
        cx.stats.recovery_entries_adopted += u64::from(adopted);
        cx.stats.tails_kept += u64::from(tip != base);
        cx.stats.tails_dropped += u64::from(drops);
        tracing::debug!(%inode, ?base, ?tip, adopted, drops, "recovering");

        (self.promises, self.sent_at) = (None, cx.now);
        let seq_used = unless_planted!(self.seq_used, "behind-use-a-dropped-seq-again", 0);
        let seq = tip.seq.max(base.seq).max(seq_used).saturating_add(1);
        let version = Version { epoch: self.epoch, seq, term: grants.term() };
        let (members, metadata) = (self.members, batch.metadata.clone());
        cx.sessions.send_entry(
            Header { inode, version, prev, members, committed: base, is_recovery_entry: true },
            batch,
        );
        Progress::Proposed(version, metadata)
    }

    pub(super) fn wait(&self, inode: InodeId, grants: &Grants) -> Wait {
        match &self.promises {
            Some(promises) => {
                Wait::on("recovering, without promises from", inode, |slot| promises[slot].is_none())
            }
            None => Wait::on("recovering, not yet synced by", inode, |slot| !grants.is_in_sync(slot)),
        }
    }
}
