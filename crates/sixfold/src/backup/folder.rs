//! One copied data folder, opened in this process while no server runs on it.

use std::collections::BTreeMap;
use std::ops::Range;
use std::path::Path;

use anyhow::{Context, Result, ensure};
use rangemap::RangeMap;
use sixfold_protocol::drive::DriveState;
use sixfold_protocol::entry::{Extent, FragmentRange};
use sixfold_protocol::generation::Superblock;
use sixfold_protocol::item::{Key, Page};
use sixfold_protocol::metadata::{Life, Metadata};
use sixfold_protocol::{InodeId, ServerId, Version};
use sixfold_store::{At, FolderDisk, Identity, Options, Patch, Replica, Store, WalRecord};

const LACKS_VERSION: &str = "a folder lacks a version that it has shown";

pub(super) struct Folder {
    pub server: ServerId,
    pub store: Store,
}

impl Folder {
    pub(super) fn open(path: &Path, identity: Identity, options: Options) -> Result<Self> {
        let drives = Some(path.with_file_name("drives")).filter(|it| it.exists());
        let store =
            Store::open(FolderDisk::open_formatted(path)?.with_drives(drives.as_deref()), identity, options)?;
        let away =
            store.drives().iter().filter(|it| it.state == DriveState::Away && it.held_bytes > 0).count();
        if away > 0 {
            eprintln!(
                "sixfold: warning: {away} drives of {identity} are missing from the backup; see --drives"
            );
        }
        store.check_index()?;
        Ok(Self { server: identity.server, store })
    }

    /// Syncs all that has been logged. The store also forgets its peers, or it would stop those that were copied before it.
    pub(super) fn close(mut self) -> Result<()> {
        self.sync()?;
        let superblock = Superblock { peers: Default::default(), ..self.store.superblock().clone() };
        self.store.write_superblock(&superblock);
        self.sync()
    }

    pub(super) fn sync(&mut self) -> Result<()> {
        while let Some(job) = self.store.poll_job() {
            self.store.handle_done(job.run())?;
        }
        while self.store.poll_synced().is_some() {}
        ensure!(self.store.positions().next().is_none(), "the disk is full");
        Ok(())
    }

    pub(super) fn log(&mut self, inode: InodeId, record: WalRecord) -> Result<()> {
        Ok(self.store.log(inode, record)?)
    }

    pub(super) fn copy(&mut self, inode: InodeId) -> Result<Replica> {
        Ok(self.store.replica(inode)?.clone())
    }

    /// Commits a version that `source` has committed or kept. Stripes that this folder has no fragment of are stored as damaged.
    pub(super) fn follow(
        &mut self,
        source: &mut Self,
        inode: InodeId,
        version: Version,
        metadata: &Metadata,
    ) -> Result<()> {
        let ours = self.copy(inode)?;
        if !ours.replica_state.partial && ours.holds(version) {
            return self.log(inode, WalRecord::Committed(version));
        }
        if metadata.life == Life::Gone {
            self.log(inode, WalRecord::Discard)?;
            return self.log(inode, WalRecord::Whole(version, metadata.clone()));
        }
        let (head, theirs) = (At::Held(Version::ZERO), At::Frozen(version));
        let mut wanted = source.versions(inode, theirs)?;
        let is_shown = |ours: Extent| wanted.overlapping(&ours.stripes).any(|(_, it)| *it == ours.version);
        let mut prepared = ours.superseded.iter().chain(&ours.prepared);
        if let Some(shown) = prepared.rfind(|entry| entry.change.extents(entry.version).any(is_shown)) {
            self.log(inode, WalRecord::Committed(shown.version))?;
        }
        self.log(inode, WalRecord::Discard)?;

        let mut keys = Key::all();
        while keys.start < keys.end {
            let (ours, theirs) =
                (self.items(inode, head, keys.clone())?, source.items(inode, theirs, keys.clone())?);
            keys.start = ours.end.min(theirs.end);
            let mut items = BTreeMap::from_iter(ours.items.into_iter().map(|(key, _)| (key, None)));
            items.extend(theirs.items.into_iter().map(|(key, value)| (key, Some(value))));
            items.retain(|key, _| *key < keys.start);
            self.log(inode, WalRecord::Patch(Patch { items, ..Patch::default() }))?;
        }

        let mut surplus = self.versions(inode, head)?;
        for (stripes, version) in wanted.clone() {
            for (same, _) in surplus.overlapping(&stripes).filter(|(_, ours)| **ours == version) {
                wanted.remove(same.start.max(stripes.start)..same.end.min(stripes.end));
            }
            surplus.remove(stripes);
        }
        let extents = wanted.into_iter().map(|(stripes, version)| Extent { stripes, version }).collect();
        let fragment_range = FragmentRange { extents, ..FragmentRange::default() };
        let holes = surplus.into_iter().map(|(stripes, _)| stripes).collect();
        self.log(inode, WalRecord::Patch(Patch { holes, fragment_range, ..Patch::default() }))?;
        self.log(inode, WalRecord::Whole(version, metadata.clone()))
    }

    /// The version of each stripe that is no hole.
    fn versions(&mut self, inode: InodeId, at: At) -> Result<RangeMap<u64, u64>> {
        let (mut versions, mut from) = (RangeMap::new(), 0);
        while from < u64::MAX {
            let (extents, end) =
                self.store.extents(inode, at, from..u64::MAX)?.context(LACKS_VERSION)?.load()?;
            let extents = extents.into_iter().filter(|extent| !extent.stripes.is_empty());
            versions.extend(extents.map(|extent| (extent.stripes, extent.version)));
            from = end;
        }
        Ok(versions)
    }

    fn items(&mut self, inode: InodeId, at: At, keys: Range<Key>) -> Result<Page> {
        Ok(self.store.items(inode, at, keys)?.context(LACKS_VERSION)?.load()?)
    }
}
