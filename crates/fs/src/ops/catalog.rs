//! The catalog of snapshots. It is an item of set 0's counter, which no mount may lock.

use std::collections::BTreeSet;
use std::time::Duration;

use bytes::Bytes;
use serde::Deserialize;
use sixfold_log::{COPY_BYTES, Properties};
use sixfold_protocol::access::Role;
use sixfold_protocol::id::Era;
use sixfold_protocol::snapshot::{Eras, SNAPSHOTS_MAX};
use sixfold_protocol::validate::{Checked, Sender, ensure};
use sixfold_protocol::warrant::{Snapshots, Warrant};
use sixfold_protocol::{InodeId, SetId, WallTime, unless_planted, wire};

use super::{Operation, Step, View};
use crate::item::Family;
use crate::{Conflict, Error};

/// The most bytes in a snapshot's name.
pub const SNAPSHOT_NAME_BYTES_MAX: usize = 64;

/// The catalog remembers so many of the snapshots that have gone for room.
const GONE_FOR_ROOM_MAX: usize = 64;
/// It remembers so many unfinished restores of each snapshot.
const RESTORES_MAX: usize = 16;

/// A snapshot of the volume.
#[derive(Clone, Debug, PartialEq, Eq, Deserialize)]
pub struct Snapshot {
    /// The era that its cut has ended.
    pub era: Era,
    pub name: String,
    pub taken_at: WallTime,
    /// The schedule has taken it, and may delete it.
    pub is_scheduled: bool,
}

impl Snapshot {
    /// Whether a name is fit for a directory, and for a shell.
    pub fn is_name(name: &str) -> bool {
        let is_plain = |it: char| it.is_ascii_alphanumeric() || "-_.:+@".contains(it);
        name.starts_with(|it: char| it.is_ascii_alphanumeric())
            && name.len() <= SNAPSHOT_NAME_BYTES_MAX
            && name.chars().all(is_plain)
    }
}

/// A scheduled snapshot that was deleted to keep a set writable.
#[derive(Clone, Debug, PartialEq, Eq, Deserialize)]
pub struct GoneForRoom {
    pub snapshot: Snapshot,
    pub set: SetId,
    pub deleted_at: WallTime,
}

/// All the snapshots.
#[derive(Clone, Debug, Default, PartialEq, Eq, Deserialize)]
pub struct Catalog {
    /// No era below this can still be listed.
    pub decided: Era,
    /// The oldest is first.
    pub snapshots: Vec<Snapshot>,
    /// The time between scheduled snapshots, if an administrator has chosen one. Zero turns them off.
    pub interval: Option<Duration>,
    /// The trees whose restores from scheduled snapshots have begun, and have not been completed.
    pub restores: BTreeSet<(Era, InodeId)>,
    /// The latest is last.
    pub gone_for_room: Vec<GoneForRoom>,
    /// The snapshots that it lost when set 0 went back in time, and that other sets still keep.
    pub stranded: BTreeSet<Era>,
}

impl Catalog {
    /// The snapshot with this name.
    pub fn find(&self, name: &[u8]) -> Option<&Snapshot> {
        self.snapshots.iter().find(|snapshot| snapshot.name.as_bytes() == name)
    }

    /// Whether the servers may delete a snapshot of their own accord, unless somebody is reading it.
    pub fn may_expire(&self, snapshot: &Snapshot) -> bool {
        snapshot.is_scheduled
            && sixfold_protocol::unless_planted!(
                self.count_restores(snapshot.era) == 0,
                "expire-under-a-restore",
                true
            )
    }

    fn count_restores(&self, era: Era) -> usize {
        self.restores.range((era, InodeId(0))..(era.next(), InodeId(0))).count()
    }

    /// What the servers need to know of it.
    pub fn eras(&self) -> Eras {
        let live = self.snapshots.iter().map(|it| it.era).chain(self.stranded.iter().copied());
        Eras { newest: Era(0), decided: self.decided, live: live.collect() }
    }

    /// An era is dead once it is decided and unlisted. So this comes before anything more is decided.
    fn adopt(&mut self, known: &Eras) {
        let lost = self.decided..known.decided;
        unless_planted!(
            self.stranded.extend(known.live.iter().filter(|era| lost.contains(era))),
            "snapshot-strand-none"
        );
        self.decided = self.decided.max(known.decided);
    }

    /// Fails unless there is room for a snapshot with this name.
    pub(crate) fn check_room(&self, name: &str) -> Result<(), Error> {
        match self.find(name.as_bytes()) {
            Some(_) => Err(Error::Exists),
            None if self.snapshots.len() + self.stranded.len() >= SNAPSHOTS_MAX => Err(Error::TooManyLinks),
            None => Ok(()),
        }
    }

    fn of(inode: &mut View) -> Step<Self> {
        if inode.id() != InodeId::VOLUME {
            return Err(Error::Invalid.into());
        }
        let key = Family::Catalog.key(&[]);
        Ok(inode.item(&key)?.map(|value| inode.decode(&key, &value)).transpose()?.unwrap_or_default())
    }
}

/// Gives the encoded [`Catalog`]. A dead mount's lease on the counter would hold up the creates on its set.
#[derive(Clone, Debug, PartialEq, Eq, Deserialize)]
pub struct ReadCatalog;

impl Operation for ReadCatalog {
    type Output = Bytes;
    const PROPERTIES: Properties =
        Properties { shuns_leases: true, prefers_home: true, reply_bytes: COPY_BYTES, ..Properties::READ };
    no_limits!();

    fn apply(&self, inode: &mut View) -> Step<Bytes> {
        Ok(wire::encode(&Catalog::of(inode)?).into())
    }
}

/// Changes the [`Catalog`], and gives it encoded.
#[derive(Clone, Debug, PartialEq, Eq, Deserialize)]
pub enum EditCatalog {
    /// Lists a snapshot whose cut has succeeded, unless its era has been decided.
    Publish(Snapshot, Eras),
    /// Gives up on the cuts of all eras below this one that have not been published.
    Abandon(Era, Eras),
    /// Takes in what is known of eras that the catalog has yet to decide, as the two above do first.
    Adopt(Eras),
    /// An administrator's word.
    Delete(Vec<Era>),
    /// Deletes those that [may expire](Catalog::may_expire), because they are old or because a set needs their room.
    Expire {
        eras: Vec<Era>,
        for_room_of: Option<SetId>,
    },
    /// Keeps a snapshot from expiring, from the beginning of a restore until one of the same tree is complete.
    NoteRestore {
        era: Era,
        top: InodeId,
        is_complete: bool,
    },
    Schedule(Duration),
}

impl EditCatalog {
    pub(crate) fn abandon(below: Era, listed: &Catalog, _: Warrant<Snapshots>) -> Self {
        Self::Abandon(below, listed.eras())
    }
}

impl Operation for EditCatalog {
    type Output = Bytes;
    const PROPERTIES: Properties = Properties {
        prefers_home: true,
        waits_for_room: true,
        reply_bytes: COPY_BYTES,
        ..Properties::IDEMPOTENT_WRITE
    };

    fn validate(&self, sender: Sender) -> Checked {
        sender.needs(Role::Admin)?;
        match self {
            Self::Publish(Snapshot { era: _, name, taken_at: _, is_scheduled: _ }, _) => {
                ensure(Snapshot::is_name(name), "that is no name for a snapshot")
            }
            Self::Abandon(_, _)
            | Self::Adopt(_)
            | Self::Delete(_)
            | Self::Expire { .. }
            | Self::NoteRestore { .. }
            | Self::Schedule(_) => Ok(()),
        }
    }

    fn apply(&self, inode: &mut View) -> Step<Bytes> {
        let old = Catalog::of(inode)?;
        let mut new = old.clone();
        match self {
            Self::Publish(snapshot, _) if old.snapshots.contains(snapshot) => {}
            Self::Publish(snapshot, known) => {
                new.adopt(known);
                new.check_room(&snapshot.name)?;
                if snapshot.era < new.decided {
                    return Err(Error::Conflict(Conflict::Outdated).into());
                }
                new.decided = snapshot.era.next();
                new.snapshots.push(snapshot.clone());
            }
            Self::Schedule(interval) => new.interval = Some(*interval),
            Self::Abandon(era, known) => {
                new.adopt(known);
                new.decided = new.decided.max(*era);
            }
            Self::Adopt(known) => new.adopt(known),
            Self::Delete(eras) => {
                new.snapshots.retain(|snapshot| !eras.contains(&snapshot.era));
                new.stranded.retain(|era| !eras.contains(era));
            }
            Self::Expire { eras, for_room_of } => {
                for snapshot in
                    new.snapshots.extract_if(.., |it| eras.contains(&it.era) && old.may_expire(it))
                {
                    new.gone_for_room.extend(for_room_of.map(|set| GoneForRoom {
                        snapshot,
                        set,
                        deleted_at: inode.wall(),
                    }));
                }
                new.gone_for_room.drain(..new.gone_for_room.len().saturating_sub(GONE_FOR_ROOM_MAX));
            }
            &Self::NoteRestore { era, top, is_complete: true } => _ = new.restores.remove(&(era, top)),
            // With more than can be told apart, no restore will end the stay.
            &Self::NoteRestore { era, .. } if old.count_restores(era) >= RESTORES_MAX => {
                _ = new.restores.insert((era, InodeId::VOLUME))
            }
            &Self::NoteRestore { era, top, .. } => _ = new.restores.insert((era, top)),
        }
        new.restores.retain(|(era, _)| new.snapshots.iter().any(|it| it.era == *era && it.is_scheduled));
        let encoded = Bytes::from(wire::encode(&new));
        if new != old {
            inode.store_item(Family::Catalog.key(&[]), Some(encoded.clone()));
        }
        Ok(encoded)
    }
}
