//! Healing: everything that a server does of its own accord.
//!
//! `anti_entropy` finds the inodes on which this server is behind, `repair` copies what it missed,
//! `gc` finishes what dead clients began, and `tombstones` erases what is left of deleted inodes.
//! `quarantine` keeps aside what the peers have forgotten. All are async tasks of a client in the server.

mod anti_entropy;
mod backlog;
mod copy;
mod gc;
mod quarantine;
mod repair;
mod tombstones;

use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::future::join_all;
use futures::stream::FuturesUnordered;
use parking_lot::Mutex;
use sixfold_fs::Client;
use sixfold_protocol::generation::Greeting;
use sixfold_protocol::query::{Answer, Inspected, Query};
use sixfold_protocol::{InodeId, ServerId};
use sixfold_store::StoreError;

pub(crate) use self::backlog::Backlog;
use crate::core::Core;
use crate::sync_point::SyncPoint;

const SYNC_POLL: Duration = Duration::from_millis(1);

/// What another server knows of an inode.
type View = (ServerId, Inspected);

/// Why a piece of healing has to be tried again later.
#[derive(Debug, thiserror::Error)]
enum RetryReason {
    #[error("too few servers can supply it")]
    TooFewSources,
    #[error("the inode has moved on, or will not keep still")]
    Moved,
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

#[derive(Clone)]
pub(crate) struct Healer {
    core: Arc<Mutex<Core>>,
    client: Client,
    id: ServerId,
}

impl Healer {
    pub(crate) fn start(core: Arc<Mutex<Core>>, client: Client) -> Self {
        let id = core.lock().id;
        let healer = Self { core, client, id };
        healer.client.spawn(healer.clone().run_anti_entropy());
        healer.client.spawn(healer.clone().run_gc());
        healer.client.spawn(healer.clone().erase_tombstones_for_ever());
        healer.client.spawn(healer.clone().end_quarantines_for_ever());
        healer
    }

    /// Starts a task for each peer that is due a greeting, and for each inode that needs repair, as far as the
    /// limits allow.
    pub(crate) fn start_tasks(&self) {
        let core = &mut *self.core.lock();
        while let Some(peer) = core.peering.poll_greeting(core.now) {
            self.client.spawn(self.clone().greet(peer, core.peering.greeting()));
        }
        while core.peering.may_heal()
            && let Some(inode) = core.backlog.start_next()
        {
            self.client.spawn(self.clone().repair_wanted(inode));
        }
    }

    async fn greet(self, peer: ServerId, greeting: Greeting) {
        let answer = self.client.ask(peer, Query::Greet(Box::new(greeting))).await;
        let core = &mut *self.core.lock();
        core.peering.note_greeted(peer, matches!(answer, Ok(Answer::Greeting(_))), core.now);
        if let Ok(Answer::Greeting(theirs)) = answer {
            core.handle_greeting(peer, &theirs);
        }
    }

    fn with_core<T>(&self, work: impl FnOnce(&mut Core) -> std::result::Result<T, StoreError>) -> Result<T> {
        let core = &mut *self.core.lock();
        if core.failure.is_some() {
            return Err(RetryReason::Disk);
        }
        work(core).map_err(|error| {
            core.failure = Some(error);
            RetryReason::Disk
        })
    }

    fn check_room(&self) -> Result<()> {
        self.with_core(|core| Ok(core.store.has_room()))?.then_some(()).ok_or(RetryReason::Full)
    }

    async fn wait_until_synced(&self, mut point: SyncPoint) -> Result<()> {
        while !self.with_core(|core| Ok(point.is_synced(&core.store)))? {
            self.client.sleep(SYNC_POLL).await;
        }
        Ok(())
    }

    async fn wait_until_all_is_synced(&self, inodes: &[InodeId]) -> Result<()> {
        let point = self.with_core(|core| Ok(SyncPoint::of(&core.store, inodes)))?;
        self.wait_until_synced(point).await
    }

    fn peers(&self) -> Vec<ServerId> {
        self.id.set().servers().filter(|&server| server != self.id).collect()
    }

    /// A call to a server that is down may take a while to fail. If all the others are there, they can
    /// do without that server, and writers may be waiting for this one to be their fifth.
    async fn ask(&self, server: ServerId, query: Query) -> Option<(ServerId, Answer)> {
        if self.client.down(self.id.set()).into_iter().filter(|down| *down != self.id).eq([server]) {
            return None;
        }
        Some((server, self.client.ask(server, query).await.ok()?))
    }

    /// The answers of those that answer.
    async fn ask_each(&self, servers: &[ServerId], query: Query) -> Vec<(ServerId, Answer)> {
        let answers = join_all(servers.iter().map(|&server| self.ask(server, query.clone()))).await;
        answers.into_iter().flatten().collect()
    }

    /// For each inode, what the other servers that answer know of it. Those that are slow are not
    /// waited for once the rest have said `enough` of every inode.
    ///
    /// The copy of a peer that does not vote on the inode shows as partial, and so is evidence of nothing.
    async fn inspect(&self, inodes: &[InodeId], enough: fn(&[View]) -> bool) -> Vec<Vec<View>> {
        let mut all = vec![Vec::new(); inodes.len()];
        let ask = |server| self.ask(server, Query::Inspect(inodes.to_vec()));
        let mut answers: FuturesUnordered<_> = self.peers().into_iter().map(ask).collect();
        while !all.iter().all(|views| enough(views))
            && let Some(answer) = answers.next().await
        {
            let Some((server, Answer::Inspected(inspected))) = answer else { continue };
            let peering = &self.core.lock().peering;
            for (views, mut view) in all.iter_mut().zip(inspected) {
                view.replica_state.partial |= !view.voter.is_some_and(|boot| peering.believes(server, boot));
                views.push((server, view));
            }
        }
        all
    }
}
