// Sums and extremes by group.

#include <algorithm>
#include <array>
#include <bit>
#include <utility>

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
    const hn::Vec<Wide> values[] = {trim(hn::LoadU(kWide, left + i)),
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
  // Among so few groups, an extreme soon stops changing.
  if (constexpr int64_t kFewGroups = 4096; !std::is_same_v<How, RealSum> && groups.bounds.max < kFewGroups) {
    HWY_UNROLL(4)
    for (size_t i = 0; i < count; ++i) {
      if (HWY_UNLIKELY(How::CombineOne(cells[ids[i]], values[i]) != cells[ids[i]])) cells[ids[i]] = values[i];
    }
    return;
  }
  for (size_t i = 0; i < count; ++i) {
    if (i < prefetching) __builtin_prefetch(cells + ids[i + kPrefetchedRows]);
    cells[ids[i]] = How::CombineOne(cells[ids[i]], values[i]);
  }
}

void ReduceToGroups(Reduction reduction, const Groups& groups, const int64_t* values, size_t count, int64_t* cells) {
  if (reduction == Reduction::kRealSum) return Reduce<RealSum>(groups, values, count, cells);
  (reduction == Reduction::kMin ? Reduce<Least> : Reduce<Greatest>)(groups, values, count, cells);
}

template <typename Tag>
HWY_INLINE void AddAt(Tag tag, hn::Vec<Tag> values, int64_t* cells) {
  hn::StoreU(hn::Add(hn::LoadU(tag, cells), values), tag, cells);
}

// Adds four rows of the columns to neighbouring cells. Stores bound this loop, so the rows are turned into vectors,
// each of which takes one.
template <size_t kColumns>
HWY_INLINE void AddFourRows(const int64_t* const* columns, size_t first, const std::array<int64_t*, 4>& to) {
#if HWY_MAX_BYTES >= 32
  if constexpr (kColumns == 4) {
    constexpr hn::FixedTag<int64_t, 4> kFour;
    const auto load = [&](size_t column) HWY_ATTR { return hn::LoadU(kFour, columns[column] + first); };
    const auto add = [&](size_t row, auto left, auto right) HWY_ATTR {
      AddAt(kFour, hn::ConcatLowerLower(kFour, right, left), to[row]);
      AddAt(kFour, hn::ConcatUpperUpper(kFour, right, left), to[row + 2]);
    };
    const hn::Vec<decltype(kFour)> of[] = {load(0), load(1), load(2), load(3)};
    add(0, hn::InterleaveLower(kFour, of[0], of[1]), hn::InterleaveLower(kFour, of[2], of[3]));
    add(1, hn::InterleaveUpper(kFour, of[0], of[1]), hn::InterleaveUpper(kFour, of[2], of[3]));
    return;
  }
#endif
  constexpr size_t kPaired = kLanes > 1 ? kColumns / 2 * 2 : 0;
#if HWY_TARGET != HWY_SCALAR
  constexpr hn::FixedTag<int64_t, 2> kTwo;
  HWY_UNROLL(4)
  for (size_t step = 0; step != kPaired; ++step) {
    const size_t column = step / 2 * 2;
    const size_t row = step % 2 * 2;
    const auto left = hn::LoadU(kTwo, columns[column] + first + row);
    const auto right = hn::LoadU(kTwo, columns[column + 1] + first + row);
    AddAt(kTwo, hn::InterleaveLower(kTwo, left, right), to[row] + column);
    AddAt(kTwo, hn::InterleaveUpper(kTwo, left, right), to[row + 1] + column);
  }
#endif
  for (size_t column = kPaired; column < kColumns; ++column) {
    HWY_UNROLL(4)
    for (size_t row = 0; row < 4; ++row) to[row][column] += columns[column][first + row];
  }
}

// The columns' cells follow each other.
template <size_t kColumns>
void AddInMemory(const Groups& of_rows, const Addend* columns, size_t count, int64_t* cells, size_t stride) {
  const int64_t* groups = of_rows.ids;
  std::array<const int64_t*, kColumns> from{};
  std::ranges::transform(columns, columns + kColumns, from.begin(), &Addend::values);
  cells += columns[0].cell;
  const auto cells_of = [=](size_t row) { return cells + groups[row] * stride; };
  const size_t prefetching = PrefetchingRows(of_rows, count, stride);
  size_t i = 0;
  for (; i + 4 <= count; i += 4) {
    if (i + 4 <= prefetching) {
      HWY_UNROLL(4)
      for (size_t row = 0; row < 4; ++row) __builtin_prefetch(cells_of(i + row + kPrefetchedRows));
    }
    AddFourRows<kColumns>(from.data(), i, {cells_of(i), cells_of(i + 1), cells_of(i + 2), cells_of(i + 3)});
  }
  for (; i < count; ++i) {
    HWY_UNROLL(4)
    for (size_t column = 0; column < kColumns; ++column) cells_of(i)[column] += from[column][i];
  }
}

void AddToGroups(const Groups& groups, const Addend* columns, size_t column_count, size_t count, int64_t* cells,
                 size_t stride) {
  size_t done = 0;
  while (done + 1 < column_count && ReduceFew<IntegerSum, 2>(groups, columns + done, count, cells, stride)) done += 2;
  if (done + 1 == column_count && ReduceFew<IntegerSum, 1>(groups, columns + done, count, cells, stride)) return;
  static constexpr std::array kByWidth = {AddInMemory<1>, AddInMemory<2>, AddInMemory<3>, AddInMemory<kMaxSummed>};
  for (size_t width = 0; done < column_count; done += std::exchange(width, 0)) {
    while (done + width < column_count && columns[done + width].cell == columns[done].cell + width) ++width;
    kByWidth[width - 1](groups, columns + done, count, cells, stride);
  }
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
