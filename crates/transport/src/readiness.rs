//! What epoll has said about some sockets.

use mio::Token;
use mio::event::Event;
use sixfold_machine::hash::HashMap;

/// The sockets, timers and wakers that epoll has reported.
pub(crate) type Ready = HashMap<Token, Readiness>;

/// All that has been reported about one socket.
#[derive(Clone, Copy, Default)]
pub(crate) struct Readiness {
    pub(crate) is_readable: bool,
    pub(crate) is_writable: bool,
    /// The peer has closed its end, or the connection has failed.
    pub(crate) is_ending: bool,
}

pub(crate) fn note(ready: &mut Ready, event: &Event) {
    let readiness = ready.entry(event.token()).or_default();
    readiness.is_readable |= event.is_readable();
    readiness.is_writable |= event.is_writable();
    readiness.is_ending |= event.is_read_closed() || event.is_error();
}
