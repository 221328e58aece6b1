//! The rules of `docs/design/snapshots.md`, in three models. Each takes the ones before it for granted.

pub mod cut;
pub mod kept;
pub mod names;

use std::fmt::Debug;

use crate::search::Next;

/// Offers a step if it is possible, and changes anything.
fn offer<State: Clone + PartialEq>(
    next: &mut Next<State>,
    step: impl Debug,
    before: &State,
    after: Option<State>,
) {
    if let Some(after) = after.filter(|after| after != before) {
        next.step(format_args!("{step:?}"), |state| *state = after);
    }
}

/// One of each run of equal servers.
fn distinct<T: PartialEq>(servers: &[T]) -> impl Iterator<Item = usize> {
    (0..servers.len()).filter(|&at| at == 0 || servers[at - 1] != servers[at])
}
