//! `sixfold upgrade`: raises the volume to this release's level, by two signed descriptions.
//!
//! The first raises the floor, which shuts older releases out. The second begins the level, once none of them
//! can lead a log or trust a lease. [`sixfold_protocol::level`] says why.

use std::path::PathBuf;
use std::thread;

use anyhow::{Result, ensure};
use sixfold_cluster::this_release;
use sixfold_protocol::level::{FLOOR_SETTLES_IN, Level, Stage};
use sixfold_protocol::timing::LEASE_MAX;
use sixfold_protocol::{ServerId, SetId, WRITE_QUORUM};

use super::AdminDir;
use crate::callers::Callers;
use crate::process::{confirm, say};
use crate::survey::Survey;
use crate::words::name_servers;

#[derive(clap::Args)]
pub(crate) struct Args {
    /// The volume file. The credentials are in a folder beside it.
    #[arg(long, value_name = "FILE", default_value = "volume.toml")]
    volume: PathBuf,
    /// Only show the nodes. Exits with 0 if the level has been raised, or could be now.
    #[arg(long)]
    check: bool,
    /// Go ahead although mounts are too old, or one server of a set does not answer. Those are shut out until
    /// they run this release.
    // Gains an upgrade while a machine is out of reach. Off because the programs on an old mount get errors.
    // Turn it on when nothing that matters runs there. See journal/decisions/levels.md.
    #[arg(long, conflicts_with = "check")]
    force: bool,
}

pub(crate) fn run(args: &Args) -> Result<()> {
    let mut admin_dir = AdminDir::open(&args.volume)?;
    admin_dir.synchronize()?;
    let (stage, goal) = (admin_dir.volume().stage(), this_release().level);
    stage.admits(this_release())?;
    say(format_args!("The volume is at level {}, and this release's level is {goal}.", stage.level));
    super::credential::warn_of_shared_prefixes(&admin_dir)?;
    if stage.floor < goal {
        Obstacles::find(&admin_dir, goal)?.weigh(&admin_dir.open_sets(), args)?;
    }
    if args.check {
        return Ok(());
    }
    if stage.level < goal {
        hand_out(&mut admin_dir, Stage { floor: goal, ..stage })?;
        thread::sleep(FLOOR_SETTLES_IN);
    }
    hand_out(&mut admin_dir, Stage::at(goal))?;
    say(format_args!("Level {goal} has begun. Releases that end before it can no longer take part."));
    Ok(())
}

/// Succeeds once five servers of each open set have `stage` on disk.
fn hand_out(admin_dir: &mut AdminDir, stage: Stage) -> Result<()> {
    if admin_dir.volume().signed_stage() != stage {
        let next = admin_dir.volume().with_stage(stage);
        admin_dir.adopt(next.with_issued(admin_dir.to_record()?).unwrap_or(next))?;
    }
    admin_dir.synchronize()?;
    let saved = admin_dir.access()?.saved_on(&Vec::from_iter(admin_dir.volume().servers()));
    for set in admin_dir.open_sets() {
        ensure!(
            set.servers().filter(|server| saved.contains(server)).count() >= WRITE_QUORUM,
            "the upgrade is unfinished: version {} of the volume is not saved on {}. Check that they run and \
             that their disks have room, and run this command again",
            admin_dir.volume().version(),
            name_servers(set.servers().filter(|server| !saved.contains(server)))
        );
    }
    Ok(())
}

/// The nodes that a higher floor would shut out, or might.
#[derive(Default)]
struct Obstacles {
    old_servers: Vec<ServerId>,
    silent_servers: Vec<ServerId>,
    old_mounts: usize,
}

impl Obstacles {
    /// Also prints a line for each.
    fn find(admin_dir: &AdminDir, goal: Level) -> Result<Self> {
        let (survey, mut found) = (Survey::start(&admin_dir.access()?)?, Self::default());
        // A server that has just been restarted is silent for one lease.
        survey.health_within(2 * LEASE_MAX);
        let (activities, volume) = (survey.activity(), survey.volume());
        for ((server, address), activity) in volume.servers().zip(volume.addresses()).zip(&activities) {
            match activity {
                Ok(activity) if activity.release.level >= goal => {}
                Ok(activity) => {
                    let newest = activity.release.level;
                    say(format_args!("  server {server} at {address} is too old: it ends at level {newest}"));
                    found.old_servers.push(server);
                }
                Err(absence) => {
                    say(format_args!("  server {server} at {address} may be too old: {absence}"));
                    found.silent_servers.push(server);
                }
            }
        }
        for mount in Callers::new(&activities).all().filter(|it| it.host.is_none() && it.release.level < goal)
        {
            say(format_args!("  {} is too old: it ends at level {}", mount.name, mount.release.level));
            found.old_mounts += 1;
        }
        Ok(found)
    }

    /// Succeeds if there are none, or if the volume can do without them and the operator accepts that.
    fn weigh(&self, sets: &[SetId], args: &Args) -> Result<()> {
        ensure!(
            self.old_servers.is_empty(),
            "nothing has been changed. First restart {} with this release, one at a time",
            name_servers(self.old_servers.iter().copied())
        );
        for set in sets {
            ensure!(
                set.servers().filter(|server| !self.silent_servers.contains(server)).count() >= WRITE_QUORUM,
                "nothing has been changed. Five servers of set {set} must answer"
            );
        }
        if self.silent_servers.is_empty() && self.old_mounts == 0 {
            say("No server or mount is too old.");
        } else if !args.force {
            let advice = "First start those nodes with this release, or add --force to shut them out";
            ensure!(!args.check, "the level cannot be raised yet. {advice}");
            confirm("Shut them out?", advice)?;
        }
        Ok(())
    }
}
