//! Fragments move to drives, and no drive's fault costs more than what was on it.

use std::collections::BTreeSet;
use std::ops::Range;
use std::os::unix::fs::MetadataExt;
use std::time::Duration;

use sixfold_disk::{DriveFault, LoopDisk, MemoryBay, MemoryDisk, MemoryDrive};
use sixfold_protocol::drive::DriveState;
use sixfold_protocol::entry::{Change, Extent, FragmentRange};
use sixfold_protocol::id::Era;
use sixfold_protocol::metadata::{Life, Metadata};
use sixfold_protocol::{BootId, FRAGMENT, InodeId, Instant, STRIPE, ServerId, SetId};
use sixfold_store::{
    At, FolderBay, FolderDisk, Identity, Options, Patch, Store, WalRecord, convert_to_drive,
};

use crate::support::*;

const STRIPES: u64 = 4096;
const OPTIONS: fn() -> Options =
    || Options { piece_bytes: 256 << 10, scrub_bytes_per_second: 0, ..Options::default() };

struct Rig {
    disk: MemoryDisk,
    bays: Vec<MemoryBay>,
    store: Store,
    now: Instant,
}

fn write_file(store: &mut Store, inode: InodeId, stripes: Range<u64>) {
    let seq = committed(store, inode).seq + 1;
    let runs = [(stripes.start, fragments(stripes.clone(), 0))].into_iter().collect();
    let metadata = Metadata { stripes: stripes.end, length: stripes.end * STRIPE as u64, ..alive() };
    store.log(inode, WalRecord::Learn(entry(seq, Change { metadata, runs, ..Change::default() }))).unwrap();
}

/// Every job that is due is out at once, as on a server.
fn pass(store: &mut Store, now: &mut Instant, seconds: u64) {
    for _ in 0..seconds {
        *now = *now + Duration::from_secs(1);
        store.tick(*now);
        while let jobs = Vec::from_iter(std::iter::from_fn(|| store.poll_job()))
            && !jobs.is_empty()
        {
            jobs.into_iter().for_each(|job| store.handle_done(job.run()).unwrap());
        }
    }
}

impl Rig {
    fn new(drives: u64) -> Self {
        let disk = MemoryDisk::new();
        let bays = Vec::from_iter((0..drives).map(|_| disk.add_bay()));
        bays.iter().zip(0..).for_each(|(bay, id)| drop(bay.swap(Some(MemoryDrive::new(IDENTITY, id)))));
        let mut store = open_with(disk.clone(), OPTIONS());
        store.set_sound(true);
        Self { disk, bays, store, now: Instant(0) }
    }

    /// With one large file, which has moved.
    fn filled(drives: u64) -> Self {
        let mut rig = Self::new(drives);
        write_file(&mut rig.store, FILE, 0..STRIPES);
        rig.pass(60);
        assert_eq!(rig.on_flash(), 0);
        rig
    }

    fn restart(&mut self) {
        (self.store, self.now) = (open_with(self.disk.clone(), OPTIONS()), Instant(0));
    }

    fn pass(&mut self, seconds: u64) {
        pass(&mut self.store, &mut self.now, seconds);
    }

    fn pass_without_doubt(&mut self, seconds: u64) {
        for _ in 0..seconds {
            free_leftovers(&mut self.store);
            self.pass(1);
        }
    }

    /// Has the store sync its next generation, as a server that votes does.
    fn advance(&mut self) {
        let mut superblock = self.store.superblock().clone();
        superblock.history.advance(BootId(1), 0);
        self.store.write_superblock(&superblock);
        self.pass(11);
    }

    fn on_flash(&self) -> u64 {
        self.disk.used_bytes(is_extent_store)
    }

    fn on_drives(&self) -> u64 {
        self.bays.iter().map(MemoryBay::used_bytes).sum()
    }

    fn states(&self) -> Vec<DriveState> {
        self.store.drives().into_iter().map(|drive| drive.state).collect()
    }

    fn assert_whole(&mut self) {
        assert!(joined(&read(&mut self.store, FILE, 0..STRIPES)) == fragments(0..STRIPES, 0));
    }

    /// Does what a server does with the damage that the store reports. Returns how many fragments that took.
    fn rebuild(&mut self) -> u64 {
        let mut count = 0;
        for _ in 0..60 {
            self.store.verify_more();
            self.pass(1);
            while let Some((inode, stripes)) = self.store.poll_owed() {
                count += stripes.end - stripes.start;
                let extents = vec![Extent { stripes: stripes.clone(), version: version(1).stripe_version() }];
                let fragments = [(stripes.start, fragments(stripes, 0))].into_iter().collect();
                let patch =
                    Patch { fragment_range: FragmentRange { extents, fragments }, ..Patch::default() };
                let is_kept = self.store.replica(inode).unwrap().is_deleted();
                let record =
                    if is_kept { WalRecord::Mend(patch.fragment_range) } else { WalRecord::Patch(patch) };
                self.store.log(inode, record).unwrap();
            }
            self.store.handle_repaired();
        }
        count
    }
}

#[test]
fn files_that_were_written_side_by_side_come_to_lie_in_long_pieces_on_all_drives() {
    let (mut rig, small) = (Rig::new(4), InodeId(4 << 12));
    for first in (0..STRIPES).step_by(32) {
        [FILE, OTHER].into_iter().for_each(|file| write_file(&mut rig.store, file, first..first + 32));
    }
    write_file(&mut rig.store, small, 0..3);
    rig.pass(20);
    assert_eq!(rig.on_drives(), 0, "the fragments have had no rest");
    rig.pass(40);
    assert_eq!(rig.on_flash(), 4096);
    assert!(rig.bays.iter().all(|bay| bay.used_bytes() > STRIPES * FRAGMENT as u64 / 4));
    rig.restart();
    rig.assert_whole();
    assert!(rig.bays.iter().map(MemoryBay::reads).sum::<u64>() <= STRIPES / 256 + 1);
}

#[test]
fn a_stream_costs_a_drive_one_request_for_each_piece_and_a_lone_read_only_itself() {
    let (disk, mut now) = (MemoryDisk::new(), Instant(0));
    let bay = disk.add_bay();
    bay.swap(Some(MemoryDrive::new(IDENTITY, 0)));
    let mut store = open_with(disk, Options { piece_bytes: 8 << 20, ..OPTIONS() });
    write_file(&mut store, FILE, 0..3 * STRIPES);
    pass(&mut store, &mut now, 60);
    read(&mut store, FILE, 1000..1256);
    read(&mut store, FILE, 2000..2256);
    assert_eq!(bay.reads(), 2);
    for first in (0..3 * STRIPES).step_by(256) {
        assert!(joined(&read(&mut store, FILE, first..first + 256)) == fragments(first..first + 256, 0));
    }
    assert_eq!(bay.reads(), 2 + 2);
}

#[test]
fn a_frame_at_rest_has_a_row_for_each_mebibyte_whatever_the_size_of_its_writes() {
    for call in [2, 32, 256] {
        let (disk, mut now) = (MemoryDisk::new(), Instant(0));
        disk.add_bay().swap(Some(MemoryDrive::new(IDENTITY, 0)));
        let mut store = open_with(disk.clone(), Options { piece_bytes: 8 << 20, ..OPTIONS() });
        for (seq, first) in (1..).zip((0..STRIPES).step_by(call)) {
            let (stripes, metadata) = (first..first + call as u64, Metadata { stripes: STRIPES, ..alive() });
            let runs = [(first, fragments(stripes.clone(), 0))].into_iter().collect();
            let change =
                Change { metadata, runs, sequel: Some(Extent { stripes, version: 7 }), ..Change::default() };
            [FILE, OTHER]
                .into_iter()
                .for_each(|file| sync(&mut store, file, WalRecord::Learn(entry(seq, change.clone()))));
        }
        pass(&mut store, &mut now, 60);
        let before = disk.rows_read();
        assert!(joined(&read(&mut store, FILE, 0..STRIPES)) == fragments(0..STRIPES, 0));
        assert!(
            disk.rows_read() - before <= STRIPES / 256 + 2,
            "{} rows after calls of {call} stripes",
            disk.rows_read() - before
        );
    }
}

#[test]
fn the_room_of_a_deleted_file_comes_back_also_to_a_drive_that_was_away_across_a_restart() {
    let mut rig = Rig::filled(2);
    write_file(&mut rig.store, OTHER, 0..100);
    rig.pass(60);
    let away = rig.bays[0].swap(None);
    sync(&mut rig.store, FILE, delete(2));
    rig.pass(60);
    rig.restart();
    rig.store.set_sound(true);
    rig.bays[0].swap(away);
    rig.pass_without_doubt(60);
    assert!((100 * 1024..120 * 1024).contains(&rig.on_drives()), "{}", rig.on_drives());
}

#[test]
fn a_drive_that_is_away_for_a_while_costs_no_rebuild() {
    for fault in [DriveFault::Hangs, DriveFault::IsDead] {
        let mut rig = Rig::filled(2);
        rig.bays[0].set_fault(Some(fault));
        rig.pass(2);
        assert!(read(&mut rig.store, FILE, 0..STRIPES).fragments.count() < STRIPES as usize);
        assert_eq!((rig.rebuild(), rig.states()), (0, vec![DriveState::Away, DriveState::Working]));
        assert!(rig.store.may_lack_fragments());
        rig.bays[0].set_fault(None);
        rig.pass(2);
        rig.assert_whole();
        assert!(!rig.store.may_lack_fragments());
    }
}

#[test]
fn a_lost_drive_costs_just_what_it_held_and_is_no_loss_of_data() {
    for (is_replaced, restarts) in [(false, false), (false, true), (true, false), (true, true)] {
        let mut rig = Rig::filled(4);
        let held = rig.store.drives()[0].held_bytes / (FRAGMENT as u64 + 4);
        rig.bays[0].swap(is_replaced.then(|| MemoryDrive::new(IDENTITY, 9)));
        if restarts {
            rig.restart();
        }
        rig.pass(if is_replaced { 3 } else { 605 });
        assert!(
            rig.store.may_lack_fragments() && rig.store.drives().iter().any(|drive| drive.owed_bytes > 0)
        );
        read(&mut rig.store, FILE, 0..STRIPES);
        assert_eq!(rig.store.poll_damaged(), None, "a restart would have to read every fragment");
        while rig.store.poll_owed().is_some() {}
        assert_eq!(rig.rebuild(), held);
        assert!(!rig.store.may_lack_fragments() && rig.store.superblock().loss.is_none());
        assert_eq!((rig.on_flash(), rig.store.drives().len()), (0, 4));
        rig.assert_whole();
    }
}

#[test]
fn a_kept_version_is_moved_from_a_drive_that_is_drained_and_rebuilt_for_one_that_is_lost() {
    for is_lost in [false, true] {
        let mut rig = Rig::filled(3);
        let mut metadata = Metadata { life: Life::Gone, ..alive() };
        metadata.tag.era = Era(1);
        sync(&mut rig.store, FILE, WalRecord::Learn(entry(2, Change { metadata, ..Change::default() })));
        rig.pass(60);
        if is_lost {
            rig.bays[0].swap(Some(MemoryDrive::new(IDENTITY, 9)));
        } else {
            rig.bays[0].set_draining(true);
        }
        assert_eq!(rig.rebuild() + rig.rebuild() > 0, is_lost);
        if !is_lost {
            rig.bays[0].swap(None);
        }
        assert!(!rig.store.may_lack_fragments());
        let kept = rig.store.fragments(FILE, At::Frozen(version(1)), 0..STRIPES).unwrap().unwrap();
        assert!(joined(&kept.load().unwrap()) == fragments(0..STRIPES, 0));
    }
}

#[test]
fn an_old_copy_of_a_drive_is_noticed_and_what_it_has_is_kept() {
    let mut rig = Rig::new(1);
    write_file(&mut rig.store, OTHER, 0..STRIPES);
    rig.pass(60);
    let old = rig.bays[0].copy();
    rig.restart();
    write_file(&mut rig.store, FILE, 0..STRIPES);
    rig.pass(60);
    rig.bays[0].swap(old);
    assert_eq!(rig.rebuild(), STRIPES);
    rig.assert_whole();
}

#[test]
fn an_old_image_of_a_drive_that_is_mounted_between_two_looks_is_noticed_at_the_next() {
    let mut rig = Rig::new(1);
    let image = rig.bays[0].copy();
    write_file(&mut rig.store, FILE, 0..STRIPES);
    rig.pass(60);
    rig.bays[0].revert(image);
    rig.pass(1);
    assert!(rig.store.may_lack_fragments());
    assert_eq!(rig.rebuild(), STRIPES);
    rig.assert_whole();
}

#[test]
fn a_drive_that_is_drained_or_fails_a_write_is_emptied_without_any_peer() {
    for (fault, state) in [(None, DriveState::Draining), (Some(DriveFault::FailsWrites), DriveState::Failing)]
    {
        let mut rig = Rig::filled(3);
        rig.bays[0].set_draining(fault.is_none());
        rig.bays[0].set_fault(fault);
        write_file(&mut rig.store, OTHER, 0..STRIPES);
        assert_eq!(rig.rebuild() + rig.rebuild(), 0);
        assert_eq!((rig.states()[0], rig.store.drives()[0].held_bytes, rig.on_flash()), (state, 0, 0));
        rig.bays[0].swap(Some(MemoryDrive::new(IDENTITY, 9)));
        rig.bays[0].set_fault(None);
        rig.pass(3);
        assert_eq!(rig.states(), [DriveState::Working; 3]);
        rig.assert_whole();
    }
}

#[test]
fn a_drain_begins_at_once_and_is_saved_although_the_store_is_never_quiet() {
    let mut rig = Rig::filled(3);
    rig.restart();
    rig.pass(1);
    rig.bays[0].set_draining(true);
    for _ in 0..6 {
        write_file(&mut rig.store, OTHER, 0..1);
        rig.pass(1);
    }
    assert_eq!(rig.store.drives()[0].held_bytes, 0);
    rig.assert_whole();
}

#[test]
fn a_store_that_has_lost_data_reads_its_drives_side_by_side_and_finds_all_that_is_bad() {
    let (mut rig, files) =
        (Rig::new(4), Vec::from_iter((1..200).map(|it| InodeId::new(it, SetId(0), false))));
    files.iter().for_each(|file| write_file(&mut rig.store, *file, 0..64));
    rig.pass(60);
    assert_eq!(rig.on_flash(), 0);
    rig.bays.iter().for_each(|bay| bay.set_fault(Some(DriveFault::FailsReads)));
    rig.store.distrust_fragments();
    rig.store.verify_more();
    let jobs = Vec::from_iter(std::iter::from_fn(|| rig.store.poll_job()));
    assert_eq!(jobs.len(), 12);
    for job in jobs {
        rig.store.handle_repaired();
        assert!(rig.store.is_unverified());
        rig.store.handle_done(job.run()).unwrap();
    }
    let bad = BTreeSet::from_iter(std::iter::from_fn(|| rig.store.poll_damaged()).map(|it| it.0));
    assert_eq!(bad, files.into_iter().collect());
    rig.store.handle_repaired();
    assert!(!rig.store.is_unverified());
}

#[test]
fn full_drives_leave_fragments_on_flash_and_a_new_one_takes_its_share() {
    let mut rig = Rig::new(2);
    rig.bays.iter().for_each(|bay| bay.set_capacity(2 << 20));
    write_file(&mut rig.store, FILE, 0..STRIPES);
    rig.pass(60);
    assert!(rig.on_flash() > 0);
    rig.assert_whole();

    let new = rig.disk.add_bay();
    new.set_capacity(8 << 20);
    new.swap(Some(MemoryDrive::new(IDENTITY, 9)));
    rig.pass(300);
    let shares = Vec::from_iter(rig.store.drives().iter().map(|it| 100 * it.held_bytes / it.total_bytes));
    assert!(rig.on_flash() == 0 && shares.iter().all(|share| share.abs_diff(shares[2]) <= 25), "{shares:?}");
    rig.assert_whole();
}

#[test]
fn a_flash_that_fills_gives_up_even_its_small_files_at_once() {
    let mut rig = Rig::new(2);
    rig.disk.set_capacity(64 << 20);
    for number in 0..4000 {
        for _ in 0..5 {
            let space = rig.store.space();
            assert!(space.free_bytes > 0 || space.reclaiming);
            rig.pass(u64::from(space.free_bytes == 0));
        }
        assert!(rig.store.space().free_bytes > 1 << 40);
        write_file(&mut rig.store, InodeId((number + 2) << 12), 0..30);
        run_jobs(&mut rig.store);
    }
    assert!(rig.on_drives() > 64 << 20);
}

#[test]
fn a_store_that_may_be_the_wrong_one_frees_nothing_on_the_drives() {
    let mut rig = Rig::filled(2);
    let (right, used) = (rig.disk.snapshot(), rig.on_drives());
    rig.disk.restore(&Default::default());
    rig.restart();
    rig.pass(60);
    rig.disk.restore(&right);
    rig.restart();
    rig.assert_whole();

    rig.disk.restore(&Default::default());
    rig.restart();
    rig.store.set_sound(true);
    rig.pass(60);
    assert_eq!(rig.on_drives(), used);
    rig.pass_without_doubt(5);
    assert_eq!(rig.on_drives(), 0);
}

#[test]
fn only_a_rebuild_that_has_no_room_deletes_what_the_lost_store_had() {
    let mut rig = Rig::filled(1);
    rig.bays[0].set_capacity(rig.on_drives());
    rig.disk.restore(&Default::default());
    rig.disk.set_capacity(64 << 20);
    rig.restart();
    rig.pass(5);
    assert!(!rig.store.are_drives_in_the_way());
    rig.disk.set_capacity(rig.disk.used_bytes(|_| true) * 5 / 4);
    rig.pass(5);
    assert!(rig.on_drives() > 0 && rig.store.are_drives_in_the_way());
    rig.pass_without_doubt(5);
    assert_eq!(rig.on_drives(), 0);
}

/// The later store has gone on writing in the segment that the old one knows.
#[test]
fn a_store_frees_only_its_own_part_of_a_segment_without_a_warrant() {
    let mut rig = Rig::filled(1);
    let (old, used) = (rig.disk.snapshot(), rig.on_drives());
    write_file(&mut rig.store, OTHER, 0..STRIPES);
    rig.pass(60);
    rig.disk.restore(&old);
    rig.restart();
    rig.store.set_sound(true);
    sync(&mut rig.store, FILE, delete(2));
    rig.pass(60);
    assert_eq!(rig.on_drives(), used);
    rig.pass_without_doubt(5);
    assert_eq!(rig.on_drives(), 0);
}

#[test]
fn a_store_that_is_behind_its_drive_frees_nothing_there_whatever_it_is_told() {
    let mut rig = Rig::filled(1);
    rig.advance();
    let old = rig.disk.snapshot();
    write_file(&mut rig.store, OTHER, 0..STRIPES);
    rig.pass(60);
    rig.advance();
    let (used, latest) = (rig.on_drives(), rig.store.superblock().history.latest());
    rig.disk.restore(&old);
    rig.restart();
    rig.store.set_sound(true);
    sync(&mut rig.store, FILE, delete(2));
    rig.pass_without_doubt(60);
    assert_eq!((rig.on_drives(), rig.store.noted_on_drives().next()), (used, latest));
}

#[test]
fn a_drive_that_has_just_been_copied_is_synced_before_it_counts() {
    for is_running in [false, true] {
        let mut rig = Rig::filled(1);
        rig.bays[0].copy_in(rig.bays[0].copy());
        if is_running {
            rig.pass(2)
        } else {
            rig.restart()
        }
        rig.bays[0].power_cut();
        rig.restart();
        rig.assert_whole();
    }
}

#[test]
fn a_drive_is_not_drained_while_it_has_pieces_that_no_checkpoint_has_saved() {
    let mut rig = Rig::new(2);
    write_file(&mut rig.store, FILE, 0..STRIPES);
    while rig.on_drives() == 0 {
        rig.pass(1);
    }
    rig.bays[0].set_draining(true);
    assert!(rig.store.drives()[0].held_bytes > 0);
    // A store that is quiet would save the pieces at once.
    let is_drained = (0..15).any(|_| {
        write_file(&mut rig.store, OTHER, 0..1);
        rig.pass(1);
        rig.store.drives()[0].is_drained
    });
    assert!(is_drained);
    rig.bays[0].swap(None);
    rig.pass(60);
    rig.assert_whole();
}

#[test]
fn a_drive_is_not_drained_while_a_kept_copy_or_a_lost_store_may_need_it() {
    for is_lost in [false, true] {
        let mut rig = Rig::filled(2);
        if is_lost {
            rig.disk.restore(&Default::default());
            rig.restart();
            rig.store.set_sound(true);
        } else {
            rig.store.keep_copy(1);
        }
        rig.bays[0].set_draining(true);
        rig.pass(60);
        let drive = rig.store.drives().remove(0);
        assert_eq!((drive.held_bytes, drive.is_drained), (0, false));
        rig.pass_without_doubt(5);
        assert_eq!(rig.store.drives()[0].is_drained, is_lost);
    }
}

#[test]
fn an_empty_drive_that_was_there_before_a_restart_does_not_end_the_wait_for_another() {
    let mut rig = Rig::filled(1);
    rig.disk.add_bay().swap(Some(MemoryDrive::new(IDENTITY, 9)));
    rig.advance();
    rig.bays[0].swap(None);
    rig.restart();
    assert_eq!(rig.rebuild(), 0);
}

#[test]
fn a_store_that_has_lost_data_also_verifies_a_drive_that_was_away_meanwhile() {
    let mut rig = Rig::filled(1);
    let drive = rig.bays[0].swap(None);
    rig.restart();
    rig.store.distrust_fragments();
    rig.rebuild();
    rig.bays[0].swap(drive);
    rig.bays[0].set_fault(Some(DriveFault::FailsReads));
    assert_eq!(rig.store.poll_damaged(), None);
    rig.rebuild();
    assert!(rig.store.poll_damaged().is_some() && !rig.store.is_unverified());
}

#[test]
fn a_kept_copy_keeps_what_it_has_on_the_drives() {
    let mut rig = Rig::filled(2);
    rig.store.keep_copy(1);
    rig.pass(5);
    sync(&mut rig.store, FILE, delete(2));
    rig.pass_without_doubt(60);
    let (later, kept) = (rig.disk.snapshot(), rig.disk.kept_copy().unwrap());
    rig.disk.restore(&kept);
    rig.restart();
    rig.assert_whole();

    rig.disk.restore(&later);
    rig.restart();
    rig.store.set_sound(true);
    rig.pass_without_doubt(5);
    assert_eq!(rig.on_drives(), 0);
}

#[test]
fn only_the_stores_own_drives_are_used_wherever_they_are_mounted() {
    let (top, mut now) = (tempfile::tempdir().unwrap(), Instant(0));
    let (rack, bay) = (top.path().join("drives"), |name: &str| top.path().join("drives").join(name));
    ["own", "blank", "other"].iter().for_each(|name| std::fs::create_dir_all(bay(name)).unwrap());
    FolderBay::format(&bay("own"), IDENTITY, None).unwrap();
    FolderBay::format(&bay("other"), Identity { server: ServerId(4), ..IDENTITY }, None).unwrap();
    let mut store =
        open_with(FolderDisk::open(top.path().join("data")).unwrap().with_drives(Some(&rack)), OPTIONS());
    write_file(&mut store, FILE, 0..STRIPES);
    pass(&mut store, &mut now, 60);
    let seen = Vec::from_iter(store.drives().into_iter().map(|drive| (drive.state, drive.held_bytes > 0)));
    assert_eq!(
        seen,
        [(DriveState::Working, true), (DriveState::Unformatted, false), (DriveState::Foreign, false)]
    );
    assert_eq!(std::fs::read_dir(bay("blank")).unwrap().count(), 0);

    std::fs::rename(bay("own"), bay("moved")).unwrap();
    assert_eq!((read(&mut store, FILE, 0..STRIPES).fragments.count(), store.poll_damaged()), (0, None));
    pass(&mut store, &mut now, 3);
    assert!(joined(&read(&mut store, FILE, 0..STRIPES)) == fragments(0..STRIPES, 0));
}

/// The kernel's caches still answer for its folders.
#[test]
fn a_drive_whose_device_has_died_is_away_once_a_read_has_failed() {
    let Some(device) = LoopDisk::ext4(&[]) else { return };
    let (data, bay, mut now) = (tempfile::tempdir().unwrap(), device.top().join("0"), Instant(0));
    std::fs::create_dir(&bay).and_then(|()| FolderBay::format(&bay, IDENTITY, None)).unwrap();
    let mut store = open_with(FolderDisk::open(&data).unwrap().with_drives(Some(&device.top())), OPTIONS());
    write_file(&mut store, FILE, 0..STRIPES);
    pass(&mut store, &mut now, 60);
    device.commit_journal();
    device.kill_device();
    store.distrust_fragments();
    store.verify_more();
    pass(&mut store, &mut now, 3);
    assert!(store.drives()[0].has_failed() && store.may_lack_fragments(), "{:?}", store.drives());
}

#[test]
fn streams_are_held_only_while_the_flash_is_short_and_the_drives_are_behind() {
    let mut rig = Rig::new(1);
    rig.disk.set_capacity(64 << 20);
    rig.bays[0].set_fault(Some(DriveFault::IsFull));
    rig.pass(2);
    for first in (0..).step_by(1024) {
        write_file(&mut rig.store, FILE, first..first + 1024);
        rig.pass(3);
        assert!(!rig.store.space().holds_streams);
        if rig.store.space().free_bytes < 3 << 20 {
            break;
        }
    }
    rig.bays[0].set_fault(None);
    rig.now = rig.now + Duration::from_secs(1);
    rig.store.tick(rig.now);
    while !rig.store.space().holds_streams {
        let job = rig.store.poll_job().expect("the drive has caught up before any stream was held");
        rig.store.handle_done(job.run()).unwrap();
    }
    assert!(rig.store.space().free_bytes > 0);
    rig.pass(5);
    assert!(!rig.store.space().holds_streams);
}

/// Its rows are of one stripe each, so at 25 reads a step it would take 160 steps.
#[test]
fn the_scrub_gets_through_the_drives_in_time_however_small_the_writes_were() {
    let mut rig = Rig::new(1);
    (0..STRIPES).for_each(|stripe| write_file(&mut rig.store, FILE, stripe..stripe + 1));
    rig.pass(60);
    let scrub_drives_within = Duration::from_secs(2);
    let mut store =
        open_with(rig.disk.clone(), Options { scrub_bytes_per_second: 1, scrub_drives_within, ..OPTIONS() });
    rig.bays[0].set_fault(Some(DriveFault::FailsReads));
    for step in 1..=25 {
        store.tick(Instant(0) + step * Duration::from_millis(100));
        run_jobs(&mut store);
    }
    assert_eq!(store.stats().damaged_fragments, STRIPES);
}

/// The file lies across two segments, and the second has a prepared entry too.
#[test]
fn a_data_folder_becomes_a_drive_that_can_be_freed_and_drained_while_no_vote_rests_on_it() {
    const LONG: u64 = 270_000;
    let (top, mut now) = (tempfile::tempdir().unwrap(), Instant(0));
    let [data, rack, old, new] = ["data", "rack", "rack/old", "rack/new"].map(|name| top.path().join(name));
    let mut store = open_with(FolderDisk::open(&old).unwrap(), OPTIONS());
    write_file(&mut store, OTHER, 0..STRIPES);
    for first in (0..LONG).step_by(10_000) {
        write_file(&mut store, FILE, first..first + 10_000);
        run_jobs(&mut store);
    }
    sync(&mut store, OTHER, WalRecord::Accept(write(2, 0..64)));
    drop(store);
    [&data, &new].into_iter().for_each(|folder| std::fs::create_dir(folder).unwrap());
    assert_eq!(convert_to_drive(&old, &data).unwrap(), IDENTITY);
    assert!(convert_to_drive(&old, &data).is_err() && FolderDisk::identify(&old).is_err());

    let open = |rack| {
        open_with(
            FolderDisk::open(&data).unwrap().with_drives(rack),
            Options { piece_bytes: 8 << 20, ..OPTIONS() },
        )
    };
    let mut store = open(None);
    assert_eq!((store.superblock().loss, store.replica(OTHER).unwrap().prepared.len()), (None, 1));
    drop(store);
    let mut store = open(Some(&rack));
    store.set_sound(true);
    let oldest = std::fs::read_dir(&old).unwrap().next().unwrap().unwrap().path().join("extents-00000000");
    let before = oldest.metadata().unwrap().blocks();
    sync(&mut store, OTHER, delete(2));
    pass(&mut store, &mut now, 10);
    assert!(before - oldest.metadata().unwrap().blocks() >= 2 * STRIPES);

    FolderBay::format(&new, IDENTITY, None).unwrap();
    FolderBay::set_draining(&old, FolderBay::label(&old).unwrap().unwrap(), true).unwrap();
    pass(&mut store, &mut now, 120);
    std::fs::remove_dir_all(&old).unwrap();
    for first in (0..LONG).step_by(10_000) {
        assert!(
            joined(&read(&mut store, FILE, first..first + 10_000)) == fragments(first..first + 10_000, 0)
        );
    }
}
