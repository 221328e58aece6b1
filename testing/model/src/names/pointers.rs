//! A file's pointers follow its names, and removing a name from before a rename does not delete the file.
//!
//! The parent model shows that a transaction is atomic. So here a call is four steps: it looks its name up, the
//! file votes, the directories decide, and the file's intent is resolved. Each place is a directory on a set of
//! its own, and one of them may go back to a backup without anybody noticing.
//!
//! No rename stays unresolved on the file throughout that restore. If one does, the file cannot tell which
//! name is true, and only the mend that comes before the set's admission keeps it safe.

use crate::search::{Model, Next, Promise, require};

/// Even after a restore.
pub const TRUE_NAME_KEEPS_FILE: Promise = "a file has a link for as long as a true name leads to it";
/// Unless there has been a restore.
pub const POINTERS_MATCH: Promise = "once all is resolved, a file lists and counts exactly its names";
/// Even after a restore.
pub const TRUE_NAME_MOVES: Promise = "a file refuses the rename of no true name";

const PLACES: usize = 3;
const CALLS_MAX: usize = 4;

/// So many calls of any kind, in any order, on the names of one file.
#[derive(Debug)]
pub struct Pointers {
    /// Up to four.
    pub calls: usize,
    /// Whether one directory may go back.
    pub restores: bool,
    /// A rule to break.
    pub flaw: Option<Flaw>,
}

/// Ways to weaken the rules.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Flaw {
    /// A removal counts whatever its stamp.
    RemovalIgnoresStamp,
    /// A name that the file does not list can be renamed.
    StaleNameIsRenamed,
    /// A name is the file's own only once the rename that made it is resolved.
    UnresolvedRenameIsIgnored,
    /// Of two renames, the one that is resolved last sets the pointer.
    LastResolveWins,
    /// A removal leaves the link's unresolved renames as they are.
    RemovalKeepsRenames,
    /// A rename does not wait for the `link` that made its name.
    RenamePassesLink,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Stamp {
    id: u8,
    renames: u8,
}

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum Stage {
    LookedUp,
    Voted,
    Committed,
    Aborted,
}

/// A `link` has no `from`, and an `unlink` no `to`. The stamp is that of the name which goes, if one does.
#[derive(Clone, Copy, Hash)]
struct Call {
    from: Option<u8>,
    to: Option<u8>,
    stamp: Stamp,
    stage: Stage,
}

impl Call {
    fn new_stamp(&self) -> Stamp {
        Stamp { renames: self.stamp.renames + u8::from(self.from.is_some()), ..self.stamp }
    }

    fn is_rename(&self) -> bool {
        self.from.is_some() && self.to.is_some()
    }
}

/// All that the rules look at.
#[derive(Clone, Default, Hash)]
pub struct State {
    entries: [Option<Stamp>; PLACES],
    /// The entry has come from the backup, or from the rename of one that has.
    is_stale: [bool; PLACES],
    links: u8,
    /// By id, the count of renames and the place.
    pointers: [Option<(u8, u8)>; CALLS_MAX + 1],
    calls: [Option<Call>; CALLS_MAX],
    begun: u8,
    backup: Option<(u8, Option<Stamp>)>,
    is_restored: bool,
}

impl State {
    fn intents(&self) -> impl Iterator<Item = &Call> {
        self.calls.iter().flatten().filter(|call| call.stage != Stage::LookedUp)
    }
}

impl Model for Pointers {
    type State = State;

    fn start(&self) -> State {
        let mut state = State { links: 1, ..State::default() };
        (state.entries[0], state.pointers[0]) = (Some(Stamp { id: 0, renames: 0 }), Some((0, 0)));
        state
    }

    fn steps(&self, state: &State, next: &mut Next<State>) {
        if usize::from(state.begun) < self.calls {
            begin_steps(state, next);
        }
        for (index, call) in state.calls.iter().enumerate() {
            let Some(call) = *call else { continue };
            let at = |stage| Some(Call { stage, ..call });
            match call.stage {
                Stage::LookedUp if self.must_wait(state, call) => {}
                Stage::LookedUp => next.step(format_args!("the file is asked for call {index}"), |state| {
                    state.calls[index] = at(Stage::Voted).filter(|_| self.consents(state, call));
                }),
                Stage::Voted => {
                    next.step(format_args!("call {index} is aborted"), |it| {
                        it.calls[index] = at(Stage::Aborted)
                    });
                    next.step(format_args!("the directories decide call {index}"), |state| {
                        state.calls[index] =
                            at(if decide(state, call) { Stage::Committed } else { Stage::Aborted });
                    });
                }
                Stage::Committed | Stage::Aborted => {
                    next.step(format_args!("call {index} is resolved"), |state| {
                        state.calls[index] = None;
                        if call.stage == Stage::Committed {
                            self.carry_out(state, call);
                        }
                    })
                }
            }
        }
        if self.restores && !state.is_restored {
            restore_steps(state, next);
        }
    }

    fn check(&self, state: &State) -> Result<(), Promise> {
        let has_true_name = (0..PLACES).any(|place| state.entries[place].is_some() && !state.is_stale[place]);
        let is_linking = state.intents().any(|call| call.from.is_none());
        require(state.links > 0 || is_linking || !has_true_name, TRUE_NAME_KEEPS_FILE)?;
        for &call in state.calls.iter().flatten().filter(|call| call.stage == Stage::LookedUp) {
            let is_true = |from: usize| state.entries[from] == Some(call.stamp) && !state.is_stale[from];
            let is_refused = !self.must_wait(state, call) && !self.consents(state, call);
            require(!(is_refused && call.from.map(usize::from).is_some_and(is_true)), TRUE_NAME_MOVES)?;
        }
        let mut matching = [None; CALLS_MAX + 1];
        for (place, entry) in (0..).zip(state.entries) {
            if let Some(stamp) = entry {
                matching[usize::from(stamp.id)] = Some((stamp.renames, place));
            }
        }
        let matches =
            state.pointers == matching && usize::from(state.links) == state.entries.iter().flatten().count();
        require(matches || state.is_restored || state.intents().next().is_some(), POINTERS_MATCH)
    }

    fn is_finished(&self, state: &State) -> bool {
        state.calls.iter().all(Option::is_none)
    }
}

fn begin_steps(state: &State, next: &mut Next<State>) {
    let places = || (0..PLACES as u8).map(Some).chain([None]);
    for (from, to) in places().flat_map(|from| places().map(move |to| (from, to))).filter(|(a, b)| a != b) {
        let drawn = Some(Stamp { id: state.begun + 1, renames: 0 });
        let Some(stamp) = from.map_or(drawn, |from| state.entries[usize::from(from)]) else { continue };
        next.step(format_args!("call {} takes {stamp:?} from {from:?} to {to:?}", state.begun), |state| {
            state.calls[usize::from(state.begun)] = Some(Call { from, to, stamp, stage: Stage::LookedUp });
            state.begun += 1;
        });
    }
}

fn restore_steps(state: &State, next: &mut Next<State>) {
    let Some((place, entry)) = state.backup else {
        for (place, entry) in (0..).zip(state.entries) {
            next.step(format_args!("place {place} is backed up"), |state| {
                state.backup = Some((place, entry))
            });
        }
        return;
    };
    if state.intents().any(Call::is_rename) {
        return;
    }
    next.step(format_args!("place {place} is restored"), |state| {
        let place = usize::from(place);
        state.is_stale[place] = std::mem::replace(&mut state.entries[place], entry) != entry;
        (state.backup, state.is_restored) = (None, true);
    });
}

/// Changes the entries if they are as the call expects, and returns whether they were.
fn decide(state: &mut State, call: Call) -> bool {
    let [from, to] = [call.from, call.to].map(|place| place.map(usize::from));
    if from.is_some_and(|it| state.entries[it] != Some(call.stamp))
        || to.is_some_and(|it| state.entries[it].is_some())
    {
        return false;
    }
    if let Some(to) = to {
        (state.entries[to], state.is_stale[to]) =
            (Some(call.new_stamp()), from.is_some_and(|it| state.is_stale[it]));
    }
    if let Some(from) = from {
        (state.entries[from], state.is_stale[from]) = (None, false);
    }
    true
}

impl Pointers {
    fn has(&self, flaw: Flaw) -> bool {
        self.flaw == Some(flaw)
    }

    fn must_wait(&self, state: &State, call: Call) -> bool {
        state.intents().any(|laid| match (call.from, call.to) {
            (None, _) => !laid.is_rename(),
            (_, None) => laid.from.is_none(),
            _ => laid.from.is_none() && laid.stamp.id == call.stamp.id && !self.has(Flaw::RenamePassesLink),
        })
    }

    fn consents(&self, state: &State, call: Call) -> bool {
        state.links > 0
            && (!call.is_rename() || self.is_own(state, call.stamp) || self.has(Flaw::StaleNameIsRenamed))
    }

    fn is_own(&self, state: &State, stamp: Stamp) -> bool {
        let is_coming = state.intents().any(|laid| laid.is_rename() && laid.new_stamp() == stamp);
        state.pointers[usize::from(stamp.id)].is_some_and(|(renames, _)| renames == stamp.renames)
            || is_coming && !self.has(Flaw::UnresolvedRenameIsIgnored)
    }

    fn carry_out(&self, state: &mut State, call: Call) {
        let (id, renames) = (usize::from(call.stamp.id), call.new_stamp().renames);
        if let Some(to) = call.to {
            let is_overtaken =
                call.is_rename() && state.pointers[id].is_some_and(|(stored, _)| stored >= renames);
            if !is_overtaken || self.has(Flaw::LastResolveWins) {
                state.pointers[id] = Some((renames, to));
            }
            state.links += u8::from(call.from.is_none());
        } else if self.is_own(state, call.stamp) || self.has(Flaw::RemovalIgnoresStamp) {
            (state.pointers[id], state.links) = (None, state.links.saturating_sub(1));
            let is_void =
                |it: &mut Call| it.is_rename() && it.stage != Stage::LookedUp && it.stamp.id == call.stamp.id;
            if !self.has(Flaw::RemovalKeepsRenames) {
                for other in &mut state.calls {
                    other.take_if(is_void);
                }
            }
        }
    }
}
