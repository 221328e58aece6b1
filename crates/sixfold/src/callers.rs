//! The clients of a volume, pieced together from what each server knows.

use std::collections::BTreeMap;

use sixfold_protocol::ClientId;
use sixfold_protocol::activity::{Activity, ClientActivity, LostLock, Usage};

use crate::survey::Heard;
use crate::words::printable;

pub(crate) struct Callers(BTreeMap<ClientId, ClientActivity>);

impl Callers {
    pub(crate) fn new(activities: &[Heard<Activity>]) -> Self {
        let mut callers = BTreeMap::new();
        for caller in activities.iter().flatten().flat_map(|activity| &activity.callers) {
            let known = callers.entry(caller.client).or_insert_with(|| ClientActivity {
                name: printable(&caller.name),
                usage: None,
                ..*caller
            });
            known.silent = known.silent.min(caller.silent);
            known.usage = known.usage.take().or_else(|| caller.usage.clone());
        }
        Self(callers)
    }

    pub(crate) fn get(&self, client: ClientId) -> Option<&ClientActivity> {
        self.0.get(&client)
    }

    pub(crate) fn all(&self) -> impl Iterator<Item = &ClientActivity> {
        self.0.values()
    }

    pub(crate) fn name(&self, client: ClientId) -> String {
        self.0.get(&client).map_or("a client that has gone".into(), |caller| caller.name.clone())
    }

    /// What to do for each mount that a lost file lock has cut off.
    pub(crate) fn advice_on_lost_locks(&self) -> Vec<String> {
        let advise = |(caller, usage): (&ClientActivity, &Usage)| {
            let name = |LostLock { path, pid, command, inode }: &LostLock| {
                format!("process {pid} ({command:?}) has {path:?}, inode {inode}")
            };
            format!(
                "end these on {}, or have them close the file: {}. Its lock is lost, and until then every call on \
                 that mount fails.",
                caller.name,
                Vec::from_iter(usage.lost_locks.iter().map(name)).join("; ")
            )
        };
        self.usages().filter(|(_, usage)| !usage.lost_locks.is_empty()).map(advise).collect()
    }

    /// The mounts that have lately been busy, each with its own report of what it did.
    pub(crate) fn usages(&self) -> impl Iterator<Item = (&ClientActivity, &Usage)> {
        self.0.values().filter_map(|caller| Some((caller, &**caller.usage.as_ref()?)))
    }
}
