//! Deleted inodes stay deleted, and the others stay alive, while disks go back to their backups one after another.

use std::collections::BTreeSet;

use bytes::Bytes;
use fastrand::Rng;
use sixfold_fs::inode::Kind;
use sixfold_fs::{Client, Error, Locking, Rename};
use sixfold_protocol::{InodeId, SET_SIZE};
use sixfold_store::FileName;

use crate::Verdict;
use crate::check::Census;
use crate::dice::Dice;
use crate::fault::{Fault, some_of_set};
use crate::harness::on_cases;
use crate::harness::{Farm, ROOT, SECOND, new};
use crate::world::{Damage, NodeId, Stop};

const FAULTS: [Fault; 8] = [
    Fault::TwoDown,
    Fault::TwoDown,
    Fault::ThreeDown,
    Fault::Crash,
    Fault::Pause,
    Fault::SetPowerCut,
    Fault::Partition,
    Fault::PatchyNetwork,
];

/// Makes and removes a few names. Any call may fail.
async fn churn(client: Client, dirs: [InodeId; 3], mut rng: Rng) {
    for _ in 0..6 {
        let mut place = || (rng.pick(&dirs), Bytes::from(vec![b'a' + rng.u8(..5)]));
        let ((dir, name), (new_dir, new_name)) = (place(), place());
        match rng.u8(..8) {
            0..3 => _ = client.create(dir, name, new(Kind::File)).await,
            3 => _ = client.create(dir, name, new(Kind::Directory)).await,
            4 | 5 => _ = client.unlink(dir, name).await,
            6 => _ = client.rmdir(dir, name).await,
            _ => _ = client.rename(dir, name, new_dir, new_name, Rename::Replace).await,
        }
    }
}

async fn empty(client: Client, dirs: [InodeId; 3]) -> sixfold_fs::Result<()> {
    for dir in dirs {
        for line in client.list(dir, 0).await? {
            match line.entry.inode.is_directory() {
                true => client.rmdir(dir, line.name).await?,
                false => client.unlink(dir, line.name).await?,
            }
        }
    }
    Ok(())
}

impl Farm {
    /// Strikes in the middle of creates and deletions, and takes backups during the faults and after them.
    fn back_up_amid_faults(&mut self, workers: &[NodeId], dirs: [InodeId; 3], rng: &mut Rng) {
        for &node in workers.iter().cycle().take(3 * workers.len()) {
            let rng = rng.fork();
            self.start(node, move |client| churn(client, dirs, rng));
        }
        self.pass(rng.micros(100..60_000));
        let mut remedies = Vec::new();
        for _ in 0..rng.usize(1..=2) {
            let node = if rng.bool() { rng.pick(workers) } else { rng.usize(..SET_SIZE) };
            remedies.extend(rng.pick(&FAULTS).strike(node, &mut self.world, rng));
        }
        for round in 0..6 {
            if round == 3 {
                remedies.drain(..).for_each(|remedy| remedy.apply(&mut self.world));
            }
            self.pass(if rng.bool() { rng.millis(1..300) } else { rng.millis(300..4000) });
            (0..SET_SIZE).filter(|_| rng.one_in(4)).for_each(|server| self.world.drive(server).back_up());
        }
    }

    /// Waits until all copies are equal, and the tree is sound.
    fn check_tree(&mut self) -> Verdict {
        let (node, mut verdict) = (self.world.add_node(None, Locking::PerOp), Ok(()));
        for _ in 0..8 {
            self.pass(15 * SECOND);
            let inodes = Vec::from_iter(self.world.inodes.iter().copied());
            let census =
                self.answer(node, async move |client| Census::take(&client, 1, &inodes, None, false).await);
            verdict = census.and_then(|census| census.check(&BTreeSet::new()));
            if verdict.is_ok() {
                break;
            }
        }
        verdict
    }
}

fn restore_random_backups(seed: u64) -> Verdict {
    let (mut farm, mut rng) = (Farm::without_clients(seed), Rng::with_seed(!seed).fork());
    let admin = farm.idle_mount();
    let dirs = ["p", "q", "r"].map(|name| farm.create(admin, ROOT, name, new(Kind::Directory)));
    (0..SET_SIZE).for_each(|server| farm.world.drive(server).back_up());
    let workers =
        [Locking::Home, Locking::Home, Locking::Eager].map(|locking| farm.world.add_node(None, locking));
    for _ in 0..rng.usize(1..3) {
        farm.back_up_amid_faults(&workers, dirs, &mut rng);
    }
    farm.pass(30 * SECOND);
    farm.check_tree()?;

    // One server may miss the deletions, or only the restores.
    let mut servers = some_of_set(0, SET_SIZE, &mut rng);
    let (away, misses_deletions) = (rng.bool().then(|| servers.remove(rng.usize(..SET_SIZE))), rng.bool());
    away.into_iter().filter(|_| misses_deletions).for_each(|server| farm.world.stop(server, Stop::Crash));
    farm.answer(admin, move |client| empty(client, dirs)).map_err(|error| format!("deleting: {error}"))?;
    farm.pass(rng.millis(2000..20_000));
    away.into_iter().filter(|_| !misses_deletions).for_each(|server| farm.world.stop(server, Stop::Crash));
    for server in servers {
        if !farm.restore_server(server) {
            return Err(format!("server {server} has not healed: {:?}", farm.world.server(server).health()));
        }
    }
    away.into_iter().for_each(|server| farm.world.start(server));
    farm.check_tree()
}

#[test]
fn backups_from_any_moment_leave_the_tree_sound_when_restored_in_turn() {
    on_cases(40, restore_random_backups);
}

/// Creates files one after another, and removes some. Returns the rest of those whose creates were acknowledged.
async fn create_many(client: Client, dir: InodeId, mut rng: Rng) -> Vec<InodeId> {
    let mut kept = Vec::new();
    for _ in 0..30 {
        let name = Bytes::from(rng.u64(..).to_string());
        match client.create(dir, name.clone(), new(Kind::File)).await {
            Ok(_) if rng.bool() => _ = client.unlink(dir, name).await,
            created => kept.extend(created.ok().map(|(file, _)| file)),
        }
        client.sleep(rng.millis(1..1500)).await;
    }
    kept
}

/// Disks go back in turn while files are being created, and other faults strike each store as it catches up.
fn create_amid_restores(seed: u64) -> Verdict {
    let (mut farm, mut rng) = (Farm::without_clients(seed), Rng::with_seed(!seed).fork());
    let admin = farm.idle_mount();
    let dirs = ["p", "q", "r"].map(|name| farm.create(admin, ROOT, name, new(Kind::Directory)));
    let mut creators = Vec::new();
    for (dir, locking) in dirs.into_iter().zip([Locking::Home, Locking::Eager, Locking::Eager]) {
        let (node, rng) = (farm.world.add_node(None, locking), rng.fork());
        creators.push(farm.start(node, move |client| create_many(client, dir, rng)));
    }
    let workers = [Locking::Home, Locking::Eager].map(|locking| farm.world.add_node(None, locking));
    for server in some_of_set(0, 4, &mut rng) {
        farm.back_up_amid_faults(&workers, dirs, &mut rng);
        farm.world.damage(server, rng.pick(&[Damage::Rollback, Damage::Rollback, Damage::Empty]));
        farm.world.stop(server, Stop::PowerCut);
        farm.world.start(server);
        farm.pass(rng.millis(1500..2500));
        let remedies = rng.pick(&FAULTS).strike(rng.usize(..SET_SIZE), &mut farm.world, &mut rng);
        farm.pass(rng.millis(1..4000));
        remedies.into_iter().for_each(|remedy| remedy.apply(&mut farm.world));
        if !farm.heals(server) {
            return Err(format!("server {server} has not healed: {:?}", farm.world.server(server).health()));
        }
    }
    farm.pass(30 * SECOND);
    for file in creators
        .into_iter()
        .flat_map(|files| farm.wait(files, 200 * SECOND).expect("the calls end"))
        .collect::<Vec<_>>()
    {
        let stat = farm.answer(admin, async move |client| client.stat(file).await);
        stat.map_err(|error| format!("the create of {file} was acknowledged: {error}"))?;
    }
    farm.check_tree()
}

#[test]
fn no_acknowledged_create_is_undone_while_disks_go_back_amid_other_faults() {
    on_cases(10, create_amid_restores);
}

#[test]
fn a_directory_stays_removed_while_all_six_disks_go_back_in_turn() {
    let mut farm = Farm::without_clients(0);
    let node = farm.idle_mount();
    let job = farm.create(node, ROOT, "job", new(Kind::Directory));
    farm.pass(5 * SECOND);
    (0..SET_SIZE).for_each(|server| farm.world.drive(server).back_up());
    farm.answer(node, async |client| client.rmdir(ROOT, "job".into()).await).unwrap();
    farm.pass(30 * SECOND);
    for server in 0..SET_SIZE {
        assert!(farm.restore_server(server), "server {server} has not healed");
        let stat = farm.answer(node, async move |client| client.stat(job).await);
        assert_eq!(stat, Err(Error::Gone(job)), "after server {server}");
    }
    farm.check_tree().unwrap();
}

/// Server 0 has twelve files of this size in quarantine, and twelve that are alive. Server 5 is down, so the quarantine lasts.
fn with_quarantine(bytes: usize) -> (Farm, NodeId) {
    let (mut farm, node) = with_deletions_since_backup(bytes);
    assert!(farm.restore_server(0));
    farm.pass(SECOND);
    farm.world.stop(5, Stop::Crash);
    (farm, node)
}

fn with_deletions_since_backup(bytes: usize) -> (Farm, NodeId) {
    let mut farm = Farm::without_clients(0);
    let (node, names) =
        (farm.idle_mount(), Vec::from_iter((0..24).map(|count| Bytes::from(count.to_string()))));
    for name in names.clone() {
        farm.answer(node, |client| make_file(client, name, bytes)).unwrap();
    }
    farm.pass(5 * SECOND);
    farm.world.drive(0).back_up();
    for name in names.into_iter().take(12) {
        farm.answer(node, async |client| client.unlink(ROOT, name).await).unwrap();
    }
    farm.pass(30 * SECOND);
    (farm, node)
}

async fn make_file(client: Client, name: Bytes, bytes: usize) -> sixfold_fs::Result<()> {
    let (file, _) = client.create(ROOT, name, new(Kind::File)).await?;
    client.write(file, 0, vec![7; bytes].into()).await.map(drop)
}

#[test]
fn a_full_disk_gives_its_quarantine_up_while_one_server_is_down() {
    let (mut farm, node) = with_quarantine(1_000_000);
    farm.pass(5 * SECOND);
    farm.world.drive(0).leave_only(3 << 19);
    for count in 0..8 {
        farm.answer(node, |client| make_file(client, format!("new {count}").into(), 1_000_000)).unwrap();
        farm.pass(SECOND / 5);
    }
    assert_eq!(farm.world.server(0).health().quarantined, 0);
}

#[test]
fn a_disk_that_is_full_as_soon_as_it_has_healed_says_that_room_is_coming() {
    let (mut farm, _) = with_deletions_since_backup(1_000_000);
    assert!(farm.restore_server(0));
    farm.world.drive(0).leave_only(0);
    for _ in 0..100 {
        farm.pass(SECOND / 100);
        let space = farm.world.server(0).health().space;
        assert!(space.free_bytes > 0 || space.reclaiming, "a writer would get ENOSPC");
    }
}

#[test]
fn rot_in_the_copies_of_deleted_files_holds_up_no_other_repair() {
    let (mut farm, _) = with_quarantine(200_000);
    farm.world.drive(0).disk.flip_bits_in(0, |file| matches!(file, FileName::Segment(_)));
    farm.pass(60 * SECOND);
    let (stats, health) = (farm.world.server(0).stats(), farm.world.server(0).health());
    assert!(stats.replica.repaired_fragments > 0 && health.quarantined > 0, "{health:?}");
    assert_eq!(health.repairable, 0);
}
