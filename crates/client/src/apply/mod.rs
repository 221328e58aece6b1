//! What each operation means.
//!
//! An operation runs against the cache and writes to the batch of the next log entry. It first gathers
//! everything that it needs, and may be held up there; once it has changed anything it cannot fail.

mod file;
mod file_lock;
mod names;
mod reply_cache;
mod verdict;
mod xattr;

use std::ops::Range;

use bytes::Bytes;
use serde::de::DeserializeOwned;
use sixfold_protocol::entry::Batch;
use sixfold_protocol::identity::{Identity, Permissions};
use sixfold_protocol::item::{DirEntry, Family, Key, NAME_BYTES_MAX, Name};
use sixfold_protocol::message::{Mode, Want};
use sixfold_protocol::metadata::{Attrs, Edit, FileLockOwner, Intent, Kind, Life, Metadata};
use sixfold_protocol::op::{Op, Outcome, ReadOp, WriteOp};
use sixfold_protocol::{Error, InodeId, Instant, OpId, Result, STRIPE, WallTime, wire};

pub(crate) use self::reply_cache::Caller;
use crate::Timeout;
use crate::cache::Cache;
use crate::call::Call;
use crate::permission::{Check, Rights};
use crate::session::Sessions;

/// How long an intent may hold a call up before its transaction is taken for dead.
const INTENT_PATIENCE: Timeout = Timeout::new(1000, 10);

/// Why an operation has not happened.
pub(crate) enum Stop {
    /// It never will.
    Failed(Error),
    /// It needs what is listed in [`View::wants`].
    Missing,
    /// It must wait for this transaction.
    Blocked(Box<Intent>),
}

impl From<Error> for Stop {
    fn from(error: Error) -> Self {
        Self::Failed(error)
    }
}

type Step<T> = std::result::Result<T, Stop>;

/// What came of trying a call.
pub(crate) enum Tried {
    /// This is its answer, once the batch and all before it are committed.
    Done(Result<Outcome>),
    /// A cached reply gave the same answer as before.
    Repeated(Result<Outcome>),
    /// It must be tried again later.
    Waiting,
    /// It has no cached reply, and does not show that it is too young to have had one pruned.
    BelowLowWaterMark,
}

/// An inode as one batch of operations sees it.
pub(crate) struct View<'a> {
    pub(crate) inode: InodeId,
    pub(crate) now: Instant,
    pub(crate) wall: WallTime,
    /// The user on whose behalf the present operation runs.
    pub(crate) identity: Identity,
    /// Why new data is refused, if it is.
    pub(crate) lack_of_room: Option<Error>,
    /// The `seq` of the newest log entry that is known to be committed.
    pub(crate) committed: u64,
    pub(crate) cache: &'a mut Cache,
    /// What the batch has changed, if anything. Its metadata is filled in when it is sent.
    pub(crate) batch: Option<Batch>,
    /// Whether the batch has been changed since this was last cleared.
    pub(crate) changed: bool,
    /// What must be fetched before the waiting operations can run.
    pub(crate) wants: Vec<Want>,
}

impl View<'_> {
    pub(crate) fn run(&mut self, call: &mut Call, caller: Caller, sessions: &Sessions) -> Tried {
        if call.is_write() && call.seen.is_none() {
            return Tried::BelowLowWaterMark;
        }
        let caches_reply = call.write_op().is_some_and(reply_cache::is_needed);
        let reply_cache = match caches_reply.then(|| self.consult_reply_cache(call, caller)).transpose() {
            Ok(reply_cache) => reply_cache,
            Err(tried) => return tried,
        };
        if self.inode.is_directory() && !call.is_write() && call.earlier.is_none() {
            call.earlier = Some(self.cache.metadata.intents.iter().map(|intent| intent.tx).collect());
        }
        self.identity = call.identity.clone();
        let step = match &call.op {
            Op::Read(read_op) => self.read_op(read_op, call.earlier.as_deref()),
            Op::Supposing(verdicts, read_op) => self.suppose(verdicts, read_op),
            Op::Write(write_op, owners) => self.write_op(write_op, owners),
        };
        let blocker = call.blocker.take();
        call.blocked = false;
        let result = match step {
            Ok(outcome) => Ok(outcome),
            Err(Stop::Failed(error)) => Err(error),
            Err(Stop::Missing) => return Tried::Waiting,
            Err(Stop::Blocked(intent)) => {
                let since = blocker.filter(|(tx, _)| *tx == intent.tx).map_or(self.now, |(_, since)| since);
                let sets = || intent.primaries.iter().map(|it| it.inode.set()).chain([self.inode.set()]);
                let worth_waiting = match call.write_op() {
                    Some(WriteOp::Intend(own)) => !own.is_vote(),
                    Some(_) => true,
                    // A read can get past an intent that nobody is able to resolve, so it does not wait.
                    None => sets().all(|set| sessions.has_quorum(set, Mode::Exclusive)),
                };
                let is_overdue = |set| sessions.is_overdue(INTENT_PATIENCE, set, since, self.now);
                if worth_waiting && !sets().all(is_overdue) {
                    (call.blocker, call.blocked) = (Some((intent.tx, since)), true);
                    return Tried::Waiting;
                }
                Ok(Outcome::Blocked(intent))
            }
        };
        if let Some(reply_cache) = reply_cache {
            self.cache_reply(reply_cache, call, caller, &result);
        }
        Tried::Done(result)
    }

    fn read_op(&mut self, read_op: &ReadOp, earlier: Option<&[OpId]>) -> Step<Outcome> {
        if let ReadOp::StatBefore(tx) = read_op {
            let laid = self.cache.metadata.intents.iter().map(|intent| intent.tx);
            return self.read_op(&ReadOp::Stat, Some(&laid.filter(|other| other != tx).collect::<Vec<_>>()));
        }
        self.wait_for_intents(earlier, |edit| names::hides(edit, read_op))?;
        if !matches!(read_op, ReadOp::Committed(_)) {
            self.attrs()?;
        }
        Ok(match read_op {
            ReadOp::Stat | ReadOp::StatBefore(_) => Outcome::Attrs(shown(self.attrs()?)),
            ReadOp::Read(bytes) => Outcome::Bytes(self.read(bytes.clone())?),
            ReadOp::Lookup(name) => Outcome::DirEntry(self.search(name)?),
            ReadOp::List(after) => Outcome::DirEntries(self.list(*after)?),
            ReadOp::Parent => Outcome::Parent(self.parent()?),
            ReadOp::Target => Outcome::Bytes(self.item(&Family::Target.key(&[]))?.ok_or(Error::Invalid)?),
            ReadOp::Xattr(name) => Outcome::Bytes(self.xattr(name)?),
            ReadOp::Xattrs => Outcome::Names(self.xattr_names()?),
            ReadOp::TestFileLock(lock) => self.conflict(lock).map_or(Outcome::Done, Outcome::Conflict),
            ReadOp::Turn(bid) => self.wait_for_turn(*bid)?,
            ReadOp::Committed(tx) => Outcome::Committed(self.has_committed(*tx)?),
        })
    }

    fn write_op(&mut self, write_op: &WriteOp, owners: &[FileLockOwner]) -> Step<Outcome> {
        self.check_file_locks(owners)?;
        match write_op {
            WriteOp::Write { offset, data, drop_set_id } => self.write(*offset, data, *drop_set_id),
            WriteOp::SetAttrs(set) => self.set_attrs(set),
            WriteOp::Allocate(allocate) => self.allocate(allocate),
            WriteOp::SetXattr { name, value, exists } => self.set_xattr(name, value.clone(), *exists),
            WriteOp::TakeFileLock(lock) => self.take_file_lock(lock),
            WriteOp::FreeFileLock { owner, bytes, serial } => self.free_file_lock(*owner, bytes, *serial),
            WriteOp::RevokeFileLocks(ids) => self.revoke_file_locks(ids),
            WriteOp::Intend(intent) => self.intend(intent),
            WriteOp::Commit(commit, edits, seen) => self.commit(commit, edits, *seen),
            WriteOp::Decide(tx, seen) => self.decide(*tx, *seen),
            WriteOp::Resolve(tx, committed) => Ok(self.resolve(*tx, *committed)),
            WriteOp::Forget(txs) => Ok(self.forget(txs)),
            WriteOp::Permit => self.permit(),
            WriteOp::Reserve => self.reserve(),
            WriteOp::CollectOrphan { .. } if self.cache.is_blank() => Ok(Outcome::Done),
            WriteOp::CollectOrphan { was_born } => self.collect_orphan(*was_born),
            WriteOp::Prune { before, keep } => self.prune(*before, *keep),
            WriteOp::Hold | WriteOp::Settle => Ok(Outcome::Done),
        }
    }

    /// Holds the operation up behind the first intent with an edit that is `in_the_way`.
    fn wait_for_intents(&self, among: Option<&[OpId]>, in_the_way: impl Fn(&Edit) -> bool) -> Step<()> {
        let blocks = |intent: &&Intent| {
            intent.edits.iter().any(&in_the_way) && among.is_none_or(|txs| txs.contains(&intent.tx))
        };
        let blocker = self.cache.metadata.intents.iter().find(blocks);
        blocker.map_or(Ok(()), |intent| Err(Stop::Blocked(Box::new(intent.clone()))))
    }

    fn attrs(&self) -> Step<Attrs> {
        if let Life::Alive(attrs) = self.cache.metadata.life {
            return Ok(attrs);
        }
        self.wait_for_intents(None, |_| true)?;
        Err(Error::Gone(self.inode).into())
    }

    /// The caller and this inode's permissions, ready to be checked.
    fn permission(&self) -> Step<Check<'_>> {
        Ok(Check { caller: &self.identity, file: Permissions::of(self.inode, &self.attrs()?) })
    }

    fn check_room(&self) -> Step<()> {
        self.lack_of_room.clone().map_or(Ok(()), |error| Err(error.into()))
    }

    fn item(&mut self, key: &Key) -> Step<Option<Bytes>> {
        self.item_among(key, key.clone()..key.next())
    }

    /// Like `item`, but a miss fetches all of `keys`, because the neighbours will be wanted too.
    fn item_among(&mut self, key: &Key, keys: Range<Key>) -> Step<Option<Bytes>> {
        if let Some(value) = self.cache.item(key) {
            return Ok(value.cloned());
        }
        let start = self.cache.items(&keys).1.unwrap_or(key.clone());
        self.wants.push(Want::Items(start..keys.end));
        Err(Stop::Missing)
    }

    /// The first `limit` items among `keys`, or all if there are fewer.
    fn items(&mut self, keys: Range<Key>, limit: usize) -> Step<Vec<(Key, Bytes)>> {
        let (known, unknown) = self.cache.items(&keys);
        let items: Vec<_> = known.take(limit).map(|(key, value)| (key.clone(), value.clone())).collect();
        match unknown {
            Some(start) if items.len() < limit => {
                self.wants.push(Want::Items(start..keys.end));
                Err(Stop::Missing)
            }
            _ => Ok(items),
        }
    }

    /// An item's value. One that does not decode is an error: to take it for absent would let a name be made
    /// twice, a write operation run twice, or a committed transaction be aborted.
    fn decode<T: DeserializeOwned>(&self, key: &Key, value: &[u8]) -> Result<T> {
        wire::decode(value).map_err(|_| self.damaged(key))
    }

    fn damaged(&self, key: &Key) -> Error {
        tracing::error!(inode = %self.inode, key = %key.0.escape_ascii(), "a stored item cannot be decoded");
        Error::Damaged(self.inode)
    }

    /// The batch, which from now on must be sent.
    fn batch(&mut self) -> &mut Batch {
        self.changed = true;
        self.batch.get_or_insert_default()
    }

    fn metadata_mut(&mut self) -> &mut Metadata {
        self.batch();
        &mut self.cache.metadata
    }

    /// Stores new attributes, which moves the ctime.
    fn store_attrs(&mut self, attrs: Attrs) -> Attrs {
        let attrs = Attrs { ctime: self.wall, ..attrs };
        self.metadata_mut().life = Life::Alive(attrs);
        attrs
    }

    fn store_item(&mut self, key: Key, value: Option<Bytes>) {
        self.batch().items.insert(key.clone(), value.clone());
        self.cache.write_item(key, value);
    }
}

/// Attributes as programs see them. A directory's count of entries lags behind its unresolved
/// intents, so it shows a fixed size.
pub(crate) fn shown(attrs: Attrs) -> Attrs {
    if attrs.kind == Kind::Directory { Attrs { size: STRIPE as u64, ..attrs } } else { attrs }
}

/// What a stat of this metadata shows, unless it has to wait or fails.
pub(crate) fn stat(metadata: &Metadata) -> Option<Attrs> {
    let hidden = metadata
        .intents
        .iter()
        .flat_map(|intent| &intent.edits)
        .any(|edit| names::hides(edit, &ReadOp::Stat));
    if let (Life::Alive(attrs), false) = (&metadata.life, hidden) { Some(shown(*attrs)) } else { None }
}

/// What a lookup finds under `key`, unless it has to wait or fails.
pub(crate) fn lookup(
    dir: InodeId,
    cache: &Cache,
    caller: &Identity,
    name: &Name,
    key: &Key,
) -> Option<Option<DirEntry>> {
    let mut edits = cache.metadata.intents.iter().flat_map(|intent| &intent.edits);
    let hidden = edits.any(|edit| matches!(edit, Edit::Name { name: edited, .. } if edited == name));
    let Life::Alive(attrs @ Attrs { kind: Kind::Directory, .. }) = &cache.metadata.life else { return None };
    let plain = Check { caller, file: Permissions::of(dir, attrs) }.access(Rights::EXECUTE).is_ok()
        && name.len() <= NAME_BYTES_MAX;
    cache.item(key).filter(|_| plain && !hidden)?.map(|value| wire::decode(value)).transpose().ok()
}
