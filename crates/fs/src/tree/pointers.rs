//! The third pass, which finds an entry for each name that a suspect counts, or makes one.

use std::fmt::Display;

use sixfold_protocol::InodeId;

use super::inventory::Pass;
use super::report::{path_of, place};
use super::{Fault, Goal, Walk};
use crate::inode::{Attrs, Kind};
use crate::item::{DirEntry, Name};
use crate::ops::{ListPointers, Repoint};
use crate::pointer::{Pointer, Stamp};
use crate::retries::Retries;
use crate::transaction::Place;
use crate::{Error, NewInode, Result};

const LOST_AND_FOUND: &str = "lost+found";
/// The most unlisted names that are made for one inode. A faulty writer can store any link count.
const FOUND_NAMES_MAX: u32 = 1000;

impl Walk<'_> {
    pub(super) async fn judge_pointers(&self) -> Result<()> {
        let mut pass = Pass::new("comparing pointers");
        while let Some(inodes) = self.next_inodes(&mut pass).await? {
            let suspects = inodes.into_iter().filter(|inode| !inode.is_counter() && self.is_suspect(*inode));
            let tasks = Vec::from_iter(suspects.map(|inode| self.see_to_inode(inode)));
            self.together(tasks).await?;
        }
        Ok(())
    }

    async fn see_to_inode(&self, inode: InodeId) -> Result<()> {
        match Box::pin(self.judge_inode(inode)).await {
            Err(Error::Gone(gone)) if gone == inode => Ok(()),
            outcome => self.pass_over(inode, "cannot be matched with its name", outcome),
        }
    }

    async fn judge_inode(&self, inode: InodeId) -> Result<()> {
        let (mut from, mut missing, mut number) = (0, 0, 1);
        let last = loop {
            let page = self.client.apply(inode, ListPointers(from)).await?;
            for pointer in page.pointers.iter().filter(|it| !self.skips_name(it.dir, inode)) {
                let mut retries = Retries::default();
                while self.lacks_entry(inode, pointer).await? {
                    let Some(to) = self.place_for(inode, pointer, &mut number).await? else {
                        missing += 1;
                        break;
                    };
                    if self.make_name(inode, page.attrs.kind, Some(pointer), to).await? {
                        // Another mend may have made the entry just before, which leaves the pointer as it was.
                        if let Some(entry) = self.entry_of(inode, pointer).await? {
                            self.see_to_entry(entry, pointer.clone()).await?;
                        }
                        break;
                    }
                    retries.next(self.client, inode).await?;
                }
            }
            match page.next() {
                Some(next) => from = next,
                None => break page,
            }
        };
        if matches!(self.goal, Goal::Mend { is_whole: false, .. }) {
            return Ok(());
        }
        let names = if inode.is_directory() { 1 } else { last.attrs.links };
        let mut unlisted = self.inherited.lock().missing(inode, last.unlisted);
        number = number.max(names.saturating_sub(unlisted).saturating_add(1));
        for _ in 0..unlisted.min(FOUND_NAMES_MAX) {
            let Some(to) = self.found_place(inode, &mut number).await? else { break };
            self.make_name(inode, last.attrs.kind, None, to).await?;
            unlisted -= 1;
        }
        match names.saturating_sub(missing).saturating_sub(unlisted) {
            has if has == names => {}
            0 => {
                let detail = format!("has no name; it was last known in directory {}", last.attrs.parent);
                self.note_problem(Fault::Orphan, inode, detail);
            }
            has => self.note_problem(
                Fault::WrongLinkCount,
                inode,
                format!("counts {names} links, but has {has}"),
            ),
        }
        Ok(())
    }

    /// Makes a move again, if its destination has lost it as well as its source.
    pub(super) async fn redo_move(&self, inode: InodeId, kind: Kind, pointer: &Pointer) -> Result<()> {
        if self.lacks_entry(inode, pointer).await? && self.is_free(pointer.dir, &pointer.name).await? {
            self.make_name(inode, kind, Some(pointer), (pointer.dir, pointer.name.clone())).await?;
        }
        Ok(())
    }

    async fn lacks_entry(&self, inode: InodeId, pointer: &Pointer) -> Result<bool> {
        Ok(self.entry_of(inode, pointer).await?.is_none()
            && self.client.apply(inode, ListPointers(pointer.stamp.id)).await?.pointers.first()
                == Some(pointer))
    }

    /// Where to make the entry that a pointer lacks, if anywhere.
    async fn place_for(&self, inode: InodeId, pointer: &Pointer, number: &mut u32) -> Result<Option<Place>> {
        let (Goal::Mend { gone_back, is_whole, .. }, dir) = (self.goal, pointer.dir) else { return Ok(None) };
        // A sound directory lacks the entry too if it has carried out a move that the decider has lost, and the inode had not.
        let is_explained = gone_back.contains(&dir.set()) || is_whole && !gone_back.is_empty();
        // If the inode may have gone back, somebody may have removed the name, and it must not reappear.
        let was_lost = is_explained && !gone_back.contains(&inode.set());
        if was_lost && self.is_free(dir, &pointer.name).await? {
            return Ok(Some((dir, pointer.name.clone())));
        }
        // Another mend may just have made the entry.
        if !self.lacks_entry(inode, pointer).await? {
            return Ok(Some((dir, pointer.name.clone())));
        }
        self.found_place(inode, number).await
    }

    async fn is_free(&self, dir: InodeId, name: &Name) -> Result<bool> {
        if !(dir.is_directory() && self.has_set(dir.set())) {
            return Ok(false);
        }
        match self.client.stat(dir).await {
            Err(Error::Gone(_)) => Ok(false),
            attrs => Ok(attrs?.links > 0 && self.client.entry(dir, name).await?.is_none()),
        }
    }

    /// Makes the entry for a name that the inode counts. The stamp stays, so that a later name which turns up
    /// still wins.
    async fn make_name(&self, inode: InodeId, kind: Kind, from: Option<&Pointer>, to: Place) -> Result<bool> {
        let stamp = from.map_or_else(|| Stamp::drawn(self.client.draw()), |from| from.stamp);
        let ((dir, name), entry) = (to, DirEntry { inode, kind, stamp });
        let deed = match from.is_some_and(|from| (from.dir, &from.name) == (dir, &name)) {
            true => format!("has its name {} again", place(dir, &name)),
            false => format!("now has the name {}", self.found_path(dir, &name).await),
        };
        let repoint = Repoint { from: from.cloned(), to: Pointer { stamp, dir, name }, adds_link: false };
        let is_made = self.repoint(repoint, None, entry).await?;
        if is_made {
            self.note_mended(inode, deed);
        }
        Ok(is_made)
    }

    /// A free name in `/lost+found`, from the inode's `number`th on. There is none unless this is a mend.
    pub(super) async fn found_place(&self, inode: InodeId, number: &mut u32) -> Result<Option<Place>> {
        if !matches!(self.goal, Goal::Mend { .. }) {
            return Ok(None);
        }
        let dir = self.lost_and_found().await?;
        loop {
            let name = numbered(inode, *number);
            *number = number.wrapping_add(1);
            if self.client.entry(dir, &name).await?.is_none() {
                return Ok(Some((dir, name)));
            }
        }
    }

    pub(super) async fn found_path(&self, dir: InodeId, name: &Name) -> String {
        let path = path_of(self.client, dir).await;
        path.map_or_else(|| place(dir, name), |path| format!("{path}/{}", name.escape_ascii()))
    }

    /// Whether a name is one that [`found_place`](Self::found_place) gives.
    pub(super) async fn is_found(&self, inode: InodeId, pointer: &Pointer) -> Result<bool> {
        if !pointer.name.starts_with(inode.to_string().as_bytes()) {
            return Ok(false);
        }
        let attrs = self.client.stat(pointer.dir).await?;
        Ok(attrs.parent == InodeId::ROOT && is_for_root_alone(attrs))
    }

    /// If a user has taken the name, or it leads nowhere, this is `/lost+found.2`, and so on.
    async fn lost_and_found(&self) -> Result<InodeId> {
        let new =
            NewInode { kind: Kind::Directory, mode: 0o700, uid: 0, gid: 0, device: 0, target: Name::new() };
        let (mut number, mut retries) = (1, Retries::default());
        loop {
            let name = numbered(LOST_AND_FOUND, number);
            let found = match self.client.lookup(InodeId::ROOT, name.clone()).await {
                Err(Error::NotFound) => self.client.create(InodeId::ROOT, name, new.clone()).await,
                found => found,
            };
            match found {
                Ok((dir, attrs)) if is_for_root_alone(attrs) => return Ok(dir),
                Ok(_) | Err(Error::Gone(_)) => number += 1,
                Err(Error::Exists) => retries.next(self.client, InodeId::ROOT).await?,
                Err(error) => return Err(error),
            }
        }
    }
}

/// What is found may have lain in a private directory, so nobody else may see it.
fn is_for_root_alone(attrs: Attrs) -> bool {
    attrs.kind == Kind::Directory && attrs.uid == 0 && attrs.mode & 0o077 == 0
}

fn numbered(stem: impl Display, number: u32) -> Name {
    if number == 1 { stem.to_string() } else { format!("{stem}.{number}") }.into()
}
