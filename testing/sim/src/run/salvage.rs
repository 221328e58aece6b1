//! What a salvage may lose: only stripes that are on too few stores, and never in silence.

use std::time::Duration;

use sixfold_disk::{MemoryDisk, Snapshot};
use sixfold_fs::Locking;
use sixfold_protocol::{SET_SIZE, STRIPE};
use sixfold_store::{Disk, FileName};

use super::wrong_folders::{NEWS, SETTLING};
use super::{Run, check_calm_runs};
use crate::Verdict;
use crate::call::Call;
use crate::check::Service;
use crate::ink::Ink;
use crate::world::{NodeId, Stop};

const STRIPES: u64 = 24;

impl Run {
    /// Writes some stripes of the first shared file, with bytes that no other `round` has.
    fn write_stripes(&mut self, writer: NodeId, round: u64, first: u64, count: u64) -> Verdict {
        let stripe = STRIPE as u64;
        let ink = Ink::default().part(round * STRIPES * stripe, count * stripe);
        let call = Call::Write(self.workload.shared[0], first * stripe, ink);
        self.probe(writer, call, Service::DELAYED).map(drop)
    }

    /// The read must succeed, and the history checks its bytes.
    fn read_stripes(&mut self, first: u64, count: u64) -> Verdict {
        let (reader, stripe) = (self.world.add_node(None, Locking::Eager), STRIPE as u64);
        let call = Call::Read(self.workload.shared[0], first * stripe..(first + count) * stripe);
        self.probe(reader, call, Service::DELAYED).map(drop)
    }

    /// Returns the writer, once all six servers have applied its write.
    fn fill_file(&mut self) -> Result<NodeId, String> {
        self.set_up()?;
        let writer = self.world.add_node(None, Locking::Eager);
        self.write_stripes(writer, 0, 0, STRIPES)?;
        self.pass(SETTLING).map(|()| writer)
    }
}

#[test]
fn a_salvage_keeps_the_stripes_between_two_that_it_loses() {
    check_calm_runs(4, |run| {
        let (writer, servers) = (run.fill_file()?, run.some_servers(3));
        let old = servers.into_iter().map(|it| (it, run.world.drive(it).disk.snapshot())).collect();
        run.write_stripes(writer, 1, 0, 1)?;
        run.write_stripes(writer, 2, STRIPES - 1, 1)?;
        run.pass(NEWS)?;
        run.stop_clients();
        run.swap(old);
        run.salvage_if_needed()?;
        run.read_stripes(1, STRIPES - 2)
    });
}

type Mishap = fn(&MemoryDisk);

fn lose_disk(disk: &MemoryDisk) {
    disk.restore(&Snapshot::default());
}

/// The superblock stays, so no peer takes the store for old.
fn lose_wal(disk: &MemoryDisk) {
    [false, true]
        .into_iter()
        .for_each(|file| disk.shorten(FileName::Wal(file), 0).expect("the disk is sound"));
}

/// A write misses one server, and two of the five that have it lose it before they hear that it is committed.
///
/// Returns the one that missed it, those two, and one that still has it.
fn lose_two_of_five_holders(run: &mut Run, stripes: u64, mishap: Mishap) -> Result<Vec<NodeId>, String> {
    let (writer, servers) = (run.fill_file()?, run.some_servers(4));
    run.world.stop(servers[0], Stop::PowerCut);
    run.pass(Duration::from_secs(1))?;
    run.write_stripes(writer, 1, 0, stripes)?;
    (0..run.world.nodes()).for_each(|node| run.world.stop(node, Stop::PowerCut));
    servers[1..3].iter().for_each(|&server| mishap(&run.world.drive(server).disk));
    (0..SET_SIZE).for_each(|server| run.world.start(server));
    Ok(servers)
}

#[test]
fn a_write_that_two_lost_disks_leave_on_three_servers_reads_back() {
    for stripes in [1, STRIPES] {
        check_calm_runs(6, |run| {
            lose_two_of_five_holders(run, stripes, lose_disk)?;
            run.salvage_if_needed()?;
            run.read_stripes(0, stripes)
        });
    }
}

/// An ordinary rebuild waits until the write is recovered, but a salvage does not, and this one ends before garbage collection
/// has begun. Then one of the three holders goes down for a while, and so many of the two rebuilt servers restart.
fn lose_a_holder_after_the_salvage(run: &mut Run, restarts: usize, mishap: Mishap) -> Verdict {
    let servers = lose_two_of_five_holders(run, 1, mishap)?;
    let (rebuilt, holder) = (&servers[1..3], servers[3]);
    run.begin_salvage_in_haste()?;
    let are_rebuilt = |run: &Run| rebuilt.iter().all(|&it| run.world.server(it).health().is_in_sync());
    run.wait_until(run.world.now() + SETTLING, are_rebuilt)?;
    run.world.stop(holder, Stop::Crash);
    for &server in &rebuilt[..restarts] {
        run.world.stop(server, Stop::Crash);
        run.world.start(server);
    }
    run.pass(SETTLING)?;
    run.world.start(holder);
    run.pass(SETTLING)?;
    run.read_stripes(0, 1)
}

#[test]
fn a_write_that_two_lost_disks_leave_on_three_servers_outlasts_an_outage_of_one_and_restarts() {
    for restarts in 0..=2 {
        check_calm_runs(6, |run| lose_a_holder_after_the_salvage(run, restarts, lose_disk));
    }
}

#[test]
fn a_write_that_two_lost_wals_leave_on_three_servers_outlasts_an_outage_of_one_and_restarts() {
    check_calm_runs(6, |run| lose_a_holder_after_the_salvage(run, 2, lose_wal));
}

/// Whether peers remember more of a damaged store than it has depends on the moment of the power cut, so this takes many seeds.
#[test]
fn a_salvaged_store_remembers_a_loss_that_no_peer_has_seen() {
    check_calm_runs(40, |run| lose_a_holder_after_the_salvage(run, 2, lose_wal));
}
