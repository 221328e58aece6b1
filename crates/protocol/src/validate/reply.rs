//! What a server may say to a client.
//!
//! A server is believed about what it stores. These checks only keep a wrong reply from crashing its
//! receiver, or from making it send something for which another server would end its session. Versions, clocks
//! and counts may have any value, and the arithmetic on them saturates.

use super::entry::{entry, extents, fragment_range, item_key, key, metadata, stripes};
use super::op::{attrs, file_lock, intent};
use super::request::{buckets, greeting, lease, usage};
use super::{Checked, TEXT_BYTES_MAX, count, ensure, in_set};
use crate::SetId;
use crate::activity::{Activity, Caller, Claim};
use crate::item::Page;
use crate::message::{Data, Forwarded, Grant, InodeReply, Needed, Promise, Reply, Space};
use crate::op::{Listed, Outcome};
use crate::query::{Answer, INSPECT_MAX, Inspected};

/// Checks a reply from a server of `set`.
pub fn reply(set: SetId, reply: &Reply) -> Checked {
    match reply {
        Reply::Welcome
        | Reply::Evicted
        | Reply::Participation(_)
        | Reply::Space(Space { total_bytes: _, free_bytes: _, reclaiming: _ }) => Ok(()),
        Reply::Rejected(reason) => text(reason),
        Reply::Pong { lease: given, clock: _, disk_time: _, sync_age: _, ticket: _ } => lease(given),
        Reply::Inode(inode, about) => in_set(set, *inode).and_then(|()| inode_reply(about)),
        Reply::Answer(_, given) => answer(set, given),
    }
}

fn text(text: &str) -> Checked {
    count("the length of a text", text.len(), TEXT_BYTES_MAX)
}

fn inode_reply(reply: &InodeReply) -> Checked {
    match reply {
        InodeReply::Granted(_, given) | InodeReply::CaughtUp(given) => grant(given),
        InodeReply::Hot(_) | InodeReply::Recall(_, _) | InodeReply::Revoked(_) => Ok(()),
        InodeReply::TicketTooOld(_, _) | InodeReply::Released | InodeReply::Accepted(_) => Ok(()),
        InodeReply::Forwarded(_, given) => forwarded(given),
        InodeReply::Promised(_, given) => promise(given),
        InodeReply::Fetched(_, given) => given.iter().try_for_each(data),
    }
}

fn grant(Grant { id: _, replica_state: _, metadata: last, waiter: _, fragments }: &Grant) -> Checked {
    metadata(last)?;
    fragments.iter().try_for_each(|(brought, fragments)| {
        stripes(brought, Needed::STRIPES_MAX).and_then(|()| fragment_range(fragments))
    })
}

fn promise(Promise { boot: _, committed: _, metadata: committed, prepared, buffered }: &Promise) -> Checked {
    metadata(committed)?;
    prepared.iter().chain(buffered).try_for_each(|share| entry(share))
}

/// An error is only ever shown.
fn forwarded(forwarded: &Forwarded) -> Checked {
    match forwarded {
        Forwarded::Done { result, quiet: _, seen: _ } => result.iter().try_for_each(outcome),
        Forwarded::BelowLowWaterMark(_) | Forwarded::Late { in_doubt: _ } | Forwarded::Declined => Ok(()),
    }
}

/// Checks an outcome. One that is read from a cached reply has passed no other check.
///
/// Bytes and names may have any length, because they come from items, which a writer can fill as it likes.
pub fn outcome(outcome: &Outcome) -> Checked {
    match outcome {
        Outcome::Done | Outcome::Number(_) | Outcome::DirEntry(_) | Outcome::Parent(_) => Ok(()),
        Outcome::Committed(_)
        | Outcome::Outdated
        | Outcome::Busy
        | Outcome::BelowAbortWatermark(_)
        | Outcome::Permits(_) => Ok(()),
        Outcome::Bytes(_) | Outcome::Names(_) => Ok(()),
        Outcome::DirEntries(lines) => {
            lines.iter().try_for_each(|Listed { position: _, name: _, entry: _ }| Ok(()))
        }
        Outcome::Attrs(shown) => attrs(shown),
        Outcome::Conflict(lock) => file_lock(lock),
        Outcome::Blocked(laid) => intent(laid),
    }
}

fn data(data: &Data) -> Checked {
    match data {
        Data::Items(Page { items, end }) => {
            key(end, 1)?;
            items.iter().try_for_each(|(item, _)| item_key(item))
        }
        Data::Fragments(fragments) => fragment_range(fragments),
        Data::Extents(listed, _) => extents(listed),
    }
}

fn answer(set: SetId, answer: &Answer) -> Checked {
    match answer {
        Answer::Health(_) | Answer::AntiEntropy(_) | Answer::Done | Answer::Unable => Ok(()),
        Answer::Greeting(said) => greeting(said),
        Answer::Buckets(differing) => buckets(differing),
        Answer::Inventory(inodes) => inodes.iter().try_for_each(|(inode, _)| in_set(set, *inode)),
        Answer::Inspected(copies) => {
            count("the number of inspected inodes", copies.len(), INSPECT_MAX)?;
            copies.iter().try_for_each(inspected)
        }
        Answer::Copied(_, copied) => data(copied),
        Answer::RecoveryEntry(recovery_entry) => {
            ensure(recovery_entry.is_recovery_entry(), "a recovery entry lacks its data")?;
            entry(recovery_entry)
        }
        Answer::Activity(shown) => activity(shown),
        Answer::Claims(claims) => {
            claims.iter().try_for_each(|Claim { client: _, mode: _, held: _, time: _ }| Ok(()))
        }
    }
}

fn inspected(
    Inspected {
        replica_state: _,
        voter: _,
        metadata: committed,
        recovery_entry_metadata,
        referenced: _,
        absent: _,
        given_up: _,
    }: &Inspected,
) -> Checked {
    recovery_entry_metadata.iter().chain([committed]).try_for_each(metadata)
}

fn activity(activity: &Activity) -> Checked {
    let Activity { health: _, entries: _, recalls: _, flushes: _, waiters: _, longest_wait: _, callers } =
        activity;
    callers.iter().try_for_each(|Caller { client: _, name, host: _, silent: _, usage: report }| {
        text(name)?;
        report.iter().try_for_each(|report| usage(report))
    })
}
