//! Atomic changes to several inodes, on any sets.
//!
//! A transaction lays an intent on each of its inodes but the last, and then commits on its **primary**, which is
//! usually the last.
//! It cannot deadlock: it holds no lock from one step to the next, all transactions visit inodes in one order, and
//! each waits for another's intent only on an inode that comes after all of its own intents.
//!
//! If the client dies, whoever meets an intent asks the primary what was decided, and carries that out. So every step
//! but the commit may be repeated or left undone.
//!
//! Where there are two directories, the first attempt has them `vote` in place of the commit.

mod abandoned;
mod ancestry;
mod claim;
mod vote;

use std::collections::BTreeMap;
use std::pin::pin;

use futures::future::{join, join_all, pending, select};
use parking_lot::Mutex;
use sixfold_protocol::hash::HashMap;
use sixfold_protocol::timing::RECALL_AHEAD_AFTER;
use sixfold_protocol::{InodeId, OpId};

pub(crate) use self::abandoned::get_past;
pub use self::abandoned::resolve_abandoned;
pub(crate) use self::claim::Claim;
use self::vote::{VoteSlots, Voters};
use crate::inode::{Edit, Intent, Primary, TxRecord};
use crate::ops::{CommitEdits, Forget, Intend, RecallLeases, Resolve, SetCreationTime};
use crate::{Client, Conflict, Error, Result};

/// An abort watermark matters only to the next attempt, so forgetting them all costs a few transactions one more.
const ABORT_WATERMARKS_MAX: usize = 1024;

/// What a client remembers from one transaction to the next.
#[derive(Default)]
pub(crate) struct Coordinator {
    /// The abort watermarks that attempts have met. By the next attempt, the leader may have forgotten the inode.
    abort_watermarks: Mutex<HashMap<InodeId, u64>>,
    vote_slots: VoteSlots,
}

impl Coordinator {
    fn note_answer(&self, primary: InodeId, result: &Result<()>) {
        let Err(Error::Conflict(Conflict::BelowAbortWatermark(watermark))) = result else { return };
        let abort_watermarks = &mut *self.abort_watermarks.lock();
        if abort_watermarks.len() >= ABORT_WATERMARKS_MAX {
            abort_watermarks.clear();
        }
        abort_watermarks.insert(primary, *watermark);
    }
}

/// One attempt at a transaction. Its intents and its commit must all show the same primaries, or whoever aborts it
/// through an intent could raise an abort watermark that its commit then passes.
#[derive(Clone)]
pub(crate) struct Attempt {
    tx: OpId,
    primaries: Vec<Primary>,
}

impl Attempt {
    /// Begins an attempt that these inodes are to decide, as young as all that this client knows of them.
    pub(crate) fn begin(client: &Client, primaries: &[InodeId]) -> Self {
        let primary = |&inode| {
            let abort_watermark = client.coordinator().abort_watermarks.lock().get(&inode).copied();
            Primary { inode, seen: client.seen(inode).max(abort_watermark).unwrap_or(0) }
        };
        Self { tx: client.new_id(), primaries: primaries.iter().map(primary).collect() }
    }

    pub(crate) fn tx(&self) -> OpId {
        self.tx
    }

    pub(crate) fn intend(&self, client: &Client, edits: Vec<Edit>) -> Intend {
        Intend(Intent { tx: self.tx, primaries: self.primaries.clone(), edits, time: client.wall() })
    }
}

/// All transactions visit inodes by rank, and then by id.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Rank {
    /// Nobody else knows of a new inode yet, and it must not be the primary.
    New,
    File,
    Directory,
}

/// How an attempt ended, if not with an error.
enum Ended {
    Committed,
    /// It must give way to a move of this directory.
    Withdrawn(InodeId),
}

fn loses_name(inode: InodeId, edits: &[Edit]) -> bool {
    inode.is_directory() && edits.iter().any(|edit| matches!(edit, Edit::Parent(_) | Edit::Unlink))
}

/// Edits of several inodes, to be made all together or not at all.
#[derive(Default)]
pub(crate) struct Transaction {
    edits: BTreeMap<(Rank, InodeId), Vec<Edit>>,
    /// Directories that get a new parent, and that parent.
    moves: BTreeMap<InodeId, InodeId>,
    /// The first attempt, if its intents have been laid already.
    speculative: Option<Attempt>,
}

impl Transaction {
    pub(crate) fn with_speculative(speculative: Option<Attempt>) -> Self {
        Self { speculative, ..Self::default() }
    }

    pub(crate) fn edit(&mut self, inode: InodeId, edit: Edit) {
        let rank = match edit {
            Edit::Birth { .. } => Rank::New,
            _ if inode.is_directory() => Rank::Directory,
            _ => Rank::File,
        };
        self.edits.entry((rank, inode)).or_default().push(edit);
    }

    /// Notes that a directory gets another name. Only a new parent can make a loop.
    pub(crate) fn move_directory(&mut self, directory: InodeId, from: InodeId, to: InodeId) {
        self.edit(directory, Edit::Parent(to));
        if from != to {
            self.moves.insert(directory, to);
        }
    }

    /// Makes all the edits or none. Returns false if a name no longer leads where they expect.
    ///
    /// A sticky directory cannot see who owns its files, so it refuses until the files are asked too. Only then do
    /// they get that edit, because a file that is merely renamed otherwise takes no part.
    pub(crate) async fn run(mut self, client: &Client) -> Result<bool> {
        loop {
            match self.run_as_given(client).await {
                Err(Error::Sticky(dir)) => self.require_owners(dir),
                result => return result,
            }
        }
    }

    async fn run_as_given(&self, client: &Client) -> Result<bool> {
        let mut tries = 0;
        loop {
            tries += 1;
            let voters = (tries == 1).then(|| Voters::find(client, self)).flatten();
            let begin = || Attempt::begin(client, &voters.map_or(vec![self.primary()], Voters::directories));
            let attempt = self.speculative.clone().filter(|_| tries == 1).unwrap_or_else(begin);
            let (tx, mut others) = (attempt.tx, Vec::new());
            let ended = self.attempt(client, &attempt, voters, &mut others).await;
            // If the commit itself is in doubt, the intents stay for those who can reach the primary.
            if !ended.as_ref().is_err_and(Error::is_unknown) {
                let committed = matches!(ended, Ok(Ended::Committed));
                self.conclude_later(client, voters, TxRecord { tx, others }, committed);
            }
            match ended {
                Ok(Ended::Committed) => return Ok(true),
                Ok(Ended::Withdrawn(ancestor)) => ancestry::give_way(client, ancestor, tries).await?,
                Err(Error::Conflict(Conflict::BelowAbortWatermark(_) | Conflict::Blocked(_))) => {}
                Err(Error::Conflict(_)) => return Ok(false),
                Err(error) => return Err(error),
            }
            // An inode is born once. By now this one may have been collected without a trace.
            if let Some((Rank::New, inode)) = self.edits.keys().next() {
                return Err(Error::Gone(*inode));
            }
        }
    }

    /// Lays the intents and commits. Adds each inode that may have an intent to `others`.
    async fn attempt(
        &self,
        client: &Client,
        attempt: &Attempt,
        voters: Option<Voters>,
        others: &mut Vec<InodeId>,
    ) -> Result<Ended> {
        let (tx, mut last_edits) = (attempt.tx, Vec::new());
        for (inode, edits) in self.parts() {
            // A primary needs an intent too, to keep its place in the order, unless it is the last to be visited.
            let is_last = voters.is_some() || self.parts().last().is_some_and(|(last, _)| last == inode);
            if attempt.primaries.iter().any(|primary| primary.inode == inode)
                && is_last
                && !loses_name(inode, edits)
            {
                last_edits = edits.to_vec();
                continue;
            }
            others.push(inode);
            if self.speculative.as_ref().is_some_and(|start| start.tx == tx) {
                client.count(|stats| stats.speculative_intents_used += 1);
                continue;
            }
            let lay = client.apply_under_file_locks(inode, attempt.intend(client, edits.to_vec()));
            let laid = select(pin!(lay), pin!(self.recall_ahead(client, tx, others))).await.factor_first().0;
            others.pop_if(|_| matches!(laid, Err(Error::Conflict(_))));
            laid.map_err(Error::nothing_changed)?;
            if let Some(&parent) = self.moves.get(&inode)
                && let Some(ancestor) = ancestry::check(client, inode, parent).await?
            {
                // An exchange can meet its own other move only if that directory's name has changed.
                let is_own_move = self.moves.contains_key(&ancestor) && others.contains(&ancestor);
                return if is_own_move {
                    Err(Error::Conflict(Conflict::Outdated))
                } else {
                    Ok(Ended::Withdrawn(ancestor))
                };
            }
        }
        if let Some(voters) = voters {
            return voters.vote(client, self, attempt, others).await.map(|()| Ended::Committed);
        }
        let Primary { inode: primary, seen } = attempt.primaries[0];
        let record = TxRecord { tx, others: others.clone() };
        let commit = client.apply(primary, CommitEdits { record, edits: last_edits, seen });
        let result = join(commit, self.correct_creation_time(client)).await.0;
        client.coordinator().note_answer(primary, &result);
        result.map(|()| Ended::Committed)
    }

    /// Runs beside the intent on the last of the `visited` inodes, and never ends. If that intent is slow, it has the read
    /// leases on the remaining inodes recalled. Otherwise each step could wait for a lost reader in turn.
    async fn recall_ahead(&self, client: &Client, tx: OpId, visited: &[InodeId]) -> Result<()> {
        if let Some(&inode) = visited.last().filter(|&&inode| !self.edits.contains_key(&(Rank::New, inode))) {
            client.sleep(client.allow(RECALL_AHEAD_AFTER, inode.set())).await;
            let recall = |(inode, edits): (_, &[_])| {
                client.apply_once(inode, RecallLeases { tx, edits: edits.to_vec() })
            };
            join_all(self.parts().filter(|(inode, _)| !visited.contains(inode)).map(recall)).await;
        }
        pending().await
    }

    /// Gives a new inode whose intent was speculative its true times. The commit alone decides, so if this fails the
    /// file only looks a little older than it is.
    async fn correct_creation_time(&self, client: &Client) {
        if let Some(Attempt { tx, .. }) = self.speculative
            && let Some((inode, [Edit::Birth { attrs, .. }])) = self.parts().next()
        {
            client.count(|stats| stats.speculative_creates += 1);
            _ = client.apply(inode, SetCreationTime { tx, time: attrs.ctime }).await;
        }
    }

    fn conclude_later(&self, client: &Client, voters: Option<Voters>, record: TxRecord, committed: bool) {
        let (task, primary) = (client.clone(), self.primary());
        match voters {
            Some(voters) => client.spawn(async move {
                if resolve(&task, &record, committed).await.is_ok() || !committed {
                    voters.free_slots(&task);
                }
            }),
            None if record.others.is_empty() => {}
            None => client.spawn(async move { _ = conclude(&task, primary, record, committed).await }),
        }
    }

    /// Has each inode that loses a name in the sticky directory `dir` check that the caller owns it.
    fn require_owners(&mut self, dir: InodeId) {
        for edit in self.edits_of(dir) {
            if let Edit::Name { from: Some(entry), .. } = edit {
                self.edit(entry.inode, Edit::RequireOwner);
            }
        }
        self.edit(dir, Edit::OwnerRequired);
        // A speculative intent lacks the new edit.
        self.speculative = None;
    }

    /// Each inode with its edits, in the order of their visits.
    fn parts(&self) -> impl Iterator<Item = (InodeId, &[Edit])> {
        self.edits.iter().map(|((_, inode), edits)| (*inode, &edits[..]))
    }

    fn edits_of(&self, inode: InodeId) -> Vec<Edit> {
        self.parts().filter(|(other, _)| *other == inode).flat_map(|(_, edits)| edits).cloned().collect()
    }

    /// The last inode that keeps its name. A directory that is being removed may be deleted by another client's `rmdir`
    /// while this one's commit is in doubt, and would take the only record of the outcome with it.
    fn primary(&self) -> InodeId {
        let named = self.parts().filter(|(inode, edits)| !loses_name(*inode, edits)).last();
        named.or(self.parts().last()).map_or(InodeId::VOLUME, |(inode, _)| inode)
    }
}

/// Resolves a transaction's intents, after which its record on `primary`, if any, is no longer needed.
pub async fn conclude(client: &Client, primary: InodeId, record: TxRecord, committed: bool) -> Result<()> {
    resolve(client, &record, committed).await?;
    if committed {
        client.apply(primary, Forget(vec![record.tx])).await?;
    }
    Ok(())
}

async fn resolve(client: &Client, record: &TxRecord, committed: bool) -> Result<()> {
    let resolve = |&inode| client.apply(inode, Resolve { tx: record.tx, committed });
    join_all(record.others.iter().map(resolve)).await.into_iter().collect()
}
