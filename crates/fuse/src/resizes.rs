//! Keeps a `stat` out of the way of this machine's own `truncate` or `fallocate`.
//!
//! While one of those is under way, Linux 7.3 gives `stat` the size that it had before, whatever we answer.
//! Another machine may have changed that since. So a `stat` waits for the resize, and then looks again.

use std::sync::{Arc, Weak};
use std::time::Duration;

use futures::lock::{Mutex, OwnedMutexGuard};
use rustc_hash::FxHashMap;
use sixfold_proto::InodeId;

use crate::mount::Mount;

/// The resize is over for the kernel only once its thread has woken, of which we hear nothing.
const WAKING: Duration = Duration::from_millis(2);

/// By file, a mutex that is locked for as long as it is being resized.
pub(crate) type Resizes = FxHashMap<InodeId, Weak<Mutex<()>>>;

impl Mount {
    /// The kernel resizes a file once at a time. It counts as under way until the result is dropped.
    pub(crate) fn begin_resize(&self, inode: InodeId) -> Option<OwnedMutexGuard<()>> {
        let (resizes, gate) = (&mut *self.resizes.lock(), Arc::default());
        resizes.retain(|_, gate| gate.strong_count() > 0);
        resizes.insert(inode, Arc::downgrade(&gate));
        gate.try_lock_owned()
    }

    /// Returns whether there was one.
    pub(crate) async fn outwait_resize(&self, inode: InodeId) -> bool {
        let Some(gate) = self.resizes.lock().get(&inode).and_then(Weak::upgrade) else { return false };
        drop(gate.lock().await);
        self.client.sleep(WAKING).await;
        true
    }
}
