//! Follows the messages about read leases, and counts which kinds of lease were given and how each ended.
//!
//! The counts are taken from the network, so that they do not rest on the word of the code under test.

use std::collections::BTreeMap;
use std::time::Duration;

use sixfold_protocol::machine::{Action, Event};
use sixfold_protocol::message::{Forwarded, InodeReply, InodeRequest, Lease, Reply, Request};
use sixfold_protocol::read_lease::{Covered, Part};
use sixfold_protocol::{InodeId, Instant};

use super::NodeId;
use crate::tally::Tally;

/// A home that goes on this soon after a recall has not waited for it, because the lease was suspended already.
const AT_ONCE: Duration = Duration::from_millis(1);

/// One node's part in read leases, as a client or as a home.
#[derive(Default)]
pub(crate) struct Leases {
    /// How many operations the client has forwarded.
    pub(crate) forwards: u64,
    /// How many renewals it has asked for.
    pub(crate) renewals: u64,
    /// The inode of each forwarded operation that has had no answer.
    asked: BTreeMap<u64, InodeId>,
    /// The deadline from each home, on the client's clock.
    deadlines: BTreeMap<NodeId, Instant>,
    /// The home that last gave the client a lease on each inode.
    homes: BTreeMap<InodeId, NodeId>,
    /// When the home sent each recall of a whole inode that has had no answer.
    recalls: BTreeMap<(InodeId, u64), Duration>,
}

impl Leases {
    pub(crate) fn home(&self, inode: InodeId) -> Option<NodeId> {
        self.homes.get(&inode).copied()
    }

    pub(super) fn note_sent(&mut self, action: &Action, now: Duration, tally: &mut Tally) {
        match action {
            Action::Send(_, Request::RenewReadLeases(_)) => self.renewals += 1,
            Action::Send(_, Request::Inode(inode, InodeRequest::Forward(forward))) => {
                self.forwards += 1;
                self.asked.insert(forward.serial, *inode);
            }
            Action::Send(
                _,
                Request::Inode(inode, InodeRequest::Append { .. } | InodeRequest::Release { .. }),
            ) => {
                for (_, sent) in self.recalls.extract_if((*inode, 0)..=(*inode, u64::MAX), |_, _| true) {
                    let has_waited = now - sent > AT_ONCE;
                    tally
                        .add(if has_waited { "leases.recalls_run_out" } else { "leases.recalls_skipped" }, 1);
                }
            }
            Action::Reply(_, Reply::Inode(inode, InodeReply::RecallLease(part, serial))) => {
                self.recalls.extend((*part == Part::Whole).then_some(((*inode, *serial), now)));
                let name = match part {
                    Part::Whole => "leases.recalled_whole",
                    Part::Stable => "leases.recalled_stable",
                    Part::Item(_) => "leases.recalled_item",
                };
                tally.add(name, 1);
            }
            _ => {}
        }
    }

    /// Notes an event that arrives `from` another node, when this node's own clock shows `now`.
    pub(super) fn note_received(&mut self, from: NodeId, event: &Event, now: Instant, tally: &mut Tally) {
        match event {
            Event::Request(_, Request::Inode(inode, InodeRequest::ReturnLease(_, serial))) => {
                self.recalls.remove(&(*inode, *serial));
            }
            Event::Reply(_, Reply::Renewal(renewal)) if renewal.lasts.is_zero() => {
                self.note_renewal(from, renewal, now, tally);
                tally.add("leases.renewals_refused", 1);
            }
            Event::Reply(_, Reply::Renewal(renewal)) => self.note_renewal(from, renewal, now, tally),
            Event::Reply(_, Reply::Inode(inode, InodeReply::Leased(lease))) => {
                self.note_renewal(from, &lease.renewal, now, tally);
                let name = match lease.covered {
                    Covered::Whole { .. } => "leases.given_whole",
                    Covered::Stable(None) => "leases.given_stable",
                    Covered::Stable(Some(_)) => "leases.given_item",
                };
                tally.add(name, 1);
                tally.add("leases.follow_ups", self.asked.values().all(|asked| asked != inode).into());
                let is_new_home = self.homes.insert(*inode, from).is_some_and(|home| home != from);
                tally.add("leases.failovers", is_new_home.into());
            }
            Event::Reply(_, Reply::Inode(_, InodeReply::Forwarded(serial, answer))) => {
                self.asked.remove(serial);
                if let Forwarded::Declined { .. } = answer {
                    tally.add("leases.homes_declining", 1);
                }
            }
            _ => {}
        }
    }

    fn note_renewal(&mut self, home: NodeId, renewal: &Lease, now: Instant, tally: &mut Tally) {
        let deadline = renewal.from + renewal.lasts;
        let old = self.deadlines.insert(home, deadline).unwrap_or(deadline);
        tally.add("leases.revived", (old <= now && now < deadline).into());
    }
}
