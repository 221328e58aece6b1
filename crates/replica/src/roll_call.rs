//! Hearing from peers through clients, when the peers themselves are out of reach.
//!
//! A server that hears too few peers may have missed a revocation, and must stop serving. But its clients may reach those
//! peers. So it has them fetch each peer's signed word on which description of the volume that peer goes by. A peer with
//! no newer one counts as heard. A revoked client cannot help itself that way, since the peers that know of it say so.

use std::time::Duration;

use sixfold_protocol::message::InodeReply;
use sixfold_protocol::relay::{Finding, Question, Signed, Subject};
use sixfold_protocol::{InodeId, Instant, ServerId};

use crate::context::Context;

/// How many clients are asked at a time. The others have their turn if these bring too few answers.
const CARRIERS_MAX: usize = 16;
/// This long before its knowledge of revocations runs out, the server begins to ask its peers through its clients.
const ROLL_CALL_AHEAD: Duration = Duration::from_secs(5);
/// It turns to other clients this often.
const ROLL_CALL_EVERY: Duration = Duration::from_millis(500);
/// It then asks a new question, since an answer is news only as of the first time that its question was asked.
const ROLL_CALL_LASTS: Duration = Duration::from_secs(3);

#[derive(Default)]
pub(crate) struct RollCall {
    /// The question, and when it was first asked.
    asked: Option<(Question, Instant)>,
    ask_at: Instant,
    next_carrier: usize,
}

/// A peer that knew of no further revocation at some moment after `since`.
pub(crate) struct Heard {
    pub peer: ServerId,
    pub votes: bool,
    pub since: Instant,
}

impl RollCall {
    pub(crate) fn tick(&mut self, cx: &mut Context) {
        self.asked.take_if(|(_, since)| cx.now - *since >= ROLL_CALL_LASTS);
        if cx.now < self.ask_at || !cx.peering.hears_too_few(cx.now + ROLL_CALL_AHEAD) {
            return;
        }
        self.ask_at = cx.now + ROLL_CALL_EVERY;
        let (question, _) = self.asked.get_or_insert_with(|| (new_question(cx), cx.now));
        let mut mounts = cx.sessions.open_links();
        mounts.retain(|&link| cx.sessions.host(link).is_none());
        let (first, inode) = (self.next_carrier % mounts.len().max(1), any_inode(cx));
        mounts.rotate_left(first);
        self.next_carrier = first + CARRIERS_MAX;
        for link in mounts.into_iter().take(CARRIERS_MAX) {
            for peer in inode.set().servers().filter(|&peer| cx.peering.is_peer(peer)) {
                cx.outbox.reply_about(link, inode, InodeReply::Relay(peer, Box::new(question.clone())));
            }
        }
    }

    pub(crate) fn awaits(&self, serial: u64) -> bool {
        self.asked.as_ref().is_some_and(|(question, _)| question.serial == serial)
    }

    pub(crate) fn handle_answer(&self, cx: &Context, signed: Signed) -> Option<Heard> {
        let (question, since) = self.asked.as_ref()?;
        let Finding::Revocations { server: peer, version, votes } = signed.finding else { return None };
        question.verify(any_inode(cx), peer, signed, cx.signer)?;
        (version <= cx.signer.description_version()).then_some(Heard { peer, votes, since: *since })
    }
}

/// No client can foresee the serial, which comes from this server's key. Otherwise one could collect answers before it is revoked.
fn new_question(cx: &Context) -> Question {
    let boot = cx.peering.boot();
    let signature = cx.signer.sign(format!("sixfold roll call {boot} {}", cx.now.0).as_bytes());
    let serial = u64::from_be_bytes(*signature.last_chunk().expect("a signature is longer than a number"));
    Question { boot, serial, subject: Subject::Revocations }
}

/// A question travels under some inode of the set.
fn any_inode(cx: &Context) -> InodeId {
    InodeId::new(1 << 32, cx.peering.id().set(), false)
}
