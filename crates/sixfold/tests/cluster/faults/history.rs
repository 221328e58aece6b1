//! What programs asked for and were told, and the rules that it must obey.
//!
//! Each subject has one writer, who counts its versions up from 1. So whether the history is
//! linearizable needs no search: the order of the writes is known.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use rustix::io::Errno;

use super::subject::Subject;

#[derive(Clone, Copy, Debug)]
pub(super) struct Call {
    pub(super) mount: usize,
    pub(super) subject: Subject,
    pub(super) began: Instant,
    pub(super) ended: Instant,
    pub(super) outcome: Outcome,
}

#[derive(Clone, Copy, Debug)]
pub(super) enum Outcome {
    Wrote(u64, Result<(), Errno>),
    Read(Result<u64, Errno>),
}

impl Call {
    pub(super) fn error(&self) -> Option<Errno> {
        match self.outcome {
            Outcome::Wrote(_, result) => result.err(),
            Outcome::Read(result) => result.err(),
        }
    }

    pub(super) fn took(&self) -> Duration {
        self.ended - self.began
    }

    pub(super) fn is_write(&self) -> bool {
        matches!(self.outcome, Outcome::Wrote(..))
    }

    /// The version that the subject has surely reached once this call has ended.
    pub(super) fn confirmed(&self) -> Option<u64> {
        match self.outcome {
            Outcome::Wrote(version, Ok(())) | Outcome::Read(Ok(version)) => Some(version),
            _ => None,
        }
    }
}

/// Finds a read that breaks a promise.
pub(super) fn check(calls: &[Call]) -> Result<(), String> {
    calls.iter().map(|call| call.subject).collect::<BTreeSet<_>>().into_iter().try_for_each(|subject| {
        let calls: Vec<_> = calls.iter().filter(|call| call.subject == subject).collect();
        calls.iter().try_for_each(|call| match call.outcome {
            Outcome::Read(Ok(version)) => {
                check_read(call, version, &calls).map_err(|breach| format!("{call:?} {breach}"))
            }
            _ => Ok(()),
        })
    })
}

fn check_read(read: &Call, version: u64, calls: &[&Call]) -> Result<(), String> {
    if let Some(newer) = calls.iter().find(|call| call.ended < read.began && call.confirmed() > Some(version))
    {
        return Err(format!("is stale after {newer:?}"));
    }
    let write =
        calls.iter().find(|call| matches!(call.outcome, Outcome::Wrote(wrote, _) if wrote == version));
    let Some(write) = write.filter(|write| write.began < read.ended) else {
        return if version == 0 { Ok(()) } else { Err("shows what had not been written".into()) };
    };
    let denies =
        |call: &&&Call| call.began > write.ended && call.confirmed().is_some_and(|seen| seen < version);
    match (write.error(), calls.iter().find(denies)) {
        (Some(Errno::ROFS), _) => Err(format!("shows the refused {write:?}")),
        (Some(_), Some(denial)) => Err(format!("shows a failed write that was absent for {denial:?}")),
        _ => Ok(()),
    }
}

/// An append is not replaced by the next, so the log must have every one that was ever confirmed.
pub(super) fn check_log(calls: &[Call], subject: Subject, versions: &BTreeSet<u64>) -> Result<(), String> {
    let calls = calls.iter().filter(|call| call.subject == subject);
    let verdicts: BTreeMap<u64, (bool, &Call)> = calls
        .filter_map(|call| match call.outcome {
            Outcome::Wrote(version, Err(Errno::ROFS)) => Some((version, (false, call))),
            _ => Some((call.confirmed().filter(|&version| version > 0)?, (true, call))),
        })
        .collect();
    match verdicts.iter().find(|(version, (is_due, _))| versions.contains(version) != *is_due) {
        Some((_, (_, call))) => Err(format!("the log contradicts {call:?}")),
        None => Ok(()),
    }
}

#[test]
fn the_checks_catch_each_broken_promise() {
    use Outcome::{Read, Wrote};
    let (subject, start) = (Subject::all(1).next().unwrap(), Instant::now());
    let at = |second: u64| start + Duration::from_secs(second);
    let in_turn = |outcomes: &[Outcome]| -> Vec<Call> {
        let call = |(&outcome, n): (_, u64)| Call {
            mount: 0,
            subject,
            began: at(2 * n),
            ended: at(2 * n + 1),
            outcome,
        };
        outcomes.iter().zip(0..).map(call).collect()
    };
    let sound = in_turn(&[Read(Ok(0)), Wrote(1, Ok(())), Wrote(2, Err(Errno::IO)), Read(Ok(2))]);
    assert_eq!(check(&sound), Ok(()));
    for (outcomes, complaint) in [
        (&[Wrote(1, Ok(())), Read(Ok(0))][..], "stale"),
        (&[Wrote(1, Err(Errno::IO)), Read(Ok(1)), Read(Ok(0))], "absent"),
        (&[Wrote(1, Err(Errno::IO)), Read(Ok(0)), Read(Ok(1))], "absent"),
        (&[Wrote(1, Err(Errno::CONNABORTED)), Read(Ok(0)), Read(Ok(1))], "absent"),
        (&[Wrote(1, Err(Errno::ROFS)), Read(Ok(1))], "refused"),
        (&[Read(Ok(1)), Wrote(1, Ok(()))], "had not been written"),
    ] {
        let breach = check(&in_turn(outcomes)).unwrap_err();
        assert!(breach.contains(complaint), "{breach}");
    }
    assert_eq!(check_log(&sound, subject, &[1, 2].into()), Ok(()));
    assert!(check_log(&sound, subject, &[2].into()).is_err());
    assert!(check_log(&in_turn(&[Wrote(1, Err(Errno::ROFS))]), subject, &[1].into()).is_err());
}
