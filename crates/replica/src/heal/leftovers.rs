//! Getting the [`Warrant`] under which a store frees what lies on its drives without a row.
//!
//! That may be all that a lost data folder has left. So it stays until this store is whole, unless the store cannot
//! become whole without the room. Four peers then have to be.

use std::time::Duration;

use futures::future::join_all;
use sixfold_protocol::admission::Admission;
use sixfold_protocol::query::Query;
use sixfold_protocol::unless_planted;
use sixfold_protocol::warrant::Warrant;

use super::Healer;
use crate::node::Local;

const ASK_EVERY: Duration = Duration::from_secs(2);

impl Healer {
    pub(super) async fn free_leftovers(self) {
        let (set, mut told) = (self.id.set(), None);
        while self.local().store().wants_warrant() {
            if are_due(&mut self.local()) {
                let answers =
                    join_all(set.servers().map(|server| self.peers.ask(server, Query::Health))).await;
                let servers: Vec<_> =
                    answers.into_iter().filter_map(|answer| answer?.into_health()).collect();
                let local = &mut self.local();
                match Warrant::for_leftovers(set, &servers) {
                    Ok(warrant) if are_due(local) => local.free_leftovers(warrant),
                    Err(doubt) if told.replace(doubt) != Some(doubt) => {
                        tracing::warn!(
                            "keeping all that another data folder may need on the drives, because {doubt}"
                        )
                    }
                    _ => {}
                }
            }
            self.peers.sleep(ASK_EVERY).await;
        }
        self.local().backlog().is_seeking_warrant = false;
    }
}

fn are_due(local: &mut Local) -> bool {
    let peering = local.peering();
    peering.is_vouched_for()
        && peering.may_heal()
        && !peering.is_set_salvaging()
        && peering.admission() == Admission::Admitted
        && (unless_planted!(local.store().are_drives_in_the_way(), "free-drives-only-after-a-pass", false)
            || local.health().is_whole())
}
