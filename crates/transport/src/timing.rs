//! The transport's own durations. They bound what a connection can cost, and no promise of the protocol rests on them.

use std::time::Duration;

/// How often a node shrinks its buffers, and drops the callers that have been silent for too long.
pub(crate) const TICK: Duration = Duration::from_secs(1);

/// How long either end of a new connection waits for the other.
pub(crate) const HANDSHAKE_MAX: Duration = Duration::from_secs(5);

/// A caller that sends no valid request for this many ticks is dropped. The machine never hears of such a caller.
pub(crate) const SILENT_TICKS_MAX: u8 = 10;

/// How often the machine is told that a caller's request is still arriving.
pub(crate) const RECEIVING_EVERY: Duration = Duration::from_millis(100);

/// A bulk link is closed after this many ticks without use, so that an idle client has none.
pub(crate) const BULK_IDLE_TICKS_MAX: u8 = 8;

/// A bulk link that waits for a reply is given up at this tick without a byte, which is after one to two seconds.
pub(crate) const BULK_SILENT_TICKS_MAX: u8 = 2;

/// TCP's least retransmission timeout, where Linux would wait 200 ms. With one server of a set down, every write has to
/// wait for any packet that is lost. With a shorter timeout, a delayed acknowledgement would pass for a loss.
pub(crate) const RETRANSMIT_MIN: Duration = Duration::from_millis(50);

/// A worker that takes this much longer over one sweep than work may gather gets help. Until then, a busier server
/// only has larger batches.
pub(crate) const LONG_SWEEP: Duration = Duration::from_micros(500);

/// A busy server looks at its sockets only twice in the network's round trip, but at least this often.
pub(crate) const GATHER_MAX: Duration = Duration::from_millis(1);

/// How often the watchdog looks at a crew that is busy, and at one that is idle.
pub(crate) const WATCH_EVERY_MIN: Duration = Duration::from_millis(1);
pub(crate) const WATCH_EVERY_MAX: Duration = Duration::from_millis(32);

/// How often a thread that waits for a runtime to stop or to flush looks again.
pub(crate) const RECHECK_EVERY: Duration = Duration::from_millis(1);

// A client closes an idle bulk link before its server does, which would log a warning.
const _: () = assert!(BULK_IDLE_TICKS_MAX < SILENT_TICKS_MAX - 1);
// A caller that only offers a membership sends no request. It must give up waiting before it is dropped as silent.
const _: () = assert!(HANDSHAKE_MAX.as_millis() < (SILENT_TICKS_MAX as u128 - 1) * TICK.as_millis());
