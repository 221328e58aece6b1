//! One inode's part in a transaction. [`crate::transaction`] is the coordinator's part.
//!
//! An edit is checked when its intent is written, and from then on the intent holds off everything that could make the
//! check untrue. So carrying the edit out needs no data and cannot fail.
//!
//! A primary keeps a [`TxRecord`] in its state until it is told to forget it. A directory that voted keeps the record
//! in an item, a **vote slot**, until the same client uses that slot again.

use std::ops::Range;

use bytes::Bytes;
use serde::Deserialize;
use sixfold_log::Properties;
use sixfold_protocol::item::Key;
use sixfold_protocol::read_lease::Part;
use sixfold_protocol::validate::{Checked, METADATA_BYTES_MAX, Sender, count};
use sixfold_protocol::{ClientId, FILE_BYTES_MAX, LogError, OpId, WallTime, wire};

use super::directory::search;
use super::view::{refuse, wait_for};
use super::{Operation, Step, View};
use crate::inode::{Attrs, Edit, Intent, Kind, Life, Primary, TxRecord, subdirectories};
use crate::item::{Family, entry_key, vote_slot_key};
use crate::permission::{Rights, inherited_group};
use crate::validate::{self, NAMED_MAX};
use crate::{Conflict, Error};

const LINKS_MAX: u32 = 65_000;
/// A state that encodes to this many bytes takes no new intent or record. The room above is for file locks.
const STATE_BYTES_FULL: usize = METADATA_BYTES_MAX * 2 / 3;
/// Every log entry carries the state, so vote slots are cleared only while the state has fewer records than this.
const TX_RECORDS_MAX: usize = 256;

/// The steps that end a transaction. Others may be waiting for them, and any writer may send them, because the
/// transaction's own client may have died.
const ENDING: Properties =
    Properties { is_step: true, skips_backpressure: true, ..Properties::IDEMPOTENT_WRITE };

/// Checks a transaction's edits of this inode, and keeps them possible.
#[derive(Clone, Debug, PartialEq, Eq, Deserialize)]
pub struct Intend(pub Intent);

impl Operation for Intend {
    type Output = ();
    const PROPERTIES: Properties = Properties { is_step: true, is_worth_a_lock: false, ..Properties::WRITE };

    fn properties(&self) -> Properties {
        Properties {
            creates: self.0.edits.iter().any(|edit| matches!(edit, Edit::Birth { .. })),
            // The client is still waiting and so has not committed. If the intent was laid, it has been aborted.
            is_void_if_deleted: !self.0.is_vote(),
            skips_backpressure: self.0.is_vote(),
            is_worth_a_lock: self.0.is_vote(),
            ..Self::PROPERTIES
        }
    }

    fn validate(&self, sender: Sender) -> Checked {
        sender.is("a transaction", self.0.tx.client).and_then(|()| validate::intent(&self.0))
    }

    fn changes(&self) -> Vec<Part> {
        edited_names(&self.0.edits)
    }

    fn apply(&self, inode: &mut View) -> Step<()> {
        let Self(intent) = self;
        for Primary { seen, .. } in
            intent.primaries.iter().filter(|it| intent.is_vote() && it.inode == inode.id())
        {
            check_abort_watermark(inode, *seen)?;
        }
        check(inode, &intent.edits)?;
        // A directory's times move now, so that a stat need not wait for every change of a name.
        touch_directory(inode, &intent.edits);
        inode.state_mut().intents.push(intent.clone());
        Ok(())
    }
}

/// Changes nothing, but recalls the read leases that a transaction's edits of this inode will conflict with. The home then
/// counts those parts as changing, and so does not lease them again before the edits come.
#[derive(Clone, Debug, PartialEq, Eq, Deserialize)]
pub struct RecallLeases {
    pub tx: OpId,
    pub edits: Vec<Edit>,
}

impl Operation for RecallLeases {
    type Output = ();
    const PROPERTIES: Properties =
        Properties { is_step: true, is_worth_a_lock: false, ..Properties::IDEMPOTENT_WRITE };

    fn validate(&self, sender: Sender) -> Checked {
        let Self { tx, edits } = self;
        sender.is("a transaction", tx.client).and_then(|()| validate::edits(*tx, edits))
    }

    fn changes(&self) -> Vec<Part> {
        let Self { tx: _, edits } = self;
        edited_names(edits)
    }

    fn apply(&self, _: &mut View) -> Step<()> {
        Ok(())
    }
}

/// Changes the times of the new inode in a transaction's intent, if that intent is still there.
#[derive(Clone, Debug, PartialEq, Eq, Deserialize)]
pub struct SetCreationTime {
    pub tx: OpId,
    pub time: WallTime,
}

impl Operation for SetCreationTime {
    type Output = ();
    const PROPERTIES: Properties = Properties::IDEMPOTENT_WRITE;

    fn validate(&self, sender: Sender) -> Checked {
        let Self { tx, time: _ } = self;
        sender.is("a transaction", tx.client)
    }

    fn apply(&self, inode: &mut View) -> Step<()> {
        if let Some(index) = inode.state().intents.iter().position(|intent| intent.tx == self.tx)
            && let [Edit::Birth { attrs, .. }] = &mut inode.state_mut().intents[index].edits[..]
        {
            *attrs = attrs.created_at(self.time);
        }
        Ok(())
    }
}

/// Checks and makes a transaction's edits of its primary. This alone decides the transaction.
#[derive(Clone, Debug, PartialEq, Eq, Deserialize)]
pub struct CommitEdits {
    pub record: TxRecord,
    pub edits: Vec<Edit>,
    /// The [`Primary::seen`] in the transaction's intents.
    pub seen: u64,
}

impl Operation for CommitEdits {
    type Output = ();
    const PROPERTIES: Properties = Properties { skips_backpressure: true, ..Properties::WRITE };

    fn validate(&self, sender: Sender) -> Checked {
        let Self { record, edits, seen: _ } = self;
        sender.is("a transaction", record.tx.client)?;
        validate::tx_record(record).and_then(|()| validate::edits(record.tx, edits))
    }

    fn changes(&self) -> Vec<Part> {
        edited_names(&self.edits)
    }

    fn apply(&self, inode: &mut View) -> Step<()> {
        check_abort_watermark(inode, self.seen)?;
        check(inode, &self.edits)?;
        touch_directory(inode, &self.edits);
        self.edits.iter().for_each(|edit| make(inode, edit));
        if !self.record.others.is_empty() {
            inode.state_mut().tx_records.push(self.record.clone());
        }
        Ok(())
    }
}

/// Carries out a transaction's intent if the transaction committed, or else drops the intent.
#[derive(Clone, Debug, PartialEq, Eq, Deserialize)]
pub struct Resolve {
    pub tx: OpId,
    pub committed: bool,
}

impl Operation for Resolve {
    type Output = ();
    const PROPERTIES: Properties = Properties { jumps_queue: true, may_defer: true, ..ENDING };
    no_limits!(tx, committed);

    fn apply(&self, inode: &mut View) -> Step<()> {
        if let Some(index) = inode.state().intents.iter().position(|intent| intent.tx == self.tx) {
            let intent = inode.state_mut().intents.remove(index);
            if self.committed {
                intent.edits.iter().for_each(|edit| make(inode, edit));
            } else if inode.state().life == Life::Unborn {
                inode.end_life();
            }
        }
        Ok(())
    }
}

/// Drops the records of transactions that have no intents left.
#[derive(Clone, Debug, PartialEq, Eq, Deserialize)]
pub struct Forget(pub Vec<OpId>);

impl Operation for Forget {
    type Output = ();
    const PROPERTIES: Properties = Properties { may_defer: true, ..ENDING };

    fn validate(&self, _: Sender) -> Checked {
        count("the number of transactions to forget", self.0.len(), NAMED_MAX)
    }

    fn apply(&self, inode: &mut View) -> Step<()> {
        if inode.state().tx_records.iter().any(|record| self.0.contains(&record.tx)) {
            inode.state_mut().tx_records.retain(|record| !self.0.contains(&record.tx));
        }
        Ok(())
    }
}

/// Like [`HasCommitted`], but if the transaction has no record or vote here, sees that it never will.
#[derive(Clone, Debug, PartialEq, Eq, Deserialize)]
pub struct Decide {
    pub tx: OpId,
    /// The [`Primary::seen`] for this inode in the transaction's intents.
    pub seen: u64,
}

impl Operation for Decide {
    type Output = bool;
    const PROPERTIES: Properties = ENDING;
    no_limits!(tx, seen);

    fn apply(&self, inode: &mut View) -> Step<bool> {
        let committed = HasCommitted(self.tx).apply(inode)?;
        let state = inode.state();
        // A commit may be waiting here for the inode's own birth to be resolved.
        let may_commit = state.attrs().is_some() || !state.intents.is_empty();
        // No transaction can have seen a log entry that is not written yet, so the watermark never passes the log.
        let abort_watermark = self.seen.min(inode.seq()).saturating_add(1);
        if !committed && state.abort_watermark < abort_watermark && may_commit {
            inode.state_mut().abort_watermark = abort_watermark;
        }
        Ok(committed)
    }
}

/// Gives whether a transaction has committed here or has this inode's vote, as things stand.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
pub struct HasCommitted(pub OpId);

impl Operation for HasCommitted {
    type Output = bool;
    const PROPERTIES: Properties = Properties::READ;
    no_limits!(0);

    fn apply(&self, inode: &mut View) -> Step<bool> {
        let (Self(tx), state) = (*self, inode.state());
        Ok(state.tx_records.iter().any(|record| record.tx == tx)
            || state.intents.iter().any(|intent| intent.tx == tx && intent.is_vote())
            || vote_slots(inode, vote_slot_key(tx.client, 0)..vote_slot_key(tx.client, u32::MAX).next())?
                .iter()
                .any(|(_, record)| record.tx == tx))
    }
}

/// Waits until no earlier reservation for the same name is ahead of this one. One that has been cleared away
/// waits no more.
#[derive(Clone, Debug, PartialEq, Eq, Deserialize)]
pub struct AwaitTurn(pub OpId);

impl Operation for AwaitTurn {
    type Output = ();
    const PROPERTIES: Properties = Properties::READ;
    no_limits!(0);

    fn apply(&self, inode: &mut View) -> Step<()> {
        inode.attrs()?;
        let intents = &inode.state().intents;
        let place = intents.iter().position(|intent| intent.tx == self.0).unwrap_or(0);
        wait_for(intents[..place].iter().find(|intent| intent.edits == intents[place].edits))
    }
}

/// A name's leases are recalled when its edit is intended, because the transaction may commit at any moment after that.
fn edited_names(edits: &[Edit]) -> Vec<Part> {
    let name = |edit: &Edit| if let Edit::Name { name, .. } = edit { Some(entry_key(name)) } else { None };
    edits.iter().filter_map(name).map(Part::Item).collect()
}

/// Refuses a transaction that [`Decide`] may already have reported as aborted.
fn check_abort_watermark(inode: &View, seen: u64) -> Step<()> {
    let watermark = inode.state().abort_watermark;
    if seen < watermark { refuse(Conflict::BelowAbortWatermark(watermark)) } else { Ok(()) }
}

/// Checks that the edits can be made now, and that the caller may make them.
fn check(inode: &mut View, edits: &[Edit]) -> Step<()> {
    inode.wait_for_intents(|laid| edits.iter().any(|edit| laid.blocks(edit)))?;
    if wire::size(inode.state()) >= STATE_BYTES_FULL {
        return Err(Error::from(LogError::Stalled(inode.id())).into());
    }
    for edit in edits {
        if let Edit::Birth { .. } = edit {
            inode.check_room()?;
            if inode.state().life != Life::Unborn {
                return Err(Error::Gone(inode.id()).into());
            }
            continue;
        }
        let attrs = inode.attrs()?;
        let is_directory = attrs.kind == Kind::Directory;
        let has_reservation = |inode: &View, name| {
            inode
                .state()
                .edits()
                .any(|edit| matches!(edit, Edit::Reservation(reservation) if reservation == name))
        };
        match edit {
            Edit::PauseNames => {}
            _ if attrs.links == 0 => return Err(Error::NotFound.into()),
            Edit::Name { name, from, .. } if search(inode, name)? != *from => {
                return refuse(Conflict::Outdated);
            }
            Edit::HeedReservations(name) if has_reservation(inode, name) => {
                return refuse(Conflict::Outdated);
            }
            Edit::Link if is_directory => return Err(Error::NotPermitted.into()),
            Edit::Link if attrs.links >= LINKS_MAX => return Err(Error::TooManyLinks.into()),
            Edit::Unlink if is_directory && attrs.size > 0 => return Err(Error::NotEmpty.into()),
            _ => {}
        }
    }
    // A transaction that has the wrong idea of a name must hear that first, for it may need no change at all.
    edits.iter().try_for_each(|edit| check_permission(inode, edit, edits))
}

fn check_permission(inode: &View, edit: &Edit, edits: &[Edit]) -> Step<()> {
    match edit {
        Edit::Name { from, to, .. } if from != to => {
            let check = inode.permission()?;
            check.access(Rights::WRITE | Rights::EXECUTE)?;
            if from.is_some() && check.is_restricted_by_sticky_bit() && !edits.contains(&Edit::OwnerRequired)
            {
                return Err(Error::Sticky(inode.id()).into());
            }
        }
        // A move to another parent rewrites the directory's `..`.
        Edit::Parent(parent) if *parent != inode.attrs()?.parent => {
            inode.permission()?.access(Rights::WRITE)?
        }
        Edit::RequireOwner => inode.permission()?.ownership()?,
        Edit::RequireInheritedGroup(gid) if *gid != inherited_group(inode.permission()?.file) => {
            return Err(Error::GroupChanged.into());
        }
        _ => {}
    }
    Ok(())
}

fn touch_directory(inode: &mut View, edits: &[Edit]) {
    if let Some(attrs) = inode.state().attrs()
        && edits.iter().any(|edit| matches!(edit, Edit::Name { from, to, .. } if from != to))
    {
        let mtime = inode.wall();
        inode.store_attrs(Attrs { mtime, ..attrs });
    }
}

/// Carries out an edit that has passed [`check`].
fn make(inode: &mut View, edit: &Edit) {
    match (edit, inode.state().attrs()) {
        (Edit::Birth { attrs, target }, _) => {
            inode.state_mut().life = Life::Alive(*attrs);
            if attrs.kind == Kind::Symlink {
                inode.store_item(Family::Target.key(&[]), Some(target.clone()));
            }
        }
        (Edit::Name { name, from, to }, Some(mut attrs)) => {
            // The arithmetic saturates, because a faulty leader may have stored false counts.
            let size = (attrs.size + u64::from(to.is_some())).saturating_sub(from.is_some().into());
            attrs.size = size.min(FILE_BYTES_MAX);
            attrs.links = attrs.links.saturating_add(subdirectories(to)).saturating_sub(subdirectories(from));
            inode.state_mut().life = Life::Alive(attrs);
            inode.store_item(entry_key(name), to.map(|entry| wire::encode(&entry).into()));
        }
        (Edit::Link, Some(attrs)) => {
            _ = inode.store_attrs(Attrs { links: attrs.links.saturating_add(1), ..attrs })
        }
        (Edit::Unlink, Some(attrs)) => {
            let links = if attrs.kind == Kind::Directory { 0 } else { attrs.links.saturating_sub(1) };
            inode.store_attrs(Attrs { links, ..attrs });
        }
        (Edit::Parent(parent), Some(attrs)) => _ = inode.store_attrs(Attrs { parent: *parent, ..attrs }),
        (Edit::Vote { slot, record }, _) => {
            inode.store_item(vote_slot_key(record.tx.client, *slot), Some(wire::encode(record).into()))
        }
        (
            Edit::RequireOwner
            | Edit::OwnerRequired
            | Edit::RequireFileLocks
            | Edit::RequireInheritedGroup(_),
            _,
        ) => {}
        (Edit::Reservation(_) | Edit::HeedReservations(_) | Edit::PauseNames, _) | (_, None) => {}
    }
}

/// Moves the records of the `chosen` clients from their vote slots to the state, where garbage collection concludes
/// them.
pub(super) fn clear_vote_slots(inode: &mut View, chosen: impl Fn(ClientId) -> bool) -> Step<()> {
    let old = vote_slots(inode, Family::VoteSlot.keys())?
        .into_iter()
        .filter(|(_, record)| chosen(record.tx.client));
    for (key, record) in old.take(TX_RECORDS_MAX.saturating_sub(inode.state().tx_records.len())) {
        inode.store_item(key, None);
        inode.state_mut().tx_records.push(record);
    }
    Ok(())
}

fn vote_slots(inode: &mut View, keys: Range<Key>) -> Step<Vec<(Key, TxRecord)>> {
    if inode.state().attrs().is_none_or(|attrs| attrs.kind != Kind::Directory) {
        return Ok(Vec::new());
    }
    let items = inode.items(keys, usize::MAX)?.into_iter();
    let slot = |(key, value): (Key, Bytes)| {
        // The record may be moved to the state, and a server refuses a log entry that has an invalid one there.
        let record = inode.decode(&key, &value)?;
        validate::tx_record(&record).map_err(|_| inode.damaged(&key))?;
        Ok((key, record))
    };
    items.map(slot).collect()
}
