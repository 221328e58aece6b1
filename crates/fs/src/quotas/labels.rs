//! Giving every inode of a tree its project, while the tree is in use.
//!
//! A directory gets its label before it is listed, so whatever is born in it later has the label too. A move between two
//! labelled directories can carry a file past the walk, which therefore begins again until it finds nothing to do.

use futures::{StreamExt, TryStreamExt, stream};
use sixfold_protocol::InodeId;
use sixfold_protocol::id::ProjectId;

use super::{Project, Stage, advance, on_list, read};
use crate::ops::{EditQuotas, Label, List};
use crate::{Client, DEPTH_MAX, Error, Result};

const AT_ONCE: usize = 32;

/// Brings a project's tree into line with its stage, and then ends that stage. A project whose top has been deleted ends too.
pub(super) async fn relabel(client: &Client, id: ProjectId, project: Project) -> Result<()> {
    let is_gone = matches!(client.project_of(project.top).await, Err(Error::Gone(_)));
    let stays = !is_gone && project.stage != Stage::Ending;
    while !is_gone && walk(client, project.top, if stays { id } else { project.parent }).await? {}
    advance(client, id, project.stage, stays.then_some(Stage::Counted)).await.map(drop)
}

/// Whether an inode has the label of a project that is ending, and gets its new one only by being found in that tree.
pub(crate) async fn awaits_label(client: &Client, inode: InodeId, label: ProjectId) -> Result<bool> {
    if label == ProjectId(0) {
        return Ok(false);
    }
    Ok(read(client)
        .await?
        .projects
        .get(&label)
        .is_some_and(|it| it.stage == Stage::Ending && it.top != inode))
}

/// Gives whether it has changed any label.
async fn walk(client: &Client, top: InodeId, label: ProjectId) -> Result<bool> {
    let (mut has_changed, mut waiting) =
        (mark(client, top, label).await?, vec![(top, List::AfterPosition(0), 0)]);
    while let Some((dir, from, depth)) = waiting.pop() {
        let page = unless_lost(client.apply(dir, from).await)?;
        let Some(last) = page.last() else { continue };
        waiting.push((dir, List::AfterName(last.name.clone()), depth));
        let (quotas, mut own) = (read(client).await?, Vec::new());
        for inode in page.iter().map(|line| line.entry.inode).filter(|inode| *inode != top) {
            match quotas.at(inode) {
                Some((_, inner)) if inner.parent == label => {}
                Some((id, _)) => drop(on_list(client, EditQuotas::Adopt { id, parent: label }).await?),
                None => own.push(inode),
            }
        }
        let below = own.iter().filter(|inode| inode.is_directory() && depth < DEPTH_MAX);
        waiting.extend(below.map(|inode| (*inode, List::AfterPosition(0), depth + 1)));
        let marks = stream::iter(own).map(|inode| mark(client, inode, label)).buffer_unordered(AT_ONCE);
        has_changed |= marks.try_collect::<Vec<_>>().await?.contains(&true);
    }
    Ok(has_changed)
}

async fn mark(client: &Client, inode: InodeId, label: ProjectId) -> Result<bool> {
    if client.project_of(inode).await == Ok(label) {
        return Ok(false);
    }
    unless_lost(client.apply_with_pause(inode, Label(label)).await.map(|()| true))
}

/// An inode that has been deleted meanwhile, or cannot be read at all, must not keep the rest from being counted.
fn unless_lost<T: Default>(outcome: Result<T>) -> Result<T> {
    outcome.or_else(|error| match error {
        Error::Gone(_) | Error::NotFound => Ok(T::default()),
        error if error.is_ruin() => Ok(T::default()),
        error => Err(error),
    })
}
