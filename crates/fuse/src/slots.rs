//! A table in a file, for another process to read once the mount has died. Each change is one `pwrite`.

use std::fs::File;
use std::hash::Hash;
use std::io::{self, Read};
use std::os::unix::fs::FileExt;

use sixfold_protocol::hash::HashMap;

/// No mount writes a longer table.
const BYTES_MAX: u64 = 256 << 20;

/// Each row has `N` numbers, and is free if all are zero. Its size must divide a page, so that a kill cannot tear it.
pub(crate) struct Slots<K, const N: usize> {
    file: File,
    used: HashMap<K, usize>,
    free: Vec<usize>,
}

impl<K: Hash + Eq, const N: usize> Slots<K, N> {
    pub(crate) fn new(file: File) -> Self {
        Self { file, used: HashMap::default(), free: Vec::new() }
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.used.is_empty()
    }

    pub(crate) fn contains(&self, key: &K) -> bool {
        self.used.contains_key(key)
    }

    pub(crate) fn set(&mut self, key: K, row: [u64; N]) -> io::Result<()> {
        let next = self.used.len();
        let index = *self.used.entry(key).or_insert_with(|| self.free.pop().unwrap_or(next));
        self.write(index, row)
    }

    pub(crate) fn clear(&mut self, key: &K) {
        if let Some(index) = self.used.remove(key) {
            self.free.push(index);
            // A row that stays only makes its reader do more than it needs to.
            _ = self.write(index, [0; N]);
        }
    }

    fn write(&self, index: usize, row: [u64; N]) -> io::Result<()> {
        self.file
            .write_all_at(row.map(u64::to_ne_bytes).as_flattened(), (index * size_of::<[u64; N]>()) as u64)
    }
}

pub(crate) fn read_rows<const N: usize>(file: impl Read) -> io::Result<Vec<[u64; N]>> {
    let mut bytes = Vec::new();
    file.take(BYTES_MAX).read_to_end(&mut bytes)?;
    let rows = bytes.as_chunks().0.as_chunks().0.iter().map(|row| row.map(u64::from_ne_bytes));
    Ok(rows.filter(|row| *row != [0; N]).collect())
}
