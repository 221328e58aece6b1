//! The last pass, which finds the directories that are inside themselves.
//!
//! Each half of a loop can be a sound move: one from before a set's backup, and one from after it.

use std::collections::{BTreeMap, BTreeSet};

use parking_lot::Mutex;
use sixfold_protocol::InodeId;

use super::inventory::Pass;
use super::{Fault, Goal, Walk};
use crate::item::DirEntry;
use crate::ops::ListPointers;
use crate::pointer::Pointer;
use crate::transaction::Transaction;
use crate::{Error, Result};

/// The most directories that are remembered to be in no loop. Any other costs a walk up to one of them.
const CLEARED_MAX: usize = 1 << 16;

type Cleared = Mutex<BTreeSet<InodeId>>;

/// A directory's parent, and its pointer if it has one.
type WayUp = (InodeId, Option<Pointer>);

impl Walk<'_> {
    pub(super) async fn find_loops(&self) -> Result<()> {
        let (mut pass, cleared) = (Pass::new("looking for loops"), Cleared::default());
        while let Some(inodes) = self.next_inodes(&mut pass).await? {
            let directories = inodes.into_iter().filter(|inode| inode.is_directory());
            let tasks = Vec::from_iter(directories.map(|dir| self.see_to_ancestors(dir, &cleared)));
            self.together(tasks).await?;
        }
        Ok(())
    }

    async fn see_to_ancestors(&self, dir: InodeId, cleared: &Cleared) -> Result<()> {
        let work = async {
            let members = self.loop_through(dir, cleared).await?;
            let is_left = match members.first_key_value() {
                None => false,
                Some(_) if self.goal == Goal::Check => true,
                Some((&first, (_, pointer))) => {
                    first == dir && !self.open_loop(dir, pointer.as_ref()).await?
                }
            };
            if is_left {
                self.note_problem(Fault::Loop, dir, "is inside itself".into());
            }
            Ok(())
        };
        self.pass_over(dir, "cannot be followed to the top", Box::pin(work).await)
    }

    /// The directories of the loop that `start` is a part of, if there is one.
    async fn loop_through(&self, start: InodeId, cleared: &Cleared) -> Result<BTreeMap<InodeId, WayUp>> {
        let (mut path, mut dir) = (BTreeMap::new(), start);
        while !path.contains_key(&dir) {
            let is_cleared = dir == InodeId::ROOT || cleared.lock().contains(&dir);
            let Some(way_up) = (if is_cleared { None } else { self.way_up(dir).await? }) else {
                let mut cleared = cleared.lock();
                if cleared.len() >= CLEARED_MAX {
                    cleared.clear();
                }
                cleared.extend(path.into_keys());
                return Ok(BTreeMap::new());
            };
            dir = path.entry(dir).or_insert(way_up).0;
        }
        // Each step was true at another moment, so a loop needs every stamp to be the same once more.
        for (member, way_up) in &path {
            if dir != start || self.way_up(*member).await?.as_ref() != Some(way_up) {
                return Ok(BTreeMap::new());
            }
        }
        Ok(path)
    }

    async fn way_up(&self, dir: InodeId) -> Result<Option<WayUp>> {
        if !(dir.is_directory() && self.has_set(dir.set())) {
            return Ok(None);
        }
        match self.client.apply(dir, ListPointers(0)).await {
            Ok(mut page) if page.attrs.links > 0 => Ok(Some((page.attrs.parent, page.pointers.pop()))),
            Ok(_) | Err(Error::Gone(_)) => Ok(None),
            Err(error) => Err(error),
        }
    }

    /// Moves a directory to `/lost+found`, and returns whether that could be done.
    async fn open_loop(&self, dir: InodeId, pointer: Option<&Pointer>) -> Result<bool> {
        if let Some(pointer) = pointer
            && let Some(entry) = self.entry_of(dir, pointer).await?
            && let Some(to) = self.found_place(dir, &mut 1).await?
        {
            let moved = DirEntry { stamp: pointer.stamp.next(), ..entry };
            let from = (pointer.dir, pointer.name.clone());
            if self.try_once(Transaction::new(&to, None, Some(moved)).and(&from, Some(entry), None)).await? {
                let path = self.found_path(to.0, &to.1).await;
                self.note_mended(dir, format!("was inside itself, and is now {path}"));
                return Ok(true);
            }
        }
        Ok(false)
    }
}
