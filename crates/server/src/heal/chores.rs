//! Finishing what clients began and did not live to finish, and giving the space of deleted files back.
//!
//! An inode is looked at twice, a few seconds apart. A live client is done with its part long before
//! that, so whatever both looks show has been abandoned. Doing a chore twice, or for a client that is
//! merely slow, costs time and nothing else.
//!
//! The work follows what changes, and not what waits. An inode joins a queue, in the order of its second look, when
//! the store says that it has become unsettled. If it only waits for a program to close it, as an open file with a
//! lock or without a name does, it leaves the queue until a pin on it ends. Tombstones never join: they are for
//! [`tombstones`](super::tombstones).

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use parking_lot::Mutex;
use sixfold_client::Timeout;
use sixfold_proto::head::{FileLock, Life};
use sixfold_proto::op::Update;
use sixfold_proto::query::{INSPECT_MAX, Inspected};
use sixfold_proto::{InodeId, Instant, READ_QUORUM, Stamp, WRITE_QUORUM};

use super::repair::is_forgotten;
use super::{Healer, View};
use crate::core::{self, Core};

const ROUND: Duration = Duration::from_millis(250);
/// Longer than a lease, and than a client takes to report an open file or to finish a transaction.
pub(super) const SECOND_LOOK: Timeout = Timeout::new(2500, 16);
/// Each of the six servers waits this much longer than the one before it, so that one does the work.
const STAGGER: Duration = Duration::from_millis(400);
/// Chores at once, and inodes that one round takes from each of its sources.
const CHORES_MAX: usize = 32;
const DUE_MAX: usize = 8 * INSPECT_MAX;
/// How often to look whether the last batch of chores has been taken up.
const BATCH_POLL: Duration = Duration::from_millis(5);

/// The inodes that have had one look, and wait for the next.
#[derive(Default)]
struct Queue {
    /// By inode, when its wait began and what the look showed.
    looks: BTreeMap<InodeId, (Instant, Inspected)>,
    /// The wait's length is left out of the order, because it grows with an overload that may begin meanwhile.
    order: BTreeSet<(Instant, InodeId)>,
    /// Where the one pass through the inodes that were unsettled before this server started goes on.
    unread_from: Option<InodeId>,
}

/// An inode that has something abandoned, with both looks at it.
type Due = (InodeId, Inspected, Inspected);

/// Chores that are ready, and the tasks that do them. A chore that waits for another set holds up only its own task.
#[derive(Default)]
struct Crew {
    ready: VecDeque<(Due, Vec<View>)>,
    tasks: usize,
}

impl Queue {
    /// Returns the inodes that are due and have something abandoned.
    fn run_round(&mut self, core: &mut Core, second_look: Duration) -> core::Result<Vec<Due>> {
        let now = core.now;
        while let Some((inode, is_unsettled)) = core.store.poll_unsettled() {
            if is_unsettled { self.watch(core, inode, now)? } else { drop(self.remove(inode)) }
        }
        if let Some(from) = self.unread_from {
            let inodes = core.store.unsettled_in_table(from, DUE_MAX)?;
            self.unread_from = inodes.last().and_then(|last| last.0.checked_add(1)).map(InodeId);
            inodes.into_iter().try_for_each(|inode| self.watch(core, inode, now))?;
        }
        // An inode leaves the queue only after two equal looks, and any change since has put it back above. So one
        // that is not in the queue has had its wait, and a dead client's file locks need not stand through another.
        let waited_since = Instant(now.0.saturating_sub(second_look.as_nanos() as u64));
        for _ in 0..DUE_MAX {
            let Some(inode) = core.sessions.unpinned.pop_front() else { break };
            self.watch(core, inode, waited_since)?;
        }
        let is_due = |(since, _): &&(Instant, InodeId)| *since + second_look <= now;
        let inodes: Vec<InodeId> =
            self.order.iter().take_while(is_due).take(DUE_MAX).map(|it| it.1).collect();
        inodes.into_iter().filter_map(|inode| self.look_again(core, inode).transpose()).collect()
    }

    /// Takes a first look at an unsettled inode, unless it has had one.
    fn watch(&mut self, core: &mut Core, inode: InodeId, since: Instant) -> core::Result<()> {
        if !self.looks.contains_key(&inode) && core.store.is_unsettled(inode)? {
            core.stats.chore_looks += 1;
            let look = core.inspect(inode)?;
            if matches!(&look.head.life, Life::Alive(attrs) if attrs.links == 0 && attrs.stripes > 0)
                && !look.pinned
            {
                core.expect_room();
            }
            self.insert(core, inode, since, look);
        }
        Ok(())
    }

    fn look_again(&mut self, core: &mut Core, inode: InodeId) -> core::Result<Option<Due>> {
        let then = self.remove(inode).expect("an inode in the order has had a look");
        core.stats.chore_looks += 1;
        let now = core.inspect(inode)?;
        let due = is_abandoned(&then, &now).then(|| (inode, then.clone(), now.clone()));
        let is_at_rest = due.is_none() && then.standing == now.standing;
        if !(is_at_rest && core.sessions.await_close(inode, &now.head.file_locks, core.now)) {
            self.insert(core, inode, core.now, now);
        }
        Ok(due)
    }

    fn insert(&mut self, core: &Core, inode: InodeId, since: Instant, look: Inspected) {
        let since = since + STAGGER * inode.cell_index(core.id.slot()) as u32;
        self.order.insert((since, inode));
        self.looks.insert(inode, (since, look));
    }

    fn remove(&mut self, inode: InodeId) -> Option<Inspected> {
        let (since, look) = self.looks.remove(&inode)?;
        self.order.remove(&(since, inode));
        Some(look)
    }
}

impl Healer {
    pub(super) async fn do_chores_for_ever(self) {
        let mut queue = Queue { unread_from: Some(InodeId(0)), ..Queue::default() };
        let crew = Arc::new(Mutex::new(Crew::default()));
        loop {
            self.client.sleep(ROUND).await;
            let second_look = self.client.allow(SECOND_LOOK, self.id.set());
            let Ok(mut due) = self.with_core(|core| queue.run_round(core, second_look)) else { return };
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

    fn hand_out(&self, shared: &Arc<Mutex<Crew>>, chores: impl Iterator<Item = (Due, Vec<View>)>) {
        let mut crew = shared.lock();
        crew.ready.extend(chores);
        for _ in 0..crew.ready.len().min(CHORES_MAX - crew.tasks) {
            crew.tasks += 1;
            self.client.spawn(self.clone().do_ready_chores(shared.clone()));
        }
    }

    async fn do_ready_chores(self, crew: Arc<Mutex<Crew>>) {
        let next = || crew.lock().ready.pop_front();
        while let Some(((inode, then, now), views)) = next() {
            self.tidy(inode, &then, &now, views).await;
        }
        crew.lock().tasks -= 1;
    }

    /// A chore that fails is simply found again.
    async fn tidy(&self, inode: InodeId, then: &Inspected, now: &Inspected, views: Vec<View>) {
        let others = || views.iter().map(|(_, view)| view);
        // Repair leaves a later barrier alone unless the inode is deleted, so only a takeover settles that.
        let ahead = |view: &Inspected| {
            let has_later_barrier = now.standing.barrier && now.standing.last > view.standing.saved;
            view.standing.saved > now.standing.saved && (!has_later_barrier || view.head.life == Life::Gone)
        };
        if now.standing.partial || others().any(ahead) {
            return self.catch_up(inode, &views);
        }
        if now.standing.saved != Stamp::ZERO && is_forgotten(&views) {
            return self.core.lock().backlog.want(inode, false);
        }
        if views.len() + 1 >= WRITE_QUORUM {
            self.finish_abandoned(inode, then, now, &views).await;
        }
    }

    /// Does what a client has left undone in both looks.
    async fn finish_abandoned(&self, inode: InodeId, then: &Inspected, now: &Inspected, views: &[View]) {
        let others = || views.iter().map(|(_, view)| view);
        let mut updates = Vec::new();
        if has_stuck_tail(then, now) {
            updates.push(Update::Settle);
        }
        if stays_nameless(then, now) && !now.pinned && others().all(|view| !view.pinned) {
            updates.push(Update::Reap { was_born: now.head.life != Life::Unborn });
        }
        let is_absent = |client| {
            now.absent.contains(client)
                && others().filter(|view| view.absent.contains(client)).count() >= READ_QUORUM
        };
        let absent =
            now.head.file_locks.iter().filter(|lock| is_absent(&lock.owner.client)).map(FileLock::id);
        // Silence needs witnesses, but a client's own word that it has given a lock up needs none.
        let revoked: BTreeSet<_> = absent.chain(now.given_up.iter().copied()).collect();
        if !revoked.is_empty() {
            updates.push(Update::RevokeFileLocks(revoked));
        }
        let mut done = 0;
        for update in updates {
            done += u64::from(self.client.update(inode, update).await.is_ok());
        }
        for intent in now.head.intents.iter().filter(|intent| then.head.intents.contains(intent)) {
            done += u64::from(self.client.resolve_abandoned(inode, intent).await.is_ok());
        }
        // Pegs are cleared many at a time, and their commits can share records.
        let commits = now.head.commits.iter().filter(|commit| then.head.commits.contains(commit));
        let concluded =
            join_all(commits.map(|commit| self.client.conclude(inode, commit.clone(), true))).await;
        done += concluded.iter().flatten().count() as u64;
        self.core.lock().stats.chores += done;
    }

    /// Chores on a copy that is out of date would be guesses.
    fn catch_up(&self, inode: InodeId, views: &[View]) {
        let saved = views
            .iter()
            .filter(|(_, view)| !view.standing.partial)
            .map(|(_, view)| view.standing.saved)
            .max();
        _ = self.with_core(|core| {
            if core.store.replica(inode)?.standing.partial {
                core.backlog.want(inode, false);
            }
            core.handle_saved(inode, saved.unwrap_or_default())
        });
    }
}

fn is_abandoned(then: &Inspected, now: &Inspected) -> bool {
    now.standing.partial
        || has_stuck_tail(then, now)
        || stays_nameless(then, now) && !now.pinned
        || !(now.absent.is_empty() && now.given_up.is_empty())
        || now.head.intents.iter().any(|intent| then.head.intents.contains(intent))
        || now.head.commits.iter().any(|commit| then.head.commits.contains(commit))
}

/// A record has stayed pending, or a takeover has got no further than its promise.
fn has_stuck_tail(then: &Inspected, now: &Inspected) -> bool {
    let standing = now.standing;
    then.standing == standing && (standing.last != standing.saved || standing.promised > standing.last.epoch)
}

/// Between two looks an inode can be born, opened and unlinked, so both must show the same kind of lack.
fn stays_nameless(then: &Inspected, now: &Inspected) -> bool {
    match (&then.head.life, &now.head.life) {
        (Life::Unborn, Life::Unborn) => now.head.intents.is_empty(),
        (Life::Alive(then), Life::Alive(now)) => then.links == 0 && now.links == 0,
        _ => false,
    }
}
