//! The process's log, which no peer can flood.
//!
//! Almost any line can be provoked by some peer, so the limit is here and not beside each line. Every logging statement
//! has an allowance of its own, so that a flood of one line does not hide the others.

use std::collections::HashMap;
use std::io::Write;
use std::mem::ManuallyDrop;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Mutex, PoisonError};
use std::time::{Duration, Instant};
use std::{env, fmt, io};

use tracing::callsite::Identifier;
use tracing::level_filters::LevelFilter;
use tracing::{Event, Level, Subscriber};
use tracing_subscriber::filter::Targets;
use tracing_subscriber::fmt::format::{Format, Writer};
use tracing_subscriber::fmt::{FmtContext, FormatEvent, FormatFields};
use tracing_subscriber::prelude::*;
use tracing_subscriber::registry::LookupSpan;

use crate::words::printable;

/// A statement may write this many lines at once, and earns another at every [`LINE_EVERY`].
const BURST: u32 = 100;
const LINE_EVERY: Duration = Duration::from_secs(1);
/// A line may quote what a peer has sent.
const LINE_BYTES_MAX: usize = 4096;

static IS_HUSHED: AtomicBool = AtomicBool::new(false);

pub(crate) fn start(level: LevelFilter) {
    let chosen = env::var("SIXFOLD_LOG").ok().and_then(|filter| {
        filter.parse().inspect_err(|error| eprintln!("sixfold: ignoring SIXFOLD_LOG: {error}")).ok()
    });
    let filter = chosen.unwrap_or_else(|| Targets::new().with_default(level));
    // A log on a full disk must not take the node down with it.
    let lines = tracing_subscriber::fmt::layer().with_writer(io::stderr).log_internal_errors(false);
    tracing_subscriber::registry().with(lines.event_format(Limited::default())).with(filter).init();
}

/// Leaves out all but errors from now on. A node that says goodbye loses every connection, and that is no news.
pub(crate) fn hush() {
    IS_HUSHED.store(true, Ordering::Relaxed);
}

/// Writes the last line of a process that is about to end. Any other thread that logs from now on waits for that end.
pub(crate) fn end_with(line: fmt::Arguments) {
    let mut stderr = ManuallyDrop::new(io::stderr().lock());
    let _ = writeln!(stderr, "{line}");
}

/// The usual format, within each statement's allowance. An operator who asks for debugging lines gets them all.
#[derive(Default)]
struct Limited {
    format: Format,
    allowances: Mutex<HashMap<Identifier, Allowance>>,
}

impl<S, N> FormatEvent<S, N> for Limited
where
    S: Subscriber + for<'a> LookupSpan<'a>,
    N: for<'a> FormatFields<'a> + 'static,
{
    fn format_event(&self, cx: &FmtContext<'_, S, N>, mut out: Writer<'_>, event: &Event<'_>) -> fmt::Result {
        if *event.metadata().level() > Level::INFO {
            return self.format.format_event(cx, out, event);
        }
        if *event.metadata().level() > Level::ERROR && IS_HUSHED.load(Ordering::Relaxed) {
            return Ok(());
        }
        let mut allowances = self.allowances.lock().unwrap_or_else(PoisonError::into_inner);
        let taken = allowances.entry(event.metadata().callsite()).or_default().take(Instant::now());
        drop(allowances);
        let Some(suppressed) = taken else { return Ok(()) };
        let mut line = String::new();
        self.format.format_event(cx, Writer::new(&mut line), event)?;
        out.write_str(&printable(line[..line.floor_char_boundary(LINE_BYTES_MAX)].trim_end()))?;
        if suppressed > 0 {
            write!(out, " suppressed={suppressed}")?;
        }
        writeln!(out)
    }
}

/// A token bucket.
#[derive(Default)]
struct Allowance {
    /// When the statement will have earned back all the lines that it has written.
    full_at: Option<Instant>,
    suppressed: u64,
}

impl Allowance {
    /// If a line may be written now, returns how many have been left out since the last.
    fn take(&mut self, now: Instant) -> Option<u64> {
        let full_at = self.full_at.map_or(now, |at| at.max(now)) + LINE_EVERY;
        if full_at > now + LINE_EVERY * BURST {
            self.suppressed += 1;
            return None;
        }
        self.full_at = Some(full_at);
        Some(std::mem::take(&mut self.suppressed))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_flood_gets_one_burst_and_then_a_trickle_that_counts_the_rest() {
        let (mut allowance, start) = (Allowance::default(), Instant::now());
        let mut flood =
            |at| Vec::from_iter((0..1000).filter_map(|_| allowance.take(start + LINE_EVERY * at)));
        assert_eq!(flood(0), [0; BURST as usize]);
        assert_eq!(flood(1), [900]);
        assert_eq!(flood(1000).len(), BURST as usize);
    }
}
