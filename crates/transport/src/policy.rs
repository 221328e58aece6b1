//! All that the transport needs to be told about the cluster that it connects.

use sixfold_machine::Messages;

use crate::{Channel, Endpoint, Fault};

pub(crate) type ServerId<P> = <<P as Policy>::Messages as Messages>::ServerId;
pub(crate) type Request<P> = <<P as Policy>::Messages as Messages>::Request;
pub(crate) type Reply<P> = <<P as Policy>::Messages as Messages>::Reply;
pub(crate) type Event<P> = sixfold_machine::Event<<P as Policy>::Messages>;
pub(crate) type Action<P> = sixfold_machine::Action<<P as Policy>::Messages>;

/// One node's view of its cluster: the servers' addresses, who may connect, and how messages are encoded.
///
/// A value stands for one version of the cluster's membership. When a peer announces a newer version, the runtime
/// replaces its policy, checks every open connection against the new one, and announces it in turn.
///
/// A `peer` is the first host name in the certificate that the other end has proved to be its own.
pub trait Policy: Clone + Send + Sync + 'static {
    /// What the machines exchange.
    type Messages: Messages;
    /// What is remembered about one caller in order to check its requests.
    type Validator: Send;

    /// The most that the requests of one connection may [`cost`](Self::cost) until their replies are sent.
    const CREDIT_BYTES: usize;

    /// How this node proves who it is.
    fn endpoint(&self) -> &Endpoint;

    /// Where a server listens, if the cluster has that server.
    fn address(&self, server: ServerId<Self>) -> Option<&str>;

    /// Checks that `peer` is still a member, and that it is the server that we `called`, if we called one.
    fn authorize(&self, peer: &str, called: Option<ServerId<Self>>) -> Result<(), Fault>;

    /// The terms on which this node serves a new caller, if it serves that caller at all.
    fn admit(&self, peer: &str) -> Option<Terms<Self::Validator>>;

    /// Which server this node is, if it is one.
    fn own_id(&self) -> Option<ServerId<Self>>;

    /// Checks the requests of one connection that this server makes to itself.
    fn own_validator(&self) -> Self::Validator;

    /// About how many bytes a request would take in a frame.
    fn request_bytes(request: &Request<Self>) -> usize;

    /// About how many bytes a reply would take in a frame.
    fn reply_bytes(reply: &Reply<Self>) -> usize;

    /// The credit that a checked request spends, if it asks for a reply of a known size.
    fn cost(request: &Request<Self>) -> Option<Cost>;

    /// The [`Cost::serial`] of the request that a reply answers, if that may have had a cost.
    fn serial(reply: &Reply<Self>) -> Option<u64>;

    /// Whether a request that has a cost may go on a connection of its own, out of order and more than once.
    fn is_bulk(request: &Request<Self>) -> bool;

    /// Whether a request is good only in a session that an earlier one has opened, and may never reach the main machine.
    fn presumes_session(request: &Request<Self>) -> bool;

    /// Appends the contents of one frame to `buffer`.
    fn encode(&self, message: Outgoing<Self::Messages>, buffer: &mut Vec<u8>);

    /// Decodes a frame from a server that we called.
    fn decode_reply(
        &self,
        server: ServerId<Self>,
        frame: &[u8],
    ) -> Result<Incoming<Reply<Self>, Self>, Fault>;

    /// Decodes and checks a frame from a caller. An error ends the connection.
    fn decode_request(
        &self,
        validator: &mut Self::Validator,
        frame: &[u8],
    ) -> Result<Incoming<Request<Self>, Self>, Fault>;

    /// Checks a request as [`decode_request`](Self::decode_request) does. `None` means that it is to be ignored.
    fn check_request(
        &self,
        validator: &mut Self::Validator,
        request: Request<Self>,
    ) -> Result<Option<Request<Self>>, Fault>;

    /// Whether peers would listen to this node about the membership. If so, it announces every version to them.
    fn announces_membership(&self) -> bool;

    /// Whether this is a later version of the membership than `other`.
    fn supersedes(&self, other: &Self) -> bool;

    /// Called when a runtime adopts this version. Returns what to tell the machine.
    fn note_adopted(&self) -> <Self::Messages as Messages>::Configuration;

    /// Connects to a server, and blocks until it has proved to be that very server.
    fn call(&self, server: ServerId<Self>) -> Result<Channel, Fault>;
}

/// The terms on which a server serves one caller.
pub struct Terms<V> {
    /// Checks the caller's requests.
    pub validator: V,
    /// Callers with the same account share one limit on connections and one on buffered bytes.
    pub account: u64,
    /// Whether the caller is another server, whose messages must not queue behind those of clients.
    pub is_server: bool,
    /// The largest frame that the caller may send.
    pub frame_bytes_max: usize,
}

/// The credit that one request spends.
#[derive(Clone, Copy)]
pub struct Cost {
    /// Pairs the request with its one reply.
    pub serial: u64,
    /// About the most that the reply will take.
    pub bytes: usize,
}

/// What a frame turned out to hold.
pub enum Incoming<T, P> {
    /// A message for the machine.
    Message(T),
    /// A version of the membership, that is to be believed.
    Membership(P),
    /// Something to drop without ending the connection.
    Ignored,
}

/// What a frame is to hold.
pub enum Outgoing<M: Messages> {
    /// A message for a server.
    Request(M::Request),
    /// A message for a caller.
    Reply(M::Reply),
    /// The reason why a caller's connection is about to be closed.
    Refusal(String),
    /// This node's version of the membership.
    Membership,
}
