//! Looking names up, and making and removing them.

use bytes::Bytes;
use sixfold_protocol::identity::Permissions;
use sixfold_protocol::item::{DirEntry, Name, TARGET_BYTES_MAX};
use sixfold_protocol::message::Mode;
use sixfold_protocol::metadata::{Attrs, Edit, Kind};
use sixfold_protocol::op::{Listed, ReadOp, WriteOp};
use sixfold_protocol::{Error, InodeId, Result, SetId};

use super::take;
use super::transaction::Transaction;
use crate::Client;
use crate::apply::shown;
use crate::permission::{Check, inherited_group};

/// Inode numbers that a client reserves at a time.
const BLOCK: u64 = 1 << 20;
const BLOCKS: u64 = InodeId::NUMBERS / BLOCK;

/// What to create.
#[derive(Clone, Debug)]
pub struct NewInode {
    /// Its type.
    pub kind: Kind,
    /// Its permissions.
    pub mode: u16,
    /// Its owner.
    pub uid: u32,
    /// Its group, unless its directory hands one down.
    pub gid: u32,
    /// The device, for a device file.
    pub device: u32,
    /// Where it points, for a symlink.
    pub target: Bytes,
}

impl Client {
    /// What a name leads to.
    pub async fn lookup(&self, dir: InodeId, name: Name) -> Result<(InodeId, Attrs)> {
        self.find(dir, name, |inode| self.stat(inode)).await
    }

    /// What a name leads to, with only a [`glance`](Self::glance) at its attributes.
    pub async fn lookup_at_a_glance(&self, dir: InodeId, name: Name) -> Result<(InodeId, Attrs)> {
        self.find(dir, name, |inode| self.glance(inode)).await
    }

    async fn find<F>(
        &self,
        dir: InodeId,
        name: Name,
        attrs: impl Fn(InodeId) -> F,
    ) -> Result<(InodeId, Attrs)>
    where
        F: Future<Output = Result<Attrs>>,
    {
        let mut entry = self.existing(dir, &name).await?;
        loop {
            match attrs(entry.inode).await {
                // It may have been replaced, and deleted, since we looked.
                Err(gone @ Error::Gone(_)) => {
                    if std::mem::replace(&mut entry, self.existing(dir, &name).await?) == entry {
                        return Err(gone);
                    }
                }
                attrs => return Ok((entry.inode, attrs?)),
            }
        }
    }

    /// The next entries of a directory, after a position. Start at 0, and stop when there are none.
    ///
    /// An entry that stays throughout a listing appears in it exactly once.
    pub async fn list(&self, dir: InodeId, after: u64) -> Result<Vec<Listed>> {
        let listed =
            take!(self.read_op(dir, ReadOp::List(after)).await.map_err(not_found_if_gone)?, DirEntries)?;
        if after == 0 {
            self.note_listing(dir);
        }
        Ok(listed)
    }

    /// Makes a new inode of any kind, under a name that must be free.
    pub async fn create(&self, dir: InodeId, name: Name, new: NewInode) -> Result<(InodeId, Attrs)> {
        check_name(&name)?;
        if new.target.len() > TARGET_BYTES_MAX {
            return Err(Error::NameTooLong);
        }
        let (mut attrs, mut group) = self.newborn_attrs(dir, &new).await?;
        let NewInode { kind, ref target, .. } = new;
        loop {
            let mut transaction = Transaction::default();
            let inode = self.new_inode(kind).await?;
            transaction.edit(inode, Edit::Birth { attrs, target: target.clone() });
            transaction
                .edit(dir, Edit::Name { name: name.clone(), from: None, to: Some(DirEntry { inode, kind }) });
            transaction.edit(dir, Edit::RequireInheritedGroup(group));
            match self.transact(&transaction).await {
                Ok(true) => return Ok((inode, shown(attrs))),
                Ok(false) => return Err(Error::Exists),
                // We were slow, and somebody tidied the newborn away.
                Err(Error::Gone(gone)) if gone == inode => {}
                Err(Error::GroupChanged) => (attrs, group) = self.newborn_attrs(dir, &new).await?,
                Err(error) => return Err(not_found_if_gone(error)),
            }
        }
    }

    /// The attributes of a new inode, and the group that its directory handed down for them, if any.
    async fn newborn_attrs(&self, dir: InodeId, new: &NewInode) -> Result<(Attrs, Option<u32>)> {
        let parent = Permissions::of(dir, &self.glance(dir).await.map_err(not_found_if_gone)?);
        let NewInode { kind, mode, uid, gid, device, ref target } = *new;
        let born = Attrs::new(kind, mode & 0o7777, self.engine().shared.clock.wall());
        let attrs = Attrs { uid, gid, device, parent: dir, size: target.len() as u64, ..born };
        Ok((Check { caller: self.identity(), file: parent }.inherit(attrs)?, inherited_group(parent)))
    }

    /// Gives a file another name, and returns its attributes.
    pub async fn link(&self, inode: InodeId, dir: InodeId, name: Name) -> Result<Attrs> {
        check_name(&name)?;
        if inode.is_directory() {
            return Err(Error::NotPermitted);
        }
        let before = self.stat(inode).await.map_err(not_found_if_gone)?;
        let mut transaction = Transaction::default();
        transaction.edit(inode, Edit::Link);
        transaction
            .edit(dir, Edit::Name { name, from: None, to: Some(DirEntry { inode, kind: before.kind }) });
        if !self.transact(&transaction).await.map_err(not_found_if_gone)? {
            return Err(Error::Exists);
        }
        // The link has been made, so a failure to look at it must not be reported as its own.
        Ok(self.stat(inode).await.unwrap_or(Attrs { links: before.links.saturating_add(1), ..before }))
    }

    /// Removes a name of anything but a directory.
    pub async fn unlink(&self, dir: InodeId, name: Name) -> Result<()> {
        self.remove(dir, name, false, None).await
    }

    /// Removes an empty directory.
    pub async fn rmdir(&self, dir: InodeId, name: Name) -> Result<()> {
        self.rmdir_expecting(dir, name, None).await
    }

    /// Like [`rmdir`](Self::rmdir), but fails with [`Error::Gone`] if the name leads to another than `victim`.
    pub async fn rmdir_expecting(&self, dir: InodeId, name: Name, victim: Option<InodeId>) -> Result<()> {
        self.remove(dir, name, true, victim).await
    }

    async fn remove(&self, dir: InodeId, name: Name, directory: bool, victim: Option<InodeId>) -> Result<()> {
        loop {
            let entry = self.existing(dir, &name).await?;
            check_kind(entry, directory)?;
            check_victim(Some(entry), victim)?;
            let mut transaction = Transaction::default();
            transaction.head_start = self.begin_removal(dir, &name, entry.inode).await;
            transaction.edit(entry.inode, Edit::Unlink);
            transaction.edit(dir, Edit::Name { name: name.clone(), from: Some(entry), to: None });
            match self.transact(&transaction).await {
                Ok(true) => return Ok(()),
                Ok(false) => {}
                Err(error) if may_be_outdated(&error) && self.entry(dir, &name).await? != Some(entry) => {}
                Err(error) => return Err(not_found_if_gone(error)),
            }
        }
    }

    /// What a name leads to, if anything. Unlike a lookup, it takes no lock on what it finds.
    pub async fn entry(&self, dir: InodeId, name: &Name) -> Result<Option<DirEntry>> {
        take!(self.read_op(dir, ReadOp::Lookup(name.clone())).await.map_err(not_found_if_gone)?, DirEntry)
    }

    async fn existing(&self, dir: InodeId, name: &Name) -> Result<DirEntry> {
        self.entry(dir, name).await?.ok_or(Error::NotFound)
    }

    async fn new_inode(&self, kind: Kind) -> Result<InodeId> {
        let mut numbers = self.local().numbers.lock().await;
        if numbers.is_empty() {
            let reserved = self.write_op(InodeId::VOLUME, WriteOp::Reserve).await.map_err(nothing_changed)?;
            let block = take!(reserved, Number)?;
            if block >= BLOCKS {
                return Err(Error::Full(InodeId::VOLUME.set()));
            }
            *numbers = block * BLOCK..(block + 1) * BLOCK;
        }
        let number = numbers.start;
        numbers.start += 1;
        Ok(self.place_inode(number, kind))
    }

    /// Inodes are spread evenly over the sets, passing over those known to be full or short of servers.
    fn place_inode(&self, number: u64, kind: Kind) -> InodeId {
        let shared = &self.engine().shared;
        let (sets, sessions) = (shared.config.sets as u64, &shared.sessions);
        let first = InodeId(number).scatter() % sets;
        let fit = |set: &SetId| sessions.has_quorum(*set, Mode::Exclusive) && !sessions.is_full(*set);
        let set = (first..first + sets).map(|set| SetId((set % sets) as u16)).find(fit);
        InodeId::new(number, set.unwrap_or(SetId(first as u16)), kind == Kind::Directory)
    }
}

pub(super) fn check_name(name: &[u8]) -> Result<()> {
    match name {
        b"" => Err(Error::NotFound),
        b"." | b".." => Err(Error::Invalid),
        _ if name.len() > sixfold_protocol::item::NAME_BYTES_MAX => Err(Error::NameTooLong),
        _ if name.contains(&b'/') || name.contains(&0) => Err(Error::Invalid),
        _ => Ok(()),
    }
}

pub(super) fn check_victim(found: Option<DirEntry>, expected: Option<InodeId>) -> Result<()> {
    match expected {
        Some(victim) if found.is_none_or(|entry| entry.inode != victim) => Err(Error::Gone(victim)),
        _ => Ok(()),
    }
}

pub(super) fn check_kind(entry: DirEntry, directory: bool) -> Result<()> {
    match (entry.kind == Kind::Directory, directory) {
        (true, false) => Err(Error::IsDirectory),
        (false, true) => Err(Error::NotDirectory),
        _ => Ok(()),
    }
}

/// Whether a transaction can have met this error only because a name has changed since it looked.
pub(super) fn may_be_outdated(error: &Error) -> bool {
    use Error::{Denied, Exists, Gone, Invalid, IsDirectory, NotDirectory, NotEmpty, NotFound, NotPermitted};
    matches!(
        error,
        NotFound | Exists | NotDirectory | IsDirectory | NotEmpty | Invalid | Gone(_) | Denied | NotPermitted
    )
}

/// To a program, a deleted directory simply has no names in it.
pub(super) fn not_found_if_gone(error: Error) -> Error {
    if let Error::Gone(_) = error { Error::NotFound } else { error }
}

/// For a step that the caller cannot see: whatever became of it, the caller's change has not been made.
pub(super) fn nothing_changed(error: Error) -> Error {
    if let Error::Unknown { inode, down } = error { Error::Interrupted { inode, down } } else { error }
}
