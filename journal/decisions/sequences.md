# One version for the stripes that are written in order

Status: current.

## The problem

Each log entry gave its stripes a version of its own, and a row of the index has one version. So a gigabyte took each server 122,000 rows after calls of 8 KiB, 14,000 after 128 KiB and 1,900 after 1 MiB. A server of 50 TB would have had an index of up to 840 GB.

## The options

| Option | Why not |
|---|---|
| Keep the versions, and pack a list of them into one row | It needs no change of protocol, and costs about a byte for each call. But every user of a span would have to handle several versions, and repairs would still list an extent for each call |
| Have the mover give moved stripes a new version | All six would have to agree on it, and so need a log entry and the lock |
| Let servers work a shared version out | They would need the writer's high-water mark in every inode's metadata |
| **The leader names the version** | Chosen |

An entry whose last run begins where the term's last one ended has a **sequel:** its full stripes, and a version that they share with the sequel before. A lone write has none, so hot files' entries do not grow. A ragged last stripe keeps the entry's own version, since it will be written again.
A recovery's entry has no sequel.

Two places took a stripe's version as proof that one entry had been committed: a repair that keeps prepared fragments, and the aligning of a backup. Both now ask for the same version on the same stripe.

## What each part gains

| | Rows for a frame of 16 MiB, after calls of 8 KiB | 128 KiB | 1 MiB |
|---|---|---|---|
| Before | 2,048 | 128 | 16 |
| A checkpoint joins what it writes, in rows of up to 1 MiB | 16, and one for each checkpoint | 128 | 16 |
| The mover joins what it lays together | 16 to 18 | 16 to 18 | 16 to 18 |

The last row is what `a_frame_at_rest_has_a_row_for_each_mebibyte_...` demands, and the others follow from the code. That is about 1,000 rows a gigabyte, so 200 million for a server of 50 TB.

We had aimed at 400, and tried rows of 4 MiB. But a search for spans must look one longest row ahead, and so passed four times as many deleted rows in a sparse file, which broke its budget.

## What it costs

Writes of 128 KiB and more go straight to the extent store, between other files' writes. So without drives they keep a row each.
The mover deletes the rows that it joins, and their markers bring the next purge forward.
