//! How RocksDB is set up.

use std::sync::Arc;

use rocksdb::{
    BlockBasedIndexType, BlockBasedOptions, ColumnFamilyDescriptor, DBCompressionType, LogLevel, Options,
    SliceTransform,
};
use tidemark_base::LayoutId;

use super::collection::{Collector, Filters};
use super::encoding;
use crate::budget::Budget;

pub const ROWS: &str = "default";
pub const RECORDS: &str = "records";

/// How many flushes start a compaction.
pub const LEVEL_ZERO_FILES: i32 = 4;
/// The same for records, unless their size starts one sooner. Each flush has pages of every feed, so each compaction rewrites all
/// that is beneath it, and no transaction's read of a row waits for these files.
const RECORDS_LEVEL_ZERO_FILES: i32 = 16;

pub fn database(budget: &Budget) -> Options {
    // See `manifest`.
    let checksums = "file_checksum_gen_factory=FileChecksumGenCrc32cFactory";
    let mut options = Options::default().get_options_from_string(checksums).expect("RocksDB knows this option");
    // There is no write-ahead log, so only this keeps the two column families at the same batch.
    options.set_atomic_flush(true);
    options.set_allow_concurrent_memtable_write(false);
    options.set_max_background_jobs(budget.background_jobs);
    options.set_max_open_files(budget.open_files_max);
    options.set_max_file_opening_threads(1);
    options.set_table_cache_num_shard_bits(2);
    // A reader that happens to hold a file last must not be the one to delete it.
    options.set_avoid_unnecessary_blocking_io(true);
    // A large file that is synced all at once would hold up the log's syncs.
    options.set_bytes_per_sync(1 << 20);
    options.set_max_manifest_file_size(16 << 20);
    options.set_manifest_preallocation_size(64 << 10);
    options.set_log_level(LogLevel::Warn);
    options.set_max_log_file_size(1 << 20);
    options.set_keep_log_file_num(2);
    options.set_stats_dump_period_sec(0);
    options.set_stats_persist_period_sec(0);
    options
}

pub fn column_families(budget: &Budget, collector: &Arc<Collector>) -> [ColumnFamilyDescriptor; 2] {
    let mut table = table(budget);
    // Each new range deletion makes the next read sort all those in the write buffer again.
    let range_deletions = "memtable_max_range_deletions=2000";
    let mut records = column_family(budget, range_deletions);
    records.set_block_based_table_factory(&table);
    records.set_level_zero_file_num_compaction_trigger(RECORDS_LEVEL_ZERO_FILES);

    // A key begins with its layout. Cutting files there keeps a small, hot table from sharing one with a large, cold
    // table, which would be rewritten at each collection. A cut at each table would make files without number.
    let cuts =
        format!("sst_partitioner_factory={{id=SstPartitionerFixedPrefixFactory;length={}}}", size_of::<LayoutId>());
    // Otherwise the blocks of the files that compactions have replaced stay until the cache is full.
    let uncaching = "uncache_aggressiveness=10000";
    let mut rows = column_family(budget, &format!("{range_deletions};{cuts};{uncaching}"));
    table.set_whole_key_filtering(false);
    rows.set_block_based_table_factory(&table);
    rows.set_prefix_extractor(SliceTransform::create("tidemark.row", encoding::row_of, Some(encoding::is_version_key)));
    rows.set_memtable_prefix_bloom_ratio(0.02);
    rows.set_compaction_filter_factory(Filters(collector.clone()));
    // A collected version leaves a tombstone until it reaches the last level. Hurry the long runs of them down.
    rows.add_compact_on_deletion_collector_factory(32_768, 30_000, 0.0);
    // Request ids expire even if nothing is written near them.
    rows.set_periodic_compaction_seconds(2 * 24 * 3600);
    [ColumnFamilyDescriptor::new(ROWS, rows), ColumnFamilyDescriptor::new(RECORDS, records)]
}

/// `more` has the options for which the Rust binding has no setter.
fn column_family(budget: &Budget, more: &str) -> Options {
    let mut options = Options::default().get_options_from_string(more).expect("RocksDB knows these options");
    let buffer_bytes = budget.write_buffer_bytes as u64;
    options.set_write_buffer_size(budget.write_buffer_bytes);
    options.set_max_write_buffer_number(Budget::WRITE_BUFFERS_MAX);
    options.set_compression_type(DBCompressionType::Lz4);
    options.set_target_file_size_base(2 * buffer_bytes);
    options.set_target_file_size_multiplier(2);
    // This cuts a thin file that spans many below it. Uncut, one hot row's tombstones would rewrite them all.
    options.set_max_compaction_bytes(4 * buffer_bytes);
    options.set_max_bytes_for_level_base(4 * buffer_bytes);
    options.set_level_zero_file_num_compaction_trigger(LEVEL_ZERO_FILES);
    // Slower reads during a bulk load are better than a stall in applying the log.
    options.set_level_zero_slowdown_writes_trigger(48);
    options.set_level_zero_stop_writes_trigger(96);
    options
}

/// Indexes and filters are cut into blocks and cached like data, so memory does not grow with the store.
fn table(budget: &Budget) -> BlockBasedOptions {
    let mut table = BlockBasedOptions::default();
    table.set_block_cache(&budget.block_cache);
    table.set_bloom_filter(10.0, false);
    table.set_index_type(BlockBasedIndexType::TwoLevelIndexSearch);
    table.set_partition_filters(true);
    table.set_cache_index_and_filter_blocks(true);
    table.set_cache_index_and_filter_blocks_with_high_priority(true);
    table.set_pin_top_level_index_and_filter(true);
    table.set_pin_l0_filter_and_index_blocks_in_cache(true);
    table
}
