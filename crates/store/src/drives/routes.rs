//! Where each segment is, for reads on any thread.

use std::collections::{BTreeMap, BTreeSet};
use std::io::{self, ErrorKind};
use std::ops::Range;
use std::sync::Arc;

use parking_lot::RwLock;

use crate::disk::{AWAY, Bay, Blocks, Cache, DriveId, Label};
use crate::span::{SEGMENT, Span, numbered_segments};

/// The mover numbers its segments from here, far beyond any that flash will reach.
pub(super) const FIRST_SEGMENT: u64 = 1 << 32;

/// A segment is listed from before its first write until no read can want it any more.
#[derive(Default)]
pub(crate) struct Routes {
    segments: RwLock<BTreeMap<u64, DriveId>>,
    drives: RwLock<BTreeMap<DriveId, Way>>,
    /// By drive, the segments that are lost. No drive has an empty set.
    lost: RwLock<BTreeMap<DriveId, BTreeSet<u64>>>,
}

/// How a drive is reached. One without a way is awaited.
#[derive(Clone)]
pub(super) enum Way {
    Through(Arc<dyn Bay>, Label),
    GivenUp,
}

impl Routes {
    pub(crate) fn drive_of(&self, segment: u64) -> Option<DriveId> {
        self.segments.read().get(&segment).copied()
    }

    pub(crate) fn is_on_flash(&self, address: u64) -> bool {
        address / SEGMENT < FIRST_SEGMENT && self.drive_of(address / SEGMENT).is_none()
    }

    /// The drive that has any of these addresses. In one that was a data folder, they may lie in two segments.
    pub(super) fn drive_with(&self, addresses: Range<u64>) -> Option<DriveId> {
        numbered_segments(addresses).find_map(|(segment, _)| self.drive_of(segment))
    }

    /// A drive that has been given up reads as zeros, so that what was wanted of it is reported, and is rebuilt first.
    pub(crate) fn read(
        &self,
        drive: DriveId,
        segment: u64,
        offsets: Range<u64>,
        cache: Cache,
    ) -> io::Result<Blocks> {
        let way = self.drives.read().get(&drive).cloned();
        match way {
            Some(Way::Through(bay, label)) => bay
                .read(label, segment, offsets, cache)
                .map_err(|error| if error.kind() == ErrorKind::NotFound { AWAY.into() } else { error }),
            Some(Way::GivenUp) => Ok(Blocks::zeros(offsets.end - offsets.start)),
            None => Err(AWAY.into()),
        }
    }

    /// The read that follows meets any error again.
    pub(super) fn read_ahead(&self, drive: DriveId, segment: u64, offsets: Range<u64>, cache: Cache) {
        let way = self.drives.read().get(&drive).cloned();
        if let Some(Way::Through(bay, label)) = way {
            _ = bay.read_ahead(label, segment, offsets, cache);
        }
    }

    /// Whether a span's fragments lie in a lost segment.
    pub(crate) fn is_owed(&self, span: &Span) -> bool {
        let mut segments = span.addresses().into_iter().flat_map(numbered_segments);
        segments.any(|(segment, _)| self.lost.read().values().any(|lost| lost.contains(&segment)))
    }

    pub(crate) fn has_lost(&self) -> bool {
        !self.lost.read().is_empty()
    }

    pub(super) fn set_lost(&self, drive: DriveId, segments: &BTreeSet<u64>) {
        match segments.is_empty() {
            true => self.lost.write().remove(&drive),
            false => self.lost.write().insert(drive, segments.clone()),
        };
    }

    pub(super) fn add(&self, segment: u64, drive: DriveId) {
        self.segments.write().insert(segment, drive);
    }

    pub(super) fn remove(&self, segment: u64) -> Option<DriveId> {
        self.segments.write().remove(&segment)
    }

    pub(super) fn set_way(&self, drive: DriveId, way: Option<Way>) {
        match way {
            Some(way) => self.drives.write().insert(drive, way),
            None => self.drives.write().remove(&drive),
        };
    }
}
