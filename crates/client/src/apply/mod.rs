//! What each operation means.
//!
//! An operation runs against the cache and writes to the draft of the next record. It first gathers
//! everything that it needs, and may be held up there; once it has changed anything it cannot fail.

mod file;
mod file_lock;
mod names;
mod receipt;
mod verdict;
mod xattr;

use std::ops::Range;

use bytes::Bytes;
use serde::de::DeserializeOwned;
use sixfold_proto::head::{Attrs, Edit, FileLockOwner, Head, Intent, Kind, Life};
use sixfold_proto::identity::{Identity, Permissions};
use sixfold_proto::item::{Entry, Family, Key, NAME_BYTES_MAX, Name};
use sixfold_proto::message::{Mode, Want};
use sixfold_proto::op::{Look, Op, Outcome, Update};
use sixfold_proto::record::Draft;
use sixfold_proto::{Error, InodeId, Instant, OpId, Result, STRIPE, WallTime, wire};

pub(crate) use self::receipt::Caller;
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
    /// This is its answer, once the draft and all before it are saved.
    Done(Result<Outcome>),
    /// A receipt gave the same answer as before.
    Repeated(Result<Outcome>),
    /// It must be tried again later.
    Waiting,
    /// It has no receipt, and does not show that it is too young to have had one pruned.
    BelowFloor,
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
    /// The `seq` of the newest record that is known to be saved.
    pub(crate) saved: u64,
    pub(crate) cache: &'a mut Cache,
    /// What the batch has changed, if anything. Its head is filled in when it is sent.
    pub(crate) draft: Option<Draft>,
    /// Whether the draft has been changed since this was last cleared.
    pub(crate) changed: bool,
    /// What must be fetched before the waiting operations can run.
    pub(crate) wants: Vec<Want>,
}

impl View<'_> {
    pub(crate) fn run(&mut self, call: &mut Call, caller: Caller, sessions: &Sessions) -> Tried {
        if call.is_update() && call.seen.is_none() {
            return Tried::BelowFloor;
        }
        let keeps_receipt = call.update().is_some_and(receipt::is_needed);
        let receipt = match keeps_receipt.then(|| self.consult_receipt(call, caller)).transpose() {
            Ok(receipt) => receipt,
            Err(tried) => return tried,
        };
        if self.inode.is_directory() && !call.is_update() && call.earlier.is_none() {
            call.earlier = Some(self.cache.head.intents.iter().map(|intent| intent.tx).collect());
        }
        self.identity = call.identity.clone();
        let step = match &call.op {
            Op::Look(look) => self.look(look, call.earlier.as_deref()),
            Op::Supposing(verdicts, look) => self.suppose(verdicts, look),
            Op::Update(update, owners) => self.update(update, owners),
        };
        let blocker = call.blocker.take();
        call.blocked = false;
        let result = match step {
            Ok(outcome) => Ok(outcome),
            Err(Stop::Failed(error)) => Err(error),
            Err(Stop::Missing) => return Tried::Waiting,
            Err(Stop::Blocked(intent)) => {
                let since = blocker.filter(|(tx, _)| *tx == intent.tx).map_or(self.now, |(_, since)| since);
                let sets = || intent.deciders.iter().map(|it| it.inode.set()).chain([self.inode.set()]);
                let worth_waiting = match call.update() {
                    Some(Update::Intend(own)) => !own.is_vote(),
                    Some(_) => true,
                    // A look can get past an intent that nobody is able to resolve, so it does not wait.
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
        if let Some(receipt) = receipt {
            self.leave_receipt(receipt, call, caller, &result);
        }
        Tried::Done(result)
    }

    fn look(&mut self, look: &Look, earlier: Option<&[OpId]>) -> Step<Outcome> {
        if let Look::StatBefore(tx) = look {
            let laid = self.cache.head.intents.iter().map(|intent| intent.tx);
            return self.look(&Look::Stat, Some(&laid.filter(|other| other != tx).collect::<Vec<_>>()));
        }
        self.wait_for_intents(earlier, |edit| names::hides(edit, look))?;
        if !matches!(look, Look::Committed(_)) {
            self.attrs()?;
        }
        Ok(match look {
            Look::Stat | Look::StatBefore(_) => Outcome::Attrs(shown(self.attrs()?)),
            Look::Read(bytes) => Outcome::Bytes(self.read(bytes.clone())?),
            Look::Lookup(name) => Outcome::Entry(self.search(name)?),
            Look::List(after) => Outcome::Entries(self.list(*after)?),
            Look::Parent => Outcome::Parent(self.parent()?),
            Look::Target => Outcome::Bytes(self.item(&Family::Target.key(&[]))?.ok_or(Error::Invalid)?),
            Look::Xattr(name) => Outcome::Bytes(self.xattr(name)?),
            Look::Xattrs => Outcome::Names(self.xattr_names()?),
            Look::TestFileLock(lock) => self.conflict(lock).map_or(Outcome::Done, Outcome::Conflict),
            Look::Turn(bid) => self.wait_for_turn(*bid)?,
            Look::Committed(tx) => Outcome::Committed(self.has_committed(*tx)?),
        })
    }

    fn update(&mut self, update: &Update, owners: &[FileLockOwner]) -> Step<Outcome> {
        self.check_file_locks(owners)?;
        match update {
            Update::Write { offset, data, drop_set_id } => self.write(*offset, data, *drop_set_id),
            Update::SetAttrs(set) => self.set_attrs(set),
            Update::Allocate(allocate) => self.allocate(allocate),
            Update::SetXattr { name, value, exists } => self.set_xattr(name, value.clone(), *exists),
            Update::TakeFileLock(lock) => self.take_file_lock(lock),
            Update::FreeFileLock { owner, bytes, serial } => self.free_file_lock(*owner, bytes, *serial),
            Update::RevokeFileLocks(ids) => self.revoke_file_locks(ids),
            Update::Intend(intent) => self.intend(intent),
            Update::Commit(commit, edits, seen) => self.commit(commit, edits, *seen),
            Update::Decide(tx, seen) => self.decide(*tx, *seen),
            Update::Resolve(tx, committed) => Ok(self.resolve(*tx, *committed)),
            Update::Forget(txs) => Ok(self.forget(txs)),
            Update::Permit => self.permit(),
            Update::Reserve => self.reserve(),
            Update::Reap { .. } if self.cache.is_blank() => Ok(Outcome::Done),
            Update::Reap { was_born } => self.reap(*was_born),
            Update::Prune { before, keep } => self.prune(*before, *keep),
            Update::Hold | Update::Settle => Ok(Outcome::Done),
        }
    }

    /// Holds the operation up behind the first intent with an edit that is `in_the_way`.
    fn wait_for_intents(&self, among: Option<&[OpId]>, in_the_way: impl Fn(&Edit) -> bool) -> Step<()> {
        let blocks = |intent: &&Intent| {
            intent.edits.iter().any(&in_the_way) && among.is_none_or(|txs| txs.contains(&intent.tx))
        };
        let blocker = self.cache.head.intents.iter().find(blocks);
        blocker.map_or(Ok(()), |intent| Err(Stop::Blocked(Box::new(intent.clone()))))
    }

    fn attrs(&self) -> Step<Attrs> {
        if let Life::Alive(attrs) = self.cache.head.life {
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
    /// twice, an update run twice, or a committed transaction be aborted.
    fn decode<T: DeserializeOwned>(&self, key: &Key, value: &[u8]) -> Result<T> {
        wire::decode(value).map_err(|_| self.damaged(key))
    }

    fn damaged(&self, key: &Key) -> Error {
        tracing::error!(inode = %self.inode, key = %key.0.escape_ascii(), "a stored item cannot be decoded");
        Error::Damaged(self.inode)
    }

    /// The draft, which from now on must be sent.
    fn draft(&mut self) -> &mut Draft {
        self.changed = true;
        self.draft.get_or_insert_default()
    }

    fn head_mut(&mut self) -> &mut Head {
        self.draft();
        &mut self.cache.head
    }

    /// Stores new attributes, which moves the ctime.
    fn store_attrs(&mut self, attrs: Attrs) -> Attrs {
        let attrs = Attrs { ctime: self.wall, ..attrs };
        self.head_mut().life = Life::Alive(attrs);
        attrs
    }

    fn store_item(&mut self, key: Key, value: Option<Bytes>) {
        self.draft().items.insert(key.clone(), value.clone());
        self.cache.write_item(key, value);
    }
}

/// Attributes as programs see them. A directory's count of entries lags behind its unresolved
/// intents, so it shows a fixed size.
pub(crate) fn shown(attrs: Attrs) -> Attrs {
    if attrs.kind == Kind::Directory { Attrs { size: STRIPE as u64, ..attrs } } else { attrs }
}

/// What a stat of this head shows, unless it has to wait or fails.
pub(crate) fn stat(head: &Head) -> Option<Attrs> {
    let hidden =
        head.intents.iter().flat_map(|intent| &intent.edits).any(|edit| names::hides(edit, &Look::Stat));
    if let (Life::Alive(attrs), false) = (&head.life, hidden) { Some(shown(*attrs)) } else { None }
}

/// What a lookup finds under `key`, unless it has to wait or fails.
pub(crate) fn lookup(
    dir: InodeId,
    cache: &Cache,
    caller: &Identity,
    name: &Name,
    key: &Key,
) -> Option<Option<Entry>> {
    let mut edits = cache.head.intents.iter().flat_map(|intent| &intent.edits);
    let hidden = edits.any(|edit| matches!(edit, Edit::Name { name: edited, .. } if edited == name));
    let Life::Alive(attrs @ Attrs { kind: Kind::Directory, .. }) = &cache.head.life else { return None };
    let plain = Check { caller, file: Permissions::of(dir, attrs) }.access(Rights::EXECUTE).is_ok()
        && name.len() <= NAME_BYTES_MAX;
    cache.item(key).filter(|_| plain && !hidden)?.map(|value| wire::decode(value)).transpose().ok()
}
