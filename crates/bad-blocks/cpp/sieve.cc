#include "sieve.h"

#include <array>
#include <utility>
#include <vector>

#include "util/fastrange.h"
#include "util/hash.h"

using namespace rocksdb;

using Pair = std::array<uint64_t, 2>;

class Sieve::Words {
 public:
  // About one absent key in a hundred gets through.
  explicit Words(uint64_t keys) : size_(keys / 4 + 1), pairs_(size_) {}

  void Add(uint64_t hash) {
    for (uint64_t& word : pairs_[FastRange64(hash, size_)]) word |= Bits(hash);
  }

  bool MayHold(uint64_t hash) const {
    if (size_ != pairs_.size()) return true;
    const auto& pair = pairs_[FastRange64(hash, size_)];
    return ((pair[0] | pair[1]) & Bits(hash)) == Bits(hash);
  }

  const std::vector<Pair>& pairs() const { return pairs_; }
  size_t Bytes() const { return sizeof(Words) + size_ * sizeof(pairs_[0]); }

 private:
  static uint64_t Bits(uint64_t hash) {
    uint64_t bits = 0;
    for (int shift = 0; shift < 24; shift += 6) bits |= uint64_t{1} << (hash >> shift & 63);
    return bits;
  }

  const size_t size_;
  std::vector<Pair> pairs_;
};

// It takes each key before RocksDB checks that, so a key that has changed fails the flush.
class Sieve::Filling : public InternalIterator {
 public:
  Filling(Sieve& sieve, InternalIterator* entries, uint64_t count, const SliceTransform* prefixes)
      : sieve_(sieve), entries_(entries), left_(count), prefixes_(prefixes), words_(new Words(count)) {}

  void SeekToFirst() override { entries_->SeekToFirst(), Take(); }
  void Next() override { entries_->Next(), Take(); }
  void Seek(const Slice& target) override { words_.reset(), entries_->Seek(target); }
  void SeekForPrev(const Slice& target) override { words_.reset(), entries_->SeekForPrev(target); }
  void SeekToLast() override { words_.reset(), entries_->SeekToLast(); }
  void Prev() override { words_.reset(), entries_->Prev(); }

  bool Valid() const override { return entries_->Valid(); }
  Slice key() const override { return entries_->key(); }
  Slice value() const override { return entries_->value(); }
  Status status() const override { return entries_->status(); }

 private:
  void Take() {
    static const Cache::CacheItemHelper helper(
        CacheEntryRole::kMisc, [](Cache::ObjectPtr words, MemoryAllocator*) { delete static_cast<Words*>(words); });
    if (!words_) return;
    if (Valid()) {
      const Slice found = ExtractUserKey(key());
      words_->Add(GetSliceHash64(found));
      if (prefixes_ && prefixes_->InDomain(found)) words_->Add(GetSliceHash64(prefixes_->Transform(found)));
      left_--;
    } else if (left_ == 0 && status().ok()) {
      sieve_.Keep(std::move(words_));
    }
  }

  Sieve& sieve_;
  const std::unique_ptr<InternalIterator> entries_;
  uint64_t left_;
  const SliceTransform* const prefixes_;
  std::unique_ptr<Words> words_;
};

Sieve::~Sieve() {
  if (!number_) return;
  if (family_->made - number_ < kMaxAge) family_->latest[number_ % kMaxAge].size = 0;
  if (pin_) {
    family_->pinned_bytes -= pinned_->Bytes();
    cache_->Release(pin_);
  }
  cache_->Erase(name_.AsSlice());
}

void Sieve::Keep(std::unique_ptr<Words> filled) {
  static const Cache::CacheItemHelper helper(
      CacheEntryRole::kMisc, [](Cache::ObjectPtr words, MemoryAllocator*) { delete static_cast<Words*>(words); });
  const size_t bytes = filled->Bytes(), size = filled->pairs().size();
  const auto address = reinterpret_cast<uintptr_t>(filled->pairs().data());
  Cache::Handle** pin = family_->pinned_bytes + bytes <= cache_->GetCapacity() / 16 ? &pin_ : nullptr;
  if (!cache_->Insert(name_.AsSlice(), filled.get(), &helper, bytes, pin, Cache::Priority::HIGH).ok()) return;
  const Words* words = filled.release();
  if (pin) pinned_ = words, family_->pinned_bytes += bytes;
  number_ = ++family_->made;
  auto& listed = family_->latest[number_ % kMaxAge];
  listed.address = address, listed.size = size;
}

InternalIterator* Sieve::FillFrom(InternalIterator* entries, uint64_t count, const SliceTransform* prefixes) {
  return cache_ ? new Filling(*this, entries, count, prefixes) : entries;
}

// A lookup goes from newer tables to older ones, and would wait for the memory at each.
void Sieve::PrefetchOlder(uint64_t number, uint64_t hash) const {
  static thread_local uint64_t last_hash = 0;
  if (std::exchange(last_hash, hash) == hash) return;
  for (uint64_t age = 1; age < kMaxAge / 2; age++) {
    const auto& older = family_->latest[(number - age) % kMaxAge];
    const uintptr_t size = older.size;
    if (!size) return;
    __builtin_prefetch(reinterpret_cast<const void*>(older.address + FastRange64(hash, size) * sizeof(Pair)));
  }
}

bool Sieve::MayHold(const Slice& key) const {
  const uint64_t number = number_;
  // The words of an old table are left to be evicted.
  if (!number || (!pinned_ && family_->made - number > kMaxAge)) return true;
  const uint64_t hash = GetSliceHash64(key);
  PrefetchOlder(number, hash);
  if (pinned_) return pinned_->MayHold(hash);
  Cache::Handle* handle = cache_->Lookup(name_.AsSlice());
  if (!handle) return true;
  const bool may_hold = static_cast<const Words*>(cache_->Value(handle))->MayHold(hash);
  cache_->Release(handle);
  return may_hold;
}
