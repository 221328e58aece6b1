//! Searches for an order of the calls, one at a time, that explains all that they gave back.
//!
//! Each call must take effect between its start and its end. One that was cut short may instead take
//! no effect, but gets no longer: so once a later call has found it absent, it cannot turn up. A call
//! that failed cleanly is left out, so any trace of it is unexplained, as is an append that shows twice
//! or an acknowledged write that the last reads do not show.
//!
//! The search is Wing and Gong's, with Lowe's memory of the states that it has tried. A wrong guess among a few dozen
//! overlapping calls would cost it every order of the others. So it looks ahead for a call that the guess has made
//! impossible. If it still meets too many dead ends, it is run again on [fewer orders](Orders). Such a search can find an order,
//! but never rule one out.

use std::hash::BuildHasher;
use std::ops::RangeInclusive;

use rustc_hash::{FxBuildHasher, FxHashSet};
use sixfold_fs::Rename;

use super::reference::Reference;
use crate::call::{Call, Ending, Handle, Observed, Output, Place};

/// How many dead ends each search may meet, in a first round and in a second. Giving up counts as a failure, so that no history
/// passes unchecked.
const DEAD_ENDS_MAX: [usize; 2] = [20_000, 100_000];
/// How many doubtful calls may take effect in a row, in each of the searches that limit this.
const ROWS: RangeInclusive<usize> = 1..=6;
/// How many of the calls that take one name away a look ahead considers.
const TAKERS_AHEAD: usize = 4;

/// Which orders a search tries.
#[derive(Clone, Copy, PartialEq)]
enum Orders {
    All,
    /// A call on names passes one that ended earlier only if the two are linked by the names that calls share.
    SharingNames,
    /// At most so many calls that were cut short take effect in a row.
    FewCutShort(usize),
    /// The same, but a call that passes one that ended earlier counts too.
    FewCutShortOrEarly(usize),
}

impl Orders {
    fn each() -> impl Iterator<Item = Self> {
        let rows = ROWS.flat_map(|row| [Self::FewCutShortOrEarly(row), Self::FewCutShort(row)]);
        [Self::All, Self::SharingNames].into_iter().chain(rows)
    }

    fn row_max(self) -> Option<usize> {
        if let Self::FewCutShort(row) | Self::FewCutShortOrEarly(row) = self { Some(row) } else { None }
    }
}

/// Checks the calls on `top` and all below it, starting from when it was empty.
pub(crate) fn linearizable<'a>(
    top: Handle,
    history: impl IntoIterator<Item = &'a Observed>,
) -> Result<(), String> {
    let matters = |observed: &&Observed| match observed.ending {
        Ending::Ok(_) | Ending::Refused(_) => true,
        Ending::Unknown(_) | Ending::Pending | Ending::Crashed => !observed.call.is_read(),
        Ending::Failed(_) => false,
    };
    let mut calls: Vec<&Observed> = history.into_iter().filter(matters).collect();
    calls.sort_by_key(|observed| observed.end);
    let mut best = 0;
    for dead_ends_max in DEAD_ENDS_MAX {
        for orders in Orders::each() {
            let mut search = Search::new(&calls, orders);
            match search.run(Reference::new(top), dead_ends_max) {
                Some(true) => return Ok(()),
                Some(false) if orders == Orders::All => {
                    return Err(format!("not linearizable: no order explains {}", calls[search.best]));
                }
                _ => best = best.max(search.best),
            }
        }
    }
    Err(format!("not linearizable: the search gave up at {}", calls[best]))
}

struct Search<'a> {
    /// In order of their ends, which is the likeliest order of their effects.
    calls: &'a [&'a Observed],
    orders: Orders,
    placed: Vec<bool>,
    tried: FxHashSet<u64>,
    /// The first call that no order has yet got past, or that a look ahead has found impossible.
    best: usize,
}

/// Where the calls that are placed have led.
#[derive(Clone, Hash)]
struct Position {
    state: Reference,
    /// How many more doubtful calls may take effect in a row, if that is limited.
    row_left: Option<usize>,
}

/// A way to go on with one call, which is given by its index.
#[derive(Clone, Copy)]
enum Choice {
    /// It fits, and changes nothing.
    Observe(usize),
    /// It was cut short, and takes no effect.
    Omit(usize),
    Apply(usize),
}

impl Choice {
    fn index(self) -> usize {
        let (Self::Observe(index) | Self::Omit(index) | Self::Apply(index)) = self;
        index
    }
}

impl<'a> Search<'a> {
    fn new(calls: &'a [&'a Observed], orders: Orders) -> Self {
        Self { calls, orders, placed: vec![false; calls.len()], tried: FxHashSet::default(), best: 0 }
    }

    /// Whether an order explains the calls, unless the search gives up. The path is as long as the history, so it is
    /// not kept on the thread's stack.
    fn run(&mut self, state: Reference, dead_ends_max: usize) -> Option<bool> {
        let mut position = Position { state, row_left: self.orders.row_max() };
        let (mut choices, mut path) = (self.choices(&position.state), Vec::new());
        while path.len() < self.calls.len() {
            if self.tried.len() - path.len() > dead_ends_max {
                return None;
            }
            if let Some(choice) = choices.next() {
                let Some(next) = self.place(choice, &position) else { continue };
                let next_choices = self.choices(&next.state);
                path.push((choice, position, choices));
                (position, choices) = (next, next_choices);
            } else {
                let Some((undone, earlier, rest)) = path.pop() else { return Some(false) };
                self.placed[undone.index()] = false;
                (position, choices) = (earlier, rest);
            }
        }
        Some(true)
    }

    /// The ways to go on from `state`, the likeliest first.
    fn choices(&mut self, state: &Reference) -> std::vec::IntoIter<Choice> {
        let Some(first) = self.unplaced().next() else { return Vec::new().into_iter() };
        self.best = self.best.max(first);
        let by = self.calls[first].end;
        let mut ready: Vec<usize> = self.unplaced().filter(|index| self.calls[*index].start < by).collect();

        // A call that changes nothing loses nothing by going as early as it can.
        let fits = |observed: &Observed| changes_nothing(observed) && state.after(observed).is_some();
        if let Some(index) = ready.iter().find(|index| fits(self.calls[**index])) {
            return vec![Choice::Observe(*index)].into_iter();
        }
        if self.orders == Orders::SharingNames {
            self.retain_linked(&mut ready, first);
        }
        let omit = was_cut_short(self.calls[first]).then_some(Choice::Omit(first));
        Vec::from_iter(omit.into_iter().chain(ready.into_iter().map(Choice::Apply))).into_iter()
    }

    /// Drops the calls on names that no chain of shared names links to `first`, if that is on names itself.
    fn retain_linked(&self, ready: &mut Vec<usize>, first: usize) {
        let places = |index: &usize| self.calls[*index].call.places();
        let mut linked = Vec::from_iter(places(&first));
        let mut count = 0;
        while std::mem::replace(&mut count, linked.len()) < linked.len() {
            for index in ready.iter() {
                if places(index).any(|place| linked.contains(&place)) {
                    linked.extend(places(index).find(|place| !linked.contains(place)));
                }
            }
        }
        ready.retain(|index| linked.is_empty() || places(index).all(|place| linked.contains(&place)));
    }

    /// Places a call, unless that is impossible, is sure to lead nowhere, or leads where the search has been.
    fn place(&mut self, choice: Choice, position: &Position) -> Option<Position> {
        let next = self.after(choice, position)?;
        self.placed[choice.index()] = true;
        let call = &self.calls[choice.index()].call;
        let stranded = match call.bare() {
            Call::SetMode(dir, _) => self.forbidden_by(*dir, &next.state),
            _ => call.places().find_map(|place| self.stranded_by(place, &next.state)),
        };
        self.best = self.best.max(stranded.unwrap_or(0));
        let is_open = stranded.is_none() && self.tried.insert(FxBuildHasher.hash_one((&self.placed, &next)));
        self.placed[choice.index()] = is_open;
        is_open.then_some(next)
    }

    fn after(&self, choice: Choice, position: &Position) -> Option<Position> {
        let (observed, state) = (self.calls[choice.index()], &position.state);
        let mut later = self.unplaced().map(|index| self.calls[index]);
        match choice {
            Choice::Observe(_) => Some(Position { state: state.clone(), row_left: self.orders.row_max() }),
            Choice::Omit(_) => {
                (!later.any(|later| has_seen(later, &observed.call))).then(|| position.clone())
            }
            Choice::Apply(index) => {
                let is_early = matches!(self.orders, Orders::FewCutShortOrEarly(_))
                    && self.unplaced().next() != Some(index);
                let row_left = match position.row_left.filter(|_| was_cut_short(observed) || is_early) {
                    Some(left) => Some(left.checked_sub(1)?),
                    None => self.orders.row_max(),
                };
                let next = state.after(observed)?;
                // Without this look ahead, the wrong order of two writes would show only at a far-off read.
                let spoils = later.any(|later| state.spoils(&observed.call, later));
                (!spoils).then_some(Position { state: next, row_left })
            }
        }
    }

    /// A call that has found a name otherwise than `state` has it, although no call is left that could change the name before.
    fn stranded_by(&self, place: Place, state: &Reference) -> Option<usize> {
        let is_taken = state.find(&place).is_some();
        let first = self.unplaced().find(|index| state.belies(self.calls[*index], &place));
        let helps =
            |other: &Observed| if is_taken { may_change(other, place) } else { may_fill(other, place) };
        let stranded = first.filter(|first| !self.able_to_precede(*first).any(helps));
        // A rename between two links of one file leaves both, so only a search that need not try every order may count on it.
        stranded.or_else(|| self.unsupplied(place, is_taken).filter(|_| self.orders != Orders::All))
    }

    /// A call that has taken a name out of a directory, although no mode that this can still have by then allows it. A rename
    /// between two links of one file needs no right, so only a search that need not try every order may count on this.
    fn forbidden_by(&self, dir: Handle, state: &Reference) -> Option<usize> {
        let is_forbidden = |&index: &usize| {
            let taker = self.calls[index];
            let Call::As(user, call) = &taker.call else { return false };
            let Some(place) = call.places().find(|at| at.dir == dir && has_taken_away(taker, *at)) else {
                return false;
            };
            let sets_mode = |other: &&Observed| {
                matches!(other.call.bare(), Call::SetMode(it, _) | Call::SetGroup(it, _) if *it == dir)
                    && !changes_nothing(other)
            };
            let chmods = || self.able_to_precede(index).filter(sets_mode);
            let may_stay = chmods().all(|chmod| was_cut_short(chmod) || chmod.end > taker.start);
            !self.able_to_precede(index).any(|other| may_change(other, place))
                && (!may_stay || state.guards(place, *user))
                && chmods().all(|chmod| state.after(chmod).is_some_and(|next| next.guards(place, *user)))
        };
        self.unplaced().filter(|_| self.orders != Orders::All).find(is_forbidden)
    }

    /// One of the next calls to take a name away, if too few calls can have made that name by then.
    fn unsupplied(&self, place: Place, is_taken: bool) -> Option<usize> {
        let supply = |index| self.able_to_precede(index).filter(|other| may_fill(other, place)).count();
        let takers = self.unplaced().filter(|index| has_taken_away(self.calls[*index], place));
        let mut takers = takers.take(TAKERS_AHEAD).enumerate();
        takers
            .find(|(earlier, index)| supply(*index) + usize::from(is_taken) <= *earlier)
            .map(|(_, index)| index)
    }

    /// The other calls that are not yet placed, and began before this one ended.
    fn able_to_precede(&self, index: usize) -> impl Iterator<Item = &'a Observed> {
        let others = self.unplaced().filter(move |other| *other != index).map(|other| self.calls[other]);
        others.filter(move |other| other.start < self.calls[index].end)
    }

    fn unplaced(&self) -> impl Iterator<Item = usize> {
        (0..self.calls.len()).filter(|index| !self.placed[*index])
    }
}

/// Whether `later` has found the inode that `call` creates.
fn has_seen(later: &Observed, call: &Call) -> bool {
    let Call::Create(_, tag, _) = call.bare() else { return false };
    later.parts().iter().any(|it| matches!(it.ending, Ending::Ok(Output::Found(found)) if found.tag == *tag))
}

fn may_change(observed: &Observed, place: Place) -> bool {
    !changes_nothing(observed) && observed.call.places().any(|other| other == place)
}

/// Whether the call can make a name that is free.
fn may_fill(observed: &Observed, place: Place) -> bool {
    !changes_nothing(observed)
        && matches!(observed.call.bare(), Call::Create(to, ..) | Call::Link(_, to) | Call::Rename(_, to, _) if *to == place)
}

fn has_taken_away(observed: &Observed, place: Place) -> bool {
    let from = match observed.call.bare() {
        Call::Unlink(from) | Call::Rmdir(from) | Call::Rename(from, _, Rename::Replace) => from,
        _ => return false,
    };
    *from == place && matches!(observed.ending, Ending::Ok(_))
}

fn was_cut_short(observed: &Observed) -> bool {
    !matches!(observed.ending, Ending::Ok(_) | Ending::Refused(_))
}

fn changes_nothing(observed: &Observed) -> bool {
    match &observed.ending {
        // After this the inode has to stay deleted.
        Ending::Refused(sixfold_fs::Error::Gone(_)) => false,
        Ending::Refused(_) | Ending::Ok(Output::Conflict(_)) => true,
        _ => observed.call.is_read() || matches!(observed.call, Call::Prune(_)),
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use sixfold_fs::inode::Kind;
    use sixfold_fs::{Error, LogError};
    use sixfold_protocol::{InodeId, SetId};

    use super::*;
    use crate::ink::Ink;

    const FILE: Handle = Handle { tag: 1, inode: InodeId(2) };
    const DIR: Handle = Handle { tag: 2, inode: InodeId(3) };
    const A: Place = Place { dir: Handle::ROOT, letter: b'a' };
    const B: Place = Place { dir: Handle::ROOT, letter: b'b' };
    const DONE: Ending = Ending::Ok(Output::Done);

    type Step = (Call, Ending);

    fn ink(number: u64) -> Ink {
        Ink::default().next(16 * number).next(16)
    }

    fn write(number: u64, ending: Ending) -> Step {
        (Call::Write(FILE, 0, ink(number)), ending)
    }

    fn read(seen: &[Ink]) -> Step {
        let seen = seen.iter().flat_map(|ink| ink.to_bytes()).collect();
        (Call::Read(FILE, 0..100), Ending::Ok(Output::Bytes(seen)))
    }

    fn create(at: Place, new: Handle) -> Step {
        let kind = if new.inode.is_directory() { Kind::Directory } else { Kind::File };
        (Call::Create(at, new.tag, kind), Ending::Ok(Output::Found(new)))
    }

    /// Checks rounds that follow the creation of `FILE` at `A`. The steps of a round are concurrent.
    fn holds(rounds: &[&[Step]]) -> bool {
        let first: &[Step] = &[create(A, FILE)];
        let mut history = Vec::new();
        for (round, steps) in (0..).zip([first].iter().chain(rounds)) {
            history.extend(steps.iter().cloned().map(|(call, ending)| {
                let start = Duration::from_secs(2 * round);
                Observed {
                    call,
                    ending,
                    start,
                    end: start + Duration::from_secs(1),
                    referenced: true,
                    locks: Default::default(),
                }
            }));
        }
        linearizable(Handle::ROOT, &history).is_ok()
    }

    #[test]
    fn an_unknown_ending_on_a_file_with_a_name_is_caught_where_nothing_may_fail() {
        let (call, unknown) =
            write(0, Ending::Unknown(Error::Log(LogError::Unknown { inode: FILE.inode, down: Vec::new() })));
        assert!(holds(&[&[(call.clone(), unknown.clone())]]));
        let (start, end, locks) = Default::default();
        let observed = Observed { call, ending: unknown, start, end, referenced: false, locks };
        assert!(crate::check::Service::PROMPT.check(&observed, start).is_err());
    }

    #[test]
    fn concurrent_writes_take_either_order_but_only_one() {
        let both: &[Step] = &[write(1, DONE), write(2, DONE)];
        assert!(holds(&[both, &[read(&[ink(1)])]]));
        assert!(holds(&[both, &[read(&[ink(2)])]]));
        assert!(!holds(&[both, &[read(&[ink(1)])], &[read(&[ink(2)])]]));
    }

    #[test]
    fn stale_lost_and_torn_writes_are_caught() {
        assert!(holds(&[&[write(1, DONE)], &[write(2, DONE), read(&[ink(1)])]]));
        assert!(!holds(&[&[write(1, DONE)], &[write(2, DONE)], &[read(&[ink(1)])]]));
        assert!(!holds(&[&[write(1, DONE)], &[read(&[])]]));
        assert!(!holds(&[
            &[write(1, DONE)],
            &[write(2, DONE), read(&[ink(1).part(0, 8), ink(2).part(8, 8)])]
        ]));
    }

    #[test]
    fn a_crashed_write_must_stay_as_first_seen() {
        let crashed: &[Step] = &[write(1, Ending::Crashed)];
        assert!(holds(&[crashed, &[read(&[])], &[read(&[])]]));
        assert!(holds(&[crashed, &[read(&[ink(1)])], &[read(&[ink(1)])]]));
        assert!(!holds(&[crashed, &[read(&[])], &[read(&[ink(1)])]]));
        assert!(!holds(&[crashed, &[read(&[ink(1)])], &[read(&[])]]));
    }

    #[test]
    fn a_crowd_of_crashed_appends_excuses_no_wrong_answer() {
        let mut crashed = vec![(Call::Write(FILE, 1000, ink(0)), Ending::Crashed)];
        crashed.extend((1..=11).map(|number| (Call::Append(FILE, ink(number)), Ending::Crashed)));
        let append_at = |offset| [(Call::Append(FILE, ink(12)), Ending::Ok(Output::Offset(offset)))];
        assert!(holds(&[&crashed, &append_at(1032)]));
        assert!(!holds(&[&crashed, &append_at(1033)]));
    }

    #[test]
    fn a_write_that_failed_cleanly_must_be_absent() {
        let failed: &[Step] = &[write(1, Ending::Failed(Error::Log(LogError::Full(SetId(0)))))];
        assert!(holds(&[failed, &[read(&[])]]));
        assert!(!holds(&[failed, &[read(&[ink(1)])]]));
    }

    #[test]
    fn an_append_that_shows_twice_is_caught() {
        let append: &[Step] = &[(Call::Append(FILE, ink(1)), Ending::Ok(Output::Offset(0)))];
        assert!(holds(&[append, &[read(&[ink(1)])]]));
        assert!(!holds(&[append, &[read(&[ink(1), ink(1)])]]));
    }

    #[test]
    fn a_rename_seen_half_done_is_caught() {
        let rename = (Call::Rename(A, B, Rename::Replace), DONE);
        let list = |letters: &[u8]| (Call::List(Handle::ROOT), Ending::Ok(Output::Letters(letters.into())));
        assert!(holds(&[&[rename.clone(), list(b"a"), list(b"b")]]));
        assert!(!holds(&[&[rename.clone(), list(b"ab")]]));
        assert!(!holds(&[&[rename, list(b"")]]));
    }

    #[test]
    fn two_winners_of_one_name_are_caught() {
        let other = Handle { tag: 3, inode: InodeId(4) };
        assert!(holds(&[&[create(B, DIR), (create(B, other).0, Ending::Refused(Error::Exists))]]));
        assert!(!holds(&[&[create(B, DIR), create(B, other)]]));
    }

    #[test]
    fn a_long_history_needs_no_deep_stack() {
        let stat: &[Step] = &[(Call::Stat(FILE), Ending::Ok(Output::Stat { size: 0, links: 1 }))];
        let thread = std::thread::Builder::new().stack_size(128 << 10);
        std::thread::scope(|scope| thread.spawn_scoped(scope, || assert!(holds(&[stat; 3000]))).map(drop))
            .unwrap();
    }

    /// Forty names of their own, each for a new file.
    fn drafts() -> impl Iterator<Item = (Place, Handle)> {
        let file = |tag: u32| Handle { tag, inode: InodeId(2 * u64::from(tag)) };
        (200..240).map(move |letter| (Place { dir: Handle::ROOT, letter }, file(letter.into())))
    }

    fn look_up(at: Place, found: Handle) -> Step {
        (Call::Lookup(at), Ending::Ok(Output::Found(found)))
    }

    #[test]
    fn a_crowd_of_crashed_calls_on_names_is_decided_by_what_later_calls_find() {
        let creates = Vec::from_iter(drafts().map(|(at, new)| (create(at, new).0, Ending::Crashed)));
        let lookups = Vec::from_iter(drafts().map(|(at, new)| look_up(at, new)));
        let unlinks = Vec::from_iter(drafts().map(|(at, _)| (Call::Unlink(at), Ending::Crashed)));
        let list = |letters: &[u8]| [(Call::List(Handle::ROOT), Ending::Ok(Output::Letters(letters.into())))];
        assert!(holds(&[&creates, &lookups, &unlinks, &list(b"a")]));
        assert!(holds(&[&creates, &lookups, &unlinks, &list(&[b'a', 220])]));
    }

    /// Only a rename behind forty others shows that the `chmod` which has returned first came last.
    #[test]
    fn a_wrong_order_of_two_chmods_is_not_tried_with_every_order_of_a_crowd() {
        let set = |mode| (Call::SetMode(Handle::ROOT, mode), DONE);
        let creates = Vec::from_iter(drafts().map(|(at, new)| create(at, new)));
        let by_stranger = [(Call::As(crate::call::User { uid: 7, gid: 7 }, Box::new(Call::Unlink(A))), DONE)];
        let publishes = Vec::from_iter(drafts().map(|(at, _)| (Call::Rename(at, B, Rename::Replace), DONE)));
        assert!(holds(&[&creates, &[set(0o777), set(0o1777)], &publishes, &by_stranger]));
        assert!(!holds(&[&[set(0o777)], &[set(0o1777)], &by_stranger]));
    }

    #[test]
    fn a_directory_moved_below_itself_is_caught() {
        let rename = Call::Rename(B, Place { dir: DIR, letter: b'a' }, Rename::Replace);
        assert!(holds(&[&[create(B, DIR)], &[(rename.clone(), Ending::Refused(Error::Invalid))]]));
        assert!(!holds(&[&[create(B, DIR)], &[(rename, DONE)]]));
    }

    #[test]
    fn an_open_file_that_vanishes_is_caught() {
        let unlink: &[Step] = &[(Call::Unlink(A), DONE)];
        assert!(holds(&[unlink, &[read(&[])]]));
        assert!(!holds(&[unlink, &[(Call::Stat(FILE), Ending::Refused(Error::Gone(FILE.inode)))]]));
    }
}
