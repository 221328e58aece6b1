# A transport that knows no message, and a quicker build

Status: current.

A transport that knows no message, a library for frames, forms on the wire, and a build in half the time.

## The problem

One crate, `net`, held TLS, the runtime, credentials, the volume file and the server's main loop. It named the client, the
server and the store, so the mount depended on the store's index. Messages were the live types in `postcard`, which
has no field numbers: the protocol's version had reached 10. And a release build ended with minutes of work on one core.

All times below are from a machine that others were keeping busy. Trust CPU times and instruction counts over wall times.

## The cut

The runtime needed two things from above: the `Machine` trait with its events, and a dozen decisions about peers and bytes.
The decisions became one trait, `Policy`, which `cluster::Access` implements. For the machine we saw two ways.

| | Cost |
|---|---|
| The transport has events and actions of its own, and `cluster` adapts each machine | Two sets of the same enums, and a wrapper around every machine. Not built |
| A tiny crate has them, generic over the messages, with the clocks | One more crate, and `impl Machine<Sixfold>` |

We took the second. The runtime will be replaced, and the machine's interface is what stays.

A peer is known to the transport only as the host name in its certificate. So sockets, TLS and buffers are not generic at
all. The name is parsed again when a link opens or the volume changes, and never for a message. The server's second machine
stayed in the transport, as a *delegate*, because starting it needs the inside of the runtime. The threads, their
locks and their order are as they were. The split made the code longer, by the trait, its implementation and their comments.

## Framing

`tokio-util`'s `LengthDelimitedCodec` now cuts frames, and enforces each caller's limit. Its source showed two things that we could not take.

- **It reserves the length that a frame claims,** so four bytes would hold 32 MiB. The inbox gives back any room beyond four times
  what has really arrived lately. The test that a claimed length costs no memory is unchanged.
- **Its encoder copies the message.** Ours are encoded straight into the outbox, so we still write the four bytes of length ourselves.

We had guessed that the library would shorten the file. It replaced about eight lines, and working around it took more.
A test caught a third surprise: if a frame exactly fills the buffer, the codec starts a new buffer for the next length, so a stream of
equal frames would allocate for each. The inbox now always keeps four bytes spare. We did not time the codec against the old code.

The histogram stays ours, at 50 lines. The `histogram` crate keeps no sum, which `top` and Prometheus need, and its quantile is a
bucket. `prometheus-client`'s own is behind a lock and cannot be sent to a server. We read their interfaces and built neither.

## Forms on the wire

Every message, and every value that the file system stores, now has a numbered CBOR form, made with the store's macro.
[The design](../../docs/design/store.md#levels) has the rules. A test adds a field to a hello and decodes it with today's code.

- The old decoder bounded a request's memory by counting the bytes that were not bulk data. The new one counts tokens in a pass of
  its own, and only for a message of over 4 MiB, since a smaller one cannot have too many.
- The library turns an unknown variant inside an optional field into `None`, not into an error. For an edit's new directory entry, that
  would mean "remove the name". So a new variant always raises the version.
- Converting to a form allocates for each list, though bulk bytes are shared. We have not timed that alone.
- The live types keep `Deserialize`, only because the simulator's attacker makes up messages by playing their decoder.

Two tests of hostile requests then failed about every other run, and we suspected the new decoder. It was innocent: the tests
changed only a client's fetches, and its lookup had been forwarded, so the attack was never sent. We first guessed at contention, and
forbade forwarding by configuration, which changed nothing. A read-only client also forwards when the replicas disagree, as they may
after the tests' kill. The tests now change both kinds of request, and passed twelve runs of twelve.

## The build

`cargo build --timings` showed 76 s for all the libraries, and then 157 s for the program's fat LTO, on one core.
We built from cold with eight jobs, and counted the instructions of the simulator over four seeds with `cachegrind`.

| LTO, code generation units | Build | Its last step | Instructions |
|---|---|---|---|
| Fat, 1 | 233 s | 157 s | 7,129 M |
| Thin, 1 | 122 s | 47 s | 7,233 M, +1.4% |
| Thin, 16 | 94 s | 35 s | 7,868 M, +10.4% |

We had expected fat LTO to be what made the code quick. It was the single unit. So each crate keeps one, except the program's own crate
and the index's library, for which the build would wait. That took 84 s with twelve jobs. With the new index and the forms it took 112 s
with sixteen jobs, at a load of 45 on 32 cores. What is left of the critical path is AWS-LC's C code (35 s), rustls, the mount's
crate (19 s) and the link (36 s, for 196 s of CPU). The first and the last use every core. We did not try `ring` in place of AWS-LC.
In the end `./quickstart` gave a mounted cluster in 76 s from an empty target folder, with the crates already downloaded and a load of 17 to 28.

Instructions are not time: a lone write runs through cold code, and this count says nothing of cache misses.
