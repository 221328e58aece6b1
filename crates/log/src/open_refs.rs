//! Which inodes this client has open.
//!
//! An open costs no round trip. The servers hear of it with the next ping, and they wait for every client's
//! pings before they delete an inode that has lost its last name.

use std::collections::{BTreeMap, BTreeSet};

use sixfold_protocol::message::Request;
use sixfold_protocol::validate::OPEN_REFS_MAX;
use sixfold_protocol::{InodeId, ServerId, SetId};

use crate::session::Sessions;

#[derive(Default)]
pub(crate) struct OpenRefs {
    opens: BTreeMap<InodeId, usize>,
    told: BTreeSet<InodeId>,
}

impl OpenRefs {
    pub(crate) fn open(&mut self, inode: InodeId) {
        *self.opens.entry(inode).or_default() += 1;
    }

    /// Returns whether the servers have yet to hear that the inode is not open any more.
    pub(crate) fn close(&mut self, inode: InodeId) -> bool {
        self.opens.entry(inode).and_modify(|count| *count -= 1);
        if self.opens.get(&inode) == Some(&0) {
            self.opens.remove(&inode);
        }
        !self.is_open(inode) && self.told.contains(&inode)
    }

    pub(crate) fn is_open(&self, inode: InodeId) -> bool {
        self.opens.contains_key(&inode)
    }

    pub(crate) fn tell_changes(&mut self, sessions: &mut Sessions) {
        let open: BTreeSet<InodeId> = self.opens.keys().copied().collect();
        let mut changes: BTreeMap<SetId, (Vec<InodeId>, Vec<InodeId>)> = BTreeMap::new();
        for &inode in open.symmetric_difference(&self.told) {
            let (add, remove) = changes.entry(inode.set()).or_default();
            if open.contains(&inode) { add } else { remove }.push(inode);
        }
        for server in sessions.servers() {
            if let Some((add, remove)) = changes.get(&server.set()) {
                tell(sessions, server, add, remove);
            }
        }
        self.told = open;
    }

    pub(crate) fn tell_new_session(&self, sessions: &mut Sessions, server: ServerId) {
        let add: Vec<InodeId> =
            self.told.iter().copied().filter(|inode| inode.set() == server.set()).collect();
        tell(sessions, server, &add, &[]);
    }
}

/// Sends as many messages as the lists need.
fn tell(sessions: &mut Sessions, server: ServerId, add: &[InodeId], remove: &[InodeId]) {
    let (mut adds, mut removes) = (add.chunks(OPEN_REFS_MAX), remove.chunks(OPEN_REFS_MAX));
    for _ in 0..adds.len().max(removes.len()) {
        let [add, remove] =
            [&mut adds, &mut removes].map(|chunks| chunks.next().unwrap_or_default().to_vec());
        sessions.send(server, Request::OpenRef { add, remove });
    }
}
