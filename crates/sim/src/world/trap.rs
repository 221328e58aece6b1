//! Aims a fault at a moment that chance would rarely hit, such as the middle of sending a barrier.

use sixfold_proto::machine::Action;
use sixfold_proto::message::{InodeReply, InodeRequest, Reply, Request};
use sixfold_proto::query::Query;

/// Halts the node that is about to send the message after the next `spared` of this kind.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Trap {
    pub(crate) bait: Bait,
    pub(crate) spared: u32,
}

impl Trap {
    pub(super) fn is_sprung_by(&mut self, action: &Action) -> bool {
        if Bait::of(action) != Some(self.bait) {
            return false;
        }
        self.spared.checked_sub(1).map(|left| self.spared = left).is_none()
    }
}

/// A kind of message.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum Bait {
    Lock,
    Record,
    Acceptance,
    /// That a record is saved, which by now its caller has been told.
    News,
    Prepare,
    Promise,
    Barrier,
    Relay,
    /// A combiner's answer.
    Relayed,
    /// A request by a server that is repairing itself.
    Copy,
}

impl Bait {
    pub(crate) const ALL: &[Self] = &[
        Self::Lock,
        Self::Record,
        Self::Record,
        Self::Record,
        Self::Acceptance,
        Self::News,
        Self::Prepare,
        Self::Promise,
        Self::Barrier,
        Self::Barrier,
        Self::Relay,
        Self::Relayed,
        Self::Copy,
    ];

    fn of(action: &Action) -> Option<Self> {
        Some(match action {
            Action::Send(_, Request::Inode(_, request)) => match request {
                InodeRequest::Lock(_) => Self::Lock,
                InodeRequest::Saved(_) => Self::News,
                InodeRequest::Relay(_) => Self::Relay,
                InodeRequest::Prepare { .. } => Self::Prepare,
                InodeRequest::Append { record, .. } if record.is_barrier() => Self::Barrier,
                InodeRequest::Append { .. } => Self::Record,
                _ => return None,
            },
            Action::Send(_, Request::Query(_, Query::Copy(..))) => Self::Copy,
            Action::Reply(_, Reply::Inode(_, InodeReply::Accepted(_))) => Self::Acceptance,
            Action::Reply(_, Reply::Inode(_, InodeReply::Promised(..))) => Self::Promise,
            Action::Reply(_, Reply::Inode(_, InodeReply::Relayed(..))) => Self::Relayed,
            _ => return None,
        })
    }
}
