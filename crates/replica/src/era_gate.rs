//! Which era's log entries a server accepts, and its part in a [cut](sixfold_protocol::snapshot).
//!
//! Between the announcement of an era and its opening the server **pauses**: the new era's entries wait in their buffers. A
//! server is in the pause for an era only once, since the store has the announcement and a restart opens what the store has.
//! So a server that is still closed when it is told to open has accepted no entry of the new era, nor since it closed one of the old.

use std::cmp::Ordering;
use std::time::Duration;

use sixfold_protocol::id::Era;
use sixfold_protocol::{Instant, unless_planted};

pub(crate) struct EraGate {
    /// The era that was last opened.
    open: Era,
    pause: Option<Pause>,
}

#[derive(Clone, Copy)]
struct Pause {
    /// The era that opens next.
    era: Era,
    until: Instant,
    is_closed: bool,
}

impl EraGate {
    pub(crate) fn new(open: Era) -> Self {
        Self { open, pause: None }
    }

    /// Whether an entry of this era comes too late, may be accepted, or must wait.
    pub(crate) fn place_of(&self, era: Era) -> Ordering {
        match self.pause {
            Some(pause) if era >= pause.era => {
                unless_planted!(Ordering::Greater, "snapshot-open-at-once", Ordering::Equal)
            }
            Some(Pause { is_closed: false, .. }) if era >= self.open => Ordering::Equal,
            Some(_) => Ordering::Less,
            None => era.cmp(&self.open),
        }
    }

    pub(crate) fn has_ended(&self, era: Era) -> bool {
        self.place_of(era).is_lt()
    }

    /// Whether an entry of this era may be taken on a client's word that it is committed.
    pub(crate) fn may_learn(&self, era: Era) -> bool {
        unless_planted!(!self.has_ended(era), "snapshot-learn-an-ended-era", true) && era <= self.newest()
    }

    fn newest(&self) -> Era {
        self.pause.map_or(self.open, |pause| pause.era)
    }

    /// Begins the pause before an era, or makes it last that long, unless the era has been opened.
    pub(crate) fn announce(&mut self, era: Era, lasts: Duration, now: Instant) {
        if era > self.open && era >= self.newest() {
            let is_closed = self.pause.is_some_and(|pause| pause.is_closed);
            let until = self.pause.map_or(now + lasts, |pause| pause.until.max(now + lasts));
            self.pause = Some(Pause { era, until, is_closed });
        }
    }

    /// Returns whether the era after this one has been announced, and has yet to be opened.
    pub(crate) fn close(&mut self, era: Era) -> bool {
        self.pause
            .as_mut()
            .filter(|pause| pause.era == era.next())
            .map(|pause| pause.is_closed = true)
            .is_some()
    }

    /// Opens the era after this one. Returns whether the server was closed until now.
    pub(crate) fn open_after(&mut self, era: Era) -> bool {
        self.end_pause_if(|pause| pause.era == era.next()).is_some_and(|pause| pause.is_closed)
    }

    /// Returns whether the pause has just run out.
    pub(crate) fn tick(&mut self, now: Instant) -> bool {
        self.end_pause_if(|pause| now >= pause.until).is_some()
    }

    fn end_pause_if(&mut self, is_over: impl FnOnce(&mut Pause) -> bool) -> Option<Pause> {
        self.pause.take_if(is_over).inspect(|pause| self.open = pause.era)
    }
}
