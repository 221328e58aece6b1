//! Routes each query to the part that can answer it.

use sixfold_protocol::admission::Admission;
use sixfold_protocol::audit::{Accounts, Arrears, Bookmark, DebtsOf};
use sixfold_protocol::inventory::Scope;
use sixfold_protocol::machine::LinkId;
use sixfold_protocol::message::{Reply, Surrender};
use sixfold_protocol::query::{Answer, Query, probe_padding};
use sixfold_protocol::{InodeId, Instant, ServerId, SetId};
use sixfold_store::Deferred;

use super::ServerState;
use crate::jobs::Lister;
use crate::sync_point::SyncPoint;
use crate::{Result, frozen, operator, queries, reads};

impl ServerState {
    pub(super) fn handle_query(&mut self, link: LinkId, serial: u64, query: Query) -> Result<()> {
        let is_allowed = self.peering.knows_revocations() || queries::is_harmless(&query);
        if !(is_allowed && self.shard.reads.may_answer(self.sessions.credential(link))) {
            self.outbox.reply(link, Reply::Answer(serial, Answer::Unable));
            return Ok(());
        }
        let mut shown = queries::shown_by(&query, &self.store, self.peering.id().set());
        let answer = match query {
            Query::Greet(greeting) => self.handle_greet(link, &greeting),
            Query::Compare(digests) => queries::compare(&context!(self), &digests),
            Query::Inventory(scope) => {
                return self.list(Lister { link, serial, with_quarantined: false }, scope);
            }
            Query::Inspect(inodes) => queries::inspect_all(&mut context!(self), link, inodes)?,
            Query::RecoveryEntry(inode) => queries::recovery_entry(&mut context!(self), inode)?,
            Query::Copy(inode, oldest, want) => {
                return self.shard.reads.copy(&mut context!(self), link, serial, inode, oldest, want);
            }
            Query::CopyMany(wanted) => {
                let read = reads::copy_many(&mut context!(self), wanted)?;
                return self.answer_once_read(link, serial, read, shown);
            }
            Query::Owed(cursor) => {
                let read = self.store.owed_from(cursor.into());
                let read = read.map(|(owed, next)| Answer::Owed(owed, next.map(Into::into)));
                return self.answer_once_read(link, serial, read, shown);
            }
            Query::Eras(dead) => self.handle_dead_eras(dead)?,
            Query::Cut(era, step) => self.handle_cut(era, step)?,
            Query::Frozen(..) if !self.admission.serves(self.sessions.host(link).is_some()) => Answer::Unable,
            Query::Frozen(inode, era) => frozen::find(&mut context!(self), inode, era)?
                .map_or(Answer::Unable, |found| Answer::Frozen(Box::new(found))),
            Query::Kept(inode, era) => Answer::Frozen(Box::new(frozen::kept(&mut self.store, inode, era)?)),
            Query::Held(eras, from) if self.peering.is_own_store_intact() => {
                let read =
                    self.store.held_alone(eras, from).map(|(stripes, next)| Answer::Held(stripes, next));
                return self.answer_once_read(link, serial, read, shown);
            }
            Query::Held(..) => Answer::Unable,
            Query::Reading(era, was_refused) => {
                self.readers.note(era, was_refused, self.store.ledger().eras(), self.now);
                Answer::Done
            }
            Query::Readers => Answer::Readers(self.readers.stays(self.store.ledger().eras(), self.now)),
            Query::ExpectRoom(is_expected) => {
                self.room.expect_snapshot(is_expected, self.now);
                Answer::Done
            }
            Query::ReadFrozen(inode, at, want) => {
                return self.shard.reads.read_frozen(&mut context!(self), link, serial, inode, at, want);
            }
            Query::Uses(told) => self.handle_uses(told),
            Query::Health => Answer::Health(Box::new(self.health())),
            Query::Activity => {
                let health = self.health();
                operator::activity(&context!(self), health, &self.shard.locks, self.release)
            }
            Query::Claims(inode) => Answer::Claims(self.shard.locks.claims(inode, self.now)),
            Query::Report(usage) => self.sessions.keep_report(link, usage, self.now),
            Query::AntiEntropy => operator::request_pass(&mut self.shard.backlog, &mut self.store),
            Query::Superblock => {
                Answer::Greeting(Box::new(self.peering.greeting(&self.store, &*self.signer)))
            }
            Query::Holdings(scope) => {
                return self.list(Lister { link, serial, with_quarantined: true }, scope);
            }
            Query::KeepCopy(order) => Answer::KeptCopy(self.store.keep_copy(order)),
            Query::Salvage(plan) if self.peering.agree_to(plan) => Answer::Done,
            Query::Salvage(_) => Answer::Unable,
            Query::GiveUp(_) | Query::EndDispute(_) if self.peering.salvage().is_some() => Answer::Unable,
            Query::GiveUp(shown) if self.shard.backlog.give_up(shown) => {
                self.peering.note_holding(false);
                Answer::Done
            }
            Query::EndDispute(number) if !self.peering.is_holding() => {
                self.peering.end_dispute(number);
                self.review_voting();
                Answer::Done
            }
            Query::GiveUp(_) | Query::EndDispute(_) => Answer::Unable,
            Query::Admit if self.peering.waive_inquiry() => {
                self.review_voting();
                Answer::Done
            }
            Query::Admit => Answer::Unable,
            Query::Testimony => {
                // The asker relies on a new timeline being kept, which is logged under the counter's id.
                shown = SyncPoint::of(&self.store, &[InodeId::counter(self.peering.id().set())]);
                let testify = |host: ServerId| {
                    Box::new(self.peering.testify(
                        host.set(),
                        &self.store,
                        self.accounts(link, host.set()),
                        self.now,
                    ))
                };
                self.sessions.host(link).map(testify).map_or(Answer::Unable, Answer::Testimony)
            }
            Query::Ledger(from) => {
                return self.answer_once_read(
                    link,
                    serial,
                    self.store.ledger().page(from).map(Answer::Ledger),
                    shown,
                );
            }
            Query::Debts(DebtsOf { set, since, from }) => {
                let since = since.filter(|it| it.connection == (self.peering.boot(), link.0));
                let read = self.store.ledger().debts().page(set, since.map(|it| it.count), from);
                return self.answer_once_read(link, serial, read.map(Answer::Debts), shown);
            }
            Query::Arrears(debts) if self.peering.is_own_store_intact() => {
                let (read, is_mending) = (
                    self.store.ledger().arrears(self.peering.id().set(), debts),
                    self.peering.is_mending_here(),
                );
                let read = read.map(move |arrears| Answer::Arrears(Arrears { is_mending, ..arrears }));
                return self.answer_once_read(link, serial, read, shown);
            }
            Query::Arrears(_) => Answer::Unable,
            Query::Stints { slot, back_from } => {
                Answer::Stints(self.peering.stints(&self.store, slot, back_from))
            }
            Query::Evict(client) => self.handle_evict(client),
            Query::Probe(_) => self.handle_probe(link),
            Query::Surrender(surrender) => self.handle_surrender(link, surrender),
        };
        self.shard.reads.answer(&mut context!(self), link, serial, answer, shown);
        Ok(())
    }

    fn accounts(&self, link: LinkId, asker: SetId) -> Accounts {
        let count = self.store.ledger().debts().latest(asker);
        let is_admitted = self.peering.admission() == Admission::Admitted;
        Accounts {
            latest: Bookmark { connection: (self.peering.boot(), link.0), count },
            now: self.now,
            audited_through: if is_admitted { self.audit.paid_through().min(self.now) } else { Instant(0) },
        }
    }

    fn answer_once_read(
        &mut self,
        link: LinkId,
        serial: u64,
        read: Deferred<Answer>,
        mut shown: SyncPoint,
    ) -> Result<()> {
        let answer = if !read.needs_disk() {
            read.load()?
        } else if self.shard.jobs.add_answer(link, serial, read, std::mem::take(&mut shown)) {
            return Ok(());
        } else {
            Answer::Unable
        };
        self.shard.reads.answer(&mut context!(self), link, serial, answer, shown);
        Ok(())
    }

    fn list(&mut self, lister: Lister, scope: Scope) -> Result<()> {
        if !self.shard.jobs.add_inventory(lister, self.store.inventory_rows(scope)) {
            self.outbox.reply(lister.link, Reply::Answer(lister.serial, Answer::Unable));
        }
        Ok(())
    }

    fn handle_probe(&mut self, link: LinkId) -> Answer {
        self.sessions.note_healer(link);
        let (disk_time, sync_age) = (self.shard.jobs.disk_time(self.now), self.shard.jobs.sync_age(self.now));
        let (boot, slowest) = (self.peering.boot(), self.findings.slowest);
        Answer::Probed { boot, disk_time, sync_age, slowest, padding: probe_padding() }
    }

    /// A false surrender would let a writer past a client that still reads from its cache, so only a peer is believed.
    fn handle_surrender(&mut self, link: LinkId, surrender: Surrender) -> Answer {
        if self.peer_on(link).is_none() {
            return Answer::Unable;
        }
        self.stats.surrenders += 1;
        self.sessions.surrender(surrender, self.now);
        Answer::Done
    }
}
