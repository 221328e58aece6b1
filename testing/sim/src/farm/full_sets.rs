//! A full set can always be emptied, whatever its users have done under snapshots. Here the index takes room too.

use fastrand::Rng;
use sixfold_fs::ops::{Allocate, SetAttrs};
use sixfold_fs::snapshots::{self, Reader};
use sixfold_fs::{Error, LogError, Rename};
use sixfold_protocol::id::Era;
use sixfold_protocol::{STRIPE, SetId};
use sixfold_store::Disk;

use super::*;
use crate::harness::ROOT;

const FULL: Error = Error::Log(LogError::Full(SetId(0)));
/// The smallest disk that keeps the whole reserve.
const DISK: u64 = 8 * RESERVE;
const RESERVE: u64 = 1 << 20;
const FILES: usize = 300;
const FILE_BYTES: usize = 12 * STRIPE;

struct FullSet {
    farm: Farm,
    mount: NodeId,
    admin: NodeId,
    /// Each has its place in this list as its name.
    files: Vec<InodeId>,
    snapshots: Vec<Era>,
}

fn name(number: usize) -> Bytes {
    format!("{number:04}").into()
}

impl FullSet {
    /// One snapshot has all of the files. The file `large` has taken the rest of the room since.
    fn new(case: u64) -> Self {
        let mut farm = Farm::slower(case);
        let locking = [Locking::Home, Locking::Eager, Locking::PerOp][case as usize % 3];
        let (mount, admin) = (farm.world.add_node(None, locking), farm.admin());
        for server in 0..SET_SIZE {
            farm.world.drive(server).disk.charge_for_rows();
            farm.world.drive(server).disk.set_capacity(DISK);
        }
        let make = |number: usize| {
            async move |client: Client| {
                let file = create(&client, ROOT, name(number), Kind::File).await?;
                client.write(file, 0, vec![number as u8; FILE_BYTES].into()).await.map(|()| file)
            }
        };
        let files = (0..FILES).map(|number| farm.call(mount, make(number)).0).collect();
        let mut set = Self { farm, mount, admin, files, snapshots: Vec::new() };
        set.take_snapshot();
        assert_eq!(set.fill("large").1, FULL);
        set
    }

    fn take_snapshot(&mut self) {
        let name = self.snapshots.len().to_string();
        let take = async move |client: Client| snapshots::take(&client, &name, false).await;
        self.snapshots.push(self.farm.call(self.admin, take).0.era);
    }

    /// Gives the bytes that a new file has taken, and the error that ended that.
    fn fill(&mut self, name: &'static str) -> (u64, Error) {
        let file = self.farm.call(self.mount, async move |it| create(&it, ROOT, name, Kind::File).await).0;
        let append = async move |client: Client| client.append(file, vec![7; 64 << 10].into()).await;
        let end = |count: u64| Some((count << 16, self.farm.answer(self.mount, append).err()?));
        (0..1000).find_map(end).expect("the room never runs out")
    }

    /// Makes a change that frees nothing to each file, eight at a time. Gives how many were refused.
    fn change_all(&mut self, kind: u8, round: u64) -> usize {
        let change = move |client: Client, number: usize, file| async move {
            let (stripe, set) = (STRIPE as u64, SetAttrs::default());
            let punch = |bytes| client.allocate(file, Allocate { bytes, zero: true, keep_size: true });
            let at = round % 4 * 3 * stripe;
            match kind {
                0 => client.set_attrs(file, SetAttrs { mode: Some(round as u16), ..set }).await.map(drop),
                1 => punch(at + 1..at + 2 * stripe + 1).await,
                2 => punch(at + stripe..at + 2 * stripe).await,
                3 => {
                    let size = Some(FILE_BYTES as u64 - round % 10 * stripe - 1);
                    client.set_attrs(file, SetAttrs { size, ..set }).await.map(drop)
                }
                _ => {
                    let other = name(FILES + number);
                    client.rename(ROOT, name(number), ROOT, other.clone(), Rename::Replace).await?;
                    client.rename(ROOT, other, ROOT, name(number), Rename::Replace).await
                }
            }
        };
        let mut refused = 0;
        for files in Vec::from_iter(self.files.clone().into_iter().enumerate()).chunks(8) {
            let start = |&(number, file)| self.farm.start(self.mount, |client| change(client, number, file));
            for call in Vec::from_iter(files.iter().map(start)) {
                let outcome = self.farm.wait(call, 60 * SECOND).expect("a change hangs");
                assert!(outcome == Ok(()) || outcome == Err(FULL), "{outcome:?}");
                refused += usize::from(outcome.is_err());
            }
        }
        refused
    }

    fn unlink(&mut self, name: Bytes) -> Result<()> {
        self.farm.answer(self.mount, async move |client| client.unlink(ROOT, name).await)
    }

    fn delete_snapshots(&mut self) {
        let eras = std::mem::take(&mut self.snapshots);
        self.farm.call(self.admin, async move |client| snapshots::delete(&client, eras).await);
    }

    /// Has another program take all but so much of each disk.
    fn leave(&mut self, free_bytes: u64) {
        self.farm.pass(10 * SECOND);
        (0..SET_SIZE).for_each(|server| self.farm.world.drive(server).disk.take_all_but(free_bytes));
        self.farm.pass(2 * SECOND);
    }

    fn restart(&mut self) {
        (0..SET_SIZE).for_each(|server| self.farm.world.stop(server, Stop::PowerCut));
        (0..SET_SIZE).for_each(|server| self.farm.world.start(server));
        self.farm.pass(15 * SECOND);
    }

    fn assert_first_snapshot_is_whole(&mut self) {
        let era = self.snapshots[0];
        for (number, file) in self.files.clone().into_iter().enumerate() {
            let read = async move |client: Client| Reader::new(&client).read(era, file, 0..1 << 20).await;
            assert!(self.farm.call(self.admin, read).0 == vec![number as u8; FILE_BYTES], "file {number}");
        }
    }

    fn least_room(&mut self) -> u64 {
        let free_bytes = |server| self.farm.world.drive(server).disk.space().unwrap().free_bytes;
        (0..SET_SIZE).map(free_bytes).min().unwrap()
    }
}

/// Each case begins with one kind of change, and goes on with any, until the set refuses them.
#[test]
fn changes_under_snapshots_stop_above_the_floor_and_the_set_can_then_be_emptied() {
    on_cases(15, |case| {
        let (mut set, mut rng) = (FullSet::new(case), Rng::with_seed(case));
        let (mut refused, mut round) = (0, 0);
        while refused < FILES {
            refused += set.change_all(if round < 8 { case as u8 % 5 } else { rng.u8(..5) }, round);
            assert!(set.least_room() > RESERVE / 2, "case {case}: the reserve is spent in round {round}");
            set.take_snapshot();
            round += 1;
        }
        if rng.bool() {
            set.restart();
        }
        let deletes_snapshots_first = rng.bool();
        if deletes_snapshots_first {
            set.delete_snapshots();
        }
        for name in (0..FILES).map(name).chain(["large".into()]) {
            assert_eq!(set.unlink(name), Ok(()), "case {case}");
        }
        if !deletes_snapshots_first {
            set.farm.pass(10 * SECOND);
            set.assert_first_snapshot_is_whole();
            set.delete_snapshots();
        }
        set.farm.pass(60 * SECOND);
        let (bytes, _) = set.fill("next");
        assert!(bytes > 4 * (DISK - RESERVE) * 9 / 10, "case {case}: only {bytes} bytes have come back");
        Ok(())
    });
}

/// The power fails before the last write is in any index, and again in each run that has no room for a checkpoint.
#[test]
fn a_set_starts_and_is_read_with_no_byte_free_and_goes_on_once_there_is_room() {
    on_cases(3, |case| {
        let mut set = FullSet::new(case);
        set.unlink("large".into()).unwrap();
        set.farm.pass(20 * SECOND);
        let file = set.files[0];
        set.farm.call(set.mount, async move |client| client.write(file, 0, "last".into()).await);
        set.farm.pass(SECOND / 5);
        for _ in 0..=case {
            (0..SET_SIZE).for_each(|server| set.farm.world.drive(server).disk.take_all_but(0));
            set.restart();
            let reader = set.farm.mount();
            assert_eq!(set.farm.call(reader, async move |client| client.read(file, 0, 4).await).0, "last");
            assert_eq!(set.unlink(name(1)), Err(FULL));
        }
        set.assert_first_snapshot_is_whole();
        set.leave(RESERVE / 2);
        assert_eq!(set.unlink(name(1)), Ok(()));
        set.leave(2 * RESERVE);
        set.restart();
        set.farm.await_health()
    });
}

#[test]
fn a_file_can_be_deleted_below_the_floor() {
    on_cases(3, |case| {
        let mut set = FullSet::new(case);
        set.leave(RESERVE / 5);
        assert_eq!(set.unlink("large".into()), Ok(()));
        set.farm.pass(20 * SECOND);
        assert!(set.fill("next").0 > 1 << 20);
        Ok(())
    });
}

#[test]
fn a_snapshot_can_be_deleted_when_no_file_can() {
    on_cases(3, |case| {
        let mut set = FullSet::new(case);
        (0..FILES).for_each(|number| set.unlink(name(number)).unwrap());
        set.leave(RESERVE / 12);
        assert_eq!(set.unlink("large".into()), Err(FULL));
        set.delete_snapshots();
        set.farm.pass(60 * SECOND);
        assert!(set.fill("next").0 > 1 << 20);
        Ok(())
    });
}
