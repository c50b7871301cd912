#include "exec/kernels/joins/bands.h"

#include <algorithm>
#include <numeric>

namespace varve::exec::kernels {
namespace {

// Enough for a running total over each day of ten years.
constexpr size_t kMostListed = 1 << 23;

}  // namespace

void Bands::Band::Narrow(duckdb::ExpressionType comparison, std::optional<int64_t> end) {
  using enum duckdb::ExpressionType;
  const bool is_upper = comparison == COMPARE_LESSTHAN || comparison == COMPARE_LESSTHANOREQUALTO;
  const bool is_strict = comparison == COMPARE_LESSTHAN || comparison == COMPARE_GREATERTHAN;
  if (!end || (is_strict && *end == (is_upper ? INT64_MIN : INT64_MAX))) {
    low = INT64_MAX;
    high = INT64_MIN;
  } else if (is_upper) {
    high = std::min(high, *end - (is_strict ? 1 : 0));
  } else {
    low = std::max(low, *end + (is_strict ? 1 : 0));
  }
}

std::optional<Bands> Bands::Of(std::span<const Band> bands) {
  Bands all;
  all.cuts_.push_back(INT64_MIN);
  for (const Band& band : bands) {
    all.cuts_.push_back(band.low);
    if (band.high != INT64_MAX) all.cuts_.push_back(band.high + 1);
  }
  std::ranges::sort(all.cuts_);
  all.cuts_.erase(std::ranges::unique(all.cuts_).begin(), all.cuts_.end());

  size_t listed = 0;
  all.begins_.resize(all.cuts_.size() + 1);
  for (const Band& band : bands) {
    for (size_t at = all.StretchOf(band.low), last = all.StretchOf(band.high); at <= last; ++at, ++listed)
      ++all.begins_[at + 1];
    if (listed > kMostListed) return std::nullopt;
  }
  std::partial_sum(all.begins_.begin(), all.begins_.end(), all.begins_.begin());
  all.rows_.resize(listed);
  std::vector<int64_t> next = all.begins_;
  for (const Band& band : bands) {
    for (size_t at = all.StretchOf(band.low), last = all.StretchOf(band.high); at <= last; ++at)
      all.rows_[next[at]++] = band.row;
  }
  return all;
}

// A binary search without branches, since the values follow no pattern that a predictor could learn.
size_t Bands::StretchOf(int64_t value) const {
  size_t first = 0;
  for (size_t count = cuts_.size(); count > 1; count -= count / 2)
    first += cuts_[first + count / 2] <= value ? count / 2 : 0;
  return first;
}

void Bands::Find(const int64_t* values, size_t count, int64_t* begins, int64_t* ends) const {
  for (size_t i = 0; i < count; ++i) {
    const size_t stretch = StretchOf(values[i]);
    begins[i] = begins_[stretch];
    ends[i] = begins_[stretch + 1];
  }
}

}  // namespace varve::exec::kernels
