//! Runs waiting calls against the cache, and gathers their changes for one log entry.

use std::cell::Cell;

use sixfold_protocol::entry::Batch;
use sixfold_protocol::item::Key;
use sixfold_protocol::message::{Forwarded, Want};
use sixfold_protocol::reference::Change;
use sixfold_protocol::{InodeId, Instant, TermId, Version, unless_planted};

use super::queue::Queue;
use crate::cache::{Cache, Overwritten};
use crate::call::{Call, Caller, Results};
use crate::company::Company;
use crate::context::Context;
use crate::reply_cache::{OpenReplies, Tried, run_once};
use crate::{Object, StateMachine};

/// A batch takes no more calls once it has this many bytes, which bounds a log entry.
pub(super) const BATCH_BYTES: usize = 2 << 20;
/// Nor once it has this many debts. One call can bring thousands.
const BATCH_DEBTS: usize = 4096;

/// Which calls a batch may take.
pub(super) struct Limits {
    pub(super) calls: usize,
    /// Only calls with lower serials run.
    pub(super) cutoff: u64,
    pub(super) may_write: bool,
    /// See [`Call::awaits_clock`].
    pub(super) checked_through: Instant,
    /// The lock term in which they run.
    pub(super) term: Option<TermId>,
    pub(super) company: Company,
}

/// What goes into a log entry, and what the leader keeps beside that until it commits.
#[derive(Default)]
pub(super) struct Changes {
    pub(super) batch: Batch,
    /// Who must hear of them.
    pub(super) unnoticed: Change,
    pub(super) overwritten: Overwritten,
}

impl Changes {
    pub(super) fn absorb(&mut self, later: Self) {
        self.batch.absorb(later.batch);
        self.unnoticed = self.unnoticed.and(later.unnoticed);
        self.overwritten.append(later.overwritten);
    }
}

/// What a batch has done. None of its answers may be given before its changes, and all earlier ones, are committed.
pub(super) struct Ran<S: StateMachine> {
    pub(super) results: Results<S>,
    /// The calls whose changes can wait for a later log entry.
    pub(super) deferrable: Results<S>,
    pub(super) changes: Option<Changes>,
    /// Whether there is any change that cannot wait.
    pub(super) is_urgent: bool,
    /// The reads that wait for an item to change.
    pub(super) parked: Vec<(Key, Call<S>)>,
    /// The items whose reads are to run again.
    pub(super) woken: Vec<Key>,
    /// What the calls that are still in the queue need to have fetched. The writes' wants come first, because only so
    /// many are fetched at once, and a flood of reads must not keep a write from its turn.
    pub(super) wants: Vec<Want>,
}

/// Tries each call in `queue`, and tries the blocked ones again for as long as others change the inode. `own` describes this client's own writes to the reply cache.
pub(super) fn run<S: StateMachine>(
    cx: &mut Context,
    inode: InodeId,
    queue: &mut Queue<S>,
    cache: &mut Cache<S>,
    committed: Version,
    own: Caller,
    limits: Limits,
) -> Ran<S> {
    let mut object = Object::new(inode, (cx.now, cx.wall), cx.sessions, committed.seq, cache)
        .in_term(limits.term, &limits.company);
    let (mut results, mut deferrable, mut too_old) = (Vec::new(), Vec::new(), Vec::new());
    let (mut parked, mut bytes, mut is_urgent) = (Vec::new(), 0, false);
    let (mut wants, mut wants_of_reads) = (Vec::new(), Vec::new());
    let (has_blocked, may_unblock) = (Cell::new(false), Cell::new(false));
    let (mut unnoticed, mut replies) = (Change::default(), OpenReplies::default());
    let mut try_call = |mut call: Call<S>| {
        // Nothing can change a deleted inode, so a write to one needs no log entry.
        let is_allowed = !call.is_write()
            || limits.may_write
                && unless_planted!(
                    call.is_clear_of_leases,
                    "lease-07-write-before-the-recalls-are-over",
                    true
                )
            || object.is_deleted();
        let has_room = results.len() + deferrable.len() < limits.calls
            && bytes < BATCH_BYTES
            && object.count_debts() < BATCH_DEBTS;
        let is_due = call.serial < limits.cutoff && !call.awaits_clock(limits.checked_through);
        if !(is_allowed && has_room && is_due && call.is_permitted(object.now())) {
            return Some(call);
        }
        let remote = call.remote_caller().map(|remote| remote.caller);
        if remote.is_none() {
            call.note_seen(Some(committed.seq));
            call.renew_receipt(cx.ids, cx.sessions);
        }
        let before = object.state().outline();
        let tried = run_once(&mut object, &mut replies, &mut call, remote.unwrap_or(own));
        let list = if call.is_write() { &mut wants } else { &mut wants_of_reads };
        list.extend(object.drain_wants());
        let is_repeat = matches!(tried, Tried::Repeated(_));
        let answer = match tried {
            Tried::Waiting => {
                has_blocked.set(has_blocked.get() || call.blocked_by.is_some());
                return Some(call);
            }
            Tried::Parked(key) => {
                parked.push((key, call));
                return None;
            }
            Tried::Done(answer) => answer,
            Tried::Repeated(answer) => {
                cx.stats.repeats_stopped += 1;
                answer
            }
            Tried::BelowLowWaterMark if remote.is_some() && !call.in_doubt => {
                too_old.push(call);
                return None;
            }
            Tried::BelowLowWaterMark => Err(S::forgotten(call.id)),
        };
        let changed = object.take_changed();
        if changed
            && !is_repeat
            && let Some((before, after)) = before.zip(object.state().outline())
        {
            let concerns = before.concerns(after) | call.properties.concerns;
            unnoticed = unnoticed.and(Change { concerns, author: Some(call.id.client) });
        }
        assert!(call.is_write() || !changed, "a read has changed its inode");
        may_unblock.set(may_unblock.get() || changed && has_blocked.get());
        bytes += call.bytes();
        is_urgent |= changed && !call.properties.may_defer;
        if call.properties.may_defer { &mut deferrable } else { &mut results }.push((call, answer));
        None
    };
    queue.offer_each(&mut try_call);
    while has_blocked.take() & may_unblock.take() {
        queue.offer_each(|call| if call.blocked_by.is_some() { try_call(call) } else { Some(call) });
    }
    replies.close(&mut object);
    let woken = std::mem::take(&mut object.woken);
    let overwritten = std::mem::take(&mut object.overwritten);
    let changes = object.finish().0.map(|batch| Changes { batch, unnoticed, overwritten });
    wants.append(&mut wants_of_reads);
    too_old.into_iter().for_each(|call| call.hand_back(cx, Forwarded::BelowLowWaterMark(committed.seq), &[]));
    Ran { results, deferrable, changes, is_urgent, parked, woken, wants }
}
