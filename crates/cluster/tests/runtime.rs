//! The runtime on real sockets, with a machine that does only what each test tells it to.

use std::collections::BTreeMap;
use std::io::{self, ErrorKind, Read, Write};
use std::net::{TcpListener, TcpStream};
use std::sync::LazyLock;
use std::sync::mpsc::{Receiver, Sender, channel};
use std::thread;
use std::time::Duration;

use sixfold_cluster::{Access, Authority, Runtime, Volume};
use sixfold_protocol::access::Role;
use sixfold_protocol::machine::{Action, Event, LinkId, Machine, Sixfold};
use sixfold_protocol::message::{
    BulkFetch, CREDIT_BYTES, Hello, InodeReply, InodeRequest, Reply, Request, Want,
};
use sixfold_protocol::query::{Answer, Query};
use sixfold_protocol::reference::Flags;
use sixfold_protocol::wire::READ_ONLY_BYTES_MAX;
use sixfold_protocol::{ClientId, Clock, FRAGMENT, InodeId, Instant, ServerId, Version, VolumeId};
use sixfold_transport::{Outgoing, Policy, ServerIo, SystemClock, listen};
use socket2::{SockFilter, SockRef};

const SERVER: ServerId = ServerId(0);
const PATIENCE: Duration = Duration::from_secs(30);

static AUTHORITY: LazyLock<Authority> = LazyLock::new(|| Authority::generate(VolumeId(1)));

struct Puppet {
    events: Sender<Event>,
    /// Actions, and when they are due.
    orders: Vec<(Instant, Action)>,
}

impl Machine<Sixfold> for Puppet {
    fn handle(&mut self, event: Event) {
        let _ = self.events.send(event);
    }

    fn run(&mut self, actions: &mut Vec<Action>) -> Instant {
        let now = SystemClock.now();
        actions.extend(self.orders.extract_if(.., |(due, _)| *due <= now).map(|(_, action)| action));
        self.orders.iter().map(|(due, _)| *due).min().unwrap_or(Instant(u64::MAX))
    }
}

struct Node {
    runtime: Runtime<Puppet>,
    events: Receiver<Event>,
}

impl Node {
    fn start(access: &Access, listener: Option<TcpListener>) -> Self {
        let (sender, events) = channel();
        let puppet = Puppet { events: sender, orders: Vec::new() };
        let runtime = match listener {
            Some(listener) => ServerIo::new(listener).start(puppet, access),
            None => Runtime::start(puppet, access),
        };
        Self { runtime: runtime.unwrap(), events }
    }

    fn server() -> (Self, String) {
        let (listener, address) = port();
        (Self::start(&access(volume(&address), Role::Server(SERVER)), Some(listener)), address)
    }

    fn client(address: &str) -> Self {
        Self::caller(&access(volume(address), Role::Client))
    }

    fn caller(access: &Access) -> Self {
        let client = Self::start(access, None);
        client.act([Action::Connect(SERVER), Action::Send(SERVER, Request::Goodbye)]);
        client
    }

    fn act(&self, actions: impl IntoIterator<Item = Action>) {
        self.runtime.with(|puppet| puppet.orders.extend(actions.into_iter().map(|next| (Instant(0), next))));
    }

    fn next(&self) -> Event {
        // On a busy machine any large request may be slow to arrive.
        match self.events.recv_timeout(PATIENCE).expect("an event") {
            Event::Receiving(_) => self.next(),
            event => event,
        }
    }

    fn next_caller(&self) -> LinkId {
        match self.next() {
            Event::Request(link, Request::Goodbye) => link,
            other => panic!("{other:?}"),
        }
    }

    fn next_fault(&self) -> String {
        assert!(matches!(self.next(), Event::Lost(SERVER)));
        self.runtime.fault(SERVER).unwrap()
    }
}

fn volume(server_address: &str) -> Volume {
    let others = (1..6).map(|port| format!("127.0.0.1:{port}"));
    Volume::new(VolumeId(1), &[server_address.into()].into_iter().chain(others).collect::<Vec<_>>()).unwrap()
}

fn access(volume: Volume, role: Role) -> Access {
    Access::new(volume, AUTHORITY.issue_in_memory(role)).unwrap()
}

fn port() -> (TcpListener, String) {
    let listener = listen("127.0.0.1:0").unwrap();
    let address = listener.local_addr().unwrap().to_string();
    (listener, address)
}

fn text(length: usize) -> Reply {
    Reply::Rejected("x".repeat(length))
}

#[test]
fn messages_of_every_size_arrive_whole_and_in_order() {
    let (server, address) = Node::server();
    let client = Node::client(&address);
    let link = server.next_caller();
    let lengths = || (0..2000).chain([20 << 20, 1, 1 << 20, 1 << 20, 0]);
    server.act(lengths().map(|length| Action::Reply(link, text(length))));
    for length in lengths() {
        assert!(matches!(client.next(), Event::Reply(SERVER, reply) if reply == text(length)), "{length}");
    }
}

#[test]
fn a_client_that_starts_and_stops_streaming_loses_no_message_either_way() {
    let (server, address) = Node::server();
    let client = Node::client(&address);
    let link = server.next_caller();
    let request = |serial| Request::Inode(InodeId(serial << 12), InodeRequest::Committed(Version::ZERO));
    // Two quiet seconds send it back to its first I/O station, so each round moves it there and back.
    for _ in 0..2 {
        // Inode 0 is a counter, about which a client may say no such thing.
        let (began, mut first) = (SystemClock.now(), 1);
        while SystemClock.now() - began < Duration::from_millis(2500) {
            let length = |serial| if serial == 30 { 1 << 20 } else { serial as usize % 100 };
            for serial in first..first + 20 {
                client.act([Action::Send(SERVER, request(serial))]);
                server.act([Action::Reply(link, text(length(serial)))]);
            }
            for serial in first..first + 20 {
                let heard = server.next();
                assert!(
                    matches!(heard, Event::Request(from, Request::Inode(id, _)) if (from, id.0) == (link, serial << 12))
                );
                assert!(
                    matches!(client.next(), Event::Reply(SERVER, reply) if reply == text(length(serial)))
                );
            }
            first += 20;
        }
    }
}

#[test]
fn last_words_arrive_before_the_close() {
    let (server, address) = Node::server();
    let client = Node::client(&address);
    let link = server.next_caller();
    server.act([Action::Reply(link, text(5)), Action::Close(link)]);
    assert!(matches!(client.next(), Event::Reply(SERVER, Reply::Rejected(_))));
    assert!(client.next_fault().contains("closed"));
}

/// Passes each call on to `server`, and gives the socket on which it came in.
fn forward(listener: TcpListener, server: String) -> Receiver<TcpStream> {
    let (sender, calls) = channel();
    thread::spawn(move || {
        for near in listener.incoming().map(Result::unwrap) {
            let far = TcpStream::connect(&server).unwrap();
            for (from, to) in [(&near, &far), (&far, &near)] {
                let (mut from, mut to) = (from.try_clone().unwrap(), to.try_clone().unwrap());
                thread::spawn(move || io::copy(&mut from, &mut to));
            }
            sender.send(near).unwrap();
        }
    });
    calls
}

#[test]
fn a_dead_connection_is_replaced_and_one_to_a_silent_server_is_kept() {
    let ((server, address), (listener, detour)) = (Node::server(), port());
    let calls = forward(listener, address);
    let client = Node::client(&detour);
    let (first, socket) = (server.next_caller(), calls.recv().unwrap());
    // Suspects it for a second, unless it is lost before.
    let is_lost = |may_end| {
        client.act([Action::Send(SERVER, Request::Goodbye)]);
        (0..50).any(|_| {
            client.act([Action::Suspect { server: SERVER, may_end }]);
            client.events.recv_timeout(Duration::from_millis(20)).is_ok()
        })
    };
    assert!(!is_lost(true) && calls.try_recv().is_err());
    assert_eq!(server.next_caller(), first);

    let drop_every_packet = SockFilter::new((libc::BPF_RET | libc::BPF_K) as u16, 0, 0, 0);
    SockRef::from(&socket).attach_filter(&[drop_every_packet]).unwrap();
    assert!(!is_lost(false));
    assert!((0..PATIENCE.as_secs()).any(|_| is_lost(true)));
    assert!(client.runtime.fault(SERVER).unwrap().contains("a new one does"));

    client.act([Action::Connect(SERVER), Action::Send(SERVER, Request::Goodbye)]);
    assert_ne!(server.next_caller(), first);
    assert_eq!(calls.try_iter().count(), 1, "the standby is used");
}

/// A client that streams, and its server.
struct Stream {
    client: Node,
    server: Node,
    id: ClientId,
    main: LinkId,
    serial: u64,
}

impl Stream {
    const STRIPES: u64 = 256;

    fn start(server: Node, address: &str) -> Self {
        let access = access(volume(address), Role::ReadOnly);
        let client = Node::caller(&access);
        Self { client, id: access.principal().client_id(1), main: server.next_caller(), server, serial: 0 }
    }

    fn ask(&mut self) {
        self.serial += 1;
        let (client, serial, stripes) = (self.id, self.serial, 0..Self::STRIPES);
        let fetch = BulkFetch { client, inode: InodeId::ROOT, serial, at: Version::ZERO, stripes };
        self.client.act([Action::Send(SERVER, Request::BulkFetch(fetch))]);
    }

    /// The link on which the latest fetch arrives.
    fn arrival(&self) -> LinkId {
        match self.server.next() {
            Event::Request(link, Request::BulkFetch(fetch)) if fetch.serial == self.serial => link,
            other => panic!("{other:?}"),
        }
    }

    fn answer(&self, link: LinkId) {
        let reply = Reply::Inode(InodeId::ROOT, InodeReply::Fetched(self.serial, None));
        self.server.act([Action::Reply(link, reply.clone())]);
        assert!(matches!(self.client.next(), Event::Reply(SERVER, heard) if heard == reply));
    }

    /// Fetches until a bulk link is up. The last fetch is left unanswered on that link.
    fn bulk_link(&mut self) -> LinkId {
        for _ in 0..PATIENCE.as_millis() {
            self.ask();
            match self.arrival() {
                link if link == self.main => self.answer(link),
                link => return link,
            }
            thread::sleep(Duration::from_millis(1));
        }
        panic!("there is no bulk link");
    }
}

#[test]
fn bulk_fetches_have_a_connection_of_their_own_whose_loss_the_machine_never_sees() {
    let (server, address) = Node::server();
    let mut stream = Stream::start(server, &address);
    let closed = stream.bulk_link();
    stream.server.act([Action::Reply(closed, text(5)), Action::Close(closed)]);
    assert_eq!(stream.arrival(), stream.main);
    stream.answer(stream.main);

    let silent = stream.bulk_link();
    assert_eq!(stream.arrival(), stream.main);
    assert_ne!(silent, closed);
    stream.answer(stream.main);
}

#[test]
fn only_a_client_that_streams_has_a_second_connection() {
    let ((server, address), (listener, detour)) = (Node::server(), port());
    let calls = forward(listener, address);
    let mut stream = Stream::start(server, &detour);
    assert!(calls.recv().is_ok() && calls.recv_timeout(Duration::from_secs(1)).is_err());
    let bulk = stream.bulk_link();
    stream.answer(bulk);
    // Peeking at a socket that its client has closed no longer blocks.
    let socket = calls.recv().unwrap();
    socket.set_read_timeout(Some(PATIENCE)).unwrap();
    assert!(!socket.peek(&mut [0]).is_err_and(|error| error.kind() == ErrorKind::WouldBlock));
    stream.client.act([Action::Send(SERVER, Request::Goodbye)]);
    assert_eq!(stream.server.next_caller(), stream.main);
}

#[test]
fn a_caller_that_overdraws_its_credit_is_dropped() {
    let (server, address) = Node::server();
    let mut stream = Stream::start(server, &address);
    let fetch = |serial| {
        let want = Want::Fragments(0..Stream::STRIPES);
        Action::Send(
            SERVER,
            Request::Inode(InodeId::ROOT, InodeRequest::Fetch { serial, at: Version::ZERO, want }),
        )
    };
    let credits = (CREDIT_BYTES / FRAGMENT) as u64 / Stream::STRIPES;
    // An answer gives its credit back.
    for serial in 1..=2 * credits {
        stream.serial = serial;
        stream.client.act([fetch(serial)]);
        stream.server.next();
        stream.answer(stream.main);
    }
    stream.client.act((0..=credits).map(fetch));
    (0..credits).for_each(|_| assert!(matches!(stream.server.next(), Event::Request(..))));
    assert!(matches!(stream.server.next(), Event::Closed(_)));
}

#[test]
fn a_timer_set_from_another_thread_fires() {
    let (server, address) = Node::server();
    let client = Node::client(&address);
    let link = server.next_caller();
    let due = SystemClock.now() + Duration::from_millis(20);
    client.runtime.with(|puppet| puppet.orders.push((due, Action::Disconnect(SERVER))));
    assert!(matches!(server.next(), Event::Closed(closed) if closed == link));
    assert!(SystemClock.now() >= due);
}

#[test]
fn a_host_name_is_looked_up_while_messages_wait() {
    let (server, address) = Node::server();
    // The resolver reads this as 127.0.0.1, and unlike "localhost" it has no second address.
    let _client = Node::client(&address.replace("127.0.0.1", "127.1"));
    server.next_caller();
}

#[test]
fn a_refused_call_is_lost_with_its_cause() {
    assert!(Node::client("127.0.0.1:9").next_fault().contains("refused"));
}

#[test]
fn another_version_is_refused_by_name() {
    let (listener, address) = port();
    let client = Node::client(&address);
    let (mut socket, _) = listener.accept().unwrap();
    socket.write_all(b"sixfold\n\xff\0\0\0").unwrap();
    assert!(client.next_fault().contains("version 255"));
}

#[test]
fn a_stranger_or_a_mute_caller_loses_only_its_own_connection() {
    let (server, address) = Node::server();
    let client = Node::client(&address);
    let link = server.next_caller();
    for words in ["GET / HTTP/1.1\r\n\r\n", ""] {
        let mut caller = TcpStream::connect(&address).unwrap();
        caller.set_read_timeout(Some(PATIENCE)).unwrap();
        caller.write_all(words.as_bytes()).unwrap();
        assert_eq!(caller.read_to_end(&mut Vec::new()).unwrap_err().kind(), ErrorKind::ConnectionReset);
    }
    client.act([Action::Send(SERVER, Request::Goodbye)]);
    assert_eq!(server.next_caller(), link);
}

#[test]
fn a_peer_that_stops_reading_is_dropped() {
    let (_never_accepted, address) = port();
    let client = Node::client(&address);
    let open_ref =
        Request::References { serial: None, references: vec![(InodeId(u64::MAX), Flags::KEEPS); 100_000] };
    (0..100).for_each(|_| client.act([Action::Send(SERVER, open_ref.clone())]));
    assert!(client.next_fault().contains("unread"));
}

#[test]
fn a_request_beyond_the_callers_principal_never_reaches_the_server() {
    let (server, address) = Node::server();
    let hello = |client, host| {
        let (volume, name) = (VolumeId(1), String::new());
        Request::Hello(Hello {
            volume,
            server: SERVER,
            client,
            serial: 1,
            host,
            name,
            read_only: false,
            release: Default::default(),
            borrowed: Vec::new(),
            is_home: false,
        })
    };
    let refusal = |role, request: &dyn Fn(ClientId) -> Request| {
        let access = access(volume(&address), role);
        let client = Node::caller(&access);
        let link = server.next_caller();
        client.act([Action::Send(SERVER, request(access.principal().client_id(1)))]);
        assert!(matches!(server.next(), Event::Closed(closed) if closed == link));
        let Event::Reply(_, Reply::Rejected(reason)) = client.next() else { panic!("no reason is given") };
        reason
    };
    assert!(refusal(Role::Client, &|own| hello(ClientId(!own.0), None)).contains("another credential"));
    assert!(refusal(Role::Admin, &|own| hello(own, Some(SERVER))).contains("not that server's"));
    assert!(
        refusal(Role::Server(ServerId(1)), &|own| hello(own, Some(SERVER))).contains("not that server's")
    );
    assert!(refusal(Role::ReadOnly, &|own| hello(own, None)).contains("takes the role client"));
    let (inode, at) = (InodeId::ROOT, Version::ZERO);
    let fetch = |own: ClientId| BulkFetch { client: ClientId(!own.0), inode, serial: 1, at, stripes: 0..1 };
    assert!(refusal(Role::ReadOnly, &|own| Request::BulkFetch(fetch(own))).contains("another credential"));
    assert!(
        refusal(Role::Client, &|_| Request::Query(1, Query::AntiEntropy)).contains("takes the role admin")
    );

    let reader = Node::caller(&access(volume(&address), Role::ReadOnly));
    let link = server.next_caller();
    let news = Request::Inode(InodeId::ROOT, InodeRequest::Committed(Version::ZERO));
    reader.act([news, Request::Goodbye].map(|request| Action::Send(SERVER, request)));
    assert_eq!(server.next_caller(), link);
}

#[test]
fn a_large_request_from_a_read_only_client_is_not_even_decoded() {
    let (server, address) = Node::server();
    let reader = Node::caller(&access(volume(&address), Role::ReadOnly));
    let link = server.next_caller();
    let open_ref = Request::References {
        serial: None,
        references: vec![(InodeId(0), Flags::KEEPS); READ_ONLY_BYTES_MAX],
    };
    reader.act([Action::Send(SERVER, open_ref)]);
    assert!(matches!(server.next(), Event::Closed(closed) if closed == link));
    // The validator would have given its reason first.
    assert!(matches!(reader.next(), Event::Lost(SERVER)));
}

#[test]
fn nobody_can_pose_as_a_server() {
    for (role, complaint) in
        [(Role::Server(ServerId(1)), "it is server-1"), (Role::Admin, "not valid for name")]
    {
        let (listener, address) = port();
        let _impostor = Node::start(&access(volume(&address), role), Some(listener));
        let fault = Node::client(&address).next_fault();
        assert!(fault.contains(complaint), "{fault}");
    }
}

#[test]
fn an_insecure_end_cannot_talk_a_secure_one_into_the_clear() {
    for (server_is_insecure, client_is_insecure) in
        [(false, false), (true, false), (false, true), (true, true)]
    {
        let ((listener, address), (tap, tap_address)) = (port(), port());
        let server = access(volume(&address).with_insecure(server_is_insecure), Role::Server(SERVER));
        let server = Node::start(&server, Some(listener));
        let client =
            Node::caller(&access(volume(&tap_address).with_insecure(client_is_insecure), Role::Client));

        let (near, far) = (tap.accept().unwrap().0, TcpStream::connect(&address).unwrap());
        let (mut from, mut to) = (near.try_clone().unwrap(), far.try_clone().unwrap());
        thread::spawn(move || std::io::copy(&mut from, &mut to));
        let tapped = thread::spawn(move || {
            let (mut seen, mut byte) = (Vec::new(), [0]);
            while (&far).read_exact(&mut byte).and_then(|()| (&near).write_all(&byte)).is_ok() {
                seen.extend(byte);
            }
            seen
        });
        let link = server.next_caller();
        server.act([Action::Reply(link, text(40)), Action::Close(link)]);
        assert!(matches!(client.next(), Event::Reply(SERVER, reply) if reply == text(40)));
        let is_readable = tapped.join().unwrap().windows(40).any(|bytes| bytes == [b'x'; 40]);
        assert_eq!(is_readable, server_is_insecure && client_is_insecure);
    }
}

#[test]
fn a_caller_is_listened_to_about_the_volume_only_for_the_authoritys_signature() {
    for role in [Role::Admin, Role::Client, Role::ReadOnly] {
        let (server, address) = Node::server();
        let client = Node::client(&address);
        let link = server.next_caller();
        let newer = volume(&address).with_sets_open();
        // The server would go by one of these, if it took them, since they are newer still.
        let forged = newer.with_sets_open();
        for forged in [Authority::generate(newer.id()).sign(forged.clone()), forged] {
            assert_ne!(access(forged.clone(), role).publish()[0], Ok(forged));
        }
        let newer = AUTHORITY.sign(newer);
        assert_eq!(access(newer.clone(), role).publish()[0], Ok(newer));
        assert!(matches!(
            server.next(),
            Event::Reconfigured(sixfold_protocol::machine::Configuration { sets: 1, .. })
        ));
        assert!(matches!(
            client.next(),
            Event::Reconfigured(sixfold_protocol::machine::Configuration { sets: 1, .. })
        ));
        client.act([Action::Send(SERVER, Request::Goodbye)]);
        assert_eq!(server.next_caller(), link);
    }
}

/// A [`Puppet`] as a server's delegate. A test cannot lock a delegate, so this one looks for new orders every millisecond.
struct Delegate(Puppet, Receiver<Vec<Action>>);

impl Machine<Sixfold> for Delegate {
    fn handle(&mut self, event: Event) {
        self.0.handle(event);
    }

    fn run(&mut self, actions: &mut Vec<Action>) -> Instant {
        actions.extend(self.1.try_iter().flatten());
        SystemClock.now() + Duration::from_millis(1)
    }
}

/// A server with a delegate. Its volume gives it an address at which nobody listens, so it cannot call itself by a socket.
struct Pair {
    main: Node,
    address: String,
    orders: Sender<Vec<Action>>,
    events: Receiver<Event>,
}

impl Pair {
    fn start() -> Self {
        let puppet = || {
            let (events, receiver) = channel();
            (Puppet { events, orders: Vec::new() }, receiver)
        };
        let ((main, main_events), (delegate, events)) = (puppet(), puppet());
        let ((listener, address), (orders, receiver)) = (port(), channel());
        let server = ServerIo::new(listener).delegate(Delegate(delegate, receiver), |_| false);
        let runtime = server.start(main, &access(volume("127.0.0.1:9"), Role::Server(SERVER))).unwrap();
        Self { main: Node { runtime, events: main_events }, address, orders, events }
    }

    fn delegate_acts(&self, actions: impl IntoIterator<Item = Action>) {
        self.orders.send(actions.into_iter().collect()).unwrap();
    }

    fn delegate_hears(&self) -> Event {
        self.events.recv_timeout(PATIENCE).expect("an event")
    }

    fn connect(&self) -> LinkId {
        self.delegate_acts([Action::Connect(SERVER), Action::Send(SERVER, Request::Goodbye)]);
        self.main.next_caller()
    }
}

fn numbered(serial: u64) -> Action {
    Action::Send(SERVER, Request::Query(serial, Query::Health))
}

#[test]
fn both_machines_of_a_server_reach_it_in_order_without_a_socket() {
    let pair = Pair::start();
    let delegates = pair.connect();
    pair.main.act([Action::Connect(SERVER), Action::Send(SERVER, Request::Goodbye)]);
    let own = pair.main.next_caller();
    assert_ne!(own, delegates);
    for serial in 0..2000 {
        pair.delegate_acts([numbered(serial)]);
        pair.main.act([
            numbered(serial),
            Action::Reply(delegates, text(serial as usize)),
            Action::Reply(own, text(serial as usize)),
        ]);
    }
    let [mut from_delegate, mut from_main, mut to_main] = [0; 3];
    for _ in 0..3 * 2000 {
        let (count, number) = match pair.main.next() {
            Event::Request(link, Request::Query(serial, _)) if link == delegates => {
                (&mut from_delegate, serial)
            }
            Event::Request(link, Request::Query(serial, _)) if link == own => (&mut from_main, serial),
            Event::Reply(SERVER, Reply::Rejected(text)) => (&mut to_main, text.len() as u64),
            other => panic!("{other:?}"),
        };
        assert_eq!(std::mem::replace(count, number + 1), number);
    }
    for length in 0..2000 {
        assert!(matches!(pair.delegate_hears(), Event::Reply(SERVER, reply) if reply == text(length)));
    }
}

#[test]
fn a_connection_in_memory_ends_and_is_made_again_like_any_other() {
    let pair = Pair::start();
    let closed = pair.connect();
    pair.main.act([Action::Reply(closed, text(5)), Action::Close(closed), Action::Reply(closed, text(6))]);
    assert!(matches!(pair.delegate_hears(), Event::Reply(SERVER, reply) if reply == text(5)));
    assert!(matches!(pair.delegate_hears(), Event::Lost(SERVER)));

    pair.delegate_acts([numbered(1)]);
    let dropped = pair.connect();
    pair.delegate_acts([Action::Disconnect(SERVER), numbered(2)]);
    assert!(matches!(pair.main.next(), Event::Closed(link) if link == dropped));

    // The main machine answers a connection that the delegate has just replaced.
    let replaced = pair.connect();
    pair.main.runtime.with(|main| {
        pair.delegate_acts([
            Action::Connect(SERVER),
            Action::Send(SERVER, Request::Goodbye),
            Action::Connect(ServerId(1)),
        ]);
        assert!(matches!(pair.delegate_hears(), Event::Lost(ServerId(1))));
        main.orders
            .extend([Action::Reply(replaced, text(7)), Action::Close(replaced)].map(|it| (Instant(0), it)));
    });
    assert!(matches!(pair.main.next(), Event::Closed(link) if link == replaced));
    let last = pair.main.next_caller();
    assert!(closed < dropped && dropped < replaced && replaced < last);
    pair.main.act([Action::Reply(last, text(8))]);
    assert!(matches!(pair.delegate_hears(), Event::Reply(SERVER, reply) if reply == text(8)));
}

#[test]
fn a_servers_own_requests_are_checked() {
    let pair = Pair::start();
    let link = pair.connect();
    pair.delegate_acts([Action::Send(SERVER, Request::Query(1, Query::Compare(Vec::new()))), numbered(2)]);
    assert!(matches!(pair.main.next(), Event::Closed(closed) if closed == link));
    assert!(matches!(pair.delegate_hears(), Event::Lost(SERVER)));
    assert_ne!(pair.connect(), link);
}

#[test]
fn a_delegate_neither_waits_for_a_stuck_main_machine_nor_queues_for_it_without_limit() {
    let pair = Pair::start();
    let link = pair.connect();
    pair.main.runtime.with(|_| {
        let large = Request::References {
            serial: None,
            references: vec![(InodeId(u64::MAX), Flags::KEEPS); 100_000],
        };
        pair.delegate_acts((0..1000).map(numbered));
        (0..100).for_each(|_| pair.delegate_acts([Action::Send(SERVER, large.clone())]));
        assert!(matches!(pair.delegate_hears(), Event::Lost(SERVER)));
    });
    assert!(matches!(pair.main.next(), Event::Closed(closed) if closed == link));
}

#[test]
fn a_delegate_hears_of_a_new_volume_from_its_own_server() {
    let pair = Pair::start();
    let newer = AUTHORITY.sign(volume(&pair.address).with_sets_open());
    assert_eq!(access(newer.clone(), Role::Admin).offer(SERVER).unwrap(), newer);
    assert!(matches!(
        pair.delegate_hears(),
        Event::Reconfigured(sixfold_protocol::machine::Configuration { sets: 1, .. })
    ));
}

/// Answers each request by sending the next number to every client that it has heard from.
#[derive(Default)]
struct Broadcaster {
    sent: BTreeMap<LinkId, u64>,
    actions: Vec<Action>,
}

impl Machine<Sixfold> for Broadcaster {
    fn handle(&mut self, event: Event) {
        let Event::Request(from, _) = event else { return };
        self.sent.entry(from).or_default();
        for (&link, sent) in &mut self.sent {
            // A large message moves its link to a thread for streams, while others are on their way.
            let padding = vec![0; if *sent == 200 + 300 * (link.0 % 4) { 1 << 20 } else { 0 }];
            self.actions.push(Action::Reply(link, Reply::Answer(*sent, Answer::Buckets(padding))));
            *sent += 1;
        }
    }

    fn run(&mut self, actions: &mut Vec<Action>) -> Instant {
        actions.append(&mut self.actions);
        Instant(u64::MAX)
    }
}

#[test]
fn each_client_gets_the_delegates_messages_in_order_whichever_threads_run_it() {
    let ((listener, address), main) = (port(), Puppet { events: channel().0, orders: Vec::new() });
    let server = ServerIo::new(listener).delegate(Broadcaster::default(), |_| true);
    let _running = server.start(main, &access(volume(&address), Role::Server(SERVER))).unwrap();
    thread::scope(|scope| {
        for _ in 0..4 {
            scope.spawn(|| {
                let client = Node::client(&address);
                for expected in 0..2000 {
                    client.act([numbered(expected)]);
                    assert!(matches!(client.next(), Event::Reply(_, Reply::Answer(number, _)) if number == expected));
                }
            });
        }
    });
}

#[test]
fn another_servers_request_can_be_for_the_delegate() {
    let puppet = |events| Puppet { events, orders: Vec::new() };
    let ((listener, address), (events, heard)) = (port(), channel());
    let server = ServerIo::new(listener).delegate(puppet(events), |_| true);
    let _running =
        server.start(puppet(channel().0), &access(volume(&address), Role::Server(SERVER))).unwrap();
    let _peer = Node::caller(&access(volume(&address), Role::Server(ServerId(1))));
    assert!(matches!(heard.recv_timeout(PATIENCE), Ok(Event::Request(_, Request::Goodbye))));
}

#[test]
fn a_caller_that_never_opens_a_session_is_dropped_whatever_it_asks_of_the_home() {
    let (_server, address) = Node::server();
    let (client, began) = (Node::start(&access(volume(&address), Role::ReadOnly), None), SystemClock.now());
    client.act([Action::Connect(SERVER)]);
    while !matches!(client.events.recv_timeout(Duration::from_millis(500)), Ok(Event::Lost(SERVER))) {
        assert!(SystemClock.now() - began < PATIENCE);
        client.act([Action::Send(SERVER, Request::RenewReadLeases(Instant(0)))]);
    }
}

/// Notes how many requests it has been given in one run, at most.
#[derive(Default)]
struct Tally {
    in_this_run: usize,
    most: usize,
}

impl Machine<Sixfold> for Tally {
    fn handle(&mut self, _: Event) {
        self.in_this_run += 1;
        self.most = self.most.max(self.in_this_run);
    }

    fn run(&mut self, _: &mut Vec<Action>) -> Instant {
        self.in_this_run = 0;
        Instant(u64::MAX)
    }
}

#[test]
fn a_server_that_is_busy_stops_reading_before_small_requests_fill_its_memory() {
    let (listener, address) = port();
    let server = ServerIo::new(listener)
        .start(Tally::default(), &access(volume(&address), Role::Server(SERVER)))
        .unwrap();
    let (reader, mut frame) = (access(volume(&address), Role::ReadOnly), Vec::new());
    reader.encode(Outgoing::Request(Request::Goodbye), &mut frame);
    let request = [&(frame.len() as u32).to_le_bytes()[..], &frame].concat();
    let (mut connection, (progress, written)) = (reader.call(SERVER).unwrap(), channel());
    connection.write_all(&request).and_then(|()| connection.flush()).unwrap();
    while server.with(|tally| tally.most) == 0 {
        thread::sleep(Duration::from_millis(1));
    }
    server.with(|_| {
        let many = request.repeat(1 << 16);
        thread::spawn(move || while connection.write_all(&many).is_ok() && progress.send(()).is_ok() {});
        while written.recv_timeout(Duration::from_secs(1)).is_ok() {}
        drop(written);
    });
    let waiting = server.with(|tally| tally.most) * size_of::<Event>();
    assert!(waiting < 32 << 20, "{} MiB", waiting >> 20);
}

/// Answers each request with the most that it has been given in one run.
#[derive(Default)]
struct Reporter(Tally, Vec<Action>);

impl Machine<Sixfold> for Reporter {
    fn handle(&mut self, event: Event) {
        if let Event::Request(link, _) = event {
            self.0.handle(event);
            self.1.push(Action::Reply(link, Reply::Referenced(self.0.most as u64)));
        }
    }

    fn run(&mut self, actions: &mut Vec<Action>) -> Instant {
        actions.append(&mut self.1);
        self.0.run(actions)
    }
}

/// A home's pings leave only when its turn ends.
#[test]
fn a_burst_of_requests_takes_a_delegate_many_short_turns() {
    const BURST: u64 = 50_000;
    let (listener, address) = port();
    let server = ServerIo::new(listener).delegate(Reporter::default(), |_| true);
    let _running = server.start(Tally::default(), &access(volume(&address), Role::Server(SERVER))).unwrap();
    let client = Node::client(&address);
    client.act((0..BURST).map(numbered));
    for _ in 0..=BURST {
        let Event::Reply(_, Reply::Referenced(most)) = client.next() else { panic!("the link has ended") };
        assert!(most <= 1024, "one turn had {most} requests");
    }
}
