//! Which levels this process speaks.

use std::env;
use std::sync::LazyLock;

use sixfold_protocol::level::{Level, Levels};

// Gains a rehearsal of an upgrade with one program, which then speaks only that level. Off because such a
// node fits the volume only before or after. Set it on a trial cluster. See journal/decisions/levels.md.
const ONLY_LEVEL: &str = "SIXFOLD_ONLY_LEVEL";

static SPOKEN: LazyLock<Result<Levels, String>> = LazyLock::new(|| {
    let Levels { oldest, newest } = Levels::default();
    let Some(text) = env::var_os(ONLY_LEVEL) else { return Ok(Levels::default()) };
    match text.to_str().and_then(|text| text.parse().ok()).map(Level) {
        Some(level) if (oldest..=newest).contains(&level) => Ok(Levels { oldest: level, newest: level }),
        _ => Err(format!("{ONLY_LEVEL} must be a level from {oldest} to {newest}, not {text:?}")),
    }
});

/// Fails if the environment asks for a level that this release lacks. A program calls this when it starts.
pub fn check_spoken_levels() -> Result<(), String> {
    SPOKEN.clone().map(drop)
}

/// This release's levels, or fewer if `SIXFOLD_ONLY_LEVEL` says so.
pub fn spoken_levels() -> Levels {
    SPOKEN.clone().unwrap_or_default()
}
