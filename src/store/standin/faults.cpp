#include "store/standin/faults.h"

#include <algorithm>

#include "base/crypto.h"
#include "base/error.h"

namespace varve::store::standin {
namespace {

// S3's figures: a GET takes 27 ms at the median and 114 ms at the 99th percentile, and a PUT about 60 ms.
constexpr double kLatencySigma = 0.619;
constexpr double kWriteLatencyFactor = 60.0 / 27;
constexpr Duration kMaxLateness = 2s;
constexpr Duration kStall = 1min;

std::vector<Fault> PossibleFaults(Operation operation) {
  using enum Fault;
  switch (operation) {
    case Operation::kGet:
      return {kInternalError, kSlowDown, kLostReply, kShortBody, kStall};
    case Operation::kPut:
      return {kInternalError, kSlowDown, kLostReply, kLateWrite};
    case Operation::kCreate:
      return {kInternalError, kSlowDown, kLostReply, kLateWrite, kConflict};
    case Operation::kList:
      return {kInternalError, kSlowDown, kLostReply, kEmptyPage};
    case Operation::kDeleteBatch:
      return {kInternalError, kSlowDown, kLostReply, kKeyNotDeleted};
    case Operation::kCompleteUpload:
      return {kInternalError, kSlowDown, kLostReply, kErrorInSuccess};
    default:
      return {kInternalError, kSlowDown, kLostReply};
  }
}

}  // namespace

Faults::Faults(Duration median_get_latency, double error_rate)
    : median_get_latency_(median_get_latency), error_rate_(error_rate), random_(RandomId()) {
  const bool valid = median_get_latency >= 0s && error_rate >= 0 && error_rate <= 1;
  if (!valid) {
    throw Error(sqlstate::kInvalidParameter, "the store's latency must not be negative, and its error rate is 0 to 1");
  }
}

Fate Faults::Draw(Operation operation) {
  if (operation == Operation::kCounters) return {};
  const std::lock_guard lock(mutex_);
  const bool reads = operation == Operation::kGet || operation == Operation::kList;
  const double factor = std::lognormal_distribution(0.0, kLatencySigma)(random_) * (reads ? 1 : kWriteLatencyFactor);
  Fate fate{.latency = std::chrono::duration_cast<Duration>(median_get_latency_ * factor),
            .fault = DrawFault(operation),
            .lateness = Duration(random_() % kMaxLateness.count())};
  if (fate.fault == Fault::kStall) fate.latency += kStall;
  return fate;
}

void Faults::InjectOnce(Fault fault) {
  const std::lock_guard lock(mutex_);
  injected_.push_back(fault);
}

std::optional<Fault> Faults::DrawFault(Operation operation) {
  std::vector<Fault> possible = PossibleFaults(operation);
  if (const auto found = std::ranges::find_first_of(injected_, possible); found != injected_.end()) {
    const Fault fault = *found;
    injected_.erase(found);
    return fault;
  }
  if (!std::bernoulli_distribution(error_rate_)(random_)) return std::nullopt;
  std::erase(possible, Fault::kStall);
  return possible[random_() % possible.size()];
}

}  // namespace varve::store::standin
