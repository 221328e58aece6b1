//! Checks each call as it ends: was it served as well as is promised, and by enough servers?

use std::time::Duration;

use sixfold_protocol::WRITE_QUORUM;

use crate::call::{Call, Ending, Observed, Output};
use crate::file_lock::Verb;

/// What a caller is owed.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Service {
    /// The longest that a call may take, not counting time for which its own client was paused.
    pub(crate) wait_max: Duration,
    pub(crate) reads_succeed: bool,
    pub(crate) writes_succeed: bool,
    /// This is only the least that it is owed. The run has noted every fault's [spell](super::Spell), and those that the
    /// call meets decide the rest.
    pub(crate) is_tied: bool,
}

impl Service {
    /// With no fault, or with one server lost.
    pub(crate) const PROMPT: Self =
        Self { wait_max: Duration::from_secs(1), reads_succeed: true, writes_succeed: true, is_tied: false };
    /// With a connection lost as well. If that is an idle holder's, it finds out only by its next ping.
    pub(crate) const REDIALLED: Self = Self { wait_max: Duration::from_millis(1500), ..Self::PROMPT };
    /// With a holder lost, whose lease must first run out.
    pub(crate) const DELAYED: Self = Self { wait_max: Duration::from_secs(10), ..Self::PROMPT };
    /// Whatever happens, a call ends.
    pub(crate) const BOUNDED: Self = Self {
        wait_max: Duration::from_secs(60),
        reads_succeed: false,
        writes_succeed: false,
        is_tied: false,
    };
    /// Among any faults: as much as those leave that the call meets.
    pub(crate) const TIED: Self = Self { is_tied: true, ..Self::BOUNDED };
    /// With two servers of a set lost.
    pub(crate) const READ_ONLY: Self = Self { reads_succeed: true, ..Self::TIED };

    /// All that either of the two owes.
    pub(crate) fn and(self, other: Self) -> Self {
        Self {
            wait_max: self.wait_max.min(other.wait_max),
            reads_succeed: self.reads_succeed || other.reads_succeed,
            writes_succeed: self.writes_succeed || other.writes_succeed,
            is_tied: self.is_tied || other.is_tied,
        }
    }

    pub(crate) fn check(self, observed: &Observed, paused: Duration) -> Result<(), String> {
        let must_succeed = if observed.call.is_read() { self.reads_succeed } else { self.writes_succeed };
        if must_succeed && matches!(observed.ending, Ending::Failed(_) | Ending::Unknown(_)) {
            return Err(format!("a call failed that had to succeed: {observed}"));
        }
        if observed.end - observed.start
            > self.wait_max + paused + observed.call.patience().unwrap_or_default()
        {
            return Err(format!("a call stalled for over {:?}: {observed}", self.wait_max));
        }
        Ok(())
    }
}

/// Checks an acknowledgement against when anyone last heard from each server of the subject's set.
pub(crate) fn quorum_answered(observed: &Observed, heard: &[Duration]) -> Result<(), String> {
    let changed = match observed.call.bare() {
        // An unlock may find nothing to free, and a request that meets a conflict takes nothing.
        Call::FileLock(_, lock) => lock.verb == Verb::Take && observed.ending == Ending::Ok(Output::Done),
        // A prune may find nothing to do, and so may a rename between two names of one file.
        Call::Prune(_) | Call::Rename(..) => false,
        _ => !observed.call.is_read(),
    };
    let answered = heard.iter().filter(|time| **time > observed.start).count();
    if changed && matches!(observed.ending, Ending::Ok(_)) && answered < WRITE_QUORUM {
        return Err(format!("acknowledged with only {answered} servers: {observed}"));
    }
    Ok(())
}

/// Checks how many turns each of several clients has had, all of which asked again as soon as they could.
///
/// A lock that goes round gives all the same number. A client can miss a round when its request is slow on its way.
pub(crate) fn shares_are_fair(turns: &[usize]) -> Result<(), String> {
    let (least, most) = (turns.iter().min().unwrap_or(&0), turns.iter().max().unwrap_or(&0));
    if 2 * most > 3 * (least + 2) {
        Err(format!("the clients' turns were unfair: {turns:?}"))
    } else {
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use sixfold_fs::{Error, LogError};
    use sixfold_protocol::SetId;

    use super::*;
    use crate::call::Handle;
    use crate::file_lock::LockCall;

    const SECOND: Duration = Duration::from_secs(1);

    fn write_op(ending: Ending, seconds: u32) -> Observed {
        let call = Call::Truncate(Handle::ROOT, 0);
        Observed {
            call,
            ending,
            start: SECOND,
            end: SECOND * (1 + seconds),
            referenced: false,
            locks: Default::default(),
        }
    }

    #[test]
    fn a_slow_call_is_caught_unless_its_own_client_was_paused() {
        let slow = write_op(Ending::Ok(Output::Done), 2);
        assert!(Service::PROMPT.check(&slow, Duration::ZERO).is_err());
        assert!(Service::PROMPT.check(&slow, SECOND).is_ok());
        assert!(Service::DELAYED.check(&slow, Duration::ZERO).is_ok());
    }

    #[test]
    fn a_needless_error_is_caught() {
        let failed = write_op(Ending::Failed(Error::Log(LogError::Full(SetId(0)))), 0);
        assert!(Service::DELAYED.check(&failed, Duration::ZERO).is_err());
        assert!(Service::READ_ONLY.check(&failed, Duration::ZERO).is_ok());
    }

    #[test]
    fn a_client_that_is_starved_or_favoured_is_caught() {
        assert!(shares_are_fair(&[40, 38, 42]).is_ok());
        assert!(shares_are_fair(&[50, 50, 20]).is_err() && shares_are_fair(&[30, 60, 30]).is_err());
    }

    #[test]
    fn an_acknowledgement_by_four_is_caught() {
        let done = write_op(Ending::Ok(Output::Done), 2);
        assert!(quorum_answered(&done, &[2, 2, 2, 2, 2, 0].map(Duration::from_secs)).is_ok());
        assert!(quorum_answered(&done, &[2, 2, 2, 2, 0, 0].map(Duration::from_secs)).is_err());
    }

    #[test]
    fn a_file_lock_granted_by_four_is_caught() {
        let by_four = |verb| {
            let call = Call::FileLock(Handle::ROOT, LockCall::on_all_bytes(verb, 0));
            let done = Observed { call, ..write_op(Ending::Ok(Output::Done), 2) };
            quorum_answered(&done, &[2, 2, 2, 2, 0, 0].map(Duration::from_secs))
        };
        assert!(by_four(Verb::Take).is_err());
        assert!(by_four(Verb::Test).is_ok() && by_four(Verb::Free).is_ok());
    }
}
