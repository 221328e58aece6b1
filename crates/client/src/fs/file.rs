//! Contents and attributes.

use bytes::Bytes;
use futures::future::join_all;
use sixfold_protocol::identity::Permissions;
use sixfold_protocol::item::Name;
use sixfold_protocol::message::{Capacity, Space};
use sixfold_protocol::metadata::{Attrs, Edit};
use sixfold_protocol::op::{Allocate, Outcome, ReadOp, SetAttrs, WriteOp};
use sixfold_protocol::query::{Answer, Query};
use sixfold_protocol::{DATA_FRAGMENTS, Error, IO_BYTES_MAX, InodeId, OpId, Result, SetId};

use super::names::nothing_changed;
use super::take;
use crate::Client;
use crate::permission::{Check, Rights};

/// While this lives, its inode outlives its last name.
pub struct Open {
    client: Client,
    inode: InodeId,
}

impl Drop for Open {
    fn drop(&mut self) {
        self.client.engine().open_refs.close(self.inode);
    }
}

/// A write, with all its options.
#[derive(Clone, Debug)]
pub struct Write {
    /// Where, or `None` to append.
    pub offset: Option<u64>,
    /// What.
    pub data: Bytes,
    /// Drop the set-id bits that the caller may not keep.
    pub drop_set_id: bool,
}

impl Client {
    /// Keeps an inode in use. It costs no round trip.
    pub fn open(&self, inode: InodeId) -> Open {
        self.engine().open_refs.open(inode);
        Open { client: self.clone(), inode }
    }

    /// An inode's attributes.
    pub async fn stat(&self, inode: InodeId) -> Result<Attrs> {
        let result = match self.stat_past_head_start(inode).await {
            Some(result) => result,
            None => self.read_op(inode, ReadOp::Stat).await,
        };
        take!(result?, Attrs)
    }

    /// Whether the caller has these rights to an inode, as `open` must know. An `open` changes nothing, so it
    /// takes effect at the [`stat`](Self::stat) that gave `attrs`, and needs no operation of its own.
    pub fn check_access(&self, inode: InodeId, attrs: &Attrs, rights: Rights) -> Result<()> {
        Check { caller: self.identity(), file: Permissions::of(inode, attrs) }.access(rights)
    }

    /// Up to [`IO_BYTES_MAX`] bytes of one version of a file. Fewer than `length` means that it ends there.
    pub async fn read(&self, inode: InodeId, offset: u64, length: usize) -> Result<Bytes> {
        if length > IO_BYTES_MAX {
            return Err(Error::ValueTooLarge);
        }
        take!(self.read_op(inode, ReadOp::Read(offset..offset.saturating_add(length as u64))).await?, Bytes)
    }

    /// Writes up to [`IO_BYTES_MAX`] bytes, atomically.
    pub async fn write(&self, inode: InodeId, offset: u64, data: Bytes) -> Result<()> {
        self.write_with(inode, Write { offset: Some(offset), data, drop_set_id: false }).await.map(drop)
    }

    /// Like [`write`](Self::write), at wherever the file ends by then. Returns that offset.
    pub async fn append(&self, inode: InodeId, data: Bytes) -> Result<u64> {
        self.write_with(inode, Write { offset: None, data, drop_set_id: false }).await
    }

    /// Writes or appends, and returns the offset at which the bytes start.
    pub async fn write_with(&self, inode: InodeId, write: Write) -> Result<u64> {
        let Write { offset, data, drop_set_id } = write;
        take!(self.write_under_file_locks(inode, WriteOp::Write { offset, data, drop_set_id }).await?, Number)
    }

    /// Changes attributes, the size among them, and returns them all.
    pub async fn set_attrs(&self, inode: InodeId, set: SetAttrs) -> Result<Attrs> {
        let mut pause = None;
        let result = self.set_attrs_past_obstacles(inode, set, &mut pause).await;
        pause.into_iter().for_each(|pause| self.withdraw_claim(inode, pause));
        result
    }

    async fn set_attrs_past_obstacles(
        &self,
        inode: InodeId,
        mut set: SetAttrs,
        pause: &mut Option<OpId>,
    ) -> Result<Attrs> {
        loop {
            match self.write_under_file_locks(inode, WriteOp::SetAttrs(set)).await? {
                Outcome::Permits(given) => {
                    set.permits_ended = given;
                    self.clear_side_lock(inode).await.map_err(nothing_changed)?;
                }
                // If there was a pause before, somebody has taken it for abandoned and cleared it away.
                Outcome::Busy => {
                    self.claim(inode, Edit::PauseNames, *pause.insert(self.new_transaction_id())).await?
                }
                outcome => return take!(outcome, Attrs),
            }
        }
    }

    /// Grows a file, or zeroes part of it.
    pub async fn allocate(&self, inode: InodeId, allocate: Allocate) -> Result<()> {
        self.write_under_file_locks(inode, WriteOp::Allocate(allocate)).await.map(drop)
    }

    /// Where a symlink points.
    pub async fn read_link(&self, inode: InodeId) -> Result<Bytes> {
        take!(self.read_op(inode, ReadOp::Target).await?, Bytes)
    }

    /// The value of an extended attribute.
    pub async fn xattr(&self, inode: InodeId, name: Name) -> Result<Bytes> {
        take!(self.read_op(inode, ReadOp::Xattr(name)).await?, Bytes)
    }

    /// The names of an inode's extended attributes.
    pub async fn xattrs(&self, inode: InodeId) -> Result<Vec<Name>> {
        take!(self.read_op(inode, ReadOp::Xattrs).await?, Names)
    }

    /// Sets an extended attribute. `exists` says whether it must be there already, or must not.
    pub async fn set_xattr(
        &self,
        inode: InodeId,
        name: Name,
        value: Bytes,
        exists: Option<bool>,
    ) -> Result<()> {
        self.write_under_file_locks(inode, WriteOp::SetXattr { name, value: Some(value), exists })
            .await
            .map(drop)
    }

    /// Removes an extended attribute.
    pub async fn remove_xattr(&self, inode: InodeId, name: Name) -> Result<()> {
        self.write_under_file_locks(inode, WriteOp::SetXattr { name, value: None, exists: Some(true) })
            .await
            .map(drop)
    }

    /// What the volume holds, and has room for. A set is as small as its smallest disk.
    pub async fn space(&self) -> Result<Capacity> {
        let sets = self.engine().shared.config.sets as u16;
        // No server counts the top directory, which exists without any log entry.
        let mut volume = Capacity { files: 1, ..Capacity::default() };
        for set in (0..sets).map(SetId) {
            let answers = join_all(set.servers().map(|server| self.ask(server, Query::Health))).await;
            let healths = answers.iter().filter_map(|answer| match answer {
                Ok(Answer::Health(health)) => Some(health),
                _ => None,
            });
            let disks = healths.clone().map(|health| health.space);
            let least = |bytes: fn(Space) -> u64| {
                disks.clone().map(bytes).min().unwrap_or(0).saturating_mul(DATA_FRAGMENTS as u64)
            };
            volume.total_bytes = volume.total_bytes.saturating_add(least(|disk| disk.total_bytes));
            volume.free_bytes = volume.free_bytes.saturating_add(least(|disk| disk.free_bytes));
            // A server that is catching up may count too few files or too many, so the median is taken.
            let mut counts: Vec<u64> = healths.map(|health| health.files).collect();
            counts.sort_unstable();
            volume.files = volume.files.saturating_add(*counts.get(counts.len() / 2).unwrap_or(&0));
        }
        Ok(volume)
    }
}
