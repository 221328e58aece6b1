//! One inode's part in a transaction. [`crate::transaction`] is the client's part, and the rules that are cited by
//! number are those in docs/design/transactions.md.

use bytes::Bytes;
use serde::Deserialize;
use sixfold_log::{Growth, Properties, Reads};
use sixfold_protocol::item::Key;
use sixfold_protocol::read_lease::Part;
use sixfold_protocol::validate::{Checked, Sender, count};
use sixfold_protocol::{ClientId, InodeId, LogError, OpId, TermId, unless_planted, wire};

use super::directory::has_entries;
use super::edit::Edit;
use super::view::{refuse, wait_by_rank, wait_for};
use super::{Operation, Step, View, pointers};
use crate::access_list::AccessList;
use crate::inode::{Attrs, Decider, InodeState, Intent, Life, Role, TxRecord};
use crate::item::{Family, Name, entry_key, vote_slot_key};
use crate::validate::{self, NAMED_MAX, PARTS_MAX};
use crate::{Conflict, Error};

/// Every log entry carries the inode's intents. This many of the largest still fit.
const INTENTS_MAX: usize = 1024;
/// Every log entry carries the state, so vote slots are cleared only while the state has fewer records than this.
const TX_RECORDS_MAX: usize = 256;

/// The steps that end a transaction. Others may be waiting for them, and any writer may send them, because the
/// transaction's own client may have died.
const ENDING: Properties =
    Properties { is_step: true, needs_no_credit: true, ..Properties::IDEMPOTENT_WRITE };

/// Checks a transaction's edits of this inode, and keeps them possible. A sole decider makes them at once.
#[derive(Clone, Debug, PartialEq, Eq, Deserialize)]
pub struct Vote {
    pub intent: Intent,
    /// The vote waits for intents of a lower rank than this, and is refused if it meets any other (rule 8).
    pub waits_below: u64,
    /// Given to a decider only: the inodes that have voted before it.
    pub decides: Option<Vec<InodeId>>,
    pub conditions: Conditions,
}

/// What a vote requires besides its edits. A `chmod` or `chown` waits for the intent, so each stays true.
#[derive(Clone, Debug, Default, PartialEq, Eq, Deserialize)]
pub struct Conditions {
    /// The caller must own this inode, as a sticky directory demands.
    pub is_owner: bool,
    /// Whatever loses a name in this directory votes on its owner. That must be so exactly if the directory demands it.
    pub owners_vote: bool,
    /// The directory must hand this down to a new inode.
    pub heritage: Option<Heritage>,
    /// The vote may run only in this lock term (rule 3).
    pub term: Option<TermId>,
}

/// What a directory hands down to a new inode.
#[derive(Clone, Debug, PartialEq, Eq, Deserialize)]
pub struct Heritage {
    pub group: Option<u32>,
    pub list: Option<AccessList>,
    pub project: sixfold_protocol::id::ProjectId,
    pub writes_behind: bool,
}

impl Operation for Vote {
    type Output = ();
    const PROPERTIES: Properties = Properties::WRITE;

    fn properties(&self) -> Properties {
        let (edits, decides) = (&self.intent.edits, self.decides.is_some());
        let sets_names = edits.iter().any(|edit| edit.name().is_some());
        Properties {
            creates: edits.iter().any(|edit| matches!(edit, Edit::Birth(_))),
            // All who want a popular name ask the same victim.
            prefers_home: matches!(edits[..], [Edit::Unlink(_)] | [.., Edit::Touch(_)]),
            // The client is still waiting and so has not committed. If the intent was laid, it has been aborted.
            is_void_if_deleted: !decides,
            needs_no_credit: decides,
            is_worth_a_lock: decides && sets_names,
            is_step: !decides,
            ..Self::PROPERTIES
        }
    }

    fn validate(&self, sender: Sender) -> Checked {
        let Self { intent, waits_below: _, decides, conditions } = self;
        let Conditions { is_owner: _, owners_vote: _, heritage: _, term: _ } = conditions;
        sender.is("a transaction", intent.tx.client)?;
        count("the number of inodes in a transaction", decides.as_ref().map_or(0, Vec::len), PARTS_MAX)?;
        validate::intent(intent)
    }

    fn changes(&self) -> Vec<Part> {
        unless_planted!(edited_names(&self.intent.edits), "lease-07-vote-on-a-leased-name", Vec::new())
    }

    fn reads(&self, _: &InodeState) -> Reads {
        let decides_alone = self.decides.is_some() && self.intent.deciders.len() == 1;
        Reads { part: self.changes().pop().filter(|_| decides_alone), ..Reads::default() }
    }

    fn apply(&self, inode: &mut View) -> Step<()> {
        let Intent { tx, slot, deciders, edits, .. } = &self.intent;
        let decider = deciders.iter().find(|decider| decider.inode == inode.id());
        let decides_alone = decider.is_some() && deciders.len() == 1;
        let mark = inode.state().abort_watermark;
        if decider.is_some_and(|decider| {
            unless_planted!(
                decider.seen < mark,
                "transaction-02-vote-past-the-abort-watermark-beside-another-decider",
                decider.seen < mark && deciders.len() == 1
            )
        }) {
            return refuse(Conflict::BelowAbortWatermark { inode: inode.id(), mark });
        }
        if self.conditions.term.is_some_and(|term| {
            unless_planted!(Some(term) != inode.term(), "transaction-03-be-born-in-any-lock-term", false)
        }) {
            return refuse(Conflict::Aborted);
        }
        self.give_way_to_older_calls(inode)?;
        // A directory in which others keep making names would never be without intents.
        if matches!(edits[..], [Edit::Unlink(_)]) && has_entries(inode.state()) {
            return Err(Error::NotEmpty.into());
        }
        let in_the_way = |laid: &Edit| edits.iter().any(|edit| edit.rules().waits_for(laid, inode.id()));
        wait_by_rank(inode, self.waits_below, in_the_way)?;
        self.give_way_to_starving_call(inode)?;
        if inode.state().intents.len() >= INTENTS_MAX {
            wait_by_rank(inode, self.waits_below, |laid| laid.earmarked_name().is_none())?;
        }
        self.check(inode, edits)?;

        let intent =
            Intent { time: inode.wall(), mtime: None, laid_at: Some(inode.ticket()), ..self.intent.clone() };
        if decides_alone {
            fetch_pointers(inode, edits)?;
            let laid_before = inode.state().intents.len();
            carry_out(inode, &intent, laid_before);
            remember(
                inode,
                *slot,
                TxRecord {
                    tx: *tx,
                    others: unless_planted!(
                        self.decides.clone().unwrap_or_default(),
                        "transaction-05-keep-no-record-as-the-sole-decider",
                        Vec::new()
                    ),
                },
            );
        } else {
            inode.state_mut().intents.push(intent);
        }
        Ok(())
    }
}

impl Vote {
    /// A vote with no conditions, whose transaction holds nothing else.
    pub fn new(intent: Intent) -> Self {
        Self { intent, waits_below: u64::MAX, decides: None, conditions: Conditions::default() }
    }

    fn check(&self, inode: &mut View, edits: &[Edit]) -> Step<()> {
        // The names come first, because the other edits follow from what they were taken to lead to.
        edits.iter().rev().try_for_each(|edit| edit.rules().check(inode))?;
        // A transaction that has the wrong idea of a name must hear that first, for it may need no change at all.
        edits.iter().try_for_each(|edit| edit.rules().check_permission(inode))?;
        let Conditions { is_owner, owners_vote, ref heritage, term: _ } = self.conditions;
        let takes_name =
            |edit: &Edit| matches!(edit, Edit::SetName(it) if it.from.is_some() && it.from != it.to);
        if edits.iter().any(takes_name) && owners_vote != inode.permission()?.is_restricted_by_sticky_bit() {
            return refuse(Conflict::Sticky(inode.id()));
        }
        if is_owner {
            unless_planted!(inode.permission()?.ownership()?, "sticky-bit-without-the-owner");
        }
        if let Some(heritage) = heritage
            && *heritage != Heritage::of(&inode.attrs()?, &inode.state().lists)
        {
            return refuse(Conflict::GroupChanged);
        }
        if edits.iter().map(|edit| edit.rules().added_bytes()).sum::<i64>() > 0 {
            inode.check_room(Growth::Slight)?;
        }
        Ok(())
    }

    /// Rule 12. The refusal names the youngest of the older calls, so each call waits for the one before it, as in a queue.
    fn give_way_to_older_calls(&self, inode: &View) -> Step<()> {
        let is_set = |name: &Name| self.intent.edits.iter().any(|edit| edit.name() == Some(name));
        let is_in_the_way = |other: &&Intent| {
            unless_planted!(
                other.rank > self.intent.rank,
                "transaction-12-give-way-to-an-earmark-of-any-rank",
                other.tx.client != self.intent.tx.client
            ) && other.edits.iter().filter_map(Edit::earmarked_name).any(is_set)
        };
        let older = inode.state().intents.iter().filter(is_in_the_way).min_by_key(|other| other.rank);
        older.map_or(Ok(()), |older| refuse(Conflict::Outranked { inode: inode.id(), tx: older.tx }))
    }

    /// A file's move is refused rather than held up, because its transaction may have laid another that is awaited too.
    fn give_way_to_starving_call(&self, inode: &View) -> Step<()> {
        let (kind, waits_below): (fn(&Edit) -> bool, _) = match inode.id().is_directory() {
            true => (Edit::changes_links, self.waits_below),
            false => (Edit::is_move, 0),
        };
        if inode.state().is_keeping_back() && self.intent.edits.iter().any(kind) {
            wait_by_rank(inode, waits_below, kind)?;
        }
        Ok(())
    }
}

/// Stops the operation until the cache has what it takes to make these edits.
fn fetch_pointers(inode: &mut View, edits: &[Edit]) -> Step<()> {
    for stamp in edits.iter().filter_map(Edit::ended_stamp) {
        pointers::stored_stamp(inode, stamp.id)?;
    }
    Ok(())
}

/// Makes the edits of a transaction that has committed, whose intent came after `laid_before` of those that remain.
///
/// The inode's times move only now, since a call that fails must change nothing. They move to the time of the vote, which lies
/// within the call, however late this is.
fn carry_out(inode: &mut View, intent: &Intent, laid_before: usize) {
    intent.edits.iter().for_each(|edit| edit.rules().make(inode));
    if let Some(attrs) = inode.state().attrs().filter(|_| intent.edits.iter().any(Edit::moves_ctime)) {
        let moves_mtime = intent.edits.iter().any(Edit::changes_name);
        let mtime = if moves_mtime { intent.mtime.unwrap_or(intent.time) } else { attrs.mtime };
        inode.state_mut().life = Life::Alive(Attrs { mtime, ctime: intent.time, ..attrs });
        inode.state_mut().postdate_intents(laid_before, intent.time, moves_mtime);
    }
}

/// Keeps a decider's record of a transaction that has committed, unless nobody can need one (rules 5 and 6).
fn remember(inode: &mut View, slot: u32, record: TxRecord) {
    if !record.others.is_empty() {
        inode.store_item(vote_slot_key(record.tx.client, slot), Some(wire::encode(&record).into()));
    }
}

/// Gives the term of the inode's exclusive lock, whoever holds that, for a birth to name (rule 3).
#[derive(Clone, Debug, PartialEq, Eq, Deserialize)]
pub struct LockTerm;

impl Operation for LockTerm {
    type Output = Option<TermId>;
    const PROPERTIES: Properties =
        Properties { creates: true, is_step: true, ..Properties::IDEMPOTENT_WRITE };
    no_limits!();

    fn apply(&self, inode: &mut View) -> Step<Option<TermId>> {
        Ok(inode.term())
    }
}

/// Changes nothing, but recalls the read leases that a transaction's edits of this inode will conflict with. The home then
/// counts those parts as changing, and so does not lease them again before the edits come.
#[derive(Clone, Debug, PartialEq, Eq, Deserialize)]
pub struct RecallLeases(pub Vec<Edit>);

impl Operation for RecallLeases {
    type Output = ();
    const PROPERTIES: Properties = Properties { is_step: true, ..Properties::IDEMPOTENT_WRITE };

    fn validate(&self, _: Sender) -> Checked {
        validate::edits(&self.0)
    }

    fn changes(&self) -> Vec<Part> {
        edited_names(&self.0)
    }

    fn apply(&self, _: &mut View) -> Step<()> {
        Ok(())
    }
}

/// A name's leases are recalled before the vote, because the transaction may commit at any moment after that.
fn edited_names(edits: &[Edit]) -> Vec<Part> {
    edits.iter().filter_map(Edit::name).map(|name| Part::Item(entry_key(name))).collect()
}

/// Waits until a transaction has no intent here. It counts as a write, so that an abandoned intent is cleared away and
/// not read past.
#[derive(Clone, Debug, PartialEq, Eq, Deserialize)]
pub struct AwaitResolved(pub OpId);

impl Operation for AwaitResolved {
    type Output = ();
    const PROPERTIES: Properties = Properties { is_step: true, ..Properties::IDEMPOTENT_WRITE };
    no_limits!(0);

    fn apply(&self, inode: &mut View) -> Step<()> {
        wait_for(inode.state().intents.iter().find(|intent| intent.tx == self.0))
    }
}

/// Gives whether a transaction still has an intent here.
#[derive(Clone, Debug, PartialEq, Eq, Deserialize)]
pub struct HasIntent(pub OpId);

impl Operation for HasIntent {
    type Output = bool;
    const PROPERTIES: Properties = Properties::READ;
    no_limits!(0);

    fn apply(&self, inode: &mut View) -> Step<bool> {
        Ok(inode.state().intents.iter().any(|intent| intent.tx == self.0))
    }
}

/// Carries out a transaction's intent if the transaction committed, or else drops the intent. Gives whether the intent was there.
#[derive(Clone, Debug, PartialEq, Eq, Deserialize)]
pub struct Resolve {
    pub tx: OpId,
    pub committed: bool,
}

impl Operation for Resolve {
    type Output = bool;
    const PROPERTIES: Properties =
        Properties { jumps_queue: true, may_defer: true, prefers_home: true, ..ENDING };
    no_limits!(tx, committed);

    fn reads(&self, state: &InodeState) -> Reads {
        let intent = state.intents.iter().find(|intent| intent.tx == self.tx);
        Reads { part: intent.and_then(|intent| edited_names(&intent.edits).pop()), ..Reads::default() }
    }

    fn apply(&self, inode: &mut View) -> Step<bool> {
        let Some(index) = inode.state().intents.iter().position(|intent| intent.tx == self.tx) else {
            return Ok(false);
        };
        if self.committed && inode.state().pointers.count > 1 {
            fetch_pointers(inode, &inode.state().intents[index].edits.clone())?;
        }
        let intent = inode.state_mut().intents.remove(index);
        if self.committed {
            carry_out(inode, &intent, index);
            let (own, others): (Vec<&Decider>, _) =
                intent.deciders.iter().partition(|it| it.inode == inode.id());
            if own.iter().any(|own| !is_implied(inode, own.role)) {
                let others = others.iter().map(|other| other.inode).collect();
                unless_planted!(
                    remember(inode, intent.slot, TxRecord { tx: self.tx, others }),
                    "transaction-05-keep-no-record-as-one-of-two-deciders"
                );
            }
        } else if inode.state().life == Life::Unborn {
            inode.end_life();
        }
        Ok(true)
    }
}

/// Like [`Resolve`], for a caller that waits for the answer, so the log entry is not deferred.
#[derive(Clone, Debug, PartialEq, Eq, Deserialize)]
pub struct ResolveNow(pub Resolve);

impl Operation for ResolveNow {
    type Output = bool;
    const PROPERTIES: Properties = Properties { may_defer: false, ..Resolve::PROPERTIES };
    no_limits!(0);

    fn reads(&self, state: &InodeState) -> Reads {
        self.0.reads(state)
    }

    fn apply(&self, inode: &mut View) -> Step<bool> {
        self.0.apply(inode)
    }
}

/// Whether a decider's state shows by itself that it has voted (rule 6).
fn is_implied(inode: &View, role: Role) -> bool {
    let state = inode.state();
    match (role, state.attrs()) {
        (Role::Directory, _) => false,
        (Role::NewInode, attrs) => attrs.is_some(),
        (Role::Victim, Some(attrs)) => unless_planted!(
            attrs.links == 0,
            "transaction-06-take-a-victim-with-a-link-for-one-that-has-voted",
            attrs.links <= 1
        ),
        // An inode whose birth is not resolved yet may have a name already.
        (Role::Victim, None) => unless_planted!(
            state.intents.is_empty(),
            "transaction-06-take-a-victim-that-is-being-born-for-one-that-has-voted",
            true
        ),
    }
}

/// Drops the records that were cleared out of vote slots, once their transactions have no intents left.
#[derive(Clone, Debug, PartialEq, Eq, Deserialize)]
pub struct Forget(pub Vec<OpId>);

impl Operation for Forget {
    type Output = ();
    const PROPERTIES: Properties = Properties { may_defer: true, ..ENDING };

    fn validate(&self, _: Sender) -> Checked {
        count("the number of transactions to forget", self.0.len(), NAMED_MAX)
    }

    fn apply(&self, inode: &mut View) -> Step<()> {
        if inode.state().tx_records.iter().any(|record| self.0.contains(&record.tx)) {
            inode.state_mut().tx_records.retain(|record| !self.0.contains(&record.tx));
        }
        Ok(())
    }
}

/// Gives whether a decider has voted for a transaction, as things stand.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
pub struct HasVoted {
    pub tx: OpId,
    pub slot: u32,
    /// The inode that is asked, as the transaction's intents describe it.
    pub decider: Decider,
    /// The inode whose intent the answer is for (rule 7).
    pub asker: InodeId,
}

impl Operation for HasVoted {
    type Output = bool;
    const PROPERTIES: Properties = Properties::READ;
    no_limits!(tx, slot, decider, asker);

    fn apply(&self, inode: &mut View) -> Step<bool> {
        let is_vote = |intent: &Intent| intent.tx == self.tx && intent.deciders.len() == 2;
        if inode.state().intents.iter().any(is_vote)
            || unless_planted!(
                is_implied(inode, self.decider.role),
                "transaction-06-take-no-state-for-a-vote",
                false
            )
        {
            return Ok(true);
        }
        let record = self.record(inode)?;
        Ok(record.is_some_and(|record| {
            self.asker == inode.id()
                || unless_planted!(
                    record.others.contains(&self.asker),
                    "transaction-07-commit-the-intent-on-a-wrong-guess",
                    record.tx == self.tx
                )
        }))
    }
}

impl HasVoted {
    fn record(&self, inode: &mut View) -> Step<Option<TxRecord>> {
        let cleared = inode.state().tx_records.iter().find(|record| record.tx == self.tx).cloned();
        if cleared.is_some() || inode.state().attrs().is_none() {
            return Ok(cleared);
        }
        let key = vote_slot_key(self.tx.client, self.slot);
        let in_slot = inode.item(&key)?.map(|value| decode_slot(inode, &key, &value)).transpose()?;
        Ok(in_slot.filter(|record| record.tx == self.tx))
    }
}

/// Like [`HasVoted`], but a decider that has not voted sees to it that it never will (rule 2).
#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
pub struct Decide(pub HasVoted);

impl Operation for Decide {
    type Output = bool;
    const PROPERTIES: Properties = ENDING;
    no_limits!(0);

    /// A new inode's home may have the very lock term in which the birth is to run. The asker must end that term (rule 3).
    fn properties(&self) -> Properties {
        Properties {
            may_forward: unless_planted!(
                self.0.decider.role != Role::NewInode,
                "transaction-03-let-the-home-answer-for-a-new-inode",
                true
            ),
            ..Self::PROPERTIES
        }
    }

    fn apply(&self, inode: &mut View) -> Step<bool> {
        let has_voted = self.0.apply(inode)?;
        let state = inode.state();
        // A vote may be waiting here for the inode's own birth to be resolved.
        let may_vote = state.attrs().is_some() || !state.intents.is_empty();
        // No transaction can have seen a log entry that is not written yet, so the watermark never passes the log.
        let abort_watermark = self.0.decider.seen.min(inode.seq()).saturating_add(1);
        if !has_voted && state.abort_watermark < abort_watermark && may_vote {
            unless_planted!(
                inode.state_mut().abort_watermark = abort_watermark,
                "transaction-02-raise-no-abort-watermark"
            );
        }
        Ok(has_voted)
    }
}

/// Tells a client whether its transaction committed, once this directory has voted for it and has been resolved.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
pub struct Outcome(pub HasVoted);

impl Operation for Outcome {
    type Output = bool;
    const PROPERTIES: Properties = Properties::READ;
    no_limits!(0);

    fn apply(&self, inode: &mut View) -> Step<bool> {
        let committed = self.0.record(inode)?.is_some();
        // A directory that has been removed, or has pruned its reply cache since the vote, may have cleared the slot.
        if !committed
            && unless_planted!(
                inode.attrs()?.links == 0 || self.0.decider.seen < inode.low_water_mark(),
                "transaction-outcome-take-a-cleared-slot-for-an-abort",
                false
            )
        {
            return Err(Error::from(LogError::Unknown { inode: inode.id(), down: Vec::new() }).into());
        }
        Ok(committed)
    }
}

/// Moves the records of the `chosen` clients from their vote slots to the state, where garbage collection concludes
/// them.
pub(super) fn clear_vote_slots(inode: &mut View, chosen: impl Fn(ClientId) -> bool) -> Step<()> {
    if inode.state().attrs().is_none() {
        return Ok(());
    }
    let mut old = Vec::new();
    for (key, value) in inode.items(Family::VoteSlot.keys(), usize::MAX)? {
        let record = decode_slot(inode, &key, &value)?;
        old.extend(chosen(record.tx.client).then_some((key, record)));
    }
    for (key, record) in old.into_iter().take(TX_RECORDS_MAX.saturating_sub(inode.state().tx_records.len())) {
        inode.store_item(key, None);
        unless_planted!(
            inode.state_mut().tx_records.push(record),
            "transaction-05-drop-the-records-of-cleared-slots",
            drop(record)
        );
    }
    Ok(())
}

/// The record may be moved to the state, and a server refuses a log entry that has an invalid one there.
fn decode_slot(inode: &View, key: &Key, value: &Bytes) -> Step<TxRecord> {
    let record = inode.decode(key, value)?;
    validate::tx_record(&record).map_err(|_| inode.damaged(key))?;
    Ok(record)
}
