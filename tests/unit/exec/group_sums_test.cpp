#include <gtest/gtest.h>

#include <random>

#include "exec/kernels/batches/batch.h"

namespace varve::exec::kernels {
namespace {

// Few groups are summed in registers, and many with prefetching. Neighbouring cells share a vector.
TEST(GroupSumsTest, AddToAnyCellsAsAPlainLoopWould) {
  for (uint64_t seed = 0; seed < 2000; ++seed) {
    std::mt19937_64 random(seed);
    const size_t groups = std::array<size_t, 4>{1, 7, 20, 9000}[seed % 4];
    const size_t count = 1 + random() % (seed % 3 == 0 ? 9 : kBatchRows);
    Buffer ids;
    std::generate_n(ids.Fill(0), count, [&] { return random() % groups; });
    std::vector<Buffer> values(1 + random() % simd::kMaxSummed);
    std::vector<simd::Addend> columns;
    size_t stride = 0;
    for (Buffer& column : values) {
      std::generate_n(column.Fill(1), count, [&] { return static_cast<int32_t>(random()); });
      stride += random() % 4 == 0 ? 1 : 0;
      columns.push_back({column.get(), stride++});
    }
    std::vector<int64_t> cells(groups * stride, 5);
    std::vector<int64_t> expected = cells;
    for (const simd::Addend& column : columns) {
      for (size_t row = 0; row < count; ++row) expected[ids.get()[row] * stride + column.cell] += column.values[row];
    }
    simd::AddToGroups({ids.get(), simd::FindBounds(ids.get(), count)}, columns.data(), columns.size(), count,
                      cells.data(), stride);
    ASSERT_EQ(cells, expected) << seed;
  }
}

}  // namespace
}  // namespace varve::exec::kernels
