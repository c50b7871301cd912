#include "coordinator/compaction/compaction_plan.h"

#include <algorithm>
#include <ranges>
#include <span>

#include "catalog/files/bounds.h"
#include "load/loader.h"

namespace varve::coordinator {
namespace {

using catalog::RangedFile;
using Group = std::vector<catalog::LiveFile>;

// Rows that compress very well still cost time to rewrite, so this many fill a file too.
constexpr double kFullFileRows = 16e6;
constexpr double kSmall = 0.5;
// Small files are merged unasked only so that each goes into one several times its size.
constexpr uint64_t kLeastGrowth = 3;
// Rewriting a file costs as much as if it had at least these.
constexpr uint64_t kFewestRows = 1000;
// As many full files must share a value before they are sorted together unasked.
constexpr size_t kWorthwhileDepth = 5;
// A mask is folded unasked once it has one row for so many live ones.
constexpr uint64_t kLiveRowsPerDeadRow = 15;
// What one worker is given to merge, in full files.
constexpr double kMergeLoad = 1;
// The end of a longer bound may have been cut or rounded up, which would show overlaps that no sort removes.
constexpr size_t kTrustedKeyBytes = catalog::kMaxKeyBytes - 4;

// The rows of the largest file that is worth merging with all the smaller ones; 0 if none is.
uint64_t LargestWorthMerging(const std::vector<RangedFile>& files) {
  std::vector<uint64_t> sizes;
  sizes.reserve(files.size());
  for (const RangedFile& file : files) sizes.push_back(std::max(file.live.file.row_count(), kFewestRows));
  std::ranges::sort(sizes);
  uint64_t largest = 0;
  for (uint64_t total = 0; const uint64_t rows : sizes) {
    total += rows;
    if (rows * kLeastGrowth <= total) largest = rows;
  }
  return largest;
}

class Planner {
 public:
  Planner(const catalog::pb::TableOptions& options, Effort effort, size_t small_files)
      : options_(options), effort_(effort), small_files_(small_files) {}

  std::vector<Group> Plan(std::vector<RangedFile> files) && {
    SortByRange(files);
    const auto large =
        std::ranges::stable_partition(files, [&](const RangedFile& file) { return IsSmall(file, options_); });
    MergeSmall({files.begin(), large.begin()});
    if (effort_ == Effort::kWorthwhile) {
      SortOverlaps(large);
    } else if (groups_.empty()) {
      std::ranges::stable_sort(files, {}, &RangedFile::range);
      SortOverlaps(files);
    }
    if (groups_.empty()) Fold(files);
    return std::move(groups_);
  }

 private:
  void Fold(std::span<const RangedFile> files) {
    for (const RangedFile& file : files) {
      if (WantsFolding(file.live.file, effort_)) groups_.push_back({file.live});
    }
  }

  void MergeSmall(std::vector<RangedFile> files) {
    if (effort_ == Effort::kWorthwhile) {
      if (files.size() < small_files_) return;
      const uint64_t largest = LargestWorthMerging(files);
      std::erase_if(files, [&](const RangedFile& file) { return file.live.file.row_count() > largest; });
    }
    for (std::span<const RangedFile> rest = files; !rest.empty();) {
      rest = Take(rest, kMergeLoad, 2, [](const RangedFile&) { return true; });
    }
  }

  // `files` are in the order of their ranges.
  void SortOverlaps(std::span<const RangedFile> files) {
    while (!files.empty() && !files.front().range) files = files.subspan(1);
    while (!files.empty()) {
      std::string_view reach = files.front().range->second;
      const auto overlaps = [&](const RangedFile& next) {
        const std::string_view end = next.range->second;
        if (next.range->first >= reach) return false;
        reach = effort_ == Effort::kComplete ? std::max(reach, end) : std::min(reach, end);
        return true;
      };
      files = Take(files, kSortLoad, effort_ == Effort::kComplete ? 2 : kWorthwhileDepth, overlaps);
    }
  }

  // Makes a group of the first file and those after it that belong, if that comes to `fewest`. Returns the rest.
  template <typename Belongs>
  std::span<const RangedFile> Take(std::span<const RangedFile> files, double most_load, size_t fewest,
                                   Belongs belongs) {
    size_t count = 1;
    for (double load = Load(files[0]); count < std::min(files.size(), kMostInputs); ++count) {
      load += Load(files[count]);
      if (load > most_load || !belongs(files[count])) break;
    }
    if (count < fewest) return files.subspan(1);
    groups_.push_back(std::ranges::to<Group>(files.first(count) | std::views::transform(&RangedFile::live)));
    return files.subspan(count);
  }

  const catalog::pb::TableOptions& options_;
  const Effort effort_;
  const size_t small_files_;
  std::vector<Group> groups_;
};

}  // namespace

double Load(const RangedFile& ranged) {
  const catalog::pb::DataFile& file = ranged.live.file;
  return std::max(static_cast<double>(file.bytes()) / load::kFileBytes,
                  static_cast<double>(file.row_count()) / kFullFileRows);
}

bool IsSmall(const RangedFile& file, const catalog::pb::TableOptions& options) {
  const auto rows = static_cast<double>(file.live.file.row_count());
  return Load(file) < kSmall && (options.file_rows() == 0 || rows < kSmall * static_cast<double>(options.file_rows()));
}

void SortByRange(std::vector<RangedFile>& files) {
  for (RangedFile& file : files) {
    if (!file.range) continue;
    for (std::string* key : {&file.range->first, &file.range->second}) *key = key->substr(0, kTrustedKeyBytes);
  }
  std::ranges::stable_sort(files, {}, &RangedFile::range);
}

bool WantsFolding(const catalog::pb::DataFile& file, Effort effort) {
  return file.has_mask() &&
         (effort == Effort::kComplete || file.mask().dead_rows() * kLiveRowsPerDeadRow >= file.row_count());
}

std::vector<Group> PlanCompaction(std::vector<RangedFile> files, const catalog::pb::TableOptions& options,
                                  Effort effort, size_t small_files) {
  return Planner(options, effort, small_files).Plan(std::move(files));
}

}  // namespace varve::coordinator
