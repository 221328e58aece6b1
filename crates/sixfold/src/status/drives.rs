//! What `sixfold status` says of a server's drives.

use std::fmt;

use sixfold_protocol::ServerId;
use sixfold_protocol::drive::{DriveHealth, DriveState};
use sixfold_protocol::query::Health;

use crate::advice::program;
use crate::words::size;

/// One line for each drive, and one for the flash before them.
pub(super) fn describe(f: &mut fmt::Formatter, server: ServerId, health: &Health) -> fmt::Result {
    let Health { drives, flash_bytes, flash_free_bytes, .. } = health;
    if !drives.is_empty() {
        write!(
            f,
            "\n    flash of server {server}: {} of {} free",
            size(*flash_free_bytes),
            size(*flash_bytes)
        )?;
    }
    for DriveHealth { name, state, total_bytes, free_bytes, held_bytes, owed_bytes, is_drained } in drives {
        write!(f, "\n    drive {} of server {server}: ", name.escape_debug())?;
        let held = size(*held_bytes);
        match state {
            DriveState::Working => {
                write!(f, "holds {held}, {} of {} free", size(*free_bytes), size(*total_bytes))?
            }
            DriveState::Draining if *is_drained => write!(f, "drained")?,
            DriveState::Draining if *held_bytes == 0 => write!(
                f,
                "draining; the rest goes once no kept or damaged store, and no file that is beyond repair, may need it"
            )?,
            DriveState::Draining => write!(f, "draining, {held} left")?,
            DriveState::Failing => write!(f, "has failed a write, {held} left")?,
            DriveState::Away if *held_bytes == 0 => write!(f, "missing or not answering")?,
            DriveState::Away => write!(f, "missing or not answering, with {held}")?,
            DriveState::Unformatted => write!(f, "unused")?,
            DriveState::Foreign => write!(f, "another server's, or a second copy; unused")?,
        }
        if *owed_bytes > 0 {
            write!(f, "; {} to be rebuilt", size(*owed_bytes))?;
        }
    }
    Ok(())
}

pub(super) fn advice(server: ServerId, drive: &DriveHealth) -> Option<String> {
    let (name, add) = (
        format!("drive {} of server {server}", drive.name.escape_debug()),
        format!("`{} drive add`", program()),
    );
    match drive.state {
        DriveState::Working | DriveState::Foreign => None,
        DriveState::Draining => drive.is_drained.then(|| format!("remove {name}, which is drained.")),
        DriveState::Failing => Some(format!("replace {name} once nothing is left on it.")),
        DriveState::Away => {
            Some(format!("see that {name} is mounted, or replace it and run {add} on that machine."))
        }
        DriveState::Unformatted => {
            Some(format!("see that {name} is mounted, and if it is new, run {add} on that machine."))
        }
    }
}
