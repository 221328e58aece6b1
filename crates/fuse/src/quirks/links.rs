//! Keeps the kernel's copy of a [link count](super::super::link_count) from falling too low, since `link` refuses by it.

use fuser::INodeNo;

use super::Syscall;
use crate::kernel::Goal;
use crate::mount::Mount;

impl Mount {
    /// Makes the kernel count every link of the file that the thread has found last, if the thread's call depends on that.
    ///
    /// This follows every lookup, whatever its result. A `link` looks up its new name only after it has waited for that
    /// name's directory, and an `unlink` may have lowered the count meanwhile.
    pub(crate) async fn ensure_links(&self, thread: u32) {
        if let Some(file) = self.tree.undercounted_file(thread)
            && !self.kernel.is_own_thread(thread)
            && Syscall::of(thread, &self.proc).await.is_none_or(|call| call.uses_link_count())
            && self.refresh(file.inode, file.node, Goal::Links).await.is_none()
        {
            // Another try would fail too, and would hold up every lookup.
            self.tree.with_link_count(file.node, |count| count.note_exact(file.links));
        }
    }

    /// Must come before a reply with this count, which may already lack a link that the kernel will subtract.
    /// The barrier that ends this may be behind a hold, which shows as much.
    pub(crate) fn wait_for_remover(&self, node: INodeNo, links: u32) {
        if links > 0
            && self.tree.with_link_count(node, |count| count.is_about_to_fall()) == Some(true)
            && !self.is_held(node)
        {
            self.kernel.void_replies(node);
        }
    }
}
