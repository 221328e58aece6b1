//! What programs are told of a volume's room, and what they can do once it has none.

use sixfold_fs::{Client, Error, LogError};
use sixfold_protocol::{SET_SIZE, SetId};

use crate::plan::Plan;
use crate::scene::{SECOND, Scene};
use crate::world::Stop;

#[test]
fn the_volumes_size_rides_out_a_restart_and_is_not_given_while_a_set_is_out_of_reach() {
    let mut scene = Scene::with(0, |plan| Plan { sets: 2, ..plan });
    let (mount, second_set) = (scene.mount(), SET_SIZE..2 * SET_SIZE);
    let total = async |client: Client| client.space().await.map(|space| space.total_bytes);
    let before = scene.call(mount, total);

    second_set.clone().for_each(|server| scene.0.stop(server, Stop::Crash));
    let during = scene.call(mount, total);
    assert!(matches!(during, Err(Error::Log(LogError::Unreachable { set: SetId(1), .. }))), "{during:?}");

    let across = scene.start(mount, total);
    scene.pass(SECOND);
    second_set.for_each(|server| scene.0.start(server));
    assert_eq!(scene.wait(across, 10 * SECOND), Some(before));
}
