//! What a client may say to a server.

use super::entry::{entry, is_within_bounds, key, metadata, stripes};
use super::reply::signed;
use super::{
    Checked, Invalid, Payloads, REFERENCES_MAX, Sender, TEXT_BYTES_MAX, count, ensure, in_set, range,
};
use crate::access::{Principal, Role};
use crate::activity::{FileLockWait, FileUsage, LostLock, ProgramUsage, Usage};
use crate::chronicle::Chronicle;
use crate::generation::{Greeting, History, Superblock};
use crate::inventory::{SCOPE_BUCKETS_MAX, Scope};
use crate::ledger::BORROWED_MAX;
use crate::ledger::{OWN_RECEIPTS_MAX, PAGE_RECEIPTS_MAX};
use crate::message::{
    BulkFetch, Forward, HeldAdvisoryLocks, Hello, InodeRequest, Lease, Lock, Mode, Needed, Request, Want,
};
use crate::query::{BUCKETS, COPIES_MAX, INSPECT_MAX, Query, bucket_of};
use crate::read_lease::Part;
use crate::reference::{Change, Flags, Notice};
use crate::relay::{Offer, Question, Subject};
use crate::snapshot::{Cut, Eras, PAUSE_MAX, SNAPSHOTS_MAX};
use crate::timing::LEASE_MAX;
use crate::{ClientId, InodeId, SetId};

/// What to do with a request.
#[derive(Debug, PartialEq, Eq)]
pub enum Verdict {
    /// Pass it on to the server.
    Allow,
    /// Drop it, and keep the session: an honest client may have sent it.
    Ignore,
    /// End the session, for this reason.
    Refuse(Invalid),
}

/// Checks the requests that arrive on one connection.
#[derive(Clone, Debug)]
pub struct Validator {
    principal: Principal,
    set: SetId,
    /// The client that the connection's hello named.
    client: Option<ClientId>,
}

impl Validator {
    /// For a connection from the holder of `principal` to a server of `set`.
    pub fn new(principal: Principal, set: SetId) -> Self {
        Self { principal, set, client: None }
    }

    /// Decides on the connection's next request. `P` checks the parts that are the state machine's.
    pub fn judge<P: Payloads>(&mut self, request: &Request) -> Verdict {
        let sender = Sender { role: self.principal.role, client: self.client };
        let checked = match request {
            Request::Hello(hello) => self.hello(hello),
            Request::Ping(asked) => lease(asked),
            Request::Goodbye
            | Request::EndVouch
            | Request::RenewReadLeases(_)
            | Request::Stints { slot: _, back_from: _ } => Ok(()),
            Request::References { serial: _, references } => {
                count("the number of references in a message", references.len(), REFERENCES_MAX).and_then(
                    |()| {
                        references.iter().try_for_each(|&(inode, flags)| {
                            ensure(Flags::all().contains(flags), "a reference has an unknown flag")?;
                            in_set(self.set, inode)
                        })
                    },
                )
            }
            Request::HeldAdvisoryLocks(HeldAdvisoryLocks { issued: _, serials }) => {
                count("the number of file locks held", serials.len(), HeldAdvisoryLocks::MAX)
            }
            Request::Inode(inode, request) => {
                let verdict =
                    in_set(self.set, *inode).and_then(|()| inode_request::<P>(sender, *inode, request));
                return verdict.unwrap_or_else(Verdict::Refuse);
            }
            Request::Surrender(server, surrender) => sender
                .is("a surrendered lease", surrender.client)
                .and_then(|()| ensure(server.set() == self.set, "a peer is of another set")),
            // A server's credential lies on a machine that all can reach, and no server needs these.
            Request::Query(
                _,
                Query::KeepCopy(_)
                | Query::Salvage(..)
                | Query::GiveUp(_)
                | Query::EndDispute(_)
                | Query::Admit
                | Query::Evict(_),
            ) => sender
                .needs(Role::Admin)
                .and_then(|()| ensure(sender.role == Role::Admin, "a server may neither salvage nor evict")),
            Request::Query(_, Query::Arrears(own))
                if (1..=OWN_RECEIPTS_MAX).contains(&own.len())
                    && own.iter().all(|it| self.own(it.client).is_ok()) =>
            {
                Ok(())
            }
            Request::Query(_, asked) => sender.needs(asked.role()).and_then(|()| query(self.set, asked)),
            Request::BulkFetch(BulkFetch { client, inode, serial: _, at: _, stripes: wanted }) => self
                .own(*client)
                .and_then(|()| in_set(self.set, *inode))
                .and_then(|()| stripes(wanted, Want::STRIPES_MAX)),
        };
        checked.map_or_else(Verdict::Refuse, |()| Verdict::Allow)
    }

    /// The server compares the volume, the server and the serial with what it knows.
    fn hello(&mut self, hello: &Hello) -> Checked {
        let Hello {
            volume: _,
            server: _,
            client,
            serial: _,
            host,
            name,
            read_only,
            release: _,
            borrowed,
            is_home: _,
        } = hello;
        count("the number of borrowed receipts", borrowed.len(), BORROWED_MAX)?;
        ensure(self.client.is_none(), "a connection has only one hello")?;
        self.own(*client)?;
        if !read_only {
            Sender { role: self.principal.role, client: None }.needs(Role::Client)?;
        }
        if host.is_some_and(|host| self.principal.role != Role::Server(host)) {
            return Err(Invalid::ForeignHost(self.principal.role));
        }
        count("the length of a client's name", name.len(), TEXT_BYTES_MAX)?;
        self.client = Some(*client);
        Ok(())
    }

    fn own(&self, client: ClientId) -> Checked {
        if self.principal.client_id(client.0) == client { Ok(()) } else { Err(Invalid::ForeignId(client)) }
    }
}

pub(super) fn lease(Lease { from: _, lasts }: &Lease) -> Checked {
    ensure(*lasts <= LEASE_MAX, "a lease is too long")
}

/// Grants, versions and epochs mean something only beside the server's own, so the server compares those.
fn inode_request<P: Payloads>(
    sender: Sender,
    inode: InodeId,
    request: &InodeRequest,
) -> Result<Verdict, Invalid> {
    // Every create on a set depends on its counter, so clients only ask the counter's home for numbers.
    if inode.is_counter()
        && !matches!(
            request,
            InodeRequest::Forward(_) | InodeRequest::ReturnLease(..) | InodeRequest::SpareLease(_)
        )
    {
        sender.needs(Role::Admin)?;
    }
    match request {
        InodeRequest::Lock(asked) => lock(sender, asked)?,
        InodeRequest::Yield(_) | InodeRequest::Release { confirm: _ } => {}
        InodeRequest::RequestPromise { grant: _, epoch: _ } => sender.needs(Role::Client)?,
        InodeRequest::Append { entry: share, committed: _ } => {
            sender.needs(Role::Client)?;
            // A receipt in another's name would hide a loss from that client. Only a home runs others' writes.
            if !matches!(sender.role, Role::Server(_)) {
                let debts = share.change.debts.iter().map(|(_, debt)| debt);
                share
                    .change
                    .receipts
                    .iter()
                    .chain(debts)
                    .try_for_each(|it| sender.is("a receipt", it.client))?;
            }
            if !(is_within_bounds(share) && entry::<P>(share)?) {
                return Ok(Verdict::Ignore);
            }
        }
        // A reader passes on what its grants showed, but only a writer is believed.
        InodeRequest::Committed(_) | InodeRequest::CatchUp if sender.role == Role::ReadOnly => {
            return Ok(Verdict::Ignore);
        }
        InodeRequest::Committed(_) | InodeRequest::CatchUp => {}
        InodeRequest::Heeded(_) | InodeRequest::Heeding(_) => {}
        InodeRequest::Notify(sent) => notify::<P>(sender, sent)?,
        InodeRequest::Unnoticed(_, change) => sender.needs(Role::Client).and_then(|()| of_entries(change))?,
        InodeRequest::ReturnLease(returned, _) => part(returned)?,
        InodeRequest::SpareLease(_) => {}
        InodeRequest::Forward(forwarded) => forward::<P>(sender, inode, forwarded)?,
        InodeRequest::Fetch { serial: _, at: _, want: wanted } => want(wanted)?,
        InodeRequest::OfferRelay(Offer { grant: _, sources: _ }) => sender.needs(Role::Client)?,
        InodeRequest::Attest(_, asked) => {
            sender.needs(if asked.subject == Subject::Revocations {
                Role::ReadOnly
            } else {
                Role::Client
            })?;
            question(asked)?;
        }
        InodeRequest::Relayed(_, relayed) => relayed.iter().try_for_each(|relayed| signed::<P>(relayed))?,
    }
    Ok(Verdict::Allow)
}

const READERS_QUESTIONS: [Flags; 4] = [Flags::WRITES, Flags::SHARES, Flags::EXCLUDES, Flags::UNLOCKS];

/// A reader may ask who writes a program, or locks a file. It may also repeat a notice, which the server compares with its copy.
fn notify<P: Payloads>(sender: Sender, sent: &Notice) -> Checked {
    let is_question = sent.value.is_none() && READERS_QUESTIONS.contains(&sent.change.concerns);
    let is_repeat =
        sent.value.is_some() && sent.change == Change::UNKNOWN && !sent.is_race && sent.recipient.is_none();
    if !(is_question || is_repeat) {
        sender.needs(Role::Client)?;
    }
    notice::<P>(sent)
}

pub(super) fn notice<P: Payloads>(
    Notice { serial: _, change, value, is_race: _, recipient }: &Notice,
) -> Checked {
    let Some((_, value)) = value else {
        let is_known = [Flags::ATTRIBUTES, Flags::SIZE, Flags::PLACE, Flags::RUNS].contains(&change.concerns)
            || READERS_QUESTIONS.contains(&change.concerns);
        return ensure(is_known, "an announcement is for the wrong flags");
    };
    ensure(recipient.is_none(), "a log entry's notice is for one client")?;
    of_entries(change).and_then(|()| metadata::<P>(value)).map(drop)
}

pub(super) fn of_entries(Change { concerns, author: _ }: &Change) -> Checked {
    ensure(Flags::OF_ENTRIES.contains(*concerns), "a log entry's notice is for the wrong flags")
}

/// A ticket names no client, and the server turns away one that would overtake a long wait.
fn lock(sender: Sender, Lock { term: _, ticket: _, mode, fragments }: &Lock) -> Checked {
    sender.needs(match mode {
        Mode::Shared => Role::ReadOnly,
        Mode::Exclusive => Role::Client,
    })?;
    match fragments {
        Some(Needed::Stripes(needed)) => {
            range("the number of stripes with a grant", needed, Needed::STRIPES_MAX)
        }
        Some(Needed::Tail) | None => Ok(()),
    }
}

/// The home shortens a deadline that is too far off, and `confirmed` bears only on the sender's cached reply.
fn forward<P: Payloads>(sender: Sender, inode: InodeId, forward: &Forward) -> Checked {
    let Forward {
        serial: _,
        id,
        op: forwarded,
        in_doubt: _,
        confirmed: _,
        seen: _,
        start_by: _,
        lease_from: _,
        reaches_five: _,
        is_clean: _,
        park_for: _,
        receipt: _,
        due_at: _,
    } = forward;
    sender.is("a forwarded operation", id.client)?;
    // An operation that the home has kept was checked for this inode when it came.
    if forwarded.is_empty() { Ok(()) } else { P::check_op(inode, forwarded, sender) }
}

pub(super) fn part(part: &Part) -> Checked {
    match part {
        Part::Whole | Part::Stable => Ok(()),
        Part::Item(item) => key(item, 0),
    }
}

pub(super) fn question(Question { boot: _, serial: _, subject }: &Question) -> Checked {
    match subject {
        Subject::Data(_, wanted) | Subject::FrozenData(_, wanted) => want(wanted),
        Subject::State | Subject::Revocations | Subject::Frozen(_) => Ok(()),
    }
}

fn want(want: &Want) -> Checked {
    match want {
        // A bound may be the successor of a key, which is one byte longer. The server finds nothing in a
        // range that runs backwards.
        Want::Items(keys) => [&keys.start, &keys.end].into_iter().try_for_each(|bound| key(bound, 1)),
        Want::Fragments(wanted) => stripes(wanted, Want::STRIPES_MAX),
        Want::Extents(_) => Ok(()),
    }
}

fn query(set: SetId, query: &Query) -> Checked {
    match query {
        Query::Health
        | Query::AntiEntropy
        | Query::Activity
        | Query::Evict(_)
        | Query::Probe(_)
        | Query::Superblock
        | Query::Testimony
        | Query::Ledger(_)
        | Query::Debts(_)
        | Query::Stints { slot: _, back_from: _ }
        | Query::Surrender(_)
        | Query::KeepCopy(_)
        | Query::GiveUp(_)
        | Query::EndDispute(_)
        | Query::Admit
        | Query::Salvage(..) => Ok(()),
        Query::Arrears(debts) => count("the number of debts", debts.len(), PAGE_RECEIPTS_MAX),
        Query::Greet(said) => greeting(said),
        Query::Compare(digests) => {
            ensure(digests.len() == BUCKETS, "a comparison lacks a digest for each bucket")
        }
        Query::Inventory(Scope { buckets: asked, from })
        | Query::Holdings(Scope { buckets: asked, from }) => {
            count("the number of buckets to list", asked.len(), SCOPE_BUCKETS_MAX)?;
            let is_in_first = |from| asked.first() == Some(&bucket_of(from));
            ensure(from.is_none_or(is_in_first), "a listing begins outside its first bucket")?;
            buckets(asked)
        }
        Query::Inspect(inodes) => {
            count("the number of inodes to inspect", inodes.len(), INSPECT_MAX)?;
            inodes.iter().try_for_each(|inode| in_set(set, *inode))
        }
        Query::Copy(inode, _, wanted) | Query::ReadFrozen(inode, _, wanted) => {
            in_set(set, *inode).and_then(|()| want(wanted))
        }
        Query::CopyMany(reads) => {
            count("the number of reads", reads.len(), COPIES_MAX)?;
            reads.iter().try_for_each(|read| in_set(set, read.inode).and_then(|()| want(&read.want)))?;
            let bytes = reads.iter().filter_map(|read| read.want.credit()).sum();
            count("the bytes of fragments", bytes, Want::STRIPES_MAX as usize * crate::FRAGMENT)
        }
        Query::Owed(cursor) => count("the length of a cursor", cursor.len(), 64),
        Query::Eras(told) => eras(told),
        Query::Cut(_, Cut::Announce(pause)) => ensure(*pause <= PAUSE_MAX, "a cut's pause is too long"),
        Query::Cut(_, Cut::Close | Cut::Open)
        | Query::Reading(..)
        | Query::Readers
        | Query::ExpectRoom(_)
        | Query::Uses(_) => Ok(()),
        Query::Held(eras, _) => ensure(!eras.is_empty(), "no era is given"),
        Query::RecoveryEntry(inode)
        | Query::Claims(inode)
        | Query::Frozen(inode, _)
        | Query::Kept(inode, _) => in_set(set, *inode),
        Query::Report(report) => usage(report),
    }
}

/// A catalog that has been restored can list snapshots beside those that the servers know, so they may know twice as many.
pub(super) fn eras(Eras { newest: _, decided, live }: &Eras) -> Checked {
    count("the number of snapshots", live.len(), 2 * SNAPSHOTS_MAX)?;
    ensure(live.last().is_none_or(|last| last < decided), "a snapshot's era is not decided")
}

/// The server that is greeted checks the signatures, if it comes to rely on them.
pub(super) fn greeting(
    Greeting { boot: _, votes: _, batches: _, superblock, standing: _, evicted }: &Greeting,
) -> Checked {
    count("the number of evicted clients", evicted.len(), Greeting::EVICTED_MAX)?;
    ensure(evicted.is_sorted_by(|a, b| a < b), "evicted clients are out of order, or repeated")?;
    let Superblock {
        loss: _,
        history,
        peers,
        last_pass: _,
        matched_runs: _,
        chronicle: told,
        stint_signatures,
        timelines: _,
        salvage: _,
        leftover: _,
        disputes: _,
        held_since: _,
        outlived_by: _,
    } = superblock;
    chronicle(told)?;
    let mut histories = peers.iter().chain([history]);
    for signature in histories.clone().map(|it| &it.signature).chain(stint_signatures).flatten() {
        count("the length of a signature", signature.len(), History::SIGNATURE_BYTES_MAX)?;
    }
    histories.try_for_each(|History { runs, unlisted_through: _, signature: _ }| {
        count("the number of runs in a history", runs.len(), History::RUNS_MAX)
    })
}

pub(super) fn chronicle(Chronicle { stints }: &Chronicle) -> Checked {
    stints.iter().try_for_each(|stints| {
        count("the number of stints in a chronicle", stints.len(), Chronicle::STINTS_MAX)?;
        ensure(stints.is_sorted_by(|a, b| a.number < b.number), "stints are out of order, or repeated")
    })
}

pub(super) fn buckets(buckets: &[u16]) -> Checked {
    ensure(buckets.is_sorted_by(|a, b| a < b), "buckets are out of order, or repeated")?;
    ensure(buckets.last().is_none_or(|last| usize::from(*last) < BUCKETS), "there is no such bucket")
}

pub(super) fn usage(usage: &Usage) -> Checked {
    let Usage {
        span,
        latency: _,
        failures: _,
        read_bytes: _,
        written_bytes: _,
        files,
        waits,
        lost_locks,
        programs,
    } = usage;
    ensure(!span.is_zero(), "a report covers no time")?;
    count(
        "the number of lines in a report",
        files.len().max(waits.len()).max(lost_locks.len()).max(programs.len()),
        Usage::LISTED_MAX,
    )?;
    for FileLockWait { inode: _, pid: _, time: _ } in waits {}
    for ProgramUsage { uid: _, command, requests: _, read_bytes: _, written_bytes: _ } in programs {
        count("the length of a name in a report", command.len(), Usage::COMMAND_BYTES_MAX)?;
    }
    for LostLock { inode: _, path, pid: _, command } in lost_locks {
        count("the length of a name in a report", path.len().max(command.len()), Usage::PATH_BYTES_MAX)?;
    }
    files.iter().try_for_each(|FileUsage { inode: _, path, requests: _, time: _ }| {
        count("the length of a path in a report", path.len(), Usage::PATH_BYTES_MAX)
    })
}
