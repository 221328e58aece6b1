//! Runs in which a store has diverged: it lacks changes that a peer remembers, and has others that the peer never saw.
//!
//! Within the fault budget, such a store must catch up unasked. After a fork it is the right folder, and must wait.

use sixfold_fs::Locking;
use sixfold_protocol::SET_SIZE;
use sixfold_protocol::timing::SILENCE_MAX;

use super::Run;
use super::wrong_folders::{NEWS, SETTLING};
use crate::Verdict;
use crate::call::Call;
use crate::check::Service;
use crate::dice::Dice;
use crate::workload::WHOLE_FILE;
use crate::world::{NodeId, Stop};

impl Run {
    pub(super) fn play_divergence(&mut self) -> Verdict {
        match self.rng.u32(..3) {
            0 => self.play_lone_divergence(true),
            1 => self.play_late_witness(),
            _ => self.play_early_return(),
        }
    }

    /// One folder goes back too little to be noticed, and serves. Then it is restored to a copy with the changes that it
    /// had lost. If `all_restart` in between, its peers might have gone back instead, for all that the superblocks show.
    fn play_lone_divergence(&mut self, all_restart: bool) -> Verdict {
        self.make_history()?;
        let server = self.rng.usize(..SET_SIZE);
        let earlier = self.world.drive(server).disk.snapshot();
        let append = self.workload.append(self.workload.shared[0]);
        self.probe(self.tasks[0].node, append, Service::DELAYED)?;
        let later = self.swap(vec![(server, earlier)]);
        if all_restart {
            (0..SET_SIZE).for_each(|server| self.world.stop(server, Stop::PowerCut));
            (0..SET_SIZE).for_each(|server| self.world.start(server));
        }
        self.pass(SETTLING)?;
        self.run_bursts()?;
        self.pass(NEWS)?;
        self.swap(later);
        self.check_healing()?;
        self.check_durability()
    }

    /// One folder goes back while the only peer that could tell is down, and repairs what it lacks. Returns that witness,
    /// that server, another, and the client whose write was lost.
    fn go_back_unwitnessed(&mut self) -> Result<[NodeId; 4], String> {
        self.make_history()?;
        let servers = self.some_servers(SET_SIZE);
        let (witness, first, second) = (servers[0], servers[1], servers[2]);
        let earlier = self.world.drive(first).disk.snapshot();
        let cuts = Vec::from_iter(servers[2..].iter().flat_map(|&peer| [(first, peer), (peer, first)]));
        self.world.network.block(&cuts);
        let writer = self.world.add_node(None, Locking::Eager);
        let append = self.workload.append(self.workload.shared[0]);
        self.probe(writer, append, Service::DELAYED)?;
        self.pass(NEWS)?;
        self.world.stop(witness, Stop::PowerCut);
        self.swap(vec![(first, earlier)]);
        // The greetings that the cuts have held back must not arrive after all.
        self.pass(SILENCE_MAX + NEWS)?;
        self.world.network.unblock(&cuts);
        self.pass(SETTLING).map(|()| [witness, first, second, writer])
    }

    /// The store that has gone back takes writes. Then a second folder goes back under load, and the witness returns. Both
    /// have to copy from the first.
    fn play_late_witness(&mut self) -> Verdict {
        let [witness, _, second, _] = self.go_back_unwitnessed()?;
        let earlier = self.world.drive(second).disk.snapshot();
        self.run_bursts()?;
        self.pass(NEWS)?;
        self.hand_out_calls();
        let wait = self.rng.micros(10..100_000);
        self.pass(wait)?;
        self.swap(vec![(second, earlier)]);
        if self.rng.bool() {
            let wait = self.rng.millis(1..4_000);
            self.hand_out_calls();
            self.pass(wait)?;
        }
        self.world.start(witness);
        self.run_bursts()?;
        self.pass(SETTLING)?;
        self.check_progress()?;
        self.check_healing()?;
        self.check_durability()
    }

    /// After a fork one right folder returns ahead of the rest, whose servers may be down. With the laggard and the two
    /// newer servers it would make a read quorum, in which the laggard's old contents have the highest epoch.
    fn play_early_return(&mut self) -> Verdict {
        let (mut right, newer) = self.fork_with_a_laggard()?;
        let first = right.split_off(right.len() - 1);
        for (server, _) in right.iter().filter(|_| !self.rng.one_in(3)) {
            self.world.stop(*server, Stop::PowerCut);
        }
        self.swap(first);
        newer.iter().for_each(|&server| self.world.start(server));
        self.pass(SETTLING)?;
        let reader = self.world.add_node(None, Locking::Eager);
        self.probe(reader, Call::Read(self.workload.shared[0], WHOLE_FILE), Service::BOUNDED)?;
        self.world.stop(reader, Stop::Crash);
        self.put_back(right)?;
        self.salvage_if_needed()?;
        self.check_healing()?;
        self.check_durability()
    }
}

#[cfg(test)]
mod tests {
    use sixfold_disk::Snapshot;
    use sixfold_protocol::generation::Loss;

    use super::*;
    use crate::fault::Fault;
    use crate::run::check_calm_runs;
    use crate::world::{Bait, Trap};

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

    #[test]
    fn a_store_that_alone_has_diverged_catches_up_unasked() {
        check_calm_runs(20, |run| run.play_lone_divergence(false));
    }

    #[test]
    fn a_store_that_alone_has_diverged_catches_up_although_all_its_peers_have_restarted() {
        check_calm_runs(20, |run| run.play_lone_divergence(true));
    }

    #[test]
    #[ignore = "known issue: sound-set-needs-operator"]
    fn a_store_that_alone_has_diverged_catches_up_although_three_peers_have_new_disks() {
        check_calm_runs(4, |run| {
            run.make_history()?;
            let earlier = run.world.drive(0).disk.snapshot();
            let append = run.workload.append(run.workload.shared[0]);
            run.probe(run.tasks[0].node, append, Service::DELAYED)?;
            let later = run.swap(vec![(0, earlier)]);
            run.pass(SETTLING)?;
            run.run_bursts()?;
            for peer in 1..4 {
                run.swap(vec![(peer, Snapshot::default())]);
                run.pass(SETTLING)?;
            }
            run.swap(later);
            run.check_nobody_has_lost_data()
        });
    }

    #[test]
    fn a_store_that_is_found_late_to_have_diverged_does_not_block_the_next_repair() {
        check_calm_runs(40, Run::play_late_witness);
    }

    #[test]
    fn a_right_folder_that_returns_first_after_a_fork_waits_for_the_rest() {
        check_calm_runs(20, Run::play_early_return);
    }

    /// This is `play_late_witness` with one more restart of the store that had gone back and been repaired.
    #[test]
    fn a_store_that_is_found_late_to_have_diverged_does_not_block_the_next_repair_after_a_restart() {
        check_calm_runs(20, |run| {
            let [witness, first, second, writer] = run.go_back_unwitnessed()?;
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

    #[test]
    fn a_store_that_is_found_late_to_have_diverged_goes_on_voting_while_another_server_is_down() {
        for restarts in [false, true] {
            check_calm_runs(5, |run| {
                let [_, first, second, writer] = run.go_back_unwitnessed()?;
                let append = run.workload.append(run.workload.shared[0]);
                run.probe(writer, append, Service::DELAYED)?;
                run.pass(SETTLING)?;
                run.world.stop(second, Stop::PowerCut);
                if restarts {
                    (0..SET_SIZE).for_each(|server| run.world.stop(server, Stop::PowerCut));
                }
                (0..SET_SIZE).filter(|&server| server != second).for_each(|server| run.world.start(server));
                run.pass(SETTLING)?;
                let loss = run.world.server(first).health().loss;
                loss.map_or(Ok(()), |loss| Err(format!("the repaired store stays out, because {loss}")))
            });
        }
    }

    /// A copy of a folder is taken, and the folder then goes back and heals. Over time three other disks are replaced, and each heals.
    /// At last the copy is restored. It might as well be the one right folder among peers that were rebuilt from wrong ones.
    #[test]
    fn a_snapshot_that_is_older_than_three_replaced_disks_stays_out_until_it_is_emptied() {
        check_calm_runs(5, |run| {
            run.make_history()?;
            let servers = run.some_servers(4);
            let earlier = run.world.drive(servers[0]).disk.snapshot();
            // The copy must have a change that no peer has heard of. An acknowledgement alone shows neither.
            let peers = (0..SET_SIZE).filter(|&peer| peer != servers[0]);
            let cuts = Vec::from_iter(peers.flat_map(|peer| [(servers[0], peer), (peer, servers[0])]));
            run.world.network.block(&cuts);
            let writer = run.world.add_node(None, Locking::Eager);
            let append = run.workload.append(run.workload.shared[0]);
            run.probe(writer, append, Service::DELAYED)?;
            run.pass(NEWS)?;
            let copy = run.swap(vec![(servers[0], earlier)]);
            run.pass(SILENCE_MAX + NEWS)?;
            run.world.network.unblock(&cuts);
            run.pass(SETTLING)?;
            run.run_bursts()?;
            for &server in &servers[1..] {
                run.swap(vec![(server, Snapshot::default())]);
                run.check_nobody_has_lost_data().map_err(|why| format!("the test is wrong: {why}"))?;
            }
            run.swap(copy);
            run.pass(SETTLING)?;
            if run.world.server(servers[0]).health().loss != Some(Loss::Diverged) {
                return Err("a folder that may be the right one has been overwritten".into());
            }
            let append = run.workload.append(run.workload.shared[0]);
            run.probe(run.tasks[0].node, append, Service::DELAYED)?;
            run.swap(vec![(servers[0], Snapshot::default())]);
            run.check_nobody_has_lost_data()
        });
    }
}
