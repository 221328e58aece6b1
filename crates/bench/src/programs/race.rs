//! The referee of a race to rename one file, the baton, to its name for the next lap. Of all who try in
//! a lap, exactly one may be told that it succeeded.

use anyhow::{Result, ensure};

#[derive(Default)]
pub(super) struct Race {
    pub(super) lap: u32,
    /// Those who entered this lap and have not yet reported.
    runners: u32,
}

impl Race {
    pub(super) fn enter(&mut self) -> u32 {
        self.runners += 1;
        self.lap
    }

    pub(super) fn report(&mut self, lap: u32, won: bool) -> Result<()> {
        if lap != self.lap {
            ensure!(!won, "lap {lap} of a race for one name had two winners");
        } else if won {
            *self = Self { lap: lap + 1, runners: 0 };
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
        reports.map(|won| (race.enter(), won)).into_iter().try_for_each(|(lap, won)| race.report(lap, won))
    }

    #[test]
    fn a_race_must_have_exactly_one_winner() {
        run([true, false]).unwrap();
        run([false, true]).unwrap();
        assert_caught(run([true, true]), "two winners");
        assert_caught(run([false, false]), "no winner");
    }
}
