//! Finding the links that carry large messages, and passing a link from one thread to another.

use mio::Token;
use sixfold_protocol::machine::LinkId;

use super::{Link, Links};
use crate::intake::Taps;

impl Links {
    /// Taps the readable links that bring large messages.
    pub(crate) fn tap(&self, taps: &mut Taps) {
        for id in &self.readable {
            if let Some(intake) = self.links.get(id).and_then(|link| link.pipe.streaming_intake()) {
                taps.add(Token(id.0 as usize), intake);
            }
        }
    }

    /// The readable links that are streaming, or those that are not.
    pub(crate) fn readable_if(&self, streaming: bool) -> Vec<LinkId> {
        let fits = |id: &LinkId| self.links.get(id).is_some_and(|link| link.pipe.is_streaming() == streaming);
        self.readable.iter().copied().filter(fits).collect()
    }

    /// Lets go of a link that has just had its turn, and so has no whole packet waiting.
    pub(crate) fn hand_over(&mut self, id: LinkId) -> Option<Link> {
        self.links.get(&id)?.pipe.deregister(&self.registry).ok()?;
        self.readable.retain(|&other| other != id);
        self.links.remove(&id)
    }

    /// Carries on with a link that was handed over.
    pub(crate) fn take_in(&mut self, id: LinkId, link: Link) {
        let registered = link.pipe.register(&self.registry, Token(id.0 as usize));
        self.links.insert(id, Link { in_readable: false, in_unflushed: false, ..link });
        match registered {
            // It may have missed a change to the volume on its way.
            Ok(()) => self.greet(id),
            Err(error) => self.fail(id, &error.into()),
        }
    }
}
