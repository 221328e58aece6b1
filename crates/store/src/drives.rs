//! A store's **drives**: file systems beside its flash folder that hold segments, and nothing else.
//!
//! Every write lands on flash. Only the [mover] writes to a drive, and only fragments that are committed. So no
//! acknowledgement, promise or vote rests on a drive, and losing one is no worse than fragments that fail their checksums.
//!
//! The store looks into each **bay** every second, and takes whichever of its drives it finds there. A segment is **lost**
//! if its drive has been away for long, or has it shorter than its row says, as an old copy does. The fragments in lost
//! segments are [owed]. All that is worked out from the rows and the drives, so a restart need remember none of it.
//!
//! Nothing is freed on a drive until the store is known to be intact, or while a copy of it lies in its data folder. The
//! segments that an old or empty store does not know may be just those that the right one needs.

mod bay_job;
pub(crate) mod moved;
pub(crate) mod mover;
pub(crate) mod owed;
mod read_ahead;
mod routes;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::io::{self, ErrorKind};
use std::ops::Range;
use std::sync::{Arc, Weak};
use std::time::Duration;

use sixfold_protocol::drive::{DriveHealth, DriveState};
use sixfold_protocol::{Instant, unless_planted};

use self::bay_job::{BayJob, Task};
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
use crate::span::{Dead, SEGMENT, not_empty, numbered_segments};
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
    /// Whether one that the store knows nothing of has been found since the last tick.
    has_new_drive: bool,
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
    /// What each checkpoint has left dead, until the reads that began before it have ended.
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
    /// Blocks to punch out, and whether it may have files that no row names.
    dead: Dead,
    may_have_strays: bool,
}

/// What the mover has done between two checkpoints.
#[derive(Default)]
struct Unsaved {
    pieces: Vec<Piece>,
    bytes: u64,
    moved: Vec<Moved>,
    /// The segments that will get no more pieces.
    closed: Vec<u64>,
}

struct Dying {
    reads: Weak<()>,
    blocks: Vec<Range<u64>>,
    segments: Vec<u64>,
}

/// What a store's peers have shown of it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Standing {
    /// It may be an old or empty store that has been started by mistake.
    Unproven,
    /// It has lost data, and they are refilling it.
    Rebuilding,
    /// It lacks nothing.
    Intact,
}

/// How things stand in the rest of the store.
#[derive(Clone, Copy)]
pub(crate) struct Flash {
    pub end: u64,
    pub pressure: Pressure,
    pub standing: Standing,
    pub has_copies: bool,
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
    /// Looks into each bay once, on the caller's thread, so that all can be read at once.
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
        }
        Vec::from_iter(all.drives.keys().copied()).into_iter().for_each(|id| all.review(id));
        Ok(all)
    }

    /// Whether the store has no drives, and no place for any.
    pub(crate) fn is_unused(&self) -> bool {
        self.list_at.is_none() && self.bays.is_empty() && self.drives.is_empty()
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
        self.drives.retain(|_, drive| {
            drive.found.is_some() || drive.is_failing || !drive.rows.is_empty() || drive.next.is_some()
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
        let is_unchecked =
            |drive: &Drive| drive.files.is_none() && !drive.is_given_up && drive.held_bytes > 0;
        !self.options.is_backup && (self.owed.is_active() || self.drives.values().any(is_unchecked))
    }

    /// Rebuilt fragments pass through flash, and must not take the room that clients need there.
    pub(crate) fn poll_owed(&mut self, flash: Flash) -> Option<DriveWork> {
        (flash.pressure < Pressure::High).then(|| self.owed.poll_search()).flatten().map(DriveWork::Owed)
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
        let has_room = self.has_room();
        // An old store has no other way to find room for a rebuild.
        let is_stuck = flash.standing == Standing::Rebuilding && !has_room && flash.pressure > Pressure::None;
        let may_free = !self.options.is_backup
            && unless_planted!(
                !flash.has_copies && (flash.standing == Standing::Intact || is_stuck),
                "free-drives-of-any-store",
                true
            );
        let search =
            (has_room && !self.options.is_backup).then(|| self.poll_search(flash, may_free)).flatten();
        search.or_else(|| self.poll_upkeep(may_free)).or_else(|| self.poll_move(guard))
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
        self.unsaved.pieces.iter().any(|piece| piece.leaves_drive)
    }

    pub(crate) fn held_bytes(&self) -> u64 {
        self.drives.values().map(|drive| drive.held_bytes).sum()
    }

    pub(crate) fn has_dead(&self) -> bool {
        self.drives.values().any(|drive| !drive.dead.is_empty())
    }

    /// Whether flash may get room from the mover.
    pub(crate) fn may_free_flash(&self) -> bool {
        self.has_unsaved() || self.has_room() && self.mover.has_work()
    }

    fn poll_search(&mut self, flash: Flash, may_free: bool) -> Option<DriveWork> {
        let takers = self.drives.values().filter(|drive| drive.has_room(self.options.piece_bytes));
        let least = takers.map(Drive::fullness).min().unwrap_or(u64::MAX);
        for drive in self.drives.values_mut() {
            let margin = if drive.is_too_full { NEARLY_EVEN } else { UNEVEN };
            let is_too_full = may_free && drive.fullness() > least.saturating_add(margin);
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

    fn poll_upkeep(&mut self, may_free: bool) -> Option<DriveWork> {
        for (name, state) in &mut self.bays {
            let Some(look_at) = state.look_at else { continue };
            let drive = state.holds.ok().and_then(|id| Some((id, self.drives.get(&id)?)));
            let task = drive.and_then(|(id, drive)| {
                let label = drive.found?.label;
                let Some(files) = drive.files.as_ref().filter(|_| self.now < drive.list_at) else {
                    return Some(Task::List(label, BTreeMap::new()));
                };
                (may_free && !drive.is_failing && (drive.may_have_strays || !drive.dead.is_empty())).then(
                    || {
                        let is_stray = |number: &u64| self.storage.routes().drive_of(*number) != Some(id);
                        let strays = files.keys().copied().filter(|it| drive.may_have_strays && is_stray(it));
                        Task::Free(label, strays.collect(), drive.dead.clone())
                    },
                )
            });
            if task.is_some() || look_at <= self.now {
                state.look_at = None;
                return Some(DriveWork::Bay(Box::new(BayJob::new(
                    name,
                    &state.bay,
                    drive.map(|it| it.1),
                    task,
                ))));
            }
        }
        None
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
        let (id, writes) = (task.label().id, !matches!(task, Task::List(..)));
        let drive = self.drives.entry(id).or_default();
        match (task, &outcome) {
            (Task::List(_, files), Ok(())) => {
                self.next_segment =
                    self.next_segment.max(files.last_key_value().map_or(0, |(last, _)| last + 1));
                drive.handle_listed(files, self.first_of_run);
                drive.list_at = self.now + self.options.drive_patience;
                self.review(id);
            }
            (Task::Free(_, strays, blocks), Ok(())) => {
                blocks.into_iter().for_each(|blocks| drive.dead.remove(blocks));
                drive.files.iter_mut().for_each(|files| strays.iter().for_each(|it| _ = files.remove(it)));
                let is_stray = |number: &u64| self.storage.routes().drive_of(*number) != Some(id);
                drive.may_have_strays &= drive.files.iter().flat_map(BTreeMap::keys).any(is_stray);
            }
            (Task::Move(_, done), Ok(())) => {
                let (used, end) = (done.end(), done.end().next_multiple_of(BLOCK));
                dead.extend(not_empty(Some(used..end)));
                drive.next = Some(end);
                if let Some(files) = drive.files.as_mut().filter(|_| end > done.address) {
                    files.insert(end / SEGMENT, end % SEGMENT);
                }
                self.unsaved.bytes += end - done.address;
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
                return;
            }
            tracing::warn!(
                drive = name,
                error = look.err().map(tracing::field::display),
                "a drive has gone away"
            );
            (drive.found, drive.files) = (None, None);
            self.unsaved.closed.extend(drive.next.take().map(|next| next / SEGMENT));
            self.review(id);
        }
        if let Ok(found) = now_holds {
            tracing::info!(drive = name, id = %found.label.id, "using a drive");
            let is_new = !self.drives.contains_key(&found.label.id);
            let drive = self.drive(found.label.id);
            (drive.name, drive.found) = (Some(name.into()), Some(found));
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
        has_any.then_some((self.unsaved.bytes, self.unsaved.moved.len()))
    }

    pub(crate) fn next_segment(&self) -> u64 {
        if self.next_segment == FIRST_SEGMENT { 0 } else { self.next_segment }
    }

    /// The dead blocks that a restart would have to punch.
    pub(crate) fn backlog(&self) -> impl Iterator<Item = Range<u64>> {
        let dying = self.dying.iter().flat_map(|dying| &dying.blocks);
        dying.chain(self.drives.values().flat_map(|drive| drive.dead.iter())).cloned()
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
        *freed = in_segments
            .map(|(number, offsets)| number * SEGMENT + offsets.start..number * SEGMENT + offsets.end)
            .collect();
        let blocks =
            Vec::from_iter(freed.extract_if(.., |blocks| !self.storage.routes().is_on_flash(blocks.start)));
        self.dying.push_back(Dying { reads: Arc::downgrade(reads), blocks, segments });
    }

    fn bury(&mut self) {
        while let Some(Dying { blocks, segments, .. }) =
            self.dying.pop_front_if(|it| it.reads.strong_count() == 0)
        {
            for number in segments {
                let drive = self.storage.routes().remove(number).and_then(|id| self.drives.get_mut(&id));
                drive.into_iter().for_each(|drive| {
                    drive.may_have_strays = true;
                    drive.dead.remove(number * SEGMENT..(number + 1) * SEGMENT);
                });
            }
            for (number, offsets) in blocks.into_iter().flat_map(numbered_segments) {
                if let Some(drive) =
                    self.storage.routes().drive_of(number).and_then(|id| self.drives.get_mut(&id))
                {
                    drive.dead.insert(number * SEGMENT + offsets.start..number * SEGMENT + offsets.end);
                }
            }
        }
    }

    /// The size of the drives that take pieces, and their room for more.
    pub(crate) fn space(&self) -> (u64, u64) {
        let used = self.drives.values().filter(|drive| drive.state() == DriveState::Working);
        used.filter_map(|drive| Some((drive.found?.total_bytes, drive.room_bytes())))
            .fold((0, 0), |sum, one| (sum.0 + one.0, sum.1 + one.1))
    }

    pub(crate) fn health(&self) -> Vec<DriveHealth> {
        // One that has failed is remembered, in case it comes back.
        let is_needed = |(_, drive): &(_, &Drive)| drive.found.is_some() || !drive.rows.is_empty();
        let drives = self.drives.iter().filter(is_needed).map(|(&id, drive)| DriveHealth {
            name: drive.name(id),
            state: drive.state(),
            total_bytes: drive.found.map_or(0, |found| found.total_bytes),
            free_bytes: drive.found.map_or(0, |found| found.free_bytes),
            held_bytes: drive.held_bytes,
            owed_bytes: drive.owed_bytes,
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

    /// A segment of an earlier run may end in pieces that no checkpoint has saved.
    fn handle_listed(&mut self, files: BTreeMap<u64, u64>, first_of_run: u64) {
        for (_, row) in self.rows.range(..first_of_run).filter(|_| self.files.is_none()) {
            let unsaved = row.length.next_multiple_of(BLOCK)..files.get(&row.number).copied().unwrap_or(0);
            let base = row.number * SEGMENT;
            self.dead.extend(not_empty(Some(base + unsaved.start..base + unsaved.end.min(SEGMENT))));
        }
        self.may_have_strays |= self.files.as_ref() != Some(&files);
        (self.files, self.away_since, self.is_given_up) = (Some(files), None, false);
    }
}
