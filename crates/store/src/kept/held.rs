//! Counting what deleting a snapshot would free.

use rangemap::RangeSet;
use sixfold_protocol::InodeId;
use sixfold_protocol::id::Era;
use sixfold_protocol::snapshot::Eras;

use super::{Kept, LayerSpan};
use crate::error::Result;
use crate::format::{self, row};
use crate::storage::Storage;

/// A page ends once it has read about this many rows.
const PAGE_ROWS: usize = 20_000;

/// A version goes with the last snapshot that has it, and frees the stripes that the version before does not share.
pub(crate) fn held_alone(
    storage: &Storage,
    eras: &Eras,
    era: Era,
    (until, inode): (Era, InodeId),
) -> Result<(u64, Option<(Era, InodeId)>)> {
    let last = eras.live.range(era.next()..).next().copied().unwrap_or(Era(u32::MAX));
    let (mut stripes, mut rows) = (0, 0);
    for keep in
        storage.values::<format::Keep>(row::kept_version(until, inode)..row::kept_version(last, InodeId::END))
    {
        let keep = keep?;
        let from = keep.metadata.tag.era;
        if rows >= PAGE_ROWS {
            return Ok((stripes, Some((keep.until, keep.inode))));
        }
        rows += 1;
        if from > era || !eras.are_dead(&(from..era)) {
            continue;
        }
        let Some(row) = storage.get::<format::InodeRow>(&row::inode(keep.inode))? else { continue };
        let all = row.replica.history.kept;
        let Some(place) = all.iter().position(|kept| kept.version == keep.version) else { continue };
        let mut spans_of = |kept: &Kept| {
            let spans = storage.values::<format::LayerSpan>(row::kept_spans(keep.inode, kept.layer, 0));
            spans.inspect(|_| rows += 1).collect::<Result<Vec<LayerSpan>>>()
        };
        let mut own: RangeSet<u64> =
            spans_of(&all[place])?.into_iter().filter_map(|it| Some(it.span?.stripes)).collect();
        if let Some(heir) = all[..place].last().filter(|_| !own.is_empty()) {
            own = &own & &spans_of(heir)?.into_iter().map(|it| it.stripes).collect();
        }
        stripes += own.iter().map(|stripes| stripes.end - stripes.start).sum::<u64>();
    }
    Ok((stripes, None))
}
