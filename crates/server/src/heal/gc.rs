//! Finishing what clients began and did not live to finish, and giving the space of deleted files back.
//!
//! An inode is looked at twice, a few seconds apart. A live client is done with its part long before
//! that, so whatever both inspections show has been abandoned. Doing a GC task twice, or for a client that is
//! merely slow, costs time and nothing else.
//!
//! The work follows what changes, and not what waits. An inode joins a queue, in the order of its second
//! inspection, when the store says that it has become unsettled. If it only waits for a program to close it, as an
//! open file with a lock or without a name does, it leaves the queue until an open reference on it ends.
//! Tombstones never join: they are for [`tombstones`](super::tombstones).

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use parking_lot::Mutex;
use sixfold_fs::inode::{InodeState, Life};
use sixfold_fs::ops::{CollectOrphan, Hold, RevokeFileLocks};
use sixfold_fs::transaction::{conclude, resolve_abandoned};
use sixfold_log::Timeout;
use sixfold_protocol::metadata;
use sixfold_protocol::query::{INSPECT_MAX, Inspected};
use sixfold_protocol::{InodeId, Instant, READ_QUORUM, Version, WRITE_QUORUM};

use super::repair::is_forgotten;
use super::{Healer, View};
use crate::core::{self, Core};

const ROUND: Duration = Duration::from_millis(250);
/// Longer than a lease, and than a client takes to report an open file or to finish a transaction.
pub(super) const REINSPECT_AFTER: Timeout = Timeout::new(2500, 16);
/// Each of the six servers waits this much longer than the one before it, so that one does the work.
const STAGGER: Duration = Duration::from_millis(400);
/// GC tasks at once, and inodes that one round takes from each of its sources.
const GC_TASKS_MAX: usize = 32;
const DUE_MAX: usize = 8 * INSPECT_MAX;
/// How often to look whether the last batch of GC tasks has been taken up.
const BATCH_POLL: Duration = Duration::from_millis(5);

/// The inodes that have had one inspection, and wait for the next.
#[derive(Default)]
struct Queue {
    /// By inode, when its wait began and what the inspection showed.
    inspections: BTreeMap<InodeId, (Instant, Inspected)>,
    /// The wait's length is left out of the order, because it grows with an overload that may begin meanwhile.
    order: BTreeSet<(Instant, InodeId)>,
    /// Where the one pass through the inodes that were unsettled before this server started goes on.
    unread_from: Option<InodeId>,
}

/// An inode that has something abandoned, with both inspections at it.
type Due = (InodeId, Inspected, Inspected);

/// GC tasks that are ready, and the tasks that do them. A GC task that waits for another set holds up only its own
/// task.
#[derive(Default)]
struct Crew {
    ready: VecDeque<(Due, Vec<View>)>,
    tasks: usize,
}

impl Queue {
    /// Returns the inodes that are due and have something abandoned.
    fn run_round(&mut self, core: &mut Core, second_inspection: Duration) -> core::Result<Vec<Due>> {
        let now = core.now;
        while let Some((inode, is_unsettled)) = core.store.poll_unsettled() {
            if is_unsettled { self.watch(core, inode, now)? } else { drop(self.remove(inode)) }
        }
        if let Some(from) = self.unread_from {
            let inodes = core.store.unsettled_in_index(from, DUE_MAX)?;
            self.unread_from = inodes.last().and_then(|last| last.0.checked_add(1)).map(InodeId);
            inodes.into_iter().try_for_each(|inode| self.watch(core, inode, now))?;
        }
        // An inode leaves the queue only after two equal inspections, and any change since has put it back above.
        // So one that is not in the queue has had its wait, and a dead client's file locks need not stand through
        // another.
        let waited_since = Instant(now.0.saturating_sub(second_inspection.as_nanos() as u64));
        for _ in 0..DUE_MAX {
            let Some(inode) = core.sessions.unreferenced.pop_front() else { break };
            self.watch(core, inode, waited_since)?;
        }
        let is_due = |(since, _): &&(Instant, InodeId)| *since + second_inspection <= now;
        let inodes: Vec<InodeId> =
            self.order.iter().take_while(is_due).take(DUE_MAX).map(|it| it.1).collect();
        inodes.into_iter().filter_map(|inode| self.look_again(core, inode).transpose()).collect()
    }

    /// Takes a first inspection at an unsettled inode, unless it has had one.
    fn watch(&mut self, core: &mut Core, inode: InodeId, since: Instant) -> core::Result<()> {
        if !self.inspections.contains_key(&inode) && core.store.is_unsettled(inode)? {
            core.stats.gc_inspections += 1;
            let inspection = core.inspect(inode)?;
            if matches!(state(&inspection).life, Life::Alive(attrs) if attrs.links == 0 && attrs.stripes > 0)
                && !inspection.referenced
            {
                core.expect_room();
            }
            self.insert(core, inode, since, inspection);
        }
        Ok(())
    }

    fn look_again(&mut self, core: &mut Core, inode: InodeId) -> core::Result<Option<Due>> {
        let then = self.remove(inode).expect("an inode in the order has had an inspection");
        core.stats.gc_inspections += 1;
        let now = core.inspect(inode)?;
        let due = is_abandoned(&then, &now).then(|| (inode, then.clone(), now.clone()));
        let is_at_rest = due.is_none() && then.replica_state == now.replica_state;
        if !(is_at_rest && core.sessions.await_close(inode, &now.metadata.locks, core.now)) {
            self.insert(core, inode, core.now, now);
        }
        Ok(due)
    }

    fn insert(&mut self, core: &Core, inode: InodeId, since: Instant, inspection: Inspected) {
        let since = since + STAGGER * inode.fragment_index(core.id.slot()) as u32;
        self.order.insert((since, inode));
        self.inspections.insert(inode, (since, inspection));
    }

    fn remove(&mut self, inode: InodeId) -> Option<Inspected> {
        let (since, inspection) = self.inspections.remove(&inode)?;
        self.order.remove(&(since, inode));
        Some(inspection)
    }
}

impl Healer {
    pub(super) async fn run_gc(self) {
        let mut queue = Queue { unread_from: Some(InodeId(0)), ..Queue::default() };
        let crew = Arc::new(Mutex::new(Crew::default()));
        loop {
            self.client.sleep(ROUND).await;
            let second_inspection = self.client.allow(REINSPECT_AFTER, self.id.set());
            let Ok(mut due) = self.with_core(|core| queue.run_round(core, second_inspection)) else { return };
            while !due.is_empty() {
                let batch: Vec<Due> = due.drain(..due.len().min(INSPECT_MAX)).collect();
                let inodes: Vec<InodeId> = batch.iter().map(|(inode, ..)| *inode).collect();
                let views = self.inspect(&inodes, |_| false).await;
                self.hand_out(&crew, batch.into_iter().zip(views));
                while !crew.lock().ready.is_empty() {
                    self.client.sleep(BATCH_POLL).await;
                }
            }
        }
    }

    fn hand_out(&self, shared: &Arc<Mutex<Crew>>, gc_tasks: impl Iterator<Item = (Due, Vec<View>)>) {
        let mut crew = shared.lock();
        crew.ready.extend(gc_tasks);
        for _ in 0..crew.ready.len().min(GC_TASKS_MAX - crew.tasks) {
            crew.tasks += 1;
            self.client.spawn(self.clone().run_ready_gc_tasks(shared.clone()));
        }
    }

    async fn run_ready_gc_tasks(self, crew: Arc<Mutex<Crew>>) {
        let next = || crew.lock().ready.pop_front();
        while let Some(((inode, then, now), views)) = next() {
            self.tidy(inode, &then, &now, views).await;
        }
        crew.lock().tasks -= 1;
    }

    /// A GC task that fails is simply found again.
    async fn tidy(&self, inode: InodeId, then: &Inspected, now: &Inspected, views: Vec<View>) {
        let others = || views.iter().map(|(_, view)| view);
        // Repair leaves a later recovery entry alone unless the inode is deleted, so only a recovery settles that.
        let ahead = |view: &Inspected| {
            let has_later_recovery_entry =
                now.replica_state.recovery_entry && now.replica_state.last > view.replica_state.committed;
            view.replica_state.committed > now.replica_state.committed
                && (!has_later_recovery_entry || view.metadata.life == metadata::Life::Gone)
        };
        if now.replica_state.partial || others().any(ahead) {
            return self.catch_up(inode, &views);
        }
        if now.replica_state.committed != Version::ZERO && is_forgotten(&views) {
            return self.core.lock().backlog.want(inode, false);
        }
        if views.len() + 1 >= WRITE_QUORUM {
            self.finish_abandoned(inode, then, now, &views).await;
        }
    }

    /// Does what a client has left undone in both inspections.
    async fn finish_abandoned(&self, inode: InodeId, then: &Inspected, now: &Inspected, views: &[View]) {
        let others = || views.iter().map(|(_, view)| view);
        let mut done = 0;
        if has_stuck_tail(then, now) {
            done += u64::from(self.client.apply(inode, Hold { recover: true }).await.is_ok());
        }
        if stays_nameless(then, now) && !now.referenced && others().all(|view| !view.referenced) {
            done += u64::from(
                self.client
                    .apply(inode, CollectOrphan { was_born: now.metadata.life != metadata::Life::Unborn })
                    .await
                    .is_ok(),
            );
        }
        let is_absent = |client| {
            now.absent.contains(client)
                && others().filter(|view| view.absent.contains(client)).count() >= READ_QUORUM
        };
        let absent = now.metadata.locks.iter().filter(|lock| is_absent(&lock.client)).copied();
        // Silence needs witnesses, but a client's own word that it has given a lock up needs none.
        let revoked: BTreeSet<_> = absent.chain(now.given_up.iter().copied()).collect();
        if !revoked.is_empty() {
            done += u64::from(self.client.apply(inode, RevokeFileLocks(revoked)).await.is_ok());
        }
        let (then, now) = (state(then), state(now));
        for intent in now.intents.iter().filter(|intent| then.intents.contains(intent)) {
            done += u64::from(resolve_abandoned(&self.client, inode, intent).await.is_ok());
        }
        // Vote slots are cleared many at a time, and their commits can share log entries.
        let tx_records = now.tx_records.iter().filter(|commit| then.tx_records.contains(commit));
        let concluded =
            join_all(tx_records.map(|commit| conclude(&self.client, inode, commit.clone(), true))).await;
        done += concluded.iter().flatten().count() as u64;
        self.core.lock().stats.gc_tasks += done;
    }

    /// GC tasks on a copy that is out of date would be guesses.
    fn catch_up(&self, inode: InodeId, views: &[View]) {
        let committed = views
            .iter()
            .filter(|(_, view)| !view.replica_state.partial)
            .map(|(_, view)| view.replica_state.committed)
            .max();
        _ = self.with_core(|core| {
            if core.store.replica(inode)?.replica_state.partial {
                core.backlog.want(inode, false);
            }
            core.handle_committed(inode, committed.unwrap_or_default())
        });
    }
}

/// A state that does not decode shows nothing to finish. Each task checks the state again under the lock anyway.
fn state(inspected: &Inspected) -> InodeState {
    InodeState::decode(InodeId::ROOT, &inspected.metadata).unwrap_or_default()
}

fn is_abandoned(then: &Inspected, now: &Inspected) -> bool {
    let (before, after) = (state(then), state(now));
    now.replica_state.partial
        || has_stuck_tail(then, now)
        || stays_nameless(then, now) && !now.referenced
        || !(now.absent.is_empty() && now.given_up.is_empty())
        || after.intents.iter().any(|intent| before.intents.contains(intent))
        || after.tx_records.iter().any(|commit| before.tx_records.contains(commit))
}

/// A log entry has stayed prepared, or a recovery has got no further than its promise.
fn has_stuck_tail(then: &Inspected, now: &Inspected) -> bool {
    let replica_state = now.replica_state;
    then.replica_state == replica_state
        && (replica_state.last != replica_state.committed
            || replica_state.promised > replica_state.last.epoch)
}

/// Between two inspections an inode can be born, opened and unlinked, so both must show the same kind of lack.
fn stays_nameless(then: &Inspected, now: &Inspected) -> bool {
    let (then, now) = (state(then), state(now));
    match (&then.life, &now.life) {
        (Life::Unborn, Life::Unborn) => now.intents.is_empty(),
        (Life::Alive(then), Life::Alive(now)) => then.links == 0 && now.links == 0,
        _ => false,
    }
}
