//! An operation with its caller and its conditions, and the state machine that runs it.

use std::ops::Range;

use bytes::Bytes;
use serde::Deserialize;
use sixfold_log::{CommittedView, Object, Outline, Properties, Reads, StateMachine, Stop};
use sixfold_protocol::access::Role;
use sixfold_protocol::admission::Dependencies;
use sixfold_protocol::audit::Debts;
use sixfold_protocol::id::ProjectId;
use sixfold_protocol::item::Key;
use sixfold_protocol::ledger::LANES;
use sixfold_protocol::metadata::{AdvisoryLockId, Metadata};
use sixfold_protocol::read_lease::Part;
use sixfold_protocol::timing::{GC_GRACE, INTENT_PATIENCE, Timeout};
use sixfold_protocol::validate::{Checked, Invalid, Sender, count, ensure, sets};
use sixfold_protocol::{ClientId, InodeId, Instant, OpId, WallTime, unless_planted, wire};

use super::earlier::Earlier;
use super::file_lock::check_tokens;
use super::lulls::note_try;
use super::pages::wait_for_pages;
use super::quotas::check_project;
use super::turns::{Pass, check_pass, enter, wait_for_refill};
use super::{
    Edit, Made, Op, OpForm, Operation, Output, Resolve, Stat, StatPermissions, StatToRead, Step, View,
};
use crate::identity::Identity;
use crate::inode::{InodeState, Intent, Kind};
use crate::item::{DirEntry, Family, entry_key};
use crate::validate::{self, NAMED_MAX, PARTS_MAX};
use crate::{Conflict, Error, Result, forms};

/// A leader does not watch the servers of other sets. So after this long it leaves the wait for one's intent to the caller.
const FAR_HOST_PATIENCE: Timeout = Timeout::new(200, 4);
const SET_ID_BITS: u16 = 0o6000;
/// A pause holds up every change of a name, so a `stat` tries this often to do without one.
const EXTRA_WAITS_MAX: u32 = 4;

/// What the log queues, forwards and runs.
#[derive(Clone, Debug, PartialEq, Eq, Deserialize)]
pub struct Request {
    pub op: Op,
    /// The user on whose behalf the operation runs.
    pub identity: Identity,
    /// The operation fails unless each of these [tokens](crate::inode::LockRecord::token) still has a file lock on the inode.
    /// That stops a client whose locks were revoked from changing the file as though it still had them.
    pub lock_tokens: Vec<AdvisoryLockId>,
    /// If there are any, a read runs as if these transactions' intents had been carried out (`true`) or dropped.
    pub verdicts: Vec<(OpId, bool)>,
    /// The client can write. So it can end a lapsed page lease or pause a directory, and would rather hear
    /// [`Conflict::Busy`] than have a `stat` wait again and again.
    pub may_pause: bool,
    /// A read goes past this page lease while its set cannot write, since the holder has fallen silent or has given it up.
    pub passed_lease: Option<AdvisoryLockId>,
    /// For a mount's change of a file's contents.
    pub pass: Option<Pass>,
    /// What a change rests on in other sets.
    pub dependencies: Dependencies,
    /// The client's receipts from those sets.
    pub debts: Debts,
    /// It is a step that ends a transaction, and is to have a receipt like a write that may run only once.
    pub wants_receipt: bool,
    /// It rests on other sets, and was sent before this one was admitted. Those may have been cleared by the time it runs.
    pub is_early: bool,
    /// It is a step of this mount's errand.
    pub author: Option<ClientId>,
    /// A directory refuses to change a name unless it is in this project.
    pub project: Option<ProjectId>,
    /// It is the anchor's vote in an errand, and gives this if it succeeds.
    #[serde(skip)]
    pub(crate) answer: Option<Box<Made>>,
    /// It is a change that a [fenced](crate::Client::fenced) client must not make once it has lost a lock on any other file.
    #[serde(skip)]
    pub(crate) is_guarded: bool,
    /// For a read, the intents that it must wait for.
    #[serde(skip)]
    earlier: Option<Earlier>,
    /// How often a `stat` has had to wait for later intents too.
    #[serde(skip)]
    extra_waits: u32,
    /// When another client's page lease or truncation first held the operation up.
    #[serde(skip)]
    held_up_at: Option<Instant>,
    /// The last intent that was in its way, and since when. The state forgets that whenever another leader has written.
    #[serde(skip)]
    blocked: Option<(OpId, Instant)>,
}

sixfold_format::forms! {
    struct RequestForm for Request {
        0 op: OpForm, 1 identity: forms::Identity, 2 lock_tokens: Vec<wire::forms::AdvisoryLockId>,
        3 verdicts: Vec<(wire::forms::OpId, bool)>, 4 may_pause: bool,
        5 dependencies: sixfold_format::Sparse<sixfold_format::Map<wire::forms::SetId, [Option<wire::forms::Synced>; 6]>>,
        6 debts: sixfold_format::Sparse<sixfold_format::Set<(wire::forms::SetId, wire::forms::OpId)>>,
        7 author: Option<wire::forms::ClientId>, 9 project: Option<wire::forms::ProjectId>, 21 pass: Option<forms::Pass>,
        22 passed_lease: Option<wire::forms::AdvisoryLockId>, 170 wants_receipt: sixfold_format::Sparse<bool>,
        171 is_early: sixfold_format::Sparse<bool>;
        without answer, is_guarded, earlier, extra_waits, held_up_at, blocked
    }
}
sixfold_protocol::encoded!(Request => RequestForm);

impl Request {
    /// A request with no conditions.
    pub fn new(op: impl Into<Op>, identity: Identity) -> Self {
        let (lock_tokens, verdicts, may_pause, dependencies) = Default::default();
        Self {
            op: op.into(),
            identity,
            lock_tokens,
            verdicts,
            may_pause,
            passed_lease: None,
            pass: None,
            dependencies,
            debts: Debts::new(),
            wants_receipt: false,
            is_early: false,
            author: None,
            project: None,
            answer: None,
            is_guarded: false,
            earlier: None,
            extra_waits: 0,
            held_up_at: None,
            blocked: None,
        }
    }

    /// Encodes the request to be forwarded.
    pub fn encode(&self) -> Bytes {
        wire::encode(self).into()
    }

    /// Decodes a forwarded request.
    pub fn decode(bytes: &[u8]) -> std::result::Result<Self, Invalid> {
        Ok(wire::decode_bounded(bytes)?)
    }

    pub(crate) fn validate(&self, inode: InodeId, sender: Sender) -> Checked {
        let Self {
            op,
            identity,
            lock_tokens,
            verdicts,
            may_pause: _,
            passed_lease: _,
            pass: _,
            dependencies,
            debts,
            wants_receipt,
            is_early: _,
            author,
            project: _,
            answer: _,
            is_guarded: _,
            earlier: _,
            extra_waits: _,
            held_up_at: _,
            blocked: _,
        } = self;
        if op.properties().is_write
            && !(op.is_open_to_readers() && dependencies.is_empty() && debts.is_empty())
        {
            sender.needs(Role::Client)?;
        }
        ensure(
            !wants_receipt || matches!(op, Op::ResolveNow(_) | Op::Decide(_)),
            "this operation has no receipt",
        )?;
        if inode.is_counter()
            && !matches!(
                op,
                Op::ReserveNumbers(_)
                    | Op::KeepReplies(_)
                    | Op::FindReply(_)
                    | Op::ReadCatalog(_)
                    | Op::ReadQuotas(_)
                    | Op::ReadQuotasOfDeleted(_)
                    | Op::EditQuotas(_)
                    | Op::KeepTokens(_)
                    | Op::FindToken(_)
                    | Op::ResolveNow(_)
            )
        {
            sender.needs(Role::Admin)?;
        }
        ensure(verdicts.is_empty() || self.may_pass_intents(), "a change rests on supposed verdicts")?;
        count("the number of supposed transactions", verdicts.len(), NAMED_MAX)?;
        count("the number of owners of file locks", lock_tokens.len(), NAMED_MAX)?;
        lock_tokens.iter().try_for_each(|token| validate::own_lock(sender, token))?;
        sets(dependencies.keys().chain(debts.iter().map(|(set, _)| set)))?;
        count("the number of debts", debts.len(), PARTS_MAX * usize::from(LANES))?;
        if author.is_some() {
            sender.needs(Role::Admin)?;
        }
        let mut own_debts = debts.iter().filter(|(_, debt)| Some(debt.client) != *author);
        own_debts.try_for_each(|(_, debt)| sender.is("a receipt", debt.client))?;
        validate::identity(identity)?;
        op.validate(sender)
    }

    /// Whether the operation may be answered past an intent that nobody is able to resolve.
    ///
    /// Such an answer is true for the moment, but the intent's transaction may commit just afterwards. So no change may rest
    /// on it. A vote checks again all that its client has read, except for the ancestors of a moved directory (rule 11).
    pub(crate) fn may_pass_intents(&self) -> bool {
        !self.op.properties().is_write && !matches!(self.op, Op::Parent(_))
    }

    fn run(&mut self, object: &mut Object<InodeState>) -> Step<Output> {
        let step = self.try_once(object);
        note_try(object, &self.op, self.held_up_at.is_some(), &step);
        step
    }

    fn try_once(&mut self, object: &mut Object<InodeState>) -> Step<Output> {
        unless_planted!(check_tokens(object, &self.lock_tokens)?, "fence-nobody");
        if self.op.begins_change() {
            object.check_admitted(self.is_early)?;
        }
        super::seal::check_op(object.state(), &self.op)?;
        check_project(object.state(), &self.op, self.project)?;
        super::charges::charge_for_kept_version(object, &self.op)?;
        // A change that waits here keeps its mount from serving pages, which a cut may need. So the refusal comes first.
        let next_phase = check_pass(object, &self.op, self.pass)?;
        wait_for_pages(object, &self.op, &mut self.held_up_at, self.may_pause, self.passed_lease)?;
        wait_for_refill(object, &self.op, &mut self.held_up_at)?;
        let state = object.state();
        let must_wait_again = self.op == Op::Stat(Stat)
            && self.earlier.as_ref().is_some_and(|earlier| earlier.may_miscount(state));
        self.extra_waits += u32::from(must_wait_again);
        if (self.earlier.is_none() || must_wait_again) && !self.op.properties().is_write {
            self.earlier = Some(Earlier::of(state));
        }
        let is_starving = must_wait_again && self.extra_waits > EXTRA_WAITS_MAX;
        if is_starving && object.id().is_directory() && !state.is_paused() {
            if self.may_pause {
                return Err(Error::Conflict(Conflict::Busy).into());
            }
            object.with_notes(|state| state.keep_back(Edit::changes_links));
        }
        let mut output = self.op.apply(&mut View::new(object, &self.identity, self.earlier.as_ref()))?;
        if let (Some(phase), Output::Attrs(attrs)) = (next_phase, &mut output) {
            attrs.turn = enter(object, phase);
        }
        Ok(self.answer.as_deref().cloned().map_or(output, Output::Made))
    }

    /// Resolves intents in a copy of the inode, and reads that copy.
    fn run_supposing(&mut self, object: &mut Object<InodeState>) -> Step<Output> {
        let laid = |(tx, _): &(OpId, bool)| object.state().intents.iter().find(|intent| intent.tx == *tx);
        let intents = self.verdicts.iter().map(laid).collect::<Option<Vec<_>>>();
        // The next `stat` must show the same ctime, so that must not come from the present.
        let ctime = object.state().attrs().map_or(WallTime(0), |attrs| attrs.ctime);
        let times = intents.ok_or(Error::Conflict(Conflict::Outdated))?.into_iter().map(|intent| intent.time);
        object.speculate(times.fold(ctime, WallTime::max), |copy| {
            for &(tx, committed) in &self.verdicts {
                Resolve { tx, committed }.apply(&mut View::new(copy, &self.identity, None))?;
            }
            self.run(copy)
        })
    }

    /// Whether to go on waiting for an intent. If not, the caller is told of it, and clears it away.
    fn is_worth_waiting(&mut self, object: &mut Object<InodeState>, intent: &Intent) -> bool {
        let now = object.now();
        let noted = object.with_notes(|state| state.note_in_the_way(intent.tx, now));
        let earlier = self.blocked.filter(|(tx, _)| {
            unless_planted!(*tx == intent.tx, "transaction-01-wait-anew-in-each-lock-term", false)
        });
        let since = earlier.map_or(noted, |(_, since)| since.min(noted));
        self.blocked = Some((intent.tx, since));
        let sets = || intent.deciders.iter().map(|decider| decider.inode.set()).chain([object.id().set()]);
        let may_wait = !self.may_pass_intents() || sets().all(|set| object.is_writable(set));
        let is_lost = intent.host.is_some_and(|(server, boot)| object.has_lost(server, boot));
        let patience = if intent.has_far_host(object.id()) { FAR_HOST_PATIENCE } else { INTENT_PATIENCE };
        // Garbage collection would have finished it by now, unless a fault had kept that from running.
        let is_old = intent.laid_at.is_some_and(|laid_at| {
            sets().all(|set| object.has_outlasted(GC_GRACE, set, laid_at))
                && !sixfold_protocol::is_planted!("transaction-01-wait-for-an-intent-of-any-age")
        });
        may_wait && !is_lost && !is_old && !sets().all(|set| object.is_overdue(patience, set, since))
    }
}

impl Op {
    /// Whether a program changes a file or a name by this, or gets the means to. The other writes finish what was begun, as
    /// a write-back does, or keep no data.
    pub(super) fn begins_change(&self) -> bool {
        matches!(
            self,
            Self::Write(_)
                | Self::AppendToEdge(_)
                | Self::Allocate(_)
                | Self::BeginTurn(_)
                | Self::EmptyInTurn(_)
                | Self::TakePageLease(_)
                | Self::SetAttrs(_)
                | Self::SetXattr(_)
                | Self::SetList(_)
                | Self::PrepareSeal(_)
                | Self::SetSeal(_)
                | Self::SetWriteBehind(_)
                | Self::TakeWriteLease(_)
                | Self::SaveWrites(_)
                | Self::Vote(_)
        )
    }
}

impl StateMachine for InodeState {
    type Op = Request;
    type Output = Output;
    type Error = Error;

    fn load(id: InodeId, metadata: &Metadata) -> Self {
        Self::decode(id, metadata).expect("metadata is validated when it arrives")
    }

    fn to_metadata(&self) -> Metadata {
        self.encode()
    }

    fn empty_keys(&self) -> Option<Range<Key>> {
        self.attrs().is_none_or(|attrs| attrs.size == 0).then(|| Family::DirEntry.keys())
    }

    fn outline(&self) -> Option<Outline> {
        let attrs = self.attrs()?.shown();
        let parent = if attrs.kind == Kind::Directory { attrs.parent.0 } else { 0 };
        Some(Outline {
            size: attrs.size,
            attributes: [attrs.mode.into(), attrs.uid.into(), attrs.gid.into(), parent],
            untold: self.extender.map(|it| it.client),
        })
    }

    fn is_orphan(&self) -> bool {
        self.attrs().is_some_and(|attrs| attrs.links == 0)
    }

    fn may_answer_early(&self) -> bool {
        self.attrs().is_some_and(|attrs| attrs.writes_behind && attrs.kind == Kind::File)
    }

    /// The stable part is the type, mode, owner, group, access lists, seal and policy of a live inode.
    ///
    /// An intent takes effect when its transaction commits, which happens on another inode. A file's set-id bits are
    /// dropped by writes, which do not recall the stable part.
    fn may_lease(&self, part: &Part) -> bool {
        self.attrs().is_some_and(|attrs| match part {
            Part::Whole => {
                self.intents.is_empty() && self.tx_records.is_empty() && self.page_holder.is_none()
            }
            Part::Stable => attrs.kind == Kind::Directory || attrs.mode & SET_ID_BITS == 0,
            Part::Item(key) => {
                !self.edits().any(|edit| edit.name().is_some_and(|name| entry_key(name) == *key))
            }
        })
    }

    /// The writer's own resolve comes next. Until then a read that depends on the intent is blocked, on the copy as anywhere.
    fn may_lease_unfinished(&self) -> bool {
        let is_own_step = |edit: &Edit| matches!(edit, Edit::Birth(_) | Edit::Touch(_));
        self.intents.len() == 1
            && self.edits().all(is_own_step)
            && self.tx_records.is_empty()
            && self.page_holder.is_none()
    }

    fn properties(request: &Request) -> Properties {
        let properties = Properties { author: request.author, ..request.op.properties() };
        if request.wants_receipt {
            Properties { caches_reply: true, waits_for_room: true, ..properties }
        } else {
            properties
        }
    }

    fn changes(request: &Request) -> Vec<Part> {
        request.op.changes()
    }

    fn reads(request: &Request, state: &Self) -> Reads {
        request.op.reads(state)
    }

    fn named_by(item: &[u8]) -> Option<InodeId> {
        DirEntry::decode(item).map(|entry| entry.inode)
    }

    fn follow_up(id: InodeId, with_data: bool) -> Request {
        let op = match (id.is_directory(), with_data) {
            (true, _) => Op::from(StatPermissions),
            (false, true) => StatToRead.into(),
            (false, false) => Stat.into(),
        };
        Request::new(op, Identity::default())
    }

    fn apply(request: &mut Request, object: &mut Object<Self>) -> Step<Output> {
        let step =
            if request.verdicts.is_empty() { request.run(object) } else { request.run_supposing(object) };
        object.depend_on(&request.dependencies, &request.debts);
        match step {
            Err(Stop::Failed(Error::Conflict(Conflict::Blocked(intent))))
                if request.is_worth_waiting(object, &intent) =>
            {
                Err(Stop::Blocked(intent.tx))
            }
            step => step,
        }
    }

    fn read_at_once(request: &Request, view: &CommittedView<Self>) -> Option<Output> {
        request.verdicts.is_empty().then(|| request.op.read_at_once(view, &request.identity))?
    }

    /// An intent that the read saw resolved may be back.
    fn forget_uncommitted(request: &mut Request) {
        request.earlier = None;
    }

    fn forgotten(write: OpId) -> Error {
        Error::Conflict(Conflict::Forgotten(write))
    }

    fn note_unadmitted(request: &mut Request) {
        request.is_early = !request.dependencies.is_empty()
            && !sixfold_protocol::is_planted!("run-a-vote-that-was-sent-too-early");
    }

    fn encode_op(request: &Request) -> Bytes {
        request.encode()
    }

    fn encode_answer(answer: &Result<Output>) -> Bytes {
        forms::encode_answer(answer)
    }

    fn decode_answer(bytes: &[u8]) -> std::result::Result<Result<Output>, Invalid> {
        let answer = forms::decode_answer(bytes)?;
        validate::answer(&answer).map(|()| answer)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::inode::{Attrs, Kind, Life};
    use crate::ops::{Link, Stat};

    #[test]
    fn a_stat_past_a_committed_intent_gives_one_answer_at_any_time() {
        let tx = OpId { client: ClientId::default(), counter: 1 };
        let intents = vec![Intent {
            tx,
            slot: 0,
            rank: 0,
            deciders: Vec::new(),
            edits: vec![Link::default().into()],
            time: WallTime(2),
            mtime: None,
            patience_ms: 0,
            laid_at: None,
            host: None,
        }];
        let life = Life::Alive(Attrs::new(Kind::File, 0o644, WallTime(1)));
        let state = InodeState { life, intents, ..InodeState::default() };
        let mut request = Request { verdicts: vec![(tx, true)], ..Request::new(Stat, Identity::default()) };
        let [first, second] = [WallTime(3), WallTime(4)].map(|wall| {
            sixfold_log::with_detached_object(&state, wall, |object| {
                InodeState::apply(&mut request, object).ok()
            })
        });
        assert!(matches!(first, Some(Output::Attrs(Attrs { links: 2, .. }))), "{first:?}");
        assert_eq!(first, second);
    }
}
