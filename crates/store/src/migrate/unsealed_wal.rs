//! The WAL of format 7, whose batches have no secret, so that a user's bytes can pass for one.
//!
//! No record reaches the start of a file, so a batch there is real. Replay begins at the start of a file. So
//! whether such a WAL is empty can be told for certain, but not where one ends that is not empty.

use crate::disk::{BLOCK, Disk};
use crate::error::{Result, StoreError};
use crate::wal_batch::{Replay, Seal, Start, WalFiles};

/// Anybody can work out the store's seed.
pub(crate) fn seal(seed: u64) -> Seal {
    Seal { word: seed, key: 0 }
}

/// Fails unless there is certainly nothing to replay.
pub(super) fn check_empty(disk: &dyn Disk, seed: u64, start: Start) -> Result<()> {
    let files = WalFiles::read(disk, seal(seed))?;
    if is_empty(&files, start) { Ok(()) } else { Err(StoreError::UnsealedWal) }
}

/// A file that begins with no batch has never been used, or else its first batch is torn or has rotted.
fn is_empty(files: &WalFiles, start: Start) -> bool {
    [false, true].into_iter().all(|file| match files.numbers_from(file, 0).next() {
        Some((0, first)) => first < start.number,
        _ => files.numbers_from(file, 0).all(|(_, number)| number < start.number),
    })
}

/// What follows `start`. That is nothing, unless an operator has vouched for the volume's users.
pub(crate) fn replay(files: &WalFiles, start: Start) -> Result<Replay<'_>> {
    if is_empty(files, start) {
        return files.follow(start, None, |_, _, _| None);
    }
    // A forged number could make format 7 count from 0 or 1 again. The index is none the older for that.
    if start.number >= 2 {
        files.check_index_is_not_older(start)?;
    }
    // Beyond the end only the first batch is a sign of damage, since it lies in no good batch, and only if
    // the batches that its number skips would have fitted before it.
    files.follow(start, None, |file, end, next| {
        let (offset, number) = files.numbers_from(file, end).next()?;
        if offset == 0 || number.saturating_sub(next) <= (offset - end) / BLOCK { Some(number) } else { None }
    })
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use super::*;
    use crate::FolderDisk;
    use crate::storage::Storage;
    use crate::wal_batch::WalBatch;

    /// A store whose second WAL file has batches at these blocks, with these numbers.
    fn wal_with(folder: &tempfile::TempDir, batches: &[(u64, u64)]) -> (Storage, WalFiles) {
        let storage = Storage::open(Arc::new(FolderDisk::open(folder).unwrap()), 7).unwrap();
        let seal = seal(7);
        for &(block, number) in batches {
            let (offset, records) = (block * BLOCK, Vec::new());
            WalBatch { seal, file: true, offset, number, records, length: BLOCK }.write(&storage).unwrap();
        }
        let files = WalFiles::read(storage.disk(), seal).unwrap();
        (storage, files)
    }

    fn start(number: u64) -> Start {
        Start { file: true, number }
    }

    #[test]
    fn a_format_7_store_whose_numbers_a_forger_has_wrapped_round_keeps_its_index() {
        let folder = tempfile::tempdir().unwrap();
        let (_, files) = wal_with(&folder, &[(0, 500)]);
        assert!(replay(&files, start(1)).unwrap().next.number > 500);
        assert!(matches!(replay(&files, start(2)), Err(StoreError::Damaged(_))));
    }

    #[test]
    fn a_forged_batch_just_beyond_the_end_of_a_format_7_wal_is_no_sign_of_damage() {
        for left_by_an_old_item in [(2, 7), (1, 6)] {
            let folder = tempfile::tempdir().unwrap();
            let (storage, files) = wal_with(&folder, &[(0, 5), left_by_an_old_item]);
            // While the real batch has yet to be replayed, the store is refused, and not called damaged.
            assert!(matches!(check_empty(storage.disk(), 7, start(5)), Err(StoreError::UnsealedWal)));
            for emptied in [start(6), Start { file: false, number: 6 }] {
                check_empty(storage.disk(), 7, emptied).unwrap();
                let replay = replay(&files, emptied).unwrap();
                assert!(!replay.cut_short, "a user's bytes have made an upgraded store call its WAL damaged");
                assert_eq!(replay.next.number, 8, "a forged batch has been replayed");
            }
        }
    }

    #[test]
    fn a_wal_whose_first_batch_has_rotted_does_not_pass_for_empty() {
        let folder = tempfile::tempdir().unwrap();
        let (storage, files) = wal_with(&folder, &[(1, 6)]);
        assert!(
            check_empty(storage.disk(), 7, start(5)).is_err() && replay(&files, start(5)).unwrap().cut_short
        );
    }
}
