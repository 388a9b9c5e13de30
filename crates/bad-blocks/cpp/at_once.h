// Reads that take a block only if the kernel has it in memory.
//
// A read that must not block is otherwise limited to RocksDB's own cache. It would be handed to another thread and begun again,
// which costs more than unpacking the block does.

#pragma once

#include <chrono>

#include "rocksdb/options.h"

// RocksDB passes a read's time limit on to the file, where this one stands for no waiting at all.
constexpr std::chrono::microseconds kAtOnce(1);

inline bool MustNotBlock(const rocksdb::ReadOptions& options) {
  return options.read_tier == rocksdb::kBlockCacheTier;
}

// What such a read asks of one table. It is `Incomplete` if it would have to wait.
inline rocksdb::ReadOptions AtOnce(rocksdb::ReadOptions options) {
  options.read_tier = rocksdb::kReadAllTier;
  options.io_timeout = kAtOnce;
  return options;
}
