//! Truncations of a file that other machines have open: their turns, and the holds that those ask for.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use sixfold_fs::ops::{SetAttrs, TurnId};
use sixfold_fs::{Error, HardWait};

use super::kernel::SimKernel;
use super::{Machine, READ_ONLY_CREDENTIAL, ROUNDS, Studio, on_seeds, resize, succeed, write_at};
use crate::failure::Result;

pub(super) const LOGS: i32 = libc::O_WRONLY | libc::O_APPEND;

pub(super) async fn append(Machine { kernel, handle, .. }: &Machine) -> Result<u64> {
    kernel.write(*handle, None, vec![1].into()).await
}

async fn close(Machine { kernel, handle, .. }: Machine) -> Result<()> {
    kernel.close(handle).await;
    Ok(())
}

pub(super) async fn dawdle(Machine { kernel, mount, .. }: &Machine) {
    mount.client.sleep(Duration::from_micros(kernel.below(10_000))).await;
}

/// In each round, so many `truncators` cut the file by 100 bytes. The next machine appends from three threads, and the rest have
/// faults. The first machine may first make a store.
fn append_beside_truncations(flags: &[i32], truncators: usize, stores: bool) {
    on_seeds(|seed| {
        let mut studio = Studio::new(seed, 4000, flags);
        let (returned, all) = (Arc::new(AtomicU64::new(4000)), studio.machines.clone());
        for size in (30..40).rev().map(|hundreds| 100 * hundreds) {
            studio.everywhere(3, |machine, thread| {
                let (returned, all, kernel) = (returned.clone(), all.clone(), machine.kernel.clone());
                async move {
                    dawdle(&machine).await;
                    if machine.index < truncators && thread == 0 {
                        if stores {
                            kernel.touch(0, |byte| !byte).await?;
                        }
                        kernel.set_attrs(resize(size)).await?;
                        returned.store(size, Ordering::Relaxed);
                    }
                    for _ in (0..4).filter(|_| machine.index == truncators) {
                        let (cut_to, position) = (returned.load(Ordering::Relaxed), append(&machine).await?);
                        assert!(position < cut_to + 100, "the append began at an old size");
                        let lacks_it = |other: &Machine| other.kernel.size() < position;
                        assert!(
                            cut_to > size || truncators > 1 || !all.iter().any(lacks_it),
                            "a load would fail"
                        );
                    }
                    for _ in (0..8).filter(|_| machine.index > truncators) {
                        kernel.touch(0, |byte| byte).await?;
                        dawdle(&machine).await;
                    }
                    Ok(())
                }
            });
        }
    });
}

#[test]
fn appends_and_mappings_are_right_beside_a_truncation() {
    append_beside_truncations(&[libc::O_WRONLY, LOGS, libc::O_RDWR, READ_ONLY_CREDENTIAL], 1, false);
}

#[test]
fn appends_are_right_beside_rival_truncations() {
    append_beside_truncations(
        &[libc::O_WRONLY, libc::O_WRONLY, libc::O_RDWR, LOGS, libc::O_RDONLY],
        3,
        false,
    );
}

#[test]
#[ignore = "known issue: cut-without-a-hold"]
fn appends_are_right_beside_a_truncation_by_a_machine_that_has_stores() {
    append_beside_truncations(&[libc::O_RDWR, LOGS], 1, true);
}

#[test]
#[ignore = "known issue: cut-without-a-hold"]
fn a_kernel_that_truncates_has_the_size_that_a_rival_has_set() {
    on_seeds(|seed| {
        let mut studio = Studio::new(seed, 1000, &[libc::O_WRONLY; 2]);
        let all = studio.machines.clone();
        studio.everywhere(1, |machine, _| {
            let rival = all[1 - machine.index].kernel.clone();
            async move {
                machine.kernel.set_attrs(resize(10)).await?;
                assert_eq!(rival.size(), 10, "FIONREAD would be wrong");
                Ok(())
            }
        });
    });
}

#[test]
fn a_file_that_is_opened_during_a_truncation_gets_its_positions() {
    on_seeds(|seed| {
        let mut studio = Studio::new(seed, 4000, &[libc::O_WRONLY, libc::O_RDONLY, libc::O_RDONLY]);
        let opener = studio.machines[1].clone();
        for index in 1..2 + seed as usize % 2 {
            studio.on(index, close);
        }
        studio.stage.pass(Duration::from_secs(3));
        let returned = Arc::new(AtomicU64::new(4000));
        let (own, delay) = (returned.clone(), Duration::from_micros(opener.kernel.below(10_000)));
        let appends = studio.stage.start(opener.host, async move {
            dawdle(&opener).await;
            let opener = Machine { handle: opener.kernel.open(LOGS).await?, ..opener };
            let thread = async |_| {
                for _ in 0..10 {
                    let cut_to = own.load(Ordering::Relaxed);
                    assert!(append(&opener).await? < cut_to + 100, "the append began at an old size");
                }
                Ok(())
            };
            futures::future::try_join_all((0..3).map(thread)).await
        });
        studio.stage.pass(delay);
        studio.on(0, async |machine| machine.kernel.set_attrs(resize(10)).await);
        returned.store(10, Ordering::Relaxed);
        succeed(studio.stage.finish(appends));
    });
}

/// Either the machine that truncates or a bystander is cut off, at any moment of the turn.
#[test]
fn a_machine_that_falls_silent_in_a_turn_holds_no_append_up_for_a_second() {
    on_seeds(|seed| {
        let mut studio = Studio::new(seed, 4000, &[libc::O_WRONLY, LOGS, LOGS]);
        studio.stage.pass(Duration::from_secs(3));
        let Machine { host, kernel, .. } = studio.machines[0].clone();
        let delay = Duration::from_micros(kernel.below(15_000));
        let _truncation = studio.stage.start(host, async move { kernel.set_attrs(resize(10)).await });
        studio.stage.pass(delay);
        studio.stage.cut_off(studio.machines[seed as usize % 2].host, true);
        for _ in 0..10 {
            let began = studio.stage.now();
            studio.on(2, async |machine| append(&machine).await);
            assert!(studio.stage.now() - began < Duration::from_secs(1));
        }
    });
}

#[test]
fn a_create_that_finds_a_busy_log_holds_no_append_up() {
    on_seeds(|seed| {
        let mut studio = Studio::new(seed, 0, &[LOGS; 4]);
        studio.on(0, close);
        studio.stage.pass(Duration::from_secs(20));
        studio.everywhere(1, async |mut machine, _| {
            if machine.index == 0 {
                dawdle(&machine).await;
                machine.handle = machine.kernel.create(LOGS).await?;
            }
            for _ in 0..10 {
                let began = machine.mount.client.now();
                append(&machine).await?;
                assert!(
                    machine.mount.client.now() - began < Duration::from_millis(200),
                    "an append has waited"
                );
            }
            Ok(())
        });
        assert!(studio.machines.iter().all(|machine| machine.kernel.size() == 40));
    });
}

#[test]
fn a_truncation_takes_no_turn_once_the_others_have_closed_the_file() {
    on_seeds(|seed| {
        let mut studio = Studio::new(seed, 0, &[libc::O_WRONLY, LOGS]);
        studio.on(1, close);
        for _ in 0..ROUNDS {
            studio.on(0, async |machine| write_at(&machine, 99, 1).await);
            studio.on(0, async |machine| machine.kernel.set_attrs(resize(10)).await);
        }
        let file = studio.file;
        assert_eq!(studio.on(0, async move |it| Ok(it.mount.client.stat(file).await?.turn)), TurnId(0));
    });
}

#[test]
fn no_call_starves_beside_truncations_by_machines_that_have_stores() {
    on_seeds(|seed| {
        Studio::new(seed, 9000, &[libc::O_RDWR; 3]).everywhere(4, async |machine, thread| {
            let Machine { kernel, mount, .. } = &machine;
            let end = mount.client.now() + Duration::from_secs(2);
            while let began = mount.client.now()
                && began < end
            {
                kernel.touch(0, |byte| !byte).await?;
                match thread {
                    0 => dawdle(&machine).await,
                    1 => kernel.msync().await?,
                    2 => write_at(&machine, 100, 1).await?,
                    _ => kernel.set_attrs(resize(8192 + kernel.below(8000))).await?,
                }
                kernel.wake().await;
                let took = mount.client.now() - began;
                assert!(took < Duration::from_millis(600), "a call of kind {thread} has taken {took:?}");
            }
            Ok(())
        });
    });
}

/// Two or three servers stop at any moment of the turn, for a minute. Every other truncation is on a hard mount.
#[test]
fn an_outage_in_a_turn_fails_calls_in_time_unless_their_mount_is_hard() {
    on_seeds(|seed| {
        let (mut studio, is_hard) = (Studio::new(seed, 4000, &[libc::O_WRONLY, LOGS]), seed % 2 == 0);
        let (Machine { host, kernel, mount, .. }, down) =
            (studio.machines[0].clone(), if seed % 4 < 2 { 0..2 } else { 0..3 });
        is_hard.then(|| mount.make_hard());
        let (delay, wait) =
            (kernel.below(12_000), if is_hard { HardWait::default() } else { HardWait::soft() });
        let truncation = Box::pin(async move { kernel.set_attrs(resize(10)).await });
        let truncation = studio.stage.start(host, wait.around(truncation));
        studio.stage.pass(Duration::from_micros(delay));
        studio.stage.stop_servers(down.clone());
        let began = studio.stage.now();
        assert!(studio.on(1, async |machine| Ok(append(&machine).await.is_err())));
        assert!(studio.stage.now() - began < Duration::from_secs(25), "an append has hung");
        studio.stage.pass(Duration::from_secs(60));
        assert!(is_hard || truncation.try_recv().is_ok(), "the truncation has hung");
        studio.stage.start_servers(down);
        is_hard.then(|| succeed(studio.stage.finish(truncation)));
        studio.stage.pass(Duration::from_secs(10));
        assert_eq!(studio.on(1, async |machine| append(&machine).await), studio.contents().len() as u64);
    });
}

/// The mount is cut off at any moment of the turn. Only an error whose outcome is known becomes `EINTR`.
#[test]
fn a_signal_leaves_no_truncation_on_a_hard_mount_in_doubt() {
    on_seeds(|seed| {
        let mut studio = Studio::new(seed, 4000, &[libc::O_WRONLY, LOGS]);
        let Machine { host, kernel, mount, .. } = studio.machines[0].clone();
        mount.make_hard();
        let (delay, wait) = (kernel.below(6000), HardWait::default());
        let truncation = Box::pin(async move { kernel.set_attrs(resize(10)).await });
        let truncation = studio.stage.start(host, wait.clone().around(truncation));
        studio.stage.pass(Duration::from_micros(delay));
        studio.stage.cut_off(host, true);
        wait.interrupt_in_outage();
        studio.stage.pass(Duration::from_secs(60));
        studio.stage.cut_off(host, false);
        let failure = studio.stage.finish(truncation).err();
        let error = failure.as_ref().and_then(|failure| failure.cluster_error());
        assert!(!error.is_some_and(Error::is_unknown), "the truncation would get EIO");
        assert_eq!(studio.contents().len(), if failure.is_some() { 4000 } else { 10 });
    });
}

/// One machine writes so many MiB in one call, with an append behind it, and another shortens the file meanwhile.
fn append_behind_a_long_write(seed: u64, length: usize, rest: Duration) {
    let (old, new) = (1 << 31, 1 << 30);
    let mut studio = Studio::new(seed, old, &[libc::O_WRONLY; 2]);
    let (writer, pieces) = (studio.machines[1].clone(), vec![vec![1; 1 << 20].into(); length]);
    let Machine { host, kernel, handle, .. } = writer.clone();
    let write =
        studio.stage.start(host, async move { kernel.write_pieces(handle, Some(0), pieces, rest).await });
    studio.stage.pass(Duration::from_millis(1));
    let position = studio.stage.start(host, async move { append(&writer).await });
    studio.on(0, async move |machine| machine.kernel.set_attrs(resize(new)).await);
    succeed(studio.stage.finish(write));
    let (position, file) = (succeed(studio.stage.finish(position)), studio.file);
    let size = studio.on(0, async move |machine| Ok(machine.mount.client.stat(file).await?.size));
    assert_eq!(position, if size == new { old + 1 } else { size }, "the append began at an old size");
}

#[test]
fn an_append_behind_a_long_write_is_right_beside_a_truncation() {
    (0..24).for_each(|seed| append_behind_a_long_write(seed, 9 + seed as usize / 3, Duration::ZERO));
}

#[test]
fn a_truncation_outwaits_a_write_of_two_minutes() {
    append_behind_a_long_write(0, 60, Duration::from_secs(2));
}

#[test]
#[ignore = "known issue: truncation-behind-a-long-write"]
fn a_truncation_does_not_wait_for_all_of_a_long_write_elsewhere() {
    let mut studio = Studio::new(0, 1 << 30, &[libc::O_WRONLY; 2]);
    let Machine { host, kernel, handle, .. } = studio.machines[1].clone();
    let (pieces, rest) = (vec![vec![1; 1 << 20].into(); 40], Duration::from_millis(50));
    let write =
        studio.stage.start(host, async move { kernel.write_pieces(handle, Some(0), pieces, rest).await });
    studio.stage.pass(2 * rest);
    let began = studio.stage.now();
    studio.on(0, async |machine| machine.kernel.set_attrs(resize(1 << 29)).await);
    assert!(studio.stage.now() - began < Duration::from_secs(1), "the truncation has waited");
    assert_eq!(studio.machines[1].kernel.size(), 1 << 29);
    assert_eq!(succeed(studio.stage.finish(write)), 40 << 20);
}

/// A client that takes no turns, as in an urgent truncation, cuts the file and writes beyond the cut, beside a busy mapping. The
/// `check` gets the mapper's size after each of the two.
fn cut_without_a_turn(check: fn([u64; 2])) {
    on_seeds(|seed| {
        let mut studio = Studio::new(seed, 3001, &[libc::O_RDONLY]);
        let (mapper, file, (host, client)) =
            (studio.machines[0].clone(), studio.file, studio.stage.add_host());
        let kernel = mapper.kernel.clone();
        let _loads = studio.stage.start(mapper.host, async move {
            while mapper.kernel.touch(0, |byte| byte).await.is_ok() {
                mapper.kernel.wake().await;
            }
        });
        let rounds = studio.stage.start(host, async move {
            for _ in 0..ROUNDS {
                let cut = client.set_attrs(file, resize(100)).await.map(|_| kernel.size())?;
                check([cut, client.write(file, 3000, vec![1].into()).await.map(|()| kernel.size())?]);
            }
            Ok(())
        });
        succeed(studio.stage.finish(rounds));
    });
}

#[test]
fn a_mapping_has_a_write_that_follows_a_cut_without_a_turn() {
    cut_without_a_turn(|[_, written]| assert_eq!(written, 3001, "a load would fail"));
}

#[test]
#[ignore = "known issue: cut-without-a-hold"]
fn a_kernel_has_the_size_of_a_cut_without_a_turn() {
    cut_without_a_turn(|[cut, _]| assert_eq!(cut, 100, "FIONREAD would be wrong"));
}

/// A page-in that holds a cut up is answered without a lease, and its file may be closed before the cut has ended.
#[test]
fn no_page_of_a_cut_outlasts_the_last_close() {
    async fn load(kernel: &SimKernel, offset: u64) -> Result<u8> {
        let handle = kernel.open(libc::O_RDONLY).await?;
        kernel.fault(offset).await.inspect(|_| kernel.release(handle))
    }
    on_seeds(|seed| {
        let mut studio = Studio::new(seed, 3001, &[libc::O_RDWR, libc::O_RDONLY]);
        let Machine { kernel, handle, .. } = &studio.machines[1];
        kernel.release(*handle);
        kernel.delay_returns_of_refreshes(Duration::from_millis(seed));
        for round in 1..=ROUNDS / 2 {
            studio.everywhere(1, async |machine, _| {
                let kernel = &machine.kernel;
                for size in (100..106).rev().filter(|_| machine.index == 0) {
                    kernel.touch(0, |byte| !byte).await?;
                    kernel.set_attrs(resize(size)).await?;
                    dawdle(&machine).await;
                }
                while machine.index == 1 && kernel.stat().await? > 100 {
                    load(kernel, 0).await?;
                    kernel.wake().await;
                }
                Ok(())
            });
            studio.on(0, async move |machine| write_at(&machine, 3000, round).await);
            assert_eq!(studio.on(1, async |it| load(&it.kernel, 3000).await), round, "a page is stale");
        }
    });
}

/// In each round, the machines with these `flags` play their `parts` at about one time, beside a last machine that keeps
/// mapping the file afresh. A part gets that machine too.
fn beside_a_mapper<F>(flags: &[i32], part: impl Fn(Machine, Machine) -> F + Copy + Send + Sync + 'static)
where
    F: Future<Output = Result<()>> + Send + 'static,
{
    on_seeds(|seed| {
        let mut studio = Studio::new(seed, 3001, &[flags, &[libc::O_RDWR]].concat());
        let mapper = studio.machines[flags.len()].clone();
        for _ in 0..ROUNDS / 2 {
            studio.on(0, async |machine| write_at(&machine, 3000, 1).await);
            studio.everywhere(2, |machine, thread| {
                let mapper = mapper.clone();
                async move {
                    dawdle(&machine).await;
                    if thread == 0 {
                        return part(machine, mapper).await;
                    }
                    for _ in (0..4).filter(|_| machine.index == mapper.index) {
                        machine.kernel.map().await;
                        machine.kernel.fault(0).await?;
                        dawdle(&machine).await;
                    }
                    Ok(())
                }
            });
        }
    });
}

/// The mapper's kernel takes no smaller size during its own truncation or `chmod`, and so cuts after the other's turn.
#[test]
fn a_mapping_has_a_write_that_follows_rival_changes() {
    beside_a_mapper(&[libc::O_WRONLY; 2], async |machine, mapper| {
        let kernel = &machine.kernel;
        match machine.index {
            0 => kernel.set_attrs(resize(100)).await,
            1 => {
                for offset in 3000..3004 {
                    write_at(&machine, offset, 1).await?;
                    let loaded = mapper.kernel.size();
                    assert!(loaded >= kernel.stat().await?, "a load would fail");
                    dawdle(&machine).await;
                }
                Ok(())
            }
            _ if kernel.below(2) == 0 => kernel.set_attrs(resize(200)).await,
            _ => kernel.set_attrs(SetAttrs { mode: Some(0o666), ..SetAttrs::default() }).await,
        }
    });
}

/// The first machine keeps its lease while it has stores and a truncation is unanswered, so the mapper's cut cannot end.
#[test]
#[ignore = "known issue: raise-behind-cut"]
fn a_mapping_has_an_extension_by_a_machine_that_has_stores() {
    beside_a_mapper(&[libc::O_RDWR], async |Machine { index, kernel, .. }, mapper| {
        for size in [100, 3001].repeat(8).into_iter().filter(|_| index == 0) {
            kernel.touch(0, |byte| !byte).await?;
            kernel.set_attrs(resize(size)).await?;
            assert!(mapper.kernel.size() >= size, "a load would fail");
        }
        Ok(())
    });
}

/// The first machine empties the file, with stores or without. The last finds it empty, by its own size or by asking.
#[test]
fn no_kernel_sends_bytes_that_another_has_found_cut_off() {
    on_seeds(|seed| {
        let mut studio = Studio::new(seed, 3000, &[libc::O_RDWR, libc::O_RDONLY, libc::O_RDONLY]);
        let all = studio.machines.clone();
        for round in 0..ROUNDS {
            studio.on(0, async |machine| write_at(&machine, 2999, 1).await);
            studio.on(usize::from(round % 2), async move |it| {
                it.kernel.touch(0, |byte| byte ^ (round % 4 == 0) as u8).await
            });
            studio.everywhere(1, |Machine { index, kernel, .. }, _| {
                let sender = all[usize::from(round % 2)].kernel.clone();
                async move {
                    if index == 0 {
                        kernel.set_attrs(resize(0)).await?;
                    } else if index == 2 {
                        while if seed % 2 == 0 { kernel.size() } else { kernel.stat().await? } > 0 {
                            kernel.wake().await;
                        }
                        assert!(
                            sender.size() == 0 || !sender.has_pages() || sender.turnstile_is_shut(),
                            "old bytes would be sent"
                        );
                    }
                    Ok(())
                }
            });
        }
    });
}

/// Whoever gives the kernel another size cuts the pages, and the mount does not see when a program has done that.
#[test]
fn no_program_gives_the_kernel_the_size_of_a_closed_file() {
    on_seeds(|seed| {
        let flags = if seed % 2 == 0 { libc::O_RDONLY } else { READ_ONLY_CREDENTIAL };
        let mut studio = Studio::new(seed, 3000, &[libc::O_WRONLY, flags]);
        let Machine { kernel, handle, .. } = studio.machines[1].clone();
        kernel.release(handle);
        studio.stage.pass(Duration::from_secs(10));
        studio.on(0, async |machine| machine.kernel.set_attrs(resize(100)).await);
        assert_eq!((studio.on(1, async |machine| machine.kernel.stat().await), kernel.size()), (100, 3000));
        let chmod = SetAttrs { mode: Some(0o644), ..SetAttrs::default() };
        studio.on(0, async move |machine| machine.kernel.set_attrs(chmod).await);
        assert_eq!((studio.on(1, async |machine| machine.kernel.stat().await), kernel.mode()), (100, 0o644));
        studio.on(1, async |machine| machine.kernel.open(libc::O_RDONLY).await);
        assert_eq!(kernel.size(), 100);
    });
}

/// The stores come from a second thread, which can have a page-in that the first one's cut waits for.
#[test]
#[ignore = "known issue: raise-behind-cut"]
fn a_mapping_has_an_extension_by_a_machine_with_two_threads_that_store() {
    beside_a_mapper(&[libc::O_RDWR], async |Machine { index, kernel, .. }, mapper| {
        let resizes = async {
            for size in [100, 3001].repeat(8).into_iter().filter(|_| index == 0) {
                kernel.set_attrs(resize(size)).await?;
                assert!(mapper.kernel.size() >= size, "a load would fail");
            }
            Ok(())
        };
        let stores = async {
            for _ in (0..400).filter(|_| index == 0) {
                kernel.touch(0, |byte| !byte).await?;
                kernel.wake().await;
            }
            Ok(())
        };
        futures::future::try_join(resizes, stores).await.map(drop)
    });
}
