//! The first set loses its half of a move, and no position shows that. The mount that has moved is gone.

use std::sync::mpsc::{Receiver, channel};

use sixfold_disk::Snapshot;
use sixfold_fs::inode::{Decider, Intent, Kind, Role};
use sixfold_fs::ops::{self, Op};
use sixfold_fs::{Client, Error, Locking, Rename, Result, tree};
use sixfold_protocol::message::{InodeRequest, Request};
use sixfold_protocol::{InodeId, OpId, SET_SIZE, SetId};

use super::restores::{names, servers_of, wander};
use crate::Verdict;
use crate::dice::Dice;
use crate::harness::{Farm, LINE, MILLISECOND, SECOND, both_ways, create, home_of, on_cases};
use crate::world::{Flaw, Frozen, NodeId, Stop, TrueTime};

/// An inode of the first set, which is about to move from a directory there to one on the second.
struct Scene {
    farm: Farm,
    old: InodeId,
    new: InodeId,
    moved: InodeId,
    /// That inode, or one on the last set that is beneath it.
    file: InodeId,
    mover: NodeId,
}

impl Scene {
    fn new(time: TrueTime, seed: u64, kind: Kind) -> Self {
        let mut farm = Farm::on(time, seed, if kind == Kind::File { 2 } else { 3 });
        let [old, new, ..] = farm.make_dirs()[..] else { unreachable!("there are two sets") };
        let (moved, file) = farm.make(async move |client| {
            let (moved, file) = if kind == Kind::File {
                create(&client, old, "it", kind).await.map(|file| (file, file))?
            } else {
                let moved = directory_on(&client, SetId(0), old).await?;
                let inner = directory_on(&client, SetId(2), moved).await?;
                (moved, create(&client, inner, "it", Kind::File).await?)
            };
            create(&client, new, "other", Kind::File).await?;
            client.append(file, LINE).await.map(|_| (moved, file))
        });
        Self { mover: farm.mount(), farm, old, new, moved, file }
    }

    /// Also gives a snapshot of the first set, from after `prepare`. It is a second world that has taken the same course.
    fn with_snapshot<T>(seed: u64, kind: Kind, prepare: fn(&mut Self) -> T) -> (Self, Frozen, T) {
        let mut twin = Self::new(TrueTime::default(), seed, kind);
        prepare(&mut twin);
        let (frozen, time) = twin.farm.world.freeze();
        let mut scene = Self::new(time, seed, kind);
        let prepared = prepare(&mut scene);
        (scene, frozen, prepared)
    }

    /// The snapshot is from just before the move, and the mover dies just after it.
    fn moved(seed: u64, kind: Kind) -> (Self, Frozen) {
        let (mut scene, frozen, ()) = Self::with_snapshot(seed, kind, |_| ());
        let renamed = scene.begin_move();
        assert_eq!(scene.farm.wait(renamed, SECOND), Some(Ok(())));
        scene.farm.world.stop(scene.mover, Stop::PowerCut);
        (scene, frozen)
    }

    fn begin_move(&mut self) -> Receiver<Result<()>> {
        let Self { old, new, mover, .. } = *self;
        self.farm.start(mover, async move |it| {
            it.rename(old, "it".into(), new, "it".into(), Rename::Replace).await
        })
    }

    /// Runs the move until it asks this inode for its vote.
    fn move_up_to(&mut self, voter: InodeId) -> Receiver<Result<()>> {
        let (votes, sent) = channel();
        self.farm.world.tamper(self.mover, move |request| {
            if let Request::Inode(inode, InodeRequest::Forward(forward)) = request
                && ops::Request::decode(&forward.op).is_ok_and(|it| matches!(it.op, Op::Vote(_)))
            {
                _ = votes.send(*inode);
            }
        });
        let (renamed, end) = (self.begin_move(), self.farm.world.now() + SECOND);
        while !sent.try_iter().any(|inode| inode == voter) {
            assert!(self.farm.world.step(end), "inode {voter} is not asked");
        }
        renamed
    }

    /// The mover makes two changes across the sets, and then one that takes the move's vote slot. Then it dies.
    fn replace_record(&mut self) {
        let Self { new, mover, .. } = *self;
        self.farm.pass(SECOND);
        self.farm.call(mover, async move |client| {
            let mut set = new.set();
            while set == new.set() {
                set = create(&client, new, "brief", Kind::Directory).await?.set();
                client.rmdir(new, "brief".into()).await?;
            }
            client.sleep(SECOND).await;
            client.rename(new, "other".into(), new, "next".into(), Rename::Replace).await
        });
        self.farm.world.stop(mover, Stop::PowerCut);
    }

    fn revert(&mut self, mut frozen: Frozen) {
        servers_of(0).for_each(|server| self.farm.world.revert(server, &mut frozen));
    }

    /// Keeps the first two sets from asking each other, and returns the links that it has cut.
    fn part_sets(&mut self) -> Vec<(NodeId, NodeId)> {
        let cuts = both_ways(servers_of(0).flat_map(|one| servers_of(1).map(move |other| (one, other))));
        self.farm.world.network.block(&cuts);
        cuts
    }

    /// Has the first set write far more than it has lost.
    fn make_up_for_the_loss(&mut self) {
        let (writer, old) = (self.farm.mount(), self.old);
        self.farm.call(writer, async move |client| {
            let file = create(&client, old, "busy", Kind::File).await?;
            for _ in 0..200 {
                client.append(file, LINE).await?;
            }
            Ok(())
        });
    }

    /// Like `rm -r`.
    fn remove_old_name(&mut self) {
        let (mount, old) = (self.farm.mount(), self.old);
        self.farm.call(mount, async move |client| {
            let mut dirs = vec![old];
            while let (inner, _) = client.lookup(dirs[0], "it".into()).await?
                && inner.is_directory()
            {
                dirs.insert(0, inner);
            }
            client.unlink(dirs[0], "it".into()).await?;
            for &dir in &dirs[1..] {
                client.rmdir(dir, "it".into()).await?;
            }
            Ok(())
        });
    }

    /// The old name shows only while the sets cannot ask each other.
    fn revert_and_remove_old_name_if(&mut self, frozen: Frozen, removes: bool) {
        let cuts = if removes { self.part_sets() } else { Vec::new() };
        self.revert(frozen);
        if removes {
            self.remove_old_name();
        }
        self.farm.world.network.unblock(&cuts);
    }

    /// A mount may get an error, but never the old name, nor the absence of the new one.
    fn check_shows_only_new_name(&mut self, mount: NodeId) -> Verdict {
        let Self { old, new, .. } = *self;
        for _ in 0..40 {
            let [old, new] = [old, new].map(|dir| {
                let found =
                    self.farm.start(mount, async move |it| it.lookup(dir, "it".into()).await.map(drop));
                self.farm.wait(found, 200 * SECOND).expect("a lookup hangs")
            });
            if old.is_ok() || new == Err(Error::NotFound) {
                return Err(format!("the old name gives {old:?}, and the new one {new:?}"));
            }
            self.farm.pass(100 * MILLISECOND);
        }
        Ok(())
    }

    fn count_mends(&self) -> u64 {
        (0..self.farm.world.servers())
            .map(|server| self.farm.world.server(server).stats().replica.mends)
            .sum()
    }

    fn check_is_mended(&mut self) -> Verdict {
        self.farm.pass(30 * SECOND);
        let (admin, file) = (self.farm.admin(), self.file);
        let mut found = self.farm.attempt(admin, names)?;
        let is_named = found.contains_key(&file);
        match found.remove(&self.moved) {
            Some(found) if found == [(self.new, "it".into())] => {}
            found => return Err(format!("the inode has the names {found:?}")),
        }
        let kept = self.farm.attempt(admin, async move |client| {
            let problems = tree::check(&client, &|_| {}).await?.problems;
            Ok((is_named, client.stat(file).await?.links, client.read(file, 0, 1000).await?, problems))
        })?;
        if kept == (true, 1, LINE, Vec::new()) { Ok(()) } else { Err(format!("what is left is {kept:?}")) }
    }
}

async fn directory_on(client: &Client, set: SetId, parent: InodeId) -> Result<InodeId> {
    loop {
        let dir = create(client, parent, "it", Kind::Directory).await?;
        if dir.set() == set {
            return Ok(dir);
        }
        client.rmdir(parent, "it".into()).await?;
    }
}

#[test]
fn a_set_that_is_reverted_to_a_moment_before_a_move_is_mended() {
    on_cases(6, |seed| {
        let (mut scene, frozen) = Scene::moved(seed, Kind::File);
        scene.revert_and_remove_old_name_if(frozen, seed % 2 == 0);
        scene.check_is_mended()
    });
}

/// The receipts are those of a home on the second set, and its next move must not raise them again.
#[test]
fn so_is_one_whose_move_was_an_errand() {
    on_cases(4, |seed| {
        let (mut scene, frozen, ()) = Scene::with_snapshot(seed, Kind::File, |scene| {
            let old = scene.old;
            scene.farm.make(async move |client| create(&client, old, "next", Kind::File).await);
        });
        let Scene { old, new, mover, .. } = scene;
        let mount = scene.farm.mount();
        [mover, mount].into_iter().for_each(|node| scene.farm.client(node).note_crowd(new));
        let renamed = scene.begin_move();
        assert_eq!(scene.farm.wait(renamed, SECOND), Some(Ok(())));
        scene.farm.world.stop(mover, Stop::PowerCut);
        scene.revert(frozen);
        _ = scene.farm.attempt(mount, async move |client| {
            client.rename(old, "next".into(), new, "next".into(), Rename::Replace).await
        });
        scene.check_is_mended()
    });
}

#[test]
fn a_file_outlasts_the_removal_of_its_old_name_just_before_a_revert_is_noticed() {
    on_cases(4, |seed| {
        let (mut scene, frozen) = Scene::moved(seed, Kind::File);
        scene.farm.pass(5 * SECOND);
        let cuts = scene.part_sets();
        scene.revert(frozen);
        scene.remove_old_name();
        scene.farm.world.network.unblock(&cuts);
        scene.check_is_mended()
    });
}

#[test]
fn a_file_outlasts_its_old_name_while_the_other_set_is_down_and_whatever_restarts() {
    on_cases(4, |seed| {
        let (mut scene, frozen) = Scene::moved(seed, Kind::File);
        scene.farm.pass(5 * SECOND);
        scene.farm.cut_power(1);
        scene.revert(frozen);
        scene.make_up_for_the_loss();
        scene.remove_old_name();
        scene.farm.pass(30 * SECOND);
        if seed % 2 == 0 {
            scene.farm.cut_power(0);
        }
        (0..2).for_each(|set| scene.farm.start_set(set));
        scene.check_is_mended()
    });
}

/// The file's own set has lost nothing, and hears both others all along.
#[test]
fn a_file_on_a_third_set_outlasts_the_removal_of_an_old_name_of_its_directory() {
    on_cases(4, |seed| {
        let (mut scene, frozen) = Scene::moved(seed, Kind::Directory);
        let cuts = scene.part_sets();
        scene.revert(frozen);
        scene.make_up_for_the_loss();
        scene.remove_old_name();
        scene.farm.pass(15 * SECOND);
        scene.farm.world.network.unblock(&cuts);
        scene.check_is_mended()
    });
}

#[test]
fn a_file_that_was_removed_beneath_an_old_name_outlasts_a_mend_without_room() {
    on_cases(4, |seed| {
        let (mut scene, frozen) = Scene::moved(seed, Kind::Directory);
        let cuts = scene.part_sets();
        scene.revert(frozen);
        if seed % 2 == 0 {
            scene.make_up_for_the_loss();
        }
        scene.remove_old_name();
        scene.farm.fill_set(0);
        scene.farm.world.network.unblock(&cuts);
        scene.farm.pass(60 * SECOND);
        servers_of(0).for_each(|server| scene.farm.world.drive(server).fix());
        scene.check_is_mended()
    });
}

/// The file is on the second set, and still lists its old name when that comes back and is removed or renamed.
#[test]
fn a_file_outlasts_an_old_name_that_comes_back_while_its_move_is_unresolved() {
    on_cases(8, |seed| {
        let (mut scene, frozen, ()) = Scene::with_snapshot(seed, Kind::File, |scene| {
            let Scene { old, new, .. } = *scene;
            scene.file = scene.farm.make(async move |client| {
                let file = create(&client, new, "draft", Kind::File).await?;
                client.append(file, LINE).await?;
                client.rename(new, "draft".into(), old, "it".into(), Rename::Replace).await.map(|()| file)
            });
            scene.moved = scene.file;
        });
        scene.farm.world.tamper(scene.mover, |request| {
            if let Request::Inode(inode, InodeRequest::Forward(forward)) = request
                && ops::Request::decode(&forward.op).is_ok_and(|it| matches!(it.op, Op::Resolve(_)))
            {
                *request = Request::Inode(*inode, InodeRequest::CatchUp);
            }
        });
        let _renamed = scene.begin_move();
        scene.farm.pass(100 * MILLISECOND);
        scene.farm.world.stop(scene.mover, Stop::PowerCut);
        let cuts = scene.part_sets();
        scene.revert(frozen);
        if seed % 2 == 0 {
            let (mount, old) = (scene.farm.mount(), scene.old);
            _ = scene.farm.attempt(mount, async move |client| {
                client.rename(old, "it".into(), old, "twin".into(), Rename::Replace).await?;
                client.sleep(seed as u32 * SECOND).await;
                client.unlink(old, "twin".into()).await
            });
        } else {
            scene.remove_old_name();
        }
        scene.farm.pass(20 * SECOND);
        scene.farm.world.network.unblock(&cuts);
        scene.check_is_mended()
    });
}

#[test]
fn a_file_that_was_linked_into_a_directory_outlasts_the_removal_of_an_old_name_of_that() {
    let (mut scene, frozen, ()) = Scene::with_snapshot(0, Kind::Directory, |scene| {
        let Scene { new, moved, .. } = *scene;
        scene.file = scene.farm.make(async move |client| {
            let (inner, _) = client.lookup(moved, "it".into()).await?;
            let file = create(&client, new, "draft", Kind::File).await?;
            client.append(file, LINE).await?;
            client.unlink(inner, "it".into()).await?;
            client.link(file, inner, "it".into()).await?;
            client.unlink(new, "draft".into()).await.map(|()| file)
        });
    });
    let renamed = scene.begin_move();
    assert_eq!(scene.farm.wait(renamed, SECOND), Some(Ok(())));
    scene.farm.world.stop(scene.mover, Stop::PowerCut);
    let cuts = scene.part_sets();
    scene.revert(frozen);
    scene.remove_old_name();
    scene.farm.world.network.unblock(&cuts);
    scene.check_is_mended().unwrap();
}

/// The snapshot has every receipt of the move, and the record by which its intents could be resolved is gone.
#[test]
fn a_set_that_is_reverted_to_the_middle_of_a_move_is_mended() {
    on_cases(4, |seed| {
        let (mut scene, frozen, renamed) = Scene::with_snapshot(seed, Kind::File, |it| it.move_up_to(it.new));
        assert_eq!(scene.farm.wait(renamed, SECOND), Some(Ok(())));
        scene.replace_record();
        scene.revert_and_remove_old_name_if(frozen, seed % 2 == 0);
        scene.check_is_mended()
    });
}

/// Its mount has seen nothing amiss, and its next receipts from that set say nothing about the resolve.
#[test]
fn so_is_one_that_is_reverted_before_its_movers_next_change() {
    on_cases(4, |seed| {
        let (mut scene, frozen, renamed) = Scene::with_snapshot(seed, Kind::File, |it| it.move_up_to(it.new));
        assert_eq!(scene.farm.wait(renamed, SECOND), Some(Ok(())));
        scene.farm.pass(100 * MILLISECOND);
        // So no server of the first set can finish the move by the record.
        let cuts = scene.part_sets();
        scene.revert(frozen);
        scene.farm.pass(5 * SECOND);
        scene.replace_record();
        scene.farm.world.network.unblock(&cuts);
        scene.check_is_mended()
    });
}

#[test]
fn so_is_one_whose_moves_record_has_been_pruned() {
    on_cases(4, |seed| {
        let (mut scene, frozen, renamed) = Scene::with_snapshot(seed, Kind::File, |it| it.move_up_to(it.new));
        assert_eq!(scene.farm.wait(renamed, SECOND), Some(Ok(())));
        scene.farm.world.stop(scene.mover, Stop::PowerCut);
        let (admin, new) = (scene.farm.admin(), scene.new);
        scene.farm.call(admin, async move |client| client.prune_all(new).await);
        scene.farm.pass(10 * SECOND);
        let cuts = scene.part_sets();
        scene.revert(frozen);
        scene.make_up_for_the_loss();
        scene.farm.world.network.unblock(&cuts);
        let mount = scene.farm.mount();
        scene.farm.pass(2 * SECOND);
        scene.check_shows_only_new_name(mount)?;
        scene.check_is_mended()
    });
}

#[test]
fn a_set_that_is_restored_between_two_votes_is_mended() {
    on_cases(4, |seed| {
        let mut scene = Scene::new(TrueTime::default(), seed, Kind::File);
        let backup = scene.farm.copy_folders(0);
        let _renamed = scene.move_up_to(scene.old);
        let cuts = both_ways(servers_of(1).map(|server| (scene.mover, server)));
        scene.farm.world.network.block(&cuts);
        scene.farm.pass(20 * MILLISECOND);
        scene.farm.start_on(0, &backup);
        scene.farm.await_health()?;
        scene.farm.world.network.unblock(&cuts);
        scene.check_is_mended()
    });
}

#[test]
fn debts_outlast_the_replacement_of_every_disk_that_had_them() {
    let (mut scene, frozen) = Scene::moved(0, Kind::File);
    let cuts = scene.part_sets();
    scene.revert(frozen);
    scene.make_up_for_the_loss();
    scene.remove_old_name();
    for server in servers_of(1) {
        scene.farm.world.stop(server, Stop::PowerCut);
        scene.farm.world.drive(server).disk.restore(&Snapshot::default());
        scene.farm.world.start(server);
        scene.farm.await_admission(1).unwrap();
    }
    scene.farm.world.network.unblock(&cuts);
    scene.check_is_mended().unwrap();
    // Nor does a restart bring back a debt that has been made good.
    (0..2).for_each(|set| scene.farm.cut_power(set));
    (0..2).for_each(|set| scene.farm.start_set(set));
    scene.check_is_mended().unwrap();
    assert_eq!(scene.count_mends(), 0);
}

#[test]
fn servers_that_miss_moves_owe_nothing() {
    on_cases(8, |seed| {
        let mut scene = Scene::new(TrueTime::default(), seed, Kind::File);
        let (old, new, farm) = (scene.old, scene.new, &mut scene.farm);
        let (mount, rng) =
            (farm.world.add_node(None, [Locking::Home, Locking::Eager][seed as usize % 2]), farm.rng.fork());
        let (moves, made) = channel();
        farm.start(mount, move |client| wander(client, (old, "it".into()), vec![old, new], rng, moves));
        for _ in 0..6 {
            let (server, away) = (farm.rng.usize(..2 * SET_SIZE), farm.rng.millis(1..4000));
            let cuts = both_ways((0..=mount).filter(|other| *other != server).map(|other| (server, other)));
            farm.world.network.block(&cuts);
            farm.pass(away);
            farm.world.network.unblock(&cuts);
            farm.pass(3 * SECOND);
        }
        assert!(made.try_iter().count() > 30, "seed {seed}");
        if scene.count_mends() == 0 { Ok(()) } else { Err("a sound set has been mended".into()) }
    });
}

#[test]
fn false_debts_stop_no_call_and_keep_no_file() {
    let Scene { mut farm, old, new, file, mover, .. } = Scene::new(TrueTime::default(), 0, Kind::File);
    let liar = farm.world.add_node(None, Locking::Eager);
    let mut debt = OpId { client: farm.client(liar).id(), counter: 1 << 40 };
    farm.world.tamper(liar, move |request| {
        if let Request::Inode(_, InodeRequest::Append { entry, .. }) = request {
            debt.counter += 1;
            std::sync::Arc::make_mut(entry).change.debts.insert((SetId(0), debt));
        }
    });
    let (other, _) = farm.call(liar, async move |client| client.lookup(new, "other".into()).await).0;
    let _lies = farm.keep_appending(liar, 100 * MILLISECOND, other);
    let work = farm.repeat(mover, 50 * MILLISECOND, move |client| async move {
        create(&client, old, "brief", Kind::Directory).await?;
        client.rename(old, "brief".into(), new, "brief".into(), Rename::Replace).await?;
        client.rmdir(new, "brief".into()).await
    });
    farm.pass(5 * SECOND);
    farm.call(mover, async move |client| client.unlink(old, "it".into()).await);
    farm.pass(15 * SECOND);
    assert_eq!(farm.answer(mover, async move |client| client.stat(file).await), Err(Error::Gone(file)));
    assert!(work.times().max().is_some_and(|slowest| slowest < SECOND));
    assert!(farm.world.server(0).stats().replica.mends > 0);
}

#[test]
fn a_set_that_is_reverted_shows_no_old_name_before_its_mend() {
    let (mut scene, frozen) = Scene::moved(0, Kind::File);
    scene.revert(frozen);
    let mount = scene.farm.mount();
    let is_found = [scene.old, scene.new].map(|dir| {
        scene.farm.attempt(mount, async move |client| client.lookup(dir, "it".into()).await).is_ok()
    });
    assert_ne!(is_found, [true; 2], "the file has both its names");
}

#[test]
fn a_set_that_is_reverted_while_the_other_is_down_shows_no_old_name_once_that_is_back() {
    on_cases(4, |seed| {
        let (mut scene, frozen) = Scene::moved(seed, Kind::File);
        let cuts = scene.part_sets();
        scene.revert(frozen);
        scene.make_up_for_the_loss();
        let (mount, old) = (scene.farm.mount(), scene.old);
        scene.farm.call(mount, async move |client| client.stat(old).await);
        scene.farm.world.network.unblock(&cuts);
        scene.farm.pass(2 * SECOND);
        let mount = if seed % 2 == 0 { mount } else { scene.farm.mount() };
        scene.check_shows_only_new_name(mount)
    });
}

#[test]
fn a_set_that_is_reverted_to_the_middle_of_a_move_shows_no_old_name() {
    on_cases(4, |seed| {
        let (mut scene, frozen, renamed) = Scene::with_snapshot(seed, Kind::File, |it| it.move_up_to(it.new));
        assert_eq!(scene.farm.wait(renamed, SECOND), Some(Ok(())));
        let Scene { new, mover, .. } = scene;
        scene.farm.call(mover, async move |it| {
            it.rename(new, "other".into(), new, "next".into(), Rename::Replace).await
        });
        scene.farm.world.stop(mover, Stop::PowerCut);
        let cuts = scene.part_sets();
        scene.revert(frozen);
        scene.make_up_for_the_loss();
        scene.farm.world.network.unblock(&cuts);
        let mount = scene.farm.mount();
        scene.check_shows_only_new_name(mount)
    });
}

/// The mover dies as it asks for the deciding vote. Here the file moves from the second set to the first.
#[test]
fn a_move_that_others_have_finished_leaves_a_name_when_its_decider_is_reverted() {
    on_cases(4, |seed| {
        let (mut scene, frozen, ()) = Scene::with_snapshot(seed, Kind::File, |scene| {
            let Scene { old, new, .. } = *scene;
            scene.file = scene.farm.make(async move |client| {
                client.unlink(old, "it".into()).await?;
                create(&client, new, "it", Kind::File).await
            });
            (scene.old, scene.new) = (new, old);
        });
        let Scene { old, new, file, mover, .. } = scene;
        let _renamed = scene.move_up_to(new);
        scene.farm.world.pause(mover);
        scene.farm.pass(100 * MILLISECOND);
        scene.farm.world.stop(mover, Stop::PowerCut);
        if seed % 2 == 0 {
            let mount = scene.farm.mount();
            scene.farm.call(mount, async move |client| client.stat(old).await);
        }
        scene.farm.pass(15 * SECOND);
        let admin = scene.farm.admin();
        assert_eq!(scene.farm.call(admin, names).0[&file], [(new, "it".into())]);
        let cuts = scene.part_sets();
        scene.revert(frozen);
        scene.old = new;
        scene.make_up_for_the_loss();
        scene.farm.world.network.unblock(&cuts);
        scene.farm.pass(30 * SECOND);
        let admin = scene.farm.admin();
        scene.farm.attempt(admin, names)?.get(&file).map(drop).ok_or("the file has no name".into())
    });
}

#[test]
fn a_new_mount_is_served_within_a_second_whatever_has_become_of_the_other_set() {
    on_cases(6, |seed| {
        let mut scene = Scene::new(TrueTime::default(), seed, Kind::File);
        match seed % 3 {
            0 => scene.farm.cut_power(1),
            1 => servers_of(1).for_each(|server| scene.farm.world.pause(server)),
            _ => drop(scene.part_sets()),
        }
        scene.farm.pass(seed as u32 / 3 * 10 * SECOND);
        let (mount, file) = (scene.farm.mount(), scene.file);
        let appended = scene.farm.start(mount, async move |client| client.append(file, LINE).await.map(drop));
        scene.farm.wait(appended, SECOND).ok_or("the call is slow")?.map_err(|error| error.to_string())
    });
}

/// A server answers a first ping at once, but says welcome only after its audit. The home's comes last.
#[test]
fn a_new_mount_waits_for_its_homes_welcome_and_moves_no_lock() {
    on_cases(16, |seed| {
        let mut farm = Farm::of_sets(seed, 2);
        let (file, writer) = (farm.make_file(), farm.mount());
        farm.world.network.set_flaw(home_of(file), Some(Flaw::Delay(2 * MILLISECOND)));
        let append = move |client: Client| async move { client.append(file, LINE).await };
        farm.call(writer, append);
        let (before, mount) = (farm.of_homes().handoffs, farm.idle_mount());
        farm.call(mount, append);
        (farm.of_homes().handoffs == before).then_some(()).ok_or("the home has lost its lock".into())
    });
}

#[test]
#[ignore = "known issue: revert-in-an-outage"]
fn a_set_that_is_reverted_and_hears_no_other_shows_no_old_name() {
    let (mut scene, frozen) = Scene::moved(0, Kind::File);
    scene.part_sets();
    scene.revert(frozen);
    let mount = scene.farm.mount();
    scene.check_shows_only_new_name(mount).unwrap();
}

#[test]
fn a_set_that_is_reverted_while_a_deciding_vote_is_on_its_way_shows_no_old_name() {
    on_cases(8, |seed| {
        let (mut scene, frozen, ()) = Scene::with_snapshot(seed, Kind::File, |_| ());
        let (old, new, mover) = (scene.old, scene.new, scene.mover);
        scene.farm.pass(SECOND);
        let _renamed = scene.move_up_to(old);
        let held = Vec::from_iter(servers_of(1).map(|server| (mover, server)));
        scene.farm.world.network.block(&held);
        scene.farm.pass(20 * MILLISECOND);
        scene.farm.world.pause(mover);
        scene.revert(frozen);
        let mount = scene.farm.world.add_node(None, Locking::Home);
        let _early = scene.farm.start(mount, async move |it| it.lookup(old, "other".into()).await.map(drop));
        scene.farm.pass(300 * MILLISECOND);
        scene.farm.world.network.unblock(&held);
        let is_moved = (0..100).any(|_| {
            let found = scene.farm.start(mount, async move |it| it.entry(new, &"it".into()).await);
            scene.farm.pass(20 * MILLISECOND);
            matches!(scene.farm.wait(found, 20 * SECOND), Some(Ok(Some(_))))
        });
        assert!(is_moved, "the vote has not arrived");
        scene.check_shows_only_new_name(mount)?;
        scene.farm.world.stop(mover, Stop::PowerCut);
        scene.check_is_mended()
    });
}

#[test]
fn a_set_that_is_reverted_shows_no_old_name_although_its_dead_links_look_open() {
    on_cases(8, |seed| {
        let (mut scene, frozen) = Scene::moved(seed, Kind::File);
        let witnesses = Vec::from_iter(servers_of(1));
        servers_of(0).for_each(|server| scene.farm.world.network.break_calls(server, &witnesses, false));
        scene.revert(frozen);
        let mount = scene.farm.mount();
        scene.check_shows_only_new_name(mount)
    });
}

/// The vote is of an attempt that its mount has given up, and arrives after that mount's next move.
#[test]
fn a_late_vote_of_a_dead_mount_has_no_sound_set_mended() {
    let mut scene = Scene::new(TrueTime::default(), 0, Kind::File);
    let (old, new, mover) = (scene.old, scene.new, scene.mover);
    scene.farm.call(mover, async move |client| {
        let (tx, time) = (client.new_id(), client.wall());
        client.rename(old, "it".into(), new, "it".into(), Rename::Replace).await?;
        let edits = vec![ops::SetName { name: "late".into(), from: None, to: None }.into()];
        let deciders = vec![Decider { inode: new, role: Role::Directory, seen: 0 }];
        let intent = Intent {
            tx,
            slot: 0,
            rank: 1,
            deciders,
            edits,
            time,
            mtime: None,
            patience_ms: 0,
            laid_at: None,
            host: None,
        };
        client.apply(old, ops::Vote::new(intent)).await
    });
    scene.farm.world.stop(mover, Stop::Crash);
    scene.farm.pass(30 * SECOND);
    assert_eq!(scene.count_mends(), 0, "a sound set was mended");
}

/// The move's decider is never asked, and is deleted before its intents can be dropped.
#[test]
fn a_move_that_an_outage_has_failed_has_no_sound_set_mended() {
    on_cases(4, |seed| {
        let mut scene = Scene::new(TrueTime::default(), seed, Kind::File);
        let Scene { old, new, mover, .. } = scene;
        let empty = scene.farm.make(async move |client| directory_on(&client, SetId(1), new).await);
        scene.farm.call(mover, async move |client| client.lookup(old, "it".into()).await);
        scene.new = empty;
        let renamed = scene.move_up_to(old);
        let cuts = both_ways((0..2).flat_map(|one| (2..=mover).map(move |other| (one, other))));
        scene.farm.world.network.block(&cuts);
        assert!(scene.farm.wait(renamed, 30 * SECOND).is_some_and(|it| it.is_err()));
        scene.farm.make(async move |client| client.rmdir(new, "it".into()).await);
        if seed % 2 == 0 {
            scene.farm.world.stop(mover, Stop::Crash);
        }
        scene.farm.pass(15 * SECOND);
        scene.farm.world.network.unblock(&cuts);
        scene.farm.pass(30 * SECOND);
        if scene.count_mends() == 0 { Ok(()) } else { Err("a sound set was mended".into()) }
    });
}
