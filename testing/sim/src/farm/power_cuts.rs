//! The power fails again and again, while forty mounts rename files between two directories as fast as they can.

use std::collections::BTreeSet;
use std::sync::{Arc, Mutex};

use sixfold_fs::{Rename, tree};

use super::*;
use crate::Verdict;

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

fn rename_through_power_cuts(case: u64) -> Verdict {
    let mut farm = Farm::of_sets(case, 2);
    let dirs = farm.make(async move |client| {
        let mut dirs = vec![create(&client, InodeId::ROOT, "first", Kind::Directory).await?];
        for number in 0.. {
            let dir = create(&client, InodeId::ROOT, number.to_string(), Kind::Directory).await?;
            if dir.group() != dirs[0].group() && (dir.set() == dirs[0].set()) == (case % 2 == 0) {
                dirs.push(dir);
                break;
            }
        }
        for file in 0..MOUNTS {
            create(&client, dirs[0], name(file, 0), Kind::File).await?;
        }
        Ok([dirs[0], dirs[1]])
    });
    let (mounts, journeys) = (farm.mounts(MOUNTS), Journeys::new(vec![Journey::default(); MOUNTS].into()));
    let endings = Vec::from_iter(
        mounts
            .iter()
            .enumerate()
            .map(|(file, &node)| farm.start(node, |client| travel(client, dirs, file, journeys.clone()))),
    );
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
    farm.pass(40 * SECOND);
    let journeys = journeys.lock().unwrap().clone();
    check_tree(&mut farm, dirs, &journeys)
}

fn check_tree(farm: &mut Farm, dirs: [InodeId; 2], journeys: &[Journey]) -> Verdict {
    let admin = farm.admin();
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
