#include "schedule/units.h"

#include <algorithm>
#include <ranges>
#include <utility>

#include "base/error.h"
#include "catalog/files/masked_file.h"

namespace varve::schedule {

ScanFiles::ScanFiles(std::vector<catalog::pb::DataFile> files, std::vector<uint32_t> groups,
                     const std::optional<placement::ScanPlace>& place)
    : files_(std::move(files)), groups_(std::move(groups)) {
  first_units_.reserve(files_.size() + 1);
  uint64_t units = 0;
  for (const catalog::pb::DataFile& file : files_) {
    first_units_.push_back(units);
    units += file.row_groups();
  }
  if (!std::in_range<UnitId>(units))
    throw Error(sqlstate::kLimitExceeded, "a scan of {} row groups is past the limit of {}", units, UINT32_MAX);
  first_units_.push_back(units);
  if (!place) return;
  const auto addresses = files_ | std::views::transform([](const auto& file) { return &file; });
  keys_ = placement::KeysOfScan(std::ranges::to<std::vector>(addresses), *place);
  has_placement_group_ = place->group != 0;
}

placement::Key ScanFiles::placement_key(size_t index) const {
  return keys_.empty() ? catalog::DataId(files_[index]) : keys_[index];
}

size_t ScanFiles::IndexOf(UnitId unit) const {
  return std::ranges::upper_bound(first_units_, unit) - first_units_.begin() - 1;
}

void UnitSet::Insert(std::span<const UnitId> units) {
  for (const UnitId unit : units) {
    if (contains(unit)) continue;
    if (unit >= bits_.size()) bits_.resize(size_t{unit} + 1);
    bits_[unit] = true;
    ++size_;
  }
}

void UnitSet::Erase(std::span<const UnitId> units) {
  for (const UnitId unit : units) {
    if (!contains(unit)) continue;
    bits_[unit] = false;
    --size_;
  }
}

}  // namespace varve::schedule
