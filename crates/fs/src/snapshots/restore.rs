//! Copying a tree from a snapshot back into the volume.
//!
//! It only adds what is missing, and a file gets its name when it is whole. So it destroys nothing, and one that has been
//! cut short can be run again.

use std::collections::BTreeMap;

use futures::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use sixfold_protocol::id::{Era, ProjectId};
use sixfold_protocol::{IO_BYTES_MAX, InodeId};

use super::Reader;
use crate::access_list::{Access, ListKind};
use crate::inode::{Attrs, Kind};
use crate::item::Name;
use crate::ops::{EditCatalog, GetXattr, ListXattrs, ReadLink, SetAttrs, SetList, SetTime};
use crate::{Client, DEPTH_MAX, Error, LogError, NewInode, Rename, Result};

/// So many files of a directory are copied at once, and so many pieces of each.
const FILES_AT_ONCE: usize = 16;
const PIECES_AT_ONCE: usize = 4;

/// What a restore has done.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, serde::Serialize)]
pub struct Restored {
    /// The names that it has made.
    pub names: u64,
    /// The bytes that it has copied.
    pub bytes: u64,
    /// The names that it has left as they are, because they exist. Directories that it has looked into are not counted.
    pub existing: u64,
}

struct Restore<'a> {
    client: &'a Client,
    reader: &'a Reader,
    era: Era,
    /// The copy of each file that has several names, in each project.
    linked: Mutex<BTreeMap<(InodeId, ProjectId), InodeId>>,
    done: Mutex<Restored>,
}

/// Copies an inode of a snapshot, and all below it, to a name in a directory. With no name, it fills that directory.
///
/// The snapshot then does not expire until a restore of that inode is complete.
pub async fn restore(
    client: &Client,
    reader: &Reader,
    (era, top): (Era, InodeId),
    to: (InodeId, Option<Name>),
) -> Result<Restored> {
    let note = |is_complete| super::on_catalog(client, EditCatalog::NoteRestore { era, top, is_complete });
    let _reading = reader.hold(era);
    note(false).await?;
    let restored = copy_tree(client, reader, (era, top), to).await?;
    note(true).await?;
    Ok(restored)
}

async fn copy_tree(
    client: &Client,
    reader: &Reader,
    (era, old): (Era, InodeId),
    (dir, name): (InodeId, Option<Name>),
) -> Result<Restored> {
    let restore = Restore { client, reader, era, linked: Mutex::default(), done: Mutex::default() };
    let mut waiting = Vec::from_iter(match name {
        Some(name) => restore.copy(old, dir, name).await?.map(|new| (old, new, 0)),
        None => Some((old, dir, 0)),
    });
    while let Some((old, new, depth)) = waiting.pop() {
        if depth > DEPTH_MAX {
            return Err(LogError::Damaged(old).into());
        }
        let names_before = restore.done.lock().names;
        let copy = async |line: crate::ops::Listed| {
            let copied = restore.copy(line.entry.inode, new, line.name).await?;
            Ok::<_, Error>(copied.map(|new| (line.entry.inode, new, depth + 1)))
        };
        let was_empty = client.list(new, 0).await?.is_empty();
        let copies = stream::iter(reader.list_all(era, old).await?).map(copy).buffer_unordered(FILES_AT_ONCE);
        waiting.extend(copies.try_collect::<Vec<_>>().await?.into_iter().flatten());
        if was_empty && restore.done.lock().names > names_before {
            client.set_attrs(new, times_of(reader.access(era, old).await?.attrs)).await?;
        }
    }
    Ok(restore.done.into_inner())
}

impl Restore<'_> {
    /// Gives the directory that has the name now, if the old inode is one.
    async fn copy(&self, old: InodeId, dir: InodeId, name: Name) -> Result<Option<InodeId>> {
        let Self { client, reader, era, .. } = self;
        if let Some(entry) = client.entry(dir, &name).await? {
            let merges = old.is_directory() && entry.kind == Kind::Directory;
            self.done.lock().existing += u64::from(!merges);
            return Ok(merges.then_some(entry.inode));
        }
        let access = reader.access(*era, old).await?;
        let has_links = !old.is_directory() && access.attrs.links > 1;
        let key = (old, client.project_of(dir).await?);
        let twin = self.linked.lock().get(&key).copied();
        let draft = Name::from(format!(".sixfold-restore-{:016x}", client.draw()));
        let new = match twin {
            Some(twin) => twin,
            None => self.make(old, &access, dir, draft.clone()).await?,
        };
        // Another name of the file may have been copied meanwhile.
        let first = if has_links { *self.linked.lock().entry(key).or_insert(new) } else { new };
        let named = match twin.is_some() || first != new {
            true => client.link(first, dir, name).await.map(drop),
            false => client.rename(dir, draft.clone(), dir, name, Rename::NoReplace).await,
        };
        if twin.is_none() && (first != new || named.is_err()) {
            self.remove(dir, draft, old).await;
        }
        named?;
        self.done.lock().names += 1;
        Ok(old.is_directory().then_some(new))
    }

    async fn make(&self, old: InodeId, access: &Access, dir: InodeId, draft: Name) -> Result<InodeId> {
        let Attrs { kind, uid, gid, device, .. } = access.attrs;
        let target = if kind == Kind::Symlink {
            self.reader.apply(self.era, old, ReadLink).await?
        } else {
            Name::new()
        };
        let mode = if kind == Kind::Symlink { access.attrs.mode } else { 0 };
        let (new, _) =
            self.client.create(dir, draft.clone(), NewInode { kind, mode, uid, gid, device, target }).await?;
        let filled = self.fill(old, access, new).await;
        if filled.is_err() {
            self.remove(dir, draft, old).await;
        }
        filled.map(|()| new)
    }

    async fn remove(&self, dir: InodeId, draft: Name, old: InodeId) {
        _ = if old.is_directory() {
            self.client.rmdir(dir, draft).await
        } else {
            self.client.unlink(dir, draft).await
        };
    }

    async fn fill(&self, old: InodeId, access: &Access, new: InodeId) -> Result<()> {
        let (Self { client, reader, era, .. }, attrs) = (self, access.attrs);
        if attrs.kind == Kind::File {
            self.copy_data(old, attrs.size, new).await?;
        }
        // The directory may have handed its own group and lists down.
        let size = (attrs.kind == Kind::File).then_some(attrs.size);
        client.set_attrs(new, SetAttrs { gid: Some(attrs.gid), size, ..SetAttrs::default() }).await?;
        let inherited = client.access(new).await?;
        for kind in ListKind::ALL.into_iter().filter(|kind| access.list(*kind) != inherited.list(*kind)) {
            client.set_list(new, SetList { kind, list: access.list(kind) }).await?;
        }
        for name in reader.apply(*era, old, ListXattrs).await? {
            if ListKind::ALL.into_iter().all(|kind| kind.xattr_name() != name) {
                client
                    .set_xattr(new, name.clone(), reader.apply(*era, old, GetXattr(name)).await?, None)
                    .await?;
            }
        }
        let mode = (attrs.kind != Kind::Symlink).then_some(attrs.mode);
        client.set_attrs(new, SetAttrs { mode, ..times_of(attrs) }).await.map(drop)
    }

    /// Holes stay holes.
    async fn copy_data(&self, old: InodeId, size: u64, new: InodeId) -> Result<()> {
        let (Self { client, reader, era, .. }, mut from) = (self, 0);
        while from < size {
            let start = match reader.seek(*era, old, from, true).await {
                Err(Error::NothingAhead) => break,
                start => start?,
            };
            from = reader.seek(*era, old, start, false).await?;
            let piece = async |at: u64| {
                let data = reader.read(*era, old, at..from.min(at + IO_BYTES_MAX as u64)).await?;
                client.write(new, at, data).await
            };
            let pieces = stream::iter((start..from).step_by(IO_BYTES_MAX)).map(piece);
            pieces.buffer_unordered(PIECES_AT_ONCE).try_collect::<()>().await?;
            self.done.lock().bytes += from - start;
        }
        Ok(())
    }
}

fn times_of(attrs: Attrs) -> SetAttrs {
    SetAttrs {
        atime: Some(SetTime::To(attrs.atime)),
        mtime: Some(SetTime::To(attrs.mtime)),
        ..SetAttrs::default()
    }
}
