//! The count of synced batches that each client was last told.
//!
//! A virtual machine that is reverted with its memory goes on in the same run, and other clients soon bring its count of
//! batches back up. But it has forgotten what it told a client after the snapshot, and that client can notice.

use std::collections::{BTreeMap, BTreeSet};

use sixfold_protocol::{ClientId, OpId};

/// Costs about a megabyte. A studio's mounts and commands take weeks to fill it.
const CLIENTS_MAX: usize = 1 << 14;

#[derive(Default)]
pub(crate) struct Told {
    by_client: BTreeMap<ClientId, u64>,
    by_batches: BTreeSet<(u64, ClientId)>,
    /// The highest count that has had to make room.
    forgotten_max: u64,
    /// Every client is told this one. It outlasts a restart in the store, which the counts do not.
    pub(crate) newest_receipt: Option<OpId>,
}

impl Told {
    /// Notes a count that is about to be sent to the client.
    pub(crate) fn note(&mut self, client: ClientId, batches: u64) {
        match self.by_client.insert(client, batches) {
            Some(earlier) if earlier == batches => return,
            Some(earlier) => _ = self.by_batches.remove(&(earlier, client)),
            None => {}
        }
        self.by_batches.insert((batches, client));
        if self.by_batches.len() > CLIENTS_MAX
            && let Some((batches, oldest)) = self.by_batches.pop_first()
        {
            self.by_client.remove(&oldest);
            self.forgotten_max = self.forgotten_max.max(batches);
        }
    }

    /// The client has not been told a higher count.
    pub(crate) fn told_max(&self, client: ClientId) -> u64 {
        self.by_client.get(&client).copied().unwrap_or(self.forgotten_max)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_client_that_has_had_to_make_room_is_told_no_less_than_before() {
        let (mut told, clients) = (Told::default(), 0..3 * CLIENTS_MAX as u64);
        clients.clone().for_each(|client| told.note(ClientId(client), client));
        assert!(clients.into_iter().all(|client| told.told_max(ClientId(client)) >= client));
        assert_eq!(told.by_client.len(), CLIENTS_MAX);
    }
}
