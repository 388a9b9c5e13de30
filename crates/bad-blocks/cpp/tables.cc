// RocksDB's ordinary tables, with these changes: a table with a bad index or filter still opens, a large index is
// not pinned in memory, a new table has a sieve, one that is compressed with zstd has larger blocks, and a compaction
// reuses unchanged blocks, and can step over those that cannot be read. Every other read fails on them as it always did.

#include <algorithm>
#include <atomic>
#include <map>
#include <memory>
#include <mutex>
#include <optional>
#include <string>
#include <vector>

#include "at_once.h"
#include "blocks.h"
#include "bridge.h"
#include "file/random_access_file_reader.h"
#include "filter.h"
#include "memory/arena.h"
#include "reuse.h"
#include "rocksdb/options.h"
#include "rocksdb/slice_transform.h"
#include "sieve.h"
#include "table/block_based/block_based_table_factory.h"
#include "table/block_based/block_based_table_reader.h"
#include "table/get_context.h"
#include "table/table_builder.h"
#include "table/table_reader.h"

using namespace rocksdb;

namespace {

class GuardedTable;

// The tables that are open, by their paths. RocksDB has no call that leads from a database to one table's filter.
struct OpenTables {
  using ByPath = std::multimap<std::string, GuardedTable*>;

  static OpenTables& All() {
    static OpenTables* const all = new OpenTables;
    return *all;
  }

  // A table stays open for as long as the caller holds the mutex.
  GuardedTable* Find(const std::string& path) const {
    const auto found = by_path.find(path);
    return found == by_path.end() ? nullptr : found->second;
  }

  std::mutex mutex;
  ByPath by_path;
};

// Asks a table's filter whether the table may have any key with this prefix.
bool MayHold(const TableReader& table, const Slice& prefix, const ReadOptions& options) {
  const auto& reader = static_cast<const BlockBasedTable&>(table);
  if (!reader.get_rep()->table_prefix_extractor) return true;
  const InternalKey key(prefix, kMaxSequenceNumber, kValueTypeForSeek);
  BlockCacheLookupContext context(kUncategorized);
  bool has_asked_filter = false;
  return reader.PrefixRangeMayMatch(key.Encode(), options, nullptr, false, &context, &has_asked_filter);
}

// The prefix of all keys that a scan can see, if they have the same.
std::optional<Slice> OnlyPrefix(const ReadOptions& options, const SliceTransform* prefixes) {
  const Slice *lower = options.iterate_lower_bound, *upper = options.iterate_upper_bound;
  if (!prefixes || !lower || !upper || !prefixes->InDomain(*lower)) return {};
  const Slice prefix = prefixes->Transform(*lower);
  return upper->starts_with(prefix) ? std::optional(prefix) : std::nullopt;
}

// Forwards everything to the ordinary reader of one table, unless the sieve rules it out.
class GuardedTable : public TableReader {
 public:
  GuardedTable(std::unique_ptr<TableReader> table, const std::string& path, const TableReaderOptions& options,
               std::shared_ptr<const Watcher> watcher, std::shared_ptr<Cache> cache,
               std::shared_ptr<Sieve::Family> sieves)
      : table_(std::move(table)),
        sieve_(std::move(cache), std::move(sieves)),
        has_range_deletions_(table_->GetTableProperties()->num_range_deletions > 0 ? UINT8_MAX : 0),
        number_(options.cur_file_num),
        order_(options.internal_comparator),
        prefixes_(options.prefix_extractor),
        watcher_(std::move(watcher)) {
    std::lock_guard lock(OpenTables::All().mutex);
    listed_ = OpenTables::All().by_path.emplace(path, this);
  }

  ~GuardedTable() override {
    std::lock_guard lock(OpenTables::All().mutex);
    OpenTables::All().by_path.erase(listed_);
  }

  // The ordinary reader of the table at that path, if it is open.
  static std::shared_ptr<TableReader> ReaderOf(const std::string& path) {
    std::lock_guard lock(OpenTables::All().mutex);
    const GuardedTable* table = OpenTables::All().Find(path);
    return table ? table->table_ : nullptr;
  }

  // Gives the table at that path a sieve, if it has none and can be read.
  static void MakeSieve(const std::string& path) {
    std::unique_lock lock(OpenTables::All().mutex);
    GuardedTable* table = OpenTables::All().Find(path);
    if (!table || table->sieve_.IsReady()) return;
    const auto reader = table->table_;
    const auto prefixes = table->prefixes_;
    lock.unlock();
    auto words = Sieve::Read(*reader, prefixes.get());
    lock.lock();
    table = OpenTables::All().Find(path);
    if (words && table && table->table_ == reader && !table->sieve_.IsReady()) table->sieve_.Keep(std::move(words));
  }

  InternalIterator* NewIterator(const ReadOptions& options, const SliceTransform* prefixes, Arena* arena,
                                bool skip_filters, TableReaderCaller caller, size_t readahead,
                                bool allow_unprepared_value) override;

  FragmentedRangeTombstoneIterator* NewRangeTombstoneIterator(const ReadOptions& options) override {
    // Every lookup asks this of every table, before the sieve can spare it the reader's cold memory.
    return has_range_deletions_ ? table_->NewRangeTombstoneIterator(options) : nullptr;
  }
  FragmentedRangeTombstoneIterator* NewRangeTombstoneIterator(SequenceNumber sequence,
                                                              const Slice* timestamp) override {
    return table_->NewRangeTombstoneIterator(sequence, timestamp);
  }
  uint64_t ApproximateOffsetOf(const ReadOptions& options, const Slice& key,
                               TableReaderCaller caller) override {
    return table_->ApproximateOffsetOf(options, key, caller);
  }
  uint64_t ApproximateSize(const ReadOptions& options, const Slice& start, const Slice& end,
                           TableReaderCaller caller) override {
    return table_->ApproximateSize(options, start, end, caller);
  }
  Status ApproximateKeyAnchors(const ReadOptions& options, std::vector<Anchor>& anchors) override {
    return table_->ApproximateKeyAnchors(options, anchors);
  }
  void SetupForCompaction() override { table_->SetupForCompaction(); }
  std::shared_ptr<const TableProperties> GetTableProperties() const override {
    return table_->GetTableProperties();
  }
  size_t ApproximateMemoryUsage() const override { return table_->ApproximateMemoryUsage(); }
  Status Get(const ReadOptions& options, const Slice& key, GetContext* context, const SliceTransform* prefixes,
             bool skip_filters) override {
    if (!sieve_.MayHold(ExtractUserKey(key))) return Status::OK();
    if (MustNotBlock(options)) return Find(AtOnce(options), key, context, prefixes, skip_filters);
    return Find(options, key, context, prefixes, skip_filters);
  }
  Status MultiGetFilter(const ReadOptions& options, const SliceTransform* prefixes,
                        MultiGetContext::Range* keys) override {
    return Sift(*keys) ? table_->MultiGetFilter(options, prefixes, keys) : Status::OK();
  }
  void MultiGet(const ReadOptions& options, const MultiGetContext::Range* keys, const SliceTransform* prefixes,
                bool skip_filters) override {
    MultiGetContext::Range left(*keys, keys->begin(), keys->end());
    if (Sift(left)) table_->MultiGet(options, &left, prefixes, skip_filters);
  }
  Status Prefetch(const ReadOptions& options, const Slice* begin, const Slice* end) override {
    return table_->Prefetch(options, begin, end);
  }
  Status DumpTable(WritableFile* file, bool show_sequence_numbers) override {
    return table_->DumpTable(file, show_sequence_numbers);
  }
  Status VerifyChecksum(const ReadOptions& options, TableReaderCaller caller, bool meta_blocks_only) override {
    return table_->VerifyChecksum(options, caller, meta_blocks_only);
  }
  void MarkObsolete(uint32_t aggressiveness) override { table_->MarkObsolete(aggressiveness); }

 private:
  friend class SkippingIterator;

  // In the last level, and behind a sieve, nearly every lookup finds its key, and the filter is only two more blocks to read. It is
  // still asked after a failure, so that a bad block fails no lookup of a key that the table lacks.
  Status Find(const ReadOptions& options, const Slice& key, GetContext* context, const SliceTransform* prefixes,
              bool skip_filters) {
    constexpr int kMaxLuck = 8, kCostOfAMiss = 4;
    const int luck = luck_.load(std::memory_order_relaxed);
    Status status = table_->Get(options, key, context, prefixes, skip_filters || luck > 0);
    const bool has_found = context->State() != GetContext::kNotFound;
    if (!status.ok()) return luck > 0 && !has_found ? table_->Get(options, key, context, prefixes, skip_filters) : status;
    const int next = std::clamp(has_found ? luck + 1 : luck - kCostOfAMiss, -kMaxLuck, kMaxLuck);
    if (next != luck) luck_.store(next, std::memory_order_relaxed);
    return status;
  }

  // Returns whether any keys are left.
  bool Sift(MultiGetContext::Range& keys) const {
    for (auto key = keys.begin(); key != keys.end(); ++key) {
      if (!sieve_.MayHold(key->ukey_without_ts)) keys.SkipKey(key);
    }
    return !keys.empty();
  }

  std::shared_ptr<TableReader> table_;
  Sieve sieve_;
  // All its bits are set, so that a flipped one cannot hide them.
  const uint8_t has_range_deletions_;
  // Positive while most lookups that get past the sieve find their keys.
  std::atomic<int> luck_ = 0;
  OpenTables::ByPath::iterator listed_;
  uint64_t number_;
  const InternalKeyComparator& order_;
  const std::shared_ptr<const SliceTransform> prefixes_;
  std::shared_ptr<const Watcher> watcher_;
};

// What a compaction reads a table with. When a read fails, it finds the readable keys on both sides of the
// failure, and asks the watcher whether it may go on without what lies between them.
class SkippingIterator : public InternalIterator {
 public:
  SkippingIterator(const GuardedTable& table, const ReadOptions& options, InternalIterator* entries)
      : table_(table), options_(options), entries_(entries) {}

  void SeekToFirst() override {
    passed_.clear();
    status_ = Status::OK();
    old_blocks_.Read(block_, [this] { entries_->SeekToFirst(); });
    CheckStep();
  }
  void Next() override {
    passed_.assign(entries_->key().ToStringView());
    old_blocks_.Read(block_, [this] { entries_->Next(); });
    CheckStep();
  }
  // Only subcompactions seek, and they are not used. If one did, a bad block would simply fail it.
  void Seek(const Slice& target) override {
    entries_->Seek(target);
    status_ = entries_->status();
  }
  void SeekToLast() override { GoBackwards(); }
  void SeekForPrev(const Slice&) override { GoBackwards(); }
  void Prev() override { GoBackwards(); }

  bool Valid() const override { return status_.ok() && entries_->Valid(); }
  Slice key() const override { return entries_->key(); }
  // The merge asks for this when the row's turn has come.
  Slice value() const override {
    if (block_.type != kNoCompression) old_blocks_.Enter(block_);
    return entries_->value();
  }
  uint64_t write_unix_time() const override { return entries_->write_unix_time(); }
  Status status() const override { return status_; }

 private:
  void GoBackwards() { status_ = Status::NotSupported("a compaction reads only forwards"); }

  void CheckStep() {
    if (entries_->Valid() || entries_->status().ok()) return;
    const Status failure = entries_->status();

    // Reads backwards from a readable place beyond the failure. If this gets all the way back to the last key
    // that was passed, the failure has not repeated itself.
    const std::string beyond = FindReadablePlace();
    std::string next;
    for (StartAt(beyond); entries_->Valid() && IsAhead(entries_->key()); entries_->Prev()) {
      next.assign(entries_->key().ToStringView());
    }
    if (!entries_->status().ok() && !MaySkipTo(next, entries_->status().IsIOError())) {
      status_ = Status::Corruption("a table has an unreadable gap", failure.ToString());
    } else if (next.empty()) {
      entries_.reset(NewEmptyInternalIterator<Slice>());
    } else {
      Resume(beyond, next);
    }
  }

  bool IsAhead(const Slice& key) const { return passed_.empty() || table_.order_.Compare(key, passed_) > 0; }

  // The first of up to 128 places, spread evenly over the table, that lies ahead and can be read. Bad blocks with
  // such a place between them are separate gaps. The result is empty if there is none.
  std::string FindReadablePlace() {
    std::vector<TableReader::Anchor> anchors;
    table_.table_->ApproximateKeyAnchors(options_, anchors).PermitUncheckedError();
    for (const auto& anchor : anchors) {
      std::string place = InternalKey(anchor.user_key, kMaxSequenceNumber, kValueTypeForSeek).Encode().ToString();
      if (!IsAhead(place)) continue;
      if (StartAt(place), entries_->Valid()) return place;
      // The place may lie between two blocks, of which only the second is bad.
      Reopen();
      entries_->SeekForPrev(place);
      if (entries_->Valid() && IsAhead(entries_->key())) return entries_->key().ToString();
    }
    return {};
  }

  // Goes to such a place, or to the end of the table.
  void StartAt(const std::string& place) {
    Reopen();
    place.empty() ? entries_->SeekToLast() : entries_->Seek(place);
  }

  // The index may send a seek to the block before the key's own, so the key is reached from beyond it again.
  void Resume(const std::string& beyond, const std::string& next) {
    for (StartAt(beyond); entries_->Valid() && entries_->key() != Slice(next);) entries_->Prev();
    if (!entries_->Valid()) {
      status_ = Status::Corruption("a table has an unreadable gap", "it grew while it was being measured");
    }
  }

  // An iterator that does not read ahead, and so touches no block but the ones that it needs.
  void Reopen() {
    entries_.reset(table_.table_->NewIterator(options_, nullptr, nullptr, true, kUncategorized));
  }

  bool MaySkipTo(const std::string& next, bool is_read_error) const {
    auto userKey = [](const std::string& key) { return key.empty() ? Slice() : ExtractUserKey(key); };
    return quorate_may_skip(table_.watcher_.get(), table_.number_, Lend(userKey(passed_)), Lend(userKey(next)),
                            is_read_error);
  }

  const GuardedTable& table_;
  const ReadOptions& options_;
  std::unique_ptr<InternalIterator> entries_;
  OldBlocks& old_blocks_ = OldBlocks::Mine();
  mutable OldBlock block_;
  // The last key that the compaction has been given, or nothing before the first.
  std::string passed_;
  Status status_;
};

InternalIterator* GuardedTable::NewIterator(const ReadOptions& options, const SliceTransform* prefixes,
                                            Arena* arena, bool skip_filters, TableReaderCaller caller,
                                            size_t readahead, bool allow_unprepared_value) {
  const auto prefix = OnlyPrefix(options, prefixes);
  if (prefix && !sieve_.MayHold(*prefix)) return NewEmptyInternalIterator<Slice>(arena);
  if (MustNotBlock(options)) {
    // An iterator keeps a reference to its options.
    auto* at_once = new ReadOptions(AtOnce(options));
    auto* entries = NewIterator(*at_once, prefixes, arena, skip_filters, caller, readahead, allow_unprepared_value);
    entries->RegisterCleanup([](void* kept, void*) { delete static_cast<ReadOptions*>(kept); }, at_once, nullptr);
    return entries;
  }
  // An ordinary iterator loads the index before it asks the filter.
  if (prefix && !MayHold(*table_, *prefix, options)) return NewEmptyInternalIterator<Slice>(arena);
  // Reading a new table back to check it must not push out of the cache what clients read.
  static const ReadOptions* const uncached = new ReadOptions(/*verify_checksums=*/true, /*fill_cache=*/false);
  const ReadOptions& used = caller == kFlush || caller == kCompactionRefill ? *uncached : options;
  auto* entries = table_->NewIterator(used, prefixes, arena, skip_filters, caller, readahead, allow_unprepared_value);
  if (caller == kFlush && arena == nullptr) {
    return sieve_.FillFrom(entries, *table_, prefixes);
  }
  const bool is_compaction = caller == kCompaction && arena == nullptr && !allow_unprepared_value;
  return is_compaction ? new SkippingIterator(*this, options, entries) : entries;
}

class GuardedFactory : public BlockBasedTableFactory {
 public:
  GuardedFactory(const BlockBasedTableOptions& options, std::shared_ptr<const Watcher> watcher)
      : BlockBasedTableFactory(options),
        lazy_(Lazy(options)),
        light_(Cutting(options, kLZ4Compression)),
        packed_(Cutting(options, kZSTD)),
        watcher_(std::move(watcher)) {}

  // RocksDB clones the factory whenever one of its settings is changed.
  std::unique_ptr<TableFactory> Clone() const override { return std::make_unique<GuardedFactory>(*this); }

  TableBuilder* NewTableBuilder(const TableBuilderOptions& options, WritableFileWriter* file) const override {
    if (options.compression_type == kZSTD) return packed_->NewTableBuilder(options, file);
    if (options.compression_type == kLZ4Compression) return light_->NewTableBuilder(options, file);
    return BlockBasedTableFactory::NewTableBuilder(options, file);
  }

  using TableFactory::NewTableReader;
  Status NewTableReader(const ReadOptions& read_options, const TableReaderOptions& options,
                        std::unique_ptr<RandomAccessFileReader>&& file, uint64_t size,
                        std::unique_ptr<TableReader>* table, bool prefetch) const override {
    const std::string path = file->file_name();
    Status status =
        BlockBasedTableFactory::NewTableReader(read_options, options, std::move(file), size, table, prefetch);
    const bool wants_lazy = status.ok() ? HasLargeIndex(**table, size) : status.IsCorruption() || status.IsIOError();
    std::unique_ptr<TableReader> lazy;
    const bool is_lazy = wants_lazy && OpenLazily(read_options, options, path, size, &lazy);
    if (is_lazy) {
      *table = std::move(lazy);
      status = Status::OK();
    }
    if (status.ok()) {
      const auto& cache = GetOptions<BlockBasedTableOptions>()->block_cache;
      *table = std::make_unique<GuardedTable>(std::move(*table), path, options, watcher_, cache, sieves_);
    }
    return status;
  }

 private:
  // An index has about one whole key for each block, so with long keys it can be most of the table, and the top
  // level of a split one can be too. Such an index must be left to the cache, which cannot evict what is pinned.
  static bool HasLargeIndex(const TableReader& table, uint64_t size) {
    const auto properties = table.GetTableProperties();
    return properties->index_size > (16 << 10) + size / 16 ||
           properties->top_level_index_size > (4 << 10) + size / 2048;
  }

  // Settings under which opening a table reads neither its index nor its filter.
  static std::shared_ptr<BlockBasedTableFactory> Lazy(BlockBasedTableOptions options) {
    options.cache_index_and_filter_blocks = true;
    options.metadata_cache_options = {PinningTier::kNone, PinningTier::kNone, PinningTier::kNone};
    return std::make_shared<BlockBasedTableFactory>(options);
  }

  static std::shared_ptr<BlockBasedTableFactory> Cutting(BlockBasedTableOptions options, CompressionType type) {
    options.flush_block_policy_factory = std::make_shared<CompressedBlocks>(type);
    return std::make_shared<BlockBasedTableFactory>(options);
  }

  // A bad index then fails the reads that need it, and no longer the opening of the whole database.
  bool OpenLazily(const ReadOptions& read_options, TableReaderOptions options, const std::string& path,
                  uint64_t size, std::unique_ptr<TableReader>* table) const {
    std::unique_ptr<RandomAccessFileReader> file;
    // RocksDB reads the index of a table in level 0 at once, whatever the settings say.
    options.level = -1;
    return RandomAccessFileReader::Create(options.ioptions.fs, path, FileOptions(), &file, nullptr).ok() &&
           lazy_->NewTableReader(read_options, options, std::move(file), size, table, false).ok();
  }

  std::shared_ptr<BlockBasedTableFactory> lazy_, light_, packed_;
  std::shared_ptr<const Watcher> watcher_;
  std::shared_ptr<Sieve::Family> sieves_ = std::make_shared<Sieve::Family>();
};

}  // namespace

// A `rocksdb_options_t` is a struct whose only member is the `Options`.
extern "C" void quorate_guard_tables(Options* options, const Watcher* watcher) {
  std::shared_ptr<const Watcher> owned(watcher, quorate_release_watcher);
  const auto* given = options->table_factory->GetOptions<BlockBasedTableOptions>();
  if (!given) return;
  BlockBasedTableOptions table_options = *given;
  // RocksDB limits a compaction by the sizes of its files, which must therefore show how large an index is.
  table_options.enable_index_compression = false;
  size_t prefix_length = 0;
  if (given->filter_policy && options->prefix_extractor &&
      options->prefix_extractor->FullLengthEnabled(&prefix_length)) {
    table_options.filter_policy = NewPrefixFilter(given->filter_policy, prefix_length);
  }
  options->compression_manager = NewReusingCompression();
  options->table_factory = std::make_shared<GuardedFactory>(table_options, owned);
}

// The caller keeps the table's database open.
extern "C" bool quorate_table_may_hold(Bytes path, Bytes prefix) {
  const auto table = GuardedTable::ReaderOf(path.slice().ToString());
  return !table || MayHold(*table, prefix.slice(), ReadOptions());
}

// So does this one.
extern "C" void quorate_make_sieve(Bytes path) { GuardedTable::MakeSieve(path.slice().ToString()); }
