//! A real Prometheus scrapes a real cluster, and the shipped rules and dashboard work on what it finds.

use std::fs::{self, File};
use std::io::{Read, Write};
use std::net::TcpStream;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::process::{Child, Command};
use std::time::Duration;

use serde_json::{Value, json};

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
    let cluster = Cluster::up(&format!("--sets 1 --mounts 2 --metrics-port {FIRST_PORT}"));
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
fn idle_and_slow_sockets_do_not_silence_the_metrics() {
    let cluster = Cluster::up(&format!("--sets 1 --mounts 1 --metrics-port {FIRST_PORT}"));
    for port in [FIRST_PORT, FIRST_PORT + 6] {
        let connect = || TcpStream::connect((cluster.host, port)).unwrap();
        // More than a node keeps open. Were they served in turn, the scrape would wait for minutes.
        let mut idle: Vec<_> = (0..100).map(|_| connect()).collect();
        idle.iter_mut().step_by(2).for_each(|socket| _ = socket.write_all(b"GET /metr"));
        let (mut scrape, mut page) = (connect(), String::new());
        scrape.set_read_timeout(Some(SCRAPE_TIMEOUT)).unwrap();
        scrape.write_all(b"GET /metrics HTTP/1.0\r\n\r\n").unwrap();
        scrape.read_to_string(&mut page).unwrap();
        assert!(page.contains("\nsixfold_client_calls_total "), "{page}");
    }
}

#[test]
fn the_critical_alert_fires_whenever_a_set_has_fewer_than_five_servers_and_only_then() {
    let (place, job) = (Cluster::planned(), r#"job="sixfold-server""#);
    // Each server is up, or goes down after a minute, or has never been seen.
    let cases = [
        ("uuuuuu duuuuu", None),
        ("uuuuuu dduuuu", Some("Set 1 has 4")),
        ("dddddu", Some("Set 0 has 1")),
        ("dddddd", Some("A set has 0")),
        ("nnnnnn", Some("A set has 0")),
        ("uuuuud dddddd", Some("A set has 0")),
    ];
    let tests = cases.map(|(servers, summary)| {
        let series = servers.replace(' ', "").chars().enumerate().flat_map(|(server, state)| {
            let (up, info) = match state {
                'u' => ("1x40", "1x40"),
                'd' => ("1x4 0x35", "1x4 stale"),
                _ => ("0x40", "_"),
            };
            let labels = format!(r#"{job}, instance="{server}""#);
            [
                json!({ "series": format!("up{{{labels}}}"), "values": up }),
                json!({ "series": format!(r#"sixfold_server_info{{{labels}, set="{}"}}"#, server / 6), "values": info }),
            ]
        }).collect::<Vec<_>>();
        let alerts = summary.map(|summary: &str| {
            let mut labels = json!({ "severity": "critical" });
            if let Some(rest) = summary.strip_prefix("Set ") {
                labels["set"] = json!(rest[..1]);
            }
            let summary = format!("{summary} servers up. Writes need 5, and reads 4.");
            json!({ "exp_labels": labels, "exp_annotations": { "summary": summary, "runbook": "A dead server" } })
        });
        let expected = json!({ "alertname": "SixfoldSetCannotWrite", "eval_time": "9m", "exp_alerts": Vec::from_iter(alerts) });
        json!({ "name": servers, "interval": "15s", "input_series": series, "alert_rule_test": [expected] })
    });
    let file = place.dir.join("tests.yml");
    fs::write(&file, json!({ "rule_files": [shipped("alerts.yml")], "tests": tests }).to_string()).unwrap();
    Ran::new(Command::new("promtool").args(["test", "rules"]).arg(file)).succeeded();
}
