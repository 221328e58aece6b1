//! Turns each of the kernel's requests into a task. Nothing here waits.
//!
//! What is left out gets `ENOSYS`, and the kernel then does without and does not ask again.

use std::ffi::OsStr;
use std::io;
use std::path::Path;

use bytes::Bytes;
use fuser::*;
use sixfold_client::{NewInode, Write};
use sixfold_proto::head::{FileLock, Kind};

use crate::dispatch::{Dispatcher, bytes};
use crate::file_locks::{SetLock, WHOLE_FILE};
use crate::files::Spot;
use crate::mount::Mount;
use crate::names::new_inode;
use crate::{attrs, kernel};

fn is_root(request: &Request) -> bool {
    request.uid() == Some(0)
}

// One signature a line would not fit, and one argument a line would bury the few lines that do anything.
#[rustfmt::skip]
impl Filesystem for Dispatcher {
    fn init(&mut self, _: &Request, config: &mut KernelConfig) -> io::Result<()> {
        kernel::negotiate(config)
    }

    /// Only a wait for a file lock can be interrupted. Everything else ends in bounded time.
    fn interrupt(&self, _: &Request, request: RequestId) -> Result<(), Errno> {
        self.mount.file_locks.lock().interrupt(request);
        Ok(())
    }

    fn statfs(&self, _: &Request, ino: INodeNo, reply: ReplyStatfs) {
        self.on_inode("statfs", ino, reply, |mount, _| mount.space());
    }

    // Names.

    fn lookup(&self, request: &Request, dir: INodeNo, name: &OsStr, reply: ReplyEntry) {
        self.on_name("lookup", self.place(dir, name), reply, |mount, at| mount.lookup(at, request.pid()));
    }

    fn forget(&self, _: &Request, ino: INodeNo, lookups: u64) {
        self.mount.nodes.lock().forget(ino, lookups);
        self.mount.sizes.forget(ino);
    }

    fn create(
        &self, _: &Request, dir: INodeNo, name: &OsStr, mode: Mode, _umask: Mode, flags: OpenFlags,
        drop_set_id: bool, owner: Owner, _: &[SecurityContext], reply: ReplyCreate,
    ) {
        let new = new_inode(Kind::File, mode.bits(), owner);
        let place = self.place(dir, name);
        self.on_name("create", place, reply, |mount, at| mount.create(at, new, flags, drop_set_id));
    }

    fn mknod(
        &self, _: &Request, dir: INodeNo, name: &OsStr, kind: FileType, mode: Mode, _umask: Mode,
        device: u32, owner: Owner, _: &[SecurityContext], reply: ReplyEntry,
    ) {
        let new = NewInode { device, ..new_inode(attrs::kind(kind), mode.bits(), owner) };
        self.on_name("mknod", self.place(dir, name), reply, |mount, at| mount.make(at, new));
    }

    fn mkdir(
        &self, _: &Request, dir: INodeNo, name: &OsStr, mode: Mode, _umask: Mode, owner: Owner,
        _: &[SecurityContext], reply: ReplyEntry,
    ) {
        let new = new_inode(Kind::Directory, mode.bits(), owner);
        self.on_name("mkdir", self.place(dir, name), reply, |mount, at| mount.make(at, new));
    }

    fn symlink(
        &self, _: &Request, dir: INodeNo, name: &OsStr, target: &Path, owner: Owner, _: &[SecurityContext],
        reply: ReplyEntry,
    ) {
        let new = NewInode { target: bytes(target.as_os_str()), ..new_inode(Kind::Symlink, 0o777, owner) };
        self.on_name("symlink", self.place(dir, name), reply, |mount, at| mount.make(at, new));
    }

    fn link(&self, _: &Request, ino: INodeNo, dir: INodeNo, name: &OsStr, reply: ReplyEntry) {
        self.on_name("link", self.place(dir, name), reply, |mount, at| mount.link(self.inode(ino), at));
    }

    fn unlink(&self, _: &Request, dir: INodeNo, name: &OsStr, reply: ReplyEmpty) {
        self.on_name("unlink", self.place(dir, name), reply, Mount::unlink);
    }

    fn rmdir(&self, _: &Request, dir: INodeNo, name: &OsStr, reply: ReplyEmpty) {
        self.on_name("rmdir", self.place(dir, name), reply, Mount::rmdir);
    }

    fn rename(
        &self, _: &Request, dir: INodeNo, name: &OsStr, to_dir: INodeNo, to_name: &OsStr, flags: RenameFlags,
        _: Option<Owner>, reply: ReplyEmpty,
    ) {
        let to = self.place(to_dir, to_name);
        self.on_name("rename", self.place(dir, name), reply, |mount, from| mount.rename(from, to, flags));
    }

    // Attributes.

    fn getattr(&self, request: &Request, ino: INodeNo, handle: Option<FileHandle>, reply: ReplyAttr) {
        self.on_inode("stat", ino, reply, |mount, inode| mount.stat(inode, ino, request.pid(), handle.is_some()));
    }

    fn setattr(
        &self, request: &Request, ino: INodeNo, changes: SetAttr, _: Option<FileHandle>, drop_set_id: bool,
        reply: ReplyAttr,
    ) {
        let changes = attrs::set_attrs(changes, drop_set_id);
        self.on_inode("setattr", ino, reply, |mount, inode| mount.set_attrs(inode, ino, request.pid(), changes));
    }

    fn readlink(&self, _: &Request, ino: INodeNo, reply: ReplyData) {
        self.on_inode("readlink", ino, reply, Mount::read_link);
    }

    fn getxattr(&self, _: &Request, ino: INodeNo, name: &OsStr, room: u32, reply: ReplyXattr) {
        self.on_inode("getxattr", ino, reply, |mount, inode| mount.xattr(inode, bytes(name), room));
    }

    fn listxattr(&self, request: &Request, ino: INodeNo, room: u32, reply: ReplyXattr) {
        self.on_inode("listxattr", ino, reply, |mount, inode| mount.xattrs(inode, is_root(request), room));
    }

    fn setxattr(
        &self, _: &Request, ino: INodeNo, name: &OsStr, value: &[u8], flags: XattrFlags, _: u32, _: bool,
        reply: ReplyEmpty,
    ) {
        let (name, value) = (bytes(name), Bytes::copy_from_slice(value));
        self.on_inode("setxattr", ino, reply, |mount, inode| mount.set_xattr(inode, name, value, flags));
    }

    fn removexattr(&self, _: &Request, ino: INodeNo, name: &OsStr, reply: ReplyEmpty) {
        self.on_inode("removexattr", ino, reply, |mount, inode| mount.remove_xattr(inode, bytes(name)));
    }

    // Files.

    fn open(&self, _: &Request, ino: INodeNo, _: OpenFlags, _: bool, reply: ReplyOpen) {
        self.on_inode("open", ino, reply, Mount::open);
    }

    fn read(
        &self, _: &Request, ino: INodeNo, _: FileHandle, offset: u64, length: u32, _: OpenFlags,
        _: Option<LockOwner>, reply: ReplyData,
    ) {
        self.on_inode("read", ino, reply, |mount, inode| mount.read(Spot { inode, offset }, length));
    }

    fn write(
        &self, _: &Request, ino: INodeNo, handle: FileHandle, offset: u64, data: &[u8], how: WriteFlags,
        flags: OpenFlags, _: Option<LockOwner>, reply: ReplyWrite,
    ) {
        let is_mapped = how.contains(WriteFlags::FUSE_WRITE_CACHE);
        // The kernel takes an append's offset from a size that may be out of date. A mapped page stays put.
        let append = flags.0 & libc::O_APPEND != 0 && !is_mapped;
        let write = Write {
            offset: (!append).then_some(offset),
            data: Bytes::copy_from_slice(data),
            drop_set_id: how.contains(WriteFlags::FUSE_WRITE_KILL_SUIDGID),
        };
        self.mount.sizes.note_change(ino);
        if is_mapped {
            self.on_inode("write", ino, reply, |mount, inode| mount.write_back(inode, handle, write));
        } else {
            self.on_inode("write", ino, reply, |mount, inode| mount.write(inode, write));
        }
    }

    fn copy_file_range(
        &self, request: &Request, from: INodeNo, _: FileHandle, from_offset: u64, to: INodeNo, _: FileHandle,
        offset: u64, length: u64, _: CopyFileRangeFlags, reply: ReplyCopyFileRange,
    ) {
        let from = Spot { inode: self.inode(from), offset: from_offset };
        self.on_inode("copy", to, reply, |mount, inode| {
            mount.copy(from, Spot { inode, offset }, length, !is_root(request))
        });
    }

    fn fallocate(
        &self, request: &Request, ino: INodeNo, _: FileHandle, offset: u64, length: u64, mode: FallocateFlags,
        reply: ReplyEmpty,
    ) {
        self.on_inode("fallocate", ino, reply, |mount, inode| {
            mount.allocate(Spot { inode, offset }, length, mode, !is_root(request))
        });
    }

    /// There is never anything to sync. After `ENOSYS` the kernel reports success without asking.
    fn fsync(&self, _: &Request, _: INodeNo, _: FileHandle, _: bool, reply: ReplyEmpty) {
        reply.error(Errno::ENOSYS);
    }

    fn ioctl(
        &self, _: &Request, _: INodeNo, _: FileHandle, _: IoctlFlags, _: u32, _: &[u8], _: u32,
        reply: ReplyIoctl,
    ) {
        reply.error(Errno::ENOTTY);
    }

    fn flush(&self, _: &Request, ino: INodeNo, _: FileHandle, owner: LockOwner, reply: ReplyEmpty) {
        let process = self.mount.lock_owner(owner, false);
        self.on_inode("close", ino, reply, |mount, inode| mount.flush(inode, process));
    }

    fn release(
        &self, _: &Request, ino: INodeNo, handle: FileHandle, _: OpenFlags, _: Option<LockOwner>, _: bool,
        reply: ReplyEmpty,
    ) {
        self.on_inode("close", ino, reply, |mount, inode| mount.release(inode, handle));
    }

    // Directories.

    fn opendir(&self, _: &Request, ino: INodeNo, _: OpenFlags, reply: ReplyOpen) {
        self.on_inode("opendir", ino, reply, Mount::open_dir);
    }

    fn readdir(&self, _: &Request, ino: INodeNo, _: FileHandle, after: u64, reply: ReplyDirectory) {
        self.on_inode("readdir", ino, reply, |mount, dir| mount.list(dir, after));
    }

    fn readdirplus(&self, _: &Request, ino: INodeNo, _: FileHandle, after: u64, reply: ReplyDirectoryPlus) {
        let room = reply.remaining_capacity();
        self.on_inode("readdir", ino, reply, |mount, dir| mount.list_with_attrs(dir, after, room));
    }

    fn releasedir(&self, _: &Request, ino: INodeNo, handle: FileHandle, _: OpenFlags, reply: ReplyEmpty) {
        self.on_inode("closedir", ino, reply, |mount, dir| mount.release(dir, handle));
    }

    // File locks. The kernel's ranges include their last byte.

    fn getlk(
        &self, _: &Request, ino: INodeNo, _: FileHandle, owner: LockOwner, first: u64, last: u64,
        kind: LockType, reply: ReplyLock,
    ) {
        let (owner, bytes) = (self.mount.lock_owner(owner, false), first..last.saturating_add(1));
        let lock = FileLock { owner, bytes, exclusive: kind == LockType::Write, pid: 0, serial: 0 };
        self.on_inode("fcntl", ino, reply, |mount, inode| mount.test_lock(inode, lock));
    }

    fn setlk(
        &self, request: &Request, ino: INodeNo, handle: FileHandle, owner: LockOwner, first: u64, last: u64,
        kind: LockType, pid: u32, wait: bool, reply: ReplyEmpty,
    ) {
        let (owner, bytes) = (self.mount.lock_owner(owner, false), first..last.saturating_add(1));
        let wait = wait.then(|| request.request_id());
        self.on_inode("fcntl", ino, reply, |mount, inode| {
            mount.set_lock(SetLock { inode, handle, owner, bytes, kind, pid, wait })
        });
    }

    fn flock(
        &self, request: &Request, ino: INodeNo, handle: FileHandle, owner: LockOwner, kind: LockType,
        pid: u32, wait: bool, reply: ReplyEmpty,
    ) {
        let (owner, wait) = (self.mount.lock_owner(owner, true), wait.then(|| request.request_id()));
        self.on_inode("flock", ino, reply, |mount, inode| {
            mount.set_lock(SetLock { inode, handle, owner, bytes: WHOLE_FILE, kind, pid, wait })
        });
    }
}
