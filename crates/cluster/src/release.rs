//! The release that this process is, or plays.

use std::env;
use std::sync::LazyLock;

use sixfold_protocol::level::{Level, Release, Stage};

// Gains a rehearsal of a rolling upgrade with one program, which then plays a release that ends at that level. Off because
// such a node cannot serve beside any other. Set it for all nodes of a trial cluster. See journal/decisions/one-protocol.md.
const TRIAL_LEVEL: &str = "SIXFOLD_TRIAL_LEVEL";

static TRIAL: LazyLock<Result<Option<Level>, String>> = LazyLock::new(|| {
    let Some(text) = env::var_os(TRIAL_LEVEL) else { return Ok(None) };
    match text.to_str().and_then(|text| text.parse().ok()).map(Level) {
        Some(level) if (Level::FIRST..=Level::NEWEST).contains(&level) => Ok(Some(level)),
        _ => Err(format!(
            "{TRIAL_LEVEL} must be a level from {} to {}, not {text:?}",
            Level::FIRST,
            Level::NEWEST
        )),
    }
});

/// Fails if the environment asks for a level that this release lacks. A program calls this when it starts.
pub fn check_trial_level() -> Result<(), String> {
    TRIAL.clone().map(drop)
}

fn trial_level() -> Option<Level> {
    TRIAL.clone().unwrap_or_default()
}

/// This release, unless `SIXFOLD_TRIAL_LEVEL` has it play another.
pub fn this_release() -> Release {
    trial_level().map(Release::ending_at).unwrap_or_default()
}

/// The stage at which a volume is served whose description names `signed`.
pub(crate) fn stage_in_force(signed: Stage) -> Stage {
    if trial_level().is_some() { signed } else { signed.joined_with(Stage::at(Level::OLDEST_SPOKEN)) }
}
