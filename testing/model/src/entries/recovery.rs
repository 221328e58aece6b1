//! How a recovery gathers promises, decides, and writes its recovery entry.

use sixfold_protocol::{READ_QUORUM, SET_SIZE, WRITE_QUORUM};

use super::state::{Id, Kind, LogEntry, Report, Server, State};
use super::{Flaw, LogEntries};
use crate::search::Next;
use crate::set::Set;

/// What a recovery keeps: everything after `prev`, up to `tip`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Verdict {
    /// The version that its recovery entry builds on.
    pub prev: Id,
    /// The version whose content its recovery entry leaves.
    pub tip: Id,
}

impl LogEntries {
    /// Decides from what the servers reported. `None` means that it waits for more of them.
    pub fn decide(&self, state: &State, reports: &[Option<Report>; SET_SIZE]) -> Option<Verdict> {
        let log = &state.log;
        let prepared = reports.map(|report| report.map_or(Set::default(), |it| log.prepared(it.disk)));
        let holders = |id| prepared.iter().filter(|held| held.has(id)).count();
        let seen: Set = prepared.iter().flat_map(|held| held.iter()).collect();
        let base = reports.iter().flatten().map(|it| it.disk.committed).max_by_key(|&id| log.version(id))?;

        let recovery_entries =
            seen.filter(|id| log.is_recovery_entry(id) && log[id].epoch > log[base].epoch).iter();
        let adopted = match self.flaw {
            Some(Flaw::AdoptOldestRecoveryEntry) => recovery_entries.min_by_key(|&id| log.version(id)),
            _ => recovery_entries.max_by_key(|&id| log.version(id)),
        };
        if let Some(tip) = adopted {
            return Some(Verdict { prev: log[tip].prev, tip });
        }

        let after = |tip| seen.filter(|id| log[id].prev == tip && !log.is_recovery_entry(id)).iter();
        let mut tip = base;
        while let Some(kept) = after(tip).find(|&id| holders(id) >= self.holders_needed(log[id].kind)) {
            tip = kept;
        }
        let in_doubt = after(tip).any(|id| holders(id) + self.unknowns(state, reports, id) >= WRITE_QUORUM);
        (!in_doubt || self.has(Flaw::NeverWait)).then_some(Verdict { prev: base, tip })
    }

    fn holders_needed(&self, kind: Kind) -> usize {
        match kind {
            Kind::Small if self.has(Flaw::KeepOnTwo) => 2,
            Kind::Small => 3,
            _ => 4,
        }
    }

    /// How many members may have accepted a log entry, besides those that say so.
    fn unknowns(&self, state: &State, reports: &[Option<Report>; SET_SIZE], id: Id) -> usize {
        let (mut silent, mut forgetful) = (0, false);
        for (server, report) in state.servers.iter().zip(reports) {
            match report {
                None => silent += usize::from(server.member.iter().any(|run| run.has(id))),
                Some(report) => {
                    let other_run = server.member[usize::from(!report.restarted)];
                    forgetful |= other_run.has(id) && !state.log.prepared(report.disk).has(id);
                }
            }
        }
        silent
            + usize::from(forgetful && !self.has(Flaw::TrustRestartedServer) || self.has(Flaw::TrustNobody))
    }

    /// Most recoveries gather their promises in one step. One at a time may be slow: it gets some
    /// promises early, and anything at all can happen before it gets the rest.
    pub(super) fn recovery_steps(&self, state: &State, next: &mut Next<State>) {
        let recovery_entries = state.log.ids().filter(|&id| state.log.is_recovery_entry(id)).count();
        if recovery_entries + usize::from(state.slow_epoch.is_some()) < self.recoveries {
            let promises = state.servers.iter().map(|server| server.disk.promised);
            let epochs = state.log.ids().map(|id| state.log[id].epoch);
            let highest = promises.chain(epochs).chain(state.slow_epoch).max().unwrap_or(0);
            for epoch in 1..=highest + 1 {
                self.finish(state, epoch, false, next);
                if state.slow_epoch.is_none() && self.early_promises > 0 {
                    next.step(format_args!("a slow recovery begins in epoch {epoch}"), |state| {
                        state.slow_epoch = Some(epoch);
                        state.servers.iter_mut().for_each(|server| server.asked = true);
                    });
                }
            }
        }
        let Some(epoch) = state.slow_epoch else { return };
        self.finish(state, epoch, true, next);
        if state.servers_where(|server| server.report.is_some()).count() < self.early_promises {
            for number in state.servers_where(|server| self.would_promise(server, epoch, true)).iter() {
                next.step(format_args!("server {number} promises the slow recovery"), |state| {
                    let server = state.server(number);
                    server.report = Some(server.report());
                    server.disk.promised = epoch;
                });
            }
        }
    }

    fn would_promise(&self, server: &Server, epoch: u8, slow: bool) -> bool {
        let granted =
            !slow || server.report.is_none() && (server.asked || self.has(Flaw::PromiseUnderLateGrants));
        granted && epoch + u8::from(self.has(Flaw::PromiseEpochTwice)) > server.disk.promised
    }

    /// Gathers the promises that are still needed, from any servers that will give them, and decides.
    fn finish(&self, state: &State, epoch: u8, slow: bool, next: &mut Next<State>) {
        let willing = state.servers_where(|server| self.would_promise(server, epoch, slow));
        let early = state.servers_where(|server| slow && server.report.is_some());
        for quorum in Set::quorums(READ_QUORUM) {
            let late = quorum.filter(|number| !early.has(number));
            if !late.iter().all(|number| willing.has(number)) {
                continue;
            }
            let mut reports = state.reports(late);
            for number in quorum.filter(|number| early.has(number)).iter().map(usize::from) {
                reports[number] = state.servers[number].report;
            }
            let Some(Verdict { prev, tip }) = self.decide(state, &reports) else { continue };
            let LogEntry { seq, writes, .. } = state.log[tip];
            let recovery_entry =
                LogEntry { epoch, seq: seq + 1, prev, kind: Kind::RecoveryEntry, writes, accepts: 0 };
            let id = state.log.next_id();
            next.step(
                format_args!("epoch {epoch} hears {quorum:?}: recovery entry {id} keeps {writes:?}"),
                |state| {
                    state.log.push(recovery_entry);
                    late.iter().for_each(|number| state.server(number).disk.promised = epoch);
                    for server in &mut state.servers {
                        server.open = server.open.with(id);
                        if slow {
                            (server.asked, server.report, state.slow_epoch) = (false, None, None);
                        }
                    }
                },
            );
        }
    }
}
