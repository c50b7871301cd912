#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_map.h>

#include <cstdint>
#include <memory>
#include <span>
#include <vector>

#include "schedule/units.h"

namespace varve::schedule {

using WorkerId = uint64_t;  // One link to one worker process; never reused.
inline constexpr WorkerId kNobody = 0;

// Makes a scan exactly-once. Every unit is unopened, open or accepted, and only ever moves on in that order. An open
// one has one holder, who is expected to deliver it. Holding only says who tries: a batch from anyone is accepted if
// all its units are open. Only open units take more than a bit of memory.
class Ledger {
 public:
  // The units of `accepted` were delivered to an earlier scan. The others start unopened.
  explicit Ledger(std::shared_ptr<const ScanFiles> files, UnitSet accepted = {});

  // Opens the next whole files, until they give `units` or it has passed `most_files`. kNobody holds the result.
  std::vector<UnitId> Open(size_t units, size_t most_files);
  // All must be open.
  void Issue(std::span<const UnitId> units, WorkerId holder);
  // Accepts all of the units, or none if one is not open or is named twice.
  bool Accept(std::span<const UnitId> units);

  bool complete() const { return accepted_.size() == files_->unit_count(); }
  bool has_unopened() const { return files_opened_ < files_->size(); }
  // kNobody also for a unit that is not open.
  WorkerId holder(UnitId unit) const;
  bool HoldsAny(WorkerId worker) const { return held_.contains(worker); }
  size_t MostHeldByOne() const;
  // In order.
  std::vector<UnitId> HeldBy(WorkerId worker) const;

  const ScanFiles& files() const { return *files_; }
  size_t FileIndex(UnitId unit) const;
  const catalog::pb::DataFile& FileOf(UnitId unit) const { return files()[FileIndex(unit)]; }
  // Those whose units are all accepted.
  size_t files_counted() const { return complete() ? files_->size() : files_opened_ - open_.size(); }

 private:
  struct OpenFile {
    std::vector<WorkerId> holders;  // By row group.
    size_t open_units = 0;
  };
  struct Holding {
    size_t units = 0;
    absl::btree_map<size_t, size_t> units_by_file;
  };

  void Release(WorkerId holder, size_t file);

  std::shared_ptr<const ScanFiles> files_;
  UnitSet accepted_;
  size_t files_opened_ = 0;
  absl::btree_map<size_t, OpenFile> open_;
  absl::flat_hash_map<WorkerId, Holding> held_;  // None is empty.
  mutable size_t last_file_ = 0;                 // Units are mostly asked for in runs.
};

}  // namespace varve::schedule
