//! The 4+2 erasure code. It is part of the disk format.
//!
//! Cells 0 to 3 are the stripe's own bytes. Cell 4 is their sum in GF(2^8), which is XOR, and cell 5
//! is their sum weighted by 1, 2, 4 and 8. Multiplying by 2 is a shift and a masked XOR, which the
//! compiler vectorizes, so the code needs no tables and no unsafe.

use crate::runs::{Cells, Stripes};
use crate::{CELL, DATA_CELLS, SET_SIZE, STRIPE};

const SUM: usize = 4;
const WEIGHTED: usize = 5;

type Cell = [u8; CELL];

/// Cell `index` of each of `stripes`.
pub fn encode(stripes: &Stripes, index: usize) -> Cells {
    let encode_run = |run: &[u8]| {
        let mut cells = Vec::with_capacity(run.len() / DATA_CELLS);
        for stripe in run.chunks_exact(STRIPE) {
            match (index, stripe.as_chunks::<CELL>().0) {
                (SUM, [a, b, c, d]) => cells.extend((0..CELL).map(|i| add(a[i], b[i], c[i], d[i]))),
                (WEIGHTED, [a, b, c, d]) => cells.extend((0..CELL).map(|i| weigh(a[i], b[i], c[i], d[i]))),
                (_, data) => cells.extend_from_slice(&data[index]),
            }
        }
        cells.into()
    };
    stripes.iter().map(|(first, run)| (first, encode_run(run))).collect()
}

/// Appends to `out` the stripe that has these cells. Returns false if fewer than four are given.
///
/// The caller must know that all of them belong to one version of the stripe.
#[must_use]
pub fn decode(cells: [Option<&[u8]>; SET_SIZE], out: &mut Vec<u8>) -> bool {
    let cells = cells.map(|cell| cell.and_then(|cell| <&Cell>::try_from(cell).ok()));
    if cells.iter().flatten().count() < DATA_CELLS {
        return false;
    }
    let start = out.len();
    cells[..DATA_CELLS].iter().for_each(|cell| out.extend_from_slice(cell.unwrap_or(&[0; CELL])));
    let data = out[start..].as_chunks_mut::<CELL>().0;

    // With zeros in place of the lost cells, each parity is off by exactly their share of it.
    let mut lost = (0..DATA_CELLS).filter(|&index| cells[index].is_none());
    match (lost.next(), lost.next(), cells[SUM], cells[WEIGHTED]) {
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

/// What is left of a parity cell once `data` has been taken out of it.
fn remainder(parity: &Cell, data: &[Cell], combine: impl Fn(u8, u8, u8, u8) -> u8) -> Cell {
    let (mut left, data) = (*parity, &data[..DATA_CELLS]);
    for (i, byte) in left.iter_mut().enumerate() {
        *byte ^= combine(data[0][i], data[1][i], data[2][i], data[3][i]);
    }
    left
}

/// One pass with no branch in it, so that it is vectorized.
fn add_scaled(cell: &Cell, factor: u8, to: &mut Cell) {
    let masks: [u8; 8] = std::array::from_fn(|bit| (factor >> (7 - bit) & 1).wrapping_neg());
    for (to, byte) in to.iter_mut().zip(cell) {
        *to ^= masks.iter().fold(0, |product, mask| double(product) ^ byte & mask);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn cells_of(stripe: Vec<u8>) -> [Cells; SET_SIZE] {
        let stripes = [(0, stripe.into())].into_iter().collect();
        std::array::from_fn(|index| encode(&stripes, index))
    }

    #[test]
    fn any_four_cells_give_the_stripe_back_and_three_do_not() {
        let stripe: Vec<u8> = (0..STRIPE as u64).map(|i| crate::InodeId(i).scatter() as u8).collect();
        let cells = cells_of(stripe.clone());
        for present in 0u32..1 << SET_SIZE {
            let given =
                std::array::from_fn(|index| cells[index].get(0).filter(|_| present >> index & 1 == 1));
            let mut out = Vec::new();
            assert_eq!(decode(given, &mut out), present.count_ones() >= 4);
            assert!(present.count_ones() < 4 || out == stripe, "cells {present:06b}");
        }
    }

    #[test]
    fn the_code_on_disk_never_changes() {
        let cells = cells_of([0x01, 0x80, 0x53, 0xff].iter().flat_map(|&byte| [byte; CELL]).collect());
        // 0x01 + 2 * 0x80 + 4 * 0x53 + 8 * 0xff = 0x01 + 0x1d + 0x51 + 0xab, modulo 0x11d.
        assert_eq!(cells.map(|cell| cell.get(0).unwrap()[0]), [0x01, 0x80, 0x53, 0xff, 0x2d, 0xe6]);
    }
}
