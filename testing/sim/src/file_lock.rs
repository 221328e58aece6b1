//! The calls with which simulated programs take, test and free file locks.

use std::ops::Range;
use std::time::Duration;

use fastrand::Rng;
use sixfold_fs::inode::{FileLock, FileLockOwner};
use sixfold_fs::{Client, Error, Result, Unlocked};
use sixfold_protocol::{ClientId, InodeId};

use crate::call::Output;
use crate::dice::Dice;

/// Locks fall on this many bytes, so that they collide.
pub(crate) const LOCKED_BYTES: u64 = 4;
/// Each client has two processes that use `fcntl`, and one open file that uses `flock`. All its tasks act for
/// all three, as threads would.
pub(crate) const PROGRAMS: Range<u32> = 0..3;
const FLOCK_PROGRAM: u32 = 2;

/// One program on one client.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) struct Holder {
    pub(crate) client: ClientId,
    pub(crate) program: u32,
}

impl Holder {
    /// `flock` and `fcntl` locks do not see each other.
    pub(crate) fn is_rival_of(self, other: Self) -> bool {
        self != other && (self.program == FLOCK_PROGRAM) == (other.program == FLOCK_PROGRAM)
    }
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum Verb {
    Take,
    Test,
    Free,
}

#[derive(Clone, Debug)]
pub(crate) struct LockCall {
    pub(crate) verb: Verb,
    pub(crate) program: u32,
    pub(crate) bytes: Range<u64>,
    pub(crate) exclusive: bool,
    /// A [`Verb::Take`] with this waits for its lock, and is interrupted after this long.
    pub(crate) patience: Option<Duration>,
}

/// The lock that a call found in its way.
#[derive(Clone, Debug, PartialEq)]
pub(crate) struct Conflict {
    pub(crate) holder: Holder,
    pub(crate) bytes: Range<u64>,
    pub(crate) exclusive: bool,
}

impl LockCall {
    pub(crate) fn draw(rng: &mut Rng) -> Self {
        use Verb::{Free, Take, Test};
        let (verb, program) = (rng.pick(&[Take, Take, Take, Free, Free, Test]), rng.u32(PROGRAMS));
        let start = rng.u64(..LOCKED_BYTES);
        let is_whole = program == FLOCK_PROGRAM || verb == Free && rng.one_in(3);
        let bytes = if is_whole { 0..LOCKED_BYTES } else { start..rng.u64(start + 1..=LOCKED_BYTES) };
        Self { verb, program, bytes, exclusive: !rng.one_in(3), patience: None }
    }

    pub(crate) fn draw_wait(rng: &mut Rng) -> Self {
        let patience = if rng.one_in(8) { rng.millis(1_000..8_000) } else { rng.micros(100..100_000) };
        Self { verb: Verb::Take, patience: Some(patience), ..Self::draw(rng) }
    }

    pub(crate) fn on_all_bytes(verb: Verb, program: u32) -> Self {
        Self { verb, program, bytes: 0..LOCKED_BYTES, exclusive: true, patience: None }
    }

    pub(crate) async fn make(self, client: &Client, inode: InodeId) -> Result<Output> {
        let Self { verb, program, bytes, exclusive, patience } = self;
        let owner =
            FileLockOwner { client: client.id(), token: program.into(), flock: program == FLOCK_PROGRAM };
        let lock = FileLock { owner, bytes, exclusive, pid: program, serial: 0 };
        let found = match verb {
            Verb::Take if let Some(patience) = patience => {
                let is_taken = client.wait_for_file_lock(inode, lock, client.sleep(patience)).await?;
                return Ok(if is_taken { Output::Done } else { Output::Interrupted });
            }
            Verb::Take => client.try_file_lock(inode, lock).await?,
            Verb::Test => client.test_file_lock(inode, lock).await?,
            // Unlike a refusal, an unlock that reports a loss still changes what its program holds.
            Verb::Free => match client.free_file_lock(inode, owner, lock.bytes).await {
                Ok(Unlocked::AfterLoss) | Err(Error::FileLockLost(_)) => return Ok(Output::LockWasLost),
                result => result.map(|_| None)?,
            },
        };
        Ok(found.map_or(Output::Done, |FileLock { owner, bytes, exclusive, pid, .. }| {
            Output::Conflict(Conflict {
                holder: Holder { client: owner.client, program: pid },
                bytes,
                exclusive,
            })
        }))
    }
}
