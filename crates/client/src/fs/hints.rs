//! What the last few lookups found.
//!
//! The kernel looks both names up just before it asks for a rename. A transaction checks what it
//! expects anyway, so it may as well start from those answers, and save a round trip.

use std::collections::VecDeque;
use std::time::Duration;

use sixfold_proto::item::{Entry, Name};
use sixfold_proto::{InodeId, Instant};

use crate::Client;

const HINTS_MAX: usize = 16;
const HINT_AGE_MAX: Duration = Duration::from_millis(20);

pub(super) type Hints = VecDeque<Hint>;

pub(super) struct Hint {
    dir: InodeId,
    name: Name,
    entry: Option<Entry>,
    at: Instant,
}

impl Client {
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
