//! The reads that wait for an item to change.
//!
//! Such a read has run, and is kept out of the queue so that it holds up no other call and no handoff of the lock. Only the
//! leader sees changes, so a read stays parked only for as long as the lock term in which it ran.

use sixfold_protocol::entry::Batch;
use sixfold_protocol::item::Key;
use sixfold_protocol::{Instant, unless_planted};

use super::queue::Queue;
use crate::StateMachine;
use crate::call::Call;

#[derive(Default)]
pub(super) struct Parked<S: StateMachine>(Vec<(Key, Call<S>)>);

impl<S: StateMachine> Parked<S> {
    pub(super) fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Takes the reads that a batch has parked, and wakes those whose items it `changes`.
    pub(super) fn follow_batch(
        &mut self,
        mut parked: Vec<(Key, Call<S>)>,
        changes: Option<&Batch>,
        queue: &mut Queue<S>,
    ) {
        self.0.append(&mut parked);
        self.wake(queue, |key, _| {
            changes.is_some_and(|changes| {
                unless_planted!(changes.items.contains_key(key), "queue-wake-no-parked-read", false)
            })
        });
    }

    /// Returns how many reads were waiting for these items.
    pub(super) fn wake_on(&mut self, keys: &[Key], queue: &mut Queue<S>) -> usize {
        let before = self.0.len();
        self.wake(queue, |key, _| keys.contains(key));
        before - self.0.len()
    }

    pub(super) fn wake_expired(&mut self, queue: &mut Queue<S>, now: Instant) {
        self.wake(queue, |_, call| !call.may_stay_parked(now));
    }

    pub(super) fn wake_all(&mut self, queue: &mut Queue<S>) {
        self.wake(queue, |_, _| true);
    }

    fn wake(&mut self, queue: &mut Queue<S>, is_due: impl Fn(&Key, &Call<S>) -> bool) {
        self.0.extract_if(.., |(key, call)| is_due(key, call)).for_each(|(_, call)| queue.push_back(call));
    }
}
