//! Searches for an order of the calls, one at a time, that explains all that they gave back.
//!
//! Each call must take effect between its start and its end. One that was cut short may instead take
//! no effect, but gets no longer: so once a later call has found it absent, it cannot turn up. A call
//! that failed cleanly is left out, so any trace of it is unexplained, as is an append that shows twice
//! or an acknowledged write that the last reads do not show.
//!
//! The search is Wing and Gong's, with Lowe's memory of the states that it has tried. A dozen overlapping calls
//! that were cut short have too many orders for it, if its first guess about one of them is wrong. It is then
//! run again on only the orders in which few of those take effect in a row. Twenty calls that a fault has held up are as
//! bad, so it is also run on the orders in which few calls in a row pass one that ended earlier. Such a search can find
//! an order, but never rule one out.

use std::hash::BuildHasher;
use std::ops::RangeInclusive;

use rustc_hash::{FxBuildHasher, FxHashSet};

use super::reference::Reference;
use crate::call::{Ending, Handle, Observed, Output};

/// Giving up counts as a failure, so that no history passes unchecked.
const STATES_MAX: usize = 2_000_000;
/// How many doubtful calls may take effect in a row, in each of the narrower searches.
const NARROWER: RangeInclusive<usize> = 1..=6;

/// Which calls a narrower search takes for doubtful.
#[derive(Clone, Copy, PartialEq)]
enum Doubt {
    CutShort,
    CutShortOrEarly,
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
    let (mut search, empty) = (Search::new(&calls, None, Doubt::CutShort), Reference::new(top));
    if search.extend(&empty) {
        return Ok(());
    }
    let gave_up = search.tried.len() >= STATES_MAX;
    let finds = |row_max, doubt| Search::new(&calls, Some(row_max), doubt).extend(&empty);
    if gave_up
        && NARROWER.into_iter().any(|row| finds(row, Doubt::CutShortOrEarly) || finds(row, Doubt::CutShort))
    {
        return Ok(());
    }
    let verdict = if gave_up { "the search gave up at" } else { "no order explains" };
    Err(format!("not linearizable: {verdict} {}", calls[search.best]))
}

struct Search<'a> {
    /// In order of their ends, which is the likeliest order of their effects.
    calls: &'a [&'a Observed],
    placed: Vec<bool>,
    tried: FxHashSet<u64>,
    /// The first call that no order has yet got past.
    best: usize,
    /// In a narrower search, how many doubtful calls may take effect in a row, and how many more now.
    row_max: Option<usize>,
    row_left: Option<usize>,
    doubt: Doubt,
}

impl<'a> Search<'a> {
    fn new(calls: &'a [&'a Observed], row_max: Option<usize>, doubt: Doubt) -> Self {
        let placed = vec![false; calls.len()];
        Self { calls, placed, tried: FxHashSet::default(), best: 0, row_max, row_left: row_max, doubt }
    }

    /// Whether the calls that are not yet placed can follow from `state`.
    fn extend(&mut self, state: &Reference) -> bool {
        let Some(first) = self.unplaced().next() else { return true };
        self.best = self.best.max(first);
        let key = FxBuildHasher.hash_one((&self.placed, self.row_left, state));
        if self.tried.len() >= STATES_MAX || !self.tried.insert(key) {
            return false;
        }
        let by = self.calls[first].end;
        let ready: Vec<usize> = self.unplaced().filter(|index| self.calls[*index].start < by).collect();

        // A call that changes nothing loses nothing by going as early as it can.
        let fits = |observed: &Observed| changes_nothing(observed) && state.after(observed).is_some();
        if let Some(index) = ready.iter().find(|index| fits(self.calls[**index])) {
            return self.place(*index, state, self.row_max);
        }
        let may_be_absent = was_cut_short(self.calls[first]);
        (may_be_absent && self.place(first, state, self.row_left))
            || ready.into_iter().any(|index| self.apply(index, state))
    }

    fn apply(&mut self, index: usize, state: &Reference) -> bool {
        let observed = self.calls[index];
        let is_early = self.doubt == Doubt::CutShortOrEarly && self.unplaced().next() != Some(index);
        let row_left = match self.row_left.filter(|_| was_cut_short(observed) || is_early) {
            Some(0) => return false,
            Some(left) => Some(left - 1),
            None => self.row_max,
        };
        let Some(next) = state.after(observed) else { return false };
        // Without this look ahead, the wrong order of two writes would show only at a far-off read.
        let spoils = self.unplaced().any(|later| state.spoils(&observed.call, self.calls[later]));
        !spoils && self.place(index, &next, row_left)
    }

    fn place(&mut self, index: usize, next: &Reference, row_left: Option<usize>) -> bool {
        let before = std::mem::replace(&mut self.row_left, row_left);
        self.placed[index] = true;
        let explained = self.extend(next);
        (self.placed[index], self.row_left) = (false, before);
        explained
    }

    fn unplaced(&self) -> impl Iterator<Item = usize> {
        (0..self.calls.len()).filter(|index| !self.placed[*index])
    }
}

fn was_cut_short(observed: &Observed) -> bool {
    !matches!(observed.ending, Ending::Ok(_) | Ending::Refused(_))
}

fn changes_nothing(observed: &Observed) -> bool {
    match &observed.ending {
        // After this the inode has to stay deleted.
        Ending::Refused(sixfold_fs::Error::Gone(_)) => false,
        Ending::Refused(_) | Ending::Ok(Output::Conflict(_)) => true,
        _ => observed.call.is_read(),
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use sixfold_fs::Rename;
    use sixfold_fs::inode::Kind;
    use sixfold_fs::{Error, LogError};
    use sixfold_protocol::{InodeId, SetId};

    use super::*;
    use crate::call::{Call, Place};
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
        let judged = crate::check::Service::PROMPT.judge(&call, unknown);
        assert!(!holds(&[&[(call, judged)]]));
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
