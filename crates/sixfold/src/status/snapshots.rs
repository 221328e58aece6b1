//! What `sixfold status` says of snapshots: only what an administrator would not expect.

use std::fmt;

use serde::Serialize;
use sixfold_fs::snapshots::{self, Catalog, format_time};
use sixfold_protocol::{SetId, WallTime};

use crate::advice::command;
use crate::snapshot::describe_stranded;
use crate::survey::Survey;

/// A snapshot that has gone for room is named for this long, by when thinning would have deleted it.
const NAMED_FOR_NANOS: i128 = 28 * 24 * 3600 * 1_000_000_000;

#[derive(Default, Serialize)]
pub(super) struct Snapshots {
    /// When the schedule took its last, if it has stopped.
    schedule_stopped_after: Option<String>,
    /// Why the servers do not thin out the snapshots that are due for it.
    thinning_stopped_because: Option<String>,
    deleted_for_room: Vec<Deleted>,
    /// Scheduled ones that stay, because a restore from them is not complete.
    being_restored: Vec<String>,
    /// How many the catalog lost when set 0 went back in time.
    stranded: usize,
}

#[derive(Serialize)]
struct Deleted {
    name: String,
    set: SetId,
    deleted_at: String,
}

impl Snapshots {
    pub(super) fn of(survey: &Survey) -> Self {
        let has_schedule = survey.volume().has_snapshot_schedule();
        let found = survey.briefly(async move |client| {
            let catalog = snapshots::catalog(&client).await.ok()?;
            let doubt =
                if catalog.surplus().is_empty() { None } else { snapshots::warrant(&client).await.err() };
            let thinning_stopped_because = doubt.map(|doubt| doubt.to_string());
            Some(Self { thinning_stopped_because, ..Self::new(&catalog, has_schedule, client.wall()) })
        });
        found.unwrap_or_default()
    }

    fn new(catalog: &Catalog, has_schedule: bool, now: WallTime) -> Self {
        let lately_gone = catalog.gone_for_room.iter().filter(|it| now.0 - it.deleted_at.0 < NAMED_FOR_NANOS);
        Self {
            schedule_stopped_after: catalog
                .interval(has_schedule)
                .and_then(|it| catalog.stopped_since(it, now))
                .map(format_time),
            deleted_for_room: lately_gone
                .map(|it| Deleted {
                    name: it.snapshot.name.clone(),
                    set: it.set,
                    deleted_at: format_time(it.deleted_at),
                })
                .collect(),
            being_restored: catalog
                .scheduled()
                .filter(|it| !catalog.may_expire(it))
                .map(|it| it.name.clone())
                .collect(),
            thinning_stopped_because: None,
            stranded: catalog.stranded.len(),
        }
    }
}

impl fmt::Display for Snapshots {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        if let Some(last) = &self.schedule_stopped_after {
            write!(
                f,
                "\n  the schedule of snapshots has stopped: it took its last at {last}. It needs five servers of each set, and room on them"
            )?;
        }
        if let Some(Deleted { name, set, deleted_at }) = self.deleted_for_room.last() {
            write!(
                f,
                "\n  snapshot {name} was deleted at {deleted_at}, because set {set} was short of room"
            )?;
            if let earlier @ 1.. = self.deleted_for_room.len() - 1 {
                write!(f, ". So were {earlier} before it, which {} names", command("status --json"))?;
            }
        }
        if let Some(doubt) = &self.thinning_stopped_because {
            write!(f, "\n  old snapshots are not deleted, because {doubt}")?;
        }
        if self.stranded > 0 {
            write!(f, "\n  {}", describe_stranded(self.stranded))?;
        }
        self.being_restored.iter().try_for_each(|name| {
            write!(f, "\n  snapshot {name} stays until the restore from it is complete, or you delete it")
        })
    }
}

#[cfg(test)]
mod tests {
    use sixfold_fs::snapshots::{GoneForRoom, Snapshot, USUAL_INTERVAL};
    use sixfold_protocol::id::Era;

    use super::*;

    #[test]
    fn a_snapshot_that_has_gone_for_room_and_a_schedule_that_has_stopped_are_named() {
        let snapshot =
            Snapshot { era: Era(0), name: "auto-a".into(), taken_at: WallTime(0), is_scheduled: true };
        let mut catalog = Catalog { snapshots: vec![snapshot.clone()], ..Catalog::default() };
        let said = |catalog: &Catalog, intervals: i128| {
            Snapshots::new(catalog, true, WallTime(intervals * USUAL_INTERVAL.as_nanos() as i128)).to_string()
        };
        assert_eq!(said(&catalog, 1), "");
        assert!(said(&catalog, 2).contains("has stopped: it took its last at 1970-01-01T00:00:00Z"));
        catalog.snapshots.clear();
        catalog.gone_for_room.push(GoneForRoom { snapshot, set: SetId(1), deleted_at: WallTime(0) });
        assert!(
            said(&catalog, 1)
                .ends_with("auto-a was deleted at 1970-01-01T00:00:00Z, because set 1 was short of room")
        );
        assert!(said(&catalog, 2).contains("has stopped"));
    }
}
