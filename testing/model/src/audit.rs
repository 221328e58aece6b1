//! No file is deleted for the removal of a name that a revert has brought back, and no new session is shown that name.
//!
//! A name moves from the first set to the second, and the first is reverted with its memory at any moment. The
//! file is on a third set, as it can be if the name is its directory's. Each set is one server here. There is no
//! clock, so nothing can rest on timing.

use crate::search::{Model, Next, Promise, require};

/// Its new name is then all that it has.
pub const MOVED_FILE_STAYS: Promise = "a file that has been moved is not deleted";
/// The audit is all that can find this out.
pub const LOSS_IS_FOUND: Promise = "a set that lacks a move passes no audit that began afterwards";
/// Unless the second set was silent when the session began, or a debt was still on its way there. A clock rules the latter out for a
/// deciding vote, but not for garbage collection: that is the known issue `revert-beside-a-late-record`.
pub const OLD_NAME_IS_HIDDEN: Promise = "a new session is not shown a name that has been moved away";

/// The bounds of a search.
#[derive(Clone, Copy, Debug)]
pub struct Audit {
    /// How many audits begin.
    pub audits: u8,
    /// A mount looks for the old name.
    pub has_mount: bool,
    /// A rule to weaken.
    pub flaw: Option<Flaw>,
}

/// One weakened rule.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Flaw {
    /// A debt is a count of writes, which any other write pays.
    CountsWrites,
    /// The second set shows each debt once, and does not go by the asker's bookmark.
    ShowsDebtsOnce,
    /// A receipt vouches for a resolve although a new session has begun in between.
    TrustsLaterSession,
    /// The third set heeds an audit that began before it asked.
    HeedsEarlierAudit,
    /// A mend leaves a file without a name as it is.
    MendsNoOrphan,
    /// A session opens on an audit that began before its hello.
    OpensOnEarlierAudit,
    /// Mounts are served while a loss waits for its mend.
    ServesBeforeMend,
    /// A record is dropped with no debt from after its resolve.
    ForgetsWithoutDebt,
}

#[derive(Clone, Copy, Default, PartialEq, Hash)]
enum Name {
    #[default]
    Present,
    Voted,
    Gone,
}

/// All that a revert takes back.
#[derive(Clone, Copy, Default, Hash)]
struct FirstSet {
    name: Name,
    has_receipt: bool,
    /// It has the receipt that is to vouch for the resolve.
    has_later_receipt: bool,
    has_other_write: bool,
    /// How many debts it has compared.
    bookmark: u8,
    begun: u8,
    finished: u8,
    /// The audit under way has found a loss, and waits for a mend.
    awaits_mend: bool,
}

/// The three sets.
#[derive(Clone, Default, Hash)]
pub struct State {
    first: FirstSet,
    snapshot: Option<FirstSet>,
    is_reverted: bool,
    /// The mover has had the first set's vote.
    has_vote: bool,
    is_decided: bool,
    /// The mover has had its resolve acknowledged, in its present session.
    is_resolved: bool,
    /// It has had a further receipt in that session.
    is_vouched_for: bool,
    /// The record is gone.
    is_forgotten: bool,
    /// The first debt is the vote's receipt, and the second the later one.
    debts: u8,
    /// How many audits had begun at the hello of a mount that came after the decision. A revert ends its session.
    hello: Option<u8>,
    has_shown_old_name: bool,
    shown: u8,
    audits: u8,
    has_missed_loss: bool,
    is_orphan: bool,
    /// How many audits had begun when the third set asked, after it had seen the orphan.
    awaited: Option<u8>,
    is_deleted: bool,
}

impl Audit {
    fn has(&self, flaw: Flaw) -> bool {
        self.flaw == Some(flaw)
    }

    fn calls(&self, state: &State, next: &mut Next<State>) {
        match state.first.name {
            Name::Present if !state.has_vote => next.step(format_args!("the first set votes"), |it| {
                (it.first.name, it.first.has_receipt, it.has_vote) = (Name::Voted, true, true);
            }),
            Name::Present if state.is_decided => next.step(format_args!("the old name is removed"), |it| {
                (it.first.name, it.is_orphan, it.awaited) = (Name::Gone, true, None);
            }),
            Name::Voted if state.is_forgotten => {
                next.step(format_args!("the intent is dropped"), |it| it.first.name = Name::Present)
            }
            Name::Voted if state.is_decided => next.step(format_args!("the intent is resolved"), |it| {
                (it.first.name, it.is_resolved) = (Name::Gone, true);
            }),
            _ => {}
        }
        if state.is_resolved && !state.is_vouched_for {
            next.step(format_args!("the mover gets a later receipt"), |it| {
                (it.first.has_later_receipt, it.is_vouched_for) = (true, true);
            });
        }
        if state.is_vouched_for && !state.is_forgotten {
            next.step(format_args!("the record is dropped"), |it| {
                it.is_forgotten = true;
                it.debts += u8::from(!self.has(Flaw::ForgetsWithoutDebt));
            });
        }
        if state.has_vote && !state.is_decided {
            next.step(format_args!("the second set decides"), |it| (it.is_decided, it.debts) = (true, 1));
        }
        next.step(format_args!("another mount writes"), |it| it.first.has_other_write = true);
    }

    fn mount(&self, state: &State, next: &mut Next<State>) {
        let FirstSet { name, begun, awaits_mend, .. } = state.first;
        match state.hello {
            None if state.is_decided && state.is_vouched_for == state.is_forgotten => {
                next.step(format_args!("a mount says hello"), |it| it.hello = Some(begun))
            }
            Some(then)
                if begun + u8::from(self.has(Flaw::OpensOnEarlierAudit)) > then
                    && (!awaits_mend || self.has(Flaw::ServesBeforeMend)) =>
            {
                next.step(format_args!("it looks the old name up"), |it| {
                    it.has_shown_old_name = name == Name::Present
                });
            }
            _ => {}
        }
    }

    fn begin_audit(&self, state: &mut State) {
        let first = &mut state.first;
        let from = if self.has(Flaw::ShowsDebtsOnce) { state.shown } else { first.bookmark };
        let has_paid = first.has_receipt || self.has(Flaw::CountsWrites) && first.has_other_write;
        first.awaits_mend = (from..state.debts).any(|debt| match debt {
            0 => !has_paid,
            _ => !first.has_later_receipt,
        });
        (first.bookmark, state.shown) = (state.debts, state.debts);
        (first.begun, state.audits) = (first.begun + 1, state.audits + 1);
        state.has_missed_loss |= state.is_decided && first.name == Name::Present && !first.awaits_mend;
    }

    fn servers(&self, state: &State, next: &mut Next<State>) {
        let FirstSet { begun, finished, awaits_mend, .. } = state.first;
        if awaits_mend {
            next.step(format_args!("the tree is mended"), |it| {
                (it.first.name, it.first.awaits_mend) = (Name::Gone, false);
                it.is_orphan &= self.has(Flaw::MendsNoOrphan);
            });
        } else if finished < begun {
            next.step(format_args!("the audit finishes"), |it| it.first.finished = begun);
        } else if state.audits < self.audits {
            next.step(format_args!("an audit begins"), |it| self.begin_audit(it));
        }
        if state.is_orphan {
            next.step(format_args!("the third set asks the first"), |it| it.awaited = Some(begun));
            if state.awaited.is_some_and(|then| finished + u8::from(self.has(Flaw::HeedsEarlierAudit)) > then)
            {
                next.step(format_args!("the file is deleted"), |it| it.is_deleted = true);
            }
        }
    }
}

impl Model for Audit {
    type State = State;

    fn start(&self) -> State {
        State::default()
    }

    fn steps(&self, state: &State, next: &mut Next<State>) {
        match state.snapshot {
            None => next.step(format_args!("a snapshot is taken"), |it| it.snapshot = Some(it.first)),
            Some(snapshot) if !state.is_reverted => {
                next.step(format_args!("the first set is reverted"), |it| {
                    (it.first, it.is_reverted, it.hello) = (snapshot, true, None);
                    it.is_resolved &= self.has(Flaw::TrustsLaterSession);
                })
            }
            Some(_) => {}
        }
        self.calls(state, next);
        self.servers(state, next);
        if self.has_mount {
            self.mount(state, next);
        }
    }

    fn check(&self, state: &State) -> Result<(), Promise> {
        require(!state.has_missed_loss, LOSS_IS_FOUND)?;
        require(!state.has_shown_old_name, OLD_NAME_IS_HIDDEN)?;
        require(!state.is_deleted, MOVED_FILE_STAYS)
    }
}
