#include "coordinator/upkeep/check_plan.h"

#include <algorithm>
#include <cstdlib>
#include <string_view>

namespace varve::coordinator {
namespace {

constexpr Duration kRest = 5min;
constexpr double kShareOfCpu = 0.005;
// A summary that cannot be cut into pieces needs the savings of hours.
constexpr Duration kLongestSaving = 24h;
// A row with three look-ups and a distinct count takes about so long.
constexpr uint64_t kRowsForEachMicrosecond = 5;

bool IsTestMode(std::string_view mode) {
  static const char* const kGiven = std::getenv("VARVE_TEST_CHECK_STATES");
  return kGiven != nullptr && kGiven == mode;
}

Duration Rest() { return IsTestMode("often") ? Duration() : kRest; }

Duration TimeToEarn(Duration work, double threads) {
  return IsTestMode("often") ? Duration() : std::chrono::duration_cast<Duration>(work / (kShareOfCpu * threads));
}

}  // namespace

bool ChecksEachStep() { return IsTestMode("each_step"); }

CheckPlan::CheckPlan(Instant start) : next_turn_(start + Rest()), paid_until_(start) {}

bool CheckPlan::TakeTurn(Instant now) {
  if (now < next_turn_) return false;
  next_turn_ = now + Rest();
  return true;
}

bool CheckPlan::Affords(uint64_t rows, double threads, Instant now) const {
  const Duration work = std::chrono::microseconds(rows / kRowsForEachMicrosecond);
  return paid_until_ + TimeToEarn(work, threads) <= now;
}

void CheckPlan::Charge(Duration work, double threads, Instant now) {
  const Instant saved_since = now - paid_until_ > kLongestSaving ? now - kLongestSaving : paid_until_;
  paid_until_ = saved_since + TimeToEarn(work, threads);
}

}  // namespace varve::coordinator
