//! Takes root's privileges away, on a mount that is asked to.
//!
//! The kernel still lets root pass its own checks. So this rests on the leaders' checks, and adds what only the kernel judges.

use std::sync::Arc;

use fuser::Errno;
use sixfold_fs::identity::{Identity, Privileges};
use sixfold_fs::inode::Kind;
use sixfold_fs::{Client, NewInode};

use crate::caller::Requester;
use crate::failure::Result;
use crate::mount::Mount;

const NOBODY: u32 = 65534;

fn squashed(id: u32) -> u32 {
    if id == 0 { NOBODY } else { id }
}

impl Mount {
    /// A client that acts as a caller who has these privileges on this machine.
    pub(crate) fn client_for(&self, caller: Requester, mut privileges: Privileges) -> Client {
        let Requester { uid, gid, thread } = caller;
        if !self.squashes_root || self.kernel.is_own_thread(thread) {
            return self.client.acting_as(Identity { uid, gid, privileges });
        }
        if uid == 0 {
            privileges = Privileges::Known(Arc::default());
        } else if let Privileges::Known(known) = &mut privileges {
            let known = Arc::make_mut(known);
            known.capabilities = 0;
            known.groups.iter_mut().for_each(|group| *group = squashed(*group));
        }
        self.client.acting_as(Identity { uid: squashed(uid), gid: squashed(gid), privileges })
    }

    /// What is made in place of `new`.
    pub(crate) fn squash_new(&self, new: NewInode) -> Result<NewInode> {
        match new.kind {
            _ if !self.squashes_root => Ok(new),
            Kind::CharDevice | Kind::BlockDevice => Err(Errno::EPERM.into()),
            _ => Ok(NewInode { uid: squashed(new.uid), gid: squashed(new.gid), ..new }),
        }
    }
}
