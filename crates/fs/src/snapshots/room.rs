//! Deleting scheduled snapshots when that is what keeps a set writable.
//!
//! A snapshot may have the only copy of a file. So one goes only if two sound servers are short of room, counting their drives,
//! no room is on its way back to them, and the deletion gives them some. Meanwhile the set's writers are told to wait.

use std::pin::pin;
use std::time::Duration;

use futures::future::{Either, join_all, select};
use sixfold_protocol::drive::{DriveHealth, DriveState};
use sixfold_protocol::message::Participation;
use sixfold_protocol::query::{Answer, Health, Query};
use sixfold_protocol::snapshot::{READING_PAUSES_AFTER, STAYS_AFTER_READING};
use sixfold_protocol::timing::{FREED_WITHIN, ROOM_WAIT_MAX};
use sixfold_protocol::warrant::Doubt;
use sixfold_protocol::{FRAGMENT, Instant, SET_SIZE, ServerId, SetId, WRITE_QUORUM, unless_planted};

use super::{Catalog, Snapshot, catalog, cut, expire, held_stripes, reading, tell, warrant};
use crate::{Client, Result};

/// A server is short of room with less than one part in this many left.
const SHORT_SHARE: u64 = 32;
/// A set can write without this many servers.
const SPARE_SERVERS: usize = SET_SIZE - WRITE_QUORUM;
/// A busy server is always freeing something. Once a full one has gained nothing in this time, that is not waited for.
const STUCK_AFTER: Duration = Duration::from_secs(10);
const _: () = assert!(STUCK_AFTER.as_secs() + FREED_WITHIN.as_secs() < ROOM_WAIT_MAX.as_secs());
const _: () = assert!(STAYS_AFTER_READING.as_secs() + FREED_WITHIN.as_secs() < ROOM_WAIT_MAX.as_secs());

/// Looks after the room of one set.
pub struct RoomMaker {
    set: SetId,
    shortage: Option<Shortage>,
}

struct Shortage {
    began: Instant,
    /// When the set last had room or came nearer to it, and how much it then lacked.
    gained: (Instant, u64),
    /// What the writers were last told.
    is_room_expected: bool,
}

/// The server whose room decides whether a set can write, if that is short: the second poorest of the sound ones.
struct Short {
    server: ServerId,
    health: Health,
}

impl RoomMaker {
    /// The time between two [looks](Self::look).
    pub const PAUSE: Duration = Duration::from_millis(500);

    /// One that has seen no shortage.
    pub fn new(set: SetId) -> Self {
        Self { set, shortage: None }
    }

    /// Deletes the fewest snapshots that will do, if any must go. It asks nobody while the set has room.
    pub async fn look(&mut self, client: &Client) -> Result<()> {
        let set = self.set;
        let expect_room = |is_expected| cut::tell_all(client, set.servers(), &Query::ExpectRoom(is_expected));
        if !may_be_short(client, set) {
            self.shortage = None;
            return Ok(());
        }
        // The servers must know of every deletion before they say whether its room is still to come.
        let listed = catalog(client).await?;
        tell(client, [set], &listed).await;
        if listed.scheduled().next().is_none() {
            expect_room(false);
            self.shortage = None;
            return Ok(());
        }
        let Some(short) = Short::of(client, set).await else {
            self.shortage = None;
            return Ok(());
        };
        let (now, lacking) = (client.now(), short.health.overdrawn_bytes);
        let shortage = self.shortage.get_or_insert(Shortage {
            began: now,
            gained: (now, lacking),
            is_room_expected: true,
        });
        if short.health.is_sweeping || short.health.room_bytes > 0 || lacking < shortage.gained.1 {
            shortage.gained = (now, lacking);
        }
        if short.health.is_sweeping || short.health.is_freeing && now - shortage.gained.0 < STUCK_AFTER {
            expect_room(true);
            return Ok(());
        }
        // To count what snapshots hold can take longer than the servers remember a word.
        let mut work = pin!(short.make_room(client, &listed, now - shortage.began));
        let has_deleted;
        (has_deleted, shortage.is_room_expected) = loop {
            match select(&mut work, pin!(client.sleep(Self::PAUSE))).await {
                Either::Left((outlook, _)) => {
                    break outlook.map(|it| (it == Outlook::Deleted, it != Outlook::Full))?;
                }
                Either::Right(_) => expect_room(shortage.is_room_expected),
            }
        };
        expect_room(shortage.is_room_expected);
        if has_deleted {
            shortage.gained = (client.now(), lacking);
        }
        // A set can stay full for days, and counting must not keep its disks busy.
        client.sleep((client.now() - now).min(FREED_WITHIN / 2)).await;
        Ok(())
    }
}

#[derive(Clone, Copy, PartialEq)]
enum Outlook {
    Deleted,
    /// Some room is left, or a snapshot will go once its last reader has been silent for long enough.
    NotYet,
    Full,
}

/// Whether two sound servers of some set are short of room.
pub(super) async fn is_any_set_short(client: &Client) -> bool {
    let is_short = async |set| may_be_short(client, set) && Short::of(client, set).await.is_some();
    join_all(Vec::from_iter(cut::sets(client).map(is_short))).await.contains(&true)
}

/// A session hears only of large changes of room.
fn may_be_short(client: &Client, set: SetId) -> bool {
    client.room(set).is_some_and(|space| space.free_bytes < space.total_bytes / (SHORT_SHARE / 2))
}

/// A server that is being rebuilt is short for a reason that no deletion cures. So is one that would not get the room:
/// because that is on a drive which takes no data, or because another store in its folder shares the fragments.
fn is_sound(health: &Health) -> bool {
    let keeps_room =
        |it: &DriveHealth| it.has_failed() || it.state != DriveState::Working && it.held_bytes > 0;
    let gets_room = !health.drives.iter().any(keeps_room)
        && health.kept_copies.is_empty()
        && health.damaged_stores.is_empty();
    health.participation == Participation::Voting
        && health.loss.is_none()
        && !health.disk_fails()
        && health.owed_bytes() == 0
        && unless_planted!(gets_room, "expire-for-room-that-stays-taken", true)
}

impl Short {
    async fn of(client: &Client, set: SetId) -> Option<Self> {
        let down = client.down(set);
        let ask = async |server| match client.ask(server, Query::Health).await {
            Ok(Answer::Health(health)) => Some(Self { server, health: *health }),
            _ => None,
        };
        let answers = join_all(Vec::from_iter(set.servers().filter(|it| !down.contains(it)).map(ask))).await;
        let is_short = |Self { health, .. }: &Self| {
            is_sound(health) && health.room_bytes < health.space.total_bytes / SHORT_SHARE
        };
        let mut short = Vec::from_iter(answers.into_iter().flatten().filter(is_short));
        short.sort_by_key(|it| i128::from(it.health.room_bytes) - i128::from(it.health.overdrawn_bytes));
        short.into_iter().nth(unless_planted!(SPARE_SERVERS, "expire-for-one-server", 0))
    }

    async fn make_room(&self, client: &Client, listed: &Catalog, short_for: Duration) -> Result<Outlook> {
        let (set, stays) = (self.server.set(), &reading::stays(client).await?);
        let stays_at_most = |limit: Duration| {
            move |it: &Snapshot| listed.may_expire(it) && stays.get(&it.era).is_none_or(|stay| *stay <= limit)
        };
        let Some(going) = self.choose(client, listed, stays_at_most(Duration::ZERO)).await else {
            // A reader that has stopped is waited for. One that goes on may be the very writer that would wait.
            let has_stopped = stays_at_most(STAYS_AFTER_READING - READING_PAUSES_AFTER.min(short_for));
            let may_go_soon = self.health.room_bytes > 0
                || !stays.is_empty() && self.choose(client, listed, has_stopped).await.is_some();
            return Ok(if may_go_soon { Outlook::NotYet } else { Outlook::Full });
        };
        for Snapshot { era, name, .. } in going {
            let warrant = match warrant(client).await {
                Ok(warrant) => warrant,
                // Servers that have just started soon know that they are whole.
                Err(Doubt::Unproven(_)) if short_for < STUCK_AFTER => return Ok(Outlook::NotYet),
                Err(doubt) => {
                    tracing::warn!("no snapshot is deleted to make room on set {set}, because {doubt}");
                    return Ok(Outlook::Full);
                }
            };
            if expire(client, vec![*era], Some(set), warrant).await?.eras().live.contains(era) {
                break;
            }
            tracing::warn!("deleted the scheduled snapshot {name}, because set {set} is short of room");
            client.count(|stats| stats.snapshots_deleted_for_room += 1);
        }
        Ok(Outlook::Deleted)
    }

    /// The oldest and fewest snapshots in a row that free enough. Data goes only with the last snapshot that has it.
    async fn choose<'a>(
        &self,
        client: &Client,
        listed: &'a Catalog,
        may_go: impl Fn(&Snapshot) -> bool,
    ) -> Option<&'a [Snapshot]> {
        for run in Vec::from_iter(listed.snapshots.split(|it| !may_go(it))) {
            if !self.frees_enough(client, run).await {
                continue;
            }
            let (mut too_few, mut enough) = (0, run.len());
            while enough - too_few > 1 {
                let count = too_few.midpoint(enough);
                *(if self.frees_enough(client, &run[..count]).await { &mut enough } else { &mut too_few }) =
                    count;
            }
            return Some(&run[..enough]);
        }
        None
    }

    /// Enough is more than the server lacks, or more than it has left. Less than that would not be what keeps it writing.
    async fn frees_enough(&self, client: &Client, run: &[Snapshot]) -> bool {
        let Some((first, last)) = run.first().zip(run.last()) else { return false };
        let needed = self.health.room_bytes.max(self.health.overdrawn_bytes) / FRAGMENT as u64 + 1;
        held_stripes(client, self.server, first.era..last.era.next(), needed)
            .await
            .is_some_and(|stripes| unless_planted!(stripes >= needed, "expire-for-nothing", true))
    }
}
