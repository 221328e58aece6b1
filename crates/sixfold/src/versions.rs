//! Which release each server and client runs, as `sixfold status` shows it.

use std::collections::BTreeMap;
use std::fmt;

use serde::{Serialize, Serializer};
use sixfold_protocol::activity::Activity;
use sixfold_protocol::level::ReleaseNumber;
use sixfold_protocol::{ClientId, ServerId};

use crate::callers::Callers;
use crate::survey::Heard;
use crate::words::name_servers;

/// A farm has too many clients to name them all on a screen.
const NAMED_CLIENTS_MAX: usize = 3;

#[derive(Default)]
pub(crate) struct Versions(BTreeMap<ReleaseNumber, Nodes>);

#[derive(Default, Serialize)]
struct Nodes {
    servers: Vec<ServerId>,
    clients: Vec<String>,
}

impl Versions {
    pub(crate) fn new<'a>(
        servers: impl IntoIterator<Item = (ServerId, &'a Heard<Activity>)>,
        callers: &Callers,
        own: ClientId,
    ) -> Self {
        let mut versions = BTreeMap::<_, Nodes>::new();
        for (server, activity) in servers {
            if let Ok(activity) = activity {
                versions.entry(activity.release.number).or_default().servers.push(server);
            }
        }
        for client in callers.all().filter(|it| it.host.is_none() && it.client != own) {
            versions.entry(client.release.number).or_default().clients.push(client.name.clone());
        }
        Self(versions)
    }
}

impl Serialize for Versions {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_map(self.0.iter().map(|(number, nodes)| (number.to_string(), nodes)))
    }
}

/// A line for each version, each after a line break.
impl fmt::Display for Versions {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        for (number, Nodes { servers, clients }) in &self.0 {
            let servers = (!servers.is_empty()).then(|| name_servers(servers.iter().copied()));
            let clients = match clients.len() {
                0 => None,
                1..=NAMED_CLIENTS_MAX if self.0.len() > 1 => Some(clients.join(", ")),
                1 => Some("1 client".into()),
                count => Some(format!("{count} clients")),
            };
            write!(
                f,
                "\n  version {number}: {}",
                Vec::from_iter(servers.into_iter().chain(clients)).join("; ")
            )?;
        }
        Ok(())
    }
}
