//! Cached replies make a write operation happen at most once, however often it is tried.
//!
//! Each client has one cached reply on an inode, written by the same log entries as its write operations. It lists
//! the outcomes of the write operations that the client may still be waiting for.
//!
//! Cached replies are pruned by their place in the inode's log, and no clock is involved. A write operation names
//! a log entry that was committed before its first try, so its cached reply can only be in a later one. While the
//! metadata's low-water mark has not passed the log entry that it names, a write operation without a cached reply
//! has therefore never run.

use std::cmp::Reverse;
use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use sixfold_protocol::item::{Family, Key};
use sixfold_protocol::metadata::{Edit, Life};
use sixfold_protocol::op::{Outcome, WriteOp};
use sixfold_protocol::{Error, Result, validate, wire};

use super::{Step, Tried, View};
use crate::call::Call;

/// A client that confirms nothing loses its oldest outcomes. No mount has so many write operations of one inode
/// under way.
const OUTCOMES_MAX: usize = 16_384;

/// What is known of the client behind a call.
#[derive(Clone, Copy)]
pub(crate) struct Caller {
    /// It has had the answers to all its write operations of this inode whose counters are below this.
    pub(crate) confirmed: u64,
    /// None of its other write operations has been tried yet, so its old cached reply need not be fetched.
    pub(crate) clean: bool,
}

#[derive(Default, Serialize, Deserialize)]
pub(super) struct ReplyCache {
    /// The `seq` of the log entry that last wrote it.
    written: u64,
    confirmed: u64,
    /// By the counters of their write operations.
    outcomes: Vec<(u64, Result<Outcome>)>,
}

/// Whether doing this write operation a second time could do harm, or give another answer.
pub(super) fn is_needed(write_op: &WriteOp) -> bool {
    use WriteOp::{CollectOrphan, Decide, Forget, Hold, Permit, Prune, Resolve, Settle};
    !matches!(
        write_op,
        Decide(..) | Resolve(..) | Forget(_) | CollectOrphan { .. } | Hold | Permit | Prune { .. } | Settle
    )
}

impl View<'_> {
    /// The cached reply that the write operation's outcome is to join, or else what to do in place of running the
    /// write operation.
    pub(super) fn consult_reply_cache(
        &mut self,
        call: &Call,
        caller: Caller,
    ) -> std::result::Result<ReplyCache, Tried> {
        let key = Key::reply_cache(call.id.client);
        let unknown = Error::Unknown { inode: self.inode, down: Vec::new() };
        let intent = if let Some(WriteOp::Intend(intent)) = call.write_op() { Some(intent) } else { None };
        let births =
            intent.is_some_and(|intent| intent.edits.iter().any(|edit| matches!(edit, Edit::Birth { .. })));
        // A birth in doubt may have happened, and been undone and forgotten since. It can take a new inode.
        let may_be_born = births && !call.in_doubt;
        if self.cache.metadata.life == Life::Gone || self.cache.is_blank() && !may_be_born {
            // The cached replies have gone too, and a new one would start the inode's history again. An intent
            // needs none: its client is still waiting and so has not committed, and if it was laid it has been
            // aborted.
            let is_void = !call.in_doubt || intent.is_some_and(|intent| !intent.is_vote());
            return Err(Tried::Done(Err(if is_void { Error::Gone(self.inode) } else { unknown })));
        }
        if !caller.clean && self.item_among(&key, Family::ReplyCache.keys()).is_err() {
            return Err(Tried::Waiting);
        }
        let mut reply_cache: ReplyCache =
            match self.cache.item(&key).flatten().map(|value| self.decode(&key, value)) {
                None => ReplyCache::default(),
                Some(Ok(reply_cache)) => reply_cache,
                Some(Err(error)) => {
                    return Err(Tried::Done(Err(if call.in_doubt { unknown } else { error })));
                }
            };
        if !caller.clean {
            if let Some(index) =
                reply_cache.outcomes.iter().position(|(counter, _)| *counter == call.id.counter)
            {
                // The last holder may have written anything here, and a remote caller would drop an invalid reply.
                let result = reply_cache.outcomes.swap_remove(index).1;
                let is_valid = result.iter().all(|outcome| validate::outcome(outcome).is_ok());
                return Err(Tried::Repeated(if is_valid { result } else { Err(unknown) }));
            }
            if call.id.counter < reply_cache.confirmed {
                // A stray copy of a write operation that was answered long ago. Nobody is listening.
                return Err(Tried::Repeated(Err(unknown)));
            }
        }
        if call.seen < Some(self.cache.metadata.low_water_mark) {
            Err(Tried::BelowLowWaterMark)
        } else {
            Ok(reply_cache)
        }
    }

    pub(super) fn cache_reply(
        &mut self,
        mut reply_cache: ReplyCache,
        call: &Call,
        caller: Caller,
        result: &Result<Outcome>,
    ) {
        use Outcome::{BelowAbortWatermark, Blocked, Busy, Conflict, Outdated, Permits};
        let refused = matches!(
            result,
            Err(_) | Ok(Blocked(_) | Busy | Conflict(_) | BelowAbortWatermark(_) | Outdated | Permits(_))
        );
        // A refusal is worth a log entry only if a stray copy of the write operation might yet succeed.
        if refused && !call.in_doubt {
            return;
        }
        reply_cache.written = self.cache.version.seq.saturating_add(1);
        reply_cache.confirmed = reply_cache.confirmed.max(caller.confirmed);
        reply_cache.outcomes.retain(|(counter, _)| *counter >= reply_cache.confirmed);
        reply_cache.outcomes.push((call.id.counter, result.clone()));
        if reply_cache.outcomes.len() > OUTCOMES_MAX {
            reply_cache.confirmed = reply_cache.outcomes.remove(0).0.saturating_add(1);
        }
        self.store_item(Key::reply_cache(call.id.client), Some(wire::encode(&reply_cache).into()));
    }

    pub(super) fn prune(&mut self, before: u64, keep: usize) -> Step<Outcome> {
        let mut kept = Vec::new();
        for (key, value) in self.items(Family::ReplyCache.keys(), usize::MAX)? {
            kept.push((self.decode::<ReplyCache>(&key, &value)?.written, key));
        }
        kept.sort_by_key(|(written, _)| Reverse(*written));
        // The low-water mark must stay at a committed entry, or no client could name one that is high enough.
        let is_old = |(written, _): &mut (u64, Key)| *written < before && *written <= self.committed;
        let old: Vec<_> = kept.extract_if(keep.min(kept.len()).., is_old).collect();
        let kept: BTreeSet<Key> = kept.into_iter().map(|(_, key)| key).collect();
        self.clear_pegs(|client| !kept.contains(&Key::reply_cache(client)))?;
        for (written, key) in old {
            self.metadata_mut().low_water_mark = self.cache.metadata.low_water_mark.max(written);
            self.store_item(key, None);
        }
        Ok(Outcome::Done)
    }
}
