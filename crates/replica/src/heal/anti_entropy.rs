//! Finding out what this server has missed, whether it was down, cut off, or given an old or empty disk.
//!
//! A **pass** compares a digest of each bucket of inodes with the other servers, lists the buckets that differ, and
//! repairs each inode on which a peer is ahead. When a pass has finished, the server has synced everything that was
//! acknowledged before the pass began. That is how a store that has lost data becomes intact again.
//!
//! A pass relies on intact peers only, except in a salvage, which needs all five peers.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::pin::pin;
use std::time::Duration;

use futures::channel::mpsc;
use futures::future::{self, Either, join, select};
use futures::stream::FuturesUnordered;
use futures::{SinkExt, Stream, StreamExt, stream};
use sixfold_protocol::entry::ReplicaState;
use sixfold_protocol::generation::Loss;
use sixfold_protocol::inventory::{Cursor, Page, Scope};
use sixfold_protocol::query::{Answer, Query};
use sixfold_protocol::salvage::Step;
use sixfold_protocol::{BootId, FORGETFUL_MAX, InodeId, SET_SIZE, ServerId, Version, unless_planted};

use super::repair::{Found, has_no_trace, is_beyond_proof, is_contradicted, may_be_committed};
use super::small::BATCH_MAX;
use super::{Healer, Result, RetryReason};
use crate::peering::{Peering, WITNESSES_MIN};
use crate::sync_point::SyncPoint;

/// The rest between two passes of anti-entropy, while nothing is amiss.
const ANTI_ENTROPY_EVERY: Duration = Duration::from_secs(10);
/// How often anti-entropy checks whether it may go on.
const ANTI_ENTROPY_POLL: Duration = Duration::from_millis(100);
/// The shortest rest after a pass that has failed.
const REST_MIN: Duration = Duration::from_millis(500);
/// How long a pass waits for prepared entries to be committed or dropped. That outlasts a dead holder.
const SETTLE_WITHIN: Duration = Duration::from_secs(10);
const BATCH_MIN: usize = 16;
/// What an obstacle is about, if it is about no one inode.
const THE_LIST: &str = "the list of inodes";

/// By peer, the buckets in which it differs from this server.
type Differing = BTreeMap<ServerId, BTreeSet<u16>>;

/// By inode, the newest version that may be committed. `None` means that no peer is ahead.
type Targets = BTreeMap<InodeId, Option<Version>>;

/// One page's targets, and how many buckets are left after it.
type Listed = (Targets, usize);

/// What takes one of the places for repairs.
enum Work {
    One(InodeId, Option<Version>),
    /// Those of them that are small and new to this server.
    Many(Vec<(InodeId, Option<Version>)>),
}

/// What a pass's repairs have come to so far.
#[derive(Default)]
struct Tally {
    repaired_before: u64,
    buckets_left: usize,
    /// The inodes that wait for a prepared entry to be committed or dropped.
    unsettled: Targets,
    disputed: BTreeSet<InodeId>,
    /// The first failure of any other kind.
    failure: Option<RetryReason>,
}

/// How things stood when a pass began. A pass during which they change counts for nothing.
#[derive(Clone, Copy, PartialEq)]
struct Occasion {
    has_lost_data: bool,
    is_salvage: bool,
}

impl Occasion {
    fn of(peering: &Peering) -> Self {
        Self { has_lost_data: peering.loss().is_some(), is_salvage: peering.is_at(Step::Run) }
    }
}

impl Healer {
    pub(super) async fn run_anti_entropy(self) {
        let mut failing_since = None;
        loop {
            self.local().backlog().begin_pass();
            let occasion = Occasion::of(self.local().peering());
            let mut runs = self.local().peering().runs();
            let result = self.pass(occasion).await;
            // A server that has just started hears of its peers only during its first pass.
            if result.is_ok() {
                let heard = self.local().peering().runs();
                runs = std::array::from_fn(|slot| runs[slot].or(heard[slot]));
            }
            self.end_pass(occasion, &result);
            failing_since = failing_since.or(Some(self.now())).filter(|_| result.is_err());
            // A pass that has failed for long is worth no more than one while nothing is amiss.
            let rest = failing_since.map_or(ANTI_ENTROPY_EVERY, |since| {
                ((self.now() - since) / 8).clamp(REST_MIN, ANTI_ENTROPY_EVERY)
            });
            for _ in 0..rest.div_duration_f32(ANTI_ENTROPY_POLL) as u32 {
                self.peers.sleep(ANTI_ENTROPY_POLL).await;
                let local = &mut self.local();
                let has_new_peers = rest > REST_MIN && have_several_started(runs, local.peering().runs());
                if has_new_peers
                    || local.backlog().is_pass_requested()
                    || Occasion::of(local.peering()) != occasion
                {
                    failing_since = None;
                    break;
                }
            }
        }
    }

    fn end_pass(&self, occasion: Occasion, result: &Result<Vec<ServerId>>) {
        let local = &mut self.local();
        local.backlog().end_pass(result.is_ok());
        if result.is_ok() {
            local.review_holding();
        }
        let subject = local.backlog().failed_on.take().map_or(THE_LIST.into(), |it| format!("inode {it}"));
        local.backlog().obstacle = result.as_ref().err().map(|reason| format!("{subject}: {reason}"));
        if matches!(result, Err(RetryReason::TooFewSources)) {
            local.backlog().forget_passes();
        }
        match result {
            Ok(_) if occasion.is_salvage => local.note_salvaged(),
            Ok(_) if local.backlog().count_disputed() > 0 && !may_catch_up_in_dispute(local.peering()) => {}
            Ok(witnesses) => local.note_pass(witnesses),
            Err(reason) => tracing::debug!(%reason, "an anti-entropy pass did not finish"),
        }
    }

    /// Keeps the answers of the peers that a pass may rely on, and fails unless those are enough.
    fn keep_witnesses<T>(&self, occasion: Occasion, answers: &mut BTreeMap<ServerId, T>) -> Result<()> {
        let local = self.local();
        let peering = local.peering();
        answers.retain(|&peer, _| occasion.is_salvage || peering.is_intact(peer));
        let needed = if occasion.is_salvage { SET_SIZE - 1 } else { WITNESSES_MIN };
        let goes_on = answers.len() >= needed && peering.may_heal() && Occasion::of(peering) == occasion;
        goes_on.then_some(()).ok_or(RetryReason::TooFewSources)
    }

    /// Returns the peers that the pass has relied on.
    async fn pass(&self, occasion: Occasion) -> Result<Vec<ServerId>> {
        let runs = self.local().peering().runs();
        // A bucket that is equal at any moment of the pass needs no repair. Most buckets that differ only because a
        // write is on its way are equal a moment later.
        let mut differing = self.compare(self.others(), occasion).await?;
        if differing.values().any(|buckets| !buckets.is_empty()) {
            self.peers.sleep(ANTI_ENTROPY_POLL).await;
            let again = self.compare(differing.keys().copied().collect(), occasion).await?;
            differing.retain(|peer, _| again.contains_key(peer));
            for (peer, buckets) in &mut differing {
                buckets.retain(|bucket| again[peer].contains(bucket));
            }
        }
        let was_ahead = self.repair_buckets(&differing, occasion).await?;
        // A store can have lost receipts and marks only before it started, or with a loss that is known.
        if occasion.has_lost_data || !self.local().peering().is_compared() {
            let copied = self.copy_ledgers(differing.keys().copied().collect()).await;
            differing.retain(|peer, _| copied.contains(peer));
        }
        // The pass has compared what was logged, and a power cut could still take some of that away.
        let point = SyncPoint::all(self.local().store());
        self.wait_until_synced(point).await?;
        // The peers that the pass relied on may have turned out to be old meanwhile.
        self.keep_witnesses(occasion, &mut differing)?;
        let witnesses = Vec::from_iter(differing.into_keys());
        if !was_ahead && !occasion.is_salvage {
            self.local().note_matched(&witnesses, runs);
        }
        Ok(witnesses)
    }

    /// Returns whether this store had any entry that most of its peers lacked.
    async fn repair_buckets(&self, differing: &Differing, occasion: Occasion) -> Result<bool> {
        let mut tally = Tally { repaired_before: self.local().stats().repaired_inodes, ..Tally::default() };
        let (lister, pages) = mpsc::channel(0);
        let (listed, ()) = join(
            self.list_buckets(differing, occasion, lister),
            self.mend_all(pages, occasion, true, &mut tally),
        )
        .await;
        let was_ahead = listed?;
        // A hostile writer can leave any number of entries that never settle, so they all share one wait.
        let deadline = self.now() + SETTLE_WITHIN;
        while !tally.unsettled.is_empty() {
            self.peers.sleep(ANTI_ENTROPY_POLL).await;
            let page = stream::iter([(std::mem::take(&mut tally.unsettled), 0)]);
            self.mend_all(page, occasion, self.now() < deadline, &mut tally).await;
        }
        self.local().backlog().note_disputed(tally.disputed);
        tally.failure.map_or(Ok(was_ahead), Err)
    }

    /// Lists each page while the last is being repaired, so that one huge file does not hold the next page up.
    async fn list_buckets(
        &self,
        differing: &Differing,
        occasion: Occasion,
        mut pages: mpsc::Sender<Listed>,
    ) -> Result<bool> {
        let mut was_ahead = false;
        let mut cursor = Cursor::new(BTreeSet::from_iter(differing.values().flatten().copied()));
        while let Some(scope) = cursor.scope() {
            let may_dispute = !self.local().peering().is_set_salvaging();
            let (mut ours, theirs) = self.pages(scope, differing, occasion).await?;
            // The first pass after a start fails for lack of peers, and the next may last for hours.
            self.local().backlog().obstacle.take_if(|obstacle| obstacle.starts_with(THE_LIST));
            let (peers, mut theirs): (Vec<_>, Vec<_>) = theirs.into_iter().unzip();
            cursor.advance(theirs.iter_mut().chain([&mut ours]));
            // Peers that have just started list their inodes before they vote, so this comes before their first reader.
            for (&inode, &ours) in &ours.inodes {
                let theirs = states_of(inode, &theirs);
                was_ahead |= !may_be_committed(ours.last, &theirs) || is_contradicted(ours, &theirs);
                // A list does not show which of the peers that have committed nothing are deleting the inode.
                let theirs =
                    peers.iter().copied().zip(theirs).filter(|(_, it)| it.committed != Version::ZERO);
                if may_dispute
                    && !ours.partial
                    && self.with_local(|it| is_beyond_proof(it, inode, ours.committed, theirs))?
                {
                    self.local().dispute(inode, ours.committed);
                }
            }
            _ = pages.send((targets(&ours, &theirs, occasion), cursor.buckets_left())).await;
        }
        Ok(was_ahead)
    }

    async fn mend_all(
        &self,
        pages: impl Stream<Item = Listed>,
        occasion: Occasion,
        may_wait: bool,
        tally: &mut Tally,
    ) {
        let (mut pages, mut is_listed) = (pin!(pages), false);
        let (mut queue, mut running) = (VecDeque::new(), FuturesUnordered::new());
        while !(is_listed && queue.is_empty() && running.is_empty()) {
            while running.len() < self.places_for_pass()
                && let Some(work) = queue.pop_front()
            {
                running.push(self.work_on(work, occasion, may_wait));
            }
            let (has_queue, is_running) = (!queue.is_empty(), !running.is_empty());
            let ended = async { if is_running { running.next().await } else { future::pending().await } };
            let more = async {
                match (has_queue, is_listed) {
                    // There may be more places by then.
                    (true, _) => self.peers.sleep(ANTI_ENTROPY_POLL).await,
                    (false, false) => return Some(pages.next().await),
                    (false, true) => future::pending().await,
                }
                None
            };
            let event = match select(pin!(ended), pin!(more)).await {
                Either::Left((ended, _)) => Either::Left(ended),
                Either::Right((page, _)) => Either::Right(page),
            };
            match event {
                Either::Left(Some((Work::One(inode, target), repair))) => {
                    self.count(inode, target, repair, may_wait, tally)
                }
                Either::Left(Some((Work::Many(left), _))) => {
                    left.into_iter()
                        .rev()
                        .for_each(|(inode, target)| queue.push_front(Work::One(inode, target)));
                }
                Either::Right(Some(Some((targets, buckets_left)))) => {
                    tally.buckets_left = buckets_left;
                    queue = work_for(targets);
                }
                Either::Right(Some(None)) => is_listed = true,
                Either::Left(None) | Either::Right(None) => {}
            }
            let has_repaired = self.local().stats().repaired_inodes > tally.repaired_before;
            self.local().backlog().note_buckets_left(if has_repaired { tally.buckets_left } else { 0 });
        }
    }

    /// The weakest inodes have tasks of their own, and go first.
    fn places_for_pass(&self) -> usize {
        let local = &mut self.local();
        if local.backlog().count_weakest() > 0 { 1 } else { local.backlog().pace.places() }
    }

    /// Of many inodes, it gives back those that still need an ordinary repair.
    async fn work_on(&self, work: Work, occasion: Occasion, may_wait: bool) -> (Work, Result<()>) {
        match work {
            Work::One(inode, target) => (work, self.mend(inode, target, occasion, may_wait).await),
            Work::Many(mut targets) => {
                let repaired = self.repair_small(&Vec::from_iter(targets.iter().map(|it| it.0))).await;
                targets.retain(|&(inode, target)| {
                    !(repaired.contains(&inode) && self.has_reached(inode, target).unwrap_or(false))
                });
                (Work::Many(targets), Ok(()))
            }
        }
    }

    /// One inode that cannot be repaired must not keep the rest from being repaired.
    fn count(
        &self,
        inode: InodeId,
        target: Option<Version>,
        repair: Result<()>,
        may_wait: bool,
        tally: &mut Tally,
    ) {
        match repair {
            Ok(()) => {}
            Err(RetryReason::Disputed) => _ = tally.disputed.insert(inode),
            Err(RetryReason::Unsettled) if may_wait => _ = tally.unsettled.insert(inode, target),
            Err(reason) => {
                tally.failure.get_or_insert(reason);
                self.local().backlog().failed_on.get_or_insert(inode);
            }
        }
    }

    async fn compare(&self, peers: Vec<ServerId>, occasion: Occasion) -> Result<Differing> {
        let digests = self.local().store().digests().to_vec();
        let mut differing = BTreeMap::new();
        for (peer, answer) in self.ask_each(&peers, Query::Compare(digests)).await {
            if let Answer::Buckets(buckets) = answer {
                differing.insert(peer, buckets.into_iter().collect());
            }
        }
        self.keep_witnesses(occasion, &mut differing)?;
        Ok(differing)
    }

    /// This server's page of `scope`, and those of the peers that the pass relies on.
    async fn pages(
        &self,
        scope: Scope,
        differing: &Differing,
        occasion: Occasion,
    ) -> Result<(Page, BTreeMap<ServerId, Page>)> {
        let ours = self.own_inventory(&scope).await?;
        let peers: Vec<ServerId> = differing.keys().copied().collect();
        let mut theirs = BTreeMap::new();
        for (peer, answer) in self.ask_each(&peers, Query::Inventory(scope)).await {
            if let Answer::Inventory(page) = answer {
                theirs.insert(peer, page);
            }
        }
        self.keep_witnesses(occasion, &mut theirs)?;
        Ok((ours, theirs))
    }

    /// Does all that a pass owes to one inode. If it `may_wait`, an unsettled inode is not yet suspected of being ruined.
    async fn mend(
        &self,
        inode: InodeId,
        target: Option<Version>,
        occasion: Occasion,
        may_wait: bool,
    ) -> Result<()> {
        // With too few voters no recovery can settle a prepared entry, so a salvage leaves those for later.
        if occasion.is_salvage {
            return self.reach(inode, None).await;
        }
        let may_wait = may_wait && !self.local().backlog().ruins().has(inode);
        let now = self.now();
        let has_waited = self.local().backlog().has_given_up_two_disks(now);
        match self.reach(inode, target).await {
            Err(RetryReason::Unsettled) if may_wait => Err(RetryReason::Unsettled),
            Err(RetryReason::Undecided) if may_wait && !has_waited => Err(RetryReason::Unsettled),
            Err(
                reason @ (RetryReason::TooFewSources
                | RetryReason::Moved
                | RetryReason::Unsettled
                | RetryReason::Undecided),
            ) => self.pass_over_if_ruined(inode, reason).await,
            result => result,
        }
    }

    fn has_reached(&self, inode: InodeId, target: Option<Version>) -> Result<bool> {
        self.with_local(|local| {
            let replica = local.copy(inode)?;
            let has = |target| replica.replica_state.committed >= target || replica.holds(target);
            Ok(!replica.replica_state.partial && target.is_none_or(has))
        })
    }

    /// Repairs an inode, and succeeds if it then has `target`, or something committed that supersedes it.
    async fn reach(&self, inode: InodeId, target: Option<Version>) -> Result<()> {
        let reached = || self.has_reached(inode, target);
        // An old store that is ahead of its peers may have a stale copy, of which only a repair can rid it.
        if target.is_some() && !self.local().is_unconfirmed(inode) && reached()? {
            return Ok(());
        }
        self.claim(inode).await;
        let found = self.repair(inode).await;
        self.local().backlog().unclaim(inode);
        (found? == Found::Deleted || reached()?).then_some(()).ok_or(RetryReason::Unsettled)
    }
}

/// A few inodes are quicker side by side than together.
fn work_for(targets: Targets) -> VecDeque<Work> {
    match Vec::from_iter(targets) {
        few if unless_planted!(few.len() < BATCH_MIN, "repair-small-files-singly", true) => {
            few.into_iter().map(|(inode, target)| Work::One(inode, target)).collect()
        }
        many => many.chunks(BATCH_MAX).map(|batch| Work::Many(batch.to_vec())).collect(),
    }
}

/// A writer can tell a store that is catching up of a commit that never was. The store then keeps its copy, as an intact one
/// would, and its loss still ends. But if anything else suggests that its peers have the wrong folders, an operator decides.
fn may_catch_up_in_dispute(peering: &Peering) -> bool {
    peering.are_all_peers_intact() && peering.loss().is_some_and(|loss| loss != Loss::Diverged)
}

/// So many peers may have gone back together, unnoticed.
fn have_several_started(then: [Option<BootId>; SET_SIZE], now: [Option<BootId>; SET_SIZE]) -> bool {
    then.iter().zip(now).filter(|(then, now)| *then != now).count() > FORGETFUL_MAX
}

fn states_of(inode: InodeId, pages: &[Page]) -> Vec<ReplicaState> {
    pages.iter().map(|page| page.inodes.get(&inode).copied().unwrap_or_default()).collect()
}

/// The inodes of these pages that may need repair.
fn targets(ours: &Page, theirs: &[Page], occasion: Occasion) -> Targets {
    let inodes =
        BTreeSet::from_iter(theirs.iter().chain([ours]).flat_map(|page| page.inodes.keys().copied()));
    let mut targets = BTreeMap::new();
    for inode in inodes {
        let (ours, theirs) = (ours.inodes.get(&inode).copied().unwrap_or_default(), states_of(inode, theirs));
        let ends = theirs.iter().map(|theirs| theirs.last);
        let newest = ends
            .filter(|&end| occasion.is_salvage || may_be_committed(end, &theirs))
            .max()
            .unwrap_or_default();
        // An inode that peers lack may have been deleted while this server was away. One peer's lack means nothing,
        // except in a salvage, where that peer may hold the only tombstone.
        let lacks = |theirs: &&ReplicaState| {
            has_no_trace(theirs) && !has_no_trace(&ours) || theirs.last < ours.committed
        };
        let lacking_max = if occasion.is_salvage { 0 } else { 1 };
        if ours.last != newest && ours.committed < newest {
            targets.insert(inode, Some(newest));
        } else if ours.partial || theirs.iter().filter(lacks).count() > lacking_max {
            targets.insert(inode, None);
        }
    }
    targets
}
