//! Reading from the servers what the cache lacks.
//!
//! A fetch names one version, so it needs no grant, and any server that has that version may answer. The fewest servers
//! that will do are asked first, and the others if those fail or are slow. What arrives only fills gaps in the cache, so
//! it cannot undo a write that ran while the fetch was under way.
//!
//! A fetch of fragments waits until the servers have credit for it, and then asks its four servers together.

use std::collections::BTreeSet;
use std::ops::Range;

use bytes::Bytes;
use rangemap::RangeSet;
use sixfold_protocol::entry::{Extent, FragmentRange};
use sixfold_protocol::message::{self, BulkFetch, InodeRequest, Needed, Request, Want};
use sixfold_protocol::runs::stripes_of;
use sixfold_protocol::timing::HEDGE_AFTER;
use sixfold_protocol::{
    DATA_FRAGMENTS, FILE_BYTES_MAX, FRAGMENT, InodeId, Instant, SET_SIZE, STRIPE, Version, code,
};

use super::grants::Grants;
use super::lock::{Failed, Lock};
use super::pipeline::Pipeline;
use crate::cache::Cache;
use crate::context::Context;
use crate::session::Class;
use crate::slow::Wait;
use crate::{COPY_BYTES, Data, StateMachine};

const FETCH_STRIPES: u64 = 256;
/// With this many of an inode's fetches under way, no further want is looked at. Every batch repeats the wants of all
/// waiting calls, so none is lost, and the work for each must not grow with their number.
const UNDER_WAY_MAX: usize = 128;
/// How far ahead of a sequential reader the cache is filled, at most.
const READ_AHEAD_MAX: u64 = 8 << 20;

/// A cache that has outgrown its limit makes room for this fraction of that.
const SHED_DIVISOR: usize = 8;

const SMALL_BYTES: u64 = COPY_BYTES as u64;

pub(crate) struct Fetches {
    inode: InodeId,
    under_way: Vec<Fetch>,
    /// The bytes that have been read in sequence up to now.
    streak: Range<u64>,
    /// By [`Class`], whether the inode is in the queue for credit.
    awaits_turn: [bool; 2],
}

/// The version to fetch, and what is known of the servers that have it.
#[derive(Clone, Copy)]
pub(super) struct Source<'a> {
    at: Version,
    grants: Option<&'a Grants>,
    /// No log entry is in flight. Otherwise a fetch on the bulk connection could overtake the entry that it reads.
    is_settled: bool,
}

impl<'a> Source<'a> {
    pub(super) fn of<S: StateMachine>(lock: &'a Lock, pipeline: &Pipeline<S>, cache: &Cache<S>) -> Self {
        Self { at: cache.version, grants: lock.grants(), is_settled: pipeline.is_empty() }
    }
}

/// The calls that have yet to run on a cache.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Awaits {
    Nothing,
    Reads,
    Write,
}

struct Fetch {
    serial: u64,
    at: Version,
    want: Want,
    is_bulk: bool,
    /// Absent while the fetch waits for credit.
    sent_at: Option<Instant>,
    /// The other servers are not asked before then, merely because the first ones are slow.
    hedge_at: Option<Instant>,
    asked: [Asked; SET_SIZE],
    decoded: Option<Decoded>,
}

/// The fragments that a fetch has brought, by index. They are decoded while the engine is free for other threads.
pub(crate) struct Undecoded {
    stripes: Range<u64>,
    given: [Option<FragmentRange>; SET_SIZE],
}

/// Whole stripes, and their extents.
pub(crate) struct Decoded {
    stripes: Range<u64>,
    bytes: Bytes,
    extents: Vec<Extent>,
}

#[derive(Default)]
enum Asked {
    #[default]
    Not,
    InSession(Option<u64>),
    Gave(message::Data),
    InVain,
}

impl Fetches {
    pub(super) fn new(inode: InodeId) -> Self {
        Self { inode, under_way: Vec::new(), streak: 0..0, awaits_turn: [false; 2] }
    }

    /// Starts to fetch whatever part of `want` is not on its way already.
    pub(super) fn fetch(&mut self, cx: &mut Context, source: Source, want: Want) {
        if self.under_way.len() >= UNDER_WAY_MAX {
            return;
        }
        let Want::Fragments(stripes) = want else {
            if self.under_way.iter().all(|fetch| fetch.want != want) {
                self.start(cx, source, want);
            }
            return;
        };
        let coming = self.under_way.iter().filter_map(|fetch| match &fetch.want {
            Want::Fragments(other) if other.start < stripes.end && stripes.start < other.end => {
                Some(other.clone())
            }
            _ => None,
        });
        for gap in coming.collect::<RangeSet<u64>>().gaps(&stripes) {
            for start in gap.clone().step_by(FETCH_STRIPES as usize) {
                let want = Want::Fragments(start..gap.end.min(start + FETCH_STRIPES));
                self.start(cx, source, want);
            }
        }
    }

    /// Whether a read under a lease should come straight from the servers, instead of passing the home.
    pub(super) fn is_stream<S: StateMachine>(&self, cache: &Cache<S>, data: &Data) -> bool {
        let (Data::Read(bytes), length) = (data, cache.metadata.length) else { return false };
        is_bulk(bytes, length) || length > SMALL_BYTES && bytes.start == self.streak.end
    }

    /// Keeps ahead of a sequential reader by eight times as much as it has read, unless the lock is about to go.
    pub(super) fn read_ahead<S: StateMachine>(
        &mut self,
        cx: &mut Context,
        source: Source,
        cache: &Cache<S>,
        data: &Data,
    ) {
        let Data::Read(bytes) = data else { return };
        let streak = &mut self.streak;
        // A read that has to wait comes here twice.
        let goes_on = streak.end == bytes.start || (streak.end == bytes.end && streak.start <= bytes.start);
        *streak = if goes_on { streak.start } else { bytes.start }..bytes.end;
        if (streak.start < bytes.start || bytes.start == 0) && !source.grants.is_some_and(Grants::is_recalled)
        {
            let reach = reach_of(streak);
            // The end is rounded down to a whole step, so that small reads do not make small fetches.
            let step = (reach / 2).next_power_of_two().min(FETCH_STRIPES * STRIPE as u64);
            let end = (bytes.end.saturating_add(reach) / step * step).min(cache.metadata.length);
            for gap in cache.gaps(stripes_of(bytes.end..end)) {
                self.fetch(cx, source, Want::Fragments(gap));
            }
        }
    }

    fn start(&mut self, cx: &mut Context, source: Source, want: Want) {
        cx.stats.fetches += 1;
        let class = want.credit().map(Class::of);
        let mut fetch = Fetch {
            serial: cx.ids.serial(),
            at: source.at,
            want,
            is_bulk: false,
            sent_at: None,
            hedge_at: None,
            asked: Default::default(),
            decoded: None,
        };
        match class.filter(|&class| !cx.sessions.may_fetch(self.inode.set(), class)) {
            Some(class) => self.await_turn(cx, class),
            None => fetch.send(cx, self.inode, source),
        }
        self.under_way.push(fetch);
    }

    fn await_turn(&mut self, cx: &mut Context, class: Class) {
        if !std::mem::replace(&mut self.awaits_turn[class as usize], true) {
            cx.sessions.await_turn(self.inode, class);
        }
    }

    /// Sends the oldest fetch of a class that waits for credit. The next waits until the other inodes have had a turn.
    pub(super) fn take_turn(&mut self, cx: &mut Context, source: Source, class: Class) {
        self.awaits_turn[class as usize] = false;
        let mut waiting = self.under_way.iter_mut().filter(|it| it.sent_at.is_none() && it.is_of(class));
        if let Some(fetch) = waiting.next() {
            fetch.send(cx, self.inode, source);
        }
        if waiting.next().is_some() {
            self.await_turn(cx, class);
        }
    }

    pub(super) fn handle_data(
        &mut self,
        serial: u64,
        slot: usize,
        data: Option<message::Data>,
        now: Instant,
    ) {
        if let Some(fetch) = self.find(serial) {
            fetch.asked[slot] = data.map_or(Asked::InVain, Asked::Gave);
            fetch.note_answer(now);
        }
    }

    /// A fetch's fragments, if they may be enough and have yet to be decoded.
    pub(crate) fn undecoded(&mut self, serial: u64) -> Option<Undecoded> {
        let slots = self.inode.slots();
        let Fetch { want: Want::Fragments(stripes), asked, decoded: None, .. } = self.find(serial)? else {
            return None;
        };
        let given = slots.map(|slot| match &asked[slot] {
            Asked::Gave(message::Data::Fragments(fragments)) => Some(fragments),
            _ => None,
        });
        (given.iter().flatten().count() >= DATA_FRAGMENTS)
            .then(|| Undecoded { stripes: stripes.clone(), given: given.map(Option::<&_>::cloned) })
    }

    pub(crate) fn handle_decoded(&mut self, serial: u64, decoded: Decoded) {
        if let Some(fetch) = self.find(serial) {
            fetch.decoded = Some(decoded);
        }
    }

    fn find(&mut self, serial: u64) -> Option<&mut Fetch> {
        self.under_way.iter_mut().find(|fetch| fetch.serial == serial)
    }

    /// Puts what has arrived into the cache, and asks more servers for what has not.
    ///
    /// It fails if too few servers can give the cache's version although the log `is_settled`. A fetch that has only
    /// been overtaken by this client's own entries is dropped, and its call asks again.
    ///
    /// Nor does it wait for a slow server because the others have moved on. A client that `has_lock` asks again for the
    /// present version. One that reads under a lease knows no later version, and fails.
    pub(super) fn collect<S: StateMachine>(
        &mut self,
        cx: &mut Context,
        cache: &mut Cache<S>,
        is_settled: bool,
        has_lock: bool,
    ) -> Result<(), Failed> {
        for mut fetch in std::mem::take(&mut self.under_way) {
            if fetch.fill(cache) {
                continue;
            }
            let Some(sent_at) = fetch.sent_at else {
                self.under_way.push(fetch);
                continue;
            };
            let is_slow = fetch.hedge_at.is_some_and(|at| cx.now >= at)
                && cx.is_overdue(HEDGE_AFTER, self.inode, sent_at);
            if is_slow && fetch.is_left_to_the_slow() {
                match has_lock {
                    true if fetch.at != cache.version => fetch.start_again(cx, cache.version),
                    true => {}
                    false => return Err(Failed),
                }
            }
            if is_slow || !fetch.awaits(cx, self.inode) {
                for slot in 0..SET_SIZE {
                    if matches!(fetch.asked[slot], Asked::Not) {
                        fetch.ask(cx, self.inode, slot);
                    }
                }
            }
            if fetch.awaits(cx, self.inode) || fetch.awaits_credit(cx, self.inode) {
                self.under_way.push(fetch);
            } else if fetch.at == cache.version && is_settled {
                return Err(Failed);
            }
        }
        Ok(())
    }

    /// Trims a cache that has outgrown `limit`, but keeps what a reader that is not idle will want next.
    ///
    /// A truncation or a hole takes many fetches to count the stripes that it frees. So while the cache `awaits` a write,
    /// what those have brought is kept, or the readers' data would push it out again and again.
    pub(super) fn shed<S: StateMachine>(
        &mut self,
        cache: &mut Cache<S>,
        limit: usize,
        is_idle: bool,
        awaits: Awaits,
    ) {
        if is_idle {
            self.streak = FILE_BYTES_MAX..FILE_BYTES_MAX;
        }
        // A waiting call may need the results of several fetches at once.
        let for_calls = 2 * READ_AHEAD_MAX as usize;
        let allowance = match awaits {
            Awaits::Nothing => 0,
            Awaits::Reads => for_calls,
            Awaits::Write => for_calls + cache.allocation_bytes(),
        };
        if cache.bytes() > limit + allowance {
            let ahead = stripes_of(self.streak.end..self.streak.end.saturating_add(reach_of(&self.streak)));
            cache.forget_runs(cache.bytes() - limit + limit / SHED_DIVISOR, &ahead);
            if is_idle || cache.bytes() > limit {
                cache.shed(ahead, awaits == Awaits::Write);
            }
            // A fetch of an older version would now fill gaps that this client's own writes used to cover.
            self.under_way.retain(|fetch| fetch.at == cache.version);
        }
    }

    pub(super) fn cancel(&mut self) {
        self.under_way.clear();
    }

    pub(super) fn is_empty(&self) -> bool {
        self.under_way.is_empty()
    }

    pub(super) fn wait(&self) -> Option<Wait> {
        let oldest = self.under_way.first()?;
        if oldest.sent_at.is_none() {
            return Some(Wait::Local("waiting for credit"));
        }
        Some(Wait::on("fetching from", self.inode, |slot| matches!(oldest.asked[slot], Asked::InSession(_))))
    }
}

impl Fetch {
    fn is_of(&self, class: Class) -> bool {
        self.want.credit().map(Class::of) == Some(class)
    }

    /// Asks the fewest servers that will do. After a wait for credit, they may have only a later version than before.
    fn send(&mut self, cx: &mut Context, inode: InodeId, source: Source) {
        (self.at, self.sent_at) = (source.at, Some(cx.now));
        self.is_bulk = self.is_of(Class::Stream) && source.is_settled;
        self.hedge_at = (!self.is_of(Class::Stream)).then_some(cx.now);
        let (mut slots, class) = (inode.slots(), self.want.credit().map(Class::of));
        if class.is_none() {
            // Any server will do, so a home asks its own and other clients spread out. Fragments come from the four that
            // need no decoding.
            slots.rotate_left((cx.config.id.0 % SET_SIZE as u64) as usize);
            slots.sort_by_key(|&slot| cx.config.host != Some(inode.set().server(slot)));
        }
        slots.sort_by_key(|&slot| {
            let session = cx.session(inode, slot);
            let is_behind = source.grants.is_some_and(|grants| !grants.is_in_sync(slot));
            let is_full = class.is_some_and(|class| !session.credit().has_room(class));
            (!session.is_answering(), is_behind, is_full, cx.lags(inode, slot))
        });
        let servers = if class.is_none() { 1 } else { DATA_FRAGMENTS };
        slots[..servers].iter().for_each(|&slot| self.ask(cx, inode, slot));
    }

    /// Whether enough servers have answered, but some of those no longer had the version.
    fn is_left_to_the_slow(&self) -> bool {
        let needed = if self.want.credit().is_some() { DATA_FRAGMENTS } else { 1 };
        self.count_answers() >= needed && self.asked.iter().any(|asked| matches!(asked, Asked::InVain))
    }

    /// Forgets who has been asked, so that all can be asked together for the version `at`. That happens on their sessions,
    /// where no later log entry can overtake the fetch. Each try gets twice as long, in case a slow server is needed.
    fn start_again(&mut self, cx: &mut Context, at: Version) {
        self.hedge_at = self.sent_at.replace(cx.now).map(|sent_at| cx.now + (cx.now - sent_at) * 2);
        (self.serial, self.at, self.is_bulk, self.asked) = (cx.ids.serial(), at, false, Default::default());
    }

    fn count_answers(&self) -> usize {
        self.asked.iter().filter(|asked| matches!(asked, Asked::Gave(_) | Asked::InVain)).count()
    }

    /// Does nothing if the session has no credit left.
    fn ask(&mut self, cx: &mut Context, inode: InodeId, slot: usize) {
        let (serial, at, server) = (self.serial, self.at, inode.set().server(slot));
        if self.want.credit().is_some_and(|bytes| !cx.sessions.spend_credit(server, serial, bytes)) {
            return;
        }
        self.asked[slot] = Asked::InSession(cx.session(inode, slot).serial());
        let request = match self.want.clone() {
            Want::Fragments(stripes) if self.is_bulk => {
                Request::BulkFetch(BulkFetch { client: cx.config.id, inode, serial, at, stripes })
            }
            want => Request::Inode(inode, InodeRequest::Fetch { serial, at, want }),
        };
        cx.sessions.send(server, request);
    }

    /// If all of a stream's servers are slow, the client's own link is full, and more requests would only fill it
    /// further. So the two spare servers are asked only once two others have answered, in half the time so far.
    fn note_answer(&mut self, now: Instant) {
        if self.count_answers() == DATA_FRAGMENTS - (SET_SIZE - DATA_FRAGMENTS) {
            self.hedge_at = self.hedge_at.or(self.sent_at.map(|sent_at| now + (now - sent_at)));
        }
    }

    fn awaits(&self, cx: &Context, inode: InodeId) -> bool {
        (0..SET_SIZE).any(|slot| matches!(self.asked[slot], Asked::InSession(session) if cx.may_answer(inode, slot, session)))
    }

    fn awaits_credit(&self, cx: &Context, inode: InodeId) -> bool {
        (0..SET_SIZE)
            .any(|slot| matches!(self.asked[slot], Asked::Not) && cx.session(inode, slot).is_answering())
    }

    /// Fills the cache if enough has arrived, and returns whether it has.
    fn fill<S: StateMachine>(&mut self, cache: &mut Cache<S>) -> bool {
        match &self.want {
            Want::Fragments(_) => self.decoded.take().map(|decoded| decoded.fill(cache)).is_some(),
            Want::Items(keys) => self.asked.iter_mut().any(|asked| {
                let Asked::Gave(message::Data::Items(page)) = asked else { return false };
                cache.fill_items(keys.start.clone(), std::mem::take(page));
                true
            }),
            Want::Extents(from) => self.asked.iter().any(|asked| {
                let Asked::Gave(message::Data::Extents(extents, end)) = asked else { return false };
                cache.fill_allocation(*from..*end, extents);
                from < end
            }),
        }
    }
}

/// How far to read ahead of a reader that has read `streak` in sequence.
fn reach_of(streak: &Range<u64>) -> u64 {
    streak.end.saturating_sub(streak.start).saturating_mul(8).min(READ_AHEAD_MAX)
}

/// Whether a read of an object that is `length` long is large, or likely to be the first of many.
pub(super) fn is_bulk(bytes: &Range<u64>, length: u64) -> bool {
    length > SMALL_BYTES
        && (bytes.start == 0 || bytes.end.min(length).saturating_sub(bytes.start) > SMALL_BYTES)
}

/// The stripes that an operation will need, if they are few enough to come with the grants and so spare it a fetch.
pub(super) fn needed(data: &Data) -> Option<Needed> {
    let stripes = match data {
        Data::None => return None,
        Data::Append => return Some(Needed::Tail),
        Data::ReadSoon => 0..Needed::STRIPES_MAX,
        Data::Read(bytes) | Data::Write(bytes) => stripes_of(bytes.clone()),
    };
    (stripes.end - stripes.start <= Needed::STRIPES_MAX).then_some(Needed::Stripes(stripes))
}

/// The fragments that came with grants: for each, the server's slot, its version, and the stripes.
#[derive(Default)]
pub(super) struct Offers(Vec<(usize, Version, Range<u64>, FragmentRange)>);

impl Offers {
    pub(super) fn add(&mut self, slot: usize, at: Version, offer: Option<(Range<u64>, FragmentRange)>) {
        self.0.extend(offer.map(|(stripes, fragments)| (slot, at, stripes, fragments)));
    }

    /// Decodes the offers that are of the cache's version.
    pub(super) fn fill<S: StateMachine>(mut self, inode: InodeId, cache: &mut Cache<S>) {
        self.0.retain(|(_, at, ..)| *at == cache.version);
        if let Some((_, _, stripes, _)) = self.0.first().filter(|(_, _, stripes, _)| !stripes.is_empty()) {
            let of_slot = |slot| self.0.iter().find(|(from, _, range, _)| *from == slot && range == stripes);
            let given = inode.slots().map(|slot| of_slot(slot).map(|(.., fragments)| fragments));
            decode(given, stripes).into_iter().for_each(|decoded| decoded.fill(cache));
        }
    }
}

impl Undecoded {
    /// Gives nothing if too few of the fragments belong together.
    pub(crate) fn decode(self) -> Option<Decoded> {
        decode(self.given.each_ref().map(Option::as_ref), &self.stripes)
    }
}

impl Decoded {
    pub(crate) fn fill<S: StateMachine>(self, cache: &mut Cache<S>) {
        cache.fill_stripes(self.stripes.start, self.bytes);
        cache.fill_allocation(self.stripes, &self.extents);
    }
}

/// Fragments are decoded together only if they are of the same version of their stripe.
pub(crate) fn decode(given: [Option<&FragmentRange>; SET_SIZE], stripes: &Range<u64>) -> Option<Decoded> {
    let first = given.iter().flatten().next().filter(|_| given.iter().flatten().count() >= DATA_FRAGMENTS)?;
    let mut bytes = Vec::with_capacity((stripes.end - stripes.start) as usize * STRIPE);
    for piece in even_pieces(stripes, given.into_iter().flatten()) {
        let count = (piece.end - piece.start) as usize;
        let version = first.version(piece.start);
        let agreeing = given.map(|range| range.filter(|range| range.version(piece.start) == version));
        if version.is_some() {
            let runs = agreeing.map(|range| Some(range?.fragments.within(piece.clone()).next()?.1));
            for at in (0..count * FRAGMENT).step_by(FRAGMENT) {
                let fragments = runs.each_ref().map(|run| run.as_ref()?.get(at..at + FRAGMENT));
                code::decode(fragments, &mut bytes).then_some(())?;
            }
        } else {
            // It takes four servers to vouch for a hole, too.
            agreeing.iter().flatten().nth(DATA_FRAGMENTS - 1)?;
            bytes.resize(bytes.len() + count * STRIPE, 0);
        }
    }
    assert_eq!(bytes.len() as u64, (stripes.end - stripes.start) * STRIPE as u64, "stripes decode whole");
    Some(Decoded { stripes: stripes.clone(), bytes: bytes.into(), extents: first.extents.clone() })
}

/// Cuts `stripes` wherever an extent or a run of fragments begins or ends at any of the servers.
fn even_pieces<'a>(stripes: &Range<u64>, given: impl Iterator<Item = &'a FragmentRange>) -> Vec<Range<u64>> {
    let spans = given.flat_map(|range| {
        range.extents.iter().map(|extent| extent.stripes.clone()).chain(range.fragments.spans())
    });
    let inner = spans.flat_map(|span| [span.start, span.end]).filter(|edge| stripes.contains(edge));
    let edges: BTreeSet<u64> = inner.chain([stripes.start, stripes.end]).collect();
    edges.iter().zip(edges.iter().skip(1)).map(|(&start, &end)| start..end).collect()
}
