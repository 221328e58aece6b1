//! How values become bytes, on the wire and on disk.
//!
//! No type that is encoded may contain itself, or a peer could nest it until the decoder's stack overflows.

use postcard::de_flavors::{Flavor, Slice};
use serde::Serialize;
use serde::de::DeserializeOwned;

/// The version of the messages. Both ends of a connection state it first, and must agree.
pub const VERSION: u32 = 10;

/// The most bytes in one message. A recovery entry or a promise can carry several large log entries.
pub const MESSAGE_BYTES_MAX: usize = 32 << 20;

/// The most bytes in a request from a read-only client. The largest is a forwarded request with 65,536 groups.
pub const READ_ONLY_BYTES_MAX: usize = 512 << 10;

/// The most bytes of numbers, tags and lengths in one request. The largest metadata and the most items need less.
pub const STRUCTURE_BYTES_MAX: usize = 4 << 20;

/// Bytes that are not a value of the expected type.
#[derive(Debug, thiserror::Error)]
#[error("malformed message: {0}")]
pub struct Malformed(postcard::Error);

/// Appends `value` to `buffer`.
pub fn encode_into(value: &impl Serialize, buffer: &mut Vec<u8>) {
    postcard::to_io(value, buffer).expect("our types always encode");
}

/// `value` as bytes.
pub fn encode(value: &impl Serialize) -> Vec<u8> {
    let mut buffer = Vec::new();
    encode_into(value, &mut buffer);
    buffer
}

/// How many bytes `value` encodes to.
pub fn size(value: &impl Serialize) -> usize {
    postcard::serialize_with_flavor(value, postcard::ser_flavors::Size::default())
        .expect("our types always encode")
}

/// Like [`decode`], for bytes from a peer that is not trusted with our memory.
///
/// File data and values take as much memory as they take bytes, but one byte can stand for an element of a list
/// that takes a hundred. So this gives up after [`STRUCTURE_BYTES_MAX`] bytes that are not such data.
pub fn decode_bounded<T: DeserializeOwned>(bytes: &[u8]) -> Result<T, Malformed> {
    let input = Bounded { input: Slice::new(bytes), left: STRUCTURE_BYTES_MAX };
    let mut decoder = postcard::Deserializer::from_flavor(input);
    let value = T::deserialize(&mut decoder).map_err(Malformed)?;
    match decoder.finalize().map_err(Malformed)? {
        [] => Ok(value),
        _ => Err(Malformed(postcard::Error::DeserializeBadEncoding)),
    }
}

/// Counts the bytes that are read one at a time, as numbers, tags and lengths are.
struct Bounded<'a> {
    input: Slice<'a>,
    left: usize,
}

impl<'a> Flavor<'a> for Bounded<'a> {
    type Remainder = &'a [u8];
    type Source = &'a [u8];

    fn pop(&mut self) -> postcard::Result<u8> {
        self.left = self.left.checked_sub(1).ok_or(postcard::Error::DeserializeBadEncoding)?;
        self.input.pop()
    }

    fn size_hint(&self) -> Option<usize> {
        self.input.size_hint()
    }

    fn try_take_n(&mut self, count: usize) -> postcard::Result<&'a [u8]> {
        self.input.try_take_n(count)
    }

    fn finalize(self) -> postcard::Result<&'a [u8]> {
        self.input.finalize()
    }
}

/// The value that is exactly these bytes.
pub fn decode<T: DeserializeOwned>(bytes: &[u8]) -> Result<T, Malformed> {
    match postcard::take_from_bytes(bytes).map_err(Malformed)? {
        (value, []) => Ok(value),
        _ => Err(Malformed(postcard::Error::DeserializeBadEncoding)),
    }
}

#[cfg(test)]
mod tests {
    use bytes::Bytes;

    use super::*;

    #[test]
    fn a_long_list_is_refused_and_long_data_is_not() {
        let data = Bytes::from(vec![7; 2 * STRUCTURE_BYTES_MAX]);
        assert_eq!(decode_bounded::<Bytes>(&encode(&data)).unwrap(), data);
        let mut list = encode(&STRUCTURE_BYTES_MAX);
        list.extend(encode(&None::<u64>).repeat(STRUCTURE_BYTES_MAX));
        assert!(decode_bounded::<Vec<Option<u64>>>(&list).is_err());
    }
}
