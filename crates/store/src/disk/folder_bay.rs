//! A real drive: a folder on a file system of its own.
//!
//! The drive's label is the name of that folder. No file stays open, so the drive can be unmounted at any time. And each
//! path has the label in it, so no write can land on the empty mount point, or on another drive that is mounted there.

use std::collections::BTreeMap;
use std::fs::{self, DirBuilder, File, OpenOptions};
use std::io::{self, ErrorKind};
use std::num::NonZeroU64;
use std::ops::Range;
use std::os::unix::fs::{DirBuilderExt, FileExt, MetadataExt, OpenOptionsExt, lchown};
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant, UNIX_EPOCH};

use parking_lot::Mutex;
use rustix::fs::{Advice, OFlags, SeekFrom};
use rustix::io::Errno;
use sixfold_protocol::generation::Generation;
use sixfold_protocol::{BootId, ServerId, is_planted};
use xxhash_rust::xxh3::xxh3_64;

use super::folder::{PRIVATE, about, file_at, if_found, punch_holes, read_blocks};
use super::watched::{Turn, WatchedThreads};
use super::{BLOCK, Bay, Blocks, Cache, DriveId, FileName, Found, Label, tree};
use crate::Identity;

const PREFIX: &str = "sixfold-drive.";
/// An empty file of this name asks the server to empty the drive.
const DRAINING: &str = "draining";
/// The file with the drive's [note](Found::note), and its name until it is whole.
const NOTE: &str = "generation";
const NEW_NOTE: &str = "generation.new";

/// A client has long asked another server by then.
const READ_PATIENCE: Duration = Duration::from_secs(2);
/// For all else, since giving up makes the store list the drive again.
const PATIENCE: Duration = Duration::from_secs(10);
/// So many files are examined, or holes punched, in one call. Even with a seek for each, that is well within the patience.
const SEEKS_AT_ONCE: usize = 32;
/// The kernel cuts advice to read ahead down to the device's largest request, which is seldom less than this.
const ADVISED_BYTES_MAX: u64 = 512 << 10;

/// The kernel's caches go on answering for a device that has died. So a look reads from the device this often, and after an error.
const PROBE_EVERY: Duration = Duration::from_secs(60);
/// It tries two places in each of so many segments, so that a bad sector condemns no drive.
const PROBED_SEGMENTS: usize = 4;

/// A folder on which a drive may be mounted.
pub struct FolderBay {
    path: PathBuf,
    threads: WatchedThreads,
    /// When the device last answered a probe, unless a read has failed since.
    probed_at: Mutex<Option<Instant>>,
}

impl FolderBay {
    pub(super) fn new(path: PathBuf) -> Self {
        Self { path, threads: WatchedThreads::default(), probed_at: Mutex::default() }
    }

    /// The label of the drive in a folder, if it has one.
    pub fn label(bay: &Path) -> io::Result<Option<Label>> {
        let names = fs::read_dir(bay).map_err(about(bay))?.map(|entry| Ok(entry?.file_name()));
        let names = names.collect::<io::Result<Vec<_>>>()?;
        Ok(names.iter().filter_map(|name| parse_label(name.to_str()?)).min_by_key(|label| label.id))
    }

    /// Makes a new drive of a folder, for a server that runs as this `user`, or else as the caller.
    pub fn format(bay: &Path, owner: Identity, user: Option<u32>) -> io::Result<()> {
        let folder = folder_of(bay, new_label(owner)?);
        DirBuilder::new()
            .mode(PRIVATE)
            .create(&folder)
            .and_then(|()| lchown(&folder, user, None))
            .map_err(about(bay))?;
        File::open(bay)?.sync_all()
    }

    /// Asks the server to empty a drive, or to use it again.
    pub fn set_draining(bay: &Path, drive: Label, is_draining: bool) -> io::Result<()> {
        let (folder, note) = (folder_of(bay, drive), folder_of(bay, drive).join(DRAINING));
        // Root may be asking, so no link that the server's user has left there is followed.
        match if is_draining { File::create_new(&note).map(drop) } else { fs::remove_file(&note) } {
            Err(error) if matches!(error.kind(), ErrorKind::AlreadyExists | ErrorKind::NotFound) => {}
            changed => changed.map_err(about(&note))?,
        }
        File::open(folder)?.sync_all()
    }

    fn path_of(&self, drive: Label, segment: u64) -> PathBuf {
        folder_of(&self.path, drive).join(FileName::Segment(segment).to_string())
    }
}

impl Bay for FolderBay {
    fn look(&self) -> io::Result<Option<Found>> {
        let (bay, now) = (self.path.clone(), Instant::now());
        let is_probe = self.probed_at.lock().is_none_or(|at| now - at >= PROBE_EVERY);
        let found = self.threads.call(PATIENCE, move || {
            let Some(label) = if_found(Self::label(&bay))?.flatten() else { return Ok(None) };
            let folder = folder_of(&bay, label);
            if is_probe && !is_planted!("probe-no-drive") {
                probe(&folder).map_err(about(&folder))?;
            }
            let (metadata, space) = (folder.metadata()?, rustix::fs::statvfs(&folder)?);
            let born = metadata.created().ok().and_then(|at| at.duration_since(UNIX_EPOCH).ok());
            let words = [metadata.dev(), metadata.ino(), born.unwrap_or_default().as_nanos() as u64];
            Ok(Some(Found {
                label,
                stamp: xxh3_64(words.map(u64::to_le_bytes).as_flattened()),
                is_draining: folder.join(DRAINING).try_exists()?,
                note: if_found(fs::read(folder.join(NOTE)))?.and_then(|text| parse_note(&text)),
                total_bytes: space.f_blocks * space.f_frsize,
                free_bytes: space.f_bavail * space.f_frsize,
            }))
        })?;
        if is_probe {
            *self.probed_at.lock() = Some(now);
        }
        Ok(found)
    }

    fn sync(&self, drive: Label) -> io::Result<()> {
        let folder = folder_of(&self.path, drive);
        self.threads.call(PATIENCE, move || match tree::sync(&folder) {
            // What is there can still be moved to other drives.
            Err(error) if error.kind() == ErrorKind::ReadOnlyFilesystem => Ok(()),
            synced => synced.map_err(about(&folder)),
        })
    }

    fn note(&self, drive: Label, Generation { rebuilds, boot, number, .. }: Generation) -> io::Result<()> {
        let folder = folder_of(&self.path, drive);
        self.threads.call(PATIENCE, move || {
            let file = to_write().create(true).truncate(true).open(folder.join(NEW_NOTE))?;
            file.write_all_at(format!("{rebuilds} {} {number}\n", boot.0).as_bytes(), 0)?;
            file.sync_data()?;
            fs::rename(folder.join(NEW_NOTE), folder.join(NOTE))?;
            File::open(folder)?.sync_all()
        })
    }

    fn segments(&self, drive: Label) -> io::Result<BTreeMap<u64, u64>> {
        let folder = folder_of(&self.path, drive);
        let list =
            move || fs::read_dir(folder)?.map(|entry| Ok(entry?.path())).collect::<io::Result<Vec<_>>>();
        let mut lengths = BTreeMap::new();
        for paths in self.threads.call(PATIENCE, list)?.chunks(SEEKS_AT_ONCE).map(<[_]>::to_vec) {
            let measure = |path: PathBuf| match file_at(&path)? {
                FileName::Segment(number) => Some(path.metadata().map(|metadata| (number, metadata.len()))),
                _ => None,
            };
            let measure_all = move || paths.into_iter().filter_map(measure).collect::<io::Result<Vec<_>>>();
            lengths.extend(self.threads.call(PATIENCE, measure_all)?);
        }
        Ok(lengths)
    }

    fn length(&self, drive: Label, segment: u64) -> io::Result<u64> {
        let path = self.path_of(drive, segment);
        self.threads.call(READ_PATIENCE, move || Ok(if_found(path.metadata())?.map_or(0, |it| it.len())))
    }

    fn read(&self, drive: Label, segment: u64, offsets: Range<u64>, cache: Cache) -> io::Result<Blocks> {
        let path = self.path_of(drive, segment);
        let read = self.threads.call_in(turn_of(cache), READ_PATIENCE, move || {
            let mut blocks = Blocks::zeros(offsets.end - offsets.start);
            match if_found(open_to_read(&path, cache))? {
                Some(file) => {
                    // Only the store knows where a file's piece ends.
                    rustix::fs::fadvise(&file, 0, None, Advice::Random)?;
                    read_blocks(&file, offsets.start, &mut blocks).map_err(about(&path))?;
                }
                None => _ = path.with_file_name("").metadata()?,
            }
            Ok(blocks)
        });
        read.inspect_err(|_| *self.probed_at.lock() = None)
    }

    fn read_ahead(&self, drive: Label, segment: u64, offsets: Range<u64>, cache: Cache) -> io::Result<()> {
        let path = self.path_of(drive, segment);
        self.threads.call_in(turn_of(cache), READ_PATIENCE, move || {
            let file = File::open(path)?;
            for start in offsets.clone().step_by(ADVISED_BYTES_MAX as usize) {
                let length = NonZeroU64::new(ADVISED_BYTES_MAX.min(offsets.end - start));
                rustix::fs::fadvise(&file, start, length, Advice::WillNeed)?;
            }
            // The advice does not wait, and the drive's spare time must not be given out again until this has used it.
            if cache == Cache::Spare { file.read_exact_at(&mut [0], offsets.end - 1) } else { Ok(()) }
        })
    }

    fn append(&self, drive: Label, segment: u64, offset: u64, blocks: Blocks) -> io::Result<()> {
        let path = self.path_of(drive, segment);
        self.threads.call(PATIENCE, move || {
            let file = to_write().create_new(offset == 0).open(&path).map_err(about(&path))?;
            if file.metadata()?.len() != offset {
                return Err(about(&path)(io::Error::new(ErrorKind::NotFound, "its length has changed")));
            }
            file.write_all_at(&blocks, offset).and_then(|()| file.sync_data()).map_err(about(&path))?;
            if offset == 0 { File::open(path.with_file_name(""))?.sync_all() } else { Ok(()) }
        })
    }

    fn punch(&self, drive: Label, segment: u64, offsets: Vec<Range<u64>>) -> io::Result<()> {
        offsets.chunks(SEEKS_AT_ONCE).map(<[_]>::to_vec).try_for_each(|offsets| {
            let path = self.path_of(drive, segment);
            self.threads.call(PATIENCE, move || match if_found(to_write().open(&path))? {
                // As on flash, nothing is freed through a file that somebody has linked into a copy.
                Some(file) if file.metadata()?.nlink() == 1 => punch_holes(&file, &offsets).map(drop),
                _ => path.with_file_name("").metadata().map(drop),
            })
        })
    }

    fn remove(&self, drive: Label, segment: u64) -> io::Result<()> {
        let path = self.path_of(drive, segment);
        self.threads.call(PATIENCE, move || if_found(fs::remove_file(path)).map(drop))
    }
}

/// Fails if the device gives none of a few blocks that the drive has.
fn probe(folder: &Path) -> io::Result<()> {
    let read = |path: &Path, halves: u64| {
        let file = open_to_read(path, Cache::Bypass)?;
        match rustix::fs::seek(&file, SeekFrom::Data(file.metadata()?.len() / 2 * halves)) {
            Err(Errno::NXIO) => Ok(false),
            data => read_blocks(&file, data? / BLOCK * BLOCK, &mut Blocks::zeros(BLOCK)).map(|()| true),
        }
    };
    let (mut outcome, mut probed) = (Ok(()), 0);
    for entry in fs::read_dir(folder)? {
        let path = entry?.path();
        if probed == PROBED_SEGMENTS {
            break;
        } else if matches!(file_at(&path), Some(FileName::Segment(_))) {
            probed += 1;
            for halves in 0..2 {
                match if_found(read(&path, halves)) {
                    Ok(Some(true)) => return Ok(()),
                    Ok(_) => {}
                    Err(error) => outcome = Err(error),
                }
            }
        }
    }
    outcome
}

fn open_to_read(path: &Path, cache: Cache) -> io::Result<File> {
    let flags = if cache == Cache::Bypass { OFlags::DIRECT } else { OFlags::empty() };
    match File::options().read(true).custom_flags(flags.bits() as i32).open(path) {
        Err(error) if error.kind() == ErrorKind::InvalidInput => File::open(path),
        opened => opened,
    }
}

fn turn_of(cache: Cache) -> Turn {
    if cache == Cache::Use { Turn::Next } else { Turn::Spare }
}

fn to_write() -> OpenOptions {
    File::options().write(true).custom_flags(OFlags::NOFOLLOW.bits() as i32).clone()
}

pub(super) fn new_label(owner: Identity) -> io::Result<Label> {
    Ok(Label { owner, id: DriveId(getrandom::u64().map_err(|error| io::Error::other(error.to_string()))?) })
}

pub(super) fn folder_of(bay: &Path, Label { owner, id }: Label) -> PathBuf {
    bay.join(format!("{PREFIX}{}.{}.{id}", owner.volume, owner.server))
}

fn parse_note(text: &[u8]) -> Option<Generation> {
    let words = Vec::from_iter(str::from_utf8(text).ok()?.strip_suffix('\n')?.split(' '));
    let [rebuilds, boot, number] = words[..] else { return None };
    let (rebuilds, boot, number) = (rebuilds.parse().ok()?, BootId(boot.parse().ok()?), number.parse().ok()?);
    Some(Generation { rebuilds, boot, number, ended_at: None })
}

fn parse_label(name: &str) -> Option<Label> {
    let [volume, server, id] = Vec::from_iter(name.strip_prefix(PREFIX)?.split('.'))[..] else { return None };
    let owner = Identity { volume: volume.parse().ok()?, server: ServerId(server.parse().ok()?) };
    let label = Label { owner, id: DriveId(u64::from_str_radix(id, 16).ok()?) };
    (folder_of(Path::new(""), label) == Path::new(name)).then_some(label)
}
