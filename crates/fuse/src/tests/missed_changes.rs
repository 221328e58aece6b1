//! Changes that a mount hears of late or never: those made while it was out of touch, and its own that have failed.

use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use sixfold_fs::ops::SetAttrs;

use super::{Machine, Studio, on_seeds, resize, succeed, write_at};
use crate::failure::Result;

const SETTLING: Duration = Duration::from_secs(10);

fn chmod(mode: u16) -> SetAttrs {
    SetAttrs { mode: Some(mode), ..SetAttrs::default() }
}

/// The second machine is cut off during two changes. Only the first one's notice is on its way there, since the servers then give up.
fn miss(seed: u64, changes: [SetAttrs; 2]) -> (Studio, Machine) {
    let mut studio = Studio::new(seed, 1000, &[libc::O_WRONLY, libc::O_RDWR]);
    let absent = studio.machines[1].clone();
    studio.stage.pass(Duration::from_millis(2000 + absent.kernel.below(1000)));
    studio.stage.cut_off(absent.host, true);
    for change in changes {
        studio.on(0, async move |machine| machine.kernel.set_attrs(change).await);
    }
    (studio, absent)
}

/// Begins a call on a machine that is cut off, and then brings its links back.
fn call_before_return<T: Send + 'static, F>(
    (mut studio, absent): (Studio, Machine),
    call: impl FnOnce(Machine) -> F,
) -> T
where
    F: Future<Output = Result<T>> + Send + 'static,
{
    let answer = studio.stage.start(absent.host, call(absent.clone()));
    studio.stage.pass(Duration::from_millis(absent.kernel.below(1000)));
    studio.stage.cut_off(absent.host, false);
    succeed(studio.stage.finish(answer))
}

#[test]
fn a_seek_does_not_go_by_a_late_notice() {
    on_seeds(|seed| {
        let sizes = [[0, 5000], [5000, 10]][seed as usize % 2];
        let missed = miss(seed, sizes.map(resize));
        let end = call_before_return(missed, async |machine| machine.kernel.seek_to_end().await);
        assert_eq!(end, sizes[1], "the seek has found an old end");
    });
}

#[test]
fn a_check_of_permissions_does_not_go_by_a_late_notice() {
    on_seeds(|seed| {
        let check = async |Machine { kernel, .. }| kernel.stat().await.map(|_| kernel.mode());
        let mode = call_before_return(miss(seed, [0o644, 0o600].map(chmod)), check);
        assert_eq!(mode, 0o600, "the check has used an old mode");
    });
}

#[test]
fn a_read_at_the_turnstile_does_not_go_by_a_late_notice() {
    on_seeds(|seed| {
        let missed = miss(seed, [0, 5000].map(resize));
        let end = call_before_return(missed, async |machine| machine.kernel.end_of_read().await);
        assert_eq!(end, 5000, "a read would end early");
    });
}

#[test]
fn a_mount_that_keeps_writing_learns_of_a_truncation_that_it_has_missed() {
    on_seeds(|seed| {
        let (mut studio, writer) = miss(seed, [chmod(0o664), resize(100)]);
        let Machine { host, kernel, handle, mount, .. } = writer.clone();
        let writes = studio.stage.start(host, async move {
            let mut answers = Vec::new();
            for round in 0..600 {
                answers.push(kernel.submit(handle, round % 20 * 2, vec![vec![1].into()]).await);
                mount.client.sleep(Duration::from_micros(300)).await;
            }
            futures::future::try_join_all(answers).await
        });
        studio.stage.cut_off(host, false);
        succeed(studio.stage.finish(writes));
        studio.stage.pass(SETTLING);
        assert_eq!(writer.kernel.size(), 100);
    });
}

/// Four servers go on vouching for the mount, and an author gets no notice.
#[test]
fn a_change_that_fails_and_lands_is_seen_on_its_own_machine() {
    let staged = [false; 3].map(AtomicBool::new);
    on_seeds(|seed| {
        let mut studio = Studio::new(seed, 100, &[libc::O_RDWR]);
        let (author, homes) = (studio.machines[0].clone(), studio.file.group().homes());
        studio.on(0, async |machine| write_at(&machine, 0, 1).await);
        studio.stage.pass(Duration::from_secs(2));
        let own = author.clone();
        let changed = studio.stage.start(author.host, async move {
            match seed % 3 {
                0 => write_at(&own, 199, 1).await,
                1 => own.kernel.set_attrs(resize(10)).await,
                _ => own.kernel.set_attrs(chmod(0o600)).await,
            }
        });
        studio.stage.pass(Duration::from_micros(author.kernel.below(2000)));
        studio.stage.deafen(author.host, &homes[..2], true);
        let has_failed = studio.stage.finish(changed).is_err();
        studio.stage.deafen(author.host, &homes[..2], false);
        studio.stage.pass(SETTLING);
        let (file, (host, other)) = (studio.file, studio.stage.add_host());
        let seen = studio.stage.start(host, async move { other.stat(file).await });
        let seen = studio.stage.finish(seen).unwrap();
        assert_eq!((author.kernel.size(), author.kernel.mode()), (seen.size, seen.mode));
        if has_failed && (seen.size, seen.mode) != (100, 0o666) {
            staged[seed as usize % 3].store(true, Ordering::Relaxed);
        }
    });
    assert_eq!(staged.map(AtomicBool::into_inner), [true; 3], "some change has never failed and landed");
}
