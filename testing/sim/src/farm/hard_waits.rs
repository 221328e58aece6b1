//! Tasks that wait through any outage, unless their callers lose interest.

use futures::FutureExt;
use sixfold_fs::{HardWait, Rename};

use super::*;
use crate::Verdict;

const LOCKINGS: [Locking; 3] = [Locking::Home, Locking::Eager, Locking::PerOp];

#[derive(Clone, Copy, Debug)]
enum Outage {
    Crashes(usize),
    Pauses(usize),
    HungDisks,
    Cut,
    /// The mount's requests arrive, and no answer does.
    Deafness,
}

const OUTAGES: [Outage; 7] = [
    Outage::Crashes(2),
    Outage::Crashes(6),
    Outage::Pauses(3),
    Outage::Pauses(6),
    Outage::HungDisks,
    Outage::Cut,
    Outage::Deafness,
];

impl Outage {
    /// Begins or ends an outage of the first set.
    fn set(self, farm: &mut Farm, mount: NodeId, is_on: bool) {
        let (world, answers) = (&mut farm.world, (0..SET_SIZE).map(|server| (server, mount)));
        let links = if let Self::Cut = self { both_ways(answers) } else { answers.collect() };
        match (self, is_on) {
            (Self::Crashes(count), true) => (0..count).for_each(|it| world.stop(it, Stop::Crash)),
            (Self::Crashes(count), false) => (0..count).for_each(|it| world.start(it)),
            (Self::Pauses(count), true) => (0..count).for_each(|it| world.pause(it)),
            (Self::Pauses(count), false) => (0..count).for_each(|it| world.resume(it)),
            (Self::HungDisks, _) => {
                (0..2).for_each(|it| world.drive(it).slow_down_syncs(u32::from(is_on) * 40 * SECOND))
            }
            (Self::Cut | Self::Deafness, true) => world.network.block(&links),
            (Self::Cut | Self::Deafness, false) => world.network.unblock(&links),
        }
    }
}

/// Uses every kind of call, and leaves one more line in the `log`.
async fn job(client: Client, log: InodeId) -> Result<()> {
    let (root, name) = (InodeId::ROOT, Bytes::from(client.new_id().counter.to_string()));
    let dir = create(&client, root, name.clone(), Kind::Directory).await?;
    let frame = create(&client, dir, "frame", Kind::File).await?;
    client.write(frame, 0, vec![7; 300_000].into()).await?;
    assert_eq!(client.read(frame, 0, LINE.len()).await?, LINE);
    client.rename(dir, "frame".into(), root, "latest".into(), Rename::Replace).await?;
    client.list(root, 0).await?;
    client.space().await?;
    client.append(log, LINE).await.map(drop)
}

#[test]
fn no_call_under_a_hard_wait_fails_or_happens_twice_in_an_outage_of_minutes() {
    on_cases(21, |case| {
        let mut farm = Farm::of_sets(case, 2);
        let (log, outage) = (farm.make_file(), OUTAGES[case as usize % OUTAGES.len()]);
        let mount = farm.world.add_node(None, LOCKINGS[case as usize % 3]);
        let _open = farm.client(mount).open(log);
        assert!(case % 2 == 0 || farm.try_lock(mount, log));
        let job = move |client: Client| HardWait::default().around(job(client.fenced(), log).boxed());
        let mut jobs = Vec::new();
        for number in 0..16 {
            if number == 8 {
                outage.set(&mut farm, mount, true);
            }
            jobs.push(farm.start(mount, job));
            farm.pass_some_of(if number < 8 { 8 * MILLISECOND } else { 2 * SECOND });
        }
        farm.pass(110 * SECOND);
        outage.set(&mut farm, mount, false);
        for job in jobs {
            farm.wait(job, 60 * SECOND)
                .ok_or("a job hangs")?
                .map_err(|error| format!("{outage:?}: {error}"))?;
        }
        assert_eq!(
            farm.call(mount, async move |client| client.stat(log).await).0.size,
            16 * LINE.len() as u64
        );
        Ok(())
    });
}

/// The first append is on its way when the outage begins, and the others come during it.
#[test]
fn an_interrupted_change_fails_only_if_it_has_not_happened_and_a_killed_one_always_ends() {
    on_cases(42, |case| {
        let mut farm = Farm::new(case);
        let (log, outage, is_killed) =
            (farm.make_file(), OUTAGES[case as usize % OUTAGES.len()], case % 2 == 0);
        let mount = farm.world.add_node(None, LOCKINGS[case as usize % 3]);
        let append = move |client: Client| async move { client.append(log, LINE).await }.boxed();
        farm.call(mount, append);
        let (waits, mut appends) = ([(); 8].map(|()| HardWait::default()), Vec::new());
        for wait in waits.clone() {
            appends.push(farm.start(mount, |client| wait.around(append(client))));
            if appends.len() == 1 {
                farm.pass_some_of(MILLISECOND / 2);
                outage.set(&mut farm, mount, true);
                farm.pass(8 * SECOND);
            }
        }
        farm.pass(8 * SECOND);
        waits.iter().for_each(if is_killed { HardWait::kill } else { HardWait::interrupt });
        farm.pass(8 * SECOND);
        let mut outcomes = Vec::new();
        appends.retain(|append| append.try_recv().map(|outcome| outcomes.push(outcome)).is_err());
        let may_wait = if is_killed {
            0
        } else if let Outage::HungDisks = outage {
            waits.len()
        } else {
            1
        };
        if appends.len() > may_wait {
            return Err(format!("{outage:?}: {} appends still wait", appends.len()));
        }
        outage.set(&mut farm, mount, false);
        farm.pass(45 * SECOND);
        outcomes.extend(appends.iter().map(|append| append.try_recv().expect("an append hangs")));
        let lines = farm.call(mount, async move |client| client.stat(log).await).0.size as usize / LINE.len();
        let done = 1 + outcomes.iter().flatten().count();
        let unknown = outcomes.iter().filter(|it| it.as_ref().is_err_and(|error| error.is_unknown())).count();
        let is_right = (done..=done + unknown).contains(&lines) && (is_killed || unknown == 0);
        is_right.then_some(()).ok_or(format!("{outage:?}: {lines} lines after {outcomes:?}"))
    });
}

/// Begins many `mkdir`s in the top directory, just after the second set has fallen silent. A mount that `has_numbers` of
/// that set waits for a birth there, and any other for its counter.
fn mkdirs_as_the_second_set_fails(farm: &mut Farm, has_numbers: bool) -> Vec<Program> {
    let mount = farm.mount();
    farm.call(mount, async |client| client.space().await);
    let mkdir = |name: String| {
        move |client: Client| {
            let mkdir = async move { create(&client, InodeId::ROOT, name, Kind::Directory).await };
            HardWait::default().around(mkdir.boxed())
        }
    };
    (0..u32::from(has_numbers) * 20).for_each(|name| _ = farm.call(mount, mkdir(format!("early {name}"))));
    farm.pass(3 * SECOND);
    (SET_SIZE..2 * SET_SIZE).for_each(|server| farm.world.pause(server));
    (0..20).map(|name| farm.begin(mount, mkdir(name.to_string()))).collect()
}

fn all_succeed_within(farm: &mut Farm, mkdirs: Vec<Program>, time: Duration) -> Verdict {
    farm.pass(time);
    mkdirs.into_iter().try_for_each(|mkdir| {
        let outcome = mkdir.0.try_recv().map_err(|_| "a mkdir still waits")?;
        outcome.map(drop).map_err(|error| format!("a mkdir has failed: {error}"))
    })
}

#[test]
fn a_mkdir_under_a_hard_wait_outlasts_an_outage_of_all_sets_that_begins_during_it() {
    on_cases(4, |case| {
        let mut farm = Farm::of_sets(case, 2);
        let mkdirs = mkdirs_as_the_second_set_fails(&mut farm, case % 2 == 0);
        farm.pass(PROMPT);
        (0..SET_SIZE).for_each(|server| farm.world.stop(server, Stop::Crash));
        farm.pass(120 * SECOND);
        (0..SET_SIZE).for_each(|server| farm.world.start(server));
        farm.admit(0);
        all_succeed_within(&mut farm, mkdirs, 12 * SECOND)
    });
}

#[test]
fn a_mkdir_that_must_leave_its_parents_set_goes_to_a_third_if_the_second_fails() {
    on_cases(4, |case| {
        let mut farm = Farm::of_sets(case, 3);
        (0..SET_SIZE).for_each(|server| farm.world.drive(server).leave_only(1 << 30));
        let mkdirs = mkdirs_as_the_second_set_fails(&mut farm, case % 2 == 0);
        all_succeed_within(&mut farm, mkdirs, 3 * SECOND)
    });
}

#[test]
fn a_mkdir_under_a_hard_wait_waits_for_the_only_set_that_has_room() {
    on_cases(4, |case| {
        let mut farm = Farm::of_sets(case, 2);
        let filler = farm.idle_mount();
        crate::room::fill(&mut farm, filler);
        let mkdirs = mkdirs_as_the_second_set_fails(&mut farm, case % 2 == 0);
        farm.pass(120 * SECOND);
        (SET_SIZE..2 * SET_SIZE).for_each(|server| farm.world.resume(server));
        all_succeed_within(&mut farm, mkdirs, 15 * SECOND)
    });
}
