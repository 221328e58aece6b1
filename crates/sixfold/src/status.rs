//! `sixfold status`: whether the data is safe, what is degraded, and what to do next.

mod drives;
mod snapshots;

use std::collections::BTreeSet;
use std::fmt;
use std::time::Duration;

use anyhow::{Result, bail};
use serde::Serialize;
use sixfold_cluster::Volume;
use sixfold_protocol::admission::Admission;
use sixfold_protocol::drive::{DriveHealth, DriveState};
use sixfold_protocol::generation::Loss;
use sixfold_protocol::message::Participation;
use sixfold_protocol::query::{Health, of_write_quorum};
use sixfold_protocol::timing::LEASE_MAX;
use sixfold_protocol::{DATA_FRAGMENTS, FORGETFUL_MAX, READ_QUORUM, SET_SIZE, ServerId, SetId, WRITE_QUORUM};

use crate::access::Inquiry;
use crate::advice::command;
use crate::callers::Callers;
use crate::process;
use crate::survey::{Absence, Heard, Survey};
use crate::versions::Versions;
use crate::words::{name_servers, size};

/// How long servers get to show that they are in sync.
const PATIENCE: Duration = LEASE_MAX.saturating_mul(2);

pub(crate) fn run(args: &Inquiry) -> Result<()> {
    let survey = Survey::start(&args.access.as_admin()?)?;
    // A server that has just started is silent at first.
    survey.health_within(PATIENCE);
    let health = survey.proven_health(PATIENCE);
    let up = Vec::from_iter(survey.volume().servers().filter(|server| health[usize::from(server.0)].is_ok()));
    let (mut report, activities) = (Report::new(&survey.volume(), health), survey.activity_of(&up));
    let callers = Callers::new(&activities);
    report.versions = Versions::new(up.into_iter().zip(&activities), &callers, survey.client_id());
    report.advice.extend(callers.advice_on_lost_locks());
    if report.sets[0].condition < Condition::Mending {
        report.snapshots = snapshots::Snapshots::of(&survey);
    }
    process::report(&report, args.json)?;
    if let Some(set) =
        report.sets.iter().filter(|set| set.condition != Condition::Healthy).max_by_key(|set| set.condition)
    {
        bail!("set {} is {}", set.id, set.condition.words().0);
    }
    Ok(())
}

/// The condition of a set, from best to worst. A volume has the condition of its worst open set: no other holds files.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "kebab-case")]
enum Condition {
    Healthy,
    Healing,
    Degraded,
    Full,
    Damaged,
    Unsure,
    ReadOnly,
    Mending,
    Unavailable,
    Stopped,
}

impl Condition {
    /// The condition's name, and what it means for the data.
    fn words(self) -> (&'static str, &'static str) {
        match self {
            Self::Healthy => ("healthy", "Your data is safe: every server that holds it is up and in sync."),
            Self::Healing => {
                ("healing", "Reads and writes work. Until it ends, some files have less to spare.")
            }
            Self::Degraded => ("degraded", "Reads and writes work, but one more failure would stop writes."),
            Self::Full => (
                "full",
                "A set has run out of room, so writes to its files can be refused. Reading and deleting work.",
            ),
            Self::Damaged => {
                ("damaged", "Some files cannot be read in full, or the servers disagree about them.")
            }
            Self::Unsure => (
                "unsure",
                "A set has restarted, and has yet to hear from the others that it has lost nothing. It frees no space, and takes no change unless you admit it.",
            ),
            Self::Mending => (
                "mending",
                "A set has gone back in time. Its files cannot be used until its servers have mended their names.",
            ),
            Self::ReadOnly => {
                ("read-only", "Writes to some files are refused, and their data may have no redundant copy.")
            }
            Self::Unavailable => {
                ("unavailable", "Some files cannot be read until more of their servers return.")
            }
            Self::Stopped => (
                "stopped",
                "The servers of one set have lost too much data, or disagree about a change. Its files cannot be used, and are left as they are.",
            ),
        }
    }
}

#[derive(Serialize)]
struct Report {
    volume: String,
    condition: Condition,
    sets: Vec<Set>,
    versions: Versions,
    snapshots: snapshots::Snapshots,
    advice: Vec<String>,
}

#[derive(Serialize)]
struct Set {
    id: SetId,
    condition: Condition,
    /// The space left for files. A write needs five servers, so the fullest of the best five sets the limit.
    free_bytes: Option<u64>,
    servers: Vec<Server>,
}

#[derive(Serialize)]
struct Server {
    id: ServerId,
    address: String,
    in_sync: bool,
    health: Option<Health>,
    fault: Option<String>,
}

impl Report {
    fn new(volume: &Volume, health: Vec<Heard<Health>>) -> Self {
        let mut servers = volume.servers().zip(health).map(|(id, outcome)| Server {
            id,
            address: volume.address(id).unwrap_or_default().into(),
            in_sync: outcome.as_ref().is_ok_and(Health::is_in_sync),
            fault: outcome.as_ref().err().map(Absence::to_string),
            health: outcome.ok(),
        });
        let sets: Vec<_> = (0..volume.sets() as u16)
            .map(|id| Set::new(SetId(id), servers.by_ref().take(SET_SIZE).collect()))
            .collect();
        let condition =
            sets[..volume.open_sets()].iter().map(|set| set.condition).max().unwrap_or(Condition::Healthy);
        Self {
            volume: volume.id().to_string(),
            condition,
            advice: advice(&sets),
            sets,
            versions: Versions::default(),
            snapshots: Default::default(),
        }
    }
}

impl Set {
    fn new(id: SetId, servers: Vec<Server>) -> Self {
        let up = || servers.iter().filter_map(|server| server.health.as_ref());
        let (voters, complete) =
            (up().filter(|it| it.takes_changes()).count(), up().filter(|it| it.counts_for_reads()).count());
        let with_room = up().filter(|it| it.takes_changes() && !it.is_full()).count();
        let condition = match voters {
            _ if up().any(|health| health.salvage.is_some()) => Condition::Mending,
            _ if up().any(|health| health.dispute.is_some()) => Condition::Stopped,
            _ if up().filter(|health| health.loss.is_some()).count() > SET_SIZE - READ_QUORUM => {
                Condition::Stopped
            }
            _ if up().filter(|it| !it.admission.serves_mounts()).count() >= WRITE_QUORUM => {
                Condition::Mending
            }
            _ if complete < READ_QUORUM => Condition::Unavailable,
            ..WRITE_QUORUM => Condition::ReadOnly,
            _ if up().filter(|it| it.awaited_set.is_some()).count() >= SET_SIZE / 2 => Condition::Unsure,
            _ if up().any(|health| health.count_beyond_repair() > 0) => Condition::Damaged,
            _ if with_room < WRITE_QUORUM => Condition::Full,
            _ if with_room == WRITE_QUORUM => Condition::Degraded,
            _ if servers.iter().all(|server| server.in_sync) => Condition::Healthy,
            _ => Condition::Healing,
        };
        let free_bytes =
            of_write_quorum(up().map(|health| health.usable_bytes().saturating_mul(DATA_FRAGMENTS as u64)));
        Self { id, condition, free_bytes, servers }
    }

    fn servers_that(&self, fit: impl Fn(&Health) -> bool) -> Vec<ServerId> {
        let fitting = self.servers.iter().filter(|server| server.health.as_ref().is_some_and(&fit));
        fitting.map(|server| server.id).collect()
    }

    /// Names the folders that `pick` gives, each with the servers that have it.
    fn name_folders(&self, pick: impl Fn(&Health) -> Vec<String>) -> Option<String> {
        let all = BTreeSet::from_iter(self.servers.iter().flat_map(|it| &it.health).flat_map(&pick));
        let name = |folder: &String| {
            let servers = self.servers_that(|health| pick(health).contains(folder));
            format!("{} on {}", folder.escape_debug(), name_servers(servers))
        };
        (!all.is_empty()).then(|| Vec::from_iter(all.iter().map(name)).join(" and "))
    }

    fn advice_on_other_stores(&self) -> impl Iterator<Item = String> {
        let sure = format!("once set {} is healthy and no file or change is missing", self.id);
        let damaged = self
            .name_folders(|it| it.damaged_stores.clone())
            .map(|folders| format!("check the disks that have damaged a store. Remove {folders} {sure}."));
        let kept = self.name_folders(|it| it.kept_copies.clone()).map(|folders| {
            format!("{sure}, remove {folders}. Until then a salvage can be taken back, and deleting older files frees no room.")
        });
        damaged.into_iter().chain(kept)
    }

    fn advice_on_room(&self) -> Option<String> {
        let (id, nearly_full) = (self.id, self.servers_that(Health::is_nearly_full));
        let crowded = self.name_folders(|it| match it.is_full() {
            true => [&it.damaged_stores[..], &it.kept_copies].concat(),
            false => Vec::new(),
        });
        let exhausted = self.servers_that(|health| health.space.exhausted);
        let hoarding = self.servers_that(|it| it.is_full() && it.quarantined > 0);
        Some(if let Some(crowded) = crowded {
            let has_drives = !self.servers_that(|it| it.is_full() && !it.drives.is_empty()).is_empty();
            let first = if has_drives { " Copy the drives first, or its large files are lost." } else { "" };
            format!(
                "make room by moving {crowded} to another disk, or by removing what you can do without.{first}"
            )
        } else if !exhausted.is_empty() && hoarding.is_empty() {
            format!(
                "remove whatever else fills the disk of {}, where not even a deletion fits.",
                name_servers(exhausted)
            )
        } else if !hoarding.is_empty() {
            format!(
                "enlarge the full disk of {}, or run {} to erase its copies in quarantine.",
                name_servers(hoarding),
                command(format!("heal --give-up {id}"))
            )
        } else if !self.servers_that(Health::is_full).is_empty() {
            format!(
                "delete some files, and the snapshots that hold them, or add a set, for a server of set {id} is full."
            )
        } else if !nearly_full.is_empty() {
            format!(
                "make room or add a set soon: set {id} has less than a tenth left of the disk of {}.",
                name_servers(nearly_full)
            )
        } else {
            return None;
        })
    }

    fn advice_on_quarantine(&self) -> Option<String> {
        let holders = self.servers_that(|health| {
            health.quarantined > 0 && health.loss.is_none() && health.salvage.is_none()
        });
        (!holders.is_empty()).then(|| {
            format!(
                "if no file or change is missing, run {} to free the room of the copies in quarantine on {}.",
                command(format!("heal --give-up {}", self.id)),
                name_servers(holders)
            )
        })
    }

    /// What to do about a loss of data on more servers than the set can repair by itself.
    fn advice_on_losses(&self) -> Vec<String> {
        let (mut advice, id) = (Vec::new(), self.id);
        let salvage = command(format!("heal --salvage {id}"));
        let lost = self.servers_that(|health| health.loss.is_some());
        let disputing = self.servers_that(|health| health.disputed > 0 && health.dispute.is_none());
        let diverged = self.servers_that(|health| health.loss == Some(Loss::Diverged));
        let rejected =
            self.servers_that(|health| health.loss == Some(Loss::Rejected) && health.salvage.is_none());
        if !rejected.is_empty() {
            advice.push(format!(
                "finish the salvage of set {id} that has rejected {}.",
                name_servers(rejected)
            ));
        } else if !diverged.is_empty() {
            advice.push(format!(
                "check that all six servers of set {id} have their right data folders. Other folders have served in \
                 place of those on {}.",
                name_servers(diverged)
            ));
        } else if lost.len() > FORGETFUL_MAX {
            let by_itself =
                if self.condition == Condition::Stopped { "" } else { ", unless they catch up first" };
            advice.push(format!(
                "stop {}, put their newest data folders back, and start them again{by_itself}. Are their disks mounted?",
                name_servers(lost.clone())
            ));
        }
        if !disputing.is_empty() {
            advice.push(format!(
                "find the newest data folders of set {id}: its other servers lack files or writes that are on {}. If \
                 the others' folders are right, give that server an empty one, and start it with --format.",
                name_servers(disputing.clone())
            ));
        }
        if !advice.is_empty() {
            advice.push(format!(
                "if these are the newest folders that are left, run {salvage}. It first says \
                 what it would keep and lose, and asks."
            ));
        }
        let left_behind = self.servers_that(|health| health.is_left_behind && health.salvage.is_none());
        if !left_behind.is_empty() {
            let others = id.servers().filter(|it| !left_behind.contains(it)).map(|it| it.to_string());
            advice.push(format!(
                "decide about the folder of {}, which is from before a salvage or a restore, and never catches up by \
                 itself. To go on with what the set has now, run {}.",
                name_servers(left_behind.clone()),
                command(format!("heal --salvage {id} --keep {}", Vec::from_iter(others).join(",")))
            ));
        }
        if !self.servers_that(|it| it.dispute.is_some() && it.salvage.is_none()).is_empty() {
            advice.push(format!(
                "decide about the change that is disputed in set {id}. If any folder has been restored or reverted, put the \
                 right ones back and run {salvage}. To go on without the change, run {}.",
                command(format!("heal --give-up {id}"))
            ));
        }
        let unrepairable = self.servers_that(|health| health.unrepairable > 0);
        if !unrepairable.is_empty() {
            let lack_drives = self.servers_that(|it| it.drives.iter().any(DriveHealth::has_failed));
            let cure = if !lack_drives.is_empty() {
                format!(
                    "bring back the failed drives of {} if you can, for the files that cannot be rebuilt without them",
                    name_servers(lack_drives)
                )
            } else if self.servers_that(|it| it.unrepairable > it.unrepairable_in_snapshots).is_empty() {
                "only snapshots still have the files that cannot be rebuilt, so delete those or let them expire".into()
            } else {
                "restore or delete the files that cannot be rebuilt. Until then no snapshot expires".into()
            };
            advice.push(format!(
                "{cure}. Their inode numbers are in the log of {}.",
                name_servers(unrepairable)
            ));
        }
        if !self.servers_that(|health| health.ruined > 0).is_empty() {
            advice.push(format!(
                "restore the files of set {id} that are beyond repair under new names. Their copies disagree, which a \
                 faulty client can cause. No other file is affected, but no snapshot expires. {salvage} says what it could \
                 keep of them, and asks."
            ));
        }
        advice
    }
}

fn advice(sets: &[Set]) -> Vec<String> {
    let servers = || sets.iter().flat_map(|set| &set.servers);
    let down: Vec<_> = servers().filter(|server| server.health.is_none()).map(|server| server.id).collect();
    let mut advice: Vec<_> = sets.iter().flat_map(Set::advice_on_losses).collect();
    let needs_operator = !advice.is_empty();
    if !down.is_empty() {
        let (first, down) = (down[0], name_servers(down));
        advice.push(format!("start {down}, or repair the network. Keep each data folder if you can."));
        advice.push(format!(
            "if server {first} is gone for good, give its place to another HOST with {}.",
            command(format!("volume replace {first} HOST"))
        ));
    }
    for set in sets {
        if let Some(awaited) = set.servers.iter().find_map(|server| server.health.as_ref()?.awaited_set) {
            advice.push(format!(
                "see that the servers of set {awaited} are up, and that set {} reaches them.",
                set.id
            ));
        }
        if set.servers_that(|it| it.admission == Admission::Unsure).len() >= SET_SIZE / 2 {
            advice.push(format!(
                "if set {} must take changes before that, and has not been restored, run {}.",
                set.id,
                command(format!("heal --admit {}", set.id))
            ));
        }
    }
    for Server { id, health, .. } in servers() {
        let is_up = |peer: &ServerId| servers().any(|it| it.id == *peer && it.health.is_some());
        let unreached = Vec::from_iter(health.iter().flat_map(|it| it.unreached.clone()).filter(is_up));
        if !unreached.is_empty() {
            advice.push(format!("check the links from server {id} to {}.", name_servers(unreached)));
        }
    }
    let hung = Vec::from_iter(sets.iter().flat_map(|set| set.servers_that(Health::disk_fails)));
    if !hung.is_empty() {
        advice.push(format!("check the disk of {}. Keep each data folder if you can.", name_servers(hung)));
    }
    for Server { id, health, .. } in servers() {
        advice.extend(health.iter().flat_map(|it| &it.drives).filter_map(|drive| drives::advice(*id, drive)));
        if health.as_ref().is_some_and(|it| it.is_short_of_flash() && !it.is_nearly_full()) {
            advice.push(format!("if the flash of server {id} stays nearly full, enlarge it or add drives."));
        }
    }
    if !needs_operator
        && servers().flat_map(|server| &server.health).any(|it| !it.is_in_sync() && !it.disk_fails())
    {
        advice.push(format!("let the servers catch up; {} shows their progress.", command("heal")));
    }
    advice.extend(sets.iter().filter_map(Set::advice_on_quarantine));
    advice.extend(sets.iter().filter_map(Set::advice_on_room));
    advice.extend(sets.iter().flat_map(Set::advice_on_other_stores));
    let is_full =
        |set: &Set| set.condition < Condition::ReadOnly && !set.servers_that(Health::is_full).is_empty();
    if let Some(away) = sets.iter().find(|set| set.condition >= Condition::Mending)
        && sets.iter().any(is_full)
    {
        advice.push(format!(
            "until set {} is back, deleting frees no room, so truncate the files first.",
            away.id
        ));
    }
    advice
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let (name, meaning) = self.condition.words();
        write!(f, "Volume {} is {name}. {meaning}", self.volume)?;
        self.sets.iter().try_for_each(|set| write!(f, "\n{set}"))?;
        write!(f, "{}{}", self.versions, self.snapshots)?;
        self.advice.iter().try_for_each(|advice| write!(f, "\nNext: {advice}"))
    }
}

impl fmt::Display for Set {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let up = self.servers.iter().filter(|server| server.health.is_some()).count();
        write!(f, "  set {}: {}, {up} of {SET_SIZE} servers up", self.id, self.condition.words().0)?;
        if let Some(free_bytes) = self.free_bytes {
            write!(f, ", {} free", size(free_bytes))?;
        }
        if self.condition == Condition::Degraded
            && self.servers_that(Health::counts_for_reads).len() == READ_QUORUM
        {
            write!(f, "\n    until the rebuild ends, one more failure would stop reads too")?;
        }
        if self.condition == Condition::ReadOnly && self.servers_that(Health::is_in_sync).len() < READ_QUORUM
        {
            write!(f, "\n    fewer than four are known to be in sync, so some files may be unreadable too")?;
        }
        for server in self.servers.iter().filter(|server| !server.in_sync) {
            write!(f, "\n    server {} at {}: ", server.id, server.address)?;
            match &server.health {
                None => write!(f, "down: {}", server.fault.as_deref().unwrap_or_default())?,
                Some(health) if health.disk_hangs() => {
                    write!(f, "its disk hangs: a sync has lasted {} s", health.sync_seconds)?
                }
                Some(Health { reads_fail: true, .. }) => write!(f, "its disk cannot be read")?,
                Some(Health { salvage: Some(_), .. }) => write!(f, "salvaging")?,
                Some(Health { loss: Some(loss), participation: Participation::Voting, behind, .. }) => {
                    write!(f, "rebuilding, because {loss}; behind on at least {behind} inodes")?
                }
                Some(Health { loss: Some(loss), .. }) => write!(f, "takes no part, because {loss}")?,
                Some(Health { participation: Participation::Starting, .. }) => {
                    write!(f, "intact, and waiting for three intact peers")?
                }
                Some(health) if !health.reaches_quorum() => {
                    write!(f, "comparing its disk with the others, but reaches fewer than three")?
                }
                Some(Health { disputed: count @ 1.., .. }) => {
                    write!(f, "ahead of its peers on {count} inodes")?
                }
                Some(Health { dispute: Some(_), .. }) => write!(f, "stopped, because a change is disputed")?,
                Some(Health { awaited_set: Some(set), .. }) => write!(f, "waiting to hear from set {set}")?,
                Some(Health { admission: Admission::Mending, .. }) => write!(f, "waiting for the mend")?,
                Some(Health { admission: Admission::Suspect, .. }) => {
                    write!(f, "older than another set remembers")?
                }
                Some(Health { unrepairable: count @ 1.., .. }) => write!(f, "cannot rebuild {count} inodes")?,
                Some(health) if health.owed_bytes() > 0 => write!(f, "rebuilding what a drive has lost")?,
                Some(health)
                    if health.drives.iter().any(|it| it.state == DriveState::Away && it.held_bytes > 0) =>
                {
                    write!(f, "waiting for a drive")?
                }
                Some(Health { behind: 0, .. }) => write!(f, "comparing its disk with the others")?,
                Some(Health { behind, .. }) => write!(f, "behind on {behind} inodes")?,
            }
        }
        let up = self.servers.iter().filter_map(|server| server.health.as_ref());
        for inode in BTreeSet::from_iter(up.flat_map(|health| &health.beyond_repair)) {
            write!(f, "\n    inode {inode} is beyond repair")?;
        }
        for Server { id, health, .. } in &self.servers {
            health.iter().try_for_each(|health| drives::describe(f, *id, health))?;
        }
        for server in self.servers_that(|health| health.forgotten > 0) {
            write!(f, "\n    server {server} keeps old copies of deleted files in quarantine")?;
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use sixfold_protocol::{InodeId, VolumeId};

    use super::*;

    #[test]
    fn a_volume_is_as_well_as_its_worst_set() {
        let addresses = |host| (1..=SET_SIZE).map(|port| format!("{host}:{port}")).collect();
        let volume = Volume::new(VolumeId(1), &["a", "b"].map::<_, Vec<_>>(addresses).concat()).unwrap();
        for (down, behind, expected) in [
            (&[][..], 0, Condition::Healthy),
            (&[], 1, Condition::Healing),
            (&[0, 6], 0, Condition::Degraded),
            (&[0, 6, 7], 0, Condition::ReadOnly),
            (&[0, 1, 2], 1, Condition::Unavailable),
        ] {
            let mut health = vec![Ok(Health { finished_pass: 1, behind, ..Health::default() }); 2 * SET_SIZE];
            down.iter().for_each(|&server: &usize| health[server] = Err(Absence::Silent));
            assert_eq!(Report::new(&volume, health).condition, expected, "{down:?}");
        }
    }

    #[test]
    fn a_set_whose_servers_have_lost_data_is_never_called_safe() {
        let addresses: Vec<_> = (1..=SET_SIZE).map(|port| format!("a:{port}")).collect();
        let volume = Volume::new(VolumeId(1), &addresses).unwrap();
        let in_sync = Health { finished_pass: 1, ..Health::default() };
        let rebuilding = Health { loss: Some(Loss::Old), ..in_sync.clone() };
        let abstaining = Health { participation: Participation::LostData, ..rebuilding.clone() };
        for (count, odd, expected, names_salvage) in [
            (1, &rebuilding, Condition::Healing, false),
            (2, &abstaining, Condition::ReadOnly, true),
            (3, &abstaining, Condition::Stopped, true),
            (6, &abstaining, Condition::Stopped, true),
            (1, &Health { disputed: 1, behind: 1, ..in_sync.clone() }, Condition::Damaged, true),
            (1, &Health { disputed: 1, dispute: Some(1), ..in_sync.clone() }, Condition::Stopped, true),
            (1, &Health { unrepairable: 1, behind: 1, ..in_sync.clone() }, Condition::Damaged, false),
        ] {
            let mut health = vec![Ok(odd.clone()); count];
            health.resize(SET_SIZE, Ok(in_sync.clone()));
            let report = Report::new(&volume, health);
            assert_eq!(
                (report.condition, report.to_string().contains("--salvage 0")),
                (expected, names_salvage)
            );
        }
    }

    #[test]
    fn a_rebuild_that_has_no_room_points_to_what_was_set_aside() {
        let addresses: Vec<_> = (1..=SET_SIZE).map(|port| format!("a:{port}")).collect();
        let mut in_sync = Health { finished_pass: 1, ..Health::default() };
        in_sync.space.total_bytes = 1 << 40;
        let mut crowded =
            Health { loss: Some(Loss::Damaged), participation: Participation::LostData, ..in_sync.clone() };
        crowded.damaged_stores = vec!["sixfold-damaged.2".into()];
        in_sync.space.free_bytes = 1 << 39;
        let mut health = vec![Ok(crowded); 2];
        health.resize(SET_SIZE, Ok(in_sync));
        let report = Report::new(&Volume::new(VolumeId(1), &addresses).unwrap(), health).to_string();
        assert!(
            report.contains("moving sixfold-damaged.2 on servers 0, 1 to another disk")
                && !report.contains("delete some")
        );
    }

    #[test]
    fn a_server_that_is_being_rebuilt_does_not_count_towards_reads() {
        let addresses: Vec<_> = (1..=SET_SIZE).map(|port| format!("a:{port}")).collect();
        let volume = Volume::new(VolumeId(1), &addresses).unwrap();
        for (down, expected) in
            [(0, Condition::Healing), (1, Condition::Degraded), (2, Condition::Unavailable)]
        {
            let mut health = vec![Err(Absence::Silent); down];
            health.push(Ok(Health { loss: Some(Loss::Empty), ..Health::default() }));
            health.resize(SET_SIZE, Ok(Health { finished_pass: 1, ..Health::default() }));
            let report = Report::new(&volume, health);
            assert_eq!((report.condition, report.to_string().contains("stop reads")), (expected, down == 1));
        }
    }

    #[test]
    fn a_full_set_is_not_healthy_and_hides_nothing_worse() {
        let addresses: Vec<_> = (1..=SET_SIZE).map(|port| format!("a:{port}")).collect();
        let mut full = Health { finished_pass: 1, ..Health::default() };
        full.space.total_bytes = 1 << 40;
        for (down, expected) in [(0, Condition::Full), (1, Condition::Full), (2, Condition::ReadOnly)] {
            let mut health = vec![Err(Absence::Silent); down];
            health.resize(SET_SIZE, Ok(full.clone()));
            assert_eq!(
                Report::new(&Volume::new(VolumeId(1), &addresses).unwrap(), health).condition,
                expected
            );
        }
    }

    #[test]
    fn a_set_is_full_with_a_little_room_left_and_is_warned_of_long_before() {
        let addresses: Vec<_> = (1..=SET_SIZE).map(|port| format!("a:{port}")).collect();
        let volume = Volume::new(VolumeId(1), &addresses).unwrap();
        for (total_bytes, free_bytes, expected, advice) in [
            (64 << 20, 250 << 10, Condition::Full, Some("delete some files")),
            (1 << 40, 100 << 20, Condition::Full, Some("delete some files")),
            (1 << 40, 100 << 30, Condition::Healthy, Some("make room or add a set soon")),
            (1 << 40, 200 << 30, Condition::Healthy, None),
        ] {
            let mut health = Health { finished_pass: 1, ..Health::default() };
            (health.space.total_bytes, health.space.free_bytes) = (total_bytes, free_bytes);
            let report = Report::new(&volume, vec![Ok(health); SET_SIZE]);
            assert_eq!((report.condition, report.advice.len()), (expected, advice.iter().len()));
            assert!(advice.is_none_or(|words| report.advice[0].starts_with(words)), "{report}");
        }
    }

    #[test]
    fn servers_that_vote_but_cannot_work_are_not_counted() {
        let addresses: Vec<_> = (1..=SET_SIZE).map(|port| format!("a:{port}")).collect();
        let sound = Health { finished_pass: 1, ..Health::default() };
        let mut exhausted = sound.clone();
        (exhausted.space.total_bytes, exhausted.space.exhausted) = (1 << 40, true);
        let cut_off = Health { unreached: [3, 4, 5].map(ServerId).into(), ..Health::default() };
        for (count, odd, expected, words) in [
            (
                1,
                Health { quarantined: 1, forgotten: 1, ..exhausted.clone() },
                Condition::Degraded,
                "--give-up",
            ),
            (2, exhausted, Condition::ReadOnly, "not even a deletion"),
            (2, Health { admission: Admission::Suspect, ..sound.clone() }, Condition::ReadOnly, "older than"),
            (3, cut_off, Condition::Unavailable, "links from server 0 to servers 3, 4, 5"),
        ] {
            let mut health = vec![Ok(odd); count];
            health.resize(SET_SIZE, Ok(sound.clone()));
            let report = Report::new(&Volume::new(VolumeId(1), &addresses).unwrap(), health);
            assert!(report.condition == expected && report.to_string().contains(words), "{report}");
        }
    }

    #[test]
    fn a_ruined_inode_is_named() {
        let addresses: Vec<_> = (1..=SET_SIZE).map(|port| format!("a:{port}")).collect();
        let beyond_repair = vec![InodeId(1234)];
        let health = Health { finished_pass: 1, ruined: 1, beyond_repair, ..Health::default() };
        let report = Report::new(&Volume::new(VolumeId(1), &addresses).unwrap(), vec![Ok(health); SET_SIZE]);
        assert_eq!(report.condition, Condition::Damaged);
        assert!(report.to_string().contains(&format!("inode {} is beyond repair", InodeId(1234))));
    }

    #[test]
    fn a_set_that_is_not_open_yet_puts_no_file_in_danger() {
        let addresses: Vec<_> = (1..=2 * SET_SIZE).map(|port| format!("a:{port}")).collect();
        let volume = Volume::new(VolumeId(1), &addresses[..SET_SIZE]).unwrap();
        let mut health = vec![Ok(Health { finished_pass: 1, ..Health::default() }); SET_SIZE];
        health.resize(2 * SET_SIZE, Err(Absence::Silent));
        let report = Report::new(&volume.with_addresses(&addresses).unwrap(), health);
        assert_eq!(report.condition, Condition::Healthy);
        assert!(report.advice[0].starts_with("start servers 6, 7"));
    }
}
