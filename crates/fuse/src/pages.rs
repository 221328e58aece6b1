//! Cached pages are leased. docs/design/pages.md has the rules, and the reasons for them.
//!
//! Mappings, running programs, `sendfile` and `splice` use the kernel's page cache, which asks nothing about a page
//! that it has, and reports no store. So a page is served only under a lease on its file, and is dropped before that
//! lease ends. The lease is exclusive if a program could store into the page.
//!
//! Nothing waits in a circle, because every wait keeps to [one order](crate::order).

mod buffers;
mod changes;
mod cut_lease;
mod exits;
mod lease;
mod loans;
mod mappings;
mod page_in;
mod room;
mod saving;
mod sweep;
mod write_back;

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::{Arc, Weak};
use std::time::Duration;

use bytes::Bytes;
use fuser::{Errno, INodeNo, OpenAccMode, OpenFlags};
use parking_lot::Mutex;
use sixfold_fs::{PageLease, Reference};
use sixfold_protocol::hash::{HashMap, HashSet};
use sixfold_protocol::{InodeId, Instant, SetId};
use tokio::sync::{Notify, RwLock};

pub(crate) use self::cut_lease::{CutPage, CutTerms};
pub(crate) use self::exits::{Exits, Holder};
use self::loans::{Loan, Loans, Runs};
pub(crate) use self::saving::worst;
use self::sweep::Threads;
use crate::failure::Result;
use crate::mount::Mount;

/// What all nodes share.
#[derive(Default)]
pub(crate) struct PageCache {
    /// The nodes into whose pages a program could be storing.
    mapped: Mutex<HashSet<INodeNo>>,
    /// The node of each release that waits for stores to be committed.
    closed_unsaved: Mutex<Vec<INodeNo>>,
    /// When the first and the last of an unbroken series of page-ins and write-backs failed.
    outages: Mutex<HashMap<SetId, (Instant, Instant)>>,
    /// The nodes whose pages may be out of date, while those are being dropped.
    outdated: Mutex<HashSet<INodeNo>>,
    /// When each page-in that is under way began, the oldest first.
    page_ins: Mutex<Vec<Instant>>,
    threads: Threads,
    /// The exclusive leases, until their pages are gone.
    leases: Mutex<HashMap<INodeNo, Arc<PageLease>>>,
    loans: Arc<Mutex<Loans>>,
}

/// The pages of one node.
pub(crate) struct Pages {
    inode: InodeId,
    node: INodeNo,
    state: Mutex<State>,
    loan: Mutex<Loan>,
    changed: Notify,
    /// This machine's writes share this. A [cut under a lease](cut_lease) takes it alone.
    growth: Arc<RwLock<()>>,
    /// They share this too. A page-in that they keep overtaking takes it alone.
    turn: Arc<RwLock<()>>,
    /// The same for truncations, which must not queue behind a page-in that waits for a write. Such a page-in takes it second.
    page_read: Arc<RwLock<()>>,
    /// Is held while the exclusive lease is being taken.
    taking: Arc<tokio::sync::Mutex<()>>,
}

#[derive(Default)]
struct State {
    /// The open files through which a program could read.
    readers: u32,
    /// Those through which it could make a shared mapping and store into it.
    mappers: u32,
    /// There has been a page-in since the node got its first reader.
    is_used: bool,
    /// The thread that has made all of those, if there is one.
    sole_user: Option<u32>,
    /// Why the node is **dead**. Every read, change, lock and close through it then fails, for good.
    death: Option<Errno>,

    /// The pages that the kernel may have, apart from those that it is waiting for.
    served: Runs,
    served_at: Instant,
    /// Where the file ended in a page that was served. The kernel has filled that page up with zeroes.
    tail: Option<u64>,
    ahead: Option<page_in::Ahead>,
    room: room::Room,
    sweeps: u32,
    /// Counts the events after which a read that is under way may be out of date.
    epoch: u64,

    shared: Option<Reference>,
    exclusive: Option<Arc<PageLease>>,
    /// The offset of the seal that each exclusive lease must name.
    seal: Option<u64>,
    is_recalled: bool,
    /// The exclusive lease may soon lapse, so its sweep cannot wait for the servers.
    is_doubted: bool,
    /// How many are being given back.
    leases_ending: u32,
    /// How long the next exclusive lease is kept in any case.
    turn: Duration,
    /// How many [`LeaseUse`]s there are, and how many of them are for calls that have the kernel's lock on the node.
    lease_uses: u32,
    holding_calls: u32,

    /// This machine's changes that have yet to commit.
    changes: u32,
    /// The last call after which the kernel edits pages, until it has surely returned.
    edit: Option<changes::Edit>,

    /// The pages that have been written back and not yet sent, by their offsets.
    unsaved: BTreeMap<u64, Bytes>,
    /// How many write-backs have arrived, are committed, and have been answered before they were.
    arrived: u64,
    saved: u64,
    answered_early: u64,
    /// Why the last try to commit them has failed, until they are saved.
    setback: Option<write_back::Setback>,
}

impl Pages {
    fn look<T>(&self, look: impl FnOnce(&State) -> T) -> T {
        look(&self.state.lock())
    }

    fn update<T>(&self, change: impl FnOnce(&mut State) -> T) -> T {
        let mut state = self.state.lock();
        let result = change(&mut state);
        // Without a lease, no notice would say that these bytes are old.
        if state.shared.is_none() && state.exclusive.is_none() {
            state.ahead = None;
        }
        let is_shared = state.exclusive.is_none();
        self.loan.lock().follow(&mut state.served, is_shared);
        drop(state);
        self.changed.notify_waiters();
        result
    }

    /// No other task runs between the last look and the caller's next `await`.
    async fn until(&self, is_ready: impl Fn(&State) -> bool) {
        loop {
            let changed = self.changed.notified();
            if self.look(&is_ready) {
                return;
            }
            changed.await;
        }
    }

    fn check_alive(&self) -> Result<()> {
        if self.look(|state| state.death.is_none()) { Ok(()) } else { Err(Errno::EIO.into()) }
    }
}

/// Two are equal only if the file's bytes have not changed in between.
pub(crate) struct LeasedVersion(Weak<Pages>, u64, u64);

impl PartialEq for LeasedVersion {
    fn eq(&self, other: &Self) -> bool {
        self.0.ptr_eq(&other.0) && (self.1, self.2) == (other.1, other.2)
    }
}

/// An open file, as far as pages go. The kernel releases it after the last write-back through it.
pub(crate) struct PageUser {
    mount: Arc<Mount>,
    node: INodeNo,
    mode: OpenAccMode,
}

impl Drop for PageUser {
    fn drop(&mut self) {
        let (mount, node) = (self.mount.clone(), self.node);
        let close = |state: &mut State| {
            state.readers -= u32::from(self.mode != OpenAccMode::O_WRONLY);
            state.mappers -= u32::from(self.mode == OpenAccMode::O_RDWR);
            if state.is_used && state.mappers == 0 {
                mount.page_cache.mapped.lock().remove(&node);
            }
            state.readers == 0 && std::mem::take(&mut state.is_used)
        };
        mount.remove_page_user(node, self.mode);
        if mount.pages(node).is_some_and(|pages| pages.update(close)) {
            mount.kernel.release_spare(node);
            self.mount.client.spawn(async move {
                mount.recall_shared_pages(node).await;
                mount.forget_idle_pages(node);
            });
        } else {
            mount.forget_idle_pages(node);
        }
    }
}

impl Mount {
    fn pages(&self, node: INodeNo) -> Option<Arc<Pages>> {
        self.nodes.with(node, |record| record.pages.clone())?
    }

    fn pages_or_new(&self, node: INodeNo) -> Result<Arc<Pages>> {
        let pages = self.nodes.with(node, |record| {
            let new = || {
                let (state, changed, growth, turn, page_read, taking) = Default::default();
                let (inode, loan) = (record.inode, Loan::new(self, record.inode, node).into());
                Arc::new(Pages { inode, node, state, loan, changed, growth, turn, page_read, taking })
            };
            record.pages.get_or_insert_with(new).clone()
        });
        Ok(pages.ok_or(Errno::ESTALE)?)
    }

    /// The kernel may keep millions of nodes that nobody has open.
    fn forget_idle_pages(&self, node: INodeNo) {
        let is_idle =
            |it: &State| it.readers == 0 && it.death.is_none() && it.edit.is_none() && !it.is_shared();
        self.nodes
            .with(node, |record| record.pages.take_if(|it| Arc::strong_count(it) == 1 && it.look(is_idle)));
    }

    /// Must come before the `open` of a file is answered.
    pub(crate) async fn open_pages(self: &Arc<Self>, node: INodeNo, flags: OpenFlags) -> Result<PageUser> {
        let (pages, mode) = (self.pages_or_new(node)?, flags.acc_mode());
        // The kernel then looks the name up again, and gets a new node.
        pages.check_alive().map_err(|_| Errno::ESTALE)?;
        self.add_page_user(node, mode).await;
        pages.update(|state| {
            state.readers += u32::from(mode != OpenAccMode::O_WRONLY);
            state.mappers += u32::from(mode == OpenAccMode::O_RDWR);
            // A store into a page that the kernel has already needs no page-in.
            if state.is_used && state.mappers > 0 {
                self.page_cache.mapped.lock().insert(node);
            }
        });
        let user = PageUser { mount: self.clone(), node, mode };
        if mode != OpenAccMode::O_WRONLY {
            self.await_earlier_edit(&pages, mode).await;
        }
        if mode == OpenAccMode::O_RDWR && pages.look(State::is_shared) {
            Box::pin(self.recall_shared_pages(node)).await;
        }
        Ok(user)
    }

    /// Gives nothing without a page lease, or while a change here is under way.
    pub(crate) fn leased_version(&self, node: INodeNo) -> Option<LeasedVersion> {
        let pages = self.pages(node)?;
        pages.look(|state| {
            let is_leased = state.shared.as_ref().is_some_and(Reference::is_sure)
                || state.exclusive.as_ref().is_some_and(|lease| lease.is_sure());
            (is_leased && state.changes == 0 && state.saved == state.arrived)
                .then(|| LeasedVersion(Arc::downgrade(&pages), state.epoch, state.arrived))
        })
    }

    pub(crate) fn may_have_pages(&self, node: INodeNo) -> bool {
        self.pages(node)
            .is_some_and(|pages| pages.look(|state| !state.served.is_empty() || state.tail.is_some()))
    }

    /// From the first to the last of the pages into which a program may have stored.
    pub(crate) fn span_of_writable_pages(&self, node: INodeNo) -> Option<Range<u64>> {
        let span = |state: &State| Some(state.served.first()?.start..state.served.last()?.end);
        self.pages(node)?.look(|state| span(state).filter(|_| state.mappers > 0))
    }

    pub(crate) fn check_alive(&self, node: INodeNo) -> Result<()> {
        self.pages(node).map_or(Ok(()), |pages| pages.check_alive())
    }

    /// Makes a node dead. Its programs get `SIGBUS` for its pages, and the next lookup gets another node.
    pub(crate) fn kill_node(self: &Arc<Self>, node: INodeNo) {
        let (Ok(pages), this) = (self.pages_or_new(node), self.clone()) else { return };
        pages.update(|state| _ = state.death.get_or_insert(Errno::EIO));
        self.nodes.retire(node);
        self.client.spawn(async move { this.sweep_all(&pages).await });
    }
}
