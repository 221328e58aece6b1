//! A server stays down while a great deal waits, and the others must go on tidying up at no greater cost.
//!
//! A client's calls must also ride out the end of an outage, however long it was.
//!
//! The seeds delete a few dozen files. The tests of tidying have as many as a farm deletes in a quarter of an hour, and they
//! count work, not time: the rows that the servers read from their tables, and the inodes that they ask about.

use std::time::Duration;

use bytes::Bytes;
use sixfold_fs::inode::{FileLock, FileLockOwner, Kind};
use sixfold_fs::{Client, Error, Locking, NewInode, Open};
use sixfold_protocol::metadata::{Life, Metadata};
use sixfold_protocol::query::bucket_of;
use sixfold_protocol::timing::{OPEN_REF_LEASE, OUTAGE_GRACE};
use sixfold_protocol::{InodeId, LogError, SET_SIZE, ServerId, SetId, TermId, Version, VolumeId};
use sixfold_store::{FileName, Identity, Options, Store, WalRecord};

use crate::harness::Farm;
use crate::world::{NodeId, Stop};

const SECOND: Duration = Duration::from_secs(1);
/// The server that is down.
const AWAY: NodeId = SET_SIZE - 1;
const MIB: u64 = 1 << 20;

struct Outage {
    farm: Farm,
}

impl Outage {
    /// One set that has deleted `tombstones` files since it lost a server. New files get higher ids than those.
    fn with_tombstones(tombstones: u64) -> Self {
        let mut outage = Self { farm: Farm::unseeded() };
        (0..SET_SIZE).for_each(|server| outage.farm.world.stop(server, Stop::Crash));
        for server in 0..AWAY {
            outage.bury(server, tombstones);
            outage.farm.world.start(server);
        }
        outage.farm.pass(2 * OPEN_REF_LEASE);
        outage
    }

    /// Puts tombstones straight into a stopped server's store, which is far quicker than deleting as many files.
    fn bury(&mut self, server: NodeId, tombstones: u64) {
        let inodes = (1..=tombstones).map(|number| InodeId::new(number, SetId(0), false));
        self.put(server, inodes, &Metadata { life: Life::Gone, ..Metadata::default() });
    }

    fn put(&mut self, server: NodeId, inodes: impl Iterator<Item = InodeId>, metadata: &Metadata) {
        let identity = Identity { volume: VolumeId(1), server: ServerId(server as u16) };
        let disk = self.farm.world.drive(server).disk.clone();
        let mut store =
            Store::open_or_format(disk.clone(), identity, Options::default(), sixfold_store::Format::New)
                .unwrap();
        let version = Version { epoch: 0, seq: 3, term: TermId(1) };
        for inode in inodes {
            store.log(inode, WalRecord::Whole(version, metadata.clone())).unwrap();
        }
        while let Some(job) = store.poll_job() {
            store.handle_done(job.run()).unwrap();
        }
    }

    fn add_client(&mut self) -> NodeId {
        self.farm.world.add_node(None, Locking::Eager)
    }

    fn rows_read(&mut self) -> u64 {
        (0..AWAY).map(|server| self.farm.world.drive(server).disk.rows_read()).sum()
    }

    /// The inodes that the five servers have looked at and asked about.
    fn inspections(&self) -> u64 {
        let own = (0..AWAY).map(|server| self.farm.world.server(server).stats().replica.gc_inspections);
        self.farm.world.inspected as u64 + own.sum::<u64>()
    }

    fn inspections_in_a_minute(&mut self) -> u64 {
        let before = self.inspections();
        self.farm.pass(60 * SECOND);
        self.inspections() - before
    }

    fn extent_store_bytes(&mut self) -> u64 {
        self.farm.world.drive(0).disk.used_bytes(|file| matches!(file, FileName::Segment(_)))
    }

    fn tombstones(&self) -> u64 {
        (0..AWAY).map(|server| self.farm.world.server(server).stats().replica.store.held.tombstones).sum()
    }
}

async fn create_and_open(client: &Client, name: &Bytes) -> (InodeId, Open) {
    let new = NewInode { kind: Kind::File, mode: 0o644, uid: 0, gid: 0, device: 0, target: Bytes::new() };
    let file = client.create(InodeId::ROOT, name.clone(), new).await.unwrap().0;
    (file, client.open(file))
}

async fn try_to_lock(client: &Client, file: InodeId) -> bool {
    let owner = FileLockOwner { client: client.id(), token: 1, flock: true };
    let lock = FileLock { owner, bytes: 0..u64::MAX, exclusive: true, pid: 1, serial: 0 };
    client.try_file_lock(file, lock).await.unwrap().is_none()
}

#[test]
fn space_comes_back_and_a_dead_clients_lock_is_freed_however_many_tombstones_wait() {
    let mut outage = Outage::with_tombstones(120_000);
    let (holder, other) = (outage.add_client(), outage.add_client());
    let (locked, _open) = outage.farm.answer(holder, async |client| {
        let (large, _) = create_and_open(&client, &"large".into()).await;
        for _ in 0..8 {
            client.append(large, vec![7; MIB as usize / 2].into()).await.unwrap();
        }
        let (locked, open) = create_and_open(&client, &"locked".into()).await;
        assert!(try_to_lock(&client, locked).await);
        (locked, open)
    });
    outage.farm.pass(20 * SECOND);
    assert!(outage.extent_store_bytes() >= MIB);

    outage.farm.world.stop(holder, Stop::PowerCut);
    outage.farm.answer(other, async |client| client.unlink(InodeId::ROOT, "large".into()).await).unwrap();
    outage.farm.pass(10 * SECOND);
    assert!(
        outage.farm.answer(other, async move |client| try_to_lock(&client, locked).await),
        "the lock stands"
    );
    assert!(outage.extent_store_bytes() < MIB / 8, "the deleted file keeps its space");
}

#[test]
fn tombstones_cost_nothing_while_they_wait_and_go_when_the_server_is_back() {
    let mut outage = Outage::with_tombstones(50_000);
    assert_eq!(outage.inspections_in_a_minute(), 0);
    assert_eq!(outage.tombstones(), 5 * 50_000);

    let before = outage.rows_read();
    (0..AWAY).for_each(|server| outage.farm.world.stop(server, Stop::PowerCut));
    (0..AWAY).for_each(|server| outage.farm.world.start(server));
    assert!(outage.rows_read() - before < 5 * 5_000, "a restart reads more than the digests of the buckets");

    outage.farm.world.start(AWAY);
    let mut left = outage.tombstones();
    for _ in 0..60 {
        outage.farm.pass(SECOND);
        let erased = std::mem::replace(&mut left, outage.tombstones()) - left;
        assert!(erased <= 5 * 6_000, "{erased} tombstones went in one second");
    }
    assert_eq!(left, 0);
}

#[test]
fn open_files_without_names_or_with_locks_cost_nothing_until_their_client_closes_them_or_dies() {
    let mut outage = Outage::with_tombstones(0);
    let (holder, other) = (outage.add_client(), outage.add_client());
    let mut files = outage.farm.answer(holder, async |client| {
        let mut files = Vec::new();
        for number in 0..300 {
            let name = Bytes::from(number.to_string());
            let (file, open) = create_and_open(&client, &name).await;
            match number % 3 {
                0 => assert!(try_to_lock(&client, file).await),
                _ => client.unlink(InodeId::ROOT, name).await.unwrap(),
            }
            files.push((file, Some(open)));
        }
        files
    });
    let is_deleted = |outage: &mut Outage, file| {
        outage.farm.answer(other, async move |client| client.stat(file).await) == Err(Error::Gone(file))
    };
    // After a restart only the index says which inodes are waiting.
    for restarts in [false, true] {
        for server in (0..AWAY).filter(|_| restarts) {
            outage.farm.world.stop(server, Stop::Crash);
            outage.farm.world.start(server);
        }
        outage.farm.pass(20 * SECOND);
        assert_eq!(outage.inspections_in_a_minute(), 0);
    }

    // Each new lock makes the client send its list of locks, which must not wake all that it has open.
    let inspections = outage.inspections();
    for number in 0..10 {
        outage.farm.answer(holder, async move |client| {
            let (file, open) = create_and_open(&client, &format!("new {number}").into()).await;
            assert!(try_to_lock(&client, file).await);
            std::mem::forget(open);
        });
        outage.farm.pass(SECOND);
    }
    assert!(
        outage.inspections() - inspections < 5 * 100,
        "{} inspections for ten locks",
        outage.inspections() - inspections
    );

    files.iter_mut().skip(1).step_by(3).for_each(|(_, open)| *open = None);
    outage.farm.pass(5 * SECOND);
    for (file, open) in &files {
        assert_eq!(is_deleted(&mut outage, *file), open.is_none());
    }
    outage.farm.world.stop(holder, Stop::PowerCut);
    outage.farm.pass(10 * SECOND);
    for (number, file) in files.iter().map(|(file, _)| *file).enumerate() {
        match number % 3 {
            0 => assert!(outage.farm.answer(other, async move |client| try_to_lock(&client, file).await)),
            _ => assert!(is_deleted(&mut outage, file)),
        }
    }
}

/// A writer chooses its inodes' ids, and so their bucket.
#[test]
fn a_server_catches_up_on_a_bucket_that_takes_many_pages_to_list() {
    const INODES: usize = 10_000;
    let ids = (1..).map(|number| InodeId::new(number, SetId(0), false));
    let inodes = Vec::from_iter(ids.filter(|inode| bucket_of(*inode) == 7).take(INODES));
    let mut outage = Outage::with_tombstones(0);
    for server in 0..SET_SIZE {
        outage.farm.world.stop(server, Stop::Crash);
        let held = inodes.iter().enumerate().filter(|(index, _)| server != AWAY || index % 100 != 99);
        outage.put(server, held.map(|(_, inode)| *inode), &Metadata::initial(InodeId::ROOT));
        outage.farm.world.start(server);
    }
    outage.farm.pass(30 * SECOND);
    for server in (0..SET_SIZE).map(|server| outage.farm.world.server(server)) {
        let held = server.stats().replica.store.held;
        assert_eq!((held.files, held.quarantined), (INODES as u64, 0));
        assert!(server.health().is_in_sync());
    }
}

#[test]
fn a_call_just_after_a_long_outage_waits_for_its_client_to_reconnect() {
    // The client's tries to reconnect come in rounds, and the outage may end at any point of one.
    for millis in (35_000..39_000).step_by(250) {
        let mut outage = Outage::with_tombstones(0);
        let node = outage.add_client();
        let (file, _open) =
            outage.farm.answer(node, async |client| create_and_open(&client, &"file".into()).await);
        (0..AWAY).for_each(|server| outage.farm.world.pause(server));
        outage.farm.pass(Duration::from_millis(millis));
        (0..AWAY).for_each(|server| outage.farm.world.resume(server));
        outage.farm.answer(node, async move |client| client.append(file, "line".into()).await).unwrap();
    }
}

#[test]
fn a_call_in_the_middle_of_a_long_outage_fails_after_its_own_wait() {
    let mut outage = Outage::with_tombstones(0);
    let node = outage.add_client();
    outage.farm.answer(node, async |client| client.stat(InodeId::ROOT).await).unwrap();
    outage.farm.world.stop(0, Stop::PowerCut);
    outage.farm.pass(35 * SECOND);
    let began = outage.farm.world.now();
    let refused =
        outage.farm.answer(node, async |client| client.set_attrs(InodeId::ROOT, Default::default()).await);
    assert!(matches!(refused, Err(Error::Log(LogError::ReadOnly { .. }))), "{refused:?}");
    assert!((outage.farm.world.now() - began).abs_diff(OUTAGE_GRACE) < SECOND / 2);
}

/// The kernel lets one change at a time into a directory, and its readers queue behind them all.
#[test]
fn changes_of_names_in_a_row_wait_once_for_stopped_servers_and_go_on_when_those_are_back() {
    let mut outage = Outage::with_tombstones(0);
    let node = outage.farm.world.add_node(None, Locking::Home);
    outage.farm.answer(node, async |client| create_and_open(&client, &"file".into()).await);
    outage.farm.world.stop(0, Stop::Crash);
    outage.farm.pass(SECOND);
    let (began, unlink) =
        (outage.farm.world.now(), async |client: Client| client.unlink(InodeId::ROOT, "file".into()).await);
    for _ in 0..10 {
        let refused = outage.farm.answer(node, unlink);
        assert!(matches!(refused, Err(Error::Log(LogError::ReadOnly { .. }))), "{refused:?}");
    }
    let took = outage.farm.world.now() - began;
    assert!(OUTAGE_GRACE <= took && took < 2 * OUTAGE_GRACE, "ten refusals took {took:?}");
    outage.farm.world.start(0);
    assert_eq!(outage.farm.answer(node, unlink), Ok(()));
}

#[test]
#[ignore = "known issue: early-erofs"]
fn a_change_of_names_that_is_repeated_at_once_waits_for_the_servers_again() {
    let mut outage = Outage::with_tombstones(0);
    let node = outage.farm.world.add_node(None, Locking::Home);
    outage.farm.answer(node, async |client| create_and_open(&client, &"file".into()).await);
    outage.farm.world.stop(0, Stop::Crash);
    outage.farm.pass(SECOND);
    let unlink = async |client: Client| client.unlink(InodeId::ROOT, "file".into()).await;
    outage.farm.answer(node, unlink).unwrap_err();
    let repeated = outage.farm.start(node, unlink);
    outage.farm.pass(SECOND);
    outage.farm.world.start(0);
    assert_eq!(outage.farm.wait(repeated, OUTAGE_GRACE), Some(Ok(())), "it has not waited for the server");
}

#[test]
fn a_dead_clients_lock_that_somebody_wants_is_freed_in_time_however_many_it_had() {
    let mut outage = Outage::with_tombstones(0);
    let (holder, other) = (outage.farm.world.add_node(None, Locking::Home), outage.add_client());
    let lock_some = |round| {
        outage.farm.answer(holder, async move |client| {
            let lock = async |number| {
                let (file, open) = create_and_open(&client, &format!("{round}.{number}").into()).await;
                assert!(try_to_lock(&client, file).await);
                (file, open)
            };
            futures::future::join_all((0..200).map(lock)).await
        })
    };
    let files = Vec::from_iter((0..240).flat_map(lock_some));
    let wanted = files.iter().map(|(file, _)| *file).max().unwrap();
    let _open = outage.farm.answer(other, async move |client| client.open(wanted));
    outage.farm.pass(20 * SECOND);
    outage.farm.world.stop(holder, Stop::PowerCut);
    outage.farm.pass(10 * SECOND);
    assert!(
        outage.farm.answer(other, async move |client| try_to_lock(&client, wanted).await),
        "the lock stands"
    );
}
