// Lets a compaction keep the blocks of the last level that it has not changed, without compressing them again.
//
// A mailbox grows at its end, so most blocks come out of a merge just as they went in. The thread remembers the last blocks that it
// has unpacked, new blocks end where those did (`blocks.h`), and one with the same contents gets its old packed bytes.

#pragma once

#include <array>
#include <memory>
#include <string>

#include "rocksdb/advanced_compression.h"
#include "rocksdb/slice.h"

// The packed blocks that this thread's compaction has read last.
class OldBlocks {
 public:
  static OldBlocks& Mine() {
    static thread_local OldBlocks mine;
    return mine;
  }

  void Note(const rocksdb::Slice& plain, const rocksdb::Slice& packed);
  // Whether this is the first key to be written from the place where the latest block began.
  bool Enters(const rocksdb::Slice& user_key);
  // What such a block was packed to, if it is remembered.
  const std::string* Find(const rocksdb::Slice& plain) const;

  // Only the blocks that are unpacked while this is set are noted.
  bool is_reading = false;

 private:
  struct Block {
    size_t size = 0;
    uint64_t hash = 0;
    std::string packed;
  };

  // A block is written when the next has been read, and RocksDB may look ahead into a third.
  std::array<Block, 3> blocks_;
  size_t noted_ = 0;
  std::string first_key_;
  bool is_entered_ = true;
};

// It writes and reads exactly what RocksDB's own does.
std::shared_ptr<rocksdb::CompressionManager> NewReusingCompression();
