//! What each [project](sixfold_protocol::project) takes. The sums follow every change of an inode and are saved with each
//! checkpoint, so they survive a crash and heal with the data.

use sixfold_protocol::id::ProjectId;
use sixfold_protocol::metadata::Life;
use sixfold_protocol::project::{Use, Uses};

use crate::Replica;

/// What one inode adds to its project, if it is in one.
#[derive(Clone, Copy, Default)]
pub(crate) struct Charge(Option<(ProjectId, Use)>);

impl Charge {
    /// It goes by the last entry, since a write returns before the servers hear that it is committed.
    pub(crate) fn of(copy: &Replica) -> Self {
        let metadata = copy.prepared.last().map_or(&copy.metadata, |entry| &entry.change.metadata);
        let project = metadata.tag.project;
        let counts = project != ProjectId(0) && metadata.life == Life::Alive && copy.quarantined.is_none();
        Self(counts.then_some((project, Use { stripes: metadata.stripes, files: 1 })))
    }

    pub(crate) fn replace(self, new: Self, uses: &mut Uses) {
        for (charge, change) in [(new, Use::plus as fn(_, _) -> _), (self, Use::minus)] {
            if let Self(Some((project, part))) = charge {
                let sum = uses.entry(project).or_default();
                *sum = change(*sum, part);
                if sum.files == 0 {
                    uses.remove(&project);
                }
            }
        }
    }
}
