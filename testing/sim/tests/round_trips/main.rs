//! What each operation costs in messages, and what comes of events in one exact order. Both use [`lockstep`].

mod budgets;
mod fetches;
mod file_locks;
mod hostile_lessee;
mod lockstep;
mod name_budgets;
mod notices;
mod read_leases;
mod transactions;

use std::sync::mpsc;

use bytes::Bytes;
use sixfold_fs::inode::{Decider, FileLock, FileLockOwner, Kind, Role};
use sixfold_fs::item::{DirEntry, Family, XATTR_BYTES_MAX};
use sixfold_fs::ops::{self, CollectOrphan, Decide, HasVoted, Prune, RevokeFileLocks, Write};
use sixfold_fs::{Client, Config, Error, Locking, LogError, NewInode, Rename};
use sixfold_protocol::item::Key;
use sixfold_protocol::machine::LinkId;
use sixfold_protocol::message::Forward;
use sixfold_protocol::query::{Answer, Query};
use sixfold_protocol::timing::LEASE_MAX;
use sixfold_protocol::{ClientId, Clock, InodeId, Instant, OpId, SET_SIZE, STRIPE, ServerId};

use crate::lockstep::{Lockstep, NAME, ROUND, Round, UNTIL_CHECKPOINT, VOLUME, to_all};

#[test]
fn under_a_kept_lock_a_write_is_one_round_trip_and_leaves_the_index_alone() {
    for locking in [Locking::Eager, Locking::Home] {
        let mut world = Lockstep::new(locking);
        let index_writes = world.index_writes();
        for length in [STRIPE, 64 * STRIPE].repeat(10) {
            assert_eq!(world.write(0, STRIPE, length), [to_all(&["append"])]);
            let append = async |client: Client, file| client.append(file, vec![9; 100].into()).await.unwrap();
            assert_eq!(world.call(0, append).1, [to_all(&["append"])]);
        }
        assert_eq!(world.index_writes(), index_writes);
        world.pass(UNTIL_CHECKPOINT);
        assert_eq!(
            world.index_writes(),
            index_writes + SET_SIZE as u64,
            "one checkpoint stands for them all"
        );
    }
}

#[test]
fn a_home_keeps_only_the_end_of_a_log() {
    const LINE: u64 = 100_000;
    let mut world = Lockstep::new(Locking::Eager);
    for serial in 0..30 {
        let data = vec![serial as u8; LINE as usize].into();
        let request = ops::Request::new(Write { offset: None, data, drop_set_id: false }, Default::default());
        let id = OpId { client: ClientId(9), counter: serial };
        let start_by = world.time.now() + LEASE_MAX;
        let forward = Forward {
            serial,
            id,
            op: request.encode(),
            in_doubt: false,
            confirmed: serial,
            seen: Some(0),
            start_by,
            lease_from: None,
            reaches_five: true,
            is_clean: false,
            park_for: Default::default(),
            due_at: Default::default(),
            receipt: None,
        };
        world.clients[0].execute(LinkId(0), world.file, forward, request);
        world.pass(10 * ROUND);
    }
    for (line, is_kept) in [(29, true), (22, true), (15, false), (1, false)] {
        let start = 3 * STRIPE as u64 + line * LINE;
        let (read, rounds) = world.call(0, async move |client, file| client.read(file, start, 10).await);
        assert_eq!(read.unwrap()[..], [line as u8; 10]);
        assert_eq!(rounds.concat().contains(&"fetch"), !is_kept, "line {line}");
    }
}

#[test]
fn under_per_op_locking_a_write_is_five_round_trips() {
    let mut world = Lockstep::new(Locking::PerOp);
    let expected = [&["lock"][..], &["append"], &["append"], &["append"], &["committed", "release"]];
    assert_eq!(world.write(0, STRIPE, STRIPE), expected.map(to_all));
}

#[test]
fn a_small_unaligned_write_after_a_handoff_fetches_nothing() {
    let mut world = Lockstep::new(Locking::Eager);
    // Fragments come with a grant only while the servers have them in memory, as they do under contention.
    world.write(0, 0, 2 * STRIPE);
    for client in [1, 0, 1, 0] {
        // It straddles two stripes, and needs the old bytes of both.
        let mut rounds = world.write(client, STRIPE - 100, 300);
        // The last holder's news goes with its release, unless a ping has taken it.
        rounds.iter_mut().for_each(|round| round.retain(|kind| *kind != "committed"));
        assert_eq!(rounds, [["lock"], ["release"], ["append"]].map(|kinds| to_all(&kinds)));
    }
}

#[test]
fn looking_again_at_what_has_not_changed_sends_nothing() {
    let look = async |client: Client, file| {
        assert_eq!(client.lookup(InodeId::ROOT, NAME).await.unwrap().0, file);
        assert_eq!(client.lookup(InodeId::ROOT, "absent".into()).await, Err(Error::NotFound));
        assert_eq!(client.stat(file).await.unwrap().size, 3 * STRIPE as u64);
        assert_eq!(client.read(file, 0, 4 * STRIPE).await.unwrap(), vec![7; 3 * STRIPE]);
    };
    // A read lease is suspended after a longer pause.
    for (locking, pause) in [(Locking::Eager, LEASE_MAX), (Locking::Home, 50 * ROUND)] {
        let mut world = Lockstep::new(locking);
        assert!(!world.call(1, look).1.is_empty());
        world.call(0, look);
        for client in [0, 1, 0, 1] {
            world.pass(pause);
            assert_eq!(world.call(client, look).1, [] as [Round; 0]);
        }
    }
}

#[test]
fn a_cache_outlasts_a_rest_and_keeps_its_small_files_when_it_must_shrink() {
    let mut world = Lockstep::new(Locking::Home);
    let (small, megabyte) = (world.file, 256 * STRIPE);
    world.file = world.create("large".into());
    (0..12).for_each(|index| drop(world.write(0, index * megabyte, megabyte)));
    let read = async |client: Client, file| client.read(file, 0, STRIPE).await.unwrap();
    assert!(world.call(0, read).1.is_empty());
    world.pass(2 * UNTIL_CHECKPOINT);
    assert!(world.call(0, read).1.is_empty());
    let large = std::mem::replace(&mut world.file, small);
    world.call(0, read);
    world.call(0, async move |client: Client, _| client.limit_cache(8 * megabyte));
    assert!(world.call(0, read).1.is_empty());
    world.file = large;
    assert!(world.call(0, read).1.concat().contains(&"fetch"));
}

#[test]
fn a_lock_is_not_kept_for_long_after_its_last_use() {
    let mut world = Lockstep::new(Locking::Home);
    let stat = async |client: Client, file| client.stat(file).await.unwrap();
    for (seconds, rounds) in [(200, vec![]), (200, vec![]), (400, vec![vec!["forward"]])] {
        world.round_takes = 100 * ROUND;
        (0..10 * seconds).for_each(|_| drop(world.round()));
        assert_eq!(world.call(0, stat).1, rounds);
    }
}

#[test]
fn the_lock_of_a_deleted_file_is_given_up_at_once() {
    let mut world = Lockstep::new(Locking::Home);
    world.call(0, async |client, _| client.unlink(InodeId::ROOT, NAME).await).0.unwrap();
    world.pass(LEASE_MAX);
    let rounds = world
        .call(0, async |client, file| {
            client.apply(file, CollectOrphan { was_born: true, kept_before: None }).await.unwrap()
        })
        .1;
    assert!(rounds.concat().contains(&"release"), "{rounds:?}");
}

#[test]
fn orphan_collection_meant_for_an_unborn_file_spares_an_unlinked_one() {
    let mut world = Lockstep::new(Locking::Home);
    let collect_orphan_late = async |client: Client, file| {
        client.unlink(InodeId::ROOT, NAME).await?;
        assert_eq!(client.stat(file).await?.links, 0);
        client.apply(file, CollectOrphan { was_born: false, kept_before: None }).await?;
        client.stat(file).await
    };
    world.call(0, collect_orphan_late).0.unwrap();
}

#[test]
fn clearing_a_directory_takes_a_round_trip_for_each_file_and_a_spared_file_keeps_its_link() {
    let mut world = Lockstep::new(Locking::Home);
    let dir = world.create_kind(InodeId::ROOT, "dir".into(), Kind::Directory);
    (0..40).for_each(|number| _ = world.create_kind(dir, format!("{number}").into(), Kind::File));
    let clear = async move |client: Client, _| {
        let listed = client.list(dir, 0).await.unwrap();
        for line in &listed[..30] {
            assert_eq!(client.lookup(dir, line.name.clone()).await.unwrap().1.links, 1);
            client.unlink(dir, line.name.clone()).await.unwrap();
        }
        listed
    };
    let (listed, rounds) = world.call(0, clear);
    assert!(rounds.len() < 40, "30 unlinks took {} round trips", rounds.len());
    for (index, line) in listed.into_iter().enumerate() {
        let links =
            world.call(1, async move |client, _| client.stat(line.entry.inode).await.unwrap().links).0;
        assert_eq!(links, u32::from(index >= 30));
    }
}

#[test]
fn filling_a_directory_takes_a_round_trip_for_each_file_and_each_has_its_own_time_and_mode() {
    let mut world = Lockstep::new(Locking::Home);
    for number in 0..20 {
        let mode = if number == 10 { 0o600 } else { 0o644 };
        let new = NewInode { kind: Kind::File, mode, uid: 0, gid: 0, device: 0, target: Bytes::new() };
        let (name, began) = (Bytes::from(format!("{number}")), world.time.wall());
        let create = async move |client: Client, _| client.create(InodeId::ROOT, name, new).await.unwrap();
        let ((file, made), rounds) = world.call(0, create);
        // The first few go to the home, until it tells the client to take the directory's lock.
        assert!(rounds.len() == 1 || number < 11, "create {number} took {rounds:?}");
        let seen = world.call(1, async move |client, _| client.stat(file).await.unwrap()).0;
        assert_eq!((seen, seen.mode), (made, mode));
        assert!(seen.mtime >= began);
    }
}

#[test]
fn an_exchange_that_two_other_moves_have_overtaken_ends() {
    const ROOT: InodeId = InodeId::ROOT;
    let mut world = Lockstep::new(Locking::Eager);
    let rename =
        |world: &mut Lockstep, client, from: (InodeId, &'static str), to: (InodeId, &'static str), how| {
            world
                .call(client, async move |client, _| {
                    client.rename(from.0, from.1.into(), to.0, to.1.into(), how).await
                })
                .0
        };
    let [inner, outer, aside, source] = ["inner", "outer", "aside", "source"]
        .map(|name| world.create_kind(ROOT, name.into(), Kind::Directory));
    let other = world.create_kind(source, "other".into(), Kind::Directory);
    rename(&mut world, 0, (ROOT, "inner"), (outer, "inner"), Rename::Replace).unwrap();
    world.pass(LEASE_MAX);

    // The exchange looks both names up, and is then held up before its first intent. It asks `outer` last, so its walk
    // meets its own intent on `inner` before it hears that the name has changed.
    [inner, other].into_iter().for_each(|moved| world.clients[1].advise_lock(moved));
    world.delayed = Some(Vec::new());
    let (client, (answer, answered)) = (world.clients[1].clone(), mpsc::channel());
    world.clients[1].spawn(async move {
        answer
            .send(client.rename(source, "other".into(), outer, "inner".into(), Rename::Exchange).await)
            .unwrap()
    });
    world.pass(20 * ROUND);
    rename(&mut world, 0, (outer, "inner"), (aside, "inner"), Rename::Replace).unwrap();
    rename(&mut world, 0, (ROOT, "outer"), (inner, "outer"), Rename::Replace).unwrap();
    assert_eq!(world.end_delay(), 3 * SET_SIZE);
    world.pass(1000 * ROUND);
    assert_eq!(answered.try_recv(), Ok(Err(Error::NotFound)));
}

#[test]
fn a_rename_that_began_under_a_lost_file_lock_does_not_land_under_the_next() {
    const ROOT: InodeId = InodeId::ROOT;
    let lock = |client: &Client| {
        let owner = FileLockOwner { client: client.id(), token: 1, flock: true };
        FileLock { owner, bytes: 0..u64::MAX, exclusive: true, pid: 0, serial: 0 }
    };
    let mut world = Lockstep::new(Locking::Eager);
    world.pass(LEASE_MAX);
    assert_eq!(
        world.call(1, async move |client, file| client.try_file_lock(file, lock(&client)).await).0,
        Ok(None)
    );

    // The rename finds that its lock stands, and is then held up before its commit.
    world.delayed = Some(Vec::new());
    let (client, (answer, answered)) = (world.clients[1].clone(), mpsc::channel());
    world.clients[1].spawn(async move {
        answer.send(client.rename(ROOT, NAME, ROOT, "moved".into(), Rename::Replace).await).unwrap()
    });
    world.pass(20 * ROUND);
    let (lost, _) = world.call(0, async move |client, file| client.test_file_lock(file, lock(&client)).await);
    let lost = lost.unwrap().unwrap().id();
    world
        .call(0, async move |client, file| client.apply(file, RevokeFileLocks([lost].into())).await)
        .0
        .unwrap();
    let (client, file, (grant, granted)) = (world.clients[0].clone(), world.file, mpsc::channel());
    world.clients[0]
        .spawn(async move { grant.send(client.try_file_lock(file, lock(&client)).await).unwrap() });
    world.pass(LEASE_MAX);
    assert_eq!(answered.try_recv().ok(), None);
    let early_grant = granted.try_recv().ok();
    world.end_delay();
    world.pass(5 * LEASE_MAX);
    let renamed = answered.try_recv().unwrap();
    assert!(early_grant.is_none() || renamed.is_err(), "the file has moved under its next holder");
    assert_eq!(early_grant.or(granted.try_recv().ok()), Some(Ok(None)));

    // A later rename is refused, and does not even change the file's ctime.
    let stat = |world: &mut Lockstep| world.call(0, async |client, file| client.stat(file).await).0.unwrap();
    let (before, name) = (stat(&mut world), if renamed.is_ok() { "moved".into() } else { NAME });
    let rename =
        async move |client: Client, _| client.rename(ROOT, name, ROOT, "again".into(), Rename::Replace).await;
    assert_eq!(world.call(1, rename).0, Err(Error::FileLockLost(file)));
    assert_eq!(stat(&mut world), before);
}

#[test]
fn with_four_servers_a_read_does_not_wait_for_an_intent_that_nobody_can_resolve() {
    let mut world = Lockstep::new(Locking::Eager);
    world.call(0, async |client, _| client.unlink(InodeId::ROOT, NAME).await).0.unwrap();
    // The client dies before it has resolved its intent on the file, and two servers with it.
    world.clients[0] = Client::new(Config::new(VOLUME, 1, ClientId(3)), world.time.clone());
    world.reachable = 4;
    world.pass(2 * LEASE_MAX);
    let (attrs, rounds) = world.call(1, async |client, file| client.stat(file).await);
    assert_eq!(attrs.unwrap().links, 0);
    assert!(rounds.len() < 20 && world.clients[1].stats().reads_past_intents == 1, "{rounds:?}");
}

#[test]
fn renames_that_race_to_replace_one_name_take_turns() {
    race_to_replace(1);
    race_to_replace(2);
}

fn race_to_replace(clients: usize) {
    const RACERS: usize = 8;
    const EACH: usize = 10;
    let mut world = Lockstep::new(Locking::Eager);
    let source = |racer: usize, index: usize| Bytes::from(format!("{racer}.{index}"));
    for number in 0..RACERS * EACH {
        world.create(source(number / EACH, number % EACH));
    }
    let (won, winners) = mpsc::channel();
    for racer in 0..RACERS {
        let (client, won) = (world.clients[racer % clients].clone(), won.clone());
        world.clients[racer % clients].spawn(async move {
            for index in 0..EACH {
                let from = source(racer, index);
                client.rename(InodeId::ROOT, from, InodeId::ROOT, NAME, Rename::Replace).await.unwrap();
                won.send(racer).unwrap();
            }
        });
    }
    world.pass(LEASE_MAX);
    let winners: Vec<usize> = winners.try_iter().collect();
    assert_eq!(winners.len(), RACERS * EACH);
    for racer in 0..RACERS {
        let mut waits = winners.split(|winner| *winner == racer).take(EACH);
        assert!(waits.all(|others| others.len() <= 2 * RACERS), "{racer} starves: {winners:?}");
    }
}

/// Moves a file from one new directory to another, and returns the directories and the rounds that it took.
fn move_between_directories(world: &mut Lockstep) -> ([InodeId; 2], Vec<Round>) {
    let [from, to] =
        ["from", "to"].map(|name| world.create_kind(InodeId::ROOT, name.into(), Kind::Directory));
    world.file = world.create_kind(from, NAME, Kind::File);
    world.pass(LEASE_MAX);
    world.call(0, async move |client, _| client.entry(to, &NAME).await).0.unwrap();
    let rename =
        async move |client: Client, _| client.rename(from, NAME, to, NAME, Rename::Replace).await.unwrap();
    ([from, to], world.call(0, rename).1)
}

#[test]
fn under_kept_locks_a_move_between_directories_is_two_round_trips() {
    for locking in [Locking::Eager, Locking::Home] {
        let (_, rounds) = move_between_directories(&mut Lockstep::new(locking));
        assert_eq!(
            rounds,
            [to_all(&["append"; 2]), to_all(&["append"])],
            "the source and the file vote first"
        );
    }
}

/// Moves a file, and lets the mover die before it has resolved any intent.
fn abandon_a_move(world: &mut Lockstep) -> [InodeId; 2] {
    let (directories, _) = move_between_directories(world);
    world.clients[0] = Client::new(Config::new(VOLUME, 1, ClientId(3)), world.time.clone());
    world.pass(2 * LEASE_MAX);
    // Whoever comes next has to wait out intents.
    world.round_takes = 10 * ROUND;
    directories
}

#[test]
fn a_prune_clears_only_old_vote_slots_and_keeps_their_votes() {
    let mut world = Lockstep::new(Locking::Eager);
    let [from, to] = abandon_a_move(&mut world);
    let prune_and_count_commits = |keep| {
        async move |client: Client, _| {
            client.apply(to, Prune { before: u64::MAX, keep }).await.unwrap();
            client.sleep(LEASE_MAX).await;
            match client.ask(ServerId(0), Query::Inspect(vec![to])).await {
                Ok(Answer::Inspected(inspected)) => {
                    let state = sixfold_fs::InodeState::decode(to, &inspected[0].metadata).unwrap();
                    state.tx_records.iter().filter(|record| record.others.contains(&from)).count()
                }
                answer => panic!("{answer:?}"),
            }
        }
    };
    assert_eq!(
        world.call(1, prune_and_count_commits(1)).0,
        0,
        "a slot stays while its client has a cached reply"
    );
    assert_eq!(world.call(1, prune_and_count_commits(0)).0, 1, "and then moves to the metadata");
    assert_eq!(world.call(1, prune_and_count_commits(0)).0, 1, "and has left its slot");
    assert_eq!(world.call(1, async move |client, _| client.entry(from, &NAME).await).0, Ok(None));
}

#[test]
fn a_deleted_directory_remembers_its_vote_for_as_long_as_the_other_has_its_intent() {
    let mut world = Lockstep::new(Locking::Eager);
    let [from, to] = abandon_a_move(&mut world);
    let delete = async move |client: Client, _| {
        client.unlink(to, NAME).await.unwrap();
        client.rmdir(InodeId::ROOT, "to".into()).await.unwrap();
        // Until it is forgotten, the removal's own commit would keep the directory.
        client.sleep(LEASE_MAX).await;
        client.apply(to, CollectOrphan { was_born: true, kept_before: None }).await.unwrap();
        client.entry(from, &NAME).await
    };
    assert_eq!(world.call(1, delete).0, Ok(None));
}

fn owner(client: u64) -> FileLockOwner {
    FileLockOwner { client: ClientId(client), token: 1, flock: true }
}

/// Tries for an exclusive `flock`, and gives the lock that is in the way.
fn take(world: &mut Lockstep, client: usize) -> Result<Option<FileLock>, Error> {
    let lock =
        FileLock { owner: owner(client as u64 + 1), bytes: 0..u64::MAX, exclusive: true, pid: 0, serial: 0 };
    world.call(client, async move |client, file| client.try_file_lock(file, lock).await).0
}

#[test]
fn a_client_that_was_given_up_for_gone_keeps_a_lock_that_it_has_taken_since() {
    let mut world = Lockstep::new(Locking::Eager);
    let free_all = |world: &mut Lockstep, seen: FileLock| {
        let free = RevokeFileLocks([seen.id()].into());
        world.call(1, async move |client, file| client.apply(file, free).await).0.unwrap();
    };
    assert_eq!(take(&mut world, 0), Ok(None));
    let old = take(&mut world, 1).unwrap().unwrap();
    assert_eq!(take(&mut world, 0), Ok(None));
    free_all(&mut world, old);
    let new = take(&mut world, 1).unwrap().expect("the new lock stands");
    free_all(&mut world, new);
    assert_eq!(take(&mut world, 1), Ok(None));
}

/// What a failed unlock leaves behind is revoked later, and the program may be locking anew just then.
#[test]
fn a_failed_unlock_that_is_tried_again_never_frees_a_later_lock() {
    for delay in 0..20 {
        let mut world = Lockstep::new(Locking::Eager);
        world.round_takes = 40 * ROUND;
        assert_eq!(take(&mut world, 0), Ok(None));
        world.reachable = 4;
        (0..200 + delay).for_each(|_| drop(world.round()));
        let free = async move |client: Client, file| client.free_file_lock(file, owner(1), 0..u64::MAX).await;
        assert!(world.call(0, free).0.is_err());
        // The set comes back at one of our pings, and so at a different moment between two retries each time.
        (0..32).for_each(|_| drop(world.round()));
        world.reachable = SET_SIZE;
        assert!((0..1000).any(|_| take(&mut world, 0) == Ok(None)));
        (0..200).for_each(|_| drop(world.round()));
        assert!(take(&mut world, 1).unwrap().is_some(), "two holders, after a delay of {delay}");
    }
}

#[test]
fn an_entry_that_does_not_decode_is_an_error_and_no_free_name() {
    let (mut world, name) = (Lockstep::new(Locking::Eager), || Bytes::from_static(b"spoiled"));
    world.spoiled = Some(Family::DirEntry as u8);
    world.create(name());
    // The entry is stored when the intent is resolved.
    world.pass(LEASE_MAX);
    world.spoiled = None;
    let errors = world.call(1, async move |client, file| {
        let found = client.lookup(InodeId::ROOT, name()).await.err();
        // By now the entry is in the cache, from which a lookup is answered by another path.
        let found_again = client.lookup(InodeId::ROOT, name()).await.err();
        let listed = client.list(InodeId::ROOT, 0).await.err();
        [found, found_again, listed, client.link(file, InodeId::ROOT, name()).await.err()]
    });
    assert_eq!(errors.0, [const { Some(Error::Log(LogError::Damaged(InodeId::ROOT))) }; 4]);
    assert_eq!(world.call(1, async |client, file| client.stat(file).await).0.unwrap().links, 1);
}

#[test]
fn items_that_no_operation_could_have_stored_are_errors() {
    let mut world = Lockstep::new(Locking::Eager);
    let entry = sixfold_protocol::wire::encode(&DirEntry::new(world.file, Kind::File));
    let oversized = Some(Bytes::from(vec![1; XATTR_BYTES_MAX + 1]));
    world.forged = vec![
        // A listing cannot resume after the last position.
        (Family::DirEntry.key(&[u8::MAX; 9]), Some(entry.into())),
        (Family::Target.key(&[]), oversized.clone()),
        (Family::Xattr.key(b"user.a"), oversized),
    ];
    world.create("any".into());
    world.forged.clear();
    let errors = world.call(1, async |client, _| {
        let (listed, target) = (client.list(InodeId::ROOT, 0).await, client.read_link(InodeId::ROOT).await);
        [listed.err(), target.err(), client.xattr(InodeId::ROOT, "user.a".into()).await.err()]
    });
    assert_eq!(errors.0, [const { Some(Error::Log(LogError::Damaged(InodeId::ROOT))) }; 3]);
}

/// Has a client execute one remote caller's append, and returns by how much that has made the file grow.
fn forward_an_append(world: &mut Lockstep, home: usize, in_doubt: bool) -> u64 {
    forward_an_append_by(world, home, in_doubt, world.time.now() + LEASE_MAX)
}

fn forward_an_append_by(world: &mut Lockstep, home: usize, in_doubt: bool, start_by: Instant) -> u64 {
    let size = |world: &mut Lockstep| world.call(home, async |it, file| it.stat(file).await).0.unwrap().size;
    let before = size(world);
    let request = ops::Request::new(
        Write { offset: None, data: "line".into(), drop_set_id: false },
        Default::default(),
    );
    let id = OpId { client: ClientId(9), counter: 1 };
    let forward = Forward {
        serial: 0,
        id,
        op: request.encode(),
        in_doubt,
        confirmed: 0,
        seen: Some(0),
        start_by,
        lease_from: None,
        reaches_five: true,
        is_clean: false,
        park_for: Default::default(),
        due_at: Default::default(),
        receipt: None,
    };
    world.clients[home].execute(LinkId(0), world.file, forward, request);
    world.pass(20 * ROUND);
    size(world) - before
}

/// Its client may have reported it as failed by now.
#[test]
fn a_forwarded_write_that_arrives_after_its_deadline_does_not_start() {
    let mut world = Lockstep::new(Locking::Eager);
    let start_by = world.time.now();
    world.pass(ROUND);
    assert_eq!(forward_an_append_by(&mut world, 0, false, start_by), 0);
    assert_eq!(forward_an_append(&mut world, 0, false), 4);
}

#[test]
fn a_write_whose_cached_reply_does_not_decode_is_not_run_again() {
    let mut world = Lockstep::new(Locking::Eager);
    world.spoiled = Some(Key::REPLY_CACHE);
    assert_eq!(forward_an_append(&mut world, 0, false), 4);
    assert_eq!(forward_an_append(&mut world, 1, true), 0);
}

#[test]
fn a_vote_that_does_not_decode_is_not_taken_for_a_refusal() {
    let mut world = Lockstep::new(Locking::Eager);
    world.spoiled = Some(Family::VoteSlot as u8);
    let [from, to] = abandon_a_move(&mut world);
    // To abort the other half now would leave the file with two names and one link.
    assert_eq!(
        world.call(1, async move |client, _| client.entry(from, &NAME).await).0,
        Err(Error::Log(LogError::Damaged(to)))
    );
    let stat = world.call(1, async move |client, _| client.stat(from).await).0;
    assert!(stat.is_ok(), "the paths through the other directory are lost with it: {stat:?}");
}

#[test]
fn a_write_whose_cached_reply_was_pruned_is_not_run_again() {
    let mut world = Lockstep::new(Locking::Eager);
    assert_eq!(forward_an_append(&mut world, 0, false), 4);
    let prune = Prune { before: u64::MAX, keep: 0 };
    world.call(0, async |client, file| client.apply(file, prune).await).0.unwrap();
    assert_eq!(forward_an_append(&mut world, 1, true), 0);
    world.write(1, 0, 10);
}

#[test]
fn no_abort_can_fence_off_the_transactions_that_begin_after_it() {
    let mut world = Lockstep::new(Locking::Eager);
    let tx = OpId { client: world.clients[0].id(), counter: u64::MAX };
    let decider = Decider { inode: InodeId::ROOT, role: Role::Directory, seen: u64::MAX };
    let decide = Decide(HasVoted { tx, slot: 0, decider, asker: world.file });
    world.call(1, async move |client, _| client.apply(InodeId::ROOT, decide).await).0.unwrap();
    world.create("later".into());
}
