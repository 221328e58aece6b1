//! The beginning and the end of sessions, which concern the shard and the limits too.

use sixfold_protocol::access::CredentialPrefix;
use sixfold_protocol::admission::Admission;
use sixfold_protocol::generation::Synced;
use sixfold_protocol::level::Stage;
use sixfold_protocol::machine::{Action, LinkId};
use sixfold_protocol::message::{Hello, InodeReply, Lease, Reply};
use sixfold_protocol::progress::{Progress, SetProgress};
use sixfold_protocol::query::Answer;
use sixfold_protocol::reference::{Flags, Notice};
use sixfold_protocol::timing::vouch_under;
use sixfold_protocol::{ClientId, InodeId, OpId, ServerId, unless_planted};

use super::{NOT_OPEN, ServerState};
use crate::laggards::Findings;
use crate::peer_limits::Resource;

impl ServerState {
    pub(super) fn handle_hello(&mut self, link: LinkId, hello: Hello) {
        if let Err(reason) = self.sessions.check(&hello) {
            return self.reject(link, reason);
        }
        if let Err(too_old) =
            unless_planted!(self.stage.admits(hello.release), "upgrade-welcome-any-release", Ok(()))
        {
            return self.reject(link, too_old.to_string());
        }
        if self.evictions.has(hello.client) {
            return self.turn_out(link);
        }
        // A new session shows that the client has stopped trusting the grants of its earlier ones. But a home's clients
        // may still trust the read leases that it gave under those grants, so its grants stay until their lease ends.
        for earlier in self.sessions.links_of(hello.client) {
            self.close(earlier);
            self.sessions.end_vouch(earlier, self.now);
            // It may still be dropping its pages.
            self.sessions.references.keep_only_of_all(earlier, Flags::KEEPS | Flags::PAGES);
            if unless_planted!(hello.host.is_none(), "lease-08-free-a-homes-grants-at-its-new-session", true)
            {
                self.shard.locks.release_all(earlier, &mut self.outbox);
            }
        }
        if self.charge(link, hello.client.credential(), Resource::Sessions, 1) {
            let awaits = (!hello.does_upkeep()).then(|| self.audit.note_hello(self.now));
            self.sessions.add(link, hello, awaits, self.now);
            self.welcome_if_ready(link);
        }
    }

    pub(super) fn welcome_all_that_are_ready(&mut self) {
        self.sessions.waiting().into_iter().for_each(|link| self.welcome_if_ready(link));
    }

    fn welcome_if_ready(&mut self, link: LinkId) {
        // A store that falls short of the marks gives its peers time to say the same.
        let accuses = |witness| self.peering.is_accused_by(witness);
        if self
            .sessions
            .awaited_audit(link)
            .is_some_and(|hello| !self.audit.has_checked(hello, self.now, accuses))
        {
            return;
        }
        // The newcomer must be told the same as the others were last told, or it might miss the next change.
        self.room.announce_change(&self.store, &self.sessions, &mut self.outbox, self.now);
        if self.sessions.open_if_ready(link, self.now) {
            self.outbox.reply(link, Reply::Space(self.room.space(&self.store, self.now)));
            self.outbox.reply(link, Reply::Participation(self.peering.participation()));
            if self.admission != Admission::Admitted {
                self.outbox.reply(link, Reply::Admission(self.admission));
            }
            self.send_lineage(link, Some(self.told.told_max(self.sessions.client(link))));
            if self.findings.reported.is_some() {
                self.outbox.reply(link, Reply::Lagging(self.findings.reported));
            }
            self.send_eras(link);
            self.send_overdrawn(link);
            self.outbox.reply(link, Reply::Welcome);
        }
    }

    pub(super) fn handle_ping(&mut self, link: LinkId, mut lease: Lease) {
        if let Some(host) = self.sessions.host(link) {
            lease.lasts = self.findings.lease_for(host, self.sessions.is_healer(link), lease.lasts);
        }
        if !self.sessions.renew(link, lease, self.now) {
            return self.reject(link, NOT_OPEN.into());
        }
        let (clock, ticket) = (self.now, self.shard.locks.ticket_clock(self.now));
        let (disk_time, sync_age) = (self.shard.jobs.disk_time(clock), self.shard.jobs.sync_age(clock));
        let (batches, queue) = (self.store.synced_batches(), self.queue);
        self.told.note(self.sessions.client(link), batches);
        let wanted = vouch_under(queue).min(self.shard.notices.longest_vouch(&context!(self), link));
        let vouches_for = self.sessions.vouch_for(link, wanted, self.now);
        let lacks_peers = self.sessions.lacks_peers(self.now) || self.sessions.has_garbage_backlog();
        let pong = Reply::Pong {
            lease,
            clock,
            ticket,
            disk_time,
            sync_age,
            batches,
            queue,
            vouches_for,
            lacks_peers,
            progress: self.progress(),
            home_queue: self.of_home.queue,
            missed: self.of_home.missed,
        };
        self.outbox.reply(link, pong);
    }

    fn progress(&self) -> Option<Progress> {
        let chronicle = self.lineage.chronicle.as_ref().filter(|_| self.peering.votes())?;
        Some(Progress {
            stint: chronicle.latest()[self.peering.id().slot()],
            synced: Synced { boot: self.lineage.boot, batches: self.store.synced_batches() },
            receipt: self.told.newest_receipt,
        })
    }

    /// Empties the outbox. A mount's own receipts cover what the acknowledgements of its log entries rest on.
    pub(super) fn flush(&mut self, actions: &mut Vec<Action>) {
        let mut progress = SetProgress::default();
        progress[self.peering.id().slot()] = self.progress();
        let needs = |link, reply: &Reply| match reply {
            Reply::Inode(_, InodeReply::Accepted(..)) => self.sessions.host(link).is_some(),
            Reply::Inode(_, InodeReply::Granted(..) | InodeReply::CaughtUp(_) | InodeReply::Notice(..)) => {
                true
            }
            _ => false,
        };
        self.informed.pass_on(progress, needs, self.outbox.drain(), actions);
    }

    pub(super) fn handle_findings(&mut self, findings: Findings) {
        let before = std::mem::replace(&mut self.findings, findings);
        findings.log_change_from(before);
        if findings.reported != before.reported {
            self.stats.lag_reports += u64::from(findings.reported.is_some());
            for link in self.sessions.open_links() {
                self.outbox.reply(link, Reply::Lagging(findings.reported));
            }
        }
    }

    pub(super) fn peer_on(&self, link: LinkId) -> Option<ServerId> {
        self.sessions.host(link).filter(|host| self.peering.is_peer(*host))
    }

    /// Ends the session instead, and returns false, if its credential would pass a limit.
    pub(super) fn charge(
        &mut self,
        link: LinkId,
        credential: CredentialPrefix,
        what: Resource,
        count: usize,
    ) -> bool {
        let payer = (credential, self.sessions.host(link).is_some());
        let charged = self.limits.charge(payer, what, count, &self.sessions, &self.shard.locks);
        charged.map_err(|reason| self.reject(link, reason)).is_ok()
    }

    /// The client may not hear of its eviction, and may still trust its cache, so its grants outlive the session.
    pub(super) fn handle_evict(&mut self, client: ClientId) -> Answer {
        // A server whose own client was evicted could neither heal nor execute.
        let links = self.sessions.links_of(client);
        if links.iter().any(|link| self.sessions.host(*link).is_some()) || !self.evictions.add(client) {
            return Answer::Unable;
        }
        tracing::warn!(%client, "evicting a client");
        links.into_iter().for_each(|link| self.turn_out(link));
        Answer::Done
    }

    /// A release that is shut out keeps its grants until its lease ends, like any whose connection breaks.
    pub(crate) fn handle_stage(&mut self, stage: Stage) {
        let stage = stage.joined_with(self.stage);
        self.stage = stage;
        for link in [self.sessions.open_links(), self.sessions.waiting()].concat() {
            if let Some(Err(too_old)) = self.sessions.hello(link).map(|hello| stage.admits(hello.release)) {
                self.reject(link, too_old.to_string());
            }
        }
    }

    pub(super) fn turn_out(&mut self, link: LinkId) {
        self.outbox.reply(link, Reply::Evicted);
        self.close(link);
    }

    pub(super) fn reject(&mut self, link: LinkId, reason: String) {
        tracing::warn!(reason, "turned a client away");
        self.outbox.reply(link, Reply::Rejected(reason));
        self.close(link);
    }

    pub(super) fn close(&mut self, link: LinkId) {
        self.outbox.close(link);
        self.handle_closed(link);
    }

    /// The session stops waiting for locks. It keeps those that it holds, which its client may still trust.
    pub(crate) fn handle_closed(&mut self, link: LinkId) {
        self.sessions.close(link);
        self.shard.locks.stop_waiting_for_all(link);
        self.shard.relays.handle_closed(link);
    }

    pub(super) fn handle_references(
        &mut self,
        link: LinkId,
        serial: Option<u64>,
        references: Vec<(InodeId, Flags)>,
    ) {
        let is_new = |(inode, flags): &&(InodeId, Flags)| {
            !flags.is_empty() && self.sessions.references.flags(link, *inode).is_empty()
        };
        let added = references.iter().filter(is_new).count();
        if self.charge(link, self.sessions.credential(link), Resource::OpenRefs, added) {
            self.sessions.update_references(link, references, serial.is_some());
            if let Some(serial) = serial {
                self.outbox.reply(link, Reply::Referenced(serial));
            }
        }
    }

    pub(super) fn handle_notify(
        &mut self,
        link: LinkId,
        inode: InodeId,
        notice: Notice,
    ) -> crate::Result<()> {
        let id = OpId { client: self.sessions.client(link), counter: notice.serial };
        self.shard.notices.send(&mut context!(self), link, inode, notice)?;
        if self.shard.notices.is_overdue(&context!(self), id) {
            self.drop_silent_holders();
        }
        Ok(())
    }

    pub(super) fn drop_silent_holders(&mut self) {
        for (link, inode) in self.shard.notices.take_overdue(&mut context!(self)) {
            if self.sessions.drop_reference(link, inode) {
                tracing::warn!(
                    "{} has not heeded a change of a file that it has open",
                    self.sessions.name(link)
                );
            }
            if self.sessions.is_open(link) {
                self.outbox.reply_about(link, inode, InodeReply::Dropped);
            }
        }
    }

    /// Drops all that is left of a session whose client has said goodbye, or has been silent for several leases.
    pub(super) fn forget(&mut self, link: LinkId) {
        self.close(link);
        self.shard.locks.release_all(link, &mut self.outbox);
        self.sessions.remove(link);
        self.informed.sweep(|other| other != link);
    }
}
