#pragma once

#include <cstdint>

#include "base/time.h"
#include "schedule/messages.pb.h"

// When moving work pays. A warm scan is far faster than a link, so a thief that lacks the data must show, by measured
// rates, that it finishes sooner and that sending the data costs the victim less than scanning it.
namespace varve::schedule {

using Progress = pb::FromWorker::Status::Progress;

// What a scan's units have cost, by the batches that were accepted.
class Pace {
 public:
  // A light shape is dear only on a worker that has just started, so one cheap batch tells its cost.
  explicit Pace(bool is_light = false) : is_light_(is_light) {}

  // No unit can have read more than `most_bytes`; the rest was of joined tables.
  void Add(const pb::FromWorker::Batch& batch, uint64_t most_bytes);

  bool known() const { return units_ > 0; }
  Duration unit_cpu() const { return is_light_ ? least_unit_cpu_ : cpu_ / units_; }
  uint64_t unit_bytes() const { return bytes_ / units_; }
  Duration setup() const { return setup_; }
  // Most of the bytes came from the store.
  bool cold() const { return 2 * store_bytes_ > bytes_; }

 private:
  bool is_light_;
  Duration least_unit_cpu_ = Duration::max();
  int64_t units_ = 0;
  Duration cpu_{};
  uint64_t bytes_ = 0;
  uint64_t store_bytes_ = 0;
  Duration setup_ = Duration::max();  // The least, since the others also waited.
};

// The link between a victim and a thief.
struct Route {
  Duration TimeFor(uint64_t bytes) const { return Duration(1s) * bytes / bytes_per_second; }

  uint64_t bytes_per_second = 1;
  Duration booked{};  // For earlier thieves of this victim.
  size_t victim_threads = 1;
  size_t thief_threads = 1;
};

// Each gives how many of a victim's unstarted units a thief should take. This one is for a thief that has their data,
// or needs none.
size_t UnitsWorthTaking(const Progress& victim, const Pace& pace);
// For one that would fetch them from the victim.
size_t UnitsWorthFetching(const Progress& victim, const Pace& pace, const Route& route);
// For one that would read them from the store, as the victim has to.
size_t UnitsWorthReadingCold(const Progress& victim, const Pace& pace);

// How fast a worker gets data from its peers: the bytes, over the time in which any were on their way.
class FetchRate {
 public:
  void Begin(Instant now);
  void End(uint64_t bytes, Instant now);
  uint64_t BytesPerSecond(Instant now) const;

 private:
  size_t under_way_ = 0;
  Instant last_change_;
  // Since the last estimate.
  Duration busy_{};
  uint64_t bytes_ = 0;
  uint64_t fetches_ = 0;

  uint64_t estimate_ = 0;
  Instant estimated_at_;
};

}  // namespace varve::schedule
