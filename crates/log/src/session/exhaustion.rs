//! Sets that can commit nothing, not even a deletion, because a server that they need has used up its reserve.
//!
//! A log entry that is sent to such a set stays on four servers or fewer, and leaves its calls in doubt. So the calls are
//! refused before they run.

use sixfold_protocol::message::Space;
use sixfold_protocol::timing::OUTAGE_GRACE;
use sixfold_protocol::{Instant, LogError, ServerId, SetId, WRITE_QUORUM};

use super::{Growth, Session, Sessions};

impl Session {
    pub(crate) fn is_exhausted(&self) -> bool {
        self.space.is_some_and(|space| space.exhausted)
    }
}

impl Sessions {
    /// The error for any change to such a set. At first its caller is told to wait, since a sixth server may only be restarting.
    pub(crate) fn exhaustion(&self, set: SetId, now: Instant) -> Option<LogError> {
        let since = (*self.exhausted_since.get(usize::from(set.0))?)?;
        let expects_room = |it: &&Session| !it.is_exhausted() || it.space.is_some_and(|it| it.reclaiming);
        let may_end =
            now - since < OUTAGE_GRACE || self.answering(set).filter(expects_room).count() >= WRITE_QUORUM;
        Some(if may_end { LogError::Reclaiming(set) } else { LogError::Full(set) })
    }

    /// The room on the fullest of a set's disks, if enough of them are known to be working for a write.
    pub(crate) fn room(&self, set: SetId) -> Option<Space> {
        let spaces = || self.answering(set).filter(|it| !it.disk_hangs).filter_map(|session| session.space);
        spaces().min_by_key(|space| space.free_bytes).filter(|_| spaces().count() >= WRITE_QUORUM)
    }

    /// Whether a server would take no log entry, or only into the room that it keeps for deletions, while the other five of
    /// its set are better off. It is then no member. So it keeps that room, and a leader brings the last of the five in sync
    /// at once, instead of first waiting for an entry that cannot commit.
    pub(crate) fn is_left_out(&self, server: ServerId) -> bool {
        let standing = |session: &Session| {
            let takes_entries = !(session.is_exhausted() || session.disk_hangs);
            takes_entries.then(|| session.has_room(Growth::Slight))
        };
        let own = standing(&self[server]);
        own != Some(true)
            && self.answering(server.set()).filter(|it| standing(it) > own).count() >= WRITE_QUORUM
    }

    /// Whether the set cannot do without a server that is too full to catch up unless it is told to.
    pub(crate) fn needs_reserve_of(&self, server: ServerId) -> bool {
        !self[server].has_room(Growth::Slight) && !self.is_left_out(server)
    }

    pub(super) fn review_exhaustion(&mut self, set: SetId, now: Instant) {
        let with_room = self.answering(set).filter(|session| !session.is_exhausted()).count();
        let is_exhausted = with_room < WRITE_QUORUM && self.answering(set).count() >= WRITE_QUORUM;
        let since = &mut self.exhausted_since[usize::from(set.0)];
        *since = is_exhausted.then(|| since.unwrap_or(now));
    }
}
