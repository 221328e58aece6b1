//! What a program asks of a name, and the transaction that this comes to once it is known what the names lead to.

use serde::Deserialize;
use sixfold_protocol::InodeId;

use super::{Place, Transaction};
use crate::inode::Kind;
use crate::item::{DirEntry, Name};
use crate::ops::{Birth, Heritage, Link};
use crate::pointer::Pointer;
use crate::{Client, Error, Result};

/// What a rename does if the new name is taken.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
pub enum Rename {
    /// Replaces it. Nobody ever finds the name missing.
    Replace,
    /// Fails.
    NoReplace,
    /// Swaps the two. It must be taken.
    Exchange,
}

/// What is to become of a name, the **target.**
#[derive(Clone, Debug, PartialEq, Eq, Deserialize)]
#[expect(missing_docs, reason = "each variant's documentation covers its fields")]
pub enum Change {
    /// It must be free, and is to lead to a new inode, which has had a `heritage` from the directory.
    Create { entry: DirEntry, birth: Box<Birth>, heritage: Heritage },
    /// It must be free, and is to lead to a file that has another.
    Link(DirEntry),
    /// It is to go. If a `victim` is given, the name must lead to that.
    Remove { is_directory: bool, victim: Option<InodeId> },
    /// It is to lead to what the `source` leads to now. If a `victim` is given, the target must lead to that.
    Rename { source: (InodeId, Name), how: Rename, victim: Option<InodeId> },
}

impl Change {
    /// The names on which the [`plan`](Self::plan) rests.
    pub(super) fn names(&self, target: &Place) -> Vec<Place> {
        match self {
            Self::Create { .. } | Self::Link(_) => Vec::new(),
            Self::Remove { .. } => vec![target.clone()],
            Self::Rename { source, .. } => vec![source.clone(), target.clone()],
        }
    }

    pub(super) fn new_inode(&self) -> Option<InodeId> {
        if let Self::Create { entry, .. } = self { Some(entry.inode) } else { None }
    }

    /// Whether any file will do as the victim.
    pub(super) fn takes_any_victim(&self) -> bool {
        matches!(
            self,
            Self::Remove { is_directory: false, victim: None }
                | Self::Rename { how: Rename::Replace, victim: None, .. }
        )
    }

    /// The transaction that makes the change, if its names lead to these `entries`. A rename's source comes first.
    pub(crate) async fn plan(
        self,
        client: &Client,
        target: &Place,
        entries: Vec<Option<DirEntry>>,
    ) -> Result<Transaction> {
        let takes_any_victim = self.takes_any_victim();
        match self {
            Self::Create { entry, birth, heritage } => Ok(Transaction {
                arrival: Some((*birth).into()),
                heritage: Some(heritage),
                ..Transaction::new(target, None, Some(entry))
            }),
            Self::Link(entry) => {
                let arrival = Some(Link { pointer: Some(Pointer::to(target.0, &target.1, entry)) }.into());
                Ok(Transaction { arrival, ..Transaction::new(target, None, Some(entry)) })
            }
            Self::Remove { is_directory, victim } => {
                let entry = entries[0].ok_or(Error::NotFound)?;
                // `rm` cannot learn that a dangling name was a directory's, and so unlinks it.
                match check_kind(entry, is_directory) {
                    Err(_)
                        if !is_directory && matches!(client.stat(entry.inode).await, Err(Error::Gone(_))) => {
                    }
                    checked => checked?,
                }
                check_victim(Some(entry), victim)?;
                Ok(Transaction { takes_any_victim, ..Transaction::new(target, Some(entry), None) })
            }
            Self::Rename { source, how, victim } => {
                let (moved, found) = (entries[0].ok_or(Error::NotFound)?, entries[1]);
                check_victim(found, victim)?;
                let change = |at_source, at_target| {
                    Transaction::new(target, found, at_target).and(&source, Some(moved), at_source)
                };
                let check_kinds = |other| check_kind(other, moved.kind == Kind::Directory);
                Ok(match (how, found) {
                    (Rename::NoReplace, Some(_)) => return Err(Error::Exists),
                    (Rename::Exchange, None) => return Err(Error::NotFound),
                    (Rename::Exchange, Some(other)) if other.inode != moved.inode => {
                        change(Some(renamed(target, other)), Some(renamed(&source, moved)))
                    }
                    // Nothing is to change, but the answer rests on both names at one moment.
                    (_, Some(other)) if other.inode == moved.inode => change(Some(moved), found),
                    (_, Some(other)) if let Err(refusal) = check_kinds(other) => return Err(refusal),
                    _ => Transaction {
                        takes_any_victim: takes_any_victim && moved.kind != Kind::Directory,
                        ..change(None, Some(renamed(&source, moved)))
                    },
                })
            }
        }
    }
}

/// What an entry becomes when it leaves its place for another.
fn renamed((dir, name): &Place, entry: DirEntry) -> DirEntry {
    DirEntry { stamp: Pointer::to(*dir, name, entry).stamp.next(), ..entry }
}

fn check_victim(found: Option<DirEntry>, expected: Option<InodeId>) -> Result<()> {
    match expected {
        Some(victim) if found.is_none_or(|entry| entry.inode != victim) => Err(Error::Gone(victim)),
        _ => Ok(()),
    }
}

/// Only a directory may replace a directory, and a directory may replace nothing else.
fn check_kind(entry: DirEntry, is_directory: bool) -> Result<()> {
    match (entry.kind == Kind::Directory, is_directory) {
        (true, false) => Err(Error::IsDirectory),
        (false, true) => Err(Error::NotDirectory),
        _ => Ok(()),
    }
}
