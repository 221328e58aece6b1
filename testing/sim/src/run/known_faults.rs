//! Stores that must catch up unasked, since no other store has lost data. The journal knows that they do not.

use sixfold_disk::Snapshot;
use sixfold_fs::Locking;
use sixfold_protocol::SET_SIZE;
use sixfold_protocol::timing::SILENCE_MAX;

use super::wrong_folders::{NEWS, SETTLING};
use super::{Run, check_calm_runs};
use crate::Verdict;
use crate::check::Service;
use crate::fault::Fault;
use crate::world::{Bait, Stop, Trap};

impl Run {
    fn check_nobody_has_lost_data(&mut self) -> Verdict {
        self.pass(8 * SETTLING)?;
        let losses = Vec::from_iter((0..SET_SIZE).map(|server| self.world.server(server).health().loss));
        if losses.iter().all(Option::is_none) {
            Ok(())
        } else {
            Err(format!("two minutes on, the losses are {losses:?}"))
        }
    }
}

/// A copy of a folder is taken, and the folder then goes back and heals. Over time three other disks are replaced, and each heals.
/// At last the copy is restored.
#[test]
#[ignore = "known issue: known-B6"]
fn a_snapshot_that_is_older_than_three_replaced_disks_catches_up() {
    check_calm_runs(5, |run| {
        run.make_history()?;
        let servers = run.some_servers(4);
        let earlier = run.world.drive(servers[0]).disk.snapshot();
        let append = run.workload.append(run.workload.shared[0]);
        run.probe(run.tasks[0].node, append, Service::DELAYED)?;
        let copy = run.swap(vec![(servers[0], earlier)]);
        run.pass(SETTLING)?;
        run.run_bursts()?;
        for &server in &servers[1..] {
            run.swap(vec![(server, Snapshot::default())]);
            run.check_nobody_has_lost_data().map_err(|why| format!("the test is wrong: {why}"))?;
        }
        run.swap(copy);
        run.check_nobody_has_lost_data()
    });
}

/// This is `play_late_witness`, the script for seed 93516, with one more restart of the store that had gone back and been repaired.
#[test]
#[ignore = "known issue: heal-11"]
fn a_store_that_is_found_late_to_have_diverged_does_not_block_the_next_repair_after_a_restart() {
    check_calm_runs(20, |run| {
        run.make_history()?;
        let servers = run.some_servers(SET_SIZE);
        let (witness, first, second) = (servers[0], servers[1], servers[2]);
        let earlier = run.world.drive(first).disk.snapshot();
        let cuts = Vec::from_iter(servers[2..].iter().flat_map(|&peer| [(first, peer), (peer, first)]));
        run.world.network.block(&cuts);
        let writer = run.world.add_node(None, Locking::Eager);
        let append = run.workload.append(run.workload.shared[0]);
        run.probe(writer, append, Service::DELAYED)?;
        run.pass(NEWS)?;
        run.world.stop(witness, Stop::PowerCut);
        run.swap(vec![(first, earlier)]);
        run.pass(SILENCE_MAX + NEWS)?;
        run.world.network.unblock(&cuts);
        run.pass(SETTLING)?;

        let earlier = run.world.drive(second).disk.snapshot();
        run.run_bursts()?;
        run.pass(NEWS)?;
        // A writer dies when its entry has reached three servers.
        let (append, client) =
            (run.workload.append(run.workload.shared[0]), run.world.client(writer).unwrap());
        run.probe(writer, append, Service::DELAYED)?;
        (run.world.trap, run.trap_fault) = (Some(Trap { bait: Bait::LogEntry, spared: 3 }), Fault::Crash);
        let file = run.workload.shared[0].inode;
        run.world.client(writer);
        client
            .clone()
            .spawn(async move { _ = client.set_xattr(file, "user.b".into(), "b".into(), None).await });
        run.pass(NEWS / 50)?;
        run.world.stop(first, Stop::Crash);
        run.swap(vec![(second, earlier)]);
        run.world.start(first);
        run.world.start(witness);
        run.run_bursts()?;
        run.check_nobody_has_lost_data()
    });
}
