//! The client inside a server that runs the operations relayed to it.
//!
//! It is a machine of its own, with its own connections, and all that it shares with its server is the list
//! of open sessions. So it can have a thread to itself, and a hot file does not wait for a busy server: its
//! records need only the five quickest.

use std::collections::hash_map::Entry;
use std::sync::Arc;

use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use sixfold_client::Client;
use sixfold_proto::access::CredentialPrefix;
use sixfold_proto::item::XATTR_BYTES_MAX;
use sixfold_proto::machine::{Action, Event, LinkId, Machine};
use sixfold_proto::message::{InodeReply, InodeRequest, Relay, Relayed, Reply, Request};
use sixfold_proto::op::{Look, Op};
use sixfold_proto::{ClientId, Instant, SetId, wire};

use crate::Limits;

/// Roughly what the least of relays takes, if it is the first for its inode.
const RELAY_BYTES: usize = 4096;

/// Whose each of the server's open sessions is.
pub(crate) type Guests = Arc<Mutex<FxHashMap<LinkId, ClientId>>>;

/// A server's combiner. Its replies go out on that server's links.
pub struct Combiner {
    client: Client,
    guests: Guests,
    refusals: Vec<Action>,
    /// The credential and the weight of each relay that has not been answered. A guest may repeat a serial.
    unanswered: FxHashMap<(LinkId, u64), Vec<(CredentialPrefix, usize)>>,
    /// Those weights, added up by credential.
    relay_bytes: FxHashMap<CredentialPrefix, usize>,
    relay_bytes_max: usize,
}

/// Roughly what a relay, its inode's state and its result take in memory until the relay is answered.
fn weight(relay: &Relay) -> usize {
    let result = match &relay.op {
        Op::Look(look) | Op::Supposing(_, look) => match look {
            Look::Read(bytes) => (bytes.end - bytes.start) as usize,
            Look::List(_) | Look::Xattr(_) | Look::Xattrs => XATTR_BYTES_MAX,
            _ => 0,
        },
        Op::Update(..) => 0,
    };
    RELAY_BYTES + 2 * wire::size(relay) + result
}

impl Combiner {
    pub(crate) fn new(client: Client, set: SetId, guests: Guests, limits: Limits) -> Self {
        client.connect(set);
        let (refusals, unanswered, relay_bytes) = Default::default();
        Self { client, guests, refusals, unanswered, relay_bytes, relay_bytes_max: limits.relay_bytes }
    }

    /// Roughly the memory of the relays that it has taken and not yet answered, from all credentials.
    pub fn unanswered_bytes(&self) -> usize {
        self.unanswered.values().flatten().map(|(_, weight)| weight).sum()
    }

    fn note_answer(&mut self, link: LinkId, serial: u64) {
        let Entry::Occupied(mut relays) = self.unanswered.entry((link, serial)) else { return };
        if let Some((credential, weight)) = relays.get_mut().pop() {
            *self.relay_bytes.entry(credential).or_default() -= weight;
        }
        if relays.get().is_empty() {
            relays.remove();
        }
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
        if self.guests.lock().get(&link) != Some(&relay.id.client) {
            return self
                .refusals
                .push(Action::Reply(link, Reply::Rejected("the session is not open".into())));
        }
        let (credential, weight) = (relay.id.client.credential(), weight(&relay));
        let used = self.relay_bytes.entry(credential).or_default();
        if *used + weight > self.relay_bytes_max {
            let late = InodeReply::Relayed(relay.serial, Relayed::Late { in_doubt: false });
            return self.refusals.push(Action::Reply(link, Reply::Inode(inode, late)));
        }
        *used += weight;
        self.unanswered.entry((link, relay.serial)).or_default().push((credential, weight));
        self.client.combine(link, inode, *relay);
    }

    fn run(&mut self, actions: &mut Vec<Action>) -> Instant {
        actions.append(&mut self.refusals);
        let first = actions.len();
        let due = self.client.run(actions);
        for action in &actions[first..] {
            if let Action::Reply(link, Reply::Inode(_, InodeReply::Relayed(serial, _))) = action {
                self.note_answer(*link, *serial);
            }
        }
        due
    }
}
