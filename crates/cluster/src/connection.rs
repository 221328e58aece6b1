//! A client that runs on the transport. The mount and the administrator's commands use a volume through this.

use std::fmt::Write;
use std::io;
use std::sync::{Arc, mpsc};
use std::time::Duration;

use sixfold_fs::{Client, Config, Leftover, Locking};
use sixfold_protocol::access::Role;
use sixfold_protocol::{InodeId, LogError, ServerId};
use sixfold_transport::{SystemClock, random};

use crate::{Access, Runtime, Volume};

/// How long a client that is leaving waits for the kernel to take its goodbye messages.
const GOODBYE_PATIENCE: Duration = Duration::from_secs(1);

/// How a client behaves.
#[derive(Clone, Debug, Default)]
pub struct Options {
    /// How the client takes locks.
    pub locking: Locking,
    /// The size of the client's cache, if not the default.
    pub cache_bytes: Option<usize>,
    /// The name that operators see for the client, after its host name and process id.
    pub name: String,
    /// The machine's clock may stand still while it is paused.
    pub doubts_clock: bool,
}

/// Why a volume cannot be used.
#[derive(Debug, thiserror::Error)]
#[expect(missing_docs, reason = "each variant's message is its documentation")]
pub enum OpenError {
    #[error("cannot start the client: {0}")]
    Start(io::Error),
    #[error("cannot read the volume's top directory: {cause}{faults}")]
    Root { cause: sixfold_fs::Error, faults: String, may_pass: bool },
}

/// Whether a call that has failed may work once more servers are back.
pub fn is_outage(error: &sixfold_fs::Error) -> bool {
    use LogError::{Damaged, Gone, Rejected, RolledBack};
    let sixfold_fs::Error::Log(error) = error else { return false };
    !matches!(error, Gone(_) | Damaged(_) | Rejected { .. } | RolledBack { .. })
}

/// A running client. Clones share the client.
#[derive(Clone)]
pub struct Connection {
    client: Client,
    runtime: Runtime<Client>,
    doubts_clock: bool,
}

impl Connection {
    /// Starts a client, and checks that it can read the volume.
    pub fn open(access: &Access, options: Options) -> Result<Self, OpenError> {
        let connection = Self::start(access, options)?;
        connection.reach_volume().map(|()| connection)
    }

    /// Checks that the client can read the volume.
    pub fn reach_volume(&self) -> Result<(), OpenError> {
        // Asking for the free space connects to every server now. Otherwise all the mounts of a farm would do their
        // TLS handshakes in the same moment, when a job starts.
        let client = self.client.clone();
        self.spawn(async move { _ = client.space().await });
        let client = self.client.clone();
        let Err(cause) = self.block_on(async move { client.stat(InodeId::ROOT).await }) else {
            return Ok(());
        };
        let mut faults = String::new();
        for server in InodeId::ROOT.set().servers() {
            if let Some((address, fault)) = self.volume().address(server).zip(self.fault(server)) {
                let _ = write!(faults, "\n  server {server} at {address}: {fault}");
            }
        }
        let is_refused =
            InodeId::ROOT.set().servers().filter(|&it| self.runtime.is_refused_by(it)).count() > 1;
        let may_pass = !is_refused && is_outage(&cause);
        Err(OpenError::Root { cause, faults, may_pass })
    }

    /// Starts a client, whether or not any server is up.
    pub fn start(access: &Access, options: Options) -> Result<Self, OpenError> {
        let mut config = client_config(access, &options.name);
        config.locking = options.locking;
        config.cache_bytes = options.cache_bytes.unwrap_or(config.cache_bytes);
        let client = Client::new(config, Arc::new(SystemClock));
        if options.doubts_clock {
            client.doubt_clock();
        }
        let runtime = Runtime::start(client.clone(), access).map_err(OpenError::Start)?;
        Ok(Self { client, runtime, doubts_clock: options.doubts_clock })
    }

    /// Whether it was started with [`Options::doubts_clock`].
    pub fn doubts_clock(&self) -> bool {
        self.doubts_clock
    }

    /// The operations on the volume. Await them inside a task.
    pub fn client(&self) -> &Client {
        &self.client
    }

    /// Starts a task. This thread polls the task, and sends its first messages unless another thread has the runtime's
    /// mutex, or a large write is among them. So an answer from the cache does not wait while a stream's messages are
    /// encoded, encrypted and sent.
    ///
    /// Tasks run one at a time, so a task must neither block nor use the `Connection`. To start another
    /// task, it calls [`Client::spawn`].
    pub fn spawn(&self, task: impl Future<Output = ()> + Send + 'static) {
        match self.client.start(task) {
            Leftover::Nothing => {}
            Leftover::Work => self.runtime.with_or_leave(|_| ()),
            Leftover::LargeWrite => self.runtime.wake(),
        }
    }

    /// Runs a task, and waits for its result.
    pub fn block_on<T: Send + 'static>(&self, task: impl Future<Output = T> + Send + 'static) -> T {
        let (sender, result) = mpsc::sync_channel(1);
        self.spawn(async move { drop(sender.send(task.await)) });
        result.recv().expect("a task runs to its end")
    }

    /// Why the connection to a server failed, if that server has not answered since.
    pub fn fault(&self, server: ServerId) -> Option<String> {
        self.runtime.fault(server)
    }

    /// The newest description of the volume that any server has shown, or else the one that the client was started with.
    pub fn volume(&self) -> Volume {
        self.runtime.policy().volume().clone()
    }

    /// Gives up every lock, so that nobody has to wait for a lease to run out. A connection that is
    /// merely dropped looks to the servers like a crash.
    pub fn close(&self) {
        self.runtime.with(|client| client.halt());
        self.runtime.with(|client| client.leave());
        self.runtime.flush(GOODBYE_PATIENCE);
    }

    /// Like [`close`](Self::close), but the tasks are left waiting for ever instead of being dropped.
    ///
    /// This does nothing while a program has a file lock. A goodbye would free that lock at once, while a change that was made
    /// under it could still be on its way. The lease outlasts such a change.
    pub fn leave(&self) {
        if self.runtime.with(|client| (!client.has_file_locks_in_use()).then(|| client.leave())).is_some() {
            self.runtime.flush(GOODBYE_PATIENCE);
        }
    }
}

/// The default settings for a new client in this process, with a fresh id.
pub fn client_config(access: &Access, name: &str) -> Config {
    let mut config = Config::new(
        access.volume().id(),
        access.volume().open_sets(),
        access.principal().client_id(random()),
    );
    (config.stage, config.release) = (access.volume().stage(), crate::this_release());
    config.read_only = access.principal().role == Role::ReadOnly;
    config.is_admin = access.principal().role >= Role::Admin;
    let host = rustix::system::uname().nodename().to_string_lossy().into_owned();
    config.name = format!("{host}:{} {name}", std::process::id()).trim_end().into();
    config
}
