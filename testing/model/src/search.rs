//! Searches of every state that a model can reach.
//!
//! States are remembered by a 64-bit fingerprint. Among 10^8 states, the chance that any two share
//! one, so that a state is skipped, is about 1 in 4,000.

use std::fmt;
use std::hash::{Hash, Hasher};
use std::iter::successors;

use dashmap::{DashMap, Entry};
use rayon::iter::Either::{Left, Right};
use rayon::prelude::*;
use rustc_hash::{FxBuildHasher, FxHashSet};

/// A promise, in words.
pub type Promise = &'static str;

/// Broken by a state that is not finished and has no next step.
pub const NO_DEADLOCK: Promise = "nobody waits for ever";
/// Broken by a history that comes back to a state, and so can go on for ever.
pub const NO_LIVELOCK: Promise = "nobody tries again for ever";

/// A set of rules, with bounds that keep its states finite.
pub trait Model: Sync {
    /// Everything that the rules and the promises look at.
    type State: Clone + Hash + Send + Sync;

    /// Where every history begins.
    fn start(&self) -> Self::State;

    /// Offers everything that can happen next.
    fn steps(&self, state: &Self::State, next: &mut Next<Self::State>);

    /// Fails with a promise that this state breaks.
    fn check(&self, state: &Self::State) -> Result<(), Promise>;

    /// Sorts interchangeable parts, so that states which differ only in naming are searched once.
    fn sort(&self, _state: &mut Self::State) {}

    /// Whether a history may end here.
    fn is_finished(&self, _state: &Self::State) -> bool {
        true
    }
}

/// Fails with `promise` unless it is `kept`.
pub fn require(kept: bool, promise: Promise) -> Result<(), Promise> {
    kept.then_some(()).ok_or(promise)
}

/// Receives the steps that lead from one state.
pub struct Next<'a, State> {
    from: &'a State,
    visit: &'a mut dyn FnMut(fmt::Arguments, State),
}

impl<State: Clone> Next<'_, State> {
    /// Offers one step: what to call it, and what it changes.
    pub fn step(&mut self, name: fmt::Arguments, change: impl FnOnce(&mut State)) {
        let mut state = self.from.clone();
        change(&mut state);
        (self.visit)(name, state);
    }
}

/// A history that breaks a promise. Unless it ends in a cycle, none is shorter.
pub struct Counterexample {
    /// The promise.
    pub promise: Promise,
    /// The names of its steps.
    pub steps: Vec<String>,
}

impl fmt::Debug for Counterexample {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        writeln!(f, "broken: {}", self.promise)?;
        self.steps.iter().try_for_each(|step| writeln!(f, "  {step}"))
    }
}

/// Checks every reachable state, breadth first, and counts them.
pub fn search<M: Model>(model: &M) -> Result<usize, Counterexample> {
    let search = Search { model, parents: DashMap::with_hasher_and_shard_amount(FxBuildHasher, 1024) };
    search.parents.insert(fingerprint(model, &model.start()), START);
    // In batches, so that the memory of one depth is freed while the next is filled.
    let mut frontier = vec![vec![model.start()]];
    while !frontier.is_empty() {
        let (found, broken): (Vec<_>, Vec<_>) =
            frontier.into_par_iter().partition_map(|batch| search.expand(&batch).map_or_else(Right, Left));
        if let Some((promise, end)) = broken.into_iter().min() {
            return Err(Counterexample { promise, steps: search.history(end) });
        }
        frontier = found.into_iter().flatten().collect();
    }
    Ok(search.parents.len())
}

/// Like [`search`], and also requires that every history ends, however unfairly its steps are ordered. This search goes
/// depth first, on one thread.
pub fn search_to_the_end<M: Model>(model: &M) -> Result<usize, Counterexample> {
    let mut seen = FxHashSet::default();
    // The way to the present state, and before each state on it, those that are still to be tried in its place.
    let (mut path, mut untried) = (Vec::new(), vec![vec![model.start()]]);
    while let Some(states) = untried.last_mut() {
        let Some(state) = states.pop() else {
            untried.pop();
            path.pop();
            continue;
        };
        let print = fingerprint(model, &state);
        if seen.insert(print) {
            let mut children = Vec::new();
            visit(model, &state, |_, child| children.push(child));
            if model.check(&state).is_err() || children.is_empty() && !model.is_finished(&state) {
                return search(model);
            }
            path.push(print);
            untried.push(children);
        } else if let Some(before_cycle) = path.iter().position(|&earlier| earlier == print) {
            let mut steps = retrace(model, path.iter().skip(1).chain([&print]));
            steps.insert(before_cycle, "and from here on, for ever:".into());
            return Err(Counterexample { promise: NO_LIVELOCK, steps });
        }
    }
    Ok(seen.len())
}

/// Stands in for the parent of the first state.
const START: u64 = 0;
/// The most states that a thread takes at a time.
const BATCH: usize = 1024;

struct Search<'a, M> {
    model: &'a M,
    /// For each state seen, the one from which it was first reached.
    parents: DashMap<u64, u64, FxBuildHasher>,
}

impl<M: Model> Search<'_, M> {
    /// Checks some states, and returns the unseen ones that follow them. Of several broken promises it
    /// gives the least, so that a search reports the same one however its threads race.
    fn expand(&self, batch: &[M::State]) -> Result<Vec<Vec<M::State>>, (Promise, u64)> {
        let mut unseen = Vec::new();
        let broken = batch.iter().filter_map(|state| {
            let (parent, mut stuck) = (fingerprint(self.model, state), true);
            visit(self.model, state, |_, child| {
                stuck = false;
                if let Entry::Vacant(entry) = self.parents.entry(fingerprint(self.model, &child)) {
                    entry.insert(parent);
                    unseen.push(child);
                }
            });
            let live = require(!stuck || self.model.is_finished(state), NO_DEADLOCK);
            Some((self.model.check(state).and(live).err()?, parent))
        });
        broken.min().map_or_else(|| Ok(unseen.chunks(BATCH).map(<[_]>::to_vec).collect()), Err)
    }

    /// The names of the steps by which `end` was first reached.
    fn history(&self, end: u64) -> Vec<String> {
        let path: Vec<u64> = successors(Some(end), |child| self.parents.get(child).map(|it| *it)).collect();
        retrace(self.model, path.iter().rev().skip(2))
    }
}

/// Replays a way from the start through the states that have these fingerprints, to learn the names of its steps.
fn retrace<'a, M: Model>(model: &M, path: impl Iterator<Item = &'a u64>) -> Vec<String> {
    let mut state = model.start();
    let mut names = Vec::new();
    for &wanted in path {
        let mut taken = None;
        visit(model, &state, |name, child| {
            if taken.is_none() && fingerprint(model, &child) == wanted {
                taken = Some((name.to_string(), child));
            }
        });
        let (name, child) = taken.expect("states that sort alike have steps that sort alike");
        names.push(name);
        state = child;
    }
    names
}

fn visit<M: Model>(model: &M, from: &M::State, mut visit: impl FnMut(fmt::Arguments, M::State)) {
    model.steps(from, &mut Next { from, visit: &mut visit });
}

fn fingerprint<M: Model>(model: &M, state: &M::State) -> u64 {
    let mut sorted = state.clone();
    model.sort(&mut sorted);
    let mut hasher = Fingerprinter(Vec::with_capacity(1000));
    sorted.hash(&mut hasher);
    hasher.finish()
}

/// Gathers a state's many small fields, to hash them in one go.
struct Fingerprinter(Vec<u8>);

impl Hasher for Fingerprinter {
    #[inline]
    fn write(&mut self, bytes: &[u8]) {
        self.0.extend_from_slice(bytes);
    }

    /// This is how an enum gives its variant, and none has more than a byte can tell apart.
    #[inline]
    fn write_isize(&mut self, variant: isize) {
        self.0.push(variant as u8);
    }

    fn finish(&self) -> u64 {
        xxhash_rust::xxh3::xxh3_64(&self.0)
    }
}
