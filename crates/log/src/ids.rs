//! The source of a client's ids.

use sixfold_protocol::{ClientId, OpId, TermId};

pub(crate) struct Ids {
    client: ClientId,
    serial: u64,
}

impl Ids {
    pub(crate) fn new(client: ClientId) -> Self {
        Self { client, serial: 0 }
    }

    /// An id above every one before it. Neither a clock nor a peer has any say in it.
    pub(crate) fn op(&mut self) -> OpId {
        OpId { client: self.client, counter: self.serial() }
    }

    /// A number above every one before it.
    pub(crate) fn serial(&mut self) -> u64 {
        self.serial += 1;
        self.serial
    }

    pub(crate) fn term(&mut self) -> TermId {
        TermId(xxhash_rust::xxh3::xxh3_64_with_seed(&self.serial().to_le_bytes(), self.client.0))
    }
}
