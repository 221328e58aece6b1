//! What a fault may cost a call: which errors, on which mount, and how long a wait. It costs no call that it does not meet.

use std::ops::Range;
use std::time::{Duration, Instant};

use rustix::io::Errno;
use sixfold_protocol::timing::{OUTAGE_GRACE, surely_within};

use super::history::Call;
use super::subject::Kind;

/// The errors of a mount whose process has died.
pub(super) const MOUNT_DIED: [Errno; 2] = [Errno::NOTCONN, Errno::CONNABORTED];
/// The longest wait that the guarantees allow while five servers work. Their 1 s needs a machine that keeps up, which only
/// the simulator is sure to be.
const CALL_MAX: Duration = Duration::from_secs(10);
/// In an outage, they have a call fail within this time.
const UNDECIDED_MAX: Duration = Duration::from_secs(25);

/// The faults that a call may feel. The loss of one server is not among them.
#[derive(Clone, Copy, Debug)]
pub(super) enum Fault {
    FourServersLeft,
    FewerServersLeft,
    /// Too few servers are left, and every mount is hard.
    HardOutage,
    PausedMount(usize),
    DeadMount(usize),
}

/// A fault, and the time for which it has lasted.
pub(super) type Spell = (Fault, Range<Instant>);

pub(super) fn check(call: &Call, spells: &[Spell]) -> Result<(), String> {
    let met = || spells.iter().filter(|(_, time)| time.start <= call.ended && call.began <= time.end);
    if call.error().is_some_and(|error| !met().any(|spell| explains(spell, call, error))) {
        return Err(format!("an error with no excuse, after {:?}: {call:?}", call.took()));
    }
    // The limit is for one system call. A name takes an `open` and two more.
    let limit = CALL_MAX * if call.subject.kind == Kind::Name { 3 } else { 1 };
    if call.ended > met().filter_map(|spell| deadline(spell, call)).fold(call.began + limit, Instant::max) {
        return Err(format!("a wait of {:?} with no excuse: {call:?}", call.took()));
    }
    Ok(())
}

fn explains((fault, time): &Spell, call: &Call, error: Errno) -> bool {
    let has_lasted = call.ended - time.start >= surely_within(OUTAGE_GRACE);
    let is_refusal = call.is_write() && error == Errno::ROFS;
    match *fault {
        // Only a change that was sent before the servers counted as down can be in doubt.
        Fault::FourServersLeft => {
            let is_in_doubt = call.is_write() && error == Errno::IO && call.began < time.start + OUTAGE_GRACE;
            has_lasted && (is_refusal || is_in_doubt)
        }
        Fault::FewerServersLeft => has_lasted && (is_refusal || error == Errno::IO),
        Fault::DeadMount(mount) => call.mount == mount && MOUNT_DIED.contains(&error),
        Fault::HardOutage | Fault::PausedMount(_) => false,
    }
}

fn deadline((fault, time): &Spell, call: &Call) -> Option<Instant> {
    match *fault {
        Fault::FourServersLeft | Fault::FewerServersLeft => Some(call.began + UNDECIDED_MAX),
        Fault::HardOutage => Some(time.end + CALL_MAX),
        Fault::PausedMount(mount) => (call.mount == mount).then(|| time.end + CALL_MAX),
        Fault::DeadMount(_) => None,
    }
}

#[test]
fn a_fault_excuses_only_its_own_mount_kind_of_call_and_time() {
    use Fault::*;

    use super::history::Outcome::{Read, Wrote};
    let (subject, start) = (super::subject::Subject::all(1).next().unwrap(), Instant::now());
    let at = |second| start + Duration::from_secs(second);
    let [refused, in_doubt] = [Errno::ROFS, Errno::IO].map(|error| Wrote(1, Err(error)));
    for (fault, outcome, seconds, is_excused) in [
        (FourServersLeft, refused, 30..35, true),
        (FourServersLeft, refused, 20..24, false),
        (FourServersLeft, refused, 10..15, false),
        (FourServersLeft, refused, 51..56, false),
        (FourServersLeft, in_doubt, 19..40, true),
        (FourServersLeft, in_doubt, 19..45, false),
        (FourServersLeft, in_doubt, 30..35, false),
        (FourServersLeft, Read(Err(Errno::IO)), 20..25, false),
        (FewerServersLeft, Read(Err(Errno::IO)), 30..35, true),
        (FewerServersLeft, Read(Err(Errno::NOENT)), 30..35, false),
        (HardOutage, Read(Ok(0)), 19..60, true),
        (HardOutage, Read(Ok(0)), 19..61, false),
        (HardOutage, refused, 30..35, false),
        (PausedMount(0), Read(Ok(0)), 19..60, true),
        (PausedMount(1), Read(Ok(0)), 19..30, false),
        (DeadMount(0), Read(Err(Errno::NOTCONN)), 30..31, true),
        (DeadMount(1), Read(Err(Errno::NOTCONN)), 30..31, false),
    ] {
        let call = Call { mount: 0, subject, began: at(seconds.start), ended: at(seconds.end), outcome };
        let verdict = check(&call, &[(fault, at(20)..at(50))]);
        assert_eq!(verdict.is_ok(), is_excused, "{fault:?}, {outcome:?}, {seconds:?}");
    }
}
