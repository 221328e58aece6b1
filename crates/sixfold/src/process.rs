//! What every subcommand needs from its process: signals, output, and a way to end.

use std::io::{self, IsTerminal, Write};
use std::time::Instant;
use std::{panic, process, thread};

use anyhow::{Context, Result, ensure};
use serde::Serialize;
use signal_hook::consts::{SIGINT, SIGTERM};
use signal_hook::iterator::Signals;

/// Begins the last message of a process that fails. `sixfold dev` looks for it in a node's log.
pub(crate) const ERROR_PREFIX: &str = "sixfold: error: ";

/// Programs wait for a mount, so it should run ahead of them.
pub(crate) const MOUNT_NICENESS: i32 = -15;
/// Every mount waits for a server, so a server should run ahead of the mounts on its own machine too.
pub(crate) const SERVER_NICENESS: i32 = -20;

/// Sets the priority of this thread and of the threads that it starts later. Without the right to, it does nothing.
pub(crate) fn ask_for_priority(niceness: i32) {
    _ = rustix::process::setpriority_process(None, niceness);
}

/// Makes a panic on any thread end the process. A volume survives a dead node, whereas a node that had lost one thread
/// would keep its connections open and leave its callers waiting.
///
/// The main thread unwinds as usual. That ends the process too, unless the panic is caught, as it is when
/// a store opens an index that is too damaged to parse.
pub(crate) fn abort_on_panic() {
    let (report, main) = (panic::take_hook(), thread::current().id());
    panic::set_hook(Box::new(move |panic| {
        report(panic);
        if thread::current().id() != main {
            process::abort();
        }
    }));
}

/// Succeeds if the operator answers yes. A script is never kept waiting for an answer, and gets the `advice` instead.
pub(crate) fn confirm(question: &str, advice: &str) -> Result<()> {
    ensure!(io::stdin().is_terminal() && io::stderr().is_terminal(), "nothing has been changed. {advice}");
    eprint!("{question} [y/N] ");
    let answer = io::stdin().lines().next().transpose()?.unwrap_or_default();
    ensure!(["y", "yes"].contains(&answer.trim().to_lowercase().as_str()), "nothing has been changed");
    Ok(())
}

/// Calls `stop` on another thread at SIGTERM or SIGINT.
pub(crate) fn on_termination(stop: impl FnOnce(i32) + Send + 'static) -> Result<()> {
    let mut signals = Signals::new([SIGTERM, SIGINT]).context("cannot listen for signals")?;
    thread::Builder::new().name("signals".into()).spawn(move || {
        if let Some(signal) = signals.forever().next() {
            tracing::info!(signal, "stopping");
            stop(signal);
        }
    })?;
    Ok(())
}

/// Prints a result. A reader that has gone away, as `head` does, is no failure.
pub(crate) fn say(text: impl std::fmt::Display) {
    let _ = writeln!(io::stdout(), "{text}");
}

/// Prints a result for people, or as JSON.
pub(crate) fn report(result: &(impl Serialize + std::fmt::Display), json: bool) -> Result<()> {
    say(if json { serde_json::to_string_pretty(result)? } else { result.to_string() });
    Ok(())
}

/// Reports the progress of a long command, once a second, on standard error.
pub(crate) struct Progress {
    started: Instant,
    told: Instant,
}

impl Progress {
    pub(crate) fn start() -> Self {
        Self { started: Instant::now(), told: Instant::now() }
    }

    pub(crate) fn tell(&mut self, news: impl FnOnce() -> String) {
        if self.told.elapsed().as_secs() >= 1 {
            self.told = Instant::now();
            let _ = writeln!(io::stderr(), "{:4} s: {}", self.started.elapsed().as_secs(), news());
        }
    }
}
