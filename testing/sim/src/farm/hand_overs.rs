//! A home whose calls queue, while its peers' do not, hands groups over to them.

use std::sync::{Arc, Mutex};

use super::*;
use crate::Verdict;
use crate::dice::Dice;

const MOUNTS: usize = 40;
const FILES: usize = 36;
/// This keeps the servers about half busy.
const MESSAGE_TIME: Duration = Duration::from_micros(50);

/// Mounts that keep appending to shared files, each in a directory of its own, and looking at them.
struct Studio {
    farm: Farm,
    mounts: Vec<NodeId>,
    files: Arc<[InodeId]>,
    writers: Vec<Program>,
    readers: Vec<Program>,
    appends: usize,
}

impl Studio {
    /// Uses only files whose first homes are `chosen`.
    fn new(seed: u64, chosen: fn(NodeId) -> bool) -> Self {
        let mut farm = Farm::new(seed);
        let files: Arc<[InodeId]> = farm.make(async move |client| {
            let mut files = Vec::new();
            for name in 0..FILES {
                let dir = create(&client, InodeId::ROOT, name.to_string(), Kind::Directory).await?;
                files.push(create(&client, dir, "log", Kind::File).await?);
            }
            Ok(files.into_iter().filter(|file| chosen(home_of(*file))).collect())
        });
        let mounts = farm.mounts(MOUNTS);
        (0..SET_SIZE).for_each(|server| farm.world.slow_down(server, MESSAGE_TIME));
        let mut studio = Self { farm, mounts, files, writers: Vec::new(), readers: Vec::new(), appends: 0 };
        studio.writers = studio.repeat(40, async |client, file| client.append(file, LINE).await.map(drop));
        studio.readers = studio.repeat(20, async |client, file| client.stat(file).await.map(drop));
        studio.run(2 * SECOND);
        studio
    }

    fn repeat<F: Future<Output = Result<()>> + Send>(
        &mut self,
        pause_millis: u32,
        call: impl Fn(Client, InodeId) -> F + Copy + Send + 'static,
    ) -> Vec<Program> {
        let start = |mount| {
            let (files, rng) = (self.files.clone(), Mutex::new(self.farm.rng.fork()));
            let routine = move |client| call(client, rng.lock().unwrap().pick(&files));
            self.farm.repeat(mount, pause_millis * MILLISECOND, routine)
        };
        self.mounts.clone().into_iter().map(start).collect()
    }

    /// Lets `time` pass, and gives the 99th percentile of the appends that have ended meanwhile. No call may take long.
    fn run(&mut self, time: Duration) -> Duration {
        self.farm.pass(time);
        let mut times = Vec::from_iter(self.writers.iter().flat_map(Program::times));
        times.sort_unstable();
        self.appends += times.len();
        let longest = slowest(&self.readers).max(times[times.len() - 1]);
        assert!(longest < SECOND / 2, "a call took {longest:.2?}");
        let [median, tail] = [50, 99].map(|percent| times[times.len() * percent / 100]);
        println!("{} appends: p50 {median:.1?}, p99 {tail:.1?}, longest call {longest:.1?}", times.len());
        tail
    }

    /// How many calls each home takes on in the next second.
    fn shares(&mut self) -> [u64; SET_SIZE] {
        let executed = |farm: &Farm, server| farm.world.server(server).stats().client.log.executed;
        let before: [u64; SET_SIZE] = std::array::from_fn(|server| executed(&self.farm, server));
        self.run(SECOND);
        std::array::from_fn(|server| executed(&self.farm, server) - before[server])
    }

    /// Each append must have happened once. One of each writer's may have been under way.
    fn check_sizes(mut self) -> Verdict {
        self.run(SECOND / 4);
        (self.writers, self.readers) = Default::default();
        self.farm.pass(SECOND);
        let size = |&file| self.farm.call(self.mounts[0], async move |client| client.stat(file).await).0.size;
        let lines = self.files.iter().map(size).sum::<u64>() as usize / LINE.len();
        ensure(lines == self.appends + MOUNTS, format!("{} appends left {lines} lines", self.appends))
    }
}

fn ensure(holds: bool, failure: String) -> Verdict {
    holds.then_some(()).ok_or(failure)
}

#[test]
fn a_server_at_half_speed_at_most_doubles_the_tail_of_hot_writes() {
    on_cases(3, |seed| {
        let mut studio = Studio::new(seed, |_| true);
        let healthy = studio.run(SECOND);
        studio.farm.world.slow_down(seed as usize, 2 * MESSAGE_TIME);
        studio.run(3 * SECOND);
        let slowed = studio.run(2 * SECOND);
        ensure(slowed <= 2 * healthy, format!("the p99 rose from {healthy:.1?} to {slowed:.1?}"))?;
        studio.check_sizes()
    });
}

#[test]
fn a_home_that_has_all_the_busy_groups_shares_them_out() {
    let mut studio = Studio::new(0, |home| home == 0);
    studio.run(2 * SECOND);
    let shares = studio.shares();
    assert!(shares.iter().all(|share| 2 * share <= shares.iter().sum()), "{shares:?}");
    studio.check_sizes().unwrap();
}

#[test]
fn homes_that_are_evenly_busy_hand_nothing_over() {
    let mut studio = Studio::new(0, |_| true);
    studio.run(3 * SECOND);
    assert_eq!(studio.farm.of_homes().groups_handed_over, 0);
}

#[test]
fn a_home_takes_its_groups_back_once_it_has_kept_up_for_a_while() {
    let mut studio = Studio::new(0, |home| home == 0);
    studio.run(2 * SECOND);
    // Two mounts go on, which one home can serve with ease.
    studio.writers.truncate(2);
    studio.readers.truncate(2);
    studio.run(3 * SECOND);
    let held = studio.shares();
    studio.run(14 * SECOND);
    let after = studio.shares();
    assert!(2 * held[0] < held.iter().sum(), "{held:?}");
    assert!(after[0] > 0 && after[1..] == [0; SET_SIZE - 1], "{after:?}");
    studio.check_sizes().unwrap();
}

/// At less than half speed, its peers' verdict could move the work first.
#[test]
fn a_server_that_has_been_slow_takes_its_groups_back() {
    let mut studio = Studio::new(0, |_| true);
    let (before, slow) = studio.shares().into_iter().zip(0..).max().unwrap();
    studio.farm.world.slow_down(slow, 2 * MESSAGE_TIME);
    studio.run(3 * SECOND);
    studio.farm.world.slow_down(slow, MESSAGE_TIME);
    let held = studio.shares()[slow];
    studio.run(14 * SECOND);
    let after = studio.shares()[slow];
    let reports = (0..SET_SIZE).map(|server| studio.farm.world.server(server).stats().replica.lag_reports);
    assert_eq!(reports.sum::<u64>(), 0);
    assert!(3 * held < 2 * before && 10 * after > 9 * before, "{before} calls, then {held}, then {after}");
    studio.check_sizes().unwrap();
}

/// The mount has not heard of the hand-over, and the group's first home must not take the lock back for it.
#[test]
fn a_new_mount_is_redirected_and_moves_no_lock() {
    let mut studio = Studio::new(0, |home| home == 0);
    studio.run(3 * SECOND);
    let (before, mount) = (studio.farm.of_homes(), studio.farm.mount());
    for &file in studio.files.clone().iter() {
        studio.farm.call(mount, async move |client| client.append(file, LINE).await);
    }
    assert!(before.groups_handed_over > 0);
    assert_eq!(studio.farm.of_homes().handoffs, before.handoffs);
}

#[test]
fn a_group_whose_new_home_dies_is_served_within_a_second() {
    let mut studio = Studio::new(0, |home| home == 0);
    studio.run(2 * SECOND);
    let shares = studio.shares();
    let heir = (1..SET_SIZE).max_by_key(|&server| shares[server]).unwrap();
    studio.farm.world.stop(heir, Stop::PowerCut);
    studio.farm.pass(2 * SECOND);
    let took = slowest(studio.writers.iter().chain(&studio.readers));
    assert!(shares[heir] > 0 && took < SECOND, "a call took {took:.2?}");
}
