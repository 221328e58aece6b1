//! The source of a client's ids.

use sixfold_proto::{ClientId, OpId, TenureId, WallTime};

pub(crate) struct Ids {
    client: ClientId,
    latest: WallTime,
    serial: u64,
}

impl Ids {
    pub(crate) fn new(client: ClientId) -> Self {
        Self { client, latest: WallTime(0), serial: 0 }
    }

    /// An id later than every one before it, whatever the clock does.
    pub(crate) fn op(&mut self, wall: WallTime) -> OpId {
        self.latest = wall.max(WallTime(self.latest.0.saturating_add(1)));
        OpId { time: self.latest, client: self.client }
    }

    /// Makes all further ids later than another client's, so that a slow clock wins no advantage.
    pub(crate) fn witness(&mut self, time: WallTime) {
        self.latest = self.latest.max(time);
    }

    /// A number above every one before it.
    pub(crate) fn serial(&mut self) -> u64 {
        self.serial += 1;
        self.serial
    }

    pub(crate) fn tenure(&mut self) -> TenureId {
        TenureId(self.scrambled())
    }

    /// A number from 0 to 1, by which clients that would act together choose different pauses.
    pub(crate) fn chance(&mut self) -> f32 {
        f32::from(self.scrambled() as u8) / 256.0
    }

    fn scrambled(&mut self) -> u64 {
        xxhash_rust::xxh3::xxh3_64_with_seed(&self.serial().to_le_bytes(), self.client.0)
    }
}
