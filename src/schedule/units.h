#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include "catalog/write.pb.h"
#include "placement/scan_keys.h"

namespace varve::schedule {

using UnitId = uint32_t;  // A scan's row groups, numbered in the order of its files.

// The files of a scan, and the numbers of their units. Immutable, so a stage's scans share one. Making and freeing it
// takes time for every file, which callers must not spend on the scheduler's thread.
class ScanFiles {
 public:
  // `groups` and `place` are as in sql::Fragment. Without a place, each file goes by its own ID. Throws 54000 if the
  // units cannot be numbered.
  explicit ScanFiles(std::vector<catalog::pb::DataFile> files, std::vector<uint32_t> groups = {},
                     const std::optional<placement::ScanPlace>& place = {});

  size_t size() const { return files_.size(); }
  size_t unit_count() const { return first_units_.back(); }
  const catalog::pb::DataFile& operator[](size_t index) const { return files_[index]; }
  uint32_t group(size_t index) const { return groups_.empty() ? 0 : groups_[index]; }
  placement::Key placement_key(size_t index) const;
  // Whether some files are to be read by the owner of a placement group.
  bool has_placement_group() const { return has_placement_group_; }
  // `index` may be size().
  UnitId first_unit(size_t index) const { return first_units_[index]; }
  // Of the file that has this unit, which must exist.
  size_t IndexOf(UnitId unit) const;

 private:
  std::vector<catalog::pb::DataFile> files_;
  std::vector<uint32_t> groups_;
  std::vector<placement::Key> keys_;
  bool has_placement_group_ = false;
  std::vector<UnitId> first_units_;
};

// Takes one bit for each unit up to the highest that it has held.
class UnitSet {
 public:
  size_t size() const { return size_; }
  bool empty() const { return size_ == 0; }
  bool contains(UnitId unit) const { return unit < bits_.size() && bits_[unit]; }
  void Insert(std::span<const UnitId> units);
  void Erase(std::span<const UnitId> units);

 private:
  std::vector<bool> bits_;
  size_t size_ = 0;
};

}  // namespace varve::schedule
