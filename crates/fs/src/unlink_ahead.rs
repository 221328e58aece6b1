//! Guessing the next unlinks, while a program clears a directory out as `rm -r` does.
//!
//! An unlink takes the file's lock, lays an intent there, and commits on the directory. Only the commit needs to know
//! that the program wants it. So once names are going in the order of their listing, the next few files get their
//! [speculative intents](crate::speculation), all together.

use std::collections::VecDeque;

use parking_lot::Mutex;
use sixfold_protocol::item::Key;
use sixfold_protocol::timing::UNLINK_RATE_OVER;
use sixfold_protocol::{InodeId, Instant};

use crate::Client;
use crate::inode::Edit;
use crate::item::{DirEntry, Family, entries_after, entry_key};
use crate::transaction::Attempt;

const AHEAD_MIN: usize = 4;
const AHEAD_MAX: usize = 32;
/// A program that descends leaves one expectation behind at each level.
const EXPECTED_MAX: usize = 64;

#[derive(Default)]
pub(crate) struct UnlinkAhead(Mutex<State>);

#[derive(Default)]
struct State {
    /// The file that would go next in each of the directories lately seen, newest first.
    expected: VecDeque<InodeId>,
    /// When expectations have lately come true.
    met: VecDeque<Instant>,
}

impl State {
    /// How many files have lately gone as expected, if `inode` is expected too.
    fn pace(&mut self, inode: InodeId, now: Instant) -> usize {
        self.met.retain(|at| now - *at < UNLINK_RATE_OVER);
        if self.expected.contains(&inode) { self.met.len() } else { 0 }
    }

    fn expect(&mut self, inode: InodeId) {
        self.expected.retain(|other| *other != inode);
        self.expected.truncate(EXPECTED_MAX - 1);
        self.expected.push_front(inode);
    }
}

impl UnlinkAhead {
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
        let pace = {
            let (now, state) = (client.now(), &mut *self.0.lock());
            let pace = state.pace(file, now);
            if let Some(index) = state.expected.iter().position(|expected| *expected == file) {
                state.expected.remove(index);
                state.met.push_back(now);
            }
            pace
        };
        let intent = client.speculation().take(dir, file);
        self.look_ahead(client, dir, entry_key(name).next(), pace);
        intent?.laid().await
    }

    /// Expects the entry at `from` to go next, and at a brisk pace gives speculative intents from there on.
    fn look_ahead(&self, client: &Client, dir: InodeId, from: Key, pace: usize) {
        let count = (2 * pace).clamp(AHEAD_MIN, AHEAD_MAX);
        let next = client.cached_items(dir, from..Family::DirEntry.keys().end, count);
        let next = next.iter().filter_map(|value| Some(DirEntry::decode(value)?.inode));
        next.clone().take(1).for_each(|first| self.0.lock().expect(first));
        let speculation = client.speculation();
        let is_brisk = speculation.is_worth_guessing(client, pace);
        // The program would spend too long in a subdirectory for what lies beyond it.
        let files = next.take_while(|inode| is_brisk && !inode.is_directory());
        let lacking: Vec<_> =
            files.enumerate().filter(|(_, file)| speculation.untaken(*file).is_none()).collect();
        // Waiting until half are used lets many intents share each sync.
        if lacking.first().is_some_and(|(index, _)| *index <= count / 2) {
            lacking.into_iter().for_each(|(_, file)| speculation.lay(client, dir, file, Edit::Unlink));
        }
    }
}
