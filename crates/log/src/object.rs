//! An object as the state machine sees it while a batch of operations runs.
//!
//! Reads come from the leader's cache. One that misses notes what to fetch, and gives [`Stop::Missing`]. Writes go
//! both to the cache and to the batch for the next log entry, so the two cannot differ.

use std::borrow::Cow;
use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use sixfold_protocol::admission::Dependencies;
use sixfold_protocol::audit::Debts;
use sixfold_protocol::entry::Batch;
use sixfold_protocol::id::ProjectId;
use sixfold_protocol::item::{Key, Page};
use sixfold_protocol::level::Level;
use sixfold_protocol::message::Want;
use sixfold_protocol::metadata::{Life, Metadata};
use sixfold_protocol::project::Measure;
use sixfold_protocol::runs::stripes_of;
use sixfold_protocol::timing::{LATENCY_MAX, Timeout};
use sixfold_protocol::{
    BootId, ClientId, InodeId, Instant, LogError, OpId, SET_SIZE, STRIPE, ServerId, SetId, TermId, Ticket,
    Version, WallTime, wire,
};

use crate::cache::{Cache, Overwritten};
use crate::company::Company;
use crate::session::{Growth, Sessions};
use crate::{StateMachine, Stop};

type Step<T, S> = Result<T, Stop<<S as StateMachine>::Error>>;

/// An object under its leader's lock, including the changes of log entries that are still in flight.
pub struct Object<'a, S> {
    id: InodeId,
    now: Instant,
    wall: WallTime,
    sessions: &'a Sessions,
    term: Option<TermId>,
    company: Option<&'a Company>,
    /// The `seq` of the newest log entry that is known to be committed.
    committed: u64,
    cache: &'a mut Cache<S>,
    /// What the operations have changed so far, if anything.
    batch: Option<Batch>,
    /// Whether the batch has changed since [`take_changed`](Self::take_changed).
    changed: bool,
    /// What must be fetched before the waiting operations can run.
    wants: Vec<Want>,
    /// Whether the operation that is running has time left to be parked.
    pub(crate) may_park: bool,
    /// The client whose operation is running.
    pub(crate) caller: ClientId,
    /// The items whose parked reads are to run again, although they have not changed.
    pub(crate) woken: Vec<Key>,
    pub(crate) overwritten: Overwritten,
}

impl<'a, S: StateMachine> Object<'a, S> {
    pub(crate) fn new(
        id: InodeId,
        (now, wall): (Instant, WallTime),
        sessions: &'a Sessions,
        committed: u64,
        cache: &'a mut Cache<S>,
    ) -> Self {
        Self {
            id,
            now,
            wall,
            sessions,
            term: None,
            company: None,
            may_park: false,
            caller: ClientId::default(),
            woken: Vec::new(),
            overwritten: Overwritten::default(),
            committed,
            cache,
            batch: None,
            changed: false,
            wants: Vec::new(),
        }
    }

    pub(crate) fn in_term(self, term: Option<TermId>, company: &'a Company) -> Self {
        Self { term, company: Some(company), ..self }
    }

    /// What the operations since the last call need to have fetched.
    pub(crate) fn drain_wants(&mut self) -> impl Iterator<Item = Want> {
        self.wants.drain(..)
    }

    /// Ends the batch. Returns what it has changed, if anything, and what its waiting operations need.
    pub(crate) fn finish(self) -> (Option<Batch>, Vec<Want>) {
        if self.batch.is_some() {
            let Metadata { low_water_mark, mut tag, .. } = self.cache.metadata;
            tag.level = self.level();
            let described = self.cache.state.to_metadata();
            tag.project = described.tag.project;
            self.cache.metadata = Metadata { low_water_mark, tag, ..described };
        }
        (self.batch, self.wants)
    }

    /// Lets `work` change and read a copy of the object, and then discards the copy.
    pub fn speculate<T>(&mut self, wall: WallTime, work: impl FnOnce(&mut Object<S>) -> T) -> T {
        let cache = &mut self.cache.clone();
        let mut copy = Object::new(self.id, (self.now, wall), self.sessions, self.committed, cache);
        let result = work(&mut copy);
        self.wants.append(&mut copy.wants);
        result
    }

    /// The object's id.
    pub fn id(&self) -> InodeId {
        self.id
    }

    /// The time on the leader's steady clock.
    pub fn now(&self) -> Instant {
        self.now
    }

    /// The level at which the object is written. Its last leader may have heard of it before this one.
    fn level(&self) -> Level {
        self.sessions.level().max(self.cache.metadata.tag.level)
    }

    /// Gives nothing if no client but the caller follows the object's size. Otherwise it gives a number that changes
    /// whenever another may have begun to.
    pub fn company(&self) -> Option<u64> {
        self.company?.of(self.caller)
    }

    /// The time of day.
    pub fn wall(&self) -> WallTime {
        self.wall
    }

    /// By slot, the run of each of the object's servers with which the leader has a session.
    pub fn boots(&self) -> [Option<BootId>; SET_SIZE] {
        self.sessions.boots(self.id.set())
    }

    /// See [`Leader::has_lost`](crate::Leader::has_lost).
    pub fn has_lost(&self, server: ServerId, boot: BootId) -> bool {
        self.sessions.has_lost(server, boot, self.now)
    }

    /// The lock term in which the batch runs. A read under a lease has none.
    pub fn term(&self) -> Option<TermId> {
        self.term
    }

    /// The `seq` of the last log entry before this batch.
    pub fn seq(&self) -> u64 {
        self.cache.version.seq
    }

    /// Whether the leader reaches enough servers of a set to write there, or has only just begun to call them.
    pub fn is_writable(&self, set: SetId) -> bool {
        !self.sessions.is_read_only(set, self.now)
    }

    /// Whether a wait for a set, which began at `since`, has outlasted `timeout`.
    pub fn is_overdue(&self, timeout: Timeout, set: SetId, since: Instant) -> bool {
        self.sessions.is_overdue(timeout, set, since, self.now)
    }

    /// What the ticket clock of the object's set shows. Unlike any other, it is the same for every leader.
    pub fn ticket(&self) -> Ticket {
        self.sessions.ticket(self.id.set(), self.now)
    }

    /// Like [`is_overdue`](Self::is_overdue), for a wait that began at a [`ticket`](Self::ticket).
    pub fn has_outlasted(&self, timeout: Timeout, set: SetId, since: Ticket) -> bool {
        // The clock starts again if its whole set does.
        let now = self.ticket();
        let age = if since > now + LATENCY_MAX { now.0 } else { now.0.saturating_sub(since.0) };
        let allowed = || self.sessions.allow(timeout, set, Instant(self.now.0.saturating_sub(age)));
        Duration::from_nanos(age) >= timeout.least() && Duration::from_nanos(age) >= allowed()
    }

    /// Fails if the object's servers have no room for such growth.
    pub fn check_room(&self, growth: Growth) -> Result<(), S::Error> {
        // Nobody can make room in a set before it is mended, so the mend may use what is kept for recoveries.
        if matches!(growth, Growth::Slight) && self.sessions.is_mending(self.id.set()) {
            return Ok(());
        }
        self.sessions.lack_of_room(self.id.set(), growth).map_or(Ok(()), |error| Err(error.into()))
    }

    /// Whether some snapshot may have the object.
    pub fn may_be_in_a_snapshot(&self) -> bool {
        !self.cache.is_blank() && self.sessions.has_snapshot_from(self.id.set(), self.cache.metadata.tag.born)
    }

    /// Whether it has not changed since.
    pub fn is_as_in_a_snapshot(&self) -> bool {
        !self.cache.is_blank() && self.sessions.has_snapshot_from(self.id.set(), self.cache.metadata.tag.era)
    }

    /// Whether a project may get no more data.
    pub fn is_overdrawn(&self, project: ProjectId) -> bool {
        self.sessions.is_overdrawn(self.id.set(), project, Measure::Bytes)
    }

    /// Whether it has been so ever `since` some time, as far as this leader has heard.
    pub fn has_been_overdrawn(&self, project: ProjectId, since: WallTime) -> bool {
        let ago = Duration::from_nanos(
            u64::try_from(self.wall.0.saturating_sub(since.0).max(0)).unwrap_or(u64::MAX),
        );
        self.sessions.has_been_overdrawn(self.id.set(), project, ago, self.now)
    }

    /// Whether the object has no log at all: it is about to be created, or was deleted long ago.
    pub fn is_blank(&self) -> bool {
        self.cache.is_blank() && self.batch.is_none()
    }

    /// The state machine's state.
    pub fn state(&self) -> &S {
        &self.cache.state
    }

    /// The state, to be changed. A log entry is sent whether or not it then changes.
    pub fn state_mut(&mut self) -> &mut S {
        self.batch();
        &mut self.cache.state
    }

    /// Changes a part of the state that is not stored. A read may do that, since no log entry is needed.
    pub fn with_notes<T>(&mut self, note: impl FnOnce(&mut S) -> T) -> T {
        note(&mut self.cache.state)
    }

    /// Deletes the object for good, with its items, its data and its reply cache.
    pub fn delete(&mut self) {
        self.cache.metadata = Metadata { tag: self.cache.metadata.tag, ..Metadata::deleted() };
        *self.state_mut() = S::load(self.id, &self.cache.metadata);
    }

    /// An item's value, or `None` if it is absent.
    pub fn item(&mut self, key: &Key) -> Step<Option<Bytes>, S> {
        self.item_among(key, || key.clone()..key.next())
    }

    /// Like [`item`](Self::item), but a miss fetches all of `keys`, because the neighbours will be wanted too.
    pub fn item_among(&mut self, key: &Key, keys: impl FnOnce() -> Range<Key>) -> Step<Option<Bytes>, S> {
        if let Some(value) = self.cache.item(key) {
            return Ok(value.cloned());
        }
        let keys = keys();
        let start = self.cache.items(&keys).1.unwrap_or(key.clone());
        self.miss(Want::Items(start..keys.end))
    }

    /// The first `limit` items among `keys`, or all if there are fewer.
    pub fn items(&mut self, keys: Range<Key>, limit: usize) -> Step<Vec<(Key, Bytes)>, S> {
        let (known, unknown) = self.cache.items(&keys);
        let items: Vec<_> = known.take(limit).map(|(key, value)| (key.clone(), value.clone())).collect();
        match unknown {
            Some(start) if items.len() < limit => self.miss(Want::Items(start..keys.end)),
            _ => Ok(items),
        }
    }

    /// Notes that the state shows `keys` to have no items, so that they need not be fetched once some have been stored.
    pub fn note_empty(&mut self, keys: Range<Key>) {
        self.cache.fill_items(keys.start, Page { items: Vec::new(), end: keys.end });
    }

    /// Stops a read until an item changes, or until the read is [`PARKED_MAX`](sixfold_protocol::timing::PARKED_MAX) old.
    /// After that time the read goes on. Its properties must say that it [`may_park`](crate::Properties::may_park).
    pub fn park_until_changed(&self, key: Key) -> Step<(), S> {
        if self.may_park { Err(Stop::Parked(key)) } else { Ok(()) }
    }

    /// Has the reads that are parked on an item run again, so that they see a new [note](Self::with_notes).
    pub fn wake(&mut self, key: Key) {
        self.woken.push(key);
    }

    /// The client whose operation is running.
    pub fn caller(&self) -> ClientId {
        self.caller
    }

    /// Sets an item, or removes it.
    pub fn store_item(&mut self, key: Key, value: Option<Bytes>) {
        if self.batch().items.insert(key.clone(), value.clone()).is_none() && self.id.is_directory() {
            self.overwritten.note_item(self.cache, &key);
        }
        self.cache.write_item(key, value);
    }

    /// Decodes an item's value. A value that does not decode is an error: to take it for absent could run a write
    /// twice, or abort a committed transaction.
    pub fn decode<T: wire::Encoded>(&self, key: &Key, value: &[u8]) -> Result<T, S::Error> {
        wire::decode(value).map_err(|_| self.damaged(key))
    }

    /// Logs that an item makes no sense, and returns the error for the caller.
    pub fn damaged(&self, key: &Key) -> S::Error {
        tracing::error!(inode = %self.id, key = %key.0.escape_ascii(), "a stored item cannot be decoded");
        LogError::Damaged(self.id).into()
    }

    /// Stops the operation unless all these ranges of bytes are in the cache.
    pub fn need(&mut self, parts: impl IntoIterator<Item = Range<u64>>) -> Step<(), S> {
        let wanted_before = self.wants.len();
        for part in parts {
            self.wants.extend(self.cache.gaps(stripes_of(part)).into_iter().map(Want::Fragments));
        }
        if self.wants.len() == wanted_before { Ok(()) } else { Err(Stop::Missing) }
    }

    /// These bytes of the object's data. Holes read as zeros.
    pub fn read(&mut self, bytes: Range<u64>) -> Step<Bytes, S> {
        self.need([bytes.clone()])?;
        Ok(self.cache.read(bytes))
    }

    /// How many of `stripes` are not holes. Only sparse data needs a fetch to tell.
    pub fn count_allocated(&mut self, stripes: Range<u64>) -> Step<u64, S> {
        self.cache.count_allocated(&stripes).or_else(|unknown| self.miss(Want::Extents(unknown)))
    }

    /// Looks for the first stripe from `from` on that `is_allocated`, or else that is a hole. Gives how far the cache
    /// has taken the search, and whether that is the stripe. It fetches only if it would get nowhere.
    pub fn find_stripe(&mut self, from: u64, is_allocated: bool) -> Step<(u64, bool), S> {
        match self.cache.find_stripe(from, is_allocated) {
            Ok(found) => Ok((found, true)),
            Err(unknown) if unknown > from => Ok((unknown, false)),
            Err(unknown) => self.miss(Want::Extents(unknown)),
        }
    }

    /// Writes `data` at `start`. The operation must first [`need`](Self::need) the [`ragged_ends`] of those bytes.
    pub fn overwrite(&mut self, start: u64, data: Bytes) {
        let [before, after] = ragged_ends(start..start + data.len() as u64);
        let whole: Bytes = if before.is_empty() && after.is_empty() {
            data
        } else {
            [self.cache.read(before), data, self.cache.read(after)].concat().into()
        };
        let (first, count) = (start / STRIPE as u64, whole.len() / STRIPE);
        self.batch().runs.insert(first, whole.clone());
        self.overwritten.note(self.cache, first..first + count as u64);
        self.cache.write_stripes(first, whole);
        self.cache.set_allocated(first..first + count as u64, true);
    }

    /// Makes `stripes` a hole.
    pub fn punch(&mut self, stripes: Range<u64>) {
        if !stripes.is_empty() {
            self.batch().punch(stripes.clone());
            self.overwritten.note(self.cache, stripes.clone());
            self.cache.punch(stripes.clone());
            self.cache.set_allocated(stripes, false);
        }
    }

    pub(crate) fn take_changed(&mut self) -> bool {
        std::mem::take(&mut self.changed)
    }

    pub(crate) fn committed(&self) -> u64 {
        self.committed
    }

    pub(crate) fn add_receipt(&mut self, write: OpId) {
        self.batch().receipts.push(write);
    }

    /// Has the stores keep marks and debts of the other sets on which the running operation rests, if it has changed anything.
    pub fn depend_on(&mut self, dependencies: &Dependencies, debts: &Debts) {
        if self.changed {
            self.batch().depend_on(dependencies);
            self.batch().debts.extend(debts);
        }
    }

    pub(crate) fn count_debts(&self) -> usize {
        self.batch.as_ref().map_or(0, |batch| batch.debts.len())
    }

    /// Fails while the object's set cannot tell whether it has gone back in time, or if it `could_not` when the call was sent.
    pub fn check_admitted(&self, could_not: bool) -> Result<(), S::Error> {
        let set = self.id.set();
        if could_not || self.sessions.is_unadmitted(set) {
            Err(LogError::Unadmitted(set).into())
        } else {
            Ok(())
        }
    }

    pub(crate) fn is_deleted(&self) -> bool {
        self.cache.metadata.life == Life::Gone
    }

    /// An item's value if the cache has it. Nothing is fetched.
    pub(crate) fn cached_item(&self, key: &Key) -> Option<&Bytes> {
        self.cache.item(key).flatten()
    }

    /// The reply cache may have been pruned of what the log entries up to this `seq` wrote.
    pub fn low_water_mark(&self) -> u64 {
        self.cache.metadata.low_water_mark
    }

    pub(crate) fn raise_low_water_mark(&mut self, seq: u64) {
        assert!(seq <= self.committed, "no client could name a committed entry above the low-water mark");
        self.cache.metadata.low_water_mark = self.low_water_mark().max(seq);
    }

    fn miss<T>(&mut self, want: Want) -> Step<T, S> {
        self.wants.push(want);
        Err(Stop::Missing)
    }

    fn batch(&mut self) -> &mut Batch {
        self.changed = true;
        self.batch.get_or_insert_default()
    }
}

/// What a read may see of an object at once: all that no log entry in flight changes, or the parts under a read lease.
pub struct CommittedView<'a, S> {
    pub(crate) id: InodeId,
    pub(crate) latest: &'a S,
    pub(crate) committed: u64,
    pub(crate) state: KnownState<'a>,
    pub(crate) item: &'a dyn Fn(&Key) -> Option<Option<&'a Bytes>>,
    pub(crate) earlier_item: &'a dyn Fn(&Key) -> Option<Option<Bytes>>,
    pub(crate) data: &'a dyn Fn(Range<u64>) -> Option<Bytes>,
}

/// Which committed state a read may be ordered at.
pub(crate) enum KnownState<'a> {
    Latest,
    /// The one from before the log entries in flight, which may still fail.
    Before(&'a Metadata),
    /// Only the stable part of the latest state is current.
    StablePart,
    None,
}

impl<'a, S: StateMachine> CommittedView<'a, S> {
    pub(crate) fn of_leased_parts(
        id: InodeId,
        state: &'a S,
        item: &'a dyn Fn(&Key) -> Option<Option<&'a Bytes>>,
    ) -> Self {
        let (latest, state) = (state, KnownState::StablePart);
        Self { id, latest, committed: u64::MAX, state, item, earlier_item: &|_| None, data: &|_| None }
    }

    /// The object's id.
    pub fn id(&self) -> InodeId {
        self.id
    }

    /// The `seq` of the newest log entry that is known to be committed.
    pub fn committed(&self) -> u64 {
        self.committed
    }

    /// The latest state that this client knows. The caller must know that the part which it uses is committed and
    /// current.
    pub fn latest(&self) -> &S {
        self.latest
    }

    /// Whether the items are leased one by one. Each is then current, whatever the state shows of unfinished work on it.
    pub fn has_leased_items(&self) -> bool {
        matches!(self.state, KnownState::StablePart)
    }

    /// A committed state that a read may be ordered at, if there is one.
    pub fn state(&self) -> Option<Cow<'_, S>> {
        match self.state {
            KnownState::Latest => Some(Cow::Borrowed(self.latest)),
            KnownState::Before(metadata) => Some(Cow::Owned(S::load(self.id, metadata))),
            KnownState::StablePart | KnownState::None => None,
        }
    }

    /// Like [`state`](Self::state), but never one from before log entries that are in flight.
    pub fn settled_state(&self) -> Option<&S> {
        matches!(self.state, KnownState::Latest).then_some(self.latest)
    }

    /// Like [`state`](Self::state), but all except the [stable part](sixfold_protocol::read_lease::Part) may be old.
    pub fn stable_part(&self) -> Option<Cow<'_, S>> {
        if let KnownState::StablePart = self.state { Some(Cow::Borrowed(self.latest)) } else { self.state() }
    }

    /// The state from before the log entries in flight, if there are any and a read may be ordered there.
    pub fn earlier_state(&self) -> Option<S> {
        if let KnownState::Before(metadata) = self.state { Some(S::load(self.id, metadata)) } else { None }
    }

    /// These bytes of the data that goes with [`state`](Self::state), if they are at hand.
    pub fn data(&self, bytes: Range<u64>) -> Option<Bytes> {
        (self.data)(bytes)
    }

    /// An item of that state, if it is a directory's, and the entries in flight change it.
    pub fn earlier_item(&self, key: &Key) -> Option<Option<Bytes>> {
        (self.earlier_item)(key)
    }

    /// An item's value or its absence, if that is known, committed and current.
    pub fn item(&self, key: &Key) -> Option<Option<&Bytes>> {
        (self.item)(key)
    }
}

/// The old bytes that share a stripe with each end of a write.
pub fn ragged_ends(bytes: Range<u64>) -> [Range<u64>; 2] {
    let stripe = STRIPE as u64;
    [bytes.start - bytes.start % stripe..bytes.start, bytes.end..bytes.end.next_multiple_of(stripe)]
}

/// Lets a state machine's tests run operations on an object that has no servers.
#[doc(hidden)]
pub fn with_detached_object<S: StateMachine, T>(
    state: &S,
    wall: WallTime,
    work: impl FnOnce(&mut Object<S>) -> T,
) -> T {
    let sessions = Sessions::new(crate::Config::new(Default::default(), 1, Default::default()));
    let cache = &mut Cache::new(InodeId::ROOT, Version::ZERO, state.to_metadata());
    work(&mut Object::new(InodeId::ROOT, (Instant(0), wall), &sessions, 0, cache))
}
