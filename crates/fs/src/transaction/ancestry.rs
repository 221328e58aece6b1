//! Keeping a directory from being moved inside itself, without any lock on the whole volume.
//!
//! A rename first gets the moved directory's vote, and only then follows the new parent's ancestors to the top. Of
//! any moves that would make a loop between them, the last to get that vote therefore meets all the others on its
//! way up. If they are done, it finds its own directory there and fails. If one is still under way, the two ranks say
//! whether it waits or gives way, as they do for a vote.

use sixfold_protocol::InodeId;

use crate::ops::Parent;
use crate::retries::Retries;
use crate::{Client, Conflict, Error, LogError, Result};

/// The deepest that a new parent may lie, which is twice as deep as a path can reach. The walk must end before garbage
/// collection takes the move for abandoned. If a first walk is too slow, the cache holds all of it for the second.
const DEPTH_MAX: usize = 4096;

/// Checks a move that has its directory's vote.
pub(super) async fn check(client: &Client, moved: InodeId, parent: InodeId, rank: u64) -> Result<()> {
    let (mut seen, mut retries) = (None, Retries::default());
    // Each step was true at another moment, so a refusal needs the same path twice.
    while let Some(path) = path_to_loop(client, moved, parent, rank).await? {
        if seen.replace(path.clone()) == Some(path) {
            return Err(Error::Invalid);
        }
        retries.next(client, parent).await?;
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
        if path.len() == DEPTH_MAX {
            return Err(Error::NameTooLong);
        }
        let parent = client.apply(ancestor, Parent { waits_below: rank }).await;
        if let (Err(Error::NotFound | Error::Gone(_) | Error::NotDirectory), Some(&child)) =
            (&parent, path.last())
        {
            return Err(explain_missing_parent(client, child, ancestor, rank).await);
        }
        path.push(std::mem::replace(&mut ancestor, parent?));
    }
    Ok(None)
}

/// A directory can be removed only once its `child` has left it. So a child that still names it is damaged.
async fn explain_missing_parent(client: &Client, child: InodeId, missing: InodeId, rank: u64) -> Error {
    match client.apply(child, Parent { waits_below: rank }).await {
        Ok(parent) if parent == missing => {
            tracing::error!(inode = %child, %parent, "a directory's parent is no directory that exists");
            LogError::Damaged(child).into()
        }
        Ok(_) | Err(Error::NotFound | Error::Gone(_)) => Error::Conflict(Conflict::Outdated),
        Err(error) => error,
    }
}
