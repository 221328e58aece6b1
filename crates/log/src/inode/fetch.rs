//! Reading what the cache lacks from the servers.
//!
//! A fetch names one version, so it needs no grant and any server that has that version may answer.
//! The fewest servers that will do are asked first, and all the others if those let us down.

use std::collections::BTreeSet;
use std::ops::Range;

use bytes::Bytes;
use rangemap::RangeSet;
use sixfold_protocol::entry::{Extent, FragmentRange};
use sixfold_protocol::message::{Data, InodeRequest, Needed, Want};
use sixfold_protocol::runs::stripes_of;
use sixfold_protocol::{
    DATA_FRAGMENTS, FILE_BYTES_MAX, FRAGMENT, InodeId, Instant, SET_SIZE, STRIPE, Version, code,
};

use super::{Context, Inode};
use crate::Locking;
use crate::StateMachine;
use crate::Timeout;

/// How long the first servers asked may take before the others are asked too.
const HEDGE_AFTER: Timeout = Timeout::new(50, 2);
const FETCH_STRIPES: u64 = 256;
/// How far ahead of a sequential reader the cache is filled, at most.
const READ_AHEAD_MAX: u64 = 8 << 20;

#[derive(Default)]
pub(super) struct Fetches {
    under_way: Vec<Fetch>,
    /// The bytes that have been read in sequence up to now.
    streak: Range<u64>,
}

struct Fetch {
    serial: u64,
    at: Version,
    want: Want,
    sent_at: Instant,
    asked: [Asked; SET_SIZE],
}

#[derive(Default)]
enum Asked {
    #[default]
    Not,
    InSession(Option<u64>),
    Gave(Data),
    InVain,
}

/// Fragments that came with a grant.
pub(super) struct Offer {
    pub(super) slot: usize,
    pub(super) at: Version,
    pub(super) stripes: Range<u64>,
    pub(super) fragment_range: FragmentRange,
}

impl Fetches {
    pub(super) fn is_empty(&self) -> bool {
        self.under_way.is_empty()
    }

    pub(super) fn cancel(&mut self) {
        self.under_way.clear();
    }

    pub(super) fn handle_data(&mut self, serial: u64, slot: usize, data: Option<Data>) {
        if let Some(fetch) = self.under_way.iter_mut().find(|fetch| fetch.serial == serial) {
            fetch.asked[slot] = data.map_or(Asked::InVain, Asked::Gave);
        }
    }
}

impl Fetch {
    fn ask(&mut self, cx: &mut Context, inode: InodeId, slot: usize) {
        self.asked[slot] = Asked::InSession(cx.sessions[inode.set().server(slot)].serial());
        let request = InodeRequest::Fetch { serial: self.serial, at: self.at, want: self.want.clone() };
        cx.sessions.send_about(inode, slot, request);
    }

    fn awaits(&self, cx: &Context, inode: InodeId) -> bool {
        inode.set().servers().zip(&self.asked).any(|(server, asked)| {
            let server = &cx.sessions[server];
            matches!(asked, Asked::InSession(session) if *session == server.serial()) && server.is_answering()
        })
    }
}

/// Whole stripes, and their extents, from the fragment ranges that each slot has given, if those are enough.
fn decode<'a>(
    inode: InodeId,
    stripes: &Range<u64>,
    of_slot: impl Fn(usize) -> Option<&'a FragmentRange>,
) -> Option<(Bytes, &'a [Extent])> {
    let fragment_ranges = inode.slots().map(of_slot);
    let first = fragment_ranges
        .iter()
        .flatten()
        .next()
        .filter(|_| fragment_ranges.iter().flatten().count() >= DATA_FRAGMENTS)?;
    let mut bytes = Vec::with_capacity((stripes.end - stripes.start) as usize * STRIPE);
    for piece in even_pieces(stripes, fragment_ranges.into_iter().flatten()) {
        let count = (piece.end - piece.start) as usize;
        // They all read one version of the inode, so they must agree on the piece's.
        let version = first.version(piece.start);
        let agreeing = fragment_ranges.map(|fragment_range| {
            fragment_range.filter(|fragment_range| fragment_range.version(piece.start) == version)
        });
        if version.is_some() {
            let runs = agreeing
                .map(|fragment_range| Some(fragment_range?.fragments.within(piece.clone()).next()?.1));
            for at in (0..count * FRAGMENT).step_by(FRAGMENT) {
                let fragments = runs.each_ref().map(|run| run.as_ref()?.get(at..at + FRAGMENT));
                code::decode(fragments, &mut bytes).then_some(())?;
            }
        } else {
            agreeing.iter().flatten().nth(DATA_FRAGMENTS - 1)?;
            bytes.resize(bytes.len() + count * STRIPE, 0);
        }
    }
    Some((bytes.into(), &first.extents))
}

/// Cuts `stripes` wherever an extent or a run of fragments begins or ends in any of the fragment ranges.
fn even_pieces<'a>(
    stripes: &Range<u64>,
    fragment_ranges: impl Iterator<Item = &'a FragmentRange>,
) -> Vec<Range<u64>> {
    let spans = fragment_ranges.flat_map(|fragment_range| {
        fragment_range
            .extents
            .iter()
            .map(|extent| extent.stripes.clone())
            .chain(fragment_range.fragments.spans())
    });
    let inner = spans.flat_map(|span| [span.start, span.end]).filter(|edge| stripes.contains(edge));
    let edges: BTreeSet<u64> = inner.chain([stripes.start, stripes.end]).collect();
    edges.iter().zip(edges.iter().skip(1)).map(|(&start, &end)| start..end).collect()
}

impl<S: StateMachine> Inode<S> {
    /// Starts to fetch whatever part of `want` is not on its way already.
    pub(super) fn fetch(&mut self, cx: &mut Context, want: Want) {
        let under_way = || self.fetches.under_way.iter().map(|fetch| &fetch.want);
        let Want::Fragments(stripes) = want else {
            if under_way().all(|other| *other != want) {
                self.start_fetch(cx, want, 1);
            }
            return;
        };
        let coming = under_way().filter_map(|want| {
            if let Want::Fragments(stripes) = want { Some(stripes.clone()) } else { None }
        });
        for gap in coming.collect::<RangeSet<u64>>().gaps(&stripes) {
            for start in gap.clone().step_by(FETCH_STRIPES as usize) {
                self.start_fetch(
                    cx,
                    Want::Fragments(start..gap.end.min(start + FETCH_STRIPES)),
                    DATA_FRAGMENTS,
                );
            }
        }
    }

    /// What the first call will need, if that is little enough to come with the grants.
    pub(super) fn first_needed(&self, cx: &Context) -> Option<Needed> {
        let bytes = match &self.queue.front().filter(|_| cx.config.locking != Locking::PerOp)?.properties.data
        {
            crate::Data::Append => return Some(Needed::Tail),
            crate::Data::Read(bytes) | crate::Data::Write(bytes) => bytes.clone(),
            crate::Data::None => return None,
        };
        let stripes = stripes_of(bytes);
        (stripes.end - stripes.start <= Needed::STRIPES_MAX).then_some(Needed::Stripes(stripes))
    }

    pub(super) fn take_offers(&mut self, mut offers: Vec<Offer>) {
        offers.retain(|offer| offer.at == self.cache.version);
        let Some(Offer { stripes, .. }) = offers.first() else { return };
        let offer = |slot| offers.iter().find(|offer| offer.slot == slot && offer.stripes == *stripes);
        if !stripes.is_empty()
            && let Some((bytes, extents)) =
                decode(self.id, stripes, |slot| Some(&offer(slot)?.fragment_range))
        {
            self.cache.fill_stripes(stripes.start, bytes);
            self.cache.fill_allocation(stripes.clone(), extents);
        }
    }

    /// Keeps ahead of a sequential reader by eight times as much as it has read.
    pub(super) fn read_ahead(&mut self, cx: &mut Context, data: &crate::Data) {
        let crate::Data::Read(bytes) = data else {
            return;
        };
        let streak = &mut self.fetches.streak;
        // A read that has to wait comes here twice.
        let goes_on = streak.end == bytes.start || (streak.end == bytes.end && streak.start <= bytes.start);
        *streak = if goes_on { streak.start } else { bytes.start }..bytes.end;
        let sequential = streak.start < bytes.start || bytes.start == 0;
        let keeps_lock =
            cx.config.locking != Locking::PerOp && self.term.as_ref().is_some_and(|term| !term.is_recalled());
        if sequential && keeps_lock {
            let reach = (streak.end.saturating_sub(streak.start).saturating_mul(8)).min(READ_AHEAD_MAX);
            // Whole steps only, so that small reads do not make small fetches.
            let step = (reach / 2).next_power_of_two().min(FETCH_STRIPES * STRIPE as u64);
            let end = (bytes.end.saturating_add(reach) / step * step).min(self.cache.metadata.length);
            for gap in self.cache.gaps(stripes_of(bytes.end..end)) {
                self.fetch(cx, Want::Fragments(gap));
            }
        }
    }

    /// Puts what has arrived into the cache, and asks more servers for what has not.
    pub(super) fn collect_fetches(&mut self, cx: &mut Context) {
        for mut fetch in std::mem::take(&mut self.fetches.under_way) {
            if self.fill_cache(&mut fetch) {
                continue;
            }
            if !fetch.awaits(cx, self.id) || cx.is_overdue(HEDGE_AFTER, self.id, fetch.sent_at) {
                for slot in 0..SET_SIZE {
                    if matches!(fetch.asked[slot], Asked::Not) {
                        fetch.ask(cx, self.id, slot);
                    }
                }
            }
            if fetch.awaits(cx, self.id) {
                self.fetches.under_way.push(fetch);
            } else if fetch.at == self.cache.version && self.pipeline.is_empty() {
                // Too few have this version, or their copies are damaged. Look at the inode afresh.
                return self.give_up_try(cx);
            }
        }
    }

    /// Empties the cache of an inode that has outgrown its share, but for what a reader will want next.
    pub(crate) fn shed(&mut self, limit: usize) {
        // Calls that wait may need several fetches to be there at once.
        let slack = if self.queue.is_empty() { 0 } else { 2 * READ_AHEAD_MAX as usize };
        if self.cache.bytes > limit + slack && self.deferred.is_none() {
            let next = self.fetches.streak.end;
            self.cache.shed(stripes_of(next..next.saturating_add(READ_AHEAD_MAX)));
            // Only the cache knew what has been written since those began.
            self.fetches.under_way.retain(|fetch| fetch.at == self.cache.version);
        }
    }

    /// Like `shed`, when no reader is expected back.
    pub(crate) fn shed_idle(&mut self, limit: usize) {
        self.fetches.streak = FILE_BYTES_MAX..FILE_BYTES_MAX;
        self.shed(limit);
    }

    fn start_fetch(&mut self, cx: &mut Context, want: Want, servers: usize) {
        let Some(term) = &self.term else { return };
        cx.stats.fetches += 1;
        let mut fetch = Fetch {
            serial: cx.ids.serial(),
            at: self.cache.version,
            want,
            sent_at: cx.now,
            asked: Default::default(),
        };
        let mut slots = self.id.slots();
        if servers == 1 {
            slots.rotate_left((cx.config.id.0 % SET_SIZE as u64) as usize);
        }
        slots.sort_by_key(|&slot| {
            (!cx.sessions[self.id.set().server(slot)].is_answering(), !term.is_in_step(slot))
        });
        slots[..servers].iter().for_each(|&slot| fetch.ask(cx, self.id, slot));
        self.fetches.under_way.push(fetch);
    }

    fn fill_cache(&mut self, fetch: &mut Fetch) -> bool {
        match &fetch.want {
            Want::Fragments(stripes) => {
                let fragment_range = |slot: usize| {
                    if let Asked::Gave(Data::Fragments(fragment_range)) = &fetch.asked[slot] {
                        Some(fragment_range)
                    } else {
                        None
                    }
                };
                decode(self.id, stripes, fragment_range)
                    .map(|(bytes, extents)| {
                        self.cache.fill_stripes(stripes.start, bytes);
                        self.cache.fill_allocation(stripes.clone(), extents);
                    })
                    .is_some()
            }
            Want::Items(keys) => fetch.asked.iter_mut().any(|asked| {
                let Asked::Gave(Data::Items(page)) = asked else { return false };
                self.cache.fill_items(keys.start.clone(), std::mem::take(page));
                true
            }),
            Want::Extents(from) => fetch.asked.iter().any(|asked| {
                let Asked::Gave(Data::Extents(extents, end)) = asked else { return false };
                self.cache.fill_allocation(*from..*end, extents);
                from < end
            }),
        }
    }
}
