//! The handle through which programs use a volume. Its calls are in `file`, `lookup`, `names` and `rename`.

mod allocate;
mod file;
mod lookup;
mod names;
mod projects;
mod references;
mod rename;
mod turns;

use std::ops::Deref;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use sixfold_log::{Config, GatePlace, HardWait, Leader};
use sixfold_protocol::audit::Debts;
use sixfold_protocol::id::ProjectId;
use sixfold_protocol::machine::{Action, Event, Machine, Sixfold};
use sixfold_protocol::message::Mode;
use sixfold_protocol::timing::OUTAGE_GRACE;
use sixfold_protocol::timing::{ROOM_POLL, ROOM_WAIT_MAX};
use sixfold_protocol::validate::Sender;
use sixfold_protocol::{Clock, InodeId, Instant, LogError, SetId, is_planted};

pub use self::file::{Capacity, Open};
pub use self::lookup::{Detail, Found};
pub use self::names::{NewInode, Opened};
pub use self::references::{Notice, Reference};
pub use self::turns::{ASKS_FOR_CUTS, ASKS_FOR_HOLDS};
use crate::behind::Behind;
use crate::bookmarks::Bookmarks;
use crate::closes::Closes;
use crate::file_locks::FileLocks;
use crate::identity::Identity;
use crate::listings::Listings;
use crate::numbers::InodeNumbers;
use crate::ops::{
    Allocate, ContestPageLease, Op, Operation, Output, Pass, RecallPageLease, Request, SetAttrs, Stat,
};
use crate::retries::Retries;
use crate::sequences::Sequences;
use crate::transaction::{self, Coordinator, Errand, FarVotes};
use crate::{Conflict, Error, InodeState, Result, Stats};

/// A client of one volume. Clones share its locks and its cache.
///
/// Its async methods must be awaited inside tasks given to [`spawn`](Leader::spawn). A change is durable by the time
/// that it returns, so there is nothing to flush. It acts as the superuser, unless it came from
/// [`acting_as`](Self::acting_as).
#[derive(Clone)]
pub struct Client {
    leader: Leader<InodeState>,
    identity: Identity,
    umask: u16,
    /// See [`Request::project`].
    project: Option<ProjectId>,
    is_fenced: bool,
    pass: Option<Pass>,
    /// The calls are steps of a larger one, which has passed the gates as a whole.
    has_passed_gates: bool,
    /// The sets on whose answers the calls rest.
    rests_on: Vec<SetId>,
    debts: Debts,
    wants_receipts: bool,
    /// The calls save writes that were answered early, and so do not wait for those.
    is_saving: bool,
    far_votes: Option<Arc<FarVotes>>,
    /// The errand whose steps the calls are.
    errand: Option<Arc<Errand>>,
    shared: Arc<Shared>,
}

/// What the file system remembers between calls.
#[derive(Default)]
struct Shared {
    numbers: InodeNumbers,
    file_locks: FileLocks,
    behind: Behind,
    listings: Listings,
    sequences: Sequences,
    bookmarks: Bookmarks,
    closes: Closes,
    /// When this client last did something that may have freed a quota.
    freed_at: Mutex<Option<Instant>>,
    coordinator: Coordinator,
    stats: Mutex<Stats>,
}

impl Client {
    /// A client that has not yet spoken to any server.
    pub fn new(config: Config, clock: Arc<dyn Clock>) -> Self {
        let (identity, rests_on, shared) = Default::default();
        Self {
            leader: Leader::new(config, clock, |leader, inode, before, keep| {
                leader.spawn(crate::kept_replies::prune(leader.clone(), inode, before, keep));
            }),
            identity,
            umask: 0,
            project: None,
            is_fenced: false,
            pass: None,
            has_passed_gates: false,
            rests_on,
            debts: Debts::new(),
            wants_receipts: false,
            is_saving: false,
            far_votes: None,
            errand: None,
            shared,
        }
    }

    /// A clone whose operations are checked against the permissions of a user.
    pub fn acting_as(&self, identity: Identity) -> Self {
        Self {
            leader: self.leader.clone(),
            identity,
            umask: self.umask,
            project: self.project,
            is_fenced: self.is_fenced,
            pass: self.pass,
            has_passed_gates: self.has_passed_gates,
            rests_on: self.rests_on.clone(),
            debts: self.debts.clone(),
            wants_receipts: self.wants_receipts,
            is_saving: self.is_saving,
            far_votes: self.far_votes.clone(),
            errand: self.errand.clone(),
            shared: self.shared.clone(),
        }
    }

    /// The same client, whose new inodes lack these permission bits unless their directory has a default list.
    pub fn with_umask(self, umask: u16) -> Self {
        Self { umask, ..self }
    }

    /// A clone whose changes to any file fail while the client has a file lock that is lost.
    pub fn fenced(&self) -> Self {
        Self { is_fenced: true, ..self.clone() }
    }

    /// A clone whose changes fail only for a lost lock on the very file.
    pub fn unfenced(&self) -> Self {
        Self { is_fenced: false, ..self.clone() }
    }

    /// A clone whose changes leave [marks](sixfold_protocol::admission) of these sets in any other that they
    /// reach. If one of these then goes back without that other, it finds out.
    pub(crate) fn resting_on(&self, sets: impl IntoIterator<Item = SetId>) -> Self {
        Self { rests_on: sets.into_iter().collect(), ..self.clone() }
    }

    /// The same client, whose changes also leave these [debts](sixfold_protocol::audit) in the other sets.
    pub(crate) fn owed(self, debts: Debts) -> Self {
        Self { debts, ..self }
    }

    /// A clone whose resolves and questions to deciders have receipts.
    pub(crate) fn wanting_receipts(&self) -> Self {
        Self { wants_receipts: true, ..self.clone() }
    }

    /// The same client, whose calls start only while these votes are known not to have been lost.
    pub(crate) fn after(self, votes: FarVotes) -> Self {
        Self { far_votes: Some(Arc::new(votes)), ..self }
    }

    /// The same client, whose calls are the steps of an errand. Its mount has passed the gates for them all.
    pub(crate) fn on(self, errand: Arc<Errand>) -> Self {
        Self { errand: Some(errand), has_passed_gates: true, ..self }
    }

    pub(crate) fn errand(&self) -> Option<&Errand> {
        self.errand.as_deref()
    }

    pub(crate) fn identity(&self) -> &Identity {
        &self.identity
    }

    /// Until when a call may start, as far as the votes before it go.
    pub(crate) async fn confirm_far_votes(&self) -> Result<Instant> {
        match &self.far_votes {
            Some(votes) => votes.confirm(self).await,
            None => Ok(Instant(u64::MAX)),
        }
    }

    /// Waits until the servers have room for a call of several steps on these `inodes`. Returns a clone to make the steps
    /// with, and the places to keep until the call ends. A step must not wait again, since others may be waiting for it.
    pub(crate) async fn enter_gates_for_steps(
        &self,
        inodes: &[InodeId],
    ) -> Result<(Self, Vec<GatePlace<InodeState>>)> {
        let places = if self.has_passed_gates {
            Vec::new()
        } else {
            self.enter_gates(inodes, Mode::Exclusive).await?
        };
        Ok((Self { has_passed_gates: self.has_passed_gates || !inodes.is_empty(), ..self.clone() }, places))
    }

    /// Whether this client reaches enough servers of a set to write there.
    pub fn is_writable(&self, set: SetId) -> bool {
        self.leader.is_writable(set)
    }

    pub(crate) fn is_soon_writable(&self, set: SetId) -> bool {
        self.leader.is_soon_writable(set)
    }

    pub(crate) fn is_unadmitted(&self, set: SetId) -> bool {
        self.leader.is_unadmitted(set)
    }

    /// What the client has done so far.
    pub fn stats(&self) -> Stats {
        Stats { log: self.leader.stats(), ..self.shared.stats.lock().clone() }
    }

    /// Runs one operation on one inode. Servers and tools use this, and programs want the file system's calls.
    pub async fn apply<O: Operation>(&self, inode: InodeId, op: O) -> Result<O::Output> {
        let request = self.request(op);
        let must_wait = O::PROPERTIES.is_write || self.is_behind_writes(inode, &request.op);
        let at_once = if must_wait { None } else { self.leader.read_at_once(inode, &request) };
        match at_once {
            Some(output) => output,
            // Boxed, so that a task is no larger than its usual path needs. A task is copied whole when it starts.
            None => Box::pin(self.send(inode, request)).await?,
        }
        .try_into()
    }

    /// Like [`apply`](Self::apply), for a home's read on which no answer rests. In a virtual machine that saves a round trip.
    pub(crate) async fn guess<O: Operation>(&self, inode: InodeId, op: O) -> Result<O::Output> {
        match self.leader.guess_at_once(inode, &self.request(op.clone())) {
            Some(output) => output.try_into(),
            None => self.apply(inode, op).await,
        }
    }

    /// Answers a read if the cache alone can.
    pub(crate) fn apply_at_once<O: Operation>(&self, inode: InodeId, op: O) -> Option<Result<O::Output>> {
        self.leader.read_at_once(inode, &self.request(op)).map(TryInto::try_into)
    }

    /// Like [`apply`](Self::apply), but it does not wait for room, and reports an intent that is in the way.
    pub(crate) async fn apply_once<O: Operation>(&self, inode: InodeId, op: O) -> Result<O::Output> {
        self.send_once(inode, self.request(op)).await?.try_into()
    }

    pub(crate) fn request(&self, op: impl Into<Op>) -> Request {
        let mut request = Request::new(op, self.identity.clone());
        request.may_pause = !self.is_read_only();
        request.project = self.project;
        if matches!(
            request.op,
            Op::SetAttrs(SetAttrs { size: Some(_), .. })
                | Op::EmptyInTurn(_)
                | Op::Allocate(Allocate { zero: true, .. })
        ) {
            self.note_freeing();
        }
        request.pass = self.pass.filter(|_| request.op.meets_turns());
        request
    }

    /// Runs a request, clearing away any abandoned transaction that blocks it, and waiting for room that is on its
    /// way. That wait is here and not in the inode's queue, so that it holds no lock and outlasts a forwarded request.
    pub(crate) async fn send(&self, inode: InodeId, mut request: Request) -> Result<Output> {
        let (mut waited, mut retries, mut last_blocker) = (Duration::ZERO, Retries::default(), None);
        let (mut saved_at, began) = (None, self.now());
        loop {
            match self.send_once(inode, request.clone()).await {
                Err(Error::Conflict(Conflict::Blocked(intent))) => {
                    if last_blocker.replace(intent.tx) != Some(intent.tx) {
                        retries.note_progress();
                    }
                    if let Some(output) =
                        Box::pin(transaction::get_past(self, inode, *intent, &request)).await?
                    {
                        return Ok(output);
                    }
                    retries.next(self, inode).await?;
                }
                Err(Error::Conflict(Conflict::Forgotten(_))) => retries.next(self, inode).await?,
                Err(Error::Conflict(Conflict::PageLease)) => {
                    // The next try finds out what has come of this.
                    if self.is_read_only() {
                        _ = Box::pin(self.apply_once(inode, RecallPageLease)).await;
                    } else {
                        Box::pin(self.lapse_locks_if_split(inode)).await;
                        _ = Box::pin(self.apply_once(inode, ContestPageLease)).await;
                    }
                    // A holder may have more stores to save than fit into one call's patience.
                    let ctime = Box::pin(self.apply_once(inode, Stat)).await.map(|attrs| attrs.ctime);
                    if ctime.is_ok_and(|ctime| saved_at.replace(ctime) != Some(ctime)) {
                        retries.note_progress();
                    }
                    retries.next(self, inode).await?;
                }
                Err(Error::Conflict(Conflict::Unsaved(lease))) if request.passed_lease != Some(lease) => {
                    request.passed_lease = Box::pin(self.outwait_lease(inode, lease, began)).await?;
                }
                Err(Error::Log(lack @ (LogError::Full(set) | LogError::Reclaiming(set)))) => {
                    let is_coming =
                        lack != LogError::Full(set) || Box::pin(self.has_closed_nameless(set)).await;
                    if !is_coming || waited >= ROOM_WAIT_MAX {
                        self.count(|stats| stats.refusals_for_room += 1);
                        return Err(LogError::Full(set).into());
                    }
                    self.count(|stats| stats.waits_for_room += u64::from(waited.is_zero()));
                    let pause = (waited / 4).clamp(ROOM_POLL.start, ROOM_POLL.end);
                    self.sleep(pause).await;
                    waited += pause;
                }
                Err(Error::QuotaExceeded) => Box::pin(self.await_quota(&mut waited)).await?,
                // A set that has just started hears the others within moments, if they are up.
                Err(Error::Log(LogError::Unadmitted(_))) if waited < OUTAGE_GRACE || HardWait::goes_on() => {
                    HardWait::meet_outage();
                    self.sleep(ROOM_POLL.end).await;
                    waited += ROOM_POLL.end;
                }
                result => return result,
            }
        }
    }

    /// Whether this client has just closed a file of a set that has no name left.
    async fn has_closed_nameless(&self, set: SetId) -> bool {
        for inode in self.shared.closes.unheard(set, self.now()) {
            if self.apply_once(inode, Stat).await.is_ok_and(|attrs| attrs.links == 0) {
                return true;
            }
        }
        false
    }

    /// A request is validated here too, because a server would end the session of a client that forwarded a bad one.
    pub(crate) async fn send_once(&self, inode: InodeId, mut request: Request) -> Result<Output> {
        let _precedence = match !self.is_saving && self.is_behind_writes(inode, &request.op) {
            true => Box::pin(self.follow_writes(inode, &request.op)).await?,
            false => None,
        };
        let empties = request.op.new_size() == Some(0);
        for &set in self.rests_on.iter().filter(|set| **set != inode.set()) {
            request.dependencies.insert(set, self.positions(set));
        }
        request.debts.extend(self.debts.iter().filter(|(set, _)| *set != inode.set()));
        request.wants_receipt = self.wants_receipts;
        request.author = self.errand().filter(|errand| errand.dir != inode).map(|errand| errand.mount);
        request.validate(inode, Sender::new(self.role(), self.id()))?;
        match self.errand() {
            // The home has rights there that its mount lacks.
            Some(_) if inode.is_counter() => return Err(Error::NotPermitted),
            Some(errand)
                if request.answer.is_some() && !is_planted!("transaction-16-decide-in-the-homes-name") =>
            {
                errand.check_home(self)?;
                return errand.decide(request, self.confirm_far_votes().await?).await;
            }
            _ => {}
        }
        let properties = request.op.properties();
        let _gate_places = match properties.needs_gate_place() && !self.has_passed_gates {
            true => self.enter_gates(&[inode], properties.mode()).await?,
            false => Vec::new(),
        };
        request.is_guarded = self.is_fenced && request.is_guarded && self.file_locks().may_be_relied_on();
        let answer =
            match request.is_guarded || self.far_votes.is_some() || self.rests_on_claim(inode, &request) {
                true => Box::pin(self.call_guarded(inode, request)).await,
                false => self.leader.call(inode, request).await,
            };
        let answer = match answer {
            Err(Error::Conflict(Conflict::Forgotten(write))) => Box::pin(self.find_reply(inode, write)).await,
            answer => answer,
        };
        if answer.as_ref().is_err_and(Error::is_unknown) {
            // The change may have landed, and its author gets no notice.
            self.doubt(inode);
        } else if empties && answer.is_ok() {
            self.note_emptied(inode);
        }
        answer
    }

    /// A number that looks random. It comes from the client's id, which is drawn when the client starts.
    pub(crate) fn draw(&self) -> u64 {
        let id = self.new_id();
        xxhash_rust::xxh3::xxh3_64_with_seed(&id.counter.to_le_bytes(), id.client.0)
    }

    pub(crate) fn refusals_for_room(&self) -> u64 {
        self.shared.stats.lock().refusals_for_room
    }

    pub(crate) fn count(&self, count: impl FnOnce(&mut Stats)) {
        count(&mut self.shared.stats.lock());
    }

    pub(crate) fn file_locks(&self) -> &FileLocks {
        &self.shared.file_locks
    }

    pub(crate) fn behind(&self) -> &Behind {
        &self.shared.behind
    }

    /// A clone for the task that saves a file's writes.
    pub(crate) fn saving(&self) -> Self {
        Self { is_saving: true, ..self.acting_as(Identity::default()) }
    }

    pub(crate) fn listings(&self) -> &Listings {
        &self.shared.listings
    }

    pub(crate) fn numbers(&self) -> &InodeNumbers {
        &self.shared.numbers
    }

    pub(crate) fn coordinator(&self) -> &Coordinator {
        &self.shared.coordinator
    }
}

/// The client's tasks, clock and queries to servers are its leader's.
impl Deref for Client {
    type Target = Leader<InodeState>;

    fn deref(&self) -> &Self::Target {
        &self.leader
    }
}

impl Machine<Sixfold> for Client {
    fn handle(&mut self, event: Event) {
        self.leader.handle(event);
    }

    fn run(&mut self, actions: &mut Vec<Action>) -> Instant {
        self.leader.run(actions)
    }
}
