//! A salvage erases what it decides against, and the copies that the servers have kept bring all of it back.

use bytes::Bytes;
use sixfold_disk::Snapshot;
use sixfold_fs::Rename;
use sixfold_fs::inode::Kind;
use sixfold_protocol::query::{Answer, Query};
use sixfold_protocol::salvage::{KeptCopy, Plan};
use sixfold_protocol::{InodeId, SET_SIZE, STRIPE, SetId};
use sixfold_store::{Disk, FileName};

use crate::harness::{Farm, LINE, MILLISECOND, ROOT, SECOND, create};
use crate::world::{NodeId, Stop};

const PIECE: usize = 1_000_000;

impl Farm {
    /// What `sixfold heal --salvage` asks of the servers first.
    fn order_copies(&mut self) -> [KeptCopy; SET_SIZE] {
        let (admin, order) = (self.admin(), self.world.now().as_micros() as u64);
        for _ in 0..100 {
            let outcomes = std::array::from_fn(|slot| {
                let query = Query::KeepCopy(order);
                match self.answer(admin, async move |client| client.ask(SetId(0).server(slot), query).await) {
                    Ok(Answer::KeptCopy(outcome)) => outcome,
                    other => panic!("{other:?}"),
                }
            });
            if !outcomes.contains(&KeptCopy::Awaited) {
                return outcomes;
            }
            self.pass(100 * MILLISECOND);
        }
        panic!("a server has not finished its copy")
    }

    fn keep_copies(&mut self) -> Vec<Snapshot> {
        assert!(self.order_copies().iter().all(|it| matches!(it, KeptCopy::Made(_))));
        (0..SET_SIZE).map(|server| self.world.drive(server).disk.kept_copy().unwrap()).collect()
    }

    /// Salvages as `--keep` does, and gives the servers' kept copies.
    pub(super) fn salvage_keeping(&mut self, kept: &[usize]) -> Vec<Snapshot> {
        let copies = self.keep_copies();
        self.salvage_with(|greetings| Plan::keeping(kept, greetings));
        copies
    }

    /// Restarts everything, with these folders on the first servers.
    pub(super) fn restart_on(&mut self, folders: &[Snapshot]) {
        self.stop_and_put_in(folders);
        self.start_set(0);
        self.pass(30 * SECOND);
    }

    fn stop_and_put_in(&mut self, folders: &[Snapshot]) {
        (0..self.world.nodes()).for_each(|node| self.world.stop(node, Stop::Crash));
        folders.iter().enumerate().for_each(|(server, folder)| self.world.drive(server).disk.restore(folder));
    }
}

fn make_large(farm: &mut Farm, name: &'static str) -> InodeId {
    let file = farm.make_named(name);
    farm.make(async move |client| {
        for piece in 0..24 {
            client.write(file, (piece * PIECE) as u64, vec![1; PIECE].into()).await?;
        }
        Ok(file)
    })
}

fn assert_reads(farm: &mut Farm, file: InodeId) {
    assert!(farm.make(async move |client| client.read(file, 0, STRIPE).await) == vec![1; STRIPE]);
}

fn attribute(farm: &mut Farm, file: InodeId) -> Option<Bytes> {
    let mount = farm.mount();
    farm.answer(mount, async move |client| client.xattr(file, "user.a".into()).await).ok()
}

#[test]
fn a_salvage_that_is_taken_back_leaves_nothing_that_only_the_wrong_side_had() {
    let mut farm = Farm::new(0);
    let show = farm.make(async |client| create(&client, ROOT, "show", Kind::Directory).await);
    let right = farm.folders();
    let other = farm.make(async |client| {
        let other = create(&client, ROOT, "other", Kind::Directory).await?;
        client.rename(ROOT, "show".into(), other, "show".into(), Rename::Replace).await.map(|_| other)
    });
    farm.restart_on(&right[..4]);
    for (kept, parent, count) in [(&[4, 5][..], other, 2), (&[0, 1, 2, 3], ROOT, 1), (&[4, 5], other, 2)] {
        let copies = farm.salvage_keeping(kept);
        let names = farm.make(super::restores::names);
        assert!(names[&show] == [(parent, "show".into())] && names.len() == count, "{kept:?}: {names:?}");
        farm.restart_on(&copies);
    }
}

#[test]
fn a_version_outlasts_a_salvage_and_a_giving_up_on_disks_with_no_room_for_a_second_one() {
    let mut farm = Farm::new(0);
    let (file, old) = (make_large(&mut farm, "large"), farm.folders());
    farm.make(async move |client| client.set_xattr(file, "user.a".into(), LINE, None).await);
    (4..SET_SIZE).for_each(|server| farm.world.drive(server).leave_only(8 << 20));
    farm.restart_on(&old[..4]);
    let copies = farm.salvage_keeping(&[0, 1, 2, 3]);
    farm.give_up();
    assert_reads(&mut farm, file);
    assert_eq!(attribute(&mut farm, file), None);
    assert_eq!(farm.world.server(4).health().kept_copies.len(), 1);

    farm.restart_on(&copies);
    farm.salvage_keeping(&[4, 5]);
    assert_eq!(attribute(&mut farm, file), Some(LINE));
    assert_reads(&mut farm, file);
}

#[test]
fn a_server_without_room_for_a_copy_says_so_and_serves_on() {
    let mut farm = Farm::new(0);
    let file = make_large(&mut farm, "large");
    farm.world.drive(2).leave_only(256 << 10);
    farm.pass(SECOND);
    assert_eq!(
        farm.order_copies().map(|it| matches!(it, KeptCopy::Failed(_))),
        std::array::from_fn(|it| it == 2)
    );
    farm.world.drive(2).leave_only(1 << 30);
    farm.world.stop(5, Stop::Crash);
    farm.make_named("later");
    assert_reads(&mut farm, file);
}

#[test]
fn copies_that_are_made_beside_a_writer_belong_together_and_have_all_that_it_was_told() {
    for seed in 0..8 {
        let mut farm = Farm::new(seed);
        let (file, mount) = (farm.make_file(), farm.mount());
        let (told, appended) = std::sync::mpsc::channel();
        let _writer = farm.begin(mount, async move |client| -> sixfold_fs::Result<()> {
            loop {
                _ = told.send(client.append(file, LINE).await?);
            }
        });
        farm.pass(300 * MILLISECOND);
        let count = appended.try_iter().count();
        let copies = farm.keep_copies();
        farm.restart_on(&copies);
        assert!((0..SET_SIZE).all(|server| farm.world.server(server).health().is_in_sync()));
        let read = farm.make(async move |client| client.read(file, 0, PIECE).await);
        assert!(count > 0 && read.starts_with(&LINE.repeat(count)), "seed {seed}");
    }
}

/// Two rejected folders have a large file that has been deleted, and no room for the one that has followed it.
fn with_crowded_salvage(is_copied: bool) -> (Farm, InodeId) {
    const CROWDED: [NodeId; 2] = [0, 1];
    let mut farm = Farm::new(0);
    make_large(&mut farm, "deleted");
    let old = farm.folders();
    farm.make(async |client| client.unlink(ROOT, "deleted".into()).await);
    farm.pass(60 * SECOND);
    let file = make_large(&mut farm, "large");
    farm.stop_and_put_in(&old[..CROWDED.len()]);
    for server in CROWDED {
        if is_copied {
            farm.world.drive(server).disk.keep_copy(FileName::Segment(0), u64::MAX).unwrap();
        }
        farm.world.drive(server).leave_only(3 << 20);
    }
    // No repair begins before the plan has come.
    (0..SET_SIZE).for_each(|server| farm.world.start(server));
    farm.pass(SECOND);
    farm.salvage_with(|greetings| Plan::keeping(&[2, 3, 4, 5], greetings));
    (farm, file)
}

#[test]
fn a_salvage_without_copies_frees_the_room_that_it_needs_on_a_rejected_disk() {
    let (mut farm, file) = with_crowded_salvage(false);
    farm.await_health().unwrap();
    assert_reads(&mut farm, file);
}

#[test]
fn a_salvage_that_fills_a_rejected_disk_ends_once_its_kept_copy_is_removed() {
    let (mut farm, file) = with_crowded_salvage(true);
    let health = farm.world.server(0).health();
    assert!(health.salvage.is_some() && health.is_full(), "{health:?}");
    (0..2).for_each(|server| farm.world.drive(server).disk.remove_kept_copies());
    farm.await_health().unwrap();
    assert_reads(&mut farm, file);
}

#[test]
#[ignore = "known issue: salvage-fills-a-rejected-disk"]
fn the_servers_finish_a_salvage_that_fills_a_rejected_disk() {
    let (mut farm, file) = with_crowded_salvage(true);
    farm.await_health().expect("the salvage has not ended");
    assert_reads(&mut farm, file);
}
