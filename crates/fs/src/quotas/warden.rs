//! Keeping the accounts, which one server does. All that it knows is stored elsewhere, so another can take over at any moment.

use std::time::Duration;

use futures::FutureExt;
use futures::future::{RemoteHandle, join_all};
use sixfold_protocol::SetId;
use sixfold_protocol::id::ProjectId;
use sixfold_protocol::project::{Overdrawn, QUOTA_NEWS_WITHIN, Uses};

use super::accounts::{Accounts, uses_of};
use super::labels::relabel;
use super::{Project, Stage, read};
use crate::{Client, Result};

/// Rounds come so many times as often while a project is nearing a limit.
const HASTE: u32 = 8;
/// The pause before a walk that has failed begins again.
const WALK_REST: Duration = Duration::from_secs(5);

/// What one round leaves for the next. Dropping it ends its walk.
#[derive(Default)]
pub struct Warden {
    /// By set, the last counts that came.
    uses: Vec<Uses>,
    accounts: Accounts,
    overdrawn: Option<Overdrawn>,
    /// Trees are walked one at a time, since one may lie within another.
    walk: Option<RemoteHandle<()>>,
    walked: ProjectId,
}

impl Warden {
    /// The usual pause between two rounds.
    pub const PAUSE: Duration = QUOTA_NEWS_WITHIN.checked_div(4).expect("4 is not 0");

    /// Tells every server what the last round has found, and gets its counts. Gives the pause before the next round.
    pub async fn make_round(&mut self, client: &Client) -> Result<Duration> {
        let quotas = read(client).await?;
        self.uses.resize_with(client.sets(), Uses::new);
        let sets =
            (0..self.uses.len() as u16).map(|set| uses_of(client, SetId(set), self.overdrawn.as_ref()));
        for (last, counted) in self.uses.iter_mut().zip(join_all(Vec::from_iter(sets)).await) {
            counted.into_iter().for_each(|uses| *last = uses);
        }
        let earlier = std::mem::replace(&mut self.accounts, Accounts::new(quotas, &self.uses));
        self.begin_walk(client);
        let overdrawn = Some(self.accounts.overdrawn());
        Ok(if std::mem::replace(&mut self.overdrawn, overdrawn) != self.overdrawn {
            Duration::ZERO
        } else if self.accounts.is_closing_in(&earlier, (2 * HASTE).into()) {
            Self::PAUSE / HASTE
        } else {
            Self::PAUSE
        })
    }

    /// A project that counts not even its top has been deleted, or has lost that label to a walk around it.
    fn begin_walk(&mut self, client: &Client) {
        if self.walk.is_some() {
            // The list of this round may be from before the end of that walk.
            self.walk.take_if(|walk| walk.now_or_never().is_some());
            return;
        }
        let is_due = |(id, project): &(&ProjectId, &Project)| {
            project.stage != Stage::Counted || !self.uses.iter().any(|uses| uses.contains_key(id))
        };
        let due = self.accounts.quotas.projects.iter().filter(is_due);
        // One whose walk keeps failing must not keep the others waiting.
        let Some((&id, &project)) = due.min_by_key(|(id, _)| **id <= self.walked) else { return };
        let walker = client.clone();
        let (task, handle) = async move {
            if let Err(error) = relabel(&walker, id, project).await {
                tracing::warn!(%error, top = %project.top, "cannot count a tree for its quota yet");
                walker.sleep(WALK_REST).await;
            }
        }
        .remote_handle();
        client.spawn(task);
        (self.walk, self.walked) = (Some(handle), id);
    }
}
