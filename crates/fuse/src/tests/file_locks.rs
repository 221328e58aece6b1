//! Lock calls that a fault overtakes.

use fuser::{LockOwner, LockType, RequestId};

use super::*;
use crate::ops::{FileLocks, SetLock, WHOLE_FILE};

type Call = std::sync::mpsc::Receiver<Result<()>>;

/// Begins a `flock` that waits.
pub(super) fn flock(studio: &mut Studio, index: usize, kind: LockType) -> Call {
    begin_flock(studio, index, kind, Some(RequestId(1)))
}

pub(super) fn try_flock(studio: &mut Studio, index: usize, kind: LockType) -> std::result::Result<(), Errno> {
    let call = begin_flock(studio, index, kind, None);
    studio.stage.finish(call).map_err(|failure| failure.errno())
}

fn begin_flock(studio: &mut Studio, index: usize, kind: LockType, wait: Option<RequestId>) -> Call {
    let machine = &studio.machines[index];
    studio.stage.start(machine.host, set_flock(machine, (studio.file, 1), kind, wait))
}

pub(super) fn set_flock(
    machine: &Machine,
    holder: (InodeId, u64),
    kind: LockType,
    wait: Option<RequestId>,
) -> impl Future<Output = Result<()>> + use<> {
    let locks = Arc::new(FileLocks::new(machine.mount.clone(), None));
    let request = flock_request(machine, &locks, holder, kind, wait);
    locks.set(request)
}

pub(super) fn flock_request(
    Machine { mount, handle, .. }: &Machine,
    locks: &FileLocks,
    (inode, program): (InodeId, u64),
    kind: LockType,
    wait: Option<RequestId>,
) -> SetLock {
    let (node, owner) = (mount.handles.node(*handle).unwrap(), locks.owner(LockOwner(program), true));
    SetLock { inode, node, handle: *handle, owner, bytes: WHOLE_FILE, kind, pid: 0, thread: 0, user: 0, wait }
}

#[test]
fn a_lock_that_is_lost_before_its_call_returns_is_waited_for_again() {
    let overtaken = AtomicU64::new(0);
    on_seeds(|seed| {
        let mut studio = Studio::new(seed, 0, &[libc::O_RDWR; 2]);
        let (host, ours) = (studio.machines[0].host, flock(&mut studio, 0, LockType::Write));
        studio.stage.pass(Duration::from_micros(50 * seed));
        if ours.try_recv().is_ok() {
            return;
        }
        studio.stage.pause(host, true);
        studio.stage.pass(Duration::from_millis(100));
        let (began, theirs) = (studio.stage.now(), flock(&mut studio, 1, LockType::Write));
        succeed(studio.stage.finish(theirs));
        overtaken.fetch_add((studio.stage.now() - began > Duration::from_secs(3)).into(), Ordering::Relaxed);
        studio.stage.pause(host, false);
        studio.stage.pass(Duration::from_secs(10));
        assert!(ours.try_recv().is_err(), "the call has returned while another machine has the lock");
        let unlock = flock(&mut studio, 1, LockType::Unlock);
        succeed(studio.stage.finish(unlock));
        succeed(studio.stage.finish(ours));
    });
    assert!(overtaken.into_inner() > 0, "no pause came between a grant and its answer");
}

#[test]
fn a_call_whose_lost_grant_has_kept_another_out_reports_no_plain_refusal() {
    let overtaken = AtomicU64::new(0);
    on_seeds(|seed| {
        let mut studio = Studio::new(seed, 0, &[libc::O_RDWR; 2]);
        let (host, ours) = (studio.machines[0].host, begin_flock(&mut studio, 0, LockType::Write, None));
        studio.stage.pass(Duration::from_micros(50 * seed));
        if ours.try_recv().is_ok() {
            return;
        }
        studio.stage.pause(host, true);
        studio.stage.pass(Duration::from_millis(100));
        if try_flock(&mut studio, 1, LockType::Write) != Err(Errno::EAGAIN) {
            return;
        }
        overtaken.fetch_add(1, Ordering::Relaxed);
        let theirs = flock(&mut studio, 1, LockType::Write);
        succeed(studio.stage.finish(theirs));
        studio.stage.pause(host, false);
        assert_eq!(studio.stage.finish(ours).map_err(|failure| failure.errno()), Err(Errno::EIO));
        // No program has counted on the lock, so the mount goes on.
        studio.on(0, async |machine| write_at(&machine, 0, 1).await);
    });
    assert!(overtaken.into_inner() > 0, "no pause came between a grant and its answer");
}

#[test]
fn a_lock_outlives_its_deleted_file_unless_a_rival_has_had_it() {
    for (has_rival, flags) in [(false, libc::O_RDONLY), (true, libc::O_RDONLY), (false, READ_ONLY_CREDENTIAL)]
    {
        let mut studio = Studio::new(0, 0, &[flags, libc::O_RDWR]);
        let (file, host) = (studio.file, studio.machines[0].host);
        assert_eq!(try_flock(&mut studio, 0, LockType::Read), Ok(()));
        studio.on(1, async |machine| Ok(machine.mount.client.unlink(InodeId::ROOT, NAME).await?));
        studio.stage.pause(host, true);
        if has_rival {
            let theirs = flock(&mut studio, 1, LockType::Write);
            succeed(studio.stage.finish(theirs));
            assert_eq!(try_flock(&mut studio, 1, LockType::Unlock), Ok(()));
        }
        studio.on(1, async |machine| {
            machine.kernel.close(machine.handle).await;
            Ok(())
        });
        studio.stage.pass(Duration::from_secs(120));
        assert!(studio.on(1, async move |machine| Ok(machine.mount.client.stat(file).await.is_err())));
        studio.stage.pause(host, false);
        let works = studio.on(0, async |Machine { mount, .. }| {
            Ok([
                mount.client.confirm_locks(InodeId::ROOT).await.is_ok(),
                mount.client.confirm_read().await.is_ok(),
            ])
        });
        assert_eq!(works, [!has_rival; 2], "with the flags {flags:#x}");
        assert_eq!(try_flock(&mut studio, 0, LockType::Unlock).is_ok(), !has_rival);
    }
}

#[test]
#[ignore = "known issue: readers-lock-fails-in-a-split-set"]
fn a_read_only_waiter_gets_a_dead_machines_lock_while_the_servers_are_split() {
    let mut studio = Studio::new(0, 0, &[libc::O_RDWR, READ_ONLY_CREDENTIAL]);
    assert_eq!(try_flock(&mut studio, 0, LockType::Write), Ok(()));
    let reader = flock(&mut studio, 1, LockType::Read);
    studio.stage.pass(Duration::from_secs(10));
    studio.stage.split_servers(2);
    studio.stage.cut_off(studio.machines[0].host, true);
    studio.stage.pass(Duration::from_secs(10));
    assert!(matches!(reader.try_recv(), Ok(Ok(()))), "the reader has no lock");
}
