#pragma once

#include <cmath>
#include <cstdint>
#include <map>

#include "base/time.h"
#include "placement/scan_keys.h"
#include "schedule/messages.pb.h"
#include "schedule/thresholds.h"

// What a worker tells coordinators so that they can even out the load. No I/O and no lock.
namespace varve::schedule {

// What is left of a measurement after `age`.
inline double Fading(Duration age) { return std::exp(-1.0 * age / kLoadMemory); }

// The recent work of a worker's short scans on cached data.
class LoadMeter {
 public:
  void Add(Duration time, size_t units, Instant now) {
    const double left = Fading(now - std::exchange(updated_, now));
    busy_us_ = busy_us_ * left + static_cast<double>(time.count());
    units_ = units_ * left + static_cast<double>(units);
  }

  double BusyThreads(Instant now) const { return busy_us_ * Fading(now - updated_) / kLoadMemory.count(); }
  double unit_us() const { return units_ > 0 ? busy_us_ / units_ : 0; }

 private:
  Instant updated_;
  double busy_us_ = 0;
  double units_ = 0;
};

// The files and groups that a worker has warm without owning them. One arrives at a time, and one that no scan uses is
// forgotten.
class HeldCopies {
 public:
  explicit HeldCopies(uint64_t budget_bytes) : budget_bytes_(budget_bytes) {}

  // Whether the file should be fetched now.
  bool Begin(placement::Key key, Instant now);
  // Of the file that was arriving: 0 if it could not be had, or did not fit into room().
  void End(uint64_t bytes, Instant now);
  // A file that will be its own once it has finished warming, which takes no room, or one that was its own.
  void AddWarmed(placement::Key key, uint64_t bytes, Instant now);
  void NoteUse(placement::Key key, Instant now);
  void Expire(Instant now);

  uint64_t room() const;
  // Rises with each change.
  uint64_t edition() const { return edition_; }
  pb::Copies Describe() const;

 private:
  struct Copy {
    uint64_t bytes = 0;
    Instant used;
  };

  const uint64_t budget_bytes_;
  std::map<placement::Key, Copy> copies_;
  placement::Key arriving_ = 0;
  uint64_t declined_ = 0;
  uint64_t edition_ = 0;
};

}  // namespace varve::schedule
