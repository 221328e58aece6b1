//! Keeping a directory from being moved inside itself, without any lock on the whole volume.
//!
//! A mover first lays its intent on the directory, and only then follows the new parent's ancestors to
//! the top. Of any moves that would make a loop between them, the last to lay its intent therefore
//! meets all the others on its way up. If they are done, it finds itself there and fails. If one is
//! still under way, it withdraws and tries again later. It never waits while it has an intent, for that
//! would be a wait outside the one order.

use std::time::Duration;

use sixfold_protocol::op::ReadOp;
use sixfold_protocol::{Error, InodeId, Result};

use super::take;
use crate::Client;

/// Two movers that both withdrew pause for different times, up to this much for each try so far.
const PAUSE_STEP: Duration = Duration::from_millis(4);
const PAUSE_STEPS_MAX: u32 = 50;

enum Ancestry {
    /// It leads to the top.
    Clear,
    /// It leads to the moved directory or round in a loop, through these.
    Inside(Vec<InodeId>),
    /// This ancestor is being moved itself.
    Unsettled(InodeId),
}

impl Client {
    /// Checks a move whose intent is laid. Returns the ancestor that is in the way for now, if any.
    pub(super) async fn check_ancestry(&self, moved: InodeId, parent: InodeId) -> Result<Option<InodeId>> {
        let mut seen = None;
        loop {
            match self.ancestry(moved, parent).await? {
                Ancestry::Clear => return Ok(None),
                Ancestry::Unsettled(ancestor) => return Ok(Some(ancestor)),
                // Each step was true at another moment, so a refusal needs the same way twice.
                Ancestry::Inside(way) if seen.as_ref() == Some(&way) => return Err(Error::Invalid),
                Ancestry::Inside(way) => seen = Some(way),
            }
        }
    }

    /// Waits, after withdrawing, for the move of an ancestor to end.
    pub(super) async fn give_way(&self, ancestor: InodeId, tries: u32) -> Result<()> {
        match self.stat(ancestor).await {
            Ok(_) | Err(Error::Gone(_)) => {}
            Err(error) => return Err(error),
        }
        let chance = self.engine().shared.ids.chance();
        self.sleep((PAUSE_STEP * tries.min(PAUSE_STEPS_MAX)).mul_f32(chance)).await;
        Ok(())
    }

    async fn ancestry(&self, moved: InodeId, mut ancestor: InodeId) -> Result<Ancestry> {
        let mut way = Vec::new();
        while ancestor != InodeId::ROOT {
            // Only a damaged tree has a loop that stays, and it must not be followed for ever.
            if ancestor == moved || way.contains(&ancestor) {
                return Ok(Ancestry::Inside(way));
            }
            way.push(ancestor);
            let outcome = self.read_op(ancestor, ReadOp::Parent).await?;
            let Some(parent) = take!(outcome, Parent)? else { return Ok(Ancestry::Unsettled(ancestor)) };
            ancestor = parent;
        }
        Ok(Ancestry::Clear)
    }
}
