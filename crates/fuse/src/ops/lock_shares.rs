//! Shares the holders of file locks that a mount can have among its users, so that no user can take them all.

use sixfold_fs::inode::FileLockOwner;
use sixfold_protocol::InodeId;
use sixfold_protocol::hash::HashMap;
use sixfold_protocol::message::HeldAdvisoryLocks;

use crate::lost_locks::LockedFile;

/// The other half of a client's list is kept for unlocks.
const HOLDERS_MAX: usize = HeldAdvisoryLocks::MAX / 2;

/// An owner of locks on one file.
pub(super) type Holder = (InodeId, FileLockOwner);

/// Those that hold a lock, or are asking for one.
#[derive(Default)]
pub(super) struct LockShares {
    holders: HashMap<Holder, LockedFile>,
    counts: HashMap<u32, usize>,
}

impl LockShares {
    /// Anybody but root must leave as much room free as it uses itself.
    pub(super) fn has_room_for(&self, holder: Holder, user: u32) -> bool {
        let free = HOLDERS_MAX.saturating_sub(self.holders.len());
        user == 0
            || self.holders.contains_key(&holder)
            || self.counts.get(&user).is_none_or(|&used| used < free)
    }

    pub(super) fn get(&self, holder: Holder) -> Option<LockedFile> {
        self.holders.get(&holder).copied()
    }

    pub(super) fn add(&mut self, holder: Holder, file: LockedFile) {
        self.holders.entry(holder).or_insert_with(|| {
            *self.counts.entry(file.user).or_default() += 1;
            file
        });
    }

    pub(super) fn remove(&mut self, holder: Holder) {
        let Some(LockedFile { user, .. }) = self.holders.remove(&holder) else { return };
        if let Some(count @ 2..) = self.counts.remove(&user) {
            self.counts.insert(user, count - 1);
        }
    }
}

#[cfg(test)]
mod tests {
    use sixfold_protocol::ClientId;

    use super::*;

    fn holder(user: u32, token: u64) -> Holder {
        (InodeId(user.into()), FileLockOwner { client: ClientId(1), token, flock: true })
    }

    fn take_all(shares: &mut LockShares, user: u32) -> usize {
        let file = LockedFile {
            inode: InodeId::ROOT,
            node: fuser::INodeNo::ROOT,
            user,
            taker: 0,
            is_flock: true,
            opening: Default::default(),
        };
        let take =
            |&holder: &Holder| shares.has_room_for(holder, user).then(|| shares.add(holder, file)).is_some();
        (0..HOLDERS_MAX as u64).map(|token| holder(user, token)).take_while(take).count()
    }

    #[test]
    fn a_greedy_user_leaves_room_for_the_next() {
        let mut shares = LockShares::default();
        assert_eq!([1, 2, 3].map(|user| take_all(&mut shares, user)), [32_768, 16_384, 8192]);
        assert!(shares.has_room_for(holder(1, 0), 1));
        (0..HOLDERS_MAX as u64).for_each(|token| shares.remove(holder(1, token)));
        assert_eq!(take_all(&mut shares, 1), 20_480);
    }
}
