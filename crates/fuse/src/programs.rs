//! Which processes count on which file locks, so that a lost lock stops their changes and nobody else's.
//!
//! A lock counts for the process that took it, and for all that descend from it. A `flock` counts for the process that opened
//! its file too, while that has it open, since a shell has a child take the lock. If those have exited, it counts for whoever has
//! the file open, such as a daemon. Where `/proc` does not tell, it counts for every process of the same user.

use std::sync::Arc;
use std::{fs, iter};

use parking_lot::Mutex;
use sixfold_fs::inode::FileLockOwner;
use sixfold_fs::{Client, Program};
use sixfold_protocol::InodeId;
use sixfold_protocol::hash::HashMap;

use crate::caller::Caller;
use crate::quirks::IS_PROC_OURS;

/// Processes come and go while their parents are read, so the walk could otherwise go round.
const GENERATIONS_MAX: usize = 256;

/// A process, by its own id or that of any of its threads.
#[derive(Clone, Copy)]
pub(crate) struct Process {
    /// Zero if it is hidden from us.
    pub(crate) id: u32,
    pub(crate) user: u32,
}

impl From<Caller> for Process {
    fn from(caller: Caller) -> Self {
        Self { id: caller.thread, user: caller.uid }
    }
}

impl Process {
    /// The same by the process's own id, which outlasts the thread.
    pub(crate) fn lasting(self) -> Self {
        Self { id: Status::of(self.id).map_or(0, |status| status.process), ..self }
    }
}

/// Who is behind an owner's locks.
#[derive(Clone, Copy)]
struct Locker {
    process: Process,
    opener: Option<Process>,
    /// The program has let go, and the locks last only until its stores have been committed.
    is_closed: bool,
}

/// Those that hold a lock, or are asking for one.
#[derive(Clone, Default)]
pub(crate) struct Lockers(Arc<Mutex<HashMap<(InodeId, FileLockOwner), Locker>>>);

impl Lockers {
    pub(crate) fn add(
        &self,
        inode: InodeId,
        owner: FileLockOwner,
        process: Process,
        opener: Option<Process>,
    ) {
        let (lockers, new) = (&mut *self.0.lock(), Locker { process, opener, is_closed: false });
        let locker = lockers.entry((inode, owner)).or_insert(new);
        // The kernel can give a closed file's token to the next file that is opened.
        if locker.is_closed {
            *locker = new;
        }
    }

    pub(crate) fn note_closed(&self, inode: InodeId, owner: FileLockOwner) {
        self.0.lock().entry((inode, owner)).and_modify(|locker| locker.is_closed = true);
    }

    pub(crate) fn remove(&self, inode: InodeId, owner: FileLockOwner) {
        self.0.lock().remove(&(inode, owner));
    }

    /// A client whose changes fail while the caller has a lock that is lost.
    pub(crate) fn guard_call(&self, client: Client, caller: Caller) -> Client {
        self.guard(client, || vec![caller.into()], None)
    }

    /// The same for a write-back to a `file`, whose stores any of its `openers` may have made, or a process that inherited it.
    pub(crate) fn guard_stores(
        &self,
        client: Client,
        file: InodeId,
        openers: impl FnOnce() -> Vec<Process>,
    ) -> Client {
        self.guard(client, openers, Some(file))
    }

    fn guard(
        &self,
        client: Client,
        authors: impl FnOnce() -> Vec<Process>,
        mapped: Option<InodeId>,
    ) -> Client {
        if self.0.lock().is_empty() {
            return client;
        }
        let (statuses, open_files) = Default::default();
        client.for_program(Arc::new(Authors {
            lockers: self.clone(),
            authors: authors(),
            mapped,
            statuses,
            open_files,
        }))
    }
}

/// The processes behind one change, and what has been read from `/proc` for it.
struct Authors {
    lockers: Lockers,
    authors: Vec<Process>,
    /// The file, if the change is a write-back.
    mapped: Option<InodeId>,
    statuses: Mutex<HashMap<u32, Option<Status>>>,
    /// By process. A change asks about every lock that is in doubt, and one program may have thousands.
    open_files: Mutex<HashMap<u32, Option<Arc<OpenFiles>>>>,
}

impl Program for Authors {
    fn counts_on(&self, inode: InodeId, owner: FileLockOwner) -> bool {
        let locker = self.lockers.0.lock().get(&(inode, owner)).copied();
        let Some(Locker { process, opener, .. }) = locker.filter(|it| self.mapped.is_some() || !it.is_closed)
        else {
            return false;
        };
        let opener = opener.filter(|it| self.has_open(it.id, inode) != Some(false));
        let heads = || iter::once(process).chain(opener);
        let living =
            Vec::from_iter(heads().filter_map(|head| self.status(head.id)).filter(|it| !it.has_exited));
        if self.mapped.is_some_and(|file| living.iter().any(|head| self.may_store(head.process, file))) {
            return true;
        }
        let is_head = |id| heads().any(|head| head.id == id) || living.iter().any(|head| head.process == id);
        self.authors.iter().any(|author| {
            let is_same_user = author.user == process.user;
            if author.id == 0 || process.id == 0 || !*IS_PROC_OURS {
                return is_same_user;
            }
            self.lineage(author.id).any(is_head)
                || living.is_empty() && self.works_with(author.id, inode).unwrap_or(is_same_user)
        })
    }
}

impl Authors {
    fn status(&self, id: u32) -> Option<Status> {
        *self.statuses.lock().entry(id).or_insert_with(|| Status::of(id))
    }

    /// A thread's process, and its ancestors. The mount may descend from a program with a lock, but does not work for it.
    fn lineage(&self, thread: u32) -> impl Iterator<Item = u32> {
        let process = self.status(thread).map_or(thread, |status| status.process);
        let line = iter::successors(Some(process), |&id| Some(self.status(id)?.parent));
        line.take_while(|&id| id != 0 && id != std::process::id()).take(GENERATIONS_MAX)
    }

    fn open_files(&self, process: u32) -> Option<Arc<OpenFiles>> {
        self.open_files.lock().entry(process).or_insert_with(|| files_open_in(process).map(Arc::new)).clone()
    }

    /// Gives nothing if the process's files are hidden.
    fn has_open(&self, process: u32, file: InodeId) -> Option<bool> {
        Some(self.open_files(process)?.contains_key(&file.0))
    }

    /// Whether an author or one of its ancestors has a file open. The opener of a mapped file may have exited long ago. It
    /// then says nothing of who has made the stores, and to guess would drop those of a daemon that has no lock.
    fn works_with(&self, author: u32, file: InodeId) -> Option<bool> {
        if self.mapped.is_some() && self.status(author).is_none_or(|status| status.has_exited) {
            return Some(false);
        }
        let mut ancestors = self.lineage(author).skip(1);
        Some(self.has_open(author, file)? || ancestors.any(|id| self.has_open(id, file) == Some(true)))
    }

    /// Whether a process has a file open to read and write. Its list of mappings would say more, but a read of that list can wait
    /// for an `munmap` that is waiting for this very write-back.
    fn may_store(&self, process: u32, file: InodeId) -> bool {
        self.open_files(process).is_some_and(|open| open.get(&file.0) == Some(&true))
    }
}

#[derive(Clone, Copy)]
struct Status {
    process: u32,
    parent: u32,
    has_exited: bool,
}

impl Status {
    fn of(thread: u32) -> Option<Self> {
        let status = IS_PROC_OURS.then(|| fs::read(format!("/proc/{thread}/status")).ok())??;
        let status = String::from_utf8_lossy(&status);
        let (process, parent) =
            (field(&status, "Tgid:")?.parse().ok()?, field(&status, "PPid:")?.parse().ok()?);
        Some(Self { process, parent, has_exited: field(&status, "State:")?.starts_with(['Z', 'X']) })
    }
}

/// By inode number, whether some descriptor is open to read and write.
type OpenFiles = HashMap<u64, bool>;

/// Unlike a `stat` of each descriptor, this makes no request to the mount. Linux gives the numbers from 5.14 on.
fn files_open_in(process: u32) -> Option<OpenFiles> {
    let descriptors = IS_PROC_OURS.then(|| fs::read_dir(format!("/proc/{process}/fdinfo")).ok())??;
    let read = |path| {
        let info = fs::read_to_string(path).ok()?;
        let flags = i32::from_str_radix(field(&info, "flags:")?, 8).ok()?;
        Some((field(&info, "ino:")?.parse().ok()?, flags & libc::O_ACCMODE == libc::O_RDWR))
    };
    let mut files = OpenFiles::default();
    for (number, may_store) in descriptors.filter_map(|descriptor| read(descriptor.ok()?.path())) {
        *files.entry(number).or_default() |= may_store;
    }
    (!files.is_empty()).then_some(files)
}

fn field<'a>(text: &'a str, name: &str) -> Option<&'a str> {
    text.lines().find_map(|line| line.strip_prefix(name)).map(str::trim)
}
