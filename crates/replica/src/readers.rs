//! Which snapshots are being read. Readers tell the servers of set 0, which any deletion needs too.

use std::collections::BTreeMap;
use std::time::Duration;

use sixfold_protocol::Instant;
use sixfold_protocol::id::Era;
use sixfold_protocol::snapshot::{Eras, READING_PAUSES_AFTER, STAYS_AFTER_READING, STAYS_AFTER_REFUSAL};

pub(crate) struct Readers {
    /// Until then, this server may not have heard from every reader since it started.
    all_heard_by: Instant,
    stays_until: BTreeMap<Era, Instant>,
}

impl Readers {
    pub(crate) fn new(now: Instant) -> Self {
        Self { all_heard_by: now + READING_PAUSES_AFTER, stays_until: BTreeMap::new() }
    }

    pub(crate) fn note(&mut self, era: Era, was_refused: bool, eras: &Eras, now: Instant) {
        let until = self.stays_until.entry(era).or_insert(now);
        *until = (*until).max(now + if was_refused { STAYS_AFTER_REFUSAL } else { STAYS_AFTER_READING });
        self.stays_until.retain(|era, _| eras.live.contains(era));
    }

    /// For how long each snapshot must stay, if at all.
    pub(crate) fn stays(&self, eras: &Eras, now: Instant) -> BTreeMap<Era, Duration> {
        let stay = |era: &Era| {
            let until = self.stays_until.get(era).copied().unwrap_or_default().max(self.all_heard_by);
            (until > now).then(|| (*era, until - now))
        };
        eras.live.iter().filter_map(stay).collect()
    }
}
