//! What becomes of the records that a dead holder left pending.

use std::collections::BTreeSet;

use sixfold_proto::message::Promise;
use sixfold_proto::record::{Draft, Record, Spare};
use sixfold_proto::runs::{Cells, Stripes};
use sixfold_proto::{FORGETFUL_MAX, InodeId, READ_QUORUM, SET_SIZE, Stamp, WRITE_QUORUM, code};

/// A reader who saw four servers without a record has shown it to be absent. It is then on two at
/// most, for ever, so a record on three has never been shown absent.
const KEEP_QUORUM: usize = SET_SIZE - READ_QUORUM + 1;

/// By slot, what each server that answered told the takeover.
pub type Promises = [Option<Promise>; SET_SIZE];

/// What the barrier must say.
#[derive(Debug, PartialEq)]
pub struct Verdict {
    /// The newest stamp known to be saved.
    pub base: Stamp,
    /// The saved stamp that the barrier builds on. Older than `base` only if it repeats another.
    pub prev: Stamp,
    /// The last record that it stands in for.
    pub tip: Stamp,
    /// All that the kept records do.
    pub draft: Draft,
    /// It repeats the barrier of an earlier takeover.
    pub adopted: bool,
    /// It drops a record.
    pub drops: bool,
}

impl Verdict {
    /// How many of those who answered have the version that the barrier builds on.
    pub(crate) fn acceptors(&self, promises: &Promises) -> usize {
        let ready = |promise: &&Promise| {
            promise.saved >= self.prev || promise.pending.iter().any(|record| record.stamp == self.prev)
        };
        promises.iter().flatten().filter(ready).count()
    }
}

/// The verdict, or `None` if more servers must answer first.
pub fn decide(inode: InodeId, promises: &Promises) -> Option<Verdict> {
    let answers = || promises.iter().flatten();
    let pending = || answers().flat_map(|promise| &promise.pending);
    let newest =
        answers().max_by_key(|promise| promise.saved).filter(|_| answers().count() >= READ_QUORUM)?;
    let base = newest.saved;

    // An earlier takeover may have decided already. If it has, its barrier is the latest in sight.
    let barrier =
        pending().filter(|record| record.stamp.epoch > base.epoch).max_by_key(|record| record.stamp);
    if let Some(record) = barrier
        && let Spare::Whole(stripes) = &record.spare
    {
        let draft = record.change.with_runs(stripes.clone());
        return Some(Verdict {
            base,
            prev: record.prev,
            tip: record.stamp,
            draft,
            adopted: true,
            drops: false,
        });
    }

    let (mut tip, mut draft) = (base, Draft { head: newest.head.clone(), ..Draft::default() });
    loop {
        let successors: BTreeSet<Stamp> =
            pending().filter(|record| record.prev == tip).map(|record| record.stamp).collect();
        let copies = successors.iter().map(|&stamp| Copies::of(stamp, promises));
        match copies.clone().find_map(|copies| copies.kept(inode, promises)) {
            Some((stamp, change)) => {
                tip = stamp;
                draft.absorb(change);
            }
            None if copies.clone().any(|copies| copies.may_be_saved(promises)) => return None,
            None => {
                let drops = !successors.is_empty();
                return Some(Verdict { base, prev: base, tip, draft, adopted: false, drops });
            }
        }
    }
}

/// By slot, the shares of one record.
struct Copies<'a>([Option<&'a Record>; SET_SIZE]);

impl<'a> Copies<'a> {
    fn of(stamp: Stamp, promises: &'a Promises) -> Self {
        Self(promises.each_ref().map(|promise| {
            promise.as_ref()?.pending.iter().map(|record| &**record).find(|record| record.stamp == stamp)
        }))
    }

    fn holders(&self) -> impl Iterator<Item = &'a Record> {
        self.0.into_iter().flatten()
    }

    /// The record in whole stripes, if it is to be kept.
    fn kept(&self, inode: InodeId, promises: &Promises) -> Option<(Stamp, Draft)> {
        let record = self.holders().nth(KEEP_QUORUM - 1)?;
        let mut cells: [Option<&Cells>; SET_SIZE] = [None; SET_SIZE];
        for (slot, promise) in promises.iter().enumerate() {
            // Three holders of a bulk record need the cells of a fourth server, which may not be a member.
            let mut shares = promise.iter().flat_map(|promise| promise.pending.iter().chain(&promise.parked));
            let Some(share) = shares.find(|share| share.stamp == record.stamp) else { continue };
            let index = inode.cell_index(slot);
            cells[index] = Some(&share.change.runs);
            if let Spare::Neighbour(spare) = &share.spare {
                cells[(index + 1) % SET_SIZE] = Some(spare);
            }
        }
        let mut stripes = Stripes::default();
        for span in record.change.runs.spans() {
            let mut bytes = Vec::new();
            for stripe in span.clone() {
                code::decode(cells.map(|cells| cells?.get(stripe)), &mut bytes).then_some(())?;
            }
            stripes.insert(span.start, bytes.into());
        }
        Some((record.stamp, record.change.with_runs(stripes)))
    }

    /// Whether five members may have synced the record. A member that lacks it but has restarted
    /// since cannot tell "never had it" from "lost it".
    fn may_be_saved(&self, promises: &Promises) -> bool {
        let members = self.holders().next().map_or([None; SET_SIZE], |record| record.members);
        let (mut silent, mut restarted) = (0, 0);
        for slot in (0..SET_SIZE).filter(|&slot| self.0[slot].is_none()) {
            match (members[slot], &promises[slot]) {
                (Some(_), None) => silent += 1,
                (Some(grant), Some(promise)) if grant.boot != promise.boot => restarted += 1,
                _ => {}
            }
        }
        self.holders().count() + silent + FORGETFUL_MAX.min(restarted) >= WRITE_QUORUM
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use sixfold_proto::head::Head;
    use sixfold_proto::{BootId, GrantId, STRIPE};

    use super::*;

    #[test]
    fn a_bulk_record_on_three_of_four_servers_is_kept_if_the_fourth_has_it_parked() {
        let (inode, boot, stamp) = (InodeId(1), BootId(1), Stamp { seq: 1, ..Stamp::ZERO });
        let draft = Draft { runs: [(0, vec![7; STRIPE].into())].into_iter().collect(), ..Draft::default() };
        let members = std::array::from_fn(|slot| (slot > 0).then_some(GrantId { boot, serial: 0 }));
        let mut promises: Promises = std::array::from_fn(|slot| {
            let change = draft.with_runs(code::encode(&draft.runs, inode.cell_index(slot)));
            let share =
                vec![Arc::new(Record { stamp, prev: Stamp::ZERO, members, change, spare: Spare::None })];
            let (pending, parked) = if members[slot].is_some() { (share, vec![]) } else { (vec![], share) };
            let promise = Promise { boot, saved: Stamp::ZERO, head: Head::default(), pending, parked };
            (slot < READ_QUORUM).then_some(promise)
        });
        assert_eq!(decide(inode, &promises).map(|verdict| verdict.draft), Some(draft));

        promises.iter_mut().flatten().for_each(|promise| promise.parked.clear());
        assert_eq!(decide(inode, &promises), None);
    }
}
