//! Copying one inode. It gets its name when it is whole.

use futures::{StreamExt, TryStreamExt, stream};
use sixfold_protocol::{IO_BYTES_MAX, InodeId};

use super::Restore;
use crate::access_list::{Access, ListKind};
use crate::inode::{Attrs, Kind};
use crate::item::Name;
use crate::ops::{GetXattr, ListXattrs, ReadLink, SetAttrs, SetList, SetTime, SetWriteBehind};
use crate::{Error, NewInode, Rename, Result};

const PIECES_AT_ONCE: usize = 4;

#[derive(Clone, Copy)]
enum Pass {
    Copy,
    /// It ends with [`Error::Exists`] at the first difference.
    Compare,
}

impl Restore<'_> {
    /// A directory's copy is empty.
    pub(super) async fn copy(
        &self,
        old: InodeId,
        access: &Access,
        dir: InodeId,
        name: Name,
    ) -> Result<InodeId> {
        let draft = Name::from(format!(".sixfold-restore-{:016x}", self.client.draw()));
        let new = self.make(old, access, dir, draft.clone()).await?;
        if let Err(error) = self.client.rename(dir, draft.clone(), dir, name, Rename::NoReplace).await {
            self.remove(dir, draft, old).await;
            return Err(error);
        }
        self.done.lock().names += 1;
        Ok(new)
    }

    /// Makes the copy under a name of its own, which it removes if it fails.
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
            let copied = self.go_through(old, attrs.size, new, Pass::Copy).await?;
            self.done.lock().bytes += copied;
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
        if inherited.attrs.writes_behind != attrs.writes_behind {
            client.apply_with_pause(new, SetWriteBehind(attrs.writes_behind)).await?;
        }
        let mode = (attrs.kind != Kind::Symlink).then_some(attrs.mode);
        client.set_attrs(new, SetAttrs { mode, ..times_of(attrs) }).await.map(drop)
    }

    /// Whether a file has an old one's access list and data. A program can write to a file and then set its time back.
    pub(super) async fn has_same_contents(
        &self,
        old: InodeId,
        access: &Access,
        twin: InodeId,
    ) -> Result<bool> {
        let (now, attrs) = (self.client.access(twin).await?, access.attrs);
        if now.list(ListKind::Access) != access.list(ListKind::Access)
            || self.client.stat(twin).await?.stripes != attrs.stripes
        {
            return Ok(false);
        }
        let size = if attrs.kind == Kind::File { attrs.size } else { 0 };
        match self.go_through(old, size, twin, Pass::Compare).await {
            Err(Error::Exists) => Ok(false),
            outcome => outcome.map(|_| true),
        }
    }

    /// Goes through an old file's data, and passes over its holes. Gives how many bytes that was.
    async fn go_through(&self, old: InodeId, size: u64, new: InodeId, pass: Pass) -> Result<u64> {
        let (Self { client, reader, era, .. }, mut from, mut bytes) = (self, 0, 0);
        while from < size {
            let start = match reader.seek(*era, old, from, true).await {
                Err(Error::NothingAhead) => break,
                start => start?,
            };
            from = reader.seek(*era, old, start, false).await?;
            let piece = async |at: u64| {
                let data = reader.read(*era, old, at..from.min(at + IO_BYTES_MAX as u64)).await?;
                match pass {
                    Pass::Copy => client.write(new, at, data).await,
                    Pass::Compare if client.read(new, at, data.len()).await? == data => Ok(()),
                    Pass::Compare => Err(Error::Exists),
                }
            };
            let pieces = stream::iter((start..from).step_by(IO_BYTES_MAX)).map(piece);
            pieces.buffer_unordered(PIECES_AT_ONCE).try_collect::<()>().await?;
            bytes += from - start;
        }
        Ok(bytes)
    }
}

pub(super) fn times_of(attrs: Attrs) -> SetAttrs {
    SetAttrs {
        atime: Some(SetTime::To(attrs.atime)),
        mtime: Some(SetTime::To(attrs.mtime)),
        ..SetAttrs::default()
    }
}
