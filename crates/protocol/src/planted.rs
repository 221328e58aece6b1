//! Switches for deliberate bugs, which show that the checks bite. `docs/contributing.md` says how to run them.
//!
//! A debug build has the one bug that [`VARIABLE`] names. A release build has none of their code.

use std::sync::LazyLock;

/// The environment variable that names a bug to plant.
pub const VARIABLE: &str = "SIXFOLD_PLANTED_BUG";

#[doc(hidden)]
#[inline]
pub fn is_chosen(name: &str) -> bool {
    static CHOSEN: LazyLock<Option<String>> = LazyLock::new(|| std::env::var(VARIABLE).ok());
    CHOSEN.as_deref() == Some(name)
}

/// Whether the bug with this name is planted.
#[macro_export]
macro_rules! is_planted {
    ($name:literal) => {
        (cfg!(debug_assertions) && $crate::planted::is_chosen($name))
    };
}

/// Evaluates its first argument, which is the real code. If the named bug is planted, it evaluates the last
/// instead, or nothing.
#[macro_export]
macro_rules! unless_planted {
    ($right:expr, $name:literal $(,)?) => {
        if !$crate::is_planted!($name) {
            $right;
        }
    };
    ($right:expr, $name:literal, $wrong:expr $(,)?) => {
        if $crate::is_planted!($name) { $wrong } else { $right }
    };
}
