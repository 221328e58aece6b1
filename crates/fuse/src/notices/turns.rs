//! The mount's side of a truncation's [turn](sixfold_fs::ops::TurnId): taking one, following others', and ending those that are abandoned.

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use fuser::INodeNo;
use futures::channel::oneshot;
use futures::future::{Either, join, select};
use parking_lot::Mutex;
use sixfold_fs::inode::Attrs;
use sixfold_fs::ops::{BeginTurn, EmptyInTurn, Pass, Phase, SetAttrs, TurnId};
use sixfold_fs::{ASKS_FOR_CUTS, ASKS_FOR_HOLDS, Client, Conflict, Error, HardWait};
use sixfold_protocol::hash::HashMap;
use sixfold_protocol::reference::Flags;
use sixfold_protocol::timing::{TURN_ABANDONED_AFTER, TURN_ANNOUNCED_EVERY};
use sixfold_protocol::{InodeId, SetId};
use tokio::sync::Semaphore;

use super::NodeCopy;
use crate::mount::Mount;
use crate::order::Lock;

/// Each turn takes a thread on every other mount. If those ran out, two mounts could each spend theirs on turns that wait for the other.
const TURNS_MAX: usize = 16;
pub(super) const MAPPINGS_WAIT_MAX: Duration = Duration::from_millis(160);

/// The turns that one mount may have at a time, by set. Those of one set may be waiting out its outage.
#[derive(Default)]
pub(crate) struct Turns(Mutex<HashMap<SetId, Arc<Semaphore>>>);

impl Turns {
    fn of(&self, set: SetId) -> Arc<Semaphore> {
        self.0.lock().entry(set).or_insert_with(|| Semaphore::new(TURNS_MAX).into()).clone()
    }
}

/// What the mount knows of one file's turns.
#[derive(Default)]
pub(super) struct KnownTurn {
    pub(super) id: TurnId,
    /// Counts the signs that its mount runs.
    signs: u32,
    is_watched: bool,
    /// A truncation here has the inode's lock, and cannot commit in another's turn. So it stands in for a hold.
    pub(super) is_awaited: bool,
}

/// What a truncation shows the leader. Its turn, if it has one, lasts while this lives.
pub(crate) struct Ticket {
    pub(crate) pass: Pass,
    _kept: Option<oneshot::Sender<()>>,
}

impl From<Pass> for Ticket {
    fn from(pass: Pass) -> Self {
        Self { pass, _kept: None }
    }
}

impl Mount {
    /// Gives the ticket for the next try of a truncation, which has met a `conflict` with its `last` pass.
    pub(crate) async fn next_ticket(
        self: &Arc<Self>,
        node: INodeNo,
        (last, conflict): (Pass, Conflict),
        begin: BeginTurn,
    ) -> sixfold_fs::Result<Ticket> {
        Lock::Turns.is_awaited();
        let taken = async {
            match conflict {
                Conflict::Turn(turn) => self.learn_turn(node, turn),
                Conflict::Company(company)
                    if last == Pass::Plain
                        && !self.client.ask_mounts(self.nodes.inode(node), ASKS_FOR_CUTS).await? =>
                {
                    return Ok(Pass::Alone(company).into());
                }
                _ => {}
            }
            self.change_copy(node, |copy| copy.turn.is_awaited = true);
            let ((report, held), (kept, dropped)) = (oneshot::channel(), oneshot::channel());
            self.client.spawn(self.clone().keep_turn(node, begin, report, dropped));
            let pass = match held.await {
                Ok(Ok(turn)) => Pass::Held(turn),
                // Only this task has the hard wait, so its next try sits the outage out.
                Ok(Err(error)) if HardWait::goes_on() => {
                    self.wait_out(self.nodes.inode(node), error).await.map(|()| Pass::Plain)?
                }
                Ok(Err(error)) => return Err(error),
                Err(oneshot::Canceled) => Pass::Plain,
            };
            Ok(Ticket { pass, _kept: Some(kept) })
        };
        let ticket = match select(pin!(taken), pin!(self.until_urgent(node))).await {
            Either::Left((ticket, _)) => ticket,
            Either::Right(_) => Ok(Pass::Urgent.into()),
        };
        self.change_copy(node, |copy| copy.turn.is_awaited = false);
        ticket
    }

    /// Returns once the calls that are ahead of other machines' holds may be waiting for a truncation here. They may need its stores.
    /// Or their process's memory may be locked by an `mmap` that writes those back, or by a fault that needs the smaller size.
    async fn until_urgent(&self, node: INodeNo) {
        let has_fault = |copy: &mut NodeCopy| copy.size.most > copy.goal() && !copy.locked_pages.is_empty();
        let blocks_mappings = || {
            self.may_be_dirty(node)
                || self.is_lease_recalled(node)
                || self.with_copy(node, has_fault) == Some(true)
        };
        select(pin!(self.until_stores_are_stuck(node)), pin!(self.until_lasting(blocks_mappings))).await;
    }

    /// Returns once a `sign` of a circle of waits has shown twice in a row.
    pub(super) async fn until_lasting(&self, sign: impl Fn() -> bool) {
        let mut has_shown = false;
        while !(std::mem::replace(&mut has_shown, sign()) && has_shown) {
            self.sleep_while_running(MAPPINGS_WAIT_MAX).await;
        }
    }

    /// This outlives a truncation that has stopped waiting, since the turn may begin all the same.
    async fn keep_turn(
        self: Arc<Self>,
        node: INodeNo,
        begin: BeginTurn,
        report: oneshot::Sender<sixfold_fs::Result<TurnId>>,
        dropped: oneshot::Receiver<()>,
    ) {
        let (client, inode) = (&self.client, self.nodes.inode(node));
        // A truncation by path must hear of the turn that it waits for too.
        let (_reference, _permit) =
            (client.refer(inode, Flags::ATTRIBUTES), self.turns.of(inode.set()).acquire_owned().await);
        let turn = match client.apply(inode, begin).await {
            Ok(turn) => TurnId(turn),
            Err(error) => return drop(report.send(Err(error.nothing_changed()))),
        };
        self.learn_turn(node, turn);
        let announce = async {
            _ = report.send(client.ask_mounts(inode, ASKS_FOR_HOLDS).await.map(|_| turn));
            loop {
                client.sleep(TURN_ANNOUNCED_EVERY).await;
                _ = client.ask_mounts(inode, ASKS_FOR_HOLDS).await;
            }
        };
        let show_here = async {
            loop {
                client.sleep(TURN_ANNOUNCED_EVERY).await;
                self.note_sign_of_turn(node);
            }
        };
        select(dropped, pin!(join(announce, show_here))).await;
        if self.turn_of(node) == turn {
            _ = self.end_turn(node, turn).await;
        }
    }

    /// Empties a file that a `CREATE` has found. It has no node by which to follow others' turns, so it waits for its own only briefly.
    pub(crate) async fn empty_found(
        &self,
        opener: Client,
        inode: InodeId,
        set: SetAttrs,
    ) -> sixfold_fs::Result<Attrs> {
        let client = self.client.clone();
        let empty = async |pass| {
            opener.clone().with_pass(pass).empty_in_turn(inode, EmptyInTurn { set, own: None }).await
        };
        let is_refused =
            |it: &_| matches!(it, Err(Error::Conflict(Conflict::Turn(_) | Conflict::Company(_))));
        let (mut emptied, mut turn) = (empty(Pass::Plain).await, None);
        if is_refused(&emptied) {
            let begun = pin!(client.apply(inode, BeginTurn { empties: true, own: None }));
            if let Either::Left((begun, _)) =
                select(begun, pin!(client.sleep(4 * TURN_ABANDONED_AFTER))).await
            {
                let own = *turn.insert(TurnId(begun.map_err(Error::nothing_changed)?));
                client.ask_mounts(inode, ASKS_FOR_HOLDS).await?;
                emptied = empty(Pass::Held(own)).await;
            }
        }
        if is_refused(&emptied) {
            emptied = empty(Pass::Urgent).await;
        }
        if let Some(left) =
            emptied.as_ref().map_or(turn, |attrs| Some(attrs.turn)).filter(|it| it.phase() != Phase::Quiet)
        {
            self.client.spawn(async move { _ = client.end_turn(inode, left).await });
        }
        emptied
    }

    /// Takes the turn that a truncation here has left. This must come after its answer has been noted.
    pub(crate) fn finish_turn(self: &Arc<Self>, node: INodeNo, turn: TurnId) {
        self.with_copy(node, |copy| copy.size.truncator = Some(copy.size.callers));
        if turn.phase() == Phase::Cutting {
            let this = self.clone();
            self.client.spawn(async move { _ = this.end_turn(node, turn).await });
        }
    }

    /// For a change that the leader has refused for a `turn`. It must have neither the lease nor a [`Change`](crate::pages), since a cut may need a page.
    /// Gives the pass for its next try.
    pub(crate) async fn outwait_cuts(
        self: &Arc<Self>,
        node: INodeNo,
        turn: TurnId,
    ) -> sixfold_fs::Result<Pass> {
        self.end_edits(node);
        self.learn_turn(node, turn);
        let elsewhere = self.client.await_cuts(self.nodes.inode(node), turn);
        join(elsewhere, self.until_copy(node, NodeCopy::is_cut_over)).await.0.map(|()| Pass::AfterCuts(turn))
    }

    async fn end_turn(self: &Arc<Self>, node: INodeNo, turn: TurnId) -> sixfold_fs::Result<()> {
        let ended = async {
            self.until_copy(node, NodeCopy::is_cut_over).await;
            self.client.end_turn(self.nodes.inode(node), turn).await
        };
        match select(pin!(self.until_copy(node, |copy| copy.turn.id > turn)), pin!(ended)).await {
            // The kernel may have forgotten the node.
            Either::Left((_, ended)) if self.turn_of(node) <= turn => _ = ended.await?,
            Either::Left(_) => {}
            Either::Right((Err(Error::Gone(_)), _)) => self.learn_turn(node, turn.next(Phase::Quiet)),
            Either::Right((later, _)) => self.learn_turn(node, later?),
        }
        Ok(())
    }

    /// Ends a turn that keeps this machine's calls waiting, once its own mount has fallen silent.
    pub(super) async fn watch_turn(self: Arc<Self>, node: INodeNo) {
        let look = |copy: &NodeCopy| copy.minds_turn().then_some((copy.turn.id, copy.turn.signs));
        while let Some(Some(seen)) = self.with_copy(node, |copy| look(copy)) {
            if !self.await_copy(node, TURN_ABANDONED_AFTER, |copy| look(copy) != Some(seen)).await {
                let has_failed = self.end_turn(node, seen.0).await.is_err();
                self.change_copy(node, |copy| has_failed.then(|| copy.give_hold_up()));
            }
        }
        self.with_copy(node, |copy| copy.turn.is_watched = false);
    }

    /// The announcement is confirmed when this returns.
    pub(super) async fn heed_turn(self: &Arc<Self>, node: INodeNo, question: Flags) {
        self.note_sign_of_turn(node);
        let is_ready =
            if question == ASKS_FOR_HOLDS { NodeCopy::is_ready_for_turn } else { NodeCopy::is_cut_over };
        self.until_copy(node, is_ready).await;
    }

    /// Must come before an `open` is answered. The turn's announcement may have come before its reference.
    pub(crate) async fn join_turn(self: &Arc<Self>, node: INodeNo) {
        self.until_copy(node, NodeCopy::is_ready_for_turn).await;
    }

    pub(crate) fn turn_of(&self, node: INodeNo) -> TurnId {
        self.with_copy(node, |copy| copy.turn.id).unwrap_or_default()
    }

    pub(crate) fn learn_turn(self: &Arc<Self>, node: INodeNo, turn: TurnId) {
        self.change_copy(node, |copy| copy.turn.learn(turn));
    }

    fn note_sign_of_turn(self: &Arc<Self>, node: INodeNo) {
        self.change_copy(node, |copy| copy.turn.signs = copy.turn.signs.wrapping_add(1));
    }
}

impl KnownTurn {
    pub(super) fn new(id: TurnId) -> Self {
        Self { id, ..Self::default() }
    }

    pub(super) fn learn(&mut self, id: TurnId) {
        self.id = self.id.max(id);
    }
}

impl NodeCopy {
    /// Must follow every change. Returns whether the turn must be [watched](Mount::watch_turn) from now on.
    pub(super) fn follow_turn(&mut self) -> bool {
        self.minds_turn() && !std::mem::replace(&mut self.turn.is_watched, true)
    }

    fn minds_turn(&self) -> bool {
        self.turn.id.phase() != Phase::Quiet
            && (self.is_held() || self.turn.is_awaited || self.is_shut_for_cut())
    }

    /// A cut that waits for a page-in, and that for a rival truncation here, ends only in the rival's turn.
    fn is_cut_over(&self) -> bool {
        self.opens.readers == 0
            || !self.size.is_cutting()
            || self.turn.is_awaited && self.size.most > self.goal()
    }
}
