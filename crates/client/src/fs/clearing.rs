//! Head starts for a program that is clearing out directories, as `rm -r` does.
//!
//! An unlink takes the file's lock, lays an intent, and commits. Only the commit needs to know that the
//! program wants it. So once names are going in the order of their listing, the next few files get their
//! intents beforehand, all together, and each unlink is left with one round trip.

use std::collections::VecDeque;
use std::time::Duration;

use sixfold_protocol::item::Key;
use sixfold_protocol::metadata::Edit;
use sixfold_protocol::{InodeId, Instant};

use super::transaction::Begun;
use crate::Client;

/// Twice as many files get metadata start as have gone in this time, so that they are used in time.
const PACE_OVER: Duration = Duration::from_millis(25);
const AHEAD_MIN: usize = 4;
const AHEAD_MAX: usize = 32;
/// A program that descends leaves one expectation behind at each level.
const EXPECTED_MAX: usize = 64;

#[derive(Default)]
pub(super) struct Clearing {
    /// What would go next in each of the directories lately seen, newest first.
    expected: VecDeque<InodeId>,
    /// When expectations have lately come true.
    met: VecDeque<Instant>,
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
}

impl Client {
    /// Notes that the start of a directory has been listed.
    pub(super) fn note_listing(&self, dir: InodeId) {
        let now = self.now();
        let pace = self.local().clearing.lock().pace(dir, now);
        self.look_ahead(dir, Key::entries_after(0).start, pace);
    }

    /// Notes that a name of `inode` is about to go. Returns a transaction that has its intent there, if any.
    pub(super) async fn begin_removal(&self, dir: InodeId, name: &[u8], inode: InodeId) -> Option<Begun> {
        let now = self.now();
        let pace = {
            let clearing = &mut *self.local().clearing.lock();
            let pace = clearing.pace(inode, now);
            if let Some(index) = clearing.expected.iter().position(|expected| *expected == inode) {
                clearing.expected.remove(index);
                clearing.met.push_back(now);
            }
            pace
        };
        let start = self.local().head_starts.lock().take(dir, inode);
        self.look_ahead(dir, Key::entry(name).next(), pace);
        start?.laid().await
    }

    /// Expects the entry at `from` to go next, and at a brisk pace gives head starts from there on.
    fn look_ahead(&self, dir: InodeId, from: Key, pace: usize) {
        let count = (2 * pace).clamp(AHEAD_MIN, AHEAD_MAX);
        let is_brisk = self.is_worth_guessing(pace);
        let next = self.engine().with_held(dir, |dir, _| Some(dir.entries_at_hand(from, count)));
        let next = next.unwrap_or_default();
        next.first().into_iter().for_each(|first| self.local().clearing.lock().expect(*first));
        // The program would spend too long in a subdirectory for what lies beyond it.
        let files = next.into_iter().take_while(|inode| is_brisk && !inode.is_directory());
        let lacking: Vec<_> =
            files.enumerate().filter(|(_, file)| !self.local().head_starts.lock().has(*file)).collect();
        // Waiting until half are used lets many intents share each sync.
        if lacking.first().is_some_and(|(index, _)| *index <= count / 2) {
            lacking.into_iter().for_each(|(_, file)| self.give_head_start(dir, file, Edit::Unlink));
        }
    }
}
