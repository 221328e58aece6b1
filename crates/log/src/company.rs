//! What a leader can tell, without asking, of whether other clients follow its inode's size.
//!
//! Grants and acknowledgements show the audience up to the last log entry. A client that has joined it since counts on its
//! reference only after a read, or under a lease, and has got either from this leader.

use sixfold_protocol::reference::{Audiences, Flags, NOTICE_QUORUM};
use sixfold_protocol::{ClientId, Instant, SET_SIZE};

/// The remote callers that the leader has answered.
#[derive(Clone, Copy, Default)]
pub(crate) struct Visits {
    last: (ClientId, Instant),
    /// When any client but that one was last answered.
    other_at: Instant,
    /// The servers' word covers every visit before this.
    covered_to: Instant,
}

#[derive(Clone, Copy, Default)]
pub(crate) struct Company {
    pub(crate) visits: Visits,
    /// By slot, the [digest](Audiences::of_sizes) that the server has last sent.
    pub(crate) audiences: [Option<u64>; SET_SIZE],
}

impl Visits {
    pub(crate) fn note(&mut self, client: ClientId, now: Instant) {
        if self.last.0 != client {
            self.other_at = self.last.1;
        }
        self.last = (client, now);
    }

    pub(crate) fn cover(&mut self, now: Instant) {
        self.covered_to = now;
    }
}

impl Company {
    pub(crate) fn of(&self, client: ClientId) -> Option<u64> {
        let Visits { last: (last, last_at), other_at, covered_to } = self.visits;
        let visited_at = if last == client { other_at } else { last_at };
        let own = Audiences::of([(client, Flags::SIZE)]).of_sizes();
        let clear = self.audiences.iter().flatten().filter(|it| [0, own].contains(it)).count();
        (clear < NOTICE_QUORUM || visited_at >= covered_to).then_some(visited_at.max(covered_to).0)
    }
}
