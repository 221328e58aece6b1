//! Reading every fragment once, as fast as the disk goes, after a store has lost data.
//!
//! Catching up compares only versions. But whatever made a folder old or damaged may also have taken fragments whose
//! rows are still there, and the scrub would need weeks to find those.

use crate::disk::{BLOCK, Cache};
use crate::error::Result;
use crate::format::{self, row};
use crate::reclaim::ReadGuard;
use crate::storage::Storage;
use crate::{kept, read};

/// A step reads about this much, which is too little to find more bad runs than the store keeps reports of.
const STEP_BYTES: u64 = 4 << 20;

/// How far a store is with verifying its fragments.
pub(crate) enum Verifier {
    Verified,
    /// The next step starts at this key.
    Due(Vec<u8>),
    Reading,
    /// All fragments have been read, and the bad ones may still await repair.
    AllRead,
}

/// One job. It starts at the cursor, and leaves the next step's there if there is to be one.
pub(crate) struct Step {
    cursor: Option<Vec<u8>>,
    _guard: ReadGuard,
}

impl Verifier {
    pub(crate) fn new(is_unverified: bool) -> Self {
        if is_unverified { Self::Due(row::all(row::Kind::Span).start) } else { Self::Verified }
    }

    pub(crate) fn begin(&mut self) {
        if !self.is_active() {
            *self = Self::new(true);
        }
    }

    pub(crate) fn is_active(&self) -> bool {
        !matches!(self, Self::Verified)
    }

    pub(crate) fn poll_step(&mut self, guard: ReadGuard) -> Option<Step> {
        let Self::Due(cursor) = self else { return None };
        let step = Step { cursor: Some(std::mem::take(cursor)), _guard: guard };
        *self = Self::Reading;
        Some(step)
    }

    pub(crate) fn handle_step(&mut self, step: Step) {
        *self = step.cursor.map_or(Self::AllRead, Self::Due);
    }

    pub(crate) fn end_if_all_read(&mut self) {
        if let Self::AllRead = self {
            tracing::info!("this store's fragments have been verified");
            *self = Self::Verified;
        }
    }
}

impl Step {
    pub(crate) fn run(&mut self, storage: &Storage) -> Result<()> {
        let Some(cursor) = self.cursor.clone() else { return Ok(()) };
        let (mut bytes, mut next) = (0, None);
        for row in kept::all_spans_from(&cursor).into_iter().flat_map(|keys| storage.scan(keys)) {
            let (key, value) = row?;
            if bytes >= STEP_BYTES {
                next = Some(key.to_vec());
                break;
            }
            bytes += BLOCK + kept::check_row(storage, &key, &value)?.unwrap_or(0);
            if let Some(inode) = row::span_owner(&key) {
                let span = storage.decode::<format::Span>(&value)?;
                bytes += span.addresses().map_or(0, |stored| stored.end - stored.start);
                read::load(storage, inode, &[span], Cache::Bypass);
            }
        }
        self.cursor = next;
        Ok(())
    }
}
