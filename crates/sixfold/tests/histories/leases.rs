//! Runs the rounds that are drawn for read leases: brings about their faults of servers, and shows by the nodes'
//! metrics that leases were really at stake.

use std::io::{Read, Write};
use std::net::TcpStream;
use std::ops::Range;

use rustix::process::Signal;

use crate::call::{MILLISECOND, Time};
use crate::plan::{FAULTS, Fault, MOUNTS, Pause, Round};
use crate::run_rounds;
use crate::support::{Cluster, Node};
use crate::trial::{self, Subject};
use crate::worker::{now, sleep_until};

const METRICS_PORT: u16 = 29760;
/// The places of the nodes' metrics ports.
const SERVERS: Range<u16> = 0..6;
const CLIENTS: Range<u16> = 6..6 + MOUNTS as u16;
/// Each of these must have grown during some round.
const COUNTERS: [(&str, Range<u16>); 5] = [
    ("leases_given", SERVERS),
    ("leased_reads", CLIENTS),
    ("renewals", SERVERS),
    ("leases_recalled", SERVERS),
    ("recalls_run_out", SERVERS),
];

#[test]
fn no_mount_answers_from_a_read_lease_after_a_change_has_returned() {
    let cluster = Cluster::up(&format!("--sets 1 --mounts {MOUNTS} --metrics-port {METRICS_PORT}"));
    let (subject, mut totals) = (Subject::Cluster(cluster.dir.clone()), [0; COUNTERS.len()]);
    run_rounds("leases", 0, FAULTS.len(), |seed| {
        let (round, fault, pause) = Round::draw_for_leases(seed, true);
        let before = counts(&cluster);
        let verdicts = trial::run(&subject, &round, |start| bring_about(&cluster, fault, pause, start));
        cluster.tool("heal --wait 60").succeeded();
        print!("Seed {seed}, {fault:?} for {} ms:", (pause.to - pause.from) / MILLISECOND);
        for (index, after) in counts(&cluster).into_iter().enumerate() {
            // A server that was killed counts from zero again.
            let growth: u64 =
                after.iter().zip(&before[index]).map(|(new, old)| new.saturating_sub(*old)).sum();
            print!(" {growth} {}", COUNTERS[index].0);
            totals[index] += growth;
        }
        println!();
        (round, verdicts)
    });
    COUNTERS.iter().zip(totals).for_each(|((name, _), total)| assert!(total > 0, "no round had any {name}"));
}

fn bring_about(cluster: &Cluster, fault: Fault, pause: Pause, start: Time) {
    let server = Node::Server(pause.victim.into());
    sleep_until(start + pause.from);
    match fault {
        Fault::PausedMount => {}
        // Each time that the mount wakes, the calls in the kernel race with the recalls in its sockets.
        Fault::StutteringMount => {
            while now() < start + pause.to {
                for (signal, millis) in [(Signal::STOP, 5..60), (Signal::CONT, 5..20)] {
                    cluster.signal(Node::Client(pause.victim.into()), signal);
                    sleep_until(now() + fastrand::u64(millis) * MILLISECOND);
                }
            }
        }
        Fault::PausedServer => {
            cluster.signal(server, Signal::STOP);
            sleep_until(start + pause.to);
            cluster.signal(server, Signal::CONT);
        }
        Fault::KilledServer => {
            cluster.kill([server]);
            sleep_until(start + pause.to);
            cluster.dev("start --servers").succeeded();
        }
    }
}

/// Each of `COUNTERS`, at each node that has it.
fn counts(cluster: &Cluster) -> [Vec<u64>; COUNTERS.len()] {
    let page = |place| {
        let (mut socket, mut page) =
            (TcpStream::connect((cluster.host, METRICS_PORT + place)).unwrap(), String::new());
        socket.write_all(b"GET /metrics HTTP/1.0\r\n\r\n").unwrap();
        socket.read_to_string(&mut page).unwrap();
        page
    };
    let pages: Vec<_> = SERVERS.chain(CLIENTS).map(page).collect();
    COUNTERS.map(|(name, places)| {
        let prefix = format!("sixfold_client_{name}_total ");
        let count = |place: u16| {
            pages[usize::from(place)].lines().find_map(|line| line.strip_prefix(&prefix)?.parse().ok())
        };
        places.map(|place| count(place).unwrap_or_else(|| panic!("a node has no count of {name}"))).collect()
    })
}
