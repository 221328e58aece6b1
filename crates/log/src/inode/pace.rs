//! Slow start for forwarded requests, after a home has been lost.
//!
//! A home may have fallen silent only because too many calls came at once. If every client then sent them all to
//! the next, two servers would be silent, which is an outage. So the calls go in windows, each with a ping behind it.
//! The next window leaves when the home has been heard, and is larger only if the ping was quick.

use sixfold_protocol::timing::QUICK_PING;
use sixfold_protocol::{Instant, ServerId};

use crate::engine::Context;

/// One would cost a ping for each call. Four from each of a hundred clients can still silence a slow server.
const WINDOW_MIN: usize = 2;

#[derive(Default)]
pub(super) enum Pace {
    /// No home has been lost since all waiting calls last went out together.
    #[default]
    Free,
    /// A home has been lost, and nothing has been sent since.
    Wary,
    /// Calls are waiting behind this window.
    Behind { window: usize, home: ServerId, sent_at: Instant },
}

impl Pace {
    /// How many of the `waiting` calls may go to `server` now.
    pub(super) fn admit(&mut self, cx: &Context, server: ServerId, waiting: usize) -> usize {
        let session = &cx.sessions[server];
        let window = match *self {
            Self::Free => waiting,
            Self::Behind { window, home, sent_at } if home == server => {
                if !session.has_spoken_since(sent_at) {
                    return 0;
                }
                if session.latency().round_trip() < QUICK_PING { 2 * window } else { WINDOW_MIN }
            }
            _ => WINDOW_MIN,
        };
        *self = match window < waiting {
            true => Self::Behind { window, home: server, sent_at: cx.now },
            false => Self::Free,
        };
        window.min(waiting)
    }
}
