//! The client inside a server that runs the operations relayed to it.
//!
//! It is a machine of its own, with its own connections, and all that it shares with its server is the list
//! of open sessions. So it can have a thread to itself, and a hot file does not wait for a busy server: its
//! records need only the five quickest.

use std::sync::Arc;

use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use sixfold_client::Client;
use sixfold_proto::machine::{Action, Event, LinkId, Machine};
use sixfold_proto::message::{InodeRequest, Reply, Request};
use sixfold_proto::{ClientId, Instant, SetId};

/// Whose each of the server's open sessions is.
pub(crate) type Guests = Arc<Mutex<FxHashMap<LinkId, ClientId>>>;

/// A server's combiner. Its replies go out on that server's links.
pub struct Combiner {
    client: Client,
    set: SetId,
    guests: Guests,
    refusals: Vec<Action>,
}

impl Combiner {
    pub(crate) fn new(client: Client, set: SetId, guests: Guests) -> Self {
        client.connect(set);
        Self { client, set, guests, refusals: Vec::new() }
    }

    /// Whether an event from one of the server's links is for its combiner instead.
    pub fn wants(event: &Event) -> bool {
        matches!(event, Event::Request(_, Request::Inode(_, InodeRequest::Relay(_))))
    }
}

impl Machine for Combiner {
    fn handle(&mut self, event: Event) {
        let Event::Request(link, Request::Inode(inode, InodeRequest::Relay(relay))) = event else {
            return self.client.handle(event);
        };
        if inode.set() == self.set && self.guests.lock().get(&link) == Some(&relay.id.client) {
            self.client.combine(link, inode, *relay);
        } else {
            let reason = "an operation is relayed to another set, or in another client's name";
            tracing::warn!(reason, "turned a client away");
            self.refusals.push(Action::Reply(link, Reply::Rejected(reason.into())));
        }
    }

    fn run(&mut self, actions: &mut Vec<Action>) -> Instant {
        actions.append(&mut self.refusals);
        self.client.run(actions)
    }
}
