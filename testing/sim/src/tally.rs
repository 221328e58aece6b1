//! Counts of the paths that runs have taken, to show that the rare ones are reached.

use std::collections::BTreeMap;

use serde::Serialize;
use serde_json::Value;

/// Counts by name, such as `client.recoveries`.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Tally(BTreeMap<String, u64>);

impl Tally {
    /// Adds to a count, which is listed from now on even if it stays at 0.
    pub fn add(&mut self, name: &str, count: u64) {
        *self.0.entry(name.into()).or_default() += count;
    }

    pub(crate) fn count(&self, name: &str) -> u64 {
        self.0.get(name).copied().unwrap_or(0)
    }

    /// Every count, in order of name.
    pub fn counts(&self) -> impl Iterator<Item = (&str, u64)> {
        self.0.iter().map(|(name, count)| (name.as_str(), *count))
    }

    /// Adds each number in `stats`.
    pub(crate) fn add_fields(&mut self, family: &str, stats: &impl Serialize) {
        let Ok(Value::Object(fields)) = serde_json::to_value(stats) else { return };
        for (name, value) in fields {
            self.add(&format!("{family}.{name}"), value.as_u64().unwrap_or(0));
        }
    }
}
