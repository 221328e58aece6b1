//! Limits the reads for the page cache that one thread has under way through one open file.
//!
//! The kernel sends all the reads of a prefetch at once. They have a queue of their own, so no other program or file waits behind them.

use std::sync::{Arc, Weak};

use fuser::FileHandle;
use parking_lot::Mutex;
use sixfold_protocol::hash::HashMap;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

const AT_ONCE_MAX: usize = 16;

/// All hidden callers have the same thread, and only their handles tell them apart.
type Reader = (FileHandle, u32);

#[derive(Default)]
pub(crate) struct ReadTurns(Mutex<HashMap<Reader, Arc<Semaphore>>>);

impl ReadTurns {
    /// Gives nothing if the read is [cancelled](Self::cancel) first.
    pub(super) async fn take(&self, reader: Reader) -> Option<OwnedSemaphorePermit> {
        self.queue_of(reader).acquire_owned().await.ok()
    }

    /// Cancels the reads that wait for their turn through an open file, of each thread that `awaits_no_read`. Later reads are
    /// not affected. Returns a test of whether all the reads that those threads had sent have ended.
    ///
    /// A read that a thread awaits must not fail, or the thread would get `SIGBUS` or `EIO`. The failure of any other reaches
    /// no program: the kernel reads those pages again when they are needed.
    pub(super) fn cancel<F: Fn(u32) -> bool>(
        &self,
        handle: FileHandle,
        awaits_no_read: F,
    ) -> impl Fn() -> bool + use<F> {
        let queues = &mut *self.0.lock();
        let cancelled = queues.extract_if(|&(through, thread), queue| {
            through == handle && Arc::strong_count(queue) > 1 && awaits_no_read(thread)
        });
        let cancelled = cancelled.map(|(_, queue)| queue).inspect(|queue| queue.close());
        let cancelled = Vec::from_iter(cancelled.map(|queue| Arc::downgrade(&queue)));
        move || cancelled.iter().map(Weak::strong_count).all(|reads| reads == 0)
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

    #[test]
    fn only_the_earlier_reads_of_the_chosen_thread_and_file_are_cancelled() {
        let turns = ReadTurns::default();
        let fill = |reader| {
            let taken = Vec::from_iter((0..AT_ONCE_MAX).map(|_| turns.take(reader).now_or_never().unwrap()));
            let mut waiting = Box::pin(turns.take(reader));
            assert!(waiting.as_mut().now_or_never().is_none());
            (taken, waiting)
        };
        let [(taken, waiting), others @ ..] = [ONE, (ONE.0, 1), (FileHandle(2), ONE.1)].map(fill);
        let have_ended = turns.cancel(ONE.0, |thread| thread == ONE.1);
        assert!(waiting.now_or_never().unwrap().is_none() && !have_ended());
        let _later = turns.take(ONE).now_or_never().unwrap().unwrap();
        drop(taken);
        assert!(have_ended());
        for (taken, waiting) in others {
            drop(taken);
            assert!(waiting.now_or_never().unwrap().is_some());
        }
    }
}
