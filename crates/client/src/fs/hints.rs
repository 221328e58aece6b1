//! What the last few lookups found, and where the last few files were moved.
//!
//! The kernel looks both names up just before it asks for a rename. A transaction checks what it
//! expects anyway, so it may as well start from those answers, and save a round trip.
//!
//! A program that has moved a file is likely to use it next under its new name. That makes a **guess** for the lookup,
//! which can then ask for the file's attributes while it still waits for the directory.

use std::collections::VecDeque;
use std::time::Duration;

use sixfold_proto::item::{Entry, Name};
use sixfold_proto::{InodeId, Instant};

use crate::Client;

const HINTS_MAX: usize = 16;
const GUESSES_MAX: usize = 64;
const HINT_AGE_MAX: Duration = Duration::from_millis(20);

pub(super) type Hints = VecDeque<Hint>;

/// Names that this client has given to files, the newest first.
pub(super) type Guesses = VecDeque<(InodeId, Name, InodeId)>;

pub(super) struct Hint {
    dir: InodeId,
    name: Name,
    entry: Option<Entry>,
    at: Instant,
}

impl Client {
    pub(super) fn leave_guess(&self, dir: InodeId, name: &Name, file: InodeId) {
        let guesses = &mut *self.local().guesses.lock();
        guesses.retain(|(.., other)| *other != file);
        guesses.truncate(GUESSES_MAX - 1);
        guesses.push_front((dir, name.clone(), file));
    }

    /// The file that a name probably leads to. A guess that proves right should be left again.
    pub(super) fn take_guess(&self, dir: InodeId, name: &Name) -> Option<InodeId> {
        let guesses = &mut *self.local().guesses.lock();
        let index = guesses.iter().position(|guess| guess.0 == dir && guess.1 == name)?;
        guesses.remove(index).map(|(.., file)| file)
    }

    pub(super) fn leave_hint(&self, dir: InodeId, name: &Name, entry: Option<Entry>) {
        let hint = Hint { dir, name: name.clone(), entry, at: self.now() };
        let hints = &mut *self.local().hints.lock();
        hints.truncate(HINTS_MAX - 1);
        hints.push_front(hint);
    }

    /// What a name led to a moment ago, if anyone looked. It may be wrong by now.
    pub(super) fn take_hint(&self, dir: InodeId, name: &Name) -> Option<Option<Entry>> {
        let now = self.now();
        let hints = &mut *self.local().hints.lock();
        let hint = hints.remove(hints.iter().position(|hint| hint.dir == dir && hint.name == name)?)?;
        (now - hint.at < HINT_AGE_MAX).then_some(hint.entry)
    }
}
