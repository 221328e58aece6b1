//! What a server knows that it has to heal. The backlog guarantees that one task at a time repairs an inode, and that an
//! inode stays on it until its repair would survive a power cut.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::time::Duration;

use rangemap::RangeSet;
use sixfold_protocol::query::NAMED_INODES_MAX;
use sixfold_protocol::timing::rest_after;
use sixfold_protocol::{InodeId, Instant, Version};
use sixfold_store::Store;

use super::pace::Pace;
use super::progress::Progress;
use super::suspects::Ruins;
use crate::sync_point::SyncPoint;

/// So many more repairs than the [pace](super::pace) allows may start for inodes that a client is using.
const URGENT_REPAIRS_MAX: usize = 16;
/// The most that may have begun, with the [long](super::progress) ones that wait for their turn.
const BEGUN_MAX: usize = 512;
/// The search for bad fragments pauses while this many inodes wait for theirs to be rebuilt.
const DAMAGED_AHEAD_MAX: u64 = 4096;
/// How long a set with two new disks waits for the old ones, if it cannot be rebuilt in full without them.
const LOST_DISKS_AWAITED_FOR: Duration = Duration::from_secs(30);
/// So many inode numbers fit into a line of the log.
const NAMED_IN_A_LINE: usize = 180;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Lost {
    InSnapshots,
    InHead,
}

/// Inodes in the order of their arrival, so that those which keep coming back cannot keep the others waiting.
#[derive(Default)]
struct Line {
    places: BTreeMap<InodeId, i64>,
    order: BTreeMap<i64, InodeId>,
}

impl Line {
    fn join(&mut self, inode: InodeId) {
        let last = self.order.last_key_value().map_or(0, |(place, _)| place + 1);
        self.order.insert(*self.places.entry(inode).or_insert(last), inode);
    }

    fn jump(&mut self, inode: InodeId) {
        self.leave(inode);
        let first = self.order.first_key_value().map_or(0, |(place, _)| place - 1);
        self.order.insert(*self.places.entry(inode).or_insert(first), inode);
    }

    fn leave(&mut self, inode: InodeId) {
        self.places.remove(&inode).and_then(|place| self.order.remove(&place));
    }

    fn first(&self) -> Option<&InodeId> {
        self.order.values().next()
    }
}

#[derive(Default)]
pub(crate) struct Backlog {
    /// Inodes that wait for repair.
    wanted: Line,
    wanted_max: usize,
    /// Those of the wanted inodes that a client is using.
    urgent: BTreeSet<InodeId>,
    /// Those for which a leader lacks a quorum without this server.
    needed: BTreeSet<InodeId>,
    /// Those of which a peer has lost fragments too, until their repair has ended.
    weakest: BTreeSet<InodeId>,
    /// A task is looking for more of them.
    pub(super) is_finding_weakest: bool,
    /// A task is seeing to the [leftovers](super::leftovers) on the drives.
    pub(super) is_seeking_warrant: bool,
    /// With each comes whether a client was using it when its repair began.
    repairing: BTreeMap<InodeId, bool>,
    /// Those of them that are repaired together with others, and take no place of their own.
    batched: BTreeSet<InodeId>,
    progress: Progress,
    pub(super) pace: Pace,
    /// Inodes whose repair has failed, and is not due again unless a client needs it.
    resting: BTreeSet<InodeId>,
    /// The inodes that have turned out to be behind, and are not yet whole, each with the time since when.
    behind: BTreeMap<InodeId, Instant>,
    /// Since when the repair of each of these damaged inodes has been failing.
    failing: BTreeMap<InodeId, Instant>,
    /// One for each inode that is whole again, but would not be after a power cut.
    syncing: Vec<SyncPoint>,
    /// By inode, the stripes whose fragments have failed their checksums, or have been lost with a drive.
    damaged: BTreeMap<InodeId, RangeSet<u64>>,
    /// Those of them that the store would not find again by itself.
    remembered: BTreeMap<InodeId, RangeSet<u64>>,
    /// Damaged inodes that all five peers together could not rebuild. Each anti-entropy pass gives them one more try.
    unrepairable: BTreeSet<InodeId>,
    /// Those of them in which only kept versions are damaged.
    in_snapshots: BTreeSet<InodeId>,
    /// Those of them whose next try `sixfold heal` waits for, since a folder may have come back.
    retried: BTreeSet<InodeId>,
    /// Those of them that the log has yet to name, and whether a task is naming them.
    unnamed: BTreeSet<InodeId>,
    is_naming: bool,
    /// The copies that the last anti-entropy pass left alone, although the peers show that they should not be here.
    disputed: BTreeSet<InodeId>,
    /// The commits for which this server stops its set, and those of them that an operator has given up.
    contested: BTreeMap<InodeId, Version>,
    given_up: BTreeMap<InodeId, Version>,
    ruins: Ruins,
    two_new_disks_since: Option<Instant>,
    /// When a copy was last put in quarantine or disputed, or else when the server started.
    quarantined_at: Instant,
    /// An operator has given up all that is in quarantine, and nothing has come there since.
    is_quarantine_given_up: bool,
    /// How many buckets the running anti-entropy pass has left, if it has had to repair anything.
    buckets_left: usize,
    /// The numbers of the last anti-entropy pass that was requested, that began, and that finished.
    requested: u64,
    begun: u64,
    finished: u64,
    /// That of the last one that has got through all inodes.
    retried_after: u64,
    /// Why the last one did not finish.
    pub(crate) obstacle: Option<String>,
    /// The first inode on which the running one has failed.
    pub(super) failed_on: Option<InodeId>,
    /// While the store probes its disk, no later pass is reported as finished.
    pub(crate) last_pass_before_probe: u64,
    /// How many of the home's leased inodes may lack a grant. The home sets this from its own thread.
    short_of_grants: Arc<AtomicU64>,
}

impl Backlog {
    pub(crate) fn new(wanted_max: usize, now: Instant) -> Self {
        Self { wanted_max, quarantined_at: now, ..Self::default() }
    }

    pub(super) fn want(&mut self, inode: InodeId, urgent: bool) {
        if !self.repairing.contains_key(&inode) && (urgent || !self.resting.contains(&inode)) {
            self.wanted.join(inode);
            if urgent {
                self.urgent.insert(inode);
            }
        }
    }

    /// Like `want`, for an inode that may be in need of repair only because a peer says so.
    pub(crate) fn want_if_room(&mut self, inode: InodeId, urgent: bool) {
        if self.count_wanted() < self.wanted_max || self.wanted.places.contains_key(&inode) {
            self.want(inode, urgent);
        }
    }

    /// Notes that a quorum needs the repair of an inode that is due or under way, which may therefore use the store's reserve.
    pub(crate) fn note_needed(&mut self, inode: InodeId) {
        if self.urgent.contains(&inode) || self.repairing.contains_key(&inode) {
            self.needed.insert(inode);
        }
    }

    pub(super) fn is_needed(&self, inode: InodeId) -> bool {
        self.needed.contains(&inode)
    }

    pub(crate) fn count_wanted(&self) -> usize {
        self.wanted.places.len()
    }

    /// Known damage starts no repair. A peer's repair reads it, so servers that lack the same stripe would keep each other busy.
    pub(crate) fn note_damage(&mut self, inode: InodeId, stripes: Range<u64>) {
        if add(&mut self.remembered, inode, &stripes) && add(&mut self.damaged, inode, &stripes) {
            tracing::warn!(%inode, ?stripes, "fragments are missing or have failed their checksums, and will be rebuilt");
            self.want(inode, false);
        }
    }

    /// The same for fragments that have been lost with a drive.
    pub(crate) fn note_owed(&mut self, inode: InodeId, stripes: Range<u64>) {
        if add(&mut self.damaged, inode, &stripes) {
            self.want(inode, false);
        }
    }

    /// Puts an inode ahead of all that no client is using.
    pub(super) fn note_weakest(&mut self, inode: InodeId) {
        if !self.resting.contains(&inode) {
            self.weakest.insert(inode);
            if !self.repairing.contains_key(&inode) {
                self.wanted.jump(inode);
            }
        }
    }

    pub(super) fn count_weakest(&self) -> usize {
        self.weakest.len()
    }

    pub(super) fn count_repairing(&self) -> usize {
        self.repairing.len()
    }

    /// Whether it is worth looking for more damage now.
    pub(crate) fn has_room_for_damage(&self) -> bool {
        self.count_repairable() < DAMAGED_AHEAD_MAX
    }

    pub(crate) fn all_damage(&self) -> impl Iterator<Item = (InodeId, Range<u64>)> {
        self.remembered
            .iter()
            .flat_map(|(&inode, runs)| runs.iter().map(move |stripes| (inode, stripes.clone())))
    }

    pub(super) fn damage(&self, inode: InodeId) -> Option<RangeSet<u64>> {
        self.damaged.get(&inode).cloned()
    }

    pub(super) fn note_fragments_repaired(&mut self, inode: InodeId, stripes: Range<u64>) {
        self.remembered
            .extract_if(inode..=inode, |_, left| {
                left.remove(stripes.clone());
                left.is_empty()
            })
            .for_each(drop);
        let damaged = self.damaged.entry(inode).or_default();
        damaged.remove(stripes);
        if damaged.is_empty() {
            self.forget_damage(inode);
        }
    }

    fn forget_damage(&mut self, inode: InodeId) {
        self.damaged.remove(&inode);
        self.remembered.remove(&inode);
        self.note_loss(inode, None);
        self.failing.remove(&inode);
    }

    /// Notes where an inode has stripes that cannot be rebuilt, if anywhere.
    pub(super) fn note_loss(&mut self, inode: InodeId, lost: Option<Lost>) {
        self.retried.remove(&inode);
        self.in_snapshots.remove(&inode);
        self.in_snapshots.extend((lost == Some(Lost::InSnapshots)).then_some(inode));
        if lost.is_none() {
            self.unrepairable.remove(&inode);
            self.unnamed.remove(&inode);
        } else if self.unrepairable.insert(inode) {
            self.unnamed.insert(inode);
        }
    }

    /// Whether a task must be started that calls [`name_unrepairable`](Self::name_unrepairable) until it returns false.
    pub(super) fn begin_naming(&mut self) -> bool {
        !self.unnamed.is_empty() && !std::mem::replace(&mut self.is_naming, true)
    }

    /// Logs the next line of the operator's list of files to restore. A line for each would be cut as a flood.
    pub(super) fn name_unrepairable(&mut self) -> bool {
        let next = std::iter::from_fn(|| self.unnamed.pop_first()).take(NAMED_IN_A_LINE);
        let inodes = Vec::from_iter(next.map(|inode| inode.to_string())).join(" ");
        self.is_naming = !inodes.is_empty();
        if self.is_naming {
            tracing::error!(
                "too few fragments are left to rebuild some stripes of these files, and reading them fails: {inodes}"
            );
        }
        self.is_naming
    }

    /// Whether the inode's buffered entries may yet be of use to a repair.
    pub(crate) fn is_repairing(&self, inode: InodeId) -> bool {
        self.behind.contains_key(&inode)
            && (self.repairing.contains_key(&inode) || self.resting.contains(&inode))
    }

    /// Notes that the present try has taken so many `steps`, and whether the last `has_copied` anything.
    pub(super) fn note_step(&mut self, inode: InodeId, steps: u64, has_copied: bool, now: Instant) {
        self.progress.note_step(inode, steps, has_copied, now);
    }

    /// Whether a long repair must wait before its next step.
    pub(super) fn awaits_turn(&mut self, inode: InodeId) -> bool {
        if self.is_needed(inode) || self.weakest.contains(&inode) || self.repairing.get(&inode) == Some(&true)
        {
            self.progress.press(inode);
        }
        self.progress.awaits_turn(inode, self.pace.places())
    }

    /// Whether the writes that need this server should go on waiting for an inode's repair.
    pub(crate) fn is_getting_on(&self, inode: InodeId, now: Instant) -> bool {
        self.progress.is_getting_on(inode, self.urgent.contains(&inode), self.pace.places(), now)
    }

    pub(super) fn start_next(&mut self) -> Option<InodeId> {
        let places = BEGUN_MAX.min(self.pace.places() + URGENT_REPAIRS_MAX + self.progress.count_long());
        let taken = self.repairing.len() - self.batched.len();
        let urgent = self.urgent.first().filter(|_| taken < places);
        let inode = *urgent.or(self.wanted.first().filter(|_| taken < self.pace.places()))?;
        self.claim(inode).then_some(inode)
    }

    /// Returns false if another task is repairing the inode.
    pub(super) fn claim(&mut self, inode: InodeId) -> bool {
        self.wanted.leave(inode);
        let (is_urgent, is_free) = (self.urgent.remove(&inode), !self.repairing.contains_key(&inode));
        self.repairing.entry(inode).or_insert(is_urgent);
        is_free
    }

    /// Likewise, for a batch, which may not repair it after all. So it leaves alone an inode that is wanted.
    pub(super) fn claim_if_unwanted(&mut self, inode: InodeId) -> bool {
        !self.wanted.places.contains_key(&inode) && self.claim(inode) && self.batched.insert(inode)
    }

    /// An inode that is still not whole waits for another try.
    pub(super) fn unclaim(&mut self, inode: InodeId) {
        self.repairing.remove(&inode);
        self.needed.remove(&inode);
        self.weakest.remove(&inode);
        self.batched.remove(&inode);
        self.progress.end_repair(inode, self.behind.contains_key(&inode));
        self.want_if_unfinished(inode);
    }

    pub(super) fn unclaim_deleted(&mut self, inode: InodeId) {
        self.forget_damage(inode);
        self.unclaim(inode);
    }

    fn want_if_unfinished(&mut self, inode: InodeId) {
        let is_repairable = self.damaged.contains_key(&inode) && !self.unrepairable.contains(&inode);
        if self.behind.contains_key(&inode) || is_repairable || self.retried.contains(&inode) {
            self.want(inode, false);
        }
    }

    /// Returns how long an inode whose repair has failed is to rest, unless it is resting already or needs no other try.
    pub(super) fn begin_rest(&mut self, inode: InodeId, now: Instant) -> Option<Duration> {
        let is_damaged = self.damaged.contains_key(&inode);
        let damaged_since = is_damaged.then(|| *self.failing.entry(inode).or_insert(now));
        let since = self.behind.get(&inode).copied().or(damaged_since)?;
        self.resting.insert(inode).then(|| rest_after(now - since))
    }

    pub(super) fn end_rest(&mut self, inode: InodeId) {
        self.resting.remove(&inode);
        self.want_if_unfinished(inode);
    }

    pub(super) fn note_behind(&mut self, inode: InodeId, now: Instant) {
        self.behind.entry(inode).or_insert(now);
    }

    /// Notes that an inode will be whole once `point` is synced.
    pub(super) fn note_whole(&mut self, inode: InodeId, point: SyncPoint) {
        self.disputed.remove(&inode);
        self.contested.remove(&inode);
        self.given_up.remove(&inode);
        if self.behind.remove(&inode).is_some() {
            self.syncing.push(point);
        }
    }

    pub(crate) fn forget_synced(&mut self, store: &Store) {
        self.syncing.retain_mut(|point| !point.is_synced(store));
    }

    /// Returns the number of an anti-entropy pass that has not begun yet.
    pub(crate) fn request_pass(&mut self) -> u64 {
        self.requested = self.begun + 1;
        self.requested
    }

    pub(crate) fn finished_pass(&self) -> u64 {
        self.finished
    }

    pub(super) fn is_pass_requested(&self) -> bool {
        self.requested > self.begun
    }

    pub(super) fn begin_pass(&mut self) {
        self.begun += 1;
    }

    pub(super) fn note_buckets_left(&mut self, count: usize) {
        self.buckets_left = count;
    }

    /// A pass that has got through all inodes has not finished if it disputes any.
    pub(super) fn end_pass(&mut self, has_got_through: bool) {
        if has_got_through {
            self.finished = if self.disputed.is_empty() { self.begun } else { self.finished };
            self.ruins.note_pass();
            self.contested.retain(|inode, _| self.disputed.contains(inode));
            self.given_up.retain(|inode, _| self.disputed.contains(inode));
        }
        self.buckets_left = 0;
        if has_got_through && self.requested > std::mem::replace(&mut self.retried_after, self.begun) {
            self.retried.clone_from(&self.unrepairable);
        }
        self.unrepairable.clone().into_iter().for_each(|inode| self.want(inode, false));
    }

    /// A server that cannot compare its store with enough peers does not know what it has missed since its last pass.
    pub(super) fn forget_passes(&mut self) {
        self.finished = 0;
    }

    pub(super) fn note_disputed(&mut self, disputed: BTreeSet<InodeId>) {
        let inodes = disputed.len();
        if inodes > std::mem::replace(&mut self.disputed, disputed).len() {
            tracing::error!(
                inodes,
                "this store has more than its peers can have lost, and keeps it; see `sixfold status`"
            );
        }
    }

    fn all_disputed(&self) -> impl Iterator<Item = &InodeId> {
        self.contested.keys().chain(self.disputed.iter().filter(|it| !self.contested.contains_key(it)))
    }

    pub(crate) fn count_disputed(&self) -> u64 {
        self.all_disputed().count() as u64
    }

    pub(crate) fn note_dispute(&mut self, inode: InodeId, committed: Version, now: Instant) {
        if !self.is_given_up(inode, committed) && self.contested.insert(inode, committed) != Some(committed) {
            self.note_quarantine(now);
        }
    }

    pub(crate) fn has_dispute(&self) -> bool {
        !self.contested.is_empty()
    }

    pub(super) fn is_contested(&self, inode: InodeId) -> bool {
        self.contested.contains_key(&inode)
    }

    pub(super) fn is_given_up(&self, inode: InodeId, committed: Version) -> bool {
        self.given_up.get(&inode) == Some(&committed)
    }

    pub(crate) fn last_kept_at(&self) -> Instant {
        self.quarantined_at
    }

    /// Takes an operator's word that the disputed commits and the quarantine may be erased, unless something has joined them
    /// since they were `shown`. Returns whether it has.
    pub(crate) fn give_up(&mut self, shown: Instant) -> bool {
        if shown != self.quarantined_at {
            return false;
        }
        tracing::warn!(
            disputed = self.contested.len(),
            "giving up what is kept, as an administrator has asked"
        );
        self.given_up.append(&mut self.contested);
        self.is_quarantine_given_up = true;
        self.request_pass();
        true
    }

    pub(super) fn is_quarantine_given_up(&self) -> bool {
        self.is_quarantine_given_up
    }

    pub(crate) fn note_new_disks(&mut self, has_two: bool, now: Instant) {
        self.two_new_disks_since = has_two.then(|| self.two_new_disks_since.unwrap_or(now));
    }

    /// Whether repairs should go on without the fragments that two lost disks have taken with them.
    pub(super) fn has_given_up_two_disks(&self, now: Instant) -> bool {
        self.two_new_disks_since.is_some_and(|since| now - since >= LOST_DISKS_AWAITED_FOR)
    }

    pub(super) fn ruins(&mut self) -> &mut Ruins {
        &mut self.ruins
    }

    pub(crate) fn count_ruined(&self) -> u64 {
        self.ruins.iter().count() as u64
    }

    /// The first few of the inodes that no repair will mend.
    pub(crate) fn beyond_repair(&self) -> Vec<InodeId> {
        let others = self.all_disputed().chain(&self.unrepairable).copied();
        self.ruins.iter().chain(others).take(NAMED_INODES_MAX).collect()
    }

    pub(super) fn note_quarantine(&mut self, now: Instant) {
        (self.quarantined_at, self.is_quarantine_given_up) =
            (now.max(Instant(self.quarantined_at.0 + 1)), false);
    }

    /// At least how long every quarantined copy has been kept.
    pub(super) fn quarantine_age(&self, now: Instant) -> Duration {
        now - self.quarantined_at
    }

    pub(crate) fn short_of_grants(&self) -> &Arc<AtomicU64> {
        &self.short_of_grants
    }

    pub(crate) fn count_repairable(&self) -> u64 {
        let hopeless = self.unrepairable.len() - self.retried.len() + self.count_damaged_ruins();
        self.damaged.len().saturating_sub(hopeless) as u64
    }

    pub(crate) fn count_unrepairable(&self) -> u64 {
        self.unrepairable.len() as u64
    }

    pub(crate) fn count_unrepairable_in_snapshots(&self) -> u64 {
        self.in_snapshots.len() as u64
    }

    fn count_damaged_ruins(&self) -> usize {
        self.ruins
            .iter()
            .filter(|it| self.damaged.contains_key(it) && !self.unrepairable.contains(it))
            .count()
    }

    /// At least this many inodes are behind or damaged. Nobody should wait for those that are ruined, so they do not count.
    pub(crate) fn size(&self) -> u64 {
        let behind =
            self.behind.len() - self.ruins.iter().filter(|inode| self.behind.contains_key(inode)).count();
        let damaged = self.damaged.len() - self.count_damaged_ruins();
        (behind + self.syncing.len() + damaged + self.buckets_left + self.disputed.len()) as u64
    }
}

/// Returns whether any of the stripes is new.
fn add(known: &mut BTreeMap<InodeId, RangeSet<u64>>, inode: InodeId, stripes: &Range<u64>) -> bool {
    let is_new = !stripes.is_empty() && known.get(&inode).is_none_or(|it| it.gaps(stripes).next().is_some());
    if is_new {
        known.entry(inode).or_default().insert(stripes.clone());
    }
    is_new
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn repairs_that_keep_failing_rest_and_keep_no_other_waiting() {
        let (mut backlog, last) = (Backlog::default(), InodeId(Pace::default().places() as u64));
        (0..=last.0).for_each(|number| backlog.note_damage(InodeId(number), 0..1));
        let failing = Vec::from_iter(std::iter::from_fn(|| backlog.start_next()));
        for inode in failing {
            assert!(backlog.begin_rest(inode, Instant(0)).is_some());
            backlog.unclaim(inode);
            backlog.end_rest(inode);
        }
        assert_eq!(backlog.start_next(), Some(last));
    }

    #[test]
    fn what_a_drive_has_lost_is_not_remembered_and_its_weakest_part_goes_first() {
        let mut backlog = Backlog::default();
        (0..100).for_each(|number| backlog.note_owed(InodeId(number), 0..10));
        backlog.note_damage(InodeId(3), 2..4);
        backlog.note_weakest(InodeId(70));
        assert_eq!(Vec::from_iter(backlog.all_damage()), [(InodeId(3), 2..4)]);
        assert_eq!([(); 2].map(|()| backlog.start_next()), [Some(InodeId(70)), Some(InodeId(0))]);
    }
}
