//! Head starts for a program that is filling a directory, as `tar` and `cp -r` do.
//!
//! A create lays an intent on the newborn, and commits on the directory. The intent does not have the name.
//! So while files keep being made alike, in one directory, each create also lays the intent of the next.
//!
//! Only the time of birth cannot be guessed. The create sets that right alongside its commit.

use bytes::Bytes;
use sixfold_proto::head::{Attrs, Edit, Kind};
use sixfold_proto::{InodeId, Instant};

use super::NewInode;
use super::head_start::UNUSED_MAX;
use super::transaction::Begun;
use crate::Client;

/// However long a program has been predictable, a few surprises in a row end the guessing.
const EVIDENCE_MAX: usize = 5;

#[derive(Default)]
pub(super) struct Filling {
    /// The last file that was made and when that began, unless another has been begun since.
    last: Option<(Attrs, Instant)>,
    /// How many more files have lately been like the one before than have not.
    evidence: usize,
    /// The newborn that was last given a head start, and what its intent says.
    next: Option<(InodeId, Attrs)>,
}

impl Filling {
    /// Weighs the evidence that another like this file will follow. Creates that overlap are none, and nor
    /// are slow ones, so an overload is never made worse by guesses.
    fn weigh(&mut self, attrs: Attrs, now: Instant) -> usize {
        self.evidence = match self.last.take().filter(|(_, at)| now - *at < UNUSED_MAX) {
            None => 0,
            Some((last, _)) if are_alike(last, attrs) => EVIDENCE_MAX.min(self.evidence + 1),
            Some(_) => self.evidence.saturating_sub(1),
        };
        self.evidence
    }
}

/// Whether two newborns differ only in their times. Their attributes include their directory.
fn are_alike(one: Attrs, other: Attrs) -> bool {
    one.born_at(other.ctime) == other
}

impl Client {
    /// Readies a create that is likely to follow at once, whatever its name. If none does, nothing changes.
    pub async fn expect_create(&self, dir: InodeId, new: &NewInode) {
        if let Ok((attrs, _)) = self.newborn_attrs(dir, new).await {
            self.expect_birth(attrs).await;
        }
    }

    /// Notes that an inode is about to be made. Returns a newborn for it and the transaction that has
    /// its intent there, if any.
    pub(super) async fn begin_birth(&self, attrs: Attrs) -> Option<(InodeId, Begun)> {
        if !is_empty_file(attrs) {
            return None;
        }
        let now = self.now();
        let (evidence, guess) = {
            let filling = &mut *self.local().filling.lock();
            (filling.weigh(attrs, now), filling.next.take())
        };
        let fitting = guess.filter(|(_, guessed)| are_alike(*guessed, attrs));
        let start =
            fitting.and_then(|(newborn, _)| self.local().head_starts.lock().take(attrs.parent, newborn));
        if self.is_worth_guessing(evidence) {
            self.expect_birth(attrs).await;
        }
        Some((fitting?.0, start?.laid().await?))
    }

    /// Notes that an inode has been made, by a call that `began` then.
    pub(super) fn note_birth(&self, attrs: Attrs, began: Instant) {
        if is_empty_file(attrs) {
            self.local().filling.lock().last = Some((attrs, began));
        }
    }

    async fn expect_birth(&self, attrs: Attrs) {
        // If the guess is wrong, the next create takes two numbers: its own, and one to guess again.
        if is_empty_file(attrs)
            && let Ok(newborn) = self.new_inode(Kind::File, 2).await
        {
            self.local().filling.lock().next = Some((newborn, attrs));
            self.give_head_start(attrs.parent, newborn, Edit::Birth { attrs, target: Bytes::new() });
        }
    }
}

/// Other inodes seldom come in rows, and a symlink's intent would need its target.
fn is_empty_file(attrs: Attrs) -> bool {
    attrs.kind == Kind::File && attrs.size == 0
}
