//! Data that cannot be compressed and never repeats, yet can be checked without being remembered.

use rand::rngs::SmallRng;
use rand::{RngCore, SeedableRng};
use xxhash_rust::xxh3::xxh3_64_with_seed;

const HEADER_BYTES: usize = 12;

/// Stands for an endless stream of random bytes.
#[derive(Clone, Copy)]
pub(crate) struct Salt(pub(crate) u64);

/// The header of a row or a line. With the salt of its place, it decides every byte that follows.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Record {
    pub(super) author: u32,
    pub(super) sequence: u32,
    /// With the header.
    pub(super) length: u32,
}

impl Salt {
    /// An unrelated salt for each number.
    pub(crate) fn with(self, number: u32) -> Self {
        Self(xxh3_64_with_seed(&number.to_le_bytes(), self.0))
    }

    pub(crate) fn stream(self) -> SmallRng {
        SmallRng::seed_from_u64(self.0)
    }

    pub(super) fn bytes(self, length: usize) -> Vec<u8> {
        let mut bytes = vec![0; length];
        self.stream().fill_bytes(&mut bytes);
        bytes
    }
}

impl Record {
    pub(super) fn encode(self, salt: Salt) -> Vec<u8> {
        let mut bytes =
            salt.with(self.author).with(self.sequence).with(self.length).bytes(self.length as usize);
        let header = [self.author, self.sequence, self.length].map(u32::to_le_bytes);
        bytes[..HEADER_BYTES].copy_from_slice(header.as_flattened());
        bytes
    }

    /// The header at the start of `bytes`, not yet checked.
    pub(super) fn peek(bytes: &[u8]) -> Option<Self> {
        let [author, sequence, length] = bytes.as_chunks().0.first_chunk()?.map(u32::from_le_bytes);
        Some(Self { author, sequence, length })
    }

    /// The record, if `bytes` are exactly one that was made with `salt`.
    pub(super) fn decode(bytes: &[u8], salt: Salt) -> Option<Self> {
        Self::peek(bytes)
            .filter(|record| record.length as usize == bytes.len() && record.encode(salt) == bytes)
    }
}
