# A handled signal failed a slow write on a hard mount, with all servers up

**Found by** a model that tested the mount with fuzzers.

**How it showed.** A program with an `SA_RESTART` timer wrote 300 KB to a file that another machine had mapped. The write got `EINTR`, and so did every repeat.
`stdio` drops its buffer at that error.

**Cause.** A handled signal ended any request that had taken 0.5 s, whatever it was waiting for. The write [took a second](../log/long-write-starves.md), which was a bug of its own.
But a wait for a silent machine's lock, or in an overload, was ended likewise.

**Fix.** The signal takes effect only once the call is found to be waiting for servers that are away, where another mount would fail it.

**Test.** `no_handled_signal_ends_a_wait_while_the_servers_are_there`, which was seen to fail without the fix.

**Cost.** Only a signal that kills ends the other waits.
