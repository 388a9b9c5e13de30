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
  // How many sieves the tables of one column family have made.
  using Count = std::shared_ptr<std::atomic<uint64_t>>;

  // Its words are kept in `cache`, if there is one, and may be evicted.
  Sieve(std::shared_ptr<rocksdb::Cache> cache, Count made) : cache_(std::move(cache)), made_(std::move(made)) {}
  ~Sieve();

  // Takes over the iterator with which a new table is read back. The sieve is ready once that has gone through all `count` entries.
  rocksdb::InternalIterator* FillFrom(rocksdb::InternalIterator* entries, uint64_t count,
                                      const rocksdb::SliceTransform* prefixes);

  // Whether the table may have this key, or any with this prefix. If the sieve is not ready, or is gone, the answer is yes.
  bool MayHold(const rocksdb::Slice& key) const;

 private:
  class Words;
  class Filling;

  const std::shared_ptr<rocksdb::Cache> cache_;
  const Count made_;
  const rocksdb::CacheKey name_ = rocksdb::CacheKey::CreateUniqueForProcessLifetime();
  // Its place in that count, once it is ready.
  std::atomic<uint64_t> number_ = 0;
};
