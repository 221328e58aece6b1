//! Passes notices on to this client's user and confirms them, and makes the user's own announcements.

use std::collections::{BTreeMap, VecDeque};

use futures::channel::{mpsc, oneshot};
use sixfold_protocol::message::InodeRequest;
use sixfold_protocol::metadata::Metadata;
use sixfold_protocol::reference::{Flags, NOTICE_QUORUM, Notice, Notified};
use sixfold_protocol::timing::{HEEDING_MAX, HELD_UP, LEASE_MAX, OUTAGE_GRACE};
use sixfold_protocol::{ClientId, InodeId, Instant, OpId, SET_SIZE, ServerId, Version};

use crate::session::Sessions;

/// Several servers may pass one notice on, and so many are remembered to know it again.
const HEARD_MAX: usize = 4;

/// What the holder of a reference is told about its inode.
#[derive(Clone, Debug, PartialEq)]
pub enum News<Value = Metadata> {
    /// Another client has changed the inode, or any has extended it. Nobody is shown that until this has been heeded, so the holder
    /// must not wait for any call on the inode meanwhile. But if the servers have given up on the holder, this comes **late,**
    /// and newer changes bring no news.
    Changed {
        /// The flags for which that matters.
        concerns: Flags,
        /// The inode after the change.
        value: Value,
        /// That of the change's log entry.
        seq: u64,
    },
    /// Another client waits until the holders of this flag have heeded its announcement.
    Announced(Flags),
    /// Changes may very soon be shown to others without the holder's knowing.
    OutOfTouch,
    /// The holder must read the inode again.
    Review {
        /// It has been out of touch, or has yet to read the inode under its reference.
        after_gap: bool,
    },
}

/// An inode, a number for the confirmation, and the news.
pub(crate) type Delivery = (InodeId, u64, News);

#[derive(Default)]
pub(crate) struct Notices {
    user: Option<mpsc::UnboundedSender<Delivery>>,
    /// By the numbers of their news.
    unheeded: BTreeMap<u64, Unheeded>,
    number: u64,
    /// By serial.
    announcements: BTreeMap<u64, Announcement>,
}

/// What one reference has lately been told.
#[derive(Default)]
pub(crate) struct Heard {
    /// The newest version, and the number of its news.
    newest: (Version, u64),
    announcements: VecDeque<(OpId, u64)>,
}

struct Unheeded {
    inode: InodeId,
    concerns: Flags,
    /// For an announcement that may need more time, when it came. A change gets none, since the user may be waiting in a circle
    /// that only the servers can break.
    heard_at: Option<Instant>,
    /// For a change, until when every server surely waits. A later pong does not put that off.
    due: Option<Instant>,
    owed: Vec<(ServerId, OpId)>,
    /// For so many of those, no more time is to be asked for.
    asked: usize,
}

/// Whether another client still has a flag.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Held {
    No,
    /// Servers that have just restarted know of no runner, but one may have yet to come back to them.
    Forgotten,
    /// Too few servers have answered.
    Unknown,
    /// It is silent, and may have stopped using the flag.
    Perhaps,
    Yes,
}

struct Announcement {
    inode: InodeId,
    notice: Notice,
    /// By slot.
    answers: [Option<Held>; SET_SIZE],
    until: Instant,
    done: oneshot::Sender<Held>,
}

impl Notices {
    pub(crate) fn listen(&mut self) -> mpsc::UnboundedReceiver<Delivery> {
        let (sender, receiver) = mpsc::unbounded();
        self.user = Some(sender);
        receiver
    }

    /// Gives the number with which the user will confirm the news, unless nobody is listening.
    pub(crate) fn deliver(&mut self, inode: InodeId, news: News) -> Option<u64> {
        self.number += 1;
        self.user.as_ref()?.unbounded_send((inode, self.number, news)).ok()?;
        Some(self.number)
    }

    /// An entry is committed only after its notice, so one that this client has `seen` is no news.
    pub(crate) fn handle_notice(
        &mut self,
        sessions: &mut Sessions,
        (server, sender, inode): (ServerId, ClientId, InodeId),
        Notice { serial, change, value, .. }: Notice,
        (heard, seen): (Option<&mut Heard>, Option<u64>),
        (now, vouched_until): (Instant, Instant),
    ) {
        let (id, mut unreferenced) = (OpId { client: sender, counter: serial }, Heard::default());
        let (heard, mut concerns) = (heard.unwrap_or(&mut unreferenced), change.concerns);
        if value.is_some() && change.author == Some(sessions.client()) {
            // An author has dropped the pages that it changes, and keeps the others.
            concerns -= Flags::PAGES;
        }
        let due = (value.is_some() || concerns.intersects(Flags::COPIES)).then_some(vouched_until);
        let heard_at = (value.is_none() && concerns.intersects(Flags::OF_ENTRIES)).then_some(now);
        let unheeded = Unheeded { inode, concerns, heard_at, due, owed: Vec::new(), asked: 0 };
        let number = if let Some((version, value)) = value {
            if version > heard.newest.0 && Some(version.seq) > seen {
                let number = self.deliver(inode, News::Changed { concerns, value, seq: version.seq });
                heard.newest = (version, self.expect(number, unheeded));
            }
            heard.newest.1
        } else if let Some((_, number)) = heard.announcements.iter().find(|(earlier, _)| *earlier == id) {
            *number
        } else {
            let number = self.deliver(inode, News::Announced(concerns));
            let number = self.expect(number, unheeded);
            heard.announcements.truncate(HEARD_MAX - 1);
            heard.announcements.push_front((id, number));
            number
        };
        match self.unheeded.get_mut(&number) {
            Some(unheeded) => unheeded.owed.push((server, id)),
            None => sessions.send_about(inode, server.slot(), InodeRequest::Heeded(id)),
        }
    }

    fn expect(&mut self, number: Option<u64>, unheeded: Unheeded) -> u64 {
        self.unheeded.extend(number.zip(Some(unheeded)));
        number.unwrap_or(0)
    }

    /// When the oldest change that the user has yet to heed may be shown to others.
    pub(crate) fn first_due(&self) -> Option<Instant> {
        self.unheeded.values().find_map(|unheeded| unheeded.due)
    }

    pub(crate) fn is_question(&self, number: u64) -> bool {
        self.unheeded.get(&number).is_some_and(|unheeded| !unheeded.concerns.intersects(Flags::FOLLOWS))
    }

    pub(crate) fn confirm(&mut self, sessions: &mut Sessions, inode: InodeId, number: u64) {
        for (server, id) in self.unheeded.remove(&number).into_iter().flat_map(|unheeded| unheeded.owed) {
            sessions.send_about(inode, server.slot(), InodeRequest::Heeded(id));
        }
    }

    /// Gives whether a holder still has the flag, once four servers have nobody left to tell.
    pub(crate) fn announce(
        &mut self,
        sessions: &mut Sessions,
        inode: InodeId,
        notice: Notice,
        now: Instant,
    ) -> oneshot::Receiver<Held> {
        let (done, answer) = oneshot::channel();
        sessions.send_to_all(inode, InodeRequest::Notify(Box::new(notice.clone())));
        let may_be_slow = notice.change.concerns.intersects(Flags::OF_ENTRIES);
        let until = now + if may_be_slow { HEEDING_MAX + LEASE_MAX } else { OUTAGE_GRACE };
        let (serial, answers) = (notice.serial, [None; SET_SIZE]);
        self.announcements.insert(serial, Announcement { inode, notice, answers, until, done });
        answer
    }

    /// Returns whether this answers an announcement, and not a leader's notice.
    pub(crate) fn handle_notified(&mut self, server: ServerId, notified: &Notified, now: Instant) -> bool {
        let Some(Announcement { answers, notice, until, .. }) = self.announcements.get_mut(&notified.serial)
        else {
            return false;
        };
        answers[server.slot()] = Some(match (notified.is_still_held, notified.has_given_up) {
            (false, true) if notice.change.concerns.intersects(Flags::OUTLAST_RESTARTS) => Held::Forgotten,
            (false, _) => Held::No,
            (true, true) => Held::Perhaps,
            (true, false) => Held::Yes,
        });
        if answers.iter().flatten().count() >= NOTICE_QUORUM {
            *until = (*until).min(now + HELD_UP);
        }
        if informed(answers).count() >= NOTICE_QUORUM
            && let Some(announcement) = self.announcements.remove(&notified.serial)
        {
            announcement.end();
        }
        true
    }

    pub(crate) fn handle_welcome(&self, sessions: &mut Sessions, server: ServerId) {
        for Announcement { inode, notice, .. } in self.announcements.values() {
            if inode.set() == server.set() {
                sessions.send_about(*inode, server.slot(), InodeRequest::Notify(Box::new(notice.clone())));
            }
        }
    }

    /// Does what is due, such as ending the announcements whose servers have gone, and returns when more will be.
    pub(crate) fn run(&mut self, sessions: &mut Sessions, now: Instant) -> Option<Instant> {
        self.announcements.extract_if(.., |_, it| now >= it.until).for_each(|(_, over)| over.end());
        let next = self.ask_for_time(sessions, now);
        self.announcements.values().map(|it| it.until).chain(next).min()
    }

    /// Tells the servers which announcements the user is slow to heed. If it has let one run out, it gets no time for that inode's next.
    fn ask_for_time(&mut self, sessions: &mut Sessions, now: Instant) -> Option<Instant> {
        let mut stuck = Vec::new();
        for unheeded in self.unheeded.values_mut() {
            let Unheeded { inode, heard_at: Some(heard_at), .. } = *unheeded else { continue };
            if now < heard_at + HELD_UP {
                return Some(heard_at + HELD_UP);
            } else if now >= heard_at + HEEDING_MAX {
                stuck.push(inode);
            }
            let asked = std::mem::replace(&mut unheeded.asked, unheeded.owed.len());
            for &(server, id) in unheeded.owed[asked..].iter().filter(|_| !stuck.contains(&inode)) {
                sessions.send_about(inode, server.slot(), InodeRequest::Heeding(id));
            }
        }
        None
    }
}

impl Announcement {
    fn end(self) {
        let answers = || self.answers.into_iter().flatten();
        // An unrecorded lock, or a claim against one, stands only while four servers have it. Any three include one of those.
        let is_about_locks = self.notice.change.concerns.intersects(Flags::SHARES | Flags::EXCLUDES);
        let least = if answers().count() < NOTICE_QUORUM {
            Held::Unknown
        } else if informed(&self.answers).count() < NOTICE_QUORUM - usize::from(is_about_locks) {
            Held::Forgotten
        } else {
            Held::No
        };
        // One holder settles whether a file is in use, but a truncation needs the word of all.
        let lacks_some = least == Held::Unknown && Flags::OF_ENTRIES.contains(self.notice.change.concerns);
        // A task that has gone away needs no answer.
        _ = self.done.send(if lacks_some { least } else { informed(&self.answers).fold(least, Held::max) });
    }
}

fn informed(answers: &[Option<Held>]) -> impl Iterator<Item = Held> {
    answers.iter().flatten().copied().filter(|held| *held != Held::Forgotten)
}
