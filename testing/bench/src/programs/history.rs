//! Decides whether a value that many clients overwrite is stale.
//!
//! Writes that overlap in time may take effect in either order, so a write is stale only once another has been
//! acknowledged that began after it ended. Parts share no clock, so each judges the age of its own writes.

use anyhow::{Result, ensure};

use super::content::Record;
use crate::Part;

/// This part's writes to one value, numbered from 1 as they begin. Write 0 was made while setting up.
#[derive(Default)]
pub(super) struct History {
    begun: u32,
    under_way: Vec<u32>,
    /// Of the acknowledged writes, the one that began last.
    pub(super) acknowledged: Write,
}

#[derive(Clone, Default)]
pub(super) struct Write {
    pub(super) sequence: u32,
    /// Earlier writes that were under way when this one began, and so may yet replace it.
    rivals: Vec<u32>,
}

impl History {
    pub(super) fn begin(&mut self) -> Write {
        self.begun += 1;
        let write = Write { sequence: self.begun, rivals: self.under_way.clone() };
        self.under_way.push(write.sequence);
        write
    }

    pub(super) fn acknowledge(&mut self, write: Write) {
        self.under_way.retain(|&sequence| sequence != write.sequence);
        if write.sequence > self.acknowledged.sequence {
            self.acknowledged = write;
        }
    }
}

impl Write {
    /// Checks what a read found that began after this write was acknowledged. A record's author is a part.
    pub(super) fn check_later_read(&self, found: Record, part: Part) -> Result<()> {
        let Record { author, sequence, .. } = found;
        let is_ours = author == part.index || sequence == 0;
        ensure!(
            !(is_ours && self.supersedes(sequence)),
            "it is stale: it shows write {sequence} after {} was acknowledged",
            self.sequence
        );
        Ok(())
    }

    fn supersedes(&self, sequence: u32) -> bool {
        sequence < self.sequence && !self.rivals.contains(&sequence)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn writes_that_overlap_may_land_in_either_order() {
        let mut history = History::default();
        let (first, second) = (history.begin(), history.begin());
        history.acknowledge(second);
        history.acknowledge(first);
        assert_eq!([0, 1, 2].map(|write| history.acknowledged.supersedes(write)), [true, false, false]);
        let third = history.begin();
        history.acknowledge(third);
        assert_eq!([1, 2, 3].map(|write| history.acknowledged.supersedes(write)), [true, true, false]);
    }
}
