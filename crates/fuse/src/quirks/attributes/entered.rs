//! Watches the directories that programs may be working in, so that `getcwd` follows another machine's move.
//!
//! No request tells of a `chdir`, but its walk checks each directory on the way, and `/proc` shows the call. Nothing at all tells
//! that a program has left. So a directory is watched until the kernel forgets it, or newer ones push it out.

use std::collections::VecDeque;

use fuser::{INodeNo, OpenFlags};
use parking_lot::Mutex;
use sixfold_protocol::InodeId;

use super::{Following, Mount, Syscall};
use crate::caller::Requester;

const ENTERED_MAX: usize = 256;

/// The one that was entered last comes last.
#[derive(Default)]
pub(crate) struct Entered(Mutex<VecDeque<(INodeNo, Following)>>);

impl Entered {
    pub(crate) fn take(&self, node: INodeNo) -> Option<Following> {
        let entered = &mut *self.0.lock();
        Some(entered.remove(entered.iter().position(|(other, _)| *other == node)?)?.1)
    }
}

impl Mount {
    /// Must come before the attributes are read for a `GETATTR`.
    pub(super) async fn watch_if_entered(&self, inode: InodeId, node: INodeNo, caller: Requester) {
        let may_move = inode.is_directory() && inode != InodeId::ROOT;
        if !may_move || !Syscall::at_once(caller.thread).is_some_and(|call| call.enters_directory()) {
            return;
        }
        let following = match self.entered.take(node) {
            Some(following) => following,
            None => self.follow_open(inode, node, OpenFlags(libc::O_RDONLY), caller).await,
        };
        let entered = &mut *self.entered.0.lock();
        entered.push_back((node, following));
        entered.drain(..entered.len().saturating_sub(ENTERED_MAX));
    }
}
