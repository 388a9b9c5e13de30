// Where the blocks of a packed table end. Small rows get small blocks, and a run of large rows is compressed together.

#pragma once

#include "db/dbformat.h"
#include "reuse.h"
#include "rocksdb/flush_block_policy.h"
#include "rocksdb/slice.h"
#include "rocksdb/table.h"

// A block has the usual size if it has enough rows by then, and otherwise grows until it has them, or is full.
// journal/storage/packed-tables.md has the figures for other limits.
//
// One that is at least half full also ends where an old block did, so that the next can be reused (`reuse.h`). If it is too small
// there, it ends at three quarters, which leaves more for the block after it.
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
      const bool is_old_end = old_blocks_.Enters(rocksdb::ExtractUserKey(key));
      const size_t quarters = is_old_end ? 2 : has_passed_old_end_ ? 3 : 4;
      const bool ends = rows_ > 0 && (4 * (bytes_ + size) > quarters * kMostBytes ||
                                      (4 * bytes_ >= quarters * usual_bytes_ && 4 * rows_ >= quarters * kLeastRows));
      has_passed_old_end_ = !ends && (has_passed_old_end_ || (is_old_end && rows_ > 0));
      if (ends) bytes_ = rows_ = 0;
      bytes_ += size;
      rows_++;
      return ends;
    }

   private:
    const size_t usual_bytes_;
    OldBlocks& old_blocks_ = OldBlocks::Mine();
    size_t bytes_ = 0, rows_ = 0;
    bool has_passed_old_end_ = false;
  };
};
