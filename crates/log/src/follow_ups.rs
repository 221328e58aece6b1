//! Answers that wait at a home, so that they arrive behind leases on the inodes that they name.
//!
//! A lookup is nearly always followed by a `stat` of what it found. So the home itself makes a **follow-up** call on that
//! inode, which gives the client a lease if it can, and the client's `stat` then costs no request.

use std::collections::BTreeMap;
use std::time::Duration;

use sixfold_protocol::machine::LinkId;
use sixfold_protocol::message::Reply;
use sixfold_protocol::{ClientId, InodeId, Instant};

use crate::lessor::Asked;
use crate::session::Sessions;

/// The longest that an answer waits for the leases on the inodes that it names.
const FOLLOW_UP_MAX: Duration = Duration::from_millis(50);

#[derive(Default)]
pub(crate) struct FollowUps {
    /// The calls that have yet to be made.
    wanted: Vec<(Named, FollowUp)>,
    /// By their numbers, so the oldest is first.
    held: BTreeMap<u64, Held>,
    count: u64,
}

/// An inode that an answer names.
#[derive(Clone, Copy)]
pub(crate) struct Named {
    pub(crate) inode: InodeId,
    /// The caller is about to read the inode's data.
    pub(crate) with_data: bool,
}

/// For whom a follow-up call is made.
#[derive(Clone, Copy)]
pub(crate) struct FollowUp {
    /// The number of the answer that waits for the call.
    answer: u64,
    pub(crate) client: ClientId,
    pub(crate) asked: Asked,
}

struct Held {
    link: LinkId,
    reply: Reply,
    awaited: usize,
    until: Instant,
}

impl FollowUps {
    /// Holds `reply` back until a follow-up call has ended on each of `inodes`, of which there must be some.
    pub(crate) fn hold(
        &mut self,
        reply: Reply,
        inodes: &[Named],
        (client, asked): (ClientId, Asked),
        now: Instant,
    ) {
        self.count += 1;
        self.wanted
            .extend(inodes.iter().map(|&inode| (inode, FollowUp { answer: self.count, client, asked })));
        let held = Held { link: asked.link, reply, awaited: inodes.len(), until: now + FOLLOW_UP_MAX };
        self.held.insert(self.count, held);
    }

    /// Has the answer that waits for `follow_up` also wait for the `inodes` which that call has named.
    pub(crate) fn extend(&mut self, follow_up: FollowUp, inodes: &[Named]) {
        if let Some(held) = self.held.get_mut(&follow_up.answer) {
            held.awaited += inodes.len();
            self.wanted.extend(inodes.iter().map(|&inode| (inode, follow_up)));
        }
    }

    pub(crate) fn poll_wanted(&mut self) -> Option<(Named, FollowUp)> {
        self.wanted.pop()
    }

    pub(crate) fn note_ended(&mut self, sessions: &mut Sessions, follow_up: FollowUp) {
        let is_last = |_: &u64, held: &mut Held| {
            held.awaited -= 1;
            held.awaited == 0
        };
        for (_, held) in self.held.extract_if(follow_up.answer..=follow_up.answer, is_last) {
            sessions.reply(held.link, held.reply);
        }
    }

    /// Sends the answers that have waited long enough, since a named inode may be locked by a client that is dead.
    /// Returns when the next one is due.
    pub(crate) fn run(&mut self, sessions: &mut Sessions, now: Instant) -> Option<Instant> {
        while let Some(oldest) = self.held.first_entry().filter(|oldest| now >= oldest.get().until) {
            let Held { link, reply, .. } = oldest.remove();
            sessions.reply(link, reply);
        }
        self.held.values().next().map(|held| held.until)
    }
}
