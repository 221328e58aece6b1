//! Many clients without FUSE, inside this process.

use std::path::PathBuf;
use std::sync::Arc;

use anyhow::Result;
use sixfold_bench::{Cost, Costs};
use sixfold_cluster::{Access, Connection, Options};

use super::unmounted::Unmounted;

pub(super) struct Crowd {
    connections: Vec<Connection>,
    /// What stands for each client's mount point.
    pub(super) tops: Vec<PathBuf>,
}

impl Crowd {
    pub(super) fn start(access: &Access, clients: usize) -> Result<Self> {
        sixfold_bench::allow_many_open_files();
        let start = |index| {
            Connection::open(access, Options { name: format!("bench {index}"), ..Options::default() })
        };
        let connections = (0..clients).map(start).collect::<Result<Vec<_>, _>>()?;
        let attach =
            |connection: &Connection| sixfold_bench::fs::attach(Arc::new(Unmounted(connection.clone())));
        Ok(Self { tops: connections.iter().map(attach).collect(), connections })
    }

    /// Adds these clients' share to what the servers have spent. Their processor time cannot be told from the generator's.
    pub(super) fn add_costs(&self, costs: &mut Costs) {
        let entries: u64 =
            self.connections.iter().map(|connection| connection.client().stats().entries).sum();
        for (cost, own) in
            [(Cost::Messages, sixfold_transport::messages_received()), (Cost::LogEntries, entries)]
        {
            costs.entry(cost).and_modify(|total| *total += own as f64);
        }
        costs.remove(&Cost::MountUs);
        costs.remove(&Cost::FuseRequests);
    }
}

impl Drop for Crowd {
    fn drop(&mut self) {
        self.connections.iter().for_each(Connection::leave);
    }
}
