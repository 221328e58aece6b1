//! Who holds one inode's lock, and who waits for it.
//!
//! A client chooses its own ticket, so a server trusts a ticket only so far: it refuses one that would overtake a
//! request made [`OVERTAKE_FOR`] ago or more. It never corrects a ticket, because the six queues would then differ.

use std::collections::BTreeMap;
use std::time::Duration;

use sixfold_protocol::activity::Claim;
use sixfold_protocol::machine::LinkId;
use sixfold_protocol::message::{Grant, InodeReply, Lock, Mode, Needed, Waiter};
use sixfold_protocol::metadata::Life;
use sixfold_protocol::runs::stripes_of;
use sixfold_protocol::timing::{DEAF_MAX, MOVED_UP_EVERY, READ_ONLY_DEAF_MAX};
use sixfold_protocol::{ClientId, FILE_BYTES_MAX, GrantId, InodeId, Instant, Ticket, unless_planted};

use crate::Result;
use crate::context::Context;
use crate::stalls::is_slow;

/// The line about a slow lock names this many of its holders.
const HOLDERS_NAMED_MAX: usize = 3;
/// A request may overtake a waiter whose ticket is younger than this, because the request may only have been slower on
/// the network. This is also the most that a false ticket can delay anybody.
const OVERTAKE_FOR: Duration = Duration::from_millis(100);
/// A new holder may still be gathering its grants from the other servers for this long. A client that takes longer, and
/// is recalled, releases the lock.
const GATHER_FOR: Duration = Duration::from_millis(250);

/// A request's place in the queue. It is the same on all six servers.
type Place = (Ticket, ClientId);

#[derive(Default)]
pub(super) struct Queue {
    /// Boxed, because a B-tree node has room for eleven holders and most locks have one.
    holders: BTreeMap<LinkId, Box<Holder>>,
    waiters: BTreeMap<(Place, LinkId), Asked>,
    /// The copy has moved on without the holders' doing, and they have not been told.
    is_caught_up: bool,
}

struct Asked {
    request: Lock,
    client: ClientId,
    is_read_only: bool,
    /// Since when the request has waited, or has held the lock.
    since: Instant,
    is_reported_slow: bool,
    /// When the request was made, or was last told that it had moved up, and how many waited ahead of it at most.
    told: (Instant, usize),
}

struct Holder {
    asked: Asked,
    grant: GrantId,
    /// Whether the holder has been told of an older waiter or only of a younger one, and when it was first told.
    recalled: Option<(Waiter, Instant)>,
    /// How many of the log entries sent under this grant have not been accepted.
    unaccepted: usize,
}

impl Asked {
    fn is_shared(&self) -> bool {
        self.request.mode == Mode::Shared
    }

    fn place(&self) -> Place {
        (self.request.ticket, self.client)
    }

    /// All that this request's client is told of a waiter. No client ever sees another's ticket.
    fn compare(&self, waiter: Place) -> Waiter {
        if waiter < self.place() { Waiter::Older } else { Waiter::Younger }
    }
}

impl Queue {
    /// Adds a waiter, or returns the reply that refuses it.
    pub(super) fn join(
        &mut self,
        cx: &mut Context,
        link: LinkId,
        request: Lock,
        ticket_now: Ticket,
    ) -> std::result::Result<(), InodeReply> {
        let hello = cx.sessions.hello(link).expect("only an open session can ask for a lock");
        let asked = Asked {
            request,
            client: hello.client,
            is_read_only: hello.read_only,
            since: cx.now,
            is_reported_slow: false,
            told: (cx.now, self.waiters.len()),
        };
        if unless_planted!(
            self.would_jump(asked.place(), ticket_now, cx.now),
            "let-any-ticket-jump-the-queue",
            false
        ) && self.would_keep_waiting(asked.request.mode)
        {
            cx.stats.tickets_refused += 1;
            return Err(InodeReply::TicketTooOld(asked.request.term, ticket_now));
        }
        self.waiters.insert((asked.place(), link), asked);
        Ok(())
    }

    /// Returns what the holder of that grant had been told of its waiters, or `None` if the session holds no such grant.
    pub(super) fn yield_grant(&mut self, link: LinkId, grant: GrantId, now: Instant) -> Option<Waiter> {
        let (_, holder) = self.holders.extract_if(link..=link, |_, holder| holder.grant == grant).next()?;
        let Holder { asked, recalled, .. } = *holder;
        self.waiters.insert((asked.place(), link), Asked { since: now, ..asked });
        Some(recalled.map_or(Waiter::Younger, |(waiter, _)| waiter))
    }

    /// Removes a holder or a waiter. Returns its grant if a log entry that was sent under it has not been accepted.
    pub(super) fn leave(&mut self, link: LinkId) -> Option<GrantId> {
        let holder = self.holders.remove(&link);
        if holder.is_none() {
            self.stop_waiting(link);
        }
        holder.filter(|holder| holder.unaccepted > 0).map(|holder| holder.grant)
    }

    pub(super) fn stop_waiting(&mut self, link: LinkId) {
        self.waiters.retain(|(_, waiter), _| *waiter != link);
    }

    pub(super) fn has_writer(&self) -> bool {
        !self.admits(Mode::Shared) || self.waiters.values().any(|asked| !asked.is_shared())
    }

    /// Refuses the read-only clients that wait, and returns their sessions.
    pub(super) fn turn_away_read_only(&mut self, cx: &mut Context, inode: InodeId) -> Vec<LinkId> {
        let refuse = |((_, link), asked): ((Place, LinkId), Asked)| {
            cx.outbox.reply_about(link, inode, InodeReply::WritersFirst(asked.request.term));
            link
        };
        self.waiters.extract_if(.., |_, asked| asked.is_read_only).map(refuse).collect()
    }

    /// Grants the lock to the first waiters, as far as the holders allow. Returns the holders that it has revoked.
    pub(super) fn grant(&mut self, cx: &mut Context, inode: InodeId, is_ready: bool) -> Result<Vec<LinkId>> {
        if is_ready && std::mem::take(&mut self.is_caught_up) {
            for (&link, holder) in &self.holders {
                let grant = holder.describe(cx, inode)?;
                cx.outbox.reply_about(link, inode, InodeReply::CaughtUp(grant));
            }
        }
        let (mut granted, mut revoked) = (Vec::new(), Vec::new());
        while let Some(mode) = self.waiters.values().next().map(|asked| asked.request.mode) {
            if !self.admits(mode) {
                // A holder must get its grant before it can be told that the grant is revoked.
                self.send_grants(cx, inode, &mut granted)?;
                self.revoke_expired(cx, inode, &mut revoked);
            }
            if !(is_ready && cx.peering.votes() && self.admits(mode)) {
                break;
            }
            let Some(((_, link), mut asked)) = self.waiters.pop_first() else { break };
            cx.stats.grants += 1;
            cx.stats.lock_waits.add_time(cx.now - std::mem::replace(&mut asked.since, cx.now));
            let grant = GrantId { boot: cx.peering.boot(), serial: cx.stats.grants };
            self.holders.insert(link, Box::new(Holder { asked, grant, recalled: None, unaccepted: 0 }));
            granted.push(link);
        }
        self.send_grants(cx, inode, &mut granted)?;
        if self.waiters.is_empty() {
            // An emptied B-tree keeps its last node until it is cleared.
            self.waiters.clear();
        }
        Ok(revoked)
    }

    /// Grants are sent as late as possible, so that each can say who waits behind it, which spares a recall.
    fn send_grants(&mut self, cx: &mut Context, inode: InodeId, granted: &mut Vec<LinkId>) -> Result<()> {
        let (oldest, is_sole) = (self.oldest_waiter(), self.holders.len() == 1);
        for link in granted.drain(..) {
            let Some(holder) = self.holders.get_mut(&link) else { continue };
            assert!(
                is_sole || holder.asked.is_shared(),
                "inode {inode}: an exclusive grant is not the only one"
            );
            holder.recalled = oldest.map(|place| (holder.asked.compare(place), cx.now));
            let mut grant = holder.describe(cx, inode)?;
            if let Some(needed) = holder.asked.request.fragments.clone() {
                add_fragments(cx, inode, &mut grant, needed)?;
            }
            cx.outbox.reply_about(link, inode, InodeReply::Granted(holder.asked.request.term, grant));
        }
        Ok(())
    }

    fn revoke_expired(&mut self, cx: &mut Context, inode: InodeId, revoked: &mut Vec<LinkId>) {
        for (link, holder) in self.holders.extract_if(.., |link, _| cx.sessions.has_expired(*link, cx.now)) {
            cx.stats.revocations += 1;
            cx.outbox.reply_about(link, inode, InodeReply::Revoked(holder.grant));
            revoked.push(link);
        }
    }

    /// Tells each holder of the oldest waiter, and returns the holders that have ignored that for too long.
    pub(super) fn recall(&mut self, cx: &mut Context, inode: InodeId) -> Vec<LinkId> {
        let mut deaf = Vec::new();
        let Some(oldest) = self.oldest_waiter() else { return deaf };
        for (&link, holder) in &mut self.holders {
            let since = holder.recalled.map_or(cx.now, |(_, since)| since);
            let waiter = holder.asked.compare(oldest);
            let patience = if holder.asked.is_read_only { READ_ONLY_DEAF_MAX } else { DEAF_MAX };
            if holder.recalled.is_none_or(|(told, _)| waiter < told) {
                holder.recalled = Some((waiter, since));
                cx.stats.recalls += 1;
                cx.outbox.reply_about(link, inode, InodeReply::Recall(holder.grant, waiter));
            } else if cx.now - since >= patience && cx.sessions.is_open(link) {
                deaf.push(link);
            }
        }
        deaf
    }

    pub(super) fn writer(&self, grant: GrantId) -> Option<LinkId> {
        let (link, holder) = self.holders.first_key_value()?;
        (holder.grant == grant && !holder.asked.is_shared()).then_some(*link)
    }

    pub(super) fn count_unaccepted(&mut self, grant: GrantId, change: isize) {
        if let Some(holder) = self.holders.values_mut().next().filter(|holder| holder.grant == grant) {
            holder.unaccepted = holder.unaccepted.saturating_add_signed(change);
        }
    }

    pub(super) fn note_caught_up(&mut self) {
        self.is_caught_up = true;
    }

    /// How many sessions hold the lock or wait for it.
    pub(super) fn count(&self) -> usize {
        self.holders.len() + self.waiters.len()
    }

    pub(super) fn has_waiters(&self) -> bool {
        !self.waiters.is_empty()
    }

    pub(super) fn claims(&self, now: Instant) -> Vec<Claim> {
        let holders = self.holders.values().map(|holder| (&holder.asked, true));
        let claim = |(Asked { request, client, since, .. }, held): (&Asked, bool)| Claim {
            client: *client,
            mode: request.mode,
            held,
            time: now - *since,
        };
        holders.chain(self.waiters.values().map(|asked| (asked, false))).map(claim).collect()
    }

    /// Tells those who have waited long that they have moved up. A client gives up on a queue that seems to stand still.
    pub(super) fn tell_progress(&mut self, cx: &mut Context, inode: InodeId) {
        for (ahead, ((_, link), asked)) in self.waiters.iter_mut().enumerate() {
            // Older tickets may have arrived after it.
            asked.told.1 = asked.told.1.max(ahead);
            if ahead < asked.told.1 && cx.now - asked.told.0 >= MOVED_UP_EVERY {
                asked.told = (cx.now, ahead);
                cx.outbox.reply_about(*link, inode, InodeReply::MovedUp(asked.request.term));
            }
        }
    }

    /// The first waiter whose wait has become slow since the last call. One line does for all such waiters.
    pub(super) fn poll_slow_waiter(&mut self, now: Instant) -> Option<LinkId> {
        let mut first = None;
        for ((_, link), asked) in self.waiters.iter_mut().filter(|(_, asked)| is_slow(now - asked.since)) {
            if !std::mem::replace(&mut asked.is_reported_slow, true) {
                first.get_or_insert(*link);
            }
        }
        first
    }

    /// Says what keeps a waiter from its grant.
    pub(super) fn explain_wait(&self, cx: &Context, inode: InodeId, link: LinkId, is_synced: bool) -> String {
        let Some((ahead, (_, asked))) = self.waiters.iter().enumerate().find(|(_, (key, _))| key.1 == link)
        else {
            return String::new();
        };
        let holders = self.holders.iter().take(HOLDERS_NAMED_MAX);
        let mut causes: Vec<String> = holders.map(|(link, holder)| holder.explain(cx, *link)).collect();
        let unnamed = self.holders.len() - causes.len();
        causes.extend((unnamed > 0).then(|| format!("{unnamed} more hold it")));
        causes.extend((ahead > 0).then(|| format!("{ahead} wait ahead of it")));
        causes.extend((!is_synced).then(|| "the inode's last change is not synced yet".into()));
        causes.extend(cx.store.is_prefetching(inode).then(|| "the inode is being read from the disk".into()));
        causes.extend((!cx.peering.votes()).then(|| "this server does not vote yet".into()));
        causes.extend(causes.is_empty().then(|| "the lock has only just become free".into()));
        let (client, waited, mode) = (cx.sessions.name(link), cx.now - asked.since, adjective(asked));
        format!(
            "slow lock: {client} has waited {waited:.1?} to lock inode {inode} ({mode}): {}",
            causes.join("; ")
        )
    }

    fn admits(&self, mode: Mode) -> bool {
        self.holders.values().next().is_none_or(|holder| holder.asked.request.mode.max(mode) == Mode::Shared)
    }

    /// Readers that came in the same batch are still waiters, but they are in no other reader's way.
    fn would_keep_waiting(&self, mode: Mode) -> bool {
        !self.admits(mode) || self.waiters.values().any(|asked| mode == Mode::Exclusive || !asked.is_shared())
    }

    fn oldest_waiter(&self) -> Option<Place> {
        self.waiters.keys().next().map(|(place, _)| *place)
    }

    /// Whether a request at `place` would go ahead of one that may no longer be overtaken. New holders count too,
    /// because a holder that is still gathering its other grants would yield this one to an older ticket.
    fn would_jump(&self, place: Place, ticket_now: Ticket, now: Instant) -> bool {
        let is_due = |ticket: Ticket| ticket + OVERTAKE_FOR <= ticket_now;
        let is_jumped = |asked: &Asked| place < asked.place() && is_due(asked.request.ticket);
        let next_waiter = self.waiters.range((place, LinkId(0))..).next().map(|(_, asked)| asked);
        let holders = self.holders.values().map(|holder| &holder.asked);
        let gathering = holders.filter(|asked| now - asked.since < GATHER_FOR);
        is_due(place.0) && next_waiter.into_iter().chain(gathering).any(is_jumped)
    }
}

impl Holder {
    /// The grant as it is sent. It shows where the copy stands, so that the holder can usually serve at once.
    fn describe(&self, cx: &mut Context, inode: InodeId) -> Result<Box<Grant>> {
        let (replica_state, copy) = (cx.replica_state(inode)?, cx.store.replica(inode)?);
        let metadata = copy.prepared.last().map_or(&copy.metadata, |entry| &entry.change.metadata).clone();
        let waiter = self.recalled.map(|(waiter, _)| waiter);
        let references = &cx.sessions.references;
        let (audiences, unnoticed) =
            (references.audiences(inode), references.unnoticed(inode, replica_state.last));
        Ok(Box::new(Grant {
            id: self.grant,
            replica_state,
            metadata,
            waiter,
            fragments: None,
            audiences,
            unnoticed,
        }))
    }

    fn explain(&self, cx: &Context, link: LinkId) -> String {
        let (client, held, mode) =
            (cx.sessions.name(link), cx.now - self.asked.since, adjective(&self.asked));
        let recall = match self.recalled {
            Some((_, at)) => format!("was recalled {:.1?} ago", cx.now - at),
            None => "has not been recalled".into(),
        };
        format!(
            "{client} has held it ({mode}) for {held:.1?}, {recall}, and {}",
            cx.sessions.liveness(link, cx.now)
        )
    }
}

fn adjective(asked: &Asked) -> &'static str {
    if asked.is_shared() { "shared" } else { "exclusive" }
}

/// Adds the data that the new holder is about to ask for, if this server has it in memory. That spares a round trip.
fn add_fragments(cx: &mut Context, inode: InodeId, grant: &mut Grant, needed: Needed) -> Result<()> {
    let length = grant.metadata.length;
    let stripes = match needed {
        // A read may ask for bytes beyond the end of any file.
        Needed::Stripes(stripes) => stripes.start..stripes.end.min(stripes_of(0..FILE_BYTES_MAX).end),
        Needed::Tail => stripes_of(length.saturating_sub(1)..length),
    };
    if grant.metadata.life == Life::Alive && !stripes.is_empty() {
        // Stripes past the length are holes, and asking for them would take a search of the index.
        let end = stripes.end.min(stripes_of(0..length).end).max(stripes.start);
        let read = cx.store.fragments(inode, grant.replica_state.last, stripes.start..end)?;
        if let Some(read) = read.filter(|read| !read.needs_disk()) {
            grant.fragments = Some((stripes, read.load()?));
        }
    }
    Ok(())
}
