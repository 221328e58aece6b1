//! What snapshots cost the writers, who can alter them, and what becomes of them when disks fill, rot or go back in time.

mod expiry;
mod waits;

use std::sync::Arc;

use sixfold_fs::inode::{Attrs, InodeState, Life};
use sixfold_fs::snapshots::{self, Reader};
use sixfold_fs::{Error, LogError};
use sixfold_protocol::access::Role;
use sixfold_protocol::id::Era;
use sixfold_protocol::message::{InodeRequest, Request};
use sixfold_protocol::query::{Answer, Query};
use sixfold_protocol::salvage::Plan;
use sixfold_protocol::snapshot::{Cut, Eras, PAUSE};
use sixfold_protocol::{SetId, WallTime};

use super::*;
use crate::harness::ROOT;
use crate::room::fill;
use crate::world::Damage;

impl Farm {
    fn take(&mut self, admin: NodeId, name: &'static str) -> Era {
        self.call(admin, async move |client| snapshots::take(&client, name, false).await).0.era
    }

    /// With a reader that has fetched nothing.
    fn read_kept(&mut self, node: NodeId, era: Era, file: InodeId) -> Result<Bytes> {
        self.answer(node, async move |client| Reader::new(&client).read(era, file, 0..1 << 20).await)
    }

    fn write(&mut self, node: NodeId, file: InodeId, bytes: Bytes) {
        self.call(node, async move |client| client.write(file, 0, bytes).await);
    }

    fn listed(&mut self, admin: NodeId) -> Vec<snapshots::Snapshot> {
        self.call(admin, async |client| snapshots::catalog(&client).await).0.snapshots
    }

    fn has_history(&mut self, admin: NodeId, inode: InodeId) -> bool {
        inode.set().servers().any(|server| {
            let answer =
                self.answer(admin, async move |it| it.ask(server, Query::Inspect(vec![inode])).await);
            !matches!(answer, Ok(Answer::Inspected(copies)) if !copies[0].has_history)
        })
    }

    /// Has twelve mounts append to files of their own without a pause. Half of them lead their files themselves.
    fn load(&mut self) -> (Vec<InodeId>, Vec<Program>) {
        let writer = |index: usize| {
            let mount = self.world.add_node(None, [Locking::Home, Locking::PerOp][index % 2]);
            let (file, _) =
                self.call(mount, async move |it| create(&it, ROOT, index.to_string(), Kind::File).await);
            (file, self.keep_appending(mount, MILLISECOND, file))
        };
        (0..12).map(writer).unzip()
    }
}

#[test]
fn a_snapshot_under_load_is_quick_and_hardly_holds_the_writers_up_also_with_a_server_down() {
    on_cases(12, |seed| {
        let mut farm = Farm::of_sets(seed, 2);
        let (admin, server) = (farm.admin(), seed as NodeId);
        match seed % 3 {
            0 => {}
            1 => farm.world.stop(server, Stop::Crash),
            _ => farm.world.pause(server),
        }
        farm.pass(10 * SECOND);
        let (_, writers) = farm.load();
        farm.pass(SECOND / 2);
        slowest(&writers);
        let began = farm.world.now();
        farm.take(admin, "a");
        let took = farm.world.now() - began;
        farm.pass(SECOND / 2);
        let waited = slowest(&writers);
        println!("seed {seed}: the snapshot took {took:.1?}, and the slowest write {waited:.1?}");
        (took < SECOND && waited < PROMPT).then_some(()).ok_or(format!("{took:?} and {waited:?}"))
    });
}

#[test]
fn a_taker_that_dies_holds_the_writers_up_for_one_pause_and_leaves_nothing() {
    on_cases(12, |seed| {
        let mut farm = Farm::of_sets(seed, 2);
        let (admin, taker, (files, writers)) = (farm.admin(), farm.admin(), farm.load());
        farm.listed(taker);
        slowest(&writers[..1]);
        farm.start(taker, async |client| snapshots::take(&client, "a", false).await);
        farm.pass(MILLISECOND * 2 * seed as u32);
        farm.world.stop(taker, Stop::Crash);
        farm.pass(SECOND);
        let waited = slowest(&writers);
        drop(writers);
        farm.pass(40 * SECOND);
        assert!(waited < PAUSE + 2 * PROMPT, "a write took {waited:?}");
        assert_eq!(files.iter().any(|file| farm.has_history(admin, *file)), !farm.listed(admin).is_empty());
        farm.take(admin, "b");
        Ok(())
    });
}

#[test]
fn a_mount_can_neither_take_nor_delete_nor_alter_a_snapshot() {
    let mut farm = Farm::new(0);
    let (mount, forger) = (farm.mount(), farm.world.add_node(None, Locking::PerOp));
    let (file, admin) = (farm.make_file(), farm.admin());
    farm.write(admin, file, LINE);
    let era = farm.take(admin, "a");

    farm.world.forger = Some(mount);
    farm.start(mount, async |client| snapshots::take(&client, "b", false).await);
    farm.start(mount, async move |client| snapshots::delete(&client, vec![era]).await);
    let all_dead = Query::Eras(Eras { decided: Era(9), ..Eras::default() });
    for query in [all_dead, Query::Cut(era.next(), Cut::Announce(PAUSE))] {
        farm.pass(SECOND);
        let answer = farm.answer(mount, async move |client| client.ask(SetId(0).server(0), query).await);
        assert!(!matches!(answer, Ok(Answer::Done | Answer::Eras(_))), "{answer:?}");
    }
    farm.pass(10 * SECOND);
    farm.world.stop(mount, Stop::Crash);
    farm.pass(SECOND);

    farm.world.tamper(forger, move |request| {
        if let Request::Inode(_, InodeRequest::Append { entry, .. }) = request {
            Arc::make_mut(entry).change.metadata.tag.era = era;
        }
    });
    farm.start(forger, async move |client| client.write(file, 0, "forged".into()).await);
    let planted = InodeId::new(1 << 41, SetId(0), false);
    let attrs = Attrs { links: 1, ..Attrs::new(Kind::File, 0o777, WallTime(0)) };
    let state = InodeState { life: Life::Alive(attrs), ..InodeState::default() };
    farm.world.attack_with(Role::Client, |attacker, _| attacker.plant(planted, 1, 0..SET_SIZE, &state));
    farm.pass(2 * SECOND);
    farm.world.stop(forger, Stop::Crash);
    farm.pass(20 * SECOND);

    assert_eq!(farm.listed(admin).len(), 1);
    assert_eq!(farm.read_kept(admin, era, file), Ok(LINE));
    assert_eq!(farm.read_kept(admin, era, planted), Err(Error::Gone(planted)));
}

#[test]
fn a_deleted_file_stays_absent_from_a_snapshot_although_a_mount_then_tries_to_write_it() {
    for locking in [Locking::Home, Locking::Eager, Locking::PerOp] {
        let mut farm = Farm::new(0);
        let (file, admin, mount) = (farm.make_file(), farm.admin(), farm.world.add_node(None, locking));
        farm.take(admin, "with");
        farm.call(admin, async |client| client.unlink(ROOT, "file".into()).await);
        farm.pass(30 * SECOND);
        let era = farm.take(admin, "without");
        let written = farm.answer(mount, async move |client| client.write(file, 0, LINE).await);
        assert_eq!(written, Err(Error::Gone(file)));
        farm.pass(SECOND);
        assert_eq!(farm.read_kept(admin, era, file), Err(Error::Gone(file)), "{locking:?}");
    }
}

/// Fills the set with a file that only a snapshot then has.
fn filled_by_a_snapshot(is_scheduled: bool) -> (Farm, NodeId, Era) {
    let mut farm = Farm::slower(0);
    let admin = farm.admin();
    fill(&mut farm, admin);
    let era = farm.call(admin, async move |client| snapshots::take(&client, "a", is_scheduled).await).0.era;
    farm.call(admin, async |client| client.unlink(ROOT, "large".into()).await);
    farm.pass(40 * SECOND);
    (farm, admin, era)
}

fn write_a_new_file(farm: &mut Farm, node: NodeId, name: &'static str) -> Result<()> {
    farm.answer(node, async move |client| {
        client.write(create(&client, ROOT, name, Kind::File).await?, 0, vec![7; 1 << 20].into()).await
    })
}

#[test]
fn a_snapshot_that_is_deleted_on_a_full_set_gives_its_room_back() {
    let (mut farm, admin, era) = filled_by_a_snapshot(false);
    assert_eq!(write_a_new_file(&mut farm, admin, "first"), Err(LogError::Full(SetId(0)).into()));
    farm.call(admin, async move |client| snapshots::delete(&client, vec![era]).await);
    farm.pass(20 * SECOND);
    assert_eq!(write_a_new_file(&mut farm, admin, "second"), Ok(()));
}

#[test]
fn a_scheduled_snapshot_goes_by_itself_when_room_is_short() {
    let (mut farm, admin, _) = filled_by_a_snapshot(true);
    assert_eq!(farm.listed(admin), []);
    assert_eq!(write_a_new_file(&mut farm, admin, "first"), Ok(()));
}

#[test]
fn the_schedule_goes_on_without_the_first_server_and_thins_its_own_snapshots() {
    let mut farm = Farm::new(0);
    let admin = farm.admin();
    farm.take(admin, "by-hand");
    farm.call(admin, async |client| snapshots::set_interval(&client, 10 * SECOND).await);
    farm.pass(100 * SECOND);
    farm.world.stop(0, Stop::Crash);
    farm.pass(200 * SECOND);
    let listed = farm.listed(admin);
    assert!(listed[0].name == "by-hand" && (17..20).contains(&listed.len()), "{listed:?}");
    assert!(listed.last().unwrap().era >= Era(27), "{listed:?}");

    farm.call(admin, async |client| snapshots::set_interval(&client, Duration::ZERO).await);
    farm.pass(SECOND);
    let listed = farm.listed(admin);
    farm.pass(60 * SECOND);
    assert_eq!(farm.listed(admin), listed);
}

#[test]
fn kept_versions_outlive_every_disk() {
    on_cases(2, |seed| {
        let mut farm = Farm::new(seed);
        let (file, admin) = (farm.make_file(), farm.admin());
        let (mut contents, mut kept) = (vec![0; 300_000], Vec::new());
        for (name, length) in [("a", 300_000), ("b", 5000), ("c", 100_000)] {
            farm.rng.fill(&mut contents[..length]);
            farm.write(admin, file, contents[..length].to_vec().into());
            kept.push((farm.take(admin, name), Bytes::from(contents.clone())));
        }
        farm.call(admin, async |client| client.unlink(ROOT, "file".into()).await);
        farm.pass(90 * SECOND);
        for server in 0..SET_SIZE {
            farm.world.stop(server, Stop::Crash);
            farm.world.damage(server, [Damage::Empty, Damage::LostExtents][seed as usize]);
            farm.world.start(server);
            farm.pass(30 * SECOND);
        }
        kept.into_iter()
            .for_each(|(era, bytes)| assert!(farm.read_kept(admin, era, file) == Ok(bytes), "{era}"));
        Ok(())
    });
}

#[test]
fn a_set_that_goes_back_to_before_a_snapshot_shows_none_of_it() {
    let mut farm = Farm::of_sets(0, 2);
    let (dir, admin) = (farm.make_dirs()[1], farm.admin());
    let mut files = (0..).map(|it: u32| {
        farm.call(admin, async move |client| create(&client, dir, it.to_string(), Kind::File).await).0
    });
    let file = files.find(|file| file.set() == SetId(1)).unwrap();
    farm.write(admin, file, "first".into());
    let older = farm.take(admin, "older");
    farm.write(admin, file, "second".into());
    farm.pass(10 * SECOND);
    let backup = farm.copy_folders(1);
    farm.write(admin, file, "the third".into());
    let lost = farm.take(admin, "lost");
    farm.start_on(1, &backup);
    farm.pass(40 * SECOND);

    let admin = farm.admin();
    assert!(farm.read_kept(admin, lost, file).is_err());
    let newer = farm.take(admin, "newer");
    let read = [older, lost, newer].map(|era| farm.read_kept(admin, era, file));
    assert_eq!(read, [Ok("first".into()), Err(Error::Gone(file)), Ok("second".into())]);
}

/// The old folder has the snapshot's version as its head, and with it the fourth fragments.
#[test]
fn a_salvage_gives_every_server_the_kept_versions() {
    on_cases(4, |seed| {
        let mut farm = Farm::new(seed);
        let (files, admin) = (["changed", "removed"].map(|name| farm.make_named(name)), farm.admin());
        files.into_iter().for_each(|file| farm.write(admin, file, LINE));
        let era = farm.take(admin, "a");
        farm.pass(10 * SECOND);
        let old = farm.copy_folders(0);
        farm.write(admin, files[0], "later".into());
        farm.call(admin, async |client| client.unlink(ROOT, "removed".into()).await);
        farm.pass(40 * SECOND);
        farm.world.stop(admin, Stop::Crash);
        let mut folders = farm.copy_folders(0);
        folders[..3].clone_from_slice(&[Default::default(), Default::default(), old[2].clone()]);
        farm.start_on(0, &folders);
        farm.pass(5 * SECOND);
        farm.salvage_with(Plan::for_right_folders);

        [4, 5].into_iter().for_each(|server| farm.world.stop(server, Stop::Crash));
        let reader = farm.world.add_read_only_node();
        let listed = farm.answer(reader, async move |it| Reader::new(&it).list_all(era, ROOT).await);
        assert_eq!(listed.map(|lines| lines.len()), Ok(2));
        assert_eq!(files.map(|file| farm.read_kept(reader, era, file)), [Ok(LINE), Ok(LINE)]);
        Ok(())
    });
}
