//! Copies that the kernel makes from its pages.

use std::time::Duration;

use fuser::Errno;

use super::{Machine, Studio, succeed, write_at};
use crate::failure::Result;

/// Gives how long the mount has taken to refuse a copy.
async fn refusal(Machine { kernel, mount, handle, .. }: Machine) -> Result<Duration> {
    let began = mount.client.now();
    assert_eq!(kernel.ask_for_copy(handle, 0..10, 50).await.map_err(|it| it.errno()), Err(Errno::EOPNOTSUPP));
    Ok(mount.client.now() - began)
}

/// A signal that comes meanwhile makes the kernel start again, with the source's pages cached.
#[test]
fn a_copy_that_starts_again_waits_for_no_server_unless_its_source_has_changed() {
    let mut studio = Studio::new(0, 100, &[libc::O_RDWR, libc::O_WRONLY]);
    for writer in [1, 0, 1] {
        studio.on(writer, async |machine| write_at(&machine, 0, 1).await);
        studio.on(0, async |machine| machine.kernel.fault(0).await);
        assert_ne!(studio.on(0, refusal), Duration::ZERO, "old bytes would be copied");
        assert_eq!(studio.on(0, refusal), Duration::ZERO, "a timer could starve the copy");
    }
}

#[test]
#[ignore = "known issue: zeroes-behind-an-append"]
fn a_sender_that_loses_its_processor_sends_no_zeroes_for_an_append() {
    let mut studio = Studio::new(0, 0, &[libc::O_WRONLY, libc::O_RDONLY]);
    studio.on(0, async |machine| write_at(&machine, 0, 1).await);
    studio.on(1, async |machine| machine.kernel.send(Duration::ZERO).await);
    let Machine { host, kernel, .. } = studio.machines[1].clone();
    let sent = studio.stage.start(host, async move { kernel.send(Duration::from_millis(50)).await });
    studio.on(0, async |machine| write_at(&machine, 1, 1).await);
    assert!(!succeed(studio.stage.finish(sent)).contains(&0), "zeroes are sent");
}
