#include "schedule/scaling_policy.h"

#include <algorithm>
#include <cmath>
#include <ranges>

namespace varve::schedule {
namespace {

using Sample = ScalingPolicy::Sample;

bool Queueing(const Sample& sample) { return sample.demand > kQueueing; }

double Mean(const auto& samples, const auto& value) {
  double sum = 0;
  for (const Sample& sample : samples) sum += std::invoke(value, sample);
  return sum / static_cast<double>(samples.size());
}

auto Latest(const std::deque<Sample>& samples, Duration span) {
  return samples | std::views::reverse | std::views::take(span / kSamplePeriod);
}

}  // namespace

std::optional<uint32_t> ScalingPolicy::Observe(const catalog::pb::Warehouse& warehouse, const Sample& sample,
                                               Instant now) {
  if (warehouse.revision() != warehouse_.revision() || warehouse.size() != warehouse_.size())
    NoteChange(warehouse, now);
  warehouse_ = warehouse;
  if (now - std::exchange(last_sample_, now) > kLongestGap) samples_.clear();
  if (regrets_ > 0 && now - regrets_changed_ > kForgetRegretAfter) {
    --regrets_;
    regrets_changed_ = now;
  }
  if (samples_.empty() || sample.was_used || !sample.complete) idle_since_ = now;
  samples_.push_back(sample);
  while (std::ssize(samples_) > CalmSamples()) samples_.pop_front();

  const uint32_t size = Wanted(now);
  if (size == warehouse.size()) return std::nullopt;
  samples_.clear();
  if (warehouse.size() == 0) asked_to_resume_ = now;
  return size;
}

uint32_t ScalingPolicy::Wanted(Instant now) const {
  if (warehouse_.size() == 0) {
    return samples_.back().was_used && now - asked_to_resume_ >= kResumeAgainAfter ? warehouse_.size_when_resumed() : 0;
  }
  const Duration patience(warehouse_.suspend_after_us());
  if (patience > 0s && now - idle_since_ >= patience) return 0;
  if (!warehouse_.has_max_size()) return warehouse_.size();
  const uint32_t size = Larger().or_else([this] { return Smaller(); }).value_or(warehouse_.size());
  return std::clamp(size, warehouse_.min_size(), warehouse_.max_size());
}

// Whoever made the change, so that all coordinators come to the same regret.
void ScalingPolicy::NoteChange(const catalog::pb::Warehouse& warehouse, Instant now) {
  samples_.clear();
  if (warehouse.size() < warehouse_.size()) shrank_ = now;
  if (warehouse.size() <= warehouse_.size() || !shrank_) return;
  if (now - *std::exchange(shrank_, std::nullopt) > kRegretWithin) return;
  regrets_ = std::min(regrets_ + 1, kMostRegrets);
  regrets_changed_ = now;
}

// Only once the last step's workers are at work: they may be enough, or the hosts may have no room for them.
std::optional<uint32_t> ScalingPolicy::Larger() const {
  const uint32_t size = warehouse_.size();
  const auto has_stood = [&](double depth, Duration span) {
    const auto queue = [&](const Sample& sample) { return sample.ready_workers >= size && sample.demand > depth; };
    return std::ssize(samples_) >= span / kSamplePeriod && Mean(Latest(samples_, span), queue) >= kQueueingShareToGrow;
  };
  if (has_stood(kDeepQueue, kDoubleAfter)) return 2 * size;
  if (has_stood(kQueueing, kAddHalfAfter)) return size + (size + 1) / 2;
  return std::nullopt;
}

// By half at most, since leaving workers take their caches with them.
std::optional<uint32_t> ScalingPolicy::Smaller() const {
  if (std::ssize(samples_) < CalmSamples()) return std::nullopt;
  if (!std::ranges::all_of(samples_, &Sample::complete)) return std::nullopt;
  const auto recent = Latest(samples_, kDoubleAfter);
  if (std::max(Mean(samples_, Queueing), Mean(recent, Queueing)) > kQueueingShareToStay) return std::nullopt;
  const auto busy_workers = [](const Sample& sample) { return sample.utilization * sample.ready_workers; };
  const double busy = (1 + regrets_) * std::max(Mean(samples_, busy_workers), Mean(recent, busy_workers));
  const uint32_t size = warehouse_.size();
  if (busy >= kCalmUtilization * size) return std::nullopt;
  return std::max(size / 2, static_cast<uint32_t>(std::ceil(busy / kUtilizationAfterShrinking)));
}

}  // namespace varve::schedule
