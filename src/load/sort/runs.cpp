#include "load/sort/runs.h"

#include <algorithm>
#include <ranges>

namespace varve::load {

std::pair<size_t, size_t> KeyRange::BlocksOf(std::span<const Run> runs, size_t run) const {
  const auto count_while = [&](auto holds) {
    const auto numbers = std::views::iota(size_t{0}, runs[run].size());
    return static_cast<size_t>(std::ranges::partition_point(numbers, holds) - numbers.begin());
  };
  return {count_while([&](size_t block) { return StartsAfter({runs[run][block].last_key, run, block}); }),
          count_while([&](size_t block) { return Reaches({runs[run][block].first_key, run, block}); })};
}

std::vector<KeyRange> CutIntoRanges(std::span<const Run> runs, uint64_t bytes) {
  std::vector<Mark> ends;
  for (size_t run = 0; run < runs.size(); ++run) {
    for (size_t block = 0; block < runs[run].size(); ++block) ends.emplace_back(runs[run][block].last_key, run, block);
  }
  std::ranges::sort(ends);
  std::vector<KeyRange> ranges;
  uint64_t gathered = 0;
  for (const Mark& end : ends) {
    gathered += runs[end.run][end.block].bytes;
    if (gathered < bytes && &end != &ends.back()) continue;
    ranges.emplace_back(ranges.empty() ? std::nullopt : std::optional(ranges.back().last), end);
    gathered = 0;
  }
  return ranges;
}

}  // namespace varve::load
