//! Reading every fragment once, as fast as the disk goes, after a store has lost data.
//!
//! Catching up compares only versions. But whatever made a folder old or damaged may also have taken fragments whose
//! rows are still there, and the scrub would need weeks to find those.
//!
//! One step reads one drive at a time. So a store with drives cuts its rows into **lanes**, whose steps run side by side.

use sixfold_protocol::is_planted;

use crate::disk::{BLOCK, Cache};
use crate::drives::Drives;
use crate::drives::moved::Keys;
use crate::error::Result;
use crate::format::{self, row};
use crate::reclaim::ReadGuard;
use crate::storage::Storage;
use crate::{kept, read};

/// A step reads about this much, which is too little to find more bad runs than the store keeps reports of.
const STEP_BYTES: u64 = 4 << 20;
/// Lanes meet at a drive by chance, so it takes more of them to keep all drives busy.
const LANES_FOR_EACH_DRIVE: usize = 3;
/// Each takes one of the threads that small reads need too.
pub(crate) const LANES_MAX: usize = 16;

/// How far a store is with verifying its fragments.
pub(crate) enum Verifier {
    Verified,
    Due,
    /// What is left of the lanes that have no step out, and how many have one. With neither, all fragments have been read,
    /// and the bad ones may still await repair. Last is how often drives had returned when it began.
    Reading(Vec<Keys>, usize, u64),
}

/// One job. It leaves of its lane's rows what it has not read.
pub(crate) struct Step {
    rest: Keys,
    _guard: ReadGuard,
}

impl Verifier {
    pub(crate) fn new(is_unverified: bool) -> Self {
        if is_unverified { Self::Due } else { Self::Verified }
    }

    pub(crate) fn begin(&mut self) {
        if !self.is_active() {
            *self = Self::Due;
        }
    }

    pub(crate) fn is_active(&self) -> bool {
        !matches!(self, Self::Verified)
    }

    pub(crate) fn poll_step(&mut self, drives: &Drives, guard: ReadGuard) -> Option<Step> {
        if let Self::Due = self {
            let count = (LANES_FOR_EACH_DRIVE * drives.count()).clamp(1, LANES_MAX);
            let lane =
                |lane| [row::Kind::Span, row::Kind::KeptSpan].map(|it| row::share(it, lane, count)).into();
            *self = Self::Reading((0..count).map(lane).collect(), 0, drives.returns());
        }
        let Self::Reading(lanes, steps, _) = self else { return None };
        let step = Step { rest: lanes.pop()?, _guard: guard };
        *steps += 1;
        Some(step)
    }

    pub(crate) fn handle_step(&mut self, step: Step) {
        let Self::Reading(lanes, steps, _) = self else {
            unreachable!("it reads until its last step is done")
        };
        *steps -= 1;
        lanes.extend(Some(step.rest).filter(|rest| !rest.is_empty()));
    }

    /// It has passed over what a drive holds while that was away, and so begins again once the drive is back.
    pub(crate) fn end_if_all_read(&mut self, drives: &Drives) {
        match self {
            Self::Reading(lanes, 0, returns)
                if lanes.is_empty()
                    && *returns != drives.returns()
                    && !is_planted!("verify-without-a-drive") =>
            {
                *self = Self::Due
            }
            Self::Reading(lanes, 0, _) if lanes.is_empty() && !drives.awaits_any() => {
                tracing::info!("this store's fragments have been verified");
                *self = Self::Verified;
            }
            _ => {}
        }
    }
}

impl Step {
    pub(crate) fn run(&mut self, storage: &Storage) -> Result<()> {
        let mut bytes = 0;
        while let Some(keys) = self.rest.front_mut() {
            for row in storage.scan(keys.clone()) {
                let (key, value) = row?;
                if bytes >= STEP_BYTES {
                    keys.start = key.to_vec();
                    return Ok(());
                }
                bytes += BLOCK + kept::check_row(storage, &key, &value)?.unwrap_or(0);
                if let Some(inode) = row::span_owner(&key) {
                    let span = storage.decode::<format::Span>(&value)?;
                    bytes += span.addresses().map_or(0, |stored| stored.end - stored.start);
                    read::load(storage, inode, &[span], Cache::Bypass);
                }
            }
            self.rest.pop_front();
        }
        Ok(())
    }
}
