//! Copying an inode from the other servers: the items whose values differ, and the stripes whose versions differ.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::Duration;

use futures::future::join_all;
use rangemap::{RangeMap, RangeSet};
use sixfold_protocol::entry::{Extent, FragmentRange};
use sixfold_protocol::item::{Key, Page};
use sixfold_protocol::machine::LinkId;
use sixfold_protocol::message::{Data, Want};
use sixfold_protocol::query::{Answer, Query, Wanted};
use sixfold_protocol::relay::{Finding, Subject};
use sixfold_protocol::runs::Fragments;
use sixfold_protocol::timing::REPAIR_RETRY_AFTER;
use sixfold_protocol::{
    DATA_FRAGMENTS, FRAGMENT, InodeId, SET_SIZE, ServerId, Version, code, unless_planted,
};
use sixfold_store::{At, Deferred, Extents, Patch, WalRecord};

use super::history::Route;
use super::{Healer, Result, RetryReason};
use crate::node::Local;

/// Stripes rebuilt in one step at the least pace, which is short enough not to hold the server's clients up.
const STEP: u64 = 128;
/// A step of so many stripes is decoded by a job, while the server goes on.
const JOB_STRIPES_MIN: u64 = 32;
/// How often a repair checks whether the store has saved its list of damage.
const SUPERBLOCK_POLL: Duration = Duration::from_millis(20);

/// Who must have answered before a stripe is left without its fragment.
#[derive(Clone, Copy)]
enum Awaits {
    /// In a salvage, any peer may be waiting for this store.
    Nobody,
    /// Otherwise a store that has lost data may be.
    IntactPeers,
    /// Nobody waits for a copy that is whole. Only then is a stripe called lost, since any peer may have its fourth fragment.
    AllPeers,
}

/// Copies one inode's differences from the `sources`, which have its `target` version or a later one.
pub(super) struct Copier<'a> {
    healer: &'a Healer,
    inode: InodeId,
    target: Version,
    sources: Vec<ServerId>,
    /// The newest version that any source has read from.
    horizon: Version,
    is_salvage: bool,
    awaits: Awaits,
    /// Whether the target is known to be committed, and so on five servers without this one.
    is_committed: bool,
    /// The stripes that have got a version and no fragment.
    lost: RangeSet<u64>,
    /// The leader through which the sources are read, if they are not asked directly.
    relay: Option<LinkId>,
    /// The target is a snapshot's, so exactly that version is wanted.
    is_frozen: bool,
    steps: u64,
}

impl<'a> Copier<'a> {
    pub(super) fn new(
        healer: &'a Healer,
        inode: InodeId,
        target: Version,
        mut sources: Vec<ServerId>,
    ) -> Self {
        // Listings come from the first source, which should not be the same for every inode.
        let first = inode.scatter() as usize % sources.len();
        sources.rotate_left(first);
        Self {
            healer,
            inode,
            target,
            sources,
            horizon: target,
            is_salvage: false,
            awaits: Awaits::IntactPeers,
            is_committed: false,
            lost: RangeSet::new(),
            relay: None,
            is_frozen: false,
            steps: 0,
        }
    }

    pub(super) fn salvaging(self, is_salvage: bool) -> Self {
        Self { is_salvage, awaits: if is_salvage { Awaits::Nobody } else { self.awaits }, ..self }
    }

    pub(super) fn committed(self, is_committed: bool) -> Self {
        Self { is_committed, ..self }
    }

    pub(super) fn through(self, leader: LinkId) -> Self {
        Self { relay: Some(leader), ..self }
    }

    pub(super) fn frozen(self, route: Route) -> Self {
        let relay = if let Route::Relay(leader) = route { Some(leader) } else { None };
        Self { is_frozen: true, relay, ..self }.committed(true).salvaging(route == Route::Salvage)
    }

    /// Commits the prepared entries of which the target still has a stripe. A repair would drop them, and after
    /// a loss of other disks they may have the fourth fragments.
    pub(super) async fn commit_what_the_sources_show(mut self) -> Result<()> {
        let Self { healer, inode, .. } = self;
        let copy = healer.with_local(|local| Ok(local.copy(inode)?.clone()))?;
        for entry in copy.superseded.iter().chain(&copy.prepared).rev() {
            let mut written: RangeSet<u64> = entry.change.runs.spans().collect();
            while let Some(from) =
                written.first().map(|stripes| stripes.start).filter(|_| entry.version < self.target)
            {
                let Data::Extents(theirs, end) = self.ask_one(Want::Extents(from)).await? else {
                    return Err(RetryReason::TooFewSources);
                };
                if entry
                    .change
                    .extents(entry.version)
                    .any(|ours| theirs.iter().any(|it| it.shares_a_stripe_with(&ours)))
                {
                    return healer.with_local(|local| local.note_committed(inode, entry.version));
                }
                written.remove(from..end.max(from + 1));
            }
        }
        Ok(())
    }

    /// Returns the target, which may have moved on, and the horizon. The copy then equals the target in all that no log
    /// entry between the two has touched.
    pub(super) async fn all_that_differs(mut self) -> Result<(Version, Version)> {
        // A disk that was too full to take a truncation has room for nothing else until it has made the holes.
        let mut from = 0;
        while from < u64::MAX && !self.has_room_to_follow(STEP as usize) {
            from = self.copy_holes(from).await?.1;
        }
        let mut keys = Key::all();
        while keys.start < keys.end {
            self.follow_writers()?;
            keys.start = self.copy_items(keys.clone()).await?;
        }
        let mut from = 0;
        while from < u64::MAX {
            from = self.copy_stripes(from).await?;
        }
        // Otherwise a restart could leave a whole copy whose lack of fragments only the scrub would find.
        while !self.lost.iter().all(|lost| self.healer.local().store().remembers_damage(self.inode, lost)) {
            self.healer.peers.sleep(SUPERBLOCK_POLL).await;
        }
        Ok((self.target, self.horizon))
    }

    fn has_room_to_follow(&self, fragments: usize) -> bool {
        self.healer.local().store().has_room_to_follow(fragments)
    }

    /// Whether the set waits for this repair, which may therefore use the reserve.
    fn is_needed(&self) -> bool {
        self.is_salvage || self.healer.local().backlog().is_needed(self.inode)
    }

    /// Learns the entries that have been committed since the target, and makes the last of them the target. Otherwise all
    /// that is written during the copy would have to fit in the buffer. This is done only between steps, and each step reads
    /// at the target or later, so no patch is older than what has been learned.
    fn follow_writers(&mut self) -> Result<()> {
        self.healer.with_local(|local| {
            let newest = local.buffer(self.inode).and_then(|buffer| buffer.committed().next_back());
            let has_room = local.store().has_room() && local.store().has_room_to_follow(STEP as usize);
            if let Some(newest) = newest.filter(|newest| *newest > self.target && has_room && !self.is_frozen)
                && learn_buffered(
                    local,
                    self.inode,
                    unless_planted!(
                        self.target,
                        "repair-follows-writers-without-their-entries",
                        self.horizon.min(newest)
                    ),
                    newest,
                )?
            {
                (self.target, self.horizon) = (newest, self.horizon.max(newest));
                local.take_buffered(self.inode)?;
            }
            Ok(())
        })
    }

    /// Replaces damaged fragments by ones of the same version. A stripe that has been written since is left alone.
    pub(super) async fn repair_fragments(mut self, stripes: Range<u64>) -> Result<()> {
        let inode = self.inode;
        self.awaits = Awaits::AllPeers;
        // The fifth is asked only if these four will not do.
        let down = self.healer.peers.down();
        self.sources.sort_by_key(|source| down.contains(source));
        self.sources.truncate(DATA_FRAGMENTS);
        let ours = self.own_versions(stripes).await?;
        let wanted = ours.iter().map(|(stripes, _)| stripes.clone()).collect();
        let mut is_whole = true;
        for step in steps(&wanted, self.healer) {
            if !self.has_room_to_follow(step.clone().count()) {
                return Err(RetryReason::Full);
            }
            let mut fragment_range = self.rebuild(step.clone(), &wanted).await?.fragment_range;
            is_whole &= lost_stripes(&fragment_range).is_empty();
            self.healer.pace(inode).await?;
            self.healer.with_local(|local| {
                let ours = versions(local, inode, step.clone())?;
                let has_moved_on =
                    |stripe: &u64| ours.get(stripe).copied() != fragment_range.version(*stripe);
                let moved_on: Vec<u64> = step.filter(has_moved_on).collect();
                moved_on.into_iter().for_each(|stripe| fragment_range.fragments.remove(stripe..stripe + 1));
                let extents = fragment_range.fragments.spans().flat_map(|span| {
                    ours.overlapping(span.clone())
                        .map(move |(stripes, &version)| Extent { stripes: clip(stripes, &span), version })
                });
                fragment_range.extents = extents.collect();
                local.stats().repaired_fragments += fragment_range.fragments.count() as u64;
                local.log(inode, WalRecord::Patch(Patch { fragment_range, ..Patch::default() }))
            })?;
            self.end_step(true).await;
        }
        self.healer.pace(inode).await?;
        is_whole.then_some(()).ok_or(RetryReason::Unrepairable)
    }

    /// The same for a kept version. `mended` has the stripes and their versions that need no more.
    pub(super) async fn mend_kept(
        mut self,
        stripes: Range<u64>,
        mended: &mut BTreeSet<(u64, u64)>,
    ) -> Result<()> {
        let (Self { healer, inode, target, .. }, mut is_whole) = (&self, true);
        let (healer, inode, at) = (*healer, *inode, At::Frozen(*target));
        self.awaits = Awaits::AllPeers;
        for step in steps(&RangeSet::from_iter([stripes]), healer) {
            let Some(read) = healer.with_local(|local| local.fragments(inode, at, step.clone()))? else {
                break;
            };
            let ours = healer.load(Deferred::new(read.needs_disk(), || read.without_owed().load())).await?;
            let is_new = |stripe: &u64| ours.version(*stripe).is_some_and(|it| mended.insert((*stripe, it)));
            let lost = lost_stripes(&ours).into_iter().flatten().filter(is_new);
            let wanted: RangeSet<u64> = lost.map(|stripe| stripe..stripe + 1).collect();
            if wanted.is_empty() {
                continue;
            }
            if !self.has_room_to_follow(step.clone().count()) {
                return Err(RetryReason::Full);
            }
            let rebuilt = self.rebuild(step, &wanted).await?.fragment_range;
            is_whole &= lost_stripes(&rebuilt).is_empty();
            if !rebuilt.fragments.is_empty() {
                healer.local().stats().repaired_fragments += rebuilt.fragments.count() as u64;
                healer.with_local(|local| local.log(inode, WalRecord::Mend(rebuilt)))?;
                healer.pace(inode).await?;
            }
        }
        is_whole.then_some(()).ok_or(RetryReason::Unrepairable)
    }

    /// Copies the first page of `keys`, and returns where it ended.
    async fn copy_items(&mut self, keys: Range<Key>) -> Result<Key> {
        let Data::Items(Page { items, end }) = self.ask_one(Want::Items(keys.clone())).await? else {
            return Err(RetryReason::TooFewSources);
        };
        let mut changes: BTreeMap<Key, _> =
            items.into_iter().map(|(key, value)| (key, Some(value))).collect();
        let mut rest = keys.start..end.clone();
        while rest.start < rest.end {
            let ours = self.healer.with_local(|local| local.items(self.inode, rest.clone()))?;
            let ours = self.healer.load(ours.ok_or(RetryReason::Moved)?).await?;
            for (key, value) in ours.items {
                if *changes.entry(key.clone()).or_insert(unless_planted!(
                    None,
                    "repair-leaves-removed-items",
                    Some(value.clone())
                )) == Some(value)
                {
                    changes.remove(&key);
                }
            }
            rest.start = ours.end;
        }
        self.apply(Patch { items: changes, ..Patch::default() }, self.is_needed()).await?;
        Ok(end)
    }

    /// Copies what differs among the first extents from `from` on, and returns where those ended.
    async fn copy_stripes(&mut self, from: u64) -> Result<u64> {
        let (mut differing, end) = self.copy_holes(from).await?;
        let is_thin = !self.is_salvage && self.is_needed() && !self.has_room_to_follow(STEP as usize);
        if is_thin {
            self.leave_out(&mut differing).await?;
        }
        let wanted = differing.into_iter().map(|(stripes, _)| stripes).collect();
        for step in steps(&wanted, self.healer) {
            self.follow_writers()?;
            let patch = self.rebuild(step, &wanted).await?;
            self.apply(patch, is_thin || self.is_salvage).await?;
        }
        Ok(end)
    }

    /// Gives stripes their versions and no fragments, as if those were damaged, so that a full server can vote on the
    /// deletion of a file that it has no room for. Five others have synced them. That may not be so of an uncommitted
    /// target's own stripes, which stay `differing`.
    async fn leave_out(&mut self, differing: &mut RangeMap<u64, u64>) -> Result<()> {
        let is_on_five =
            |(_, version): &(_, u64)| self.is_committed || *version != self.target.stripe_version();
        let (left_out, rest): (RangeMap<u64, u64>, _) =
            std::mem::take(differing).into_iter().partition(is_on_five);
        *differing = rest;
        let fragment_range = FragmentRange { extents: extents(left_out), ..FragmentRange::default() };
        self.apply(Patch { fragment_range, ..Patch::default() }, true).await
    }

    /// Makes the holes that the first extents from `from` on call for. Returns the sources' versions of the stripes among
    /// those that differ, and where the extents ended.
    async fn copy_holes(&mut self, from: u64) -> Result<(RangeMap<u64, u64>, u64)> {
        let Data::Extents(theirs, end) = self.ask_one(Want::Extents(from)).await? else {
            return Err(RetryReason::TooFewSources);
        };
        let mut surplus = self.own_versions(from..end).await?;
        let mut wanted = RangeMap::new();
        for Extent { stripes, version } in theirs.into_iter().filter(|extent| !extent.stripes.is_empty()) {
            wanted.insert(stripes.clone(), version);
            for (same, _) in surplus.overlapping(stripes.clone()).filter(|(_, ours)| **ours == version) {
                wanted.remove(clip(same, &stripes));
            }
            surplus.remove(stripes);
        }
        let holes = surplus.into_iter().map(|(stripes, _)| stripes).collect();
        self.apply(Patch { holes, ..Patch::default() }, true).await?;
        Ok((wanted, end))
    }

    /// The versions of this server's stripes, at its committed version.
    async fn own_versions(&self, mut stripes: Range<u64>) -> Result<RangeMap<u64, u64>> {
        let mut versions = RangeMap::new();
        while !stripes.is_empty()
            && let Some(read) = self.healer.with_local(|local| local.extents(self.inode, stripes.clone()))?
        {
            add_versions(&mut versions, &mut stripes, self.healer.load(read).await?);
        }
        Ok(versions)
    }

    /// What each source has of these stripes, by the index of its fragments.
    async fn gather(&mut self, stripes: Range<u64>) -> [Option<FragmentRange>; SET_SIZE] {
        let mut fragment_ranges: [Option<FragmentRange>; SET_SIZE] = Default::default();
        let reads = self.sources.iter().map(|&source| self.read(source, Want::Fragments(stripes.clone())));
        for (server, answer) in self.sources.iter().zip(join_all(reads).await) {
            if let Some((at, Data::Fragments(fragment_range))) = answer {
                self.horizon = self.horizon.max(at);
                fragment_ranges[self.inode.fragment_index(server.slot())] = Some(fragment_range);
            }
        }
        fragment_ranges
    }

    /// Works this server's fragments out from the others'. A stripe of which too few fragments are left gets its
    /// version and no fragment, so that reading it is an error, and the rest of the file and of the store can
    /// still be repaired.
    ///
    /// The patch has only the stripes that are `wanted`. The others are good here, even if the sources cannot decode them.
    async fn rebuild(&mut self, stripes: Range<u64>, wanted: &RangeSet<u64>) -> Result<Patch> {
        // Rebuilt fragments pass through flash, and like any stream must leave its last room to small writes.
        while !self.is_needed() && self.healer.local().store().space().holds_streams {
            self.healer.peers.sleep(REPAIR_RETRY_AFTER).await;
        }
        match self.rebuild_from_sources(stripes.clone(), wanted).await {
            // The sources may be just the first four that answered.
            Err(RetryReason::TooFewSources) if self.sources.len() < SET_SIZE - 1 && self.relay.is_none() => {
                let rest =
                    Vec::from_iter(self.healer.others().into_iter().filter(|it| !self.sources.contains(it)));
                self.sources.extend(rest);
                self.rebuild_from_sources(stripes, wanted).await
            }
            rebuilt => rebuilt,
        }
    }

    /// Whether a stripe that these answers cannot decode may be stored as damaged.
    fn has_heard_all(&self, fragment_ranges: &[Option<FragmentRange>; SET_SIZE]) -> bool {
        let has_answered = |peer: ServerId| fragment_ranges[self.inode.fragment_index(peer.slot())].is_some();
        let local = self.healer.local();
        let is_awaited = |peer| match self.awaits {
            Awaits::Nobody => false,
            Awaits::IntactPeers => !local.peering().has_lost_data(peer),
            Awaits::AllPeers => true,
        };
        self.healer.others().into_iter().all(|peer| has_answered(peer) || !is_awaited(peer))
    }

    async fn rebuild_from_sources(&mut self, stripes: Range<u64>, wanted: &RangeSet<u64>) -> Result<Patch> {
        let fragment_ranges = self.gather(stripes.clone()).await;
        let (has_heard_all, index) =
            (self.has_heard_all(&fragment_ranges), self.inode.fragment_index(self.healer.id.slot()));
        let wanted = wanted.overlapping(&stripes).cloned().collect();
        let is_long = stripes.end - stripes.start >= JOB_STRIPES_MIN;
        let work = move || Ok(recode(&fragment_ranges, stripes, &wanted, has_heard_all, index));
        self.healer.load(Deferred::new(is_long, work)).await?
    }

    async fn ask_one(&mut self, want: Want) -> Result<Data> {
        for _ in 0..self.sources.len() {
            if let Some((at, data)) = self.read(self.sources[0], want.clone()).await {
                self.horizon = self.horizon.max(at);
                return Ok(data);
            }
            self.sources.rotate_left(1);
        }
        Err(RetryReason::TooFewSources)
    }

    /// Reads at the target or later, and says at which version.
    async fn read(&self, source: ServerId, want: Want) -> Option<(Version, Data)> {
        let Self { healer, inode, target, .. } = *self;
        let subject = if self.is_frozen { Subject::FrozenData } else { Subject::Data };
        let query = if self.is_frozen { Query::ReadFrozen } else { Query::Copy };
        match self.relay {
            Some(leader) => match healer.ask_through(leader, inode, source, subject(target, want)).await? {
                Finding::Data(data) => Some((target, data)),
                _ => None,
            },
            None => {
                let asked = Wanted { inode, oldest: target, want };
                if let Some(supplied) = healer.supplied(source, &asked).filter(|_| !self.is_frozen) {
                    return Some(supplied);
                }
                match healer.ask(source, query(inode, target, asked.want)).await? {
                    (_, Answer::Copied(at, data)) => Some((at, data)),
                    _ => None,
                }
            }
        }
    }

    /// Ends a step, and waits until the next may begin.
    async fn apply(&mut self, patch: Patch, may_use_reserve: bool) -> Result<()> {
        let has_data = !(patch.items.is_empty() && patch.fragment_range.extents.is_empty());
        let lost = lost_stripes(&patch.fragment_range);
        self.log(patch, has_data, may_use_reserve).await?;
        lost.iter().for_each(|lost| self.healer.local().backlog().note_damage(self.inode, lost.clone()));
        self.lost.extend(lost);
        self.end_step(has_data).await;
        Ok(())
    }

    async fn end_step(&mut self, has_copied: bool) {
        self.steps += 1;
        let now = self.healer.now();
        self.healer.local().backlog().note_step(self.inode, self.steps, has_copied, now);
        while self.healer.local().backlog().awaits_turn(self.inode) {
            self.healer.peers.sleep(REPAIR_RETRY_AFTER).await;
        }
    }

    async fn log(&self, patch: Patch, has_data: bool, may_use_reserve: bool) -> Result<()> {
        match (has_data, patch.holes.is_empty()) {
            (false, true) => return Ok(()),
            (false, false) => self.healer.wait_until_all_is_synced(&[self.inode]).await?,
            (true, _) => self.healer.pace(self.inode).await?,
        }
        let fragments = patch.fragment_range.fragments.count();
        let fits = self.healer.local().store().has_room_to_store(fragments);
        if has_data && !(fits && (may_use_reserve || self.has_room_to_follow(fragments))) {
            return Err(RetryReason::Full);
        }
        self.healer.with_local(|local| {
            let items: usize = patch
                .items
                .iter()
                .map(|(key, value)| key.0.len() + value.as_ref().map_or(0, |value| value.len()))
                .sum();
            local.stats().repaired_bytes += (items + fragments * FRAGMENT) as u64;
            local.log(self.inode, WalRecord::Patch(patch))
        })
    }
}

/// The patch that gives the fragments with this `index` of those `stripes` that are `wanted`.
fn recode(
    fragment_ranges: &[Option<FragmentRange>; SET_SIZE],
    stripes: Range<u64>,
    wanted: &RangeSet<u64>,
    has_heard_all: bool,
    index: usize,
) -> Result<Patch> {
    let (mut fragments, mut patch, mut versions) = (Fragments::default(), Patch::default(), RangeMap::new());
    let count = wanted.iter().map(|wanted| clip(wanted, &stripes).count()).sum::<usize>();
    let (mut run, mut run_start) = (Vec::with_capacity(count * FRAGMENT), stripes.start);
    let (mut seen, mut decoded) = (Vec::new(), Vec::new());
    for stripe in stripes.clone() {
        decoded.clear();
        seen.clear();
        seen.extend(fragment_ranges.iter().flatten().map(|fragment_range| fragment_range.version(stripe)));
        let votes = |version: Option<u64>| seen.iter().filter(|other| **other == version).count();
        let agreed = seen.iter().copied().find(|version| votes(*version) >= DATA_FRAGMENTS);
        match agreed {
            _ if !wanted.contains(&stripe) => {}
            Some(Some(version))
                if code::decode(fragments_of(fragment_ranges, stripe, version), &mut decoded) =>
            {
                code::encode_one(&decoded, index, &mut run);
                versions.insert(stripe..stripe + 1, version);
                continue;
            }
            Some(None) => patch.holes.push(stripe..stripe + 1),
            // The sources disagree, so an entry after the target has written the stripe, and will write it here too.
            _ if seen.iter().any(|version| *version != seen[0]) => {}
            _ => match seen.first().filter(|_| has_heard_all).ok_or(RetryReason::TooFewSources)? {
                Some(version) => versions.insert(stripe..stripe + 1, *version),
                None => patch.holes.push(stripe..stripe + 1),
            },
        }
        fragments.insert(std::mem::replace(&mut run_start, stripe + 1), std::mem::take(&mut run).into());
    }
    fragments.insert(run_start, run.into());
    patch.fragment_range = FragmentRange { extents: extents(versions), fragments };
    Ok(patch)
}

/// Applies the buffered entries that lead from one version to a committed one, unless any is missing.
pub(super) fn learn_buffered(
    local: &mut Local,
    inode: InodeId,
    from: Version,
    to: Version,
) -> crate::Result<bool> {
    // A salvage may have written the copy off meanwhile.
    let is_partial = local.copy(inode)?.replica_state.partial;
    let Some(entries) =
        local.buffer(inode).filter(|_| is_partial).and_then(|buffered| buffered.bridge(from, to))
    else {
        return Ok(false);
    };
    if !entries.iter().all(|entry| local.gate().may_learn(entry.change.metadata.tag.era)) {
        return Ok(false);
    }
    entries.into_iter().try_for_each(|entry| local.log(inode, WalRecord::Learn(entry))).map(|()| true)
}

/// Like [`Copier::own_versions`], for a caller that must log its patch before the copy can change.
fn versions(local: &mut Local, inode: InodeId, mut stripes: Range<u64>) -> crate::Result<RangeMap<u64, u64>> {
    let mut versions = RangeMap::new();
    while !stripes.is_empty()
        && let Some(read) = local.extents(inode, stripes.clone())?
    {
        add_versions(&mut versions, &mut stripes, read.load()?);
    }
    Ok(versions)
}

/// Takes in a page of extents, and leaves in `stripes` what lies beyond it.
fn add_versions(versions: &mut RangeMap<u64, u64>, stripes: &mut Range<u64>, (extents, end): Extents) {
    let clipped = extents.into_iter().map(|extent| (clip(&extent.stripes, stripes), extent.version));
    versions.extend(clipped.filter(|(stripes, _)| !stripes.is_empty()));
    stripes.start = end;
}

fn extents(versions: RangeMap<u64, u64>) -> Vec<Extent> {
    versions.into_iter().map(|(stripes, version)| Extent { stripes, version }).collect()
}

/// The stripes to which a fragment range gives a version and no fragment.
pub(super) fn lost_stripes(fragment_range: &FragmentRange) -> RangeSet<u64> {
    let mut lost: RangeSet<u64> =
        fragment_range.extents.iter().map(|extent| extent.stripes.clone()).collect();
    fragment_range.fragments.spans().for_each(|span| lost.remove(span));
    lost
}

/// The fragments of one version of a stripe, from the fragment ranges that have it.
fn fragments_of(
    fragment_ranges: &[Option<FragmentRange>; SET_SIZE],
    stripe: u64,
    version: u64,
) -> [Option<&[u8]>; SET_SIZE] {
    let has_version = |fragment_range: &&FragmentRange| fragment_range.version(stripe) == Some(version);
    fragment_ranges
        .each_ref()
        .map(|fragment_range| fragment_range.as_ref().filter(has_version)?.fragments.get(stripe))
}

/// Ranges that cover `wanted`, as long as the pace allows by then. Near neighbours share one.
fn steps<'a>(wanted: &RangeSet<u64>, healer: &'a Healer) -> impl Iterator<Item = Range<u64>> + use<'a> {
    let mut rest = wanted.clone();
    std::iter::from_fn(move || {
        let start = rest.first()?.start;
        let window = start..start + STEP * healer.local().backlog().pace.stride();
        let end = rest.overlapping(&window).next_back()?.end.min(window.end);
        rest.remove(window);
        Some(start..end)
    })
}

fn clip(range: &Range<u64>, bounds: &Range<u64>) -> Range<u64> {
    range.start.max(bounds.start)..range.end.min(bounds.end)
}
