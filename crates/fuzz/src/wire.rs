//! The decoder, and the checks behind it.

use sixfold_proto::access::{Badge, Role};
use sixfold_proto::message::{Reply, Request};
use sixfold_proto::validate::{self, Validator};
use sixfold_proto::wire::{decode, decode_bounded, encode};
use sixfold_proto::{CredentialId, SetId, VolumeId};

/// Whatever bytes arrive, the decoder gives an error, or a message that encodes back to itself and can be checked.
pub fn wire(bytes: &[u8]) {
    if let Ok(request) = decode_bounded::<Request>(bytes) {
        assert_eq!(decode::<Request>(&encode(&request)).unwrap(), request);
        let badge = Badge { volume: VolumeId(0), credential: CredentialId(0), role: Role::Admin };
        Validator::new(badge, SetId(0)).judge(&request);
    }
    if let Ok(reply) = decode::<Reply>(bytes) {
        assert_eq!(decode::<Reply>(&encode(&reply)).unwrap(), reply);
        _ = validate::reply(SetId(0), &reply);
    }
}
