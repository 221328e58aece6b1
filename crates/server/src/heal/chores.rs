//! Finishing what clients began and did not live to finish, and giving the space of deleted files back.
//!
//! An inode is looked at twice, a few seconds apart. A live client is done with its part long before
//! that, so whatever both looks show has been abandoned. Doing a chore twice, or for a client that is
//! merely slow, costs time and nothing else.

use std::collections::BTreeMap;
use std::time::Duration;

use futures::future::join_all;
use futures::{StreamExt, stream};
use sixfold_client::Timeout;
use sixfold_proto::head::Life;
use sixfold_proto::op::Update;
use sixfold_proto::query::{INSPECT_MAX, Inspected};
use sixfold_proto::{InodeId, Instant, READ_QUORUM, SET_SIZE, Stamp, WRITE_QUORUM};
use sixfold_store::Entry;

use super::repair::{has_no_trace, is_forgotten};
use super::{Healer, Result, View};

const ROUND: Duration = Duration::from_millis(250);
/// Longer than a lease, and than a client takes to report an open file or to finish a transaction.
const SECOND_LOOK: Timeout = Timeout::new(2500, 16);
/// Each of the six servers waits this much longer than the one before it, so that one does the work.
const STAGGER: Duration = Duration::from_millis(400);
/// Chores at once, and inodes taken up in one round.
const CHORES_MAX: usize = 32;
const DUE_MAX: usize = 8 * INSPECT_MAX;

/// By inode, when it was last looked at and what that showed.
type Watched = BTreeMap<InodeId, (Instant, Inspected)>;

impl Healer {
    pub(super) async fn do_chores_for_ever(self) {
        let mut watched = Watched::new();
        loop {
            self.client.sleep(ROUND).await;
            let Ok(due) = self.look(&mut watched) else { return };
            for batch in due.chunks(INSPECT_MAX) {
                let inodes: Vec<InodeId> = batch.iter().map(|(inode, ..)| *inode).collect();
                let views = self.inspect(&inodes, |_| false).await;
                let chores: Vec<_> = batch
                    .iter()
                    .zip(views)
                    .map(|((inode, then, now), views)| self.tidy(*inode, then, now, views))
                    .collect();
                stream::iter(chores).buffer_unordered(CHORES_MAX).count().await;
            }
        }
    }

    /// Returns the inodes that are due and have something abandoned, with both looks at each.
    fn look(&self, watched: &mut Watched) -> Result<Vec<(InodeId, Inspected, Inspected)>> {
        let second_look = self.client.allow(SECOND_LOOK, self.id.set());
        self.with_core(|core| {
            let (mut before, mut due) = (std::mem::take(watched), Vec::new());
            for inode in core.store.unsettled().collect::<Vec<_>>() {
                let turn = STAGGER * inode.cell_index(core.id.slot()) as u32;
                let then = match before.remove(&inode) {
                    Some((at, then)) if core.now - at < second_look + turn || due.len() >= DUE_MAX => {
                        watched.insert(inode, (at, then));
                        continue;
                    }
                    then => then,
                };
                let now = core.inspect(inode)?;
                due.extend(
                    then.filter(|(_, then)| is_abandoned(then, &now))
                        .map(|(_, then)| (inode, then, now.clone())),
                );
                watched.insert(inode, (core.now, now));
            }
            Ok(due)
        })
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
        if now.head.life == Life::Gone {
            let forgettable =
                |view: &&Inspected| view.head.life == Life::Gone || has_no_trace(&view.standing);
            if others().filter(forgettable).count() == SET_SIZE - 1 {
                _ = self.with_core(|core| core.store.log(inode, Entry::Erase));
            }
            return;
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
        let absent =
            |client: &&_| others().filter(|view| view.absent.contains(client)).count() >= READ_QUORUM;
        let free =
            |&client| Some(Update::FreeAllFileLocks { client, latest: now.head.latest_file_lock(client)? });
        updates.extend(now.absent.iter().filter(absent).filter_map(free));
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
        || now.head.life == Life::Gone
        || has_stuck_tail(then, now)
        || stays_nameless(then, now) && !now.pinned
        || !now.absent.is_empty()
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
