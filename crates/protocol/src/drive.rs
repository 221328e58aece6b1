//! What a server says of its drives. `docs/drives.md` is the operator's guide.

use serde::{Deserialize, Serialize};

/// One drive, or one folder in which a drive could be.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct DriveHealth {
    /// The name of its folder. A drive that has not been found since the server started has its id instead.
    pub name: String,
    /// What the server makes of it.
    pub state: DriveState,
    /// The size of its file system.
    pub total_bytes: u64,
    /// What is free there.
    pub free_bytes: u64,
    /// The fragments that the server has put there, and still needs.
    pub held_bytes: u64,
    /// Those of them that are lost, and are being rebuilt.
    pub owed_bytes: u64,
    /// It is draining, and has nothing left on it that any store could need.
    #[serde(default)]
    pub is_drained: bool,
}

impl DriveHealth {
    /// Whether it needs an operator, because it is missing or has failed a write.
    pub fn has_failed(&self) -> bool {
        self.state == DriveState::Failing || self.state == DriveState::Away && self.held_bytes > 0
    }
}

/// What a server makes of a drive.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum DriveState {
    /// It takes new pieces while it has room.
    #[default]
    Working,
    /// An operator has asked for it to be emptied.
    Draining,
    /// It has failed a write, and is being emptied.
    Failing,
    /// It is missing, or does not answer.
    Away,
    /// The folder has no drive in it.
    Unformatted,
    /// The folder has another server's drive, or a second copy of one.
    Foreign,
}
