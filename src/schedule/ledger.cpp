#include "schedule/ledger.h"

#include <algorithm>

#include "base/error.h"

namespace varve::schedule {

Ledger::Ledger(std::vector<catalog::pb::DataFile> files) {
  Holding& unissued = held_[kNobody];
  for (catalog::pb::DataFile& file : files) {
    const uint32_t row_groups = file.row_groups();
    const auto first = static_cast<UnitId>(units_.size());
    unissued.units += row_groups;
    unissued.files.push_back(files_.size());
    units_.resize(first + row_groups, {.file = static_cast<uint32_t>(files_.size())});
    files_.push_back({std::move(file), first, row_groups});
    if (row_groups == 0) ++files_counted_;
  }
}

bool Ledger::Accept(std::span<const UnitId> units) {
  std::vector<UnitId> sorted(units.begin(), units.end());
  std::ranges::sort(sorted);
  if (sorted.empty() || sorted.back() >= units_.size()) return false;
  const bool repeats = std::ranges::adjacent_find(sorted) != sorted.end();
  const bool overlaps = std::ranges::any_of(sorted, [&](UnitId unit) { return units_[unit].accepted; });
  if (repeats) return false;
  if (overlaps) return false;

  for (const UnitId id : sorted) {
    Unit& unit = units_[id];
    if (std::exchange(unit.accepted, true)) continue;
    --held_[unit.holder].units;
    if (--files_[unit.file].unaccepted == 0) ++files_counted_;
  }
  return true;
}

void Ledger::Issue(std::span<const UnitId> units, WorkerId holder) {
  Holding& holding = held_[holder];
  if (holding.units == 0) holding.files.clear();
  for (const UnitId id : units) {
    Unit& unit = units_[id];
    VARVE_CHECK(!unit.accepted);
    --held_.at(std::exchange(unit.holder, holder)).units;
    ++holding.units;
    if (holding.files.empty() || holding.files.back() != unit.file) holding.files.push_back(unit.file);
  }
}

std::vector<UnitId> Ledger::HeldBy(WorkerId worker) const {
  if (!HoldsAny(worker)) return {};
  std::vector<uint32_t> files = held_.at(worker).files;
  std::ranges::sort(files);
  files.erase(std::ranges::unique(files).begin(), files.end());
  std::vector<UnitId> units;
  for (const uint32_t index : files) {
    const File& file = files_[index];
    for (UnitId unit = file.first_unit; unit < file.first_unit + file.data.row_groups(); ++unit) {
      if (Holds(worker, unit)) units.push_back(unit);
    }
  }
  return units;
}

}  // namespace varve::schedule
