//! Questions that a client passes on for a server which reaches too few of its peers.
//!
//! They need no lock, and their answers are signed. So a repair goes on after the lock term that offered it has ended.

use std::collections::BTreeMap;

use sixfold_protocol::message::InodeRequest;
use sixfold_protocol::relay::{Question, Signed};
use sixfold_protocol::{InodeId, ServerId};

use crate::session::Sessions;

/// The questions under way, by their serials.
#[derive(Default)]
pub(crate) struct Relays(BTreeMap<u64, Sent>);

/// The server that waits for an answer.
#[derive(Clone, Copy)]
pub(crate) struct Asker {
    pub(crate) inode: InodeId,
    pub(crate) server: ServerId,
    pub(crate) session: Option<u64>,
    pub(crate) serial: u64,
}

struct Sent {
    asker: Asker,
    source: ServerId,
    session: Option<u64>,
}

impl Relays {
    /// Without credit the answer is no, and the server tries again.
    pub(crate) fn pass_on(
        &mut self,
        sessions: &mut Sessions,
        asker: Asker,
        serial: u64,
        source: ServerId,
        question: Box<Question>,
    ) {
        if !sessions[source].is_reachable()
            || question.credit().is_some_and(|bytes| !sessions.spend_credit(source, serial, bytes))
        {
            return asker.answer(sessions, None);
        }
        sessions.send_about(asker.inode, source.slot(), InodeRequest::Attest(serial, question));
        self.0.insert(serial, Sent { asker, source, session: sessions[source].serial() });
    }

    pub(crate) fn handle_attested(
        &mut self,
        sessions: &mut Sessions,
        serial: u64,
        signed: Option<Box<Signed>>,
    ) {
        if let Some(sent) = self.0.remove(&serial) {
            sent.asker.answer(sessions, signed);
        }
    }

    /// Fails the questions whose sources have stopped answering.
    pub(crate) fn run(&mut self, sessions: &mut Sessions) {
        let is_lost = |_: &u64, sent: &mut Sent| {
            !sessions[sent.source].is_reachable() || sessions[sent.source].serial() != sent.session
        };
        for (_, sent) in Vec::from_iter(self.0.extract_if(.., is_lost)) {
            sent.asker.answer(sessions, None);
        }
    }
}

impl Asker {
    /// In a later session the server may have restarted, and the serial may be that of another request.
    fn answer(self, sessions: &mut Sessions, signed: Option<Box<Signed>>) {
        if sessions[self.server].serial() == self.session {
            sessions.send_about(self.inode, self.server.slot(), InodeRequest::Relayed(self.serial, signed));
        }
    }
}
