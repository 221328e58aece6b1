//! A read-only credential may slow others down. It must not stop them.

use std::fs::{self, File};
use std::io::Write;
use std::ops::Range;
use std::os::unix::fs::MetadataExt;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use sixfold_fs::ops::{Read, Stat};
use sixfold_protocol::access::Role;
use sixfold_protocol::message::{InodeRequest, Mode, Request};
use sixfold_protocol::{InodeId, ServerId};
use sixfold_transport::{Outgoing, Policy};

use crate::peer::{Peer, keep_writing, peak_memory};
use crate::support::{Cluster, Node};

/// Forwards 15,000 reads of one byte to each of `servers`. That is about 1 MB, and within the quota of forwarded requests.
fn burst_of_reads(cluster: &Cluster, servers: Range<u16>) -> (Peer, JoinHandle<()>) {
    let file = File::create(cluster.path(0, "large")).unwrap();
    file.set_len(1 << 40).unwrap();
    let inode = InodeId(file.metadata().unwrap().ino());
    let reader = Peer::open(&cluster.access(Role::ReadOnly));
    // Another client keeps a writer waiting for a moment, so that the homes wait too, and the reads gather there.
    let holder = Peer::open(&cluster.access(Role::Client));
    holder.send_to_all(inode, holder.lock(Mode::Shared));
    (0..6).for_each(|_| drop(holder.reply()));
    let writer = thread::spawn(move || drop(file.set_len(1 << 41)));
    thread::sleep(Duration::from_millis(200));
    let read = |serial: u64| reader.forward(serial, Read(serial << 20..(serial << 20) + 1));
    servers.for_each(|server| reader.send(server, inode, (1..15_000).map(read)));
    thread::sleep(Duration::from_millis(500));
    holder.send_to_all(inode, InodeRequest::Release { confirm: false });
    thread::sleep(Duration::from_millis(500));
    (reader, writer)
}

/// A home that went through all its fetches for each waiting read would be busy for a minute. As more requests came, the
/// thread that serves all clients' connections would wait for that home too.
#[test]
fn one_burst_of_forwarded_reads_freezes_no_server() {
    let cluster = Cluster::up("--sets 1 --mounts 1");
    let (reader, writer) = burst_of_reads(&cluster, 1..4);
    for serial in 15_000..15_500 {
        thread::sleep(Duration::from_millis(4));
        reader.send_to_all(InodeId::ROOT, reader.forward(serial, Stat));
    }
    drop(reader);

    let began = Instant::now();
    let ((slowest, errors), revoked) = thread::scope(|scope| {
        let revoke = scope.spawn(|| cluster.tool("credential revoke read-only").output);
        (keep_writing(&cluster, "another file", 5), revoke.join().unwrap())
    });
    println!("slowest write {slowest:.1?}, errors {errors:?}; revoking: {revoked:?}");
    while fs::write(cluster.path(0, "another file"), "").is_err() && began.elapsed().as_secs() < 120 {}
    writer.join().unwrap();
    println!("writes work again after {:.0?}", began.elapsed());
    assert!(errors.is_empty() && slowest < Duration::from_secs(5) && revoked.status.success());
}

/// Two sessions take turns to ask servers 0, 1 and a third for shared grants. If that recalled the writer at the third, it
/// would give up all its places after 0.2 s, and the next session would have fresh grants from the other two.
#[test]
fn a_reader_that_ignores_recalls_holds_a_writer_up_for_ten_seconds_at_most() {
    let cluster = Cluster::up("--sets 1 --mounts 1");
    fs::write(cluster.path(0, "file"), "before").unwrap();
    let inode = InodeId(fs::metadata(cluster.path(0, "file")).unwrap().ino());
    let readers = [(); 2].map(|()| Peer::open(&cluster.access(Role::ReadOnly)));
    let is_over = AtomicBool::new(false);
    let (took, written) = thread::scope(|scope| {
        let is_over = &is_over;
        scope.spawn(move || {
            for turn in (0..2).cycle().take_while(|_| !is_over.load(Ordering::Relaxed)) {
                let (reader, lock) = (&readers[turn], readers[turn].lock(Mode::Shared));
                [0, 1, 2 + turn as u16]
                    .into_iter()
                    .for_each(|server| reader.send(server, inode, [lock.clone()]));
                thread::sleep(Duration::from_millis(1000));
            }
        });
        thread::sleep(Duration::from_secs(3));
        let began = Instant::now();
        let written = fs::write(cluster.path(0, "file"), "after");
        is_over.store(true, Ordering::Relaxed);
        (began.elapsed(), written)
    });
    println!("the write took {took:.1?}: {written:?}");
    assert!(written.is_ok() && took < Duration::from_secs(10));
}

/// While a server's home is busy, decoded requests wait for it, outside their connections' buffers.
#[test]
fn requests_that_wait_for_a_busy_home_take_bounded_memory() {
    const CONNECTIONS: usize = 8;
    let cluster = Cluster::up("--sets 1 --mounts 1");
    let (_reader, _writer) = burst_of_reads(&cluster, 1..2);
    let (access, mut frame) = (cluster.access(Role::ReadOnly), Vec::new());
    access.encode(Outgoing::Request(Request::RenewReadLeases(Default::default())), &mut frame);
    let bytes = [&(frame.len() as u32).to_le_bytes()[..], &frame].concat().repeat(1 << 16);
    let (before, until) = (peak_memory(&cluster, 1), Instant::now() + Duration::from_secs(10));
    for mut channel in (0..CONNECTIONS).map(|_| access.call(ServerId(1)).unwrap()) {
        let bytes = bytes.clone();
        thread::spawn(move || while Instant::now() < until && channel.write_all(&bytes).is_ok() {});
    }
    thread::sleep(until - Instant::now());
    let grown = peak_memory(&cluster, 1) - before;
    println!("{CONNECTIONS} connections without a session took {grown} MiB");
    cluster.kill([Node::Server(1)]);
    assert!(grown < CONNECTIONS * 48);
}
