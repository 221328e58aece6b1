//! The leader's part in [write-behind](crate::behind).

use bytes::Bytes;
use serde::Deserialize;
use sixfold_log::{Data, Growth, Properties, ragged_ends};
use sixfold_protocol::metadata::AdvisoryLockId;
use sixfold_protocol::read_lease::Part;
use sixfold_protocol::runs::stripes_of;
use sixfold_protocol::validate::{Checked, Sender, at_most, count};
use sixfold_protocol::{ClientId, FILE_BYTES_MAX, IO_BYTES_MAX, STRIPE, unless_planted};

use super::view::refuse;
use super::{Op, Operation, Step, TakePageLease, View, Write};
use crate::inode::{Attrs, Life};
use crate::{Conflict, validate};

/// Each span can add two stripes to its log entry.
pub(crate) const SPANS_MAX: usize = 64;

/// What lets writes that were answered early land only in their order, and never over another client's change. It outlasts their
/// lease, so that they can still land after a silence.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Deserialize)]
pub struct Scribe {
    /// Who has last taken the write lease, unless another client has changed the contents since.
    pub client: Option<ClientId>,
    /// The serial of that lease, and how many [`SaveWrites`] have named it.
    pub serial: u64,
    pub count: u64,
}

impl Scribe {
    /// Notes a client's change of the contents.
    pub(super) fn note(&mut self, client: ClientId) {
        if self.client != Some(client) {
            *self = Self::default();
        }
    }
}

/// Takes the write lease under this token. That is an exclusive [page lease](super::pages) which [holds writes](super::PageHolder::holds_writes).
#[derive(Clone, Debug, PartialEq, Eq, Deserialize)]
pub struct TakeWriteLease(pub AdvisoryLockId);

impl Operation for TakeWriteLease {
    type Output = ();
    const PROPERTIES: Properties = Properties::WRITE;

    fn validate(&self, sender: Sender) -> Checked {
        validate::own_lock(sender, &self.0)
    }

    fn apply(&self, inode: &mut View) -> Step<()> {
        if !inode.file()?.writes_behind {
            return refuse(Conflict::Outdated);
        }
        TakePageLease { token: self.0, seal: None }.apply(inode)?;
        let state = inode.state_mut();
        state.page_holder.iter_mut().for_each(|holder| holder.holds_writes = true);
        state.scribe = Scribe { client: Some(self.0.client), serial: self.0.serial, count: 0 };
        Ok(())
    }
}

/// Makes writes that have been answered, all at once and in their order. It does nothing if they have been made.
#[derive(Clone, Debug, PartialEq, Eq, Deserialize)]
pub struct SaveWrites {
    /// They are refused as [outdated](Conflict::Outdated) unless the [`Scribe`] has this serial, and has reached this count.
    pub serial: u64,
    pub count: u64,
    /// The offset and the bytes of each.
    pub spans: Vec<(u64, Bytes)>,
}

impl Operation for SaveWrites {
    type Output = ();
    // Other machines wait for these, and the lease of a client that reaches four servers never lapses.
    const PROPERTIES: Properties = Properties { tries_any_home: true, ..Write::PROPERTIES };

    fn properties(&self) -> Properties {
        let ends = self.spans.len().saturating_sub(1) * 2 * STRIPE;
        Properties { bytes: self.length() + ends, ..Self::PROPERTIES }
    }

    fn validate(&self, _: Sender) -> Checked {
        let Self { serial: _, count: _, spans } = self;
        count("the number of writes", spans.len(), SPANS_MAX)?;
        count("the length of a write", self.length(), IO_BYTES_MAX)?;
        let end = spans.iter().map(|(offset, data)| offset.saturating_add(data.len() as u64)).max();
        at_most("a size", end.unwrap_or(0), FILE_BYTES_MAX)
    }

    fn apply(&self, inode: &mut View) -> Step<()> {
        let (scribe, _) = (inode.state().scribe, inode.file()?);
        let is_own = scribe.client == Some(inode.caller()) && scribe.serial == self.serial;
        if is_own && self.count < scribe.count {
            return Ok(());
        } else if !unless_planted!(is_own && self.count == scribe.count, "behind-save-in-any-order", true) {
            return refuse(Conflict::Outdated);
        }
        // Nothing may fail or wait once the first write has been made. A quota or a full set stops the answers, and not those that were given.
        inode.check_room(Growth::Slight)?;
        let spans = || self.spans.iter().map(|(offset, data)| *offset..offset + data.len() as u64);
        let ends = inode.need(spans().flat_map(ragged_ends));
        let counts = Vec::from_iter(spans().map(|span| inode.count_allocated(stripes_of(span)).map(drop)));
        counts.into_iter().fold(ends, Step::and)?;
        for (offset, data) in &self.spans {
            Write { offset: Some(*offset), data: data.clone(), drop_set_id: false }
                .apply_within(inode, Growth::Slight)?;
        }
        inode.state_mut().scribe.count = self.count.wrapping_add(1);
        Ok(())
    }
}

impl SaveWrites {
    fn length(&self) -> usize {
        self.spans.iter().map(|(_, data)| data.len()).sum()
    }
}

/// Sets one inode's [policy](Attrs::writes_behind). No time moves.
#[derive(Clone, Debug, PartialEq, Eq, Deserialize)]
pub struct SetWriteBehind(pub bool);

impl Operation for SetWriteBehind {
    type Output = ();
    const PROPERTIES: Properties = Properties { is_worth_a_lock: false, ..Properties::WRITE };
    no_limits!(0);

    fn changes(&self) -> Vec<Part> {
        vec![Part::Stable]
    }

    fn apply(&self, inode: &mut View) -> Step<()> {
        let (attrs, seq) = (inode.attrs()?, inode.seq());
        if attrs.writes_behind != self.0 {
            inode.permission()?.ownership()?;
            // A listing that follows must show all that has inherited the old policy.
            inode.wait_under_pause(|edit| edit.name().is_some())?;
            let state = inode.state_mut();
            state.life = Life::Alive(Attrs { writes_behind: self.0, ..attrs });
            state.permissions_changed_after = Some(seq);
        }
        Ok(())
    }
}

impl Op {
    /// Whether the operation shows a file's contents, size or times, or changes the file. It then follows every client's unsaved writes.
    pub(crate) fn follows_writes(&self) -> bool {
        match self {
            Self::Stat(_) | Self::StatToRead(_) | Self::StatSettled(_) => true,
            Self::Vote(_) => false,
            _ => self.meets_pages() || self.begins_change() || self.properties().data != Data::None,
        }
    }

    /// Whether it waits until the write lease has ended, even if that is its own client's.
    pub(crate) fn ends_write_lease(&self) -> bool {
        matches!(
            self,
            Self::TakePageLease(_) | Self::TakeWriteLease(_) | Self::SetWriteBehind(_) | Self::SetSeal(_)
        )
    }
}
