//! Telling losses that were repaired in turn from a set that has gone back.
//!
//! Another set's marks can be of any age, so two stores may fall short of them by losses that lay years apart.
//! Stores that go back with their set fall short at the same time, and the [chronicle](sixfold_protocol::chronicle) shows which it was.

use sixfold_protocol::SET_SIZE;
use sixfold_protocol::admission::Marks;
use sixfold_protocol::chronicle::{Spell, Stint};
use sixfold_protocol::generation::Synced;
use sixfold_store::Store;

use super::Peering;

impl Peering {
    /// Whether this store, which falls short of one `mark`, has since caught up with peers that did not fall short of theirs.
    pub(super) fn has_made_good(&self, mark: Synced, marks: &Marks, store: &Store) -> bool {
        if sixfold_protocol::is_planted!("hold-repaired-losses-against-a-set") {
            return false;
        }
        let own = self.id.slot();
        let stints = self.stints_since_lack(own, mark, store);
        let Some(lack) = spell(own, &stints).filter(|lack| lack.until.is_some()) else { return false };
        let all = (0..SET_SIZE).flat_map(|slot| marks.of(slot).map(move |mark| (slot, mark)));
        let mut lacks =
            all.filter_map(|(slot, mark)| spell(slot, &self.stints_since_lack(slot, mark?, store)));
        // A set allows for each loss that it knows of, and too many of those take a salvage.
        stints[0].loss.is_some() || !lacks.any(|other| other.overlaps(&lack))
    }

    /// A slot's stints from the first in which its store lacked what it had at `mark`. None show that of an unknown run.
    fn stints_since_lack(&self, slot: usize, mark: Synced, store: &Store) -> Vec<Stint> {
        let later = self.all_stints(slot, store).into_iter().skip_while(|it| it.boot != mark.boot).skip(1);
        let has_mark =
            |it: &Stint| it.loss.is_none() && (it.boot == mark.boot || it.resumed_at >= mark.batches);
        later.skip_while(has_mark).collect()
    }

    /// Whether the stores of two slots have ever been known to lack data at the same time, and if need be `are_rebuilt`.
    pub(crate) fn were_lost_together(&self, slots: [usize; 2], are_rebuilt: bool, store: &Store) -> bool {
        let [ours, theirs] = slots.map(|slot| {
            let stints = self.all_stints(slot, store);
            let losses = (0..stints.len()).filter(|&first| stints[first].loss.is_some());
            let spells = losses.filter_map(|first| spell(slot, &stints[first..]));
            Vec::from_iter(spells.filter(|it| it.until.is_some() || !are_rebuilt))
        });
        ours.iter().any(|lack| theirs.iter().any(|other| other.overlaps(lack)))
    }

    /// Oldest first.
    fn all_stints(&self, slot: usize, store: &Store) -> Vec<Stint> {
        let (annals, chronicle) = (store.ledger().annals(), self.chronicle());
        let mut stints = Vec::from_iter(annals.back_from(chronicle, slot as u16, chronicle.latest()[slot]));
        stints.reverse();
        stints
    }
}

fn spell(slot: usize, stints: &[Stint]) -> Option<Spell> {
    Some(Spell {
        slot,
        since: stints.first()?.number,
        until: stints.iter().find_map(|stint| stint.caught_up),
    })
}
