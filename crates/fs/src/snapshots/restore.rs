//! Copying a tree from a snapshot back into the volume.
//!
//! It only adds what is missing. So it destroys nothing, and one that has been cut short can be run again. It goes on past
//! whatever it cannot do, and lists that.

mod copy;

use std::collections::BTreeMap;

use futures::{StreamExt, stream};
use parking_lot::Mutex;
use sixfold_protocol::InodeId;
use sixfold_protocol::id::Era;

use self::copy::times_of;
use super::Reader;
use crate::access_list::{Access, ListKind};
use crate::inode::{Attrs, Kind};
use crate::item::Name;
use crate::ops::{EditCatalog, Order, Project, Seal, UNLIMITED};
use crate::{Client, DEPTH_MAX, Error, LogError, Result, quotas};

/// So many names are worked on at once.
const NAMES_AT_ONCE: usize = 16;

/// Where a restore puts its copy.
#[derive(Clone, Debug)]
pub struct Target {
    /// The directory.
    pub dir: InodeId,
    /// The name in it. With none, the restore fills that directory.
    pub name: Option<Name>,
    /// If that is the path which the snapshot has: each directory on it, as it was and as it is. A file that still lives under
    /// other names then gets this one back.
    pub above: Option<Vec<(InodeId, InodeId)>>,
}

/// What a restore has done. Paths start at its target, and are empty for that itself.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Restored {
    /// The names that it has made.
    pub names: u64,
    /// The bytes that it has copied.
    pub bytes: u64,
    /// The names that it has left as they are, because they exist. Directories that it has looked into are not counted.
    pub existing: u64,
    /// The trees that were sealed, and whose copies are not.
    pub unsealed: Vec<Name>,
    /// What it could not do, in the order of the paths.
    pub failed: Vec<(Name, Unrestored)>,
}

/// Why something has not been restored.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[expect(missing_docs, reason = "each variant's message is its documentation")]
pub enum Unrestored {
    #[error(transparent)]
    Failed(#[from] Error),
    #[error("a directory above it has been made again, and lets in users whom the old one kept out")]
    Exposed,
    #[error("another kind of file has its name")]
    OtherKind,
}

struct Restore<'a> {
    client: &'a Client,
    reader: &'a Reader,
    era: Era,
    is_old_place: bool,
    quotas: BTreeMap<InodeId, Project>,
    /// The files that had several names. They come last, when all their names have been seen.
    linked: Mutex<BTreeMap<InodeId, Linked>>,
    done: Mutex<Restored>,
}

/// An inode of the snapshot, and where it belongs.
#[derive(Clone)]
struct Wanted {
    old: InodeId,
    dir: InodeId,
    name: Name,
    path: Name,
    depth: usize,
    is_exposed: bool,
}

/// A directory of the snapshot, and the one that stands for it.
struct Folder {
    old: InodeId,
    new: InodeId,
    path: Name,
    depth: usize,
    /// It or one above it is open to users who could not have come here.
    is_exposed: bool,
}

#[derive(Default)]
struct Linked {
    missing: Vec<Wanted>,
    /// What its other names lead to now.
    found: Vec<InodeId>,
}

/// Copies an inode of a snapshot, and all below it. The snapshot then does not expire until a restore of that inode is complete.
pub async fn restore(
    client: &Client,
    reader: &Reader,
    (era, top): (Era, InodeId),
    to: Target,
) -> Result<Restored> {
    let note = |is_complete| super::on_catalog(client, EditCatalog::NoteRestore { era, top, is_complete });
    let _reading = reader.hold(era);
    note(false).await?;
    let quotas = quotas::last_limits(client).await?;
    let (linked, done) = Default::default();
    let restore = Restore { client, reader, era, is_old_place: to.above.is_some(), quotas, linked, done };
    let mut is_exposed = false;
    for &(old, new) in to.above.iter().flatten().filter(|(old, new)| old != new) {
        is_exposed |= lets_more_in(&client.access(new).await?, &reader.access(era, old).await?);
    }
    restore.run(top, to, is_exposed).await;
    let mut done = restore.done.into_inner();
    done.failed.sort_by(|a, b| a.0.cmp(&b.0));
    if done.failed.is_empty() {
        note(true).await?;
    }
    Ok(done)
}

impl Restore<'_> {
    async fn run(&self, old: InodeId, Target { dir, name, .. }: Target, is_exposed: bool) {
        let (path, depth) = (Name::new(), 0);
        let mut waiting = Vec::from_iter(match name {
            Some(name) => self.visit(Wanted { old, dir, name, path, depth, is_exposed }).await,
            None => Some(Folder { old, new: dir, path, depth, is_exposed }),
        });
        let mut entered = Vec::new();
        while let Some(folder) = waiting.pop() {
            if let Some((was_empty, below)) = self.note(&folder.path, self.enter(&folder).await) {
                waiting.extend(below);
                entered.push((folder, was_empty));
            }
        }
        let linked = std::mem::take(&mut *self.linked.lock());
        stream::iter(linked).for_each_concurrent(NAMES_AT_ONCE, |(old, names)| self.link(old, names)).await;
        let finish = async |(folder, was_empty): (Folder, bool)| {
            self.note(&folder.path, self.finish(&folder, was_empty).await);
        };
        stream::iter(entered).for_each_concurrent(NAMES_AT_ONCE, finish).await;
    }

    fn note<T>(&self, path: &Name, outcome: std::result::Result<T, impl Into<Unrestored>>) -> Option<T> {
        outcome.map_err(|cause| self.done.lock().failed.push((path.clone(), cause.into()))).ok()
    }

    /// Visits a directory's names. Gives whether its copy was empty, and the directories among them.
    async fn enter(&self, folder: &Folder) -> Result<(bool, Vec<Folder>)> {
        if folder.depth > DEPTH_MAX {
            return Err(LogError::Damaged(folder.old).into());
        }
        let was_empty = self.client.list(folder.new, 0).await?.is_empty();
        if was_empty && self.old_quota(folder).is_some() {
            // What is made in it then has its label at once. The limits come last, since a tree may have been above them.
            let begun =
                quotas::obey(self.client, folder.new, Order::Limit { bytes: None, files: None }).await;
            self.note(&folder.path, begun);
        }
        let wanted =
            Vec::from_iter(self.reader.list_all(self.era, folder.old).await?.into_iter().map(|line| {
                Wanted {
                    old: line.entry.inode,
                    dir: folder.new,
                    path: [&folder.path[..], b"/", &line.name].concat().into(),
                    name: line.name,
                    depth: folder.depth + 1,
                    is_exposed: folder.is_exposed,
                }
            }));
        let visits = stream::iter(wanted).map(|wanted| self.visit(wanted)).buffer_unordered(NAMES_AT_ONCE);
        Ok((was_empty, visits.collect::<Vec<_>>().await.into_iter().flatten().collect()))
    }

    async fn visit(&self, wanted: Wanted) -> Option<Folder> {
        let path = wanted.path.clone();
        self.note(&path, self.try_visit(wanted).await)?
    }

    async fn try_visit(&self, wanted: Wanted) -> std::result::Result<Option<Folder>, Unrestored> {
        let Wanted { old, dir, name, path, depth, is_exposed } = wanted.clone();
        let found = self.client.entry(dir, &name).await?;
        let access = self.reader.access(self.era, old).await?;
        let has_links = !old.is_directory() && access.attrs.links > 1;
        let (new, is_wider) = match found {
            // Nothing below the old directory could come back, and a file that is meant for a directory would not.
            Some(entry)
                if old.is_directory() != (entry.kind == Kind::Directory)
                    && (old.is_directory() || depth == 0) =>
            {
                return Err(Unrestored::OtherKind);
            }
            Some(entry) if old.is_directory() => (
                entry.inode,
                entry.inode != old && lets_more_in(&self.client.access(entry.inode).await?, &access),
            ),
            Some(entry) => {
                self.done.lock().existing += 1;
                if has_links {
                    self.linked.lock().entry(old).or_default().found.push(entry.inode);
                }
                return Ok(None);
            }
            None if is_exposed => return Err(Unrestored::Exposed),
            None if has_links => {
                self.linked.lock().entry(old).or_default().missing.push(wanted);
                return Ok(None);
            }
            None => {
                let new = self.copy(old, &access, dir, name).await?;
                if old.is_directory() && access.attrs.seal == Seal::Top {
                    self.done.lock().unsealed.push(path.clone());
                }
                (new, false)
            }
        };
        Ok(old.is_directory().then_some(Folder { old, new, path, depth, is_exposed: is_exposed || is_wider }))
    }

    /// Gives a file its missing names. It is copied only if no file that stands for it can take one.
    async fn link(&self, old: InodeId, Linked { missing, mut found }: Linked) {
        for wanted in missing {
            self.note(&wanted.path, self.link_one(old, &wanted, &mut found).await);
        }
    }

    async fn link_one(&self, old: InodeId, wanted: &Wanted, found: &mut Vec<InodeId>) -> Result<()> {
        let access = self.reader.access(self.era, old).await?;
        for twin in Vec::from_iter(found.iter().rev().copied().chain(self.is_old_place.then_some(old))) {
            let now = match self.client.stat(twin).await {
                Err(Error::Gone(_)) => continue,
                now => now?,
            };
            // A file that has kept a name in the tree is the same whatever has been written to it. One elsewhere may be private by now.
            let is_original =
                twin == old && now.generation == access.attrs.generation && found.contains(&old);
            if !(is_original
                || is_like(&now, &access.attrs) && self.has_same_contents(old, &access, twin).await?)
            {
                continue;
            }
            match self.client.link(twin, wanted.dir, wanted.name.clone()).await {
                Err(Error::NotFound | Error::OtherProject | Error::Sealed | Error::TooManyLinks) => {}
                linked => return linked.map(|_| self.done.lock().names += 1),
            }
        }
        found.push(self.copy(old, &access, wanted.dir, wanted.name.clone()).await?);
        Ok(())
    }

    /// The quota that a directory had, unless that very directory is still there.
    fn old_quota(&self, folder: &Folder) -> Option<Project> {
        self.quotas
            .get(&folder.old)
            .copied()
            .filter(|_| folder.new != folder.old && folder.new != InodeId::ROOT)
    }

    async fn finish(&self, folder: &Folder, was_empty: bool) -> Result<()> {
        if let Some(Project { bytes, files, .. }) = self.old_quota(folder)
            && (was_empty || self.is_old_place)
            && quotas::read(self.client)
                .await?
                .at(folder.new)
                .is_none_or(|(_, it)| (it.bytes, it.files) == (UNLIMITED, UNLIMITED))
        {
            quotas::obey(self.client, folder.new, Order::Limit { bytes: Some(bytes), files: Some(files) })
                .await?;
        }
        if was_empty && !self.client.list(folder.new, 0).await?.is_empty() {
            self.client
                .set_attrs(folder.new, times_of(self.reader.access(self.era, folder.old).await?.attrs))
                .await?;
        }
        Ok(())
    }
}

/// Whether a file has the attributes that a copy of an old one would have.
fn is_like(now: &Attrs, old: &Attrs) -> bool {
    let traits = |it: &Attrs| (it.kind, it.size, it.mtime, it.mode, it.uid, it.gid);
    traits(now) == traits(old)
}

/// Whether somebody may be able to enter a directory who could not enter the old one.
fn lets_more_in(now: &Access, old: &Access) -> bool {
    const ENTER: u16 = 0o111;
    const GROUP_ENTERS: u16 = 0o010;
    let [list, old_list] = [now, old].map(|it| it.list(ListKind::Access));
    let (now, old) = (now.attrs, old.attrs);
    let was_open = old.mode & ENTER == ENTER && old_list.is_none();
    let has_other_users = now.uid != old.uid && now.uid != 0
        || now.mode & GROUP_ENTERS != 0 && (now.gid != old.gid || list != old_list);
    !was_open && (now.mode & !old.mode & ENTER != 0 || has_other_users)
}
