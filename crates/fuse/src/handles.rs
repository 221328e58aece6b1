//! The files and directories that are open, and the paths by which the log names them.

use std::sync::Arc;
use std::time::Instant;

use fuser::{FileHandle, INodeNo};
use parking_lot::Mutex;
use sixfold_fs::{Client, Open};
use sixfold_protocol::hash::HashMap;
use sixfold_protocol::{Clock, InodeId};
use sixfold_transport::SystemClock;

use crate::notices::Following;
use crate::ops::Place;
use crate::paths::Paths;
use crate::top::Top;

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
    opening: Opening,
    /// When the kernel was last given the size on this handle's behalf: as it was opened, or as it took a file lock.
    caught_up_at: Instant,
    /// The thread whose write was last answered early.
    early_writer: Option<u32>,
    /// It has been polled as a ring polls.
    is_polled: bool,
    _open: Open,
    following: Following,
}

/// Which thread opened a file, and how many nanoseconds after the machine's start.
#[derive(Clone, Copy, Default)]
pub(crate) struct Opening {
    pub(crate) thread: u32,
    pub(crate) at: u64,
    /// The file's access mode. A list of release 0.2.0 has none.
    pub(crate) access: Option<i32>,
}

impl Handles {
    pub(crate) fn new(client: Client, top: Top) -> Self {
        Self {
            client,
            table: Mutex::new(Table { open: HashMap::default(), opened: 0, paths: Paths::new(top) }),
        }
    }

    pub(crate) fn open(&self, inode: InodeId, thread: u32, following: Following) -> FileHandle {
        let (_open, table) = (self.client.open(inode), &mut *self.table.lock());
        table.opened += 1;
        let handle = Handle {
            inode,
            path: table.paths.of(inode),
            opening: Opening {
                thread,
                at: SystemClock.now().0,
                access: Some(following.flags.0 & libc::O_ACCMODE),
            },
            caught_up_at: Instant::now(),
            early_writer: None,
            is_polled: false,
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

    pub(crate) fn opening(&self, id: FileHandle) -> Opening {
        self.table.lock().open.get(&id).map(|handle| handle.opening).unwrap_or_default()
    }

    pub(crate) fn take(&self, id: FileHandle) -> Option<Handle> {
        self.table.lock().open.remove(&id)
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

    pub(crate) fn note_early_write(&self, id: FileHandle, thread: u32) {
        self.table.lock().open.get_mut(&id).into_iter().for_each(|handle| handle.early_writer = Some(thread));
    }

    /// Whether a thread has opened the file, or has made its last early write.
    pub(crate) fn is_written_by(&self, id: FileHandle, thread: u32) -> bool {
        let is_its = |handle: &Handle| handle.opening.thread == thread || handle.early_writer == Some(thread);
        self.table.lock().open.get(&id).is_some_and(is_its)
    }

    pub(crate) fn note_poll(&self, id: FileHandle) {
        self.table.lock().open.get_mut(&id).into_iter().for_each(|handle| handle.is_polled = true);
    }

    pub(crate) fn is_polled(&self, id: FileHandle) -> bool {
        self.table.lock().open.get(&id).is_some_and(|handle| handle.is_polled)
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
