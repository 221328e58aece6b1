//! Answers each lookup with a node from which the kernel will draw no wrong conclusion.

use std::sync::Arc;
use std::time::{Duration, Instant};

use fuser::{Errno, INodeNo};
use parking_lot::Mutex;
use sixfold_fs::inode::Attrs;
use sixfold_fs::item::DirEntry;
use sixfold_fs::pointer::Stamp;
use sixfold_fs::{Client, Detail, Error, Rename};
use sixfold_protocol::InodeId;

use super::ProcReaders;
use super::history::{Context, DueMove, FirstAnswer, Lookup, RequestHistory, Risk};
use super::link_count::LinkCount;
use super::moves::false_if_gone;
use super::repeats::Repeats;
use super::searches::{self, IsLate};
use super::syscall::{Look, Syscall};
use crate::devices::Device;
use crate::failure::{Failure, Result};
use crate::kernel::{Kernel, Lane, behaviour};
use crate::nodes::{Found, Nodes};
use crate::ops::Place;

/// A caller that waits for a search may hold the kernel's rename lock, and so keep every other move on this machine waiting.
const SEARCH_MAX: Duration = Duration::from_millis(500);

/// A model of the kernel's tree of nodes. It must be told of every request that changes that tree.
pub(crate) struct KernelTree {
    client: Client,
    nodes: Arc<Nodes>,
    pub(super) history: Mutex<RequestHistory>,
    repeats: Repeats,
    kernel: Arc<dyn Kernel>,
    proc: ProcReaders,
}

impl KernelTree {
    pub(crate) fn new(client: Client, nodes: Arc<Nodes>, proc: ProcReaders, kernel: Arc<dyn Kernel>) -> Self {
        Self { repeats: Repeats::new(client.clone()), client, nodes, history: Mutex::default(), kernel, proc }
    }

    pub(crate) fn device(&self) -> Option<Device> {
        Some(self.kernel.device())
    }

    pub(crate) fn inode(&self, node: INodeNo) -> InodeId {
        self.nodes.inode(node)
    }

    /// Runs the `search` for a name, and chooses the node with which the kernel is answered.
    ///
    /// The kernel asks twice for a name that has been replaced, and the second search is given the entry that the first has found.
    /// That is left out if the directory has given any other node a name meanwhile, which the older answer could take away again.
    pub(crate) async fn lookup<F: Future<Output = Result<sixfold_fs::Found>>>(
        &self,
        place: &Place,
        (look, is_own): (&Look<'_>, bool),
        search: impl Fn(Option<DirEntry>) -> F,
    ) -> Result<(INodeNo, sixfold_fs::Found)> {
        let thread = look.thread;
        let context = &self.history.lock().begin_lookup(thread, place);
        let namings = self.nodes.lock().namings_in(place.node);
        let first = context.first.filter(|first| first.namings == namings);
        let began = first.map_or_else(Instant::now, |first| first.began);
        let is_repeat = self.is_repeat(thread).await;
        if is_repeat {
            self.repeats.expect(thread);
        }
        let (open, result @ sixfold_fs::Found { inode, stamp, attrs, .. }) =
            if let Some(stand_in) = context.stand_in {
                (None, stand_in)
            } else if self.repeats.is_expected(thread) {
                let opened = self.client.find_and_open(|| search(None), |found| found.inode);
                let (open, found) = Box::pin(opened).await?;
                (Some(open), found)
            } else {
                (None, search(first.map(|first| first.entry)).await?)
            };
        let mut found = Found::plain(place, inode, began);
        if let Some(source) = &context.source
            && !self.are_hard_links(source, place, inode, &attrs).await
        {
            if self.may_hide_target(source, place, (inode, stamp), look).await? {
                return Err(Errno::ENOENT.into());
            }
            // The kernel would skip a rename between equal nodes, and takes a replaced node for deleted.
            found.is_private = source.inode == inode;
        }
        let stand_in = (result.detail == Detail::Kind).then_some(result);
        found.is_private |= stand_in.is_some();
        // The kernel will take the victim for dead, whichever directory has the name by then. Nobody else must have that node.
        found.is_private |= is_repeat
            && inode.is_directory()
            && self.may_lose_victim(place, thread, context.source.is_some() && attrs.size == 0)
            && !self.is_in_use(inode, self.directory_at(place), place).await;
        found.false_ancestor = self.false_ancestor(inode, context.other_dir, thread).await?;
        let moved = self.nodes.lock().node_to_move(inode, place);
        let gets_stand_in = match &moved {
            Some(_) if is_own => {
                found.may_move = true;
                false
            }
            Some((node, from)) => {
                self.plan_move(&mut found, (*node, from), (thread, context), is_repeat).await?
            }
            None => false,
        };

        let (node, is_moving) = self.nodes.lock().enter(&found);
        self.nodes.lock().note_ctime(node, attrs.ctime);
        self.nodes.lock().note_link(node, stamp);
        if let Some(open) = open {
            self.repeats.keep(thread, node, open);
        }
        let entry = DirEntry { inode, kind: attrs.kind, stamp };
        let first = (first.is_none() && !inode.is_directory()).then_some(FirstAnswer {
            entry,
            began,
            namings: namings.wrapping_add(1),
        });
        let lookup = Lookup { place: place.clone(), inode, node, links: attrs.links, began, stand_in, first };
        let mut history = self.history.lock();
        if let Some((moved, _)) = moved.filter(|_| (is_moving || gets_stand_in) && !is_own) {
            history.follow_next(thread, DueMove { node: moved, found: Some(lookup.clone()) });
        }
        history.note_lookup(thread, lookup);
        Ok((node, result))
    }

    /// Decides what to answer for a directory that the kernel has at another place, `from`. Returns whether that
    /// is a **stand-in**: an alias that only shows that the name exists.
    ///
    /// If the kernel cannot move the node it repeats the call, unless that is to make this very name
    /// (`filename_create`). Such a call gets a stand-in, and so `EEXIST`.
    async fn plan_move(
        &self,
        found: &mut Found<'_>,
        (node, from): (INodeNo, &Place),
        (thread, context): (u32, &Context),
        is_repeat: bool,
    ) -> Result<bool> {
        let call = Syscall::of(thread, &self.proc).await;
        // A rename between two directories holds the lock that a move needs. An alias would hide a mount.
        if context.other_dir.is_some() || is_repeat && !self.has_mount_at(from).await {
            found.may_keep = !found.is_private && !call.as_ref().is_some_and(Syscall::keeps_no_node);
            // Those who are in the directory already would lose its name to an alias that is kept.
            let is_refused = found.may_keep && self.is_worked_in(node).await;
            return if is_refused { Err(Errno::ESTALE.into()) } else { Ok(false) };
        }
        // The kernel would drop a node that it has moved already. Only for one in use is that worse than `ESTALE`.
        found.may_move = context.source.is_some()
            || call.is_some_and(|call| !call.makes_a_name())
            || self.is_in_use(found.inode, Some(node), found.place).await;
        found.is_private |= !found.may_move;
        Ok(!found.may_move)
    }

    /// Whether the kernel may be repeating the thread's call after `ESTALE`.
    pub(super) async fn is_repeat(&self, thread: u32) -> bool {
        let Some(risk) = self.history.lock().risk(thread) else { return false };
        let is_repeat = Syscall::of(thread, &self.proc).await == risk.call;
        if !is_repeat {
            self.history.lock().set_risk(thread, None);
        }
        is_repeat
    }

    /// Whether the call that is being repeated has lost its victim at this name already, or is about to replace one.
    /// A call that will fail anyway should not make the kernel drop the name.
    fn may_lose_victim(&self, place: &Place, thread: u32, is_empty_target: bool) -> bool {
        self.history.lock().risk(thread).is_some_and(|Risk { call, victim, .. }| {
            victim.is_some_and(|it| (it.dir, &it.name) == (place.dir, &place.name))
                || is_empty_target && call.and_then(|it| it.rename_flags()) == Some(0)
        })
    }

    /// Notes that the thread's call must not meet `ESTALE` again.
    pub(super) async fn note_risk(&self, thread: u32, victim: Option<Place>) {
        let call = Syscall::of(thread, &self.proc).await;
        self.history.lock().set_risk(thread, Some(Risk { call, victim, at: Instant::now() }));
    }

    /// Notes that the thread's next request must have the kernel follow this directory.
    pub(super) fn follow_next(&self, thread: u32, node: INodeNo) {
        self.history.lock().follow_next(thread, DueMove { node, found: None });
    }

    /// The error for a lookup, such that an outage detaches no mount.
    pub(crate) async fn keep_mounts(&self, place: &Place, failure: Failure) -> Failure {
        match failure.cluster_error() {
            Some(cause)
                if !behaviour().spares_mounts
                    && self.directory_at(place).is_some()
                    && self.has_mount_at(place).await =>
            {
                tracing::error!("a lookup has failed, and gets ENOMEM to spare a mount beneath it: {cause}");
                // A program may repeat its call for ever after `EINTR`.
                Errno::ENOMEM.into()
            }
            _ => failure,
        }
    }

    /// The directory's node that the kernel may have under this name.
    pub(crate) fn directory_at(&self, place: &Place) -> Option<INodeNo> {
        self.nodes.lock().directory_at(place)
    }

    /// A name that a file has had, if a database's journal or shared memory could have that name.
    pub(crate) fn database_name(&self, node: INodeNo) -> Option<Place> {
        self.nodes.lock().database_name(node).cloned()
    }

    /// The node for a name that a request has made, or has lost a race to make.
    pub(crate) fn enter(&self, place: &Place, inode: InodeId, began: Instant) -> INodeNo {
        self.nodes.lock().enter(&Found::plain(place, inode, began)).0
    }

    /// Counts the lookup that comes with the reply to a `link`.
    pub(crate) fn enter_again(&self, node: INodeNo) {
        self.nodes.lock().enter_again(node);
    }

    /// Notes that the kernel has forgotten a node.
    pub(crate) fn forget(&self, node: INodeNo) {
        self.repeats.forget(node);
    }

    /// Whether the thread, if it is in a rename, has come to the lookup of its target.
    pub(crate) fn is_past_target(&self, thread: u32) -> bool {
        self.history.lock().is_past_target(thread)
    }

    /// Notes that a thread is about to get `ESTALE`.
    pub(crate) fn note_stale(&self, thread: u32) {
        self.repeats.expect(thread);
    }

    /// Notes a thread's `GETATTR`. This must be called in the order of the kernel's requests.
    pub(crate) fn note_getattr(&self, thread: u32, node: INodeNo) {
        let reached = self.history.lock().note_getattr(thread, node);
        if let Some(place) = reached {
            self.nodes.lock().note_reached(node, &place);
        }
    }

    /// Notes the digest of the access list against which the kernel is about to check a thread.
    pub(crate) fn note_list(&self, thread: u32, inode: InodeId, digest: u64) {
        self.history.lock().note_list(thread, inode, digest);
    }

    pub(crate) fn list_given(&self, thread: u32, inode: InodeId) -> Option<u64> {
        self.history.lock().list_given(thread, inode)
    }

    /// Does nothing for a directory.
    pub(crate) fn with_link_count<T>(
        &self,
        node: INodeNo,
        work: impl FnOnce(&mut LinkCount) -> T,
    ) -> Option<T> {
        self.nodes.lock().link_count(node).map(work)
    }

    /// The file that the thread has found last, if the kernel may count fewer links to it than that lookup did.
    pub(super) fn undercounted_file(&self, thread: u32) -> Option<Lookup> {
        let file = self.history.lock().last_file(thread)?;
        (file.links > 0 && self.with_link_count(file.node, |count| count.may_be_below(file.links))?)
            .then_some(file)
    }

    /// How long ago the thread came to this node by a name, if it did.
    pub(crate) fn age_of_lookup(&self, thread: u32, node: INodeNo) -> Option<Duration> {
        self.history.lock().age_of_lookup(thread, node)
    }

    /// The name by which the thread came to this node, if it did.
    pub(crate) fn way_to(&self, thread: u32, node: INodeNo) -> Option<Place> {
        self.history.lock().way_to(thread, node)
    }

    /// Runs an `unlink` or an `rmdir`. `remove` is given the directory that it must find at `place`, if any.
    pub(crate) async fn remove<F: Future<Output = sixfold_fs::Result<()>>>(
        &self,
        place: &Place,
        thread: u32,
        remove: impl Fn(Option<InodeId>) -> F,
    ) -> Result<()> {
        let victim = self.history.lock().found_at(thread, place);
        self.change_names(victim.as_ref(), &[], thread, remove).await?;
        victim.into_iter().for_each(|victim| self.nodes.lock().note_removal(victim.node));
        Ok(())
    }

    /// Runs a rename. `rename` is given the directory that it must find at `to`, if any. Returns the directories that the kernel has moved.
    pub(crate) async fn rename<F: Future<Output = sixfold_fs::Result<()>>>(
        &self,
        [from, to]: [&Place; 2],
        how: Rename,
        thread: u32,
        rename: impl Fn(Option<InodeId>) -> F,
    ) -> Result<Vec<InodeId>> {
        let names = [from, to].map(|place| self.history.lock().found_at(thread, place));
        names.iter().flatten().for_each(|name| self.nodes.lock().count_renames(name.node, 1));
        let victim = names[1].as_ref().filter(|_| how == Rename::Replace);
        let result = self.change_names(victim, &names, thread, rename).await;
        let mut nodes = self.nodes.lock();
        names.iter().flatten().for_each(|name| nodes.count_renames(name.node, -1));
        result?;
        let moved = names[..if how == Rename::Exchange { 2 } else { 1 }].iter().flatten();
        let moved = moved.map(|name| name.inode).filter(|inode| inode.is_directory()).collect();
        let [source, target] = names.map(|name| Some(name?.node));
        source.into_iter().for_each(|node| nodes.note_rename(node, to));
        match target {
            Some(node) if how == Rename::Exchange => nodes.note_rename(node, from),
            Some(node) => nodes.note_removal(node),
            None => {}
        }
        Ok(moved)
    }

    /// Runs a change of names, and answers `ESTALE` where the kernel would misread the true answer:
    ///
    /// - After a success the kernel marks the `victim` that it had found as dead, even if another machine has meanwhile
    ///   moved that directory away, and whoever is in the directory then gets `ENOENT` (`vfs_rmdir`).
    /// - After `ENOENT` the kernel drops both of a rename's `names`, although only one may be gone, and detaches the
    ///   mounts beneath them (`fuse_rename_common`).
    ///
    /// The program would see a second `ESTALE`. So a repeat gets one only to spare a directory in use or a mount.
    async fn change_names<F: Future<Output = sixfold_fs::Result<()>>>(
        &self,
        victim: Option<&Lookup>,
        names: &[Option<Lookup>],
        thread: u32,
        change: impl Fn(Option<InodeId>) -> F,
    ) -> Result<()> {
        let is_repeat = self.is_repeat(thread).await;
        self.history.lock().end_call(thread);
        let result = match victim {
            Some(victim) => self.remove_victim(victim, change).await,
            None => change(None).await,
        };
        let lost = match result {
            Err(Error::NotFound)
                if self.is_any_live(names).await && (!is_repeat || self.has_submounts().await) =>
            {
                None
            }
            Err(Error::Gone(_)) => victim.map(|it| it.place.clone()),
            result => return Ok(result?),
        };
        self.note_risk(thread, lost).await;
        Err(Errno::ESTALE.into())
    }

    async fn remove_victim<F: Future<Output = sixfold_fs::Result<()>>>(
        &self,
        &Lookup { node, inode, links, .. }: &Lookup,
        change: impl Fn(Option<InodeId>) -> F,
    ) -> sixfold_fs::Result<()> {
        let must_spare = inode.is_directory() && {
            let nodes = self.nodes.lock();
            nodes.is_shared(node) || nodes.is_open_directory(node)
        };
        let is_awaited = self.with_link_count(node, |count| count.begin_unlink(links));
        let result = match change(must_spare.then_some(inode)).await {
            // Somebody else has removed the victim, so the kernel may take it for dead.
            Err(Error::Gone(gone))
                if must_spare && gone == inode && self.is_alive(inode).await == Ok(false) =>
            {
                change(None).await
            }
            result => result,
        };
        if is_awaited == Some(true) {
            // The remover has the file's lock until it has subtracted the link.
            let (kernel, nodes) = (self.kernel.clone(), self.nodes.clone());
            self.client.spawn(async move {
                kernel.barrier(node).await;
                nodes.lock().link_count(node).map(LinkCount::note_subtracted);
            });
        }
        result
    }

    async fn is_any_live(&self, names: &[Option<Lookup>]) -> bool {
        for Lookup { place, inode, node, .. } in names.iter().flatten() {
            if self.nodes.lock().is_shared(*node) && self.leads_to(place, *inode).await == Ok(true) {
                return true;
            }
        }
        false
    }

    /// Fails with `ESTALE` if another node of the directory is open, since each node would grant an exclusive `flock`.
    /// The kernel then walks the path again, which may lead to the open node.
    pub(crate) fn open_directory(&self, node: INodeNo, thread: u32) -> Result<()> {
        let (mut history, mut nodes) = (self.history.lock(), self.nodes.lock());
        history.end_call(thread);
        if !nodes.open_directory(node) {
            return Err(Errno::ESTALE.into());
        }
        // Others who come by the same name must be able to open the directory too.
        if history.has_just_found(thread, node) {
            nodes.prefer(node);
        }
        Ok(())
    }

    pub(crate) fn file_found_at(&self, thread: u32, place: &Place) -> Option<INodeNo> {
        Some(self.history.lock().found_at(thread, place).filter(|found| !found.inode.is_directory())?.node)
    }

    pub(crate) fn close_directory(&self, node: INodeNo) {
        self.nodes.lock().close_directory(node);
    }

    /// Whether a rename's source and target were two names of one file at one moment. The kernel's own answer is then right.
    async fn are_hard_links(&self, source: &Lookup, place: &Place, inode: InodeId, attrs: &Attrs) -> bool {
        let (entry, names) = (DirEntry::new(inode, attrs.kind), [&source.place, place]);
        source.inode == inode
            && !inode.is_directory()
            && attrs.links > 1
            && self.client.both_lead_to(names.map(|place| (place.dir, place.name.clone())), entry).await
                == Ok(true)
    }

    /// Whether to answer that a rename's target is missing, so that the kernel sends the rename, which examines both
    /// names at one moment. The kernel would refuse by itself for `RENAME_NOREPLACE`, and if just one of the two is a
    /// directory, although the target may have come only after the source went.
    ///
    /// The kernel would drop a name that it has, so one that is in use is never hidden. The refusal is right if that
    /// target has been there since before the source was looked up. If it may have left, the call gets `EINTR`. After
    /// `ESTALE` the kernel would start again by itself, but would first drop the name.
    async fn may_hide_target(
        &self,
        source: &Lookup,
        place: &Place,
        (target, stamp): (InodeId, Stamp),
        look: &Look<'_>,
    ) -> Result<bool> {
        let would_refuse = match look.call().await.and_then(|call| call.rename_flags()) {
            Some(0) => source.inode.is_directory() != target.is_directory(),
            Some(flags) => flags == libc::RENAME_NOREPLACE,
            None => return self.may_hide_unseen_target(source, place, target).await,
        };
        if !would_refuse || source.inode == target {
            return Ok(would_refuse);
        }
        if self.leads_to(&source.place, source.inode).await? {
            return Ok(false);
        }
        if !self.is_in_use(target, self.directory_at(place), place).await {
            return Ok(true);
        }
        let has_stayed = self.nodes.lock().has_kept_name(target, stamp, source.began);
        if has_stayed { Ok(false) } else { Err(Errno::EINTR.into()) }
    }

    /// The same if `/proc` hides the rename's flags. An exchange would fail for a hidden target, which is right only if its source is missing.
    async fn may_hide_unseen_target(&self, source: &Lookup, place: &Place, target: InodeId) -> Result<bool> {
        match self.inode_at(&source.place).await? {
            Some(inode) if inode == source.inode && inode != target => Ok(false),
            None if !self.is_in_use(target, self.directory_at(place), place).await => Ok(true),
            _ => Err(Errno::EINTR.into()),
        }
    }

    /// Whether it would do harm if the kernel dropped this name of an inode. `dir` is its node, if it is a directory.
    async fn is_in_use(&self, inode: InodeId, dir: Option<INodeNo>, place: &Place) -> bool {
        if !self.nodes.lock().may_have_at(inode, place) {
            return false;
        }
        let is_used = match dir {
            Some(node) => self.is_occupied(node).await,
            None => false,
        };
        is_used || self.has_mount_at(place).await
    }

    /// The node of `inode` that the kernel has above `dir`, if another machine has moved `dir` out from under it.
    /// The kernel would refuse a rename between the two, as one that makes a loop. An alias avoids that error, but
    /// would detach any mount beneath the node. So if there is one, the call is refused, and works when it is repeated.
    async fn false_ancestor(
        &self,
        inode: InodeId,
        dir: Option<INodeNo>,
        thread: u32,
    ) -> Result<Option<INodeNo>> {
        let Some(dir) = dir.filter(|_| inode.is_directory()) else { return Ok(None) };
        let path: Vec<_> =
            self.nodes.lock().path_up(dir).map(|(node, place)| (node, place.clone())).collect();
        let Some(top) = path.iter().position(|(node, _)| self.inode(*node) == inode) else { return Ok(None) };
        for (node, place) in &path[..top] {
            if !self.leads_to(place, self.inode(*node)).await? {
                let may_help = self.nodes.lock().may_refusal_help(*node);
                if !may_help || !self.has_mount_at(&path[top].1).await {
                    return Ok(Some(path[top].0));
                }
                self.follow_next(thread, *node);
                return Err(Errno::EINTR.into());
            }
        }
        Ok(None)
    }

    pub(crate) async fn leads_to(&self, place: &Place, inode: InodeId) -> sixfold_fs::Result<bool> {
        Ok(self.inode_at(place).await? == Some(inode))
    }

    async fn inode_at(&self, place: &Place) -> sixfold_fs::Result<Option<InodeId>> {
        match self.client.entry(place.dir, &place.name).await {
            Err(Error::NotFound) => Ok(None),
            entry => Ok(entry?.map(|entry| entry.inode)),
        }
    }

    pub(super) async fn is_alive(&self, dir: InodeId) -> sixfold_fs::Result<bool> {
        self.client.stat(dir).await.map(|it| it.links > 0).or_else(false_if_gone)
    }

    /// Whether a program has this directory open, or may be working in it.
    pub(super) async fn is_occupied(&self, node: INodeNo) -> bool {
        self.nodes.lock().is_open_directory(node) || self.is_worked_in(node).await
    }

    /// Whether a program may have this directory for its working directory.
    pub(super) async fn is_worked_in(&self, node: INodeNo) -> bool {
        let dirs = self.search(searches::working_directories).await.flatten();
        dirs.is_none_or(|dirs| dirs.into_iter().any(|dir| self.inode(dir) == self.inode(node)))
    }

    /// Whether something may be mounted at or beneath this name.
    pub(super) async fn has_mount_at(&self, place: &Place) -> bool {
        let path = self.nodes.lock().path_to(place).unwrap_or_default();
        self.search(move |device, is_late| searches::may_exist_at(device, &path, is_late)).await
            != Some(false)
    }

    async fn has_submounts(&self) -> bool {
        self.search(|device, is_late| searches::may_exist_at(device, &[], is_late)).await != Some(false)
    }

    /// Runs a search of every process in `/proc`, one of which may be waiting for the mount. Gives nothing if it takes too long.
    async fn search<T: Send + 'static>(
        &self,
        search: impl FnOnce(Device, IsLate) -> T + Send + 'static,
    ) -> Option<T> {
        // The search goes on for as long as it is awaited. A limit of its own would count a pause of the mount.
        let (device, (caller, _awaited)) = (self.device()?, futures::channel::oneshot::channel::<()>());
        self.proc.look(Lane::Search, SEARCH_MAX, move || search(device, &|| caller.is_canceled())).await
    }
}
