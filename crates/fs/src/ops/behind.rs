//! The leader's part in [write-behind](crate::behind).

use bytes::Bytes;
use serde::Deserialize;
use sixfold_log::{Data, Growth, Properties, ragged_ends};
use sixfold_protocol::read_lease::Part;
use sixfold_protocol::runs::stripes_of;
use sixfold_protocol::validate::{Checked, Sender, at_most, count};
use sixfold_protocol::{ClientId, FILE_BYTES_MAX, IO_BYTES_MAX, STRIPE, unless_planted};

use super::view::refuse;
use super::{Op, Operation, Step, View, Write};
use crate::Conflict;
use crate::inode::{Attrs, Life};

/// Each span can add two stripes to its log entry.
pub(crate) const SPANS_MAX: usize = 64;

/// What lets writes that were answered early land only in their order, and never over another client's change.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Deserialize)]
pub struct Scribe {
    /// Who has last changed the contents, if anybody has under the policy.
    pub client: Option<ClientId>,
    /// Rises with each [`SaveWrites`], and with each new client.
    pub count: u64,
}

impl Scribe {
    /// The count that a client's next [`SaveWrites`] must name, unless another client has made the last change.
    pub(crate) fn count_for(self, client: ClientId) -> Option<u64> {
        self.client.is_none_or(|last| last == client).then_some(self.count)
    }

    pub(super) fn note(&mut self, client: ClientId) {
        *self = Self {
            client: Some(client),
            count: self.count_for(client).unwrap_or(self.count.wrapping_add(1)),
        };
    }
}

/// Makes writes that have been answered, all at once and in their order.
#[derive(Clone, Debug, PartialEq, Eq, Deserialize)]
pub struct SaveWrites {
    /// They are refused as [outdated](Conflict::Outdated) unless the [`Scribe`] has this count.
    pub count: u64,
    /// The offset and the bytes of each.
    pub spans: Vec<(u64, Bytes)>,
}

impl Operation for SaveWrites {
    type Output = ();
    const PROPERTIES: Properties = Write::PROPERTIES;

    fn properties(&self) -> Properties {
        let ends = self.spans.len().saturating_sub(1) * 2 * STRIPE;
        Properties { bytes: self.length() + ends, ..Self::PROPERTIES }
    }

    fn validate(&self, _: Sender) -> Checked {
        let Self { count: _, spans } = self;
        count("the number of writes", spans.len(), SPANS_MAX)?;
        count("the length of a write", self.length(), IO_BYTES_MAX)?;
        let end = spans.iter().map(|(offset, data)| offset.saturating_add(data.len() as u64)).max();
        at_most("a size", end.unwrap_or(0), FILE_BYTES_MAX)
    }

    fn apply(&self, inode: &mut View) -> Step<()> {
        let is_next = inode.state().scribe.count_for(inode.caller()) == Some(self.count);
        if !(inode.file()?.writes_behind && unless_planted!(is_next, "behind-save-in-any-order", true)) {
            return refuse(Conflict::Outdated);
        }
        // Nothing may fail or wait once the first write has been made. A quota stops the answers, and loses none that were given.
        inode.check_room(Growth::Data)?;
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
            let state = inode.state_mut();
            state.life = Life::Alive(Attrs { writes_behind: self.0, ..attrs });
            state.scribe = Scribe { client: None, count: state.scribe.count.wrapping_add(1) };
            state.permissions_changed_after = Some(seq);
        }
        Ok(())
    }
}

impl Op {
    /// Whether the operation shows a file's contents, size or times, or changes the file. It then follows its own client's unsaved writes.
    pub(crate) fn follows_writes(&self) -> bool {
        match self {
            Self::Stat(_) | Self::StatToRead(_) | Self::StatSettled(_) => true,
            Self::Vote(_) => false,
            _ => self.meets_pages() || self.begins_change() || self.properties().data != Data::None,
        }
    }
}
