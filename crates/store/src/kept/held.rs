//! Counting what deleting snapshots would free.

use std::ops::Range;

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

/// A version goes with the last snapshot that has it, and frees the stripes that no earlier version which stays can see.
pub(crate) fn held_alone(
    storage: &Storage,
    eras: &Eras,
    going: Range<Era>,
    (until, inode): (Era, InodeId),
) -> Result<(u64, Option<(Era, InodeId)>)> {
    let mut after = Eras { decided: eras.decided.max(going.end), ..eras.clone() };
    after.live.retain(|era| !going.contains(era));
    let last = eras.live.range(going.end..).next().copied().unwrap_or(Era(u32::MAX));
    let (mut stripes, mut rows) = (0, 0);
    for keep in
        storage.values::<format::Keep>(row::kept_version(until, inode)..row::kept_version(last, InodeId::END))
    {
        let keep = keep?;
        if rows >= PAGE_ROWS {
            return Ok((stripes, Some((keep.until, keep.inode))));
        }
        rows += 1;
        let its_eras = keep.metadata.tag.era..keep.until;
        if eras.are_dead(&its_eras) || !after.are_dead(&its_eras) {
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
        let heir = all[..place].iter().rposition(|kept| !after.are_dead(&kept.eras));
        if let Some(heir) = heir.filter(|_| !own.is_empty()) {
            let mut hidden = RangeSet::new();
            for kept in &all[heir..place] {
                hidden.extend(spans_of(kept)?.into_iter().map(|it| it.stripes));
            }
            own = &own & &hidden;
        }
        stripes += own.iter().map(|stripes| stripes.end - stripes.start).sum::<u64>();
    }
    Ok((stripes, None))
}
