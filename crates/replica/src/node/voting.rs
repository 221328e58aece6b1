//! [`Peering`](crate::peering::Peering) decides whether the server votes. The consequences for clients follow here.

use sixfold_protocol::ServerId;
use sixfold_protocol::generation::Greeting;
use sixfold_protocol::machine::LinkId;
use sixfold_protocol::message::Reply;
use sixfold_protocol::query::Answer;

use super::ServerState;

impl ServerState {
    pub(super) fn set_cut_off(&mut self, is_cut_off: bool) {
        self.peering.set_cut_off(is_cut_off);
        self.sessions.set_vetted(self.peering.knows_revocations());
        self.review_voting();
    }

    pub(super) fn handle_greet(&mut self, link: LinkId, greeting: &Greeting) -> Answer {
        let Some(peer) = self.peer_on(link) else {
            return Answer::Unable;
        };
        self.handle_greeting(peer, greeting);
        Answer::Greeting(Box::new(self.peering.greeting(&self.store, &*self.signer)))
    }

    pub(super) fn handle_greeting(&mut self, peer: ServerId, greeting: &Greeting) {
        let greeting = &self.peering.without_slander(peer, greeting, &*self.signer);
        let is_found_old = self.peering.handle_greeting(peer, greeting);
        if is_found_old && self.peering.votes() {
            self.void_grants();
        }
        self.review_voting();
        self.announce_lineage();
    }

    /// A server's own clients only pass on how far each store has come, and need no news.
    pub(super) fn announce_lineage(&mut self) {
        if self.shard.backlog.finished_pass() > 0 {
            self.peering.note_compared();
        }
        let lineage = self.peering.lineage(&self.store);
        if lineage != self.lineage {
            for link in self.sessions.open_links().into_iter().filter(|&it| self.sessions.host(it).is_none())
            {
                self.outbox.reply(link, Reply::Lineage(Box::new(lineage.clone())));
            }
        }
        self.lineage = lineage;
    }

    pub(super) fn review_voting(&mut self) {
        let (voted, before) = (self.peering.votes(), self.peering.participation());
        self.peering.review(self.sessions.has_outlasted_old_leases(self.now));
        let participation = self.peering.participation();
        if participation == before {
            return;
        }
        tracing::info!(?participation, "this server's part in its set has changed");
        if voted {
            self.void_grants();
        }
        for link in self.sessions.open_links() {
            self.outbox.reply(link, Reply::Participation(participation));
        }
        self.shard.locks.touch_all();
    }

    /// A client trusts what a grant showed for as long as its session lasts, so only closing the session takes it back.
    fn void_grants(&mut self) {
        for link in self.sessions.open_links() {
            if self.shard.locks.count_for(link) > 0 {
                self.close(link);
            }
        }
    }
}
