//! Sealing a tree, and removing one. Each first [prepares](PrepareSeal) all that it needs, and undoes that if anything is refused.

use parking_lot::Mutex;
use sixfold_protocol::InodeId;
use sixfold_protocol::hash::HashMap;
use sixfold_protocol::reference::Flags;

use super::{Member, Next, Outcome, Subtree};
use crate::identity::{Identity, Permissions};
use crate::inode::{Attrs, Kind};
use crate::item::Name;
use crate::ops::{Operation, PrepareSeal, Seal, SetSeal};
use crate::permission::Check;
use crate::retries::Retries;
use crate::{Error, Result, Rights};

impl Subtree<'_> {
    /// Makes the tree immutable. What is sure to be refused is looked for first, so that such a refusal disturbs nobody.
    pub async fn seal(&self) -> Outcome {
        if self.top == InodeId::ROOT || !self.top.is_directory() {
            return Err(
                if self.top.is_directory() { Error::NotPermitted } else { Error::NotDirectory }.into()
            );
        }
        let prepare = async {
            self.prepare_all(PrepareSeal::Check).await?;
            self.prepare_all(PrepareSeal::Begin).await
        };
        self.undo_if_refused(prepare.await).await?;
        self.client.apply_with_pause(self.top, SetSeal(Seal::Top)).await?;
        let fix = async |Member { inode, .. }| {
            enter_unless_gone(self.client.apply_with_pause(inode, SetSeal(Seal::Fixed)).await)
        };
        self.walk(fix).await.map(drop)
    }

    async fn prepare_all(&self, step: PrepareSeal) -> Outcome {
        self.prepare(self.top, step).await?;
        let names_left = &Mutex::new(HashMap::default());
        let prepare = async |Member { inode, path, .. }| {
            let names = self.prepare(inode, step).await;
            if let Ok(names @ 2..) = names {
                let names_left = &mut *names_left.lock();
                let (left, _) = names_left.entry(inode).or_insert((names, path));
                *left = left.saturating_sub(1);
            }
            enter_unless_gone(names.map(drop))
        };
        self.walk(prepare).await?;
        let outside =
            names_left.lock().drain().filter(|(_, (left, _))| *left > 0).map(|(_, (_, path))| path).min();
        match outside {
            Some(path) => Err(self.stop(&path, Error::TooManyLinks).await),
            None => Ok(()),
        }
    }

    /// Fails if an inode cannot be sealed now. Otherwise it gives how many names that has.
    async fn prepare(&self, inode: InodeId, step: PrepareSeal) -> Result<u32> {
        let (client, attrs) = (self.client, self.client.stat(inode).await?);
        self.check_owner(inode, &attrs)?;
        match attrs.seal {
            Seal::None => {}
            Seal::Top | Seal::Fixed => return Ok(1),
            Seal::Ending => return Err(Error::StaleName(inode)),
        }
        if attrs.is_leased {
            // This recalls the pages of a mapping that has ended.
            client.read(inode, 0, 1).await?;
        }
        if attrs.kind == Kind::File || step == PrepareSeal::Begin {
            client.apply_with_pause(inode, step).await?;
        }
        if attrs.kind == Kind::File && self.has_writer(inode).await? {
            return Err(Error::InUse);
        }
        Ok(match step {
            _ if attrs.kind == Kind::Directory => 1,
            // A link may have come since the first look.
            PrepareSeal::Begin => client.stat(inode).await?.links,
            _ => attrs.links,
        })
    }

    /// Must follow a change of the file, which has the servers told of any writer that rested on a lease.
    async fn has_writer(&self, inode: InodeId) -> Result<bool> {
        let mut retries = Retries::default();
        while !self.client.reference_flags(inode).contains(Flags::WRITES) {
            match self.client.try_announce(inode, Flags::WRITES).await {
                Some(has_writer) => return Ok(has_writer),
                None => retries.next(self.client, inode).await?,
            }
        }
        Ok(true)
    }

    fn check_owner(&self, inode: InodeId, attrs: &Attrs) -> Result<()> {
        let file = Permissions::of(inode, attrs);
        Check { caller: self.client.identity(), file, lists: &Default::default() }.ownership()
    }

    /// Takes back all that this run or an interrupted one has prepared. A directory comes last, so nothing prepared can leave the tree.
    async fn undo_if_refused(&self, outcome: Outcome) -> Outcome {
        let Err(stopped) = outcome else { return Ok(()) };
        let is_outage = matches!(stopped.cause, Error::Log(_)) && !stopped.cause.is_ruin();
        if is_outage || !self.client.permissions(self.top).await?.is_closed() {
            return Err(stopped);
        }
        let unless_barred = |outcome| match outcome {
            Err(Error::NotPermitted | Error::Undetermined(_) | Error::Gone(_)) => Ok(()),
            Err(error) if Error::is_ruin(&error) => Ok(()),
            outcome => outcome,
        };
        let undo = async |inode| unless_barred(self.client.apply(inode, PrepareSeal::Undo).await);
        let undo_file = async |Member { inode, .. }| match inode.is_directory() {
            true => Ok(if self.is_closed_for_user(inode).await? { Next::Enter } else { Next::Pass }),
            false => undo(inode).await.map(|()| Next::Pass),
        };
        if self.is_closed_for_user(self.top).await? {
            self.climb(self.walk(undo_file).await?, |member| undo(member.inode)).await?;
            undo(self.top).await?;
        }
        Err(stopped)
    }

    /// Whether the user can have prepared anything in a directory.
    async fn is_closed_for_user(&self, dir: InodeId) -> Result<bool> {
        match self.client.permissions(dir).await {
            Ok(attrs) => Ok(attrs.is_closed() && self.check_owner(dir, &attrs).is_ok()),
            Err(error) if matches!(error, Error::Gone(_)) || error.is_ruin() => Ok(false),
            Err(error) => Err(error),
        }
    }

    /// Removes a sealed tree, which has this `name` in the directory `above`. To programs it is gone with the first step that lasts.
    pub async fn remove(&self, above: InodeId, name: Name) -> Outcome {
        let client = self.client;
        client.check_access(above, &client.access(above).await?, Rights::WRITE | Rights::EXECUTE)?;
        let attrs = client.permissions(self.top).await?;
        self.check_owner(self.top, &attrs)?;
        if !attrs.is_closed() {
            return Err(Error::Invalid.into());
        }
        let prepared = self.walk(|member| self.take_over(member.inode, PrepareSeal::Begin)).await;
        self.undo_if_refused(prepared.map(drop)).await?;
        if attrs.seal == Seal::None {
            client.apply_with_pause(self.top, SetSeal(Seal::Top)).await?;
        }
        client.apply_with_pause(self.top, SetSeal(Seal::Ending)).await?;
        let remover = &client.acting_as(Identity::PAST_SEALS);
        let is_removed = |outcome| match outcome {
            Err(Error::NotFound | Error::Gone(_)) => Ok(()),
            outcome => outcome,
        };
        let empty = async |Member { dir, name, inode, .. }| match inode.is_directory() {
            true => self.take_over(inode, SetSeal(Seal::Fixed)).await,
            false => is_removed(remover.unlink(dir, name).await).map(|()| Next::Pass),
        };
        let remove = async |Member { dir, name, inode, .. }| {
            is_removed(remover.rmdir_expecting(dir, name, Some(inode)).await)
        };
        self.climb(self.walk(empty).await?, remove).await?;
        Ok(client.rmdir_expecting(above, name, Some(self.top)).await?)
    }

    /// Decides whether a removal may empty a directory. One that is fixed has been made a part of the tree by its owner or by root.
    /// Any other must let the user `close` it, or be empty already.
    async fn take_over(&self, inode: InodeId, close: impl Operation<Output = ()>) -> Result<Next> {
        if !inode.is_directory() {
            return Ok(Next::Pass);
        }
        let closed = match self.client.permissions(inode).await {
            Ok(attrs) if attrs.seal != Seal::Fixed => self.client.apply_with_pause(inode, close).await,
            found => found.map(drop),
        };
        match closed {
            // That is also the answer of a tree whose own removal has begun.
            Ok(()) | Err(Error::Gone(_)) => Ok(Next::Enter),
            Err(Error::NotPermitted | Error::Undetermined(_))
                if self.client.list(inode, 0).await?.is_empty() =>
            {
                Ok(Next::Pass)
            }
            Err(error) => Err(error),
        }
    }
}

fn enter_unless_gone(outcome: Result<()>) -> Result<Next> {
    match outcome {
        Err(Error::Gone(_)) => Ok(Next::Pass),
        outcome => outcome.map(|()| Next::Enter),
    }
}
