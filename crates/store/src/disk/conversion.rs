//! Making a drive of a data folder. Its segments stay where they are, and all else moves to a new data folder on flash.
//!
//! The new store is built under another name, with rows that name the drive. Then one rename makes the old store that drive,
//! and another gives the new store its name. So there are never two stores, and a run that was cut short can be repeated.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::io;
use std::path::Path;
use std::sync::Arc;

use sixfold_format::Form;
use sixfold_protocol::InodeId;

use super::folder::{LIVE, SERVERS_OWN, about, file_at, if_found};
use super::folder_bay::{folder_of, new_label};
use super::{Batch, Disk, FileName, FolderBay, FolderDisk, Label, tree};
use crate::checkpoint::Mark;
use crate::error::{Result, StoreError};
use crate::format::{self, row};
use crate::segments::SegmentRow;
use crate::span::numbered_segments;
use crate::storage::Storage;
use crate::{Identity, Options, Store};

/// A data folder within the new one.
const UNFINISHED: &str = "sixfold-store.unfinished";

/// Makes a drive of the data folder `bay`, whose server must be stopped, and a data folder of the empty folder `data`.
pub fn convert_to_drive(bay: &Path, data: &Path) -> Result<Identity> {
    let unfinished = data.join(UNFINISHED);
    let label = match FolderBay::label(bay)? {
        Some(label) if unfinished.try_exists()? => label,
        Some(_) => return Err(refusal(bay, "it is a drive already")),
        None => split(bay, data, &unfinished)?,
    };
    for entry in fs::read_dir(folder_of(bay, label))? {
        match entry?.path() {
            path if path.is_dir() => fs::remove_dir_all(path)?,
            path if !is_segment(&path) => fs::remove_file(path)?,
            _ => {}
        }
    }
    servers_own_files(bay)?.into_iter().try_for_each(|name| fs::remove_file(bay.join(name)))?;
    if_found(fs::rename(unfinished.join(LIVE), data.join(LIVE)))?;
    File::open(data)?.sync_all()?;
    fs::remove_dir_all(unfinished)?;
    Ok(label.owner)
}

/// Ends with the rename that makes the drive.
fn split(bay: &Path, data: &Path, unfinished: &Path) -> Result<Label> {
    let label = new_label(FolderDisk::identify(bay)?)?;
    if data.join(LIVE).try_exists()? {
        return Err(refusal(data, "it holds a store already"));
    }
    // Afterwards the WAL is empty, and the format is the newest.
    drop(Store::open(FolderDisk::open(bay)?, label.owner, Options::default())?);
    let old = FolderDisk::open(bay)?;
    let others = old.other_stores()?;
    if let Some(other) = others.damaged.iter().chain(&others.kept).next() {
        return Err(refusal(&bay.join(other), "move or remove this store first"));
    }
    if_found(fs::remove_dir_all(unfinished))?;
    drop(FolderDisk::open(unfinished)?);
    fs::remove_dir(unfinished.join(LIVE))?;
    let copy =
        &mut |from: &Path, to: &Path| if is_segment(from) { Ok(()) } else { fs::copy(from, to).map(drop) };
    tree::mirror(&bay.join(LIVE), &unfinished.join(LIVE), copy).map_err(about(data))?;
    let storage = Storage::open(Arc::new(FolderDisk::open(unfinished)?), label.owner.seed())?;
    for name in give_segments_to(label, &storage)?.into_iter().map(|it| FileName::Segment(it).to_string()) {
        if_found(fs::copy(bay.join(LIVE).join(&name), unfinished.join(LIVE).join(&name)))
            .map_err(about(data))?;
    }
    drop(storage);
    servers_own_files(bay)?
        .into_iter()
        .try_for_each(|name| fs::copy(bay.join(&name), data.join(&name)).map(drop))?;
    tree::sync(data)?;
    fs::rename(bay.join(LIVE), folder_of(bay, label))?;
    File::open(bay)?.sync_all()?;
    Ok(label)
}

/// Returns the segments that must be on flash: those with prepared entries, on which votes rest, and those of unknown length.
fn give_segments_to(drive: Label, storage: &Storage) -> Result<BTreeSet<u64>> {
    let (mut on_flash, mut batch) = (BTreeSet::new(), Batch::new());
    for inode in storage.inodes(row::Kind::Bulk, InodeId(0)) {
        let inode = inode?;
        for key in [row::inode(inode), row::tombstone(inode)] {
            let bulk = storage.get::<format::InodeRow>(&key)?.into_iter().flat_map(|row| row.bulk).flatten();
            on_flash
                .extend(bulk.filter_map(|span| span.addresses()).flat_map(numbered_segments).map(|it| it.0));
        }
    }
    for segment in storage.values::<format::SegmentRow>(row::all(row::Kind::Segment)) {
        let segment = segment?;
        if segment.drive.is_none() && (segment.length == 0 || on_flash.contains(&segment.number)) {
            on_flash.insert(segment.number);
        } else {
            batch.extend([SegmentRow { drive: segment.drive.or(Some(drive.id)), ..segment }.to_write()]);
        }
    }
    // Only flash is repacked.
    let mark = storage.get::<format::Mark>(&row::mark())?.map(|mark| Mark { stranded_bytes: 0, ..mark });
    batch.insert(row::mark(), mark.as_ref().map(format::Mark::to_bytes));
    storage.commit(batch).map(|()| on_flash)
}

fn is_segment(path: &Path) -> bool {
    matches!(file_at(path), Some(FileName::Segment(_)))
}

fn servers_own_files(folder: &Path) -> io::Result<Vec<String>> {
    let names = fs::read_dir(folder)?.map(|entry| Ok(entry?.file_name().to_string_lossy().into_owned()));
    Ok(names
        .collect::<io::Result<Vec<_>>>()?
        .into_iter()
        .filter(|name| name.starts_with(SERVERS_OWN))
        .collect())
}

fn refusal(path: &Path, why: &str) -> StoreError {
    about(path)(io::Error::other(why)).into()
}
