#include "reuse.h"

#include <algorithm>
#include <utility>

#include "db/dbformat.h"
#include "util/coding.h"
#include "util/hash.h"

using namespace rocksdb;

void OldBlocks::Note(const Slice& plain, const Slice& packed) {
  Block& block = blocks_[noted_++ % blocks_.size()];
  block.size = plain.size(), block.hash = GetSliceHash64(plain);
  block.packed.clear();
  PutVarint64(&block.packed, plain.size());
  block.packed.append(packed.data(), packed.size());

  Slice rest = plain;
  uint32_t shared = 0, key = 0, value = 0;
  is_entered_ = !(GetVarint32(&rest, &shared) && GetVarint32(&rest, &key) && GetVarint32(&rest, &value) &&
                  kNumInternalBytes <= key && key <= rest.size());
  if (!is_entered_) first_key_.assign(rest.data(), key - kNumInternalBytes);
}

bool OldBlocks::Enters(const Slice& user_key) {
  return !is_entered_ && (is_entered_ = user_key.compare(first_key_) >= 0);
}

// Two contents with one hash would fail the check of the new table, which is read back.
const std::string* OldBlocks::Find(const Slice& plain) const {
  for (const Block& block : blocks_) {
    if (block.size == plain.size() && block.hash == GetSliceHash64(plain)) return &block.packed;
  }
  return nullptr;
}

namespace {

class Noting : public DecompressorWrapper {
 public:
  using DecompressorWrapper::DecompressorWrapper;

  Status DecompressBlock(const Args& args, char* plain) override {
    Status status = wrapped_->DecompressBlock(args, plain);
    if (status.ok() && args.compression_type == kZSTD && OldBlocks::Mine().is_reading) {
      OldBlocks::Mine().Note(Slice(plain, args.uncompressed_size), args.compressed_data);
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
    const std::string* old = OldBlocks::Mine().Find(plain);
    if (!old || old->size() > *size) return wrapped_->CompressBlock(plain, packed, size, type, area);
    std::copy(old->begin(), old->end(), packed);
    *size = old->size(), *type = kZSTD;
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
    return own && type == kZSTD ? std::make_unique<Reusing>(std::move(own)) : std::move(own);
  }

  std::shared_ptr<Decompressor> GetDecompressorForTypes(const CompressionType* begin, const CompressionType* end) override {
    auto own = wrapped_->GetDecompressorForTypes(begin, end);
    return own && std::find(begin, end, kZSTD) != end ? std::make_shared<Noting>(std::move(own)) : own;
  }
};

}  // namespace

std::shared_ptr<CompressionManager> NewReusingCompression() { return std::make_shared<Manager>(); }
