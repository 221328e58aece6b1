//! Keeping a transaction from committing on votes that another set has lost meanwhile.
//!
//! A client can be paused between two votes for as long as a restore takes. The restored set has then been
//! admitted before the deciding vote leaves its mark. So that vote must start soon after the others, or else
//! the client first reads from their sets again. If one has lost a vote, its receipts make that read fail.

use sixfold_protocol::timing::{FAR_VOTES_FRESH_FOR, FAR_VOTES_TRUSTED_FOR};
use sixfold_protocol::{InodeId, Instant, OpId};

use crate::ops::HasIntent;
use crate::{Client, Error, Result};

/// The votes on which a deciding vote rests, and which lie in other sets than the decider.
pub(crate) struct FarVotes {
    pub tx: OpId,
    pub voters: Vec<InodeId>,
    pub asked_at: Instant,
}

impl FarVotes {
    /// Until when the deciding vote may start.
    pub(crate) async fn confirm(&self, client: &Client) -> Result<Instant> {
        let now = client.now();
        // No healthy transaction takes so long, so none sends a further message.
        if now < self.asked_at + FAR_VOTES_FRESH_FOR {
            return Ok(self.asked_at + FAR_VOTES_TRUSTED_FOR);
        }
        // The intent may be gone because an earlier try has committed, so only the decider can judge that.
        for &voter in &self.voters {
            match client.call(voter, client.request(HasIntent(self.tx))).await {
                Ok(_) | Err(Error::Gone(_)) => {}
                Err(error) => return Err(error),
            }
        }
        // Slow reads must not use the time up, or an overloaded client would never get to its vote.
        Ok(if client.resumed_at() > now { now } else { client.now() } + FAR_VOTES_TRUSTED_FOR)
    }
}
