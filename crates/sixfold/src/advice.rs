//! The commands that a command suggests. Each finds the volume as this one did, so it can be pasted as it
//! stands.

use std::ffi::OsStr;
use std::path::Path;
use std::sync::OnceLock;

use crate::words::quoted;

static FLAGS: OnceLock<Flags> = OnceLock::new();

#[derive(Default)]
struct Flags {
    /// All that `volume` and `credential` take.
    volume: String,
    others: String,
}

/// Notes how this command has found its volume.
pub(crate) fn remember(volume: Option<&Path>, servers: &[String], credential: Option<&Path>) {
    let flag = |name: &str, value: &OsStr| format!(" --{name} {}", quoted(value));
    let mut flags = Flags::default();
    if let Some(volume) = volume {
        flags.volume = flag("volume", volume.as_ref());
    }
    if !servers.is_empty() {
        flags.others += &flag("server", servers.join(",").as_ref());
    }
    if let Some(credential) = credential {
        flags.others += &flag("credential", credential.as_ref());
    }
    _ = FLAGS.set(flags);
}

/// This program, by the name under which it was run.
pub(crate) fn program() -> String {
    std::env::args_os().next().map_or("sixfold".into(), quoted)
}

/// A whole command line in backquotes, for `words` such as "heal --salvage 0".
pub(crate) fn command(words: impl AsRef<str>) -> String {
    let (words, Flags { volume, others }) = (words.as_ref(), FLAGS.get_or_init(Flags::default));
    let needs_authority = words.starts_with("volume ") || words.starts_with("credential ");
    format!("`{} {words}{volume}{}`", program(), if needs_authority { "" } else { others })
}
