//! Why a mount is refused, with what to do about it.

use std::io;
use std::path::PathBuf;

use crate::devices::DEVICE;
use crate::lost_locks::PAGES;

const IN_A_CONTAINER: &str =
    "a container needs `--cap-add SYS_ADMIN --cap-add SYS_PTRACE --cap-add DAC_READ_SEARCH`";

/// Why a volume could not be mounted.
#[derive(Debug, thiserror::Error)]
#[expect(missing_docs, reason = "each variant's message is its documentation")]
pub enum MountError {
    #[error("{DEVICE} is missing; run `modprobe fuse`, or start the container with `--device {DEVICE}`")]
    NoDevice,
    #[error(
        "cannot attach a loop device, without which `syncfs` would not wait on this kernel: {0}; run `modprobe loop`, or \
         start the container with `--device /dev/loop-control --device-cgroup-rule 'b 7:* rwm'`"
    )]
    NoLoopDevice(io::Error),
    #[error("cannot start the fd keeper from /proc/self/exe: {0}")]
    NoKeeper(io::Error),
    #[error("only root can mount, and not from a user namespace; {IN_A_CONTAINER}")]
    NotRoot,
    #[error("cannot mount without {0}; {IN_A_CONTAINER}")]
    Unprivileged(&'static str),
    #[error("each mount needs a fanotify group, and none is left; raise fs.fanotify.max_user_groups")]
    TooManyMounts,
    #[error(
        "cannot keep reads from old sizes, which takes a kernel with CONFIG_FANOTIFY_ACCESS_PERMISSIONS: {0}"
    )]
    NoTurnstile(io::Error),
    #[error(
        "cannot tell this machine's other mounts of lost file locks through {PAGES}: {0}; a read-only container needs `--tmpfs /run`"
    )]
    NoFate(io::Error),
    #[error("cannot remove the dead mount at {at}; that takes root")]
    DeadMount { at: PathBuf },
    #[error("cannot mount on {at}: it is not a directory")]
    NotDirectory { at: PathBuf },
    #[error("cannot mount on {at}: another mount has been made there meanwhile")]
    Taken { at: PathBuf },
    #[error("cannot mount the volume's folder {folder:?}: {cause}")]
    Subfolder { folder: PathBuf, cause: sixfold_fs::Error },
    #[error("the volume has no folder {0:?}; give its path from the top, with no symlink or `..` in it")]
    NoSubfolder(PathBuf),
    #[error("cannot mount on {at}: {cause}")]
    Refused { at: PathBuf, cause: io::Error },
}
