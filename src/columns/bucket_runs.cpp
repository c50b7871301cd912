#include "columns/bucket_runs.h"

#include <string>

namespace varve::columns {
namespace {

struct Run {
  uint32_t end = 0;
  uint32_t bucket = 0;
};

}  // namespace

cache::Chunk ListBucketRuns(std::span<const uint8_t> buckets) {
  std::string entry;
  for (uint32_t end = 1; end <= buckets.size(); ++end) {
    if (end != buckets.size() && buckets[end] == buckets[end - 1]) continue;
    const Run run{end, buckets[end - 1]};
    entry.append(reinterpret_cast<const char*>(&run), sizeof run);
  }
  return cache::Chunk::Of(std::move(entry));
}

Sifted Sift(const cache::Chunk& bucket_runs, const Verdicts& verdicts) {
  const std::span runs(reinterpret_cast<const Run*>(bucket_runs.bytes.data()), bucket_runs.bytes.size() / sizeof(Run));
  Sifted sifted;
  sifted.rows.reserve(runs.size() / 4 + 1);
  uint32_t next = 0;
  for (const Run run : runs) {
    const uint32_t first = std::exchange(next, run.end);
    const catalog::Match match = verdicts.of[run.bucket];
    if (match == catalog::Match::kNone) continue;
    sifted.all_pass &= match == catalog::Match::kAll;
    if (run.bucket == KeyMap::kUnknown) sifted.unknown_rows += run.end - first;
    if (sifted.rows.empty() || sifted.rows.back().end != first) sifted.rows.push_back({first, first});
    sifted.rows.back().end = run.end;
  }
  return sifted;
}

std::vector<RowRange> Intersection(std::span<const RowRange> a, std::span<const RowRange> b) {
  std::vector<RowRange> both;
  while (!a.empty() && !b.empty()) {
    const RowRange common{std::max(a[0].first, b[0].first), std::min(a[0].end, b[0].end)};
    if (common.first < common.end) both.push_back(common);
    std::span<const RowRange>& earlier = a[0].end < b[0].end ? a : b;
    earlier = earlier.subspan(1);
  }
  return both;
}

}  // namespace varve::columns
