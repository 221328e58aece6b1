//! Healing: everything that a server does of its own accord.
//!
//! `sweep` finds the inodes on which this server is behind, `repair` copies what it missed, and
//! `chores` finishes what dead clients began. All three are async tasks of the server's own client.

mod backlog;
mod chores;
mod copy;
mod repair;
mod sweep;

use std::sync::Arc;

use futures::future::join_all;
use parking_lot::Mutex;
use sixfold_client::Client;
use sixfold_proto::query::{Answer, Inspected, Query};
use sixfold_proto::{InodeId, ServerId};
use sixfold_store::StoreError;

pub(crate) use self::backlog::Backlog;
use crate::core::Core;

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

    fn peers(&self) -> Vec<ServerId> {
        self.id.set().servers().filter(|&server| server != self.id).collect()
    }

    /// The answers of those that answer.
    async fn ask_each(&self, servers: &[ServerId], query: Query) -> Vec<(ServerId, Answer)> {
        let answers = join_all(servers.iter().map(|&server| self.client.ask(server, query.clone()))).await;
        servers.iter().zip(answers).filter_map(|(&server, answer)| Some((server, answer.ok()?))).collect()
    }

    /// For each inode, what the other servers that answer know of it.
    async fn inspect(&self, inodes: &[InodeId]) -> Vec<Vec<(ServerId, Inspected)>> {
        let mut all = vec![Vec::new(); inodes.len()];
        for (server, answer) in self.ask_each(&self.peers(), Query::Inspect(inodes.to_vec())).await {
            if let Answer::Inspected(inspected) = answer {
                all.iter_mut().zip(inspected).for_each(|(views, view)| views.push((server, view)));
            }
        }
        all
    }
}
