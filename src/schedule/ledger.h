#pragma once

#include <absl/container/flat_hash_map.h>

#include <cstdint>
#include <span>
#include <vector>

#include "catalog/write.pb.h"

namespace varve::schedule {

using UnitId = uint32_t;    // A scan's row groups, numbered in the order of its files.
using WorkerId = uint64_t;  // One link to one worker process; never reused.
inline constexpr WorkerId kNobody = 0;

// Makes a scan exactly-once. Every unit is either accepted or has one holder, who is expected to deliver it. Holding
// only says who tries: a batch from anyone is accepted if it overlaps nothing accepted before.
class Ledger {
 public:
  // At first kNobody holds every unit.
  explicit Ledger(std::vector<catalog::pb::DataFile> files);

  // Accepts all of the units, or none if one is unknown, accepted already or named twice.
  bool Accept(std::span<const UnitId> units);
  // None may be accepted.
  void Issue(std::span<const UnitId> units, WorkerId holder);

  bool complete() const { return files_counted_ == files_.size(); }
  bool Holds(WorkerId worker, UnitId unit) const {
    return unit < units_.size() && !units_[unit].accepted && units_[unit].holder == worker;
  }
  bool HoldsAny(WorkerId worker) const { return held_.contains(worker) && held_.at(worker).units > 0; }
  // In order.
  std::vector<UnitId> HeldBy(WorkerId worker) const;
  // Of a unit that exists; it stays the last holder once the unit is accepted.
  WorkerId holder(UnitId unit) const { return units_[unit].holder; }

  size_t FileIndex(UnitId unit) const { return units_[unit].file; }
  const catalog::pb::DataFile& file(size_t index) const { return files_[index].data; }
  UnitId first_unit(size_t file_index) const { return files_[file_index].first_unit; }
  size_t unit_count() const { return units_.size(); }
  size_t file_count() const { return files_.size(); }
  // Those whose units are all accepted.
  size_t files_counted() const { return files_counted_; }

 private:
  struct File {
    catalog::pb::DataFile data;
    UnitId first_unit = 0;
    uint32_t unaccepted = 0;
  };
  struct Unit {
    uint32_t file = 0;
    bool accepted = false;
    WorkerId holder = kNobody;
  };
  struct Holding {
    size_t units = 0;
    std::vector<uint32_t> files;  // Of which it has held any unit, since it last held none.
  };

  std::vector<File> files_;
  std::vector<Unit> units_;
  absl::flat_hash_map<WorkerId, Holding> held_;
  size_t files_counted_ = 0;
};

}  // namespace varve::schedule
