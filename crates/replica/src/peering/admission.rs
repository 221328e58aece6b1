//! Deciding whether this server's set has gone back in time, while the other sets have not.
//!
//! Each server compares its own store with the marks that other sets show it, and greets its peers with its
//! [`Standing`]. Two stores that fall short begin a new timeline, and three that are clear admit the set.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use sixfold_protocol::admission::{Admission, Leftover, Marks, Standing, Testimony, Timelines, Word};
use sixfold_protocol::audit::Accounts;
use sixfold_protocol::generation::{Generation, Greeting, Synced};
use sixfold_protocol::timing::{FAR_VOTES_TRUSTED_FOR, LEASE_MAX, outlasting};
use sixfold_protocol::{FORGETFUL_MAX, Instant, SET_SIZE, ServerId, SetId, WRITE_QUORUM, is_planted};
use sixfold_store::Store;

use super::{Peering, WITNESSES_MIN, believable};
use crate::Result;

/// Every acknowledged write is on one of this many servers that have kept running.
const ADMITTED_PEERS_MIN: usize = SET_SIZE - WRITE_QUORUM + 1;

/// A backup's description of the volume may lack the newest sets. Their servers call within this time, and
/// bring a new one. Mounts are let in only later, so nobody waits for this.
const SETS_KNOWN_AFTER: Duration = Duration::from_secs(1);
const _: () = assert!(SETS_KNOWN_AFTER.as_millis() < LEASE_MAX.as_millis());

/// What the other sets have shown this run of the server.
#[derive(Default)]
pub(super) struct Inquiry {
    is_admitted: bool,
    /// An operator lets mounts make changes meanwhile.
    is_waived: bool,
    /// An audit has found a loss that keeps mounts out until it is mended.
    is_in_arrears: bool,
    /// When mounts first could.
    writable_since: Option<Instant>,
    is_mending_here: bool,
    /// What the peers are told.
    standing: Standing,
    started_at: Option<Instant>,
    sets: usize,
    /// Sets that the server has learnt of since it started, and that have yet to clear it. Its peers' admission may not cover them.
    unheard: BTreeSet<SetId>,
    findings: BTreeMap<ServerId, Finding>,
    predates_marks: bool,
    is_backup: bool,
    /// A generation of an earlier run, from outside the data folder.
    earlier: Option<Generation>,
}

/// What one server's last testimony says of this store.
struct Finding {
    /// The timeline, and this store's rebuilds, for which it was worked out.
    occasion: (u64, u64),
    marks: Marks,
    /// The timeline of the witness's own set.
    own_timeline: u64,
    is_intact: bool,
    /// No vote that rests on this set's last run can still leave a mark there.
    is_final: bool,
    is_decided: bool,
    is_mending: bool,
    lacks_word: bool,
    lacks_hearsay: bool,
}

impl Peering {
    pub(crate) fn predating_marks(mut self, predates_marks: bool) -> Self {
        self.inquiry.predates_marks = predates_marks;
        self
    }

    pub(crate) fn of_backup(mut self, is_backup: bool) -> Self {
        self.inquiry.is_backup = is_backup;
        self
    }

    pub(super) fn is_backup(&self) -> bool {
        self.inquiry.is_backup
    }

    pub(crate) fn admission(&self) -> Admission {
        match self.inquiry.standing {
            _ if self.inquiry.is_backup => Admission::Admitted,
            _ if self.dispute().is_some() => Admission::Disputed,
            _ if self.timelines().is_mend_due() => Admission::Mending,
            _ if self.is_admitted() => Admission::Admitted,
            Standing::Short(_) => Admission::Suspect,
            _ if self.is_restored() => Admission::Suspect,
            _ => Admission::Unsure,
        }
    }

    /// A set that an operator has admitted goes on asking, and deletes no inode, so a mend can still put most things right.
    pub(crate) fn admission_for_mounts(&self) -> Admission {
        match self.admission() {
            admission if admission.serves_mounts() && self.inquiry.is_in_arrears => Admission::Mending,
            Admission::Unsure if self.inquiry.is_waived => Admission::Admitted,
            admission => admission,
        }
    }

    pub(crate) fn note_arrears(&mut self, is_in_arrears: bool) {
        self.inquiry.is_in_arrears = is_in_arrears;
    }

    /// Takes an operator's word that the set has not gone back, unless the server knows better. Returns whether it has.
    pub(crate) fn waive_inquiry(&mut self) -> bool {
        self.inquiry.is_waived = self.admission() == Admission::Unsure;
        self.admission_for_mounts() == Admission::Admitted
    }

    pub(crate) fn admitted_generation(&self) -> Option<Generation> {
        self.synced
            .latest()
            .filter(|_| self.admission_for_mounts() == Admission::Admitted && self.loss().is_none())
    }

    pub(crate) fn compare_with(&mut self, earlier: Generation) {
        self.inquiry.earlier = Some(earlier);
    }

    /// A store whose peers know of its loss has gone back without them, which repair sees to.
    fn is_restored(&self) -> bool {
        self.loss().is_none() && self.inquiry.earlier.is_some_and(|earlier| !self.synced.includes(earlier))
    }

    fn is_admitted(&self) -> bool {
        self.inquiry.is_admitted && self.inquiry.unheard.is_empty()
    }

    pub(crate) fn timelines(&self) -> Timelines {
        self.superblock.timelines
    }

    pub(super) fn standing(&self) -> Standing {
        self.inquiry.standing
    }

    /// Notes how many sets the volume has. Returns the other sets that are news.
    pub(crate) fn note_sets(&mut self, sets: usize) -> Vec<SetId> {
        let known = self.inquiry.sets;
        self.inquiry.sets = known.max(sets);
        let news = Vec::from_iter(self.other_sets().filter(|set| usize::from(set.0) >= known));
        if known > 0 {
            self.inquiry.unheard.extend(&news);
        }
        news
    }

    fn other_sets(&self) -> impl Iterator<Item = SetId> {
        (0..self.inquiry.sets as u16).map(SetId).filter(|set| *set != self.id.set())
    }

    fn occasion(&self) -> (u64, u64) {
        (self.timelines().begun, self.synced.rebuilds())
    }

    fn findings_of(&self, set: SetId) -> impl Iterator<Item = &Finding> {
        let findings = set.servers().filter_map(|server| self.inquiry.findings.get(&server));
        findings.filter(|finding| finding.occasion == self.occasion())
    }

    /// A set that must answer before this one can be admitted, or before its mend can begin.
    pub(crate) fn awaited_set(&self) -> Option<SetId> {
        let is_awaited = |set: &SetId| match self.admission() {
            Admission::Admitted => false,
            // Otherwise the folders from before the restore would pass if they came back after the mend. And
            // a store that missed the timeline files new hearsay under the old one, so only one may miss it.
            Admission::Mending => {
                let knows = |finding: &&Finding| {
                    finding.is_final && finding.is_decided && finding.marks.timeline == self.timelines().begun
                };
                self.findings_of(*set).filter(knows).count() < WRITE_QUORUM
            }
            Admission::Disputed if self.is_admitted() => false,
            Admission::Unsure | Admission::Suspect | Admission::Disputed => !self.is_cleared_by(*set),
        };
        self.other_sets().find(is_awaited)
    }

    fn is_cleared_by(&self, set: SetId) -> bool {
        self.findings_of(set).filter(|it| it.is_intact && it.is_final && !self.accuses(it)).count()
            >= WITNESSES_MIN
    }

    pub(crate) fn is_own_store_intact(&self) -> bool {
        self.is_vouched_for && self.loss().is_none()
    }

    pub(crate) fn is_mending_here(&self) -> bool {
        self.inquiry.is_mending_here
    }

    /// What a server of another set is told.
    pub(crate) fn testify(&self, asker: SetId, store: &Store, accounts: Accounts, now: Instant) -> Testimony {
        let synced = Synced { boot: self.boot, batches: store.synced_batches() };
        Testimony {
            marks: store.ledger().marks(asker),
            is_intact: self.is_own_store_intact(),
            timeline: store.superblock().timelines.begun,
            admission: self.admission(),
            writable_for: now - self.inquiry.writable_since.unwrap_or(now),
            word: Word { rebuilds: self.synced.rebuilds(), synced },
            accounts,
        }
    }

    pub(crate) fn handle_testimony(
        &mut self,
        from: ServerId,
        said: &Testimony,
        asked_at: Instant,
        store: &Store,
    ) -> Result<()> {
        let (lacks_word, lacks_hearsay) = self.compare_with_marks(&said.marks, store)?;
        // A witness that was refusing changes for as long as such a vote could be sent has turned it down. So sets that
        // start together do not wait for each other.
        let age = asked_at - self.inquiry.started_at.unwrap_or(asked_at);
        let is_final =
            age >= outlasting(FAR_VOTES_TRUSTED_FOR) || age.saturating_sub(said.writable_for) >= LEASE_MAX;
        let is_final = is_final || is_planted!("admit-before-far-votes-have-ended");
        let finding = Finding {
            occasion: self.occasion(),
            marks: said.marks,
            own_timeline: said.timeline,
            is_intact: said.is_intact,
            is_final,
            is_decided: said.admission.is_decided(),
            is_mending: said.admission == Admission::Mending,
            lacks_word,
            lacks_hearsay,
        };
        self.inquiry.findings.insert(from, finding);
        Ok(())
    }

    /// A store may make a loss good after its accusers have fallen silent.
    pub(crate) fn review_accusations(&mut self, store: &Store) {
        let mut findings = std::mem::take(&mut self.inquiry.findings);
        for Finding { marks, lacks_word, lacks_hearsay, .. } in findings.values_mut() {
            for (lacks, mark) in [lacks_word, lacks_hearsay].into_iter().zip(marks.of(self.id.slot())) {
                if let Some(mark) = mark.filter(|_| *lacks && marks.timeline == self.timelines().begun) {
                    *lacks = !self.has_made_good(mark, marks, store);
                }
            }
        }
        self.inquiry.findings = findings;
    }

    /// Whether the store falls short of the word, and of the hearsay.
    fn compare_with_marks(&self, marks: &Marks, store: &Store) -> Result<(bool, bool)> {
        let (slot, timeline) = (self.id.slot(), self.timelines().begun);
        let lacks = |mark: Option<Synced>| -> Result<bool> {
            let Some(mark) = mark.filter(|_| marks.timeline == timeline) else { return Ok(false) };
            let reached = match mark.boot == self.boot {
                true => Some(store.synced_batches()),
                false => store.end_of_run(mark.boot)?.map(|end| end.batches),
            };
            Ok(reached < Some(mark.batches) && !self.has_made_good(mark, marks, store))
        };
        let [word, hearsay] = marks.of(slot);
        Ok((
            marks.timeline > timeline || lacks(word)?,
            lacks(hearsay)? && !is_planted!("starting-set-ignores-hearsay"),
        ))
    }

    /// Follows two peers into a new timeline, since one may lie. Follows any out of a mend.
    pub(super) fn follow_timelines(&mut self, peer: ServerId, greeting: &Greeting) {
        let (ours, theirs) = (self.timelines(), greeting.superblock.timelines);
        let others = self.peers.iter().enumerate().filter(|(slot, _)| *slot != peer.slot());
        let begun = others.filter_map(|(_, it)| Some(it.greeting.as_ref()?.superblock.timelines.begun));
        self.begin_timeline(theirs.begun.min(begun.max().unwrap_or(0)));
        let (told, known) = (greeting.superblock.leftover, self.leftover());
        // One peer may lie, so another must show that a whole mend has been due.
        let others =
            self.peers.iter().enumerate().filter(|(slot, it)| *slot != peer.slot() && it.is_reachable);
        let mut shown = others.filter_map(|(_, it)| Some(&it.greeting.as_ref()?.superblock));
        let is_whole = told.is_whole
            && (known.awaits_whole_mend()
                || shown.any(|it| it.timelines.is_mend_due() || it.leftover.awaits_whole_mend()));
        self.superblock.leftover =
            known.max(Leftover { serial: believable(told.serial, known.serial), is_whole, ..told });
        let mended = theirs.mended.min(self.timelines().begun);
        if mended > ours.mended {
            (self.superblock.timelines.mended, self.written_at) = (mended, Instant(0));
            // A peer that has only read of the mend on its disk may have gone back since.
            self.inquiry.is_admitted = ours.is_mend_due() && greeting.standing == Standing::Admitted;
        }
    }

    pub(super) fn begin_timeline(&mut self, timeline: u64) {
        if timeline > self.timelines().begun {
            self.superblock.timelines.begun = believable(timeline, self.timelines().begun);
            (self.inquiry.is_admitted, self.written_at) = (false, Instant(0));
            self.greet_all();
        }
    }

    /// Decides anew what this store's standing is, and what the standings of all add up to.
    pub(crate) fn review_admission(&mut self, now: Instant) {
        if self.was_left_behind() {
            return;
        }
        self.inquiry.unheard =
            self.inquiry.unheard.iter().copied().filter(|set| !self.is_cleared_by(*set)).collect();
        let knows_sets = now - *self.inquiry.started_at.get_or_insert(now) >= SETS_KNOWN_AFTER;
        let Inquiry { predates_marks, is_admitted, sets, .. } = self.inquiry;
        if predates_marks && !is_admitted && knows_sets && sets > 1 && self.timelines().begun == 0 {
            tracing::warn!(
                "sets from before disk format 10 may be from different times, so they are mended once"
            );
            self.begin_timeline(1);
        }
        let peers = self.peers.iter().filter(|peer| peer.is_reachable && peer.is_intact());
        let (ours, greetings) = (self.timelines(), peers.filter_map(|peer| peer.greeting.as_ref()));
        let said = Vec::from_iter(greetings.map(|it| (it.superblock.timelines, it.standing)));
        // A server that no peer has followed would otherwise wait for its mend for ever.
        let is_behind = |(theirs, standing): &(Timelines, Standing)| {
            theirs.begun < ours.begun && *standing == Standing::Admitted
        };
        if said.len() == SET_SIZE - 1 && said.iter().all(is_behind) && self.salvage().is_none() {
            self.superblock.timelines = said[0].0;
        }
        let weigh = |&(theirs, standing): &(Timelines, Standing)| match theirs.begun > ours.begun {
            true => Some(Standing::Short(ours.begun)),
            false => Some(standing).filter(|_| theirs == ours),
        };
        let all = Vec::from_iter(said.iter().filter_map(weigh).chain([self.find_standing(knows_sets)]));
        let count = |standing| all.iter().filter(|it| **it == standing).count();
        let short = all
            .iter()
            .filter_map(|it| if let Standing::Short(timeline) = it { Some(*timeline) } else { None });
        if short.clone().count() > FORGETFUL_MAX {
            tracing::error!("this set has gone back in time and others have not, so it must be mended");
            self.begin_timeline(short.fold(self.timelines().begun, u64::max).saturating_add(1));
        } else if !self.timelines().is_mend_due() {
            self.inquiry.is_admitted |= count(Standing::Admitted) >= ADMITTED_PEERS_MIN
                || count(Standing::Admitted) + count(Standing::Clear) >= WITNESSES_MIN
                || knows_sets && self.inquiry.sets == 1;
        }
        self.inquiry.is_waived = self.admission() == Admission::Unsure
            && (self.inquiry.is_waived || count(Standing::Waived) >= ADMITTED_PEERS_MIN);
        if self.admission_for_mounts() == Admission::Admitted {
            self.inquiry.writable_since.get_or_insert(now);
        }
        let standing = self.find_standing(knows_sets);
        if standing != std::mem::replace(&mut self.inquiry.standing, standing) {
            self.greet_all();
        }
    }

    pub(crate) fn is_accused_by(&self, witness: ServerId) -> bool {
        self.inquiry.findings.get(&witness).is_some_and(|it| it.occasion == self.occasion() && it.lacks_word)
    }

    /// A writer can make hearsay up, and must not be able to stop a running set, or to prolong a mend.
    fn accuses(&self, finding: &Finding) -> bool {
        let heeds_hearsay = !self.is_admitted() && !self.timelines().is_mend_due();
        finding.lacks_word || finding.lacks_hearsay && heeds_hearsay
    }

    /// The latest timeline that two servers of another set say that it has begun.
    pub(crate) fn timeline_of(&self, set: SetId) -> u64 {
        let findings = set.servers().filter_map(|server| self.inquiry.findings.get(&server));
        second_highest(findings.map(|finding| finding.own_timeline)).unwrap_or(0)
    }

    fn find_standing(&self, knows_sets: bool) -> Standing {
        // One witness may lie.
        let second_accuser = |set| {
            let accusers = self.findings_of(set).filter(|finding| self.accuses(finding));
            second_highest(accusers.map(|finding| finding.marks.timeline))
        };
        // A store that has never run has no name to remove, and a new volume's sets may start one by one.
        match self.other_sets().filter_map(second_accuser).max() {
            // Until its peers have vouched for it, the store may be old on its own, which repair sees to.
            Some(timeline) if self.is_own_store_intact() => Standing::Short(timeline),
            _ if self.timelines().is_mend_due() && self.inquiry.is_mending_here => Standing::Mends,
            _ if self.timelines().is_mend_due() => Standing::Unchecked,
            _ if self.is_admitted() => Standing::Admitted,
            None if knows_sets
                && self.loss().is_none()
                && (self.has_never_run() || self.awaited_set().is_none()) =>
            {
                Standing::Clear
            }
            _ if self.inquiry.is_waived => Standing::Waived,
            _ => Standing::Unchecked,
        }
    }

    pub(crate) fn has_never_run(&self) -> bool {
        self.stored_stint.is_none() && self.superblock.history.latest().is_none()
    }

    /// Whether the set is ready to be mended, and no peer is at it.
    pub(crate) fn may_mend(&self) -> bool {
        let greetings = self.peers.iter().filter(|it| it.is_reachable).filter_map(|it| it.greeting.as_ref());
        self.admission() == Admission::Mending
            && self.votes
            && !self.is_set_salvaging()
            && !self.is_salvage_due()
            && !greetings.into_iter().any(|it| it.standing == Standing::Mends)
            && self.awaited_set().is_none()
    }

    /// A set that has surely gone back is mended first. It makes its lost moves again, where this one would doubt them.
    pub(crate) fn may_mend_while_serving(&self) -> bool {
        let is_mending = |set| self.findings_of(set).filter(|it| it.is_mending).count() >= WITNESSES_MIN;
        self.admission() == Admission::Admitted && !self.other_sets().any(is_mending)
    }

    /// Notes that this server begins the mend. Returns all the sets that are known to have gone back.
    pub(crate) fn begin_mend(&mut self) -> Vec<SetId> {
        self.inquiry.is_mending_here = true;
        let others = self.other_sets().filter(|set| self.findings_of(*set).any(|it| it.is_mending));
        others.chain([self.id.set()]).collect()
    }

    pub(crate) fn leftover(&self) -> Leftover {
        self.superblock.leftover
    }

    pub(crate) fn note_leftover(&mut self, leftover: Leftover) {
        if leftover.full_set.or(self.leftover().full_set).is_some() {
            (self.superblock.leftover, self.written_at) = (leftover.max(self.leftover()), Instant(0));
            self.greet_all();
        }
    }

    /// Notes that this server's mend is over, and has made good the timeline `mended`, if any.
    pub(crate) fn end_mend(&mut self, mended: Option<u64>) {
        self.inquiry.is_mending_here = false;
        if mended == Some(self.timelines().begun) {
            self.superblock.timelines.mended = self.timelines().begun;
            (self.inquiry.is_admitted, self.written_at) = (true, Instant(0));
        }
    }
}

fn second_highest(numbers: impl Iterator<Item = u64>) -> Option<u64> {
    let mut numbers = Vec::from_iter(numbers);
    numbers.sort_unstable();
    numbers.into_iter().nth_back(1)
}

#[cfg(test)]
mod tests {
    use sixfold_protocol::BootId;
    use sixfold_protocol::generation::Superblock;
    use sixfold_protocol::salvage::{Plan, Role, Step};

    use super::*;

    #[test]
    fn a_server_that_follows_its_peers_into_the_timeline_of_a_salvage_mends_only_after_that() {
        let mut peering = Peering::new(ServerId(0), BootId(1), Superblock::default());
        let plan = Plan { roles: [Role::Complete; SET_SIZE], boots: [BootId(1); SET_SIZE], timeline: 1 };
        peering.votes = true;
        assert!(peering.agree_to(plan));
        peering.begin_timeline(plan.timeline);
        assert!(!peering.may_mend());
        peering.take_step(Step::Prepare, plan);
        assert!(!peering.may_mend());
        peering.take_step(Step::Done, plan);
        assert!(peering.may_mend());
    }

    #[test]
    fn one_peer_cannot_have_a_whole_mend_repeated() {
        let mended = Superblock { timelines: Timelines { begun: 1, mended: 1 }, ..Superblock::default() };
        let due = Superblock { timelines: Timelines { begun: 1, mended: 0 }, ..Superblock::default() };
        let leftover = Leftover { serial: 1, full_set: Some(SetId(0)), is_whole: true, was_alone: true };
        let unfinished = Superblock { leftover, ..mended.clone() };
        for (second_word, is_believed) in [(&mended, false), (&unfinished, true), (&due, true)] {
            let mut peering = Peering::new(ServerId(0), BootId(1), mended.clone());
            for (peer, said) in [(1, second_word), (2, &unfinished), (2, &unfinished)] {
                let greeting = Greeting {
                    boot: BootId(2),
                    votes: true,
                    batches: 0,
                    superblock: said.clone(),
                    standing: Standing::Admitted,
                    evicted: Vec::new(),
                };
                peering.handle_greeting(ServerId(peer), &greeting);
            }
            assert_eq!(peering.leftover().is_whole, is_believed);
        }
    }

    #[test]
    fn a_set_that_took_itself_for_the_only_one_is_unsure_once_it_learns_of_another() {
        let mut peering = Peering::new(ServerId(0), BootId(1), Superblock::default());
        let admissions = [1, 2].map(|sets| {
            peering.note_sets(sets);
            peering.review_admission(Instant(0));
            peering.review_admission(Instant(0) + SETS_KNOWN_AFTER);
            (peering.admission(), peering.awaited_set())
        });
        assert_eq!(admissions, [(Admission::Admitted, None), (Admission::Unsure, Some(SetId(1)))]);
    }

    #[test]
    fn a_set_that_serves_leaves_the_first_mend_to_one_that_has_gone_back() {
        let mut peering = Peering::new(ServerId(0), BootId(1), Superblock::default());
        peering.note_sets(2);
        peering.inquiry.is_admitted = true;
        for is_mending in [true, false] {
            let finding = || Finding {
                occasion: (0, 0),
                marks: Marks::default(),
                own_timeline: 1,
                is_intact: true,
                is_final: true,
                is_decided: true,
                is_mending,
                lacks_word: false,
                lacks_hearsay: false,
            };
            peering.inquiry.findings = SetId(1).servers().map(|server| (server, finding())).collect();
            assert_eq!(peering.may_mend_while_serving(), !is_mending);
        }
    }

    #[test]
    fn folders_that_predate_marks_are_mended_once_if_there_are_other_sets() {
        let admission = |predates_marks, sets, timeline| {
            let timelines = Timelines { begun: timeline, mended: timeline };
            let superblock = Superblock { timelines, ..Superblock::default() };
            let mut peering =
                Peering::new(ServerId(0), BootId(1), superblock).predating_marks(predates_marks);
            peering.note_sets(sets);
            peering.review_admission(Instant(0));
            peering.review_admission(Instant(0) + SETS_KNOWN_AFTER);
            peering.admission()
        };
        assert_eq!(admission(true, 2, 0), Admission::Mending);
        assert_eq!(admission(true, 2, 1), Admission::Unsure);
        assert_eq!(admission(false, 2, 0), Admission::Unsure);
        assert_eq!(admission(true, 1, 0), Admission::Admitted);
    }
}
