//! Shared locks that are taken with four servers in reach.

use fuser::LockType::{Read, Unlock, Write};
use fuser::{LockOwner, RequestId};
use parking_lot::Mutex;
use sixfold_fs::inode::FileLock;

use super::file_locks::{flock, flock_request, set_flock, try_flock};
use super::*;
use crate::ops::{FileLocks, WHOLE_FILE};

const SECOND: Duration = Duration::from_secs(1);

/// Machine 0 takes a shared lock while servers 0 and 1 are down.
fn locked_on_four(seed: u64, reader: i32) -> Studio {
    let mut studio = Studio::new(seed, 0, &[reader, libc::O_RDWR]);
    studio.stage.pass(5 * SECOND);
    studio.stage.stop_servers(0..2);
    studio.stage.pass(SECOND);
    assert_eq!(try_flock(&mut studio, 0, Read), Ok(()));
    studio
}

fn may_read(studio: &mut Studio) -> bool {
    studio.on(0, async |machine| Ok(machine.mount.client.confirm_read().await.is_ok()))
}

#[test]
fn no_writer_gets_past_the_lock_when_the_fifth_server_returns() {
    on_seeds(|seed| {
        let mut studio = locked_on_four(seed, [libc::O_RDONLY, READ_ONLY_CREDENTIAL][seed as usize % 2]);
        studio.stage.pass(20 * SECOND);
        studio.stage.start_servers(0..1 + seed as usize / 2 % 2);
        studio.stage.pass(Duration::from_millis(100 * seed));
        assert_eq!(try_flock(&mut studio, 1, Write), Err(Errno::EAGAIN));
        let writer = flock(&mut studio, 1, Write);
        studio.stage.pass(5 * SECOND);
        assert!(writer.try_recv().is_err() && may_read(&mut studio));
        assert_eq!(try_flock(&mut studio, 0, Unlock), Ok(()));
        succeed(studio.stage.finish(writer));
    });
}

#[test]
fn a_reader_that_alone_lacks_the_fifth_server_keeps_a_writer_out() {
    let mut studio = locked_on_four(0, libc::O_RDONLY);
    studio.stage.cut_off_from(studio.machines[0].host, 0..2, true);
    studio.stage.start_servers(0..2);
    assert_eq!(try_flock(&mut studio, 1, Write), Err(Errno::EAGAIN));
    let writer = flock(&mut studio, 1, Write);
    studio.stage.pass(60 * SECOND);
    assert!(writer.try_recv().is_err() && may_read(&mut studio));
    assert_eq!(try_flock(&mut studio, 0, Unlock), Ok(()));
    succeed(studio.stage.finish(writer));
}

#[test]
fn a_reader_that_is_silent_or_cannot_write_yields_and_is_told() {
    for (reader, missed) in [(libc::O_RDONLY, 0..6), (READ_ONLY_CREDENTIAL, 0..2)] {
        let mut studio = locked_on_four(0, reader);
        let (host, began) = (studio.machines[0].host, studio.stage.now());
        studio.stage.cut_off_from(host, missed, true);
        studio.stage.start_servers(0..2);
        let writer = flock(&mut studio, 1, Write);
        succeed(studio.stage.finish(writer));
        assert!(studio.stage.now() - began < 10 * SECOND);
        assert_eq!(try_flock(&mut studio, 1, Unlock), Ok(()));
        studio.stage.cut_off(host, false);
        studio.stage.pass(5 * SECOND);
        assert!(!may_read(&mut studio), "a writer has come and gone unnoticed");
        assert_eq!(try_flock(&mut studio, 0, Unlock), Err(Errno::EIO));
        assert!(may_read(&mut studio));
    }
}

#[test]
fn a_writer_that_the_outage_refuses_keeps_no_reader_out() {
    let mut studio = locked_on_four(0, libc::O_RDONLY);
    assert_eq!(try_flock(&mut studio, 0, Unlock), Ok(()));
    let writer = flock(&mut studio, 1, Write);
    studio.stage.pass(3 * SECOND);
    let began = studio.stage.now();
    assert_eq!(try_flock(&mut studio, 0, Read), Ok(()));
    assert!(studio.stage.now() - began < SECOND);
    assert_eq!(studio.stage.finish(writer).map_err(|failure| failure.errno()), Err(Errno::EROFS));
}

#[test]
fn readers_and_writers_never_overlap_while_two_servers_come_and_go() {
    on_seeds(|seed| {
        let mut studio = Studio::new(seed, 0, &[libc::O_RDWR; 3]);
        let (file, holders) = (studio.file, Arc::new(Mutex::new(Vec::new())));
        let program = |machine: Machine, program: u64, holders: Arc<Mutex<Vec<_>>>| async move {
            let (client, kernel) = (&machine.mount.client, &machine.kernel);
            let (own, until) = ((machine.index, program), client.now() + 20 * SECOND);
            while client.now() < until {
                let kind = if program == 0 { Write } else { Read };
                if set_flock(&machine, (file, program), kind, None).await.is_ok() {
                    let is_alone = holders.lock().iter().all(|(_, other)| (kind, *other) == (Read, Read));
                    assert!(is_alone, "a writer shares the file");
                    holders.lock().push((own, kind));
                    client.sleep(Duration::from_millis(kernel.below(200))).await;
                    client.confirm_read().await.expect("no machine has been silent");
                    holders.lock().retain(|(holder, _)| *holder != own);
                    _ = set_flock(&machine, (file, program), Unlock, None).await;
                }
                client.sleep(Duration::from_millis(kernel.below(600))).await;
            }
        };
        let machines = studio.machines.clone();
        let all = machines.iter().flat_map(|machine| [0, 1].map(|number| (machine, number)));
        let running =
            Vec::from_iter(all.map(|(it, number)| {
                studio.stage.start(it.host, program(it.clone(), number, holders.clone()))
            }));
        for _ in 0..12 {
            let below = |limit| machines[0].kernel.below(limit);
            studio.stage.cut_off_from(machines[below(3) as usize].host, 0..2, below(2) == 0);
            studio.stage.pass(Duration::from_millis(below(3000)));
        }
        running.into_iter().for_each(|program| studio.stage.finish(program));
    });
}

#[test]
fn the_lock_outlasts_a_restart_of_all_servers_beside_a_short_silence() {
    let mut studio = locked_on_four(0, libc::O_RDONLY);
    studio.stage.cut_off(studio.machines[0].host, true);
    studio.stage.stop_servers(2..6);
    studio.stage.start_servers(0..6);
    let (began, is_taken) = (studio.stage.now(), try_flock(&mut studio, 1, Write).is_ok());
    assert!(!is_taken || studio.stage.now() - began >= 6 * SECOND, "a writer has got past");
}

/// Pauses machine 1 until the servers have forgotten its flag, and machine 0 has a lock on four of them, if it can get one.
fn lock_on_four_while_the_writer_is_paused(studio: &mut Studio) -> bool {
    let [reader, writer] = [0, 1].map(|index| studio.machines[index].host);
    studio.stage.pause(writer, true);
    studio.stage.pass(12 * SECOND);
    studio.stage.cut_off_from(reader, 0..2, true);
    studio.stage.pass(8 * SECOND);
    let is_taken = try_flock(studio, 0, Read).is_ok();
    studio.stage.pause(writer, false);
    is_taken
}

#[test]
fn a_writer_that_was_paused_just_after_its_last_lock_asks_again() {
    on_seeds(|seed| {
        let mut studio = Studio::new(seed, 0, &[libc::O_RDWR; 2]);
        studio.stage.pass(8 * SECOND);
        assert_eq!([Write, Unlock].map(|kind| try_flock(&mut studio, 1, kind)), [Ok(()); 2]);
        assert!(lock_on_four_while_the_writer_is_paused(&mut studio));
        assert_eq!(try_flock(&mut studio, 1, Write), Err(Errno::EAGAIN), "a writer has got past");
        assert!(may_read(&mut studio));
    });
}

#[test]
fn a_writer_that_is_paused_at_any_moment_of_its_call_takes_no_readers_lock() {
    let reader_wins = |step: &u64| {
        let mut studio = Studio::new(*step, 0, &[libc::O_RDWR; 2]);
        studio.stage.pass(8 * SECOND);
        let writer = flock(&mut studio, 1, Write);
        studio.stage.pass(Duration::from_micros(50 * step));
        let is_taken = lock_on_four_while_the_writer_is_paused(&mut studio);
        if is_taken {
            studio.stage.pass(10 * SECOND);
            assert!(
                writer.try_recv().is_err() && may_read(&mut studio),
                "a writer has got past at step {step}"
            );
            assert_eq!(try_flock(&mut studio, 0, Unlock), Ok(()));
        }
        succeed(studio.stage.finish(writer));
        is_taken
    };
    assert!((0..60).filter(reader_wins).count() > 0);
}

#[test]
fn a_reader_that_only_two_servers_hear_stops_its_changes() {
    let mut studio = locked_on_four(0, libc::O_RDWR);
    studio.stage.cut_off_from(studio.machines[0].host, 0..4, true);
    studio.stage.start_servers(0..2);
    studio.stage.pass(7 * SECOND);
    let may_change = studio.on(0, async |machine| Ok(machine.mount.client.may_start_changes()));
    assert!(!may_change, "four servers may have let a writer in");
}

#[test]
fn a_question_about_locks_misses_no_silent_reader_after_a_restart() {
    let mut studio = locked_on_four(0, libc::O_RDONLY);
    let (file, reader, asker) = (studio.file, studio.machines[0].host, studio.machines[1].clone());
    studio.stage.cut_off(reader, true);
    studio.stage.stop_servers(2..6);
    studio.stage.start_servers(2..6);
    let locks = Arc::new(FileLocks::new(asker.mount, None));
    let owner = locks.owner(LockOwner(1), true);
    let lock = FileLock { owner, bytes: WHOLE_FILE, exclusive: true, pid: 0, serial: 0 };
    let answer = studio.stage.start(asker.host, locks.test(file, lock));
    studio.stage.pass(3 * SECOND);
    studio.stage.cut_off(reader, false);
    assert_eq!(studio.stage.finish(answer).map_err(|failure| failure.errno()), Err(Errno::ENOLCK));
    assert!(may_read(&mut studio));
}

#[test]
fn a_signal_ends_a_writers_wait_for_readers_that_a_restart_has_forgotten() {
    let mut studio = Studio::new(0, 0, &[libc::O_RDWR]);
    studio.stage.pass(8 * SECOND);
    studio.stage.stop_servers(0..6);
    studio.stage.start_servers(0..6);
    studio.on(0, async |machine| write_at(&machine, 0, 1).await);
    let machine = studio.machines[0].clone();
    let locks = Arc::new(FileLocks::new(machine.mount.clone(), None));
    let request = flock_request(&machine, &locks, (studio.file, 1), Write, Some(RequestId(1)));
    let writer = studio.stage.start(machine.host, locks.clone().set(request));
    studio.stage.pass(SECOND / 10);
    locks.interrupt(RequestId(1));
    studio.stage.pass(SECOND);
    let outcome = writer.try_recv().expect("the wait goes on");
    assert_eq!(outcome.map_err(|failure| failure.errno()), Err(Errno::EINTR));
}
