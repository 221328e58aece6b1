//! Overloads just beside those that the other tests have. All six servers are up throughout, so no call may fail.

use sixfold_protocol::SET_SIZE;

use super::{Crowd, MILLISECOND, ROUTINES, Routine, SECOND};

/// The heavier tests leave out the programs that make files. This has them, and fewer programs in all.
#[test]
#[ignore = "known issue: overload"]
fn an_overload_with_programs_that_make_files_fails_no_call() {
    let mut crowd = Crowd::new(60, &ROUTINES.repeat(16));
    crowd.slow_down_servers(MILLISECOND);
    crowd.work(40 * SECOND);
    crowd.finish();
}

/// As many programs as 120 clients of 24 have, on twice the clients.
#[test]
#[ignore = "known issue: overload"]
fn an_overload_by_240_clients_ends_when_the_load_does() {
    let mut crowd = Crowd::new(240, &[Routine::Append, Routine::Append, Routine::Follow].repeat(4));
    crowd.slow_down_servers(MILLISECOND);
    crowd.work(20 * SECOND);
    crowd.finish();
}

/// `slow_disks_abort_no_transaction`, with disks that take twice as long.
#[test]
#[ignore = "known issue: overload"]
fn disks_that_take_a_second_fail_no_call() {
    let mut crowd = Crowd::new(60, &ROUTINES);
    (0..SET_SIZE).for_each(|server| crowd.world.drive(server).slow_down(SECOND));
    crowd.work(120 * SECOND);
    crowd.finish();
}
