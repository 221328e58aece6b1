//! Reading, writing and resizing. Past the end of a file, every stripe is a hole and every byte zero.

use std::ops::Range;

use bytes::Bytes;
use sixfold_protocol::message::Want;
use sixfold_protocol::metadata::{Attrs, Edit, Kind};
use sixfold_protocol::op::{Allocate, Outcome, ReadOp, SetAttrs, SetTime};
use sixfold_protocol::runs::stripes_of;
use sixfold_protocol::{Error, FILE_BYTES_MAX, STRIPE};

use super::{Step, Stop, View, names, shown};

const STRIPE_BYTES: u64 = STRIPE as u64;

impl View<'_> {
    pub(super) fn read(&mut self, bytes: Range<u64>) -> Step<Bytes> {
        let end = bytes.end.min(self.file()?.size);
        let bytes = bytes.start.min(end)..end;
        self.need([bytes.clone()])?;
        Ok(self.cache.read(bytes))
    }

    pub(super) fn write(&mut self, offset: Option<u64>, data: &Bytes, drop_set_id: bool) -> Step<Outcome> {
        let attrs = self.file()?;
        let start = offset.unwrap_or(attrs.size);
        let end = checked_size(start.saturating_add(data.len() as u64))?;
        if !data.is_empty() {
            self.check_room()?;
            let mode = if drop_set_id { self.permission()?.mode_after_write()? } else { attrs.mode };
            let touched = stripes_of(start..end);
            // Both are asked for before either is awaited.
            let (ends, rewritten) =
                (self.need(ragged_ends(start..end)), self.count_allocated(touched.clone()));
            let stripes = attrs.stripes.saturating_add(touched.end - touched.start - ends.and(rewritten)?);
            self.overwrite(start, data.clone());
            self.store_contents(Attrs { stripes, mode, ..attrs }, attrs.size.max(end));
        }
        Ok(Outcome::Number(start))
    }

    pub(super) fn set_attrs(&mut self, set: &SetAttrs) -> Step<Outcome> {
        // The check comes first, so that a stranger can neither end permits nor pause a directory.
        let mode = self.permission()?.set_attrs(set)?;
        if set.changes_permissions()
            && let Some(obstacle) = self.obstacle_to_new_permissions(set)?
        {
            return Ok(obstacle);
        }
        // The answer shows the link count, which an intent may be about to change.
        self.wait_for_intents(None, |edit| names::hides(edit, &ReadOp::Stat))?;
        let mut attrs = self.attrs()?;
        if let Some(size) = set.size {
            self.file()?;
            attrs = self.zero(checked_size(size)?..u64::MAX, attrs)?;
            attrs = self.store_contents(attrs, size);
        }
        let time = |time: SetTime| if let SetTime::To(time) = time { time } else { self.wall };
        let attrs = self.store_attrs(Attrs {
            mode,
            uid: set.uid.unwrap_or(attrs.uid),
            gid: set.gid.unwrap_or(attrs.gid),
            atime: set.atime.map_or(attrs.atime, time),
            mtime: set.mtime.map_or(attrs.mtime, time),
            ..attrs
        });
        if set.changes_permissions() {
            self.cache.permissions_changed_after = Some(self.cache.version);
        }
        Ok(Outcome::Attrs(shown(attrs)))
    }

    /// What holds up a change of permissions, if anything does that its caller must deal with.
    ///
    /// A rename that this directory has let through may not have committed yet, and must not do so after a `chmod`
    /// that forbids it. So the `chmod` waits for it, but only once no others can begin, or it might wait for ever.
    fn obstacle_to_new_permissions(&self, set: &SetAttrs) -> Step<Option<Outcome>> {
        let metadata = &self.cache.metadata;
        if metadata.permits != set.permits_ended {
            return Ok(Some(Outcome::Permits(metadata.permits)));
        }
        let is_paused = metadata.intents.iter().any(|intent| intent.edits.contains(&Edit::PauseNames));
        match self.wait_for_intents(None, |edit| matches!(edit, Edit::Name { .. })) {
            Err(_) if !is_paused => Ok(Some(Outcome::Busy)),
            waited => waited.map(|()| None),
        }
    }

    pub(super) fn permit(&mut self) -> Step<Outcome> {
        let attrs = self.attrs()?;
        self.metadata_mut().permits = self.cache.metadata.permits.wrapping_add(1);
        Ok(Outcome::Attrs(shown(attrs)))
    }

    /// Space cannot be set aside, because an overwrite goes to fresh space anyway. The size does move.
    pub(super) fn allocate(&mut self, allocate: &Allocate) -> Step<Outcome> {
        let attrs = self.file()?;
        let mut attrs = Attrs { mode: self.permission()?.mode_after_write()?, ..attrs };
        let end = checked_size(allocate.bytes.end)?;
        if allocate.zero {
            attrs = self.zero(allocate.bytes.clone(), attrs)?;
        } else {
            self.check_room()?;
        }
        self.store_contents(attrs, if allocate.keep_size { attrs.size } else { attrs.size.max(end) });
        Ok(Outcome::Done)
    }

    fn file(&self) -> Step<Attrs> {
        let attrs = self.attrs()?;
        match attrs.kind {
            Kind::File => Ok(attrs),
            Kind::Directory => Err(Error::IsDirectory.into()),
            _ => Err(Error::Invalid.into()),
        }
    }

    /// Holds the operation up unless all these bytes are in the cache.
    fn need(&mut self, parts: impl IntoIterator<Item = Range<u64>>) -> Step<()> {
        let wanted_before = self.wants.len();
        for part in parts {
            self.wants.extend(self.cache.gaps(stripes_of(part)).into_iter().map(Want::Fragments));
        }
        if self.wants.len() == wanted_before { Ok(()) } else { Err(Stop::Missing) }
    }

    /// How many of `stripes` are not holes. Only a sparse file can hold the operation up for that.
    fn count_allocated(&mut self, stripes: Range<u64>) -> Step<u64> {
        self.cache.count_allocated(&stripes).map_err(|unknown| {
            self.wants.push(Want::Extents(unknown));
            Stop::Missing
        })
    }

    /// Writes bytes whose ragged ends are in the cache.
    fn overwrite(&mut self, start: u64, data: Bytes) {
        let [before, after] = ragged_ends(start..start + data.len() as u64);
        let whole: Bytes = if before.is_empty() && after.is_empty() {
            data
        } else {
            [self.cache.read(before), data, self.cache.read(after)].concat().into()
        };
        let (first, count) = (start / STRIPE_BYTES, whole.len() / STRIPE);
        self.batch().runs.insert(first, whole.clone());
        self.cache.write_stripes(first, whole);
        self.cache.set_allocated(first..first + count as u64, true);
    }

    /// Zeroes bytes of a file, and gives its attributes with the new count of stripes. Whole stripes become holes.
    fn zero(&mut self, bytes: Range<u64>, attrs: Attrs) -> Step<Attrs> {
        let size = attrs.size;
        if bytes.start >= bytes.end.min(size) {
            return Ok(attrs);
        }
        let end = if bytes.end >= size { size.next_multiple_of(STRIPE_BYTES) } else { bytes.end };
        let hole_start = bytes.start.next_multiple_of(STRIPE_BYTES).min(end);
        let hole_end = (end - end % STRIPE_BYTES).max(hole_start);
        let edges = [bytes.start..hole_start, hole_end..end];
        let hole = stripes_of(hole_start..hole_end);
        let old_edges = self.need(edges.clone());
        let freed =
            if hole == stripes_of(0..size) { Ok(attrs.stripes) } else { self.count_allocated(hole.clone()) };
        let freed = old_edges.and(freed)?;
        let counts = edges.clone().map(|edge| self.count_allocated(stripes_of(edge)));
        let counts = counts.into_iter().collect::<Step<Vec<_>>>()?;
        // Zeroing part of a hole must not make it take space.
        for (edge, _) in edges.into_iter().zip(counts).filter(|(_, count)| *count > 0) {
            self.overwrite(edge.start, vec![0; (edge.end - edge.start) as usize].into());
        }
        if !hole.is_empty() {
            self.batch().punch(hole.clone());
            self.cache.punch(hole.clone());
            self.cache.set_allocated(hole, false);
        }
        Ok(Attrs { stripes: attrs.stripes.saturating_sub(freed), ..attrs })
    }

    fn store_contents(&mut self, attrs: Attrs, size: u64) -> Attrs {
        // The count is exact, unless a faulty client has stored a false one.
        let stripes = attrs.stripes.min(stripes_of(0..size).end);
        self.store_attrs(Attrs { size, stripes, mtime: self.wall, ..attrs })
    }
}

/// The old bytes that share a stripe with each end of a write.
fn ragged_ends(bytes: Range<u64>) -> [Range<u64>; 2] {
    [
        bytes.start - bytes.start % STRIPE_BYTES..bytes.start,
        bytes.end..bytes.end.next_multiple_of(STRIPE_BYTES),
    ]
}

fn checked_size(size: u64) -> Step<u64> {
    if size <= FILE_BYTES_MAX { Ok(size) } else { Err(Error::FileTooLarge.into()) }
}
