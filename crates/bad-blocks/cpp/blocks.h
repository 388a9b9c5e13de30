// Where the blocks of a packed table end. Small rows get small blocks, and a run of large rows is compressed together.

#pragma once

#include "rocksdb/flush_block_policy.h"
#include "rocksdb/slice.h"
#include "rocksdb/table.h"

// A block has the usual size if it has enough rows by then, and otherwise grows until it has them, or is full.
// journal/storage/packed-tables.md has the figures for other limits.
class PackedBlocks : public rocksdb::FlushBlockPolicyFactory {
 public:
  const char* Name() const override { return "quorate.PackedBlocks"; }

  rocksdb::FlushBlockPolicy* NewFlushBlockPolicy(const rocksdb::BlockBasedTableOptions& options,
                                                 const rocksdb::BlockBuilder&) const override {
    return new Cutter(options.block_size);
  }

 private:
  static constexpr size_t kLeastRows = 40, kMostBytes = 128 << 10;

  class Cutter : public rocksdb::FlushBlockPolicy {
   public:
    explicit Cutter(size_t usual_bytes) : usual_bytes_(usual_bytes) {}

    // Says whether the block ends before this row.
    bool Update(const rocksdb::Slice& key, const rocksdb::Slice& value) override {
      const size_t size = key.size() + value.size();
      const bool ends = rows_ > 0 && (bytes_ + size > kMostBytes || (bytes_ >= usual_bytes_ && rows_ >= kLeastRows));
      if (ends) bytes_ = rows_ = 0;
      bytes_ += size;
      rows_++;
      return ends;
    }

   private:
    const size_t usual_bytes_;
    size_t bytes_ = 0, rows_ = 0;
  };
};
