//! What becomes of the log entries that a dead holder left prepared.

use std::collections::BTreeSet;

use sixfold_protocol::entry::{Batch, LogEntry, Redundancy};
use sixfold_protocol::message::Promise;
use sixfold_protocol::metadata::{Life, Metadata};
use sixfold_protocol::runs::{Fragments, Stripes};
use sixfold_protocol::{
    FORGETFUL_MAX, InodeId, READ_QUORUM, SET_SIZE, Version, WRITE_QUORUM, code, unless_planted,
};

/// A log entry is kept only if this many servers hold it. A reader that was served without the entry had fenced four
/// servers that lack it, so at most two ever hold it. Keeping an entry on three thus brings back nothing reported absent.
const KEEP_QUORUM: usize = SET_SIZE - READ_QUORUM + 1;

/// By slot, what each server that answered told the recovery.
pub type Promises = [Option<Promise>; SET_SIZE];

/// What the recovery entry must say.
#[derive(Debug, PartialEq)]
pub struct Verdict {
    /// The newest version known to be committed.
    pub base: Version,
    /// The committed version that the recovery entry builds on. Older than `base` only if it repeats another.
    pub prev: Version,
    /// The last log entry that the recovery entry replaces.
    pub tip: Version,
    /// All that the kept entries do.
    pub batch: Batch,
    /// The recovery entry repeats that of an earlier recovery.
    pub adopted: bool,
    /// A prepared log entry is dropped.
    pub drops: bool,
}

impl Verdict {
    /// Deletes an inode whose birth is not kept. Its log may be all that a stale copy has started again, and other stale
    /// copies may have higher versions. Only a deletion outranks those.
    fn stillbirth(drops: bool) -> Self {
        let batch = Batch { metadata: Metadata::deleted(), ..Batch::default() };
        Self { base: Version::ZERO, prev: Version::ZERO, tip: Version::ZERO, batch, adopted: false, drops }
    }

    /// How many of the servers that answered have the version that the recovery entry builds on.
    pub(crate) fn acceptors(&self, promises: &Promises) -> usize {
        let ready = |promise: &&Promise| {
            promise.committed >= self.prev || promise.prepared.iter().any(|entry| entry.version == self.prev)
        };
        promises.iter().flatten().filter(ready).count()
    }
}

/// The verdict, or `None` if more servers must answer first.
pub fn decide(inode: InodeId, promises: &Promises) -> Option<Verdict> {
    let answers = || promises.iter().flatten();
    let prepared = || answers().flat_map(|promise| &promise.prepared);
    let newest =
        answers().max_by_key(|promise| promise.committed).filter(|_| answers().count() >= READ_QUORUM)?;
    let base = newest.committed;
    let is_unborn = base == Version::ZERO && Metadata::initial(inode).life == Life::Unborn;

    // An earlier recovery may have decided already. If so, any four servers include one with its entry, and no
    // later recovery entry can differ from that one.
    let recovery_entry = prepared()
        .filter(|entry| {
            unless_planted!(entry.version.epoch > base.epoch, "adopt-no-earlier-recovery-entry", false)
        })
        .max_by_key(|entry| entry.version);
    if let Some(entry) = recovery_entry
        && let Redundancy::Whole(stripes) = &entry.redundancy
    {
        // A birth may also be a stale copy's, of an inode that the others have since deleted and forgotten. It was not
        // decided if four servers lack it. If it is alone among four, only another server can tell.
        if is_unborn && entry.change.metadata.life != Life::Gone {
            match answers().filter(|promise| lacks_birth(promise)).count() {
                READ_QUORUM.. => return Some(Verdict::stillbirth(true)),
                lacking if lacking + 1 == answers().count() => return None,
                _ => {}
            }
        }
        let batch = entry.change.with_runs(stripes.clone());
        return Some(Verdict {
            base,
            prev: entry.prev,
            tip: entry.version,
            batch,
            adopted: true,
            drops: false,
        });
    }

    let (mut tip, mut batch) = (base, Batch { metadata: newest.metadata.clone(), ..Batch::default() });
    loop {
        let successors: BTreeSet<Version> =
            prepared().filter(|entry| entry.prev == tip).map(|entry| entry.version).collect();
        let copies = successors.iter().map(|&version| Copies::of(version, promises));
        match copies.clone().find_map(|copies| copies.kept(inode, promises)) {
            Some((version, change)) => {
                tip = version;
                batch.absorb(change);
            }
            None if copies.clone().any(|copies| copies.may_be_committed(promises)) => return None,
            None => {
                let drops = !successors.is_empty();
                if is_unborn && tip == base {
                    return Some(Verdict::stillbirth(drops));
                }
                return Some(Verdict { base, prev: base, tip, batch, adopted: false, drops });
            }
        }
    }
}

/// Whether a server that has committed nothing has also prepared nothing but a deletion.
fn lacks_birth(promise: &Promise) -> bool {
    promise.prepared.iter().all(|entry| entry.change.metadata.life == Life::Gone)
}

/// By slot, the shares of one log entry.
struct Copies<'a>([Option<&'a LogEntry>; SET_SIZE]);

impl<'a> Copies<'a> {
    fn of(version: Version, promises: &'a Promises) -> Self {
        Self(promises.each_ref().map(|promise| {
            promise.as_ref()?.prepared.iter().map(|entry| &**entry).find(|entry| entry.version == version)
        }))
    }

    fn holders(&self) -> impl Iterator<Item = &'a LogEntry> {
        self.0.into_iter().flatten()
    }

    /// The log entry in whole stripes, if it is to be kept.
    fn kept(&self, inode: InodeId, promises: &Promises) -> Option<(Version, Batch)> {
        let entry = self.holders().nth(KEEP_QUORUM - 1)?;
        let mut fragments: [Option<&Fragments>; SET_SIZE] = [None; SET_SIZE];
        for (slot, promise) in promises.iter().enumerate() {
            // A large entry from an earlier release has no ring, and needs a fourth server, which may not be a member.
            let mut shares =
                promise.iter().flat_map(|promise| promise.prepared.iter().chain(&promise.buffered));
            let Some(share) = shares.find(|share| share.version == entry.version) else { continue };
            let index = inode.fragment_index(slot);
            fragments[index] = Some(&share.change.runs);
            match &share.redundancy {
                Redundancy::Neighbour(next) => fragments[(index + 1) % SET_SIZE] = Some(next),
                Redundancy::First(first) => fragments[0] = Some(first),
                Redundancy::None | Redundancy::Whole(_) => {}
            }
        }
        let mut stripes = Stripes::default();
        for span in entry.change.runs.spans() {
            let mut bytes = Vec::new();
            for stripe in span.clone() {
                code::decode(fragments.map(|fragments| fragments?.get(stripe)), &mut bytes).then_some(())?;
            }
            stripes.insert(span.start, bytes.into());
        }
        Some((entry.version, entry.change.with_runs(stripes)))
    }

    /// Whether five members may have synced the log entry. A member that lacks it but has restarted
    /// since cannot tell "never had it" from "lost it". One such member is allowed for, and two if both are
    /// known to have lost data. An entry that more have lost is committed by their salvage.
    fn may_be_committed(&self, promises: &Promises) -> bool {
        let members = self.holders().next().map_or([None; SET_SIZE], |entry| entry.members);
        let (mut silent, mut restarted, mut with_loss) = (0, 0, 0);
        for slot in (0..SET_SIZE).filter(|&slot| self.0[slot].is_none()) {
            match (members[slot], &promises[slot]) {
                (Some(_), None) => silent += 1,
                (Some(grant), Some(promise)) if grant.boot != promise.boot => {
                    restarted += 1;
                    with_loss += usize::from(promise.has_had_loss);
                }
                _ => {}
            }
        }
        let forgetful = FORGETFUL_MAX.min(restarted).max(with_loss.min(WRITE_QUORUM - KEEP_QUORUM));
        self.holders().count() + silent + unless_planted!(forgetful, "trust-a-restarted-server", 0)
            >= unless_planted!(WRITE_QUORUM, "drop-a-log-entry-that-may-be-committed", SET_SIZE + 1)
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use sixfold_protocol::{BootId, GrantId, STRIPE};

    use super::*;

    #[test]
    fn a_small_entry_is_decoded_from_any_three_servers() {
        let (inode, boot, version) = (InodeId(1), BootId(1), Version { seq: 1, ..Version::ZERO });
        let stripe: Vec<u8> = (0..STRIPE).map(|at| (at % 251) as u8).collect();
        let batch = Batch { runs: [(0, stripe.into())].into_iter().collect(), ..Batch::default() };
        let (members, prev) = ([Some(GrantId { boot, serial: 0 }); SET_SIZE], Version::ZERO);
        for holders in (0_u32..1 << SET_SIZE).filter(|slots| slots.count_ones() == 3) {
            let promises: Promises = std::array::from_fn(|slot| {
                let (index, fragments) =
                    (inode.fragment_index(slot), |index| code::encode(&batch.runs, index));
                let (change, redundancy) =
                    (batch.with_runs(fragments(index)), Redundancy::in_ring(index, fragments));
                let share = Arc::new(LogEntry { version, prev, members, change, redundancy });
                let prepared = Vec::from_iter((holders >> slot & 1 == 1).then_some(share));
                Some(Promise {
                    boot,
                    has_had_loss: false,
                    committed: prev,
                    metadata: Metadata::default(),
                    prepared,
                    buffered: vec![],
                })
            });
            assert_eq!(
                decide(inode, &promises).map(|verdict| verdict.batch),
                Some(batch.clone()),
                "{holders:06b}"
            );
        }
    }

    /// The verdict if one server has prepared a recovery entry that keeps a birth, and `blank` others have nothing.
    fn life_after_a_lone_birth(blank: usize) -> Option<Life> {
        let metadata = Metadata { life: Life::Alive, ..Metadata::default() };
        let birth = Arc::new(LogEntry {
            version: Version { epoch: 1, seq: 2, ..Version::ZERO },
            prev: Version::ZERO,
            members: [None; SET_SIZE],
            change: Batch { metadata, ..Batch::default() }.with_runs(Fragments::default()),
            redundancy: Redundancy::Whole(Stripes::default()),
        });
        let promises: Promises = std::array::from_fn(|slot| {
            let (committed, metadata, buffered) = Default::default();
            let prepared = Vec::from_iter((slot == 0).then(|| birth.clone()));
            (slot <= blank).then_some(Promise {
                boot: BootId(1),
                has_had_loss: false,
                committed,
                metadata,
                prepared,
                buffered,
            })
        });
        decide(InodeId(1 << 20), &promises).map(|verdict| verdict.batch.metadata.life)
    }

    #[test]
    fn a_birth_is_never_adopted_from_one_server_among_blank_ones() {
        assert_eq!([3, 4, 5].map(life_after_a_lone_birth), [None, Some(Life::Gone), Some(Life::Gone)]);
    }

    #[test]
    fn a_bulk_entry_on_three_of_four_servers_is_kept_if_the_fourth_has_it_buffered() {
        let (inode, boot, version) = (InodeId(1), BootId(1), Version { seq: 1, ..Version::ZERO });
        let batch = Batch { runs: [(0, vec![7; STRIPE].into())].into_iter().collect(), ..Batch::default() };
        let members = std::array::from_fn(|slot| (slot > 0).then_some(GrantId { boot, serial: 0 }));
        let mut promises: Promises = std::array::from_fn(|slot| {
            let change = batch.with_runs(code::encode(&batch.runs, inode.fragment_index(slot)));
            let share = vec![Arc::new(LogEntry {
                version,
                prev: Version::ZERO,
                members,
                change,
                redundancy: Redundancy::None,
            })];
            let (prepared, buffered) =
                if members[slot].is_some() { (share, vec![]) } else { (vec![], share) };
            let promise = Promise {
                boot,
                has_had_loss: false,
                committed: Version::ZERO,
                metadata: Metadata::default(),
                prepared,
                buffered,
            };
            (slot < READ_QUORUM).then_some(promise)
        });
        assert_eq!(decide(inode, &promises).map(|verdict| verdict.batch), Some(batch));

        promises.iter_mut().flatten().for_each(|promise| promise.buffered.clear());
        assert_eq!(decide(inode, &promises), None);
    }

    /// Server 0 had missed the entry, servers 1 and 2 have new disks, and server 5 is the third that has the entry.
    #[test]
    fn an_entry_that_two_stores_may_have_lost_is_not_dropped_while_a_third_holder_is_silent() {
        let members =
            std::array::from_fn(|slot| (slot > 0).then_some(GrantId { boot: BootId(1), serial: 0 }));
        let (version, prev) = (Version { seq: 2, ..Version::ZERO }, Version { seq: 1, ..Version::ZERO });
        let entry = Arc::new(LogEntry {
            version,
            prev,
            members,
            change: Default::default(),
            redundancy: Redundancy::None,
        });
        let verdict = |has_had_loss: bool| {
            let promise = |slot| Promise {
                boot: BootId(2),
                has_had_loss: has_had_loss && [1, 2].contains(&slot),
                committed: prev,
                metadata: Metadata { life: sixfold_protocol::metadata::Life::Alive, ..Metadata::default() },
                prepared: Vec::from_iter((slot > 2).then(|| entry.clone())),
                buffered: Vec::new(),
            };
            decide(InodeId(1), &std::array::from_fn(|slot| (slot < 5).then(|| promise(slot))))
        };
        assert_eq!(verdict(true), None);
        assert!(verdict(false).is_some_and(|verdict| verdict.drops));
    }
}
