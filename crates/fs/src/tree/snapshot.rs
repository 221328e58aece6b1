//! Checking a snapshot's tree. Nothing in it changes, so one walk from the top is enough.

use std::collections::{BTreeMap, BTreeSet};

use futures::{StreamExt, stream};
use sixfold_protocol::InodeId;
use sixfold_protocol::id::Era;

use super::report::place;
use super::{Fault, Problem, Report};
use crate::ops::{Listed, Stat};
use crate::snapshots::Reader;
use crate::{Error, LogError, Result};

/// So many inodes are read at once.
const AT_ONCE: usize = 64;

/// Compares each inode that the snapshot of an era names with those names.
pub async fn check_snapshot(reader: &Reader, era: Era) -> Result<Report> {
    let (mut report, mut seen) = (Report::default(), BTreeSet::from([InodeId::ROOT]));
    let mut waiting = vec![(InodeId::ROOT, reader.apply(era, InodeId::ROOT, Stat).await?.links)];
    // For each file, how many names it counts and how many have been found.
    let mut linked = BTreeMap::<InodeId, (u32, u32)>::new();
    let miscount = |inode, counted, found| Problem {
        inode,
        kind: Fault::WrongLinkCount,
        detail: format!("counts {counted} links, but has {found}"),
    };
    while let Some((dir, counted)) = waiting.pop() {
        report.totals.directories += 1;
        let listed = match reader.list_all(era, dir).await {
            Err(error @ Error::Log(LogError::Damaged(_))) => {
                report.add(Problem {
                    inode: dir,
                    kind: Fault::Unreadable,
                    detail: format!("cannot be listed: {error}"),
                });
                continue;
            }
            listed => listed?,
        };
        let links = 2 + listed.iter().filter(|line| line.entry.inode.is_directory()).count() as u32;
        if links != counted {
            report.add(miscount(dir, counted, links));
        }
        let stat = async |line: Listed| (reader.apply(era, line.entry.inode, Stat).await, line);
        let mut stats = stream::iter(listed).map(stat).buffered(AT_ONCE);
        while let Some((attrs, Listed { name, entry, .. })) = stats.next().await {
            let (inode, mut fault) = (entry.inode, None);
            match attrs {
                Err(Error::Gone(_)) => fault = Some(Fault::DanglingName),
                Err(Error::Log(LogError::Damaged(_))) => fault = Some(Fault::Unreadable),
                Err(error) => return Err(error),
                Ok(attrs) if attrs.kind != entry.kind => fault = Some(Fault::DanglingName),
                Ok(attrs) if !inode.is_directory() => {
                    let (_, found) = linked.entry(inode).or_insert_with(|| {
                        report.totals.files += 1;
                        report.totals.bytes = report.totals.bytes.saturating_add(attrs.size);
                        (attrs.links, 0)
                    });
                    *found += 1;
                }
                Ok(attrs) if attrs.parent == dir && seen.insert(inode) => waiting.push((inode, attrs.links)),
                Ok(_) => fault = Some(Fault::WrongParent),
            }
            if let Some(kind) = fault {
                report.add(Problem { inode, kind, detail: format!("is named {}", place(dir, &name)) });
            }
        }
    }
    for (inode, (counted, found)) in linked.into_iter().filter(|(_, (counted, found))| counted != found) {
        report.add(miscount(inode, counted, found));
    }
    Ok(report)
}
