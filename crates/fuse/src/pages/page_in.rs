//! Answers a **page-in**, which is a read for the page cache.

use std::ops::Range;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use fuser::Errno;
use futures::future::{join, pending, select};
use sixfold_fs::ops::{Read, ReadPages};
use sixfold_fs::{Client, Error, HardWait, LogError, Reference};
use sixfold_protocol::reference::Flags;
use sixfold_protocol::timing::OUTAGE_GRACE;
use sixfold_protocol::{IO_BYTES_MAX, InodeId};

use super::lease::{Holder, LeaseUse};
use super::{Pages, State};
use crate::failure::Result;
use crate::kernel::page_bytes;
use crate::mount::Mount;
use crate::ops::Position;
use crate::order::Lock;

/// How often the kernel's size may fail to fit a single page, before the page-in fails.
const MISFITS_MAX: u32 = 200;
/// With pages beyond this offset, a sweep may take longer than the servers usually wait.
const QUICK_SWEEP_BYTES: u64 = 128 << 20;

pub(super) enum Lease {
    Shared(Reference),
    Exclusive(LeaseUse),
}

impl Lease {
    fn needs_lull(&self, insists: bool) -> bool {
        insists && matches!(self, Self::Shared(_))
    }

    fn is_sure(&self) -> bool {
        match self {
            Self::Shared(reference) => reference.is_sure(),
            Self::Exclusive(lease_use) => lease_use.lease.is_sure(),
        }
    }
}

/// Other machines' changes wait while this lives, for as long as the leader allows.
pub(super) struct Lull<'a>(pub(super) &'a Client, pub(super) InodeId);

impl Drop for Lull<'_> {
    fn drop(&mut self) {
        let (client, inode, end) =
            (self.0.clone(), self.1, ReadPages { read: Read(0..0), asks_for_lull: false });
        self.0.spawn(async move { _ = client.apply(inode, end).await });
    }
}

/// Bytes that have been read before the kernel has asked for them. The kernel waits for each of its own reads ahead.
pub(super) struct Ahead {
    /// The epoch in which they were read, and how many write-backs had been saved.
    version: (u64, u64),
    offset: u64,
    data: Bytes,
}

impl State {
    /// A page-in that continues a run of pages reads as much as that run has.
    fn with_read_ahead(&self, bytes: &Range<u64>) -> Range<u64> {
        let run = bytes.start.checked_sub(1).and_then(|last| self.served.get(&last));
        let length =
            run.filter(|_| bytes.end - bytes.start > page_bytes()).map_or(0, |run| bytes.start - run.start);
        bytes.start..bytes.end.max(bytes.start + length.min(IO_BYTES_MAX as u64))
    }

    fn shared_flags(&self) -> Flags {
        let has_many = self.served.overlaps(&(QUICK_SWEEP_BYTES..u64::MAX));
        if has_many { Flags::PAGES | Flags::MANY_PAGES } else { Flags::PAGES }
    }

    fn needs_exclusive(&self) -> bool {
        self.mappers > 0
    }
}

impl Pages {
    /// The kernel locks all that it reads ahead, and asks for it piece by piece. So beyond a full request a sweep may be waiting
    /// for pages of which the mount has yet to hear. The request then fails, and the kernel asks again for the page that it needs.
    async fn give_way_to_sweep(&self, asked: &Range<u64>) -> Result<Bytes> {
        if asked.end - asked.start < IO_BYTES_MAX as u64 {
            return pending().await;
        }
        self.until(|state| state.sweeps > 0 && state.served.overlaps(&(asked.end..u64::MAX))).await;
        Err(Errno::EINTR.into())
    }
}

impl Mount {
    pub(crate) async fn page_in(self: Arc<Self>, from: Position, length: u32, thread: u32) -> Result<Bytes> {
        HardWait::leave_retries_to_task();
        let pages = self.pages_or_new(from.node)?;
        let asked = from.offset
            ..from.offset + u64::from(length).clamp(1, IO_BYTES_MAX as u64).next_multiple_of(page_bytes());
        pages.update(|state| {
            // All threads outside the mount's namespace have the number 0.
            let is_sole = thread != 0 && (!state.is_used || state.sole_user == Some(thread));
            (state.is_used, state.sole_user) = (true, is_sole.then_some(thread));
            state.served.remove(asked.clone());
        });
        let (served, for_cut) = (pin!(self.serve(&pages, &asked)), pin!(self.serve_for_cut(&pages, &asked)));
        let given_way = pin!(pages.give_way_to_sweep(&asked));
        let hurried = pin!(async { select(for_cut, given_way).await.factor_first().0 });
        let answer = Lock::Page.is_held_by(select(served, hurried));
        let began = self.client.now();
        self.page_cache.page_ins.lock().push(began);
        let answer = self.with_locked_pages(from.node, &asked, answer).await.factor_first().0;
        self.page_cache.page_ins.lock().extract_if(.., |other| *other == began).next();
        let mut data = answer?;
        data.truncate(length as usize);
        Ok(data)
    }

    /// For how long any page-in has been waiting.
    pub(crate) fn longest_page_in(&self) -> Duration {
        let oldest = self.page_cache.page_ins.lock().first().copied();
        oldest.map_or(Duration::ZERO, |began| self.client.now() - began)
    }

    /// These pages are dropped again before the notice is confirmed, so they need only not take a store.
    async fn serve_for_cut(self: &Arc<Self>, pages: &Arc<Pages>, asked: &Range<u64>) -> Result<Bytes> {
        loop {
            let data = self.holds_up_cut(pages.node, asked).await.ok_or(Errno::EINTR)?;
            if !data.is_empty() && (pages.look(|state| state.mappers > 0 || state.death.is_some())) {
                return pending().await;
            } else if pages.look(|state| state.sweeps == 0) {
                self.note_served(pages, asked, &data, None);
                return Ok(data);
            }
            pages.until(|state| state.sweeps == 0).await;
        }
    }

    async fn serve(self: &Arc<Self>, pages: &Arc<Pages>, asked: &Range<u64>) -> Result<Bytes> {
        let Pages { inode, node, .. } = **pages;
        let (mut insists, mut misfits, mut was_unsure, mut lull) = (false, 0, false, None);
        let mut has_room = false;
        // The kernel does without what it cannot read ahead, and asks again for the one page that it needs.
        let may_fail = asked.end - asked.start > page_bytes();
        if may_fail && self.client.is_out_of_reach(inode.set()) {
            return Err(Errno::EIO.into());
        }
        let patience = if may_fail { Duration::ZERO } else { OUTAGE_GRACE };
        // An outage is waited out below.
        if let Err(lost @ Error::FileLockLost(_)) =
            self.confirm_page_in(pages.inode, pages.look(State::needs_exclusive), patience).await
        {
            return Err(lost.into());
        }
        self.make_room_for_pages().await;
        loop {
            pages.check_alive()?;
            while !self.may_lend(pages, asked) {
                if may_fail {
                    return Err(Errno::EINTR.into());
                }
                Box::pin(self.drop_writable_pages()).await;
            }
            let spare = self.kernel.keep_spare(node, self.generation(node));
            let (read, has_spare) = join(self.read_leased(pages, asked.clone(), insists), spare).await;
            if !has_spare && self.kernel.is_blind() {
                return Err(Errno::EIO.into());
            }
            let (lease, epoch, data) = match read {
                Ok(read) => read,
                Err(error) if may_fail => return Err(error.into()),
                Err(error) => {
                    self.wait_out(inode, error).await?;
                    continue;
                }
            };
            if !has_room && self.lacks_room(pages, &data) {
                drop(lease);
                Box::pin(self.find_room(pages, asked, !may_fail)).await?;
                has_room = true;
                continue;
            }
            if lease.needs_lull(insists) {
                lull.get_or_insert_with(|| Lull(&self.client, inode));
            }
            insists = true;
            self.end_outage(inode);
            self.meter.note(|usage| usage.read_bytes += data.len() as u64);
            self.keep_clear_of_hole(pages, asked.start, &data).await?;
            self.keep_clear_of_cut(node, asked.start, &data).await?;
            pages.until(|state| state.sweeps == 0).await;
            let is_current = |state: &State| {
                let is_covered = matches!(lease, Lease::Exclusive(_))
                    || !state.needs_exclusive() && state.exclusive.is_none();
                is_covered && state.epoch == epoch && state.sweeps == 0 && state.death.is_none()
            };
            if !pages.look(is_current) {
                continue;
            }
            let fits = self.fit_size(node, asked, &data, matches!(lease, Lease::Shared(_))).await;
            let is_sure = lease.is_sure();
            if !pages.look(is_current)
                || !self.may_lend(pages, asked)
                || !is_sure && !std::mem::replace(&mut was_unsure, true)
            {
                continue;
            } else if !fits {
                // A caller that could still set the size may be waiting for these pages.
                misfits += 1;
                if misfits >= MISFITS_MAX || may_fail {
                    return Err(Errno::EINTR.into());
                }
                continue;
            }
            let shared = if let Lease::Shared(reference) = lease { Some(reference) } else { None };
            self.note_served(pages, asked, &data, shared);
            if !is_sure {
                // The link is so slow that no shared lease outlasts its own answer. The pages serve only this call.
                let this = self.clone();
                self.client.spawn(async move { this.recall_shared_pages(node).await });
            }
            return Ok(data);
        }
    }

    /// Reads under a lease. A read that `insists` keeps changes back. Also gives the epoch in which it began.
    pub(super) async fn read_leased(
        self: &Arc<Self>,
        pages: &Arc<Pages>,
        bytes: Range<u64>,
        insists: bool,
    ) -> sixfold_fs::Result<(Lease, u64, Bytes)> {
        pages.update(|state| state.ahead.take_if(|_| state.shared.as_ref().is_some_and(|it| !it.is_sure())));
        let lease = self.lease_for_page_in(pages).await?;
        let must_queue = insists || pages.look(|state| state.changes > 0);
        Lock::Turn.is_awaited();
        let _turn =
            if must_queue { Some((pages.turn.write().await, pages.page_read.write().await)) } else { None };
        Lock::PageRead.is_held_by(self.read_in_turn(pages, lease, bytes, insists)).await
    }

    async fn read_in_turn(
        &self,
        pages: &Pages,
        lease: Lease,
        bytes: Range<u64>,
        insists: bool,
    ) -> sixfold_fs::Result<(Lease, u64, Bytes)> {
        let epoch = pages.look(|state| state.epoch);
        pages.await_early_answers().await?;
        let asks_for_lull = lease.needs_lull(insists);
        let (version, wanted) = pages.look(|state| ((epoch, state.saved), state.with_read_ahead(&bytes)));
        let is_fit = |ahead: &Ahead| {
            (ahead.version, ahead.offset) == (pages.look(|state| (state.epoch, state.arrived)), bytes.start)
                && ahead.offset + ahead.data.len() as u64 >= bytes.end
        };
        let ahead = pages.update(|state| state.ahead.take()).filter(is_fit);
        let read = ReadPages { read: Read(wanted), asks_for_lull };
        let mut data = match (ahead, &lease) {
            (Some(ahead), _) => ahead.data,
            (None, Lease::Shared(_)) => self.client.apply(pages.inode, read).await?,
            (None, Lease::Exclusive(lease_use)) => match lease_use.lease.apply(read).await {
                Err(Error::FileLockLost(inode)) => {
                    // This also wakes the keeper of the lease, and the next try takes another.
                    pages.update(|state| state.epoch += 1);
                    return Err(LogError::Stalled(inode).into());
                }
                data => data?,
            },
        };
        self.confirm_page_in(pages.inode, matches!(lease, Lease::Exclusive(_)), Duration::ZERO).await?;
        if matches!(lease, Lease::Exclusive(_)) && !self.client.may_start_changes() {
            // The next try waits for the file locks, and keeps no lease from other machines meanwhile.
            return Err(LogError::Stalled(pages.inode).into());
        }
        if data.len() as u64 > bytes.end - bytes.start {
            let data = data.split_off((bytes.end - bytes.start) as usize);
            pages.update(|state| state.ahead = Some(Ahead { version, offset: bytes.end, data }));
        }
        Ok((lease, epoch, data))
    }

    async fn lease_for_page_in(self: &Arc<Self>, pages: &Arc<Pages>) -> sixfold_fs::Result<Lease> {
        // A page-in does not say whether it is for a store, so even a load waits while the set can only be read.
        if pages.look(State::needs_exclusive) {
            self.client.confirm_locks(pages.inode).await?;
            return self.hold_or_take(pages, Holder::PageIn).await.map(Lease::Exclusive);
        }
        if let Some(lease_use) = self.hold(pages, Holder::PageIn).await? {
            return Ok(Lease::Exclusive(lease_use));
        }
        let reference = self.client.refer(pages.inode, pages.look(State::shared_flags));
        reference.stand().await?;
        Ok(Lease::Shared(reference))
    }

    /// Must come just before the answer.
    fn note_served(
        self: &Arc<Self>,
        pages: &Arc<Pages>,
        asked: &Range<u64>,
        data: &Bytes,
        shared: Option<Reference>,
    ) {
        let end = asked.start + data.len() as u64;
        let now = self.client.now();
        // The cut may yet meet another page-in, which must not have to wait for the lease.
        if pages.look(|state| state.lease_uses > 0 && !state.has_leased_edit())
            && self.is_cutting(pages.node)
            && let Some(lease_use) = pages.hold(Holder::Call)
        {
            let (this, node) = (self.clone(), pages.node);
            self.client.spawn(async move {
                this.await_cut(node).await;
                drop(lease_use);
            });
        }
        if pages.look(|state| state.mappers > 0) {
            self.page_cache.mapped.lock().insert(pages.node);
        }
        if shared.is_some() && pages.look(|state| state.shared.is_none()) {
            self.client.spawn(self.clone().recall_passed_lease(pages.node));
        }
        drop(pages.update(|state| {
            if end < asked.end {
                state.tail = Some(state.tail.map_or(end, |tail| tail.min(end)));
            }
            state.served.insert(asked.clone());
            state.served_at = now;
            if state.mappers > 0 {
                state.room.note_served(data);
            }
            shared.and_then(|shared| state.shared.replace(shared))
        }));
    }
}
