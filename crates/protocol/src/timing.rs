//! Durations that more than one crate relies on.

use std::time::Duration;

/// A request that takes longer than this is logged, with its steps and whom it waited for.
pub const SLOW_REQUEST: Duration = Duration::from_secs(1);
