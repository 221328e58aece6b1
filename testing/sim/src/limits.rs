//! What an ordinary user can make very large, with no fault.

use sixfold_fs::inode::Kind;
use sixfold_fs::{Error, Rename};

use crate::plan::Plan;
use crate::scene::{ROOT, SECOND, Scene, new};

#[test]
fn a_move_into_a_deep_tree_ends_and_is_refused_beyond_the_limit() {
    let mut scene = Scene::new(0);
    let (maker, mover) = (scene.mount(), scene.mount());
    let deepest = (0..4096).fold(ROOT, |dir, _| scene.create(maker, dir, "d", new(Kind::Directory)));
    let too_deep = scene.create(maker, deepest, "d", new(Kind::Directory));
    scene.create(maker, ROOT, "moved", new(Kind::Directory));
    for (into, expected) in [(too_deep, Err(Error::NameTooLong)), (deepest, Ok(()))] {
        let moved = scene.call(mover, async move |client| {
            client.rename(ROOT, "moved".into(), into, "moved".into(), Rename::Replace).await
        });
        assert_eq!(moved, expected);
        scene.pass(SECOND);
    }
}

/// The network is so slow, and the cache so small, that garbage collection aborts every attempt during its walk.
#[test]
fn a_call_whose_every_attempt_is_aborted_ends_at_its_deadline() {
    let mut scene = Scene::with(0, |plan| Plan { network_micros: 20_000, cache_bytes: 16 << 10, ..plan });
    let mount = scene.mount();
    let deepest = (0..400).fold(ROOT, |dir, _| scene.create(mount, dir, "d", new(Kind::Directory)));
    scene.create(mount, ROOT, "moved", new(Kind::Directory));
    let rename = scene.start(mount, async move |client| {
        client.rename(ROOT, "moved".into(), deepest, "moved".into(), Rename::Replace).await
    });
    assert_eq!(scene.wait(rename, 1000 * SECOND), Some(Err(Error::TooManyRetries(deepest))));
}
