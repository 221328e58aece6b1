//! A store goes back to the release before for as long as it holds nothing of a later level.

use sixfold_disk::MemoryDisk;
use sixfold_protocol::Instant;
use sixfold_protocol::entry::Change;
use sixfold_protocol::level::Level;
use sixfold_protocol::metadata::{Metadata, Tag};
use sixfold_store::{Options, Store, StoreError, WalRecord};

use crate::support::*;

#[test]
fn a_store_that_holds_a_later_level_in_its_wal_or_its_index_is_refused() {
    let tagged = Metadata { tag: Tag { level: Level::TAGS, ..Tag::default() }, ..alive() };
    let written = WalRecord::Learn(entry(2, Change { metadata: tagged.clone(), ..Change::default() }));
    let repaired = vec![WalRecord::Partial, WalRecord::Whole(version(2), tagged)];
    for (records, is_checkpointed) in
        [(vec![written.clone()], false), (vec![written], true), (repaired, true)]
    {
        let disk = MemoryDisk::new();
        let open =
            |level_max| Store::open(disk.clone(), IDENTITY, Options { level_max, ..Options::default() });
        sync(&mut open_with(disk.clone(), Options::default()), FILE, WalRecord::Learn(write(1, 0..1)));
        assert_eq!(committed(&mut open(Level::FIRST).unwrap(), FILE), version(1));

        let mut store = open(Level::NEWEST).unwrap();
        records.into_iter().for_each(|record| sync(&mut store, FILE, record));
        if is_checkpointed {
            rest(&mut store, &mut Instant(0));
        }
        drop(store);
        assert!(matches!(open(Level::FIRST), Err(StoreError::Level(Level::TAGS))));
        let mut store = open(Level::NEWEST).unwrap();
        assert_eq!((store.superblock().loss, store.level()), (None, Level::TAGS));
        assert_eq!(committed(&mut store, FILE), version(2));
    }
}
