//! Turns each of the kernel's requests into a task. Nothing here waits.
//!
//! What is left out gets `ENOSYS`, and the kernel then does without and does not ask again.

use std::ffi::OsStr;
use std::io;
use std::path::Path;

use bytes::Bytes;
use fuser::*;
use futures::TryFutureExt;
use sixfold_client::{NewInode, Write};
use sixfold_protocol::metadata::{FileLock, Kind};

use crate::appends::Written;
use crate::caller::Caller;
use crate::dispatch::{Dispatcher, bytes};
use crate::file_locks::{SetLock, WHOLE_FILE};
use crate::files::Spot;
use crate::kernel_copies::Answer;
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
        let caller = Caller::of(request);
        self.on_name("lookup", self.place(dir, name), reply, |mount, at| {
            mount.clone().with_current_copy(caller, None, mount.lookup(at, caller))
        });
    }

    fn forget(&self, _: &Request, ino: INodeNo, lookups: u64) {
        self.mount.copies.forget(self.inode(ino), ino, lookups);
        // Under the lock, so that no lookup makes the node anew in between.
        let mut nodes = self.mount.nodes.lock();
        if nodes.forget(ino, lookups) {
            self.mount.sizes.forget(ino);
        }
    }

    fn create(
        &self, request: &Request, dir: INodeNo, name: &OsStr, mode: Mode, _umask: Mode, flags: OpenFlags,
        drop_set_id: bool, owner: Owner, _: &[SecurityContext], reply: ReplyCreate,
    ) {
        let new = new_inode(Kind::File, mode.bits(), owner);
        let place = self.place(dir, name);
        self.on_name("create", place, reply, |mount, at| {
            let created = mount.clone().create(at, new, flags, drop_set_id, Caller::of(request));
            created.inspect_ok(move |(attr, _)| mount.note_copy(attr.ino, attr, Answer::Entry))
        });
    }

    fn mknod(
        &self, request: &Request, dir: INodeNo, name: &OsStr, kind: FileType, mode: Mode, _umask: Mode,
        device: u32, owner: Owner, _: &[SecurityContext], reply: ReplyEntry,
    ) {
        let new = NewInode { device, ..new_inode(attrs::kind(kind), mode.bits(), owner) };
        let caller = Caller::of(request);
        self.on_new_name("mknod", self.place(dir, name), reply, |mount, at| mount.make(at, new, caller));
    }

    fn mkdir(
        &self, request: &Request, dir: INodeNo, name: &OsStr, mode: Mode, _umask: Mode, owner: Owner,
        _: &[SecurityContext], reply: ReplyEntry,
    ) {
        let new = new_inode(Kind::Directory, mode.bits(), owner);
        let caller = Caller::of(request);
        self.on_new_name("mkdir", self.place(dir, name), reply, |mount, at| mount.make(at, new, caller));
    }

    fn symlink(
        &self, request: &Request, dir: INodeNo, name: &OsStr, target: &Path, owner: Owner, _: &[SecurityContext],
        reply: ReplyEntry,
    ) {
        let new = NewInode { target: bytes(target.as_os_str()), ..new_inode(Kind::Symlink, 0o777, owner) };
        let caller = Caller::of(request);
        self.on_new_name("symlink", self.place(dir, name), reply, |mount, at| mount.make(at, new, caller));
    }

    fn link(&self, request: &Request, ino: INodeNo, dir: INodeNo, name: &OsStr, reply: ReplyEntry) {
        let (inode, caller) = (self.inode(ino), Caller::of(request));
        self.on_new_name("link", self.place(dir, name), reply, |mount, at| mount.link(inode, ino, at, caller));
    }

    fn unlink(&self, request: &Request, dir: INodeNo, name: &OsStr, reply: ReplyEmpty) {
        self.on_name("unlink", self.place(dir, name), reply, |mount, at| mount.unlink(at, Caller::of(request)));
    }

    fn rmdir(&self, request: &Request, dir: INodeNo, name: &OsStr, reply: ReplyEmpty) {
        self.on_name("rmdir", self.place(dir, name), reply, |mount, at| mount.rmdir(at, Caller::of(request)));
    }

    fn rename(
        &self, request: &Request, dir: INodeNo, name: &OsStr, to_dir: INodeNo, to_name: &OsStr, flags: RenameFlags,
        _: Option<Owner>, reply: ReplyEmpty,
    ) {
        let (from, to) = (self.place(dir, name), self.place(to_dir, to_name));
        self.on_name("rename", from, reply, |mount, from| mount.rename(from, to, flags, Caller::of(request)));
    }

    // Attributes.

    fn getattr(&self, request: &Request, ino: INodeNo, handle: Option<FileHandle>, reply: ReplyAttr) {
        self.mount.note_check(request.pid(), ino);
        self.on_inode("stat", ino, reply, |mount, inode| {
            let stat = mount.clone().stat(inode, ino, request.pid(), handle.is_some());
            mount.with_current_copy(Caller::of(request), Some(ino), stat)
        });
    }

    fn setattr(
        &self, request: &Request, ino: INodeNo, changes: SetAttr, handle: Option<FileHandle>,
        drop_set_id: bool, reply: ReplyAttr,
    ) {
        let changes = attrs::set_attrs(changes, drop_set_id, handle.is_some());
        let caller = Caller::of(request);
        self.on_inode("setattr", ino, reply, async move |mount, inode| {
            mount.sizes.note_setting(ino, true);
            let changed = mount.clone().set_attrs(inode, ino, caller, changes).await;
            mount.sizes.note_setting(ino, false);
            changed.inspect(|attr| mount.note_copy(ino, attr, Answer::Change))
        });
    }

    fn readlink(&self, _: &Request, ino: INodeNo, reply: ReplyData) {
        self.on_inode("readlink", ino, reply, |mount, inode| mount.read_link(inode));
    }

    fn getxattr(&self, request: &Request, ino: INodeNo, name: &OsStr, room: u32, reply: ReplyXattr) {
        let caller = Caller::of(request);
        self.on_inode("getxattr", ino, reply, |mount, inode| mount.xattr(caller, inode, bytes(name), room));
    }

    fn listxattr(&self, request: &Request, ino: INodeNo, room: u32, reply: ReplyXattr) {
        self.on_inode("listxattr", ino, reply, |mount, inode| mount.xattrs(inode, is_root(request), room));
    }

    fn setxattr(
        &self, request: &Request, ino: INodeNo, name: &OsStr, value: &[u8], flags: XattrFlags, _: u32, _: bool,
        reply: ReplyEmpty,
    ) {
        let (caller, name, value) = (Caller::of(request), bytes(name), Bytes::copy_from_slice(value));
        self.on_inode("setxattr", ino, reply, |mount, inode| mount.set_xattr(caller, inode, name, value, flags));
    }

    fn removexattr(&self, request: &Request, ino: INodeNo, name: &OsStr, reply: ReplyEmpty) {
        let (caller, name) = (Caller::of(request), bytes(name));
        self.on_inode("removexattr", ino, reply, |mount, inode| mount.remove_xattr(caller, inode, name));
    }

    // Files.

    fn open(&self, request: &Request, ino: INodeNo, flags: OpenFlags, _: bool, reply: ReplyOpen) {
        self.on_inode("open", ino, reply, |mount, inode| mount.open(inode, ino, flags, Caller::of(request)));
    }

    fn read(
        &self, _: &Request, ino: INodeNo, _: FileHandle, offset: u64, length: u32, _: OpenFlags,
        owner: Option<LockOwner>, reply: ReplyData,
    ) {
        let from = |inode| Spot { inode, node: ino, offset };
        // Only a read on behalf of one process names an owner.
        if owner.is_some() {
            self.on_inode("read", ino, reply, |mount, inode| mount.read(from(inode), length));
        } else {
            self.on_inode("read", ino, reply, |mount, inode| mount.read_pages(from(inode), length));
        }
    }

    fn write(
        &self, request: &Request, ino: INodeNo, handle: FileHandle, offset: u64, data: &[u8], how: WriteFlags,
        flags: OpenFlags, _: Option<LockOwner>, reply: ReplyWrite,
    ) {
        let (caller, has_o_append) = (Caller::of(request), flags.0 & libc::O_APPEND != 0);
        let drop_set_id = how.contains(WriteFlags::FUSE_WRITE_KILL_SUIDGID);
        let write = Write { offset: Some(offset), data: Bytes::copy_from_slice(data), drop_set_id };
        self.mount.sizes.note_change(ino);
        if how.contains(WriteFlags::FUSE_WRITE_CACHE) {
            self.on_inode("write", ino, reply, |mount, inode| mount.write_back(inode, handle, caller, write));
        } else {
            self.on_inode("write", ino, reply, |mount, inode| {
                let written = Written { inode, node: ino, caller, offset, has_o_append };
                mount.clone().extending(ino, offset, mount.write_or_append(written, write))
            });
        }
    }

    fn copy_file_range(
        &self, request: &Request, from: INodeNo, _: FileHandle, from_offset: u64, to: INodeNo, _: FileHandle,
        offset: u64, length: u64, _: CopyFileRangeFlags, reply: ReplyCopyFileRange,
    ) {
        let from = Spot { inode: self.inode(from), node: from, offset: from_offset };
        self.on_inode("copy", to, reply, |mount, inode| {
            let copy = mount.clone().copy(from, Spot { inode, node: to, offset }, length, Caller::of(request));
            mount.extending(to, offset, copy)
        });
    }

    fn fallocate(
        &self, request: &Request, ino: INodeNo, _: FileHandle, offset: u64, length: u64, mode: FallocateFlags,
        reply: ReplyEmpty,
    ) {
        self.on_inode("fallocate", ino, reply, |mount, inode| {
            mount.allocate(Spot { inode, node: ino, offset }, length, mode, Caller::of(request))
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

    fn opendir(&self, request: &Request, ino: INodeNo, flags: OpenFlags, reply: ReplyOpen) {
        let caller = Caller::of(request);
        self.on_inode("opendir", ino, reply, async move |mount, dir| {
            mount.check_open(caller, dir, flags).await?;
            mount.open_dir(dir, ino, caller.thread).await
        });
    }

    fn readdir(&self, _: &Request, ino: INodeNo, _: FileHandle, after: u64, reply: ReplyDirectory) {
        self.on_inode("readdir", ino, reply, |mount, dir| mount.list(dir, after));
    }

    fn readdirplus(&self, _: &Request, ino: INodeNo, _: FileHandle, after: u64, reply: ReplyDirectoryPlus) {
        let room = reply.remaining_capacity();
        self.on_inode("readdir", ino, reply, |mount, dir| mount.list_and_fetch(dir, after, room));
    }

    fn releasedir(&self, _: &Request, ino: INodeNo, handle: FileHandle, _: OpenFlags, reply: ReplyEmpty) {
        self.mount.nodes.lock().close_directory(ino);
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
