//! Sends a store's [progress](crate::progress) ahead of the answers that rest on it, unless a connection has had it.

use std::sync::Arc;

use crate::hash::HashSet;
use crate::machine::{Action, LinkId};
use crate::message::Reply;
use crate::progress::SetProgress;

/// The connections that have had the latest progress.
#[derive(Default)]
pub struct Informed {
    latest: Arc<SetProgress>,
    links: HashSet<LinkId>,
}

impl Informed {
    /// Passes `outgoing` on to `actions`, with `progress` ahead of each reply that `needs` it and would come without it.
    pub fn pass_on(
        &mut self,
        progress: SetProgress,
        needs: impl Fn(LinkId, &Reply) -> bool,
        outgoing: impl Iterator<Item = Action>,
        actions: &mut Vec<Action>,
    ) {
        if *self.latest != progress {
            self.latest = Arc::new(progress);
            self.links.clear();
        }
        for action in outgoing {
            if let Action::Reply(link, reply) = &action
                && progress.iter().any(Option::is_some)
                && needs(*link, reply)
                && self.links.insert(*link)
            {
                actions.push(Action::Reply(*link, Reply::Progress(self.latest.clone())));
            }
            actions.push(action);
        }
    }

    /// Forgets the connections that have ended.
    pub fn sweep(&mut self, is_open: impl Fn(LinkId) -> bool) {
        self.links.retain(|link| is_open(*link));
    }
}
