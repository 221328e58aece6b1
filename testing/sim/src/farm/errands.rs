//! Changes of names that a directory's home makes for a mount: once under any fault, and at full rate in any crowd.

use std::time::Duration;

use bytes::Bytes;
use sixfold_fs::identity::{Identity, Privileges};
use sixfold_fs::inode::Kind;
use sixfold_fs::{Client, Error, Rename, Result};
use sixfold_protocol::{InodeId, SET_SIZE, SetId};

use super::{Farm, MILLISECOND, Program, SECOND, both_ways, create, on_cases};
use crate::harness::ROOT;
use crate::plan::Plan;
use crate::world::{Flaw, NodeId, Stop};

const NAME: Bytes = Bytes::from_static(b"name");
/// A fault strikes at one of so many moments, which cover a whole call.
const MOMENTS: u64 = 16;
/// Each way. The plan's own delays have a long tail, which holds up all that follows on a busy one.
const DISTANCE: Flaw = Flaw::Delay(Duration::from_micros(1000));
const MOMENT: Duration = Duration::from_micros(500);

fn home_of(dir: InodeId) -> NodeId {
    dir.set().server(dir.group().homes()[0]).0.into()
}

/// Makes a directory on a set, with a file called [`NAME`] that has a second link. Gives both.
async fn filled_directory(client: &Client, label: &str, set: SetId) -> Result<(InodeId, InodeId)> {
    for count in 0.. {
        let dir = create(client, ROOT, format!("{label} {count}"), Kind::Directory).await?;
        if dir.set() == set {
            let file = create(client, dir, NAME, Kind::File).await?;
            return client.link(file, dir, "second".into()).await.map(|_| (dir, file));
        }
    }
    unreachable!("directories are spread over all sets")
}

#[test]
fn a_change_happens_once_whenever_its_home_is_lost() {
    on_cases(MOMENTS * 3 * 4, |case| {
        let (moment, fault, kind) = (case % MOMENTS, case / MOMENTS % 3, case / MOMENTS / 3);
        let mut farm = Farm::of_sets(case, 2);
        let ((source, moved), (dir, victim)) = farm.make(async move |client| {
            let source = filled_directory(&client, "source", SetId((kind == 3).into())).await?;
            Ok((source, filled_directory(&client, "anchor", SetId(0)).await?))
        });
        let [mount, witness] = farm.mounts(2)[..] else { unreachable!() };
        farm.client(mount).note_crowd(dir);
        farm.call(mount, async move |client| {
            create(&client, dir, "first", Kind::File).await?;
            client.lookup(source, NAME).await.and(client.lookup(dir, NAME).await)
        });
        let call = farm.start(mount, async move |client| match kind {
            0 => create(&client, dir, "new", Kind::File).await.map(drop),
            1 => client.unlink(dir, NAME).await,
            _ => client.rename(source, NAME, dir, NAME, Rename::Replace).await,
        });
        farm.pass(MOMENT * moment as u32);
        match fault {
            0 => farm.world.stop(home_of(dir), Stop::PowerCut),
            1 => farm.world.pause(home_of(dir)),
            _ => farm.world.network.block(&both_ways([(mount, home_of(dir))].into_iter())),
        }
        let outcome = farm.wait(call, 3 * SECOND / 2);
        if fault == 1 {
            farm.world.resume(home_of(dir));
        }
        farm.pass(5 * SECOND);
        let (found, _) = farm.call(witness, async move |client| {
            let at = async |dir| Ok::<_, Error>(client.entry(dir, &NAME).await?.map(|entry| entry.inode));
            let links = [client.stat(moved).await?.links, client.stat(victim).await?.links];
            Ok((at(source).await?, at(dir).await?, links, client.list(dir, 0).await?.len()))
        });
        let expected = match kind {
            0 => (Some(moved), Some(victim), [2, 2], 4),
            1 => (Some(moved), None, [2, 1], 2),
            _ => (None, Some(moved), [2, 1], 3),
        };
        (outcome == Some(Ok(())) && found == expected)
            .then_some(())
            .ok_or(format!("{outcome:?}, and {found:?}"))
    });
}

/// Rule 14, for a mount that may have had its answer from the reply cache.
#[test]
fn a_move_across_sets_whose_home_has_died_shows_without_its_decider() {
    on_cases(MOMENTS + 1, |moment| {
        let mut farm = Farm::of_sets(moment, 2);
        let ((source, moved), (dir, _)) = farm.make(async |client| {
            Ok((
                filled_directory(&client, "source", SetId(0)).await?,
                filled_directory(&client, "anchor", SetId(1)).await?,
            ))
        });
        let [mount, witness] = farm.mounts(2)[..] else { unreachable!() };
        farm.client(mount).note_crowd(dir);
        let ctimes = async move |client: Client| {
            Ok([client.stat(source).await?.ctime, client.stat(moved).await?.ctime])
        };
        let before = farm.call(mount, ctimes).0;
        farm.call(mount, async move |client| create(&client, dir, "first", Kind::File).await);
        let call = farm.start(mount, async move |client| {
            client.rename(source, NAME, dir, "new".into(), Rename::Replace).await
        });
        if moment < MOMENTS {
            farm.pass(MOMENT * moment as u32);
        } else {
            // The anchor's vote commits, and none of the resolves gets out.
            let entries = |farm: &Farm| farm.world.server(home_of(dir)).stats().client.log.entries;
            let before = entries(&farm);
            while entries(&farm) == before {
                farm.pass(MOMENT / 100);
            }
            farm.world.network.block(&both_ways((0..SET_SIZE).map(|node| (home_of(dir), node))));
            farm.pass(50 * MILLISECOND);
        }
        farm.world.stop(home_of(dir), Stop::PowerCut);
        assert_eq!(farm.wait(call, 10 * SECOND), Some(Ok(())));
        for node in (SET_SIZE..2 * SET_SIZE).filter(|node| *node != home_of(dir)).chain([mount]) {
            farm.world.stop(node, Stop::PowerCut);
        }
        let after = farm.call(witness, ctimes).0;
        (after[0] != before[0] && after[1] != before[1]).then_some(()).ok_or("the move does not show".into())
    });
}

/// Mounts about 2 ms from the servers, which publish their drafts under one name as fast as they can.
struct Publishers {
    farm: Farm,
    drafts: InodeId,
    dir: InodeId,
    programs: Vec<Program>,
}

impl Publishers {
    fn new() -> Self {
        let mut farm = Farm::slower_with(0, |plan| Plan { network_micros: 100, disk_micros: 1000, ..plan });
        (0..SET_SIZE).for_each(|server| farm.world.network.set_flaw(server, Some(DISTANCE)));
        let ((drafts, _), (dir, _)) = farm.make(async |client| {
            Ok((
                filled_directory(&client, "drafts", SetId(0)).await?,
                filled_directory(&client, "published", SetId(0)).await?,
            ))
        });
        Self { farm, drafts, dir, programs: Vec::new() }
    }

    fn mounts(&mut self, count: usize) -> Vec<NodeId> {
        let mounts = self.farm.mounts(count);
        mounts.iter().for_each(|mount| self.farm.world.network.set_flaw(*mount, Some(DISTANCE)));
        mounts
    }

    fn add(&mut self, mounts: usize, programs_each: usize) {
        let (drafts, dir) = (self.drafts, self.dir);
        for mount in self.mounts(mounts).repeat(programs_each) {
            let draft = Bytes::from(self.programs.len().to_string());
            self.programs.push(self.farm.repeat(mount, MILLISECOND, move |client| {
                let draft = draft.clone();
                async move {
                    create(&client, drafts, draft.clone(), Kind::File).await?;
                    client.rename(drafts, draft, dir, NAME, Rename::Replace).await
                }
            }));
        }
        self.run();
    }

    /// The rate of the replaces in the next quarter of a second, none of which may fail, and the slowest of them.
    fn run(&mut self) -> (usize, Duration) {
        self.farm.pass(SECOND / 4);
        let times = Vec::from_iter(self.programs.iter().flat_map(Program::times));
        (4 * times.len(), times.into_iter().max().unwrap_or_default())
    }
}

#[test]
fn forty_mounts_replace_one_name_a_thousand_times_a_second_and_its_readers_hardly_wait() {
    let mut publishers = Publishers::new();
    let (dir, reader) = (publishers.dir, publishers.mounts(1)[0]);
    publishers.add(40, 1);
    let lookups = publishers.farm.repeat(reader, MILLISECOND, move |client| async move {
        client.entry(dir, &NAME).await?.ok_or(Error::NotFound)
    });
    let ((rate, _), slowest) = (publishers.run(), lookups.times().max().unwrap());
    println!("{rate} replaces a second, and the slowest lookup took {slowest:.1?}");
    // That is one round trip, with the longest delays that the network has.
    assert!(rate >= 1000 && slowest < 4 * MILLISECOND);
}

#[test]
fn a_name_is_replaced_as_often_with_five_hundred_waiting_and_is_quick_again_once_they_have_gone() {
    let mut publishers = Publishers::new();
    publishers.add(100, 1);
    let (busy, _) = publishers.run();
    publishers.add(100, 5);
    publishers.run();
    let (crowded, slowest) = publishers.run();
    publishers.programs.truncate(1);
    publishers.farm.pass(SECOND / 2);
    publishers.run();
    let (_, afterwards) = publishers.run();
    println!(
        "{busy} and then {crowded} a second, the slowest in {slowest:.0?}, and {afterwards:.0?} afterwards"
    );
    assert!(crowded >= busy * 9 / 10 && slowest < SECOND && afterwards < 50 * MILLISECOND);
}

/// If such a call got a place, all behind it would lose theirs.
#[test]
fn a_caller_that_is_refused_again_and_again_does_not_slow_the_replacers_of_its_name() {
    let mut publishers = Publishers::new();
    publishers.add(40, 1);
    let ((alone, _), dir) = (publishers.run(), publishers.dir);
    let _refused = Vec::from_iter(publishers.mounts(4).into_iter().map(|mount| {
        publishers.farm.repeat(mount, MILLISECOND, move |client| async move {
            let user = Identity { uid: 7, gid: 7, privileges: Privileges::Known(Default::default()) };
            assert_eq!(client.acting_as(user).unlink(dir, NAME).await, Err(Error::Denied));
            Ok(())
        })
    }));
    publishers.run();
    let (beside, _) = publishers.run();
    assert!(beside >= alone * 8 / 10, "{alone} replaces a second have become {beside}");
}

#[test]
fn forty_mounts_take_one_lock_file_in_turn_within_a_second() {
    let mut publishers = Publishers::new();
    let (mounts, farm, dir) = (publishers.mounts(40), &mut publishers.farm, publishers.dir);
    let began = farm.world.now();
    let turns = Vec::from_iter(mounts.into_iter().map(|mount| {
        farm.start(mount, async move |client| {
            while create(&client, dir, "lock", Kind::File).await == Err(Error::Exists) {
                client.sleep(MILLISECOND).await;
            }
            client.unlink(dir, "lock".into()).await
        })
    }));
    for turn in turns {
        assert_eq!(farm.wait(turn, 60 * SECOND), Some(Ok(())));
    }
    let took = farm.world.now() - began;
    println!("all had had their turns after {took:.0?}");
    assert!(took < SECOND);
}

/// Six hundred programs on mounts that are 10 to 50 ms from the servers publish under one name.
/// `each_turn` comes every 40 ms, with its number and the name's home. The third and fourth seconds must have the rate of the peak.
fn publish_from_afar(sets: usize, each_turn: impl Fn(&mut Farm, usize, NodeId)) -> Duration {
    let mut farm = Farm::slower_with(0, |plan| Plan { sets, network_micros: 3000, ..plan });
    let ((drafts, _), (dir, _)) = farm.make(async move |client| {
        Ok((
            filled_directory(&client, "drafts", SetId(sets as u16 - 1)).await?,
            filled_directory(&client, "published", SetId(0)).await?,
        ))
    });
    let delay = |millis| Some(Flaw::Delay(MILLISECOND * millis));
    (0..sets * SET_SIZE).for_each(|server| farm.world.network.set_flaw(server, delay(4)));
    let mounts = farm.mounts(50);
    (3..43).cycle().zip(&mounts).for_each(|(far, mount)| farm.world.network.set_flaw(*mount, delay(far)));
    let programs = Vec::from_iter(mounts.repeat(12).into_iter().enumerate().map(|(index, mount)| {
        farm.repeat(mount, SECOND / 4, move |client| async move {
            let draft = Bytes::from(index.to_string());
            create(&client, drafts, draft.clone(), Kind::File).await?;
            client.rename(drafts, draft, dir, NAME, Rename::Replace).await
        })
    }));
    let [first, later] = [0..50, 50..100].map(|turns| {
        for turn in turns {
            let end = farm.world.now() + 40 * MILLISECOND;
            each_turn(&mut farm, turn, home_of(dir));
            farm.pass(end.saturating_sub(farm.world.now()));
        }
        Vec::from_iter(programs.iter().flat_map(Program::times))
    });
    let (rate, slowest) = (later.len() / 2, first.into_iter().chain(later).max().unwrap_or_default());
    let homes = (0..SET_SIZE).map(|server| farm.world.server(server).stats().client);
    let (retries, changes) =
        homes.fold((0, 0), |sum, it| (sum.0 + it.transactions_retried, sum.1 + it.victims_changed));
    println!(
        "{rate} a second, the slowest in {slowest:.1?}, with {retries} retries and {changes} other victims"
    );
    assert!(rate >= 500);
    // Each costs its publish a sync more. Most publishes had one while places were taken in the order of the sources' answers.
    assert!(changes <= 1800);
    slowest
}

#[test]
fn six_hundred_far_publishers_of_one_name_get_the_rate_of_the_peak() {
    assert!(publish_from_afar(1, |_, _, _| {}) < 2 * SECOND);
}

#[test]
fn they_get_it_from_a_home_that_runs_a_quarter_of_the_time() {
    let slowest = publish_from_afar(2, |farm, _, home| {
        farm.world.pause(home);
        farm.pass(30 * MILLISECOND);
        farm.world.resume(home);
    });
    assert!(slowest < 3 * SECOND);
}

#[test]
fn they_get_it_again_once_their_home_has_stood_still_for_two_seconds() {
    publish_from_afar(1, |farm, turn, home| {
        if turn == 20 {
            farm.world.pause(home);
            farm.pass(2 * SECOND);
            farm.world.resume(home);
        }
    });
}
