//! Gives TCP on loopback a real round trip, in a network namespace of this process's own.
//!
//! Every packet is routed to a tun device, and handed back to the kernel later. So it works for any build, and for the floors.

use std::fs::{self, File};
use std::io::{self, Read, Write};
use std::os::fd::AsRawFd;
use std::process::Command;
use std::sync::mpsc;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use nix::libc;
use nix::sched::{CloneFlags, unshare};

use crate::process::ask_for_priority;

const DEVICE: &str = "distance";
/// The kernel keeps each connection on one queue, so its packets stay in order.
const QUEUES: usize = 4;
const PACKET_BYTES_MAX: usize = 65_000;
/// A network does not wait for the machines' processors.
const NICENESS: i32 = -20;

/// Only the calling thread, and whatever it starts from now on, is in the namespace.
pub(super) fn add(round_trip: Duration) -> Result<()> {
    unshare(CloneFlags::CLONE_NEWNET).context("a round trip needs a network namespace, and so root")?;
    for _ in 0..QUEUES {
        let queue = open_queue().context("cannot make a tun device")?;
        carry(queue.try_clone()?, queue, round_trip / 2);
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

fn carry(mut from: File, mut to: File, delay: Duration) {
    let (send, in_flight) = mpsc::channel();
    thread::spawn(move || {
        ask_for_priority(NICENESS);
        let mut packet = vec![0; PACKET_BYTES_MAX];
        while let Ok(length) = from.read(&mut packet) {
            _ = send.send((Instant::now() + delay, packet[..length].to_vec()));
        }
    });
    thread::spawn(move || {
        ask_for_priority(NICENESS);
        for (due, packet) in in_flight {
            thread::sleep(due.saturating_duration_since(Instant::now()));
            // A packet that the kernel refuses is lost, as on any network.
            _ = to.write(&packet);
        }
    });
}
