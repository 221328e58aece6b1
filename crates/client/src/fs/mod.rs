//! The file system, built from operations on single inodes.
//!
//! `file` and `file_lock` need one inode each. `names` and `rename` change several in a `transaction`, where
//! `ancestry` keeps moves from making a loop and `bid` makes rivals take turns. The rest only save round
//! trips: `vote`, `permit`, and `head_start` with its guesser, `clearing`.

mod ancestry;
mod bid;
mod clearing;
mod file;
mod file_lock;
mod head_start;
mod names;
mod permit;
mod rename;
mod transaction;
mod vote;

use std::ops::Range;

use sixfold_protocol::Error;
use sixfold_protocol::op::Outcome;

pub use self::file::{Open, Write};
pub use self::file_lock::Unlocked;
pub use self::names::NewInode;
pub use self::rename::Rename;

/// What the file system remembers between calls.
#[derive(Default)]
pub(crate) struct Local {
    /// Inode numbers that are ours to use. It stays locked while more are being reserved.
    numbers: futures::lock::Mutex<Range<u64>>,
    file_locks: parking_lot::Mutex<file_lock::LockStates>,
    head_starts: parking_lot::Mutex<head_start::HeadStarts>,
    clearing: parking_lot::Mutex<clearing::Clearing>,
    permits: parking_lot::Mutex<permit::Permits>,
    abort_watermarks: parking_lot::Mutex<transaction::AbortWatermarks>,
    pegs: parking_lot::Mutex<vote::Pegs>,
}

/// Takes the expected kind of [`Outcome`] apart.
macro_rules! take {
    ($outcome:expr, $kind:ident) => {
        match $outcome {
            sixfold_protocol::op::Outcome::$kind(value) => Ok(value),
            other => Err($crate::fs::unexpected(other)),
        }
    };
}
use take;

/// Only a faulty peer can give an operation the wrong kind of outcome.
fn unexpected(outcome: Outcome) -> Error {
    tracing::error!(?outcome, "an operation had the wrong kind of outcome");
    Error::Invalid
}
