//! Everything that can go wrong, and how each is put right.

use std::time::Duration;

use fastrand::Rng;
use sixfold_disk::DriveFault;
use sixfold_protocol::SET_SIZE;
use sixfold_protocol::timing::LEASE_MAX;

use crate::check::Harm;
use crate::dice::Dice;
use crate::world::{Damage, Flaw, NodeId, Stop, World};

#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum Fault {
    Crash,
    PowerCut,
    Pause,
    /// One node can talk to no other.
    Isolate,
    /// Two servers of a set stop together.
    TwoDown,
    ThreeDown,
    SetPowerCut,
    /// The nodes fall into two sides.
    Partition,
    /// One side hears the other, and is not heard.
    OneWayPartition,
    /// Some pairs of nodes lose touch, in one direction or both.
    PatchyNetwork,
    BreakConnections,
    StallConnections,
    /// One connection to another server of its set dies unnoticed.
    DeadConnection,
    ClockJump,
    SlowDisk,
    FailedSyncs,
    FullDisk,
    /// A server stops, and comes back with less than it had synced.
    Forget(Damage),
    /// All that the budget allows at once: a node dies, a disk forgets, and two more servers are cut off.
    Ambush,
    /// A whole set restarts in a moment, while one node is cut off and cannot tell.
    UnseenRestart,
    /// A node dies, and the last that it sent arrives only when its leases are over.
    LastWords,
    /// A server's link is slow, or loses packets.
    BadLink,
    /// Each client loses a server, and no two of six lose the same.
    MissedServers,
    /// One of a server's drives, for a while.
    Drive(DriveFault),
    /// One of a server's drives is unmounted for a while.
    MissingDrive,
    /// A server gets a new drive, and an old one is drained.
    DrainedDrive,
}

/// What ends a fault.
#[derive(Debug)]
pub(crate) enum Remedy {
    Start(NodeId),
    Resume(NodeId),
    Unblock(Vec<(NodeId, NodeId)>),
    FixDisk(NodeId),
    FixLink(NodeId),
    FixDrives(NodeId),
}

impl Fault {
    /// What storms are drawn from. A longer list would change every seed, so `plan` adds `LastWords` itself.
    pub(crate) const ALL: &[Self] = &[
        Self::Crash,
        Self::Crash,
        Self::PowerCut,
        Self::Pause,
        Self::Isolate,
        Self::TwoDown,
        Self::ThreeDown,
        Self::SetPowerCut,
        Self::Partition,
        Self::OneWayPartition,
        Self::PatchyNetwork,
        Self::BreakConnections,
        Self::StallConnections,
        Self::ClockJump,
        Self::SlowDisk,
        Self::FailedSyncs,
        Self::FullDisk,
        Self::Forget(Damage::Rollback),
        Self::Forget(Damage::LostSyncs),
        Self::Forget(Damage::Empty),
        Self::Forget(Damage::FlippedBits),
        Self::Ambush,
        Self::UnseenRestart,
    ];

    pub(crate) const OF_DRIVES: &[Self] = &[
        Self::Drive(DriveFault::Hangs),
        Self::Drive(DriveFault::IsDead),
        Self::Drive(DriveFault::FailsReads),
        Self::Drive(DriveFault::FailsWrites),
        Self::Drive(DriveFault::IsFull),
        Self::MissingDrive,
        Self::DrainedDrive,
        Self::Forget(Damage::LostDrive),
        Self::Forget(Damage::ReplacedDrive),
        Self::Forget(Damage::OldDrive),
    ];

    /// The ways in which one node can be lost to all the others.
    pub(crate) const LOSSES: &[Self] = &[Self::Crash, Self::PowerCut, Self::Pause, Self::Isolate];

    /// Whether a running server may hear nothing from a living client for seconds.
    pub(crate) fn silences_clients(self) -> bool {
        let network = matches!(self, Self::Partition | Self::OneWayPartition | Self::PatchyNetwork);
        network
            || matches!(self, Self::BadLink | Self::MissedServers)
            || matches!(
                self,
                Self::Pause | Self::Isolate | Self::StallConnections | Self::Ambush | Self::UnseenRestart
            )
    }

    /// Makes it happen, to `node` if that makes sense, or else to a server.
    pub(crate) fn strike(self, node: NodeId, world: &mut World, rng: &mut Rng) -> Vec<Remedy> {
        let server = if node < world.servers() { node } else { rng.usize(..world.servers()) };
        let nodes = world.nodes();
        let side: Vec<bool> = (0..nodes).map(|other| other == node || rng.one_in(3)).collect();
        match self {
            Self::Crash => return stop(world, &[node], Stop::Crash),
            Self::PowerCut => return stop(world, &[node], Stop::PowerCut),
            Self::TwoDown | Self::ThreeDown => {
                let count = if self == Self::TwoDown { 2 } else { 3 };
                let how = rng.pick(&[Stop::Crash, Stop::PowerCut]);
                return stop(world, &some_of_set(server, count, rng), how);
            }
            Self::SetPowerCut => return stop(world, &some_of_set(server, SET_SIZE, rng), Stop::PowerCut),
            Self::Forget(damage) => {
                world.damage(server, damage);
                return stop(world, &[server], Stop::PowerCut);
            }
            Self::Ambush => return ambush(node, some_of_set(server, 3, rng), world),
            Self::UnseenRestart => {
                let remedies = Self::Isolate.strike(node, world, rng);
                let others = some_of_set(server, SET_SIZE, rng).into_iter().filter(|other| *other != node);
                stop(world, &others.collect::<Vec<_>>(), Stop::Crash)
                    .into_iter()
                    .for_each(|start| start.apply(world));
                return remedies;
            }
            Self::LastWords => {
                world.hold_up_last_words(node, LEASE_MAX + rng.millis(200..2_500));
                return stop(world, &[node], Stop::PowerCut);
            }
            Self::Pause => {
                world.pause(node);
                return vec![Remedy::Resume(node)];
            }
            Self::Isolate => return block(world, |from, to| from == node || to == node),
            Self::Partition => return block(world, |from, to| side[from] != side[to]),
            Self::OneWayPartition => {
                let unheard = rng.bool();
                return block(world, |from, to| side[from] == unheard && side[to] != unheard);
            }
            Self::PatchyNetwork => {
                return block(world, |from, _| rng.one_in(if from == node { 2 } else { 8 }));
            }
            Self::BadLink => {
                let flaws =
                    [Flaw::Delay(rng.millis(5..400)), Flaw::Loss(rng.u32(3..10)), Flaw::NoLargePackets];
                world.network.set_flaw(server, Some(rng.pick(&flaws)));
                return vec![Remedy::FixLink(server)];
            }
            Self::MissedServers => {
                let (servers, both_ways) = (world.servers(), rng.bool());
                let misses = |client, missed| client >= servers && missed == (client + server) % SET_SIZE;
                return block(world, |from, to| misses(from, to) || both_ways && misses(to, from));
            }
            Self::Drive(fault) => {
                world.drive(server).any_bay().set_fault(Some(fault));
                return vec![Remedy::FixDrives(server)];
            }
            Self::MissingDrive => {
                world.drive(server).unmount_any();
                return vec![Remedy::FixDrives(server)];
            }
            Self::DrainedDrive => world.drive(server).drain_any(),
            Self::BreakConnections => world.network.break_some(rng.pick(&[1, 3, 10])),
            Self::StallConnections => world.network.stall_some(rng.pick(&[2, 5])),
            Self::DeadConnection => world.network.kill_one(&some_of_set(server, SET_SIZE, rng)[1..]),
            Self::ClockJump => {
                world.jump_clock(node, rng.scale(1 << 20..1 << 55) as i64 * rng.pick(&[1, -1]))
            }
            Self::SlowDisk => world.drive(server).slow_down(rng.millis(5..3_000)),
            Self::FailedSyncs => world.drive(server).fail_syncs(),
            Self::FullDisk => world.drive(server).fill(),
        }
        let on_disk = matches!(self, Self::SlowDisk | Self::FailedSyncs | Self::FullDisk);
        on_disk.then_some(Remedy::FixDisk(server)).into_iter().collect()
    }
}

impl Remedy {
    /// How long a fault lasts: as often less than a round trip's worth of timeouts as over a lease.
    pub(crate) fn delay(rng: &mut Rng) -> Duration {
        if rng.bool() { rng.millis(1..2_000) } else { rng.millis(1_000..9_000) }
    }

    /// What is missing until it is applied, unless that is a node's process.
    pub(crate) fn harm(&self) -> Option<Harm> {
        match self {
            Self::Start(_) | Self::Resume(_) => None,
            Self::FixDisk(node) | Self::FixLink(node) | Self::FixDrives(node) => Some(Harm::Node(*node)),
            Self::Unblock(pairs) => Some(Harm::Links(pairs.clone())),
        }
    }

    pub(crate) fn apply(self, world: &mut World) {
        match self {
            Self::Start(node) => world.start(node),
            Self::Resume(node) => world.resume(node),
            Self::Unblock(pairs) => world.network.unblock(&pairs),
            Self::FixDisk(node) => world.drive(node).fix(),
            Self::FixDrives(node) => world.drive(node).fix_drives(),
            Self::FixLink(node) => world.network.set_flaw(node, None),
        }
    }
}

/// `count` servers of the set of `server`, which is one of them.
pub(crate) fn some_of_set(server: NodeId, count: usize, rng: &mut Rng) -> Vec<NodeId> {
    let first = server - server % SET_SIZE;
    let mut others: Vec<NodeId> = (first..first + SET_SIZE).filter(|other| *other != server).collect();
    rng.shuffle(&mut others);
    [&[server], &others[..count - 1]].concat()
}

fn ambush(node: NodeId, servers: Vec<NodeId>, world: &mut World) -> Vec<Remedy> {
    let (forgetful, hidden) = (servers[0], &servers[1..]);
    let mut remedies = block(world, |from, to| hidden.contains(&from) || hidden.contains(&to));
    remedies.extend(stop(world, &[node], Stop::Crash));
    world.damage(forgetful, Damage::LostSyncs);
    world.stop(forgetful, Stop::Crash);
    world.start(forgetful);
    remedies
}

fn stop(world: &mut World, nodes: &[NodeId], how: Stop) -> Vec<Remedy> {
    nodes.iter().for_each(|node| world.stop(*node, how));
    nodes.iter().copied().map(Remedy::Start).collect()
}

fn block(world: &mut World, mut cut: impl FnMut(NodeId, NodeId) -> bool) -> Vec<Remedy> {
    let nodes = world.nodes();
    let all = (0..nodes).flat_map(|from| (0..nodes).map(move |to| (from, to)));
    let pairs: Vec<_> = all.filter(|(from, to)| from != to && cut(*from, *to)).collect();
    world.network.block(&pairs);
    vec![Remedy::Unblock(pairs)]
}
