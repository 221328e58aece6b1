//! What a server does about requests that are well formed, and wrong only beside what it knows.

use std::time::Duration;

use rustix::time::{ClockId, clock_gettime};
use sixfold_protocol::entry::{LogEntry, Redundancy, ReplicaState};
use sixfold_protocol::item::Key;
use sixfold_protocol::level::Level;
use sixfold_protocol::message::{Data, HeldAdvisoryLocks, InodeReply, InodeRequest, Reply, Request, Want};
use sixfold_protocol::query::{Answer, Query};
use sixfold_protocol::reference::Flags;
use sixfold_protocol::validate::{REFERENCES_MAX, STEP_MAX};
use sixfold_protocol::{FRAGMENT, GrantId, InodeId, STRIPE, SetId, TermId, Version};
use sixfold_server::Limits;

use crate::rig::{INODE, Replies, Rig, answers, entry, granted, lock, recovery_entry};

const HONEST: u64 = 1;
/// A client of another credential.
const HOSTILE: u64 = 1 << 48;

fn rig() -> Rig {
    let mut rig = Rig::with_limits(Limits::tiny());
    [HONEST, HOSTILE].into_iter().for_each(|client| drop(rig.hello(client, client)));
    rig
}

fn append(entry: LogEntry, committed: Version) -> Request {
    Request::Inode(INODE, InodeRequest::Append { entry: entry.into(), committed })
}

fn lock_on(number: usize) -> Request {
    let Request::Inode(_, request) = lock(HOSTILE) else { unreachable!() };
    Request::Inode(InodeId::new(1 + number as u64, SetId(0), false), request)
}

fn replica_state(rig: &mut Rig) -> ReplicaState {
    rig.sync();
    let answers = answers(rig.send(HONEST, Request::Query(0, Query::Inspect(vec![INODE]))));
    let [Answer::Inspected(copies)] = &answers[..] else { panic!("{answers:?}") };
    copies[0].replica_state
}

fn refusal(replies: &Replies) -> Option<&str> {
    replies
        .iter()
        .find_map(|(_, reply)| if let Reply::Rejected(reason) = reply { Some(&**reason) } else { None })
}

fn is_promised(replies: &Replies) -> bool {
    replies.iter().any(|(_, reply)| matches!(reply, Reply::Inode(_, InodeReply::Promised(..))))
}

#[test]
fn many_credentials_together_get_only_so_many_locks_and_leave_some_to_a_modest_one() {
    let (mut rig, limit) = (rig(), Limits::tiny().locks);
    for hog in 2..8 {
        let client = hog * HOSTILE;
        rig.hello(client, client);
        (0..limit / 2).for_each(|number| drop(rig.send(client, lock_on(hog as usize * limit + number))));
    }
    assert!(rig.server.footprint().locks <= 2 * limit + limit / 8);
    assert!(granted(&rig.send(HONEST, lock(HONEST))).is_some());
}

#[test]
fn nobody_writes_or_gets_a_promise_under_another_sessions_grant() {
    let mut rig = rig();
    let grant = granted(&rig.send(HONEST, lock(HONEST))).unwrap();
    rig.send(HOSTILE, append(entry(Version::ZERO, Some(grant)), Version::ZERO));
    rig.send(HOSTILE, Request::Inode(INODE, InodeRequest::RequestPromise { grant, epoch: 5 }));
    assert_eq!(replica_state(&mut rig), ReplicaState::default());
}

#[test]
fn a_writer_cannot_take_a_store_to_a_level_that_the_volume_has_not_reached() {
    let mut rig = Rig::at_first_level();
    [HONEST, HOSTILE].into_iter().for_each(|client| drop(rig.hello(client, client)));
    let mut tagged = entry(Version::ZERO, granted(&rig.send(HOSTILE, lock(HOSTILE))));
    tagged.change.metadata.tag.level = Level::TAGS;
    assert!(refusal(&rig.send(HOSTILE, append(tagged, Version::ZERO))).unwrap().contains("level"));
    assert_eq!(replica_state(&mut rig), ReplicaState::default());
}

#[test]
fn an_entry_under_a_grant_that_is_yet_to_be_issued_is_not_accepted_for_its_holder() {
    let mut rig = rig();
    let last = granted(&rig.send(HOSTILE, lock_on(0))).unwrap();
    let next = GrantId { serial: last.serial + 1, ..last };
    let forged = entry(Version::ZERO, Some(next));
    rig.send(HOSTILE, append(forged.clone(), Version::ZERO));
    assert_eq!(granted(&rig.send(HONEST, lock(HONEST))), Some(next));
    // Any news of the inode makes the server look at its buffer again.
    rig.send(HOSTILE, Request::Inode(INODE, InodeRequest::Committed(Version::ZERO)));
    assert_eq!(replica_state(&mut rig), ReplicaState::default());

    let version = Version { term: TermId(HONEST), ..forged.version };
    rig.send(HONEST, append(LogEntry { version, ..forged }, Version::ZERO));
    assert_eq!(replica_state(&mut rig).last, version);
}

/// The processor time that a server spends on these requests, which other load on the machine does not change.
fn cost(requests: Vec<Request>) -> Duration {
    let spent = || Duration::try_from(clock_gettime(ClockId::ThreadCPUTime)).unwrap();
    let mut rig = Rig::new();
    rig.hello(HOSTILE, HOSTILE);
    let before = spent();
    requests.into_iter().for_each(|request| assert_eq!(refusal(&rig.send(HOSTILE, request)), None));
    spent() - before
}

/// A table that searches all its keys for each new one is hundreds of times slower in these tests.
fn assert_costs_alike(chosen: Vec<Request>, ordinary: Vec<Request>) {
    let (chosen, ordinary) = (cost(chosen), cost(ordinary));
    assert!(chosen < 10 * ordinary, "the chosen keys took {chosen:?}, and ordinary ones {ordinary:?}");
}

#[test]
fn open_references_that_collide_in_an_unkeyed_hash_cost_no_more_than_others() {
    // FxHash multiplies by a constant, of which this is the inverse.
    const INVERSE: u64 = 0x7814_94a5_5daa_ed0d;
    let open_refs = |factor: u64| {
        let inodes = Vec::from_iter((1..=100_000u64).map(|it| InodeId((it << 9).wrapping_mul(factor))));
        let message = |add: &[InodeId]| Request::References {
            serial: None,
            references: add.iter().map(|&inode| (inode, Flags::KEEPS)).collect(),
        };
        inodes.chunks(REFERENCES_MAX).map(message).collect()
    };
    assert_costs_alike(open_refs(INVERSE), open_refs(1));
}

#[test]
fn entries_that_are_buffered_for_one_inode_cost_no_more_than_for_many() {
    let entries = |inodes: u64| {
        let append = |seq| {
            let entry = entry(Version { seq, ..Version::ZERO }, None).into();
            let inode = InodeId::new(1 + seq % inodes, SetId(0), false);
            Request::Inode(inode, InodeRequest::Append { entry, committed: Version::ZERO })
        };
        (1..50_000).map(append).collect()
    };
    assert_costs_alike(entries(1), entries(50_000));
}

#[test]
fn one_message_cannot_use_up_an_inodes_epochs() {
    let mut rig = rig();
    let grant = granted(&rig.send(HOSTILE, lock(HOSTILE))).unwrap();
    let request_promise = |epoch| Request::Inode(INODE, InodeRequest::RequestPromise { grant, epoch });
    rig.send(HOSTILE, request_promise(u64::MAX));
    assert!(!is_promised(&rig.sync()));
    let version = Version { epoch: u64::MAX, ..recovery_entry(None).version };
    rig.send(HOSTILE, append(LogEntry { version, ..recovery_entry(Some(grant)) }, version));
    assert_eq!(replica_state(&mut rig), ReplicaState { promised: STEP_MAX, ..ReplicaState::default() });

    rig.send(HOSTILE, request_promise(STEP_MAX + 1));
    assert!(is_promised(&rig.sync()));
}

#[test]
fn a_recovery_entry_cannot_leap_by_building_on_a_version_that_never_was() {
    let mut rig = rig();
    let first = recovery_entry(None);
    rig.send(HOSTILE, append(first.clone(), first.version));
    // Versions are ordered by their epochs first, so this one seems older than the committed one.
    let prev = Version { epoch: 0, seq: u64::MAX - 1, ..Version::ZERO };
    let version = Version { epoch: 2, seq: u64::MAX, ..Version::ZERO };
    rig.send(HOSTILE, append(LogEntry { version, prev, ..first.clone() }, version));
    assert_eq!(replica_state(&mut rig).committed, first.version);
}

#[test]
fn news_of_a_version_that_never_existed_holds_an_inode_up_only_for_a_while() {
    let mut rig = rig();
    rig.send(
        HOSTILE,
        Request::Inode(INODE, InodeRequest::Committed(Version { epoch: u64::MAX, ..Version::ZERO })),
    );
    rig.pass(Duration::from_secs(4));
    let entry = entry(Version::ZERO, granted(&rig.send(HONEST, lock(HONEST))));
    rig.send(HONEST, append(entry.clone(), Version::ZERO));
    assert_eq!(replica_state(&mut rig).last, entry.version);
}

#[test]
fn a_credential_that_has_too_many_locks_is_told_so_and_keeps_no_other_out() {
    let (mut rig, limit) = (rig(), Limits::tiny().locks);
    // Locks that have been given back do not count.
    for _ in 0..2 * limit {
        assert!(granted(&rig.send(HOSTILE, lock(HOSTILE))).is_some());
        rig.send(HOSTILE, Request::Inode(INODE, InodeRequest::Release { confirm: false }));
    }
    assert!((0..limit).all(|number| granted(&rig.send(HOSTILE, lock_on(number))).is_some()));
    // Another id is no way round it.
    rig.hello(2, HOSTILE + 1);
    let replies = rig.send(2, lock_on(limit));
    assert!(refusal(&replies).is_some_and(|reason| reason.contains("more than 400 locks")), "{replies:?}");
    assert!(granted(&rig.send(HONEST, lock(HONEST))).is_some());
}

#[test]
fn promises_on_inodes_that_do_not_exist_take_only_so_many_rows() {
    let (mut rig, limit) = (rig(), Limits::tiny().bare_promises);
    for number in 0..4 * limit {
        let Request::Inode(inode, _) = lock_on(number) else { unreachable!() };
        let grant = granted(&rig.send(HOSTILE, lock_on(number))).unwrap();
        rig.send(HOSTILE, Request::Inode(inode, InodeRequest::RequestPromise { grant, epoch: 1 }));
    }
    assert_eq!(rig.server.health().inodes, limit as u64);
}

#[test]
fn entries_that_never_settle_take_only_so_much_memory() {
    let mut rig = Rig::with_limits(Limits { unsettled_bytes: 1 << 20, ..Limits::tiny() });
    rig.hello(HOSTILE, HOSTILE);
    let mut send = |number, committed: bool| {
        let Request::Inode(inode, _) = lock_on(number) else { unreachable!() };
        let mut entry = entry(Version::ZERO, granted(&rig.send(HOSTILE, lock_on(number))));
        entry.change.runs.insert(0, vec![7; 100 * FRAGMENT].into());
        let committed = if committed { entry.version } else { Version::ZERO };
        rig.send(HOSTILE, Request::Inode(inode, InodeRequest::Append { entry: entry.into(), committed }));
        rig.sync();
        rig.server.health().inodes
    };
    // Log entries that are committed take no room.
    assert_eq!((0..50).map(|number| send(number, true)).max(), Some(50));
    assert_eq!((50..100).map(|number| send(number, false)).max(), Some(61));
}

/// The recovery entry that adopts the one before it, with one stripe.
fn adopting(epoch: u64, grant: Option<GrantId>) -> LogEntry {
    let mut entry = recovery_entry(grant);
    entry.version = Version { epoch, seq: epoch, ..entry.version };
    entry.change.runs.insert(0, vec![7; FRAGMENT].into());
    LogEntry { redundancy: Redundancy::Whole([(0, vec![7; STRIPE].into())].into_iter().collect()), ..entry }
}

#[test]
fn any_number_of_recoveries_may_fail_on_an_inode_and_take_the_room_of_one() {
    let mut rig = Rig::new();
    rig.hello(HONEST, HONEST);
    let grant = granted(&rig.send(HONEST, lock(HONEST)));
    for epoch in 1..=5000 {
        rig.send(HONEST, append(adopting(epoch, grant), Version::ZERO));
    }
    assert_eq!(replica_state(&mut rig).last.epoch, 5000);
    assert!(rig.server.stats().replica.store.held.unsettled_bytes < 2 * STRIPE as u64);
}

#[test]
fn a_server_has_the_fragments_of_a_superseded_recovery_entry_that_turns_out_to_be_committed() {
    let mut rig = rig();
    let grant = granted(&rig.send(HONEST, lock(HONEST)));
    (1..=3).for_each(|epoch| drop(rig.send(HONEST, append(adopting(epoch, grant), Version::ZERO))));
    let at = adopting(2, grant).version;
    rig.send(
        HOSTILE,
        Request::Inode(INODE, InodeRequest::Committed(Version { epoch: 1, seq: u64::MAX, ..at })),
    );
    assert_eq!(replica_state(&mut rig).committed, Version::ZERO);
    rig.send(HONEST, Request::Inode(INODE, InodeRequest::Committed(at)));
    let state = replica_state(&mut rig);
    assert_eq!((state.committed, state.last.epoch), (at, 3));

    let fetch = InodeRequest::Fetch { serial: 0, at, want: Want::Fragments(0..1) };
    let replies = rig.send(HONEST, Request::Inode(INODE, fetch));
    let [(_, Reply::Inode(_, InodeReply::Fetched(_, Some(Data::Fragments(range)))))] = &replies[..] else {
        panic!("{replies:?}")
    };
    assert_eq!(range.version(0), Some(at.stripe_version()));
    assert_eq!(range.fragments.get(0), Some(&[7; FRAGMENT][..]));
}

#[test]
fn lists_of_file_locks_count_against_their_credential() {
    let (mut rig, most) = (rig(), Limits::tiny().open_refs as u64);
    let list = Request::HeldAdvisoryLocks(HeldAdvisoryLocks { issued: most, serials: (0..most).collect() });
    (0..3).for_each(|_| assert_eq!(refusal(&rig.send(HOSTILE, list.clone())), None));
    rig.hello(HOSTILE + 1, HOSTILE + 1);
    assert!(refusal(&rig.send(HOSTILE + 1, list.clone())).is_some_and(|it| it.contains("file locks")));
    assert_eq!(refusal(&rig.send(HONEST, list)), None);
}

#[test]
fn answers_that_wait_for_a_stuck_disk_take_limited_memory() {
    let (mut rig, mut unsynced) = (rig(), recovery_entry(None));
    unsynced.members.fill(granted(&rig.send(HOSTILE, lock(HOSTILE))));
    unsynced.change.items.insert(Key::new(1, b""), Some(vec![0; Limits::tiny().answer_bytes / 4].into()));
    rig.send(HOSTILE, append(unsynced, Version::ZERO));
    let ask = |_| {
        rig.pass(Duration::from_millis(100));
        answers(rig.send(HOSTILE, Request::Query(0, Query::RecoveryEntry(INODE))))
    };
    assert_eq!((0..10).flat_map(ask).collect::<Vec<_>>(), vec![Answer::Unable; 6]);
}
