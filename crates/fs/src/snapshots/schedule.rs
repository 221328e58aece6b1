//! Which snapshots the schedule takes, and which of those it keeps.
//!
//! Thinning counts periods and not ages. So a clock that leaps ahead deletes at most one snapshot of each kind.

use std::collections::BTreeSet;
use std::time::Duration;

use sixfold_protocol::id::Era;
use sixfold_protocol::{Instant, SetId, WallTime};

use super::{Catalog, Snapshot, catalog, expire, room, take, warrant};
use crate::{Client, Result};

/// The time between two snapshots, unless an administrator has chosen another.
pub const USUAL_INTERVAL: Duration = Duration::from_secs(15 * 60);

/// So many of the latest snapshots stay.
const LATEST: usize = 16;
const HOUR: i128 = 3600 * 1_000_000_000;
/// The first snapshot of each of so many latest hours, days and weeks stays too, counting only those that have any.
const PERIODS: [(i128, usize); 3] = [(HOUR, 24), (24 * HOUR, 14), (7 * 24 * HOUR, 4)];

/// The schedule has stopped once a snapshot is this late.
const STOPPED_AFTER: Duration = Duration::from_secs(120);

/// One server's part in the schedule.
#[derive(Default)]
pub struct Scheduler {
    /// The latest scheduled snapshot, and since when the next has been due.
    due: Option<(Option<Era>, Instant)>,
}

impl Scheduler {
    /// Takes the next snapshot if it has been due for `patience`, and thins out the old ones.
    pub async fn look(
        &mut self,
        client: &Client,
        listed: &Catalog,
        has_schedule: bool,
        patience: Duration,
    ) -> Result<()> {
        let (latest, now) = (listed.scheduled().next_back().map(|it| it.era), client.now());
        let is_due = listed.interval(has_schedule).is_some_and(|it| listed.is_due(it, client.wall()));
        self.due = is_due.then(|| self.due.filter(|(after, _)| *after == latest).unwrap_or((latest, now)));
        let Some(late) = self.due.map(|(_, since)| now - since) else { return Ok(()) };
        client.count(|stats| stats.schedule_stops += u64::from(late >= STOPPED_AFTER));
        if late >= patience && client.is_writable(SetId(0)) && !room::is_any_set_short(client).await {
            take(client, &scheduled_name(client.wall()), true).await?;
            let surplus = catalog(client).await?.surplus();
            if !surplus.is_empty() {
                match warrant(client).await {
                    Ok(warrant) => _ = expire(client, surplus, None, warrant).await?,
                    Err(doubt) => tracing::warn!("no snapshot is thinned out, because {doubt}"),
                }
            }
        }
        Ok(())
    }
}

impl Catalog {
    /// When the schedule took its last snapshot, if the next is long overdue.
    pub fn stopped_since(&self, interval: Duration, now: WallTime) -> Option<WallTime> {
        let all = self.scheduled().chain(self.gone_for_room.iter().map(|it| &it.snapshot));
        let last = all.max_by_key(|it| it.era)?.taken_at;
        (now.0 - last.0 > (interval + STOPPED_AFTER).as_nanos() as i128).then_some(last)
    }

    /// The time between scheduled snapshots, on a volume whose description turns them on or does not.
    pub fn interval(&self, is_on_by_default: bool) -> Option<Duration> {
        self.interval.or(is_on_by_default.then_some(USUAL_INTERVAL)).filter(|interval| !interval.is_zero())
    }

    /// The schedule's snapshots, oldest first.
    pub fn scheduled(&self) -> impl DoubleEndedIterator<Item = &Snapshot> + Clone {
        self.snapshots.iter().filter(|snapshot| snapshot.is_scheduled)
    }

    /// Whether the next is due. They fall on multiples of the interval, so the times are round ones.
    pub fn is_due(&self, interval: Duration, now: WallTime) -> bool {
        let period = |time: WallTime| time.0.div_euclid(interval.as_nanos() as i128);
        // The last may come from a server whose clock is a little ahead, or from one whose clock was far off.
        self.scheduled()
            .next_back()
            .is_none_or(|last| !(0..=1).contains(&(period(last.taken_at) - period(now))))
    }

    /// The scheduled snapshots that thinning deletes.
    pub fn surplus(&self) -> Vec<Era> {
        let mut kept = BTreeSet::from_iter(self.scheduled().rev().take(LATEST).map(|it| it.era));
        let all = Vec::from_iter(self.scheduled());
        for (length, count) in PERIODS {
            let periods =
                all.chunk_by(|a, b| a.taken_at.0.div_euclid(length) == b.taken_at.0.div_euclid(length));
            kept.extend(periods.rev().take(count).map(|period| period[0].era));
        }
        all.into_iter().map(|it| it.era).filter(|era| !kept.contains(era)).collect()
    }
}

/// A time in UTC, as in `2027-01-10T09:15:00Z`.
pub fn format_time(time: WallTime) -> String {
    let time =
        time::OffsetDateTime::from_unix_timestamp_nanos(time.0).unwrap_or(time::OffsetDateTime::UNIX_EPOCH);
    let ((year, month, day), (hour, minute, second)) = (time.to_calendar_date(), time.to_hms());
    format!("{year:04}-{:02}-{day:02}T{hour:02}:{minute:02}:{second:02}Z", u8::from(month))
}

/// The name of a snapshot that the schedule takes at this time. It has no colon, which `rsync`, `tar` and Windows would mind.
pub fn scheduled_name(time: WallTime) -> String {
    format!("auto-{}", format_time(time).replace(':', ""))
}

#[cfg(test)]
mod tests {
    use super::*;

    const QUARTER: i128 = HOUR / 4;

    fn take(catalog: &mut Catalog, taken_at: WallTime, is_scheduled: bool) {
        catalog.snapshots.push(Snapshot {
            era: catalog.decided,
            name: String::new(),
            taken_at,
            is_scheduled,
        });
        catalog.decided = catalog.decided.next();
        let surplus = catalog.surplus();
        catalog.snapshots.retain(|it| !surplus.contains(&it.era));
    }

    /// Sixty days on the schedule, after one snapshot by hand.
    fn aged() -> (Catalog, WallTime) {
        let (mut catalog, end) = (Catalog::default(), 60 * 24 * 4);
        take(&mut catalog, WallTime(0), false);
        (1..=end).for_each(|quarter| take(&mut catalog, WallTime(quarter * QUARTER), true));
        (catalog, WallTime(end * QUARTER))
    }

    #[test]
    fn thinning_keeps_a_few_dozen_that_reach_back_for_weeks_and_every_one_that_was_taken_by_hand() {
        let (catalog, now) = aged();
        let ages = Vec::from_iter(catalog.scheduled().rev().map(|it| now.0 - it.taken_at.0));
        assert!(ages.len() < 60 && !catalog.snapshots[0].is_scheduled);
        assert!(*ages.last().unwrap() >= 21 * 24 * HOUR);
        for (within, gap_max) in [(3 * HOUR, QUARTER), (22 * HOUR, HOUR), (12 * 24 * HOUR, 24 * HOUR)] {
            assert!(ages.windows(2).all(|pair| pair[0] > within || pair[1] - pair[0] <= gap_max), "{ages:?}");
        }
    }

    #[test]
    fn a_clock_that_leaps_neither_deletes_the_snapshots_nor_stops_the_schedule() {
        let (mut catalog, now) = aged();
        let before = catalog.snapshots.len();
        assert!(!catalog.is_due(USUAL_INTERVAL, now) && !catalog.is_due(USUAL_INTERVAL, WallTime(now.0 - 1)));
        take(&mut catalog, WallTime(100 * now.0), true);
        assert!(catalog.snapshots.len() + 4 >= before && catalog.is_due(USUAL_INTERVAL, now));
    }

    #[test]
    fn a_scheduled_name_is_a_name() {
        let name = scheduled_name(WallTime(1_799_572_500 * 1_000_000_000));
        assert!(Snapshot::is_name(&name) && name == "auto-2027-01-10T091500Z", "{name}");
    }
}
