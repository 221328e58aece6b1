//! The order in which a home runs the attempts of a directory's errands (rules 9 and 10). No answer rests on it.

use std::collections::VecDeque;

use futures::FutureExt;
use futures::channel::oneshot;
use futures::future::Shared;
use parking_lot::Mutex;
use sixfold_protocol::hash::HashMap;
use sixfold_protocol::{InodeId, OpId};

use super::Place;
use crate::item::{DirEntry, Name};

/// How many attempts run in one directory at once. This also bounds the intents that they leave in a source's log entries.
const ROOM: u32 = 256;
/// How much of its name's room an attempt takes if it shares the name. One popular name thus leaves half the directory's.
const SHARE: u32 = 2;

/// A name, or its whole directory.
type Key = (InodeId, Option<Name>);

#[derive(Default)]
pub(super) struct Lines(Mutex<HashMap<Key, Line>>);

#[derive(Default)]
struct Line {
    /// The room that the running attempts take.
    taken: u32,
    waiting: VecDeque<(u32, oneshot::Sender<()>)>,
    last: Option<Forecast>,
}

/// What a place tells the one behind it.
#[derive(Clone)]
pub(super) struct Forecast {
    tx: OpId,
    /// The first of the places that build on each other.
    first: OpId,
    /// What the name will lead to.
    pub(super) to: Option<DirEntry>,
    /// Gives `Ok` once the attempt has asked the directory, and an error if it never will.
    pub(super) has_asked: Shared<oneshot::Receiver<()>>,
}

/// An attempt's right to run.
pub(super) struct Turn<'a> {
    name: Room<'a>,
    _directory: Room<'a>,
}

struct Room<'a> {
    lines: &'a Lines,
    key: Key,
    size: u32,
}

/// An attempt's place in the line for its name. Unless that attempt has committed, those behind it go when this is dropped.
pub(super) struct Spot<'a> {
    room: &'a Room<'a>,
    own: Forecast,
    asked: Option<oneshot::Sender<()>>,
    pub(super) has_committed: bool,
}

impl Lines {
    /// Waits for an attempt's turn, in the order of arrival. Unless it `shares` the name, it has that to itself.
    pub(super) async fn await_turn(&self, (dir, name): &Place, shares: bool) -> Turn<'_> {
        let name = self.enter((*dir, Some(name.clone())), if shares { SHARE } else { ROOM }).await;
        Turn { name, _directory: self.enter((*dir, None), 1).await }
    }

    async fn enter(&self, key: Key, size: u32) -> Room<'_> {
        let (admit, admitted) = oneshot::channel();
        self.with(&key, |line| line.waiting.push_back((size, admit)));
        _ = admitted.await;
        Room { lines: self, key, size }
    }

    /// Changes a line, and lets in whoever then has room.
    fn with<T>(&self, key: &Key, change: impl FnOnce(&mut Line) -> T) -> T {
        let lines = &mut *self.0.lock();
        let line = lines.entry(key.clone()).or_default();
        let result = change(line);
        while let Some((size, admit)) = line.waiting.pop_front_if(|(size, _)| line.taken + *size <= ROOM) {
            line.taken += admit.send(()).map_or(0, |()| size);
        }
        if line.taken == 0 {
            lines.remove(key);
        }
        result
    }
}

impl Room<'_> {
    fn with<T>(&self, change: impl FnOnce(&mut Line) -> T) -> T {
        self.lines.with(&self.key, change)
    }
}

impl Drop for Room<'_> {
    fn drop(&mut self) {
        self.with(|line| line.taken -= self.size);
    }
}

impl Turn<'_> {
    pub(super) fn is_shared(&self) -> bool {
        self.name.size == SHARE
    }

    /// Whether no other attempt is running on the name.
    pub(super) fn is_alone(&self) -> bool {
        self.name.with(|line| line.taken == self.name.size)
    }

    pub(super) fn last(&self) -> Option<Forecast> {
        self.name.with(|line| line.last.clone())
    }

    /// Takes the last place, for an attempt that points the name `to` an entry.
    pub(super) fn join(&self, tx: OpId, to: Option<DirEntry>) -> Spot<'_> {
        let (asked, has_asked) = oneshot::channel();
        let own = self.name.with(|line| {
            let first = line.last.as_ref().map_or(tx, |ahead| ahead.first);
            line.last.insert(Forecast { tx, first, to, has_asked: has_asked.shared() }).clone()
        });
        Spot { room: &self.name, own, asked: Some(asked), has_committed: false }
    }
}

impl Spot<'_> {
    pub(super) fn note_asked(&mut self) {
        self.asked.take().map(|asked| asked.send(()));
    }
}

impl Drop for Spot<'_> {
    fn drop(&mut self) {
        let Forecast { tx, first, .. } = self.own;
        let is_over = |last: &mut Forecast| last.tx == tx || !self.has_committed && last.first == first;
        self.room.with(|line| drop(line.last.take_if(is_over)));
    }
}
