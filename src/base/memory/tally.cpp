#include "base/memory/tally.h"

#include <pthread.h>

#include <algorithm>
#include <exception>
#include <thread>
#include <utility>

#include "base/memory/buffer_pool.h"
#include "base/memory/keeper.h"

namespace varve::memory {
namespace {

constexpr int64_t kBatch = 128 << 10;

// Most code sees a cancel by itself, and some, such as destructors, cannot take an exception. So a thread is refused
// only when it has clearly not looked: it has grown by this much since, or is still allocating long afterwards.
constexpr int64_t kGrowthAfterStop = 2 << 20;
constexpr Duration kTimeToStop = 250ms;
constexpr int64_t kChurnWhenOverdue = 1 << 20;
// Code expects a large allocation to fail sooner than a small one.
constexpr int64_t kLargeRequest = 256 << 10;
constexpr int64_t kPatienceWithSmallRequests = 4;

constexpr Duration kLongestWait = 400ms;
constexpr Duration kWaitStep = 1ms;

// Until caches have yielded, or a statement has been stopped and has let go.
void AwaitRoom(Holding& holding, int64_t request) {
  const int64_t limit = totals.limit;
  const int64_t ceiling = limit + limit / 10;
  // Small statements pass, in the slack that a node must have beyond its flag.
  const bool is_small = holding.bytes < limit / 64;
  const int64_t allowed = is_small ? ceiling : limit;
  if (totals.used() <= allowed) return;
  const Instant began = Now();
  totals.awaited += request;
  ++holding.waiting;
  // Nor do they wait behind what others only ask for.
  const auto is_full = [&] { return totals.used() - (is_small ? totals.awaited.load() : 0) > allowed; };
  while (is_full() && !holding.stopped && Now() - began < kLongestWait) {
    WakeKeeper();
    std::this_thread::sleep_for(kWaitStep);
  }
  --holding.waiting;
  // It takes its room before it looks, or two that have waited together would each take the same.
  const int64_t others_await = totals.awaited -= request;
  // Where the overhead is at fault, stopping small statements would not help.
  const int64_t counted = (is_small ? totals.allocated.load() : totals.used()) - others_await;
  if (Now() - began >= kLongestWait && counted > (request > limit / 16 ? limit : ceiling)) holding.stopped = true;
}

}  // namespace

void Tally::Settle() {
  const int64_t growth = std::exchange(charged_, 0) - std::exchange(credited_, 0);
  const int64_t own_growth = growth + std::exchange(credited_to_others_, 0);
  totals.allocated.fetch_add(growth, std::memory_order_relaxed);
  if (Holding* holding = totals.Find(owner_)) holding->bytes.fetch_add(own_growth, std::memory_order_relaxed);
  if (owner_ != stopped_owner_) return;
  growth_since_stop_ = std::max<int64_t>(growth_since_stop_ + own_growth, 0);
  // A destructor may read spilled blocks, one after the other, to free what they point to.
  if (own_growth <= -kBatch) churn_when_overdue_ = 0;
}

Owner Tally::SwitchTo(Owner owner) {
  if (owner != owner_) Settle();
  return std::exchange(owner_, owner);
}

bool Tally::Review(int64_t request, Bears bears) {
  if (!std::exchange(began_, true)) {
    batch_ = kBatch;
    static const pthread_key_t kAtThreadEnd = [] {
      pthread_key_t key = 0;
      pthread_key_create(&key, [](void*) {
        tally.batch_ = 0;
        tally.Settle();
      });
      return key;
    }();
    pthread_setspecific(kAtThreadEnd, this);
  }
  Settle();
  Holding* holding = totals.Find(owner_);
  if (holding && holding->bytes > holding->peak_bytes)
    holding->peak_bytes.store(holding->bytes, std::memory_order_relaxed);
  const bool may_wait = holding && bears != Bears::kNothing;
  // An account counts too much if others free its small objects, but it cannot hold more than the whole process does.
  if (may_wait && std::min<int64_t>(holding->bytes, totals.allocated) > totals.limit) {
    holding->stopped = true;  // It can never fit, so no cache should yield for it.
  } else if (totals.used() > totals.comfortable()) {
    if (may_wait) AwaitRoom(*holding, request);
    WakeKeeper();
  } else if (totals.used() + static_cast<int64_t>(BufferPool::Get().idle_bytes()) > totals.comfortable()) {
    WakeKeeper();
  }
  if (!holding || !holding->stopped || !HasIgnoredStop(request) || bears != Bears::kRefusal ||
      std::uncaught_exceptions() > 0) {
    return true;
  }
  credited_ += request;
  Settle();
  stopped_owner_ = kNobody;  // Whoever handles the exception gets the same patience.
  return false;
}

bool Tally::HasIgnoredStop(int64_t request) {
  if (std::exchange(stopped_owner_, owner_) != owner_) {
    growth_since_stop_ = request;
    churn_when_overdue_ = 0;
    stop_seen_ = Now();
  }
  if (Now() - stop_seen_ > kTimeToStop) churn_when_overdue_ += std::max(request, kBatch);
  const int64_t patience = request >= kLargeRequest ? 1 : kPatienceWithSmallRequests;
  return growth_since_stop_ > patience * kGrowthAfterStop || churn_when_overdue_ > patience * kChurnWhenOverdue;
}

}  // namespace varve::memory
