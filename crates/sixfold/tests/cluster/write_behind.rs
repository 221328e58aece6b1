//! `sixfold policy`, and writes that return before they are saved.

use std::fs::{self, File};
use std::io::{Seek, SeekFrom, Write};
use std::os::unix::fs::{FileExt, MetadataExt, OpenOptionsExt};
use std::path::Path;
use std::thread;
use std::time::Duration;

use rustix::process::Signal;
use sixfold_protocol::{InodeId, SetId};

use crate::support::{Cluster, Node, eventually, noise, sixfold};

const CALL: usize = 3000;

fn cluster() -> Cluster {
    let cluster = Cluster::up("--sets 1");
    sixfold("policy --write-behind on {}", &[&cluster.path(0, "")]).succeeded();
    cluster
}

fn signal_servers(cluster: &Cluster, signal: Signal) {
    (0..6).for_each(|server| cluster.signal(Node::Server(server), signal));
}

/// A new file with so many writes behind it that its mount has taken the lock, and the bytes that it has.
fn warm_file(path: &Path, flags: i32) -> (File, Vec<u8>) {
    let mut file =
        File::options().read(true).write(true).create_new(true).custom_flags(flags).open(path).unwrap();
    let data = noise(1, 200 * CALL);
    data.chunks(CALL).for_each(|chunk| file.write_all(chunk).unwrap());
    (file, data)
}

/// Whether a write returns while no server runs.
fn returns_early(cluster: &Cluster, mut file: &File) -> bool {
    file.sync_all().unwrap();
    (0..6).for_each(|server| cluster.pause(Node::Server(server)));
    thread::scope(|scope| {
        let write = scope.spawn(move || file.write_all(b"early").unwrap());
        thread::sleep(sixfold_protocol::timing::HOSTED_LEASE.least() / 2);
        let has_returned = write.is_finished();
        signal_servers(cluster, Signal::CONT);
        has_returned
    })
}

#[test]
fn the_policy_is_off_by_default_and_is_set_inherited_and_shown() {
    let cluster = Cluster::up("--sets 1");
    let shown = |path| {
        sixfold("policy {}", &[&cluster.path(1, path)]).succeeded().trim().ends_with("write-behind on")
    };
    fs::create_dir_all(cluster.path(0, "renders/old")).unwrap();
    fs::write(cluster.path(0, "renders/old/frame"), "").unwrap();
    assert!(!shown("renders"));
    sixfold("policy {} --write-behind on", &[&cluster.path(0, "renders")]).succeeded();
    fs::create_dir(cluster.path(1, "renders/old/new")).unwrap();
    fs::write(cluster.path(1, "renders/old/new/frame"), "").unwrap();
    let paths = ["", "renders", "renders/old/frame", "renders/old/new/frame"];
    assert_eq!(paths.map(shown), [false, true, true, true]);
    sixfold("policy {} --write-behind off", &[&cluster.path(0, "renders/old")]).succeeded();
    assert_eq!(paths.map(shown), [false, true, false, false]);
}

#[test]
fn only_plain_writes_to_a_file_of_ones_own_return_early() {
    let cluster = cluster();
    for (name, flags) in
        [("plain", 0), ("sync", libc::O_SYNC), ("data", libc::O_DSYNC), ("log", libc::O_APPEND)]
    {
        assert_eq!(
            returns_early(&cluster, &warm_file(&cluster.path(0, name), flags).0),
            flags == 0,
            "{name}"
        );
    }
    let mut shared = warm_file(&cluster.path(0, "shared"), 0).0;
    let _reader = File::open(cluster.path(1, "shared")).unwrap();
    thread::sleep(sixfold_protocol::timing::COVER_USED_FOR);
    (0..2000).for_each(|_| shared.write_all(b"more").unwrap());
    assert!(!returns_early(&cluster, &shared));
}

#[test]
fn no_write_returns_early_on_a_kernel_that_keeps_syncfs_from_the_mount() {
    let cluster = cluster();
    cluster.mount_as_on_an_old_kernel(0);
    assert!(!returns_early(&cluster, &warm_file(&cluster.path(0, "frame"), 0).0));
}

#[test]
fn every_way_of_looking_on_either_machine_sees_each_write_that_has_returned() {
    let cluster = cluster();
    for (index, mount) in (0..6).flat_map(|way| [(way, 0), (way, 1)]) {
        let name = format!("{index}-{mount}");
        let (path, (file, data)) = (cluster.path(mount, &name), warm_file(&cluster.path(0, &name), 0));
        let seen = match index {
            0 => fs::read(&path).unwrap(),
            1 => data[..fs::metadata(&path).unwrap().size() as usize].into(),
            2 => data[..File::open(&path).unwrap().seek(SeekFrom::End(0)).unwrap() as usize].into(),
            // SAFETY: nothing changes the file meanwhile.
            3 => unsafe { memmap2::Mmap::map(&File::open(&path).unwrap()).unwrap().to_vec() },
            4 => {
                let (copy, source) = (cluster.dir.join("copy"), File::open(&path).unwrap());
                let target = File::create(&copy).unwrap();
                while rustix::fs::sendfile(&target, &source, None, 1 << 20).unwrap() > 0 {}
                fs::read(copy).unwrap()
            }
            _ => {
                File::options().append(true).open(&path).unwrap().write_all(b"end").unwrap();
                fs::read(&path).unwrap().strip_suffix(b"end").unwrap().into()
            }
        };
        assert!(seen == data, "way {index} on mount {mount} saw {} bytes", seen.len());
        drop(file);
    }
}

#[test]
fn a_killed_mount_leaves_a_prefix_and_all_that_was_synced_renamed_or_unlocked() {
    let cluster = cluster();
    let lock = || File::create(cluster.path(0, "lock")).unwrap();
    for way in ["nothing", "fsync", "close", "rename", "unlock", "syncfs"] {
        let guard = lock();
        guard.lock().unwrap();
        let (file, data) = warm_file(&cluster.path(0, way), 0);
        let name = if way == "rename" { "published" } else { way };
        match way {
            "fsync" => file.sync_data().unwrap(),
            "close" => drop(file.try_clone().unwrap()),
            "rename" => fs::rename(cluster.path(0, way), cluster.path(0, name)).unwrap(),
            "unlock" => guard.unlock().unwrap(),
            "syncfs" => rustix::fs::syncfs(&guard).unwrap(),
            _ => {}
        }
        cluster.kill([Node::Client(0)]);
        drop((file, guard));
        let found = fs::read(cluster.path(1, name)).unwrap();
        assert!(
            found == data || way == "nothing" && data.starts_with(&found) && found.len().is_multiple_of(CALL),
            "{way}"
        );
        cluster.dev("start --mount 0").succeeded();
        fs::remove_file(cluster.path(1, "lock")).unwrap();
    }
}

#[test]
fn a_paused_mount_reports_what_it_has_lost_and_overwrites_nothing() {
    let cluster = cluster();
    // The pause must come before the timer, and a busy machine can miss that.
    let has_lost = (0..10).any(|round| {
        let name = format!("frame-{round}");
        let (mut file, mut data) = warm_file(&cluster.path(0, &name), 0);
        file.sync_all().and_then(|()| file.write_all(b"early")).unwrap();
        cluster.pause(Node::Client(0));
        let rival = File::options().write(true).open(cluster.path(1, &name)).unwrap();
        let was_saved = rival.metadata().unwrap().size() > data.len() as u64;
        rival.write_all_at(b"R", data.len() as u64).unwrap();
        cluster.signal(Node::Client(0), Signal::CONT);
        if !was_saved {
            let renamed = || fs::rename(cluster.path(0, &name), cluster.path(0, "published"));
            for outcome in [file.sync_all(), file.write_all(b"more"), renamed(), file.sync_all()] {
                assert_eq!(outcome.unwrap_err().raw_os_error(), Some(libc::EIO));
            }
            data.push(b'R');
            assert_eq!(file.seek(SeekFrom::End(0)).unwrap(), data.len() as u64);
            // SAFETY: the descriptor is given up here.
            assert_eq!(unsafe { libc::close(std::os::fd::IntoRawFd::into_raw_fd(file)) }, -1);
            (0..2).for_each(|mount| assert!(fs::read(cluster.path(mount, &name)).unwrap() == data));
            eventually("the file can be published", || renamed().is_ok());
        }
        !was_saved
    });
    assert!(has_lost);
}

#[test]
fn a_loss_fails_the_unlock_that_guards_it_and_an_fsync_after_the_close() {
    let cluster = cluster();
    let guard = File::create(cluster.path(0, "lock")).unwrap();
    guard.lock().unwrap();
    // The pause must come before the timer, and a busy machine can miss that.
    let lose = |round: &u32| {
        let (mut file, data) = warm_file(&cluster.path(0, &round.to_string()), 0);
        file.sync_all().and_then(|()| file.write_all(b"early")).unwrap();
        cluster.pause(Node::Client(0));
        let rival = File::options().write(true).open(cluster.path(1, &round.to_string())).unwrap();
        let is_lost = rival.metadata().unwrap().size() == data.len() as u64;
        rival.write_all_at(b"R", 0).unwrap();
        cluster.signal(Node::Client(0), Signal::CONT);
        is_lost
    };
    let path = cluster.path(0, &(0..10).find(lose).unwrap().to_string());
    let errno = |outcome: std::io::Result<()>| outcome.err().and_then(|it| it.raw_os_error());
    assert_eq!(errno(guard.unlock()), Some(libc::EIO));
    guard.lock().and_then(|()| guard.unlock()).unwrap();
    assert_eq!(errno(fs::rename(&path, cluster.path(0, "published"))), Some(libc::EIO));
    let reopened = File::open(&path).unwrap();
    assert_eq!(errno(reopened.sync_all()), Some(libc::EIO));
    reopened.sync_all().unwrap();
}

#[test]
fn a_mount_that_is_stopped_saves_every_write_that_has_returned() {
    let cluster = cluster();
    let files = [0, 1, 2, 3].map(|name| (name, warm_file(&cluster.path(0, &name.to_string()), 0)));
    thread::scope(|scope| {
        let writers = files.map(|(name, (mut file, data))| {
            // The pauses keep the files small, however long the stop takes.
            let mut write =
                move || file.write_all(b"more").map(|()| thread::sleep(Duration::from_micros(50)));
            scope.spawn(move || (name, data.len() + 4 * (0..).take_while(|_| write().is_ok()).count()))
        });
        cluster.signal(Node::Client(0), Signal::TERM);
        for (name, returned) in writers.map(|writer| writer.join().unwrap()) {
            let size = fs::metadata(cluster.path(1, &name.to_string())).unwrap().size();
            assert!(size >= returned as u64, "{size} bytes are left of {returned}");
        }
    });
}

#[test]
fn a_mount_that_is_unmounted_in_an_outage_keeps_its_writes_until_that_ends() {
    let cluster = cluster();
    let (mut file, data) = warm_file(&cluster.path(0, "frame"), 0);
    file.sync_all().unwrap();
    (0..2).for_each(|server| cluster.pause(Node::Server(server)));
    // A busy machine may have let the run end by now.
    let returned = data.len() + file.write(b"early").unwrap_or(0);
    drop(file);
    rustix::mount::unmount(cluster.path(0, ""), rustix::mount::UnmountFlags::DETACH).unwrap();
    // That is longer than a stop waits.
    thread::sleep(Duration::from_secs(12));
    signal_servers(&cluster, Signal::CONT);
    eventually("the mount ends", || cluster.pid(Node::Client(0)).is_none());
    assert!(fs::metadata(cluster.path(1, "frame")).unwrap().size() >= returned as u64);
}

#[test]
fn a_rename_saves_the_stores_into_its_file() {
    let cluster = cluster();
    let (mapped, mut stored) = warm_file(&cluster.path(0, "draft"), 0);
    // SAFETY: nothing else changes the file.
    let mut mapping = unsafe { memmap2::MmapMut::map_mut(&mapped).unwrap() };
    for bytes in [&mut mapping[..], &mut stored[..]] {
        bytes[..5].copy_from_slice(b"store");
    }
    fs::rename(cluster.path(0, "draft"), cluster.path(0, "published")).unwrap();
    cluster.kill([Node::Client(0)]);
    drop((mapping, mapped));
    assert!(fs::read(cluster.path(1, "published")).unwrap() == stored);
}

#[test]
fn one_sets_outage_holds_up_only_the_renames_and_unlocks_of_its_writer() {
    let cluster = Cluster::up("--sets 2");
    let set_of = |name: &String| InodeId(fs::metadata(cluster.path(0, name)).unwrap().ino()).set();
    let folder_in = |set| {
        let make = |name: &String| fs::create_dir_all(cluster.path(0, name)).unwrap();
        (0..200).map(|it| format!("{set}-{it}")).inspect(make).find(|it| set_of(it) == SetId(set)).unwrap()
    };
    let [sound, failing] = [0, 1].map(|set| cluster.path(0, &folder_in(set)));
    sixfold("policy --write-behind on {}", &[&failing]).succeeded();
    let guard = File::create(sound.join("draft")).unwrap();
    guard.lock().unwrap();
    let (mut file, data) = warm_file(&failing.join("frame"), 0);
    file.sync_all().unwrap();
    [10, 11].into_iter().for_each(|server| cluster.pause(Node::Server(server)));
    // A busy machine may have let the run end by now.
    let is_early = file.write_all(b"early").is_ok();
    let rename = || fs::rename(sound.join("draft"), sound.join("final"));
    assert!(!is_early || rename().is_err());
    thread::scope(|scope| scope.spawn(|| guard.unlock().and_then(|()| rename())).join().unwrap()).unwrap();
    [10, 11].into_iter().for_each(|server| cluster.signal(Node::Server(server), Signal::CONT));
    eventually("the writes are saved", || file.sync_all().is_ok());
    assert!(!is_early || file.metadata().unwrap().size() == data.len() as u64 + 5);
}

#[test]
fn a_quota_refuses_the_next_write_and_loses_none_that_has_returned() {
    let cluster = cluster();
    fs::create_dir(cluster.path(0, "show")).unwrap();
    sixfold("quota --bytes 4MiB {}", &[&cluster.path(0, "show")]).succeeded();
    let (mut file, mut data) = warm_file(&cluster.path(0, "show/frame"), 0);
    assert!(returns_early(&cluster, &file));
    data.extend(b"early");
    let refusal = (2..100_000).find_map(|seed| {
        let chunk = noise(seed, CALL);
        file.write_all(&chunk).map(|()| data.extend(chunk)).err()
    });
    assert_eq!(refusal.and_then(|error| error.raw_os_error()), Some(libc::EDQUOT));
    file.sync_all().unwrap();
    assert!(data.len() > (4 << 20) - 2 * CALL && fs::read(cluster.path(1, "show/frame")).unwrap() == data);
}

/// One machine makes bursts of random writes, with a change or a look of another kind after each.
#[test]
fn a_file_that_is_written_in_bursts_matches_a_model_while_a_server_dies() {
    let (cluster, mut rng) = (cluster(), fastrand::Rng::with_seed(1));
    for round in 0..12 {
        let name = round.to_string();
        let (file, mut model) = warm_file(&cluster.path(0, &name), 0);
        for burst in 0..40 {
            for _ in 0..rng.usize(..100) {
                let data = noise(rng.u64(..), 1 + rng.usize(..1 << rng.clone().u32(4..17)));
                let offset = if rng.bool() { model.len() } else { rng.usize(..model.len() + 9000) };
                file.write_all_at(&data, offset as u64).unwrap();
                model.resize(model.len().max(offset + data.len()), 0);
                model[offset..][..data.len()].copy_from_slice(&data);
            }
            if (round, burst) == (6, 20) {
                cluster.kill([Node::Server(2)]);
            }
            let start = rng.usize(..=model.len());
            let mut part = vec![0; (model.len() - start).min(50_000)];
            match rng.u8(..4) {
                0 => assert_eq!(file.metadata().unwrap().size(), model.len() as u64),
                1 => {
                    file.set_len(start as u64).unwrap();
                    model.truncate(start);
                }
                2 => {
                    file.read_exact_at(&mut part, start as u64).unwrap();
                    assert!(model[start..].starts_with(&part), "round {round}, burst {burst}");
                }
                _ => {}
            }
        }
        assert!(fs::read(cluster.path(1, &name)).unwrap() == model, "round {round}");
        file.sync_all().unwrap();
    }
}
