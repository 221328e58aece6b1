//! Chooses between the hand-made runtime and the one on tokio, so that one program can time both.
//!
//! `SIXFOLD_SERVER_RUNTIME` and `SIXFOLD_CLIENT_RUNTIME` each name a [`Design`], such as `tasks:4`. If a variable is
//! unset or says `own`, the hand-made runtime runs.

use std::io;
use std::time::Duration;

use sixfold_machine::Machine;

use crate::policy::ServerId;
use crate::{Policy, runtime, tasks};

/// One way to use tokio.
#[derive(Clone, Copy)]
pub(crate) struct Design {
    /// The workers of a multi-threaded runtime. With none, each machine has a current-thread runtime.
    pub(crate) workers: usize,
    /// Whether a sender runs an idle machine, or writes to an idle socket, instead of waking its task.
    pub(crate) is_inline: bool,
}

impl Design {
    pub(crate) fn named_by(variable: &str) -> Option<Self> {
        let name = std::env::var(variable).ok()?;
        let (kind, workers) = name.split_once(':')?;
        Some(Self { workers: workers.parse().ok()?, is_inline: kind == "inline" })
    }
}

/// A running machine. Clones share the machine, which stops when the last clone is dropped.
pub struct Runtime<M, P: Policy>(pub(crate) Chosen<M, P>);

pub(crate) enum Chosen<M, P: Policy> {
    Own(runtime::Runtime<M, P>),
    Tokio(tasks::Runtime<M, P>),
}

macro_rules! either {
    ($chosen:expr, $runtime:ident => $call:expr) => {
        match $chosen {
            Chosen::Own($runtime) => $call,
            Chosen::Tokio($runtime) => $call,
        }
    };
}

impl<M, P: Policy> Clone for Runtime<M, P> {
    fn clone(&self) -> Self {
        Self(match &self.0 {
            Chosen::Own(runtime) => Chosen::Own(runtime.clone()),
            Chosen::Tokio(runtime) => Chosen::Tokio(runtime.clone()),
        })
    }
}

impl<M: Machine<P::Messages> + 'static, P: Policy> Runtime<M, P> {
    /// Starts to drive `machine`, whose clock must be the [`SystemClock`](crate::SystemClock).
    pub fn start(machine: M, policy: &P) -> io::Result<Self> {
        Ok(Self(match Design::named_by("SIXFOLD_CLIENT_RUNTIME") {
            Some(design) => Chosen::Tokio(tasks::Runtime::start(machine, policy, design)?),
            None => Chosen::Own(runtime::Runtime::start(machine, policy)?),
        }))
    }

    /// Calls `work` and runs the machine on this thread. Neither may use the runtime.
    pub fn with<R>(&self, work: impl FnOnce(&mut M) -> R) -> R {
        either!(&self.0, runtime => runtime.with(work))
    }

    /// Like [`with`](Self::with), but may leave `work` to another thread.
    pub fn with_or_leave(&self, work: impl FnOnce(&mut M) + Send + 'static) {
        either!(&self.0, runtime => runtime.with_or_leave(work));
    }

    /// Has another thread run the machine.
    pub fn wake(&self) {
        either!(&self.0, runtime => runtime.wake());
    }

    /// Waits for all other clones to be dropped, and then closes every connection and drops the machine.
    pub fn stop(self) {
        either!(self.0, runtime => runtime.stop());
    }

    /// Waits until the kernel has taken every queued message, or until `timeout` has passed.
    pub fn flush(&self, timeout: Duration) {
        either!(&self.0, runtime => runtime.flush(timeout));
    }

    /// Why the connection to a server failed, if that server has not answered since.
    pub fn fault(&self, server: ServerId<P>) -> Option<String> {
        either!(&self.0, runtime => runtime.fault(server))
    }

    /// Whether [`spawn_blocking`](Self::spawn_blocking) may be called.
    pub fn is_tokio(&self) -> bool {
        matches!(self.0, Chosen::Tokio(_))
    }

    /// Runs `job` on tokio's threads for work that blocks.
    pub fn spawn_blocking(&self, job: impl FnOnce() + Send + 'static) {
        let Chosen::Tokio(runtime) = &self.0 else { panic!("the hand-made runtime has pools instead") };
        runtime.spawn_blocking(job);
    }
}
