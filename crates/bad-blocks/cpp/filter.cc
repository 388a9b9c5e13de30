// An ordinary filter takes one absent prefix in a hundred for present. A bad block in a small table would then
// cost a hundredth of all prefixes, since such a block can span the whole database. This filter has four entries
// for each prefix, and a key matches only if all four do. That leaves one mistake in a hundred million.

#include "filter.h"

#include <algorithm>
#include <string>

#include "table/block_based/filter_policy_internal.h"

using namespace rocksdb;

namespace {

constexpr int kEntriesPerPrefix = 4;
constexpr size_t kMaxPrefixLength = 31;

// Calls `visit` with each of the entries that stand for a prefix, for as long as it returns true.
template <typename Visit>
bool AllEntriesOf(const Slice& prefix, Visit visit) {
  char entry[kMaxPrefixLength + 1];
  std::copy_n(prefix.data(), prefix.size(), entry);
  for (int number = 0; number < kEntriesPerPrefix; number++) {
    entry[prefix.size()] = static_cast<char>(0xff - number);
    if (!visit(Slice(entry, prefix.size() + 1))) return false;
  }
  return true;
}

class Builder : public FilterBitsBuilder {
 public:
  Builder(FilterBitsBuilder* bloom, size_t prefix_length) : bloom_(bloom), prefix_length_(prefix_length) {}

  void AddKey(const Slice& key) override {
    const Slice prefix(key.data(), std::min(key.size(), prefix_length_));
    if (!has_prefix_ || prefix != Slice(last_prefix_)) {
      AllEntriesOf(prefix, [&](const Slice& entry) { return bloom_->AddKey(entry), true; });
      last_prefix_.assign(prefix.ToStringView());
      has_prefix_ = true;
    }
    if (key.size() > prefix_length_) bloom_->AddKey(key);
  }
  // The second is the prefix of the first.
  void AddKeyAndAlt(const Slice& key, const Slice&) override { AddKey(key); }

  // A split filter is finished once for each of its parts, and each part needs its own entries for a prefix.
  Slice Finish(std::unique_ptr<const char[]>* buffer) override {
    has_prefix_ = false;
    return bloom_->Finish(buffer);
  }
  Slice Finish(std::unique_ptr<const char[]>* buffer, Status* status) override {
    has_prefix_ = false;
    return bloom_->Finish(buffer, status);
  }

  size_t EstimateEntriesAdded() override { return bloom_->EstimateEntriesAdded(); }
  Status MaybePostVerify(const Slice& filter) override { return bloom_->MaybePostVerify(filter); }
  size_t ApproximateNumEntries(size_t bytes) override { return bloom_->ApproximateNumEntries(bytes); }
  size_t CalculateSpace(size_t entries) override { return bloom_->CalculateSpace(entries); }
  double EstimatedFpRate(size_t entries, size_t bytes) override { return bloom_->EstimatedFpRate(entries, bytes); }

 private:
  std::unique_ptr<FilterBitsBuilder> bloom_;
  size_t prefix_length_;
  std::string last_prefix_;
  bool has_prefix_ = false;
};

class Reader : public FilterBitsReader {
 public:
  Reader(FilterBitsReader* bloom, size_t prefix_length) : bloom_(bloom), prefix_length_(prefix_length) {}

  using FilterBitsReader::MayMatch;
  bool MayMatch(const Slice& key) override {
    const Slice prefix(key.data(), std::min(key.size(), prefix_length_));
    return (key.size() <= prefix_length_ || bloom_->MayMatch(key)) &&
           AllEntriesOf(prefix, [&](const Slice& entry) { return bloom_->MayMatch(entry); });
  }

 private:
  std::unique_ptr<FilterBitsReader> bloom_;
  size_t prefix_length_;
};

class PrefixFilter : public FilterPolicy {
 public:
  PrefixFilter(std::shared_ptr<const FilterPolicy> bloom, size_t prefix_length)
      : bloom_(std::move(bloom)), prefix_length_(std::min(prefix_length, kMaxPrefixLength)) {}

  const char* Name() const override { return "quorate.PrefixFilter"; }
  // RocksDB ignores a filter that was written under another name.
  const char* CompatibilityName() const override { return Name(); }

  FilterBitsBuilder* GetBuilderWithContext(const FilterBuildingContext& context) const override {
    FilterBitsBuilder* bloom = bloom_->GetBuilderWithContext(context);
    return bloom ? new Builder(bloom, prefix_length_) : nullptr;
  }
  FilterBitsReader* GetFilterBitsReader(const Slice& contents) const override {
    return new Reader(bloom_->GetFilterBitsReader(contents), prefix_length_);
  }

 private:
  std::shared_ptr<const FilterPolicy> bloom_;
  size_t prefix_length_;
};

}  // namespace

std::shared_ptr<const FilterPolicy> NewPrefixFilter(std::shared_ptr<const FilterPolicy> bloom,
                                                    size_t prefix_length) {
  return std::make_shared<PrefixFilter>(std::move(bloom), prefix_length);
}
