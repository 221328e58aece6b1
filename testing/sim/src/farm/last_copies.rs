//! Beyond the fault budget, only an operator gives up what may be the last copy of a write.

use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use sixfold_disk::Snapshot;
use sixfold_fs::inode::Kind;
use sixfold_fs::{Locking, Result};
use sixfold_protocol::salvage::Plan;
use sixfold_protocol::timing::LEASE_MAX;
use sixfold_protocol::{InodeId, SET_SIZE, STRIPE};

use crate::harness::{Farm, LINE, MILLISECOND, ROOT, SECOND, both_ways, create, on_cases};
use crate::world::{NodeId, Stop};

const OLD: Bytes = Bytes::from_static(&[1; STRIPE]);
const NEW: Bytes = Bytes::from_static(&[2; STRIPE]);
const LATER: Bytes = Bytes::from_static(&[3; STRIPE]);

/// A set with one file, and copies of its folders from when that held `OLD`.
struct Scene {
    farm: Farm,
    file: InodeId,
    old: Vec<Snapshot>,
}

impl Scene {
    fn new(seed: u64) -> Self {
        let mut farm = Farm::new(seed);
        let file = farm.make_file();
        farm.make(async move |client| client.write(file, 0, OLD).await);
        Self { old: farm.folders(), farm, file }
    }

    /// Four disks go back unnoticed to before `change`, which server 5 has missed. Leaves all servers stopped, and
    /// returns the right folders.
    fn leave_on_server_4(&mut self, change: impl FnOnce(&mut Farm, NodeId)) -> Vec<Snapshot> {
        let cuts = both_ways((0..SET_SIZE).flat_map(|one| (0..one).map(move |other| (one, other))));
        self.farm.world.network.block(&cuts);
        self.farm.world.stop(5, Stop::PowerCut);
        let mount = self.farm.world.add_node(None, Locking::Eager);
        change(&mut self.farm, mount);
        self.farm.pass(3 * SECOND);
        self.stop_all();
        self.farm.world.network.unblock(&cuts);
        let right = self.farm.folders();
        (0..4).for_each(|server| self.farm.world.drive(server).disk.restore(&self.old[server]));
        right
    }

    fn leave_new_on_server_4(&mut self) -> Vec<Snapshot> {
        let file = self.file;
        self.leave_on_server_4(|farm, mount| {
            _ = farm.call(mount, async move |it| it.write(file, 0, NEW).await)
        })
    }

    fn leave_new_file_on_server_4(&mut self) -> Vec<Snapshot> {
        let mut made = ROOT;
        let right = self.leave_on_server_4(|farm, mount| {
            let file = farm.call(mount, async |client| create(&client, ROOT, "new", Kind::File).await).0;
            made = farm.call(mount, async move |client| client.write(file, 0, NEW).await.map(|_| file)).0;
        });
        self.file = made;
        right
    }

    fn stop_all(&mut self) {
        (0..self.farm.world.nodes()).for_each(|node| self.farm.world.stop(node, Stop::PowerCut));
    }

    /// Then waits for far longer than a quarantine lasts here.
    fn put_in(&mut self, folders: &[Snapshot], servers: Range<NodeId>) {
        for server in servers {
            self.farm.world.stop(server, Stop::PowerCut);
            self.farm.world.drive(server).disk.restore(&folders[server]);
        }
        self.farm.start_set(0);
        self.farm.pass(90 * SECOND);
    }

    fn replace_disks(&mut self, servers: Range<NodeId>) {
        self.put_in(&vec![Snapshot::default(); SET_SIZE], servers);
    }

    fn keep(&mut self, kept: &[usize]) {
        self.farm.salvage_with(|greetings| Plan::keeping(kept, greetings));
    }

    fn write(&mut self, bytes: Bytes) {
        let file = self.file;
        self.farm.make(async move |client| client.write(file, 0, bytes).await);
    }

    fn read(&mut self) -> Result<Bytes> {
        let (mount, file) = (self.farm.mount(), self.file);
        let read = self.farm.answer(mount, async move |client| client.read(file, 0, STRIPE).await);
        self.farm.world.stop(mount, Stop::Crash);
        read
    }

    #[track_caller]
    fn assert_reads(&mut self, bytes: &Bytes) {
        let read = self.read();
        assert!(read.as_ref() == Ok(bytes), "the write is gone: {:?}", read.map(|it| it.first().copied()));
    }

    #[track_caller]
    fn assert_hides_no_loss(&mut self) {
        assert!(!self.read().is_ok_and(|bytes| bytes != NEW), "a new mount has read other bytes");
    }
}

#[test]
fn a_write_that_one_server_still_has_is_disputed_within_a_second_of_its_peers_serving() {
    on_cases(12, |seed| {
        let mut scene = Scene::new(seed);
        scene.leave_new_on_server_4();
        scene.farm.world.start(4);
        scene.farm.pass(seed as u32 % 3 * 20 * SECOND);
        scene.farm.start_set(0);
        scene.farm.pass(LEASE_MAX + SECOND);
        scene.assert_hides_no_loss();
        Ok(())
    });
}

#[test]
fn a_disputed_file_is_neither_read_nor_changed_while_its_last_holder_restarts() {
    let mut scene = Scene::new(0);
    scene.leave_new_on_server_4();
    scene.put_in(&[], 0..0);
    scene.farm.world.stop(4, Stop::Crash);
    scene.farm.pass(20 * SECOND);
    scene.assert_hides_no_loss();
    scene.farm.world.start(4);
    let (mount, file) = (scene.farm.mount(), scene.file);
    for _ in 0..100 {
        assert!(scene.farm.attempt(mount, async move |it| it.write(file, 0, LATER).await).is_err());
        scene.farm.pass(50 * MILLISECOND);
    }
    assert_eq!(scene.farm.disputed_by(4), [file]);
}

#[test]
fn a_change_behind_the_back_of_the_last_holder_does_not_destroy_the_way_back() {
    let mut scene = Scene::new(0);
    let right = scene.leave_new_on_server_4();
    scene.put_in(&[], 0..0);
    scene.stop_all();
    [0, 1, 2, 3, 5].into_iter().for_each(|server| scene.farm.world.start(server));
    scene.farm.pass(30 * SECOND);
    scene.farm.give_up_on([0, 1, 2, 3, 5]);
    scene.write(LATER);
    scene.write(LATER);
    scene.put_in(&[], 0..0);
    scene.assert_hides_no_loss();
    scene.put_in(&right, 0..3);
    scene.keep(&[0, 1, 2]);
    scene.assert_reads(&NEW);
}

#[test]
fn a_write_is_disputed_although_the_others_have_made_another_in_its_place() {
    on_cases(8, |seed| {
        let mut scene = Scene::new(seed);
        scene.leave_new_on_server_4();
        [0, 1, 2, 3, 5].into_iter().for_each(|server| scene.farm.world.start(server));
        scene.write(LATER);
        scene.put_in(&[], 0..0);
        (scene.farm.disputed_by(4) == [scene.file]).then_some(()).ok_or("the last copy is overwritten".into())
    });
}

#[test]
fn a_file_that_only_one_intact_store_has_outlasts_its_quarantine() {
    let mut scene = Scene::new(0);
    let right = scene.leave_new_file_on_server_4();
    scene.put_in(&[], 0..0);
    scene.put_in(&right, 0..3);
    scene.keep(&[0, 1, 2]);
    scene.assert_reads(&NEW);
}

/// The peers have changed its directory so often since that nothing is disputed.
#[test]
fn no_copy_of_a_lost_file_expires_or_makes_way_on_a_full_disk() {
    on_cases(4, |case| {
        let (is_old, is_full) = (case & 1 == 1, case & 2 == 2);
        let mut scene = Scene::new(0);
        let right = scene.leave_new_file_on_server_4();
        scene.farm.world.drive(4).disk.restore(&scene.old[4]);
        (0..SET_SIZE).filter(|&it| is_old || it != 4).for_each(|server| scene.farm.world.start(server));
        ["a", "b", "c"].into_iter().for_each(|name| _ = scene.farm.make_named(name));
        scene.farm.world.stop(4, Stop::PowerCut);
        scene.farm.world.drive(4).disk.restore(&right[4]);
        scene.farm.world.start(4);
        scene.farm.pass(10 * SECOND);
        if is_full {
            scene.farm.world.stop(5, Stop::Crash);
            scene.farm.world.drive(4).leave_only(0);
        }
        scene.farm.pass(60 * SECOND);
        scene.farm.world.drive(4).leave_only(1 << 30);
        scene.put_in(&right, 0..3);
        scene.keep(&[0, 1, 2]);
        (scene.read() == Ok(NEW)).then_some(()).ok_or("the fourth fragment is gone".into())
    });
}

/// One right folder returns alone, and forgets the file. Three more follow.
#[test]
fn a_salvage_takes_fragments_from_a_forgotten_copy_of_a_file_that_it_keeps() {
    let mut scene = Scene::new(0);
    let (older, right) = (scene.file, scene.leave_new_file_on_server_4());
    scene.put_in(&scene.old.clone(), 4..5);
    scene.farm.make(async move |client| client.write(older, 0, LATER).await);
    scene.put_in(&right, 0..1);
    assert_eq!(scene.farm.world.server(0).health().forgotten, 1);
    scene.put_in(&right, 1..4);
    scene.keep(&[1, 2, 3]);
    scene.assert_reads(&NEW);
}

#[test]
fn a_salvage_leaves_nothing_in_a_store_that_it_has_decided_against() {
    let mut scene = Scene::new(0);
    scene.farm.make_named("new");
    scene.write(NEW);
    scene.put_in(&scene.old.clone(), 0..4);
    scene.keep(&[0, 1, 2, 3]);
    let [peer, health] = [0, 5].map(|server| scene.farm.world.server(server).health());
    assert!(health.quarantined == 0 && health.inodes == peer.inodes, "{health:?}");
    scene.assert_reads(&OLD);
}

#[test]
fn right_folders_that_return_one_by_one_after_a_salvage_are_not_overwritten() {
    let mut scene = Scene::new(0);
    scene.write(NEW);
    let right = scene.farm.folders();
    scene.put_in(&scene.old.clone(), 0..5);
    scene.keep(&[0, 1, 2, 3, 4]);
    scene.write(LATER);
    scene.write(LATER);
    (0..4).for_each(|server| scene.put_in(&right, server..server + 1));
    scene.keep(&[0, 1, 2, 3]);
    scene.assert_reads(&NEW);
}

#[test]
fn a_salvage_of_the_wrong_side_can_be_taken_back_long_afterwards() {
    on_cases(2, |case| {
        let mut scene = Scene::new(0);
        if case == 0 {
            scene.file = scene.farm.make_named("new");
        }
        let file = scene.file;
        scene.write(NEW);
        scene.farm.make(async move |client| client.set_xattr(file, "user.a".into(), LINE, None).await);
        let right = scene.farm.folders();
        scene.put_in(&scene.old.clone(), 0..3);
        let copies = scene.farm.salvage_keeping(&[0, 1, 2]);
        scene.farm.pass(90 * SECOND);
        scene.farm.restart_on(&copies);
        scene.put_in(&right, 2..3);
        scene.keep(&[3, 4, 5]);
        let mount = scene.farm.mount();
        let kept = scene.farm.attempt(mount, async move |client| {
            Ok((client.read(file, 0, STRIPE).await?, client.xattr(file, "user.a".into()).await?))
        })?;
        (kept == (NEW, LINE)).then_some(()).ok_or("the write is gone".into())
    });
}

#[test]
fn a_write_that_two_new_disks_go_on_without_comes_back_with_their_folders_whatever_has_followed() {
    let mut scene = Scene::new(0);
    scene.farm.world.stop(5, Stop::PowerCut);
    scene.write(NEW);
    let (right, file) = (scene.farm.folders(), scene.file);
    scene.replace_disks(0..2);
    scene.farm.make(async move |client| client.write(file, STRIPE as u64, LATER).await);
    scene.stop_all();
    scene.replace_disks(2..3);
    scene.assert_hides_no_loss();
    (0..2).for_each(|server| scene.put_in(&right, server..server + 1));
    scene.assert_reads(&NEW);
}

/// Server 5 is down, and the power fails before the others have heard that `NEW` is committed.
fn with_a_write_just_before_a_power_cut() -> Scene {
    let mut scene = Scene::new(0);
    scene.farm.world.stop(5, Stop::PowerCut);
    let (mount, file) = (scene.farm.world.add_node(None, Locking::Eager), scene.file);
    scene.farm.call(mount, async move |client| client.write(file, 0, NEW).await);
    scene.stop_all();
    scene
}

#[test]
fn a_write_is_not_dropped_unasked_because_two_disks_are_lost_and_a_third_goes_back() {
    let mut scene = with_a_write_just_before_a_power_cut();
    let right = scene.farm.folders();
    scene.farm.world.drive(2).disk.restore(&scene.old[2]);
    scene.replace_disks(0..2);
    scene.assert_hides_no_loss();
    scene.put_in(&right, 0..2);
    scene.assert_reads(&NEW);
}

/// The power fails while a new file's first entry is on servers 2 and 3 alone, and server 1 comes back late.
#[test]
fn two_disks_that_were_replaced_long_ago_leave_no_later_write_undecided() {
    on_cases(8, |seed| {
        let mut scene = Scene::new(seed);
        scene.stop_all();
        scene.replace_disks(0..2);
        let (mount, slow) = (scene.farm.world.add_node(None, Locking::Eager), [0, 1, 4, 5]);
        scene.farm.call(mount, async |client| create(&client, ROOT, "a", Kind::File).await);
        scene.farm.pass(SECOND);
        slow.into_iter().for_each(|server| scene.farm.world.drive(server).slow_down_syncs(SECOND));
        let _cut_short = scene.farm.begin(mount, async |client| create(&client, ROOT, "b", Kind::File).await);
        scene.farm.pass(100 * MILLISECOND);
        scene.stop_all();
        slow.into_iter().for_each(|server| scene.farm.world.drive(server).slow_down_syncs(Duration::ZERO));
        [0, 2, 3, 4, 5].into_iter().for_each(|server| scene.farm.world.start(server));
        scene.farm.pass(30 * SECOND);
        scene.put_in(&[], 0..0);
        let health = Vec::from_iter((0..SET_SIZE).map(|server| scene.farm.world.server(server).health()));
        health.iter().find(|it| it.ruined > 0).map_or(Ok(()), |it| Err(format!("a file waits: {it:?}")))
    });
}

#[test]
#[ignore = "known issue: young-rollback"]
fn a_write_outlasts_three_disks_that_go_back_by_a_moment() {
    let mut scene = with_a_write_just_before_a_power_cut();
    scene.put_in(&scene.old.clone(), 0..3);
    scene.assert_hides_no_loss();
}

/// The servers that it reaches keep `NEW` as a prepared entry. Leaves all stopped.
fn send_only_to(scene: &mut Scene, mount: NodeId, reached: Range<NodeId>) {
    let (file, missed) = (scene.file, (0..SET_SIZE).filter(|server| !reached.contains(server)));
    scene.farm.world.network.block(&both_ways(missed.map(|server| (mount, server))));
    let _cut_short = scene.farm.begin(mount, async move |client| client.write(file, 0, NEW).await);
    scene.farm.pass(10 * MILLISECOND);
    scene.stop_all();
}

/// The three lost disks may have had the write, so only the operator can say that it is to be dropped.
#[test]
fn a_salvage_keeps_a_stripe_over_which_a_write_was_half_sent() {
    for (reached, others) in [(4..6, &[0, 1, 2, 3][..]), (3..6, &[0, 1, 2])] {
        let mut scene = Scene::new(0);
        let (mount, file) = (scene.farm.world.add_node(None, Locking::Eager), scene.file);
        scene.farm.call(mount, async move |it| it.set_xattr(file, "user.a".into(), LINE, None).await);
        scene.farm.pass(SECOND);
        send_only_to(&mut scene, mount, reached);
        scene.put_in(&scene.old.clone(), 0..3);
        let copies = scene.farm.salvage_keeping(&[0, 1, 2, 3, 4, 5]);
        scene.assert_hides_no_loss();
        scene.farm.restart_on(&copies);
        scene.keep(others);
        scene.assert_reads(&OLD);
    }
}

/// Server 2 has every stripe, but gives no fragment of a file until it has taken the later attribute.
#[test]
fn a_salvage_calls_no_file_lost_whose_fourth_fragments_are_on_an_old_and_slow_disk() {
    let mut scene = Scene::new(0);
    let files = scene.farm.make(async |client| {
        let mut files = Vec::new();
        for name in 0..60 {
            files.push(create(&client, ROOT, format!("{name}"), Kind::File).await?);
            client.write(files[name], 0, NEW).await?;
        }
        Ok(files)
    });
    let (backup, changed) = (scene.farm.folders(), files.clone());
    scene.farm.make(async move |client| {
        for file in changed {
            client.set_xattr(file, "user.a".into(), LINE, None).await?;
        }
        Ok(())
    });
    scene.stop_all();
    scene.farm.world.drive(2).disk.restore(&backup[2]);
    scene.replace_disks(0..2);
    scene.farm.world.drive(2).slow_down_syncs(200 * MILLISECOND);
    scene.farm.begin_salvage(|greetings| Plan::keeping(&[0, 1, 2, 3, 4, 5], greetings));
    for _ in 0..1000 {
        scene.farm.pass(100 * MILLISECOND);
        let health = Vec::from_iter((0..SET_SIZE).map(|server| scene.farm.world.server(server).health()));
        assert!(health.iter().all(|it| it.unrepairable == 0), "sound files are called lost");
        if health.iter().all(|it| it.loss.is_none() && it.salvage.is_none() && it.repairable == 0) {
            break;
        }
    }
    scene.farm.world.drive(2).fix();
    scene.replace_disks(5..6);
    for file in files {
        scene.file = file;
        scene.assert_reads(&NEW);
    }
}
