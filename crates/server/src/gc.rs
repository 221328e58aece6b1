//! Garbage collection: finishing what clients began and did not live to finish, and deleting files that have no name.
//!
//! The replica finds the unsettled inodes, and inspects each twice. This module decides what the two inspections mean.
//! Every step is an ordinary operation that checks the inode again under its lock, so a step that comes late, or that
//! two servers take, does no harm.
//!
//! A step that needs a ruined inode waits for many seconds, and fails. So the steps on one inode run side by side, and each
//! is under way only once at a time. A file whose intents never resolve is thus still rid of a dead client's locks.

mod allowance;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Mutex;
use std::time::Duration;

use futures::FutureExt;
use futures::future::{BoxFuture, join_all};
use sixfold_fs::Client;
use sixfold_fs::inode::{InodeState, Life};
use sixfold_fs::ops::{LapseFileLocks, Seize, StatSettled};
use sixfold_fs::transaction::{conclude, resolve_abandoned_if};
use sixfold_log::recovery::is_in_sync;
use sixfold_protocol::query::{Answer, Inspected, Query};
use sixfold_protocol::timing::{GC_ROUND, GC_STAGGER, SLOW_ENTRY_MAX};
use sixfold_protocol::{ClientId, InodeId, Instant, OpId, ServerId, WRITE_QUORUM, is_planted};
use sixfold_replica::{Abandoned, Collector, View};

use self::allowance::Allowance;

/// How long a recovery is put off for servers that would make it needless, and have only just started.
const STARTING_AWAITED_FOR: Duration = Duration::from_secs(10);

pub(crate) struct GarbageCollector {
    id: ServerId,
    client: Client,
    home: Client,
    under_way: Mutex<BTreeSet<(InodeId, Step)>>,
    allowance: Allowance,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Step {
    Recover,
    CollectOrphan,
    LapseFileLocks,
    FinishTransactions,
}

impl GarbageCollector {
    pub(crate) fn new(id: ServerId, client: Client, home: Client) -> Self {
        Self { id, client, home, under_way: Mutex::default(), allowance: Allowance::default() }
    }

    /// Has this server's home delete an orphan, or relay that to the inode's own home, which usually holds the lock
    /// already. Taking the lock from it would cost twice as many messages as the deletion.
    async fn collect_orphan(&self, abandoned: &Abandoned, last_seen: InodeState) -> sixfold_fs::Result<()> {
        let (home, inode, steady) = (self.home.clone(), abandoned.inode, abandoned.steady.clone());
        let has_just_changed = abandoned.then.replica_state.last != abandoned.now.replica_state.last;
        let may_be_waiting = move |client| has_just_changed || !steady.contains(&client);
        let (task, result) =
            async move { home.collect_orphan(inode, &last_seen, may_be_waiting).await }.remote_handle();
        self.home.spawn(task);
        result.await
    }

    /// Takes a step unless it is under way already. The result is 1 if it has succeeded, and otherwise 0.
    fn begin<'a, F>(&'a self, inode: InodeId, step: Step, work: F) -> Option<BoxFuture<'a, u64>>
    where
        F: Future<Output = sixfold_fs::Result<()>> + Send + 'a,
    {
        self.once(inode, step, work.map(|result| u64::from(result.is_ok())))
    }

    /// Like `begin`, for work that counts its own successes.
    fn once<'a, F>(&'a self, inode: InodeId, step: Step, work: F) -> Option<BoxFuture<'a, u64>>
    where
        F: Future<Output = u64> + Send + 'a,
    {
        let under_way = || self.under_way.lock().expect("nothing panics under this lock");
        let is_new = under_way().insert((inode, step));
        is_new.then(|| work.inspect(move |_| _ = under_way().remove(&(inode, step))).boxed())
    }

    /// Resolves the intents, and concludes the records, that two inspections both show.
    async fn finish_transactions(
        &self,
        inode: InodeId,
        before: &InodeState,
        after: &InodeState,
        present: &BTreeSet<ClientId>,
    ) -> u64 {
        // The grace period goes by the fifth quickest server, but a transaction may be waiting for the slowest. To abort it
        // would take locks from that server's home, and add to its load.
        let is_overloaded = self.client.has_overloaded_server(inode.set());
        let intents = lasting(&before.intents, &after.intents, |intent| intent.tx);
        let intents =
            Vec::from_iter(intents.filter(|intent| !(is_overloaded && present.contains(&intent.tx.client))));
        let records = Vec::from_iter(lasting(&before.tx_records, &after.tx_records, |record| record.tx));
        let step = |place: usize| match intents.get(place) {
            Some(intent) => {
                let is_left = self.is_left_to_us(inode, intent.tx, self.client.now());
                (
                    intent.deciders.len().max(1),
                    resolve_abandoned_if(&self.client, inode, intent, is_left).boxed(),
                )
            }
            None => {
                let record = records[place - intents.len()];
                let is_left = self.is_left_to_us(inode, record.tx, self.client.now());
                (record.others.len().max(1), conclude(&self.client, inode, record.clone(), is_left).boxed())
            }
        };
        self.allowance.spend_on(inode, intents.len() + records.len(), step).await
    }

    /// Whether this server should lock an inode to finish a transaction, which it `began` to do by asking other inodes.
    ///
    /// The servers begin in turn, so that only one takes the lock. But a slow answer lets the others catch up, and then
    /// reaches all six at once. So they take their turns again, and each first looks at its own copy, which needs no lock.
    async fn is_left_to_us(&self, inode: InodeId, tx: OpId, began: Instant) -> bool {
        if self.client.now() - began < GC_ROUND {
            return true;
        }
        let before_us = inode.group().homes().into_iter().take_while(|slot| *slot != self.id.slot());
        self.client.sleep(GC_STAGGER * before_us.count() as u32).await;
        let Ok(Answer::Inspected(copies)) = self.client.ask(self.id, Query::Inspect(vec![inode])).await
        else {
            return true;
        };
        copies.iter().map(|copy| state(inode, copy)).any(|state| {
            state.intents.iter().any(|it| it.tx == tx) || state.tx_records.iter().any(|it| it.tx == tx)
        })
    }

    async fn collect(&self, abandoned: &Abandoned, views: &[View]) -> u64 {
        let Abandoned { inode, then, now, watched_for, has_live_writer, present, steady: _, warrant } =
            abandoned;
        let (client, inode) = (&self.client, *inode);
        let (before, after) = (state(inode, then), state(inode, now));
        let (mut done, mut steps) = (0, Vec::new());
        let peers = || views.iter().map(|(_, view)| view);
        // Over a slow link, the larger shares of an entry arrive long after the smaller ones.
        let may_be_arriving = *has_live_writer && *watched_for < SLOW_ENTRY_MAX;
        let may_need_none = *watched_for < STARTING_AWAITED_FOR && awaits_starting_holders(now, views);
        if has_stuck_tail(then, now)
            && !may_be_arriving
            && !may_need_none
            && let Some(recovery) = self.begin(
                inode,
                Step::Recover,
                client.apply(inode, Seize { recover: needs_recovery(now, views) }),
            )
        {
            done += recovery.await;
        }
        // The other steps are writes. In a read-only set each would only recover its inode again and again until it failed.
        if !client.is_writable(inode.set()) {
            return done;
        }
        // A client's open reference may have reached only some of the servers, so any one of them can keep the file.
        // Or it may have reached none yet, if that client is paused or its link is slow.
        let is_closed = |it: &Inspected| !it.referenced && it.has_all_opens_of(*watched_for);
        let may_go = warrant.is_some() || after.life == Life::Unborn;
        if may_go && stays_nameless(&before, &after) && is_closed(now) && peers().all(is_closed) {
            steps.extend(self.begin(
                inode,
                Step::CollectOrphan,
                self.collect_orphan(abandoned, after.clone()),
            ));
        }
        // Silence needs witnesses. A client's own word that it has given a lock up needs none.
        let absent = now.locks.iter().filter(|lock| abandoned.is_silent(lock.client, views)).copied();
        let lapsed: BTreeSet<_> = absent
            .filter(|_| !is_planted!("never-revoke-a-silent-clients-locks"))
            .chain(now.given_up.iter().copied())
            .collect();
        if !lapsed.is_empty() {
            steps.extend(self.begin(
                inode,
                Step::LapseFileLocks,
                client.apply(inode, LapseFileLocks(lapsed)),
            ));
        }
        let transactions = self.finish_transactions(inode, &before, &after, present);
        steps.extend(self.once(inode, Step::FinishTransactions, transactions));
        done + join_all(steps).await.into_iter().sum::<u64>()
    }
}

impl Collector for GarbageCollector {
    fn will_free_space(&self, inode: InodeId, inspection: &Inspected) -> bool {
        let is_orphan = || matches!(state(inode, inspection).life, Life::Alive(attrs) if attrs.links == 0);
        !inspection.referenced && is_orphan()
    }

    fn is_abandoned(&self, inode: InodeId, then: &Inspected, now: &Inspected) -> bool {
        let (before, after) = (state(inode, then), state(inode, now));
        has_stuck_tail(then, now)
            || stays_nameless(&before, &after) && !now.referenced
            || now.missed.as_ref().is_some_and(|missed| !missed.is_empty())
            || !now.given_up.is_empty()
            || lasting(&before.intents, &after.intents, |intent| intent.tx).next().is_some()
            || lasting(&before.tx_records, &after.tx_records, |record| record.tx).next().is_some()
    }

    fn may_delete(&self, Abandoned { inode, then, now, .. }: &Abandoned) -> bool {
        !now.referenced && stays_nameless(&state(*inode, then), &state(*inode, now))
    }

    fn settle(&self, inode: InodeId) -> BoxFuture<'_, ()> {
        self.client.apply(inode, StatSettled).map(drop).boxed()
    }

    fn finish<'a>(&'a self, abandoned: &'a Abandoned, views: &'a [View]) -> BoxFuture<'a, u64> {
        self.collect(abandoned, views).boxed()
    }
}

/// A state that does not decode counts as that of an inode that was never born. That cannot get a file deleted,
/// because the operation that collects an orphan reads the state again.
fn state(inode: InodeId, inspected: &Inspected) -> InodeState {
    InodeState::decode(inode, &inspected.metadata).unwrap_or_default()
}

/// The intents or transaction records that two inspections both show. An inode can have tens of thousands.
fn lasting<'a, T: PartialEq>(then: &'a [T], now: &'a [T], tx: fn(&T) -> OpId) -> impl Iterator<Item = &'a T> {
    let then: BTreeMap<OpId, &T> = then.iter().map(|part| (tx(part), part)).collect();
    now.iter().filter(move |part| then.get(&tx(part)) == Some(part))
}

/// Whether a log entry has stayed prepared, or a recovery has got no further than its promise.
fn has_stuck_tail(then: &Inspected, now: &Inspected) -> bool {
    let state = now.replica_state;
    then.replica_state == state && (state.last != state.committed || state.promised > state.last.epoch)
}

/// Whether a stuck tail needs a recovery. One that five servers have is committed, and whoever takes the lock tells them so.
/// A recovery would write its stripes again under a new version, which no earlier copy of a data folder has fragments of.
fn needs_recovery(now: &Inspected, views: &[View]) -> bool {
    let holds_tail = |copy: &Inspected| is_in_sync(&copy.replica_state, now.replica_state.last);
    !holds_tail(now) || 1 + views.iter().filter(|(_, view)| holds_tail(view)).count() < WRITE_QUORUM
}

/// Whether a stuck tail is on five servers, and only seems to need a recovery because some of those do not vote yet.
fn awaits_starting_holders(now: &Inspected, views: &[View]) -> bool {
    let holders = || {
        views.iter().map(|(_, view)| view).filter(|view| view.replica_state.last == now.replica_state.last)
    };
    1 + holders().count() >= WRITE_QUORUM
        && holders().any(|view| view.voter.is_none())
        && needs_recovery(now, views)
}

/// Between two inspections an inode can be born, opened and unlinked, and its open reference may still be on its way.
/// So the inode must have been unborn both times, or without a link both times.
fn stays_nameless(then: &InodeState, now: &InodeState) -> bool {
    match (&then.life, &now.life) {
        (Life::Unborn, Life::Unborn) => now.intents.is_empty(),
        (Life::Alive(then), Life::Alive(now)) => then.links == 0 && now.links == 0,
        _ => false,
    }
}
