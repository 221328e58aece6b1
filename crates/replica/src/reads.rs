//! Sending data back: items and fragments to clients, and answers to the queries of peers and operators.
//!
//! A read needs no lock, because it names its version. It gets exactly that version or nothing, and nothing from a
//! partial copy.
//!
//! An answer to a query shows only what would survive a power cut, because the asker may count this copy as one of four
//! or five and throw its own away. The answer is worked out at once, and then held back until all that it shows is
//! synced. So an inode that is written without a pause delays it by only a sync or two.

use std::collections::VecDeque;
use std::time::Duration;

use sixfold_protocol::access::CredentialPrefix;
use sixfold_protocol::hash::HashMap;
use sixfold_protocol::machine::LinkId;
use sixfold_protocol::message::{BulkFetch, Data, InodeReply, Reply, Want};
use sixfold_protocol::query::{Answer, Wanted};
use sixfold_protocol::relay::{Finding, Question, Subject};
use sixfold_protocol::{ClientId, InodeId, Instant, Version, wire};
use sixfold_store::{At, Deferred, Store};

use crate::context::Context;
use crate::jobs::JobQueue;
use crate::sync_point::SyncPoint;
use crate::{Limits, Result, frozen, invariants, queries};

/// Bounds the work for answers that wait while the disk is stuck. [`Limits::answer_bytes`] bounds their memory.
const HELD_ANSWERS_MAX: usize = 512;
/// A page's size is known only once it has been read, and one item may take megabytes. So only
/// this many pages of an inode are read at a time.
const PAGES_AT_ONCE: usize = 2;
/// An answer to many reads ends once it has this much.
const COPIES_BYTES_MAX: usize = 2 << 20;
const LARGE_READ_FRAGMENTS: u64 = 64;

#[derive(Default)]
pub(crate) struct Reads {
    limits: Limits,
    /// By credential, the reads that wait for the disk. They count even after their sessions have ended.
    on_disk: HashMap<CredentialPrefix, usize>,
    /// By credential, the bytes of items and answers that have been sent since the last tick.
    answer_bytes: HashMap<CredentialPrefix, usize>,
    /// Reads that need the disk, and have not been handed out as jobs yet.
    queued: VecDeque<Queued>,
    pages: HashMap<InodeId, Pages>,
    held: Vec<HeldAnswer>,
    held_bytes: usize,
}

/// The reads of one inode's items that need the disk.
#[derive(Default)]
struct Pages {
    under_way: usize,
    waiting: VecDeque<Queued>,
}

pub(crate) struct Queued {
    pub reader: ReadRequest,
    pub read: Deferred<Data>,
    pub queue: JobQueue,
    pub asked_at: Instant,
}

/// The request that some data will answer.
pub(crate) struct ReadRequest {
    link: LinkId,
    client: ClientId,
    serial: u64,
    inode: InodeId,
    at: Version,
    purpose: Purpose,
}

#[derive(PartialEq)]
enum Purpose {
    Fetch,
    /// A peer is asking, for a repair.
    Copy,
    /// The version is a snapshot's.
    Frozen,
    /// A leader is asking for a peer.
    Relay(Box<Question>),
}

impl ReadRequest {
    fn names(&self) -> At {
        match &self.purpose {
            Purpose::Frozen => At::Frozen(self.at),
            Purpose::Relay(question) if matches!(question.subject, Subject::FrozenData(..)) => {
                At::Frozen(self.at)
            }
            Purpose::Fetch | Purpose::Copy | Purpose::Relay(_) => At::Held(self.at),
        }
    }

    /// A peer's repair waits for the spare time of drives, which says nothing of how busy the server is.
    pub(crate) fn is_timed(&self, store: &Store) -> bool {
        self.purpose != Purpose::Copy || !store.has_drives()
    }

    pub(crate) fn explain_wait(&self, cx: &Context, waited: Duration) -> String {
        let session = cx.sessions.links_of(self.client).pop().unwrap_or(self.link);
        let (client, inode) = (cx.sessions.name(session), self.inode);
        format!("slow read: {client} has waited {waited:.1?} on inode {inode} for the disk")
    }
}

struct HeldAnswer {
    link: LinkId,
    reply: Reply,
    bytes: usize,
    shown: SyncPoint,
}

impl Reads {
    pub(crate) fn new(limits: Limits) -> Self {
        Self { limits, ..Self::default() }
    }

    /// Reads for a client, at the version that it names.
    pub(crate) fn fetch(
        &mut self,
        cx: &mut Context,
        link: LinkId,
        serial: u64,
        inode: InodeId,
        at: Version,
        want: Want,
    ) -> Result<()> {
        let client = cx.sessions.client(link);
        self.read(cx, ReadRequest { link, client, serial, inode, at, purpose: Purpose::Fetch }, want)
    }

    /// The same on a connection that may have no session.
    pub(crate) fn fetch_bulk(&mut self, cx: &mut Context, link: LinkId, fetch: BulkFetch) -> Result<()> {
        let BulkFetch { client, inode, serial, at, stripes } = fetch;
        self.read(
            cx,
            ReadRequest { link, client, serial, inode, at, purpose: Purpose::Fetch },
            Want::Fragments(stripes),
        )
    }

    /// Reads for a peer's repair, at `oldest` or at a later committed version. A server that does not vote on the inode
    /// offers no later version, because its own may not follow from `oldest`.
    pub(crate) fn copy(
        &mut self,
        cx: &mut Context,
        link: LinkId,
        serial: u64,
        inode: InodeId,
        oldest: Version,
        want: Want,
    ) -> Result<()> {
        let (at, client) = (version_to_copy(cx, inode, oldest)?, cx.sessions.client(link));
        self.read(cx, ReadRequest { link, client, serial, inode, at, purpose: Purpose::Copy }, want)
    }

    /// Reads at exactly a version, which may be a kept one.
    pub(crate) fn read_frozen(
        &mut self,
        cx: &mut Context,
        link: LinkId,
        serial: u64,
        inode: InodeId,
        at: Version,
        want: Want,
    ) -> Result<()> {
        let client = cx.sessions.client(link);
        // A query spends no credit.
        *self.answer_bytes.entry(client.credential()).or_default() += want.credit().unwrap_or(0);
        self.read(cx, ReadRequest { link, client, serial, inode, at, purpose: Purpose::Frozen }, want)
    }

    /// Signs the answer to a peer's question, which a client has brought.
    pub(crate) fn attest(
        &mut self,
        cx: &mut Context,
        link: LinkId,
        serial: u64,
        inode: InodeId,
        question: Box<Question>,
    ) -> Result<()> {
        let client = cx.sessions.client(link);
        let reply = |signed| Reply::Inode(inode, InodeReply::Attested(serial, signed));
        let (finding, shown) = match question.subject.clone() {
            Subject::Data(at, want) | Subject::FrozenData(at, want) => {
                return self.read(
                    cx,
                    ReadRequest { link, client, serial, inode, at, purpose: Purpose::Relay(question) },
                    want,
                );
            }
            _ if !self.may_answer(client.credential()) => (None, SyncPoint::default()),
            Subject::State => {
                let state =
                    cx.peering.knows_revocations().then(|| queries::inspect(cx, None, inode)).transpose()?;
                (state.map(|state| Finding::State(Box::new(state))), SyncPoint::of(cx.store, &[inode]))
            }
            Subject::Frozen(era) => {
                let found = frozen::find(cx, inode, era)?.filter(|_| cx.peering.knows_revocations());
                (found.map(|found| Finding::Frozen(Box::new(found))), SyncPoint::of(cx.store, &[inode]))
            }
            Subject::Revocations => {
                let (server, version, votes) =
                    (cx.peering.id(), cx.signer.description_version(), cx.peering.votes());
                (Some(Finding::Revocations { server, version, votes }), SyncPoint::default())
            }
        };
        let answer = reply(finding.map(|finding| question.answer(inode, finding, cx.signer)));
        *self.answer_bytes.entry(client.credential()).or_default() += wire::size(&answer);
        self.hold_until_synced(cx, link, (answer, reply(None)), shown);
        Ok(())
    }

    fn read(&mut self, cx: &mut Context, reader: ReadRequest, want: Want) -> Result<()> {
        let (inode, at, credential) = (reader.inode, reader.names(), reader.client.credential());
        let (is_page, is_copy) = (matches!(want, Want::Items(_)), reader.purpose == Purpose::Copy);
        let may_answer = self.may_answer(credential) && cx.peering.knows_revocations();
        let (read, queue) =
            if may_answer { prepare(cx, inode, at, want, is_copy)? } else { (None, JobQueue::Other) };
        // A client that finds this disk slow asks other servers and goes on, so its reads can pile up here.
        let on_disk = self.on_disk.entry(credential).or_default();
        match read.filter(|read| !read.needs_disk() || *on_disk < self.limits.reads) {
            Some(read) if read.needs_disk() => {
                *on_disk += 1;
                let queued = Queued { reader, read, queue, asked_at: cx.now };
                if is_page {
                    self.pages.entry(inode).or_default().waiting.push_back(queued);
                    self.start_pages(cx, inode);
                } else {
                    self.queued.push_back(queued);
                }
            }
            read => self.send(cx, reader, read.map(Deferred::load).transpose()?),
        }
        Ok(())
    }

    /// Queues as many of an inode's waiting pages as may be read now, and forgets those whose sessions have ended.
    fn start_pages(&mut self, cx: &Context, inode: InodeId) {
        let pages = self.pages.entry(inode).or_default();
        while pages.under_way < PAGES_AT_ONCE
            && let Some(next) = pages.waiting.pop_front()
        {
            if cx.sessions.is_open(next.reader.link) {
                pages.under_way += 1;
                self.queued.push_back(next);
            } else {
                *self.on_disk.entry(next.reader.client.credential()).or_default() -= 1;
            }
        }
        if pages.under_way == 0 {
            self.pages.remove(&inode);
        }
    }

    /// A read that needs the disk. Its data must come back through [`finish`](Self::finish).
    pub(crate) fn poll_queued(&mut self) -> Option<Queued> {
        self.queued.pop_front()
    }

    /// Pages are weighed only now, so many may have been started within the limit that end beyond it.
    pub(crate) fn finish(&mut self, cx: &mut Context, reader: ReadRequest, data: Data) {
        let credential = reader.client.credential();
        *self.on_disk.entry(credential).or_default() -= 1;
        if let (Data::Items(_), Some(pages)) = (&data, self.pages.get_mut(&reader.inode)) {
            pages.under_way -= 1;
            self.start_pages(cx, reader.inode);
        }
        self.send(cx, reader, Some(data).filter(|_| self.may_answer(credential)));
    }

    fn send(&mut self, cx: &mut Context, reader: ReadRequest, data: Option<Data>) {
        let ReadRequest { link, serial, inode, at, .. } = reader;
        match &data {
            // Credit bounds the memory of fragments.
            Some(Data::Fragments(fragments)) => invariants::check_fragments(inode, fragments),
            Some(page) => {
                *self.answer_bytes.entry(reader.client.credential()).or_default() += wire::size(page)
            }
            None => {}
        }
        match reader.purpose {
            Purpose::Fetch => cx.outbox.reply_about(link, inode, InodeReply::Fetched(serial, data)),
            Purpose::Copy | Purpose::Frozen => {
                let answer = data.map_or(Answer::Unable, |data| Answer::Copied(at, data));
                self.send_when_synced(cx, link, serial, answer, SyncPoint::of(cx.store, &[inode]));
            }
            Purpose::Relay(question) => {
                let signed = data.map(|data| question.answer(inode, Finding::Data(data), cx.signer));
                cx.outbox.reply_about(link, inode, InodeReply::Attested(serial, signed));
            }
        }
    }

    /// Whether a credential has any of its allowance left in this tick.
    pub(crate) fn may_answer(&self, credential: CredentialPrefix) -> bool {
        self.answer_bytes.get(&credential).copied().unwrap_or(0) < self.limits.answer_bytes
    }

    pub(crate) fn tick(&mut self) {
        self.answer_bytes.clear();
    }

    /// Answers a query as soon as all that the answer has `shown` is synced.
    pub(crate) fn answer(
        &mut self,
        cx: &mut Context,
        link: LinkId,
        serial: u64,
        answer: Answer,
        shown: SyncPoint,
    ) {
        *self.answer_bytes.entry(cx.sessions.credential(link)).or_default() += wire::size(&answer);
        self.send_when_synced(cx, link, serial, answer, shown);
    }

    fn send_when_synced(
        &mut self,
        cx: &mut Context,
        link: LinkId,
        serial: u64,
        answer: Answer,
        shown: SyncPoint,
    ) {
        let replies = (Reply::Answer(serial, answer), Reply::Answer(serial, Answer::Unable));
        self.hold_until_synced(cx, link, replies, shown);
    }

    /// Sends the `refusal` instead if too much is held already.
    fn hold_until_synced(
        &mut self,
        cx: &mut Context,
        link: LinkId,
        (reply, refusal): (Reply, Reply),
        mut shown: SyncPoint,
    ) {
        if shown.is_synced(cx.store) {
            cx.outbox.reply(link, reply);
        } else if self.held.len() < HELD_ANSWERS_MAX && self.held_bytes < self.limits.answer_bytes {
            let bytes = wire::size(&reply);
            self.held_bytes += bytes;
            self.held.push(HeldAnswer { link, reply, bytes, shown });
        } else {
            cx.outbox.reply(link, refusal);
        }
    }

    pub(crate) fn send_synced_answers(&mut self, cx: &mut Context) {
        for HeldAnswer { link, reply, bytes, .. } in
            self.held.extract_if(.., |held| held.shown.is_synced(cx.store))
        {
            self.held_bytes -= bytes;
            cx.outbox.reply(link, reply);
        }
    }
}

fn version_to_copy(cx: &mut Context, inode: InodeId, oldest: Version) -> Result<Version> {
    let state = cx.replica_state(inode)?;
    Ok(if state.partial { oldest } else { oldest.max(state.committed) })
}

/// Prepares a read, unless the copy lacks that version, and says where it is to wait for the disk.
fn prepare(
    cx: &mut Context,
    inode: InodeId,
    at: At,
    want: Want,
    is_copy: bool,
) -> Result<(Option<Deferred<Data>>, JobQueue)> {
    let mut queue = JobQueue::Other;
    let read = match want {
        _ if cx.store.replica(inode)?.replica_state.partial => None,
        Want::Items(keys) if keys.start < keys.end => {
            cx.store.items(inode, at, keys)?.map(|read| read.map(Data::Items))
        }
        Want::Extents(from) => cx
            .store
            .extents(inode, at, from..u64::MAX)?
            .map(|read| read.map(|(all, end)| Data::Extents(all, end))),
        Want::Fragments(stripes) if !stripes.is_empty() => {
            cx.store.fragments(inode, at, stripes)?.map(|read| {
                if read.count() >= LARGE_READ_FRAGMENTS {
                    queue = JobQueue::Streams;
                }
                let read = if is_copy { read.in_spare_time() } else { read };
                Deferred::new(read.needs_disk(), || read.load().map(Data::Fragments))
            })
        }
        Want::Items(_) | Want::Fragments(_) => None,
    };
    Ok((read, if is_copy { JobQueue::Healing } else { queue }))
}

/// Prepares many reads as one job, each as [`Reads::copy`] would.
pub(crate) fn copy_many(cx: &mut Context, wanted: Vec<Wanted>) -> Result<Deferred<Answer>> {
    let mut reads = Vec::new();
    for Wanted { inode, oldest, want } in wanted {
        let at = version_to_copy(cx, inode, oldest)?;
        reads.push(prepare(cx, inode, At::Held(at), want, true)?.0.map(|read| (inode, at, read)));
    }
    Ok(Deferred::new(true, || {
        let (mut copies, mut bytes) = (Vec::new(), 0);
        for read in reads {
            let Some((inode, at, read)) = read else {
                copies.push(None);
                continue;
            };
            let data = read.load()?;
            match &data {
                Data::Fragments(fragments) => invariants::check_fragments(inode, fragments),
                page => bytes += wire::size(page),
            }
            if bytes > COPIES_BYTES_MAX {
                break;
            }
            copies.push(Some((at, data)));
        }
        Ok(Answer::CopiedMany(copies))
    }))
}
