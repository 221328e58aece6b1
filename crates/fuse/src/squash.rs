//! Takes root's privileges away, on a mount that is asked to.
//!
//! The kernel still lets root pass its own checks. So this rests on the leaders' checks, and adds what only the kernel judges.

use std::sync::{Arc, LazyLock};

use fuser::Errno;
use sixfold_fs::identity::{Identity, Privileges};
use sixfold_fs::inode::{Attrs, Kind};
use sixfold_fs::{Client, Error, NewInode, Rights};
use sixfold_protocol::InodeId;

use crate::caller::Requester;
use crate::failure::Result;
use crate::mount::Mount;
use crate::quirks::Syscall;

const NOBODY: u32 = 65534;
const SET_UID: u16 = 0o4000;
const RUNS_AS_GROUP: u16 = 0o2010;

static PROTECTS_HARD_LINKS: LazyLock<bool> =
    LazyLock::new(|| !std::fs::read("/proc/sys/fs/protected_hardlinks").is_ok_and(|it| it == b"0\n"));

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

    /// Must follow a `GETATTR`, which is all that the mount sees of some calls. Refuses such a call if only squashed powers would let it pass.
    pub(crate) async fn squash_check(&self, inode: InodeId, kind: Kind, caller: Requester) -> Result<()> {
        if !self.squashes_root || self.kernel.is_own_thread(caller.thread) {
            return Ok(());
        }
        let access = match self.client.access(inode).await {
            Err(Error::Gone(_)) => return Ok(()),
            access => access?,
        };
        let lacks = async |rights| {
            self.act(caller, async |client| client.check_access(inode, &access, rights)).await
                == Err(Error::Denied)
        };
        // A directory may only be on the way, so the call must fail in either case.
        let deciding = if kind == Kind::Directory {
            Rights::EXECUTE
        } else {
            Rights::READ | Rights::WRITE | Rights::EXECUTE
        };
        if lacks(deciding).await
            && let Some(call) = Syscall::of(caller.thread, &self.proc).await
            && let Some(rights) = call.unchecked_rights(kind)
            && lacks(rights).await
        {
            return Err(Errno::EACCES.into());
        }
        Ok(())
    }

    /// Applies the kernel's rule on who may give another's file a further name (`may_linkat`).
    pub(crate) async fn squash_link(&self, inode: InodeId, caller: Requester) -> Result<()> {
        if !self.squashes_root || !*PROTECTS_HARD_LINKS {
            return Ok(());
        }
        let access = self.client.access(inode).await?;
        let (Attrs { kind, mode, uid, .. }, rights) = (access.attrs, Rights::READ | Rights::WRITE);
        let is_plain = kind == Kind::File && mode & SET_UID == 0 && mode & RUNS_AS_GROUP != RUNS_AS_GROUP;
        let is_allowed = uid == squashed(caller.uid)
            || is_plain
                && self.act(caller, async |client| client.check_access(inode, &access, rights)).await.is_ok();
        if is_allowed { Ok(()) } else { Err(Errno::EPERM.into()) }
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
