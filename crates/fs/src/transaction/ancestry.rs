//! Keeping a directory from being moved inside itself, without any lock on the whole volume.
//!
//! A rename first gets the moved directory's vote, and only then follows the new parent's ancestors to the top. Of
//! any moves that would make a loop between them, the last to get that vote therefore meets all the others on its
//! way up. If they are done, it finds its own directory there and fails. If one is still under way, the two ranks say
//! whether it waits or gives way, as they do for a vote.
//!
//! That holds in whatever order the ancestors are read, so long as each is read after the vote. So a walk asks all those
//! that its call has met before at once, and takes one round trip at any depth.

use std::collections::BTreeMap;

use futures::StreamExt;
use futures::stream::FuturesOrdered;
use parking_lot::Mutex;
use sixfold_protocol::InodeId;

use crate::ops::Parent;
use crate::retries::Retries;
use crate::{Client, Conflict, Error, LogError, Result};

/// The deepest that a new parent may lie, which is twice as deep as a path can reach.
pub const DEPTH_MAX: usize = 4096;

/// By new parent, the directories through which a call's last walk from there came to the top.
#[derive(Default)]
pub(super) struct Known(Mutex<BTreeMap<InodeId, Vec<InodeId>>>);

/// Checks a move that has its directory's vote.
pub(super) async fn check(
    client: &Client,
    moved: InodeId,
    parent: InodeId,
    rank: u64,
    known: &Known,
) -> Result<()> {
    let (mut seen, mut retries) = (None, Retries::default());
    // Each step was true at another moment, so a refusal needs the same path twice.
    while let Some(path) = path_to_loop(client, moved, parent, rank, known).await? {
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
    start: InodeId,
    rank: u64,
    known: &Known,
) -> Result<Option<Vec<InodeId>>> {
    let read = |dir| client.apply(dir, Parent { waits_below: rank });
    let guesses = known.0.lock().get(&start).cloned().unwrap_or_default();
    let mut ahead = FuturesOrdered::from_iter(guesses.clone().into_iter().map(read));
    let (mut ancestor, mut path) = (start, Vec::new());
    while ancestor != InodeId::ROOT {
        // Only a damaged tree has a loop that stays, and it must not be followed for ever.
        if ancestor == moved || path.contains(&ancestor) {
            return Ok(Some(path));
        }
        if path.len() == DEPTH_MAX {
            return Err(Error::NameTooLong);
        }
        if guesses.get(path.len()) != Some(&ancestor) {
            ahead = FuturesOrdered::new();
        }
        let parent = match ahead.next().await {
            Some(parent) => parent,
            None => read(ancestor).await,
        };
        if let (Err(Error::NotFound | Error::Gone(_) | Error::NotDirectory), Some(&child)) =
            (&parent, path.last())
        {
            return Err(explain_missing_parent(client, child, ancestor, rank).await);
        }
        path.push(std::mem::replace(&mut ancestor, parent?));
    }
    known.0.lock().insert(start, path);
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
