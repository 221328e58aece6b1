//! This client's [watches](sixfold_protocol::watch), and the changes that it has yet to heed.
//!
//! Nobody else can write while this client has an inode's lock, or a lease on all of it. A watch that begins under such
//! **cover** is told to the servers only when it has lasted a while, or just before the cover is given up. So a file that is
//! open for a moment, and that nobody else changes, costs no message.

use std::collections::{BTreeMap, VecDeque};

use futures::channel::{mpsc, oneshot};
use sixfold_protocol::message::InodeRequest;
use sixfold_protocol::read_lease::Part;
use sixfold_protocol::timing::{UNUSED_WATCH_MAX, WATCH_AFTER};
use sixfold_protocol::watch::{Interest, WATCH_QUORUM};
use sixfold_protocol::{ClientId, InodeId, Instant, OpId, SET_SIZE, ServerId};

use crate::delayed_recalls::DelayedRecalls;
use crate::session::Sessions;

/// A watch remembers the latest notices of this many writers.
const AUTHORS_MAX: usize = 256;

#[derive(Default)]
pub(crate) struct Watches {
    all: BTreeMap<InodeId, Watch>,
    /// The watches that began under cover, by when they must be told.
    covered: VecDeque<(Instant, InodeId)>,
    pub(crate) delayed_recalls: DelayedRecalls,
    changes: Option<mpsc::UnboundedSender<InodeId>>,
    serial: u64,
}

#[derive(Default)]
struct Watch {
    /// By [`Interest`].
    users: [usize; 4],
    used_at: Instant,
    /// The serial and the interest that the servers were last told.
    told: Option<(u64, Interest)>,
    /// By slot, the session in which the server has confirmed that.
    confirmed: [Option<u64>; SET_SIZE],
    /// Until the watch stands, it rests on cover, which must be told by this time.
    covered_until: Option<Instant>,
    /// A change may have gone unnoticed before the latest confirmation.
    may_have_missed: bool,
    waiters: Vec<oneshot::Sender<()>>,
    heeding: Heeding,
}

/// The user heeds an inode's changes in numbered rounds, one at a time. A round covers all notices that came before it began.
#[derive(Default)]
struct Heeding {
    finished: u64,
    begun: u64,
    wanted: u64,
    /// The notices to answer, each after its round.
    owed: Vec<(u64, ServerId, OpId)>,
    /// Each writer's latest serial, and the round that covers it. Six servers pass each notice on, and one round must do.
    authors: BTreeMap<ClientId, (u64, u64)>,
}

impl Watches {
    /// The inodes that have changed. Each comes again only after [`end_round`](Self::end_round).
    pub(crate) fn changes(&mut self) -> mpsc::UnboundedReceiver<InodeId> {
        let (sender, receiver) = mpsc::unbounded();
        self.changes = Some(sender);
        receiver
    }

    /// Adds a user. If the watch neither stands nor `is_covered`, returns where to wait until it stands.
    pub(crate) fn add(
        &mut self,
        sessions: &mut Sessions,
        (inode, interest): (InodeId, Interest),
        is_covered: bool,
        now: Instant,
    ) -> Option<oneshot::Receiver<()>> {
        let watch = self.all.entry(inode).or_default();
        watch.users[interest as usize] += 1;
        if is_covered
            && watch.told.is_none()
            && (watch.covered_until.is_some() || self.delayed_recalls.begin(inode))
        {
            self.covered.push_back((now + WATCH_AFTER, inode));
            watch.covered_until.get_or_insert(now + WATCH_AFTER);
            return None;
        }
        self.tell(sessions, inode);
        let watch = self.all.get_mut(&inode).filter(|watch| !watch.stands(sessions, inode))?;
        let (waiter, stands) = oneshot::channel();
        watch.waiters.push(waiter);
        Some(stands)
    }

    /// A watch that the servers know of is kept for a while, in case it is wanted again.
    pub(crate) fn remove(
        &mut self,
        sessions: &mut Sessions,
        inode: InodeId,
        interest: Interest,
        now: Instant,
    ) {
        let Some(watch) = self.all.get_mut(&inode) else { return };
        watch.users[interest as usize] -= 1;
        watch.used_at = now;
        if watch.told.is_none() {
            self.trim(sessions, inode);
        }
    }

    /// Must come before an inode's cover is given up. Returns whether a watch still rests on that cover.
    ///
    /// A lock may be released regardless, because each server gets the watch before the release.
    pub(crate) fn uncover(&mut self, sessions: &mut Sessions, inode: InodeId) -> bool {
        self.tell(sessions, inode);
        self.all.get(&inode).is_some_and(|watch| watch.covered_until.is_some())
    }

    /// Answers the recall of a read lease, once no watch rests on that lease.
    pub(crate) fn answer_recall(
        &mut self,
        sessions: &mut Sessions,
        (home, inode): (ServerId, InodeId),
        part: &Part,
        serial: u64,
    ) {
        if *part == Part::Whole {
            self.uncover(sessions, inode);
        }
        self.delayed_recalls.answer(sessions, home, inode, part, serial);
    }

    /// Tells the servers of a watch, unless they have been told of as much interest.
    fn tell(&mut self, sessions: &mut Sessions, inode: InodeId) {
        let Some(watch) = self.all.get_mut(&inode) else { return };
        if let Some(interest) = watch.wanted().filter(|&it| watch.told.is_none_or(|(_, told)| told < it)) {
            self.serial += 1;
            (watch.told, watch.confirmed) = (Some((self.serial, interest)), Default::default());
            sessions.send_to_all(inode, InodeRequest::Watch(self.serial, interest));
        }
    }

    /// Tells a server that has forgotten this client's watches of them all.
    pub(crate) fn tell_again(&mut self, sessions: &mut Sessions, server: ServerId) {
        for (inode, watch) in self.all.iter_mut().filter(|(inode, _)| inode.set() == server.set()) {
            if let Some((serial, interest)) = watch.told {
                (watch.confirmed[server.slot()], watch.may_have_missed) = (None, true);
                sessions.send_about(*inode, server.slot(), InodeRequest::Watch(serial, interest));
            }
        }
    }

    pub(crate) fn handle_watching(
        &mut self,
        sessions: &mut Sessions,
        server: ServerId,
        inode: InodeId,
        serial: u64,
        now: Instant,
    ) {
        let is_latest = |watch: &&mut Watch| watch.told.is_some_and(|(told, _)| told == serial);
        let Some(watch) = self.all.get_mut(&inode).filter(is_latest) else { return };
        watch.confirmed[server.slot()] = sessions[server].serial();
        if !watch.stands(sessions, inode) {
            return;
        }
        if let Some(told_by) = watch.covered_until.take() {
            // The cover was sure to last only so long.
            watch.may_have_missed |= now >= told_by + WATCH_AFTER;
            self.delayed_recalls.end(sessions, inode);
        }
        // A waiter that has given up has read the inode too early.
        let given_up = watch.waiters.drain(..).filter_map(|waiter| waiter.send(()).err()).count();
        if std::mem::take(&mut watch.may_have_missed) || given_up > 0 {
            watch.heeding.wanted = watch.heeding.begun + 1;
            self.advance(sessions, inode);
        }
    }

    pub(crate) fn handle_changed(
        &mut self,
        sessions: &mut Sessions,
        server: ServerId,
        inode: InodeId,
        id: OpId,
    ) {
        self.trim(sessions, inode);
        match self.all.get_mut(&inode) {
            Some(watch) => watch.heeding.note(server, id),
            None => sessions.send_about(inode, server.slot(), InodeRequest::Heeded(id)),
        }
        self.advance(sessions, inode);
    }

    pub(crate) fn end_round(&mut self, sessions: &mut Sessions, inode: InodeId) {
        self.all.entry(inode).and_modify(|watch| watch.heeding.finished = watch.heeding.begun);
        self.advance(sessions, inode);
    }

    pub(crate) fn is_heeding(&self, inode: InodeId) -> bool {
        self.all.get(&inode).is_some_and(|watch| watch.heeding.is_running())
    }

    /// Begins a round if one is wanted, and answers the notices whose round is over.
    fn advance(&mut self, sessions: &mut Sessions, inode: InodeId) {
        let Some(Watch { heeding, .. }) = self.all.get_mut(&inode) else { return };
        if !heeding.is_running() && heeding.begun < heeding.wanted {
            heeding.begun += 1;
            if self.changes.as_ref().is_none_or(|changes| changes.unbounded_send(inode).is_err()) {
                heeding.finished = heeding.begun;
            }
        }
        for (_, server, id) in heeding.owed.extract_if(.., |(round, ..)| *round <= heeding.finished) {
            sessions.send_about(inode, server.slot(), InodeRequest::Heeded(id));
        }
    }

    /// Gives up as much of a watch as has no user.
    fn trim(&mut self, sessions: &mut Sessions, inode: InodeId) {
        let Some(watch) = self.all.get_mut(&inode).filter(|watch| !watch.heeding.is_running()) else {
            return;
        };
        match (watch.wanted(), &mut watch.told) {
            (Some(wanted), Some((serial, told))) if wanted < *told => {
                *told = wanted;
                sessions.send_to_all(inode, InodeRequest::Watch(*serial, wanted));
            }
            (Some(_), _) => {}
            (None, told) => {
                if told.is_some() {
                    sessions.send_to_all(inode, InodeRequest::Unwatch);
                }
                if self.all.remove(&inode).is_some_and(|watch| watch.covered_until.is_some()) {
                    self.delayed_recalls.end(sessions, inode);
                }
            }
        }
    }

    pub(crate) fn trim_unused(&mut self, sessions: &mut Sessions, now: Instant) {
        let is_unused = |watch: &Watch| {
            watch.wanted() < watch.told.map(|(_, told)| told) && now >= watch.used_at + UNUSED_WATCH_MAX
        };
        let unused = self.all.iter().filter(|(_, watch)| is_unused(watch)).map(|(inode, _)| *inode);
        Vec::from_iter(unused).into_iter().for_each(|inode| self.trim(sessions, inode));
    }

    /// Tells the servers of the watches that have lasted, and returns when the next is due.
    pub(crate) fn run(&mut self, sessions: &mut Sessions, now: Instant) -> Option<Instant> {
        while let Some(&(at, inode)) = self.covered.front() {
            let is_current = self.all.get(&inode).is_some_and(|watch| watch.covered_until == Some(at));
            if is_current && now < at {
                return Some(at);
            } else if is_current {
                self.tell(sessions, inode);
            }
            self.covered.pop_front();
        }
        None
    }
}

impl Watch {
    fn wanted(&self) -> Option<Interest> {
        [Interest::Contents, Interest::Size, Interest::SizeAmongFew, Interest::Attributes]
            .into_iter()
            .find(|&it| self.users[it as usize] > 0)
    }

    fn stands(&self, sessions: &Sessions, inode: InodeId) -> bool {
        let has_it = |(server, session): &(ServerId, Option<u64>)| {
            session.is_some() && sessions[*server].serial() == *session
        };
        inode.set().servers().zip(self.confirmed).filter(has_it).count() >= WATCH_QUORUM
    }
}

impl Heeding {
    fn is_running(&self) -> bool {
        self.finished < self.begun
    }

    /// A writer numbers its notices after their commits, so the round that covers one covers all earlier ones.
    fn note(&mut self, server: ServerId, id: OpId) {
        if self.authors.len() >= AUTHORS_MAX {
            self.authors.clear();
        }
        let new = (id.counter, self.begun + 1);
        let latest = self.authors.entry(id.client).or_insert(new);
        if latest.0 < id.counter {
            *latest = new;
        }
        self.wanted = self.wanted.max(latest.1);
        self.owed.push((latest.1, server, id));
    }
}
