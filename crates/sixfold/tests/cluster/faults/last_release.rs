//! The upgrade from the last release, whose own program `SIXFOLD_LAST_RELEASE` names. `scripts/check-upgrade` builds it.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::io;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};
use std::thread;

use rustix::process::Signal;
use sixfold_protocol::{InodeId, SET_SIZE};
use sixfold_store::Identity;

use super::load::{BUSY, COLD, Load};
use crate::formats::{check_tree, make_tree};
use crate::support::{BASE_PORT, Cluster, Node, Ran, eventually};

const FOLDERS: usize = 16;

fn old(line: &str, path: &Path) -> Ran {
    let program = std::env::var_os("SIXFOLD_LAST_RELEASE").expect("run scripts/check-upgrade");
    Ran::new(Command::new(program).args(line.split(' ')).arg(path))
}

fn old_cluster(sets: usize, mounts: usize) -> Cluster {
    let cluster = Cluster::planned();
    let line = format!(
        "dev up --host {} --base-port {BASE_PORT} --sets {sets} --mounts {mounts} --dir",
        cluster.host
    );
    old(&line, &cluster.dir).succeeded();
    cluster
}

fn stop(cluster: &Cluster, server: usize) {
    cluster.signal(Node::Server(server), Signal::TERM);
    eventually("the server ends", || cluster.pid(Node::Server(server)).is_none());
}

/// The guide's steps, once the old release has stopped everywhere.
fn upgrade(cluster: &Cluster) {
    cluster.dev("start --servers").succeeded();
    cluster.tool("upgrade").succeeded();
    cluster.tool("heal --wait 120").succeeded();
}

/// A program that moves a file or a directory from one folder to the next, and may count its moves under a shared lock file.
struct Mover {
    number: usize,
    moves: AtomicUsize,
}

impl Mover {
    fn mount(&self) -> usize {
        BUSY[self.number % BUSY.len()]
    }

    fn counts(&self) -> bool {
        self.number < BUSY.len()
    }

    fn place(&self, cluster: &Cluster, moves: usize) -> PathBuf {
        cluster.path(self.mount(), &format!("folder{}/moved{}", moves % FOLDERS, self.number))
    }

    /// The file with its number. Every other mover has that in a directory.
    fn file_at(&self, place: PathBuf) -> PathBuf {
        if self.number.is_multiple_of(2) { place } else { place.join("file") }
    }

    fn run(&self, cluster: &Cluster) -> io::Result<()> {
        let counter = File::options().read(true).write(true).open(cluster.path(self.mount(), "counter"))?;
        for moves in 0.. {
            if self.counts() {
                counter.lock()?;
                counter.write_all_at(&(count(&counter)? + 1).to_le_bytes(), 0)?;
            }
            fs::rename(self.place(cluster, moves), self.place(cluster, moves + 1))?;
            self.moves.store(moves + 1, SeqCst);
            counter.unlock()?;
        }
        Ok(())
    }

    fn check(&self, cluster: &Cluster) {
        let moves = self.moves.load(SeqCst);
        let found = Vec::from_iter((moves..moves + FOLDERS).filter(|&it| self.place(cluster, it).exists()));
        assert!(found == [moves] || found == [moves + 1], "after {moves} moves it is at {found:?}");
        let contents = fs::read_to_string(self.file_at(self.place(cluster, found[0]))).unwrap();
        assert_eq!(contents, self.number.to_string());
        fs::rename(self.place(cluster, found[0]), self.place(cluster, found[0] + 1)).unwrap();
    }
}

fn count(counter: &File) -> io::Result<usize> {
    let mut bytes = [0; size_of::<usize>()];
    counter.read_exact_at(&mut bytes, 0).map(|()| usize::from_le_bytes(bytes))
}

fn set_up_movers(cluster: &Cluster) -> Vec<Mover> {
    let sets = BTreeSet::from_iter((0..FOLDERS).map(|number| {
        let folder = cluster.path(0, &format!("folder{number}"));
        fs::create_dir(&folder).unwrap();
        InodeId(folder.metadata().unwrap().ino()).set()
    }));
    assert_eq!(sets.len(), 2, "no move would go from one set to the other");
    fs::write(cluster.path(0, "counter"), 0_usize.to_le_bytes()).unwrap();
    Vec::from_iter((0..4 * BUSY.len()).map(|number| {
        let mover = Mover { number, moves: 0.into() };
        let file = mover.file_at(mover.place(cluster, 0));
        fs::create_dir_all(file.parent().unwrap())
            .and_then(|()| fs::write(file, number.to_string()))
            .unwrap();
        mover
    }))
}

#[test]
#[ignore = "needs the last release's program: run scripts/check-upgrade"]
fn a_volume_that_was_killed_amid_writes_renames_and_locks_is_whole_after_the_upgrade() {
    let cluster = old_cluster(2, COLD + 1);
    make_tree(&cluster.path(0, "tree"));
    let (movers, load) = (set_up_movers(&cluster), Load::start(&cluster));
    thread::scope(|scope| {
        let programs = Vec::from_iter(movers.iter().map(|mover| scope.spawn(|| mover.run(&cluster))));
        let has_ended = || programs.iter().any(|program| program.is_finished());
        eventually("all have gone round", || {
            has_ended() || movers.iter().all(|it| it.moves.load(SeqCst) > FOLDERS)
        });
        let has_ended_early = has_ended();
        load.kill_mounts(&BUSY, (0..2 * SET_SIZE).map(Node::Server).chain([Node::Client(COLD)]));
        let ends = Vec::from_iter(programs.into_iter().map(|program| program.join().unwrap()));
        assert!(!has_ended_early, "{ends:?}");
    });

    upgrade(&cluster);
    for mount in 0..=COLD {
        cluster.dev(&format!("start --mount {mount}")).succeeded();
    }
    check_tree(&cluster.path(1, "tree"));
    movers.iter().for_each(|mover| mover.check(&cluster));
    let counter = File::open(cluster.path(0, "counter")).unwrap();
    eventually("the dead mounts' locks are freed", || counter.try_lock().is_ok());
    let counted: usize = movers.iter().filter(|it| it.counts()).map(|it| it.moves.load(SeqCst)).sum();
    assert!((counted..=counted + 1).contains(&count(&counter).unwrap()), "{counted} moves were counted");
    load.check();
    cluster.tool("fsck").succeeded();
    assert!(cluster.tool("status").succeeded().contains(concat!(
        "version ",
        env!("CARGO_PKG_VERSION"),
        ": servers 0, 1"
    )));
}

#[test]
#[ignore = "needs the last release's program: run scripts/check-upgrade"]
fn no_disk_is_migrated_beside_an_old_server_and_old_nodes_are_refused_afterwards() {
    let cluster = old_cluster(1, 2);
    fs::write(cluster.path(1, "file"), "before").unwrap();
    let format = || Identity::of_folder(&cluster.data(0)).unwrap().unwrap().0;
    let old_format = format();
    stop(&cluster, 0);
    cluster.dev("start --servers").failed_with(&["runs on servers 1, 2, 3, 4, 5", "stop every server"]);
    assert_eq!(format(), old_format);
    old("dev start --servers --dir", &cluster.dir).succeeded();
    old("heal --wait 120 --volume", &cluster.volume_file()).succeeded();
    cluster.tool("status").failed_with(&["upgrade the older one"]);

    // The old mounts have been forgotten.
    (0..SET_SIZE).for_each(|server| stop(&cluster, server));
    let old_volume_file = fs::read(cluster.volume_file()).unwrap();
    upgrade(&cluster);
    cluster.crash_and_remount(0);
    assert_eq!(fs::read(cluster.path(0, "file")).unwrap(), b"before");
    fs::write(cluster.path(0, "file"), "after").unwrap();
    fs::read(cluster.path(1, "file")).unwrap_err();
    fs::write(cluster.path(1, "file"), "by the old mount").unwrap_err();
    assert!(cluster.log(Node::Client(1)).contains("speaks version 22 of the protocol"));

    stop(&cluster, 5);
    fs::write(cluster.volume_file(), old_volume_file).unwrap();
    old("dev start --servers --dir", &cluster.dir).failed_with(&["newer one"]);
    super::revive(&cluster);
    cluster.crash_and_remount(1);
    assert_eq!(fs::read(cluster.path(1, "file")).unwrap(), b"after");
}
