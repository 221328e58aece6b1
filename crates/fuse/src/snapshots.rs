//! `.snapshots`, a directory at the top of the mount that no listing shows, and the snapshots in it.
//!
//! Nothing in a snapshot changes, so its nodes need none of the mount's means of keeping the kernel right: no references,
//! notices or page leases. They have a table and numbers of their own. Any request about one that is not served here is
//! refused. The files of [sealed](crate::sealed) trees have such nodes too, with no era.

use std::ffi::OsStr;
use std::future::ready;
use std::sync::Arc;

use bytes::Bytes;
use fuser::{
    Errno, FileAttr, FileHandle, FopenFlags, INodeNo, LockType, OpenFlags, ReplyAttr, ReplyData,
    ReplyDirectory, ReplyEmpty, ReplyEntry, ReplyLseek, ReplyOpen, ReplyXattr, Request, Whence,
};
use futures::future::join_all;
use parking_lot::Mutex;
use sixfold_fs::access_list::Access;
use sixfold_fs::inode::{Attrs, Kind};
use sixfold_fs::item::{DirEntry, NAME_BYTES_MAX, NTACL, Name};
use sixfold_fs::ops::{GetXattr, ListXattrs, Listed, Operation, ReadLink, Seek};
use sixfold_fs::snapshots::{Reader, Reading, catalog};
use sixfold_fs::{Client, Error, Open, Rights};
use sixfold_protocol::hash::HashMap;
use sixfold_protocol::id::Era;
use sixfold_protocol::timing::KERNEL_CACHE_FOR;
use sixfold_protocol::{IO_BYTES_MAX, InodeId, WallTime};

use crate::attrs::file_attr;
use crate::caller::Requester;
use crate::dispatch::{Dispatcher, bytes};
use crate::failure::Result;
use crate::frozen::{FOLDER, is_frozen};
use crate::mount::Mount;
use crate::ops::{Place, USER, dots, encode_list, list_named, measure, rights_to_open, supported};
use crate::reply::{DirectRead, Reply};
use crate::sealed::{FOR_GOOD, Timed};

const FOLDER_NAME: &str = ".snapshots";

/// Whether a name is that of `.snapshots`.
pub(crate) fn is_folder(dir: INodeNo, name: &OsStr) -> bool {
    dir == INodeNo::ROOT && name == FOLDER_NAME
}

pub(crate) struct Snapshots {
    reader: Reader,
    nodes: Mutex<HashMap<INodeNo, Node>>,
    opens: Mutex<HashMap<INodeNo, Vec<Hold>>>,
}

/// What keeps an open file for its program.
enum Hold {
    /// Its tree may be removed.
    Sealed { _open: Open },
    /// Its snapshot may expire.
    Snapshot { _reading: Reading },
}

#[derive(Clone)]
struct Node {
    era: Option<Era>,
    inode: InodeId,
    access: Access,
    lookups: u64,
    way: Way,
}

/// What the [gate](crate::gate) must know of how the kernel has come to a node.
#[derive(Clone)]
pub(crate) enum Way {
    /// A sealed file has this one name.
    Sealed(Place),
    /// These users have found a snapshot's node by a name.
    FoundBy(Vec<u32>),
}

impl Snapshots {
    pub(crate) fn new(client: &Client) -> Self {
        Self { reader: Reader::new(client), nodes: Mutex::default(), opens: Mutex::default() }
    }

    pub(crate) fn forget(&self, number: INodeNo, lookups: u64) {
        let mut nodes = self.nodes.lock();
        if let Some(node) = nodes.get_mut(&number) {
            node.lookups = node.lookups.saturating_sub(lookups);
            if node.lookups == 0 {
                nodes.remove(&number);
            }
        }
    }

    async fn enter(&self, era: Era, inode: InodeId, user: u32) -> Result<FileAttr> {
        let attr = self.enter_with(
            Some(era),
            inode,
            self.reader.access(era, inode).await?,
            Way::FoundBy(Vec::new()),
        );
        if let Some(Node { way: Way::FoundBy(users), .. }) = self.nodes.lock().get_mut(&attr.ino)
            && !users.contains(&user)
        {
            users.push(user);
        }
        Ok(attr)
    }

    /// Counts a lookup, and gives its reply.
    pub(crate) fn enter_with(&self, era: Option<Era>, inode: InodeId, access: Access, way: Way) -> FileAttr {
        let (nodes, mut number) = (&mut *self.nodes.lock(), number_of(era.unwrap_or(Era(u32::MAX)), inode));
        while nodes.get(&number).is_some_and(|other| (other.era, other.inode) != (era, inode)) {
            number = INodeNo(number.0.wrapping_add(2) | FOLDER.0);
        }
        let node = nodes.entry(number).or_insert(Node { era, inode, access, lookups: 0, way });
        node.lookups += 1;
        file_attr(InodeId(number.0), &node.access.attrs)
    }

    /// The error for a change.
    pub(crate) fn refusal(&self, number: INodeNo) -> Errno {
        if self.sealed_file(number).is_some() { Errno::EPERM } else { Errno::EROFS }
    }

    pub(crate) fn sealed_file(&self, number: INodeNo) -> Option<InodeId> {
        self.nodes.lock().get(&number).filter(|node| node.era.is_none()).map(|node| node.inode)
    }

    pub(crate) fn way_to(&self, number: INodeNo) -> Option<Way> {
        self.nodes.lock().get(&number).map(|node| node.way.clone())
    }

    pub(crate) fn is_open(&self, number: INodeNo) -> bool {
        self.opens.lock().contains_key(&number)
    }

    pub(crate) fn close(&self, number: INodeNo) {
        let mut opens = self.opens.lock();
        let last = opens.get_mut(&number).and_then(Vec::pop);
        if opens.get(&number).is_some_and(Vec::is_empty) {
            opens.remove(&number);
        }
        drop((opens, last));
    }

    fn node(&self, number: INodeNo) -> Result<Node> {
        Ok(self.nodes.lock().get(&number).cloned().ok_or(Errno::ESTALE)?)
    }
}

/// A file has another number in each snapshot, or `cp` and `diff` would take the two for one. It is the same on every mount.
fn number_of(era: Era, inode: InodeId) -> INodeNo {
    INodeNo(((inode.0 ^ InodeId(era.0.into()).scatter()) | FOLDER.0).max(FOLDER.0 + 1))
}

/// A count of one link tells `find` that it says nothing of the directories within.
fn folder_attr() -> FileAttr {
    file_attr(InodeId(FOLDER.0), &Attrs { links: 1, ..Attrs::new(Kind::Directory, 0o555, WallTime(0)) })
}

/// Answers a lookup of `.snapshots`. A volume may have had a file of that name before it had snapshots.
pub(crate) async fn or_folder(live: impl Future<Output = Result<FileAttr>>) -> Result<FileAttr> {
    match live.await {
        Err(failure) if failure.errno() == Errno::ENOENT => Ok(folder_attr()),
        found => found,
    }
}

impl Mount {
    /// The inode of any node. `.snapshots` counts as the top.
    pub(crate) fn inode_behind(&self, node: INodeNo) -> InodeId {
        match is_frozen(node) {
            true => self.snapshots.nodes.lock().get(&node).map_or(self.nodes.top, |node| node.inode),
            false => self.nodes.inode(node),
        }
    }

    pub(crate) fn is_in_a_snapshot(&self, node: INodeNo) -> bool {
        is_frozen(node) && self.snapshots.sealed_file(node).is_none()
    }

    async fn lookup_frozen(self: Arc<Self>, dir: INodeNo, name: Name, caller: Requester) -> Result<FileAttr> {
        if name.len() > NAME_BYTES_MAX {
            return Err(Error::NameTooLong.into());
        }
        if dir == FOLDER {
            // A name can be given to another snapshot at any time, so nothing of the catalog is cached.
            let era = catalog(&self.client).await?.find(&name).ok_or(Error::NotFound)?.era;
            let top = self.snapshots.enter(era, self.nodes.top, caller.uid).await;
            return top.map_err(|it| if it.errno() == Errno::ESTALE { Error::NotFound.into() } else { it });
        }
        let Node { era, inode, .. } = self.allowed(dir, caller, Rights::EXECUTE).await?;
        let era = era.ok_or(Error::NotDirectory)?;
        let entry = self.snapshots.reader.entry(era, inode, name).await?.ok_or(Error::NotFound)?;
        self.snapshots.enter(era, entry.inode, caller.uid).await
    }

    async fn apply_frozen<O: Operation>(&self, era: Option<Era>, inode: InodeId, op: O) -> Result<O::Output> {
        Ok(match era {
            Some(era) => self.snapshots.reader.apply(era, inode, op).await?,
            None => self.client.apply(inode, op).await?,
        })
    }

    /// The kernel has checked the caller's rights, but knows nothing of squashing.
    async fn allowed(&self, number: INodeNo, caller: Requester, rights: Rights) -> Result<Node> {
        let node = self.snapshots.node(number)?;
        if self.squashes_root && !self.kernel.is_keeper(caller.thread) {
            self.act(caller, async |client| client.check_access(node.inode, &node.access, rights)).await?;
        }
        Ok(node)
    }

    async fn xattr_frozen(&self, number: INodeNo, name: Option<Name>, caller: Requester) -> Result<Bytes> {
        if number == FOLDER {
            return name.map_or(Ok(Bytes::new()), |_| Err(Errno::ENODATA.into()));
        }
        let Node { era, inode, access, .. } = self.snapshots.node(number)?;
        let Some(name) = name else {
            return Ok(self.shown_xattrs(&self.apply_frozen(era, inode, ListXattrs).await?, caller).await);
        };
        if let Some(kind) = list_named(&name) {
            return Ok(encode_list(access.list(kind).ok_or(Errno::ENODATA)?));
        }
        let name = supported(name)?;
        if name.starts_with(USER) {
            self.allowed(number, caller, Rights::READ).await?;
        } else if self.squashes_root && name != NTACL {
            return Err(Errno::ENODATA.into());
        }
        self.apply_frozen(era, inode, GetXattr(name)).await
    }

    /// Every read here is for the page cache, and may be a fault's. So it waits out an outage as that does.
    async fn read_frozen(self: Arc<Self>, number: INodeNo, offset: u64, length: u32) -> Result<Bytes> {
        let Node { era, inode, .. } = self.snapshots.node(number)?;
        let length = IO_BYTES_MAX.min(length as usize);
        loop {
            let read = match era {
                Some(era) => {
                    self.snapshots.reader.read(era, inode, offset..offset.saturating_add(length as u64)).await
                }
                None => self.client.read(inode, offset, length).await,
            };
            match read {
                Ok(data) => {
                    self.end_outage(inode);
                    self.meter.note(|usage| usage.read_bytes += data.len() as u64);
                    return Ok(data);
                }
                Err(error) => self.wait_out(inode, error).await?,
            }
        }
    }

    async fn list_frozen(self: Arc<Self>, dir: INodeNo, after: u64) -> Result<Vec<Listed>> {
        let line = |position, name, number: INodeNo, kind| Listed {
            position,
            name,
            entry: DirEntry::new(InodeId(number.0), kind),
        };
        if dir == FOLDER {
            let mut lines = dots(InodeId(FOLDER.0), self.nodes.top, after);
            let (top, all) = (self.nodes.top, catalog(&self.client).await?.snapshots);
            // A subfolder is not in the snapshots from before it was made.
            let lacks_top = async |era| {
                top != InodeId::ROOT
                    && self.snapshots.reader.access(era, top).await.is_err_and(|it| it == Error::Gone(top))
            };
            let lacking = join_all(Vec::from_iter(all.iter().map(|it| lacks_top(it.era)))).await;
            for (snapshot, _) in all.into_iter().zip(lacking).filter(|(_, lacks)| !lacks) {
                let (position, top) =
                    (u64::from(snapshot.era.0) + 3, number_of(snapshot.era, self.nodes.top));
                lines.extend(
                    (position > after).then(|| line(position, snapshot.name.into(), top, Kind::Directory)),
                );
            }
            return Ok(lines);
        }
        let Node { era, inode, access, .. } = self.snapshots.node(dir)?;
        let era = era.ok_or(Error::NotDirectory)?;
        let above = if inode == self.nodes.top { FOLDER } else { number_of(era, access.attrs.parent) };
        let mut lines = dots(InodeId(dir.0), InodeId(above.0), after);
        for Listed { position, name, entry } in self.snapshots.reader.list(era, inode, after).await? {
            lines.push(line(position, name, number_of(era, entry.inode), entry.kind));
        }
        Ok(lines)
    }
}

/// The requests about frozen nodes.
impl Dispatcher {
    pub(crate) fn lookup_frozen(&self, request: &Request, dir: INodeNo, name: &OsStr, reply: ReplyEntry) {
        let caller = Requester::of(request);
        self.serve_frozen("lookup", (request, dir), reply, |mount| {
            mount.lookup_frozen(dir, bytes(name), caller)
        });
    }

    pub(crate) fn getattr_frozen(&self, request: &Request, number: INodeNo, reply: ReplyAttr) {
        let attr = match self.mount.snapshots.node(number) {
            _ if number == FOLDER => Ok((folder_attr(), KERNEL_CACHE_FOR)),
            Ok(Node { era: None, inode, access, .. }) => Ok((file_attr(inode, &access.attrs), FOR_GOOD)),
            Ok(Node { access, .. }) if self.mount.sees_safe_modes(Requester::of(request)) => {
                let attrs = Attrs { mode: access.safe_mode(), ..access.attrs };
                Ok((file_attr(InodeId(number.0), &attrs), KERNEL_CACHE_FOR))
            }
            node => node.map(|node| (file_attr(InodeId(number.0), &node.access.attrs), KERNEL_CACHE_FOR)),
        };
        self.serve_frozen("stat", (request, number), Timed(reply), |_| ready(attr));
    }

    pub(crate) fn readlink_frozen(&self, request: &Request, number: INodeNo, reply: ReplyData) {
        self.serve_frozen("readlink", (request, number), reply, async move |mount| {
            let Node { era, inode, .. } = mount.snapshots.node(number)?;
            mount.apply_frozen(era, inode, ReadLink).await
        });
    }

    /// Gives one attribute, or without a `name` the names of all.
    pub(crate) fn xattr_frozen(
        &self,
        request: &Request,
        number: INodeNo,
        name: Option<&OsStr>,
        room: u32,
        reply: ReplyXattr,
    ) {
        let (caller, name) = (Requester::of(request), name.map(bytes));
        self.serve_frozen("getxattr", (request, number), reply, async move |mount| {
            measure(mount.xattr_frozen(number, name, caller).await?, room)
        });
    }

    pub(crate) fn open_frozen(&self, request: &Request, number: INodeNo, flags: OpenFlags, reply: ReplyOpen) {
        let (caller, rights) = (Requester::of(request), rights_to_open(flags));
        self.serve_frozen("open", (request, number), reply, async move |mount| {
            if rights != Rights::READ && rights != Rights::EXECUTE {
                return Err(mount.refusal_to_write(mount.snapshots.refusal(number), caller).await.into());
            }
            if number != FOLDER {
                mount.check_handles_mode(&mount.snapshots.node(number)?.access, rights, caller).await?;
                let hold = match mount.allowed(number, caller, rights).await? {
                    Node { era: Some(era), .. } => {
                        Hold::Snapshot { _reading: mount.snapshots.reader.hold(era) }
                    }
                    Node { inode, .. } => Hold::Sealed { _open: mount.client.open(inode) },
                };
                mount.snapshots.opens.lock().entry(number).or_default().push(hold);
            }
            Ok((FileHandle(0), FopenFlags::FOPEN_KEEP_CACHE | FopenFlags::FOPEN_NOFLUSH))
        });
    }

    pub(crate) fn read_frozen(
        &self,
        request: &Request,
        number: INodeNo,
        offset: u64,
        length: u32,
        reply: ReplyData,
    ) {
        self.serve_frozen("read", (request, number), DirectRead(reply), |mount| {
            mount.read_frozen(number, offset, length)
        });
    }

    pub(crate) fn seek_frozen(
        &self,
        request: &Request,
        number: INodeNo,
        from: u64,
        whence: Whence,
        reply: ReplyLseek,
    ) {
        self.serve_frozen("lseek", (request, number), reply, async move |mount| {
            let Node { era, inode, .. } = mount.snapshots.node(number)?;
            let wants_data = whence == Whence::Data;
            Ok(match era {
                Some(era) => mount.snapshots.reader.seek(era, inode, from, wants_data).await?,
                None => mount.client.seek(inode, Seek { from, wants_data, unsaved: 0..0 }).await?,
            })
        });
    }

    pub(crate) fn list_frozen(&self, request: &Request, dir: INodeNo, after: u64, reply: ReplyDirectory) {
        self.serve_frozen("readdir", (request, dir), reply, |mount| mount.list_frozen(dir, after));
    }

    /// Nobody can have an exclusive lock, so a shared one needs no record.
    pub(crate) fn lock_frozen(&self, request: &Request, number: INodeNo, kind: LockType, reply: ReplyEmpty) {
        let outcome =
            if kind == LockType::Write { Err(self.mount.snapshots.refusal(number).into()) } else { Ok(()) };
        self.serve_frozen("flock", (request, number), reply, |_| ready(outcome));
    }

    fn serve_frozen<R: Reply, T>(
        &self,
        call: &'static str,
        (request, number): (&Request, INodeNo),
        reply: R,
        task: impl FnOnce(Arc<Mount>) -> T,
    ) where
        T: Future<Output = Result<R::Value>> + Send + 'static,
    {
        self.on_node(call, request, number, reply, |_| task(self.mount.clone()));
    }
}
