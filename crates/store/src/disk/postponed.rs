//! The lists of the dead blocks in segments that a kept copy shares. Each is a file that has its segment's name.

use std::fs::{self, File};
use std::io;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::Path;

use xxhash_rust::xxh3::xxh3_64;

/// A range's start, its end, and a checksum. A torn or misplaced entry must not free a block that is in use.
const ENTRY: usize = 24;

pub(super) fn add(list: &Path, ranges: &[Range<u64>]) -> io::Result<()> {
    fs::create_dir_all(list.with_file_name(""))?;
    let file = File::options().write(true).create(true).truncate(false).open(list)?;
    let entries = Vec::from_iter(ranges.iter().flat_map(|range| entry(list, range)));
    file.write_all_at(&entries, file.metadata()?.len().next_multiple_of(ENTRY as u64))?;
    file.sync_data()
}

pub(super) fn read(list: &Path) -> io::Result<Vec<Range<u64>>> {
    let parse = |bytes: &[u8]| {
        let [start, end] = bytes.as_chunks().0.first_chunk()?.map(u64::from_le_bytes);
        (bytes == entry(list, &(start..end))).then_some(start..end)
    };
    Ok(fs::read(list)?.chunks_exact(ENTRY).filter_map(parse).collect())
}

fn entry(list: &Path, range: &Range<u64>) -> Vec<u8> {
    let mut entry = [range.start, range.end].map(u64::to_le_bytes).concat();
    let checksum = xxh3_64(&[&entry, list.file_name().unwrap_or_default().as_encoded_bytes()].concat());
    entry.extend(checksum.to_le_bytes());
    entry
}
