//! What a load costs the file system under test. Only the caller of the generator can know how to ask it.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

/// Something that the file system's processes spend.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Cost {
    /// Microseconds of processor time in the mounts.
    MountUs,
    /// Microseconds of processor time in the servers.
    ServerUs,
    /// Requests from the kernel to the mounts.
    FuseRequests,
    /// Requests and replies on the network.
    Messages,
    /// Log entries, each counted once however many servers store it.
    LogEntries,
    /// Syncs of the servers' logs, on all servers together.
    Syncs,
}

/// Totals over some processes. A cost is left out if any of them could not tell it.
pub type Costs = BTreeMap<Cost, f64>;

/// Reads the running totals of the file system's processes on this machine.
pub type Meter<'a> = &'a dyn Fn() -> Costs;

impl Cost {
    /// Every cost, in the order of a report.
    pub const ALL: [Self; 6] =
        [Self::MountUs, Self::ServerUs, Self::FuseRequests, Self::Messages, Self::LogEntries, Self::Syncs];
}

/// Combines the costs that both have. A total that lacked some processes would pass for a saving.
pub fn combine_costs(left: &Costs, right: &Costs, combine: fn(f64, f64) -> f64) -> Costs {
    left.iter().filter_map(|(cost, &left)| Some((*cost, combine(left, *right.get(cost)?)))).collect()
}
