//! Turns each of the kernel's requests into a task. Nothing here waits.
//!
//! What is left out gets `ENOSYS`, and the kernel then does without and does not ask again.

use std::ffi::OsStr;
use std::io;
use std::os::unix::ffi::OsStrExt;
use std::path::Path;
use std::sync::{Arc, mpsc};

use bytes::Bytes;
use fuser::*;
use sixfold_cluster::Connection;
use sixfold_fs::inode::{FileLock, Kind};
use sixfold_fs::{NewInode, Write};

use crate::caller::{Caller, Callers};
use crate::dispatch::{Dispatcher, ReaderSlot, bytes};
use crate::handles::Handles;
use crate::meter::Meter;
use crate::ops::{
    Directories, FileLocks, Files, Journals, Names, Position, SetLock, WHOLE_FILE, WriteMode, Xattrs,
    new_inode,
};
use crate::programs::{Lockers, Reader};
use crate::quirks::{BY_NUMBER, KernelAttrs, KernelTree};
use crate::reply::{DirectRead, LastingEntry};
use crate::{attrs, kernel};

/// The parts of one mount.
pub(crate) struct Mount {
    serve: Dispatcher,
    names: Arc<Names>,
    files: Arc<Files>,
    directories: Arc<Directories>,
    xattrs: Arc<Xattrs>,
    locks: Arc<FileLocks>,
    tree: Arc<KernelTree>,
    attrs: Arc<KernelAttrs>,
    /// Is dropped with the session.
    _serving: mpsc::Sender<()>,
}

impl Mount {
    pub(crate) fn new(connection: Connection, meter: Meter, serving: mpsc::Sender<()>) -> Self {
        let client = || connection.client().clone();
        let (tree, handles) = (Arc::new(KernelTree::new(client())), Arc::new(Handles::new(client())));
        let attrs = Arc::new(KernelAttrs::new(client(), tree.clone(), handles.clone()));
        connection.spawn(meter.clone().report_for_ever(client(), handles.clone()));
        connection.spawn(attrs.clone().follow_changes_for_ever());
        let journals = Arc::new(Journals::new(client()));
        let lockers = Lockers::new(&connection, tree.clone(), handles.clone());
        Self {
            names: Names::new(
                client(),
                tree.clone(),
                attrs.clone(),
                handles.clone(),
                journals.clone(),
                lockers.clone(),
            )
            .into(),
            files: Files::new(
                client(),
                tree.clone(),
                attrs.clone(),
                handles.clone(),
                journals.clone(),
                lockers.clone(),
                meter.clone(),
            )
            .into(),
            directories: Directories::new(client()).into(),
            xattrs: Xattrs::new(client(), Callers::new(client(), attrs.clone(), lockers.clone())).into(),
            locks: FileLocks::new(
                client(),
                tree.clone(),
                attrs.clone(),
                handles.clone(),
                journals,
                lockers,
                meter.clone(),
            )
            .into(),
            serve: Dispatcher::new(connection, tree.clone(), handles, meter),
            tree,
            attrs,
            _serving: serving,
        }
    }

    pub(crate) fn reader(&self) -> ReaderSlot {
        self.serve.reader()
    }

    pub(crate) fn kernel_attrs(&self) -> Arc<KernelAttrs> {
        self.attrs.clone()
    }
}

// One signature a line would not fit, and one argument a line would bury the few lines that do anything.
#[rustfmt::skip]
impl Filesystem for Mount {
    fn init(&mut self, _: &Request, config: &mut KernelConfig) -> io::Result<()> {
        kernel::negotiate(config)
    }

    /// Only a wait for a file lock can be interrupted. Everything else ends in bounded time.
    fn interrupt(&self, _: &Request, request: RequestId) -> Result<(), Errno> {
        self.locks.interrupt(request);
        Ok(())
    }

    fn statfs(&self, request: &Request, ino: INodeNo, reply: ReplyStatfs) {
        self.serve.on_inode("statfs", request, ino, reply, |_| self.files.clone().space(request.pid()));
    }

    // Names.

    fn lookup(&self, request: &Request, dir: INodeNo, name: &OsStr, reply: ReplyEntry) {
        let caller = Caller::of(request);
        if self.attrs.is_by_number(dir, name.as_bytes(), caller.thread) {
            let attrs = self.attrs.clone();
            return self.serve.on_name("lookup", request, (dir, name), LastingEntry(reply), |at| async move {
                attrs.lookup_by_number(dir, &at.name, caller.thread).await
            });
        }
        self.serve.on_name("lookup", request, (dir, name), reply, |at| self.names.clone().lookup(at, caller));
    }

    fn forget(&self, _: &Request, ino: INodeNo, lookups: u64) {
        self.attrs.forget(ino, lookups);
    }

    fn create(
        &self, request: &Request, dir: INodeNo, name: &OsStr, mode: Mode, _umask: Mode, flags: OpenFlags,
        drop_set_id: bool, owner: Owner, _: &[SecurityContext], reply: ReplyCreate,
    ) {
        let new = new_inode(Kind::File, mode.bits(), owner);
        self.serve.on_name("create", request, (dir, name), reply, |at| {
            self.names.clone().create(at, new, flags, drop_set_id, Caller::of(request))
        });
    }

    fn mknod(
        &self, request: &Request, dir: INodeNo, name: &OsStr, kind: FileType, mode: Mode, _umask: Mode,
        device: u32, owner: Owner, _: &[SecurityContext], reply: ReplyEntry,
    ) {
        let new = NewInode { device, ..new_inode(attrs::kind(kind), mode.bits(), owner) };
        let caller = Caller::of(request);
        self.serve.on_name("mknod", request, (dir, name), reply, |at| self.names.clone().make(at, new, caller));
    }

    fn mkdir(
        &self, request: &Request, dir: INodeNo, name: &OsStr, mode: Mode, _umask: Mode, owner: Owner,
        _: &[SecurityContext], reply: ReplyEntry,
    ) {
        let new = new_inode(Kind::Directory, mode.bits(), owner);
        let caller = Caller::of(request);
        self.serve.on_name("mkdir", request, (dir, name), reply, |at| self.names.clone().make(at, new, caller));
    }

    fn symlink(
        &self, request: &Request, dir: INodeNo, name: &OsStr, target: &Path, owner: Owner, _: &[SecurityContext],
        reply: ReplyEntry,
    ) {
        let new = NewInode { target: bytes(target.as_os_str()), ..new_inode(Kind::Symlink, 0o777, owner) };
        let caller = Caller::of(request);
        self.serve.on_name("symlink", request, (dir, name), reply, |at| self.names.clone().make(at, new, caller));
    }

    fn link(&self, request: &Request, ino: INodeNo, dir: INodeNo, name: &OsStr, reply: ReplyEntry) {
        let (inode, caller) = (self.tree.inode(ino), Caller::of(request));
        self.serve.on_name("link", request, (dir, name), reply, |at| self.names.clone().link(inode, ino, at, caller));
    }

    fn unlink(&self, request: &Request, dir: INodeNo, name: &OsStr, reply: ReplyEmpty) {
        let caller = Caller::of(request);
        self.serve.on_name("unlink", request, (dir, name), reply, |at| self.names.clone().unlink(at, caller));
    }

    fn rmdir(&self, request: &Request, dir: INodeNo, name: &OsStr, reply: ReplyEmpty) {
        let caller = Caller::of(request);
        self.serve.on_name("rmdir", request, (dir, name), reply, |at| self.names.clone().rmdir(at, caller));
    }

    fn rename(
        &self, request: &Request, dir: INodeNo, name: &OsStr, to_dir: INodeNo, to_name: &OsStr, flags: RenameFlags,
        _: Option<Owner>, reply: ReplyEmpty,
    ) {
        self.serve.on_name("rename", request, (dir, name), reply, |from| {
            self.names.clone().rename(from, self.serve.place(to_dir, to_name), flags, Caller::of(request))
        });
    }

    // Attributes.

    fn getattr(&self, request: &Request, ino: INodeNo, handle: Option<FileHandle>, reply: ReplyAttr) {
        if ino == BY_NUMBER {
            let attr = self.attrs.stat_by_number(request.pid());
            return self.serve.on_inode("stat", request, ino, reply, |_| async { attr });
        }
        self.tree.note_getattr(request.pid(), ino);
        self.serve.on_inode("stat", request, ino, reply, |inode| {
            self.attrs.clone().stat(inode, ino, Caller::of(request), handle.is_some())
        });
    }

    fn setattr(
        &self, request: &Request, ino: INodeNo, changes: SetAttr, handle: Option<FileHandle>,
        drop_set_id: bool, reply: ReplyAttr,
    ) {
        let changes = attrs::set_attrs(changes, drop_set_id, handle.is_some());
        self.serve.on_inode("setattr", request, ino, reply, |inode| {
            self.files.clone().set_attrs(inode, ino, changes, handle, Caller::of(request))
        });
    }

    fn readlink(&self, request: &Request, ino: INodeNo, reply: ReplyData) {
        self.serve.on_inode("readlink", request, ino, reply, |inode| self.files.clone().read_link(inode));
    }

    fn getxattr(&self, request: &Request, ino: INodeNo, name: &OsStr, room: u32, reply: ReplyXattr) {
        self.serve.on_inode("getxattr", request, ino, reply, |inode| {
            self.xattrs.clone().get(Caller::of(request), inode, bytes(name), room)
        });
    }

    fn listxattr(&self, request: &Request, ino: INodeNo, room: u32, reply: ReplyXattr) {
        self.serve.on_inode("listxattr", request, ino, reply, |inode| {
            self.xattrs.clone().list(inode, request.uid() == Some(0), room)
        });
    }

    fn setxattr(
        &self, request: &Request, ino: INodeNo, name: &OsStr, value: &[u8], flags: XattrFlags, _: u32, _: bool,
        reply: ReplyEmpty,
    ) {
        self.serve.on_inode("setxattr", request, ino, reply, |inode| {
            self.xattrs.clone().set(Caller::of(request), inode, bytes(name), Bytes::copy_from_slice(value), flags)
        });
    }

    fn removexattr(&self, request: &Request, ino: INodeNo, name: &OsStr, reply: ReplyEmpty) {
        self.serve.on_inode("removexattr", request, ino, reply, |inode| {
            self.xattrs.clone().remove(Caller::of(request), inode, bytes(name))
        });
    }

    // Files.

    fn open(&self, request: &Request, ino: INodeNo, flags: OpenFlags, _: bool, reply: ReplyOpen) {
        self.serve.on_inode("open", request, ino, reply, |inode| {
            self.files.clone().open(inode, ino, flags, Caller::of(request))
        });
    }

    fn read(
        &self, request: &Request, ino: INodeNo, handle: FileHandle, offset: u64, length: u32, _: OpenFlags,
        owner: Option<LockOwner>, reply: ReplyData,
    ) {
        let (files, from) = (self.files.clone(), |inode| Position { inode, node: ino, offset });
        // Only a read on behalf of one process names an owner.
        match owner {
            Some(owner) => self.serve.on_inode("read", request, ino, DirectRead(reply), |inode| {
                files.read(from(inode), length, Reader { handle, thread: request.pid(), owner })
            }),
            None => self.serve.on_inode("read", request, ino, reply, |inode| {
                files.read_pages(from(inode), length, (handle, request.pid()))
            }),
        }
    }

    fn write(
        &self, request: &Request, ino: INodeNo, handle: FileHandle, offset: u64, data: &[u8], how: WriteFlags,
        flags: OpenFlags, _: Option<LockOwner>, reply: ReplyWrite,
    ) {
        let drop_set_id = how.contains(WriteFlags::FUSE_WRITE_KILL_SUIDGID);
        let write = Write { offset: Some(offset), data: Bytes::copy_from_slice(data), drop_set_id };
        let mode = if how.contains(WriteFlags::FUSE_WRITE_CACHE) {
            WriteMode::WriteBack(handle)
        } else {
            self.attrs.note_write_request(ino);
            WriteMode::Direct { handle, has_o_append: flags.0 & libc::O_APPEND != 0 }
        };
        self.serve.on_inode("write", request, ino, reply, |inode| {
            self.files.clone().write(Position { inode, node: ino, offset }, mode, write, Caller::of(request))
        });
    }

    fn copy_file_range(
        &self, request: &Request, from: INodeNo, _: FileHandle, from_offset: u64, to: INodeNo, _: FileHandle,
        offset: u64, length: u64, _: CopyFileRangeFlags, reply: ReplyCopyFileRange,
    ) {
        let from = Position { inode: self.tree.inode(from), node: from, offset: from_offset };
        self.attrs.note_write_request(to);
        self.serve.on_inode("copy", request, to, reply, |inode| {
            self.files.clone().copy(from, Position { inode, node: to, offset }, length, Caller::of(request))
        });
    }

    fn fallocate(
        &self, request: &Request, ino: INodeNo, _: FileHandle, offset: u64, length: u64, mode: FallocateFlags,
        reply: ReplyEmpty,
    ) {
        // Before Linux 6.1, an allocation that keeps the size may come without the inode's lock.
        match mode.contains(FallocateFlags::FALLOC_FL_KEEP_SIZE) {
            true => self.attrs.note_lock_holder(ino),
            false => self.attrs.note_write_request(ino),
        }
        self.serve.on_inode("fallocate", request, ino, reply, |inode| {
            self.files.clone().allocate(Position { inode, node: ino, offset }, length, mode, Caller::of(request))
        });
    }

    /// Every write is committed before it is answered, and the kernel has written its pages back by now.
    fn fsync(&self, request: &Request, ino: INodeNo, handle: FileHandle, _: bool, reply: ReplyEmpty) {
        self.attrs.note_lock_holder(ino);
        self.serve.on_inode("fsync", request, ino, reply, |inode| {
            self.locks.clone().fsync((inode, handle), Caller::of(request).into())
        });
    }

    fn poll(
        &self, _: &Request, _: INodeNo, _: FileHandle, events: PollEvents, _: Option<PollNotifier>,
        reply: ReplyPoll,
    ) {
        match self.files.poll(events) {
            Ok(ready) => reply.poll(ready),
            Err(errno) => reply.error(errno),
        }
    }

    fn ioctl(
        &self, _: &Request, _: INodeNo, _: FileHandle, _: IoctlFlags, _: u32, _: &[u8], _: u32,
        reply: ReplyIoctl,
    ) {
        reply.error(Errno::ENOTTY);
    }

    fn flush(&self, request: &Request, ino: INodeNo, handle: FileHandle, owner: LockOwner, reply: ReplyEmpty) {
        let process = self.locks.owner(owner, false);
        self.serve.on_inode("close", request, ino, reply, |inode| {
            self.locks.clone().flush((inode, handle), process, Caller::of(request).into(), self.files.read_turns())
        });
    }

    fn release(
        &self, request: &Request, ino: INodeNo, handle: FileHandle, flags: OpenFlags, _: Option<LockOwner>, _: bool,
        reply: ReplyEmpty,
    ) {
        self.attrs.pages().note_release(ino, flags);
        self.attrs.forget_writes(handle);
        self.serve.on_inode("close", request, ino, reply, |inode| self.locks.clone().release(inode, handle));
    }

    // Directories.

    fn opendir(&self, request: &Request, ino: INodeNo, flags: OpenFlags, reply: ReplyOpen) {
        self.serve.on_inode("opendir", request, ino, reply, |dir| {
            self.files.clone().open(dir, ino, flags, Caller::of(request))
        });
    }

    fn readdir(&self, request: &Request, ino: INodeNo, _: FileHandle, after: u64, reply: ReplyDirectory) {
        self.serve.on_inode("readdir", request, ino, reply, |dir| self.directories.clone().list(dir, after));
    }

    fn releasedir(&self, request: &Request, ino: INodeNo, handle: FileHandle, _: OpenFlags, reply: ReplyEmpty) {
        self.tree.close_directory(ino);
        self.serve.on_inode("closedir", request, ino, reply, |dir| self.locks.clone().release(dir, handle));
    }

    // File locks. The kernel's ranges include their last byte.

    fn getlk(
        &self, request: &Request, ino: INodeNo, handle: FileHandle, owner: LockOwner, first: u64, last: u64,
        kind: LockType, reply: ReplyLock,
    ) {
        let (owner, bytes) = (self.locks.owner(owner, false), first..last.saturating_add(1));
        let lock = FileLock { owner, bytes, exclusive: kind == LockType::Write, pid: 0, serial: 0 };
        self.serve.on_inode("fcntl", request, ino, reply, |inode| self.locks.clone().test(inode, handle, lock));
    }

    fn setlk(
        &self, request: &Request, ino: INodeNo, handle: FileHandle, owner: LockOwner, first: u64, last: u64,
        kind: LockType, pid: u32, wait: bool, reply: ReplyEmpty,
    ) {
        let (owner, bytes) = (self.locks.owner(owner, false), first..last.saturating_add(1));
        let (user, wait) = (Caller::of(request).uid, wait.then(|| request.request_id()));
        self.serve.on_inode("fcntl", request, ino, reply, |inode| {
            self.locks.clone().set(SetLock { inode, node: ino, handle, owner, bytes, kind, pid, user, wait })
        });
    }

    fn flock(
        &self, request: &Request, ino: INodeNo, handle: FileHandle, owner: LockOwner, kind: LockType,
        pid: u32, wait: bool, reply: ReplyEmpty,
    ) {
        let (owner, wait) = (self.locks.owner(owner, true), wait.then(|| request.request_id()));
        let user = Caller::of(request).uid;
        self.serve.on_inode("flock", request, ino, reply, |inode| {
            self.locks.clone().set(SetLock { inode, node: ino, handle, owner, bytes: WHOLE_FILE, kind, pid, user, wait })
        });
    }
}
