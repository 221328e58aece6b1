//! The decoder, and the checks behind it.

use sixfold_protocol::access::{Principal, Role};
use sixfold_protocol::message::{Reply, Request};
use sixfold_protocol::validate::{self, Validator};
use sixfold_protocol::wire::{decode, decode_bounded, encode};
use sixfold_protocol::{CredentialId, SetId, VolumeId};

/// Whatever bytes arrive, the decoder gives an error, or a message that encodes back to itself and can be checked.
pub fn wire(bytes: &[u8]) {
    if let Ok(request) = decode_bounded::<Request>(bytes) {
        assert_eq!(decode::<Request>(&encode(&request)).unwrap(), request);
        let principal = Principal { volume: VolumeId(0), credential: CredentialId(0), role: Role::Admin };
        Validator::new(principal, SetId(0)).judge(&request);
    }
    if let Ok(reply) = decode::<Reply>(bytes) {
        assert_eq!(decode::<Reply>(&encode(&reply)).unwrap(), reply);
        _ = validate::reply(SetId(0), &reply);
    }
}
