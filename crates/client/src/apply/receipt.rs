//! Receipts make an update happen at most once, however often it is tried.
//!
//! Each client has one receipt on an inode, written by the same records as its updates. It lists the
//! outcomes of the updates that the client may still be waiting for.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use sixfold_proto::head::{Edit, Life};
use sixfold_proto::item::{Family, Key};
use sixfold_proto::op::{Outcome, Update};
use sixfold_proto::{Error, Result, WallTime, wire};

use super::{Step, Tried, View};
use crate::call::Call;

/// Well beyond the time for which any client keeps trying.
const KEPT_FOR: Duration = Duration::from_secs(120);

/// What is known of the client behind a call.
#[derive(Clone, Copy)]
pub(crate) struct Caller {
    /// It has had the answers to all its updates of this inode from before this time.
    pub(crate) confirmed: WallTime,
    /// None of its other updates has been tried yet, so its old receipt need not be fetched.
    pub(crate) clean: bool,
}

#[derive(Default, Serialize, Deserialize)]
struct Receipt {
    confirmed: WallTime,
    outcomes: Vec<(WallTime, Result<Outcome>)>,
}

impl Receipt {
    fn latest(&self) -> WallTime {
        self.outcomes.iter().map(|(time, _)| *time).fold(self.confirmed, WallTime::max)
    }
}

/// Whether doing this update a second time could do harm, or give another answer.
pub(super) fn is_needed(update: &Update) -> bool {
    use Update::{Decide, Forget, Hold, Permit, Prune, Reap, Redate, Resolve, Settle};
    !matches!(
        update,
        Decide(_) | Redate(..) | Resolve(..) | Forget(_) | Reap { .. } | Hold | Permit | Prune | Settle
    )
}

impl View<'_> {
    /// What to do in place of running the update, if anything.
    pub(super) fn consult_receipt(&mut self, call: &Call, caller: Caller) -> Option<Tried> {
        let key = Key::receipt(call.id.client);
        let unknown = Err(Error::Unknown { inode: self.inode, down: Vec::new() });
        let is_birth = |edit: &Edit| matches!(edit, Edit::Birth { .. });
        let births =
            matches!(call.update(), Some(Update::Intend(intent)) if intent.edits.iter().any(is_birth));
        // A birth in doubt may have happened, and been undone and forgotten since. It can take a new id.
        let may_be_born = births && !call.in_doubt;
        if self.cache.head.life == Life::Gone || self.cache.is_blank() && !may_be_born {
            // The receipts have gone too, and a new one would start the inode's history again.
            let result = if call.in_doubt && !births { unknown } else { Err(Error::Gone(self.inode)) };
            return Some(Tried::Done(result));
        }
        if !caller.clean {
            if self.item_among(&key, Family::Receipt.keys()).is_err() {
                return Some(Tried::Waiting);
            }
            let receipt = self.receipt(&key);
            if let Some((_, result)) = receipt.outcomes.into_iter().find(|(time, _)| *time == call.id.time) {
                return Some(Tried::Repeated(result));
            }
            if call.id.time < receipt.confirmed {
                // A stray copy of an update that was answered long ago. Nobody is listening.
                return Some(Tried::Repeated(unknown));
            }
        }
        (call.id.time <= self.cache.head.floor).then_some(Tried::BelowFloor(self.cache.head.floor))
    }

    pub(super) fn leave_receipt(&mut self, call: &Call, caller: Caller, result: &Result<Outcome>) {
        use Outcome::{Blocked, Conflict, Fenced, Outdated, Permits};
        let refused =
            matches!(result, Err(_) | Ok(Blocked(_) | Conflict(_) | Fenced(_) | Outdated | Permits(_)));
        // A refusal is worth a record only if a stray copy of the update might yet succeed.
        if refused && !call.in_doubt {
            return;
        }
        let key = Key::receipt(call.id.client);
        let mut receipt = self.receipt(&key);
        receipt.confirmed = receipt.confirmed.max(caller.confirmed);
        receipt.outcomes.retain(|(time, _)| *time >= receipt.confirmed);
        receipt.outcomes.push((call.id.time, result.clone()));
        self.store_item(key, Some(wire::encode(&receipt).into()));
    }

    pub(super) fn prune(&mut self) -> Step<Outcome> {
        let before = WallTime(self.wall.0 - KEPT_FOR.as_nanos() as i128);
        let receipts = self.items(Family::Receipt.keys(), usize::MAX)?;
        self.clear_pegs(before)?;
        for (key, _) in receipts {
            let latest = self.receipt(&key).latest();
            if latest < before {
                self.head_mut().floor = self.cache.head.floor.max(latest);
                self.store_item(key, None);
            }
        }
        Ok(Outcome::Done)
    }

    fn receipt(&self, key: &Key) -> Receipt {
        self.cache.item(key).flatten().and_then(|bytes| wire::decode(bytes).ok()).unwrap_or_default()
    }
}
