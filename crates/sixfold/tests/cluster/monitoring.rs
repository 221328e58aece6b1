//! A real Prometheus scrapes a real cluster, and the shipped rules and dashboard work on what it finds.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::io::{Read, Write};
use std::net::TcpStream;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::process::{Child, Command};
use std::time::Duration;

use serde_json::{Value, json};

use crate::disks::{hang_syncs, inject};
use crate::posix::may_switch_user;
use crate::support::{Cluster, Node, Ran, eventually};

const FIRST_PORT: u16 = 29740;
/// How long Prometheus waits for a page, unless it is told otherwise.
const SCRAPE_TIMEOUT: Duration = Duration::from_secs(10);

fn shipped(name: &str) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("../../deploy/monitoring").join(name)
}

struct Prometheus {
    process: Child,
    address: String,
}

impl Prometheus {
    /// Watches a cluster of six servers and two mounts.
    fn start(cluster: &Cluster) -> Self {
        let job = |name: &str, places: Range<u16>| {
            let targets: Vec<_> =
                places.map(|place| format!("{}:{}", cluster.host, FIRST_PORT + place)).collect();
            json!({ "job_name": name, "static_configs": [{ "targets": targets }] })
        };
        let config = json!({
            "global": { "scrape_interval": "1s", "evaluation_interval": "1s" },
            "rule_files": [shipped("alerts.yml")],
            "scrape_configs": [job("sixfold-server", 0..6), job("sixfold-mount", 6..8)],
        });
        fs::write(cluster.dir.join("prometheus.yml"), config.to_string()).unwrap();
        let address = format!("{}:{}", cluster.host, FIRST_PORT - 1);
        let mut command = Command::new("prometheus");
        command.args([
            "--config.file=prometheus.yml",
            "--storage.tsdb.path=series",
            "--web.listen-address",
            &address,
        ]);
        command.current_dir(&cluster.dir).stderr(File::create(cluster.dir.join("prometheus.log")).unwrap());
        Self { process: command.spawn().expect("Prometheus is installed"), address }
    }

    /// Whether a query gives some series, and a number for each.
    fn has_data(&self, query: &str) -> bool {
        let url = format!("http://{}", self.address);
        let output = Command::new("promtool").args(["query", "instant", &url, query]).output().unwrap();
        let series = String::from_utf8(output.stdout).unwrap();
        series.contains("=>") && !series.contains("NaN")
    }
}

impl Drop for Prometheus {
    fn drop(&mut self) {
        self.process.kill().and_then(|()| self.process.wait()).unwrap();
    }
}

#[test]
fn every_dashboard_query_has_data_and_lost_servers_raise_alerts() {
    Ran::new(Command::new("promtool").args(["check", "config"]).arg(shipped("prometheus.yml"))).succeeded();
    let cluster = Cluster::up(&format!("--sets 1 --mounts 2 --drives 1 --metrics-port {FIRST_PORT}"));
    let prometheus = Prometheus::start(&cluster);
    let await_data = |query: &str| {
        eventually(&format!("{query} has data"), || {
            // The maker of a directory takes its lock at any pace, and must hand it off. A file's only if creates are frequent.
            let dir = fastrand::u64(..).to_string();
            let name = format!("{dir}/file");
            fs::create_dir(cluster.path(0, &dir)).unwrap();
            fs::write(cluster.path(0, &name), "work").unwrap();
            fs::read(cluster.path(1, &name)).unwrap();
            prometheus.has_data(query)
        });
    };
    await_data("sum(up) == 8");

    let dashboard: Value = serde_json::from_slice(&fs::read(shipped("dashboard.json")).unwrap()).unwrap();
    for panel in dashboard["panels"].as_array().unwrap() {
        for target in panel["targets"].as_array().unwrap() {
            await_data(&target["expr"].as_str().unwrap().replace("$__rate_interval", "1m"));
        }
    }
    // A rule about a metric that does not exist would pass every check, and never fire.
    let rules = fs::read_to_string(shipped("alerts.yml")).unwrap();
    let words = rules.split(|letter: char| !letter.is_ascii_lowercase() && letter != '_');
    words.filter(|word| word.starts_with("sixfold_")).for_each(await_data);
    for counted in ["mount_read_bytes_total", "mount_written_bytes_total", "client_handoffs_total"] {
        await_data(&format!("sixfold_{counted} > 0"));
    }

    let is_raised = |alert: &str| prometheus.has_data(&format!("ALERTS{{alertname=\"Sixfold{alert}\"}}"));
    assert!(!is_raised("ProgramsGetErrors"));
    cluster.kill([Node::Server(0), Node::Server(1)]);
    fs::write(cluster.path(0, "shared"), "refused").unwrap_err();
    for alert in ["ServerDown", "SetCannotWrite", "ProgramsGetErrors"] {
        eventually(&format!("{alert} is raised"), || is_raised(alert));
    }
}

#[test]
fn one_program_that_hangs_raises_an_alert_until_it_gets_its_answer() {
    let cluster = Cluster::up(&format!("--sets 1 --mounts 2 --hard --metrics-port {FIRST_PORT}"));
    let (prometheus, path) = (Prometheus::start(&cluster), cluster.path(0, "file"));
    let alerts = r#"ALERTS{alertname="SixfoldMountHangs"}"#;
    cluster.kill([Node::Server(0), Node::Server(1)]);
    let writer = std::thread::spawn(move || fs::write(path, "work"));
    std::thread::sleep(Duration::from_secs(30));
    eventually("it is raised for that mount alone", || prometheus.has_data(&format!("count({alerts}) == 1")));
    cluster.dev("start --servers").succeeded();
    writer.join().unwrap().unwrap();
    eventually("it has ended", || !prometheus.has_data(alerts));
}

#[test]
fn hung_disks_raise_alerts_although_nobody_writes() {
    if !may_switch_user() {
        return;
    }
    let cluster = Cluster::up(&format!("--sets 1 --mounts 0 --metrics-port {FIRST_PORT}"));
    cluster.tool("heal --wait 120").succeeded();
    let prometheus = Prometheus::start(&cluster);
    let alert = |name: &str| format!("ALERTS{{alertname=\"Sixfold{name}\"}}");
    let is_well = || {
        prometheus.has_data("set:sixfold_server_working:count == 6")
            && !prometheus.has_data(&alert("SetCannotWrite"))
    };
    eventually("all is well", is_well);
    let hung = [0, 1].map(|server| hang_syncs(&cluster, server));
    eventually("the alerts are raised", || {
        prometheus.has_data(&alert("SetCannotWrite"))
            && prometheus.has_data(&format!("count({}) == 2", alert("DiskHangs")))
    });
    assert!(prometheus.has_data("sum(up) == 6"));
    for (mut strace, _messages) in hung {
        strace.kill().and_then(|()| strace.wait()).unwrap();
    }
    eventually("all is well again", is_well);
}

#[test]
fn disks_that_fail_only_reads_show_in_status_and_raise_alerts() {
    if !may_switch_user() {
        return;
    }
    let cluster = Cluster::up(&format!("--sets 1 --mounts 0 --metrics-port {FIRST_PORT}"));
    cluster.tool("heal --wait 120").succeeded();
    let failing = [0, 1, 2].map(|server| inject(&cluster, server, "--inject=pread64:error=EIO"));
    cluster.tool("status").failed_with(&["is unavailable"]);
    let prometheus = Prometheus::start(&cluster);
    eventually("the alerts are raised", || {
        prometheus.has_data(r#"ALERTS{alertname="SixfoldSetCannotWrite", set="0"}"#)
            && prometheus.has_data(r#"count(ALERTS{alertname="SixfoldServerDown"}) == 3"#)
    });
    for (mut strace, _messages) in failing {
        strace.kill().and_then(|()| strace.wait()).unwrap();
    }
    // A server that happened to read its index has stopped.
    cluster.dev("start --servers").succeeded();
    cluster.tool("heal --wait 120").succeeded();
    cluster.tool("status").succeeded();
}

/// The alerts count these figures, so two such halves hide a set that can be neither read nor written.
#[test]
fn a_server_that_hears_only_two_peers_does_not_say_that_it_works() {
    let cluster = Cluster::up(&format!("--sets 1 --mounts 0 --metrics-port {FIRST_PORT}"));
    let says_it_works = || scrape(&cluster, FIRST_PORT).contains("\nsixfold_server_working 1");
    eventually("it works", says_it_works);
    (3..6).for_each(|server| cluster.pause(Node::Server(server)));
    std::thread::sleep(Duration::from_secs(45));
    assert!(!says_it_works(), "a server that is cut off says that it works");
}

#[test]
fn each_metric_has_its_own_help_and_passes_prometheuss_check() {
    let cluster = Cluster::up(&format!("--sets 1 --mounts 1 --metrics-port {FIRST_PORT}"));
    fs::write(cluster.path(0, "file"), "work").unwrap();
    for port in [FIRST_PORT, FIRST_PORT + 6] {
        let (page, file) = (scrape(&cluster, port), cluster.dir.join("page"));
        fs::write(&file, &page).unwrap();
        Ran::new(Command::new("promtool").args(["check", "metrics"]).stdin(File::open(file).unwrap()))
            .succeeded();
        let helps = page.lines().filter_map(|line| Some(line.strip_prefix("# HELP ")?.split_once(' ')?.1));
        let metrics = page.matches("# TYPE ").count();
        assert!(metrics > 30 && BTreeSet::from_iter(helps).len() == metrics, "{page}");
    }
}

fn scrape(cluster: &Cluster, port: u16) -> String {
    let (mut socket, mut response) = (TcpStream::connect((cluster.host, port)).unwrap(), String::new());
    socket.set_read_timeout(Some(SCRAPE_TIMEOUT)).unwrap();
    socket.write_all(b"GET /metrics HTTP/1.0\r\n\r\n").unwrap();
    socket.read_to_string(&mut response).unwrap();
    response.split_once("\r\n\r\n").unwrap().1.into()
}

#[test]
fn requests_about_snapshots_are_counted() {
    let cluster = Cluster::up(&format!("--sets 1 --mounts 1 --metrics-port {FIRST_PORT}"));
    std::os::unix::fs::symlink("target", cluster.path(0, "link")).unwrap();
    cluster.tool("snapshot create a").succeeded();
    let is_counted = || scrape(&cluster, FIRST_PORT + 6).contains("readlink");
    assert!(!is_counted());
    fs::read_link(cluster.path(0, ".snapshots/a/link")).unwrap();
    eventually("the request is counted", is_counted);
}

#[test]
fn idle_and_slow_sockets_do_not_silence_the_metrics() {
    let cluster = Cluster::up(&format!("--sets 1 --mounts 1 --metrics-port {FIRST_PORT}"));
    for port in [FIRST_PORT, FIRST_PORT + 6] {
        let connect = || TcpStream::connect((cluster.host, port)).unwrap();
        // More than a node keeps open. Were they served in turn, the scrape would wait for minutes.
        let mut idle: Vec<_> = (0..100).map(|_| connect()).collect();
        idle.iter_mut().step_by(2).for_each(|socket| _ = socket.write_all(b"GET /metr"));
        let page = scrape(&cluster, port);
        assert!(page.contains("\nsixfold_client_calls_total "), "{page}");
    }
}

#[test]
fn the_critical_alert_fires_whenever_a_set_has_fewer_than_five_servers_and_only_then() {
    let (place, job) = (Cluster::planned(), r#"job="sixfold-server""#);
    // Each server is up, or goes down after a minute, or has never been seen, or has a disk that hangs after
    // a minute.
    let cases = [
        ("uuuuuu duuuuu", None),
        ("uuuuuu dduuuu", Some("Set 1 has 4")),
        ("uuuuuh huuuuu", None),
        ("uuuuuu hduuuu", Some("Set 1 has 4")),
        ("uuuuuu hhhhhh", Some("A set has 0")),
        ("dddddu", Some("Set 0 has 1")),
        ("dddddd", Some("A set has 0")),
        ("nnnnnn", Some("A set has 0")),
        ("uuuuud dddddd", Some("A set has 0")),
    ];
    let tests = cases.map(|(servers, summary)| {
        let series = servers.replace(' ', "").chars().enumerate().flat_map(|(server, state)| {
            let (up, info) = match state {
                'u' | 'h' => ("1x40", "1x40"),
                'd' => ("1x4 0x35", "1x4 stale"),
                _ => ("0x40", "_"),
            };
            let working = if state == 'h' { "1x4 0x35" } else { info };
            let labels = format!(r#"{job}, instance="{server}""#);
            [
                json!({ "series": format!("up{{{labels}}}"), "values": up }),
                json!({ "series": format!("sixfold_server_working{{{labels}}}"), "values": working }),
                json!({ "series": format!(r#"sixfold_server_info{{{labels}, set="{}"}}"#, server / 6), "values": info }),
            ]
        }).collect::<Vec<_>>();
        let alerts = summary.map(|summary: &str| {
            let mut labels = json!({ "severity": "critical" });
            if let Some(rest) = summary.strip_prefix("Set ") {
                labels["set"] = json!(rest[..1]);
            }
            let summary = format!("{summary} working servers. Writes need 5, and reads 4.");
            json!({ "exp_labels": labels, "exp_annotations": { "summary": summary, "runbook": "A dead server" } })
        });
        let expected = json!({ "alertname": "SixfoldSetCannotWrite", "eval_time": "9m", "exp_alerts": Vec::from_iter(alerts) });
        json!({ "name": servers, "interval": "15s", "input_series": series, "alert_rule_test": [expected] })
    });
    let file = place.dir.join("tests.yml");
    fs::write(&file, json!({ "rule_files": [shipped("alerts.yml")], "tests": tests }).to_string()).unwrap();
    Ran::new(Command::new("promtool").args(["test", "rules"]).arg(file)).succeeded();
}

#[test]
fn a_damaged_index_raises_an_alert_although_it_has_healed_before_any_scrape() {
    let up = format!("--mounts 0 --metrics-port {FIRST_PORT}");
    let cluster = Cluster::up(&format!("--sets 1 {up}"));
    cluster.dev("down").succeeded();
    crate::disks::scribble(&cluster.data(0).join("sixfold-store/index"));
    cluster.dev(&format!("up {up}")).succeeded();
    cluster.tool("heal --wait 120").succeeded();
    let prometheus = Prometheus::start(&cluster);
    eventually("the alert is raised", || {
        prometheus.has_data(r#"count(ALERTS{alertname="SixfoldDiskIsDamaged"}) == 1"#)
    });
    fs::remove_dir_all(cluster.data(0).join("sixfold-damaged.1")).unwrap();
    eventually("its cause is gone", || {
        scrape(&cluster, FIRST_PORT).contains("\nsixfold_server_damaged_store 0")
    });
}
