//! Making a **kept copy** of a running store, and noticing when an operator removes one.
//!
//! The store **pauses:** it hands out no job that writes, so its files are soon as a crash would leave them. One job then copies
//! them. The copy shares every segment that is complete, since no address is written twice. The disk frees no block of
//! such a segment while a copy has it.

use std::collections::BTreeMap;
use std::time::Duration;

use sixfold_protocol::Instant;
use sixfold_protocol::salvage::KeptCopy;

use crate::disk::{Disk, FileName, OtherStores};

/// A set's six stores are asked at once. None goes on so soon that a slower one's copy would know of its later changes.
const PAUSE_MIN: Duration = Duration::from_secs(1);
const LOOK_EVERY: Duration = Duration::from_secs(1);

pub(crate) struct KeptCopies {
    now: Instant,
    pause: Option<Pause>,
    /// By the number that their orders gave.
    outcomes: BTreeMap<u64, KeptCopy>,
    others: OtherStores,
    /// When `others` is next listed, unless a job is doing so.
    look_at: Option<Instant>,
    /// The kept copies that there were when postponed blocks were last freed.
    freed_beside: Option<Vec<String>>,
}

struct Pause {
    order: u64,
    until: Instant,
    /// The WAL batch that has all which was logged before the order, until the copy has begun.
    last_batch: Option<u64>,
    outcome: Option<KeptCopy>,
}

pub(crate) struct Copying {
    /// The first segment that may yet be written to.
    pub unfinished: FileName,
    pub room_bytes: u64,
    pub outcome: KeptCopy,
}

pub(crate) struct Look {
    others: OtherStores,
    freed_beside: Option<Vec<String>>,
    unfinished: FileName,
}

impl KeptCopies {
    pub(crate) fn new(others: OtherStores) -> Self {
        let (now, pause, outcomes, freed_beside) = Default::default();
        Self { now, pause, outcomes, others, look_at: Some(now), freed_beside }
    }

    pub(crate) fn others(&self) -> &OtherStores {
        &self.others
    }

    /// Begins a copy for an order that is new, unless another is being made.
    pub(crate) fn order(&mut self, order: u64, next_batch: u64) -> KeptCopy {
        if let Some(outcome) = self.outcomes.get(&order) {
            return outcome.clone();
        }
        let until = self.now + PAUSE_MIN;
        self.pause.get_or_insert(Pause { order, until, last_batch: Some(next_batch), outcome: None });
        KeptCopy::Awaited
    }

    pub(crate) fn is_paused(&self) -> bool {
        self.pause.is_some()
    }

    /// While a copy waits to begin, the last WAL batch that may be written before it.
    pub(crate) fn last_batch(&self) -> Option<u64> {
        self.pause.as_ref()?.last_batch
    }

    pub(crate) fn handle_begun(&mut self) {
        self.pause.iter_mut().for_each(|pause| pause.last_batch = None);
    }

    pub(crate) fn handle_copied(&mut self, Copying { outcome, .. }: Copying) {
        if let KeptCopy::Made(name) = &outcome {
            self.others.kept.push(name.clone());
            self.freed_beside = Some(self.others.kept.clone());
        }
        self.pause.iter_mut().for_each(|pause| pause.outcome = Some(outcome.clone()));
    }

    pub(crate) fn tick(&mut self, now: Instant) {
        self.now = now;
        if let Some(Pause { order, outcome: Some(outcome), .. }) =
            self.pause.take_if(|pause| pause.outcome.is_some() && now >= pause.until)
        {
            self.outcomes.insert(order, outcome);
        }
    }

    pub(crate) fn poll_look(&mut self, unfinished: FileName) -> Option<Look> {
        self.look_at.take_if(|at| *at <= self.now && self.others != OtherStores::default())?;
        let (others, freed_beside) = (self.others.clone(), self.freed_beside.take());
        Some(Look { others, freed_beside, unfinished })
    }

    pub(crate) fn handle_look(&mut self, Look { others, freed_beside, .. }: Look) {
        (self.others, self.freed_beside, self.look_at) = (others, freed_beside, Some(self.now + LOOK_EVERY));
    }
}

impl Copying {
    /// A failure is the operator's concern, and leaves the store as it was.
    pub(crate) fn run(&mut self, disk: &dyn Disk) {
        self.outcome = match disk.keep_copy(self.unfinished, self.room_bytes) {
            Ok(name) => KeptCopy::Made(name),
            Err(error) => KeptCopy::Failed(error.to_string()),
        };
        tracing::warn!(outcome = ?self.outcome, "an administrator has asked for a copy of the store");
    }
}

impl Look {
    pub(crate) fn run(&mut self, disk: &dyn Disk) {
        let outcome = disk.other_stores().and_then(|others| {
            self.others = others;
            let is_news = self.freed_beside.replace(self.others.kept.clone()) != self.freed_beside;
            if is_news { disk.punch_postponed(self.unfinished) } else { Ok(()) }
        });
        if let Err(error) = outcome {
            tracing::warn!(%error, "cannot free the room that a kept copy has had");
        }
    }
}
