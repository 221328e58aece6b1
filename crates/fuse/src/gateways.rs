//! Refuses what NFS-Ganesha and Samba would get wrong. journal/decisions/gateways.md has the options.
//!
//! Ganesha opens files as root, by their handles, and judges its clients by the mode alone. Samba looks at a file or a name, and then
//! unlinks or renames as if nobody else could have come between.

use std::hash::Hash;
use std::mem::take;
use std::sync::Arc;

use fuser::{Errno, FileAttr, INodeNo};
use parking_lot::Mutex;
use sixfold_fs::access_list::Access;
use sixfold_fs::item::Name;
use sixfold_fs::{Error, Rights};
use sixfold_protocol::InodeId;
use sixfold_protocol::hash::HashMap;

use crate::caller::Requester;
use crate::failure::Result;
use crate::mount::Mount;
use crate::ops::Place;
use crate::quirks::Syscall;

/// A look is remembered until at least so many others have followed. Samba acts just after it has looked.
const LOOKS_KEPT: usize = 1 << 14;
/// Between its look at a file and its change, Samba looks at a rename's target and at their resource forks.
const FILES_KEPT: usize = 8;
/// A file that has been moved aside may since have been found there.
const NAMES_KEPT: usize = 4;

/// What the threads on a gateway have last seen. Ganesha looks as root, and acts in any of its threads, so root's looks do not count.
#[derive(Default)]
pub(crate) struct Looks {
    /// The names that a thread has looked for in vain, and has not met since.
    misses: Recent<(u32, InodeId, Name), ()>,
    /// The files whose attributes it has read, with the names by which those were reached. The newest is last.
    files: Recent<u32, Vec<SeenFile>>,
}

type SeenFile = (InodeId, Arc<[Place]>);

/// A map that forgets its older half when the newer is full.
struct Recent<K, V>(Mutex<[HashMap<K, V>; 2]>);

impl<K, V> Default for Recent<K, V> {
    fn default() -> Self {
        Self(Mutex::default())
    }
}

impl<K: Eq + Hash, V: Clone> Recent<K, V> {
    fn get(&self, key: &K) -> Option<V> {
        self.0.lock().iter().find_map(|half| half.get(key)).cloned()
    }

    fn insert(&self, key: K, value: V) {
        let [newer, older] = &mut *self.0.lock();
        if newer.len() >= LOOKS_KEPT {
            *older = take(newer);
        }
        newer.insert(key, value);
    }

    fn remove(&self, key: &K) -> Option<V> {
        let [newer, older] = &mut *self.0.lock();
        newer.remove(key).or(older.remove(key))
    }
}

impl Mount {
    /// Whether this caller may be Ganesha, on a gateway. It is then shown [`Access::safe_mode`].
    pub(crate) fn sees_safe_modes(&self, caller: Requester) -> bool {
        self.is_gateway && caller.uid == 0 && !self.kernel.is_own_thread(caller.thread)
    }

    /// What a `stat` shows to this caller in place of `attr`.
    pub(crate) async fn show_mode(
        &self,
        inode: InodeId,
        attr: FileAttr,
        caller: Requester,
    ) -> Result<FileAttr> {
        if !self.sees_safe_modes(caller) {
            return Ok(attr);
        }
        match self.client.access(inode).await {
            Err(Error::Gone(_)) => Ok(attr),
            access => Ok(FileAttr { perm: attr.perm & access?.safe_mode(), ..attr }),
        }
    }

    /// A mount that is no gateway's shows true modes. So it gives no handle a right for which the mode is too generous.
    pub(crate) async fn check_handles_mode(
        &self,
        access: &Access,
        rights: Rights,
        caller: Requester,
    ) -> sixfold_fs::Result<()> {
        let is_unsafe = !self.is_gateway && access.mode_overstates(rights);
        if is_unsafe && self.opens_handle(caller).await { Err(Error::Denied) } else { Ok(()) }
    }

    /// The error for opening an immutable file to write. Ganesha tries that for every lock, and settles for reading only after `EACCES`.
    pub(crate) async fn refusal_to_write(&self, usual: Errno, caller: Requester) -> Errno {
        if self.opens_handle(caller).await { Errno::EACCES } else { usual }
    }

    async fn opens_handle(&self, caller: Requester) -> bool {
        caller.uid == 0
            && !self.kernel.is_own_thread(caller.thread)
            && !self.kernel.is_keeper(caller.thread)
            && Syscall::of(caller.thread, &self.proc).await.is_some_and(|call| call.opens_handle())
    }

    /// Must follow a lookup.
    pub(crate) async fn note_lookup(&self, place: &Place, is_missing: bool, caller: Requester) {
        if !self.is_gateway || caller.uid == 0 {
            return;
        }
        let (misses, miss) = (&self.looks.misses, (caller.thread, place.dir, place.name.clone()));
        if !is_missing && misses.get(&miss).is_none() {
            return;
        }
        match Syscall::of(caller.thread, &self.proc).await {
            Some(call) if call.rename_flags().is_some() => {}
            Some(call) if is_missing && call.only_looks() => misses.insert(miss, ()),
            _ => _ = misses.remove(&miss),
        }
    }

    /// Must follow whatever gives a node a name.
    pub(crate) fn note_last_name(&self, node: INodeNo, place: &Place) {
        if self.is_gateway {
            self.nodes.with(node, |record| {
                let known = record.last_names.as_deref().unwrap_or_default();
                if !known.contains(place) {
                    record.last_names =
                        Some([place].into_iter().chain(known).take(NAMES_KEPT).cloned().collect());
                }
            });
        }
    }

    /// Must follow a `GETATTR`.
    pub(crate) fn note_stat(&self, inode: InodeId, node: INodeNo, caller: Requester) {
        if !self.is_gateway || inode.is_directory() && caller.uid != 0 {
            return;
        }
        let mut files = self.looks.files.remove(&caller.thread).unwrap_or_default();
        if caller.uid != 0 {
            files.retain(|(known, _)| *known != inode);
            files.extend(self.nodes.with(node, |it| Some((inode, it.last_names.clone()?))).flatten());
            files.drain(..files.len().saturating_sub(FILES_KEPT));
            self.looks.files.insert(caller.thread, files);
        }
    }

    /// Runs a `change` that takes the name `from` away, and may give its file the name `to`. It is told whether the thread has found that one free.
    ///
    /// A thread that has just looked at a file of the first name does not mean the file that has taken its place.
    pub(crate) async fn change_as_meant<F: Future<Output = Result<()>>>(
        &self,
        (from, to): (&Place, Option<&Place>),
        thread: u32,
        change: impl FnOnce(bool) -> F,
    ) -> Result<()> {
        if !self.is_gateway {
            return change(false).await;
        }
        let Looks { misses, files } = &self.looks;
        let (mut seen, node) =
            (files.get(&thread).unwrap_or_default(), self.tree.file_found_at(thread, from));
        let is_successor = node.map(|node| self.nodes.inode(node)).is_some_and(|found| {
            let meant = seen.iter().rfind(|(inode, names)| *inode == found || names.contains(from));
            meant.is_some_and(|(inode, _)| *inode != found)
        });
        let miss = to.map(|to| (thread, to.dir, to.name.clone()));
        let result = match is_successor {
            true => Err(Errno::ENOENT.into()),
            false => change(miss.as_ref().is_some_and(|miss| misses.get(miss).is_some())).await,
        };
        // After `ESTALE` the kernel repeats the call.
        if !result.as_ref().is_err_and(|failure| failure.errno() == Errno::ESTALE) {
            seen.retain(|(_, names)| !names.iter().any(|name| name == from || Some(name) == to));
            files.insert(thread, seen);
            miss.and_then(|miss| misses.remove(&miss));
        }
        if let (Ok(()), Some(node), Some(to)) = (&result, node, to) {
            self.note_last_name(node, to);
        }
        result
    }
}
