//! `sixfold status`: whether the data is safe, what is degraded, and what to do next.

use std::fmt;

use anyhow::{Result, ensure};
use serde::Serialize;
use sixfold_net::Volume;
use sixfold_proto::query::Health;
use sixfold_proto::time::LEASE_MAX;
use sixfold_proto::{DATA_CELLS, READ_QUORUM, SET_SIZE, ServerId, SetId, WRITE_QUORUM};

use crate::access::Inquiry;
use crate::process;
use crate::survey::{Absence, Heard, Survey};
use crate::words::{name_servers, size};

pub(crate) fn run(args: &Inquiry) -> Result<()> {
    let access = args.access.as_admin()?;
    let volume = access.volume();
    let report = Report::new(volume, Survey::start(&access)?.health_within(2 * LEASE_MAX));
    process::report(&report, args.json)?;
    ensure!(
        report.sets.iter().all(|set| set.condition == Condition::Healthy),
        "not every server is up and level"
    );
    Ok(())
}

/// How a set is, from best to worst. A volume is as its worst open set, for the others hold no files.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "kebab-case")]
enum Condition {
    Healthy,
    Healing,
    Degraded,
    ReadOnly,
    Unavailable,
}

impl Condition {
    /// Its name, and what it means for the data.
    fn words(self) -> (&'static str, &'static str) {
        match self {
            Self::Healthy => ("healthy", "Your data is safe: every server that holds it is up and level."),
            Self::Healing => {
                ("healing", "Reads and writes work. Until it ends, some files have less to spare.")
            }
            Self::Degraded => ("degraded", "Reads and writes work, but one more failure would stop writes."),
            Self::ReadOnly => {
                ("read-only", "Writes to some files are refused, and their data has no spare copy.")
            }
            Self::Unavailable => {
                ("unavailable", "Some files cannot be read until more of their servers return.")
            }
        }
    }
}

#[derive(Serialize)]
struct Report {
    volume: String,
    condition: Condition,
    sets: Vec<Set>,
    advice: Vec<String>,
}

#[derive(Serialize)]
struct Set {
    id: SetId,
    condition: Condition,
    /// The room for files, which the fullest server decides.
    free_bytes: Option<u64>,
    servers: Vec<Server>,
}

#[derive(Serialize)]
struct Server {
    id: ServerId,
    address: String,
    level: bool,
    health: Option<Health>,
    fault: Option<String>,
}

impl Report {
    fn new(volume: &Volume, health: Vec<Heard<Health>>) -> Self {
        let mut servers = volume.servers().zip(health).map(|(id, outcome)| Server {
            id,
            address: volume.address(id).unwrap_or_default().into(),
            level: outcome.as_ref().is_ok_and(Health::is_level),
            fault: outcome.as_ref().err().map(Absence::to_string),
            health: outcome.ok(),
        });
        let sets: Vec<_> = (0..volume.sets() as u16)
            .map(|id| Set::new(SetId(id), servers.by_ref().take(SET_SIZE).collect()))
            .collect();
        let condition =
            sets[..volume.open_sets()].iter().map(|set| set.condition).max().unwrap_or(Condition::Healthy);
        Self { volume: volume.id().to_string(), condition, advice: advice(&sets), sets }
    }
}

impl Set {
    fn new(id: SetId, servers: Vec<Server>) -> Self {
        let up = || servers.iter().filter_map(|server| server.health.as_ref());
        let condition = match up().count() {
            SET_SIZE if servers.iter().all(|server| server.level) => Condition::Healthy,
            SET_SIZE => Condition::Healing,
            WRITE_QUORUM => Condition::Degraded,
            READ_QUORUM => Condition::ReadOnly,
            _ => Condition::Unavailable,
        };
        let free_bytes = up().map(|health| health.space.free_bytes.saturating_mul(DATA_CELLS as u64)).min();
        Self { id, condition, free_bytes, servers }
    }
}

fn advice(sets: &[Set]) -> Vec<String> {
    let servers = || sets.iter().flat_map(|set| &set.servers);
    let down: Vec<_> = servers().filter(|server| server.health.is_none()).map(|server| server.id).collect();
    let mut advice = Vec::new();
    if !down.is_empty() {
        let down = name_servers(down);
        advice.push(format!("start {down}, or mend the network. Keep each data folder if you can."));
        advice.push("if a machine is gone for good, use `sixfold volume replace`.".into());
    }
    if servers().any(|server| server.health.is_some() && !server.level) {
        advice.push("let the servers catch up; `sixfold heal` shows their progress.".into());
    }
    for set in sets.iter().filter(|set| set.free_bytes == Some(0)) {
        advice.push(format!("delete some files or add a set, for a server of set {} is full.", set.id));
    }
    advice
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let (name, meaning) = self.condition.words();
        write!(f, "Volume {} is {name}. {meaning}", self.volume)?;
        self.sets.iter().try_for_each(|set| write!(f, "\n{set}"))?;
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
        for server in self.servers.iter().filter(|server| !server.level) {
            write!(f, "\n    server {} at {}: ", server.id, server.address)?;
            match &server.health {
                None => write!(f, "down: {}", server.fault.as_deref().unwrap_or_default())?,
                Some(Health { behind: 0, .. }) => write!(f, "comparing its disk with the others")?,
                Some(Health { behind, .. }) => write!(f, "behind on {behind} inodes")?,
            }
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use sixfold_proto::VolumeId;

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
            let mut health = vec![Ok(Health { swept: 1, behind, ..Health::default() }); 2 * SET_SIZE];
            down.iter().for_each(|&server: &usize| health[server] = Err(Absence::Silent));
            assert_eq!(Report::new(&volume, health).condition, expected, "{down:?}");
        }
    }

    #[test]
    fn a_set_that_is_not_open_yet_puts_no_file_in_danger() {
        let addresses: Vec<_> = (1..=2 * SET_SIZE).map(|port| format!("a:{port}")).collect();
        let volume = Volume::new(VolumeId(1), &addresses[..SET_SIZE]).unwrap();
        let mut health = vec![Ok(Health { swept: 1, ..Health::default() }); SET_SIZE];
        health.resize(2 * SET_SIZE, Err(Absence::Silent));
        let report = Report::new(&volume.with_addresses(&addresses).unwrap(), health);
        assert_eq!(report.condition, Condition::Healthy);
        assert!(report.advice[0].starts_with("start servers 6, 7"));
    }
}
