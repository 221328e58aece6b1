//! Searches for an order of the calls' steps that explains every outcome, with each step inside its call's time.
//!
//! This is Wing and Gong's search with Lowe's two improvements: it remembers the states that it has tried, and it
//! puts off every change until some call is about to return. Steps that change nothing cause no branching. Each
//! running call instead carries the set of all the points that it could have reached by such steps.
//!
//! Writers that queue for one file overlap for long, and each subset of them would be a state. So a write that another
//! could have hidden is only marked as free to return, and no state is tried that can do no more than an earlier one.

use std::collections::{HashMap, HashSet};
use std::hash::{DefaultHasher, Hash, Hasher};

use crate::call::{Call, Opening, Outcome, Record, Time};
use crate::model::{self, Entry, Progress, Stop, Tree};

/// Giving up counts as a failure, so that no history passes unchecked.
const STATES_MAX: usize = 3_000_000;

/// A history that the search could not explain.
pub(crate) struct Unexplained {
    /// The index of the call whose return no order got past.
    pub(crate) call: usize,
    /// The tree in the first order that got that far.
    pub(crate) tree: Tree,
    pub(crate) gave_up: bool,
    pub(crate) states: usize,
}

/// Checks the returns up to `until`, starting from `empty`.
pub(crate) fn check(empty: &Tree, history: &[&Record], until: Time) -> Result<(), Unexplained> {
    let search = Search::new(history, until);
    let (mut next, mut stack) =
        (vec![State { event: 0, tree: empty.clone(), running: Vec::new() }], Vec::new());
    let (mut found, mut states, mut furthest) =
        (HashMap::<u64, Vec<Prospects>>::new(), 0, (0, empty.clone()));
    while states < STATES_MAX {
        for mut state in next.into_iter().rev() {
            let Some(returning) = search.run_to_choice(&mut state) else { return Ok(()) };
            if state.event > furthest.0 {
                furthest = (state.event, state.tree.clone());
            }
            let (own, alike) =
                (Prospects::of(&state), found.entry(hash((state.event, &state.tree))).or_default());
            if !alike.iter().any(|other| search.is_as_good(other, &own)) {
                alike.retain(|other| !search.is_as_good(&own, other));
                alike.push(own);
                stack.push((state, returning));
            }
        }
        let Some((state, returning)) = stack.pop() else { break };
        (next, states) = (search.choices(&state, returning), states + 1);
    }
    let call = search.events[furthest.0].call;
    Err(Unexplained { call, tree: furthest.1, gave_up: states >= STATES_MAX, states })
}

fn hash(value: impl Hash) -> u64 {
    let mut hasher = DefaultHasher::new();
    value.hash(&mut hasher);
    hasher.finish()
}

/// What the running calls of a state must still do, and what they can.
struct Prospects {
    /// The calls that may not return yet.
    unfinished: Vec<usize>,
    /// Each call with the hash of each of its points.
    points: Vec<(usize, u64)>,
}

impl Prospects {
    fn of(State { running, .. }: &State) -> Self {
        Self {
            unfinished: running.iter().filter(|it| !it.may_return).map(|it| it.call).collect(),
            points: running
                .iter()
                .flat_map(|it| it.points.iter().map(|point| (it.call, hash(point))))
                .collect(),
        }
    }
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Event {
    time: Time,
    is_return: bool,
    call: usize,
}

#[derive(Clone)]
struct State {
    /// The index of the next event.
    event: usize,
    tree: Tree,
    running: Vec<Running>,
}

/// A call that has started, and that the search has not finished with.
#[derive(Clone)]
struct Running {
    call: usize,
    /// Every point that it could have reached, sorted.
    points: Vec<Progress>,
    may_return: bool,
}

impl Running {
    fn is_open(&self) -> bool {
        !self.points.is_empty()
    }
}

struct Search<'a> {
    entries: Vec<Entry<'a>>,
    events: Vec<Event>,
    /// For each inode number, the first and the last return of a call that knew it.
    known: HashMap<u64, (Time, Time)>,
    /// If so, whether a write is legal depends on its mount and on the file's locks.
    may_lose_locks: bool,
}

impl<'a> Search<'a> {
    fn new(history: &[&'a Record], until: Time) -> Self {
        let mut known = HashMap::new();
        for (number, end) in history.iter().flat_map(|record| record.numbers().map(|it| (it, record.end))) {
            let (first, last) = known.entry(number).or_insert((end, end));
            (*first, *last) = (end.min(*first), end.max(*last));
        }
        let those = |chosen: fn(&Record) -> bool| history.iter().filter(|it| chosen(it)).collect::<Vec<_>>();
        let linking = those(|it| {
            matches!(it.call, Call::Link(..) | Call::Unlink(_) | Call::Rename(..)) && !it.is_look()
        });
        let stale = those(|it| it.outcome == Outcome::Failed(libc::ESTALE));
        let silences = those(|it| it.call == Call::LoseLocks);
        let cuts = those(|it| it.call == Call::CutOff);
        let entries = history.iter().zip(1..).map(|(&record, id)| {
            let overlaps = |other: &Record| other.start <= record.end && record.start <= other.end;
            let spans_silence =
                silences.iter().any(|it| it.caller.mount == record.caller.mount && overlaps(it));
            Entry {
                record,
                id,
                number_known: record.numbers().last().map_or(0, |number| known[&number].0),
                races_with_links: matches!(record.outcome, Outcome::Attributes(_))
                    && linking.iter().any(|other| overlaps(other)),
                open_if_stale: model::open_if_stale(record, history),
                shown_later: model::shown_later(record, history),
                racing_stores: model::racing_stores(record, history),
                is_rightly_interrupted: model::is_rightly_interrupted(record, history),
                races_with_stale: stale.iter().any(|other| overlaps(other)),
                spans_silence,
                may_be_cut_off: cuts.iter().any(|it| it.caller.mount == record.caller.mount && overlaps(it)),
                is_cut_short: record.outcome == Outcome::Failed(libc::EIO) && spans_silence,
            }
        });
        let events = history.iter().enumerate().flat_map(|(call, record)| {
            [(model::earliest_step(record, history), false), (record.end, true)]
                .map(|(time, is_return)| Event { time, is_return, call })
        });
        let mut events: Vec<_> = events.filter(|event| event.time <= until).collect();
        events.sort();
        Self { entries: entries.collect(), events, known, may_lose_locks: !silences.is_empty() }
    }

    /// Passes the events that leave nothing to choose. Gives the place in `running` of the call that returns next.
    fn run_to_choice(&self, state: &mut State) -> Option<usize> {
        loop {
            let Event { time, is_return, call } = *self.events.get(state.event)?;
            if !is_return {
                let may_return = self.entries[call].is_cut_short;
                let mut running = Running { call, points: vec![Progress::default()], may_return };
                self.spread(&state.tree, &mut running);
                state.running.extend(Some(running).filter(Running::is_open));
            } else if let Some(place) = state.running.iter().position(|running| running.call == call) {
                let State { tree, running, .. } = state;
                tree.forget(|id, number| {
                    number.is_some_and(|number| self.known[&number].1 >= time)
                        || running.iter().flat_map(|it| &it.points).any(|point| point.refers_to(id))
                });
                return Some(place);
            }
            state.event += 1;
        }
    }

    /// Adds all the points that a call can reach without changing the tree.
    fn spread(&self, tree: &Tree, running: &mut Running) {
        let entry = &self.entries[running.call];
        let (mut untried, mut scratch) = (running.points.clone(), tree.clone());
        while let Some(mut point) = untried.pop() {
            let flow = model::step(&mut scratch, &mut point, entry);
            if scratch != *tree {
                scratch.clone_from(tree);
                continue;
            }
            match (flow, running.points.binary_search(&point)) {
                (Ok(()), Err(place)) => {
                    running.points.insert(place, point);
                    untried.push(point);
                }
                (Err(Stop::Returned), _) => running.may_return = true,
                _ => {}
            }
        }
        if running.may_return && self.only_looks(running.call) {
            running.points.clear();
        } else if let Call::Sendfile(_) = entry.record.call {
            // Its last point has seen all that the others have.
            running.points.drain(..running.points.len() - 1);
        }
    }

    fn only_looks(&self, call: usize) -> bool {
        self.entries[call].record.is_look() && !self.entries[call].may_hold_unaware()
    }

    /// Whether every order that goes on from `other` can go on from `one`, which has the same event and tree.
    fn is_as_good(&self, one: &Prospects, other: &Prospects) -> bool {
        let has_looked = |call| self.only_looks(call) && !one.unfinished.contains(&call);
        one.unfinished.iter().all(|call| other.unfinished.contains(call))
            && other.points.iter().all(|point| one.points.contains(point) || has_looked(point.0))
    }

    /// Whether a call could have ended with a write just before this `step` of another, which leaves the same tree.
    fn may_be_hidden(&self, running: &Running, step: (usize, Progress), [before, after]: [&Tree; 2]) -> bool {
        let is_hidden = |mut point: Progress| {
            let mut tree = before.clone();
            matches!(model::step(&mut tree, &mut point, &self.entries[running.call]), Err(Stop::Returned))
                && matches!(
                    model::step(&mut tree, &mut { step.1 }, &self.entries[step.0]),
                    Err(Stop::Returned)
                )
                && tree == *after
        };
        self.entries[running.call].record.call.writes() && running.points.iter().copied().any(is_hidden)
    }

    /// The places of the running calls whose changes may have to come before this return, the most urgent first.
    /// Any order that starts with another call's change can be rearranged to start with one of these.
    fn worth_trying(&self, state: &State, returning: usize) -> Vec<usize> {
        use Call::*;
        let record = |place: usize| self.entries[state.running[place].call].record;
        let mut places: Vec<_> = (0..state.running.len()).collect();
        places.sort_by_key(|&place| record(place).end);
        if self.may_lose_locks {
            return places;
        }
        // Steps on a file's bytes commute with all other steps, unless a running call concerns both.
        let is_on_bytes = |place| {
            matches!(
                record(place).call,
                Pwrite(..)
                    | Append(_)
                    | Truncate(..)
                    | Pread(_)
                    | PreadByte(..)
                    | Sendfile(_)
                    | Store(..)
                    | CopyRange(..)
            )
        };
        let is_on_both = |&place: &usize| {
            matches!(record(place).call, Stat(_) | Lstat(_) | Open(_, _, Opening::Truncate, _))
        };
        if !places.iter().any(is_on_both) {
            places.retain(|&place| is_on_bytes(place) == is_on_bytes(returning));
        }
        // Appends to one file are all alike, so the one that returns first may as well land first.
        let mut files = HashSet::new();
        places.retain(|&place| {
            !matches!(record(place).call, Append(_))
                || files.insert((record(place).used[0].number, state.running[place].may_return))
        });
        places
    }

    /// The states that can follow, the likeliest first: the call returns, or some running call changes the tree.
    fn choices(&self, state: &State, returning: usize) -> Vec<State> {
        let mut choices = Vec::new();
        if state.running[returning].may_return {
            choices.push(state.clone());
            choices[0].running.remove(returning);
        }
        for place in self.worth_trying(state, returning) {
            let call = state.running[place].call;
            for mut point in state.running[place].points.iter().copied() {
                let (mut tree, step) = (state.tree.clone(), (call, point));
                let points = match model::step(&mut tree, &mut point, &self.entries[call]) {
                    Ok(()) if tree != state.tree => vec![point],
                    Err(Stop::Returned) if tree != state.tree => Vec::new(),
                    _ => continue,
                };
                let mut running = state.running.clone();
                for other in
                    running.iter_mut().filter(|it| !it.may_return && it.call != call && points.is_empty())
                {
                    other.may_return = self.may_be_hidden(other, step, [&state.tree, &tree]);
                }
                running[place] = Running { call, may_return: false, points };
                running.iter_mut().for_each(|running| self.spread(&tree, running));
                running.retain(Running::is_open);
                choices.push(State { event: state.event, tree, running });
            }
        }
        choices
    }
}
