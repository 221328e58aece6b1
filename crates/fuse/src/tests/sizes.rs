//! What the kernel answers from its own size: the end of a read, `FIONREAD`, and the position after an append.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use sixfold_fs::ops::SetAttrs;

use super::{Machine, ROUNDS, Studio, on_seeds, resize, succeed, write_at};
use crate::failure::Result;
use crate::kernel::page_bytes;

const APPENDS: i32 = libc::O_RDWR | libc::O_APPEND;

async fn append(Machine { kernel, handle, .. }: Machine) -> Result<u64> {
    kernel.write(handle, None, vec![1].into()).await
}

#[test]
fn an_appender_that_is_cut_off_ends_no_read_early_and_waits_for_its_position() {
    on_seeds(|seed| {
        let mut studio = Studio::new(seed, 100, &[libc::O_WRONLY, APPENDS]);
        let appender = studio.machines[1].clone();
        studio.stage.pass(Duration::from_millis(appender.kernel.below(3000)));
        studio.stage.cut_off(appender.host, true);
        studio.on(0, async |machine| write_at(&machine, 199, 1).await);
        assert!(!appender.kernel.ends_reads_before(200), "a read would end early");
        let appended = studio.stage.start(appender.host, append(appender.clone()));
        studio.stage.pass(Duration::from_millis(appender.kernel.below(1000)));
        studio.stage.cut_off(appender.host, false);
        assert_eq!(succeed(studio.stage.finish(appended)), 201);
    });
}

#[test]
fn an_appender_that_stays_cut_off_gets_the_outages_error() {
    let mut studio = Studio::new(0, 100, &[APPENDS]);
    let appender = studio.machines[0].clone();
    studio.stage.cut_off(appender.host, true);
    studio.stage.pass(Duration::from_secs(1));
    let (began, appended) = (studio.stage.now(), studio.stage.start(appender.host, append(appender.clone())));
    assert_eq!(studio.stage.finish(appended).map_err(|failure| failure.errno()), Err(fuser::Errno::EIO));
    assert!(studio.stage.now() - began < Duration::from_secs(20) && appender.kernel.turnstile_is_shut());
    studio.stage.cut_off(appender.host, false);
    studio.stage.pass(Duration::from_secs(10));
    assert_eq!(studio.on(0, append), 101);
}

/// Makes an append a second before the end of a long outage, and another after it. Returns what the first one got.
fn append_as_an_outage_ends(is_hard: bool) -> std::result::Result<u64, fuser::Errno> {
    let mut studio = Studio::new(0, 100, &[APPENDS]);
    let appender = studio.machines[0].clone();
    if is_hard {
        appender.mount.make_hard();
    }
    studio.stage.stop_servers(0..3);
    studio.stage.pass(Duration::from_secs(30));
    let appended = studio.stage.start(appender.host, append(appender.clone()));
    studio.stage.pass(Duration::from_secs(1));
    studio.stage.start_servers(0..3);
    let first = studio.stage.finish(appended).map_err(|failure| failure.errno());
    studio.stage.pass(Duration::from_secs(10));
    assert_eq!(studio.on(0, append), 101 + u64::from(first.is_ok()));
    first
}

#[test]
fn an_append_near_the_end_of_a_long_outage_is_not_refused() {
    assert_eq!(append_as_an_outage_ends(false), Ok(101), "the append has failed");
}

#[test]
fn on_a_hard_mount_such_an_append_gets_its_position() {
    assert_eq!(append_as_an_outage_ends(true), Ok(101), "the position is wrong");
}

#[test]
#[ignore = "known issue: append-position-after-a-pause"]
fn an_append_gets_its_position_after_an_extension_that_its_mount_has_missed() {
    let mut studio = Studio::new(0, 100, &[libc::O_WRONLY, libc::O_WRONLY | libc::O_APPEND]);
    let appender = studio.machines[1].clone();
    studio.stage.cut_off(appender.host, true);
    studio.on(0, async |machine| write_at(&machine, 199, 1).await);
    let appended = studio.stage.start(appender.host, append(appender.clone()));
    studio.stage.cut_off(appender.host, false);
    assert_eq!(succeed(studio.stage.finish(appended)), 201, "the position is wrong");
}

#[test]
fn a_seek_fails_if_the_kernel_does_not_take_the_size() {
    let mut studio = Studio::new(0, 100, &[libc::O_WRONLY; 2]);
    let Machine { host, kernel, .. } = studio.machines[1].clone();
    kernel.starve_refreshes(Duration::from_secs(60));
    studio.on(0, async |machine| machine.kernel.set_attrs(resize(10)).await);
    let seek = studio.stage.start(host, async move { kernel.seek_to_end().await });
    assert_eq!(studio.stage.finish(seek).map_err(|failure| failure.errno()), Err(fuser::Errno::EIO));
    studio.stage.pass(Duration::from_secs(60));
    assert_eq!(studio.on(1, async |machine| machine.kernel.seek_to_end().await), 10);
}

/// The servers wait for longer than that.
#[test]
fn a_truncation_waits_for_a_kernel_that_is_slow_to_take_it() {
    let mut studio = Studio::new(0, 100, &[libc::O_WRONLY; 2]);
    studio.stage.pass(Duration::from_secs(3));
    studio.machines[1].kernel.starve_refreshes(Duration::from_millis(570));
    studio.on(0, async |machine| machine.kernel.set_attrs(resize(10)).await);
    assert_eq!(studio.machines[1].kernel.size(), 10);
}

/// The fault is on the page that is cut, or on one beyond it.
#[test]
fn a_truncation_beside_a_fault_leaves_no_old_count_and_no_old_position() {
    on_seeds(|seed| {
        let mut studio = Studio::new(seed, 0, &[libc::O_WRONLY, APPENDS]);
        let appender = studio.machines[1].clone();
        for round in 0..ROUNDS {
            studio.on(0, async |machine| write_at(&machine, 9999, 1).await);
            let Machine { kernel, mount, .. } = appender.clone();
            let fault = studio.stage.start(appender.host, async move {
                mount.client.sleep(Duration::from_micros(kernel.below(3000))).await;
                kernel.touch(u64::from(round % 2) * 9000, |byte| byte).await
            });
            studio.on(0, async |machine| machine.kernel.set_attrs(resize(100)).await);
            assert_eq!(appender.kernel.size() as u32, 100, "FIONREAD would be wrong");
            assert_eq!(studio.on(1, append), 101);
            succeed(studio.stage.finish(fault));
        }
    });
}

/// So many `threads` keep appending on one machine, while another truncates the file.
fn append_beside_a_truncation(threads: usize) {
    on_seeds(|seed| {
        let mut studio = Studio::new(seed, 1000, &[libc::O_WRONLY, libc::O_WRONLY | libc::O_APPEND]);
        let is_cut = Arc::new(AtomicBool::new(false));
        let appenders = Vec::from_iter((0..threads).map(|_| {
            let (machine, is_cut) = (studio.machines[1].clone(), is_cut.clone());
            studio.stage.start(machine.host, async move {
                for _ in 0..ROUNDS {
                    let is_after = is_cut.load(Ordering::Relaxed);
                    assert!(
                        append(machine.clone()).await? < 1000 || !is_after,
                        "the append began at an old size"
                    );
                }
                Ok(())
            })
        }));
        studio.on(0, async |machine| machine.kernel.set_attrs(resize(10)).await);
        is_cut.store(true, Ordering::Relaxed);
        appenders.into_iter().for_each(|appender| succeed(studio.stage.finish(appender)));
    });
}

#[test]
fn a_busy_appender_finds_its_position_again_after_a_truncation_elsewhere() {
    append_beside_a_truncation(1);
}

#[test]
fn so_do_appenders_that_queue_for_the_inodes_lock() {
    append_beside_a_truncation(2);
}

#[test]
fn a_kernel_has_its_own_extension_once_a_write_elsewhere_up_to_that_end_has_returned() {
    on_seeds(|seed| {
        let mut studio = Studio::new(seed, 0, &[libc::O_RDWR, libc::O_WRONLY]);
        let extender = studio.machines[0].clone();
        for end in (1..=u64::from(ROUNDS)).map(|round| 10 * round) {
            let own = extender.clone();
            let extended = studio.stage.start(own.host, async move { write_at(&own, end - 1, 1).await });
            studio.stage.pass(Duration::from_micros(extender.kernel.below(2000)));
            studio.on(1, async move |machine| write_at(&machine, end - 1, 2).await);
            assert_eq!(extender.kernel.size(), end, "a read would end early");
            succeed(studio.stage.finish(extended));
        }
    });
}

#[test]
fn a_kernel_has_its_own_append_once_another_machine_has_seen_it() {
    on_seeds(|seed| {
        let mut studio = Studio::new(seed, 0, &[APPENDS, libc::O_RDONLY]);
        let appender = studio.machines[0].clone();
        for round in 0..ROUNDS {
            let appended = studio.stage.start(appender.host, append(appender.clone()));
            studio.stage.pass(Duration::from_micros(appender.kernel.below(2000)));
            let seen =
                studio.on(
                    1,
                    async move |Machine { kernel, .. }| {
                        if round % 2 == 0 { kernel.seek_to_end().await } else { kernel.stat().await }
                    },
                );
            assert!(appender.kernel.size() >= seen, "a read would miss the append");
            succeed(studio.stage.finish(appended));
        }
    });
}

#[test]
fn so_has_a_kernel_the_size_to_which_it_truncates_a_file_upwards() {
    on_seeds(|seed| {
        let mut studio = Studio::new(seed, 0, &[libc::O_RDWR, libc::O_RDONLY]);
        let Machine { host, kernel, .. } = studio.machines[0].clone();
        for size in 1..=u64::from(ROUNDS) {
            let own = kernel.clone();
            let resized = studio.stage.start(host, async move { own.set_attrs(resize(size)).await });
            studio.stage.pass(Duration::from_micros(kernel.below(2000)));
            kernel.delay_notifications(Duration::from_millis(5));
            let seen = studio.on(1, async |machine| machine.kernel.stat().await);
            assert!(kernel.size() >= seen, "a read would miss the new bytes");
            succeed(studio.stage.finish(resized));
        }
    });
}

#[test]
fn a_seek_beside_busy_appenders_is_prompt_and_shows_no_size_that_a_slow_kernel_lacks() {
    on_seeds(|seed| {
        let only_appends = libc::O_WRONLY | libc::O_APPEND;
        let flags = [libc::O_RDONLY, libc::O_RDONLY, APPENDS, only_appends, only_appends, only_appends];
        let mut studio = Studio::new(seed, 0, &flags);
        let is_over = Arc::new(AtomicBool::new(false));
        let appenders = Vec::from_iter(studio.machines[2..].iter().map(|machine| {
            let (machine, is_over) = (machine.clone(), is_over.clone());
            studio.stage.start(machine.host, async move {
                while !is_over.load(Ordering::Relaxed) {
                    append(machine.clone()).await?;
                }
                Ok(())
            })
        }));
        let [slow, appending] = [1, 2].map(|index| studio.machines[index].kernel.clone());
        for _ in 0..ROUNDS {
            slow.delay_notifications(Duration::from_micros(slow.below(4000)));
            studio.stage.pass(Duration::from_micros(slow.below(2000)));
            let began = studio.stage.now();
            let seen = studio.on(0, async |machine| machine.kernel.seek_to_end().await);
            assert!(slow.size().min(appending.size()) >= seen, "a read would miss an append");
            assert!(studio.stage.now() - began < Duration::from_millis(100), "the seek has starved");
        }
        is_over.store(true, Ordering::Relaxed);
        appenders.into_iter().for_each(|appender| succeed(studio.stage.finish(appender)));
    });
}

#[test]
fn the_notice_of_a_machines_own_append_leaves_it_its_earlier_pages() {
    let mut studio = Studio::new(0, 2 * page_bytes(), &[libc::O_RDONLY]);
    studio.on(0, async |Machine { kernel, .. }| {
        let appender = kernel.open(libc::O_WRONLY | libc::O_APPEND).await?;
        kernel.touch(0, |byte| byte).await?;
        kernel.write(appender, None, vec![1].into()).await
    });
    assert!(studio.machines[0].kernel.has_pages());
}

#[test]
#[ignore = "known issue: silent-holders-add-up"]
fn machines_that_fall_silent_one_by_one_hold_no_append_up_for_a_second() {
    let mut studio = Studio::new(0, 0, &[libc::O_WRONLY | libc::O_APPEND; 4]);
    let [first, second, early, late] = [0, 1, 2, 3].map(|index| studio.machines[index].clone());
    studio.stage.pass(Duration::from_secs(10));
    studio.stage.cut_off(early.host, true);
    let _ahead = studio.stage.start(first.host, append(first));
    studio.stage.pass(Duration::from_millis(20));
    let (began, appended) = (studio.stage.now(), studio.stage.start(second.host, append(second)));
    studio.stage.pass(Duration::from_millis(550));
    studio.stage.cut_off(late.host, true);
    succeed(studio.stage.finish(appended));
    assert!(studio.stage.now() - began < Duration::from_secs(1), "the waits have added up");
}

/// The first write is answered after the second has taken the inode's lock, so no barrier can show that it is over.
#[test]
fn a_truncation_is_not_held_up_by_two_writes_that_overlap_elsewhere() {
    on_seeds(|seed| {
        let mut studio = Studio::new(seed, 100, &[libc::O_WRONLY; 2]);
        let (writer, began) = (studio.machines[1].clone(), studio.stage.now());
        let writes = studio.stage.start(writer.host, async move {
            let second = async {
                writer.mount.client.sleep(Duration::from_micros(writer.kernel.below(2000))).await;
                write_at(&writer, 50, 1).await
            };
            let first = writer.kernel.submit(writer.handle, 20, vec![vec![1].into()]).await;
            futures::future::join(first, second).await.1
        });
        studio.stage.pass(Duration::from_micros(studio.machines[0].kernel.below(1000)));
        studio.on(0, async |machine| machine.kernel.set_attrs(resize(10)).await);
        succeed(studio.stage.finish(writes));
        assert!(
            studio.stage.now() - began < Duration::from_millis(300),
            "a notice has waited for its time limit"
        );
    });
}

#[test]
fn a_fault_by_a_racing_appender_takes_no_second() {
    let mut studio = Studio::new(0, 0, &[APPENDS; 3]);
    for _ in 0..ROUNDS {
        studio.everywhere(1, async |machine, _| append(machine).await.map(drop));
    }
    assert_eq!(studio.machines[0].kernel.size(), 3 * u64::from(ROUNDS));
    let began = studio.stage.now();
    assert_eq!(studio.on(0, async |machine| machine.kernel.touch(0, |byte| byte).await), 1);
    assert!(studio.stage.now() - began < Duration::from_secs(1));
}

/// The appender's file has been opened with these `flags`.
fn append_beside_truncations_and_faults(flags: i32) {
    on_seeds(|seed| {
        let mut studio = Studio::new(seed, 1000, &[libc::O_WRONLY, flags]);
        studio.everywhere(3, async |machine, thread| {
            for _ in 0..ROUNDS / 4 {
                match (machine.index, thread) {
                    (0, 0) => machine.kernel.set_attrs(resize(1 + machine.kernel.below(1000))).await?,
                    (0, _) => {}
                    (_, 0) => _ = machine.kernel.touch(0, |byte| byte).await?,
                    _ => _ = append(machine.clone()).await?,
                }
                machine.mount.client.sleep(Duration::from_micros(machine.kernel.below(20_000))).await;
            }
            Ok(())
        });
    });
}

#[test]
fn no_append_is_refused_beside_truncations_and_faults() {
    append_beside_truncations_and_faults(APPENDS);
}

#[test]
fn nor_is_one_whose_file_got_o_append_from_fcntl() {
    append_beside_truncations_and_faults(libc::O_RDWR);
}

/// `access` and `chdir` ask for the attributes, and then go by the kernel's copy. The end of a write voids that reply.
#[test]
fn a_check_goes_by_no_old_mode_although_refreshes_are_held_up() {
    let mut studio = Studio::new(0, 100, &[libc::O_WRONLY; 2]);
    let checker = studio.machines[1].clone();
    checker.kernel.starve_refreshes(Duration::from_secs(5));
    studio.on(0, async |machine| {
        machine.kernel.set_attrs(SetAttrs { mode: Some(0o600), ..SetAttrs::default() }).await
    });
    let kernel = checker.kernel.clone();
    let check = studio.stage.start(checker.host, async move { kernel.stat().await.map(|_| kernel.mode()) });
    studio.on(1, async |machine| write_at(&machine, 0, 1).await);
    assert_eq!(succeed(studio.stage.finish(check)), 0o600, "the check has used the old mode");
}

#[test]
fn an_append_that_overlaps_nothing_gets_its_position_after_a_race() {
    let mut studio = Studio::new(0, 0, &[APPENDS; 3]);
    for _ in 0..ROUNDS {
        studio.everywhere(1, async |machine, _| append(machine).await.map(drop));
    }
    assert_eq!(studio.on(0, append), 3 * u64::from(ROUNDS) + 1, "the position is wrong");
}

#[test]
fn changes_of_mode_hold_up_no_append_to_a_mapped_file() {
    on_seeds(|seed| {
        Studio::new(seed, 100, &[APPENDS; 3]).everywhere(3, async |machine, thread| {
            let Machine { kernel, mount, .. } = &machine;
            for round in 0..ROUNDS / 2 {
                let (began, mode) = (mount.client.now(), Some(0o600 | u16::from(round)));
                match thread {
                    0 => _ = append(machine.clone()).await?,
                    1 => _ = kernel.touch(0, |byte| byte).await?,
                    _ => kernel.set_attrs(SetAttrs { mode, ..SetAttrs::default() }).await?,
                }
                assert!(mount.client.now() - began < Duration::from_millis(600), "a call has stalled");
                mount.client.sleep(Duration::from_micros(kernel.below(30_000))).await;
            }
            Ok(())
        });
    });
}
