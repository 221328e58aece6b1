//! The deadline of every loop that tries a call again.
//!
//! Honest clients give way to each other, so such a loop soon ends by itself. But a faulty writer can leave an inode in a
//! state that refuses every try, and the kernel may be holding a lock for the call that other programs need.
//!
//! Under an overload a call may lose race after race for minutes, and must not fail for that. So the deadline begins anew
//! whenever a try has shown that things are moving.

use sixfold_protocol::timing::{BACK_OFF, GIVE_UP_AFTER, WAIT_MAX, rest_after};
use sixfold_protocol::{InodeId, Instant, LogError, SetId};

use crate::{Client, Error, HardWait, Result};

/// So many retries are always made, and at once. Time alone would fail a call whose machine was paused, or whose servers are
/// overloaded.
const FREE_RETRIES: u32 = 32;
/// How often the deadline may begin anew. Without a limit, a hostile writer could stage races for ever.
const FRESH_STARTS_MAX: u32 = 4096;

/// The retries of one call.
#[derive(Default)]
pub(crate) struct Retries {
    count: u32,
    first: Option<Instant>,
    fresh_starts: u32,
}

impl Retries {
    /// Notes that what was in the way of the last try is out of the way, or that somebody else has changed a name.
    pub(crate) fn note_progress(&mut self) {
        if self.fresh_starts < FRESH_STARTS_MAX {
            *self = Self { fresh_starts: self.fresh_starts + 1, ..Self::default() };
        }
    }

    /// Waits until the call on `inode` may be tried again, or fails. The try before must have changed nothing.
    pub(crate) async fn next(&mut self, client: &Client, inode: InodeId) -> Result<()> {
        let now = client.now();
        // What is in the way may be waiting for servers, in any set.
        if HardWait::goes_on() && (0..client.sets() as u16).any(|set| !client.is_writable(SetId(set))) {
            self.first = None;
        }
        let failing_for = now - *self.first.get_or_insert(now);
        if failing_for >= GIVE_UP_AFTER && HardWait::is_over() {
            return Err(LogError::Interrupted { inode, down: client.down(inode.set()) }.into());
        } else if self.count < FREE_RETRIES {
            self.count += 1;
        } else if failing_for < WAIT_MAX {
            client.sleep(rest_after(failing_for).max(BACK_OFF.start)).await;
        } else {
            return Err(Error::TooManyRetries(inode));
        }
        Ok(())
    }
}
