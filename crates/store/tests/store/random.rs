//! Random work against a model, with jobs that finish in any order, power cuts and flipped bits.
//!
//! `STORE_SEEDS=100000` runs more seeds.

pub(crate) mod records;

use std::collections::BTreeMap;
use std::time::Duration;

use fastrand::Rng;
use sixfold_disk::{MemoryDisk, MemoryDrive};
use sixfold_protocol::inventory::Scope;
use sixfold_protocol::item::Key;
use sixfold_protocol::query::bucket_of;
use sixfold_protocol::{InodeId, Instant};
use sixfold_store::{Done, FolderDisk, Job, Options, Position, Store, StoreError, WalRecord};

use crate::model::{Model, Stripes, by_stripe, stripes_of};
use crate::support::{IDENTITY, free_leftovers, inventory, is_extent_store, rest, run_jobs};

const INODES: u64 = 8;

/// Every state that an inode has had. A restart must bring back one from `synced` on.
struct History {
    states: Vec<Model>,
    synced: usize,
    positions: Vec<(Position, usize)>,
}

struct Run {
    rng: Rng,
    now: Instant,
    store: Store,
    histories: BTreeMap<InodeId, History>,
    jobs: Vec<Job>,
    done: Vec<Done>,
    /// Each loads a read that was asked for earlier, and checks it.
    reads: Vec<Box<dyn FnOnce()>>,
}

pub(crate) fn seeds(default: u64) -> impl Iterator<Item = u64> {
    let count = std::env::var("STORE_SEEDS").map_or(default, |count| count.parse().unwrap());
    (0..count).inspect(|seed| println!("seed {seed}"))
}

fn open(disk: &MemoryDisk) -> Store {
    Store::open_or_format(disk.clone(), IDENTITY, Options::tiny(), sixfold_store::Format::New).unwrap()
}

#[test]
fn what_was_synced_survives_power_cuts_and_all_space_comes_back() {
    for (seed, drives) in seeds(400).flat_map(|seed| [(seed, 0), (seed, 2)]) {
        let disk = MemoryDisk::new();
        (0..drives).for_each(|id| drop(disk.add_bay().swap(Some(MemoryDrive::new(IDENTITY, id)))));
        let mut run = Run::new(seed, open(&disk));
        for _ in 0..4 {
            run.work();
            disk.fail_syncs_after(run.rng.u32(..3));
            run.jobs.drain(..).for_each(|job| drop(job.run()));
            disk.power_cut(run.rng.u64(..));
            // The power may fail again during recovery.
            disk.fail_syncs_after(run.rng.u32(..3));
            drop(Store::open_or_format(disk.clone(), IDENTITY, Options::tiny(), sixfold_store::Format::New));
            disk.power_cut(run.rng.u64(..));
            run = run.restart(|| open(&disk));
        }
        run.erase_all();
        assert_eq!(disk.used_bytes(is_extent_store), 0);
        assert!(disk.memory_bays().iter().all(|bay| bay.used_bytes() == 0));
        assert_eq!(open(&disk).superblock().loss, None);
    }
}

#[test]
fn what_was_synced_survives_crashes_in_a_real_folder() {
    for seed in 0..4 {
        let folder = tempfile::tempdir().unwrap();
        let open = || {
            Store::open_or_format(
                FolderDisk::open(&folder).unwrap(),
                IDENTITY,
                Options::tiny(),
                sixfold_store::Format::New,
            )
            .unwrap()
        };
        let mut run = Run::new(seed, open());
        for _ in 0..6 {
            run.work();
            run = run.restart(open);
        }
    }
}

#[test]
fn flipped_bits_leave_an_older_state_and_never_a_wrong_one() {
    for seed in seeds(600) {
        let disk = MemoryDisk::new();
        let mut run = Run::new(seed, open(&disk));
        run.work();
        let Run { histories, .. } = run;
        disk.flip_bits(seed);
        let observe_all = || {
            let mut store = open(&disk);
            histories.keys().map(|&inode| observe(&mut store, inode)).collect::<Result<Vec<_>, _>>()
        };
        let seen = observe_all().or_else(|_| observe_all()).expect("a second start is free of damage");
        for (seen, history) in seen.iter().zip(histories.values()) {
            assert!(
                history.states.iter().any(|state| is_damaged_copy(seen, state)),
                "{:?}",
                seen.replica().replica_state
            );
        }
    }
}

/// Whether `seen` is `state` with, at worst, fragments missing and its last prepared entries forgotten.
fn is_damaged_copy(seen: &Model, state: &Model) -> bool {
    let mut state = Model { exists: seen.exists, ..state.clone() };
    state.entries.truncate(seen.entries.len());
    for (stripe, (_, fragment)) in &mut state.stripes {
        fragment.take_if(|_| seen.stripes.get(stripe).is_some_and(|(_, fragment)| fragment.is_none()));
    }
    state == *seen
}

/// All that the store shows of an inode.
fn observe(store: &mut Store, inode: InodeId) -> Result<Model, StoreError> {
    let replica = store.replica(inode)?.clone();
    let (replica_state, at) = (replica.replica_state, replica.replica_state.committed);
    let seen = Model {
        exists: replica_state.last.seq > 0 || store.is_unsettled(inode)?,
        committed: at,
        promised: replica_state.promised,
        partial: replica_state.partial,
        quarantined: replica.quarantined,
        metadata: replica.metadata.clone(),
        entries: [&replica.superseded[..], &replica.prepared].concat(),
        items: store.items(inode, at, Key::all())?.unwrap().load()?.items.into_iter().collect(),
        stripes: stripes_of(&store.fragments(inode, at, 0..u64::MAX)?.unwrap().load()?),
    };
    assert_eq!(seen.replica(), replica);
    assert_eq!(store.is_unsettled(inode)?, seen.is_unsettled());
    let listed = inventory(store, Scope::of_bucket(bucket_of(inode)))?.inodes.remove(&inode);
    assert_eq!(listed, seen.is_listed().then_some(replica_state));
    Ok(Model { entries: seen.entries.iter().map(by_stripe).collect(), ..seen })
}

impl History {
    fn of(state: Model) -> Self {
        Self { states: vec![state], synced: 0, positions: Vec::new() }
    }

    fn last(&self) -> &Model {
        self.states.last().unwrap()
    }
}

impl Run {
    fn new(seed: u64, mut store: Store) -> Self {
        store.set_sound(true);
        let inodes = (2..2 + INODES).map(|number| InodeId(number << 12));
        let histories = inodes.map(|inode| (inode, History::of(Model::new(inode)))).collect();
        let (now, jobs, done, reads) = Default::default();
        Self { rng: Rng::with_seed(seed), now, store, histories, jobs, done, reads }
    }

    fn work(&mut self) {
        let inodes = self.rng.u64(1..=INODES);
        for _ in 0..self.rng.u32(..600) {
            let inode = InodeId((2 + self.rng.u64(..inodes)) << 12);
            match self.rng.u8(..20) {
                0..5 => self.log(inode),
                5..8 => self.jobs.extend(self.store.poll_job()),
                8..11 => self.done.extend(take_any(&mut self.rng, &mut self.jobs).map(Job::run)),
                11..14 => self.finish_a_job(),
                14 => {
                    self.now = self.now + Duration::from_millis(self.rng.u64(..400));
                    self.store.tick(self.now);
                    free_leftovers(&mut self.store);
                }
                15 => self.begin_read(inode),
                16 => self.finish_a_read(),
                17 => assert!(observe(&mut self.store, inode).unwrap() == *self.histories[&inode].last()),
                18 => self.store.prefetch(inode),
                _ => {}
            }
        }
        while !self.reads.is_empty() {
            self.finish_a_read();
        }
    }

    fn log(&mut self, inode: InodeId) {
        let history = self.histories.get_mut(&inode).unwrap();
        let record = records::record(&mut self.rng, history.last());
        history.states.push(history.last().clone().after(inode, &record));
        let (before, is_news) = (self.store.position(inode), matches!(record, WalRecord::Committed(_)));
        self.store.log(inode, record).unwrap();
        if is_news {
            assert_eq!(self.store.position(inode), before);
        } else {
            history.positions.push((self.store.position(inode).unwrap(), history.states.len() - 1));
        }
    }

    fn finish_a_job(&mut self) {
        let Some(done) = take_any(&mut self.rng, &mut self.done) else { return };
        self.store.handle_done(done).unwrap();
        let woken: Vec<_> = std::iter::from_fn(|| self.store.poll_synced()).collect();
        for (inode, history) in &mut self.histories {
            for (_, index) in
                history.positions.extract_if(.., |(position, _)| self.store.is_synced(*inode, *position))
            {
                assert!(woken.contains(inode));
                history.synced = index;
            }
        }
    }

    /// Reads part of the committed version or of a superseded or prepared one.
    fn begin_read(&mut self, inode: InodeId) {
        let model = self.histories[&inode].last().clone();
        let at = model.entries.get(self.rng.usize(..3)).map_or(model.committed, |entry| entry.version);
        let model = model.after(inode, &WalRecord::Committed(at));

        let keys = records::key(&mut self.rng)..records::key(&mut self.rng);
        let items = self.store.items(inode, at, keys.clone()).unwrap().unwrap();

        let stripes = records::stripes(&mut self.rng);
        let extents = self.store.extents(inode, at, stripes.start..u64::MAX).unwrap().unwrap();
        let fragments = self.store.fragments(inode, at, stripes.clone()).unwrap().unwrap();
        self.reads.push(Box::new(move || {
            let page = items.load().unwrap();
            assert_eq!(
                page.items,
                Vec::from_iter(model.items.into_iter().filter(|(key, _)| keys.contains(key)))
            );
            assert_eq!(page.end, keys.end);

            let (extents, end) = extents.load().unwrap();
            let versions =
                extents.iter().flat_map(|extent| extent.stripes.clone().map(|at| (at, extent.version)));
            assert!(
                versions.eq(model.stripes.range(stripes.start..).map(|(&at, &(version, _))| (at, version)))
            );
            assert_eq!(end, u64::MAX);

            let expected: Stripes =
                model.stripes.into_iter().filter(|(stripe, _)| stripes.contains(stripe)).collect();
            assert!(stripes_of(&fragments.load().unwrap()) == expected);
        }));
    }

    fn finish_a_read(&mut self) {
        if let Some(check) = take_any(&mut self.rng, &mut self.reads) {
            check();
        }
    }

    fn restart(self, open: impl FnOnce() -> Store) -> Self {
        let Self { mut rng, store, histories, jobs, done, .. } = self;
        drop((store, jobs, done));
        let mut run = Self::new(rng.u64(..), open());
        assert_eq!(run.store.superblock().loss, None);
        for (inode, history) in histories {
            let seen = observe(&mut run.store, inode).unwrap();
            assert!(
                history.states[history.synced..].contains(&seen),
                "inode {inode}: {:?}",
                seen.replica().replica_state
            );
            run.histories.insert(inode, History::of(seen));
        }
        let existing = run.histories.values().filter(|history| history.last().exists).count();
        assert_eq!(run.store.stats().held.inodes, existing as u64);
        let those = |chosen: fn(&Model) -> bool| -> Vec<InodeId> {
            run.histories
                .iter()
                .filter(|(_, history)| chosen(history.last()))
                .map(|(inode, _)| *inode)
                .collect()
        };
        assert_eq!(
            run.store.unsettled_in_index(InodeId(0), usize::MAX).load().unwrap(),
            those(Model::is_unsettled)
        );
        let tombstones = those(|model| model.replica().is_tombstone());
        let queued = run.store.oldest_tombstones(usize::MAX).load().unwrap().inodes;
        assert!(tombstones.iter().all(|inode| queued.contains(inode)));
        assert_eq!(run.store.stats().held.tombstones, tombstones.len() as u64);
        run
    }

    fn erase_all(mut self) {
        self.histories.keys().for_each(|&inode| self.store.log(inode, WalRecord::Erase).unwrap());
        run_jobs(&mut self.store);
        rest(&mut self.store, &mut self.now);
        free_leftovers(&mut self.store);
        run_jobs(&mut self.store);
        assert!(self.store.digests().iter().all(|&digest| digest == 0));
    }
}

fn take_any<T>(rng: &mut Rng, from: &mut Vec<T>) -> Option<T> {
    (!from.is_empty()).then(|| from.swap_remove(rng.usize(..from.len())))
}
