//! Turns each of the kernel's requests into a task. Nothing here waits.
//!
//! What is left out gets `ENOSYS`, and the kernel then does without and does not ask again.

use std::ffi::OsStr;
use std::future::ready;
use std::io;
use std::ops::Deref;
use std::path::Path;
use std::sync::{Arc, OnceLock, mpsc};

use bytes::Bytes;
use fuser::*;
use futures::future::OptionFuture;
use sixfold_fs::NewInode;
use sixfold_fs::behind::Writer;
use sixfold_fs::inode::{FileLock, Kind};
use sixfold_fs::ops::Seal;

use crate::caller::Requester;
use crate::clearances::CLEARANCE;
use crate::dispatch::{Dispatcher, bytes};
use crate::exports::{HandleReply, is_for_handle};
use crate::fd_keeper::{MAY_PASS, Question};
use crate::frozen::is_frozen;
use crate::lost_locks::HAS_LOST_LOCK;
use crate::ops::{Piece, Position, SetLock, WHOLE_FILE, new_inode};
use crate::order::Lock;
use crate::publishing::Publishing;
use crate::quotas::QUOTA;
use crate::reply::{DirectRead, PageIn};
use crate::sealed::Timed;
use crate::snapshots::{is_folder, or_folder};
use crate::{attrs, kernel};

/// Takes the requests that the session reads.
pub(crate) struct Requests {
    /// A dispatcher needs a mounted volume, and so comes after the session, but before its first request.
    pub(crate) dispatcher: Arc<OnceLock<Dispatcher>>,
    /// Is dropped with the session.
    pub(crate) _serving: mpsc::Sender<()>,
}

impl Deref for Requests {
    type Target = Dispatcher;

    fn deref(&self) -> &Dispatcher {
        self.dispatcher.wait()
    }
}

// One signature a line would not fit, and one argument a line would bury the few lines that do anything.
#[rustfmt::skip]
impl Filesystem for Requests {
    fn init(&mut self, _: &Request, config: &mut KernelConfig) -> io::Result<()> {
        kernel::negotiate(config)
    }

    /// Only a wait for a file lock, or an order, can be interrupted. Everything else ends in bounded time, unless the mount is hard.
    fn interrupt(&self, _: &Request, request: RequestId) -> Result<(), Errno> {
        self.locks.interrupt(request);
        self.mount.orders.interrupt(request);
        self.mount.hard.get().inspect(|hard| hard.note_signal(request));
        Ok(())
    }

    fn statfs(&self, request: &Request, ino: INodeNo, reply: ReplyStatfs) {
        let ino = if self.mount.is_in_a_snapshot(ino) { INodeNo::ROOT } else { ino };
        self.on_node("statfs", request, ino, reply, |inode| self.mount.clone().space(inode, request.pid()));
    }

    // Names.

    fn lookup(&self, request: &Request, dir: INodeNo, name: &OsStr, reply: ReplyEntry) {
        if is_frozen(dir) {
            return self.lookup_frozen(request, dir, name, reply);
        }
        let caller = Requester::of(request);
        if is_for_handle(name) {
            return self.on_name("lookup", request, (dir, name), HandleReply(reply), |at| self.mount.clone().lookup_handle(at, caller.thread));
        }
        if is_folder(dir, name) {
            return self.on_name("lookup", request, (dir, name), reply, |at| or_folder(self.mount.clone().lookup(at, caller)));
        }
        if self.mount.seal_of(dir) != Seal::None {
            return self.on_name("lookup", request, (dir, name), Timed(reply), |at| self.mount.clone().lookup_sealed(at, caller));
        }
        self.on_name("lookup", request, (dir, name), reply, |at| self.mount.clone().lookup(at, caller));
    }

    fn forget(&self, _: &Request, ino: INodeNo, lookups: u64) {
        self.mount.forget(ino, lookups);
    }

    fn create(
        &self, request: &Request, dir: INodeNo, name: &OsStr, mode: Mode, umask: Mode, flags: OpenFlags,
        drop_set_id: bool, owner: Owner, _: &[SecurityContext], reply: ReplyCreate,
    ) {
        let new = new_inode(Kind::File, mode.bits(), owner);
        let drop_set_id = drop_set_id || self.mount.squashes_root;
        self.on_name("create", request, (dir, name), reply, |at| {
            self.mount.clone().create(at, new, umask.bits(), flags, drop_set_id, Requester::of(request))
        });
    }

    fn mknod(
        &self, request: &Request, dir: INodeNo, name: &OsStr, kind: FileType, mode: Mode, umask: Mode,
        device: u32, owner: Owner, _: &[SecurityContext], reply: ReplyEntry,
    ) {
        let new = NewInode { device, ..new_inode(attrs::kind(kind), mode.bits(), owner) };
        let caller = Requester::of(request);
        self.on_name("mknod", request, (dir, name), reply, |at| self.mount.clone().make(at, new, umask.bits(), caller));
    }

    fn mkdir(
        &self, request: &Request, dir: INodeNo, name: &OsStr, mode: Mode, umask: Mode, owner: Owner,
        _: &[SecurityContext], reply: ReplyEntry,
    ) {
        let new = new_inode(Kind::Directory, mode.bits(), owner);
        let caller = Requester::of(request);
        self.on_name("mkdir", request, (dir, name), reply, |at| self.mount.clone().make(at, new, umask.bits(), caller));
    }

    fn symlink(
        &self, request: &Request, dir: INodeNo, name: &OsStr, target: &Path, owner: Owner, _: &[SecurityContext],
        reply: ReplyEntry,
    ) {
        let new = NewInode { target: bytes(target.as_os_str()), ..new_inode(Kind::Symlink, 0o777, owner) };
        let caller = Requester::of(request);
        self.on_name("symlink", request, (dir, name), reply, |at| self.mount.clone().make(at, new, 0, caller));
    }

    fn link(&self, request: &Request, ino: INodeNo, dir: INodeNo, name: &OsStr, reply: ReplyEntry) {
        if is_frozen(ino) {
            return reply.error(Errno::EXDEV);
        }
        let (inode, caller) = (self.mount.nodes.inode(ino), Requester::of(request));
        let gate = OptionFuture::from(self.mount.gate("link", ino, caller));
        self.on_name("link", request, (dir, name), reply, |at| {
            let link = self.mount.clone().link(inode, ino, at, caller);
            async move { gate.await.transpose()?; link.await }
        });
    }

    fn unlink(&self, request: &Request, dir: INodeNo, name: &OsStr, reply: ReplyEmpty) {
        let caller = Requester::of(request);
        self.on_name("unlink", request, (dir, name), reply, |at| self.mount.clone().unlink(at, caller));
    }

    fn rmdir(&self, request: &Request, dir: INodeNo, name: &OsStr, reply: ReplyEmpty) {
        let caller = Requester::of(request);
        self.on_name("rmdir", request, (dir, name), reply, |at| self.mount.clone().rmdir(at, caller));
    }

    fn rename(
        &self, request: &Request, dir: INodeNo, name: &OsStr, to_dir: INodeNo, to_name: &OsStr, flags: RenameFlags,
        _: Option<Owner>, reply: ReplyEmpty,
    ) {
        if is_frozen(to_dir) || is_folder(to_dir, to_name) {
            return reply.error(Errno::EROFS);
        }
        if self.mount.seal_of(to_dir) != Seal::None {
            return reply.error(Errno::EPERM);
        }
        if self.mount.seal_of(dir) != Seal::None {
            let to = self.mount.nodes.inode(to_dir);
            return self.on_inode("rename", request, dir, reply, |from| self.mount.clone().refuse_move(from, to));
        }
        self.on_name("rename", request, (dir, name), reply, |from| {
            self.mount.clone().rename(from, self.place(to_dir, to_name), flags, Requester::of(request))
        });
    }

    // Attributes.

    fn getattr(&self, request: &Request, ino: INodeNo, handle: Option<FileHandle>, reply: ReplyAttr) {
        if is_frozen(ino) {
            return self.getattr_frozen(request, ino, reply);
        }
        if self.mount.kernel.is_keeper(request.pid()) {
            return self.on_inode("stat", request, ino, reply, |inode| ready(self.mount.keepers_reply(inode, ino)));
        }
        self.mount.tree.note_getattr(request.pid(), ino);
        let stat = |inode| {
            let (mount, caller) = (self.mount.clone(), Requester::of(request));
            async move {
                let attr = mount.clone().stat(inode, ino, caller, handle.is_some()).await?;
                mount.note_stat(inode, ino, caller);
                let attr = mount.show_mode(inode, attr, caller).await?;
                mount.squash_check(inode, attrs::kind(attr.kind), caller).await.map(|()| attr)
            }
        };
        if self.mount.seal_of(ino) == Seal::None {
            return self.on_inode("stat", request, ino, reply, stat);
        }
        self.on_inode("stat", request, ino, Timed(reply), |inode| {
            let (mount, stat, thread) = (self.mount.clone(), stat(inode), request.pid());
            async move { mount.stat_sealed(inode, ino, stat.await?, thread).await }
        });
    }

    fn setattr(
        &self, request: &Request, ino: INodeNo, changes: SetAttr, handle: Option<FileHandle>,
        drop_set_id: bool, reply: ReplyAttr,
    ) {
        let drop_set_id = drop_set_id || self.mount.squashes_root && changes.size.is_some();
        let changes = attrs::set_attrs(changes, drop_set_id, handle.is_some());
        self.on_inode("setattr", request, ino, reply, |inode| {
            self.mount.clone().set_attrs(inode, ino, changes, handle, Requester::of(request))
        });
    }

    fn readlink(&self, request: &Request, ino: INodeNo, reply: ReplyData) {
        if is_frozen(ino) {
            return self.readlink_frozen(request, ino, reply);
        }
        self.on_inode("readlink", request, ino, reply, |inode| self.mount.clone().read_link(inode));
    }

    fn getxattr(&self, request: &Request, ino: INodeNo, name: &OsStr, room: u32, reply: ReplyXattr) {
        if is_frozen(ino) {
            return self.xattr_frozen(request, ino, Some(name), room, reply);
        }
        self.on_inode("getxattr", request, ino, reply, |inode| {
            self.mount.clone().xattr(Requester::of(request), inode, ino, bytes(name), room)
        });
    }

    fn listxattr(&self, request: &Request, ino: INodeNo, room: u32, reply: ReplyXattr) {
        if is_frozen(ino) {
            return self.xattr_frozen(request, ino, None, room, reply);
        }
        self.on_inode("listxattr", request, ino, reply, |inode| {
            self.mount.clone().list_xattrs(Requester::of(request), inode, room)
        });
    }

    fn setxattr(
        &self, request: &Request, ino: INodeNo, name: &OsStr, value: &[u8], flags: XattrFlags, _: u32, _: bool,
        reply: ReplyEmpty,
    ) {
        if name == CLEARANCE {
            self.mount.clearances.note(Requester::of(request), self.mount.inode_behind(ino), value);
            return reply.error(Errno::ENODATA);
        }
        self.on_inode("setxattr", request, ino, reply, |inode| {
            self.mount.clone().set_xattr(Requester::of(request), inode, ino, bytes(name), Bytes::copy_from_slice(value), flags)
        });
    }

    fn removexattr(&self, request: &Request, ino: INodeNo, name: &OsStr, reply: ReplyEmpty) {
        self.on_inode("removexattr", request, ino, reply, |inode| {
            self.mount.clone().remove_xattr(Requester::of(request), inode, ino, bytes(name))
        });
    }

    // Files.

    fn open(&self, request: &Request, ino: INodeNo, flags: OpenFlags, _: bool, reply: ReplyOpen) {
        if is_frozen(ino) {
            return self.open_frozen(request, ino, flags, reply);
        }
        self.on_inode("open", request, ino, reply, |inode| {
            self.mount.clone().open(inode, ino, flags, Requester::of(request))
        });
    }

    fn read(
        &self, request: &Request, ino: INodeNo, handle: FileHandle, offset: u64, length: u32,
        flags: OpenFlags, owner: Option<LockOwner>, reply: ReplyData,
    ) {
        if is_frozen(ino) {
            return self.read_frozen(request, ino, offset, length, reply);
        }
        let (mount, from) = (self.mount.clone(), |inode| Position { inode, node: ino, offset });
        // Only a read on behalf of one process names an owner.
        match owner {
            Some(_) => self.on_inode("read", request, ino, DirectRead(reply), |inode| {
                mount.read(from(inode), length, (handle, request.pid()))
            }),
            // This is a prefetch, and nothing looks after the pages of a file that nobody can read.
            None if flags.acc_mode() == OpenAccMode::O_WRONLY => reply.error(Errno::EBADF),
            None => self.on_inode("read", request, ino, PageIn(reply), |inode| {
                mount.page_in(from(inode), length, request.pid())
            }),
        }
    }

    fn lseek(&self, request: &Request, ino: INodeNo, _: FileHandle, offset: u64, whence: Whence, reply: ReplyLseek) {
        if is_frozen(ino) {
            return self.seek_frozen(request, ino, offset, whence, reply);
        }
        self.on_inode("lseek", request, ino, reply, |inode| {
            self.mount.clone().seek(Position { inode, node: ino, offset }, whence)
        });
    }

    fn write(
        &self, request: &Request, ino: INodeNo, handle: FileHandle, offset: u64, data: &[u8], how: WriteFlags,
        flags: OpenFlags, _: Option<LockOwner>, reply: ReplyWrite,
    ) {
        let drop_set_id = how.contains(WriteFlags::FUSE_WRITE_KILL_SUIDGID) || self.mount.squashes_root;
        let (data, to) = (Bytes::copy_from_slice(data), |inode| Position { inode, node: ino, offset });
        if how.contains(WriteFlags::FUSE_WRITE_CACHE) {
            return self.on_inode("write-back", request, ino, reply, |inode| self.mount.clone().write_back(to(inode), data));
        }
        self.mount.note_lock_holder(ino);
        self.on_inode("write", request, ino, reply, |inode| {
            let piece = Piece { to: to(inode), data, handle, thread: request.pid(), flags, drop_set_id };
            Lock::Inode.is_held_by(self.mount.clone().write(piece, Requester::of(request)))
        });
    }

    fn copy_file_range(
        &self, request: &Request, from: INodeNo, _: FileHandle, from_offset: u64, to: INodeNo, handle: FileHandle,
        offset: u64, length: u64, _: CopyFileRangeFlags, reply: ReplyCopyFileRange,
    ) {
        if is_frozen(from) {
            return reply.error(Errno::EXDEV);
        }
        let from = Position { inode: self.mount.nodes.inode(from), node: from, offset: from_offset };
        self.mount.note_lock_holder(to);
        self.on_inode("copy", request, to, reply, |inode| {
            let to = Position { inode, node: to, offset };
            Lock::Inode.is_held_by(self.mount.clone().copy(from, to, handle, length, Requester::of(request)))
        });
    }

    fn fallocate(
        &self, request: &Request, ino: INodeNo, _: FileHandle, offset: u64, length: u64, mode: FallocateFlags,
        reply: ReplyEmpty,
    ) {
        // Before Linux 6.1, an allocation that changes no byte may come without the inode's lock.
        if mode != FallocateFlags::FALLOC_FL_KEEP_SIZE {
            self.mount.note_lock_holder(ino);
        }
        self.on_inode("fallocate", request, ino, reply, |inode| {
            let from = Position { inode, node: ino, offset };
            Lock::Inode.is_held_by(self.mount.clone().allocate(from, length, mode, Requester::of(request)))
        });
    }

    fn fsync(&self, request: &Request, ino: INodeNo, _: FileHandle, _: bool, reply: ReplyEmpty) {
        if is_frozen(ino) {
            return reply.ok();
        }
        let mount = self.mount.clone();
        self.on_inode("fsync", request, ino, reply, |_| async move { mount.save_before(Publishing::Fsync(ino)).await });
    }

    fn syncfs(&self, request: &Request, ino: INodeNo, reply: ReplyEmpty) {
        let mount = self.mount.clone();
        self.on_inode("fsync", request, ino, reply, |_| async move { mount.save_before(Publishing::Syncfs).await });
    }

    fn poll(
        &self, _: &Request, _: INodeNo, handle: FileHandle, events: PollEvents, _: Option<PollNotifier>,
        reply: ReplyPoll,
    ) {
        match self.mount.poll(handle, events) {
            Ok(ready) => reply.poll(ready),
            Err(errno) => reply.error(errno),
        }
    }

    fn ioctl(
        &self, request: &Request, ino: INodeNo, handle: FileHandle, _: IoctlFlags, command: u32, argument: &[u8],
        _: u32, reply: ReplyIoctl,
    ) {
        if command == MAY_PASS
            && self.mount.kernel.is_keeper(request.pid())
            && let Some(question) = Question::parse(argument)
        {
            return if is_frozen(ino) { reply.ioctl(0, &[]) } else { self.on_question(request, ino, question, reply) };
        }
        if command == crate::orders::ORDER {
            return self.on_order(request, ino, argument, reply);
        }
        if command == QUOTA {
            return self.on_quota(request, ino, argument, reply);
        }
        if command == HAS_LOST_LOCK && self.locks.has_lost(self.mount.nodes.inode(ino), handle) {
            return reply.ioctl(0, &[]);
        }
        reply.error(Errno::ENOTTY);
    }

    fn flush(&self, request: &Request, ino: INodeNo, handle: FileHandle, owner: LockOwner, reply: ReplyEmpty) {
        if is_frozen(ino) {
            return reply.ok();
        }
        let process = self.locks.owner(owner, false);
        self.on_inode("close", request, ino, reply, |inode| {
            self.locks.clone().flush(inode, ino, process, (handle, request.pid()))
        });
    }

    fn release(
        &self, request: &Request, ino: INodeNo, handle: FileHandle, _: OpenFlags, _: Option<LockOwner>, _: bool,
        reply: ReplyEmpty,
    ) {
        if is_frozen(ino) {
            self.mount.snapshots.close(ino);
            return reply.ok();
        }
        self.mount.long_writes.forget(handle);
        self.mount.spliced_copies.forget(handle);
        let (locks, mount) = (self.locks.clone(), self.mount.clone());
        self.on_inode("close", request, ino, reply, |inode| async move {
            mount.client.close_writer(inode, Writer(handle.0)).await;
            let released = locks.release(inode, ino, handle).await;
            mount.outlast_stores(ino).await;
            mount.exits.forget(handle);
            released
        });
    }

    // Directories.

    fn opendir(&self, request: &Request, ino: INodeNo, flags: OpenFlags, reply: ReplyOpen) {
        if is_frozen(ino) {
            return self.open_frozen(request, ino, flags, reply);
        }
        self.on_inode("opendir", request, ino, reply, |dir| {
            self.mount.clone().open(dir, ino, flags, Requester::of(request))
        });
    }

    fn readdir(&self, request: &Request, ino: INodeNo, _: FileHandle, after: u64, reply: ReplyDirectory) {
        if is_frozen(ino) {
            return self.list_frozen(request, ino, after, reply);
        }
        self.on_inode("readdir", request, ino, reply, |dir| self.mount.clone().list(dir, after));
    }

    fn releasedir(&self, request: &Request, ino: INodeNo, handle: FileHandle, _: OpenFlags, reply: ReplyEmpty) {
        if is_frozen(ino) {
            self.mount.snapshots.close(ino);
            return reply.ok();
        }
        self.mount.tree.close_directory(ino);
        self.on_inode("closedir", request, ino, reply, |dir| self.locks.clone().release(dir, ino, handle));
    }

    // File locks. The kernel's ranges include their last byte.

    fn getlk(
        &self, request: &Request, ino: INodeNo, _: FileHandle, owner: LockOwner, first: u64, last: u64,
        kind: LockType, reply: ReplyLock,
    ) {
        if is_frozen(ino) {
            return reply.locked(0, 0, LockType::Unlock, 0);
        }
        let (owner, bytes) = (self.locks.owner(owner, false), first..last.saturating_add(1));
        let lock = FileLock { owner, bytes, exclusive: kind == LockType::Write, pid: 0, serial: 0 };
        let (mount, locks, thread) = (self.mount.clone(), self.locks.clone(), request.pid());
        self.on_inode("fcntl", request, ino, reply, |inode| async move {
            let bytes = mount.meant_range(inode, ino, lock.bytes, thread).await?;
            match kind {
                LockType::Unlock => Ok(mount.client.own_file_lock(inode, owner, &bytes)),
                _ => locks.test(inode, FileLock { bytes, ..lock }).await,
            }
        });
    }

    fn setlk(
        &self, request: &Request, ino: INodeNo, handle: FileHandle, owner: LockOwner, first: u64, last: u64,
        kind: LockType, pid: u32, wait: bool, reply: ReplyEmpty,
    ) {
        if is_frozen(ino) {
            return self.lock_frozen(request, ino, kind, reply);
        }
        let (owner, bytes) = (self.locks.owner(owner, false), first..last.saturating_add(1));
        let (Requester { uid: user, thread, .. }, wait) = (Requester::of(request), wait.then(|| request.request_id()));
        self.on_inode("fcntl", request, ino, reply, |inode| {
            self.locks.clone().set(SetLock { inode, node: ino, handle, owner, bytes, kind, pid, thread, user, wait })
        });
    }

    fn flock(
        &self, request: &Request, ino: INodeNo, handle: FileHandle, owner: LockOwner, kind: LockType,
        pid: u32, wait: bool, reply: ReplyEmpty,
    ) {
        if is_frozen(ino) {
            return self.lock_frozen(request, ino, kind, reply);
        }
        let (owner, wait) = (self.locks.owner(owner, true), wait.then(|| request.request_id()));
        let Requester { uid: user, thread, .. } = Requester::of(request);
        self.on_inode("flock", request, ino, reply, |inode| {
            self.locks.clone().set(SetLock { inode, node: ino, handle, owner, bytes: WHOLE_FILE, kind, pid, thread, user, wait })
        });
    }
}
