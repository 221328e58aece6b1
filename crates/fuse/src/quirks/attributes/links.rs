//! Keeps the kernel's copy of a [link count](super::super::link_count) from falling too low, since `link` refuses by it.

use fuser::INodeNo;
use sixfold_protocol::timing::THREAD_POLL;

use super::{Goal, Mount, Syscall};
use crate::quirks::waking::{Progress, Waking};

impl Mount {
    /// Makes the kernel count every link of the file that the thread has found last, if the thread's call depends on that.
    ///
    /// This follows every lookup, whatever its result. A `link` looks up its new name only after it has waited for that
    /// name's directory, and an `unlink` may have lowered the count meanwhile.
    pub(crate) async fn ensure_links(&self, thread: u32) {
        if let Some(file) = self.tree.undercounted_file(thread)
            && !self.kernel.is_own_thread(thread)
            && Syscall::of(thread, &self.client).await.is_none_or(|call| call.uses_link_count())
            && self.refresh(file.inode, file.node, Goal::Links).await.is_none()
        {
            // Another try would fail too, and would hold up every lookup.
            self.tree.with_link_count(file.node, |count| count.note_exact(file.links));
        }
    }

    /// Must come before a reply with this count. The remover needs no such reply, so the wait needs no limit.
    pub(super) async fn wait_for_remover(&self, node: INodeNo, links: u32) {
        let mut waking = Waking::default();
        while let Some(remover) = self.tree.with_link_count(node, |count| count.remover_of(links)).flatten() {
            if let Some(answered_at) = remover.answered_at
                && (self.tree.has_checked_since(remover.thread, answered_at)
                    || self.proc.progress(remover.thread, &mut waking).await != Progress::Runnable)
            {
                self.tree.with_link_count(node, |count| count.note_finished(remover));
                return;
            }
            self.client.sleep(THREAD_POLL).await;
        }
    }
}
