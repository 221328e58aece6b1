//! Metrics for Prometheus. `docs/MONITORING.md` lists them.
//!
//! Every count in the `Stats` of the client, the server and the store is published under its own name, so a
//! new one needs nothing here.

use std::fmt::Display;
use std::io::{self, BufRead, BufReader, Read, Write};
use std::net::{TcpListener, TcpStream};
use std::thread;
use std::time::Duration;

use anyhow::{Context, Result};
use serde::Serialize;
use serde_json::Value;
use sixfold_fuse::Totals;
use sixfold_proto::ServerId;
use sixfold_proto::histogram::Histogram;
use sixfold_proto::query::Health;

const REQUEST_BYTES_MAX: u64 = 8192;
const PATIENCE: Duration = Duration::from_secs(2);
/// Histograms count times in microseconds, and Prometheus in seconds.
const MICROS: f64 = 1e6;

#[derive(clap::Args)]
#[group(skip)]
pub(crate) struct Args {
    /// Serve metrics for Prometheus here, to anybody who asks. They name no file.
    #[arg(long, value_name = "HOST:PORT")]
    metrics: Option<String>,
}

/// Where to serve metrics, if anywhere.
pub(crate) struct Endpoint(Option<TcpListener>);

impl Args {
    pub(crate) fn listen(&self) -> Result<Endpoint> {
        let bind =
            |at: &String| TcpListener::bind(at).with_context(|| format!("cannot serve metrics on {at}"));
        Ok(Endpoint(self.metrics.as_ref().map(bind).transpose()?))
    }
}

impl Endpoint {
    /// One thread answers one caller at a time, so callers can starve each other, but not the node.
    pub(crate) fn serve(self, page: impl Fn() -> Option<Page> + Send + 'static) {
        let Some(listener) = self.0 else { return };
        thread::spawn(move || {
            for stream in listener.incoming() {
                if let Err(error) = stream.and_then(|stream| answer(stream, &page)) {
                    tracing::debug!(%error, "a request for metrics failed");
                    thread::sleep(PATIENCE / 100);
                }
            }
        });
    }
}

fn answer(mut stream: TcpStream, page: impl Fn() -> Option<Page>) -> io::Result<()> {
    stream.set_read_timeout(Some(PATIENCE))?;
    stream.set_write_timeout(Some(PATIENCE))?;
    // There is only one page, so what is asked for does not matter.
    let mut request = BufReader::new((&stream).take(REQUEST_BYTES_MAX)).lines();
    while request.next().transpose()?.is_some_and(|line| !line.is_empty()) {}
    let (status, body) = page().map_or(("503 Service Unavailable", String::new()), |page| ("200 OK", page.0));
    let headers = format!("Content-Type: text/plain; version=0.0.4\r\nContent-Length: {}", body.len());
    stream.write_all(format!("HTTP/1.0 {status}\r\n{headers}\r\n\r\n{body}").as_bytes())
}

/// Metrics in Prometheus's text format.
#[derive(Default)]
pub(crate) struct Page(String);

impl Page {
    pub(crate) fn of_server(server: ServerId, stats: &sixfold_server::Stats, health: &Health) -> Self {
        let mut page = Self::of_client(&stats.client);
        page.family("server_info", "gauge");
        page.line(format_args!("server_info{{server=\"{server}\",set=\"{}\"}}", server.set()), 1);
        page.single("server_level", "gauge", u8::from(health.is_level()));
        page.single("server_behind_inodes", "gauge", health.behind);
        page.single("server_inodes", "gauge", health.inodes);
        page.single("server_sessions", "gauge", health.sessions);
        page.single("server_disk_bytes", "gauge", health.space.total_bytes);
        page.single("server_free_bytes", "gauge", health.space.free_bytes);
        page.histogram("server_lock_wait_seconds", &stats.lock_waits, MICROS);
        page.histogram("server_flush_seconds", &stats.flushes, MICROS);
        page.counters("server", stats);
        page.counters("store", &stats.store);
        page
    }

    pub(crate) fn of_mount(totals: &Totals, stats: &sixfold_client::Stats) -> Self {
        let mut page = Self::of_client(stats);
        page.family("mount_call_seconds", "summary");
        for (call, (count, time)) in &totals.calls {
            page.line(format_args!("mount_call_seconds_count{{call=\"{call}\"}}"), count);
            page.line(format_args!("mount_call_seconds_sum{{call=\"{call}\"}}"), time.as_secs_f64());
        }
        page.histogram("mount_latency_seconds", &totals.latency, MICROS);
        page.single("mount_failures_total", "counter", totals.failures);
        page.single("mount_read_bytes_total", "counter", totals.read_bytes);
        page.single("mount_written_bytes_total", "counter", totals.written_bytes);
        page
    }

    fn of_client(stats: &sixfold_client::Stats) -> Self {
        let mut page = Self::default();
        page.counters("client", stats);
        page.histogram("client_batch_operations", &stats.batches, 1.0);
        page
    }

    fn counters(&mut self, part: &str, stats: &impl Serialize) {
        let Ok(Value::Object(fields)) = serde_json::to_value(stats) else { return };
        for (name, count) in fields.into_iter().filter(|(_, count)| count.is_number()) {
            self.single(&format!("{part}_{name}_total"), "counter", count);
        }
    }

    fn histogram(&mut self, name: &str, histogram: &Histogram, unit: f64) {
        self.family(name, "histogram");
        let ([bounded @ .., _], mut count) = (histogram.buckets, 0);
        for (bucket, more) in bounded.into_iter().enumerate() {
            count += more;
            self.line(format_args!("{name}_bucket{{le=\"{}\"}}", f64::from(1 << bucket) / unit), count);
        }
        self.line(format_args!("{name}_bucket{{le=\"+Inf\"}}"), histogram.count());
        self.line(format_args!("{name}_count"), histogram.count());
        self.line(format_args!("{name}_sum"), histogram.sum as f64 / unit);
    }

    fn single(&mut self, name: &str, kind: &str, value: impl Display) {
        self.family(name, kind);
        self.line(name, value);
    }

    fn family(&mut self, name: &str, kind: &str) {
        self.0 += &format!("# TYPE sixfold_{name} {kind}\n");
    }

    fn line(&mut self, series: impl Display, value: impl Display) {
        self.0 += &format!("sixfold_{series} {value}\n");
    }
}
