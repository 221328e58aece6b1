//! A mount that does not use a set costs it next to nothing, and gives up nothing for that.

use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use futures::StreamExt;
use sixfold_fs::ops::SetAttrs;
use sixfold_fs::{News, Reference};
use sixfold_protocol::SetId;
use sixfold_protocol::message::Request;
use sixfold_protocol::reference::Flags;
use sixfold_protocol::timing::{DOZE_AFTER, SILENCE_MAX};

use super::*;
use crate::harness::ROOT;

const ASLEEP_AFTER: Duration = DOZE_AFTER.saturating_add(LEASE_MAX);

/// Follows the top directory, as every mount does for its kernel.
struct Sleeper {
    node: NodeId,
    mode: Arc<AtomicU64>,
    /// Its requests. A doze shares the packet of the ping before it.
    packets: Arc<AtomicU64>,
    _reference: Reference,
}

impl Sleeper {
    fn new(farm: &mut Farm, sets: u16) -> Self {
        let (node, mode, packets) = (farm.mount(), Arc::<AtomicU64>::default(), Arc::<AtomicU64>::default());
        let (client, heard, counted) = (farm.client(node), mode.clone(), packets.clone());
        (0..sets).for_each(|set| client.connect(SetId(set)));
        client.clone().spawn(client.notices().for_each(move |notice| {
            let (client, heard) = (client.clone(), heard.clone());
            async move {
                // Longer than a server waits for a holder that has merely stopped pinging.
                client.sleep(150 * MILLISECOND).await;
                let attrs = match &notice.news {
                    News::Changed { value, .. } => *value,
                    News::Review { .. } => client.review(ROOT).await.ok(),
                    _ => None,
                };
                attrs.into_iter().for_each(|attrs| heard.store(attrs.mode.into(), Relaxed));
                drop(notice);
            }
        }));
        let follow = async |client: Client| {
            let reference = client.refer(ROOT, Flags::ATTRIBUTES | Flags::PLACE);
            reference.stand().await.map(|_| reference)
        };
        let _reference = farm.call(node, follow).0;
        farm.world.tamper(node, move |request| {
            _ = counted.fetch_add((!matches!(request, Request::Doze(_))).into(), Relaxed)
        });
        farm.pass(ASLEEP_AFTER);
        Self { node, mode, packets, _reference }
    }

    fn packets_in(&self, farm: &mut Farm, time: Duration) -> u64 {
        self.packets.store(0, Relaxed);
        farm.pass(time);
        self.packets.load(Relaxed)
    }
}

fn chmod(farm: &mut Farm, node: NodeId, mode: u16) -> Duration {
    let change = SetAttrs { mode: Some(mode), ..SetAttrs::default() };
    farm.call(node, async move |client| client.set_attrs(ROOT, change).await).1
}

/// Of those, 4.5 go to the set of the directory that it follows.
#[test]
fn an_idle_mount_sends_under_six_pings_a_second_however_many_servers_there_are() {
    for sets in [1, 5] {
        let mut farm = Farm::of_sets(0, sets.into());
        let sleeper = Sleeper::new(&mut farm, sets);
        let packets = sleeper.packets_in(&mut farm, 3 * SILENCE_MAX);
        assert!(packets <= 3 * SILENCE_MAX.as_secs() * 11 / 2, "{packets} packets to {sets} sets");
        let took = farm.call(sleeper.node, async |client| client.stat(ROOT).await).1;
        assert!(took < PROMPT, "the next call took {took:?}");
    }
}

#[test]
fn a_busy_mount_pings_only_the_sets_that_it_uses() {
    let mut farm = Farm::of_sets(0, 5);
    let sleeper = Sleeper::new(&mut farm, 5);
    let _open = farm.client(sleeper.node).open(ROOT);
    farm.pass(ASLEEP_AFTER);
    let packets = sleeper.packets_in(&mut farm, 10 * SECOND);
    assert!((85..=100).contains(&packets), "{packets} packets");
}

#[test]
fn a_dozing_mount_has_each_change_of_a_directory_before_its_author_is_answered() {
    on_cases(12, |seed| {
        let mut farm = Farm::new(seed);
        let (sleeper, author) = (Sleeper::new(&mut farm, 1), farm.mount());
        for mode in [0o700, 0o750, 0o755] {
            farm.pass_some_of(SILENCE_MAX);
            chmod(&mut farm, author, mode);
            assert_eq!(sleeper.mode.load(Relaxed), u64::from(mode));
            let server = farm.rng.usize(..SET_SIZE);
            farm.pass(ASLEEP_AFTER);
            farm.world.stop(server, Stop::Crash);
            farm.world.start(server);
            farm.pass(2 * ASLEEP_AFTER);
        }
        Ok(())
    });
}

/// The connections end with no word, and the machines are back at once.
#[test]
fn a_dozing_mount_misses_no_change_after_a_power_cut() {
    on_cases(24, |seed| {
        let mut farm = Farm::of_sets(seed, 3);
        let (sleeper, author) = (Sleeper::new(&mut farm, 3), farm.mount());
        farm.pass_some_of(DOZE_AFTER / 2);
        let first = farm.rng.usize(..SET_SIZE);
        let servers = Vec::from_iter((first..).take(4 + seed as usize % 3).map(|it| it % SET_SIZE));
        servers.iter().for_each(|&server| farm.world.stop(server, Stop::PowerCut));
        servers.iter().for_each(|&server| farm.world.start(server));
        chmod(&mut farm, author, 0o700);
        // A mount that is awake needs as long, since it returns to the servers at the same time as the author.
        farm.pass(10 * MILLISECOND);
        assert_eq!(sleeper.mode.load(Relaxed), 0o700);
        Ok(())
    });
}

#[test]
fn a_dozing_mount_that_is_lost_delays_changes_for_under_a_second_in_all() {
    on_cases(12, |seed| {
        let mut farm = Farm::new(seed);
        let (sleeper, author) = (Sleeper::new(&mut farm, 1), farm.mount());
        farm.world.pause(sleeper.node);
        farm.pass_some_of(DOZE_AFTER);
        let took: Duration = (0..8).map(|mode| chmod(&mut farm, author, 0o700 + mode)).sum();
        assert!(took < SECOND, "the changes took {took:?}");
        farm.world.resume(sleeper.node);
        farm.pass(2 * SECOND);
        assert_eq!(sleeper.mode.load(Relaxed), 0o707);
        Ok(())
    });
}

/// The mount reaches only the file's home, which the file's name then outlasts.
#[test]
fn a_mount_that_wakes_opens_no_file_that_the_servers_could_delete_without_it() {
    let mut farm = Farm::new(0);
    let (sleeper, maker) = (Sleeper::new(&mut farm, 1), farm.mount());
    let file = farm.create(maker, ROOT, "file", crate::harness::new(Kind::File));
    let homes = [home_of(ROOT), home_of(file)];
    let links = both_ways((0..SET_SIZE).filter(|it| !homes.contains(it)).map(|it| (sleeper.node, it)));
    farm.world.network.block(&links);
    let found = farm.start(sleeper.node, async |client| client.lookup(ROOT, "file".into()).await);
    farm.pass(SECOND / 2);
    assert!(found.try_recv().is_err());
    farm.world.network.unblock(&links);
    assert_eq!(farm.wait(found, 2 * SECOND).map(|found| found.unwrap().0), Some(file));
}

#[test]
fn dozing_mounts_hold_up_no_deletion() {
    let mut farm = Farm::new(0);
    let _sleepers = [(); 4].map(|()| Sleeper::new(&mut farm, 1));
    let maker = farm.mount();
    let file = farm.create(maker, ROOT, "file", crate::harness::new(Kind::File));
    farm.call(maker, async |client| client.unlink(ROOT, "file".into()).await);
    farm.pass(sixfold_protocol::timing::FREED_WITHIN);
    let found = farm.answer(maker, async move |client| client.stat(file).await);
    assert_eq!(found, Err(sixfold_fs::Error::Gone(file)));
}
