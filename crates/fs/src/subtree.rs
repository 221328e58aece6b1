//! Work on a directory and all that is beneath it. Each step is a change of its own, and work that has stopped can be begun again.

mod sealing;

use std::collections::VecDeque;

use futures::{StreamExt, stream};
use sixfold_protocol::InodeId;
use sixfold_protocol::hash::HashSet;

use crate::item::Name;
use crate::ops::SetWriteBehind;
use crate::{Client, Error, LogError, Result, Rights};

/// So many of a directory's entries are worked on at once.
const SIDE_BY_SIDE: usize = 64;

/// Why the work has stopped, and where.
#[derive(Debug)]
pub struct Stopped {
    /// The path from the top, which is empty for that itself. It ends at the first directory that the user may not list.
    pub path: Name,
    /// [`Error::TooManyLinks`] means that a file has a name outside the tree, and [`Error::StaleName`] that a directory is being removed.
    pub cause: Error,
}

impl From<Error> for Stopped {
    fn from(cause: Error) -> Self {
        Self { path: Name::new(), cause }
    }
}

type Outcome<T = ()> = std::result::Result<T, Stopped>;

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

/// Whether a walk goes into a directory. For anything else the two are the same.
#[derive(Clone, Copy, PartialEq)]
enum Next {
    Enter,
    Pass,
}

impl Subtree<'_> {
    /// Sets whether writes may be answered [before they are saved](crate::behind). The top may be a file.
    pub async fn set_write_behind(&self, is_on: bool) -> Outcome {
        self.client.apply_with_pause(self.top, SetWriteBehind(is_on)).await?;
        let set = async |Member { inode, .. }| match self
            .client
            .apply_with_pause(inode, SetWriteBehind(is_on))
            .await
        {
            Ok(()) | Err(Error::Sealed | Error::Gone(_)) => Ok(Next::Enter),
            Err(error) => Err(error),
        };
        if self.top.is_directory() { self.walk(set).await.map(drop) } else { Ok(()) }
    }

    /// Does `work` on every name beneath the top, and on a directory's before that is listed. Gives the directories in that order.
    ///
    /// It lists each directory once, although a move or a damaged tree can lead to it again.
    async fn walk<F: Future<Output = Result<Next>>>(
        &self,
        work: impl Fn(Member) -> F,
    ) -> Outcome<Vec<Member>> {
        let (mut directories, mut met, work) = (Vec::new(), HashSet::from_iter([self.top]), &work);
        let mut waiting = VecDeque::from([(self.top, Name::new())]);
        while let Some((dir, above)) = waiting.pop_front() {
            let mut after = 0;
            loop {
                let page = match self.check_wanted().map(|()| self.client.list_mending(dir, after))?.await {
                    Ok(page) => page,
                    Err(Error::NotFound) => break,
                    Err(cause) => return Err(self.stop(&above, cause).await),
                };
                let Some(last) = page.last() else { break };
                after = last.position;
                let members = page.into_iter().map(|line| {
                    let path =
                        [&above[..], if above.is_empty() { b"" } else { b"/" }, &line.name].concat().into();
                    Member { dir, name: line.name, inode: line.entry.inode, path }
                });
                let step = |member: Member| async move { (work(member.clone()).await, member) };
                // A step that has begun runs to its end, even if another fails.
                let steps = stream::iter(Vec::from_iter(members.map(step)));
                for (outcome, member) in steps.buffer_unordered(SIDE_BY_SIDE).collect::<Vec<_>>().await {
                    let next = match outcome {
                        Ok(next) => next,
                        Err(cause) => return Err(self.stop(&member.path, cause).await),
                    };
                    if member.inode.is_directory() && met.insert(member.inode) {
                        waiting.extend((next == Next::Enter).then(|| (member.inode, member.path.clone())));
                        directories.push(member);
                    }
                }
            }
        }
        Ok(directories)
    }

    /// Does `work` on the directories of a walk, and on each after those beneath it.
    async fn climb<F: Future<Output = Result<()>>>(
        &self,
        directories: Vec<Member>,
        work: impl Fn(Member) -> F,
    ) -> Outcome {
        for member in directories.into_iter().rev() {
            if let Err(cause) = self.check_wanted().map(|()| work(member.clone()))?.await {
                return Err(self.stop(&member.path, cause).await);
            }
        }
        Ok(())
    }

    /// Names as much of a path as the user could have found by listing.
    async fn stop(&self, path: &Name, cause: Error) -> Stopped {
        let (client, mut dir, mut seen) = (self.client, Some(self.top), Vec::new());
        for name in path.split(|byte| *byte == b'/').filter(|name| !name.is_empty()) {
            let Some(inode) = dir else { break };
            let access = client.access(inode).await;
            if access.and_then(|it| client.check_access(inode, &it, Rights::READ | Rights::EXECUTE)).is_err()
            {
                break;
            }
            seen.push(name);
            dir = client.entry(inode, &path.slice_ref(name)).await.ok().flatten().map(|entry| entry.inode);
        }
        Stopped { path: seen.join(&b'/').into(), cause }
    }

    fn check_wanted(&self) -> Result<()> {
        if (self.goes_on)() {
            Ok(())
        } else {
            Err(LogError::Interrupted { inode: self.top, down: Vec::new() }.into())
        }
    }
}
