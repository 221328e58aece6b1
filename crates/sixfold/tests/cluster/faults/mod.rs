//! The promises, while servers, clients and disks fail.
//!
//! Most of these tests run a `load`, which keeps a `history` of its calls on each `subject`, and check
//! that history at the end. An error or a long wait needs one of the `excuses`.

mod asides;
mod clients;
mod drives;
mod excuses;
mod folders;
mod full;
mod hard_mounts;
mod healing;
mod history;
mod last_release;
mod load;
mod render_nodes;
mod servers;
mod slow_calls;
mod subject;
mod upgrades;

use crate::support::Cluster;

/// One set, so that every fault touches every file, and the mounts that a load needs.
fn cluster_for_load(flags: &str) -> Cluster {
    Cluster::up(&format!("--sets 1 --mounts {} {flags}", load::COLD + 1))
}

/// Starts the dead servers, and waits until all have caught up.
fn revive(cluster: &Cluster) {
    cluster.dev("start --servers").succeeded();
    cluster.tool("heal --wait 120").succeeded();
}
