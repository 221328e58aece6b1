//! What the servers say of [quotas](sixfold_protocol::project). One that has just started, or is cut off from its peers, has old news.

use sixfold_protocol::id::ProjectId;
use sixfold_protocol::project::{Measure, Overdrawn};
use sixfold_protocol::{SET_SIZE, SetId};

use super::Sessions;

impl Sessions {
    pub(crate) fn has_quotas(&self) -> bool {
        self.sessions.iter().any(|session| session.overdrawn.is_some())
    }

    pub(crate) fn is_overdrawn(&self, set: SetId, project: ProjectId, measure: Measure) -> bool {
        project != ProjectId(0) && self.count_saying(set, |it| it.has(project, measure)) >= SET_SIZE / 2
    }

    pub(crate) fn knows_quotas(&self, set: SetId, edition: u64) -> bool {
        self.count_saying(set, |it| it.edition >= edition) > SET_SIZE / 2
    }

    fn count_saying(&self, set: SetId, holds: impl Fn(&Overdrawn) -> bool) -> usize {
        self.answering(set).filter(|session| session.overdrawn.as_deref().is_some_and(&holds)).count()
    }
}
