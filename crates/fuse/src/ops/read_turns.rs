//! Limits the reads for the page cache that one thread has under way through one open file.
//!
//! The kernel sends all the reads of a prefetch at once. They have a queue of their own, so no other program or file waits behind them.

use std::sync::Arc;

use fuser::FileHandle;
use parking_lot::Mutex;
use sixfold_protocol::hash::HashMap;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

const AT_ONCE_MAX: usize = 16;

/// All hidden callers have the same thread, and only their handles tell them apart.
type Reader = (FileHandle, u32);

#[derive(Default)]
pub(super) struct ReadTurns(Mutex<HashMap<Reader, Arc<Semaphore>>>);

impl ReadTurns {
    pub(super) async fn take(&self, reader: Reader) -> Option<OwnedSemaphorePermit> {
        self.queue_of(reader).acquire_owned().await.ok()
    }

    fn queue_of(&self, reader: Reader) -> Arc<Semaphore> {
        let queues = &mut *self.0.lock();
        queues.retain(|_, queue| Arc::strong_count(queue) > 1);
        queues.entry(reader).or_insert_with(|| Semaphore::new(AT_ONCE_MAX).into()).clone()
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    const ONE: Reader = (FileHandle(1), 0);

    #[test]
    fn a_prefetch_waits_for_its_own_reads_and_holds_up_no_other_thread() {
        let turns = ReadTurns::default();
        let mut taken = Vec::from_iter((0..AT_ONCE_MAX).map(|_| turns.take(ONE).now_or_never().unwrap()));
        assert!(turns.take(ONE).now_or_never().is_none());
        assert!(turns.take((FileHandle(2), 0)).now_or_never().is_some());
        taken.pop();
        assert!(turns.take(ONE).now_or_never().is_some());
        assert_eq!(turns.0.lock().len(), 1);
    }
}
