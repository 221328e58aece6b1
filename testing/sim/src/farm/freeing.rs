//! Drives and snapshots meet wrong folders. Nothing may be freed that a folder needs once it is put back, and yet all room
//! must come back in the end.

use std::ops::Range;

use sixfold_disk::{MemoryBay, Snapshot};
use sixfold_fs::snapshots::{self, Reader};
use sixfold_protocol::SetId;
use sixfold_protocol::id::Era;
use sixfold_protocol::query::Health;
use sixfold_protocol::salvage::Plan as Salvage;
use sixfold_protocol::warrant::Doubt;

use super::*;
use crate::Verdict;
use crate::harness::ROOT;
use crate::plan::Plan;

const FILE_BYTES: usize = 64 << 10;
/// Time for files to move to the drives, for a set to be mended, and for all that may be freed to go.
const SETTLING: Duration = Duration::from_secs(40);

/// A volume, and what it must show.
struct Studio {
    farm: Farm,
    /// One on each set.
    dirs: Vec<InodeId>,
    files: Vec<Frame>,
    albums: Vec<(Era, Vec<Frame>)>,
    count: u32,
}

#[derive(Clone)]
struct Frame {
    name: (InodeId, Bytes),
    inode: InodeId,
    bytes: Bytes,
}

impl Studio {
    fn new(seed: u64, sets: usize, drives: u64) -> Self {
        let mut farm = Farm::slower_with(seed, |plan| Plan { sets, drives, ..plan });
        let dirs = farm.make_dirs();
        Self { farm, dirs, files: Vec::new(), albums: Vec::new(), count: 0 }
    }

    /// Makes so many files in each set's directory.
    fn write(&mut self, count: usize) {
        let mount = self.farm.mount();
        for dir in self.dirs.repeat(count) {
            let (name, mut bytes) = (Bytes::from(format!("frame {}", self.count)), vec![0; FILE_BYTES]);
            self.farm.rng.fill(&mut bytes);
            let (bytes, given) = (Bytes::from(bytes), name.clone());
            let inode = self.farm.call(mount, async move |it| create(&it, dir, given, Kind::File).await).0;
            self.files.push(Frame { name: (dir, name), inode, bytes: bytes.clone() });
            self.farm.call(mount, async move |client| client.write(inode, 0, bytes).await);
            self.count += 1;
        }
        self.leave(mount);
    }

    fn remove(&mut self, count: usize) {
        let mount = self.farm.mount();
        for Frame { name: (dir, name), .. } in self.files.drain(..count) {
            self.farm.call(mount, async move |client| client.unlink(dir, name).await);
        }
        self.leave(mount);
    }

    fn leave(&mut self, node: NodeId) {
        self.farm.pass(SECOND);
        self.farm.world.stop(node, Stop::Crash);
        self.farm.pass(12 * SECOND);
    }

    fn as_admin<T: Send + 'static, F: Future<Output = T> + Send + 'static>(
        &mut self,
        call: impl FnOnce(Client) -> F,
    ) -> T {
        let first = self.farm.world.nodes();
        let admin = self.farm.admin();
        let answer = self.farm.answer(admin, call);
        (first..=admin).for_each(|node| self.farm.world.stop(node, Stop::Crash));
        answer
    }

    fn take(&mut self, name: &'static str) -> Era {
        self.as_admin(async move |client| snapshots::take(&client, name, false).await).unwrap().era
    }

    fn keep(&mut self, name: &'static str) {
        let era = self.take(name);
        self.albums.push((era, self.files.clone()));
    }

    fn doubt(&mut self) -> Option<Doubt> {
        self.as_admin(async |client| snapshots::warrant(&client).await.err())
    }

    fn folders(&mut self, servers: Range<NodeId>) -> Vec<(NodeId, Snapshot)> {
        servers.map(|server| (server, self.farm.world.drive(server).disk.snapshot())).collect()
    }

    /// Restarts servers on other data folders and their own drives, and returns the folders that they had.
    fn swap(&mut self, folders: &[(NodeId, Snapshot)]) -> Vec<(NodeId, Snapshot)> {
        folders.iter().for_each(|(server, _)| self.farm.world.stop(*server, Stop::PowerCut));
        let before = folders.iter().flat_map(|&(server, _)| self.folders(server..server + 1)).collect();
        for (server, folder) in folders {
            self.farm.world.drive(*server).disk.restore(folder);
            self.farm.world.start(*server);
        }
        before
    }

    fn bay(&mut self, server: NodeId) -> MemoryBay {
        self.farm.world.drive(server).disk.memory_bays().remove(0)
    }

    fn on_drives(&mut self, servers: Range<NodeId>) -> Vec<u64> {
        let used = |bays: Vec<MemoryBay>| bays.iter().map(MemoryBay::used_bytes).sum();
        servers.map(|server| used(self.farm.world.drive(server).disk.memory_bays())).collect()
    }

    fn health(&self, server: NodeId) -> Health {
        self.farm.world.server(server).health()
    }

    /// Reads every file and snapshot without two servers of each set, and then without two others.
    fn check(&mut self) -> Verdict {
        for slots in [0..2, 4..6] {
            self.farm.await_health()?;
            let servers = 0..self.farm.world.servers();
            let away = Vec::from_iter(servers.filter(|server| slots.contains(&(server % SET_SIZE))));
            away.iter().for_each(|server| self.farm.world.stop(*server, Stop::Crash));
            let reader = self.farm.world.add_read_only_node();
            let albums = self.albums.iter().map(|(era, files)| (Some(*era), files));
            for (era, files) in albums.chain([(None, &self.files)]) {
                for &Frame { inode, ref bytes, .. } in files {
                    let read = self.farm.attempt(reader, async move |client| match era {
                        Some(era) => Reader::new(&client).read(era, inode, 0..FILE_BYTES as u64).await,
                        None => client.read(inode, 0, FILE_BYTES).await,
                    });
                    if read.as_ref() != Ok(bytes) {
                        return Err(format!("inode {inode} is lost in {era:?}: {:?}", read.err()));
                    }
                }
            }
            self.farm.world.stop(reader, Stop::Crash);
            away.iter().for_each(|server| self.farm.world.start(*server));
        }
        self.farm.await_health()
    }

    fn check_all_room_comes_back(&mut self) -> Verdict {
        self.remove(self.files.len());
        self.as_admin(async |client| {
            let eras = snapshots::catalog(&client).await?.eras().live;
            snapshots::delete(&client, eras.into_iter().collect()).await
        })
        .map_err(|error| error.to_string())?;
        self.farm.pass(SETTLING);
        match self.on_drives(0..self.farm.world.servers()) {
            used if used.iter().all(|bytes| *bytes == 0) => Ok(()),
            used => Err(format!("the drives still hold {used:?}")),
        }
    }
}

fn empty(servers: Range<NodeId>) -> Vec<(NodeId, Snapshot)> {
    servers.map(|server| (server, Snapshot::default())).collect()
}

#[test]
fn any_mix_of_wrong_folders_frees_nothing_that_the_right_ones_need() {
    on_cases(24, |seed| {
        let mut studio = Studio::new(seed, 1 + (seed % 2) as usize, 2);
        studio.write(3);
        studio.keep("older");
        let first = SET_SIZE * studio.farm.rng.usize(..studio.dirs.len());
        let mut wrong = studio.folders(first..first + SET_SIZE);
        studio.write(3);
        studio.keep("newer");
        studio.remove(2);

        // Six old folders, or four while the other two servers are down, meet no peer that knows better.
        studio.farm.rng.shuffle(&mut wrong);
        let (count, is_mixed) =
            [(6, false), (4, false), (studio.farm.rng.usize(1..=6), true)][seed as usize % 3];
        let rest = Vec::from_iter(wrong.split_off(count).into_iter().map(|(server, _)| server));
        wrong
            .iter_mut()
            .filter(|_| is_mixed && studio.farm.rng.bool())
            .for_each(|it| it.1 = Snapshot::default());
        rest.iter().filter(|_| !is_mixed).for_each(|server| studio.farm.world.stop(*server, Stop::PowerCut));
        let right = studio.swap(&wrong);
        studio.farm.pass(SETTLING);
        studio.swap(&right);
        rest.iter().for_each(|server| studio.farm.world.start(*server));
        studio.farm.pass(SETTLING);
        studio.check()?;
        studio.check_all_room_comes_back()
    });
}

#[test]
fn old_folders_stop_on_their_later_drives_until_an_operator_salvages_them() {
    let mut studio = Studio::new(0, 1, 2);
    studio.write(3);
    let (old, files, used_then) =
        (studio.folders(0..SET_SIZE), studio.files.clone(), studio.on_drives(0..SET_SIZE));
    studio.write(3);
    let used = studio.on_drives(0..SET_SIZE);
    for _ in 0..2 {
        studio.swap(&old);
        studio.farm.pass(SETTLING);
        assert!((0..SET_SIZE).all(|server| studio.health(server).loss.is_some()));
        assert_eq!(studio.on_drives(0..SET_SIZE), used);
    }
    studio.farm.salvage_with(Salvage::for_right_folders);
    studio.files = files;
    assert_eq!(studio.on_drives(0..SET_SIZE), used_then);
    studio.check().and_then(|()| studio.check_all_room_comes_back()).unwrap();
}

/// The copy is from when the files were still on flash, and nothing has been written since.
#[test]
fn folders_that_lack_only_the_moves_to_their_drives_are_known_to_be_old() {
    let mut studio = Studio::new(0, 1, 1);
    let bays = Vec::from_iter((0..SET_SIZE).map(|server| studio.bay(server)));
    let drives = Vec::from_iter(bays.iter().map(|bay| bay.swap(None)));
    studio.write(3);
    studio.farm.pass(SETTLING);
    let old = studio.folders(0..SET_SIZE);
    bays.iter().zip(drives).for_each(|(bay, drive)| drop(bay.swap(drive)));
    studio.farm.pass(SETTLING);
    let right = studio.swap(&old);
    studio.farm.pass(SETTLING);
    studio.swap(&right);
    studio.check().unwrap();
}

#[test]
fn two_rebuilds_keep_the_last_fragments_of_files_that_are_beyond_repair_even_if_they_need_the_room() {
    on_cases(4, |seed| {
        let mut studio = Studio::new(seed, 1, 1);
        studio.write(2);
        studio.farm.world.stop(5, Stop::PowerCut);
        studio.write(3);
        let lost = studio.swap(&empty(0..2));
        if seed % 2 == 1 {
            (0..2).for_each(|server| studio.squeeze(server));
        }
        studio.farm.world.start(5);
        studio.farm.pass(2 * SETTLING);
        studio.swap(&lost);
        (0..2).for_each(|server| studio.farm.world.drive(server).fix());
        studio.check()?;
        studio.check_all_room_comes_back()
    });
}

#[test]
fn deleting_a_file_that_is_beyond_repair_lets_the_thinning_and_the_drives_go_on() {
    let mut studio = Studio::new(0, 1, 1);
    studio.farm.world.stop(5, Stop::PowerCut);
    studio.write(1);
    studio.swap(&empty(0..2));
    studio.farm.world.start(5);
    studio.farm.pass(2 * SETTLING);
    assert_eq!(studio.doubt(), Some(Doubt::BeyondRepair(SetId(0))));
    studio.check_all_room_comes_back().unwrap();
    assert_eq!(studio.doubt(), None);
}

impl Studio {
    /// Leaves a server's drive no room, and its flash too little for [`MANY`] files.
    fn squeeze(&mut self, server: NodeId) {
        let bay = self.bay(server);
        bay.set_capacity(bay.used_bytes() * 5 / 4);
        self.farm.world.drive(server).leave_only(FLASH_BYTES);
    }
}

const MANY: usize = 200;
const FLASH_BYTES: u64 = 2 << 20;

#[test]
fn a_server_that_returns_to_a_drive_full_of_deleted_files_heals() {
    on_cases(2, |seed| {
        let mut studio = Studio::new(seed, 1, 1);
        studio.write(MANY);
        studio.farm.world.stop(3, Stop::Crash);
        studio.squeeze(3);
        studio.remove(MANY);
        studio.write(MANY);
        studio.farm.world.start(3);
        studio.check()
    });
}

#[test]
fn two_new_data_folders_are_rebuilt_on_drives_that_the_lost_ones_have_filled() {
    on_cases(2, |seed| {
        let mut studio = Studio::new(seed, 1, 1);
        studio.write(MANY);
        studio.swap(&empty(2..4));
        (2..4).for_each(|server| studio.squeeze(server));
        studio.check()
    });
}

#[test]
fn two_new_disks_are_rebuilt_although_a_third_server_has_missed_a_snapshot() {
    on_cases(4, |seed| {
        let mut studio = Studio::new(seed, 1, seed / 2);
        studio.farm.world.stop(5, Stop::PowerCut);
        studio.write(2);
        studio.keep("noon");
        studio.write(1);
        studio.remove(seed as usize % 2);
        let lost = studio.swap(&empty(0..2));
        studio.farm.world.start(5);
        studio.farm.pass(2 * SETTLING);
        if let Some(health) =
            (0..SET_SIZE).map(|server| studio.health(server)).find(|it| !it.counts_for_reads())
        {
            return Err(format!("the set has not healed: {health:?}"));
        }
        studio.farm.make(async |client| create(&client, ROOT, "new", Kind::File).await);
        studio.swap(&lost);
        studio.check()
    });
}

#[test]
fn the_schedule_deletes_no_snapshot_while_a_file_is_beyond_repair() {
    let mut studio = Studio::new(0, 1, 0);
    studio.farm.world.stop(5, Stop::PowerCut);
    studio.write(1);
    studio.swap(&empty(0..2));
    studio.farm.world.start(5);
    studio.farm.pass(2 * SETTLING);
    studio.take("first");
    studio.as_admin(async |client| snapshots::set_interval(&client, 10 * SECOND).await).unwrap();
    let count_after = |studio: &mut Studio, time| {
        studio.farm.pass(time);
        studio.as_admin(async |client| snapshots::catalog(&client).await).unwrap().snapshots.len()
    };
    assert!(count_after(&mut studio, 260 * SECOND) > 22);
    studio.remove(1);
    assert!(count_after(&mut studio, SETTLING) < 22);
}

/// Set 0 has no drives that could show its folders to be old, so it is mended, and serves.
#[test]
fn an_old_catalog_deletes_no_snapshot_on_a_sound_set() {
    on_cases(4, |seed| {
        let mut studio = Studio::new(seed, 2, 0);
        studio.write(1);
        let old = studio.folders(0..SET_SIZE);
        studio.keep("delivery");
        studio.remove(2);
        let right = studio.swap(&old);
        studio.farm.pass(if seed % 2 == 0 { SETTLING } else { 8 * SECOND });
        if seed > 0 {
            studio.take("meanwhile");
        }
        assert_eq!(studio.doubt(), Some(Doubt::Stranded));
        studio.swap(&right);
        studio.farm.pass(SETTLING);
        studio.check()?;
        assert_eq!(studio.doubt(), (seed > 0).then_some(Doubt::Stranded));
        studio.check_all_room_comes_back()?;
        assert_eq!(studio.doubt(), None);
        Ok(())
    });
}
