//! Hash tables whose keys a peer may choose. Every table of a client or a server is one of these.
//!
//! With a hash function that a peer can compute, the peer can send keys that all collide, and then each insertion
//! walks the whole table. So each table has a secret key of its own, for SipHash. The standard library's tables do the
//! same, but a simulation could not repeat their order of iteration.

use std::cell::Cell;
use std::hash::{BuildHasher, RandomState};

use siphasher::sip::SipHasher13;

/// A map that stays fast whoever chooses its keys.
pub type HashMap<K, V> = std::collections::HashMap<K, V, KeyedHasher>;
/// A set that stays fast whoever chooses its members.
pub type HashSet<K> = std::collections::HashSet<K, KeyedHasher>;

thread_local! {
    /// The key of the next table that this thread makes.
    static NEXT_KEY: Cell<[u64; 2]> = Cell::new([0, 1].map(|half| RandomState::new().hash_one(half)));
}

/// Derives the keys of the tables that this thread makes from now on from `seed`. Only a simulation may call this.
pub fn seed_keys(seed: u64) {
    NEXT_KEY.set([0, seed]);
}

/// One table's hash function.
#[derive(Clone)]
pub struct KeyedHasher([u64; 2]);

impl Default for KeyedHasher {
    fn default() -> Self {
        let [count, secret] = NEXT_KEY.get();
        Self(NEXT_KEY.replace([count.wrapping_add(1), secret]))
    }
}

impl BuildHasher for KeyedHasher {
    type Hasher = SipHasher13;

    fn build_hasher(&self) -> SipHasher13 {
        SipHasher13::new_with_keys(self.0[0], self.0[1])
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn first_hash_on_a_new_thread(seed: Option<u64>) -> u64 {
        let hash = move || {
            seed.into_iter().for_each(seed_keys);
            KeyedHasher::default().hash_one(7)
        };
        std::thread::spawn(hash).join().unwrap()
    }

    #[test]
    fn hashes_repeat_only_under_a_seed() {
        assert_ne!(first_hash_on_a_new_thread(None), first_hash_on_a_new_thread(None));
        assert_eq!(first_hash_on_a_new_thread(Some(1)), first_hash_on_a_new_thread(Some(1)));
    }
}
