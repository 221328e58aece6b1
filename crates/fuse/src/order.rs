//! The order of the mount's locks, the kernel's locks and the page lease. Whoever has one waits only for later ones.
//!
//! A request's task has the kernel's locks that its caller has. The leader comes after all of these.
//! docs/design/waits.md goes through every wait, and a debug build checks those that say [`Lock::is_awaited`].

use std::cell::Cell;

#[derive(Clone, Copy, Debug, PartialEq, PartialOrd)]
pub(crate) enum Lock {
    /// The kernel's lock on a node. A barrier waits for it.
    Inode,
    /// A truncation's turn, which waits for other machines' locks on the node, and for their cuts.
    Turns,
    /// The kernel's lock on a page, which a page-in has.
    Page,
    /// The turn that writes share, and that a page-in takes alone.
    Turn,
    /// The kernel writes nothing back until a truncation is answered. A sweep or a flush of stores waits for that.
    WriteBacks,
    /// The exclusive page lease, while it is being taken. Once a node has it, all its calls share it.
    Lease,
    /// The read of a page-in that has the turn, for which a truncation waits.
    PageRead,
}

thread_local! {
    /// The last lock in the order that the running task has.
    static LAST: Cell<Option<Lock>> = const { Cell::new(None) };
}

impl Lock {
    /// Must come before a wait for this lock, on any node.
    #[track_caller]
    pub(crate) fn is_awaited(self) {
        debug_assert!(LAST.get() < Some(self), "a task that has {:?} waits for {self:?}", LAST.get());
    }

    /// Says that `work` has this lock. The tasks that it spawns do not.
    pub(crate) fn is_held_by<F: Future>(self, work: F) -> impl Future<Output = F::Output> {
        #[cfg(debug_assertions)]
        let work = {
            let mut work = Box::pin(work);
            std::future::poll_fn(move |cx| {
                self.is_awaited();
                let outer = LAST.replace(Some(self));
                let polled = work.as_mut().poll(cx);
                LAST.set(outer);
                polled
            })
        };
        work
    }
}

#[cfg(all(test, debug_assertions))]
mod tests {
    use futures::FutureExt;

    use super::*;

    #[test]
    #[should_panic = "a task that has Some(WriteBacks) waits for Turn"]
    fn a_truncation_may_not_wait_for_the_turn() {
        Lock::WriteBacks.is_held_by(async { Lock::PageRead.is_awaited() }).now_or_never();
        Lock::Inode.is_awaited();
        Lock::WriteBacks.is_held_by(async { Lock::Turn.is_awaited() }).now_or_never();
    }
}
