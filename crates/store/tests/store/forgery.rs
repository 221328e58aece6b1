//! A user's bytes never pass for WAL batches.
//!
//! The forger knows the program, the volume, the server and every record that has been logged. So it runs a twin of the
//! store, and copies the twin's real batches. That works whatever their layout is, unless they have a secret in them.

use bytes::Bytes;
use sixfold_disk::MemoryDisk;
use sixfold_protocol::Instant;
use sixfold_protocol::item::Key;
use sixfold_store::{BLOCK, Cache, Disk, FileName, Options, Store, WalRecord};

use crate::support::*;

const WAL: FileName = FileName::Wal(true);
const VALUE_BYTES: usize = 5 * BLOCK as usize;

/// Logs an item, and goes on until the WAL is back in the same file and ends in the middle of that item's old value.
fn store_with_old_value(disk: &MemoryDisk, value: Bytes) -> Store {
    let (mut store, mut now) = (open_with(disk.clone(), Options::default()), Instant(0));
    sync(&mut store, FILE, set_items(1, [(Key("attribute".into()), Some(value))]));
    for epoch in 1..3 {
        rest(&mut store, &mut now);
        sync(&mut store, OTHER, WalRecord::Promise(epoch));
    }
    store
}

fn wal_of(disk: &MemoryDisk) -> Vec<u8> {
    let mut bytes = vec![0; 2 * VALUE_BYTES];
    disk.read(WAL, 0, &mut bytes, Cache::Bypass).unwrap();
    bytes
}

#[test]
fn batches_that_are_forged_in_an_item_are_neither_replayed_nor_taken_for_a_sign_of_damage() {
    let twin = MemoryDisk::new();
    let mut store = store_with_old_value(&twin, vec![0xaa; VALUE_BYTES].into());
    let value_end = wal_of(&twin).windows(64).rposition(|bytes| bytes == [0xaa; 64]).unwrap() + 64;
    (3..6).for_each(|epoch| sync(&mut store, OTHER, WalRecord::Promise(epoch)));

    for first_forged_block in [1, 2] {
        let (disk, mut forged) = (MemoryDisk::new(), wal_of(&twin));
        forged[..first_forged_block * BLOCK as usize].fill(0);
        let value = Bytes::copy_from_slice(&forged[value_end - VALUE_BYTES..value_end]);
        drop(store_with_old_value(&disk, value));
        let blocks = BLOCK as usize..4 * BLOCK as usize;
        assert!(wal_of(&disk)[blocks.clone()] == forged[blocks], "the forgery is in place");
        for _ in 0..2 {
            let mut store = open_with(disk.clone(), Options::default());
            assert_eq!(store.superblock().loss, None);
            assert_eq!(store.replica(OTHER).unwrap().replica_state.promised, 2);
            assert_eq!(committed(&mut store, FILE), version(1));
        }
    }
}
