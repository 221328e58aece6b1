//! The reference for one file's locks: who holds which bytes, and which machines may no longer change the file.
//!
//! No call revokes a lock, so the reference does that as late as it can: when another program is granted a lock
//! that conflicts. That is allowed only if the holder is **excused**, and from then on the holder's machine must
//! be fenced. So two holders are never both able to write.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use sixfold_fs::Error;
use sixfold_protocol::ClientId;

use crate::call::{Call, Ending, Observed, Output};
use crate::file_lock::{Conflict, Holder, LOCKED_BYTES, LockCall, Verb};

/// An unlock that takes this long may cost its program the rest of its locks.
const SLOW_UNLOCK: Duration = Duration::from_millis(1900);

/// Who made a call, and whose locks may be revoked by the time that it ends.
#[derive(Clone, Debug, Default)]
pub(crate) struct LockContext {
    pub(crate) client: ClientId,
    excused: Vec<Holder>,
    /// Locks that have been asked for by then, in calls that never returned, or in waits that had not returned when this
    /// call began. Others may see them.
    unreturned: Vec<Conflict>,
}

impl LockContext {
    pub(crate) fn of(client: ClientId) -> Self {
        Self { client, ..Self::default() }
    }
}

/// Works out who is excused during each call on one file. A program is from the time at which a fault has `struck`
/// its client, and from the start of its first slow unlock, its first lock or unlock with an unknown outcome, or its
/// first wait that failed or was slow to end. Such a wait may leave its lock behind for the servers to revoke.
pub(crate) fn note_excuses(calls: &mut [Observed], struck: impl Fn(ClientId) -> Duration) {
    let (mut excused_from, mut unreturned) = (BTreeMap::new(), Vec::new());
    for observed in &*calls {
        let Call::FileLock(_, call) = &observed.call else { continue };
        let holder = Holder { client: observed.locks.client, program: call.program };
        let from = excused_from.entry(holder).or_insert(struck(holder.client));
        let is_slow = call.verb == Verb::Free && observed.end - observed.start >= SLOW_UNLOCK;
        let is_stranded = call.patience.is_some_and(|patience| {
            observed.end - observed.start >= patience + SLOW_UNLOCK
                || matches!(observed.ending, Ending::Failed(_))
        });
        if is_slow || is_stranded || call.verb != Verb::Test && matches!(observed.ending, Ending::Unknown(_))
        {
            *from = observed.start.min(*from);
        }
        let never_returns = matches!(observed.ending, Ending::Crashed | Ending::Pending);
        if call.verb == Verb::Take
            && (never_returns || call.patience.is_some() && observed.ending == Ending::Ok(Output::Done))
        {
            unreturned.push((
                observed.start..if never_returns { Duration::MAX } else { observed.end },
                Conflict { holder, bytes: call.bytes.clone(), exclusive: call.exclusive },
            ));
        }
    }
    for observed in calls {
        let excused = excused_from.iter().filter(|(_, from)| **from <= observed.end);
        observed.locks.excused = excused.map(|(holder, _)| *holder).collect();
        let asked =
            unreturned.iter().filter(|(asked, _)| asked.start <= observed.end && observed.start <= asked.end);
        observed.locks.unreturned = asked.map(|(_, lock)| lock.clone()).collect();
    }
}

#[derive(Clone, Debug, Default, Hash)]
pub(super) struct FileLocks {
    held: BTreeMap<Holder, Held>,
    /// For each lost lock that has been unlocked since, the times at which a change had to start to be fenced by it.
    past_abort_watermarks: Vec<(ClientId, Range<Duration>)>,
}

/// What a program believes that it holds.
#[derive(Clone, Debug, Hash)]
struct Held {
    /// For each byte that it holds, whether it does so exclusively.
    bytes: [Option<bool>; LOCKED_BYTES as usize],
    /// When it was told of its first lock. A change that started earlier was not made under these locks.
    since: Duration,
    /// It has lost its locks, and no change that starts on its machine after this time may take effect.
    fenced_from: Option<Duration>,
}

impl Held {
    fn modes(&mut self, bytes: &Range<u64>) -> &mut [Option<bool>] {
        &mut self.bytes[bytes.start as usize..bytes.end as usize]
    }

    fn first_conflict(&self, call: &LockCall) -> Option<u64> {
        call.bytes.clone().find(|&byte| self.bytes[byte as usize].is_some_and(|held| held || call.exclusive))
    }

    fn fence(&mut self, from: Duration) {
        self.fenced_from = Some(self.fenced_from.map_or(from, |earlier| earlier.min(from)));
    }
}

impl FileLocks {
    /// Whether a change to the file must not take effect now.
    pub(super) fn fences(&self, change: &Observed) -> bool {
        let present = self
            .held
            .iter()
            .filter_map(|(holder, held)| Some((holder.client, held.fenced_from?..Duration::MAX)));
        let mut fences = present.chain(self.past_abort_watermarks.iter().cloned());
        fences.any(|(client, starts)| client == change.locks.client && starts.contains(&change.start))
    }

    /// Whether a change may be refused because its machine has lost a lock.
    pub(super) fn may_refuse(&self, change: &Observed) -> bool {
        let LockContext { client, excused, .. } = &change.locks;
        self.fences(change)
            || self.held.keys().any(|holder| holder.client == *client && excused.contains(holder))
    }

    /// The state after a call takes effect here, unless it could not have ended as it did.
    pub(super) fn after(&self, call: &LockCall, observed: &Observed) -> Option<Self> {
        let caller = Holder { client: observed.locks.client, program: call.program };
        let may_have_lost = self.held.contains_key(&caller) && observed.locks.excused.contains(&caller);
        let has_lost = self.held.get(&caller).is_some_and(|held| held.fenced_from.is_some());
        let mut next = self.clone();
        match (call.verb, &observed.ending) {
            (_, Ending::Ok(Output::Conflict(found))) => {
                self.shows(found, caller, call, observed).then_some(())?
            }
            (Verb::Test, Ending::Ok(Output::Done)) => next.clone().revoke_rivals(caller, call, observed)?,
            (Verb::Take, Ending::Ok(Output::Done)) if !has_lost => {
                next.revoke_rivals(caller, call, observed)?;
                let first = Held { bytes: Default::default(), since: observed.end, fenced_from: None };
                next.held.entry(caller).or_insert(first).modes(&call.bytes).fill(Some(call.exclusive));
            }
            (Verb::Take, Ending::Ok(Output::Interrupted)) => {}
            (Verb::Take, Ending::Refused(Error::FileLockLost(_))) if may_have_lost => {}
            // The program gains nothing by a lock that may have failed, but it may have been left with less.
            (Verb::Take, Ending::Unknown(_) | Ending::Pending | Ending::Crashed) => {
                if let Some(held) = next.held.get_mut(&caller) {
                    held.modes(&call.bytes).iter_mut().flatten().for_each(|mode| *mode &= call.exclusive);
                }
            }
            (Verb::Free, Ending::Ok(Output::Done)) => {
                let freed_any = next.free(caller, call, observed);
                (!(freed_any && has_lost)).then_some(())?;
            }
            // The rest of its locks may stand. If a rival gets any of them, that fences the program.
            (Verb::Free, Ending::Unknown(_)) if may_have_lost => {
                next.free(caller, call, observed).then_some(())?
            }
            (Verb::Free, Ending::Ok(Output::LockWasLost)) if may_have_lost => {
                next.free(caller, call, observed).then_some(())?;
                next.held.entry(caller).and_modify(|held| held.fence(observed.end));
            }
            (Verb::Free, Ending::Pending | Ending::Crashed) => _ = next.free(caller, call, observed),
            _ => return None,
        }
        Some(next)
    }

    /// The other programs that hold something in the way of `call`, each with the first byte that is.
    fn rivals(&self, caller: Holder, call: &LockCall) -> Vec<(Holder, u64)> {
        let others = self.held.iter().filter(|(other, _)| caller.is_rival_of(**other));
        others.filter_map(|(other, held)| Some((*other, held.first_conflict(call)?))).collect()
    }

    fn revoke_rivals(&mut self, caller: Holder, call: &LockCall, observed: &Observed) -> Option<()> {
        for (rival, _) in self.rivals(caller, call) {
            let held = self.held.get_mut(&rival).filter(|_| observed.locks.excused.contains(&rival))?;
            held.fence(held.since);
        }
        Some(())
    }

    /// Whether `found` is the lowest conflict. What an excused program has left behind may linger, in any shape.
    fn shows(&self, found: &Conflict, caller: Holder, call: &LockCall, observed: &Observed) -> bool {
        let is_excused = |holder| observed.locks.excused.contains(holder);
        let first = found.bytes.start.max(call.bytes.start);
        let is_in_the_way =
            first < found.bytes.end.min(call.bytes.end) && (found.exclusive || call.exclusive);
        let rivals = self.rivals(caller, call);
        let has = |byte: u64| {
            let is_asked = |lock: &Conflict| {
                (lock.holder, lock.exclusive) == (found.holder, found.exclusive) && lock.bytes.contains(&byte)
            };
            self.held
                .get(&found.holder)
                .is_some_and(|held| held.bytes[byte as usize] == Some(found.exclusive))
                || observed.locks.unreturned.iter().any(is_asked)
        };
        let is_held = caller.is_rival_of(found.holder) && found.bytes.clone().all(has);
        let is_lowest = rivals.iter().all(|(rival, byte)| *byte >= first || is_excused(rival));
        is_in_the_way && is_lowest && (is_held || is_excused(&found.holder))
    }

    /// Takes bytes from what a program holds, and says whether it held any of them.
    fn free(&mut self, caller: Holder, call: &LockCall, unlock: &Observed) -> bool {
        let Some(held) = self.held.get_mut(&caller) else { return false };
        let freed = held.modes(&call.bytes).iter_mut().filter_map(Option::take).count();
        if held.bytes.iter().all(Option::is_none) {
            self.past_abort_watermarks
                .extend(held.fenced_from.map(|from| (caller.client, from..unlock.start)));
            self.held.remove(&caller);
        }
        freed > 0
    }
}

#[cfg(test)]
mod tests {
    use sixfold_protocol::InodeId;

    use super::*;
    use crate::call::Handle;
    use crate::check::linearizable;
    use crate::ink::Ink;

    const FILE: Handle = Handle { tag: 1, inode: InodeId(2) };
    const DONE: Ending = Ending::Ok(Output::Done);
    const LOST: Ending = Ending::Refused(Error::FileLockLost(FILE.inode));
    /// Only this client may lose its locks.
    const PAUSED: u64 = 1;

    fn lock(client: u64, verb: Verb, bytes: Range<u64>, ending: Ending) -> (u64, Call, Ending) {
        (
            client,
            Call::FileLock(FILE, LockCall { verb, program: 0, bytes, exclusive: true, patience: None }),
            ending,
        )
    }

    fn write(client: u64, ending: Ending) -> (u64, Call, Ending) {
        (client, Call::Write(FILE, 0, Ink::default().next(16)), ending)
    }

    fn holds(steps: &[(u64, Call, Ending)]) -> bool {
        let observe = |(second, (client, call, ending))| {
            let (start, locks) = (Duration::from_secs(second), LockContext::of(ClientId(client)));
            Observed { call, ending, start, end: start + Duration::from_millis(1), referenced: false, locks }
        };
        let mut calls: Vec<_> = (0..).zip(steps.iter().cloned()).map(observe).collect();
        note_excuses(&mut calls, |client| if client.0 == PAUSED { Duration::ZERO } else { Duration::MAX });
        linearizable(FILE, &calls).is_ok()
    }

    #[test]
    fn two_holders_are_caught_unless_the_first_may_have_lost_its_lock() {
        assert!(holds(&[lock(PAUSED, Verb::Take, 0..2, DONE), lock(3, Verb::Take, 1..3, DONE)]));
        assert!(holds(&[lock(2, Verb::Take, 0..1, DONE), lock(3, Verb::Take, 1..3, DONE)]));
        assert!(!holds(&[lock(2, Verb::Take, 0..2, DONE), lock(3, Verb::Take, 1..3, DONE)]));
    }

    #[test]
    fn a_write_under_a_lost_lock_is_caught_until_the_last_byte_is_unlocked() {
        let lost = [lock(PAUSED, Verb::Take, 0..2, DONE), lock(2, Verb::Take, 0..1, DONE)];
        let then = |steps: &[_]| holds(&[&lost, steps].concat());
        let free = |bytes| lock(PAUSED, Verb::Free, bytes, Ending::Ok(Output::LockWasLost));
        assert!(then(&[write(PAUSED, LOST)]) && !then(&[write(PAUSED, DONE)]));
        assert!(!then(&[free(1..2), write(PAUSED, DONE)]));
        assert!(!then(&[lock(PAUSED, Verb::Take, 3..4, DONE)]));
        assert!(then(&[free(0..2), write(PAUSED, DONE)]) && !then(&[free(0..2), write(PAUSED, LOST)]));
        assert!(!then(&[write(2, LOST)]));
    }

    #[test]
    fn a_lock_that_outlives_its_unlock_is_caught() {
        let holder = Holder { client: ClientId(2), program: 0 };
        let found = Ending::Ok(Output::Conflict(Conflict { holder, bytes: 0..2, exclusive: true }));
        let (take, test) = (lock(2, Verb::Take, 0..2, DONE), lock(3, Verb::Test, 0..1, found));
        assert!(holds(&[take.clone(), test.clone()]));
        assert!(!holds(&[take, lock(2, Verb::Free, 0..2, DONE), test]));
    }
}
