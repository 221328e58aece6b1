//! What a server asks and tells its store about [drives](crate::drives).

use sixfold_protocol::drive::DriveHealth;
use sixfold_protocol::generation::{Generation, Superblock};
use sixfold_protocol::warrant::{Leftovers, Warrant};

use super::Store;
use crate::drives::Flash;
use crate::job::StoreWork;

impl Store {
    /// Whether the store has any drive, or a place for one.
    pub fn has_drives(&self) -> bool {
        !self.drives.is_unused()
    }

    /// Whether it has fragments on drives, and has been given no place to look for them.
    pub fn lacks_bays(&self) -> bool {
        self.drives.lacks_bays()
    }

    /// Each drive, and each bay that has none.
    pub fn drives(&self) -> Vec<DriveHealth> {
        self.drives.health()
    }

    /// How far the stores had come that last used its drives. If it lacks one of these, it has lost data.
    pub fn noted_on_drives(&self) -> impl Iterator<Item = Generation> {
        self.drives.notes()
    }

    /// Says whether the store has lost nothing, as far as its peers and the other sets can tell. Only then does it free on
    /// its drives what its own checkpoints have left dead.
    pub fn set_sound(&mut self, is_sound: bool) {
        self.is_sound = is_sound;
    }

    /// Whether [`free_leftovers`](Self::free_leftovers) would free anything.
    pub fn wants_warrant(&self) -> bool {
        self.has_drives() && self.drives.wants_warrant(self.flash())
    }

    /// Whether its flash is filling because no drive has room.
    pub fn are_drives_in_the_way(&self) -> bool {
        self.drives.are_in_the_way(self.flash())
    }

    /// Frees all that now lies on its drives without a row, whichever data folder has put it there.
    pub fn free_leftovers(&mut self, warrant: Warrant<Leftovers>) {
        self.drives.use_warrant(warrant);
    }

    pub(super) fn poll_drives(&mut self) -> Option<StoreWork> {
        let flash = self.has_drives().then(|| self.flash())?;
        self.drives.poll_work(flash, || self.reclaimer.guard()).map(StoreWork::Drives)
    }

    fn flash(&self) -> Flash {
        let Superblock { history, loss, .. } = self.superblock();
        Flash {
            end: self.extent_store.first_unwritten(),
            pressure: self.unclaimed().pressure(),
            generation: history.latest(),
            is_behind_drives: self.drives.notes().any(|note| !history.includes(note)),
            has_loss: loss.is_some(),
            is_sound: self.is_sound,
            has_kept_copies: !self.other_stores().kept.is_empty(),
            has_damaged_stores: !self.other_stores().damaged.is_empty(),
        }
    }
}
