//! Cuts a file's stripes into six fragments, any four of which give the stripe back.
//!
//! [`code`] is the arithmetic, and [`runs`] holds the bytes of some of a file's stripes, whole or as fragments.

pub mod code;
pub mod runs;

/// Fragments in a stripe, and so servers in a set.
pub const SET_SIZE: usize = 6;
/// Fragments that hold a stripe's plain bytes. Any this many fragments give the stripe back.
pub const DATA_FRAGMENTS: usize = 4;
/// Bytes in a fragment.
pub const FRAGMENT: usize = 1024;
/// Bytes of a file in a stripe.
pub const STRIPE: usize = FRAGMENT * DATA_FRAGMENTS;
