//! Reading the files of a snapshot.
//!
//! A snapshot has intents as they were. A read that meets one asks its deciders *in the same snapshot*, and goes on as if
//! it had been resolved. Those answers never change, so no transaction shows by half.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use futures::future::try_join_all;
use sixfold_log::FrozenReader;
use sixfold_protocol::id::Era;
use sixfold_protocol::{IO_BYTES_MAX, InodeId, OpId, unless_planted};

use super::reading::{Reading, Readings};
use crate::access_list::Access;
use crate::bookmarks::Bookmarks;
use crate::inode::{Decider, Intent};
use crate::item::{DirEntry, Name};
use crate::ops::{
    HasVoted, LISTED_MAX, List, Listed, Lookup, Operation, Read, Seek, Stat, StatAccess, run_frozen,
};
use crate::{Client, Conflict, Error, InodeState, LogError, Result};

/// Reads any snapshot, as the superuser. Clones share what they have fetched.
#[derive(Clone)]
pub struct Reader {
    client: Client,
    readings: Readings,
    objects: FrozenReader<InodeState>,
    bookmarks: Arc<Bookmarks>,
}

impl Reader {
    /// A reader that has fetched nothing.
    pub fn new(client: &Client) -> Self {
        let (readings, bookmarks) = Default::default();
        Self { client: client.clone(), readings, objects: FrozenReader::new((**client).clone()), bookmarks }
    }

    /// Keeps the servers from deleting a snapshot of their own accord, until some seconds after the result is dropped.
    pub fn hold(&self, era: Era) -> Reading {
        self.readings.begin(&self.client, era)
    }

    /// Runs a read on an inode as the snapshot of an era has it. It gives [`Error::Gone`] if the snapshot lacks that inode, or has been deleted.
    pub async fn apply<O: Operation>(&self, era: Era, inode: InodeId, op: O) -> Result<O::Output> {
        Ok(self.resolving(era, inode, op).await?.0)
    }

    /// Also gives the verdicts that it has needed.
    async fn resolving<O: Operation>(
        &self,
        era: Era,
        inode: InodeId,
        op: O,
    ) -> Result<(O::Output, Vec<(OpId, bool)>)> {
        assert!(!O::PROPERTIES.is_write, "a snapshot never changes");
        let mut verdicts = Vec::new();
        loop {
            let intent = match self.supposing(era, inode, &op, &verdicts).await {
                Err(Error::Conflict(Conflict::Blocked(intent))) => intent,
                result => return Ok((result?, verdicts)),
            };
            if verdicts.iter().any(|(tx, _)| *tx == intent.tx) {
                return Err(LogError::Damaged(inode).into());
            }
            let committed = unless_planted!(
                self.verdict(era, inode, &intent).await?,
                "snapshot-drop-every-intent",
                false
            );
            verdicts.push((intent.tx, committed));
        }
    }

    /// An inode's attributes and access lists.
    pub async fn access(&self, era: Era, inode: InodeId) -> Result<Access> {
        // Only a `stat` waits for the intents that move a link count or a time.
        let (attrs, verdicts) = self.resolving(era, inode, Stat).await?;
        Ok(Access { attrs, ..self.supposing(era, inode, &StatAccess, &verdicts).await? })
    }

    /// What a name leads to, if anything.
    pub async fn entry(&self, era: Era, dir: InodeId, name: Name) -> Result<Option<DirEntry>> {
        self.apply(era, dir, Lookup { name, with_attrs: false, with_contents: false }).await
    }

    /// What a path from the top leads to, if anything. It follows no symlink.
    pub async fn walk(&self, era: Era, path: &[Name]) -> Result<Option<InodeId>> {
        let mut found = Some(InodeId::ROOT);
        for name in path {
            let Some(dir) = found.filter(|dir| dir.is_directory()) else { return Ok(None) };
            found = self.entry(era, dir, name.clone()).await?.map(|entry| entry.inode);
        }
        Ok(found)
    }

    /// As [`Client::list`].
    pub async fn list(&self, era: Era, dir: InodeId, after: u64) -> Result<Vec<Listed>> {
        let mut listed = self.apply(era, dir, self.bookmarks.resume(after)?).await?;
        self.bookmarks.insert_into(&mut listed);
        listed.truncate(LISTED_MAX - 1);
        Ok(listed)
    }

    /// All the entries of a directory.
    pub async fn list_all(&self, era: Era, dir: InodeId) -> Result<Vec<Listed>> {
        let mut all = self.apply(era, dir, List::AfterPosition(0)).await?;
        while let Some(last) = all.last()
            && let page @ [_, ..] = &self.apply(era, dir, List::AfterName(last.name.clone())).await?[..]
        {
            all.extend_from_slice(page);
        }
        Ok(all)
    }

    /// These bytes of a file, as far as they exist.
    pub async fn read(&self, era: Era, inode: InodeId, bytes: Range<u64>) -> Result<Bytes> {
        let piece =
            |start: u64| self.apply(era, inode, Read(start..bytes.end.min(start + IO_BYTES_MAX as u64)));
        let mut pieces = try_join_all(Vec::from_iter(bytes.clone().step_by(IO_BYTES_MAX).map(piece))).await?;
        Ok(if pieces.len() == 1 { pieces.remove(0) } else { pieces.concat().into() })
    }

    /// The first byte from an offset on that is data, or that is in a hole.
    pub async fn seek(&self, era: Era, inode: InodeId, mut from: u64, wants_data: bool) -> Result<u64> {
        loop {
            match self.apply(era, inode, Seek { from, wants_data, unsaved: 0..0 }).await? {
                left if left.is_empty() => return Ok(left.start),
                left => from = left.start,
            }
        }
    }

    async fn supposing<O: Operation>(
        &self,
        era: Era,
        inode: InodeId,
        op: &O,
        verdicts: &[(OpId, bool)],
    ) -> Result<O::Output> {
        self.objects.read(era, inode, |object| run_frozen(op, verdicts, object)).await
    }

    async fn verdict(
        &self,
        era: Era,
        asker: InodeId,
        &Intent { tx, slot, ref deciders, .. }: &Intent,
    ) -> Result<bool> {
        let ask = async |&decider: &Decider| {
            self.supposing(era, decider.inode, &HasVoted { tx, slot, decider, asker }, &[]).await
        };
        Ok(!deciders.is_empty()
            && !try_join_all(Vec::from_iter(deciders.iter().map(ask))).await?.contains(&false))
    }
}
