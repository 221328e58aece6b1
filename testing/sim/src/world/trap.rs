//! Aims a fault at a moment that chance would rarely hit, such as the middle of sending a recovery entry.

use sixfold_protocol::machine::Action;
use sixfold_protocol::message::{InodeReply, InodeRequest, Reply, Request};
use sixfold_protocol::query::Query;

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
    LogEntry,
    Acceptance,
    /// That a log entry is committed, which by now its caller has been told.
    News,
    RequestPromise,
    Promise,
    RecoveryEntry,
    Forward,
    /// A home's answer.
    Forwarded,
    /// A request by a server that is repairing itself.
    Copy,
}

impl Bait {
    pub(crate) const ALL: &[Self] = &[
        Self::Lock,
        Self::LogEntry,
        Self::LogEntry,
        Self::LogEntry,
        Self::Acceptance,
        Self::News,
        Self::RequestPromise,
        Self::Promise,
        Self::RecoveryEntry,
        Self::RecoveryEntry,
        Self::Forward,
        Self::Forwarded,
        Self::Copy,
    ];

    fn of(action: &Action) -> Option<Self> {
        Some(match action {
            Action::Send(_, Request::Inode(_, request)) => match request {
                InodeRequest::Lock(_) => Self::Lock,
                InodeRequest::Committed(_) => Self::News,
                InodeRequest::Forward(_) => Self::Forward,
                InodeRequest::RequestPromise { .. } => Self::RequestPromise,
                InodeRequest::Append { entry, .. } if entry.is_recovery_entry() => Self::RecoveryEntry,
                InodeRequest::Append { .. } => Self::LogEntry,
                _ => return None,
            },
            Action::Send(_, Request::Query(_, Query::Copy(..))) => Self::Copy,
            Action::Reply(_, Reply::Inode(_, InodeReply::Accepted(..))) => Self::Acceptance,
            Action::Reply(_, Reply::Inode(_, InodeReply::Promised(..))) => Self::Promise,
            Action::Reply(_, Reply::Inode(_, InodeReply::Forwarded(..))) => Self::Forwarded,
            _ => return None,
        })
    }
}
