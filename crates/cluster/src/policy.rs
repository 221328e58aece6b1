//! What the transport is told about a volume: who may connect, what a frame holds, and which requests get through.

use serde::{Deserialize, Serialize};
use sixfold_fs::InodeState;
use sixfold_protocol::ServerId;
use sixfold_protocol::access::{Principal, Role};
use sixfold_protocol::machine::Sixfold;
use sixfold_protocol::message::{Reply, Request};
use sixfold_protocol::validate::{Validator, Verdict};
use sixfold_protocol::wire::{self, MESSAGE_BYTES_MAX, Malformed, READ_ONLY_BYTES_MAX};
use sixfold_transport::{Caller, Endpoint, FRAME_BYTES_MAX, Fault, Incoming, Outgoing, Policy};

use crate::credential::principal_named;
use crate::{Access, Volume};

const _: () = assert!(MESSAGE_BYTES_MAX == FRAME_BYTES_MAX);

/// What one frame holds.
#[derive(Serialize, Deserialize)]
pub(crate) enum Packet<M> {
    /// A message for the machine at the other end.
    Message(M),
    /// The newest description of the volume that the sender has.
    Volume(Volume),
}

impl Packet<Reply> {
    pub(crate) fn from_server(frame: &[u8]) -> Result<Self, Fault> {
        wire::decode(frame).map_err(malformed)
    }
}

fn malformed(error: Malformed) -> Fault {
    Fault::Malformed(error.to_string())
}

/// Only administrators and servers are believed about the volume. Anybody else could redirect or revoke a server.
fn may_describe_volume(principal: Principal) -> bool {
    principal.role >= Role::Admin
}

impl Policy for Access {
    type Messages = Sixfold;
    type Validator = (Principal, Validator);

    fn endpoint(&self) -> &Endpoint {
        self.credential().endpoint()
    }

    fn address(&self, server: ServerId) -> Option<&str> {
        self.volume().address(server)
    }

    fn authorize(&self, peer: &str, called: Option<ServerId>) -> Result<(), Fault> {
        let Principal { role, credential, .. } = principal_named(peer).ok_or(Fault::UnknownProtocol)?;
        if called.is_some_and(|server| role != Role::Server(server)) {
            return Err(Fault::Refused(format!("it is {role}; check the addresses in the volume file")));
        }
        if self.volume().has_revoked(credential) {
            return Err(Fault::Refused(format!("the {role} credential {credential} is revoked")));
        }
        Ok(())
    }

    fn admit(&self, peer: &str) -> Option<Caller<Self::Validator>> {
        let (peer, Role::Server(own)) = (principal_named(peer)?, self.principal().role) else { return None };
        Some(Caller {
            validator: (peer, Validator::new(peer, own.set())),
            account: peer.credential.0,
            is_server: matches!(peer.role, Role::Server(_)),
            frame_bytes_max: if peer.role == Role::ReadOnly {
                READ_ONLY_BYTES_MAX
            } else {
                MESSAGE_BYTES_MAX
            },
        })
    }

    fn encode(&self, message: Outgoing<Sixfold>, buffer: &mut Vec<u8>) {
        match message {
            Outgoing::Request(request) => wire::encode_into(&Packet::Message(request), buffer),
            Outgoing::Reply(reply) => wire::encode_into(&Packet::Message(reply), buffer),
            Outgoing::Refusal(reason) => self.encode(Outgoing::Reply(Reply::Rejected(reason)), buffer),
            Outgoing::Membership => wire::encode_into(&Packet::<()>::Volume(self.volume().clone()), buffer),
        }
    }

    /// The peer has proved to be the server that we called, so it is believed about the volume.
    fn decode_reply(&self, frame: &[u8]) -> Result<Incoming<Reply, Self>, Fault> {
        Ok(match Packet::from_server(frame)? {
            Packet::Volume(volume) => Incoming::Membership(self.with_volume(volume)),
            Packet::Message(reply) => Incoming::Message(reply),
        })
    }

    fn decode_request(
        &self,
        (peer, validator): &mut Self::Validator,
        frame: &[u8],
    ) -> Result<Incoming<Request, Self>, Fault> {
        match wire::decode_bounded(frame).map_err(malformed)? {
            Packet::Volume(volume) if may_describe_volume(*peer) => {
                Ok(Incoming::Membership(self.with_volume(volume)))
            }
            Packet::Volume(_) => Ok(Incoming::Ignored),
            Packet::Message(request) => match validator.judge::<InodeState>(&request) {
                Verdict::Allow => Ok(Incoming::Message(request)),
                Verdict::Ignore => Ok(Incoming::Ignored),
                Verdict::Refuse(invalid) => Err(Fault::Refused(invalid.to_string())),
            },
        }
    }

    fn announces_membership(&self) -> bool {
        may_describe_volume(self.principal())
    }

    fn supersedes(&self, other: &Self) -> bool {
        self.volume().supersedes(other.volume())
    }

    fn note_adopted(&self) -> usize {
        tracing::info!(
            version = self.volume().version(),
            sets = self.volume().sets(),
            "the volume has changed"
        );
        self.volume().open_sets()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_frame_that_holds_no_packet_is_malformed() {
        assert!(matches!(Packet::from_server(&[9]), Err(Fault::Malformed(_))));
    }
}
