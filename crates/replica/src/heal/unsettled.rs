//! Finding the work that clients began and did not live to finish.
//!
//! An inode is **unsettled** while it has prepared entries or an unused promise, while its metadata says that something
//! is left to do, or while its copy is partial. Such an inode is inspected twice, a few seconds apart. A live client has
//! done its part long before that, so whatever both inspections show has been abandoned, and a [`Collector`] finishes it.
//! Finishing something twice, or for a client that is merely slow, costs time and nothing else.
//!
//! The cost follows how much changes, and not how much waits. An inode joins a queue when the store says that it has
//! become unsettled. If it only waits for a program to close it, as an open file with a lock or without a name does, it
//! leaves the queue until an open reference on it ends. Tombstones have [a queue of their own](super::tombstones).
//!
//! An inode may have lost its last name only because a set that has gone back showed an old one. So it also leaves the
//! queue until every set has been [audited](sixfold_protocol::audit) since, and a mend can still give it a name.
//!
//! Work on an inode can wait for ever, as when its intent names a decider that a faulty writer has ruined, and any number
//! of inodes can name that decider. So no fixed number of workers would be enough. Instead each inode gets a short turn,
//! and work that outlasts its turn goes on in the background.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use futures::channel::oneshot;
use futures::future::{BoxFuture, select};
use futures::{StreamExt, stream};
use sixfold_protocol::metadata::Life;
use sixfold_protocol::query::{INSPECT_MAX, Inspected};
use sixfold_protocol::timing::{GC_ROUND, GC_STAGGER};
use sixfold_protocol::warrant::{Orphan, Warrant};
use sixfold_protocol::{ClientId, InodeId, Instant, Version, WRITE_QUORUM, unless_planted};

use super::repair::{is_forgotten, whole};
use super::{Healer, View};
use crate::Result;
use crate::node::Local;

/// How many inodes have their turns at once.
const TURNS_MAX: usize = 32;
/// A turn is this many times shorter than the grace period, and so grows with it under overload.
const TURNS_PER_GRACE_PERIOD: u32 = 50;
/// The wait for the fifth peer's answer is this many times shorter than the grace period.
const WAITS_PER_GRACE_PERIOD: u32 = 10;
/// How often a peer that has just started is asked whether it is a witness yet.
const WITNESS_POLL: Duration = Duration::from_millis(100);
/// How many inodes one round takes from each of its sources.
const DUE_MAX: usize = 8 * INSPECT_MAX;

/// The part of garbage collection that knows what an inode's metadata means.
pub trait Collector: Send + Sync {
    /// Whether an inode will be deleted unless somebody opens it first.
    fn will_free_space(&self, inode: InodeId, inspection: &Inspected) -> bool;

    /// Whether two inspections, a grace period apart, show the same unfinished work.
    fn is_abandoned(&self, inode: InodeId, then: &Inspected, now: &Inspected) -> bool;

    /// Whether that work deletes the inode, unless a peer knows it to be open.
    fn may_delete(&self, abandoned: &Abandoned) -> bool;

    /// Takes an inode's lock, and so recovers its log if that needs it.
    fn settle(&self, inode: InodeId) -> BoxFuture<'_, ()>;

    /// Finishes that work by ordinary operations, and returns how many succeeded. What fails is found again. This
    /// server's copy is up to date, and `views` has those of at least four peers.
    ///
    /// An earlier call for the same inode may still be waiting. The steps that it has begun must not be begun again.
    fn finish<'a>(&'a self, abandoned: &'a Abandoned, views: &'a [View]) -> BoxFuture<'a, u64>;
}

/// An inode on which something has been left unfinished.
pub struct Abandoned {
    /// The inode.
    pub inode: InodeId,
    /// Its first inspection.
    pub then: Inspected,
    /// Its second inspection.
    pub now: Inspected,
    /// The time since the first inspection, or since the earliest one that showed the same version.
    pub watched_for: Duration,
    /// The writer of its last prepared entry is alive, and still holds the lock.
    pub has_live_writer: bool,
    /// The clients that this server has heard from lately enough to keep their open files.
    pub present: Arc<BTreeSet<ClientId>>,
    /// Those of them that have long been in touch, and so wait for no answer that is a grace period old.
    pub steady: Arc<BTreeSet<ClientId>>,
    /// The right to delete it, if it has no name.
    pub warrant: Option<Warrant<Orphan>>,
}

impl Abandoned {
    /// Whether this server and its peers have not heard a client for so long that its advisory locks must lapse.
    pub fn is_silent(&self, client: ClientId, views: &[View]) -> bool {
        Inspected::find_silent(views.iter().map(|(_, view)| view).chain([&self.now]), client)
    }

    /// Whether a peer that has only just started may be about to tip that balance.
    fn awaits_witness(&self, views: &[View]) -> bool {
        views.iter().any(|(_, view)| view.missed.is_none())
            && self.now.given_up.is_empty()
            && self.now.missed.iter().flatten().any(|&client| !self.is_silent(client, views))
    }
}

/// An inode's first inspection.
struct Watch {
    /// When its wait began.
    since: Instant,
    inspection: Inspected,
    /// When an inspection first showed this version.
    first_seen_at: Instant,
}

fn inodes_of(batch: &[Abandoned]) -> Vec<InodeId> {
    batch.iter().map(|abandoned| abandoned.inode).collect()
}

/// The inodes that have had one inspection, and wait for the next.
struct Queue {
    collector: Arc<dyn Collector>,
    inspections: BTreeMap<InodeId, Watch>,
    /// Ordered by the start of the wait and not its end, because an overload lengthens the grace period meanwhile.
    order: BTreeSet<(Instant, InodeId)>,
    /// The next page of the inodes that were unsettled before this server started.
    unread: Option<Page>,
    /// The orphans that wait only for the audits, and since when each has been as it is.
    unaudited: BTreeMap<InodeId, Instant>,
    audited_through: Instant,
}

type Page = oneshot::Receiver<Result<Vec<InodeId>>>;

/// A job does the reading, since it may have to pass any number of deleted rows.
fn read_page(local: &mut Local, from: InodeId) -> Page {
    let read = local.store().unsettled_in_index(from, DUE_MAX);
    local.start_read(read)
}

impl Queue {
    /// Returns the inodes whose second inspection is due, and shows something abandoned.
    fn run_round(&mut self, local: &mut Local, grace_period: Duration) -> Result<Vec<Abandoned>> {
        let now = local.now();
        while let Some((inode, is_unsettled)) = local.poll_unsettled() {
            if is_unsettled { self.watch(local, inode, now)? } else { drop(self.remove(inode)) }
        }
        if let Some(inodes) = self.unread.as_mut().and_then(|page| page.try_recv().ok()?).transpose()? {
            let next = inodes.last().and_then(|last| last.0.checked_add(1));
            self.unread = next.map(|next| read_page(local, InodeId(next)));
            inodes.into_iter().try_for_each(|inode| self.watch(local, inode, now))?;
        }
        // An inode leaves the queue only after two equal inspections, and any change since has put it back above. So an
        // inode that is not in the queue has had its grace period, and a dead client's file locks need not outlast another.
        let waited_since = Instant(now.0.saturating_sub(grace_period.as_nanos() as u64));
        for _ in 0..DUE_MAX {
            let Some(inode) = local.poll_closed() else { break };
            unless_planted!(self.watch(local, inode, waited_since)?, "forget-an-open-file-for-good");
        }
        self.release_audited(local, waited_since)?;
        self.hasten_for_lapsed_clients(local, waited_since);
        let is_due = |(since, _): &&(Instant, InodeId)| *since + grace_period <= now;
        let inodes: Vec<InodeId> =
            self.order.iter().take_while(is_due).take(DUE_MAX).map(|it| it.1).collect();
        let present = Arc::new(if inodes.is_empty() { BTreeSet::new() } else { local.present_clients() });
        let steady = Arc::new(if inodes.is_empty() { BTreeSet::new() } else { local.steady_clients() });
        inodes
            .into_iter()
            .filter_map(|inode| self.inspect_again(local, inode, [&present, &steady]).transpose())
            .collect()
    }

    fn release_audited(&mut self, local: &mut Local, waited_since: Instant) -> Result<()> {
        let through = local.removals_stand_through();
        if through != self.audited_through {
            let due =
                Vec::from_iter(self.unaudited.extract_if(.., |_, since| *since < through).take(DUE_MAX));
            if due.len() < DUE_MAX {
                self.audited_through = through;
            }
            due.into_iter()
                .try_for_each(|(inode, since)| self.watch(local, inode, since.min(waited_since)))?;
        }
        Ok(())
    }

    /// Ends the wait of the inodes on which a client that has just become absent holds advisory locks. An inode that keeps
    /// changing never leaves the queue, and its locks would outlast their client by another grace period.
    fn hasten_for_lapsed_clients(&mut self, local: &mut Local, waited_since: Instant) {
        let lapsed = local.take_lapsed();
        if lapsed.is_empty() {
            return;
        }
        let is_locked =
            |watch: &Watch| watch.inspection.locks.iter().any(|lock| lapsed.contains(&lock.client));
        let locked = self.inspections.iter().filter(|(_, watch)| is_locked(watch));
        for inode in Vec::from_iter(locked.map(|(inode, _)| *inode)) {
            if let Some(watch) = self.remove(inode) {
                self.insert(local, inode, Watch { since: waited_since, ..watch });
            }
        }
    }

    /// Gives an unsettled inode its first inspection, unless it has had one.
    fn watch(&mut self, local: &mut Local, inode: InodeId, since: Instant) -> Result<()> {
        self.unaudited.remove(&inode);
        if !self.inspections.contains_key(&inode) && local.is_unsettled(inode)? {
            local.stats().gc_inspections += 1;
            let inspection = local.inspect(inode)?;
            if self.collector.will_free_space(inode, &inspection) {
                local.expect_room();
            }
            self.insert(local, inode, Watch { since, inspection, first_seen_at: since });
        }
        Ok(())
    }

    fn inspect_again(
        &mut self,
        local: &mut Local,
        inode: InodeId,
        [present, steady]: [&Arc<BTreeSet<ClientId>>; 2],
    ) -> Result<Option<Abandoned>> {
        let Watch { inspection: then, first_seen_at, .. } =
            self.remove(inode).expect("an inode in the order has had an inspection");
        local.stats().gc_inspections += 1;
        let mut now = local.inspect(inode)?;
        let warrant = Warrant::for_orphan(first_seen_at, local.removals_stand_through());
        let is_unaudited = self.collector.will_free_space(inode, &now) && warrant.is_none();
        now.referenced |= is_unaudited;
        let is_abandoned = now.replica_state.partial || self.collector.is_abandoned(inode, &then, &now);
        let (is_unchanged, since) = (then.replica_state == now.replica_state, local.now());
        let (watched_for, has_live_writer) = (since - first_seen_at, local.has_live_writer(inode)?);
        // Writers on a full set must go on waiting for an orphan that is only held up by a client's silence.
        if is_unaudited || !now.has_all_opens_of(watched_for) && self.collector.will_free_space(inode, &now) {
            local.expect_room();
        }
        let abandoned = is_abandoned.then(|| Abandoned {
            inode,
            then,
            now: now.clone(),
            watched_for,
            has_live_writer,
            present: present.clone(),
            steady: steady.clone(),
            warrant,
        });
        if is_unaudited && is_unchanged && !is_abandoned && now.locks.is_empty() {
            self.unaudited.insert(inode, first_seen_at);
        } else if is_abandoned || is_unaudited || !is_unchanged || !local.await_close(inode, &now.locks) {
            let first_seen_at = if is_unchanged { first_seen_at } else { since };
            self.insert(local, inode, Watch { since, inspection: now, first_seen_at });
        }
        Ok(abandoned)
    }

    fn insert(&mut self, local: &Local, inode: InodeId, watch: Watch) {
        let before_us =
            inode.group().homes().into_iter().take_while(|slot| *slot != local.peering().id().slot());
        let since = watch.since + GC_STAGGER * before_us.count() as u32;
        self.order.insert((since, inode));
        self.inspections.insert(inode, Watch { since, ..watch });
    }

    fn remove(&mut self, inode: InodeId) -> Option<Watch> {
        let watch = self.inspections.remove(&inode)?;
        self.order.remove(&(watch.since, inode));
        Some(watch)
    }
}

impl Healer {
    pub(super) async fn watch_unsettled(self, collector: Arc<dyn Collector>) {
        let (inspections, order, unaudited) = Default::default();
        let unread = unless_planted!(
            Some(read_page(&mut self.local(), InodeId(0))),
            "forget-what-was-unsettled-before-a-restart",
            None
        );
        let mut queue =
            Queue { collector, inspections, order, unread, unaudited, audited_through: Instant(0) };
        loop {
            self.peers.sleep(GC_ROUND).await;
            let grace_period = self.peers.grace_period();
            let Ok(mut due) = self.with_local(|local| queue.run_round(local, grace_period)) else { return };
            self.local().note_garbage_round(due.len());
            while !due.is_empty() {
                let batch: Vec<Abandoned> = due.drain(..due.len().min(INSPECT_MAX)).collect();
                self.settle_batch(&queue.collector, batch, grace_period).await;
            }
        }
    }

    /// A peer whose disk hangs answers pings, and no question. It must not hold the rounds up, since they free a dead
    /// client's file locks. But it may be alone in knowing that a file is open, so deletions wait for it, in the background.
    /// So do those locks for a witness, since the next restart may take another before the inode is due again.
    async fn settle_batch(
        &self,
        collector: &Arc<dyn Collector>,
        batch: Vec<Abandoned>,
        grace_period: Duration,
    ) {
        let enough = |views: &[View]| views.len() + 1 >= WRITE_QUORUM;
        let views =
            self.inspect_patiently(&inodes_of(&batch), enough, grace_period / WAITS_PER_GRACE_PERIOD).await;
        let in_reach = self.others().iter().filter(|peer| !self.peers.down().contains(peer)).count();
        let (waiting, ready): (Vec<_>, Vec<_>) =
            (batch.into_iter().zip(views)).partition(|(abandoned, views)| {
                views.len() < in_reach && collector.may_delete(abandoned) || abandoned.awaits_witness(views)
            });
        if !waiting.is_empty() {
            let (healer, collector) = (self.clone(), collector.clone());
            let waiting = Vec::from_iter(waiting.into_iter().map(|(abandoned, _)| abandoned));
            self.spawn(async move {
                let views = healer.await_witnesses(&waiting, grace_period).await;
                healer.take_turns(&collector, waiting.into_iter().zip(views).collect(), grace_period).await;
            });
        }
        self.take_turns(collector, ready, grace_period).await;
    }

    /// The views of all peers in reach, once no further witness is to be expected within `patience`.
    async fn await_witnesses(&self, batch: &[Abandoned], patience: Duration) -> Vec<Vec<View>> {
        let until = self.now() + patience;
        loop {
            let views = self.inspect(&inodes_of(batch), |_| false).await;
            if self.now() >= until || !batch.iter().zip(&views).any(|(it, views)| it.awaits_witness(views)) {
                return views;
            }
            self.peers.sleep(WITNESS_POLL).await;
        }
    }

    async fn take_turns(
        &self,
        collector: &Arc<dyn Collector>,
        due: Vec<(Abandoned, Vec<View>)>,
        grace_period: Duration,
    ) {
        let turn = grace_period / TURNS_PER_GRACE_PERIOD;
        let take_turn = |(abandoned, views)| self.take_turn(collector.clone(), abandoned, views, turn);
        stream::iter(due).for_each_concurrent(TURNS_MAX, take_turn).await;
    }

    /// Starts to settle an inode, and returns once that is done or `turn` has passed.
    async fn take_turn(
        &self,
        collector: Arc<dyn Collector>,
        abandoned: Abandoned,
        views: Vec<View>,
        turn: Duration,
    ) {
        let (healer, (done, is_done)) = (self.clone(), oneshot::channel());
        self.spawn(async move {
            healer.settle(&*collector, &abandoned, &views).await;
            _ = done.send(());
        });
        select(is_done, self.peers.sleep(turn)).await;
    }

    /// Has the collector finish an inode's work, unless the inode only looks abandoned because this copy is out of date.
    async fn settle(&self, collector: &dyn Collector, abandoned: &Abandoned, views: &[View]) {
        let (inode, ours) = (abandoned.inode, abandoned.now.replica_state);
        // Repair leaves a later recovery entry alone unless the inode is deleted, so only a recovery settles such a copy.
        let is_ahead = |(_, view): &View| {
            let has_later_recovery_entry = ours.recovery_entry && ours.last > view.replica_state.committed;
            view.replica_state.committed > ours.committed
                && (!has_later_recovery_entry || view.metadata.life == Life::Gone)
        };
        // Only a whole copy can be caught up with. A store that has lost data may be alone in having heard of a commit.
        if ours.partial || whole(views).any(is_ahead) {
            self.catch_up(inode, views);
        } else if abandoned.now.voter.is_none() || ours.committed != Version::ZERO && is_forgotten(views) {
            self.local().backlog().want(inode, false);
        } else if views.len() + 1 >= WRITE_QUORUM && !self.leaves_to_peers(abandoned, views) {
            let done = collector.finish(abandoned, views).await;
            self.local().stats().gc_tasks += done;
        }
    }

    /// A laggard would be slow to release the locks that it took, and a peer that has the same work will find it too.
    fn leaves_to_peers(&self, Abandoned { now: ours, .. }: &Abandoned, views: &[View]) -> bool {
        let has_same =
            |(_, view): &View| (view.replica_state, &view.given_up) == (ours.replica_state, &ours.given_up);
        self.peers.laggard() == Some(self.id) && views.iter().any(has_same)
    }

    fn catch_up(&self, inode: InodeId, views: &[View]) {
        let committed = whole(views).map(|(_, view)| view.replica_state.committed).max().unwrap_or_default();
        _ = self.with_local(|local| {
            if local.copy(inode)?.replica_state.partial {
                local.backlog().want(inode, false);
            }
            local.note_committed(inode, committed)
        });
    }
}
