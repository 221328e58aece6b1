//! Recoveries that must decide, and soon.

use super::*;
use crate::world::{Bait, Trap};

/// A reader begins a recovery on four servers, as one does whose other two connections are a moment late. One of the four begins a
/// repair just before it is asked for its promise. Then nothing is amiss any more. Seed 5016566 met this with no fault at all.
#[test]
fn a_recovery_does_not_wait_for_the_promise_of_a_server_that_was_repairing() {
    for seed in 0..5 {
        let mut farm = Farm::new(seed);
        let file = farm.make_file();
        let [writer, reader] = [(); 2].map(|()| farm.world.add_node(None, Locking::Eager));
        let append = async move |client: Client| client.append(file, LINE).await;
        let [.., laggard, late, later] = file.group().homes();
        let to_peers = both_ways((0..SET_SIZE).filter(|it| *it != laggard).map(|peer| (laggard, peer)));
        let to_late = both_ways([(reader, late), (reader, later)].into_iter());
        farm.call(writer, append);
        farm.world.network.block(&[(writer, laggard)]);
        farm.pass(4 * SECOND);
        farm.world.network.block(&to_peers);
        farm.call(writer, append);
        farm.world.network.unblock(&[(writer, laggard)]);
        farm.pass(SECOND);
        farm.call(writer, append);

        let stop_at = |farm: &mut Farm, bait| {
            farm.world.trap = Some(Trap { bait, spared: 0 });
            let limit = farm.world.now() + 2 * SECOND;
            while farm.world.trap.is_some() {
                assert!(farm.world.step(limit), "the test is wrong: no {bait:?} was sent");
            }
        };
        farm.world.network.block(&to_late);
        farm.begin(reader, async move |client| client.stat(file).await);
        stop_at(&mut farm, Bait::RequestPromise);
        farm.world.network.unblock(&[to_peers, to_late].concat());
        stop_at(&mut farm, Bait::Copy);
        [reader, laggard].into_iter().for_each(|node| farm.world.resume(node));
        farm.pass(50 * MILLISECOND);
        let took = farm.call(writer, append).1;
        assert!(took < SECOND, "another mount's append took {took:.2?}");
    }
}
