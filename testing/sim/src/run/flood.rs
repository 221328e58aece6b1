//! Weighs a flood of forwarded operations by the allocator, so that the bound on a server's memory does not rest on
//! the server's own estimates.

use std::time::Duration;

use fastrand::Rng;
use sixfold_fs::ops::{self, Op};
use sixfold_protocol::access::Role;
use sixfold_protocol::{SET_SIZE, ServerId};
use sixfold_server::Limits;

use super::Run;
use crate::plan::{Plan, Scenario};
use crate::trace::Detail;

/// The most that the whole world's heap grows by while one server is sent `count` of `op`, and can finish none.
fn growth_under_flood(op: Op, count: usize, cache_bytes: usize) -> usize {
    let (mut rng, scenario) = (Rng::with_seed(0), Scenario::Attack(Role::Client));
    let plan = Plan { scenario, sets: 1, network_micros: 100, cache_bytes, ..Plan::draw(&mut rng) };
    let mut run = Run::new(plan, rng, Detail::Silent);
    run.set_up().unwrap();
    (1..SET_SIZE).for_each(|server| run.world.pause(server));
    let heap = allocation_counter::measure(|| {
        for _ in 0..count {
            run.world.attack_with(Role::Client, |attacker, _| {
                attacker.forward_to_new_inode(ServerId(0), op.clone())
            });
            run.pass(Duration::from_micros(50)).unwrap();
        }
    });
    heap.bytes_max as usize
}

/// An operation counts against `forward_bytes` until it is answered, and its inode against the cache from then on.
#[test]
fn forwarded_operations_take_no_more_of_the_heap_than_their_limits_allow() {
    let limit = Limits::tiny().forward_bytes;
    let write =
        |bytes| Op::from(ops::Write { offset: Some(0), data: vec![1; bytes].into(), drop_set_id: false });
    let floods = [
        ("stats", ops::Stat.into(), 40_000),
        ("small writes", write(1), 40_000),
        ("large writes", write(256 << 10), 400),
    ];
    for (what, op, count) in floods {
        for cache_bytes in [16 << 10, 16 << 20] {
            let growth = growth_under_flood(op.clone(), count, cache_bytes);
            assert!(growth > limit / 2, "the server has taken too few {what} for this to prove anything");
            assert!(
                growth <= 3 * limit + cache_bytes,
                "{what} take {growth} bytes, and the limits are {limit} and {cache_bytes}"
            );
        }
    }
}
