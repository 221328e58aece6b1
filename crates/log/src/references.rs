//! This client's [references](sixfold_protocol::reference), and whether it is sure to hear of each change.
//!
//! It is **sure** while three servers vouch for it that have had the reference since before it last read
//! the inode. Otherwise its user is told that it is out of touch, and later to read the inode again.
//!
//! Nobody else can write while this client has an inode's lock, or a lease on all of it. A reference that
//! begins under such **cover** is told to the servers only when it has lasted a while, or just before the
//! cover is given up. So a file that is open for a moment, and that nobody else changes, costs no message.
//! A directory's cover lasts as long as its lease is renewed, so that its reference can go with the next ping.
//!
//! [`Flags::KEEPS`] needs no answer and goes with the next ping. The servers wait for every client's pings
//! before they delete an inode that has lost its last name.

mod delayed_recalls;
mod reference;
mod sureness;
mod vouches;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use futures::channel::oneshot;
use sixfold_protocol::read_lease::Part;
use sixfold_protocol::reference::{Flags, Notice};
use sixfold_protocol::timing::{COVER_USED_FOR, UNUSED_FLAGS_MAX};
use sixfold_protocol::{ClientId, InodeId, Instant, ServerId, SetId};

use self::delayed_recalls::DelayedRecalls;
use self::reference::{Cover, Reference, Touch};
use self::sureness::Sureness;
use self::vouches::Vouches;
use crate::notices::{News, Notices};
use crate::session::Sessions;

/// After an outage every reference needs a read, and a mount may have one to each of a million directories.
const REVIEWS_MAX: usize = 64;

#[derive(Default)]
pub(crate) struct References {
    all: BTreeMap<InodeId, Reference>,
    vouches: Vouches,
    pub(crate) notices: Notices,
    delayed_recalls: DelayedRecalls,
    /// Those with new flags, by when the servers must be told.
    untold: BTreeSet<(Instant, InodeId)>,
    /// The directories among them that have a cover. They go with any other message of references to their set.
    unhurried: BTreeSet<(SetId, InodeId)>,
    /// Those whose flags may differ from what the servers have. The next ping looks at them.
    changed: BTreeSet<InodeId>,
    /// Those that the user is to read again, with files ahead of directories.
    to_review: BTreeSet<(bool, InodeId)>,
    /// The same, for those that can wait for the next ping.
    to_review_later: BTreeSet<(bool, InodeId)>,
    /// By the numbers of their news.
    under_review: BTreeMap<u64, InodeId>,
    /// The news of being out of touch that the user has yet to heed.
    unheeded_doubts: BTreeSet<u64>,
    sureness: Sureness,
    serial: u64,
}

impl References {
    pub(crate) fn add(&mut self, inode: InodeId, flags: Flags, covered_until: Option<Instant>, now: Instant) {
        let reference = self.all.entry(inode).or_default();
        reference.count_users(flags, 1);
        self.vouches.count_users(inode.set(), flags, 1);
        self.changed.insert(inode);
        if reference.told.contains(flags - Flags::KEEPS) {
            return;
        }
        let mut due = now;
        if let Some(end) = covered_until {
            self.delayed_recalls.begin(inode);
            let end = reference.cover.map_or(end, |cover| cover.end);
            let cover = *reference.cover.insert(Cover { end, flags: reference.wanted() | reference.told });
            due = cover.told_by();
            self.unhurried.extend(inode.is_directory().then_some((inode.set(), inode)));
            self.note_cover(inode, end, now);
        }
        self.untold.insert((due, inode));
    }

    /// Puts off telling the servers of the directories that are due, as far as their leases have been renewed `until` later.
    pub(crate) fn prolong_covers(&mut self, until: impl Fn(InodeId) -> Option<Instant>, now: Instant) {
        let due = self.untold.range(..(now + COVER_USED_FOR / 4, InodeId(0)));
        let due = due.filter(|(_, inode)| self.unhurried.contains(&(inode.set(), *inode)));
        for (at, inode) in Vec::from_iter(due.copied()) {
            let Some(reference) = self.all.get_mut(&inode) else { continue };
            let wanted = reference.wanted() - Flags::KEEPS;
            let cover = reference.cover.as_mut().filter(|it| now < it.end && it.flags.contains(wanted));
            if let Some((cover, end)) = cover.zip(until(inode)) {
                cover.end = end;
                self.untold.remove(&(at, inode));
                self.untold.insert((cover.told_by(), inode));
                self.note_cover(inode, end, now);
            }
        }
    }

    /// Returns whether the servers still keep the inode for this client, although no user does.
    ///
    /// The other flags that the servers know of stay for a while, in case they are wanted again.
    pub(crate) fn remove(
        &mut self,
        sessions: &mut Sessions,
        inode: InodeId,
        flags: Flags,
        now: Instant,
    ) -> bool {
        let reference = self.all.get_mut(&inode).expect("a reference lasts while it has users");
        reference.count_users(flags, -1);
        reference.used_at = now;
        self.vouches.count_users(inode.set(), flags, -1);
        let (wanted, told) = (reference.wanted(), reference.told);
        reference.keep_only(wanted | told);
        let is_told = told.contains(wanted - Flags::KEEPS);
        if is_told && !reference.awaits_servers() && reference.cover.take().is_some() {
            self.delayed_recalls.end(sessions, inode);
        }
        if (wanted | told).is_empty() {
            self.all.remove(&inode);
            self.changed.remove(&inode);
        } else {
            self.changed.insert(inode);
        }
        (told - wanted).contains(Flags::KEEPS)
    }

    /// Tells the servers of flags that a user is about to want. They stay as those of a user that has just gone.
    pub(crate) fn tell_ahead(&mut self, sessions: &mut Sessions, inode: InodeId, flags: Flags, now: Instant) {
        sessions.need(inode.set(), now);
        self.add(inode, flags, None, now);
        self.tell(sessions, [inode]);
        self.remove(sessions, inode, flags, now);
    }

    pub(crate) fn wanted(&self, inode: InodeId) -> Flags {
        self.all.get(&inode).map(Reference::wanted).unwrap_or_default()
    }

    pub(crate) fn is_sure(&self, inode: InodeId, flags: Flags, now: Instant) -> bool {
        self.all.get(&inode).is_some_and(|reference| {
            reference.has_read(flags) && reference.is_in_touch(self.vouches.of(inode.set(), now), now)
        })
    }

    pub(crate) fn has_sizes_since(&self, inode: InodeId, now: Instant) -> Option<u64> {
        self.is_sure(inode, Flags::ATTRIBUTES | Flags::SIZE, now).then(|| self.all[&inode].has_sizes_since)
    }

    /// Where to wait until a read can make this client sure, unless it can already.
    pub(crate) fn await_servers(&mut self, inode: InodeId, now: Instant) -> Option<oneshot::Receiver<()>> {
        let vouching = self.vouches.of(inode.set(), now);
        let reference = self.all.get_mut(&inode).filter(|it| !it.is_ready_to_read(vouching, now))?;
        let (waiter, ready) = oneshot::channel();
        reference.waiters.retain(|waiter| !waiter.is_canceled());
        reference.waiters.push(waiter);
        Some(ready)
    }

    pub(crate) fn begin_reading(&mut self, inode: InodeId) -> u64 {
        self.serial += 1;
        self.all.get_mut(&inode).map_or(0, |reference| reference.begin_reading(self.serial))
    }

    pub(crate) fn end_reading(&mut self, inode: InodeId, reading: u64, seen: Option<u64>, now: Instant) {
        let Some(reference) = self.all.get_mut(&inode) else { return };
        reference.end_reading(reading);
        reference.seen = seen;
        if reference.touch == Touch::New {
            reference.touch = Touch::In;
        }
        self.assess(inode, now);
    }

    pub(crate) fn doubt(&mut self, inode: InodeId, now: Instant) {
        let Some(reference) = self.all.get_mut(&inode) else { return };
        reference.forget_reads();
        self.assess(inode, now);
        self.report_sureness(now);
    }

    /// The servers tell nobody of a silent client's flags, nor that client that they have passed it over.
    pub(crate) fn claimed_until(&self, sessions: &Sessions, inode: InodeId, flag: Flags) -> Instant {
        let reference = self.all.get(&inode).filter(|it| it.claimed.contains(flag));
        reference.map_or(Instant(0), |it| sessions.heard_until(inode.set(), it.claimed_at))
    }

    pub(crate) fn note_claimed(
        &mut self,
        sessions: &Sessions,
        inode: InodeId,
        flag: Flags,
        asked_at: Instant,
    ) {
        let Some(reference) = self.all.get_mut(&inode) else { return };
        if sessions.heard_until(inode.set(), reference.claimed_at) <= asked_at {
            reference.claimed = Flags::empty();
        }
        (reference.claimed, reference.claimed_at) = (reference.claimed | flag, asked_at);
    }

    /// Must come before an inode's cover is given up. Returns whether a reference still rests on that cover.
    ///
    /// A lock may be released regardless, because each server gets the reference before the release.
    pub(crate) fn uncover(&mut self, sessions: &mut Sessions, inode: InodeId) -> bool {
        self.tell(sessions, [inode]);
        self.rests_on_cover(inode)
    }

    pub(crate) fn rests_on_cover(&self, inode: InodeId) -> bool {
        self.all.get(&inode).is_some_and(|reference| reference.cover.is_some())
    }

    /// Answers the recall of a read lease, once no reference rests on that lease.
    pub(crate) fn answer_recall(
        &mut self,
        sessions: &mut Sessions,
        (home, inode): (ServerId, InodeId),
        part: &Part,
        serial: u64,
    ) {
        if *part == Part::Whole {
            self.uncover(sessions, inode);
        }
        self.delayed_recalls.answer(sessions, home, inode, part, serial);
    }

    /// Tells the servers of the new flags of these references, in one message for each.
    pub(crate) fn tell(&mut self, sessions: &mut Sessions, inodes: impl IntoIterator<Item = InodeId>) {
        self.serial += 1;
        let mut by_set = BTreeMap::<SetId, Vec<_>>::new();
        let mut news = |inode| Some((inode, self.all.get_mut(&inode)?.tell_new_flags(self.serial)?));
        for (inode, flags) in inodes.into_iter().filter_map(&mut news) {
            by_set.entry(inode.set()).or_default().push((inode, flags));
        }
        for (set, mut references) in by_set {
            let others = self.unhurried.extract_if((set, InodeId(0))..=(set, InodeId(u64::MAX)), |_| true);
            references.extend(others.filter_map(|(_, inode)| news(inode)));
            for server in set.servers() {
                self.vouches.send(sessions, server, Some(self.serial), &references);
            }
        }
    }

    /// Tells a server that has none of these references of them.
    fn tell_again(&mut self, sessions: &mut Sessions, server: ServerId, inodes: Vec<InodeId>, now: Instant) {
        let mut references = Vec::new();
        for inode in inodes {
            if let Some(reference) = self.all.get_mut(&inode).filter(|it| !it.told.is_empty()) {
                reference.lose(server.slot());
                references.push((inode, reference.told));
                self.assess(inode, now);
            }
        }
        self.serial += 1;
        let is_followed = references.iter().any(|(_, flags)| flags.intersects(Flags::FOLLOWS));
        self.vouches.send(sessions, server, is_followed.then_some(self.serial), &references);
    }

    pub(crate) fn handle_welcome(&mut self, sessions: &mut Sessions, server: ServerId, now: Instant) {
        self.vouches.handle_welcome(sessions, server);
        self.tell_again(sessions, server, self.of_set(server.set()), now);
    }

    pub(crate) fn handle_dropped(
        &mut self,
        sessions: &mut Sessions,
        server: ServerId,
        inode: InodeId,
        now: Instant,
    ) {
        self.tell_again(sessions, server, vec![inode], now);
    }

    pub(crate) fn follow_sessions(&mut self, sessions: &Sessions) {
        self.vouches.follow_sessions(sessions);
    }

    pub(crate) fn handle_pong(&mut self, server: ServerId, pinged_at: Instant, vouches_for: Duration) {
        self.vouches.handle_pong(server, pinged_at, vouches_for);
    }

    pub(crate) fn handle_referenced(
        &mut self,
        sessions: &mut Sessions,
        server: ServerId,
        serial: u64,
        now: Instant,
    ) {
        for inode in self.vouches.handle_referenced(server, serial) {
            let Some(reference) = self.all.get_mut(&inode) else { continue };
            if reference.confirm(server.slot(), serial, now) {
                self.delayed_recalls.end(sessions, inode);
            }
            self.assess(inode, now);
        }
    }

    /// Takes a notice that `server` has passed on from `sender`. This client has `seen` a committed entry.
    pub(crate) fn handle_notice(
        &mut self,
        sessions: &mut Sessions,
        (server, sender, inode): (ServerId, ClientId, InodeId),
        notice: Notice,
        seen: Option<u64>,
        now: Instant,
    ) {
        let concerns = notice.change.concerns;
        let stays = |it: &mut Reference| {
            it.wanted().intersects(concerns) || notice.value.is_some() && it.outlasts(concerns)
        };
        if !self.all.get_mut(&inode).is_some_and(stays) {
            self.trim(sessions, [inode], |_| true);
        }
        let seen = seen.max(self.all.get(&inode).and_then(|reference| reference.seen));
        let heard = self.all.get_mut(&inode).map(|reference| &mut **reference.heard.get_or_insert_default());
        self.notices.handle_notice(
            sessions,
            (server, sender, inode),
            notice,
            (heard, seen),
            (now, self.vouches.first_end()),
        );
    }

    /// The user has dealt with the news that had this number.
    pub(crate) fn heeded(&mut self, sessions: &mut Sessions, inode: InodeId, number: u64, now: Instant) {
        // Whoever has asked must not be refused for a flag that only lingers, nor miss one that has just been taken.
        if self.notices.is_question(number) {
            self.tell(sessions, [inode]);
            self.trim(sessions, [inode], |_| true);
        }
        self.notices.confirm(sessions, inode, number);
        self.unheeded_doubts.remove(&number);
        let Some(reference) = self.under_review.remove(&number).and(self.all.get_mut(&inode)) else { return };
        if reference.touch == Touch::New {
            // The read has failed, and the user waits for another review.
            reference.touch = Touch::Out;
        }
        if self.needs_review(inode, now) {
            self.to_review_later.insert((inode.is_directory(), inode));
        }
    }

    /// Tells the servers which inodes are kept, and gives up the unused flags of those that `is_over`.
    fn trim(
        &mut self,
        sessions: &mut Sessions,
        inodes: impl IntoIterator<Item = InodeId>,
        is_over: impl Fn(&Reference) -> bool,
    ) {
        let mut by_set = BTreeMap::<SetId, Vec<_>>::new();
        for inode in inodes {
            let Some(reference) = self.all.get_mut(&inode) else { continue };
            let (wanted, told) = (reference.wanted(), reference.told);
            let lingering = if is_over(reference) { Flags::empty() } else { told - Flags::KEEPS };
            reference.told = wanted & (told | Flags::KEEPS) | lingering;
            reference.keep_only(wanted | reference.told);
            if reference.told != told {
                by_set.entry(inode.set()).or_default().push((inode, reference.told));
            }
            if reference.told != wanted {
                self.changed.insert(inode);
            } else if !reference.awaits_servers() && reference.cover.take().is_some() {
                self.delayed_recalls.end(sessions, inode);
            }
            if (wanted | reference.told).is_empty() {
                self.all.remove(&inode);
            }
        }
        for (set, references) in by_set {
            for server in set.servers() {
                self.vouches.send(sessions, server, None, &references);
            }
        }
    }

    /// Does all that can wait for a ping. This must come just before the pings.
    pub(crate) fn before_pings(&mut self, sessions: &mut Sessions, now: Instant) {
        let unhurried = std::mem::take(&mut self.unhurried);
        self.tell(sessions, unhurried.into_iter().map(|(_, inode)| inode));
        let changed = std::mem::take(&mut self.changed);
        self.trim(sessions, changed, |reference| now >= reference.used_at + UNUSED_FLAGS_MAX);
        self.to_review.append(&mut self.to_review_later);
    }

    /// Does what is due, and returns when more will be.
    pub(crate) fn run(&mut self, sessions: &mut Sessions, now: Instant) -> Option<Instant> {
        if self.untold.first().is_some_and(|(due, _)| now >= *due) {
            self.tell_due(sessions, now);
        }
        for set in self.vouches.take_changed_sets(now) {
            for inode in self.of_set(set) {
                self.assess(inode, now);
            }
        }
        while self.under_review.len() < REVIEWS_MAX
            && let Some((_, inode)) = self.to_review.pop_first()
        {
            self.review(inode, now);
        }
        let vouches = self.vouches.run(sessions, self.unheeded_doubts.is_empty(), now);
        let report = self.report_sureness(now);
        [self.untold.first().map(|(due, _)| *due), vouches, report, self.notices.run(sessions, now)]
            .into_iter()
            .flatten()
            .min()
    }

    /// Those that are nearly due share the messages. Each is looked at once more when its cover has run out.
    fn tell_due(&mut self, sessions: &mut Sessions, now: Instant) {
        let later = self.untold.split_off(&(now + COVER_USED_FOR / 4, InodeId(0)));
        let mut due = Vec::new();
        for (at, inode) in std::mem::replace(&mut self.untold, later) {
            let Some(reference) = self.all.get(&inode) else { continue };
            let cover = reference.cover.filter(|cover| now < cover.end);
            // The time may have been set for an earlier reference to the same inode.
            let is_early = |cover: Cover| {
                cover.flags.contains(reference.wanted() - Flags::KEEPS) && at < cover.told_by()
            };
            if !cover.is_some_and(is_early) {
                self.untold.extend(cover.map(|cover| (cover.end, inode)));
                due.push(inode);
            }
        }
        self.tell(sessions, due.iter().copied());
        for inode in due {
            self.assess(inode, now);
        }
    }

    /// Acts on any change in how a reference stands.
    fn assess(&mut self, inode: InodeId, now: Instant) {
        let vouching = self.vouches.of(inode.set(), now);
        let Some(reference) = self.all.get_mut(&inode) else { return };
        reference.note_any_gap(now);
        let is_in_touch = reference.is_in_touch(vouching, now);
        let was_in_touch = std::mem::replace(&mut reference.was_in_touch, is_in_touch);
        let may_be_trusted = was_in_touch || reference.touch == Touch::In;
        if may_be_trusted && !is_in_touch && reference.wanted().intersects(Flags::COPIES) {
            reference.touch = Touch::Out;
            self.unheeded_doubts.extend(self.notices.deliver(inode, News::OutOfTouch));
        }
        if reference.is_ready_to_read(vouching, now) {
            reference.wake_waiters();
        }
        let is_urgent = reference.touch == Touch::Out
            || !reference.is_being_read() && !reference.has_read(reference.wanted());
        if self.needs_review(inode, now) {
            let queue = if is_urgent { &mut self.to_review } else { &mut self.to_review_later };
            queue.insert((inode.is_directory(), inode));
        }
    }

    fn needs_review(&self, inode: InodeId, now: Instant) -> bool {
        let vouching = self.vouches.of(inode.set(), now);
        self.all.get(&inode).is_some_and(|reference| {
            reference.gains_by_reading(vouching)
                || reference.touch == Touch::Out && reference.is_in_touch(vouching, now)
        })
    }

    fn review(&mut self, inode: InodeId, now: Instant) {
        if !self.needs_review(inode, now) || self.under_review.values().any(|it| *it == inode) {
            return;
        }
        let reference = self.all.get_mut(&inode).expect("it needs a review");
        let after_gap = reference.touch != Touch::In || !reference.has_read(reference.wanted());
        if reference.touch == Touch::Out {
            reference.touch = Touch::New;
        }
        self.under_review.extend(self.notices.deliver(inode, News::Review { after_gap }).zip(Some(inode)));
    }

    fn of_set(&self, set: SetId) -> Vec<InodeId> {
        self.all.keys().copied().filter(|inode| inode.set() == set).collect()
    }
}
