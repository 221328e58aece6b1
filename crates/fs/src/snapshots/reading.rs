//! Keeping a scheduled snapshot from being deleted while it is read.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use sixfold_protocol::id::Era;
use sixfold_protocol::query::{Answer, Query};
use sixfold_protocol::snapshot::READING_TOLD_EVERY;
use sixfold_protocol::{SetId, WRITE_QUORUM, unless_planted};

use super::cut::{ask_until, tell_all};
use crate::{Client, LogError, Result};

const KEEPERS: SetId = SetId(0);

/// While this or a clone exists, the servers hear that its snapshot is being read.
#[derive(Clone, Default)]
#[must_use]
pub struct Reading(Arc<()>);

/// The snapshots for which a task is speaking.
#[derive(Clone, Default)]
pub(super) struct Readings(Arc<Mutex<BTreeMap<Era, Reading>>>);

impl Readings {
    pub(super) fn begin(&self, client: &Client, era: Era) -> Reading {
        let (is_new, reading) = {
            let all = &mut *self.0.lock();
            (!all.contains_key(&era), all.entry(era).or_default().clone())
        };
        if is_new {
            client.spawn(self.clone().speak_for(client.clone(), era, client.refusals_for_room()));
        }
        reading
    }

    async fn speak_for(self, client: Client, era: Era, mut refusals: u64) {
        let mut has_ended = false;
        loop {
            let before = std::mem::replace(&mut refusals, client.refusals_for_room());
            if !has_ended || refusals > before {
                tell_all(
                    &client,
                    KEEPERS.servers(),
                    &Query::Reading(
                        era,
                        unless_planted!(refusals > before, "expire-after-a-refused-copy", false),
                    ),
                );
            }
            if has_ended {
                return;
            }
            client.sleep(READING_TOLD_EVERY).await;
            let is_unused = |_: &Era, reading: &mut Reading| Arc::strong_count(&reading.0) == 1;
            has_ended = self.0.lock().extract_if(era..=era, is_unused).count() > 0;
        }
    }
}

/// For how long snapshots must stay for their readers. Five servers include one that each reader reaches.
pub(super) async fn stays(client: &Client) -> Result<BTreeMap<Era, Duration>> {
    let answers = ask_until(client, KEEPERS.servers(), Query::Readers, WRITE_QUORUM).await;
    if answers.len() < WRITE_QUORUM {
        return Err(LogError::ReadOnly { set: KEEPERS, down: client.down(KEEPERS) }.into());
    }
    let mut longest = BTreeMap::new();
    for (_, answer) in answers {
        let Answer::Readers(stays) = answer else { continue };
        for (era, stay) in stays {
            longest.entry(era).and_modify(|it| *it = stay.max(*it)).or_insert(stay);
        }
    }
    Ok(unless_planted!(longest, "expire-under-a-reader", BTreeMap::new()))
}
