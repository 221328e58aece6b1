//! Running a read on an inode of a snapshot, for which nobody waits and which nobody holds.

use sixfold_log::Object;
use sixfold_protocol::{OpId, WallTime};

use super::{Operation, Resolve, Step, View};
use crate::identity::Identity;
use crate::inode::InodeState;

/// The read sees the intents of these transactions carried out (`true`) or dropped, in the order in which they were laid.
pub(crate) fn run_frozen<O: Operation>(
    op: &O,
    verdicts: &[(OpId, bool)],
    object: &mut Object<InodeState>,
) -> Step<O::Output> {
    let root = Identity::default();
    if verdicts.is_empty() {
        return op.apply(&mut View::new(object, &root, None));
    }
    let laid = object.state().intents.iter();
    let laid =
        Vec::from_iter(laid.filter_map(|it| Some((*verdicts.iter().find(|(tx, _)| *tx == it.tx)?, it.time))));
    // Every reader must be shown the same ctime.
    let ctime = object.state().attrs().map_or(WallTime(0), |attrs| attrs.ctime);
    object.speculate(laid.iter().map(|(_, time)| *time).fold(ctime, WallTime::max), |copy| {
        for &((tx, committed), _) in &laid {
            Resolve { tx, committed }.apply(&mut View::new(copy, &root, None))?;
        }
        op.apply(&mut View::new(copy, &root, None))
    })
}
