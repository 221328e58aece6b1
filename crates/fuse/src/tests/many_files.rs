//! A mount is cut off with more open files than it could tell its kernel of in a moment.

use std::time::Duration;

use fuser::{INodeNo, OpenFlags};
use sixfold_protocol::InodeId;
use sixfold_protocol::timing::{PING_GAP_MAX, SWEEP_TIME, VOUCH_MIN};

use super::{Machine, READ_ONLY_CREDENTIAL, Studio, write_at};
use crate::caller::Requester;
use crate::ops::{Place, Position};

const OTHERS: usize = 2500;

/// What the reader does with the other files.
#[derive(Clone, Copy, PartialEq)]
enum Others {
    Closed,
    Open,
    Mapped,
}

/// Gives how long an extension of the last file takes, and whether the reader's kernel would then give an old end or page.
fn extend_beside_a_silent_reader(flags: i32, others: Others) -> (Duration, bool) {
    let mut studio = Studio::after(OTHERS, 0, 100, &[libc::O_WRONLY, flags]);
    studio.on(1, async move |Machine { mount, kernel, .. }| {
        let (caller, mut handles) = (Requester { uid: 1, gid: 1, thread: 1 << 24 }, Vec::new());
        for other in 0..OTHERS {
            let place = Place { dir: InodeId::ROOT, node: INodeNo::ROOT, name: other.to_string().into() };
            let node =
                mount.clone().lookup(place, Requester { thread: caller.thread + 1, ..caller }).await?.ino;
            handles
                .push(mount.clone().open(InodeId(node.0), node, OpenFlags(libc::O_RDONLY), caller).await?.0);
            if others == Others::Mapped {
                mount.clone().page_in(Position { inode: InodeId(node.0), node, offset: 0 }, 1, 0).await?;
            }
        }
        if others == Others::Mapped {
            kernel.touch(0, |byte| byte).await?;
        }
        handles
            .into_iter()
            .filter(|_| others == Others::Closed)
            .for_each(|handle| drop(mount.handles.take(handle)));
        Ok(())
    });
    studio.stage.pass(Duration::from_secs(15));
    // The longest wait comes just after a pong.
    studio.on(1, async |Machine { mount, .. }| {
        let heard = || mount.client.present_until(InodeId::ROOT.set(), mount.client.now());
        let before = heard();
        while heard() == before {
            mount.client.sleep(Duration::from_millis(5)).await;
        }
        Ok(())
    });
    let (Machine { host, kernel, .. }, began) = (studio.machines[1].clone(), studio.stage.now());
    studio.stage.cut_off(host, true);
    studio.on(0, async |machine| write_at(&machine, 199, 1).await);
    (studio.stage.now() - began, kernel.ends_reads_before(200) || kernel.has_pages())
}

#[test]
fn a_kernel_that_is_cut_off_with_many_open_files_ends_no_read_early() {
    let (took, ends_early) = extend_beside_a_silent_reader(libc::O_RDONLY, Others::Open);
    assert!(!ends_early, "a read would end early");
    assert!(took < Duration::from_millis(1300), "the write took {took:?}");
}

#[test]
fn a_silent_reader_of_many_files_holds_nobody_up_for_a_second() {
    let (took, _) = extend_beside_a_silent_reader(libc::O_RDONLY, Others::Open);
    assert!(took < Duration::from_secs(1), "the write took {took:?}");
}

#[test]
fn a_silent_reader_that_has_closed_its_many_files_holds_nobody_up_for_a_second() {
    let (took, _) = extend_beside_a_silent_reader(libc::O_RDONLY, Others::Closed);
    assert!(took < Duration::from_secs(1), "the write took {took:?}");
}

#[test]
fn a_kernel_that_is_cut_off_with_many_open_files_and_a_read_only_credential_ends_no_read_early() {
    let (_, ends_early) = extend_beside_a_silent_reader(READ_ONLY_CREDENTIAL, Others::Open);
    assert!(!ends_early, "a read would end early");
}

#[test]
fn a_kernel_that_is_cut_off_with_many_pages_keeps_none() {
    assert!(!extend_beside_a_silent_reader(libc::O_RDONLY, Others::Mapped).1, "a page is stale");
}

#[test]
#[ignore = "known issue: heavy-reader"]
fn a_silent_reader_of_many_pages_holds_nobody_up_for_a_second() {
    let (took, _) = extend_beside_a_silent_reader(libc::O_RDONLY, Others::Mapped);
    assert!(took < Duration::from_secs(1), "the write took {took:?}");
}

#[test]
fn a_kernel_that_is_cut_off_with_many_pages_and_a_read_only_credential_keeps_none() {
    assert!(!extend_beside_a_silent_reader(READ_ONLY_CREDENTIAL, Others::Mapped).1, "a page is stale");
}

/// The reader needs all the time that its limit on pages allows for.
fn write_beside_a_long_sweep(restarts_servers: bool) {
    let mut studio = Studio::new(0, 100, &[libc::O_WRONLY, libc::O_RDONLY]);
    studio.on(1, async |Machine { kernel, .. }| kernel.touch(0, |byte| byte).await);
    studio.stage.pass(Duration::from_secs(1));
    let Machine { host, kernel, .. } = studio.machines[1].clone();
    kernel.delay_notifications(SWEEP_TIME + VOUCH_MIN - PING_GAP_MAX);
    studio.stage.cut_off(host, true);
    if restarts_servers {
        studio.stage.stop_servers(0..6);
        studio.stage.start_servers(0..6);
    }
    studio.on(0, async |machine| write_at(&machine, 0, 1).await);
    assert!(!kernel.has_pages(), "a page is stale");
}

#[test]
fn a_write_waits_for_the_sweep_of_a_mount_that_is_cut_off() {
    write_beside_a_long_sweep(false);
}

#[test]
fn a_write_waits_for_such_a_sweep_although_the_servers_have_restarted() {
    write_beside_a_long_sweep(true);
}
