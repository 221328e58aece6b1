//! A server tells what its store counts for each project, and passes on to its sessions which are overdrawn.

use sixfold_protocol::machine::LinkId;
use sixfold_protocol::message::Reply;
use sixfold_protocol::project::Overdrawn;
use sixfold_protocol::query::Answer;

use super::ServerState;

impl ServerState {
    pub(super) fn handle_uses(&mut self, told: Option<Box<Overdrawn>>) -> Answer {
        told.into_iter().for_each(|told| self.note_overdrawn(told));
        if self.peering.is_own_store_intact() {
            Answer::Uses(self.store.uses().clone())
        } else {
            Answer::Unable
        }
    }

    /// Nobody keeps accounts until some store has an inode of a project.
    pub(super) fn announce_first_project(&mut self) {
        if self.overdrawn.is_none() && !self.store.uses().is_empty() {
            self.note_overdrawn(Box::default());
        }
    }

    pub(super) fn send_overdrawn(&mut self, link: LinkId) {
        self.overdrawn.iter().for_each(|it| self.outbox.reply(link, Reply::Quotas(it.clone())));
    }

    fn note_overdrawn(&mut self, overdrawn: Box<Overdrawn>) {
        if self.overdrawn.as_ref() != Some(&overdrawn) {
            self.overdrawn = Some(overdrawn);
            self.sessions.open_links().into_iter().for_each(|link| self.send_overdrawn(link));
        }
    }
}
