//! Measures the runtime alone: round trips between two machines that only echo, beside a blocking socket.
//!
//! `cargo run --release -p sixfold-cluster --example echo`

use std::io::{Read, Write};
use std::net::TcpStream;
use std::sync::Arc;
use std::sync::mpsc::{Sender, channel};
use std::thread;
use std::time::{self, Duration};

use rustix::time::{ClockId, clock_gettime};
use sixfold_cluster::{Access, Authority, Runtime, Volume};
use sixfold_protocol::access::Role;
use sixfold_protocol::entry::{Change, FragmentRange, LogEntry, Redundancy};
use sixfold_protocol::machine::{Action, Event, Machine, Sixfold};
use sixfold_protocol::message::{Data, InodeReply, InodeRequest, Reply, Request};
use sixfold_protocol::{InodeId, Instant, ServerId, Version, VolumeId};
use sixfold_transport::{ServerIo, listen};

const SERVER: ServerId = ServerId(0);

/// Answers each log entry with its own fragments, and each answer with `request` until `left` runs out.
#[derive(Default)]
struct Echo {
    actions: Vec<Action>,
    request: Option<Request>,
    left: usize,
    done: Option<Sender<()>>,
}

impl Echo {
    fn send(&mut self) {
        self.actions.extend(self.request.clone().map(|request| Action::Send(SERVER, request)));
    }
}

impl Machine<Sixfold> for Echo {
    fn handle(&mut self, event: Event) {
        match event {
            Event::Request(link, Request::Inode(inode, InodeRequest::Append { entry, .. })) => {
                let fragments = Data::Fragments(FragmentRange {
                    extents: Vec::new(),
                    fragments: entry.change.runs.clone(),
                });
                self.actions
                    .push(Action::Reply(link, Reply::Inode(inode, InodeReply::Fetched(0, Some(fragments)))));
            }
            Event::Reply(..) if self.left > 0 => {
                self.left -= 1;
                self.send();
            }
            Event::Reply(..) => self.done.iter().for_each(|done| done.send(()).unwrap()),
            _ => {}
        }
    }

    fn run(&mut self, actions: &mut Vec<Action>) -> Instant {
        actions.append(&mut self.actions);
        Instant(u64::MAX)
    }
}

fn main() {
    for (bytes, depth, trips) in [(2 << 10, 1, 50_000), (2 << 10, 32, 500_000), (1 << 20, 4, 4_000)] {
        if depth == 1 {
            blocking(bytes, trips);
        }
        [true, false].into_iter().for_each(|insecure| runtime(bytes, depth, trips, insecure));
    }
}

fn runtime(bytes: usize, depth: usize, trips: usize, insecure: bool) {
    let listener = listen("127.0.0.1:0").unwrap();
    let port = listener.local_addr().unwrap().port();
    let addresses: Vec<_> = (1..=6).map(|host| format!("127.0.0.{host}:{port}")).collect();
    let volume = Volume::new(VolumeId(0), &addresses).unwrap().with_insecure(insecure);
    let authority = Authority::generate(volume.id());
    let access = |role| Access::new(volume.clone(), authority.issue_in_memory(role)).unwrap();
    let _server = ServerIo::new(listener).start(Echo::default(), &access(Role::Server(SERVER))).unwrap();

    let (mut change, zero) = (Change::default(), Version::ZERO);
    change.runs.insert(0, vec![7; bytes].into());
    let entry = Arc::new(LogEntry {
        version: zero,
        prev: zero,
        members: [None; 6],
        change,
        redundancy: Redundancy::None,
    });
    let request = Some(Request::Inode(InodeId::ROOT, InodeRequest::Append { entry, committed: zero }));
    let (done, finished) = channel();
    let echo =
        Echo { actions: vec![Action::Connect(SERVER)], request, left: trips - depth, done: Some(done) };
    let client = Runtime::start(echo, &access(Role::Client)).unwrap();
    measure(&format!("{}, {depth} at once", if insecure { "insecure" } else { "TLS" }), bytes, trips, || {
        client.with(|echo| (0..depth).for_each(|_| echo.send()));
        finished.iter().take(depth).for_each(drop);
    });
}

fn blocking(bytes: usize, trips: usize) {
    let listener = listen("127.0.0.1:0").unwrap();
    let client = TcpStream::connect(listener.local_addr().unwrap()).unwrap();
    let (server, _) = listener.accept().unwrap();
    let bounce = move |mut socket: &TcpStream| {
        let mut buffer = vec![0; bytes];
        socket.set_nodelay(true).unwrap();
        for _ in 0..trips {
            socket.read_exact(&mut buffer).and_then(|()| socket.write_all(&buffer)).unwrap();
        }
    };
    (&client).write_all(&vec![7; bytes]).unwrap();
    thread::scope(|scope| {
        scope.spawn(|| bounce(&server));
        measure("blocking sockets", bytes, trips, || bounce(&client));
    });
}

fn measure(name: &str, bytes: usize, trips: usize, work: impl FnOnce()) {
    let cpu = || Duration::try_from(clock_gettime(ClockId::ProcessCPUTime)).unwrap();
    let (started, cpu_before) = (time::Instant::now(), cpu());
    work();
    let (each, cpu_each) = (started.elapsed() / trips as u32, (cpu() - cpu_before) / trips as u32);
    let rate = bytes as f64 / each.as_nanos() as f64;
    println!(
        "{name:20} {bytes:8} bytes: {each:8.1?} a trip, {cpu_each:8.1?} of CPU, {rate:.2} GB/s each way"
    );
}
