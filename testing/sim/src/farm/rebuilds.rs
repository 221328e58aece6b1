//! A server catches up whatever else goes on in its set, and harms none of that.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use bytes::Bytes;
use sixfold_disk::{MemoryDisk, Snapshot};
use sixfold_fs::inode::{Attrs, InodeState, Kind, Life};
use sixfold_fs::ops::SetAttrs;
use sixfold_fs::{Client, Error, Locking, LogError};
use sixfold_protocol::access::Role;
use sixfold_protocol::entry::ReplicaState;
use sixfold_protocol::generation::Greeting;
use sixfold_protocol::message::Participation;
use sixfold_protocol::query::{Answer, Health, Query};
use sixfold_protocol::salvage::Plan;
use sixfold_protocol::{InodeId, SET_SIZE, STRIPE, ServerId, SetId, VolumeId, WallTime};
use sixfold_store::{Identity, Options, Store};

use super::{Farm, LINE, MILLISECOND, SECOND, both_ways, create, on_cases, outcome};
use crate::Verdict;
use crate::world::{Damage, NodeId, Stop, World};

/// A mount that fills a directory locks its next inode id ahead. If the first grants include that of a store which is being rebuilt, it
/// must not recover that blank inode. The servers would delete it, and erase their tombstones one by one. The mount's next create would
/// take the id, and the last tombstone would delete the new file. Seed 5020390 found this.
#[test]
fn a_file_that_was_created_and_written_is_not_deleted_by_an_older_tombstone() {
    on_cases(10, |seed| {
        let mut farm = Farm::new(seed);
        let mount = farm.world.add_node(None, Locking::Eager);
        let make = |name: &'static str| {
            async move |client: Client| create(&client, InodeId::ROOT, name, Kind::File).await
        };
        farm.call(mount, make("first"));
        farm.pass(SECOND);

        // One disk is replaced. Its rebuild, which would take days, is made to last by a cut. Meanwhile the mount misses two
        // other servers for a moment.
        farm.world.stop(5, Stop::PowerCut);
        farm.world.drive(5).disk.restore(&Default::default());
        farm.world.start(5);
        while farm.world.server(5).health().participation != Participation::Voting {
            farm.pass(MILLISECOND / 10);
        }
        let (rebuild, hiccup) =
            (both_ways((0..5).map(|peer| (5, peer))), both_ways([(3, mount), (4, mount)].into_iter()));
        farm.world.network.block(&rebuild);
        farm.pass(SECOND / 2);
        farm.world.network.block(&hiccup);
        let second = farm.begin(mount, make("second"));
        farm.pass(1500 * MILLISECOND);
        farm.world.network.unblock(&[rebuild, hiccup].concat());
        outcome(&mut farm, second)?;

        // Nothing has been deleted by any program. If there are tombstones all the same, one server is the last to have any.
        let limit = farm.world.now() + 30 * SECOND;
        let with_tombstones = |farm: &Farm| {
            Vec::from_iter(
                (0..SET_SIZE).filter(|it| farm.world.server(*it).stats().replica.store.held.tombstones > 0),
            )
        };
        let mut most = 0;
        while farm.world.now() < limit {
            let now = with_tombstones(&farm).len();
            most = most.max(now);
            if most > 1 && now <= 1 {
                break;
            }
            farm.pass(MILLISECOND / 10);
        }
        let Some(&last) = with_tombstones(&farm).first() else { return Ok(()) };
        farm.world.pause(last);
        let file = farm.call(mount, make("third")).0;
        farm.call(mount, async move |client| client.append(file, LINE).await);
        farm.pass(SECOND);
        farm.world.resume(last);
        farm.pass(30 * SECOND);
        let reader = farm.mounts(1)[0];
        farm.attempt(reader, async move |client| client.read(file, 0, LINE.len()).await).map(drop)
    });
}

fn ruined() -> InodeId {
    InodeId::new(1 << 41, SetId(0), false)
}

impl Farm {
    /// Has a hostile writer tell some servers that the first entry of the [`ruined`] inode is committed in this term.
    fn plant(&mut self, term: u64, slots: Range<usize>) {
        let attrs = Attrs { links: 1, ..Attrs::new(Kind::File, 0o777, WallTime(0)) };
        let state = InodeState { life: Life::Alive(attrs), ..InodeState::default() };
        self.world.attack_with(Role::Client, |attacker, _| attacker.plant(ruined(), term, slots, &state));
    }

    fn replace_disks(&mut self, servers: Range<NodeId>) {
        for server in servers.clone() {
            self.world.stop(server, Stop::PowerCut);
            self.world.drive(server).disk.restore(&Snapshot::default());
        }
        servers.for_each(|server| self.world.start(server));
    }

    pub(super) fn restart(&mut self, servers: Range<NodeId>) {
        servers.clone().for_each(|server| self.world.stop(server, Stop::Crash));
        servers.for_each(|server| self.world.start(server));
    }

    /// Waits as `sixfold heal` does, for up to a minute.
    pub(super) fn await_health(&mut self) -> Verdict {
        self.await_all(Health::is_in_sync)
    }

    fn await_all(&mut self, is_healed: impl Fn(&Health) -> bool) -> Verdict {
        let limit = self.world.now() + 60 * SECOND;
        while let Some(health) =
            (0..SET_SIZE).map(|it| self.world.server(it).health()).find(|it| !is_healed(it))
        {
            if self.world.now() > limit {
                return Err(format!("the set has not healed: {health:?}"));
            }
            self.pass(10 * MILLISECOND);
        }
        Ok(())
    }

    /// A store's reserve is a share of its disk's size, so a disk must hold some data before it can be made full.
    fn write_16_mib(&mut self, writer: NodeId, file: InodeId) {
        for offset in (0..16).map(|mib| mib << 20) {
            self.call(writer, async move |client| client.write(file, offset, vec![1; 1 << 20].into()).await);
        }
        self.pass(10 * SECOND);
    }

    /// What `sixfold heal --give-up` asks of the servers.
    pub(crate) fn give_up(&mut self) {
        self.give_up_on(0..SET_SIZE);
    }

    pub(super) fn give_up_on(&mut self, slots: impl IntoIterator<Item = usize>) {
        let shown = Vec::from_iter(slots.into_iter().map(|slot| (slot, self.world.server(slot).health())));
        let erasures = shown.iter().map(|(slot, health)| (*slot, Query::GiveUp(health.last_kept_at)));
        let ends =
            shown.iter().filter_map(|(slot, health)| Some((*slot, Query::EndDispute(health.dispute?))));
        for (slot, query) in erasures.chain(ends) {
            assert_eq!(self.order(slot, query), Answer::Done);
        }
        self.pass(3 * SECOND);
    }

    /// An administrator's query to a server of the first set.
    pub(super) fn order(&mut self, slot: usize, query: Query) -> Answer {
        let admin = self.admin();
        self.answer(admin, async move |client| client.ask(SetId(0).server(slot), query).await).unwrap()
    }

    /// The inodes for which a server has stopped its set.
    pub(super) fn disputed_by(&self, server: NodeId) -> Vec<InodeId> {
        let health = self.world.server(server).health();
        if health.dispute.is_some() && health.disputed > 0 { health.beyond_repair } else { Vec::new() }
    }

    /// What `sixfold heal --salvage` asks of the servers if all their folders are right.
    fn salvage(&mut self) {
        self.salvage_with(Plan::for_right_folders);
    }

    pub(super) fn salvage_with(&mut self, plan: impl FnOnce(&[Greeting; SET_SIZE]) -> Plan) {
        self.begin_salvage(plan);
        self.pass(60 * SECOND);
    }

    pub(super) fn begin_salvage(&mut self, plan: impl FnOnce(&[Greeting; SET_SIZE]) -> Plan) {
        let admin = self.admin();
        let ask = |farm: &mut Self, slot: usize, query| {
            farm.call(admin, async move |client| Ok(client.ask(SetId(0).server(slot), query).await)).0
        };
        let greetings = std::array::from_fn(|slot| match ask(self, slot, Query::Superblock) {
            Ok(Answer::Greeting(greeting)) => *greeting,
            other => panic!("{other:?}"),
        });
        let plan = plan(&greetings);
        for slot in 0..SET_SIZE {
            assert_eq!(ask(self, slot, Query::Salvage(plan)), Ok(Answer::Done));
        }
    }
}

/// While a disk is being replaced, a writer tells three servers that an entry of an inode of its own is committed. Long afterwards
/// a second disk is replaced. That must cost no other file anything.
#[test]
fn disks_can_be_replaced_beside_one_ruined_inode() {
    let mut farm = Farm::new(0);
    let file = farm.make_file();
    let mut losses = Vec::new();
    for server in [5, 4] {
        farm.world.stop(server, Stop::PowerCut);
        farm.world.drive(server).disk.restore(&Default::default());
        farm.plant(1, 0..3);
        farm.pass(SECOND);
        farm.world.start(server);
        farm.pass(300 * SECOND);
        losses.push(Vec::from_iter((0..SET_SIZE).map(|server| farm.world.server(server).health().loss)));
    }
    let writer = farm.mounts(1)[0];
    let appended = farm.attempt(writer, async move |client| client.append(file, LINE).await);
    assert!(
        losses.concat().iter().all(Option::is_none) && appended.is_ok(),
        "five minutes after each, the losses are {losses:?}, and an append to another file gives {appended:?}"
    );
    let health = farm.world.server(4).health();
    assert!(health.is_in_sync() && health.beyond_repair == [ruined()], "{health:?}");
}

#[test]
fn an_old_disk_catches_up_although_it_disputes_a_ruined_inode() {
    let mut farm = Farm::new(0);
    farm.plant(2, 5..SET_SIZE);
    farm.plant(1, 0..5);
    farm.pass(5 * SECOND);
    farm.world.drive(5).back_up();
    farm.make_file();
    farm.world.damage(5, Damage::Rollback);
    farm.world.stop(5, Stop::Crash);
    farm.world.start(5);
    farm.pass(60 * SECOND);
    let health = farm.world.server(5).health();
    assert!(health.loss.is_none() && farm.disputed_by(5) == [ruined()], "{health:?}");
    farm.give_up();
    farm.await_health().unwrap();
}

/// In the first case server 5 disputes the inode, because three peers have restarted with it and may have
/// lost its commit. In the second it cannot copy it.
#[test]
fn a_salvage_mends_or_removes_an_inode_whose_commit_too_few_servers_have() {
    for is_replaced in [false, true] {
        let mut farm = Farm::new(0);
        if is_replaced {
            farm.world.stop(5, Stop::PowerCut);
            farm.world.drive(5).disk.restore(&Default::default());
            farm.plant(1, 0..3);
            farm.pass(SECOND);
            farm.world.start(5);
        } else {
            farm.plant(2, 5..SET_SIZE);
            farm.plant(1, 0..5);
            farm.pass(SECOND);
            farm.restart(0..3);
            farm.restart(5..SET_SIZE);
        }
        farm.pass(90 * SECOND);
        let health = farm.world.server(5).health();
        assert!(health.beyond_repair == [ruined()] && health.may_need_salvage(), "{health:?}");
        assert_eq!(health.dispute.is_none(), is_replaced);
        farm.salvage();
        farm.pass(60 * SECOND);
        for health in (0..SET_SIZE).map(|server| farm.world.server(server).health()) {
            assert!(
                health.is_in_sync() && health.beyond_repair.is_empty() && health.disputed == 0,
                "{health:?}"
            );
        }
        let writer = farm.mounts(1)[0];
        let appended = farm.call(writer, async |client| Ok(client.append(ruined(), LINE).await)).0;
        assert_eq!(appended, if is_replaced { Err(Error::Gone(ruined())) } else { Ok(0) });
    }
}

#[test]
fn a_server_that_alone_was_told_of_a_false_commit_gets_in_sync_by_itself() {
    let mut farm = Farm::new(0);
    farm.plant(2, 5..SET_SIZE);
    farm.plant(1, 0..5);
    farm.pass(300 * SECOND);
    let health = farm.world.server(5).health();
    assert!(health.is_in_sync(), "`sixfold heal` waits for server 5 until an operator acts: {health:?}");
}

#[test]
fn a_false_commit_is_replaced_by_the_true_one_although_its_server_restarts() {
    let mut farm = Farm::new(0);
    farm.pass(SECOND);
    farm.plant(2, 5..SET_SIZE);
    farm.plant(1, 0..5);
    farm.pass(SECOND);
    farm.restart(5..SET_SIZE);
    farm.pass(30 * SECOND);
    assert!(farm.world.server(5).health().is_in_sync());
    farm.world.stop(0, Stop::Crash);
    let writer = farm.mounts(1)[0];
    assert_eq!(farm.call(writer, async |client| client.append(ruined(), LINE).await).0, 0);
}

#[test]
fn a_false_commit_is_repaired_although_three_peers_restart_before_it_is_noticed() {
    on_cases(12, |seed| {
        // No anti-entropy pass may fall between the lie and the restarts, and passes are ten seconds apart.
        let mut farm = Farm::new(seed);
        farm.pass(seed as u32 * SECOND);
        farm.plant(2, 5..SET_SIZE);
        farm.plant(1, 0..5);
        farm.pass(SECOND);
        farm.restart(0..3);
        // The server that was lied to calls itself in sync until its next pass.
        farm.pass(20 * SECOND);
        farm.await_health()
    });
}

#[test]
fn a_false_commit_whose_server_restarts_with_three_peers_is_disputed_until_it_is_given_up() {
    let mut farm = Farm::new(0);
    farm.plant(2, 5..SET_SIZE);
    farm.plant(1, 0..5);
    farm.pass(SECOND);
    farm.restart(2..SET_SIZE);
    farm.pass(20 * SECOND);
    let reader = farm.mount();
    let refusal = farm.answer(reader, async |client| client.stat(ruined()).await.err());
    assert_eq!(refusal, Some(LogError::Disputed(SetId(0)).into()));
    farm.give_up();
    farm.world.stop(0, Stop::Crash);
    let writer = farm.mounts(1)[0];
    assert_eq!(farm.call(writer, async |client| client.append(ruined(), LINE).await).0, 0);
    farm.world.start(0);
    farm.pass(50 * SECOND);
    let [peer, health] = [4, 5].map(|server| farm.world.server(server).health());
    assert!(health.disputed == 0 && health.inodes == peer.inodes, "the copy is still there: {health:?}");
}

/// Eight mounts append to a file each, until the power fails. Returns each file's acknowledged size.
fn lose_power_under_load(farm: &mut Farm, down: Option<NodeId>) -> Vec<(InodeId, usize)> {
    let files = ["a", "b", "c", "d", "e", "f", "g", "h"].map(|name| farm.make_named(name));
    down.into_iter().for_each(|server| farm.world.stop(server, Stop::PowerCut));
    let programs = files.map(|file| {
        let mount = farm.mount();
        (file, farm.keep_appending(mount, MILLISECOND, file))
    });
    farm.pass(SECOND / 2);
    farm.pass_some_of(SECOND / 10);
    let sizes =
        programs.iter().map(|(file, program)| (*file, program.times().count() * LINE.len())).collect();
    (0..farm.world.nodes()).for_each(|node| farm.world.stop(node, Stop::PowerCut));
    sizes
}

fn start_with_two_new_disks(farm: &mut Farm) {
    farm.replace_disks(0..2);
    (2..SET_SIZE).for_each(|server| farm.world.start(server));
}

fn lose_two_disks_under_load(farm: &mut Farm, down: Option<NodeId>) -> Vec<(InodeId, usize)> {
    let sizes = lose_power_under_load(farm, down);
    start_with_two_new_disks(farm);
    sizes
}

fn has_all_that_is_left(health: &Health) -> bool {
    Health { behind: health.behind - health.unrepairable, ..health.clone() }.is_in_sync()
}

fn has_lines(bytes: &[u8], size: usize) -> bool {
    bytes.len() >= size && bytes.chunks(LINE.len()).all(|line| line == LINE)
}

fn copies_that_are_left(farm: &mut Farm, file: InodeId) -> [ReplicaState; 4] {
    let admin = farm.admin();
    [2, 3, 4, 5].map(|slot| {
        let inspect = async move |client: Client| {
            Ok(client.ask(SetId(0).server(slot), Query::Inspect(vec![file])).await)
        };
        match farm.call(admin, inspect).0 {
            Ok(Answer::Inspected(copies)) => copies[0].replica_state,
            other => panic!("{other:?}"),
        }
    })
}

/// Whether a file has a committed version that one of these folders, of servers 2 to 5, has never synced.
fn is_short_of_fragments(folders: &[Snapshot; 4], file: InodeId) -> bool {
    let copies = Vec::from_iter((2..).zip(folders).map(|(server, folder)| {
        let disk = MemoryDisk::new();
        disk.restore(folder);
        let identity = Identity { volume: VolumeId(1), server: ServerId(server) };
        Store::open(disk, identity, Options::default()).unwrap().replica(file).unwrap().replica_state
    }));
    copies.iter().any(|one| copies.iter().any(|other| one.last < other.committed))
}

/// Whether a file is named for an entry that is left on just two stores. That was acknowledged if a third has gone back.
fn is_undecided(farm: &mut Farm, file: InodeId) -> bool {
    farm.world.server(0).health().beyond_repair.contains(&file) && {
        let copies = copies_that_are_left(farm, file);
        copies.iter().any(|one| copies.iter().filter(|other| other.last >= one.last).count() == 2)
    }
}

/// A third server had been down, so the last writes are left on three stores. Their files stay damaged, and no
/// server is in sync, until the lost folders turn up.
#[test]
fn two_disks_that_are_lost_with_writes_that_a_third_has_missed_are_rebuilt_and_erase_nothing() {
    // A small file is read whole or not at all.
    const SOUND: usize = 128 << 10;
    on_cases(6, |seed| {
        let mut farm = Farm::new(seed);
        let (mixed, writer) = (farm.make_named("mixed"), farm.mount());
        farm.call(writer, async move |client| client.write(mixed, 0, vec![1; STRIPE + SOUND].into()).await);
        farm.pass(SECOND);
        farm.world.stop(5, Stop::PowerCut);
        farm.call(writer, async move |client| client.write(mixed, 0, vec![2; STRIPE].into()).await);
        let dir =
            farm.call(writer, async |client| create(&client, InodeId::ROOT, "dir", Kind::Directory).await).0;
        let sizes = lose_power_under_load(&mut farm, Some(5));
        let lost = [0, 1].map(|server| farm.world.drive(server).disk.snapshot());
        start_with_two_new_disks(&mut farm);
        farm.await_all(has_all_that_is_left)?;

        let mount = farm.mount();
        let read = |farm: &mut Farm, file, offset: usize| {
            farm.attempt(mount, async move |client| client.read(file, offset as u64, 1 << 20).await)
        };
        farm.attempt(mount, async move |client| create(&client, dir, "new", Kind::File).await)?;
        assert_eq!(read(&mut farm, mixed, STRIPE)?, vec![1; SOUND]);
        for file in sizes.iter().map(|(file, _)| *file).chain([mixed]) {
            assert!(read(&mut farm, file, 0).is_err(), "three fragments were enough");
            assert!(farm.world.server(0).health().beyond_repair.contains(&file));
            let chmod = SetAttrs { mode: Some(0o600), ..SetAttrs::default() };
            let changed = farm.attempt(mount, async move |client| client.set_attrs(file, chmod).await);
            assert_eq!(changed.is_err(), is_undecided(&mut farm, file), "{changed:?}");
        }

        for (server, folder) in lost.iter().enumerate().take(1 + seed as usize % 2) {
            farm.world.stop(server, Stop::PowerCut);
            farm.world.drive(server).disk.restore(folder);
            farm.world.start(server);
        }
        farm.await_health()?;
        assert_eq!(read(&mut farm, mixed, 0)?, [vec![2; STRIPE], vec![1; SOUND]].concat());
        sizes.into_iter().try_for_each(|(file, size)| {
            has_lines(&read(&mut farm, file, 0)?, size).then_some(()).ok_or(format!("{file} has lost bytes"))
        })
    });
}

/// Server 5 has synced a write, and stops before it hears of the commit. All that it then misses is a change of mode.
#[test]
fn a_server_that_catches_up_beside_two_new_disks_keeps_the_fragments_that_it_had_only_prepared() {
    let mut farm = Farm::new(0);
    let (file, writer) = (farm.make_file(), farm.world.add_node(None, Locking::Eager));
    farm.call(writer, async move |client| client.write(file, 0, LINE).await);
    farm.pass(5 * MILLISECOND);
    farm.world.stop(5, Stop::Crash);
    let chmod = SetAttrs { mode: Some(0o600), ..SetAttrs::default() };
    farm.call(writer, async move |client| client.set_attrs(file, chmod).await);
    farm.pass(2 * SECOND);
    start_with_two_new_disks(&mut farm);
    farm.await_health().unwrap();
    let reader = farm.mount();
    assert_eq!(farm.call(reader, async move |client| client.read(file, 0, LINE.len()).await).0, LINE);
}

/// A recovery would give the stripes a new version, of which no backup from the time of the crash has a fragment.
#[test]
fn a_write_that_all_servers_have_prepared_is_not_recovered_because_two_start_a_little_late() {
    on_cases(8, |case| {
        let mut farm = Farm::new(case);
        let (file, writer) = (farm.make_file(), farm.world.add_node(None, Locking::Eager));
        farm.call(writer, async move |client| client.write(file, 0, LINE).await);
        farm.pass(5 * MILLISECOND);
        (0..farm.world.nodes()).for_each(|node| farm.world.stop(node, Stop::Crash));
        (0..4).for_each(|server| farm.world.start(server));
        farm.pass(case as u32 * 400 * MILLISECOND);
        (4..SET_SIZE).for_each(|server| farm.world.start(server));
        farm.pass(15 * SECOND);
        match (farm.of_homes().recoveries, farm.world.server(0).stats().replica.store.held.unsettled_bytes) {
            (0, 0) => Ok(()),
            (recoveries, left) => Err(format!("{recoveries} recoveries have left {left} bytes unsettled")),
        }
    });
}

/// Only a file whose last write is undecided waits: for one of the lost folders, or else for a salvage.
#[test]
fn two_disks_that_are_lost_under_load_are_rebuilt_with_no_salvage() {
    let (waiting, with_undecided) = (AtomicU64::new(0), AtomicU64::new(0));
    on_cases(24, |seed| {
        let mut farm = Farm::new(seed);
        let sizes = lose_power_under_load(&mut farm, None);
        let [lost, left @ ..] = [1, 2, 3, 4, 5].map(|server| farm.world.drive(server).disk.snapshot());
        let put_back = |farm: &mut Farm| {
            farm.world.stop(1, Stop::PowerCut);
            farm.world.drive(1).disk.restore(&lost);
            farm.world.start(1);
        };
        start_with_two_new_disks(&mut farm);
        if let Err(waits) = farm.await_health() {
            // About one set in thirty has a commit on only three stores. The fourth soon takes its version with no
            // fragment, so only the folders from before the start can show that.
            assert!(waiting.fetch_add(1, Ordering::Relaxed) < 4, "too many sets wait: {waits}");
            if !sizes.iter().any(|(file, _)| is_short_of_fragments(&left, *file)) {
                return Err(waits);
            }
            put_back(&mut farm);
            farm.await_health()?;
        }
        let mount = farm.mount();
        let check = |farm: &mut Farm, (file, size): (InodeId, usize)| {
            let bytes = farm.attempt(mount, async move |client| client.read(file, 0, 1 << 20).await)?;
            assert!(has_lines(&bytes, size), "{file} has lost some of its {size} bytes");
            farm.attempt(mount, async move |client| client.append(file, LINE).await).map(drop)
        };
        let (undecided, sound): (Vec<_>, Vec<_>) =
            sizes.into_iter().partition(|it| is_undecided(&mut farm, it.0));
        sound.into_iter().try_for_each(|file| check(&mut farm, file))?;
        let Some(&first) = undecided.first() else { return Ok(()) };
        farm.restart(0..SET_SIZE);
        farm.await_health()?;
        assert!(is_undecided(&mut farm, first.0) && check(&mut farm, first).is_err());
        if seed % 2 == 0 {
            put_back(&mut farm);
        } else {
            farm.salvage();
        }
        with_undecided.fetch_or(1 << (seed % 2), Ordering::Relaxed);
        farm.await_all(|health| health.is_in_sync() && health.ruined == 0)?;
        undecided.into_iter().try_for_each(|file| check(&mut farm, file))
    });
    assert_eq!(with_undecided.into_inner(), 0b11, "too few sets had an undecided write");
}

#[test]
#[ignore = "known issue: undecided-file-needs-a-salvage"]
fn two_disks_that_are_lost_under_load_leave_no_file_waiting_for_a_salvage() {
    for seed in 0..24 {
        let mut farm = Farm::new(seed);
        let sizes = lose_power_under_load(&mut farm, None);
        start_with_two_new_disks(&mut farm);
        if farm.await_health().is_ok() {
            let waits = sizes.iter().any(|(file, _)| is_undecided(&mut farm, *file));
            assert!(!waits, "seed {seed}: an undecided file waits");
        }
    }
}

#[test]
fn a_new_disk_and_an_old_one_are_rebuilt_although_a_third_has_missed_writes() {
    let mut farm = Farm::new(0);
    let old = farm.world.drive(1).disk.snapshot();
    farm.make_file();
    lose_power_under_load(&mut farm, Some(5));
    farm.world.drive(1).disk.restore(&old);
    farm.replace_disks(0..1);
    (1..SET_SIZE).for_each(|server| farm.world.start(server));
    farm.await_all(has_all_that_is_left).unwrap();
}

#[test]
fn a_salvage_after_two_disks_are_lost_under_load_ends_the_wait_and_hides_no_loss() {
    on_cases(8, |seed| {
        let mut farm = Farm::new(seed);
        let sizes = lose_two_disks_under_load(&mut farm, (seed % 2 == 0).then_some(5));
        farm.pass(15 * SECOND);
        farm.salvage();
        let mount = farm.mount();
        farm.attempt(mount, async |client| create(&client, InodeId::ROOT, "new", Kind::File).await)?;
        sizes.into_iter().try_for_each(|(file, size)| {
            let is_told = match farm.attempt(mount, async move |client| client.read(file, 0, 1 << 20).await) {
                Ok(bytes) => has_lines(&bytes, size),
                Err(_) => farm.world.server(0).health().beyond_repair.contains(&file),
            };
            if is_told { Ok(()) } else { Err(format!("{file} has lost some of its {size} bytes in silence")) }
        })
    });
}

/// Five stores have a copy in quarantine, which would be a quorum if the salvage restored them.
#[test]
fn a_salvage_soon_after_five_restores_brings_no_deleted_file_back() {
    let mut farm = Farm::new(0);
    let file = farm.make_file();
    (0..SET_SIZE).for_each(|server| farm.world.drive(server).back_up());
    farm.make(async |client| client.unlink(InodeId::ROOT, "file".into()).await);
    farm.pass(30 * SECOND);
    for server in 0..5 {
        farm.world.damage(server, Damage::Rollback);
        farm.world.stop(server, Stop::Crash);
        farm.world.start(server);
        while !farm.world.server(server).health().is_in_sync() {
            farm.pass(10 * MILLISECOND);
        }
    }
    assert!((0..5).all(|server| farm.world.server(server).health().quarantined == 1));
    farm.salvage();
    let reader = farm.mounts(1)[0];
    let stat = farm.attempt(reader, async move |client| client.stat(file).await);
    assert!(stat.is_err(), "the deleted file is back, without a name: {stat:?}");
}

/// The superblock can list the damage of one file, but not that of forty.
#[test]
fn files_beyond_repair_are_still_known_after_a_restart_and_until_they_are_deleted() {
    for files in [1, 40] {
        let mut farm = Farm::new(0);
        farm.make(async move |client| {
            for name in 0..files {
                let file = create(&client, InodeId::ROOT, format!("{name}"), Kind::File).await?;
                client.write(file, 0, vec![7; 1 << 12].into()).await?;
            }
            Ok(())
        });
        // The scrub of so small a store would find the damage again at once.
        farm.world.drive(0).options.scrub_bytes_per_second = 0;
        farm.replace_disks(0..3);
        farm.pass(5 * SECOND);
        farm.salvage();
        let unrepairable = |farm: &Farm| farm.world.server(0).health().unrepairable;
        assert_eq!(unrepairable(&farm), files);

        farm.restart(0..SET_SIZE);
        for _ in 0..500 {
            farm.pass(10 * MILLISECOND);
            assert!(!farm.world.server(0).health().is_in_sync(), "the damage has been forgotten");
        }
        farm.pass(15 * SECOND);
        assert_eq!(unrepairable(&farm), files);

        farm.make(async move |client| {
            for name in 0..files {
                client.unlink(InodeId::ROOT, format!("{name}").into()).await?;
            }
            Ok(())
        });
        farm.pass(30 * SECOND);
        assert!(farm.world.server(0).health().is_in_sync());
    }
}

fn make_file_with_a_lost_stripe(farm: &mut Farm) -> InodeId {
    let file = farm.make_file();
    farm.make(async move |client| client.write(file, 0, LINE).await);
    farm.replace_disks(0..3);
    farm.pass(5 * SECOND);
    farm.salvage();
    file
}

#[test]
#[ignore = "known issue: slow-errors"]
fn a_read_of_a_lost_stripe_fails_within_a_second_if_all_servers_answer() {
    let mut farm = Farm::new(0);
    let file = make_file_with_a_lost_stripe(&mut farm);
    farm.await_all(has_all_that_is_left).unwrap();
    let reader = farm.mounts(1)[0];
    let (read, took) = farm.call(reader, async move |client| Ok(client.read(file, 0, LINE.len()).await));
    read.unwrap_err();
    assert!(took < SECOND, "the read took {took:.0?} to fail");
}

#[test]
fn disks_are_rebuilt_beside_a_file_that_has_lost_a_stripe() {
    on_cases(4, |seed| {
        let mut farm = Farm::new(seed);
        let file = make_file_with_a_lost_stripe(&mut farm);
        farm.replace_disks(0..1 + seed as usize % 2);
        farm.await_all(has_all_that_is_left)?;
        assert_eq!(farm.world.server(0).health().beyond_repair, [file]);
        let reads = |farm: &Farm| farm.world.server(0).stats().replica.store.damaged_fragments;
        let before = reads(&farm);
        farm.pass(20 * SECOND);
        let tries = reads(&farm) - before;
        if tries < 50 { Ok(()) } else { Err(format!("an idle set has read the lost stripe {tries} times")) }
    });
}

/// With two peers down, a sound file is on too few of the others too.
#[test]
fn a_rebuild_does_not_take_a_file_for_ruined_while_peers_are_down() {
    let mut farm = Farm::new(0);
    farm.make_file();
    [3, 4, 5].into_iter().for_each(|server| farm.world.stop(server, Stop::PowerCut));
    farm.world.drive(5).disk.restore(&Default::default());
    farm.world.start(5);
    farm.pass(120 * SECOND);
    let health = farm.world.server(5).health();
    assert!(health.loss.is_some() && health.ruined == 0, "{health:?}");
}

#[test]
fn a_server_that_was_too_full_for_a_truncation_catches_up() {
    let mut farm = Farm::new(0);
    let (file, writer) = (farm.make_file(), farm.mount());
    farm.write_16_mib(writer, file);
    farm.world.drive(5).leave_only(100 << 10);
    farm.pass(SECOND);
    let truncation = SetAttrs { size: Some(100), ..SetAttrs::default() };
    farm.call(writer, async move |client| client.set_attrs(file, truncation).await);
    farm.pass(60 * SECOND);
    let health = farm.world.server(5).health();
    assert!(health.is_in_sync() && health.space.free_bytes > 0, "{health:?}");
}

/// Far more is written during one copy of the file than the server can buffer.
#[test]
fn a_file_heals_under_steady_scattered_writes() {
    const PLACES: u64 = 500;
    let mut farm = Farm::new(0);
    let (file, writer, reader) = (farm.make_file(), farm.mount(), farm.mount());
    farm.world.stop(5, Stop::Crash);
    farm.world.limits(5).buffered_bytes = 512 << 10;
    let count = Arc::new(AtomicU64::new(0));
    let data = |count: u64| Bytes::from(count.to_le_bytes().repeat(1000));
    let offset = |count: u64| (count * 7 % PLACES) << 20;
    let programs = [(); 6].map(|()| {
        let written = count.clone();
        farm.repeat(writer, MILLISECOND, move |client| {
            let count = written.fetch_add(1, Ordering::Relaxed);
            async move { client.write(file, offset(count), data(count)).await }
        })
    });
    farm.pass(SECOND);
    farm.world.start(5);
    farm.pass(8 * SECOND);
    let health = farm.world.server(5).health();
    assert!(health.is_in_sync() && health.repaired_inodes > 0, "{health:?}");

    drop(programs);
    farm.pass(SECOND);
    [0, 1].into_iter().for_each(|server| farm.world.stop(server, Stop::Crash));
    let end = count.load(Ordering::Relaxed);
    for count in end - PLACES..end {
        let read = farm.call(reader, async move |client| client.read(file, offset(count), 8000).await).0;
        assert!(read == data(count), "write {count} of {end} is lost");
    }
}

/// Five servers have an acknowledged write, and have not heard that it is committed. One of them gets a new disk, while
/// an `obstacle` keeps every recovery from settling the write. If the rebuild ended, the write would be on four.
fn rebuild_waits_for_a_sound_entry(obstacle: fn(&mut World)) {
    let mut farm = Farm::new(0);
    let (file, writer) = (farm.make_file(), farm.world.add_node(None, Locking::Eager));
    farm.write_16_mib(writer, file);
    farm.world.stop(4, Stop::Crash);
    farm.pass(SECOND);
    farm.call(writer, async move |client| client.write(file, 0, LINE).await);
    [writer, 5].into_iter().for_each(|node| farm.world.stop(node, Stop::PowerCut));
    farm.world.drive(5).disk.restore(&Default::default());
    obstacle(&mut farm.world);
    [4, 5].into_iter().for_each(|server| farm.world.start(server));
    farm.pass(200 * SECOND);
    let health = farm.world.server(5).health();
    assert!(health.ruined == 0 && !health.is_in_sync(), "{health:?}");

    (0..SET_SIZE).for_each(|server| farm.world.drive(server).fix());
    farm.world.network.unblock(&links_among_five());
    farm.pass(60 * SECOND);
    assert!(farm.world.server(5).health().is_in_sync());
    [0, 1].into_iter().for_each(|server| farm.world.stop(server, Stop::Crash));
    let reader = farm.mount();
    assert_eq!(farm.call(reader, async move |client| client.read(file, 0, LINE.len()).await).0, LINE);
}

fn links_among_five() -> Vec<(NodeId, NodeId)> {
    both_ways((0..5).flat_map(|one| (0..one).map(move |other| (one, other))))
}

#[test]
fn a_rebuild_does_not_take_a_file_for_ruined_while_disks_are_full() {
    rebuild_waits_for_a_sound_entry(|world| (0..3).for_each(|server| world.drive(server).overfill()));
}

#[test]
fn a_rebuild_does_not_take_a_file_for_ruined_while_its_peers_are_cut_off_from_each_other() {
    rebuild_waits_for_a_sound_entry(|world| world.network.block(&links_among_five()));
}
