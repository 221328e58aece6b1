//! The reply cache, which makes a write happen at most once however often it is sent.
//!
//! Each client has one item in an object's reply cache. It lists the answers that the client may still be waiting
//! for, and is written by the same log entry as each write, so the two commit or fail together.
//!
//! Items are pruned by their place in the log, and no clock is involved. A write names a log entry that was committed
//! before its first try ([`Call::seen`]), so its answer can only have been cached by a later entry. While the
//! low-water mark has not passed the named entry, a write with no cached answer has therefore never run.

use std::cmp::Reverse;
use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use sixfold_format::{Blob, forms};
use sixfold_protocol::item::Key;
use sixfold_protocol::ledger::LANES;
use sixfold_protocol::validate::ITEM_BYTES_MAX;
use sixfold_protocol::{ClientId, LogError, OpId, unless_planted, wire};

use crate::call::{Call, Caller};
use crate::{Answer, Object, StateMachine, Stop};

/// The cached replies of this many clients are never pruned. That is more than a large farm has mounts.
pub(crate) const CACHED_REPLIES_KEPT: usize = 1024;
/// A client that confirms nothing loses its oldest answers. No mount has so many writes to one object under way.
const ANSWERS_MAX: usize = 16_384;
/// The most that an answer's counter and length take in an item, and also the rest of the item.
const FRAMING_BYTES_MAX: usize = 32;

/// What came of trying a call.
pub(crate) enum Tried<S: StateMachine> {
    /// This is its answer, once the batch and all before it are committed.
    Done(Answer<S>),
    /// The call has run before, and this is the answer that it had then.
    Repeated(Answer<S>),
    /// The call must be tried again later.
    Waiting,
    /// The call must be tried again when this item has changed.
    Parked(Key),
    /// The call has no cached answer, but is old enough to have had one pruned.
    BelowLowWaterMark,
}

/// One client's item.
#[derive(Default)]
struct Replies {
    /// The `seq` of the log entry that last wrote the item.
    written: u64,
    confirmed: u64,
    /// The encoded answers, by the counters of their operations.
    answers: Vec<(u64, Bytes)>,
}

// This reaches the disk, so to change it is to change the store's format.
forms! {
    struct RepliesForm for Replies { 0 written: u64, 1 confirmed: u64, 2 answers: Vec<(u64, Blob)> }
}
sixfold_protocol::encoded!(Replies => RepliesForm);

/// The items that a batch's writes have used. Each is decoded and stored once, however many writes its client has in the batch.
#[derive(Default)]
pub(crate) struct OpenReplies(BTreeMap<ClientId, (Replies, bool)>);

impl OpenReplies {
    /// Stores those that have changed.
    pub(crate) fn close<S: StateMachine>(&mut self, object: &mut Object<S>) {
        for (client, (mut replies, _)) in
            std::mem::take(&mut self.0).into_iter().filter(|(_, (_, has_changed))| *has_changed)
        {
            replies.trim();
            object.store_item(key_of(client), Some(wire::encode(&replies).into()));
        }
        object.take_changed();
    }
}

/// Whether a client has had the answer to one write by the time of another, since that has taken its lane. The last is shared.
fn is_superseded(counter: u64, by: u64) -> bool {
    let lanes = u64::from(LANES);
    counter < by && counter % lanes == by % lanes && by % lanes != lanes - 1
}

impl Replies {
    /// Drops the oldest answers, as far as the item would be too large.
    fn trim(&mut self) {
        let mut bytes = FRAMING_BYTES_MAX;
        let fitting = self.answers.iter().rev().take(ANSWERS_MAX).take_while(|(_, answer)| {
            bytes += FRAMING_BYTES_MAX + answer.len();
            bytes <= ITEM_BYTES_MAX
        });
        let excess = self.answers.len() - fitting.count();
        for (counter, _) in self.answers.drain(..excess) {
            self.confirmed = self.confirmed.max(counter.saturating_add(1));
        }
    }
}

fn key_of(client: ClientId) -> Key {
    Key::new(Key::REPLY_CACHE, &client.0.to_be_bytes())
}

/// Lets a test make up a client's item, with encoded `answers` by the counters of their operations.
#[doc(hidden)]
pub fn forge_replies(client: ClientId, answers: Vec<(u64, Bytes)>) -> (Key, Bytes) {
    (key_of(client), wire::encode(&Replies { answers, ..Replies::default() }).into())
}

/// Runs a call, unless it has run before or may have.
pub(crate) fn run_once<S: StateMachine>(
    object: &mut Object<S>,
    open: &mut OpenReplies,
    call: &mut Call<S>,
    caller: Caller,
) -> Tried<S> {
    if call.is_write() && call.seen.is_none() {
        return Tried::BelowLowWaterMark;
    }
    if call.properties.caches_reply {
        if let Err(tried) = consult(object, open, call, caller) {
            return tried;
        }
    } else if call.is_write() && !call.properties.may_defer {
        // It may list or prune the items, or delete the object.
        open.close(object);
    }
    object.caller = call.id.client;
    object.may_park = call.may_stay_parked(object.now());
    let step = S::apply(&mut call.op, object);
    call.blocked_by = if let Err(Stop::Blocked(id)) = step { Some(id) } else { None };
    let answer = match step {
        Ok(output) => Ok(output),
        Err(Stop::Failed(error)) => Err(error),
        Err(Stop::Missing | Stop::Blocked(_)) => return Tried::Waiting,
        Err(Stop::Parked(key)) => return Tried::Parked(key),
    };
    // A failure changed nothing. It is worth a log entry only if a stray copy of the write might yet succeed.
    if call.properties.caches_reply && (answer.is_ok() || call.in_doubt) {
        remember(object, open, call, caller, &answer);
    }
    Tried::Done(answer)
}

/// Opens the item that the write's answer is to join, or else says what to do in place of running the write.
fn consult<S: StateMachine>(
    object: &mut Object<S>,
    open: &mut OpenReplies,
    call: &Call<S>,
    caller: Caller,
) -> Result<(), Tried<S>> {
    let (key, inode) = (key_of(call.id.client), object.id());
    let unknown = || LogError::Unknown { inode, down: Vec::new() }.into();
    // A creation in doubt may have happened, and the object been deleted and forgotten since.
    let may_create = call.properties.creates && !call.in_doubt;
    if object.is_deleted() || object.is_blank() && !may_create {
        // The reply cache has gone with the object, and a new item would start the object's log again.
        let is_void = !call.in_doubt
            || unless_planted!(
                call.properties.is_void_if_deleted,
                "fail-an-intent-on-a-deleted-inode",
                call.properties.creates
            );
        return Err(Tried::Done(Err(if is_void {
            LogError::Gone(inode).into()
        } else {
            S::forgotten(call.id)
        })));
    }
    // A remote caller's word is old. It still holds if no log entry has been written since the one that the caller saw.
    let may_skip_fetch = caller.is_clean && (call.is_own() || call.seen == Some(object.seq()));
    let is_written = open.0.get(&call.id.client).is_some_and(|(_, has_changed)| *has_changed);
    if !may_skip_fetch && !is_written && object.item_among(&key, || Key::family(Key::REPLY_CACHE)).is_err() {
        return Err(Tried::Waiting);
    }
    let (replies, _) = match open.0.entry(call.id.client) {
        Entry::Occupied(opened) => opened.into_mut(),
        Entry::Vacant(place) => {
            match object.cached_item(&key).map(|value| object.decode(&key, value)).transpose() {
                Ok(replies) => place.insert((replies.unwrap_or_default(), false)),
                Err(error) => return Err(Tried::Done(Err(if call.in_doubt { unknown() } else { error }))),
            }
        }
    };
    if unless_planted!(!(caller.is_clean && call.is_own()), "consult-no-cached-replies", false) {
        if let Some((_, answer)) = replies.answers.iter().find(|(counter, _)| *counter == call.id.counter) {
            // Another client's recovery may have committed the write, and could not pass its receipt on.
            object.add_receipt(call.receipt);
            return Err(Tried::Repeated(S::decode_answer(answer).unwrap_or_else(|_| Err(unknown()))));
        }
        if call.id.counter < replies.confirmed
            || replies.answers.iter().any(|(later, _)| is_superseded(call.id.counter, *later))
        {
            // This is a stray copy of a write that was answered long ago. Nobody is listening.
            return Err(Tried::Repeated(Err(unknown())));
        }
    }
    if call.seen < Some(object.low_water_mark()) { Err(Tried::BelowLowWaterMark) } else { Ok(()) }
}

fn remember<S: StateMachine>(
    object: &mut Object<S>,
    open: &mut OpenReplies,
    call: &Call<S>,
    caller: Caller,
    answer: &Answer<S>,
) {
    let (replies, has_changed) = open.0.get_mut(&call.id.client).expect("the write has consulted its item");
    *has_changed = true;
    replies.written = object.seq().saturating_add(1);
    replies.confirmed = replies.confirmed.max(caller.confirmed);
    replies
        .answers
        .retain(|(counter, _)| *counter >= replies.confirmed && !is_superseded(*counter, call.id.counter));
    replies.answers.push((call.id.counter, S::encode_answer(answer)));
    object.add_receipt(call.receipt);
}

fn all_replies<S: StateMachine>(object: &mut Object<S>) -> Result<Vec<(Replies, Key)>, Stop<S::Error>> {
    let items = object.items(Key::family(Key::REPLY_CACHE), usize::MAX)?;
    items.into_iter().map(|(key, value)| Ok((object.decode(&key, &value)?, key))).collect()
}

/// Whether a reply has been cached by the log entry with this `seq`, or by a later one.
pub fn has_replied_since<S: StateMachine>(object: &mut Object<S>, seq: u64) -> Result<bool, Stop<S::Error>> {
    // A faulty leader may have stored any number.
    let since = seq..=object.seq().saturating_add(1);
    Ok(all_replies(object)?.iter().any(|(replies, _)| since.contains(&replies.written)))
}

/// The items of the reply cache that may be pruned. Finding them and dropping them are two steps, so that the state
/// machine can first drop whatever else it keeps for the same clients.
pub struct ExpiredReplies {
    expired: Vec<(Replies, Key)>,
    kept: BTreeSet<Key>,
}

impl ExpiredReplies {
    /// Finds the items last written before the log entry with the `seq` `before`, but spares the newest `keep`.
    pub fn find<S: StateMachine>(
        object: &mut Object<S>,
        before: u64,
        keep: usize,
    ) -> Result<Self, Stop<S::Error>> {
        let mut kept = all_replies(object)?;
        kept.sort_by_key(|(replies, _)| Reverse(replies.written));
        // The low-water mark must stay at a committed entry, or no client could name one that is high enough.
        let is_old = |(Replies { written, .. }, _): &mut (Replies, Key)| {
            *written < before && *written <= object.committed()
        };
        let expired = kept.extract_if(keep.min(kept.len()).., is_old).collect();
        Ok(Self { expired, kept: kept.into_iter().map(|(_, key)| key).collect() })
    }

    /// The `seq` after that of the last log entry that wrote one of the items.
    pub fn end(&self) -> u64 {
        self.expired.first().map_or(0, |(newest, _)| newest.written.saturating_add(1))
    }

    /// The encoded answers in the items, by their writes.
    pub fn answers(self) -> BTreeMap<OpId, Bytes> {
        let of_client = |(replies, key): (Replies, Key)| {
            let client = ClientId(u64::from_be_bytes(key.name()[..].try_into().ok()?));
            Some(replies.answers.into_iter().map(move |(counter, answer)| (OpId { client, counter }, answer)))
        };
        self.expired.into_iter().filter_map(of_client).flatten().collect()
    }

    /// Whether a client will still have an item after the pruning.
    pub fn spares(&self, client: ClientId) -> bool {
        self.kept.contains(&key_of(client))
    }

    /// Drops the items, and raises the low-water mark past them.
    pub fn prune<S: StateMachine>(self, object: &mut Object<S>) {
        for (Replies { written, .. }, key) in self.expired {
            unless_planted!(object.raise_low_water_mark(written), "raise-no-low-water-mark-when-pruning");
            object.store_item(key, None);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_item_loses_its_oldest_answers_before_a_server_would_refuse_it() {
        let answer = Bytes::from(vec![0; 1000]);
        let answers = (0..3000).map(|counter| (u64::MAX / 2 + counter, answer.clone())).collect();
        let mut replies = Replies { answers, ..Replies::default() };
        replies.trim();
        assert!((ITEM_BYTES_MAX * 9 / 10..=ITEM_BYTES_MAX).contains(&wire::size(&replies)));
        assert_eq!(replies.confirmed, replies.answers[0].0);
    }

    #[test]
    fn no_stored_encoding_changes_without_a_new_version_of_the_format() {
        let replies = Replies { written: 1, confirmed: 2, answers: vec![(3, "a".into())] };
        let stored = [&key_of(ClientId(4)).0[..], &sixfold_protocol::wire::encode(&replies)].concat();
        let format_7 = b"\x00\0\0\0\0\0\0\0\x04\x83\x01\x02\x81\x82\x03\x41a";
        assert_eq!(
            stored, format_7,
            "add a level, as docs/contributing.md says, before changing these bytes"
        );
    }
}
