//! Whatever bytes arrive, the decoder gives an error, or a message that encodes back to itself.

#![no_main]

use sixfold_proto::message::{Reply, Request};
use sixfold_proto::wire::{decode, encode};

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    if let Ok(request) = decode::<Request>(bytes) {
        assert_eq!(decode::<Request>(&encode(&request)).unwrap(), request);
    }
    if let Ok(reply) = decode::<Reply>(bytes) {
        assert_eq!(decode::<Reply>(&encode(&reply)).unwrap(), reply);
    }
});
