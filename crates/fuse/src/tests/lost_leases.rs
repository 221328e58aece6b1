//! A mount loses its exclusive page lease, or cannot take one.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use fuser::INodeNo;
use futures::future::try_join_all;
use sixfold_fs::HardWait;
use sixfold_fs::inode::{FILE_LOCKS_MAX, FileLock, FileLockOwner};
use sixfold_protocol::InodeId;
use sixfold_protocol::reference::Flags;

use super::{Machine, SEEDS, Studio, resize, succeed, write_at};
use crate::failure::Result;
use crate::kernel::page_bytes;

/// Has the first machine repeat an `edit` beside faults that have so many `tries`, and pauses it at any moment while the second writes a 7
/// at `offset`. All calls must soon go on, and the first machine's page must be the file's.
fn pause_during<F>(
    (flags, tries): (i32, u32),
    offset: u64,
    edit: impl Fn(Machine) -> F + Copy + Send + 'static,
) where
    F: Future<Output = Result<()>> + Send + 'static,
{
    for seed in 0..5 * SEEDS {
        let mut studio = Studio::new(seed, 1000, &[flags, libc::O_WRONLY]);
        let (paused, is_over) = (studio.machines[0].clone(), Arc::new(AtomicBool::new(false)));
        let threads = [true, false].map(|is_editor| {
            let (machine, is_over) = (paused.clone(), is_over.clone());
            studio.stage.start(paused.host, async move {
                let kernel = &machine.kernel;
                while !is_over.load(Ordering::Relaxed) {
                    if is_editor {
                        edit(machine.clone()).await?;
                    } else {
                        kernel.map().await;
                        assert!(kernel.fault_with(tries, 0).await.is_ok(), "a load would fail");
                    }
                    kernel.wake().await;
                }
                Ok(())
            })
        });
        studio.stage.pass(Duration::from_micros(20_000 + paused.kernel.below(50_000)));
        studio.stage.pause(paused.host, true);
        is_over.store(true, Ordering::Relaxed);
        studio.on(1, async move |machine| write_at(&machine, offset, 7).await);
        studio.on(1, async move |machine| write_at(&machine, 50, 7).await);
        studio.stage.pause(paused.host, false);
        let (resumed_at, kernel) = (studio.stage.now(), paused.kernel.clone());
        // A page that has the second write must have the first.
        let misses_write = studio.stage.start(paused.host, async move {
            let page = kernel.first_page().await;
            page.is_some_and(|page| page[50] == 7 && page[offset as usize] != 7)
        });
        for thread in threads {
            succeed(studio.stage.finish(thread));
        }
        assert!(studio.stage.now() - resumed_at < Duration::from_secs(3), "a call has hung");

        studio.stage.pass(Duration::from_secs(1));
        let mut contents = studio.contents().to_vec();
        let loaded = studio.on(0, async move |it| it.kernel.touch(offset, |byte| byte).await);
        assert_eq!(loaded, *contents.get(offset as usize).unwrap_or(&0), "the page lacks a write");
        assert!(loaded != 7 || !studio.stage.finish(misses_write), "a load would miss a write");
        studio.on(0, async |it| it.kernel.open(libc::O_RDWR).await);
        studio.on(0, async |it| it.kernel.touch(0, |_| 1).await.and(it.kernel.msync().await));
        contents[0] = 1;
        assert!(studio.contents() == contents, "a write-back has undone a write");
    }
}

fn pause_during_a_truncation(tries: u32) {
    pause_during((libc::O_RDWR, tries), 2000, async |it: Machine| {
        it.kernel.set_attrs(resize(100 + it.kernel.below(1000))).await
    });
}

#[test]
fn a_truncation_outlives_its_lease() {
    pause_during_a_truncation(3);
}

#[test]
#[ignore = "known issue: raise-behind-cut"]
fn so_does_a_fault_beside_it_that_has_two_tries() {
    pause_during_a_truncation(2);
}

/// Beside a mapping that could take stores, the hole would be refused.
#[test]
fn a_hole_outlives_its_lease_and_spares_a_later_write() {
    pause_during((libc::O_RDONLY, 2), 150, async |it: Machine| it.kernel.punch(100..200).await);
}

/// The mount has other files to catch up with first.
#[test]
fn stores_after_a_pause_spare_the_appends_that_their_mount_has_missed() {
    const OTHERS: usize = 1500;
    for seed in 0..3 {
        let mut studio = Studio::after(OTHERS, seed, 100, &[libc::O_RDWR, libc::O_WRONLY | libc::O_APPEND]);
        let paused = studio.machines[0].host;
        let others = studio.on(1, async |Machine { mount, .. }| {
            let mut others = Vec::new();
            for other in 0..OTHERS {
                let entry = mount.client.entry(InodeId::ROOT, &other.to_string().into()).await?;
                others.push(entry.unwrap().inode);
            }
            Ok(others)
        });
        let client = studio.machines[0].mount.client.clone();
        let _references = Vec::from_iter(others.iter().map(|&other| client.refer(other, Flags::SIZE)));
        studio.stage.pass(Duration::from_secs(1));
        studio.on(0, async |it| it.kernel.touch(0, |byte| byte).await);
        studio.stage.pause(paused, true);
        // The first ones' notices wait in the mount's sockets, and the later ones have none.
        for _ in 0..10 {
            studio.stage.pass(Duration::from_millis(200));
            studio.on(1, async |it| it.kernel.write(it.handle, None, vec![7; 10].into()).await);
        }
        studio.on(1, async move |Machine { mount, .. }| {
            Ok(try_join_all(others.iter().map(|&other| mount.client.set_attrs(other, resize(1)))).await?)
        });
        studio.stage.pause(paused, false);
        studio.on(0, async |Machine { kernel, .. }| {
            while kernel.has_pages() {
                kernel.wake().await;
            }
            for _ in 0..50 {
                kernel.touch(0, |count| count + 1).await?;
                kernel.msync().await?;
            }
            Ok(())
        });
        assert_eq!(studio.contents()[100..], [7; 100], "an append has been zeroed");
    }
}

#[test]
fn a_kernel_that_is_cut_off_with_the_exclusive_lease_ends_no_read_early() {
    for seed in 0..SEEDS {
        let mut studio = Studio::new(seed, 100, &[libc::O_WRONLY, libc::O_RDWR]);
        let Machine { host, kernel, .. } = studio.machines[1].clone();
        studio.on(1, async |it| it.kernel.touch(0, |byte| byte).await);
        studio.stage.cut_off(host, true);
        studio.on(0, async |machine| write_at(&machine, 199, 1).await);
        assert!(!kernel.has_pages() && !kernel.ends_reads_before(200), "a read would end early");
    }
}

/// The set can only be read from after the writer's lock, and its pages are from before the seal.
#[test]
fn no_writer_of_sealed_memory_stores_without_a_sealed_lease() {
    let mut studio = Studio::new(0, 100, &[libc::O_RDWR]);
    let node = INodeNo(studio.file.0);
    studio
        .on(0, async move |it| it.kernel.touch(0, |byte| byte).await.and(it.mount.seal_pages(node, 0).await));
    studio.stage.pass(Duration::from_secs(1));
    studio.stage.stop_servers(0..2);
    assert!(studio.on(0, async |it| Ok(it.kernel.touch(0, |_| 1).await.is_err())));
    studio.stage.start_servers(0..2);
    studio.stage.pass(Duration::from_secs(10));
    assert!(studio.on(0, async move |it| it.kernel.touch(0, |_| 1).await.map(|_| it.mount.is_sealed(node))));
}

#[test]
fn a_file_with_all_the_owners_of_locks_that_it_may_have_can_be_mapped() {
    let mut studio = Studio::new(0, 100, &[libc::O_RDWR; 2]);
    let file = studio.file;
    for token in 0..FILE_LOCKS_MAX as u64 {
        studio.on(0, async move |Machine { mount, .. }| {
            let owner = FileLockOwner { client: mount.client.id(), token, flock: false };
            let lock = FileLock { owner, bytes: token..token + 1, exclusive: true, pid: 0, serial: 0 };
            Ok(mount.client.try_file_lock(file, lock).await?)
        });
    }
    assert!(studio.on(1, async |it| Ok(it.kernel.touch(0, |byte| byte).await.is_ok())), "a load has failed");
}

fn load_with_two_servers_down(flags: i32) {
    let mut studio = Studio::new(0, 100, &[flags]);
    studio.stage.stop_servers(0..2);
    studio.on(0, async |it| it.kernel.read(it.handle).await);
    assert!(studio.on(0, async |it| Ok(it.kernel.touch(0, |byte| byte).await.is_ok())), "a load has failed");
}

#[test]
fn a_set_that_can_only_be_read_serves_a_mapping() {
    load_with_two_servers_down(libc::O_RDONLY);
}

#[test]
#[ignore = "known issue: loads-wait-with-two-down"]
fn so_it_does_if_the_file_is_open_to_write() {
    load_with_two_servers_down(libc::O_RDWR);
}

#[test]
fn a_page_that_was_read_in_an_outage_shows_another_machines_later_stores() {
    for (seed, seconds) in (0..5).flat_map(|seed| [(seed, 1), (seed, 30)]) {
        let mut studio = Studio::new(seed, 1, &[libc::O_RDWR, libc::O_RDONLY]);
        let reader = studio.machines[1].clone();
        studio.on(0, async |it| it.kernel.touch(0, |_| 1).await);
        studio.stage.pass(Duration::from_secs(1));
        studio.stage.stop_servers(0..2);
        studio.stage.pass(Duration::from_secs(seconds) / 2);
        let load = studio.stage.start(reader.host, async move { reader.kernel.touch(0, |byte| byte).await });
        studio.stage.pass(Duration::from_secs(seconds) / 2);
        studio.stage.start_servers(0..2);
        let loaded = succeed(studio.stage.finish(load));
        assert_eq!(loaded, 1, "an outage has hidden a store");
        studio.stage.pass(Duration::from_secs(10));
        studio.on(0, async |it| it.kernel.touch(0, |_| 2).await);
        assert_eq!(studio.on(1, async |it| it.kernel.touch(0, |byte| byte).await), 2, "the page is stale");
    }
}

/// The write-back is that of a `munmap`, which cannot fail.
#[test]
fn stores_outlast_an_outage_that_their_calls_do_not() {
    for stopped in [0..2, 0..6] {
        let mut studio = Studio::new(0, 1, &[libc::O_RDWR]);
        let node = INodeNo(studio.file.0);
        studio.on(0, async |it| it.kernel.touch(0, |_| 7).await);
        studio.stage.stop_servers(stopped.clone());
        studio.on(0, async move |it| {
            _ = it.kernel.msync().await;
            assert!(it.mount.await_stores(node).await.is_err(), "an fsync has succeeded with no servers");
            it.kernel.map().await;
            assert!(
                it.kernel.touch(0, |byte| byte).await.is_err()
                    && it.kernel.set_attrs(resize(9)).await.is_err()
            );
            Ok(())
        });
        studio.stage.pass(Duration::from_secs(200));
        studio.stage.start_servers(stopped);
        studio.stage.pass(Duration::from_secs(30));
        assert_eq!(studio.contents()[..], [7], "the store is lost");
        studio.on(0, async move |it| it.mount.await_stores(node).await);
    }
}

/// Two machines each store a byte and sync it, in a set that can only be read for 20 s.
fn store_in_an_outage(is_hard: bool) {
    let mut studio = Studio::new(0, 2, &[libc::O_RDWR; 2]);
    let node = INodeNo(studio.file.0);
    studio.stage.stop_servers(0..2);
    let stores = Vec::from_iter(studio.machines.clone().into_iter().map(|it| {
        studio.stage.start(it.host, async move {
            if is_hard {
                it.mount.make_hard();
            }
            it.kernel.touch(it.index as u64, |_| 1).await?;
            it.kernel.msync().await?;
            it.mount.await_stores(node).await
        })
    }));
    studio.stage.pass(Duration::from_secs(20));
    studio.stage.start_servers(0..2);
    assert!(stores.into_iter().all(|store| studio.stage.finish(store).is_ok()), "a store is lost");
    assert_eq!(studio.contents()[..], [1, 1]);
}

#[test]
fn two_hard_mounts_keep_their_stores_in_a_set_that_can_only_be_read() {
    store_in_an_outage(true);
}

#[test]
fn two_soft_mounts_keep_their_stores_in_a_set_that_can_only_be_read() {
    store_in_an_outage(false);
}

#[test]
fn a_truncation_that_waits_for_its_servers_keeps_no_page_beyond_the_lease() {
    for (is_hard, delay) in [(true, 0), (true, 3500), (false, 3500)] {
        let mut studio = Studio::new(0, 3 * page_bytes(), &[libc::O_RDWR, libc::O_WRONLY]);
        let Machine { host, kernel, mount, .. } = studio.machines[0].clone();
        studio.on(0, async |it| {
            it.kernel.touch(0, |_| 1).await.and(it.kernel.touch(page_bytes(), |byte| byte).await)
        });
        studio.stage.cut_off(host, true);
        studio.stage.pass(Duration::from_millis(delay));
        let own = kernel.clone();
        let truncation = Box::pin(async move { own.set_attrs(resize(4 * page_bytes())).await });
        is_hard.then(|| mount.make_hard());
        let wait = if is_hard { HardWait::default() } else { HardWait::soft() };
        let _truncation = studio.stage.start(host, wait.around(truncation));
        studio.on(1, async |machine| write_at(&machine, page_bytes(), 7).await);
        assert!(!kernel.has_pages(), "a load would give old bytes");
    }
}

#[test]
fn a_mount_with_all_the_holders_of_locks_that_it_may_have_can_map_a_file() {
    let mut studio = Studio::new(0, 100, &[libc::O_RDWR]);
    studio.machines[0].mount.client.with_held_locks(|held| {
        while held.has_room() {
            held.issue();
        }
    });
    assert!(studio.on(0, async |it| Ok(it.kernel.touch(0, |byte| byte).await.is_ok())), "a load has failed");
}
