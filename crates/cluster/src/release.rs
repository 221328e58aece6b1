//! Which levels this process speaks.

use std::env;
use std::sync::LazyLock;

use sixfold_protocol::level::{Level, Levels};

// Gains a rehearsal of an upgrade with one program, which then acts as the release of that level. Off because
// it keeps the volume from the newest level. Set it only on a trial cluster. See journal/decisions/levels.md.
const LEVEL_MAX: &str = "SIXFOLD_LEVEL_MAX";

static SPOKEN: LazyLock<Result<Levels, String>> = LazyLock::new(|| {
    let Levels { oldest, newest } = Levels::default();
    let Some(text) = env::var_os(LEVEL_MAX) else { return Ok(Levels::default()) };
    match text.to_str().and_then(|text| text.parse().ok()).map(Level) {
        Some(level) if (oldest..=newest).contains(&level) => Ok(Levels { oldest, newest: level }),
        _ => Err(format!("{LEVEL_MAX} must be a level from {oldest} to {newest}, not {text:?}")),
    }
});

/// Fails if the environment asks for a level that this release lacks. A program calls this when it starts.
pub fn check_spoken_levels() -> Result<(), String> {
    SPOKEN.clone().map(drop)
}

/// This release's levels, or fewer if `SIXFOLD_LEVEL_MAX` says so.
pub fn spoken_levels() -> Levels {
    SPOKEN.clone().unwrap_or_default()
}
