//! When each fault lasted and whom it struck, and so what a call among many faults is still owed.

use std::ops::Range;
use std::time::Duration;

use sixfold_protocol::SET_SIZE;
use sixfold_protocol::timing::LEASE_MAX;

use super::Service;
use crate::world::NodeId;

/// A fault counts for this long after its remedy. A server that has started serves nobody for a lease, and connections must be made again.
const AFTERMATH: Duration = LEASE_MAX.saturating_mul(2);

/// A call that is the first to meet what a lost client has left may take this long (promise W8).
const BEHIND_LOST_HOLDER: Duration = Duration::from_secs(3);

/// What a fault takes away.
#[derive(Debug)]
pub(crate) enum Harm {
    Node(NodeId),
    /// The first of each pair is not heard by the second.
    Links(Vec<(NodeId, NodeId)>),
    /// Nothing for long, as when connections break.
    Upset,
}

impl Harm {
    /// Whether these nodes still run, and hear each other.
    fn spares(&self, nodes: &[NodeId]) -> bool {
        match self {
            Self::Node(node) => !nodes.contains(node),
            Self::Links(pairs) => !pairs.iter().any(|(from, to)| nodes.contains(from) && nodes.contains(to)),
            Self::Upset => true,
        }
    }

    fn strikes_only(&self, server: NodeId) -> bool {
        match self {
            Self::Node(node) => *node == server,
            Self::Links(pairs) => pairs.iter().all(|(from, to)| *from == server || *to == server),
            Self::Upset => false,
        }
    }
}

/// A fault, and the time until its remedy.
pub(crate) type Spell = (Harm, Range<Duration>);

/// What the promises leave to a call that has run for this `time`. It may need any of the sets.
pub(crate) fn owed<'a>(
    spells: impl Iterator<Item = &'a Spell> + Clone,
    (caller, servers): (NodeId, usize),
    time: Range<Duration>,
) -> Service {
    let is_met = |(_, it): &&Spell| it.start <= time.end && time.start <= it.end + AFTERMATH;
    let met = Vec::from_iter(spells.clone().filter(is_met));
    let has_five = |first: NodeId| {
        (first..first + SET_SIZE).any(|spare| {
            let needed = Vec::from_iter((first..first + SET_SIZE).filter(|it| *it != spare).chain([caller]));
            met.iter().all(|(harm, _)| harm.spares(&needed))
        })
    };
    let succeeds = (0..servers).step_by(SET_SIZE).all(has_five);
    // Two in a row are the known issue `server-fails-twice`.
    let is_one_fault_of =
        |server| met.iter().all(|(harm, it)| harm.strikes_only(server) && it.start == met[0].1.start);
    if (0..servers).any(is_one_fault_of) {
        // A lost client's intents stay until somebody waits for them, but no longer than its locks may (promise W7).
        let is_loss = |(harm, it): &&Spell| {
            matches!(harm, Harm::Node(node) if *node >= servers) && it.start <= time.end
        };
        let expired_at = spells.filter(is_loss).map(|(_, it)| it.start + Service::DELAYED.wait_max).max();
        let left = expired_at.unwrap_or_default().saturating_sub(time.start);
        return Service {
            wait_max: left.clamp(Service::PROMPT.wait_max, BEHIND_LOST_HOLDER),
            ..Service::PROMPT
        };
    }
    let free_from =
        met.iter().map(|(_, it)| if succeeds { it.start } else { it.end }).fold(time.start, Duration::max);
    let wait_max = free_from - time.start + Service::DELAYED.wait_max;
    Service { wait_max, reads_succeed: succeeds, writes_succeed: succeeds, ..Service::DELAYED }
}

/// A `server` that needs all the others for its repair cannot get over its fault while one of them is away. If that is so `now`,
/// and has been since its fault still counted, this gives the fault as one that has lasted until now.
pub(crate) fn unrepairable<'a>(
    spells: impl Iterator<Item = &'a Spell> + Clone,
    server: NodeId,
    now: Duration,
) -> Option<Spell> {
    let first = server - server % SET_SIZE;
    let others = Vec::from_iter((first..first + SET_SIZE).filter(|it| *it != server));
    let is_hindered =
        spells.clone().any(|(harm, it)| it.start <= now && now <= it.end && !harm.spares(&others));
    let still_counts =
        |(harm, it): &&Spell| matches!(harm, Harm::Node(it) if *it == server) && now <= it.end + AFTERMATH;
    let start = spells.filter(still_counts).map(|(_, it)| it.start).max().filter(|_| is_hindered)?;
    Some((Harm::Node(server), start..now))
}

#[cfg(test)]
mod tests {
    use super::Harm::{Links, Node};
    use super::*;

    #[test]
    fn a_call_loses_only_what_the_faults_that_it_meets_take_away() {
        let at = Duration::from_secs;
        for (harms, began, due) in [
            (vec![Node(0)], 15, (true, 1)),
            (vec![Node(0), Node(6)], 15, (true, 10)),
            (vec![Node(0), Node(13)], 15, (true, 10)),
            (vec![Node(0), Links(vec![(13, 1)])], 15, (true, 10)),
            (vec![Node(0), Links(vec![(12, 1)])], 15, (false, 15)),
            (vec![Node(12)], 15, (false, 15)),
            (vec![Node(0), Node(1)], 15, (false, 15)),
            (vec![Node(0), Node(1)], 5, (true, 1)),
            (vec![Node(0), Node(1)], 25, (true, 1)),
        ] {
            let spells = Vec::from_iter(harms.into_iter().map(|harm| (harm, at(10)..at(20))));
            let service = owed(spells.iter(), (12, 12), at(began)..at(began + 1));
            assert_eq!((service.writes_succeed, service.wait_max.as_secs()), due, "{spells:?}, {began}");
        }
    }

    #[test]
    fn a_fault_is_prolonged_only_while_another_server_is_away_and_never_revived() {
        let at = Duration::from_secs;
        for (other, now, is_prolonged) in [
            (Node(1), 12, true),
            (Node(1), 16, false),
            (Node(6), 12, false),
            (Links(vec![(12, 1)]), 12, false),
        ] {
            let spells = [(Node(0), at(10)..at(11)), (other, at(9)..at(20))];
            assert_eq!(unrepairable(spells.iter(), 0, at(now)).is_some(), is_prolonged, "{spells:?}, {now}");
        }
    }

    #[test]
    fn a_lost_client_may_hold_a_call_up_for_three_seconds_and_only_in_its_first_ten() {
        let at = Duration::from_secs;
        for (node, began, due) in [(13, 5, 1), (13, 16, 3), (13, 18, 2), (13, 19, 1), (13, 25, 1), (0, 16, 1)]
        {
            let service = owed([(Node(node), at(10)..at(11))].iter(), (12, 12), at(began)..at(began + 1));
            assert_eq!((service.writes_succeed, service.wait_max), (true, at(due)), "{node}, {began}");
        }
    }
}
