//! One attempt at a transaction: who votes, in which order, and what their answers add up to.

mod place;

use std::collections::{BTreeMap, BTreeSet};
use std::pin::pin;

use futures::FutureExt;
use futures::future::{OptionFuture, RemoteHandle, join, join_all, pending, select, try_join_all};
use sixfold_protocol::timing::{INTENT_PATIENCE, RECALL_AHEAD_AFTER};
use sixfold_protocol::{InodeId, Instant, OpId, SetId, TermId, is_planted, unless_planted};

use super::abandoned::{resolve, resolve_after_outage, show};
use super::lines::{Spot, Turn};
use super::vote_slots::{FarRecord, note_debts};
use super::{FarVotes, Lessons, Transaction, ancestry};
use crate::inode::{Decider, Intent, Role};
use crate::item::DirEntry;
use crate::ops::{
    Conditions, Decide, Edit, HasIntent, HasVoted, Made, Move, Outcome, RecallLeases, Resolve, ResolveNow,
    SetName, Touch, Unlink, Vote,
};
use crate::pointer::Pointer;
use crate::{Client, Conflict, Error, Locking, LogError, Result, placement};

/// A link never waits once its file has voted. So any victim's vote may wait for a link, even if its transaction has
/// a place in a line. The same goes for a step of a mend.
const LINK_RANK: u64 = 0;

pub(super) struct Attempt<'a> {
    client: &'a Client,
    transaction: Transaction,
    lessons: &'a Lessons,
    tx: OpId,
    slot: u32,
    rank: u64,
    /// The edits of each inode that votes.
    parts: BTreeMap<InodeId, Vec<Edit>>,
    /// The target's directory comes first. Every intent must show the same [`Decider::seen`] as the vote, or whoever aborts
    /// the attempt could raise an abort watermark that the vote then passes.
    deciders: Vec<Decider>,
    /// The lock term of a new inode that decides.
    term: Option<TermId>,
    /// An errand's turn, if it may take a place.
    turn: Option<&'a Turn<'a>>,
    /// Its place, until its source has voted.
    spot: Option<Spot<'a>>,
    /// The inodes that may have an intent.
    laid: BTreeSet<InodeId>,
    /// Besides those, the files that have voted as victims and have turned out to be none (rule 7).
    spared: BTreeSet<InodeId>,
    /// A birth that this attempt has stopped waiting for.
    slow_birth: Option<RemoteHandle<Result<()>>>,
    began_at: Instant,
    has_committed: bool,
}

impl<'a> Attempt<'a> {
    pub(super) fn new(
        client: &'a Client,
        transaction: Transaction,
        lessons: &'a Lessons,
        turn: Option<&'a Turn<'a>>,
    ) -> Self {
        let tx = client.new_id();
        let rank = if matches!(transaction.arrival, Some(Edit::Link(_) | Edit::Repoint(_))) {
            unless_planted!(LINK_RANK, "transaction-08-rank-a-link-like-any-call", lessons.rank)
        } else {
            lessons.rank
        };
        client.coordinator().under_way.lock().insert(tx);
        let slot = client.coordinator().vote_slots.lock().take(client);
        let turn = turn.filter(|turn| turn.is_shared() && transaction.takes_any_victim);
        let (parts, deciders, laid, spared) = Default::default();
        Self {
            client,
            transaction,
            lessons,
            tx,
            slot,
            rank,
            parts,
            deciders,
            term: None,
            turn,
            spot: None,
            laid,
            spared,
            slow_birth: None,
            began_at: client.now(),
            has_committed: false,
        }
    }

    pub(super) async fn run(mut self) -> Result<()> {
        if let Some(turn) = self.turn {
            self.take_place(turn).await;
        }
        self.find_parts();
        let outcome = self.collect_votes().await;
        self.has_committed = outcome.is_ok();
        self.client.coordinator().under_way.lock().remove(&self.tx);
        let is_in_doubt = unless_planted!(
            outcome.as_ref().is_err_and(Error::is_unknown),
            "transaction-04-drop-the-intents-of-a-commit-in-doubt",
            false
        );
        let record = self.far_record(outcome.is_ok() || is_in_doubt);
        let shown = if outcome.is_ok() { self.show_across_sets().await } else { Ok(()) };
        self.resolve_later((!is_in_doubt).then_some(outcome.is_ok()), record);
        outcome.and(shown)
    }

    /// The inodes whose intents a `stat` would leave out if it could not reach a decider (rule 14).
    fn unshown(&self) -> Vec<InodeId> {
        if self.laid.iter().all(|inode| inode.set() == self.directory().set()) {
            return Vec::new();
        }
        let is_awaited = |(inode, edits): &(&InodeId, &Vec<Edit>)| {
            edits.iter().any(Edit::changes_stat) && self.intent(edits.to_vec()).shows_once_resolved(**inode)
        };
        let mut awaited = Vec::from_iter(self.parts.iter().filter(is_awaited).map(|(inode, _)| *inode));
        // If the anchor's set is restored, such a pointer makes the move again. Its victim must not come back to take the name.
        let is_far = |inode: &InodeId| inode.set() != self.directory().set();
        let SetName { from, to, .. } = &self.transaction.target.1;
        if to.is_some_and(|moved| awaited.contains(&moved.inode)) {
            let victim = from.map(|it| it.inode).filter(|it| self.laid.contains(it) && !awaited.contains(it));
            awaited.extend(victim.filter(is_far));
        }
        awaited
    }

    async fn show_across_sets(&mut self) -> Result<()> {
        let awaited = self.unshown();
        if !awaited.is_empty() {
            show(&self.marking(), self.directory(), self.tx, &awaited).await?;
            self.laid.retain(|inode| !awaited.contains(inode));
        }
        Ok(())
    }

    /// Asks for every vote, in an attempt that has no deciders and so changes nothing (rule 13). Gives a refusal that was made
    /// while the directories held the names as expected, or else a conflict.
    pub(super) async fn rehearse(mut self) -> Error {
        self.find_parts();
        let refusal = self.find_refusal().await.err();
        self.client.coordinator().under_way.lock().remove(&self.tx);
        self.resolve_later(Some(false), self.far_record(false));
        refusal.unwrap_or(Error::Conflict(Conflict::Aborted))
    }

    async fn find_refusal(&mut self) -> Result<()> {
        self.check_parts()?;
        let (directories, others): (Vec<_>, Vec<_>) =
            self.parts.keys().partition(|inode| self.parts[inode].iter().all(|edit| edit.name().is_some()));
        self.ask_first(&directories).await?;
        let outcome = async {
            self.ask_first(&others).await?;
            self.check_moves().await
        }
        .await;
        if outcome.as_ref().is_err_and(Error::may_be_outdated) {
            // Somebody may have taken the rehearsal for abandoned, and so have freed the names.
            let are_held = directories.iter().map(|dir| self.client.apply(*dir, HasIntent(self.tx)));
            if try_join_all(are_held).await?.contains(&false) {
                return Ok(());
            }
        }
        outcome
    }

    /// Works out each inode's edits. One that is merely renamed votes too, so that its pointer and its
    /// ctime move exactly if its name does.
    fn find_parts(&mut self) {
        let Transaction { target, source, arrival, spares_victim, .. } = &self.transaction;
        let mut edits = Vec::<(InodeId, Edit)>::new();
        let names = || source.iter().chain([target]);
        let made =
            || names().filter_map(|(dir, it)| Some((it.to?.inode, Pointer::to(*dir, &it.name, it.to?))));
        for (dir, SetName { name, from, to }) in names() {
            let Some(entry @ DirEntry { inode, .. }) = from.filter(|_| from != to && !spares_victim) else {
                continue;
            };
            let stamp = Pointer::to(*dir, name, entry).stamp;
            match made().find(|(moved, pointer)| *moved == inode && pointer.stamp == stamp.next()) {
                None => edits.push((inode, Unlink { stamp: Some(stamp), dir: Some(*dir) }.into())),
                Some((_, pointer)) => {
                    if self.has_a_say(inode) {
                        edits.push((inode, Move(pointer.dir).into()));
                    }
                    edits.push((inode, Touch { pointer: Some(pointer) }.into()));
                }
            }
        }
        edits.extend(target.1.to.map(|entry| entry.inode).zip(arrival.clone()));
        edits.extend(names().map(|(dir, edit)| (*dir, edit.clone().into())));
        self.parts.clear();
        edits.into_iter().for_each(|(inode, edit)| self.parts.entry(inode).or_default().push(edit));
    }

    /// Whether an inode's rename rests on its mode, its owner or a file lock, none of which may then change until the rename is decided.
    fn has_a_say(&self, inode: InodeId) -> bool {
        inode.is_directory() || self.must_be_owned(inode) || self.client.has_file_locks(inode)
    }

    /// Whether an inode loses a name in a sticky directory.
    fn must_be_owned(&self, inode: InodeId) -> bool {
        let Transaction { target, source, .. } = &self.transaction;
        source.iter().chain([target]).any(|(dir, SetName { from, to, .. })| {
            self.lessons.sticky.contains(dir) && from != to && from.is_some_and(|entry| entry.inode == inode)
        })
    }

    fn check_parts(&self) -> Result<()> {
        self.client
            .errand()
            .map_or(Ok(()), |errand| errand.check_parts(self.client, self.parts.keys().copied()))
    }

    async fn collect_votes(&mut self) -> Result<()> {
        self.check_parts()?;
        self.choose_deciders().await.map_err(Error::nothing_changed)?;
        if let [_, second] = self.deciders[..] {
            return self.ask_both(second).await;
        }
        let mut first = Vec::from_iter(self.parts.keys().copied().filter(|inode| *inode != self.directory()));
        match (&self.transaction.arrival, &first[..]) {
            (_, []) => {}
            (Some(Edit::Birth(_)), &[new]) if new.set() != self.directory().set() => {
                self.ask_far_newcomer(new).await?;
                first.clear();
            }
            _ => unless_planted!(
                self.ask_first(&first).await?,
                "transaction-11-walk-before-the-moved-directory-has-voted"
            ),
        }
        self.check_moves().await?;
        if is_planted!("transaction-11-walk-before-the-moved-directory-has-voted") {
            self.ask_first(&first).await?;
        }
        let (client, near) = (self.client, self.directory().set());
        let is_debtor = |set: &SetId| *set != near && !client.receipts_after(*set, self.tx).is_empty();
        let mut debtors = Vec::from_iter(self.parts.keys().map(|inode| inode.set()).filter(is_debtor));
        match self.turn {
            Some(turn) => self.decide_in_line(turn).await?,
            None => self.ask_directory().await?,
        }
        // A victim may have been changed meanwhile.
        debtors.retain(|set| self.parts.keys().any(|inode| inode.set() == *set));
        if !debtors.is_empty() {
            note_debts(client, near, self.tx, &debtors);
        }
        Ok(())
    }

    /// Rule 11.
    async fn check_moves(&self) -> Result<()> {
        if self.transaction.source.as_ref().is_none_or(|(dir, _)| *dir == self.directory()) {
            return Ok(());
        }
        for (&moved, edits) in self.parts.iter().filter(|(inode, _)| inode.is_directory()) {
            for edit in edits {
                if let Edit::Move(Move(parent)) = edit {
                    ancestry::check(self.client, moved, *parent, self.rank, &self.lessons.ancestors).await?;
                }
            }
        }
        Ok(())
    }

    /// A client whose changes leave marks and debts of all the sets that take part.
    fn marking(&self) -> Client {
        let sets = BTreeSet::from_iter(self.parts.keys().map(|inode| inode.set()));
        let receipts = |&set| self.client.receipts_after(set, self.tx).into_iter().map(move |it| (set, it));
        // The anchor's vote has the mount's receipt.
        let errand = self.client.errand().filter(|_| self.has_committed && sets.len() > 1);
        let debts = sets.iter().filter(|_| sets.len() > 1).flat_map(receipts);
        let debts = debts.chain(errand.map(|it| (it.dir.set(), it.receipt))).collect();
        self.client.resting_on(sets).owed(debts)
    }

    /// The client with which to ask a decider.
    fn deciding(&self, decider: InodeId) -> Client {
        let voters = Vec::from_iter(self.laid.iter().copied().filter(|voter| voter.set() != decider.set()));
        if voters.is_empty() {
            return self.marking();
        }
        self.marking().after(FarVotes { tx: self.tx, voters, asked_at: self.began_at })
    }

    fn far_record(&self, may_have_committed: bool) -> FarRecord {
        let is_named = |inode: &InodeId| may_have_committed && inode.set() != self.directory().set();
        FarRecord::new(
            self.client,
            self.intent(Vec::new()),
            self.laid.iter().copied().filter(is_named).collect(),
        )
    }

    /// The directory of the target.
    fn directory(&self) -> InodeId {
        self.transaction.target.0
    }

    async fn choose_deciders(&mut self) -> Result<()> {
        let (client, dir) = (self.client, self.directory());
        let second = match Vec::from_iter(self.parts.iter().filter(|(inode, _)| **inode != dir))[..] {
            [(&inode, edits)] if self.parts[&dir].iter().all(|edit| edit.name().is_some()) => match edits[..]
            {
                // A leader that is short of memory may end every lock term before the birth comes.
                // And a birth that is going to be refused for want of room should not cost the directory log entries.
                [Edit::Birth(_)] if self.lessons.losses == 0 && !client.is_full(inode.set()) => {
                    Some((inode, Role::NewInode))
                }
                [Edit::Unlink(_)] => Some((inode, Role::Victim)),
                _ => None,
            },
            _ => None,
        };
        // The directory's vote hides the name until the other's is known, so that must not depend on another set.
        let mut second = second.filter(|(inode, _)| {
            client.errand().is_none()
                && client.locking() != Locking::PerOp
                && inode.set() == dir.set()
                && client.is_writable(dir.set())
        });
        if let Some((new, Role::NewInode)) = second {
            self.term = client.numbers().lock_term(client, new).await?;
            second = second.filter(|_| self.term.is_some());
        }
        let decider = |(inode, role)| {
            let seen = client.seen(inode).max(self.lessons.abort_watermarks.get(&inode).copied());
            Decider { inode, role, seen: seen.unwrap_or(0) }
        };
        self.deciders = [(dir, Role::Directory)].into_iter().chain(second).map(decider).collect();
        Ok(())
    }

    /// Asks inodes that do not decide. If one is slow, it may be waiting for a lost reader, so the directory has its read
    /// leases recalled meanwhile. Otherwise the transaction could wait for that reader twice.
    async fn ask_first(&mut self, inodes: &[InodeId]) -> Result<()> {
        let (client, dir) = (self.client, self.directory());
        let recall_ahead = async {
            client.sleep(client.allow(RECALL_AHEAD_AFTER, dir.set())).await;
            _ = client.apply_once(dir, RecallLeases(self.parts[&dir].clone())).await;
            pending().await
        };
        let answers = select(pin!(self.ask_slowest_first(inodes)), pin!(recall_ahead)).await.factor_first().0;
        answers.iter().for_each(|(inode, answer)| self.note_answer(*inode, answer));
        let heaviest = answers.into_iter().map(|(_, answer)| answer).max_by_key(weight);
        heaviest.transpose().map(drop).map_err(Error::nothing_changed)
    }

    /// Asks all together, unless some are in slower sets. Those go first, because an intent in a quick set would be taken for
    /// abandoned while it waited for them.
    async fn ask_slowest_first(&self, inodes: &[InodeId]) -> Vec<(InodeId, Result<()>)> {
        let mut by_patience = BTreeMap::<_, Vec<InodeId>>::new();
        for set in BTreeSet::from_iter(inodes.iter().map(|inode| inode.set())) {
            let group = by_patience.entry(self.client.allow(INTENT_PATIENCE, set)).or_default();
            group.extend(inodes.iter().filter(|inode| inode.set() == set));
        }
        let mut answers = Vec::new();
        for group in by_patience.into_values().rev() {
            answers
                .extend(join_all(group.into_iter().map(async |inode| (inode, self.ask(inode).await))).await);
        }
        answers
    }

    /// Asks a new inode on another set than its directory's. If that set is slow or fails, the next attempt does without it.
    ///
    /// The birth is a task of its own, which has no hard wait. A caller that has one waits out an outage by further attempts.
    async fn ask_far_newcomer(&mut self, new: InodeId) -> Result<()> {
        let (client, near) = (self.client, self.directory().set());
        let (voter, vote) = (client.clone(), self.vote_of(new));
        let (birth, mut answer) = async move { voter.apply(new, vote).await }.remote_handle();
        client.spawn(birth);
        let Some(answer) = placement::unless_slow(client, new.set(), near, &mut answer).await else {
            self.laid.insert(new);
            self.slow_birth = Some(answer);
            return Err(Error::Conflict(Conflict::Aborted));
        };
        let answer = self.interpret(new, answer);
        self.note_answer(new, &answer);
        match answer {
            Err(Error::Log(error))
                if placement::has_other_place(client, new.set(), near)
                    || !matches!(error, LogError::Full(_)) && client.waits_for(new.set()) =>
            {
                Err(Error::Conflict(Conflict::Aborted))
            }
            answer => answer.map_err(Error::nothing_changed),
        }
    }

    /// Asks the sole decider.
    async fn ask_directory(&mut self) -> Result<()> {
        if is_planted!("transaction-02-decide-as-younger-than-the-intents") {
            self.deciders[0].seen =
                self.deciders[0].seen.max(self.client.seen(self.directory()).unwrap_or(0));
        }
        let answer = self.ask(self.directory()).await;
        match answer {
            Ok(()) => _ = self.laid.remove(&self.directory()),
            _ => self.note_answer(self.directory(), &answer),
        }
        answer
    }

    async fn ask_both(&mut self, second: Decider) -> Result<()> {
        let (of_directory, of_second) = join(self.ask(self.directory()), self.ask(second.inode)).await;
        self.note_answer(self.directory(), &of_directory);
        self.note_answer(second.inode, &of_second);
        // A doubt that no outage has caused is worth the wait for servers that have only just fallen silent.
        let may_find_out = |doubt: &Error| match doubt {
            Error::Log(LogError::Unknown { down, .. }) => {
                down.is_empty() || self.client.is_writable(second.inode.set())
            }
            _ => false,
        };
        match (of_directory, of_second) {
            (Ok(()), Err(doubt)) if may_find_out(&doubt) => {
                match unless_planted!(
                    self.find_outcome(second).await,
                    "transaction-outcome-try-again-without-asking",
                    Ok::<_, Error>(false)
                ) {
                    Ok(true) => Ok(()),
                    Ok(false) => Err(Error::Conflict(Conflict::Aborted)),
                    Err(_) => Err(doubt),
                }
            }
            (one, other) => std::cmp::max_by_key(other, one, weight),
        }
    }

    async fn ask(&self, inode: InodeId) -> Result<()> {
        let vote = self.vote_of(inode);
        let client = if vote.decides.is_some() { &self.deciding(inode) } else { self.client };
        if vote.decides.is_some() && client.errand().is_some() {
            let mut request = client.request(vote);
            request.answer = Some(Box::new(Made { tx: self.tx, unshown: self.unshown() }));
            return client.send(inode, request).await.map(drop);
        }
        // A home knows a busy source, but not its drafts. It would spend a round trip on asking how far each one's log has come.
        let knows_source = || self.transaction.source.iter().any(|(dir, _)| client.seen(*dir).is_some());
        if client.errand().is_some() && knows_source() {
            client.presume_young(inode);
        }
        self.interpret(inode, client.apply_under_file_locks(inode, vote).await)
    }

    fn vote_of(&self, inode: InodeId) -> Vote {
        let (is_directory, edits) = (inode == self.directory(), self.parts[&inode].clone());
        let is_new = matches!(edits[..], [Edit::Birth(_)]);
        let others = self.laid.iter().copied().filter(|other| is_directory && *other != inode);
        // Even a link has its call's rank at the directory, where it leaves no intent and must pass its own earmark.
        let rank = if is_directory { self.lessons.rank } else { self.rank };
        Vote {
            intent: Intent { rank, ..self.intent(edits) },
            waits_below: self.waits_below(inode),
            decides: self.deciders.iter().any(|decider| decider.inode == inode).then(|| others.collect()),
            conditions: Conditions {
                is_owner: self.must_be_owned(inode),
                owners_vote: self.lessons.sticky.contains(&inode),
                heritage: self.transaction.heritage.clone().filter(|_| is_directory),
                term: self.term.filter(|_| is_new),
            },
        }
    }

    /// What an inode's answer means if the inode is gone.
    fn interpret(&self, inode: InodeId, answer: Result<()>) -> Result<()> {
        let edits = &self.parts[&inode][..];
        let (is_victim, is_new) = (matches!(edits, [Edit::Unlink(_)]), matches!(edits, [Edit::Birth(_)]));
        match answer {
            // Rule 6. The directory will refuse, unless its entry is left over from a fault.
            Err(Error::Gone(_))
                if is_victim
                    && unless_planted!(
                        self.deciders.len() < 2,
                        "transaction-06-take-a-deleted-victim-for-a-commit",
                        true
                    ) =>
            {
                Ok(())
            }
            // The directory may have voted long ago, and have dropped that vote before another call emptied the victim.
            Err(Error::Gone(_)) if is_victim => Err(LogError::Unknown { inode, down: Vec::new() }.into()),
            // Garbage collection took the new inode for abandoned because this client was so slow, or a writer has taken its id.
            Err(Error::Gone(_)) if is_new => {
                self.client.numbers().note_taken(self.client, inode);
                Err(Error::Conflict(Conflict::Aborted))
            }
            answer => answer,
        }
    }

    /// Rule 8.
    fn waits_below(&self, voter: InodeId) -> u64 {
        let is_asked_later = |inode: InodeId| inode == self.directory() && self.deciders.len() == 1;
        let mut others = self.parts.iter().filter(|(inode, _)| **inode != voter && !is_asked_later(**inode));
        if others.any(|(inode, edits)| edits.iter().any(|edit| edit.rules().can_deadlock(*inode))) {
            self.rank
        } else {
            u64::MAX
        }
    }

    fn note_answer(&mut self, inode: InodeId, answer: &Result<()>) {
        if weight(answer) <= Weight::InDoubt {
            self.laid.insert(inode);
        }
    }

    /// Finishes the attempt as another client would, because the second decider cannot say whether it has voted. Another
    /// client may have done so already, and the second decider may since have been deleted. So the
    /// answer stands only if the directory still had its intent. Otherwise only the directory's record can tell.
    async fn find_outcome(&self, second: Decider) -> Result<bool> {
        let (&Self { tx, slot, .. }, client, dir) = (self, self.marking(), self.directory());
        let question = |decider| HasVoted { tx, slot, decider, asker: dir };
        let committed = client.apply_once(second.inode, Decide(question(second))).await?;
        if client.apply(dir, ResolveNow(Resolve { tx, committed })).await? {
            return Ok(committed);
        }
        unless_planted!(
            client.apply(dir, Outcome(question(self.deciders[0]))).await,
            "transaction-outcome-believe-a-decider-that-may-have-been-deleted",
            Ok(committed)
        )
    }

    /// Resolves the intents in the background, and then frees the vote slot unless a record may still be needed. If it is not
    /// known whether the attempt has `committed`, only the deciders can say (rule 4).
    fn resolve_later(&mut self, committed: Option<bool>, record: FarRecord) {
        let slow_birth = OptionFuture::from(self.slow_birth.take());
        let (client, laid, intent) = (self.marking(), self.laid.clone(), self.intent(Vec::new()));
        let spared = std::mem::take(&mut self.spared);
        self.client.spawn(async move {
            slow_birth.await;
            let is_resolved = match committed {
                Some(committed) => {
                    if is_planted!("transaction-05-use-a-slot-again-too-soon") {
                        client.coordinator().vote_slots.lock().free(intent.slot);
                    }
                    let resolves = [(&laid, committed), (&spared, false)].map(|(inodes, verdict)| {
                        resolve(&client, intent.tx, inodes.iter().copied(), verdict)
                    });
                    join_all(resolves).await.iter().all(Result::is_ok)
                }
                None => false,
            };
            let laid = &laid | &spared;
            let resolve_after_outage = || Box::pin(resolve_after_outage(&client, &intent, &laid));
            if committed == Some(false) {
                record.release(&client);
                _ = is_resolved || resolve_after_outage().await;
            } else if is_resolved || resolve_after_outage().await {
                record.release(&client);
            }
        });
    }

    fn intent(&self, edits: Vec<Edit>) -> Intent {
        let &Self { tx, slot, rank, .. } = self;
        Intent {
            tx,
            slot,
            rank,
            deciders: self.deciders.clone(),
            edits,
            time: self.client.wall(),
            mtime: None,
            patience_ms: self.lessons.patience.as_millis() as u16,
            laid_at: None,
            host: self.client.host(),
        }
    }
}

/// Of the answers to several votes, the heaviest is the attempt's.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
enum Weight {
    Laid,
    InDoubt,
    /// From here on the vote is surely not laid, and never will be.
    Refusal,
    /// Another attempt may do better, or may not involve the inode that has refused.
    Conflict,
    /// No attempt can do better while the inode's set is as it is.
    Failure,
}

fn weight(answer: &Result<()>) -> Weight {
    match answer {
        Ok(_) => Weight::Laid,
        Err(error) if error.is_unknown() => Weight::InDoubt,
        Err(Error::Conflict(_)) => Weight::Conflict,
        Err(Error::Log(_)) => Weight::Failure,
        Err(_) => Weight::Refusal,
    }
}
