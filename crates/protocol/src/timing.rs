//! The times on which a promise rests, or on which several modules must agree.
//!
//! Their relations are at the end, where the compiler checks them. Any other time is set in the module that uses it.

use std::ops::Range;
use std::time::Duration;

use crate::SET_SIZE;

/// A wait for servers that may be busy. It grows with their latency, so that work that is only queued is not repeated.
#[derive(Clone, Copy, Debug)]
pub struct Timeout {
    least: Duration,
    latencies: u32,
}

impl Timeout {
    /// A timeout of `least_millis`, or of `latencies` times the set's latency if that is longer.
    pub const fn new(least_millis: u64, latencies: u32) -> Self {
        Self { least: millis(least_millis), latencies }
    }

    /// How long it lasts in an idle set.
    pub const fn least(self) -> Duration {
        self.least
    }

    /// How long it lasts in a set with this latency.
    pub fn under(self, latency: Duration) -> Duration {
        self.least.max(latency.min(LATENCY_MAX) * self.latencies)
    }
}

/// How long one machine must wait to be sure that `time` has passed on another, whose clock may run 3% slower.
pub const fn outlasting(time: Duration) -> Duration {
    time.saturating_add(time.checked_div(32).unwrap())
}

/// How long one machine, whose clock may run 3% slower, can wait and be sure that `time` has not passed on another.
pub const fn surely_within(time: Duration) -> Duration {
    time.saturating_sub(time.checked_div(32).unwrap())
}

/// The rest before another try at work that needs the servers to change, and has been `failing_for` so long. It adds
/// little to any outage, and keeps a set that waits for its operator from spending all its time on retries.
pub fn rest_after(failing_for: Duration) -> Duration {
    (failing_for / 8).min(REST_MAX)
}

const fn millis(count: u64) -> Duration {
    Duration::from_millis(count)
}

const fn secs(count: u64) -> Duration {
    Duration::from_secs(count)
}

// Leases.

/// Losing a server may hold other clients up for a second at most, so a client inside a server has a short lease.
pub const HOSTED_LEASE: Timeout = Timeout::new(600, 3);
/// How often a client pings in each of its leases.
pub const PINGS_PER_LEASE: u32 = 3;
/// What one client has changed is not leased to another for this long. A lease that is recalled sooner would seldom
/// have saved as much as it costs the writer.
pub const LEASE_AFTER: Duration = secs(1);
/// A client that has leases on only some parts of an inode asks again after this long, in case it can have the whole.
pub const PART_LEASE_USED_FOR: Duration = secs(10);
/// The longest that a client may trust its locks after asking a server whether they still stand.
pub const LEASE_MAX: Duration = secs(2);
/// A holder that has kept pinging but ignored a recall for this long loses its session.
pub const DEAF_MAX: Duration = secs(7);
/// The same for a read-only client, which has nothing to finish. One call may need several inodes' locks in turn.
pub const READ_ONLY_DEAF_MAX: Duration = millis(500);
/// While a mount's request is still arriving, its grants stand for up to this long after it sent its last ping.
pub const SLOW_HOLDER_MAX: Duration = millis(6500);
/// Read-only clients get no grant on an inode for at least this long after a writer has asked for its lock or released it.
/// That outlasts any pause between two of the writer's tries.
pub const WRITERS_FIRST_FOR: Duration = secs(3);
/// The longest time between two of a client's pings. Any change to its open references goes with the next.
pub const PING_GAP_MAX: Duration = LEASE_MAX.checked_div(PINGS_PER_LEASE).unwrap();
/// How long a client may be paused or cut off, and still keep its unlinked files and its file locks.
pub const SILENT_CLIENT_MAX: Duration = secs(6);
/// How long those last after a server has last heard from their client.
pub const OPEN_REF_LEASE: Duration = outlasting(SILENT_CLIENT_MAX.saturating_add(PING_GAP_MAX));
/// A server that has heard nothing from a client in this time after its start has [missed](crate::query::Inspected::missed) it.
pub const MISSED_AFTER: Duration = secs(4);
/// A client that has not run for this long was paused, since even an idle one wakes to ping.
pub const CLIENT_PAUSE_MIN: Duration = PING_GAP_MAX.saturating_add(secs(1));
/// A server that has not run for this long was paused, and could not have heard its clients.
pub const SERVER_PAUSE_MIN: Duration = secs(1);
/// A file that is opened this soon after a lookup has found it is kept, even if it has lost its name in between.
/// It cannot grow with the latency, because the servers count on it and do not know a client's latency.
pub const OPEN_WITHIN: Duration = millis(750);
/// An orphan is collected only once every client has sent a ping this long after the last name went.
pub const OPEN_REPORTED_WITHIN: Duration = outlasting(OPEN_WITHIN.saturating_add(PING_GAP_MAX));

// References and notices.

/// How long a pong vouches for its client, counted from the ping, while its server has no queue. A silent holder of
/// a reference can keep a write waiting for so long.
pub const VOUCH_MIN: Duration = millis(850);
/// A client stops counting on a vouch this much earlier, which leaves it time to make its kernel ask.
pub const VOUCH_MARGIN: Duration = millis(50);
/// A mount's turnstile shuts this much earlier still, in case its keeper is slow to get a processor.
pub const TURNSTILE_SHUTS_AHEAD: Duration = millis(50);
/// A mount that should have looked at its references this long ago, and has not, loses its pages to its keeper.
pub const SILENT_HOLDER_MAX: Duration = millis(20);
/// A holder drops all its shared pages within this time, and a notice waits so much longer for one that has some of its file.
pub const SWEEP_TIME: Duration = LEASE_MAX.saturating_sub(VOUCH_MIN);
/// The longest that a keeper goes on dropping the pages of a mount that has died.
pub const SWEEP_TIME_MAX: Duration = secs(5);
/// How long a holder that goes on pinging has to confirm a notice, at least.
pub const NOTICE_PATIENCE: Duration = millis(600);
/// The same for one that has said that it is heeding the notice.
pub const HEEDING_MAX: Duration = millis(8250);
/// How long a reference may rest on a lock or on a file's read lease. The servers are told of it when half as long is left.
pub const COVER_USED_FOR: Duration = millis(200);
/// How long a reference keeps flags after their last use, unless notices come for them.
pub const UNUSED_FLAGS_MAX: Duration = secs(2);
/// How often a mount that has a truncation's turn shows the others that it runs.
pub const TURN_ANNOUNCED_EVERY: Duration = millis(150);
/// They end a turn of which they have heard nothing for this long.
pub const TURN_ABANDONED_AFTER: Duration = millis(500);

/// How long a pong vouches, if pings are queued for so long. Holders that lost touch would add to the overload.
pub fn vouch_under(queue: Duration) -> Duration {
    PING_GAP_MAX.saturating_add(queue.saturating_mul(3)).clamp(VOUCH_MIN, LEASE_MAX)
}

// Sessions and the failure detector.

/// A client that hears no server at all for this long is cut off, or has nothing to wait for.
pub const CUT_OFF_AFTER: Duration = secs(1);
/// A server that has said nothing for this long is pinged early if a call is held up.
pub const PROBE_AFTER: Timeout = Timeout::new(100, 1);
/// A disk that has spent this long on one sync is treated as hung, not as busy.
pub const HANGS_AFTER: Duration = secs(5);
/// The pause before a lost server is called again.
pub const RECONNECT_AFTER: Duration = millis(200);
/// How long a mount's new session waits for a server of another set that does not answer an [audit](crate::audit).
pub const WITNESS_PATIENCE: Timeout = Timeout::new(300, 16);
/// Each call waits this long for a set that is short of servers, which rides out a restart.
pub const OUTAGE_GRACE: Duration = secs(5);
/// A call that would wait through any outage waits only this long once its program has been interrupted.
pub const GIVE_UP_AFTER: Duration = millis(500);
/// Higher latencies stretch no timeout further, so that a recalled holder releases before the servers revoke its
/// grants.
pub const LATENCY_MAX: Duration = millis(1500);
/// A server is overloaded while its queueing delay stays above this.
pub const QUEUE_MAX: Duration = millis(250);
/// A server is silent once a ping has been unanswered this long.
pub const SILENT_AFTER: Timeout = Timeout::new(100, 1);
/// The ping timeout when the rest of the set answers, and another server has been heard since the ping.
pub const SUSPECT_AFTER: Timeout = Timeout::new(250, 3);
/// The ping timeout when another server of the set is down already, or when no server at all is answering. Giving up
/// gains nothing in either case. A write needs five servers, so dropping a second only aborts the writes in flight. And
/// if all are silent, this client is probably the slow one. A client inside a server whose peers fall silent together
/// waits only for [`HOSTED_LEASE`].
pub const SUSPECT_MORE_AFTER: Timeout = Timeout::new(1000, 3);
/// The connection to a suspect server is closed once a ping has been unanswered this long.
pub const CLOSE_AFTER: Timeout = Timeout::new(3000, 6);
/// A message from another server shows that this client is not deaf if it comes this long after the unanswered ping.
pub const WITNESS_AFTER: Duration = millis(200);
/// How often a verdict that depends on the other servers is reconsidered.
pub const RECHECK_AFTER: Duration = millis(20);
/// How often a busy mount reports.
pub const ACTIVITY_REPORT_EVERY: Duration = secs(1);
/// How long a [`Peak`](crate::time::Peak) is remembered.
pub const PEAK_FADES_IN: Duration = secs(4);
/// A connection that has been silent this long is closed.
pub const SILENCE_MAX: Duration = secs(30);

// Laggards.

/// How long after a round of probes the peers are compared. While a peer's lag is changing, the next round follows at once.
pub const PROBE_TICK: Duration = millis(20);
/// A set counts as overloaded, and none of its servers as late, while probes queue this long at most of them.
pub const STANDING_QUEUE_MIN: Duration = millis(1);
/// A peer is reported once it has been late for this long.
pub const LAG_MAX: Duration = millis(200);
/// How long a report outlasts the lag, at first and after several relapses.
pub const REPORTED_FOR: Range<Duration> = secs(2)..secs(128);
/// How long the home of a former laggard has to get its leases back, before clients return to it.
pub const LAGGARD_RETURNS_AFTER: Duration = millis(400);

// Forwarding.

/// A client has an inode to itself once no other has asked the inode's home for anything for this long.
pub const ALONE_AFTER: Timeout = Timeout::new(1000, 6);
/// If another client wants an inode sooner than this after its lock has moved to a client, the next one must have had the
/// inode to itself for this long. So the lock does not keep moving to and fro.
pub const LOCK_MOVE_PAYS_AFTER: Duration = secs(10);
/// Writes that are further apart than this on average are occasional, and are left to the home. Under a client's own lock
/// each would be six packets, where the home needs one and shares its own with other clients' writes.
pub const FREQUENT_WRITE_GAP: Duration = millis(50);
/// A client that has been advised to take a lock does so if it writes again within this time.
pub const ADVICE_LASTS: Duration = secs(2);
/// How long a home may take to start a call.
pub const START_WITHIN: Duration = millis(2400);
/// The same for a read, which does no harm by being late. If it were handed back, the home would drop its fetch.
pub const READ_WITHIN: Timeout = Timeout::new(2400, 7);
/// A forwarded request can no longer start this long after it was sent, even if the home's clock runs slow.
pub const FORWARD_OVER_AFTER: Duration = millis(3000);
/// A deciding vote is sent within this time of the votes in other sets, or those are read again.
pub const FAR_VOTES_FRESH_FOR: Duration = millis(1250);
/// A deciding vote starts within this time of the votes in other sets on which it rests.
pub const FAR_VOTES_TRUSTED_FOR: Duration = FORWARD_OVER_AFTER.saturating_add(FAR_VOTES_FRESH_FOR);
/// A home that answers pings but not this call is given up on.
pub const ANSWER_WITHIN: Timeout = Timeout::new(7000, 10);
/// How long a home that has declined a call is passed over.
pub const SHUN_FOR: Duration = secs(2);
/// A server whose pong was queued for less than this can take more.
pub const QUICK_PING: Duration = millis(100);

// The leader of a log.

/// How long a call may wait with no sign that its queue moves. This is the last resort against a wait that never ends.
pub const WAIT_MAX: Duration = secs(100);
/// How long the first servers asked may take before the others are asked too.
pub const HEDGE_AFTER: Timeout = Timeout::new(50, 2);
/// How long a client may keep some grants from others while it cannot get enough. A writer that reaches only four
/// servers would otherwise keep readers out.
pub const PARTIAL_LOCK_MAX: Timeout = Timeout::new(200, 3);
/// The longest that a recalled holder waits for what its calls need.
pub const TURN_MAX: Timeout = Timeout::new(300, 3);
/// The limit on all phases of a recalled term together. Under high latency their own timeouts add up to more than the
/// servers allow.
pub const IN_THE_WAY_MAX: Duration = DEAF_MAX.saturating_sub(secs(1));
/// A call that has taken this long may be waiting for a server that has stopped.
pub const HELD_UP: Duration = millis(100);
/// How long servers that answer pings may take to sync before the lock is taken afresh.
pub const STALL_MAX: Timeout = Timeout::new(3000, 4);
/// How long a deferred change waits at a home for an entry to carry it. No other client could have a lease meanwhile in any case.
pub const DEFER_MAX: Duration = LEASE_AFTER.saturating_sub(LEADER_TICK).saturating_sub(LEADER_TICK);
/// The same at any other leader, which may leave at any moment, and for an inode that only waits to be deleted.
pub const BRIEF_DEFER_MAX: Duration = millis(200);
/// A read may be ordered before entries in flight only while they are younger than this. Later, their writer may have
/// been told that they failed, and a failed write must not appear after a read that missed it.
pub const OVERTAKE_MAX: Duration = millis(100);
/// How long a call puts up with one failed attempt after another.
pub const FAILED_ATTEMPTS_MAX: Duration = secs(20);
/// Failed attempts that are further apart than this are unrelated. No single attempt takes as long.
pub const FAILURE_STREAK_GAP: Duration = secs(7);
/// The pause after an attempt that failed, in which other clients get their chance. It grows while attempts go on
/// failing, because an inode that cannot be recovered would otherwise keep its servers busy.
pub const BACK_OFF: Range<Duration> = millis(40)..millis(250);
/// The longest [rest](rest_after) between two recoveries that cannot decide, or two repairs that cannot finish.
const REST_MAX: Duration = secs(4);
/// How long four promises wait for the others, whose disks may be slow. It need not grow with the latency, because a
/// recovery that cannot do without those promises goes on waiting anyway.
pub const PROMISES_GRACE: Duration = millis(300);
/// A read that is parked until an item changes is answered after this long anyway, so that a leader keeps nothing for a
/// caller that has gone. It is also how long a request for a file lock stays behind a waiter that does not move.
pub const PARKED_MAX: Duration = secs(2);
/// How often busy inodes look at the time. No healthy operation waits for a tick.
pub const LEADER_TICK: Duration = millis(50);
/// A server that has had no call for this long keeps only a part of its cache, and probes its peers less often.
pub const IDLE_AFTER: Duration = secs(5);
/// A kept lock takes memory on six servers, so it must not outlast its use by much.
pub const UNUSED_LOCK_MAX: Duration = secs(300);

// The replica.

/// A buffer is dropped when its copy has not moved on for this long, unless a repair may still use it.
pub const BUFFERED_MAX: Duration = secs(4);
/// How often a request that waits for a lock is told that it has moved up, if it has.
pub const MOVED_UP_EVERY: Duration = secs(10);
/// How often leases, buffered entries and the disk are checked.
pub const REPLICA_TICK: Duration = millis(25);
/// The tick while no lock is contended and no log entry is buffered.
pub const REPLICA_IDLE_TICK: Duration = millis(100);
/// How often a busy store's generation advances. A snapshot that is older than about twice this is recognised as old.
pub const ADVANCE_EVERY: Duration = millis(250);
/// A server that has heard too few peers for this long may have missed a revocation, and serves nobody. Each
/// answer counts from when it was asked for.
pub const REVOCATIONS_KNOWN_FOR: Duration = secs(8);
/// So this long after four servers of a set have a revocation, the other two serve that credential no more.
pub const REVOKED_WITHIN: Duration = outlasting(REVOCATIONS_KNOWN_FOR);
/// Long enough for an unlink to be resolved and its file collected as an orphan, or for the news that a log entry is
/// committed to arrive. From then on the store itself knows that it has something to free.
pub const FREED_WITHIN: Duration = secs(6);
/// By then a ping has told the servers of a close, and their garbage collection has looked at the inode.
pub const CLOSE_HEARD_WITHIN: Duration = PING_GAP_MAX.saturating_add(GC_ROUND).saturating_add(GC_ROUND);

// Healing, garbage collection and the store.

/// The pause after a repair that failed.
pub const REPAIR_RETRY_AFTER: Duration = millis(100);
/// The pause between two rounds of garbage collection.
pub const GC_ROUND: Duration = millis(250);
/// Each of the six servers waits this much longer than the one before it, so that usually only one does the work.
pub const GC_STAGGER: Duration = millis(400);
/// How long garbage collection leaves an unsettled inode to its client.
pub const GC_GRACE: Timeout = Timeout::new(2500, 16);
/// How long it leaves a prepared entry to a writer that is alive and still holds the lock.
pub const SLOW_ENTRY_MAX: Duration = secs(60);

// The file system.

/// The pauses between the tries of a call that waits for the servers to free space.
pub const ROOM_POLL: Range<Duration> = millis(5)..millis(200);
/// How long such a call waits in all.
pub const ROOM_WAIT_MAX: Duration = secs(30);
/// An unlock that has not been committed after this long is left to the servers. The call itself may go on trying for
/// much longer than other machines may be kept out. So is a place in a file lock's queue, if news of it is this late.
pub const UNLOCK_WITHIN: Timeout = Timeout::new(2000, 4);
/// The longest that an owner of file locks which keeps locking and unlocking goes on under one serial.
pub const LOCK_SERIAL_USED_FOR: Duration = secs(4);
/// How long an intent may hold an operation up before its transaction is taken for dead.
pub const INTENT_PATIENCE: Timeout = Timeout::new(1000, 10);
/// The most that an intent can ask for beyond that, which is also how much longer it holds others up if its client dies.
pub const EXTRA_PATIENCE_MAX: Duration = secs(3);
/// A transaction whose intent has taken this long may be waiting for a lost reader. It has the leases on its later inodes
/// recalled meanwhile.
pub const RECALL_AHEAD_AFTER: Timeout = Timeout::new(100, 3);
/// The same, once every home has declined. None of them is asked again for [`SHUN_FOR`].
pub const RESERVE_DECLINED_WITHIN: Timeout = Timeout::new(250, 3);

// The mount.

/// How long the kernel may trust a name or an attribute. Another machine may change either at any moment.
pub const KERNEL_CACHE_FOR: Duration = Duration::ZERO;
/// A refresh of permissions may need a kernel lock that the waiting caller holds. Such a caller keeps writers out
/// itself, so the reply is safe to send after this long.
pub const PERMISSION_REFRESH_MAX: Duration = secs(1);
/// How long a move waits for another kernel to follow it. That leaves room within [`NOTICE_PATIENCE`].
pub const FOLLOW_NOTICE_MAX: Duration = millis(400);
/// How long we wait for a thread that should need only microseconds: a caller of `SETATTR` that `/proc` does not show,
/// or a raise that such a caller may be holding up.
pub const THREAD_WAIT_MAX: Duration = millis(400);
/// How long an `open` that empties a file waits for another machine, which has just done the same, to write to it.
pub const REFILL_WAIT_MAX: Duration = millis(250);
/// For how long after its answer a caller of `stat` is taken to be waiting for a processor. A higher value only makes more
/// writes read the size.
pub const CALLER_DELAY_MAX: Duration = secs(60);
/// How often to check on a thread that is only waiting for a processor.
pub const THREAD_POLL: Duration = millis(1);
/// How long a database waits for another machine's claim on its shared memory to end, before it is refused.
pub const CLAIM_RETRY_FOR: Duration = secs(1);
/// The pause between two tries to claim that memory.
pub const CLAIM_RETRY_AFTER: Duration = millis(20);
/// How long the mount stays awake for the next request. It covers the wake-up of a caller on another core.
pub const BUSY_POLL_MAX: Duration = Duration::from_micros(100);

// Explaining stalls.

/// A call gets a trace once it is this old.
pub const TRACE_AFTER: Duration = millis(50);
/// A call that has not ended is logged when it is this old, and again whenever its age has doubled.
pub const STUCK_AFTER: Duration = secs(10);
/// Ticks that are further apart than this show that the process itself was stopped or starved.
pub const TICK_GAP_MAX: Duration = millis(500);
/// A request that takes longer than this is logged, with its steps and whom it waited for.
pub const SLOW_REQUEST: Duration = secs(1);
/// A server explains a wait once it has lasted this long. That is less than a slow request, which can wait in several
/// places.
pub const SLOW_WAIT: Duration = millis(500);

const _: () = {
    const fn ms(time: Duration) -> u128 {
        time.as_millis()
    }
    /// The longest that a timeout lasts, at any latency.
    const fn most(timeout: Timeout) -> u128 {
        ms(LATENCY_MAX) * timeout.latencies as u128
    }

    // A forwarded write can wait out a dead holder's lease, and still lands within the promised 2.5 s.
    assert!(ms(outlasting(LEASE_MAX)) < ms(START_WITHIN));
    assert!(ms(START_WITHIN) + ms(OVERTAKE_MAX) <= 2500);
    // A forwarded write that has been reported as failed can no longer start.
    assert!(ms(outlasting(START_WITHIN)) < ms(FORWARD_OVER_AFTER));
    // A home hands a late call back before its client gives the home up.
    assert!(ms(FORWARD_OVER_AFTER) < ms(ANSWER_WITHIN.least));
    assert!(ms(PARKED_MAX) + ms(READ_WITHIN.least) < ms(ANSWER_WITHIN.least));
    assert!(ms(PARKED_MAX) + most(READ_WITHIN) < most(ANSWER_WITHIN));
    assert!(ms(SHUN_FOR) + ms(BACK_OFF.end) < ms(WRITERS_FIRST_FOR));
    // A recalled holder releases its lock before the servers end its session.
    assert!(
        ms(IN_THE_WAY_MAX) < ms(DEAF_MAX)
            && most(TURN_MAX) < ms(DEAF_MAX)
            && most(PARTIAL_LOCK_MAX) < ms(DEAF_MAX)
    );
    // A holder on a slow link loses its grants before it would lose its session.
    assert!(ms(SLOW_HOLDER_MAX) < ms(DEAF_MAX));
    // Losing a server holds clients up for less than the promised second: they notice, and its home's lease ends.
    assert!(ms(PROBE_AFTER.least) + ms(SUSPECT_AFTER.least) + ms(outlasting(HOSTED_LEASE.least)) < 1000);
    // A lease that is shortened by a home's lag still outlasts the home's next ping.
    assert!(ms(HOSTED_LEASE.least) / (PINGS_PER_LEASE as u128) < ms(HOSTED_LEASE.least) - ms(LAG_MAX));
    // A former laggard's home pings its peers before any client comes back.
    assert!(ms(HOSTED_LEASE.least) / (PINGS_PER_LEASE as u128) < ms(LAGGARD_RETURNS_AFTER));
    // A client that does not answer the recall of its read lease holds a write up for less than that second too.
    assert!(ms(HOSTED_LEASE.least) + ms(LEADER_TICK) + ms(TURN_MAX.least) < 1000);
    // Nor does one that leaves a notice unanswered as well, and a holder that pings on time never counts as silent.
    assert!(ms(outlasting(VOUCH_MIN)) + ms(REPLICA_TICK) + ms(LEADER_TICK) < 1000);
    assert!(
        ms(HOSTED_LEASE.least) + ms(HEDGE_AFTER.least) + 2 * ms(LEADER_TICK) + ms(HELD_UP) + ms(REPLICA_TICK)
            < 1000
    );
    // A dead holder's session, and so its references, outlast its sweep.
    assert!(ms(outlasting(VOUCH_MIN)) + ms(SWEEP_TIME_MAX) < ms(OPEN_REF_LEASE));
    // A server that has restarted, and so knows no holder, waits out their sweeps along with the old leases.
    assert!(ms(outlasting(VOUCH_MIN)) + ms(SWEEP_TIME) <= ms(outlasting(LEASE_MAX)));
    // No holder keeps a change waiting for the promised ten seconds.
    assert!(ms(HEEDING_MAX) + ms(SWEEP_TIME) + ms(REPLICA_TICK) + ms(LEADER_TICK) < 9500);
    // A client that pings as usual stays in touch, and finds out in time if it has gone deaf.
    assert!(ms(PING_GAP_MAX) + ms(HELD_UP) + ms(VOUCH_MARGIN) < ms(VOUCH_MIN));
    // Its turnstile stays open, and its keeper has as long to drop pages as it has itself.
    assert!(ms(TURNSTILE_SHUTS_AHEAD) < ms(HELD_UP) && ms(TURNSTILE_SHUTS_AHEAD) < ms(COVER_USED_FOR) / 2);
    assert!(ms(VOUCH_MIN) + ms(SILENT_HOLDER_MAX) < ms(outlasting(VOUCH_MIN)));
    // The same for a transaction, whose recalls at several homes must be over before anybody aborts it.
    assert!(
        ms(RECALL_AHEAD_AFTER.least) + ms(HOSTED_LEASE.least) + ms(LEADER_TICK) < ms(INTENT_PATIENCE.least)
    );
    // A home that is wary of moving a lock waits longer than one that is not, at any latency.
    assert!(ms(LATENCY_MAX) * (ALONE_AFTER.latencies as u128) < ms(LOCK_MOVE_PAYS_AFTER));
    // The stages of the failure detector come in order, and a witness can speak before a server becomes suspect.
    assert!(ms(SILENT_AFTER.least) < ms(WITNESS_AFTER) && ms(WITNESS_AFTER) < ms(SUSPECT_AFTER.least));
    assert!(
        ms(SUSPECT_AFTER.least) < ms(HOSTED_LEASE.least)
            && ms(HOSTED_LEASE.least) < ms(SUSPECT_MORE_AFTER.least)
            && ms(SUSPECT_MORE_AFTER.least) < ms(CLOSE_AFTER.least)
    );
    // A silent client loses its locks first, then its open files, and its connection last.
    assert!(
        ms(outlasting(LEASE_MAX)) < ms(OPEN_REF_LEASE) && ms(outlasting(OPEN_REF_LEASE)) < ms(SILENCE_MAX)
    );
    // A client that pings on time can start a change under its locks, even if only two servers answer it.
    assert!(ms(PING_GAP_MAX) + ms(FORWARD_OVER_AFTER) < ms(surely_within(MISSED_AFTER)));
    // While servers restart in turn, each as soon as the last votes, there are moments at which five can have missed a client.
    assert!(ms(MISSED_AFTER) < 2 * ms(outlasting(LEASE_MAX)) && ms(MISSED_AFTER) < ms(OPEN_REF_LEASE));
    // A client that comes back from a silence does not lock under a serial that is about to be revoked for that silence.
    assert!(ms(outlasting(LOCK_SERIAL_USED_FOR)) < ms(OPEN_REF_LEASE));
    // A run of failed attempts ends a call before the limit on unexplained waits does.
    assert!(ms(STALL_MAX.least) < ms(FAILURE_STREAK_GAP) && ms(FAILED_ATTEMPTS_MAX) < ms(WAIT_MAX));
    // A waiter hears that its queue moves before it gives up, even if each holder takes as long as it may.
    assert!(ms(MOVED_UP_EVERY) + ms(DEAF_MAX) + ms(LEASE_MAX) < ms(WAIT_MAX));
    // A rest does not end such a run.
    assert!(ms(REST_MAX) + ms(PROMISES_GRACE) < ms(FAILURE_STREAK_GAP));
    // Nobody aborts a live client's transaction merely because its resolve is deferred.
    assert!(ms(DEFER_MAX) < ms(INTENT_PATIENCE.least));
    // Garbage collection leaves an inode alone for longer than a lease, and a full set waits for that collection.
    assert!(ms(outlasting(LEASE_MAX)) < ms(GC_GRACE.least));
    assert!(ms(GC_GRACE.least) + (SET_SIZE as u128 - 1) * ms(GC_STAGGER) < ms(FREED_WITHIN));
    assert!(ms(FREED_WITHIN) < ms(ROOM_WAIT_MAX));
    // Clients that ping on time do not make an orphan wait for a second grace period.
    assert!(ms(OPEN_REPORTED_WITHIN) + ms(PING_GAP_MAX) + ms(REPLICA_IDLE_TICK) < ms(GC_GRACE.least));
    // A call is traced from its first tick, and an ordinary tick is not taken for a stopped process.
    assert!(ms(TRACE_AFTER) <= ms(LEADER_TICK) && ms(LEADER_TICK) < ms(TICK_GAP_MAX));
    // A server explains a wait for a lock before the call counts as slow.
    assert!(ms(SLOW_WAIT) < ms(SLOW_REQUEST) && ms(SLOW_REQUEST) < ms(STUCK_AFTER));
};
