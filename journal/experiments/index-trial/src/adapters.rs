//! Three other libraries behind `Index`, each with a cache of 64 MiB and no compression, as ours has.
//!
//! They are for timing. None tells damage from other errors, or copes with a full disk.

use std::fmt::Display;
use std::ops::Range;
use std::path::Path;

use bytes::Bytes;
use redb::{ReadableDatabase, ReadableTable};
use sixfold_store::{Batch, Index, Scan, StoreError};

type Result<T> = std::result::Result<T, StoreError>;

const CACHE_BYTES: usize = 64 << 20;

fn failed(error: impl Display) -> StoreError {
    StoreError::Bug(error.to_string())
}

pub struct Rocks(rocksdb::DB, rocksdb::Options);

impl Rocks {
    pub fn open(folder: &Path) -> Result<Self> {
        let (mut options, mut table) = (rocksdb::Options::default(), rocksdb::BlockBasedOptions::default());
        table.set_block_cache(&rocksdb::Cache::new_lru_cache(CACHE_BYTES));
        table.set_bloom_filter(10.0, false);
        table.set_index_type(rocksdb::BlockBasedIndexType::TwoLevelIndexSearch);
        table.set_partition_filters(true);
        table.set_cache_index_and_filter_blocks(true);
        options.set_block_based_table_factory(&table);
        options.create_if_missing(true);
        options.set_compression_type(rocksdb::DBCompressionType::None);
        options.set_target_file_size_base(16 << 20);
        options.set_max_bytes_for_level_base(64 << 20);
        Ok(Self(rocksdb::DB::open(&options, folder).map_err(failed)?, options))
    }
}

impl Index for Rocks {
    fn get(&self, key: &[u8]) -> Result<Option<Bytes>> {
        Ok(self.0.get(key).map_err(failed)?.map(Bytes::from))
    }

    fn scan(&self, keys: Range<Vec<u8>>) -> Scan<'_> {
        let mut bounds = rocksdb::ReadOptions::default();
        bounds.set_iterate_range(keys);
        let rows = self.0.iterator_opt(rocksdb::IteratorMode::Start, bounds);
        Box::new(rows.map(|row| row.map(|(key, value)| (key.into(), value.into())).map_err(failed)))
    }

    fn commit(&self, batch: Batch) -> Result<()> {
        let (mut file, path) = (rocksdb::SstFileWriter::create(&self.1), self.0.path().join("batch"));
        file.open(&path).map_err(failed)?;
        for (key, value) in batch {
            match value {
                Some(value) => file.put(key, value).map_err(failed)?,
                None => file.delete(key).map_err(failed)?,
            }
        }
        file.finish().map_err(failed)?;
        let mut moving = rocksdb::IngestExternalFileOptions::default();
        moving.set_move_files(true);
        self.0.ingest_external_file_opts(&moving, vec![path]).map_err(failed)
    }

    fn compact(&self) -> Result<()> {
        self.0.wait_for_compact(&rocksdb::WaitForCompactOptions::default()).map_err(failed)
    }

    fn is_purging(&self) -> bool {
        false
    }

    fn purge_bytes(&self) -> u64 {
        0
    }
}

pub struct Fjall(fjall::Keyspace, fjall::Database);

impl Fjall {
    pub fn open(folder: &Path) -> Result<Self> {
        let database =
            fjall::Database::builder(folder).cache_size(CACHE_BYTES as u64).open().map_err(failed)?;
        Ok(Self(database.keyspace("rows", fjall::KeyspaceCreateOptions::default).map_err(failed)?, database))
    }
}

impl Index for Fjall {
    fn get(&self, key: &[u8]) -> Result<Option<Bytes>> {
        Ok(self.0.get(key).map_err(failed)?.map(|value| Bytes::copy_from_slice(&value)))
    }

    fn scan(&self, keys: Range<Vec<u8>>) -> Scan<'_> {
        Box::new(self.0.range(keys).map(|row| {
            let (key, value) = row.into_inner().map_err(failed)?;
            Ok((Bytes::copy_from_slice(&key), Bytes::copy_from_slice(&value)))
        }))
    }

    fn commit(&self, batch: Batch) -> Result<()> {
        let mut ingestion = self.0.start_ingestion().map_err(failed)?;
        for (key, value) in batch {
            match value {
                Some(value) => ingestion.write(key, &*value).map_err(failed)?,
                None => ingestion.write_tombstone(key).map_err(failed)?,
            }
        }
        ingestion.finish().map_err(failed)
    }

    /// The library compacts on threads of its own, and can only be asked whether they are busy.
    fn compact(&self) -> Result<()> {
        loop {
            std::thread::sleep(std::time::Duration::from_millis(10));
            if self.1.active_compactions() == 0 {
                return Ok(());
            }
        }
    }

    fn is_purging(&self) -> bool {
        false
    }

    fn purge_bytes(&self) -> u64 {
        0
    }
}

pub struct Redb(redb::Database);

const ROWS: redb::TableDefinition<&[u8], &[u8]> = redb::TableDefinition::new("rows");

impl Redb {
    pub fn open(folder: &Path) -> Result<Self> {
        std::fs::create_dir_all(folder)?;
        let database = redb::Builder::new().set_cache_size(CACHE_BYTES).create(folder.join("rows"));
        let index = Self(database.map_err(failed)?);
        index.commit(Batch::new()).map(|()| index)
    }
}

impl Index for Redb {
    fn get(&self, key: &[u8]) -> Result<Option<Bytes>> {
        let table = self.0.begin_read().map_err(failed)?.open_table(ROWS).map_err(failed)?;
        Ok(table.get(key).map_err(failed)?.map(|value| Bytes::copy_from_slice(value.value())))
    }

    fn scan(&self, keys: Range<Vec<u8>>) -> Scan<'_> {
        let table = self.0.begin_read().unwrap().open_table(ROWS).unwrap();
        Box::new(table.range_owned(&keys.start[..]..&keys.end[..]).unwrap().map(|row| {
            let (key, value) = row.map_err(failed)?;
            Ok((Bytes::copy_from_slice(key.value()), Bytes::copy_from_slice(value.value())))
        }))
    }

    fn commit(&self, batch: Batch) -> Result<()> {
        let transaction = self.0.begin_write().map_err(failed)?;
        let mut table = transaction.open_table(ROWS).map_err(failed)?;
        for (key, value) in batch {
            match value {
                Some(value) => table.insert(&key[..], &value[..]).map_err(failed)?,
                None => table.remove(&key[..]).map_err(failed)?,
            };
        }
        drop(table);
        transaction.commit().map_err(failed)
    }

    fn compact(&self) -> Result<()> {
        Ok(())
    }

    fn is_purging(&self) -> bool {
        false
    }

    fn purge_bytes(&self) -> u64 {
        0
    }
}
