//! The log of edits to the index's manifest, which only format 7 appended to.
//!
//! A power cut can leave an append with its full length and with zeros for some of its bytes. The index's library takes
//! that for rot. But the edit's commit never returned, so the WAL and the index's older files still have it all.

use std::fs::{self, File};
use std::io;
use std::path::Path;

use xxhash_rust::xxh3::xxh3_64;

/// An edit has a length of four bytes and a checksum of eight before it.
const HEADER: usize = 12;
const EDIT_BYTES_MAX: usize = 64 << 10;

/// Cuts off the last edit of each log in an index's folder, if that edit is bad and all the others are good.
pub(super) fn drop_torn_edits(folder: &Path) -> io::Result<()> {
    for entry in fs::read_dir(folder)? {
        let entry = entry?;
        if entry.file_name().to_string_lossy().starts_with("edits-")
            && let Some(length) = torn_at(&fs::read(entry.path())?)
        {
            tracing::warn!("a power cut has torn the last edit of the index; dropping it");
            let file = File::options().write(true).open(entry.path())?;
            file.set_len(length as u64)?;
            file.sync_all()?;
        }
    }
    Ok(())
}

fn torn_at(log: &[u8]) -> Option<usize> {
    let mut rest = log;
    while let Some(after) = after_edit(rest) {
        rest = after;
    }
    let is_torn = (1..=HEADER + EDIT_BYTES_MAX).contains(&rest.len())
        && (1..rest.len()).all(|start| after_edit(&rest[start..]).is_none());
    is_torn.then_some(log.len() - rest.len())
}

/// What follows a good edit, if `bytes` begin with one.
fn after_edit(bytes: &[u8]) -> Option<&[u8]> {
    let (length, rest) = bytes.split_first_chunk()?;
    let (checksum, rest) = rest.split_first_chunk()?;
    let (edit, rest) = rest.split_at_checked(u32::from_le_bytes(*length) as usize)?;
    (xxh3_64(edit) == u64::from_le_bytes(*checksum)).then_some(rest)
}
