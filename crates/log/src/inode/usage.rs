//! What a home knows of who has been using an inode. It decides what is worth leasing, and who should take the lock.
//!
//! Nothing here bears on safety.

use std::collections::BTreeMap;
use std::time::Duration;

use sixfold_protocol::item::Key;
use sixfold_protocol::read_lease::Part;
use sixfold_protocol::timing::{
    ADVICE_LASTS, ALONE_AFTER, FREQUENT_WRITE_GAP, LEASE_AFTER, LOCK_MOVE_PAYS_AFTER, PART_LEASE_USED_FOR,
    START_WITHIN,
};
use sixfold_protocol::{ClientId, InodeId, Instant, STRIPE};

use crate::cache::Cache;
use crate::call::Call;
use crate::context::Context;
use crate::{Data, StateMachine};

/// A client is advised to take the lock once it is this many writes ahead of one in each [`FREQUENT_WRITE_GAP`]. With
/// fewer, a slower writer would sooner or later get the lock by chance, and keep it.
const WRITES_AHEAD_MIN: u32 = 7;
/// Of data that remote callers append to, a home keeps this many bytes. Readers follow the end.
const TAIL_BYTES: u64 = 1 << 20;
/// For this long after a home has given a lock up on its own advice, what that client had forwarded may still arrive.
const STRAGGLERS_WITHIN: Duration = Duration::from_millis(5);

/// A client that has asked so often about a directory, with no change in between, is going through it. The round trips that a
/// copy would have saved it then outweigh a recall.
const SCAN_READS_MIN: u8 = 16;
/// The reads of no more clients than this are counted at once.
const SCANNERS_MAX: usize = 8;

#[derive(Default)]
pub(super) struct Usage {
    /// How often each client has read a directory since its last change, or since that client's last copy.
    scans: Vec<(ClientId, u8)>,
    /// Every call, and every recall of the lock.
    calls: Lately,
    /// Every write, and every recall of the lock.
    writes: Lately,
    /// The writes to each part but the whole.
    parts: BTreeMap<Part, Lately>,
    prune_at: Instant,
    /// Every lease on a directory's stable part.
    walks: Lately,
    /// The client that was last advised to take the lock and when, until another client calls.
    advised: Option<(ClientId, Instant)>,
    /// When the home last gave the lock up.
    handed_off_at: Instant,
    /// Another client called so soon after the last advice that the move of the lock did not pay.
    is_wary: bool,
    /// When the last caller's writes would be over, if each took [`FREQUENT_WRITE_GAP`].
    paced_until: Instant,
    /// Callers whose calls were handed back as late will have sent them again by then.
    expects_until: Instant,
    /// If remote callers have appended, the stripe from which the cache may still have what they wrote.
    appended_from: Option<u64>,
}

/// Until when the last client's use counts as recent, and until when any other's does.
#[derive(Default)]
struct Lately {
    last: Option<ClientId>,
    last_until: Instant,
    others_until: Instant,
}

impl Lately {
    fn note(&mut self, client: Option<ClientId>, now: Instant, counts_for: Duration) {
        if std::mem::replace(&mut self.last, client) != client {
            self.others_until = self.others_until.max(self.last_until);
        }
        self.last_until = now + counts_for;
    }

    fn has_others_than(&self, client: ClientId, now: Instant) -> bool {
        now < if self.last == Some(client) { self.others_until } else { self.last_until }
    }
}

impl Usage {
    /// Notes a remote caller's `call`. Returns whether that caller keeps changing the inode alone.
    pub(super) fn note_call<S: StateMachine>(
        &mut self,
        cx: &Context,
        inode: InodeId,
        call: &Call<S>,
    ) -> bool {
        let (client, now) = (call.user(), cx.now);
        if self.calls.last != Some(client) {
            self.paced_until = now;
        }
        if let Some((_, at)) = self.advised.take_if(|(advised, _)| *advised != client) {
            self.is_wary = now - at < LOCK_MOVE_PAYS_AFTER;
        }
        // Under load, writers that wait for a slow log entry send nothing, but have not gone away.
        let alone_after = cx.sessions.allow(ALONE_AFTER, inode.set(), now);
        self.calls.note(Some(client), now, if self.is_wary { LOCK_MOVE_PAYS_AFTER } else { alone_after });
        if call.is_write() {
            self.note_write(client, &call.changes, now);
        } else if inode.is_directory() && call.reader().is_some() {
            self.note_read(client);
        }
        let enough = now + FREQUENT_WRITE_GAP * WRITES_AHEAD_MIN;
        if call.properties.is_worth_a_lock {
            self.paced_until = self.paced_until.clamp(now, enough) + FREQUENT_WRITE_GAP;
        }
        if call.properties.data == Data::Append {
            self.appended_from.get_or_insert(0);
        }
        self.paced_until > enough && !self.calls.has_others_than(client, now)
    }

    fn note_read(&mut self, client: ClientId) {
        if let Some((_, reads)) = self.scans.iter_mut().find(|(other, _)| *other == client) {
            *reads = reads.saturating_add(1);
            return;
        }
        if self.scans.len() == SCANNERS_MAX {
            self.scans.remove(0);
        }
        self.scans.push((client, 1));
    }

    /// Whether a client is going through the directory, and should get a copy even if that has lately changed (rule 9).
    pub(super) fn is_scanning(&self, client: ClientId) -> bool {
        self.scans.iter().any(|&(other, reads)| other == client && reads >= SCAN_READS_MIN)
    }

    /// Whether any client is. It cannot have its copy while changes are deferred.
    pub(super) fn has_scanner(&self) -> bool {
        self.scans.iter().any(|&(_, reads)| reads >= SCAN_READS_MIN)
    }

    pub(super) fn end_scan(&mut self, client: ClientId) {
        self.scans.retain(|&(other, reads)| other != client || reads < SCAN_READS_MIN);
    }

    fn note_write(&mut self, client: ClientId, parts: &[Part], now: Instant) {
        self.scans.clear();
        self.writes.note(Some(client), now, LEASE_AFTER);
        if now >= self.prune_at {
            self.prune_at = now + LEASE_AFTER;
            self.parts.retain(|_, writes| now < writes.last_until);
        }
        for part in parts {
            self.parts.entry(part.clone()).or_default().note(Some(client), now, LEASE_AFTER);
        }
    }

    pub(super) fn note_advice(&mut self, client: ClientId, now: Instant) {
        self.advised = Some((client, now));
    }

    /// The client that has just taken the lock on the home's advice, if any has.
    pub(super) fn new_holder(&self, now: Instant) -> Option<ClientId> {
        let is_taking = |(_, at): &(ClientId, Instant)| {
            now - *at < ADVICE_LASTS && now - self.handed_off_at < STRAGGLERS_WITHIN
        };
        self.advised.filter(is_taking).map(|(client, _)| client)
    }

    /// A client that goes on walking through the directory asks for its lease again, at the latest when it is this old.
    pub(super) fn note_walk(&mut self, client: ClientId, now: Instant) {
        self.walks.note(Some(client), now, PART_LEASE_USED_FOR + ALONE_AFTER.least());
    }

    /// Whether others may be walking through the directory, unseen. Each walk would take the lock straight back (rule 11).
    pub(super) fn is_walked(&self, writer: ClientId, now: Instant) -> bool {
        self.walks.has_others_than(writer, now)
    }

    /// Notes that some client has taken the lock from the home, most likely in order to write. That has recalled every
    /// lease, and may soon do so again, as when a client that cannot reach this home keeps asking another.
    pub(super) fn note_handoff(&mut self, now: Instant) {
        self.handed_off_at = now;
        self.scans.clear();
        self.calls.note(None, now, ALONE_AFTER.least());
        self.writes.note(None, now, LEASE_AFTER);
        self.parts.entry(Part::Stable).or_default().note(None, now, LEASE_AFTER);
    }

    /// Whether a lease on a part would probably be recalled at once, and so only delay a writer (rule 9).
    pub(super) fn is_changing(&self, part: &Part, reader: ClientId, now: Instant) -> bool {
        let writes = match part {
            Part::Whole => Some(&self.writes).filter(|_| !self.is_scanning(reader)),
            _ => self.parts.get(part),
        };
        writes.is_some_and(|writes| writes.has_others_than(reader, now))
    }

    pub(super) fn has_just_changed(&self, key: &Key, client: ClientId, now: Instant) -> bool {
        let writes = self.parts.get(&Part::Item(key.clone()));
        writes.is_some_and(|writes| writes.last == Some(client) && now < writes.last_until)
    }

    /// Whether the lock has left the home for some other client than this one.
    pub(super) fn has_advised_another(&self, client: ClientId) -> bool {
        self.advised.is_some_and(|(advised, _)| advised != client)
    }

    pub(super) fn note_late_caller(&mut self, now: Instant) {
        self.expects_until = now + START_WITHIN;
    }

    /// Whether a place in the lock's queue is worth keeping even though no call waits.
    pub(super) fn expects_callers(&self, now: Instant) -> bool {
        now < self.expects_until
    }

    /// Forgets old appended data, so that a server's memory does not follow the length of a hot file.
    pub(super) fn shed_old_appends<S: StateMachine>(&mut self, cache: &mut Cache<S>) {
        if let Some(from) = &mut self.appended_from {
            let kept_from = cache.metadata.length.saturating_sub(TAIL_BYTES) / STRIPE as u64;
            cache.forget_stripes(std::mem::replace(from, kept_from)..kept_from);
        }
    }
}
