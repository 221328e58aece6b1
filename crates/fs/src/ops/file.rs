//! Attributes and contents. Past the end of a file, every stripe is a hole and every byte zero.
//!
//! Offsets and sizes pass validation with any value, because whether a file grows too large depends on the file.

use std::ops::Range;

use bytes::Bytes;
use serde::Deserialize;
use sixfold_log::{COPY_BYTES, CommittedView, Data, Growth, Properties, Reads, ragged_ends};
use sixfold_protocol::read_lease::Part;
use sixfold_protocol::reference::Flags;
use sixfold_protocol::runs::stripes_of;
use sixfold_protocol::timing::REFILL_WAIT_MAX;
use sixfold_protocol::validate::{Checked, Sender, count, range};
use sixfold_protocol::{FILE_BYTES_MAX, IO_BYTES_MAX, STRIPE, WallTime, unless_planted};

use super::charges::{Hole, charge_for_hole};
use super::directory::entries_if_few;
use super::view::refuse;
use super::{Edit, Operation, Step, View};
use crate::identity::Identity;
use crate::inode::{Attrs, Extender, InodeState, Kind};
use crate::item::{Family, TARGET_BYTES_MAX};
use crate::{Conflict, Error};

const STRIPE_BYTES: u64 = STRIPE as u64;
const CHANGES_CONTENTS: Properties = Properties { concerns: Flags::PAGES, ..Properties::WRITE };

/// Gives the attributes.
#[derive(Clone, Debug, PartialEq, Eq, Deserialize)]
pub struct Stat;

impl Operation for Stat {
    type Output = Attrs;
    const PROPERTIES: Properties = Properties::READ;
    no_limits!();

    fn apply(&self, inode: &mut View) -> Step<Attrs> {
        unless_planted!(inode.wait_for_intents(Edit::changes_stat)?, "stat-past-every-intent");
        Ok(Attrs { is_leased: inode.state().page_holder.is_some(), ..inode.attrs()?.shown() })
    }

    fn read_at_once(&self, view: &CommittedView<InodeState>, _: &Identity) -> Option<Attrs> {
        let state = view.state().filter(|it| !it.may_lack_writes())?;
        let attrs = state.attrs().filter(|_| !state.edits().any(Edit::changes_stat))?;
        Some(Attrs { is_leased: state.page_holder.is_some(), ..attrs.shown() })
    }
}

/// Like [`Stat`], for a caller that is opening the file to read it. A lease on a small file then brings its contents.
///
/// The link count and the ctime may be old, because this does not wait for transactions. Under a name that others keep
/// replacing, every file has the intent of the next replace on it.
#[derive(Clone, Debug, PartialEq, Eq, Deserialize)]
pub struct StatToRead;

impl Operation for StatToRead {
    type Output = Attrs;
    const PROPERTIES: Properties =
        Properties { data: Data::ReadSoon, reply_bytes: COPY_BYTES, ..Properties::READ };
    no_limits!();

    /// The checks of an `open` need no more.
    fn reads(&self, state: &InodeState) -> Reads {
        let is_file = state.attrs().is_some_and(|attrs| attrs.kind == Kind::File);
        Reads { part: is_file.then_some(Part::Stable), ..Reads::default() }
    }

    fn apply(&self, inode: &mut View) -> Step<Attrs> {
        Ok(inode.attrs()?.shown())
    }

    fn read_at_once(&self, view: &CommittedView<InodeState>, _: &Identity) -> Option<Attrs> {
        view.state().filter(|it| !it.may_lack_writes())?.attrs().map(Attrs::shown)
    }
}

/// Like [`Stat`], for the holder of a new reference. It overtakes no write that is in flight, since the
/// servers may have accepted that write before they knew of the reference.
///
/// As with [`StatToRead`], the link count and the ctime may be old.
#[derive(Clone, Debug, PartialEq, Eq, Deserialize)]
pub struct StatSettled;

impl Operation for StatSettled {
    type Output = Attrs;
    const PROPERTIES: Properties = Properties { needs_no_credit: true, ..Properties::READ };
    no_limits!();

    fn reads(&self, state: &InodeState) -> Reads {
        StatToRead.reads(state)
    }

    fn apply(&self, inode: &mut View) -> Step<Attrs> {
        StatToRead.apply(inode)
    }

    fn read_at_once(&self, view: &CommittedView<InodeState>, _: &Identity) -> Option<Attrs> {
        view.settled_state().filter(|it| !it.may_lack_writes())?.attrs().map(Attrs::shown)
    }
}

/// Like [`Stat`], but only the type, mode, owner and group are sure to be current.
#[derive(Clone, Debug, PartialEq, Eq, Deserialize)]
pub struct StatPermissions;

impl Operation for StatPermissions {
    type Output = Attrs;
    const PROPERTIES: Properties = Properties::READ;
    no_limits!();

    /// A walk asks for a directory's permissions, and then looks a name up in it. If the directory holds nothing but
    /// another directory, the walk can only go on there.
    fn reads(&self, state: &InodeState) -> Reads {
        let items = entries_if_few(state);
        let leads_on = state.attrs().is_some_and(|attrs| (attrs.size, attrs.links) == (1, 3));
        Reads {
            follow_up: items.clone().filter(|_| leads_on),
            items,
            part: Some(Part::Stable),
            with_data: false,
        }
    }

    fn apply(&self, inode: &mut View) -> Step<Attrs> {
        Ok(inode.attrs()?.shown())
    }

    fn read_at_once(&self, view: &CommittedView<InodeState>, _: &Identity) -> Option<Attrs> {
        view.stable_part()?.attrs().map(Attrs::shown)
    }
}

/// Gives these bytes of a file, as far as they exist.
#[derive(Clone, Debug, PartialEq, Eq, Deserialize)]
pub struct Read(pub Range<u64>);

impl Operation for Read {
    type Output = Bytes;
    const PROPERTIES: Properties = Properties::READ;

    fn properties(&self) -> Properties {
        let bytes = self.0.end.saturating_sub(self.0.start) as usize;
        Properties {
            data: Data::Read(self.0.clone()),
            bytes,
            reply_bytes: bytes.max(COPY_BYTES),
            ..Self::PROPERTIES
        }
    }

    fn validate(&self, _: Sender) -> Checked {
        range("the length of a read", &self.0, IO_BYTES_MAX as u64)
    }

    fn apply(&self, inode: &mut View) -> Step<Bytes> {
        let end = self.0.end.min(inode.file()?.size);
        inode.read(self.0.start.min(end)..end)
    }

    fn read_at_once(&self, view: &CommittedView<InodeState>, _: &Identity) -> Option<Bytes> {
        let state = view.state().filter(|it| it.page_holder.or(view.latest().page_holder).is_none())?;
        let end = self.0.end.min(state.attrs().filter(|attrs| attrs.kind == Kind::File)?.size);
        view.data(self.0.start.min(end)..end)
    }
}

/// Has these bytes of a file cached, for a [`Read`] that is expected.
#[derive(Clone, Debug, PartialEq, Eq, Deserialize)]
pub struct Preload(pub Read);

impl Operation for Preload {
    type Output = ();
    const PROPERTIES: Properties = Read::PROPERTIES;

    fn properties(&self) -> Properties {
        self.0.properties()
    }

    fn validate(&self, sender: Sender) -> Checked {
        self.0.validate(sender)
    }

    fn apply(&self, inode: &mut View) -> Step<()> {
        let Self(Read(bytes)) = self;
        let end = bytes.end.min(inode.file()?.size);
        inode.need(Some(bytes.start.min(end)..end))
    }
}

/// Writes bytes, and gives the offset at which they start.
#[derive(Clone, Debug, PartialEq, Eq, Deserialize)]
pub struct Write {
    /// Where to write, or `None` to append.
    pub offset: Option<u64>,
    pub data: Bytes,
    /// Drop the set-id bits that the caller may not keep.
    pub drop_set_id: bool,
}

/// A write of this size counts as part of a stream.
const STREAM_BYTES_MIN: usize = 64 << 10;

impl Operation for Write {
    type Output = u64;
    const PROPERTIES: Properties = CHANGES_CONTENTS;

    fn properties(&self) -> Properties {
        let bytes = self.data.len();
        let data = self.offset.map_or(Data::Append, |at| Data::Write(at..at.saturating_add(bytes as u64)));
        Properties { data, bytes, ..Self::PROPERTIES }
    }

    fn validate(&self, _: Sender) -> Checked {
        let Self { offset: _, data, drop_set_id: _ } = self;
        count("the length of a write", data.len(), IO_BYTES_MAX)
    }

    fn apply(&self, inode: &mut View) -> Step<u64> {
        self.apply_within(
            inode,
            if self.data.len() < STREAM_BYTES_MIN { Growth::Data } else { Growth::Stream },
        )
    }
}

impl Write {
    pub(super) fn apply_within(&self, inode: &mut View, room: Growth) -> Step<u64> {
        let attrs = inode.file()?;
        let start = self.offset.unwrap_or(attrs.size);
        let end = checked_size(start.saturating_add(self.data.len() as u64))?;
        if !self.data.is_empty() {
            inode.check_room(room)?;
            let mode = if self.drop_set_id { inode.permission()?.mode_after_write()? } else { attrs.mode };
            let touched = stripes_of(start..end);
            // Both are asked for before either is awaited, so that they share a round trip.
            let (ends, rewritten) =
                (inode.need(ragged_ends(start..end)), inode.count_allocated(touched.clone()));
            let stripes = attrs.stripes.saturating_add(touched.end - touched.start - ends.and(rewritten)?);
            if stripes > attrs.stripes && !matches!(room, Growth::Slight) {
                inode.check_quota(stripes)?;
            }
            inode.overwrite(start, self.data.clone());
            store_contents(inode, Attrs { stripes, mode, ..attrs }, attrs.size.max(end));
        }
        Ok(start)
    }
}

/// Appends the bytes up to the last edge of a stripe among them, and gives where they lie. It is for a part of a longer append, whose
/// client cannot know where the file will end.
#[derive(Clone, Debug, PartialEq, Eq, Deserialize)]
pub struct AppendToEdge(pub Write);

impl Operation for AppendToEdge {
    type Output = Range<u64>;
    const PROPERTIES: Properties = Write::PROPERTIES;

    fn properties(&self) -> Properties {
        self.0.properties()
    }

    fn validate(&self, sender: Sender) -> Checked {
        self.0.validate(sender)
    }

    fn apply(&self, inode: &mut View) -> Step<Range<u64>> {
        let (start, most) = (self.0.offset.unwrap_or(inode.file()?.size), self.0.data.len() as u64);
        let length = most.saturating_sub(start.saturating_add(most) % STRIPE_BYTES);
        Write { data: self.0.data.slice(..length as usize), ..self.0 }.apply(inode)?;
        Ok(start..start + length)
    }
}

/// Changes the attributes that are given, and gives them all. With none, only the ctime moves.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Deserialize)]
pub struct SetAttrs {
    pub mode: Option<u16>,
    pub uid: Option<u32>,
    pub gid: Option<u32>,
    pub size: Option<u64>,
    pub atime: Option<SetTime>,
    pub mtime: Option<SetTime>,
    /// Drop the set-id bits that the caller may not keep, as a write, a truncation or a `chown` does.
    pub drop_set_id: bool,
    /// The size is set through a file that was opened for writing, which settled the right to do so.
    pub is_through_open_file: bool,
}

/// A new time for a file.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
pub enum SetTime {
    /// The moment of the change.
    Now,
    /// A given time.
    To(WallTime),
}

impl Operation for SetAttrs {
    type Output = Attrs;
    const PROPERTIES: Properties = Properties::WRITE;
    // The leader masks the mode, and the mount clamps a time to what the kernel can hold.
    no_limits!(mode, uid, gid, size, atime, mtime, drop_set_id, is_through_open_file);

    fn properties(&self) -> Properties {
        let concerns = if self.size.is_some() { Flags::ATTRIBUTES } else { Flags::empty() };
        Properties { concerns, ..Self::PROPERTIES }
    }

    fn changes(&self) -> Vec<Part> {
        Vec::from_iter(
            (unless_planted!(self.changes_permissions(), "lease-07-change-leased-permissions", false)
                || self.drop_set_id)
                .then_some(Part::Stable),
        )
    }

    fn apply(&self, inode: &mut View) -> Step<Attrs> {
        // The check comes first, so that a stranger cannot pause a directory.
        let mode = inode.permission()?.set_attrs(self)?;
        self.carry_out(inode, mode)
    }
}

impl SetAttrs {
    /// Makes the change, whose check has given the new `mode`.
    pub(super) fn carry_out(&self, inode: &mut View, mode: u16) -> Step<Attrs> {
        self.wait_for_changes_of_names(inode)?;
        // The answer shows the link count, and a move may rest on the mode or the owner.
        inode.wait_for_own_names()?;
        let mut attrs = inode.attrs()?;
        if let Some(size) = self.size {
            // Stores through a mapping cannot be refused, so a file gets no room for them.
            if size > inode.file()?.size {
                inode.check_quota(stripes_of(0..checked_size(size)?).end)?;
            }
            attrs = zero(inode, checked_size(size)?..u64::MAX, attrs)?;
            attrs = store_contents(inode, attrs, size);
        }
        let time = |time: SetTime| if let SetTime::To(time) = time { time } else { inode.wall() };
        let attrs = Attrs {
            mode,
            was_executable: attrs.may_be_running() && mode & 0o111 == 0,
            uid: self.uid.unwrap_or(attrs.uid),
            gid: self.gid.unwrap_or(attrs.gid),
            atime: self.atime.map_or(attrs.atime, time),
            mtime: self.mtime.map_or(attrs.mtime, time),
            ..attrs
        };
        if self.changes_permissions() {
            inode.state_mut().permissions_changed_after = Some(inode.seq());
        }
        Ok(inode.store_attrs(attrs).shown())
    }
}

/// Like [`SetAttrs`], for an `open` that empties a file. This is refused as [busy](Conflict::Busy) while another machine has
/// just emptied or made the file, and has yet to write to it.
///
/// If both machines began with an empty file, the later write would start at an end that has moved, and a mount must refuse
/// that unless it can see that no append was meant. Nothing else rests on this, so the clocks may be wrong.
#[derive(Clone, Debug, PartialEq, Eq, Deserialize)]
pub struct EmptyInTurn {
    pub set: SetAttrs,
    /// The mtime with which the caller's machine has last left the file empty.
    pub own: Option<WallTime>,
}

impl Operation for EmptyInTurn {
    type Output = Attrs;
    const PROPERTIES: Properties = SetAttrs::PROPERTIES;

    fn validate(&self, sender: Sender) -> Checked {
        let Self { set, own: _ } = self;
        set.validate(sender)
    }

    fn changes(&self) -> Vec<Part> {
        self.set.changes()
    }

    fn apply(&self, inode: &mut View) -> Step<Attrs> {
        if is_being_refilled(&inode.file()?, self.own, inode.wall()) {
            refuse(Conflict::Busy)
        } else {
            self.set.apply(inode)
        }
    }
}

/// Whether a file has just been emptied, and not with the caller's `own` mtime.
pub(super) fn is_being_refilled(attrs: &Attrs, own: Option<WallTime>, now: WallTime) -> bool {
    attrs.size == 0 && now.0.abs_diff(attrs.mtime.0) < REFILL_WAIT_MAX.as_nanos() && own != Some(attrs.mtime)
}

impl SetAttrs {
    fn changes_permissions(&self) -> bool {
        self.mode.is_some() || self.uid.is_some() || self.gid.is_some()
    }

    /// Waits for the edits of names that could change the times or the link count. A `chmod` or `chown` waits for all: a rename that this
    /// directory has let through may not have committed yet, and must not do so after a `chmod` that forbids it.
    fn wait_for_changes_of_names(&self, inode: &View) -> Step<()> {
        inode.wait_under_pause(|edit| {
            edit.changes_name() || edit.name().is_some() && self.changes_permissions()
        })
    }
}

/// Does what `fallocate` asks for. Space cannot be set aside, because an overwrite goes to fresh space anyway.
#[derive(Clone, Debug, PartialEq, Eq, Deserialize)]
pub struct Allocate {
    pub bytes: Range<u64>,
    /// Turn the bytes into zeros.
    pub zero: bool,
    /// Do not grow the file to cover the bytes.
    pub keep_size: bool,
}

impl Operation for Allocate {
    type Output = ();
    const PROPERTIES: Properties = CHANGES_CONTENTS;

    fn validate(&self, _: Sender) -> Checked {
        let Self { bytes, zero: _, keep_size: _ } = self;
        range("an allocation", bytes, u64::MAX)
    }

    fn apply(&self, inode: &mut View) -> Step<()> {
        let attrs = inode.file()?;
        let mut attrs = Attrs { mode: inode.permission()?.mode_after_write()?, ..attrs };
        let end = checked_size(self.bytes.end)?;
        if !self.zero || !self.keep_size && end > attrs.size {
            inode.check_quota(stripes_of(0..end).end)?;
        }
        if self.zero {
            attrs = zero(inode, self.bytes.clone(), attrs)?;
        } else {
            inode.check_room(Growth::Data)?;
        }
        store_contents(inode, attrs, if self.keep_size { attrs.size } else { attrs.size.max(end) });
        Ok(())
    }
}

/// Gives a symlink's target.
#[derive(Clone, Debug, PartialEq, Eq, Deserialize)]
pub struct ReadLink;

impl Operation for ReadLink {
    type Output = Bytes;
    const PROPERTIES: Properties = Properties::READ;
    no_limits!();

    fn reads(&self, _: &InodeState) -> Reads {
        Reads { items: Some(Family::Target.keys()), ..Reads::default() }
    }

    fn apply(&self, inode: &mut View) -> Step<Bytes> {
        inode.attrs()?;
        Ok(inode.bounded_item(&Family::Target.key(&[]), TARGET_BYTES_MAX)?.ok_or(Error::Invalid)?)
    }
}

/// Zeroes bytes of a file, and gives its attributes with the new count of stripes. Whole stripes become holes.
fn zero(inode: &mut View, bytes: Range<u64>, attrs: Attrs) -> Step<Attrs> {
    let size = attrs.size;
    if bytes.start >= bytes.end.min(size) {
        return Ok(attrs);
    }
    let end = if bytes.end >= size { size.next_multiple_of(STRIPE_BYTES) } else { bytes.end };
    let hole_start = bytes.start.next_multiple_of(STRIPE_BYTES).min(end);
    let hole_end = (end - end % STRIPE_BYTES).max(hole_start);
    let edges = [bytes.start..hole_start, hole_end..end];
    let hole = stripes_of(hole_start..hole_end);
    let old_edges = inode.need(edges.clone());
    let freed =
        if hole == stripes_of(0..size) { Ok(attrs.stripes) } else { inode.count_allocated(hole.clone()) };
    let freed = old_edges.and(freed)?;
    let counts = edges.clone().map(|edge| inode.count_allocated(stripes_of(edge)));
    let counts = counts.into_iter().collect::<Step<Vec<_>>>()?;
    let is_whole_file = hole == stripes_of(0..size);
    charge_for_hole(inode, Hole { freed, edges: counts.iter().sum(), is_whole_file })?;
    // Zeroing part of a hole must not make it take space.
    for (edge, _) in edges.into_iter().zip(counts).filter(|(_, count)| *count > 0) {
        inode.overwrite(edge.start, vec![0; (edge.end - edge.start) as usize].into());
    }
    inode.punch(hole);
    Ok(Attrs { stripes: attrs.stripes.saturating_sub(freed), ..attrs })
}

fn store_contents(inode: &mut View, attrs: Attrs, size: u64) -> Attrs {
    // The count is exact, unless a faulty client has stored a false one.
    let (stripes, mtime) = (attrs.stripes.min(stripes_of(0..size).end), inode.wall());
    let revision = attrs.revision.wrapping_add(attrs.may_be_running().into());
    let client = inode.caller();
    if let Some(before) = inode.state().attrs().filter(|before| before.stripes != stripes) {
        inode.note_stripes(&before, stripes);
    }
    inode.state_mut().scribe.note(client);
    let own = inode.state().extender.filter(|it| it.client == client);
    inode.state_mut().extender = if size > attrs.size { Some(Extender { client }) } else { own };
    inode.store_attrs(Attrs { size, stripes, mtime, revision, ..attrs })
}

fn checked_size(size: u64) -> Step<u64> {
    if size <= FILE_BYTES_MAX { Ok(size) } else { Err(Error::FileTooLarge.into()) }
}
