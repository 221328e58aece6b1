//! Moving a crowd of forwarded requests to the next executor without swamping that one too.
//!
//! An executor may have fallen silent only because too many calls came at once. If every client then sent them all
//! to the next, two servers would be silent, and that is an outage. So they go in **portions**, each with a ping
//! behind it. The next leaves when the executor has been heard, and is larger only if it has been quick.

use std::time::Duration;

use sixfold_protocol::{Instant, ServerId};

use super::Context;

/// One would cost a ping for each call. Four from each of a hundred clients can still silence a slow server.
const PORTION_MIN: usize = 2;
/// A server that answers a ping in this time can take more.
const QUICK: Duration = Duration::from_millis(100);

#[derive(Default)]
pub(super) enum Pace {
    /// No executor has been lost since all waiting calls last went out together.
    #[default]
    Free,
    /// One has been lost, and nothing has been sent since.
    Wary,
    /// Calls are waiting behind this portion.
    Behind { portion: usize, executor: ServerId, sent_at: Instant },
}

impl Pace {
    /// How many of the `waiting` calls may go to an executor now.
    pub(super) fn admit(&mut self, cx: &Context, server: ServerId, waiting: usize) -> usize {
        let session = &cx.sessions[server];
        let portion = match *self {
            Self::Free => waiting,
            Self::Behind { portion, executor, sent_at } if executor == server => {
                if !session.has_spoken_since(sent_at) {
                    return 0;
                }
                if session.latency().round_trip() < QUICK { 2 * portion } else { PORTION_MIN }
            }
            _ => PORTION_MIN,
        };
        *self = match portion < waiting {
            true => Self::Behind { portion, executor: server, sent_at: cx.now },
            false => Self::Free,
        };
        portion.min(waiting)
    }
}
