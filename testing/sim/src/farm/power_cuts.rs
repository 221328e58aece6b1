//! Servers lose their power or go back in time, while mounts rename files between two directories as fast as they can.

use std::collections::BTreeSet;
use std::sync::mpsc::Receiver;
use std::sync::{Arc, Mutex};

use sixfold_fs::{Rename, tree};

use super::*;
use crate::Verdict;
use crate::world::TrueTime;

const MOUNTS: usize = 40;
const LATEST: Bytes = Bytes::from_static(b"latest");

/// How far one mount's file has come. Each rename gives it the next number, in the other directory.
#[derive(Clone, Copy, Default)]
struct Journey {
    acknowledged: usize,
    is_in_doubt: bool,
}

type Journeys = Arc<Mutex<Vec<Journey>>>;

fn name(file: usize, step: usize) -> Bytes {
    format!("{file} at {step}").into()
}

/// Goes on until a call fails. Between two moves it also replaces the name that all the mounts want.
async fn travel(client: Client, dirs: [InodeId; 2], file: usize, journeys: Journeys) -> Result<()> {
    dirs.into_iter().for_each(|dir| client.note_crowd(dir));
    for step in 0.. {
        let (here, there) = (dirs[step % 2], dirs[(step + 1) % 2]);
        journeys.lock().unwrap()[file].is_in_doubt = true;
        let moved =
            client.rename(here, name(file, step), there, name(file, step + 1), Rename::NoReplace).await;
        journeys.lock().unwrap()[file] = Journey {
            acknowledged: step + usize::from(moved.is_ok()),
            is_in_doubt: moved.as_ref().is_err_and(|error| error.is_unknown()),
        };
        moved?;
        let draft = Bytes::from(format!("draft {file}"));
        create(&client, here, draft.clone(), Kind::File).await?;
        client.rename(here, draft, dirs[0], LATEST, Rename::Replace).await?;
    }
    Ok(())
}

/// Two directories with different homes. The first has every mount's file.
fn make_directories(farm: &mut Farm, are_on_one_set: bool) -> [InodeId; 2] {
    farm.make(async move |client| {
        let first = create(&client, InodeId::ROOT, "first", Kind::Directory).await?;
        for file in 0..MOUNTS {
            create(&client, first, name(file, 0), Kind::File).await?;
        }
        loop {
            let name = client.new_id().counter.to_string();
            let second = create(&client, InodeId::ROOT, name, Kind::Directory).await?;
            if home_of(second) != home_of(first) && (second.set() == first.set()) == are_on_one_set {
                return Ok([first, second]);
            }
        }
    })
}

/// Also gives where each mount's first error will arrive.
fn set_out(farm: &mut Farm, dirs: [InodeId; 2], mounts: &[NodeId]) -> (Journeys, Vec<Receiver<Result<()>>>) {
    let journeys = Journeys::new(vec![Journey::default(); MOUNTS].into());
    let start = |(file, &node)| farm.start(node, |client| travel(client, dirs, file, journeys.clone()));
    let endings = mounts.iter().enumerate().map(start).collect();
    (journeys, endings)
}

fn rename_through_power_cuts(case: u64) -> Verdict {
    let mut farm = Farm::of_sets(case, 2);
    let (dirs, mounts) = (make_directories(&mut farm, case.is_multiple_of(2)), farm.mounts(MOUNTS));
    let (journeys, endings) = set_out(&mut farm, dirs, &mounts);
    let of_set = |dir: InodeId| Vec::from_iter(dir.set().servers().map(|server| usize::from(server.0)));
    let moves = || journeys.lock().unwrap().iter().map(|it| it.acknowledged).sum::<usize>();
    for servers in [of_set(dirs[0]), of_set(dirs[1]), (0..2 * SET_SIZE).collect()] {
        let (wanted, until) = (moves() + 2 * MOUNTS, farm.world.now() + 30 * SECOND);
        while moves() < wanted {
            if farm.world.now() > until {
                return Err("the renames have not gone on".into());
            }
            farm.pass_some_of(PROMPT);
        }
        servers.iter().for_each(|&server| farm.world.stop(server, Stop::PowerCut));
        if servers.len() > SET_SIZE {
            mounts.iter().for_each(|&mount| farm.world.stop(mount, Stop::PowerCut));
        }
        farm.pass_some_of(SECOND);
        servers.into_iter().for_each(|server| farm.world.start(server));
    }
    let mut errors = endings.iter().filter_map(|ending| ending.try_recv().ok()?.err());
    if let Some(error) = errors.find(|error| !matches!(error, sixfold_fs::Error::Log(_))) {
        return Err(format!("a call has been refused: {error:?}"));
    }
    check_tree(&mut farm, dirs, &journeys)
}

fn check_tree(farm: &mut Farm, dirs: [InodeId; 2], journeys: &Journeys) -> Verdict {
    farm.pass(40 * SECOND);
    let (admin, journeys) = (farm.admin(), journeys.lock().unwrap().clone());
    let (problems, names) = farm.attempt(admin, async move |client| {
        let problems = tree::check(&client, &|_| {}).await?.problems;
        let listed = [client.list(dirs[0], 0).await?, client.list(dirs[1], 0).await?];
        Ok((problems, listed.map(|listed| BTreeSet::from_iter(listed.into_iter().map(|it| it.name)))))
    })?;
    if !problems.is_empty() || !names[0].contains(&LATEST) {
        return Err(format!("a check finds {problems:?}, and the names are {names:?}"));
    }
    for (file, &Journey { acknowledged, is_in_doubt }) in journeys.iter().enumerate() {
        let found =
            Vec::from_iter((0..acknowledged + 3).filter(|step| names[step % 2].contains(&name(file, *step))));
        if found != [acknowledged] && !(is_in_doubt && found == [acknowledged + 1]) {
            return Err(format!("file {file} is at {found:?} after {acknowledged} moves"));
        }
    }
    Ok(())
}

#[test]
fn power_cuts_under_the_full_rate_of_renames_leave_a_clean_tree_with_every_acknowledged_move() {
    on_cases(8, rename_through_power_cuts);
}

/// The other directory still has its replies to the ids that the home has drawn since the snapshot.
#[test]
fn a_home_that_is_reverted_with_its_memory_takes_no_old_vote_for_a_new_one() {
    on_cases(8, |case| {
        let begin = |time| {
            let mut farm = Farm::on(time, case, 1);
            farm.world.doubt_servers_clocks();
            (make_directories(&mut farm, true), farm.mounts(MOUNTS), farm)
        };
        let (mut frozen, time) = begin(TrueTime::default()).2.world.freeze();
        let (dirs, mounts, mut farm) = begin(time);
        let (journeys, endings) = set_out(&mut farm, dirs, &mounts[..2]);
        farm.pass(4 * PROMPT);
        farm.world.revert(home_of(dirs[1]), &mut frozen);
        farm.pass(8 * SECOND);
        if let Some(ending) = endings.iter().find_map(|ending| ending.try_recv().ok()) {
            return Err(format!("a call gave {ending:?}"));
        }
        mounts.iter().for_each(|&mount| farm.world.stop(mount, Stop::Crash));
        check_tree(&mut farm, dirs, &journeys)
    });
}
