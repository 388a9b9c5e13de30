// The types that cross between C++ and Rust. `src/bridge.rs` declares the same ones.

#pragma once

#include <cstddef>
#include <cstdint>

#include "rocksdb/slice.h"

// Borrowed bytes, which are valid until the call that they are passed to returns.
struct Bytes {
  const char* data;
  size_t size;

  rocksdb::Slice slice() const { return {data, size}; }
};

inline Bytes Lend(const rocksdb::Slice& slice) { return {slice.data(), slice.size()}; }

// What RocksDB's manifest says about a table. `oldest` and `newest` are sequence numbers.
struct TableFacts {
  Bytes family, name, first, last;
  uint64_t size, entries, deletions, oldest, newest;
  int level;
  bool has_blobs;
};

// An owned reference to a Rust `Watcher`. C++ gives it back by calling `quorate_release_watcher` once.
struct Watcher;
// The same for the function that lets a thread rest, and `quorate_release_rest`.
struct Rest;
// How a job goes on after a rest. `src/lib.rs` describes each.
enum class Course : uint8_t { kUsual, kUrgent, kGiveUp };

extern "C" {
bool quorate_may_skip(const Watcher* watcher, uint64_t table, Bytes after, Bytes before, bool is_read_error);
bool quorate_survives(const Watcher* watcher, Bytes failure);
void quorate_release_watcher(const Watcher* watcher);
Course quorate_rest(const Rest* rest, bool is_flush, bool is_stalled);
void quorate_release_rest(const Rest* rest);
void quorate_copy_manifest(Bytes folder);
// Reads for this thread's check of the disk. It shortens `length` at the end of the file, and gives a `failure`, which is
// a `std::string`, to `quorate_note_failure`.
bool quorate_read_disk(Bytes path, uint64_t offset, size_t* length, char* into, void* failure);
// Adds to a Rust `Vec` of tables.
void quorate_note_table(void* tables, const TableFacts* facts);
uint32_t quorate_checksum(Bytes bytes);
// Appends text to a Rust `String`.
void quorate_append(void* text, Bytes more);
}
