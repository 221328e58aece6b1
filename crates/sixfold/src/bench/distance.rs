//! Gives TCP on loopback a real round trip, in a network namespace of this process's own.
//!
//! Every packet is routed to a tun device, and handed back to the kernel later. So it works for any build, and for the floors.

use std::collections::BTreeSet;
use std::ffi::OsStr;
use std::fs::{self, File};
use std::io::{self, Read, Write};
use std::os::fd::AsRawFd;
use std::process::Command;
use std::sync::RwLock;
use std::sync::mpsc::{self, Sender};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use nix::libc;
use nix::sched::{CloneFlags, unshare};
use rustix::process::Pid;

use crate::process::ask_for_priority;

const DEVICE: &str = "distance";
/// The kernel keeps each connection on one queue, so its packets stay in order.
const QUEUES: usize = 4;
const PACKET_BYTES_MAX: usize = 65_000;
/// A network does not wait for the machines' processors.
const NICENESS: i32 = -20;
/// How much later the packets of a far process are.
const FAR: Duration = Duration::from_millis(50);
/// How often its connections are listed. A new one is near until then.
const FAR_LISTED_EVERY: Duration = Duration::from_millis(100);

/// The local and the remote port of each connection of the far processes.
static FAR_ENDS: RwLock<BTreeSet<(u16, u16)>> = RwLock::new(BTreeSet::new());

/// Makes all that these processes send late, for some time.
pub(super) fn hold_back(processes: &[Pid], lasts: Duration) -> Result<()> {
    let (until, note) =
        (Instant::now() + lasts, |ends| *FAR_ENDS.write().expect("a panic ends the process") = ends);
    while Instant::now() < until {
        note(
            processes
                .iter()
                .map(|&pid| ends_of(pid))
                .collect::<Result<Vec<_>>>()?
                .concat()
                .into_iter()
                .collect(),
        );
        thread::sleep(FAR_LISTED_EVERY);
    }
    note(BTreeSet::new());
    Ok(())
}

fn ends_of(pid: Pid) -> Result<Vec<(u16, u16)>> {
    let files = fs::read_dir(format!("/proc/{pid}/fd"))?.flatten().flat_map(|it| fs::read_link(it.path()));
    let files = BTreeSet::from_iter(files.map(|it| it.into_os_string()));
    let port = |address: &str| u16::from_str_radix(address.split_once(':')?.1, 16).ok();
    let ends = |line: &str| match Vec::from_iter(line.split_whitespace())[..] {
        [_, local, remote, _, _, _, _, _, _, inode, ..]
            if files.contains(OsStr::new(&format!("socket:[{inode}]"))) =>
        {
            port(local).zip(port(remote))
        }
        _ => None,
    };
    Ok(fs::read_to_string(format!("/proc/{pid}/net/tcp"))?.lines().filter_map(ends).collect())
}

/// Only the calling thread, and whatever it starts from now on, is in the namespace.
pub(super) fn add(round_trip: Duration) -> Result<()> {
    unshare(CloneFlags::CLONE_NEWNET).context("a round trip needs a network namespace, and so root")?;
    for _ in 0..QUEUES {
        let queue = open_queue().context("cannot make a tun device")?;
        carry(queue, round_trip / 2)?;
    }
    for (setting, value) in [("route_localnet", "1"), ("accept_local", "1"), ("rp_filter", "0")] {
        for device in ["all", DEVICE] {
            fs::write(format!("/proc/sys/net/ipv4/conf/{device}/{setting}"), value)?;
        }
    }
    for line in [
        &format!("link set lo mtu {PACKET_BYTES_MAX} up"),
        &format!("link set {DEVICE} mtu {PACKET_BYTES_MAX} txqueuelen 10000 up"),
        &format!("route add default dev {DEVICE} src 127.0.0.1 table 100"),
        // What has come back from the device is delivered, and what this machine sends is not.
        "rule add pref 10 iif lo ipproto tcp table 100",
        "rule add pref 20 table local",
        "rule del pref 0",
    ] {
        let ran =
            Command::new("ip").args(line.split(' ')).output().context("cannot run `ip`; install iproute2")?;
        ensure!(ran.status.success(), "`ip {line}` failed: {}", String::from_utf8_lossy(&ran.stderr));
    }
    Ok(())
}

fn open_queue() -> io::Result<File> {
    let queue = File::options().read(true).write(true).open("/dev/net/tun")?;
    let flags = (libc::IFF_TUN | libc::IFF_NO_PI | libc::IFF_MULTI_QUEUE) as _;
    let mut request =
        libc::ifreq { ifr_name: [0; _], ifr_ifru: libc::__c_anonymous_ifr_ifru { ifru_flags: flags } };
    request.ifr_name.iter_mut().zip(DEVICE.bytes()).for_each(|(to, byte)| *to = byte as _);
    // SAFETY: this request takes an `ifreq`, which outlives the call.
    let result = unsafe { libc::ioctl(queue.as_raw_fd(), libc::TUNSETIFF, &mut request) };
    if result < 0 { Err(io::Error::last_os_error()) } else { Ok(queue) }
}

fn carry(mut queue: File, delay: Duration) -> io::Result<()> {
    let (near, far) = (deliver(queue.try_clone()?, delay), deliver(queue.try_clone()?, delay + FAR));
    thread::spawn(move || {
        ask_for_priority(NICENESS);
        let mut packet = vec![0; PACKET_BYTES_MAX];
        while let Ok(length) = queue.read(&mut packet) {
            // The ports follow the header of IPv4.
            let port = |at: usize| {
                let at = 4 * usize::from(packet[0] & 0xf) + at;
                u16::from_be_bytes([packet[at], packet[at + 1]])
            };
            let is_far = FAR_ENDS.read().is_ok_and(|ends| ends.contains(&(port(0), port(2))));
            _ = if is_far { &far } else { &near }.send((Instant::now(), packet[..length].to_vec()));
        }
    });
    Ok(())
}

/// Takes packets with the times at which they were sent.
fn deliver(mut to: File, delay: Duration) -> Sender<(Instant, Vec<u8>)> {
    let (send, in_flight) = mpsc::channel::<(Instant, Vec<u8>)>();
    thread::spawn(move || {
        ask_for_priority(NICENESS);
        for (sent_at, packet) in in_flight {
            thread::sleep((sent_at + delay).saturating_duration_since(Instant::now()));
            // A packet that the kernel refuses is lost, as on any network.
            _ = to.write(&packet);
        }
    });
    send
}
