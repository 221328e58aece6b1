//! Limits the reads for the page cache that one thread has under way.
//!
//! The kernel sends all the reads of a prefetch at once. Each thread has a queue of its own, so no other program waits behind them.

use std::sync::Arc;

use parking_lot::Mutex;
use sixfold_protocol::hash::HashMap;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

const AT_ONCE_MAX: usize = 16;

#[derive(Default)]
pub(super) struct ReadTurns(Mutex<HashMap<u32, Arc<Semaphore>>>);

impl ReadTurns {
    pub(super) async fn take(&self, thread: u32) -> Option<OwnedSemaphorePermit> {
        self.queue_of(thread).acquire_owned().await.ok()
    }

    fn queue_of(&self, thread: u32) -> Arc<Semaphore> {
        let queues = &mut *self.0.lock();
        queues.retain(|_, queue| Arc::strong_count(queue) > 1);
        queues.entry(thread).or_insert_with(|| Semaphore::new(AT_ONCE_MAX).into()).clone()
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    #[test]
    fn a_prefetch_waits_for_its_own_reads_and_holds_up_no_other_thread() {
        let turns = ReadTurns::default();
        let mut taken = Vec::from_iter((0..AT_ONCE_MAX).map(|_| turns.take(1).now_or_never().unwrap()));
        assert!(turns.take(1).now_or_never().is_none());
        assert!(turns.take(2).now_or_never().is_some());
        taken.pop();
        assert!(turns.take(1).now_or_never().is_some());
        assert_eq!(turns.0.lock().len(), 1);
    }
}
