//! The leases that clients have surrendered to this server's peers, on their way through this server.

use std::collections::BTreeSet;

use sixfold_protocol::message::Surrender;
use sixfold_protocol::{ClientId, ServerId};

/// More than a large farm has mounts.
const UNDER_WAY_MAX: usize = 4096;

#[derive(Default)]
pub(crate) struct Surrenders {
    unsent: Vec<(ServerId, Surrender)>,
    /// Those, and the ones that have been sent and not answered.
    under_way: BTreeSet<(ServerId, ClientId)>,
}

impl Surrenders {
    /// Takes one at a time from each client for each peer. A lease whose surrender is dropped runs out by itself.
    pub(crate) fn add(&mut self, peer: ServerId, surrender: Surrender) {
        if self.under_way.len() < UNDER_WAY_MAX && self.under_way.insert((peer, surrender.client)) {
            self.unsent.push((peer, surrender));
        }
    }

    /// A surrender to pass on, and the peer to tell. Call [`note_passed_on`](Self::note_passed_on) afterwards.
    pub(crate) fn poll(&mut self) -> Option<(ServerId, Surrender)> {
        self.unsent.pop()
    }

    pub(crate) fn note_passed_on(&mut self, peer: ServerId, client: ClientId) {
        self.under_way.remove(&(peer, client));
    }
}
