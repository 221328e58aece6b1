//! Parts of a mount that are bound elsewhere, as for a container.

use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::thread::sleep;
use std::time::Duration;

use rustix::mount::{UnmountFlags, mount_bind, unmount};

use super::extra_mount::ExtraMount;
use super::mappings::map;
use crate::support::Cluster;

struct Bind(PathBuf);

impl Bind {
    fn new(cluster: &Cluster, source: &Path) -> Self {
        let place = cluster.dir.join("bind");
        if source.is_dir() { fs::create_dir(&place) } else { fs::write(&place, "") }.unwrap();
        mount_bind(source, &place).unwrap();
        Self(place)
    }
}

impl Drop for Bind {
    fn drop(&mut self) {
        _ = unmount(&self.0, UnmountFlags::DETACH);
    }
}

#[test]
fn an_unlock_saves_stores_in_a_bound_folder_whose_mount_point_is_gone() {
    let cluster = Cluster::up("--sets 1 --mounts 1");
    fs::create_dir(cluster.path(0, "show")).unwrap();
    fs::write(cluster.path(0, "show/data"), "old").unwrap();
    let mount = ExtraMount::start(&cluster, &[]);
    let bind = Bind::new(&cluster, &mount.path.join("show"));
    let mut page = map(&File::options().read(true).write(true).open(bind.0.join("data")).unwrap());
    let lock = File::create(bind.0.join("lock")).unwrap();
    lock.lock().unwrap();
    page[0] = b'n';
    unmount(&mount.path, UnmountFlags::DETACH).unwrap();
    lock.unlock().expect("the unlock has saved no store");
}

#[test]
#[ignore = "known issue: bound-file-goes-stale"]
fn a_bound_file_outlives_its_name() {
    let cluster = Cluster::up("--sets 1 --mounts 1");
    let [name, draft] = ["settings", "draft"].map(|name| cluster.path(0, name));
    fs::write(&name, "old").unwrap();
    let bind = Bind::new(&cluster, &name);
    fs::write(&draft, "new").and_then(|()| fs::rename(draft, name)).unwrap();
    for _ in 0..4 {
        sleep(Duration::from_secs(5));
        assert_eq!(fs::read(&bind.0).expect("the bound file is gone"), b"old");
    }
}
