//! A mount is cut off with more open files than it can make its kernel ask about in a moment.

use std::time::Duration;

use fuser::{INodeNo, OpenFlags};
use sixfold_protocol::InodeId;

use super::{Machine, READ_ONLY_CREDENTIAL, Studio, write_at};
use crate::caller::Requester;
use crate::ops::Place;

const OTHERS: usize = 2500;

/// Gives how long an extension of the last file takes, and the size that the reader's kernel has by then.
fn extend_beside_a_silent_reader(flags: i32, has_closed_others: bool) -> (Duration, u64) {
    let mut studio = Studio::after(OTHERS, 0, 100, &[libc::O_WRONLY, flags]);
    studio.on(1, async move |Machine { mount, .. }| {
        let (caller, mut handles) = (Requester { uid: 1, gid: 1, thread: 1 << 24 }, Vec::new());
        for other in 0..OTHERS {
            let place = Place { dir: InodeId::ROOT, node: INodeNo::ROOT, name: other.to_string().into() };
            let node =
                mount.clone().lookup(place, Requester { thread: caller.thread + 1, ..caller }).await?.ino;
            handles
                .push(mount.clone().open(InodeId(node.0), node, OpenFlags(libc::O_RDONLY), caller).await?.0);
        }
        handles.into_iter().filter(|_| has_closed_others).for_each(|handle| drop(mount.handles.take(handle)));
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
    (studio.stage.now() - began, kernel.size())
}

#[test]
fn a_kernel_that_is_cut_off_with_many_open_files_ends_no_read_early() {
    let (took, size) = extend_beside_a_silent_reader(libc::O_RDONLY, false);
    assert!(size >= 200, "a read would end early");
    assert!(took < Duration::from_millis(1300), "the write took {took:?}");
}

#[test]
#[ignore = "known issue: heavy-reader"]
fn a_silent_reader_of_many_files_holds_nobody_up_for_a_second() {
    let (took, _) = extend_beside_a_silent_reader(libc::O_RDONLY, false);
    assert!(took < Duration::from_secs(1), "the write took {took:?}");
}

#[test]
fn a_silent_reader_that_has_closed_its_many_files_holds_nobody_up_for_a_second() {
    let (took, _) = extend_beside_a_silent_reader(libc::O_RDONLY, true);
    assert!(took < Duration::from_secs(1), "the write took {took:?}");
}

#[test]
#[ignore = "known issue: many-open-files"]
fn a_kernel_that_is_cut_off_with_many_open_files_and_a_read_only_credential_ends_no_read_early() {
    let (_, size) = extend_beside_a_silent_reader(READ_ONLY_CREDENTIAL, false);
    assert!(size >= 200, "a read would end early");
}
