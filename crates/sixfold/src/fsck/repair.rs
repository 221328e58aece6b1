//! Mends a tree whose inodes are from different times, as after a salvage or the restore of one set.
//!
//! No step deletes an inode, lowers a count, or takes a name that anything needs to be reached. Each is one transaction, so a
//! repair that is cut short can be run again. But a census can miss a name that is moving, or show it twice. So steps are taken only
//! from a census that the next one has confirmed.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;
use std::time::{Duration, Instant};
use std::{iter, thread};

use anyhow::{Context, Result, ensure};
use sixfold_fs::inode::{Attrs, Kind};
use sixfold_fs::item::{DirEntry, Name};
use sixfold_fs::ops::RaiseLinks;
use sixfold_fs::{Client, Error, NewInode};
use sixfold_protocol::{InodeId, SetId};

use super::CENSUS_EVERY;
use super::census::{Census, Stored};
use super::problems::Tree;
use crate::process::Progress;
use crate::survey::Survey;
use crate::words::printable;

const LOST_AND_FOUND: &str = "lost+found";
/// What is inside a lost directory is mended in the round after the one that finds it, and each loop takes a round.
const ROUNDS_MAX: usize = 64;
/// The servers take a moment to finish the steps of the round before, however short `--wait` is.
const PATIENCE_MIN: Duration = Duration::from_secs(5);
/// Directories' parents may form a loop.
const DEPTH_MAX: usize = 256;
/// A faulty writer can store any link count.
const FOUND_NAMES_MAX: u32 = 1000;

type Place = (InodeId, Name);

#[derive(Clone)]
enum Step {
    Raise(RaiseLinks),
    Reparent(Place),
    DropName {
        second: Place,
        kept: Place,
    },
    /// Makes in `/lost+found` the names that the inode counts and lacks, so that removing all its names deletes it.
    Adopt {
        numbers: RangeInclusive<u32>,
    },
}

/// How good a name of a directory is. The best comes first.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Rank {
    InParent,
    /// The parent has no name for it, or only one that a repair has made. Or it is lost, and was no more private.
    Unrivalled,
    /// A repair has made it, and there is no other.
    FoundOnly,
    /// A repair has made it, and another has turned up.
    Found,
    /// The parent has a name for it too, which may be better protected.
    Stale,
}

pub(super) fn run(
    census: &mut Census,
    survey: &Survey,
    progress: &mut Progress,
    wait: Duration,
    gone_back: &[SetId],
) -> Result<()> {
    for _ in 0..ROUNDS_MAX {
        let deadline = Instant::now() + wait.max(PATIENCE_MIN);
        let steps = confirmed_steps(census, survey, progress, deadline, gone_back)?;
        let mut has_mended = false;
        for (entry, step) in steps {
            let place = |(dir, name): &Place| {
                format!("{:?} in directory {dir}", printable(&String::from_utf8_lossy(name)))
            };
            let deed = match &step {
                Step::Raise(raise) => format!("now counts {} links", raise.to),
                Step::Reparent((dir, _)) => format!("now has the parent {dir}"),
                Step::DropName { second, kept } => {
                    format!("is no longer {}, but only {}", place(second), place(kept))
                }
                Step::Adopt { numbers } => {
                    format!(
                        "now has the name /{LOST_AND_FOUND}/{}",
                        found_name(entry.inode, *numbers.start())
                    )
                }
            };
            match survey.run(|client| take(client, entry, step)) {
                Ok(()) => {
                    has_mended = true;
                    eprintln!("sixfold: inode {} {deed}", entry.inode);
                }
                Err(error) => eprintln!("sixfold: warning: cannot mend inode {}: {error:#}", entry.inode),
            }
        }
        if !has_mended {
            break;
        }
    }
    Ok(())
}

fn confirmed_steps(
    census: &mut Census,
    survey: &Survey,
    progress: &mut Progress,
    deadline: Instant,
    gone_back: &[SetId],
) -> Result<Vec<(DirEntry, Step)>> {
    loop {
        thread::sleep(CENSUS_EVERY);
        census.refresh(survey, progress)?;
        let is_quiet = census.is_still() && census.inodes().values().all(Stored::is_at_rest);
        if is_quiet || Instant::now() >= deadline {
            break;
        }
        progress.tell(|| "waiting for the volume to keep still".into());
    }
    let mut steps = plan(census, gone_back);
    ensure!(
        steps.is_empty() || census.is_still(),
        "the volume is changing, so it cannot be mended; stop its users, and run this again"
    );
    steps.retain(|(entry, _)| census.inodes()[&entry.inode].is_at_rest());
    Ok(steps)
}

fn plan(census: &Census, gone_back: &[SetId]) -> Vec<(DirEntry, Step)> {
    let tree = Tree::new(census);
    let mut steps = choose_names_of_directories(census, &tree, gone_back);
    // A directory that cannot be listed may have the name of any inode that seems to have none.
    let knows_all_names = census.inodes().values().all(|stored| stored.listing.is_ok());
    let mut has_opened_a_loop = false;
    for (&inode, stored) in census.inodes() {
        let Some(attrs) = stored.attrs().filter(|attrs| attrs.links > 0 && !inode.is_counter()) else {
            continue;
        };
        let entry = DirEntry { inode, kind: attrs.kind };
        steps.extend(tree.raise(inode, attrs).map(|raise| (entry, Step::Raise(raise))));
        if !knows_all_names {
            continue;
        }
        let (names, counted) = (tree.named_in(inode).len(), attrs.links.min(FOUND_NAMES_MAX));
        if !inode.is_directory() && names < counted as usize {
            steps.push((entry, Step::Adopt { numbers: names as u32 + 1..=counted }));
        } else if inode.is_directory() && !tree.is_reached(inode) {
            let opens_a_loop = !has_opened_a_loop && tree.is_own_ancestor(inode);
            has_opened_a_loop |= opens_a_loop;
            if opens_a_loop || names == 0 {
                steps.push((entry, Step::Adopt { numbers: 1..=1 }));
            }
        }
    }
    steps
}

/// Walks down from the root, and leaves each directory the first name by which it is reached. So all stay within reach, and
/// no loop is left. Of the names that the walk has come to, it takes the one with the best [`Rank`] next.
///
/// A directory's steps come after those of its ancestors, because a change of parent checks the parents above it.
fn choose_names_of_directories(census: &Census, tree: &Tree, gone_back: &[SetId]) -> Vec<(DirEntry, Step)> {
    let parent_of = |inode: InodeId| {
        let attrs = census.inodes().get(&inode)?.attrs()?;
        (inode.is_directory() && attrs.links > 0).then_some(attrs.parent)
    };
    let entries = |dir| census.inodes().get(&dir).map_or(&[][..], Stored::entries);
    let mut names = BTreeMap::<InodeId, Vec<Place>>::new();
    for &dir in census.inodes().keys() {
        for listed in entries(dir).iter().filter(|listed| parent_of(listed.entry.inode).is_some()) {
            names.entry(listed.entry.inode).or_default().push((dir, listed.name.clone()));
        }
    }
    let lost_and_found = entries(InodeId::ROOT).iter().find(|listed| listed.name == LOST_AND_FOUND);
    let is_found = |inode, (dir, name): &Place| {
        lost_and_found.is_some_and(|listed| listed.entry.inode == *dir) && *name == found_name(inode, 1)
    };
    let is_any_lost = census.inodes().keys().any(|&dir| parent_of(dir).is_some() && !tree.is_reached(dir));
    let ancestors = |dir| Vec::from_iter(iter::successors(Some(dir), |&it| parent_of(it)).take(DEPTH_MAX));
    // A lost directory may be one that was deleted, and nothing that users can reach should be hidden in it for no reason.
    let is_preferred = |parent, other| {
        let (above_other, attrs) = (ancestors(other), |dir: &InodeId| census.inodes().get(dir)?.attrs());
        let is_private = |dir: &InodeId| {
            let is_matched =
                |lost: &Attrs| above_other.iter().filter_map(attrs).any(|it| is_as_private(it, lost));
            // One that a restore has taken may have been private. On any other set, one that is missing was deleted.
            let is_private = |lost: &Attrs| lost.mode & 0o011 != 0o011 && !is_matched(lost);
            !above_other.contains(dir) && attrs(dir).map_or(gone_back.contains(&dir.set()), is_private)
        };
        tree.is_reached(parent) || ancestors(parent).iter().any(is_private)
    };
    let (mut steps, mut unwalked) = (Vec::new(), BTreeSet::new());
    let mut reached = Some(InodeId::ROOT);
    loop {
        for (dir, listed) in
            reached.take().into_iter().flat_map(|dir| entries(dir).iter().map(move |it| (dir, it)))
        {
            let (inode, parent) = (listed.entry.inode, parent_of(listed.entry.inode));
            let Some(places) = names.get(&inode) else { continue };
            let place = (dir, listed.name.clone());
            let is_rival =
                |it: &Place| Some(it.0) == parent && !is_found(inode, it) && is_preferred(it.0, dir);
            let rank = match is_found(inode, &place) {
                true if places.len() == 1 => Rank::FoundOnly,
                true => Rank::Found,
                false if Some(dir) == parent => Rank::InParent,
                false if places.iter().any(is_rival) => Rank::Stale,
                false => Rank::Unrivalled,
            };
            unwalked.insert((rank, inode, place));
        }
        let Some((rank, inode, kept)) = unwalked.pop_first() else { return steps };
        let Some(places) = names.remove(&inode) else { continue };
        // A better name may be in a lost directory, which the next round can walk.
        if rank >= Rank::Found && is_any_lost {
            return steps;
        }
        let is_disowned = Some(kept.0) != parent_of(inode);
        let entry = DirEntry { inode, kind: Kind::Directory };
        steps.extend(is_disowned.then(|| (entry, Step::Reparent(kept.clone()))));
        for second in places.into_iter().filter(|place| *place != kept) {
            steps.push((entry, Step::DropName { second, kept: kept.clone() }));
        }
        reached = Some(inode);
    }
}

/// Whether a directory lets no class of users through that `other` keeps out.
fn is_as_private(dir: &Attrs, other: &Attrs) -> bool {
    let is_for_owner = dir.mode & 0o011 == 0 && dir.uid == other.uid;
    let is_for_group = dir.mode & 0o001 == 0 && dir.gid == other.gid && other.mode & 0o010 != 0;
    is_for_owner || is_for_group
}

async fn take(client: Client, entry: DirEntry, step: Step) -> Result<()> {
    match step {
        Step::Raise(raise) => ensure!(client.apply(entry.inode, raise).await?, "it has changed meanwhile"),
        Step::Reparent(place) => client.reparent(place, entry).await?,
        Step::DropName { second, kept } => client.drop_second_name(second, kept, entry).await?,
        Step::Adopt { numbers } => {
            let dir = lost_and_found(&client).await?;
            let mut candidates = (*numbers.start()..).map(|number| found_name(entry.inode, number));
            for _ in numbers {
                // An earlier repair may have made some of them.
                let name = loop {
                    let name = candidates.next().context("every name is taken")?;
                    if client.entry(dir, &name.clone().into()).await?.is_none_or(|it| it.inode != entry.inode)
                    {
                        break name;
                    }
                };
                let adopted = client.name_orphan((dir, name.clone().into()), entry).await;
                adopted.with_context(|| format!("cannot make /{LOST_AND_FOUND}/{name}"))?;
            }
        }
    }
    Ok(())
}

fn found_name(inode: InodeId, number: u32) -> String {
    if number == 1 { inode.to_string() } else { format!("{inode}.{number}") }
}

/// What is found may have lain in a private directory, so only root may see it.
async fn lost_and_found(client: &Client) -> Result<InodeId> {
    let mut found = client.lookup(InodeId::ROOT, LOST_AND_FOUND.into()).await;
    // A restore of its set can take the directory, and leave its name.
    if let Err(Error::Gone(lost)) = found {
        let removed = client.unlink_expecting(InodeId::ROOT, LOST_AND_FOUND.into(), Some(lost)).await;
        removed.with_context(|| format!("/{LOST_AND_FOUND} leads nowhere; remove it, and run this again"))?;
        eprintln!("sixfold: /{LOST_AND_FOUND} led nowhere, and is made anew");
        found = Err(Error::NotFound);
    }
    let (inode, attrs) = match found {
        Err(Error::NotFound) => {
            let new = NewInode {
                kind: Kind::Directory,
                mode: 0o700,
                uid: 0,
                gid: 0,
                device: 0,
                target: Name::new(),
            };
            client.create(InodeId::ROOT, LOST_AND_FOUND.into(), new).await
        }
        found => found,
    }
    .with_context(|| format!("cannot open /{LOST_AND_FOUND}"))?;
    ensure!(
        attrs.kind == Kind::Directory && attrs.uid == 0 && attrs.mode & 0o077 == 0,
        "/{LOST_AND_FOUND} is not a directory that only root may enter; rename it, and run this again"
    );
    Ok(inode)
}
