#include "coordinator/compaction/wide_merge.h"

#include <algorithm>
#include <cmath>
#include <map>
#include <optional>
#include <ranges>
#include <span>

namespace varve::coordinator {
namespace {

using catalog::RangedFile;
// Files in the order of their ranges, of which each overlaps an earlier one.
using Stretch = std::span<const RangedFile>;

// In full files. A larger slice might not fit its worker's disk.
constexpr double kLargestSlice = 5 * kSortLoad;
// A stretch is merged unasked once it is so many times as large as one run through it.
constexpr double kDepthIfQuiet = 1.125;
constexpr double kDepthIfGrowing = 5;

double SizeOf(Stretch files, const WideRules& rules) {
  double rows = 0;
  for (const RangedFile& file : files) rows += static_cast<double>(file.live.file.row_count());
  return rows / static_cast<double>(rules.file_rows);
}

// Neighbours that are small even together count as overlapping.
Stretch FirstStretch(Stretch files, const WideRules& rules) {
  std::string_view reach = files[0].range->second;
  size_t count = 1;
  for (; count < std::min(files.size(), kMostInputs); ++count) {
    if (files[count].range->first >= reach && 2 * SizeOf(files.first(count + 1), rules) > 1) break;
    reach = std::max<std::string_view>(reach, files[count].range->second);
  }
  return files.first(count);
}

// Its size, by that of the largest set of its files that do not overlap.
double DepthOf(Stretch stretch, const WideRules& rules) {
  std::vector<double> largest_run;  // That ends with each file.
  for (const RangedFile& file : stretch) {
    double before = 0;
    for (const auto& [earlier, run] : std::views::zip(stretch, largest_run)) {
      if (earlier.range->second <= file.range->first) before = std::max(before, run);
    }
    largest_run.push_back(before + SizeOf({&file, 1}, rules));
  }
  return SizeOf(stretch, rules) / std::ranges::max(largest_run);
}

// Empty if the keys have too few values for slices of a fair size.
std::optional<std::vector<std::string>> CutsOf(Stretch stretch, const WideRules& rules) {
  std::vector<std::string> cuts;
  double left = SizeOf(stretch, rules);
  if (left <= kSortLoad) return cuts;
  std::map<std::string, double> sizes;
  for (const RangedFile& file : stretch) {
    const std::vector<std::string> keys = rules.keys_across(*file.range);
    for (const std::string& key : keys) sizes[key] += SizeOf({&file, 1}, rules) / static_cast<double>(keys.size());
  }
  const double wanted = left / std::ceil(left / kSortLoad);
  for (double slice = 0; const auto& [key, size] : sizes) {
    if (slice >= wanted && left - slice >= 1) {
      if (slice > kLargestSlice) return std::nullopt;
      cuts.push_back(key);
      left -= std::exchange(slice, 0);
    }
    slice += size;
  }
  return left > kLargestSlice ? std::nullopt : std::optional(std::move(cuts));
}

}  // namespace

std::vector<WideMerge> PlanWideMerges(std::vector<RangedFile>& files, const WideRules& rules) {
  const bool is_asked = rules.effort == Effort::kComplete;
  SortByRange(files);
  const auto first_ranged = std::ranges::find_if(files, [](const RangedFile& file) { return file.range.has_value(); });
  const std::vector ranged(first_ranged, files.end());
  files.erase(first_ranged, files.end());

  std::vector<WideMerge> merges;
  for (Stretch rest = ranged; !rest.empty();) {
    const Stretch stretch = FirstStretch(rest, rules);
    rest = rest.subspan(stretch.size());
    if (stretch.size() == 1 && is_asked && !WantsFolding(stretch[0].live.file, rules.effort)) continue;
    const bool is_due = is_asked || DepthOf(stretch, rules) >= (rules.is_quiet ? kDepthIfQuiet : kDepthIfGrowing);
    if (auto cuts = is_due ? CutsOf(stretch, rules) : std::nullopt) {
      merges.push_back({{std::from_range, stretch | std::views::transform(&RangedFile::live)}, *std::move(cuts)});
    } else {
      files.append_range(stretch);
    }
  }
  return merges;
}

}  // namespace varve::coordinator
