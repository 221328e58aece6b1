//! Keeping a directory from being moved inside itself, without any lock on the whole volume.
//!
//! A rename first lays its intent on the directory, and only then follows the new parent's ancestors to the top. Of
//! any moves that would make a loop between them, the last to lay its intent therefore meets all the others on its
//! way up. If they are done, it finds its own directory there and fails. If one is still under way, it withdraws and
//! tries again later. It never waits while it has an intent, because that wait would be out of order, and could
//! deadlock.

use sixfold_protocol::InodeId;
use sixfold_protocol::timing::MOVE_PAUSE_STEP;

use crate::ops::Parent;
use crate::{Client, Error, Result};

const PAUSE_STEPS_MAX: u32 = 50;

enum Ancestry {
    /// The ancestors lead to the top.
    Clear,
    /// They lead to the moved directory or round in a loop, through these.
    Inside(Vec<InodeId>),
    /// This ancestor is being moved itself.
    Unsettled(InodeId),
}

/// Checks a move whose intent is laid. Returns the ancestor that is in the way for now, if any.
pub(super) async fn check(client: &Client, moved: InodeId, parent: InodeId) -> Result<Option<InodeId>> {
    let mut seen = None;
    loop {
        match follow(client, moved, parent).await? {
            Ancestry::Clear => return Ok(None),
            Ancestry::Unsettled(ancestor) => return Ok(Some(ancestor)),
            // Each step was true at another moment, so a refusal needs the same path twice.
            Ancestry::Inside(way) if seen.as_ref() == Some(&way) => return Err(Error::Invalid),
            Ancestry::Inside(way) => seen = Some(way),
        }
    }
}

/// Waits, after withdrawing, for the move of an ancestor to end.
pub(super) async fn give_way(client: &Client, ancestor: InodeId, tries: u32) -> Result<()> {
    match client.stat(ancestor).await {
        Ok(_) | Err(Error::Gone(_)) => {}
        Err(error) => return Err(error),
    }
    client.sleep((MOVE_PAUSE_STEP * tries.min(PAUSE_STEPS_MAX)).mul_f32(client.jitter())).await;
    Ok(())
}

async fn follow(client: &Client, moved: InodeId, mut ancestor: InodeId) -> Result<Ancestry> {
    let mut way = Vec::new();
    while ancestor != InodeId::ROOT {
        // Only a damaged tree has a loop that stays, and it must not be followed for ever.
        if ancestor == moved || way.contains(&ancestor) {
            return Ok(Ancestry::Inside(way));
        }
        way.push(ancestor);
        let Some(parent) = client.apply(ancestor, Parent).await? else {
            return Ok(Ancestry::Unsettled(ancestor));
        };
        ancestor = parent;
    }
    Ok(Ancestry::Clear)
}
