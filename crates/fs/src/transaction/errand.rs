//! Having the anchor's home drive a transaction (rules 16 to 18): first the mount's side, and then the home's.

use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use futures::future::{Either, join, select};
use futures::lock::Mutex;
use sixfold_protocol::machine::LinkId;
use sixfold_protocol::message::Forward;
use sixfold_protocol::read_lease::Part;
use sixfold_protocol::{ClientId, InodeId, Instant, LogError, OpId, unless_planted};

use super::abandoned::show;
use super::{Change, Lessons, Place, Stamina, attempt_until_done};
use crate::identity::Permissions;
use crate::inode::InodeState;
use crate::item::{DirEntry, entry_key};
use crate::ops::{LOCKED_MAX, Made, Op, Output, Peek, Request, RunErrand, Seize, StatAccess};
use crate::permission::Check;
use crate::{Client, Conflict, Error, Locking, Result, Rights};

const HANDED_BACK: Error = Error::Conflict(Conflict::HandedBack);

/// A client that has been too slow in a directory tries again once it has changed nothing there for so long.
const LEFT_TO_HOME_FOR: Duration = Duration::from_secs(60);

/// Whether others want a name that this client has just looked up. A home leases no name that another client has lately changed.
/// One that has not leased the permissions either has probably just got the lock back, which says nothing of the name.
pub(super) fn is_contended(client: &Client, (dir, name): &Place) -> bool {
    !client.would_lead(*dir)
        && !client.has_item(*dir, &entry_key(name))
        && (client.locking() != Locking::Home || client.apply_at_once(*dir, StatAccess).is_some())
}

/// The same for a rename whose `names` lead to these `entries`. An eager client has no leases to go by, but may have met a crowd
/// at the source. Those others are then probably replacing the same name.
pub(super) fn has_rivals(client: &Client, names: &[Place], entries: &[Option<DirEntry>]) -> bool {
    let ([(source, _), target], [_, victim]) = (names, entries) else { return false };
    let has_met_crowd = client.locking() == Locking::Eager && !client.would_lead(*source);
    is_contended(client, target) || has_met_crowd && victim.is_some() && client.turn_to_home(target.0)
}

/// Whether this client has been too slow in `dir`, and leads none of the `dirs` of a change. It then goes on leaving `dir` to its home.
pub(super) fn is_left_to_home(client: &Client, dir: InodeId, dirs: &[InodeId]) -> bool {
    let (now, left) = (client.now(), &mut *client.coordinator().left_to_homes.lock());
    while left.front().is_some_and(|(_, used_at)| now - *used_at >= LEFT_TO_HOME_FOR) {
        left.pop_front();
    }
    left.contains_key(&dir)
        && !dirs.iter().any(|dir| client.would_lead(*dir))
        && left.insert(dir, now).is_some()
}

/// If a change in these directories may go to a home, the inodes on which this client has file locks.
pub(super) fn may_send(client: &Client, dirs: &[InodeId]) -> Option<Vec<InodeId>> {
    let locked = client.file_locks().inodes(LOCKED_MAX).filter(|_| !client.is_read_only())?;
    dirs.iter().all(|dir| takes_changes(client, *dir) && !locked.contains(dir)).then_some(locked)
}

fn takes_changes(client: &Client, inode: InodeId) -> bool {
    client.is_writable(inode.set()) && !client.is_unadmitted(inode.set())
}

/// Sends an errand to the home of `dir`. After any conflict nothing has changed.
pub(super) async fn send(client: &Client, dir: InodeId, names: &[Place], mut order: RunErrand) -> Result<()> {
    order.hints = client.coordinator().hints.take(client, names).unwrap_or_default();
    // The homes would otherwise have to recall these, while the intents that are laid already wait.
    names.iter().for_each(|(dir, name)| client.give_back(*dir, &[Part::Item(entry_key(name))]));
    order.hints.iter().flatten().for_each(|entry| client.give_back(entry.inode, &[]));
    let born = order.change.new_inode();
    if let Change::Link(entry) = order.change {
        client.give_back(entry.inode, &[]);
    }
    let before = client.new_id();
    let Made { tx, unshown } = match client.apply_under_file_locks(dir, order).await {
        Err(Error::Gone(gone)) if gone == dir => return Err(Error::NotFound),
        answer => answer?,
    };
    born.into_iter().for_each(|inode| client.presume_young(inode));
    if let Some(made) = born.filter(|inode| inode.is_directory()) {
        // Its creator is about to fill it.
        let creator = client.clone();
        client.spawn(async move { _ = creator.apply(made, Seize { recover: false }).await });
    }
    if unless_planted!(unshown.is_empty(), "transaction-18-return-a-cached-reply-at-once", true) {
        return Ok(());
    }
    let debts = client.receipts_after(dir.set(), before).into_iter().map(|it| (dir.set(), it)).collect();
    Box::pin(show(&client.resting_on([dir.set()]).owed(debts), dir, tx, &unshown)).await
}

/// A mount's request, while its home works on it.
pub(crate) struct Errand {
    pub(crate) dir: InodeId,
    pub(crate) mount: ClientId,
    /// What the mount gets for the anchor's vote.
    pub(super) receipt: OpId,
    locked: Vec<InodeId>,
    arrived_at: Instant,
    deadline: Instant,
    has_begun: AtomicBool,
    /// It came to the directory's home, and not from a mount that cannot reach that.
    came_to_home: bool,
    /// Absent once the mount has had its answer. It stays locked while the anchor votes.
    open: Mutex<Option<Open>>,
}

struct Open {
    request: sixfold_log::Errand<InodeState>,
    made: Option<Made>,
}

impl Client {
    /// Has this client send every change of a directory's names as an errand, as it does once it has been too slow there.
    pub fn note_crowd(&self, dir: InodeId) {
        let now = self.now();
        self.coordinator().left_to_homes.lock().insert(dir, now);
    }

    /// Runs another client's `request`, which may be an errand. The answer goes out on `link`.
    pub fn serve(&self, link: LinkId, dir: InodeId, forward: Forward, request: Request) {
        let Op::RunErrand(order) = &request.op else { return self.execute(link, dir, forward, request) };
        let (mut order, caller) =
            (order.clone(), self.acting_as(request.identity.clone()).within(request.project));
        let Some(request) = self.adopt(link, dir, forward, request) else { return };
        let errand = Arc::new(Errand {
            dir,
            mount: request.client(),
            receipt: request.receipt(),
            locked: std::mem::take(&mut order.locked),
            arrived_at: self.now(),
            deadline: request.deadline(),
            has_begun: AtomicBool::new(false),
            came_to_home: self.is_home_of(dir),
            open: Mutex::new(Some(Open { request, made: None })),
        });
        let home = caller.on(errand.clone());
        self.spawn(async move {
            let born = order.change.new_inode().filter(|inode| !inode.is_directory());
            // An attempt that outlasts the deadline can no longer commit, but must still drop its intents.
            let mut work = pin!(drive(&home, dir, order));
            match select(&mut work, pin!(home.sleep(errand.deadline - errand.arrived_at))).await {
                Either::Left((outcome, _)) => errand.end(&home, outcome, born).await,
                Either::Right(_) => drop(join(errand.end(&home, Err(HANDED_BACK), None), work).await),
            }
        });
    }
}

async fn drive(home: &Client, dir: InodeId, order: RunErrand) -> Result<()> {
    let RunErrand { name, change, rank, hints, locked: _ } = order;
    let target = &(dir, name);
    let names = change.names(target);
    let access = home.guess(dir, StatAccess).await.map_err(Error::not_found_if_gone)?;
    let check =
        Check { caller: home.identity(), file: Permissions::of(dir, &access.attrs), lists: &access.lists };
    let is_sticky = check.is_restricted_by_sticky_bit();
    // A call that is going to be refused must not get a place, since all behind it would have to ask again.
    let is_permitted = check.access(Rights::WRITE | Rights::EXECUTE).is_ok();
    if !is_permitted && change.takes_any_victim() && names.len() == 1 {
        home.apply(dir, Peek(target.1.clone())).await.map_err(Error::not_found_if_gone)?;
    }
    let shares = change.takes_any_victim() && is_permitted;
    let sticky = is_sticky.then_some(dir).into_iter().collect();
    let lessons = Lessons { rank, sticky, turns_at: Some((target.clone(), shares)), ..Lessons::default() };
    let plan = async |entries| {
        if names.is_empty()
            && home.guess(dir, Peek(target.1.clone())).await != Ok(None)
            && home.entry(dir, &target.1).await?.is_some()
        {
            return Err(Error::Exists);
        }
        change.clone().plan(home, target, entries).await
    };
    // Only the mount can give a further attempt another new inode.
    let stamina = if change.new_inode().is_some() { Stamina::Once } else { Stamina::Endless };
    let hints = (hints.len() == names.len()).then_some(hints);
    attempt_until_done(home, dir, (&names, hints), plan, lessons, stamina).await
}

impl Errand {
    /// Comes before an attempt, or a further vote.
    pub(super) fn go_on(&self, home: &Client) -> Result<()> {
        if self.is_over(home) {
            return Err(HANDED_BACK);
        }
        self.has_begun.store(true, Ordering::Relaxed);
        Ok(())
    }

    /// Fails once the directory has another home, from which each further step would take the lock.
    pub(crate) fn check_home(&self, home: &Client) -> Result<()> {
        if self.came_to_home && !home.is_home_of(self.dir) { Err(HANDED_BACK) } else { Ok(()) }
    }

    /// Whether that is so, or too little time is left for a vote and then the anchor's. The first place in a line is its oldest. If
    /// each in turn held the others up until its own deadline, none would ever commit.
    fn is_over(&self, home: &Client) -> bool {
        let parts = if self.has_begun.load(Ordering::Relaxed) { 4 } else { 2 };
        self.deadline - home.now() <= (self.deadline - self.arrived_at) / parts
            || self.check_home(home).is_err()
    }

    /// Fails unless the home may have these inodes vote now.
    pub(super) fn check_parts(&self, home: &Client, mut parts: impl Iterator<Item = InodeId>) -> Result<()> {
        let is_fit = |inode| takes_changes(home, inode) && !self.locked.contains(&inode);
        if parts.all(is_fit) { self.go_on(home) } else { Err(HANDED_BACK) }
    }

    /// Runs the anchor's vote in the mount's name (rule 16).
    pub(crate) async fn decide(&self, vote: Request, start_by: Instant) -> Result<Output> {
        let mut open = self.open.lock().await;
        let open = open.as_mut().filter(|it| !it.request.is_in_doubt()).ok_or(HANDED_BACK)?;
        let expected = vote.answer.as_deref().cloned();
        match open.request.run(vote, start_by).await {
            Ok(Output::Made(made)) if Some(&made) == expected.as_ref() => open.made = Some(made),
            Err(Error::Conflict(Conflict::Forgotten(_))) => {
                return Err(LogError::Unknown { inode: self.dir, down: Vec::new() }.into());
            }
            Err(error) => return Err(error),
            // Any writer can fill the reply cache.
            Ok(_) => return Err(LogError::Damaged(self.dir).into()),
        }
        Ok(Output::Done(()))
    }

    /// Answers the mount. A request that is dropped is sent again, and then closes the errand if that is in doubt.
    async fn end(&self, home: &Client, outcome: Result<()>, born: Option<InodeId>) {
        let Some(Open { request, made }) = self.open.lock().await.take() else { return };
        match (made, outcome) {
            (Some(made), Ok(())) => {
                if born.is_some() {
                    // The new inode can be leased once its resolve has run.
                    home.sleep(Duration::ZERO).await;
                }
                request.answer(Ok(Made { unshown: Vec::new(), ..made }.into()), born)
            }
            (Some(made), Err(_)) => request.answer(Ok(made.into()), None),
            (None, Ok(())) => {}
            (None, _) if request.is_in_doubt() => {}
            (None, Err(Error::Conflict(Conflict::HandedBack))) if !self.has_begun.load(Ordering::Relaxed) => {
            }
            // The mount could do no better in a crowd, and would disturb it.
            (None, Err(HANDED_BACK | Error::Log(LogError::Stalled(_)))) if self.is_over(home) => {
                request.answer(Err(Error::Conflict(Conflict::Aborted)), None)
            }
            (None, Err(Error::Log(_) | Error::TooManyRetries(_))) => request.answer(Err(HANDED_BACK), None),
            (None, Err(error)) => request.answer(Err(error), None),
        }
    }
}
