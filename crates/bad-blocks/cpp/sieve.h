// A filter in memory for each table of level 0.
//
// A lookup asks every table of level 0, and nearly all say no. A table's own filter takes two cached blocks for that, and
// kilobytes of hashing to check them. A sieve takes one cache line and needs no check: it has each word twice, and a bit counts
// as set if it is in either. So a flipped bit can cost a look at the table's own filter, but cannot hide a key.

#pragma once

#include <array>
#include <atomic>
#include <memory>
#include <vector>

#include "cache/cache_key.h"
#include "rocksdb/advanced_cache.h"
#include "rocksdb/slice_transform.h"
#include "table/internal_iterator.h"
#include "table/table_reader.h"

class Sieve {
 public:
  // A table that is older than this many flushes has moved down without being rewritten.
  static constexpr uint64_t kMaxAge = 64;

  using Pair = std::array<uint64_t, 2>;

  class Words {
   public:
    // About one absent key in a hundred gets through.
    explicit Words(uint64_t keys) : size_(keys / 4 + 1), pairs_(size_) {}

    void Add(const rocksdb::Slice& internal_key, const rocksdb::SliceTransform* prefixes);
    bool MayHold(uint64_t hash) const;
    const std::vector<Pair>& pairs() const { return pairs_; }
    size_t Bytes() const { return sizeof(Words) + size_ * sizeof(Pair); }

   private:
    const size_t size_;
    std::vector<Pair> pairs_;
  };

  // What the sieves of one column family have in common.
  struct Family {
    std::atomic<uint64_t> made = 0;
    std::atomic<size_t> pinned_bytes = 0;
    // Where the latest have their words, by their numbers. This is only for prefetching, so it may be out of date.
    struct {
      std::atomic<uintptr_t> address, size;
    } latest[kMaxAge];
  };

  // Its words are kept in `cache`, if there is one. They are pinned there if that takes little of it, because threads that
  // look up the same entry all the time contend for its count of references.
  Sieve(std::shared_ptr<rocksdb::Cache> cache, std::shared_ptr<Family> family)
      : cache_(std::move(cache)), family_(std::move(family)) {}
  ~Sieve();

  // Takes over the iterator with which a new table is read back. The sieve is ready once that has gone through all its entries.
  rocksdb::InternalIterator* FillFrom(rocksdb::InternalIterator* entries, const rocksdb::TableReader& table,
                                      const rocksdb::SliceTransform* prefixes);

  // Makes the words of a table that was there before this process, unless it cannot be read.
  static std::unique_ptr<Words> Read(rocksdb::TableReader& table, const rocksdb::SliceTransform* prefixes);
  // Makes the sieve ready, which it must not be yet.
  void Keep(std::unique_ptr<Words> words);
  bool IsReady() const { return number_ != 0; }

  // Whether the table may have this key, or any with this prefix. If the sieve is not ready, or is gone, the answer is yes.
  bool MayHold(const rocksdb::Slice& key) const;

 private:
  class Filling;

  void PrefetchOlder(uint64_t number, uint64_t hash) const;

  const std::shared_ptr<rocksdb::Cache> cache_;
  const std::shared_ptr<Family> family_;
  const rocksdb::CacheKey name_ = rocksdb::CacheKey::CreateUniqueForProcessLifetime();
  rocksdb::Cache::Handle* pin_ = nullptr;
  const Words* pinned_ = nullptr;
  // Its place among those that the family has made, once it is ready.
  std::atomic<uint64_t> number_ = 0;
};
