// Flushes and compactions that leave the cores to others: they stop to rest, and compactions also have a lower priority.

#include <pthread.h>
#include <sys/resource.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <memory>
#include <string_view>
#include <utility>

#include "bridge.h"
#include "rocksdb/options.h"
#include "rocksdb/rate_limiter.h"
#include "room.h"

using namespace rocksdb;

namespace {

// Making this much of a table takes a few milliseconds.
constexpr int64_t kBytesBetweenRests = 256 << 10;

// RocksDB itself offers only the lowest priority. A thread would then get a sixtieth of a busy core, although it
// sometimes holds a lock that readers need. Ten steps lower it gets a tenth, and all that nobody else wants.
//
// That is too little on cores that stay saturated, so a thread takes its priority back while its work is urgent. Linux allows
// that only with `CAP_SYS_NICE`, or a high enough `RLIMIT_NICE`.
void GiveWay(bool gives_way) {
  static thread_local bool has_given_way = false;
  if (std::exchange(has_given_way, gives_way) == gives_way) return;
  char name[16] = {};
  pthread_getname_np(pthread_self(), name, sizeof name);
  if (std::string_view(name) != "rocksdb:low") return;
  setpriority(PRIO_PROCESS, syscall(SYS_gettid), getpriority(PRIO_PROCESS, getpid()) + (gives_way ? 10 : 0));
}

// It counts no bytes. But it is asked before each write to a table or a blob file, and no lock is held then.
class Resting : public RateLimiter {
 public:
  explicit Resting(const Rest* rest) : rest_(rest, quorate_release_rest) {}

  using RateLimiter::Request;
  // The priority is `IO_USER` while writes are stalled.
  void Request(int64_t, Env::IOPriority priority, Statistics*) override {
    const bool is_stalled = priority == Env::IO_USER;
    const Course course = quorate_rest(rest_.get(), priority == Env::IO_HIGH, is_stalled);
    must_give_room_back = course == Course::kGiveUp;
    GiveWay(!is_stalled && course == Course::kUsual);
  }

  int64_t GetSingleBurstBytes() const override { return kBytesBetweenRests; }
  // With none, RocksDB slows stalled writes to its usual rate.
  int64_t GetBytesPerSecond() const override { return 0; }
  void SetBytesPerSecond(int64_t) override {}
  int64_t GetTotalBytesThrough(Env::IOPriority) const override { return 0; }
  int64_t GetTotalRequests(Env::IOPriority) const override { return 0; }

 private:
  std::shared_ptr<const Rest> rest_;
};

}  // namespace

extern "C" void quorate_pace(Options* options, const Rest* rest) {
  options->rate_limiter = std::make_shared<Resting>(rest);
  options->writable_file_max_buffer_size = kBytesBetweenRests;
}
