//! One version for all the stripes that a writer fills in order, so that a store needs no row for each of its calls.
//!
//! Fragments are decoded together if their stripe has the same version, so no stripe may get one version twice. A sequence
//! only moves forward, leaves out a last stripe that is not full yet, and ends with its lock term.

use sixfold_protocol::entry::{Batch, Extent};
use sixfold_protocol::{STRIPE, TermId, Version};

#[derive(Default)]
pub(super) struct Sequence {
    /// The term of the last log entry that wrote stripes, and the stripe at which a next one would go on.
    end: Option<(TermId, u64)>,
    /// The version that the stripes before have shared. A lone write begins no sequence.
    version: Option<u64>,
}

impl Sequence {
    /// The [sequel](sixfold_protocol::entry::Change::sequel) of the log entry that makes `version`.
    pub(super) fn go_on(&mut self, batch: &Batch, version: Version) -> Option<Extent> {
        let last = batch.runs.spans().last()?;
        let stripes = last.start..(batch.metadata.length / STRIPE as u64).clamp(last.start, last.end);
        if self.end.replace((version.term, stripes.end)) != Some((version.term, stripes.start)) {
            self.version = None;
            return None;
        }
        (!stripes.is_empty())
            .then(|| Extent { stripes, version: *self.version.get_or_insert(!version.stripe_version()) })
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use sixfold_protocol::runs::stripes_of;

    use super::*;

    #[test]
    fn no_stripe_gets_a_version_twice_and_appends_of_any_size_leave_three_at_most() {
        for (call, jumps_every) in
            [100, 4096, 7000, 1 << 17].into_iter().flat_map(|call| [(call, 7), (call, 1000)])
        {
            let (mut sequence, mut given, mut stripes) =
                (Sequence::default(), BTreeSet::new(), rangemap::RangeMap::new());
            let (mut offset, mut batch) = (0, Batch::default());
            for seq in 1..200 {
                offset = if seq % jumps_every == 0 { offset / 3 * 2 } else { offset };
                let (written, version) =
                    (stripes_of(offset..offset + call), Version { seq, term: TermId(9), epoch: 0 });
                offset += call;
                batch.metadata.length = batch.metadata.length.max(offset);
                batch.runs =
                    [(written.start, vec![0; written.count() * STRIPE].into())].into_iter().collect();
                batch.sequel = sequence.go_on(&batch, version);
                for extent in batch.extents(version) {
                    assert!(extent.stripes.clone().all(|stripe| given.insert((stripe, extent.version))));
                    stripes.insert(extent.stripes, extent.version);
                }
            }
            assert!(jumps_every < 200 || stripes.len() <= 3, "{stripes:?}");
        }
    }
}
