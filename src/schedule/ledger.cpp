#include "schedule/ledger.h"

#include <algorithm>

#include "base/error.h"
#include "base/sabotage.h"

namespace varve::schedule {

Ledger::Ledger(std::vector<catalog::pb::DataFile> files) {
  absl::btree_set<UnitId>& unissued = held_[kNobody];
  for (catalog::pb::DataFile& file : files) {
    const uint32_t row_groups = file.row_groups();
    const auto first = static_cast<UnitId>(units_.size());
    for (UnitId unit = first; unit < first + row_groups; ++unit) unissued.insert(unissued.end(), unit);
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
  if (repeats && !Sabotaged("reject-repeated-unit")) return false;
  if (overlaps && !Sabotaged("reject-overlap")) return false;

  for (const UnitId id : sorted) {
    Unit& unit = units_[id];
    if (std::exchange(unit.accepted, true)) continue;
    held_[unit.holder].erase(id);
    if (--files_[unit.file].unaccepted == 0) ++files_counted_;
  }
  return true;
}

void Ledger::Issue(UnitId unit, WorkerId holder) {
  VARVE_CHECK(!units_[unit].accepted);
  held_[std::exchange(units_[unit].holder, holder)].erase(unit);
  held_[holder].insert(unit);
}

const absl::btree_set<UnitId>& Ledger::HeldBy(WorkerId worker) const {
  static const absl::btree_set<UnitId> none;
  const auto found = held_.find(worker);
  return found == held_.end() ? none : found->second;
}

}  // namespace varve::schedule
