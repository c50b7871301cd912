#include "placement/scan_keys.h"

#include <algorithm>
#include <bit>

#include "base/hash.h"
#include "catalog/files/masked_file.h"

namespace varve::placement {
namespace {

using catalog::pb::DataFile;

// A group of a table with a hundred periods then has a row group of each. Narrower groups would share row groups, which
// each of their workers would cache.
constexpr uint64_t kRowsPerGroup = 12'000'000;
// A smaller table can afford that, and its busy keys should not all meet on one worker.
constexpr uint64_t kFewestGroups = 8;
constexpr uint64_t kMostGroups = 2048;
// A copy's part has more row groups than a small table's period, so the copy can have more groups. But a part stops
// growing with its table, and with more groups than it has row groups, many workers would cache each of those.
constexpr uint64_t kGroupsOfCopyPerGroup = 4;
constexpr uint64_t kRowGroupsOfUsualPart = 128;
constexpr uint64_t kRowGroupsOfLargestPart = 512;
// A few neighbouring keys, such as an area's stores, go to the group of the middle one.
constexpr double kWidestInGroups = 2;
constexpr uint64_t kRowsOfRowGroup = 122'880;
// A loose file is this many times smaller than the largest of its scan, or than the usual one of its table.
constexpr uint64_t kLooseDivisor = 8;
// So many rows may follow a scan, so that an unsorted table is never copied to every worker.
constexpr uint64_t kMostFollowingRows = 262'144;
// A scan of more files that are not loose asks so many workers that a few more do not matter.
constexpr size_t kMostFollowedFiles = 8;

// An entry for a region has few rows, but its reader caches whole row groups.
uint64_t RowsToCache(const DataFile* file) {
  return std::max(catalog::StoredRows(*file), (std::max(file->row_groups(), 1U) - 1) * kRowsOfRowGroup);
}

bool IsPieceOfCopy(const DataFile* file) { return !file->copy_reading().empty(); }

// Gives `leader` to the files of fewer than `loose_rows`, as far as they may follow. The others keep their IDs.
std::vector<Key> Follow(std::span<const DataFile* const> files, Key leader, uint64_t loose_rows) {
  std::vector<Key> keys;
  keys.reserve(files.size());
  for (uint64_t room = kMostFollowingRows; const DataFile* file : files) {
    const uint64_t rows = RowsToCache(file);
    const bool is_of_group = IsGroup(leader) && IsPieceOfCopy(file);
    const bool follows = !is_of_group && catalog::DataId(*file) != leader && rows < loose_rows && rows <= room;
    if (follows) room -= rows;
    keys.push_back(is_of_group || follows ? leader : catalog::DataId(*file));
  }
  return keys;
}

}  // namespace

Key GroupOf(uint64_t lineage, KeyRange range, uint64_t groups) {
  const auto count = static_cast<double>(groups);
  if ((range.last - range.first) * count > kWidestInGroups) return 0;
  const auto number = static_cast<uint64_t>(std::clamp((range.first + range.last) / 2 * count, 0.0, count - 1));
  const uint64_t lower_bound = (number << 32) / groups;
  // The second bit stays clear, so no group is schedule::kUnownedFile.
  return (uint64_t{1} << 63) | (MixBits(MixBits(lineage) + lower_bound) >> 2);
}

uint64_t CountGroups(uint64_t table_rows) {
  return std::bit_floor(std::clamp(table_rows / kRowsPerGroup, kFewestGroups, kMostGroups));
}

uint64_t CountGroupsOfCopy(uint64_t table_rows) {
  const uint64_t of_table = CountGroups(table_rows);
  return std::min(kGroupsOfCopyPerGroup * of_table,
                  std::clamp(of_table, kRowGroupsOfUsualPart, kRowGroupsOfLargestPart));
}

std::vector<Key> KeysOfScan(std::span<const DataFile* const> files, const ScanPlace& place) {
  if (place.group != 0) {
    return std::ranges::any_of(files, IsPieceOfCopy) ? Follow(files, place.group, UINT64_MAX)
                                                     : std::vector(files.size(), place.group);
  }
  if (files.size() < 2) return {};
  const DataFile* largest = std::ranges::max(files, {}, RowsToCache);
  const uint64_t loose_rows = std::max(RowsToCache(largest), place.usual_file_rows) / kLooseDivisor;
  const size_t large =
      std::ranges::count_if(files, [&](const DataFile* file) { return RowsToCache(file) >= loose_rows; });
  if (large == files.size() || large > kMostFollowedFiles) return {};
  return Follow(files, catalog::DataId(*largest), loose_rows);
}

}  // namespace varve::placement
