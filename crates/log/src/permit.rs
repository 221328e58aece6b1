//! A time limit on the start of a write, for a caller whose right to write can run out while the call waits.
//!
//! A write takes effect when its leader runs it, or never: from then on no read can miss it. So only its start needs a limit,
//! however late its log entry arrives. The limit is checked before every try, here and for a home.

use std::sync::Arc;

use futures::channel::mpsc;
use parking_lot::Mutex;
use sixfold_protocol::Instant;
use sixfold_protocol::timing::FORWARD_OVER_AFTER;

/// While its permit has lapsed, a call waits in its queue. Clones share the limit.
#[derive(Clone)]
pub struct Permit(Arc<Mutex<Terms>>);

struct Terms {
    /// Absent once the permit has been withdrawn.
    until: Option<Instant>,
    /// No try that has been allowed so far can start after this.
    tries_end: Instant,
    lapses: mpsc::Sender<()>,
}

impl Permit {
    /// A permit to start before `until`, and a channel that says when a call waits for a later limit.
    pub fn new(until: Instant) -> (Self, mpsc::Receiver<()>) {
        let (lapses, lapsed) = mpsc::channel(0);
        (Self(Arc::new(Mutex::new(Terms { until: Some(until), tries_end: Instant(0), lapses }))), lapsed)
    }

    /// Whether a try that is made `now` can start only before `until`, even if it is forwarded.
    pub fn is_in_time(now: Instant, until: Instant) -> bool {
        now + FORWARD_OVER_AFTER < until
    }

    /// Sets a new limit.
    pub fn renew(&self, until: Instant) {
        self.0.lock().until = Some(until);
    }

    /// Allows no further try until it is renewed. Returns the time after which no earlier try can start either.
    pub fn suspend(&self) -> Instant {
        let terms = &mut *self.0.lock();
        terms.until = terms.until.and(Some(Instant(0)));
        terms.tries_end
    }

    /// Has the call fail, unless a try that is under way succeeds.
    pub fn withdraw(&self) {
        self.0.lock().until = None;
    }

    pub(crate) fn is_withdrawn(&self) -> bool {
        self.0.lock().until.is_none()
    }

    /// Whether the call may be tried now. If not, its caller is told.
    pub(crate) fn allows_try(&self, now: Instant) -> bool {
        let terms = &mut *self.0.lock();
        let is_allowed = terms.until.is_some_and(|until| Self::is_in_time(now, until));
        if is_allowed {
            terms.tries_end = now + FORWARD_OVER_AFTER;
        } else {
            _ = terms.lapses.try_send(());
        }
        is_allowed
    }
}
