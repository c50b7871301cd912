#pragma once

#include <cstdint>
#include <deque>
#include <optional>

#include "base/time.h"
#include "catalog/write.pb.h"

namespace varve::schedule {

// Decides the size of one warehouse that has a range. No I/O and no lock.
// It grows on a standing queue and shrinks on idle threads, with a wide band between in which it does nothing.
class ScalingPolicy {
 public:
  static constexpr Duration kSamplePeriod = 250ms;

  // Above this many widths, statements wait for each other. One query that fills the warehouse is no queue.
  static constexpr double kQueueing = 2;
  static constexpr Duration kAddHalfAfter = 20s;
  // With this many, statements wait to be admitted, and the warehouse doubles sooner.
  static constexpr double kDeepQueue = 24;
  static constexpr Duration kDoubleAfter = 5s;
  static constexpr double kCalmUtilization = 0.3;
  static constexpr double kUtilizationAfterShrinking = 0.5;
  static constexpr Duration kShortestCalm = 30s;
  // Having to grow this soon after shrinking is a regret. Each doubles the calm that shrinking needs, and N divide the
  // two utilisations by N + 1. They are forgotten one at a time.
  static constexpr Duration kRegretWithin = 30min;
  static constexpr int kMostRegrets = 5;
  static constexpr Duration kForgetRegretAfter = 1h;

  // Of the whole warehouse, over all coordinators.
  struct Sample {
    uint32_t ready_workers = 0;
    double demand = 0;       // In the widths of AdmissionQueue.
    double utilization = 0;  // Of the ready workers' threads.
    bool complete = true;    // No coordinator's part is missing.
  };

  // Call every kSamplePeriod. Returns the size to ask for, if any; it is asked for again if nothing comes of it.
  std::optional<uint32_t> Observe(const catalog::pb::Warehouse& warehouse, const Sample& sample, Instant now);

 private:
  void NoteChange(const catalog::pb::Warehouse& warehouse, Instant now);
  std::optional<uint32_t> Larger() const;
  std::optional<uint32_t> Smaller() const;
  int64_t CalmSamples() const { return kShortestCalm * (1 << regrets_) / kSamplePeriod; }

  catalog::pb::Warehouse warehouse_;
  std::deque<Sample> samples_;  // Without a gap, since the last change; at most for a calm.
  Instant last_sample_;
  int regrets_ = 0;
  std::optional<Instant> shrank_;
  Instant regrets_changed_;
};

}  // namespace varve::schedule
