//! What may be freed on a drive, and when.
//!
//! | What | It goes |
//! |---|---|
//! | What this store's own checkpoints have left dead | while the store is **sound** |
//! | **Leftovers**: segments and ends of segments that no row names | under a [`Warrant`] |
//!
//! Leftovers come from a crash, or from another data folder that has used the drive. So each drive notes its store's
//! generation. A drive that is **ahead** of its store shows that the store has lost data, and may have what the right one needs.
//! Nothing at all is freed while a copy of the store lies in its data folder.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::{Arc, Weak};
use std::time::Duration;

use sixfold_protocol::generation::Generation;
use sixfold_protocol::warrant::{Leftovers, Warrant};
use sixfold_protocol::{Instant, is_planted};

use super::bay_job::Task;
use super::{Drive, Drives, Flash, Pressure, Routes};
use crate::disk::{BLOCK, DriveId, Label};
use crate::reclaim::ReadGuard;
use crate::span::{Dead, SEGMENT, not_empty, numbered_segments};

/// Each note costs a drive a few seeks.
const NOTE_EVERY: Duration = Duration::from_secs(10);

/// What a checkpoint has left dead, until the reads that began before it have ended.
pub(super) struct Dying {
    reads: Weak<()>,
    blocks: Vec<Range<u64>>,
    segments: Vec<u64>,
}

/// Segments to delete, and blocks to punch out of others.
#[derive(Clone, Default)]
pub(super) struct Garbage {
    pub segments: BTreeSet<u64>,
    pub blocks: Dead,
}

impl Garbage {
    fn is_empty(&self) -> bool {
        self.segments.is_empty() && self.blocks.is_empty()
    }

    fn remove(&mut self, freed: &Self) {
        self.segments.retain(|number| !freed.segments.contains(number));
        let whole = freed.segments.iter().copied().map(addresses_of);
        whole.chain(freed.blocks.iter().cloned()).for_each(|blocks| self.blocks.remove(blocks));
    }
}

/// What one drive has yet to free.
#[derive(Default)]
pub(super) struct Freeing {
    dead: Garbage,
    leftovers: Garbage,
    /// Its next task frees both.
    is_warranted: bool,
    note_at: Instant,
}

impl Drives {
    /// The generations that the drives have noted.
    pub(crate) fn notes(&self) -> impl Iterator<Item = Generation> {
        self.drives.values().filter_map(|drive| drive.found?.note)
    }

    fn may_free_any(&self, flash: Flash) -> bool {
        // The peers cannot have judged a store that has yet to admit its loss.
        let hides_loss = flash.is_behind_drives && !flash.has_loss;
        !(self.options.is_backup || flash.has_kept_copies || flash.has_damaged_stores || hides_loss)
    }

    fn may_free_dead(&self, flash: Flash) -> bool {
        flash.is_sound && self.may_free_any(flash) && !flash.is_behind_drives
    }

    /// Evening the drives out frees what another data folder may need where it is.
    pub(super) fn may_even_out(&self, flash: Flash) -> bool {
        self.may_free_dead(flash) && self.drives.values().all(|drive| drive.freeing.leftovers.is_empty())
    }

    pub(crate) fn has_dead(&self) -> bool {
        self.drives.values().any(|drive| !drive.freeing.dead.is_empty() || drive.freeing.is_warranted)
    }

    /// Whether a warrant would free anything more.
    pub(crate) fn wants_warrant(&self, flash: Flash) -> bool {
        let waits = |Drive { freeing, files, is_failing, .. }: &Drive| {
            let has_any = !freeing.leftovers.is_empty() || !flash.is_sound && !freeing.dead.is_empty();
            has_any && files.is_some() && !is_failing && !freeing.is_warranted
        };
        self.drives.values().any(waits) && self.may_free_any(flash)
    }

    /// Whether the flash is filling because no drive has room.
    pub(crate) fn are_in_the_way(&self, flash: Flash) -> bool {
        !self.has_room() && flash.pressure > Pressure::None
    }

    pub(crate) fn use_warrant(&mut self, _: Warrant<Leftovers>) {
        for Drive { freeing, files, .. } in self.drives.values_mut() {
            freeing.is_warranted =
                files.is_some() && !(freeing.leftovers.is_empty() && freeing.dead.is_empty());
        }
    }

    /// What a drive that has been listed is to note or to free now.
    pub(super) fn next_chore(&self, drive: &Drive, label: Label, flash: Flash) -> Option<Task> {
        let Freeing { dead, leftovers, is_warranted, note_at } = &drive.freeing;
        // A kept copy must be able to go back in the store's place.
        let may_note = !is_planted!("note-nothing-on-drives")
            && flash.is_sound
            && !(self.options.is_backup || flash.has_kept_copies || flash.is_behind_drives);
        let latest = flash.generation.map(|it| Generation { ended_at: None, ..it });
        let is_planted = is_planted!("free-drives-of-any-store");
        if drive.is_failing {
            None
        } else if let Some(latest) = latest.filter(|_| may_note && self.now >= *note_at)
            && drive.found?.note != Some(latest)
        {
            Some(Task::Note(label, latest))
        } else if *is_warranted && self.may_free_any(flash) || is_planted && !leftovers.is_empty() {
            let mut all = dead.clone();
            all.segments.extend(&leftovers.segments);
            all.blocks.extend(leftovers.blocks.iter().cloned());
            Some(Task::Free(label, all))
        } else {
            (!dead.is_empty() && (self.may_free_dead(flash) || is_planted))
                .then(|| Task::Free(label, dead.clone()))
        }
    }

    /// The dead blocks that a restart would have to punch.
    pub(crate) fn backlog(&self) -> impl Iterator<Item = Range<u64>> {
        let dying = self.dying.iter().flat_map(|dying| &dying.blocks);
        dying.chain(self.drives.values().flat_map(|drive| drive.freeing.dead.blocks.iter())).cloned()
    }

    /// Takes the drives' blocks out of those that have been `freed`. They go with the `segments` once `reads` has ended.
    pub(crate) fn handle_freed(
        &mut self,
        freed: &mut Vec<Range<u64>>,
        segments: Vec<u64>,
        reads: &ReadGuard,
    ) {
        if self.is_unused() {
            return;
        }
        // A drive that was a data folder has its segments among those of the flash.
        let in_segments = freed.drain(..).flat_map(numbered_segments);
        *freed = in_segments.map(|(number, offsets)| within(number, offsets)).collect();
        let blocks =
            Vec::from_iter(freed.extract_if(.., |blocks| !self.storage.routes().is_on_flash(blocks.start)));
        self.dying.push_back(Dying { reads: Arc::downgrade(reads), blocks, segments });
    }

    pub(super) fn bury(&mut self) {
        let routes = self.storage.routes();
        while let Some(Dying { blocks, segments, .. }) =
            self.dying.pop_front_if(|it| it.reads.strong_count() == 0)
        {
            for (number, offsets) in blocks.into_iter().flat_map(numbered_segments) {
                if let Some(drive) = routes.drive_of(number).and_then(|id| self.drives.get_mut(&id)) {
                    drive.freeing.dead.blocks.insert(within(number, offsets));
                }
            }
            for number in segments {
                let Some(drive) = routes.remove(number).and_then(|id| self.drives.get_mut(&id)) else {
                    continue;
                };
                let Freeing { dead, leftovers, .. } = &mut drive.freeing;
                // Another data folder may have gone on writing in a segment of an earlier run.
                let may_end_in_leftovers =
                    drive.files.is_none() || leftovers.blocks.overlaps(&addresses_of(number));
                if number < self.first_of_run && may_end_in_leftovers {
                    leftovers.segments.insert(number);
                } else {
                    dead.segments.insert(number);
                    dead.blocks.remove(addresses_of(number));
                }
            }
        }
    }
}

impl Drive {
    /// Call this with a new list of its `files`. If the drive has stayed since the last, no segment has got a new end.
    pub(super) fn find_leftovers(
        &mut self,
        id: DriveId,
        routes: &Routes,
        has_stayed: bool,
        first_of_run: u64,
    ) {
        let (Some(files), Freeing { dead, leftovers, is_warranted, .. }) = (&self.files, &mut self.freeing)
        else {
            return;
        };
        for (&number, row) in self.rows.range(..first_of_run).filter(|_| !has_stayed) {
            let end = files.get(&number).map_or(0, |length| SEGMENT.min(*length));
            leftovers.blocks.extend(not_empty(Some(within(number, row.length.next_multiple_of(BLOCK)..end))));
        }
        let is_left_over =
            |number: &u64| routes.drive_of(*number) != Some(id) && !dead.segments.contains(number);
        leftovers.segments = files.keys().copied().filter(is_left_over).collect();
        *is_warranted = false;
    }

    pub(super) fn handle_noted(&mut self, now: Instant) {
        self.freeing.note_at = now + NOTE_EVERY;
    }

    pub(super) fn handle_garbage_freed(&mut self, freed: &Garbage) {
        self.freeing.dead.remove(freed);
        self.freeing.leftovers.remove(freed);
        self.freeing.is_warranted = false;
        self.files.iter_mut().for_each(|files| freed.segments.iter().for_each(|it| _ = files.remove(it)));
    }
}

fn within(segment: u64, offsets: Range<u64>) -> Range<u64> {
    segment * SEGMENT + offsets.start..segment * SEGMENT + offsets.end
}

fn addresses_of(segment: u64) -> Range<u64> {
    within(segment, 0..SEGMENT)
}
