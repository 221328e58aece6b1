//! Moving a crowd of relays to the next combiner without swamping that one too.
//!
//! A combiner may have fallen silent only because too many calls came at once. If every client then sent them all
//! to the next, two servers would be silent, and that is an outage. So they go in **portions**, each with a ping
//! behind it. The next leaves when the combiner has been heard, and is larger only if it has been quick.

use std::time::Duration;

use sixfold_proto::{Instant, ServerId};

use super::Context;

/// One would cost a ping for each call. Four from each of a hundred clients can still silence a slow server.
const PORTION_MIN: usize = 2;
/// A server that answers a ping in this time can take more.
const QUICK: Duration = Duration::from_millis(100);

#[derive(Default)]
pub(super) enum Pace {
    /// No combiner has been lost since all waiting calls last went out together.
    #[default]
    Free,
    /// One has been lost, and nothing has been sent since.
    Wary,
    /// Calls are waiting behind this portion.
    Behind { portion: usize, combiner: ServerId, sent_at: Instant },
}

impl Pace {
    /// How many of the `waiting` calls may go to a combiner now.
    pub(super) fn admit(&mut self, cx: &Context, server: ServerId, waiting: usize) -> usize {
        let session = &cx.sessions[server];
        let portion = match *self {
            Self::Free => waiting,
            Self::Behind { portion, combiner, sent_at } if combiner == server => {
                if !session.has_spoken_since(sent_at) {
                    return 0;
                }
                if session.round_trip() < QUICK { 2 * portion } else { PORTION_MIN }
            }
            _ => PORTION_MIN,
        };
        *self = match portion < waiting {
            true => Self::Behind { portion, combiner: server, sent_at: cx.now },
            false => Self::Free,
        };
        portion.min(waiting)
    }
}
