//! A real cluster for each test, driven through the same commands that a person would type.

use std::io::Read;
use std::net::Ipv4Addr;
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::process::{Command, Output, Stdio};
use std::sync::{Condvar, LazyLock, Mutex};
use std::time::{Duration, Instant};
use std::{fs, thread};

use rustix::mount::{MountFlags, UnmountFlags, mount, unmount};
use rustix::process::{Pid, Signal, kill_process};
use sixfold_cluster::Access;
use sixfold_protocol::access::Role;

/// The program under test: the one that `SIXFOLD_PROGRAM` names while the tests are compiled, or else that of the same build.
pub(crate) const PROGRAM: &str = match option_env!("SIXFOLD_PROGRAM") {
    Some(program) => program,
    None => env!("CARGO_BIN_EXE_sixfold"),
};
pub(crate) const BASE_PORT: u16 = 27400;

/// Runs `sixfold` to its end. `line` is split at spaces, and each `{}` in it stands for the next path.
pub(crate) fn sixfold(line: &str, paths: &[&Path]) -> Ran {
    let mut paths = paths.iter();
    let words =
        line.split_whitespace().map(|word| if word == "{}" { *paths.next().unwrap() } else { word.as_ref() });
    Ran::new(Command::new(PROGRAM).args(words))
}

/// A command that runs as root in namespaces of its own. `line` is split at spaces.
pub(crate) fn unshare(line: &str) -> Command {
    let mut command = Command::new("unshare");
    command.args((!rustix::process::geteuid().is_root()).then_some("--map-root-user"));
    command.args(line.split_whitespace());
    command
}

/// A command that has ended.
pub(crate) struct Ran {
    command: String,
    pub(crate) output: Output,
}

impl Ran {
    pub(crate) fn new(command: &mut Command) -> Self {
        Self { output: command.output().unwrap(), command: format!("{command:?}") }
    }

    /// Demands success, and gives what was printed.
    #[track_caller]
    pub(crate) fn succeeded(self) -> String {
        assert!(self.output.status.success(), "{} failed: {}", self.command, self.text());
        String::from_utf8(self.output.stdout).unwrap()
    }

    /// Demands an orderly failure whose message has each of these phrases.
    #[track_caller]
    pub(crate) fn failed_with(self, phrases: &[&str]) {
        let text = self.text();
        assert_eq!(self.output.status.code(), Some(1), "{}: {text}", self.command);
        assert!(phrases.iter().all(|phrase| text.contains(phrase)), "expected {phrases:?} in: {text}");
    }

    pub(crate) fn text(&self) -> String {
        String::from_utf8_lossy(&[&self.output.stdout[..], &self.output.stderr].concat()).into_owned()
    }
}

/// One process of a cluster.
#[derive(Clone, Copy, Debug)]
pub(crate) enum Node {
    Server(usize),
    Client(usize),
}

/// A dev cluster with a folder and a loopback address of its own. Dropping it removes it.
pub(crate) struct Cluster {
    pub(crate) dir: PathBuf,
    pub(crate) host: Ipv4Addr,
    _seat: Option<Seat>,
}

impl Cluster {
    /// Starts a cluster. `flags` are for `sixfold dev up`, such as "--sets 1 --mounts 3".
    pub(crate) fn up(flags: &str) -> Self {
        Self::planned().bring_up(flags)
    }

    /// The same with its folder in memory, for a test that would take a slow disk for a stall.
    pub(crate) fn in_memory(flags: &str) -> Self {
        let cluster = Self::planned();
        mount("tmpfs", &cluster.dir, "tmpfs", MountFlags::empty(), c"mode=755").unwrap();
        cluster.bring_up(flags)
    }

    /// Starts another volume, which shares this cluster's seat.
    pub(crate) fn neighbour(&self, flags: &str) -> Self {
        Self::planned_on(None).bring_up(flags)
    }

    fn bring_up(self, flags: &str) -> Self {
        self.dev(&format!("up --host {} --base-port {BASE_PORT} {flags}", self.host)).succeeded();
        self
    }

    /// Starts a cluster of one set whose mounts have the options of a render node. Anybody may write to its top directory.
    pub(crate) fn of_render_nodes(mounts: usize) -> Self {
        let cluster = Self::up(&format!("--sets 1 --mounts {mounts}"));
        fs::set_permissions(cluster.path(0, ""), PermissionsExt::from_mode(0o777)).unwrap();
        for mount in 0..mounts {
            let mut command = Command::new(PROGRAM);
            cluster.mount_again(
                mount,
                command.args(["mount", "--hard", "--kill-on-lost-lock", "--root-squash"]),
            );
        }
        cluster
    }

    /// Replaces a mount by one that cannot try its kernel, and so takes that for an old one.
    pub(crate) fn mount_as_on_an_old_kernel(&self, mount: usize) {
        self.mount_again(mount, Command::new(PROGRAM).arg("mount").env("TMPDIR", self.dir.join("missing")));
    }

    fn mount_again(&self, mount: usize, command: &mut Command) {
        self.signal(Node::Client(mount), Signal::TERM);
        eventually("the mount ends", || self.pid(Node::Client(mount)).is_none());
        command
            .args(["--trust-clock", "--volume"])
            .arg(self.volume_file())
            .arg(self.dir.join(format!("mnt/{mount}")));
        self.start(Node::Client(mount), command);
    }

    /// A folder and an address, with nothing running yet.
    pub(crate) fn planned() -> Self {
        Self::planned_on(Some(Seat::take()))
    }

    fn planned_on(seat: Option<Seat>) -> Self {
        let host = Ipv4Addr::new(127, fastrand::u8(1..), fastrand::u8(..), fastrand::u8(1..255));
        let dir = Path::new(env!("CARGO_TARGET_TMPDIR")).join(format!("cluster-{host}"));
        fs::create_dir_all(&dir).unwrap();
        // Whatever the umask is, a cluster refuses a folder that others may write to.
        for folder in dir.ancestors().take(2) {
            fs::set_permissions(folder, PermissionsExt::from_mode(0o755)).unwrap();
        }
        Self { dir, host, _seat: seat }
    }

    /// Runs `sixfold dev` on this cluster, as in `dev("start --servers")`.
    pub(crate) fn dev(&self, line: &str) -> Ran {
        sixfold(&format!("dev {line} --dir {{}}"), &[&self.dir])
    }

    /// Runs a command that takes the volume file, as in `tool("heal --wait 60")`.
    pub(crate) fn tool(&self, line: &str) -> Ran {
        sixfold(&format!("{line} --volume {{}}"), &[&self.volume_file()])
    }

    pub(crate) fn volume_file(&self) -> PathBuf {
        self.dir.join("volume.toml")
    }

    pub(crate) fn credential(&self, name: &str) -> PathBuf {
        sixfold_cluster::credential_path(&self.volume_file(), name)
    }

    pub(crate) fn access(&self, role: Role) -> Access {
        Access::load(&self.volume_file(), role).unwrap()
    }

    /// The path of `name` through one of the mounts.
    pub(crate) fn path(&self, mount: usize, name: &str) -> PathBuf {
        self.dir.join(format!("mnt/{mount}/{name}"))
    }

    pub(crate) fn data(&self, server: usize) -> PathBuf {
        self.folder(Node::Server(server)).join("data")
    }

    pub(crate) fn log(&self, node: Node) -> String {
        fs::read_to_string(self.folder(node).join("log")).unwrap()
    }

    pub(crate) fn pid_file(&self, node: Node) -> PathBuf {
        self.folder(node).join("pid")
    }

    pub(crate) fn signal(&self, node: Node, signal: Signal) {
        kill_process(self.pid(node).unwrap_or_else(|| panic!("{node:?} is not running")), signal).unwrap();
    }

    /// Stops a node, and waits until the signal has reached all its threads.
    pub(crate) fn pause(&self, node: Node) {
        self.signal(node, Signal::STOP);
        let threads = format!("/proc/{}/task", self.pid(node).unwrap().as_raw_nonzero());
        let runs = |thread: PathBuf| {
            let lacks = |file, text| fs::read_to_string(thread.join(file)).is_ok_and(|it| !it.contains(text));
            // A mount's thread that waits for that mount's answer never gets to its signal.
            lacks("stat", ") T ") && lacks("wchan", "request_wait_answer")
        };
        eventually("it stops", || {
            !fs::read_dir(&threads).unwrap().any(|thread| runs(thread.unwrap().path()))
        });
    }

    /// Kills the nodes at once, and waits until they are gone.
    pub(crate) fn kill(&self, nodes: impl IntoIterator<Item = Node>) {
        let nodes: Vec<_> = nodes.into_iter().collect();
        nodes.iter().for_each(|&node| self.signal(node, Signal::KILL));
        eventually("the nodes die", || nodes.iter().all(|&node| self.pid(node).is_none()));
    }

    /// Starts one server as `dev start` would, and leaves the others down.
    pub(crate) fn start_server(&self, server: usize) {
        let mut command = Command::new(PROGRAM);
        command.args(["server", "--format=replacement", &format!("--id={server}"), "--volume"]);
        self.start(
            Node::Server(server),
            command.arg(self.volume_file()).arg("--data").arg(self.data(server)),
        );
    }

    #[expect(clippy::zombie_processes, reason = "`dev down` stops it by its pid file")]
    pub(crate) fn start(&self, node: Node, command: &mut Command) {
        let log = fs::File::options().append(true).open(self.folder(node).join("log")).unwrap();
        let mut process = command.stdout(Stdio::piped()).stderr(log).spawn().unwrap();
        fs::write(self.pid_file(node), process.id().to_string()).unwrap();
        let is_ready = process.stdout.take().unwrap().read_exact(&mut [0]).is_ok();
        assert!(is_ready, "{node:?} has not started");
    }

    /// Replaces a client by one that has seen nothing, with no goodbye from the old one.
    pub(crate) fn crash_and_remount(&self, mount: usize) {
        self.kill([Node::Client(mount)]);
        self.dev(&format!("start --mount {mount}")).succeeded();
    }

    /// The node's process, if it is running.
    pub(crate) fn pid(&self, node: Node) -> Option<Pid> {
        let pid = fs::read_to_string(self.pid_file(node)).ok()?.trim().parse().ok()?;
        let command_line = fs::read_to_string(format!("/proc/{pid}/cmdline")).ok()?;
        Pid::from_raw(pid).filter(|_| command_line.contains(&format!("cluster-{}/", self.host)))
    }

    fn folder(&self, node: Node) -> PathBuf {
        self.dir.join(match node {
            Node::Server(index) => format!("server/{index}"),
            Node::Client(index) => format!("client/{index}"),
        })
    }

    fn print_logs(&self) {
        for role in [Node::Server, Node::Client] {
            for node in (0..).map(role).take_while(|&node| self.pid_file(node).exists()) {
                let log = self.log(node);
                let lines: Vec<_> = log.lines().filter(|line| !line.contains(" INFO ")).collect();
                lines[lines.len().saturating_sub(10)..].iter().for_each(|line| eprintln!("{node:?}: {line}"));
            }
        }
    }
}

impl Drop for Cluster {
    fn drop(&mut self) {
        if thread::panicking() {
            self.print_logs();
        }
        let down = self.dev("down");
        if down.output.status.success() {
            // It may be in memory.
            _ = unmount(&self.dir, UnmountFlags::DETACH);
            fs::remove_dir_all(&self.dir).unwrap();
        } else if !thread::panicking() {
            down.succeeded();
        }
    }
}

/// The right to run a cluster. Each is a dozen processes or more, so a small machine runs one at a time.
struct Seat;

static FREE_SEATS: LazyLock<Mutex<usize>> =
    LazyLock::new(|| Mutex::new(thread::available_parallelism().map_or(1, |cores| cores.get().div_ceil(4))));
static SEAT_FREED: Condvar = Condvar::new();

impl Seat {
    fn take() -> Self {
        *SEAT_FREED.wait_while(FREE_SEATS.lock().unwrap(), |free| *free == 0).unwrap() -= 1;
        Self
    }
}

impl Drop for Seat {
    fn drop(&mut self) {
        *FREE_SEATS.lock().unwrap() += 1;
        SEAT_FREED.notify_one();
    }
}

/// Waits for something that must happen. The limit only turns a hang into a failure.
#[track_caller]
pub(crate) fn eventually(what: &str, mut has_happened: impl FnMut() -> bool) {
    let started = Instant::now();
    while !has_happened() {
        assert!(started.elapsed() < Duration::from_secs(60), "gave up waiting until {what}");
        thread::sleep(Duration::from_millis(10));
    }
}

/// Bytes that do not compress, the same for the same seed.
pub(crate) fn noise(seed: u64, length: usize) -> Vec<u8> {
    let mut bytes = vec![0; length];
    fastrand::Rng::with_seed(seed).fill(&mut bytes);
    bytes
}
