//! A client without FUSE. It asks the servers what a mount would for each call, and has no kernel to keep right.

use std::collections::VecDeque;
use std::ffi::{OsStr, OsString};
use std::io::{self, ErrorKind};
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use sixfold_bench::fs::{FileSystem, OFlags, OpenFile, Stat};
use sixfold_cluster::Connection;
use sixfold_fs::inode::{Attrs, FileLock, FileLockOwner, Kind};
use sixfold_fs::item::Name;
use sixfold_fs::ops::{SetAttrs, SetTime};
use sixfold_fs::{Client, Error, Found, NewInode, Open, Opened, Reference, Rename, Result};
use sixfold_protocol::reference::Flags;
use sixfold_protocol::{IO_BYTES_MAX, InodeId, WallTime};
use sixfold_transport::random;

const WHOLE_FILE: std::ops::Range<u64> = 0..u64::MAX;

#[derive(Clone)]
pub(super) struct Unmounted(pub(super) Connection);

/// What a walk is for, which decides what it asks about its last name.
#[derive(Clone, Copy, PartialEq)]
enum Goal {
    Reach,
    Read,
    Stat,
    StatLink,
}

struct File {
    owner: Unmounted,
    open: Open,
    _following: Reference,
    appends: bool,
    position: AtomicU64,
    lock_owner: FileLockOwner,
    is_locked: AtomicBool,
}

impl Unmounted {
    fn call<T: Send + 'static, F: Future<Output = Result<T>> + Send + 'static>(
        &self,
        call: impl FnOnce(Client) -> F,
    ) -> io::Result<T> {
        self.0.block_on(call(self.0.client().clone())).map_err(|error| {
            let kind = match error {
                Error::NotFound => ErrorKind::NotFound,
                Error::Exists => ErrorKind::AlreadyExists,
                _ => ErrorKind::Other,
            };
            io::Error::new(kind, error)
        })
    }

    fn create(&self, path: &Path, new: NewInode) -> io::Result<()> {
        let path = path.to_owned();
        self.call(|client| async move {
            let (dir, name) = vacant_place(&client, &path).await?;
            client.create(dir, name, new).await.map(drop)
        })
    }
}

fn name(name: &OsStr) -> Name {
    Name::copy_from_slice(name.as_bytes())
}

fn new_inode(kind: Kind, target: &Path) -> NewInode {
    NewInode { kind, mode: 0o755, uid: 0, gid: 0, device: 0, target: name(target.as_os_str()) }
}

fn stat(inode: InodeId, attrs: &Attrs) -> Stat {
    let modified = UNIX_EPOCH + Duration::from_nanos(attrs.mtime.0 as u64);
    Stat { inode: inode.0, size: attrs.size, modified }
}

/// The generator's symlinks are relative, lead downwards, and make no loop.
async fn walk(client: &Client, path: &Path, goal: Goal) -> Result<(InodeId, Attrs)> {
    let (mut names, mut dir) = (VecDeque::from_iter(path.iter().map(name)), InodeId::ROOT);
    while let Some(next) = names.pop_front() {
        let goal = if names.is_empty() { goal } else { Goal::Reach };
        let permissions_suffice = |_| goal == Goal::Reach;
        let Found { inode, attrs, .. } =
            client.lookup_with(dir, next, permissions_suffice, || goal == Goal::Read).await?;
        if attrs.kind == Kind::Symlink && goal != Goal::StatLink {
            let target = client.read_link(inode).await?;
            names = Path::new(OsStr::from_bytes(&target)).iter().map(name).chain(names).collect();
        } else if names.is_empty() {
            return Ok((inode, attrs));
        } else {
            dir = inode;
        }
    }
    Ok((dir, client.permissions(dir).await?))
}

async fn place(client: &Client, path: &Path) -> Result<(InodeId, Name)> {
    let (parent, last) = path.parent().zip(path.file_name()).ok_or(Error::Exists)?;
    Ok((walk(client, parent, Goal::Reach).await?.0, name(last)))
}

/// The kernel looks a name up before it changes it.
async fn looked_up_place(client: &Client, path: &Path) -> Result<(InodeId, Name, bool)> {
    let (dir, name) = place(client, path).await?;
    match client.lookup_with(dir, name.clone(), |_| true, || false).await {
        Err(Error::NotFound) => Ok((dir, name, false)),
        found => found.map(|_| (dir, name, true)),
    }
}

async fn vacant_place(client: &Client, path: &Path) -> Result<(InodeId, Name)> {
    let (dir, name, is_taken) = looked_up_place(client, path).await?;
    if is_taken { Err(Error::Exists) } else { Ok((dir, name)) }
}

async fn open(client: &Client, path: &Path, flags: OFlags) -> Result<Open> {
    let create = |dir, name| client.create_open(dir, name, new_inode(Kind::File, Path::new("")));
    if flags.contains(OFlags::EXCL) {
        let (dir, name) = vacant_place(client, path).await?;
        return Ok(create(dir, name).await?.0);
    }
    let goal = if flags.intersects(OFlags::WRONLY | OFlags::RDWR) { Goal::Reach } else { Goal::Read };
    match client.find_and_open(|| walk(client, path, goal), |found| found.0).await {
        Err(Error::NotFound) if flags.contains(OFlags::CREATE) => {
            let (dir, name) = place(client, path).await?;
            let (Opened::Made(open, _) | Opened::Found(open, _)) =
                client.create_or_find(dir, &name, || create(dir, name.clone())).await?;
            Ok(open)
        }
        found => Ok(found?.0),
    }
}

impl FileSystem for Unmounted {
    fn open(&self, path: &Path, flags: OFlags) -> io::Result<Box<dyn OpenFile>> {
        let (path, mut wanted) = (path.to_owned(), Flags::ATTRIBUTES | Flags::SIZE);
        wanted.set(Flags::WRITES, flags.intersects(OFlags::WRONLY | OFlags::RDWR));
        let (open, _following) = self.call(|client| async move {
            let open = open(&client, &path, flags).await?;
            let (inode, following) = (open.inode(), client.refer(open.inode(), wanted));
            client.access(inode).await?;
            if !client.is_sure(inode, wanted) {
                client.review(inode).await?;
            }
            if flags.contains(OFlags::TRUNC) {
                client.set_attrs(inode, SetAttrs { size: Some(0), ..SetAttrs::default() }).await?;
            }
            Ok((open, following))
        })?;
        Ok(Box::new(File {
            owner: self.clone(),
            open,
            _following,
            appends: flags.contains(OFlags::APPEND),
            position: AtomicU64::new(0),
            lock_owner: FileLockOwner { client: self.0.client().id(), token: random(), flock: true },
            is_locked: AtomicBool::new(false),
        }))
    }

    fn stat(&self, path: &Path, follows: bool) -> io::Result<Stat> {
        let (path, goal) = (path.to_owned(), if follows { Goal::Stat } else { Goal::StatLink });
        self.call(|client| async move { walk(&client, &path, goal).await })
            .map(|(inode, attrs)| stat(inode, &attrs))
    }

    fn list(&self, path: &Path) -> io::Result<Vec<(OsString, bool)>> {
        let path = path.to_owned();
        self.call(|client| async move {
            let ((dir, _), mut lines, mut after) = (walk(&client, &path, Goal::Reach).await?, Vec::new(), 0);
            loop {
                let page = client.list(dir, after).await?;
                let Some(last) = page.last() else { return Ok(lines) };
                after = last.position;
                lines.extend(
                    page.iter()
                        .map(|it| (OsStr::from_bytes(&it.name).into(), it.entry.kind == Kind::Directory)),
                );
            }
        })
    }

    fn create_dir(&self, path: &Path) -> io::Result<()> {
        self.create(path, new_inode(Kind::Directory, Path::new("")))
    }

    fn symlink(&self, target: &Path, path: &Path) -> io::Result<()> {
        self.create(path, new_inode(Kind::Symlink, target))
    }

    fn rename(&self, from: &Path, to: &Path, replaces: bool) -> io::Result<()> {
        let (from, to) = (from.to_owned(), to.to_owned());
        self.call(|client| async move {
            let (from_dir, from_name, _) = looked_up_place(&client, &from).await?;
            let (to_dir, to_name, _) = looked_up_place(&client, &to).await?;
            let how = if replaces { Rename::Replace } else { Rename::NoReplace };
            client.rename(from_dir, from_name, to_dir, to_name, how).await
        })
    }

    fn remove_file(&self, path: &Path) -> io::Result<()> {
        let path = path.to_owned();
        self.call(|client| async move {
            let (dir, name, _) = looked_up_place(&client, &path).await?;
            client.unlink(dir, name).await
        })
    }

    fn remove_dir_all(&self, path: &Path) -> io::Result<()> {
        for (name, is_directory) in self.list(path)? {
            if is_directory {
                self.remove_dir_all(&path.join(name))
            } else {
                self.remove_file(&path.join(name))
            }?;
        }
        let path = PathBuf::from(path);
        self.call(|client| async move {
            let (dir, name) = place(&client, &path).await?;
            client.rmdir(dir, name).await
        })
    }
}

impl File {
    fn unlock(&self) -> io::Result<()> {
        if !self.is_locked.swap(false, Relaxed) {
            return Ok(());
        }
        let (inode, owner) = (self.open.inode(), self.lock_owner);
        self.owner
            .call(|client| async move { client.free_file_lock(inode, owner, WHOLE_FILE).await.map(drop) })
    }
}

impl OpenFile for File {
    fn read_at(&self, bytes: &mut [u8], offset: u64) -> io::Result<usize> {
        let (inode, mut filled) = (self.open.inode(), 0);
        for piece in bytes.chunks_mut(IO_BYTES_MAX) {
            let (at, length) = (offset + filled as u64, piece.len());
            let read = self.owner.call(|client| async move { client.read(inode, at, length).await })?;
            piece[..read.len()].copy_from_slice(&read);
            filled += read.len();
            if read.len() < length {
                break;
            }
        }
        Ok(filled)
    }

    fn write(&self, bytes: &[u8], offset: Option<u64>) -> io::Result<usize> {
        let start = offset.unwrap_or_else(|| self.position.fetch_add(bytes.len() as u64, Relaxed));
        let (inode, appends) = (self.open.inode(), self.appends);
        for (piece, at) in bytes.chunks(IO_BYTES_MAX).zip((start..).step_by(IO_BYTES_MAX)) {
            let data = piece.to_vec().into();
            self.owner.call(|client| async move {
                if appends {
                    client.append(inode, data).await.map(drop)
                } else {
                    client.write(inode, at, data).await
                }
            })?;
        }
        Ok(bytes.len())
    }

    fn stat(&self) -> io::Result<Stat> {
        let inode = self.open.inode();
        self.owner.call(|client| async move { client.stat(inode).await }).map(|attrs| stat(inode, &attrs))
    }

    fn set_modified(&self, time: SystemTime) -> io::Result<()> {
        let time = WallTime(time.duration_since(UNIX_EPOCH).map_err(io::Error::other)?.as_nanos() as i128);
        let (inode, set) =
            (self.open.inode(), SetAttrs { mtime: Some(SetTime::To(time)), ..SetAttrs::default() });
        self.owner.call(|client| async move { client.set_attrs(inode, set).await.map(drop) })
    }

    /// Every write was durable when it returned.
    fn sync_data(&self) -> io::Result<()> {
        Ok(())
    }

    fn lock(&self) -> io::Result<()> {
        let lock = FileLock { owner: self.lock_owner, bytes: WHOLE_FILE, exclusive: true, pid: 0, serial: 0 };
        let (inode, never) = (self.open.inode(), std::future::pending::<()>());
        self.is_locked.store(true, Relaxed);
        self.owner.call(|client| async move { client.wait_for_file_lock(inode, lock, never).await.map(drop) })
    }

    fn close(self: Box<Self>) -> io::Result<()> {
        self.unlock()
    }
}

impl Drop for File {
    fn drop(&mut self) {
        _ = self.unlock();
    }
}
