//! One reference: which flags are wanted, which servers have them, and since when.

use futures::channel::oneshot;
use sixfold_protocol::Instant;
use sixfold_protocol::reference::{Flags, REFERENCE_QUORUM};
use sixfold_protocol::timing::COVER_USED_FOR;

use crate::notices::Heard;

/// Some servers of a set, with one bit for each slot.
pub(super) type Slots = u8;

/// Reads that fail leave their records behind.
const READINGS_MAX: usize = 8;
/// A writer that has closed the file stays for so many new sizes. To come back would cost it two round trips, and as many
/// messages if that makes the servers differ about a notice's audience.
const UNUSED_NOTICES_MAX: u8 = 64;

#[derive(Default)]
pub(super) struct Reference {
    /// By flag.
    users: [u32; Flags::all().0.count_ones() as usize],
    pub(super) used_at: Instant,
    /// Since a user last came or went.
    unused_notices: u8,
    /// What the servers were last sent.
    pub(super) told: Flags,
    /// That of the message which last added to `told`.
    serial: u64,
    /// The servers that have answered that message or a later one, and have not lost the reference since.
    confirmed: Slots,
    /// For these flags, the user has read the inode and has heard of every change since.
    read: Flags,
    /// The serial of the read since which that has been so for [`Flags::SIZE`].
    pub(super) has_sizes_since: u64,
    /// The servers that have had those flags since before that read.
    unbroken: Slots,
    readings: Vec<Reading>,
    /// The newest committed entry that was known at the end of the last read. The cache may forget that.
    pub(super) seen: Option<u64>,
    /// The flags that the servers have had ever since nobody was found with their rivals.
    pub(super) claimed: Flags,
    /// When that was last asked.
    pub(super) claimed_at: Instant,
    pub(super) cover: Option<Cover>,
    pub(super) touch: Touch,
    /// When it was last assessed. The user may have found that out by asking, whatever it was told.
    pub(super) was_in_touch: bool,
    pub(super) waiters: Vec<oneshot::Sender<()>>,
    /// One of those is about to begin its read.
    has_woken_waiter: bool,
    pub(super) heard: Option<Box<Heard>>,
}

/// Stands in for the servers until three have confirmed.
#[derive(Clone, Copy)]
pub(super) struct Cover {
    pub(super) end: Instant,
    pub(super) flags: Flags,
}

/// What the user was last told.
#[derive(Clone, Copy, Default, PartialEq)]
pub(super) enum Touch {
    /// It has yet to read the inode.
    #[default]
    New,
    In,
    Out,
}

/// A read under way, and what has stood ever since it began.
struct Reading {
    serial: u64,
    flags: Flags,
    slots: Slots,
    is_covered: bool,
}

impl Cover {
    /// That leaves the servers time to confirm.
    pub(super) fn told_by(&self) -> Instant {
        Instant(self.end.0 - (COVER_USED_FOR / 2).as_nanos() as u64)
    }
}

impl Reference {
    pub(super) fn count_users(&mut self, flags: Flags, change: i32) {
        self.unused_notices = 0;
        for flag in flags {
            let users = &mut self.users[flag.0.trailing_zeros() as usize];
            *users = users.checked_add_signed(change).expect("each user is removed once");
        }
    }

    pub(super) fn wanted(&self) -> Flags {
        Flags(self.users.iter().rfold(0, |flags, &users| flags << 1 | u16::from(users > 0)))
    }

    /// Counts a change that concerns no user, and returns whether the flags should stay all the same.
    pub(super) fn outlasts(&mut self, concerns: Flags) -> bool {
        self.unused_notices = self.unused_notices.saturating_add(1);
        self.told & (Flags::WRITES | Flags::PAGES) == Flags::WRITES
            && !concerns.contains(Flags::ATTRIBUTES)
            && self.unused_notices <= UNUSED_NOTICES_MAX
    }

    /// Gives what the servers are to be sent with this serial, if a flag that needs their answer is new.
    pub(super) fn tell_new_flags(&mut self, serial: u64) -> Option<Flags> {
        if self.told.contains(self.wanted() - Flags::KEEPS) {
            return None;
        }
        (self.told, self.serial, self.confirmed) = (self.told | self.wanted(), serial, 0);
        Some(self.told)
    }

    pub(super) fn awaits_servers(&self) -> bool {
        !(self.told - Flags::KEEPS).is_empty() && !is_quorum(self.confirmed)
    }

    /// Notes a server's answer, and returns whether that has replaced the cover.
    pub(super) fn confirm(&mut self, slot: usize, serial: u64, now: Instant) -> bool {
        if serial < self.serial || (self.told - Flags::KEEPS).is_empty() {
            return false;
        }
        self.note_any_gap(now);
        self.confirmed |= 1 << slot;
        let is_replaced = is_quorum(self.confirmed) && self.told.contains(self.wanted() - Flags::KEEPS);
        if !is_replaced || self.cover.take().is_none() {
            return false;
        }
        self.unbroken = self.confirmed;
        for reading in self.readings.iter_mut().filter(|reading| reading.is_covered) {
            (reading.slots, reading.is_covered) = (self.confirmed, false);
        }
        true
    }

    /// A server no longer has the reference.
    pub(super) fn lose(&mut self, slot: usize) {
        self.claimed = Flags::empty();
        let readings = self.readings.iter_mut().map(|reading| &mut reading.slots);
        for slots in readings.chain([&mut self.confirmed, &mut self.unbroken]) {
            *slots &= !(1 << slot);
        }
    }

    /// Changes that concern other flags may go unheard from now on.
    pub(super) fn keep_only(&mut self, flags: Flags) {
        let readings = self.readings.iter_mut().map(|reading| &mut reading.flags);
        for kept in readings
            .chain([&mut self.read, &mut self.claimed])
            .chain(self.cover.as_mut().map(|it| &mut it.flags))
        {
            *kept &= flags;
        }
    }

    /// Only a read that begins later makes the user sure again.
    pub(super) fn forget_reads(&mut self) {
        self.read = Flags::empty();
        self.readings.clear();
    }

    /// Forgets what has been read, if a change may have gone unheard since.
    pub(super) fn note_any_gap(&mut self, now: Instant) {
        let is_covered = self.cover.is_some_and(|cover| now < cover.end);
        if !is_covered && (self.cover.is_some() || !is_quorum(self.unbroken)) {
            self.read = Flags::empty();
        }
        self.readings
            .retain(|reading| if reading.is_covered { is_covered } else { is_quorum(reading.slots) });
    }

    pub(super) fn wake_waiters(&mut self) {
        for waiter in std::mem::take(&mut self.waiters) {
            self.has_woken_waiter |= waiter.send(()).is_ok();
        }
    }

    /// Gives the serial for [`end_reading`](Self::end_reading).
    pub(super) fn begin_reading(&mut self, serial: u64) -> u64 {
        self.has_woken_waiter = false;
        let is_covered = self.cover.is_some();
        let (flags, slots) = self.cover.map_or((self.told, self.confirmed), |cover| (cover.flags, 0));
        let flags = flags & Flags::FOLLOWS;
        if let Some(same) = self.readings.iter().find(|it| (it.flags, it.slots) == (flags, slots)) {
            return same.serial;
        }
        if self.readings.len() == READINGS_MAX {
            self.readings.remove(0);
        }
        if is_covered || is_quorum(slots) {
            self.readings.push(Reading { serial, flags, slots, is_covered });
        }
        serial
    }

    pub(super) fn end_reading(&mut self, serial: u64) {
        let Some(at) = self.readings.iter().position(|reading| reading.serial == serial) else { return };
        let Reading { flags, slots, is_covered, .. } = self.readings[at];
        self.readings = self.readings.split_off(at + 1);
        if !self.read.contains(Flags::SIZE) {
            self.has_sizes_since = serial;
        }
        self.read = flags;
        if !is_covered {
            self.unbroken = slots;
        }
    }

    pub(super) fn is_being_read(&self) -> bool {
        self.has_woken_waiter || !self.readings.is_empty()
    }

    pub(super) fn has_read(&self, flags: Flags) -> bool {
        self.read.contains(flags & Flags::FOLLOWS)
    }

    /// Whether no change can be shown to anybody before this client has heard of it.
    pub(super) fn is_in_touch(&self, vouching: Slots, now: Instant) -> bool {
        !self.read.is_empty()
            && match self.cover {
                Some(cover) => now < cover.end && is_quorum(vouching),
                None => is_quorum(self.unbroken & vouching),
            }
    }

    pub(super) fn is_ready_to_read(&self, vouching: Slots, now: Instant) -> bool {
        let wanted = self.wanted() & Flags::FOLLOWS;
        match self.cover {
            Some(cover) => cover.flags.contains(wanted) && now < cover.end && is_quorum(vouching),
            None => self.told.contains(wanted) && is_quorum(self.confirmed & vouching),
        }
    }

    /// Whether a read would make the user sure, or let it stay so without one more server.
    pub(super) fn gains_by_reading(&self, vouching: Slots) -> bool {
        let wanted = self.wanted() & self.told & Flags::FOLLOWS;
        let [now, then] = [self.unbroken, self.confirmed].map(|it| (it & vouching).count_ones() as usize);
        !wanted.is_empty()
            && self.cover.is_none()
            && then >= REFERENCE_QUORUM
            && (!self.has_read(wanted) || now <= REFERENCE_QUORUM && then > now)
    }
}

fn is_quorum(slots: Slots) -> bool {
    slots.count_ones() as usize >= REFERENCE_QUORUM
}
