//! Carrying out what [`Peering`](crate::peering::Peering) decides: what the server shows, and whom it tells.

use sixfold_protocol::entry::ReplicaState;
use sixfold_protocol::generation::Greeting;
use sixfold_protocol::machine::LinkId;
use sixfold_protocol::message::Reply;
use sixfold_protocol::query::{Answer, Salvage};
use sixfold_protocol::{InodeId, ServerId};

use crate::core::{Core, Result};

impl Core {
    /// Where the server tells a client that it stands on an inode.
    pub(crate) fn replica_state(&mut self, inode: InodeId) -> Result<ReplicaState> {
        let replica_state = self.store.replica(inode)?.replica_state;
        Ok(ReplicaState { partial: replica_state.partial || !self.peering.votes_on(inode), ..replica_state })
    }

    pub(crate) fn handle_greet(&mut self, link: LinkId, greeting: &Greeting) -> Answer {
        let host = self.sessions.get_mut(link).and_then(|session| session.hello.host);
        let Some(peer) = host.filter(|peer| peer.set() == self.id.set() && *peer != self.id) else {
            return Answer::Unable;
        };
        self.handle_greeting(peer, greeting);
        Answer::Greeting(Box::new(self.peering.greeting()))
    }

    pub(crate) fn handle_greeting(&mut self, peer: ServerId, greeting: &Greeting) {
        if self.peering.handle_greeting(peer, greeting) && self.peering.votes() {
            self.void_grants();
        }
        self.review_voting();
    }

    pub(crate) fn handle_salvage(&mut self, step: Salvage) -> Answer {
        let is_prepared = self.peering.salvage.is_some() && self.store.stats().held.quarantined == 0;
        if step == Salvage::Run && !is_prepared {
            return Answer::Unable;
        }
        tracing::warn!(?step, "salvaging, as an administrator has asked");
        self.peering.salvage = Some(step);
        self.backlog.request_anti_entropy();
        Answer::Done
    }

    pub(crate) fn tick_peering(&mut self) {
        self.review_voting();
        self.peering.note_synced(&self.store.superblock().history);
        if let Some(superblock) = self.peering.poll_superblock(self.store.stats().records, self.now) {
            self.store.write_superblock(superblock);
        }
        // Files that were set aside as damaged may be all that is left of some data, unless the peers have it all.
        if self.store.space().free_bytes == 0 && self.peering.are_all_peers_intact() {
            self.store.discard_aside();
        }
    }

    pub(crate) fn review_voting(&mut self) {
        let (voted, before) = (self.peering.votes(), self.peering.participation());
        self.peering.review(self.has_outlasted_old_leases());
        let participation = self.peering.participation();
        if participation == before {
            return;
        }
        tracing::info!(?participation, "this server's part in its set has changed");
        if voted {
            self.void_grants();
        }
        for link in self.sessions.open_links() {
            self.reply(link, Reply::Participation(participation));
        }
        self.touched.extend(self.locks.keys());
    }

    /// A client trusts what a grant showed for as long as its session lasts.
    fn void_grants(&mut self) {
        for link in self.sessions.open_links() {
            if self.sessions.get_mut(link).is_some_and(|session| !session.inodes.is_empty()) {
                self.close(link);
            }
        }
    }
}
