#include "sieve.h"

#include <utility>

#include "util/fastrange.h"
#include "util/hash.h"

using namespace rocksdb;

namespace {

uint64_t Bits(uint64_t hash) {
  uint64_t bits = 0;
  for (int shift = 0; shift < 24; shift += 6) bits |= uint64_t{1} << (hash >> shift & 63);
  return bits;
}

uint64_t CountKeys(const TableReader& table) {
  const auto properties = table.GetTableProperties();
  return properties->num_entries - properties->num_range_deletions;
}

}  // namespace

void Sieve::Words::Add(const Slice& internal_key, const SliceTransform* prefixes) {
  const auto add = [this](const Slice& key) {
    const uint64_t hash = GetSliceHash64(key);
    for (uint64_t& word : pairs_[FastRange64(hash, size_)]) word |= Bits(hash);
  };
  const Slice key = ExtractUserKey(internal_key);
  add(key);
  if (prefixes && prefixes->InDomain(key)) add(prefixes->Transform(key));
}

bool Sieve::Words::MayHold(uint64_t hash) const {
  if (size_ != pairs_.size()) return true;
  const auto& pair = pairs_[FastRange64(hash, size_)];
  return ((pair[0] | pair[1]) & Bits(hash)) == Bits(hash);
}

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
    if (!words_) return;
    if (Valid()) {
      words_->Add(key(), prefixes_);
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
  if (!cache_) return;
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

InternalIterator* Sieve::FillFrom(InternalIterator* entries, const TableReader& table, const SliceTransform* prefixes) {
  return cache_ ? new Filling(*this, entries, CountKeys(table), prefixes) : entries;
}

// Nothing checks these keys once their block has been unpacked. So the table is read twice, and a bit that flips in one reading
// can only add a key.
std::unique_ptr<Sieve::Words> Sieve::Read(TableReader& table, const SliceTransform* prefixes) {
  const uint64_t count = CountKeys(table);
  const ReadOptions uncached(/*verify_checksums=*/true, /*fill_cache=*/false);
  auto words = std::make_unique<Words>(count);
  for (int reading = 0; reading < 2; reading++) {
    const std::unique_ptr<InternalIterator> entries(table.NewIterator(uncached, nullptr, nullptr, true, kUncategorized));
    uint64_t seen = 0;
    for (entries->SeekToFirst(); entries->Valid(); entries->Next(), seen++) words->Add(entries->key(), prefixes);
    if (!entries->status().ok() || seen != count) return nullptr;
  }
  return words;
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
