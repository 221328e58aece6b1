//! Work on a directory and all that is beneath it. Each step is a change of its own, and work that has stopped can be begun again.

use futures::{StreamExt, stream};
use parking_lot::Mutex;
use sixfold_protocol::InodeId;
use sixfold_protocol::hash::HashMap;
use sixfold_protocol::reference::Flags;

use crate::identity::{Identity, Permissions};
use crate::inode::Kind;
use crate::item::Name;
use crate::ops::{Seal, SetSeal, SetWriteBehind};
use crate::permission::Check;
use crate::{Client, Error, LogError, Result, Rights};

/// So many of a directory's entries are worked on at once.
const SIDE_BY_SIDE: usize = 64;

/// Why the work has stopped, and where.
#[derive(Debug)]
pub struct Stopped {
    /// The path from the top, which is empty for that itself.
    pub path: Name,
    /// [`Error::TooManyLinks`] means that a file has a name outside the tree.
    pub cause: Error,
}

impl From<Error> for Stopped {
    fn from(cause: Error) -> Self {
        Self { path: Name::new(), cause }
    }
}

/// A tree, and the user who works on it.
pub struct Subtree<'a> {
    /// It acts as that user.
    pub client: &'a Client,
    /// The top.
    pub top: InodeId,
    /// Once this gives false, the work stops as [interrupted](LogError::Interrupted).
    pub goes_on: &'a (dyn Fn() -> bool + Sync),
}

/// One name beneath the top.
#[derive(Clone)]
struct Member {
    dir: InodeId,
    name: Name,
    inode: InodeId,
    path: Name,
}

impl Subtree<'_> {
    /// Makes the tree immutable. What is sure to be refused is looked for first, so that a refusal seldom leaves anything sealed.
    pub async fn seal(&self) -> std::result::Result<(), Stopped> {
        if self.top == InodeId::ROOT || !self.top.is_directory() {
            return Err(
                if self.top.is_directory() { Error::NotPermitted } else { Error::NotDirectory }.into()
            );
        }
        self.inspect(self.top).await?;
        let names_left = &Mutex::new(HashMap::default());
        let inspect = async |Member { inode, path, .. }| {
            if let names @ 2.. = self.inspect(inode).await? {
                let names_left = &mut *names_left.lock();
                let (left, _) = names_left.entry(inode).or_insert((names, path));
                *left = left.saturating_sub(1);
            }
            Ok(())
        };
        self.walk(inspect).await?;
        let outside =
            names_left.lock().drain().filter(|(_, (left, _))| *left > 0).map(|(_, (_, path))| path).min();
        if let Some(path) = outside {
            return Err(Stopped { path, cause: Error::TooManyLinks });
        }
        self.client.apply_with_pause(self.top, SetSeal(Seal::Top)).await?;
        self.walk(|member| self.client.apply_with_pause(member.inode, SetSeal(Seal::Fixed))).await.map(drop)
    }

    /// Fails if an inode cannot be sealed now. Otherwise it gives how many names that has.
    async fn inspect(&self, inode: InodeId) -> Result<u32> {
        let (client, attrs) = (self.client, self.client.stat(inode).await?);
        let file = Permissions::of(inode, &attrs);
        Check { caller: client.identity(), file, lists: &Default::default() }.ownership()?;
        if attrs.kind == Kind::File && attrs.seal == Seal::None {
            if client.reference_flags(inode).contains(Flags::WRITES)
                || client.announce(inode, Flags::WRITES).await
            {
                return Err(Error::InUse);
            }
            if attrs.is_leased {
                // This recalls the pages of a mapping that has ended.
                client.read(inode, 0, 1).await?;
            }
        }
        Ok(if attrs.kind == Kind::Directory || attrs.seal != Seal::None { 1 } else { attrs.links })
    }

    /// Removes a sealed tree, which has this `name` in the directory `above`. To programs it is gone with the first step.
    pub async fn remove(&self, above: InodeId, name: Name) -> std::result::Result<(), Stopped> {
        let client = self.client;
        client.check_access(above, &client.access(above).await?, Rights::WRITE | Rights::EXECUTE)?;
        client.apply_with_pause(self.top, SetSeal(Seal::Ending)).await?;
        let remover = &client.acting_as(Identity::PAST_SEALS);
        let is_removed = |outcome| match outcome {
            Err(Error::NotFound | Error::Gone(_)) => Ok(()),
            outcome => outcome,
        };
        let empty = async |Member { dir, name, inode, .. }| match inode.is_directory() {
            // The tree's own sealing may have stopped before it came here.
            true => is_removed(remover.apply_with_pause(inode, SetSeal(Seal::Fixed)).await),
            false => is_removed(remover.unlink(dir, name).await),
        };
        for Member { dir, name, inode, path } in self.walk(empty).await?.into_iter().rev() {
            let removed =
                self.check_wanted().map(|()| remover.rmdir_expecting(dir, name, Some(inode)))?.await;
            is_removed(removed).map_err(|cause| Stopped { path, cause })?;
        }
        Ok(client.rmdir_expecting(above, name, Some(self.top)).await?)
    }

    /// Sets whether writes may be answered [before they are saved](crate::behind). The top may be a file.
    pub async fn set_write_behind(&self, is_on: bool) -> std::result::Result<(), Stopped> {
        self.client.apply_with_pause(self.top, SetWriteBehind(is_on)).await?;
        let set = async |member: Member| match self
            .client
            .apply_with_pause(member.inode, SetWriteBehind(is_on))
            .await
        {
            Err(Error::Sealed | Error::Gone(_)) => Ok(()),
            outcome => outcome,
        };
        if self.top.is_directory() { self.walk(set).await.map(drop) } else { Ok(()) }
    }

    /// Does `work` on every name beneath the top, and on a directory's before that is listed. Gives the directories in that order.
    async fn walk<F: Future<Output = Result<()>>>(
        &self,
        work: impl Fn(Member) -> F,
    ) -> std::result::Result<Vec<Member>, Stopped> {
        let (mut directories, mut next) = (Vec::<Member>::new(), Some((self.top, Name::new())));
        let (mut entered, work) = (0, &work);
        while let Some((dir, above)) = next {
            let mut after = 0;
            loop {
                let page = self.check_wanted().map(|()| self.client.list_mending(dir, after))?.await;
                let page =
                    page.or_else(|error| if error == Error::NotFound { Ok(Vec::new()) } else { Err(error) });
                let page = page.map_err(|cause| Stopped { path: above.clone(), cause })?;
                let Some(last) = page.last() else { break };
                after = last.position;
                let members = Vec::from_iter(page.into_iter().map(|line| {
                    let path =
                        [&above[..], if above.is_empty() { b"" } else { b"/" }, &line.name].concat().into();
                    Member { dir, name: line.name, inode: line.entry.inode, path }
                }));
                let step = |member: Member| async move {
                    let path = member.path.clone();
                    work(member).await.map_err(|cause| Stopped { path, cause })
                };
                // A step that has begun runs to its end, even if another fails.
                let steps = stream::iter(Vec::from_iter(members.iter().cloned().map(step)));
                let outcomes: Vec<_> = steps.buffer_unordered(SIDE_BY_SIDE).collect().await;
                outcomes.into_iter().collect::<std::result::Result<(), _>>()?;
                directories.extend(members.into_iter().filter(|member| member.inode.is_directory()));
            }
            next = directories.get(entered).map(|member| (member.inode, member.path.clone()));
            entered += 1;
        }
        Ok(directories)
    }

    fn check_wanted(&self) -> Result<()> {
        if (self.goes_on)() {
            Ok(())
        } else {
            Err(LogError::Interrupted { inode: self.top, down: Vec::new() }.into())
        }
    }
}
