//! A short run in which a user's rename is held up half way, while root forbids it and then looks at its target.
//!
//! If the target is empty after the `chmod`, the rename must fail. Random faults seldom line these three up.

use std::time::Duration;

use sixfold_fs::inode::Kind;
use sixfold_fs::{Locking, Rename};

use super::Run;
use crate::Verdict;
use crate::call::{Call, Handle, Place, User};
use crate::check::Service;
use crate::history::Caller;

impl Run {
    pub(super) fn play_overtaken_rename(&mut self) -> Verdict {
        self.plan.tasks_per_client = 1;
        self.set_up()?;
        let (of_root, of_user) = (self.tasks[0].node, self.tasks[1].node);
        let mut make_place = |letter| {
            let dir = self.create(Place { dir: Handle::ROOT, letter }, Kind::Directory)?;
            self.probe(of_root, Call::SetMode(dir, 0o777), Service::PROMPT)?;
            Ok::<_, String>(Place { dir, letter })
        };
        let (from, to) = (make_place(b'a')?, make_place(b'b')?);
        self.create(from, Kind::File)?;

        let rename = Call::As(User { uid: 0, gid: 0 }, Call::Rename(from, to, Rename::Replace).into());
        let caller = Caller { task: 1, node: of_user, service: Service::DELAYED, referenced: false };
        self.history.begin(&mut self.world, caller, rename);
        let steps = if self.plan.lockings[1] == Locking::PerOp { 32 } else { 12 };
        let before_pause = self.rng.u64(..steps * (self.plan.network_micros + self.plan.disk_micros / 2));
        self.pass(Duration::from_micros(before_pause))?;
        self.world.pause(of_user);
        self.probe(of_root, Call::SetMode(from.dir, 0o555), Service::DELAYED)?;
        self.probe(of_root, Call::Lookup(to), Service::DELAYED)?;
        self.world.resume(of_user);
        self.run_until(|run| run.history.is_idle().then_some(()))
    }
}

#[cfg(test)]
mod tests {
    use crate::run::{Run, check_calm_runs};

    #[test]
    fn a_rename_never_takes_effect_after_a_chmod_that_forbids_it() {
        check_calm_runs(300, Run::play_overtaken_rename);
    }
}
