//! The files and directories that are open, and the paths by which the log names them.

use std::sync::Arc;
use std::time::Instant;

use fuser::{FileHandle, INodeNo, OpenFlags};
use parking_lot::Mutex;
use sixfold_fs::{Client, Open};
use sixfold_protocol::InodeId;
use sixfold_protocol::hash::HashMap;

use crate::notices::Following;
use crate::ops::Place;
use crate::paths::Paths;
use crate::programs::{Process, Uptime};
use crate::quirks::ShortReads;

pub(crate) struct Handles {
    client: Client,
    table: Mutex<Table>,
}

struct Table {
    open: HashMap<FileHandle, Handle>,
    opened: u64,
    paths: Paths,
}

/// An open file or directory. Its inode stays alive, named or not, until this is dropped.
pub(crate) struct Handle {
    inode: InodeId,
    path: Arc<str>,
    opener: Process,
    opened_at: Instant,
    /// Whether stores can be made through a shared mapping of it.
    may_store: bool,
    write_back: WriteBack,
    refusal: Option<Refusal>,
    /// When the kernel was last given the size on this handle's behalf: as it was opened, or as it took a file lock.
    caught_up_at: Instant,
    /// Whether `sendfile` or `splice` has read through this handle, once it has had a read for the page cache.
    splices: Option<bool>,
    short_reads: Arc<ShortReads>,
    _open: Open,
    following: Following,
}

/// Whether the pages that are mapped through a handle may be committed.
#[derive(Clone, Copy, PartialEq)]
enum WriteBack {
    Allowed,
    /// A lost file lock on the inode was let go at that time, and the pages may have stores that were made under it.
    RefusedSince(Instant),
    /// By that time the kernel had dropped all such pages.
    AllowedFrom(Instant),
    /// The mount has lost its claim on shared memory. A program that goes on using that memory knows nothing of the loss.
    RefusedForGood,
}

impl WriteBack {
    fn allows(self, began: Instant) -> bool {
        match self {
            Self::Allowed => true,
            Self::AllowedFrom(from) => began > from,
            Self::RefusedSince(_) | Self::RefusedForGood => false,
        }
    }
}

/// The last refusal of stores that may have been made through a handle.
struct Refusal {
    at: Option<Uptime>,
    /// The processes that have been told of it, or are left to the kernel.
    told: Vec<u32>,
}

impl Handles {
    pub(crate) fn new(client: Client) -> Self {
        Self { client, table: Mutex::new(Table { open: HashMap::default(), opened: 0, paths: Paths::new() }) }
    }

    pub(crate) fn open(
        &self,
        inode: InodeId,
        flags: OpenFlags,
        opener: Process,
        following: Following,
    ) -> FileHandle {
        let may_store = flags.0 & libc::O_ACCMODE == libc::O_RDWR;
        let opener = if may_store { opener.lasting() } else { opener };
        let (_open, table) = (self.client.open(inode), &mut *self.table.lock());
        table.opened += 1;
        let handle = Handle {
            inode,
            path: table.paths.of(inode),
            opener,
            opened_at: Instant::now(),
            may_store,
            write_back: WriteBack::Allowed,
            refusal: None,
            caught_up_at: Instant::now(),
            splices: None,
            short_reads: Arc::default(),
            _open,
            following,
        };
        table.open.insert(FileHandle(table.opened), handle);
        FileHandle(table.opened)
    }

    pub(crate) fn node(&self, id: FileHandle) -> Option<INodeNo> {
        self.table.lock().open.get(&id).map(|handle| handle.following.node)
    }

    pub(crate) fn is_open(&self, inode: InodeId) -> bool {
        self.table.lock().open.values().any(|handle| handle.inode == inode)
    }

    pub(crate) fn take(&self, id: FileHandle) -> Option<Handle> {
        self.table.lock().open.remove(&id)
    }

    pub(crate) fn opener(&self, id: FileHandle) -> Option<Process> {
        self.table.lock().open.get(&id).map(|handle| handle.opener)
    }

    /// The openers of a file's other handles.
    pub(crate) fn other_openers(&self, inode: InodeId, id: FileHandle) -> Vec<Process> {
        let table = self.table.lock();
        let others = table.open.iter().filter(|(other, handle)| handle.inode == inode && **other != id);
        others.map(|(_, handle)| handle.opener).collect()
    }

    /// Who may have made the stores into a file's mapped pages, and from when on. A write-back does not say.
    pub(crate) fn storers(&self, inode: InodeId) -> (Vec<Process>, Instant) {
        let table = self.table.lock();
        let handles = table.open.values().filter(|handle| handle.inode == inode && handle.may_store);
        let since = handles.clone().map(|handle| handle.opened_at).min();
        (handles.map(|handle| handle.opener).collect(), since.unwrap_or_else(Instant::now))
    }

    /// Notes that a write-back has failed.
    ///
    /// The kernel tells only the first to ask of those that share an open file, and of those that close the file. The stores may
    /// have been another's. So the mount tells all of them, except an opener that `is_first`.
    pub(crate) fn note_refused_stores(&self, inode: InodeId, is_first: impl Fn(u32) -> bool) {
        let at = Uptime::now();
        for handle in self.table.lock().open.values_mut().filter(|it| it.inode == inode && it.may_store) {
            let opener = handle.opener.id;
            let knows_earlier = handle.refusal.as_ref().is_none_or(|earlier| earlier.told.contains(&opener));
            let told = Vec::from_iter((knows_earlier && is_first(opener)).then_some(opener));
            handle.refusal = Some(Refusal { at, told });
        }
    }

    /// If a caller of `fsync` or `close` has yet to hear of such a refusal, when that was. Each process hears once.
    pub(crate) fn take_report(&self, id: FileHandle, caller: Process) -> Option<Option<Uptime>> {
        let table = &mut *self.table.lock();
        let refusal = table.open.get_mut(&id)?.refusal.as_mut()?;
        let process = caller.lasting().id;
        (!refusal.told.contains(&process)).then(|| refusal.told.push(process)).map(|()| refusal.at)
    }

    /// Makes the write-back of mapped pages fail for every handle that `inode` has now.
    pub(crate) fn refuse_write_back(&self, inode: InodeId, is_for_good: bool) {
        for handle in self.table.lock().open.values_mut().filter(|handle| handle.inode == inode) {
            let is_for_good = is_for_good || handle.write_back == WriteBack::RefusedForGood;
            handle.write_back =
                if is_for_good { WriteBack::RefusedForGood } else { WriteBack::RefusedSince(Instant::now()) };
        }
    }

    /// Ends that, once the kernel has dropped every page that `node` had at the time `dropped_from`.
    pub(crate) fn allow_write_back(&self, node: INodeNo, dropped_from: Instant) {
        for handle in self.table.lock().open.values_mut() {
            if matches!(handle.write_back, WriteBack::RefusedSince(since) if since < dropped_from)
                && handle.following.node == node
            {
                handle.write_back = WriteBack::AllowedFrom(Instant::now());
            }
        }
    }

    /// Whether a write-back that `began` at that time may be committed.
    pub(crate) fn may_write_back(&self, id: FileHandle, began: Instant) -> bool {
        self.table.lock().open.get(&id).is_none_or(|handle| handle.write_back.allows(began))
    }

    /// The same, for pages that may have been mapped through any handle of `inode`.
    pub(crate) fn may_all_write_back(&self, inode: InodeId, began: Instant) -> bool {
        self.table.lock().open.values().all(|handle| handle.inode != inode || handle.write_back.allows(began))
    }

    pub(crate) fn note_caught_up(&self, id: FileHandle) {
        self.table
            .lock()
            .open
            .get_mut(&id)
            .into_iter()
            .for_each(|handle| handle.caught_up_at = Instant::now());
    }

    pub(crate) fn caught_up_at(&self, id: FileHandle) -> Option<Instant> {
        self.table.lock().open.get(&id).map(|handle| handle.caught_up_at)
    }

    pub(crate) fn splices(&self, id: FileHandle) -> Option<bool> {
        self.table.lock().open.get(&id)?.splices
    }

    pub(crate) fn note_page_read(&self, id: FileHandle, is_splice: bool) {
        if let Some(handle) = self.table.lock().open.get_mut(&id) {
            *handle.splices.get_or_insert_default() |= is_splice;
        }
    }

    pub(crate) fn short_reads(&self, id: FileHandle) -> Arc<ShortReads> {
        self.table.lock().open.get(&id).map(|handle| handle.short_reads.clone()).unwrap_or_default()
    }

    pub(crate) fn note_name(&self, place: &Place, inode: InodeId) {
        self.table.lock().paths.remember(place.dir, &place.name, inode);
    }

    /// The path by which an inode was opened, or else last reached. It may be wrong, so nothing may depend on it.
    pub(crate) fn path(&self, inode: InodeId) -> Arc<str> {
        let table = self.table.lock();
        let opened = table.open.values().find(|handle| handle.inode == inode);
        opened.map_or_else(|| table.paths.of(inode), |handle| handle.path.clone())
    }
}
