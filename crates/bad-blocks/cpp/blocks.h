// Where the blocks of a compressed table end.
//
// With LZ4 they have the usual size. With zstd, small rows get small blocks, and a run of large rows is compressed together: a block
// has the usual size if it has enough rows by then, and otherwise grows until it has them, or is full.
// journal/storage/packed-tables.md has the figures for other limits.
//
// One that is at least half full also ends where an old block did, so that the next can be reused (`reuse.h`). If it is too small
// there, it ends at three quarters, which leaves more for the block after it.

#pragma once

#include <memory>

#include "reuse.h"
#include "rocksdb/flush_block_policy.h"
#include "rocksdb/slice.h"
#include "rocksdb/table.h"
#include "table/block_based/block_builder.h"

class CompressedBlocks : public rocksdb::FlushBlockPolicyFactory {
 public:
  explicit CompressedBlocks(rocksdb::CompressionType type) : type_(type) {}

  const char* Name() const override { return "quorate.CompressedBlocks"; }

  rocksdb::FlushBlockPolicy* NewFlushBlockPolicy(const rocksdb::BlockBasedTableOptions& options,
                                                 const rocksdb::BlockBuilder& block) const override {
    return new Cutter(type_, options, block);
  }

 private:
  static constexpr size_t kLeastRows = 40, kMostBytes = 128 << 10;

  class Cutter : public rocksdb::FlushBlockPolicy {
   public:
    Cutter(rocksdb::CompressionType type, const rocksdb::BlockBasedTableOptions& options, const rocksdb::BlockBuilder& block)
        : type_(type),
          usual_bytes_(options.block_size),
          block_(block),
          usual_(rocksdb::FlushBlockBySizePolicyFactory().NewFlushBlockPolicy(options, block)) {}

    // Says whether the block ends before this row.
    bool Update(const rocksdb::Slice& key, const rocksdb::Slice& value) override {
      const bool is_old_end = old_blocks_.HasEntered(type_);
      const bool ends = rows_ > 0 && HasReached(is_old_end ? 2 : has_passed_old_end_ ? 3 : 4, key, value);
      has_passed_old_end_ = !ends && (has_passed_old_end_ || (is_old_end && rows_ > 0));
      if (ends) bytes_ = rows_ = 0;
      bytes_ += key.size() + value.size();
      rows_++;
      return ends;
    }

   private:
    bool HasReached(size_t quarters, const rocksdb::Slice& key, const rocksdb::Slice& value) {
      if (type_ != rocksdb::kZSTD) {
        return quarters < 4 ? 4 * block_.CurrentSizeEstimate() >= quarters * usual_bytes_ : usual_->Update(key, value);
      }
      return 4 * (bytes_ + key.size() + value.size()) > quarters * kMostBytes ||
             (4 * bytes_ >= quarters * usual_bytes_ && 4 * rows_ >= quarters * kLeastRows);
    }

    const rocksdb::CompressionType type_;
    const size_t usual_bytes_;
    const rocksdb::BlockBuilder& block_;
    const std::unique_ptr<rocksdb::FlushBlockPolicy> usual_;
    OldBlocks& old_blocks_ = OldBlocks::Mine();
    size_t bytes_ = 0, rows_ = 0;
    bool has_passed_old_end_ = false;
  };

  const rocksdb::CompressionType type_;
};
