//! Short runs that check what read leases save, and how long they may hold a writer up.
//!
//! No answer is wrong if the rules 9 to 11 of read leases are broken, so these runs count messages and time calls.

use std::time::Duration;

use sixfold_fs::Locking;
use sixfold_fs::inode::Kind;
use sixfold_protocol::timing::{IDLE_AFTER, LEASE_AFTER};

use super::{Run, Script};
use crate::Verdict;
use crate::call::{Call, Handle, Place};
use crate::check::Service;
use crate::dice::Dice;
use crate::fault::Fault;
use crate::workload::{FIRST_SHARED_LETTER, WHOLE_FILE};
use crate::world::{NodeId, Stop};

/// How long a home's session lease lasts, and so the longest that a recall takes to run out.
const LEASE: Duration = Duration::from_millis(600);
/// What a write is owed if it waits for one recall to run out.
const ONE_RECALL: Service = Service { wait_max: Duration::from_millis(800), ..Service::PROMPT };
/// What it is owed if it waits for none.
const NO_RECALL: Service = Service { wait_max: Duration::from_millis(200), ..Service::PROMPT };
/// Long enough for what the setting up has changed to be leased.
const WARM_UP: Duration = LEASE_AFTER.saturating_mul(2);
const WATCHED: Duration = Duration::from_secs(3);

fn at_most(count: u64, limit: u64, what: &str) -> Verdict {
    if count <= limit { Ok(()) } else { Err(format!("{count} {what}, and the limit is {limit}")) }
}

impl Run {
    pub(super) fn play_lease_costs(&mut self) -> Verdict {
        self.plan.lockings.fill(Locking::Home);
        self.set_up()?;
        self.world.tally.add("world.lease_costs", 1);
        let scripts: [Script; 6] = [
            Self::read_what_never_changes,
            Self::read_a_hot_file,
            Self::lose_a_reader,
            Self::lose_the_home,
            Self::ignore_recalls,
            Self::walk_through_a_busy_directory,
        ];
        self.rng.pick(&scripts)(self)
    }

    /// Rule 10: a client that is using its leases sends only a few renewals, and an idle one sends nothing.
    fn read_what_never_changes(&mut self) -> Verdict {
        let (file, reader) = (self.workload.shared[0], self.reader());
        let calls = [(reader, Call::Stat(file)), (reader, Call::Read(file, WHOLE_FILE))];
        self.keep_calling(WARM_UP, |_| calls.to_vec())?;
        let (forwards, renewals) =
            self.requests_of(reader, |run| run.keep_calling(WATCHED, |_| calls.to_vec()))?;
        at_most(forwards, 0, "reads of an unchanged file were forwarded")?;
        at_most(renewals, WATCHED.div_duration_f32(LEASE / 3) as u64, "renewals were asked for")?;
        let (forwards, renewals) = self.requests_of(reader, |run| run.pass(2 * IDLE_AFTER))?;
        at_most(forwards + renewals, 0, "requests came from an idle client")
    }

    /// Rule 9: the writes to a file that keeps changing recall nothing.
    fn read_a_hot_file(&mut self) -> Verdict {
        let (file, reader, writer) = (self.workload.shared[0], self.reader(), self.writer());
        let calls = |run: &mut Self| vec![(writer, run.workload.append(file)), (reader, Call::Stat(file))];
        self.keep_calling(LEASE, calls)?;
        let before = self.world.tally.count("leases.recalled_whole");
        self.keep_calling(WATCHED, calls)?;
        at_most(self.world.tally.count("leases.recalled_whole") - before, 0, "recalls held up a hot file")
    }

    /// Rule 10: a reader that is dead, paused or cut off holds a write up for one lease.
    fn lose_a_reader(&mut self) -> Verdict {
        let (file, reader) = self.lease_the_file()?;
        self.rng.pick(Fault::LOSSES).strike(reader, &mut self.world, &mut self.rng);
        self.append(file, ONE_RECALL)
    }

    /// Rule 10: a home that has given leases is replaced as quickly as any other.
    fn lose_the_home(&mut self) -> Verdict {
        let (file, reader) = self.lease_the_file()?;
        let home = self.world.leases(reader).home(file.inode).ok_or("no lease was given")?;
        self.world.stop(home, self.rng.pick(&[Stop::Crash, Stop::PowerCut]));
        self.append(file, Service::PROMPT)?;
        self.probe(reader, Call::Stat(file), Service::PROMPT).map(drop)
    }

    /// Rule 6: a client that keeps renewing, but answers no recall, delays writers only once.
    fn ignore_recalls(&mut self) -> Verdict {
        let (file, reader) = self.lease_the_file()?;
        self.world.lose_returned_leases(reader);
        self.append(file, ONE_RECALL)?;
        self.keep_calling(WARM_UP, |_| vec![(reader, Call::Stat(file))])?;
        self.append(file, NO_RECALL)
    }

    /// Rule 11: one client's changes to a directory cost nothing to another that walks through it.
    fn walk_through_a_busy_directory(&mut self) -> Verdict {
        let (dir, reader, writer) = (self.workload.known[1], self.reader(), self.writer());
        let [walked, changing] = [FIRST_SHARED_LETTER, b'a'].map(|letter| Place { dir, letter });
        let calls = |run: &mut Self| {
            let create = Call::Create(changing, run.workload.tag(), Kind::File);
            let walk = [Call::Permissions(dir), Call::Lookup(walked)].map(|call| (reader, call));
            [(writer, create), (writer, Call::Unlink(changing))].into_iter().chain(walk).collect()
        };
        self.pass(WARM_UP)?;
        // The watch must begin before the writer has seemed to be alone for a second, which is when the home would advise it.
        self.keep_calling(LEASE, calls)?;
        let (forwards, _) = self.requests_of(reader, |run| run.keep_calling(WATCHED, calls))?;
        at_most(forwards, 0, "steps of a walk were forwarded")
    }

    /// The client that has set everything up.
    fn writer(&self) -> NodeId {
        self.world.servers()
    }

    fn reader(&self) -> NodeId {
        self.world.servers() + 1
    }

    fn lease_the_file(&mut self) -> Result<(Handle, NodeId), String> {
        let (file, reader) = (self.workload.shared[0], self.reader());
        self.keep_calling(WARM_UP, |_| vec![(reader, Call::Stat(file))])?;
        Ok((file, reader))
    }

    fn append(&mut self, file: Handle, service: Service) -> Verdict {
        let call = self.workload.append(file);
        self.probe(self.writer(), call, service).map(drop)
    }

    /// Makes the `calls` one after another, again and again, with short pauses.
    fn keep_calling(&mut self, time: Duration, calls: impl Fn(&mut Self) -> Vec<(NodeId, Call)>) -> Verdict {
        let end = self.world.now() + time;
        while self.world.now() < end {
            let pause = self.rng.millis(20..80);
            self.pass(pause)?;
            for (node, call) in calls(self) {
                self.probe(node, call, Service::PROMPT)?;
            }
        }
        Ok(())
    }

    /// How many operations a client forwards during some `work`, and how many renewals it asks for.
    fn requests_of(
        &mut self,
        node: NodeId,
        work: impl FnOnce(&mut Self) -> Verdict,
    ) -> Result<(u64, u64), String> {
        let sent = |run: &Self| (run.world.leases(node).forwards, run.world.leases(node).renewals);
        let before = sent(self);
        work(self)?;
        Ok((sent(self).0 - before.0, sent(self).1 - before.1))
    }
}

#[cfg(test)]
mod tests {
    use fastrand::Rng;
    use sixfold_protocol::SET_SIZE;
    use sixfold_protocol::timing::UNUSED_LOCK_MAX;

    use super::*;
    use crate::plan::{Plan, Scenario};
    use crate::trace::Detail;

    fn check(seeds: u64, script: Script) {
        for seed in 0..seeds {
            let mut rng = Rng::with_seed(seed).fork();
            let mut run = Run::new(Plan::for_leases(Scenario::Calm, &mut rng), rng, Detail::Silent);
            run.set_up().unwrap();
            assert_eq!(run.follow_script(script).verdict, Ok(()), "seed {seed}");
        }
    }

    #[test]
    fn a_home_gives_up_the_inodes_that_only_dead_clients_have_leased() {
        check(1, |run| {
            run.lease_the_file()?;
            (SET_SIZE..run.world.nodes()).for_each(|client| run.world.stop(client, Stop::PowerCut));
            run.pass(UNUSED_LOCK_MAX + IDLE_AFTER)?;
            let locks: usize = (0..SET_SIZE).map(|server| run.world.server(server).footprint().locks).sum();
            at_most(locks as u64, 0, "locks are left")
        });
    }

    #[test]
    fn a_new_client_goes_to_the_usual_home() {
        check(20, |run| {
            let file = run.workload.shared[0];
            run.pass(WARM_UP)?;
            for _ in 0..10 {
                let newcomer = run.world.add_node(None, Locking::Home);
                run.probe(newcomer, Call::Stat(file), Service::PROMPT)?;
                assert_eq!(run.world.leases(newcomer).home(file.inode), Some(file.inode.group().homes()[0]));
            }
            Ok(())
        });
    }
}
