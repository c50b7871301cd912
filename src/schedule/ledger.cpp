#include "schedule/ledger.h"

#include <algorithm>

#include "base/error.h"

namespace varve::schedule {

Ledger::Ledger(std::shared_ptr<const ScanFiles> files, UnitSet accepted)
    : files_(std::move(files)), accepted_(std::move(accepted)) {}

std::vector<UnitId> Ledger::Open(size_t units, size_t most_files) {
  std::vector<UnitId> opened;
  for (; has_unopened() && opened.size() < units && most_files > 0; --most_files) {
    const size_t file = files_opened_++;
    const size_t before = opened.size();
    for (UnitId unit = files_->first_unit(file); unit < files_->first_unit(file + 1); ++unit) {
      if (!accepted_.contains(unit)) opened.push_back(unit);
    }
    const size_t count = opened.size() - before;
    if (count == 0) continue;
    open_[file] = {std::vector(files()[file].row_groups(), kNobody), count};
    held_[kNobody].units += count;
    held_[kNobody].units_by_file[file] = count;
  }
  return opened;
}

void Ledger::Issue(std::span<const UnitId> units, WorkerId holder) {
  for (const UnitId unit : units) {
    VARVE_CHECK(!accepted_.contains(unit));
    const size_t file = FileIndex(unit);
    Release(std::exchange(open_.at(file).holders[unit - files_->first_unit(file)], holder), file);
    Holding& holding = held_[holder];
    ++holding.units;
    ++holding.units_by_file[file];
  }
}

bool Ledger::Accept(std::span<const UnitId> units) {
  std::vector<UnitId> sorted(units.begin(), units.end());
  std::ranges::sort(sorted);
  if (sorted.empty() || sorted.back() >= files_->first_unit(files_opened_)) return false;
  const bool repeats = std::ranges::adjacent_find(sorted) != sorted.end();
  const bool overlaps = std::ranges::any_of(sorted, [&](UnitId unit) { return accepted_.contains(unit); });
  if (repeats) return false;
  if (overlaps) return false;

  for (const UnitId unit : sorted) {
    if (accepted_.contains(unit)) continue;
    accepted_.Insert({&unit, 1});
    const size_t file = FileIndex(unit);
    OpenFile& open = open_.at(file);
    Release(open.holders[unit - files_->first_unit(file)], file);
    if (--open.open_units == 0) open_.erase(file);
  }
  return true;
}

void Ledger::Release(WorkerId holder, size_t file) {
  Holding& holding = held_.at(holder);
  if (--holding.units_by_file.at(file) == 0) holding.units_by_file.erase(file);
  if (--holding.units == 0) held_.erase(holder);
}

WorkerId Ledger::holder(UnitId unit) const {
  if (unit >= files_->first_unit(files_opened_) || accepted_.contains(unit)) return kNobody;
  const size_t file = FileIndex(unit);
  return open_.at(file).holders[unit - files_->first_unit(file)];
}

size_t Ledger::MostHeldByOne() const {
  size_t most = 0;
  for (const auto& [worker, holding] : held_) most = std::max(most, holding.units);
  return most;
}

std::vector<UnitId> Ledger::HeldBy(WorkerId worker) const {
  std::vector<UnitId> units;
  if (!HoldsAny(worker)) return units;
  for (const auto& [file, count] : held_.at(worker).units_by_file) {
    UnitId unit = files_->first_unit(file);
    for (const WorkerId holder : open_.at(file).holders) {
      if (holder == worker && !accepted_.contains(unit)) units.push_back(unit);
      ++unit;
    }
  }
  return units;
}

size_t Ledger::FileIndex(UnitId unit) const {
  if (unit < files_->first_unit(last_file_) || unit >= files_->first_unit(last_file_ + 1))
    last_file_ = files_->IndexOf(unit);
  return last_file_;
}

}  // namespace varve::schedule
