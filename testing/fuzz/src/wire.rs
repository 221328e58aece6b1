//! The decoder, and the checks behind it.

use sixfold_fs::InodeState;
use sixfold_log::StateMachine;
use sixfold_protocol::access::{Principal, Role};
use sixfold_protocol::message::{Reply, Request};
use sixfold_protocol::metadata::Metadata;
use sixfold_protocol::validate::{self, Payloads, Sender, Validator};
use sixfold_protocol::wire::{decode, decode_bounded, encode};
use sixfold_protocol::{ClientId, CredentialId, SetId, VolumeId};

/// Whatever bytes arrive, the decoder gives an error, or a message that encodes back to itself and can be checked.
pub fn wire(bytes: &[u8]) {
    if let Ok(request) = decode_bounded::<Request>(bytes) {
        assert_eq!(decode::<Request>(&encode(&request)).unwrap(), request);
        let principal = Principal { volume: VolumeId(0), credential: CredentialId(0), role: Role::Admin };
        Validator::new(principal, SetId(0)).judge::<InodeState>(&request);
    }
    // The state machine's parts of a message, which random bytes would seldom reach inside one.
    _ = InodeState::check_op(sixfold_protocol::InodeId::ROOT, bytes, Sender::new(Role::Admin, ClientId(0)));
    _ = InodeState::check_state(&Metadata { state: bytes.to_vec().into(), ..Metadata::default() });
    _ = InodeState::decode_answer(bytes);
    if let Ok(reply) = decode::<Reply>(bytes) {
        assert_eq!(decode::<Reply>(&encode(&reply)).unwrap(), reply);
        _ = validate::reply::<InodeState>(SetId(0), &reply);
    }
}
