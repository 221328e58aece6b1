//! The [`Superblock`] on disk: two slots that are written in turn, so that a torn write leaves the one before.
//!
//! It also says how new the index can be. The index's files are numbered, and the highest wins, so a backup
//! that is copied over a folder replaces all but the index. A checkpoint therefore runs only once a superblock
//! with its number is synced, and an index that has a later one is from another time.

use std::ops::Range;

use sixfold_format::Form;
use sixfold_protocol::InodeId;
use sixfold_protocol::generation::{Loss, Superblock};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::disk::{BLOCK, Blocks, Disk, FileName};
use crate::error::{Result, StoreError};
use crate::format;
use crate::storage::Storage;

const SLOT: u64 = 8 * BLOCK;
/// A slot begins with a checksum of what follows: a length of two bytes, and a [`NumberedSuperblock`].
pub(crate) const CHECKSUM: usize = size_of::<u64>();

/// The superblock as it is on disk. One write is under way at a time, so a torn write can harm only one slot.
pub(crate) struct SuperblockFile {
    synced: NumberedSuperblock,
    is_writing: bool,
    /// A write is wanted even if it changes nothing.
    pub is_probing: bool,
}

/// A superblock, and how many were written before it.
pub(crate) struct NumberedSuperblock {
    pub number: u64,
    pub superblock: Superblock,
    /// Missing until the WAL's files have been made, and in format 7.
    pub notes: Option<Notes>,
}

/// What a store notes for itself beside the superblock. Its peers are not shown these.
#[derive(Clone, PartialEq, Eq)]
pub(crate) struct Notes {
    /// All WAL batches below this number were synced, so a replay that ends sooner has lost some.
    pub wal_synced_below: u64,
    /// Whether the store has yet to [verify](crate::Store::distrust_fragments) its fragments.
    pub is_unverified: bool,
    /// Stripes that are known to be damaged. If there are too many to list, the store is unverified instead.
    pub damaged: Vec<(InodeId, Range<u64>)>,
    /// The number of the last checkpoint that may have run. It is missing before format 10.
    pub last_checkpoint: Option<u64>,
}

impl Notes {
    pub(crate) const DAMAGED_MAX: usize = 32;
}

impl SuperblockFile {
    /// Reads the newer of the slots that pass their checksums. If neither does, starts from `fallback`.
    /// `checkpoint` is the number of the last one that the index has.
    pub(crate) fn read(storage: &Storage, fallback: Superblock, checkpoint: u64) -> Result<Self> {
        let slots = Blocks::read(storage.disk(), FileName::Superblock, 2 * SLOT)?;
        let parse = |slot| NumberedSuperblock::parse(slot, storage.seed());
        let good = Vec::from_iter(slots.chunks_exact(SLOT as usize).filter_map(parse));
        // A slot that has rotted may have been the newer, and have allowed one checkpoint more.
        let unread = 2 - good.len() as u64;
        let newest = good.into_iter().max_by_key(|found| found.number);
        let allowed = newest.as_ref().and_then(|newest| newest.notes.as_ref()?.last_checkpoint);
        if allowed.is_some_and(|allowed| checkpoint > allowed + unread) {
            return Err(StoreError::of_two_times());
        }
        let synced = newest.unwrap_or(NumberedSuperblock { number: 0, superblock: fallback, notes: None });
        Ok(Self { synced, is_writing: false, is_probing: false })
    }

    pub(crate) fn synced(&self) -> &Superblock {
        &self.synced.superblock
    }

    pub(crate) fn notes(&self) -> Option<Notes> {
        self.synced.notes.clone()
    }

    /// Whether the checkpoint with this number may run.
    pub(crate) fn allows(&self, checkpoint: u64) -> bool {
        self.synced
            .notes
            .as_ref()
            .and_then(|notes| notes.last_checkpoint)
            .is_none_or(|last| checkpoint <= last)
    }

    pub(crate) fn is_writing(&self) -> bool {
        self.is_writing
    }

    /// Allows a checkpoint at once, while the store is being opened.
    pub(crate) fn allow_now(&mut self, checkpoint: u64, storage: &Storage) -> Result<()> {
        if self.allows(checkpoint) {
            return Ok(());
        }
        let notes = self.notes().map(|notes| Notes { last_checkpoint: Some(checkpoint), ..notes });
        self.write_now(self.synced().clone(), notes, storage)
    }

    /// Returns what to write, unless the disk has all this already or another is being written.
    pub(crate) fn begin_write(
        &mut self,
        superblock: &Superblock,
        notes: Notes,
    ) -> Option<NumberedSuperblock> {
        let is_on_disk = superblock == self.synced() && Some(&notes) == self.synced.notes.as_ref();
        if self.is_writing || is_on_disk && !self.is_probing {
            return None;
        }
        self.is_writing = true;
        Some(NumberedSuperblock {
            number: self.synced.number + 1,
            superblock: superblock.clone(),
            notes: Some(notes),
        })
    }

    pub(crate) fn handle_written(&mut self, written: NumberedSuperblock) {
        (self.synced, self.is_writing, self.is_probing) = (written, false, false);
    }

    /// Writes on the caller's thread, while the store is being opened. This gives the whole slot its room.
    pub(crate) fn write_now(
        &mut self,
        superblock: Superblock,
        notes: Option<Notes>,
        storage: &Storage,
    ) -> Result<()> {
        self.synced = NumberedSuperblock { number: self.synced.number + 1, superblock, notes };
        self.synced.write_padded(storage.disk(), storage.seed(), SLOT)
    }

    /// Notes at once that the store has lost data.
    pub(crate) fn write_damaged(&mut self, storage: &Storage) -> Result<()> {
        // The other kinds of loss ask more of the store before it counts again, so they stand.
        let loss = self.synced().loss.filter(|loss| matches!(loss, Loss::Diverged | Loss::Rejected));
        let superblock =
            Superblock { loss: loss.or(Some(Loss::Damaged)), last_pass: None, ..self.synced().clone() };
        self.write_now(superblock, self.notes(), storage)
    }
}

impl NumberedSuperblock {
    fn parse(slot: &[u8], seed: u64) -> Option<Self> {
        let (checksum, rest) = slot.split_first_chunk::<CHECKSUM>()?;
        let body = rest.get(..size_of::<u16>() + usize::from(u16::from_le_bytes(*rest.first_chunk()?)))?;
        if u64::from_le_bytes(*checksum) != xxh3_64_with_seed(body, seed) {
            return None;
        }
        Self::from_body(body)
    }

    /// Reads what [`body`](Self::body) has made, and ignores any bytes after it.
    pub(crate) fn from_body(body: &[u8]) -> Option<Self> {
        let (length, rest) = body.split_first_chunk()?;
        format::NumberedSuperblock::parse(rest.get(..u16::from_le_bytes(*length).into())?).ok()
    }

    /// What a slot has after its checksum.
    pub(crate) fn body(&self) -> Vec<u8> {
        let bytes = format::NumberedSuperblock::to_bytes(self);
        [&(bytes.len() as u16).to_le_bytes()[..], &bytes].concat()
    }

    /// Writes only the blocks of the slot that it needs.
    pub(crate) fn write(&self, disk: &dyn Disk, seed: u64) -> Result<()> {
        self.write_padded(disk, seed, 0)
    }

    fn write_padded(&self, disk: &dyn Disk, seed: u64, bytes_min: u64) -> Result<()> {
        let body = self.body();
        let used = [&xxh3_64_with_seed(&body, seed).to_le_bytes()[..], &body].concat();
        assert!(used.len() as u64 <= SLOT, "a superblock would overwrite the one before");
        let mut slot = Blocks::zeros(bytes_min.max(used.len() as u64));
        slot[..used.len()].copy_from_slice(&used);
        Ok(disk.write_and_sync(FileName::Superblock, self.number % 2 * SLOT, &slot)?)
    }
}

#[cfg(test)]
mod tests {
    use sixfold_protocol::admission::{Leftover, Timelines};
    use sixfold_protocol::chronicle::{Chronicle, Stint};
    use sixfold_protocol::generation::{Disputes, Generation, History, Pass};
    use sixfold_protocol::salvage::{Plan, Role, Step};
    use sixfold_protocol::{BootId, SetId};

    use super::*;

    #[test]
    fn the_largest_superblock_fits_its_slot() {
        let largest = Generation {
            rebuilds: u64::MAX,
            boot: BootId(u32::MAX),
            number: u64::MAX,
            ended_at: Some(u64::MAX),
        };
        let history = History {
            runs: vec![largest; History::RUNS_MAX],
            unlisted_through: u64::MAX,
            signature: Some(vec![0; History::SIGNATURE_BYTES_MAX].into()),
        };
        let last_pass = Some(Pass { own: largest, witnesses: [Some(largest); 6] });
        let stint_signatures = std::array::from_fn(|_| history.signature.clone());
        let peers = std::array::from_fn(|_| history.clone());
        let (caught_up, matched_runs) = (Some([u32::MAX; 6]), [Some(largest.boot); 6]);
        let stint = Stint {
            number: u32::MAX,
            boot: largest.boot,
            resumed_at: u64::MAX,
            started_at: u64::MAX,
            loss: Some(Loss::Old),
            has_voted: true,
            caught_up,
        };
        let chronicle =
            Chronicle { stints: std::array::from_fn(|_| vec![stint; Chronicle::STINTS_MAX]) }.into();
        let plan = Plan { roles: [Role::Rejected; 6], boots: [largest.boot; 6], timeline: u64::MAX };
        let superblock = Superblock {
            outlived_by: [true; 6],
            loss: Some(Loss::Old),
            history,
            peers,
            last_pass,
            matched_runs,
            chronicle,
            stint_signatures,
            timelines: Timelines { begun: u64::MAX, mended: u64::MAX },
            held_since: Some(u64::MAX),
            leftover: Leftover {
                serial: u64::MAX,
                full_set: Some(SetId(u16::MAX)),
                is_whole: true,
                was_alone: true,
            },
            salvage: Some((Step::Done, plan)),
            disputes: Disputes { begun: u64::MAX, ended: u64::MAX },
        };
        let damaged = vec![(InodeId(u64::MAX), u64::MAX - 1..u64::MAX); Notes::DAMAGED_MAX];
        let notes = Some(Notes {
            wal_synced_below: u64::MAX,
            is_unverified: true,
            damaged,
            last_checkpoint: Some(u64::MAX),
        });
        let numbered = NumberedSuperblock { number: u64::MAX, superblock, notes };
        assert!(CHECKSUM + size_of::<u16>() + format::NumberedSuperblock::size(&numbered) <= SLOT as usize);
    }
}
