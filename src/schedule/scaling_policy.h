#pragma once

#include <cstdint>
#include <deque>
#include <optional>

#include "base/time.h"
#include "catalog/write.pb.h"
#include "schedule/thresholds.h"

namespace varve::schedule {

// Decides the size of one warehouse that has a range, or may be suspended. No I/O and no lock.
// It grows on a standing queue and shrinks on idle threads, with a wide band between in which it does nothing.
class ScalingPolicy {
 public:
  // Of the whole warehouse, over all coordinators.
  struct Sample {
    uint32_t ready_workers = 0;
    double demand = 0;       // In the widths of AdmissionQueue.
    double utilization = 0;  // Of the ready workers' threads.
    bool complete = true;    // No coordinator's part is missing.
    bool was_used = true;    // Since the last sample.
  };

  // Call every kSamplePeriod. Returns the size to ask for, if any; it is asked for again if nothing comes of it.
  std::optional<uint32_t> Observe(const catalog::pb::Warehouse& warehouse, const Sample& sample, Instant now);

 private:
  void NoteChange(const catalog::pb::Warehouse& warehouse, Instant now);
  uint32_t Wanted(Instant now) const;
  std::optional<uint32_t> Larger() const;
  std::optional<uint32_t> Smaller() const;
  int64_t CalmSamples() const { return kShortestCalm * (1 << regrets_) / kSamplePeriod; }

  catalog::pb::Warehouse warehouse_;
  std::deque<Sample> samples_;  // Without a gap, since the last change; at most for a calm.
  Instant last_sample_;
  Instant idle_since_;
  Instant asked_to_resume_;
  int regrets_ = 0;
  std::optional<Instant> shrank_;
  Instant regrets_changed_;
};

}  // namespace varve::schedule
