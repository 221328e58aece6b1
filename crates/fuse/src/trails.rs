//! The names that each thread has just looked up, which show when a rename is about to be skipped.
//!
//! To rename, the kernel looks up the old name and then the new one. If both lead to one node, it reports
//! success and asks nothing more. On a local disk that means two hard links. Here it can also mean that
//! another machine made the very same rename between the two lookups, and then both would be told that
//! they had won. So a lookup needs to know what its thread found just before.

use rustc_hash::FxHashMap;
use sixfold_proto::InodeId;

use crate::names::Place;

/// Nothing says when a thread has ended, so one is forgotten after this many lookups by others.
const REMEMBERED: u64 = 1024;

/// A name, and what it led to.
type Step = (Place, InodeId);

#[derive(Default)]
pub(crate) struct Trails {
    by_thread: FxHashMap<u32, Trail>,
    lookups: u64,
}

struct Trail {
    /// The last two different names, the newer first. The kernel may look one name up twice in a row.
    steps: [Option<Step>; 2],
    last_lookup: u64,
}

impl Trails {
    /// What the thread found last at any other place.
    pub(crate) fn before(&self, thread: u32, place: &Place) -> Option<Step> {
        self.by_thread.get(&thread)?.steps.iter().flatten().find(|(other, _)| other != place).cloned()
    }

    pub(crate) fn note(&mut self, thread: u32, found: Step, before: Option<Step>) {
        self.lookups += 1;
        self.by_thread.insert(thread, Trail { steps: [Some(found), before], last_lookup: self.lookups });
        if self.lookups.is_multiple_of(REMEMBERED) {
            self.by_thread.retain(|_, trail| self.lookups - trail.last_lookup < REMEMBERED);
        }
    }

    /// This machine has removed a name. The kernel allows that only between its renames.
    pub(crate) fn erase(&mut self, place: &Place) {
        for step in self.by_thread.values_mut().flat_map(|trail| &mut trail.steps) {
            step.take_if(|(other, _)| other == place);
        }
    }
}
