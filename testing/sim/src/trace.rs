//! Tells the story of a run, and sums it up in a number by which two runs can be compared.

use std::fmt;
use std::hash::{Hash, Hasher};
use std::time::Duration;

use rustc_hash::FxHasher;
use sixfold_fs::ops;
use sixfold_protocol::machine::Event;
use sixfold_protocol::message::{InodeReply, InodeRequest, Reply, Request};

use crate::tally::Tally;
use crate::world::NodeId;

/// Longer lines are cut, for the rest is mostly data.
const LINE_BYTES_MAX: usize = 260;

/// How much of a run to print.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, clap::ValueEnum)]
pub enum Detail {
    /// Nothing.
    #[default]
    Silent,
    /// The plan, the faults and the calls.
    Calls,
    /// Every message as well, when it is delivered.
    Messages,
}

pub(crate) struct Trace {
    detail: Detail,
    hasher: FxHasher,
    /// If a test asks for it, the count of each kind of message.
    pub(crate) messages: Option<Tally>,
}

impl Trace {
    pub(crate) fn new(detail: Detail) -> Self {
        Self { detail, hasher: FxHasher::default(), messages: None }
    }

    pub(crate) fn fingerprint(&self) -> u64 {
        self.hasher.finish()
    }

    pub(crate) fn note(&mut self, now: Duration, line: fmt::Arguments) {
        now.hash(&mut self.hasher);
        if self.detail >= Detail::Calls {
            println!("{:10.6} {line}", now.as_secs_f64());
        }
    }

    pub(crate) fn event(&mut self, now: Duration, from: NodeId, to: NodeId, event: &Event) {
        (now, from, to).hash(&mut self.hasher);
        if let Some(messages) = &mut self.messages {
            messages.add(&kind(event), 1);
        }
        if self.detail >= Detail::Messages {
            let line = describe(event);
            let line = &line[..line.floor_char_boundary(LINE_BYTES_MAX)];
            println!("{:10.6}   {from} > {to} {line}", now.as_secs_f64());
        }
    }
}

/// The name of a message, or of the operation that it forwards.
fn kind(event: &Event) -> String {
    let text = match event {
        Event::Request(_, Request::Inode(_, InodeRequest::Forward(forward))) => {
            ops::Request::decode(&forward.op).map_or("Forward", |it| it.op.properties().name).to_owned()
        }
        Event::Request(_, Request::Inode(_, InodeRequest::Append { .. })) => "Append".to_owned(),
        Event::Request(_, Request::Inode(_, request)) => format!("{request:?}"),
        Event::Reply(_, Reply::Inode(_, reply)) => format!("{reply:?}"),
        event => describe(event),
    };
    text.chars().take_while(char::is_ascii_alphabetic).collect()
}

fn describe(event: &Event) -> String {
    match event {
        Event::Request(_, Request::Inode(inode, InodeRequest::Append { entry, committed })) => {
            let kind = if entry.is_recovery_entry() { "Recovery entry" } else { "Append" };
            let members: Vec<usize> =
                (0..).zip(entry.members).filter_map(|(slot, id)| id.and(Some(slot))).collect();
            format!(
                "[{inode}] {kind} {:?} on {:?} by {members:?}, committed {committed:?}",
                entry.version, entry.prev
            )
        }
        Event::Reply(_, Reply::Inode(inode, InodeReply::Promised(_, promise))) => {
            let prepared: Vec<_> = promise.prepared.iter().map(|entry| entry.version).collect();
            format!("[{inode}] Promised: committed {:?}, prepared {prepared:?}", promise.committed)
        }
        Event::Reply(_, Reply::Inode(inode, InodeReply::Granted(_, grant) | InodeReply::CaughtUp(grant))) => {
            format!("[{inode}] Grant {}: {:?}", grant.id.serial, grant.replica_state)
        }
        Event::Request(_, Request::Inode(inode, request)) => format!("[{inode}] {request:?}"),
        Event::Reply(_, Reply::Inode(inode, reply)) => format!("[{inode}] {reply:?}"),
        Event::Request(_, request) => format!("{request:?}"),
        Event::Reply(_, reply) => format!("{reply:?}"),
        Event::Lost(_) | Event::Closed(_) => "connection lost".into(),
        Event::Receiving(_) | Event::Reconfigured(_) => format!("{event:?}"),
    }
}
