//! The budgets for looks and writes: how many requests a mount sends, and for how many syncs in series it waits.
//!
//! The calls here are those that the mount makes for the kernel's requests. `cluster/budgets.rs` in the `sixfold` crate
//! counts the same on real mounts.

use bytes::Bytes;
use sixfold_fs::inode::Kind;
use sixfold_fs::{Client, Config, Error, Locking, Rename};
use sixfold_protocol::timing::{DEFER_MAX, LEASE_AFTER, LEASE_MAX};
use sixfold_protocol::{ClientId, InodeId, SET_SIZE};

use crate::lockstep::{Lockstep, NAME, ROUND, UNTIL_CHECKPOINT, VOLUME};

const FILES: usize = 100;
const SMALL: usize = 100 << 10;

#[derive(Debug, PartialEq)]
struct Cost {
    /// All but renewals and the returns of leases, for which no call waits.
    requests: usize,
    round_trips: usize,
    syncs: usize,
}

const FREE: Cost = Cost { requests: 0, round_trips: 0, syncs: 0 };
const ONE_REQUEST: Cost = Cost { requests: 1, round_trips: 1, syncs: 0 };
const TWO_REQUESTS: Cost = Cost { requests: 2, round_trips: 2, syncs: 0 };
const WRITE_AT_HOME: Cost = Cost { syncs: 1, ..ONE_REQUEST };
const WRITE_UNDER_LOCK: Cost = Cost { requests: SET_SIZE, ..WRITE_AT_HOME };

fn cost<F: Future + Send + 'static>(
    world: &mut Lockstep,
    client: usize,
    work: impl FnOnce(Client) -> F,
) -> Cost {
    let syncs = world.syncs_in_series;
    let (_, mut rounds) = world.call(client, |client, _| {
        let work = work(client);
        async { drop(work.await) }
    });
    rounds.iter_mut().for_each(|round| round.retain(|kind| !["renew", "return lease"].contains(kind)));
    let round_trips = rounds.iter().filter(|round| !round.is_empty()).count();
    Cost { requests: rounds.concat().len(), round_trips, syncs: world.syncs_in_series - syncs }
}

/// One step of a path: the kernel checks the directory's permissions, and looks the name up.
pub(crate) async fn look_up(client: &Client, dir: InodeId, name: impl Into<Bytes>) -> Result<InodeId, Error> {
    client.permissions(dir).await?;
    Ok(client.lookup_with(dir, name.into(), InodeId::is_directory, || false).await?.inode)
}

async fn stat(client: Client, dir: InodeId, name: impl Into<Bytes>) {
    client.stat(look_up(&client, dir, name).await.unwrap()).await.unwrap();
}

/// What `cat` does once the path has been walked.
async fn read_all(client: Client, file: InodeId) {
    client.permissions(file).await.unwrap();
    assert_eq!(client.read(file, 0, 128 << 10).await.unwrap().len(), SMALL);
    assert!(client.read(file, SMALL as u64, 128 << 10).await.unwrap().is_empty());
}

/// What `cat` does once it has walked to the directory.
async fn cat(client: Client, dir: InodeId, name: impl Into<Bytes>) {
    client.permissions(dir).await.unwrap();
    let file = client.lookup_with(dir, name.into(), InodeId::is_directory, || true).await.unwrap().inode;
    client.stat(file).await.unwrap();
    assert!(!client.read(file, 0, 128 << 10).await.unwrap().is_empty());
}

/// What `ls -l` does once the path has been walked.
async fn list_with_attributes(client: Client, dir: InodeId) {
    client.stat(dir).await.unwrap();
    let mut listed = client.list(dir, 0).await.unwrap();
    while let more = client.list(dir, listed.last().unwrap().position).await.unwrap()
        && !more.is_empty()
    {
        listed.extend(more);
    }
    for line in listed {
        stat(client.clone(), dir, line.name).await;
    }
}

/// Opens a file for writing, and writes across the border of two stripes or at its end.
async fn write(client: Client, file: InodeId, appends: bool) {
    client.permissions(file).await.unwrap();
    match appends {
        true => _ = client.append(file, vec![1; 300].into()).await.unwrap(),
        false => client.write(file, 4000, vec![1; 300].into()).await.unwrap(),
    }
}

/// Fills the directory `dir` with small files, from a client that then leaves, so that neither client knows them.
fn library(files: usize) -> (Lockstep, InodeId, InodeId) {
    let mut world = Lockstep::new(Locking::Home);
    let dir = world.create_kind(InodeId::ROOT, "dir".into(), Kind::Directory);
    for number in (0..files).rev() {
        world.file = world.create_kind(dir, number.to_string().into(), Kind::File);
        if number < FILES {
            world.write(0, 0, if number == 0 { SMALL } else { 1000 });
        }
    }
    world.pass(LEASE_MAX);
    world.clients[0].leave();
    world.pass(ROUND);
    world.clients[0] = Client::new(Config::new(VOLUME, 1, ClientId(3)), world.time.clone());
    world.clients[0].connect(dir.set());
    world.pass(UNTIL_CHECKPOINT);
    let file = world.file;
    (world, dir, file)
}

/// The same, once client 1 has walked to the directory.
fn library_in_reach(files: usize) -> (Lockstep, InodeId, InodeId) {
    let (mut world, dir, file) = library(files);
    cost(&mut world, 1, async |client| stat(client, InodeId::ROOT, "dir").await);
    (world, dir, file)
}

/// Has client 1 do `work` at once, and again after its leases have been suspended.
#[track_caller]
fn assert_free_again<F: Future + Send + 'static>(world: &mut Lockstep, work: impl Fn(Client) -> F) {
    for pause in [ROUND, LEASE_MAX] {
        world.pass(pause);
        assert_eq!(cost(world, 1, &work), FREE, "after {pause:?}");
    }
}

/// The bytes of all the messages for a write of 1 KB through the home, averaged over writes at these offsets of a file
/// that begins `length` bytes long.
fn bytes_for_each_write(length: usize, offsets: impl ExactSizeIterator<Item = usize>) -> usize {
    let mut world = Lockstep::new(Locking::Home);
    // The home sends nothing to its own server, so the count depends on which fragment that server holds.
    let mut files = (0..).map(|name| world.create(format!("{name}").into()));
    world.file = files.find(|file| file.slots()[0] == 1).unwrap();
    world.write(0, 0, length);
    world.write(1, 0, 1);
    let (before, count) = (world.wire_bytes, offsets.len());
    offsets.enumerate().for_each(|(turn, offset)| drop(world.write(turn % 2, offset, 1000)));
    (world.wire_bytes - before) / count
}

#[test]
fn a_small_write_keeps_to_its_bytes_on_the_wire() {
    let small_file = bytes_for_each_write(1000, [0; 40].into_iter());
    let append = bytes_for_each_write(1000, (1..41).map(|line| 1000 * line));
    let overwrite = bytes_for_each_write(41_000, (1..41).map(|line| 1000 * line));
    let bytes = [small_file, append, overwrite];
    assert!(small_file <= 5500 && append <= 9800 && overwrite <= 14_800, "{bytes:?}");
}

#[test]
fn a_cold_lookup_with_attributes_is_one_request() {
    for files in [FILES, 10 * FILES] {
        let (mut world, dir, _) = library_in_reach(files);
        for name in ["7", "70"] {
            assert_eq!(cost(&mut world, 1, |client| stat(client, dir, name)), ONE_REQUEST, "among {files}");
            assert_free_again(&mut world, |client| stat(client, dir, name));
        }
    }
}

#[test]
fn a_missing_name_is_free_in_a_small_directory_and_one_request_in_a_large_one() {
    for (files, expected) in [(FILES, FREE), (10 * FILES, ONE_REQUEST)] {
        let (mut world, dir, _) = library_in_reach(files);
        let miss = move |client| async move { look_up(&client, dir, "absent").await.unwrap_err() };
        assert_eq!(cost(&mut world, 1, miss), expected);
        assert_free_again(&mut world, miss);
    }
}

/// That is over the budget. A subdirectory has a home of its own, which alone can give its attributes. The same request
/// brings the names in a small subdirectory, so a walk pays only once for each small directory.
#[test]
fn a_cold_lookup_of_a_subdirectory_in_a_large_directory_is_two_requests() {
    for (files, expected) in [(FILES, ONE_REQUEST), (10 * FILES, TWO_REQUESTS)] {
        let (mut world, dir, _) = library(files);
        let below = world.create_kind(dir, "below".into(), Kind::Directory);
        assert_ne!(below.group(), dir.group());
        world.pass(LEASE_MAX);
        world.clients[0].leave();
        world.pass(UNTIL_CHECKPOINT);
        cost(&mut world, 1, async |client| stat(client, InodeId::ROOT, "dir").await);
        assert_eq!(cost(&mut world, 1, |client| stat(client, dir, "below")), expected);
        assert_free_again(&mut world, |client| stat(client, dir, "below"));
    }
}

#[test]
fn a_cold_lookup_is_one_request_even_if_the_files_last_writer_has_had_its_lock() {
    let (mut world, dir, file) = library_in_reach(10 * FILES);
    (0..20).for_each(|_| _ = cost(&mut world, 0, |client| write(client, file, true)));
    assert!(world.clients[0].is_ours(file));
    world.clients[0].leave();
    world.pass(UNTIL_CHECKPOINT);
    assert_eq!(cost(&mut world, 1, |client| stat(client, dir, "0")), ONE_REQUEST);
}

#[test]
fn a_lookup_of_a_directory_just_made_in_a_shared_one_leaves_its_creator_the_lock() {
    let (mut world, dir, _) = library_in_reach(FILES);
    let made = world.create_kind(dir, NAME, Kind::Directory);
    cost(&mut world, 0, |client| stat(client, dir, NAME));
    world.pass(100 * ROUND);
    assert!(world.clients[0].is_ours(made));
}

#[test]
fn the_contents_of_a_cold_small_file_are_one_request() {
    let (mut world, dir, file) = library_in_reach(FILES);
    cost(&mut world, 1, |client| stat(client, dir, "0"));
    assert_eq!(cost(&mut world, 1, |client| read_all(client, file)), ONE_REQUEST);
    assert_free_again(&mut world, |client| read_all(client, file));
}

#[test]
fn a_cold_small_file_is_looked_up_and_read_in_one_request() {
    for files in [FILES, 10 * FILES] {
        let (mut world, dir, _) = library_in_reach(files);
        for name in ["0", "70"] {
            assert_eq!(cost(&mut world, 1, |client| cat(client, dir, name)), ONE_REQUEST, "among {files}");
            assert_free_again(&mut world, |client| cat(client, dir, name));
        }
    }
}

#[test]
fn the_files_of_a_listing_are_read_ahead_once_a_second_one_is_read() {
    let (mut world, dir, _) = library_in_reach(FILES);
    let listed = world.call(1, async move |client, _| client.list(dir, 0).await.unwrap()).0;
    let mut names = listed.into_iter().map(|line| line.name);
    let first = names.next().unwrap();
    // One request is for the attributes of them all.
    assert_eq!(cost(&mut world, 1, |client| cat(client, dir, first)), TWO_REQUESTS);
    let rest = cost(&mut world, 1, async move |client| {
        for name in names {
            cat(client.clone(), dir, name).await;
        }
    });
    assert!(rest.requests < FILES * 11 / 10 && rest.round_trips <= FILES / 20, "{rest:?}");
}

#[test]
fn nothing_is_read_ahead_of_reads_that_are_far_apart() {
    let (mut world, dir, _) = library_in_reach(FILES);
    let listed = world.call(1, async move |client, _| client.list(dir, 0).await.unwrap()).0;
    let requests = listed.into_iter().step_by(10).take(3).map(|line| {
        world.pass(210 * ROUND);
        cost(&mut world, 1, |client| cat(client, dir, line.name)).requests
    });
    assert_eq!(Vec::from_iter(requests), [2, 1, 1]);
}

#[test]
fn a_listing_with_attributes_is_one_request() {
    let (mut world, dir, _) = library_in_reach(FILES);
    assert_eq!(cost(&mut world, 1, |client| list_with_attributes(client, dir)), ONE_REQUEST);
    assert_free_again(&mut world, |client| list_with_attributes(client, dir));
}

/// That is over the budget. One request brings the names, and each further one the attributes of 256 files, so that
/// one lookup after a glob cannot make the home lock a whole large directory.
#[test]
fn a_listing_of_a_thousand_files_with_attributes_is_five_requests() {
    let (mut world, dir, _) = library_in_reach(10 * FILES);
    let cost = cost(&mut world, 1, |client| list_with_attributes(client, dir));
    assert_eq!(cost, Cost { requests: 5, round_trips: 5, syncs: 0 });
    assert_free_again(&mut world, |client| list_with_attributes(client, dir));
}

#[test]
fn a_write_is_one_request_and_one_sync_until_its_client_has_the_lock_and_then_one_round_trip() {
    for appends in [false, true] {
        let (mut world, dir, file) = library_in_reach(FILES);
        let costs = [(); 20].map(|()| {
            cost(&mut world, 1, |client| stat(client, dir, "0"));
            cost(&mut world, 1, |client| write(client, file, appends))
        });
        assert!(costs[..8].iter().all(|cost| *cost == WRITE_AT_HOME), "{costs:?}");
        // The ninth takes the lock.
        assert_eq!(costs[8].syncs, 1);
        assert!(costs[9..].iter().all(|cost| *cost == WRITE_UNDER_LOCK), "{costs:?}");
    }
}

#[test]
fn a_look_at_what_the_client_has_just_changed_is_free() {
    let (mut world, dir, file) = library_in_reach(10 * FILES);
    cost(&mut world, 1, |client| stat(client, dir, "0"));
    assert_eq!(cost(&mut world, 1, |client| write(client, file, true)), WRITE_AT_HOME);
    assert_eq!(cost(&mut world, 1, |client| stat(client, dir, "0")), FREE);

    let other = world.create_kind(InodeId::ROOT, "other".into(), Kind::Directory);
    for (from, to) in [((dir, "0"), (dir, "next")), ((dir, "next"), (other, "next"))] {
        let rename = async move |client: Client| {
            client.rename(from.0, from.1.into(), to.0, to.1.into(), Rename::Replace).await.unwrap()
        };
        cost(&mut world, 1, rename);
        world.pass(2 * DEFER_MAX);
        assert_eq!(cost(&mut world, 1, |client| stat(client, to.0, to.1)), FREE);
    }
}

#[test]
fn a_cold_walk_down_directories_that_hold_only_the_next_is_one_request() {
    let mut world = Lockstep::new(Locking::Home);
    let top = world.create_kind(InodeId::ROOT, "next".into(), Kind::Directory);
    (0..3).fold(top, |dir, _| world.create_kind(dir, "next".into(), Kind::Directory));
    world.pass(LEASE_MAX);
    world.clients[0].leave();
    world.pass(UNTIL_CHECKPOINT);
    let walk = async move |client: Client| {
        let mut dir = top;
        for _ in 0..3 {
            dir = look_up(&client, dir, "next").await.unwrap();
        }
    };
    assert_eq!(cost(&mut world, 1, walk), ONE_REQUEST);
}

#[test]
fn an_occasional_write_is_one_request_and_one_sync() {
    let (mut world, dir, file) = library_in_reach(FILES);
    for appends in [false, true].repeat(3) {
        cost(&mut world, 1, |client| stat(client, dir, "0"));
        assert_eq!(cost(&mut world, 1, |client| write(client, file, appends)), WRITE_AT_HOME);
        world.pass(UNTIL_CHECKPOINT);
    }
}

#[test]
fn a_hot_write_is_one_request_and_one_sync_and_recalls_nothing() {
    let (mut world, _, file) = library_in_reach(FILES);
    let take_turn = |world: &mut Lockstep, turn: usize| {
        let written = cost(world, turn % 2, |client| write(client, file, turn.is_multiple_of(3)));
        cost(world, turn % 2, async move |client| client.read(file, 0, 100).await.unwrap());
        world.pass(LEASE_AFTER / 20);
        written
    };
    (0..4).for_each(|turn| _ = take_turn(&mut world, turn));
    let recalled = world.of_homes().leases_recalled;
    (0..100).for_each(|turn| assert_eq!(take_turn(&mut world, turn), WRITE_AT_HOME, "turn {turn}"));
    assert_eq!(world.of_homes().leases_recalled, recalled);
}
