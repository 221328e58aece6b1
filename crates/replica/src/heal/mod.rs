//! Healing: everything that a server does of its own accord.
//!
//! `anti_entropy` finds the inodes on which this server is behind, and `repair` copies what it has missed, if need be
//! by a leader's `relay`. A rebuild takes `small` inodes together and the `weakest` first, at the `pace` that the farm allows.
//! `unsettled` finds what dead clients began, `tombstones` erases what is left of deleted inodes, and `quarantine` keeps aside what
//! the peers have forgotten. `ruins` says when to give up on an inode, and `leftovers` when to clear the drives.
//! All are async tasks, which reach their own server
//! through [`Local`] and the other five through [`Peers`].

mod admission;
mod anti_entropy;
mod audit;
mod backlog;
mod chores;
mod copy;
mod history;
mod ledger;
mod leftovers;
mod pace;
mod progress;
mod quarantine;
mod relay;
mod repair;
mod ruins;
mod salvage;
mod small;
mod suspects;
mod tombstones;
mod unsettled;
mod weakest;

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use futures::future::{BoxFuture, join_all, select};
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use parking_lot::Mutex;
use sixfold_protocol::generation::Greeting;
use sixfold_protocol::inventory::{Page, Scope};
use sixfold_protocol::message::Surrender;
use sixfold_protocol::query::{Answer, Inspected, Query};
use sixfold_protocol::{InodeId, Instant, ServerId, SetId, unless_planted};
use sixfold_store::Deferred;

pub(crate) use self::backlog::Backlog;
pub(crate) use self::chores::Chores;
pub(crate) use self::quarantine::has_copies_that_expire;
pub use self::unsettled::{Abandoned, Collector};
use crate::node::{Local, ServerState};
use crate::sync_point::SyncPoint;

/// How often the healer checks whether what it has logged is synced.
const SYNC_POLL: Duration = Duration::from_millis(1);
/// How often a task checks whether another has finished with an inode.
const CLAIM_POLL: Duration = Duration::from_millis(100);
/// The pause between two lines of the list of files that cannot be rebuilt. The log takes any line this often.
const NAME_LOSSES_EVERY: Duration = Duration::from_secs(1);

/// What another server knows of an inode.
pub type View = (ServerId, Inspected);

/// A plain client of this server's own set, on which the healing tasks run.
pub trait Peers: Send + Sync {
    /// Starts a task. It must be polled on the thread that runs the server.
    fn spawn(&self, task: BoxFuture<'static, ()>);

    /// Waits on the server's clock.
    fn sleep(&self, duration: Duration) -> BoxFuture<'_, ()>;

    /// Asks one server a question. `None` means that no answer came.
    fn ask(&self, server: ServerId, query: Query) -> BoxFuture<'_, Option<Answer>>;

    /// The servers of the set that do not answer.
    fn down(&self) -> Vec<ServerId>;

    /// Whether a session with a server is open, even if the server has stopped answering.
    fn has_session(&self, server: ServerId) -> bool;

    /// Calls a server afresh, if it has left a ping unanswered for so long on an open connection.
    fn redial_if_silent(&self, server: ServerId, silence: Duration);

    /// The server that its peers report as much slower than the rest.
    fn laggard(&self) -> Option<ServerId>;

    /// A server that at least one of its peers reports so.
    fn accused(&self) -> Option<ServerId>;

    /// How long a live client may take to finish what it has begun, as busy as the set is now.
    fn grace_period(&self) -> Duration;

    /// How many sets the volume has.
    fn sets(&self) -> usize;

    /// Makes all sets agree again after these have gone back in time. An error says why that was cut short.
    /// Unless the mend `is_whole`, each set is taken to agree with itself. Gives a set that had no room for some name.
    fn mend(
        &self,
        gone_back: Vec<SetId>,
        is_whole: bool,
    ) -> BoxFuture<'_, std::result::Result<Option<SetId>, String>>;
}

/// Why a piece of healing has to be tried again later.
#[derive(Debug, thiserror::Error)]
enum RetryReason {
    #[error("too few servers can supply it")]
    TooFewSources,
    #[error("the inode has moved on, or will not keep still")]
    Moved,
    #[error("an entry that the peers have prepared is neither committed nor dropped")]
    Unsettled,
    #[error("its last change may have been acknowledged, and only a lost disk can tell")]
    Undecided,
    #[error("too few fragments are left to rebuild a stripe")]
    Unrepairable,
    #[error("this server has more than its peers, and leaves that alone")]
    Disputed,
    #[error("this server's disk is full")]
    Full,
    #[error("this server's disk has failed")]
    Disk,
}

type Result<T> = std::result::Result<T, RetryReason>;

/// What every healing task has a clone of.
#[derive(Clone)]
pub(crate) struct Healer {
    id: ServerId,
    node: Arc<Mutex<ServerState>>,
    peers: Arc<dyn Peers>,
    collector: Arc<dyn Collector>,
    /// What has been fetched ahead for this task's one repair.
    supplies: Option<Arc<[small::Supply]>>,
}

impl Healer {
    /// Starts the tasks that run for as long as the server does.
    pub(crate) fn start(
        id: ServerId,
        node: Arc<Mutex<ServerState>>,
        peers: Arc<dyn Peers>,
        collector: Arc<dyn Collector>,
    ) -> Self {
        let healer = Self { id, node, peers, collector: collector.clone(), supplies: None };
        healer.spawn(healer.clone().run_anti_entropy());
        healer.spawn(healer.clone().watch_unsettled(collector));
        healer.spawn(healer.clone().erase_tombstones_for_ever());
        healer.spawn(healer.clone().end_quarantines_for_ever());
        healer.spawn(healer.clone().salvage_when_asked());
        if !healer.local().store().options().is_backup {
            healer.spawn(healer.clone().follow_sets());
            healer.spawn(healer.clone().mend_when_due());
            healer.spawn(healer.clone().follow_mends());
        }
        healer
    }

    /// Starts a task for each greeting that is due, each surrendered lease, and as many wanted repairs as may run at once.
    pub(crate) fn start_tasks(&self) {
        let local = &mut self.local();
        while let Some((peer, greeting)) = local.poll_greeting() {
            self.spawn(self.clone().greet(peer, greeting));
        }
        while let Some((peer, surrender)) = local.surrenders().poll() {
            self.spawn(self.clone().pass_on(peer, surrender));
        }
        while local.peering().may_heal()
            && let Some(inode) = local.backlog().start_next()
        {
            self.spawn(self.clone().repair_wanted(inode));
        }
        let repairs = local.backlog().count_repairing();
        if local.backlog().pace.begin(repairs) {
            self.spawn(self.clone().keep_pace());
        }
        if unless_planted!(weakest::is_rebuilding(local), "rebuild-in-any-order", false)
            && !std::mem::replace(&mut local.backlog().is_finding_weakest, true)
        {
            self.spawn(self.clone().find_weakest());
        }
        if !local.backlog().is_seeking_warrant && local.store().wants_warrant() {
            local.backlog().is_seeking_warrant = true;
            self.spawn(self.clone().free_leftovers());
        }
        self.start_chores(local);
        if local.backlog().begin_naming() {
            self.spawn(self.clone().name_unrepairable());
        }
    }

    async fn name_unrepairable(self) {
        while self.local().backlog().name_unrepairable() {
            self.peers.sleep(NAME_LOSSES_EVERY).await;
        }
    }

    async fn greet(self, peer: ServerId, greeting: Greeting) {
        match self.peers.ask(peer, Query::Greet(Box::new(greeting))).await {
            Some(Answer::Greeting(theirs)) => self.local().note_greeted(peer, Some(&theirs)),
            _ => self.local().note_greeted(peer, None),
        }
    }

    async fn pass_on(self, peer: ServerId, surrender: Surrender) {
        self.ask(peer, Query::Surrender(surrender)).await;
        self.local().surrenders().note_passed_on(peer, surrender.client);
    }

    fn spawn(&self, task: impl Future<Output = ()> + Send + 'static) {
        self.peers.spawn(Box::pin(task));
    }

    fn local(&self) -> Local<'_> {
        Local::lock(&self.node)
    }

    fn now(&self) -> Instant {
        self.local().now()
    }

    fn with_local<T>(&self, work: impl FnOnce(&mut Local) -> crate::Result<T>) -> Result<T> {
        self.local().unless_failed(work).ok_or(RetryReason::Disk)
    }

    /// Does a read of this server's store. If that blocks, it does so in a job, while the server goes on.
    async fn load<T: Send + 'static>(&self, read: Deferred<T>) -> Result<T> {
        let loaded = if read.needs_disk() {
            let result = self.local().start_read(read);
            result.await.map_err(|_| RetryReason::Disk)?
        } else {
            read.load()
        };
        self.with_local(|_| loaded)
    }

    /// Waits until jobs have brought these inodes' copies into memory.
    async fn load_copies(&self, inodes: &[InodeId]) {
        self.local().prefetch(inodes);
        while inodes.iter().any(|&inode| self.local().store().is_prefetching(inode)) {
            self.peers.sleep(SYNC_POLL).await;
        }
    }

    async fn own_inventory(&self, scope: &Scope) -> Result<Page> {
        let read = self.local().store().inventory_rows(scope.clone());
        let rows = self.load(read).await?;
        self.with_local(|local| local.inventory(rows))
    }

    fn check_room(&self) -> Result<()> {
        self.with_local(|local| Ok(local.store().has_room()))?.then_some(()).ok_or(RetryReason::Full)
    }

    async fn wait_until_synced(&self, mut point: SyncPoint) -> Result<()> {
        while !self.with_local(|local| Ok(point.is_synced(local.store())))? {
            self.peers.sleep(SYNC_POLL).await;
        }
        Ok(())
    }

    async fn wait_until_all_is_synced(&self, inodes: &[InodeId]) -> Result<()> {
        let point = self.with_local(|local| Ok(SyncPoint::of(local.store(), inodes)))?;
        self.wait_until_synced(point).await
    }

    /// Waits for the step before to be synced, so that copying never runs ahead of the disk.
    async fn pace(&self, inode: InodeId) -> Result<()> {
        self.wait_until_all_is_synced(&[inode]).await?;
        self.check_room()
    }

    /// Waits until no other task repairs an inode, and keeps them from it until it is unclaimed.
    async fn claim(&self, inode: InodeId) {
        while !self.local().backlog().claim(inode) {
            self.peers.sleep(CLAIM_POLL).await;
        }
    }

    fn others(&self) -> Vec<ServerId> {
        self.id.set().servers().filter(|&server| server != self.id).collect()
    }

    /// Skips a peer that is the only one down. The query would take a while to fail, the other four are enough, and
    /// writers may be waiting for this server to catch up and make their quorum. For their sake, a question about one
    /// inode is also given up if it waits for the laggard, whose disk may hang.
    async fn ask(&self, server: ServerId, query: Query) -> Option<(ServerId, Answer)> {
        if self.peers.down().into_iter().filter(|down| *down != self.id).eq([server]) {
            return None;
        }
        let inode = match query {
            Query::Copy(inode, ..) | Query::RecoveryEntry(inode) => inode,
            Query::Frozen(inode, _) | Query::Kept(inode, _) | Query::ReadFrozen(inode, ..) => inode,
            Query::Inspect(ref inodes) if inodes.len() == 1 => inodes[0],
            _ => return Some((server, self.peers.ask(server, query).await?)),
        };
        let given_up = pin!(self.await_better_sources(inode, server).map(|()| None));
        Some((server, select(self.peers.ask(server, query), given_up).await.factor_first().0?))
    }

    /// Asks several servers at once, and returns the answers that come.
    async fn ask_each(&self, servers: &[ServerId], query: Query) -> Vec<(ServerId, Answer)> {
        let answers = join_all(servers.iter().map(|&server| self.ask(server, query.clone()))).await;
        answers.into_iter().flatten().collect()
    }

    /// For each inode, what the other servers that answer know of it. A slow server is not waited for once the
    /// views of every inode are `enough`.
    ///
    /// The copy of a peer that does not vote on the inode shows as partial, and so is evidence of nothing.
    async fn inspect(&self, inodes: &[InodeId], enough: fn(&[View]) -> bool) -> Vec<Vec<View>> {
        self.inspect_patiently(inodes, enough, Duration::ZERO).await
    }

    /// Like `inspect`, but once the views are `enough`, each further answer has `patience` to come.
    async fn inspect_patiently(
        &self,
        inodes: &[InodeId],
        enough: fn(&[View]) -> bool,
        patience: Duration,
    ) -> Vec<Vec<View>> {
        let mut all = vec![Vec::new(); inodes.len()];
        let ask = |server| self.inspect_on(server, inodes);
        let mut answers: FuturesUnordered<_> = self.others().into_iter().map(ask).collect();
        loop {
            let answer = match all.iter().all(|views| enough(views)) {
                false => answers.next().await,
                true if patience.is_zero() => None,
                true => {
                    select(answers.next(), self.peers.sleep(patience).map(|()| None)).await.factor_first().0
                }
            };
            let Some((server, inspected)) = answer else { return all };
            let local = self.local();
            for (views, mut view) in all.iter_mut().zip(inspected) {
                view.replica_state.partial |=
                    !view.voter.is_some_and(|boot| local.peering().believes(server, boot));
                views.push((server, view));
            }
        }
    }

    /// What one server knows of the inodes, up to the first that it gives no answer for. An answer ends where its message
    /// is full, so the rest are asked for again, or a few inodes with huge metadata would hide all that follow them.
    async fn inspect_on(&self, server: ServerId, inodes: &[InodeId]) -> (ServerId, Vec<Inspected>) {
        let mut inspected = Vec::new();
        while let Some(rest @ [_, ..]) = inodes.get(inspected.len()..)
            && let Some((_, Answer::Inspected(more))) = self.ask(server, Query::Inspect(rest.to_vec())).await
            && !more.is_empty()
        {
            inspected.extend(more);
        }
        (server, inspected)
    }
}
