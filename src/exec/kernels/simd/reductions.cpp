// Sums and extremes by group.

#include <algorithm>
#include <array>
#include <bit>

#include "exec/kernels/simd/targets.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "exec/kernels/simd/reductions.cpp"
#include <hwy/foreach_target.h>

#include "exec/kernels/simd/lanes.h"

HWY_BEFORE_NAMESPACE();
namespace varve::exec::kernels::simd::HWY_NAMESPACE {  // NOLINT(modernize-concat-nested-namespaces)
namespace {

struct IntegerSum {
  static constexpr int64_t kIdentity = 0;
  static HWY_INLINE auto Combine(auto a, auto b) { return hn::Add(a, b); }
  static HWY_INLINE int64_t Total(auto lanes) { return hn::ReduceSum(kWide, lanes); }
  static HWY_INLINE int64_t CombineOne(int64_t a, int64_t b) { return a + b; }
};

struct RealSum {
  static constexpr int64_t kIdentity = IdentityOf(Reduction::kRealSum);
  static HWY_INLINE auto Combine(auto a, auto b) {
    return hn::BitCast(kWide, hn::Add(hn::BitCast(kReals, a), hn::BitCast(kReals, b)));
  }
  static HWY_INLINE int64_t Total(auto lanes) {
    return std::bit_cast<int64_t>(hn::ReduceSum(kReals, hn::BitCast(kReals, lanes)));
  }
  static HWY_INLINE int64_t CombineOne(int64_t a, int64_t b) {
    return std::bit_cast<int64_t>(std::bit_cast<double>(a) + std::bit_cast<double>(b));
  }
};

struct Least {
  static constexpr int64_t kIdentity = IdentityOf(Reduction::kMin);
  static HWY_INLINE auto Combine(auto a, auto b) { return hn::Min(a, b); }
  static HWY_INLINE int64_t Total(auto lanes) { return hn::ReduceMin(kWide, lanes); }
  static HWY_INLINE int64_t CombineOne(int64_t a, int64_t b) { return a < b ? a : b; }
};

struct Greatest {
  static constexpr int64_t kIdentity = IdentityOf(Reduction::kMax);
  static HWY_INLINE auto Combine(auto a, auto b) { return hn::Max(a, b); }
  static HWY_INLINE int64_t Total(auto lanes) { return hn::ReduceMax(kWide, lanes); }
  static HWY_INLINE int64_t CombineOne(int64_t a, int64_t b) { return a < b ? b : a; }
};

// With so few groups, updating memory would wait for the last row's update. Each group gets a register for each column
// instead. Comparing costs more than adding, so columns go in pairs.
template <typename How, size_t kGroups, size_t kColumns>
void ReduceInRegisters(const Groups& groups, const Addend* columns, size_t count, int64_t* cells, size_t stride) {
  const auto identity = hn::Set(kWide, How::kIdentity);
  const int64_t first = groups.bounds.min;
  const int64_t* ids = groups.ids;
  const int64_t* left = columns[0].values;
  const int64_t* right = columns[kColumns - 1].values;
  hn::Vec<Wide> results[kGroups * kColumns];
  HWY_UNROLL(16)
  for (auto& result : results) result = identity;
  const auto add = [&](size_t i, const auto& trim) HWY_ATTR __attribute__((always_inline)) {
    const hn::Vec<Wide> values[] = {trim(left != nullptr ? hn::LoadU(kWide, left + i) : hn::Set(kWide, 1)),
                                    kColumns > 1 ? trim(hn::LoadU(kWide, right + i)) : identity};
    const auto of = kGroups > 1 ? hn::Sub(hn::LoadU(kWide, ids + i), hn::Set(kWide, first)) : hn::Zero(kWide);
    HWY_UNROLL(8)
    for (size_t group = 0; group < kGroups; ++group) {
      const auto is_in = hn::Eq(of, hn::Set(kWide, group));
      HWY_UNROLL(2)
      for (size_t column = 0; column < kColumns; ++column) {
        auto& result = results[group * kColumns + column];
        if constexpr (std::is_same_v<How, RealSum>) {  // Adding another group's value could raise the overflow flag.
          result = How::Combine(result, hn::IfThenElse(is_in, values[column], identity));
        } else {
          const auto combined = How::Combine(result, values[column]);
          result = kGroups > 1 ? hn::IfThenElse(is_in, combined, result) : combined;
        }
      }
    }
  };
  size_t i = 0;
  for (; i + kLanes <= count; i += kLanes) add(i, [](auto values) HWY_ATTR { return values; });
  if (i < count)
    add(i, [&](auto values) HWY_ATTR { return hn::IfThenElse(hn::FirstN(kWide, count - i), values, identity); });
  HWY_UNROLL(16)
  for (size_t at = 0; at < kGroups * kColumns; ++at) {
    const int64_t id = first + static_cast<int64_t>(at / kColumns);
    if (id > groups.bounds.max) continue;
    int64_t& cell = cells[id * stride + columns[at % kColumns].cell];
    cell = How::CombineOne(cell, How::Total(results[at]));
  }
}

// Says whether the groups were few enough.
template <typename How, size_t kColumns>
bool ReduceFew(const Groups& groups, const Addend* columns, size_t count, int64_t* cells, size_t stride) {
  const size_t span = groups.bounds.max - groups.bounds.min + 1;
  if (span > kLanes) return false;
  static constexpr std::array kByPairs = {ReduceInRegisters<How, 2, kColumns>, ReduceInRegisters<How, 4, kColumns>,
                                          ReduceInRegisters<How, 6, kColumns>, ReduceInRegisters<How, 8, kColumns>};
  (span == 1 ? ReduceInRegisters<How, 1, kColumns> : kByPairs[(span - 1) / 2])(groups, columns, count, cells, stride);
  return true;
}

constexpr size_t kPrefetchedRows = 48;

// So many of the first rows should ask for the cells of a later one.
size_t PrefetchingRows(const Groups& groups, size_t count, size_t stride) {
  constexpr size_t kCachedCells = 1 << 15;
  const bool is_cached = (groups.bounds.max - groups.bounds.min) * stride < kCachedCells;
  return is_cached ? 0 : count - std::min(count, kPrefetchedRows);
}

template <typename How>
void Reduce(const Groups& groups, const int64_t* values, size_t count, int64_t* HWY_RESTRICT cells) {
  if (const Addend column{values}; ReduceFew<How, 1>(groups, &column, count, cells, 1)) return;
  const int64_t* ids = groups.ids;
  const size_t prefetching = PrefetchingRows(groups, count, 1);
  for (size_t i = 0; i < count; ++i) {
    if (i < prefetching) __builtin_prefetch(cells + ids[i + kPrefetchedRows]);
    cells[ids[i]] = How::CombineOne(cells[ids[i]], values[i]);
  }
}

void ReduceToGroups(Reduction reduction, const Groups& groups, const int64_t* values, size_t count, int64_t* cells) {
  if (reduction == Reduction::kRealSum) return Reduce<RealSum>(groups, values, count, cells);
  (reduction == Reduction::kMin ? Reduce<Least> : Reduce<Greatest>)(groups, values, count, cells);
}

template <size_t kColumns, bool kFirstIsOnes>
void AddInMemory(const Groups& of_rows, const Addend* columns, size_t count, int64_t* HWY_RESTRICT cells,
                 size_t stride) {
  const int64_t* groups = of_rows.ids;
  std::array<Addend, kColumns> from;
  std::copy_n(columns, kColumns, from.begin());
  const size_t prefetching = PrefetchingRows(of_rows, count, stride);
  for (size_t i = 0; i < count; ++i) {
    if (i < prefetching) __builtin_prefetch(cells + groups[i + kPrefetchedRows] * stride);
    int64_t* to = cells + groups[i] * stride;
    HWY_UNROLL(4)
    for (size_t column = 0; column < kColumns; ++column)
      to[from[column].cell] += kFirstIsOnes && column == 0 ? 1 : from[column].values[i];
  }
}

void AddToGroups(const Groups& groups, const Addend* columns, size_t column_count, size_t count, int64_t* cells,
                 size_t stride) {
  size_t done = 0;
  while (done + 1 < column_count && ReduceFew<IntegerSum, 2>(groups, columns + done, count, cells, stride)) done += 2;
  if (done + 1 == column_count && ReduceFew<IntegerSum, 1>(groups, columns + done, count, cells, stride)) return;
  if (done != 0) return;
  static constexpr std::array kWithOnes = {AddInMemory<1, true>, AddInMemory<2, true>, AddInMemory<3, true>,
                                           AddInMemory<kMaxSummed, true>};
  static constexpr std::array kWithout = {AddInMemory<1, false>, AddInMemory<2, false>, AddInMemory<3, false>,
                                          AddInMemory<kMaxSummed, false>};
  (columns[0].values == nullptr ? kWithOnes : kWithout)[column_count - 1](groups, columns, count, cells, stride);
}

}  // namespace
}  // namespace varve::exec::kernels::simd::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace varve::exec::kernels::simd {

HWY_EXPORT(AddToGroups);
HWY_EXPORT(ReduceToGroups);

void AddToGroups(const Groups& groups, const Addend* columns, size_t column_count, size_t count, int64_t* cells,
                 size_t stride) {
  HWY_DYNAMIC_DISPATCH(AddToGroups)(groups, columns, column_count, count, cells, stride);
}
void ReduceToGroups(Reduction reduction, const Groups& groups, const int64_t* values, size_t count, int64_t* cells) {
  HWY_DYNAMIC_DISPATCH(ReduceToGroups)(reduction, groups, values, count, cells);
}

}  // namespace varve::exec::kernels::simd
#endif
