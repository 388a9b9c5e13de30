// A cache that gives out a block only while it is still what was put in.
//
// RocksDB checks a block when it reads it from a file, and trusts it from then on. But a changed key, index or filter
// makes a search miss a row, and no checksum of that row can notice. So each block is hashed as it enters the cache and
// at every lookup. One that has changed is dropped, and RocksDB reads it from its file again.

#include <array>
#include <atomic>
#include <deque>
#include <memory>

#include "bridge.h"
#include "check.h"
#include "db/blob/blob_contents.h"
#include "rocksdb/advanced_cache.h"
#include "rocksdb/options.h"
#include "rocksdb/table.h"
#include "table/block_based/block_cache.h"
#include "util/hash.h"

using namespace rocksdb;

namespace {

// The bytes of a file that a cached object holds. Other objects, such as statistics, have none.
Slice Contents(Cache::ObjectPtr object, CacheEntryRole role) {
  if (!object) return {};
  switch (role) {
    case CacheEntryRole::kDataBlock:
    case CacheEntryRole::kIndexBlock:
    case CacheEntryRole::kFilterMetaBlock:
      return static_cast<const Block*>(object)->ContentSlice();
    case CacheEntryRole::kFilterBlock:
      return static_cast<const ParsedFullFilterBlock*>(object)->ContentSlice();
    case CacheEntryRole::kBlobValue:
      return static_cast<const BlobContents*>(object)->ContentSlice();
    default:
      return {};
  }
}

// What the underlying cache holds in the place of each object.
struct Sealed {
  Sealed(Cache::ObjectPtr object, const Cache::CacheItemHelper* helper)
      : object(object), helper(helper), hash(CurrentHash()) {}

  uint32_t CurrentHash() const { return quorate_checksum(Lend(Contents(object, helper->role))); }

  static void Delete(Cache::ObjectPtr own, MemoryAllocator* allocator) {
    const std::unique_ptr<Sealed> sealed(static_cast<Sealed*>(own));
    if (sealed->helper->del_cb) sealed->helper->del_cb(sealed->object, allocator);
  }

  // Tells the underlying cache how to delete this, and the role of its object.
  const Cache::CacheItemHelper* OwnHelper() const {
    static const auto* const by_role = [] {
      auto* helpers = new std::deque<Cache::CacheItemHelper>;
      for (uint32_t role = 0; role < kNumCacheEntryRoles; role++) helpers->emplace_back(CacheEntryRole(role), Delete);
      return helpers;
    }();
    return &(*by_role)[size_t(helper->role)];
  }

  const Cache::ObjectPtr object;
  const Cache::CacheItemHelper* const helper;
  const uint32_t hash;
};

class CheckedCache : public CacheWrapper {
 public:
  using CacheWrapper::CacheWrapper;

  const char* Name() const override { return "CheckedCache"; }

  // If this or the next call fails, the object stays the caller's.
  Status Insert(const Slice& key, ObjectPtr object, const CacheItemHelper* helper, size_t charge, Handle** handle,
                Priority priority, const Slice&, CompressionType) override {
    // This would only be charged for the one block that a compaction is reading, which goes on without it.
    if (!object) return Status::MemoryLimit();
    if (handle && helper->role == CacheEntryRole::kDataBlock && charge > kLargeBlockBytes && !IsWantedAgain(key)) {
      *handle = CreateStandalone(key, object, helper, charge, true);
      return *handle ? Status::OK() : Status::MemoryLimit();
    }
    auto* sealed = new Sealed(object, helper);
    const Status status = target_->Insert(key, sealed, sealed->OwnHelper(), charge + sizeof(Sealed), handle, priority);
    if (!status.ok()) delete sealed;
    return status;
  }

  Handle* CreateStandalone(const Slice& key, ObjectPtr object, const CacheItemHelper* helper, size_t charge,
                           bool allow_uncharged) override {
    auto* sealed = new Sealed(object, helper);
    Handle* handle = target_->CreateStandalone(key, sealed, sealed->OwnHelper(), charge, allow_uncharged);
    if (!handle) delete sealed;
    return handle;
  }

  Handle* Lookup(const Slice& key, const CacheItemHelper*, CreateContext*, Priority priority,
                 Statistics* statistics) override {
    Handle* handle = target_->Lookup(key, nullptr, nullptr, priority, statistics);
    if (handle && is_checking_disk && !Contents(Open(handle).object, Open(handle).helper->role).empty()) {
      target_->Release(handle);
      return nullptr;
    }
    if (!handle || Open(handle).hash == Open(handle).CurrentHash()) return handle;
    target_->Release(handle);
    target_->Erase(key);
    return nullptr;
  }

  // The lookups of a batch would otherwise go straight to the underlying cache.
  void StartAsyncLookup(AsyncLookupHandle& lookup) override { Cache::StartAsyncLookup(lookup); }
  void WaitAll(AsyncLookupHandle*, size_t) override {}

  ObjectPtr Value(Handle* handle) override { return Open(handle).object; }
  const CacheItemHelper* GetCacheItemHelper(Handle* handle) const override { return Open(handle).helper; }

  using Visit = std::function<void(const Slice&, ObjectPtr, size_t, const CacheItemHelper*)>;
  void ApplyToAllEntries(const Visit& visit, const ApplyToAllEntriesOptions& options) override {
    target_->ApplyToAllEntries(Opening(visit), options);
  }
  void ApplyToHandle(Cache*, Handle* handle, const Visit& visit) override {
    target_->ApplyToHandle(target_.get(), handle, Opening(visit));
  }

 private:
  // A packed block of large rows is usually read for one of them, which the cache of rows then keeps. Such blocks would push
  // out indexes and filters, so one is kept only when it is read for the second time in a short while.
  static constexpr size_t kLargeBlockBytes = 48 << 10;

  bool IsWantedAgain(const Slice& key) {
    const uint64_t hash = GetSliceHash64(key);
    return lately_read_[hash % lately_read_.size()].exchange(hash, std::memory_order_relaxed) == hash;
  }

  std::array<std::atomic<uint64_t>, 1024> lately_read_{};

  const Sealed& Open(Handle* handle) const { return *static_cast<const Sealed*>(target_->Value(handle)); }

  static Visit Opening(const Visit& visit) {
    return [&visit](const Slice& key, ObjectPtr own, size_t charge, const CacheItemHelper*) {
      const auto* sealed = static_cast<const Sealed*>(own);
      visit(key, sealed->object, charge, sealed->helper);
    };
  }
};

}  // namespace

extern "C" void quorate_set_checking_disk(bool is_checking) { is_checking_disk = is_checking; }

// The `rocksdb` crate gives no access to a cache, so `holder` is a set of options that has it as its cache of blobs.
extern "C" void quorate_check_cache(Options* holder) {
  holder->blob_cache = std::make_shared<CheckedCache>(holder->blob_cache);
}

extern "C" void quorate_use_cache(Options* family, const Options* holder) {
  family->blob_cache = holder->blob_cache;
  if (auto* table = family->table_factory->GetOptions<BlockBasedTableOptions>()) {
    table->block_cache = holder->blob_cache;
    // A table keeps a pinned block for itself, and never looks it up again.
    table->cache_index_and_filter_blocks = true;
    table->metadata_cache_options = {PinningTier::kNone, PinningTier::kNone, PinningTier::kNone};
  }
}
