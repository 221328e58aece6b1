//! What `/proc` shows of a process's descent and of its files.

use std::sync::OnceLock;
use std::{fs, io};

use fuser::INodeNo;
use sixfold_protocol::InodeId;
use sixfold_protocol::hash::HashMap;

use crate::mount_point::Device;
use crate::quirks::{IS_PROC_OURS, KernelTree, files_mapped_by};

#[derive(Clone, Copy)]
pub(super) struct Status {
    pub(super) process: u32,
    pub(super) parent: u32,
    pub(super) stage: Stage,
}

#[derive(Clone, Copy, PartialEq)]
pub(super) enum Stage {
    /// In `execve`, with the old program gone and the new one not yet loaded.
    Starting,
    Running,
    /// Its memory has gone, and its files are being closed.
    Exiting,
    Exited,
}

impl Status {
    pub(super) fn of(thread: u32) -> Option<Self> {
        let status = IS_PROC_OURS.then(|| fs::read(format!("/proc/{thread}/status")).ok())??;
        let status = String::from_utf8_lossy(&status);
        let (process, parent) =
            (field(&status, "Tgid:")?.parse().ok()?, field(&status, "PPid:")?.parse().ok()?);
        // The first thread is a zombie while the others are still at work.
        let is_alone = field(&status, "Threads:")?.parse::<u32>().ok()? <= 1;
        let stage = match field(&status, "VmExe:") {
            _ if is_alone && field(&status, "State:")?.starts_with(['Z', 'X']) => Stage::Exited,
            None => Stage::Exiting,
            Some("0 kB") => Stage::Starting,
            Some(_) => Stage::Running,
        };
        Some(Self { process, parent, stage })
    }
}

/// Hundredths of a second since the machine started.
#[derive(Clone, Copy, PartialEq, PartialOrd)]
pub(crate) struct Uptime(u64);

impl Uptime {
    pub(crate) fn now() -> Option<Self> {
        let text = fs::read_to_string("/proc/uptime").ok()?;
        text.split(' ').next()?.replace('.', "").parse().ok().map(Self)
    }

    pub(crate) fn at_start_of(process: u32) -> Option<Self> {
        stat_field(process, 19).map(Self)
    }
}

/// Whether a process has run no other program since its `fork`, and so may still have its parent's mappings.
pub(super) fn is_plain_fork(process: u32) -> bool {
    const PF_FORKNOEXEC: u64 = 0x40;
    stat_field(process, 6).is_some_and(|flags| flags & PF_FORKNOEXEC != 0)
}

/// A number in `/proc/PID/stat`, by its index after the name, which may have any bytes.
fn stat_field(process: u32, index: usize) -> Option<u64> {
    let stat = IS_PROC_OURS.then(|| fs::read(format!("/proc/{process}/stat")).ok())??;
    String::from_utf8_lossy(&stat).rsplit_once(')')?.1.split_whitespace().nth(index)?.parse().ok()
}

/// A process's descriptors.
pub(super) struct OpenFiles {
    process: u32,
    /// By the inode that has their number here, on whichever file system they are.
    descriptors: HashMap<InodeId, Vec<Descriptor>>,
    /// By the id of each mount that the process sees. It is read only once a number has matched.
    devices: OnceLock<HashMap<u32, Device>>,
}

struct Descriptor {
    mount: u32,
    may_store: bool,
}

impl OpenFiles {
    /// If there is a descriptor of this mount's `file`, whether one is open to read and write.
    ///
    /// A mount that the process no longer sees may be this one, after `umount -l`.
    pub(super) fn find(&self, file: InodeId, tree: &KernelTree) -> Option<bool> {
        let is_ours = |descriptor: &&Descriptor| {
            let device = self.devices.get_or_init(|| devices_of(self.process)).get(&descriptor.mount);
            device.is_none_or(|device| Some(*device) == tree.device())
        };
        self.descriptors.get(&file)?.iter().filter(is_ours).map(|descriptor| descriptor.may_store).max()
    }
}

/// Gives nothing if the process's files are hidden, or are more than `most`.
///
/// Unlike a `stat` of each descriptor, this makes no request to the mount. Linux gives the numbers from 5.14 on.
pub(super) fn files_open_in(process: u32, most: usize, tree: &KernelTree) -> Option<OpenFiles> {
    IS_PROC_OURS.then_some(())?;
    // A thread that exits lets go of the descriptors, and the last may still be writing pages back.
    let through = |thread: u32| {
        let open = files_seen_by(thread, most, tree);
        fs::read_dir(format!("/proc/{thread}/fdinfo")).ok()?.next()?.ok().map(|_| open)
    };
    through(process).or_else(|| {
        let threads = fs::read_dir(format!("/proc/{process}/task")).ok()?.flatten();
        threads.filter_map(|entry| entry.file_name().to_str()?.parse().ok()).find_map(through)
    })?
}

/// Whether the mount may not trace a process. One that has no files left is not hidden.
pub(super) fn hides_files(process: u32) -> bool {
    let listing = || fs::read_dir(format!("/proc/{process}/fdinfo"));
    *IS_PROC_OURS && listing().is_err_and(|error| error.kind() == io::ErrorKind::PermissionDenied)
}

fn files_seen_by(process: u32, most: usize, tree: &KernelTree) -> Option<OpenFiles> {
    let listing = fs::read_dir(format!("/proc/{process}/fdinfo")).ok()?;
    let paths = Vec::from_iter(listing.flatten().take(most.saturating_add(1)).map(|entry| entry.path()));
    let read = |path| {
        let info = fs::read_to_string(path).ok()?;
        let flags =
            i32::from_str_radix(field(&info, "flags:")?, 8).ok().filter(|it| it & libc::O_PATH == 0)?;
        let (mount, may_store) =
            (field(&info, "mnt_id:")?.parse().ok()?, flags & libc::O_ACCMODE == libc::O_RDWR);
        Some((field(&info, "ino:")?.parse().ok()?, Descriptor { mount, may_store }))
    };
    let mut descriptors = HashMap::<_, Vec<_>>::default();
    for (number, descriptor) in (paths.len() <= most).then_some(paths)?.into_iter().filter_map(read) {
        descriptors.entry(tree.inode(INodeNo(number))).or_default().push(descriptor);
    }
    (!descriptors.is_empty()).then(|| OpenFiles { process, descriptors, devices: OnceLock::new() })
}

/// Gives nothing if the thread's mappings are hidden. This may wait for the mount, so no task may call it.
pub(super) fn has_mapped(thread: u32, file: InodeId, tree: &KernelTree) -> Option<bool> {
    Some(files_mapped_by(thread, tree.device()?)?.into_iter().any(|number| tree.inode(number) == file))
}

fn devices_of(process: u32) -> HashMap<u32, Device> {
    let table = fs::read(format!("/proc/{process}/mountinfo")).unwrap_or_default();
    let parse = |line: &str| {
        let mut words = line.split(' ');
        let (id, (major, minor)) = (words.next()?, words.nth(1)?.split_once(':')?);
        Some((id.parse().ok()?, (major.parse().ok()?, minor.parse().ok()?)))
    };
    String::from_utf8_lossy(&table).lines().filter_map(parse).collect()
}

pub(super) fn field<'a>(text: &'a str, name: &str) -> Option<&'a str> {
    text.lines().find_map(|line| line.strip_prefix(name)).map(str::trim)
}
