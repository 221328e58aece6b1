//! The order in which a home runs the attempts of a directory's errands (rules 9 and 10). No answer rests on it.

use std::collections::{BTreeMap, VecDeque};
use std::future::poll_fn;
use std::task::{Poll, Waker};

use futures::channel::oneshot;
use parking_lot::Mutex;
use sixfold_protocol::InodeId;
use sixfold_protocol::hash::HashMap;

use super::Place;
use crate::item::{DirEntry, Name};

/// How many attempts run in one directory at once. This also bounds the intents that they leave in a source's log entries.
const ROOM: u32 = 256;

/// A name, or its whole directory.
type Key = (InodeId, Option<Name>);
/// What a name leads to.
pub(super) type Entry = Option<DirEntry>;

#[derive(Default)]
pub(super) struct Lines(Mutex<HashMap<Key, Line>>);

#[derive(Default)]
struct Line {
    /// The room that the running attempts take.
    taken: u32,
    waiting: VecDeque<(u32, oneshot::Sender<()>)>,
    places: BTreeMap<u64, Standing>,
    /// Numbers the places, and their requests to the directory.
    count: u64,
}

struct Standing {
    /// What the name will lead to before this attempt. Only the first place may not know.
    forecast: Option<Entry>,
    to: Entry,
    /// Its source has voted.
    is_ready: bool,
    /// The number of its request to the directory, while that is unanswered.
    request: Option<u64>,
    waker: Option<Waker>,
}

/// An attempt's right to run.
pub(super) struct Turn<'a> {
    name: Room<'a>,
    _directory: Room<'a>,
}

struct Room<'a> {
    lines: &'a Lines,
    key: Key,
    size: u32,
}

/// An attempt's place in the line for its name. Its methods give `None` once it has been passed over.
pub(super) struct Spot<'a> {
    room: &'a Room<'a>,
    number: u64,
    pub(super) has_committed: bool,
}

impl Lines {
    /// Waits for an attempt's turn, in the order of arrival. Unless it `shares` the name, it has that to itself.
    pub(super) async fn await_turn(&self, (dir, name): &Place, shares: bool) -> Turn<'_> {
        let name = self.enter((*dir, Some(name.clone())), if shares { 1 } else { ROOM }).await;
        Turn { name, _directory: self.enter((*dir, None), 1).await }
    }

    async fn enter(&self, key: Key, size: u32) -> Room<'_> {
        let (admit, admitted) = oneshot::channel();
        self.with(&key, |line| line.waiting.push_back((size, admit)));
        _ = admitted.await;
        Room { lines: self, key, size }
    }

    /// Changes a line, and lets in whoever then has room.
    fn with<T>(&self, key: &Key, change: impl FnOnce(&mut Line) -> T) -> T {
        let lines = &mut *self.0.lock();
        let line = lines.entry(key.clone()).or_default();
        let result = change(line);
        while let Some((size, admit)) = line.waiting.pop_front_if(|(size, _)| line.taken + *size <= ROOM) {
            line.taken += admit.send(()).map_or(0, |()| size);
        }
        if line.taken == 0 {
            lines.remove(key);
        }
        result
    }
}

impl Line {
    fn ahead_of(&self, number: u64) -> Option<(&u64, &Standing)> {
        self.places.range(..number).next_back()
    }

    fn wake_behind(&mut self, number: u64) -> Option<&mut Standing> {
        let (_, behind) = self.places.range_mut(number + 1..).next()?;
        behind.waker.take().into_iter().for_each(Waker::wake);
        Some(behind)
    }

    /// A place that has not committed leaves its victim to the one behind it. No other forecast changes.
    fn leave(&mut self, number: u64, has_committed: bool) {
        if let Some(left) = self.places.remove(&number)
            && let Some(behind) = self.wake_behind(number).filter(|_| !has_committed)
        {
            behind.forecast = left.forecast;
        }
    }
}

impl Room<'_> {
    fn with<T>(&self, change: impl FnOnce(&mut Line) -> T) -> T {
        self.lines.with(&self.key, change)
    }
}

impl Drop for Room<'_> {
    fn drop(&mut self) {
        self.with(|line| line.taken -= self.size);
    }
}

impl Turn<'_> {
    pub(super) fn is_shared(&self) -> bool {
        self.name.size < ROOM
    }

    /// Takes the last place, for an attempt that is to point the name `to` an entry.
    pub(super) fn join(&self, to: Entry) -> Spot<'_> {
        let number = self.name.with(|line| {
            line.count += 1;
            let forecast = line.places.last_key_value().map(|(_, last)| last.to);
            line.places
                .insert(line.count, Standing { forecast, to, is_ready: false, request: None, waker: None });
            line.count
        });
        Spot { room: &self.name, number, has_committed: false }
    }
}

impl Spot<'_> {
    pub(super) fn is_first(&self) -> bool {
        self.room.with(|line| line.ahead_of(self.number).is_none())
    }

    /// Notes that the source has voted, and returns whether the attempt still has this place.
    pub(super) fn note_ready(&self) -> bool {
        self.room.with(|line| line.places.get_mut(&self.number).map(|own| own.is_ready = true)).is_some()
    }

    /// Passes over the places ahead whose sources have not voted.
    pub(super) fn pass_unready(&self) {
        self.room.with(|line| {
            let unready = line.places.range(..self.number).filter(|(_, ahead)| !ahead.is_ready);
            Vec::from_iter(unready.map(|(number, _)| *number))
                .into_iter()
                .for_each(|it| line.leave(it, false));
        })
    }

    /// The victim, if the line knows it.
    pub(super) fn forecast(&self) -> Option<Entry> {
        self.room.with(|line| line.places.get(&self.number)?.forecast)
    }

    /// Tells the first place what the name leads to.
    pub(super) fn note_found(&self, found: Entry) -> Entry {
        self.room.with(|line| line.places.get_mut(&self.number).map(|own| own.forecast = Some(found)));
        found
    }

    /// Waits until the place ahead has asked the directory, and then this one must ask before its task waits again. But it gives
    /// `false` as soon as the forecast is another than `victim`.
    pub(super) async fn await_asking(&self, victim: Entry) -> Option<bool> {
        let poll = |line: &mut Line, waker: &Waker| {
            let must_wait = line.ahead_of(self.number).is_some_and(|(_, ahead)| ahead.request.is_none());
            let Some(own) = line.places.get_mut(&self.number) else { return Poll::Ready(None) };
            if own.forecast != Some(victim) {
                return Poll::Ready(Some(false));
            } else if must_wait {
                own.waker = Some(waker.clone());
                return Poll::Pending;
            }
            line.count += 1;
            own.request = Some(line.count);
            line.wake_behind(self.number);
            Poll::Ready(Some(true))
        };
        poll_fn(|context| self.room.with(|line| poll(line, context.waker()))).await
    }

    /// Notes that the directory has found the vote outdated which named this `victim`. Gives whether no other place is to blame.
    ///
    /// The directory answers in order. So an earlier request that is still unanswered is waiting for an intent on its source, whose
    /// transaction may be waiting for this one. That place is passed over.
    pub(super) fn note_outdated(&self, victim: Entry) -> Option<bool> {
        self.room.with(|line| {
            let request = line.places.get_mut(&self.number)?.request.take();
            if let Some((&ahead, standing)) = line.ahead_of(self.number) {
                if standing.request.is_some() && standing.request < request {
                    line.leave(ahead, false);
                }
                return Some(false);
            }
            Some(line.places.get_mut(&self.number)?.forecast.take_if(|it| *it == victim).is_some())
        })
    }
}

impl Drop for Spot<'_> {
    fn drop(&mut self) {
        self.room.with(|line| line.leave(self.number, self.has_committed));
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;
    use crate::inode::Kind;

    fn file(number: usize) -> Entry {
        Some(DirEntry::new(InodeId(number as u64), Kind::File))
    }

    fn turn(lines: &Lines) -> Turn<'_> {
        lines.await_turn(&(InodeId::ROOT, "name".into()), true).now_or_never().expect("there is room")
    }

    /// The name leads to file 0, and the places bring the files from 1 on. All have asked the directory.
    fn line_up<'a>(turn: &'a Turn<'a>) -> [Spot<'a>; 3] {
        let spots = [1, 2, 3].map(|number| turn.join(file(number)));
        spots[0].note_found(file(0));
        spots.iter().zip(0..).for_each(|(spot, victim)| assert_eq!(ask(spot, victim), Some(true)));
        spots
    }

    /// Gives nothing if the place must wait.
    fn ask(spot: &Spot, victim: usize) -> Option<bool> {
        spot.await_asking(file(victim)).now_or_never().map(|may| may.expect("it has its place"))
    }

    #[test]
    fn only_the_place_behind_a_failure_gets_another_victim() {
        let lines = Lines::default();
        let turn = turn(&lines);
        let [first, second, third] = line_up(&turn);
        drop(first);
        assert_eq!([second.note_outdated(file(1)), third.note_outdated(file(2))], [Some(false); 2]);
        assert_eq!([ask(&third, 2), ask(&second, 1)], [None, Some(false)]);
        assert_eq!([ask(&second, 0), ask(&third, 2)], [Some(true); 2]);
    }

    #[test]
    fn only_the_first_place_loses_to_another_driver() {
        let lines = Lines::default();
        let turn = turn(&lines);
        let spots = line_up(&turn);
        assert_eq!([0, 1, 2].map(|it| spots[it].note_outdated(file(it))), [true, false, false].map(Some));
        assert_eq!(spots.each_ref().map(Spot::forecast), [None, Some(file(1)), Some(file(2))]);
    }

    #[test]
    fn a_place_whose_vote_waits_at_the_directory_is_passed_over() {
        let lines = Lines::default();
        let turn = turn(&lines);
        let [first, second, _third] = line_up(&turn);
        assert_eq!(second.note_outdated(file(1)), Some(false));
        assert_eq!((ask(&second, 0), first.note_outdated(file(0))), (Some(true), None));
    }

    #[test]
    fn places_that_are_not_ready_are_passed_and_leave_their_victim() {
        let lines = Lines::default();
        let turn = turn(&lines);
        let [first, second, third, fourth] = [1, 2, 3, 4].map(|number| turn.join(file(number)));
        first.note_found(file(0));
        assert!(second.note_ready() && third.note_ready());
        assert_eq!([ask(&second, 1), ask(&third, 2)], [None; 2]);
        third.pass_unready();
        assert_eq!([first.note_ready(), fourth.note_ready()], [false, true]);
        assert_eq!([ask(&second, 1), ask(&second, 0), ask(&third, 2)], [false, true, true].map(Some));
    }
}
