//! Large reads of a file that has only just been created, which wait for its intent to be resolved.

use fastrand::Rng;
use sixfold_fs::Locking;
use sixfold_fs::inode::Kind;

use super::Run;
use crate::Verdict;
use crate::call::{Call, Handle, Place};
use crate::check::Service;
use crate::history::Caller;
use crate::plan::{Plan, Scenario};
use crate::trace::Detail;
use crate::workload::WHOLE_FILE;

impl Run {
    /// The reads at the home fill a batch, and a reader that takes the lock itself keeps recalling the home.
    fn play_first_readers(&mut self) -> Verdict {
        self.set_up()?;
        for letter in b'a'..=b'c' {
            let dir = self.create(Place { dir: Handle::ROOT, letter }, Kind::Directory)?;
            let file = self.create(Place { dir, letter }, Kind::File)?;
            for task in 0..self.tasks.len() {
                let caller =
                    Caller { task, node: self.tasks[task].node, service: Service::PROMPT, referenced: false };
                self.history.begin(&mut self.world, caller, Call::Read(file, WHOLE_FILE));
            }
            self.run_until(|run| run.history.is_idle().then_some(()))?;
        }
        Ok(())
    }
}

#[test]
fn blocked_reads_do_not_use_up_the_turn_of_the_resolve_that_they_wait_for() {
    for seed in 0..100 {
        let mut rng = Rng::with_seed(seed).fork();
        let plan = Plan {
            scenario: Scenario::Calm,
            sets: 1,
            lockings: vec![Locking::Home, Locking::Home, Locking::Eager],
            tasks_per_client: 2,
            // The creator then gives its lock up, and has to send its resolve to the home.
            cache_bytes: 16 << 10,
            ..Plan::draw(&mut rng)
        };
        let report = Run::new(plan, rng, Detail::Silent).follow_script(Run::play_first_readers);
        assert_eq!(report.verdict, Ok(()), "seed {seed}");
    }
}
