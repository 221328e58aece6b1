//! Choosing the set of a new inode by the room that the sets have. An inode never leaves its set.
//!
//! A set is **roomy** if it has at least half the room of the roomiest, so sets that are much alike are used alike. It is
//! **cramped** if it is nearly full, or one large file could fill it. Only sets that can take a write are compared.

use std::pin::pin;

use futures::future::{Either, select};
use sixfold_protocol::SetId;
use sixfold_protocol::message::Space;
use sixfold_protocol::timing::Timeout;

use crate::Client;

/// A disk is cramped with less than one part in this many left, or less than so many bytes.
const CRAMPED_SHARE: u64 = 8;
const CRAMPED_BYTES: u64 = 4 << 30;
/// How long a create waits for a step on another set than its directory's.
const FAR_STEP_WITHIN: Timeout = Timeout::new(400, 6);

/// Whether a new inode may go to the `set` of its directory. That makes its name cheaper to use, so it stays
/// for as long as there is no real need to leave.
pub(crate) fn may_join(client: &Client, set: SetId) -> bool {
    let must_leave = |space| is_cramped(space) && space.free_bytes < roomy_from(client, true);
    // An unsure set is waited for, since it would refuse the name anyway. So are sessions that wait for an audit.
    client.is_soon_writable(set) && !client.is_full(set) && !client.room(set).is_some_and(must_leave)
}

/// Whether a new inode that was meant for `set`, and whose directory is on `near`, would go elsewhere if it were placed again.
pub(crate) fn has_other_place(client: &Client, set: SetId, near: SetId) -> bool {
    may_join(client, near) || !is_fit(client, set) && fit_sets(client).next().is_some()
}

/// Runs a `step` towards a new inode on `set`, for a directory on `near`. Gives up if that is slow and another set would do.
pub(crate) async fn unless_slow<F: Future>(
    client: &Client,
    set: SetId,
    near: SetId,
    step: F,
) -> Option<F::Output> {
    let mut step = pin!(step);
    if set == near {
        return Some(step.await);
    }
    loop {
        match select(&mut step, pin!(client.sleep(client.allow(FAR_STEP_WITHIN, set)))).await {
            Either::Left((done, _)) => return Some(done),
            Either::Right(_) if has_other_place(client, set, near) => return None,
            Either::Right(_) => {}
        }
    }
}

/// The set for an inode that may go anywhere. One that is not roomy gets a share by its room, and none if it is cramped.
pub(crate) fn choose_set(client: &Client, random: u64) -> SetId {
    let (drawn, luck) = (SetId((random % client.sets() as u64) as u16), random.rotate_left(32));
    let room = client.room(drawn);
    let roomy_from = roomy_from(client, room.is_some_and(is_cramped));
    let takes_it = |space: Space| {
        space.free_bytes >= roomy_from || !is_cramped(space) && luck % roomy_from < space.free_bytes
    };
    if is_fit(client, drawn) && room.is_none_or(takes_it) {
        return drawn;
    }
    let is_roomy = |set: &SetId| client.room(*set).is_some_and(|space| space.free_bytes >= roomy_from);
    let pick = |sets: Vec<SetId>| Some(sets[luck.checked_rem(sets.len() as u64)? as usize]);
    // If no set is fit, one that only lacks servers is worth waiting for.
    let has_room = |set: &SetId| !client.is_full(*set);
    pick(fit_sets(client).filter(is_roomy).collect())
        .or_else(|| pick(fit_sets(client).collect()))
        .or_else(|| [drawn].into_iter().chain(sets(client)).find(has_room))
        .unwrap_or(drawn)
}

fn is_cramped(space: Space) -> bool {
    space.free_bytes < CRAMPED_BYTES.max(space.total_bytes / CRAMPED_SHARE)
}

/// Whether a set is not known to be full, or short of servers.
fn can_store(client: &Client, set: SetId) -> bool {
    client.is_writable(set) && !client.is_full(set)
}

fn is_fit(client: &Client, set: SetId) -> bool {
    can_store(client, set) && !client.is_unadmitted(set)
}

fn sets(client: &Client) -> impl Iterator<Item = SetId> {
    (0..client.sets() as u16).map(SetId)
}

fn fit_sets(client: &Client) -> impl Iterator<Item = SetId> {
    sets(client).filter(|set| is_fit(client, *set))
}

/// The free bytes on each disk that make a set roomy. A client that `is_in_need` calls the sets that it has not used
/// yet, and so will know their room the next time.
fn roomy_from(client: &Client, is_in_need: bool) -> u64 {
    if is_in_need {
        fit_sets(client).for_each(|set| client.connect(set));
    }
    fit_sets(client).filter_map(|set| client.room(set)).map(|space| space.free_bytes / 2).max().unwrap_or(0)
}
