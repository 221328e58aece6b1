//! Noticing that one set has gone back in time and another has not, as after the restore of one from a backup.
//!
//! A file may then have more names than it counts, and removing one would delete it. No inode can tell, because a file usually
//! goes back together with its old name. So each set's counter keeps a [`Tally`] for each other set, and a mount advances both
//! tallies after it has changed names across the two. A set hears of a number only once its peer has committed that number.
//! So if it has heard of more than the peer has, the peer has lost committed writes. The two then **disagree**. Their tallies
//! stand still, and mounts remove and move no names, until `sixfold fsck --repair` has mended the tree.
//!
//! No call fails for want of a tally. Sets that cannot be asked are taken to agree.

use std::collections::{BTreeMap, BTreeSet};

use parking_lot::Mutex;
use serde::Deserialize;
use sixfold_protocol::timing::{OWN_ATTEMPT_POLL, TALLY_EVERY, TALLY_PATIENCE, WAIT_MAX};
use sixfold_protocol::{InodeId, Instant, SetId};

use crate::ops::{TallyStep, UpdateTally};
use crate::{Client, Error, Result};

/// What a set knows of its dealings with one peer.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Deserialize)]
pub struct Tally {
    /// How often this tally has been advanced.
    pub own: u64,
    /// The highest `own` that the peer is known to have committed.
    pub heard: u64,
}

/// Two sets, of which the first has the lower number.
type Pair = [SetId; 2];

/// A mount's work on the tallies. Other clients have none.
#[derive(Default)]
pub(crate) struct Tallies(Mutex<Option<Work>>);

#[derive(Default)]
struct Work {
    /// Until then a set that does not answer may only be waiting for its first connections.
    starting_until: Instant,
    /// By set: since when its servers must have heard from this mount, or else its pairs are put in `doubts` again.
    present_since: Vec<Instant>,
    /// The pairs that are not known to agree.
    doubts: BTreeMap<Pair, Doubt>,
    /// The pairs for which a task is advancing the tallies.
    advancing: BTreeSet<Pair>,
    /// Those of them across which names have changed since that task last began.
    due: BTreeSet<Pair>,
}

#[derive(Default)]
struct Doubt {
    disagrees: bool,
    is_being_checked: bool,
    /// Until when calls wait for that check. The first to wait while both sets can write sets it.
    awaited_until: Option<Instant>,
    next_check: Instant,
}

impl Client {
    /// From now on this client advances the tallies, and heeds them.
    pub fn keep_tallies(&self) {
        let work = Work { starting_until: self.now() + TALLY_PATIENCE, ..Work::default() };
        self.tallies().0.lock().insert(work).start_checks(self, InodeId::ROOT.set());
    }

    /// Takes one step on the tallies of two sets. Gives the set that has gone back, if either has.
    pub async fn compare_tallies(&self, [one, other]: [SetId; 2], step: TallyStep) -> Result<Option<SetId>> {
        let update = async |set, peer, step, theirs| {
            self.apply(InodeId::counter(set), UpdateTally { peer, step, theirs }).await
        };
        // What a set has heard must be read first, or its peer's number could be from before that.
        let heard = update(other, one, TallyStep::Look, Tally::default()).await?.heard;
        let of_one = update(one, other, step, Tally { own: 0, heard }).await?;
        if of_one.own < heard {
            return Ok(Some(one));
        }
        let of_other = update(other, one, step, of_one).await?;
        if of_other.own < of_one.heard {
            return Ok(Some(other));
        }
        if step != TallyStep::Look {
            update(one, other, step, of_other).await?;
        }
        Ok(None)
    }

    /// Fails while any two sets disagree. A call that is to take a name from `dir` asks first.
    pub(crate) async fn check_tallies(&self, dir: InodeId) -> Result<()> {
        let began = self.now();
        while self.tallies().holds(|work| work.must_wait(self, dir.set(), began)) {
            self.sleep(OWN_ATTEMPT_POLL).await;
        }
        match self.tallies().holds(|work| work.doubts.values().any(|doubt| doubt.disagrees)) {
            true => Err(Error::NotPermitted),
            false => Ok(()),
        }
    }

    /// Notes that a transaction over these sets has committed, or may have.
    pub(crate) fn note_crossing(&self, sets: impl Iterator<Item = SetId>) {
        let Some(work) = &mut *self.tallies().0.lock() else { return };
        let sets = BTreeSet::from_iter(sets);
        for pair in sets.iter().flat_map(|other| sets.range(..other).map(|one| [*one, *other])) {
            work.due.insert(pair);
            if work.advancing.insert(pair) {
                self.spawn(advance_while_due(self.for_itself(), pair));
            }
        }
    }
}

impl Tallies {
    fn holds(&self, test: impl FnOnce(&mut Work) -> bool) -> bool {
        self.0.lock().as_mut().is_some_and(test)
    }

    fn with<T>(&self, change: impl FnOnce(&mut Work) -> T) -> T {
        change(self.0.lock().as_mut().expect("only a client that keeps tallies has tasks for them"))
    }
}

impl Work {
    /// Starts the checks that are due. Gives those under way whose sets may answer, which a call's own set is taken to do.
    fn start_checks(&mut self, client: &Client, own: SetId) -> Vec<(Pair, &mut Doubt)> {
        self.doubt_unwatched_sets(client);
        let (now, mut under_way) = (client.now(), Vec::new());
        let may_answer = |set: &SetId| now < self.starting_until || *set == own || client.is_writable(*set);
        for (&pair, doubt) in self.doubts.iter_mut().filter(|(pair, _)| pair.iter().all(may_answer)) {
            if !doubt.is_being_checked && now >= doubt.next_check {
                (doubt.is_being_checked, doubt.awaited_until) = (true, None);
                client.spawn(check(client.for_itself(), pair));
            }
            under_way.extend(doubt.is_being_checked.then_some((pair, doubt)));
        }
        under_way
    }

    /// A mount that is in touch with a set notices by itself if that goes back. One that is new to it, or has been away, may not.
    fn doubt_unwatched_sets(&mut self, client: &Client) {
        let (now, sets) = (client.now(), (0..client.sets() as u16).map(SetId));
        for set in sets.clone().filter(|_| sets.len() > 1) {
            // The first pongs may still be on their way.
            let anew = now + TALLY_PATIENCE;
            match self.present_since.get_mut(usize::from(set.0)) {
                Some(since) if now < *since || now < client.present_until(set, *since) => continue,
                Some(since) => *since = anew,
                None => self.present_since.push(anew),
            }
            for other in sets.clone().filter(|other| *other != set) {
                self.doubts.entry([set.min(other), set.max(other)]).or_default();
            }
        }
    }

    /// Whether a call in the set `own` must wait for a check. One that is slow holds calls up only once. But an outage must not
    /// use that up, since a set that comes back may have been restored.
    fn must_wait(&mut self, client: &Client, own: SetId, began: Instant) -> bool {
        let now = client.now();
        let until = |(pair, doubt): (Pair, &mut Doubt)| match can_write(client, pair) {
            true => *doubt.awaited_until.get_or_insert(now + TALLY_PATIENCE),
            false => began + TALLY_PATIENCE,
        };
        let until = self.start_checks(client, own).into_iter().map(until).max();
        until.is_some_and(|until| now < until.min(began + 2 * TALLY_PATIENCE))
    }

    fn note_disagreement(&mut self, client: &Client, pair: Pair, behind: SetId) {
        if !std::mem::replace(&mut self.doubts.entry(pair).or_default().disagrees, true) {
            let ahead = if behind == pair[0] { pair[1] } else { pair[0] };
            tracing::error!(
                "set {behind} has gone back in time and set {ahead} has not, so removing a name could delete a file \
                 that has another; unlink, rmdir and rename fail with EPERM until `sixfold fsck --repair` has run"
            );
            client.spawn(check_until_mended(client.for_itself(), pair));
        }
    }
}

fn can_write(client: &Client, pair: Pair) -> bool {
    pair.iter().all(|set| client.is_writable(*set))
}

async fn check(client: Client, pair: Pair) {
    let outcome = client.compare_tallies(pair, TallyStep::Look).await;
    // After an outage, the next check is due at once.
    let next_check = if can_write(&client, pair) { client.now() + TALLY_EVERY } else { client.now() };
    client.tallies().with(|work| {
        let doubt = work.doubts.entry(pair).or_default();
        (doubt.is_being_checked, doubt.next_check) = (false, next_check);
        match outcome {
            Ok(None) if work.doubts.remove(&pair).is_some_and(|doubt| doubt.disagrees) => {
                tracing::info!("sets {} and {} agree again, so names can be removed", pair[0], pair[1]);
            }
            Ok(None) => {}
            Ok(Some(behind)) => work.note_disagreement(&client, pair, behind),
            Err(error) => tracing::debug!(?pair, %error, "cannot compare the tallies of two sets"),
        }
    });
}

/// A mount must learn of the repair while it can ask, or a later outage of one set would stop the removals in all.
async fn check_until_mended(client: Client, pair: Pair) {
    let disagrees = |work: &mut Work| {
        work.start_checks(&client, pair[0]);
        work.doubts.get(&pair).is_some_and(|doubt| doubt.disagrees)
    };
    while client.tallies().holds(disagrees) {
        client.sleep(TALLY_EVERY).await;
    }
}

/// Advances the tallies at once, and then at a slow pace for as long as more changes come.
async fn advance_while_due(client: Client, pair: Pair) {
    let mut failing_since = None;
    while client.tallies().with(|work| work.due.remove(&pair) || !work.advancing.remove(&pair)) {
        match client.compare_tallies(pair, TallyStep::Advance).await {
            Ok(behind) => {
                failing_since = None;
                behind.inspect(|behind| {
                    client.tallies().with(|work| work.note_disagreement(&client, pair, *behind))
                });
            }
            // A counter that is ruined must not keep the volume changing for ever.
            Err(_) if client.now() - *failing_since.get_or_insert(client.now()) >= WAIT_MAX => {}
            Err(_) => _ = client.tallies().with(|work| work.due.insert(pair)),
        }
        client.sleep(TALLY_EVERY).await;
    }
}
