//! Runs beyond the fault budget: several servers of a set start on empty or old data folders.
//!
//! Calls may fail meanwhile, but none may get a wrong answer. Once the right folders are back, every acknowledged
//! change must be there.

use std::cell::Cell;
use std::collections::BTreeSet;
use std::sync::mpsc::channel;
use std::time::Duration;

use sixfold_disk::{MemoryDisk, Snapshot};
use sixfold_fs::Locking;
use sixfold_fs::ops::Seize;
use sixfold_protocol::entry::ReplicaState;
use sixfold_protocol::generation::Greeting;
use sixfold_protocol::message::Participation;
use sixfold_protocol::query::{Answer, Query};
use sixfold_protocol::salvage::{Plan, Step, sides};
use sixfold_protocol::{InodeId, READ_QUORUM, SET_SIZE, ServerId, SetId, Version, VolumeId};
use sixfold_store::{Cache, Disk, FileName, Identity, Options, Store};

use super::Run;
use crate::Verdict;
use crate::call::{Call, Ending, Handle, Output};
use crate::check::Service;
use crate::dice::Dice;
use crate::fault::some_of_set;
use crate::plan::Scenario;
use crate::workload::WHOLE_FILE;
use crate::world::{NodeId, Stop};

/// Time for each server to tell its peers of a change, and for a holder to say what is committed.
pub(super) const NEWS: Duration = Duration::from_millis(1500);
/// Time for servers that have started to greet each other, and to catch up where they can.
pub(super) const SETTLING: Duration = Duration::from_secs(15);

/// What each of some servers is to be started on.
pub(super) type Folders = Vec<(NodeId, Snapshot)>;
/// What an operator sees of a set before choosing a plan.
type Greetings = [Greeting; SET_SIZE];

impl Run {
    pub(super) fn play_wrong_folders(&mut self) -> Verdict {
        match self.rng.u32(..8) {
            0 => self.play_fork(),
            1 => self.play_unnoticed_rollback(),
            2 => self.play_loss_for_good(),
            3 => self.play_fork_with_a_laggard(),
            _ => self.play_swap_under_load(),
        }
    }

    /// Any mix of empty and old folders, in the middle of writes. The right ones come back with no command.
    fn play_swap_under_load(&mut self) -> Verdict {
        let old = self.make_history()?;
        let count = self.rng.usize(2..=SET_SIZE);
        let servers = self.some_servers(SET_SIZE);
        let (swapped, rest) = servers.split_at(count);
        let laggard = rest.get(1).copied().filter(|_| self.rng.one_in(3));
        laggard.into_iter().for_each(|server| self.world.stop(server, Stop::PowerCut));
        self.hand_out_calls();
        let wait = self.rng.micros(10..100_000);
        self.pass(wait)?;

        // Four old folders that meet no newer one cannot be told from a set that has two servers down.
        let olds_max = if rest.is_empty() { READ_QUORUM - 1 } else { count };
        let olds = self.rng.usize(..=olds_max);
        let pick = |(index, &server): (usize, &NodeId)| {
            (server, if index < olds { old[server].clone() } else { Snapshot::default() })
        };
        let right = self.swap(swapped.iter().enumerate().map(pick).collect());
        if self.rng.one_in(3) {
            rest.iter().for_each(|&server| self.world.stop(server, Stop::PowerCut));
        }
        rest.iter().for_each(|&server| self.world.start(server));
        self.run_bursts()?;
        self.pass(SETTLING)?;
        if count > SET_SIZE - READ_QUORUM && self.count_voters() >= READ_QUORUM {
            return Err(format!("a set goes on with {count} wrong folders"));
        }
        self.put_back(right)?;
        self.world.tally.add("world.folders_put_back", 1);
        self.pass(SETTLING)?;
        self.check_progress()?;
        self.check_healing()?;
        self.check_durability()
    }

    /// Five old folders run without the sixth server, which alone could tell, and take writes.
    fn play_fork(&mut self) -> Verdict {
        let old = self.make_history()?;
        self.stop_clients();
        let servers = self.some_servers(SET_SIZE);
        self.world.stop(servers[0], Stop::PowerCut);
        let right = self.swap(servers[1..].iter().map(|&server| (server, old[server].clone())).collect());
        let stranger = self.world.add_node(None, Locking::Eager);
        for _ in 0..self.rng.scale(1..200) {
            let file = self.rng.pick(&self.workload.shared);
            let (call, client) = (self.workload.append(file), self.world.client(stranger).expect("it runs"));
            client.clone().spawn(async move { drop(call.make(&client).await) });
            self.pass(Duration::from_millis(20))?;
        }
        self.pass(SETTLING)?;
        self.world.stop(stranger, Stop::Crash);
        self.world.start(servers[0]);
        self.pass(SETTLING)?;
        if self.count_voters() > 0 {
            return Err("old folders go on although a newer one has come".into());
        }
        self.put_back(right)?;
        self.salvage_if_needed()?;
        self.check_healing()?;
        self.check_durability()
    }

    /// The laggard keeps what readers have recovered on the old folders, and the right folders return.
    fn play_fork_with_a_laggard(&mut self) -> Verdict {
        let (right, newer) = self.fork_with_a_laggard()?;
        self.put_back(right)?;
        newer.iter().for_each(|&server| self.world.start(server));
        self.salvage_if_needed()?;
        self.check_healing()?;
        self.check_durability()
    }

    /// Three or four old folders start beside a server that was merely down, and readers recover the old contents there.
    /// Returns the right folders, and the newer servers, which are still down.
    pub(super) fn fork_with_a_laggard(&mut self) -> Result<(Folders, Vec<NodeId>), String> {
        (self.plan.scenario, self.plan.bursts) = (Scenario::WrongFolders, 4);
        self.set_up()?;
        self.run_bursts()?;
        let (servers, count) = (self.some_servers(SET_SIZE), self.rng.usize(3..=4));
        let (laggard, swapped, newer) = (servers[0], &servers[1..=count], &servers[count + 1..]);
        self.world.stop(laggard, Stop::PowerCut);
        let old = swapped.iter().map(|&server| (server, self.world.drive(server).disk.snapshot())).collect();
        self.run_bursts()?;
        let append = self.workload.append(self.workload.shared[0]);
        self.probe(self.tasks[0].node, append, Service::DELAYED)?;
        self.pass(NEWS)?;
        self.stop_clients();
        newer.iter().for_each(|&server| self.world.stop(server, Stop::PowerCut));
        let right = self.swap(old);
        self.world.start(laggard);
        self.pass(SETTLING)?;

        let stranger = self.world.add_node(None, Locking::Eager);
        for handle in [self.workload.known.clone(), self.workload.shared.clone()].concat() {
            let client = self.world.client(stranger).expect("it runs");
            client
                .clone()
                .spawn(async move { drop(client.apply(handle.inode, Seize { recover: true }).await) });
        }
        self.pass(SETTLING)?;
        self.world.stop(stranger, Stop::Crash);
        Ok((right, newer.to_vec()))
    }

    /// Three folders are old but for their superblocks, as if they had been copied only a moment ago. The other three
    /// then take all newer files for deleted, and only the quarantine keeps them.
    fn play_unnoticed_rollback(&mut self) -> Verdict {
        let old = self.make_history()?;
        self.stop_clients();
        self.pass(SETTLING)?;
        let mut right = Folders::new();
        for server in self.some_servers(SET_SIZE / 2) {
            self.world.stop(server, Stop::PowerCut);
            let (disk, mut superblock) = (self.world.drive(server).disk.clone(), [0; 24 << 10]);
            right.push((server, disk.snapshot()));
            disk.read(FileName::Superblock, 0, &mut superblock, Cache::Bypass).expect("the disk is sound");
            disk.restore(&old[server]);
            disk.write_and_sync(FileName::Superblock, 0, &superblock).expect("the disk is sound");
        }
        right.iter().for_each(|(server, _)| self.world.start(*server));
        self.pass(SETTLING)?;
        self.revivable = self.revivable_inodes(&old, &right);
        self.workload.known.retain(|handle| !self.revivable.contains(&handle.inode));
        self.swap(right);
        self.salvage_if_needed()?;
        self.check_healing()?;
        self.check_durability()
    }

    /// The inodes that the `right` folders have deleted and forgotten, and whose first log entry is still prepared in all
    /// the `old` copies of those folders. A creator that dies after three sends leaves the same, and recovery keeps that.
    fn revivable_inodes(&self, old: &[Snapshot], right: &Folders) -> BTreeSet<InodeId> {
        let open = |server: NodeId, folder: &Snapshot| {
            let disk = MemoryDisk::new();
            disk.restore(folder);
            let identity = Identity { volume: VolumeId(1), server: ServerId(server as u16) };
            Store::open(disk, identity, Options::tiny()).expect("the disk is sound")
        };
        let state = |store: &mut Store, inode| store.replica(inode).expect("the disk is sound").replica_state;
        let mut inodes = self.world.inodes.clone();
        for (server, folder) in right {
            let (mut old, mut right) = (open(*server, &old[*server]), open(*server, folder));
            inodes.retain(|&inode| {
                let ReplicaState { committed, last, .. } = state(&mut old, inode);
                committed == Version::ZERO
                    && last != committed
                    && state(&mut right, inode).last == Version::ZERO
            });
        }
        inodes
    }

    /// Three or four folders are gone for good. A salvage keeps every name, and every read is right or fails.
    fn play_loss_for_good(&mut self) -> Verdict {
        let old = self.make_history()?;
        self.stop_clients();
        self.pass(SETTLING)?;
        let count = self.rng.usize(3..=4);
        let mut wrong = Folders::new();
        for server in self.some_servers(count) {
            wrong.push((server, if self.rng.bool() { old[server].clone() } else { Snapshot::default() }));
        }
        self.salvage_and_read_all(wrong)
    }

    fn salvage_and_read_all(&mut self, wrong: Folders) -> Verdict {
        self.swap(wrong);
        self.salvage_if_needed()?;
        if self.count_voters() < SET_SIZE {
            return Err("a salvage has not brought the set back".into());
        }
        let node = self.world.add_node(None, Locking::Eager);
        for handle in [self.workload.known.clone(), self.workload.shared.clone()].concat() {
            let is_alive = matches!(
                self.probe(node, Call::Stat(handle), Service::DELAYED)?,
                Ending::Ok(Output::Stat { .. })
            );
            if is_alive && handle.inode.is_directory() {
                self.probe(node, Call::List(handle), Service::DELAYED)?;
            } else if is_alive {
                self.probe(node, Call::Read(handle, WHOLE_FILE), Service::BOUNDED)?;
                self.probe(node, Call::Truncate(handle, 0), Service::DELAYED)?;
            }
        }
        // With what was lost cut off, nothing is left that cannot be rebuilt.
        self.world.stop(node, Stop::Crash);
        self.check_healing()?;
        self.check_durability()
    }

    /// A set is salvaged on four old folders and two empty ones. Then four or more of its right folders turn up, and the
    /// operator keeps those. A power cut may make the operator run that salvage twice, unless it `is_left_alone`.
    #[cfg(test)]
    fn play_second_salvage(&mut self, is_left_alone: bool) -> Verdict {
        let (old, servers) = (self.make_history()?, self.some_servers(SET_SIZE));
        self.stop_clients();
        self.pass(SETTLING)?;
        let mut right = self.swap(servers[..4].iter().map(|&server| (server, old[server].clone())).collect());
        self.pass(SETTLING)?;
        right.extend(self.swap(servers[4..].iter().map(|&server| (server, Snapshot::default())).collect()));
        self.salvage_if_needed()?;

        self.rng.shuffle(&mut right);
        right.truncate(self.rng.usize(READ_QUORUM..=SET_SIZE));
        let kept = Vec::from_iter(right.iter().map(|(server, _)| *server));
        self.swap(right);
        self.pass(SETTLING)?;
        if self.rng.bool() || is_left_alone {
            let (steps, wait, count) =
                (self.rng.usize(1..=3), self.rng.millis(1..1000), self.rng.usize(1..=SET_SIZE));
            self.begin_salvage(
                |servers| Plan::keeping(&kept, servers),
                [Step::Prepare, Step::Settle, Step::Run][steps - 1],
            )?;
            self.pass(wait)?;
            let cut = self.some_servers(count);
            cut.iter().for_each(|&server| self.world.stop(server, Stop::PowerCut));
            cut.iter().for_each(|&server| self.world.start(server));
            self.pass(SETTLING)?;
        }
        if !is_left_alone {
            self.salvage(|servers| Plan::keeping(&kept, servers))?;
        }
        self.check_healing()?;
        self.check_durability()
    }

    /// One server misses some writes, and two others start on old folders. Nothing that those writes touched can be
    /// recovered or repaired until the right folders are back, and the servers must spend little on trying.
    ///
    /// Unless the last writes `are_applied`, they are still prepared, and so give garbage collection work as well. Three
    /// servers then hold enough fragments to recover a small one.
    #[cfg(test)]
    fn play_hopeless_recovery(&mut self, are_applied: bool) -> Verdict {
        let (old, servers) = (self.make_history()?, self.some_servers(3));
        self.world.stop(servers[0], Stop::PowerCut);
        self.run_bursts()?;
        let (node, file) = (self.tasks[0].node, self.workload.shared[0]);
        let append = self.workload.append(file);
        self.probe(node, append, Service::DELAYED)?;
        if are_applied {
            self.pass(NEWS)?;
        }
        let right = self.swap(servers[1..].iter().map(|&server| (server, old[server].clone())).collect());
        self.world.start(servers[0]);
        self.pass(SETTLING)?;

        let node = self.world.add_node(None, Locking::Home);
        let mut steps_per_second = |seconds| {
            let (start, steps) = (self.world.now(), self.steps);
            while self.world.now() < start + Duration::from_secs(seconds) {
                if let Ending::Ok(output) =
                    self.probe(node, Call::Read(file, WHOLE_FILE), Service::BOUNDED)?
                {
                    if are_applied {
                        return Err(format!("three fragments were enough to read {output:?}"));
                    }
                    self.pass(Duration::from_secs(1))?;
                }
            }
            Ok((self.steps - steps) / (self.world.now() - start).as_secs())
        };
        // The rests first have to grow.
        steps_per_second(if are_applied { 80 } else { 160 })?;
        let stuck = steps_per_second(40)?;

        self.swap(right);
        self.pass(SETTLING)?;
        self.probe(node, Call::Read(file, WHOLE_FILE), Service::PROMPT)?;
        self.check_progress()?;
        self.check_healing()?;
        let steps = self.steps;
        self.pass(SETTLING)?;
        let idle = (self.steps - steps) / SETTLING.as_secs();
        if stuck > 2 * idle {
            return Err(format!("a set that is stuck takes {stuck} steps a second, and an idle one {idle}"));
        }
        self.check_durability()
    }

    /// The operator says that all the folders are right, and the salvage must find that lies have destroyed nothing.
    #[cfg(test)]
    fn play_slander(&mut self) -> Verdict {
        self.slander()?;
        self.salvage_if_needed_by(Plan::for_right_folders)?;
        self.check_progress()?;
        self.check_healing()?;
        self.check_durability()
    }

    /// All the folders are right, but somebody with a server's credential lies about them under load. The set may
    /// stop. No server may crash, and no answer may be wrong.
    #[cfg(test)]
    fn slander(&mut self) -> Verdict {
        use sixfold_protocol::access::Role;

        self.make_history()?;
        let role = Role::Server(ServerId(self.rng.u16(..SET_SIZE as u16)));
        for _ in 0..self.rng.scale(1..40) {
            self.hand_out_calls();
            let wait = self.rng.micros(10..500_000);
            self.pass(wait)?;
            self.world.attack_with(role, crate::hostile::Attacker::slander);
        }
        self.run_bursts()?;
        // Whatever a server has noted of the lies, it must be able to start on.
        if self.rng.bool() {
            (0..SET_SIZE).for_each(|server| self.world.stop(server, Stop::PowerCut));
            (0..SET_SIZE).for_each(|server| self.world.start(server));
        }
        Ok(())
    }

    /// Runs the workload twice, and returns a copy of each folder from between.
    pub(super) fn make_history(&mut self) -> Result<Vec<Snapshot>, String> {
        (self.plan.scenario, self.plan.bursts) = (Scenario::WrongFolders, 4);
        self.set_up()?;
        self.run_bursts()?;
        let old = (0..SET_SIZE).map(|server| self.world.drive(server).disk.snapshot()).collect();
        self.run_bursts()?;
        let file: Handle = self.workload.shared[0];
        let append = self.workload.append(file);
        self.probe(self.tasks[0].node, append, Service::DELAYED)?;
        self.pass(NEWS)?;
        Ok(old)
    }

    pub(super) fn some_servers(&mut self, count: usize) -> Vec<NodeId> {
        some_of_set(self.rng.usize(..SET_SIZE), count, &mut self.rng)
    }

    pub(super) fn stop_clients(&mut self) {
        (SET_SIZE..self.world.nodes()).for_each(|node| self.world.stop(node, Stop::Crash));
    }

    /// Restarts servers on other folders, all at once, and returns those that they had.
    pub(super) fn swap(&mut self, folders: Folders) -> Folders {
        folders.iter().for_each(|(server, _)| self.world.stop(*server, Stop::PowerCut));
        let restart = |(server, folder): (NodeId, Snapshot)| {
            let disk = self.world.drive(server).disk.clone();
            let before = disk.snapshot();
            disk.restore(&folder);
            self.world.start(server);
            (server, before)
        };
        folders.into_iter().map(restart).collect()
    }

    pub(super) fn put_back(&mut self, right: Folders) -> Verdict {
        if self.rng.bool() {
            self.swap(right);
            return Ok(());
        }
        right.into_iter().try_for_each(|folder| {
            self.swap(vec![folder]);
            let wait = self.rng.millis(10..8_000);
            self.pass(wait)
        })
    }

    fn count_voters(&self) -> usize {
        let votes =
            |server: &NodeId| self.world.server(*server).health().participation == Participation::Voting;
        (0..SET_SIZE).filter(votes).count()
    }

    /// Does what `sixfold heal --salvage` does, if the set has not come back by itself.
    pub(super) fn salvage_if_needed(&mut self) -> Verdict {
        self.salvage_if_needed_by(|servers| Plan::keeping(&sides(servers)[0], servers))
    }

    fn salvage_if_needed_by(&mut self, choose: impl Fn(&Greetings) -> Plan) -> Verdict {
        self.pass(SETTLING)?;
        let needs_it = |server| self.world.server(server).health().may_need_salvage();
        if !(0..SET_SIZE).any(needs_it) {
            return Ok(());
        }
        self.salvage(choose)
    }

    fn salvage(&mut self, choose: impl Fn(&Greetings) -> Plan) -> Verdict {
        self.begin_salvage(choose, Step::Run)?;
        self.pass(SETTLING)
    }

    /// Returns as soon as all six servers have come to this step.
    fn begin_salvage(&mut self, choose: impl Fn(&Greetings) -> Plan, step: Step) -> Verdict {
        let (admin, plan) = self.plan_salvage(choose)?;
        for server in SetId(0).servers() {
            match self.ask(admin, server, Query::Salvage(plan))? {
                Answer::Done => {}
                other => return Err(format!("server {server} answers the plan with {other:?}")),
            }
        }
        let reached = [const { Cell::new(false) }; SET_SIZE];
        self.wait_until(self.world.now() + 2 * SETTLING, |run| {
            for (server, reached) in reached.iter().enumerate() {
                reached.set(reached.get() || run.world.server(server).health().salvage >= Some(step));
            }
            reached.iter().all(Cell::get)
        })?;
        match reached.iter().position(|reached| !reached.get()) {
            Some(server) => Err(format!("server {server} has not come to {step:?}")),
            None => Ok(()),
        }
    }

    /// Returns as soon as the servers have begun the last step.
    #[cfg(test)]
    pub(super) fn begin_salvage_in_haste(&mut self) -> Verdict {
        self.begin_salvage(|servers| Plan::keeping(&sides(servers)[0], servers), Step::Run)
    }

    /// Returns the operator's node too.
    fn plan_salvage(&mut self, choose: impl Fn(&Greetings) -> Plan) -> Result<(NodeId, Plan), String> {
        self.world.tally.add("world.salvages", 1);
        let admin = self.world.add_node(None, Locking::PerOp);
        let mut greetings = Vec::new();
        for server in SetId(0).servers() {
            match self.ask(admin, server, Query::Superblock)? {
                Answer::Greeting(greeting) => greetings.push(*greeting),
                other => return Err(format!("server {server} shows {other:?} for its superblock")),
            }
        }
        let greetings = greetings.try_into().expect("a set has six servers");
        let plan = choose(&greetings);
        self.world.note(format_args!("salvaging by {plan:?}"));
        Ok((admin, plan))
    }

    fn ask(&mut self, node: NodeId, server: ServerId, query: Query) -> Result<Answer, String> {
        let (client, (sender, answer)) = (self.world.client(node).expect("it runs"), channel());
        client.clone().spawn(async move { drop(sender.send(client.ask(server, query).await)) });
        self.run_until(|_| answer.try_recv().ok())?.map_err(|error| format!("server {server}: {error}"))
    }
}

#[cfg(test)]
mod tests {
    use fastrand::Rng;

    use crate::run::{Run, check_calm_runs};
    use crate::trace::Detail;

    #[test]
    fn wrong_folders_give_no_wrong_answer_and_the_right_ones_bring_everything_back() {
        check_calm_runs(60, Run::play_swap_under_load);
    }

    #[test]
    fn lies_about_peers_crash_no_server_and_destroy_nothing() {
        check_calm_runs(60, Run::play_slander);
    }

    #[test]
    fn a_salvage_that_believes_the_lies_keeps_every_name_and_gives_no_wrong_byte() {
        check_calm_runs(60, |run| run.slander().and_then(|()| run.salvage_and_read_all(Vec::new())));
    }

    #[test]
    fn recoveries_and_repairs_that_cannot_succeed_are_seldom_tried() {
        check_calm_runs(10, |run| run.play_hopeless_recovery(true));
    }

    #[test]
    fn recoveries_that_cannot_decide_on_prepared_entries_are_seldom_tried() {
        check_calm_runs(10, |run| run.play_hopeless_recovery(false));
    }

    /// These seeds draw caches that hold only a few inodes.
    #[test]
    fn a_leader_that_is_short_of_memory_keeps_its_rests() {
        for seed in [101, 143, 176] {
            let run = Run::calm(Rng::with_seed(seed).fork(), Detail::Silent);
            assert_eq!(run.plan.cache_bytes, 16 << 10);
            assert_eq!(run.follow_script(|run| run.play_hopeless_recovery(false)).verdict, Ok(()), "{seed}");
        }
    }

    #[test]
    fn what_old_folders_take_does_not_overwrite_a_newer_one() {
        check_calm_runs(20, Run::play_fork);
    }

    #[test]
    fn what_old_folders_leave_on_a_lagging_server_does_not_outrank_the_right_folders() {
        check_calm_runs(40, Run::play_fork_with_a_laggard);
    }

    #[test]
    fn what_healing_takes_for_deleted_comes_back_from_quarantine() {
        check_calm_runs(20, Run::play_unnoticed_rollback);
    }

    #[test]
    fn a_salvage_keeps_every_name_and_gives_no_wrong_byte() {
        check_calm_runs(20, Run::play_loss_for_good);
    }

    #[test]
    fn right_folders_that_turn_up_after_a_salvage_bring_everything_back() {
        check_calm_runs(20, |run| run.play_second_salvage(false));
    }

    #[test]
    fn a_salvage_outlasts_its_command_and_power_cuts() {
        check_calm_runs(20, |run| run.play_second_salvage(true));
    }

    #[test]
    fn after_a_salvage_a_file_that_only_old_folders_had_is_reported_gone() {
        check_calm_runs(20, |run| {
            let old = run.make_history()?;
            run.stop_clients();
            run.pass(super::SETTLING)?;
            let wrong = run.some_servers(4).into_iter().map(|server| (server, old[server].clone())).collect();
            run.salvage_and_read_all(wrong)
        });
    }
}
