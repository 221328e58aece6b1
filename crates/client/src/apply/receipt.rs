//! Receipts make an update happen at most once, however often it is tried.
//!
//! Each client has one receipt on an inode, written by the same records as its updates. It lists the
//! outcomes of the updates that the client may still be waiting for.
//!
//! Receipts are pruned by their place in the inode's log, and no clock is involved. An update names a record that
//! was saved before its first try, so its receipt can only be in a later one. While the head's floor has not passed
//! the record that it names, an update without a receipt has therefore never run.

use std::cmp::Reverse;
use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use sixfold_proto::head::{Edit, Life};
use sixfold_proto::item::{Family, Key};
use sixfold_proto::op::{Outcome, Update};
use sixfold_proto::{Error, Result, validate, wire};

use super::{Step, Tried, View};
use crate::call::Call;

/// A client that confirms nothing loses its oldest outcomes. No mount has so many updates of one inode under way.
const OUTCOMES_MAX: usize = 16_384;

/// What is known of the client behind a call.
#[derive(Clone, Copy)]
pub(crate) struct Caller {
    /// It has had the answers to all its updates of this inode whose counters are below this.
    pub(crate) confirmed: u64,
    /// None of its other updates has been tried yet, so its old receipt need not be fetched.
    pub(crate) clean: bool,
}

#[derive(Default, Serialize, Deserialize)]
pub(super) struct Receipt {
    /// The `seq` of the record that last wrote it.
    written: u64,
    confirmed: u64,
    /// By the counters of their updates.
    outcomes: Vec<(u64, Result<Outcome>)>,
}

/// Whether doing this update a second time could do harm, or give another answer.
pub(super) fn is_needed(update: &Update) -> bool {
    use Update::{Decide, Forget, Hold, Permit, Prune, Reap, Resolve, Settle};
    !matches!(
        update,
        Decide(..) | Resolve(..) | Forget(_) | Reap { .. } | Hold | Permit | Prune { .. } | Settle
    )
}

impl View<'_> {
    /// The receipt that the update's outcome is to join, or else what to do in place of running the update.
    pub(super) fn consult_receipt(
        &mut self,
        call: &Call,
        caller: Caller,
    ) -> std::result::Result<Receipt, Tried> {
        let key = Key::receipt(call.id.client);
        let unknown = Error::Unknown { inode: self.inode, down: Vec::new() };
        let intent = if let Some(Update::Intend(intent)) = call.update() { Some(intent) } else { None };
        let births =
            intent.is_some_and(|intent| intent.edits.iter().any(|edit| matches!(edit, Edit::Birth { .. })));
        // A birth in doubt may have happened, and been undone and forgotten since. It can take a new inode.
        let may_be_born = births && !call.in_doubt;
        if self.cache.head.life == Life::Gone || self.cache.is_blank() && !may_be_born {
            // The receipts have gone too, and a new one would start the inode's history again. An intent needs
            // none: its client is still waiting and so has not committed, and if it was laid it has been aborted.
            let is_void = !call.in_doubt || intent.is_some_and(|intent| !intent.is_vote());
            return Err(Tried::Done(Err(if is_void { Error::Gone(self.inode) } else { unknown })));
        }
        if !caller.clean && self.item_among(&key, Family::Receipt.keys()).is_err() {
            return Err(Tried::Waiting);
        }
        let mut receipt: Receipt = match self.cache.item(&key).flatten().map(|value| self.decode(&key, value))
        {
            None => Receipt::default(),
            Some(Ok(receipt)) => receipt,
            Some(Err(error)) => return Err(Tried::Done(Err(if call.in_doubt { unknown } else { error }))),
        };
        if !caller.clean {
            if let Some(index) = receipt.outcomes.iter().position(|(counter, _)| *counter == call.id.counter)
            {
                // The last holder may have written anything here, and a guest would drop an invalid reply.
                let result = receipt.outcomes.swap_remove(index).1;
                let is_valid = result.iter().all(|outcome| validate::outcome(outcome).is_ok());
                return Err(Tried::Repeated(if is_valid { result } else { Err(unknown) }));
            }
            if call.id.counter < receipt.confirmed {
                // A stray copy of an update that was answered long ago. Nobody is listening.
                return Err(Tried::Repeated(Err(unknown)));
            }
        }
        if call.seen < Some(self.cache.head.floor) { Err(Tried::BelowFloor) } else { Ok(receipt) }
    }

    pub(super) fn leave_receipt(
        &mut self,
        mut receipt: Receipt,
        call: &Call,
        caller: Caller,
        result: &Result<Outcome>,
    ) {
        use Outcome::{Blocked, Busy, Conflict, Fenced, Outdated, Permits};
        let refused = matches!(
            result,
            Err(_) | Ok(Blocked(_) | Busy | Conflict(_) | Fenced(_) | Outdated | Permits(_))
        );
        // A refusal is worth a record only if a stray copy of the update might yet succeed.
        if refused && !call.in_doubt {
            return;
        }
        receipt.written = self.cache.stamp.seq.saturating_add(1);
        receipt.confirmed = receipt.confirmed.max(caller.confirmed);
        receipt.outcomes.retain(|(counter, _)| *counter >= receipt.confirmed);
        receipt.outcomes.push((call.id.counter, result.clone()));
        if receipt.outcomes.len() > OUTCOMES_MAX {
            receipt.confirmed = receipt.outcomes.remove(0).0.saturating_add(1);
        }
        self.store_item(Key::receipt(call.id.client), Some(wire::encode(&receipt).into()));
    }

    pub(super) fn prune(&mut self, before: u64, keep: usize) -> Step<Outcome> {
        let mut kept = Vec::new();
        for (key, value) in self.items(Family::Receipt.keys(), usize::MAX)? {
            kept.push((self.decode::<Receipt>(&key, &value)?.written, key));
        }
        kept.sort_by_key(|(written, _)| Reverse(*written));
        // The floor must stay at a saved record, or no client could name one that is high enough.
        let is_old = |(written, _): &mut (u64, Key)| *written < before && *written <= self.saved;
        let old: Vec<_> = kept.extract_if(keep.min(kept.len()).., is_old).collect();
        let kept: BTreeSet<Key> = kept.into_iter().map(|(_, key)| key).collect();
        self.clear_pegs(|client| !kept.contains(&Key::receipt(client)))?;
        for (written, key) in old {
            self.head_mut().floor = self.cache.head.floor.max(written);
            self.store_item(key, None);
        }
        Ok(Outcome::Done)
    }
}
