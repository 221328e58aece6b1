//! The reference's own rules of permission. They share nothing with the client's.

use sixfold_fs::{Error, Rename};

use super::Reference;
use crate::call::{Call, Place, Tag, User};

const SEARCH: u16 = 1;
const WRITE: u16 = 2;
const STICKY: u16 = 0o1000;

impl Reference {
    /// Every reason to refuse `call` to `user` that would not apply to root. An inode's tag is its owner.
    pub(super) fn denials(&self, user: User, call: &Call) -> Vec<Error> {
        let lacks = |tag: Tag, rights: u16| {
            self.inodes.get(&tag).is_some_and(|inode| {
                let shift = if user.uid == tag { 6 } else { 3 * u16::from(user.gid == inode.group) };
                inode.mode() >> shift & rights != rights
            })
        };
        let search = |at: &Place| lacks(at.dir.tag, SEARCH).then_some(Error::Denied);
        let change = |at: &Place| lacks(at.dir.tag, WRITE | SEARCH).then_some(Error::Denied);
        let take = |at: &Place| {
            let is_sticky = self.inodes.get(&at.dir.tag).is_some_and(|dir| dir.mode() & STICKY != 0);
            let is_strangers = self.find(at).is_some_and(|owner| ![owner, at.dir.tag].contains(&user.uid));
            (is_sticky && is_strangers).then_some(Error::NotPermitted)
        };
        let carry = |from: &Place, to: &Place| {
            let moved = self.find(from).filter(|tag| self.inodes[tag].directory && from.dir != to.dir);
            moved.filter(|&tag| lacks(tag, WRITE)).map(|_| Error::Denied)
        };
        let reasons = match call {
            Call::SetMode(it, _) => vec![(it.tag != user.uid).then_some(Error::NotPermitted)],
            Call::Lookup(at) => vec![search(at)],
            Call::Create(at, ..) | Call::Link(_, at) => vec![change(at)],
            Call::Unlink(at) | Call::Rmdir(at) => vec![change(at), take(at)],
            Call::Rename(from, to, _) if self.find(from) == self.find(to) => vec![search(from), search(to)],
            Call::Rename(from, to, how) => {
                let carried_back = carry(to, from).filter(|_| *how == Rename::Exchange);
                vec![change(from), change(to), take(from), take(to), carry(from, to), carried_back]
            }
            _ => Vec::new(),
        };
        reasons.into_iter().flatten().collect()
    }

    /// Whether the mode of its directory keeps a user from taking a name away.
    pub(in crate::check) fn guards(&self, at: Place, user: User) -> bool {
        !self.denials(user, &Call::Unlink(at)).is_empty()
    }
}
