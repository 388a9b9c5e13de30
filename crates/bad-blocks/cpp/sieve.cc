#include "sieve.h"

#include <array>
#include <vector>

#include "util/fastrange.h"
#include "util/hash.h"

using namespace rocksdb;

// A table that is older than this many flushes has moved down without being rewritten. Its sieve is left to be evicted.
constexpr uint64_t kMaxAge = 64;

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

  size_t Bytes() const { return sizeof(Words) + size_ * sizeof(pairs_[0]); }

 private:
  static uint64_t Bits(uint64_t hash) {
    uint64_t bits = 0;
    for (int shift = 0; shift < 24; shift += 6) bits |= uint64_t{1} << (hash >> shift & 63);
    return bits;
  }

  const size_t size_;
  std::vector<std::array<uint64_t, 2>> pairs_;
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
    } else if (left_ == 0 && status().ok() &&
               sieve_.cache_->Insert(sieve_.name_.AsSlice(), words_.get(), &helper, words_->Bytes(), nullptr,
                                     Cache::Priority::HIGH).ok()) {
      words_.release();
      sieve_.number_ = ++*sieve_.made_;
    }
  }

  Sieve& sieve_;
  const std::unique_ptr<InternalIterator> entries_;
  uint64_t left_;
  const SliceTransform* const prefixes_;
  std::unique_ptr<Words> words_;
};

Sieve::~Sieve() {
  if (number_) cache_->Erase(name_.AsSlice());
}

InternalIterator* Sieve::FillFrom(InternalIterator* entries, uint64_t count, const SliceTransform* prefixes) {
  return cache_ ? new Filling(*this, entries, count, prefixes) : entries;
}

bool Sieve::MayHold(const Slice& key) const {
  const uint64_t number = number_;
  Cache::Handle* handle = number && *made_ - number <= kMaxAge ? cache_->Lookup(name_.AsSlice()) : nullptr;
  if (!handle) return true;
  const bool may_hold = static_cast<const Words*>(cache_->Value(handle))->MayHold(GetSliceHash64(key));
  cache_->Release(handle);
  return may_hold;
}
