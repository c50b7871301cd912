#include "exec/kernels/simd/screen.h"

#include <gtest/gtest.h>

#include <random>
#include <set>
#include <vector>

namespace varve::exec::kernels::simd {
namespace {

// Gives how many rows of other values pass.
template <typename Code>
size_t CountStrays(int64_t base, uint64_t codes, size_t values) {
  constexpr size_t kRows = 100'003;
  std::mt19937_64 random(values);
  std::vector<Code> column(kRows + kPadding);
  for (Code& code : column) code = static_cast<Code>(random() % codes);
  const std::set<Code> added(column.begin(), column.begin() + static_cast<ptrdiff_t>(values));
  Screen screen;
  for (const Code code : added) screen.Add(base + code);
  constexpr uint64_t kAllButOne = ~uint64_t{4};
  std::vector<uint64_t> mask(kRows / 64 + 1, kAllButOne);
  screen.Keep({column.data(), sizeof(Code)}, base, mask.data(), kRows);
  size_t strays = 0;
  for (size_t row = 0; row < kRows; ++row) {
    const bool passes = (mask[row / 64] >> row % 64 & 1) != 0;
    if (row % 64 == 2) {
      EXPECT_FALSE(passes) << row;
    } else if (added.contains(column[row])) {
      EXPECT_TRUE(passes) << row;
    } else {
      strays += passes ? 1 : 0;
    }
  }
  return strays;
}

TEST(ScreenTest, KeepsEveryRowOfItsValuesAndFewOthers) {
  for (const int64_t base : {int64_t{0}, int64_t{-70'001}, INT64_MIN, (int64_t{1} << 32) - 5}) {
    const size_t strays = CountStrays<uint16_t>(base, 60'000, 300) + CountStrays<uint32_t>(base, 800'000, 300) +
                          CountStrays<uint32_t>(base, uint64_t{1} << 32, 1);
    EXPECT_TRUE(strays < 1000 || !Screen::IsUseful()) << strays;
    EXPECT_TRUE(CountStrays<uint32_t>(base, 800'000, Screen::kMostValues) < 40'000 || !Screen::IsUseful());
  }
}

}  // namespace
}  // namespace varve::exec::kernels::simd
