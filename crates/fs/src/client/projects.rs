//! What [quotas](crate::quotas) ask of a client's calls. None of it costs a message until a tree is at its limit.

use std::time::Duration;

use futures::future::try_join;
use sixfold_protocol::InodeId;
use sixfold_protocol::id::ProjectId;
use sixfold_protocol::project::{Measure, QUOTA_NEWS_WITHIN};

use crate::item::Name;
use crate::ops::StatPermissions;
use crate::retries::Retries;
use crate::{Client, Error, Result, quotas};

const QUOTA_POLL: Duration = Duration::from_millis(50);

impl Client {
    /// The same client, whose changes of names fail with [`Error::OtherProject`] outside this project.
    pub(crate) fn within(self, project: Option<ProjectId>) -> Self {
        Self { project, ..self }
    }

    /// The project whose quota an inode counts against.
    pub async fn project_of(&self, inode: InodeId) -> Result<ProjectId> {
        Ok(self.apply(inode, StatPermissions).await?.project)
    }

    /// Moves a name between two directories, which must be in one project. Their votes check that they still are.
    pub(super) async fn within_one_project<F: Future<Output = Result<()>>>(
        &self,
        [from, to]: [InodeId; 2],
        change: impl Fn(Self) -> F,
    ) -> Result<()> {
        let shared = async || match try_join(self.project_of(from), self.project_of(to)).await {
            Ok((from, to)) if from == to => Ok(Some(to)),
            Ok(_) => Err(Error::OtherProject),
            Err(error) => Err(error.not_found_if_gone()),
        };
        let mut project = match from == to {
            true => None,
            false if self.has_quotas() => Box::pin(shared()).await?,
            false => Some(ProjectId(0)),
        };
        let mut retries = Retries::default();
        loop {
            match change(self.clone().within(project)).await {
                Err(Error::OtherProject) => {
                    let tried = std::mem::replace(&mut project, Box::pin(shared()).await?);
                    if tried == project {
                        return Err(Error::OtherProject);
                    }
                }
                outcome => return outcome,
            }
            retries.next(self, to).await?;
        }
    }

    /// Must come before names are moved [within](Self::within) a project. What still has the label of an ending project must
    /// stay where the warden will find it.
    pub(super) async fn check_labels(&self, moved: &[(InodeId, Name)]) -> Result<()> {
        let Some(project) = self.project.filter(|_| self.has_quotas()) else { return Ok(()) };
        let is_straggler = async |(dir, name): &(InodeId, Name)| {
            let Some(entry) = self.entry(*dir, name).await? else { return Ok(false) };
            let label = self.project_of(entry.inode).await?;
            Ok(label != project && quotas::awaits_label(self, entry.inode, label).await?)
        };
        for name in moved {
            match Box::pin(is_straggler(name)).await {
                Ok(true) => return Err(Error::OtherProject),
                // The move itself judges these.
                Ok(false) | Err(Error::Gone(_) | Error::NotFound) => {}
                Err(error) if error.is_ruin() => {}
                Err(error) => return Err(error),
            }
        }
        Ok(())
    }

    /// Fails if a directory's project may get no more inodes.
    pub(super) async fn check_files(&self, dir: InodeId, name: &Name, project: ProjectId) -> Result<()> {
        let mut waited = Duration::ZERO;
        while self.is_overdrawn(dir.set(), project, Measure::Files) {
            if Box::pin(self.entry(dir, name)).await?.is_some() {
                return Err(Error::Exists);
            }
            self.await_quota(&mut waited).await?;
        }
        Ok(())
    }

    pub(super) fn note_freeing(&self) {
        let now = self.now();
        *self.shared.freed_at.lock() = Some(now);
    }

    /// Waits before a call that a quota has refused is tried again. A program that deletes one file to make room for the
    /// next must not be refused in between.
    pub(super) async fn await_quota(&self, waited: &mut Duration) -> Result<()> {
        let freed_at = *self.shared.freed_at.lock();
        if freed_at.is_none_or(|at| self.now() >= at + QUOTA_NEWS_WITHIN) || *waited >= QUOTA_NEWS_WITHIN {
            return Err(Error::QuotaExceeded);
        }
        self.sleep(QUOTA_POLL).await;
        *waited += QUOTA_POLL;
        Ok(())
    }
}
