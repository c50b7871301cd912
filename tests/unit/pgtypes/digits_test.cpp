#include "pgtypes/digits.h"

#include <fmt/format.h>
#include <gtest/gtest.h>

#include <array>
#include <random>
#include <string>

namespace varve::pgtypes {
namespace {

std::string Text(int64_t unscaled, int scale = 0) {
  uint64_t unit = 1;
  for (int place = 0; place < scale; ++place) unit *= 10;
  std::array<char, kRoomForNumber> room{};
  return {room.data(), WriteDecimal(room.data(), unscaled, scale, unit)};
}

TEST(DigitsTest, WritesIntegersOfEveryLength) {
  for (int64_t half = 0; half < 10'000; ++half) ASSERT_EQ(Text(half * 10'001), fmt::to_string(half * 10'001));
  std::mt19937_64 random(1);
  for (int i = 0; i < 100'000; ++i) {
    const int64_t number = static_cast<int64_t>(random()) >> i % 64;
    ASSERT_EQ(Text(number), fmt::to_string(number));
  }
  EXPECT_EQ(Text(99'999'999), "99999999");
  EXPECT_EQ(Text(100'000'000), "100000000");
  EXPECT_EQ(Text(10'000'000'000'000'000), "10000000000000000");
  EXPECT_EQ(Text(INT64_MIN), "-9223372036854775808");
}

TEST(DigitsTest, KeepsTheZerosOfAFraction) {
  EXPECT_EQ(Text(0, 2), "0.00");
  EXPECT_EQ(Text(-5, 2), "-0.05");
  EXPECT_EQ(Text(1'000'000'001, 9), "1.000000001");
  EXPECT_EQ(Text(-1, 18), "-0.000000000000000001");
  EXPECT_EQ(Text(-999'999'999'999'999'999, 1), "-99999999999999999.9");
}

}  // namespace
}  // namespace varve::pgtypes
