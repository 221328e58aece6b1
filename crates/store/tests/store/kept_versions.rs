//! The versions that are kept for snapshots, against whole copies of each, with jobs that finish late and power cuts.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::Duration;

use fastrand::Rng;
use sixfold_disk::MemoryDisk;
use sixfold_protocol::entry::Change;
use sixfold_protocol::id::Era;
use sixfold_protocol::item::Key;
use sixfold_protocol::metadata::{Life, Metadata};
use sixfold_protocol::snapshot::Eras;
use sixfold_protocol::{InodeId, Instant, STRIPE};
use sixfold_store::{At, Done, Options, Patch, Store, WalRecord};

use crate::model::{Model, stripes_of};
use crate::random::{records, seeds};
use crate::support::*;

struct Inode {
    head: Model,
    kept: Vec<(Range<Era>, Model)>,
    /// The version that entries share, and the stripes that have had it.
    sequence: (u64, BTreeSet<u64>),
}

struct Run {
    rng: Rng,
    now: Instant,
    store: Store,
    eras: Eras,
    inodes: BTreeMap<InodeId, Inode>,
    done: Vec<Done>,
    /// Each loads a read that was asked for earlier, and checks it.
    reads: Vec<Box<dyn FnOnce()>>,
}

#[test]
fn kept_versions_never_change_and_give_all_their_room_back() {
    for seed in seeds(300) {
        let disk = MemoryDisk::new();
        let open = || open_with(disk.clone(), Options::tiny());
        let inodes = [FILE, OTHER]
            .map(|inode| {
                (inode, Inode { head: Model::new(inode), kept: Vec::new(), sequence: Default::default() })
            })
            .into();
        let (now, eras, done, reads) = Default::default();
        let mut run = Run { rng: Rng::with_seed(seed), now, store: open(), eras, inodes, done, reads };
        for _ in 0..3 {
            (0..run.rng.u32(..400)).for_each(|_| run.step());
            run.finish();
            disk.power_cut(seed);
            run.store = open();
            [FILE, OTHER].into_iter().for_each(|inode| run.begin_reads(inode));
            run.finish();
        }
        while let Some(era) = run.rng.choice(run.eras.live.clone()) {
            rest(&mut run.store, &mut run.now);
            let going = Vec::from_iter(run.eras.live.range(era..).copied().take(run.rng.usize(1..4)));
            let held = run.store.held_alone(era..going.last().unwrap().next(), (era.next(), InodeId(0)));
            let (said, before) = (held.load().unwrap(), run.stripes());
            going.into_iter().for_each(|era| run.delete_snapshot(era));
            assert_eq!(said, (before - run.stripes(), None));
            [FILE, OTHER].into_iter().for_each(|inode| run.begin_reads(inode));
            run.finish();
        }
        for inode in [FILE, OTHER] {
            run.write(inode, Life::Gone);
            assert!(run.store.replica(inode).unwrap().is_tombstone());
        }
        run.finish();
        rest(&mut run.store, &mut run.now);
        assert_eq!(disk.used_bytes(is_extent_store), 0);
        assert!(run.store.digests().iter().all(|&digest| digest == 0));
        assert_eq!(run.store.stats().held.tombstones, 2);
        assert!(run.store.kept_in_index((Era(0), InodeId(0)), Era(u32::MAX), 1).load().unwrap().is_empty());
    }
}

/// One version is dropped for nothing, and one into an heir that has every other row.
#[test]
fn no_deletion_under_a_snapshot_and_no_dropped_version_makes_a_large_commit() {
    const ROWS: u64 = 3000;
    let (disk, mut now) = (MemoryDisk::new(), Instant(0));
    let options = Options { deleted_rows: 100, scrub_bytes_per_second: 0, ..Options::default() };
    let mut store = open_with(disk.clone(), options);
    let item = |number: u64| (Key::new(1, &number.to_be_bytes()), Some("name".into()));
    let change = |seq: u64, step: usize, life| {
        let mut metadata = Metadata { life, length: 2 * ROWS * STRIPE as u64, ..alive() };
        metadata.tag.era = Era(seq as u32 - 1);
        let numbers = (0..ROWS).step_by(step).filter(|_| life == Life::Alive);
        let runs = numbers.clone().map(|number| (2 * number, fragments(0..1, seq))).collect();
        WalRecord::Learn(entry(
            seq,
            Change { metadata, runs, items: numbers.map(item).collect(), ..Change::default() },
        ))
    };
    for record in [change(1, 1, Life::Alive), change(2, 2, Life::Alive)] {
        sync(&mut store, FILE, record);
        rest(&mut store, &mut now);
    }
    let first = |store: &mut Store| {
        let read = store.fragments(FILE, At::Frozen(version(1)), 0..u64::MAX).unwrap();
        read.map(|read| joined(&read.load().unwrap()))
    };
    let before = first(&mut store);
    disk.take_largest_commit();
    for record in [change(3, 1, Life::Gone), WalRecord::Unkeep(Era(1)..Era(2))] {
        sync(&mut store, FILE, record);
        // The power fails after every few jobs.
        for _ in 0..20 {
            now = now + options.age;
            store.tick(now);
            (0..5).for_each(|_| {
                store.poll_job().into_iter().for_each(|job| store.handle_done(job.run()).unwrap())
            });
            assert!(first(&mut store) == before);
            store = open_with(disk.clone(), options);
        }
        rest(&mut store, &mut now);
    }
    sync(&mut store, FILE, WalRecord::Unkeep(Era(0)..Era(2)));
    rest(&mut store, &mut now);
    assert_eq!(disk.used_bytes(is_extent_store), 0);
    let largest = disk.take_largest_commit();
    assert!(largest < 400, "one commit has had {largest} rows");
}

/// The WAL has a large write without its fragments, so replay must not take its stripes for those that were only stored afresh.
#[test]
fn a_kept_version_outlasts_a_repair_and_then_a_large_write_and_a_power_cut() {
    let disk = MemoryDisk::new();
    let mut store = open_with(disk.clone(), Options::default());
    let write = |seq, era, stripes: Range<u64>| {
        let mut metadata = Metadata { length: 100 * STRIPE as u64, ..alive() };
        metadata.tag.era = Era(era);
        let runs = [(stripes.start, fragments(stripes, seq))].into_iter().collect();
        WalRecord::Learn(entry(seq, Change { metadata, runs, ..Change::default() }))
    };
    sync(&mut store, FILE, write(1, 0, 0..64));
    sync(&mut store, FILE, write(2, 1, 99..100));
    rest(&mut store, &mut Instant(0));
    let fragment_range = read(&mut store, FILE, 0..2);
    sync(&mut store, FILE, WalRecord::Patch(Patch { fragment_range, ..Patch::default() }));
    sync(&mut store, FILE, write(3, 1, 0..64));
    disk.power_cut(0);
    let mut store = open_with(disk, Options::default());
    let kept = store.fragments(FILE, At::Frozen(version(1)), 0..64).unwrap().unwrap();
    assert!(joined(&kept.load().unwrap()) == fragments(0..64, 1));
}

impl Run {
    fn step(&mut self) {
        let inode = if self.rng.u8(..4) == 0 { OTHER } else { FILE };
        match self.rng.u8(..100) {
            0..35 => self.write(inode, Life::Alive),
            35 if inode == OTHER => self.write(inode, Life::Gone),
            36..42 => {
                self.eras.live.insert(self.eras.newest);
                (self.eras.newest, self.eras.decided) = (self.eras.newest.next(), self.eras.newest.next());
                self.store.log(FILE, WalRecord::Eras(self.eras.clone())).unwrap();
            }
            42..46 => {
                self.rng.choice(self.eras.live.clone()).into_iter().for_each(|era| self.delete_snapshot(era))
            }
            46..49 => self.mend(inode),
            49..65 => self.done.extend(self.store.poll_job().map(|job| job.run())),
            65..80 => self.done.pop().into_iter().for_each(|done| self.store.handle_done(done).unwrap()),
            80..88 => {
                self.now = self.now + Duration::from_millis(self.rng.u64(..400));
                self.store.tick(self.now);
            }
            88..94 => self.begin_reads(inode),
            _ => self.reads.drain(..).for_each(|check| check()),
        }
    }

    fn finish(&mut self) {
        self.done.drain(..).for_each(|done| self.store.handle_done(done).unwrap());
        run_jobs(&mut self.store);
        self.reads.drain(..).for_each(|check| check());
    }

    fn write(&mut self, inode: InodeId, life: Life) {
        let Inode { head, kept, sequence } = self.inodes.get_mut(&inode).unwrap();
        if head.metadata.life == Life::Gone {
            return;
        }
        let (mut change, seq) = (records::change(&mut self.rng), head.committed.seq + 1);
        if change.runs.spans().flatten().any(|stripe| sequence.1.contains(&stripe)) {
            *sequence = (sequence.0 + (1 << 32), BTreeSet::new());
        }
        sequence.1.extend(change.runs.spans().flatten());
        change.sequel.iter_mut().for_each(|sequel| sequel.version = sequence.0);
        (change.metadata.life, change.metadata.tag.era) = (life, self.eras.newest);
        let after = head.clone().after(inode, &WalRecord::Learn(entry(seq, change.clone())));
        change.metadata.length = after.stripes.keys().last().map_or(0, |last| last + 1) * STRIPE as u64;
        let (record, left) = (WalRecord::Learn(entry(seq, change)), head.metadata.tag.era..self.eras.newest);
        if head.exists && !self.eras.are_dead(&left) {
            kept.push((left, head.clone()));
        }
        *head = head.clone().after(inode, &record);
        self.store.log(inode, record).unwrap();
    }

    /// A read that is under way may fail once its snapshot has been deleted.
    fn delete_snapshot(&mut self, era: Era) {
        self.reads.drain(..).for_each(|check| check());
        self.eras.live.remove(&era);
        self.store.log(FILE, WalRecord::Eras(self.eras.clone())).unwrap();
        for (&inode, Inode { kept, .. }) in &mut self.inodes {
            for (eras, _) in kept.extract_if(.., |(eras, _)| self.eras.are_dead(eras)) {
                self.store.log(inode, WalRecord::Unkeep(eras)).unwrap();
            }
        }
    }

    /// Gives a kept version some fragments that it has already.
    fn mend(&mut self, inode: InodeId) {
        let Some((_, model)) = self.rng.choice(&self.inodes[&inode].kept) else { return };
        let read = self.store.fragments(inode, At::Frozen(model.committed), records::stripes(&mut self.rng));
        self.store.log(inode, WalRecord::Mend(read.unwrap().unwrap().load().unwrap())).unwrap();
    }

    fn begin_reads(&mut self, inode: InodeId) {
        let (Inode { head, kept, .. }, history) =
            (&self.inodes[&inode], self.store.replica(inode).unwrap().history.clone());
        assert!(
            history
                .kept
                .iter()
                .map(|it| (&it.eras, it.version))
                .eq(kept.iter().map(|(eras, it)| (eras, it.committed)))
        );
        for (stored, (_, model)) in history.kept.iter().zip(kept) {
            assert_eq!(self.store.kept_metadata(inode, stored).unwrap(), model.metadata);
        }
        for model in kept.iter().map(|(_, model)| model).chain([head]).cloned() {
            let at = At::Frozen(model.committed);
            let items = self.store.items(inode, at, Key::all()).unwrap().unwrap();
            let fragments = self.store.fragments(inode, at, 0..u64::MAX).unwrap().unwrap();
            self.reads.push(Box::new(move || {
                assert_eq!(items.load().unwrap().items, Vec::from_iter(model.items));
                assert!(stripes_of(&fragments.load().unwrap()) == model.stripes, "{at:?} of {inode}");
            }));
        }
    }

    /// How many different stripes all the versions have.
    fn stripes(&self) -> u64 {
        let mut all = BTreeSet::new();
        for (inode, Inode { head, kept, .. }) in &self.inodes {
            let stripes = kept.iter().map(|(_, model)| model).chain([head]).flat_map(|model| &model.stripes);
            all.extend(stripes.map(|(stripe, (version, _))| (inode, stripe, version)));
        }
        all.len() as u64
    }
}
