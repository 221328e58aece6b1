# A mapping filled a sparse file past any quota

**Found by** a review of the design. The manual admitted it.

**Cause.** A write-back cannot be refused without losing stores, and nothing checked earlier.

**Fix.** As [on a full set](../../decisions/stores-on-a-full-set.md), the fault in a hole is refused. The mount asks the file's leader how many blank pages it may serve, and saves the stores before it asks again.
That is 16 MiB within a quota. Over it, a file gets 1 MiB, since a page-in does not say whether it is for a store, and nothing once it has changed. The leader goes by the mtime, so mapping the file again gains nothing.

**Cost.** In a volume with quotas, one request for each 16 MiB of blank pages of a writable mapping, and within a project a sweep too; reasoned, not measured. A load from a hole gets `SIGBUS` if its mapping is writable, and the file has changed since its tree reached the quota.

**What is left.** Each sparse file that was made earlier can still take 1 MiB. That is `each-sparse-file-passes-a-quota`.

**Test.** `a_quota_refuses_stores_into_holes_and_lets_loads_go_on`.
