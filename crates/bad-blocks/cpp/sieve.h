// A filter in memory for each table that has lately been flushed.
//
// A lookup asks every table of level 0, and nearly all say no. A table's own filter takes two cached blocks for that, and
// kilobytes of hashing to check them. A sieve takes one cache line and needs no check: it has each word twice, and a bit counts
// as set if it is in either. So a flipped bit can cost a look at the table's own filter, but cannot hide a key.

#pragma once

#include <atomic>
#include <memory>

#include "cache/cache_key.h"
#include "rocksdb/advanced_cache.h"
#include "rocksdb/slice_transform.h"
#include "table/internal_iterator.h"

class Sieve {
 public:
  // A table that is older than this many flushes has moved down without being rewritten.
  static constexpr uint64_t kMaxAge = 64;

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

  // Takes over the iterator with which a new table is read back. The sieve is ready once that has gone through all `count` entries.
  rocksdb::InternalIterator* FillFrom(rocksdb::InternalIterator* entries, uint64_t count,
                                      const rocksdb::SliceTransform* prefixes);

  // Whether the table may have this key, or any with this prefix. If the sieve is not ready, or is gone, the answer is yes.
  bool MayHold(const rocksdb::Slice& key) const;

 private:
  class Words;
  class Filling;

  void Keep(std::unique_ptr<Words> words);
  void PrefetchOlder(uint64_t number, uint64_t hash) const;

  const std::shared_ptr<rocksdb::Cache> cache_;
  const std::shared_ptr<Family> family_;
  const rocksdb::CacheKey name_ = rocksdb::CacheKey::CreateUniqueForProcessLifetime();
  rocksdb::Cache::Handle* pin_ = nullptr;
  const Words* pinned_ = nullptr;
  // Its place among those that the family has made, once it is ready.
  std::atomic<uint64_t> number_ = 0;
};
