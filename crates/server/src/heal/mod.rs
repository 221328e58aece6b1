//! Healing: everything that a server does of its own accord.
//!
//! `sweep` finds the inodes on which this server is behind, `repair` copies what it missed,
//! `chores` finishes what dead clients began, and `tombstones` erases what is left of deleted inodes. All are async
//! tasks of a client in the server.

mod backlog;
mod chores;
mod copy;
mod repair;
mod sweep;
mod tombstones;

use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::future::join_all;
use futures::stream::FuturesUnordered;
use parking_lot::Mutex;
use sixfold_client::Client;
use sixfold_proto::query::{Answer, Inspected, Query};
use sixfold_proto::{InodeId, ServerId};
use sixfold_store::StoreError;

pub(crate) use self::backlog::Backlog;
use crate::core::Core;
use crate::sync_point::SyncPoint;

const SYNC_POLL: Duration = Duration::from_millis(1);

/// What another server knows of an inode.
type View = (ServerId, Inspected);

/// Why a piece of healing has to be tried again later.
#[derive(Debug, thiserror::Error)]
enum Setback {
    #[error("too few servers can supply it")]
    TooFewSources,
    #[error("the inode has moved on, or will not keep still")]
    Moved,
    #[error("this server's disk is full")]
    Full,
    #[error("this server's disk has failed")]
    Disk,
}

type Result<T> = std::result::Result<T, Setback>;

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
        healer.client.spawn(healer.clone().sweep_for_ever());
        healer.client.spawn(healer.clone().do_chores_for_ever());
        healer.client.spawn(healer.clone().erase_tombstones_for_ever());
        healer
    }

    /// Starts a task for each inode that needs repair, as far as the limits allow.
    pub(crate) fn start_repairs(&self) {
        let core = &mut *self.core.lock();
        while let Some(inode) = core.backlog.start_next() {
            self.client.spawn(self.clone().repair_wanted(inode));
        }
    }

    fn with_core<T>(&self, work: impl FnOnce(&mut Core) -> std::result::Result<T, StoreError>) -> Result<T> {
        let core = &mut *self.core.lock();
        if core.failure.is_some() {
            return Err(Setback::Disk);
        }
        work(core).map_err(|error| {
            core.failure = Some(error);
            Setback::Disk
        })
    }

    fn check_room(&self) -> Result<()> {
        self.with_core(|core| Ok(core.store.has_room()))?.then_some(()).ok_or(Setback::Full)
    }

    async fn wait_until_synced(&self, mut point: SyncPoint) -> Result<()> {
        while !self.with_core(|core| Ok(point.is_synced(&core.store)))? {
            self.client.sleep(SYNC_POLL).await;
        }
        Ok(())
    }

    fn peers(&self) -> Vec<ServerId> {
        self.id.set().servers().filter(|&server| server != self.id).collect()
    }

    /// A server that has restarted answers only pings for a lease. If all the others are there, they can
    /// do without it, and writers may be waiting for this one to be their fifth.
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
    async fn inspect(&self, inodes: &[InodeId], enough: fn(&[View]) -> bool) -> Vec<Vec<View>> {
        let mut all = vec![Vec::new(); inodes.len()];
        let ask = |server| self.ask(server, Query::Inspect(inodes.to_vec()));
        let mut answers: FuturesUnordered<_> = self.peers().into_iter().map(ask).collect();
        while !all.iter().all(|views| enough(views))
            && let Some(answer) = answers.next().await
        {
            if let Some((server, Answer::Inspected(inspected))) = answer {
                all.iter_mut().zip(inspected).for_each(|(views, view)| views.push((server, view)));
            }
        }
        all
    }
}
