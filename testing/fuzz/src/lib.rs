//! What the fuzzers run. Each function takes any bytes, and panics if they show a bug.
//!
//! The stores are real ones in temporary folders, because an index in memory lacks the limits and the panics of
//! the real index's library. `tests/` gives each function a few fixed inputs, and `src/bin/` hands them to
//! libFuzzer.

mod requests;
mod wal;
mod wire;

use std::path::Path;

use tempfile::TempDir;

pub use self::requests::{Reached, requests};
pub use self::wal::wal;
pub use self::wire::wire;

/// A folder in memory, if there is such a place. On a disk, a fuzzer would spend its time in syncs.
fn scratch_folder() -> TempDir {
    tempfile::tempdir_in(Path::new("/dev/shm")).or_else(|_| tempfile::tempdir()).expect("a temporary folder")
}
