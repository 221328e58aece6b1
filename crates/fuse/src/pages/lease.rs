//! Takes a node's exclusive lease, and gives it back once the pages are gone and their stores are saved.

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use fuser::INodeNo;
use futures::channel::oneshot;
use futures::future::{join, select};
use sixfold_fs::{Error, HardWait, PageLease};

use super::{Pages, State};
use crate::failure::Result;
use crate::mount::Mount;

/// A call that a recall may be waiting for gives that recall this long to show that it is not.
const GOES_FIRST_AFTER: Duration = Duration::from_millis(5);
/// A machine that takes the lease again keeps it for the time of so many commits, within a limit. Otherwise machines
/// that take turns would spend all their time handing it over.
const COMMITS_PER_TURN: u32 = 4;
const TURN_MAX: Duration = Duration::from_millis(20);
/// How often a lease that its set has refused is asked for again.
const ASKS_AGAIN_AFTER: Duration = Duration::from_millis(500);

/// For shared memory that its programs never sync, and that they rebuild when they find a certain byte zero.
#[derive(Clone, Copy)]
pub(crate) struct Seal {
    /// The offset of that byte.
    pub(crate) at: u64,
    /// The stores that matter are made under a file lock on this byte.
    pub(crate) lock_at: u64,
}

impl State {
    fn lease_lacks_seal(&self) -> bool {
        self.exclusive.as_ref().is_some_and(|lease| lease.seal() != self.seal.map(|seal| seal.at))
    }
}

/// While this lives, the lease is not given back. If that is lost, the same goes for the node's next lease.
pub(crate) struct Hold {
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
            Self::Call => state.holds > 0 || !state.served.is_empty(),
        }
    }
}

impl Pages {
    pub(super) fn hold(self: &Arc<Self>, holder: Holder) -> Option<Hold> {
        self.update(|state| {
            let lease = state.exclusive.clone()?;
            state.holds += 1;
            state.holding_calls += u32::from(holder == Holder::Call);
            Some(Hold { pages: self.clone(), lease, holder })
        })
    }
}

impl Drop for Hold {
    fn drop(&mut self) {
        self.pages.update(|state| {
            state.holds -= 1;
            state.holding_calls -= u32::from(self.holder == Holder::Call);
        });
    }
}

impl Mount {
    /// Keeps other machines from reading or changing a file, for a call that has the kernel's lock on its node.
    pub(crate) async fn hold_page_lease(self: &Arc<Self>, node: INodeNo) -> Result<Hold> {
        Ok(self.hold_or_take(&self.pages_or_new(node)?, Holder::Call).await?)
    }

    /// Has any loss of a node's stores break the seal. This must come before a program is told that it has the lock.
    pub(crate) async fn seal_pages(self: &Arc<Self>, node: INodeNo, seal: Seal) -> Result<()> {
        let pages = self.pages_or_new(node)?;
        pages.update(|state| state.seal = Some(seal));
        drop(pages.taking.lock().await);
        pages.until(|state| !state.lease_lacks_seal()).await;
        if pages.look(|state| state.is_refused) {
            self.hold_or_take(&pages, Holder::PageIn).await?;
        }
        Ok(())
    }

    pub(crate) fn is_sealed(&self, node: INodeNo) -> bool {
        let has_seal = |state: &State| state.exclusive.as_ref().is_some_and(|lease| lease.seal().is_some());
        self.pages(node).is_some_and(|pages| pages.look(has_seal))
    }

    /// Whether a shared lease, which has no seal, may stand in for the exclusive one.
    pub(super) fn may_do_without_lease(&self, pages: &Pages) -> bool {
        pages
            .look(|state| state.seal)
            .is_none_or(|it| !self.client.holds_file_lock_at(pages.inode, it.lock_at))
    }

    /// Whether a call holds the lease, so that no page-in has to wait for another machine.
    pub(crate) fn is_lease_held(&self, node: INodeNo) -> bool {
        self.pages(node).is_some_and(|pages| pages.look(|state| state.holding_calls > 0))
    }

    /// Holds the lease if the node has one. One that has been recalled is given back first, where that can be.
    pub(super) async fn hold(&self, pages: &Arc<Pages>, holder: Holder) -> Option<Hold> {
        let may_go = |state: &State| !state.is_recalled || holder.may_hold_up_recall(state);
        while pages.look(|state| state.is_recalled) {
            pages.until(may_go).await;
            select(pin!(pages.until(|state| !state.is_recalled)), pin!(self.client.sleep(GOES_FIRST_AFTER)))
                .await;
            if pages.look(may_go) {
                break;
            }
        }
        pages.hold(holder)
    }

    pub(super) async fn hold_or_take(
        self: &Arc<Self>,
        pages: &Arc<Pages>,
        holder: Holder,
    ) -> sixfold_fs::Result<Hold> {
        let inode = pages.inode;
        loop {
            if let Some(hold) = self.hold(pages, holder).await {
                return Ok(hold);
            }
            let taking = pages.taking.clone().lock_owned().await;
            if pages.look(|state| state.exclusive.is_none()) {
                // This runs to its end, even if the caller gives up.
                let (this, pages, (report, taken)) = (self.clone(), pages.clone(), oneshot::channel());
                self.client.spawn(async move {
                    _ = report.send(this.take_lease(&pages).await.map(|()| pages.hold(holder)));
                    drop(taking);
                });
                match taken.await.unwrap_or(Ok(None)) {
                    Ok(Some(hold)) => return Ok(hold),
                    Ok(None) => {}
                    Err(error) if holder == Holder::Call && HardWait::goes_on() => {
                        self.wait_out(inode, error).await?
                    }
                    Err(error) => return Err(error),
                }
            }
        }
    }

    async fn take_lease(self: &Arc<Self>, pages: &Arc<Pages>) -> sixfold_fs::Result<()> {
        let seal = pages.look(|state| state.seal.map(|seal| seal.at));
        let lease = Arc::new(self.client.take_page_lease(pages.inode, seal).await?);
        // Pages pass from a shared lease to this one only if no notice can have been missed.
        if pages.look(|state| state.shared.as_ref().is_some_and(|shared| !shared.is_sure())) {
            self.recall_shared_pages(pages.node).await;
        }
        // Stores that were made meanwhile count only if nothing else has changed the file.
        if pages.look(|state| state.is_refused) {
            let ctime = self.client.stat(pages.inode).await?.ctime;
            if pages.update(|state| state.unleased_since.take()) != Some(ctime) {
                self.recall_shared_pages(pages.node).await;
                if pages.look(|state| state.saved < state.arrived) {
                    self.lose_stores(pages, &Error::FileLockLost(pages.inode));
                }
            }
        }
        drop(pages.update(|state| {
            (state.exclusive, state.is_refused, state.epoch) = (Some(lease.clone()), false, state.epoch + 1);
            state.shared.take()
        }));
        self.client.spawn(self.clone().keep_lease(pages.clone(), lease));
        Ok(())
    }

    async fn keep_lease(self: Arc<Self>, pages: Arc<Pages>, lease: Arc<PageLease>) {
        let is_idle = |state: &State| state.holds == 0 && (state.mappers == 0 || !state.is_used);
        select(
            pin!(pages.until(|state| is_idle(state) || state.death.is_some() || state.lease_lacks_seal())),
            pin!(join(lease.recalled(), self.client.sleep(pages.look(|state| state.turn)))),
        )
        .await;
        pages.update(|state| state.is_recalled = true);
        if !lease.is_sure() {
            self.sweep_outdated(&pages).await;
        }
        loop {
            self.sweep_all(&pages).await;
            self.note_pages_gone(pages.inode, pages.node);
            // A call that holds a lost lease may be waiting for a page-in, which needs the next lease.
            pages.until(|state| state.holds == 0 || lease.is_lost() || !state.served.is_empty()).await;
            if pages.look(|state| state.served.is_empty() && state.tail.is_none()) {
                break;
            }
        }
        pages.until(|state| state.saved == state.arrived).await;
        pages.update(|state| {
            assert!(state.holds == 0 || lease.is_lost(), "a hold has outlasted its lease");
            (state.exclusive, state.is_recalled) = (None, false);
        });
        // A page-in may ask for the next lease meanwhile. That request waits at the leader, behind those of others.
        let began = self.client.now();
        if pages.check_alive().is_ok() {
            lease.give_back().await
        } else {
            lease.abandon().await
        }
        let turn = TURN_MAX.min((self.client.now() - began) * COMMITS_PER_TURN);
        pages.update(|state| state.turn = turn);
        let node = pages.node;
        drop(pages);
        self.forget_idle_pages(node);
    }

    /// Lets a shared lease stand in, so that a set that can only be read still serves its pages.
    pub(super) fn note_refusal(self: &Arc<Self>, pages: &Arc<Pages>) {
        if pages.update(|state| std::mem::replace(&mut state.is_refused, true)) {
            return;
        }
        let (this, pages) = (self.clone(), pages.clone());
        self.client.spawn(async move {
            let is_needed = |state: &State| state.mappers > 0 || state.saved < state.arrived;
            while pages.look(is_needed) && this.hold_or_take(&pages, Holder::PageIn).await.is_err() {
                this.client.sleep(ASKS_AGAIN_AFTER).await;
            }
            pages.update(|state| state.is_refused = false);
        });
    }
}
