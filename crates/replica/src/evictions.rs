//! The clients that an administrator has turned out for good.
//!
//! Every greeting carries the list, so a server that has missed an eviction, or lost it with its disk, learns of it from its peers.
//! That takes the word of two, since one server's credential must not be able to evict.

use std::collections::BTreeSet;

use sixfold_protocol::{ClientId, SET_SIZE, ServerId};

pub(crate) struct Evictions {
    clients: BTreeSet<ClientId>,
    clients_max: usize,
    /// By slot, the further clients that each peer has last named, in order.
    rumours: [Vec<ClientId>; SET_SIZE],
}

impl Evictions {
    pub(crate) fn new(clients_max: usize) -> Self {
        Self { clients: BTreeSet::new(), clients_max, rumours: Default::default() }
    }

    /// Returns false if the list is full.
    pub(crate) fn add(&mut self, client: ClientId) -> bool {
        if self.clients.len() < self.clients_max {
            self.clients.insert(client);
        }
        self.has(client)
    }

    /// Takes a peer's list, and gives those in it that are new here, and that another peer has named too.
    pub(crate) fn hear(&mut self, peer: ServerId, named: &[ClientId]) -> Vec<ClientId> {
        self.rumours[peer.slot()] = named.iter().copied().filter(|client| !self.has(*client)).collect();
        let witnesses = |client| self.rumours.iter().filter(|it| it.binary_search(&client).is_ok()).count();
        let proven = self.rumours[peer.slot()].iter().copied().filter(|client| witnesses(*client) > 1);
        proven.take(self.clients_max - self.clients.len()).collect()
    }

    pub(crate) fn has(&self, client: ClientId) -> bool {
        self.clients.contains(&client)
    }

    pub(crate) fn count(&self) -> usize {
        self.clients.len()
    }

    pub(crate) fn all(&self) -> Vec<ClientId> {
        self.clients.iter().copied().collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn one_peers_word_evicts_nobody_however_often_it_is_given() {
        let (mut evictions, [first, second]) = (Evictions::new(8), [1, 2].map(ClientId));
        assert_eq!(evictions.hear(ServerId(1), &[first, second]), []);
        assert_eq!(evictions.hear(ServerId(1), &[first, second]), []);
        assert_eq!(evictions.hear(ServerId(2), &[second]), [second]);
    }
}
