//! Reads `/proc` on behalf of tasks. Such a read can wait for the mount, so no task makes it itself.

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use futures::channel::oneshot;
use futures::future::{Either, select};
use sixfold_fs::Client;

use super::refreshes::wait_in_steps;
use crate::kernel::{Kernel, Lane};
use crate::mount::Mount;

const CALLER_MEMORY_WAIT_MAX: Duration = Duration::from_secs(5);

#[derive(Clone)]
pub(crate) struct ProcReaders {
    pub(super) client: Client,
    pub(super) kernel: Arc<dyn Kernel>,
}

impl ProcReaders {
    pub(crate) fn new(client: Client, kernel: Arc<dyn Kernel>) -> Self {
        Self { client, kernel }
    }

    pub(crate) async fn read<T: Send + 'static>(
        &self,
        lane: Lane,
        read: impl FnOnce() -> T + Send + 'static,
    ) -> Option<T> {
        let (report, mut reported) = oneshot::channel();
        self.kernel.read_proc(lane, Box::new(move || _ = report.send(read()))).await;
        reported.try_recv().ok()?
    }

    /// Like `read`, but gives nothing if it takes longer than `limit`, not counting a pause of the mount.
    pub(crate) async fn look<T: Send + 'static>(
        &self,
        lane: Lane,
        limit: Duration,
        read: impl FnOnce() -> T + Send + 'static,
    ) -> Option<T> {
        let timer = pin!(wait_in_steps(limit, |step| self.client.sleep(step)));
        let Either::Left((seen, _)) = select(pin!(self.read(lane, read)), timer).await else { return None };
        seen
    }
}

impl Mount {
    /// Runs `read`, which looks at a caller's memory.
    pub(crate) async fn read_memory<T: Send + 'static>(
        &self,
        read: impl FnOnce() -> T + Send + 'static,
    ) -> Option<T> {
        self.proc.look(Lane::Memory, CALLER_MEMORY_WAIT_MAX, read).await
    }
}
