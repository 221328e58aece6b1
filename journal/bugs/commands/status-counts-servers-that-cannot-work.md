# `status` and the alerts counted servers that could not work

**Found by** a model that compared what `status` counts with what a quorum needs. The journal had admitted the first case.

**How it showed.**

| The set | What `status` said |
|---|---|
| Three disks fail every read, and take writes | "Your data is safe". No alert fired |
| Two disks have no room even for a deletion | "Reading and deleting work" |
| Two servers are `suspect`, and serve no mount; or three reach too few peers | "Reads and writes work" |

**Cause.** A server counted if it voted and its syncs ended. A fragment that could not be read was repaired, which left its server in sync.

**Fix.** One rule says whether a server works, for `status` and for `sixfold_server_working`, and it covers all of these. The test of a disk, which `status`, `heal` and each scrape ask for,
now also reads a block past the page cache. `SixfoldServerDown` fires for a server that is up and does not work, which used to take half an hour to show. `status` names broken links between servers.

**A wrong turn.** The advice for a disk with no room at all first hid that to give up its quarantine, as a model found on real processes. That advice now goes first.

**Cost.** One read for each test, and an optional field in a server's health. A set whose servers are cut off only from each other is called unavailable, although mounts that reach them all may still work.

**What is left.** Nothing can report rot before something has read it, and the scrub of 50 TB takes five weeks.

**Tests.** `disks_that_fail_only_reads_show_in_status_and_raise_alerts`, with a real Prometheus, and `servers_that_vote_but_cannot_work_are_not_counted`.
