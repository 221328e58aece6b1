//! Saving the files that were removed beneath a directory while it had two names.
//!
//! Whoever removes the old name with all that is in it means to keep what is under the new one. Those files are
//! not deleted before the mend. But their own names are gone, so they go to `/lost+found`.

use std::collections::BTreeSet;

use sixfold_protocol::InodeId;
use sixfold_protocol::query::Inspected;

use super::inventory::Pass;
use super::{Goal, Walk};
use crate::inode::InodeState;
use crate::item::DirEntry;
use crate::ops::{ListPointers, Repoint};
use crate::pointer::{Pointer, Stamp};
use crate::{Error, LogError, Result};

/// Once so many directories have had two names, all are taken to.
const LISTED_MAX: usize = 1 << 16;

/// The directories that a mend has found with two names.
#[derive(Default)]
pub(super) struct TwiceNamed {
    /// Those whose orphans have been looked for.
    searched: BTreeSet<InodeId>,
    /// The rest. They keep both names until then, or a mend that was cut short would leave no sign of them.
    put_off: BTreeSet<InodeId>,
}

impl TwiceNamed {
    fn covers(&self, dir: InodeId) -> bool {
        self.searched.len() >= LISTED_MAX || self.searched.contains(&dir)
    }
}

impl Walk<'_> {
    /// Notes that an inode has had two names, and says whether those must wait for the next round.
    pub(super) fn puts_off(&self, inode: InodeId) -> bool {
        let mut known = self.twice_named.lock();
        let must_wait =
            matches!(self.goal, Goal::Mend { .. }) && inode.is_directory() && !known.covers(inode);
        if must_wait && known.put_off.len() < LISTED_MAX {
            known.put_off.insert(inode);
        }
        must_wait
    }

    /// Ends a round of comparing entries. Returns whether that has put any off.
    pub(super) async fn rescue_orphans(&self) -> Result<bool> {
        let put_off = std::mem::take(&mut self.twice_named.lock().put_off);
        self.twice_named.lock().searched.extend(&put_off);
        if self.twice_named.lock().searched.is_empty() {
            return Ok(false);
        }
        let mut pass = Pass::new("looking for removed files");
        while let Some(mut files) = self.next_inodes(&mut pass).await? {
            files.retain(|inode| !inode.is_directory() && !inode.is_counter());
            while !files.is_empty() {
                let inspected = self.inspect(&files).await?;
                let orphans = (files.drain(..inspected.len()).zip(inspected))
                    .filter(|(file, copies)| copies.iter().any(|(_, copy)| may_be_orphan(*file, copy)));
                let tasks = Vec::from_iter(orphans.map(|(file, _)| self.see_to_orphan(file)));
                self.together(tasks).await?;
            }
        }
        Ok(!put_off.is_empty())
    }

    async fn see_to_orphan(&self, file: InodeId) -> Result<()> {
        match Box::pin(self.rescue(file)).await {
            Err(Error::Gone(_)) => Ok(()),
            // The file would be deleted as soon as the mend had ended.
            full @ Err(Error::Log(LogError::Full(_))) => full,
            outcome => self.pass_over(file, "cannot be given a name again", outcome),
        }
    }

    async fn rescue(&self, inode: InodeId) -> Result<()> {
        let attrs = self.client.apply(inode, ListPointers(0)).await?.attrs;
        if attrs.links == 0
            && self.is_beneath_twice_named(attrs.parent).await?
            && let Some((dir, name)) = self.found_place(inode, &mut 1).await?
        {
            let (stamp, path) = (Stamp::drawn(self.client.draw()), self.found_path(dir, &name).await);
            let repoint = Repoint { from: None, to: Pointer { stamp, dir, name }, adds_link: true };
            if self.repoint(repoint, None, DirEntry { inode, kind: attrs.kind, stamp }).await? {
                self.note_mended(
                    inode,
                    format!("was removed from a directory with two names, and is now {path}"),
                );
            }
        }
        Ok(())
    }

    async fn is_beneath_twice_named(&self, mut dir: InodeId) -> Result<bool> {
        let mut passed = BTreeSet::from([InodeId::ROOT]);
        while dir.is_directory() && self.has_set(dir.set()) && passed.insert(dir) {
            if self.twice_named.lock().covers(dir) {
                return Ok(true);
            }
            dir = self.client.apply(dir, ListPointers(0)).await?.attrs.parent;
        }
        Ok(false)
    }
}

fn may_be_orphan(inode: InodeId, copy: &Inspected) -> bool {
    let is_nameless =
        |state: InodeState| !state.intents.is_empty() || state.attrs().is_some_and(|it| it.links == 0);
    copy.replica_state.last != copy.replica_state.committed
        || InodeState::decode(inode, &copy.metadata).is_ok_and(is_nameless)
}
