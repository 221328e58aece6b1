//! The clients of a volume, pieced together from what each server knows.

use std::collections::BTreeMap;

use sixfold_protocol::ClientId;
use sixfold_protocol::activity::{Activity, ClientActivity, Usage};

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

    /// The mounts that have lately been busy, each with its own report of what it did.
    pub(crate) fn usages(&self) -> impl Iterator<Item = (&ClientActivity, &Usage)> {
        self.0.values().filter_map(|caller| Some((caller, &**caller.usage.as_ref()?)))
    }
}
