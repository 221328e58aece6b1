//! Operations that no program asks for.

use std::ops::Range;

use serde::Deserialize;
use sixfold_log::{ExpiredReplies, Properties};
use sixfold_protocol::access::Role;
use sixfold_protocol::read_lease::Part;
use sixfold_protocol::validate::{Checked, Sender};
use sixfold_protocol::{SetId, WallTime, wire};

use super::transaction::clear_vote_slots;
use super::{Operation, Step, View};
use crate::inode::{Attrs, Life};
use crate::item::Family;
use crate::numbers::Circumstances;
use crate::{Error, Tally};

/// Gives a block of inode numbers that nobody else will use. A set's counter has the end of the last block as its size,
/// and an administrator can raise the count by raising that. The argument is the client's time.
#[derive(Clone, Debug, PartialEq, Eq, Deserialize)]
pub struct ReserveNumbers(pub WallTime);

impl Operation for ReserveNumbers {
    type Output = Range<u64>;
    const PROPERTIES: Properties = Properties::WRITE;
    no_limits!(0);

    fn apply(&self, inode: &mut View) -> Step<Range<u64>> {
        let (attrs, asked_at, term) = (inode.attrs()?, self.0, inode.term().map_or(0, |term| term.0));
        // A virtual machine that is reverted with its memory draws the same terms again.
        let random = xxhash_rust::xxh3::xxh3_64_with_seed(&asked_at.0.to_le_bytes(), term);
        let leader =
            Circumstances { boots: inode.boots(), now: inode.now(), wall: inode.wall(), asked_at, random };
        let block = inode.state_mut().numbering.get_or_insert_default().take_block(attrs.size, &leader);
        inode.store_attrs(Attrs { size: block.end, ..attrs });
        Ok(block)
    }
}

/// Takes a step on the [`Tally`] that a counter keeps for the set `peer`, whose own is `theirs`. Gives the result.
///
/// A tally is an extended attribute of the counter. Advancing it twice does no harm.
#[derive(Clone, Debug, PartialEq, Eq, Deserialize)]
pub struct UpdateTally {
    pub peer: SetId,
    pub step: TallyStep,
    pub theirs: Tally,
}

/// What to do with a [`Tally`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
pub enum TallyStep {
    /// Nothing. This too counts as a write, so that no client gets a lease on the counter.
    Look,
    /// Counts one more, unless the set has gone back. The sign of that must stay.
    Advance,
    /// Counts on from what the peer has heard. The caller must have mended the tree.
    Resume,
}

impl Operation for UpdateTally {
    type Output = Tally;
    const PROPERTIES: Properties =
        Properties { prefers_home: true, is_step: true, ..Properties::IDEMPOTENT_WRITE };

    fn validate(&self, sender: Sender) -> Checked {
        let Self { peer: _, step, theirs: _ } = self;
        if *step == TallyStep::Resume { sender.needs(Role::Admin) } else { Ok(()) }
    }

    fn apply(&self, inode: &mut View) -> Step<Tally> {
        if !inode.id().is_counter() {
            return Err(Error::Invalid.into());
        }
        let (attrs, theirs) = (inode.attrs()?, self.theirs);
        let key = Family::Xattr.key(format!("tally.{}", self.peer.0).as_bytes());
        let tally: Tally = inode.item(&key)?.and_then(|value| wire::decode(&value).ok()).unwrap_or_default();
        if self.step == TallyStep::Look || self.step == TallyStep::Advance && tally.own < theirs.heard {
            return Ok(tally);
        }
        let tally =
            Tally { own: tally.own.max(theirs.heard).saturating_add(1), heard: tally.heard.max(theirs.own) };
        inode.store_item(key, Some(wire::encode(&tally).into()));
        inode.store_attrs(attrs);
        Ok(tally)
    }
}

/// Changes nothing, but takes the lock from every other client.
#[derive(Clone, Debug, PartialEq, Eq, Deserialize)]
pub struct Hold {
    /// Go through a recovery too, which keeps or drops whatever a dead leader left prepared.
    pub recover: bool,
}

impl Operation for Hold {
    type Output = ();
    const PROPERTIES: Properties = Properties { may_forward: false, ..Properties::IDEMPOTENT_WRITE };

    fn properties(&self) -> Properties {
        Properties { needs_recovery: self.recover, ..Self::PROPERTIES }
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
}

impl Operation for CollectOrphan {
    type Output = ();
    const PROPERTIES: Properties = Properties::IDEMPOTENT_WRITE;
    no_limits!(was_born);

    fn changes(&self) -> Vec<Part> {
        vec![Part::Stable]
    }

    fn apply(&self, inode: &mut View) -> Step<()> {
        let is_abandoned = match inode.state().life {
            // A log entry for a blank inode would start the log of a forgotten one again.
            Life::Unborn => !inode.is_blank(),
            Life::Alive(attrs) => self.was_born && attrs.links == 0,
            Life::Gone => false,
        };
        if is_abandoned {
            // A file's records are those of a victim, which needs none once it has no link.
            if inode.id().is_directory() {
                clear_vote_slots(inode, |_| true)?;
            }
            inode.end_life();
        }
        Ok(())
    }
}

/// Raises a file's link count to the number of its names, if it is still what it was when those were counted. Says whether it was.
///
/// A count that is too low would let the file be deleted while it has a name. One that is too high only keeps it for too long.
#[derive(Clone, Debug, PartialEq, Eq, Deserialize)]
pub struct RaiseLinks {
    pub from: u32,
    pub to: u32,
}

impl Operation for RaiseLinks {
    type Output = bool;
    const PROPERTIES: Properties = Properties::WRITE;

    fn validate(&self, sender: Sender) -> Checked {
        let Self { from: _, to: _ } = self;
        sender.needs(Role::Admin)
    }

    fn changes(&self) -> Vec<Part> {
        vec![Part::Stable]
    }

    fn apply(&self, inode: &mut View) -> Step<bool> {
        inode.wait_for_intents(|_| true)?;
        let attrs = inode.attrs()?;
        let is_too_low =
            !inode.id().is_directory() && attrs.links == self.from && (1..self.to).contains(&self.from);
        if is_too_low {
            inode.store_attrs(Attrs { links: self.to, ..attrs });
        }
        Ok(is_too_low)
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
        clear_vote_slots(inode, |client| !expired.spares(client))?;
        expired.prune(inode);
        Ok(())
    }
}
