# Metrics that idle sockets could silence

Idle sockets that silenced the metrics, and an alert that missed the worst case.

## The problem

Five idle connections to a metrics port silenced it for 10 s, which is as long as Prometheus waits. Our own HTTP server answered one
caller at a time, and gave each two seconds for every read, so a caller that sent a byte now and then could hold it far longer.

Also, the critical alert counted the `sixfold_server_info` series of each set. A set with all six servers down has no series, so the
alert ended just when things were worst.

## The server

`hyper` now speaks HTTP, on a `tokio` runtime with one thread, and `prometheus-client` writes the page. The mount already used `tokio`.
A thread for each connection would have been less code, but anybody may connect, and could then make a node start any number.
We did not try `axum`, which brings more crates for one page.

Connections are limited to 64, so that strangers cannot use up a server's descriptors. At the limit the **oldest** is dropped.
Refusing the newest would only raise the number of idle sockets that it takes to silence the page from 5 to 64.

The page is now in the OpenMetrics format. Series keep their names. The library has no summaries, so `mount_call_seconds` is a
histogram with one bucket, which has the same `_count` and `_sum`.

## The alert

| Option | |
|---|---|
| Label each target with its set, and count `up` | Exact, but silently wrong for whoever forgets the labels. |
| Remember each set by `last_over_time` | It forgets when the window ends, and knows nothing of a set that was down when Prometheus started. |
| Compare the number of targets with the number of sets that answer | Chosen: it needs neither labels nor memory. It cannot name the set, but the six `SixfoldServerDown` alerts name its machines. |

## Why the checks missed it

The only caller in any test was a real Prometheus, which behaves. The test of the alert killed two servers, and never more. Now a test
scrapes past a hundred idle and half-finished requests, and `promtool` runs the rule on six patterns of servers that are up, down
or never seen.
