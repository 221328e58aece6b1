//! Which of its groups a home hands over to its peers, because calls queue here and not there.
//!
//! The home judges itself, by how late the forwarded calls reach it. So it does not matter whether it is short of processor time or
//! has the busiest groups. Only a group's first home hands it over, so a group never goes round the set. Nothing here bears on
//! safety: the locks follow the calls, as between any two holders.

use std::cmp::Reverse;
use std::collections::BTreeSet;
use std::ops::Range;
use std::time::Duration;

use sixfold_protocol::hash::{HashMap, HashSet};
use sixfold_protocol::machine::{Action, LinkId};
use sixfold_protocol::message::{Heirs, Reply};
use sixfold_protocol::{GroupId, Instant, SET_SIZE};

/// The calls of one round give one measure of the queue.
const ROUND: Duration = Duration::from_millis(250);
/// A home that has fewer callers in a round hands over no first group. One client's link or clock could make the whole queue.
const CALLERS_MIN: usize = 16;
/// No call counts as later than this.
const LATE_MAX: Duration = Duration::from_secs(1);
/// A queue is worth leaving if it is twice as long as the other, and this much more.
const GAIN_MIN: Duration = Duration::from_millis(3);
/// A queue must stand for so many rounds, by when the peers have told of any that began at the same time.
const STANDS_FOR: u32 = 3;
/// The same before a group goes that has most of the calls. It may only take the queue along.
const STANDS_FOR_BUSIEST: u32 = 6;
/// How long the groups stay away, at first and after relapses. A slow server is quick whenever it has no work.
const HELD_FOR: Range<Duration> = Duration::from_secs(10)..Duration::from_secs(160);
const RELAPSE_TIMES: u32 = 4;

/// By slot, the queue of each peer's home that would take a group.
pub(crate) type Queues = [Option<Duration>; SET_SIZE];

#[derive(Default)]
pub(crate) struct HandOvers {
    heirs: Heirs,
    /// The clients that have been told of the heirs, and are told of each change.
    informed: BTreeSet<LinkId>,
    round_began_at: Instant,
    /// The calls of this round, and how late they were in all.
    calls: HashMap<GroupId, u32>,
    lateness: Duration,
    callers: HashSet<LinkId>,
    /// The mean of the last rounds.
    queue: Duration,
    delay_of_links: Duration,
    /// For how many rounds the queue has been far longer than most peers'.
    stood_for: u32,
    held_for: Duration,
    held_until: Instant,
    /// When the last group came back.
    returned_at: Option<Instant>,
}

fn is_far_longer(queue: Duration, other: Option<Duration>) -> bool {
    other.is_some_and(|other| queue > other.saturating_mul(2).saturating_add(GAIN_MIN))
}

impl HandOvers {
    /// The news for a client that has called about a group which has gone, unless it has had that. Such a call must not run
    /// here, or it would take the lock back. A client that knows has its reasons, or has sent the call a moment ago.
    pub(crate) fn redirect(&mut self, link: LinkId, group: GroupId) -> Option<Action> {
        (self.heirs.contains_key(&group.index_in_set()) && self.informed.insert(link))
            .then(|| self.tell(link))
    }

    pub(crate) fn note_call(&mut self, link: LinkId, group: GroupId, late_by: Duration) {
        if self.callers.len() < CALLERS_MIN {
            self.callers.insert(link);
        }
        *self.calls.entry(group).or_default() += 1;
        self.lateness += late_by.min(LATE_MAX);
    }

    /// Every comparison allows for [`GAIN_MIN`] of it already.
    pub(crate) fn note_delay_of_links(&mut self, delay: Duration) {
        self.delay_of_links = delay.saturating_sub(GAIN_MIN);
    }

    /// What the peers are told. A home that has handed groups over takes none. One that gets no calls has measured no queue,
    /// but would not be spared a delay that the whole network has.
    pub(crate) fn queue(&self) -> Option<Duration> {
        self.heirs.is_empty().then_some(self.queue.max(self.delay_of_links))
    }

    pub(crate) fn heirs(&self) -> &Heirs {
        &self.heirs
    }

    pub(crate) fn is_round_over(&self, now: Instant) -> bool {
        now - self.round_began_at >= ROUND
    }

    /// Moves groups for the home in `slot`. Returns whether any has moved, and then has the news in `actions`.
    pub(crate) fn end_round(
        &mut self,
        slot: usize,
        peers: Queues,
        now: Instant,
        actions: &mut Vec<Action>,
    ) -> bool {
        let (calls, lateness) = (std::mem::take(&mut self.calls), std::mem::take(&mut self.lateness));
        let count: u32 = calls.values().sum();
        let latest = lateness.checked_div(count).unwrap_or_default();
        (self.queue, self.round_began_at) = ((self.queue + latest) / 2, now);
        let shorter = peers.iter().filter(|&&peer| is_far_longer(latest, peer)).count();
        let has_crowd = self.callers.drain().len() >= CALLERS_MIN;
        let stands = shorter >= SET_SIZE / 2 && (has_crowd || !self.heirs.is_empty());
        self.stood_for = if stands { self.stood_for + 1 } else { 0 };
        let has_moved = if self.stood_for >= STANDS_FOR {
            let own = calls.into_iter().filter(|(group, _)| group.homes()[0] == slot);
            self.hand_over(own.collect(), count, peers.map(|peer| is_far_longer(latest, peer)), now)
        } else {
            !stands && self.take_one_back(now)
        };
        if has_moved {
            actions.extend(self.informed.iter().map(|&link| self.tell(link)));
        }
        has_moved
    }

    /// Gives up to half of all the calls to the peers that `have_room`.
    fn hand_over(
        &mut self,
        mut own: Vec<(GroupId, u32)>,
        all: u32,
        have_room: [bool; SET_SIZE],
        now: Instant,
    ) -> bool {
        own.retain(|(group, _)| !self.heirs.contains_key(&group.index_in_set()));
        own.sort_unstable_by_key(|&(group, calls)| (Reverse(calls), group.index_in_set()));
        let (mut left, before) =
            (if self.stood_for >= STANDS_FOR_BUSIEST { all } else { all / 2 }, self.heirs.len());
        for (group, calls) in own {
            if let Some(heir) = group.homes().into_iter().find(|&peer| have_room[peer] && calls <= left) {
                self.heirs.insert(group.index_in_set(), heir as u16);
                left -= calls;
            }
        }
        if self.heirs.len() == before {
            return false;
        }
        if now >= self.held_until {
            let has_relapsed = self.returned_at.is_some_and(|at| now - at < self.held_for);
            let longer = (self.held_for * RELAPSE_TIMES).min(HELD_FOR.end);
            self.held_for = if has_relapsed { longer } else { HELD_FOR.start };
        }
        // The next round still has calls that were sent before this.
        (self.held_until, self.stood_for) = (now + self.held_for, STANDS_FOR - 2);
        true
    }

    fn take_one_back(&mut self, now: Instant) -> bool {
        let has_returned = now >= self.held_until && self.heirs.pop_first().is_some();
        self.returned_at = self.returned_at.max(has_returned.then_some(now));
        has_returned
    }

    fn tell(&self, link: LinkId) -> Action {
        Action::Reply(link, Reply::HandsOver(self.heirs.clone()))
    }

    /// Forgets the clients whose sessions have ended.
    pub(crate) fn sweep(&mut self, is_open: impl Fn(LinkId) -> bool) {
        self.informed.retain(|link| is_open(*link));
    }
}
