//! Which server is a group's home.
//!
//! A group's id fixes an order of its set's servers. The first may put an **heir** ahead of itself, for as long as it has a queue
//! and a while longer. It tells a client at that one's first call about such a group, and from then on of each change.

use std::time::Duration;

use sixfold_protocol::message::Heirs;
use sixfold_protocol::{InodeId, Instant, SET_SIZE};

use super::Sessions;

impl Sessions {
    /// The slots of an inode's set, in the order in which they are its home.
    pub(crate) fn homes(&self, inode: InodeId) -> [usize; SET_SIZE] {
        let mut homes = inode.group().homes();
        let first = self.sessions.get(usize::from(inode.set().server(homes[0]).0));
        let heir = first.and_then(|first| first.heirs.get(&inode.group().index_in_set()));
        if let Some(rank) = heir.and_then(|&heir| homes.iter().position(|&slot| slot == usize::from(heir))) {
            homes[..=rank].rotate_right(1);
        }
        homes
    }

    /// Whether this client is inside the first server of an inode's order that takes calls.
    pub(crate) fn is_home_of(&self, inode: InodeId, now: Instant) -> bool {
        self.config.host.filter(|host| host.set() == inode.set()).is_some_and(|host| {
            let mut homes = self.homes(inode).into_iter().map(|slot| inode.set().server(slot));
            homes.find(|&home| self[home].is_answering() && !self.passes_over(home, now)) == Some(host)
        })
    }

    /// On a home, by slot, the queue of each peer's home that would take a group.
    pub(crate) fn queues_of_peers(&self, now: Instant) -> [Option<Duration>; SET_SIZE] {
        std::array::from_fn(|slot| {
            let peer = self.config.host.filter(|host| host.slot() != slot)?.set().server(slot);
            self[peer].home_queue.filter(|_| self[peer].is_answering() && !self.passes_over(peer, now))
        })
    }

    /// On a home, how late even its quickest peer's pongs are. Any call that came here would be about as late.
    pub(crate) fn delay_of_links(&self) -> Duration {
        let Some(host) = self.config.host else { return Duration::ZERO };
        let peers = host.set().servers().filter(|&peer| peer != host && self[peer].is_answering());
        peers.map(|peer| self[peer].latency.last_queue()).min().unwrap_or_default()
    }

    /// On a home, notes the heirs of its own groups. Returns how many groups are new among them.
    pub(crate) fn note_own_heirs(&mut self, heirs: &Heirs) -> usize {
        let Some(host) = self.config.host else { return 0 };
        let before = std::mem::replace(&mut self.get(host).heirs, heirs.clone());
        heirs.keys().filter(|group| !before.contains_key(group)).count()
    }
}
