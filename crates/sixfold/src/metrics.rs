//! Metrics for Prometheus. `docs/operate.md` says how to collect them.
//!
//! Every count in the `Stats` of the client, the server and the store is published under its own name, with
//! its comment as its help. So a new one needs nothing here.

use std::collections::{BTreeMap, VecDeque};
use std::convert::Infallible;
use std::net::TcpListener;
use std::sync::Arc;
use std::time::Duration;
use std::{fmt, thread};

use anyhow::{Context, Result};
use documented::DocumentedFields;
use hyper::header::CONTENT_TYPE;
use hyper::server::conn::http1;
use hyper::service::service_fn;
use hyper::{Response, StatusCode};
use hyper_util::rt::TokioIo;
use prometheus_client::encoding::{EncodeMetric, MetricEncoder, NoLabelSet, prometheus_text};
use prometheus_client::metrics::MetricType;
use prometheus_client::metrics::counter::ConstCounter;
use prometheus_client::metrics::gauge::ConstGauge;
use prometheus_client::registry::{Metric, Registry};
use serde::Serialize;
use serde_json::Value;
use sixfold_fuse::Totals;
use sixfold_protocol::ServerId;
use sixfold_protocol::admission::Admission;
use sixfold_protocol::drive::DriveHealth;
use sixfold_protocol::histogram::Histogram;
use sixfold_protocol::query::Health;
use tokio::runtime::Runtime;
use tokio::task::JoinHandle;

/// The most connections at once. Anybody may connect, and must not be able to use up the node's descriptors.
const CONNECTIONS_MAX: usize = 64;
/// How long a connection may last, and how much of a request is buffered.
const PATIENCE: Duration = Duration::from_secs(10);
const REQUEST_BYTES_MAX: usize = 8192;
const ACCEPT_AGAIN_AFTER: Duration = Duration::from_millis(20);
const TEXT_FORMAT: &str = "text/plain; version=0.0.4; charset=utf-8";
/// Histograms count times in microseconds, and Prometheus in seconds.
const MICROS: f64 = 1e6;

#[derive(Clone, clap::Args)]
#[group(skip)]
pub(crate) struct Args {
    /// Serve metrics for Prometheus here, to anybody who asks. They name no file. An empty value serves none.
    // Gains graphs and alerts; what serving them costs was not measured. Off because the page needs no credential. Turn
    // it on in production, at an address that only the monitoring can reach. See journal/bugs/commands/metrics-server.md.
    #[arg(long, value_name = "HOST:PORT")]
    metrics: Option<String>,
}

/// Where to serve metrics, if anywhere.
pub(crate) struct Endpoint(Option<(Runtime, tokio::net::TcpListener)>);

impl Args {
    pub(crate) fn listen(&self) -> Result<Endpoint> {
        let bind = |at: &String| bind(at).with_context(|| format!("cannot serve metrics on {at}"));
        Ok(Endpoint(self.metrics.as_ref().filter(|at| !at.is_empty()).map(bind).transpose()?))
    }
}

fn bind(at: &str) -> Result<(Runtime, tokio::net::TcpListener)> {
    let (runtime, listener) =
        (tokio::runtime::Builder::new_current_thread().enable_all().build()?, TcpListener::bind(at)?);
    listener.set_nonblocking(true)?;
    let listener = runtime.block_on(async { tokio::net::TcpListener::from_std(listener) })?;
    Ok((runtime, listener))
}

impl Endpoint {
    /// One thread serves all callers side by side, so a slow caller delays no other, and a flood takes only one core.
    pub(crate) fn serve(self, page: impl Fn() -> Option<Page> + Send + Sync + 'static) {
        let Some((runtime, listener)) = self.0 else { return };
        thread::spawn(move || runtime.block_on(accept_for_ever(listener, Arc::new(page))));
    }
}

async fn accept_for_ever(
    listener: tokio::net::TcpListener,
    page: Arc<dyn Fn() -> Option<Page> + Send + Sync>,
) {
    let mut connections = VecDeque::<JoinHandle<_>>::new();
    loop {
        let Ok((stream, _)) = listener.accept().await else {
            tokio::time::sleep(ACCEPT_AGAIN_AFTER).await;
            continue;
        };
        connections.retain(|connection| !connection.is_finished());
        // The oldest connection is closed to make room. If the newest were refused, enough idle sockets would
        // keep Prometheus out.
        if connections.len() >= CONNECTIONS_MAX {
            connections.pop_front().inspect(|oldest| oldest.abort());
        }
        let page = page.clone();
        // There is only one page, so what is asked for does not matter.
        let service = service_fn(move |_| std::future::ready(Ok::<_, Infallible>(respond(page()))));
        let mut http = http1::Builder::new();
        let serving = http
            .keep_alive(false)
            .max_buf_size(REQUEST_BYTES_MAX)
            .serve_connection(TokioIo::new(stream), service);
        connections.push_back(tokio::spawn(tokio::time::timeout(PATIENCE, serving)));
        // A request that has arrived is answered before a flood of later connections can push it out.
        tokio::task::yield_now().await;
    }
}

fn respond(page: Option<Page>) -> Response<String> {
    let mut response = Response::new(String::new());
    match page.map(|page| prometheus_text::encode(response.body_mut(), &page.0)) {
        Some(Ok(())) => {
            _ = response.headers_mut().insert(CONTENT_TYPE, TEXT_FORMAT.parse().expect("it is ASCII"))
        }
        _ => *response.status_mut() = StatusCode::SERVICE_UNAVAILABLE,
    }
    response
}

/// A node's metrics at one moment.
pub(crate) struct Page(Registry);

impl Page {
    pub(crate) fn of_server(server: ServerId, stats: &sixfold_server::Stats, health: &Health) -> Self {
        let (mut page, stats) = (Self::of_client(&stats.client), &stats.replica);
        let labels = [("server", server.0), ("set", server.set().0)]
            .map(|(name, id)| (name.into(), id.to_string().into()));
        let labelled = page.0.sub_registry_with_labels(labels.into_iter());
        labelled.register("server_info", "Which server this is, and of which set", ConstGauge::new(1));
        for (name, help, value) in [
            ("in_sync", "Whether it has caught up with its peers", health.is_in_sync().into()),
            (
                "working",
                "Whether it votes, serves mounts, reaches three peers, and its disk works",
                health.takes_changes().into(),
            ),
            (
                "admitted",
                "Whether it knows that its set needs no mend",
                (health.admission == Admission::Admitted).into(),
            ),
            ("lost_data", "Whether its store is empty, old or damaged", health.loss.is_some().into()),
            ("sync_seconds", "How long its oldest sync has been under way", health.sync_seconds),
            ("quarantined_inodes", "Copies that it keeps aside", health.quarantined),
            (
                "damaged_store",
                "Whether its data folder has a store that was set aside as damaged",
                (!health.damaged_stores.is_empty()).into(),
            ),
            ("kept_copies", "Copies of its store from before salvages", health.kept_copies.len() as u64),
            ("behind_inodes", "Inodes that it knows it has to repair", health.behind),
            (
                "disputed",
                "Whether its set has stopped for a disputed change",
                health.dispute.is_some().into(),
            ),
            ("disputed_inodes", "Inodes of which it keeps a commit that its peers lack", health.disputed),
            ("ruined_inodes", "Inodes whose copies cannot be made to agree", health.ruined),
            ("damaged_inodes", "Inodes that it cannot repair, for any reason", health.count_beyond_repair()),
            ("inodes", "Inodes that it stores", health.inodes),
            ("tombstones", "Deleted inodes that it has yet to erase", stats.store.held.tombstones),
            ("sessions", "Clients that are connected to it", health.sessions),
            ("disk_bytes", "The size of its disk", health.space.total_bytes),
            ("free_bytes", "The room that is left for new data", health.usable_bytes()),
            ("flash_bytes", "The size of its data folder's disk, without its drives", health.flash_bytes),
            ("flash_free_bytes", "The room that is left for new data there", health.flash_free_bytes),
            ("stored_bytes", "The fragments that it has", health.stored_bytes),
            ("full", "Whether writes can be refused for lack of room on its disk", health.is_full().into()),
        ] {
            page.add(&format!("server_{name}"), help, ConstGauge::new(value as f64));
        }
        let of_drives: [(_, _, OfDrive); _] = [
            ("bytes", "The size of a drive", |it| it.total_bytes),
            ("free_bytes", "What is free on it", |it| it.free_bytes),
            ("held_bytes", "The fragments that it holds", |it| it.held_bytes),
            ("owed_bytes", "Those of them that are lost, and not yet rebuilt", |it| it.owed_bytes),
            ("failed", "Whether it is missing with data on it, or has failed a write", |it| {
                it.has_failed().into()
            }),
        ];
        for (name, help, value) in of_drives {
            let mut values = BTreeMap::new();
            health
                .drives
                .iter()
                .for_each(|drive| *values.entry(label(&drive.name)).or_default() += value(drive));
            page.add(&format!("drive_{name}"), help, ByDrive(values));
        }
        page.add(
            "server_lock_wait_seconds",
            "From a request for a lock to its grant",
            Buckets(stats.lock_waits.clone(), MICROS),
        );
        page.add(
            "server_flush_seconds",
            "One write and sync of the WAL",
            Buckets(stats.flushes.clone(), MICROS),
        );
        page.counters("server", stats);
        page.counters("store", &stats.store);
        page
    }

    pub(crate) fn of_mount(totals: &Totals, stats: &sixfold_fs::Stats) -> Self {
        let mut page = Self::of_client(stats);
        let calls = totals.calls.iter().map(|(call, &(count, time))| (call.to_string(), count, time));
        page.add("mount_call_seconds", "Requests from the kernel, by kind", Calls(calls.collect()));
        page.add(
            "mount_latency_seconds",
            "How long requests took, but for file locks",
            Buckets(totals.latency.clone(), MICROS),
        );
        page.add(
            "mount_oldest_request_seconds",
            "How long the oldest unanswered request has waited, unless for a file lock",
            ConstGauge::new(totals.oldest_request.as_secs_f64()),
        );
        page.add(
            "mount_failures",
            "Requests that got EIO, EROFS or ENOSPC",
            ConstCounter::new(totals.failures),
        );
        page.add(
            "mount_lost_lock_holders",
            "Processes that keep the mount cut off by a lost file lock",
            ConstGauge::new(totals.lost_lock_holders as i64),
        );
        page.add("mount_read_bytes", "Bytes that programs read", ConstCounter::new(totals.read_bytes));
        page.add("mount_written_bytes", "Bytes that programs wrote", ConstCounter::new(totals.written_bytes));
        page
    }

    fn of_client(stats: &sixfold_fs::Stats) -> Self {
        let mut page = Self(Registry::with_prefix("sixfold"));
        page.add(
            "messages_received",
            "Requests and replies that came over the network",
            ConstCounter::new(sixfold_transport::messages_received()),
        );
        page.counters("client", stats);
        page.counters("client", &stats.log);
        page.add(
            "client_batch_operations",
            "Operations answered by one log entry",
            Buckets(stats.batches.clone(), 1.0),
        );
        page
    }

    fn counters<S: Serialize + DocumentedFields>(&mut self, part: &str, stats: &S) {
        let Ok(Value::Object(fields)) = serde_json::to_value(stats) else { return };
        for (name, help) in S::FIELD_NAMES.iter().zip(S::FIELD_DOCS) {
            if let Some(count) = fields.get(*name).and_then(Value::as_u64) {
                self.add(&format!("{part}_{name}"), help, ConstCounter::new(count));
            }
        }
    }

    /// The library ends the name of a counter with `_total`, and each help with a full stop.
    fn add(&mut self, name: &str, help: &str, metric: impl Metric) {
        self.0.register(name, help.trim_end_matches('.').replace('\n', " "), metric);
    }
}

/// A histogram, and how many of its units make one of Prometheus's.
#[derive(Debug)]
struct Buckets(Histogram, f64);

impl EncodeMetric for Buckets {
    fn encode(&self, mut encoder: MetricEncoder) -> fmt::Result {
        let Self(histogram, unit) = self;
        let limits = (0..histogram.buckets.len() - 1).map(|bucket| f64::from(1 << bucket) / unit);
        let buckets: Vec<_> = limits.chain([f64::INFINITY]).zip(histogram.buckets).collect();
        encoder.encode_histogram::<NoLabelSet>(histogram.sum as f64 / unit, histogram.count(), &buckets, None)
    }

    fn metric_type(&self) -> MetricType {
        MetricType::Histogram
    }
}

type OfDrive = fn(&DriveHealth) -> u64;

/// A gauge for each drive's folder. A drive that is lost shares that with its successor.
#[derive(Debug)]
struct ByDrive(BTreeMap<String, u64>);

impl EncodeMetric for ByDrive {
    fn encode(&self, mut encoder: MetricEncoder) -> fmt::Result {
        self.0.iter().try_for_each(|(name, value)| {
            encoder.encode_family(&[("drive", name.as_str())])?.encode_gauge(&(*value as f64))
        })
    }

    fn metric_type(&self) -> MetricType {
        MetricType::Gauge
    }
}

/// One odd name must not spoil the whole page.
fn label(name: &str) -> String {
    name.replace(['"', '\\', '\n'], "_")
}

/// For each kind of call, how many there were and how long they took: a histogram with one bucket.
#[derive(Debug)]
struct Calls(Vec<(String, u64, Duration)>);

impl EncodeMetric for Calls {
    fn encode(&self, mut encoder: MetricEncoder) -> fmt::Result {
        self.0.iter().try_for_each(|(call, count, time)| {
            let (labels, buckets) = ([("call", call.as_str())], [(f64::INFINITY, *count)]);
            encoder.encode_family(&labels)?.encode_histogram::<NoLabelSet>(
                time.as_secs_f64(),
                *count,
                &buckets,
                None,
            )
        })
    }

    fn metric_type(&self) -> MetricType {
        MetricType::Histogram
    }
}
