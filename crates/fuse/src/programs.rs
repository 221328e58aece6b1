//! Which processes count on which file locks, so that a lost lock stops their changes and nobody else's.
//!
//! A lock counts for the process that took it, until that has let go of the file, and for all that descend from it. A `flock`
//! belongs to an open file, so it also counts for whoever has that: its opener, since a shell has a child take the lock, and those
//! that have inherited it, such as a daemon. Where `/proc` does not tell, it counts for every process of the same user.

mod proc;
mod records;

use std::iter;
use std::sync::Arc;
use std::time::Instant;

use fuser::{FileHandle, INodeNo, LockOwner};
use parking_lot::Mutex;
use sixfold_fs::inode::FileLockOwner;
use sixfold_fs::{Client, Program};
use sixfold_protocol::InodeId;
use sixfold_protocol::hash::HashMap;
use sixfold_protocol::timing::DESCRIPTORS_TRUSTED_FOR;

pub(crate) use self::proc::Uptime;
use self::proc::{OpenFiles, Stage, Status};
use self::records::Record;
pub(crate) use self::records::Survivors;
use crate::caller::Requester;
use crate::handles::Handles;
use crate::mount::Mount;
use crate::quirks::{IS_PROC_OURS, KernelTree};

/// Processes come and go while their parents are read, so the walk could otherwise go round.
const GENERATIONS_MAX: usize = 256;
/// A `close` reads no more descriptors than this, or a program with thousands of locks would take minutes to close them.
const DESCRIPTORS_AT_CLOSE_MAX: usize = 256;

/// A process, by its own id or that of any of its threads.
#[derive(Clone, Copy)]
pub(crate) struct Process {
    /// Zero if it is hidden from us.
    pub(crate) id: u32,
    pub(crate) user: u32,
}

impl From<Requester> for Process {
    fn from(caller: Requester) -> Self {
        Self { id: caller.thread, user: caller.uid }
    }
}

impl Process {
    pub(crate) fn is_starting(self) -> bool {
        Status::of(self.id).is_some_and(|status| status.stage == Stage::Starting)
    }

    /// The same by the process's own id, which outlasts the thread.
    pub(crate) fn lasting(self) -> Self {
        Self { id: Status::of(self.id).map_or(0, |status| status.process), ..self }
    }
}

/// Who is behind an owner's locks.
#[derive(Clone)]
struct Locker {
    taker: Process,
    /// For a `flock`, the open file that has it.
    handle: Option<FileHandle>,
    /// When the taker was seen to have neither a descriptor nor a mapping of the file.
    left_at: Option<Instant>,
    /// The threads that are closing a descriptor of that open file, until their stores have been committed.
    closers: Vec<Process>,
    /// The program has let go, and the locks last only until its stores have been committed.
    is_closed: bool,
}

/// Those that hold a lock, or are asking for one.
#[derive(Clone)]
pub(crate) struct Lockers(Arc<Shared>);

struct Shared {
    all: Mutex<HashMap<(InodeId, FileLockOwner), Locker>>,
    record: Mutex<Record>,
    survivors: Mutex<Survivors>,
    tree: Arc<KernelTree>,
    handles: Arc<Handles>,
    /// What has been read since that time. A lost lock can last for days, and meanwhile every change asks after its heirs.
    recent: Mutex<(Instant, Descriptors)>,
}

/// By process. It has nothing for one whose files are hidden.
type Descriptors = HashMap<u32, Option<Arc<OpenFiles>>>;

impl Lockers {
    pub(crate) fn new(
        volume: &str,
        client: &Client,
        survivors: Survivors,
        tree: Arc<KernelTree>,
        handles: Arc<Handles>,
    ) -> Self {
        let (record, survivors) = (Record::new(volume, &client.id().to_string()).into(), survivors.into());
        let recent = Mutex::new((Instant::now(), Descriptors::default()));
        Self(Arc::new(Shared { all: Mutex::default(), record, survivors, tree, handles, recent }))
    }

    pub(crate) fn add(&self, inode: InodeId, owner: FileLockOwner, taker: Process, handle: FileHandle) {
        let handle = owner.flock.then_some(handle);
        let new = Locker { taker, handle, left_at: None, closers: Vec::new(), is_closed: false };
        let all = &mut *self.0.all.lock();
        let locker = all.entry((inode, owner)).or_insert(new.clone());
        // The kernel can give a closed file's token to the next file that is opened.
        if locker.is_closed {
            *locker = new;
        } else if locker.taker.id == taker.id {
            locker.left_at = None;
        }
    }

    /// Must come before a program is told that it has a lock, so that the [next mount](records) knows.
    pub(crate) fn record(&self, lock: (InodeId, FileLockOwner), node: INodeNo) {
        let all = self.0.all.lock();
        let Some((locker, device)) = all.get(&lock).zip(self.0.tree.device()) else { return };
        let opener = locker.handle.and_then(|handle| self.0.handles.opener(handle));
        let heads = [locker.left_at.is_none().then_some(locker.taker), opener];
        self.0.record.lock().note(lock, device, node.0, heads.map(|head| head.map_or(0, |it| it.id)));
    }

    /// Follows the `close` of one descriptor of an open file whose locks belong to these `owners`. Others may keep the locks.
    ///
    /// A taker that has let go of the file no longer counts. Any other closer may have counted only by its descriptor, which
    /// has gone already. So its own stores are committed now, or refused if the locks are lost.
    pub(crate) async fn follow_close<F: Future<Output = ()>>(
        &self,
        (inode, owners): (InodeId, Vec<FileLockOwner>),
        closer: Process,
        attrs: &Mount,
        commit_stores: impl FnOnce(Vec<(INodeNo, InodeId)>) -> F,
    ) {
        let Some(status) = Status::of(closer.id) else { return };
        let edit = |change: &dyn Fn(&mut Locker)| {
            let all = &mut *self.0.all.lock();
            owners.iter().for_each(|owner| all.get_mut(&(inode, *owner)).into_iter().for_each(change));
        };
        let takers = Vec::from_iter(owners.iter().filter_map(|owner| {
            self.0.all.lock().get(&(inode, *owner)).filter(|it| it.left_at.is_none()).map(|it| it.taker.id)
        }));
        if takers.contains(&status.process) {
            if self.has_let_go(closer.id, status.stage, inode, attrs).await {
                edit(&|it| it.left_at = it.left_at.or((it.taker.id == status.process).then(Instant::now)));
                let record = &mut *self.0.record.lock();
                owners.iter().for_each(|owner| record.leave((inode, *owner), status.process));
            }
        } else if status.stage == Stage::Running
            && !attrs.pages.writably_mapped().is_empty()
            && !lineage(closer.id, Status::of).any(|id| takers.contains(&id))
        {
            // A child that tidies its descriptors before `exec` has inherited its parent's files, and stored nothing.
            let has_lock = |open: OpenFiles| open.find(inode, &self.0.tree).is_some();
            let may_be_tidying = self.files_at_close(status.parent).is_some_and(has_lock);
            let open = (!may_be_tidying).then(|| self.files_at_close(status.process)).flatten();
            let files = self.mapped_by(status.process, open, attrs.pages.writably_mapped());
            if files.is_empty() {
                return;
            }
            edit(&|locker| locker.closers.push(closer));
            commit_stores(files).await;
            edit(&|locker| locker.closers.retain(|other| other.id != closer.id));
        }
    }

    /// Those of the `files` whose stores would be put down to a process. It has them `open`, or it or a descendant has opened them.
    fn mapped_by(
        &self,
        process: u32,
        open: Option<OpenFiles>,
        mut files: Vec<(INodeNo, InodeId)>,
    ) -> Vec<(INodeNo, InodeId)> {
        let mut descends = HashMap::default();
        let mut is_in_line = |opener: &Process| {
            let look = || lineage(opener.id, Status::of).any(|id| id == process);
            *descends.entry(opener.id).or_insert_with(look)
        };
        files.retain(|&(_, file)| {
            open.as_ref().is_some_and(|open| open.find(file, &self.0.tree) == Some(true))
                || self.0.handles.storers(file).0.iter().any(&mut is_in_line)
        });
        files
    }

    /// The mount may be a process's parent, but its descriptors are nobody's.
    fn files_at_close(&self, process: u32) -> Option<OpenFiles> {
        let read = || proc::files_open_in(process, DESCRIPTORS_AT_CLOSE_MAX, &self.0.tree);
        (process != std::process::id()).then(read)?
    }

    /// Whether a thread that is waiting in a `close` is seen to have no descriptor of a file, and no mapping. Either keeps a lock.
    async fn has_let_go(&self, thread: u32, stage: Stage, file: InodeId, attrs: &Mount) -> bool {
        let tree = self.0.tree.clone();
        let look = move || {
            proc::files_open_in(thread, DESCRIPTORS_AT_CLOSE_MAX, &tree)
                .is_some_and(|open| open.find(file, &tree).is_none())
                && proc::has_mapped(thread, file, &tree) == Some(false)
        };
        match stage {
            Stage::Running => attrs.read_memory(look).await == Some(true),
            // A read of its mappings would wait for this very `close`.
            Stage::Starting => false,
            Stage::Exiting | Stage::Exited => true,
        }
    }

    pub(crate) fn note_closed(&self, inode: InodeId, owner: FileLockOwner) {
        self.0.all.lock().entry((inode, owner)).and_modify(|locker| locker.is_closed = true);
    }

    pub(crate) fn remove(&self, inode: InodeId, owner: FileLockOwner) {
        let all = &mut *self.0.all.lock();
        all.remove(&(inode, owner));
        self.0.record.lock().erase((inode, owner));
    }

    /// The processes that have taken locks on a file, and have not left them to others.
    pub(crate) fn takers(&self, file: InodeId) -> Vec<u32> {
        let all = self.0.all.lock();
        let lockers = all.iter().filter(|((inode, _), it)| *inode == file && it.left_at.is_none());
        lockers.map(|(_, locker)| locker.taker.id).collect()
    }

    /// A client whose changes fail while the caller has a lock that is lost.
    pub(crate) fn guard_call(&self, client: Client, caller: Requester) -> Client {
        self.guard(client, || (vec![caller.into()], Instant::now()), None)
    }

    /// The same for a write-back to a `file`, whose stores any of its openers may have made, or a process that inherited it.
    pub(crate) fn guard_stores(&self, client: Client, file: InodeId) -> Client {
        self.guard(client, || self.0.handles.storers(file), Some(file))
    }

    fn guard(
        &self,
        client: Client,
        authors: impl FnOnce() -> (Vec<Process>, Instant),
        mapped: Option<InodeId>,
    ) -> Client {
        if self.0.all.lock().is_empty() && !self.0.survivors.lock().remain() {
            return client;
        }
        let ((authors, since), (statuses, open_files)) = (authors(), Default::default());
        let shared = self.0.clone();
        client.for_program(Arc::new(Authors { shared, authors, since, mapped, statuses, open_files }))
    }
}

/// A thread that reads into its own buffer.
#[derive(Clone, Copy)]
pub(crate) struct ReadOrigin {
    pub(crate) handle: FileHandle,
    pub(crate) thread: u32,
    /// The owner of its process's `fcntl` locks.
    pub(crate) owner: LockOwner,
}

pub(crate) struct Reading<'a>(pub(crate) &'a Lockers, pub(crate) ReadOrigin);

/// Every reader has the locked file open, so a descriptor proves nothing here. Where `/proc` does not tell, the read goes ahead.
impl Program for Reading<'_> {
    fn counts_on(&self, inode: InodeId, owner: FileLockOwner) -> bool {
        let Self(Lockers(shared), reader) = self;
        let locker = shared.all.lock().get(&(inode, owner)).filter(|it| !it.is_closed).cloned();
        locker.is_some_and(|Locker { taker, handle, left_at, .. }| {
            handle.map_or(owner.token == reader.owner.0, |handle| handle == reader.handle)
                || left_at.is_none() && lineage(reader.thread, Status::of).any(|id| id == taker.id)
        })
    }
}

/// The processes behind one change, and what has been read from `/proc` for it.
struct Authors {
    shared: Arc<Shared>,
    authors: Vec<Process>,
    /// When the call began, or the mapped file was opened. A taker that left later may have made the stores under its lock, or
    /// have passed on the mapping together with the lock.
    since: Instant,
    /// The file, if the change is a write-back.
    mapped: Option<InodeId>,
    statuses: Mutex<HashMap<u32, Option<Status>>>,
    /// A change asks about every lock that is in doubt, and one program may have thousands.
    open_files: Mutex<Descriptors>,
}

impl Program for Authors {
    fn lost_earlier(&self) -> Option<InodeId> {
        self.shared.survivors.lock().remain().then_some(())?;
        let mut line = self.authors.iter().flat_map(|author| self.lineage(author.id));
        line.find_map(|process| self.shared.survivors.lock().lost_by(process))
    }

    fn counts_on(&self, inode: InodeId, owner: FileLockOwner) -> bool {
        let locker = self.shared.all.lock().get(&(inode, owner)).cloned();
        let Some(Locker { taker, handle, left_at, closers, .. }) =
            locker.filter(|it| self.mapped.is_some() || !it.is_closed)
        else {
            return false;
        };
        let opener = handle.and_then(|handle| self.shared.handles.opener(handle));
        let opener = opener.filter(|it| self.has_open(it.id, inode) != Some(false));
        let is_orphaned = iter::once(taker).chain(opener).all(|head| self.living(head).is_none());

        let has_left = left_at.is_some_and(|at| at < self.since);
        let closers = closers.into_iter().filter(|_| self.mapped.is_some());
        let heads = Vec::from_iter((!has_left).then_some(taker).into_iter().chain(opener).chain(closers));
        let living = Vec::from_iter(heads.iter().filter_map(|head| self.living(*head)));
        if self.mapped.is_some_and(|file| living.iter().any(|head| self.may_store(*head, file))) {
            return true;
        }
        let is_head = |id| heads.iter().any(|head| head.id == id) || living.contains(&id);
        self.authors.iter().any(|author| {
            let is_same_user = author.user == taker.user;
            if author.id == 0 || taker.id == 0 || !*IS_PROC_OURS {
                is_same_user
            } else if self.lineage(author.id).any(is_head) {
                true
            } else if is_orphaned || self.lineage(author.id).any(|id| id == taker.id) {
                self.works_with(author.id, inode).unwrap_or(is_same_user)
            } else {
                handle.is_some_and(|handle| self.has_inherited(author.id, inode, handle))
            }
        })
    }
}

impl Authors {
    fn status(&self, id: u32) -> Option<Status> {
        *self.statuses.lock().entry(id).or_insert_with(|| Status::of(id))
    }

    /// The process's own id, unless it has exited.
    fn living(&self, process: Process) -> Option<u32> {
        self.status(process.id).filter(|status| status.stage != Stage::Exited).map(|status| status.process)
    }

    fn lineage(&self, thread: u32) -> impl Iterator<Item = u32> {
        lineage(thread, |id| self.status(id))
    }

    fn open_files(&self, process: u32) -> Option<Arc<OpenFiles>> {
        let read = || proc::files_open_in(process, usize::MAX, &self.shared.tree).map(Arc::new);
        self.open_files.lock().entry(process).or_insert_with(read).clone()
    }

    /// Gives nothing if the process's files are hidden.
    fn has_open(&self, process: u32, file: InodeId) -> Option<bool> {
        Some(self.open_files(process)?.find(file, &self.shared.tree).is_some())
    }

    /// Whether an author or one of its ancestors has a file open. The opener of a mapped file may have exited long ago. It
    /// then says nothing of who has made the stores, and to guess would drop those of a daemon that has no lock.
    fn works_with(&self, author: u32, file: InodeId) -> Option<bool> {
        if self.mapped.is_some() && self.status(author).is_none_or(|status| status.stage == Stage::Exited) {
            return Some(false);
        }
        let mut ancestors = self.lineage(author).skip(1);
        Some(self.has_open(author, file)? || ancestors.any(|id| self.has_open(id, file) == Some(true)))
    }

    /// Whether an author or an ancestor has a descriptor of a file that seems to be of the `locked` open file.
    ///
    /// `/proc` does not say which open file a descriptor is of. So it is put down to any other whose opener is in the same line,
    /// as a waiter's is, or has passed that file on.
    fn has_inherited(&self, author: u32, file: InodeId, locked: FileHandle) -> bool {
        let has_it = |id| self.had_open_lately(id, file) && self.has_open(id, file) == Some(true);
        let Some(heir) = self.lineage(author).find(|&id| has_it(id)) else { return false };
        let may_be_source = |opener: Process| {
            self.living(opener).is_none_or(|opener| {
                self.lineage(heir).any(|id| id == opener) || !self.had_open_lately(opener, file)
            })
        };
        !self.shared.handles.other_openers(file, locked).into_iter().any(may_be_source)
    }

    /// Like `has_open`, from a recent reading. An heir has had its descriptor from its start.
    fn had_open_lately(&self, process: u32, file: InodeId) -> bool {
        let (read_from, all) = &mut *self.shared.recent.lock();
        if read_from.elapsed() >= DESCRIPTORS_TRUSTED_FOR {
            (*read_from, *all) = (Instant::now(), Descriptors::default());
        }
        let open = all.entry(process).or_insert_with(|| self.open_files(process));
        open.as_ref().is_some_and(|open| open.find(file, &self.shared.tree).is_some())
    }

    /// Whether a process has a file open to read and write. Its list of mappings would say more, but a read of that list can wait
    /// for an `munmap` that is waiting for this very write-back.
    ///
    /// A process whose files are hidden may have inherited whatever its ancestors have mapped, back to the last `execve`.
    fn may_store(&self, process: u32, file: InodeId) -> bool {
        let is_author = |id| self.authors.iter().any(|author| author.id == id);
        match self.open_files(process) {
            Some(open) => open.find(file, &self.shared.tree) == Some(true),
            None if proc::hides_files(process) => self
                .lineage(process)
                .find(|&id| is_author(id) || !proc::is_plain_fork(id))
                .is_some_and(is_author),
            None => false,
        }
    }
}

pub(crate) fn ancestors(process: u32) -> impl Iterator<Item = u32> {
    lineage(process, Status::of).skip(1)
}

/// A thread's process, and its ancestors. The mount may descend from a program with a lock, but does not work for it.
fn lineage(thread: u32, status: impl Fn(u32) -> Option<Status>) -> impl Iterator<Item = u32> {
    let process = status(thread).map_or(thread, |status| status.process);
    let line = iter::successors(Some(process), move |&id| Some(status(id)?.parent));
    line.take_while(|&id| id != 0 && id != std::process::id()).take(GENERATIONS_MAX)
}
