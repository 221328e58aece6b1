//! Head starts for a program that is clearing out directories, as `rm -r` does.
//!
//! An unlink takes the file's lock, lays an intent, and commits. Only the commit needs to know that the
//! program wants it. So once names are going in the order of their listing, the next few files get their
//! intents beforehand, all together, and each unlink is left with one round trip.
//!
//! These are ordinary transactions that have paused before their commit. A wrong guess changes nothing:
//! its intent is withdrawn shortly, whatever else is happening, so it cannot be part of a deadlock.

use std::collections::VecDeque;
use std::collections::hash_map::Entry;
use std::time::Duration;

use futures::channel::oneshot;
use rustc_hash::FxHashMap;
use sixfold_proto::head::{Commit, Edit, Intent};
use sixfold_proto::item::Key;
use sixfold_proto::op::{Look, Outcome, Update};
use sixfold_proto::{InodeId, Instant, OpId, Result};

use crate::{Client, Locking};

/// Twice as many files get a head start as have gone in this time, so that they are used in time.
const PACE_OVER: Duration = Duration::from_millis(25);
const AHEAD_MIN: usize = 4;
const AHEAD_MAX: usize = 32;
/// How long an intent waits for its unlink, and so how long it can hold up another machine's `stat`.
const UNUSED_MAX: Duration = Duration::from_millis(100);
/// A program that descends leaves one expectation behind at each level.
const EXPECTED_MAX: usize = 64;

#[derive(Default)]
pub(super) struct Clearing {
    /// What would go next in each of the directories lately seen, newest first.
    expected: VecDeque<InodeId>,
    /// When expectations have lately come true.
    met: VecDeque<Instant>,
    /// By file, those that no unlink has taken yet. None of these can commit.
    head_starts: FxHashMap<InodeId, HeadStart>,
}

struct HeadStart {
    dir: InodeId,
    tx: OpId,
    /// Cancelled if the intent could not be laid.
    laid: oneshot::Receiver<()>,
}

impl Clearing {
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

    fn is_untaken(&self, file: InodeId, tx: OpId) -> bool {
        self.head_starts.get(&file).is_some_and(|start| start.tx == tx)
    }
}

impl Client {
    /// Notes that the start of a directory has been listed.
    pub(super) fn note_listing(&self, dir: InodeId) {
        let now = self.now();
        let pace = self.local().clearing.lock().pace(dir, now);
        self.look_ahead(dir, Key::entries_after(0).start, pace);
    }

    /// Notes that a name of `inode` is about to go. Returns a transaction that has its intent there, if any.
    pub(super) async fn begin_removal(&self, dir: InodeId, name: &[u8], inode: InodeId) -> Option<OpId> {
        let now = self.now();
        let (pace, start) = {
            let clearing = &mut *self.local().clearing.lock();
            let pace = clearing.pace(inode, now);
            if let Some(index) = clearing.expected.iter().position(|expected| *expected == inode) {
                clearing.expected.remove(index);
                clearing.met.push_back(now);
            }
            let fits = clearing.head_starts.get(&inode).is_some_and(|start| start.dir == dir);
            (pace, fits.then(|| clearing.head_starts.remove(&inode)).flatten())
        };
        self.look_ahead(dir, Key::entry(name).next(), pace);
        let HeadStart { tx, laid, .. } = start?;
        laid.await.ok().map(|()| tx)
    }

    /// Stats a file if it has a head start, whose intent would hold up a plain look.
    pub(super) async fn stat_past_head_start(&self, file: InodeId) -> Option<Result<Outcome>> {
        let tx = self.local().clearing.lock().head_starts.get(&file)?.tx;
        let result = self.look(file, Look::StatBefore(tx)).await;
        // If an unlink has taken it meanwhile, it may have committed before the look.
        (result.is_err() || self.local().clearing.lock().is_untaken(file, tx)).then_some(result)
    }

    /// Expects the entry at `from` to go next, and at a brisk pace gives head starts from there on.
    fn look_ahead(&self, dir: InodeId, from: Key, pace: usize) {
        let count = (2 * pace).clamp(AHEAD_MIN, AHEAD_MAX);
        let (next, is_brisk) = {
            let engine = &mut *self.engine();
            let config = &engine.shared.config;
            let is_brisk = pace >= config.clearing_pace && config.locking != Locking::PerOp;
            let next = engine.with_held(dir, |dir, _| Some(dir.entries_at_hand(from, count)));
            (next.unwrap_or_default(), is_brisk)
        };
        let mut clearing = self.local().clearing.lock();
        next.first().into_iter().for_each(|first| clearing.expect(*first));
        // The program would spend too long in a subdirectory for what lies beyond it.
        let files = next.into_iter().take_while(|inode| is_brisk && !inode.is_directory());
        let lacking: Vec<_> =
            files.enumerate().filter(|(_, file)| !clearing.head_starts.contains_key(file)).collect();
        drop(clearing);
        // Waiting until half are used lets many intents share each sync.
        if lacking.first().is_some_and(|(index, _)| *index <= count / 2) {
            lacking.into_iter().for_each(|(_, file)| self.give_head_start(dir, file));
        }
    }

    fn give_head_start(&self, dir: InodeId, file: InodeId) {
        let (client, tx, (say_laid, laid)) = (self.clone(), self.new_transaction_id(), oneshot::channel());
        match self.local().clearing.lock().head_starts.entry(file) {
            Entry::Vacant(entry) => entry.insert(HeadStart { dir, tx, laid }),
            // It has several names here.
            Entry::Occupied(_) => return,
        };
        self.spawn(async move {
            let intend = Update::Intend(Intent { tx, deciders: vec![dir], edits: vec![Edit::Unlink] });
            let is_laid = client.update(file, intend).await == Ok(Outcome::Done);
            if let Some(say_laid) = is_laid.then_some(say_laid) {
                _ = say_laid.send(());
                client.sleep(UNUSED_MAX).await;
            }
            let is_unused = {
                let clearing = &mut *client.local().clearing.lock();
                clearing.is_untaken(file, tx) && clearing.head_starts.remove(&file).is_some()
            };
            if is_unused || !is_laid {
                client.engine().shared.stats.head_starts_withdrawn += 1;
                _ = client.conclude(dir, Commit { tx, others: vec![file] }, false).await;
            }
        });
    }
}
