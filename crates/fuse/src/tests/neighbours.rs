//! Two mounts on one machine, which share the fate of their file locks.

use fuser::LockOwner;
use fuser::LockType::{Unlock, Write};
use parking_lot::Mutex;
use sixfold_fs::{Error, HardWait, Neighbours, WeakestLock};
use sixfold_protocol::timing::FORWARD_OVER_AFTER;

use super::file_locks::{set_flock, try_flock};
use super::*;
use crate::ops::{FileLocks, WHOLE_FILE};

const SECOND: Duration = Duration::from_secs(1);

/// Simulated mounts have a clock each, so the times in this page are those of the reader's.
struct Page {
    own: Arc<Mutex<Option<WeakestLock>>>,
    other: Arc<Mutex<Option<WeakestLock>>>,
    /// By how many nanoseconds the other's clock is ahead.
    lead: i64,
}

impl Neighbours for Page {
    fn publish(&self, own: Option<WeakestLock>) {
        let shifted =
            |lock: WeakestLock| sixfold_protocol::Instant(lock.sure_until.0.strict_add_signed(self.lead));
        *self.own.lock() = own.map(|lock| WeakestLock { sure_until: shifted(lock), ..lock });
    }

    fn weakest_lock(&self) -> Option<WeakestLock> {
        *self.other.lock()
    }

    fn exist(&self) -> bool {
        true
    }
}

/// Mounts 0 and 1 are neighbours, and the first has the file's lock. Mount 2 is on another machine.
fn locked_beside_a_neighbour(seed: u64) -> Studio {
    let mut studio = Studio::new(seed, 0, &[libc::O_RDWR; 3]);
    studio.stage.pass(8 * SECOND);
    let slots = [(); 2].map(|()| Arc::default());
    for (own, other) in [(0, 1), (1, 0)] {
        let [client, theirs] = [own, other].map(|index: usize| studio.machines[index].mount.client.clone());
        let lead = theirs.now().0.wrapping_sub(client.now().0) as i64;
        client.share_fate_with(Arc::new(Page {
            own: Arc::clone(&slots[own]),
            other: Arc::clone(&slots[other]),
            lead,
        }));
        studio.stage.start(studio.machines[own].host, async move {
            loop {
                client.sleep(SECOND).await;
                client.renew_file_locks();
            }
        });
    }
    assert_eq!(try_flock(&mut studio, 0, Write), Ok(()));
    studio
}

#[test]
fn a_hard_mount_waits_with_its_neighbours_lock_through_an_outage() {
    let mut studio = locked_beside_a_neighbour(0);
    studio.stage.stop_servers(0..6);
    studio.stage.pass(10 * SECOND);
    let machine = studio.machines[1].clone();
    let host = machine.host;
    let write = studio
        .stage
        .start(host, HardWait::default().around(Box::pin(async move { write_at(&machine, 0, 1).await })));
    studio.stage.pass(60 * SECOND);
    studio.stage.start_servers(0..6);
    succeed(studio.stage.finish(write));
}

#[test]
fn no_change_lands_after_a_silent_neighbours_lock_has_gone_to_another_machine() {
    on_seeds(|seed| {
        let mut studio = locked_beside_a_neighbour(seed);
        let (file, Machine { host, mount, .. }) = (studio.file, studio.machines[1].clone());
        let appends = studio.stage.start(host, async move {
            loop {
                match mount.client.append(file, Bytes::from_static(b"x")).await {
                    Ok(_) => mount.client.sleep(SECOND / 20).await,
                    Err(error) => return error,
                }
            }
        });
        studio.stage.pass(Duration::from_millis(37 * seed));
        studio.stage.pause(studio.machines[0].host, true);
        while try_flock(&mut studio, 2, Write).is_err() {
            studio.stage.pass(SECOND / 10);
        }
        let size =
            |studio: &mut Studio| studio.on(2, async move |it| Ok(it.mount.client.stat(file).await?.size));
        let before = size(&mut studio);
        studio.stage.pause(studio.machines[0].host, false);
        assert_eq!(studio.stage.finish(appends), Error::FileLockLost(file));
        assert!(before > 0 && size(&mut studio) == before, "a change has landed under the next holder");
        assert_eq!(try_flock(&mut studio, 0, Unlock), Err(Errno::EIO));
        studio.on(1, async |machine| write_at(&machine, 0, 1).await);
    });
}

/// The unlock waits behind another call of its owner's, which cannot be committed.
#[test]
fn a_lock_is_given_up_only_once_no_change_of_a_neighbours_can_start() {
    let mut studio = locked_beside_a_neighbour(0);
    let (file, holder) = (studio.file, studio.machines[0].clone());
    studio.stage.stop_servers(0..2);
    studio.stage.pass(2 * SECOND);
    let [client, neighbour] = [0, 1].map(|index| studio.machines[index].mount.client.clone());
    let owner = FileLocks::new(holder.mount.clone(), None).owner(LockOwner(1), true);
    let lock = client.own_file_lock(file, owner, &WHOLE_FILE).unwrap();
    let (serial, caller) = (lock.serial, client.clone());
    let slow = Box::pin(async move { caller.try_file_lock(file, lock).await });
    studio.stage.start(holder.host, HardWait::default().around(slow));
    studio.stage.pass(SECOND);
    studio.stage.start(holder.host, set_flock(&holder, (file, 1), Unlock, None));
    let (began, mut allowed_at) = (studio.stage.now(), None);
    while !client.with_held_locks(|held| held.has_dropped(serial)) {
        if neighbour.may_start_changes() {
            allowed_at = Some(studio.stage.now());
        }
        studio.stage.pass(SECOND / 100);
        assert!(studio.stage.now() - began < 7 * SECOND, "the lock is kept");
    }
    let margin = studio.stage.now() - allowed_at.unwrap();
    assert!(margin > FORWARD_OVER_AFTER, "a change can start under the next holder");
}
