//! Each thread's latest requests, which show what its lookups are for, and whether its call is being repeated.
//!
//! **A rename's target.** The kernel answers some renames without asking. It reports success if both names lead to
//! one node (`vfs_rename`), and `EINVAL` or `ENOTEMPTY` if its own tree has one name above the other (`lock_rename`).
//! Both can be wrong once another machine has moved something, so a lookup must know whether it belongs to a rename.
//! No request says so, but their order does. The kernel checks a directory's permissions just before it looks a
//! name up there, and with `default_permissions` that check is a `GETATTR`. A rename checks both its directories
//! first, and then looks up the source and the target with no request in between. Only [`Context`] rests on this order.
//!
//! **A repeat.** After `ESTALE` the kernel repeats a system call, but only once (`retry_estale`). So the mount may risk
//! `ESTALE` in the first try and not in the second, and keeps a [`Risk`] for a call that has taken that risk.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use fuser::INodeNo;
use rustix::io::Errno;
use rustix::process::{Pid, test_kill_process};
use sixfold_fs::Found;
use sixfold_fs::item::DirEntry;
use sixfold_protocol::InodeId;
use sixfold_protocol::hash::HashMap;

use super::syscall::Syscall;
use crate::ops::Place;

/// A rename has two names.
const LOOKUPS_MAX: usize = 2;
/// And it checks at most two directories and two files.
const LISTS_MAX: usize = 4;
/// Threads that have ended are cleared out when there are this many histories, or twice as many as last time.
const PRUNE_AT_MIN: usize = 1024;
/// The kernel repeats a call only once after `ESTALE`, so the repeat must not risk a second `ESTALE`. Nothing tells
/// the repeat from a later call with the same arguments, so it is assumed to last at most this long.
const ESTALE_REPEAT_MAX: Duration = Duration::from_secs(5);

/// A name that was looked up, and the answer.
#[derive(Clone)]
pub(crate) struct Lookup {
    pub(crate) place: Place,
    pub(crate) inode: InodeId,
    pub(crate) node: INodeNo,
    pub(crate) links: u32,
    pub(crate) began: Instant,
    /// The answer, if it told only the kind of a rename's target.
    pub(crate) stand_in: Option<Found>,
    /// Absent for a directory, and if this was the second lookup already.
    pub(crate) first: Option<FirstAnswer>,
}

/// What a lookup leaves for a second one of the same name, in the same step of a path.
#[derive(Clone, Copy)]
pub(crate) struct FirstAnswer {
    pub(crate) entry: DirEntry,
    pub(crate) began: Instant,
    /// The directory's [count](crate::nodes::NodeTable::namings_in) after this answer, if no other has come since it began.
    pub(crate) namings: u32,
}

/// What a thread's history says about its next lookup.
#[derive(Default)]
pub(crate) struct Context {
    /// The rename's source, if this lookup is for its target.
    pub(crate) source: Option<Lookup>,
    /// The rename's other directory, if it has two. The caller then holds the kernel's rename lock.
    pub(crate) other_dir: Option<INodeNo>,
    /// What the rename has just been told of this same target, under the locks that it still holds.
    pub(crate) stand_in: Option<Found>,
    pub(crate) first: Option<FirstAnswer>,
}

/// A directory's node that another machine has moved.
pub(crate) struct DueMove {
    pub(crate) node: INodeNo,
    /// The lookup that has found it at its new place, and was answered with the node or a stand-in.
    pub(crate) found: Option<Lookup>,
}

/// A system call that has met `ESTALE`, or may have.
#[derive(Clone)]
pub(crate) struct Risk {
    /// The call, unless `/proc` hides it. The thread's requests belong to it until `/proc` shows another.
    pub(crate) call: Option<Syscall>,
    /// The name that it has failed to remove or replace.
    pub(crate) victim: Option<Place>,
    pub(crate) at: Instant,
}

#[derive(Default)]
pub(crate) struct RequestHistory {
    by_thread: HashMap<u32, ThreadHistory>,
    prune_at: usize,
}

#[derive(Default)]
struct ThreadHistory {
    /// The node of the thread's last `GETATTR`.
    checked: Option<INodeNo>,
    /// The last different names that the thread found, the newest first.
    lookups: VecDeque<Lookup>,
    /// How many of `lookups` came after that `GETATTR`.
    lookups_since_getattr: usize,
    /// The last that the thread found of anything but a directory. In a `link`, that is the file to be linked.
    file: Option<Lookup>,
    /// The digests of the last access lists that the thread was given, each of another inode, the newest first.
    lists: VecDeque<(InodeId, u64)>,
    risk: Option<Risk>,
    /// The thread's last lookup was for a rename's target, and that rename has not been sent.
    is_past_target: bool,
    /// The thread's last lookup was for a rename between two directories.
    has_rename_lock: bool,
    /// What the kernel must follow before the thread's next request is answered.
    to_follow: Option<DueMove>,
}

impl RequestHistory {
    /// Drops what the thread found at this place before, since the lookup may now find nothing.
    pub(crate) fn begin_lookup(&mut self, thread: u32, place: &Place) -> Context {
        let history = self.of(thread);
        // The kernel looks a name up twice in a row if the first answer was not what it remembered.
        let (mut stand_in, mut first) = (None, None);
        if let Some(index) = history.lookups.iter().position(|lookup| lookup.place == *place) {
            if let Some(last) =
                history.lookups.remove(index).filter(|_| index < history.lookups_since_getattr)
            {
                (stand_in, first) = (last.stand_in, last.first.filter(|_| index == 0));
            }
            history.lookups_since_getattr -= usize::from(index < history.lookups_since_getattr);
        }
        let source = history.lookups.front().filter(|_| history.lookups_since_getattr > 0);
        let other_dir =
            source.map(|lookup| lookup.place.node).or(history.checked).filter(|dir| *dir != place.node);
        (history.is_past_target, history.has_rename_lock) = (source.is_some(), other_dir.is_some());
        Context { source: source.cloned(), other_dir, stand_in, first }
    }

    pub(crate) fn note_lookup(&mut self, thread: u32, lookup: Lookup) {
        let history = self.of(thread);
        if !lookup.inode.is_directory() {
            history.file = Some(lookup.clone());
        }
        history.lookups.truncate(LOOKUPS_MAX - 1);
        history.lookups.push_front(lookup);
        history.lookups_since_getattr = (history.lookups_since_getattr + 1).min(history.lookups.len());
    }

    /// Gives the name by which the thread has just come to this directory, if it has.
    pub(crate) fn note_getattr(&mut self, thread: u32, node: INodeNo) -> Option<Place> {
        let history = self.of(thread);
        history.checked = Some(node);
        let last = history.lookups.iter().take(std::mem::take(&mut history.lookups_since_getattr)).next();
        last.filter(|last| last.node == node && last.inode.is_directory()).map(|last| last.place.clone())
    }

    /// Notes that the thread's call will look nothing more up.
    pub(crate) fn end_call(&mut self, thread: u32) {
        let history = self.of(thread);
        (history.file, history.risk, history.is_past_target) = (None, None, false);
    }

    /// Whether the thread, if it is in a rename, may have taken that call's locks.
    pub(crate) fn is_past_target(&self, thread: u32) -> bool {
        self.by_thread.get(&thread).is_some_and(|history| history.is_past_target)
    }

    /// Whether a thread that is in a lookup holds the kernel's rename lock.
    pub(crate) fn has_rename_lock(&self, thread: u32) -> bool {
        self.by_thread.get(&thread).is_some_and(|history| history.has_rename_lock)
    }

    pub(crate) fn to_follow(&self, thread: u32) -> Option<INodeNo> {
        Some(self.by_thread.get(&thread)?.to_follow.as_ref()?.node)
    }

    pub(crate) fn follow_next(&mut self, thread: u32, due: DueMove) {
        self.of(thread).to_follow = Some(due);
    }

    /// A move would wait in the kernel for the name that the thread is `looking_up`.
    pub(crate) fn take_to_follow(&mut self, thread: u32, looking_up: Option<&Place>) -> Option<DueMove> {
        self.by_thread
            .get_mut(&thread)?
            .to_follow
            .take_if(|due| due.found.as_ref().is_none_or(|found| Some(&found.place) != looking_up))
    }

    pub(crate) fn note_list(&mut self, thread: u32, inode: InodeId, digest: u64) {
        let lists = &mut self.of(thread).lists;
        lists.retain(|(other, _)| *other != inode);
        lists.truncate(LISTS_MAX - 1);
        lists.push_front((inode, digest));
    }

    pub(crate) fn list_given(&self, thread: u32, inode: InodeId) -> Option<u64> {
        Some(self.by_thread.get(&thread)?.lists.iter().find(|(other, _)| *other == inode)?.1)
    }

    pub(crate) fn last_file(&self, thread: u32) -> Option<Lookup> {
        self.by_thread.get(&thread)?.file.clone()
    }

    pub(crate) fn set_risk(&mut self, thread: u32, risk: Option<Risk>) {
        self.of(thread).risk = risk;
    }

    pub(crate) fn risk(&self, thread: u32) -> Option<Risk> {
        self.by_thread.get(&thread)?.risk.clone().filter(|risk| risk.at.elapsed() < ESTALE_REPEAT_MAX)
    }

    /// Whether the thread has just come to this node by a name, and not by `.`, `..` or a descriptor.
    pub(crate) fn has_just_found(&self, thread: u32, node: INodeNo) -> bool {
        let last = self.by_thread.get(&thread).and_then(|history| history.lookups.front());
        last.is_some_and(|lookup| lookup.node == node && lookup.began.elapsed() < ESTALE_REPEAT_MAX)
    }

    /// How long ago the thread's last lookup of this node began, if that is among its latest.
    pub(crate) fn age_of_lookup(&self, thread: u32, node: INodeNo) -> Option<Duration> {
        let found = self.by_thread.get(&thread)?.lookups.iter().find(|lookup| lookup.node == node);
        found.map(|lookup| lookup.began.elapsed())
    }

    /// The name by which the thread has come to this node, if that is among its latest.
    pub(crate) fn way_to(&self, thread: u32, node: INodeNo) -> Option<Place> {
        let history = self.by_thread.get(&thread)?;
        Some(history.lookups.iter().chain(&history.file).find(|lookup| lookup.node == node)?.place.clone())
    }

    /// What the kernel has in hand for a name that this thread is removing or renaming.
    pub(crate) fn found_at(&self, thread: u32, place: &Place) -> Option<Lookup> {
        self.by_thread.get(&thread)?.lookups.iter().find(|lookup| lookup.place == *place).cloned()
    }

    fn of(&mut self, thread: u32) -> &mut ThreadHistory {
        if self.by_thread.len() >= self.prune_at.max(PRUNE_AT_MIN) {
            self.by_thread.retain(|thread, _| !has_ended(*thread));
            self.prune_at = 2 * self.by_thread.len();
        }
        self.by_thread.entry(thread).or_default()
    }
}

/// Age is no evidence, because a thread can wait for any length of time between a rename's two lookups.
fn has_ended(thread: u32) -> bool {
    Pid::from_raw(thread as i32).is_some_and(|thread| test_kill_process(thread) == Err(Errno::SRCH))
}

#[cfg(test)]
mod tests {
    use super::*;

    const THREAD: u32 = 1;

    fn lookup(dir: u64, name: &'static str, node: u64) -> Lookup {
        let place = Place { dir: InodeId(dir), node: INodeNo(dir), name: name.into() };
        Lookup {
            place,
            inode: InodeId(node),
            node: INodeNo(node),
            links: 1,
            began: Instant::now(),
            stand_in: None,
            first: None,
        }
    }

    #[test]
    fn only_a_lookup_with_no_check_before_it_is_for_a_renames_target() {
        let (mut history, target) = (RequestHistory::default(), lookup(3, "b", 8));
        let source = |history: &mut RequestHistory| {
            history.begin_lookup(THREAD, &target.place).source.map(|lookup| lookup.node)
        };
        history.note_getattr(THREAD, INodeNo(3));
        history.note_lookup(THREAD, lookup(3, "a", 6));
        assert_eq!(source(&mut history), Some(INodeNo(6)));
        history.note_lookup(THREAD, target.clone());
        assert_eq!(source(&mut history), Some(INodeNo(6)), "the kernel may ask for the target twice");
        history.note_getattr(THREAD, INodeNo(3));
        assert_eq!(source(&mut history), None);
    }

    #[test]
    fn a_thread_that_lives_is_remembered_however_many_others_come_and_go() {
        let (mut history, thread) = (RequestHistory::default(), std::process::id());
        history.note_lookup(thread, lookup(3, "a", 6));
        // No thread's number is as high as these.
        (1 << 23..).take(10 * PRUNE_AT_MIN).for_each(|other| _ = history.note_getattr(other, INodeNo(3)));
        assert!(history.by_thread.len() <= PRUNE_AT_MIN);
        assert!(history.begin_lookup(thread, &lookup(3, "b", 6).place).source.is_some());
    }
}
