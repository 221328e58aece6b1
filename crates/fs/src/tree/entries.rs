//! The second pass, which compares each entry of a suspect with that inode's pointer.

use std::cmp::Ordering;
use std::collections::BTreeMap;

use sixfold_protocol::InodeId;

use super::inventory::Pass;
use super::report::{place, printable};
use super::{Fault, Goal, Walk};
use crate::item::DirEntry;
use crate::ops::{ListPointers, PointerPage, Repoint};
use crate::pointer::Pointer;
use crate::retries::Retries;
use crate::transaction::Transaction;
use crate::{Error, LogError, Result};

/// The most inodes whose unlisted names a check counts.
const COUNTED_MAX: usize = 1 << 16;

/// What the pass has learnt of the names that inodes count without listing them.
#[derive(Default)]
pub(super) struct Inherited {
    /// For each inode, how many such names it counted, and how many were found and left unlisted.
    found: BTreeMap<InodeId, (u32, u32)>,
    /// Some may have been missed.
    has_gaps: bool,
    /// A directory has one outside its parent, which a mend judges only after any in its parent.
    has_strays: bool,
    takes_strays: bool,
}

impl Inherited {
    /// How many of an inode's `unlisted` names are known to have no entry.
    pub(super) fn missing(&self, inode: InodeId, unlisted: u32) -> u32 {
        match self.found.get(&inode).unwrap_or(&(unlisted, 0)) {
            &(counted, found) if counted == unlisted && !self.has_gaps => unlisted.saturating_sub(found),
            _ => 0,
        }
    }

    fn note_found(&mut self, inode: InodeId, unlisted: u32) {
        if self.found.len() < COUNTED_MAX {
            self.found.entry(inode).or_insert((unlisted, 0)).1 += 1;
        } else {
            self.has_gaps = true;
        }
    }
}

/// What an inode says of an entry that leads to it.
enum Verdict {
    Sound,
    /// There is no such inode, or it has no name left.
    Dangling,
    /// The name has moved on, to this.
    Stale(Pointer),
    /// The inode has missed the move from this.
    Ahead(Pointer),
    /// The inode counts the name, as one of so many that it does not list.
    Unlisted {
        unlisted: u32,
        parent: InodeId,
    },
    /// The inode has so many links without this one. Either it has missed a `link`, or the directory an `unlink`.
    Uncounted {
        links: u32,
    },
}

impl Verdict {
    fn shows_second_name(&self) -> bool {
        matches!(self, Self::Stale(_) | Self::Ahead(_) | Self::Uncounted { .. })
    }
}

impl Walk<'_> {
    pub(super) async fn judge_entries(&self) -> Result<()> {
        loop {
            let mut pass = Pass::new("comparing entries");
            while let Some(inodes) = self.next_inodes(&mut pass).await? {
                let directories = inodes.into_iter().filter(|inode| inode.is_directory());
                let tasks = Vec::from_iter(directories.map(|dir| self.judge_directory(dir)));
                self.together(tasks).await?;
            }
            let has_put_off = self.rescue_orphans().await?;
            let mut inherited = self.inherited.lock();
            let has_strays = inherited.has_strays && !std::mem::replace(&mut inherited.takes_strays, true);
            if !has_strays && !has_put_off {
                return Ok(());
            }
        }
    }

    async fn judge_directory(&self, dir: InodeId) -> Result<()> {
        let mut page = Vec::new();
        loop {
            page = match self.next_entries(dir, &page).await {
                Ok(page) if page.is_empty() => return Ok(()),
                Ok(page) => page,
                Err(error) => {
                    self.inherited.lock().has_gaps = true;
                    return self.pass_over(dir, "cannot be listed", Err(error));
                }
            };
            let suspects = page.iter().filter(|it| self.is_suspect(it.entry.inode));
            let tasks = suspects.map(|it| self.see_to_entry(it.entry, Pointer::to(dir, &it.name, it.entry)));
            let tasks = Vec::from_iter(tasks);
            self.together(tasks).await?;
        }
    }

    /// `own` is the pointer that would match the entry.
    pub(super) async fn see_to_entry(&self, entry: DirEntry, own: Pointer) -> Result<()> {
        let until_done = async {
            let mut retries = Retries::default();
            loop {
                let verdict = self.verdict(entry, &own).await?;
                // A name that came back on another set may have been renamed to this one's stamp, and have taken its link.
                let is_skipped =
                    self.skips_name(own.dir, entry.inode) && !matches!(verdict, Verdict::Uncounted { .. });
                if matches!(verdict, Verdict::Sound)
                    || is_skipped
                    || self.entry_of(entry.inode, &own).await?.is_none()
                    || verdict.shows_second_name() && self.puts_off(entry.inode)
                    || self.act_on(verdict, entry, &own).await?
                {
                    return Ok(());
                }
                retries.next(self.client, entry.inode).await?;
            }
        };
        let outcome = Box::pin(until_done).await;
        // If the mend went on, mounts could remove an old name that the inode still takes for its last.
        if matches!(outcome, Err(Error::Log(LogError::Full(_)))) && self.goal != Goal::Check {
            return outcome;
        }
        self.inherited.lock().has_gaps |= outcome.is_err();
        self.pass_over(entry.inode, "cannot be matched with its name", outcome)
    }

    async fn verdict(&self, entry: DirEntry, own: &Pointer) -> Result<Verdict> {
        let inode = entry.inode;
        if !self.has_set(inode.set()) {
            return Ok(Verdict::Dangling);
        }
        // A directory has one name, so its pointer rivals the entry whatever its id.
        let from = if inode.is_directory() { 0 } else { own.stamp.id };
        let PointerPage { attrs, unlisted, pointers } =
            match self.client.apply(inode, ListPointers(from)).await {
                Err(Error::Gone(_)) => return Ok(Verdict::Dangling),
                page => page?,
            };
        if attrs.kind != entry.kind || !own.stamp.suits(attrs.generation) {
            return Ok(Verdict::Dangling);
        }
        // The inode may have missed a move, and have taken its old name for its last.
        if attrs.links == 0 {
            let is_mend = matches!(self.goal, Goal::Mend { .. });
            return Ok(if is_mend { Verdict::Uncounted { links: 0 } } else { Verdict::Dangling });
        }
        let listed = pointers.into_iter().find(|it| inode.is_directory() || it.stamp.id == own.stamp.id);
        let Some(listed) = listed else {
            return Ok(match unlisted > 0 && (own.stamp.is_inherited() || inode.is_directory()) {
                true => Verdict::Unlisted { unlisted, parent: attrs.parent },
                false => Verdict::Uncounted { links: attrs.links },
            });
        };
        if listed == *own {
            let is_astray = inode.is_directory() && attrs.parent != own.dir;
            return Ok(if is_astray { Verdict::Ahead(listed) } else { Verdict::Sound });
        }
        let is_same_link = listed.stamp.id == own.stamp.id;
        let has_won = match own.stamp.renames.cmp(&listed.stamp.renames) {
            Ordering::Greater if is_same_link => true,
            Ordering::Less if is_same_link => false,
            // A name that turns up replaces the one that a mend has made for want of it.
            _ => {
                self.entry_of(inode, &listed).await?.is_none()
                    || self.is_found(inode, &listed).await? && !self.is_found(inode, own).await?
            }
        };
        Ok(if has_won { Verdict::Ahead(listed) } else { Verdict::Stale(listed) })
    }

    /// The entry that matches a pointer of `inode`, if there is one.
    pub(super) async fn entry_of(&self, inode: InodeId, pointer: &Pointer) -> Result<Option<DirEntry>> {
        let matches =
            |it: &DirEntry| it.inode == inode && Pointer::to(pointer.dir, &pointer.name, *it) == *pointer;
        if !self.has_set(pointer.dir.set()) {
            return Ok(None);
        }
        match self.client.entry(pointer.dir, &pointer.name).await {
            Err(Error::NotFound | Error::NotDirectory) => Ok(None),
            entry => Ok(entry?.filter(matches)),
        }
    }

    /// Returns `false` if something has changed since the verdict.
    async fn act_on(&self, verdict: Verdict, entry: DirEntry, own: &Pointer) -> Result<bool> {
        let (inode, here) = (entry.inode, place(own.dir, &own.name));
        let list =
            |from, adds_link| self.repoint(Repoint { from, to: own.clone(), adds_link }, Some(entry), entry);
        let deed = match (verdict, self.goal) {
            (verdict, Goal::Check) => {
                self.note_verdict(verdict, entry, own);
                return Ok(true);
            }
            (verdict @ Verdict::Unlisted { parent, .. }, goal) => {
                if inode.is_directory() && parent != own.dir && !self.inherited.lock().takes_strays {
                    match goal {
                        Goal::FillIn => self.note_verdict(verdict, entry, own),
                        _ => self.inherited.lock().has_strays = true,
                    }
                    return Ok(true);
                }
                return list(None, false).await;
            }
            (Verdict::Uncounted { .. }, _) => {
                if !list(None, true).await? {
                    return Ok(false);
                }
                format!("now counts its name {here}")
            }
            (Verdict::Sound, _) => return Ok(true),
            (verdict, Goal::FillIn) => {
                self.note_verdict(verdict, entry, own);
                return Ok(true);
            }
            // This client may not have heard of a new set yet. And a sound set has the only copy of its names, which
            // are right again if the folders that have the inode come back.
            (verdict @ Verdict::Dangling, Goal::Mend { gone_back, is_asked_for, .. })
                if !(self.has_set(inode.set()) && (is_asked_for || gone_back.contains(&own.dir.set()))) =>
            {
                self.note_verdict(verdict, entry, own);
                return Ok(true);
            }
            (Verdict::Dangling, _) => return self.drop_entry(entry, own, "it does not exist").await,
            (Verdict::Stale(listed), _) => {
                self.redo_move(inode, entry.kind, &listed).await?;
                return self
                    .drop_entry(entry, own, &format!("it is {}", place(listed.dir, &listed.name)))
                    .await;
            }
            (Verdict::Ahead(listed), _) => {
                if !list(Some(listed.clone()), false).await? {
                    return Ok(false);
                }
                // The pass may have found the earlier name sound.
                if listed != *own
                    && let Some(earlier) = self.entry_of(inode, &listed).await?
                {
                    self.drop_entry(earlier, &listed, &format!("it is {here}")).await?;
                }
                format!("now knows that it is {here}")
            }
        };
        self.note_mended(inode, deed);
        Ok(true)
    }

    async fn drop_entry(&self, entry: DirEntry, at: &Pointer, reason: &str) -> Result<bool> {
        let change = Transaction::new(&(at.dir, at.name.clone()), Some(entry), None);
        let is_dropped = self.try_once(Transaction { spares_victim: true, ..change }).await?;
        if is_dropped {
            self.note_mended(
                entry.inode,
                format!("is no longer {}, since {reason}", place(at.dir, &at.name)),
            );
        }
        Ok(is_dropped)
    }

    fn note_verdict(&self, verdict: Verdict, DirEntry { inode, kind, .. }: DirEntry, own: &Pointer) {
        let here = place(own.dir, &own.name);
        let misplaced = if inode.is_directory() { Fault::WrongParent } else { Fault::StaleName };
        match verdict {
            Verdict::Sound => {}
            Verdict::Dangling => {
                let name = printable(&own.name);
                let detail = format!("has the name {name:?} for {kind:?} {inode}, which does not exist");
                self.note_problem(Fault::DanglingName, own.dir, detail);
            }
            Verdict::Stale(listed) => {
                let detail = format!("is {}, but is still named {here}", place(listed.dir, &listed.name));
                self.note_problem(misplaced, inode, detail);
            }
            Verdict::Ahead(_) => {
                self.note_problem(misplaced, inode, format!("does not know that it is {here}"))
            }
            Verdict::Unlisted { unlisted, parent } => {
                self.inherited.lock().note_found(inode, unlisted);
                if inode.is_directory() && parent != own.dir {
                    self.note_problem(misplaced, inode, format!("has parent {parent}, but is named {here}"));
                }
            }
            Verdict::Uncounted { links } => {
                let detail = format!("counts {links} links, but has {} with {here}", u64::from(links) + 1);
                self.note_problem(Fault::WrongLinkCount, inode, detail);
            }
        }
    }
}
