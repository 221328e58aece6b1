//! A short pass of each fuzzer over fixed inputs, so that none stops compiling or stops reaching anything.

use sixfold_protocol::message::{Reply, Request};
use sixfold_protocol::{ClientId, wire};
use sixfold_sim::hostile::{Attacker, Forge};

fn input(seed: u64, length: usize) -> Vec<u8> {
    let mut bytes = vec![0; length];
    fastrand::Rng::with_seed(seed).fill(&mut bytes);
    bytes
}

#[test]
fn servers_on_real_indexes_outlive_a_hostile_caller_and_a_lying_peer() {
    let reached: Vec<_> = (0..40).map(|seed| sixfold_fuzz::requests(&input(seed, 8192))).collect();
    assert!(reached.iter().any(|it| it.entries_accepted > 0 && it.checkpoints > 0), "{reached:?}");
    assert!(reached.iter().any(|it| it.forwards > 0) && reached.iter().any(|it| it.lies > 0), "{reached:?}");
}

#[test]
fn a_store_on_a_real_index_opens_an_edited_wal_or_says_why_not() {
    (0..100).for_each(|seed| sixfold_fuzz::wal(&input(seed, 1 + 3 * (seed as usize % 8))));
}

#[test]
fn any_message_with_any_byte_changed_is_decoded_and_checked_without_a_panic() {
    let (mut rng, inodes) = (fastrand::Rng::with_seed(1), Attacker::inodes());
    let mut choose = |end| rng.usize(..end);
    let mut forge = Forge::new(&mut choose, &inodes, ClientId(0));
    for _ in 0..5000 {
        for mut bytes in [wire::encode(&forge.any::<Request>()), wire::encode(&forge.any::<Reply>())] {
            sixfold_fuzz::wire(&bytes);
            let at = forge.below(bytes.len());
            bytes[at] = forge.below(256) as u8;
            sixfold_fuzz::wire(&bytes);
        }
    }
}
