//! A **lull** is a moment for which some clients keep others' calls back, so that their own are not overtaken again and again.
//! Only progress rests on it, so it is a note of the leader's, and ends by itself.

use std::collections::BTreeSet;

use sixfold_log::{Object, Stop};
use sixfold_protocol::timing::Timeout;
use sixfold_protocol::{ClientId, Instant, OpId};

use super::{Op, Step};
use crate::inode::InodeState;
use crate::{Conflict, Error};

const LULL_MAX: Timeout = Timeout::new(30, 4);

/// A file's two lulls.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Lulls {
    /// Keeps back every change, whose notice would overtake a read of pages.
    for_readers: Lull,
    /// The next of those begins only after a later log entry, so that readers cannot starve writers.
    readers_after: Option<u64>,
    /// Keeps back the next exclusive lease, for writes that have waited for the last but could not run as it ended.
    for_writers: Lull,
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
struct Lull {
    clients: BTreeSet<ClientId>,
    began: Option<Instant>,
}

fn with_lulls<T>(inode: &mut Object<InodeState>, work: impl FnOnce(&mut Lulls) -> T) -> T {
    let mut lulls = inode.with_notes(|state| state.lulls.take()).unwrap_or_default();
    for lull in [&mut lulls.for_readers, &mut lulls.for_writers] {
        if lull.clients.is_empty()
            || lull.began.is_some_and(|at| inode.is_overdue(LULL_MAX, inode.id().set(), at))
        {
            *lull = Lull::default();
        }
    }
    inode.with_notes(|state| work(state.lulls.insert(lulls)))
}

/// Holds a change of the contents up, unless its client has a part in the lull.
pub(super) fn wait_for_lulls(inode: &mut Object<InodeState>, op: &Op) -> Step<()> {
    if inode.state().lulls.is_none() || !op.properties().is_write {
        return Ok(());
    }
    let (caller, now) = (inode.caller(), inode.now());
    with_lulls(inode, |Lulls { for_readers, for_writers, .. }| {
        let for_writers = matches!(op, Op::TakePageLease(_)).then_some(for_writers);
        for lull in [for_readers].into_iter().chain(for_writers) {
            if let Some(&client) = lull.clients.first().filter(|_| !lull.clients.contains(&caller)) {
                lull.began.get_or_insert(now);
                return Err(Stop::Blocked(OpId { client, counter: 0 }));
            }
        }
        Ok(())
    })
}

/// Notes a read of pages. One that `asks` joins the readers' lull or begins it, and any other leaves it.
pub(super) fn note_page_read(inode: &mut Object<InodeState>, asks: bool) {
    if inode.state().lulls.is_none() && !asks {
        return;
    }
    let (caller, now, seq) = (inode.caller(), inode.now(), inode.seq());
    with_lulls(inode, |Lulls { for_readers: lull, readers_after, .. }| {
        if !asks {
            lull.clients.remove(&caller);
        } else if lull.began.is_some() || readers_after.replace(seq) != Some(seq) {
            lull.began.get_or_insert(now);
            lull.clients.insert(caller);
        }
    });
}

/// Notes what has come of a try. A write that `was_held_up` by a lease keeps its place while its stripes are fetched, and so
/// does one that must first wait for a truncation's cuts.
pub(super) fn note_try<T>(inode: &mut Object<InodeState>, op: &Op, was_held_up: bool, step: &Step<T>) {
    let goes_on = match step {
        Err(Stop::Failed(error)) => matches!(error, Error::Conflict(Conflict::Turn(_) | Conflict::PageLease)),
        Err(_) => was_held_up,
        Ok(_) => false,
    };
    let has_ended = matches!(step, Ok(_) | Err(Stop::Failed(_))) && inode.state().lulls.is_some();
    if op.writes_data() && (goes_on || has_ended) {
        let caller = inode.caller();
        with_lulls(inode, |Lulls { for_writers: lull, .. }| {
            _ = if goes_on { lull.clients.insert(caller) } else { lull.clients.remove(&caller) }
        });
    }
}
