//! Compares what the parts see of a shared file once nobody writes. By itself, each can judge only its own writes.

use std::collections::BTreeMap;
use std::hash::{DefaultHasher, Hasher};
use std::path::{Path, PathBuf};

use anyhow::{Result, ensure};
use serde::{Deserialize, Serialize};

use crate::fs::File;

/// This takes in every file that is overwritten. A longer one is a log, of which each part has checked every line.
const HASHED_BYTES: usize = 1 << 20;

#[derive(PartialEq, Serialize, Deserialize)]
pub(super) struct Sighting {
    path: PathBuf,
    size: u64,
    hash: u64,
}

impl Sighting {
    pub(super) fn of(root: &Path, path: PathBuf) -> Result<Self> {
        let (file, mut hasher) = (File::open(root.join(&path))?, DefaultHasher::new());
        hasher.write(&file.read_up_to(HASHED_BYTES)?);
        Ok(Self { path, size: file.stat()?.size, hash: hasher.finish() })
    }
}

pub(super) fn compare(sightings: &[Sighting]) -> Result<()> {
    let mut first = BTreeMap::new();
    for sighting @ Sighting { path, .. } in sightings {
        let agrees = *first.entry(path).or_insert(sighting) == sighting;
        ensure!(agrees, "{} is stale in some part: two see it differently after the load", path.display());
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_part_that_has_missed_another_parts_write_is_caught() {
        let root = tempfile::TempDir::new().unwrap();
        let seen = |name: &str, contents: &str| {
            std::fs::write(root.path().join(name), contents).unwrap();
            Sighting::of(root.path(), name.into()).unwrap()
        };
        compare(&[seen("a", "new"), seen("b", "old"), seen("a", "new")]).unwrap();
        compare(&[seen("a", "new"), seen("b", "old"), seen("a", "old")]).unwrap_err();
    }
}
