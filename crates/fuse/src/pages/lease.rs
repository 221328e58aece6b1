//! Takes a node's exclusive lease, and gives it back once the pages are gone and their stores are saved.

use std::ops::Range;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use fuser::INodeNo;
use futures::channel::oneshot;
use futures::future::{Either, join, select};
use sixfold_fs::ops::Read;
use sixfold_fs::{Error, HardWait, LogError, PageLease};
use sixfold_protocol::Instant;
use sixfold_protocol::timing::PING_GAP_MAX;

use super::{Pages, State};
use crate::failure::Result;
use crate::mount::Mount;
use crate::order::Lock;

/// A call that a recall may be waiting for gives that recall this long to show that it is not.
const GOES_FIRST_AFTER: Duration = Duration::from_millis(5);
/// A machine that takes the lease again keeps it for the time of so many commits, within a limit. Otherwise machines
/// that take turns would spend all their time handing it over.
const COMMITS_PER_TURN: u32 = 4;
const TURN_MAX: Duration = Duration::from_millis(20);
const RECALLS_EVERY: Range<Duration> = Duration::from_millis(50)..Duration::from_secs(30);

impl State {
    fn lease_lacks_seal(&self) -> bool {
        self.exclusive.as_ref().is_some_and(|lease| lease.seal() != self.seal)
    }
}

/// While this lives, the lease is not given back. If that is lost, the same goes for the node's next lease.
pub(crate) struct LeaseUse {
    pages: Arc<Pages>,
    pub(super) lease: Arc<PageLease>,
    holder: Holder,
}

#[derive(Clone, Copy, PartialEq)]
pub(super) enum Holder {
    PageIn,
    /// A call that has the kernel's lock on the node, or that is cutting its pages.
    Call,
}

impl Holder {
    /// Whether a recall may be waiting for it. A call that holds the lease may be waiting for a page. And while a
    /// truncation is unanswered, the kernel writes nothing back (`fuse_set_nowrite`), nor takes a size.
    fn may_hold_up_recall(self, state: &State) -> bool {
        match self {
            Self::PageIn => state.holding_calls > 0 && state.changes == 0,
            Self::Call => state.lease_uses > 0 || !state.served.is_empty(),
        }
    }
}

impl Pages {
    pub(super) fn hold(self: &Arc<Self>, holder: Holder) -> Option<LeaseUse> {
        self.update(|state| {
            let lease = state.exclusive.clone()?;
            state.lease_uses += 1;
            state.holding_calls += u32::from(holder == Holder::Call);
            Some(LeaseUse { pages: self.clone(), lease, holder })
        })
    }
}

impl Drop for LeaseUse {
    fn drop(&mut self) {
        self.pages.update(|state| {
            state.lease_uses -= 1;
            state.holding_calls -= u32::from(self.holder == Holder::Call);
        });
    }
}

impl Mount {
    /// For shared memory that its programs never sync, and that they rebuild when they find the byte at `seal` zero.
    /// Any loss of the node's stores then zeroes it. This must come before a program is told that it has the lock.
    pub(crate) async fn seal_pages(self: &Arc<Self>, node: INodeNo, seal: u64) -> Result<()> {
        let pages = self.pages_or_new(node)?;
        pages.update(|state| state.seal = Some(seal));
        drop(pages.taking.lock().await);
        pages.until(|state| !state.lease_lacks_seal()).await;
        Ok(())
    }

    /// Must come before a file lock can lapse, since it may guard any mapping. Each store then needs another page-in.
    pub(crate) fn stop_stores(&self) {
        let mapped = self.page_cache.mapped.lock().clone();
        for pages in mapped.into_iter().filter_map(|node| self.pages(node)) {
            let cannot_save = !self.client.is_writable(pages.inode.set());
            pages.update(|state| {
                if state.exclusive.is_some() {
                    (state.is_recalled, state.is_doubted) = (true, state.is_doubted || cannot_save);
                }
            });
        }
    }

    pub(crate) fn is_sealed(&self, node: INodeNo) -> bool {
        let has_seal = |state: &State| state.exclusive.as_ref().is_some_and(|lease| lease.seal().is_some());
        self.pages(node).is_some_and(|pages| pages.look(has_seal))
    }

    /// Whether a call holds the lease, so that no page-in has to wait for another machine.
    pub(crate) fn is_lease_held(&self, node: INodeNo) -> bool {
        self.pages(node).is_some_and(|pages| pages.look(|state| state.holding_calls > 0))
    }

    /// Holds the lease if the node has one. One that has been recalled is given back first, where that can be.
    pub(super) async fn hold(
        &self,
        pages: &Arc<Pages>,
        holder: Holder,
    ) -> sixfold_fs::Result<Option<LeaseUse>> {
        let may_go = |state: &State| !state.is_recalled || holder.may_hold_up_recall(state);
        while pages.look(|state| state.is_recalled) {
            pages.until(|state| may_go(state) || state.overdue().is_some()).await;
            // The recall lasts until its stores are saved, however long that takes.
            pages.look(|state| state.overdue().cloned()).map_or(Ok(()), Err)?;
            select(pin!(pages.until(|state| !state.is_recalled)), pin!(self.client.sleep(GOES_FIRST_AFTER)))
                .await;
            if pages.look(may_go) {
                break;
            }
        }
        Ok(pages.hold(holder))
    }

    pub(super) async fn hold_or_take(
        self: &Arc<Self>,
        pages: &Arc<Pages>,
        holder: Holder,
    ) -> sixfold_fs::Result<LeaseUse> {
        Lock::Lease.is_awaited();
        let inode = pages.inode;
        loop {
            if let Some(lease_use) = self.hold(pages, holder).await? {
                return Ok(lease_use);
            }
            let taking = pages.taking.clone().lock_owned().await;
            if pages.look(|state| state.exclusive.is_none()) {
                // This runs to its end, even if the caller gives up.
                let (this, pages, (report, taken)) = (self.clone(), pages.clone(), oneshot::channel());
                self.client.spawn(async move {
                    let taken = Lock::Lease.is_held_by(this.take_lease(&pages)).await;
                    _ = report.send(taken.map(|()| pages.hold(holder)));
                    drop(taking);
                });
                match taken.await.unwrap_or(Ok(None)) {
                    Ok(Some(lease_use)) => return Ok(lease_use),
                    Ok(None) => {}
                    Err(full @ Error::Log(LogError::Full(_))) => return Err(full),
                    Err(error) if holder == Holder::Call && HardWait::goes_on() => {
                        self.wait_out(inode, error).await?
                    }
                    Err(error) => return Err(error),
                }
            }
        }
    }

    async fn take_lease(self: &Arc<Self>, pages: &Arc<Pages>) -> sixfold_fs::Result<()> {
        let seal = pages.look(|state| state.seal);
        let lease = Arc::new(self.client.take_page_lease(pages.inode, seal).await?);
        // Pages pass from a shared lease to this one only if no notice can have been missed.
        if pages.look(|state| state.shared.as_ref().is_some_and(|shared| !shared.is_sure())) {
            self.recall_shared_pages(pages.node).await;
        }
        drop(pages.update(|state| {
            (state.exclusive, state.epoch) = (Some(lease.clone()), state.epoch + 1);
            state.shared.take()
        }));
        self.page_cache.leases.lock().insert(pages.node, lease.clone());
        if self.page_cache.leases.lock().len() == 1 {
            self.put_keeper_off();
        }
        self.client.spawn(self.clone().keep_lease(pages.clone(), lease));
        Ok(())
    }

    /// If the mount stops running, its keeper drops the pages under exclusive leases before any of those can lapse.
    pub(crate) async fn put_keeper_off_for_ever(self: Arc<Self>) {
        loop {
            self.client.sleep(PING_GAP_MAX / 2).await;
            self.put_keeper_off();
        }
    }

    /// The keeper drops no page that the mount would keep. A pong may have lengthened a lease since this last ran.
    /// But it is not put off while pages are left under a lease in doubt, since only it can halt their programs.
    fn put_keeper_off(&self) {
        let leases = self.page_cache.leases.lock().clone();
        let doubts = leases.iter().map(|(node, lease)| match lease.sure_until() {
            doubt if self.may_have_pages(*node) => doubt,
            doubt => doubt.max(self.client.now()),
        });
        let until = doubts.min().map_or(Instant(u64::MAX), |doubt| doubt + PING_GAP_MAX);
        self.kernel.keep_exclusive_pages_until(until);
    }

    async fn keep_lease(self: Arc<Self>, pages: Arc<Pages>, lease: Arc<PageLease>) {
        let is_idle = |state: &State| state.lease_uses == 0 && (state.mappers == 0 || !state.is_used);
        select(
            pin!(pages.until(|state| is_idle(state)
                || state.is_recalled
                || state.death.is_some()
                || state.lease_lacks_seal())),
            pin!(join(lease.recalled(), self.client.sleep(pages.look(|state| state.turn)))),
        )
        .await;
        pages.update(|state| state.is_recalled = true);
        {
            let mut emptied = pin!(self.empty(&pages, &lease));
            if let Either::Left(_) = select(pin!(lease.doubted()), &mut emptied).await {
                pages.update(|state| state.is_doubted = true);
                join(self.sweep_outdated(&pages), emptied).await;
            }
        }
        self.page_cache.leases.lock().remove(&pages.node);
        pages.until(|state| state.saved == state.arrived).await;
        pages.update(|state| {
            assert!(state.lease_uses == 0 || lease.is_lost(), "a use has outlasted its lease");
            (state.exclusive, state.is_recalled, state.is_doubted) = (None, false, false);
            (state.leases_ending, state.epoch) = (state.leases_ending + 1, state.epoch + 1);
        });
        // A page-in may ask for the next lease meanwhile. That request waits at the leader, behind those of others.
        let began = self.client.now();
        if pages.check_alive().is_ok() {
            lease.give_back().await
        } else {
            lease.abandon().await
        }
        let turn = TURN_MAX.min((self.client.now() - began) * COMMITS_PER_TURN);
        pages.update(|state| (state.turn, state.leases_ending) = (turn, state.leases_ending - 1));
        let node = pages.node;
        drop(pages);
        self.forget_idle_pages(node);
    }

    /// Shared pages may have been read past a silent machine's lease in an outage. That machine would never send them a notice,
    /// so this recalls its lease as soon as the set can write.
    pub(super) async fn recall_passed_lease(self: Arc<Self>, node: INodeNo) {
        let (inode, mut pause) = (self.nodes.inode(node), RECALLS_EVERY.start);
        let has_shared = || self.pages(node).is_some_and(|pages| pages.look(|state| state.shared.is_some()));
        while has_shared() && !self.client.stat(inode).await.is_ok_and(|attrs| !attrs.is_leased) {
            // A read-only credential passes a lapsed lease for ever.
            let has_asked =
                self.client.is_writable(inode.set()) && self.client.apply(inode, Read(0..0)).await.is_ok();
            pause = if has_asked { RECALLS_EVERY.end.min(2 * pause) } else { RECALLS_EVERY.start };
            self.client.sleep(pause).await;
        }
    }

    /// Sweeps until nothing needs a lease that has been recalled.
    async fn empty(self: &Arc<Self>, pages: &Pages, lease: &PageLease) {
        loop {
            self.sweep_all(pages).await;
            // A call that holds a lost lease may be waiting for a page-in, which needs the next lease.
            pages.until(|state| state.lease_uses == 0 || lease.is_lost() || !state.served.is_empty()).await;
            if pages.look(|state| state.served.is_empty() && state.tail.is_none()) {
                return;
            }
        }
    }
}
