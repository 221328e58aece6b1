//! A store's **drives**: file systems beside its flash folder that hold segments, and nothing else.
//!
//! Every write lands on flash. Only the [mover] writes to a drive, and only fragments that are committed. So no
//! acknowledgement, promise or vote rests on a drive, and losing one is no worse than fragments that fail their checksums.
//!
//! The store looks into each **bay** every second, and takes whichever of its drives it finds there. A segment is **lost**
//! if its drive has been away for long, or has it shorter than its row says, as an old copy does. The fragments in lost
//! segments are [owed]. All that is worked out from the rows and the drives, so a restart need remember none of it.
//!
//! The segments that an old or empty store does not know may be just those that the right one needs, so [freeing] has rules of its own.

mod bay_job;
mod freeing;
pub(crate) mod moved;
pub(crate) mod mover;
pub(crate) mod owed;
mod read_ahead;
mod routes;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::io::{self, ErrorKind};
use std::sync::Arc;
use std::time::Duration;

use sixfold_protocol::drive::{DriveHealth, DriveState};
use sixfold_protocol::generation::Generation;
use sixfold_protocol::{Instant, unless_planted};

use self::bay_job::{BayJob, Task};
use self::freeing::{Dying, Freeing};
use self::moved::{Keys, Moved};
use self::mover::{Move, Mover, Piece, Pressure, Search};
use self::owed::{Owed, OwedSearch};
pub(crate) use self::read_ahead::Streams;
pub(crate) use self::routes::Routes;
use self::routes::{FIRST_SEGMENT, Way};
use crate::disk::{AWAY, BLOCK, Bay, Bays, DriveId, Found};
use crate::error::Result;
use crate::format::{self, row};
use crate::reclaim::ReadGuard;
use crate::segments::SegmentRow;
use crate::span::{Dead, SEGMENT, not_empty};
use crate::storage::Storage;
use crate::{Identity, Options};

const LOOK_EVERY: Duration = Duration::from_secs(1);
/// One part in so many of a drive stays free.
const RESERVE_SHARE: u64 = 64;
/// In thousandths of its size: a drive that is this much fuller than the emptiest gives pieces away, until it is nearly even.
const UNEVEN: u64 = 250;
const NEARLY_EVEN: u64 = 60;

pub(crate) struct Drives {
    storage: Arc<Storage>,
    owner: Identity,
    options: Options,
    now: Instant,
    /// When the bays are next listed, unless a job is doing so or the store has no place for any.
    list_at: Option<Instant>,
    bays: BTreeMap<String, BayState>,
    drives: BTreeMap<DriveId, Drive>,
    /// Whether one that no store has used has been found since the last tick.
    has_new_drive: bool,
    /// How often one that holds fragments has been found since the store was opened.
    returns: u64,
    mover: Mover,
    /// The end of flash when the last survey began, and when the next may.
    surveyed: Option<(u64, Pressure, Instant)>,
    /// The drives that were being drained then, or had failed.
    surveyed_for: BTreeSet<DriveId>,
    owed: Owed,
    /// The first segment of this run of the store, and the next.
    first_of_run: u64,
    next_segment: u64,
    /// What the next checkpoint is to be given, and what the running one has been.
    unsaved: Unsaved,
    saving: Unsaved,
    dying: VecDeque<Dying>,
}

struct BayState {
    bay: Arc<dyn Bay>,
    /// Each bay has one job at a time. This is `None` while it is out.
    look_at: Option<Instant>,
    /// What was last found there.
    holds: std::result::Result<DriveId, DriveState>,
}

#[derive(Default)]
struct Drive {
    /// Its bay, and what was last seen of it there.
    name: Option<String>,
    found: Option<Found>,
    is_synced: bool,
    /// The length of each of its files, once they have been listed.
    files: Option<BTreeMap<u64, u64>>,
    /// When that is done again, since a file can also vanish from a drive that stays.
    list_at: Instant,
    /// Since when it has not been listed.
    away_since: Option<Instant>,
    is_given_up: bool,
    is_failing: bool,
    is_too_full: bool,
    /// As of the last checkpoint that has finished.
    rows: BTreeMap<u64, SegmentRow>,
    lost: BTreeSet<u64>,
    held_bytes: u64,
    owed_bytes: u64,
    /// The address of its next piece.
    next: Option<u64>,
    freeing: Freeing,
}

/// What the mover has done between two checkpoints.
#[derive(Default)]
struct Unsaved {
    pieces: Vec<Piece>,
    bytes: BTreeMap<DriveId, u64>,
    moved: Vec<Moved>,
    /// The segments that will get no more pieces.
    closed: Vec<u64>,
}

/// How things stand in the rest of the store.
#[derive(Clone, Copy)]
pub(crate) struct Flash {
    pub end: u64,
    pub pressure: Pressure,
    /// The last that it has synced, whether a drive has noted one that it lacks, and whether it has synced a loss.
    pub generation: Option<Generation>,
    pub is_behind_drives: bool,
    pub has_loss: bool,
    /// See [`Store::set_sound`](crate::Store::set_sound).
    pub is_sound: bool,
    pub has_kept_copies: bool,
    pub has_damaged_stores: bool,
}

pub(crate) enum DriveWork {
    List(io::Result<Option<Bays>>),
    Bay(Box<BayJob>),
    Search(Box<Search>),
    Owed(OwedSearch),
}

impl DriveWork {
    pub(crate) fn run(&mut self, storage: &Storage) -> Result<()> {
        match self {
            Self::List(bays) => {
                *bays = storage.disk().bays();
                Ok(())
            }
            Self::Bay(job) => job.run(storage),
            Self::Search(search) => search.run(storage),
            Self::Owed(search) => search.run(storage),
        }
    }
}

impl Drives {
    /// Looks into each bay once and syncs it, on the caller's thread, so that all can be read at once.
    pub(crate) fn open(
        storage: Arc<Storage>,
        owner: Identity,
        options: Options,
        next_segment: u64,
    ) -> Result<Self> {
        let (now, list_at, bays, drives, mover, surveyed, owed, unsaved, saving, dying) = Default::default();
        let next_segment = next_segment.max(FIRST_SEGMENT);
        let mut all = Self {
            storage: storage.clone(),
            owner,
            options,
            now,
            list_at,
            bays,
            drives,
            has_new_drive: false,
            returns: 0,
            mover,
            surveyed,
            surveyed_for: BTreeSet::new(),
            owed,
            first_of_run: next_segment,
            next_segment,
            unsaved,
            saving,
            dying,
        };
        for segment in storage.values::<format::SegmentRow>(row::all(row::Kind::Segment)) {
            let segment = segment?;
            if let Some(id) = segment.drive {
                storage.routes().add(segment.number, id);
                all.drives.entry(id).or_default().rows.insert(segment.number, segment);
            }
        }
        all.handle_bays(storage.disk().bays());
        for (name, bay) in Vec::from_iter(all.bays.iter().map(|(name, it)| (name.clone(), it.bay.clone()))) {
            all.handle_look(&name, bay.look());
            let found = all.bays[&name].holds.ok().and_then(|id| all.drives.get_mut(&id));
            if let Some(drive) = found {
                drive.is_synced =
                    drive.found.is_some_and(|it| options.is_backup || bay.sync(it.label).is_ok());
            }
        }
        Vec::from_iter(all.drives.keys().copied()).into_iter().for_each(|id| all.review(id));
        Ok(all)
    }

    /// Whether the store has no drives, and no place for any.
    pub(crate) fn is_unused(&self) -> bool {
        self.list_at.is_none() && self.bays.is_empty() && self.drives.is_empty()
    }

    /// Whether rows name drives, and the store has no place for any.
    pub(crate) fn lacks_bays(&self) -> bool {
        self.list_at.is_none() && !self.drives.is_empty()
    }

    pub(crate) fn tick(&mut self, now: Instant) {
        self.now = now;
        for drive in self.drives.values_mut().filter(|drive| drive.files.is_none()) {
            drive.away_since.get_or_insert(now);
        }
        // Whoever adds a drive while another is away is not waiting for that one.
        let (patience, is_replaced) = (self.options.drive_patience, std::mem::take(&mut self.has_new_drive));
        if !self.options.is_backup {
            self.give_up(|it| {
                is_replaced && it.found.is_none()
                    || it.away_since.is_some_and(|since| now - since >= patience)
            });
        }
        self.owed.tick(now, self.storage.routes().has_lost());
        self.drives.retain(|id, drive| {
            let has_unsaved = self.unsaved.bytes.contains_key(id) || self.saving.bytes.contains_key(id);
            drive.found.is_some()
                || drive.is_failing
                || !drive.rows.is_empty()
                || drive.next.is_some()
                || has_unsaved
        });
    }

    fn give_up(&mut self, is_due: impl Fn(&Drive) -> bool) {
        let due = self.drives.iter().filter(|(_, drive)| !drive.is_given_up && is_due(drive));
        for id in Vec::from_iter(due.map(|(id, _)| *id)) {
            let drive = self.drive(id);
            drive.is_given_up = true;
            if drive.held_bytes > 0 {
                tracing::error!(
                    drive = drive.name(id),
                    bytes = drive.held_bytes,
                    "a drive is gone; rebuilding what it held"
                );
            }
            self.review(id);
        }
    }

    fn drive(&mut self, id: DriveId) -> &mut Drive {
        self.drives.entry(id).or_default()
    }

    /// Brings up to date all that follows from a drive's rows and files.
    fn review(&mut self, id: DriveId) {
        let drive = self.drives.entry(id).or_default();
        let is_lost = |row: &&SegmentRow| match &drive.files {
            Some(files) => files.get(&row.number).is_none_or(|length| *length < row.length),
            None => drive.is_given_up || drive.lost.contains(&row.number),
        };
        let lost = Vec::from_iter(drive.rows.values().filter(is_lost));
        let owed_bytes = lost.iter().map(|row| row.live_bytes).sum();
        let lost = BTreeSet::from_iter(lost.iter().map(|row| row.number));
        if owed_bytes > drive.owed_bytes || !lost.is_subset(&drive.lost) {
            self.owed.begin();
        }
        self.storage.routes().set_lost(id, &lost);
        (drive.lost, drive.owed_bytes) = (lost, owed_bytes);
        drive.held_bytes = drive.rows.values().map(|row| row.live_bytes).sum();
        let bay = drive.name.as_ref().and_then(|name| self.bays.get(name));
        let way = bay.zip(drive.found).map(|(bay, found)| Way::Through(bay.bay.clone(), found.label));
        self.storage.routes().set_way(id, way.or(drive.is_given_up.then_some(Way::GivenUp)));
    }

    /// Whether a drive that holds fragments is unchecked, or the store has not yet dealt with all that it owes.
    pub(crate) fn may_lack_fragments(&self) -> bool {
        self.awaits_any() || !self.options.is_backup && self.owed.is_active()
    }

    pub(crate) fn awaits_any(&self) -> bool {
        let is_unchecked =
            |drive: &Drive| drive.files.is_none() && !drive.is_given_up && drive.held_bytes > 0;
        !self.options.is_backup && self.drives.values().any(is_unchecked)
    }

    /// Reads have passed over a drive if this has changed since they began.
    pub(crate) fn returns(&self) -> u64 {
        self.returns
    }

    /// Rebuilt fragments pass through flash, and must not take the room that clients need there.
    pub(crate) fn poll_owed(&mut self, pressure: Pressure) -> Option<DriveWork> {
        (pressure < Pressure::High).then(|| self.owed.poll_search()).flatten().map(DriveWork::Owed)
    }

    pub(crate) fn handle_repaired(&mut self) {
        self.owed.handle_repaired(self.now + self.options.drive_patience);
    }

    pub(crate) fn poll_work(&mut self, flash: Flash, guard: impl Fn() -> ReadGuard) -> Option<DriveWork> {
        if self.list_at.is_some_and(|at| at <= self.now) {
            self.list_at = Some(Instant(u64::MAX));
            return Some(DriveWork::List(Ok(None)));
        }
        self.bury();
        let search = (self.has_room() && !self.options.is_backup).then(|| self.poll_search(flash)).flatten();
        search.or_else(|| self.poll_upkeep(flash)).or_else(|| self.poll_move(guard))
    }

    fn has_room(&self) -> bool {
        self.drives.values().any(|drive| drive.has_room(self.options.piece_bytes))
    }

    /// Whether pieces wait for drives that will take them.
    pub(crate) fn is_behind(&self) -> bool {
        self.mover.has_pieces_from_flash() && self.has_room()
    }

    pub(crate) fn count(&self) -> usize {
        self.drives.len()
    }

    pub(crate) fn is_emptying(&self) -> bool {
        let is_draining = |drive: &Drive| drive.state() == DriveState::Draining && !drive.is_empty();
        self.unsaved.pieces.iter().any(|piece| piece.leaves_drive)
            || self.unsaved().is_some() && self.drives.values().any(is_draining)
    }

    pub(crate) fn held_bytes(&self) -> u64 {
        self.drives.values().map(|drive| drive.held_bytes).sum()
    }

    /// Whether flash may get room from the mover.
    pub(crate) fn may_free_flash(&self) -> bool {
        self.has_unsaved() || self.has_room() && self.mover.has_work()
    }

    fn poll_search(&mut self, flash: Flash) -> Option<DriveWork> {
        let may_even_out = self.may_even_out(flash);
        let takers = self.drives.values().filter(|drive| drive.has_room(self.options.piece_bytes));
        let least = takers.map(Drive::fullness).min().unwrap_or(u64::MAX);
        for drive in self.drives.values_mut() {
            let margin = if drive.is_too_full { NEARLY_EVEN } else { UNEVEN };
            let is_too_full = may_even_out && drive.fullness() > least.saturating_add(margin);
            if std::mem::replace(&mut drive.is_too_full, is_too_full) && !is_too_full {
                self.mover.forget_leaving();
                self.surveyed_for.clear();
            }
        }
        let emptied = || self.drives.iter().filter(|(_, drive)| drive.is_emptied()).map(|(id, _)| *id);
        let drained = || emptied().filter(|id| self.drives[id].state() != DriveState::Working);
        let is_due = self.surveyed.is_none_or(|(end, pressure, next)| {
            drained().any(|id| !self.surveyed_for.contains(&id))
                || flash.pressure == Pressure::High && (end < flash.end || pressure < flash.pressure)
                || self.now >= next && !self.has_unsaved() && emptied().next().is_some()
        });
        // The first survey takes what earlier runs have left. Later checkpoints say what they write.
        if is_due && self.mover.survey(self.now, if self.surveyed.is_none() { flash.end } else { 0 }) {
            self.surveyed = Some((flash.end, flash.pressure, self.now + self.options.move_after));
            self.surveyed_for = drained().collect();
        }
        let search = self.mover.poll_search(self.now, flash.pressure, || emptied().collect(), &self.options);
        search.map(|search| DriveWork::Search(Box::new(search)))
    }

    fn poll_upkeep(&mut self, flash: Flash) -> Option<DriveWork> {
        let job = self.bays.iter().find_map(|(name, state)| {
            let (look_at, drive) = (state.look_at?, state.holds.ok().and_then(|id| self.drives.get(&id)));
            let task = drive.and_then(|drive| match drive.found?.label {
                label if !drive.is_synced && !self.options.is_backup => Some(Task::Sync(label)),
                label if drive.files.is_none() || self.now >= drive.list_at => {
                    Some(Task::List(label, BTreeMap::new()))
                }
                label => self.next_chore(drive, label, flash),
            });
            (task.is_some() || look_at <= self.now).then(|| BayJob::new(name, &state.bay, drive, task))
        })?;
        self.bays.get_mut(&job.name)?.look_at = None;
        Some(DriveWork::Bay(Box::new(job)))
    }

    /// The emptiest drive that is idle gets the next piece. So a busy store uses all at once.
    fn poll_move(&mut self, guard: impl Fn() -> ReadGuard) -> Option<DriveWork> {
        let piece_bytes = self.options.piece_bytes;
        let is_idle = |drive: &Drive| drive.name.as_ref().and_then(|it| self.bays.get(it)?.look_at).is_some();
        let takers =
            self.drives.iter_mut().filter(|(_, drive)| drive.has_room(piece_bytes) && is_idle(drive));
        let (&id, drive) = takers.min_by_key(|(_, drive)| {
            (drive.fullness(), drive.held_bytes + drive.next.unwrap_or(0) % SEGMENT)
        })?;
        let (label, name) = (drive.found?.label, drive.name.as_ref()?);
        let piece = self.mover.poll_piece(|piece| !(piece.leaves_drive && drive.is_too_full))?;
        let full = drive.next.take_if(|next| *next % SEGMENT + piece.bytes >= SEGMENT);
        self.unsaved.closed.extend(full.map(|next| next / SEGMENT));
        let address = *drive.next.get_or_insert_with(|| {
            self.storage.routes().add(self.next_segment, id);
            self.next_segment += 1;
            (self.next_segment - 1) * SEGMENT
        });
        let state = self.bays.get_mut(name)?;
        state.look_at = None;
        let task = Task::Move(label, Move::new(piece, address, guard()));
        Some(DriveWork::Bay(Box::new(BayJob::new(name, &state.bay, Some(drive), Some(task)))))
    }

    /// `dead` gets the rest of each piece's last block.
    pub(crate) fn handle_done(&mut self, work: DriveWork, dead: &mut Dead) {
        match work {
            DriveWork::List(bays) => self.handle_bays(bays),
            DriveWork::Search(search) => self.mover.handle_search(*search),
            DriveWork::Owed(search) => self.owed.handle_search(search),
            DriveWork::Bay(job) => {
                let BayJob { name, task, outcome, look, .. } = *job;
                let failed = task.and_then(|task| self.handle_task(task, outcome, dead));
                self.handle_look(&name, failed.map_or(look, Err));
                // A drive that fails at once must not be tried again at once.
                self.bays.get_mut(&name).into_iter().for_each(|it| it.look_at = Some(self.now + LOOK_EVERY));
            }
        }
    }

    /// Returns any error after which the drive has to be listed again.
    fn handle_task(&mut self, task: Task, outcome: io::Result<()>, dead: &mut Dead) -> Option<io::Error> {
        let (id, writes) = (task.label().id, matches!(task, Task::Free(..) | Task::Move(..)));
        let drive = self.drives.entry(id).or_default();
        match (task, &outcome) {
            (Task::Sync(_), Ok(())) => drive.is_synced = true,
            (Task::List(_, files), Ok(())) => {
                self.next_segment =
                    self.next_segment.max(files.last_key_value().map_or(0, |(last, _)| last + 1));
                let has_stayed = drive.files.replace(files).is_some();
                (drive.away_since, drive.is_given_up) = (None, false);
                drive.find_leftovers(id, self.storage.routes(), has_stayed, self.first_of_run);
                drive.list_at = self.now + self.options.drive_patience;
                self.review(id);
            }
            (Task::Note(..), Ok(())) => drive.handle_noted(self.now),
            (Task::Free(_, garbage), Ok(())) => drive.handle_garbage_freed(&garbage),
            (Task::Move(_, done), Ok(())) => {
                let (used, end) = (done.end(), done.end().next_multiple_of(BLOCK));
                dead.extend(not_empty(Some(used..end)));
                drive.next = Some(end);
                if let Some(files) = drive.files.as_mut().filter(|_| end > done.address) {
                    files.insert(end / SEGMENT, end % SEGMENT);
                }
                *self.unsaved.bytes.entry(id).or_default() += end - done.address;
                self.unsaved.pieces.push(done.piece);
                self.unsaved.moved.extend(done.moved);
            }
            (Task::Move(_, undone), Err(_)) => {
                // Some of the piece may be there, or may land later.
                self.unsaved.closed.extend(drive.next.take().map(|next| next / SEGMENT));
                self.mover.put_back(undone.piece);
            }
            (_, Err(_)) => {}
        }
        let error = outcome.err()?;
        let is_sound = [AWAY, ErrorKind::NotFound, ErrorKind::AlreadyExists, ErrorKind::StorageFull];
        if writes && !is_sound.contains(&error.kind()) {
            tracing::error!(%error, drive = self.drive(id).name(id), "a drive has failed a write, and will be emptied");
            self.drive(id).is_failing = true;
        }
        Some(error)
    }

    fn handle_bays(&mut self, bays: io::Result<Option<Bays>>) {
        self.list_at = (!matches!(bays, Ok(None))).then_some(self.now + LOOK_EVERY);
        // If the list cannot be read, the looks into the known bays will tell.
        let Ok(Some(bays)) = bays else { return };
        let is_gone = |name: &String, it: &mut BayState| {
            it.look_at.is_some() && it.holds.is_err() && !bays.contains_key(name)
        };
        self.bays.retain(|name, it| !is_gone(name, it));
        for (name, bay) in bays {
            self.bays.entry(name).or_insert(BayState {
                bay,
                look_at: Some(self.now),
                holds: Err(DriveState::Away),
            });
        }
    }

    fn handle_look(&mut self, name: &str, look: io::Result<Option<Found>>) {
        let is_elsewhere = |found: &Found| {
            self.drives
                .get(&found.label.id)
                .is_some_and(|it| it.found.is_some() && it.name.as_deref() != Some(name))
        };
        let now_holds = match &look {
            Ok(Some(found)) if found.label.owner == self.owner && !is_elsewhere(found) => Ok(*found),
            Ok(Some(_)) => Err(DriveState::Foreign),
            Ok(None) => Err(DriveState::Unformatted),
            Err(_) => Err(DriveState::Away),
        };
        let Some(state) = self.bays.get_mut(name) else { return };
        if let Ok(id) = std::mem::replace(&mut state.holds, now_holds.map(|found| found.label.id)) {
            let drive = self.drives.entry(id).or_default();
            let is_same =
                |it: &Found| drive.found.is_some_and(|old| (old.label, old.stamp) == (it.label, it.stamp));
            if let Some(found) = now_holds.ok().filter(is_same) {
                drive.found = Some(found);
                self.unsaved
                    .closed
                    .extend(drive.next.take_if(|_| found.is_draining).map(|next| next / SEGMENT));
                return;
            }
            tracing::warn!(
                drive = name,
                error = look.err().map(tracing::field::display),
                "a drive has gone away"
            );
            (drive.found, drive.files, drive.is_synced) = (None, None, false);
            self.unsaved.closed.extend(drive.next.take().map(|next| next / SEGMENT));
            self.review(id);
        }
        if let Ok(found) = now_holds {
            tracing::info!(drive = name, id = %found.label.id, "using a drive");
            let is_new = !self.drives.contains_key(&found.label.id) && found.note.is_none();
            let drive = self.drive(found.label.id);
            (drive.name, drive.found) = (Some(name.into()), Some(found));
            self.returns += u64::from(!drive.rows.is_empty());
            self.review(found.label.id);
            self.has_new_drive |= is_new;
        }
    }

    /// Whether only a checkpoint can free the old places of some pieces.
    pub(crate) fn has_unsaved(&self) -> bool {
        !(self.unsaved.pieces.is_empty() && self.saving.pieces.is_empty())
    }

    /// The bytes and the rows that the next checkpoint will move, unless it has nothing to do for the drives.
    pub(crate) fn unsaved(&self) -> Option<(u64, usize)> {
        let has_any = !(self.unsaved.pieces.is_empty() && self.unsaved.closed.is_empty());
        has_any.then_some((self.unsaved.bytes.values().sum(), self.unsaved.moved.len()))
    }

    pub(crate) fn next_segment(&self) -> u64 {
        if self.next_segment == FIRST_SEGMENT { 0 } else { self.next_segment }
    }

    pub(crate) fn begin_checkpoint(&mut self) -> Vec<Moved> {
        self.saving = std::mem::take(&mut self.unsaved);
        std::mem::take(&mut self.saving.moved)
    }

    /// Takes the rows that a checkpoint has changed, and the rows of large files that it has written to flash.
    pub(crate) fn finish_checkpoint(
        &mut self,
        rows: Vec<SegmentRow>,
        written: Keys,
        flash_end: u64,
    ) -> Vec<u64> {
        let Unsaved { pieces, closed: mut unused, .. } = std::mem::take(&mut self.saving);
        pieces.iter().for_each(|piece| self.mover.release(piece));
        self.mover.add(written, self.now + self.options.move_after, flash_end);
        let mut changed = BTreeSet::new();
        for (id, row) in rows.into_iter().filter_map(|row| Some((row.drive?, row))) {
            changed.insert(id);
            if row.live_bytes > 0 {
                self.drive(id).rows.insert(row.number, row);
            } else {
                self.drive(id).rows.remove(&row.number);
                unused.push(row.number);
            }
        }
        changed.into_iter().for_each(|id| self.review(id));
        unused.retain(|number| {
            let is_used = |it: &Drive| {
                it.rows.contains_key(number) || it.next.is_some_and(|at| at / SEGMENT == *number)
            };
            !self.drives.values().any(is_used) && !self.unsaved.closed.contains(number)
        });
        unused
    }

    /// The size of the drives that take pieces, and their room for more.
    pub(crate) fn space(&self) -> (u64, u64) {
        let used = self.drives.values().filter(|drive| drive.state() == DriveState::Working);
        used.filter_map(|drive| Some((drive.found?.total_bytes, drive.room_bytes())))
            .fold((0, 0), |sum, one| (sum.0 + one.0, sum.1 + one.1))
    }

    pub(crate) fn health(&self) -> Vec<DriveHealth> {
        // One that has failed is remembered, in case it comes back.
        let unsaved =
            |id| [&self.unsaved, &self.saving].iter().filter_map(|it| it.bytes.get(&id)).sum::<u64>();
        let is_needed =
            |(id, drive): &(&_, &Drive)| drive.found.is_some() || !drive.rows.is_empty() || unsaved(**id) > 0;
        let drives = self.drives.iter().filter(is_needed).map(|(&id, drive)| DriveHealth {
            name: drive.name(id),
            state: drive.state(),
            total_bytes: drive.found.map_or(0, |found| found.total_bytes),
            free_bytes: drive.found.map_or(0, |found| found.free_bytes),
            held_bytes: drive.held_bytes + unsaved(id),
            owed_bytes: drive.owed_bytes,
            is_drained: drive.state() == DriveState::Draining
                && unless_planted!(drive.is_empty(), "drain-only-saved-rows", drive.held_bytes == 0),
        });
        let mut all = Vec::from_iter(drives);
        for (name, BayState { holds, .. }) in &self.bays {
            if let Err(state) = *holds
                && (state == DriveState::Foreign || all.iter().all(|drive| drive.name != *name))
            {
                all.push(DriveHealth { name: name.clone(), state, ..DriveHealth::default() });
            }
        }
        all.sort_by_key(|drive| (drive.name.len(), drive.name.clone()));
        all
    }
}

impl Drive {
    fn name(&self, id: DriveId) -> String {
        self.name.clone().unwrap_or_else(|| id.to_string())
    }

    fn state(&self) -> DriveState {
        match self.found {
            None => DriveState::Away,
            Some(_) if self.is_failing => DriveState::Failing,
            Some(Found { is_draining: true, .. }) => DriveState::Draining,
            Some(_) => DriveState::Working,
        }
    }

    /// A segment is deleted only once neither this store nor another can need it.
    fn is_empty(&self) -> bool {
        self.rows.is_empty() && self.files.as_ref().is_some_and(BTreeMap::is_empty)
    }

    fn room_bytes(&self) -> u64 {
        self.found.map_or(0, |found| found.free_bytes.saturating_sub(found.total_bytes / RESERVE_SHARE))
    }

    fn has_room(&self, piece_bytes: u64) -> bool {
        self.state() == DriveState::Working && self.files.is_some() && self.room_bytes() >= 2 * piece_bytes
    }

    /// In thousandths.
    fn fullness(&self) -> u64 {
        self.found
            .map_or(0, |found| 1000 - (found.free_bytes / found.total_bytes.div_ceil(1000).max(1)).min(1000))
    }

    fn is_emptied(&self) -> bool {
        self.held_bytes > self.owed_bytes
            && self.files.is_some()
            && (self.is_too_full || self.state() != DriveState::Working)
    }
}
