//! Atomic changes to several inodes, on any sets. docs/design/transactions.md has the protocol and its rules.
//!
//! A call describes its change as a [`Transaction`], and its driver makes one [`attempt`] after another. That is the
//! call's own client, or a home to which it has sent an [`errand`]. If the driver dies, whoever meets one of its intents [finishes](abandoned) the attempt.

mod abandoned;
mod ancestry;
mod attempt;
mod change;
mod earmarks;
mod errand;
mod far_votes;
mod hints;
mod lines;
mod outage;
mod pause;
mod receipts;
mod vote_slots;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use futures::future::try_join_all;
use hashlink::LinkedHashMap;
use parking_lot::Mutex;
use sixfold_protocol::timing::{EXTRA_PATIENCE_MAX, INTENT_PATIENCE};
use sixfold_protocol::{InodeId, Instant, OpId, unless_planted};

pub(crate) use self::abandoned::get_past;
pub use self::abandoned::{conclude, resolve_abandoned_if};
pub use self::ancestry::DEPTH_MAX;
use self::attempt::Attempt;
pub use self::change::{Change, Rename};
use self::earmarks::Earmarks;
pub(crate) use self::errand::Errand;
pub(crate) use self::far_votes::FarVotes;
use self::hints::Hints;
use self::lines::Lines;
use self::outage::LastRefusal;
pub(crate) use self::pause::Pause;
use self::vote_slots::VoteSlots;
use crate::item::{DirEntry, Name};
use crate::ops::{AwaitResolved, Edit, Heritage, RunErrand, SetName};
use crate::retries::Retries;
use crate::{Client, Conflict, Error, Result};

/// A call earmarks its names once a directory has found it outdated, or once so many attempts have failed in other ways.
const EARMARK_AFTER: u32 = 3;
/// A client drives a call to its end once so many errands, and spells of its own, have come to nothing. It may then earmark
/// a name for its round trips, so no passing trouble of a home may bring a whole crowd this far.
const HANDOVERS_MAX: u32 = 8;
/// The low bits of a rank are random. They order the calls that began within the same millisecond.
const TIE_BREAK_BITS: u32 = 18;

/// A name, with its directory.
pub(crate) type Place = (InodeId, Name);

/// What a client keeps from one transaction to the next.
#[derive(Default)]
pub(crate) struct Coordinator {
    pub(crate) hints: Hints,
    vote_slots: Mutex<VoteSlots>,
    lines: Lines,
    /// The directories in which this client leaves every change to the home, and when it last did. The oldest come first.
    left_to_homes: Mutex<LinkedHashMap<InodeId, Instant>>,
    /// The attempts that are still collecting votes.
    under_way: Mutex<BTreeSet<OpId>>,
    last_refusal: LastRefusal,
}

/// A change of one or two names. The edits of the inodes that lose or change a name follow from these.
#[derive(Clone)]
pub(crate) struct Transaction {
    /// The name that is made, replaced or removed. Its directory is always a decider.
    pub(crate) target: (InodeId, SetName),
    /// The other name of a rename.
    pub(crate) source: Option<(InodeId, SetName)>,
    /// For a create or a link, the edit of the inode that gets the name.
    pub(crate) arrival: Option<Edit>,
    /// For a create, what the directory has handed down.
    pub(crate) heritage: Option<Heritage>,
    /// Whether any file will do as the victim, so that an errand can take a place in the line for its name.
    pub(crate) takes_any_victim: bool,
    /// The entry that goes is known to be stale, so what it leads to has no part.
    pub(crate) spares_victim: bool,
}

impl Transaction {
    /// A transaction that points a name elsewhere.
    pub(crate) fn new((dir, name): &Place, from: Option<DirEntry>, to: Option<DirEntry>) -> Self {
        let target = (*dir, SetName { name: name.clone(), from, to });
        Self {
            target,
            source: None,
            arrival: None,
            heritage: None,
            takes_any_victim: false,
            spares_victim: false,
        }
    }

    /// The same, with a second name.
    pub(crate) fn and(self, place: &Place, from: Option<DirEntry>, to: Option<DirEntry>) -> Self {
        Self { source: Some(Self::new(place, from, to).target), ..self }
    }

    /// Its names, of which the target is the last.
    fn places(&self) -> Vec<Place> {
        self.source.iter().chain([&self.target]).map(|(dir, edit)| (*dir, edit.name.clone())).collect()
    }
}

/// What a call has learnt from its attempts so far.
#[derive(Default)]
struct Lessons {
    /// How many attempts have failed.
    losses: u32,
    /// The older the call, the higher (rule 8).
    rank: u64,
    /// The directories that need to know who owns their files. They cannot see that themselves.
    sticky: BTreeSet<InodeId>,
    /// The abort watermarks that it has met. By the next attempt, the leader may have forgotten the inode.
    abort_watermarks: BTreeMap<InodeId, u64>,
    ancestors: ancestry::Known,
    /// An attempt has taken so long that it was aborted.
    has_been_slow: bool,
    /// See [`Intent::patience_ms`](crate::inode::Intent::patience_ms).
    patience: Duration,
    /// For an errand, the name at which its attempts take turns, and whether they may share it.
    turns_at: Option<(Place, bool)>,
}

/// When a driver gives a call up with a conflict, for another to go on.
#[derive(Clone, Copy, PartialEq)]
enum Stamina {
    /// After its first attempt.
    Once,
    /// Like the next, or before any attempt if it finds its name contended.
    UnlessContended,
    /// When it has lost a race, or has been too slow for a rename, in a directory that it does not lead.
    UntilCrowded,
    Endless,
}

/// Makes the change of a `target` that `describe` gives, which rests on what the `names` lead to. `describe` is told whether
/// this client is the driver.
pub(crate) async fn make<F: Future<Output = Result<Change>>>(
    client: &Client,
    target: &Place,
    names: &[Place],
    describe: impl Fn(bool) -> F,
) -> Result<()> {
    let (dir, rank) = (target.0, rank_of_new_call(client));
    let dirs = Vec::from_iter(names.iter().map(|(dir, _)| *dir).chain([dir]));
    let plan = async |entries| describe(true).await?.plan(client, target, entries).await;
    let mut is_driver = !errand::is_left_to_home(client, dir, &dirs);
    // A removal's rivals seldom get in its way, and its errand would take a sync more.
    let is_removal = names.len() == 1;
    if !is_removal && client.coordinator().hints.has(target, client.now()) {
        is_driver &= !errand::is_contended(client, target);
    }
    let mut handovers = 0;
    loop {
        let outcome = match errand::may_send(client, &dirs).filter(|_| handovers < HANDOVERS_MAX) {
            Some(locked) if !is_driver => {
                let (name, change) = (target.1.clone(), describe(false).await?);
                let order = RunErrand { name, change, rank, hints: Vec::new(), locked };
                let outcome = errand::send(client, dir, names, order).await;
                client.coordinator().last_refusal.note(&outcome, client.now());
                outcome
            }
            locked => {
                let stamina = match (locked, handovers) {
                    (None, _) => Stamina::Endless,
                    (Some(_), 0) if !is_removal => Stamina::UnlessContended,
                    (Some(_), _) => Stamina::UntilCrowded,
                };
                Box::pin(drive(client, dir, names, &plan, rank, stamina)).await
            }
        };
        is_driver = match outcome {
            Err(Error::Conflict(Conflict::HandedBack)) => !is_driver,
            Err(Error::Conflict(conflict)) if conflict != Conflict::Outdated || !names.is_empty() => {
                client.count(|stats| stats.transactions_retried += 1);
                client.is_ours(dir)
            }
            outcome => return outcome,
        };
        handovers += 1;
    }
}

/// Drives the change that `plan` gives, whose target is in `dir`. `plan` is told what the `names` lead to, and is asked again
/// before each attempt.
///
/// A change that has no `names` fails with [`Conflict::Outdated`] if a name is not as it expects.
pub(crate) async fn run<F: Future<Output = Result<Transaction>>>(
    client: &Client,
    dir: InodeId,
    names: &[Place],
    plan: impl Fn(Vec<Option<DirEntry>>) -> F,
) -> Result<()> {
    drive(client, dir, names, plan, rank_of_new_call(client), Stamina::Endless).await
}

async fn drive<F: Future<Output = Result<Transaction>>>(
    client: &Client,
    dir: InodeId,
    names: &[Place],
    plan: impl Fn(Vec<Option<DirEntry>>) -> F,
    rank: u64,
    stamina: Stamina,
) -> Result<()> {
    // A change without `names` makes calls of its own to plan, so only its attempts pass the gates as wholes.
    let (client, _gate_places) =
        &client.enter_gates_for_steps(&Vec::from_iter(names.iter().map(|(dir, _)| *dir))).await?;
    let Coordinator { hints, last_refusal, .. } = client.coordinator();
    let mut outcome = last_refusal.repeat(client, dir.set()).await;
    if outcome.is_ok() {
        let (hints, lessons) = (hints.take(client, names), Lessons { rank, ..Lessons::default() });
        outcome = attempt_until_done(client, dir, (names, hints), plan, lessons, stamina).await;
    }
    last_refusal.note(&outcome, client.now());
    outcome
}

async fn attempt_until_done<F: Future<Output = Result<Transaction>>>(
    client: &Client,
    dir: InodeId,
    (names, hints): (&[Place], Option<Vec<Option<DirEntry>>>),
    plan: impl Fn(Vec<Option<DirEntry>>) -> F,
    mut lessons: Lessons,
    stamina: Stamina,
) -> Result<()> {
    let look_up = || try_join_all(names.iter().map(|(dir, name)| client.entry(*dir, name)));
    let (mut earmarks, mut turn) = (Earmarks::new(client), lessons.await_turn(client).await?);
    let mut are_hints = hints.is_some() && !names.is_empty();
    let mut entries = if let Some(hints) = hints { hints } else { look_up().await? };
    if stamina == Stamina::UnlessContended && errand::has_rivals(client, names, &entries) {
        let hints = &client.coordinator().hints;
        names
            .iter()
            .zip(entries)
            .for_each(|((dir, name), entry)| hints.note(*dir, name, entry, client.now()));
        return Err(Error::Conflict(Conflict::HandedBack));
    }
    let (mut retries, mut places) = (Retries::default(), names.to_vec());
    let mut must_rehearse = false;
    loop {
        let (mut is_planned, is_rehearsal) = (false, std::mem::take(&mut must_rehearse));
        let began = client.now();
        let attempt = async {
            let transaction = plan(entries.clone()).await?;
            (is_planned, places) = (true, transaction.places());
            let (client, _gate_places) = &client.enter_gates_for_steps(&[transaction.target.0]).await?;
            let attempt = Attempt::new(client, transaction, &lessons, turn.as_ref());
            let outcome = if is_rehearsal { Err(attempt.rehearse().await) } else { attempt.run().await };
            outcome.map_err(Error::not_found_if_gone)
        };
        let (conflict, refusal) = match attempt.await {
            outcome @ (Ok(()) | Err(Error::Conflict(Conflict::HandedBack))) => return outcome,
            Err(Error::Conflict(conflict)) if conflict != Conflict::Outdated || !names.is_empty() => {
                client.count(|stats| stats.transactions_retried += 1);
                (conflict, None)
            }
            Err(error) if is_planned && is_rehearsal => return Err(error),
            Err(error) if error.may_be_outdated() && (are_hints || matches!(entries[..], [Some(_), ..])) => {
                (Conflict::Outdated, Some(error))
            }
            Err(error) => return Err(error),
        };
        if matches!(conflict, Conflict::Aborted | Conflict::BelowAbortWatermark { .. }) {
            lessons.note_abort_after(client.now() - began);
        }
        let has_shared = turn.take().is_some_and(|turn| turn.is_shared());
        retries.next(client, dir).await?;
        let was_outdated =
            conflict == Conflict::Outdated && matches!(refusal, None | Some(Error::StaleName(_)));
        let was_outranked = matches!(conflict, Conflict::Outranked { .. });
        let has_lost = was_outdated || was_outranked || lessons.has_been_slow && names.len() > 1;
        let may_hand_over = matches!(stamina, Stamina::UnlessContended | Stamina::UntilCrowded);
        if may_hand_over && has_lost && !client.is_ours(dir) {
            if lessons.has_been_slow {
                client.note_crowd(dir);
            }
            return Err(Error::Conflict(Conflict::HandedBack));
        }
        lessons.learn(client, conflict).await?;
        if stamina == Stamina::Once {
            return Err(refusal.unwrap_or(Error::Conflict(Conflict::Aborted)));
        }
        turn = lessons.await_turn(client).await?;
        // A call that goes on losing lays its earmarks anew, since somebody may have taken them for abandoned. But those that
        // share a line must not hold each other up, or they would never commit together again.
        if !has_shared && (was_outdated || lessons.losses.is_multiple_of(EARMARK_AFTER)) {
            earmarks
                .lay(unless_planted!(&places, "transaction-12-earmark-no-name", &[]), lessons.rank)
                .await?;
        }
        let before = std::mem::replace(&mut entries, look_up().await?);
        if was_outranked || before != entries {
            retries.note_progress();
        }
        // The plan's refusal stands if the names led to what it was about both before and after it. An inode's needs more.
        match refusal.filter(|_| before == entries) {
            Some(_) if is_planned => must_rehearse = true,
            Some(error) if !are_hints => return Err(error),
            _ => {}
        }
        are_hints = false;
    }
}

/// The rank of a call that begins now. It lies between that of a link and that of a pause.
fn rank_of_new_call(client: &Client) -> u64 {
    let random = client.draw();
    let age = (u64::MAX - client.ticket().0) >> (TIE_BREAK_BITS + 2);
    (1 << 62) | (age << TIE_BREAK_BITS) | (random >> (u64::BITS - TIE_BREAK_BITS))
}

impl Lessons {
    /// Waits until an errand's next attempt may run. No other call takes turns.
    async fn await_turn<'a>(&self, client: &'a Client) -> Result<Option<lines::Turn<'a>>> {
        let Some(((target, shares), errand)) = self.turns_at.as_ref().zip(client.errand()) else {
            return Ok(None);
        };
        let turn = client.coordinator().lines.await_turn(target, *shares).await;
        errand.go_on(client).map(|()| Some(turn))
    }

    /// One slow attempt may be bad luck. After a second, the call would never commit within the usual time.
    fn note_abort_after(&mut self, time: Duration) {
        if time >= INTENT_PATIENCE.least() && std::mem::replace(&mut self.has_been_slow, true) {
            self.patience = time.clamp(self.patience, EXTRA_PATIENCE_MAX);
        }
    }

    /// The attempt's own intents are on their way out by now, so it may wait for anything. The call's earmarks stay, but only
    /// lower ranks wait for those.
    async fn learn(&mut self, client: &Client, conflict: Conflict) -> Result<()> {
        self.losses += 1;
        // Rule 10. Any other conflict strikes a whole line at once, whose calls must not then run one at a time.
        if let Some((_, shares)) = self.turns_at.as_mut().filter(|_| conflict == Conflict::Outdated) {
            *shares = false;
        }
        // The ticket clock starts again if its whole set does, and every later call would then pass for older.
        self.rank = self.rank.max(rank_of_new_call(client));
        match conflict {
            Conflict::Outranked { inode, tx } => {
                client.apply(inode, AwaitResolved(tx)).await.map_err(Error::nothing_changed)?
            }
            Conflict::Sticky(dir) if self.sticky.contains(&dir) => _ = self.sticky.remove(&dir),
            Conflict::Sticky(dir) => _ = self.sticky.insert(dir),
            Conflict::BelowAbortWatermark { inode, mark } => _ = self.abort_watermarks.insert(inode, mark),
            _ => {}
        }
        Ok(())
    }
}
