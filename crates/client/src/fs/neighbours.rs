//! Taking the locks of a small directory's files together, once a program has begun to go through them.
//!
//! A lock costs a packet to each of six servers and one back, and a whole directory's cost little more.
//! They are taken only if they are free, so a wrong guess recalls nobody. And the longer the servers take
//! over one directory, the longer the next is put off, so that a farm that starts a job all at once does
//! not bury them in guesses.

use rustc_hash::FxHashMap;
use sixfold_proto::{InodeId, Instant};

use crate::{Client, Locking};

/// This many of a directory's files must have been wanted, and not at hand.
const MISSES_MIN: u32 = 3;
/// In a larger directory, a few misses say little about the rest.
const NEIGHBOURS_MAX: usize = 64;
const DIRECTORIES_MAX: usize = 1024;
/// The rest after each directory, as a multiple of the time that it took.
const REST_FACTOR: u32 = 50;

#[derive(Default)]
pub(super) struct Foresight {
    /// By directory, the misses since its files were last taken.
    misses: FxHashMap<InodeId, u32>,
    rests_until: Instant,
}

impl Client {
    /// To be called when a lookup in `dir` has led to `found`, before that is looked at.
    pub(super) fn foresee_neighbours(&self, dir: InodeId, found: InodeId) {
        std::sync::LazyLock::new(|| std::env::var("REST").map_or(REST_FACTOR, |v| v.parse().unwrap())); // KNOB
        if !self.is_worth_foreseeing(dir, found) {
            return;
        }
        let neighbours = self.engine().with_held(dir, |dir, _| dir.children_at_hand(NEIGHBOURS_MAX));
        let Some(neighbours) = neighbours else { return };
        let (client, began) = (self.clone(), self.now());
        self.local().foresight.lock().rests_until = Instant(u64::MAX);
        neighbours.into_iter().filter(|inode| *inode != found).for_each(|inode| self.engine().foresee(inode));
        self.spawn(async move {
            _ = client.stat(found).await;
            let now = client.now();
            client.local().foresight.lock().rests_until = now + (now - began) * REST_FACTOR;
        });
    }

    fn is_worth_foreseeing(&self, dir: InodeId, found: InodeId) -> bool {
        let engine = &*self.engine();
        if engine.shared.config.locking == Locking::PerOp || engine.knows(found) {
            return false;
        }
        let Foresight { misses, rests_until } = &mut *self.local().foresight.lock();
        if misses.len() >= DIRECTORIES_MAX {
            misses.clear();
        }
        let count = misses.entry(dir).or_default();
        *count += 1;
        *count >= MISSES_MIN && engine.shared.clock.now() >= *rests_until && misses.remove(&dir).is_some()
    }
}
