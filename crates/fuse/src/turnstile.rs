//! Decides until when the kernel may serve reads without asking.
//!
//! `sendfile`, `splice`, `copy_file_range` and asynchronous reads stop at the kernel's own size, and send no request. While
//! the **turnstile** is shut, every read first waits until the mount [lets it pass](crate::notices). The turnstile is open only up to a
//! time that the mount keeps moving on, and the [fd keeper](crate::fd_keeper) shuts it then. So a cut, a pause, a lack of
//! processor time and a death are one case. A turnstile that shuts without need costs reads a little time, and nothing else.

use std::sync::Arc;

use parking_lot::Mutex;
use sixfold_fs::Client;
use sixfold_protocol::Instant;
use sixfold_protocol::timing::{SILENT_HOLDER_MAX, THREAD_POLL, TURNSTILE_SHUTS_AHEAD};

use crate::kernel::Kernel;
use crate::mount::Mount;

pub(crate) struct Turnstile {
    kernel: Arc<dyn Kernel>,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    sure_until: Instant,
    shutters: usize,
}

/// While this lives, the turnstile stays shut.
pub(crate) struct Shutter(Arc<Turnstile>);

impl State {
    fn open_until(&self) -> Instant {
        if self.shutters > 0 {
            Instant(0)
        } else {
            Instant(0) + (self.sure_until - (Instant(0) + TURNSTILE_SHUTS_AHEAD))
        }
    }
}

impl Turnstile {
    pub(crate) fn new(client: &Client, kernel: Arc<dyn Kernel>) -> Arc<Self> {
        let turnstile = Arc::new(Self { kernel, state: Mutex::default() });
        let own = Arc::downgrade(&turnstile);
        client.watch_sureness(Box::new(move |sure_until, now| {
            if let Some(turnstile) = own.upgrade() {
                turnstile.change(|state| state.sure_until = sure_until);
                // A mount that runs drops only the pages that it must.
                turnstile.kernel.keep_shared_pages_until(sure_until.max(now) + SILENT_HOLDER_MAX);
            }
        }));
        turnstile
    }

    pub(crate) fn shut(self: &Arc<Self>) -> Shutter {
        self.change(|state| state.shutters += 1);
        Shutter(self.clone())
    }

    pub(crate) fn may_be_open(&self, now: Instant) -> bool {
        now < self.state.lock().open_until()
    }

    fn change(&self, change: impl FnOnce(&mut State)) {
        let state = &mut *self.state.lock();
        let before = state.open_until();
        change(state);
        if state.open_until() != before {
            self.kernel.shut_turnstile_at(state.open_until());
        }
    }
}

impl Mount {
    pub(crate) async fn await_turnstile(self: Arc<Self>) {
        while !self.kernel.has_turnstile() {
            self.client.sleep(THREAD_POLL).await;
        }
    }
}

impl Drop for Shutter {
    fn drop(&mut self) {
        self.0.change(|state| state.shutters -= 1);
    }
}
