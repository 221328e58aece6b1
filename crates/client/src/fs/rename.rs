//! Rename: one transaction over both directories, a directory that moves, and whatever is replaced.

use futures::future::{join, join_all, try_join};
use sixfold_proto::head::{Edit, Kind};
use sixfold_proto::item::{Entry, Name};
use sixfold_proto::op::{SetAttrs, Update};
use sixfold_proto::{Error, InodeId, Result};

use super::names::{check_kind, check_name, may_be_outdated, not_found_if_gone};
use super::transaction::Transaction;
use crate::Client;

/// What a rename does if the new name is taken.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Rename {
    /// Replaces it. Nobody ever finds the name missing.
    Replace,
    /// Fails.
    NoReplace,
    /// Swaps the two. It must be taken.
    Exchange,
}

/// One of a rename's two names, and what it was seen to lead to.
#[derive(Clone, PartialEq)]
struct Side {
    dir: InodeId,
    name: Name,
    entry: Option<Entry>,
}

impl Client {
    /// Moves a name, atomically. No data moves.
    pub async fn rename(
        &self,
        from_dir: InodeId,
        from_name: Name,
        to_dir: InodeId,
        to_name: Name,
        how: Rename,
    ) -> Result<()> {
        check_name(&from_name).and(check_name(&to_name))?;
        let hinted =
            |dir, name: &Name| Some(Side { dir, name: name.clone(), entry: self.take_hint(dir, name)? });
        if let (Some(from), Some(to)) = (hinted(from_dir, &from_name), hinted(to_dir, &to_name)) {
            match self.try_rename(&from, &to, how).await {
                Ok(true) => return Ok(()),
                Err(error) if !may_be_outdated(&error) => return Err(error),
                _ => {}
            }
        }
        let side = async |dir, name: &Name| {
            Ok(Side { dir, name: name.clone(), entry: self.entry(dir, name).await? })
        };
        let mut sides = try_join(side(from_dir, &from_name), side(to_dir, &to_name)).await?;
        loop {
            let refusal = match self.try_rename(&sides.0, &sides.1, how).await {
                Ok(true) => return Ok(()),
                Ok(false) => None,
                Err(error) if may_be_outdated(&error) && sides.0.entry.is_some() => Some(error),
                Err(error) => return Err(error),
            };
            // A refusal stands only if the names still lead to what it was about.
            let seen = std::mem::replace(
                &mut sides,
                try_join(side(from_dir, &from_name), side(to_dir, &to_name)).await?,
            );
            if let Some(error) = refusal.filter(|_| seen == sides) {
                return Err(not_found_if_gone(error));
            }
        }
    }

    /// Returns false if the names are no longer as seen.
    async fn try_rename(&self, from: &Side, to: &Side, how: Rename) -> Result<bool> {
        let moved = from.entry.ok_or(Error::NotFound)?;
        let mut transaction = Transaction::default();
        let mut moves = vec![(moved, from.dir, to.dir)];
        match (how, to.entry) {
            (Rename::NoReplace, Some(_)) => return Err(Error::Exists),
            (Rename::Exchange, None) => return Err(Error::NotFound),
            (_, Some(other)) if other == moved => return self.confirm([from, to]).await,
            (Rename::Exchange, Some(other)) => moves.push((other, to.dir, from.dir)),
            (Rename::Replace, Some(victim)) => {
                if let Err(error) = check_kind(victim, moved.kind == Kind::Directory) {
                    return if self.confirm([from, to]).await? { Err(error) } else { Ok(false) };
                }
                transaction.edit(victim.inode, Edit::Unlink);
            }
            (_, None) => {}
        }
        let left_behind = to.entry.filter(|_| how == Rename::Exchange);
        transaction.edit(from.dir, Edit::Name { name: from.name.clone(), from: from.entry, to: left_behind });
        transaction.edit(to.dir, Edit::Name { name: to.name.clone(), from: to.entry, to: from.entry });
        let directories = moves.extract_if(.., |(entry, ..)| entry.kind == Kind::Directory);
        directories.for_each(|(entry, from, to)| transaction.move_directory(entry.inode, from, to));

        // Anything else that moves changes only its ctime, which need not wait for the commit.
        let touches =
            moves.iter().map(|(entry, ..)| self.update(entry.inode, Update::SetAttrs(SetAttrs::default())));
        join(self.transact(&transaction), join_all(touches)).await.0
    }

    /// Whether both names are as seen at one moment. Looking again would not show that, since between
    /// any two looks they may have been exchanged.
    async fn confirm(&self, sides: [&Side; 2]) -> Result<bool> {
        let mut transaction = Transaction::default();
        for Side { dir, name, entry } in sides {
            transaction.edit(*dir, Edit::Name { name: name.clone(), from: *entry, to: *entry });
        }
        self.transact(&transaction).await
    }
}
