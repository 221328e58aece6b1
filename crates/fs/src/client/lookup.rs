//! Looking a name up, and bringing along what its caller will want next.

use std::future::ready;

use sixfold_protocol::InodeId;
use sixfold_protocol::reference::Flags;

use crate::inode::{Attrs, Kind};
use crate::item::{DirEntry, NAME_BYTES_MAX, Name};
use crate::ops::{Lookup, StatPermissions, StatToRead};
use crate::pointer::Stamp;
use crate::retries::Retries;
use crate::{Client, Error, Result};

/// What a name leads to.
#[derive(Clone, Copy, Debug)]
pub struct Found {
    /// The inode.
    pub inode: InodeId,
    /// The link by which it was found. A rename changes this.
    pub stamp: Stamp,
    /// Its attributes.
    pub attrs: Attrs,
    /// How much of `attrs` is sure to be current.
    pub detail: Detail,
}

/// How much a lookup tells of the inode that it finds.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Detail {
    /// Only what its directory knows. The other attributes are made up.
    Kind,
    /// See [`Client::permissions`].
    Permissions,
    /// All the attributes.
    Attrs,
}

impl Client {
    /// What a name leads to.
    pub async fn lookup(&self, dir: InodeId, name: Name) -> Result<(InodeId, Attrs)> {
        let found = self.lookup_with(dir, name, |_| false, || false).await?;
        Ok((found.inode, found.attrs))
    }

    /// Like [`lookup`](Self::lookup), but of an inode whose `permissions_suffice` it gives only those. If the caller
    /// `will_read` what it finds, a small file's contents come in the same request as its attributes. That is asked only
    /// when a request is needed.
    pub async fn lookup_with(
        &self,
        dir: InodeId,
        name: Name,
        permissions_suffice: impl Fn(InodeId) -> bool,
        will_read: impl Fn() -> bool,
    ) -> Result<Found> {
        let detail = move |entry: DirEntry| {
            ready(if permissions_suffice(entry.inode) { Detail::Permissions } else { Detail::Attrs })
        };
        self.lookup_asking(dir, name, None, detail, move || ready(will_read())).await
    }

    /// The same, for a caller that must wait to learn which `detail` it needs, and whether it will read. If it has just
    /// found the name's entry, for this same call, that is `known`, and the directory is not asked again.
    pub async fn lookup_asking<D: Future<Output = Detail>, R: Future<Output = bool>>(
        &self,
        dir: InodeId,
        name: Name,
        known: Option<DirEntry>,
        detail: impl Fn(DirEntry) -> D,
        will_read: impl Fn() -> R,
    ) -> Result<Found> {
        let lookup = Lookup { with_attrs: true, ..plain_lookup(&name)? };
        let entry = match self.apply_at_once(dir, lookup.clone()).or(known.map(|entry| Ok(Some(entry)))) {
            Some(entry) => entry,
            None => self.apply(dir, Lookup { with_contents: will_read().await, ..lookup.clone() }).await,
        };
        let entry = entry.map_err(Error::not_found_if_gone)?;
        self.coordinator().hints.note(dir, &name, entry, self.now());
        let mut entry = entry.ok_or(Error::NotFound)?;
        if !self.is_cached(entry.inode) {
            Box::pin(self.shared.listings.fetch_page(self, dir, &name)).await;
        }
        let mut retries = Retries::default();
        loop {
            let DirEntry { inode, kind, stamp } = entry;
            let detail = detail(entry).await;
            let at_hand = match detail {
                Detail::Kind => Some(Ok(Attrs::new(kind, 0, self.wall()))),
                Detail::Permissions => self.apply_at_once(inode, StatPermissions),
                Detail::Attrs => None,
            };
            let attrs = if let Some(attrs) = at_hand {
                attrs
            } else if kind == Kind::File && !self.is_cached(inode) && will_read().await {
                // A name that is not leased has just been changed, and then its file is seldom leased either.
                if self.apply_at_once(dir, lookup.clone()).is_none() {
                    self.expect_reference(inode, Flags::ATTRIBUTES | Flags::SIZE);
                }
                self.apply(inode, StatToRead).await
            } else if detail == Detail::Permissions {
                self.permissions(inode).await
            } else {
                self.stat(inode).await
            };
            match attrs {
                // The inode may have been replaced, and deleted, since the lookup.
                Err(gone @ Error::Gone(_)) => {
                    if std::mem::replace(&mut entry, self.existing(dir, &name).await?) == entry {
                        return Err(gone);
                    }
                    retries.next(self, dir).await?;
                }
                attrs => {
                    let found = Found { inode, stamp, attrs: attrs?, detail };
                    self.shared.sequences.note_found(self, dir, &name, &found);
                    return Ok(found);
                }
            }
        }
    }

    /// What a name leads to, if anything. Unlike a lookup, it leaves alone the inode that it finds.
    pub async fn entry(&self, dir: InodeId, name: &Name) -> Result<Option<DirEntry>> {
        self.apply(dir, plain_lookup(name)?).await.map_err(Error::not_found_if_gone)
    }

    async fn existing(&self, dir: InodeId, name: &Name) -> Result<DirEntry> {
        self.entry(dir, name).await?.ok_or(Error::NotFound)
    }
}

fn plain_lookup(name: &Name) -> Result<Lookup> {
    if name.len() > NAME_BYTES_MAX {
        return Err(Error::NameTooLong);
    }
    Ok(Lookup { name: name.clone(), with_attrs: false, with_contents: false })
}
