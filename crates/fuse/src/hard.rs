//! Gives each request of a hard mount its [`HardWait`], and ends that when the caller is interrupted or killed.
//!
//! The kernel reports only the first signal for a request, and does not say which it is. But `SIGCHLD` must fail no call, and a
//! later `SIGKILL` must end it. So the callers of slow requests are watched in `/proc`.

use std::sync::Arc;
use std::time::{Duration, Instant};

use fuser::{Errno, RequestId};
use futures::FutureExt;
use futures::channel::oneshot;
use futures::future::{BoxFuture, Either, select};
use libc::{
    SIGCHLD, SIGCONT, SIGIO, SIGKILL, SIGPROF, SIGSTOP, SIGTSTP, SIGTTIN, SIGTTOU, SIGURG, SIGVTALRM,
    SIGWINCH,
};
use parking_lot::Mutex;
use sixfold_fs::{Error, HardWait};
use sixfold_protocol::hash::HashMap;

use crate::failure::Result;
use crate::kernel::Lane;
use crate::mount::Mount;
use crate::quirks::IS_PROC_OURS;

const LOOK_EVERY: Duration = Duration::from_millis(500);
/// These signals come in the course of a program's work. So do those above the first 31.
const ROUTINE: [i32; 11] =
    [SIGCHLD, SIGCONT, SIGSTOP, SIGTSTP, SIGTTIN, SIGTTOU, SIGURG, SIGVTALRM, SIGPROF, SIGWINCH, SIGIO];

/// The requests that have not been answered.
#[derive(Default)]
pub(crate) struct HardRequests(Mutex<HashMap<RequestId, Request>>);

struct Request {
    thread: u32,
    began: Instant,
    wait: HardWait,
    has_had_signal: bool,
    /// Is dropped when the caller has been killed.
    alive: Option<oneshot::Sender<()>>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Caller {
    Undisturbed,
    Interrupted,
    Killed,
}

impl HardRequests {
    pub(crate) fn note_signal(&self, id: RequestId) {
        self.0.lock().entry(id).and_modify(|request| request.has_had_signal = true);
    }

    /// If `/proc` hides the caller, no signal ends its wait. A false `EINTR` could cost it data.
    fn note_caller(&self, id: RequestId, caller: Option<Caller>) {
        self.0.lock().entry(id).and_modify(|request| match caller {
            Some(Caller::Killed) => {
                request.wait.kill();
                request.alive = None;
            }
            Some(Caller::Interrupted) if request.has_had_signal => request.wait.interrupt_in_outage(),
            _ => {}
        });
    }
}

impl Mount {
    /// Must come before the first request.
    pub(crate) fn make_hard(self: &Arc<Self>) {
        let (this, requests) = (self.clone(), self.hard.get_or_init(Arc::default).clone());
        self.client.spawn(async move {
            loop {
                this.client.sleep(LOOK_EVERY).await;
                this.look_at_callers(&requests).await;
            }
        });
    }

    async fn look_at_callers(&self, requests: &HardRequests) {
        let if_slow =
            |(id, it): (&RequestId, &Request)| (it.began.elapsed() >= LOOK_EVERY).then_some((*id, it.thread));
        let slow = Vec::from_iter(requests.0.lock().iter().filter_map(if_slow));
        if !slow.is_empty() {
            let look = move || Vec::from_iter(slow.into_iter().map(|(id, thread)| (id, Caller::of(thread))));
            let found = self.proc.look(Lane::Search, 10 * LOOK_EVERY, look).await.unwrap_or_default();
            found.into_iter().for_each(|(id, caller)| requests.note_caller(id, caller));
        }
    }

    /// Has the `task` for a program's request wait through any outage, if the mount is hard.
    pub(crate) fn harden<T: Send + 'static, F: Future<Output = Result<T>> + Send + 'static>(
        &self,
        (id, call, thread): (RequestId, &'static str, u32),
        task: F,
    ) -> Either<BoxFuture<'static, Result<T>>, F> {
        let is_programs = |_: &_| thread != 0 && !self.kernel.is_own_thread(thread);
        let Some(requests) = self.hard.get().filter(is_programs).cloned() else { return Either::Right(task) };
        let (client, wait, (alive, killed)) = (self.client.clone(), HardWait::default(), oneshot::channel());
        let began = Instant::now();
        let request =
            Request { thread, began, wait: wait.clone(), has_had_signal: false, alive: Some(alive) };
        requests.0.lock().insert(id, request);
        let task = wait.clone().around(task.boxed());
        let answer = async move {
            let result = match select(task, killed).await {
                Either::Left((result, _)) => result,
                // These may be waiting for stores into a mapping, which are not given up. The kernel keeps nothing of their answers.
                Either::Right((_, task)) if matches!(call, "close" | "fsync") => {
                    client.spawn(task.map(drop));
                    Err(Errno::EINTR.into())
                }
                Either::Right((_, task)) => task.await,
            };
            requests.0.lock().remove(&id);
            result.map_err(|failure| match failure.cluster_error() {
                Some(error @ Error::Log(_)) if wait.has_given_up() && !error.is_unknown() => {
                    Errno::EINTR.into()
                }
                _ => failure,
            })
        };
        Either::Left(answer.boxed())
    }
}

impl Caller {
    fn of(thread: u32) -> Option<Self> {
        let status = std::fs::read(format!("/proc/{thread}/status")).ok().filter(|_| *IS_PROC_OURS)?;
        Self::parse(&String::from_utf8_lossy(&status))
    }

    fn parse(status: &str) -> Option<Self> {
        let field = |name| status.lines().find_map(|line| line.strip_prefix(name));
        let signals = |name| u64::from_str_radix(field(name)?.trim(), 16).ok();
        let pending = (signals("SigPnd:")? | signals("ShdPnd:")?) & !signals("SigBlk:")?;
        let is_pending = |signal: i32| pending >> (signal - 1) & 1 == 1;
        // A process that is ending gives its memory up before it closes its files, and no signal reaches it after that.
        Some(if is_pending(SIGKILL) || field("VmSize:").is_none() {
            Self::Killed
        } else if (1..32).any(|signal| is_pending(signal) && !ROUTINE.contains(&signal)) {
            Self::Interrupted
        } else {
            Self::Undisturbed
        })
    }
}
