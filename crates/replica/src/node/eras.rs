//! Cuts, and the news of eras, which each server passes on to all its sessions. Its peers have sessions too, so one
//! that has missed a cut or the deletion of a snapshot hears of it from them.

use sixfold_protocol::admission::Admission;
use sixfold_protocol::id::Era;
use sixfold_protocol::machine::LinkId;
use sixfold_protocol::message::Reply;
use sixfold_protocol::query::Answer;
use sixfold_protocol::snapshot::{Cut, Eras, PAUSE};
use sixfold_protocol::{InodeId, ServerId};
use sixfold_store::WalRecord;

use super::ServerState;
use crate::Result;
use crate::era_gate::EraGate;

impl ServerState {
    pub(super) fn send_eras(&mut self, link: LinkId) {
        let eras = self.store.ledger().eras();
        if *eras != Eras::default() {
            self.outbox.reply(link, Reply::Eras(eras.clone()));
        }
    }

    /// Another set's eras say nothing of this one's, which may have gone back in time.
    pub(crate) fn handle_peers_eras(&mut self, peer: ServerId, eras: &Eras) -> Result<()> {
        if peer.set() == self.peering.id().set() { self.note_eras(eras) } else { Ok(()) }
    }

    pub(super) fn note_eras(&mut self, eras: &Eras) -> Result<()> {
        let known = self.store.ledger().eras();
        let eras = known.joined_with(eras);
        match eras.newest > known.newest {
            true if self.peering.votes() => self.gate.announce(eras.newest, PAUSE, self.now),
            // It may have closed with a disk that it has lost.
            true => self.gate = EraGate::new(eras.newest),
            false => {}
        }
        if eras != *known {
            self.store.log(InodeId::counter(self.peering.id().set()), WalRecord::Eras(eras))?;
            self.shard.acceptor.chores.want_sweep();
            self.sessions.open_links().into_iter().for_each(|link| self.send_eras(link));
        }
        Ok(())
    }

    /// A server that may be on an old disk would make its set seem to have missed cuts.
    fn may_cut(&self) -> bool {
        self.peering.votes() && self.admission == Admission::Admitted
    }

    /// Only a cut announces an era.
    pub(super) fn handle_dead_eras(&mut self, told: Eras) -> Result<Answer> {
        self.note_eras(&Eras { newest: Era(0), ..told })?;
        Ok(if self.may_cut() { Answer::Eras(self.store.ledger().eras().clone()) } else { Answer::Unable })
    }

    pub(super) fn handle_cut(&mut self, era: Era, step: Cut) -> Result<Answer> {
        let is_done = match step {
            _ if !self.may_cut() => false,
            Cut::Announce(pause) => {
                self.note_eras(&Eras { newest: era.next(), ..Eras::default() })?;
                self.gate.announce(era.next(), pause, self.now);
                true
            }
            Cut::Close => self.gate.close(era),
            Cut::Open => self.gate.open_after(era),
        };
        self.review_buffers()?;
        Ok(if is_done { Answer::Done } else { Answer::Unable })
    }

    pub(super) fn end_pause_if_due(&mut self) -> Result<()> {
        if self.gate.tick(self.now) { self.review_buffers() } else { Ok(()) }
    }

    fn review_buffers(&mut self) -> Result<()> {
        self.shard.acceptor.take_all_buffered(&mut context!(self), &mut self.shard.locks)
    }
}
