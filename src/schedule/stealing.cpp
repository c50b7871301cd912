#include "schedule/stealing.h"

#include <algorithm>

#include "schedule/thresholds.h"

namespace varve::schedule {
namespace {

// The victim keeps the other half.
size_t Half(const Progress& victim) { return (victim.unstarted_units() + 1) / 2; }

Duration LeastWorthSharing(const Pace& pace) { return std::max(kWorthStealing, pace.known() ? 2 * pace.setup() : 0s); }

}  // namespace

void Pace::Add(const pb::FromWorker::Batch& batch, uint64_t most_bytes) {
  units_ += batch.units_size();
  cpu_ += Duration(batch.cpu_us());
  least_unit_cpu_ = std::min(least_unit_cpu_, Duration(batch.cpu_us()) / batch.units_size());
  bytes_ += std::min(batch.bytes_from_cache() + batch.bytes_from_peers() + batch.bytes_from_store(), most_bytes);
  store_bytes_ += std::min(batch.bytes_from_store(), most_bytes);
  setup_ = std::min(setup_, Duration(batch.setup_us()));
}

size_t UnitsWorthTaking(const Progress& victim, const Pace& pace) {
  if (Duration(victim.wait_us()) < LeastWorthSharing(pace)) return 0;
  // All of a scan that has not begun, so that its joins are still built only once.
  if (!victim.has_begun()) return victim.unstarted_units();
  // Until a batch has come, it may be a runaway.
  return pace.known() ? Half(victim) : 0;
}

size_t UnitsWorthFetching(const Progress& victim, const Pace& pace, const Route& route) {
  if (!pace.known() || victim.unstarted_units() == 0) return 0;
  const Duration cpu = pace.unit_cpu();
  const Duration least_cpu = kLeastCpuPerMovedMb * (pace.unit_bytes() + kBytesPerFetch) / (1 << 20);
  if (cpu < least_cpu * (pace.cold() ? kColdCpuFactor : 1)) return 0;

  const Duration wait(victim.wait_us());
  const Duration at_victim = std::max(wait / victim.unstarted_units(), 1us);
  const Duration on_link = route.TimeFor(pace.unit_bytes());
  if (on_link * route.victim_threads > kSlowestLinkOverScan * cpu) return 0;
  // The thief must finish them all before the victim would have finished the first.
  const Duration at_thief = std::max<Duration>(on_link, cpu / route.thief_threads);
  const int64_t in_time = (wait + at_victim - pace.setup() - route.booked) / (at_victim + at_thief);
  const auto units = std::clamp<int64_t>(in_time, 0, static_cast<int64_t>(Half(victim)));
  // What the victim is spared, if it is slow rather than merely busy with other scans.
  const Duration spared = units * std::clamp(at_victim, cpu, kWorthStealing + cpu);
  return spared < LeastWorthSharing(pace) ? 0 : units;
}

size_t UnitsWorthReadingCold(const Progress& victim, const Pace& pace) {
  if (!pace.known() || !pace.cold() || Duration(victim.wait_us()) < kWorthStealingCold) return 0;
  // The victim is fetching the first already.
  return victim.unstarted_units() <= kPrefetchUnits ? 0
                                                    : std::min(Half(victim), victim.unstarted_units() - kPrefetchUnits);
}

void FetchRate::Begin(Instant now) {
  if (under_way_++ == 0) last_change_ = now;
}

void FetchRate::End(uint64_t bytes, Instant now) {
  --under_way_;
  busy_ += now - std::exchange(last_change_, now);
  bytes_ += bytes;
  ++fetches_;
  if (bytes_ < kBytesToJudgeRate) return;
  // Small fetches measure round trips instead.
  if (bytes_ / fetches_ >= kBytesPerFetch) {
    estimate_ = std::max<uint64_t>(bytes_ * Duration(1s).count() / std::max(busy_, 1us).count(), 1);
    estimated_at_ = now;
  }
  busy_ = {};
  bytes_ = fetches_ = 0;
}

uint64_t FetchRate::BytesPerSecond(Instant now) const {
  return estimate_ != 0 && now - estimated_at_ < kRateLifetime ? estimate_ : kAssumedBytesPerSecond;
}

}  // namespace varve::schedule
