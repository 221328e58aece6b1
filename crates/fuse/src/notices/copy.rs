//! The newest attributes that the mount knows for a node, and what the kernel's copy should be.

use std::ops::Range;
use std::time::{Duration, Instant};

use futures::channel::oneshot;
use sixfold_fs::Reference;
use sixfold_fs::identity::Permissions;
use sixfold_fs::inode::{Attrs, Kind};
use sixfold_fs::ops::Phase;
use sixfold_protocol::reference::Flags;
use sixfold_protocol::{InodeId, WallTime};

use super::cuts::CutLease;
use super::gaps::Lag;
use super::holds::Hold;
use super::permissions::ToldPermissions;
use super::size::Size;
use super::turns::KnownTurn;
use crate::pages::CutPage;

/// For how long after its answer a caller of `stat` is taken to be waiting for a processor.
pub(super) const CALLER_DELAY_MAX: Duration = Duration::from_secs(60);

pub(crate) struct NodeCopy {
    pub(super) attrs: Attrs,
    /// The size in `attrs` was true at some moment since then.
    as_of: Instant,
    /// When this machine's last change was answered.
    changed_at: Option<Instant>,
    /// When the mount last learned of a truncation.
    cut_at: Option<Instant>,
    noticed_at: Option<Instant>,
    /// The log entry of the last notice.
    pub(super) noticed_seq: u64,
    /// When the last [second read](super::second_reads) began, and how far the writes reach that were answered since. Any
    /// other change of this machine's ends this.
    pub(super) second_read: Option<(Instant, u64)>,
    /// The most that a `stat` has lately been told, and when.
    shown: (u64, Instant),
    /// The mtime with which this machine has last left the file empty.
    pub(super) left_empty_at: Option<WallTime>,

    pub(super) permissions: ToldPermissions,
    pub(super) size: Size,
    /// A size that the kernel is to be raised to once, although that is beyond the goal.
    pub(super) excess: Option<u64>,
    pub(super) has_barrier: bool,
    /// How many [calls](super::locked_calls) have the inode's lock, and may be waiting for the leader.
    pub(super) locked_calls: u32,
    /// How many files that have been opened can have page-ins, and how many of those have `O_RDWR` and so need the exclusive lease.
    pub(super) page_users: u32,
    pub(super) mappers: u32,
    /// There has been a page-in since the file got the first of them.
    pub(super) is_paged: bool,
    pub(super) cut_lease: CutLease,
    /// A page has been served that a cut is about to zero.
    pub(super) has_cut_page: bool,
    /// How many page-ins are waiting for the size, and how many of them hold the exclusive lease.
    pub(super) page_ins: u32,
    pub(super) exclusive_page_ins: u32,
    /// The pages of each unanswered page-in. They are locked, and may be waiting for a notice.
    pub(super) locked_pages: Vec<Range<u64>>,
    pub(super) page_ins_answered: u64,
    pub(super) cut_page: Option<CutPage>,
    pub(super) waiters: Vec<oneshot::Sender<()>>,

    pub(super) opens: Opens,
    /// For a file's growth, or for the attributes of a directory or a special file.
    pub(super) reference: Option<Reference>,
    /// This copy has had every size for as long as the client gives the same number.
    pub(super) has_sizes_since: Option<u64>,
    /// How many notices the leader is waiting for.
    pub(super) heeding: u32,
    /// For how many of those, and for how many gaps, the cached pages have yet to be dropped. No raise may come before that.
    pub(super) recalls: u32,
    pub(super) lag: Lag,
    /// The revision of the contents that is running as a program here.
    pub(super) running: Option<u32>,
    /// An append has come, perhaps through a file that was not opened for that.
    pub(super) has_appended: bool,
    /// When the kernel's size may last have been old because of a gap.
    pub(super) unfollowed_at: Option<Instant>,
    pub(super) turn: KnownTurn,
    pub(super) hold: Hold,
}

/// How many open files a node has, and how many of them read, write at an offset, append or run.
#[derive(Clone, Copy, Default)]
pub(super) struct Opens {
    pub(super) all: i32,
    pub(super) readers: i32,
    pub(super) writers: i32,
    pub(super) appenders: i32,
    pub(super) runners: i32,
    /// This machine has made the file longer since the last `close`.
    pub(super) have_extended: bool,
}

impl NodeCopy {
    pub(crate) fn is_open(&self) -> bool {
        self.opens.all > 0
    }

    pub(super) fn new(inode: InodeId, attrs: Attrs, as_of: Instant) -> Self {
        Self {
            attrs,
            as_of,
            changed_at: None,
            cut_at: None,
            noticed_at: None,
            noticed_seq: 0,
            second_read: None,
            shown: (0, as_of),
            left_empty_at: None,
            permissions: ToldPermissions::new(Permissions::of(inode, &attrs)),
            size: Size::new(attrs.size),
            excess: None,
            has_barrier: false,
            locked_calls: 0,
            page_users: 0,
            mappers: 0,
            is_paged: false,
            cut_lease: CutLease::None,
            has_cut_page: false,
            page_ins: 0,
            exclusive_page_ins: 0,
            cut_page: None,
            page_ins_answered: 0,
            locked_pages: Vec::new(),
            waiters: Vec::new(),
            opens: Opens::default(),
            reference: None,
            has_sizes_since: None,
            heeding: 0,
            recalls: 0,
            lag: Lag::default(),
            running: None,
            has_appended: false,
            unfollowed_at: None,
            turn: KnownTurn::new(attrs.turn),
            hold: Hold::default(),
        }
    }

    pub(crate) fn generation(&self) -> u32 {
        self.attrs.generation
    }

    /// For a directory whose attributes and place can no longer change.
    pub(crate) fn stop_following(&mut self) -> Option<Reference> {
        self.reference.take()
    }

    /// The size that the kernel should have.
    pub(super) fn goal(&self) -> u64 {
        self.attrs.size
    }

    /// Takes what a read that `began` then has found, as far as nothing newer is known.
    ///
    /// A size falls only to one that was read after every finished call had begun. A caller of `stat` may
    /// wake late, and Linux 7.3 shows it no more than the kernel's size while another thread extends the file.
    pub(super) fn learn(&mut self, attrs: &Attrs, began: Instant) {
        self.turn.learn(attrs.turn);
        let size = self.attrs.size;
        let is_newer = began >= self.as_of && Some(began) > self.changed_at;
        let has_grown = attrs.size > size && (Some(began) > self.cut_at || self.opens.all == 0);
        if !self.is_noticed_since(began) {
            self.attrs = Attrs { size, ..*attrs };
        }
        if is_newer || has_grown {
            self.set_size(attrs.size, began);
        } else if let Some((_, end)) = self.second_read.filter(|(at, _)| *at == began && began >= self.as_of)
        {
            self.set_size(attrs.size.max(end), began);
        }
    }

    /// The same for a read of only the permissions.
    pub(super) fn learn_permissions(&mut self, &Attrs { mode, uid, gid, .. }: &Attrs, began: Instant) {
        if !self.is_noticed_since(began) {
            self.attrs = Attrs { mode, uid, gid, ..self.attrs };
        }
    }

    /// Nobody is shown anything newer until a notice has been heeded, unless it is [late](super::second_reads).
    pub(super) fn learn_from_notice(&mut self, attrs: &Attrs, concerns: Flags, seq: u64) {
        let now = Instant::now();
        self.turn.learn(attrs.turn);
        self.set_size(attrs.size, now);
        (self.attrs, self.noticed_at, self.noticed_seq) = (*attrs, Some(now), seq);
        (self.heeding, self.recalls) = (self.heeding + 1, self.recalls + 1);
        if concerns.contains(Flags::ATTRIBUTES) {
            self.cut_at = Some(now);
        }
        if concerns.contains(Flags::SIZE) && attrs.kind == Kind::File {
            self.size.doubt_writers(self.goal());
        }
    }

    /// Ends a notice if nothing uses the kernel's size. The next `open` then raises that once.
    pub(super) fn heed_if_closed(&mut self) -> bool {
        let is_closed = self.opens.all == 0 && self.waiters.is_empty() && !self.size.is_cutting();
        if is_closed {
            (self.heeding, self.recalls) = (self.heeding.saturating_sub(1), self.recalls.saturating_sub(1));
        }
        is_closed
    }

    /// Takes the answer to a change of this machine's. Returns false if what it has learned meanwhile may be
    /// either newer or older.
    pub(super) fn learn_from_change(&mut self, attrs: &Attrs, began: Instant) -> bool {
        let is_newest = began >= self.as_of && Some(began) > self.changed_at;
        if is_newest {
            self.learn(attrs, began);
        }
        (self.changed_at, self.second_read) = (Some(Instant::now()), None);
        is_newest
    }

    /// The same for a write whose bytes stop at `end`.
    pub(super) fn learn_from_write(&mut self, end: u64, began: Instant) -> bool {
        let is_uncut = end <= self.attrs.size || Some(began) > self.cut_at;
        if is_uncut && end > self.attrs.size {
            self.set_size(end, self.as_of);
        }
        self.changed_at = Some(Instant::now());
        self.second_read = self.second_read.map(|(at, furthest)| (at, furthest.max(end)));
        is_uncut
    }

    /// A kernel takes no smaller size while it is waiting for a truncation of its own.
    pub(super) fn was_too_large_within(&self, time: Duration) -> bool {
        self.size.most > self.goal() || self.noticed_at.min(self.cut_at).is_some_and(|at| at.elapsed() < time)
    }

    pub(super) fn heeds_cut_in_turn(&self) -> bool {
        self.turn.id.phase() == Phase::Cutting && self.heeding > 0 && self.cut_at >= self.noticed_at
    }

    pub(super) fn is_noticed_since(&self, began: Instant) -> bool {
        self.noticed_at >= Some(began)
    }

    pub(super) fn note_shown(&mut self, size: u64) {
        if size >= self.shown() {
            self.shown = (size, Instant::now());
        }
    }

    /// The most that a caller of `stat` which may not have woken was told.
    pub(super) fn shown(&self) -> u64 {
        if self.shown.1.elapsed() < CALLER_DELAY_MAX { self.shown.0 } else { 0 }
    }

    fn set_size(&mut self, size: u64, as_of: Instant) {
        if size < self.attrs.size {
            self.cut_at = Some(Instant::now());
        }
        (self.attrs.size, self.as_of, self.size.failures) = (size, self.as_of.max(as_of), 0);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A new leader's notice concerns every flag, and nothing can raise a directory's size.
    #[test]
    fn a_repeated_notice_puts_only_a_files_size_in_doubt() {
        let is_doubted = [Kind::File, Kind::Directory].map(|kind| {
            let attrs = Attrs { size: 4096, ..Attrs::new(kind, 0o755, WallTime(0)) };
            let mut copy = NodeCopy::new(InodeId::ROOT, attrs, Instant::now());
            copy.learn_from_notice(&attrs, Flags::OF_ENTRIES, 1);
            !copy.size.is(attrs.size)
        });
        assert_eq!(is_doubted, [true, false]);
    }
}
