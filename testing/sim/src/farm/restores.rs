//! Whole sets go back to backups while the other sets do not, and their servers find that out and mend them.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::mpsc::{Receiver, Sender, channel};

use bytes::Bytes;
use fastrand::Rng;
use sixfold_disk::Snapshot;
use sixfold_fs::inode::Kind;
use sixfold_fs::ops::{self, Op};
use sixfold_fs::{Client, Error, Locking, LogError, Rename, Result};
use sixfold_protocol::admission::Admission;
use sixfold_protocol::generation::Synced;
use sixfold_protocol::message::{InodeRequest, Request};
use sixfold_protocol::query::{Answer, Query};
use sixfold_protocol::{BootId, InodeId, SET_SIZE, SetId};

use crate::Verdict;
use crate::dice::Dice;
use crate::harness::{Farm, LINE, MILLISECOND, PROMPT, ROOT, SECOND, create, on_cases};
use crate::world::{NodeId, Stop, TrueTime};

type Folders = Vec<Snapshot>;
type Place = (InodeId, Bytes);

pub(super) fn servers_of(set: usize) -> std::ops::Range<NodeId> {
    set * SET_SIZE..(set + 1) * SET_SIZE
}

impl Farm {
    /// Makes a directory on each set.
    pub(super) fn make_dirs(&mut self) -> Vec<InodeId> {
        let sets = self.world.servers() / SET_SIZE;
        self.make(async move |client| {
            let mut dirs = BTreeMap::new();
            for count in 0.. {
                let dir = create(&client, ROOT, format!("dir {count}"), Kind::Directory).await?;
                dirs.entry(dir.set()).or_insert(dir);
                if dirs.len() == sets {
                    break;
                }
            }
            Ok(dirs.into_values().collect())
        })
    }

    pub(super) fn copy_folders(&mut self, set: usize) -> Folders {
        servers_of(set).map(|server| self.world.drive(server).disk.snapshot()).collect()
    }

    pub(super) fn cut_power(&mut self, set: usize) {
        servers_of(set).for_each(|server| self.world.stop(server, Stop::PowerCut));
    }

    pub(super) fn start_set(&mut self, set: usize) {
        servers_of(set).for_each(|server| self.world.start(server));
    }

    /// Starts a set on other folders, and returns those that it had.
    pub(super) fn start_on(&mut self, set: usize, folders: &Folders) -> Folders {
        self.cut_power(set);
        let before = self.copy_folders(set);
        for (server, folder) in servers_of(set).zip(folders) {
            self.world.drive(server).disk.restore(folder);
        }
        self.start_set(set);
        before
    }

    /// Leaves a set enough room to remove names, but none to make any.
    pub(super) fn fill_set(&mut self, set: usize) {
        for server in servers_of(set) {
            let drive = self.world.drive(server);
            drive.leave_only(drive.disk.used_bytes(|_| true) / 11);
        }
        self.pass(SECOND / 2);
    }

    /// What `sixfold heal --admit` does.
    pub(super) fn admit(&mut self, set: usize) {
        let admin = self.admin();
        self.pass(3 * SECOND);
        for server in SetId(set as u16).servers() {
            let answer = self.answer(admin, async move |client| client.ask(server, Query::Admit).await);
            assert_eq!(answer, Ok(Answer::Done));
        }
    }

    fn admissions(&self, set: usize) -> Vec<Admission> {
        servers_of(set).map(|server| self.world.server(server).health().admission).collect()
    }

    /// Waits until a set is admitted and in sync, and says whether it was seen to need a mend.
    pub(super) fn await_admission(&mut self, set: usize) -> std::result::Result<bool, String> {
        let mut has_mended = false;
        for _ in 0..3000 {
            self.pass(20 * MILLISECOND);
            has_mended |= self.admissions(set).contains(&Admission::Mending);
            let is_in_sync = servers_of(set).all(|server| self.world.server(server).health().is_in_sync());
            if is_in_sync && self.admissions(set) == [Admission::Admitted; SET_SIZE] {
                return Ok(has_mended);
            }
        }
        Err(format!("set {set} is not admitted: {:?}", self.world.server(set * SET_SIZE).health()))
    }
}

/// Every name in the volume, by the inode that it leads to.
pub(super) async fn names(client: Client) -> Result<BTreeMap<InodeId, Vec<Place>>> {
    let (mut names, mut dirs) = (BTreeMap::<_, Vec<Place>>::new(), vec![ROOT]);
    while let Some(dir) = dirs.pop() {
        let lines = match client.list(dir, 0).await {
            // A sound set keeps its name for a directory that a restore has taken.
            Err(Error::NotFound) if names[&dir][0].0.set() != dir.set() => continue,
            lines => lines?,
        };
        for line in lines {
            let inode = line.entry.inode;
            if inode.is_directory() && !names.contains_key(&inode) {
                dirs.push(inode);
            }
            names.entry(inode).or_default().push((dir, line.name));
        }
    }
    Ok(names)
}

/// Moves an inode from one directory to another, under names that count up. Reports each move that is acknowledged.
pub(super) async fn wander(
    client: Client,
    mut at: Place,
    dirs: Vec<InodeId>,
    mut rng: Rng,
    moves: Sender<u32>,
) -> Result<()> {
    let stem = String::from_utf8_lossy(&at.1).replace(" 0", "");
    for count in 1.. {
        let to = (rng.pick(&dirs), Bytes::from(format!("{stem} {count}")));
        client.rename(at.0, at.1, to.0, to.1.clone(), Rename::Replace).await?;
        (at, _) = (to, moves.send(count));
        client.sleep(if rng.bool() { rng.micros(1..1000) } else { rng.millis(1..800) }).await;
    }
    Ok(())
}

fn count_in(name: &Bytes) -> Option<u32> {
    std::str::from_utf8(name).ok()?.rsplit_once(' ')?.1.parse().ok()
}

/// Files and directories wander between three sets. The power fails in mid-move, and one set or two go back to
/// random moments. Each inode must then have one name, and no name may lead to an inode that another leads to.
fn restore_amid_moves(seed: u64) -> Verdict {
    let (mut farm, mut rng) = (Farm::of_sets(seed, 3), Rng::with_seed(!seed).fork());
    let (dirs, mut wanderers) = (farm.make_dirs(), Vec::new());
    let mounts = [Locking::Home, Locking::Home, Locking::Eager].map(|it| farm.world.add_node(None, it));
    for index in 0..rng.usize(1..8) {
        let (dir, name) = (rng.pick(&dirs), Bytes::from(format!("w{index} 0")));
        let (kind, at) = (rng.pick(&[Kind::File, Kind::File, Kind::Directory]), (dir, name.clone()));
        let make = async move |client: Client| {
            let inode = create(&client, dir, name, kind).await?;
            let file =
                if kind == Kind::File { inode } else { create(&client, inode, "inner", Kind::File).await? };
            client.append(file, LINE).await.map(|_| (inode, file))
        };
        wanderers.push((farm.call(mounts[0], make).0, at, channel()));
    }
    farm.pass(3 * SECOND);
    for (_, at, (moves, _)) in &wanderers {
        let (at, dirs, moves, node, rng) =
            (at.clone(), dirs.clone(), moves.clone(), rng.pick(&mounts), rng.fork());
        farm.start(node, move |client| wander(client, at, dirs, rng, moves));
    }
    let mut backups = BTreeMap::new();
    for _ in 0..rng.usize(1..=2) {
        farm.pass(rng.millis(1..3000));
        let set = rng.usize(..3);
        backups.insert(set, farm.copy_folders(set));
    }
    farm.pass(if rng.bool() { rng.micros(1..20_000) } else { rng.millis(1..5000) });
    mounts.into_iter().for_each(|mount| farm.world.stop(mount, Stop::PowerCut));
    for set in 0..3 {
        if let Some(folders) = backups.get(&set) {
            farm.start_on(set, folders);
        } else if rng.bool() {
            farm.cut_power(set);
            farm.start_set(set);
        }
    }
    // A second power cut may strike during the mend.
    if rng.one_in(3) {
        farm.pass(rng.millis(2000..4000));
        let set = rng.usize(..3);
        farm.cut_power(set);
        farm.start_set(set);
    }
    for set in 0..3 {
        farm.await_admission(set)?;
    }
    let reader = farm.mount();
    let found = farm.attempt(reader, names)?;
    for ((inode, file), _, (_, moves)) in wanderers {
        let [(dir, name)] = found.get(&inode).map_or(&[][..], Vec::as_slice) else {
            return Err(format!("inode {inode} has the names {:?}", found.get(&inode)));
        };
        // A move is lost only with both its inode and the directory that it led to.
        let acknowledged = moves.try_iter().last();
        if count_in(name) < acknowledged && !backups.contains_key(&usize::from(inode.set().0)) {
            return Err(format!("inode {inode} is back at {name:?} in {dir}, after move {acknowledged:?}"));
        }
        let (bytes, links) = farm.attempt(reader, async move |client| {
            Ok((client.read(file, 0, 1000).await?, client.stat(file).await?.links))
        })?;
        if (&bytes, links) != (&LINE, 1) {
            return Err(format!("file {file} has {} bytes and {links} links", bytes.len()));
        }
    }
    Ok(())
}

#[test]
fn sets_that_go_back_to_any_moment_amid_moves_leave_each_inode_one_name() {
    on_cases(120, restore_amid_moves);
}

/// A mount loses one set at any moment of a move, and dies. Then the set of the new directory goes back to before the move.
#[test]
fn a_file_keeps_one_of_its_own_names_when_a_restore_undoes_a_move_that_was_cut_short() {
    on_cases(32, |case| {
        let mut farm = Farm::of_sets(case, 3);
        let [born_in, old, new] = farm.make_dirs()[..] else { unreachable!() };
        let rename = |from, to| {
            async move |it: Client| it.rename(from, "file".into(), to, "file".into(), Rename::Replace).await
        };
        let file = farm.make(async move |client| {
            loop {
                match create(&client, born_in, "file", Kind::File).await? {
                    file if file.set() == born_in.set() => return Ok(file),
                    _ => client.unlink(born_in, "file".into()).await?,
                }
            }
        });
        let (backup, mover) = (farm.copy_folders(2), farm.mount());
        farm.call(mover, rename(born_in, old));
        farm.call(mover, async move |client| client.stat(new).await);
        farm.pass(SECOND);
        let answer = farm.start(mover, rename(old, new));
        farm.pass(case as u32 / 2 * MILLISECOND / 2);
        farm.world
            .network
            .block(&Vec::from_iter(servers_of(case as usize % 2).map(|server| (mover, server))));
        let is_acknowledged = farm.wait(answer, PROMPT).is_some_and(|it| it.is_ok());
        farm.world.stop(mover, Stop::PowerCut);
        farm.start_on(2, &backup);
        farm.await_admission(2)?;
        let reader = farm.mount();
        match farm.attempt(reader, names)?.remove(&file).as_deref() {
            Some([(dir, name)]) if name == "file" && (*dir == new || *dir == old && !is_acknowledged) => {
                Ok(())
            }
            found => Err(format!("the file has the names {found:?}; acknowledged: {is_acknowledged}")),
        }
    });
}

/// Two sets, of which the second has a file that is about to move to the first.
struct Move {
    farm: Farm,
    dirs: Vec<InodeId>,
    file: InodeId,
    backup: Folders,
}

impl Move {
    fn backed_up(seed: u64) -> Self {
        Self::on(TrueTime::default(), seed)
    }

    fn on(time: TrueTime, seed: u64) -> Self {
        let mut farm = Farm::on(time, seed, 2);
        let dirs = farm.make_dirs();
        let old = dirs[1];
        let file = farm.make(async move |client| create(&client, old, "file", Kind::File).await);
        Self { backup: farm.copy_folders(1), farm, dirs, file }
    }

    /// The mount dies as soon as the move has been acknowledged.
    fn made(seed: u64) -> Self {
        let mut scene = Self::backed_up(seed);
        let mount = scene.farm.mount();
        scene.make_on(mount);
        scene.farm.world.stop(mount, Stop::PowerCut);
        scene
    }

    fn make_on(&mut self, mount: NodeId) {
        let (new, old) = (self.dirs[0], self.dirs[1]);
        let rename =
            async move |it: Client| it.rename(old, "file".into(), new, "file".into(), Rename::Replace).await;
        self.farm.call(mount, rename);
    }

    fn unlink_old_name(&mut self, mount: NodeId) -> Result<()> {
        let old = self.dirs[1];
        self.farm.answer(mount, async move |client| client.unlink(old, "file".into()).await)
    }

    /// A new mount keeps trying to remove the old name, which must never work.
    fn check_file_outlasts_its_old_name(&mut self) -> Verdict {
        let mount = self.farm.mount();
        let outcome =
            (0..10).map(|_| self.unlink_old_name(mount)).find(|it| !matches!(it, Err(Error::Log(_))));
        if outcome != Some(Err(Error::NotFound)) {
            return Err(format!("removing the old name gave {outcome:?}"));
        }
        match self.farm.attempt(mount, names)?.remove(&self.file) {
            Some(found) if found == [(self.dirs[0], "file".into())] => Ok(()),
            found => Err(format!("the file has the names {found:?}")),
        }
    }
}

#[test]
fn a_restore_is_noticed_although_everything_stopped_right_after_the_only_move() {
    on_cases(8, |seed| {
        let mut scene = Move::made(seed);
        scene.farm.cut_power(0);
        scene.farm.start_on(1, &scene.backup);
        scene.farm.start_set(0);
        scene.check_file_outlasts_its_old_name()
    });
}

#[test]
fn a_set_that_cannot_ask_the_other_serves_reads_and_takes_no_change() {
    on_cases(4, |seed| {
        let mut scene = Move::made(seed);
        scene.farm.cut_power(0);
        scene.farm.start_on(1, &scene.backup);
        let (mount, file) = (scene.farm.mount(), scene.file);
        scene.farm.attempt(mount, async move |client| client.read(file, 0, 1).await)?;
        let old = scene.dirs[1];
        let outcomes = scene.farm.answer(mount, async move |client| {
            [
                client.append(file, LINE).await.map(drop),
                client.write(file, 0, LINE).await.map(drop),
                client.set_xattr(file, "user.a".into(), LINE, None).await.map(drop),
                client.take_page_lease(file, None).await.map(drop),
                create(&client, old, "new", Kind::File).await.map(drop),
                client.unlink(old, "file".into()).await,
            ]
        });
        assert_eq!(outcomes, [(); 6].map(|()| Err(LogError::Unadmitted(SetId(1)).into())));
        assert_eq!(scene.farm.world.server(SET_SIZE).health().awaited_set, Some(SetId(0)));
        scene.farm.cut_power(1);
        (0..2).for_each(|set| scene.farm.start_set(set));
        scene.check_file_outlasts_its_old_name()
    });
}

/// Set 1 restarts while set 2 is down. In the odd cases it has far more room than set 0.
#[test]
fn a_sound_set_makes_its_files_and_directories_without_a_set_that_is_unsure() {
    on_cases(4, |seed| {
        let mut farm = Farm::of_sets(seed, 3);
        let dir = farm.make_dirs()[0];
        if seed % 2 == 1 {
            servers_of(0).for_each(|server| farm.world.drive(server).leave_only(64 << 20));
        }
        (1..3).for_each(|set| farm.cut_power(set));
        farm.start_set(1);
        farm.pass(10 * SECOND);
        let mount = farm.mount();
        for count in 0..60 {
            let (began, kind) = (farm.world.now(), [Kind::File, Kind::Directory][count % 2]);
            farm.attempt(mount, async move |client| create(&client, dir, format!("{count}"), kind).await)?;
            // A mount learns of a set by trying it once.
            if count >= 30 && farm.world.now() - began > 200 * MILLISECOND {
                return Err(format!("a create takes {:?}", farm.world.now() - began));
            }
        }
        Ok(())
    });
}

#[test]
fn what_a_wrongly_admitted_set_writes_does_not_make_up_for_what_it_has_lost() {
    on_cases(4, |seed| {
        let mut scene = Move::made(seed);
        scene.farm.cut_power(0);
        scene.farm.start_on(1, &scene.backup);
        scene.farm.admit(1);
        let (mount, file) = (scene.farm.mount(), scene.file);
        for _ in 0..[1, 200][seed as usize / 2] {
            scene.farm.attempt(mount, async move |client| client.append(file, LINE).await)?;
        }
        scene.farm.cut_power(1);
        (0..2).for_each(|set| scene.farm.start_set(set));
        scene.check_file_outlasts_its_old_name()
    });
}

/// The machines go back whole, so their notes agree with their stores, as after a power cut. The operator takes it for one.
#[test]
fn a_set_that_is_wrongly_admitted_removes_names_and_deletes_no_moved_file() {
    on_cases(6, |seed| {
        let mut scene = Move::backed_up(seed);
        let noted = Vec::from_iter(
            servers_of(1).map(|it| scene.farm.world.server(it).admitted_generation().unwrap()),
        );
        let mover = scene.farm.mount();
        scene.make_on(mover);
        let Move { mut farm, dirs, file, backup } = scene;
        farm.world.stop(mover, Stop::PowerCut);
        farm.cut_power(0);
        farm.start_on(1, &backup);
        servers_of(1).zip(noted).for_each(|(server, noted)| farm.world.server(server).compare_with(noted));
        let (new, old, mount) = (dirs[0], dirs[1], farm.mount());
        let refusal = farm.answer(mount, async move |client| client.append(file, LINE).await.err());
        assert_eq!(refusal, Some(LogError::Unadmitted(SetId(1)).into()));
        farm.admit(1);
        // The admission outlasts a rolling restart.
        for server in servers_of(1).take(seed as usize) {
            farm.world.stop(server, Stop::Crash);
            farm.world.start(server);
            farm.pass(4 * SECOND);
        }
        farm.make(async move |client| match seed % 3 {
            0 => client.unlink(old, "file".into()).await,
            1 => {
                client.rename(old, "file".into(), old, "moved".into(), Rename::Replace).await?;
                client.unlink(old, "moved".into()).await
            }
            _ => {
                create(&client, old, "draft", Kind::File).await?;
                client.rename(old, "draft".into(), old, "file".into(), Rename::Replace).await.map(drop)
            }
        });
        farm.pass(60 * SECOND);
        farm.start_set(0);
        farm.await_admission(1)?;
        farm.pass(60 * SECOND);
        let mount = farm.mount();
        let (found, attrs) =
            farm.attempt(mount, async move |client| client.lookup(new, "file".into()).await)?;
        (found == file && attrs.links == 1).then_some(()).ok_or(format!("it has {} links", attrs.links))
    });
}

/// The old version lies on set 1, and its name and the new version on set 0, which is restored.
#[test]
#[ignore = "known issue: one-sets-restore-loses-both-versions"]
fn a_file_that_was_saved_by_a_rename_has_a_version_after_a_restore() {
    let Move { mut farm, dirs, .. } = Move::made(0);
    let dir = dirs[0];
    farm.pass(3 * SECOND);
    let backup = farm.copy_folders(0);
    let saved = farm.make(async move |client| {
        let saved = create(&client, dir, "draft", Kind::File).await?;
        client.rename(dir, "draft".into(), dir, "file".into(), Rename::Replace).await.map(|_| saved)
    });
    assert_eq!(saved.set(), SetId(0));
    farm.pass(30 * SECOND);
    farm.start_on(0, &backup);
    farm.await_admission(0).unwrap();
    assert!(farm.make(names).keys().any(|inode| !inode.is_directory()), "neither version has a name");
}

#[test]
fn a_write_that_meets_a_restart_of_every_set_waits_no_longer_than_for_that_of_a_lone_set() {
    on_cases(24, |seed| {
        let [alone, together] = [1, 2 + seed as usize % 2].map(|sets| {
            let mut farm = Farm::of_sets(seed, sets);
            let (file, mount) = (farm.make_file(), farm.mount());
            (0..sets).for_each(|set| farm.cut_power(set));
            for server in 0..sets * SET_SIZE {
                farm.pass(seed as u32 * MILLISECOND);
                farm.world.start(server);
            }
            farm.call(mount, async move |client| client.append(file, LINE).await).1
        });
        (together < alone + SECOND / 2).then_some(()).ok_or(format!("{together:?}, against {alone:?}"))
    });
}

#[test]
#[ignore = "known issue: lone-set-is-read-only"]
fn a_set_that_starts_alone_after_a_power_cut_takes_a_write() {
    let mut farm = Farm::of_sets(0, 2);
    let (file, mount) = (farm.make_file(), farm.mount());
    (0..2).for_each(|set| farm.cut_power(set));
    farm.start_set(0);
    farm.answer(mount, async move |client| client.append(file, LINE).await).expect("the write is refused");
}

#[test]
fn a_running_set_takes_directories_beside_one_that_is_unsure() {
    let mut farm = Farm::of_sets(0, 3);
    let dir = farm.make_dirs()[0];
    (1..3).for_each(|set| farm.cut_power(set));
    farm.start_set(1);
    farm.pass(10 * SECOND);
    let mount = farm.mount();
    for count in 0..20 {
        farm.call(mount, async move |it| create(&it, dir, count.to_string(), Kind::Directory).await);
    }
}

#[test]
#[ignore = "known issue: old-name-comes-back"]
fn a_file_that_was_moved_by_a_link_and_an_unlink_has_one_name_after_a_restore() {
    let Move { mut farm, dirs, file, backup } = Move::backed_up(0);
    farm.make(async move |client| {
        client.link(file, dirs[0], "file".into()).await?;
        client.unlink(dirs[1], "file".into()).await
    });
    farm.start_on(1, &backup);
    farm.await_admission(1).unwrap();
    assert_eq!(farm.make(names)[&file].len(), 1, "the old name is back");
}

#[test]
#[ignore = "known issue: forgotten-set"]
fn a_moved_file_outlasts_its_old_name_on_machines_that_have_forgotten_the_other_set() {
    let mut farm = Farm::of_sets(0, 2);
    let (file, backup, dir) = (farm.make_file(), farm.copy_folders(0), farm.make_dirs()[1]);
    farm.make(async move |client| {
        client.rename(ROOT, "file".into(), dir, "file".into(), Rename::Replace).await
    });
    farm.cut_power(1);
    servers_of(0).for_each(|server| farm.world.describe_sets(server, 1));
    farm.start_on(0, &backup);
    let mount = farm.mount();
    _ = farm.attempt(mount, async |client| client.unlink(ROOT, "file".into()).await);
    farm.pass(30 * SECOND);
    farm.attempt(mount, async move |client| client.stat(file).await).expect("the moved file is gone");
}

#[test]
fn a_directory_that_was_disputed_is_mended_before_it_is_used() {
    let mut farm = Farm::of_sets(0, 2);
    let (file, dir) = (farm.make_file(), farm.make_dirs()[1]);
    let cuts = crate::harness::both_ways((0..5).map(|peer| (5, peer)));
    farm.world.network.block(&cuts);
    let (backup, mount) = (farm.copy_folders(0), farm.world.add_node(None, Locking::PerOp));
    farm.call(mount, async move |it| {
        it.rename(ROOT, "file".into(), dir, "file".into(), Rename::Replace).await
    });
    farm.pass(5 * SECOND);
    farm.world.stop(mount, Stop::Crash);
    farm.cut_power(0);
    farm.world.network.unblock(&cuts);
    farm.start_on(0, &backup[..5].to_vec());
    farm.pass(40 * SECOND);
    assert!(farm.disputed_by(5).contains(&ROOT));
    farm.give_up();
    farm.await_admission(0).unwrap();
    let mount = farm.mount();
    assert_eq!(farm.call(mount, names).0[&file], [(dir, "file".into())]);
}

/// The set of the new name loses it without a restart. The snapshot is a second world that has taken the same course.
#[test]
fn a_running_set_that_is_reverted_with_its_memory_is_mended() {
    on_cases(4, |seed| {
        let (mut frozen, time) = Move::backed_up(seed).farm.world.freeze();
        let mut scene = Move::on(time, seed);
        let mount = scene.farm.mount();
        scene.make_on(mount);
        scene.farm.pass(3 * SECOND);
        servers_of(0).for_each(|server| scene.farm.world.revert(server, &mut frozen));
        scene.farm.pass(2 * SECOND);
        scene.farm.await_admission(0)?;
        scene.check_file_outlasts_its_old_name()
    });
}

/// Nobody can delete a file of a set that is being mended.
#[test]
fn a_set_that_is_full_is_mended_and_admitted() {
    let mut scene = Move::made(0);
    scene.farm.start_on(1, &scene.backup);
    scene.farm.pass(SECOND);
    scene.farm.fill_set(1);
    let space = scene.farm.world.server(SET_SIZE).health().space;
    assert!(space.spare_bytes == 0 && !space.exhausted, "{space:?}");
    assert_eq!(scene.farm.await_admission(1), Ok(true));
    scene.check_file_outlasts_its_old_name().unwrap();
}

/// A file's directory is lost with set 1, and `/lost+found` belongs on set 0.
fn make_room_for_a_name_after(meanwhile: impl FnOnce(&mut Farm)) {
    let mut farm = Farm::of_sets(0, 2);
    let (file, backup, dir) = (farm.make_file(), farm.copy_folders(1), farm.make_dirs()[1]);
    farm.make(async move |client| {
        client.rename(ROOT, "file".into(), dir, "file".into(), Rename::Replace).await
    });
    farm.fill_set(0);
    farm.start_on(1, &backup);
    assert_eq!(farm.await_admission(1), Ok(true));
    let mount = farm.mount();
    assert!(!farm.call(mount, names).0.contains_key(&file), "there was room");
    meanwhile(&mut farm);
    servers_of(0).for_each(|server| farm.world.drive(server).fix());
    farm.pass(30 * SECOND);
    assert!(farm.call(mount, names).0.contains_key(&file), "the file has no name");
    let mends =
        |farm: &Farm| servers_of(1).map(|it| farm.world.server(it).stats().replica.mends).sum::<u64>();
    let before = mends(&farm);
    farm.pass(30 * SECOND);
    assert_eq!(mends(&farm), before, "the mends go on");
}

#[test]
fn a_name_for_which_a_mend_has_no_room_is_made_when_room_comes() {
    make_room_for_a_name_after(|_| ());
}

#[test]
fn a_name_for_which_a_mend_has_no_room_is_made_although_its_servers_have_restarted() {
    make_room_for_a_name_after(|farm| {
        farm.pass(SECOND);
        farm.cut_power(1);
        farm.world.drive(SET_SIZE).disk.restore(&Snapshot::default());
        farm.start_set(1);
    });
}

#[test]
fn a_set_is_mended_while_one_server_of_each_set_is_down() {
    on_cases(SET_SIZE as u64, |seed| {
        let mut scene = Move::made(seed);
        scene.farm.start_on(1, &scene.backup);
        for set in 0..2 {
            scene.farm.world.stop(set * SET_SIZE + seed as usize, Stop::PowerCut);
        }
        scene.check_file_outlasts_its_old_name()
    });
}

/// Begins a move, and returns once the votes of the file and its old directory have been asked for.
fn move_until_far_votes(
    farm: &mut Farm,
    mount: NodeId,
    file: InodeId,
    (old, new): (InodeId, InodeId),
) -> Receiver<Result<()>> {
    let (votes, sent) = channel();
    farm.world.tamper(mount, move |request| {
        if let Request::Inode(inode, InodeRequest::Forward(forward)) = request
            && forward.seen.is_some()
            && ops::Request::decode(&forward.op).is_ok_and(|it| matches!(it.op, Op::Vote(_)))
        {
            _ = votes.send(*inode);
        }
    });
    let rename =
        async move |it: Client| it.rename(old, "file".into(), new, "file".into(), Rename::Replace).await;
    let (renamed, mut voters) = (farm.start(mount, rename), BTreeSet::new());
    while voters != BTreeSet::from([old, file]) {
        assert!(farm.world.step(100 * SECOND), "the votes went to {voters:?}");
        voters.extend(sent.try_iter());
    }
    renamed
}

/// The second set has voted, and is restored at once. The deciding vote is held up on its way to the first.
#[test]
fn a_set_that_is_restored_in_the_middle_of_a_move_takes_no_write_while_the_file_has_both_names() {
    on_cases(12, |seed| {
        let Move { mut farm, dirs, file, backup } = Move::backed_up(seed);
        let (mount, new, old) = (farm.mount(), dirs[0], dirs[1]);
        let _renamed = move_until_far_votes(&mut farm, mount, file, (old, new));
        farm.world.pause(mount);
        farm.pass(20 * MILLISECOND);
        farm.start_on(1, &backup);
        let (writer, cuts) = (farm.mount(), Vec::from_iter(servers_of(0).map(|server| (mount, server))));
        let written = farm.start(writer, async move |client| {
            for _ in 0..500 {
                let has_name = async |dir| client.lookup(dir, "file".into()).await.is_ok();
                if has_name(new).await && client.append(file, LINE).await.is_ok() && has_name(old).await {
                    return true;
                }
                client.sleep(20 * MILLISECOND).await;
            }
            false
        });
        farm.pass(SECOND / 2);
        farm.world.network.block(&cuts);
        farm.world.resume(mount);
        farm.pass(1700 * MILLISECOND + seed as u32 * 50 * MILLISECOND);
        farm.world.network.unblock(&cuts);
        match (farm.wait(written, 200 * SECOND), farm.attempt(writer, names)?.remove(&file).as_deref()) {
            (Some(false), Some([_])) => Ok(()),
            (written, found) => {
                Err(format!("written while it had both names: {written:?}; it has {found:?}"))
            }
        }
    });
}

/// The first set has restarted, and is still unsure when the deciding vote is sent. That arrives once both sets are admitted.
#[test]
fn a_vote_that_is_sent_to_an_unsure_set_does_not_run_after_a_restore_of_the_other() {
    on_cases(12, |seed| {
        let Move { mut farm, dirs, file, backup } = Move::backed_up(seed);
        let (mount, new, old) = (farm.mount(), dirs[0], dirs[1]);
        let _renamed = move_until_far_votes(&mut farm, mount, file, (old, new));
        farm.cut_power(0);
        farm.start_set(0);
        let (votes, sent) = channel();
        farm.world.tamper(mount, move |request| {
            if let Request::Inode(_, InodeRequest::Forward(forward)) = request
                && ops::Request::decode(&forward.op).is_ok_and(|it| matches!(it.op, Op::Vote(_)))
            {
                _ = votes.send(());
            }
        });
        farm.pass(2500 * MILLISECOND);
        sent.try_iter().for_each(drop);
        let (cuts, end) =
            (Vec::from_iter(servers_of(0).map(|server| (mount, server))), farm.world.now() + SECOND);
        farm.world.network.block(&cuts);
        while sent.try_recv().is_err() {
            assert!(farm.world.step(end), "no vote is sent");
        }
        farm.world.pause(mount);
        farm.start_on(1, &backup);
        farm.pass(1900 * MILLISECOND + seed as u32 * 40 * MILLISECOND);
        farm.world.network.unblock(&cuts);
        farm.pass(20 * SECOND);
        let reader = farm.mount();
        match farm.attempt(reader, names)?.remove(&file) {
            Some(found) if found == [(old, "file".into())] => Ok(()),
            found => Err(format!("the file has the names {found:?}")),
        }
    });
}

/// The second set has voted, and loses those votes while the mount sleeps. The first set has yet to decide.
#[test]
fn a_mount_that_sleeps_between_two_votes_does_not_finish_its_move_after_a_restore() {
    on_cases(8, |seed| {
        let Move { mut farm, dirs, file, backup } = Move::backed_up(seed);
        let (mount, (new, old)) = (farm.mount(), (dirs[0], dirs[1]));
        let renamed = move_until_far_votes(&mut farm, mount, file, (old, new));
        farm.world.pause(mount);
        farm.pass(50 * MILLISECOND);
        farm.start_on(1, &backup);
        farm.pass(20 * SECOND);
        farm.world.resume(mount);
        let outcome = farm.wait(renamed, 200 * SECOND);
        let reader = farm.mount();
        match farm.attempt(reader, names)?.remove(&file) {
            Some(found) if found == [(if outcome == Some(Ok(())) { new } else { old }, "file".into())] => {
                Ok(())
            }
            found => Err(format!("the rename gave {outcome:?}, and the file has the names {found:?}")),
        }
    });
}

#[test]
fn marks_outlast_the_replacement_of_every_disk_that_had_them() {
    on_cases(2, |seed| {
        let mut scene = Move::made(seed);
        scene.farm.cut_power(1);
        for server in servers_of(0) {
            scene.farm.world.stop(server, Stop::PowerCut);
            scene.farm.world.drive(server).disk.restore(&Snapshot::default());
            scene.farm.world.start(server);
            scene.farm.await_admission(0)?;
        }
        scene.farm.start_on(1, &scene.backup);
        scene.check_file_outlasts_its_old_name()
    });
}

#[test]
fn folders_that_come_back_after_a_mend_are_mended_too() {
    on_cases(4, |seed| {
        let mut scene = Move::made(seed);
        let mut other = scene.backup.clone();
        for round in 0..3 {
            other = scene.farm.start_on(1, &other);
            assert!(scene.farm.await_admission(1)?, "there was no mend in round {round}");
            scene.check_file_outlasts_its_old_name()?;
        }
        Ok(())
    });
}

/// The directory that the wrong folders lack is called `/lost+found`, so the mend must pass over that name too.
#[test]
fn wrong_folders_cost_a_sound_set_no_name() {
    let mut farm = Farm::of_sets(0, 2);
    let (file, wrong, dir) = (farm.make_file(), farm.copy_folders(1), farm.make_dirs()[1]);
    farm.make(async move |client| {
        let name = client.list(ROOT, 0).await?.into_iter().find(|it| it.entry.inode == dir).unwrap().name;
        client.rename(ROOT, name, ROOT, "lost+found".into(), Rename::Replace).await?;
        client.rename(ROOT, "file".into(), dir, "file".into(), Rename::Replace).await
    });
    let before = farm.make(names);
    let right = farm.start_on(1, &wrong);
    assert_eq!(farm.await_admission(1), Ok(true));
    let (found, _) = farm.make(async |client| client.lookup(ROOT, "lost+found.2".into()).await);
    assert_eq!(farm.make(async move |it| it.lookup(found, file.to_string().into()).await).0, file);
    farm.start_on(1, &right);
    assert_eq!(farm.await_admission(1), Ok(true));
    let after = farm.make(names);
    assert_eq!([&after[&dir], &after[&file]], [&before[&dir], &before[&file]]);
}

#[test]
fn power_cuts_and_new_disks_amid_moves_cost_no_mend() {
    on_cases(12, |seed| {
        let (mut farm, mut rng) = (Farm::of_sets(seed, 2), Rng::with_seed(!seed).fork());
        let dirs = farm.make_dirs();
        for round in 0..5 {
            let (mount, at) = (farm.mount(), (dirs[round % 2], Bytes::from(format!("w{round} 0"))));
            let (made, dirs, forked) = (at.clone(), dirs.clone(), rng.fork());
            farm.attempt(mount, async move |client| create(&client, made.0, made.1, Kind::File).await)?;
            farm.start(mount, move |client| wander(client, at, dirs, forked, channel().0));
            farm.pass(rng.millis(1..2000));
            let cut = BTreeSet::from([rng.usize(..2), rng.usize(..2)]);
            for &set in &cut {
                farm.cut_power(set);
                if rng.bool() {
                    farm.world.drive(rng.usize(servers_of(set))).disk.restore(&Snapshot::default());
                }
                farm.start_set(set);
            }
            for _ in 0..1000 {
                farm.pass(20 * MILLISECOND);
                assert!(!(0..2).any(|set| farm.admissions(set).contains(&Admission::Mending)), "seed {seed}");
            }
            cut.into_iter().try_for_each(|set| farm.await_admission(set).map(drop))?;
            farm.world.stop(mount, Stop::Crash);
        }
        Ok(())
    });
}

/// A writer that takes locks itself, and whose entries all show this `mark` of the second set.
fn liar(farm: &mut Farm, mark: Option<Synced>) -> NodeId {
    let liar = farm.world.add_node(None, Locking::Eager);
    farm.world.tamper(liar, move |request| {
        if let Request::Inode(_, InodeRequest::Append { entry, .. }) = request {
            std::sync::Arc::make_mut(entry).change.dependencies = [(SetId(1), [mark; SET_SIZE])].into();
        }
    });
    liar
}

const FALSE_MARK: Option<Synced> = Some(Synced { boot: BootId(1), batches: u64::MAX });

#[test]
fn false_marks_stop_no_running_set_and_are_soon_forgotten() {
    let Move { mut farm, .. } = Move::backed_up(0);
    let (file, liar) = (farm.make_file(), liar(&mut farm, FALSE_MARK));
    let lies = farm.keep_appending(liar, 20 * MILLISECOND, file);
    for server in servers_of(1) {
        farm.world.stop(server, Stop::PowerCut);
        farm.world.start(server);
        assert_eq!(farm.await_admission(1), Ok(false));
    }
    assert!(lies.times().count() > 100);
    drop(lies);
    farm.pass(3 * SECOND);
    farm.cut_power(1);
    farm.start_set(1);
    assert_eq!(farm.await_admission(1), Ok(false));
}

#[test]
fn a_writer_hides_no_restore_by_false_marks_or_by_leaving_them_out() {
    on_cases(4, |seed| {
        let mut scene = Move::backed_up(seed);
        let liar = liar(&mut scene.farm, FALSE_MARK.filter(|_| seed % 2 == 0));
        scene.make_on(liar);
        scene.farm.pass(3 * SECOND);
        scene.farm.world.stop(liar, Stop::Crash);
        scene.farm.start_on(1, &scene.backup);
        scene.check_file_outlasts_its_old_name()
    });
}
