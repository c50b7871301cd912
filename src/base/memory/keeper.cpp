#include "base/memory/keeper.h"

#include <fcntl.h>
#include <mimalloc.h>
#include <spdlog/spdlog.h>
#include <sys/prctl.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <semaphore>
#include <sstream>

#include "base/cpu_pacer.h"
#include "base/memory/buffer_pool.h"
#include "base/memory/huge_pages.h"
#include "base/memory/nursery.h"
#include "base/memory/registry.h"
#include "base/memory/tally.h"

namespace varve::memory {
namespace {

constexpr Duration kIdlePeriod = 200ms;
constexpr Duration kShortestPeriod = 2ms;
constexpr Duration kDecayPeriod = 1s;
constexpr Duration kWarningPeriod = 1s;
constexpr int kPauseOverCount = 200;
constexpr int kPauseOverCountWhenShort = 10;
// Huge pages make each thread's partly used ones resident in full, which a small node cannot afford. They spare a
// worker about a tenth of its CPU. See journal/profile-of-the-marketplace.md.
constexpr uint64_t kLeastForHugePages = uint64_t{1200} << 20;
constexpr uint64_t kShareOfHugeHeap = 8;
// The program needs about a third of this before its first statement.
constexpr uint64_t kLeastLimit = 192 << 20;

constinit std::atomic<bool> woken = false;
std::counting_semaphore<> wake_calls(0);

// Without the files that it maps, which the system can drop.
int64_t ResidentBytes() {
  static const int kFile = open("/proc/self/statm", O_RDONLY | O_CLOEXEC);
  std::array<char, 256> text{};
  if (pread(kFile, text.data(), text.size() - 1, 0) <= 0) return 0;
  int64_t size = 0;
  int64_t resident = 0;
  int64_t of_files = 0;
  std::istringstream(text.data()) >> size >> resident >> of_files;
  return (resident - of_files) * sysconf(_SC_PAGESIZE);
}

// What is resident beyond what we know of. Buffers that are not written yet would hide it, so those are counted too, as
// often as we can afford.
void MeasureOverhead(BufferPool& pool) {
  static Instant count_after;
  static int64_t last_exact = 0;
  const auto known = [&] { return totals.allocated - totals.awaited + static_cast<int64_t>(pool.idle_bytes()); };
  const int64_t before = known();
  int64_t taken = ResidentBytes();
  const bool is_exact = Now() >= count_after;
  if (is_exact) {
    const Duration began = ThreadCpuTime();
    taken += static_cast<int64_t>(pool.CountUntouchedBytes());
    // Caches alone keep a busy node at its comfortable size, and their buffers are all written.
    const bool is_short = totals.used() > totals.comfortable() && StatementsHoldMuch();
    count_after = Now() + (ThreadCpuTime() - began) * (is_short ? kPauseOverCountWhenShort : kPauseOverCount);
  }
  const int64_t overhead = std::max<int64_t>(taken - std::max(before, known()), 0);
  // There is always some. If we find none, a thread has counted a buffer that it has yet to take.
  if (is_exact && overhead > 0) last_exact = overhead;
  totals.overhead = std::max(overhead, last_exact);
}

// The last words of a node that its container is about to kill.
void WarnIfFarOver(const BufferPool& pool) {
  static Instant warned;
  const int64_t resident = ResidentBytes();
  if (resident < totals.limit + totals.limit / 8 || Now() - warned < kWarningPeriod) return;
  warned = Now();
  spdlog::warn("{} MB are resident, over {}: {} allocated, {} freed and {} of overhead", resident >> 20,
               totals.limit_flag.load(), (totals.allocated - totals.awaited) >> 20, pool.idle_bytes() >> 20,
               totals.overhead >> 20);
}

void KeepWithinLimit(BufferPool& pool) {
  MeasureOverhead(pool);
  WarnIfFarOver(pool);
  if (totals.used() > totals.comfortable()) {
    pool.ClearShelves();
    mi_collect(true);
    MeasureOverhead(pool);
  }
  const int64_t limit = totals.limit;
  const int64_t wanted = totals.used() - totals.comfortable();
  const bool caches_yielded = wanted > 0 && AskCachesToYield(wanted + limit / 64) > 0;
  // Where the overhead is at fault, stopping small statements would not help.
  const int64_t least = totals.allocated > limit ? 0 : limit / 32;
  StopLargestStatements(caches_yielded ? 0 : totals.used() - limit, least);
  pool.Release(std::max<int64_t>(totals.used() + static_cast<int64_t>(pool.idle_bytes()) - totals.comfortable(), 0));
}

// A busy node's next peak is seconds away, and the system takes longer to clear its pages than queries to fill them.
void ReleaseUnneeded(BufferPool& pool) {
  constexpr size_t kBusyShare = 64;
  const auto [taken, unneeded] = pool.TakeDemand();
  pool.Release(unneeded / (taken > unneeded / kBusyShare ? kBusyShare : 2));
}

void Keep(const std::stop_token& stop) {
  const metrics::Gauge nursery("memory_nursery_bytes", "Allocated pages of short-lived objects.",
                               ShortLived::UsedBytes);
  BufferPool& pool = BufferPool::Get();
  const metrics::Gauge idle("memory_idle_bytes", "Freed buffers that are kept for the next statements.",
                            [&] { return pool.idle_bytes(); });
  for (Instant decayed = Now(); !stop.stop_requested();) {
    if (wake_calls.try_acquire_for(kIdlePeriod)) woken = false;
    if (totals.limit != kNoLimit) KeepWithinLimit(pool);
    if (Now() - decayed > kDecayPeriod) {
      decayed = Now();
      pool.ClearShelves();
      ReleaseUnneeded(pool);
      mi_collect(false);
    }
    if (woken) std::this_thread::sleep_for(kShortestPeriod);
  }
}

}  // namespace

Keeper::Keeper()
    : allocated_("memory_allocated_bytes", "What the process has allocated.", [] { return totals.allocated.load(); }),
      limit_("memory_limit_bytes", "Its limit; 0 for none.",
             [] { return totals.limit == kNoLimit ? 0 : totals.limit.load(); }),
      thread_(Keep) {}

Keeper::~Keeper() {
  thread_.request_stop();
  wake_calls.release();
  totals.limit = kNoLimit;
}

void Keeper::SetLimit(uint64_t bytes, const char* flag) {
  bytes = std::clamp<uint64_t>(bytes, kLeastLimit, kNoLimit);
  PutProgramInHugePages();
  if (bytes < kLeastForHugePages) {
    prctl(PR_SET_THP_DISABLE, 1, 0, 0, 0);
  } else {
    PutHeapInHugePages(bytes / kShareOfHugeHeap);
  }
  BufferPool::Get().SetShelfBytes(std::min<uint64_t>(bytes / 512, 16 << 20));
  totals.limit_flag = flag;
  totals.limit = static_cast<int64_t>(bytes);
}

void WakeKeeper() {
  if (!woken.load(std::memory_order_relaxed) && !woken.exchange(true)) wake_calls.release();
}

}  // namespace varve::memory
