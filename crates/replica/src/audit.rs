//! How far this server's [audits](sixfold_protocol::audit) have come, and those of the other sets.
//!
//! No session outlasts a revert, so each mount's session waits for audits that began after its hello. A time here is on this
//! server's clock. It only orders steps, unless a hello waits: for silent witnesses, or for votes that a revert has overtaken.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use futures::channel::oneshot;
use sixfold_protocol::admission::Testimony;
use sixfold_protocol::audit::{Accounts, Bookmark};
use sixfold_protocol::timing::{FAR_VOTES_TRUSTED_FOR, WITNESS_PATIENCE, outlasting};
use sixfold_protocol::{Instant, OpId, READ_QUORUM, SET_SIZE, ServerId, SetId, is_planted};

/// A debt is on five stores, or on three if a recovery has committed its log entry.
const WITNESSES_MIN: usize = READ_QUORUM;

#[derive(Default)]
pub(crate) struct Audit {
    witnesses: BTreeMap<SetId, [Witness; SET_SIZE]>,
    /// The debts that this set has lost, until a mend has made them good.
    pub lost: BTreeSet<OpId>,
    /// Those of them that a revert may have cost it.
    grave: BTreeSet<OpId>,
    /// The last mount's hello.
    latest: Moment,
}

/// A mount's hello, or a question to a witness. One question serves all the hellos before it.
#[derive(Clone, Copy, Default)]
pub(crate) struct Moment {
    /// How many hellos had come.
    hellos: u64,
    pub at: Instant,
}

/// A server of another set.
#[derive(Default)]
struct Witness {
    is_being_audited: bool,
    /// The question of the last audit that has finished, and when it did so.
    checked: (Moment, Instant),
    /// The question of the last that has failed.
    failed: Moment,
    /// Its last answer, and when that was asked for.
    heard: Option<(Instant, Accounts)>,
    /// Until then it may yet take the deciding vote of a move whose other votes a revert has cost this set.
    late_votes_until: Instant,
    /// How long its quickest answer took.
    latency: Option<Duration>,
    /// Wakes the task that asks it.
    alarm: Option<oneshot::Sender<()>>,
    /// The witness's debts have been compared up to here.
    bookmark: Option<Bookmark>,
    /// The question of an audit, and what the set lacked after it.
    unpaid: Option<(Instant, BTreeSet<OpId>)>,
    /// This set has all the debts that the witness had at this time.
    paid_through: Instant,
    /// A question and its answer, until the witness has finished an audit that began after that.
    awaited: Option<(Instant, Accounts)>,
    /// The last question after which it has.
    sound_through: Instant,
}

impl Witness {
    fn has_checked(&self, hello: Moment) -> bool {
        self.checked.0.hellos >= hello.hellos && self.checked.0.at >= self.late_votes_until
    }

    fn is_awaited(&self, hello: Moment, now: Instant) -> bool {
        !self.has_checked(hello)
            && (self.is_being_audited && self.failed.hellos < hello.hellos
                || now < hello.at.max(self.checked.1).max(self.late_votes_until) + self.patience())
    }

    /// A revert breaks the link, and takes this server's clock back. A cut or a paused process does only the first.
    fn shows_revert(&self, said: &Testimony, now: Instant) -> bool {
        self.heard.is_some_and(|(asked_at, last)| {
            let (link, last_link) = (said.accounts.latest.connection, last.latest.connection);
            let passed = if link.0 == last_link.0 { said.accounts.now - last.now } else { said.writable_for };
            link != last_link
                && passed > outlasting(now - asked_at)
                && !is_planted!("open-a-session-before-a-late-vote")
        })
    }

    fn patience(&self) -> Duration {
        WITNESS_PATIENCE.under(self.latency.unwrap_or_default())
    }

    fn wake(&mut self) {
        self.alarm.take().map(|alarm| alarm.send(()));
    }
}

impl Audit {
    pub(crate) fn add_set(&mut self, set: SetId) {
        self.witnesses.entry(set).or_default();
    }

    fn witness(&mut self, server: ServerId) -> &mut Witness {
        &mut self.witnesses.entry(server.set()).or_default()[server.slot()]
    }

    /// Has every witness asked again.
    pub(crate) fn note_hello(&mut self, now: Instant) -> Moment {
        self.latest = Moment { hellos: self.latest.hellos + 1, at: now };
        self.witnesses.values_mut().flatten().for_each(Witness::wake);
        self.latest
    }

    /// Whether every other set has been heard since a hello, as far as it answers.
    pub(crate) fn has_checked(
        &self,
        hello: Moment,
        now: Instant,
        accuses: impl Fn(ServerId) -> bool,
    ) -> bool {
        self.witnesses.iter().all(|(set, witnesses)| {
            let is_checked = witnesses.iter().filter(|it| it.has_checked(hello)).count() >= WITNESSES_MIN
                || !witnesses.iter().any(|it| it.is_awaited(hello, now));
            // One witness may lie.
            is_checked
                && (set.servers().filter(|it| accuses(*it)).count() < 2
                    || now - hello.at >= WITNESS_PATIENCE.least())
        })
    }

    /// Whether no mount may be served until a mend is over.
    pub(crate) fn stops_mounts(&mut self) -> bool {
        self.grave.retain(|debt| self.lost.contains(debt));
        !self.grave.is_empty()
    }

    pub(crate) fn question(&self, now: Instant) -> Moment {
        Moment { at: now, ..self.latest }
    }

    /// Whether a mount may be waiting for a witness that is not being audited.
    pub(crate) fn needs(&mut self, witness: ServerId, now: Instant) -> bool {
        let (hello, witness) = (self.latest, self.witness(witness));
        !witness.is_being_audited && witness.is_awaited(hello, now)
    }

    /// How long a mount waits for a witness that is silent.
    pub(crate) fn patience(&mut self, witness: ServerId) -> Duration {
        self.witness(witness).patience()
    }

    /// Rings at the next hello, or when the witness's audit ends.
    pub(crate) fn alarm(&mut self, witness: ServerId) -> oneshot::Receiver<()> {
        let (alarm, rung) = oneshot::channel();
        self.witness(witness).alarm = Some(alarm);
        rung
    }

    /// Whether a hello has come since a question.
    pub(crate) fn is_outdated(&self, question: Moment) -> bool {
        question.hellos < self.latest.hellos
    }

    /// Takes an intact witness's answer. Returns whether an audit of its debts is to begin.
    pub(crate) fn handle_accounts(
        &mut self,
        from: ServerId,
        asked_at: Instant,
        said: &Testimony,
        now: Instant,
    ) -> bool {
        let witness = self.witness(from);
        if witness.shows_revert(said, now) {
            witness.late_votes_until = now + outlasting(FAR_VOTES_TRUSTED_FOR);
        }
        let said = witness.heard.insert((asked_at, said.accounts)).1;
        witness.latency = Some(witness.latency.unwrap_or(Duration::MAX).min(now - asked_at));
        witness.awaited.take_if(|(_, then)| then.latest.connection != said.latest.connection);
        if let Some((asked_at, _)) = witness.awaited.take_if(|(_, then)| then.now < said.audited_through) {
            witness.sound_through = asked_at;
        }
        witness.awaited.get_or_insert((asked_at, said));
        !std::mem::replace(&mut witness.is_being_audited, true)
    }

    pub(crate) fn bookmark(&mut self, witness: ServerId) -> Option<Bookmark> {
        self.witness(witness).bookmark
    }

    /// Ends an audit. If it has finished, `found` has how far it has come, and the debts that the set lacks.
    pub(crate) fn end(
        &mut self,
        server: ServerId,
        question: Moment,
        found: Option<(Bookmark, BTreeSet<OpId>)>,
        now: Instant,
    ) {
        let Self { witnesses, lost, grave, .. } = self;
        let witness = &mut witnesses.entry(server.set()).or_default()[server.slot()];
        witness.is_being_audited = false;
        witness.wake();
        let Some((bookmark, lacked)) = found else { return witness.failed = question };
        // A revert breaks every link. So a debt that comes later than any late vote is no sign of one, and a writer can make it up.
        let is_first =
            witness.bookmark.replace(bookmark).is_none_or(|last| last.connection != bookmark.connection);
        if is_first || witness.checked.0.at < witness.late_votes_until {
            grave.extend(lacked.difference(lost));
        }
        lost.extend(lacked);
        witness.checked = (question, now);
        if lost.is_empty() {
            (witness.paid_through, witness.unpaid) = (question.at, None);
            return;
        }
        if let Some((asked_at, _)) = witness.unpaid.take_if(|(_, lacked)| lacked.is_disjoint(lost)) {
            witness.paid_through = asked_at;
        }
        witness.unpaid.get_or_insert_with(|| (question.at, lost.clone()));
    }

    /// This set has all that it owed at this time, or has been mended since.
    pub(crate) fn paid_through(&self) -> Instant {
        self.by_every_set(|witness| witness.paid_through)
    }

    /// So have all the other sets.
    pub(crate) fn all_paid_through(&self) -> Instant {
        self.paid_through().min(self.by_every_set(|witness| witness.sound_through))
    }

    fn by_every_set(&self, time: fn(&Witness) -> Instant) -> Instant {
        let by_enough = |witnesses: &[Witness; SET_SIZE]| {
            let mut times = witnesses.each_ref().map(time);
            times.sort_unstable();
            times[SET_SIZE - WITNESSES_MIN]
        };
        self.witnesses.values().map(by_enough).min().unwrap_or(Instant(u64::MAX))
    }
}
