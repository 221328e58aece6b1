//! What the servers say of [quotas](sixfold_protocol::project). One that has just started, or is cut off from its peers, has old news.

use std::time::Duration;

use sixfold_protocol::id::ProjectId;
use sixfold_protocol::project::{Measure, Overdrawn};
use sixfold_protocol::{Instant, SET_SIZE, SetId};

use super::{Session, Sessions};

impl Session {
    pub(super) fn note_overdrawn(&mut self, overdrawn: Box<Overdrawn>, now: Instant) {
        let new = self.overdrawn.iter().flat_map(|before| overdrawn.bytes.difference(&before.bytes));
        self.overdrawn_since.extend(new.map(|project| (*project, now)));
        self.overdrawn = Some(overdrawn);
    }
}

impl Sessions {
    pub(crate) fn has_quotas(&self) -> bool {
        self.sessions.iter().any(|session| session.overdrawn.is_some())
    }

    pub(crate) fn is_overdrawn(&self, set: SetId, project: ProjectId, measure: Measure) -> bool {
        project != ProjectId(0) && self.count_saying(set, |it| it.has(project, measure)) >= SET_SIZE / 2
    }

    /// Whether a project has been over its limit on data for all of a `time` that ends `now`.
    pub(crate) fn has_been_overdrawn(
        &self,
        set: SetId,
        project: ProjectId,
        time: Duration,
        now: Instant,
    ) -> bool {
        let has_said_so = |session: &&Session| {
            session.overdrawn.as_ref().is_some_and(|it| it.has(project, Measure::Bytes))
                && session.overdrawn_since.get(&project).is_none_or(|since| now - *since >= time)
        };
        self.answering(set).filter(has_said_so).count() >= SET_SIZE / 2
    }

    pub(crate) fn knows_quotas(&self, set: SetId, edition: u64) -> bool {
        self.count_saying(set, |it| it.edition >= edition) > SET_SIZE / 2
    }

    fn count_saying(&self, set: SetId, holds: impl Fn(&Overdrawn) -> bool) -> usize {
        self.answering(set).filter(|session| session.overdrawn.as_deref().is_some_and(&holds)).count()
    }
}
