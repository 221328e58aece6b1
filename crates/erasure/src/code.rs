//! The 4+2 erasure code. It is part of the disk format.
//!
//! Fragments 0 to 3 are the stripe's own bytes. Fragment 4 is their sum in GF(2^8), which is XOR, and fragment 5
//! is their sum weighted by 1, 2, 4 and 8. Multiplying by 2 is a shift and a masked XOR, which the
//! compiler vectorizes, so the code needs no tables and no unsafe.

use crate::runs::{Fragments, Stripes};
use crate::{DATA_FRAGMENTS, FRAGMENT, SET_SIZE, STRIPE};

const SUM: usize = 4;
const WEIGHTED: usize = 5;

type Fragment = [u8; FRAGMENT];

/// Fragment `index` of each of `stripes`.
pub fn encode(stripes: &Stripes, index: usize) -> Fragments {
    let encode_run = |run: &[u8]| {
        let mut fragments = Vec::with_capacity(run.len() / DATA_FRAGMENTS);
        run.chunks_exact(STRIPE).for_each(|stripe| encode_one(stripe, index, &mut fragments));
        fragments.into()
    };
    stripes.iter().map(|(first, run)| (first, encode_run(run))).collect()
}

/// Appends to `out` the fragment `index` of one stripe.
pub fn encode_one(stripe: &[u8], index: usize, out: &mut Vec<u8>) {
    match (index, stripe.as_chunks::<FRAGMENT>().0) {
        (SUM, [a, b, c, d]) => out.extend((0..FRAGMENT).map(|i| add(a[i], b[i], c[i], d[i]))),
        (WEIGHTED, [a, b, c, d]) => out.extend((0..FRAGMENT).map(|i| weigh(a[i], b[i], c[i], d[i]))),
        (_, data) => out.extend_from_slice(&data[index]),
    }
}

/// Appends to `out` the stripe that has these fragments. Returns false if fewer than four are given.
///
/// The caller must know that all of them belong to one version of the stripe.
#[must_use]
pub fn decode(fragments: [Option<&[u8]>; SET_SIZE], out: &mut Vec<u8>) -> bool {
    let fragments =
        fragments.map(|fragment| fragment.and_then(|fragment| <&Fragment>::try_from(fragment).ok()));
    if fragments.iter().flatten().count() < DATA_FRAGMENTS {
        return false;
    }
    let start = out.len();
    fragments[..DATA_FRAGMENTS]
        .iter()
        .for_each(|fragment| out.extend_from_slice(fragment.unwrap_or(&[0; FRAGMENT])));
    let data = out[start..].as_chunks_mut::<FRAGMENT>().0;

    // With zeros in place of the lost fragments, each parity is off by exactly their share of it.
    let mut lost = (0..DATA_FRAGMENTS).filter(|&index| fragments[index].is_none());
    match (lost.next(), lost.next(), fragments[SUM], fragments[WEIGHTED]) {
        (Some(x), None, Some(sum), _) => data[x] = remainder(sum, data, add),
        (Some(x), None, None, Some(weighted)) => {
            add_scaled(&remainder(weighted, data, weigh), INVERSE[1 << x], &mut data[x]);
        }
        (Some(x), Some(y), Some(sum), Some(weighted)) => {
            let (both, mut without_y) = (remainder(sum, data, add), remainder(weighted, data, weigh));
            add_scaled(&both, 1 << y, &mut without_y);
            add_scaled(&without_y, INVERSE[1 << x | 1 << y], &mut data[x]);
            data[y] = remainder(sum, data, add);
        }
        _ => {}
    }
    true
}

/// The inverses of the weights, and of their sums.
const INVERSE: [u8; 16] = {
    let mut inverse = [0; 16];
    let mut pair = 0;
    while pair < 16 * 256 {
        let (value, candidate) = (pair / 256, pair as u8);
        let (mut product, mut power, mut bit) = (0, candidate, 0);
        while bit < 4 {
            product ^= power * (value >> bit & 1) as u8;
            (power, bit) = (double(power), bit + 1);
        }
        if product == 1 {
            inverse[value] = candidate;
        }
        pair += 1;
    }
    inverse
};

const fn double(byte: u8) -> u8 {
    byte << 1 ^ (byte.cast_signed() >> 7).cast_unsigned() & 0x1d
}

fn weigh(a: u8, b: u8, c: u8, d: u8) -> u8 {
    a ^ double(b ^ double(c ^ double(d)))
}

fn add(a: u8, b: u8, c: u8, d: u8) -> u8 {
    a ^ b ^ c ^ d
}

/// What is left of a parity fragment once `data` has been taken out of it.
fn remainder(parity: &Fragment, data: &[Fragment], combine: impl Fn(u8, u8, u8, u8) -> u8) -> Fragment {
    let (mut left, data) = (*parity, &data[..DATA_FRAGMENTS]);
    for (i, byte) in left.iter_mut().enumerate() {
        *byte ^= combine(data[0][i], data[1][i], data[2][i], data[3][i]);
    }
    left
}

/// One pass with no branch in it, so that it is vectorized.
fn add_scaled(fragment: &Fragment, factor: u8, to: &mut Fragment) {
    let masks: [u8; 8] = std::array::from_fn(|bit| (factor >> (7 - bit) & 1).wrapping_neg());
    for (to, byte) in to.iter_mut().zip(fragment) {
        *to ^= masks.iter().fold(0, |product, mask| double(product) ^ byte & mask);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn fragments_of(stripe: Vec<u8>) -> [Fragments; SET_SIZE] {
        let stripes = [(0, stripe.into())].into_iter().collect();
        std::array::from_fn(|index| encode(&stripes, index))
    }

    #[test]
    fn any_four_fragments_give_the_stripe_back_and_three_do_not() {
        let stripe: Vec<u8> =
            (0..STRIPE as u64).map(|i| (i.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 56) as u8).collect();
        let fragments = fragments_of(stripe.clone());
        for present in 0u32..1 << SET_SIZE {
            let given =
                std::array::from_fn(|index| fragments[index].get(0).filter(|_| present >> index & 1 == 1));
            let mut out = Vec::new();
            assert_eq!(decode(given, &mut out), present.count_ones() >= 4);
            assert!(present.count_ones() < 4 || out == stripe, "fragments {present:06b}");
        }
    }

    #[test]
    fn the_code_on_disk_never_changes() {
        let fragments =
            fragments_of([0x01, 0x80, 0x53, 0xff].iter().flat_map(|&byte| [byte; FRAGMENT]).collect());
        // 0x01 + 2 * 0x80 + 4 * 0x53 + 8 * 0xff = 0x01 + 0x1d + 0x51 + 0xab, modulo 0x11d.
        assert_eq!(
            fragments.map(|fragment| fragment.get(0).unwrap()[0]),
            [0x01, 0x80, 0x53, 0xff, 0x2d, 0xe6]
        );
    }
}
