//! How messages, and a state machine's values inside them, become bytes.
//!
//! Each is encoded through a [form](sixfold_format) of its own, so a change to a live type changes no byte by itself.
//!
//! - A form may gain a field that is an `Option` or has a default, if a peer that ignores the field still acts
//!   rightly. That never holds for a part of an inode, which a leader writes back.
//! - Any other change, such as a new variant or a new meaning for a field, needs a new [level](crate::level),
//!   and is sent only once the volume has that level.
//! - No form may contain itself, or a peer could nest it until the decoder's stack overflows.

pub mod forms;

use minicbor::Decoder;
use minicbor::data::Type;
pub use sixfold_format::{Form, Malformed};

/// Both ends of a connection state this first, and must agree. Releases that differ only in their [levels](crate::level)
/// share it, so to change it makes an upgrade need a stop.
pub const VERSION: u32 = 22;

/// The most bytes in one message. A recovery entry or a promise can carry several large log entries.
pub const MESSAGE_BYTES_MAX: usize = 32 << 20;

/// The most bytes in a request from a read-only client. The largest is a forwarded request with 65,536 groups.
pub const READ_ONLY_BYTES_MAX: usize = 512 << 10;

/// The most numbers, strings and lists in one request. The largest log entry needs fewer.
pub const TOKENS_MAX: usize = 4 << 20;

/// A type that has a form. [`encoded!`](crate::encoded) says which.
pub trait Encoded: Sized {
    /// Appends the encoding to `buffer`.
    fn append(&self, buffer: &mut Vec<u8>);
    /// The length of the encoding.
    fn size(&self) -> usize;
    /// The value whose encoding is exactly `bytes`.
    fn parse(bytes: &[u8]) -> Result<Self, Malformed>;
}

/// Implements [`Encoded`](crate::wire::Encoded) for each `Type => ItsForm`.
#[macro_export]
macro_rules! encoded {
    ($($live:ty => $form:ty),* $(,)?) => {$(
        impl $crate::wire::Encoded for $live {
            fn append(&self, buffer: &mut Vec<u8>) {
                <$form as $crate::wire::Form>::append(self, buffer);
            }

            fn size(&self) -> usize {
                <$form as $crate::wire::Form>::size(self)
            }

            fn parse(bytes: &[u8]) -> ::std::result::Result<Self, $crate::wire::Malformed> {
                <$form as $crate::wire::Form>::parse(bytes)
            }
        }
    )*};
}

/// `value` as bytes.
pub fn encode(value: &impl Encoded) -> Vec<u8> {
    let mut buffer = Vec::with_capacity(128);
    value.append(&mut buffer);
    buffer
}

/// How many bytes `value` encodes to.
pub fn size(value: &impl Encoded) -> usize {
    value.size()
}

/// The value whose encoding is exactly `bytes`.
pub fn decode<T: Encoded>(bytes: &[u8]) -> Result<T, Malformed> {
    T::parse(bytes)
}

/// Like [`decode`], for bytes from a peer that is not trusted with our memory.
pub fn decode_bounded<T: Encoded>(bytes: &[u8]) -> Result<T, Malformed> {
    T::parse(bounded(bytes)?)
}

/// Returns `bytes` if they hold at most [`TOKENS_MAX`] tokens.
///
/// File data takes as much memory as it takes bytes, but one byte can stand for an element of a list that takes a
/// hundred. A token takes at least a byte, so only a very large message has to be counted.
pub fn bounded(bytes: &[u8]) -> Result<&[u8], Malformed> {
    let (mut decoder, mut tokens) = (Decoder::new(bytes), 0);
    while tokens + (bytes.len() - decoder.position()) > TOKENS_MAX {
        if tokens >= TOKENS_MAX {
            return Err(Malformed("the message has too many parts".into()));
        }
        // Forms are made of arrays, so any other token is either a leaf or is skipped by their decoders too.
        let read = match decoder.datatype() {
            Ok(Type::Array | Type::ArrayIndef) => decoder.array().map(drop),
            _ => decoder.skip(),
        };
        read.map_err(|error| Malformed(error.to_string()))?;
        tokens += 1;
    }
    Ok(bytes)
}

#[cfg(test)]
mod tests;
