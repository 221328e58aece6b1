//! Which process is server N, if several have its credential: the one at its address in the volume's
//! description.
//!
//! A backup has the same volume file and credential as the server that it was taken from. If such a copy
//! greeted the live peers, they would repair it and remember its history, and then take the live server for
//! an old one. But nodes only ever call a server at its address. So a server says nothing to any other until
//! one of them has called it.
//!
//! Until then it only **knocks**: it completes handshakes, and hangs up. Six servers that start together thus
//! call each other. A call to itself would prove nothing, since a restored machine may resolve the live one's
//! name to itself.

use std::sync::{Condvar, Mutex, MutexGuard};
use std::time::{Duration, Instant};

use sixfold_transport::Fault;

/// How long a knock waits for a call, so that its connection can be used after all.
const KNOCK_LASTS: Duration = Duration::from_secs(1);
/// Longer than a peer takes to give up a call to a machine that was off, and to make the next.
const WARN_EVERY: Duration = Duration::from_secs(10);

const NOT_CALLED: &str = "no other server has called this one at its address in the volume file";

/// One process's claim to be a server.
#[derive(Debug, Default)]
pub(crate) struct Claim {
    state: Mutex<State>,
    called: Condvar,
}

#[derive(Debug, Default)]
struct State {
    is_called: bool,
    warn_at: Option<Instant>,
}

impl Claim {
    pub(crate) fn note_called(&self) {
        self.lock().is_called = true;
        self.called.notify_all();
    }

    /// After a knock, waits a moment for the claim to be confirmed.
    pub(crate) fn await_call(&self) -> Result<(), Fault> {
        let waited = self.called.wait_timeout_while(self.lock(), KNOCK_LASTS, |state| !state.is_called);
        let (mut state, now) = (waited.expect("no holder panics").0, Instant::now());
        if state.is_called {
            return Ok(());
        }
        if now >= *state.warn_at.get_or_insert(now + WARN_EVERY) {
            state.warn_at = None;
            tracing::warn!(
                "{NOT_CALLED}, so it takes no part. Check that address and the firewall. If this is a copy of \
                 the server, stop it, and use `sixfold backup open`"
            );
        }
        Err(Fault::Refused(NOT_CALLED.into()))
    }

    fn lock(&self) -> MutexGuard<'_, State> {
        self.state.lock().expect("no holder panics")
    }
}
