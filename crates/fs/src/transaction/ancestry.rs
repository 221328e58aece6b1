//! Keeping a directory from being moved inside itself, without any lock on the whole volume.
//!
//! A rename first gets the moved directory's vote, and only then follows the new parent's ancestors to the top. Of
//! any moves that would make a loop between them, the last to get that vote therefore meets all the others on its
//! way up. If they are done, it finds its own directory there and fails. If one is still under way, the two ranks say
//! whether it waits or gives way, as they do for a vote.

use sixfold_protocol::InodeId;

use crate::ops::Parent;
use crate::{Client, Conflict, Error, Result};

/// Checks a move that has its directory's vote.
pub(super) async fn check(client: &Client, moved: InodeId, parent: InodeId, rank: u64) -> Result<()> {
    let mut seen = None;
    // Each step was true at another moment, so a refusal needs the same path twice.
    while let Some(path) = path_to_loop(client, moved, parent, rank).await? {
        if seen.replace(path.clone()) == Some(path) {
            return Err(Error::Invalid);
        }
    }
    Ok(())
}

/// The ancestors, if they lead to the moved directory or round in a loop, and not to the top.
async fn path_to_loop(
    client: &Client,
    moved: InodeId,
    mut ancestor: InodeId,
    rank: u64,
) -> Result<Option<Vec<InodeId>>> {
    let mut path = Vec::new();
    while ancestor != InodeId::ROOT {
        // Only a damaged tree has a loop that stays, and it must not be followed for ever.
        if ancestor == moved || path.contains(&ancestor) {
            return Ok(Some(path));
        }
        path.push(ancestor);
        ancestor = match client.apply(ancestor, Parent { waits_below: rank }).await {
            // The directory below has been moved since it was asked, and this one then removed.
            Err(Error::NotFound | Error::Gone(_)) if path.len() > 1 => {
                return Err(Error::Conflict(Conflict::Outdated));
            }
            parent => parent?,
        };
    }
    Ok(None)
}
