//! Passing relays on to the client that holds a hot inode's lock, and its answers back.
//!
//! The first relay makes the lock's holder the inode's **host**, or its own sender if nobody holds the
//! lock. A host keeps its post while relays keep coming, even if it has to lend the lock to another.

use std::collections::BTreeMap;
use std::time::Duration;

use sixfold_proto::machine::LinkId;
use sixfold_proto::message::{InodeReply, Relay, Relayed};
use sixfold_proto::{InodeId, Instant};

use crate::core::Core;

const POST_LAPSES_AFTER: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(crate) struct Forwards {
    /// Each with the time of its last relay.
    hosts: BTreeMap<InodeId, (LinkId, Instant)>,
    /// By the serial that the host was given.
    awaited: BTreeMap<u64, Awaited>,
    count: u32,
}

struct Awaited {
    inode: InodeId,
    host: LinkId,
    guest: LinkId,
    serial: u64,
}

impl Core {
    pub(crate) fn handle_forward(&mut self, guest: LinkId, inode: InodeId, mut relay: Box<Relay>) {
        let posted = self.forwards.hosts.get(&inode).map(|(host, _)| *host);
        let holder = self.locks.get(&inode).and_then(|lock| lock.writing_client());
        let is_alive = |link: &LinkId| self.sessions.is_alive(*link, self.now);
        let host = posted.into_iter().chain(holder).find(is_alive).unwrap_or(guest);
        self.forwards.hosts.insert(inode, (host, self.now));

        self.forwards.count = self.forwards.count.wrapping_add(1);
        let ours = u64::from(self.boot.0) << 32 | u64::from(self.forwards.count);
        let serial = std::mem::replace(&mut relay.serial, ours);
        relay.start_by = self.sessions.their_time(host, relay.start_by);
        self.forwards.awaited.insert(ours, Awaited { inode, host, guest, serial });
        self.reply_about(host, inode, InodeReply::Forwarded(relay));
    }

    pub(crate) fn handle_answer(&mut self, link: LinkId, ours: u64, relayed: Relayed) {
        if self.forwards.awaited.get(&ours).is_some_and(|awaited| awaited.host == link)
            && let Some(Awaited { inode, guest, serial, .. }) = self.forwards.awaited.remove(&ours)
        {
            self.reply_about(guest, inode, InodeReply::Relayed(serial, relayed));
        }
    }

    /// Hands back the relays of hosts that have gone.
    pub(crate) fn tick_forwards(&mut self) {
        let (sessions, now) = (&self.sessions, self.now);
        self.forwards.hosts.retain(|_, (_, at)| now - *at < POST_LAPSES_AFTER);
        let lost = self.forwards.awaited.extract_if(.., |_, awaited| !sessions.is_alive(awaited.host, now));
        for (_, Awaited { inode, guest, serial, .. }) in lost.collect::<Vec<_>>() {
            self.reply_about(guest, inode, InodeReply::Relayed(serial, Relayed::Declined));
        }
    }
}
