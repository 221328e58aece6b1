//! What a hostile writer leaves in many inodes, or keeps asking for, costs the servers little.

use sixfold_fs::inode::{Attrs, InodeState, Kind, Life};
use sixfold_fs::item::{Family, entry_key};
use sixfold_fs::{Client, Error, Locking};
use sixfold_protocol::access::Role;
use sixfold_protocol::chronicle::{Chronicle, Stint};
use sixfold_protocol::entry::Change;
use sixfold_protocol::generation::Superblock;
use sixfold_protocol::item::Key;
use sixfold_protocol::query::{Answer, Query};
use sixfold_protocol::validate::ITEM_BYTES_MAX;
use sixfold_protocol::{BootId, InodeId, SET_SIZE, SetId, Ticket, WallTime};

use super::{Farm, LINE, MILLISECOND, SECOND, create, slowest};
use crate::signer::SimulatedSigner;
use crate::world::{NodeId, Stop};

fn planted(index: u64) -> InodeId {
    InodeId::new((1 << 41) + index, SetId(0), false)
}

fn live_file() -> InodeState {
    let attrs = Attrs { links: 1, ..Attrs::new(Kind::File, 0o777, WallTime(0)) };
    InodeState { life: Life::Alive(attrs), ..InodeState::default() }
}

#[test]
fn no_server_takes_an_item_that_is_over_the_limit() {
    let mut farm = Farm::new(0);
    let reader = farm.mount();
    for excess in [0, 1] {
        let (inode, value) = (planted(excess as u64), vec![0; ITEM_BYTES_MAX + excess]);
        let items = [(Family::Target.key(&[]), Some(value.into()))].into();
        let change = Change { metadata: live_file().encode(), items, ..Change::default() };
        farm.world
            .attack_with(Role::Client, |attacker, _| attacker.plant_change(inode, 1, 0..SET_SIZE, change));
        farm.pass(SECOND);
        let stat = farm.attempt(reader, async move |client| client.stat(inode).await);
        assert_eq!(stat.is_ok(), excess == 0, "{stat:?}");
    }
}

#[test]
fn a_directory_entry_that_does_not_decode_can_be_removed() {
    let mut farm = Farm::new(0);
    let (dir, admin) = (plant_directory(&mut farm, [entry_key(b"bad")], 1), farm.admin());
    farm.attempt(admin, async move |client| client.unlink(dir, "bad".into()).await).expect("the entry stays");
    assert_eq!(farm.call(admin, async move |client| client.list(dir, 0).await).0, []);
}

/// There is one such entry or several pages of them, and their writer has counted them all or not.
#[test]
fn a_directory_entry_under_a_false_key_can_be_removed() {
    for (count, size) in [(1, 1), (2, 1), (600, 600)] {
        let mut farm = Farm::new(0);
        let keys = (0..count).map(|index| {
            Family::DirEntry.key(format!("{}ositionbad{index}", ["p", "\x01"][index % 2]).as_bytes())
        });
        let (dir, mount) = (plant_directory(&mut farm, keys, size), farm.admin());
        farm.call(mount, async move |client| create(&client, dir, "sound", Kind::File).await);
        assert!(farm.attempt(mount, async move |client| client.list(dir, 0).await).is_err());
        let listed = farm
            .attempt(mount, async move |client| client.list_mending(dir, 0).await)
            .expect("the entry stays");
        assert_eq!(Vec::from_iter(listed.into_iter().map(|line| line.name)), ["sound"]);
        assert_eq!(count_of_entries(&mut farm, mount, dir), 1);
        farm.call(mount, async move |client| client.unlink(dir, "sound".into()).await);
        assert_eq!(farm.call(mount, async move |client| client.list(dir, 0).await).0, []);
    }
}

#[test]
fn a_directory_that_has_dropped_an_uncounted_entry_still_counts_all_the_others() {
    let mut farm = Farm::new(0);
    let (dir, mount) = (plant_directory(&mut farm, [Family::DirEntry.key(b"positionbad")], 0), farm.admin());
    farm.call(mount, async move |client| {
        for name in 0..300 {
            create(&client, dir, name.to_string(), Kind::File).await?;
        }
        let mut after = 0;
        while let Some(last) = client.list_mending(dir, after).await?.pop() {
            after = last.position;
        }
        Ok(())
    });
    assert_eq!(count_of_entries(&mut farm, mount, dir), 300);
}

fn count_of_entries(farm: &mut Farm, admin: NodeId, dir: InodeId) -> u64 {
    farm.pass(SECOND);
    let inspect =
        async move |client: Client| Ok(client.ask(SetId(0).server(0), Query::Inspect(vec![dir])).await);
    let copy = farm.call(admin, inspect).0;
    let Ok(Answer::Inspected(copies)) = copy else { panic!("{copy:?}") };
    InodeState::decode(dir, &copies[0].metadata).unwrap().attrs().unwrap().size
}

fn plant_directory(farm: &mut Farm, keys: impl IntoIterator<Item = Key>, size: u64) -> InodeId {
    let dir = InodeId::new(1 << 41, SetId(0), true);
    let attrs = Attrs { links: 2, size, ..Attrs::new(Kind::Directory, 0o777, WallTime(0)) };
    let metadata = InodeState { life: Life::Alive(attrs), ..InodeState::default() }.encode();
    let change = Change {
        metadata,
        items: keys.into_iter().map(|key| (key, Some(LINE))).collect(),
        ..Change::default()
    };
    farm.world.attack_with(Role::Client, |attacker, _| attacker.plant_change(dir, 1, 0..SET_SIZE, change));
    farm.pass(SECOND);
    dir
}

#[test]
fn a_writer_that_takes_the_ids_which_a_mount_is_about_to_use_fails_no_create() {
    for locking in [Locking::Home, Locking::Eager, Locking::PerOp] {
        let mut farm = Farm::new(0);
        let mount = farm.world.add_node(None, locking);
        let make = |name| async move |client: Client| create(&client, InodeId::ROOT, name, Kind::File).await;
        let mut last = farm.call(mount, make("first")).0;
        for name in ["second", "third"] {
            farm.pass(3 * SECOND);
            let ids = (1..=4096).map(|ahead| InodeId::in_group(last.number() + ahead, last.group(), false));
            farm.world.attack_with(Role::Client, |attacker, _| {
                ids.for_each(|inode| attacker.plant(inode, 1, 0..SET_SIZE, &live_file()));
            });
            farm.pass(SECOND);
            let took;
            (last, took) = farm.call(mount, make(name));
            assert!(took < SECOND, "a create took {took:?}");
        }
    }
}

/// A writer can leave a directory that refuses a name as taken, and yet does not show it.
#[test]
fn an_open_whose_name_is_always_taken_and_never_there_ends() {
    let mut farm = Farm::new(0);
    let mount = farm.mount();
    let open = async |client: Client| {
        let refuse = async || {
            client.sleep(MILLISECOND).await;
            Err(Error::Exists)
        };
        Ok(client.create_or_find(InodeId::ROOT, &"name".into(), refuse).await.err())
    };
    assert_eq!(farm.call(mount, open).0, Some(Error::TooManyRetries(InodeId::ROOT)));
}

/// One server takes another entry for committed, so no recovery can settle the one that four have prepared.
#[test]
fn a_rebuild_beside_dozens_of_entries_that_never_settle_takes_no_longer_than_beside_one() {
    const RUINS: u64 = 40;
    let mut farm = Farm::new(0);
    farm.make_file();
    farm.world.stop(5, Stop::PowerCut);
    farm.world.drive(5).disk.restore(&Default::default());
    farm.world.attack_with(Role::Client, |attacker, _| (0..RUINS).for_each(|it| attacker.lock(planted(it))));
    farm.pass(SECOND / 2);
    farm.world.attack_with(Role::Client, |attacker, _| {
        for inode in (0..RUINS).map(planted) {
            attacker.plant(inode, 2, 4..5, &live_file());
            attacker.prepare_nonsense(inode, &live_file());
        }
    });
    farm.pass(SECOND);
    // Otherwise server 4 could prove those commits false, and the entries would settle.
    farm.restart(0..3);
    farm.restart(4..5);
    farm.world.start(5);
    let deadline = farm.world.now() + 120 * SECOND;
    while farm.world.server(5).health().loss.is_some() && farm.world.now() < deadline {
        farm.pass(SECOND);
    }
    let health = farm.world.server(5).health();
    assert!(health.loss.is_none() && health.ruined == RUINS, "{health:?}");
}

/// Three mounts date all their requests back, and so are refused whenever an honest one has waited a moment.
#[test]
fn refused_tickets_raise_no_storm_at_slow_servers() {
    let mut farm = Farm::new(0);
    let file = farm.make_file();
    let mounts = [(); 12].map(|()| farm.world.add_node(None, Locking::Eager));
    mounts[..3].iter().for_each(|&mount| farm.world.forge_tickets(mount, Ticket(0)));
    for server in 0..SET_SIZE {
        farm.world.drive(server).slow_down_syncs(30 * MILLISECOND);
        farm.world.slow_down(server, MILLISECOND / 20);
    }
    let programs = mounts.map(|mount| farm.keep_appending(mount, MILLISECOND, file));
    farm.pass(10 * SECOND);
    let (refused, slowest) = (farm.world.server(0).stats().replica.tickets_refused, slowest(&programs[3..]));
    println!("{refused} refusals, and the slowest honest call took {slowest:?}");
    assert!((1..=3 * 10 * 50).contains(&refused) && slowest < SECOND);
}

/// A thief with server 0's credential tells its `lies` to every server, and goes.
fn let_thief_speak(farm: &mut Farm, lies: impl Fn(&mut Superblock)) {
    let mut superblock = Superblock::default();
    lies(&mut superblock);
    farm.world.attack_with(Role::Server(SetId(0).server(0)), |attacker, _| {
        attacker.greet_all_with(superblock.clone())
    });
    farm.pass(SECOND);
    farm.world.end_attack();
}

/// Server 0 is down, and the other five must go on.
fn outlast_thief(lies: impl Fn(&mut Superblock)) -> Farm {
    let mut farm = Farm::new(0);
    let (file, writer) = (farm.make_file(), farm.mount());
    farm.world.stop(0, Stop::Crash);
    let_thief_speak(&mut farm, lies);
    farm.pass(60 * SECOND);
    let appended = farm.attempt(writer, async move |client| client.append(file, LINE).await);
    assert!(appended.is_ok(), "one server's word has stopped its set: {appended:?}");
    farm
}

#[test]
fn a_set_goes_on_once_a_server_that_has_called_all_stores_old_is_gone() {
    outlast_thief(|lies| lies.peers.iter_mut().for_each(|history| history.advance(BootId(1), 1)));
}

#[test]
#[ignore = "known issue: dispute-stops-its-set"]
fn a_set_goes_on_once_a_server_that_has_made_up_a_dispute_is_gone() {
    outlast_thief(|lies| lies.disputes.begun = 1);
}

#[test]
fn a_thiefs_own_signature_proves_nothing_of_other_stores() {
    outlast_thief(|lies| {
        for (accused, history) in SetId(0).servers().zip(&mut lies.peers) {
            history.advance(BootId(1), 1);
            *history = history.signed(accused, &SimulatedSigner(SetId(0).server(0)));
        }
    });
}

#[test]
fn a_server_whose_history_a_thief_has_made_up_comes_back() {
    for (rebuilds, is_signed) in [(1, false), (1, true), (u64::MAX, true)] {
        let mut farm = outlast_thief(|lies| {
            lies.history.advance(BootId(1), rebuilds);
            if is_signed {
                lies.history = lies.history.signed(SetId(0).server(0), &SimulatedSigner(SetId(0).server(0)));
            }
        });
        farm.world.start(0);
        farm.await_health().unwrap();
    }
}

#[test]
fn a_thief_cannot_make_up_the_restarts_of_a_server_that_is_down() {
    let mut farm = Farm::new(0);
    let (file, writer) = (farm.make_file(), farm.mount());
    farm.call(writer, async move |client| client.append(file, LINE).await);
    farm.pass(SECOND);
    (0..2).for_each(|server| farm.world.stop(server, Stop::Crash));
    farm.pass(10 * SECOND);
    let_thief_speak(&mut farm, |lies| {
        let (boot, loss) = (BootId(1), None);
        let stint =
            Stint { number: 100, boot, resumed_at: 0, started_at: 0, loss, has_voted: true, caught_up: None };
        lies.chronicle = Chronicle { stints: std::array::from_fn(|_| vec![stint]) }.into();
    });
    let read = farm.attempt(writer, async move |client| client.read(file, 0, LINE.len()).await);
    assert!(read.is_ok(), "one server's word has made a mount refuse its set: {read:?}");
}
