//! What an administrator chooses about a mount.

use crate::top::Top;

/// How to mount. All are off by default, and `Args` in crates/sixfold/src/mount.rs says why, and when to turn each on.
#[derive(Clone, Debug, Default)]
pub struct Options {
    /// Show only this folder of the volume.
    pub top: Top,
    /// Have root act as the user and group 65534, and honour nobody's capabilities.
    pub squashes_root: bool,
    /// Serve the calls that come through `io_uring`, or that `/proc` does not show, as their requests stand.
    pub serves_hidden_calls: bool,
    /// Refuse every change.
    pub read_only: bool,
    /// Let no program be run from the mount.
    pub no_exec: bool,
    /// Let set-id programs run as their owner or group.
    pub set_id: bool,
    /// Let device files be opened.
    pub devices: bool,
    /// Kill the processes that hold on to a lost file lock.
    pub kill_on_lost_lock: bool,
    /// Mounts that are given different names here act as if they were on different machines. It has no dot or slash.
    pub machine: String,
    /// Have calls wait through any outage.
    pub hard: bool,
    /// Refuse what Samba and NFS-Ganesha would get wrong.
    pub is_gateway: bool,
    /// The servers run on copies. These have the live volume's id, but share no file lock with it.
    pub is_backup: bool,
}
