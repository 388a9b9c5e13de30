// The ordinary file system, with six changes: nothing is deleted from a folder whose state is in doubt, each manifest gets
// a copy, only a limited number of tables and blob files are open at once, a read can decline to wait (`at_once.h`), a
// check of the disk reads past the kernel's cache (`check.h`), and a compaction can be made to give up (`room.h`).

#include <sys/resource.h>
#include <sys/uio.h>
#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <list>
#include <memory>
#include <mutex>
#include <set>
#include <string>
#include <utility>
#include <vector>

#include "at_once.h"
#include "bridge.h"
#include "check.h"
#include "env/io_posix.h"
#include "rocksdb/env.h"
#include "rocksdb/file_system.h"
#include "rocksdb/options.h"
#include "room.h"

using namespace rocksdb;

namespace {

// The folders in which a sync or a rename has failed. Nobody knows then which manifest the next start will find,
// and RocksDB protects the new tables of only the first manifest that it fails to install. A folder stays here
// until the process ends, and the next process deletes what the manifest that it finds does not name.
class Doubts {
 public:
  IOStatus Note(const std::string& folder, IOStatus status) {
    std::lock_guard lock(mutex_);
    if (!status.ok()) folders_.insert(folder);
    return status;
  }
  bool Has(const std::string& folder) {
    std::lock_guard lock(mutex_);
    return folders_.contains(folder);
  }

 private:
  std::mutex mutex_;
  std::set<std::string> folders_;
};

std::string FolderOf(const std::string& path) { return path.substr(0, path.rfind('/')); }

bool IsData(const std::string& path) { return path.ends_with(".blob") || path.ends_with(".sst"); }

class WatchedFolder : public FSDirectoryWrapper {
 public:
  WatchedFolder(std::unique_ptr<FSDirectory> folder, std::string path, Doubts& doubts)
      : FSDirectoryWrapper(std::move(folder)), path_(std::move(path)), doubts_(doubts) {}

  IOStatus Fsync(const IOOptions& options, IODebugContext* debug) override {
    return doubts_.Note(path_, FSDirectoryWrapper::Fsync(options, debug));
  }
  IOStatus FsyncWithDirOptions(const IOOptions& options, IODebugContext* debug,
                               const DirFsyncOptions& reason) override {
    return doubts_.Note(path_, FSDirectoryWrapper::FsyncWithDirOptions(options, debug, reason));
  }

 private:
  std::string path_;
  Doubts& doubts_;
};

// The files that are open, the most recently read first. A read that is under way keeps its file open.
class OpenFiles {
 public:
  using File = std::shared_ptr<FSRandomAccessFile>;
  struct Slot {
    File file;
    std::list<Slot*>::iterator place;
  };

  File Find(Slot& slot) {
    std::lock_guard lock(mutex_);
    if (slot.file) recent_.splice(recent_.begin(), recent_, slot.place);
    return slot.file;
  }

  // A compaction may hold the lock while it waits for a core.
  File FindAtOnce(Slot& slot) {
    std::unique_lock lock(mutex_, std::try_to_lock);
    return lock ? slot.file : nullptr;
  }

  void Keep(Slot& slot, File file) {
    // These files are closed after the lock has been released.
    std::list<File> closed;
    const size_t capacity = Capacity();
    std::lock_guard lock(mutex_);
    if (slot.file) return;
    slot = {std::move(file), recent_.insert(recent_.begin(), &slot)};
    for (; recent_.size() > capacity; recent_.pop_back()) closed.push_back(std::move(recent_.back()->file));
  }

  // Notes a block that a read has declined to wait for. Another thread is about to repeat that read.
  void Want(const File& file, uint64_t offset, size_t length) {
    std::unique_lock lock(mutex_, std::try_to_lock);
    if (lock && wanted_.size() < kMaxWanted) wanted_.push_back({file, offset, length});
  }

  // Has the disk begin on all those blocks at once, so that one thread does not wait for each in turn.
  void FetchWanted() {
    std::unique_lock lock(mutex_);
    const auto wanted = std::exchange(wanted_, {});
    lock.unlock();
    for (const auto& block : wanted) {
      const File file = wanted.size() > 1 ? block.file.lock() : nullptr;
      if (file) file->Prefetch(block.offset, block.length, IOOptions(), nullptr).PermitUncheckedError();
    }
  }

  void Close(Slot& slot) {
    File closed;
    std::lock_guard lock(mutex_);
    if (slot.file) recent_.erase(slot.place);
    closed = std::move(slot.file);
  }

 private:
  // A quarter of the files that the process may have open.
  static size_t Capacity() {
    rlimit limit{};
    getrlimit(RLIMIT_NOFILE, &limit);
    return std::max<rlim_t>(limit.rlim_cur / 4, 1);
  }

  std::mutex mutex_;
  std::list<Slot*> recent_;

  static constexpr size_t kMaxWanted = 64;
  struct Wanted {
    std::weak_ptr<FSRandomAccessFile> file;
    uint64_t offset;
    size_t length;
  };
  std::vector<Wanted> wanted_;
};

// RocksDB shows a file's descriptor only to derived classes.
struct Descriptor : PosixRandomAccessFile {
  static int Of(const FSRandomAccessFile& file) {
    return static_cast<const PosixRandomAccessFile&>(file).*&Descriptor::fd_;
  }
};

// Whether the kernel says that it lacks some of these bytes. Newer kernels would begin to read them even for `RWF_NOWAIT`, and
// that can wait for a busy disk. Those that lack this call, `cachestat`, do not.
bool IsUncached(int descriptor, uint64_t offset, uint64_t length) {
  constexpr long kCachestat = 451;
  static const uint64_t page = sysconf(_SC_PAGESIZE);
  uint64_t range[] = {offset, length}, pages[5];
  return syscall(kCachestat, descriptor, range, pages, 0) == 0 && pages[0] <= (offset + length - 1) / page - offset / page;
}

// RocksDB keeps one of these for every table, and for every blob file that it has ever read. It deletes a file only
// when no reader can need it any more, so the file can always be opened again by its name.
class ReopenedFile : public FSRandomAccessFile {
 public:
  ReopenedFile(FileSystem& system, OpenFiles& open, std::string path, const FileOptions& options)
      : system_(system), open_(open), path_(std::move(path)), options_(options) {}
  ~ReopenedFile() override { open_.Close(slot_); }

  IOStatus Open(OpenFiles::File* file) const {
    if ((*file = open_.Find(slot_))) return IOStatus::OK();
    std::unique_ptr<FSRandomAccessFile> opened;
    IOStatus status = system_.NewRandomAccessFile(path_, options_, &opened, nullptr);
    if (status.ok()) {
      opened->Hint(pattern_);
      open_.Keep(slot_, *file = std::move(opened));
    }
    return status;
  }

  IOStatus Read(uint64_t offset, size_t length, const IOOptions& options, Slice* result, char* scratch,
                IODebugContext* debug) const override {
    if (options.timeout == kAtOnce) return ReadAtOnce(offset, length, result, scratch);
    if (is_checking_disk) return ReadDisk(offset, length, result, scratch);
    // A compaction has too low a priority to do anything that clients wait for.
    if (options.io_activity != Env::IOActivity::kCompaction) open_.FetchWanted();
    OpenFiles::File file;
    IOStatus status = Open(&file);
    // Collecting garbage reads a blob file's values one by one, in order. RocksDB's own reading ahead would fail at a
    // bad block that holds only garbage, and the kernel's does not.
    if (status.ok() && options.io_activity == Env::IOActivity::kCompaction && path_.ends_with(".blob") &&
        read_ahead_.exchange(offset / kReadAhead) != offset / kReadAhead) {
      file->Prefetch(offset, kReadAhead - offset % kReadAhead, options, debug).PermitUncheckedError();
    }
    return status.ok() ? file->Read(offset, length, options, result, scratch, debug) : status;
  }

  IOStatus MultiRead(FSReadRequest* requests, size_t count, const IOOptions& options, IODebugContext* debug) override {
    if (is_checking_disk) return FSRandomAccessFile::MultiRead(requests, count, options, debug);
    OpenFiles::File file;
    IOStatus status = Open(&file);
    return status.ok() ? file->MultiRead(requests, count, options, debug) : status;
  }

  IOStatus Prefetch(uint64_t offset, size_t length, const IOOptions& options, IODebugContext* debug) override {
    if (options.timeout == kAtOnce || is_checking_disk) return IOStatus::OK();
    OpenFiles::File file;
    IOStatus status = Open(&file);
    return status.ok() ? file->Prefetch(offset, length, options, debug) : status;
  }

  void Hint(AccessPattern pattern) override {
    pattern_ = pattern;
    if (auto file = open_.Find(slot_)) file->Hint(pattern);
  }

  IOStatus GetFileSize(uint64_t* size) override { return system_.GetFileSize(path_, IOOptions(), size, nullptr); }

 private:
  IOStatus ReadDisk(uint64_t offset, size_t length, Slice* result, char* scratch) const {
    std::string failure;
    if (!quorate_read_disk(Lend(path_), offset, &length, scratch, &failure)) {
      return failure.starts_with("Corruption") ? IOStatus::Corruption(failure) : IOStatus::IOError(failure);
    }
    *result = Slice(scratch, length);
    return IOStatus::OK();
  }

  // Any failure is left for a read that may wait to find again.
  IOStatus ReadAtOnce(uint64_t offset, size_t length, Slice* result, char* scratch) const {
    // A longer block is a packed one of large rows, and unpacking it takes much of the time that a worker has for a read.
    constexpr size_t kMaxLength = 24 << 10;
    const iovec into{scratch, length};
    if (const auto file = open_.FindAtOnce(slot_); file && length <= kMaxLength) {
      const int descriptor = Descriptor::Of(*file);
      if (!IsUncached(descriptor, offset, length) && preadv2(descriptor, &into, 1, offset, RWF_NOWAIT) == ssize_t(length)) {
        *result = Slice(scratch, length);
        return IOStatus::OK();
      }
      open_.Want(file, offset, length);
    }
    return status_to_io_status(Status::Incomplete());
  }

  static constexpr uint64_t kReadAhead = 256 << 10;

  // The last piece of that size that has been asked for.
  mutable std::atomic<uint64_t> read_ahead_ = UINT64_MAX;
  FileSystem& system_;
  OpenFiles& open_;
  std::string path_;
  FileOptions options_;
  std::atomic<AccessPattern> pattern_ = kNormal;
  mutable OpenFiles::Slot slot_;
};

// A new table or blob file.
class OutputFile : public FSWritableFileOwnerWrapper {
 public:
  using FSWritableFileOwnerWrapper::Append;
  using FSWritableFileOwnerWrapper::FSWritableFileOwnerWrapper;

  IOStatus Append(const Slice& data, const IOOptions& options, IODebugContext* debug) override {
    // RocksDB would take `NoSpace` for a reason to stop all writes. `src/lib.rs` has this text too.
    if (must_give_room_back && options.io_activity == Env::IOActivity::kCompaction) {
      return IOStatus::IOError("a compaction has given its room back");
    }
    return target()->Append(data, options, debug);
  }
};

class GuardedFiles : public FileSystemWrapper {
 public:
  GuardedFiles() : FileSystemWrapper(FileSystem::Default()) {}

  const char* Name() const override { return "quorate.GuardedFiles"; }

  IOStatus NewDirectory(const std::string& path, const IOOptions& options, std::unique_ptr<FSDirectory>* folder,
                        IODebugContext* debug) override {
    IOStatus status = target()->NewDirectory(path, options, folder, debug);
    if (status.ok()) *folder = std::make_unique<WatchedFolder>(std::move(*folder), path, doubts_);
    return status;
  }

  IOStatus RenameFile(const std::string& from, const std::string& to, const IOOptions& options,
                      IODebugContext* debug) override {
    IOStatus status = target()->RenameFile(from, to, options, debug);
    if (!to.ends_with("/CURRENT")) return status;
    if (status.ok()) quorate_copy_manifest(Lend(FolderOf(to)));
    return doubts_.Note(FolderOf(to), status);
  }

  IOStatus DeleteFile(const std::string& path, const IOOptions& options, IODebugContext* debug) override {
    return doubts_.Has(FolderOf(path)) ? IOStatus::OK() : target()->DeleteFile(path, options, debug);
  }

  IOStatus NewWritableFile(const std::string& path, const FileOptions& options, std::unique_ptr<FSWritableFile>* file,
                           IODebugContext* debug) override {
    IOStatus status = target()->NewWritableFile(path, options, file, debug);
    if (status.ok() && IsData(path)) *file = std::make_unique<OutputFile>(std::move(*file));
    return status;
  }

  IOStatus NewRandomAccessFile(const std::string& path, const FileOptions& options,
                               std::unique_ptr<FSRandomAccessFile>* file, IODebugContext* debug) override {
    if (!IsData(path) || options.use_direct_reads || options.use_mmap_reads) {
      return target()->NewRandomAccessFile(path, options, file, debug);
    }
    auto reopened = std::make_unique<ReopenedFile>(*target(), open_, path, options);
    OpenFiles::File opened;
    IOStatus status = reopened->Open(&opened);
    if (status.ok()) *file = std::move(reopened);
    return status;
  }

 private:
  Doubts doubts_;
  OpenFiles open_;
};

}  // namespace

extern "C" void quorate_note_failure(std::string* failure, Bytes text) { failure->assign(text.data, text.size); }

extern "C" void quorate_guard_files(Options* options) {
  // It is never freed, because RocksDB's threads may use it while the process ends.
  static Env* const env = NewCompositeEnv(std::make_shared<GuardedFiles>()).release();
  options->env = env;
}
