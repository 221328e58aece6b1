//! Tests of the checker. Each has a wrong history that it must reject, and a neighbour that it must accept.

use std::ops::Range;

use libc::{EACCES, EAGAIN, EINTR, EIO, ENOENT, EPERM, ESTALE};

use crate::call::Outcome::{Done, Failed, Opened};
use crate::call::*;
use crate::model::Tree;
use crate::witness::judge;

const TOP_NUMBER: u64 = 1;
/// The inode number of the file `a`, which every example starts with.
const FILE: u64 = 2;
const FD: Slot = FILES.start;

const fn caller(process: u8, mount: u8, uid: u32) -> Caller {
    Caller { process, mount, user: User { uid, groups: [uid; 2] } }
}
const HERE: Caller = caller(1, 0, 0);
const NEIGHBOUR: Caller = caller(2, 0, 0);
const THERE: Caller = caller(3, 1, 0);
const USER: Caller = caller(4, 0, 1001);

fn path(text: &str) -> Path {
    let name = |name| NAMES.iter().position(|known| *known == name).unwrap() as Name;
    Path { from: TOP, names: text.split('/').map(name).collect() }
}

fn rename(from: &str, to: &str) -> Call {
    Call::Rename(path(from), path(to), Renaming::Replace)
}

fn open(text: &str) -> Call {
    Call::Open(path(text), Access::Read, Opening::Existing, FD)
}

fn lock(api: LockApi, mode: LockMode, bytes: Range<u8>) -> Call {
    Call::Lock(FD, LockRequest { api, mode, bytes })
}

fn bytes(text: &[u8]) -> Outcome {
    let mut head = [0; HEAD];
    head.iter_mut().zip(text).for_each(|(place, byte)| *place = *byte);
    Outcome::Contents(Contents { size: text.len() as u64, head })
}

/// A history in which every caller has the file open as `FD`.
#[derive(Clone)]
struct History(Vec<Record>);

impl History {
    fn new() -> Self {
        let create = Call::Open(path("a"), Access::ReadWrite, Opening::Exclusive(0o666), FD);
        Self(Vec::new()).then(HERE, create, Opened(FILE))
    }

    /// Adds a call that starts after all the others have returned.
    fn then(mut self, caller: Caller, call: Call, outcome: Outcome) -> Self {
        let start = self.0.iter().map(|record| record.end + 1).max().unwrap_or(0);
        let describe =
            |slot| Description { serial: slot as u32, number: if slot == TOP { TOP_NUMBER } else { FILE } };
        let used: Vec<_> = call.slots().into_iter().map(describe).collect();
        let released = if matches!(call, Call::Close(_)) { used.clone() } else { Vec::new() };
        self.0.push(Record { caller, call, used, released, outcome, start, end: start + 1 });
        self
    }

    /// Adds a call that runs for as long as the last `count` calls do.
    fn during(self, count: usize, caller: Caller, call: Call, outcome: Outcome) -> Self {
        let (start, end) = (self.0[self.0.len() - count].start, self.0[self.0.len() - 1].end);
        let mut history = self.then(caller, call, outcome);
        let added = history.0.last_mut().unwrap();
        (added.start, added.end) = (start, end);
        history
    }

    fn verdict(&self) -> Result<(), String> {
        judge(&Tree::new(TOP_NUMBER, HERE.user), &self.0)
    }

    #[track_caller]
    fn is_accepted(&self) {
        self.verdict().unwrap_or_else(|witness| panic!("{witness}"));
    }

    #[track_caller]
    fn is_rejected(&self) {
        assert!(self.verdict().unwrap_err().starts_with("no order explains"));
    }

    /// Demands that a call which comes next may have the one outcome, and not the other.
    #[track_caller]
    fn next_gives(&self, caller: Caller, call: Call, right: Outcome, wrong: Outcome) {
        self.clone().then(caller, call.clone(), right).is_accepted();
        self.clone().then(caller, call, wrong).is_rejected();
    }
}

#[test]
fn a_race_to_rename_has_one_winner() {
    let won = History::new().then(HERE, rename("a", "b"), Done);
    won.clone().during(1, THERE, rename("a", "b"), Failed(ENOENT)).is_accepted();
    won.during(1, THERE, rename("a", "b"), Done).is_rejected();
}

#[test]
fn an_old_name_is_found_only_until_the_rename_returns() {
    let moved = History::new().then(THERE, rename("a", "b"), Done);
    moved.clone().during(1, HERE, open("a"), Opened(FILE)).is_accepted();
    moved.next_gives(HERE, open("a"), Failed(ENOENT), Opened(FILE));
}

#[test]
fn a_change_that_one_caller_has_seen_is_seen_by_the_next() {
    let seen = History::new().then(HERE, open("b"), Opened(FILE));
    let with_second_look =
        |outcome| seen.clone().then(NEIGHBOUR, open("a"), outcome).during(2, THERE, rename("a", "b"), Done);
    with_second_look(Failed(ENOENT)).is_accepted();
    with_second_look(Opened(FILE)).is_rejected();
}

/// The path `b/a` never leads to the file, but a walk can pass `b` before the first rename and find `a` after the second.
#[test]
fn a_path_is_walked_one_name_at_a_time_and_in_order() {
    let start = History::new().then(HERE, Call::Mkdir(path("b"), 0o777), Done);
    let renames = start.clone().then(THERE, rename("b", "c"), Done).then(THERE, rename("a", "c/a"), Done);
    renames.clone().during(2, HERE, open("b/a"), Opened(FILE)).is_accepted();
    renames.during(1, HERE, open("b/a"), Opened(FILE)).is_rejected();

    let start = start.then(HERE, rename("a", "b/a"), Done);
    let renames = start.then(THERE, rename("b/a", "a"), Done).then(THERE, rename("b", "c"), Done);
    renames.during(2, HERE, open("c/a"), Opened(FILE)).is_rejected();
}

#[test]
fn a_new_inode_cannot_pass_for_an_old_one() {
    let replaced = History::new().then(THERE, Call::Unlink(path("a")), Done).then(
        THERE,
        Call::Mkdir(path("a"), 0o777),
        Done,
    );
    replaced.next_gives(HERE, open("a"), Opened(FILE + 1), Opened(FILE));
}

#[test]
fn a_file_with_a_name_can_be_linked() {
    let history = History::new().then(THERE, Call::Link(path("a"), path("b")), Done);
    let history = history.then(HERE, Call::Unlink(path("a")), Done);
    history.next_gives(HERE, Call::Link(path("b"), path("a")), Done, Failed(ENOENT));
}

#[test]
fn a_listing_shows_the_names_that_stay() {
    let listing = |listed| Outcome::Listing(listed);
    let moved = History::new().then(THERE, rename("a", "b"), Done);
    moved.clone().during(1, HERE, Call::Readdir(TOP), listing([false; 3])).is_accepted();
    moved.next_gives(HERE, Call::Readdir(TOP), listing([false, true, false]), listing([false; 3]));
}

#[test]
fn a_replaced_symbolic_link_gives_its_new_target() {
    let link = |name, target| Call::Symlink(path(name), target);
    let history = History::new().then(THERE, link("b", 0), Done).then(THERE, link("c", 1), Done);
    let history = history.then(THERE, rename("c", "b"), Done);
    history.next_gives(HERE, Call::Readlink(path("b")), Outcome::Target(1), Outcome::Target(0));
}

#[test]
fn an_extended_attribute_is_seen_from_when_it_is_set_until_it_is_removed() {
    let (value, none) = (Outcome::Byte(Some(b'A')), Failed(libc::ENODATA));
    let set = History::new().then(THERE, Call::SetXattr(FD, Some(b'A')), Done);
    set.next_gives(HERE, Call::GetXattr(FD), value.clone(), none.clone());
    set.then(THERE, Call::SetXattr(FD, None), Done).next_gives(HERE, Call::GetXattr(FD), none, value);
}

#[test]
fn a_read_of_one_byte_sees_the_last_write_and_the_end_of_the_file() {
    let written = History::new().then(THERE, Call::Pwrite(FD, 2, b'A'), Done);
    written.next_gives(HERE, Call::PreadByte(FD, 2), Outcome::Byte(Some(b'A')), Outcome::Byte(None));
    written.next_gives(HERE, Call::PreadByte(FD, 3), Outcome::Byte(None), Outcome::Byte(Some(0)));
}

#[test]
fn permissions_bind_as_soon_as_they_change() {
    let given = History::new().then(THERE, Call::Chown(path("a"), USER.user.uid), Done);
    given.next_gives(USER, Call::Chmod(Path::of(FD), 0o777), Done, Failed(EPERM));
    let taken = given.then(THERE, Call::Chown(path("a"), 0), Done);
    taken.next_gives(USER, Call::Chmod(Path::of(FD), 0o777), Failed(EPERM), Done);
    taken.next_gives(USER, open("a"), Opened(FILE), Failed(EACCES));
    taken.then(THERE, Call::Chmod(path("a"), 0o600), Done).next_gives(
        USER,
        open("a"),
        Failed(EACCES),
        Opened(FILE),
    );
}

#[test]
fn a_new_owner_may_be_refused_through_a_descriptor_only_until_its_paused_mount_has_looked() {
    let fchmod = Call::Chmod(Path::of(FD), 0o777);
    let given = History::new().then(HERE, Call::FallBehind, Done).then(
        THERE,
        Call::Chown(path("a"), USER.user.uid),
        Done,
    );
    given.clone().then(USER, fchmod.clone(), Failed(EPERM)).is_accepted();
    given.then(NEIGHBOUR, open("a"), Opened(FILE)).next_gives(USER, fchmod, Done, Failed(EPERM));
}

#[test]
fn rmdir_may_give_estale_only_for_an_open_directory_during_a_rename_elsewhere() {
    let made = History::new().then(THERE, Call::Mkdir(path("b"), 0o777), Done);
    let racing = |opener, mover| {
        let moved =
            made.clone().then(opener, open("b"), Opened(FILE + 1)).then(mover, rename("b", "c"), Done);
        moved.during(1, HERE, Call::Rmdir(path("b")), Failed(ESTALE))
    };
    racing(NEIGHBOUR, THERE).is_accepted();
    racing(THERE, THERE).is_rejected();
    racing(NEIGHBOUR, NEIGHBOUR).is_rejected();
}

#[test]
fn only_a_move_of_that_directory_during_the_call_excuses_estale() {
    let made = History::new().then(THERE, Call::Mkdir(path("c"), 0o777), Done);
    let held = made.then(NEIGHBOUR, open("c"), Opened(FILE + 1)).then(THERE, rename("c", "b"), Done);
    for call in [Call::Rmdir(path("b")), open("b"), rename("a", "b")] {
        let during =
            |other| held.clone().then(THERE, other, Done).during(1, HERE, call.clone(), Failed(ESTALE));
        during(rename("b", "c")).is_accepted();
        during(Call::Rename(path("a"), path("b"), Renaming::Exchange)).is_accepted();
        during(rename("a", "c")).is_rejected();
        during(rename("b", "b")).is_rejected();
    }
}

#[test]
fn a_sticky_directory_keeps_the_files_of_others() {
    History::new().next_gives(USER, Call::Unlink(path("a")), Done, Failed(EPERM));
    let sticky = History::new().then(THERE, Call::Chmod(Path::of(TOP), 0o1777), Done);
    sticky.next_gives(USER, Call::Unlink(path("a")), Failed(EPERM), Done);
}

#[test]
fn every_append_shows_once() {
    let appended = History::new().then(THERE, Call::Append(FD), Done).during(1, HERE, Call::Append(FD), Done);
    appended.next_gives(HERE, Call::Pread(FD), bytes(b"++"), bytes(b"+++"));
    appended.next_gives(HERE, Call::Sendfile(FD), bytes(b"++"), bytes(b"+"));
}

/// Only the last call shows in which order the first two have landed.
#[test]
fn a_long_queue_of_writers_does_not_wear_the_search_out() {
    let first = History::new().then(HERE, Call::Pwrite(FD, 0, b'a'), Done);
    let mut queued =
        first.during(1, THERE, Call::Pwrite(FD, 0, b'b'), Done).then(HERE, Call::Append(FD), Done);
    for (count, byte) in (1..).zip(b'A'..=b'X') {
        queued = queued.during(count, NEIGHBOUR, Call::Pwrite(FD, 2, byte), Done);
    }
    queued.next_gives(HERE, Call::Sendfile(FD), bytes(b"a+C"), bytes(b"a+Z"));
    queued.next_gives(HERE, Call::Sendfile(FD), bytes(b"b+C"), bytes(b"b+?"));
}

#[test]
fn a_sendfile_or_a_copy_may_be_interrupted_only_by_a_truncation_elsewhere_and_a_change_here() {
    for call in [Call::Sendfile(FD), Call::CopyRange(FD, 0)] {
        let beside = |[first, second]: [Caller; 2]| {
            let cut = History::new().then(first, Call::Truncate(FD, 2), Done);
            cut.then(second, Call::Truncate(FD, 1), Done).during(1, HERE, call.clone(), Failed(EINTR))
        };
        beside([THERE, NEIGHBOUR]).is_accepted();
        beside([NEIGHBOUR, THERE]).is_rejected();
        beside([NEIGHBOUR, NEIGHBOUR]).is_rejected();
    }
}

#[test]
fn an_append_is_never_refused() {
    let after =
        |caller, call| History::new().then(caller, call, Done).then(HERE, Call::Append(FD), Failed(EINTR));
    after(THERE, Call::Truncate(FD, 0)).is_rejected();
    after(NEIGHBOUR, Call::FallBehind).is_rejected();
    after(NEIGHBOUR, Call::Truncate(FD, 0)).is_rejected();
    after(THERE, Call::FallBehind).is_rejected();
    after(THERE, Call::Append(FD)).is_rejected();
}

/// A `sendfile` is recorded from the start of its `open`, which here comes before the last two calls or before the last.
#[test]
fn sendfile_has_no_false_size_after_a_resize_elsewhere_and_then_an_append_here() {
    let sent = |size, text| {
        let written = History::new().then(HERE, Call::Pwrite(FD, 0, b'a'), Done);
        let resized = written.then(THERE, Call::Truncate(FD, size), Done);
        resized.then(NEIGHBOUR, Call::Append(FD), Done).during(2, HERE, Call::Sendfile(FD), bytes(text))
    };
    sent(0, b"a").is_accepted();
    sent(0, b"+").is_accepted();
    sent(0, b"+\0").is_rejected();
    sent(3, b"a\0\0+").is_accepted();
    sent(3, b"a\0").is_rejected();
}

#[test]
fn a_store_changes_its_own_byte_and_nothing_else() {
    let start = History::new().then(HERE, Call::Pwrite(FD, 1, b'a'), Done);
    let read = |change, text| {
        let changed = start.clone().then(THERE, change, Done).during(1, HERE, Call::Store(FD, 0, b'S'), Done);
        changed.then(THERE, Call::Pread(FD), bytes(text))
    };
    read(Call::Pwrite(FD, 1, b'b'), b"Sb").is_accepted();
    read(Call::Pwrite(FD, 1, b'b'), b"Sa").is_rejected();
    read(Call::Pwrite(FD, 1, b'b'), b"\0b").is_rejected();
    read(Call::Truncate(FD, 0), b"").is_accepted();
    read(Call::Truncate(FD, 0), b"S").is_rejected();
}

#[test]
fn a_copy_takes_no_zero_from_a_truncation_that_cuts_its_page() {
    let copied = |size, text| {
        let start = History::new().then(HERE, Call::Pwrite(FD, 2, b'a'), Done);
        let cut = start.then(NEIGHBOUR, Call::Truncate(FD, size), Done);
        cut.during(1, HERE, Call::CopyRange(FD, 0), Done).then(THERE, Call::Pread(FD), bytes(text))
    };
    copied(2, b"a\0").is_accepted();
    copied(2, b"\0\0").is_rejected();
    copied(3, b"\0\0a").is_rejected();
    copied(0, b"\0").is_rejected();
}

#[test]
fn a_copy_takes_a_byte_that_the_file_has() {
    let start = History::new().then(THERE, Call::Pwrite(FD, 2, b'a'), Done);
    let copied = start.clone().then(HERE, Call::CopyRange(FD, 0), Done);
    copied.clone().then(THERE, Call::Pread(FD), bytes(b"a\0a")).is_accepted();
    copied.then(THERE, Call::Pread(FD), bytes(b"\0\0a")).is_rejected();
    start.then(HERE, Call::CopyRange(FD, 0), Outcome::Byte(None)).is_rejected();
}

#[test]
fn an_interrupted_waiter_may_have_held_the_lock_only_if_its_mount_then_lost_its_locks() {
    let request = LockRequest { api: LockApi::Flock, mode: LockMode::Exclusive, bytes: 0..0 };
    let take = Call::Lock(FD, request.clone());
    let held = History::new().then(HERE, take.clone(), Done);
    let freed = held.then(HERE, lock(LockApi::Flock, LockMode::Unlock, 0..0), Done);
    let refused = freed.then(HERE, take.clone(), Failed(EAGAIN));
    let waited = |history: History, calls| {
        history.during(calls, THERE, Call::LockWait(FD, request.clone()), Failed(EINTR))
    };
    waited(refused.clone(), 2).is_rejected();
    waited(refused.clone().then(NEIGHBOUR, Call::LoseLocks, Done), 3).is_rejected();
    waited(refused.then(THERE, Call::LoseLocks, Done), 3).next_gives(HERE, take, Done, Failed(EAGAIN));
}

#[test]
fn an_interrupted_upgrade_may_have_held_the_lock_only_if_its_mount_then_lost_its_locks() {
    let upgrade = LockRequest { api: LockApi::Fcntl, mode: LockMode::Exclusive, bytes: 0..2 };
    let shared = History::new().then(THERE, lock(LockApi::Fcntl, LockMode::Shared, 1..2), Done);
    let refused = shared.then(HERE, lock(LockApi::Fcntl, LockMode::Exclusive, 0..1), Failed(EAGAIN));
    let waited = |history: History, calls| {
        history.during(calls, THERE, Call::LockWait(FD, upgrade.clone()), Failed(EINTR))
    };
    waited(refused.clone(), 1).is_rejected();
    waited(refused.then(THERE, Call::LoseLocks, Done), 2).is_accepted();
}

#[test]
fn a_waiter_that_has_met_a_holder_may_be_handed_the_lock_later_without_hearing_of_it() {
    let range = |mode| LockRequest { api: LockApi::Fcntl, mode, bytes: 0..2 };
    let (take, free) = (Call::Lock(FD, range(LockMode::Exclusive)), Call::Lock(FD, range(LockMode::Unlock)));
    let refused =
        History::new().then(HERE, take.clone(), Done).then(HERE, free, Done).then(HERE, take, Failed(EAGAIN));
    let waited = |history: History, calls| {
        history.during(calls, THERE, Call::LockWait(FD, range(LockMode::Exclusive)), Failed(EINTR))
    };
    waited(refused.clone(), 2).is_rejected();
    waited(refused.then(THERE, Call::LoseLocks, Done), 3).is_accepted();
}

#[test]
fn a_lost_lock_need_not_stop_a_change_that_began_before_it_was_granted() {
    let take = || lock(LockApi::Fcntl, LockMode::Exclusive, 0..4);
    let lost = History::new().then(HERE, take(), Done).then(HERE, Call::LoseLocks, Done);
    let seen = lost.then(THERE, take(), Done).then(THERE, Call::Pread(FD), bytes(b""));
    let landed = seen.then(THERE, Call::Pread(FD), bytes(b"+"));
    landed.clone().during(5, NEIGHBOUR, Call::Append(FD), Done).is_accepted();
    landed.during(4, NEIGHBOUR, Call::Append(FD), Done).is_rejected();
}

#[test]
fn a_change_that_began_under_a_lock_is_not_exempted_by_a_later_lock() {
    let take = |bytes| lock(LockApi::Fcntl, LockMode::Exclusive, bytes);
    for again in [0..2, 2..4] {
        let held = History::new().then(HERE, take(0..2), Done).then(HERE, take(again), Done);
        let lost = held.then(HERE, Call::LoseLocks, Done).then(THERE, take(0..4), Done);
        let landed = lost.then(THERE, Call::Pread(FD), bytes(b"")).then(THERE, Call::Pread(FD), bytes(b"+"));
        landed.clone().during(6, NEIGHBOUR, Call::Append(FD), Done).is_accepted();
        landed.during(5, NEIGHBOUR, Call::Append(FD), Done).is_rejected();
    }
}

#[test]
fn range_locks_conflict_by_the_byte_and_go_with_any_close() {
    let exclusive = |bytes| lock(LockApi::Fcntl, LockMode::Exclusive, bytes);
    let locked = History::new().then(HERE, exclusive(0..2), Done);
    locked.next_gives(THERE, exclusive(1..3), Failed(EAGAIN), Done);
    locked.next_gives(THERE, exclusive(2..3), Done, Failed(EAGAIN));

    let request = LockRequest { api: LockApi::Ofd, mode: LockMode::Shared, bytes: 1..4 };
    let conflict = |bytes| Outcome::Conflict(Some((LockMode::Exclusive, bytes)));
    let twice = locked.clone().then(HERE, exclusive(3..4), Done);
    twice.next_gives(THERE, Call::GetLock(FD, request), conflict(0..2), conflict(3..4));

    let mut closed = locked.then(HERE, Call::Close(FD), Done);
    closed.0.last_mut().unwrap().released.clear();
    closed.next_gives(THERE, exclusive(0..2), Done, Failed(EAGAIN));
}

#[test]
fn only_other_mounts_may_meet_a_lock_after_its_last_close_and_not_for_ever() {
    let flock = lock(LockApi::Flock, LockMode::Exclusive, 0..1);
    let closed = History::new().then(HERE, flock.clone(), Done).then(HERE, Call::Close(FD), Done);
    closed.clone().then(THERE, flock.clone(), Failed(EAGAIN)).is_accepted();
    closed.next_gives(NEIGHBOUR, flock, Done, Failed(EAGAIN));
    closed.next_gives(THERE, Call::AwaitUnlocked(FD), Done, Failed(EAGAIN));
}

#[test]
fn a_mount_that_has_lost_a_lock_cannot_change_the_file_until_it_unlocks() {
    let range = |mode, bytes| lock(LockApi::Fcntl, mode, bytes);
    let locked = History::new().then(HERE, range(LockMode::Exclusive, 0..4), Done);
    locked.next_gives(NEIGHBOUR, Call::Append(FD), Done, Failed(EIO));

    let silent = locked.then(HERE, Call::LoseLocks, Done);
    silent.clone().then(NEIGHBOUR, Call::Append(FD), Done).is_accepted();
    let lost = silent.then(THERE, range(LockMode::Exclusive, 0..1), Done);
    let lost = lost.then(HERE, range(LockMode::Unlock, 2..4), Done);
    for change in [Call::Append(FD), Call::Chmod(path("a"), 0o600), Call::Unlink(path("a")), rename("a", "b")]
    {
        lost.next_gives(NEIGHBOUR, change, Failed(EIO), Done);
    }
    lost.then(HERE, range(LockMode::Unlock, 0..2), Done).next_gives(
        NEIGHBOUR,
        Call::Append(FD),
        Done,
        Failed(EIO),
    );
}

#[test]
fn a_lock_call_that_a_long_pause_cut_short_binds_its_mount_only_by_an_earlier_lock() {
    let range = |bytes| lock(LockApi::Fcntl, LockMode::Exclusive, bytes);
    let passed = |history: History| {
        let failed = history.then(HERE, Call::LoseLocks, Done).during(1, HERE, range(0..1), Failed(EIO));
        let met = failed.during(1, THERE, range(0..1), Failed(EAGAIN));
        met.then(THERE, range(0..2), Done).then(HERE, Call::Append(FD), Done)
    };
    passed(History::new()).is_accepted();
    passed(History::new().then(HERE, range(1..2), Done)).is_rejected();
}

#[test]
fn only_a_mount_that_may_have_lost_a_lock_is_refused_changes_to_other_files() {
    let (range, mkdir) = (|mode| lock(LockApi::Fcntl, mode, 0..4), || Call::Mkdir(path("b"), 0o777));
    let locked = History::new().then(HERE, range(LockMode::Exclusive), Done);
    locked.next_gives(HERE, mkdir(), Done, Failed(EIO));
    let silent = locked.then(HERE, Call::LoseLocks, Done);
    silent.next_gives(THERE, mkdir(), Done, Failed(EIO));
    let refused = silent.then(HERE, mkdir(), Failed(EIO));
    refused.next_gives(THERE, mkdir(), Done, Failed(libc::EEXIST));
    refused.then(HERE, range(LockMode::Unlock), Done).next_gives(HERE, mkdir(), Done, Failed(EIO));
}

#[test]
fn a_lost_lock_excuses_nothing_after_its_close() {
    let create = |name| Call::Open(path(name), Access::Read, Opening::Create(0o666), FD + 1);
    let locked = History::new().then(HERE, lock(LockApi::Flock, LockMode::Exclusive, 0..0), Done);
    let silent = locked.then(HERE, Call::LoseLocks, Done);
    silent.clone().then(HERE, create("b"), Failed(EIO)).is_accepted();
    silent.then(HERE, Call::Close(FD), Done).next_gives(HERE, create("b"), Opened(FILE + 1), Failed(EIO));
}

#[test]
fn a_lost_lock_excuses_only_its_mounts_reads_and_only_until_the_unlock() {
    let flock = |mode| lock(LockApi::Flock, mode, 0..0);
    let read = |history: History, caller| history.then(caller, Call::Pread(FD), Failed(libc::ENOLCK));
    let locked = History::new().then(HERE, flock(LockMode::Exclusive), Done);
    let silent = locked.clone().then(HERE, Call::LoseLocks, Done);
    read(silent.clone(), HERE).is_accepted();
    read(locked, HERE).is_rejected();
    read(silent.clone(), THERE).is_rejected();
    for outcome in [Done, Failed(EIO)] {
        read(silent.clone().then(HERE, flock(LockMode::Unlock), outcome), HERE).is_rejected();
    }
}

#[test]
fn a_write_that_a_long_pause_cut_short_stays_as_first_seen() {
    let failed =
        History::new().then(HERE, Call::LoseLocks, Done).during(1, HERE, Call::Append(FD), Failed(EIO));
    for (first, other) in [(bytes(b""), bytes(b"+")), (bytes(b"+"), bytes(b""))] {
        failed.clone().then(THERE, Call::Pread(FD), first.clone()).next_gives(
            THERE,
            Call::Pread(FD),
            first,
            other,
        );
    }
}

#[test]
fn an_open_file_outlives_its_name_unless_its_mount_was_silent() {
    let removed = History::new().then(THERE, Call::Unlink(path("a")), Done);
    removed.next_gives(HERE, Call::Pread(FD), bytes(b""), Failed(ESTALE));
    removed.then(HERE, Call::LoseLeases, Done).then(HERE, Call::Pread(FD), Failed(ESTALE)).is_accepted();
}

#[test]
fn a_witness_leaves_out_the_looks_that_prove_nothing() {
    let looked = (0..50)
        .fold(History::new(), |history, _| history.then(HERE, Call::Access(path("a"), Access::Read), Done));
    let history = looked.then(THERE, rename("a", "b"), Done).then(HERE, open("a"), Opened(FILE));
    let witness = history.verdict().unwrap_err();
    assert!(witness.contains("Rename(a, b, Replace) = 0") && !witness.contains("Access"), "{witness}");
}
