//! A server's copy of the volume's description, and how that reaches servers which it does not otherwise talk to.
//!
//! A set's servers tell each other of changes at once. But sets need not talk at all, so a set that was away as a whole,
//! or had yet to start, would never hear.

use std::fs::File;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, MutexGuard, Weak};
use std::time::Duration;
use std::{fs, io, thread};

use sixfold_cluster::{Access, Volume};
use sixfold_protocol::relay::Signer;
use sixfold_protocol::{ServerId, SetId};
use sixfold_transport::random;

const KEPT_VOLUME: &str = "sixfold-volume.toml";
/// How often a server offers its description of the volume to another.
const GOSSIP_EVERY: Duration = Duration::from_secs(5);

/// Where a server keeps its copies of the volume file.
#[derive(Clone, Debug)]
pub struct KeptVolumes {
    beside_store: PathBuf,
    /// A backup of the data folder has the description of its own time, and knows of no set that was added since.
    elsewhere: Option<PathBuf>,
}

impl KeptVolumes {
    /// One is in the `data` folder. Another is in `spare`, which several servers may share.
    pub fn new(access: &Access, data: &Path, spare: Option<&Path>) -> Self {
        let name = format!("sixfold-volume.{}.{}.toml", access.volume().id(), access.principal().role);
        Self { beside_store: data.join(KEPT_VOLUME), elsewhere: spare.map(|folder| folder.join(name)) }
    }

    /// The place for the note of the store's [last generation](crate::last_generation).
    pub(crate) fn generation_file(&self) -> Option<PathBuf> {
        self.elsewhere.as_ref().map(|file| file.with_extension("generation"))
    }

    /// Uses a copy that is newer than the description in `access`, or has a revocation which that lacks. If the copies
    /// are lost or damaged, the other servers supply them again.
    pub fn update(&self, access: &Access) -> Access {
        let copies =
            self.elsewhere.iter().chain([&self.beside_store]).filter_map(|file| Volume::load(file).ok());
        copies.fold(access.clone(), |access, kept| {
            let given = access.volume();
            let is_newer =
                kept.supersedes(given) || kept.id() == given.id() && !given.keeps_revocations_of(&kept);
            if is_newer && !access.is_falsely_signed(&kept) { access.with_volume(kept) } else { access }
        })
    }
}

/// Removes the copy of the volume file from a data folder, whose store is to run among other servers than
/// before.
pub fn forget_kept_volume(folder: &Path) -> io::Result<()> {
    match fs::remove_file(folder.join(KEPT_VOLUME)) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
        removed => removed,
    }
}

/// Keeps the newest description in the data folder, and passes it on, until the last clone is dropped.
#[derive(Clone, Debug)]
pub(crate) struct Keeper(Arc<Mutex<Kept>>);

#[derive(Debug)]
struct Kept {
    access: Access,
    files: KeptVolumes,
    is_saved: bool,
}

impl Keeper {
    /// The data folder must hold this server's store.
    pub(crate) fn start(access: &Access, files: &KeptVolumes) -> io::Result<Self> {
        // The file that the server was started with may later be exchanged for an older one.
        let is_saved = access.volume().version() == 1;
        let keeper =
            Self(Arc::new(Mutex::new(Kept { access: access.clone(), files: files.clone(), is_saved })));
        keeper.lock().save();
        let watched = Arc::downgrade(&keeper.0);
        thread::Builder::new().spawn(move || gossip(&watched)).map(|_| keeper)
    }

    /// Syncs a newer description before the server announces it. An administrator who has been told that this server has
    /// a revocation relies on that, also after a restart. Changes are rare, so the server may stand still for the sync.
    ///
    /// If the disk refuses, the server goes by the description all the same, and announces it as unsaved.
    pub(crate) fn keep(&self, access: &Access) {
        let mut kept = self.lock();
        (kept.access, kept.is_saved) = (access.clone(), false);
        kept.save();
    }

    fn lock(&self) -> MutexGuard<'_, Kept> {
        self.0.lock().expect("the server has panicked")
    }
}

/// The newest description says whose signatures no longer count.
impl Signer for Keeper {
    fn sign(&self, statement: &[u8]) -> Vec<u8> {
        self.lock().access.sign(statement)
    }

    fn is_signed_by(&self, server: ServerId, statement: &[u8], signature: &[u8]) -> bool {
        self.lock().access.is_signed_by(server, statement, signature)
    }

    fn was_signed_by(&self, server: ServerId, statement: &[u8], signature: &[u8]) -> bool {
        self.lock().access.was_signed_by(server, statement, signature)
    }

    fn description_version(&self) -> u64 {
        self.lock().access.description_version()
    }
}

impl Kept {
    fn save(&mut self) {
        if !self.is_saved {
            let volume = self.access.volume();
            let save = |file: &Path| match Volume::load(file) {
                Ok(kept) if kept == *volume => File::open(file.parent().unwrap_or(file))?.sync_all(),
                _ => volume.save(file).map_err(io::Error::other),
            };
            if let Some(Err(error)) = self.files.elsewhere.as_deref().map(save) {
                tracing::warn!(%error, "cannot keep the volume's description outside the data folder; see --spare-folder");
            }
            self.is_saved = save(&self.files.beside_store)
                .inspect_err(|error| tracing::error!(%error, "cannot keep the volume's description yet"))
                .is_ok();
        }
        self.access.note_saved(self.is_saved);
    }
}

/// Offers the description to a random server now and then, and saves it if that has failed before.
fn gossip(kept: &Weak<Mutex<Kept>>) {
    loop {
        thread::sleep(GOSSIP_EVERY);
        let Some(keeper) = kept.upgrade().map(Keeper) else { return };
        keeper.lock().save();
        let access = keeper.lock().access.clone();
        drop(keeper);
        if access.volume().version() > 1 {
            let _ = access.offer(ServerId((random() % access.volume().addresses().len() as u64) as u16));
        }
    }
}

/// Asks another set for its description, and offers any newer one to `own`, which has just started and serves nobody yet.
/// Its peers may all have started from the same old file.
pub(crate) fn ask_another_set(access: &Access, own: ServerId) -> io::Result<()> {
    let other = SetId(u16::from(own.set() == SetId(0)));
    for server in other.servers().filter(|&server| access.volume().address(server).is_some()) {
        let access = access.clone();
        thread::Builder::new().spawn(move || {
            let newer = access.offer(server).ok().filter(|theirs| theirs.supersedes(access.volume()));
            newer.map(|newer| access.with_volume(newer).offer(own))
        })?;
    }
    Ok(())
}
