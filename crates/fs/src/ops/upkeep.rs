//! Operations that no program asks for.

use std::ops::Range;

use serde::Deserialize;
use sixfold_log::{ExpiredReplies, Properties, has_replied_since};
use sixfold_protocol::read_lease::Part;

use super::transaction::clear_vote_slots;
use super::{Edit, Operation, Step, View};
use crate::Error;
use crate::inode::{Attrs, Life, Numbering};
use crate::numbers::Circumstances;

/// Gives a block of inode numbers that nobody else will use. A set's counter has the end of the last block as its size,
/// and an administrator can raise the count by raising that.
#[derive(Clone, Debug, PartialEq, Eq, Deserialize)]
pub struct ReserveNumbers {
    pub random: u64,
    /// The client has had no block from this counter.
    pub is_first: bool,
}

impl Operation for ReserveNumbers {
    type Output = Range<u64>;
    const PROPERTIES: Properties = Properties::WRITE;
    no_limits!(random, is_first);

    fn apply(&self, inode: &mut View) -> Step<Range<u64>> {
        // A virtual machine that is reverted with its memory draws the same terms again, so the client draws too.
        let random = self.random ^ inode.term().map_or(0, |term| term.0);
        let leader = Circumstances { boots: inode.boots(), is_newcomer: self.is_first, random };
        with_numbering(inode, |numbering, taken| numbering.take_block(taken, &leader))
    }
}

/// Has a counter leap from at least this number before its next block. Gives its count.
#[derive(Clone, Debug, PartialEq, Eq, Deserialize)]
pub struct RaiseNumbers(pub u64);

impl Operation for RaiseNumbers {
    type Output = u64;
    const PROPERTIES: Properties = Properties::IDEMPOTENT_WRITE;
    no_limits!(0);

    fn apply(&self, inode: &mut View) -> Step<u64> {
        with_numbering(inode, |numbering, taken| {
            numbering.note_taken(taken);
            numbering.note_taken(self.0);
            numbering.count.must_leap = true;
            numbering.count.end
        })
    }
}

/// Notes on a counter that the volume's names have been given their pointers.
#[derive(Clone, Debug, PartialEq, Eq, Deserialize)]
pub struct NoteFilledIn;

impl Operation for NoteFilledIn {
    type Output = ();
    const PROPERTIES: Properties = Properties::IDEMPOTENT_WRITE;
    no_limits!();

    fn apply(&self, inode: &mut View) -> Step<()> {
        with_numbering(inode, |numbering, taken| {
            numbering.note_taken(taken);
            numbering.has_pointers = true;
        })
    }
}

/// Changes a counter. `change` is also given its size.
fn with_numbering<T>(inode: &mut View, change: impl FnOnce(&mut Numbering, u64) -> T) -> Step<T> {
    if !inode.id().is_counter() {
        return Err(Error::Invalid.into());
    }
    let attrs = inode.attrs()?;
    let new = || Box::new(Numbering { has_pointers: attrs.size == 0, ..Numbering::default() });
    let numbering = inode.state_mut().numbering.get_or_insert_with(new);
    let (output, size) = (change(numbering, attrs.size), numbering.count.end);
    inode.store_attrs(Attrs { size, ..attrs });
    Ok(output)
}

/// Changes nothing, but takes the lock from every other client.
#[derive(Clone, Debug, PartialEq, Eq, Deserialize)]
pub struct Seize {
    /// Go through a recovery too, which keeps or drops whatever a dead leader left prepared.
    pub recover: bool,
}

impl Operation for Seize {
    type Output = ();
    const PROPERTIES: Properties = Properties { may_forward: false, ..Properties::IDEMPOTENT_WRITE };

    fn properties(&self) -> Properties {
        Properties { needs_recovery: self.recover, is_optional: !self.recover, ..Self::PROPERTIES }
    }
    no_limits!(recover);

    fn apply(&self, _: &mut View) -> Step<()> {
        Ok(())
    }
}

/// Deletes an inode that has no names.
#[derive(Clone, Debug, PartialEq, Eq, Deserialize)]
pub struct CollectOrphan {
    /// Whether the inode had been born when it was found abandoned. If it was born since, somebody may have it open.
    pub was_born: bool,
    /// The inode stays if it has cached a reply in the log entry with this `seq`, or since. Nobody has kept that one.
    pub kept_before: Option<u64>,
}

impl Operation for CollectOrphan {
    type Output = ();
    const PROPERTIES: Properties = Properties { prefers_home: true, ..Properties::IDEMPOTENT_WRITE };
    no_limits!(was_born, kept_before);

    fn changes(&self) -> Vec<Part> {
        vec![Part::Stable]
    }

    fn apply(&self, inode: &mut View) -> Step<()> {
        let is_abandoned = match inode.state().life {
            // A log entry for a blank inode would start the log of a forgotten one again.
            Life::Unborn => !inode.is_blank(),
            Life::Alive(attrs) => {
                let is_being_named = inode.state().edits().any(|edit| matches!(edit, Edit::Repoint(_)));
                self.was_born && attrs.links == 0 && !is_being_named
            }
            Life::Gone => false,
        };
        if is_abandoned && !self.kept_before.map_or(Ok(false), |seq| has_replied_since(inode, seq))? {
            // A file's records are those of a victim, which needs none once it has no link.
            if inode.id().is_directory() {
                clear_vote_slots(inode, |_| true)?;
            }
            inode.end_life();
        }
        Ok(())
    }
}

/// Prunes the reply cache as [`ExpiredReplies::find`] says, and clears the vote slots of the clients that drop out of
/// it.
#[derive(Clone, Debug, PartialEq, Eq, Deserialize)]
pub struct Prune {
    pub before: u64,
    pub keep: usize,
}

impl Operation for Prune {
    type Output = ();
    const PROPERTIES: Properties = Properties::IDEMPOTENT_WRITE;
    no_limits!(before, keep);

    fn apply(&self, inode: &mut View) -> Step<()> {
        let expired = ExpiredReplies::find(inode, self.before, self.keep)?;
        // A home has no replies here, since it votes in the names of its mounts.
        let own = inode.caller();
        clear_vote_slots(inode, |client| !expired.spares(client) && (client != own || self.keep == 0))?;
        expired.prune(inode);
        Ok(())
    }
}
