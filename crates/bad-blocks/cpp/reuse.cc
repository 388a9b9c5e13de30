#include "reuse.h"

#include <algorithm>

#include "util/coding.h"
#include "util/hash.h"

using namespace rocksdb;

void OldBlocks::NoteUnpacked(CompressionType type, const Slice& plain, const Slice& packed) {
  if (!next_) return;
  Odds& odds = OddsOf(type);
  if (odds.luck == 0 && odds.unpacked++ % kTriedAmong >= kTried) return;
  odds.luck = std::max(odds.luck - 1, 0);
  next_->type = type, next_->size = plain.size(), next_->hash = GetSliceHash64(plain);
  next_->packed.clear();
  PutVarint64(&next_->packed, plain.size());
  next_->packed.append(packed.data(), packed.size());
}

void OldBlocks::Enter(OldBlock& next) {
  entered_ = next.type;
  std::swap(blocks_[count_++ % blocks_.size()], next);
  next.type = kNoCompression;
}

// Two contents with one hash would fail the check of the new table, which is read back.
const std::string* OldBlocks::Find(CompressionType type, const Slice& plain) {
  for (const OldBlock& block : blocks_) {
    if (block.type == type && block.size == plain.size() && block.hash == GetSliceHash64(plain)) {
      OddsOf(type).luck = std::min(OddsOf(type).luck + kWorthOfAReuse, kMaxLuck);
      return &block.packed;
    }
  }
  return nullptr;
}

namespace {

class Noting : public DecompressorWrapper {
 public:
  using DecompressorWrapper::DecompressorWrapper;

  Status DecompressBlock(const Args& args, char* plain) override {
    Status status = wrapped_->DecompressBlock(args, plain);
    if (status.ok()) {
      OldBlocks::Mine().NoteUnpacked(args.compression_type, Slice(plain, args.uncompressed_size), args.compressed_data);
    }
    return status;
  }
};

class Reusing : public CompressorWrapper {
 public:
  using CompressorWrapper::CompressorWrapper;

  const char* Name() const override { return "quorate.Reusing"; }
  std::unique_ptr<Compressor> Clone() const override { return std::make_unique<Reusing>(wrapped_->Clone()); }

  Status CompressBlock(Slice plain, char* packed, size_t* size, CompressionType* type,
                       ManagedWorkingArea* area) override {
    const std::string* old = OldBlocks::Mine().Find(GetPreferredCompressionType(), plain);
    if (!old || old->size() > *size) return wrapped_->CompressBlock(plain, packed, size, type, area);
    std::copy(old->begin(), old->end(), packed);
    *size = old->size(), *type = GetPreferredCompressionType();
    return Status::OK();
  }
};

class Manager : public CompressionManagerWrapper {
 public:
  Manager() : CompressionManagerWrapper(GetBuiltinV2CompressionManager()) {}

  const char* Name() const override { return "quorate.ReusingCompression"; }

  std::unique_ptr<Compressor> GetCompressorForSST(const FilterBuildingContext& context, const CompressionOptions& options,
                                                  CompressionType type) override {
    auto own = wrapped_->GetCompressorForSST(context, options, type);
    return own ? std::make_unique<Reusing>(std::move(own)) : nullptr;
  }

  std::shared_ptr<Decompressor> GetDecompressorForTypes(const CompressionType* begin, const CompressionType* end) override {
    auto own = wrapped_->GetDecompressorForTypes(begin, end);
    return own ? std::make_shared<Noting>(std::move(own)) : nullptr;
  }
};

}  // namespace

std::shared_ptr<CompressionManager> NewReusingCompression() { return std::make_shared<Manager>(); }
