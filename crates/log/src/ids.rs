//! The source of a client's ids.

use std::collections::VecDeque;
use std::time::Duration;

use sixfold_protocol::ledger::LANES;
use sixfold_protocol::{ClientId, OpId, TermId};

/// Leaves most lanes for the writes that are under way.
const RETIRED_MAX: usize = LANES as usize / 2;
/// No skip goes further, so that false clocks cannot use the ids up.
const SKIPS_END: u64 = u64::MAX / LANES as u64 / 2;

pub(crate) struct Ids {
    client: ClientId,
    serial: u64,
    /// One bit for each [lane](sixfold_protocol::ledger) that a write is using.
    lanes: [u64; LANES as usize / 64],
    /// Writes that were in doubt, each with a receipt that it may have left.
    retired: VecDeque<(OpId, OpId)>,
}

impl Ids {
    pub(crate) fn new(client: ClientId) -> Self {
        Self { client, serial: 0, lanes: Default::default(), retired: VecDeque::new() }
    }

    /// An id above every one before it.
    pub(crate) fn op(&mut self) -> OpId {
        self.op_in(0)
    }

    pub(crate) fn op_in(&mut self, lane: u16) -> OpId {
        OpId { client: self.client, counter: self.serial() * u64::from(LANES) + u64::from(lane) }
    }

    /// Takes the lowest lane that is free, so that a client with few writes at a time leaves few receipts.
    pub(crate) fn take_lane(&mut self) -> u16 {
        let Some(word) = self.lanes.iter().position(|word| *word != u64::MAX) else { return LANES - 1 };
        let bit = self.lanes[word].trailing_ones();
        self.lanes[word] |= 1 << bit;
        word as u16 * 64 + bit as u16
    }

    pub(crate) fn free_lane(&mut self, lane: u16) {
        self.lanes[usize::from(lane / 64)] &= !(1 << (lane % 64));
    }

    /// Keeps a lane unused, because its last write may have left a receipt that a revert has since taken away.
    pub(crate) fn retire_lane(&mut self, write: OpId, receipt: OpId) {
        self.retired.push_back((write, receipt));
        if self.retired.len() > RETIRED_MAX
            && let Some((_, oldest)) = self.retired.pop_front()
        {
            self.free_lane(oldest.lane().1);
        }
    }

    /// All the receipts that a write may have left which has failed in doubt, unless that is too long ago. Its first is its id.
    pub(crate) fn receipts_of(&self, write: OpId) -> Option<Vec<OpId>> {
        let receipts =
            Vec::from_iter(self.retired.iter().filter(|it| it.0 == write).map(|(_, receipt)| *receipt));
        receipts.contains(&write).then_some(receipts)
    }

    /// Passes over all the ids that a stop of the clock had time for. The machine may have been reverted, and have used them.
    pub(crate) fn skip(&mut self, stop: Duration) {
        self.serial = self.serial.max(self.serial.saturating_add(stop.as_micros() as u64).min(SKIPS_END));
    }

    /// A number above every one before it.
    pub(crate) fn serial(&mut self) -> u64 {
        self.serial += 1;
        self.serial
    }

    pub(crate) fn term(&mut self) -> TermId {
        TermId(xxhash_rust::xxh3::xxh3_64_with_seed(&self.serial().to_le_bytes(), self.client.0))
    }
}
