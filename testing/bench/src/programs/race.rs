//! The referee of a race to rename one file, the baton, as workers race to claim a job. Of all who
//! try in a lap, exactly one may be told that it succeeded.
//!
//! Each runner has a new name of its own, so that any shared file system can be measured. A race for one
//! new name is harder, for the kernel may skip the loser's rename. The tests of the mount have that one.

use anyhow::{Result, ensure};

#[derive(Default)]
pub(super) struct Race {
    pub(super) baton: Baton,
    /// Those who entered this lap and have not yet reported.
    runners: u32,
}

/// Decides the file's name.
#[derive(Clone, Copy, Default)]
pub(super) struct Baton {
    pub(super) lap: u32,
    pub(super) holder: u32,
}

impl Race {
    /// Returns what the runner should rename, and to what.
    pub(super) fn enter(&mut self, runner: u32) -> (Baton, Baton) {
        self.runners += 1;
        (self.baton, Baton { lap: self.baton.lap + 1, holder: runner })
    }

    pub(super) fn report(&mut self, claimed: Baton, won: bool) -> Result<()> {
        let lap = claimed.lap;
        if lap <= self.baton.lap {
            ensure!(!won, "lap {lap} of a race for one name had two winners");
        } else if won {
            *self = Self { baton: claimed, runners: 0 };
        } else {
            self.runners -= 1;
            ensure!(self.runners > 0, "lap {lap} of a race for one name had no winner");
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::super::testing::assert_caught;
    use super::*;

    fn run(reports: [bool; 2]) -> Result<()> {
        let mut race = Race::default();
        reports
            .map(|won| (race.enter(0).1, won))
            .into_iter()
            .try_for_each(|(claimed, won)| race.report(claimed, won))
    }

    #[test]
    fn a_race_must_have_exactly_one_winner() {
        run([true, false]).unwrap();
        run([false, true]).unwrap();
        assert_caught(run([true, true]), "two winners");
        assert_caught(run([false, false]), "no winner");
    }
}
