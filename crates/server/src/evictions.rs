//! Keeps a server's evictions in its data folder, so that they outlast a restart of the whole set.

use std::fs;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use sixfold_cluster::replace_file;
use sixfold_protocol::ClientId;
use sixfold_protocol::machine::{Action, Event, LinkId};
use sixfold_protocol::message::{Reply, Request};
use sixfold_protocol::query::{Answer, Query};

use crate::Server;

/// It has a client's id on each line. The store of every release leaves a name that begins like this alone.
const FILE: &str = "sixfold-volume.evicted";
const SAVE_AGAIN_AFTER: Duration = Duration::from_secs(5);

pub(crate) struct EvictionFile {
    path: PathBuf,
    /// How many evictions are on disk.
    saved: usize,
    failed_at: Option<Instant>,
    /// The link and serial of each order to evict that has come since the server last ran.
    orders: Vec<(LinkId, u64)>,
}

impl EvictionFile {
    /// Gives a new server the evictions of its earlier runs. If the file is lost, its peers supply them again.
    pub(crate) fn restore(folder: &Path, server: &mut Server) -> Self {
        let path = folder.join(FILE);
        let text = fs::read_to_string(&path).unwrap_or_default();
        let parse = |line| u64::from_str_radix(line, 16).map(ClientId);
        server.restore_evictions(&Vec::from_iter(text.lines().flat_map(parse)));
        let saved = server.evictions_beyond(0).map_or(0, |all| all.len());
        Self { path, saved, failed_at: None, orders: Vec::new() }
    }

    pub(crate) fn note(&mut self, event: &Event) {
        if let Event::Request(link, Request::Query(serial, Query::Evict(_))) = event {
            self.orders.push((*link, *serial));
            self.failed_at = None;
        }
    }

    /// Syncs any new evictions before the server's `actions` are carried out. They are rare, so it may stand still for that.
    /// If the disk refuses, the server goes by them all the same, but does not answer that they are done.
    pub(crate) fn save(&mut self, server: &Server, actions: &mut [Action]) {
        let orders = std::mem::take(&mut self.orders);
        if self.failed_at.is_some_and(|at| at.elapsed() < SAVE_AGAIN_AFTER) {
            return;
        }
        let Some(clients) = server.evictions_beyond(self.saved) else { return };
        let text = String::from_iter(clients.iter().map(|client| format!("{:016x}\n", client.0)));
        let Err(error) = replace_file(&self.path, &text, 0o644) else {
            self.saved = clients.len();
            return;
        };
        tracing::error!(%error, "cannot keep an eviction yet");
        self.failed_at = Some(Instant::now());
        for action in actions {
            if let Action::Reply(link, Reply::Answer(serial, answer)) = action
                && orders.contains(&(*link, *serial))
            {
                *answer = Answer::Unable;
            }
        }
    }
}
