//! The leader's side of the **turn** that a mount takes to shrink a file which other mounts have open.
//!
//! The turn has two phases. While it is **holding**, writes land and each mount takes its kernel's lock on the file. The
//! truncation then commits, and the turn is **cutting**: no write lands until every kernel has cut its pages.
//! docs/design/truncations.md has the reasons.
//!
//! A turn is no lock. Any writer may end it, and its truncation is then refused and takes another.

use std::time::Duration;

use serde::Deserialize;
use sixfold_log::{Object, Properties, Stop};
use sixfold_protocol::reference::Flags;
use sixfold_protocol::{Instant, OpId, WallTime};

use super::file::is_being_refilled;
use super::view::refuse;
use super::{EmptyInTurn, Op, Operation, Step, View};
use crate::Conflict;
use crate::inode::{InodeState, Kind, Life};

/// How long an `open` that empties a file waits in all, while machine after machine gets in first.
pub(crate) const REFILLS_WAIT_MAX: Duration = Duration::from_millis(500);
const PHASES: u64 = 3;

/// Counts the phases that a file has been through, so the larger of two is the newer.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Deserialize)]
pub struct TurnId(pub u64);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Phase {
    /// Nobody has a turn.
    Quiet,
    Holding,
    Cutting,
}

impl TurnId {
    pub fn phase(self) -> Phase {
        [Phase::Quiet, Phase::Holding, Phase::Cutting][(self.0 % PHASES) as usize]
    }

    /// The first later one with this phase.
    #[must_use]
    pub fn next(self, phase: Phase) -> Self {
        Self(self.0.saturating_add((phase as u64 + PHASES - 1 - self.0 % PHASES) % PHASES + 1))
    }
}

/// What a mount has done about turns, for a change of a file's contents. A change without one ignores them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
pub enum Pass {
    /// Nothing.
    Plain,
    /// It has got this [`Conflict::Company`], and then found that nobody else has the file open.
    Alone(u64),
    /// Every other mount has its hold for this turn.
    Held(TurnId),
    /// It cannot wait, because others may be waiting for stores that its kernel writes back only after this truncation.
    Urgent,
    /// Every mount has reported that its cut in this turn is over.
    AfterCuts(TurnId),
}

impl Op {
    pub(crate) fn meets_turns(&self) -> bool {
        self.writes_data() || self.new_size().is_some()
    }

    pub(super) fn writes_data(&self) -> bool {
        matches!(self, Self::Write(_) | Self::AppendToEdge(_) | Self::SaveWrites(_) | Self::Allocate(_))
    }

    pub(crate) fn new_size(&self) -> Option<u64> {
        match self {
            Self::SetAttrs(set) | Self::EmptyInTurn(EmptyInTurn { set, .. }) => set.size,
            _ => None,
        }
    }
}

/// Refuses a change that is out of turn. Gives the phase that must [begin](enter) if the change succeeds.
pub(super) fn check_pass(inode: &Object<InodeState>, op: &Op, pass: Option<Pass>) -> Step<Option<Phase>> {
    let file = || inode.state().attrs().filter(|attrs| attrs.kind == Kind::File && op.meets_turns());
    let Some((pass, attrs)) = pass.and_then(|pass| Some((pass, file()?))) else { return Ok(None) };
    let shrinks = op.new_size().is_some_and(|size| size < attrs.size);
    let company = if shrinks { inode.company() } else { None };
    let next = Some(if shrinks { Phase::Cutting } else { Phase::Quiet });
    match (pass, attrs.turn.phase(), company) {
        (Pass::Held(turn), Phase::Holding, _) if turn == attrs.turn => Ok(next),
        // The turn may have counted this call as its machine's hold.
        (Pass::Urgent, Phase::Holding, _) | (Pass::Urgent, _, Some(_)) => Ok(next),
        (Pass::Urgent, ..) => Ok(None),
        (Pass::AfterCuts(turn), _, None) if turn == attrs.turn => Ok(None),
        (_, Phase::Cutting, _) => refuse(Conflict::Turn(attrs.turn)),
        (_, Phase::Holding, _) if op.new_size().is_some() => refuse(Conflict::Turn(attrs.turn)),
        (_, _, Some(company)) if pass != Pass::Alone(company) => refuse(Conflict::Company(company)),
        _ => Ok(None),
    }
}

/// This leaves the ctime alone.
pub(super) fn enter(inode: &mut Object<InodeState>, phase: Phase) -> TurnId {
    let Life::Alive(attrs) = &mut inode.state_mut().life else { return TurnId::default() };
    attrs.turn = attrs.turn.next(phase);
    attrs.turn
}

/// A turn would keep out the very write that an [`EmptyInTurn`] waits for, so that wait comes first. `since` keeps when it began.
pub(super) fn wait_for_refill(inode: &Object<InodeState>, op: &Op, since: &mut Option<Instant>) -> Step<()> {
    let Op::BeginTurn(BeginTurn { empties: true, own }) = op else { return Ok(()) };
    let waited = inode.now() - *since.get_or_insert(inode.now());
    match inode.state().attrs() {
        Some(attrs) if waited < REFILLS_WAIT_MAX && is_being_refilled(&attrs, *own, inode.wall()) => {
            Err(behind(inode, attrs.turn))
        }
        _ => Ok(()),
    }
}

fn behind(inode: &Object<InodeState>, turn: TurnId) -> Stop<crate::Error> {
    Stop::Blocked(OpId { client: inode.caller(), counter: turn.0 })
}

/// Begins a turn, and gives its [id](TurnId). It waits in the leader's queue for the last to end, so rivals are served in order.
#[derive(Clone, Debug, PartialEq, Eq, Deserialize)]
pub struct BeginTurn {
    /// It is for an [`EmptyInTurn`], which has this `own`.
    pub empties: bool,
    pub own: Option<WallTime>,
}

impl Operation for BeginTurn {
    type Output = u64;
    // Those that wait must leave the credit to the truncations that they wait for.
    const PROPERTIES: Properties = Properties {
        concerns: Flags::ATTRIBUTES,
        needs_no_credit: true,
        is_worth_a_lock: false,
        ..Properties::WRITE
    };
    no_limits!(empties, own);

    fn apply(&self, inode: &mut View) -> Step<u64> {
        let turn = inode.file()?.turn;
        if turn.phase() == Phase::Quiet {
            // The truncation would wait for these, and they may be waiting for another set. No hold must last that long.
            inode.wait_for_own_names()?;
            Ok(enter(inode, Phase::Holding).0)
        } else {
            Err(behind(inode, turn))
        }
    }
}

/// Ends a turn, unless it has moved on. Gives the file's [id](TurnId) afterwards.
#[derive(Clone, Debug, PartialEq, Eq, Deserialize)]
pub struct EndTurn(pub TurnId);

impl Operation for EndTurn {
    type Output = u64;
    const PROPERTIES: Properties =
        Properties { concerns: Flags::ATTRIBUTES, needs_no_credit: true, ..Properties::IDEMPOTENT_WRITE };
    no_limits!(0);

    fn apply(&self, inode: &mut View) -> Step<u64> {
        let turn = inode.file()?.turn;
        Ok(if turn == self.0 && turn.phase() != Phase::Quiet { enter(inode, Phase::Quiet) } else { turn }.0)
    }
}
