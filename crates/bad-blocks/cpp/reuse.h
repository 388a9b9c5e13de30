// Lets a compaction keep the blocks that it has not changed, without compressing them again.
//
// A mailbox grows at its end, so most blocks come out of a merge just as they went in. The thread remembers the last blocks that it
// has unpacked, new blocks end where those did (`blocks.h`), and one with the same contents gets its old packed bytes.

#pragma once

#include <array>
#include <memory>
#include <string>
#include <utility>

#include "rocksdb/advanced_compression.h"
#include "rocksdb/slice.h"

// A block of a compaction's input. It has no type while it stands for none.
struct OldBlock {
  rocksdb::CompressionType type = rocksdb::kNoCompression;
  size_t size = 0;
  uint64_t hash = 0;
  std::string packed;
};

// The blocks that this thread's compaction has come to last.
class OldBlocks {
 public:
  static OldBlocks& Mine() {
    static thread_local OldBlocks mine;
    return mine;
  }

  // Moves one input on. If that unpacks a block, `next` may then stand for it.
  template <typename Step>
  void Read(OldBlock& next, Step step) {
    next_ = &next, step(), next_ = nullptr;
  }
  void NoteUnpacked(rocksdb::CompressionType type, const rocksdb::Slice& plain, const rocksdb::Slice& packed);
  // Takes over a block whose first row is about to be merged.
  void Enter(OldBlock& next);
  // Whether a block of that type has been entered since the last call.
  bool HasEntered(rocksdb::CompressionType type) { return std::exchange(entered_, rocksdb::kNoCompression) == type; }
  // What such a block was packed to, if it is remembered.
  const std::string* Find(rocksdb::CompressionType type, const rocksdb::Slice& plain);

 private:
  // Remembering a block costs about an eighth of packing it. Once too few are reused, only short runs of them are tried.
  static constexpr int kWorthOfAReuse = 8, kMaxLuck = 256, kTried = 8, kTriedAmong = 128;

  struct Odds {
    int luck = kMaxLuck;
    unsigned unpacked = 0;
  };

  Odds& OddsOf(rocksdb::CompressionType type) { return odds_[type == rocksdb::kZSTD]; }

  // A block is written when the next has been entered, and RocksDB may look ahead into a third.
  std::array<OldBlock, 3> blocks_;
  size_t count_ = 0;
  rocksdb::CompressionType entered_ = rocksdb::kNoCompression;
  OldBlock* next_ = nullptr;
  std::array<Odds, 2> odds_;
};

// It writes and reads exactly what RocksDB's own does.
std::shared_ptr<rocksdb::CompressionManager> NewReusingCompression();
