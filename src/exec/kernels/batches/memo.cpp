#include "exec/kernels/batches/memo.h"

namespace varve::exec::kernels {
namespace {

constexpr uint64_t kAlwaysEntries = 1 << 17;
constexpr uint64_t kMaxEntries = 1 << 22;
constexpr int64_t kMaxCode = int64_t{1} << 60;  // Leaves room for the arithmetic on bounds.
constexpr int32_t kUnknown = -1;
constexpr int32_t kPending = -2;

}  // namespace

uint64_t Memo::MaxEntries() const { return std::clamp(rows_seen_ * entries_per_row_, kAlwaysEntries, kMaxEntries); }

bool Memo::Accepts(int64_t min, int64_t max, size_t rows) {
  rows_seen_ += rows;
  return min > -kMaxCode && max < kMaxCode && std::cmp_less(max - min, MaxEntries());
}

void Memo::Cover(const Codes& codes) {
  int64_t first = codes.integers.min - 1;
  int64_t last = codes.integers.max;
  const bool same_meaning = !entries_.empty() && epoch_ == codes.epoch;
  if (same_meaning && first >= first_ && last <= last_) return;
  const bool keeps = same_meaning && std::cmp_less(std::max(last, last_) - std::min(first, first_), 2 * MaxEntries());
  epoch_ = codes.epoch;
  if (keeps) {
    // Some slack, so that a range that keeps creeping is copied only a few times.
    const int64_t slack = (last_ - first_) / 4;
    first = first < first_ ? first - slack : first_;
    last = last > last_ ? last + slack : last_;
    std::vector<int32_t> wider(last - first + 1 + simd::kPadding, kUnknown);
    wider[0] = entries_[0];
    std::copy_n(entries_.begin() + 1, last_ - first_, wider.begin() + 1 + (first_ - first));
    entries_ = std::move(wider);
  } else {
    entries_.assign(last - first + 1 + simd::kPadding, kUnknown);
  }
  first_ = first;
  last_ = last;
}

const int64_t* Memo::Get(const Codes& codes, size_t count, Compute compute) {
  Cover(codes);
  const int64_t* keys = codes.integers.values;
  if (codes.integers.nulls != nullptr) {
    simd::Choose(codes.integers.nulls, keys_.Fill(first_, count), keys, count, keys_.get());
    keys = keys_.get();
  }
  if (simd::LookUp(entries_.data(), last_ - first_ + 1, first_, keys, count, results_.get())) {
    FillMisses(keys, count, compute);
  }
  return results_.get();
}

void Memo::FillMisses(const int64_t* keys, size_t count, Compute compute) {
  int64_t* results = results_.get();
  int64_t* missed = missed_.get();
  int64_t* positions = positions_.get();
  const auto entry = [&](int64_t position) -> int32_t& { return entries_[keys[position] - first_]; };
  simd::Apply(simd::Operation::kLess, results, Repeated<0>(), count, positions);
  const size_t misses = simd::ListFlags(positions, 1, count, missed);
  size_t distinct = 0;
  for (size_t i = 0; i < misses; ++i) {
    positions[distinct] = missed[i];
    distinct += std::exchange(entry(missed[i]), kPending) == kUnknown ? 1 : 0;
  }
  for (size_t i = 0; i < distinct; ++i) entry(positions[i]) = kUnknown;  // In case it throws.
  int64_t* computed = computed_.get();
  compute(positions, distinct, computed);
  for (size_t i = 0; i < distinct; ++i) entry(positions[i]) = static_cast<int32_t>(computed[i]);
  for (size_t i = 0; i < misses; ++i) results[missed[i]] = entry(missed[i]);
}

}  // namespace varve::exec::kernels
