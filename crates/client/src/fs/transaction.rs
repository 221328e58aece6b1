//! Atomic changes to several inodes, on any sets.
//!
//! A transaction lays an intent on each of its inodes but the last, and then commits on that one.
//! It cannot deadlock: it holds no lock from one step to the next, and it waits for another's intent
//! only on an inode that comes later in the one order than all of its own intents.
//!
//! If its client dies, whoever meets an intent asks the last inode what was decided, and carries
//! that out. So every step but the commit may be repeated or left undone.
//!
//! Where there are two directories, the first try puts their [`vote`](super::vote) in the place of the commit.

use std::borrow::Cow;
use std::collections::BTreeMap;

use futures::future::{join_all, try_join_all};
use rustc_hash::FxHashMap;
use sixfold_protocol::message::Mode;
use sixfold_protocol::metadata::{Commit, Edit, Intent, Primary};
use sixfold_protocol::op::{Op, Outcome, ReadOp, WriteOp};
use sixfold_protocol::{Error, InodeId, OpId, Result};

use super::names::nothing_changed;
use super::take;
use super::vote::Voters;
use crate::Client;

/// An abort watermark matters only to the next try, so forgetting them all costs a few transactions one more.
const ABORT_WATERMARKS_MAX: usize = 1024;

/// The abort watermarks that this client's transactions have met, by inode.
pub(super) type AbortWatermarks = FxHashMap<InodeId, u64>;

/// One try at a transaction. Its intents and its commit must all show the same primaries, or whoever aborts it
/// through an intent could raise an abort watermark that its commit then passes.
#[derive(Clone)]
pub(super) struct Begun {
    pub(super) tx: OpId,
    pub(super) primaries: Vec<Primary>,
}

/// The one order of inodes: by rank, then by id.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Rank {
    /// Nobody else knows of it yet, and it must not be the inode that decides.
    Newborn,
    File,
    Directory,
}

#[derive(Clone, Default)]
pub(super) struct Transaction {
    edits: BTreeMap<(Rank, InodeId), Vec<Edit>>,
    /// Directories that get a new parent, and that parent.
    moves: BTreeMap<InodeId, InodeId>,
    /// The first try, if its intents have been laid already.
    pub(super) head_start: Option<Begun>,
}

/// How one try at a transaction ended.
enum Attempt {
    Ended(Outcome),
    /// It must give way to a move of this directory.
    Withdrawn(InodeId),
}

impl Transaction {
    pub(super) fn edit(&mut self, inode: InodeId, edit: Edit) {
        let rank = match edit {
            Edit::Birth { .. } => Rank::Newborn,
            _ if inode.is_directory() => Rank::Directory,
            _ => Rank::File,
        };
        self.edits.entry((rank, inode)).or_default().push(edit);
    }

    /// Has each inode that loses a name in the sticky directory `dir` check that the caller owns it.
    fn require_owners(&mut self, dir: InodeId) {
        for edit in self.edits_of(dir) {
            if let Edit::Name { from: Some(entry), .. } = edit {
                self.edit(entry.inode, Edit::RequireOwner);
            }
        }
        self.edit(dir, Edit::OwnerRequired);
        // The intent of metadata start lacks the new edit.
        self.head_start = None;
    }

    /// Notes that a directory gets another name. Only a new parent can make a loop.
    pub(super) fn move_directory(&mut self, directory: InodeId, from: InodeId, to: InodeId) {
        self.edit(directory, Edit::Parent(to));
        if from != to {
            self.moves.insert(directory, to);
        }
    }

    /// Each inode with its edits, in the one order.
    pub(super) fn parts(&self) -> impl Iterator<Item = (InodeId, &[Edit])> {
        self.edits.iter().map(|((_, inode), edits)| (*inode, &edits[..]))
    }

    pub(super) fn edits_of(&self, inode: InodeId) -> Vec<Edit> {
        self.parts().filter(|(other, _)| *other == inode).flat_map(|(_, edits)| edits).cloned().collect()
    }

    fn primary(&self) -> InodeId {
        self.edits.keys().next_back().map_or(InodeId::VOLUME, |(_, inode)| *inode)
    }
}

impl Client {
    /// Makes all the edits or none. Returns false if a name no longer leads where they expect.
    ///
    /// A sticky directory cannot see who owns its files, so it refuses until they are asked too. Only then do
    /// they get that edit, for a file that is merely renamed otherwise takes no part.
    pub(super) async fn transact(&self, transaction: &Transaction) -> Result<bool> {
        let mut transaction = Cow::Borrowed(transaction);
        loop {
            match self.transact_as_given(&transaction).await {
                Err(Error::Sticky(dir)) => transaction.to_mut().require_owners(dir),
                result => return result,
            }
        }
    }

    async fn transact_as_given(&self, transaction: &Transaction) -> Result<bool> {
        let mut tries = 0;
        loop {
            tries += 1;
            let voters = (tries == 1).then(|| self.find_voters(transaction)).flatten();
            let begin = || self.begin(&voters.map_or(vec![transaction.primary()], Voters::directories));
            let begun = transaction.head_start.clone().filter(|_| tries == 1).unwrap_or_else(begin);
            let (tx, mut others) = (begun.tx, Vec::new());
            let outcome = self.attempt(transaction, &begun, voters, &mut others).await;
            let committed = matches!(outcome, Ok(Attempt::Ended(Outcome::Done)));
            // If the commit itself is in doubt, the intents stay for those who can reach its inode.
            if !matches!(outcome, Err(Error::Unknown { .. })) {
                self.conclude_later(transaction.primary(), voters, Commit { tx, others }, committed);
            }
            match outcome {
                Ok(Attempt::Withdrawn(ancestor)) => self.give_way(ancestor, tries).await?,
                Ok(Attempt::Ended(Outcome::BelowAbortWatermark(_) | Outcome::Blocked(_))) => {}
                Ok(Attempt::Ended(_)) => return Ok(committed),
                Err(error) => return Err(error),
            }
            // An inode is born once. By now this one may have been tidied away without a trace.
            if let Some((Rank::Newborn, inode)) = transaction.edits.keys().next() {
                return Err(Error::Gone(*inode));
            }
        }
    }

    pub(super) fn new_transaction_id(&self) -> OpId {
        self.engine().shared.ids.op()
    }

    /// Begins a try that these inodes are to decide, as young as all that this client knows of them.
    pub(super) fn begin(&self, primaries: &[InodeId]) -> Begun {
        let primary = |&inode| {
            let abort_watermark = self.local().abort_watermarks.lock().get(&inode).copied();
            Primary { inode, seen: self.engine().seen(inode).max(abort_watermark).unwrap_or(0) }
        };
        Begun { tx: self.new_transaction_id(), primaries: primaries.iter().map(primary).collect() }
    }

    pub(super) fn intent(&self, begun: &Begun, edits: Vec<Edit>) -> Intent {
        Intent {
            tx: begun.tx,
            primaries: begun.primaries.clone(),
            edits,
            time: self.engine().shared.clock.wall(),
        }
    }

    /// Remembers an abort watermark for the next try, by when the engine may have dropped the inode from its
    /// cache.
    pub(super) fn note_abort_watermark(&self, primary: InodeId, result: &Result<Outcome>) {
        let Ok(Outcome::BelowAbortWatermark(abort_watermark)) = result else { return };
        let abort_watermarks = &mut *self.local().abort_watermarks.lock();
        if abort_watermarks.len() >= ABORT_WATERMARKS_MAX {
            abort_watermarks.clear();
        }
        abort_watermarks.insert(primary, *abort_watermark);
    }

    fn conclude_later(&self, primary: InodeId, voters: Option<Voters>, commit: Commit, committed: bool) {
        let client = self.clone();
        match voters {
            Some(voters) => self.spawn(async move {
                if client.resolve(&commit, committed).await.is_ok() || !committed {
                    client.free_pegs(voters);
                }
            }),
            None if commit.others.is_empty() => {}
            None => self.spawn(async move { _ = client.conclude(primary, commit, committed).await }),
        }
    }

    /// Resolves a transaction's intents, after which its commit, if any, is no longer needed.
    pub async fn conclude(&self, primary: InodeId, commit: Commit, committed: bool) -> Result<()> {
        self.resolve(&commit, committed).await?;
        if committed {
            self.write_op(primary, WriteOp::Forget(vec![commit.tx])).await?;
        }
        Ok(())
    }

    async fn resolve(&self, commit: &Commit, committed: bool) -> Result<()> {
        let resolve = |&inode| self.write_op(inode, WriteOp::Resolve(commit.tx, committed));
        join_all(commit.others.iter().map(resolve)).await.into_iter().try_for_each(|result| result.map(drop))
    }

    /// Carries out or aborts an intent whose client seems to have died.
    pub async fn resolve_abandoned(&self, inode: InodeId, intent: &Intent) -> Result<()> {
        let step = |write_op| Op::Write(write_op, Vec::new());
        let decide = |primary: &Primary| step(WriteOp::Decide(intent.tx, primary.seen));
        let committed = self.verdict(intent, decide).await.map_err(nothing_changed)?;
        self.engine().shared.stats.transactions_aborted += u64::from(!committed);
        let resolve = step(WriteOp::Resolve(intent.tx, committed));
        self.call_once(inode, resolve).await.map(drop).map_err(nothing_changed)
    }

    /// Whether every primary of an intent says yes to a question.
    async fn verdict(&self, intent: &Intent, question: impl Fn(&Primary) -> Op) -> Result<bool> {
        let ask = async |primary: &Primary| {
            take!(self.call_once(primary.inode, question(primary)).await?, Committed)
        };
        Ok(!try_join_all(intent.primaries.iter().map(ask)).await?.contains(&false))
    }

    /// Deals with an intent that has held `op` up for too long. Without an outcome, try `op` again.
    pub(crate) async fn get_past(&self, inode: InodeId, intent: Intent, op: &Op) -> Result<Option<Outcome>> {
        let Op::Read(read_op) = op else {
            return self.resolve_abandoned(inode, &intent).await.map(|()| None);
        };
        let writable =
            |inode: InodeId| self.engine().shared.sessions.has_quorum(inode.set(), Mode::Exclusive);
        if intent.primaries.iter().map(|primary| primary.inode).chain([inode]).all(writable)
            && self.resolve_abandoned(inode, &intent).await.is_ok()
        {
            return Ok(None);
        }
        self.read_past(inode, intent, read_op).await
    }

    /// Looks without resolving any intent, for four servers are enough to read but not to resolve.
    ///
    /// A transaction that has not committed still may, and a commit is forgotten once its intents are
    /// resolved. So an outcome stands only if a second round finds the same verdicts and intents.
    async fn read_past(&self, inode: InodeId, intent: Intent, read_op: &ReadOp) -> Result<Option<Outcome>> {
        self.engine().shared.stats.reads_past_intents += 1;
        let (mut intents, mut last_round) = (vec![intent], None);
        loop {
            let ask = async |intent: &Intent| {
                Ok::<_, Error>((
                    intent.tx,
                    self.verdict(intent, |_| Op::Read(ReadOp::Committed(intent.tx))).await?,
                ))
            };
            let verdicts = try_join_all(intents.iter().map(ask)).await?;
            let supposing = Op::Supposing(verdicts.clone(), read_op.clone());
            match self.call_once(inode, supposing).await {
                Ok(Outcome::Outdated) => return Ok(None),
                Ok(Outcome::Blocked(another)) => intents.push(*another),
                result => match last_round.replace((verdicts.clone(), result.clone())) {
                    Some(round) if round == (verdicts, result) => return round.1.map(Some),
                    _ => {}
                },
            }
        }
    }

    async fn attempt(
        &self,
        transaction: &Transaction,
        begun: &Begun,
        voters: Option<Voters>,
        others: &mut Vec<InodeId>,
    ) -> Result<Attempt> {
        let (tx, mut last_edits) = (begun.tx, Vec::new());
        for (inode, edits) in transaction.parts() {
            let loses_name = inode.is_directory()
                && edits.iter().any(|edit| matches!(edit, Edit::Parent(_) | Edit::Unlink));
            if begun.primaries.iter().any(|primary| primary.inode == inode) && !loses_name {
                last_edits = edits.to_vec();
                continue;
            }
            others.push(inode);
            if transaction.head_start.as_ref().is_some_and(|start| start.tx == tx) {
                self.engine().shared.stats.head_starts_used += 1;
                continue;
            }
            let intend = WriteOp::Intend(self.intent(begun, edits.to_vec()));
            let outcome = self.write_under_file_locks(inode, intend).await.map_err(nothing_changed)?;
            if outcome != Outcome::Done {
                others.pop();
                return Ok(Attempt::Ended(outcome));
            }
            if let Some(&parent) = transaction.moves.get(&inode)
                && let Some(ancestor) = self.check_ancestry(inode, parent).await?
            {
                // An exchange can meet its own other move only if that directory's name has changed.
                let is_own_move = transaction.moves.contains_key(&ancestor) && others.contains(&ancestor);
                return Ok(if is_own_move {
                    Attempt::Ended(Outcome::Outdated)
                } else {
                    Attempt::Withdrawn(ancestor)
                });
            }
        }
        if let Some(voters) = voters {
            return self.vote(transaction, begun, voters, others).await.map(Attempt::Ended);
        }
        let Primary { inode: primary, seen } = begun.primaries[0];
        let commit = WriteOp::Commit(Commit { tx, others: others.clone() }, last_edits, seen);
        let result = self.write_op(primary, commit).await;
        self.note_abort_watermark(primary, &result);
        result.map(Attempt::Ended)
    }
}
