//! The operations that move [replies](crate::kept_replies) from an inode to its set's counter, and find them there.

use bytes::Bytes;
use serde::Deserialize;
use sixfold_log::{COPY_BYTES, ExpiredReplies, Growth, Properties};
use sixfold_protocol::access::Role;
use sixfold_protocol::item::Key;
use sixfold_protocol::validate::{Checked, Sender, count};
use sixfold_protocol::{OpId, wire};

use super::{Operation, Step, View};
use crate::Error;
use crate::item::Family;

/// The most replies in one [`ReplyPage`].
const PAGE_REPLIES_MAX: usize = 256;
/// No change that has succeeded has a longer answer.
const ANSWER_BYTES_MAX: usize = 384;

/// The answer that a write has had.
#[derive(Clone, Debug, PartialEq, Eq, Deserialize)]
pub struct KeptReply {
    pub write: OpId,
    pub answer: Bytes,
}

/// Lists the replies that a [`Prune`](super::Prune) with the same arguments would drop, from the write `from` on.
#[derive(Clone, Debug, PartialEq, Eq, Deserialize)]
pub struct ListReplies {
    pub before: u64,
    pub keep: usize,
    pub from: Option<OpId>,
}

#[derive(Clone, Debug, PartialEq, Eq, Deserialize)]
pub struct ReplyPage {
    /// The listing has all that was written before the log entry with this `seq`.
    pub before: u64,
    pub replies: Vec<KeptReply>,
    /// Where the next page begins.
    pub next: Option<OpId>,
}

impl Operation for ListReplies {
    type Output = ReplyPage;
    // It takes the lock that the write after it will need.
    const PROPERTIES: Properties = Properties { reply_bytes: COPY_BYTES, ..KeepReplies::PROPERTIES };
    no_limits!(before, keep, from);

    fn apply(&self, inode: &mut View) -> Step<ReplyPage> {
        let before = ExpiredReplies::find(inode, self.before, self.keep)?.end();
        let answers = ExpiredReplies::find(inode, before, 0)?.answers();
        let mut listed = (answers.into_iter())
            .filter(|(write, answer)| Some(*write) >= self.from && answer.len() <= ANSWER_BYTES_MAX)
            .map(|(write, answer)| KeptReply { write, answer });
        let replies = listed.by_ref().take(PAGE_REPLIES_MAX).collect();
        Ok(ReplyPage { before, replies, next: listed.next().map(|reply| reply.write) })
    }
}

/// Stores each reply on a counter, unless that has a later one of the same [lane](sixfold_protocol::ledger). A client uses
/// a lane again only once it has had its answer.
#[derive(Clone, Debug, PartialEq, Eq, Deserialize)]
pub struct KeepReplies(pub Vec<KeptReply>);

impl Operation for KeepReplies {
    type Output = ();
    const PROPERTIES: Properties =
        Properties { prefers_home: true, is_step: true, ..Properties::IDEMPOTENT_WRITE };

    fn properties(&self) -> Properties {
        Properties { bytes: self.0.len() * ANSWER_BYTES_MAX, ..Self::PROPERTIES }
    }

    fn validate(&self, _: Sender) -> Checked {
        count("the number of replies", self.0.len(), PAGE_REPLIES_MAX)?;
        self.0.iter().try_for_each(|KeptReply { write: _, answer }| {
            count("the length of a reply", answer.len(), ANSWER_BYTES_MAX)
        })
    }

    fn apply(&self, inode: &mut View) -> Step<()> {
        inode.check_room(Growth::Slight)?;
        self.store(inode)
    }
}

impl KeepReplies {
    fn store(&self, inode: &mut View) -> Step<()> {
        if !inode.id().is_counter() {
            return Err(Error::Invalid.into());
        }
        // This asks for all the items that are missing at once.
        let fetched = Vec::from_iter(self.0.iter().map(|reply| last_in_lane(inode, reply.write)));
        fetched.into_iter().try_for_each(|step| step.map(drop))?;
        for reply in &self.0 {
            if last_in_lane(inode, reply.write)?.is_none_or(|last| last.write < reply.write) {
                inode.store_item(key_of(reply.write), Some(wire::encode(reply).into()));
            }
        }
        Ok(())
    }
}

/// Like [`KeepReplies`], for an inode that is about to be deleted. That frees more than this takes, so it needs no room.
#[derive(Clone, Debug, PartialEq, Eq, Deserialize)]
pub struct KeepLastReplies(pub KeepReplies);

impl Operation for KeepLastReplies {
    type Output = ();
    const PROPERTIES: Properties = KeepReplies::PROPERTIES;

    fn properties(&self) -> Properties {
        self.0.properties()
    }

    fn validate(&self, sender: Sender) -> Checked {
        sender.needs(Role::Admin).and_then(|()| self.0.validate(sender))
    }

    fn apply(&self, inode: &mut View) -> Step<()> {
        self.0.store(inode)
    }
}

/// Gives the encoded answer that a counter has kept for a write.
#[derive(Clone, Debug, PartialEq, Eq, Deserialize)]
pub struct FindReply(pub OpId);

impl Operation for FindReply {
    type Output = Bytes;
    // A read could bring a lease, under which a mount would fetch from the counter. Its servers forbid that.
    const PROPERTIES: Properties = KeepReplies::PROPERTIES;

    fn validate(&self, sender: Sender) -> Checked {
        sender.is("a write", self.0.client)
    }

    fn apply(&self, inode: &mut View) -> Step<Bytes> {
        Ok(last_in_lane(inode, self.0)?.filter(|last| last.write == self.0).ok_or(Error::NotFound)?.answer)
    }
}

fn key_of(write: OpId) -> Key {
    let (client, lane) = write.lane();
    Family::KeptReply.key(&[&client.0.to_be_bytes()[..], &lane.to_be_bytes()].concat())
}

fn last_in_lane(inode: &mut View, write: OpId) -> Step<Option<KeptReply>> {
    Ok(inode.item(&key_of(write))?.and_then(|value| wire::decode(&value).ok()))
}
