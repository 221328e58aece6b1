//! What a server may say to a client.
//!
//! A server is believed about what it stores. These checks only keep a wrong reply from crashing its
//! receiver, or from making it send something for which another server would end its session. Stamps, clocks
//! and counts may have any value, and the arithmetic on them saturates.

use super::op::{attrs, file_lock, intent};
use super::record::{extents, fragment, head, item_key, key, record, stripes};
use super::request::{buckets, greeting, lease, usage};
use super::{Checked, TEXT_BYTES_MAX, count, ensure, in_set};
use crate::SetId;
use crate::activity::{Activity, Caller, Claim};
use crate::item::Page;
use crate::message::{Data, Grant, InodeReply, Needed, Promise, Relayed, Reply, Space};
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
        InodeReply::Relayed(_, given) => relayed(given),
        InodeReply::Promised(_, given) => promise(given),
        InodeReply::Fetched(_, given) => given.iter().try_for_each(data),
    }
}

fn grant(Grant { id: _, standing: _, head: last, waiter: _, cells }: &Grant) -> Checked {
    head(last)?;
    cells
        .iter()
        .try_for_each(|(brought, cells)| stripes(brought, Needed::STRIPES_MAX).and_then(|()| fragment(cells)))
}

fn promise(Promise { boot: _, saved: _, head: saved, pending, parked }: &Promise) -> Checked {
    head(saved)?;
    pending.iter().chain(parked).try_for_each(|share| record(share))
}

/// An error is only ever shown.
fn relayed(relayed: &Relayed) -> Checked {
    match relayed {
        Relayed::Done { result, quiet: _, seen: _ } => result.iter().try_for_each(outcome),
        Relayed::BelowFloor(_) | Relayed::Late { in_doubt: _ } | Relayed::Declined => Ok(()),
    }
}

/// Checks an outcome. One that is read from a receipt has passed no other check.
///
/// Bytes and names may have any length, because they come from items, which a writer can fill as it likes.
pub fn outcome(outcome: &Outcome) -> Checked {
    match outcome {
        Outcome::Done | Outcome::Number(_) | Outcome::Entry(_) | Outcome::Parent(_) => Ok(()),
        Outcome::Committed(_)
        | Outcome::Outdated
        | Outcome::Busy
        | Outcome::Fenced(_)
        | Outcome::Permits(_) => Ok(()),
        Outcome::Bytes(_) | Outcome::Names(_) => Ok(()),
        Outcome::Entries(lines) => {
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
        Data::Cells(cells) => fragment(cells),
        Data::Extents(listed, _) => extents(listed),
    }
}

fn answer(set: SetId, answer: &Answer) -> Checked {
    match answer {
        Answer::Health(_) | Answer::Sweep(_) | Answer::Done | Answer::Unable => Ok(()),
        Answer::Greeting(said) => greeting(said),
        Answer::Buckets(differing) => buckets(differing),
        Answer::Inventory(inodes) => inodes.iter().try_for_each(|(inode, _)| in_set(set, *inode)),
        Answer::Inspected(copies) => {
            count("the number of inspected inodes", copies.len(), INSPECT_MAX)?;
            copies.iter().try_for_each(inspected)
        }
        Answer::Copied(_, copied) => data(copied),
        Answer::Barrier(barrier) => {
            ensure(barrier.is_barrier(), "a barrier lacks its data")?;
            record(barrier)
        }
        Answer::Activity(shown) => activity(shown),
        Answer::Claims(claims) => {
            claims.iter().try_for_each(|Claim { client: _, mode: _, held: _, time: _ }| Ok(()))
        }
    }
}

fn inspected(
    Inspected { standing: _, voter: _, head: saved, barrier_head, pinned: _, absent: _, given_up: _ }: &Inspected,
) -> Checked {
    barrier_head.iter().chain([saved]).try_for_each(head)
}

fn activity(activity: &Activity) -> Checked {
    let Activity { health: _, records: _, recalls: _, flushes: _, waiters: _, longest_wait: _, callers } =
        activity;
    callers.iter().try_for_each(|Caller { client: _, name, host: _, silent: _, usage: report }| {
        text(name)?;
        report.iter().try_for_each(|report| usage(report))
    })
}
