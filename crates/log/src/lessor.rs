//! A home's record of the read leases that it has given, and their recall.
//!
//! The guarantee is that a client stops trusting a part of an inode before any log entry changes that part. The other
//! five servers know nothing of read leases, so the home alone keeps them within the life of its own lock. The rules have
//! the numbers that they have in `docs/design/read-leases.md`, which gives the race that each prevents.
//!
//! All of one client's leases share a deadline, which a **renewal** sets. Leases, recalls and renewals leave through one
//! outbox and on one connection, so a renewal cannot overtake a recall (rule 3).

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::RangeInclusive;
use std::time::Duration;

use sixfold_protocol::machine::LinkId;
use sixfold_protocol::message::{InodeReply, InodeRequest, Lease, Reply};
use sixfold_protocol::read_lease::Part;
use sixfold_protocol::timing::{LEASE_MAX, surely_within};
use sixfold_protocol::{InodeId, Instant, is_planted, unless_planted};

use crate::Stats;
use crate::session::Sessions;

/// Roughly the memory of one [`Record`] without its key, and of an inode's first.
const RECORD_BYTES: usize = 200;
const INODE_BYTES: usize = 800;

#[derive(Default)]
pub(crate) struct Lessor {
    lessees: BTreeMap<LinkId, Lessee>,
    inodes: BTreeMap<InodeId, Records>,
    /// The inodes whose lock terms have ended, but whose grants are kept until their recalls are over.
    releasing: BTreeMap<InodeId, Releasing>,
    /// The same inodes, by when their last recall runs out.
    release_times: BTreeSet<(Instant, InodeId)>,
    /// Roughly the memory of the records in `inodes`.
    record_bytes: usize,
    serial: u64,
}

/// One session of a client that has been given a lease or a renewal.
#[derive(Default)]
struct Lessee {
    /// By then every renewal that the client has been sent has run out.
    trusts_until: Instant,
    /// The serial of each recall that the client has not answered, and when that recall runs out.
    unanswered: VecDeque<(u64, Instant)>,
}

type Records = BTreeMap<(Part, LinkId), Record>;

/// A lease that its client may still trust.
struct Record {
    serial: u64,
    /// If the lease has been recalled, when the recall runs out.
    recalled_until: Option<Instant>,
    /// Its client's own writes do not recall it (rule 12).
    is_spared: bool,
}

/// The recalls that a release waits for.
#[derive(Default)]
struct Releasing {
    /// When each unanswered recall runs out, by its client and serial. One answer does not stand for another, because a
    /// client may [delay](crate::references) that for the whole inode and give that for the stable part at once.
    awaited: BTreeMap<(LinkId, u64), Instant>,
    /// Those times, with their serials. A lost client is waited for only until its own recalls run out, and not until those
    /// do that others have answered.
    ends: BTreeSet<(Instant, u64)>,
}

impl Releasing {
    fn expect(&mut self, link: LinkId, serial: u64, until: Instant) {
        self.awaited.insert((link, serial), until);
        self.ends.insert((until, serial));
    }

    fn note_answer(&mut self, link: LinkId, serial: u64) {
        if let Some(until) = self.awaited.remove(&(link, serial)) {
            self.ends.remove(&(until, serial));
        }
    }

    /// When the last of the unanswered recalls runs out.
    fn end(&self) -> Option<Instant> {
        self.ends.last().map(|(until, _)| *until)
    }
}

/// A client's request for a lease or a renewal.
#[derive(Clone, Copy)]
pub(crate) struct Asked {
    pub(crate) link: LinkId,
    /// When the client sent the request, by its own clock.
    pub(crate) from: Instant,
    /// When the request arrived, by the home's clock. That was no earlier.
    pub(crate) arrived_at: Instant,
}

/// What the lessor needs from the rest of the engine.
pub(crate) struct Outlet<'a> {
    pub(crate) sessions: &'a mut Sessions,
    pub(crate) stats: &'a mut Stats,
    pub(crate) now: Instant,
}

fn of(part: &Part) -> RangeInclusive<(Part, LinkId)> {
    (part.clone(), LinkId(0))..=(part.clone(), LinkId(u64::MAX))
}

fn bytes_of(part: &Part) -> usize {
    RECORD_BYTES + if let Part::Item(key) = part { key.0.len() } else { 0 }
}

fn bytes_of_all(records: impl IntoIterator<Item = ((Part, LinkId), Record)>) -> usize {
    records.into_iter().map(|((part, _), _)| bytes_of(&part)).sum()
}

impl Lessor {
    /// A new deadline for a client's leases. It passes no later than the home's own (rule 1). Nor does it outlast a recall
    /// that the client has not answered, or a client that can ask but not hear would hold up the next write too (rule 6).
    /// It runs from the request, not from the answer, since a client whose call has waited long may have died meanwhile.
    pub(crate) fn renew(&mut self, out: &mut Outlet, asked: Asked) -> Lease {
        let lessee = self.lessees.entry(asked.link).or_default();
        let earned = lessee.trusts_until.max(asked.arrived_at + out.sessions.renewal_max());
        let longest = unless_planted!(
            out.sessions.own_leases_end(),
            "lease-01-renew-for-a-fixed-time",
            out.now + Duration::from_millis(600)
        )
        .min(earned);
        let owed_by = lessee.unanswered.front().map(|(_, until)| *until);
        let until = unless_planted!(
            owed_by.into_iter().fold(longest, Instant::min),
            "lease-06-renew-for-a-client-that-ignores-recalls",
            longest
        );
        lessee.trusts_until = lessee.trusts_until.max(until);
        Lease {
            from: asked.from,
            lasts: unless_planted!(
                surely_within(until - asked.arrived_at),
                "lease-01-allow-for-no-drift",
                until - asked.arrived_at
            )
            .min(LEASE_MAX),
        }
    }

    /// Whether a client may be given a lease. It may not while it owes the answer to a recall of that lease, or to any
    /// recall that has run out (rule 6).
    pub(crate) fn may_give(&self, inode: InodeId, part: &Part, link: LinkId, now: Instant) -> bool {
        self.record(inode, part, link).is_none_or(|record| record.recalled_until.is_none())
            && self.lessees.get(&link).is_none_or(|lessee| !lessee.is_in_arrears(now))
    }

    /// Records leases that the caller is about to send, and returns their serial and the renewal that must go with
    /// them (rule 2).
    pub(crate) fn give(
        &mut self,
        out: &mut Outlet,
        inode: InodeId,
        parts: impl IntoIterator<Item = Part>,
        asked: Asked,
    ) -> (u64, Lease) {
        assert!(!self.releasing.contains_key(&inode), "a lease is given only in a lock term");
        self.serial += 1;
        out.stats.leases_given += 1;
        let records = self.inodes.entry(inode).or_default();
        for part in parts {
            let (record, bytes) =
                (Record { serial: self.serial, recalled_until: None, is_spared: false }, bytes_of(&part));
            self.record_bytes += records.insert((part, asked.link), record).map_or(bytes, |_| 0);
        }
        if is_planted!("lease-02-forget-the-renewal-that-goes-with-a-lease") {
            let before = self.lessees.get(&asked.link).map_or(Instant(0), |it| it.trusts_until);
            let renewal = self.renew(out, asked);
            self.lessees.entry(asked.link).or_default().trusts_until = before;
            return (self.serial, renewal);
        }
        (self.serial, self.renew(out, asked))
    }

    /// Recalls the leases on a part, unless that has been done. Returns whether all those recalls are over, so that a
    /// log entry may change the part (rule 7).
    pub(crate) fn recall(&mut self, out: &mut Outlet, inode: InodeId, part: &Part) -> bool {
        self.recall_but(out, inode, part, None)
    }

    /// The same, but for the lease of the client on one link.
    pub(crate) fn recall_but(
        &mut self,
        out: &mut Outlet,
        inode: InodeId,
        part: &Part,
        spared: Option<LinkId>,
    ) -> bool {
        let Self { inodes, lessees, serial, .. } = self;
        let Some(records) = inodes.get_mut(&inode) else { return true };
        let over = records.extract_if(of(part), |(_, link), record| {
            if Some(*link) == spared {
                return false;
            }
            let was_awaited = record.recalled_until.is_some();
            let until = *record.recalled_until.get_or_insert_with(|| {
                *serial += 1;
                let lessee = lessees.get_mut(link);
                lessee.map_or(out.now, |lessee| lessee.recall(out, *link, inode, part.clone(), *serial))
            });
            out.stats.recalls_run_out += u64::from(was_awaited && out.now >= until);
            unless_planted!(out.now >= until, "lease-06-end-a-recall-when-it-is-sent", true)
        });
        let over = bytes_of_all(over);
        let is_clear = records.range(of(part)).all(|((_, link), _)| Some(*link) == spared);
        self.record_bytes -= over;
        self.tidy(inode);
        is_clear
    }

    /// Recalls every lease on an inode, and gives up the home's grants once those recalls are over (rules 5 and 7).
    pub(crate) fn release(&mut self, out: &mut Outlet, inode: InodeId, confirm: bool) {
        let mut releasing = Releasing::default();
        let records = self.inodes.remove(&inode).unwrap_or_default();
        self.record_bytes -= records.keys().map(|(part, _)| bytes_of(part)).sum::<usize>();
        // A lease on an item ends with the lease on the stable part, and needs no recall of its own.
        for (part, link) in records.into_keys().take_while(|(part, _)| {
            unless_planted!(
                *part <= Part::Stable,
                "lease-05-recall-no-stable-part-when-the-term-ends",
                *part < Part::Stable
            )
        }) {
            let Some(lessee) = self.lessees.get_mut(&link) else { continue };
            self.serial += 1;
            let until = lessee.recall(out, link, inode, part, self.serial);
            if unless_planted!(out.now < until, "lease-07-release-before-the-recalls-are-over", false) {
                releasing.expect(link, self.serial, until);
            }
        }
        self.release_after(out.sessions, inode, releasing, confirm);
    }

    fn release_after(
        &mut self,
        sessions: &mut Sessions,
        inode: InodeId,
        releasing: Releasing,
        confirm: bool,
    ) {
        let Some(end) = releasing.end() else {
            return sessions.send_to_all(inode, InodeRequest::Release { confirm });
        };
        self.release_times.insert((end, inode));
        self.releasing.insert(inode, releasing);
    }

    /// Ends a lease that its client has given back, unless the home has given it again meanwhile (rule 6).
    pub(crate) fn handle_return(
        &mut self,
        sessions: &mut Sessions,
        link: LinkId,
        inode: InodeId,
        (part, serial): (Part, u64),
    ) {
        // A client may answer one recall after later ones.
        if let Some(lessee) = self.lessees.get_mut(&link)
            && let Ok(place) = lessee.unanswered.binary_search_by_key(&serial, |(recall, _)| *recall)
        {
            lessee.unanswered.remove(place);
        }
        if self.record(inode, &part, link).is_some_and(|record| {
            unless_planted!(record.serial <= serial, "lease-06-let-a-late-answer-end-a-newer-lease", true)
        }) {
            self.record_bytes -= bytes_of(&part);
            self.inodes.entry(inode).or_default().remove(&(part, link));
            self.tidy(inode);
        }
        if let Some(mut releasing) = self.take_releasing(inode) {
            releasing.note_answer(link, serial);
            self.release_after(sessions, inode, releasing, false);
        }
    }

    /// A later lease than the one with this `serial` has a copy that the client does not know of yet.
    pub(crate) fn spare(&mut self, link: LinkId, inode: InodeId, serial: u64) {
        if let Some(record) = self.inodes.get_mut(&inode).and_then(|it| it.get_mut(&(Part::Whole, link))) {
            record.is_spared |= record.serial <= serial;
        }
    }

    pub(crate) fn is_spared(&self, inode: InodeId, link: LinkId) -> bool {
        self.record(inode, &Part::Whole, link).is_some_and(|record| record.is_spared)
    }

    /// Gives up the grants of an inode whose last recall has run out, and returns that inode.
    pub(crate) fn poll_released(&mut self, out: &mut Outlet) -> Option<InodeId> {
        let &(_, inode) = self.release_times.first().filter(|(at, _)| out.now >= *at)?;
        out.stats.recalls_run_out += self.take_releasing(inode)?.awaited.len() as u64;
        out.sessions.send_to_all(inode, InodeRequest::Release { confirm: false });
        Some(inode)
    }

    fn take_releasing(&mut self, inode: InodeId) -> Option<Releasing> {
        let releasing = self.releasing.remove(&inode)?;
        self.release_times.remove(&(releasing.end()?, inode));
        Some(releasing)
    }

    /// Keeps every lease as long as it had left before the home's clock was put forward by `time`.
    pub(crate) fn postpone(&mut self, time: Duration) {
        let of_lessees = self.lessees.values_mut().flat_map(|Lessee { trusts_until, unanswered }| {
            unanswered.iter_mut().map(|(_, until)| until).chain([trusts_until])
        });
        let records = self.inodes.values_mut().flat_map(Records::values_mut);
        for until in of_lessees.chain(records.filter_map(|record| record.recalled_until.as_mut())) {
            *until = *until + time;
        }
        for releasing in self.releasing.values_mut() {
            for ((link, serial), until) in std::mem::take(releasing).awaited {
                releasing.expect(link, serial, until + time);
            }
        }
        self.release_times = self.release_times.iter().map(|&(at, inode)| (at + time, inode)).collect();
    }

    /// Drops the records of leases on items once no lease on the stable part is left for them to rest on.
    fn tidy(&mut self, inode: InodeId) {
        let Some(records) = self.inodes.get_mut(&inode) else { return };
        if records.range(of(&Part::Stable)).next().is_none() {
            self.record_bytes -= bytes_of_all(records.extract_if((Part::Stable, LinkId(0)).., |_, _| true));
        }
        if records.is_empty() {
            self.inodes.remove(&inode);
        }
    }

    /// Forgets the clients whose sessions have ended, once their renewals have run out. A closed connection alone ends
    /// nothing, because the client may not know of it (rule 6). Their records go when they are next recalled, or
    /// with [`drop_records_of_forgotten`](Self::drop_records_of_forgotten).
    pub(crate) fn forget_lessees(&mut self, now: Instant, is_open: impl Fn(LinkId) -> bool) {
        self.lessees.retain(|link, lessee| {
            unless_planted!(now < lessee.trusts_until, "lease-06-end-leases-with-their-connection", false)
                || is_open(*link)
        });
    }

    /// Drops an inode's leases to forgotten clients, which would otherwise keep an inode that never changes locked for ever.
    pub(crate) fn drop_records_of_forgotten(&mut self, inode: InodeId) {
        let Some(records) = self.inodes.get_mut(&inode) else { return };
        self.record_bytes -=
            bytes_of_all(records.extract_if(.., |(_, link), _| !self.lessees.contains_key(link)));
        self.tidy(inode);
    }

    /// Whether the home may still hold grants from a lock term that has ended. A new request would replace those grants.
    pub(crate) fn is_releasing(&self, inode: InodeId) -> bool {
        self.releasing.contains_key(&inode)
    }

    pub(crate) fn is_releasing_any(&self) -> bool {
        !self.releasing.is_empty()
    }

    pub(crate) fn has_leased(&self, inode: InodeId) -> bool {
        self.inodes.contains_key(&inode)
    }

    pub(crate) fn has_given(&self, inode: InodeId, part: &Part, link: LinkId) -> bool {
        self.record(inode, part, link).is_some()
    }

    /// Whether a client other than the one on `link` is using a lease on an inode's stable part.
    pub(crate) fn has_other_lessee(&self, inode: InodeId, link: LinkId, now: Instant) -> bool {
        let is_active = |link| self.lessees.get(link).is_some_and(|lessee| now < lessee.trusts_until);
        let mut records = self.inodes.get(&inode).into_iter().flat_map(|all| all.range(of(&Part::Stable)));
        records.any(|((_, other), _)| *other != link && is_active(other))
    }

    fn record(&self, inode: InodeId, part: &Part, link: LinkId) -> Option<&Record> {
        self.inodes.get(&inode)?.get(&(part.clone(), link))
    }

    pub(crate) fn count_leased_inodes(&self) -> usize {
        self.inodes.len()
    }

    pub(crate) fn leased_inodes(&self) -> Vec<InodeId> {
        self.inodes.keys().copied().collect()
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.inodes.is_empty()
    }

    /// Roughly the memory that the leases take.
    pub(crate) fn bytes(&self) -> usize {
        self.inodes.len() * INODE_BYTES + self.record_bytes
    }

    /// When [`poll_released`](Self::poll_released) is next due.
    pub(crate) fn wake_at(&self) -> Option<Instant> {
        self.release_times.first().map(|(at, _)| *at)
    }
}

impl Lessee {
    /// Sends a recall, and returns when it runs out: when every renewal that was sent before it has (rule 6).
    fn recall(&mut self, out: &mut Outlet, link: LinkId, inode: InodeId, part: Part, serial: u64) -> Instant {
        out.stats.leases_recalled += 1;
        out.sessions.reply(link, Reply::Inode(inode, InodeReply::RecallLease(part, serial)));
        self.unanswered.push_back((serial, self.trusts_until));
        self.trusts_until
    }

    /// Whether the client has let a recall run out, and has still not answered it.
    fn is_in_arrears(&self, now: Instant) -> bool {
        self.unanswered.front().is_some_and(|(_, until)| {
            unless_planted!(now >= *until, "lease-06-renew-for-a-client-that-ignores-recalls", false)
        })
    }
}
