//! What a server may say to a client.
//!
//! A server is believed about what it stores. These checks only keep a wrong reply from crashing its
//! receiver, or from making it send something for which another server would end its session. Versions, clocks
//! and counts may have any value, and the arithmetic on them saturates.

use super::entry::{entry, extents, fragment_range, item_key, key, metadata, runs, stripes};
use super::request::{buckets, chronicle, eras, greeting, lease, notice, of_entries, part, question, usage};
use super::{Checked, Payloads, TEXT_BYTES_MAX, count, ensure, in_set, sets};
use crate::activity::{Activity, Claim, ClientActivity};
use crate::audit::Arrears;
use crate::chronicle::{PAGE_STINTS_MAX, Stint};
use crate::inventory;
use crate::item::Page;
use crate::message::{Data, Forwarded, Grant, InodeReply, Needed, Promise, Reply, Space};
use crate::query::{Answer, INSPECT_MAX, Inspected};
use crate::timing::{LAG_MAX, LEASE_MAX};
use crate::{GroupId, SetId};

use crate::ledger::{BORROWED_MAX, LANES, LedgerPage, PAGE_RECEIPTS_MAX};
use crate::read_lease::{Covered, ReadLease};
use crate::relay::{Finding, Signed};
use crate::snapshot::Frozen;

/// A signature comes with its maker's certificate.
const SIGNATURE_BYTES_MAX: usize = 4096;

/// Checks a reply from a server of `set`.
pub fn reply<P: Payloads>(set: SetId, reply: &Reply) -> Checked {
    match reply {
        Reply::Welcome
        | Reply::Quotas(_)
        | Reply::Evicted
        | Reply::Receiving
        | Reply::Referenced(_)
        | Reply::Progress(_)
        | Reply::Participation(_)
        | Reply::Admission(_)
        | Reply::Space(Space {
            total_bytes: _,
            free_bytes: _,
            spare_bytes: _,
            reclaiming: _,
            exhausted: _,
            holds_streams: _,
        }) => Ok(()),
        Reply::Rejected(reason) => text(reason),
        Reply::Eras(known) => eras(known),
        Reply::Pong {
            lease: given,
            clock: _,
            disk_time: _,
            sync_age: _,
            ticket: _,
            batches: _,
            queue: _,
            vouches_for,
            lacks_peers: _,
            progress: _,
            home_queue: _,
            missed: _,
        } => ensure(*vouches_for <= LEASE_MAX, "a vouch is too long").and_then(|()| lease(given)),
        Reply::Lineage(given) => {
            count("the number of receipts", given.receipts.as_ref().map_or(0, Vec::len), LANES.into())?;
            count("the number of borrowed receipts", given.lacked_borrowed.len(), BORROWED_MAX)?;
            given.chronicle.as_deref().map_or(Ok(()), chronicle)
        }
        Reply::HandsOver(heirs) => count("the number of heirs", heirs.len(), GroupId::PER_SET as usize),
        Reply::Stints(_, given) => stints(given),
        Reply::Renewal(given) => lease(given),
        Reply::Lagging(peer) => ensure(peer.is_none_or(|peer| peer.set() == set), "a peer is of another set"),
        Reply::Inode(inode, about) => in_set(set, *inode).and_then(|()| inode_reply::<P>(set, about)),
        Reply::Answer(_, given) => answer::<P>(set, given),
    }
}

fn stints(stints: &[Stint]) -> Checked {
    count("the number of stints", stints.len(), PAGE_STINTS_MAX)?;
    ensure(stints.is_sorted_by(|a, b| a.number.checked_sub(1) == Some(b.number)), "stints have a gap")
}

fn text(text: &str) -> Checked {
    count("the length of a text", text.len(), TEXT_BYTES_MAX)
}

fn inode_reply<P: Payloads>(set: SetId, reply: &InodeReply) -> Checked {
    match reply {
        InodeReply::Granted(_, given) | InodeReply::CaughtUp(given) => grant::<P>(given),
        InodeReply::Leased(given) => read_lease::<P>(given),
        InodeReply::RecallLease(recalled, _) => part(recalled),
        InodeReply::Recall(_, _) | InodeReply::WritersFirst(_) | InodeReply::Revoked(_) => Ok(()),
        InodeReply::TicketTooOld(_, _)
        | InodeReply::MovedUp(_)
        | InodeReply::CatchingUp
        | InodeReply::Released
        | InodeReply::CannotPromise(_)
        | InodeReply::EraEnded(_)
        | InodeReply::Accepted(_, _, _) => Ok(()),
        InodeReply::Notified(_) | InodeReply::Dropped => Ok(()),
        InodeReply::Notice(_, given) => notice::<P>(given),
        InodeReply::Forwarded(_, given) => forwarded(given),
        InodeReply::Promised(_, given) => promise::<P>(given),
        InodeReply::Fetched(_, given) => given.iter().try_for_each(data),
        InodeReply::Relay(source, asked) => {
            ensure(source.set() == set, "a peer is of another set").and_then(|()| question(asked))
        }
        InodeReply::Attested(_, given) => given.iter().try_for_each(|given| signed::<P>(given)),
    }
}

/// The server that has asked checks the signature.
pub(super) fn signed<P: Payloads>(Signed { finding, signature }: &Signed) -> Checked {
    count("the length of a signature", signature.len(), SIGNATURE_BYTES_MAX)?;
    match finding {
        Finding::State(state) => inspected::<P>(state),
        Finding::Data(read) => data(read),
        Finding::Frozen(found) => frozen::<P>(found),
        Finding::Revocations { server: _, version: _, votes: _ } => Ok(()),
    }
}

fn grant<P: Payloads>(
    Grant { id: _, replica_state: _, metadata: last, waiter: _, fragments, audiences: _, unnoticed }: &Grant,
) -> Checked {
    metadata::<P>(last)?;
    unnoticed.iter().try_for_each(of_entries)?;
    fragments.iter().try_for_each(|(brought, fragments)| {
        stripes(brought, Needed::STRIPES_MAX).and_then(|()| fragment_range(fragments))
    })
}

fn promise<P: Payloads>(
    Promise { boot: _, has_had_loss: _, committed: _, metadata: committed, prepared, buffered }: &Promise,
) -> Checked {
    metadata::<P>(committed)?;
    prepared.iter().chain(buffered).try_for_each(|share| entry::<P>(share).map(drop))
}

/// The leader checks an answer as it decodes it.
fn forwarded(forwarded: &Forwarded) -> Checked {
    match forwarded {
        Forwarded::Done { result: _, take_lock: _, seen: _ } | Forwarded::Leased(_) => Ok(()),
        Forwarded::BelowLowWaterMark(_)
        | Forwarded::Kept
        | Forwarded::Late { in_doubt: _, has_moved: _ }
        | Forwarded::Declined { in_doubt: _ } => Ok(()),
    }
}

fn read_lease<P: Payloads>(
    ReadLease { serial: _, renewal, seen: _, metadata: leased, covered }: &ReadLease,
) -> Checked {
    lease(renewal)?;
    metadata::<P>(leased)?;
    match covered {
        Covered::Whole { version: _, items, stripes } => {
            items.iter().try_for_each(|(start, items)| key(start, 1).and_then(|()| page(items)))?;
            runs(stripes)
        }
        Covered::Stable(item) => item.iter().try_for_each(|(item, _)| item_key(item)),
    }
}

fn page(Page { items, end }: &Page) -> Checked {
    key(end, 1)?;
    items.iter().try_for_each(|(item, _)| item_key(item))
}

fn data(data: &Data) -> Checked {
    match data {
        Data::Items(items) => page(items),
        Data::Fragments(fragments) => fragment_range(fragments),
        Data::Extents(listed, _) => extents(listed),
    }
}

fn answer<P: Payloads>(set: SetId, answer: &Answer) -> Checked {
    match answer {
        Answer::Health(_) | Answer::AntiEntropy(_) | Answer::KeptCopy(_) | Answer::Done | Answer::Unable => {
            Ok(())
        }
        Answer::Probed { boot: _, disk_time: _, sync_age: _, slowest, padding: _ } => ensure(
            slowest.is_none_or(|(peer, lag)| peer.set() == set && lag <= LAG_MAX),
            "a peer's lag is impossible",
        ),
        Answer::Testimony(_) | Answer::Held(..) | Answer::Readers(_) | Answer::Uses(_) => Ok(()),
        Answer::Debts(debts) => count("the number of debts", debts.len(), PAGE_RECEIPTS_MAX),
        Answer::Arrears(Arrears { lacked, forgiven, is_mending: _ }) => {
            count("the number of debts", lacked.len() + forgiven.len(), PAGE_RECEIPTS_MAX)
        }
        Answer::Stints(given) => stints(given),
        Answer::Ledger(LedgerPage { receipts, marks, debts: _, stints: _ }) => {
            count("the number of receipts", receipts.len(), PAGE_RECEIPTS_MAX)?;
            sets(marks.keys())
        }
        Answer::Greeting(said) => greeting(said),
        Answer::Buckets(differing) => buckets(differing),
        Answer::Inventory(inventory::Page { inodes, next }) => {
            inodes.keys().chain(next).try_for_each(|inode| in_set(set, *inode))
        }
        Answer::Inspected(copies) => {
            count("the number of inspected inodes", copies.len(), INSPECT_MAX)?;
            copies.iter().try_for_each(inspected::<P>)
        }
        Answer::Copied(_, copied) => data(copied),
        Answer::CopiedMany(copies) => copies.iter().flatten().try_for_each(|(_, copied)| data(copied)),
        Answer::Owed(owed, _) => owed
            .iter()
            .try_for_each(|(inode, owed)| in_set(set, *inode).and_then(|()| stripes(owed, u64::MAX))),
        Answer::Eras(known) => eras(known),
        Answer::Frozen(found) => frozen::<P>(found),
        Answer::RecoveryEntry(recovery_entry) => {
            ensure(recovery_entry.is_recovery_entry(), "a recovery entry lacks its data")?;
            entry::<P>(recovery_entry).map(drop)
        }
        Answer::Activity(shown) => activity(shown),
        Answer::Claims(claims) => {
            claims.iter().try_for_each(|Claim { client: _, mode: _, held: _, time: _ }| Ok(()))
        }
    }
}

fn frozen<P: Payloads>(frozen: &Frozen) -> Checked {
    match frozen {
        Frozen::Dead | Frozen::Lost | Frozen::Unsettled => Ok(()),
        Frozen::At { version: _, metadata: kept, recovery: _, until: _ } => metadata::<P>(kept).map(drop),
    }
}

fn inspected<P: Payloads>(
    Inspected {
        replica_state: _,
        voter: _,
        metadata: committed,
        recovery_entry_metadata,
        has_history: _,
        referenced: _,
        report_lag: _,
        locks: _,
        absent: _,
        missed: _,
        given_up: _,
        is_impaired: _,
    }: &Inspected,
) -> Checked {
    recovery_entry_metadata.iter().chain([committed]).try_for_each(|shown| metadata::<P>(shown).map(drop))
}

fn activity(activity: &Activity) -> Checked {
    let Activity {
        health: _,
        entries: _,
        recalls: _,
        flushes: _,
        waiters: _,
        longest_wait: _,
        callers,
        release: _,
    } = activity;
    callers.iter().try_for_each(
        |ClientActivity { client: _, name, host: _, silent: _, usage: report, release: _ }| {
            text(name)?;
            report.iter().try_for_each(|report| usage(report))
        },
    )
}
