// The few parts of RocksDB's public interface that are needed here and that the `rocksdb` crate lacks.
//
// A `rocksdb_t` is a struct that begins with a `DB*`, and likewise for the handle of a column family.

#include <memory>
#include <vector>

#include "bridge.h"
#include "file/random_access_file_reader.h"
#include "filter.h"
#include "rocksdb/advanced_cache.h"
#include "rocksdb/db.h"
#include "rocksdb/filter_policy.h"
#include "rocksdb/listener.h"
#include "rocksdb/sst_file_reader.h"
#include "rocksdb/table.h"
#include "table/block_based/block_based_table_builder.h"
#include "table/meta_blocks.h"

using namespace rocksdb;

namespace {

class CompactionListener : public EventListener {
 public:
  explicit CompactionListener(const Watcher* watcher) : watcher_(watcher, quorate_release_watcher) {}

  // With the status cleared, RocksDB goes on taking writes, and tries the compaction again in a second.
  void OnBackgroundError(BackgroundErrorReason reason, Status* status) override {
    if (reason == BackgroundErrorReason::kCompaction &&
        quorate_survives(watcher_.get(), Lend(status->ToString()))) {
      *status = Status::OK();
    }
  }

 private:
  std::shared_ptr<const Watcher> watcher_;
};

bool Report(const Status& status, void* failure) {
  if (!status.ok()) quorate_append(failure, Lend(status.ToString()));
  return status.ok();
}

}  // namespace

extern "C" {

void quorate_guard_compactions(Options* options, const Watcher* watcher) {
  options->listeners.push_back(std::make_shared<CompactionListener>(watcher));
  // A compaction that has skipped a gap has read fewer entries than the table says that it has.
  options->compaction_verify_record_count = false;
}

// Appends the number of each live blob file, and a space.
void quorate_list_blob_files(DB** db, void* numbers) {
  std::vector<ColumnFamilyMetaData> families;
  (*db)->GetAllColumnFamilyMetaData(&families);
  for (const auto& family : families) {
    for (const auto& file : family.blob_files) {
      quorate_append(numbers, Lend(std::to_string(file.blob_file_number) + " "));
    }
  }
}

void quorate_list_tables(DB** db, void* tables) {
  std::vector<LiveFileMetaData> files;
  (*db)->GetLiveFilesMetaData(&files);
  for (const auto& file : files) {
    const TableFacts facts{Lend(file.column_family_name), Lend(file.name), Lend(file.smallestkey), Lend(file.largestkey),
                           file.size, file.num_entries, file.num_deletions, file.smallest_seqno, file.largest_seqno,
                           file.level, file.oldest_blob_file_number != 0};
    quorate_note_table(tables, &facts);
  }
}

bool quorate_compact_range(DB** db, ColumnFamilyHandle** family, Bytes first, Bytes last, double emptied_share,
                           void* failure) {
  CompactRangeOptions options;
  // Deletions may have reached the last level already, while a snapshot still needed what they cover.
  options.bottommost_level_compaction = BottommostLevelCompaction::kForceOptimized;
  // A negative share leaves the setting of the family.
  options.blob_garbage_collection_age_cutoff = emptied_share;
  const Slice bounds[] = {first.slice(), last.slice()};
  return Report((*db)->CompactRange(options, *family, &bounds[0], &bounds[1]), failure);
}

void quorate_drop_cached_blocks(DB** db) {
  const Options options = (*db)->GetOptions();
  const auto* table_options = options.table_factory->GetOptions<BlockBasedTableOptions>();
  if (table_options && table_options->block_cache) table_options->block_cache->EraseUnRefEntries();
}

bool quorate_rewrite_table(DB** db, ColumnFamilyHandle** family, Bytes name, int level, uint64_t piece_bytes,
                           void* failure) {
  CompactionOptions options;
  options.output_file_size_limit = piece_bytes;
  return Report((*db)->CompactFiles(options, *family, {name.slice().ToString()}, level), failure);
}

bool quorate_verify_table(Bytes path, bool is_direct, void* failure) {
  const auto read = [&](std::shared_ptr<const FilterPolicy> filter, bool is_whole) {
    BlockBasedTableOptions table_options;
    table_options.block_cache = LRUCacheOptions(1 << 20, 0, false, 0).MakeSharedCache();
    table_options.filter_policy = std::move(filter);
    Options options;
    options.table_factory.reset(NewBlockBasedTableFactory(table_options));
    options.use_direct_reads = is_direct;
    SstFileReader reader(options);
    return Report(reader.Open(path.slice().ToString()), failure) &&
           (!is_whole || Report(reader.VerifyChecksum(), failure));
  };
  // Each reader has a cache of its own. Opening loads the parts of a split filter, if it knows that kind of filter.
  const std::shared_ptr<const FilterPolicy> bloom(NewBloomFilterPolicy(10));
  return read(bloom, false) && read(NewPrefixFilter(bloom, 0), true);
}

bool quorate_verify_table_frame(Bytes path, bool is_direct, void* failure) {
  static const ImmutableOptions* const options = new ImmutableOptions(Options());
  const std::string name = path.slice().ToString();
  FileOptions how;
  how.use_direct_reads = is_direct;
  uint64_t size = 0;
  std::unique_ptr<RandomAccessFileReader> file;
  std::unique_ptr<TableProperties> properties;
  if (!Report(RandomAccessFileReader::Create(options->fs, name, how, &file, nullptr), failure) ||
      !Report(options->fs->GetFileSize(name, IOOptions(), &size, nullptr), failure)) {
    return false;
  }
  const Status read = ReadTableProperties(file.get(), size, kBlockBasedTableMagicNumber, *options, ReadOptions(), &properties);
  // A bad footer may pass for that of an unknown format, and not every message names the file.
  return Report(read.ok() || read.IsIOError() ? read : Status::Corruption(name, read.ToString()), failure);
}

}  // extern "C"
