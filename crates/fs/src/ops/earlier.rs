//! Which intents a read must wait for. If it waited for all, a busy inode would starve it.

use std::collections::BTreeSet;
use std::ops::RangeInclusive;

use sixfold_protocol::OpId;

use super::Edit;
use crate::inode::{InodeState, Intent};

/// An inode's intents at the moment when a read was first tried. No later transaction can have returned before the
/// read began.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) struct Earlier {
    txs: BTreeSet<OpId>,
    /// What the link count may have been at that moment.
    links: RangeInclusive<i64>,
}

impl Earlier {
    pub(super) fn of(state: &InodeState) -> Self {
        Self { txs: state.intents.iter().map(|intent| intent.tx).collect(), links: possible_links(state) }
    }

    pub(super) fn contains(&self, tx: OpId) -> bool {
        self.txs.contains(&tx)
    }

    /// Whether the earlier intents that a `stat` waits for have gone, and left a link count that the inode may never have had.
    ///
    /// A later `mkdir` may have returned and be unresolved, while an `rmdir` after it has been resolved. But a count
    /// moves in steps of one, so the stored count was true at some moment if it lies between the true ones then and now.
    pub(super) fn may_miscount(&self, state: &InodeState) -> bool {
        let (stored, now) = (links(state), possible_links(state));
        let may_be_below = *now.end() > stored && *self.links.end() > stored;
        let may_be_above = *now.start() < stored && *self.links.start() < stored;
        let is_awaited =
            |intent: &Intent| self.contains(intent.tx) && intent.edits.iter().any(Edit::changes_stat);
        (may_be_below || may_be_above) && !state.intents.iter().any(is_awaited)
    }
}

fn links(state: &InodeState) -> i64 {
    state.attrs().map_or(0, |attrs| attrs.links.into())
}

/// The true link count, whichever of the intents have committed.
fn possible_links(state: &InodeState) -> RangeInclusive<i64> {
    let sum = |sign: i64| {
        state.edits().map(|edit| edit.rules().added_links()).filter(|it| it.signum() == sign).sum::<i64>()
    };
    links(state) + sum(-1)..=links(state) + sum(1)
}

#[cfg(test)]
mod tests {
    use sixfold_protocol::{ClientId, WallTime};

    use super::*;
    use crate::inode::{Attrs, Kind, Life};
    use crate::ops::{Link, Unlink};

    fn state(links: u32, laid: Option<(u64, Edit)>) -> InodeState {
        let intent = |(counter, edit)| {
            let tx = OpId { client: ClientId(1), counter };
            Intent {
                tx,
                slot: 0,
                rank: 0,
                deciders: Vec::new(),
                edits: vec![edit],
                time: WallTime(0),
                mtime: None,
                patience_ms: 0,
                laid_at: None,
                host: None,
            }
        };
        let life = Life::Alive(Attrs { links, ..Attrs::new(Kind::File, 0, WallTime(0)) });
        let intents = Vec::from_iter(laid.map(intent));
        InodeState { life, intents, ..InodeState::default() }
    }

    #[test]
    fn a_stat_passes_a_later_intent_only_with_a_count_that_was_true() {
        let earlier = Earlier::of(&state(5, Some((1, Link::default().into()))));
        assert!(!earlier.may_miscount(&state(6, Some((2, Link::default().into())))));
        assert!(!earlier.may_miscount(&state(4, None)));
        assert!(earlier.may_miscount(&state(5, Some((2, Link::default().into())))));
        assert!(earlier.may_miscount(&state(6, Some((2, Unlink::default().into())))));
    }
}
