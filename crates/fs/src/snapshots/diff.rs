//! What differs between two snapshots. It walks both trees, and goes by the attributes, of which the ctime moves with any change.

use std::collections::BTreeMap;

use futures::future::try_join;
use futures::{StreamExt, TryStreamExt, stream};
use sixfold_protocol::InodeId;
use sixfold_protocol::id::Era;

use super::Reader;
use crate::inode::Attrs;
use crate::item::Name;
use crate::ops::Stat;
use crate::{DEPTH_MAX, LogError, Result};

/// So many names are compared at once.
const AT_ONCE: usize = 64;

/// What has become of a path.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Change {
    /// Only the newer snapshot has it.
    Added,
    /// Only the older has it.
    Removed,
    /// It leads to another file, or the file's contents, attributes or names have changed.
    Modified,
}

/// What one path leads to in each of the two.
type Pair = [Option<InodeId>; 2];

/// Tells `note` of each path that differs, from these two directories down. A directory comes before what is in it.
pub async fn diff(
    reader: &Reader,
    eras: [Era; 2],
    tops: Pair,
    mut note: impl FnMut(Change, &[Name]),
) -> Result<()> {
    let mut waiting = vec![(Vec::new(), tops)];
    while let Some((path, dirs)) = waiting.pop() {
        let mut names = BTreeMap::<Name, Pair>::new();
        for (side, dir) in dirs.into_iter().enumerate() {
            let Some(dir) = dir.filter(|dir| dir.is_directory()) else { continue };
            // Only a faulty writer can have made a loop.
            if path.len() > DEPTH_MAX {
                return Err(LogError::Damaged(dir).into());
            }
            for line in reader.list_all(eras[side], dir).await? {
                names.entry(line.name).or_default()[side] = Some(line.entry.inode);
            }
        }
        let compare =
            async |(name, pair)| Ok::<_, crate::Error>((name, pair, compare(reader, eras, pair).await?));
        let (mut compared, first) = (stream::iter(names).map(compare).buffered(AT_ONCE), waiting.len());
        while let Some((name, pair, change)) = compared.try_next().await? {
            let path = [&path[..], &[name]].concat();
            change.into_iter().for_each(|change| note(change, &path));
            if pair.into_iter().flatten().any(InodeId::is_directory) {
                waiting.push((path, pair));
            }
        }
        waiting[first..].reverse();
    }
    Ok(())
}

async fn compare(reader: &Reader, [old, new]: [Era; 2], pair: Pair) -> Result<Option<Change>> {
    let inode = match pair {
        [None, _] => return Ok(Some(Change::Added)),
        [_, None] => return Ok(Some(Change::Removed)),
        [Some(before), Some(after)] if before == after => before,
        _ => return Ok(Some(Change::Modified)),
    };
    let (before, after) = try_join(reader.apply(old, inode, Stat), reader.apply(new, inode, Stat)).await?;
    let shown =
        |Attrs { size, mode, uid, gid, links, mtime, ctime, .. }| (size, mode, uid, gid, links, mtime, ctime);
    Ok((shown(before) != shown(after)).then_some(Change::Modified))
}
