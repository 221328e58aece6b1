//! How values become bytes, on the wire and on disk.
//!
//! No type that is encoded may contain itself, or a peer could nest it until the decoder's stack overflows.

use serde::Serialize;
use serde::de::DeserializeOwned;

/// The version of the messages. Both ends of a connection state it first, and must agree.
pub const VERSION: u32 = 8;

/// The most bytes in one message. A barrier or a promise can carry several large records.
pub const MESSAGE_BYTES_MAX: usize = 32 << 20;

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

/// The value that is exactly these bytes.
pub fn decode<T: DeserializeOwned>(bytes: &[u8]) -> Result<T, Malformed> {
    match postcard::take_from_bytes(bytes).map_err(Malformed)? {
        (value, []) => Ok(value),
        _ => Err(Malformed(postcard::Error::DeserializeBadEncoding)),
    }
}
