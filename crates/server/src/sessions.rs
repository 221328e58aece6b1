//! The clients that a server knows, their leases, and the files that they have open.
//!
//! A broken connection frees nothing, because the client may not know of it and still trust its cache.
//! Its grants go when its lease has run out, or when it shows by a new session that it does know.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use rustc_hash::FxHashSet;
use sixfold_protocol::activity::Usage;
use sixfold_protocol::machine::{Action, LinkId};
use sixfold_protocol::message::{HeldAdvisoryLocks, Hello, Lease, Reply};
use sixfold_protocol::metadata::AdvisoryLockId;
use sixfold_protocol::time::{LEASE_MAX, OPEN_REF_LEASE};
use sixfold_protocol::{ClientId, InodeId, Instant};

use crate::core::Core;
use crate::executor::RemoteCallers;
use crate::quota::Resource;

/// A connection that has been silent this long is closed.
const SILENCE_MAX: Duration = Duration::from_secs(30);

/// How long a server waits to outlast a client's lease, even if their clocks run 3% apart.
fn outlasting(lease: Duration) -> Duration {
    lease + lease / 32
}

#[derive(Default)]
pub(crate) struct Sessions {
    by_link: BTreeMap<LinkId, Session>,
    open_refs: BTreeSet<(InodeId, LinkId)>,
    /// Inodes on which an open reference that [`Sessions::await_close`] relied on has ended.
    pub(crate) unreferenced: VecDeque<InodeId>,
    pub(crate) evicted: BTreeSet<ClientId>,
    /// Shared with the executor, which takes forwarded requests only from these.
    pub(crate) remote_callers: RemoteCallers,
    /// What every open session was last told about the disk: whether it was full, and whether reclaiming.
    told: (bool, bool),
}

pub(crate) struct Session {
    pub(crate) hello: Hello,
    state: State,
    pub(crate) pinged_at: Instant,
    /// By then every lease that it has been given is over.
    expires_at: Instant,
    /// The inodes whose locks it holds or waits for.
    pub(crate) inodes: FxHashSet<InodeId>,
    pub(crate) referenced: FxHashSet<InodeId>,
    /// Those of its open references whose end the GC tasks wait for.
    awaited: BTreeSet<InodeId>,
    /// For those among them on which it holds file locks, the locks' serials.
    awaited_locks: BTreeMap<InodeId, BTreeSet<u64>>,
    file_locks: HeldAdvisoryLocks,
    /// Its last report, and when that came.
    pub(crate) usage: Option<(Instant, Box<Usage>)>,
}

#[derive(Clone, Copy, PartialEq)]
enum State {
    /// The server has only just started.
    Waiting,
    Open,
    Closed,
}

impl Sessions {
    pub(crate) fn get_mut(&mut self, link: LinkId) -> Option<&mut Session> {
        self.by_link.get_mut(&link)
    }

    pub(crate) fn all(&self) -> impl Iterator<Item = &Session> {
        self.by_link.values()
    }

    pub(crate) fn is_open(&self, link: LinkId) -> bool {
        self.by_link.get(&link).is_some_and(|session| session.state == State::Open)
    }

    pub(crate) fn has_ended(&self, link: LinkId) -> bool {
        self.by_link.get(&link).is_some_and(|session| session.state == State::Closed)
    }

    pub(crate) fn count_open_refs(&self) -> usize {
        self.open_refs.len()
    }

    pub(crate) fn open_links(&self) -> Vec<LinkId> {
        self.links(|session| session.state == State::Open)
    }

    pub(crate) fn count_open(&self) -> usize {
        self.by_link.values().filter(|session| session.state == State::Open).count()
    }

    /// Whether the client can no longer trust any grant of this session.
    pub(crate) fn has_expired(&self, link: LinkId, now: Instant) -> bool {
        self.by_link.get(&link).is_none_or(|session| now >= session.expires_at)
    }

    pub(crate) fn open_ref(&mut self, link: LinkId, add: Vec<InodeId>, remove: Vec<InodeId>) {
        let Some(session) = self.by_link.get_mut(&link) else { return };
        for inode in add {
            session.referenced.insert(inode);
            self.open_refs.insert((inode, link));
        }
        for inode in remove {
            session.referenced.remove(&inode);
            self.unreferenced.extend(session.awaited.take(&inode));
            session.awaited_locks.remove(&inode);
            self.open_refs.remove(&(inode, link));
        }
    }

    pub(crate) fn is_referenced(&self, inode: InodeId, now: Instant) -> bool {
        let mut links = self.open_refs.range((inode, LinkId(0))..=(inode, LinkId(u64::MAX)));
        links.any(|(_, link)| now - self.by_link[link].pinged_at < OPEN_REF_LEASE)
    }

    /// If the inode is open, and by the client of each of `locks` at least, has it put in `unreferenced` when a
    /// client closes it, gives one of the locks up or falls silent. Otherwise nothing would tell when its GC tasks
    /// fall due, and this returns false.
    pub(crate) fn await_close(&mut self, inode: InodeId, locks: &[AdvisoryLockId], now: Instant) -> bool {
        let links =
            self.open_refs.range((inode, LinkId(0))..=(inode, LinkId(u64::MAX))).map(|(_, link)| *link);
        let links: Vec<LinkId> =
            links.filter(|link| now - self.by_link[link].pinged_at < OPEN_REF_LEASE).collect();
        let openers: BTreeSet<ClientId> = links.iter().map(|link| self.by_link[link].hello.client).collect();
        let is_open = !openers.is_empty() && locks.iter().all(|lock| openers.contains(&lock.client));
        for link in links.into_iter().filter(|_| is_open) {
            let Some(session) = self.by_link.get_mut(&link) else { continue };
            let own = locks.iter().filter(|lock| lock.client == session.hello.client);
            let serials: BTreeSet<u64> = own.map(|lock| lock.serial).collect();
            session.awaited.insert(inode);
            session.awaited_locks.extend((!serials.is_empty()).then_some((inode, serials)));
        }
        is_open
    }

    /// Has the GC tasks look again at every inode that was waiting for this session to close it.
    fn report_awaited(&mut self, link: LinkId) {
        let Some(session) = self.by_link.get_mut(&link) else { return };
        session.awaited_locks.clear();
        self.unreferenced.extend(std::mem::take(&mut session.awaited));
    }

    pub(crate) fn is_present(&self, client: ClientId, now: Instant) -> bool {
        self.by_link
            .values()
            .any(|session| session.hello.client == client && now - session.pinged_at < OPEN_REF_LEASE)
    }

    pub(crate) fn hold_file_locks(&mut self, link: LinkId, held: HeldAdvisoryLocks) {
        let Some(session) = self.by_link.get_mut(&link) else { return };
        // The client may have given up a lock on a file that it keeps open.
        let given_up = session
            .awaited_locks
            .extract_if(.., |_, serials| serials.iter().any(|&it| held.has_given_up(it)));
        self.unreferenced.extend(given_up.filter_map(|(inode, _)| session.awaited.take(&inode)));
        session.file_locks = held;
    }

    pub(crate) fn has_given_up(&self, lock: AdvisoryLockId) -> bool {
        self.all().any(|session| {
            session.hello.client == lock.client && session.file_locks.has_given_up(lock.serial)
        })
    }

    pub(crate) fn links(&self, chosen: impl Fn(&Session) -> bool) -> Vec<LinkId> {
        self.by_link.iter().filter(|(_, session)| chosen(session)).map(|(link, _)| *link).collect()
    }
}

impl Core {
    pub(crate) fn handle_hello(&mut self, link: LinkId, hello: Hello) {
        if let Err(reason) = self.check_hello(&hello) {
            return self.reject(link, reason);
        }
        if self.sessions.evicted.contains(&hello.client) {
            return self.turn_out(link);
        }
        for earlier in self.sessions.links(|session| session.hello.client == hello.client) {
            self.close(earlier);
            self.release_all(earlier);
        }
        if !self.charge(link, hello.client.credential(), Resource::Sessions, 1) {
            return;
        }
        let (inodes, referenced, awaited, awaited_locks, usage) = Default::default();
        self.sessions.by_link.insert(
            link,
            Session {
                hello,
                state: State::Waiting,
                pinged_at: self.now,
                expires_at: self.now,
                inodes,
                referenced,
                awaited,
                awaited_locks,
                file_locks: HeldAdvisoryLocks::default(),
                usage,
            },
        );
        self.welcome_if_ready(link);
    }

    fn check_hello(&self, hello: &Hello) -> Result<(), String> {
        let overtaken =
            |session: &Session| session.hello.client == hello.client && session.hello.serial >= hello.serial;
        if hello.volume != self.volume {
            Err(format!("it belongs to volume {}, not {}", self.volume, hello.volume))
        } else if hello.server != self.id {
            Err(format!(
                "it is server {}, not {}; check the addresses in the volume file",
                self.id, hello.server
            ))
        } else if self.sessions.by_link.values().any(overtaken) {
            Err("the client has a later session".into())
        } else {
            Ok(())
        }
    }

    /// A restart forgets the lock table, so nothing is granted until every forgotten lease has ended.
    pub(crate) fn has_outlasted_old_leases(&self) -> bool {
        self.now - self.started_at >= outlasting(LEASE_MAX)
    }

    fn welcome_if_ready(&mut self, link: LinkId) {
        // What the newcomer is told must be `told`, or it might miss the next change.
        self.tell_if_room_changed();
        let has_waited = self.has_outlasted_old_leases();
        if let Some(session) = self.sessions.get_mut(link)
            && (has_waited || session.hello.host.is_some())
        {
            session.state = State::Open;
            let client = session.hello.client;
            self.sessions.remote_callers.lock().insert(link, client);
            self.tell_space(link);
            self.reply(link, Reply::Participation(self.peering.participation()));
            self.reply(link, Reply::Welcome);
        }
    }

    pub(crate) fn handle_ping(&mut self, link: LinkId, lease: Lease) {
        match self.sessions.get_mut(link).filter(|session| session.state != State::Closed) {
            Some(session) => {
                session.pinged_at = self.now;
                session.expires_at = session.expires_at.max(self.now + outlasting(lease.lasts));
                let disk_time = self.disk_time.at(self.now);
                let sync_age = self.syncs.first().map_or(Duration::ZERO, |&began| self.now - began);
                let ticket = self.ticket_now();
                self.reply(link, Reply::Pong { lease, clock: self.now, ticket, disk_time, sync_age });
            }
            None => self.reject(link, "the session is not open".into()),
        }
    }

    pub(crate) fn handle_goodbye(&mut self, link: LinkId) {
        self.close(link);
        self.forget(link);
    }

    pub(crate) fn handle_closed(&mut self, link: LinkId) {
        self.sessions.remote_callers.lock().remove(&link);
        let Some(session) = self.sessions.get_mut(link) else { return };
        session.state = State::Closed;
        for inode in session.inodes.clone() {
            self.stop_waiting(link, inode);
        }
    }

    pub(crate) fn reject(&mut self, link: LinkId, reason: String) {
        tracing::warn!(reason, "turned a client away");
        self.reply(link, Reply::Rejected(reason));
        self.close(link);
    }

    pub(crate) fn close(&mut self, link: LinkId) {
        self.actions.push(Action::Close(link));
        self.handle_closed(link);
    }

    pub(crate) fn tick_sessions(&mut self) {
        let now = self.now;
        for link in self.sessions.links(|session| session.state == State::Waiting) {
            self.welcome_if_ready(link);
        }
        for link in self.sessions.links(|session| now - session.pinged_at >= OPEN_REF_LEASE) {
            self.sessions.report_awaited(link);
        }
        let silence_max =
            |session: &Session| if session.state == State::Closed { OPEN_REF_LEASE } else { SILENCE_MAX };
        for link in self.sessions.links(|session| now - session.pinged_at >= silence_max(session)) {
            self.handle_goodbye(link);
        }
    }

    /// Clients must hear at once that the disk is full, or a fast one would use up the reserve as well.
    pub(crate) fn tell_if_room_changed(&mut self) {
        let space = self.space();
        let news = (space.free_bytes == 0, space.reclaiming);
        if std::mem::replace(&mut self.sessions.told, news) == news {
            return;
        }
        for link in self.sessions.open_links() {
            self.tell_space(link);
        }
    }

    fn tell_space(&mut self, link: LinkId) {
        self.reply(link, Reply::Space(self.space()));
    }

    fn release_all(&mut self, link: LinkId) {
        let Some(session) = self.sessions.get_mut(link) else { return };
        for inode in std::mem::take(&mut session.inodes) {
            self.release(link, inode);
        }
    }

    fn forget(&mut self, link: LinkId) {
        self.release_all(link);
        self.sessions.report_awaited(link);
        for inode in self.sessions.by_link.remove(&link).map(|session| session.referenced).unwrap_or_default()
        {
            self.sessions.open_refs.remove(&(inode, link));
        }
    }
}
