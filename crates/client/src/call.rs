//! An operation, from when it is submitted until it is answered.

use std::time::Duration;

use futures::channel::oneshot;
use sixfold_proto::op::{Look, Op, Outcome, Update};
use sixfold_proto::{Instant, OpId, Result};

/// How long a call may wait for its inode, whatever the reason.
pub(crate) const PATIENCE: Duration = Duration::from_secs(20);

pub(crate) struct Call {
    pub(crate) id: OpId,
    pub(crate) op: Op,
    /// Its place in the order of arrival.
    pub(crate) serial: u64,
    pub(crate) deadline: Instant,
    /// An earlier try may have taken effect, so only its receipt can tell.
    pub(crate) in_doubt: bool,
    /// The transaction that it waits for, and since when.
    pub(crate) blocked: Option<(OpId, Instant)>,
    /// The transactions that had intents here when a look at a directory was first tried. It waits
    /// for no later ones, or a busy directory would starve it.
    pub(crate) earlier: Option<Vec<OpId>>,
    reply: oneshot::Sender<Result<Outcome>>,
}

impl Call {
    pub(crate) fn new(
        id: OpId,
        op: Op,
        serial: u64,
        deadline: Instant,
    ) -> (Self, oneshot::Receiver<Result<Outcome>>) {
        let (reply, answer) = oneshot::channel();
        (Self { id, op, serial, deadline, in_doubt: false, blocked: None, earlier: None, reply }, answer)
    }

    pub(crate) fn update(&self) -> Option<&Update> {
        match &self.op {
            Op::Look(_) => None,
            Op::Update(update, _) => Some(update),
        }
    }

    pub(crate) fn is_update(&self) -> bool {
        self.update().is_some()
    }

    /// Roughly how many bytes it moves.
    pub(crate) fn bytes(&self) -> usize {
        let data = match &self.op {
            Op::Look(Look::Read(bytes)) => bytes.end.saturating_sub(bytes.start) as usize,
            Op::Update(Update::Write { data, .. }, _) => data.len(),
            Op::Update(Update::SetXattr { value: Some(value), .. }, _) => value.len(),
            _ => 0,
        };
        data.max(sixfold_proto::STRIPE)
    }

    pub(crate) fn answer(self, result: Result<Outcome>) {
        // A caller that has gone away needs no answer.
        let _ = self.reply.send(result);
    }
}
