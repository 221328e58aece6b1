//! Calls that wait at a mount's gate behind others, which are held up by something other than load.

use std::ops::Range;
use std::sync::mpsc::Receiver;
use std::time::Duration;

use fastrand::Rng;
use sixfold_fs::inode::Kind;
use sixfold_fs::ops::StatSettled;
use sixfold_fs::{Client, Result};
use sixfold_protocol::{InodeId, SET_SIZE};

use super::{MILLISECOND, SECOND, create};
use crate::harness::{Farm, ROOT};
use crate::world::{Flaw, NodeId, Stop};

const STEP: Duration = Duration::from_millis(100);

/// Says whether a call has succeeded, and how long it took.
type Call = Receiver<(bool, Duration)>;

/// A mount, and a hundred files with one home, which it has not used.
struct Gate {
    farm: Farm,
    mount: NodeId,
    files: Vec<InodeId>,
    /// What the network adds to each of the mount's round trips.
    delay: Range<Duration>,
    /// The nodes on whose links that is.
    delayed: Range<NodeId>,
    rng: Rng,
}

impl Gate {
    /// The mount's round trips take `distance` from the start.
    fn far(distance: Duration) -> Self {
        Self::new(distance, distance..distance)
    }

    /// The mount's round trips have become longer and vary, because of a queue on its own link.
    fn behind_a_queue(least: Duration) -> Self {
        Self::new(Duration::ZERO, least..least * 3 / 2)
    }

    /// The same queue is at every server, whose own round trips show it too.
    fn at_busy_servers(least: Duration) -> Self {
        let mut gate = Self::far(Duration::ZERO);
        (gate.delay, gate.delayed) = (least..least * 3 / 2, 0..SET_SIZE);
        gate.farm.world.network.set_flaw(gate.mount, None);
        gate.pass(15 * SECOND);
        gate
    }

    fn new(at_first: Duration, delay: Range<Duration>) -> Self {
        let mut farm = Farm::slower(1);
        let [maker, mount] = [(); 2].map(|()| farm.idle_mount());
        let make = |name: u32| {
            let make = async move |client| create(&client, ROOT, format!("{name}"), Kind::File).await;
            farm.answer(maker, make).unwrap()
        };
        let files = (0..).map(make).filter(|file| file.group().homes()[0] == 0).take(100).collect();
        farm.world.network.set_flaw(mount, Some(Flaw::Delay(at_first / 2)));
        farm.answer(mount, async |client| client.stat(ROOT).await).unwrap();
        let mut gate = Self { farm, mount, files, delay, delayed: mount..mount + 1, rng: Rng::with_seed(1) };
        gate.pass(15 * SECOND);
        gate
    }

    fn pass(&mut self, time: Duration) {
        for _ in 0..time.div_duration_f64(STEP) as u32 {
            let delay = self.delay.start + (self.delay.end - self.delay.start).mul_f64(self.rng.f64());
            for node in self.delayed.clone() {
                self.farm.world.network.set_flaw(node, Some(Flaw::Delay(delay / 2)));
            }
            self.farm.pass(STEP);
        }
    }

    fn stop_servers(&mut self, count: usize) {
        (SET_SIZE - count..SET_SIZE).for_each(|server| self.farm.world.stop(server, Stop::Crash));
        self.pass(2 * SECOND);
    }

    /// Begins a call on a file that no call has used.
    fn start<T, F: Future<Output = Result<T>> + Send + 'static>(
        &mut self,
        call: impl FnOnce(Client, InodeId) -> F + Send + 'static,
    ) -> Call {
        let file = self.files.pop().unwrap();
        self.farm.start(self.mount, async move |client| {
            let began = client.now();
            (call(client.clone(), file).await.is_ok(), client.now() - began)
        })
    }

    /// Begins forty appends, with a pause after each.
    fn start_appends(&mut self, pause: Duration) -> Vec<Call> {
        let start = |_| {
            let call = self.start(async |client, file| client.append(file, "line".into()).await);
            self.pass(pause);
            call
        };
        (0..40).map(start).collect()
    }

    /// Checks that all the calls succeed, or all fail, and that none takes as long as `limit`.
    fn assert_all_end(&mut self, calls: Vec<Call>, must_succeed: bool, limit: Duration) {
        self.pass(limit);
        for call in calls {
            let (has_succeeded, took) = call.try_recv().unwrap_or((must_succeed, limit));
            assert!(took < limit, "a call has been held back for over {limit:?} at idle servers");
            assert_eq!(has_succeeded, must_succeed);
        }
    }

    /// Checks that the calls that are under way succeed within `time` from now.
    fn assert_all_end_within(&mut self, calls: Vec<Call>, time: Duration) {
        self.pass(time);
        let left = calls.iter().filter(|call| !matches!(call.try_recv(), Ok((true, _)))).count();
        assert_eq!(left, 0, "calls are still held back after {time:?} at idle servers");
    }

    fn assert_appends_end_within(mut self, limit: Duration) {
        let calls = self.start_appends(Duration::ZERO);
        self.assert_all_end(calls, true, limit);
    }
}

#[test]
fn a_hundred_calls_from_an_idle_mount_take_a_few_round_trips() {
    let mut gate = Gate::far(10 * MILLISECOND);
    let calls = (0..100).map(|_| gate.start(async |client, file| client.stat(file).await)).collect();
    gate.assert_all_end(calls, true, STEP);
}

#[test]
fn the_wait_at_a_gate_does_not_delay_the_error_of_an_outage() {
    for (stopped, queue, limit) in
        [(3, 0, 6), (2, 0, 6), (3, 150, 6), (2, 150, 7), (3, 400, 15), (2, 400, 15)]
    {
        for new in [Gate::behind_a_queue, Gate::at_busy_servers] {
            let mut gate = new(queue * MILLISECOND);
            gate.stop_servers(stopped);
            let calls = gate.start_appends(STEP);
            gate.assert_all_end(calls, false, limit * SECOND);
        }
    }
}

/// With this queue no pong is quick, and none shows an overload.
#[test]
fn writes_that_wait_for_servers_hold_up_no_read() {
    for new in [Gate::behind_a_queue, Gate::at_busy_servers] {
        let mut gate = new(150 * MILLISECOND);
        gate.stop_servers(2);
        gate.start_appends(Duration::ZERO);
        let read = gate.start(async |client, file| client.stat(file).await);
        gate.assert_all_end(vec![read], true, 3 * SECOND);
    }
}

/// Another machine's write waits only so long for its watchers.
#[test]
fn a_watcher_does_not_wait_at_the_gate_for_the_news() {
    let mut gate = Gate::behind_a_queue(400 * MILLISECOND);
    gate.start_appends(Duration::ZERO);
    let look = gate.start(async |client, file| client.apply(file, StatSettled).await);
    gate.assert_all_end(vec![look], true, SECOND);
}

#[test]
fn a_mount_behind_a_satellite_is_not_held_back() {
    Gate::far(600 * MILLISECOND).assert_appends_end_within(5 * SECOND);
}

/// Its window for the home stays at two calls.
#[test]
fn a_mount_whose_route_has_grown_longer_does_not_rest() {
    let delay = 600 * MILLISECOND;
    Gate::new(Duration::ZERO, delay..delay).assert_appends_end_within(30 * SECOND);
}

#[test]
fn a_mount_on_a_link_that_others_have_filled_does_not_rest() {
    Gate::behind_a_queue(500 * MILLISECOND).assert_appends_end_within(30 * SECOND);
}

/// After a queue of over a second, a place rests for up to a minute.
#[test]
fn a_rest_ends_soon_after_the_queue_does() {
    let mut gate = Gate::at_busy_servers(SECOND);
    let calls = gate.start_appends(Duration::ZERO);
    gate.pass(30 * SECOND);
    gate.delay = Duration::ZERO..Duration::ZERO;
    gate.assert_all_end_within(calls, 6 * SECOND);
}

/// Its calls come back late, behind pongs that have been held up twice in a row.
#[test]
fn a_mount_that_has_been_cut_off_does_not_rest() {
    for (first, second) in [(1000, 2500), (2500, 2500), (1500, 2700), (2700, 1000)] {
        let mut gate = Gate::far(Duration::ZERO);
        let to_servers = Vec::from_iter((0..SET_SIZE).map(|server| (gate.mount, server)));
        let mut calls = Vec::new();
        for cut in [first, second] {
            gate.farm.world.network.block(&to_servers);
            calls.extend(gate.start_appends(Duration::ZERO));
            gate.pass(cut * MILLISECOND);
            gate.farm.world.network.unblock(&to_servers);
            gate.farm.pass(200 * MILLISECOND);
        }
        gate.assert_all_end_within(calls, 2 * SECOND);
    }
}
