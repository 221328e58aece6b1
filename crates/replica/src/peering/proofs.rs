//! An accuser must show that the store which it calls old once had what it remembers.
//!
//! One server's memory has to be enough to stop five old stores. So that a thief with one server's credential
//! cannot do the same, each store signs the history in its greetings, and its peers remember that history
//! with its signature. A signature is checked only when the memory would condemn a store, so a sound set
//! checks next to none.
//!
//! A false chronicle would make mounts refuse the set, so each server also signs its own stints, for others
//! to pass on.

use std::sync::Arc;

use sixfold_protocol::generation::{Greeting, History, Superblock};
use sixfold_protocol::relay::Signer;
use sixfold_protocol::{SET_SIZE, ServerId, is_planted};
use sixfold_store::Store;

use super::Peering;

impl Peering {
    pub(crate) fn greeting(&mut self, store: &Store, signer: &dyn Signer) -> Greeting {
        if self.signed.signature.is_none() || self.signed.runs != self.synced.runs {
            self.signed = self.synced.signed(self.id, signer);
        }
        let Superblock { chronicle, stint_signatures, .. } = &mut self.superblock;
        stint_signatures[self.id.slot()]
            .get_or_insert_with(|| signer.sign(&chronicle.statement(self.id)).into());
        let superblock = Superblock {
            loss: self.loss(),
            history: self.signed.clone(),
            salvage: self.synced_salvage,
            ..self.superblock.clone()
        };
        Greeting {
            boot: self.boot,
            votes: self.votes,
            batches: store.synced_batches(),
            superblock,
            standing: self.standing(),
            evicted: Vec::new(),
        }
    }

    /// A peer's greeting, without the accusations that it cannot prove. Also forgets the unproven ones
    /// against that peer.
    pub(crate) fn without_slander(
        &mut self,
        peer: ServerId,
        greeting: &Greeting,
        signer: &dyn Signer,
    ) -> Greeting {
        let mut greeting = greeting.clone();
        // A peer must not pass for one from before there were signatures by leaving its own out.
        greeting.superblock.history.signature.get_or_insert_default();
        let takes_word: [bool; SET_SIZE] = std::array::from_fn(|accuser| self.takes_word_of(accuser));

        for (accused, memory) in self.id.set().servers().zip(&mut greeting.superblock.peers) {
            let is_accusation = match &self.peers[accused.slot()].greeting {
                _ if accused == self.id => !self.superblock.history.is_current(memory),
                Some(theirs) => condemns(memory, theirs),
                None => false,
            };
            if is_accusation {
                forget_unless_proven(memory, accused, takes_word[peer.slot()], signer);
            }
        }
        for (accuser, takes_word) in self.peers.iter_mut().zip(takes_word) {
            let memory = accuser.greeting.as_mut().map(|theirs| &mut theirs.superblock.peers[peer.slot()]);
            if let Some(memory) = memory.filter(|memory| condemns(memory, &greeting)) {
                forget_unless_proven(memory, peer, takes_word, signer);
            }
        }
        // A thief may have left this one. Its store would never believe it, and so would never rebuild itself
        // past it.
        let own = &mut self.superblock.peers[peer.slot()];
        if !greeting.superblock.history.is_current(own) {
            forget_unless_proven(own, peer, true, signer);
        }
        if !is_planted!("believe-unsigned-stints") {
            self.drop_unsigned_stints(peer, &mut greeting.superblock, signer);
        }
        greeting
    }

    /// Leaves only such news of other servers' stints as those servers have signed.
    fn drop_unsigned_stints(&self, peer: ServerId, told: &mut Superblock, signer: &dyn Signer) {
        for other in self.id.set().servers().filter(|&other| other != peer) {
            let (slot, chronicle) = (other.slot(), &mut told.chronicle);
            let is_true =
                |signature: &[u8]| signer.was_signed_by(other, &chronicle.statement(other), signature);
            if chronicle.is_ahead_of(&self.superblock.chronicle, slot)
                && !told.stint_signatures[slot].as_deref().is_some_and(is_true)
            {
                Arc::make_mut(chronicle).stints[slot].clear();
            }
        }
    }

    /// Whether a memory without a signature counts, as all are that a store of format 9 or older has kept. It
    /// does until the accuser has voted here with a signed history, by when it has said all that it had from
    /// then. It also does on a store that has lost data, which has to catch up anyway, and must end up ahead
    /// of every memory.
    fn takes_word_of(&self, accuser: usize) -> bool {
        self.superblock.peers[accuser].signature.is_none() || self.loss().is_some()
    }
}

/// Whether a memory shows a greeting's store to have lost data. A later generation of the same run only shows
/// that the greeting is no longer its server's newest.
pub(super) fn condemns(memory: &History, Greeting { boot, superblock, .. }: &Greeting) -> bool {
    memory.latest().is_some_and(|latest| !superblock.history.includes(latest) && latest.boot != *boot)
}

fn forget_unless_proven(memory: &mut History, accused: ServerId, takes_word: bool, signer: &dyn Signer) {
    let is_proven =
        if memory.signature.is_some() { memory.is_signed_by(accused, signer) } else { takes_word };
    if !is_proven && !is_planted!("believe-an-unproven-accusation") {
        tracing::warn!(%accused, "ignoring a history that its store never signed; a server's credential may be stolen");
        // The signature stays, or this server would take that store's word from now on.
        *memory = History { signature: memory.signature.take(), ..History::default() };
    }
}
