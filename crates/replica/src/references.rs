//! The [references](sixfold_protocol::reference) that a server's sessions hold.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};

use sixfold_protocol::machine::LinkId;
use sixfold_protocol::reference::{Audiences, Change, Flags};
use sixfold_protocol::{ClientId, InodeId, Version};

/// The audiences of an inode with this many holders are not worked out again for each log entry.
const REMEMBERED_FROM: usize = 4;

/// Hash tables would keep their largest sizes after the references had gone.
#[derive(Default)]
pub(crate) struct References {
    by_inode: BTreeMap<(InodeId, LinkId), Flags>,
    by_session: BTreeMap<LinkId, (ClientId, BTreeSet<InodeId>)>,
    audiences: RefCell<BTreeMap<InodeId, Audiences>>,
    /// What each inode's last leader had yet to tell of, when it released the lock at this version.
    unnoticed: BTreeMap<InodeId, (Version, Change)>,
}

impl References {
    /// Replaces the flags of a session's reference. With none, the reference ends.
    pub(crate) fn set(&mut self, (link, client): (LinkId, ClientId), inode: InodeId, flags: Flags) {
        let (_, inodes) = self.by_session.entry(link).or_insert((client, BTreeSet::new()));
        self.audiences.get_mut().remove(&inode);
        if !flags.is_empty() {
            inodes.insert(inode);
            self.by_inode.insert((inode, link), flags);
        } else if inodes.remove(&inode) {
            self.by_inode.remove(&(inode, link));
            if self.holders(inode, Flags::all()).next().is_none() {
                self.unnoticed.remove(&inode);
            }
        }
    }

    /// Takes all other flags from a session's reference.
    pub(crate) fn keep_only(&mut self, link: LinkId, inode: InodeId, flags: Flags) {
        if let Some(&(client, _)) = self.by_session.get(&link) {
            self.set((link, client), inode, self.flags(link, inode) & flags);
        }
    }

    /// The same for each of the session's references.
    pub(crate) fn keep_only_of_all(&mut self, link: LinkId, flags: Flags) {
        let inodes = self.by_session.get(&link).map(|(_, inodes)| Vec::from_iter(inodes.iter().copied()));
        for inode in inodes.unwrap_or_default() {
            self.keep_only(link, inode, flags);
        }
        if flags.is_empty() {
            self.by_session.remove(&link);
        }
    }

    pub(crate) fn flags(&self, link: LinkId, inode: InodeId) -> Flags {
        self.by_inode.get(&(inode, link)).copied().unwrap_or_default()
    }

    /// The sessions whose references to an inode have any of these flags.
    pub(crate) fn holders(&self, inode: InodeId, any: Flags) -> impl Iterator<Item = LinkId> {
        self.of(inode, any).map(|(link, _)| link)
    }

    pub(crate) fn of(&self, inode: InodeId, any: Flags) -> impl Iterator<Item = (LinkId, Flags)> {
        let all = self.by_inode.range((inode, LinkId(0))..=(inode, LinkId(u64::MAX)));
        all.map(|(&(_, link), &flags)| (link, flags)).filter(move |(_, flags)| flags.intersects(any))
    }

    /// Gives nothing if no log entry could concern anybody.
    pub(crate) fn audiences(&self, inode: InodeId) -> Option<Audiences> {
        if let Some(known) = self.audiences.borrow().get(&inode) {
            return Some(*known);
        }
        let holders =
            self.of(inode, Flags::OF_ENTRIES).map(|(link, flags)| (self.by_session[&link].0, flags));
        let mut holders = Vec::from_iter(holders);
        holders.sort_unstable_by_key(|(client, _)| *client);
        let (count, audiences) = (holders.len(), Audiences::of(holders));
        if count >= REMEMBERED_FROM {
            self.audiences.borrow_mut().insert(inode, audiences);
        }
        (count > 0).then_some(audiences)
    }

    pub(crate) fn note_unnoticed(&mut self, inode: InodeId, version: Version, change: Change) {
        if self.holders(inode, Flags::all()).next().is_some() {
            self.unnoticed.insert(inode, (version, change));
        }
    }

    pub(crate) fn unnoticed(&self, inode: InodeId, at: Version) -> Option<Change> {
        self.unnoticed.get(&inode).filter(|(version, _)| *version == at).map(|(_, change)| *change)
    }

    pub(crate) fn count(&self) -> usize {
        self.by_inode.len()
    }

    pub(crate) fn count_for(&self, link: LinkId) -> usize {
        self.by_session.get(&link).map_or(0, |(_, inodes)| inodes.len())
    }
}
