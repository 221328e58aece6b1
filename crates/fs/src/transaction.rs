//! Atomic changes to several inodes, on any sets. "Transactions" in docs/PROTOCOL.md has the protocol and its rules.
//!
//! A call describes its change as a [`Transaction`], and [`run`] makes one [`attempt`] after another. If the client
//! dies, whoever meets one of its intents [finishes](abandoned) the attempt.

mod abandoned;
mod ancestry;
mod attempt;
mod hints;
mod holds;
mod pause;

use std::collections::{BTreeMap, BTreeSet};

use futures::future::try_join_all;
use parking_lot::Mutex;
use sixfold_protocol::{InodeId, OpId};

pub(crate) use self::abandoned::get_past;
pub use self::abandoned::{conclude, resolve_abandoned};
use self::attempt::Attempt;
use self::hints::Hints;
use self::holds::Holds;
pub(crate) use self::pause::Pause;
use crate::item::{DirEntry, Name};
use crate::ops::{AwaitResolved, Edit, InheritedGroup, SetName};
use crate::retries::Retries;
use crate::{Client, Conflict, Error, Result};

/// Ranks must stop rising, or three calls in a ring could each overtake the next for ever.
const SENIORITY_MAX: u32 = 8;
/// A call holds its names once so many attempts have been outdated. One says little, since it may have gone by a hint.
const HOLD_AFTER: u32 = 2;

/// A name, with its directory.
pub(crate) type Place = (InodeId, Name);

/// What a client keeps from one transaction to the next.
#[derive(Default)]
pub(crate) struct Coordinator {
    pub(crate) hints: Hints,
    /// The numbers of the vote slots whose records may still be asked for.
    vote_slots: Mutex<BTreeSet<u32>>,
    /// The attempts that are still collecting votes.
    under_way: Mutex<BTreeSet<OpId>>,
}

/// A change of one or two names. The edits of the inodes that lose or change a name follow from these.
pub(crate) struct Transaction {
    /// The name that is made, replaced or removed. Its directory is always a decider.
    pub(crate) target: (InodeId, SetName),
    /// The other name of a rename.
    pub(crate) source: Option<(InodeId, SetName)>,
    /// For a create or a link, the edit of the inode that gets the name.
    pub(crate) arrival: Option<Edit>,
    /// For a create, the group that the directory handed down.
    pub(crate) inherited_group: Option<InheritedGroup>,
    /// Whether any file will do as the victim, so that the transaction can queue for its name.
    pub(crate) takes_any_victim: bool,
}

impl Transaction {
    /// A transaction that points a name elsewhere.
    pub(crate) fn new((dir, name): &Place, from: Option<DirEntry>, to: Option<DirEntry>) -> Self {
        let target = (*dir, SetName { name: name.clone(), from, to });
        Self { target, source: None, arrival: None, inherited_group: None, takes_any_victim: false }
    }

    /// The same, with a second name.
    pub(crate) fn and(self, place: &Place, from: Option<DirEntry>, to: Option<DirEntry>) -> Self {
        Self { source: Some(Self::new(place, from, to).target), ..self }
    }
}

/// What a call has learnt from its attempts so far.
#[derive(Default)]
struct Lessons {
    /// How many attempts have failed, up to [`SENIORITY_MAX`].
    seniority: u32,
    /// How many attempts have had the wrong idea of a name.
    outdated: u32,
    /// Orders the calls that have the same seniority.
    tie_break: u32,
    /// The directories that need to know who owns their files. They cannot see that themselves.
    sticky: BTreeSet<InodeId>,
    /// The abort watermarks that it has met. By the next attempt, the leader may have forgotten the inode.
    abort_watermarks: BTreeMap<InodeId, u64>,
}

/// Makes the change that `plan` gives, and returns it. `plan` is told what the `names` lead to, and is asked again
/// before each attempt.
///
/// A change that has no `names` fails with [`Conflict::Outdated`] if a name is not as it expects.
pub(crate) async fn run<F: Future<Output = Result<Transaction>>>(
    client: &Client,
    names: &[Place],
    plan: impl Fn(Vec<Option<DirEntry>>) -> F,
) -> Result<Transaction> {
    let mut holds = Holds::default();
    let outcome = attempt_until_done(client, names, plan, &mut holds).await;
    holds.end(client);
    outcome
}

async fn attempt_until_done<F: Future<Output = Result<Transaction>>>(
    client: &Client,
    names: &[Place],
    plan: impl Fn(Vec<Option<DirEntry>>) -> F,
    holds: &mut Holds,
) -> Result<Transaction> {
    let look_up = || try_join_all(names.iter().map(|(dir, name)| client.entry(*dir, name)));
    let hints = client.coordinator().hints.take(client, names);
    let mut are_hints = hints.is_some() && !names.is_empty();
    let mut entries = if let Some(hints) = hints { hints } else { look_up().await? };
    let OpId { client: seed, counter } = client.new_id();
    let tie_break = xxhash_rust::xxh3::xxh3_64_with_seed(&counter.to_le_bytes(), seed.0) as u32;
    let mut lessons = Lessons { tie_break, ..Lessons::default() };
    let (mut retries, mut dir) = (Retries::default(), names.first().map_or(InodeId::ROOT, |(dir, _)| *dir));
    let mut must_rehearse = false;
    loop {
        let (mut is_planned, is_rehearsal) = (false, std::mem::take(&mut must_rehearse));
        let attempt = async {
            let transaction = plan(entries.clone()).await?;
            (is_planned, dir) = (true, transaction.target.0);
            let attempt = Attempt::new(client, transaction, &lessons);
            let outcome = if is_rehearsal { Err(attempt.rehearse().await) } else { attempt.run().await };
            outcome.map_err(Error::not_found_if_gone)
        };
        let (conflict, refusal) = match attempt.await {
            Ok(transaction) => return Ok(transaction),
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
        retries.next(client, dir).await?;
        let was_outdated = conflict == Conflict::Outdated;
        let was_outranked = matches!(conflict, Conflict::Outranked { .. });
        lessons.learn(client, conflict).await?;
        if was_outdated && lessons.outdated >= HOLD_AFTER {
            holds.lay(client, names, lessons.rank()).await?;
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

impl Lessons {
    /// The rank of the next attempt. It is above that of a link.
    fn rank(&self) -> u64 {
        u64::from(self.seniority + 1) << 32 | u64::from(self.tie_break)
    }

    /// The attempt's own intents are on their way out by now, so it may wait for anything. The call's holds stay, but only
    /// lower ranks wait for those.
    async fn learn(&mut self, client: &Client, conflict: Conflict) -> Result<()> {
        self.seniority = SENIORITY_MAX.min(self.seniority + 1);
        match conflict {
            Conflict::Outranked { inode, tx } => {
                client.apply(inode, AwaitResolved(tx)).await.map_err(Error::nothing_changed)?
            }
            Conflict::Outdated => self.outdated += 1,
            Conflict::Sticky(dir) if self.sticky.contains(&dir) => _ = self.sticky.remove(&dir),
            Conflict::Sticky(dir) => _ = self.sticky.insert(dir),
            Conflict::BelowAbortWatermark { inode, mark } => _ = self.abort_watermarks.insert(inode, mark),
            _ => {}
        }
        Ok(())
    }
}
