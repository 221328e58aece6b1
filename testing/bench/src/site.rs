//! Where a run takes place: its directory, as each client sees it through its own mount.

use std::path::PathBuf;

use anyhow::{Result, ensure};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::programs::content::Salt;
use crate::{Args, Part, Workload};

/// Unlike `/tmp`, this is on a real disk almost everywhere.
const FLOOR_DIRECTORY: &str = "/var/tmp";

#[derive(Clone)]
pub(crate) struct Site {
    pub(crate) part: Part,
    /// The farm's floor has none: its servers keep files without names, straight in the roots.
    pub(crate) has_directory: bool,
    name: String,
    roots: Vec<PathBuf>,
}

/// The run's directory as one client sees it.
#[derive(Clone)]
pub(crate) struct View {
    pub(crate) client: u32,
    pub(crate) root: PathBuf,
    /// The same directory through another mount, where no cache can hide what this client failed to save.
    pub(crate) witness: PathBuf,
}

impl Site {
    pub(crate) fn new(args: &Args, mounts: &[PathBuf]) -> Result<Self> {
        let (default, is_farm_floor) =
            ([PathBuf::from(FLOOR_DIRECTORY)], args.workload == Workload::FarmFloor);
        let is_floor = is_farm_floor || args.workload == Workload::Floor;
        let mounts = if mounts.is_empty() && is_floor { &default } else { mounts };
        ensure!(!mounts.is_empty() || args.server.is_some(), "name at least one mount");
        ensure!(!is_floor || args.stage.is_none(), "a floor has no stages");
        ensure!(args.part.count == 1 || args.meet.is_some(), "--part needs --meet");
        ensure!(args.part.count == 1 || args.run_name.is_some() || is_farm_floor, "--part needs --run-name");
        ensure!(args.part.count <= args.clients(), "there are more parts than clients");

        let label = args.run_name.clone().unwrap_or_else(|| format!("{:016x}", rand::random::<u64>()));
        ensure!(!label.contains('/'), "--run-name cannot contain a slash");
        let name = format!("bench-{label}");
        let root = |mount: &PathBuf| if is_farm_floor { mount.clone() } else { mount.join(&name) };
        let roots = mounts.iter().map(root).collect();
        Ok(Self { part: args.part, roots, has_directory: !is_farm_floor, name })
    }

    pub(crate) fn roots(&self) -> &[PathBuf] {
        &self.roots
    }

    /// The views of those of `clients` that run in this part.
    pub(crate) fn views(&self, clients: std::ops::Range<u32>) -> impl Iterator<Item = View> {
        self.part.share(clients).map(|client| {
            let mount = (client / self.part.count) as usize;
            let root = |mount: usize| self.roots[mount % self.roots.len()].clone();
            View { client, root: root(mount), witness: root(mount + 1) }
        })
    }

    /// The view of `client`, if it runs in this part.
    pub(crate) fn view(&self, client: u32) -> Option<View> {
        self.views(client..client + 1).next()
    }

    /// The same in every part of this run, and different for every other run and `purpose`.
    pub(crate) fn salt(&self, purpose: &str) -> Salt {
        Salt(xxh3_64_with_seed(purpose.as_bytes(), xxh3_64_with_seed(self.name.as_bytes(), 0)))
    }
}
