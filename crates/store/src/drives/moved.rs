//! What the mover and a checkpoint tell each other.

use std::collections::VecDeque;
use std::ops::Range;

use bytes::Bytes;

use crate::span::Span;

/// Ranges of the index's keys.
pub(crate) type Keys = VecDeque<Range<Vec<u8>>>;

/// A row whose fragments are synced at a second place.
pub(crate) struct Moved {
    pub key: Bytes,
    pub old: Span,
    pub new: Span,
}
