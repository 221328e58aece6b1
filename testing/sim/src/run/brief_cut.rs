//! A short run in which a client is cut off in the middle of changing a name, while another removes the file.
//!
//! The cut is shorter than a client waits for its servers, so the call must not fail. The other runs excuse every
//! failure of a client that a fault has struck.

use std::time::Duration;

use sixfold_fs::inode::Kind;
use sixfold_fs::{Locking, Rename};

use super::Run;
use crate::Verdict;
use crate::call::{Call, Handle, Place};
use crate::check::Service;
use crate::dice::Dice;
use crate::history::Caller;

/// A client gives up once its servers have been silent for six seconds.
const CUT_MILLIS: std::ops::Range<u64> = 4_000..5_500;

impl Run {
    pub(super) fn play_brief_cut(&mut self) -> Verdict {
        self.plan.tasks_per_client = 1;
        self.set_up()?;
        let (cut_off, other) = (self.tasks[1].node, self.tasks[0].node);
        let dir = self.rng.pick(&[Handle::ROOT, self.workload.known[1]]);
        let (doomed, redundancy) = (Place { dir: Handle::ROOT, letter: b'a' }, Place { dir, letter: b'b' });
        let kind = self.rng.pick(&[Kind::File, Kind::File, Kind::Directory]);
        let inode = self.create(doomed, kind)?;
        self.create(redundancy, kind)?;
        let remove = if kind == Kind::File { Call::Unlink(doomed) } else { Call::Rmdir(doomed) };
        let call = match self.rng.u32(..5) {
            0 => Call::Rename(redundancy, doomed, Rename::Replace),
            1 => Call::Rename(doomed, redundancy, Rename::Replace),
            2 if kind == Kind::File => Call::Link(inode, Place { dir, letter: b'c' }),
            _ => remove.clone(),
        };
        // The kernel looks a name up before it asks for a change.
        self.probe(cut_off, Call::Lookup(doomed), Service::PROMPT)?;

        let caller = |task, node| Caller { task, node, service: Service::DELAYED, referenced: false };
        self.history.begin(&mut self.world, caller(1, cut_off), call);
        let steps = if self.plan.lockings[1] == Locking::PerOp { 12 } else { 4 };
        let before_cut = self.rng.u64(..steps * (self.plan.network_micros + self.plan.disk_micros / 2));
        self.pass(Duration::from_micros(before_cut))?;
        let pairs: Vec<_> = (0..self.world.servers()).flat_map(|it| [(cut_off, it), (it, cut_off)]).collect();
        self.world.network.block(&pairs);
        self.history.begin(&mut self.world, caller(0, other), remove);
        let cut = Duration::from_millis(self.rng.u64(CUT_MILLIS));
        self.pass(cut)?;
        self.world.network.unblock(&pairs);
        self.world.tally.add("world.brief_cuts", 1);
        self.run_until(|run| run.history.is_idle().then_some(()))
    }
}

#[cfg(test)]
mod tests {
    use crate::run::{Run, check_calm_runs};

    #[test]
    fn a_call_that_is_cut_off_briefly_does_not_fail_when_its_file_is_removed_meanwhile() {
        check_calm_runs(300, Run::play_brief_cut);
    }
}
