#include "store/retry.h"

#include <algorithm>
#include <thread>

#include "base/cancel_scope.h"
#include "base/crypto.h"
#include "store/outage.h"

namespace varve::store {
namespace {

constexpr Duration kFirstPause = 10ms;
constexpr int kMaxDoublings = 7;
constexpr Duration kMinTimeout = 250ms;
constexpr Duration kCancelPoll = 100ms;

constexpr double kHedgedShare = 0.05;
constexpr double kHedgeStep = 0.05;
constexpr Duration kMinHedgeDelay = 20ms;
constexpr Duration kMaxHedgeDelay = 2s;

}  // namespace

Duration Retries::timeout() const { return std::max(std::min(timeout_, budget_), kMinTimeout); }

void Retries::PauseOrGiveUp(std::string_view failure) {
  // Time beyond the timeout went into moving bytes, or this process was paused. Neither is the store's fault.
  const Duration waited = std::min(Now() - attempt_start_, timeout());
  if (waited == timeout()) timeout_ *= growth_;
  const Duration longest = kFirstPause * (1 << std::min(attempts_++, kMaxDoublings));
  const Duration pause = longest / 2 + Duration(RandomId() % (longest / 2).count());
  budget_ -= waited + pause;
  if (budget_ <= 0s) throw Outage(fmt::format(" (attempts: {}): {}", attempts_, failure));
  for (const Instant end = Now() + pause; Now() < end;) {
    CancelScope::ThrowIfCanceled();
    std::this_thread::sleep_for(std::min(end - Now(), kCancelPoll));
  }
  attempt_start_ = Now();
}

void HedgeDelay::Record(bool hedged) {
  // The steps up and down cancel out when kHedgedShare of the reads are hedged. An update lost to a race is harmless.
  const double factor = 1 + kHedgeStep * (hedged ? 1 - kHedgedShare : -kHedgedShare);
  delay_ = std::clamp(std::chrono::duration_cast<Duration>(Get() * factor), kMinHedgeDelay, kMaxHedgeDelay);
}

}  // namespace varve::store
