//! When the servers may delete a scheduled snapshot, and when they must.

use sixfold_disk::DriveFault;

use super::*;
use crate::plan::Plan;

const FULL: Error = Error::Log(LogError::Full(SetId(0)));
const SHOW_BYTES: usize = 3 << 20;

/// A set whose scheduled snapshots alone have a show.
struct Scene {
    farm: Farm,
    admin: NodeId,
    writer: NodeId,
    show: InodeId,
    eras: Vec<Era>,
}

impl Scene {
    /// The first `holders` snapshots have the show, and one more follows its removal.
    fn new(seed: u64, drives: u64, holders: usize) -> Self {
        let mut farm = Farm::slower_with(seed, |plan| Plan { drives, ..plan });
        let (admin, writer) = (farm.admin(), farm.idle_mount());
        let show = farm.create(admin, ROOT, "show", crate::harness::new(Kind::File));
        for _ in 0..SHOW_BYTES >> 16 {
            farm.answer(admin, async move |client| client.append(show, vec![7; 1 << 16].into()).await)
                .unwrap();
        }
        let mut scene = Self { farm, admin, writer, show, eras: Vec::new() };
        (0..holders).for_each(|_| scene.take());
        scene.farm.call(admin, async |client| client.unlink(ROOT, "show".into()).await);
        scene.farm.pass(40 * SECOND);
        scene.take();
        scene
    }

    fn take(&mut self) {
        let name = format!("auto-{}", self.eras.len());
        self.eras.push(
            self.farm.call(self.admin, async move |client| snapshots::take(&client, &name, true).await).0.era,
        );
    }

    /// Leaves every server room for about two thirds of the show.
    fn cramp(&mut self) {
        (0..SET_SIZE).for_each(|server| self.farm.world.drive(server).leave_only(800 << 10));
    }

    fn left(&mut self) -> Vec<Era> {
        self.farm.listed(self.admin).iter().map(|it| it.era).collect()
    }

    /// Writes as much as the show had.
    fn write(&mut self, node: NodeId) -> Result<()> {
        let name = self.farm.rng.u64(..).to_string();
        let written = self.farm.start(node, async move |client| {
            let file = create(&client, ROOT, name, Kind::File).await?;
            for _ in 0..SHOW_BYTES >> 16 {
                client.append(file, vec![8; 1 << 16].into()).await?;
            }
            Ok(())
        });
        self.farm.wait(written, 120 * SECOND).expect("the writes hang")
    }

    fn read_for(&mut self, node: NodeId, era: Era, time: Duration) {
        self.farm.start(node, async move |client| {
            let _reading = Reader::new(&client).hold(era);
            client.sleep(time).await;
        });
        self.farm.pass(SECOND);
    }

    fn has_show(&mut self, era: Era) -> bool {
        self.farm.read_kept(self.admin, era, self.show) == Ok(vec![7; 1 << 20].into())
    }
}

#[test]
fn the_fewest_and_oldest_snapshots_go_for_room_and_no_write_is_refused_meanwhile() {
    on_cases(4, |seed| {
        let holders = 1 + 3 * seed as usize;
        let mut scene = Scene::new(seed, 0, holders);
        scene.cramp();
        assert_eq!(scene.write(scene.writer), Ok(()));
        scene.farm.pass(60 * SECOND);
        let catalog = scene.farm.call(scene.admin, async |client| snapshots::catalog(&client).await).0;
        assert_eq!(scene.left(), scene.eras[holders..]);
        assert!(catalog.gone_for_room.iter().map(|it| &it.snapshot.era).eq(&scene.eras[..holders]));
        Ok(())
    });
}

#[test]
fn no_snapshot_goes_for_one_servers_trouble_and_the_volume_still_shows_its_room() {
    on_cases(12, |seed| {
        let (mut scene, server) = (Scene::new(seed, seed % 2, 2), seed as usize / 2);
        if server % 3 == 0 {
            scene.farm.world.stop(server, Stop::Crash);
            scene.farm.world.damage(server, Damage::Empty);
            scene.farm.world.start(server);
        }
        if seed % 2 == 1 {
            scene.farm.world.drive(server).any_bay().set_fault(Some(DriveFault::Hangs));
        }
        scene.farm.world.drive(server).fill();
        assert_eq!(scene.write(scene.writer), Ok(()));
        scene.farm.pass(60 * SECOND);
        assert_eq!(scene.left(), scene.eras);
        let room = scene.farm.answer(scene.writer, async |client| client.space().await).unwrap();
        assert!(room.free_bytes > 1 << 30, "{room:?}");
        Ok(())
    });
}

#[test]
fn no_snapshot_goes_while_every_flash_is_full_and_the_drives_have_room() {
    let mut scene = Scene::new(0, 1, 2);
    // Whatever the drives take is taken from the flash again. Its reserve stays, so that a deletion could be made.
    let (mut free_bytes, mut full_for) = (1 << 20, 0);
    while full_for < 200 {
        (0..SET_SIZE).for_each(|server| scene.farm.world.drive(server).leave_only(free_bytes));
        scene.farm.pass(300 * MILLISECOND);
        match scene.farm.client(scene.admin).is_full(SetId(0)) {
            true => full_for += 1,
            false => free_bytes -= free_bytes / 8 + 1,
        }
    }
    assert_eq!(scene.left(), scene.eras);
}

#[test]
fn no_snapshot_goes_whose_room_would_stay_with_a_kept_copy_or_a_draining_drive() {
    on_cases(2, |drives| {
        let mut scene = Scene::new(0, drives, 2);
        for server in SetId(0).servers() {
            match drives {
                0 => {
                    _ = scene
                        .farm
                        .answer(scene.admin, async move |it| it.ask(server, Query::KeepCopy(1)).await)
                }
                _ => scene.farm.world.drive(server.0.into()).any_bay().set_draining(true),
            }
        }
        scene.farm.pass(20 * SECOND);
        scene.cramp();
        assert_eq!((0..4).find_map(|_| scene.write(scene.writer).err()), Some(FULL), "{drives} drives");
        scene.farm.pass(60 * SECOND);
        assert_eq!(scene.left(), scene.eras, "{drives} drives");
        Ok(())
    });
}

#[test]
fn a_snapshot_whose_deletion_would_free_nothing_stays_and_writers_do_not_wait_for_it() {
    let mut farm = Farm::slower(0);
    let admin = farm.admin();
    fill(&mut farm, admin);
    farm.call(admin, async |client| snapshots::take(&client, "a", true).await);
    farm.pass(60 * SECOND);
    let written = farm.start(admin, async |client| {
        client.write(create(&client, ROOT, "more", Kind::File).await?, 0, vec![7; 1 << 20].into()).await
    });
    assert_eq!((farm.wait(written, SECOND), farm.listed(admin).len()), (Some(Err(FULL)), 1));
}

#[test]
fn a_snapshot_stays_while_it_is_read_and_then_writers_wait_for_its_room() {
    let mut scene = Scene::new(0, 0, 2);
    let reader = scene.farm.idle_mount();
    scene.read_for(reader, scene.eras[1], 100 * SECOND);
    scene.cramp();
    assert_eq!(scene.write(scene.writer), Err(FULL));
    scene.farm.world.stop(0, Stop::Crash);
    scene.farm.world.start(0);
    scene.farm.pass(60 * SECOND);
    assert!(scene.left() == scene.eras && scene.has_show(scene.eras[1]));
    scene.farm.pass(70 * SECOND);
    assert_eq!(scene.left(), scene.eras[2..]);

    let mut scene = Scene::new(1, 0, 1);
    scene.read_for(scene.admin, scene.eras[0], SECOND);
    scene.cramp();
    assert_eq!(scene.write(scene.writer), Ok(()));
}

#[test]
fn a_snapshot_outlasts_a_copy_from_it_that_has_run_out_of_room() {
    let mut scene = Scene::new(0, 0, 1);
    scene.read_for(scene.writer, scene.eras[0], 40 * SECOND);
    scene.cramp();
    assert_eq!(scene.write(scene.writer), Err(FULL));
    scene.farm.pass(150 * SECOND);
    assert!(scene.has_show(scene.eras[0]));
}

#[test]
fn a_snapshot_outlasts_a_restore_that_was_killed_until_another_is_complete() {
    let mut scene = Scene::new(0, 0, 1);
    let (from, killed) = ((scene.eras[0], scene.show), scene.farm.admin());
    let restore = async move |client: Client| {
        snapshots::restore(
            &client,
            &Reader::new(&client),
            from,
            snapshots::Target { dir: ROOT, name: Some("show".into()), above: Some(Vec::new()) },
        )
        .await
    };
    scene.farm.start(killed, restore);
    while scene.farm.call(scene.admin, async |client| snapshots::catalog(&client).await).0.restores.is_empty()
    {
    }
    scene.farm.world.stop(killed, Stop::Crash);
    scene.cramp();
    assert_eq!(scene.write(scene.writer), Err(FULL));
    scene.farm.pass(60 * SECOND);
    assert!(scene.has_show(from.0));

    (0..SET_SIZE).for_each(|server| scene.farm.world.drive(server).fix());
    scene.farm.pass(SECOND);
    assert_eq!(scene.farm.answer(scene.admin, restore).unwrap().failed, []);
    scene.cramp();
    scene.farm.pass(30 * SECOND);
    assert_eq!(scene.write(scene.writer), Ok(()));
}

#[test]
fn thinning_spares_a_snapshot_while_it_is_read() {
    let mut scene = Scene::new(0, 0, 2);
    scene.read_for(scene.writer, scene.eras[1], 220 * SECOND);
    scene.farm.call(scene.admin, async |client| snapshots::set_interval(&client, 10 * SECOND).await);
    scene.farm.pass(210 * SECOND);
    assert!(!scene.left().contains(&scene.eras[2]) && scene.has_show(scene.eras[1]));
    scene.farm.pass(50 * SECOND);
    assert!(!scene.left().contains(&scene.eras[1]));
}

#[test]
fn an_open_backup_neither_takes_nor_deletes_a_snapshot() {
    let mut scene = Scene::new(0, 0, 1);
    scene.farm.call(scene.admin, async |client| snapshots::set_interval(&client, 10 * SECOND).await);
    let before = scene.left();
    for server in 0..SET_SIZE {
        scene.farm.world.stop(server, Stop::Crash);
        scene.farm.world.drive(server).options.is_backup = true;
        scene.farm.world.start(server);
    }
    scene.farm.pass(40 * SECOND);
    scene.cramp();
    assert_eq!(scene.write(scene.writer), Err(FULL));
    scene.farm.pass(40 * SECOND);
    assert_eq!(scene.left(), before);
}

#[test]
fn the_schedule_goes_on_while_the_first_server_lacks_two_links() {
    let mut scene = Scene::new(0, 0, 1);
    scene.farm.call(scene.admin, async |client| snapshots::set_interval(&client, 60 * SECOND).await);
    scene.farm.world.network.block(&both_ways([(0, 4), (0, 5)].into_iter()));
    scene.farm.pass(20 * SECOND);
    let before = scene.left().len();
    scene.farm.pass(190 * SECOND);
    assert!(scene.left().len() >= before + 2, "{:?}", scene.left());
}
