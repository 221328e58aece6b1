//! A busy home sends its requests about all inodes together, in **waves**.
//!
//! A packet costs both its ends more than a small log entry does, and each wave is answered in as few. So a home that
//! has long been sending more often than twice in a round trip keeps to that pace. To everybody else, a request that
//! waits for its wave is only slow to arrive.

use std::time::Duration;

use sixfold_protocol::Instant;
use sixfold_protocol::machine::Action;
use sixfold_protocol::message::Request;

use super::Sessions;
use crate::outgoing::Outgoing;

const WAVES_IN_A_ROUND_TRIP: u32 = 2;
/// However slow the peers are. Fewer waves than this allows would save next to nothing.
const GAP_MAX: Duration = Duration::from_millis(2);
/// So many may leave ahead of the pace, so that a home with little to do holds nothing back.
const BURST: u32 = 16;

#[derive(Default)]
pub(super) struct Waves {
    /// When the waves so far would have left at the pace.
    paced_until: Instant,
    next_at: Instant,
}

impl Waves {
    fn note_sent(&mut self, gap: Duration, now: Instant) {
        self.paced_until = (self.paced_until.max(now) + gap).min(now + BURST * gap);
        self.next_at = now + (self.paced_until - now).saturating_sub((BURST - 1) * gap);
    }
}

/// Pings and queries are timed, and take the wave along.
fn may_wait(outgoing: &Outgoing) -> bool {
    matches!(outgoing, Outgoing::Share(..) | Outgoing::Ready(Action::Send(_, Request::Inode(..))))
}

fn is_reply(outgoing: &Outgoing) -> bool {
    matches!(outgoing, Outgoing::Ready(Action::Reply(..)))
}

impl Sessions {
    /// Moves from the outbox what may leave now. Returns when the rest may, if there is any.
    pub(super) fn send_wave(&mut self, outgoing: &mut Vec<Outgoing>) -> Option<Instant> {
        let now = self.running.end;
        if let Some(host) = self.config.host
            && !self.outbox.iter().all(is_reply)
        {
            if now < self.waves.next_at && self.outbox.iter().all(|it| may_wait(it) || is_reply(it)) {
                outgoing.extend(self.outbox.extract_if(.., |it| is_reply(it)));
                return Some(self.waves.next_at);
            }
            let peers = host.set().servers().filter(|&peer| peer != host && self[peer].is_answering());
            let round_trip = peers.map(|peer| self[peer].latency.round_trip()).min().unwrap_or_default();
            self.waves.note_sent(GAP_MAX.min(round_trip / WAVES_IN_A_ROUND_TRIP), now);
        }
        outgoing.append(&mut self.outbox);
        None
    }
}
