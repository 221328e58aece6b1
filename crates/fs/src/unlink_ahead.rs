//! Laying the intents of unlinks before the program asks for them, while it clears a directory out as `rm -r` does.
//!
//! An unlink takes the file's lock, lays an intent there, and commits on the directory. Only the commit needs to know
//! that the program wants it. So once names are going in the order of their listing, the next few files get a
//! **speculative intent**, from an ordinary transaction that then pauses before its commit. Each unlink is then left
//! with one round trip.
//!
//! A wrong guess changes nothing. Its intent is withdrawn shortly, whatever else is happening, so it cannot be part
//! of a deadlock.

use std::collections::VecDeque;
use std::collections::hash_map::Entry;
use std::time::Duration;

use futures::channel::oneshot;
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use sixfold_protocol::item::Key;
use sixfold_protocol::{InodeId, Instant, OpId, wire};

use crate::inode::{Attrs, Edit, TxRecord};
use crate::item::{DirEntry, Family, entries_after, entry_key};
use crate::ops::StatBefore;
use crate::transaction::{Attempt, conclude};
use crate::{Client, Locking, Result};

/// How long an intent waits for its unlink, and so how long it can hold up another machine's `stat`.
const UNUSED_MAX: Duration = Duration::from_millis(100);
/// Twice as many files get a speculative intent as have gone in this time, so that each is used before it is withdrawn.
const PACE_OVER: Duration = Duration::from_millis(25);
const GUESS_AFTER: usize = 2;
const AHEAD_MIN: usize = 4;
const AHEAD_MAX: usize = 32;
/// A program that descends leaves one expectation behind at each level.
const EXPECTED_MAX: usize = 64;

#[derive(Default)]
pub(crate) struct UnlinkAhead(Mutex<State>);

#[derive(Default)]
struct State {
    /// By file, the speculative intents that no unlink has taken yet. None of these can commit.
    untaken: FxHashMap<InodeId, SpeculativeIntent>,
    /// The file that would go next in each of the directories lately seen, newest first.
    expected: VecDeque<InodeId>,
    /// When expectations have lately come true.
    met: VecDeque<Instant>,
    guess_after: Option<usize>,
}

struct SpeculativeIntent {
    dir: InodeId,
    attempt: Attempt,
    /// Cancelled if the intent could not be laid.
    laid: oneshot::Receiver<()>,
}

impl State {
    /// How many files have lately gone as expected, if `inode` is expected too.
    fn pace(&mut self, inode: InodeId, now: Instant) -> usize {
        self.met.retain(|at| now - *at < PACE_OVER);
        if self.expected.contains(&inode) { self.met.len() } else { 0 }
    }

    fn expect(&mut self, inode: InodeId) {
        self.expected.retain(|other| *other != inode);
        self.expected.truncate(EXPECTED_MAX - 1);
        self.expected.push_front(inode);
    }

    fn take(&mut self, dir: InodeId, file: InodeId) -> Option<SpeculativeIntent> {
        self.untaken.get(&file).filter(|start| start.dir == dir)?;
        self.untaken.remove(&file)
    }

    fn untaken(&self, file: InodeId) -> Option<OpId> {
        self.untaken.get(&file).map(|start| start.attempt.tx())
    }
}

impl UnlinkAhead {
    pub(crate) fn guess_after(&self, unlinks: usize) {
        self.0.lock().guess_after = Some(unlinks);
    }

    /// Notes that the start of a directory has been listed.
    pub(crate) fn note_listing(&self, client: &Client, dir: InodeId) {
        let pace = self.0.lock().pace(dir, client.now());
        self.look_ahead(client, dir, entries_after(0).start, pace);
    }

    /// Notes that a name of `file` is about to go. Returns the transaction that has its intent there already, if
    /// any, which the caller must then finish.
    pub(crate) async fn take(
        &self,
        client: &Client,
        dir: InodeId,
        name: &[u8],
        file: InodeId,
    ) -> Option<Attempt> {
        let (pace, start) = {
            let (now, state) = (client.now(), &mut *self.0.lock());
            let pace = state.pace(file, now);
            if let Some(index) = state.expected.iter().position(|expected| *expected == file) {
                state.expected.remove(index);
                state.met.push_back(now);
            }
            (pace, state.take(dir, file))
        };
        self.look_ahead(client, dir, entry_key(name).next(), pace);
        let SpeculativeIntent { attempt, laid, .. } = start?;
        laid.await.ok().map(|()| attempt)
    }

    /// Stats a file if it has a speculative intent, which would hold up a plain stat.
    pub(crate) async fn stat(&self, client: &Client, file: InodeId) -> Option<Result<Attrs>> {
        let tx = self.0.lock().untaken(file)?;
        let result = client.apply(file, StatBefore(tx)).await;
        // If an unlink has taken the speculative intent meanwhile, the transaction may have committed before the stat.
        (result.is_err() || self.0.lock().untaken(file) == Some(tx)).then_some(result)
    }

    /// Expects the entry at `from` to go next, and at a brisk pace gives speculative intents from there on.
    fn look_ahead(&self, client: &Client, dir: InodeId, from: Key, pace: usize) {
        let count = (2 * pace).clamp(AHEAD_MIN, AHEAD_MAX);
        let next = client.cached_items(dir, from..Family::DirEntry.keys().end, count);
        let next = next.iter().filter_map(|value| Some(wire::decode::<DirEntry>(value).ok()?.inode));
        let lacking: Vec<_> = {
            let state = &mut *self.0.lock();
            next.clone().take(1).for_each(|first| state.expect(first));
            let is_brisk =
                pace >= state.guess_after.unwrap_or(GUESS_AFTER) && client.locking() != Locking::PerOp;
            // The program would spend too long in a subdirectory for what lies beyond it.
            let files = next.take_while(|inode| is_brisk && !inode.is_directory());
            files.enumerate().filter(|(_, file)| state.untaken(*file).is_none()).collect()
        };
        // Waiting until half are used lets many intents share each sync.
        if lacking.first().is_some_and(|(index, _)| *index <= count / 2) {
            lacking.into_iter().for_each(|(_, file)| self.give(client.clone(), dir, file));
        }
    }

    fn give(&self, client: Client, dir: InodeId, file: InodeId) {
        let (attempt, (say_laid, laid)) = (Attempt::begin(&client, &[dir]), oneshot::channel());
        let (tx, intend) = (attempt.tx(), attempt.intend(&client, vec![Edit::Unlink]));
        match self.0.lock().untaken.entry(file) {
            Entry::Vacant(entry) => entry.insert(SpeculativeIntent { dir, attempt, laid }),
            // The file has several names here.
            Entry::Occupied(_) => return,
        };
        client.clone().spawn(async move {
            let is_laid = client.apply_under_file_locks(file, intend).await.is_ok();
            if let Some(say_laid) = is_laid.then_some(say_laid) {
                _ = say_laid.send(());
                client.sleep(UNUSED_MAX).await;
            }
            let is_unused = {
                let state = &mut *client.unlink_ahead().0.lock();
                state.untaken(file) == Some(tx) && state.take(dir, file).is_some()
            };
            if is_unused || !is_laid {
                client.count(|stats| stats.speculative_intents_withdrawn += 1);
                _ = conclude(&client, dir, TxRecord { tx, others: vec![file] }, false).await;
            }
        });
    }
}
