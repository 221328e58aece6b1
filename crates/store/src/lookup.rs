//! Reading the index later, on the read's own thread.
//!
//! A read names a version. What the memtables have of that version is taken when the read is asked for, and the rest is
//! whatever the index has then. A checkpoint that begins afterwards would put newer rows in the index, and the read
//! would return them under the old version. So before it commits, a checkpoint does every earlier lookup that is still
//! outstanding. Neither ever waits for the other to be scheduled.

use std::sync::{Arc, Weak};

use parking_lot::Mutex;

use crate::error::Result;
use crate::storage::Storage;

type Search<T> = Box<dyn Fn(&Storage) -> Result<T> + Send + Sync>;

/// One search of the index, which is done by whoever first needs it to be.
pub(crate) struct Lookup<T> {
    search: Search<T>,
    found: Mutex<Option<T>>,
}

trait Outstanding: Send + Sync {
    fn complete(&self, storage: &Storage) -> Result<()>;
}

impl<T: Send> Outstanding for Lookup<T> {
    fn complete(&self, storage: &Storage) -> Result<()> {
        let mut found = self.found.lock();
        if found.is_none() {
            *found = Some((self.search)(storage)?);
        }
        Ok(())
    }
}

impl<T: Clone + Send> Lookup<T> {
    pub(crate) fn found(&self, storage: &Storage) -> Result<T> {
        self.complete(storage)?;
        Ok(self.found.lock().clone().expect("the lookup is complete"))
    }
}

/// The lookups of the reads that were asked for between the beginnings of two checkpoints.
#[derive(Default)]
pub(crate) struct Lookups(Vec<Weak<dyn Outstanding>>);

impl Lookups {
    pub(crate) fn add<T: Send + 'static>(
        &mut self,
        search: impl Fn(&Storage) -> Result<T> + Send + Sync + 'static,
    ) -> Arc<Lookup<T>> {
        // A store that is only read has no checkpoints, so the list drops its finished reads instead of growing.
        if self.0.len() == self.0.capacity() {
            self.0.retain(|lookup| lookup.strong_count() > 0);
            self.0.reserve(self.0.len());
        }
        let lookup = Arc::new(Lookup { search: Box::new(search), found: Mutex::default() });
        self.0.push(Arc::downgrade(&lookup) as _);
        lookup
    }

    /// Does those whose reads have not finished.
    pub(crate) fn complete(&self, storage: &Storage) -> Result<()> {
        self.0.iter().filter_map(Weak::upgrade).try_for_each(|lookup| lookup.complete(storage))
    }
}

/// A read that has been asked for, and that any thread may load.
pub struct Deferred<T> {
    load: Box<dyn FnOnce() -> Result<T> + Send>,
    needs_disk: bool,
}

impl<T: 'static> Deferred<T> {
    /// Defers `load`, which blocks if it `needs_disk`.
    pub fn new(needs_disk: bool, load: impl FnOnce() -> Result<T> + Send + 'static) -> Self {
        Self { load: Box::new(load), needs_disk }
    }

    /// Whether [`load`](Self::load) will block.
    pub fn needs_disk(&self) -> bool {
        self.needs_disk
    }

    /// An error is final for the store.
    pub fn load(self) -> Result<T> {
        (self.load)()
    }

    /// The same read, with `change` applied to what it loads.
    pub fn map<U: 'static>(self, change: impl FnOnce(T) -> U + Send + 'static) -> Deferred<U> {
        Deferred::new(self.needs_disk, move || self.load().map(change))
    }
}
