//! Keeps a machine that has lost its lock on an SQLite database from changing that database's journal. That is its
//! rollback journal, or its write-ahead log, which has no [claim](super::shared_memory) under `locking_mode=EXCLUSIVE`.
//!
//! A lost lock stops changes only to the locked file, and SQLite never locks its journal. A late writer could fill the journal
//! with old pages, which the next reader would put back into the database. So before a writer's first change to the journal,
//! the mount takes an exclusive lock on the journal, and *then* confirms the writer's lock on the database.
//!
//! Every later change is fenced by the journal's lock. While that stands no other machine can change the journal, and so none can
//! commit. The mount frees it when the writer lowers its own lock.

use std::ops::Range;
use std::sync::Arc;

use parking_lot::Mutex;
use sixfold_fs::inode::{FileLock, FileLockOwner};
use sixfold_fs::{Client, Error, LogError, Open, Result};
use sixfold_protocol::InodeId;
use sixfold_protocol::timing::JOURNAL_WAIT_MAX;

use super::Place;
use super::file_locks::{CLAIMED_BYTES, WHOLE_FILE, WHOLE_MOUNT};

const SUFFIXES: [&[u8]; 2] = [b"-journal", b"-wal"];
/// The bytes to lock in a log that this mount has claimed, since the claim would be in the way.
const BELOW_CLAIM: Range<u64> = CLAIMED_BYTES.start - 1..CLAIMED_BYTES.start;
/// The bytes that SQLite locks. Only a writer has an exclusive lock on any, and it ends by unlocking the second.
const LOCKED_BYTES: Range<u64> = 1 << 30..(1 << 30) + 512;
const RESERVED_BYTE: u64 = LOCKED_BYTES.start + 1;

pub(crate) struct Journals {
    client: Client,
    writers: Mutex<Vec<Arc<Writer>>>,
}

/// An owner that may be changing a database.
struct Writer {
    database: InodeId,
    owner: FileLockOwner,
    /// Held while the journal's lock is taken or freed.
    turn: tokio::sync::Mutex<()>,
    /// The journal that was locked for it before its own lock was confirmed.
    journal: Mutex<Option<(InodeId, Open)>>,
}

impl Writer {
    fn has(&self, journal: InodeId) -> bool {
        self.journal.lock().as_ref().is_some_and(|(it, _)| *it == journal)
    }

    /// The kernel's tokens are scrambled, so this is no program's.
    fn journal_owner(&self) -> FileLockOwner {
        FileLockOwner { token: !self.owner.token, ..self.owner }
    }
}

/// The name of the database whose journal would have this name.
pub(super) fn database_of(name: &[u8]) -> Option<&[u8]> {
    SUFFIXES.iter().find_map(|suffix| name.strip_suffix(*suffix)).filter(|database| !database.is_empty())
}

impl Journals {
    pub(crate) fn new(client: Client) -> Self {
        Self { client, writers: Mutex::default() }
    }

    /// Notes an exclusive lock that has been granted.
    pub(super) fn note_lock(&self, database: InodeId, owner: FileLockOwner, bytes: &Range<u64>) {
        let is_sqlites = LOCKED_BYTES.start <= bytes.start && bytes.end <= LOCKED_BYTES.end;
        let writers = &mut *self.writers.lock();
        if is_sqlites && !writers.iter().any(|it| (it.database, it.owner) == (database, owner)) {
            let (turn, journal) = Default::default();
            writers.push(Arc::new(Writer { database, owner, turn, journal }));
        }
    }

    pub(super) async fn note_unlock(&self, database: InodeId, owner: FileLockOwner, bytes: Range<u64>) {
        let ends = |it: &mut Arc<Writer>| {
            (it.database, it.owner) == (database, owner) && bytes.contains(&RESERVED_BYTE)
        };
        let writer = self.writers.lock().extract_if(.., ends).next();
        if let Some(writer) = writer {
            let _turn = writer.turn.lock().await;
            self.free(&writer).await;
        }
    }

    /// Must come before a change to a file. `place` gives its name, if a database could have such a file.
    pub(super) async fn guard(&self, file: InodeId, place: impl FnOnce() -> Option<Place>) -> Result<()> {
        let is_settled = {
            let writers = self.writers.lock();
            writers.is_empty() || writers.iter().any(|writer| writer.has(file))
        };
        if !is_settled
            && let Some(place) = place()
            && let Some(writer) = self.writer_beside(&place).await?
        {
            self.lock(&writer, file).await?;
        }
        Ok(())
    }

    /// Must come before a name is removed. Gives the journal that it must lead to, if any. Another may be another machine's.
    pub(super) async fn guard_removal(&self, place: &Place) -> Result<Option<InodeId>> {
        let Some(writer) = self.writer_beside(place).await? else { return Ok(None) };
        let journal = self.client.entry(place.dir, &place.name).await?.ok_or(Error::NotFound)?.inode;
        self.lock(&writer, journal).await.map(|()| Some(journal))
    }

    /// A writer of the database whose journal has this name.
    async fn writer_beside(&self, Place { dir, name, .. }: &Place) -> Result<Option<Arc<Writer>>> {
        let Some(database) = database_of(name).filter(|_| !self.writers.lock().is_empty()) else {
            return Ok(None);
        };
        let entry = match self.client.entry(*dir, &name.slice_ref(database)).await {
            Err(Error::NotFound) => None,
            entry => entry?,
        };
        let writers = self.writers.lock();
        Ok(entry.and_then(|entry| writers.iter().find(|writer| writer.database == entry.inode).cloned()))
    }

    async fn lock(&self, writer: &Arc<Writer>, journal: InodeId) -> Result<()> {
        let _turn = writer.turn.lock().await;
        let has_ended = || !self.writers.lock().iter().any(|other| Arc::ptr_eq(other, writer));
        if has_ended() || writer.has(journal) {
            return Ok(());
        }
        self.free(writer).await;
        let (open, owner) = (self.client.open(journal), writer.journal_owner());
        let is_claimed =
            self.client.holds_file_lock(journal, FileLockOwner { token: WHOLE_MOUNT.0, ..owner });
        let bytes = if is_claimed { BELOW_CLAIM } else { CLAIMED_BYTES };
        let lock = FileLock { owner, bytes, exclusive: true, pid: 0, serial: 0 };
        let locked = async {
            // Whoever has this lock is freeing it, or has lost the database's and is about to lose this one.
            if !self.client.wait_for_file_lock(journal, lock, self.client.sleep(JOURNAL_WAIT_MAX)).await? {
                tracing::error!(%journal, "another machine keeps its lock on a database's journal; see `sixfold locks`");
                return Err(LogError::Stalled(journal).into());
            }
            self.client.confirm_file_locks(writer.database, writer.owner).await
        };
        let locked = locked.await;
        *writer.journal.lock() = Some((journal, open));
        if locked.is_err() {
            self.free(writer).await;
        }
        // The change may be another program's. A writer that has unlocked meanwhile has nothing left to confirm.
        if has_ended() { Ok(()) } else { locked }
    }

    async fn free(&self, writer: &Writer) {
        let journal = writer.journal.lock().take();
        if let Some((journal, _open_until_unlocked)) = journal {
            // After a failure the servers free the lock by themselves.
            _ = self.client.free_file_lock(journal, writer.journal_owner(), WHOLE_FILE).await;
        }
    }
}
