//! Keeping the six servers of a salvage in step.
//!
//! The plan and the step are in the superblock, so they outlast the command that began them, and a restart.
//! Peers are shown only a step that is synced, so no server ever falls back behind what they have relied on.

use sixfold_protocol::generation::{Greeting, Loss};
use sixfold_protocol::salvage::{Plan, Role, Step};
use sixfold_protocol::{Instant, SET_SIZE, ServerId};

use super::Peering;

impl Peering {
    /// The salvage that is under way here, with the step that it has reached.
    pub(crate) fn salvage(&self) -> Option<(Step, Plan)> {
        self.superblock.salvage_under_way()
    }

    /// Whether this server is in the timeline of a salvage that it has yet to begin. Peers show a timeline
    /// at once, but a step only when it is synced.
    pub(super) fn is_salvage_due(&self) -> bool {
        matches!(self.superblock.salvage, Some((Step::Agreed, plan)) if plan.timeline <= self.timelines().begun)
    }

    /// Whether a salvage is under way that has yet to decide which copies count.
    pub(crate) fn is_choosing(&self) -> bool {
        self.salvage().is_some_and(|(step, _)| step < Step::Run)
    }

    /// Whether this server or a peer in reach is in a salvage. One that has finished is ahead of the rest until they have.
    pub(crate) fn is_set_salvaging(&self) -> bool {
        let mut greetings =
            self.peers.iter().filter(|it| it.is_reachable).filter_map(|it| it.greeting.as_ref());
        self.salvage().is_some() || greetings.any(|it| it.superblock.salvage_under_way().is_some())
    }

    pub(crate) fn is_at(&self, step: Step) -> bool {
        self.salvage().is_some_and(|(reached, _)| reached == step)
    }

    /// Takes an administrator's plan, if it was made for this run of the server. Nothing follows from it
    /// until all six have it.
    pub(crate) fn agree_to(&mut self, plan: Plan) -> bool {
        if self.superblock.salvage.is_some_and(|(_, known)| known == plan) {
            return true;
        }
        let is_fresh = plan.boots[self.id.slot()] == self.boot && plan.timeline > self.timelines().begun;
        if is_fresh {
            self.take_step(Step::Agreed, plan);
        }
        is_fresh
    }

    pub(crate) fn take_step(&mut self, step: Step, plan: Plan) {
        tracing::warn!(?step, roles = ?plan.roles, "salvaging, as an administrator has asked");
        (self.superblock.salvage, self.written_at) = (Some((step, plan)), Instant(0));
        (self.superblock.matched_runs, self.superblock.outlived_by) = Default::default();
        match step {
            Step::Prepare => self.begin_timeline(plan.timeline),
            // The store counts for nothing from the step that changes it until the salvage has finished.
            Step::Settle if plan.roles[self.id.slot()] == Role::Rejected => self.note_loss(Loss::Rejected),
            _ => {}
        }
    }

    /// Takes the next step if all six servers wait for it, and says whether it has.
    pub(crate) fn advance_salvage(&mut self) -> bool {
        let Some((step, plan)) = self.superblock.salvage.filter(|it| Some(*it) == self.synced_salvage) else {
            return false;
        };
        let shown = self.peers.iter().filter_map(|peer| peer.greeting.as_ref()?.superblock.salvage);
        let ready = shown.filter(|(theirs, followed)| *followed == plan && *theirs >= step);
        let next = step.after_barrier().filter(|_| ready.count() == SET_SIZE - 1);
        if let Some(next) = next {
            self.take_step(next, plan);
        }
        next.is_some()
    }

    /// Calls the salvage off if a server has come back on another folder, about which nobody was asked.
    pub(super) fn check_salvage(&mut self, peer: ServerId, greeting: &Greeting) {
        let Some((step, plan)) = self.superblock.salvage.filter(|(step, _)| *step != Step::Done) else {
            return;
        };
        let is_out_of_step = match greeting.superblock.salvage {
            Some((theirs, followed)) if followed == plan => theirs > step.furthest_of_peers(),
            _ => greeting.boot != plan.boots[peer.slot()],
        };
        if is_out_of_step {
            tracing::warn!(%peer, "the salvage is called off, because a server has another folder now");
            (self.superblock.salvage, self.written_at) = (None, Instant(0));
        }
    }
}
